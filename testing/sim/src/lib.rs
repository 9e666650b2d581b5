//! A deterministic simulator. It drives the real [`Node`](sectionstore_protocol::node::Node) and
//! [`Client`](sectionstore_protocol::client::Client) from a seed, over simulated links, disks and
//! clocks, and checks the promises at every step.
//!
//! A scenario builds a [`World`], does things to it, and lets time pass:
//!
//! ```
//! use sectionstore_sim::{Setup, World};
//!
//! let mut world = World::grown(Setup::new(1), 12);
//! let client = world.add_client();
//! let chunk = world.save(client, 1)[0];
//! world.kill(world.holders(&chunk)[0]);
//! assert!(world.read(client, chunk).is_ok());
//! world.settle();
//! ```
//!
//! A broken promise is a panic that names the [`Violation`], and says how to replay the run.
//! One seed gives one trace. `SIM_TRACE=story` prints it, and `SIM_TRACE=messages` adds every
//! message. `SIM_SEED` runs a scenario with another seed than its own. With `SIM_SHORT_WALK=24`, nodes
//! with over 24 chunks follow the rules for those with very many.

mod batch;
pub mod chaos;
mod check;
mod disk;
pub mod exodus;
mod host;
pub mod liar;
mod link;
mod load;
mod message;
mod outage;
mod queue;
mod scale;
mod scheme;
mod setup;
mod storm;
mod tally;
mod trace;
mod world;

pub use batch::Batch;
pub use check::{Decision, History, Violation};
pub use disk::Disk;
pub use host::{HostId, Input, Machine};
pub use link::Bandwidth;
pub use load::Load;
pub use message::{Count, Envelope, Kind, Message, Traffic};
pub use outage::{Blackout, Fill, Outage, Upkeep};
pub use scale::{Scale, burst};
pub use setup::{Conditions, Setup, millis, secs};
pub use storm::Storm;
pub use tally::Tally;
pub use trace::Detail;
pub use world::{Direction, Fate, FilterId, Op, Recording, World};

//! The steward's commands that take records down, and the folder's record of what they have done.

mod candidates;
mod copy;
mod forget;
mod list;
mod outage;
mod purge;
mod records;
mod refusal;
mod related;
mod savers;
mod search;
mod sheets;
mod spares;
mod times;
pub mod undelivered;
mod unpurge;
mod withdraw;
mod withdrawals;

pub use copy::{CopyFlags, look_for_copies};
pub use purge::Purge;
pub use withdraw::Withdraw;
pub use withdrawals::Withdrawals;

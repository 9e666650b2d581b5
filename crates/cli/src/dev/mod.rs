//! A whole network on loopback, with a process for each node.
//!
//! It is founded and joined with the steward's and the volunteer's own code. A [`supervisor`]
//! process runs it; the commands here start the supervisor, ask it for things, and wait.

mod abroad;
mod advice;
mod control;
mod process;
mod ready;
mod roster;
mod sample;
mod supervisor;
mod up;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use sectionstore_protocol::Zone;
use serde_json::json;

use self::control::ControlRequest;
use self::roster::{NetworkDir, Roster, Settings};
use crate::console::{Console, note};
use crate::limits::LimitFlags;

/// Between looks at a lock, a process or a file. Too short to notice, and looking is cheap.
const POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    up: up::Up,
}

#[derive(clap::Args)]
struct DirFlag {
    /// The network's folder. `dev.json` in it has the ticket, the gateways and the nodes
    #[arg(long, default_value = "sectionstore-dev")]
    dir: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start new nodes. Limits that are given here come before the network's
    Add {
        /// How many
        #[arg(value_name = "N")]
        count: u16,
        /// Put them all in this zone. After `dev --abroad`, a label that begins with "abroad" is abroad
        #[arg(long, value_name = "LABEL", value_parser = Zone::labelled)]
        zone: Option<Zone>,
        /// Return only once they are adults
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        place: DirFlag,
        #[command(flatten)]
        limits: LimitFlags,
    },
    /// Kill these nodes if they run, and start them again
    Restart {
        /// The nodes' numbers
        #[arg(value_name = "INDEX", required = true)]
        indexes: Vec<usize>,
        /// Empty their folders first. They keep their addresses, and must be admitted anew
        #[arg(long)]
        wipe: bool,
        #[command(flatten)]
        place: DirFlag,
    },
    /// Stop every process. The folder stays, and `dev` brings the network back
    Down(DirFlag),
    #[command(hide = true)]
    Keep {
        #[arg(long)]
        owner: Option<u32>,
        #[command(flatten)]
        place: DirFlag,
    },
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        match self.command {
            None => self.up.run(console).await,
            Some(Command::Add { count, zone, wait, place, limits }) => {
                let home = NetworkDir::open(&place.dir)?;
                let request = ControlRequest::Add { count: count.into(), zone, limits };
                let mut nodes = control::ask(&home, &request).await?;
                if wait {
                    ready::grow(&home, &mut nodes, count.into()).await?;
                    ready::settle(&home, &nodes).await?;
                }
                report(console, &nodes)
            }
            Some(Command::Restart { indexes, wipe, place }) => {
                let request = ControlRequest::Restart { indexes, wipe };
                report(console, &control::ask(&NetworkDir::open(&place.dir)?, &request).await?)
            }
            Some(Command::Down(place)) => {
                let home = NetworkDir::open(&place.dir)?;
                down(&home).await?;
                note(format_args!("Stopped. To bring it back: {}", home.command("dev")));
                Ok(())
            }
            Some(Command::Keep { owner, place }) => {
                supervisor::run(NetworkDir::open(&place.dir)?, owner).await
            }
        }
    }
}

fn report(console: Console, nodes: &[roster::NodeProcess]) -> Result<()> {
    let line = |node: &roster::NodeProcess| {
        format!("node {}  pid {}  address {}\n", node.index, node.process.pid, node.address)
    };
    console.report(&json!({ "nodes": nodes }), nodes.iter().map(line).collect::<String>())
}

/// Returns once no process of the network is left, whether or not its supervisor was alive.
async fn down(home: &NetworkDir) -> Result<()> {
    let _lock = loop {
        if let Some(lock) = home.try_lock()? {
            break lock;
        }
        if let Some(mut stream) = control::connect(home).await? {
            // The supervisor hangs up without an answer, and may be doing so already.
            if control::send(&mut stream, &ControlRequest::Down).await.is_ok() {
                stream.readable().await?;
            }
        }
    };
    let mut roster = Roster::load(home)?;
    if roster.processes().any(|listed| listed.exists()) {
        process::end_strays(&mut roster).await?;
        roster.save(home)?;
    }
    Ok(())
}

/// The zone that node `index` is dealt. If some are abroad and no zones were asked for, each node has its own.
/// Seats then go as they do without zones, whereas two zones would get half of them each.
fn zone_of(index: usize, Settings { zones, abroad, .. }: &Settings) -> Option<Zone> {
    let zones = zones.or(abroad.any().then_some(u16::MAX))?;
    let region = if abroad.has(index) { abroad::LABEL } else { "zone" };
    let label = format!("{region}-{}", index.checked_rem(zones.into())?);
    Some(Zone::labelled(&label).expect("the label is short and plain"))
}

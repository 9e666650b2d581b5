//! The `sectionstore` command.
//!
//! Results go to standard output, and progress and advice to standard error. A failure exits
//! non-zero with one line that says what happened and what to do.

mod audit;
mod console;
mod dev;
mod gateway;
mod node;
mod params;
mod secret;
mod signals;
mod status;
mod steward;
mod transfer;
mod words;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tokio::runtime;

use crate::console::Console;

/// Threads for the disk take turns, so with the usual ten seconds a trickle keeps a whole burst's.
const IDLE_THREAD: Duration = Duration::from_secs(1);

/// Keeps files on volunteers' machines, and gives readers exactly the bytes that were saved.
#[derive(Parser)]
#[command(name = "sectionstore", version)]
#[command(after_help = "To try it all on this machine: sectionstore dev")]
struct Cli {
    /// Print results as JSON
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole network on this machine, with a gateway
    Dev(dev::Args),
    /// Found a network, invite volunteers and let publishers write
    #[command(subcommand)]
    Steward(steward::Command),
    /// Join a network and store chunks for it
    Node(node::Args),
    /// Save a file or a folder, and print its link
    Put(transfer::Put),
    /// Fetch a file or a folder, and verify every byte
    Get(transfer::Get),
    /// Serve the network's files over HTTP
    Gateway(gateway::Args),
    /// Show the verified map of all sections
    Status(status::Status),
    /// Save a snapshot of the map, and print a ticket that starts from it
    Checkpoint(status::Checkpoint),
    /// Check every section's history and count the copies of chunks
    Audit(audit::Args),
}

impl Command {
    /// A machine may run thousands of nodes, so only commands that move files get more threads.
    fn runtime(&self) -> runtime::Builder {
        match self {
            Self::Put(_) | Self::Get(_) | Self::Gateway(_) | Self::Audit(_) => {
                runtime::Builder::new_multi_thread()
            }
            _ => {
                let mut builder = runtime::Builder::new_current_thread();
                builder.thread_keep_alive(IDLE_THREAD);
                builder
            }
        }
    }

    /// Commands that end by themselves say all that matters in their result or their error.
    fn log_filter(&self) -> &'static str {
        match self {
            Self::Node(_) | Self::Gateway(_) => "error,sectionstore=info",
            _ => "off",
        }
    }

    async fn run(self, console: Console) -> Result<()> {
        match self {
            Self::Dev(args) => args.run(console).await,
            Self::Steward(command) => command.run(console),
            Self::Node(args) => args.run().await,
            Self::Put(args) => args.run(console).await,
            Self::Get(args) => args.run(console).await,
            Self::Gateway(args) => args.run(console).await,
            Self::Status(args) => args.run(console).await,
            Self::Checkpoint(args) => args.run(console).await,
            Self::Audit(args) => args.run(console).await,
        }
    }
}

fn run(Cli { json, command }: Cli) -> Result<()> {
    console::start_logging(command.log_filter());
    let runtime = command.runtime().enable_all().build()?;
    let result = runtime.block_on(command.run(Console { json }));
    // After an interruption, a thread may still be blocked on a file that nobody will use.
    runtime.shutdown_background();
    result
}

fn main() -> ExitCode {
    match Cli::try_parse() {
        Ok(cli) => run(cli).map_or_else(|error| console::failure(&error), |()| ExitCode::SUCCESS),
        Err(error) => console::misuse(&error),
    }
}

//! The volunteer's commands.
//!
//! Ctrl-C and SIGTERM only stop a node, as a reboot is no reason to give up its place. Leaving is
//! asked for with `node leave`, which sends the node SIGUSR1.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use rustix::process::Signal;
use sectionstore_node::{Config, Status};
use sectionstore_protocol::custody;
use sectionstore_protocol::node::Standing;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Duration, Instant, sleep};

use crate::console::{self, note, program, quoted};
use crate::signals::{self, Interrupts};
use crate::words;

/// Leaving takes a second or two, unless the section has no quorum.
const LEAVING: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The node's folder, which holds its key, its history and its chunks
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    /// Your invite, or a file that holds it. It is needed only the first time
    #[arg(long, env = "SECTIONSTORE_INVITE", hide_env_values = true)]
    invite: Option<String>,
    /// The UDP socket to listen on [default: all interfaces, at the same port as last time]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where others can reach this node, such as a port that the router forwards
    #[arg(long, value_name = "IP:PORT")]
    advertise: Vec<SocketAddr>,
    #[command(flatten)]
    limits: Limits,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Have a running node give up its place in good order, and stop
    Leave {
        /// The node's folder
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Args {
    pub async fn run(self) -> Result<()> {
        if let Some(Command::Leave { dir }) = &self.command {
            return leave(dir).await;
        }
        let Limits { capacity, upload_limit: upload, download_limit: download } = self.limits;
        let config = Config {
            dir: self.dir.expect("clap requires it"),
            invite: self.invite.map(|given| words::parse("invite", &given)).transpose()?,
            listen: self.listen,
            advertise: self.advertise,
            limits: custody::Limits { capacity, upload, download },
        };
        let (mut leaves, mut stops) = (signal(SignalKind::user_defined1())?, Interrupts::catch()?);
        let leave = async { leaves.recv().await.unwrap_or_default() };
        Ok(sectionstore_node::run(config, leave, stops.next()).await?)
    }
}

async fn leave(dir: &Path) -> Result<()> {
    let start = format!("{} node --dir {}", program(), quoted(dir));
    // The status outlives its process, whose id may by now be another's.
    let runs = |status: &Status| signals::runs_on(status.pid, dir);
    let status = Status::read(dir).ok().filter(runs).with_context(|| {
        format!("no node runs in {}: check --dir, or start it with `{start}`", dir.display())
    })?;
    signals::send(status.pid, Signal::USR1)?;

    let bar = console::progress("{spinner} waiting for the section's elders {elapsed}");
    let deadline = Instant::now() + LEAVING;
    while runs(&status) {
        ensure!(
            Instant::now() < deadline,
            "the section does not answer: the node keeps asking, and stops once it has left"
        );
        sleep(LOOK_EVERY).await;
    }
    drop(bar);
    let left = Status::read(dir)?.standing == Standing::Left;
    ensure!(left, "the node stopped before it had left: its section will find it missing");
    note(format_args!("The node has left. Its folder is as it was. To rejoin:\n  {start}"));
    Ok(())
}

/// What a node may use, in bytes and in bytes each second.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Limits of a node (none by default)")]
pub struct Limits {
    /// The most disk for chunks, such as 500GB or 2TiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    capacity: Option<u64>,
    /// The most to send each second, such as 2MB or 20Mbit
    #[arg(long, value_name = "RATE", value_parser = rate)]
    upload_limit: Option<u64>,
    /// The most to receive each second, such as 10MB or 100Mbit
    #[arg(long, value_name = "RATE", value_parser = rate)]
    download_limit: Option<u64>,
}

impl Limits {
    /// These limits, and `other`'s where these have none.
    pub fn or(self, other: Self) -> Self {
        Self {
            capacity: self.capacity.or(other.capacity),
            upload_limit: self.upload_limit.or(other.upload_limit),
            download_limit: self.download_limit.or(other.download_limit),
        }
    }

    /// The flags that give a node these limits.
    pub fn flags(self) -> impl Iterator<Item = String> {
        let named = [
            ("capacity", self.capacity),
            ("upload-limit", self.upload_limit),
            ("download-limit", self.download_limit),
        ];
        named.into_iter().filter_map(|(name, limit)| Some(format!("--{name}={}", limit?)))
    }
}

fn size(text: &str) -> Result<u64> {
    let size: ByteSize =
        text.parse().map_err(|_| anyhow!("give a number and a unit, as in 5MB"))?;
    Ok(size.as_u64())
}

/// Links are sold in bits and files are measured in bytes, so both are taken.
fn rate(text: &str) -> Result<u64> {
    let amount = text.trim_end_matches("/s");
    let bytes = match ["bit", "bps", "b"].iter().find_map(|bits| amount.strip_suffix(bits)) {
        Some(bits) => size(bits)? / 8,
        None => size(amount)?,
    };
    ensure!(bytes > 0, "a node cannot work without traffic: leave the flag out for no limit");
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_come_in_bits_or_bytes() {
        for text in
            ["2500000", "2.5MB", "2.5 MB/s", "2.5M", "20Mbit", "20Mbit/s", "20Mbps", "20Mb/s"]
        {
            assert_eq!(rate(text).unwrap(), 2_500_000, "{text}");
        }
        assert_eq!(rate("1MiB").unwrap(), 1 << 20);
        for text in ["", "0", "fast", "-1", "5 furlongs"] {
            assert!(rate(text).is_err(), "{text}");
        }
    }
}

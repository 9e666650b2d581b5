//! The volunteer's command.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use sectionstore_node::Config;
use sectionstore_protocol::custody;
use serde::{Deserialize, Serialize};
use tokio::time::{Duration, timeout};
use tracing::warn;

use crate::signals::Interrupts;
use crate::words;

/// Leaving takes a moment, unless the section has no quorum. Service managers kill after 10 s.
const LEAVING: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, which holds its key, its history and its chunks
    #[arg(long)]
    dir: PathBuf,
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

impl Args {
    /// An interrupt has the node leave its section in good order, and a second one stops it at once.
    pub async fn run(self) -> Result<()> {
        let Limits { capacity, upload_limit: upload, download_limit: download } = self.limits;
        let config = Config {
            dir: self.dir,
            invite: self.invite.map(|given| words::parse("invite", &given)).transpose()?,
            listen: self.listen,
            advertise: self.advertise,
            limits: custody::Limits { capacity, upload, download },
        };
        let (mut first, mut second) = (Interrupts::catch()?, Interrupts::catch()?);
        let stop = async {
            second.next().await;
            if timeout(LEAVING, second.next()).await.is_err() {
                warn!("the section has not let the node go, and will find it missing");
            }
        };
        Ok(sectionstore_node::run(config, first.next(), stop).await?)
    }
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

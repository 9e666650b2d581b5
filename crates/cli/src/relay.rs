//! The command that runs a relay.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::relays::Relay as Named;
use sectionstore_protocol::{Network, SecretKey, Ticket, codec};
use sectionstore_relay::{Config, Limits, RelayServer, Stats};

use crate::console::{Console, note, program};
use crate::metrics::{self, MetricsPage};
use crate::signals::Interrupts;
use crate::{gateway, limits, secret, words};

const KEY_FILE: &str = "key";
/// The kind of word in the key file.
const KEY_WORD: &str = "relaykey";

#[derive(clap::Args)]
pub struct Args {
    /// The relay's folder, which holds its key
    #[arg(long, default_value = "relay")]
    dir: PathBuf,
    /// Any ticket of the network, or a file that holds one
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: String,
    /// Where everyone can reach this machine, over both TCP and UDP
    #[arg(long, value_name = "IPV4:PORT")]
    address: SocketAddrV4,
    /// The address to listen on, at the same port
    #[arg(long, value_name = "IPV4", default_value_t = Ipv4Addr::UNSPECIFIED)]
    listen: Ipv4Addr,
    #[command(flatten)]
    metrics: metrics::Args,
    /// The most nodes and clients at once
    #[arg(long, value_name = "N", default_value_t = Limits::default().guests)]
    guests: usize,
    /// The most from one IP address
    #[arg(long, value_name = "N", default_value_t = Limits::default().guests_per_source)]
    guests_per_source: usize,
    /// The most that each may send each second [default: 50Mbit]
    #[arg(long, value_name = "RATE", value_parser = limits::rate)]
    guest_limit: Option<u64>,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let Self { address, guests, guests_per_source, .. } = self;
        let is_dialable = address.port() != 0 && !address.ip().is_unspecified();
        ensure!(is_dialable, "nobody can dial {address}: give one such as 192.0.2.8:4920");
        let ticket: Ticket = words::parse("ticket", &self.ticket)?;
        let rate = self.guest_limit.map(|rate| u32::try_from(rate).unwrap_or(u32::MAX));
        let rate = rate.and_then(NonZeroU32::new).unwrap_or(Limits::default().rate);
        let config = Config {
            network: Network::new(ticket.genesis)?.id(),
            key: key(&self.dir)?,
            listen: SocketAddrV4::new(self.listen, address.port()),
            limits: Limits { guests, guests_per_source, rate },
        };
        let (named, listen) = (Named { socket: address, key: config.key.public() }, config.listen);
        gateway::allow_many_connections();
        let mut interrupts = Interrupts::catch()?;
        let bound = RelayServer::bind(config).await;
        let relay = Arc::new(bound.with_context(|| format!("cannot listen on {listen}"))?);
        let counted = relay.clone();
        self.metrics.serve("relay", move || Ok(counted.stats()), describe).await?;

        console.word("relay", named)?;
        note(format_args!("Relaying at {address}. Ctrl-C stops it."));
        if !ticket.notices.steward().relays.contains(&named) {
            note(format_args!(
                "Nodes use it once the steward has named the word above, with the other relays':\n  \
                 {} steward relays RELAY...",
                program()
            ));
        }
        relay.run(interrupts.next()).await;
        Ok(())
    }
}

/// The key in `dir`, which is made the first time.
fn key(dir: &Path) -> Result<SecretKey> {
    let path = dir.join(KEY_FILE);
    if !path.exists() {
        secret::create_dir(dir)?;
        secret::create(&path, &codec::to_word(KEY_WORD, &secret::fresh_key()?))?;
    }
    secret::ensure_private(&path)?;
    let word = words::read(&path);
    Ok(codec::from_word(KEY_WORD, &word.with_context(|| format!("cannot read {path:?}"))?)?)
}

fn describe(stats: &Stats, page: &mut MetricsPage) {
    page.gauge("guests", "Nodes and clients that are connected", stats.guests);
    page.counter("refused", "Connections that were turned away", stats.refused);
    page.counter("forwarded_bytes", "Bytes passed on", stats.bytes);
}

//! A node that breaks the rules, for tests on real processes. None of this is in `sectionstore`.
//!
//! `liar <kind> node --dir D` stands in for `sectionstore node --dir D`, and can take over the
//! folder, and so the key and the seat, of a node that has been honest so far. It runs the real
//! node, and has one of the simulator's [liars](sectionstore_sim::liar) rewrite its traffic.
//! It logs "has lied" at its first lie and whenever their number has doubled, so that a test can
//! tell a liar from one that never had the chance.

mod kind;
mod tap;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};
use sectionstore_node::{Config, run_tapped};
use sectionstore_protocol::{Invite, custody};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::kind::Kind;
use crate::tap::LyingTap;

/// Runs a Sectionstore node that breaks the rules. Use it only on networks of your own.
#[derive(Parser)]
#[command(name = "liar")]
struct Cli {
    /// How it lies
    kind: Kind,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// As `sectionstore node`, with the invite as a word and the limits in bytes
    Node {
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, env = "SECTIONSTORE_INVITE", hide_env_values = true)]
        invite: Option<Invite>,
        #[arg(long)]
        listen: Option<SocketAddr>,
        #[arg(long)]
        advertise: Vec<SocketAddr>,
        #[arg(long)]
        capacity: Option<u64>,
        #[arg(long = "upload-limit")]
        upload: Option<u64>,
        #[arg(long = "download-limit")]
        download: Option<u64>,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Cli { kind, command } = Cli::parse();
    let Command::Node { dir, invite, listen, advertise, capacity, upload, download } = command;
    let limits = custody::Limits { capacity, upload, download };
    let config = Config { dir, invite, listen, advertise, limits, ..Config::default() };

    let filter = EnvFilter::try_from_default_env().unwrap_or("error,sectionstore=info".into());
    let filter = filter.add_directive("liar=info".parse()?);
    let logs = tracing_subscriber::fmt().with_env_filter(filter);
    logs.with_ansi(false).with_writer(std::io::stderr).init();

    let mut leaves = signal(SignalKind::user_defined1())?;
    let mut stops = signal(SignalKind::terminate())?;
    let leave = async { leaves.recv().await.unwrap_or_default() };
    let stop = async { stops.recv().await.unwrap_or_default() };
    Ok(run_tapped(config, |boot| LyingTap::new(kind, boot), leave, stop).await?)
}

//! The desk, a web page at which volunteers enrol themselves.
//!
//! It holds no key that signs. The steward draws every address beforehand, and hands the desk a [`stock`] of
//! finished invites. So neither a visitor nor a thief of the desk can choose an address, or get more than the
//! stock, and nodes need no new rule. Each invite works on one machine only: see [`claim`].

mod applicants;
pub mod claim;
mod counter;
mod news;
mod page;
mod repeats;
pub mod stock;
#[cfg(test)]
mod tests;
mod web;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use sectionstore_gateway::TrustedProxy;
use sectionstore_protocol::Network;
use serde_json::json;

use self::applicants::Applicants;
use self::counter::{Counter, Rules};
use crate::access::Access;
use crate::console::{Console, count};
use crate::gateway;
use crate::signals::Interrupts;

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The desk's folder, which `steward desk` has made
    #[arg(long, global = true, default_value = "desk")]
    dir: PathBuf,
    /// The network's ticket, or a file that holds it
    #[arg(long, required = true, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: Option<String>,
    /// Where to serve plain HTTP. Put a web server with your certificate in front of it
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8070")]
    listen: SocketAddr,
    #[arg(long, hide = true)]
    listen_on_stdin: bool,
    /// What its pages call the archive
    #[arg(long, default_value = "the archive")]
    title: String,
    /// The most invites or applications in a day for one IPv4 address, or one IPv6 /48
    #[arg(long, value_name = "N", default_value_t = 3)]
    per_address: u32,
    /// Give invites only to the applicants whom `desk approve` has named
    #[arg(long)]
    approval: bool,
    /// A reverse proxy, or a network of them, whose X-Forwarded-For says who each visitor is
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    trusted_proxy: Vec<TrustedProxy>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Say how many invites are left, and list the applicants who wait
    Status,
    /// Let applicants fetch their invites
    Approve(Chosen),
    /// Forget applicants
    Reject(Chosen),
}

#[derive(clap::Args)]
struct Chosen {
    /// As `desk status` shows them
    #[arg(value_name = "ID", required_unless_present = "all")]
    ids: Vec<String>,
    /// All who wait
    #[arg(long, conflicts_with = "ids")]
    all: bool,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let (left, applicants) = (stock::left(&self.dir, now())?, Applicants::new(&self.dir));
        let (Chosen { ids, all }, approves, done) = match &self.command {
            None => return self.serve(console).await,
            Some(Command::Status) => {
                let waiting = applicants.waiting()?;
                let mut text = format!(
                    "In stock: {}. Waiting: {}.",
                    count(left, "invite"),
                    count(waiting.len(), "applicant")
                );
                text.extend(waiting.iter().map(|it| format!("\n{it}")));
                return console.report(&json!({ "left": left, "applicants": waiting }), text);
            }
            Some(Command::Approve(chosen)) => (chosen, true, "approved"),
            Some(Command::Reject(chosen)) => (chosen, false, "rejected"),
        };
        let decided = applicants.decide((!all).then_some(ids), approves)?;
        console.report(&json!({ done: decided }), format!("{done} {}", count(decided, "applicant")))
    }

    async fn serve(self, console: Console) -> Result<()> {
        let access = Access::new(self.ticket.context("give the network's ticket with --ticket")?);
        let ticket = access.ticket()?;
        let rules = Rules { per_address: self.per_address, needs_approval: self.approval };
        let counter = Counter::open(&self.dir, Network::new(ticket.genesis.clone())?, rules)?;
        let listener = gateway::bind(self.listen, self.listen_on_stdin)?;
        let mut interrupts = Interrupts::catch()?;
        console.word("url", format!("http://{}/", listener.local_addr()?))?;
        let watcher = news::Watcher::start(access, ticket);
        let site = web::Site {
            counter: counter.into(),
            rules,
            watcher,
            title: self.title,
            proxies: self.trusted_proxy,
        };
        tokio::select! {
            () = web::serve(listener, site) => Ok(()),
            ended = stock::keep_deleting_expired(&self.dir) => ended,
            () = interrupts.next() => Ok(()),
        }
    }
}

/// Seconds since 1970.
pub type Time = i64;
pub const DAY: Time = 24 * 3600;

pub fn now() -> Time {
    jiff::Timestamp::now().as_second()
}

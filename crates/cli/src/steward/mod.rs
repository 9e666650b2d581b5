//! The steward's commands. They need no network, so the key can stay on an offline machine. Only
//! [`refound`] has parts that do, and those need no key.

mod clear;
mod folder;
mod refound;
mod require;
mod withdraw;
mod withdrawals;

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::{Name, Notices, Prefix, Ticket, Zone};
use serde_json::json;

use self::folder::{Folder, KEY_FILE, TICKET_FILE};
pub use self::folder::{Founder, SERVICE_KEY_WORD, Steward};
use crate::console::{Console, note, program, quoted};
use crate::{params, words};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a network: make the steward's folder and the first node's, and print the ticket
    Init(Init),
    /// Print invites, one on each line. Each lets one node join
    Invite(Invites),
    /// Print a grant, which lets a publisher write
    Grant(Grants),
    /// Name all of the network's relays, and print a ticket that spreads the news
    Relays(NameRelays),
    /// Have all nodes and gateways refuse a record to readers. This can be undone
    Withdraw(withdraw::Withdraw),
    /// Have all nodes delete what has been withdrawn, for good. This needs the root key
    Purge(withdraw::Purge),
    /// Ask all who run an older protocol to upgrade, and print a ticket that spreads the news
    RequireProtocol(require::Args),
    /// As a last resort, give new elders to sections whose quorum is gone for good
    Refound(refound::Args),
    /// With the root key: end the fork alarms that retired elders have caused
    ClearAlarm(clear::Args),
}

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    folder: Folder,
    /// Where other machines can reach the first node, over UDP
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The folder to make for the first node
    #[arg(long, value_name = "DIR", default_value = "founder")]
    founder_dir: PathBuf,
    /// The first node's zone [default: from its IP address]
    #[arg(long, value_name = "LABEL", value_parser = Zone::labelled)]
    zone: Option<Zone>,
    #[command(flatten)]
    params: params::Chosen,
}

#[derive(clap::Args)]
pub struct Invites {
    #[command(flatten)]
    folder: Folder,
    /// How many
    #[arg(long, short = 'n', default_value = "1")]
    count: NonZeroUsize,
    /// Label nodes that are likely to fail together [default: by their IP addresses]
    #[arg(long, value_name = "LABEL", value_parser = Zone::labelled)]
    zone: Option<Zone>,
    /// Draw addresses in this section, for nodes that are to re-found it
    #[arg(long, value_name = "SECTION", default_value = "/", hide_default_value = true)]
    #[arg(value_parser = section)]
    section: Prefix,
    /// A newer ticket to put in these invites and all later ones (see `status --fresh-ticket`)
    #[arg(long)]
    ticket: Option<String>,
}

#[derive(clap::Args)]
pub struct Grants {
    #[command(flatten)]
    folder: Folder,
    /// Let it publish versions of the collection with this name, too. That is how a name is made
    #[arg(long)]
    name: Option<Name>,
}

#[derive(clap::Args)]
pub struct NameRelays {
    #[command(flatten)]
    folder: Folder,
    /// The word that each relay prints when it starts, or a file that holds it
    #[arg(value_name = "RELAY", required_unless_present = "none")]
    relays: Vec<String>,
    /// Use no relays any more
    #[arg(long, conflicts_with = "relays")]
    none: bool,
}

impl Command {
    pub async fn run(self, console: Console) -> Result<()> {
        match self {
            Self::Refound(args) => args.run(console).await,
            Self::Withdraw(args) => args.run(console).await,
            Self::Purge(args) => args.run(console).await,
            Self::ClearAlarm(args) => args.run(console).await,
            Self::Init(init) => init.run(console),
            Self::Invite(invites) => invites.run(console),
            Self::RequireProtocol(args) => args.run(console),
            Self::Relays(relays) => relays.run(console),
            Self::Grant(Grants { folder, name }) => {
                let into = name.as_ref().map(|name| format!(" --into {name}")).unwrap_or_default();
                console.word("grant", Steward::open(&folder.dir)?.grant(name)?)?;
                note(format_args!(
                    "A grant is secret, and cannot be taken back. Its publisher runs:\n  \
                     {} put PATH{into} --ticket TICKET --grant GRANT",
                    program()
                ));
                Ok(())
            }
        }
    }
}

impl Init {
    fn run(self, console: Console) -> Result<()> {
        let socket = resolve(&self.address)?;
        let founder = Founder { dir: &self.founder_dir, socket, zone: self.zone };
        let (steward, _) = Steward::found(&self.folder.dir, self.params.complete()?, founder)?;
        let (network, ticket) = (steward.network.id().to_string(), steward.ticket.to_string());
        console.report(&json!({ "network": network, "ticket": ticket }), &ticket)?;

        let (dir, founder_dir) = (quoted(&self.folder.dir), quoted(&self.founder_dir));
        let listen = match socket {
            _ if socket.ip().is_loopback() => socket.to_string(),
            SocketAddr::V4(_) => format!("0.0.0.0:{}", socket.port()),
            SocketAddr::V6(_) => format!("[::]:{}", socket.port()),
        };
        let (program, params) = (program(), params::flags(steward.network.params()));
        note(format_args!(
            "Founded network {network:.8} ({params}).\n\
             Its ticket, for all readers, is also in {dir}/{TICKET_FILE}. \
             Keep {dir}/{KEY_FILE} secret, and back it up.\n\n\
             Move the folder {founder_dir} to the machine at {socket} (keep no copy), and run there:\n  \
             {program} node --dir {founder_dir} --listen {listen} --advertise {socket}\n\
             The network takes writes once it has five nodes. Invite them, and a publisher:\n  \
             {program} steward invite --dir {dir} --count 4\n  \
             {program} steward grant --dir {dir}"
        ));
        Ok(())
    }
}

/// A section as `status` shows it.
fn section(text: &str) -> Result<Prefix, <Prefix as FromStr>::Err> {
    text.trim_start_matches('/').parse()
}

/// Prefers IPv4, which every volunteer has.
fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().into_iter().flatten();
    let dialable = found.filter(|socket| socket.port() != 0 && !socket.ip().is_unspecified());
    dialable.min_by_key(SocketAddr::is_ipv6).with_context(|| {
        format!("nobody can dial {address}: give a host and a port, such as 192.0.2.7:4919")
    })
}

impl Invites {
    fn run(self, console: Console) -> Result<()> {
        let mut steward = Steward::open(&self.folder.dir)?;
        if let Some(given) = &self.ticket {
            let mut ticket: Ticket = words::parse("ticket", given)?;
            ensure!(
                ticket.genesis == steward.ticket.genesis,
                "this ticket is another network's: give one of this steward's network"
            );
            // The next notice must outbid every one that was ever signed.
            let known = [&steward.ticket.notices, &ticket.notices];
            ticket.notices = Notices::newest(&steward.network, known);
            steward.ticket = ticket;
            steward.save_ticket(&self.folder.dir)?;
        }
        let invites: Vec<_> = (0..self.count.get())
            .map(|_| Ok(steward.invite_under(self.section, self.zone)?.to_string()))
            .collect::<Result<_>>()?;
        console.report(&json!({ "invites": invites }), invites.join("\n"))?;
        note(format_args!(
            "An invite is secret, and good for one node. Its volunteer runs:\n  \
             {} node --dir node --invite INVITE",
            program()
        ));
        Ok(())
    }
}

impl NameRelays {
    fn run(self, console: Console) -> Result<()> {
        let mut steward = Steward::open(&self.folder.dir)?;
        let list = self.relays.iter().map(|given| words::parse("relay", given));
        let list = list.collect::<Result<_>>()?;
        let Steward { key, network, ticket } = &mut steward;
        ticket.notices.amend_steward(network, &key.secret, |notice| notice.name_relays(list))?;
        steward.save_ticket(&self.folder.dir)?;
        console.word("ticket", &steward.ticket)?;
        note(format_args!(
            "New invites name these relays. Running nodes hear of them once this ticket is used:\n  \
             {} status --ticket TICKET",
            program()
        ));
        Ok(())
    }
}

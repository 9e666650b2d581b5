//! The steward's commands. Signing needs no network, so the keys can stay on an offline machine: see
//! [`announce`] for the steward's key, and [`steps`] for the root's.

mod adopt;
mod announce;
mod census;
mod clear;
mod descent;
mod desk;
mod folder;
#[cfg(test)]
mod formats;
mod home;
mod kept;
mod ledger;
mod rebuild;
mod refound;
mod release;
mod replace;
mod require;
mod resize;
mod revoke;
mod rivals;
mod root;
mod service_keys;
mod session;
mod sign;
mod signer;
mod steps;
mod suspects;
mod takedown;
mod undone;
mod undos;
mod via;
mod zones;

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::{Name, Notices, Prefix, PublicKey, Ticket, Zone};
use sectionstore_steward::seals::Change;
use serde_json::json;

use self::announce::Announcement;
#[cfg(unix)]
pub use self::folder::ROOT_KEY_FILE;
pub use self::folder::{Founder, Steward, Terms};
use self::folder::{RootKey, StewardDir, TICKET_FILE};
#[cfg(unix)]
pub use self::service_keys::ServiceKeys;
use crate::console::{Console, note, program, quoted};
use crate::{params, words};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a network: make the steward's folder and the first node's, and print the ticket
    Init(Init),
    /// Print invites, one on each line. Each lets one node join
    Invite(Invites),
    /// Stock a desk with invites, at which volunteers then enrol themselves
    Desk(desk::Args),
    /// Print a grant, which lets a publisher write
    Grant(Grants),
    /// List the invites and grants that were issued, and whom each is for
    Ledger(revoke::ShowLedger),
    /// Take back grants or invites
    Revoke(revoke::Revoke),
    /// Show the members that bring chunks under a revoked grant
    Suspects(suspects::Suspects),
    /// Revoke an invite and print another for the same person, as after a dead disk
    Reissue(revoke::Reissue),
    /// Name all of the network's stable contacts, which keep old tickets and invites working
    Contacts(root::Contacts),
    /// Replace the steward's or the service's key, if it is lost or stolen
    ReplaceKey(replace::ReplaceKey),
    /// With the root key and no network, sign what another command has written with --gather
    Sign(sign::Sign),
    /// Hand the network a notice that was signed offline
    Announce(announce::Announce),
    /// Name all of the network's relays, and print a ticket that spreads the news
    Relays(NameRelays),
    /// Name the gateway that `put` sends its chunks to, so that publishers send each byte once
    PutVia(via::Args),
    /// Make one zone of each large provider, from a public table of addresses
    Zones(zones::Args),
    /// Name the home region, so that each chunk also has four copies outside it
    Home(home::Args),
    /// Have all nodes and gateways refuse a record to readers. This can be undone
    Withdraw(takedown::Withdraw),
    /// Have all nodes delete what has been withdrawn, after saving a copy here. This needs the root key
    Purge(takedown::Purge),
    /// List the records that 0.3.0 or the library has saved without a name
    Adopt(adopt::Adopt),
    /// Sign a release, to which nodes then update themselves. This needs the root key
    Release(release::Args),
    /// Ask all who run an older protocol to upgrade, and print a ticket that spreads the news
    RequireProtocol(require::Args),
    /// Change how many elders sections seat, and when they split. This needs the root key
    Resize(resize::Args),
    /// As a last resort, give new elders to sections whose quorum is gone for good
    Refound(refound::Args),
    /// With the root key: retire the founder's key, or end the fork alarms that retired elders have caused
    ClearAlarm(clear::Args),
}

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    folder: StewardDir,
    #[command(flatten)]
    root_key: RootKey,
    /// Where other machines can reach the first node, over UDP
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// A stable contact: see `steward contacts` [default: the first node's address]
    #[arg(long, value_name = "HOST:PORT", value_parser = root::contact)]
    contact: Vec<String>,
    /// The folder to make for the first node
    #[arg(long, value_name = "DIR", default_value = "founder")]
    founder_dir: PathBuf,
    /// The first node's zone [default: from its IP address]
    #[arg(long, value_name = "LABEL", value_parser = Zone::labelled)]
    zone: Option<Zone>,
    /// Take writes before `steward clear-alarm` has retired the founder's key, which could then lose them
    /// [default: true if the address and every contact are on loopback]
    #[arg(long, env = "SECTIONSTORE_TRIAL", value_name = "BOOL", require_equals = true)]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    trial: Option<bool>,
    #[command(flatten)]
    checkpoint_keys: service_keys::CheckpointKeys,
    #[command(flatten)]
    params: params::Chosen,
}

#[derive(clap::Args)]
pub struct Invites {
    #[command(flatten)]
    folder: StewardDir,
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
    /// Whom they are for. It goes into the ledger, and nowhere else
    #[arg(long)]
    label: Option<String>,
    /// Admit only the node with this key, which `node key` prints. The invite is then no secret
    #[arg(long, value_name = "KEY", conflicts_with = "count")]
    node_key: Option<PublicKey>,
    /// A newer ticket to put in these invites and all later ones (see `status --fresh-ticket`)
    #[arg(long)]
    ticket: Option<String>,
}

#[derive(clap::Args)]
pub struct Grants {
    #[command(flatten)]
    folder: StewardDir,
    /// Let it publish versions of the collection with this name, too. That is how a name is made
    #[arg(long)]
    name: Option<Name>,
    /// Whom it is for. It goes into the ledger, and nowhere else
    #[arg(long)]
    label: Option<String>,
}

#[derive(clap::Args)]
pub struct NameRelays {
    #[command(flatten)]
    announcement: Announcement,
    /// The word that each relay prints when it starts, or a file that holds it
    #[arg(value_name = "RELAY", required_unless_present = "none")]
    relays: Vec<String>,
    /// Use no relays any more
    #[arg(long, conflicts_with = "relays")]
    none: bool,
}

impl Command {
    pub async fn run(self, console: Console) -> Result<()> {
        self.carry_out(console)
            .await
            .or_else(|end| end.downcast::<steps::Gathered>()?.report(console))
    }

    async fn carry_out(self, console: Console) -> Result<()> {
        match self {
            Self::Desk(args) => args.run(console).await,
            Self::Sign(args) => args.run(console).await,
            Self::Home(args) => args.run(console).await,
            Self::PutVia(args) => args.run(console).await,
            Self::Zones(args) => args.run(console).await,
            Self::Refound(args) => args.run(console).await,
            Self::Withdraw(args) => args.run(console).await,
            Self::Purge(args) => args.run(console).await,
            Self::Adopt(args) => args.run(console).await,
            Self::ClearAlarm(args) => args.run(console).await,
            Self::Init(init) => init.run(console),
            Self::Invite(invites) => invites.run(console),
            Self::RequireProtocol(args) => args.run(console).await,
            Self::Release(args) => args.run(console).await,
            Self::Resize(args) => args.run(console).await,
            Self::Relays(relays) => relays.run(console).await,
            Self::Ledger(ledger) => ledger.run(console),
            Self::Revoke(revoke) => revoke.run(console).await,
            Self::Suspects(args) => args.run(console).await,
            Self::Reissue(reissue) => reissue.run(console).await,
            Self::Contacts(contacts) => contacts.run(console).await,
            Self::ReplaceKey(replace) => replace.run(console).await,
            Self::Announce(announce) => announce.run(console).await,
            Self::Grant(Grants { folder, name, label }) => {
                let into = name.as_ref().map(|name| format!(" --into {name}")).unwrap_or_default();
                console.word("grant", Steward::open(&folder.dir)?.grant(name, label)?)?;
                note(format_args!(
                    "A grant is secret. `steward revoke` takes it back. Its publisher runs:\n  \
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
        let is_contact = self.contact.is_empty();
        // Behind a tunnel, a real network's founder may be on loopback too.
        let is_local = |contact: &String| {
            contact.starts_with("localhost:")
                || contact.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback())
        };
        let is_local = socket.ip().is_loopback() && self.contact.iter().all(is_local);
        let contacts = if is_contact { vec![self.address] } else { self.contact };
        // No other machine can reach such a network, so its root key is no safer than its founder's.
        let is_trial = self.trial.unwrap_or(is_local);
        let (zone, service_keys) = (self.zone, self.checkpoint_keys.given()?);
        let founder =
            Founder { dir: &self.founder_dir, socket, zone, contacts, is_trial, service_keys };
        let root_key = self.root_key.new_file([&self.folder.dir, &self.founder_dir])?;
        let (steward, _) =
            Steward::found(&self.folder.dir, &root_key, self.params.complete()?, founder)?;
        let (network, ticket) = (steward.network.id().to_string(), steward.ticket.to_string());
        console.report(&json!({ "network": network, "ticket": ticket }), &ticket)?;

        let (dir, founder_dir) = (quoted(&self.folder.dir), quoted(&self.founder_dir));
        let root_key = quoted(&root_key);
        let listen = match socket {
            _ if socket.ip().is_loopback() => socket.to_string(),
            SocketAddr::V4(_) => format!("0.0.0.0:{}", socket.port()),
            SocketAddr::V6(_) => format!("[::]:{}", socket.port()),
        };
        let contact = if is_contact { " --stable-contact" } else { "" };
        let (program, params) = (program(), params::Sizes::of(&steward.network, &steward.notices));
        note(format_args!(
            "Founded network {network:.8} ({params}).\n\
             Its ticket, for all readers, is also in {dir}/{TICKET_FILE}.\n\
             Keep {dir} secret, and back it up. Move {root_key} to a safe: it can replace \
             a stolen key, and nothing can replace it.\n\n\
             Move the folder {founder_dir} to the machine at {socket} (keep no copy), and run there:\n  \
             {program} node vouch --dir {founder_dir}    # says that it is no backup; again after a restart, until there are four nodes\n  \
             {program} node --dir {founder_dir} --listen {listen} --advertise {socket}{contact}\n\
             The network takes writes once it has five nodes. Invite them, and a publisher:\n  \
             {program} steward invite --dir {dir} --count 4\n  \
             {program} steward grant --dir {dir}"
        ));
        if steward.notices.root().founding.blocks_writes() {
            note(format_args!(
                "Nothing can be published until those run, and you have retired the founder's key:\n  \
                 {program} steward clear-alarm --dir {dir} --ticket {dir}/{TICKET_FILE} --root-key {root_key} --yes"
            ));
        } else {
            note("This network is a trial: whoever gets the founder's key can have writes lost.");
        }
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
            let ticket: Ticket = words::parse("ticket", given)?;
            steward.ensure_own(&ticket)?;
            steward.take_roots(&ticket.notices);
            // Another command may have signed since the folder was opened.
            let _lock = folder::await_lock(&steward.dir)?;
            let mut now = Steward::open(&steward.dir)?;
            now.take_roots(&ticket.notices);
            now.ensure_current()?;
            now.ticket.peers = ticket.peers;
            now.save(&Notices::newest(&steward.network, [&ticket.notices]))?;
            steward.ticket = now.ticket;
        }
        let terms = Terms {
            label: self.label,
            zone: self.zone,
            node: self.node_key,
            section: self.section,
        };
        let invites = steward.invites(&terms, self.count.get())?;
        let invites = Vec::from_iter(invites.iter().map(ToString::to_string));
        if steward.notices.root().contacts.is_empty() {
            note(
                "warning: the network has no stable contact, so these last only as long as the nodes that they name",
            );
        }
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
    async fn run(self, console: Console) -> Result<()> {
        let list = self.relays.iter().map(|given| words::parse("relay", given));
        let list: Vec<Relay> = list.collect::<Result<_>>()?;
        let sign = |steward: &mut Steward| {
            steward.amend(Change::Relays, |notice| {
                for old in notice.relays.iter().filter(|old| !list.contains(old)) {
                    note(format_args!(
                        "The relay at {} is dropped, as it is not named.",
                        old.socket
                    ));
                }
                // A second try must not forget the former relays, at which nodes may still wait.
                if list.is_empty() || list != notice.relays {
                    notice.name_relays(list);
                }
            })
        };
        let steward = self.announcement.sign(sign).await?.steward;
        console.word("ticket", &steward.ticket)?;
        if steward.ticket_has_notices() {
            note(format_args!(
                "New invites name these relays. Running nodes also hear of them once this ticket is used:\n  \
                 {} status --ticket TICKET",
                program()
            ));
        }
        Ok(())
    }
}

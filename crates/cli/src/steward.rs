//! The steward's commands. They need no network, so the key can stay on an offline machine. Only
//! [`refound`] has parts that do, and those need no key.
//!
//! The steward's folder holds its `key`, and the `ticket` that goes into new invites.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sectionstore_node::Store;
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::relays::Relays;
use sectionstore_protocol::{
    Genesis, Grant, Invite, Network, Params, Peer, Reach, SecretKey, Ticket, Zone, codec,
};
use serde_json::json;

use crate::console::{Console, note, program, quoted};
use crate::{params, refound, secret, words};

const KEY_FILE: &str = "key";
const TICKET_FILE: &str = "ticket";
/// The kind of word in the key file.
const KEY_WORD: &str = "stewardkey";

/// A network's steward.
pub struct Steward {
    pub key: SecretKey,
    pub network: Network,
    /// What new invites carry.
    pub ticket: Ticket,
}

/// The first node of a new network.
pub struct Founder<'a> {
    pub dir: &'a Path,
    /// Where others can dial it.
    pub socket: SocketAddr,
    pub zone: Option<Zone>,
}

impl Steward {
    /// Founds a network, and gives the founder's invite too. The genesis names the founder's
    /// node key, so the founder's folder is made here and nowhere else.
    pub fn found(dir: &Path, params: Params, founder: Founder) -> Result<(Self, Invite)> {
        for dir in [dir, founder.dir] {
            let name = dir.display();
            ensure!(secret::is_vacant(dir), "{name} exists already: name a new folder");
        }
        ensure!(dir != founder.dir, "the steward and the founder each need their own folder");
        let (key, node_key, invite_key) = (fresh_key()?, fresh_key()?, fresh_key()?);
        let genesis = Genesis {
            steward: key.public(),
            params,
            founder: node_key.public(),
            founder_invite: invite_key.public(),
            founder_zone: founder.zone.unwrap_or(Zone::of_ip(Some(founder.socket.ip()))),
        };
        let reach = Arc::new(Reach { sockets: vec![founder.socket], relay: None });
        let peers = vec![Peer { key: node_key.public(), reach }];
        let network = Network::new(genesis.clone())?;
        let ticket = Ticket { genesis, peers, checkpoint: Vec::new(), relays: None };
        let invite = Invite::issue(&network, &key, ticket.clone(), invite_key, founder.zone);

        secret::create_dir(dir)?;
        let identity = Identity { key: node_key, invite: invite.clone() };
        Store::create(founder.dir, &identity)?.remember_port(founder.socket.port())?;
        secret::create(&dir.join(KEY_FILE), &codec::to_word(KEY_WORD, &key))?;
        secret::create(&dir.join(TICKET_FILE), &ticket.to_string())?;
        Ok((Self { key, network, ticket }, invite))
    }

    /// Reads the steward's folder.
    pub fn open(dir: &Path) -> Result<Self> {
        let read = |file| {
            std::fs::read_to_string(dir.join(file)).with_context(|| {
                let dir = dir.display();
                format!("{dir} is no steward's folder: name one with --dir, or run `steward init`")
            })
        };
        let key: SecretKey = codec::from_word(KEY_WORD, &read(KEY_FILE)?)?;
        secret::ensure_private(&dir.join(KEY_FILE))?;
        let ticket: Ticket = read(TICKET_FILE)?.parse()?;
        ensure!(
            ticket.genesis.steward == key.public(),
            "the ticket in {} is another network's: put this network's back",
            dir.display()
        );
        Ok(Self { key, network: Network::new(ticket.genesis.clone())?, ticket })
    }

    /// One more seat in the network.
    pub fn invite(&self, zone: Option<Zone>) -> Result<Invite> {
        Ok(Invite::issue(&self.network, &self.key, self.ticket.clone(), fresh_key()?, zone))
    }

    /// One more publisher.
    pub fn grant(&self) -> Result<Grant> {
        Ok(Grant::issue(&self.network, &self.key, fresh_key()?))
    }
}

fn fresh_key() -> Result<SecretKey> {
    secret::entropy().map(SecretKey::from)
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a network: make the steward's folder and the first node's, and print the ticket
    Init(Init),
    /// Print invites, one on each line. Each lets one node join
    Invite(Invites),
    /// Print a grant, which lets a publisher write
    Grant(Folder),
    /// Name all of the network's relays, and print a ticket that spreads the news
    Relays(NameRelays),
    /// As a last resort, give new elders to a section whose quorum is gone for good
    Refound(refound::Args),
}

#[derive(clap::Args)]
pub struct Folder {
    /// The steward's folder
    #[arg(long, default_value = "steward")]
    pub dir: PathBuf,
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
    /// A newer ticket to put in these invites and all later ones (see `status --fresh-ticket`)
    #[arg(long)]
    ticket: Option<String>,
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

impl NameRelays {
    fn run(self, console: Console) -> Result<()> {
        let Steward { key, network, mut ticket } = Steward::open(&self.folder.dir)?;
        let list = self.relays.iter().map(|given| words::parse("relay", given));
        let last = ticket.relays.as_ref();
        ticket.relays = Some(Relays::issue(&network, &key, last, list.collect::<Result<_>>()?)?);
        let ticket = ticket.to_string();
        secret::replace(&self.folder.dir.join(TICKET_FILE), &ticket)?;
        console.report(&json!({ "ticket": ticket }), &ticket)?;
        note(format_args!(
            "New invites name these relays. Running nodes hear of them once this ticket is used:\n  \
             {} status --ticket TICKET",
            program()
        ));
        Ok(())
    }
}

impl Command {
    pub async fn run(self, console: Console) -> Result<()> {
        match self {
            Self::Refound(args) => args.run(console).await,
            Self::Init(init) => init.run(console),
            Self::Invite(invites) => invites.run(console),
            Self::Relays(relays) => relays.run(console),
            Self::Grant(Folder { dir }) => {
                let grant = Steward::open(&dir)?.grant()?.to_string();
                console.report(&json!({ "grant": grant }), &grant)?;
                note(format_args!(
                    "A grant is secret, and cannot be taken back. Its publisher runs:\n  \
                     {} put PATH --ticket TICKET --grant GRANT",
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
            // The next list of relays must outbid every one that was ever signed.
            let own = steward.ticket.relays;
            let later = ticket.relays.filter(|r| r.replaces(own.as_ref(), &steward.network));
            ticket.relays = later.or(own);
            secret::replace(&self.folder.dir.join(TICKET_FILE), &ticket.to_string())?;
            steward.ticket = ticket;
        }
        let invites: Vec<_> = (0..self.count.get())
            .map(|_| Ok(steward.invite(self.zone)?.to_string()))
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

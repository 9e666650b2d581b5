//! The steward's folder: its `key`, and the `ticket` that goes into new invites.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sectionstore_node::Store;
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::{
    Genesis, Grant, Invite, Network, Params, Peer, Reach, SecretKey, Ticket, Zone, codec,
};

use crate::secret::{self, fresh_key};

pub const KEY_FILE: &str = "key";
pub const TICKET_FILE: &str = "ticket";
/// The kind of word in the key file.
const KEY_WORD: &str = "stewardkey";

#[derive(clap::Args)]
pub struct Folder {
    /// The steward's folder
    #[arg(long, default_value = "steward")]
    pub dir: PathBuf,
}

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

    /// Makes the ticket, as it is now, the one in `dir`.
    pub fn save_ticket(&self, dir: &Path) -> Result<()> {
        secret::replace(&dir.join(TICKET_FILE), &self.ticket.to_string())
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

//! The steward's folder: its three keys, and the `ticket` that goes into new invites.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sectionstore_node::Store;
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::notice::StewardKey;
use sectionstore_protocol::{
    Genesis, Grant, Invite, Name, Network, Notices, Params, Peer, Prefix, Reach, SecretKey, Ticket,
    Zone, codec,
};

use crate::secret::{self, fresh_key};

pub const KEY_FILE: &str = "key";
pub const ROOT_KEY_FILE: &str = "root-key";
pub const SERVICE_KEY_FILE: &str = "service-key";
pub const TICKET_FILE: &str = "ticket";
/// The kinds of word in the key files.
const KEY_WORD: &str = "stewardkey";
const ROOT_KEY_WORD: &str = "rootkey";
pub const SERVICE_KEY_WORD: &str = "servicekey";

#[derive(clap::Args)]
pub struct Folder {
    /// The steward's folder
    #[arg(long, default_value = "steward")]
    pub dir: PathBuf,
}

/// Where the root key is, for the few commands that need it.
#[derive(clap::Args)]
pub struct RootKey {
    /// The file with the root key [default: root-key in the steward's folder]
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
}

impl RootKey {
    /// Reads the root key of `network`, whose steward's folder is `dir`.
    pub fn read(&self, dir: &Path, network: &Network) -> Result<SecretKey> {
        let path = self.root_key.clone().unwrap_or(dir.join(ROOT_KEY_FILE));
        let name = path.display();
        let word = std::fs::read_to_string(&path).with_context(|| {
            format!(
                "this needs the root key, which is not in {name}: name its file with --root-key"
            )
        })?;
        secret::ensure_private(&path)?;
        let key: SecretKey = codec::from_word(ROOT_KEY_WORD, &word)?;
        ensure!(
            key.public() == network.genesis().root,
            "the root key in {name} is another network's: name this network's with --root-key"
        );
        Ok(key)
    }
}

/// A network's steward.
pub struct Steward {
    pub key: StewardKey,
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
        let (root, service) = (fresh_key()?, fresh_key()?);
        let genesis = Genesis {
            root: root.public(),
            steward: key.public(),
            service: service.public(),
            params,
            founder: node_key.public(),
            founder_invite: invite_key.public(),
            founder_zone: founder.zone.unwrap_or(Zone::of_ip(Some(founder.socket.ip()))),
        };
        let reach = Arc::new(Reach { sockets: vec![founder.socket], relay: None });
        let peers = vec![Peer { key: node_key.public(), reach }];
        let network = Network::new(genesis.clone())?;
        let ticket = Ticket { genesis, peers, notices: Notices::default() };
        let key = StewardKey::new(&network, &root, 0, key);
        let invite = Invite::issue(&network, &key, ticket.clone(), invite_key, founder.zone);

        secret::create_dir(dir)?;
        let identity = Identity { key: node_key, invite: invite.clone() };
        Store::create(founder.dir, &identity)?.remember_port(founder.socket.port())?;
        secret::create(&dir.join(KEY_FILE), &codec::to_word(KEY_WORD, &key))?;
        secret::create(&dir.join(ROOT_KEY_FILE), &codec::to_word(ROOT_KEY_WORD, &root))?;
        secret::create(&dir.join(SERVICE_KEY_FILE), &codec::to_word(SERVICE_KEY_WORD, &service))?;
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
        let key: StewardKey = codec::from_word(KEY_WORD, &read(KEY_FILE)?)?;
        secret::ensure_private(&dir.join(KEY_FILE))?;
        let ticket: Ticket = read(TICKET_FILE)?.parse()?;
        let network = Network::new(ticket.genesis.clone())?;
        ensure!(
            key.issuer.verify(&network),
            "the ticket in {} is another network's: put this network's back",
            dir.display()
        );
        Ok(Self { key, network, ticket })
    }

    /// Makes the ticket, as it is now, the one in `dir`.
    pub fn save_ticket(&self, dir: &Path) -> Result<()> {
        secret::replace(&dir.join(TICKET_FILE), &self.ticket.to_string())
    }

    /// One more seat in the network.
    pub fn invite(&self, zone: Option<Zone>) -> Result<Invite> {
        self.invite_under(Prefix::ROOT, zone)
    }

    /// The same with an address under `prefix`. Only the key that falls there is signed.
    pub fn invite_under(&self, prefix: Prefix, zone: Option<Zone>) -> Result<Invite> {
        /// A million sections, and a million keys to draw for each invite.
        const MAX_DEPTH: u8 = 20;
        ensure!(prefix.depth() <= MAX_DEPTH, "there is no section /{prefix}: `status` lists them");
        loop {
            let key = fresh_key()?;
            if prefix.covers(&self.network.address_of(&key.public())) {
                return Ok(Invite::issue(&self.network, &self.key, self.ticket.clone(), key, zone));
            }
        }
    }

    /// One more publisher, who may also publish versions of `name`.
    pub fn grant(&self, name: Option<Name>) -> Result<Grant> {
        let grant = Grant::issue(&self.network, &self.key, fresh_key()?);
        Ok(name
            .into_iter()
            .fold(grant, |grant, name| grant.for_name(&self.network, &self.key, name)))
    }
}

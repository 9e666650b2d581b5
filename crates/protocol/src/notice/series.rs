//! What the root's and the steward's keys say. The service's series is in `service.rs`.
//!
//! These formats only ever grow at the end, by fields whose default encodes as zero bytes. A release
//! that lacks a field ignores it and still passes it on, and one that misses it takes the default.
//! Zeros at the end are not signed or sent, so a new field changes no notice that leaves it at its default.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BadNotice, Epoch, List, RoleKey};
use crate::network::Seating;
use crate::relays::Relay;
use crate::release::Published;
use crate::{Hash, Network, Params, PublicKey};

/// The content of one key's notices. Each notice replaces the one before in full.
pub trait Series: Clone + Default + Serialize + DeserializeOwned {
    /// Whose they are. It is signed too, so that a notice fits no other series.
    const SIGNER: &'static str;
    /// The longest encoding. The root's and the steward's notices go into tickets and entries.
    const MAX_BYTES: usize = 16 * 1024;

    /// Refuses what would cost those who take it too much.
    fn check(&self) -> Result<(), BadNotice> {
        Ok(())
    }

    /// Who must have signed it under this `number`, if the root has `named` that key for the series.
    /// None if signatures inside it are wrong.
    fn signer(&self, _network: &Network, named: RoleKey, _number: u64) -> Option<PublicKey> {
        Some(named.key)
    }

    /// What orders its notices before their numbers, if that is not the epoch of their key.
    fn rank(&self) -> Option<Epoch> {
        None
    }

    /// What a major step's number is drawn from. It leaves out later fields, which then change no number.
    fn for_number(&self) -> impl Serialize {
        self
    }

    /// The lists that it names, which every node then fetches.
    fn lists(&self) -> Vec<&List> {
        Vec::new()
    }
}

/// What the root key says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootNotice {
    /// The steward's key, if it is not the one in the genesis.
    pub steward: Option<RoleKey>,
    /// The service's key, if it is not the one in the genesis.
    pub service: Option<RoleKey>,
    /// The stable contacts, each as `HOST:PORT`.
    pub contacts: Vec<String>,
    /// The invites and grants of earlier steward's keys that stay good, each by itself and by its
    /// [terms](super::Credential::terms).
    pub kept: List,
    /// The chunks that nodes delete, and never take again.
    pub purged: List,
    /// Entries that have truly ended a term. In a map that has such an entry, a conflicting entry by that term's
    /// elders is no alarm. A map on the other branch keeps its alarm.
    pub cleared: Vec<Hash>,
    /// Programs of an older protocol ask to be upgraded, and sections stop waiting for them.
    pub least_protocol: u32,
    /// What is withdrawn until the steward's key above has signed a notice. Otherwise whoever passed this
    /// notice on without that one would lift every withdrawal. Its pieces come with that one.
    pub withdrawn: List,
    /// Rises whenever `purged` or the retired terms change, which [`Notices::amend_root`](super::Notices::amend_root)
    /// sees to. The root also raises it to seal a notice, or to void one.
    pub purges: u32,
    /// What the root says of the founder's key.
    pub founding: Founding,
    /// The sizes of sections, if they are not those in the genesis.
    pub seating: Option<Seating>,
    /// The newest release that nodes may update themselves to.
    pub release: Option<Published>,
}

/// The root's word on the terms in which one key decided alone, as the founder's does at first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// Whether nothing is saved until those terms are retired. A network's first notice says so.
    pub is_required: bool,
    /// Their ids. [`RootNotice::cleared`] has the entry that ended each.
    pub retired: Vec<Hash>,
}

impl Founding {
    /// Whether the terms must be retired, and are not yet.
    pub fn blocks_writes(&self) -> bool {
        self.is_required && self.retired.is_empty()
    }
}

impl RootNotice {
    /// Every party asks them all, and every ticket names them.
    pub const MAX_CONTACTS: usize = 5;

    /// Its count of [`purges`](Self::purges) if it follows `last`. The root may choose a higher one.
    pub fn purges_after(&self, last: &Self) -> u32 {
        let is_final = self.purged != last.purged || self.founding.retired != last.founding.retired;
        self.purges.max(last.purges.saturating_add(is_final.into()))
    }

    /// The sizes of sections in a network with these `params`. Sizes that cannot work count as none.
    pub fn seating(&self, params: &Params) -> Seating {
        self.seating.filter(|it| it.check(params).is_ok()).unwrap_or_else(|| params.into())
    }
}

impl Series for RootNotice {
    const SIGNER: &'static str = "root";

    fn check(&self) -> Result<(), BadNotice> {
        (self.contacts.len() <= Self::MAX_CONTACTS).then_some(()).ok_or(BadNotice::Contacts)
    }

    /// An old copy of the steward's folder can sign any number, and must not undo a purge or the
    /// founder's retirement, or bring a stolen key back by that. The first two count first: keys can be replaced
    /// offline, but those are always built on the network's notice, and so name its keys too. Then come the steward's and the
    /// service's epochs. Where a count no longer fits, the number decides.
    fn rank(&self) -> Option<Epoch> {
        let epoch = |key: Option<RoleKey>| key.map_or(0, |key| key.epoch.min(0xff));
        Some(self.purges.min(0xffff) << 16 | epoch(self.steward) << 8 | epoch(self.service))
    }

    fn lists(&self) -> Vec<&List> {
        vec![&self.purged, &self.kept]
    }
}

/// What the steward's key says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StewardNotice {
    /// The network's relays.
    pub relays: Vec<Relay>,
    /// Those that it had before. Nobody stays there, but nodes that have yet to hear of this
    /// notice can be dialled there. Otherwise it could never reach them.
    pub former_relays: Vec<Relay>,
    /// The invites and grants that are good no more.
    pub revoked: List,
    /// The chunks that nodes keep, but refuse to readers.
    pub withdrawn: List,
    /// The table from addresses to providers, as [`Block`](crate::zone::Block)s.
    pub zones: List,
    /// The zones outside the home region, as [`abroad::item`](crate::abroad::item)s.
    pub abroad: List,
    /// The URL of the gateway that `put` sends its chunks to, or nothing. No publisher trusts it.
    pub put_via: String,
    /// How often the steward's own record of withdrawals and spared links has changed. The lists do not show every
    /// such change, so only this tells an old copy of that record from the newest.
    pub revision: u64,
    /// The encoded link of a file that tells S3's gateways what the withdrawn versions have changed, or nothing.
    pub hidden_changes: Vec<u8>,
}

impl StewardNotice {
    /// Names all of the network's relays.
    pub fn name_relays(&mut self, relays: Vec<Relay>) {
        self.former_relays = std::mem::replace(&mut self.relays, relays);
        self.former_relays.retain(|old| self.relays.iter().all(|new| new.socket != old.socket));
    }
}

impl Series for StewardNotice {
    const SIGNER: &'static str = "steward";

    fn check(&self) -> Result<(), BadNotice> {
        let sockets = BTreeSet::from_iter(self.relays.iter().map(|relay| relay.socket));
        let fits = self.relays.len().max(self.former_relays.len()) <= Relay::MOST;
        (fits && sockets.len() == self.relays.len()).then_some(()).ok_or(BadNotice::Relays)
    }

    fn for_number(&self) -> impl Serialize {
        let Self { relays, former_relays, revoked, withdrawn, zones, abroad, put_via, .. } = self;
        (relays, former_relays, revoked, withdrawn, zones, abroad, put_via)
    }

    fn lists(&self) -> Vec<&List> {
        vec![&self.withdrawn, &self.revoked, &self.zones, &self.abroad]
    }
}

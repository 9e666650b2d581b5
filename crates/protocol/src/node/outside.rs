//! What a node starts from, and what it tells its owner.

use serde::{Deserialize, Serialize};

use crate::disk::{Identity, Journal};
use crate::history::Section;
use crate::map::Fork;
use crate::names::{Head, Name};
use crate::wire::Refusal;
use crate::{Address, Network, Reach, Release, custody};

/// All that a node starts from.
#[derive(Clone, Debug)]
pub struct Boot {
    /// The network of the identity's invite.
    pub network: Network,
    /// Who it is. This must be on disk already.
    pub identity: Identity,
    /// What it wrote before; empty the first time.
    pub journal: Journal,
    /// The address and length of each chunk on its disk.
    pub chunks: Vec<(Address, u32)>,
    /// The same for the copies that it has set aside, as they could not be read.
    pub set_aside: Vec<(Address, u32)>,
    /// The same for the chunks that it has stored and not deleted, and whose files are gone.
    pub lost: Vec<(Address, u32)>,
    /// What its owner allows it to use.
    pub limits: custody::Limits,
    /// Where it can be dialled.
    pub reach: Reach,
    /// What it runs. That is [`Release::OWN`], but in simulations.
    pub release: Release,
    /// Secret, and fresh for every start.
    pub seed: [u8; 32],
}

/// A node's place in its section.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is catching up, and neither votes nor takes writes.
    #[default]
    Starting,
    /// It is no member, and asks to be.
    Joining,
    /// It is fetching its share.
    Newcomer,
    /// It stores.
    Adult,
    /// It has a seat, or is leaving one whose successors have yet to hear.
    Elder,
    /// It has left at its own request, and can be stopped.
    Left,
    /// Its address is banned.
    Banned,
}

/// What a node makes of the silence around it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Half of the members that it watches do not answer.
    pub is_cut_off: bool,
    /// So many elders do not answer that the rest are no quorum. Only elders watch enough to tell.
    pub lacks_quorum: bool,
}

/// What a node's owner may want to know.
#[derive(Clone, Debug)]
pub enum Event {
    /// This is now the node's section. A node that was behind may skip generations.
    Accepted(Section),
    /// Its standing has changed.
    Standing(Standing),
    /// An elder has refused to admit it. That is one elder's word, so it keeps trying.
    JoinRefused(Refusal),
    /// It has seen two certified histories.
    Fork(Fork),
    /// Elders that have long been retired have signed another past. That stops nothing.
    RetiredFork(Fork),
    /// It had started from a false checkpoint, whose key the root has replaced. It has dropped that
    /// section from its journal, and must be stopped and started again.
    Misled,
    /// An error has kept it from voting or proposing in one slot. That is a bug, or a damaged journal.
    VotingFailed(String),
    /// A re-founding has undone this version, and its name has gone on without it.
    VersionLost(Name, Head),
    /// This version is from before a re-founding, and after some minutes is not known to be in its name's
    /// history. The node goes on trying.
    VersionHeldUp(Name, Head),
}

//! A node's life: it starts, joins, is a member and parts. The section says which comes next.

use std::time::Duration;

use super::applicant::Applicant;
use super::chain::Chain;
use super::elder_exit::ElderExit;
use super::member::Membership;
use super::outside::Standing;
use crate::Time;
use crate::consensus::Logged;
use crate::history::Section;

/// How long a starting member waits for neighbours that do not answer. Safety does not rest on
/// this: an elder votes only once a quorum has told it where they are, and a client takes a
/// receipt only for a generation that it has confirmed.
const START_PATIENCE: Duration = Duration::from_secs(3);

/// What the node is about, apart from a seat, which can outlast its membership.
pub enum Phase {
    /// Hearing from its neighbours. `log` holds its votes for the slot after its stored head.
    Starting {
        log: Vec<Logged>,
        patience: Option<Time>,
    },
    Joining(Box<Applicant>),
    Member(Membership),
    /// It has left, but its successors may still need the entry that ended its seat.
    Parting(ElderExit),
    /// It has left, or is banned.
    Out,
}

impl Phase {
    pub fn starting(now: Time, log: Vec<Logged>) -> Self {
        Self::Starting { log, patience: Some(now + START_PATIENCE) }
    }

    /// For a node that wants to go, and is no member.
    pub fn after_leaving(now: Time, chain: &Chain) -> Self {
        ElderExit::owed(now, &chain.section, &chain.key()).map_or(Self::Out, Self::Parting)
    }

    /// The phase in the section that has followed `before`. A node `may_go` if it is leaving and has
    /// handed its chunks over. One that was removed before that must join again to do so.
    pub fn follow(self, now: Time, chain: &Chain, before: &Section, may_go: bool) -> Self {
        let Chain { section, address, identity, .. } = chain;
        match (self, chain.is_member()) {
            (Self::Member(member), true) => Self::Member(member),
            (_, true) => Self::Member(Membership::default()),
            (_, false) if section.banned.contains(address) => Self::Out,
            (Self::Parting(elder_exit), false) if elder_exit.lingers(now) => {
                Self::Parting(elder_exit)
            }
            (_, false) if may_go => Self::after_leaving(now, chain),
            (Self::Joining(mut applicant), false) => {
                applicant.handle_section(now, section.authority != before.authority);
                Self::Joining(applicant)
            }
            (_, false) => Self::Joining(Applicant::new(now, identity.invite.clone()).into()),
        }
    }

    pub fn is_starting(&self) -> bool {
        matches!(self, Self::Starting { .. })
    }

    /// When it next has something to say, or runs out of patience.
    pub fn poll_timeout(&self) -> Option<Time> {
        match self {
            Self::Starting { patience, .. } => *patience,
            Self::Joining(applicant) => Some(applicant.poll_timeout()),
            Self::Member(member) => member.poll_timeout(),
            Self::Parting(elder_exit) => Some(elder_exit.poll_timeout()),
            Self::Out => None,
        }
    }

    pub fn standing(&self, chain: &Chain, is_elder: bool) -> Standing {
        let Chain { section, address, .. } = chain;
        match self {
            Self::Starting { .. } => Standing::Starting,
            _ if is_elder => Standing::Elder,
            Self::Parting(_) => Standing::Elder,
            Self::Joining(_) => Standing::Joining,
            Self::Member(_) if section.is_adult(address) => Standing::Adult,
            Self::Member(_) => Standing::Newcomer,
            Self::Out if section.banned.contains(address) => Standing::Banned,
            Self::Out => Standing::Left,
        }
    }
}

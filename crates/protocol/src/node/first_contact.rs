//! Whether a node that has started has caught up with another member yet.
//!
//! Until then it cannot know how old its disk is. So it gives strangers no map and no bytes, and
//! signs no receipt. One member at the same entry is enough, as a section that has lost its quorum
//! must still be read after a restart. A member's repair never waits for this.
//!
//! The first probes usually settle it. If the node's neighbours are all away, it asks the other
//! members in turn. If none answers, it may be its section's last, and must not hold up a merge or a
//! re-founding for ever. It is then content if another section answers and knows of nothing later,
//! or if its owner has vouched for its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::io::{CallId, Context, Part};
use crate::wire::Request;
use crate::{Address, PublicKey, Time};

/// Between rounds, and so also the time that the first probes have.
const PERIOD: Duration = Duration::from_secs(2);
/// As long as a probe stays open.
const TIMEOUT: Duration = Duration::from_secs(8);
/// Members asked in a round. Each costs a handshake, and a node that hears nobody may be starved.
const PER_ROUND: usize = 4;
/// A lookup that fails dials dozens of nodes.
const ROUNDS_PER_LOOKUP: usize = 5;

/// How far the search has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Members,
    /// All have been asked, and have until then.
    Waiting(Time),
    /// It is looking other sections up, as well.
    Abroad,
    /// One has answered, and the node is looking its own section up from there.
    Home,
}

/// The search. It exists until it has succeeded.
#[derive(Debug)]
pub struct FirstContact {
    is_vouched: bool,
    stage: Stage,
    calls: BTreeMap<CallId, PublicKey>,
    rounds: usize,
    next_round: Time,
}

impl FirstContact {
    pub fn new(now: Time, is_vouched: bool) -> Self {
        let (stage, calls) = (Stage::Members, BTreeMap::new());
        Self { is_vouched, stage, calls, rounds: 0, next_round: now + PERIOD }
    }

    /// Whether no member answers, and the owner's word must do.
    pub fn rests_on_owner(&self) -> bool {
        self.is_vouched && matches!(self.stage, Stage::Abroad | Stage::Home)
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_round
    }

    /// Asks the next members. May give an address in another section to look up.
    pub fn handle_timeout(&mut self, cx: &mut Context) -> Option<Address> {
        self.next_round = cx.now + PERIOD;
        // A node that knows only the genesis is looking its section up already.
        if cx.section.generation == 0 {
            return None;
        }
        let mut others = cx.section.keys();
        others.remove(&cx.key.public());
        let next = others.iter().cycle().skip(self.rounds * PER_ROUND % others.len().max(1));
        for key in next.take(PER_ROUND) {
            if !self.calls.values().any(|callee| callee == key) {
                self.calls.insert(cx.call(Part::FirstContact, *key, Request::Ping, TIMEOUT), *key);
            }
        }
        self.rounds += 1;
        self.stage = match self.stage {
            Stage::Members if self.rounds * PER_ROUND >= others.len() => {
                Stage::Waiting(cx.now + TIMEOUT)
            }
            Stage::Waiting(until) if until <= cx.now => Stage::Abroad,
            stage => stage,
        };
        let turn = self.rounds / ROUNDS_PER_LOOKUP;
        let bit = turn.checked_rem(cx.section.prefix().depth().into())?;
        (self.stage == Stage::Abroad && self.rounds.is_multiple_of(ROUNDS_PER_LOOKUP))
            .then(|| cx.address.flip(bit as u8))
    }

    /// Another section has answered a lookup. Says whether to look the node's own up now.
    pub fn handle_abroad(&mut self) -> bool {
        let is_due = self.stage == Stage::Abroad;
        if is_due {
            self.stage = Stage::Home;
        }
        is_due
    }

    /// Whether the end of a lookup of the node's own section ends the search, even without news.
    pub fn awaits_home(&self) -> bool {
        self.stage == Stage::Home
    }

    /// Whom `id` asked, if it is one of its calls.
    pub fn end_call(&mut self, id: CallId) -> Option<PublicKey> {
        self.calls.remove(&id)
    }
}

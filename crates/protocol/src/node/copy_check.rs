//! When a node whose journal is a copy may vote again.
//!
//! The original may have gone on for any number of entries, and voted on each. A quorum's word that
//! it holds no such vote is worth nothing, as those elders may be copies too, beside a few that
//! were cut off. So the node signs no vote and no confirmation, also after a restart, until one of
//! these has happened:
//!
//! - **An entry is decided without it.** A quorum of the other elders confirms a generation, which
//!   no copy does. The original cannot have got beyond that, so it has voted on the next entry at
//!   most. The node asks for that entry, and is clear once it is decided, or at once if it has no seat.
//! - **Its owner says that it is no backup.** The driver sees to that.
//!
//! Those two are safe whatever liars hide. A section that cannot do without the node has two more:
//!
//! - **More than f elders that are no copies are at its entry, and nothing has been decided for a long time.**
//!   Every quorum has one of them in it, so only liars among them can hide a lock. The fewer they are,
//!   the fewer liars that takes, and the longer the node waits for the elders that are silent. It then only
//!   *echoes* until the slot is filled: it backs a proposal once more than f of them have themselves sent it their
//!   votes for that. A silent elder may hold precommits that it has forgotten, and may yet complete them.
//!   No other value then gets so many in a later round. In the rounds that it may have voted in before, it backs nothing.
//!   It is clear after that slot only if more than f have confirmed.
//! - **Every elder answers, but no quorum is such.** If more than f are, each must have confirmed. One that has not
//!   may have precommitted with the node and hold no sign of that, so the node echoes. If no more than f are, a
//!   quorum are copies, who may have decided among themselves and told one member. So every member must then be at
//!   the node's entry. Here too, liars can hide a decision that the members have not heard of.
//!
//! For either, the members without a seat must be at the same entry, as they are told of each
//! decision: most of them with journals that are no copies, or else all. And neither is for a section's
//! only elder, as the founder is at first, which has needed nobody's vote to go on.
//!
//! All of that holds for one history. The old elders of a re-founded section may only be cut off, and know
//! nothing of the votes in the new one. So a node that they have cleared [is a copy again](is_copy_again) there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::consensus::Message;
use crate::elder::Elder;
use crate::history::{Generation, Section, Slot, Tip};
use crate::io::{CallId, CallResult, Context, Part, back_off};
use crate::wire::{NoteBody, Refusal, Reply, Request, Response};
use crate::{Hash, PublicKey, Time};

/// Enough for a dial, and for an elder that holds the request for 10 s, as it has precommitted.
const TIMEOUT: Duration = Duration::from_secs(13);
/// A refusal as busy that comes sooner is the transport's, and says nothing of the node behind it.
const HELD: Duration = Duration::from_secs(9);
/// How long the confirmations of a quorum may take, once every elder has answered.
const STRAGGLING: Duration = Duration::from_secs(5);
/// The least and the most time between rounds of questions.
const GAPS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// Calls that may be open before no more members are asked. Each costs a handshake.
const MAX_CALLS: usize = 32;
/// How long a quorum has to decide an entry without the node: enough to pass over f dead proposers.
/// While an elder is silent, it doubles for each original that a quorum lacks. So one too few takes 90 s, which leaves time
/// for promise 5, and six too few among 19 take 48 minutes, which is before a re-founding could begin.
const PATIENCE: Duration = Duration::from_secs(45);
/// How long an elder is echoed after it was asked. It may have been restored since, and would vote after [`PATIENCE`].
const FRESH: Duration = Duration::from_secs(35);

/// The asking. It exists for as long as the journal is not to be trusted.
#[derive(Debug, Default)]
pub struct CopyCheck {
    /// A generation that was current at some moment of this run.
    current: Option<Generation>,
    /// Those who are at the node's entry.
    level: BTreeSet<PublicKey>,
    /// Of those, the elders that have confirmed it, and the other members that are no copies.
    witnesses: BTreeSet<PublicKey>,
    /// The elders that are no copies, and could not confirm when they were last asked.
    busy: BTreeSet<PublicKey>,
    /// When each original was last asked, and showed itself to be one.
    asked: BTreeMap<PublicKey, Time>,
    /// When an elder last answered or confirmed for the first time. The wait begins anew with each,
    /// or the first few to be reached after a long partition would do.
    since: Time,
    /// With when each was made.
    calls: BTreeMap<CallId, (PublicKey, Time)>,
    /// Whether the section cannot do without the node in this slot.
    is_needed: bool,
    /// The member that was asked last. The next round goes on from there.
    cursor: Option<PublicKey>,
    rounds: u32,
    next_round: Time,
}

impl CopyCheck {
    pub fn new(now: Time) -> Self {
        Self { since: now, next_round: now, ..Self::default() }
    }

    /// What was said of the last section says nothing of this one.
    pub fn handle_section(&mut self, cx: &mut Context, before: &Section) {
        self.calls.keys().for_each(|id| cx.out.cancel(*id));
        let current = self.current.filter(|_| !is_refounded(cx, before));
        *self = Self { current, ..Self::new(cx.now) };
    }

    /// The last generation that the original can have seen, once the node [is cleared](Self::is_cleared).
    pub fn cleared_at(&self, cx: &Context) -> Generation {
        self.current.unwrap_or(cx.section.generation)
    }

    /// Whether the node may vote from now on.
    pub fn is_cleared(&self, cx: &Context, elder: Option<&Elder>) -> bool {
        let authority = &cx.section.authority;
        if self.current.is_some_and(|current| cx.section.generation > current || !cx.is_seated()) {
            return true;
        }
        let Some(all) = elder.and_then(Elder::all_originals) else { return false };
        let hides_nothing = match all.len() > authority.tolerated() {
            true => all.is_subset(&self.witnesses),
            false => plain_members(cx).iter().all(|key| self.level.contains(key)),
        };
        authority.seats.len() > 1
            && self.originals(cx).len() < authority.quorum()
            && hides_nothing
            && cx.now - self.since >= STRAGGLING
            && self.members_agree(cx)
    }

    /// The elders whose votes the node is to echo, once its section has long waited for it.
    pub fn originals_to_echo(
        &mut self,
        cx: &Context,
        elder: &Elder,
    ) -> Option<BTreeSet<PublicKey>> {
        let (authority, mut originals) = (&cx.section.authority, self.originals(cx));
        let count = originals.len();
        let is_any_silent = elder.all_originals().is_none();
        let lacking = if is_any_silent { authority.quorum().saturating_sub(count) } else { 0 };
        let patience = PATIENCE.saturating_mul(2u32.saturating_pow(lacking as u32));
        let is_in_every_quorum = count + authority.quorum() > authority.seats.len();
        if is_in_every_quorum && cx.now - self.since >= patience && self.members_agree(cx) {
            self.is_needed = true;
        }
        // Those that have precommitted may have filled the slot long ago, and the node may have voted in the next.
        if self.is_needed && self.confirmed(cx) > authority.tolerated() {
            self.current = Some(cx.section.generation);
        }
        originals.retain(|key| self.asked.get(key).is_some_and(|at| cx.now - *at < FRESH));
        self.is_needed.then_some(originals)
    }

    /// The elders that are at the node's entry and are no copies. One that has precommitted confirms
    /// nothing more in that slot, and must count all the same.
    fn originals(&self, cx: &Context) -> BTreeSet<PublicKey> {
        let level = self.witnesses.union(&self.busy);
        level.filter(|key| cx.section.authority.has(key)).copied().collect()
    }

    fn members_agree(&self, cx: &Context) -> bool {
        let members = plain_members(cx);
        let witnesses = members.iter().filter(|key| self.witnesses.contains(key)).count();
        2 * witnesses > members.len() || members.iter().all(|key| self.level.contains(key))
    }

    /// Takes the result of one of its calls, and gives the callee with its tip.
    pub fn handle_reply(
        &mut self,
        cx: &Context,
        id: CallId,
        result: CallResult,
    ) -> Option<(PublicKey, Tip)> {
        let ((from, asked), Reply { tip, response }) = self.calls.remove(&id).zip(result.ok())?;
        let authority = &cx.section.authority;
        let is_unheard = response == Response::Refused(Refusal::Busy) && cx.now - asked < HELD;
        if tip == cx.section.tip() && !is_unheard {
            if self.level.insert(from) && authority.has(&from) {
                self.since = cx.now;
            }
            self.busy.remove(&from);
            match (authority.has(&from), response) {
                (true, Response::Refused(Refusal::Busy)) => {
                    self.busy.insert(from);
                    self.asked.insert(from, asked);
                }
                (true, Response::Confirmed(_)) => {
                    if self.witnesses.insert(from) {
                        self.since = cx.now;
                    }
                    self.asked.insert(from, asked);
                }
                (false, Response::Refused(Refusal::NotResponsible)) => {
                    self.witnesses.insert(from);
                }
                _ => {}
            }
        }
        if self.current.is_none() && self.confirmed(cx) >= authority.quorum() {
            (self.current, self.next_round) = (Some(cx.section.generation), cx.now);
        }
        Some((from, tip))
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_round
    }

    /// Asks the elders to confirm, and once a quorum has, for the next entry. If that takes long,
    /// it also asks the members.
    pub fn handle_timeout(&mut self, cx: &mut Context) {
        self.next_round = cx.now + back_off(GAPS, self.rounds);
        self.rounds = self.rounds.saturating_add(1);
        let (section, own) = (cx.section, cx.key.public());
        if !section.knows(&own) {
            return;
        } else if self.current.is_some() || self.is_needed {
            cx.notify_elders(&NoteBody::Consensus(Message::Restored(section.slot())));
        }
        if self.current.is_none() || self.is_needed {
            for seat in section.authority.seats.iter().filter(|seat| seat.key != own) {
                self.ask(cx, seat.key, Request::Confirm { nonce: section.head() });
            }
        }
        let is_slow = cx.is_seated() && cx.now - self.since >= STRAGGLING / 2;
        let mut members = if is_slow { plain_members(cx) } else { Vec::new() };
        let asked = members.iter().position(|key| Some(*key) == self.cursor);
        members.rotate_left(asked.map_or(0, |at| at + 1));
        for key in members {
            if self.calls.len() < MAX_CALLS {
                // A member refuses that, and how it does says whether it is a copy too.
                self.ask(cx, key, Request::OwnVotes);
                self.cursor = Some(key);
            }
        }
    }

    /// How many elders have confirmed the node's generation.
    fn confirmed(&self, cx: &Context) -> usize {
        self.witnesses.iter().filter(|key| cx.section.authority.has(key)).count()
    }

    fn ask(&mut self, cx: &mut Context, key: PublicKey, request: Request) {
        let is_echoed = self.is_needed && cx.section.authority.has(&key);
        if (is_echoed || !self.witnesses.contains(&key))
            && !self.calls.values().any(|(callee, _)| *callee == key)
        {
            self.calls.insert(cx.call(Part::CopyCheck, key, request, TIMEOUT), (key, cx.now));
        }
    }
}

/// Whether a node that was `cleared_at` a generation may have forgotten votes in the section to which it has
/// moved from `before`. It has not if that is an order with a consent that the original cannot have given, as the
/// order was then made after the restore: one from a slot that the original never saw, or with this run's `nonce`.
pub fn is_copy_again(cx: &Context, before: &Section, cleared_at: Generation, nonce: Hash) -> bool {
    let consent = cx.section.certified.as_ref().and_then(|last| last.consent_of(&cx.key.public()));
    let is_own = |slot: Slot| {
        slot.parent == nonce || slot == before.slot() && before.generation > cleared_at
    };
    is_refounded(cx, before) && !consent.is_some_and(|consent| is_own(consent.slot))
}

/// The slot that a node names in its consent. If its original may have named the same, `nonce` stands for the parent.
pub fn consent_slot(section: &Section, cleared_at: Option<Generation>, nonce: Hash) -> Slot {
    match cleared_at >= Some(section.generation) {
        true => Slot { parent: nonce, ..section.slot() },
        false => section.slot(),
    }
}

/// Whether a re-founding of the node's address lies between `before` and its section.
fn is_refounded(cx: &Context, before: &Section) -> bool {
    let mut later = cx.section.refoundings.difference(&before.refoundings);
    later.any(|refounding| refounding.prefix.covers(&cx.address))
}

/// The members that have no seat.
fn plain_members(cx: &Context) -> Vec<PublicKey> {
    let keys = cx.section.members.values().map(|member| member.key);
    keys.filter(|key| !cx.section.authority.has(key)).collect()
}

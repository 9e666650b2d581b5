//! What an elder sends again while a height lasts, and to whom.
//!
//! Tendermint assumes that whatever one honest elder has received reaches all of them in the end, also a vote that a
//! liar has sent to only one. If each elder passed every vote to every other, that would cost the cube of the elders.
//! So would drafts, which carry a signature of each. Therefore, at each tick:
//!
//! - **What an elder has signed itself goes to all.** That makes up for lost notes.
//! - **Others' votes, and the work, go to the next [`FANOUT`] elders in turn.** The turn goes round all seats whatever
//!   anyone says, so neither liars nor cuts can keep a vote from an elder to which any path of honest links leads.
//!   Those who receive it do the same, so it usually reaches 43 elders in five ticks.
//!
//! A proposal goes to all at once. On a slow uplink those copies share the link until the transport gives them all
//! up. So the proposer then sends only as many as its link is taken to carry, and **whoever gets a proposal that late
//! passes it on** to [`FANOUT`] that lack it.

use std::collections::BTreeSet;
use std::time::Duration;

use super::ballots::voters;
use super::engine::MAX_TIMEOUT;
use super::inbox::Inbox;
use super::log::Log;
use crate::consensus::{Message, Proposal};
use crate::history::Draft;
use crate::io::Context;
use crate::wire::note_timeout;
use crate::{Hash, PublicKey, Time, codec};

/// With a third of the elders faulty, three have an honest one among them 26 times in 27.
const FANOUT: usize = 3;
/// How often a round's messages are sent again, if they take no time to arrive.
const TICK: Duration = Duration::from_secs(1);
/// After each run of this many ticks in one round, they come a [`TICK`] further apart...
const TICKS_PER_PACE: u32 = 10;
/// ...up to this many. A section may be without its quorum for days.
const SLOWEST_PACE: u32 = 5;
/// After so many ticks, which take 100 s, a height that hardly anyone wants falls quiet.
const LONELY_TICKS: u32 = 40;

/// The bytes a second that the elders' links are taken to carry. Probes are too small to show that, but failed
/// rounds do: each halves it, and each entry doubles it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uplink(usize);

impl Uplink {
    /// 10 Mbit/s.
    pub const MOST: Self = Self(1_250_000);
    /// No node on a slower link keeps up with its section.
    const LEAST: usize = 10_000;

    /// What the owner's `limit` allows. Notes do not wait for that limit, so their repeats must fit it.
    pub fn allowed(limit: Option<u64>) -> Self {
        let limit = limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
        Self(limit.clamp(Self::LEAST, Self::MOST.0))
    }

    /// After so many more failed `rounds`.
    pub fn after(self, rounds: u32) -> Self {
        Self(self.0.unbounded_shr(rounds).max(Self::LEAST))
    }

    /// For the slot after one that was decided in `round`.
    pub fn next(self, round: u32) -> Self {
        Self((2 * self.after(round).0).min(Self::MOST.0))
    }

    /// How long a proposer needs for so many `bytes`.
    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_millis((bytes / (self.0 / 1000)) as u64).min(MAX_TIMEOUT)
    }

    /// The ticks from one sending of so many `bytes` to the next. If copies of a large draft came faster
    /// than the link carries them, they would share it and none would ever arrive.
    pub fn ticks_for(self, bytes: usize) -> usize {
        1 + bytes / self.spare()
    }

    /// To how many an elder may send `draft` at once, when all the others may be doing the same.
    pub fn fanout_for(self, draft: &Draft) -> usize {
        (self.spare() / codec::encoded_len(draft)).max(FANOUT)
    }

    /// How many copies of so many `bytes` can share the link, and arrive long before they are given up.
    fn copies_of(self, bytes: usize) -> usize {
        (self.0 / 4 * note_timeout(bytes).as_secs() as usize / bytes).max(FANOUT)
    }

    /// What a tick may spend on copies of one message.
    fn spare(self) -> usize {
        (self.0 / 4).min(Self::MOST.0 / 10)
    }
}

/// The other elders, beginning with the one whose seat follows this one's.
pub fn ring(cx: &Context) -> Vec<PublicKey> {
    let (own, seats) = (cx.key.public(), &cx.section.authority.seats);
    let mut keys = Vec::from_iter(seats.iter().map(|seat| seat.key));
    keys.rotate_left(seats.iter().position(|seat| seat.key == own).unwrap_or(0));
    keys.retain(|key| *key != own);
    keys
}

/// The resending of one running height.
pub struct Gossip {
    /// What we have published in this round, besides our votes.
    published: Vec<Message>,
    /// The votes that have begun this round.
    opening: Option<Message>,
    round_began: Time,
    /// The ticks of this round.
    ticks: u32,
    next_tick: Time,
    /// The ticks of all rounds, so that the turn gets round the [`ring`] however short those are.
    turn: usize,
    /// In this round.
    uplink: Uplink,
    allowed: Uplink,
}

impl Gossip {
    /// Nothing is sent again before a `pause` and a tick.
    pub fn new(now: Time, pause: Duration, uplink: Uplink, allowed: Uplink) -> Self {
        let (published, opening, ticks, turn) = Default::default();
        Self {
            published,
            opening,
            round_began: now,
            ticks,
            next_tick: now + pause + TICK,
            turn,
            uplink: uplink.min(allowed),
            allowed,
        }
    }

    /// The same for a later round.
    pub fn start_round(&mut self, from: Time, uplink: Uplink) {
        (self.uplink, self.opening, self.round_began) = (uplink.min(self.allowed), None, from);
        self.published.clear();
        self.hurry(from);
    }

    /// Goes back to the first pace.
    pub fn hurry(&mut self, from: Time) {
        (self.ticks, self.next_tick) = (0, self.next_tick.min(from + TICK));
    }

    /// Keeps a message of this round, to send it again.
    pub fn keep(&mut self, message: Message) {
        self.published.push(message);
    }

    /// Keeps the votes that have begun this round, for those who have not voted in it.
    pub fn keep_opening(&mut self, votes: Message) {
        self.opening = Some(votes);
    }

    /// Passes another's valid proposal for this round on, if it has come too late to be a first copy.
    pub fn relay(&mut self, cx: &mut Context, log: &mut Log, inbox: &Inbox, proposal: &Proposal) {
        if cx.now - self.round_began < note_timeout(0) {
            return;
        }
        let (informed, own) = (informed(inbox, proposal.round), cx.key.public());
        let mut others = ring(cx);
        others.retain(|key| !informed.contains(key) && inbox.callers.contains(key));
        // Neighbours on the ring get it at the same time, and must not choose the same.
        others.sort_by_cached_key(|key| Hash::of("relay", &(own, key, proposal.round)));
        others.truncate(FANOUT);
        log.send(cx, Message::Proposal(proposal.clone()), |key| others.contains(key));
        self.keep(Message::Proposal(proposal.clone()));
    }

    /// Whether the height has nothing to decide, and too few have joined it to make the others do so. Then it is as
    /// good as asleep: we have precommitted nothing, and whoever has work or more votes wakes us by passing those on.
    pub fn is_quiet(&self, inbox: &Inbox) -> bool {
        self.ticks >= LONELY_TICKS && !inbox.is_wanted() && is_lonely(inbox)
    }

    /// When the next tick is due.
    pub fn poll_timeout(&self, inbox: &Inbox, lag: Duration) -> Option<Time> {
        (!self.is_quiet(inbox)).then_some(self.next_tick + lag)
    }

    /// Sends others' votes to the few whose turn it is, and gives those.
    pub fn pass_on(&self, cx: &mut Context, log: &mut Log, votes: Message) -> BTreeSet<PublicKey> {
        let few = self.pick(cx, &votes, FANOUT, |_| true);
        log.send(cx, votes, |key| few.contains(key));
        few
    }

    /// Sends again whatever another elder may have missed of `round`, if that is due. While messages `lag`,
    /// copies would only queue behind them, so the ticks are that much further apart.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        inbox: &Inbox,
        round: u32,
        lag: Duration,
    ) {
        if !cx.now.reached(self.poll_timeout(inbox, lag)) {
            return;
        }
        self.ticks = self.ticks.saturating_add(1);
        self.next_tick = cx.now + TICK * (1 + self.ticks / TICKS_PER_PACE).min(SLOWEST_PACE);
        if log.is_syncing() {
            return;
        }
        self.turn += 1;
        let (own, votes) =
            (cx.key.public(), Vec::from_iter(inbox.ballots.of_round(round).copied()));
        let (entered, informed) = (voters(&votes), informed(inbox, round));
        let opening = self.opening.iter().map(|votes| (votes, &entered));
        for (message, served) in opening.chain(self.published.iter().map(|it| (it, &informed))) {
            let fanout = match *inbox.proposers.of_round(round) == own {
                true => self.uplink.copies_of(codec::encoded_len(message)),
                false => FANOUT,
            };
            let to = self.pick(cx, message, fanout, |key| !served.contains(key));
            log.send(cx, message.clone(), |key| to.contains(key));
        }
        if let Some(work) = inbox.work.clone().map(Message::Work) {
            let may_be_quiet = is_lonely(inbox);
            let to =
                self.pick(cx, &work, FANOUT, |key| may_be_quiet || !inbox.callers.contains(key));
            log.send(cx, work, |key| to.contains(key));
        }
        let cast = Vec::from_iter(votes.iter().filter(|signed| signed.voter == own).copied());
        if !votes.is_empty() {
            let few = self.pass_on(cx, log, Message::Votes(votes));
            let bytes = codec::encoded_len(&cast) * cx.section.authority.seats.len();
            let is_due =
                !cast.is_empty() && self.turn.is_multiple_of(self.allowed.ticks_for(bytes));
            log.send(cx, Message::Votes(cast), |key| is_due && !few.contains(key));
        }
    }

    /// Up to `fanout` of the elders that are `wanted`, from where the turn has got to. A large message has
    /// a turn only at some ticks.
    fn pick(
        &self,
        cx: &Context,
        message: &Message,
        fanout: usize,
        wanted: impl Fn(&PublicKey) -> bool,
    ) -> BTreeSet<PublicKey> {
        let mut others = ring(cx);
        let fanout = fanout.min(others.len());
        let bytes = codec::encoded_len(message);
        let every = self.uplink.ticks_for(bytes * fanout);
        // A proposal's first copies have by then arrived, or been given up.
        let first_copies =
            self.uplink.ticks_for(bytes * others.len()).min(note_timeout(bytes).as_secs() as usize);
        let ticks = match message {
            Message::Proposal(_) => (self.ticks as usize).checked_sub(first_copies),
            _ => Some(self.turn),
        };
        if fanout == 0 || !ticks.is_some_and(|ticks| ticks.is_multiple_of(every)) {
            return BTreeSet::new();
        }
        let first = self.turn / every * fanout % others.len();
        others.rotate_left(first);
        others.into_iter().filter(wanted).take(fanout).collect()
    }
}

/// Whoever has voted for a value has entered the round, and has the proposal.
fn informed(inbox: &Inbox, round: u32) -> BTreeSet<PublicKey> {
    voters(inbox.ballots.of_round(round).filter(|signed| signed.vote.value.is_some()))
}

/// Whether no round has the votes of more than f elders.
fn is_lonely(inbox: &Inbox) -> bool {
    inbox.ballots.furthest_round().is_none()
}

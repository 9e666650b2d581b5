//! The order in which a node sends copies.
//!
//! Those who fetch do not know of each other, so their source ranks them. If it shared its link evenly,
//! all would finish last, and no newcomer would become a source for the others. So requests wait here,
//! and only a few copies are on their way at a time. The link may be slower or faster than the node
//! thinks, so a copy gives up its place when the link should have carried it, or sooner if its asker asks again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::storage::Question;
use crate::history::Generation;
use crate::io::{Party, earliest};
use crate::wire::custody::{LONGEST_HOLD, Need};
use crate::{Address, PublicKey, Time};

/// A chunk with no more copies than this is *scarce*.
pub const SCARCE_COPIES: usize = 2;
/// A scarce chunk that has just been sent is scarce no more. The node hears of the new copy before it has sent so many.
const SCARCE_REMEMBERED: usize = 256;
/// The copies on their way take the link this long, and one copy more. There may always be two.
const WINDOW: Duration = Duration::from_secs(1);
/// A link without a limit is taken to carry so many bytes a second: 20 Mbit/s.
const USUAL_RATE: u64 = 2_500_000;
/// Need is only the asker's word. So one copy in so many goes to the asker that has had none for
/// longest: among those that need a holder's copy, and among the rest.
const IN_TURN: [u32; 2] = [4, 16];
/// The first of those while a request waits whose chunk the node itself knows to be scarce.
const IN_TURN_BESIDE_SCARCE: u32 = 16;
/// An asker that has had no copy for this long is like one that has never had any.
const MEMORY: Duration = Duration::from_secs(600);
/// Requests that may wait, whoever asks, and what each party may have waiting beyond those.
const PLACES: (usize, usize) = (128, 2);
/// Beside readers, holders' copies may get only a quarter of the limit.
const SLOWDOWN: u32 = 4;
/// The link counts as taken by holders' copies for at most so long after the last of them.
const PRESSED_FOR: Duration = Duration::from_secs(20);

/// The least goes first. With a newcomer's need come its admission and its address.
pub type Rank = (Need, Option<(Generation, Address)>);

/// A request for a copy that is `len` bytes long.
#[derive(Clone, Debug)]
pub struct Waiting {
    pub question: Question,
    pub party: Party,
    pub rank: Rank,
    /// Whether it is for a holder, and the node knows of few copies itself. That goes before any asker's word.
    pub is_scarce: bool,
    pub len: u32,
    pub since: Time,
}

impl Waiting {
    fn is_spare(&self) -> bool {
        self.rank.0 >= Need::Spare
    }
}

#[derive(Clone, Copy, Debug)]
struct Sent {
    to: PublicKey,
    is_spare: bool,
    takes: Duration,
    /// When it is taken to have arrived, even if its asker wants no more.
    until: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Uplink {
    /// The owner's, in bytes a second.
    limit: Option<u64>,
    /// The oldest first.
    waiting: Vec<Waiting>,
    sent: Vec<Sent>,
    /// When the limit will have let through the holders' copies so far, and all copies.
    backlog_ends: [Time; 2],
    /// Until when the holders' copies so far may take all that the limit leaves them.
    pub pressed_until: Time,
    /// The copies sent since the last turn of each kind in [`IN_TURN`].
    since_turn: [u32; 2],
    /// The scarce chunks that were last sent.
    scarce_sent: VecDeque<Address>,
    served: BTreeMap<PublicKey, Time>,
}

impl Uplink {
    pub fn new(limit: Option<u64>) -> Self {
        Self { limit, ..Self::default() }
    }

    /// False if there is no place for the request.
    pub fn push(&mut self, mut request: Waiting) -> bool {
        request.is_scarce &= !self.scarce_sent.contains(&request.question.address);
        if let Some(at) = self.sent.iter().position(|it| it.to == request.question.from.key) {
            self.sent.remove(at);
        }
        let parties = self.waiting.iter().map(|it| it.party);
        let has_place = request.party.has_place(parties, PLACES.0, PLACES.1);
        self.waiting.extend(has_place.then_some(request));
        has_place
    }

    /// The next request to serve, if the link has room for it.
    pub fn pop(&mut self, now: Time) -> Option<Question> {
        self.waiting.first()?;
        self.sent.retain(|sent| now < sent.until);
        let waiting = || self.waiting.iter().enumerate();
        let has_scarce = waiting().any(|(_, it)| it.is_scarce);
        let periods = [if has_scarce { IN_TURN_BESIDE_SCARCE } else { IN_TURN[0] }, IN_TURN[1]];
        let in_turn = |kind: usize| {
            let alike = waiting().filter(|(_, it)| usize::from(it.is_spare()) == kind);
            let served = |it: &Waiting| self.served.get(&it.question.from.key);
            let (at, _) = alike.min_by_key(|(_, it)| (served(it), it.rank))?;
            (self.since_turn[kind] + 1 >= periods[kind]).then_some((at, Some(kind)))
        };
        let by_rank =
            || waiting().min_by_key(|(_, it)| (!it.is_scarce, it.rank)).map(|(at, _)| (at, None));
        let (at, turn) = in_turn(1).or_else(|| in_turn(0)).or_else(by_rank)?;
        // The transport lets a holder's copy overtake the spares, so it does not wait for those.
        let is_spare = self.waiting[at].is_spare() && waiting().all(|(_, it)| it.is_spare());
        let ahead = self.sent.iter().filter(|sent| sent.is_spare <= is_spare);
        let queued: Duration = ahead.clone().map(|sent| sent.takes).sum();
        // A guess at the link's speed must not slow a holder's copy.
        if ahead.count() > 1 && queued >= WINDOW && (is_spare || self.limit.is_some())
            || self.backlog_ends[usize::from(is_spare)] > now + WINDOW
        {
            return None;
        }
        let request = self.waiting.remove(at);
        if request.is_scarce {
            // Each scarce chunk gets one more copy before any gets two.
            let chunk = request.question.address;
            self.waiting.iter_mut().for_each(|it| it.is_scarce &= it.question.address != chunk);
            self.scarce_sent.push_front(chunk);
            self.scarce_sent.truncate(SCARCE_REMEMBERED);
        }
        let rate = self.limit.unwrap_or(USUAL_RATE).max(1);
        let takes = Duration::from_micros(u64::from(request.len) * 1_000_000 / rate);
        let (to, is_spare) = (request.question.from.key, request.is_spare());
        if self.limit.is_some() {
            for ends in &mut self.backlog_ends[usize::from(is_spare)..] {
                *ends = now.max(*ends).min(now + WINDOW + takes) + takes;
            }
            if !is_spare {
                let from = self.pressed_until.clamp(now, now + PRESSED_FOR);
                self.pressed_until = from + takes * SLOWDOWN;
            }
        }
        // Only a newcomer is likely to ask again, so only its word is waited for if the link is slower.
        let lasts = if request.rank.1.is_some() { 3 * (WINDOW + takes) } else { queued + takes };
        self.sent.push(Sent { to, is_spare, takes, until: now + lasts });
        self.since_turn = self.since_turn.map(|copies| copies.saturating_add(1));
        turn.into_iter().for_each(|kind| self.since_turn[kind] = 0);
        self.served.retain(|_, at| now - *at < MEMORY);
        self.served.extend(matches!(request.party, Party::Member(_)).then_some((to, now)));
        Some(request.question)
    }

    /// The requests that have waited so long that their askers should try another source.
    pub fn take_overdue(&mut self, now: Time) -> impl Iterator<Item = Question> {
        self.waiting.extract_if(.., move |it| now - it.since >= LONGEST_HOLD).map(|it| it.question)
    }

    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let overdue = self.waiting.first()?.since + LONGEST_HOLD;
        let room = self.backlog_ends.map(|ends| Time(ends.0.saturating_sub(WINDOW)));
        let times = self.sent.iter().map(|sent| sent.until).chain(room).filter(|at| *at > now);
        earliest([times.min(), Some(overdue)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::custody::storage::RequestKind;
    use crate::io::{Origin, RequestId};

    const MB: u32 = 1_000_000;
    /// The source finds this need true.
    const SCARCE: Rank = (Need::Urgent { copies: 2 }, None);

    fn ask(uplink: &mut Uplink, since: Time, asker: usize, rank: Rank) {
        let (id, key) = (RequestId(asker as u64), PublicKey([asker as u8; 32]));
        let (from, asks) = (Origin { key, ip: None }, RequestKind::Copy(rank.0, Vec::new()));
        let chunk = format!("{since:?} {asker} {}", uplink.waiting.len());
        let question = Question { id, from, address: Address::of_chunk(chunk.as_bytes()), asks };
        let (party, is_scarce) = (Party::Member(key), rank == SCARCE);
        assert!(uplink.push(Waiting { question, party, rank, is_scarce, len: MB, since }));
    }

    /// How many of 320 copies each gets, if the link carries one in so many `millis`. Each always has two
    /// requests open.
    fn contest(limit: Option<u64>, millis: u64, ranks: &[Rank]) -> Vec<u32> {
        let (mut uplink, mut got) = (Uplink::new(limit), vec![0; ranks.len()]);
        let mut link = VecDeque::new();
        let mut askers = Vec::from_iter((0..ranks.len()).flat_map(|asker| [asker; 2]));
        for step in 0..320 {
            let now = Time(Duration::from_millis(step * millis));
            askers.extend(uplink.take_overdue(now).map(|question| question.id.0 as usize));
            askers.drain(..).for_each(|asker| ask(&mut uplink, now, asker, ranks[asker]));
            link.extend(std::iter::from_fn(|| uplink.pop(now)));
            let arrived = link.pop_front().expect("the link is idle").id.0 as usize;
            got[arrived] += 1;
            askers.push(arrived);
        }
        got
    }

    fn newcomer(admitted: Generation) -> Rank {
        (Need::Spare, Some((admitted, Address([0; 32]))))
    }

    #[test]
    fn a_home_link_without_a_limit_goes_to_the_oldest_newcomers() {
        let got = contest(None, 400, &Vec::from_iter((0..20).map(newcomer)));
        assert!(got[..4].iter().sum::<u32>() >= 290, "{got:?}");
    }

    #[test]
    fn a_fast_link_is_never_idle() {
        let got = contest(None, 10, &Vec::from_iter((0..20).map(newcomer)));
        assert_eq!(got.iter().sum::<u32>(), 320);
    }

    /// Each wants one chunk that has just been written, or takes its next from another source.
    #[test]
    fn askers_that_want_no_more_do_not_leave_the_link_idle() {
        for limit in [None, Some(USUAL_RATE)] {
            let mut uplink = Uplink::new(limit);
            (0..9).for_each(|asker| ask(&mut uplink, Time::default(), asker, (Need::Spare, None)));
            let mut now = Time::default();
            while now.0 < LONGEST_HOLD {
                while uplink.pop(now).is_some() {}
                now = uplink.poll_timeout(now).unwrap_or(Time(LONGEST_HOLD));
            }
            assert_eq!(uplink.take_overdue(now).count(), 0);
        }
    }

    #[test]
    fn last_copies_go_first_but_shut_nobody_out() {
        let [last, fifth] = [1, 4].map(|copies| (Need::Urgent { copies }, None));
        let got = contest(Some(MB.into()), 1000, &[last, last, last, fifth, (Need::Spare, None)]);
        assert!((40..=80).contains(&got[3]) && got[4] == 20, "{got:?}");
    }

    #[test]
    fn a_chunk_that_the_source_knows_to_be_scarce_goes_before_a_liars_and_shuts_nobody_out() {
        let liar = (Need::Urgent { copies: 0 }, None);
        let got = contest(Some(MB.into()), 1000, &[SCARCE, SCARCE, SCARCE, liar]);
        assert!((10..=20).contains(&got[3]), "{got:?}");
    }

    #[test]
    fn false_urgency_shuts_nobody_out_of_a_link_without_a_limit() {
        let [liar, fifth] = [0, 4].map(|copies| (Need::Urgent { copies }, None));
        let got = contest(None, 400, &[liar, liar, liar, fifth, newcomer(0)]);
        assert!(got[3] >= 60 && got[4] >= 19, "{got:?}");
    }
}

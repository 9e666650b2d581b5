//! Decides which of the suspicions that neighbours report this node checks for itself, and when.
//!
//! A reported suspicion is never believed, only checked, and a check costs a handshake. When
//! machines are short of processor time, handshakes make nodes look silent, which causes more
//! suspicions. So a node only records what it hears, and checks an adult only if it might have to
//! stand in for it. Only a few checks in each period may turn out to be false alarms, and fewer
//! while the node is slow. A check that confirms the suspicion does not count towards that limit.
//! The reporters take turns, so that a liar cannot drown a true suspicion in false ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::custody::neighbours::{Neighbour, Neighbours, SUSPICION_LASTS};
use crate::io::Context;
use crate::share::overlapping_adults;
use crate::wire::custody::Suspicion;
use crate::{Address, PublicKey, Radius, Time};

/// At most so many checks that have not confirmed their suspicion, in any such time. That is about
/// enough for all the other keepers of one chunk.
const LOOKS: (usize, Duration) = (6, Duration::from_secs(20));

#[derive(Clone, Debug)]
struct Heard {
    chunk: Option<Address>,
    first: Time,
    last: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Suspicions {
    /// At most one about each adult from each member.
    heard: BTreeMap<(Address, PublicKey), Heard>,
    /// The looks that each reporter has had, for as long as more of its suspicions wait.
    spent: BTreeMap<PublicKey, u64>,
    /// When each look that still takes up a turn began.
    looks: BTreeMap<Address, Time>,
    /// Whether something has happened that may make a look due.
    dirty: bool,
}

impl Suspicions {
    pub fn hear(
        &mut self,
        cx: &Context,
        reporter: PublicKey,
        Suspicion { member, chunk }: Suspicion,
    ) {
        if cx.section.is_adult(&member) && member != cx.address {
            let (first, last) = (cx.now, cx.now);
            let told = self.heard.entry((member, reporter)).or_insert(Heard { chunk, first, last });
            (told.chunk, told.last) = (chunk.or(told.chunk), last);
            self.dirty = true;
        }
    }

    /// The neighbours have been refreshed.
    pub fn set_dirty(&mut self) {
        self.dirty = true;
    }

    /// When a turn is next free, if a suspicion may be waiting for it.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.looks.values().min().filter(|_| !self.heard.is_empty()).map(|at| *at + LOOKS.1)
    }

    /// The suspicions to look into now. Their members are taken into view.
    pub fn take_due(
        &mut self,
        cx: &Context,
        all: &mut Neighbours,
        false_alarms: u32,
    ) -> Vec<Suspicion> {
        if !std::mem::take(&mut self.dirty) && !cx.now.reached(self.poll_timeout()) {
            return Vec::new();
        }
        self.looks.retain(|member, at| cx.now - *at < LOOKS.1 && all.is_usable(member));
        // Of one that is known to be full, only a failed challenge is news.
        let copies_count = |adult: &_| all.get(adult).is_some_and(Neighbour::copies_count);
        let is_news =
            |adult: &_, r: &Heard| all.is_usable(adult) || copies_count(adult) && r.chunk.is_some();
        self.heard.retain(|(member, _), r| cx.now - r.last < SUSPICION_LASTS && is_news(member, r));
        let reporters: BTreeSet<_> = self.heard.keys().map(|(_, reporter)| reporter).collect();
        self.spent.retain(|reporter, _| reporters.contains(reporter));
        let turns = LOOKS.0.div_ceil(1 + false_alarms as usize).saturating_sub(self.looks.len());
        if self.heard.is_empty() || turns == 0 {
            return Vec::new();
        }
        let mut due = self.relevant(cx, all);
        let suspicions = std::iter::from_fn(|| self.take_next(cx.now, &mut due)).take(turns);
        suspicions.filter(|suspicion| all.suspect(cx, suspicion.member)).collect()
    }

    /// The suspected members that this node may have to stand in for, and is not looking at.
    fn relevant(&self, cx: &Context, all: &Neighbours) -> BTreeSet<Address> {
        let mut suspected: BTreeSet<_> = self.heard.keys().map(|(member, _)| *member).collect();
        let mut trusted = Vec::from_iter(cx.section.places());
        trusted.retain(|(adult, _)| all.is_usable(adult) && !suspected.contains(adult));
        // This node would be a keeper without the member, so it is at most the next after them.
        let reach = cx.network.params().copies() + 1;
        let abroad = cx.section.abroad(cx.notices);
        let matters = |member: &Address| {
            let adults = [&trusted[..], &[(*member, Radius::UNLIMITED)]].concat();
            all.get(member).is_some_and(|neighbour| neighbour.close)
                || overlapping_adults(&cx.address, cx.section.prefix(), &adults, reach, &abroad)
                    .contains(member)
        };
        suspected.retain(|member| !self.looks.contains_key(member) && matters(member));
        suspected
    }

    /// Begins a look at one of the `due`, for the oldest suspicion of those who have had the fewest.
    fn take_next(&mut self, now: Time, due: &mut BTreeSet<Address>) -> Option<Suspicion> {
        let waiting = self.heard.iter().filter(|((member, _), _)| due.contains(member));
        let (&(member, reporter), &Heard { chunk, .. }) =
            waiting.min_by_key(|((_, reporter), told)| (self.spent.get(reporter), told.first))?;
        // One that names another chunk may still be true if this one is not.
        self.heard.retain(|(m, _), r| *m != member || r.chunk.is_some() && r.chunk != chunk);
        *self.spent.entry(reporter).or_default() += 1;
        self.looks.insert(member, now);
        due.remove(&member);
        Some(Suspicion { member, chunk })
    }
}

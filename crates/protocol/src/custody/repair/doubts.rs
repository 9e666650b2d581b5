//! Which of others' doubts a node looks into, and when.
//!
//! A doubt is only a reason to look for oneself, and a look costs a handshake. On a starved network
//! handshakes make more doubts. So a node keeps what it hears at no cost, and looks only at those
//! whom it would have to stand in for if all of it were true. Only a few looks at a time may be in
//! vain, and fewer while the node is slow. One that bears the doubt out frees its turn at once.
//! The tellers take turns, so that a liar cannot drown a true doubt in false ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::custody::neighbours::{DOUBT_LASTS, Neighbour, Neighbours};
use crate::io::Context;
use crate::share::companions;
use crate::wire::custody::Doubt;
use crate::{Address, PublicKey, Radius, Time};

/// Looks that have not borne their doubt out, in any such time. A chunk's other keepers fit in one.
const LOOKS: (usize, Duration) = (6, Duration::from_secs(20));

#[derive(Clone, Debug)]
struct Rumour {
    chunk: Option<Address>,
    first: Time,
    last: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Doubts {
    /// At most one about each adult from each member.
    rumours: BTreeMap<(Address, PublicKey), Rumour>,
    /// The looks that each teller has had, for as long as more of its doubts wait.
    spent: BTreeMap<PublicKey, u64>,
    /// When each look that still takes up a turn began.
    looks: BTreeMap<Address, Time>,
    /// Whether something has happened that may make a look due.
    stirred: bool,
}

impl Doubts {
    pub fn hear(&mut self, cx: &Context, teller: PublicKey, Doubt { member, chunk }: Doubt) {
        if cx.section.is_adult(&member) && member != cx.address {
            let (first, last) = (cx.now, cx.now);
            let rumour =
                self.rumours.entry((member, teller)).or_insert(Rumour { chunk, first, last });
            (rumour.chunk, rumour.last) = (chunk.or(rumour.chunk), last);
            self.stirred = true;
        }
    }

    /// The neighbours have been reviewed.
    pub fn stir(&mut self) {
        self.stirred = true;
    }

    /// When a turn is next free, if a doubt may be waiting for it.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.looks.values().min().filter(|_| !self.rumours.is_empty()).map(|at| *at + LOOKS.1)
    }

    /// The doubts to look into now. Their members are taken into view.
    pub fn take_due(
        &mut self,
        cx: &Context,
        all: &mut Neighbours,
        false_alarms: u32,
    ) -> Vec<Doubt> {
        if !std::mem::take(&mut self.stirred) && !cx.now.reached(self.poll_timeout()) {
            return Vec::new();
        }
        self.looks.retain(|member, at| cx.now - *at < LOOKS.1 && all.is_usable(member));
        // Of one that is known to be full, only a failed challenge is news.
        let is_sound = |adult: &_| all.get(adult).is_some_and(Neighbour::is_sound);
        let is_news =
            |adult: &_, r: &Rumour| all.is_usable(adult) || is_sound(adult) && r.chunk.is_some();
        self.rumours.retain(|(member, _), r| cx.now - r.last < DOUBT_LASTS && is_news(member, r));
        let tellers: BTreeSet<_> = self.rumours.keys().map(|(_, teller)| teller).collect();
        self.spent.retain(|teller, _| tellers.contains(teller));
        let turns = LOOKS.0.div_ceil(1 + false_alarms as usize).saturating_sub(self.looks.len());
        if self.rumours.is_empty() || turns == 0 {
            return Vec::new();
        }
        let mut due = self.weighty(cx, all);
        let doubts = std::iter::from_fn(|| self.take_next(cx.now, &mut due)).take(turns);
        doubts.filter(|doubt| all.doubt(cx, doubt.member)).collect()
    }

    /// The doubted members that this node may have to stand in for, and is not looking at.
    fn weighty(&self, cx: &Context, all: &Neighbours) -> BTreeSet<Address> {
        let mut doubted: BTreeSet<_> = self.rumours.keys().map(|(member, _)| *member).collect();
        let mut trusted = Vec::from_iter(cx.section.places());
        trusted.retain(|(adult, _)| all.is_usable(adult) && !doubted.contains(adult));
        // This node would be a keeper without the member, so it is at most the next after them.
        let reach = cx.network.params().copies() + 1;
        let matters = |member: &Address| {
            let adults = [&trusted[..], &[(*member, Radius::UNLIMITED)]].concat();
            all.get(member).is_some_and(|neighbour| neighbour.close)
                || companions(&cx.address, cx.section.prefix(), &adults, reach).contains(member)
        };
        doubted.retain(|member| !self.looks.contains_key(member) && matters(member));
        doubted
    }

    /// Begins a look at one of the `due`, for the oldest doubt of those who have had the fewest.
    fn take_next(&mut self, now: Time, due: &mut BTreeSet<Address>) -> Option<Doubt> {
        let waiting = self.rumours.iter().filter(|((member, _), _)| due.contains(member));
        let (&(member, teller), &Rumour { chunk, .. }) =
            waiting.min_by_key(|((_, teller), rumour)| (self.spent.get(teller), rumour.first))?;
        // One that names another chunk may still be true if this one is not.
        self.rumours.retain(|(m, _), r| *m != member || r.chunk.is_some() && r.chunk != chunk);
        *self.spent.entry(teller).or_default() += 1;
        self.looks.insert(member, now);
        due.remove(&member);
        Some(Doubt { member, chunk })
    }
}

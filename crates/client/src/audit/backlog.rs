//! The stretches of history that audits have passed over, and that a later audit may yet verify.
//!
//! The bookmark cannot wait at a gap: behind one that is never filled, no entry would be replayed
//! again. So an audit notes each stretch that it could not replay. A stretch leaves the backlog in
//! only two ways: it is replayed, or every member says that it lacks an entry that the stretch needs.
//!
//! Entries can only be judged oldest first. So a stretch is not fetched again until some entries
//! before its gap have been replayed.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};

use super::replay::{Bookmark, Mark};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Backlog(Vec<Range>);

/// The stretches that begin at one bookmark.
#[derive(Serialize, Deserialize)]
struct Range {
    start: Bookmark,
    /// By their last entries: the heads of an audit, or one entry that a walk has missed.
    stretches: BTreeMap<Vec<Mark>, Stretch>,
}

#[derive(Default, Serialize, Deserialize)]
struct Stretch {
    /// The gaps at which its last walk stopped. Each ends a stretch of its own.
    waits_for: BTreeSet<Mark>,
    /// Whether another walk could get further.
    is_due: bool,
    /// Whether this audit has tried that.
    #[serde(skip)]
    is_tried: bool,
}

/// How a walk back from some entries to a bookmark has gone.
pub(super) struct Walked {
    pub ends: Vec<Mark>,
    /// The missing entries that some member has not denied having.
    pub open: Vec<Mark>,
    pub has_replayed: bool,
}

impl Backlog {
    fn stretches_from(&mut self, start: &Bookmark) -> &mut BTreeMap<Vec<Mark>, Stretch> {
        let heads = start.heads();
        let at =
            self.0.iter().position(|range| range.start.heads() == heads).unwrap_or_else(|| {
                self.0.push(Range { start: start.clone(), stretches: BTreeMap::new() });
                self.0.len() - 1
            });
        &mut self.0[at].stretches
    }

    /// Adds a stretch for each of the `ends`, to be walked in this audit.
    pub fn add(&mut self, start: &Bookmark, ends: impl IntoIterator<Item = Mark>) {
        let due = |end| (vec![end], Stretch { is_due: true, ..Stretch::default() });
        self.stretches_from(start).extend(ends.into_iter().map(due));
        self.0.retain(|range| !range.stretches.is_empty());
    }

    pub fn note(&mut self, start: &Bookmark, Walked { ends, open, has_replayed }: Walked) {
        let stretches = self.stretches_from(start);
        for later in stretches.values_mut().filter(|_| has_replayed) {
            if ends.iter().any(|end| later.waits_for.contains(end)) {
                (later.is_due, later.is_tried) = (true, false);
            }
        }
        for gap in &open {
            let missing = Stretch { is_due: true, ..Stretch::default() };
            stretches.entry(vec![*gap]).or_insert(missing).is_tried = true;
        }
        let (own, earlier) = open.into_iter().partition::<BTreeSet<_>, _>(|gap| ends == [*gap]);
        stretches
            .insert(ends, Stretch { waits_for: earlier, is_due: !own.is_empty(), is_tried: true });
        loop {
            let waits =
                |it: &Stretch| it.waits_for.iter().any(|g| stretches.contains_key(&[*g][..]));
            let done = stretches.iter().find(|(_, it)| !it.is_due && !waits(it));
            let Some(done) = done.map(|(ends, _)| ends.clone()) else { break };
            stretches.remove(&done);
        }
        self.0.retain(|range| !range.stretches.is_empty());
    }

    /// What to walk next: each bookmark, and the ends of its stretches. Their order is random, so that
    /// none is always left over when the time is up.
    pub fn untried(&self) -> Vec<(Bookmark, HashSet<Vec<Mark>>)> {
        let of = |range: &Range| {
            let untried = range.stretches.iter().filter(|(_, it)| it.is_due && !it.is_tried);
            let ends = HashSet::from_iter(untried.map(|(ends, _)| ends.clone()));
            (!ends.is_empty()).then(|| (range.start.clone(), ends))
        };
        self.0.iter().filter_map(of).collect()
    }

    /// How many entries the next audit will ask for again.
    pub fn open_gaps(&self) -> usize {
        let due = self.0.iter().flat_map(|range| &range.stretches).filter(|(_, it)| it.is_due);
        BTreeSet::from_iter(due.flat_map(|(ends, _)| ends)).len()
    }
}

//! Where the scans of the last run are now. A scan is known by its bytes, and by its name only among equal scans.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use crate::names::{Kind, Words, split, stem};
use crate::note::{Note, Seen};

/// The present hash of each of the staff's files that could be read.
pub type Hashes = BTreeMap<String, String>;

/// What has become of the files that the note has seen.
#[derive(Default)]
pub struct Moves {
    /// The present name of each whose bytes are still there.
    pub same: BTreeMap<String, String>,
    /// Those that have new bytes under their old names.
    pub replaced: BTreeSet<String>,
    /// Whether a name has passed from one file to another, as when scans are renumbered.
    pub is_shuffled: bool,
}

impl Moves {
    /// One of the `files` that cannot be read may well be as it was.
    pub fn find(seen: &BTreeMap<String, Seen>, files: &BTreeSet<String>, now: &Hashes) -> Self {
        let moves = Self::find_with(seen, files, now, false);
        if moves.is_shuffled { Self::find_with(seen, files, now, true) } else { moves }
    }

    /// Where names pass on, one that has gone may have been a corrected scan's too. That `is_strict`.
    fn find_with(
        seen: &BTreeMap<String, Seen>,
        files: &BTreeSet<String>,
        now: &Hashes,
        is_strict: bool,
    ) -> Self {
        let is_as_seen = |path: &String| {
            let has_its_bytes = |it: &Seen| now.get(path).is_none_or(|hash| *hash == it.hash);
            files.contains(path) && seen.get(path).is_some_and(has_its_bytes)
        };
        let mut arrivals = HashMap::<_, VecDeque<_>>::new();
        for (path, hash) in now.iter().filter(|it| files.contains(it.0) && !is_as_seen(it.0)) {
            arrivals.entry((hash, Kind::of(path))).or_default().push_back(path);
        }
        let mut moves = Self::default();
        for (path, old) in seen {
            // A copy that is kept beside its corrected scan has not moved.
            let may_be = |new: &&String| {
                !is_strict && !files.contains(path)
                    || seen.contains_key(*new)
                    || series(path) == series(new)
            };
            let new = match is_as_seen(path) {
                true => Some(path),
                false => arrivals
                    .get_mut(&(&old.hash, Kind::of(path)))
                    .and_then(|all| all.remove(all.iter().position(may_be)?)),
            };
            moves.same.extend(new.map(|it| (path.clone(), it.clone())));
        }
        let taken = BTreeSet::from_iter(moves.same.values());
        let left = seen.keys().filter(|it| !moves.same.contains_key(*it) && !taken.contains(it));
        moves.replaced = left.filter(|it| files.contains(*it)).cloned().collect();
        let is_shuffled =
            moves.moved().any(|(old, new)| files.contains(old) || seen.contains_key(new));
        Self { is_shuffled, ..moves }
    }

    /// The old and new names of the files that have another.
    pub fn moved(&self) -> impl Iterator<Item = (&String, &String)> {
        self.same.iter().filter(|(old, new)| old != new)
    }

    /// The file that stands for the one that was at `path`.
    pub fn heir(&self, path: &str) -> Option<&String> {
        self.same.get(path).or(self.replaced.get(path))
    }

    /// The new files that have a replaced file's old bytes, each with that file.
    pub fn originals(&self, note: &Note, now: &Hashes) -> BTreeMap<String, String> {
        let mut old = note.replaced_among(now.keys());
        let lost = note.seen.iter().filter(|it| !self.same.contains_key(it.0));
        old.extend(
            lost.filter(|it| self.is_shuffled || self.replaced.contains(it.0))
                .map(|(path, it)| (&it.hash, path)),
        );
        let known = BTreeSet::from_iter(self.same.values());
        let new = now.iter().filter(|it| !known.contains(it.0) && !note.seen.contains_key(it.0));
        let of = |path: &String, hash: &String| {
            old.get(hash).copied().filter(|it| *it != path && now.get(*it) != Some(hash))
        };
        new.filter_map(|(path, hash)| Some((path.clone(), of(path, hash)?.clone()))).collect()
    }
}

/// What the names of one numbered series have in common.
fn series(path: &str) -> impl PartialEq {
    let words = Words::of(stem(path));
    (split(path).0, words.pattern(), words.hint)
}

/// For each of a master's `old` pages, its place among the `new` ones, if it is still there. Each page is given by a
/// mark of its picture, where that is known. None if a changed page cannot be told from an added or removed one.
pub fn match_pages<T: Ord>(old: &[Option<T>], new: &[Option<T>]) -> Option<Vec<Option<usize>>> {
    let mut places = BTreeMap::<_, [Vec<usize>; 2]>::new();
    for (side, marks) in [old, new].into_iter().enumerate() {
        for (at, mark) in marks.iter().enumerate().filter(|it| it.1.is_some()) {
            places.entry(mark).or_default()[side].push(at);
        }
    }
    let (mut found, mut is_taken) = (vec![None; old.len()], vec![false; new.len()]);
    let is_in_place = |[from, to]: &[Vec<usize>; 2]| {
        from.iter().all(|it| to.contains(it)) || to.iter().all(|it| from.contains(it))
    };
    if old.len() == new.len() && places.values().all(is_in_place) {
        return Some((0..old.len()).map(Some).collect());
    }
    // Equal pages keep their order, if there are as many of them as before.
    for [from, to] in places.values().filter(|[from, to]| from.len() == to.len()) {
        from.iter()
            .zip(to)
            .for_each(|(from, to)| (found[*from], is_taken[*to]) = (Some(*to), true));
    }
    // The rest lies in runs, each of which must have its place between the same two neighbours.
    let (mut start, mut has_lost) = (0, false);
    while let Some(first) = (start..old.len()).find(|it| found[*it].is_none()) {
        start = (first..old.len()).find(|it| found[*it].is_some()).unwrap_or(old.len());
        let from = first.checked_sub(1).and_then(|it| found[it]).map_or(0, |it| it + 1);
        let to = (from..new.len()).find(|it| is_taken[*it]).unwrap_or(new.len());
        let (mut was, mut is) = (first..start, from..to);
        let is_between = to == found.get(start).copied().flatten().unwrap_or(new.len());
        let is_equal = |a: usize, b: usize| old[a].is_some() && old[a] == new[b];
        while is_between && !was.is_empty() && !is.is_empty() {
            let (a, b) = if was.len() == is.len() || is_equal(was.start, is.start) {
                (was.next()?, is.next()?)
            } else if is_equal(was.end - 1, is.end - 1) {
                (was.next_back()?, is.next_back()?)
            } else {
                break;
            };
            (found[a], is_taken[b]) = (Some(b), true);
        }
        has_lost |= !was.is_empty();
    }
    (!has_lost || !is_taken.contains(&false)).then_some(found)
}

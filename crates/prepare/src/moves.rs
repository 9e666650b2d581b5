//! Where the scans of the last run are now. A scan is known by its bytes, and by its name only among equal scans.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::names::{Hint, Kind, Words, extension, split, stem};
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
    /// The same for scans alone.
    pub scans_are_shuffled: bool,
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
        let search = Search::new(seen, files, now, is_strict);
        let names = &search.names;
        let mut equals = BTreeMap::<_, [Vec<&String>; 2]>::new();
        for (path, it) in seen {
            equals.entry((!is_a_scan(path), Kind::of(path), &it.hash)).or_default()[0].push(path);
        }
        for (path, hash) in now.iter().filter(|it| files.contains(it.0)) {
            equals.entry((!is_a_scan(path), Kind::of(path), hash)).or_default()[1].push(path);
        }
        // Scans come before texts, and of each those that have no equal.
        let mut equals = Vec::from_iter(equals.into_iter().map(|(it, all)| (it.0, all)));
        equals.sort_by_key(|(is_text, [old, new])| (*is_text, old.len() + new.len() > 2));
        let (mut moves, mut keys) = (Self::default(), HashMap::new());
        for (is_text, [mut old, mut new]) in equals {
            let (mut found, is_even) = (Vec::new(), old.len() == new.len());
            let mut settle = |is_it: &dyn Fn(&String, &String) -> bool| {
                old.retain(|old| {
                    let at = new.iter().position(|it| is_it(old, it));
                    found.extend(at.map(|at| (*old, new.remove(at))));
                    at.is_none()
                });
            };
            // In a renumbering, equal scans keep their order, and equal texts go with their scans.
            let keeps_order = moves.scans_are_shuffled && !is_text && is_even;
            if is_text && !keys.is_empty() {
                settle(&|old, new| {
                    keys.get(names[old].key.as_str()) == Some(&&*names[new].key)
                        && names[old].series == names[new].series
                });
            }
            settle(&|old, new| old == new || keeps_order && names[old].series == names[new].series);
            settle(&|old, new| search.may_have_moved(old, new));
            for (old, new) in found {
                let passes_on = old != new && (files.contains(old) || seen.contains_key(new));
                moves.is_shuffled |= passes_on;
                moves.scans_are_shuffled |= passes_on && !is_text;
                keys.extend((!is_text && old != new).then(|| (&*names[old].key, &*names[new].key)));
                moves.same.insert(old.clone(), new.clone());
            }
        }
        let unread = seen.keys().filter(|it| files.contains(*it) && !now.contains_key(*it));
        moves.same.extend(unread.map(|it| (it.clone(), it.clone())));
        let taken = BTreeSet::from_iter(moves.same.values());
        let left = seen.keys().filter(|it| !moves.same.contains_key(*it) && !taken.contains(it));
        moves.replaced = left.filter(|it| files.contains(*it)).cloned().collect();
        moves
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
        old.extend(lost.map(|(path, it)| (&it.hash, path)));
        old.remove(&crate::hash(b""));
        let known = BTreeSet::from_iter(self.same.values());
        let new = now.iter().filter(|it| !known.contains(it.0) && !note.seen.contains_key(it.0));
        let of = |path: &String, hash: &String| {
            old.get(hash).copied().filter(|it| {
                // A new sheet's text may begin as another's did.
                let (old, new) = (Name::of(it), Name::of(path));
                let is_another = !is_a_scan(path) && old.series == new.series && old.key != new.key;
                *it != path && now.get(*it) != Some(hash) && !is_another
            })
        };
        new.filter_map(|(path, hash)| Some((path.clone(), of(path, hash)?.clone()))).collect()
    }
}

pub fn is_a_scan(path: &str) -> bool {
    Kind::of(path) <= Kind::Pdf
}

struct Name<'a> {
    /// What the names of one numbered series have in common.
    series: (&'a str, &'a str, String, Option<Hint>),
    key: String,
    number: Option<String>,
}

impl<'a> Name<'a> {
    fn of(path: &'a str) -> Self {
        let words = Words::of(stem(path));
        let series = (split(path).0, extension(path), words.pattern(), words.hint);
        Self { series, number: words.last_number().map(String::from), key: words.key }
    }
}

/// Tells a file that has moved from a copy that is kept beside its correction.
struct Search<'a> {
    seen: &'a BTreeMap<String, Seen>,
    files: &'a BTreeSet<String>,
    is_strict: bool,
    names: HashMap<&'a String, Name<'a>>,
    /// The files that are as they were.
    unchanged: Vec<&'a String>,
    /// Those with new bytes.
    fresh: BTreeSet<&'a String>,
}

impl<'a> Search<'a> {
    fn new(
        seen: &'a BTreeMap<String, Seen>,
        files: &'a BTreeSet<String>,
        now: &'a Hashes,
        is_strict: bool,
    ) -> Self {
        let hashes = HashSet::<_>::from_iter(seen.values().map(|it| &it.hash));
        let unchanged = seen.iter().filter(|(path, it)| now.get(*path) == Some(&it.hash));
        Self {
            seen,
            files,
            is_strict,
            names: seen.keys().chain(now.keys()).map(|it| (it, Name::of(it))).collect(),
            unchanged: unchanged.map(|it| it.0).collect(),
            fresh: now.iter().filter(|it| !hashes.contains(it.1)).map(|it| it.0).collect(),
        }
    }

    /// The file at `new` has the bytes that `old` had.
    fn may_have_moved(&self, old: &String, new: &String) -> bool {
        let (from, to) = (&self.names[old], &self.names[new]);
        if self.seen.contains_key(new) {
            true
        } else if from.series != to.series {
            // Unless its number has stayed behind with new bytes.
            let has_its_place = |it: &&String| {
                let name = &self.names[*it];
                (name.series.0, &name.number) == (from.series.0, &from.number)
                    && from.number.is_some()
                    && Kind::of(it) == Kind::of(old)
                    && name.series != to.series
                    && !self.seen.contains_key(*it)
            };
            !self.is_strict && !self.files.contains(old) && !self.fresh.iter().any(has_its_place)
        } else {
            // A scan that makes room for a new one gets another number, and passes none that stays.
            let passed = (&from.key).min(&to.key)..(&from.key).max(&to.key);
            let is_passed = |it: &&String| {
                self.names[*it].series == from.series && passed.contains(&&self.names[*it].key)
            };
            !self.fresh.contains(old) || !passed.is_empty() && !self.unchanged.iter().any(is_passed)
        }
    }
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

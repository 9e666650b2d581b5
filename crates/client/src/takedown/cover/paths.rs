//! Which paths the lines of a takedown cover.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{TakedownLine, Target};
use crate::spelling::canonical;
use crate::{Link, Name, Root};

/// What a person has named for a purge. All else spares.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Place {
    /// A path in the record without a name that has this link. The empty path is all of it.
    Record(Link, String),
    /// A path in these versions of a name, whatever it leads to.
    Versions(Name, RangeInclusive<u64>, String),
    /// A path in those of these versions in which it leads to this link.
    Unchanged(Name, RangeInclusive<u64>, String, Link),
}

/// The lines' paths as a trie, so that following a path costs the same however many there are.
///
/// A line covers every path that leads to its root and goes on along its names, wherever that path
/// began. It also covers the same names in a collection, if they lead to the same link there: a
/// takedown must outlast the version of the collection that it was written for. If they lead to
/// another, it does not, or a stranger's folder could take down a real one by having its name.
///
/// A steward's lines hold among many collections, and so `exact` and `of_places` have rules of their own.
#[derive(Default)]
pub struct Paths {
    roots: HashMap<Link, usize>,
    /// Where the lines begin that hold only in the versions of one name, in one of them, or in one record.
    named: HashMap<Root, usize>,
    /// Where those begin that hold in a run of a name's versions.
    runs: HashMap<(Name, RangeInclusive<u64>), usize>,
    nodes: Vec<TrieNode>,
}

#[derive(Default)]
struct TrieNode {
    /// By their [`canonical`] names, so that a line covers every spelling of its path.
    children: HashMap<String, usize>,
    /// The path is covered, whatever it leads to.
    is_covered: bool,
    /// It is covered if it leads to one of these links. Each has the index of its line.
    namesakes: Vec<(usize, Link)>,
    /// The same for places.
    links: Vec<Link>,
}

/// How far a path that is not covered has come along those that are.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PathCursor(Vec<usize>);

impl Paths {
    /// The paths that `lines` cover, given these `collections`.
    pub fn new(lines: &[TakedownLine], collections: &[Link]) -> Self {
        let mut paths = Self::default();
        for (index, line) in lines.iter().enumerate() {
            paths.node(&line.root, &line.path).is_covered = true;
            if names(&line.path).next().is_none() {
                continue;
            }
            for collection in collections {
                let node = paths.node(collection, &line.path);
                match &line.target {
                    // It may be the same link, and to serve it in that case would be worse.
                    Target::Unknown => node.is_covered = true,
                    Target::Absent => {}
                    Target::Found(link) => node.namesakes.push((index, link.clone())),
                }
            }
        }
        paths
    }

    /// The paths that a withdrawal's `lines` cover. One with a name holds in the versions of that name that
    /// have the same link at its path, and nowhere else: any publisher can copy another's folder, or make
    /// a version of it. One without holds only below its own root. A whole version is covered alone, as a
    /// thief can restore any other.
    pub(crate) fn exact(lines: &[TakedownLine]) -> Self {
        let mut paths = Self::default();
        for (index, line) in lines.iter().enumerate() {
            match (&line.named, &line.target) {
                (Some(Root::Name(name, number)), Target::Found(link)) => {
                    let is_whole = names(&line.path).next().is_none();
                    let versions = Root::Name(name.clone(), number.filter(|_| is_whole));
                    let start = *paths.named.entry(versions).or_insert(paths.nodes.len());
                    let node = paths.below(start, &line.path);
                    node.namesakes.push((index, link.clone()));
                    node.is_covered |= number.is_none();
                }
                (Some(_), _) => {}
                (None, _) => paths.node(&line.root, &line.path).is_covered = true,
            }
        }
        paths
    }

    /// The paths that `lines` cover in a record which the steward has asked to spare: those that were given as a
    /// part of that very link.
    pub(crate) fn within_spared(lines: &[TakedownLine]) -> Self {
        let mut paths = Self::default();
        for line in lines.iter().filter(|it| it.named.is_none() && !it.is_own_link()) {
            let start =
                paths.named.entry(Root::Link(line.root.clone())).or_insert(paths.nodes.len());
            let start = *start;
            paths.below(start, &line.path).is_covered = true;
        }
        paths
    }

    /// The paths that a purge covers: these `places`, and no other path to the same files.
    pub(crate) fn of_places(places: &[Place]) -> Self {
        let mut paths = Self::default();
        for place in places {
            let fresh = paths.nodes.len();
            let (start, path) = match place {
                Place::Record(link, path) => {
                    (*paths.named.entry(Root::Link(link.clone())).or_insert(fresh), path)
                }
                Place::Versions(name, numbers, path) | Place::Unchanged(name, numbers, path, _) => {
                    (*paths.runs.entry((name.clone(), numbers.clone())).or_insert(fresh), path)
                }
            };
            let node = paths.below(start, path);
            match place {
                Place::Unchanged(.., link) => node.links.push(link.clone()),
                _ => node.is_covered = true,
            }
        }
        paths
    }

    /// Where a path from `root` starts, unless that is covered. It may be a `version` of a name.
    pub(super) fn start_in(&self, version: &Root, root: &Link) -> Option<PathCursor> {
        let Root::Name(name, number) = version else {
            return self.arrive(Vec::from_iter(self.named.get(version).copied()), root);
        };
        let starts = [version, &Root::Name(name.clone(), None)].map(|it| self.named.get(it));
        let runs = self.runs.iter().filter_map(|((of, numbers), start)| {
            (of == name && number.is_some_and(|it| numbers.contains(&it))).then_some(start)
        });
        self.arrive(starts.into_iter().flatten().chain(runs).copied().collect(), root)
    }

    /// Where the entry `name` with `link` leads, unless that is covered.
    pub fn step(&self, from: &PathCursor, name: &str, link: &Link) -> Option<PathCursor> {
        let child = |node: &usize| self.nodes[*node].children.get(&*canonical(name));
        let children = from.0.iter().filter_map(child);
        self.arrive(children.copied().collect(), link)
    }

    /// The lines whose names lead here too, but under their own root to another link.
    pub(super) fn namesakes(&self, at: &PathCursor) -> impl Iterator<Item = usize> {
        at.0.iter().flat_map(|node| &self.nodes[*node].namesakes).map(|(line, _)| *line)
    }

    fn arrive(&self, mut nodes: Vec<usize>, link: &Link) -> Option<PathCursor> {
        nodes.extend(self.roots.get(link));
        let covers = |node: &TrieNode| {
            node.is_covered
                || node.links.contains(link)
                || node.namesakes.iter().any(|(_, namesake)| namesake == link)
        };
        (!nodes.iter().any(|node| covers(&self.nodes[*node]))).then_some(PathCursor(nodes))
    }

    fn node(&mut self, root: &Link, path: &str) -> &mut TrieNode {
        let start = *self.roots.entry(root.clone()).or_insert(self.nodes.len());
        self.below(start, path)
    }

    fn below(&mut self, mut at: usize, path: &str) -> &mut TrieNode {
        for name in names(path) {
            self.nodes.resize_with(self.nodes.len().max(at + 1), TrieNode::default);
            let fresh = self.nodes.len();
            at = *self.nodes[at].children.entry(canonical(name).into()).or_insert(fresh);
        }
        self.nodes.resize_with(self.nodes.len().max(at + 1), TrieNode::default);
        &mut self.nodes[at]
    }
}

fn names(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').filter(|name| !name.is_empty())
}

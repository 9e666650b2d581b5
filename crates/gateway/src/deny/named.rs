//! The lines of a deny list that start with a name.
//!
//! `NAME@3/path` stands for that path under that version's link. `NAME/path` stands for the path in
//! every version, past and to come, or a takedown could be got round by asking for last week's.

use std::collections::HashSet;

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use sectionstore_client::spelling::canonical;
use sectionstore_client::{Error, Link, Name, Reader, Reference, Root};
use sectionstore_protocol::names::Head;

use super::{Reach, Walk};
use crate::names::Names;
use crate::place::Location;

/// Each takes a few reads in a row, and a busy name gains 3,600 an hour.
const VERSIONS_AT_ONCE: usize = 32;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct NamedLine {
    pub name: Name,
    pub number: Option<u64>,
    pub path: String,
}

/// The lines with links that such a line has been found to stand for.
#[derive(Clone, Default)]
pub(super) struct Expansion {
    /// One for each different file or folder that its path has led to. Those cover its chunks, which
    /// does for the other versions that have it.
    pub places: Vec<Location>,
    targets: HashSet<Link>,
    /// Where the name stood when all its versions had last been looked at.
    reached: Option<Head>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum LeadsTo {
    Nothing,
    Files,
    Folder,
}

impl Expansion {
    pub fn leads_to(&self) -> LeadsTo {
        match self.targets.iter().any(|link| matches!(link, Link::Folder(_))) {
            true => LeadsTo::Folder,
            false if self.places.is_empty() => LeadsTo::Nothing,
            false => LeadsTo::Files,
        }
    }
}

/// Whether `path` is that of `folder`, or lies under it.
pub(super) fn leads_through(path: &str, folder: &str) -> bool {
    let path = canonical(path);
    let rest = path.strip_prefix(&*canonical(folder));
    rest.is_some_and(|rest| folder.is_empty() || rest.is_empty() || rest.starts_with('/'))
}

impl NamedLine {
    pub fn url(&self) -> String {
        Reference::new(Root::Name(self.name.clone(), self.number), &self.path).url()
    }

    /// Whether it covers `path` in this version, or in the newest.
    pub fn covers(&self, name: &Name, number: Option<u64>, path: &str) -> bool {
        self.name == *name
            && self.number.is_none_or(|own| Some(own) == number)
            && self.covers_path(path)
    }

    /// Whether `path` is its own, or leads through that.
    pub fn covers_path(&self, path: &str) -> bool {
        leads_through(path, &self.path)
    }

    /// How far it must have been followed while its name is at `head`.
    pub fn reach(&self, head: Option<Head>) -> Reach {
        match (self.number, head) {
            (None, Some(head)) => Reach::UpTo(head),
            (Some(number), Some(head)) if number <= head.number => Reach::Whole,
            _ => Reach::NoVersion,
        }
    }

    /// Looks at the versions that `found` has not seen yet. It goes on after one that cannot be read,
    /// and comes back to that next time. It gives the walk that it has made, unless a version could
    /// not be read that the `last` walk has not seen either.
    pub async fn expand(
        &self,
        (found, last): (&mut Expansion, Option<Walk>),
        names: &Names,
        reader: &Reader,
    ) -> (Option<Walk>, Result<(), Error>) {
        let latest = match names.reaching(&self.name, self.number.unwrap_or(1)).await {
            Ok((latest, _)) => latest,
            Err(cause @ (Error::NoSuchName(_) | Error::NoSuchVersion { .. })) => {
                return (Some(Walk { reach: Reach::NoVersion, hidden: Vec::new() }), Err(cause));
            }
            Err(cause) => return (None, Err(cause)),
        };
        // A re-founding may have undone the version that was reached.
        let number_of = async |head: Option<Head>| {
            let Some(head) = head else { return 0 };
            let version = names.before(&latest, head.number).await;
            if version.is_ok_and(|it| it.address() == head.record) { head.number } else { 0 }
        };
        let (walked, mut hidden) = match last {
            Some(Walk { reach: Reach::UpTo(head), hidden }) => {
                (number_of(Some(head)).await, hidden)
            }
            _ => (0, Vec::new()),
        };
        let first = self.number.unwrap_or(1).max(number_of(found.reached).await + 1);
        let (mut is_walked, mut result) = (true, Ok(()));
        // The newest first, as that is the one that readers come to.
        let mut numbers = first..=self.number.unwrap_or(latest.number());
        let (mut looks, newest) = (FuturesOrdered::new(), &latest);
        let look = move |number| async move {
            match names.before(newest, number).await {
                Ok(it) => (
                    number,
                    Some(it.link().clone()),
                    reader.resolve_twins(it.link(), &self.path).await,
                ),
                Err(cause) => (number, None, vec![(String::new(), Err(cause))]),
            }
        };
        loop {
            looks.extend(numbers.by_ref().rev().take(VERSIONS_AT_ONCE - looks.len()).map(look));
            let Some((number, root, twins)) = looks.next().await else { break };
            for (path, target) in twins {
                match target {
                    Ok(target) => {
                        let root = root.clone().filter(|_| found.targets.insert(target));
                        found.places.extend(root.map(|root| Location { root, path }));
                    }
                    Err(Error::Flawed(..)) => {}
                    Err(Error::SkippedVersion { before, .. }) => {
                        if numbers.contains(&before) || before < first {
                            numbers = first..=before;
                        }
                    }
                    Err(cause @ Error::TakenDown(chunk)) => {
                        hidden.push(chunk);
                        result = result.and(Err(cause));
                    }
                    Err(cause) => {
                        is_walked &= number <= walked;
                        result = Err(cause);
                    }
                }
            }
        }
        if result.is_ok() {
            found.reached = Some(latest.head());
            if found.places.is_empty() {
                result = Err(Error::NoSuchPath(self.path.clone()));
            }
        }
        hidden.sort_unstable();
        hidden.dedup();
        (is_walked.then(|| Walk { reach: self.reach(Some(latest.head())), hidden }), result)
    }
}

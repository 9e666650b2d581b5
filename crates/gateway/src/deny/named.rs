//! The lines of a deny list that start with a name.
//!
//! `NAME@3/path` stands for that path under that version's link. `NAME/path` stands for the path in
//! every version, past and to come, or a takedown could be got round by asking for last week's.

use std::collections::HashSet;

use sectionstore_client::{Error, Link, Name, Reader, Reference, Root};
use sectionstore_protocol::Address;

use crate::names::Names;
use crate::place::Location;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct NamedLine {
    pub name: Name,
    pub number: Option<u64>,
    pub path: String,
}

/// The lines with links that such a line has been found to stand for.
#[derive(Default)]
pub(super) struct Expansion {
    /// One for each different file or folder that its path has led to. Those cover its chunks, which
    /// does for the other versions that have it.
    pub places: Vec<Location>,
    targets: HashSet<Link>,
    /// The last version that has been looked at.
    reached: u64,
    /// The withdrawn manifests that were on the way in the last attempt.
    pub hidden: Vec<Address>,
}

impl NamedLine {
    pub fn url(&self) -> String {
        Reference::new(Root::Name(self.name.clone(), self.number), &self.path).url()
    }

    /// Whether it covers `path` in this version, or in the newest.
    pub fn covers(&self, name: &Name, number: Option<u64>, path: &str) -> bool {
        let rest = path.strip_prefix(&self.path);
        self.name == *name
            && self.number.is_none_or(|own| Some(own) == number)
            && rest.is_some_and(|rest| {
                self.path.is_empty() || rest.is_empty() || rest.starts_with('/')
            })
    }

    /// Looks at the versions that `found` has not seen yet. It goes on after one that cannot be read,
    /// and comes back to that next time.
    pub async fn expand(
        &self,
        found: &mut Expansion,
        names: &Names,
        reader: &Reader,
    ) -> Result<(), Error> {
        found.hidden.clear();
        let (latest, _) = names.reaching(&self.name, self.number.unwrap_or(1)).await?;
        let first = self.number.unwrap_or(1).max(found.reached + 1);
        let (last, mut result) = (self.number.unwrap_or(latest.number()), Ok(()));
        // The newest first, as that is the one that readers come to.
        for number in (first..=last).rev() {
            let look = async {
                let root = names.before(&latest, number).await?.link().clone();
                let target = reader.resolve(&root, &self.path).await?;
                Ok((Location { root, path: self.path.clone() }, target))
            };
            match look.await {
                Ok((place, target)) => {
                    found.places.extend(found.targets.insert(target).then_some(place))
                }
                Err(Error::NoSuchPath(_) | Error::Flawed(..)) => {}
                Err(cause @ Error::TakenDown(chunk)) => {
                    found.hidden.push(chunk);
                    result = result.and(Err(cause));
                }
                Err(cause) => result = Err(cause),
            }
        }
        result?;
        found.reached = last;
        (!found.places.is_empty()).then_some(()).ok_or_else(|| Error::NoSuchPath(self.path.clone()))
    }
}

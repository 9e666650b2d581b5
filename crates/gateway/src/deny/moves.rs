//! Keeping up with new versions, between and during the searches of the collection.
//!
//! A new version may put a file under a line with its name, or drop the path that has spared a chunk. So
//! from the moment at which it is seen, that line counts as unfinished, and the spared chunks as undecided.
//! A search may take hours. But a few reads nearly always show that neither has happened.

use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;
use std::time::Duration;

use sectionstore_client::{CollectionVersion, Difference, Error, Link, Name, Reader};
use sectionstore_protocol::Address;
use sectionstore_protocol::history::Generation;
use sectionstore_protocol::names::Head;
use tokio::time::{Instant, timeout};

use super::DenyList;
use super::named::{Expansion, NamedLine};
use crate::names::{Names, Watcher};

/// A name's move is taken up at once. This is for what has failed, or has come about otherwise.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// If a version changes more paths or drops more chunks, the next search decides on all that was spared.
const MOST_DROPPED: usize = 200_000;

/// A name's head, in which generation of its section it was seen, and when.
pub(super) struct Standing {
    pub head: Option<Head>,
    generation: Generation,
    at: Instant,
}

impl Watcher for DenyList {
    /// The lines' paths hold in the new version at once.
    fn set_collection(&self, version: &CollectionVersion) {
        let mut denied = self.denied_mut();
        denied.is_searched &= denied.collection.as_ref() == Some(version.link());
        denied.collection = Some(version.link().clone());
        denied.version = Some((version.name().clone(), version.number()));
        denied.find_paths();
    }

    fn note_heads(
        &self,
        heads: &BTreeMap<Name, Head>,
        covers: &dyn Fn(&Name) -> bool,
        (generation, asked): (Generation, Instant),
    ) {
        if self.file.is_none() {
            return;
        }
        let (mut denied, mut has_moved) = (self.denied_mut(), false);
        let known = denied.standings.keys().chain(denied.named.iter().map(|(line, _)| &line.name));
        for name in Vec::from_iter(known.filter(|name| covers(name)).chain(heads.keys()).cloned()) {
            let (head, seen) = (heads.get(&name).copied(), denied.standings.get(&name));
            // As in `Names`, a later answer wins even if it is older.
            if !seen.is_some_and(|seen| {
                seen.head == head || seen.generation >= generation && seen.at >= asked
            }) {
                denied.standings.insert(name, Standing { head, generation, at: Instant::now() });
                has_moved = true;
            }
        }
        if has_moved {
            denied.find_unwalked();
        }
    }
}

impl DenyList {
    /// Follows `lines` into each new version. Ends once one of them leads to something new there.
    pub(super) async fn until_a_line_grows(
        &self,
        lines: &mut [(NamedLine, Expansion)],
        names: &Names,
        reader: &Reader,
    ) {
        let mut moved = names.watch();
        loop {
            for (line, found) in &mut *lines {
                if self.denied().is_up_to_date(line) {
                    continue;
                }
                let (known, last) =
                    (found.places.len(), self.denied().last_walk(&line.url()).cloned());
                let (walk, _) = line.expand((found, last), names, reader).await;
                if found.places.len() > known {
                    return;
                } else if let Some(walk) = walk {
                    let mut denied = self.denied_mut();
                    denied.note_walked(line.url(), walk);
                    denied.find_unwalked();
                }
            }
            timeout(LOOK_EVERY, moved.changed()).await.ok();
        }
    }

    /// After each new version of the collection, narrows the undecided chunks down to those that it has dropped.
    pub(super) async fn keep_sparing(&self, names: &Names, reader: &Reader) {
        let (mut moved, mut too_different) = (names.watch(), None);
        loop {
            let step = {
                let denied = self.denied();
                denied
                    .sparing
                    .clone()
                    .zip(denied.collection.clone())
                    .filter(|_| !denied.spared.is_empty())
            };
            if let Some((old, new)) =
                step.filter(|(old, new)| old != new && too_different.as_ref() != Some(old))
            {
                match dropped(reader, &old, &new).await {
                    Ok(mut chunks) => {
                        let mut denied = self.denied_mut();
                        // A search may have ended meanwhile.
                        if denied.sparing.as_ref() == Some(&old) {
                            chunks.retain(|chunk| denied.spared.binary_search(chunk).is_ok());
                            denied.undecided.extend(chunks);
                            denied.sparing = Some(new);
                        }
                    }
                    Err(Error::Unavailable(_)) => {}
                    Err(_) => too_different = Some(old),
                }
            }
            timeout(LOOK_EVERY, moved.changed()).await.ok();
        }
    }
}

/// The chunks that `old` reaches by a path at which `new` has something else.
async fn dropped(reader: &Reader, old: &Link, new: &Link) -> Result<HashSet<Address>, Error> {
    let links = Mutex::new(HashSet::new());
    let add = |it: Difference| links.lock().expect("nothing panics under this lock").extend(it.old);
    reader.diff(old, new, MOST_DROPPED as u64, &add).await?;
    let (mut chunks, mut left) = (HashSet::new(), MOST_DROPPED);
    for link in links.into_inner().expect("nothing panics under this lock") {
        let under = reader.explore(&link, left).await?;
        left = Some(left - under.len()).filter(|left| *left > 0).ok_or(Error::TooVast)?;
        chunks.extend(under);
    }
    Ok(chunks)
}

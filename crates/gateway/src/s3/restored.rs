//! What `restore` notes of the versions that it undoes, as those may be withdrawn next.
//!
//! [Dates](super::dates) come from comparing versions, and one that cannot be read would count as a change of every
//! file. So the new version gets a row that says which of its paths any of the undone versions has changed. The row
//! has only hashes of a path and its link, and so tells no name once a folder's pages are taken down.

use std::collections::BTreeSet;
use std::sync::mpsc;

use futures_util::TryStreamExt;
use sectionstore_client::{
    Attributes, CollectionVersion, Difference, Edit, Error, Link, Reader, spelling,
};
use sectionstore_protocol::{Address, Hash, PublicKey, codec};
use serde::{Deserialize, Serialize};

/// Beside [`Attributes::NO_FILE`].
const ROW: &str = "restored";
/// With more of either, nothing is noted. The row must fit a shard.
const MOST_VERSIONS: usize = 1000;
const MOST_IDS: usize = 2000;
const MOST_DIFFERENCES: u64 = 100_000;

type Id = [u8; 16];

/// This is a stored format: see `docs/rescue.md`.
#[derive(Serialize, Deserialize)]
struct Row {
    /// The last version that is undone. Later versions pass the row on, and this tells them from the restore.
    last: Address,
    /// The number of the version that is restored.
    good: u64,
    changed: BTreeSet<Id>,
    /// The folders on the way to those.
    above: BTreeSet<Id>,
}

/// All that the versions after `good` have changed of it, up to the restore.
pub(super) struct Undone {
    pub good: u64,
    pub paths: Vec<(String, Link)>,
}

fn id(path: &str, link: &Link) -> Id {
    let hash = Hash::of("restored", &(spelling::canonical(path), link)).0;
    *hash.first_chunk().expect("a hash is longer")
}

/// Adds the note to an `edit` that goes back from `newest` to all of version `good`, so that S3's times outlast a
/// withdrawal of the versions between. If all of those are `own`, no stolen grant has made them, and it adds none.
pub async fn note_restore(
    reader: &Reader,
    (good, newest): (u64, &CollectionVersion),
    own: PublicKey,
    edit: &mut Edit,
) -> Result<(), Error> {
    let mut versions = vec![newest.clone()];
    while let Some(last) = versions.last().filter(|it| it.number() > good) {
        let previous = reader.previous(last).await?.filter(|_| versions.len() <= MOST_VERSIONS);
        let Some(previous) = previous else { return Ok(()) };
        versions.push(previous);
    }
    let Some((first, undone)) = versions.split_last() else { return Ok(()) };
    if first.link() != edit.link() || undone.iter().all(|it| it.publisher() == own) {
        return Ok(());
    }
    let (changed, above) = Default::default();
    let mut row = Row { last: newest.address(), good: first.number(), changed, above };
    for pair in versions.windows(2) {
        let (found, all) = mpsc::channel();
        let note = |it: Difference| drop(found.send(it.path));
        reader.diff(pair[1].link(), pair[0].link(), MOST_DIFFERENCES, &note).await?;
        for path in Vec::from_iter(all.try_iter()) {
            match reader.resolve(first.link(), &path).await {
                Err(Error::NoSuchPath(_)) => continue,
                link => row.changed.insert(id(&path, &link?)),
            };
            for folder in path.match_indices('/').map(|(end, _)| &path[..end]) {
                row.above.insert(id(folder, &reader.resolve(first.link(), folder).await?));
            }
            if row.changed.len() + row.above.len() > MOST_IDS {
                return Ok(());
            }
        }
    }
    let mut attributes = Attributes::of(reader, Some(first));
    attributes.set(ROW, &Attributes::NO_FILE, Some(&codec::encode(&row)));
    attributes.attach_to(edit).await
}

/// What `version` has noted, if it is a restore that follows `previous`.
pub(super) async fn read(
    reader: &Reader,
    previous: &CollectionVersion,
    version: &CollectionVersion,
) -> Result<Option<Undone>, Error> {
    let row = Attributes::of(reader, Some(version)).get(ROW, &Attributes::NO_FILE).await?;
    let row = row.and_then(|row| codec::decode::<Row>(&row).ok());
    let Some(mut row) = row.filter(|row| row.last == previous.address()) else { return Ok(None) };
    let (mut paths, mut left) = (Vec::new(), Vec::new());
    match row.changed.remove(&id("", version.link())) {
        true => paths.push((String::new(), version.link().clone())),
        false => left.push((String::new(), version.link().clone())),
    }
    while let Some((start, link)) = left.pop().filter(|_| !row.changed.is_empty()) {
        let Link::Folder(folder) = link else { continue };
        let mut entries = reader.list(&folder);
        while let Some(entry) = entries.try_next().await? {
            let path = format!("{start}{}", entry.name);
            let id = id(&path, &entry.link);
            if row.above.remove(&id) {
                left.push((format!("{path}/"), entry.link.clone()));
            }
            if row.changed.remove(&id) {
                paths.push((path, entry.link));
            }
        }
    }
    Ok(Some(Undone { good: row.good, paths }))
}

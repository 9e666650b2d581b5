//! What S3 has deleted while a write was on its way.
//!
//! An object is dated by the start of its write, but must be later than any that its key has had since. So each
//! version that deletes has a row that leads to the version before it. That row names no key: only the earlier
//! version's pages do, and those can be taken down.

use sectionstore_client::{Attributes, Error, Reader};
use sectionstore_protocol::{Address, codec};
use serde::{Deserialize, Serialize};

use super::dates::{Dates, next_second};
use super::object::now;

/// The versions that one write looks into. The rest count as deletions of its key.
const MOST_VERSIONS: usize = 256;

/// This is a stored format: see `docs/rescue.md`.
#[derive(Serialize, Deserialize)]
struct Deletions {
    /// The latest time of any object that has been deleted so far.
    latest: u64,
    /// The version before the last that has deleted any.
    before: Address,
}

async fn read(attributes: &Attributes) -> Result<Option<Deletions>, Error> {
    Ok(attributes.get("", &Attributes::NO_FILE).await?.and_then(|row| codec::decode(&row).ok()))
}

/// Notes that an object with this `time` is deleted from the version `before`.
pub(super) async fn note(
    attributes: &mut Attributes,
    before: Address,
    time: u64,
) -> Result<(), Error> {
    let latest = read(attributes).await?.map_or(time, |earlier| earlier.latest.max(time));
    attributes.set("", &Attributes::NO_FILE, Some(&codec::encode(&Deletions { latest, before })));
    Ok(())
}

/// A time that no deleted object at `path` has passed, or 0 if all had a second before `began`.
pub(super) async fn latest_at(
    reader: &Reader,
    (attributes, dates): (&Attributes, &Dates),
    path: &str,
    began: u64,
) -> Result<u64, Error> {
    // `restore` brings an earlier row back.
    let dropped = dates.dropped.get("", &Attributes::NO_FILE);
    let mut left = Vec::from_iter(dropped.iter().filter_map(|row| codec::decode(row).ok()));
    left.extend(read(attributes).await?);
    for step in 0.. {
        left.sort_by_key(|it: &Deletions| (it.latest, it.before));
        left.dedup_by_key(|it| (it.latest, it.before));
        let Some(last) = left.pop().filter(|it| next_second(it.latest) > began) else { break };
        let look = async {
            let version = reader.version(last.before).await?;
            match reader.resolve(version.link(), path).await {
                Err(Error::NoSuchPath(_)) => {}
                found => return found.map(|_| true),
            }
            left.extend(read(&Attributes::of(reader, Some(&version))).await?);
            Ok(false)
        };
        match look.await {
            Ok(true) => return Ok(last.latest),
            Ok(false) if step < MOST_VERSIONS => {}
            _ => return Ok(last.latest.min(now())),
        }
    }
    Ok(0)
}

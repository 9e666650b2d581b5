//! The folder's format, and how an older folder is converted. See `docs/upgrades.md`.
//!
//! The number is kept twice. The text file `format` names the newest release that has used the
//! folder, and keeps older ones out before they open anything. The journal holds the number of its
//! own contents, which rises in the same transaction that converts them. So after a crash the
//! journal is wholly in one format or the other, and says which.
//!
//! No copy of the old journal is kept. A node that went back to one could vote twice. Chunks' files
//! are never converted, as that could take hours: each has its own mark.

use std::path::Path;
use std::{fs, io};

use redb::{Database, WriteTransaction};
use sectionstore_protocol::{Hash, codec};
use tracing::info;

use crate::journal::LATEST;
use crate::{StoreError, files, mark, remains};

/// Turns the journal's contents from one format into the next.
pub type Migration = fn(&WriteTransaction) -> Result<(), redb::Error>;

/// The format of 0.3.0.
pub const FIRST: u32 = 4;
/// One for each later format. None is ever removed, as a disk may lie in a drawer for years.
pub const STEPS: &[Migration] = &[];
/// Covers the layout, the journal's tables and the encoding of all that is in them.
pub const VERSION: u32 = FIRST + STEPS.len() as u32;
/// Where the journal has its number.
pub const KEY: &str = "format";

/// What the file `format` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub version: u32,
    pub network: Hash,
}

impl Format {
    /// None if there is no such file. It fails unless this release can use the folder.
    pub fn read(dir: &Path) -> Result<Option<Self>, StoreError> {
        // The builds before 0.3.0 left no mark, so that few starts need look into the journal.
        let is_early = || !mark::exists(dir) && remains::is_early(dir);
        match Self::parse(dir)? {
            Some(Self { version, .. }) if version < FIRST || version == FIRST && is_early() => {
                Err(StoreError::Obsolete(dir.into()))
            }
            format => Ok(format),
        }
    }

    /// The same, but an older folder is no error.
    pub fn parse(dir: &Path) -> Result<Option<Self>, StoreError> {
        let path = dir.join("format");
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text.map_err(StoreError::at(&path))?,
        };
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
        let version = field("sectionstore ").and_then(|version| version.parse::<u32>().ok());
        match (version, field("network ").and_then(|id| id.parse().ok())) {
            (Some(version), _) if version > VERSION => Err(StoreError::Newer(dir.into())),
            (Some(version), Some(network)) => Ok(Some(Self { version, network })),
            _ => Err(StoreError::Damaged(path, "it names no version and network".into())),
        }
    }

    /// Replaces the file durably.
    pub fn write(self, dir: &Path) -> io::Result<()> {
        let text = format!("sectionstore {}\nnetwork {}\n", self.version, self.network);
        fs::create_dir_all(dir.join("tmp"))?;
        files::replace(&dir.join("tmp/format"), &dir.join("format"), &[text.as_bytes()])
    }
}

/// Takes the journal through those of `steps` that it has not been through, if there are any.
pub fn convert(database: &Database, steps: &[Migration]) -> Result<(), redb::Error> {
    let write = database.begin_write()?;
    // The number is read here, as a commit that is reported to have failed may yet have happened.
    let from = version(&write)?;
    let due = steps.get(from.saturating_sub(FIRST) as usize..).unwrap_or_default();
    if due.is_empty() {
        return Ok(write.abort()?);
    }
    let to = from + due.len() as u32;
    info!("converting the folder from format {from} to {to}");
    due.iter().try_for_each(|step| step(&write))?;
    write.open_table(LATEST)?.insert(KEY, &*codec::encode(&to))?;
    Ok(write.commit()?)
}

fn version(write: &WriteTransaction) -> Result<u32, redb::Error> {
    let table = write.open_table(LATEST)?;
    let stored = redb::ReadableTable::get(&table, KEY)?;
    let version = stored.and_then(|stored| codec::decode(stored.value()).ok());
    version.ok_or(redb::Error::Corrupted("it names no format".into()))
}

#[cfg(test)]
mod tests {
    use redb::ReadableTable;
    use redb::backends::InMemoryBackend;

    use super::*;

    fn push<const BYTE: u8>(write: &WriteTransaction) -> Result<(), redb::Error> {
        let mut table = write.open_table(LATEST)?;
        let before = table.get("trail")?.map(|stored| stored.value().to_vec());
        table.insert("trail", &*[before.unwrap_or_default(), vec![BYTE]].concat())?;
        Ok(())
    }

    #[test]
    fn each_step_is_taken_once_and_in_order_and_a_failure_undoes_all() {
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        let write = database.begin_write().unwrap();
        write.open_table(LATEST).unwrap().insert(KEY, &*codec::encode(&FIRST)).unwrap();
        write.commit().unwrap();
        let after = |steps: &[Migration]| {
            let is_done = convert(&database, steps).is_ok();
            let write = database.begin_write().unwrap();
            let version = version(&write).unwrap();
            let table = write.open_table(LATEST).unwrap();
            (is_done, version - FIRST, table.get("trail").unwrap().unwrap().value().to_vec())
        };
        let fail: Migration = |_| Err(redb::Error::Corrupted("the step fails".into()));
        assert_eq!(after(&[push::<1>]), (true, 1, vec![1]));
        assert_eq!(after(&[push::<1>]), (true, 1, vec![1]));
        assert_eq!(after(&[push::<1>, push::<2>, fail]), (false, 1, vec![1]));
        assert_eq!(after(&[push::<1>, push::<2>, push::<3>]), (true, 3, vec![1, 2, 3]));
    }
}

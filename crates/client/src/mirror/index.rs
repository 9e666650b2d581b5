//! What a mirror remembers between runs. Everything here blocks.
//!
//! It has a *row* for each key that should hold something. The disk is right at every key that is not pending.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use redb::{Database, ReadableTable, ReadableTableMetadata, Table, TableDefinition};
use sectionstore_protocol::{Address, Hash, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::checked::Checked;
use super::disk::Hashed;
use super::lists::SUMS;
use super::plan::{Item, Plan, Planned, Top, Versions};
use super::{above, refusal};
use crate::{Error, FileLink, Link};

const CACHE_BYTES: usize = 256 << 20;
/// Set until the lists say what the index says.
const STALE_LISTS: &str = "stale lists";

pub(super) type Result<T> = std::result::Result<T, redb::Error>;

#[derive(Serialize, Deserialize)]
pub(super) struct Row {
    pub item: Item,
    /// The SHA-256 of the file that is there, if it is not pending.
    pub sum: Option<[u8; 32]>,
}

/// A file that has gone to the shelf, and that the user has not been told of.
#[derive(Serialize, Deserialize)]
pub(super) struct Shelved {
    pub key: String,
    pub link: Option<FileLink>,
    pub is_taken_down: bool,
}

pub(super) struct Index {
    database: Database,
    path: PathBuf,
}

type Map<'t> = Table<'t, &'static str, &'static [u8]>;
type Set<'t> = Table<'t, &'static str, ()>;
type ByChunk<'t> = Table<'t, ([u8; 32], &'static str), ()>;

pub(super) struct Tables<'t> {
    flags: Set<'t>,
    versions: Map<'t>,
    tops: Map<'t>,
    rows: Map<'t>,
    pending: Set<'t>,
    withdrawn: Set<'t>,
    /// By their paths on the shelf.
    shelved: Map<'t>,
    /// The chunks that were taken down when the rows and tops were last judged.
    taken_down: Table<'t, [u8; 32], ()>,
    /// Which keys, and which tops' plans, depend on whether a chunk is taken down. Some may no longer do so.
    files_of: ByChunk<'t>,
    tops_of: ByChunk<'t>,
    /// The key at which each content was last seen.
    twins: Table<'t, [u8; 32], &'static str>,
}

impl Index {
    pub fn open(notes: &Path) -> std::result::Result<Self, Error> {
        let (path, draft) = (notes.join("index"), notes.join("index.new"));
        let open = |at: &Path| {
            let file = Checked::open(at).map_err(Error::at(at))?;
            let database =
                Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(file);
            Ok(Self { database: database.map_err(|it| failure(at, it.into()))?, path: at.into() })
        };
        if !path.exists() || fs::metadata(&path).is_ok_and(|it| it.len() == 0) {
            fs::remove_file(&draft).ok();
            open(&draft)?.change(|_| Ok(()))?;
            // The new index may never learn all that a deleted one knew.
            fs::rename(notes.with_file_name(SUMS), notes.join(SUMS)).ok();
            sectionstore_os::rename(&draft, &path).map_err(Error::at(&path))?;
        }
        open(&path)
    }

    pub fn look<T>(
        &self,
        work: impl FnOnce(&Tables) -> Result<T>,
    ) -> std::result::Result<T, Error> {
        let look = || work(&Tables::open(&self.database.begin_write()?)?);
        look().map_err(|cause| failure(&self.path, cause))
    }

    /// Makes all of `work` durable, or none.
    pub fn change<T>(
        &self,
        work: impl FnOnce(&mut Tables) -> Result<T>,
    ) -> std::result::Result<T, Error> {
        let change = || {
            let mut transaction = self.database.begin_write()?;
            transaction.set_two_phase_commit(true);
            let result = work(&mut Tables::open(&transaction)?)?;
            transaction.commit()?;
            Ok(result)
        };
        change().map_err(|cause| failure(&self.path, cause))
    }
}

fn failure(path: &Path, cause: redb::Error) -> Error {
    let cause = match cause {
        redb::Error::Io(cause) if cause.kind() != io::ErrorKind::InvalidData => {
            return Error::at(path)(cause);
        }
        redb::Error::Io(cause) => cause.to_string(),
        cause => cause.to_string(),
    };
    refusal(
        path,
        format!("{cause}: if that lasts, delete this file, and the next run makes it anew"),
    )
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).map_err(|_| redb::Error::Corrupted("a row cannot be read".into()))
}

fn get<T: DeserializeOwned>(map: &Map, key: &str) -> Result<Option<T>> {
    map.get(key)?.map(|bytes| decode(bytes.value())).transpose()
}

fn put(map: &mut Map, key: &str, value: &impl Serialize) -> Result<()> {
    Ok(map.insert(key, &codec::encode(value)[..]).map(drop)?)
}

fn all<T: DeserializeOwned>(map: &Map) -> Result<Vec<(String, T)>> {
    let pairs = map.iter()?.map(|pair| pair.map_err(redb::Error::from));
    pairs
        .map(|pair| pair.and_then(|(key, bytes)| Ok((key.value().into(), decode(bytes.value())?))))
        .collect()
}

fn keys(set: &Set) -> Result<Vec<String>> {
    set.iter()?.map(|pair| Ok(pair?.0.value().to_owned())).collect()
}

/// Removes and gives what `table` has for `chunk`.
fn take(table: &mut ByChunk, chunk: [u8; 32]) -> Result<Vec<String>> {
    // A key begins with a name or a link, which are ASCII.
    let found = table.range((chunk, "")..(chunk, "\u{80}"))?;
    let keys = found.map(|pair| Ok(pair?.0.value().1.to_owned())).collect::<Result<Vec<_>>>()?;
    keys.iter().try_for_each(|key| table.remove((chunk, &**key)).map(drop))?;
    Ok(keys)
}

/// Stands for a file's bytes.
pub(super) fn content(link: &FileLink) -> Hash {
    Hash::of("mirrored file", link)
}

impl<'t> Tables<'t> {
    fn open(transaction: &'t redb::WriteTransaction) -> Result<Self> {
        Ok(Self {
            flags: transaction.open_table(TableDefinition::new("flags"))?,
            versions: transaction.open_table(TableDefinition::new("versions"))?,
            tops: transaction.open_table(TableDefinition::new("tops"))?,
            rows: transaction.open_table(TableDefinition::new("rows"))?,
            pending: transaction.open_table(TableDefinition::new("pending"))?,
            withdrawn: transaction.open_table(TableDefinition::new("withdrawn"))?,
            shelved: transaction.open_table(TableDefinition::new("shelved"))?,
            taken_down: transaction.open_table(TableDefinition::new("taken down"))?,
            files_of: transaction.open_table(TableDefinition::new("files of"))?,
            tops_of: transaction.open_table(TableDefinition::new("tops of"))?,
            twins: transaction.open_table(TableDefinition::new("twins"))?,
        })
    }

    fn set(&mut self, flag: &str) -> Result<()> {
        if self.flags.get(flag)?.is_none() {
            self.flags.insert(flag, ())?;
        }
        Ok(())
    }

    pub fn are_lists_stale(&self) -> Result<bool> {
        Ok(self.flags.get(STALE_LISTS)?.is_some())
    }

    pub fn note_listed(&mut self) -> Result<()> {
        Ok(self.flags.remove(STALE_LISTS).map(drop)?)
    }

    pub fn versions(&self, name: &str) -> Result<Versions> {
        Ok(get(&self.versions, name)?.unwrap_or_default())
    }

    pub fn all_versions(&self) -> Result<Vec<(String, Versions)>> {
        all(&self.versions)
    }

    pub fn set_versions(&mut self, name: &str, versions: &Versions) -> Result<()> {
        put(&mut self.versions, name, versions).and(self.set(STALE_LISTS))
    }

    pub fn top(&self, name: &str) -> Result<Option<Top>> {
        get(&self.tops, name)
    }

    pub fn tops(&self) -> Result<Vec<(String, Top)>> {
        all(&self.tops)
    }

    /// Says that the top `name` is to hold what `link` has and `later` has not.
    pub fn aim(&mut self, name: &str, link: Link, later: Option<Link>) -> Result<()> {
        let top = Top::aimed(self.top(name)?, link, later);
        if top.planned != Planned::Done {
            put(&mut self.tops, name, &top).and(self.set(STALE_LISTS))?;
        }
        Ok(())
    }

    /// Makes the rows what a top's plan says.
    pub fn adopt(&mut self, (name, mut top, plan): (String, Top, Plan)) -> Result<()> {
        for root in &plan.replaced {
            for key in self.keys_from(root)?.into_iter().filter(|key| plan.drops(key)) {
                self.rows.remove(&*key)?;
                self.withdrawn.remove(&*key)?;
                self.mark(&key)?;
            }
        }
        top.planned = if plan.unread.is_empty() { Planned::Done } else { Planned::Not };
        for (key, item) in plan.items {
            if self.row(&key)?.is_none_or(|row| row.item != item) {
                put(&mut self.rows, &key, &Row { item, sum: None })?;
                self.withdrawn.remove(&*key)?;
                self.mark(&key)?;
            }
        }
        for page in plan.pages {
            self.tops_of.insert((page.0, &*name), ())?;
        }
        for page in plan.refused {
            self.taken_down.insert(page.0, ())?;
        }
        put(&mut self.tops, &name, &top).and(self.mark(&name))
    }

    pub fn row(&self, key: &str) -> Result<Option<Row>> {
        get(&self.rows, key)
    }

    /// Those of the rows at and under `root`.
    pub fn keys_from(&self, root: &str) -> Result<Vec<String>> {
        // A zero is the character after the slash.
        let (first, end) = (format!("{root}/"), format!("{root}0"));
        let rows = self.rows.range(root..=root)?.chain(self.rows.range(&*first..&*end)?);
        rows.map(|pair| Ok(pair?.0.value().to_owned())).collect()
    }

    /// Makes `key` pending.
    pub fn mark(&mut self, key: &str) -> Result<()> {
        self.pending.insert(key, ())?;
        self.set(STALE_LISTS)
    }

    /// Makes the folders pending that are the way to a pending key, or are in a top that is to be swept. Gives those
    /// tops. One without a whole plan has to wait.
    pub fn mark_folders(&mut self) -> Result<BTreeSet<String>> {
        let mut tops = self.tops()?;
        tops.retain(|(_, top)| top.planned == Planned::Done && !top.is_swept);
        let mut folders = BTreeSet::new();
        for (name, _) in &tops {
            for key in self.keys_from(name)? {
                if self.row(&key)?.is_some_and(|row| !matches!(row.item, Item::File(_))) {
                    folders.insert(key);
                }
            }
        }
        folders.extend(keys(&self.pending)?.iter().flat_map(|key| above(key).map(str::to_owned)));
        folders.iter().try_for_each(|folder| self.mark(folder))?;
        Ok(tops.into_iter().map(|(name, _)| name).collect())
    }

    pub fn is_settled(&self) -> Result<bool> {
        Ok(self.pending.is_empty()?)
    }

    fn is_pending(&self, key: &str) -> Result<bool> {
        Ok(self.pending.get(key)?.is_some())
    }

    /// Each with what belongs there. A folder comes before what is in it.
    pub fn pending(&self) -> Result<Vec<(String, Option<Item>)>> {
        let with_item = |key: String| self.row(&key).map(|row| (key, row.map(|row| row.item)));
        keys(&self.pending)?.into_iter().map(with_item).collect()
    }

    /// Makes every key pending, and has every top swept.
    pub fn doubt_all(&mut self) -> Result<()> {
        for pair in self.rows.iter()? {
            self.pending.insert(pair?.0.value(), ())?;
        }
        for (name, top) in self.tops()? {
            let is_planned = top.planned == Planned::Done;
            put(&mut self.tops, &name, &Top { is_swept: false, ..top })?;
            // A top that has no plan yet may have the files of a deleted index.
            if is_planned {
                self.mark(&name)?;
            }
        }
        Ok(())
    }

    pub fn note_swept(&mut self) -> Result<()> {
        for (name, top) in self.tops()? {
            if top.planned == Planned::Done && !top.is_swept {
                put(&mut self.tops, &name, &Top { is_swept: true, ..top })?;
            }
        }
        Ok(())
    }

    /// Marks all that depends on a chunk which has been taken down or given back.
    pub fn follow_takedowns(&mut self, now: &BTreeSet<Address>) -> Result<()> {
        let before = self.taken_down.iter()?.map(|pair| Ok(Address(pair?.0.value())));
        let before = before.collect::<Result<BTreeSet<_>>>()?;
        for chunk in before.symmetric_difference(now) {
            if self.taken_down.remove(chunk.0)?.is_none() {
                self.taken_down.insert(chunk.0, ())?;
            }
            take(&mut self.files_of, chunk.0)?.iter().try_for_each(|key| self.mark(key))?;
            for name in take(&mut self.tops_of, chunk.0)? {
                if let Some(top) = self.top(&name)? {
                    put(&mut self.tops, &name, &Top { planned: Planned::Not, ..top })?;
                }
            }
        }
        Ok(())
    }

    /// Notes that the disk is right at `key`. Says whether it has not been known to be withdrawn, and is.
    pub fn settle(&mut self, key: &str, is_withdrawn: bool) -> Result<bool> {
        self.pending.remove(key)?;
        self.set(STALE_LISTS)?;
        Ok(match is_withdrawn {
            true => self.withdrawn.insert(key, ())?.is_none(),
            false => self.withdrawn.remove(key).map(|_| false)?,
        })
    }

    pub fn settle_file(&mut self, key: &str, Hashed { link, sum, chunks }: Hashed) -> Result<()> {
        for chunk in chunks {
            self.files_of.insert((chunk.0, key), ())?;
        }
        self.twins.insert(content(&link).0, key)?;
        put(&mut self.rows, key, &Row { item: Item::File(link), sum: Some(sum) })?;
        self.settle(key, false).map(drop)
    }

    /// The same for a file that is left out because of `chunk`. That may have been taken down since the run began.
    pub fn settle_withdrawn(&mut self, key: &str, chunk: Address) -> Result<bool> {
        self.files_of.insert((chunk.0, key), ())?;
        self.taken_down.insert(chunk.0, ())?;
        if let Some(row) = self.row(key)? {
            put(&mut self.rows, key, &Row { sum: None, ..row })?;
        }
        self.settle(key, true)
    }

    /// A key that holds these bytes.
    pub fn twin(&self, link: &FileLink) -> Result<Option<String>> {
        let Some(key) = self.twins.get(content(link).0)? else { return Ok(None) };
        let key = key.value();
        let has_it =
            |row: Row| row.sum.is_some() && matches!(&row.item, Item::File(it) if it == link);
        Ok((self.row(key)?.is_some_and(has_it) && !self.is_pending(key)?).then(|| key.to_owned()))
    }

    pub fn withdrawn(&self) -> Result<Vec<String>> {
        keys(&self.withdrawn)
    }

    pub fn count_withdrawn(&self) -> Result<u64> {
        Ok(self.withdrawn.len()?)
    }

    /// Gives `each` the files that are on the disk, with their SHA-256.
    pub fn sums(&self, mut each: impl FnMut(&str, [u8; 32]) -> io::Result<()>) -> Result<()> {
        let pending = BTreeSet::from_iter(keys(&self.pending)?);
        for pair in self.rows.iter()? {
            let (key, row) = pair?;
            if let Some(sum) =
                decode::<Row>(row.value())?.sum.filter(|_| !pending.contains(key.value()))
            {
                each(key.value(), sum)?;
            }
        }
        Ok(())
    }

    pub fn shelved(&self) -> Result<Vec<(String, Shelved)>> {
        all(&self.shelved)
    }

    pub fn note_shelved(&mut self, slot: &str, shelved: &Shelved) -> Result<()> {
        put(&mut self.shelved, slot, shelved)
    }

    pub fn forget_shelved(&mut self, slot: &str) -> Result<()> {
        Ok(self.shelved.remove(slot).map(drop)?)
    }
}

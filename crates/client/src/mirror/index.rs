//! What a mirror remembers between runs. Everything here blocks.
//!
//! It has a *row* for each key that should hold something. The disk is right at every key that is not pending.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use redb::{Database, ReadableTable, ReadableTableMetadata, Table, TableDefinition};
use sectionstore_protocol::{Address, Hash, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::checked::Checked;
use super::disk::{Hashed, modified};
use super::layout::{Gaps, Stock};
use super::lists::SUMS;
use super::plan::{Item, Plan, Planned, Top};
use super::versions::Versions;
use super::{above, refusal};
use crate::{Error, FileLink};

const CACHE_BYTES: usize = 256 << 20;
/// Set until the lists say what the index says.
const STALE_LISTS: &str = "stale lists";
/// Set until a new index has learnt what the mirror had before it.
const NEW: &str = "new";
/// An earlier release's index lacks this. It may count a chunk as taken down, and yet have a file with that chunk.
const FOLLOWED: &str = "takedowns followed";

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
    /// Only an earlier release has stored one.
    link: Option<FileLink>,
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
    gaps: Map<'t>,
    tops: Map<'t>,
    rows: Map<'t>,
    /// When each file was last modified, as the disk said when it was hashed or placed.
    times: Table<'t, &'static str, u128>,
    pending: Set<'t>,
    withdrawn: Set<'t>,
    /// By their paths on the shelf.
    shelved: Map<'t>,
    /// The slots that have been named as withdrawn, or are about to be, each with the chunk that is taken down.
    withdrawn_slots: Table<'t, &'static str, [u8; 32]>,
    /// The chunks that were taken down when the rows and tops were last judged.
    taken_down: Table<'t, [u8; 32], ()>,
    /// Those that a run has found taken down since. Only some of what depends on them has been judged.
    refused: Table<'t, [u8; 32], ()>,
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
            sectionstore_os::durable::remove(&draft).map_err(Error::at(&draft))?;
            open(&draft)?.change(|tables| tables.set(NEW))?;
            // The new index learns from it what a deleted one knew.
            match fs::rename(notes.with_file_name(SUMS), notes.join(SUMS)) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
                moved => moved.map_err(Error::at(notes))?,
            }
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

fn chunks(table: &Table<[u8; 32], ()>) -> Result<BTreeSet<Address>> {
    table.iter()?.map(|pair| Ok(Address(pair?.0.value()))).collect()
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
            gaps: transaction.open_table(TableDefinition::new("gaps"))?,
            times: transaction.open_table(TableDefinition::new("times"))?,
            refused: transaction.open_table(TableDefinition::new("refused"))?,
            withdrawn_slots: transaction.open_table(TableDefinition::new("withdrawn slots"))?,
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

    pub fn is_new(&self) -> Result<bool> {
        Ok(self.flags.get(NEW)?.is_some())
    }

    pub fn note_restored(&mut self) -> Result<()> {
        Ok(self.flags.remove(NEW).map(drop)?)
    }

    pub fn all_versions(&self) -> Result<Vec<(String, Versions)>> {
        all(&self.versions)
    }

    pub fn all_gaps(&self) -> Result<Vec<(String, Gaps)>> {
        all(&self.gaps)
    }

    /// A link has no `versions`.
    pub fn set_versions(
        &mut self,
        name: &str,
        versions: Option<&Versions>,
        gaps: &Gaps,
    ) -> Result<()> {
        versions.map_or(Ok(()), |it| put(&mut self.versions, name, it))?;
        put(&mut self.gaps, name, gaps).and(self.set(STALE_LISTS))
    }

    pub fn tops(&self) -> Result<Vec<(String, Top)>> {
        let current = |(name, top): (String, Top)| match top.planned {
            Planned::For(link) => (name, Top { link, later: None, planned: Planned::Done, ..top }),
            _ => (name, top),
        };
        Ok(all(&self.tops)?.into_iter().map(current).collect())
    }

    pub fn set_top(&mut self, name: &str, top: &Top) -> Result<()> {
        put(&mut self.tops, name, top)
    }

    /// That of each name, and each mirrored link.
    pub fn stocks(&self) -> Result<BTreeMap<String, Stock>> {
        let mut stocks = BTreeMap::<_, Stock>::new();
        for (name, versions) in self.all_versions()? {
            stocks.entry(name).or_default().versions = Some(versions);
        }
        for (name, gaps) in self.all_gaps()? {
            stocks.entry(name).or_default().gaps = gaps;
        }
        for (key, top) in self.tops()? {
            let stock = stocks.entry(key.split('@').next().unwrap_or(&key).into()).or_default();
            let (first, end) = (format!("{key}/"), format!("{key}0"));
            if top.planned == Planned::Done || self.rows.range(&*first..&*end)?.next().is_some() {
                stock.held.extend(top.source().cloned());
            }
            stock.tops.insert(key, top);
        }
        Ok(stocks)
    }

    /// Makes the rows what the plan of the top `name` says. With no `top`, that is gone.
    pub fn adopt(&mut self, name: &str, top: Option<Top>, plan: Plan) -> Result<()> {
        for root in &plan.replaced {
            for key in self.keys_from(root)?.iter().filter(|key| !plan.items.contains_key(*key)) {
                self.rows.remove(&**key)?;
                self.times.remove(&**key)?;
                self.withdrawn.remove(&**key)?;
                self.mark(key)?;
            }
        }
        for (key, item) in plan.items {
            if self.row(&key)?.is_none_or(|row| row.item != item) {
                self.set_item(&key, item)?;
            }
        }
        for page in plan.pages {
            self.tops_of.insert((page.0, name), ())?;
        }
        plan.refused.into_iter().try_for_each(|page| self.note_refused(page))?;
        match top {
            Some(top) => self.set_top(name, &top)?,
            None => drop(self.tops.remove(name)?),
        }
        self.mark(name)
    }

    pub fn set_item(&mut self, key: &str, item: Item) -> Result<()> {
        put(&mut self.rows, key, &Row { item, sum: None })?;
        self.withdrawn.remove(key)?;
        self.mark(key)
    }

    /// In the order of their keys.
    pub fn items(&self) -> Result<Vec<(String, Item)>> {
        Ok(all::<Row>(&self.rows)?.into_iter().map(|(key, row)| (key, row.item)).collect())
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
    /// tops.
    pub fn mark_folders(&mut self) -> Result<BTreeSet<String>> {
        let mut tops = self.tops()?;
        tops.retain(|(_, top)| !top.is_swept);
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
            self.set_top(&name, &Top { is_swept: false, ..top })?;
            self.mark(&name)?;
        }
        Ok(())
    }

    pub fn note_swept(&mut self) -> Result<()> {
        for (name, top) in self.tops()? {
            if !top.is_swept {
                put(&mut self.tops, &name, &Top { is_swept: true, ..top })?;
            }
        }
        Ok(())
    }

    /// Marks the keys at which `look` finds something else than a run has left. It gives what is at a key.
    pub fn doubt_changed(&mut self, look: impl Fn(&str) -> Option<fs::Metadata>) -> Result<()> {
        let mut changed = Vec::new();
        for pair in self.rows.iter()? {
            let (key, row) = pair?;
            let (key, row) = (key.value(), decode::<Row>(row.value())?);
            let is_same = match (row.item, row.sum) {
                _ if self.pending.get(key)?.is_some() => true,
                (Item::File(_), None) => true,
                (Item::Folder | Item::ClosedFolder, _) => look(key).is_some_and(|it| it.is_dir()),
                (Item::File(link), Some(_)) => {
                    let file = look(key).filter(|it| it.is_file() && it.len() == link.bytes);
                    let noted = self.times.get(key)?.map(|it| it.value());
                    match (file.as_ref().map(modified), noted) {
                        // An earlier release has noted none.
                        (Some(time), None) => self.times.insert(key, time).map(|_| true)?,
                        (time, noted) => time.is_some() && time == noted,
                    }
                }
            };
            changed.extend((!is_same).then(|| key.to_owned()));
        }
        changed.iter().try_for_each(|key| self.mark(key))
    }

    /// The chunks that runs have found taken down since the takedowns were last followed.
    pub fn refused(&self) -> Result<BTreeSet<Address>> {
        chunks(&self.refused)
    }

    fn note_refused(&mut self, chunk: Address) -> Result<()> {
        if self.taken_down.get(chunk.0)?.is_none() {
            self.refused.insert(chunk.0, ())?;
        }
        Ok(())
    }

    /// Marks all that depends on a chunk which has been taken down or given back.
    pub fn follow_takedowns(&mut self, now: &BTreeSet<Address>) -> Result<()> {
        let (before, mut changed) = (chunks(&self.taken_down)?, self.refused()?);
        changed.extend(before.symmetric_difference(now));
        if self.flags.get(FOLLOWED)?.is_none() {
            changed.extend(now);
        }
        if changed.is_empty() {
            return self.set(FOLLOWED);
        }
        let mut tops = BTreeSet::new();
        for chunk in changed {
            self.refused.remove(chunk.0)?;
            match now.contains(&chunk) {
                true => self.taken_down.insert(chunk.0, ()).map(drop)?,
                false => self.taken_down.remove(chunk.0).map(drop)?,
            }
            take(&mut self.files_of, chunk.0)?.iter().try_for_each(|key| self.mark(key))?;
            tops.extend(take(&mut self.tops_of, chunk.0)?);
        }
        for (name, top) in self.tops()? {
            if tops.contains(&name) && top.planned == Planned::Done {
                self.set_top(&name, &Top { planned: Planned::Partly, ..top })?;
            }
        }
        self.withdrawn_slots.retain(|_, chunk| now.contains(&Address(chunk)))?;
        self.set(FOLLOWED)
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

    pub fn settle_file(&mut self, key: &str, file: Hashed) -> Result<()> {
        let Hashed { link, sum, chunks, modified } = file;
        self.times.insert(key, modified)?;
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
        self.note_refused(chunk)?;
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
        let versions = self.all_gaps()?.into_iter().flat_map(|(_, it)| it.absent.into_values());
        Ok(self.withdrawn.len()? + versions.filter(|is_withdrawn| *is_withdrawn).count() as u64)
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

    /// With the `chunk` of it that is taken down, if any.
    pub fn note_shelved(&mut self, slot: &str, key: &str, chunk: Option<Address>) -> Result<()> {
        match chunk {
            Some(chunk) => self.withdrawn_slots.insert(slot, chunk.0).map(drop)?,
            None => self.withdrawn_slots.remove(slot).map(drop)?,
        }
        let shelved = Shelved { key: key.into(), link: None, is_taken_down: chunk.is_some() };
        put(&mut self.shelved, slot, &shelved)
    }

    /// The slots that a run has named as withdrawn, for a takedown that has stood since.
    pub fn named_as_withdrawn(&self) -> Result<BTreeSet<String>> {
        let slots = self.withdrawn_slots.iter()?.map(|pair| Ok(pair?.0.value().to_owned()));
        let mut slots = slots.collect::<Result<BTreeSet<_>>>()?;
        self.shelved()?.iter().for_each(|(slot, _)| _ = slots.remove(slot));
        Ok(slots)
    }

    pub fn forget_shelved(&mut self, slot: &str) -> Result<()> {
        Ok(self.shelved.remove(slot).map(drop)?)
    }
}

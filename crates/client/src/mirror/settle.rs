//! Making the disk right at the pending keys.
//!
//! First all that is wrong there goes: straight to another top that lacks it at the same path, or else to the shelf.
//! Then the folders are made. Each file that is lacking returns from the shelf if it had the same path, or is a link to
//! or a copy of one with the same bytes, or comes from the network. Nothing is ever written over.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::FileType;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_os::folder_of;
use sectionstore_protocol::Address;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::disk::{Hashed, list, start_of_slots, sync};
use super::plan::Item;
use super::{Event, Folder, Run, above, lists, parent, refusal, within_top};
use crate::error::blocking;
use crate::get::{Get, is_disk_full};
use crate::reader::WALK_WIDTH;
use crate::{Error, FileLink, Link};

/// A spinning disk would only seek with more.
pub(super) const HASHED_AT_ONCE: usize = 4;
/// Files share the syncs of their folders and of the index: so many, or as many as come in this time.
const BATCH: (usize, Duration) = (8192, Duration::from_secs(1));

/// By their keys.
pub(super) type Files = Vec<(String, FileLink)>;

/// Something other than a folder that lies at or under a pending key.
struct Found {
    path: PathBuf,
    is_file: bool,
    /// Its key and what belongs there, if that is a file.
    wanted: Option<(String, FileLink)>,
}

/// What the disk has at the pending keys.
#[derive(Default)]
struct Survey {
    found: Vec<Found>,
    /// The folders that are to go, each before those in it.
    doomed: Vec<PathBuf>,
    /// The keys of the folders that are there already.
    folders: HashSet<String>,
}

/// The pending keys whose folders exist, by their paths within their tops and their bytes.
type Places = HashMap<(String, FileLink), Vec<String>>;

/// One thing to do or to note.
pub(super) enum Step {
    /// The file at this key is right.
    Keep(String, Hashed),
    Place(PathBuf, String, Hashed),
    /// This goes to the first of these keys that is free, or else to the shelf.
    Move(PathBuf, Vec<String>, Hashed),
    /// With its bytes if it is a file that can be read, and the chunk of it that is taken down.
    Shelve(PathBuf, Option<FileLink>, Option<Address>),
    /// This key stays empty, as that chunk is taken down.
    Close(String, Address),
    Miss(String, Error),
}

impl Run<'_> {
    /// Takes away the files that are taken down, and nothing else. It needs neither the network nor much room.
    pub(super) async fn withdraw(&self) -> Result<(), Error> {
        let Some(Survey { found, .. }) = self.on_disk(survey).await? else { return Ok(()) };
        let judge = |found| async {
            // A file that cannot be read must not hold the others up. The run fails at it later.
            let mut steps = self.judge(found, &Places::new()).await.unwrap_or_default();
            steps.retain(|step| !matches!(step, Step::Shelve(_, _, None)));
            Ok(steps)
        };
        self.in_batches(found, HASHED_AT_ONCE, judge).await
    }

    /// Takes away all that is wrong, and makes the folders. Gives the files that are lacking then.
    pub(super) async fn clear(&self) -> Result<Files, Error> {
        let Some(Survey { found, doomed, folders }) = self.on_disk(survey).await? else {
            return Ok(Vec::new());
        };
        let (places, folders) = match found.is_empty() {
            true => (Places::new(), folders),
            false => {
                let paths = found.iter().map(|it| &it.path).chain(&doomed);
                let taken = paths.map(|it| self.folder.disk.key_of(it).to_lowercase()).collect();
                self.on_disk(move |it| it.make_places(folders, &taken)).await?
            }
        };
        self.in_batches(found, HASHED_AT_ONCE, |found| self.judge(found, &places)).await?;
        let (events, files) = self.on_disk(move |it| it.settle_folders(&doomed, &folders)).await?;
        self.report(events).map(|()| files)
    }

    pub(super) async fn fill(&self, files: Files) -> Result<(), Error> {
        let files = self.still_pending(files).await?;
        if files.is_empty() {
            return Ok(());
        }
        let (claimed, shelved, files) = self.on_disk(|it| it.search_shelf(files)).await?;
        self.in_batches(claimed, HASHED_AT_ONCE, |it| self.take_back(it)).await?;

        let (files, mut seen) = (self.still_pending(files).await?, HashSet::new());
        let (firsts, twins) =
            files.iter().cloned().partition(|(_, link)| seen.insert(link.clone()));
        drop(seen);
        self.fetch(firsts, &shelved).await?;
        self.fetch(twins, &shelved).await?;
        self.still_pending(files).await.map(drop)
    }

    /// Also frees the room of what was incoming for others.
    async fn still_pending(&self, mut files: Files) -> Result<Files, Error> {
        self.on_disk(move |Folder { index, disk, .. }| {
            let pending = index.look(|tables| tables.pending())?;
            let pending = HashSet::<_>::from_iter(pending.into_iter().map(|(key, _)| key));
            files.retain(|(key, _)| pending.contains(key));
            disk.tidy_incoming(&files).map(|()| files)
        })
        .await
    }

    pub(super) async fn hash(&self, path: &Path) -> Result<Option<Hashed>, Error> {
        let (path, shape, uncached) = (path.to_owned(), self.reader.shape(), self.options.verify);
        blocking(move || Hashed::of(&path, shape, uncached)).await
    }

    async fn judge(&self, found: Found, places: &Places) -> Result<Vec<Step>, Error> {
        let Found { path, is_file, wanted } = found;
        let Some(file) = (if is_file { self.hash(&path).await? } else { None }) else {
            return Ok(vec![Step::Shelve(path, None, None)]);
        };
        let own_key = wanted.filter(|(_, it)| *it == file.link).map(|(key, _)| key);
        Ok(match (own_key, file.among(&self.taken_down)) {
            (Some(key), None) => vec![Step::Keep(key, file)],
            (key, Some(chunk)) => {
                let close = key.map(|key| Step::Close(key, chunk));
                [Step::Shelve(path, Some(file.link), Some(chunk))]
                    .into_iter()
                    .chain(close)
                    .collect()
            }
            (None, None) => {
                let own =
                    (within_top(&self.folder.disk.key_of(&path)).to_owned(), file.link.clone());
                vec![match places.get(&own) {
                    Some(keys) => Step::Move(path, keys.clone(), file),
                    None => Step::Shelve(path, Some(file.link), None),
                }]
            }
        })
    }

    async fn take_back(
        &self,
        (path, key, link): (PathBuf, String, FileLink),
    ) -> Result<Vec<Step>, Error> {
        let file = self.hash(&path).await?.filter(|file| file.link == link);
        // If it cannot have its name, the fetch says so.
        let file = file.filter(|_| self.folder.disk.ensure_free(&key).is_ok());
        Ok(Vec::from_iter(file.map(|file| self.arrival(path, key, file))))
    }

    fn arrival(&self, from: PathBuf, key: String, file: Hashed) -> Step {
        match file.among(&self.taken_down) {
            Some(chunk) => Step::Close(key, chunk),
            None => Step::Place(from, key, file),
        }
    }

    /// The `shelved` files lend their bytes if no key has them.
    async fn fetch(&self, files: Files, shelved: &HashMap<String, PathBuf>) -> Result<(), Error> {
        if files.is_empty() {
            return Ok(());
        }
        let with_twins = self.look(|tables| {
            files.into_iter().map(|(key, link)| Ok((tables.twin(&link)?, key, link))).collect()
        });
        let files: Vec<(Option<String>, String, FileLink)> = with_twins.await?;
        let files = Vec::from_iter(files.into_iter().map(|(twin, key, link)| {
            let twin = twin.map(|twin| self.folder.disk.path(&twin));
            (twin.or_else(|| shelved.get(&start_of_slots(&link)).cloned()), key, link)
        }));
        let new = files.iter().filter(|(twin, ..)| twin.is_none());
        let bytes = new.fold(0, |sum: u64, (.., link)| sum.saturating_add(link.bytes));
        let (root, folder) =
            (Link::File(FileLink { bytes: 0, top: Vec::new() }), self.folder.disk.notes());
        let progress = |progress| (self.tell)(Event::Advanced(progress));
        let get = Get::new(&self.reader, (&root, &folder), bytes, &progress);
        let fetch = async |(twin, key, link): (Option<PathBuf>, String, FileLink)| {
            let path = self.folder.disk.incoming(&key, &link);
            let fetched = async {
                let verified = async || Ok(self.hash(&path).await?.filter(|it| it.link == link));
                if let Some((twin, to)) = twin.map(|twin| (twin, path.clone()))
                    && self.on_disk(move |folder| Ok(folder.disk.lend(&twin, &to))).await?
                    && let Some(file) = verified().await?
                {
                    return Ok(file);
                }
                get.file(path.clone(), link.clone()).await?;
                let file: Option<Hashed> = verified().await?;
                file.ok_or_else(|| refusal(&path, "the disk has not kept what was written"))
            };
            Ok(vec![match fetched.await {
                Ok(file) => self.arrival(path, key, file),
                Err(Error::TakenDown(chunk)) => Step::Close(key, chunk),
                Err(cause) => Step::Miss(key, cause),
            }])
        };
        self.in_batches(files, WALK_WIDTH, &fetch).await
    }

    /// Works out the steps for `width` items at once, while earlier ones are made. After a failure it begins no more.
    pub(super) async fn in_batches<T, F: Future<Output = Result<Vec<Step>, Error>>>(
        &self,
        items: Vec<T>,
        width: usize,
        decide: impl FnMut(T) -> F,
    ) -> Result<(), Error> {
        let ((sender, mut receiver), has_failed) = (mpsc::channel(BATCH.0), AtomicBool::new(false));
        let items = items.into_iter().take_while(|_| !has_failed.load(Relaxed));
        let decisions = stream::iter(items).map(decide).buffer_unordered(width);
        let deciding = decisions.fold(sender, async |sender, decision| {
            // The receiver lasts until the last sender is gone.
            sender.send(decision).await.ok();
            sender
        });
        let making = async {
            let (mut batch, mut result) = (Vec::new(), Ok(()));
            while receiver.recv_many(&mut batch, BATCH.0).await > 0 {
                let gather = async {
                    while batch.len() < BATCH.0 && receiver.recv_many(&mut batch, BATCH.0).await > 0
                    {
                    }
                };
                timeout(BATCH.1, gather).await.ok();
                let mut steps = Vec::new();
                for decision in batch.drain(..) {
                    result = result.and(decision.map(|it| steps.extend(it)));
                }
                let made = self.on_disk(|folder| folder.make(steps)).await;
                result = result.and(made.and_then(|(placed, events)| {
                    self.placed.fetch_add(placed, Relaxed);
                    self.report(events)
                }));
                has_failed.store(result.is_err(), Relaxed);
            }
            result
        };
        tokio::join!(async { drop(deciding.await) }, making).1
    }

    fn report(&self, events: Vec<Event>) -> Result<(), Error> {
        let report = |event| match event {
            Event::Missing(key, cause) => self.miss(key, cause),
            event => {
                (self.tell)(event);
                Ok(())
            }
        };
        events.into_iter().map(report).fold(Ok(()), Result::and)
    }
}

/// None if no key is pending.
fn survey(folder @ Folder { index, disk, .. }: &Folder) -> Result<Option<Survey>, Error> {
    if index.look(|tables| tables.is_settled())? {
        return Ok(None);
    }
    folder.are_lists_held.store(false, Relaxed);
    let (swept, pending) =
        folder.change(|tables| Ok((tables.mark_folders()?, tables.pending()?)))?;
    let (mut survey, mut lacking) = (Survey::default(), Vec::new());
    let mut listings = HashMap::from([(String::new(), list(&disk.path(""))?)]);
    for (key, item) in pending {
        let Some(listing) = listings.get_mut(parent(&key)) else { continue };
        let (path, name) = (disk.path(&key), key.rsplit('/').next().unwrap_or_default());
        match (listing.remove(Path::new(name).as_os_str()), item) {
            (Some(kind), Some(Item::File(link))) if kind.is_file() => {
                survey.found.push(Found { path, is_file: true, wanted: Some((key, link)) });
            }
            (Some(kind), Some(Item::Folder | Item::ClosedFolder)) if kind.is_dir() => {
                listings.insert(key.clone(), list(&path)?);
                survey.folders.insert(key);
            }
            (kind, item) => {
                kind.map_or(Ok(()), |kind| survey.clear(path, kind))?;
                lacking.extend(item.filter(|it| !matches!(it, Item::File(_))).map(|_| key));
            }
        }
    }
    listings.retain(|key, _| swept.contains(above(key).last().unwrap_or(key)));
    let strays = folder.change(|tables| {
        // What a folder held has gone with it.
        for key in lacking {
            tables.keys_from(&key)?.iter().try_for_each(|key| tables.mark(key))?;
        }
        let mut strays = Vec::new();
        for (key, listing) in listings {
            for (name, kind) in listing {
                let row = name.to_str().map(|name| tables.row(&format!("{key}/{name}")));
                if row.transpose()?.flatten().is_none() {
                    strays.push((disk.path(&key).join(name), kind));
                }
            }
        }
        Ok(strays)
    })?;
    strays.into_iter().try_for_each(|(path, kind)| survey.clear(path, kind))?;
    Ok(Some(survey))
}

impl Survey {
    /// Notes that `path` is to go, with all that is in it.
    fn clear(&mut self, path: PathBuf, kind: FileType) -> Result<(), Error> {
        let mut left = vec![(path, kind)];
        while let Some((path, kind)) = left.pop() {
            if kind.is_dir() {
                left.extend(list(&path)?.into_iter().map(|(name, kind)| (path.join(name), kind)));
                self.doomed.push(path);
            } else {
                self.found.push(Found { path, is_file: kind.is_file(), wanted: None });
            }
        }
        Ok(())
    }
}

impl Folder {
    /// Makes the pending folders that nothing is in the way of, and adds them to those that are `there`. It does not
    /// try the keys that may be `taken`, in any case, as FUSE would remember for a second that they were.
    fn make_places(
        &self,
        mut there: HashSet<String>,
        taken: &HashSet<String>,
    ) -> Result<(Places, HashSet<String>), Error> {
        let (mut places, mut touched) = (Places::new(), BTreeSet::new());
        for (key, item) in self.index.look(|tables| tables.pending())? {
            let has_folder = parent(&key).is_empty() || there.contains(parent(&key));
            match item.filter(|_| has_folder && !taken.contains(&key.to_lowercase())) {
                Some(Item::File(link)) => {
                    places.entry((within_top(&key).to_owned(), link)).or_default().push(key);
                }
                // One that cannot be made is tried again once all that is wrong has gone.
                Some(_) if !there.contains(&key) && self.disk.make_folder(&key).is_ok() => {
                    touched.insert(self.disk.path(parent(&key)));
                    there.insert(key);
                }
                _ => {}
            }
        }
        sync(touched).map(|()| (places, there))
    }

    /// Gives the files on the shelf that had the path of one of `files`, each with that key and link. Gives another
    /// that has each one's bytes too, by the start of its slot's name.
    #[expect(clippy::type_complexity)]
    fn search_shelf(
        &self,
        files: Files,
    ) -> Result<(Vec<(PathBuf, String, FileLink)>, HashMap<String, PathBuf>, Files), Error> {
        let (disk, slots) = (&self.disk, self.disk.slots()?);
        let (mut claimed, mut others, mut by_path) = (Vec::new(), HashMap::new(), HashMap::new());
        let starts = files.iter().take_while(|_| !slots.is_empty());
        let starts = Vec::from_iter(starts.map(|(_, link)| start_of_slots(link)));
        let own = files
            .iter()
            .zip(&starts)
            .map(|((key, it), _)| disk.slot_for(&disk.path(key), Some(it)));
        let own = HashMap::<_, _>::from_iter(own.zip(&files));
        for start in BTreeSet::from_iter(&starts) {
            for slot in slots.range(start.clone()..).take_while(|slot| slot.starts_with(start)) {
                let Some(path) = disk.on_shelf(slot)? else { continue };
                let had = match own.get(slot) {
                    Some((key, _)) => key.clone(),
                    None => disk.key_on_shelf(slot, &path),
                };
                let place = by_path.entry((start, within_top(&had).to_owned()));
                place.or_insert_with(BTreeMap::new).insert(had, path);
            }
        }
        // Each has the first right to its own.
        let mut unclaimed = Vec::new();
        for (file @ (key, link), start) in files.iter().zip(&starts) {
            let place = (start, within_top(key).to_owned());
            match by_path.get_mut(&place).and_then(|paths| paths.remove(key)) {
                Some(path) => claimed.push((path, key.clone(), link.clone())),
                None => unclaimed.push((file, place)),
            }
        }
        for ((key, link), place) in unclaimed {
            let found = by_path.get_mut(&place).and_then(BTreeMap::pop_first);
            claimed.extend(found.map(|(_, path)| (path, key.clone(), link.clone())));
        }
        for ((start, _), mut paths) in by_path {
            others.extend(paths.pop_first().map(|(_, path)| (start.clone(), path)));
        }
        drop(own);
        Ok((claimed, others, files))
    }

    /// Comes before each move. A full disk must not keep a withdrawn file in the mirror.
    fn hold_lists_back(&self, is_withdrawal: bool) -> Result<(), Error> {
        if self.are_lists_held.load(Relaxed) {
            return Ok(());
        }
        match lists::hold_back(self) {
            Err(cause) if is_withdrawal && is_disk_full(&cause) => Ok(()),
            held => held.map(|()| self.are_lists_held.store(true, Relaxed)),
        }
    }

    /// Removes the `doomed` folders, which are empty by now, and makes those that are not `there`. Gives the pending
    /// files that have their folders.
    fn settle_folders(
        &self,
        doomed: &[PathBuf],
        there: &HashSet<String>,
    ) -> Result<(Vec<Event>, Files), Error> {
        let (disk, mut touched) = (&self.disk, BTreeSet::new());
        doomed.iter().rev().try_for_each(|path| disk.remove_folder(path))?;
        let (mut events, mut files, mut settled, mut failed) =
            (vec![], vec![], vec![], HashSet::new());
        touched.extend(there.iter().map(|key| disk.path(key)));
        for (key, item) in self.index.look(|tables| tables.pending())? {
            match item {
                None => settled.push((key, false)),
                Some(_) if above(&key).any(|folder| failed.contains(folder)) => {}
                Some(Item::File(link)) => files.push((key, link)),
                Some(item) => {
                    touched.insert(disk.path(parent(&key)));
                    match if there.contains(&key) { Ok(()) } else { disk.make_folder(&key) } {
                        Ok(()) => settled.push((key, item == Item::ClosedFolder)),
                        Err(cause) => {
                            failed.insert(key.clone());
                            events.push(Event::Missing(key, cause));
                        }
                    }
                }
            }
        }
        touched.insert(disk.path(""));
        sync(touched)?;
        self.change(|tables| {
            for (key, is_withdrawn) in settled {
                if tables.settle(&key, is_withdrawn)? {
                    events.push(Event::Withdrawn(key));
                }
            }
            tables.note_swept()
        })?;
        Ok((events, files))
    }

    /// Gives the number of files that it has placed.
    fn make(&self, mut steps: Vec<Step>) -> Result<(u64, Vec<Event>), Error> {
        let (disk, mut touched, mut placed) = (&self.disk, BTreeSet::new(), 0);
        if steps.iter().any(|it| matches!(it, Step::Place(..) | Step::Move(..) | Step::Shelve(..)))
        {
            let is_withdrawal = |it: &Step| matches!(it, Step::Shelve(_, _, Some(_)));
            self.hold_lists_back(steps.iter().any(is_withdrawal))?;
        }
        let mut moved = |step| match step {
            Step::Move(from, keys, mut file) => {
                // If no key takes it, the shelf does.
                match keys.into_iter().find(|key| disk.place(&from, key, &mut file).is_ok()) {
                    Some(key) => {
                        touched.extend([folder_of(&from).to_owned(), disk.path(parent(&key))]);
                        placed += 1;
                        Step::Keep(key, file)
                    }
                    None => Step::Shelve(from, Some(file.link), None),
                }
            }
            step => step,
        };
        steps = steps.into_iter().map(&mut moved).collect();
        let shelved = Vec::from_iter(steps.iter().filter_map(|step| match step {
            Step::Shelve(path, link, chunk) => {
                Some((disk.slot_for(path, link.as_ref()), path, *chunk))
            }
            _ => None,
        }));
        if !shelved.is_empty() {
            self.change(|tables| {
                let mut all = shelved.iter();
                all.try_for_each(|(slot, path, it)| {
                    tables.note_shelved(slot, &disk.key_of(path), *it)
                })
            })?;
        }
        // All are tried, as one that cannot be moved must not keep a withdrawn one in the mirror.
        let shelve = |(slot, path, _): (String, &PathBuf, _)| {
            let to = disk.shelve(path, &slot)?;
            let made = to.ancestors().skip(1).take_while(|it| it.starts_with(&disk.shelf));
            touched.extend(made.chain([folder_of(path)]).map(Path::to_owned));
            Ok::<_, Error>(())
        };
        Vec::from_iter(shelved.into_iter().map(shelve)).into_iter().collect::<Result<(), _>>()?;
        for step in &mut steps {
            if let Step::Place(from, key, file) = step {
                touched.insert(disk.path(parent(key)));
                match disk.place(from, key, file) {
                    Ok(()) => placed += 1,
                    Err(cause) => *step = Step::Miss(key.clone(), cause),
                }
            }
        }
        sync(touched)?;
        let mut events = Vec::new();
        self.change(|tables| {
            for step in steps {
                match step {
                    Step::Keep(key, file) | Step::Place(_, key, file) => {
                        tables.settle_file(&key, file)?
                    }
                    Step::Close(key, chunk) => {
                        events.extend(
                            tables.settle_withdrawn(&key, chunk)?.then_some(Event::Withdrawn(key)),
                        );
                    }
                    Step::Miss(key, cause) => events.push(Event::Missing(key, cause)),
                    Step::Move(..) | Step::Shelve(..) => {}
                }
            }
            Ok(())
        })?;
        Ok((placed, events))
    }
}

//! Making the disk right at the pending keys.
//!
//! First all that is wrong there goes to the shelf. Then the folders are made, and each file comes from the shelf, from
//! another key that has the same bytes, or from the network, in this order. Nothing is ever written over.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::FileType;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_os::folder_of;
use sectionstore_protocol::Address;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::disk::{Hashed, list, sync};
use super::index::Shelved;
use super::plan::Item;
use super::{Event, Folder, Run, above, parent, refusal};
use crate::error::blocking;
use crate::get::Get;
use crate::reader::WALK_WIDTH;
use crate::{Error, FileLink, Link};

/// A spinning disk would only seek with more.
const HASHED_AT_ONCE: usize = 4;
/// Files share the syncs of their folders and of the index: so many, or as many as come in this time.
const BATCH: (usize, Duration) = (8192, Duration::from_secs(1));

/// By their keys.
type Files = Vec<(String, FileLink)>;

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

/// One thing to do or to note.
enum Step {
    /// The file at this key is right.
    Keep(String, Hashed),
    Place(PathBuf, String, Hashed),
    Shelve(PathBuf, Shelved),
    /// This key stays empty, as that chunk is taken down.
    Close(String, Address),
    Miss(String, Error),
}

impl Run<'_> {
    /// Takes away all that is wrong, and makes the folders. Gives the files that are lacking then.
    pub(super) async fn clear(&self) -> Result<Files, Error> {
        let Some(Survey { found, doomed, folders }) = self.on_disk(survey).await? else {
            return Ok(Vec::new());
        };
        self.in_batches(found, HASHED_AT_ONCE, |found| self.judge(found)).await?;
        let (events, files) = self.on_disk(move |it| it.settle_folders(&doomed, &folders)).await?;
        self.report(events).map(|()| files)
    }

    pub(super) async fn fill(&self, files: Files) -> Result<(), Error> {
        if files.is_empty() {
            return self.still_pending(files).await.map(drop);
        }
        let claim = move |Folder { disk, .. }: &Folder| {
            let (mut slots, mut claimed) = (disk.slots()?, Vec::new());
            for (key, link) in &files {
                let path = slots.claim(link, |slot| disk.on_shelf(&slot));
                claimed.extend(path.map(|path| (path, key.clone(), link.clone())));
            }
            Ok((claimed, files))
        };
        let (claimed, files) = self.on_disk(claim).await?;
        self.in_batches(claimed, HASHED_AT_ONCE, |it| self.take_back(it)).await?;

        let files = self.still_pending(files).await?;
        self.fetch(files.clone()).await?;
        self.still_pending(files).await.map(drop)
    }

    /// Also frees the room of what was incoming for others.
    async fn still_pending(&self, mut files: Files) -> Result<Files, Error> {
        self.on_disk(move |Folder { index, disk }| {
            let pending = index.look(|tables| tables.pending())?;
            let pending = HashSet::<_>::from_iter(pending.into_iter().map(|(key, _)| key));
            files.retain(|(key, _)| pending.contains(key));
            disk.tidy_incoming(&files).map(|()| files)
        })
        .await
    }

    async fn hash(&self, path: &Path) -> Result<Option<Hashed>, Error> {
        let (path, shape, uncached) = (path.to_owned(), self.reader.shape(), self.options.verify);
        blocking(move || Hashed::of(&path, shape, uncached)).await
    }

    async fn judge(&self, Found { path, is_file, wanted }: Found) -> Result<Vec<Step>, Error> {
        let file = if is_file { self.hash(&path).await? } else { None };
        let chunk = file.as_ref().and_then(|file| file.among(&self.taken_down));
        let link = file.as_ref().map(|file| file.link.clone());
        let own_key = wanted.filter(|(_, it)| Some(it) == link.as_ref()).map(|(key, _)| key);
        let shelved =
            Shelved { key: self.folder.disk.key_of(&path), link, is_taken_down: chunk.is_some() };
        Ok(match (own_key, file, chunk) {
            (Some(key), Some(file), None) => vec![Step::Keep(key, file)],
            (Some(key), _, Some(chunk)) => {
                vec![Step::Shelve(path, shelved), Step::Close(key, chunk)]
            }
            _ => vec![Step::Shelve(path, shelved)],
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

    async fn fetch(&self, files: Files) -> Result<(), Error> {
        let with_twins = self.look(|tables| {
            files.into_iter().map(|(key, link)| Ok((tables.twin(&link)?, key, link))).collect()
        });
        let files: Vec<(Option<String>, String, FileLink)> = with_twins.await?;
        let new = files.iter().filter(|(twin, ..)| twin.is_none());
        let bytes = new.fold(0, |sum: u64, (.., link)| sum.saturating_add(link.bytes));
        let (root, folder) =
            (Link::File(FileLink { bytes: 0, top: Vec::new() }), self.folder.disk.notes());
        let progress = |progress| (self.tell)(Event::Advanced(progress));
        let get = Get::new(&self.reader, (&root, &folder), bytes, &progress);
        let fetch = async |(twin, key, link): (Option<String>, String, FileLink)| {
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
    async fn in_batches<T, F: Future<Output = Result<Vec<Step>, Error>>>(
        &self,
        items: Vec<T>,
        width: usize,
        decide: impl FnMut(T) -> F,
    ) -> Result<(), Error> {
        let ((sender, mut receiver), has_failed) = (mpsc::channel(BATCH.0), AtomicBool::new(false));
        let items = items.into_iter().take_while(|_| !has_failed.load(Relaxed));
        let decisions = stream::iter(items).map(decide).buffer_unordered(width);
        let deciding = decisions.fold(sender, async |sender, decision| {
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

    /// Names what has gone to the shelf and is still there. Until a run `is_whole`, a file may yet get a place,
    /// and is named again.
    pub(super) async fn name_shelved(&self, is_whole: bool) -> Result<(), Error> {
        let mut named = Vec::new();
        for (slot, Shelved { key, is_taken_down, .. }) in self.look(|it| it.shelved()).await? {
            match self.folder.disk.on_shelf(&slot) {
                None => {}
                Some(path) if is_taken_down => (self.tell)(Event::Shelved(key, path)),
                Some(path) => {
                    (self.tell)(Event::SetAside(key, path));
                    if !is_whole {
                        continue;
                    }
                }
            }
            named.push(slot);
        }
        if named.is_empty() {
            return Ok(());
        }
        self.change(move |tables| named.iter().try_for_each(|it| tables.forget_shelved(it))).await
    }

    /// It goes by each file's own bytes, and by no note of why it has come to the shelf.
    pub(super) async fn erase_withdrawn(&self) -> Result<(), Error> {
        for slot in self.on_disk(|folder| folder.disk.slots()).await?.all() {
            let Some(path) = self.folder.disk.on_shelf(&slot) else { continue };
            let is_file = path.symlink_metadata().is_ok_and(|it| it.is_file());
            let file = if is_file { self.hash(&path).await? } else { None };
            if file.is_some_and(|it| it.chunks.is_empty() || it.among(&self.taken_down).is_some()) {
                let doomed = path.clone();
                self.on_disk(move |folder| folder.disk.erase(&doomed)).await?;
                (self.tell)(Event::Erased(path));
            } else {
                (self.tell)(Event::NotErased(path));
            }
        }
        self.on_disk(|folder| sync([folder.disk.shelf.clone()].into())).await
    }
}

/// None if no key is pending.
fn survey(folder @ Folder { index, disk }: &Folder) -> Result<Option<Survey>, Error> {
    if index.look(|tables| tables.is_settled())? {
        return Ok(None);
    }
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
        let shelved = Vec::from_iter(steps.iter().filter_map(|step| match step {
            Step::Shelve(path, note) => Some((disk.slot_for(path, note.link.as_ref()), path, note)),
            _ => None,
        }));
        if !shelved.is_empty() {
            self.change(|it| {
                shelved.iter().try_for_each(|(slot, _, note)| it.note_shelved(slot, note))
            })?;
        }
        for (slot, path, _) in shelved {
            let to = disk.shelve(path, &slot)?;
            let made = to.ancestors().skip(1).take_while(|it| it.starts_with(&disk.shelf));
            touched.extend(made.chain([folder_of(path)]).map(Path::to_owned));
        }
        for step in &mut steps {
            if let Step::Place(from, key, _) = step {
                touched.insert(disk.path(parent(key)));
                match disk.place(from, key) {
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
                    Step::Shelve(..) => {}
                }
            }
            Ok(())
        })?;
        Ok((placed, events))
    }
}

//! What one write does to a bucket's next version.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use s3s::dto::ETagCondition;
use sectionstore_client::{Attributes, CollectionVersion, Edit, Error, Link, Reader};
use sectionstore_protocol::codec;
use unicode_normalization::UnicodeNormalization;

use super::dates::{Dates, next_second};
use super::deletions::{self, Search};
use super::object::{Key, Place, Record, now};
use super::refusal::{Answer, refuse};
use super::spool::{Folder, blocking};
use super::turns::Crowd;
use crate::content::DECODED_PAGES;
use crate::place::Location;
use crate::problem::Problem;
use crate::shared::Shared;

/// The versions that a new key is looked for in, before the other writes go on without it.
const DELETIONS_AT_A_TIME: usize = 32;
const MOST_SEARCHES: usize = 1024;

/// The searches among deleted objects that have been begun, by each write's path and start. They outlast a try at a
/// version, and a request too, as a long upload may have met more deletions than one request has time for.
pub(super) type Searches = Arc<Mutex<HashMap<(String, u64), Search>>>;

pub(super) struct Change {
    pub key: Key,
    /// What the key is to have: a file all of whose chunks are saved. None deletes it.
    pub object: Option<(Link, Record)>,
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub basis: Basis,
}

/// What a change was made from. Once that is gone, the change would undo a later one.
pub(super) enum Basis {
    None,
    /// The key's own bytes, for a change of its metadata.
    Bytes(Link),
    /// An upload, which ends with its first completion.
    Upload(Folder),
}

/// A version that is being made.
pub(super) struct Draft {
    edit: Edit,
    /// Has the edit's pages too.
    reader: Reader,
    /// Files for folders that exist, by their paths with accents composed. They go into the edit together, as
    /// each alone would have its folder's pages packed again.
    files: HashMap<String, (String, Link)>,
    attributes: Attributes,
    dates: Arc<Dates>,
    searches: Searches,
    /// By this gateway's clock.
    pub now: u64,
    base: Option<CollectionVersion>,
    /// False if a deletion is left to [`Dates`]: a name must get no attributes by one, and the time of a clock that
    /// is ahead must stay with its own key.
    is_dated: bool,
    /// The paths that it changes, each with its object and its time.
    changed: HashMap<String, (Option<(Link, Record)>, u64)>,
}

/// A change's time or its refusal. None if it has to wait for the next version.
pub(super) type Outcome = Option<Answer<u64>>;

impl Draft {
    pub fn after(reader: &Reader, base: Option<&CollectionVersion>, dates: Arc<Dates>) -> Self {
        let edit = Edit::new(reader, base.map(CollectionVersion::link));
        Self {
            reader: edit.reader().with_decoded_pages(DECODED_PAGES),
            edit,
            files: HashMap::new(),
            attributes: Attributes::of(reader, base),
            dates,
            searches: Searches::default(),
            now: now(),
            base: base.cloned(),
            is_dated: true,
            changed: HashMap::new(),
        }
    }

    pub fn resuming(self, searches: &Searches) -> Self {
        Self { searches: searches.clone(), ..self }
    }

    /// A version changes a key only once, or the earlier object would be in none. After a failure, the draft is
    /// of no use.
    pub async fn take(&mut self, change: &Change) -> Answer<Outcome> {
        let path = String::from_iter(change.key.path.nfc());
        let mut way = path.match_indices('/').map(|(at, _)| &path[..at]).chain([&*path]);
        if change.object.is_none()
            || change.key.is_folder
            || way.any(|it| self.files.contains_key(it))
        {
            self.set_files().await?;
        }
        let old = match change.judge(self).await {
            Ok(None) if change.object.is_none() => return Ok(Some(Ok(0))),
            Ok(old) => old,
            Err(refusal) => return Ok(Some(Err(refusal))),
        };
        let object = change.object.clone().map(|(link, it)| (link, Record { time: 0, ..it }));
        if let Some((earlier, time)) = self.changed.get(&change.key.path) {
            return Ok((*earlier == object).then_some(Ok(*time)));
        }
        let deleted = match change.object.as_ref().filter(|_| old.is_none()) {
            Some((_, record)) => self.latest_deleted(&change.key.path, record.time).await?,
            None => Some(0),
        };
        let Some(deleted) = deleted else { return Ok(None) };
        let time = change.apply(self, old, deleted).await?;
        self.changed.insert(change.key.path.clone(), (object, time));
        Ok(Some(Ok(time)))
    }

    /// A time that no object has passed which was deleted at `path` since a write `began`. None if that is not known yet.
    async fn latest_deleted(&self, path: &str, began: u64) -> Result<Option<u64>, Error> {
        let searches = || self.searches.lock().expect("nothing panics under this lock");
        let key = (path.to_owned(), began);
        let mut search = searches().remove(&key).unwrap_or_else(|| Search::new(began));
        search.start_among(&self.dates.dropped);
        let looked = async {
            search.start_at(&Attributes::of(&self.reader, self.base.as_ref())).await?;
            search.go_on((&self.reader, Some(&self.dates)), path, DELETIONS_AT_A_TIME).await
        };
        let latest = looked.await.map(|()| search.has_ended().then(|| search.latest()));
        if search.has_begun() {
            let mut all = searches();
            if all.len() >= MOST_SEARCHES {
                all.retain(|_, it| !it.has_ended());
            }
            // Those of writes that were given up never end.
            if let Some(any) = all.keys().next().filter(|_| all.len() >= MOST_SEARCHES).cloned() {
                all.remove(&any);
            }
            all.insert(key, search);
        }
        latest
    }

    /// Puts the files that wait into the edit. That must come before any change that could meet one of them.
    pub async fn set_files(&mut self) -> Result<(), Error> {
        self.edit.set_all(std::mem::take(&mut self.files).into_values()).await
    }

    /// Tells other gateways of a `crowd` of writes, unless that would give the name its first attributes.
    pub fn tell_of(&mut self, crowd: &Crowd) {
        if self.attributes.exist() || self.changed.values().any(|(object, _)| object.is_some()) {
            crowd.note(&mut self.attributes);
        }
    }

    /// None if nothing changes.
    pub async fn finish(mut self) -> Result<Option<Edit>, Error> {
        self.set_files().await?;
        if self.is_dated {
            self.edit.set_dating(self.base.as_ref());
        }
        self.attributes.attach_to(&mut self.edit).await?;
        Ok((!self.changed.is_empty()).then_some(self.edit))
    }

    /// An empty folder is a key without any row. It needs one to stay a key once `path` is in it. A folder
    /// that `path` makes is no key, and must not find the row of one that `rm` has removed.
    async fn prepare_folders_of(&mut self, mut path: &str) -> Result<(), Error> {
        while let Some((parent, _)) = path.rsplit_once('/') {
            path = parent;
            let Some(folder) = self.edit.get(path).await? else {
                self.attributes.set(path, &Link::Folder(self.edit.empty_folder()), None);
                continue;
            };
            if let Some(mut record) = Record::plain(&folder)
                && self.attributes.get(path, &folder).await?.is_none()
            {
                let time = self.dates.of(&self.edit.reader(), path, &folder, None).await?;
                record.time = time.unwrap_or(record.time);
                self.attributes.set(path, &folder, Some(&codec::encode(&record)));
            }
            break;
        }
        Ok(())
    }
}

impl Change {
    /// Fails if it would give a new path to what is denied or taken down. It also brings into the cache what
    /// [`Self::apply`] will read, for all of a version's changes at once.
    pub async fn admit(
        &self,
        Shared { deny, .. }: &Shared,
        reader: &Reader,
        base: Option<&CollectionVersion>,
    ) -> Answer<()> {
        let (path, attributes) = (&self.key.path, Attributes::of(reader, base));
        if let Basis::Upload(folder) = &self.basis {
            let folder = folder.clone();
            blocking(move || folder.upload()).await?;
        }
        if let Some((link, _)) = &self.object {
            deny.check_new(link, reader).await?;
            attributes.get(path, link).await?;
        }
        let Some(root) = base.map(CollectionVersion::link) else { return Ok(()) };
        // A folder that changes gets a new link, which no denial or notice has.
        let folder = Location { root: root.clone(), path: self.key.parent().to_owned() };
        match deny.admit(base, &folder, reader).await {
            Ok(_) | Err(Problem::Client(Error::NoSuchPath(_))) => {}
            Err(problem) => return Err(problem.into()),
        }
        if let Place::Taken(old) = self.key.place(reader, root).await? {
            attributes.get(path, &old).await?;
        }
        Ok(())
    }

    /// What the key has in `draft`, if the change may be made there.
    async fn judge(&self, draft: &Draft) -> Answer<Option<Link>> {
        let path = &self.key.path;
        let overtaken =
            || refuse!(ConditionalRequestConflict, "{path:?} has changed meanwhile: try again");
        let old = match self.key.place(&draft.reader, draft.edit.link()).await? {
            Place::Taken(old) => old,
            _ if matches!(self.basis, Basis::Bytes(_)) => return Err(overtaken()),
            Place::Blocked(why) if self.object.is_some() => {
                return Err(refuse!(
                    InvalidArgument,
                    "the key {path:?} cannot be a path, as {why}"
                ));
            }
            _ if self.if_match.is_some() => {
                return Err(refuse!(NoSuchKey, "there is no key {path:?} for If-Match to match"));
            }
            _ => return Ok(None),
        };
        let record = Record::read(&draft.attributes, path, &old).await?;
        let record = record.or_else(|| Record::plain(&old));
        if let Basis::Bytes(link) = &self.basis
            && (record.is_none() || *link != old && !self.key.is_folder)
        {
            return Err(overtaken());
        }
        // Another completion of the same upload has met the condition, and has made the object.
        if let Some(((_, new), made)) = self.object.as_ref().zip(record.as_ref())
            && new.upload.is_some()
            && new.upload == made.upload
        {
            let other = || refuse!(NoSuchUpload, "this upload has been completed with other parts");
            return (new.etag == made.etag).then_some(Some(old)).ok_or_else(other);
        }
        let matches =
            |it, takes_weak| record.as_ref().is_some_and(|own| own.matches(it, takes_weak));
        if !self.if_match.iter().all(|it| matches(it, false))
            || self.if_none_match.iter().any(|it| matches(it, true))
        {
            return Err(refuse!(
                PreconditionFailed,
                "{path:?} is not as the request's condition demands"
            ));
        }
        Ok(Some(old))
    }

    /// Makes the change in place of what is `old`, or was `deleted` with this time, and gives the object's time.
    async fn apply(&self, draft: &mut Draft, old: Option<Link>, deleted: u64) -> Answer<u64> {
        let Key { path, is_folder } = &self.key;
        if old.is_none() {
            draft.prepare_folders_of(path).await?;
        }
        let (Draft { edit, reader, files, attributes, dates, base, is_dated, now, .. }, mut row) =
            (draft, None);
        if let Some(old) = &old {
            row = Record::read(attributes, path, old).await?.map(|record| record.time);
            attributes.set(path, old, None);
        }
        let began = self.object.as_ref().map_or(0, |(_, record)| record.time);
        let seen = dates.seen(reader, (path, old.as_ref(), row), began).await?.0.max(deleted);
        if let Some((file, record)) = &self.object {
            let link = match &old {
                Some(folder) if *is_folder => folder.clone(),
                _ if *is_folder => Link::Folder(edit.empty_folder()),
                _ => file.clone(),
            };
            let time =
                record.time.max(if old.as_ref() == Some(&link) { seen } else { next_second(seen) });
            attributes.set(path, &link, Some(&codec::encode(&Record { time, ..record.clone() })));
            if !is_folder && edit.get(self.key.parent()).await?.is_some() {
                files.insert(path.nfc().collect(), (path.clone(), link));
            } else {
                edit.set(path, Some(link)).await?;
            }
            return Ok(time);
        }
        match base.as_ref().filter(|_| attributes.exist() && seen <= next_second(*now)) {
            Some(base) => deletions::note(attributes, base.address(), seen).await?,
            None => *is_dated = false,
        }
        // A folder goes with its last key, unless it is a key itself.
        let (mut path, mut link) = (&**path, old);
        while let Some(empty) = link.filter(|link| link.entries() == 0)
            && attributes.get(path, &empty).await?.is_none()
        {
            edit.set(path, None).await?;
            let Some((parent, _)) = path.rsplit_once('/') else { break };
            (path, link) = (parent, edit.get(parent).await?);
        }
        Ok(0)
    }
}

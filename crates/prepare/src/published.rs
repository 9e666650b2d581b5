//! What an edit does to the volumes that a collection already has.
//!
//! Only the faults that the edit adds count, so a volume that is amiss already holds up no other change. A note
//! *vouches* for a change if `put` has just held it against the files on disk, or if it comes with the edit.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Mutex;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::sheets::{Role, Sheet, Volume};
use sectionstore_client::{Difference, Error, FileLink, Link, Reader, Unread, spelling};

use crate::MADE;
use crate::names::{Kind, join, upwards};
use crate::note::{NOTE, Note};
use crate::rows::is_output;

/// Ends the comparison of crafted folders.
const MOST_DIFFERENCES: u64 = 2_000_000;
/// The note of the largest volume has some 30 MB.
const MOST_NOTE_BYTES: u64 = 64 << 20;
const FOLDERS_AT_ONCE: usize = 16;
const DECODED_PAGES: usize = 256;

/// The notes that agree with the files on disk, by their volumes' folders.
#[derive(Default)]
pub struct Checked(pub(crate) BTreeMap<String, Note>);

impl Checked {
    /// For files that go into the `folder` of a collection.
    pub fn below(self, folder: &str) -> Self {
        let place = |it: &str| spelling::canonical(&join(folder.trim_matches('/'), it)).into();
        Self(self.0.into_iter().map(|(root, note)| (place(&root), note)).collect())
    }
}

/// An edit of a collection.
pub struct Edited<'a> {
    /// The collection before it, and after it.
    pub versions: [&'a Link; 2],
    /// What has been checked of the files that it brings.
    pub checked: &'a Checked,
    /// Whether it adds its files to those that are there.
    pub adds: bool,
    /// Whether readers are refused a file.
    pub is_taken_down: &'a (dyn Fn(&FileLink) -> bool + Sync),
}

/// What an edit would leave wrong in one volume. Paths start from the volume's folder.
#[derive(Debug, PartialEq, Eq)]
pub struct Harm {
    /// The volume's folder.
    pub volume: String,
    /// The forms that would stay, each with the file of its sheet that would change or go.
    pub outdated: BTreeMap<String, String>,
    /// The files that would stay, and be in no row any more.
    pub unlisted: BTreeSet<String>,
    /// Whether its masters are kept elsewhere, so that a fetched copy cannot be prepared.
    pub lacks_masters: bool,
}

/// One volume, before and after.
struct Change<'a> {
    edit: &'a Edited<'a>,
    old: &'a Volume,
    new: Option<&'a Volume>,
    old_note: Option<&'a Note>,
    note: Option<&'a Note>,
    vouches: bool,
    /// The paths that are replaced or removed, in their canonical spellings, and whether anything is there afterwards.
    touched: HashMap<&'a str, bool>,
}

impl Edited<'_> {
    /// For each volume that the edit harms, in the order of their paths.
    pub async fn harms(&self, reader: &Reader) -> Result<Vec<Harm>, Error> {
        let reader = &reader.clone().with_decoded_pages(DECODED_PAGES);
        let touched = Mutex::new(BTreeMap::new());
        let keep = |Difference { path, old, new }| {
            let path = old.map(|_| spelling::canonical(&path).into_owned());
            let mut touched = touched.lock().expect("nothing panics under this lock");
            touched.extend(path.map(|it| (it, new.is_some())));
        };
        let [old, new] = self.versions;
        reader.diff_past_takedowns(old, new, MOST_DIFFERENCES, &keep).await?;
        let touched = &touched.into_inner().expect("nothing panics under this lock");
        let folders = BTreeSet::from_iter(touched.keys().flat_map(|it| upwards(it).skip(1)));
        let looks = stream::iter(folders).map(|it| self.harm(reader, it, touched));
        let found: Vec<_> = looks.buffered(FOLDERS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    async fn harm(
        &self,
        reader: &Reader,
        folder: &str,
        touched: &BTreeMap<String, bool>,
    ) -> Result<Option<Harm>, Error> {
        let volume = async |top| {
            let Some(Link::Folder(link)) = if_any(reader.resolve(top, folder).await)? else {
                return Ok::<_, Error>(None);
            };
            Ok(if_any(reader.volume(link).await)?.flatten().and_then(Result::ok))
        };
        let note = async |top| {
            let Some(Link::File(link)) = if_any(reader.resolve(top, &join(folder, NOTE)).await)?
            else {
                return Ok::<_, Error>(None);
            };
            let read = reader.read(&link, 0..link.bytes().min(MOST_NOTE_BYTES));
            Ok(if_any(read.try_collect::<Vec<_>>().await)?.map(|it| Note::parse(&it.concat())))
        };
        let [before, after] = self.versions;
        let Some(old) = volume(before).await? else { return Ok(None) };
        let (new, old_note, new_note) =
            futures_util::try_join!(volume(after), note(before), note(after))?;
        let start = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let within = touched.range(start.clone()..);
        let within = within.map_while(|(path, it)| Some((path.strip_prefix(&start)?, *it)));
        let checked = self.checked.0.get(folder);
        let change = Change {
            edit: self,
            old: &old,
            new: new.as_deref(),
            old_note: old_note.as_ref(),
            note: checked.or(new_note.as_ref()),
            vouches: checked.is_some() || new_note != old_note,
            touched: within.collect(),
        };
        let (mut outdated, unlisted) = (change.outdated(), change.unlisted());
        // An output is still there after its row has been deleted.
        let made =
            old_note.iter().flat_map(|it| &it.made).filter(|it| old.sheets_of(it.0).is_empty());
        for (form, source) in made.filter_map(|(form, all)| Some((form, &all.last()?.source))) {
            let (None, Some(is_replaced)) = (change.fate(form), change.fate(source)) else {
                continue;
            };
            let is_public = async |path: &str| {
                let link = if_any(reader.resolve(before, &join(folder, path)).await)?;
                Ok::<_, Error>(matches!(link, Some(Link::File(it)) if change.is_public(&it)))
            };
            if !change.is_vouched(form, source, is_replaced, false)
                && is_public(form).await?
                && (is_replaced || is_public(source).await?)
            {
                outdated.insert(form.clone(), source.clone());
            }
        }
        let mut masters =
            old.sheets.iter().filter(|it| it.image.as_ref().is_some_and(|it| !old.lacks(it)));
        let lacks_masters = masters.any(|it| it.master.as_ref().is_some_and(|it| old.lacks(it)));
        let is_harmed = !outdated.is_empty() || !unlisted.is_empty();
        Ok(is_harmed.then(|| Harm { volume: folder.into(), outdated, unlisted, lacks_masters }))
    }
}

/// None for what no reader will get.
fn if_any<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    read.map(Some).or_else(|cause| match cause.unread() {
        Unread::TakenDown | Unread::Flawed | Unread::Absent => Ok(None),
        Unread::Missing(_) | Unread::Unknown => Err(cause),
    })
}

impl Change<'_> {
    /// None if the edit leaves `path` alone, and else whether a file is there afterwards.
    fn fate(&self, path: &str) -> Option<bool> {
        upwards(&spelling::canonical(path)).find_map(|it| self.touched.get(it).copied())
    }

    /// Whether readers get the same bytes at `path` as before.
    fn stays(&self, path: &str) -> bool {
        self.fate(path).is_none() && self.old.link(path).is_some_and(|it| self.is_public(it))
    }

    fn is_public(&self, file: &FileLink) -> bool {
        file.bytes() > 0 && !(self.edit.is_taken_down)(file)
    }

    fn outdated(&self) -> BTreeMap<String, String> {
        let kept =
            HashSet::<_>::from_iter(self.new.iter().flat_map(|it| it.files()).map(|it| it.0));
        let mut uses = HashMap::<_, usize>::new();
        self.old.files().for_each(|it| *uses.entry(it.0).or_default() += 1);
        // Several sheets' blank texts are equal.
        let is_renamed = |path: &str| {
            let link = self.old.link(path).filter(|it| !is_output(path) && self.is_public(it));
            link.is_some_and(|it| uses[it] == 1 && kept.contains(it))
        };
        let mut found = BTreeMap::new();
        for sheet in &self.old.sheets {
            for (role, source) in sheet.forms() {
                let (Some(is_replaced), Some(link)) = (self.fate(source), self.old.link(source))
                else {
                    continue;
                };
                // A takedown has decided what goes with it.
                if !is_replaced && (self.edit.is_taken_down)(link) {
                    continue;
                }
                let is_outdated = |form: &&str| {
                    *form != source
                        && (self.stays(form) || is_renamed(form))
                        && self.may_show(sheet, form, (role, source))
                        && !self.is_vouched(form, source, is_replaced, kept.contains(link))
                };
                let forms = sheet.forms().map(|it| it.1).filter(is_outdated);
                forms.for_each(|it| _ = found.entry(it.to_owned()).or_insert(source.to_owned()));
            }
        }
        found
    }

    /// Whether `form` may show what a change to `source` is meant to hide.
    fn may_show(&self, sheet: &Sheet, form: &str, (role, source): (Role, &str)) -> bool {
        if is_output(source) {
            return role == Role::Image && sheet.thumbnail.as_deref() == Some(form);
        }
        let is_a_scan = match role {
            Role::Image | Role::Master => true,
            Role::Thumbnail | Role::Text => false,
            // A change to the whole volume's PDF does not say which sheet is meant.
            Role::Other => Kind::of(source) <= Kind::Pdf && self.old.sheets_of(source).len() == 1,
        };
        is_a_scan || form.starts_with(&format!("{MADE}/texts/{source}."))
    }

    /// Whether `prepare` has seen what has become of `source`, and has let `form` stay.
    fn is_vouched(&self, form: &str, source: &str, is_replaced: bool, is_moved: bool) -> bool {
        let Some(note) = self.note.filter(|_| self.vouches) else { return false };
        if !is_replaced && (note.seen.contains_key(source) || note.made.contains_key(source)) {
            // It is only left out.
            return false;
        }
        let old = self.old_note.and_then(|it| it.seen.get(source)).map(|it| &*it.hash);
        let is_as_noted = old.is_some() && old == note.seen.get(source).map(|it| &*it.hash);
        // A form may stay only as `--add` removes nothing, while the note has another, or none.
        if is_output(form) {
            let made = |note: &Note| Some(note.made.get(form)?.last()?.hash.clone());
            return made(note)
                .is_some_and(|it| self.old_note.and_then(made).is_none_or(|old| old == it));
        }
        let was = self.old_note.and_then(|it| it.seen.get(form));
        let is_noted =
            note.seen.get(form).is_some_and(|it| was.is_none_or(|was| was.hash == it.hash));
        (is_noted || !self.edit.adds || !self.stays(form))
            && (is_output(source) || is_moved || is_as_noted || note.has_replaced(source, old))
    }

    fn unlisted(&self) -> BTreeSet<String> {
        // A table with a fault may have lost rows already, and its correction must be possible.
        let sheets = self.old.sheets.iter().filter(|_| self.old.fault.is_none());
        let is_dropped = |path: &str| self.new.is_none_or(|it| it.sheets_of(path).is_empty());
        // Staff may delete a row from the table of a folder that has its files.
        let is_meant = |path: &str| {
            let knows = |it: &Note| it.seen.contains_key(path) || it.made.contains_key(path);
            self.new.is_some() && self.note.map_or(!self.edit.adds, knows)
        };
        let is_lost = |(role, path): &(Role, &str)| {
            (matches!(role, Role::Image | Role::Master) || is_output(path) || self.edit.adds)
                && self.stays(path)
                && is_dropped(path)
                && !is_meant(path)
        };
        sheets.flat_map(Sheet::forms).filter(is_lost).map(|it| it.1.to_owned()).collect()
    }
}

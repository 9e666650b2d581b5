//! The folders in which a record's other forms may lie, and the files in them.
//!
//! Two folders belong to one *volume* if their paths are the same but for words such as `ocr`, `tif` and `master`.
//! Those are `1881`, `1881/ocr`, `1881_jp2` and `master/1881`. The other folders within or beside a record's own
//! are only *near*: `Bilder` may have its scan, and `1891` another sheet with its number.

use std::collections::{HashSet, VecDeque};

use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt};
use unicode_normalization::UnicodeNormalization;

use super::names::{Title, split};
use crate::{Error, FolderEntry, FolderLink, Link, Reader, spelling};

/// More folders than this, side by side, are other volumes and no other forms.
const MOST_NEAR: usize = 16;
/// No volume has more folders. The bound is for trees that were made to be slow.
const MOST_FOLDERS: usize = 256;
/// The pages of a folder that are fetched at once.
const WIDTH: usize = 8;
/// In a folder that is too large to list, so many names that begin with a record's stem are looked at.
const MOST_WITH_STEM: usize = 64;

/// A folder that is looked into.
pub(super) struct Folder {
    pub path: String,
    pub link: FolderLink,
    /// How many of the volume's own names its path has. None if it is only near.
    matched: Option<usize>,
}

/// Where the files of a folder stand to the record.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Own,
    Volume,
    Near,
    /// On the way to the volume. If the own folder has a form's name that is not known, the other forms lie here.
    Outside,
}

/// A walk through the folders around one, which comes first.
pub(super) struct Volume<'a> {
    reader: &'a Reader,
    /// The path of the record's folder, spelt as it is stored.
    own: String,
    /// The words of each name in that path, but for the names of forms.
    pub names: Vec<Vec<String>>,
    waiting: VecDeque<Folder>,
    seen: HashSet<String>,
    /// Whether it goes beyond the own folder and the forms' folders within that.
    is_wide: bool,
    entries_left: usize,
    /// Why a folder that counts has not been listed whole.
    pub gap: Option<Error>,
}

pub(super) fn parent(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub(super) fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.into() } else { format!("{folder}/{name}") }
}

impl<'a> Volume<'a> {
    /// It lists `most_entries`, and from then on only looks up stems.
    pub async fn around(
        reader: &'a Reader,
        (root, own): (&Link, &str),
        is_wide: bool,
        most_entries: usize,
    ) -> Result<Self, Error> {
        let (mut path, mut link, mut names) = (String::new(), root.clone(), Vec::new());
        let (mut waiting, mut steps) = (VecDeque::new(), own.split_terminator('/').peekable());
        loop {
            let Link::Folder(folder) = link else { return Err(Error::NoSuchPath(own.into())) };
            let matched = Some(names.len());
            let here = Folder { path: path.clone(), link: folder, matched };
            let Some(name) = steps.next() else {
                waiting.push_front(here);
                break;
            };
            let title = Title::of(name);
            if is_wide && (title.names_a_form || steps.peek().is_none()) {
                waiting.push_front(here);
            }
            names.extend((!title.names_only_a_form()).then_some(title.words));
            let entry = reader.find(folder, name).await?;
            let entry = entry.ok_or_else(|| Error::NoSuchPath(own.into()))?;
            (path, link) = (join(&path, &entry.name), entry.link);
        }
        let seen = waiting.iter().map(|it| it.path.clone()).collect();
        let entries_left = most_entries;
        Ok(Self { reader, own: path, names, waiting, seen, is_wide, entries_left, gap: None })
    }

    /// The next folder to [list](Self::list).
    pub fn next(&mut self) -> Option<(Folder, Place)> {
        let folder = self.waiting.pop_front()?;
        let place = match folder.matched {
            _ if folder.path == self.own => Place::Own,
            Some(matched) if matched == self.names.len() => Place::Volume,
            Some(_) => Place::Outside,
            None => Place::Near,
        };
        Some((folder, place))
    }

    /// Gives the files of `folder` to `each`, and in the own one also the folders that are named as one of the `stems`.
    /// If there are too many, it gives at least the files with one of those.
    pub async fn list(
        &mut self,
        (folder, place): (&Folder, Place),
        stems: &[&str],
        mut each: impl FnMut(FolderEntry),
    ) {
        let has_near = self.is_wide && (place == Place::Own || folder.path == parent(&self.own).0);
        let (mut near, mut gap) = (Vec::new(), None);
        let mut pages = self.reader.list_unordered(folder.link, WIDTH);
        while self.entries_left > 0
            && let Some(page) = pages.next().await
        {
            // Pages from a cache never make us wait, and others need this thread too.
            tokio::task::yield_now().await;
            let entries = page.map_err(|cause| gap = Some(cause)).unwrap_or_default();
            self.entries_left = self.entries_left.saturating_sub(entries.len().max(1));
            for entry in entries {
                let Link::Folder(link) = entry.link else {
                    each(entry);
                    continue;
                };
                let (path, title) = (join(&folder.path, &entry.name), Title::of(&entry.name));
                let matched = self.step(folder, &title);
                // As `thumbs/1881_800` does.
                let extends_a_name = || {
                    let name = folder.matched.and_then(|it| self.names.get(it));
                    name.is_some_and(|it| title.words.starts_with(it))
                };
                let below = Folder { path, link, matched };
                match matched {
                    Some(_) => self.add(below),
                    None if near.len() <= MOST_NEAR && (has_near || extends_a_name()) => {
                        near.push(below)
                    }
                    None => {}
                }
                if place == Place::Own && stems.iter().any(|it| spelling::same(it, &entry.name)) {
                    each(entry);
                }
            }
        }
        if self.entries_left == 0 {
            let found = self.look_up(folder.link, stems, &mut each).await;
            gap = found.err().or(Some(Error::TooVast));
        }
        if near.len() <= MOST_NEAR && self.entries_left > 0 {
            near.into_iter().for_each(|it| self.add(it));
        }
        // A folder nearby that is taken down would otherwise leave its neighbours in doubt for good.
        gap.take_if(|it| place == Place::Near && matches!(it, Error::TakenDown(_)));
        if self.gap.as_ref().is_none_or(|it| matches!(it, Error::TakenDown(_))) && gap.is_some() {
            self.gap = gap;
        }
    }

    /// How many of the volume's names the path of a folder within `folder` has, if it leads to the volume.
    fn step(&self, folder: &Folder, title: &Title) -> Option<usize> {
        let matched = folder.matched?;
        if title.names_only_a_form() {
            return Some(matched);
        }
        (self.names.get(matched) == Some(&title.words)).then_some(matched + 1)
    }

    fn add(&mut self, folder: Folder) {
        if self.seen.len() == MOST_FOLDERS {
            self.gap = Some(Error::TooVast);
        } else if self.seen.insert(folder.path.clone()) {
            self.waiting.push_back(folder);
        }
    }

    async fn look_up(
        &self,
        folder: FolderLink,
        stems: &[&str],
        each: &mut impl FnMut(FolderEntry),
    ) -> Result<(), Error> {
        let spellings =
            |stem: &&str| [(*stem).to_owned(), stem.nfc().collect(), stem.nfd().collect()];
        for stem in HashSet::<String>::from_iter(stems.iter().flat_map(spellings)) {
            let start = format!("{stem}.");
            let entries = self.reader.list_after(&folder, &start).take(MOST_WITH_STEM);
            let mut entries = entries.try_take_while(|it| ready(Ok(it.name.starts_with(&start))));
            while let Some(entry) = entries.try_next().await? {
                if matches!(entry.link, Link::File(_)) && split(&entry.name).0 == stem {
                    each(entry);
                }
            }
        }
        Ok(())
    }
}

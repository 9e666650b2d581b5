//! The tree of a folder.
//!
//! A folder's entries are sorted by name and packed into pages. If there are several, their first
//! names are packed into index pages, and so on up to one page. So finding a name takes one chunk
//! for each level, and a folder of any size is listed a page at a time. The names decide where pages
//! end, so a folder that has gained a few files shares nearly all pages with its earlier self.
//!
//! Anyone may have written a page. It is accepted only if its names are safe, ascend strictly and
//! lie where its parent says, and its sizes add up to what its parent says. So no name occurs
//! twice, and a listing and a lookup always agree.

use sectionstore_protocol::{Hash, codec};
use serde::{Deserialize, Serialize};

use crate::link::Size;
use crate::manifest::{Emit, Manifest};
use crate::{Error, Flaw, FolderLink, Link};

/// The limit of common file systems. Two such entries fit the smallest chunk.
pub(crate) const MAX_NAME_BYTES: usize = 255;
/// Folders within folders. Far beyond real archives, and it bounds the memory of a walk.
pub const MAX_NESTING: u32 = 128;
/// Index pages above a page. Even the longest names in the smallest chunks come at least two to an
/// index page, and so make over 10^7 entries.
const MAX_LEVELS: u32 = 24;

/// A file or folder within a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderEntry {
    /// One component of a path: never empty, `.` or `..`, and without `/` or NUL.
    pub name: String,
    /// Its content.
    pub link: Link,
}

impl FolderEntry {
    fn size(&self) -> Size {
        let Size { bytes, entries } = self.link.size();
        Size { bytes, entries: entries.saturating_add(1) }
    }
}

pub(crate) fn is_safe_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && name.len() <= MAX_NAME_BYTES && !name.contains(['/', '\0'])
}

/// A page that has not been fetched yet, with what its parent says of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Run {
    pub link: FolderLink,
    /// Its first name, unless it is the top page.
    first: Option<String>,
    /// The first name after it, unless it is last.
    next: Option<String>,
    level: u32,
}

/// A page that has been checked.
pub(crate) enum Page {
    Entries(Vec<FolderEntry>),
    Index(Vec<Run>),
}

impl Page {
    /// The pages directly below it: of the same folder, or the top ones of the folders that it lists.
    pub fn runs(self) -> Vec<Run> {
        let top = |entry: FolderEntry| match entry.link {
            Link::Folder(folder) => Some(Run::whole(folder)),
            Link::File(_) => None,
        };
        match self {
            Self::Entries(entries) => entries.into_iter().filter_map(top).collect(),
            Self::Index(runs) => runs,
        }
    }
}

impl Run {
    /// All entries of a folder.
    pub fn whole(link: FolderLink) -> Self {
        Self { link, first: None, next: None, level: 0 }
    }

    /// No name in it comes before this.
    pub fn first(&self) -> &str {
        self.first.as_deref().unwrap_or_default()
    }

    /// All names in it come before this, unless it is the last.
    pub fn next(&self) -> Option<&str> {
        self.next.as_deref()
    }

    /// The memory that its two names take.
    pub fn name_bytes(&self) -> usize {
        self.first.iter().chain(&self.next).map(String::len).sum()
    }

    /// Whether `name` can only be in this run.
    pub fn covers(&self, name: &str) -> bool {
        self.first.as_deref().is_none_or(|first| first <= name) && self.goes_beyond(name)
    }

    /// Whether it may have names after `name`.
    pub fn goes_beyond(&self, name: &str) -> bool {
        self.next.as_deref().is_none_or(|next| name < next)
    }

    /// Checks the run's chunk.
    pub fn open(&self, manifest: Manifest) -> Result<Page, Flaw> {
        self.check(&outline(&manifest))?;
        match manifest {
            Manifest::File { .. } => Err(Flaw::Malformed),
            Manifest::Entries(entries) => Ok(Page::Entries(entries)),
            Manifest::Index(_) if self.level == MAX_LEVELS => Err(Flaw::TooDeep),
            Manifest::Index(runs) => {
                let nexts = runs.iter().skip(1).map(|(first, _)| Some(first.clone()));
                let run = |((first, link), next): (&(String, FolderLink), _)| Self {
                    link: *link,
                    first: Some(first.clone()),
                    next,
                    level: self.level + 1,
                };
                Ok(Page::Index(
                    runs.iter().zip(nexts.chain([self.next.clone()])).map(run).collect(),
                ))
            }
        }
    }

    fn check(&self, items: &[(&str, Size)]) -> Result<(), Flaw> {
        let names = || items.iter().map(|(name, _)| *name);
        if let Some(name) = names().find(|name| !is_safe_name(name)) {
            return Err(Flaw::Name(name.to_owned()));
        }
        let starts_right = self.first.as_deref().is_none_or(|first| names().next() == Some(first));
        if !starts_right || !names().chain(self.next.as_deref()).is_sorted_by(|a, b| a < b) {
            return Err(Flaw::Order);
        }
        let total = Size::total(items.iter().map(|(_, size)| *size));
        (total == Some(self.link.size)).then_some(()).ok_or(Flaw::Size)
    }
}

/// The name and size of each item in a page.
fn outline(page: &Manifest) -> Vec<(&str, Size)> {
    match page {
        Manifest::File { .. } => Vec::new(),
        Manifest::Entries(entries) => entries.iter().map(|e| (&*e.name, e.size())).collect(),
        Manifest::Index(runs) => runs.iter().map(|(first, run)| (&**first, run.size)).collect(),
    }
}

/// Builds the tree of a folder from its entries, which are in the order of their names.
pub(crate) fn build(
    entries: &[FolderEntry],
    chunk_bytes: usize,
    emit: Emit,
) -> Result<FolderLink, Error> {
    let row = pack(entries, |entry| &entry.name, Manifest::Entries, chunk_bytes, emit)?;
    build_index(row, chunk_bytes, emit)
}

/// Makes one page of the first of `entries`, as [`build`] would if these were all that is left.
pub(crate) fn take_page(
    entries: &mut Vec<FolderEntry>,
    chunk_bytes: usize,
    emit: Emit,
) -> Result<(String, FolderLink), Error> {
    let end = page_end(entries, |entry| &entry.name, Manifest::room(chunk_bytes));
    // Readers accept a page that is a little fuller than this makes one.
    if let (0, Some(entry)) = (end, entries.first()) {
        let reason = "has a link that is too long for a page: remove it first";
        return Err(Error::BadPath { path: entry.name.clone(), reason });
    }
    emit_page(&Manifest::Entries(entries.drain(..end).collect()), emit)
}

/// Builds the rest of a folder's tree from its pages of entries, each with its first name.
pub(crate) fn build_index(
    mut row: Vec<(String, FolderLink)>,
    chunk_bytes: usize,
    emit: Emit,
) -> Result<FolderLink, Error> {
    while row.len() > 1 {
        row = pack(&row, |(first, _)| first, Manifest::Index, chunk_bytes, emit)?;
    }
    Ok(row[0].1)
}

/// Fills one page after another with `items`, and gives the first name and link of each. No items
/// make one empty page.
fn pack<T: Clone + Serialize>(
    mut items: &[T],
    name: fn(&T) -> &String,
    into_page: fn(Vec<T>) -> Manifest,
    chunk_bytes: usize,
    emit: Emit,
) -> Result<Vec<(String, FolderLink)>, Error> {
    let mut row = Vec::new();
    while row.is_empty() || !items.is_empty() {
        let (run, rest) = items.split_at(page_end(items, name, Manifest::room(chunk_bytes)));
        row.push(emit_page(&into_page(run.to_vec()), emit)?);
        items = rest;
    }
    Ok(row)
}

fn emit_page(page: &Manifest, emit: Emit) -> Result<(String, FolderLink), Error> {
    let outline = outline(page);
    let first = outline.first().map_or("", |(name, _)| name).to_owned();
    let size = Size::total(outline.iter().map(|(_, size)| *size));
    let size = size.expect("a disk does not hold so much, and an edit has checked");
    Ok((first, FolderLink { size, page: emit(page.encode())? }))
}

/// How many of `items` go in the next page. If they do not all fit, the page is at least half full,
/// and ends at the name with the least hash. This is content-defined chunking: when other names
/// come or go, the page is likely to end at the same one.
fn page_end<T: Serialize>(items: &[T], name: fn(&T) -> &String, room: usize) -> usize {
    let mut used = 0;
    let too_many = items.iter().position(|item| {
        used += codec::encoded_len(item);
        used > room
    });
    let rank = |end: &usize| Hash::of("page", name(&items[*end]));
    too_many.and_then(|fit| (fit.div_ceil(2)..=fit).min_by_key(rank)).unwrap_or(items.len())
}

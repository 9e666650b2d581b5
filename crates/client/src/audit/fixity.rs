//! The fixity of one link: what the count of copies means for each file under it.
//!
//! Folders may share their manifests, so a few chunks can stand for millions of paths. Each manifest
//! is therefore kept once, and the paths are made one at a time as they are asked for.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Address, Hash};

use super::Copies;
use crate::budget::Budget;
use crate::file::Shape;
use crate::folder::MAX_NESTING;
use crate::manifest::Manifest;
use crate::tree::{Below, Bounds, Branch};
use crate::{Error, FolderEntry, Link, Reader, Unread};

/// All that lies under a link.
pub struct Inventory {
    link: Link,
    shape: Shape,
    /// Those that could be read.
    manifests: HashMap<Address, Manifest>,
    chunks: BTreeSet<Address>,
    takedowns: Takedowns,
}

/// A file, or a folder's own listing.
#[derive(Debug)]
pub struct InventoryItem {
    /// From the link, with `/` between names. The link itself has the empty path.
    pub path: String,
    /// Its own link.
    pub link: Link,
    /// That of its worst chunk.
    pub fixity: Fixity,
    /// Whether any of its chunks is taken down, although another fault may be worse.
    pub is_taken_down: bool,
}

/// An item's [`Fixity`], and whether any of it is taken down.
type Verdict = (Fixity, bool);

/// How safe an item is. The worst is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fixity {
    /// Some chunk has no copy that could be found, or a manifest cannot be read. What is in such a
    /// folder is not all known.
    Missing,
    /// Some chunk is not on all five of its holders. The worst of those has this many copies.
    Short(usize),
    /// The steward has withdrawn it, or the root has purged it. What is in such a folder is not known.
    TakenDown,
    /// Each chunk is on all five of its holders.
    Sound,
}

impl Inventory {
    /// Reads the manifests under `link`, and goes on past those that no node has. A refusal says nothing of a
    /// manifest, and ends the walk.
    pub async fn take(reader: &Reader, link: &Link) -> Result<Self, Error> {
        // If a section is away, as many manifests may be missing as there are items.
        let bounds =
            Bounds(Budget::allowing(link.entries().try_into().unwrap_or(usize::MAX)).into());
        let (shape, manifests, mut chunks) =
            (reader.shape(), Mutex::new(HashMap::new()), BTreeSet::new());
        let kept = &manifests;
        let open = |branch: Branch| async move {
            let (address, manifest) =
                (branch.address(), reader.manifest(branch.address(), Ok).await?);
            kept.lock().expect("nothing panics under this lock").insert(address, manifest.clone());
            branch
                .open(shape, manifest)
                .map_err(|flaw| Error::Flawed(address, flaw))?
                .branches(shape)
        };
        let passes = |cause: &Error| match cause.unread() {
            Unread::TakenDown | Unread::Missing(_) => true,
            Unread::Flawed => !matches!(cause, Error::Foreign),
            Unread::Absent | Unread::Unknown => false,
        };
        bounds.collect(Branch::top(shape, link)?, (&mut chunks, usize::MAX), passes, open).await?;
        let manifests = manifests.into_inner().expect("nothing panics under this lock");
        Ok(Self { link: link.clone(), shape, manifests, chunks, takedowns: Takedowns::default() })
    }

    /// Has items with any of these chunks reported as [`Fixity::TakenDown`].
    #[must_use]
    pub fn with_takedowns(self, takedowns: Takedowns) -> Self {
        Self { takedowns, ..self }
    }

    /// The chunks of all items.
    pub fn chunks(&self) -> &BTreeSet<Address> {
        &self.chunks
    }

    /// Each item, given the `copies` of [`Self::chunks`]. A folder comes just before its entries, and
    /// those in the order of their names.
    pub fn items(&self, copies: &Copies) -> impl Iterator<Item = InventoryItem> + use<'_> {
        let short = copies.short.iter().map(|short| (short.chunk, short.copies)).collect();
        let root = WalkItem::Entry(
            "".into(),
            FolderEntry { name: String::new(), link: self.link.clone() },
            0,
        );
        Items { inventory: self, short, judged: HashMap::new(), stack: vec![root] }
    }

    fn open(&self, branch: &Branch) -> Option<Below> {
        branch.open(self.shape, self.manifests.get(&branch.address())?.clone()).ok()
    }
}

struct Items<'a> {
    inventory: &'a Inventory,
    short: BTreeMap<Address, usize>,
    /// Manifests, by their identity.
    judged: HashMap<Hash, Verdict>,
    stack: Vec<WalkItem>,
}

/// Each with the path of its folder, which is shared as it may be long, and how deep it lies.
enum WalkItem {
    Entry(Arc<str>, FolderEntry, u32),
    Page(Arc<str>, Branch, u32),
}

impl Iterator for Items<'_> {
    type Item = InventoryItem;

    fn next(&mut self) -> Option<InventoryItem> {
        loop {
            match self.stack.pop()? {
                WalkItem::Entry(folder, FolderEntry { name, link }, nesting) => {
                    let slash = if folder.is_empty() { "" } else { "/" };
                    return Some(self.item(format!("{folder}{slash}{name}"), link, nesting));
                }
                WalkItem::Page(path, page, nesting) => self.turn(&path, &page, nesting),
            }
        }
    }
}

impl Items<'_> {
    fn item(&mut self, path: String, link: Link, nesting: u32) -> InventoryItem {
        let is_folder = matches!(link, Link::Folder(_));
        let top = Branch::top(self.inventory.shape, &link).ok();
        // `get` refuses a folder that lies so deep.
        let Some(top) = top.filter(|_| !is_folder || nesting < MAX_NESTING) else {
            return InventoryItem { path, link, fixity: Fixity::Missing, is_taken_down: false };
        };
        let (fixity, is_taken_down) = self.worst(Fixity::Sound, &top);
        if is_folder {
            self.stack.extend(
                top.into_iter().map(|page| WalkItem::Page(path.as_str().into(), page, nesting)),
            );
        }
        InventoryItem { path, link, fixity, is_taken_down }
    }

    fn turn(&mut self, path: &Arc<str>, page: &Branch, nesting: u32) {
        match self.inventory.open(page) {
            Some(Below::Branches(pages)) => {
                let step = |page| WalkItem::Page(path.clone(), page, nesting);
                self.stack.extend(pages.into_iter().rev().map(step));
            }
            Some(Below::Entries(entries)) => {
                let step = |entry| WalkItem::Entry(path.clone(), entry, nesting + 1);
                self.stack.extend(entries.into_iter().rev().map(step));
            }
            None => {}
        }
    }

    fn worst(&mut self, own: Fixity, branches: &[Branch]) -> Verdict {
        let all = branches.iter().map(|branch| self.judge(branch));
        all.fold((own, false), |one, other| (one.0.min(other.0), one.1 || other.1))
    }

    /// The worst of its chunk and of all below it in the same file or listing.
    fn judge(&mut self, branch: &Branch) -> Verdict {
        let own = match self.short.get(&branch.address()) {
            None => Fixity::Sound,
            Some(0) => Fixity::Missing,
            Some(copies) => Fixity::Short(*copies),
        };
        if self.inventory.takedowns.of(&branch.address()).is_some() {
            return (own.min(Fixity::TakenDown), true);
        } else if branch.is_data() {
            return (own, false);
        }
        let identity = branch.identity();
        if let Some(fixity) = self.judged.get(&identity) {
            return *fixity;
        }
        let fixity = match self.inventory.open(branch) {
            Some(Below::Branches(branches)) => self.worst(own, &branches),
            Some(Below::Entries(_)) => (own, false),
            None => (Fixity::Missing, false),
        };
        self.judged.insert(identity, fixity);
        fixity
    }
}

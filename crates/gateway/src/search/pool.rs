//! The lasting indexes that are open. Anyone can search any name, and each open index takes files and memory.
//!
//! So only the collection's and the latest searched stay open. One that is closed stays on the disk, and is
//! opened again for its next search, or for a moment after a takedown.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use sectionstore_client::{Error, Root};
use sectionstore_protocol::Hash;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::home::{self, Home};
use super::{PATIENCE, Tree, blocking};
use crate::problem::Problem;

/// Besides the collection's. The smallest index has 14 open files.
const MOST_OPEN: usize = 16;
/// Large ones are closed sooner, to leave the gateway half of its own open files.
const MOST_FILES: usize = 256;
/// How often a search looks for room, while all open indexes are at work.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Where the index of a name stops growing, unless it is the collection. A few chunks can stand for any number of texts.
const MOST_NAMED_BYTES: u64 = 8 << 30;

type Cell = Arc<OnceCell<Arc<Tree>>>;

pub(super) struct Pool {
    pub dir: Option<PathBuf>,
    /// How the names of this network's folders in `dir` begin.
    pub start: String,
    collection: Option<Root>,
    slots: Mutex<HashMap<Root, Slot>>,
}

#[derive(Default)]
struct Slot {
    cell: Cell,
    /// None if it is open only for a takedown.
    searched: Option<Instant>,
}

impl Slot {
    /// Whether dropping it frees its folder at once.
    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.cell) == 1
            && self.cell.get().is_none_or(|tree| Arc::strong_count(tree) == 1)
    }

    fn files(&self) -> usize {
        self.cell.get().map_or(0, |tree| tree.index.view().open_files())
    }
}

impl Pool {
    pub fn new(dir: Option<PathBuf>, network: Hash, collection: Option<Root>) -> Self {
        Self { dir, start: format!("{network:.8}-"), collection, slots: Mutex::default() }
    }

    /// Those that are open for searches.
    pub fn searched(&self) -> Vec<(Root, Arc<Tree>)> {
        let slots = self.slots();
        let searched = slots.iter().filter(|(_, slot)| slot.searched.is_some());
        searched.filter_map(|(root, slot)| Some((root.clone(), slot.cell.get()?.clone()))).collect()
    }

    /// Opens the index of `root` in the place of the one that was searched longest ago.
    pub async fn for_search(&self, root: &Root) -> Result<Arc<Tree>, Problem> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.place(root) {
                Some(cell) => return self.open(root, cell).await,
                None if Instant::now() >= deadline => return Err(Problem::Busy),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// Opens it beside the others, until the next [`Self::trim`]. Take one at a time.
    pub async fn for_takedown(&self, root: &Root) -> Result<Arc<Tree>, Problem> {
        let cell = self.slots().entry(root.clone()).or_default().cell.clone();
        self.open(root, cell).await
    }

    /// Closes those that nobody has searched, and those that have grown past the bound.
    pub fn trim(&self) {
        let mut slots = self.slots();
        slots.retain(|_, slot| slot.searched.is_some() || !slot.is_idle());
        self.make_room(&mut slots, 0);
    }

    pub fn is_open(&self, root: &Root) -> bool {
        self.slots().get(root).is_some_and(|slot| slot.cell.initialized() || !slot.is_idle())
    }

    pub fn folder(&self, root: &Root) -> Option<PathBuf> {
        // No name has a space. A collection that is given by its link keeps its index for the next link.
        let name = if let Root::Name(name, _) = root { name.as_str() } else { home::BY_LINK };
        self.dir.as_ref().map(|dir| dir.join([&self.start, name].concat()))
    }

    fn place(&self, root: &Root) -> Option<Cell> {
        let mut slots = self.slots();
        let has_place = self.collection.as_ref() == Some(root)
            || slots.get(root).is_some_and(|slot| slot.searched.is_some());
        (has_place || self.make_room(&mut slots, 1)).then(|| {
            let slot = slots.entry(root.clone()).or_default();
            slot.searched = Some(Instant::now());
            slot.cell.clone()
        })
    }

    /// Closes idle indexes until so many `more` fit, and says whether they do. One always fits, however large it is.
    fn make_room(&self, slots: &mut HashMap<Root, Slot>, more: usize) -> bool {
        loop {
            let others = slots.iter().filter(|(root, slot)| {
                slot.searched.is_some() && self.collection.as_ref() != Some(root)
            });
            let count = others.clone().count() + more;
            let files: usize = others.clone().map(|(_, slot)| slot.files()).sum();
            if count <= 1 || count <= MOST_OPEN && files <= MOST_FILES {
                return true;
            }
            let idle = others.filter(|(_, slot)| slot.is_idle());
            let Some((oldest, _)) = idle.min_by_key(|(_, slot)| slot.searched) else {
                return false;
            };
            slots.remove(&oldest.clone());
        }
    }

    async fn open(&self, root: &Root, cell: Cell) -> Result<Arc<Tree>, Problem> {
        let mut home = Home::new(self.folder(root));
        let most_bytes =
            if self.collection.as_ref() == Some(root) { u64::MAX } else { MOST_NAMED_BYTES };
        let open = move || Ok(Tree::new(home.open(false)?, most_bytes, Some(home)));
        // In a task, as a reader who leaves must not leave the folder locked for the next.
        let open = async move { cell.get_or_try_init(|| blocking(open)).await.cloned() };
        tokio::spawn(open).await.map_err(|_| Error::Closed)?
    }

    fn slots(&self) -> MutexGuard<'_, HashMap<Root, Slot>> {
        self.slots.lock().expect("nothing panics under this lock")
    }
}

//! Erasing from an index what is taken down. That takes no read from the network, and so waits for none.

use std::sync::Arc;
use std::time::Duration;

use sectionstore_protocol::{Address, Hash};

use super::index::{Change, Index, Item, State};
use crate::deny::DenyList;

/// An index that has not been rid of a takedown's words by then is deleted, if it is closed or erasing fails. That
/// leaves a third of the promised minute to notice the takedown.
pub(super) const ERASE_WITHIN: Duration = Duration::from_secs(40);

/// What one edition of the takedowns and the deny list covers.
pub(super) struct Covered {
    pub edition: u64,
    /// It stands for the chunks, and so is the same in the next run.
    pub hash: Hash,
    chunks: Vec<Address>,
    withdrawn: Vec<Address>,
    deny: Arc<DenyList>,
}

impl Covered {
    /// This blocks.
    pub fn now(deny: Arc<DenyList>) -> Self {
        let (edition, mut chunks, withdrawn) = (deny.edition(), deny.covered(), deny.withdrawn());
        chunks.sort_unstable();
        Self { edition, hash: Hash::of("covered", &(&chunks, &withdrawn)), chunks, withdrawn, deny }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn is_current(&self) -> bool {
        self.edition == self.deny.edition()
    }

    /// Erases the words and the names in what is covered, and has what is back read again. This blocks.
    pub fn erase_from(&self, index: &Index) -> tantivy::Result<()> {
        let (view, deny) = (index.view(), &self.deny);
        let Some(link) = &view.link else { return Ok(()) };
        let back = view.taken_down()?.into_iter().filter(|it| !deny.is_gone(&it.link));
        let mut changes = Vec::from_iter(back.map(|item| Change::Put(item, State::Due(0))));
        let texts = view.read_from(&self.chunks)?.into_iter().filter(|it| deny.is_denied(&it.link));
        let texts = texts.chain(view.read_from(&self.withdrawn)?);
        changes.extend(texts.map(|item| Change::Put(item, State::TakenDown)));
        let mut folders = view.folders_in(&self.chunks)?;
        folders.retain(|it| deny.is_gone(&it.link));
        // The innermost first, as their own names go with the folders around them.
        folders.sort_unstable_by(|one, other| other.path.cmp(&one.path));
        for item in folders {
            if view.has_items_in(&item.path)? {
                changes.push(Change::Remove(item.path.clone()));
                changes.push(Change::Put(Item { after: String::new(), ..item }, State::TakenDown));
            }
        }
        if !changes.is_empty() {
            index.commit(changes, link)?;
        }
        if self.is_empty() { Ok(()) } else { index.erase() }
    }
}

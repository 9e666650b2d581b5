//! The link that a large folder got the last time, which spares the next `put` most of its calls.
//!
//! A link is noted only once all its chunks are saved. A note that is lost, torn or of no use costs
//! only time, as every chunk is then offered to its holders.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use sectionstore_client::{Client, Link};
use sectionstore_protocol::{Address, Hash};

use crate::console::note;

/// Smaller folders get fresh receipts within seconds, which is worth more.
const LEAST_ENTRIES: u64 = 1000;

/// The note about one folder in one network.
pub struct LastPut(PathBuf);

impl LastPut {
    /// None if there is no `folder`, which `put` will explain.
    pub fn of(folder: &Path, client: &Client, notes: &Path) -> Option<Self> {
        let folder = folder.canonicalize().ok()?;
        let name = Hash::of("put", &(client.network().id(), folder.as_os_str().as_encoded_bytes()));
        Some(Self(notes.join(format!("{name}.link"))))
    }

    /// The chunks that were saved then, and that their holders still have.
    pub async fn chunks(&self, client: &Client) -> BTreeSet<Address> {
        let link = fs::read_to_string(&self.0).ok().and_then(|text| text.parse::<Link>().ok());
        let Some(link) = link else { return BTreeSet::new() };
        client.held(&link).await.unwrap_or_else(|error| {
            note(format_args!("Saving all afresh, as the last link cannot be read: {error}"));
            BTreeSet::new()
        })
    }

    pub fn remember(&self, link: &Link) {
        if link.entries() >= LEAST_ENTRIES
            && let Err(error) = self
                .0
                .parent()
                .map_or(Ok(()), fs::create_dir_all)
                .and_then(|()| fs::write(&self.0, link.to_string()))
        {
            note(format_args!("warning: cannot note the link in {}: {error}", self.0.display()));
        }
    }
}

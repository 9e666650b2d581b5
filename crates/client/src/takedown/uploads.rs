//! The parts of an upload that were adopted while it was open, and so pass for small files.
//!
//! Nothing tells them from the pieces of small files until their own file is whole. Then a file has more of them than
//! any small file has chunks, and its own grant has saved them first. A publisher who makes a file of other
//! people's pieces does not meet that second condition.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Mutex;

use sectionstore_protocol::Address;

use super::NetworkCover;
use super::cover::{TakedownLine, Target};
use crate::file::TOP_ROW;
use crate::reader::walk;
use crate::sync::lock;
use crate::tree::{Below, Bounds, Branch};
use crate::{Client, Link, Reader};

impl Client {
    /// The adopted pieces that have spared a part of the `lines` when they were `found`, and are no records. Those
    /// that cannot be shown to be so go on sparing. A purge takes them only by their file's own link.
    pub(super) async fn adopted_parts(
        &self,
        lines: &[TakedownLine],
        found: &NetworkCover,
        is_purge: bool,
    ) -> BTreeSet<Address> {
        let (mut parts, pieces) = (BTreeSet::new(), &found.adopted);
        for (line, outcome) in lines.iter().zip(&found.cover.lines) {
            let Target::Found(target) = &line.target else { continue };
            let mut sparers = outcome.spared_in_records.keys().flat_map(Link::top);
            if is_purge && !(line.is_own_link() && matches!(target, Link::File(_)))
                || !sparers.any(|chunk| pieces.contains(chunk))
            {
                continue;
            }
            let Ok(reader) = self.unpurged_reader().await else { continue };
            let suspects = in_large_files(&reader, target, pieces).await;
            if !suspects.is_empty()
                && let Ok(savers) = self.savers(line).await
                && let Ok(own) = self.saved_by(&savers, suspects).await
            {
                parts.extend(own.chunks);
            }
        }
        parts
    }
}

/// The `pieces` in those files under `link` that have more of them than a small file has chunks.
async fn in_large_files(reader: &Reader, link: &Link, pieces: &HashSet<Address>) -> Vec<Address> {
    let (bounds, files) = (Bounds::default(), Mutex::new(HashMap::<_, BTreeSet<_>>::new()));
    // A file is known by its first top chunk.
    let meet = |file: Option<Address>, mut branches: Vec<Branch>| {
        let data = branches.iter().filter(|it| it.is_data()).map(Branch::address);
        for piece in data.filter(|it| pieces.contains(it)) {
            lock(&files).entry(file).or_default().insert(piece);
        }
        branches.retain(|branch| bounds.meet(branch));
        Vec::from_iter(branches.into_iter().map(|branch| (file, branch)))
    };
    let enter = |link: &Link| {
        let mut tops = Branch::top(reader.shape(), link).unwrap_or_default();
        tops.retain(|top| !top.is_data());
        meet(link.top().first().copied(), tops)
    };
    let visit = async |(file, branch): (Option<Address>, Branch)| {
        let below = reader.open(&branch).await;
        bounds.opened(&branch, &below)?;
        Ok(match below {
            Ok(Below::Branches(branches)) => meet(file, branches),
            Ok(Below::Entries(entries)) => entries.iter().flat_map(|it| enter(&it.link)).collect(),
            Err(_) => Vec::new(),
        })
    };
    walk(enter(link), &visit).await.ok();
    let files = std::mem::take(&mut *lock(&files));
    files.into_values().filter(|its| its.len() > TOP_ROW).flatten().collect()
}

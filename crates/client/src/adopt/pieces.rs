//! The chunks that are only a part of a file's bytes.
//!
//! While a large file is being saved, nothing names its chunks yet. Adoption then takes each for a small file.

use std::collections::HashSet;
use std::sync::Mutex;

use sectionstore_protocol::Address;

use crate::reader::walk;
use crate::sync::lock;
use crate::tree::{Below, Bounds, Branch};
use crate::{Link, Reader};

/// Those of the files under `links` that have several chunks, as far as their manifests can be read.
pub(super) async fn under(reader: &Reader, links: impl Iterator<Item = &Link>) -> HashSet<Address> {
    let (shape, bounds, pieces) = (reader.shape(), Bounds::default(), Mutex::new(HashSet::new()));
    // Notes the data among the branches of one file or folder, and gives the rest.
    let meet = |mut branches: Vec<Branch>| {
        let data = branches.extract_if(.., |branch| branch.is_data());
        lock(&pieces).extend(data.map(|branch| branch.address()));
        branches.retain(|branch| bounds.meet(branch));
        branches
    };
    let enter = |link: &Link| match Branch::top(shape, link) {
        Ok(top) if !matches!(&top[..], [whole] if whole.is_data()) => meet(top),
        _ => Vec::new(),
    };
    let visit = async |branch: Branch| {
        let below = reader.open(&branch).await;
        bounds.opened(&branch, &below)?;
        Ok(match below {
            Ok(Below::Branches(branches)) => meet(branches),
            Ok(Below::Entries(all)) => all.iter().flat_map(|entry| enter(&entry.link)).collect(),
            Err(_) => Vec::new(),
        })
    };
    // What is missed here goes on sparing, and the withdrawal says so.
    walk(links.flat_map(enter).collect(), &visit).await.ok();
    std::mem::take(&mut lock(&pieces))
}

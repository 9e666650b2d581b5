//! The readers of files and folders, with each of their calls failed in turn.

use futures_util::{StreamExt, TryStreamExt};

use super::*;
use crate::FolderEntry;
use crate::audit::Inventory;
use crate::testing::{Failure, Mishap, fail_each_call};

/// A folder of several pages, whose files have several chunks.
async fn box_of_scans() -> (Arc<Memory>, (Arc<Memory>, Link)) {
    let memory = Memory::new(KIB);
    let scan = Link::File(save(&memory, &random(3 * KIB)).await);
    let entry = |number| FolderEntry { name: format!("{number:04}"), link: scan.clone() };
    let folder = memory.save_folder((0..20).map(entry));
    (memory.clone(), (memory, folder))
}

#[tokio::test(start_paused = true)]
async fn a_walk_gives_every_chunk_or_an_error() {
    let walk = async |(memory, link): &(Arc<Memory>, Link)| memory.reader().chunks(link).await;
    fail_each_call(box_of_scans, walk, async |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_listing_gives_every_name_or_an_error() {
    let list = async |(memory, link): &(Arc<Memory>, Link)| {
        let Link::Folder(folder) = link else { unreachable!() };
        memory.reader().list(folder).map_ok(|entry| entry.name).try_collect::<Vec<_>>().await
    };
    fail_each_call(box_of_scans, list, async |_| {}).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a failure has become an answer")]
async fn the_harness_finds_a_listing_that_drops_its_errors() {
    let list = async |(memory, link): &(Arc<Memory>, Link)| {
        let Link::Folder(folder) = link else { unreachable!() };
        let names = memory.reader().list(folder).filter_map(async |entry| Some(entry.ok()?.name));
        Ok::<_, Error>(names.collect::<Vec<_>>().await)
    };
    fail_each_call(box_of_scans, list, async |_| {}).await;
}

/// Only a manifest that no node has is missing. The count of copies would call that so too.
#[tokio::test(start_paused = true)]
async fn an_inventory_takes_no_refusal_for_a_missing_manifest() {
    for failure in [Failure::Allowance, Failure::Busy, Failure::Silence, Failure::ShutOut] {
        for call in 0..2 {
            let (memory, (_, link)) = box_of_scans().await;
            let at = memory.state().calls + call;
            memory.state().mishap = Some((at, Mishap::Once(failure)));
            assert!(Inventory::take(&memory.reader(), &link).await.is_err(), "{failure:?}");
        }
    }
}

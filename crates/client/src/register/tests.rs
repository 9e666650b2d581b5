use std::collections::BTreeSet;

use sectionstore_protocol::Params;
use sectionstore_protocol::testing::Cast;

use super::*;
use crate::Flaw;
use crate::testing::Memory;

/// As long as links get.
fn link(number: u64) -> Link {
    Link::File(FileLink { bytes: u64::MAX - number, top: vec![Address([7; 32]); 4] })
}

/// Page n lists link n.
fn register(memory: &Memory, pages: u64) -> Vec<CollectionVersion> {
    (1..=pages).fold(Vec::new(), |mut versions, number| {
        versions.push(memory.save_page(versions.last(), &[link(number)]));
        versions
    })
}

async fn pages(
    memory: &std::sync::Arc<Memory>,
    last: &CollectionVersion,
    known: Option<&CollectionVersion>,
) -> Vec<Page> {
    let known = known.map(CollectionVersion::head);
    let mut pages: Vec<_> =
        memory.reader().pages(last.name(), &last.head(), known.as_ref()).collect().await;
    pages.sort_by_key(|page| page.number);
    pages
}

#[tokio::test]
async fn each_page_after_the_known_one_is_read_once() {
    let memory = Memory::new(1024);
    let versions = register(&memory, 40);
    for (last, known) in (1..=40).flat_map(|last| (0..=last).map(move |known| (last, known))) {
        let at = |number: u64| versions.get(usize::checked_sub(number as usize, 1)?);
        let pages = pages(&memory, at(last).unwrap(), at(known)).await;
        let links = Vec::from_iter(pages.into_iter().flat_map(|page| page.links.unwrap()));
        assert_eq!(links, Vec::from_iter((known + 1..=last).map(link)));
    }
    memory.state().reads = 0;
    let undone = memory.save_page(Some(&versions[8]), &[]);
    assert_eq!(pages(&memory, &versions[39], Some(&undone)).await.len(), 40);
    assert!(memory.state().reads <= 2 * 40 + 6);
}

#[tokio::test]
async fn a_chunk_of_a_register_that_is_gone_is_an_error_and_never_an_empty_page() {
    let memory = Memory::new(1024);
    let last = register(&memory, 11).pop().unwrap();
    let chunks = BTreeSet::from_iter(memory.state().chunks.keys().copied());
    assert_eq!(chunks.len(), 22);
    for gone in chunks {
        memory.state().unavailable = [gone].into();
        let pages = pages(&memory, &last, None).await;
        let failed = Vec::from_iter(pages.iter().filter_map(|page| page.links.clone().err()));
        assert!(matches!(failed[..], [Error::Unavailable(chunk)] if chunk == gone));
        assert!(pages.len() == 11 || pages.iter().any(|page| page.record == gone));
    }
}

#[tokio::test]
async fn a_page_of_junk_hides_no_other() {
    let (memory, cast) = (Memory::new(1024), Cast::new(Params::default()));
    let first = memory.save_page(None, &[link(1)]);
    let junk = cast.listing(0, Some(&first.record), "junk").version;
    memory.state().chunks.insert(junk.address(), junk.encode());
    let last = memory.save_page(Some(&CollectionVersion::new(junk)), &[link(3)]);
    let links = Vec::from_iter(pages(&memory, &last, None).await.into_iter().map(|it| it.links));
    assert!(matches!(links[..], [Ok(_), Err(Error::Flawed(_, Flaw::Malformed)), Ok(_)]));
}

#[test]
fn links_are_cut_into_lists_that_fit_a_chunk() {
    let (cast, links) = (Cast::new(Params::default()), Vec::from_iter((0..100).map(link)));
    let chunk = |links| next_page(&cast.network, &cast.grant(), None, links, u64::MAX).1;
    let chunks = Vec::from_iter(lists(&links, 1024).map(chunk));
    assert!(chunks.len() == 15 && chunks.iter().all(|chunk| chunk.len() <= 1024));
    assert_eq!(Vec::from_iter(chunks.iter().flat_map(|chunk| decode_list(chunk).unwrap())), links);
    assert_eq!(lists(&[], 1024).count(), 0);
}

#[tokio::test]
async fn notes_outlast_their_program_and_stay_with_their_network() {
    let (dir, cast) = (tempfile::tempdir().unwrap(), Cast::new(Params::default()));
    let open = |network| Notes::new(Some(&dir.path().join("new")), network);
    for number in [1, 2, 2] {
        open(&cast.network).add(&link(number)).await.unwrap();
    }
    open(&cast.network).remove(vec![link(1), link(3)]).await.unwrap();
    assert_eq!(open(&cast.network).waiting().await.unwrap(), [link(2)]);
    let other = cast.other_network();
    assert_eq!(open(&other).waiting().await.unwrap(), []);
}

#[tokio::test]
async fn a_note_that_cannot_be_written_is_reported_and_still_waits() {
    let (file, cast) = (tempfile::NamedTempFile::new().unwrap(), Cast::new(Params::default()));
    for place in [Some(file.path()), None] {
        let notes = Notes::new(place, &cast.network);
        assert!(matches!(notes.add(&link(1)).await, Err(Error::Io { .. })));
        assert!(notes.has(&link(1)));
        assert_eq!(notes.waiting().await.unwrap(), [link(1)]);
        notes.remove(vec![link(1)]).await.unwrap();
        assert!(!notes.has(&link(1)));
    }
}

#[tokio::test]
async fn a_grant_lists_anothers_notes_only_if_that_has_no_register_and_is_not_revoked() {
    use sectionstore_protocol::Notices;
    use sectionstore_protocol::notice::List;
    use sectionstore_protocol::testing::key;

    let (dir, cast) = (tempfile::tempdir().unwrap(), Cast::new(Params::default()));
    let [ada, bob] = [1, 2].map(|n| Grant::issue(&cast.network, cast.steward(), key("grant", n)));
    let all = Notes::new(Some(dir.path()), &cast.network);
    let (own, mut notices) = (all.clone().of(&ada), Notices::default());
    all.add(&link(1)).await.unwrap();
    all.of(&bob).add(&link(2)).await.unwrap();
    let others = async |notices: &Notices| {
        let mut links = Vec::new();
        for notes in own.without_register(notices.clone()).await.unwrap() {
            links.extend(notes.waiting().await.unwrap());
        }
        links
    };
    assert_eq!(others(&notices).await, [link(1)]);
    let mark = format!("{}.notes/{}/no-register", cast.network.id(), bob.public());
    std::fs::write(dir.path().join(mark), "").unwrap();
    assert_eq!(others(&notices).await, [link(2), link(1)]);

    let (list, pieces) = List::new([bob.credential().item]);
    notices.amend_steward(&cast.network, &cast.steward().secret, |it| it.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    assert_eq!(others(&notices).await, [link(1)]);
}

//! Trees that no honest publisher makes.

use bytes::Bytes;
use sectionstore_protocol::Address;
use tempfile::tempdir;

use super::*;
use crate::link::Size;
use crate::manifest::Manifest;
use crate::{Flaw, FolderEntry, FolderLink};

pub fn store(memory: &Memory, chunk: Bytes) -> Address {
    let address = Address::of_chunk(&chunk);
    memory.state().chunks.insert(address, chunk);
    address
}

/// A page whose sizes are true.
pub fn page(memory: &Memory, entries: &[(&str, &Link)]) -> FolderLink {
    let own = Size { bytes: 0, entries: entries.len() as u64 };
    let size = Size::total(entries.iter().map(|(_, link)| link.size()).chain([own])).unwrap();
    let entry =
        |&(name, link): &(&str, &Link)| FolderEntry { name: name.into(), link: link.clone() };
    let page = store(memory, Manifest::Entries(entries.iter().map(entry).collect()).encode());
    FolderLink { size, page }
}

/// An index page whose sizes are true.
fn index(memory: &Memory, runs: &[(&str, FolderLink)]) -> FolderLink {
    let size = Size::total(runs.iter().map(|(_, run)| run.size)).unwrap();
    let runs = runs.iter().map(|&(first, run)| (first.to_owned(), run)).collect();
    FolderLink { size, page: store(memory, Manifest::Index(runs).encode()) }
}

/// Why `link` cannot be fetched. Nothing must appear beside the target.
async fn refusal(memory: &Arc<Memory>, link: Link) -> Error {
    let dir = tempdir().unwrap();
    let error = memory.reader().get(&link, &dir.path().join("target"), |_| {}).await.unwrap_err();
    if matches!(link, Link::Folder(_)) {
        assert!(contents(dir.path()).keys().all(|path| path.starts_with("target")));
    } else {
        assert!(!dir.path().join("target").exists());
    }
    match error {
        Error::Incomplete(mut left_out) => left_out.remove(0).1,
        error => error,
    }
}

async fn flaw(memory: &Arc<Memory>, link: Link) -> Flaw {
    match refusal(memory, link).await {
        Error::Flawed(_, flaw) => flaw,
        other => panic!("{other}"),
    }
}

#[tokio::test]
async fn names_that_could_leave_the_target_are_refused() {
    let memory = Memory::new(KIB);
    let file = Link::File(save(&memory, b"payload").await);
    for name in ["..", ".", "", "../escaped", "/escaped", "a/b", "a\0b", &"x".repeat(256)] {
        let inner = Link::Folder(page(&memory, &[(name, &file)]));
        let outer = Link::Folder(page(&memory, &[("inner", &inner)]));
        assert_eq!(flaw(&memory, outer).await, Flaw::Name(name.into()));
    }
}

#[tokio::test]
async fn a_name_cannot_occur_twice_even_across_pages() {
    let memory = Memory::new(KIB);
    let file = &Link::File(save(&memory, b"payload").await);
    let (a_b, b) = (page(&memory, &[("a", file), ("b", file)]), page(&memory, &[("b", file)]));
    for folder in [
        page(&memory, &[("a", file), ("a", file)]),
        page(&memory, &[("b", file), ("a", file)]),
        index(&memory, &[("a", a_b), ("b", b)]),
        index(&memory, &[("a", index(&memory, &[("a", a_b)])), ("b", b)]),
        index(&memory, &[("b", b), ("c", b)]),
        index(&memory, &[("a", page(&memory, &[]))]),
    ] {
        assert_eq!(flaw(&memory, Link::Folder(folder)).await, Flaw::Order);
    }
}

#[tokio::test]
async fn lies_about_lengths_are_refused() {
    let memory = Memory::new(KIB);
    for len in [100, 3000, 9000] {
        let file = save(&memory, &random(len)).await;
        for bytes in [file.bytes - 1, file.bytes + 1] {
            let lying = FileLink { bytes, ..file.clone() };
            assert_eq!(flaw(&memory, Link::File(lying)).await, Flaw::Size);
        }
    }
    let short = store(&memory, random(KIB - 1).into());
    for count in [4, 5, 6] {
        let manifest = Manifest::File { bytes: 5 * KIB as u64, children: vec![short; count] };
        let file = FileLink { bytes: 5 * KIB as u64, top: vec![store(&memory, manifest.encode())] };
        assert_eq!(flaw(&memory, Link::File(file)).await, Flaw::Size);
    }
    let file = Link::File(save(&memory, b"payload").await);
    let small = FolderLink { size: Size::default(), ..page(&memory, &[("a", &file)]) };
    assert_eq!(flaw(&memory, Link::Folder(small)).await, Flaw::Size);
}

#[tokio::test]
async fn chunks_of_the_wrong_kind_or_version_are_refused() {
    let memory = Memory::new(KIB);
    let as_file = |address| Link::File(FileLink { bytes: 5000, top: vec![address] });
    let as_folder = |page| Link::Folder(FolderLink { size: Size::default(), page });
    let file_manifest = save(&memory, &random(5000)).await.top[0];
    assert_eq!(flaw(&memory, as_folder(file_manifest)).await, Flaw::Malformed);
    assert_eq!(flaw(&memory, as_file(page(&memory, &[]).page)).await, Flaw::Malformed);
    // The second claims 2^62 entries.
    for junk in [&b""[..], b"\x01\x01\x80\x80\x80\x80\x80\x80\x80\x80\x40"] {
        let junk = store(&memory, junk.into());
        assert_eq!(flaw(&memory, as_folder(junk)).await, Flaw::Malformed);
    }
    assert_eq!(flaw(&memory, as_folder(store(&memory, vec![2].into()))).await, Flaw::Version);
}

#[tokio::test]
async fn endless_trees_are_refused() {
    let memory = Memory::new(KIB);
    let empty = page(&memory, &[]);
    let nest = |inner| page(&memory, &[("a", &Link::Folder(inner))]);
    let nested = (0..200).fold(empty, |inner, _| nest(inner));
    assert_eq!(flaw(&memory, Link::Folder(nested)).await, Flaw::TooDeep);
    let indexed = (0..200).fold(nest(empty), |run, _| index(&memory, &[("a", run)]));
    assert_eq!(flaw(&memory, Link::Folder(indexed)).await, Flaw::TooDeep);

    // A cycle would take a broken hash, which is faked here.
    let cyclic = FolderLink { size: Size { bytes: 0, entries: 1 }, page: Address([0; 32]) };
    let manifest = Manifest::Index(vec![("a".into(), cyclic)]).encode();
    memory.state().chunks.insert(cyclic.page, manifest);
    assert_eq!(flaw(&memory, Link::Folder(cyclic)).await, Flaw::TooDeep);
}

#[tokio::test]
async fn a_few_chunks_that_stand_for_a_vast_tree_are_refused_at_once() {
    let memory = Memory::new(KIB);
    let double = |half| page(&memory, &[("a", &Link::Folder(half)), ("b", &Link::Folder(half))]);
    let vast = (0..60).fold(page(&memory, &[]), |half, _| double(half));
    assert!(matches!(refusal(&memory, Link::Folder(vast)).await, Error::NoRoom { .. }));
    assert_eq!(memory.reader().chunks(&Link::Folder(vast)).await.unwrap().len(), 61);

    let modest = FolderLink { size: Size { bytes: 0, entries: 2 }, ..vast };
    assert_eq!(flaw(&memory, Link::Folder(modest)).await, Flaw::Size);

    let longest = FileLink { bytes: u64::MAX, top: vec![vast.page] };
    assert!(read(&memory, &longest, u64::MAX - 1..u64::MAX).await.is_err());
    assert!(matches!(refusal(&memory, Link::File(longest)).await, Error::NoRoom { .. }));
}

#[tokio::test]
async fn edit_spins_on_oversized_entry() {
    let memory = Memory::new(MIB);
    let large = Link::File(FileLink { bytes: 1, top: vec![Address([0; 32]); 1023] });
    let root = Link::Folder(page(&memory, &[("large", &large)]));
    let mut edit = crate::Edit::new(&memory.reader(), Some(&root));
    let letter = Link::File(save(&memory, b"a letter").await);
    for name in ["a", "z"] {
        let refusal = edit.set(name, Some(letter.clone())).await;
        assert!(
            matches!(&refusal, Err(Error::BadPath { path, .. }) if path == "large"),
            "{refusal:?}"
        );
    }
    edit.set("large", None).await.unwrap();
    edit.set("a", Some(letter)).await.unwrap();
}

#[tokio::test]
async fn diff_never_ends() {
    let memory = Memory::new(KIB);
    let double = |half| page(&memory, &[("a", &Link::Folder(half)), ("b", &Link::Folder(half))]);
    let vast = |bottom| Link::Folder((0..60).fold(bottom, |half, _| double(half)));
    let [one, two] = [b"one", b"two"].map(|bytes| Address::of_chunk(bytes));
    let [one, two] = [one, two].map(|chunk| Link::File(FileLink { bytes: 3, top: vec![chunk] }));
    let bottom = page(&memory, &[("a", &one)]);
    // The second has the same files in other pages, so no difference would ever be found.
    for other in [page(&memory, &[("a", &two)]), index(&memory, &[("a", bottom)])] {
        let go_on = |_| assert!(memory.state().reads < 1_000_000, "it goes on and on");
        let ended = memory.reader().diff(&vast(bottom), &vast(other), 50_000, &go_on).await;
        assert!(matches!(ended, Err(Error::TooDifferent(50_000))), "{ended:?}");
    }
}

/// Some 5,000 chunks, in which the same few pages are described in 580,000 ways. They are listed between
/// two copies of a folder of the same kind, and so on, so a walk that forgets may go through 2^30 times.
fn too_much_to_remember(memory: &Memory) -> Link {
    let empty = Link::File(FileLink { bytes: 0, top: Vec::new() });
    let leaf = |at: usize, variant: usize| {
        let name = format!("{at:03}{variant}");
        let link = page(memory, &[(&name, &empty)]);
        (name, link)
    };
    let mut between = Vec::new();
    for pair in 0..36 {
        let leaves = Vec::from_iter((0..700).map(|at| leaf(at, [pair / 6, pair % 6][at % 2])));
        let mut run =
            index(memory, &Vec::from_iter(leaves.iter().map(|(name, at)| (&**name, *at))));
        for _ in 0..23 {
            between.push(Link::Folder(run));
            run = index(memory, &[(&leaves[0].0, run)]);
        }
    }
    (0..30).fold(empty, |inner, _| {
        let links = [&inner].into_iter().chain(&between).chain([&inner]).cloned().enumerate();
        memory.save_folder(links.map(|(at, link)| FolderEntry { name: format!("{at:03}"), link }))
    })
}

/// It ends a walk that would go on and on.
fn impatient_reader(memory: &Arc<Memory>, most_reads: usize) -> crate::Reader {
    let (counted, before) = (memory.clone(), memory.state().reads);
    memory.reader().with_filter(move |_| {
        let reads = counted.state().reads - before;
        assert!(reads < most_reads, "it goes on and on");
        Ok(())
    })
}

#[tokio::test]
async fn pages_that_are_described_in_ever_new_ways_end_the_search_for_chunks() {
    let memory = Memory::new(MIB);
    let link = too_much_to_remember(&memory);
    let ended = impatient_reader(&memory, 1_000_000).explore(&link, 200_000).await;
    assert!(matches!(ended, Err(Error::TooVast)));
}

#[tokio::test]
async fn pages_that_are_described_in_ever_new_ways_end_a_copy() {
    let memory = Memory::new(MIB);
    let (link, reader) = (too_much_to_remember(&memory), impatient_reader(&memory, 1_000_000));
    let ended = memory.publisher().put_link(&reader, &link, |_| {}).await;
    assert!(matches!(ended, Err(Error::TooVast)), "{ended:?}");
}

#[tokio::test]
async fn pages_that_are_described_in_ever_new_ways_end_the_visit_of_folders() {
    use futures_util::StreamExt;
    let memory = Memory::new(MIB);
    let Link::Folder(folder) = too_much_to_remember(&memory) else { unreachable!() };
    let reader = impatient_reader(&memory, 1_000_000);
    let last = reader.visit_folders(folder, || 64).fold(Ok(()), async |_, page| page).await;
    assert!(matches!(last, Err(Error::TooVast)), "{last:?}");
}

/// Each manifest that does not exist has a whole section searched, and each chunk takes memory.
#[tokio::test]
async fn an_inventory_ends_if_a_file_names_a_great_many_chunks_that_do_not_exist() {
    let memory = Memory::new(MIB);
    let fanout = Manifest::room(MIB) / size_of::<Address>();
    let made_up = |of: (usize, usize)| Address(sectionstore_protocol::Hash::of("made up", &of).0);
    for (stored, reach) in [(50, MIB * fanout), (300, MIB)] {
        let bytes = (reach * fanout) as u64;
        let manifest = |number| {
            let children = (0..fanout).map(|child| made_up((number, child))).collect();
            store(&memory, Manifest::File { bytes, children }.encode())
        };
        let (children, bytes) = ((0..stored).map(manifest).collect(), bytes * stored as u64);
        let top = vec![store(&memory, Manifest::File { bytes, children }.encode())];
        let (link, reader) =
            (Link::File(FileLink { bytes, top }), impatient_reader(&memory, 10_000));
        let ended = crate::audit::Inventory::take(&reader, &link).await;
        assert!(matches!(ended, Err(Error::TooVast)));
    }
}

/// An edit holds a folder's whole index, whose last row is only claimed.
#[tokio::test]
async fn an_edit_ends_if_an_index_names_a_great_many_pages() {
    let memory = Memory::new(MIB);
    let empty = Link::File(FileLink { bytes: 0, top: Vec::new() });
    let first = page(&memory, &[("000000", &empty)]);
    let index_of = |runs: Vec<(String, FolderLink)>| {
        let link = index(&memory, &Vec::from_iter(runs.iter().map(|(name, at)| (&**name, *at))));
        (runs[0].0.clone(), link)
    };
    let row = |high| index_of((0..500).map(|low| (format!("{high:03}{low:03}"), first)).collect());
    let root = Link::Folder(index_of((0..500).map(row).collect()).1);
    let ended = crate::Edit::new(&memory.reader(), Some(&root)).set("000000", None).await;
    assert!(matches!(ended, Err(Error::TooVast)), "{ended:?}");
}

/// Elders check what a version points to, but `bring-back` starts from a record that none has seen.
#[tokio::test]
async fn a_version_that_points_to_another_than_its_number_says_is_refused() {
    let memory = Memory::new(KIB);
    let link = memory.save_folder([]);
    let first = memory.save_version("box", None, &link);
    let second = memory.save_version("box", Some(&first), &link);
    let last = (0..1000).fold(second, |before, _| {
        let mut record = sectionstore_protocol::names::Version::clone(&before.record);
        record.earlier = vec![before.address()];
        store(&memory, record.encode());
        crate::CollectionVersion::new(record)
    });
    let ended = impatient_reader(&memory, 64).version_before(&last, 1).await;
    assert!(matches!(ended, Err(Error::Flawed(_, Flaw::Malformed))), "{ended:?}");
}

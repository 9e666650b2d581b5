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
    error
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

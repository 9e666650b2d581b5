//! Editing and comparing folders that are only in the network.

use std::sync::Mutex;

use super::*;
use crate::{Difference, Edit, FolderEntry};

type Listing = BTreeMap<String, Link>;

pub fn file(number: u64) -> Link {
    let top = vec![sectionstore_protocol::Address::of_chunk(&number.to_le_bytes())];
    Link::File(FileLink { bytes: number % 1000 + 1, top })
}

pub fn folder(memory: &Memory, listing: &Listing) -> Link {
    memory.save_folder(listing.clone().into_iter().map(|(name, link)| FolderEntry { name, link }))
}

async fn commit(memory: &Arc<Memory>, edit: &Edit) {
    memory.publisher().put_chunks(edit.unsaved()).await.unwrap();
}

pub async fn differences(memory: &Arc<Memory>, old: &Link, new: &Link) -> Vec<Difference> {
    let found = Mutex::new(Vec::new());
    memory.reader().diff(old, new, u64::MAX, &|d| found.lock().unwrap().push(d)).await.unwrap();
    let mut found = found.into_inner().unwrap();
    found.sort_by(|a, b| a.path.cmp(&b.path));
    found
}

/// The folder grows to three levels of pages and shrinks to nothing, with names of very unequal length.
#[tokio::test]
async fn an_edited_folder_has_the_link_that_put_would_give_it_and_diff_finds_each_change() {
    let (memory, elsewhere) = (Memory::new(KIB), Memory::new(KIB));
    let (mut rng, mut listing) = (fastrand::Rng::with_seed(1), Listing::new());
    let (mut root, mut earlier) =
        (folder(&memory, &listing), (folder(&memory, &listing), Listing::new()));
    for round in 0.. {
        let is_growing = round < 900;
        let (name, link) =
            match rng.choice(listing.keys()).filter(|_| !is_growing || rng.u8(..5) == 0) {
                Some(name) => (name.clone(), (rng.u8(..4) == 0).then(|| file(round))),
                None if is_growing => {
                    let padding = if rng.u8(..6) == 0 { rng.usize(..240) } else { 0 };
                    (format!("{}{}", rng.u32(..100_000), "x".repeat(padding)), Some(file(round)))
                }
                None => break,
            };
        match link.clone() {
            Some(link) => listing.insert(name.clone(), link),
            None => listing.remove(&name),
        };
        let mut edit = Edit::new(&memory.reader(), Some(&root));
        edit.set(&name, link).await.unwrap();
        commit(&memory, &edit).await;
        root = edit.link().clone();
        assert_eq!(root, folder(&elsewhere, &listing), "round {round}");

        if rng.u8(..20) == 0 {
            let (old_root, old) = std::mem::replace(&mut earlier, (root.clone(), listing.clone()));
            let names = std::collections::BTreeSet::from_iter(old.keys().chain(listing.keys()));
            let expected = names.into_iter().map(|name| {
                let [old, new] = [&old, &listing].map(|side| side.get(name).cloned());
                Difference { path: name.clone(), old, new }
            });
            let expected = Vec::from_iter(expected.filter(|d| d.old != d.new));
            assert_eq!(differences(&memory, &old_root, &root).await, expected);
        }
    }
}

#[tokio::test]
async fn an_edit_and_its_diff_read_and_write_few_pages_of_a_large_folder() {
    let memory = Memory::new(MIB);
    let root = folder(&memory, &(0..200_000).map(|n| (format!("{n:08}.tif"), file(n))).collect());
    let pages = memory.state().chunks.len();
    let mut edit = Edit::new(&memory.reader(), Some(&root));
    edit.set("00123456/new/page.tif", Some(file(1))).await.unwrap();
    commit(&memory, &edit).await;
    let found = differences(&memory, &root, edit.link()).await;
    assert_eq!((found.len(), &*found[0].path), (1, "00123456"));
    let (reads, written) = {
        let state = memory.state();
        (state.reads, state.chunks.len() - pages)
    };
    assert!(pages > 400 && reads < 25 && written < 12, "{reads} and {written} of {pages}");
}

#[tokio::test]
async fn an_edit_makes_folders_on_the_way_and_refuses_what_cannot_be() {
    let memory = Memory::new(KIB);
    let mut edit = Edit::new(&memory.reader(), None);
    edit.set("a/b/c", Some(file(1))).await.unwrap();
    edit.set("a/d", edit.get("a/b").await.unwrap()).await.unwrap();
    edit.set("a/b/c", None).await.unwrap();
    let before = edit.link().clone();
    for path in ["", "a/d/c/e", "a/../x", &"x".repeat(256), &"x/".repeat(128)] {
        assert!(
            matches!(edit.set(path, Some(file(2))).await, Err(Error::BadPath { .. })),
            "{path}"
        );
    }
    let vast = Link::File(FileLink { bytes: u64::MAX, top: Vec::new() });
    assert!(matches!(edit.set("vast", Some(vast)).await, Err(Error::BadPath { .. })));
    assert!(matches!(edit.set("x/y", None).await, Err(Error::NoSuchPath(_))));
    assert_eq!(*edit.link(), before);

    commit(&memory, &edit).await;
    assert_eq!(memory.reader().resolve(&before, "a/d/c").await.unwrap(), file(1));
    assert_eq!(memory.reader().resolve(&before, "a/b").await.unwrap().entries(), 0);
    edit.set("", None).await.unwrap();
    assert_eq!(edit.link().entries(), 0);
}

#[tokio::test]
async fn many_paths_at_once_give_the_link_that_put_would() {
    let (memory, mut rng) = (Memory::new(KIB), fastrand::Rng::with_seed(2));
    for _ in 0..20 {
        let [mut outer, mut inner] = [Listing::new(), Listing::new()];
        let both = |outer: &mut Listing, inner: &Listing| {
            outer.insert("5".into(), folder(&memory, inner));
            folder(&memory, outer)
        };
        for round in 0..12 {
            let mut edit = Edit::new(&memory.reader(), Some(&both(&mut outer, &inner)));
            let (start, width, mut all) = (rng.u32(10..90_000), 10 << rng.u32(..14), Vec::new());
            for _ in 0..1 << rng.u32(..9) {
                let padding = if rng.u8(..6) == 0 { rng.usize(..240) } else { 0 };
                let name = format!("{}{}", start + rng.u32(..width), "x".repeat(padding));
                let (listing, above) =
                    if rng.bool() { (&mut outer, "") } else { (&mut inner, "5/") };
                all.push((format!("{above}{name}"), file(round)));
                listing.insert(name, file(round));
            }
            edit.set_all(all).await.unwrap();
            assert_eq!(edit.made(), edit.unsaved().len(), "it keeps pages that it does not use");
            assert_eq!(*edit.link(), both(&mut outer, &inner));
        }
    }
}

#[tokio::test]
async fn a_folder_fits_a_path_exactly_if_get_opens_all_of_it_there() {
    let memory = Memory::new(KIB);
    let deep = memory.save_repetitive(&[1; 100]);
    for (depth, fits) in [(28, true), (29, false)] {
        let (mut edit, path) = (Edit::new(&memory.reader(), None), "e/".repeat(depth));
        assert_eq!(edit.ensure_fits(&path, &deep).await.is_ok(), fits);
        edit.set(&path, Some(deep.clone())).await.unwrap();
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(edit.reader().get(edit.link(), dir.path(), |_| {}).await.is_ok(), fits);
    }
}

#[tokio::test]
async fn a_second_try_at_a_version_does_not_save_the_pages_of_a_put_again() {
    let (memory, dir) = (Memory::new(1024), tempfile::tempdir().unwrap());
    std::fs::create_dir_all(dir.path().join("a/b/c")).unwrap();
    let (listing, publisher) =
        (crate::Listing::of(dir.path(), &[]).await.unwrap(), memory.publisher());
    let (link, pages) = publisher.put_files(listing, |_| {}).await.unwrap();
    for (path, unsaved) in [("first", 5), ("second", 1)] {
        let mut edit = Edit::new(&memory.reader(), None);
        edit.take_in(&pages);
        edit.set(path, Some(link.clone())).await.unwrap();
        assert_eq!(edit.unsaved().len(), unsaved);
        edit.save_pages(&publisher).await.unwrap();
        assert_eq!(memory.reader().chunks(edit.link()).await.unwrap().len(), 5);
    }
}

#[tokio::test]
async fn an_edit_over_anothers_reader_saves_that_ones_pages_too() {
    let memory = Memory::new(KIB);
    let mut first = Edit::new(&memory.reader(), None);
    first.set("box/a", Some(file(1))).await.unwrap();
    let mut second = Edit::new(&first.reader(), Some(first.link()));
    second.set("b", Some(file(2))).await.unwrap();
    memory.publisher().put_chunks(second.unsaved()).await.unwrap();
    assert_eq!(memory.reader().resolve(second.link(), "box/a").await.unwrap(), file(1));
}

#[tokio::test]
async fn a_second_try_at_a_restore_reads_none_of_its_folders_again() {
    let memory = Memory::new(KIB);
    let keeping = crate::Attributes::keeping(&memory.reader());
    let (mut edit, mut rows) =
        (Edit::new(&memory.reader(), None), crate::Attributes::of(&keeping, None));
    for number in 0..50 {
        edit.set(&format!("boxes/{number}/page"), Some(file(number))).await.unwrap();
    }
    rows.set("elsewhere", &file(0), Some(b"a row"));
    rows.attach_to(&mut edit).await.unwrap();
    memory.publisher().put_chunks(edit.unsaved()).await.unwrap();
    let earlier = edit.attributes.clone().flatten();
    for expected in [50..100, 0..2] {
        memory.state().reads = 0;
        let mut restore = Edit::new(&memory.reader(), Some(edit.link()));
        crate::Attributes::of(&keeping, None)
            .bring_back(earlier.as_ref(), "boxes", &mut restore)
            .await
            .unwrap();
        assert!(expected.contains(&memory.state().reads));
    }
}

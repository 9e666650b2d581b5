//! Names whose accents are stored in different ways.

use super::edits::{differences, file, folder};
use super::*;
use crate::Edit;

const MAC: &str = "Mu\u{308}ller";
const TYPED: &str = "M\u{fc}ller";

fn of(memory: &Memory, entries: &[(&str, &Link)]) -> Link {
    folder(memory, &entries.iter().map(|(name, link)| ((*name).into(), (*link).clone())).collect())
}

#[tokio::test]
async fn each_spelling_finds_each_other_in_few_pages_of_a_large_folder() {
    // As it is typed, as a Mac stores it, as Windows types Vietnamese, and with the accents swapped.
    let spellings = ["\u{1ec7}", "e\u{323}\u{302}", "\u{ea}\u{323}", "e\u{302}\u{323}"];
    let name = |n: u64, way: u64| {
        let [a, b] = [way % 4, way / 4 % 4].map(|at| spellings[at as usize]);
        format!("Vi{a}t {n:05} Hu{b}.tif")
    };
    let memory = Memory::new(4 * KIB);
    let root = folder(&memory, &(0..50_000).map(|n| (name(n, n), file(n))).collect());
    assert!(memory.state().chunks.len() > 1000);
    for (n, way) in (0..50_000).step_by(997).flat_map(|n| (0..16).map(move |way| (n, way))) {
        memory.state().reads = 0;
        assert_eq!(memory.reader().resolve(&root, &name(n, way)).await.unwrap(), file(n));
        let (reads, most) = (memory.state().reads, if way == n % 16 { 3 } else { 16 });
        assert!(reads <= most, "{reads} pages for {n} in spelling {way}");
    }
    for absent in ["Viet 00001 Hue.tif", &name(50_000, 0), &"\u{302}".repeat(60_000)] {
        assert!(matches!(memory.reader().resolve(&root, absent).await, Err(Error::NoSuchPath(_))));
    }
}

#[tokio::test]
async fn an_edit_keeps_the_stored_spelling_and_makes_no_twin() {
    let memory = Memory::new(KIB);
    let boxed = |n| of(&memory, &[(MAC, &of(&memory, &[(TYPED, &file(n))]))]);
    let mut edit = Edit::new(&memory.reader(), Some(&boxed(1)));
    edit.set(&format!("{TYPED}/{MAC}"), Some(file(2))).await.unwrap();
    assert_eq!(*edit.link(), boxed(2));
    edit.set(TYPED, None).await.unwrap();
    assert_eq!(edit.link().entries(), 0);
}

#[tokio::test]
async fn among_twins_the_exact_spelling_wins_and_a_takedown_finds_all() {
    let memory = Memory::new(KIB);
    let [mac, typed] = [1, 2].map(|n| of(&memory, &[("letter", &file(n))]));
    let (root, reader) = (of(&memory, &[(MAC, &mac), (TYPED, &typed)]), memory.reader());
    assert_eq!(reader.resolve(&root, MAC).await.unwrap(), mac);
    assert_eq!(reader.resolve(&root, TYPED).await.unwrap(), typed);
    let all = reader.resolve_twins(&root, &format!("{TYPED}/letter")).await;
    assert_eq!(
        Vec::from_iter(all.into_iter().map(|(path, link)| (path, link.unwrap()))),
        [(format!("{TYPED}/letter"), file(2)), (format!("{MAC}/letter"), file(1))]
    );
    let mut edit = Edit::new(&reader, Some(&root));
    edit.set(MAC, None).await.unwrap();
    assert_eq!(*edit.link(), of(&memory, &[(TYPED, &typed)]));
}

#[tokio::test]
async fn a_diff_looks_into_a_folder_that_is_spelt_anew() {
    let memory = Memory::new(KIB);
    let [old, new] = [(MAC, 1), (TYPED, 2)].map(|(name, n)| {
        let inner = of(&memory, &[(name, &file(0)), ("letter", &file(n))]);
        of(&memory, &[(name, &inner), ("Mz", &file(0))])
    });
    let (path, [was, is]) = (format!("{TYPED}/letter"), [1, 2].map(|n| Some(file(n))));
    assert_eq!(
        differences(&memory, &old, &new).await,
        [crate::Difference { path, old: was, new: is }]
    );
}

#[tokio::test]
async fn a_fetch_over_an_earlier_copy_makes_no_twin_and_keeps_stored_ones() {
    let (memory, copy) = (Memory::new(KIB), tempfile::tempdir().unwrap());
    let [old, new] = [b"old", b"new"].map(async |bytes| Link::File(save(&memory, bytes).await));
    let (old, new) = (old.await, new.await);
    let (old, new) = (of(&memory, &[(MAC, &old)]), of(&memory, &[(TYPED, &new)]));
    let mut version = None;
    for entries in [&[(MAC, &old)][..], &[(TYPED, &new)], &[(MAC, &old), (TYPED, &new)]] {
        let root = of(&memory, entries);
        let next = memory.save_version("maps", version.as_ref(), &root);
        let head = version.insert(next).head();
        memory.reader().get_over_versions(&root, (head, ""), copy.path(), |_| {}).await.unwrap();
        assert_eq!(memory.publisher().put(copy.path(), |_| {}).await.unwrap(), root);
    }
}

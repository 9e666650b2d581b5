//! What a takedown covers and spares.

use std::collections::BTreeSet;

use sectionstore_protocol::Address;

use super::hostile::{page, store};
use super::*;
use crate::cover::{Cover, TakedownLine, compute};
use crate::link::Size;
use crate::manifest::Manifest;
use crate::{FolderEntry, FolderLink};

async fn cover(memory: &Arc<Memory>, lines: &[(Link, String)], collections: &[Link]) -> Cover {
    let mut lines =
        Vec::from_iter(lines.iter().cloned().map(|(root, path)| TakedownLine::new(root, path)));
    for line in &mut lines {
        line.resolve(&memory.reader()).await.unwrap();
    }
    compute(&memory.reader(), &lines, collections, &|_, _| {}).await.unwrap()
}

/// Every path under `root`, as the links on the way and the names between them.
async fn all_paths(memory: &Arc<Memory>, root: &Link) -> Vec<(Vec<Link>, Vec<String>)> {
    let (mut paths, mut next) = (vec![(vec![root.clone()], Vec::new())], 0);
    while let Some((links, names)) = paths.get(next).cloned() {
        if let Some(Link::Folder(folder)) = links.last() {
            let entries: Vec<_> = memory.reader().list(folder).try_collect().await.unwrap();
            paths.extend(entries.into_iter().map(|FolderEntry { name, link }| {
                ([&links[..], &[link]].concat(), [&names[..], &[name]].concat())
            }));
        }
        next += 1;
    }
    paths
}

/// The definition, worked out path by path, on trees that share much of their content.
#[tokio::test]
async fn a_line_covers_its_chunks_less_those_that_a_path_which_is_not_covered_reaches() {
    let (mut spared, mut covered) = (0, 0);
    for seed in 0..150 {
        let (memory, mut rng) = (Memory::new(KIB), fastrand::Rng::with_seed(seed));
        let mut links = Vec::new();
        for _ in 0..6 {
            let chunks = Vec::from_iter((0..rng.usize(..70)).map(|_| [rng.u8(..); KIB]));
            links.push(Link::File(save(&memory, chunks.as_flattened()).await));
        }
        for _ in 0..7 {
            let entries = ["a", "b", "c"].map(|name| (name, &links[rng.usize(..links.len())]));
            links.push(Link::Folder(page(&memory, &entries)));
        }
        let (collections, mut lines) = (&links[11..], Vec::new());
        for _ in 0..rng.usize(1..4) {
            let root = &links[rng.usize(4..links.len())];
            let (way, names) = rng.choice(all_paths(&memory, root).await).unwrap();
            lines.push((root.clone(), names, way.last().unwrap().clone()));
        }

        let mut reached = BTreeSet::new();
        for collection in collections {
            for (way, names) in all_paths(&memory, collection).await {
                let is_covered = lines.iter().any(|(root, path, target)| {
                    (0..way.len()).filter(|at| names[*at..].starts_with(path)).any(|at| {
                        let is_namesake = collections.contains(&way[at]) && !path.is_empty();
                        way[at] == *root || is_namesake && way[at + path.len()] == *target
                    })
                });
                match way.last().filter(|_| !is_covered) {
                    Some(Link::Folder(folder)) => drop(reached.insert(folder.page)),
                    Some(file) => reached.extend(memory.reader().chunks(file).await.unwrap()),
                    None => {}
                }
            }
        }
        let written = lines.iter().map(|(root, path, _)| (root.clone(), path.join("/")));
        let found = cover(&memory, &Vec::from_iter(written), collections).await;
        for ((_, _, target), mut outcome) in lines.iter().zip(found.lines) {
            let under = memory.reader().chunks(target).await.unwrap();
            outcome.covered.sort();
            assert!(outcome.covered.iter().eq(under.difference(&reached)), "seed {seed}");
            assert_eq!(
                outcome.spared as usize,
                under.intersection(&reached).count(),
                "seed {seed}"
            );
            assert_eq!(outcome.spared_by.is_some(), outcome.spared > 0, "seed {seed}");
            (spared, covered) = (spared + outcome.spared, covered + outcome.covered.len());
        }
    }
    assert!(spared > 1000 && covered > 1000, "{spared} spared and {covered} covered");
}

#[tokio::test]
async fn a_few_chunks_that_stand_for_a_vast_tree_are_covered_and_spared_at_once() {
    let memory = Memory::new(KIB);
    let double = |half: Link| Link::Folder(page(&memory, &[("a", &half), ("b", &half)]));
    let vast = (0..60).fold(Link::Folder(page(&memory, &[])), |half, _| double(half));
    let lines = [(double(vast.clone()), String::new()), (vast.clone(), "a/a/a".to_owned())];
    let found = cover(&memory, &lines, &[vast]).await.lines;
    assert_eq!(
        Vec::from_iter(found.iter().map(|o| (o.covered.len(), o.spared))),
        [(1, 61), (0, 58)]
    );
}

#[tokio::test]
async fn a_flawed_entry_hides_nothing_from_a_line() {
    let memory = Memory::new(KIB);
    let inner = page(&memory, &[("secret", &Link::File(save(&memory, b"secret").await))]);
    let misdescribed = Link::Folder(FolderLink { size: Size::default(), ..inner });
    let foreign = Link::File(FileLink { bytes: 1, top: Vec::new() });
    let junk = store(&memory, Manifest::File { bytes: 0, children: Vec::new() }.encode());
    let junk = Link::Folder(FolderLink { size: Size::default(), page: junk });
    let entries =
        [("a", &misdescribed), ("b", &foreign), ("c", &junk), ("d", &Link::Folder(inner))];
    let found =
        cover(&memory, &[(Link::Folder(page(&memory, &entries)), String::new())], &[]).await;
    assert!(found.lines[0].covered.contains(&Address::of_chunk(b"secret")));
    assert!(found.lines[0].unread.is_none());
}

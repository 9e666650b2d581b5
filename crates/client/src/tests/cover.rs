//! What a takedown covers and spares.

use std::collections::BTreeSet;

use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Params};

use super::hostile::{page, store};
use super::*;
use crate::cover::{Cover, TakedownLine, compute};
use crate::link::Size;
use crate::manifest::Manifest;
use crate::takedown::cover_names;
use crate::{CollectionVersion, Flaw, FolderEntry, FolderLink, Sparing};
use sectionstore_protocol::names::STRIDE;

async fn cover(memory: &Arc<Memory>, lines: &[(Link, String)], collections: &[Link]) -> Cover {
    let mut lines =
        Vec::from_iter(lines.iter().cloned().map(|(root, path)| TakedownLine::new(root, path)));
    for line in &mut lines {
        line.resolve(&memory.reader()).await.unwrap();
    }
    compute(&memory.reader(), &lines, collections).await.unwrap()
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

/// What a line covers if `collection` spares, and how many reads that takes.
async fn with_reads(memory: &Arc<Memory>, line: (Link, &str), collection: Link) -> (Cover, usize) {
    let before = memory.state().reads;
    let found = cover(memory, &[(line.0, line.1.to_owned())], &[collection]).await;
    (found, memory.state().reads - before)
}

/// A file of 29 GB in five chunks lies at the path of a line, in a later version.
#[tokio::test]
async fn withdraw_never_ends() {
    let memory = Memory::new(KIB);
    let (mut bytes, mut top) = (KIB as u64, store(&memory, vec![0; KIB].into()));
    for _ in 0..5 {
        bytes *= 31;
        top = store(&memory, Manifest::File { bytes, children: vec![top; 31] }.encode());
    }
    let files = [save(&memory, b"illegal").await, FileLink { bytes, top: vec![top] }];
    let [old, new] = files.map(|file| Link::Folder(page(&memory, &[("it", &Link::File(file))])));
    let (found, reads) = with_reads(&memory, (old, "it"), new).await;
    assert!(reads < 10, "{reads} reads");
    assert!(found.unread.is_none() && found.lines[0].covered == [Address::of_chunk(b"illegal")]);
}

/// What lies beyond a bound is unread, and so no purge takes the file at the bottom.
#[tokio::test]
async fn deep_collection_exhausts_takedowns() {
    let memory = Memory::new(KIB);
    let file = Link::File(save(&memory, b"deep").await);
    let nest = |depth| {
        (0..depth)
            .fold(file.clone(), |link, _| Link::Folder(page(&memory, &[(&"x".repeat(255), &link)])))
    };
    let (found, _) = with_reads(&memory, (file.clone(), ""), nest(128)).await;
    assert!(found.unread.is_none());
    let (found, reads) = with_reads(&memory, (file.clone(), ""), nest(2000)).await;
    assert!(reads < 140, "{reads} reads");
    assert!(matches!(found.unread, Some(Error::Flawed(_, Flaw::TooDeep))));
}

/// Each entry claims another size for one page, or names a page that is nowhere.
#[tokio::test]
async fn a_walk_of_a_folder_that_is_mostly_in_vain_ends_early_and_says_so() {
    for is_missing in [false, true] {
        let memory = Memory::new(32 * KIB);
        let empty = page(&memory, &[]).page;
        let junk = memory.save_folder((1..200_000u64).map(|bytes| {
            let page = if is_missing { Address::of_chunk(&bytes.to_le_bytes()) } else { empty };
            let link = Link::Folder(FolderLink { size: Size { bytes, entries: 0 }, page });
            FolderEntry { name: bytes.to_string(), link }
        }));
        let file = Link::File(save(&memory, b"illegal").await);
        let (found, reads) = with_reads(&memory, (file.clone(), ""), junk.clone()).await;
        assert!(found.unread.is_some() && reads < 10_000, "{reads} reads");
        let (found, reads) = with_reads(&memory, (junk, ""), file).await;
        assert!(found.lines[0].unread.is_some() && reads < 10_000, "{reads} reads");
    }
}

/// The first version alone has the scan.
#[tokio::test]
async fn a_purge_reads_what_versions_share_once_and_names_those_that_it_cannot_read() {
    let memory = Memory::new(KIB);
    let scan = Link::File(save(&memory, &random(40 * KIB)).await);
    let (old, other) = (page(&memory, &[("scan", &scan)]), page(&memory, &[]));
    let mut newest = memory.save_version("maps", None, &Link::Folder(old));
    for _ in 2..=300 {
        newest = memory.save_version("maps", Some(&newest), &Link::Folder(other));
    }
    let line =
        TakedownLine::of_chunks(Vec::from_iter(memory.reader().chunks(&scan).await.unwrap()));
    let mut sparing = Sparing { earlier_versions: true, ..Sparing::default() };
    let look = async |newest: &CollectionVersion, sparing: &Sparing| {
        let heads = [(newest.name().clone(), newest.head())].into();
        let lines = std::slice::from_ref(&line);
        let cover = cover_names(&memory.reader(), lines, sparing, (&heads, None)).await.unwrap().0;
        let unread = BTreeSet::from_iter(cover.unread_in.iter().map(|root| root.to_string()));
        (cover.lines[0].covered.len(), Vec::from_iter(unread).join(" "))
    };
    let before = memory.state().reads;
    assert_eq!(look(&newest, &sparing).await, (0, String::new()));
    assert!(memory.state().reads - before < 310);

    // Only version 300 leads to 299. A later release may read the manifest of 301, and the link of 302.
    memory.state().unavailable.insert(newest.address());
    let later = FolderLink { page: store(&memory, vec![2, 0].into()), ..other };
    newest = memory.save_version("maps", Some(&newest), &Link::Folder(later));
    let cast = Cast::new(Params::default());
    let record = cast.version("maps", Some(&newest.record), "an unknown link").version;
    store(&memory, record.encode());
    let newest = CollectionVersion::new(record);
    let unread = "maps@297 maps@298 maps@299 maps@300 maps@301 maps@302".to_owned();
    assert_eq!(look(&newest, &sparing).await, (0, unread));
    sparing.given_up.insert("maps".parse().unwrap());
    assert_eq!(look(&newest, &sparing).await, (0, String::new()));
}

/// The first version alone has the scan, and two re-foundings lie after it.
#[tokio::test]
async fn a_purge_spares_the_versions_before_a_skip() {
    let memory = Memory::new(KIB);
    let (line, with_scan) = buried_scan(&memory, 1).await;
    let (mut versions, empty) = (Vec::new(), Link::Folder(page(&memory, &[])));
    for (closed, link) in [(1, &with_scan), (1, &empty), (2, &empty), (3, &empty), (3, &empty)] {
        versions.push(memory.save_version_above("maps", closed * STRIDE, versions.last(), link));
    }
    let heads = BTreeMap::from([(versions[4].name().clone(), versions[4].head())]);
    let look = async |looked_at: Option<&CollectionVersion>| {
        let looked_at = looked_at.iter().map(|it| (it.name().clone(), it.head())).collect();
        let sparing = Sparing { earlier_versions: true, looked_at, ..Sparing::default() };
        let lines = std::slice::from_ref(&line);
        let cover = cover_names(&memory.reader(), lines, &sparing, (&heads, None)).await.unwrap().0;
        (cover.lines[0].covered.len(), cover.unread_in.len())
    };
    assert_eq!(look(None).await, (0, 0));
    assert_eq!(look(Some(&versions[1])).await, (1, 0), "the second look is only at later versions");
    memory.state().unavailable.insert(versions[1].address());
    assert_eq!(look(None).await, (1, 1));
}

/// A folder that spends the budget of any walk.
fn vast_folder(memory: &Arc<Memory>) -> Link {
    let empty = page(memory, &[]).page;
    memory.save_folder((1..6_000u64).map(|bytes| {
        let link = Link::Folder(FolderLink { size: Size { bytes, entries: 0 }, page: empty });
        FolderEntry { name: bytes.to_string(), link }
    }))
}

/// What a purge of `line` deletes if `maps` has these `versions`, and the versions that it cannot read.
async fn purge_among(
    memory: &Arc<Memory>,
    line: TakedownLine,
    versions: &[Link],
    given_up: &[&str],
) -> (Vec<Address>, Vec<String>) {
    let save = |last: Option<_>, link| Some(memory.save_version("maps", last.as_ref(), link));
    let newest = versions.iter().fold(None, save).unwrap();
    let heads = [(newest.name().clone(), newest.head())].into();
    let given_up = given_up.iter().map(|root| root.parse().unwrap()).collect();
    let sparing = Sparing { earlier_versions: true, given_up, ..Sparing::default() };
    let mut cover =
        cover_names(&memory.reader(), &[line], &sparing, (&heads, None)).await.unwrap().0;
    let unread = BTreeSet::from_iter(cover.unread_in.iter().map(|root| root.to_string()));
    (cover.lines.remove(0).covered, Vec::from_iter(unread))
}

/// A line for a scan, and a folder that has it `depth` folders down.
async fn buried_scan(memory: &Arc<Memory>, depth: usize) -> (TakedownLine, Link) {
    let scan = Link::File(save(memory, b"scan").await);
    (TakedownLine::of_chunks(vec![Address::of_chunk(b"scan")]), bury(memory, scan, depth))
}

fn bury(memory: &Arc<Memory>, link: Link, depth: usize) -> Link {
    (0..depth).fold(link, |link, _| Link::Folder(page(memory, &[("in", &link)])))
}

/// The steward gives up the versions that the purge names, or the whole name.
#[tokio::test]
async fn a_thiefs_vast_version_keeps_no_honest_one_from_sparing() {
    let memory = Memory::new(32 * KIB);
    let (line, honest) = buried_scan(&memory, 100).await;
    let (vast, empty) = (vast_folder(&memory), Link::Folder(page(&memory, &[])));
    let mut long = vec![honest.clone()];
    long.extend(std::iter::repeat_n(empty.clone(), 200).chain([vast.clone(), empty.clone()]));
    let histories = [
        (long, "maps@202"),
        (vec![honest.clone(), vast.clone(), empty.clone()], "maps@2"),
        (vec![vast.clone(), honest.clone(), empty.clone()], "maps@1"),
    ];
    for (versions, thiefs) in histories {
        let purge = |given_up| purge_among(&memory, line.clone(), &versions, given_up);
        assert_eq!(purge(&["maps"]).await, (vec![], vec![]));
        assert_eq!(purge(&[]).await.1, [thiefs]);
        assert_eq!(purge(&[thiefs]).await, (vec![], vec![]));
    }

    // He has more versions than a name has budgets, between honest ones.
    for place in [1, 43] {
        let mut versions = vec![empty.clone(); 45];
        versions[2..42].fill(vast.clone());
        versions[place] = honest.clone();
        assert_eq!(purge_among(&memory, line.clone(), &versions, &["maps"]).await.0, []);
    }
}

/// The thief's versions have the honest one so deep down that the walk ends inside it.
#[tokio::test]
async fn a_thiefs_deep_version_keeps_no_honest_one_from_sparing() {
    let memory = Memory::new(KIB);
    let (line, honest) = buried_scan(&memory, 3).await;
    let mut versions = vec![bury(&memory, honest.clone(), 128); 401];
    versions[200] = honest;
    assert_eq!(purge_among(&memory, line, &versions, &["maps"]).await, (vec![], vec![]));
}

/// The steward gives up the whole name, and so cannot know which versions are the thief's.
#[tokio::test]
async fn an_honest_version_between_many_vast_ones_spares() {
    let memory = Memory::new(32 * KIB);
    let (line, honest) = buried_scan(&memory, 100).await;
    let mut versions = vec![vast_folder(&memory); 41];
    versions[20] = honest;
    assert_eq!(purge_among(&memory, line.clone(), &versions, &["maps"]).await, (vec![], vec![]));

    // Those that he names by their numbers take little time, however many they are.
    let thiefs = Vec::from_iter((1..=41).filter(|n| *n != 21).map(|n| format!("maps@{n}")));
    let given_up = Vec::from_iter(thiefs.iter().map(String::as_str).chain(["maps"]));
    let before = memory.state().reads;
    assert_eq!(purge_among(&memory, line, &versions, &given_up).await, (vec![], vec![]));
    assert!(memory.state().reads - before < 17 * 6_000);
}

/// The thief's versions have the honest one just so far down that it is not opened again at the top.
#[tokio::test]
async fn a_thiefs_version_keeps_no_deeply_nested_honest_one_from_sparing() {
    let memory = Memory::new(KIB);
    let (line, honest) = buried_scan(&memory, 128).await;
    let mut versions = vec![bury(&memory, honest.clone(), 16); 401];
    versions[200] = honest;
    assert_eq!(purge_among(&memory, line, &versions, &["maps"]).await, (vec![], vec![]));
}

/// A thief restores the first version, and the steward withdraws all of the thief's.
#[tokio::test]
async fn withdrawing_a_whole_version_covers_no_other_that_has_the_same_link() {
    let memory = Memory::new(KIB);
    let ((_, first), empty) = (buried_scan(&memory, 1).await, Link::Folder(page(&memory, &[])));
    let named = Some("maps@3".parse().unwrap());
    let line = TakedownLine { named, ..TakedownLine::new(first.clone(), String::new()) };
    let mut versions = [first.clone(), empty.clone(), first, empty.clone()];
    assert_eq!(purge_among(&memory, line.clone(), &versions, &[]).await.0, []);
    versions[0] = empty;
    assert_eq!(purge_among(&memory, line, &versions, &[]).await.0.len(), 2);
}

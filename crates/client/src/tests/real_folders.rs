//! Folders as archives have them: with clutter, and with backups running.

use std::os::unix::fs::{PermissionsExt, symlink};

use sectionstore_protocol::Address;
use tempfile::{TempDir, tempdir};

use super::*;
use crate::{Listing, TransferProgress};

/// The kernel's clock for files ticks only every few milliseconds.
const FILE_CLOCK_TICK: std::time::Duration = std::time::Duration::from_millis(50);

fn folder_of<'a>(paths: impl IntoIterator<Item = &'a str>) -> TempDir {
    let dir = tempdir().unwrap();
    for name in paths {
        let path = dir.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, name).unwrap();
    }
    dir
}

async fn obstacles(dir: &Path, patterns: &[&str]) -> Vec<PathBuf> {
    let exclusions = Vec::from_iter(patterns.iter().map(|it| it.parse().unwrap()));
    match Listing::of(dir, &exclusions).await {
        Err(Error::Unsavable(all)) => all.into_iter().map(|it| it.path).collect(),
        other => other.map(|_| Vec::new()).unwrap(),
    }
}

#[tokio::test]
async fn one_run_names_every_obstacle_that_is_not_excluded() {
    let dir = folder_of(["a/fine", "z/fine"]);
    let links = ["a/link", "link", "z/other"].map(|name| dir.path().join(name));
    links.iter().for_each(|link| symlink("fine", link).unwrap());
    assert_eq!(obstacles(dir.path(), &[]).await, links);
    assert_eq!(obstacles(dir.path(), &["link"]).await, links[2..]);
}

#[tokio::test]
async fn a_folder_with_exclusions_has_the_link_of_one_without_those_files() {
    let (memory, all) = (Memory::new(KIB), ["a.tmp", "b/.c.tmp", "b/b", "b/d/e", "Mu\u{308}ller"]);
    let cases: [(_, &[usize]); 7] = [
        ("*.tmp", &[2, 3, 4]),
        ("./*.tmp", &[1, 2, 3, 4]),
        ("b/b", &[0, 1, 3, 4]),
        ("b/b/", &[0, 1, 2, 3, 4]),
        ("/b/", &[0, 4]),
        ("**/d", &[0, 1, 2, 4]),
        ("M\u{fc}ller", &[0, 1, 2, 3]),
    ];
    for (pattern, left) in cases {
        let (whole, rest) = (folder_of(all), folder_of(left.iter().map(|at| all[*at])));
        let listing = Listing::of(whole.path(), &[pattern.parse().unwrap()]).await.unwrap();
        let link = memory.publisher().put_listing(listing, |_| {}).await.unwrap();
        assert_eq!(link, memory.publisher().put(rest.path(), |_| {}).await.unwrap(), "{pattern}");
    }
}

#[tokio::test]
async fn a_pattern_that_begins_above_the_folder_does_not_let_its_file_out() {
    let dir = folder_of(["box/private"]);
    let (top, private) = (dir.path().join("box"), dir.path().join("box/private"));
    for pattern in ["box/private", private.to_str().unwrap()] {
        assert_eq!(obstacles(&top, &[pattern]).await, [&*private]);
    }
}

#[tokio::test]
async fn a_new_link_or_mode_does_not_end_a_put() {
    let (memory, [dir, backup]) = (Memory::new(KIB), [(); 2].map(|()| tempdir().unwrap()));
    let path = dir.path().join("file");
    fs::write(&path, random(2000 * KIB)).unwrap();
    // Once between listing and sending, and once while it is sent.
    for after_bytes in [0, KIB as u64] {
        let listing = Listing::of(dir.path(), &[]).await.unwrap();
        let back_up = once_read_ahead(&listing, after_bytes, || {
            fs::hard_link(&path, backup.path().join(after_bytes.to_string())).unwrap();
            fs::set_permissions(&path, PermissionsExt::from_mode(0o400)).unwrap();
        });
        let link = memory.publisher().put_listing(listing, back_up).await.unwrap();
        assert_eq!(link, memory.publisher().put(dir.path(), |_| {}).await.unwrap());
    }
    assert_eq!(fs::read_dir(backup.path()).unwrap().count(), 2);
}

/// Holds a `put` up `after_bytes`, until it has read ahead to the end, and then has `meddle` run.
fn once_read_ahead<F: Fn()>(
    listing: &Listing,
    after_bytes: u64,
    meddle: F,
) -> impl Fn(TransferProgress) + use<F> {
    let (tree, began) = (listing.tree.clone(), std::time::Instant::now());
    move |progress| {
        if progress.done_bytes == after_bytes {
            while !tree.is_learnt() {
                assert!(began.elapsed().as_secs() < 300, "nothing reads ahead");
                std::thread::sleep(FILE_CLOCK_TICK);
            }
            std::thread::sleep(FILE_CLOCK_TICK);
            meddle();
        }
    }
}

#[tokio::test]
async fn a_pattern_that_begins_at_the_root_does_not_let_its_file_out_of_a_relative_path() {
    let (top, this) = (Path::new("src/tests"), Path::new("src/tests/real_folders.rs"));
    let pattern = std::path::absolute(this).unwrap();
    assert_eq!(obstacles(top, &[pattern.to_str().unwrap()]).await, [this]);
}

#[tokio::test]
async fn a_pattern_that_matches_a_folder_above_the_top_is_no_obstacle() {
    let dir = folder_of(["work/box/1.txt"]);
    for top in ["work/box", "work"] {
        assert_eq!(obstacles(&dir.path().join(top), &["**/work/**"]).await, [] as [PathBuf; 0]);
    }
    assert_eq!(obstacles(&dir.path().join("work/box"), &["**/box/*.txt"]).await.len(), 1);
}

#[tokio::test]
async fn a_name_with_brackets_excludes_the_file_of_that_name() {
    let dir = folder_of(["box [2]/will [closed].pdf", "fine"]);
    for pattern in ["will [closed].pdf", "box [2]/will [closed].pdf", "box [2]/"] {
        let listing = Listing::of(dir.path(), &[pattern.parse().unwrap()]).await.unwrap();
        assert_eq!(listing.excluded(), 1, "{pattern}");
    }
}

/// Rewrites a listed file as a tag editor does, with its length and time kept, and then does `more`.
async fn assert_rewrite_is_refused(more: fn(&Path)) {
    for is_read_ahead in [false, true] {
        let (memory, dir) = (Memory::new(KIB), folder_of(["file"]));
        let (path, listing) =
            (dir.path().join("file"), Listing::of(dir.path(), &[]).await.unwrap());
        let modified = fs::metadata(&path).unwrap().modified().unwrap();
        let rewrite = || {
            fs::write(&path, "FILE").unwrap();
            fs::File::open(&path).unwrap().set_modified(modified).unwrap();
            more(&path);
        };
        let put = if is_read_ahead {
            let meddle = once_read_ahead(&listing, 0, rewrite);
            memory.publisher().put_listing(listing, meddle).await
        } else {
            std::thread::sleep(FILE_CLOCK_TICK);
            rewrite();
            memory.publisher().put_listing(listing, |_| {}).await
        };
        assert!(matches!(put, Err(Error::Changed(_))), "the rewrite goes unseen: {put:?}");
        assert_eq!(memory.state().sent_bytes, 0);
    }
}

#[tokio::test]
async fn a_rewrite_that_keeps_the_time_is_refused_before_the_file_is_opened_too() {
    assert_rewrite_is_refused(|_| {}).await;
}

#[tokio::test]
async fn a_rewrite_that_keeps_the_time_is_refused_although_the_file_gets_a_link_too() {
    assert_rewrite_is_refused(|path| fs::hard_link(path, path.with_file_name("2")).unwrap()).await;
}

#[tokio::test]
async fn a_pattern_with_a_whole_path_does_not_let_its_file_out_however_the_folder_is_reached() {
    let dir = folder_of(["box/private", "work/notes"]);
    symlink("box", dir.path().join("link")).unwrap();
    let ways = ["box", "work/../box", "link"].map(|way| dir.path().join(way));
    for (top, other) in ways.iter().flat_map(|top| ways.iter().map(move |other| (top, other))) {
        let pattern = other.join("priv*");
        assert_eq!(obstacles(top, &[pattern.to_str().unwrap()]).await, [top.join("private")]);
    }
}

#[tokio::test]
async fn a_change_after_a_file_has_been_sent_fails_the_put_unless_it_is_excluded() {
    type Change = fn(&Path) -> std::io::Result<()>;
    let changes: [(Change, _); 6] = [
        (|dir| fs::write(dir.join("a/scan"), "the whole scan"), Some("a/scan")),
        (|dir| fs::write(dir.join("a/moved here"), ""), Some("a/moved here")),
        (|dir| fs::remove_file(dir.join("a/scan")), Some("a/scan")),
        (|dir| fs::create_dir(dir.join("b")), Some("b")),
        (
            |dir| {
                let modified = fs::metadata(dir.join("a/scan"))?.modified()?;
                fs::write(dir.join("a/scan"), "A/SCAN")?;
                fs::File::open(dir.join("a/scan"))?.set_modified(modified)
            },
            Some("a/scan"),
        ),
        (|dir| fs::write(dir.join("a/new.tmp"), ""), None),
    ];
    for (change, blamed) in changes {
        let (memory, dir) = (Memory::new(KIB), folder_of(["a/scan"]));
        let listing = Listing::of(dir.path(), &["*.tmp".parse().unwrap()]).await.unwrap();
        let shape = memory.reader().shape();
        let hash = |it: bytes::Bytes| Ok(Address::of_chunk(&it));
        listing.tree.cut(dir.path(), shape, &mut { hash }, &mut { hash }).unwrap();
        listing.ensure_unchanged(shape).unwrap();
        std::thread::sleep(FILE_CLOCK_TICK);
        change(dir.path()).unwrap();
        for result in [
            listing.ensure_unchanged(shape),
            memory.publisher().put_listing(listing, |_| {}).await.map(drop),
        ] {
            match (result, blamed) {
                (Err(Error::Changed(path) | Error::Io { path, .. }), Some(blamed)) => {
                    assert_eq!(path, dir.path().join(blamed))
                }
                (Ok(()), None) => {}
                other => panic!("{other:?}"),
            }
        }
    }
}

#[test]
fn a_name_that_the_system_lists_twice_is_saved_once() {
    assert_eq!(crate::listing::in_order(["b", "a", "b"].map(Into::into).into()), ["a", "b"]);
}

#[tokio::test]
async fn the_clients_own_map_is_no_change_and_a_file_beside_it_is() {
    let network = sectionstore_protocol::testing::Cast::new(Default::default()).network;
    let (map, shape) = (format!("{}.map", network.id()), Memory::new(KIB).reader().shape());
    let dir = folder_of([&*map, "scan"]);
    let listing =
        Listing::of(dir.path(), &[]).await.unwrap().beside_map(Some(dir.path()), &network);
    for (name, passes) in [(&*map, true), ("scan", false)] {
        fs::write(dir.path().join(name), "later").unwrap();
        assert_eq!(listing.ensure_unchanged(shape).is_ok(), passes);
    }
}

#[tokio::test]
async fn a_map_that_is_saved_between_the_listing_and_the_reading_fails_no_put() {
    let network = sectionstore_protocol::testing::Cast::new(Default::default()).network;
    let (map, publisher) = (format!("{}.map", network.id()), Memory::new(KIB).publisher());
    let dir = folder_of([&*map, "scan", ".tmp-of-the-users"]);
    let listing =
        Listing::of(dir.path(), &[]).await.unwrap().beside_map(Some(dir.path()), &network);
    fs::write(dir.path().join(&map), "a later one").unwrap();
    let link = publisher.put_listing(listing, |_| {}).await.unwrap();
    fs::remove_file(dir.path().join(&map)).unwrap();
    assert_eq!(link, publisher.put(dir.path(), |_| {}).await.unwrap());
}

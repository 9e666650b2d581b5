use std::collections::BTreeSet;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;

use sectionstore_protocol::Address;
use tempfile::tempdir;

use super::*;
use crate::{FolderEntry, TransferProgress, folder};

#[tokio::test]
async fn nested_and_empty_folders_come_back_as_they_were() {
    let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
    fs::create_dir_all(from.path().join("a/b/empty")).unwrap();
    fs::write(from.path().join("a/b/large"), random(200 * KIB)).unwrap();
    for (len, name) in ["empty", ".hidden", "census 1940 %20?#.txt", "記録"].iter().enumerate() {
        fs::write(from.path().join(name), random(len)).unwrap();
    }
    for number in 0..40 {
        // The largest entries that there can be.
        fs::write(from.path().join(format!("a/{number:0255}")), random(4 * KIB - number)).unwrap();
    }
    let link = memory.publisher().put(from.path(), |_| {}).await.unwrap();
    let copy = to.path().join("copy");
    memory.reader().get(&link, &copy, |_| {}).await.unwrap();
    assert!(contents(&copy) == contents(from.path()));
    assert_eq!(memory.publisher().put(&copy, |_| {}).await.unwrap(), link);
    let chunks = memory.reader().chunks(&link).await.unwrap();
    assert!(chunks.iter().eq(memory.state().chunks.keys()));

    let large = memory.reader().resolve(&link, "a//b/large").await.unwrap();
    assert_eq!(large, Link::File(save(&memory, &random(200 * KIB)).await));
    for path in ["missing", "a/..", "a/b/large/more", "a/0"] {
        assert!(matches!(memory.reader().resolve(&link, path).await, Err(Error::NoSuchPath(_))));
    }
}

#[tokio::test]
async fn two_names_that_end_up_as_one_are_an_error() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    let [upper, lower] = ["Scan", "scan"].map(|name| dir.path().join(name));
    fs::write(&upper, "one").unwrap();
    fs::write(&lower, "two").unwrap();
    if fs::read(&upper).unwrap() != b"one" {
        return eprintln!("this disk cannot hold the folder that the test would save");
    }
    let link = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    // What a disk that ignores case makes of them.
    let merge = |progress: TransferProgress| {
        if progress.done_bytes == progress.total_bytes {
            fs::rename(&upper, &lower).unwrap();
        }
    };
    let got = memory.reader().get(&link, dir.path(), merge).await;
    assert!(matches!(only_cause(&got), Error::NameNotKept(path) if *path == upper), "{got:?}");
}

#[tokio::test]
async fn an_inventory_names_each_path_once_with_the_fixity_of_its_worst_chunk() {
    use crate::audit::{Copies, Fixity, Inventory, UnderReplicated};
    let (memory, dir, scan) = (Memory::new(KIB), tempdir().unwrap(), random(70 * KIB));
    for folder in ["a", "b"].map(|name| dir.path().join(name)) {
        fs::create_dir(&folder).unwrap();
        (0..200).for_each(|name| fs::write(folder.join(format!("{name:03}")), "same").unwrap());
        fs::write(folder.join("scan"), &scan).unwrap();
    }
    let link = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let inventory = Inventory::take(&memory.reader(), &link).await.unwrap();
    assert!(inventory.chunks().iter().eq(memory.state().chunks.keys()));

    let chunk = sectionstore_protocol::Address::of_chunk(&scan[69 * KIB..]);
    let short = vec![UnderReplicated { chunk, copies: 3, lacking: Vec::new() }];
    let items = Vec::from_iter(inventory.items(&Copies { short, ..Copies::default() }));
    assert!(items[1..].iter().map(|item| Path::new(&item.path)).eq(contents(dir.path()).keys()));
    let unsound = items.iter().filter(|item| item.fixity != Fixity::Sound);
    let unsound = Vec::from_iter(unsound.map(|item| (&*item.path, item.fixity)));
    assert_eq!(unsound, [("a/scan", Fixity::Short(3)), ("b/scan", Fixity::Short(3))]);
}

#[tokio::test]
async fn links_of_folders_keep_their_format() {
    let dir = tempdir().unwrap();
    for number in 0..100 {
        fs::write(dir.path().join(number.to_string()), [number]).unwrap();
    }
    let link = Memory::new(KIB).publisher().put(dir.path(), |_| {}).await.unwrap();
    assert_eq!(
        link.to_string(),
        "link105i69f125ucmv2bpkkag4ihvm00gm275vo3r9klpnslkd3bjmdedpohsnraikog"
    );
}

#[tokio::test]
async fn a_link_is_put_again_only_if_each_of_its_chunks_is_acknowledged() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    (0..40).for_each(|n| fs::write(dir.path().join(n.to_string()), random(150 * n)).unwrap());
    let link = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let (reader, elsewhere) = (memory.reader(), Memory::new(KIB));
    elsewhere.publisher().put_link(&reader, &link, |_| {}).await.unwrap();
    let chunks = memory.state().chunks.clone();
    assert!(elsewhere.state().chunks == chunks);
    for chunk in chunks.into_keys() {
        for (failing, other) in [(&memory, &elsewhere), (&elsewhere, &memory)] {
            failing.state().unavailable = [chunk].into();
            other.state().unavailable.clear();
            assert!(elsewhere.publisher().put_link(&reader, &link, |_| {}).await.is_err());
        }
    }
}

#[tokio::test]
async fn what_is_put_back_is_what_the_current_version_lacks() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    let write = |path: &str, bytes| {
        fs::create_dir_all(dir.path().join(path).parent().unwrap()).unwrap();
        fs::write(dir.path().join(path), random(bytes)).unwrap();
    };
    (0..60).for_each(|n| write(&format!("{}/{n}", ["kept", "changed"][n % 2]), 100 * n + 1));
    let put =
        async |memory: &Arc<Memory>| memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let (later, elsewhere) = (Memory::new(KIB), Memory::new(KIB));
    let (current, _) = (put(&memory).await, put(&later).await);
    write("changed/1", 77);
    write("gone/deep/file", 90_000);
    let (earlier, all) = (put(&memory).await, Memory::new(KIB));
    put(&all).await;
    let chunks = |memory: &Memory| BTreeSet::from_iter(memory.state().chunks.keys().copied());
    let (publisher, reader) = (elsewhere.publisher(), memory.reader());
    publisher.put_back(&reader, &earlier, Some(&current), |_| {}).await.unwrap();
    assert!(chunks(&elsewhere).is_superset(&(&chunks(&all) - &chunks(&later))));
    let kept = reader.resolve(&earlier, "kept").await.unwrap();
    assert!(!chunks(&elsewhere).contains(&kept.top()[0]));

    memory.state().unavailable = [current.top()[0]].into();
    publisher.put_back(&reader, &earlier, Some(&current), |_| {}).await.unwrap();
    assert_eq!(chunks(&elsewhere), chunks(&all));
}

fn scan(number: u64) -> FolderEntry {
    let link = Link::File(FileLink { bytes: number + 1, top: vec![Address([1; 32])] });
    FolderEntry { name: format!("page-{number:06}.tiff"), link }
}

#[test]
fn a_few_more_names_among_100_000_change_only_a_few_pages() {
    let pages = |keep: fn(&u64) -> bool| {
        let mut pages = BTreeSet::new();
        let built =
            folder::build(&Vec::from_iter((0..100_000).filter(keep).map(scan)), MIB, &mut |page| {
                pages.insert(Address::of_chunk(&page));
                Ok(Address::of_chunk(&page))
            });
        built.map(|_| pages).unwrap()
    };
    let (before, after) = (pages(|number| number % 20_000 != 7), pages(|_| true));
    let changed = after.difference(&before).count();
    assert!(changed <= 10 && after.len() > 150, "{changed} of {}", after.len());
}

#[tokio::test]
async fn a_name_among_100_000_is_found_in_a_few_reads() {
    for (chunk_bytes, levels) in [(KIB, 5), (4 * MIB, 2)] {
        let memory = Memory::new(chunk_bytes);
        let entries: Vec<_> = (0..100_000).map(scan).collect();
        let folder = folder::build(&entries, chunk_bytes, &mut |chunk| {
            assert!(chunk.len() <= chunk_bytes);
            Ok(hostile::store(&memory, chunk))
        });
        let (folder, reader) = (folder.unwrap(), memory.reader());
        for FolderEntry { name, link } in entries.iter().step_by(997).chain(entries.last()) {
            memory.state().reads = 0;
            assert_eq!(reader.resolve(&Link::Folder(folder), name).await.unwrap(), *link);
            assert_eq!(memory.state().reads, levels);
        }
        assert!(reader.list(&folder).try_collect::<Vec<_>>().await.unwrap() == entries);
    }
}

#[tokio::test]
async fn what_cannot_be_saved_is_refused_before_anything_is_sent() {
    let mut makers: Vec<fn(&Path)> = vec![
        |dir| symlink("a", dir.join("z")).unwrap(),
        |dir| drop(UnixListener::bind(dir.join("z")).unwrap()),
        |dir| fs::create_dir_all(dir.join("z/".repeat(128))).unwrap(),
    ];
    // Other systems do not allow such a name at all.
    if cfg!(target_os = "linux") {
        use std::os::unix::ffi::OsStrExt;
        makers.push(|dir| fs::write(dir.join(std::ffi::OsStr::from_bytes(b"z\xff")), "").unwrap());
    }
    for make in makers {
        let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
        fs::write(dir.path().join("a"), "text").unwrap();
        make(dir.path());
        let put = memory.publisher().put(dir.path(), |_| {}).await;
        assert!(matches!(put, Err(Error::Unsavable { .. })), "{put:?}");
        assert!(memory.state().chunks.is_empty());
    }
}

#[tokio::test]
async fn nothing_is_written_through_a_symbolic_link_in_the_target() {
    let (memory, from) = (Memory::new(KIB), tempdir().unwrap());
    fs::create_dir(from.path().join("folder")).unwrap();
    fs::write(from.path().join("folder/file"), "new").unwrap();
    fs::write(from.path().join("file"), "new").unwrap();
    let link = memory.publisher().put(from.path(), |_| {}).await.unwrap();

    for (name, points_to) in [("folder", "."), ("file", "file"), ("file", "absent")] {
        let (target, outside) = (tempdir().unwrap(), tempdir().unwrap());
        fs::write(outside.path().join("file"), "old").unwrap();
        let before = contents(outside.path());
        symlink(outside.path().join(points_to), target.path().join(name)).unwrap();
        let got = memory.reader().get(&link, target.path(), |_| {}).await;
        assert!(matches!(only_cause(&got), Error::InTheWay(..)), "{got:?}");
        assert_eq!(contents(outside.path()), before);
    }
}

#[tokio::test]
async fn what_is_taken_down_is_left_out_and_named_and_all_else_is_fetched() {
    let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
    for number in 0..200 {
        fs::write(from.path().join(format!("{number:03}")), format!("{}", number % 100)).unwrap();
    }
    let link = memory.publisher().put(from.path(), |_| {}).await.unwrap();
    let reader = memory.reader().with_filter(|chunk| match chunk == Address::of_chunk(b"7") {
        true => Err(Error::TakenDown(chunk)),
        false => Ok(()),
    });
    let said = reader.get(&link, to.path(), |_| {}).await.unwrap_err().to_string();
    assert!(said.ends_with("/007\" and 1 more"), "{said}");
    ["007", "107"].iter().for_each(|name| fs::remove_file(from.path().join(name)).unwrap());
    assert!(contents(to.path()) == contents(from.path()));
}

#[tokio::test]
async fn a_chunk_that_many_files_have_is_saved_once() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(KIB));
    (0..100).for_each(|number| fs::write(dir.path().join(number.to_string()), "same").unwrap());
    memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let state = memory.state();
    assert_eq!(state.writes, state.chunks.len());
}

#[tokio::test]
async fn resumed_get_leaves_part_files() {
    let (film, named_so) = (random(3 * KIB), ".sectionstore-0123456789abcdef.part");
    // The whole folder, one with the film at its top, and the film alone.
    for path in ["", "data", "data/film"] {
        let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
        fs::create_dir(from.path().join("data")).unwrap();
        let get = async |film: &[u8]| {
            fs::write(from.path().join("data/film"), film).unwrap();
            let (root, reader) =
                (memory.publisher().put(from.path(), |_| {}).await?, memory.reader());
            let last = Address::of_chunk(&random(3 * KIB)[2 * KIB..]);
            let reader = reader.with_window(KIB).with_filter(move |chunk| {
                (chunk != last).then_some(()).ok_or(Error::Unavailable(chunk))
            });
            reader.get(&reader.resolve(&root, path).await?, &to.path().join(path), |_| {}).await
        };
        get(&film).await.unwrap_err();
        assert_eq!(fs::read_dir(to.path().join("data")).unwrap().count(), 1, "the half file");
        // An entry stays, whatever its name, and so does the half of some other single file.
        for side in [&from, &to] {
            fs::write(side.path().join("data").join(named_so), "no leftover").unwrap();
        }
        get(b"another cut").await.unwrap();
        assert_eq!(contents(to.path()), contents(from.path()), "{path}");
    }
}

#[tokio::test]
async fn a_resumed_get_leaves_no_half_file_in_a_folder_that_is_gone() {
    let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
    let (film, last) = (random(3 * KIB), Address::of_chunk(&random(3 * KIB)[2 * KIB..]));
    let reader = memory
        .reader()
        .with_window(KIB)
        .with_filter(move |chunk| (chunk != last).then_some(()).ok_or(Error::Unavailable(chunk)));
    let get = async || {
        let root = memory.publisher().put(from.path(), |_| {}).await?;
        reader.get(&root, to.path(), |_| {}).await
    };
    let left = || fs::read_dir(to.path().join("data")).map_or(0, Iterator::count);
    fs::create_dir(from.path().join("data")).unwrap();
    fs::write(from.path().join("data/film"), film).unwrap();
    get().await.unwrap_err();
    assert_eq!(left(), 1, "the half file");
    fs::remove_dir_all(from.path().join("data")).unwrap();
    fs::write(from.path().join("film"), "another cut").unwrap();
    get().await.unwrap();
    assert_eq!(left(), 0, "a half file stays in a folder that the new version has dropped");
}

#[tokio::test]
async fn no_half_file_stays_in_a_dropped_folder_if_the_second_get_has_another_target() {
    let mut left = Vec::new();
    for (first, second) in [("bag", ""), ("", "bag")] {
        let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
        let (film, last) = (random(3 * KIB), Address::of_chunk(&random(3 * KIB)[2 * KIB..]));
        let is_there = move |chunk| (chunk != last).then_some(()).ok_or(Error::Unavailable(chunk));
        let reader = memory.reader().with_window(KIB).with_filter(is_there);
        let get = async |part| {
            let link = memory.publisher().put(&from.path().join(part), |_| {}).await?;
            reader.get(&link, &to.path().join(part), |_| {}).await
        };
        let count = || fs::read_dir(to.path().join("bag/data")).unwrap().count();
        fs::create_dir_all(from.path().join("bag/data")).unwrap();
        fs::write(from.path().join("bag/data/film"), film).unwrap();
        get(first).await.unwrap_err();
        assert_eq!(count(), 1, "the half file");
        fs::remove_dir_all(from.path().join("bag/data")).unwrap();
        get(second).await.unwrap();
        left.push(count());
    }
    assert_eq!(left, [0, 0], "a half file stays");
}

/// The film shares its first chunks with another, so only its end is withdrawn.
#[tokio::test]
async fn no_half_file_stays_of_what_is_left_out() {
    let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
    let (film, last) = (random(3 * KIB), Address::of_chunk(&random(3 * KIB)[2 * KIB..]));
    fs::create_dir(from.path().join("data")).unwrap();
    fs::write(from.path().join("data/film"), film).unwrap();
    let root = memory.publisher().put(from.path(), |_| {}).await.unwrap();
    let reader = memory
        .reader()
        .with_window(KIB)
        .with_filter(move |chunk| (chunk != last).then_some(()).ok_or(Error::TakenDown(chunk)));
    let got = reader.get(&root, to.path(), |_| {}).await;
    assert!(matches!(got, Err(Error::PartlyTakenDown(_))), "{got:?}");
    assert_eq!(Vec::from_iter(contents(to.path()).into_keys()), [Path::new("data")]);
}

#[tokio::test]
async fn a_resumed_get_leaves_the_half_files_of_gets_into_folders_within_its_own() {
    let (memory, from, to) = (Memory::new(KIB), tempdir().unwrap(), tempdir().unwrap());
    fs::create_dir(from.path().join("data")).unwrap();
    fs::write(from.path().join("data/film"), random(3 * KIB)).unwrap();
    let (root, reader) = (
        memory.publisher().put(from.path(), |_| {}).await.unwrap(),
        memory.reader().with_window(KIB),
    );
    let film = reader.resolve(&root, "data/film").await.unwrap();
    memory.state().unavailable.insert(film.top()[2]);
    for (link, path) in [(&root, "mine"), (&film, "mine/data/other"), (&root, "")] {
        reader.get(link, &to.path().join(path), |_| {}).await.unwrap_err();
    }
    let mine = contents(&to.path().join("mine"));
    reader.get(&memory.save_folder([]), to.path(), |_| {}).await.unwrap();
    assert_eq!(contents(&to.path().join("mine")), mine);
    fs::remove_dir_all(to.path().join("mine")).unwrap();
    assert_eq!(Vec::from_iter(contents(to.path()).into_keys()), [Path::new("data")]);
}

#[tokio::test]
async fn a_get_of_a_later_version_goes_on_with_the_half_file_and_keeps_the_old_files_mode() {
    let (memory, to, film) = (Memory::new(MIB), tempdir().unwrap(), random(4 * MIB));
    let link = Link::File(save(&memory, &film).await);
    let entry = |name: &str, link: &Link| FolderEntry { name: name.into(), link: link.clone() };
    let (reader, path) = (memory.reader().with_window(MIB), to.path().join("film"));
    sectionstore_os::create_private_file(&path).unwrap();
    memory.state().unavailable.insert(link.top()[3]);
    let empty = memory.save_folder([entry("film", &Link::File(save(&memory, b"").await))]);
    let (first, whole) =
        (memory.save_version("films", None, &empty), memory.save_folder([entry("film", &link)]));
    let past = (memory.save_version("films", Some(&first), &whole).head(), "");
    reader.get_over_versions(&whole, past, to.path(), |_| {}).await.unwrap_err();
    let halves = crate::get::half_file::half_files(to.path()).unwrap();
    assert!(sectionstore_os::is_private(&halves[0]).unwrap(), "a kill could leave it open");
    memory.state().unavailable = link.top()[..3].iter().copied().collect();
    let later = memory.save_folder([entry("film", &link), entry("new", &memory.save_folder([]))]);
    reader.get_over_versions(&later, past, to.path(), |_| {}).await.unwrap();
    assert!(contents(to.path()) == [("film".into(), Some(film)), ("new".into(), None)].into());
    assert!(sectionstore_os::is_private(&path).unwrap());

    reader.get(&link, &to.path().join("folder/"), |_| {}).await.unwrap_err();
    assert_eq!(contents(to.path()).len(), 2);
}

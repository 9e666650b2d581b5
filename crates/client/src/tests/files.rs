use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::Address;
use tempfile::tempdir;
use tokio::time::Instant;

use super::*;

#[tokio::test]
async fn every_shape_of_tree_reads_back() {
    // The smallest manifest has 31 children, and a link 4.
    let chunks = [0, 1, 2, 4, 5, 31, 32, 4 * 31, 31 * 31, 4 * 31 * 31];
    for len in chunks.into_iter().flat_map(|n| [(n * KIB).saturating_sub(1), n * KIB, n * KIB + 1])
    {
        let (memory, bytes) = (Memory::new(KIB), random(len));
        let file = save(&memory, &bytes).await;
        assert_eq!(read(&memory, &file, 0..u64::MAX).await.unwrap(), bytes, "{len} bytes");

        let link = Link::File(file);
        assert_eq!(link.to_string().parse(), Ok(link.clone()));
        assert!(link.to_string().len() < 255);
        let chunks = memory.reader().chunks(&link).await.unwrap();
        assert!(chunks.iter().eq(memory.state().chunks.keys()));
    }
}

#[tokio::test]
async fn a_file_has_one_link_whether_it_comes_from_disk_or_a_stream() {
    let dir = tempdir().unwrap();
    let (original, copy) = (dir.path().join("original"), dir.path().join("new/copy"));
    for (chunk_bytes, len) in [(KIB, 0), (KIB, 200 * KIB), (4 * MIB, 17 * MIB), (MIB, 5)] {
        let (memory, bytes) = (Memory::new(chunk_bytes), random(len));
        fs::write(&original, &bytes).unwrap();
        let link = memory.publisher().put(&original, |_| {}).await.unwrap();
        assert_eq!(link, Link::File(save(&Memory::new(chunk_bytes), &bytes).await));
        memory.reader().get(&link, &copy, |_| {}).await.unwrap();
        assert!(fs::read(&copy).unwrap() == bytes);
        fs::remove_file(&copy).unwrap();
    }
}

#[tokio::test]
async fn links_keep_their_format() {
    let link = Link::File(save(&Memory::new(KIB), &[7; 5000]).await);
    assert_eq!(
        link.to_string(),
        "link10242e09h2451l7gje7ra9d8sslel912iomi5eq9c53h7d81ibbt66jl7a67s7m2e"
    );
}

#[tokio::test]
async fn s34_a_file_whose_bytes_are_a_manifest_reads_back_as_itself() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    let large = save(&memory, &random(10 * KIB)).await;
    fs::write(dir.path().join("file"), "text").unwrap();
    let Link::Folder(folder) = memory.publisher().put(dir.path(), |_| {}).await.unwrap() else {
        panic!("a folder was saved");
    };
    for address in [large.top[0], folder.page] {
        let manifest = memory.state().chunks[&address].clone();
        let small = save(&memory, &manifest).await;
        assert_eq!(small.top, [address], "a file of one chunk is that chunk");
        assert_eq!(read(&memory, &small, 0..u64::MAX).await.unwrap(), manifest);
    }
}

#[tokio::test]
async fn a_range_fetches_only_its_bytes_and_the_manifests_above_them() {
    let (memory, bytes) = (Memory::new(KIB), random(1000 * KIB));
    let file = save(&memory, &bytes).await;
    let mut rng = fastrand::Rng::with_seed(0);
    for _ in 0..200 {
        let start = rng.usize(..bytes.len());
        let end = start + rng.usize(..3 * KIB);
        memory.state().read_bytes = 0;
        let got = read(&memory, &file, start as u64..end as u64).await.unwrap();
        assert_eq!(got, bytes[start..end.min(bytes.len())]);
        // At worst, it straddles two manifests in each of two rows.
        assert!(memory.state().read_bytes <= got.len() + 4 * KIB);
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_takes_one_round_trip_and_a_larger_file_few() {
    let round_trip = Duration::from_millis(60);
    for (len, round_trips) in [(2 * MIB, 1), (4 * MIB, 1), (5 * MIB, 3), (12 * MIB, 3)] {
        let memory = Memory::new(MIB);
        let file = save(&memory, &random(len)).await;
        memory.state().delay = round_trip;
        let start = Instant::now();
        read(&memory, &file, 0..u64::MAX).await.unwrap();
        assert_eq!(start.elapsed(), round_trip * round_trips);
    }
}

#[tokio::test]
async fn a_reader_that_stalls_holds_only_its_window() {
    let memory = Memory::new(MIB);
    let file = save(&memory, &random(20 * MIB)).await;
    let mut stream = memory.reader().with_window(3 * MIB).read(&file, 0..u64::MAX);
    stream.try_next().await.unwrap();
    assert!(memory.state().read_bytes < 3 * MIB + KIB);
}

#[tokio::test]
async fn an_interrupted_put_gives_no_link_and_resumes_without_resending() {
    let (memory, dir, bytes) = (Memory::new(KIB), tempdir().unwrap(), random(600 * KIB));
    let path = dir.path().join("file");
    fs::write(&path, &bytes).unwrap();
    let blocked = Address::of_chunk(&bytes[500 * KIB..][..KIB]);
    memory.state().unavailable.insert(blocked);
    assert!(matches!(memory.publisher().put(&path, |_| {}).await, Err(Error::NotSaved(_))));

    memory.state().unavailable.clear();
    memory.publisher().put(&path, |_| {}).await.unwrap();
    let stored: usize = memory.state().chunks.values().map(|chunk| chunk.len()).sum();
    assert_eq!(memory.state().sent_bytes, stored);

    // Having been saved before does not stand in for a fresh acknowledgment.
    memory.state().unavailable.insert(blocked);
    assert!(memory.publisher().put(&path, |_| {}).await.is_err());
}

#[tokio::test]
async fn an_interrupted_get_resumes_from_what_is_sound_on_disk() {
    let (memory, dir, bytes) = (Memory::new(MIB), tempdir().unwrap(), random(4 * MIB));
    let (link, target) = (Link::File(save(&memory, &bytes).await), dir.path().join("file"));
    let reader = memory.reader().with_window(MIB);
    memory.state().unavailable.insert(Address::of_chunk(&bytes[3 * MIB..]));
    assert!(matches!(reader.get(&link, &target, |_| {}).await, Err(Error::Unavailable(_))));
    assert!(!target.exists());

    let (partial, found) = contents(dir.path()).pop_first().unwrap();
    let mut damaged = found.unwrap();
    damaged[MIB] ^= 1;
    fs::write(dir.path().join(partial), damaged).unwrap();
    memory.state().unavailable.clear();
    memory.state().reads = 0;
    let reports = Mutex::new(Vec::new());
    reader.get(&link, &target, |p| reports.lock().unwrap().push(p.done_bytes >> 20)).await.unwrap();
    assert_eq!(memory.state().reads, 2, "the damaged chunk and the missing one");
    assert_eq!(reports.into_inner().unwrap(), [0, 1, 2, 3, 4]);
    assert!(contents(dir.path()) == [("file".into(), Some(bytes.clone()))].into());

    reader.get(&link, &target, |_| {}).await.unwrap();
    assert_eq!(memory.state().reads, 2, "a whole file is not fetched again");
    fs::write(&target, vec![0; bytes.len()]).unwrap();
    save(&memory, &vec![0; bytes.len()]).await;
    reader.get(&link, &target, |_| {}).await.unwrap();
    assert!(fs::read(&target).unwrap() == bytes);
}

#[tokio::test]
async fn a_link_from_elsewhere_is_unavailable_and_leaves_nothing_behind() {
    let (elsewhere, dir) = (Memory::new(KIB), tempdir().unwrap());
    let file = Link::File(save(&elsewhere, &random(3 * KIB)).await);
    let folder = elsewhere.publisher().put(dir.path(), |_| {}).await.unwrap();
    let target = dir.path().join("target");
    for link in [&file, &folder] {
        let got = Memory::new(KIB).reader().get(link, &target, |_| {}).await;
        assert!(matches!(got, Err(Error::Unavailable(_))));
    }
    let got = Memory::new(MIB).reader().get(&file, &target, |_| {}).await;
    assert!(matches!(got, Err(Error::Foreign)));
    assert!(contents(dir.path()).is_empty());
}

#[tokio::test]
async fn a_file_that_changes_during_put_is_refused() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    let path = dir.path().join("file");
    // Once between listing and reading, and once while it is read.
    for after_bytes in [0, KIB as u64] {
        fs::write(&path, random(1000 * KIB)).unwrap();
        let meddle = |progress: crate::TransferProgress| {
            if progress.done_bytes == after_bytes {
                fs::write(&path, random(1001 * KIB)).unwrap();
            }
        };
        assert!(matches!(memory.publisher().put(&path, meddle).await, Err(Error::Changed(_))));
    }
}

#[tokio::test]
async fn a_file_that_is_swapped_for_a_link_during_put_gives_nothing_away() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    let (folder, secret) = (dir.path().join("inbox"), dir.path().join("secret"));
    fs::write(&secret, random(100 * KIB)).unwrap();
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("scan"), "harmless").unwrap();
    let meddle = |progress: crate::TransferProgress| {
        if progress.done_bytes == 0 {
            fs::remove_file(folder.join("scan")).unwrap();
            std::os::unix::fs::symlink(&secret, folder.join("scan")).unwrap();
        }
    };
    assert!(matches!(memory.publisher().put(&folder, meddle).await, Err(Error::Changed(_))));
    assert_eq!(memory.state().sent_bytes, 0);
}

#[cfg(unix)]
#[tokio::test]
async fn put_saves_torn_file() {
    let (memory, dir) = (Memory::new(KIB), tempdir().unwrap());
    let path = dir.path().join("file");
    fs::write(&path, random(1000 * KIB)).unwrap();
    let modified = fs::metadata(&path).unwrap().modified().unwrap();
    let meddle = |progress: crate::TransferProgress| {
        if progress.done_bytes == KIB as u64 {
            // The kernel's clock for files ticks only every few milliseconds.
            std::thread::sleep(std::time::Duration::from_millis(50));
            let mut file = fs::File::options().write(true).open(&path).unwrap();
            std::io::Write::write_all(&mut file, &vec![7; 1000 * KIB]).unwrap();
            file.set_modified(modified).unwrap();
        }
    };
    let put = memory.publisher().put(&path, meddle).await;
    assert!(matches!(put, Err(Error::Changed(_))), "{put:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn put_trusts_listed_length() {
    let put = Memory::new(KIB).publisher().put(Path::new("/proc/version"), |_| {}).await;
    assert!(matches!(put, Err(Error::Unsavable { .. })), "{put:?}");
}

#[tokio::test]
async fn a_get_that_resumes_does_not_finish_a_file_whose_fetched_part_is_withdrawn() {
    let (memory, dir) = (Memory::new(KIB), tempfile::tempdir().unwrap());
    let (file, target) = (save(&memory, &random(3 * KIB)).await, dir.path().join("scan"));
    let (link, reader) = (Link::File(file.clone()), memory.reader().with_window(KIB));
    memory.state().unavailable.insert(file.top[2]);
    reader.get(&link, &target, |_| {}).await.unwrap_err();
    assert_eq!(contents(dir.path()).len(), 1);
    memory.state().unavailable.clear();
    memory.state().taken_down.insert(file.top[0]);
    assert!(matches!(reader.get(&link, &target, |_| {}).await, Err(Error::TakenDown(_))));
    assert!(contents(dir.path()).is_empty());
}

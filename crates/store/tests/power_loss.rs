//! What the store has called durable survives the loss of power.
//!
//! Killing a process cannot show that, as the system keeps what was written. So this test brings
//! its own `fsync` and `fdatasync`, which the linker prefers to the C library's. They note what the
//! file or folder holds at that moment, and a [`cut_power`] leaves that and nothing else: the least
//! that POSIX allows.
//!
//! A sync can also fail as Linux's does: what it should have written stays in the cache, counts as
//! written, and is left out by every later sync.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ffi::{OsString, c_int};
use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::consensus::Logged;
use sectionstore_protocol::disk::{DiskError, Identity, Record};
use sectionstore_protocol::history::{Section, SignedVote, Vote, VoteKind};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Address, Params};
use sectionstore_store::{Store, StoreError};
use tempfile::{TempDir, tempdir};

/// A device and an inode.
type Id = (u64, u64);

const PAGE: usize = 4096;

#[derive(Clone)]
enum Content {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Id>),
}

impl Content {
    fn of(path: &str) -> Self {
        if Path::new(path).is_dir() {
            let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
            Self::Folder(entries.map(|e| (e.file_name(), id(&e.metadata().unwrap()))).collect())
        } else {
            Self::File(fs::read(path).unwrap())
        }
    }

    /// This, which is on the disk, with the pages or names that differ between `clean` and `now`.
    fn updated(self, clean: &Self, now: &Self) -> Self {
        match (self, clean, now) {
            (Self::File(mut disk), Self::File(clean), Self::File(now)) => {
                disk.resize(now.len(), 0);
                for (at, page) in (0..).step_by(PAGE).zip(now.chunks(PAGE)) {
                    if clean.get(at..at + page.len()) != Some(page) {
                        disk[at..at + page.len()].copy_from_slice(page);
                    }
                }
                Self::File(disk)
            }
            (Self::Folder(mut disk), Self::Folder(clean), Self::Folder(now)) => {
                disk.retain(|name, _| now.contains_key(name) || !clean.contains_key(name));
                let changed = now.iter().filter(|(name, id)| clean.get(*name) != Some(id));
                disk.extend(changed.map(|(name, id)| (name.clone(), *id)));
                Self::Folder(disk)
            }
            _ => unreachable!("an inode that is open keeps its kind"),
        }
    }
}

/// Each file and folder as it was last synced. It stays open, so that no other gets its inode.
static SYNCED: Mutex<BTreeMap<Id, (Content, File)>> = Mutex::new(BTreeMap::new());

/// What the cache takes to be on the disk, for those of them that have had a sync [lost](losing_sync).
static CLEAN: Mutex<BTreeMap<Id, Content>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// Whether this thread's failing syncs are lost.
    static LOSES: Cell<bool> = const { Cell::new(false) };
    /// What happens just before this thread's next sync of a folder.
    static MEANWHILE: RefCell<Option<Box<dyn FnOnce()>>> = RefCell::default();
    /// Whether each of this thread's next syncs is to fail.
    static FAILS: RefCell<VecDeque<bool>> = RefCell::default();
}

/// Does `work` on a disk that is full for `count` syncs after the first `sound` ones. Gives none if
/// the work did not get as far as that.
fn with_failing_syncs<T>(sound: usize, count: usize, work: impl FnOnce() -> T) -> Option<T> {
    FAILS.set([vec![false; sound], vec![true; count]].concat().into());
    let result = work();
    (FAILS.take().len() < count).then_some(result)
}

/// The same for one sync, whose changes no later one writes.
fn losing_sync<T>(sound: usize, work: impl FnOnce() -> T) -> Option<T> {
    LOSES.set(true);
    let result = with_failing_syncs(sound, 1, work);
    LOSES.set(false);
    result
}

fn id(metadata: &Metadata) -> Id {
    (metadata.dev(), metadata.ino())
}

// SAFETY: it has the signature of the function that it replaces.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = format!("/proc/self/fd/{descriptor}");
    let metadata = fs::metadata(&path).unwrap();
    if metadata.is_dir() {
        MEANWHILE.take().into_iter().for_each(|event| event());
    }
    let (id, now) = (id(&metadata), Content::of(&path));
    let (mut synced, mut clean) = (SYNCED.lock().unwrap(), CLEAN.lock().unwrap());
    if FAILS.with_borrow_mut(VecDeque::pop_front) == Some(true) {
        if LOSES.get() && synced.contains_key(&id) {
            clean.insert(id, now);
            // These stay open too, or one that is made anew could get its inode and pass for the old.
            let named = fs::read_dir(&path).into_iter().flatten().flatten();
            named.for_each(|entry| std::mem::forget(File::open(entry.path())));
        }
        // This sets errno to ENOSPC.
        File::create("/dev/full").unwrap().write_all(b"x").unwrap_err();
        return -1;
    }
    let content = match clean.get_mut(&id) {
        Some(clean) => synced[&id].0.clone().updated(&std::mem::replace(clean, now.clone()), &now),
        None => now,
    };
    synced.insert(id, (content, File::open(&path).unwrap()));
    0
}

/// Drops a file's clean pages from the cache, so that they read as the disk has them.
// SAFETY: as above.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn posix_fadvise(descriptor: c_int, from: i64, len: i64, advice: c_int) -> c_int {
    assert_eq!((from, len, advice), (0, 0, 4), "all of it is not needed");
    let path = format!("/proc/self/fd/{descriptor}");
    let (id, synced) = (id(&fs::metadata(&path).unwrap()), SYNCED.lock().unwrap());
    if let Some(clean) = CLEAN.lock().unwrap().remove(&id)
        && let Content::File(bytes) = synced[&id].0.clone().updated(&clean, &Content::of(&path))
    {
        File::options().write(true).open(&path).unwrap().write_all_at(&bytes, 0).unwrap();
    }
    0
}

// SAFETY: as above.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

/// Writes to `path` what has been synced of `what`. If nothing has, there is nothing.
fn restore(synced: &BTreeMap<Id, (Content, File)>, what: Id, path: &Path) {
    match synced.get(&what) {
        Some((Content::File(bytes), _)) => {
            let file = File::options().write(true).create_new(true).mode(0o600).open(path);
            file.unwrap().write_all(bytes).unwrap();
        }
        Some((Content::Folder(names), _)) => {
            fs::create_dir_all(path).unwrap();
            names.iter().for_each(|(name, id)| restore(synced, *id, &path.join(name)));
        }
        None => {}
    }
}

/// A new node, on a disk of its own.
fn fresh(cast: &Cast) -> (TempDir, Store) {
    let disk = tempdir().unwrap();
    let store = Store::open(&disk.path().join("node"), Some(&cast.invite(1, None))).unwrap();
    (disk, store)
}

/// The node that would start from `disk` if the power went now. The original can go on.
fn cut_power(disk: &TempDir) -> (TempDir, Store) {
    let left = tempdir().unwrap();
    restore(&SYNCED.lock().unwrap(), id(&disk.path().metadata().unwrap()), left.path());
    let store = Store::open(&left.path().join("node"), None).expect("the power cut spares the key");
    (left, store)
}

#[test]
fn a_chunk_survives_once_it_is_put_and_stays_away_once_it_is_deleted() {
    let cast = Cast::new(Params::default());
    let (disk, store) = fresh(&cast);
    for len in [1, 1 << 20] {
        let bytes = vec![7; len];
        let address = Address::of_chunk(&bytes);
        let chunk =
            Chunk { stamp: cast.grant().stamp(&cast.network, address), bytes: bytes.into() };
        store.chunks.put(address, &chunk).unwrap();
        let survivor = cut_power(&disk).1.chunks.get(address);
        assert!(survivor == Ok(chunk), "the power cut took a chunk");
        store.chunks.delete(address).unwrap();
        assert_eq!(cut_power(&disk).1.chunks.list().unwrap(), []);
    }
}

#[test]
fn a_chunk_that_is_being_deleted_is_not_taken_for_lost_after_a_power_cut() {
    let cast = Cast::new(Params::default());
    let (address, chunk) = record(&cast);
    // With all later syncs failing, the power may as well have gone then. With one, the disk was full.
    for (sound, failing) in [(0, 9), (1, 9), (2, 9), (0, 1), (1, 1)] {
        let (disk, store) = fresh(&cast);
        store.chunks.put(address, &chunk).unwrap();
        // As the system does by itself after a while.
        for name in ["node/index", "node"] {
            File::open(disk.path().join(name)).unwrap().sync_all().unwrap();
        }
        with_failing_syncs(sound, failing, || store.chunks.delete(address));
        let (_left, Store { chunks, .. }) = cut_power(&disk);
        assert_eq!(chunks.list_lost([&chunks.list().unwrap(), &[]]), [], "after {sound} syncs");
    }
}

fn record(cast: &Cast) -> (Address, Chunk) {
    let address = Address::of_chunk(b"record");
    (address, Chunk { stamp: cast.grant().stamp(&cast.network, address), bytes: "record".into() })
}

#[test]
fn a_put_whose_sync_fails_is_refused_and_harms_no_earlier_copy() {
    let cast = Cast::new(Params::default());
    let ((disk, store), (address, chunk)) = (fresh(&cast), record(&cast));
    let put = |sound| with_failing_syncs(sound, 1, || store.chunks.put(address, &chunk));
    assert_eq!(put(0), Some(Err(DiskError::Full)));
    assert_eq!(store.chunks.list().unwrap(), [], "a file is named only once it is durable");
    assert_eq!(put(1), Some(Err(DiskError::Full)));

    store.chunks.put(address, &chunk).unwrap();
    for result in (0..).map_while(put) {
        assert_eq!(result, Err(DiskError::Full));
        assert_eq!(store.chunks.get(address).as_ref(), Ok(&chunk));
        assert_eq!(cut_power(&disk).1.chunks.get(address).as_ref(), Ok(&chunk));
    }
}

#[test]
fn a_copy_that_is_being_set_aside_or_replaced_is_never_in_neither_folder() {
    let cast = Cast::new(Params::default());
    let (address, chunk) = record(&cast);
    for sound in 0..=2 {
        let (disk, store) = fresh(&cast);
        store.chunks.put(address, &chunk).unwrap();
        let failed = with_failing_syncs(sound, 1, || store.chunks.set_aside(address));
        let (_left, survivor) = cut_power(&disk);
        assert_eq!(survivor.chunks.salvage(address).as_ref(), Ok(&chunk));
        match failed {
            Some(result) => assert_eq!(result, Err(DiskError::Full)),
            None => assert_eq!(survivor.chunks.list().unwrap(), []),
        }
        if with_failing_syncs(sound, 1, || store.chunks.put(address, &chunk)).is_some() {
            assert_eq!(store.chunks.list_set_aside().unwrap(), [(address, 6)]);
        }
    }
}

/// Leaves the first hundred puts no room for a second file.
fn fill(disk: &TempDir) {
    for put in 0..100 {
        let temporary = disk.path().join(format!("node/tmp/{put}.sectionstore-draft"));
        std::os::unix::fs::symlink("/dev/full", temporary).unwrap();
    }
}

#[test]
fn a_name_whose_sync_was_lost_gets_no_receipt_on_a_full_disk_or_after_a_restart() {
    let cast = Cast::new(Params::default());
    let (address, chunk) = record(&cast);
    for restarts in [false, true] {
        let (disk, mut store) = fresh(&cast);
        losing_sync(1, || store.chunks.put(address, &chunk)).unwrap().unwrap_err();
        let is_vouched_for = if restarts {
            drop(store);
            store = Store::open(&disk.path().join("node"), None).unwrap();
            !store.chunks.list().unwrap().is_empty()
        } else {
            fill(&disk);
            store.chunks.put(address, &chunk).is_ok()
        };
        let survives = cut_power(&disk).1.chunks.get(address).is_ok();
        assert!(survives || !is_vouched_for, "the power cut took a chunk (restart: {restarts})");
    }
}

#[test]
fn whichever_sync_of_a_group_is_lost_the_stored_chunks_survive_and_the_others_have_no_name() {
    let cast = Cast::new(Params::default());
    let chunks = [1, 2, 3].map(|byte| {
        let (bytes, address) = (vec![byte; 5000].into(), Address::of_chunk(&[byte; 5000]));
        (address, Chunk { stamp: cast.grant().stamp(&cast.network, address), bytes })
    });
    let group = chunks.each_ref().map(|(address, chunk)| (*address, chunk));
    let (lost, kept) = (false, true);
    // Each file's sync, the folder's, and one that never comes.
    let cases = [[lost, kept, kept], [kept, lost, kept], [kept, kept, lost], [lost; 3], [kept; 3]];
    for (sound, expected) in cases.into_iter().enumerate() {
        let ((disk, store), mut results) = (fresh(&cast), Vec::new());
        let has_failed = losing_sync(sound, || results = store.chunks.put_each(&group)).is_some();
        assert_eq!(has_failed, sound < 4);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), expected);
        let (_left, after) = cut_power(&disk);
        for ((address, chunk), is_stored) in chunks.iter().zip(expected) {
            let survives = after.chunks.get(*address).as_ref() == Ok(chunk);
            assert!(survives || !is_stored, "the power cut took a chunk (sync {sound})");
            assert_eq!(store.chunks.length(*address).is_some(), is_stored);
        }
        assert_eq!(fs::read_dir(disk.path().join("node/tmp")).unwrap().count(), 0);
        assert_eq!(store.chunks.put_each(&group), [Ok(()); 3]);
        assert_eq!(cut_power(&disk).1.chunks.list().unwrap().len(), 3);
    }
}

#[test]
fn a_chunk_whose_name_is_blocked_fails_alone_in_its_group() {
    let cast = Cast::new(Params::default());
    let ((disk, store), (address, chunk)) = (fresh(&cast), record(&cast));
    let blocked = Address::of_chunk(b"another record");
    fs::create_dir(disk.path().join(format!("node/chunks/{blocked}"))).unwrap();
    let results = store.chunks.put_each(&[(blocked, &chunk), (address, &chunk)]);
    assert_eq!(results, [Err(DiskError::Blocked), Ok(())]);
    assert_eq!(cut_power(&disk).1.chunks.get(address), Ok(chunk));
}

/// A running node makes it anew, and tries again by itself.
#[test]
fn a_folder_of_chunks_whose_name_was_lost_in_a_sync_takes_no_chunk_with_it() {
    let cast = Cast::new(Params::default());
    let (address, chunk) = record(&cast);
    for sound in 0.. {
        let disk = fresh(&cast).0;
        let dir = disk.path().join("node");
        fs::remove_dir(dir.join("chunks")).unwrap();
        File::open(&dir).unwrap().sync_all().unwrap();
        if losing_sync(sound, || drop(Store::open(&dir, None))).is_none() {
            return assert!(sound >= 2);
        }
        Store::open(&dir, None).unwrap().chunks.put(address, &chunk).unwrap();
        assert!(cut_power(&disk).1.chunks.get(address).is_ok(), "sync {sound} took the chunk");
    }
}

#[test]
fn a_node_whose_first_start_has_lost_a_sync_keeps_its_folder_and_its_journal() {
    let cast = Cast::new(Params::default());
    let (invite, (address, chunk)) = (cast.invite(1, None), record(&cast));
    for place in ["node", "new/deep/node"] {
        for sound in 0.. {
            let (disk, left) = (tempdir().unwrap(), tempdir().unwrap());
            let dir = disk.path().join(place);
            File::open(&disk).unwrap().sync_all().unwrap();
            let has_failed =
                losing_sync(sound, || drop(Store::open(&dir, Some(&invite)))).is_some();
            Store::open(&dir, Some(&invite)).unwrap().chunks.put(address, &chunk).unwrap();
            restore(&SYNCED.lock().unwrap(), id(&disk.path().metadata().unwrap()), left.path());
            let survivor = Store::open(&left.path().join(place), None);
            let is_whole = survivor.is_ok_and(|store| store.chunks.get(address).is_ok());
            assert!(is_whole, "sync {sound} took the node in {place}");
            if !has_failed {
                assert!(sound >= 4);
                break;
            }
        }
    }
}

/// The system reports a failure once, to whichever sync comes first.
#[test]
fn a_put_is_refused_if_the_sync_of_another_has_lost_its_name() {
    let cast = Cast::new(Params::default());
    let ((disk, store), (address, chunk)) = (fresh(&cast), record(&cast));
    let chunks = std::sync::Arc::new(store.chunks);
    let (other, elsewhere) = (chunks.clone(), Address::of_chunk(b"another record"));
    // Its first sync is that of the index.
    let delete = move || losing_sync(1, || other.delete(elsewhere)).unwrap().unwrap_err();
    MEANWHILE.set(Some(Box::new(|| _ = std::thread::spawn(delete).join().unwrap())));
    let is_stored = chunks.put(address, &chunk).is_ok();
    let survives = cut_power(&disk).1.chunks.get(address).is_ok();
    assert!(survives || !is_stored, "the power cut took a chunk");
    chunks.put(address, &chunk).unwrap();
    assert_eq!(cut_power(&disk).1.chunks.get(address), Ok(chunk));
}

#[test]
fn a_copy_that_is_taken_back_at_the_second_try_survives_whichever_sync_of_the_first_was_lost() {
    let cast = Cast::new(Params::default());
    let (address, chunk) = record(&cast);
    for sound in 0.. {
        let (disk, store) = fresh(&cast);
        store.chunks.put(address, &chunk).unwrap();
        let path = disk.path().join(format!("node/chunks/{address}"));
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        File::open(&path).unwrap().sync_all().unwrap();
        store.chunks.set_aside(address).unwrap();
        fill(&disk);
        if losing_sync(sound, || store.chunks.put(address, &chunk)).is_none() {
            return assert!(sound >= 2, "the tail and the name are both synced");
        }
        assert!(cut_power(&disk).1.chunks.salvage(address).is_ok(), "sync {sound} took the copy");
        store.chunks.put(address, &chunk).unwrap();
        let survivor = cut_power(&disk).1.chunks.get(address);
        assert!(survivor.as_ref() == Ok(&chunk), "the power cut took a chunk (sync {sound})");
    }
}

#[test]
fn votes_that_are_appended_after_a_lost_sync_survive() {
    let cast = Cast::new(Params::default());
    let slot = Section::genesis(&cast.network).slot();
    for sound in 0.. {
        let (disk, mut store) = fresh(&cast);
        // They take several pages.
        let votes = Vec::from_iter((0..200).map(|round| {
            let vote = Vote { slot, round, kind: VoteKind::Prevote, value: None };
            Logged::Cast(SignedVote::new(&cast.network, &store.identity.key, vote))
        }));
        let records = Vec::from_iter(votes.iter().cloned().map(Record::Vote));
        // With the reserve gone, the journal does not try again by itself.
        for has_reserve in [true, false] {
            let reserve = disk.path().join("node/reserve");
            let records = &records[if has_reserve { 0..100 } else { 100..200 }];
            if !has_reserve {
                fs::remove_file(reserve).ok();
            }
            match losing_sync(sound, || store.journal.append(records)) {
                None => return assert!(sound > 0),
                Some(result) => assert_eq!(result.is_ok(), has_reserve),
            }
        }
        drop(store);
        let mut store = Store::open(&disk.path().join("node"), None).unwrap();
        store.journal.append(&[Record::Vote(votes[0].clone())]).unwrap();
        let believed = store.journal.load().unwrap().votes;
        assert!(believed.starts_with(&votes[..100]));
        assert!(cut_power(&disk).1.journal.load().unwrap().votes == believed, "votes are gone");
    }
}

#[test]
fn an_append_uses_the_reserve_once_and_is_then_refused_and_can_be_tried_again() {
    let cast = Cast::new(Params::default());
    let ((disk, mut store), slot) = (fresh(&cast), Section::genesis(&cast.network).slot());
    let votes = [0, 1, 2].map(|round| {
        let vote = Vote { slot, round, kind: VoteKind::Prevote, value: None };
        Logged::Cast(SignedVote::new(&cast.network, &store.identity.key, vote))
    });
    let mut append = |number: usize| store.journal.append(&[Record::Vote(votes[number].clone())]);
    assert!(matches!(with_failing_syncs(0, 1, || append(0)), Some(Ok(()))));
    assert!(matches!(with_failing_syncs(0, 1000, || append(1)), Some(Err(StoreError::Full(_)))));
    assert!(!disk.path().join("node/reserve").exists());
    append(1).unwrap();
    append(2).unwrap();
    assert_eq!(cut_power(&disk).1.journal.load().unwrap().votes, votes);
}

/// Whoever has filled the disk takes all that is freed, so each write finds it full again.
#[test]
fn the_reserve_pays_for_many_writes_on_a_disk_that_is_kept_full() {
    let (disk, mut store) = fresh(&Cast::new(Params::default()));
    // Unlike an append, this does not renew the reserve from the real disk's room.
    for port in 1..=16 {
        with_failing_syncs(0, 1, || store.remember_port(port)).unwrap().unwrap();
        assert_eq!(store.port().unwrap(), Some(port));
    }
    assert!(fs::metadata(disk.path().join("node/reserve")).unwrap().len() >= 1 << 19);
}

#[test]
fn a_vote_and_a_head_survive_once_they_are_appended() {
    let cast = Cast::new(Params::default());
    let ((disk, mut store), head) = (fresh(&cast), Section::genesis(&cast.network));
    let mut votes = Vec::new();
    for kind in [VoteKind::Prevote, VoteKind::Precommit] {
        let vote = Vote { slot: head.slot(), round: 0, kind, value: None };
        let vote = Logged::Cast(SignedVote::new(&cast.network, &store.identity.key, vote));
        store.journal.append(&[Record::Vote(vote.clone())]).unwrap();
        votes.push(vote);
        let (_left, mut survivor) = cut_power(&disk);
        assert_eq!(survivor.identity, store.identity);
        assert_eq!(survivor.journal.load().unwrap().votes, votes, "the power cut took a vote");
    }
    store.journal.append(&[Record::Head(head.clone())]).unwrap();
    assert_eq!(cut_power(&disk).1.journal.load().unwrap().head, Some(head));
}

#[test]
fn a_chunk_that_a_killed_node_had_only_renamed_survives_once_the_next_start_has_seen_it() {
    let cast = Cast::new(Params::default());
    let ((disk, store), (elsewhere, other)) = (fresh(&cast), fresh(&cast));
    let address = Address::of_chunk(b"record");
    let stamp = cast.grant().stamp(&cast.network, address);
    other.chunks.put(address, &Chunk { stamp, bytes: "record".into() }).unwrap();
    // The file is synced, but its name in this folder is not.
    let file = |disk: &TempDir| disk.path().join(format!("node/chunks/{address}"));
    fs::rename(file(&elsewhere), file(&disk)).unwrap();
    drop(store);

    let restarted = Store::open(&disk.path().join("node"), None).unwrap();
    assert!(restarted.chunks.get(address).is_ok());
    assert!(cut_power(&disk).1.chunks.get(address).is_ok(), "the power cut took a chunk");
}

#[test]
fn the_files_of_a_folder_that_has_just_been_moved_survive_once_they_are_answered_for() {
    let cast = Cast::new(Params::default());
    let ((old, store), (address, chunk)) = (fresh(&cast), record(&cast));
    store.chunks.put(address, &chunk).unwrap();
    drop(store);
    let disk = tempdir().unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-a").arg(old.path().join("node")).arg(disk.path()).status().unwrap().success()
    );
    let moved = Store::open(&disk.path().join("node"), None).unwrap();
    assert_eq!(moved.chunks.list().unwrap().len(), 1);
    moved.chunks.get_durable(address).unwrap();
    assert!(cut_power(&disk).1.chunks.get(address).is_ok(), "the power cut took a chunk");
}

/// A node whose owner has put a copy of its chunk back, and that has stored another chunk and restarted since.
fn put_back(cast: &Cast) -> (TempDir, Store, Address) {
    let ((disk, store), (address, chunk)) = (fresh(cast), record(cast));
    store.chunks.put(address, &chunk).unwrap();
    let file = disk.path().join(format!("node/chunks/{address}"));
    let bytes = fs::read(&file).unwrap();
    fs::remove_file(&file).unwrap();
    fs::write(&file, bytes).unwrap();
    let other = Address::of_chunk(b"other");
    let stamp = cast.grant().stamp(&cast.network, other);
    store.chunks.put(other, &Chunk { stamp, bytes: "other".into() }).unwrap();
    drop(store);
    let store = Store::open(&disk.path().join("node"), None).unwrap();
    assert_eq!(store.chunks.list().unwrap().len(), 2);
    (disk, store, address)
}

#[test]
fn a_file_that_its_owner_has_put_back_survives_once_it_is_answered_for() {
    let (disk, store, address) = put_back(&Cast::new(Params::default()));
    assert!(cut_power(&disk).1.chunks.get(address).is_err(), "nothing has synced it yet");
    store.chunks.get_durable(address).unwrap();
    assert!(cut_power(&disk).1.chunks.get(address).is_ok(), "the power cut took a chunk");
}

#[test]
fn a_file_whose_sync_fails_is_not_answered_for() {
    let (_disk, store, address) = put_back(&Cast::new(Params::default()));
    let answer = losing_sync(0, || store.chunks.get_durable(address)).unwrap();
    assert_eq!(answer.err(), Some(DiskError::Unsynced));
}

#[test]
fn a_key_whose_sync_has_failed_is_not_found_by_the_next_try() {
    for sound in 0..2 {
        let dir = tempdir().unwrap();
        losing_sync(sound, || Store::reserve_key(dir.path())).unwrap().unwrap_err();
        assert!(!dir.path().join("node-key").exists());
    }
}

/// Copies the folder `from`, durably.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy(&entry.path(), &to);
        } else {
            fs::copy(entry.path(), &to).unwrap();
            File::open(to).unwrap().sync_all().unwrap();
        }
    }
    File::open(to).unwrap().sync_all().unwrap();
}

/// The folder is made in `OLD_FOLDER`, unless it is there already. So `testing/upgrade/run` has one release
/// make it, and the next convert it. Its node is an elder between its prevote and its precommit.
#[test]
fn a_crash_or_power_cut_at_any_sync_of_a_conversion_loses_nothing() {
    let (mut cast, scratch) = (Cast::new(Params::default()), tempdir().unwrap());
    let old = std::env::var_os("OLD_FOLDER").map_or(scratch.path().into(), PathBuf::from);
    let (entries, head) = cast.grow(&Section::genesis(&cast.network), 1..4);
    let identity = Identity { key: key("node", 0), invite: cast.invite(0, None) };
    let vote = Vote { slot: head.slot(), round: 0, kind: VoteKind::Prevote, value: None };
    let vote = Logged::Cast(SignedVote::new(&cast.network, &identity.key, vote));
    let (address, chunk) = record(&cast);
    if !old.join("node").exists() {
        let mut store = Store::create(&old.join("node"), &identity).unwrap();
        let mut records =
            Vec::from_iter((1..).zip(&entries).map(|(at, it)| Record::Entry(at, it.clone())));
        records.extend([Record::Head(head.clone()), Record::Vote(vote.clone())]);
        store.journal.append(&records).unwrap();
        store.chunks.put(address, &chunk).unwrap();
        store.remember_port(4321).unwrap();
    }
    let assert_whole = |mut store: Store| {
        let journal = store.journal.load().unwrap();
        assert_eq!((journal.head, journal.votes), (Some(head.clone()), vec![vote.clone()]));
        assert!(store.journal.entries(head.head(), 1 << 20).unwrap().iter().rev().eq(&entries));
        assert_eq!((store.port().unwrap(), &store.identity), (Some(4321), &identity));
        assert_eq!(store.chunks.get(address).as_ref(), Ok(&chunk));
    };
    for sound in 0.. {
        let disk = tempdir().unwrap();
        copy(&old, disk.path());
        let open = || Store::open(&disk.path().join("node"), None);
        let was_cut_short = with_failing_syncs(sound, 1000, || drop(open())).is_some();
        // First with nothing but what was synced, and then with all that was written.
        assert_whole(cut_power(&disk).1);
        assert_whole(open().unwrap());
        if !was_cut_short {
            return println!("the start was cut short at each of its {sound} syncs");
        }
    }
}

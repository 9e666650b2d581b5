//! What the store has called durable survives the loss of power.
//!
//! Killing a process cannot show that, as the system keeps what was written. So this test brings
//! its own `fsync` and `fdatasync`, which the linker prefers to the C library's. They note what the
//! file or folder holds at that moment, and a [`cut_power`] leaves that and nothing else: the least
//! that POSIX allows.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::ffi::{OsString, c_int};
use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Mutex;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::consensus::Logged;
use sectionstore_protocol::disk::Record;
use sectionstore_protocol::history::{Section, SignedVote, Vote, VoteKind};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Params};
use sectionstore_store::Store;
use tempfile::{TempDir, tempdir};

/// A device and an inode.
type Id = (u64, u64);

enum Content {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Id>),
}

/// Each file and folder as it was last synced. It stays open, so that no other gets its inode.
static SYNCED: Mutex<BTreeMap<Id, (Content, File)>> = Mutex::new(BTreeMap::new());

fn id(metadata: &Metadata) -> Id {
    (metadata.dev(), metadata.ino())
}

// SAFETY: it has the signature of the function that it replaces.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = format!("/proc/self/fd/{descriptor}");
    let metadata = fs::metadata(&path).unwrap();
    let content = if metadata.is_dir() {
        let entries = fs::read_dir(&path).unwrap().map(Result::unwrap);
        Content::Folder(entries.map(|e| (e.file_name(), id(&e.metadata().unwrap()))).collect())
    } else {
        Content::File(fs::read(&path).unwrap())
    };
    SYNCED.lock().unwrap().insert(id(&metadata), (content, File::open(&path).unwrap()));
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

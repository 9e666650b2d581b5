//! A node's folder on a real file system.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sectionstore_protocol::chunk::{Chunk, footprint};
use sectionstore_protocol::consensus::Logged;
use sectionstore_protocol::contact::NodeInfo;
use sectionstore_protocol::disk::{DiskError, Identity, Record};
use sectionstore_protocol::history::{Section, SignedVote, Vote, VoteKind};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::voucher::Voucher;
use sectionstore_protocol::{Address, Contact, Invite, Params, codec};
use sectionstore_store::{Store, StoreError};
use tempfile::{TempDir, tempdir};

fn cast() -> Cast {
    Cast::new(Params::default())
}

fn fresh() -> (TempDir, Store) {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), Some(&cast().invite(1, None))).unwrap();
    (dir, store)
}

fn chunk(len: u32) -> (Address, Chunk) {
    let bytes: bytes::Bytes = (0..len).map(|at| (at % 251) as u8).collect();
    let (cast, address) = (cast(), Address::of_chunk(&bytes));
    (address, Chunk { stamp: cast.grant().stamp(&cast.network, address), bytes })
}

fn file_of(dir: &Path, address: Address) -> PathBuf {
    dir.join("chunks").join(address.to_string())
}

/// As where an administrator has made the folder, under one with the mode 0711.
#[cfg(target_os = "linux")]
#[test]
fn a_node_starts_in_a_folder_whose_parent_it_may_not_read() {
    #[allow(unsafe_code)]
    unsafe extern "C" {
        safe fn setfsuid(user: u32) -> i32;
    }
    let mode = |path: &Path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode));
    // Root may read anything. This changes only this thread, and nothing for other users.
    let user = setfsuid(65534);
    let parent = tempfile::tempdir_in("/tmp").unwrap();
    let dir = parent.path().join("node");
    fs::create_dir(&dir).unwrap();
    mode(parent.path(), 0o111).unwrap();
    let tries = [(); 2].map(|()| Store::open(&dir, Some(&cast().invite(1, None))).map(drop));
    mode(parent.path(), 0o700).unwrap();
    setfsuid(user as u32);
    assert!(tries.iter().all(Result::is_ok), "{tries:?}");
}

#[test]
fn a_node_keeps_its_key_and_port_and_takes_a_newer_ticket() {
    let (dir, mut store) = fresh();
    store.remember_port(4321).unwrap();
    let key = store.identity.key.clone();
    drop(store);
    let mut invite = cast().invite(1, None);
    invite
        .ticket
        .peers
        .push(sectionstore_protocol::Peer { key: key.public(), reach: Default::default() });
    Store::open(dir.path(), Some(&invite)).unwrap();
    let mut store = Store::open(dir.path(), None).unwrap();
    assert_eq!(store.port().unwrap(), Some(4321));
    assert_eq!(store.identity, Identity { key, invite });
}

#[test]
fn a_file_that_vanishes_is_missed_until_the_node_replaces_or_deletes_it() {
    let ((dir, store), chunks) = (fresh(), [10, 20, 30, 40].map(chunk));
    chunks.iter().for_each(|(address, chunk)| store.chunks.put(*address, chunk).unwrap());
    let [vanished, deleted, aside, kept] = chunks.each_ref().map(|(address, _)| *address);
    fs::remove_file(file_of(dir.path(), vanished)).unwrap();
    store.chunks.delete(deleted).unwrap();
    store.chunks.set_aside(aside).unwrap();
    drop(store);
    let open = || Store::open(dir.path(), None).unwrap().chunks;
    let lost = || {
        let chunks = open();
        chunks.list_lost([&chunks.list().unwrap(), &chunks.list_set_aside().unwrap()])
    };
    assert_eq!([lost(), lost()], [[(vanished, 10)]; 2]);
    open().put(vanished, &chunks[0].1).unwrap();
    assert_eq!(lost(), []);

    // A start lists the files that the index lacks.
    fs::remove_file(dir.path().join("index")).unwrap();
    assert_eq!(lost(), []);
    fs::remove_file(file_of(dir.path(), kept)).unwrap();
    assert_eq!(lost(), [(kept, 40)]);
}

#[test]
fn a_stamp_outlasts_its_file_and_a_restart_and_is_listed_again_by_a_read() {
    let ((dir, store), (address, chunk)) = (fresh(), chunk(10));
    store.chunks.put(address, &chunk).unwrap();
    drop(store);
    let start = || {
        let chunks = Store::open(dir.path(), None).unwrap().chunks;
        chunks.list_lost([&chunks.list().unwrap(), &[]]);
        chunks
    };
    assert_eq!(start().listed_stamp(address), Ok(chunk.stamp));
    fs::remove_file(dir.path().join("index")).unwrap();
    assert_eq!(start().listed_stamp(address), Err(DiskError::Missing));
    start().get(address).unwrap();
    fs::remove_file(file_of(dir.path(), address)).unwrap();
    assert_eq!(start().listed_stamp(address), Ok(chunk.stamp));
    start().delete(address).unwrap();
    assert_eq!(start().listed_stamp(address), Err(DiskError::Missing));
}

/// Nothing holds reads back on a full disk, so they would use up the room that is kept for the journal.
#[test]
fn a_read_that_lists_a_stamp_again_takes_no_room() {
    let ((dir, Store { chunks, .. }), records) = (fresh(), [10, 20, 30].map(chunk));
    let index = dir.path().join("index");
    records.iter().for_each(|(address, chunk)| chunks.put(*address, chunk).unwrap());
    let before = fs::metadata(&index).unwrap().len();
    fs::remove_file(&index).unwrap();
    chunks.list_lost([&chunks.list().unwrap(), &[]]);
    records.iter().for_each(|(address, _)| drop(chunks.get(*address).unwrap()));
    assert_eq!(fs::metadata(&index).unwrap().len(), before);
    assert_eq!(chunks.list_lost([&[], &[]]).len(), 3);
    assert!(records.iter().all(|(at, chunk)| chunks.listed_stamp(*at) == Ok(chunk.stamp)));
}

#[test]
fn a_read_writes_over_no_other_record_although_the_index_was_deleted_meanwhile() {
    let ((dir, Store { chunks, .. }), [old, new]) = (fresh(), [10, 20].map(chunk));
    let index = dir.path().join("index");
    chunks.put(old.0, &old.1).unwrap();
    fs::remove_file(&index).unwrap();
    chunks.list_lost([&chunks.list().unwrap(), &[]]);
    fs::remove_file(&index).unwrap();
    chunks.put(new.0, &new.1).unwrap();
    chunks.get(old.0).unwrap();
    assert_eq!(chunks.listed_stamp(new.0), Ok(new.1.stamp));
}

#[test]
fn an_index_that_cannot_be_read_is_made_anew() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(10));
    // A link to itself stands for a bad sector, or a file of another user.
    std::os::unix::fs::symlink("index", dir.path().join("index")).unwrap();
    chunks.put(address, &chunk).unwrap();
    assert_eq!(chunks.list_lost([&[(address, 10)], &[]]), []);
    assert_eq!(chunks.list_lost([&[], &[]]), [(address, 10)]);
}

#[test]
fn a_founder_gets_the_key_that_it_was_given_and_only_once() {
    let dir = tempdir().unwrap();
    let identity = Identity { key: key("node", 0), invite: cast().invite(0, None) };
    Store::create(dir.path(), &identity).unwrap();
    assert!(matches!(Store::create(dir.path(), &identity), Err(StoreError::Exists(_))));
    assert_eq!(Store::open(dir.path(), None).unwrap().identity, identity);
}

#[test]
fn losing_the_journal_loses_the_key_but_not_the_chunks() {
    let ((dir, store), (address, chunk)) = (fresh(), chunk(10));
    store.chunks.put(address, &chunk).unwrap();
    let old = store.identity.clone();
    drop(store);
    fs::remove_file(dir.path().join("journal.redb")).unwrap();
    assert!(matches!(Store::open(dir.path(), None), Err(StoreError::LostJournal(_))));
    let foreign = Cast::new(Params { spares: 1, ..Params::default() }).invite(1, None);
    assert!(matches!(Store::open(dir.path(), Some(&foreign)), Err(StoreError::OtherNetwork(_))));
    let store = Store::open(dir.path(), Some(&old.invite)).unwrap();
    assert_ne!(store.identity.key, old.key);
    assert_eq!(store.chunks.get(address), Ok(chunk));
}

#[test]
fn a_folder_in_use_is_refused_until_all_of_it_is_let_go() {
    let (dir, Store { chunks, journal, .. }) = fresh();
    drop(journal);
    assert!(matches!(Store::open(dir.path(), None), Err(StoreError::InUse(_))));
    drop(chunks);
    Store::open(dir.path(), None).unwrap();
}

#[test]
fn a_wrong_invite_is_refused_and_changes_nothing() {
    let (dir, store) = fresh();
    let identity = store.identity.clone();
    drop(store);
    let open = |invite: Invite| Store::open(dir.path(), Some(&invite)).unwrap_err();
    let foreign = Cast::new(Params { spares: 1, ..Params::default() }).invite(1, None);
    assert!(matches!(open(foreign), StoreError::OtherNetwork(_)));
    assert!(matches!(open(cast().invite(2, None)), StoreError::OtherInvite(_)));
    let forged = Invite { key: key("forger", 0), ..cast().invite(1, None) };
    assert!(matches!(open(forged), StoreError::ForgedInvite));
    assert_eq!(Store::open(dir.path(), None).unwrap().identity, identity);

    let mistyped = dir.path().join("mistyped");
    assert!(matches!(Store::open(&mistyped, None), Err(StoreError::NoInvite(_))));
    assert!(!mistyped.exists());
}

#[test]
fn a_newer_format_is_refused_and_left_untouched() {
    let (dir, store) = fresh();
    let identity = store.identity.clone();
    drop(store);
    fs::write(dir.path().join("format"), "sectionstore 1000\nsomething new\n").unwrap();
    fs::write(dir.path().join("lock"), "which a later release may use").unwrap();
    let files = || {
        let paths = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
        let look =
            |path: &Path| (fs::read(path).ok(), path.metadata().unwrap().modified().unwrap());
        BTreeMap::from_iter(paths.map(|path| (path.clone(), look(&path))))
    };
    let before = files();
    assert!(matches!(Store::open(dir.path(), None), Err(StoreError::Newer(_))));
    assert!(matches!(Store::open(dir.path(), Some(&identity.invite)), Err(StoreError::Newer(_))));
    assert!(matches!(Store::create(dir.path(), &identity), Err(StoreError::Newer(_))));
    assert!(files() == before);
}

#[test]
fn an_older_a_damaged_or_an_unreadable_format_is_refused() {
    let (dir, store) = fresh();
    let (format, network) = (dir.path().join("format"), format!("network {}", store.network.id()));
    drop(store);
    let version = fs::read_to_string(&format).unwrap().lines().next().unwrap().to_owned();
    let open = |text: &str| {
        fs::write(&format, text).unwrap();
        Store::open(dir.path(), None).unwrap_err()
    };
    assert!(matches!(open(&format!("sectionstore 1\n{network}")), StoreError::Obsolete(_)));
    for damaged in ["", &version, &network] {
        assert!(matches!(open(damaged), StoreError::Damaged(..)), "{damaged}");
    }
    fs::remove_file(&format).unwrap();
    fs::create_dir(&format).unwrap();
    assert!(matches!(Store::open(dir.path(), None), Err(StoreError::Io(..))));
}

#[test]
fn a_forged_invite_sets_up_no_folder() {
    let (dir, invite) =
        (tempdir().unwrap(), Invite { key: key("forger", 0), ..cast().invite(1, None) });
    assert!(matches!(Store::open(dir.path(), Some(&invite)), Err(StoreError::ForgedInvite)));
    let identity = Identity { key: key("node", 0), invite };
    assert!(matches!(Store::create(dir.path(), &identity), Err(StoreError::ForgedInvite)));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn the_key_is_private_and_is_refused_if_it_is_not() {
    let (dir, store) = fresh();
    drop(store);
    let journal = dir.path().join("journal.redb");
    assert_eq!(fs::metadata(&journal).unwrap().permissions().mode() & 0o777, 0o600);
    for mode in [0o640, 0o620, 0o604, 0o602] {
        fs::set_permissions(&journal, fs::Permissions::from_mode(mode)).unwrap();
        assert!(matches!(Store::open(dir.path(), None), Err(StoreError::Exposed(_))));
    }
}

#[test]
fn a_damaged_journal_is_an_error() {
    let (dir, store) = fresh();
    drop(store);
    let journal = dir.path().join("journal.redb");
    let sound = fs::read(&journal).unwrap();
    let scrambled = (sound.iter().enumerate()).map(|(at, b)| b ^ u8::from(at > 4096)).collect();
    for damaged in [vec![], vec![7; 10_000], sound[..5000].to_vec(), scrambled] {
        fs::write(&journal, &damaged).unwrap();
        let error = Store::open(dir.path(), None).unwrap_err();
        assert!(matches!(error, StoreError::Damaged(..)), "{} bytes: {error}", damaged.len());
    }
}

#[test]
fn a_journal_that_has_lost_its_end_opens_whole_or_is_called_damaged_wherever_the_cut_lies() {
    let (dir, mut store) = fresh();
    for generation in 0..20 {
        let head = Record::Head(Section::genesis(&cast().network));
        store.journal.append(&[head, Record::Cleared(generation)]).unwrap();
    }
    let journal = dir.path().join("journal.redb");
    let left_open = fs::read(&journal).unwrap();
    drop(store);
    for sound in [fs::read(&journal).unwrap(), left_open] {
        for len in (0..sound.len()).rev().step_by(2048).skip(1).take(80).map(|last| last + 1) {
            fs::write(&journal, &sound[..len]).unwrap();
            match Store::open(dir.path(), None).and_then(|mut it| it.journal.load()) {
                Ok(loaded) => {
                    assert!(loaded.is_copy || loaded.cleared_at == Some(19), "{len} bytes")
                }
                Err(error) => {
                    assert!(matches!(error, StoreError::Damaged(..)), "{len} bytes: {error}")
                }
            }
        }
    }
}

#[test]
fn a_vote_with_a_flipped_bit_is_an_error_and_never_another_vote() {
    let ((dir, mut store), network) = (fresh(), cast().network);
    let slot = Section::genesis(&network).slot();
    let vote = Vote { slot, round: 0, kind: VoteKind::Precommit, value: None };
    let signed = SignedVote::new(&network, &key("node", 1), vote);
    store.journal.append(&[Record::Vote(Logged::Cast(signed))]).unwrap();
    drop(store);
    let path = dir.path().join("journal.redb");
    let mut file = fs::read(&path).unwrap();
    let at = file.windows(32).position(|bytes| bytes == signed.signature.0).unwrap();
    file[at] ^= 1;
    fs::write(&path, file).unwrap();
    let loaded = Store::open(dir.path(), None).and_then(|mut store| store.journal.load());
    assert!(matches!(loaded, Err(StoreError::Damaged(..))), "{loaded:?}");
}

#[test]
fn a_voucher_outlasts_a_restart_and_a_new_head_until_it_is_dropped() {
    let ((dir, mut store), mut cast) = (fresh(), cast());
    assert!(store.journal.load().unwrap().vouchers.is_empty());
    let section = Section::genesis(&cast.network);
    let [dropped, kept] = [1, 2].map(|node| {
        let (join, chunks) = (cast.join(&section, node, None), vec![chunk(10).0]);
        Arc::new(Voucher::new(&cast.network, &key("node", node), join, chunks))
    });
    store.journal.append(&[Record::Voucher(0, dropped), Record::Voucher(1, kept.clone())]).unwrap();
    store.journal.append(&[Record::DropVoucher(0), Record::Head(section)]).unwrap();
    assert!(store.journal.voucher(0).is_err() && *store.journal.voucher(1).unwrap() == *kept);
    drop(store);
    let journal = Store::open(dir.path(), None).unwrap().journal.load().unwrap();
    assert_eq!(journal.vouchers, [(1, kept)].into());
}

#[test]
fn no_record_takes_the_place_of_one_of_another_append_or_another_kind() {
    let ((dir, mut store), mut cast) = (fresh(), cast());
    let (entries, head) = cast.grow(&Section::genesis(&cast.network), 1..4);
    let steps = Vec::from_iter(entries.iter().map(|entry| entry.certified.clone()));
    let contacts = vec![Contact::new(&cast.network, &key("node", 1), Default::default(), 1)];
    let routes = vec![NodeInfo { address: cast.address(1), peer: contacts[0].peer.clone() }];
    let rest =
        [Record::Head(head), Record::Contacts(contacts.clone()), Record::Routes(routes.clone())];
    for round in 0..4 {
        store.journal.append(&Vec::from_iter(steps.iter().cloned().map(Record::Step))).unwrap();
        if round == 1 {
            store.journal.append(&rest).unwrap();
        } else if round == 2 {
            drop(store);
            store = Store::open(dir.path(), None).unwrap();
        }
    }
    let journal = store.journal.load().unwrap();
    assert_eq!(journal.steps, [&steps[..]; 4].concat());
    assert_eq!((journal.contacts, journal.routes), (contacts, routes));
}

#[test]
fn the_journal_gives_back_what_was_appended() {
    let ((dir, mut store), mut cast) = (fresh(), cast());
    let (entries, head) = cast.grow(&Section::genesis(&cast.network), 1..4);
    let (steps, gaps): (Vec<_>, _) =
        (entries.iter().map(|entry| entry.certified.clone()).collect(), [(head.head(), 9)].into());
    store.journal.append(&[Record::Step(steps[0].clone()), Record::Gaps(gaps)]).unwrap();
    drop(store);
    let mut records: Vec<_> =
        (7..).zip(&entries).map(|(at, e)| Record::Entry(at, e.clone())).collect();
    records.extend([Record::Step(steps[1].clone()), Record::Head(head.clone())]);
    Store::open(dir.path(), None).unwrap().journal.append(&records).unwrap();

    let mut file = Store::open(dir.path(), None).unwrap().journal;
    let journal = file.load().unwrap();
    assert_eq!((journal.steps, journal.head), (steps, Some(head.clone())));
    assert_eq!((journal.gaps, journal.position), ([(head.head(), 9)].into(), Some(8)));
    let (last, first) = (entries[1].clone(), entries[0].clone());
    assert_eq!(file.entries(head.head(), 0).unwrap(), std::slice::from_ref(&last));
    assert_eq!(file.entries(head.head(), codec::encoded_len(&last)).unwrap(), [last, first]);
    assert_eq!(file.entries(cast.network.id(), usize::MAX).unwrap(), []);

    for (before, left) in [(7, 2), (8, 1), (9, 0)] {
        file.append(&[Record::DropEntries(before)]).unwrap();
        assert_eq!(file.entries(head.head(), usize::MAX).unwrap().len(), left);
    }
}

#[test]
fn votes_keep_their_order_across_starts_until_a_head_clears_them() {
    let ((dir, store), network) = (fresh(), cast().network);
    drop(store);
    let head = Section::genesis(&network);
    let vote = |round| {
        let vote = Vote { slot: head.slot(), round, kind: VoteKind::Prevote, value: None };
        Logged::Cast(SignedVote::new(&network, &key("node", 1), vote))
    };
    let votes_after = |records: &[Record]| {
        Store::open(dir.path(), None).unwrap().journal.append(records).unwrap();
        Store::open(dir.path(), None).unwrap().journal.load().unwrap().votes
    };
    let record = |round| Record::Vote(vote(round));
    assert_eq!(votes_after(&[record(0), record(1)]), [0, 1].map(vote));
    assert_eq!(votes_after(&[record(2)]), [0, 1, 2].map(vote));
    assert_eq!(votes_after(&[record(3), Record::Head(head.clone()), record(4)]), [vote(4)]);
}

#[test]
fn chunks_of_every_shape_are_listed_read_sliced_and_deleted() {
    let (dir, Store { chunks, .. }) = fresh();
    for len in [0, 1, 16_383, 16_384, 16_385, 32_768, 32_769, 100_000, 1 << 20] {
        let (address, chunk) = chunk(len);
        assert_eq!(chunks.get(address), Err(DiskError::Missing));
        chunks.put(address, &chunk).unwrap();
        assert_eq!(chunks.list().unwrap(), [(address, len)]);
        assert!(fs::read(file_of(dir.path(), address)).unwrap().starts_with(&chunk.bytes));
        let range = len / 2..len + 5;
        let sliced = chunks.slice(address, &range).unwrap().verify(address, &range).unwrap();
        assert_eq!(sliced, chunk.bytes[len as usize / 2..]);
        assert_eq!(chunks.get(address), Ok(chunk));
        chunks.delete(address).unwrap();
        chunks.delete(address).unwrap();
    }
}

#[test]
fn a_torn_or_flipped_file_is_never_served_and_does_not_block_its_replacement() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(40_000));
    chunks.put(address, &chunk).unwrap();
    let path = file_of(dir.path(), address);
    let sound = fs::read(&path).unwrap();
    for at in (0..40_000).step_by(997).chain(40_000..sound.len()) {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &sound[..at]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(chunks.get(address), Err(DiskError::Corrupt), "at {at}");
            assert_eq!(chunks.slice(address, &(0..40_000)), Err(DiskError::Corrupt), "at {at}");
        }
    }
    chunks.put(address, &chunk).unwrap();
    assert_eq!(chunks.get(address), Ok(chunk));
}

#[test]
fn another_chunks_file_or_one_that_is_too_large_is_never_served() {
    let ((dir, Store { chunks, .. }), (address, _)) = (fresh(), chunk(10));
    let [(other, sound), (large, too_large)] = [11, (1 << 20) + 1].map(chunk);
    chunks.put(other, &sound).unwrap();
    fs::rename(file_of(dir.path(), other), file_of(dir.path(), address)).unwrap();
    chunks.put(large, &too_large).unwrap();
    for address in [address, large] {
        assert_eq!(chunks.get(address), Err(DiskError::Corrupt));
        assert_eq!(chunks.slice(address, &(0..5)), Err(DiskError::Corrupt));
        assert_eq!(chunks.salvage(address), Err(DiskError::Corrupt));
    }
    assert_eq!([address, other, large].map(|at| chunks.length(at)), [Some(11), None, None]);
}

#[test]
fn a_failure_of_the_disk_is_not_taken_for_a_missing_chunk_or_for_success() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(10));
    let path = file_of(dir.path(), address);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(chunks.get(address), Err(DiskError::Failed));
    fs::remove_file(&path).unwrap();
    assert_eq!(chunks.set_aside(address), Ok(()));

    fs::create_dir(&path).unwrap();
    assert_eq!(chunks.put(address, &chunk), Err(DiskError::Blocked));
    assert_eq!(chunks.delete(address), Err(DiskError::Failed));
    fs::remove_dir(&path).unwrap();

    chunks.put(address, &chunk).unwrap();
    fs::remove_dir(dir.path().join("damaged")).unwrap();
    assert_eq!(chunks.set_aside(address), Err(DiskError::Failed));
    assert_eq!(chunks.get(address), Ok(chunk));
}

#[test]
fn a_start_clears_an_earlier_releases_draft() {
    let ((dir, store), (address, chunk)) = (fresh(), chunk(40_000));
    store.chunks.put(address, &chunk).unwrap();
    drop(store);
    fs::copy(file_of(dir.path(), address), dir.path().join("tmp/7")).unwrap();
    Store::open(dir.path(), None).unwrap();
    assert!(!dir.path().join("tmp/7").exists());
}

#[test]
fn a_start_clears_what_a_crash_left() {
    let ((dir, store), (address, _)) = (fresh(), chunk(10));
    drop(store);
    let leftovers = [dir.path().join("tmp/0.sectionstore-draft"), file_of(dir.path(), address)];
    leftovers.iter().for_each(|path| fs::write(path, "half").unwrap());
    assert_eq!(Store::open(dir.path(), None).unwrap().chunks.list().unwrap(), []);
    assert!(!leftovers.iter().any(|path| path.exists()));
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_refuses_the_chunk_and_harms_no_other() {
    let (new_address, new) = chunk(11);
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(10));
    chunks.put(address, &chunk).unwrap();
    // The temporary files of the next two writes are a device that is always full.
    for name in ["tmp/1.sectionstore-draft", "tmp/2.sectionstore-draft"] {
        std::os::unix::fs::symlink("/dev/full", dir.path().join(name)).unwrap();
    }
    assert_eq!(chunks.put(new_address, &new), Err(DiskError::Full));
    assert_eq!(chunks.get(new_address), Err(DiskError::Missing));
    assert_eq!(chunks.put(address, &chunk), Ok(()), "one that is there needs no room");
    assert_eq!(fs::read_dir(dir.path().join("tmp")).unwrap().count(), 0);
    assert_eq!(chunks.get(address), Ok(chunk));
}

#[test]
fn a_reserve_that_was_given_up_comes_back_with_the_next_append() {
    let (dir, mut store) = fresh();
    let reserve = dir.path().join("reserve");
    fs::remove_file(&reserve).unwrap();
    store.journal.append(&[Record::Routes(vec![])]).unwrap();
    assert_eq!(fs::metadata(&reserve).unwrap().len(), 1 << 20);
}

#[test]
fn a_copy_that_is_set_aside_is_no_chunk_but_is_kept_until_it_is_replaced() {
    let ((dir, store), (address, chunk)) = (fresh(), chunk(40_000));
    store.chunks.put(address, &chunk).unwrap();
    // The first hash of the tree goes bad.
    let path = file_of(dir.path(), address);
    let mut file = fs::read(&path).unwrap();
    file[40_000] ^= 1;
    fs::write(&path, file).unwrap();
    assert_eq!(store.chunks.get(address), Err(DiskError::Corrupt));
    assert_eq!(store.chunks.salvage(address).as_ref(), Ok(&chunk), "even if it cannot be moved");
    store.chunks.set_aside(address).unwrap();
    drop(store);

    let chunks = Store::open(dir.path(), None).unwrap().chunks;
    assert_eq!(fs::read_dir(dir.path().join("chunks")).unwrap().count(), 0);
    assert_eq!(chunks.get(address), Err(DiskError::Missing));
    assert_eq!(chunks.list_set_aside().unwrap(), [(address, 40_000)]);
    assert_eq!(chunks.salvage(address).as_ref(), Ok(&chunk));
    chunks.put(address, &chunk).unwrap();
    assert_eq!(chunks.list_set_aside().unwrap(), []);
    chunks.set_aside(address).unwrap();
    chunks.delete(address).unwrap();
    assert_eq!(chunks.salvage(address), Err(DiskError::Missing));
}

#[test]
fn wrong_bytes_are_not_salvaged_and_a_torn_file_is_set_aside_at_the_start() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(100));
    chunks.put(address, &chunk).unwrap();
    let path = file_of(dir.path(), address);
    let mut file = fs::read(&path).unwrap();
    file[0] ^= 1;
    fs::write(&path, &file).unwrap();
    assert_eq!(chunks.salvage(address), Err(DiskError::Corrupt));
    fs::write(&path, &file[..150]).unwrap();
    assert_eq!(chunks.list().unwrap(), []);
    assert_eq!(chunks.list_set_aside().unwrap(), [(address, 150)]);
}

#[test]
fn a_footprint_is_the_whole_blocks_of_the_file_and_a_little_for_its_name() {
    let (dir, Store { chunks, .. }) = fresh();
    for len in [0, 40, 3924, 3925, 16_384, 20_244, 20_245, 1 << 20] {
        let (address, chunk) = chunk(len);
        chunks.put(address, &chunk).unwrap();
        let blocks = fs::metadata(file_of(dir.path(), address)).unwrap().len().div_ceil(4096);
        assert_eq!(footprint(len), blocks * 4096 + 400, "{len} bytes");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_copy_that_is_set_aside_is_mended_where_it_lies_if_the_disk_is_full() {
    // Nothing is damaged, or the tree, or the chunk's own bytes.
    for (flipped, stored) in [(None, true), (Some(40_000), true), (Some(7), false)] {
        let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(40_000));
        chunks.put(address, &chunk).unwrap();
        let path = file_of(dir.path(), address);
        let mut file = fs::read(&path).unwrap();
        flipped.into_iter().for_each(|at: usize| file[at] ^= 1);
        fs::write(&path, file).unwrap();
        chunks.set_aside(address).unwrap();
        std::os::unix::fs::symlink("/dev/full", dir.path().join("tmp/1.sectionstore-draft"))
            .unwrap();
        assert_eq!(chunks.put(address, &chunk), if stored { Ok(()) } else { Err(DiskError::Full) });
        assert_eq!(chunks.get(address).ok(), stored.then_some(chunk));
        assert_eq!(chunks.list_set_aside().unwrap().is_empty(), stored);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_copy_that_could_not_be_moved_aside_is_taken_back_on_a_full_disk_too() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(40_000));
    chunks.put(address, &chunk).unwrap();
    let path = file_of(dir.path(), address);
    let mut file = fs::read(&path).unwrap();
    file[40_000] ^= 1;
    fs::write(&path, file).unwrap();
    std::os::unix::fs::symlink("/dev/full", dir.path().join("tmp/1.sectionstore-draft")).unwrap();
    assert_eq!(chunks.put(address, &chunks.salvage(address).unwrap()), Ok(()));
    assert_eq!(chunks.get(address), Ok(chunk));
}

#[test]
fn the_bytes_are_salvaged_whichever_byte_of_the_stamp_is_damaged() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(100));
    chunks.put(address, &chunk).unwrap();
    let path = file_of(dir.path(), address);
    let sound = fs::read(&path).unwrap();
    for at in 100..sound.len() {
        let mut file = sound.clone();
        file[at] ^= 0xFF;
        fs::write(&path, file).unwrap();
        assert_eq!(chunks.salvage(address).unwrap().bytes, chunk.bytes, "at {at}");
    }
}

/// A node forgets a chunk that is missing, and tries one that has failed again.
#[test]
fn a_chunk_is_not_taken_for_missing_while_its_folder_is_away() {
    let ((dir, Store { chunks, .. }), (address, chunk)) = (fresh(), chunk(10));
    chunks.put(address, &chunk).unwrap();
    let (folder, elsewhere) = (dir.path().join("chunks"), dir.path().join("elsewhere"));
    fs::rename(&folder, &elsewhere).unwrap();
    assert_eq!(chunks.get(address), Err(DiskError::Failed));
    assert_eq!(chunks.slice(address, &(0..5)), Err(DiskError::Failed));
    chunks.set_aside(address).unwrap();
    assert_eq!(chunks.salvage(address), Err(DiskError::Failed));
    fs::rename(&elsewhere, &folder).unwrap();
    assert_eq!(chunks.salvage(address), Ok(chunk));
}

/// Runs a shell's line in `dir`.
fn shell(dir: &Path, line: &str) {
    assert!(
        std::process::Command::new("sh")
            .args(["-c", line])
            .current_dir(dir)
            .status()
            .unwrap()
            .success()
    );
}

fn is_copy(dir: &Path) -> bool {
    Store::open(dir, None).unwrap().journal.load().unwrap().is_copy
}

fn vote_in(dir: &Path) {
    let mut store = Store::open(dir, Some(&cast().invite(1, None))).unwrap();
    store.journal.append(&[Record::Vote(Logged::Abstained)]).unwrap();
}

/// As on FAT under Windows, the restored mark cannot be told from the old one.
#[test]
fn a_restore_that_leaves_no_trace_in_the_folder_is_a_copy_by_the_count_outside() {
    let scratch = tempfile::tempdir().unwrap();
    let [dir, notes] = ["node", "notes"].map(|name| scratch.path().join(name));
    let open = || {
        let mut store = Store::open(&dir, Some(&cast().invite(1, None))).unwrap();
        store.journal.count_in(notes.clone(), store.identity.key.public()).unwrap();
        store.journal
    };
    let vote = || open().append(&[Record::Vote(Logged::Abstained)]).unwrap();
    let find = |start: &str| {
        let mut files = fs::read_dir(&dir).unwrap().map(Result::unwrap);
        files.find(|it| it.file_name().to_str().unwrap().starts_with(start)).unwrap().path()
    };
    vote();
    let (mark, journal) = (find("mark-"), fs::read(find("journal")).unwrap());
    vote();
    assert!(!open().load().unwrap().is_copy);

    fs::write(find("journal"), journal).unwrap();
    fs::rename(find("mark-"), mark).unwrap();
    assert!(!is_copy(&dir), "the folder alone shows the restore");
    for _ in 0..2 {
        assert!(open().load().unwrap().is_copy, "the restore goes unnoticed");
    }
    Store::vouch(&dir).unwrap();
    for _ in 0..2 {
        assert!(!open().load().unwrap().is_copy, "the owner's word does not count");
    }
}

#[test]
fn a_journal_that_is_put_back_in_any_way_is_a_copy_until_it_is_trusted() {
    for restore in [
        "rm -r node && cp -pR backup node",
        "rm -r node && mv backup node",
        "cp -R backup/. node",
        "cp -pR backup/. node",
        "rm node/mark-* && cp -pR backup/. node",
        "cp -p backup/journal.redb node",
        "mv backup/journal.redb node",
    ] {
        let scratch = tempdir().unwrap();
        let dir = scratch.path().join("node");
        vote_in(&dir);
        shell(scratch.path(), "cp -pR node backup");
        vote_in(&dir);
        assert!(!is_copy(&dir));
        shell(scratch.path(), restore);
        for _ in 0..3 {
            assert!(is_copy(&dir), "{restore}");
            vote_in(&dir);
        }
        Store::open(&dir, None).unwrap().journal.append(&[Record::Trusted]).unwrap();
        assert!(!is_copy(&dir), "{restore}");
    }
}

#[test]
fn a_journal_that_is_distrusted_is_a_copy_again_and_remembers_where_it_was_cleared() {
    let scratch = tempdir().unwrap();
    let dir = scratch.path().join("node");
    let append = |records: &[Record]| Store::open(&dir, None).unwrap().journal.append(records);
    vote_in(&dir);
    append(&[Record::Cleared(7), Record::Trusted]).unwrap();
    append(&[Record::Distrusted, Record::Head(Section::genesis(&cast().network))]).unwrap();
    for _ in 0..2 {
        assert!(is_copy(&dir));
        vote_in(&dir);
    }
    Store::vouch(&dir).unwrap();
    assert!(!is_copy(&dir));
    assert_eq!(Store::open(&dir, None).unwrap().journal.load().unwrap().cleared_at, Some(7));

    append(&[Record::Trusted, Record::Distrusted]).unwrap();
    assert!(is_copy(&dir));
    append(&[Record::Distrusted, Record::Trusted]).unwrap();
    assert!(!is_copy(&dir));
}

#[test]
fn a_folder_that_is_put_back_from_before_its_first_start_is_a_copy() {
    let scratch = tempdir().unwrap();
    let dir = scratch.path().join("node");
    let key = Store::reserve_key(&dir).unwrap();
    shell(scratch.path(), "cp -pR node backup");
    vote_in(&dir);
    shell(scratch.path(), "rm -r node && cp -pR backup node");
    let mut store = Store::open(&dir, Some(&cast().invite(1, None))).unwrap();
    assert_eq!(store.identity.key.public(), key);
    assert!(store.journal.load().unwrap().is_copy, "it has its key again, and none of its votes");
}

#[test]
fn a_folder_that_is_renamed_or_whose_mark_a_crash_has_left_behind_is_no_copy() {
    let scratch = tempdir().unwrap();
    let dir = scratch.path().join("node");
    (0..2).for_each(|_| vote_in(&scratch.path().join("first")));
    shell(scratch.path(), "mv first node && chmod -R go-rwx node && mv node/mark-* node/mark-1");
    assert!(!is_copy(&dir));
    vote_in(&dir);
    assert!(!is_copy(&dir));
}

#[test]
fn an_owners_word_is_good_for_one_folder_and_not_for_its_copies() {
    let scratch = tempdir().unwrap();
    let [first, moved, backup] = ["first", "moved", "backup"].map(|name| scratch.path().join(name));
    vote_in(&first);
    shell(scratch.path(), "cp -pR first moved");
    Store::vouch(&moved).unwrap();
    shell(scratch.path(), "cp -pR moved backup");
    assert!(!is_copy(&moved) && !is_copy(&moved) && is_copy(&backup));
}

/// A second name for the word's file brings that very file back, as a snapshot of the disk does.
#[test]
fn an_owners_word_is_good_for_one_start_also_if_a_snapshot_brings_it_back() {
    let scratch = tempdir().unwrap();
    let dir = scratch.path().join("node");
    let is_vouched = || Store::open(&dir, None).unwrap().journal.load().unwrap().is_vouched;
    vote_in(&dir);
    assert!(!is_vouched());
    for is_given_again in [false, true] {
        Store::vouch(&dir).unwrap();
        shell(scratch.path(), "ln node/no-backup snapshot");
        if is_given_again {
            Store::vouch(&dir).unwrap();
        }
        assert!(is_vouched());
        assert!(!is_vouched());
        shell(scratch.path(), "mv snapshot node/no-backup");
        assert!(!is_vouched());
    }
}

#[test]
fn a_write_to_a_journal_that_is_no_longer_in_its_folder_fails() {
    for fate in ["rm journal.redb", "cp -p journal.redb new && mv new journal.redb"] {
        let (dir, mut store) = fresh();
        shell(dir.path(), fate);
        let written = store.journal.append(&[Record::Vote(Logged::Abstained)]);
        assert!(matches!(written, Err(StoreError::Io(..))), "{fate}");
    }
}

/// The journal is open, or has been closed as after a failed write. The node may stop, or write again.
#[test]
fn a_backup_that_is_written_over_an_open_journal_is_left_whole_and_is_a_copy() {
    let vote = [Record::Vote(Logged::Abstained)];
    for restore in ["cp -R backup/. node", "cp -p backup/journal.redb node"] {
        for (is_closed, writes) in [(false, true), (false, false), (true, true)] {
            let scratch = tempdir().unwrap();
            let dir = scratch.path().join("node");
            vote_in(&dir);
            shell(scratch.path(), "cp -pR node backup");
            let mut store = Store::open(&dir, None).unwrap();
            (0..20).for_each(|_| store.journal.append(&vote).unwrap());
            if is_closed {
                store.journal.close();
            }
            shell(scratch.path(), restore);
            if writes {
                let written = store.journal.append(&vote);
                assert!(matches!(written, Err(StoreError::Io(..))), "{restore}: {written:?}");
            }
            drop(store);
            let journal = Store::open(&dir, None).unwrap().journal.load().unwrap();
            assert!(journal.is_copy && journal.votes.len() == 1, "{restore}");
        }
    }
}

/// A node ends at a damaged journal, and tells its owner to give its key up. After any other failure it waits.
#[test]
fn a_journal_that_a_backup_is_still_being_written_over_is_not_called_damaged() {
    let vote = [Record::Vote(Logged::Abstained)];
    for written_bytes in [0, 100, 4096] {
        let scratch = tempdir().unwrap();
        let dir = scratch.path().join("node");
        vote_in(&dir);
        shell(scratch.path(), "cp -pR node backup");
        let mut store = Store::open(&dir, None).unwrap();
        (0..20).for_each(|_| store.journal.append(&vote).unwrap());
        let begun = format!("head -c {written_bytes} backup/journal.redb >node/journal.redb");
        shell(scratch.path(), &begun);
        // The first failure closes the database.
        for _ in 0..2 {
            let written = store.journal.append(&vote);
            assert!(matches!(written, Err(StoreError::Io(..))), "{written_bytes}: {written:?}");
        }
        shell(scratch.path(), "cp -R backup/. node");
        drop(store);
        assert!(Store::open(&dir, None).unwrap().journal.load().unwrap().is_copy);
    }
}

#[test]
fn a_file_that_a_start_can_neither_use_nor_move_counts_as_set_aside() {
    let ((dir, store), (address, chunk)) = (fresh(), chunk(100));
    store.chunks.put(address, &chunk).unwrap();
    let sound = fs::read(file_of(dir.path(), address)).unwrap();
    fs::write(file_of(dir.path(), address), "").unwrap();
    fs::remove_dir(dir.path().join("damaged")).unwrap();
    assert_eq!(store.chunks.list().unwrap(), []);
    fs::create_dir(dir.path().join("damaged")).unwrap();
    assert_eq!(store.chunks.list_set_aside().unwrap(), [(address, 0)]);
    fs::write(file_of(dir.path(), address), sound).unwrap();
    assert_eq!(store.chunks.salvage(address).unwrap().bytes, chunk.bytes);
}

#[test]
fn a_process_notices_that_its_folder_has_gone_back_to_a_snapshot() {
    let (dir, store) = fresh();
    let (path, first) = (|name| dir.path().join(name), store.journal.tally());
    drop(store);
    let snapshot = fs::read(path("journal.redb")).unwrap();
    let mut store = Store::open(dir.path(), None).unwrap();
    let latest = store.journal.tally();
    store.journal.append(&[Record::Head(Section::genesis(&cast().network))]).unwrap();
    assert!(latest.continues(&first));
    drop(store);
    fs::write(path("journal.redb"), snapshot).unwrap();
    fs::rename(path("mark-2"), path("mark-0")).unwrap();
    let mut store = Store::open(dir.path(), None).unwrap();
    assert!(!store.journal.load().unwrap().is_copy && !store.journal.tally().continues(&latest));
}

#[test]
fn a_key_of_zeros_is_never_taken() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("node-key"), [0; 32]).unwrap();
    assert!(matches!(Store::reserve_key(dir.path()), Err(StoreError::Damaged(..))));
}

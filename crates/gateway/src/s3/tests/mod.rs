//! S3's rules, over chunks in memory. The system tests have its calls, as those need a quorum.

mod dates;
mod wire;

use std::time::{Duration, SystemTime};

use axum::http::HeaderMap;
use s3s::dto::{ETagCondition, Timestamp};
use sectionstore_client::testing::Memory;
use sectionstore_client::{FolderEntry, Link};
use sectionstore_protocol::Params;
use sectionstore_protocol::testing::Cast;
use tokio::time::Instant;

use super::change::{Basis, Change, Draft};
use super::object::{Headers, Key, Record, timestamp};
use super::read::Conditions;
use super::*;
use crate::deny::DenyList;

fn record() -> Record {
    Record::new("etag".into(), Headers::new(), None)
}

fn put(key: &str, link: &Link, record: Record) -> Change {
    let (key, object) = (Key::new(key).unwrap(), Some((link.clone(), record)));
    Change { key, object, if_match: None, if_none_match: None, basis: Basis::None }
}

#[test]
fn an_object_is_newer_than_the_file_that_was_sent_and_no_newer_than_its_correction() {
    for _ in 0..3 {
        let made = SystemTime::now();
        std::thread::sleep(Duration::from_millis(2));
        let (listed, corrected) = (timestamp(record().time).unwrap(), SystemTime::now());
        assert!(Timestamp::from(made) <= listed, "a sync sends the file again");
        assert!(listed <= Timestamp::from(corrected), "a sync misses the correction");
    }
}

#[test]
fn an_object_is_unchanged_since_the_whole_second_in_its_header() {
    let record = Record { time: 5_700, ..record() };
    for (second, is_news) in [(4, true), (5, false)] {
        let date = httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + Duration::from_secs(second));
        let headers = &HeaderMap::from_iter([(header::IF_MODIFIED_SINCE, date.parse().unwrap())]);
        assert_eq!(Conditions { headers, prefix: "" }.is_news(&record).unwrap(), is_news);
    }
}

#[tokio::test(start_paused = true)]
async fn denied_bytes_get_no_new_key_before_their_line_has_been_followed() {
    only_other_bytes_are_taken_under("box/denied\n").await;
}

#[tokio::test(start_paused = true)]
async fn a_line_whose_record_is_lost_does_not_stop_the_collections_writes() {
    let elsewhere = Memory::new(1024);
    let link = elsewhere.publisher().put_stream(&b"lost"[..]).await.unwrap();
    let lost = elsewhere.save_folder([FolderEntry { name: "a".into(), link }]);
    for line in [format!("{lost}"), format!("{lost}/a"), "box/mistyped".into()] {
        only_other_bytes_are_taken_under(&format!("box/denied\n{line}\n")).await;
    }
}

async fn only_other_bytes_are_taken_under(list: &str) {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(1024));
    let save = async |bytes: &[u8]| memory.publisher().put_stream(bytes).await.unwrap();
    let (secret, other, reader) = (save(b"secret").await, save(b"other").await, memory.reader());
    std::fs::write(dir.path().join("list"), list).unwrap();
    let deny = DenyList::open(dir.path().join("list"), None).unwrap().into();
    let config = Config { deny, collection: Some("box".parse().unwrap()), ..Config::default() };
    let client = Client::connect(&Cast::new(Params::default()).ticket(), None).await.unwrap();
    let shared = Shared::new(memory.clone(), client, &config);
    let root = memory.save_folder([FolderEntry { name: "denied".into(), link: secret.clone() }]);
    let version = memory.save_version("box", None, &root);
    shared.names.note(version.clone(), 1, Instant::now());

    let status = async |link| {
        let base = (version.name(), Some(&version));
        let answer = put("new", link, record()).admit(&shared, &reader, base).await;
        answer.map_or_else(|refusal| refusal.status.unwrap().as_u16(), |()| 200)
    };
    assert_eq!(status(&secret).await, 503);
    let follow = shared.deny.keep_current(reader.clone(), &shared.names, &shared.metrics);
    tokio::time::timeout(Duration::from_secs(3), follow).await.unwrap_err();
    assert_eq!([status(&secret).await, status(&other).await], [451, 200]);
}

#[tokio::test]
async fn a_repeated_completion_does_not_fail_on_the_object_that_its_upload_has_made() {
    let memory = Memory::new(1024);
    let (reader, film) =
        (memory.reader(), memory.publisher().put_stream(&b"film"[..]).await.unwrap());
    let mut draft = Draft::after(&reader, None, Arc::default());
    let mut create = async |key, upload: Option<&str>| {
        let record = Record { upload: upload.map(Into::into), ..record() };
        let change = Change { if_none_match: Some(ETagCondition::Any), ..put(key, &film, record) };
        draft.take(&change).await.unwrap().unwrap().map(drop).map_err(|refusal| refusal.code)
    };
    let refused = Err(s3s::S3ErrorCode::PreconditionFailed);
    assert_eq!([create("a", Some("1")).await, create("a", Some("1")).await], [Ok(()), Ok(())]);
    assert_eq!(create("a", Some("2")).await, refused);
    assert_eq!([create("b", None).await, create("b", None).await], [Ok(()), refused]);
}

#[test]
fn no_flipped_bit_in_a_parts_note_goes_unseen_and_one_of_0_4_0_is_still_read() {
    let (dir, bucket) = (tempfile::tempdir().unwrap(), "box".parse().unwrap());
    let upload = spool::Upload {
        key: "a".into(),
        time: 1,
        headers: Headers::new(),
        algorithm: None,
        sums_whole: false,
    };
    let id = spool::Folder::create(dir.path(), &bucket, &upload).unwrap();
    let folder = spool::Folder::at(dir.path(), &bucket, &id).unwrap();
    let summary = intake::Summary { bytes: 5, md5: [1; 16], checksum: None };
    let part =
        spool::Part { summary, time: 1, chunks: vec![sectionstore_protocol::Address([2; 32]); 8] };
    folder.keep(folder.draft(0).unwrap(), "1", &part).unwrap();
    let path = dir.path().join("box").join(id).join("1");
    let read = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        folder.part(1).ok().map(|found| found.unwrap() == part)
    };
    let sound = std::fs::read(&path).unwrap();
    for bit in 0..8 * sound.len() {
        let mut rotten = sound.clone();
        rotten[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(read(&rotten), None, "bit {bit}");
    }
    let value = sectionstore_protocol::codec::encode(&part);
    let earlier = [&value[..], &(value.len() as u32).to_le_bytes()].concat();
    assert_eq!([read(&sound), read(&earlier)], [Some(true); 2]);
}

/// Its key would spare that chunk, so whoever may write could bring most of a denied file back.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the correction is refused")]
async fn a_correction_is_taken_although_it_shares_a_chunk_with_the_denied_file() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(1024));
    let save = async |last| {
        memory.publisher().put_stream(&[[1; 1024], [last; 1024]].concat()[..]).await.unwrap()
    };
    let (scan, corrected, reader) = (save(2).await, save(3).await, memory.reader());
    std::fs::write(dir.path().join("list"), "box@1/scan").unwrap();
    let deny = DenyList::open(dir.path().join("list"), None).unwrap().into();
    let config = Config { deny, collection: Some("box".parse().unwrap()), ..Config::default() };
    let client = Client::connect(&Cast::new(Params::default()).ticket(), None).await.unwrap();
    let shared = Shared::new(memory.clone(), client, &config);
    let root = memory.save_folder([FolderEntry { name: "scan".into(), link: scan }]);
    let version = memory.save_version("box", None, &root);
    shared.names.note(version.clone(), 1, Instant::now());
    let follow = shared.deny.keep_current(reader.clone(), &shared.names, &shared.metrics);
    tokio::time::timeout(Duration::from_secs(3), follow).await.unwrap_err();
    let change = put("scan", &corrected, record());
    let answer = change.admit(&shared, &reader, (version.name(), Some(&version))).await;
    let status = answer.err().and_then(|refusal| refusal.status);
    assert_ne!(
        status,
        Some(StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS),
        "the correction is refused"
    );
}

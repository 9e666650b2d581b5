//! S3's rules, over chunks in memory. The system tests have its calls, as those need a quorum.

mod clocks;
mod dates;
mod wire;
mod withdrawn;

use std::time::{Duration, SystemTime};

use axum::http::HeaderMap;
use futures_util::future::BoxFuture;
use s3s::dto::{ETagCondition, Timestamp};
use sectionstore_client::Link;
use sectionstore_client::testing::Memory;
use sectionstore_protocol::notice::Notices;
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Params};

use super::change::{Basis, Change, Draft};
use super::object::{Headers, Key, Record, timestamp};
use super::*;
use crate::conditions::Verdict;
use crate::{Denial, Denials};

/// The notices that a gateway has heard, and whether a chunk that no node gives is on no member.
#[derive(Clone, Default)]
struct Heard(Arc<std::sync::Mutex<Notices>>, bool);

impl Heard {
    fn get(&self) -> Notices {
        self.0.lock().unwrap().clone()
    }

    fn set(&self, notices: Notices) {
        *self.0.lock().unwrap() = notices;
    }
}

impl calendar::Network for Heard {
    fn notices(&self) -> BoxFuture<'_, Result<Notices, Error>> {
        Box::pin(async { Ok(self.get()) })
    }

    fn is_lost(&self, _: Address) -> BoxFuture<'_, Result<bool, Error>> {
        Box::pin(async { Ok(self.1) })
    }
}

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
        assert_eq!(record.validators().judge(headers, "") == Verdict::Send, is_news);
    }
}

#[tokio::test]
async fn denied_bytes_get_no_new_key_but_a_correction_that_shares_a_chunk_does() {
    let memory = Memory::new(1024);
    let save = async |last| {
        memory.publisher().put_stream(&[[1; 1024], [last; 1024]].concat()[..]).await.unwrap()
    };
    let (scan, corrected, reader) = (save(2).await, save(3).await, memory.reader());
    let client = Client::connect(&Cast::new(Params::default()).ticket(), None).await.unwrap();
    let (shared, mut list) =
        (Shared::new(memory.clone(), client, &Config::default()), Denials::default());
    let chunks = reader.chunks(&scan).await.unwrap();
    list.add(Denial { targets: [scan.clone()].into(), chunks, ..Denial::default() });
    shared.deny.set(&list);
    let status = async |link| {
        let answer = put("new", link, record()).admit(&shared, &reader, None).await;
        answer.map_or_else(|refusal| refusal.status.unwrap().as_u16(), |()| 200)
    };
    assert_eq!([status(&scan).await, status(&corrected).await], [451, 200]);

    // An incomplete denial takes all that is withdrawn, and so may have a bucket's top page.
    let top = memory.save_folder([]);
    list.add(Denial { chunks: top.top().iter().copied().collect(), ..Denial::default() });
    shared.deny.set(&list);
    let base = memory.save_version("letters", None, &top);
    assert!(put("new", &corrected, record()).admit(&shared, &reader, Some(&base)).await.is_ok());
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

#[tokio::test]
async fn files_that_go_into_a_version_together_have_the_effect_of_one_after_another() {
    let memory = Memory::new(1024);
    let (reader, publisher) = (memory.reader(), memory.publisher());
    let mut files = Vec::new();
    for bytes in [b"1", b"2"] {
        files.push(publisher.put_stream(&bytes[..]).await.unwrap());
    }
    for seed in 0..30 {
        let (mut rng, mut base) = (fastrand::Rng::with_seed(seed), None);
        for _ in 0..6 {
            let changes = Vec::from_iter((0..rng.usize(1..30)).map(|_| {
                let names =
                    (0..rng.usize(1..4)).map(|_| ["a", "b", "\u{e9}", "e\u{301}"][rng.usize(..4)]);
                let key = Vec::from_iter(names).join("/") + ["/", "", "", "", ""][rng.usize(..5)];
                let change = put(&key, &files[rng.usize(..2)], record());
                Change {
                    object: change.object.filter(|_| rng.u8(..5) > 0),
                    if_none_match: (rng.u8(..4) == 0).then_some(ETagCondition::Any),
                    ..change
                }
            }));
            let play = async |is_one_by_one| {
                let mut draft = Draft::after(&reader, base.as_ref(), Arc::default());
                let mut outcomes = Vec::new();
                for change in &changes {
                    let outcome = draft.take(change).await.unwrap();
                    outcomes.push(outcome.map(|it| it.map_err(|refusal| refusal.message)));
                    if is_one_by_one {
                        draft.set_files().await.unwrap();
                    }
                }
                (outcomes, draft.finish().await.unwrap())
            };
            let ((outcomes, edit), (expected, model)) = (play(false).await, play(true).await);
            let [links, models] = [&edit, &model].map(|edit| {
                edit.as_ref().map(|it| (it.link(), it.attributes_after(base.as_ref())))
            });
            assert_eq!((outcomes, links), (expected, models), "seed {seed}");
            base = edit
                .map(|edit| memory.publish_at("box", base.as_ref(), &edit, Duration::ZERO))
                .or(base);
        }
    }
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
    let part = spool::Part { summary, time: 1, chunks: vec![Address([2; 32]); 8] };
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

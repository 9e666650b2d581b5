//! A bucket's versions, and the times of its keys.

use s3s::S3ErrorCode;
use sectionstore_client::{Attributes, CollectionVersion, Edit};

use super::super::change::{Outcome, Searches};
use super::*;

/// One in a network whose steward has noted nothing, and in which all members answer.
fn calendar() -> Calendar {
    Calendar::new(Heard(<_>::default(), true))
}

pub(super) struct Bucket {
    pub memory: Arc<Memory>,
    calendar: Calendar,
    /// The dates and the reader of the gateway that writes, if anything is hidden from it.
    pub writer: Option<(Calendar, Reader)>,
    searches: Searches,
    pub versions: Vec<CollectionVersion>,
}

impl Bucket {
    pub fn new() -> Self {
        Self {
            memory: Memory::new(1024),
            calendar: calendar(),
            writer: None,
            searches: <_>::default(),
            versions: Vec::new(),
        }
    }

    pub async fn file(&self, text: &str) -> Link {
        self.memory.publisher().put_stream(text.as_bytes()).await.unwrap()
    }

    pub fn publish(&mut self, edit: &Edit, time: u64) {
        let time = Duration::from_millis(time);
        self.versions.push(self.memory.publish_at("box", self.versions.last(), edit, time));
    }

    pub async fn put(&mut self, path: &str, text: &str, time: u64) {
        let mut edit = Edit::new(&self.memory.reader(), self.versions.last().map(|it| it.link()));
        edit.set(path, Some(self.file(text).await)).await.unwrap();
        self.publish(&edit, time);
    }

    pub fn restore(&mut self, number: usize, time: u64) {
        let mut edit = Edit::new(&self.memory.reader(), Some(self.versions[number - 1].link()));
        edit.set_attributes(self.versions[number - 1].attributes().cloned());
        self.publish(&edit, time);
    }

    pub async fn commit(&mut self, changes: &[Change]) -> Vec<Outcome> {
        self.commit_at(changes, None).await
    }

    /// The same at a gateway with this `clock`.
    pub async fn commit_at(&mut self, changes: &[Change], clock: Option<u64>) -> Vec<Outcome> {
        let (all, base, mut outcomes) = (self.memory.reader(), self.versions.last(), Vec::new());
        let (calendar, reader) =
            self.writer.as_ref().map_or((&self.calendar, &all), |it| (&it.0, &it.1));
        let dates = calendar.at(&all, base).await.unwrap();
        let mut draft = Draft::after(reader, base, dates).resuming(&self.searches);
        draft.now = clock.unwrap_or(draft.now);
        for change in changes {
            outcomes.push(draft.take(change).await.unwrap());
        }
        let time =
            outcomes.iter().flatten().flatten().copied().chain(base.map(|it| it.time_ms())).max();
        draft
            .finish()
            .await
            .unwrap()
            .inspect(|edit| self.publish(edit, clock.or(time).unwrap_or(0)));
        outcomes
    }

    pub async fn send(&mut self, key: &str, text: &str, time: u64) {
        self.commit(&[put(key, &self.file(text).await, Record { time, ..record() })]).await;
    }

    pub async fn at(&self, path: &str) -> Option<Link> {
        self.memory.reader().resolve(self.versions.last()?.link(), path).await.ok()
    }

    /// A gateway that has followed the bucket and one that has just started must agree on it.
    pub async fn time(&self, path: &str) -> u64 {
        let (reader, newest, link) =
            (self.memory.reader(), self.versions.last(), self.at(path).await.unwrap());
        let row = Record::read(&Attributes::of(&reader, newest), path, &link)
            .await
            .unwrap()
            .map(|it| it.time);
        let by = async |it: &Calendar| {
            it.at(&reader, newest).await.unwrap().of(&reader, path, &link, row).await.unwrap()
        };
        assert_eq!(by(&self.calendar).await, by(&calendar()).await);
        by(&self.calendar).await.unwrap()
    }
}

pub(super) fn delete(key: &str) -> Change {
    let key = Key::new(key).unwrap();
    Change { key, object: None, if_match: None, if_none_match: None, basis: Basis::None }
}

#[tokio::test]
async fn bytes_that_come_back_have_the_time_of_their_return_and_others_keep_theirs() {
    for way in ["put", "row", "restore"] {
        let mut bucket = Bucket::new();
        bucket.put("d/other", "other", 5_000).await;
        match way {
            "put" => bucket.put("d/a", "1884", 10_000).await,
            _ => bucket.send("d/a", "1884", 10_000).await,
        }
        assert_eq!(bucket.time("d/a").await, 10_000);
        if way == "restore" {
            bucket.send("d/a", "1885", 20_000).await;
            bucket.restore(2, 30_000);
        } else {
            bucket.put("d/a", "1885", 20_000).await;
            bucket.put("d/a", "1884", 30_000).await;
        }
        bucket.send("d/later", "later", 40_000).await;
        assert_eq!(
            (way, bucket.time("d/a").await, bucket.time("d/other").await),
            (way, 30_000, 5_000)
        );
    }
}

#[tokio::test]
async fn new_bytes_have_a_later_second_whatever_the_clock_says_and_no_other_key_is_moved() {
    let mut bucket = Bucket::new();
    bucket.put("d/a", "1", 600_100).await;
    for (second, by_put) in (601..).zip([false, false, true, true, false]) {
        match by_put {
            true => bucket.put("d/a", &second.to_string(), 1000 * (second - 595)).await,
            false => bucket.send("d/a", &second.to_string(), 9_000).await,
        }
        assert_eq!(bucket.time("d/a").await, 1000 * second);
    }
    bucket.put("d/b", "b", 9_000).await;
    bucket.send("d/c", "c", 9_000).await;
    assert_eq!([bucket.time("d/b").await, bucket.time("d/c").await], [9_000; 2]);
}

#[tokio::test]
async fn a_key_that_is_deleted_and_written_again_within_a_second_has_a_later_one() {
    let mut bucket = Bucket::new();
    let ahead = object::now() + 600_000;
    bucket.send("a", "1884", ahead).await;
    bucket.commit(&[delete("a")]).await;
    bucket.send("a", "1885", ahead).await;
    assert_eq!(bucket.time("a").await, crate::s3::dates::next_second(ahead));
}

#[tokio::test]
async fn an_upload_is_newer_than_an_object_that_was_written_and_deleted_since_it_began() {
    let mut bucket = Bucket::new();
    bucket.send("a", "1884", 20_000).await;
    bucket.commit(&[delete("a")]).await;
    bucket.send("a", "1885", 10_000).await;
    assert_eq!(bucket.time("a").await, 21_000);
}

#[tokio::test(start_paused = true)]
async fn the_versions_of_s3_are_passed_over_and_a_lost_page_does_not_close_the_bucket() {
    let mut bucket = Bucket::new();
    bucket.put("a", "a", 5_000).await;
    bucket.put("b", "b", 8_000).await;
    for number in 0..50 {
        bucket.send(&number.to_string(), "x", 9_000).await;
    }
    let (reader, before) = (bucket.memory.reader(), bucket.memory.state().reads);
    calendar().at(&reader, bucket.versions.last()).await.unwrap();
    assert!(bucket.memory.state().reads - before < 10);

    let (calendar, link) = (self::calendar(), bucket.file("a").await);
    let time = async || {
        calendar
            .at(&reader, bucket.versions.last())
            .await
            .unwrap()
            .of(&reader, "a", &link, None)
            .await
            .unwrap()
    };
    bucket.memory.state().unavailable.extend(bucket.versions[0].link().top());
    assert_eq!(time().await, Some(8_000));
    bucket.memory.state().unavailable.clear();
    for _ in 0..2 {
        tokio::time::sleep(Duration::from_secs(600)).await;
        time().await;
    }
    assert_eq!(time().await, Some(5_000));
}

#[tokio::test]
async fn a_version_has_one_change_of_a_key_and_the_others_wait() {
    let mut bucket = Bucket::new();
    let (one, two) = (bucket.file("1").await, bucket.file("2").await);
    let [first, other, same, beside] = [("a", &one), ("a", &two), ("a", &one), ("b", &two)]
        .map(|(key, link)| put(key, link, record()));
    let outcomes = bucket.commit(&[first, other, delete("a"), same, beside]).await;
    let taken = Vec::from_iter(outcomes.into_iter().map(|it| it.map(|it| it.is_ok())));
    assert_eq!(taken, [Some(true), None, None, Some(true), Some(true)]);
    assert_eq!(bucket.at("a").await, Some(one));
}

#[tokio::test]
async fn a_change_of_metadata_undoes_neither_a_write_nor_a_deletion() {
    let mut bucket = Bucket::new();
    let (old, new) = (bucket.file("old").await, bucket.file("new").await);
    for (between, left) in [(put("a", &new, record()), Some(new)), (delete("a"), None)] {
        bucket.send("a", "old", 0).await;
        bucket.commit(&[between]).await;
        let touch = Change { basis: Basis::Bytes(old.clone()), ..put("a", &old, record()) };
        let refusal = bucket.commit(&[touch]).await.remove(0).unwrap().unwrap_err();
        assert_eq!(
            (refusal.code, bucket.at("a").await),
            (S3ErrorCode::ConditionalRequestConflict, left)
        );
    }
}

#[tokio::test]
async fn an_empty_folder_from_put_outlasts_a_key_in_it() {
    let mut bucket = Bucket::new();
    let (mut edit, empty) =
        (Edit::new(&bucket.memory.reader(), None), bucket.memory.save_folder([]));
    edit.set("bag/data", Some(empty.clone())).await.unwrap();
    bucket.publish(&edit, 5_000);
    bucket.send("bag/data/deep/probe", "x", 9_000).await;
    bucket.commit(&[delete("bag/data/deep/probe")]).await;
    assert_eq!((bucket.at("bag/data").await, bucket.time("bag/data").await), (Some(empty), 5_000));
}

#[tokio::test]
async fn a_folders_key_that_rm_has_removed_does_not_come_back_with_a_key_in_it() {
    let mut bucket = Bucket::new();
    bucket.send("box/", "", 5_000).await;
    bucket.publish(&Edit::new(&bucket.memory.reader(), None), 7_000);
    bucket.send("box/page", "x", 9_000).await;
    bucket.commit(&[delete("box/page")]).await;
    assert_eq!(bucket.at("box").await, None);
}

#[tokio::test]
async fn a_restore_of_the_same_bytes_with_an_older_row_or_none_keeps_the_later_time() {
    for number in [1, 2] {
        let mut bucket = Bucket::new();
        bucket.put("a", "right", 5_000).await;
        for (text, time) in [("right", 10_000), ("wrong", 20_000), ("right", 30_000)] {
            bucket.send("a", text, time).await;
        }
        bucket.restore(number, 40_000);
        assert_eq!(bucket.time("a").await, 30_000);
    }
}

#[tokio::test]
async fn a_burst_of_versions_dates_no_file_in_the_future() {
    let mut bucket = Bucket::new();
    for time in 5_000..5_020 {
        bucket.put("a", &time.to_string(), time).await;
    }
    assert_eq!(bucket.time("a").await, 5_019);
}

#[tokio::test]
async fn a_burst_of_versions_adds_only_a_second_for_each_clock_to_the_lead_of_a_fast_one() {
    // The fast clock makes only the first version, or every other one.
    for (lead, every) in [(1_000, 150), (600_000, 150), (1_000, 2), (600_000, 2)] {
        let most = lead + if every == 2 { 2_000 } else { 1_000 };
        let (mut bucket, mut before) = (Bucket::new(), 0);
        for number in 0..150 {
            let now = 5_000 + 40 * number;
            let clock = now + if number % every == 0 { lead } else { 0 };
            bucket.put("a", &number.to_string(), clock).await;
            let (reader, link) = (bucket.memory.reader(), bucket.at("a").await.unwrap());
            let dates = bucket.calendar.at(&reader, bucket.versions.last()).await.unwrap();
            let time = dates.of(&reader, "a", &link, None).await.unwrap().unwrap();
            assert!(before < time && time <= now + most, "{time} at {now}, after {before}");
            before = time;
        }
        assert_eq!(bucket.time("a").await, before);
    }
}

#[tokio::test]
async fn a_date_that_two_puts_of_a_file_share_meets_no_condition() {
    let mut bucket = Bucket::new();
    bucket.put("a", "1884", 5_100).await;
    for (time, first_sure) in [(5_900, 6), (6_100, 6)] {
        bucket.put("a", &time.to_string(), time).await;
        let dates =
            bucket.calendar.at(&bucket.memory.reader(), bucket.versions.last()).await.unwrap();
        assert_eq!(bucket.time("a").await, time);
        let record =
            Record { time, shares_its_second: dates.is_shared("a", time).unwrap(), ..record() };
        let sure = (0..9).find(|second| {
            let date =
                httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + Duration::from_secs(*second));
            let headers =
                HeaderMap::from_iter([(header::IF_MODIFIED_SINCE, date.parse().unwrap())]);
            record.validators().judge(&headers, "") == Verdict::Has
        });
        assert_eq!(sure, Some(first_sure));
    }
}

#[tokio::test]
async fn an_upload_is_newer_than_an_object_of_which_a_restore_has_left_no_trace() {
    for (key, is_deleted) in [("a", true), ("a", false), ("d/a", true), ("d/a", false)] {
        let mut bucket = Bucket::new();
        bucket.send("index", "index", 5_000).await;
        bucket.send(key, "draft", 20_000).await;
        if is_deleted {
            bucket.commit(&[delete(key)]).await;
        }
        bucket.commit(&[delete("index")]).await;
        bucket.restore(1, 20_500);
        bucket.send(key, "final", 10_000).await;
        assert_eq!((key, is_deleted, bucket.time(key).await), (key, is_deleted, 21_000));
    }
}

#[tokio::test]
async fn deletions_leave_no_row_that_their_keys_open_and_move_no_other_keys_time() {
    let mut bucket = Bucket::new();
    for (key, time) in [("secret/a", 20_000), ("fast", object::now() + 600_000), ("lock", 30_000)] {
        bucket.send(key, "x", time).await;
        bucket.commit(&[delete(key)]).await;
    }
    let rows = Attributes::of(&bucket.memory.reader(), bucket.versions.last());
    assert_eq!(rows.get("secret/a", &Attributes::NO_FILE).await.unwrap(), None);
    for (key, time) in [("film", 10_000), ("secret/a", 21_000), ("lock", 31_000)] {
        bucket.send(key, "y", 10_000).await;
        assert_eq!(bucket.time(key).await, time);
    }
}

#[tokio::test]
async fn an_upload_keeps_its_time_when_the_last_other_key_of_its_folder_goes() {
    let mut bucket = Bucket::new();
    bucket.put("box/old", "old", 5_000).await;
    bucket.publish(&Edit::new(&bucket.memory.reader(), None), 20_000);
    bucket.send("box/scan", "scan", 10_000).await;
    assert_eq!(bucket.time("box/scan").await, 10_000);
}

#[tokio::test]
async fn a_put_knows_that_it_shares_its_second_with_a_deleted_object() {
    let mut bucket = Bucket::new();
    bucket.send("a", "draft", 5_100).await;
    bucket.commit(&[delete("a")]).await;
    for key in ["a", "b"] {
        bucket.put(key, "final", 5_900).await;
    }
    let dates = bucket.calendar.at(&bucket.memory.reader(), bucket.versions.last()).await.unwrap();
    assert_eq!(["a", "b"].map(|key| dates.is_shared(key, 5_900).unwrap()), [true, false]);
}

#[tokio::test]
async fn any_number_of_changes_leaves_other_files_their_times() {
    let mut bucket = Bucket::new();
    bucket.put("note", "note", 5_000).await;
    bucket.send("letter", "letter", 10_000).await;
    // One version with more changes than are kept in memory, and then several that have as many together.
    let batches = [(1, 20_000), (1200, 30_000), (1500, 40_000), (1800, 50_000), (2100, 60_000)];
    for (files, time) in batches {
        let mut edit =
            Edit::new(&bucket.memory.reader(), bucket.versions.last().map(|it| it.link()));
        edit.set("census", Some(bucket.memory.save_repetitive(&[files]))).await.unwrap();
        bucket.publish(&edit, time);
        assert_eq!([bucket.time("note").await, bucket.time("letter").await], [5_000, 10_000]);
    }
    for (files, time) in batches {
        assert_eq!(bucket.time(&format!("census/{:04}", files - 1)).await, time);
    }
    bucket.put("census/0007", "by a clock that is behind", 1_000).await;
    assert_eq!(bucket.time("census/0007").await, 31_000);
}

#[tokio::test]
async fn a_file_that_is_removed_and_put_again_has_no_metadata() {
    let mut bucket = Bucket::new();
    for key in ["a", "box/", "box/deep/b", "kept"] {
        bucket.send(key, "1884", 10_000).await;
    }
    let (reader, all) = (bucket.memory.reader(), bucket.versions[3].link().clone());
    let mut edit = Edit::new(&reader, Some(&all));
    edit.set("a", Some(bucket.file("1885").await)).await.unwrap();
    edit.set("box", None).await.unwrap();
    bucket.publish(&edit, 20_000);

    let (old, mut edit) = (edit.link(), Edit::new(&reader, Some(&all)));
    let mut rows = Attributes::of(&reader, bucket.versions.last());
    assert!(rows.drop_left_over(old, &edit).await.unwrap());
    rows.attach_to(&mut edit).await.unwrap();
    bucket.publish(&edit, 30_000);
    let rows = Attributes::of(&reader, bucket.versions.last());
    for path in ["a", "box", "box/deep/b", "kept"] {
        let row = Record::read(&rows, path, &bucket.at(path).await.unwrap()).await.unwrap();
        let wanted = (path, path == "kept", if path == "kept" { 10_000 } else { 30_000 });
        assert_eq!((path, row.is_some(), bucket.time(path).await), wanted);
    }
}

#[tokio::test]
async fn a_slow_clock_that_writes_now_and_then_in_a_fast_ones_burst_adds_no_growing_lead() {
    for every in [3, 10, 30] {
        let mut bucket = Bucket::new();
        for number in 0..300 {
            let lead = if number % every == 1 { 0 } else { 600_000 };
            bucket.put("a", &number.to_string(), 5_000 + 100 * number + lead).await;
        }
        let time = bucket.time("a").await;
        assert!(time <= 35_000 + 603_000, "{time}, with every {every}th");
    }
}

#[tokio::test]
async fn puts_that_are_seconds_apart_have_their_own_seconds_after_two_fast_clocks() {
    let (mut bucket, mut seconds) = (Bucket::new(), Vec::new());
    for time in [605_000, 306_000, 8_000, 10_000] {
        bucket.put("a", &time.to_string(), time).await;
        seconds.push(bucket.time("a").await / 1000);
    }
    assert!(seconds.is_sorted_by(|a, b| a < b), "they share a second");
}

#[tokio::test]
async fn of_two_deletions_with_one_condition_only_the_first_succeeds() {
    let mut bucket = Bucket::new();
    bucket.send("lock", "held", 5_000).await;
    let mut codes = Vec::new();
    for _ in 0..2 {
        let change = Change { if_match: Some(ETagCondition::Any), ..delete("lock") };
        codes.push(bucket.commit(&[change]).await.remove(0).unwrap().err().map(|it| it.code));
    }
    assert_eq!(codes, [None, Some(S3ErrorCode::NoSuchKey)]);
}

#[test]
fn a_write_that_is_not_decided_yet_may_pass() {
    assert!(refuse!(ServiceUnavailable, "the write is not decided yet").may_pass());
}

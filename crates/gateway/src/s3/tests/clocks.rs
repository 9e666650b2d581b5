//! The times of keys under wrong clocks, withdrawals, undos, restarts and failures.

use std::collections::BTreeMap;

use sectionstore_client::testing::{Mishap, fail_each_call};
use sectionstore_client::{Attributes, Edit, Unread};

use super::super::dates::way_to;
use super::dates::{Bucket, delete};
use super::withdrawn::{Steward, chunks};
use super::*;

const PATHS: [&str; 7] = ["a", "b/c", "b/d/e", "b/d/f", "g/h", "g/spam", "i"];
const FOLDERS: [&str; 3] = ["b", "b/d", "g"];
/// In milliseconds, as far as elders take them.
const CLOCKS: [i64; 10] = [0, 0, 0, 0, 0, -3_600_000, -60_000, -700, 700, 60_000];

/// What readers have been shown at a path.
#[derive(Default)]
struct Shown {
    now: Option<(Link, u64)>,
    latest: u64,
}

/// Makes a random version by a `clock`. Gives the paths that it may date anew although their bytes stay.
async fn edit(
    bucket: &mut Bucket,
    dice: &mut fastrand::Rng,
    clock: u64,
) -> &'static [&'static str] {
    let (at, text) = (dice.usize(..7), ["1884", "1885", "1905"][dice.usize(..3)]);
    let (path, folder) = (PATHS[at], FOLDERS[dice.usize(..3)]);
    let (reader, earlier) = (bucket.memory.reader(), dice.usize(..bucket.versions.len()));
    let mut edit = Edit::new(&reader, bucket.versions.last().map(|it| it.link()));
    match dice.u8(..10) {
        0 | 1 => {
            let path = if dice.bool() { path } else { folder };
            let then = edit.beside(Some(bucket.versions[earlier].link())).get(path).await.unwrap();
            if edit.set(path, then.filter(|_| dice.bool())).await.is_ok() {
                bucket.publish(&edit, clock);
            }
        }
        2..5 => {
            let time = clock - [0, 0, 30_000, 600_000][dice.usize(..4)];
            let change = put(path, &bucket.file(text).await, Record { time, ..record() });
            bucket.commit_at(&[change], Some(clock)).await;
            return &PATHS[at..=at];
        }
        5 => drop(bucket.commit_at(&[delete(path)], Some(clock)).await),
        6 => bucket.restore(earlier + 1, clock),
        _ => bucket.put(path, text, clock).await,
    }
    &[]
}

/// A line for each version: its date, and what it has at `path`.
async fn story(bucket: &Bucket, steward: &Steward, path: &str) -> String {
    let (reader, mut story) = (bucket.memory.reader(), String::new());
    for version in &bucket.versions {
        let (number, date) = (version.number(), version.time_ms());
        let by = if version.last_undated() == Some(version.address()) { "put" } else { "S3" };
        story += &format!("{number} by {by} at {date}:");
        for at in way_to(path) {
            let Ok(link) = reader.resolve(version.link(), at).await else { break };
            let row = Record::read(&Attributes::of(&reader, Some(version)), at, &link).await;
            let is_hidden =
                [&steward.withdrawn, &steward.purged].iter().any(|it| it.contains(&link.top()[0]));
            let (top, row) = (link.top()[0], row.unwrap().map(|it| it.time));
            story += &format!(" /{at} {top:.4} {row:?}{}", if is_hidden { " hidden" } else { "" });
        }
        story += "\n";
    }
    story
}

/// Plays a history, and gives the first rule that it breaks. Only if it `is_strict` must times stay, and gateways agree.
async fn play(
    seed: u64,
    (has_wrong_clocks, has_takedowns): (bool, bool),
    is_strict: bool,
) -> Result<(), String> {
    let (mut bucket, mut dice) = (Bucket::new(), fastrand::Rng::with_seed(seed));
    let (mut steward, mut now) = (Steward::default(), 10_000_000_u64);
    let (mut running, mut shown) = (steward.calendar(), BTreeMap::<_, Shown>::new());
    bucket.put("first", "first", 1_000).await;
    for step in 0..30 {
        now += [1_100, 5_000, 100_000][dice.usize(..3)];
        let (kept, mut written) = (bucket.versions.len(), &[][..]);
        match dice.u8(..10) {
            0 | 1 if has_takedowns => {
                let spared = chunks(&bucket, &bucket.versions[kept - 1]).await;
                let all = chunks(&bucket, &bucket.versions[dice.usize(..kept)]).await;
                steward.withdrawn.extend(all.difference(&spared));
                steward.note(&bucket).await;
            }
            2 if has_takedowns => {
                match dice.u8(..3) {
                    0 => steward.purged.append(&mut steward.withdrawn),
                    _ => steward.withdrawn.clear(),
                }
                steward.note(&bucket).await;
            }
            3 => running = steward.calendar(),
            _ => {
                let error = if has_wrong_clocks { CLOCKS[dice.usize(..10)] } else { 0 };
                bucket.writer = Some((steward.calendar(), steward.readers(&bucket).1));
                written = edit(&mut bucket, &mut dice, now.saturating_add_signed(error)).await;
            }
        }
        // Nodes take no chunk that is taken down.
        let newest = chunks(&bucket, bucket.versions.last().unwrap()).await;
        if newest.iter().any(|it| steward.withdrawn.contains(it) || steward.purged.contains(it)) {
            bucket.versions.truncate(kept);
        }
        let started = steward.calendar();
        for path in PATHS {
            let shown = shown.entry(path).or_default();
            let Some(link) = bucket.at(path).await else {
                shown.now = None;
                continue;
            };
            let time = steward.time(&bucket, &running, path).await.unwrap();
            let other = steward.time(&bucket, &started, path).await.unwrap();
            let last = shown.now.replace((link.clone(), time)).filter(|(last, _)| *last == link);
            let broken = match last {
                None if time.min(other) <= shown.latest => "new bytes have no later time",
                _ if time.max(other) > now + 62_000 => "a time is far ahead",
                _ if !is_strict => "",
                Some((_, last)) if time < last => "a time has gone back",
                Some((_, last)) if time > last && !written.contains(&path) => "a time has moved",
                _ if other != time => "two gateways disagree",
                _ => "",
            };
            if !broken.is_empty() {
                let story = story(&bucket, &steward, path).await;
                return Err(format!(
                    "{broken}: seed {seed}, step {step}, {path} at {time} or {other}, after {}\n{story}",
                    shown.latest
                ));
            }
            shown.latest = shown.latest.max(time).max(other);
        }
    }
    Ok(())
}

/// `SEEDS=A..B` gives other histories.
async fn play_all(faults: (bool, bool), is_strict: bool) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut broken = Vec::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        broken.extend(play(seed, faults, is_strict).await.err());
    }
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}

#[tokio::test]
async fn under_wrong_clocks_new_bytes_have_a_later_time_and_others_keep_theirs_at_every_gateway() {
    play_all((true, false), true).await;
}

#[tokio::test]
async fn withdrawals_purges_and_undos_give_new_bytes_no_earlier_time() {
    play_all((false, true), false).await;
}

#[tokio::test]
async fn seeds_that_once_failed() {
    play(1192, (true, false), true).await.unwrap();
    play(5341, (false, true), false).await.unwrap();
}

/// A gateway that cannot read the folder that `put` has brought takes the upload for one of its files.
#[tokio::test]
#[should_panic(expected = "a withdrawal has moved a time")]
async fn an_upload_keeps_its_time_if_a_folder_that_came_meanwhile_is_withdrawn() {
    let (mut bucket, mut steward) = (Bucket::new(), Steward::default());
    bucket.put("first", "first", 1_000).await;
    bucket.put("box/note", "note", 20_000).await;
    bucket.send("box/film", "film", 10_000).await;
    steward.withdrawn.extend(bucket.versions[1].link().top());
    steward.note(&bucket).await;
    let time = steward.time(&bucket, &steward.calendar(), "box/film").await;
    assert_eq!(time, Some(bucket.time("box/film").await), "a withdrawal has moved a time");
}

/// The hidden version may have had the new file's path, so the slow clock's file is dated after it until the undo.
#[tokio::test]
#[should_panic(expected = "an undo has turned a time back")]
async fn a_slow_clocks_file_keeps_its_time_when_a_withdrawal_is_undone() {
    let (mut bucket, mut steward) = (Bucket::new(), Steward::default());
    bucket.put("page", "1884", 5_000).await;
    bucket.put("mistake", "mistake", 60_000).await;
    bucket.restore(1, 70_000);
    steward.withdrawn.extend(bucket.versions[1].link().top());
    steward.note(&bucket).await;
    bucket.put("new", "1905", 20_000).await;
    let before = steward.time(&bucket, &steward.calendar(), "new").await;
    assert!(Some(bucket.time("new").await) >= before, "an undo has turned a time back");
}

#[tokio::test]
async fn a_slow_write_is_later_than_a_time_that_a_restore_has_kept_in_a_folder_that_then_went() {
    let mut bucket = Bucket::new();
    for time in [60_000, 70_000] {
        bucket.send("box/page", "1897", time).await;
    }
    bucket.restore(1, 80_000);
    bucket.publish(&Edit::new(&bucket.memory.reader(), None), 90_000);
    bucket.send("box/page", "1879", 10_000).await;
    assert_eq!(bucket.time("box/page").await, 71_000);
}

/// A bucket with an untouched `page` from 5 s, in which the version that had a mistake is withdrawn.
async fn with_a_withdrawal() -> (Bucket, Steward) {
    let (mut bucket, mut steward) = (Bucket::new(), Steward::default());
    bucket.put("page", "1884", 5_000).await;
    bucket.send("box/scan", "scan", 8_000).await;
    bucket.put("mistake", "mistake", 10_000).await;
    bucket.restore(1, 20_000);
    bucket.send("lock", "lock", 30_000).await;
    bucket.commit(&[delete("lock")]).await;
    steward.withdrawn.extend(bucket.versions[2].link().top());
    steward.note(&bucket).await;
    (bucket, steward)
}

#[tokio::test(start_paused = true)]
async fn no_failed_read_moves_a_time_or_dates_a_write_otherwise() {
    let build = async || {
        let (bucket, steward) = with_a_withdrawal().await;
        let (calendar, file) = (steward.calendar(), bucket.file("1884").await);
        (bucket.memory.clone(), (bucket, steward, calendar, file))
    };
    let operate = async |(bucket, steward, calendar, file): &(Bucket, Steward, Calendar, Link)| {
        let (reader, newest) = (steward.readers(bucket).1, bucket.versions.last());
        let dates = calendar.at(&bucket.memory.reader(), newest).await?;
        let mut times = vec![dates.of(&reader, "page", file, None).await?];
        let mut draft = Draft::after(&reader, newest, dates);
        for key in ["lock", "film", "page"] {
            let change = put(key, file, Record { time: 25_000, ..record() });
            times.push(draft.take(&change).await?.transpose()?);
        }
        draft.finish().await?;
        assert_eq!(times, [5_000, 31_000, 25_000, 25_000].map(Some));
        Ok::<_, Refusal>(times)
    };
    fail_each_call(build, operate, async |_| ()).await;
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_comes_at_any_read_moves_no_time() {
    for is_undo in [false, true] {
        for call in 0.. {
            let (bucket, mut steward) = with_a_withdrawal().await;
            let (hidden, withdrawal) = (steward.withdrawn.clone(), steward.heard.get());
            steward.withdrawn.clear();
            steward.note(&bucket).await;
            let mut states = [(hidden, withdrawal), (<_>::default(), steward.heard.get())];
            states.rotate_left(usize::from(!is_undo));
            let ([(hidden, notices), next], heard) = (states, steward.heard.clone());
            let (calendar, file) = (steward.calendar(), bucket.file("1884").await);
            heard.set(notices);
            {
                // Nodes say only that they have no such chunk.
                let state = &mut *bucket.memory.state();
                let change = Mishap::Change(Box::new(move |state| {
                    state.unavailable = next.0;
                    heard.set(next.1);
                }));
                (state.unavailable, state.calls, state.mishap) = (hidden, 0, Some((call, change)));
            }
            let reader = bucket.memory.reader();
            for _ in 0..2 {
                let dates = calendar.at(&reader, bucket.versions.last()).await.unwrap();
                assert_eq!(dates.of(&reader, "page", &file, None).await.unwrap(), Some(5_000));
            }
            if bucket.memory.state().mishap.is_some() {
                assert!(call > 3);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn history_that_is_out_of_reach_gives_an_error_and_no_time() {
    let mut bucket = Bucket::new();
    bucket.put("a", "a", 5_000).await;
    bucket.put("b", "b", 8_000).await;
    let (reader, calendar) = (bucket.memory.reader(), Steward::default().calendar());
    bucket.memory.state().unavailable.extend(bucket.versions[0].link().top());
    let cause = calendar.at(&reader, bucket.versions.last()).await.err().unwrap();
    assert!(matches!(cause.unread(), Unread::Missing(_)) && Refusal::from(cause).may_pass());
    bucket.memory.state().unavailable.clear();
    assert_eq!(Steward::default().time(&bucket, &calendar, "a").await, Some(5_000));
}

#[tokio::test]
async fn an_upload_keeps_its_time_however_many_other_keys_are_deleted_meanwhile() {
    let mut bucket = Bucket::new();
    bucket.send("scan", "older", 2_000).await;
    for (key, time) in [("draft", 20_000), ("lock", 30_000)] {
        bucket.send(key, "x", time).await;
    }
    let keys = ["lock", "draft", "scan"].map(String::from).into_iter();
    for key in keys.chain((0..300).map(|it| it.to_string())) {
        if bucket.at(&key).await.is_none() {
            bucket.send(&key, "x", 1_000).await;
        }
        bucket.commit(&[delete(&key)]).await;
    }
    for (key, time) in [("film", 10_000), ("scan", 10_000), ("draft", 21_000)] {
        let change = [put(key, &bucket.file("new").await, Record { time: 10_000, ..record() })];
        // Other writes go on between its tries.
        while bucket.commit(&change).await[0].is_none() {
            bucket.send("beside", "x", 1_000).await;
            bucket.commit(&[delete("beside")]).await;
        }
        assert_eq!((key, bucket.time(key).await), (key, time));
    }
}

#[tokio::test]
async fn a_slow_clock_dates_a_file_after_one_that_went_with_its_folder_or_by_a_restore() {
    for goes_with_its_folder in [true, false] {
        let mut bucket = Bucket::new();
        bucket.send("other", "other", 60_000).await;
        bucket.send("box/page", "1897", 70_000).await;
        if goes_with_its_folder {
            bucket.put("note", "note", 11_000).await;
            bucket.publish(&Edit::new(&bucket.memory.reader(), None), 12_000);
        } else {
            bucket.commit(&[delete("box/page")]).await;
            bucket.restore(1, 72_000);
        }
        bucket.put("box/page", "1879", 13_000).await;
        assert!(bucket.time("box/page").await >= 71_000);
    }
}

/// Elders of earlier releases have taken such a date.
#[tokio::test]
async fn a_key_that_a_removed_folder_never_had_does_not_get_its_fast_clocks_time() {
    let mut bucket = Bucket::new();
    bucket.put("scans/trial", "trial", 900_000_000).await;
    bucket.publish(&Edit::new(&bucket.memory.reader(), None), 5_000);
    for key in ["scans/page", "scans/trial"] {
        bucket.send(key, "1897", 10_000).await;
    }
    bucket.put("scans/other", "1897", 20_000).await;
    for (key, time) in [("page", 10_000), ("other", 20_000), ("trial", 900_001_000)] {
        assert_eq!(bucket.time(&format!("scans/{key}")).await, time);
    }
}

//! The times of keys once versions are withdrawn.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use sectionstore_client::{Attributes, CollectionVersion, Edit, Reader};
use sectionstore_protocol::codec;
use sectionstore_protocol::notice::List;

use super::dates::{Bucket, delete};
use super::*;

#[derive(Default)]
pub(super) struct Steward {
    pub withdrawn: BTreeSet<Address>,
    pub purged: BTreeSet<Address>,
    field: Vec<u8>,
    pub heard: Heard,
}

impl Steward {
    /// The steward's own reader, and everybody else's.
    pub fn readers(&self, bucket: &Bucket) -> (Reader, Reader) {
        let without = |reader: Reader, gone: BTreeSet<Address>| {
            reader
                .with_filter(move |it| gone.get(&it).map_or(Ok(()), |_| Err(Error::TakenDown(it))))
        };
        let own = without(bucket.memory.reader(), self.purged.clone());
        (own.clone(), without(own, self.withdrawn.clone()))
    }

    pub async fn note(&mut self, bucket: &Bucket) {
        let ((own, public), field) = (self.readers(bucket), self.field.clone());
        let mut all = HiddenChanges::read(&own, &field).await.unwrap();
        all.update(all.note((&own, &public), bucket.versions.last().unwrap()).await.unwrap());
        let field = match all.to_file(0) {
            Some(file) => {
                codec::encode(&bucket.memory.publisher().put_stream(&file[..]).await.unwrap())
            }
            None => Vec::new(),
        };
        self.field = field;
        self.announce();
    }

    /// To a gateway, a purged chunk is like a withdrawn one.
    fn announce(&self) {
        static CAST: LazyLock<Cast> = LazyLock::new(|| Cast::new(Params::default()));
        let (list, pieces) = List::new(self.withdrawn.union(&self.purged).map(|chunk| chunk.0));
        let mut notices = Notices::default();
        let signed = notices.amend_steward(&CAST.network, &CAST.steward().secret, |notice| {
            (notice.withdrawn, notice.hidden_changes) = (list, self.field.clone());
        });
        signed.unwrap();
        notices.add_pieces(&pieces);
        self.heard.set(notices);
    }

    pub fn calendar(&self) -> Calendar {
        Calendar::new(self.heard.clone())
    }

    /// The time of the file at `path`, if readers get it.
    pub async fn time(&self, bucket: &Bucket, calendar: &Calendar, path: &str) -> Option<u64> {
        let (reader, newest) = (self.readers(bucket).1, bucket.versions.last());
        let link = reader.resolve(newest?.link(), path).await.ok()?;
        let row = Record::read(&Attributes::of(&reader, newest), path, &link).await.unwrap();
        calendar
            .at(&bucket.memory.reader(), newest)
            .await
            .unwrap()
            .of(&reader, path, &link, row.map(|it| it.time))
            .await
            .unwrap()
    }
}

/// All chunks of `version`.
pub(super) async fn chunks(bucket: &Bucket, version: &CollectionVersion) -> BTreeSet<Address> {
    let mut all = BTreeSet::new();
    for link in version.attributes().into_iter().chain([version.link()]) {
        all.extend(bucket.memory.reader().chunks(link).await.unwrap());
    }
    all
}

/// The model is a gateway from which nothing is hidden.
#[tokio::test]
async fn no_run_of_edits_withdrawals_purges_and_undos_moves_a_time() {
    const PATHS: [&str; 7] = ["a", "b/c", "b/d/e", "b/d/f", "g/h", "g/spam", "i"];
    let mut hidden_in_all = 0;
    for seed in 0..500 {
        let (mut bucket, mut dice) = (Bucket::new(), fastrand::Rng::with_seed(seed));
        let (reader, mut steward) = (bucket.memory.reader(), Steward::default());
        let running = steward.calendar();
        bucket.put("a", "first", 1_000).await;
        for time in (1..30).map(|step| 10_000 * step) {
            let (path, text) = (PATHS[dice.usize(..7)], ["1884", "1885", "1905"][dice.usize(..3)]);
            let (kept, number) = (bucket.versions.len(), dice.usize(1..=bucket.versions.len()));
            match dice.u8(..12) {
                0 if bucket.at(path).await.is_some() => {
                    let mut edit = Edit::new(&reader, bucket.versions.last().map(|it| it.link()));
                    edit.set(path, None).await.unwrap();
                    bucket.publish(&edit, time);
                }
                1 | 2 if seed % 2 == 0 => bucket.send(path, text, time).await,
                3 if seed % 2 == 0 => drop(bucket.commit(&[delete(path)]).await),
                4 => bucket.restore(number, time),
                // A withdrawal spares what the newest version has.
                5 | 6 => {
                    let spared = chunks(&bucket, &bucket.versions[kept - 1]).await;
                    let all = chunks(&bucket, &bucket.versions[number - 1]).await;
                    steward.withdrawn.extend(all.difference(&spared));
                    steward.note(&bucket).await;
                }
                7 => {
                    steward.purged.append(&mut steward.withdrawn);
                    // A folder or the whole name is withdrawn for a while.
                    if let Some(folder) = bucket.at(["", "b", "b/d"][seed as usize % 3]).await
                        && seed >= 300
                    {
                        for withdrawn in [folder.top(), folder.top(), &[]] {
                            steward.withdrawn = withdrawn.iter().copied().collect();
                            steward.note(&bucket).await;
                        }
                    }
                }
                8 if dice.bool() => {
                    steward.withdrawn.clear();
                    steward.note(&bucket).await;
                }
                _ => bucket.put(path, text, time).await,
            }
            // Nodes take no chunk that is taken down.
            let newest = chunks(&bucket, bucket.versions.last().unwrap()).await;
            if newest.iter().any(|it| steward.withdrawn.contains(it) || steward.purged.contains(it))
            {
                bucket.versions.truncate(kept);
            }
            hidden_in_all += usize::from(!steward.field.is_empty());
            let started = steward.calendar();
            for path in PATHS {
                if bucket.at(path).await.is_some() {
                    let wanted = Some(bucket.time(path).await);
                    for calendar in [&running, &started] {
                        let found = steward.time(&bucket, calendar, path).await;
                        assert_eq!(found, wanted, "seed {seed}: {path} at {time}");
                    }
                }
            }
        }
    }
    assert!(hidden_in_all > 5000, "{hidden_in_all}");
}

#[tokio::test]
async fn a_gateway_that_has_lacked_the_note_mends_its_times_when_that_comes() {
    let (mut bucket, mut steward) = (Bucket::new(), Steward::default());
    for (path, time) in [("page", 5_000), ("mistake", 10_000)] {
        bucket.put(path, path, time).await;
    }
    bucket.put("mistake", "mended", 20_000).await;
    steward.withdrawn.extend(bucket.versions[1].link().top());
    steward.announce();
    let calendar = steward.calendar();
    assert_eq!(steward.time(&bucket, &calendar, "page").await, Some(20_000));
    steward.note(&bucket).await;
    assert_eq!(steward.time(&bucket, &calendar, "page").await, Some(5_000));
}

#[tokio::test]
async fn a_note_that_outlasts_an_undo_dates_no_file_too_early() {
    let (mut bucket, mut steward) = (Bucket::new(), Steward::default());
    for (text, time) in [("1884", 5_000), ("1905", 10_000), ("1884", 20_000)] {
        bucket.put("box/page", text, time).await;
        bucket.put("note", &time.to_string(), time).await;
    }
    let (forged, newest) = (bucket.versions[2].link().top(), bucket.at("box").await.unwrap());
    steward.withdrawn.extend([forged, bucket.versions[3].link().top(), newest.top()].concat());
    steward.note(&bucket).await;
    steward.withdrawn.remove(&newest.top()[0]);
    steward.announce();
    assert_eq!(steward.time(&bucket, &steward.calendar(), "box/page").await, Some(20_000));
}

#[tokio::test]
async fn after_a_theft_is_undone_and_withdrawn_only_what_the_thief_has_changed_is_dated_anew() {
    const PATHS: [&str; 6] = ["a", "b/c", "b/d/e", "b/d/f", "g/h", "i"];
    for seed in 0..60 {
        let (mut bucket, mut dice) = (Bucket::new(), fastrand::Rng::with_seed(seed));
        for (at, path) in PATHS.into_iter().enumerate() {
            match dice.bool() && seed % 2 == 0 {
                true => bucket.send(path, path, 10_000 * (1 + at as u64)).await,
                false => bucket.put(path, path, 10_000 * (1 + at as u64)).await,
            }
        }
        let (reader, good) = (bucket.memory.reader(), bucket.versions[5].clone());
        let mut latest = Vec::new();
        for path in PATHS {
            latest.push((bucket.time(path).await, false));
        }
        // The thief's clock is fast, and he may put the right bytes back himself.
        for time in (0..dice.u64(1..5)).map(|step| 200_000 + 10_000 * step) {
            let at = dice.usize(..6);
            let text = if latest[at].1 && dice.bool() { PATHS[at] } else { &time.to_string() };
            match dice.u8(..3) {
                0 => bucket.put(&format!("b/d/spam-{time}"), "spam", time).await,
                way => {
                    match way == 1 && seed % 2 == 0 {
                        true => bucket.send(PATHS[at], text, time).await,
                        false => bucket.put(PATHS[at], text, time).await,
                    }
                    latest[at] = (bucket.time(PATHS[at]).await, true);
                }
            }
        }
        bucket.put("spam", "spam", 250_000).await;
        let forged = bucket.versions.last().unwrap().link().clone();
        let mut edit = Edit::new(&reader, Some(good.link()));
        edit.set_attributes(good.attributes().cloned());
        let tops = bucket.versions[6..].iter().map(|it| it.link().top()[0]);
        let withdrawn = BTreeSet::from_iter(tops.filter(|top| *top != good.link().top()[0]));
        bucket.publish(&edit, 100_000);

        let mut steward = Steward { withdrawn, ..Steward::default() };
        steward.note(&bucket).await;
        let (reader, newest) = (steward.readers(&bucket).1, bucket.versions.last());
        let dates = steward.calendar().at(&bucket.memory.reader(), newest).await.unwrap();
        for (path, (before, is_changed)) in PATHS.into_iter().zip(latest) {
            let link = bucket.at(path).await.unwrap();
            let row = Record::read(&Attributes::of(&reader, newest), path, &link).await.unwrap();
            let time =
                dates.of(&reader, path, &link, row.map(|it| it.time)).await.unwrap().unwrap();
            let was_forged = bucket.memory.reader().resolve(&forged, path).await.unwrap() != link;
            let is_right = if time == before { !was_forged } else { is_changed && time > before };
            assert!(is_right, "seed {seed}: {path} has {time} after {before}");
        }
        assert!(dates.seen(&reader, ("spam", None, None), 0).await.unwrap().0 >= 250_000);
    }
}

/// The model is what a reader has last seen at each path, before the withdrawal.
#[tokio::test]
async fn a_withdrawal_moves_no_time_after_any_edit_has_followed_the_stolen_grants_versions() {
    const PATHS: [&str; 7] = ["a", "b/c", "b/d/e", "b/d/f", "g/h", "g/spam", "i"];
    for seed in 0..200 {
        let (mut bucket, mut dice) = (Bucket::new(), fastrand::Rng::with_seed(seed));
        let (reader, has_s3) = (bucket.memory.reader(), seed % 2 == 0);
        // The stolen grant has also made honest versions, between those of a colleague.
        let (mut stolen, count) = (Vec::new(), dice.u64(8..20));
        bucket.put("a", "first", 1_000).await;
        for number in 2..=count {
            let (path, time) = (PATHS[dice.usize(..7)], 10_000 * number);
            let text = ["1884", "1885", "1905"][dice.usize(..3)];
            match dice.u8(..6) {
                0 if bucket.at(path).await.is_some() => {
                    let mut edit = Edit::new(&reader, bucket.versions.last().map(|it| it.link()));
                    edit.set(path, None).await.unwrap();
                    bucket.publish(&edit, time);
                }
                1 | 2 if has_s3 => bucket.send(path, text, time).await,
                _ => bucket.put(path, text, time).await,
            }
            stolen.extend(dice.bool().then_some(number));
        }
        bucket.put("spam", "spam", 300_000).await;
        stolen.push(count + 1);
        let mut before = Vec::new();
        for path in PATHS {
            let Some(link) = bucket.at(path).await else { continue };
            before.push((path, link, bucket.time(path).await));
        }

        let (newest, good) = (bucket.versions.last().unwrap().clone(), dice.u64(1..=count));
        let (mut edit, earlier) =
            (Edit::new(&reader, Some(newest.link())), &bucket.versions[good as usize - 1]);
        let part = match dice.u8(..4) {
            0 => edit.set("spam", None).await.map(|()| None).unwrap(),
            1 => edit.set("b/c", Some(bucket.file("cure").await)).await.map(|()| None).unwrap(),
            2 if reader.resolve(earlier.link(), "b").await.is_ok() => Some("b"),
            _ => Some(""),
        };
        if let Some(part) = part {
            // An edit that changes nothing is not published.
            edit.set("spam", None).await.unwrap();
            edit.set(part, reader.resolve(earlier.link(), part).await.ok()).await.unwrap();
            let rows = Attributes::of(&reader, Some(&newest));
            rows.bring_back(earlier.attributes(), part, &mut edit).await.unwrap();
        }
        let is_suspect = |it: &CollectionVersion| stolen.contains(&it.number());
        bucket.publish(&edit, 400_000);
        bucket.put("later", "later", 500_000).await;

        // What the grant has saved first, and the cure does not use.
        let (mut saved, mut withdrawn) = (BTreeSet::new(), BTreeSet::new());
        for version in &bucket.versions {
            for link in version.attributes().into_iter().chain([version.link()]) {
                for chunk in reader.chunks(link).await.unwrap() {
                    if saved.insert(chunk) && is_suspect(version) {
                        withdrawn.insert(chunk);
                    } else if version.number() > count + 1 {
                        withdrawn.remove(&chunk);
                    }
                }
            }
        }
        let mut steward = Steward { withdrawn, ..Steward::default() };
        steward.note(&bucket).await;
        let (reader, newest) = (steward.readers(&bucket).1, bucket.versions.last());
        let dates = steward.calendar().at(&bucket.memory.reader(), newest).await.unwrap();
        for path in PATHS {
            let Some(link) = bucket.at(path).await else { continue };
            let row = Record::read(&Attributes::of(&reader, newest), path, &link).await.unwrap();
            let time =
                dates.of(&reader, path, &link, row.map(|it| it.time)).await.unwrap().unwrap();
            let is_restored = part.is_some_and(|part| path.starts_with(part));
            let is_right = match before.iter().find(|it| it.0 == path && it.1 == link) {
                // Its row has gone, so it may count as written again, or have any time since these bytes came.
                Some((.., seen)) if is_restored && has_s3 => {
                    let mut came = 0;
                    for version in bucket.versions.iter().rev() {
                        match bucket.memory.reader().resolve(version.link(), path).await {
                            Ok(found) if found == link => came = version.time_ms(),
                            _ => break,
                        }
                    }
                    (came..=*seen).contains(&time) || time == 400_000
                }
                Some((.., seen)) => time == *seen,
                None => time == 400_000,
            };
            assert!(is_right, "seed {seed}: {path} has {time} after {part:?} of {good}");
        }
    }
}

/// The hidden version may have had the new file's path, which a note must not tell.
#[tokio::test]
#[should_panic(expected = "a new file has the thief's time")]
async fn a_withdrawn_version_that_is_dated_ahead_dates_no_new_file() {
    let (mut bucket, mut steward) = (Bucket::new(), Steward::default());
    bucket.put("page", "1884", 5_000).await;
    bucket.put("spam", "spam", 900_000).await;
    bucket.restore(1, 10_000);
    steward.withdrawn.extend(bucket.versions[1].link().top());
    steward.note(&bucket).await;
    bucket.put("new", "1905", 20_000).await;
    let time = steward.time(&bucket, &steward.calendar(), "new").await;
    assert_eq!(time, Some(20_000), "a new file has the thief's time");
}

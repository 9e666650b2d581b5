//! `traffic.json`: each month's traffic, so that an allowance survives restarts.
//!
//! Under a limit the file is a write-ahead log. It is made to say that a little more has been used
//! than has, and only then does the transport get credit for that *lease*. So a crash can cost the
//! network some traffic, but not the owner. A clean stop writes the true count.
//!
//! Months are those of UTC. Each has its own entry, so a clock that is wrong for a while erases nothing.
//! A date before all of them is wrong, and the count of the last goes on. What was used in a month that the
//! clock goes back from also counts in the one that it comes to.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use sectionstore_net::{Books, Meter};
use sectionstore_protocol::allowance::{Allowance, Month};
use tokio::sync::{oneshot, watch};
use tracing::warn;

use crate::controls::Controls;
use crate::disk::blocking;

const FILE: &str = "traffic.json";
/// No node ran before this, so an earlier entry is a wrong clock's.
const FIRST_MONTH: &str = "2025-01";
/// A lease grows from the least to the most with what this run has used, so a node that crashes at
/// every start loses little. The most takes a home link some seconds, and a sync far less.
const LEASE_BYTES: (u64, u64) = (4_000_000, 64_000_000);

/// What the node in `dir` has written down, under names such as `2027-01`.
pub fn all_months(dir: &Path) -> io::Result<BTreeMap<String, Month>> {
    match fs::read(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

/// The name of the present one.
pub fn this_month() -> String {
    calendar(Timestamp::now()).0
}

fn month_of(books: &Books) -> Month {
    books.allowance.month()
}

/// The month's name, and how many of its hours are left, counting this one.
fn calendar(now: Timestamp) -> (String, u32) {
    let now = TimeZone::UTC.to_datetime(now);
    let days = u32::from((now.days_in_month() - now.day() + 1).unsigned_abs());
    let name = format!("{:04}-{:02}", now.year(), now.month());
    (name, days * 24 - u32::from(now.hour().unsigned_abs()))
}

fn month_age(now: Timestamp) -> Duration {
    let now = TimeZone::UTC.to_datetime(now);
    now.duration_since(now.first_of_month().start_of_day()).unsigned_abs()
}

pub(crate) struct TrafficLedger {
    pub meter: Meter,
    dir: PathBuf,
    months: BTreeMap<String, Month>,
    /// The one that the meter counts, and its count when the meter began to.
    month: Option<(String, u64)>,
    /// The count at which the file is next written.
    write_at: u64,
    is_failing: bool,
}

impl TrafficLedger {
    pub async fn open(dir: PathBuf, limit: Option<u64>) -> io::Result<Self> {
        let path = dir.clone();
        let months = match blocking(move || all_months(&path)).await {
            Err(error) if limit.is_none() => {
                warn!("cannot read {FILE}, and counts from nothing: {error}");
                BTreeMap::new()
            }
            months => months?,
        };
        let meter = Meter::default();
        let mut ledger = Self { meter, dir, months, month: None, write_at: 0, is_failing: false };
        ledger.follow(Timestamp::now(), limit).await;
        Ok(ledger)
    }

    /// Keeps the file ahead of the meter until `done` ends.
    pub async fn keep(
        mut self,
        mut controls: watch::Receiver<Controls>,
        mut done: oneshot::Receiver<()>,
    ) {
        loop {
            tokio::select! {
                _ = &mut done => break,
                Ok(()) = controls.changed() => {}
                () = self.meter.until(|books| books.allowance.used() >= self.write_at), if !self.is_failing => {}
            }
            let limit = controls.borrow().monthly_traffic;
            self.follow(Timestamp::now(), limit).await;
        }
        self.write(0).await;
    }

    async fn follow(&mut self, now: Timestamp, limit: Option<u64>) {
        let (name, hours_left) = calendar(now);
        let Self { meter, months, month, write_at, .. } = self;
        let name = months
            .keys()
            .next_back()
            .filter(|last| name.as_str() < FIRST_MONTH && **last > name)
            .cloned()
            .unwrap_or(name);
        meter.update(|books| {
            if month.as_ref().is_none_or(|(counted, _)| *counted != name) {
                let written = months.get(&name).copied().unwrap_or_default();
                let ahead = month.as_ref().filter(|(counted, _)| *counted > name);
                let used =
                    written.used + ahead.map_or(0, |(_, before)| books.allowance.used() - before);
                let ended = month.replace((name, used));
                months.extend(ended.map(|(name, _)| (name, month_of(books))));
                books.allowance = Allowance::resume(None, Month { used, ..written }, hours_left);
                (books.credit, *write_at) = (0, used + LEASE_BYTES.0);
            }
            if books.allowance.limit != limit {
                // As after a restart. One source may have had more of this hour than the new limit has for all.
                books.allowance = Allowance::resume(limit, month_of(books), hours_left);
                (books.credit, *write_at) = (0, 0);
            }
            books.allowance.set_hours_left(hours_left);
            books.allowance.month_age = month_age(now);
        });
        let used = self.meter.look(|books| books.allowance.used());
        if used >= self.write_at {
            let this_run = used - self.month.as_ref().map_or(0, |(_, before)| *before);
            let lease = this_run.clamp(LEASE_BYTES.0, LEASE_BYTES.1);
            self.write(if limit.is_some() { lease } else { 0 }).await;
            // A restart would forget what was used on such credit. The next look at the controls tries again.
            if self.is_failing && limit.is_some() {
                return;
            }
            self.write_at = used + lease / 2;
            self.meter.update(|books| books.credit = books.allowance.usable().min(used + lease));
        }
    }

    async fn write(&mut self, lease: u64) {
        let month = self.meter.look(month_of);
        // People who are borrowing may take all of the lease.
        let debt = month.debt + if month.debt > 0 { lease } else { 0 };
        let month = Month { used: month.used + lease, debt, ..month };
        self.months.extend(self.month.clone().map(|(name, _)| (name, month)));
        let json = serde_json::to_vec_pretty(&self.months).expect("its keys are strings");
        let compact = serde_json::to_vec(&self.months).expect("its keys are strings");
        let path = self.dir.join(FILE);
        let write = move || {
            sectionstore_store::replace(&path.with_extension("new"), &path, &[&json])
                .or_else(|error| sectionstore_store::overwrite(&path, &compact).or(Err(error)))
        };
        let error = blocking(write).await.err();
        if let Some(error) = error.as_ref().filter(|_| !self.is_failing) {
            warn!(
                "cannot write {FILE}, so under a monthly limit the node will stall until it can: {error}"
            );
        }
        self.is_failing = error.is_some();
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::allowance::Level;

    use super::*;

    const LIMIT: Option<u64> = Some(1_000_000_000);

    fn at(time: &str) -> Timestamp {
        format!("{time}Z").parse().unwrap()
    }

    #[test]
    fn the_hours_count_down_to_the_end_of_the_month() {
        assert_eq!(calendar(at("2028-02-01T00:59")), ("2028-02".into(), 29 * 24));
        assert_eq!(calendar(at("2027-12-31T23:00")), ("2027-12".into(), 1));
        assert_eq!(month_age(at("2027-12-02T01:02")).as_secs(), 25 * 3600 + 120);
    }

    #[tokio::test]
    async fn the_file_is_ahead_of_the_credit_and_a_crash_costs_a_lease() {
        let dir = tempfile::tempdir().unwrap();
        let (mut ledger, now) =
            (TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap(), at("2101-01-09T12:00"));
        for _ in 0..100 {
            ledger.follow(now, LIMIT).await;
            let (used, credit) = ledger.meter.look(|books| (books.allowance.used(), books.credit));
            let written = all_months(dir.path()).unwrap()["2101-01"].used;
            assert!(credit <= written && written <= used + LEASE_BYTES.1, "{used} {written}");
            ledger.meter.update(|books| books.allowance.count(None, credit - used));
        }
        assert_eq!(ledger.meter.look(|books| books.allowance.level()), Level::Spent);
    }

    #[tokio::test]
    async fn what_one_source_has_read_before_a_limit_was_set_leaves_others_their_hour() {
        let source = |host| sectionstore_protocol::io::Source::of(Some([10, 0, 0, host].into()));
        for before in [None, Some(500_000_000_000)] {
            let (dir, now) = (tempfile::tempdir().unwrap(), at("2101-01-02T12:00"));
            let mut ledger = TrafficLedger::open(dir.path().into(), before).await.unwrap();
            ledger.follow(now, before).await;
            ledger.meter.update(|books| {
                assert!(books.allowance.give(source(1), 30_000_000));
                books.allowance.count(Some(source(1)), 30_000_000);
            });
            ledger.follow(now, Some(20_000_000_000)).await;
            let mut allowance = ledger.meter.look(|books| books.allowance.clone());
            assert!(allowance.give(source(2), 1 << 20), "the hour's budget is gone");
            assert_eq!(allowance.used(), 30_000_000);
        }
    }

    #[tokio::test]
    async fn a_debt_survives_a_crash_and_a_new_limit_and_ends_with_its_month() {
        use sectionstore_protocol::allowance::Reader;
        use sectionstore_protocol::wire::{Class, Response};
        let (dir, now) = (tempfile::tempdir().unwrap(), at("2101-01-09T12:00"));
        let open = async || TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap();
        let (mut ledger, source) = (open().await, sectionstore_protocol::io::Source::of(None));
        let person = Reader { source, class: Some(Class::Person), has_grant: true };
        for _ in 0..30 {
            ledger.follow(now, LIMIT).await;
            ledger.meter.update(|books| {
                books.allowance.ration(person, Response::Absent, Some(1_000_000));
                books.allowance.count(Some(source), 1_000_000);
            });
        }
        assert_eq!(ledger.meter.look(month_of).debt, 30_000_000);

        ledger = open().await;
        ledger.follow(now, Some(2_000_000_000)).await;
        assert!(ledger.meter.look(month_of).debt >= 30_000_000);
        ledger.follow(at("2101-02-01T00:00"), LIMIT).await;
        assert_eq!(ledger.meter.look(month_of).debt, 0);
    }

    #[tokio::test]
    async fn a_month_that_0_5_0_began_lends_nothing_that_its_repair_needs() {
        // Half of the month has gone. Without more readers, the first ends at 73% of its limit, and the second at 86%.
        for (served, lends) in [(130_000_000, true), (0, false)] {
            let dir = tempfile::tempdir().unwrap();
            let months =
                serde_json::json!({ "2101-01": { "used": 430_000_000, "served": served } });
            fs::write(dir.path().join(FILE), months.to_string()).unwrap();
            let mut ledger = TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap();
            ledger.follow(at("2101-01-16T12:00"), LIMIT).await;
            let reserve = ledger.meter.look(|books| books.allowance.reserve());
            assert_eq!(reserve > 50_000_000, lends, "{reserve}");
        }
    }

    #[tokio::test]
    async fn a_new_month_begins_at_nothing_and_a_wrong_clock_erases_none() {
        let dir = tempfile::tempdir().unwrap();
        let mut ledger = TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap();
        let mut used_at = async |time, more| {
            ledger.follow(at(time), LIMIT).await;
            assert!(ledger.meter.look(|books| books.credit > books.allowance.used()));
            ledger.meter.update(|books| books.allowance.count(None, more));
            ledger.meter.look(month_of).used
        };
        assert_eq!(used_at("2101-01-31T23:59", 700).await, 700);
        assert_eq!(used_at("1970-01-01T00:00", 1).await, 701);
        assert_eq!(used_at("2101-01-31T23:59", 20).await, 721);
        assert_eq!(used_at("2200-01-01T00:00", 9).await, 9);
        assert_eq!(used_at("2101-01-31T23:59", 0).await, 730);
        assert_eq!(used_at("2101-02-01T00:00", 5).await, 5);
    }

    /// Open: journal/allowance.md. No hour has passed between the two dates.
    #[tokio::test]
    #[should_panic(expected = "it has a new allowance")]
    async fn a_clock_that_jumps_to_a_later_month_gives_no_new_allowance() {
        let dir = tempfile::tempdir().unwrap();
        let mut ledger = TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap();
        ledger.follow(at("2101-01-09T12:00"), LIMIT).await;
        ledger.meter.update(|books| books.allowance.count(None, 700));
        ledger.follow(at("2101-03-09T12:00"), LIMIT).await;
        assert_eq!(ledger.meter.look(month_of).used, 700, "it has a new allowance");
    }

    #[tokio::test]
    async fn a_first_date_in_the_future_does_not_hold_the_allowance_until_then() {
        let dir = tempfile::tempdir().unwrap();
        let mut ledger = TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap();
        ledger.months = [("2200-01".to_owned(), Month { used: 700, ..Month::default() })].into();
        ledger.month = None;
        ledger.follow(at("2101-01-09T12:00"), LIMIT).await;
        assert_eq!(ledger.meter.look(month_of).used, 0);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn on_a_full_disk_the_file_stays_ahead_of_the_credit() {
        let dir = tempfile::tempdir().unwrap();
        let (mut ledger, now) =
            (TrafficLedger::open(dir.path().into(), LIMIT).await.unwrap(), Timestamp::now());
        let mut spend_on_a_full_disk = async || {
            std::os::unix::fs::symlink("/dev/full", dir.path().join("traffic.new")).unwrap();
            let spent = ledger.meter.look(|books| books.credit);
            ledger
                .meter
                .update(|books| books.allowance.count(None, spent - books.allowance.used()));
            ledger.follow(now, LIMIT).await;
            (spent, ledger.meter.look(|books| books.credit))
        };
        let (spent, credit) = spend_on_a_full_disk().await;
        assert!(spent < credit && credit <= all_months(dir.path()).unwrap()[&calendar(now).0].used);

        // Now it cannot even be written in place.
        fs::remove_file(dir.path().join(FILE)).unwrap();
        let (spent, credit) = spend_on_a_full_disk().await;
        assert_eq!(spent, credit);
        ledger.follow(now, LIMIT).await;
        assert!(ledger.meter.look(|books| books.credit) > spent);
    }
}

//! The replies that one node owes us, and when they will have come.
//!
//! A node sends its replies one after the other. So each is expected to begin when the one before
//! it has ended, but no sooner than a round trip after its call. If the driver reports
//! [`Progress`], that corrects the estimate while a reply is arriving.

use std::time::Duration;

use super::link::LinkEstimate;
use crate::Time;
use crate::io::{CallId, Progress};

/// A read counts as at least this much, so that short reads also go round a node that has many of them.
pub(super) const LEAST_KIB: u32 = 32;
/// A node that is overdue is expected to stay silent for this many times as long again.
const OVERDUE: u32 = 3;
/// A driver that reports has done so by this long after a connection was made, or a reply was due to begin.
const REPORTED_WITHIN: Duration = Duration::from_millis(30);

#[derive(Debug)]
struct Owed {
    id: CallId,
    /// When the call left, or is expected to once there is a connection.
    sent: Time,
    kib: u32,
    /// The last report, and when it was made.
    progress: Progress,
    seen: Option<Time>,
    /// When the first report should have come, if one is expected.
    report_due: Option<Time>,
    /// The replies to later calls that have come first. A node with an upload limit sends the shortest first.
    overtaken_kib: u32,
}

impl Owed {
    /// The earliest that more of it can come.
    fn starts(&self, link: &LinkEstimate) -> Time {
        if self.progress.bytes == 0 { self.sent + link.trip() } else { self.sent }
    }

    fn kib_left(&self) -> u32 {
        match self.progress.bytes {
            0 => self.kib.max(LEAST_KIB),
            bytes => self.kib.saturating_sub(bytes / 1024),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// In the order of the calls.
    owed: Vec<Owed>,
    /// When the node last sent anything, or began to owe.
    moved: Time,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.owed.is_empty()
    }

    pub fn moved(&self) -> Time {
        self.moved
    }

    pub fn kib(&self) -> u32 {
        self.owed.iter().map(Owed::kib_left).sum()
    }

    /// Adds a call, which will first wait for a connection for as long as `dialling`. If the driver will
    /// report on the call, it has something to report after `news_after`.
    pub fn begin(
        &mut self,
        now: Time,
        id: CallId,
        kib: u32,
        dialling: Duration,
        news_after: Option<Duration>,
    ) {
        if self.is_empty() {
            self.moved = now;
        }
        let report_due = news_after.map(|time| now + time + REPORTED_WITHIN);
        let (sent, (progress, seen, overtaken_kib)) = (now + dialling, Default::default());
        self.owed.push(Owed { id, sent, kib, progress, seen, report_due, overtaken_kib });
    }

    /// Removes a call. Gives its last report, and how many KiB have overtaken it.
    pub fn end(&mut self, id: CallId) -> (Progress, u32) {
        let ended = self.owed.extract_if(.., |owed| owed.id == id).next();
        ended.map(|owed| (owed.progress, owed.overtaken_kib)).unwrap_or_default()
    }

    /// The last report of the reply that is arriving now.
    pub fn arriving(&self) -> Option<Progress> {
        self.owed.iter().map(|owed| owed.progress).max_by_key(|progress| progress.bytes)
    }

    /// The reply to call `id` has brought `kib`.
    pub fn delivered(&mut self, id: CallId, kib: u32) {
        let earlier = self.owed.iter_mut().filter(|owed| owed.id < id);
        earlier.for_each(|owed| owed.overtaken_kib = owed.overtaken_kib.saturating_add(kib));
    }

    pub fn answered(&mut self, now: Time) {
        self.moved = now;
    }

    pub fn report(&mut self, now: Time, id: CallId, progress: Progress) {
        let Some(owed) = self.owed.iter_mut().find(|owed| owed.id == id) else { return };
        let ago = |time| Time(now.0.saturating_sub(time));
        (owed.progress, owed.sent) = (progress, ago(progress.age));
        (owed.seen, owed.report_due) = (Some(now), None);
        if progress.bytes > 0 {
            self.moved = self.moved.max(ago(progress.idle));
        }
    }

    /// How long it will take until the reply to `last` has come, or else all of them.
    pub fn remaining(&self, now: Time, link: &LinkEstimate, last: Option<CallId>) -> Duration {
        let Some(first) = self.owed.iter().map(|owed| owed.starts(link)).min() else {
            return Duration::ZERO;
        };
        // Since the oldest report, bytes may have come that we have yet to hear of.
        let seen = self.owed.iter().filter_map(|owed| owed.seen).min().unwrap_or_default();
        let unreported = self.owed[0].report_due.map(|due| now - due.max(self.moved));
        let silent = unreported.unwrap_or(seen - first.max(self.moved));
        let mut end = self.moved;
        for owed in self.owed.iter().filter(|owed| last.is_none_or(|last| owed.id <= last)) {
            end = end.max(owed.starts(link)) + link.per_kib() * owed.kib_left();
        }
        let overdue = silent.max(now - end);
        (end + overdue) - now + OVERDUE * overdue
    }
}

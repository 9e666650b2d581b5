//! Finds the elders that answer probes but do not vote.
//!
//! An elder counts as silent once it has missed several heights in a row *and* those span some
//! time, so that a burst of heights during a short pause proves nothing. An idle section has no
//! heights to miss, so now and then the elders decide an empty entry: a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::Section;
use crate::{Address, PublicKey, Time};

/// One lost message, or one restart, costs an honest elder a height or two.
const SILENT_HEIGHTS: u32 = 3;
/// Longer than a restart or a stall of a busy machine.
const SILENT_SPAN: Duration = Duration::from_secs(15);
/// The gap between heartbeats while an elder is suspected.
const SUSPECT_GAP: Duration = Duration::from_secs(6);
/// The gap otherwise, at the start of a term. It doubles with each heartbeat, or more than half of
/// a section's history would be empty entries.
const IDLE_GAP: Duration = Duration::from_secs(600);
/// This adds 18 entries a day to an idle section's history.
const MAX_IDLE_GAP: Duration = Duration::from_secs(4800);

/// A run of heights that an elder has missed.
struct Absence {
    address: Address,
    heights: u32,
    first: Time,
    last: Time,
}

impl Absence {
    /// Whether it has gone on for `times` as long as makes an elder silent.
    fn exceeds(&self, times: u32) -> bool {
        self.heights >= SILENT_HEIGHTS * times && self.last - self.first >= SILENT_SPAN * times
    }
}

/// Who has stopped voting.
pub struct MissedVotes {
    absences: BTreeMap<PublicKey, Absence>,
    /// The end of the last height, or the last heartbeat.
    idle_since: Time,
    last_height: Time,
    idle_gap: Duration,
    next_look: Time,
}

impl MissedVotes {
    /// Nobody has missed anything.
    pub fn new(now: Time) -> Self {
        let (absences, next_look) = (BTreeMap::new(), now + IDLE_GAP);
        Self { absences, idle_since: now, last_height: now, idle_gap: IDLE_GAP, next_look }
    }

    /// A height has led to `section`, and the elders in `missing` have not voted in it so far.
    pub fn close_height(&mut self, now: Time, section: &Section, missing: &BTreeSet<PublicKey>) {
        let mut before = std::mem::take(&mut self.absences);
        for seat in &section.authority.seats {
            // Finding an elder inactive twice in a term changes nothing, and would never end.
            let judged = section.is_ranked_last(&seat.address);
            if missing.contains(&seat.key) && section.is_present(seat) && !judged {
                let new = Absence { address: seat.address, heights: 0, first: now, last: now };
                let run = before.remove(&seat.key).unwrap_or(new);
                let heights = run.heights.saturating_add(1);
                self.absences.insert(seat.key, Absence { heights, last: now, ..run });
            }
        }
        // Another elder's timer may have run out a little sooner than this one's.
        let was_heartbeat = now - self.last_height >= self.idle_gap - self.idle_gap / 16;
        if section.authority.since == section.generation {
            self.idle_gap = IDLE_GAP;
        } else if was_heartbeat {
            self.idle_gap = (self.idle_gap * 2).min(MAX_IDLE_GAP);
        }
        (self.idle_since, self.last_height) = (now, now);
        self.next_look = now + if self.absences.is_empty() { self.idle_gap } else { SUSPECT_GAP };
    }

    /// An elder's vote has come late.
    pub fn excuse(&mut self, voter: &PublicKey) {
        self.absences.remove(voter);
    }

    /// The silent elders. Those that are `absent` are the failure detector's business.
    pub fn silent(&self, absent: &BTreeSet<PublicKey>) -> Vec<Address> {
        self.unexplained(absent).filter(|run| run.exceeds(1)).map(|run| run.address).collect()
    }

    /// Whether to ask for a heartbeat entry now.
    pub fn take_heartbeat(&mut self, now: Time, absent: &BTreeSet<PublicKey>) -> bool {
        if now < self.next_look {
            return false;
        }
        // Heartbeats go on for twice as long as this elder needs to find another silent. A quorum
        // must report it, and some of them began to count later.
        let is_suspect = self.unexplained(absent).any(|run| !run.exceeds(2));
        let due = is_suspect || now - self.idle_since >= self.idle_gap;
        if due {
            self.idle_since = now;
        }
        self.next_look = self.idle_since + self.idle_gap;
        due
    }

    /// When a heartbeat may be due.
    pub fn poll_timeout(&self) -> Time {
        self.next_look
    }

    fn unexplained(&self, absent: &BTreeSet<PublicKey>) -> impl Iterator<Item = &Absence> {
        self.absences.iter().filter(|(key, _)| !absent.contains(key)).map(|(_, run)| run)
    }
}

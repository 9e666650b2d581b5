//! How slow the node and its network are just now, and so how far apart it probes the silent.
//! This is Lifeguard's local health multiplier, which here also takes late answers into account.

use std::time::Duration;

use crate::{PublicKey, Time};

/// Between probes of a member that is silent.
const RETRY: Duration = Duration::from_secs(1);
/// A node hears nobody if no probe that it has sent in this time has been answered.
const HEARS_NOBODY_AFTER: Duration = Duration::from_millis(5500);
/// After so long without any answer, the others are more likely gone than slow.
const LAG_LASTS: Duration = Duration::from_secs(120);
/// A timer that is this late shows that the node itself is short of time. An answer that takes
/// less is prompt.
const LATE: Duration = Duration::from_millis(400);
/// Retries are at most this many `RETRY`s further apart.
const MAX_MULTIPLIER: u32 = 4;
/// The multiplier falls by one for each such stretch without a late timer.
const RECOVERY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct LocalHealth {
    /// When the latest probe that has been answered was sent.
    heard: Option<Time>,
    /// Who answered last, and how long that took.
    last: Option<(PublicKey, Duration)>,
    /// The quicker of the last two members' answers, so that no one member can raise it.
    lag: Duration,
    multiplier: u32,
    changed_at: Time,
    /// When a timer was last late.
    late_at: Option<Time>,
}

impl LocalHealth {
    pub fn assume_poor(&mut self, now: Time) {
        (self.multiplier, self.changed_at) = (MAX_MULTIPLIER, now);
    }

    /// Takes the wake-up that was `due`.
    pub fn handle_wake(&mut self, now: Time, due: Option<Time>, hears_nobody: bool) {
        let is_late = due.is_some_and(|due| now - due > LATE);
        self.late_at = is_late.then_some(now).or(self.late_at);
        if hears_nobody || is_late {
            (self.multiplier, self.changed_at) = ((self.multiplier + 1).min(MAX_MULTIPLIER), now);
        } else if now - self.changed_at > RECOVERY {
            (self.multiplier, self.changed_at) = (self.multiplier.saturating_sub(1), now);
        }
    }

    /// The probe that was `sent` has been answered.
    pub fn handle_answer(&mut self, sent: Time) {
        self.heard = self.heard.max(Some(sent));
    }

    /// How long an answer `took`, from a `member` that this node chose to watch. Anyone can have
    /// an elder probe it, and a few that then answered late would slow every verdict down.
    ///
    /// A restart or a silence only suggests an overload, and a prompt answer speaks against it. To
    /// wait the multiplier out instead would keep a dead elder in its seat for twice as long, just
    /// when others are failing. Late timers are proof, and those are waited out.
    pub fn record_round_trip(&mut self, now: Time, member: PublicKey, took: Duration) {
        if took <= LATE && self.late_at.is_none_or(|at| now - at > RECOVERY * MAX_MULTIPLIER) {
            self.multiplier = self.multiplier.saturating_sub(1);
        }
        let other = self.last.replace((member, took)).filter(|(other, _)| *other != member);
        self.lag = took.min(other.map_or(self.lag, |(_, took)| took));
    }

    pub fn has_heard(&self) -> bool {
        self.heard.is_some()
    }

    pub fn hears_nobody(&self, now: Time) -> bool {
        self.heard.is_some_and(|sent| now - sent > HEARS_NOBODY_AFTER)
    }

    /// How long probes have lately taken.
    pub fn lag(&self, now: Time) -> Duration {
        let is_recent = self.heard.is_some_and(|sent| now - sent < LAG_LASTS);
        if is_recent { self.lag } else { Duration::ZERO }
    }

    /// The pause before a silent member is probed again, whose own answers have taken `its_lag`.
    pub fn retry(&self, now: Time, its_lag: Duration) -> Duration {
        (2 * self.lag(now).max(its_lag))
            .clamp(RETRY * (1 + self.multiplier), RETRY * (1 + MAX_MULTIPLIER))
    }
}

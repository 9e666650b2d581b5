//! How slow the node and its network are just now, as its probes show.
//!
//! There are two measurements. The *lag* is how long answers have lately taken. The *silence* is how long no probe
//! has been answered: whatever was sent since then may still be in a queue, and a copy would only lengthen that.

use std::time::Duration;

use super::{MEMBER_PERIOD, PROBE_TIMEOUT};
use crate::{PublicKey, Time};

/// Between probes of a member that is silent: if all is prompt, and at most if only silence or that
/// member's own answers speak of slowness. The end of a cut is noticed within the second time.
const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));

#[derive(Debug, Default)]
pub struct Pace {
    /// When the latest probe that has been answered was sent.
    heard: Option<Time>,
    /// When the node restarted, if it has.
    restarted: Option<Time>,
    /// Who answered last, and how long that took.
    last: Option<(PublicKey, Duration)>,
    /// The quicker of the last two members' answers, so that no one member can raise it.
    lag: Duration,
}

impl Pace {
    pub fn handle_restart(&mut self, now: Time) {
        self.restarted = Some(now);
    }

    /// The probe that was `sent` has been answered.
    pub fn handle_answer(&mut self, sent: Time) {
        self.heard = self.heard.max(Some(sent));
    }

    /// How long an answer `took`, from a `member` that this node chose to watch. Anyone can have
    /// an elder probe it, and a few that then answered late would slow every verdict down.
    pub fn record_round_trip(&mut self, member: PublicKey, took: Duration) {
        let other = self.last.replace((member, took)).filter(|(other, _)| *other != member);
        self.lag = took.min(other.map_or(self.lag, |(_, took)| took));
    }

    pub fn has_heard(&self) -> bool {
        self.heard.is_some()
    }

    pub fn hears_nobody(&self, now: Time) -> bool {
        !self.silence(now).is_zero()
    }

    /// For how long an answer has been overdue. A node that has restarted begins as if that had been long, as
    /// its whole section may have, and then the first answers wait for many handshakes.
    fn silence(&self, now: Time) -> Duration {
        match self.heard {
            Some(sent) => now - (sent + 2 * self.lag + MEMBER_PERIOD + RETRY.0 * 3 / 2),
            None => self.restarted.map_or(Duration::ZERO, |at| now - at + 2 * RETRY.1),
        }
    }

    /// How long probes have lately taken. After minutes without any answer, the others are more likely gone than slow.
    pub fn lag(&self, now: Time) -> Duration {
        if self.silence(now) < 2 * PROBE_TIMEOUT { self.lag } else { Duration::ZERO }
    }

    /// How much longer than usual anything is waited for before it is sent again. In a silence, each wait
    /// is thus about twice the last, and one prompt answer ends that.
    pub fn slack(&self, now: Time) -> Duration {
        self.lag(now).max(self.silence(now) / 2).min(PROBE_TIMEOUT)
    }

    /// The pause before a silent member is probed again, whose own answers have taken `its_lag`.
    pub fn retry(&self, now: Time, its_lag: Duration) -> Duration {
        (2 * its_lag).max(self.silence(now) / 2).clamp(RETRY.0, RETRY.1).max(2 * self.lag(now))
    }
}

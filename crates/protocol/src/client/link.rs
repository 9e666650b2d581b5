//! What a reader has learnt of one node's link: a round trip, and a time for each KiB.
//!
//! A call's time shows only their sum, so a Kalman filter tells them apart: short reads mostly teach the
//! round trip, and long ones the rate. Where the driver reports how a reply arrived, its first byte shows the
//! round trip alone, and the others the rate.
//! Both vary by factors and not by amounts, so it works on their logarithms.

use std::time::Duration;

/// The variances before a node's first delivery. Rates differ more among homes than round trips do.
const FIRST_VARIANCES: [f64; 2] = [0.25, 1.0];
/// The variance of one delivery's time around the truth: about a quarter either way.
const NOISE: f64 = 0.05;
/// When bytes arrived is known to about this, as packets are taken in batches.
const BLUR: Duration = Duration::from_millis(4);
/// The standard deviations that a cautious estimate adds.
const CAUTION: f64 = 0.5;
/// A sample counts as no further off than this many standard deviations. A hiccup then does little harm.
const OUTLIER: f64 = 3.0;
/// No run of wild samples takes an estimate beyond these.
const BOUNDS: (Duration, Duration) = (Duration::from_nanos(100), Duration::from_secs(10));

#[derive(Clone, Copy, Debug)]
pub(super) struct LinkEstimate {
    /// The round trip, and the time for a KiB.
    times: [Duration; 2],
    /// The variances of their logarithms.
    variances: [f64; 2],
    covariance: f64,
    knows_rate: bool,
}

impl LinkEstimate {
    pub fn guess(trip: Duration, per_kib: Duration) -> Self {
        Self {
            times: [trip, per_kib],
            variances: FIRST_VARIANCES,
            covariance: 0.0,
            knows_rate: false,
        }
    }

    /// An estimate that has been measured, and has lost a `part` of its certainty.
    pub fn recalled(trip: Duration, per_kib: Duration, part: f64) -> Self {
        let times = [trip, per_kib].map(|time| time.clamp(BOUNDS.0, BOUNDS.1));
        Self { times, variances: [0.0; 2], covariance: 0.0, knows_rate: true }.faded(part)
    }

    /// Whether the rate is more than a guess.
    pub fn knows_rate(&self) -> bool {
        self.knows_rate
    }

    /// The same link, with the rate of `other` if its own is only a guess.
    #[must_use]
    pub fn or_rate_of(mut self, other: &Self) -> Self {
        if !self.knows_rate {
            self.times[1] = other.per_kib();
        }
        self
    }

    pub fn trip(&self) -> Duration {
        self.times[0]
    }

    pub fn per_kib(&self) -> Duration {
        self.times[1]
    }

    /// From a call to the last of `kib` that the node sends.
    pub fn time(&self, kib: u32) -> Duration {
        self.times[0] + self.times[1] * kib
    }

    /// The link with a rate as low as it may well be. The round trip stays, or a node that is little
    /// known would get no stripe at all, and stay so.
    #[must_use]
    pub fn cautious(mut self) -> Self {
        self.times[1] = self.times[1].mul_f64(1.0 + CAUTION * self.variances[1].max(0.0).sqrt());
        self
    }

    /// The same link, with a `part` of the certainty gone, from 0 to 1.
    #[must_use]
    pub fn faded(mut self, part: f64) -> Self {
        for (variance, first) in self.variances.iter_mut().zip(FIRST_VARIANCES) {
            *variance += (first - *variance) * part;
        }
        self.covariance *= 1.0 - part;
        self
    }

    pub fn learn(&mut self, kib: u32, took: Duration) {
        let expected = self.time(kib);
        let trip_share = self.times[0].div_duration_f64(expected);
        self.correct([trip_share, 1.0 - trip_share], took.div_duration_f64(expected), NOISE);
    }

    /// A reply has begun so long after its call.
    pub fn learn_trip(&mut self, took: Duration) {
        self.correct([1.0, 0.0], took.div_duration_f64(self.trip()), NOISE / 4.0);
    }

    /// Grows less sure of the round trip if it is far from one that `took` so long.
    pub fn doubt_trip(&mut self, took: Duration) {
        let error = log(took.div_duration_f64(self.trip()));
        self.variances[0] = self.variances[0].max((error * error / 8.0).min(FIRST_VARIANCES[0]));
    }

    /// So many `bytes` of a reply have arrived within `spread`.
    pub fn learn_rate(&mut self, bytes: u32, spread: Duration) {
        let spread = spread.max(BLUR / 4);
        let expected = self.per_kib().mul_f64(f64::from(bytes) / 1024.0);
        let blur = BLUR.div_duration_f64(spread);
        self.correct([0.0, 1.0], spread.div_duration_f64(expected), NOISE + blur * blur);
    }

    /// Grows less sure of the rate if that sample is still far off. If the next agrees, the link has changed.
    pub fn doubt_rate(&mut self, bytes: u32, spread: Duration) {
        let expected = self.per_kib().mul_f64(f64::from(bytes) / 1024.0);
        let error = log((spread + BLUR).div_duration_f64(expected + BLUR));
        self.variances[1] = self.variances[1].max((error * error / 8.0).min(FIRST_VARIANCES[1]));
    }

    /// Something took `ratio` times what was expected, in which the two times had these `shares`.
    fn correct(&mut self, shares: [f64; 2], ratio: f64, noise: f64) {
        let gains =
            [0, 1].map(|at| self.variances[at] * shares[at] + self.covariance * shares[1 - at]);
        let spread = gains[0] * shares[0] + gains[1] * shares[1] + noise;
        let most = OUTLIER * spread.max(noise).sqrt();
        let error = log(ratio).clamp(-most, most);
        for (at, gain) in gains.into_iter().enumerate() {
            let time = self.times[at].mul_f64(exp(error * gain / spread));
            self.times[at] = time.clamp(BOUNDS.0, BOUNDS.1);
            self.variances[at] -= gain * gain / spread;
        }
        self.knows_rate |= shares[1] > 0.0;
        self.covariance -= gains[0] * gains[1] / spread;
    }
}

/// Near the natural logarithm. Unlike the library's, it gives the same on every machine, as the simulator needs.
fn log(ratio: f64) -> f64 {
    let root = ratio.sqrt().sqrt();
    8.0 * (root - 1.0) / (root + 1.0)
}

/// Its inverse, up to a factor of 81.
fn exp(log: f64) -> f64 {
    let log = log.clamp(-4.0, 4.0);
    let root = (8.0 + log) / (8.0 - log);
    root * root * root * root
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn link(trip_millis: u64, per_kib_micros: u64) -> LinkEstimate {
        LinkEstimate::guess(
            Duration::from_millis(trip_millis),
            Duration::from_micros(per_kib_micros),
        )
    }

    #[test]
    fn a_far_node_is_told_from_a_slow_one() {
        for truth in [link(200, 80), link(60, 4000)] {
            let mut learnt = link(60, 400);
            for kib in [128, 16, 256, 32].repeat(10) {
                learnt = learnt.faded(0.003);
                learnt.learn(kib, truth.time(kib));
            }
            for kib in [16, 512] {
                let ratio = learnt.time(kib).div_duration_f64(truth.time(kib));
                assert!((0.8..1.25).contains(&ratio), "{learnt:?} for {truth:?}");
            }
            assert!(learnt.cautious().time(128) < learnt.faded(1.0).cautious().time(128));
        }
    }

    proptest! {
        /// A node chooses how long it takes.
        #[test]
        fn no_run_of_deliveries_makes_it_overflow_or_panic(
            samples in vec((0..100_000u32, 0..30_000_000u64), 0..300),
        ) {
            let mut learnt = link(60, 400);
            for (kib, micros) in samples {
                learnt.learn(kib, Duration::from_micros(micros));
                prop_assert!(learnt.cautious().time(u32::MAX) >= learnt.time(u32::MAX));
            }
        }
    }
}

//! BBR3, with three repairs.
//!
//! noq holds back even bare acknowledgments while its pacer is empty. A reader sends only small
//! requests, so BBR takes its uplink to be tiny and paces it to match. Each request then delays
//! the acknowledgments behind it, and the holder's BBR takes *that* for a slow link. So a side
//! with hardly anything in flight is not paced.
//!
//! And noq's BBR3 does not pace at all until it has found the link's limit, which a holder that
//! sends only stripes may never do. Its bursts then overflow a home router. So the pace is kept
//! within reach of the bandwidth that has been measured.
//!
//! Nor can BBR3 measure a link with short bursts and random loss. Each burst measures less than the
//! pace that it was sent at, until a quarter of the link is left. So a path that shows no congestion
//! may always send as fast as the uplink has been [found](super::speed) to be, also when it is new.
//! One that does not leave the house is then held only by a window.
//!
//! A path that loses most of its packets is held back by a [`Brake`], whatever these say.
//!
//! Every path also reports to the [`UplinkEstimator`].

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use iroh::endpoint::{Controller, ControllerFactory, ControllerMetrics, RttEstimator};
use noq_proto::congestion::Bbr3Config;

use super::brake::Brake;
use super::estimator::{BestTrip, NEAR, QUEUED, UplinkEstimator};
use super::speed::Train;

/// Ten packets, the burst that any QUIC sender may begin with.
const UNPACED_BYTES: u64 = 14_720;
/// In bytes a second: fast enough for the pacer to be full again at once.
const UNPACED_RATE: u64 = 100_000_000;
/// Saves a new connection two round trips where no home link is the limit.
const INITIAL_WINDOW: u64 = 48_000;
/// The window of a near path that shows no congestion: 1 ms at 1 Gbit/s. It must stay below 128
/// packets. A connection that finds so many waiting uses up tokio's budget for one poll, its socket
/// then seems not ready, and iroh drops the acknowledgment. The sender would wait for a timeout.
const NEAR_WINDOW: u64 = 128 * 1024;
/// In bytes a second: no pace at all.
const NEAR_RATE: u64 = 10_000_000_000;
/// A paced path sends this much time's worth at once, as waking the node costs more than several packets. The
/// household's own packets may wait behind that much. It must stay below the gap that ends a [`Train`].
const QUANTUM: Duration = Duration::from_millis(8);
/// That is at least one packet, and at most the twenty that noq sends in one turn.
const QUANTUM_BYTES: (u64, u64) = (1452, 20 * 1452);
/// A path is congested if it loses more than this share. A bad home loses half of it at random.
const LOSSY: f64 = 0.05;
/// That share is averaged over about this many bytes. Random loss then seldom reaches it.
const LOSS_MEMORY_BYTES: f64 = 400_000.0;
/// It is also congested if its packets spend this long in queues.
const DELAYED: Duration = Duration::from_millis(80);

/// Makes a controller for each path.
pub struct Factory(pub Arc<UplinkEstimator>);

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = Bbr3Config::default();
        config.initial_window(INITIAL_WINDOW);
        let path = PathState {
            estimator: self.0.clone(),
            in_flight: 0,
            best: BestTrip::new(now),
            is_far: false,
            acked: None,
            train: Train::new(now, now),
            burst_rate: self.0.burst_rate(),
            loss: 0.0,
            delay: Duration::ZERO,
            floor: None,
            brake: Brake::new(now),
        };
        Box::new(Bbr { inner: Arc::new(config).build(now, mtu), path })
    }
}

#[derive(Debug)]
struct Bbr {
    inner: Box<dyn Controller>,
    path: PathState,
}

/// What we know of a path ourselves.
#[derive(Clone, Debug)]
struct PathState {
    estimator: Arc<UplinkEstimator>,
    in_flight: u64,
    best: BestTrip,
    /// Whether it is known to cross the uplink.
    is_far: bool,
    /// The bytes of the acknowledgment at hand, and when the first and the last of them left.
    acked: Option<(u64, Instant, Instant)>,
    train: Train,
    /// The estimator's, as of this burst.
    burst_rate: f64,
    loss: f64,
    /// How long the last packets have spent in queues.
    delay: Duration,
    /// None while the path is new or congested.
    floor: Option<Floor>,
    brake: Brake,
}

/// What a path may send whatever BBR3 thinks.
#[derive(Clone, Copy, Debug)]
struct Floor {
    window: u64,
    /// In bytes a second.
    rate: u64,
}

impl PathState {
    fn end_acks(&mut self, now: Instant) {
        let Some((bytes @ 1.., first, last)) = self.acked.take() else { return };
        self.brake.acknowledged(now, bytes);
        let trip = now - last;
        let best = self.best.after(now, trip);
        self.delay = trip - best;
        self.is_far = best >= NEAR;
        if self.is_far {
            self.estimator.acknowledged(now, bytes, self.delay);
            if let Some(sample) = self.train.extend(now, first..=last, bytes) {
                self.estimator.measured(sample);
                self.burst_rate = self.estimator.burst_rate();
            }
        }
        self.loss /= 1.0 + bytes as f64 / LOSS_MEMORY_BYTES;
        let is_clear = self.loss < LOSSY && self.delay < DELAYED;
        let (window, rate) = match self.is_far {
            true => ((2.0 * self.burst_rate * best.as_secs_f64()) as u64, self.burst_rate as u64),
            false => (NEAR_WINDOW, NEAR_RATE),
        };
        self.floor = is_clear.then_some(Floor { window, rate });
    }
}

impl Controller for Bbr {
    fn metrics(&self) -> ControllerMetrics {
        let (mut metrics, PathState { in_flight, delay, floor, burst_rate, .. }) =
            (self.inner.metrics(), &self.path);
        let measured = metrics.bandwidth_estimate.unwrap_or(0) / 8;
        metrics.congestion_window = self.window();
        metrics.pacing_rate = if *in_flight < UNPACED_BYTES {
            metrics.pacing_rate.max(Some(UNPACED_RATE))
        } else {
            let reach = if *delay < QUEUED { measured + measured / 2 } else { measured };
            let most = reach.max(*burst_rate as u64);
            metrics.pacing_rate.min(Some(most)).max(floor.map(|floor| floor.rate))
        };
        if let Some(most) = self.path.brake.rate() {
            metrics.pacing_rate = Some(metrics.pacing_rate.map_or(most, |rate| rate.min(most)));
        }
        let quantum = |rate| (rate as f64 * QUANTUM.as_secs_f64()) as u64;
        metrics.send_quantum =
            metrics.pacing_rate.map(|rate| quantum(rate).clamp(QUANTUM_BYTES.0, QUANTUM_BYTES.1));
        metrics
    }

    fn on_packet_sent(&mut self, now: Instant, bytes: u16, packet: u64) {
        if self.path.in_flight == 0 {
            self.path.burst_rate = self.path.estimator.burst_rate();
        }
        self.path.in_flight += u64::from(bytes);
        self.inner.on_packet_sent(now, bytes, packet);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, last: Option<u64>) {
        self.path.in_flight = in_flight;
        self.path.end_acks(now);
        self.inner.on_end_acks(now, in_flight, app_limited, last);
    }

    fn on_sent(&mut self, now: Instant, bytes: u64, last: u64) {
        self.inner.on_sent(now, bytes, last);
    }

    fn on_cwnd_limited(&mut self) {
        self.inner.on_cwnd_limited();
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        packet: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        let (acked, first, last) = self.path.acked.unwrap_or((0, sent, sent));
        self.path.acked = Some((acked + bytes, first.min(sent), last.max(sent)));
        self.inner.on_ack(now, sent, bytes, packet, app_limited, rtt);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        persistent: bool,
        ecn: bool,
        lost_bytes: u64,
        last: u64,
    ) {
        self.inner.on_congestion_event(now, sent, persistent, ecn, lost_bytes, last);
    }

    fn on_packet_lost(&mut self, bytes: u16, packet: u64, now: Instant) {
        self.path.loss += f64::from(bytes) / LOSS_MEMORY_BYTES;
        self.path.brake.lost(bytes.into());
        if self.path.is_far {
            self.path.estimator.lost(bytes.into());
        }
        self.inner.on_packet_lost(bytes, packet, now);
    }

    fn on_spurious_congestion_event(&mut self) {
        self.inner.on_spurious_congestion_event();
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.inner.on_mtu_update(mtu);
    }

    fn on_ack_frequency_update(&mut self, threshold: u64, max_delay: Duration) {
        self.inner.on_ack_frequency_update(threshold, max_delay);
    }

    fn window(&self) -> u64 {
        let window = self.inner.window();
        match self.path.floor {
            Some(floor) if self.path.is_far => window.max(floor.window),
            Some(floor) => floor.window,
            None => window,
        }
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), path: self.path.clone() })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(25);

    struct Path(Box<Bbr>, Instant);

    impl Path {
        fn new() -> Self {
            let now = Instant::now();
            let controller = Arc::new(Factory(Arc::default())).build(now, 1452);
            Self(controller.into_any().downcast().unwrap(), now)
        }

        /// For so many steps, so many bytes arrive and are lost in each. Gives the pace afterwards.
        fn run(&mut self, steps: u32, arrived: u64, lost: u16) -> u64 {
            let Self(bbr, now) = self;
            for _ in 0..steps {
                *now += STEP;
                bbr.on_packet_lost(lost, 0, *now);
                bbr.path.acked = Some((arrived, *now, *now));
                bbr.path.end_acks(*now);
            }
            bbr.metrics().pacing_rate.unwrap()
        }
    }

    /// As recorded at a link of 20 KB/s: a probe gets through, and the window that follows it does not.
    #[test]
    fn a_path_that_loses_nearly_all_is_slowed_down_until_that_ends() {
        let mut path = Path::new();
        let pace = path.run(20, 60, 5700);
        assert!(pace < 10_000, "{pace} bytes a second are sent into a full link");
        assert!(path.run(120, 1400, 0) >= UNPACED_RATE);
    }

    #[test]
    fn a_paced_path_sends_eight_milliseconds_at_once_and_a_slow_one_single_packets() {
        let Path(mut bbr, _) = Path::new();
        bbr.path.in_flight = UNPACED_BYTES;
        for (rate, bytes) in [(125_000.0, 1452), (2_500_000.0, 20_000), (12_500_000.0, 29_040)] {
            bbr.path.burst_rate = rate;
            assert_eq!(bbr.metrics().send_quantum, Some(bytes));
        }
    }

    #[test]
    fn neither_an_outage_nor_the_loss_of_a_third_slows_a_path_down() {
        let mut path = Path::new();
        for step in 0..100 {
            assert!(path.run(1, 1400, if step == 50 { 60_000 } else { 700 }) >= UNPACED_RATE);
        }
    }
}

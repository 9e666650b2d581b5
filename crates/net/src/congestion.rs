//! BBR3, with two repairs.
//!
//! noq holds back even bare acknowledgments while its pacer is empty. A reader sends only small
//! requests, so BBR takes its uplink to be tiny and paces it to match. Each request then delays
//! the acknowledgments behind it, and the holder's BBR takes *that* for a slow link. So a side
//! with hardly anything in flight is not paced.
//!
//! And noq's BBR3 does not pace at all until it has found the link's limit, which a holder that
//! sends only stripes may never do. Its bursts then overflow a home router. So the pace is kept
//! within reach of the bandwidth that has been measured.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use iroh::endpoint::{Controller, ControllerFactory, ControllerMetrics, RttEstimator};
use noq_proto::congestion::Bbr3Config;

/// Ten packets, the burst that any QUIC sender may begin with.
const UNPACED_BYTES: u64 = 14_720;
/// In bytes a second: fast enough for the pacer to be full again at once.
const UNPACED_RATE: u64 = 100_000_000;
/// Saves a new connection two of the four round trips that a holder's stripes would take. It is
/// paced, and a third of what a home link holds in flight.
const INITIAL_WINDOW: u64 = 48_000;
/// In bytes a second, a home uplink: the pace that is allowed before anything is measured.
const FIRST_RATE: u64 = 2_500_000;

/// Makes a controller for each path.
pub struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = Bbr3Config::default();
        config.initial_window(INITIAL_WINDOW);
        Box::new(Bbr { inner: Arc::new(config).build(now, mtu), in_flight: 0 })
    }
}

#[derive(Debug)]
struct Bbr {
    inner: Box<dyn Controller>,
    in_flight: u64,
}

impl Controller for Bbr {
    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = self.inner.metrics();
        let measured = metrics.bandwidth_estimate.unwrap_or(0) / 8;
        metrics.pacing_rate = if self.in_flight < UNPACED_BYTES {
            metrics.pacing_rate.max(Some(UNPACED_RATE))
        } else {
            metrics.pacing_rate.min(Some(FIRST_RATE.max(2 * measured)))
        };
        metrics
    }

    fn on_packet_sent(&mut self, now: Instant, bytes: u16, packet: u64) {
        self.in_flight += u64::from(bytes);
        self.inner.on_packet_sent(now, bytes, packet);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, last: Option<u64>) {
        self.in_flight = in_flight;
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
        self.inner.window()
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), in_flight: self.in_flight })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

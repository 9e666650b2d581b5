//! Cubic, with a wide first window.

use std::sync::Arc;
use std::time::Instant;

use iroh::endpoint::{Controller, ControllerFactory};
use noq_proto::congestion::CubicConfig;

/// A third of what a home link holds in flight.
const INITIAL_WINDOW: u64 = 48_000;

/// Makes a controller for each path.
pub struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(INITIAL_WINDOW);
        Arc::new(config).build(now, mtu)
    }
}

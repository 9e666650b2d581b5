//! The parts of a gateway that its routes have in common. Each route keeps the rest to itself.

use std::sync::Arc;

use sectionstore_client::{Client, Source};

use crate::budget::Budget;
use crate::cache::Cache;
use crate::config::Config;
use crate::deny::DenyList;
use crate::metrics::Metrics;
use crate::monitor::Monitor;

#[derive(Clone)]
pub(crate) struct Shared {
    pub cache: Arc<Cache>,
    pub deny: Arc<DenyList>,
    pub budget: Arc<Budget>,
    pub monitor: Arc<Monitor>,
    pub metrics: Arc<Metrics>,
}

impl Shared {
    /// Chunks come from `source`, and the picture of the network from `client`.
    pub fn new(source: Arc<dyn Source>, client: Client, config: &Config) -> Self {
        let (budget, metrics) =
            (Arc::new(Budget::new(config.buffer_mib)), Arc::new(Metrics::new()));
        let cache = Arc::new(Cache::new(source, config.cache_mib, budget.clone(), metrics.clone()));
        let monitor = Arc::new(Monitor::new(client));
        Self { cache, deny: config.deny.clone(), budget, monitor, metrics }
    }
}

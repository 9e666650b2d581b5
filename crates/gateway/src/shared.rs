//! The parts of a gateway that its routes have in common. Each route keeps the rest to itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use sectionstore_client::{ChunkSource, Client, Reader};

use crate::admission::{Background, Gate};
use crate::budget::Budget;
use crate::cache::Cache;
use crate::config::Config;
use crate::content::{Replacements, SortedFolders};
use crate::deny::DenyList;
use crate::metrics::Metrics;
use crate::monitor::Monitor;
use crate::names::Names;
use crate::read_ahead::ReadAhead;
use crate::search::Search;

#[derive(Clone)]
pub(crate) struct Shared {
    pub cache: Arc<Cache>,
    /// None without a cache.
    pub read_ahead: Option<Arc<ReadAhead>>,
    pub sorted_folders: Arc<SortedFolders>,
    pub replacements: Arc<Replacements>,
    pub deny: Arc<DenyList>,
    pub names: Arc<Names>,
    pub search: Arc<Search>,
    pub budget: Arc<Budget>,
    pub gate: Arc<Gate>,
    pub monitor: Arc<Monitor>,
    pub metrics: Arc<Metrics>,
    /// Whether the network has lately answered.
    pub is_ready: Arc<AtomicBool>,
    pub title: Arc<str>,
}

impl Shared {
    /// Chunks come from `source`, and the picture of the network from `client`.
    pub fn new(source: Arc<dyn ChunkSource>, client: Client, config: &Config) -> Self {
        let (budget, metrics) =
            (Arc::new(Budget::new(config.buffer_mib)), Arc::new(Metrics::new()));
        let gate = Arc::new(Gate::new(source.clone(), budget.clone(), metrics.clone()));
        let cache = Arc::new(Cache::new(source, config, gate.clone(), metrics.clone()));
        let (deny, collection) = (config.deny.clone(), config.collection.clone());
        let reader = Reader::new(cache.clone());
        let names = Arc::new(Names::new(client.clone(), reader, collection));
        let read_ahead = (config.cache_mib > 0).then(|| {
            ReadAhead::new(
                cache.clone(),
                deny.clone(),
                (budget.clone(), gate.clone()),
                names.watch(),
            )
            .into()
        });
        let (network, uncached) =
            (client.network().id(), Reader::new(Arc::new(Background(gate.clone()))));
        let search =
            Search::new(uncached, network, names.clone(), (budget.clone(), gate.clone()), config)
                .into();
        let monitor = Arc::new(Monitor::new(client));
        let sorted_bytes = (config.cache_mib as u64).saturating_mul(1 << 20) / 4;
        Self {
            is_ready: Arc::default(),
            cache,
            read_ahead,
            sorted_folders: Arc::new(SortedFolders::new(sorted_bytes)),
            replacements: Arc::new(Replacements::new()),
            deny,
            names,
            search,
            budget,
            gate,
            monitor,
            metrics,
            title: config.title.as_str().into(),
        }
    }

    /// Keeps the collection's folders in the cache, and denied chunks off its disk.
    pub async fn tend_cache(&self) -> Infallible {
        let Some(read_ahead) = &self.read_ahead else { return std::future::pending().await };
        let purge = async {
            self.cache.until_scanned().await;
            self.deny.keep_purging(|chunk| self.cache.purge(chunk)).await
        };
        tokio::select! {
            never = read_ahead.walks.keep_collection() => never,
            never = purge => never,
        }
    }
}

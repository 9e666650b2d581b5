//! What `GET /metrics` reports. `docs/http.md` lists it.

use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use sectionstore_client::Stats;
use sectionstore_protocol::Release;

use crate::health::{NetworkHealth, SectionCondition};
use crate::panics;
use crate::waits::RecentWaits;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PREFIX: &str = "sectionstore";

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ResponseLabels {
    route: String,
    status: u16,
}

pub(crate) struct Metrics {
    requests: Family<ResponseLabels, Counter>,
    waits: Family<ResponseLabels, Histogram>,
    pub served_bytes: Counter,
    pub fetched_bytes: Counter,
    pub uploaded_bytes: Counter,
    pub cut_short: Counter,
    pub hits: Counter,
    pub misses: Counter,
    pub merges: Counter,
    pub cache_bytes: Gauge,
    pub disk_hits: Counter,
    pub disk_errors: Counter,
    pub disk_bytes: Gauge,
    pub read_ahead_bytes: Counter,
    pub read_ahead_used_bytes: Counter,
    pub homes_connected: Gauge,
    pub homes_unconnected: Gauge,
    pub deny_mistakes: Gauge,
    pub recent_reads: RecentWaits,
    reads: Histogram,
    registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix(PREFIX);
        let r = &mut registry;
        // From 1 ms to 33 s.
        let seconds = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        let (waits, reads) = (Family::<_, _>::new_with_constructor(seconds), seconds());
        r.register(
            "read_seconds",
            "Time until a file's last byte, or its first 4 MiB",
            reads.clone(),
        );
        r.register("headers_seconds", "Time until a response's headers", waits.clone());
        Self {
            waits,
            reads,
            recent_reads: RecentWaits::default(),
            requests: add(r, "requests", "Requests answered"),
            served_bytes: add(r, "served_bytes", "Bytes of files and listings sent"),
            fetched_bytes: add(r, "fetched_bytes", "Verified bytes read from the network"),
            uploaded_bytes: add(r, "uploaded_bytes", "Bytes of acknowledged uploads"),
            cut_short: add(r, "cut_short", "Responses that failed after their headers"),
            hits: add(r, "cache_hits", "Chunk reads answered from memory"),
            misses: add(r, "cache_misses", "Chunk reads sent to the network"),
            merges: add(r, "cache_merges", "Chunk reads that joined another reader's"),
            cache_bytes: add(r, "cache_bytes", "Bytes in the cache"),
            disk_hits: add(r, "disk_cache_hits", "Chunk reads answered from the disk"),
            disk_errors: add(r, "disk_cache_errors", "Failures of the cache on disk"),
            disk_bytes: add(r, "disk_cache_bytes", "Bytes in the cache on disk"),
            read_ahead_bytes: add(r, "read_ahead_bytes", "Bytes fetched before anyone asked"),
            read_ahead_used_bytes: add(r, "read_ahead_used_bytes", "Those that readers then took"),
            homes_connected: add(r, "homes_connected", "Homes with an open connection"),
            homes_unconnected: add(r, "homes_unconnected", "Homes that a read would have to dial"),
            deny_mistakes: add(
                r,
                "deny_list_mistakes",
                "1 while the deny list's file cannot be used",
            ),
            registry,
        }
    }

    pub fn observe_response(&self, route: &str, status: StatusCode, wait: Duration) {
        let answer = ResponseLabels { route: route.to_owned(), status: status.as_u16() };
        self.requests.get_or_create(&answer).inc();
        self.waits.get_or_create(&answer).observe(wait.as_secs_f64());
    }

    /// None is a read that has failed.
    pub fn observe_read(&self, wait: Option<Duration>) {
        wait.inspect(|wait| self.reads.observe(wait.as_secs_f64()));
        self.recent_reads.push(wait);
    }

    /// What has been counted here, and then the figures that others keep.
    pub fn encode(&self, health: &NetworkHealth, traffic: Stats, buffer_bytes: u64) -> String {
        let mut text = String::new();
        encode_registry(&mut text, &self.registry)
            .and_then(|()| encode(&mut text, &snapshot(health, traffic, buffer_bytes)))
            .expect("writing to a string cannot fail");
        text
    }
}

fn snapshot(health: &NetworkHealth, traffic: Stats, buffer_bytes: u64) -> Registry {
    let (mut registry, total) = (Registry::with_prefix(PREFIX), health.total);
    let sections: Family<[(&str, &str); 1], Gauge> =
        add(&mut registry, "sections", "Sections in the verified map, by their condition");
    for condition in SectionCondition::ALL {
        let count = health.count(condition) as i64;
        sections.get_or_create(&[("condition", condition.name())]).set(count);
    }
    describe_releases(&mut registry, health);
    let forks = health.map.forks().count() as u64;
    let (room, percent) =
        health.tightest().map(|(_, room, bytes)| (bytes, room.percent_full())).unzip();
    for (name, help, value) in [
        ("buffer_bytes", "Bytes reserved for responses under way", Some(buffer_bytes)),
        ("members", "Nodes in the verified map", total.members().known()),
        (
            "answering_members",
            "Members whose word the other figures rest on",
            Some(total.answered as u64),
        ),
        ("silent_members", "Members that did not answer when last asked", total.silent().known()),
        ("wanted_copies", "Copies that members say they have yet to fetch", total.wanted().known()),
        ("short_copies", "Those of them whose chunks have fewer than five", total.short().known()),
        ("forks", "Pairs of certified conflicting entries seen: alert above zero", Some(forks)),
        ("room_bytes", "New records that fit before some section refuses them", room),
        ("tightest_section_percent", "How full that section is", percent),
    ] {
        // A figure that is not known is left out, as a zero would say that all is well.
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
        }
    }
    for (name, help, value) in [
        ("messages", "Requests sent to nodes", traffic.messages),
        ("corrections", "Proofs received from nodes", traffic.corrections),
        ("hedges", "Late reads that were sent to another copy", traffic.hedges),
        ("panics", "Requests and records on which a library has panicked", panics::contained()),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}

fn describe_releases(registry: &mut Registry, health: &NetworkHealth) {
    let nodes: Family<[(&str, String); 2], Gauge> =
        add(registry, "releases", "Members that have answered, by what they say they run");
    for (Release { protocol, version: [major, minor, patch] }, count) in health.releases() {
        let version = format!("{major}.{minor}.{patch}");
        let labels = [("version", version), ("protocol", protocol.to_string())];
        nodes.get_or_create(&labels).set(count as i64);
    }
    let sections: Family<[(&str, String); 1], Gauge> =
        add(registry, "section_rules", "Sections, by the protocol of their rules");
    for (protocol, count) in health.rules() {
        sections.get_or_create(&[("protocol", protocol.to_string())]).set(count as i64);
    }
    let too_old = ConstGauge::new(i64::from(health.outdated.is_some()));
    registry.register("too_old", "Whether this gateway must be upgraded", too_old);
}

fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

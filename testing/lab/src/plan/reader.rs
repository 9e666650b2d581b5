//! A gateway's share: reads of records, and the usual [`RecordedLoad`] beside them.
//!
//! A record is [`PAGES`] pages or two scans in a row, so its link follows from its number. Only
//! full chunks make a file that way, so where chunks are longer than pages, each page is a record.
//! Reads arrive at random whether or not earlier ones are answered, and are timed from when they
//! were due. Most are of popular records, and the others of any. Planted records are read from
//! thousands of addresses, so that the gateway takes the readers for people.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use sectionstore_checker::content::{self, PAGE_BYTES, SCANS};
use sectionstore_checker::record::{
    Acknowledgment, Answer, Event, Millis, Read, Span, Written, now,
};
use sectionstore_client::Client;
use sectionstore_protocol::Address;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::script::Kind;
use super::times::Times;
use super::usage::{self, Look, Meter};
use super::{Phase, Plan, Share, last_fetch, until};
use crate::gateway::GatewayProcess;
use crate::load::names::Names;
use crate::load::recorded::{CLIENTS, RecordedLoad, TRIES};
use crate::observer::Observer;
use crate::process::number_after;
use crate::reads::{PEOPLE, address};
use crate::recorder::Recorder;

const PAGES: usize = 3;
/// The scans in a record, which is then as long as the mean one that readers open.
const SCANS_EACH: usize = 2;
/// The record of rank k is read in proportion to 1/k^SKEW.
const SKEW: f64 = 0.9;
/// Reads under way in a rush.
const RUSHERS: usize = 256;
/// Reads under way, beyond which more are misses.
const UNDER_WAY: usize = 8192;
/// The addresses of a crawl.
const CRAWLERS: u32 = 64;
/// The seeds of uploads, far above those of planted scans.
const UPLOADS: std::ops::Range<u64> = SCANS.start.midpoint(SCANS.end)..SCANS.end;
/// Links that are worked out at once, each with its record in memory.
const LINKS_AT_ONCE: usize = 16;
/// The folder of the map for a `stale` phase.
const OLD_MAP: &str = "old-map";

struct Reader<'a> {
    share: &'a Share<'a>,
    load: Arc<RecordedLoad>,
    rng: fastrand::Rng,
    /// How many there are so far.
    records: usize,
    /// Of the planted records. Working one out takes milliseconds, which no read should include.
    links: Vec<String>,
    under_way: Arc<Semaphore>,
    times: Times,
}

pub fn play(share: &Share) -> Result<()> {
    Handle::current().block_on(async {
        let (kit, mut phases) = (&share.kit, share.phases().zip(0..));
        sleep(until(phases.next().map_or(0, |((_, first), _)| first.end))).await;
        // Another machine starts the founder, and may be late.
        let mut tries = 1..TRIES;
        while let Err(error) = share.scan_network().await {
            tries.next().ok_or(error)?;
        }
        let connect = || Client::connect(&kit.ticket, None);
        let clients = try_join_all((0..CLIENTS).map(|_| connect())).await?;
        let observer = Observer::new(connect().await?, kit.ticket.clone(), share.recorder.clone());
        let mut rng = fastrand::Rng::with_seed(!share.plan.seed ^ share.number as u64);
        let (gateway, recorder) = (share.gateway("map")?, share.recorder.clone());
        let load = RecordedLoad::new(clients, gateway, kit.grant.clone(), recorder, rng.u64(..));
        let times = Times::create(&share.out)?;
        let meter =
            tokio::spawn(measure(load.clone(), share.recorder.clone(), times.clone(), share.start));
        let under_way = Arc::new(Semaphore::new(UNDER_WAY));
        let (mut reader, mut is_loaded) =
            (Reader { share, load, rng, records: 0, links: Vec::new(), under_way, times }, false);
        let mut histories = Vec::new();
        for ((phase, span), nth) in phases {
            if share.plan.has_homes() && matches!(phase.kind, Kind::Census | Kind::Finish) {
                let all = vec![Address([0; 32])..=Address([u8::MAX; 32])];
                histories.push(share.collect_history(observer.clone(), all, (phase, span), None));
            }
            let wants_load = !matches!(
                phase.kind,
                Kind::Idle | Kind::Plant | Kind::Survey | Kind::Rush | Kind::Cold | Kind::Finish
            );
            match (std::mem::replace(&mut is_loaded, wants_load), wants_load) {
                (false, true) => reader.load.start(share.plan.rate, observer.clone()),
                (true, false) => reader.load.stop(),
                _ => {}
            }
            match phase.kind {
                Kind::Cold | Kind::New => {
                    reader.load.replace_gateway(share.gateway(&format!("map-{nth}"))?)
                }
                Kind::Stale => reader.load.replace_gateway(share.gateway(OLD_MAP)?),
                _ => {}
            }
            match phase.kind {
                Kind::Fill => {
                    reader.records =
                        share.plan.pages(kit.network.params().copies()) / share.pages_each()
                }
                Kind::Plant => reader.note_scans(span).await?,
                Kind::Names if share.number + 1 == share.plan.gateways => {
                    reader.publish(&observer, span).await?
                }
                Kind::Survey => share.scan_network().await?,
                Kind::Cold => reader.rush(span).await?,
                Kind::Rush if share.number < phase.number => reader.rush(span).await?,
                Kind::Finish => reader.finish(&observer, span).await?,
                Kind::New => reader.arrivals(phase, reader.once_ready(span).await).await,
                Kind::Crawl => {
                    tokio::spawn(reader.crawl(phase.number, span));
                    reader.arrivals(phase, span).await;
                }
                _ if wants_load => reader.arrivals(phase, span).await,
                _ => {}
            }
            sleep(until(span.end)).await;
        }
        meter.abort();
        try_join_all(histories).await?.into_iter().collect()
    })
}

impl Share<'_> {
    async fn scan_network(&self) -> Result<()> {
        let client = Client::connect(&self.kit.ticket, Some(&self.out.join(OLD_MAP))).await?;
        client.scan_network().await?;
        client.close().await;
        Ok(())
    }

    fn pages_each(&self) -> usize {
        if self.kit.network.params().chunk_bytes() == PAGE_BYTES { PAGES } else { 1 }
    }

    fn gateway(&self, map: &str) -> Result<GatewayProcess> {
        GatewayProcess::with_cache(
            std::process::Command::new(&self.plan.paths.binary),
            &self.out,
            map,
            &self.kit.ticket,
            &self.kit.grant,
            self.plan.cache_mib,
        )
    }
}

impl Reader<'_> {
    /// The hosts plant them, and the first gateway tells the judge.
    async fn note_scans(&mut self, span: Span) -> Result<()> {
        let Share { plan, kit, number, recorder, .. } = self.share;
        let scans = plan.scans(kit.network.params().copies());
        self.records = scans / SCANS_EACH;
        for seed in SCANS.take(scans).filter(|_| *number == 0) {
            let outcome = Ok(Acknowledgment::Planted);
            recorder.add(Event::Write(Written { seed, span, due: false, outcome }));
        }
        let link = |record: usize| {
            let (gateway, scans) = (self.load.gateway(), scans_of(record));
            tokio::spawn(async move { gateway.link(&content::file(scans)).await })
        };
        let mut links = stream::iter(0..self.records).map(link).buffered(LINKS_AT_ONCE);
        while let Some(link) = links.next().await {
            self.links.push(link??);
        }
        Ok(())
    }

    async fn publish(&mut self, observer: &Observer, span: Span) -> Result<()> {
        let Share { plan, kit, recorder, .. } = self.share;
        let (load, observer) = (self.load.clone(), observer.clone());
        let names = Names::new(&plan.paths.binary, kit, load, observer, recorder.clone())?;
        names.clone().run(1, span.start + (span.end - span.start) / 3, self.rng.fork()).await;
        names.sweep(&mut self.rng).await;
        Ok(())
    }

    /// What is left of `span` when the gateway calls itself ready.
    async fn once_ready(&self, span: Span) -> Span {
        let gateway = self.load.gateway();
        while now() < span.end && !matches!(gateway.fetch("/readyz").await, Ok((200, ..))) {
            sleep(Duration::from_millis(20)).await;
        }
        eprintln!("waited {} ms for the new gateway", now().saturating_sub(span.start));
        Span { start: now(), ..span }
    }

    async fn arrivals(&mut self, phase: Phase, span: Span) {
        let rate = match phase.reads {
            Some((_, gateways)) if self.share.number >= gateways => return,
            Some((rate, _)) => rate.into(),
            None => self.share.plan.reads,
        };
        let mut due = span.start as f64;
        loop {
            due -= (1.0 - self.rng.f64()).ln() * 1000.0 / rate;
            if self.records == 0 || due >= span.end as f64 {
                return;
            }
            let Plan { crawled, popular, uploads, .. } = *self.share.plan;
            let popular = popular.map_or(self.records, |popular| popular.min(self.records));
            let (skew, records) =
                if self.rng.f64() < crawled { (0.0, self.records) } else { (SKEW, popular) };
            // The inverse of the distribution, as if ranks were continuous.
            let top = (records as f64 + 1.0).powf(1.0 - skew);
            let rank = (1.0 + self.rng.f64() * (top - 1.0)).powf(1.0 / (1.0 - skew)) as usize;
            let read = self.read(rank.clamp(1, records) - 1, due as Millis);
            sleep(until(due as Millis)).await;
            tokio::spawn(read);
            if uploads > 0.0 && !self.links.is_empty() && self.rng.f64() < uploads {
                self.upload(due as Millis);
            }
        }
    }

    fn upload(&mut self, due: Millis) {
        let (load, times, seed) = (self.load.clone(), self.times.clone(), self.rng.u64(UPLOADS));
        let permit = self.under_way.clone().try_acquire_owned();
        tokio::spawn(async move {
            let is_saved = permit.is_ok() && load.write(None, seed, false, false).await;
            times.request("upload", due, (!is_saved).then_some("not saved"));
        });
    }

    /// Asks for `rate` records a second, whatever the answers. The judge gets only the wrong ones,
    /// as its figures are of people's reads.
    fn crawl(&mut self, rate: usize, span: Span) -> impl Future<Output = ()> + use<> {
        let (gateway, links, mut rng) = (self.load.gateway(), self.links.clone(), self.rng.fork());
        let (times, recorder) = (self.times.clone(), self.share.recorder.clone());
        let under_way = Arc::new(Semaphore::new(UNDER_WAY));
        async move {
            let dues = (0..).map(|nth| span.start + nth * 1000 / rate as u64);
            for due in dues.take_while(|due| *due < span.end && !links.is_empty()) {
                sleep(until(due)).await;
                let Ok(permit) = under_way.clone().try_acquire_owned() else {
                    times.request("crawl", due, Some("not sent"));
                    continue;
                };
                let http = gateway.http.called_from(address(128, rng.u32(..CRAWLERS)).into());
                let record = rng.usize(..links.len());
                let (link, times, recorder) =
                    (links[record].clone(), times.clone(), recorder.clone());
                tokio::spawn(async move {
                    let answer = GatewayProcess::read_link(&http, &link, None).await;
                    let read = read_of(&Vec::from_iter(scans_of(record)), due, answer);
                    times.read("crawl", &read);
                    let is_honest = match read.answer {
                        Answer::Bytes { hash, length, cut } => {
                            let whole = content::file(read.seeds());
                            let part = if cut { whole.get(..length) } else { Some(&*whole) };
                            part.is_some_and(|part| content::hash(part) == hash)
                        }
                        Answer::Error(_) => true,
                        Answer::NotFound | Answer::TakenDown => false,
                    };
                    if !is_honest {
                        recorder.add(Event::Read(read));
                    }
                    drop(permit);
                });
            }
        }
    }

    async fn rush(&mut self, span: Span) -> Result<()> {
        let turns = Arc::new(Semaphore::new(RUSHERS));
        while let Ok(turn) =
            tokio::time::timeout(until(span.end), turns.clone().acquire_owned()).await
            && now() < span.end
            && self.records > 0
        {
            let (turn, record) = (turn?, self.rng.usize(..self.records));
            let read = self.read(record, now());
            tokio::spawn(async move {
                read.await;
                drop(turn);
            });
        }
        Ok(())
    }

    async fn finish(&self, observer: &Observer, span: Span) -> Result<()> {
        self.load.drain().await;
        // A write that has ended since the history was fetched may name a later entry.
        let late = |event: &Event| match event {
            Event::Write(Written {
                seed,
                span: took,
                outcome: Ok(Acknowledgment::Proof(_)),
                ..
            }) => (took.end >= last_fetch(span)).then(|| content::address(*seed)),
            _ => None,
        };
        for chunk in self.share.recorder.look(|all| Vec::from_iter(all.iter().filter_map(late))) {
            observer.collect(chunk..=chunk).await;
        }
        self.load.sweep(true).await;
        Ok(self.under_way.acquire_many(UNDER_WAY as u32).await.map(drop)?)
    }

    fn read(&self, record: usize, start: Millis) -> impl Future<Output = ()> + use<> {
        let plan: &Plan = self.share.plan;
        let each = self.share.pages_each();
        let pages = Vec::from_iter((0..each).map(|nth| plan.page(record * each + nth)));
        let (gateway, recorder) = (self.load.gateway(), self.share.recorder.clone());
        let permit = self.under_way.clone().try_acquire_owned();
        let (link, times) = (self.links.get(record).cloned(), self.times.clone());
        let scans = link.is_some().then(|| scans_of(record));
        async move {
            let seeds: Vec<_> = scans
                .map_or_else(|| pages.into_iter().map(|page| page()).collect(), Vec::from_iter);
            let answer = match (&permit, link) {
                (Ok(_), Some(link)) => {
                    let person =
                        gateway.http.called_from(address(1, fastrand::u32(..PEOPLE)).into());
                    GatewayProcess::read_link(&person, &link, None).await
                }
                (Ok(_), None) => gateway.read(&content::file(seeds.iter().copied()), None).await,
                (Err(_), _) => Ok(Answer::Error("too many reads under way".into())),
            };
            let read = read_of(&seeds, start, answer);
            times.read("read", &read);
            recorder.add(Event::Read(read));
        }
    }
}

fn read_of(seeds: &[u64], start: Millis, answer: Result<Answer>) -> Read {
    Read {
        seed: seeds[0],
        rest: seeds[1..].into(),
        range: None,
        by_gateway: true,
        span: Span::since(start),
        due: false,
        answer: answer.unwrap_or_else(|error| Answer::Error(format!("{error:#}"))),
    }
}

fn scans_of(record: usize) -> impl Iterator<Item = u64> {
    SCANS.skip(record * SCANS_EACH).take(SCANS_EACH)
}

async fn measure(load: Arc<RecordedLoad>, recorder: Recorder, times: Times, start: Millis) {
    let mut meter = Meter::default();
    loop {
        let wait = usage::EVERY_MS - now().saturating_sub(start) % usage::EVERY_MS;
        sleep(Duration::from_millis(wait)).await;
        let gateway = load.gateway();
        let metrics = match gateway.metrics().await {
            Ok(metrics) => metrics,
            Err(error) => {
                eprintln!("the gateway gives no metrics: {error:#}");
                continue;
            }
        };
        times.metrics(gateway.process.process(), &metrics);
        let mut look = Look::at("Gateway", gateway.process.process());
        let total = |name| number_after(&metrics, &format!("sectionstore_{name}_total "));
        let count = |name| (name, total(name).unwrap_or(0.0));
        look.counters.extend(["messages", "corrections", "hedges", "fetched_bytes"].map(count));
        look.counters.extend(["cache_hits", "disk_cache_hits", "cache_misses"].map(count));
        let line = meter.record(vec![look, Look::at_machine("Reader")], &recorder);
        eprintln!("{} s:{line}", now().saturating_sub(start) / 1000);
    }
}

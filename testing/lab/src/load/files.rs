//! A second load, of files that are made of full chunks.
//!
//! Files of several chunks are uploaded and read, whole and in part, through a gateway whose cache
//! holds only some of them. The library reads their chunks, and saves others.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_checker::content::{self, CHUNK_KIB, FIRST_FULL};
use sectionstore_checker::record::{
    Acknowledgment, Answer, Event, Millis, Read, Span, Written, now,
};
use tokio::task::JoinSet;
use tokio::time::interval;

use crate::gateway::GatewayProcess;
use crate::load::recorded::{RecordedLoad, TRIES, some_range};
use crate::lock;
use crate::recorder::Recorder;

/// Some two dozen files, so that reads both hit and miss.
pub const CACHE_MIB: u32 = 16;
const CHUNKS: Range<usize> = 2..5;
/// Half of the reads are of the latest files, so many of them.
const RECENT: usize = 8;
const SWEPT_AT_ONCE: usize = 8;

pub struct Files {
    gateway: GatewayProcess,
    load: Arc<RecordedLoad>,
    recorder: Recorder,
    /// The seeds of each file that has been saved.
    saved: Mutex<Vec<Vec<u64>>>,
}

impl Files {
    pub fn new(gateway: GatewayProcess, load: Arc<RecordedLoad>, recorder: Recorder) -> Arc<Self> {
        Arc::new(Self { gateway, load, recorder, saved: Mutex::default() })
    }

    /// Starts `rate` operations a second `until` then, and waits for them.
    pub async fn run(self: Arc<Self>, rate: u32, until: Millis, mut rng: fastrand::Rng) {
        let (mut ticks, mut under_way) = (interval(Duration::from_secs(1) / rate), JoinSet::new());
        while now() < until {
            under_way.spawn(self.clone().operate(rng.fork()));
            ticks.tick().await;
        }
        under_way.join_all().await;
    }

    /// Reads back every saved file.
    pub async fn sweep(&self) {
        let files = lock(&self.saved).clone();
        let read = async |seeds: Vec<u64>| {
            for tries in 1..=TRIES {
                if self.read(&seeds, None, tries == TRIES).await {
                    break;
                }
            }
        };
        stream::iter(files).for_each_concurrent(SWEPT_AT_ONCE, read).await;
    }

    async fn operate(self: Arc<Self>, mut rng: fastrand::Rng) {
        let file = {
            let saved = lock(&self.saved);
            let first = if rng.bool() { saved.len().saturating_sub(RECENT) } else { 0 };
            rng.choice(&saved[first..]).cloned()
        };
        match (rng.u8(..10), file) {
            (0, _) | (_, None) => {
                let seeds = (0..rng.usize(CHUNKS)).map(|_| rng.u64(FIRST_FULL..));
                self.upload(seeds.collect()).await;
            }
            (1, _) => self.load.operate_on_full(&mut rng, None).await,
            (2..5, Some(seeds)) => {
                let seed = rng.choice(seeds);
                self.load.operate_on_full(&mut rng, seed).await;
            }
            (_, Some(seeds)) => {
                let range = some_range(&mut rng, seeds.len() * (CHUNK_KIB << 10));
                self.read(&seeds, range, false).await;
            }
        }
    }

    /// A link says that each of the file's chunks is saved.
    async fn upload(&self, seeds: Vec<u64>) {
        let start = now();
        let result = self.gateway.write(content::file(seeds.iter().copied())).await;
        let outcome = result.map(|()| Acknowledgment::Link).map_err(|error| format!("{error:#}"));
        let span = Span::since(start);
        for &seed in &seeds {
            let outcome = outcome.clone();
            self.recorder.add(Event::Write(Written { seed, span, due: false, outcome }));
        }
        lock(&self.saved).extend(outcome.is_ok().then_some(seeds));
    }

    /// Says whether the whole answer came. When one is `due`, a part of it is an error.
    async fn read(&self, seeds: &[u64], range: Option<Range<u32>>, due: bool) -> bool {
        let (bytes, start) = (content::file(seeds.iter().copied()), now());
        let answer = self.gateway.read(&bytes, range.clone()).await;
        let answer = answer.unwrap_or_else(|error| Answer::Error(format!("{error:#}")));
        let is_cut = matches!(answer, Answer::Bytes { cut: true, .. });
        let is_whole = !is_cut && !matches!(answer, Answer::Error(_));
        let cut_short = (is_cut && due).then(|| Answer::Error("cut short".into()));
        let (seed, span) = (seeds[0], Span::since(start));
        for answer in [answer].into_iter().chain(cut_short) {
            let (rest, range) = (seeds[1..].to_vec(), range.clone());
            let read = Read { seed, rest, range, by_gateway: true, span, due, answer };
            self.recorder.add(Event::Read(read));
        }
        is_whole
    }
}

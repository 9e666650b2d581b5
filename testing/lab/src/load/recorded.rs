//! Writes and reads at a steady rate, whatever is answered, each of them recorded.
//!
//! They go through the gateway and through clients of three kinds: busy ones, whose maps are
//! fresh; sleepers, which wake now and then with a stale map; and new ones, which know only the
//! genesis. A read is of the latest saved chunks, of any that was ever tried, or of none.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use sectionstore_checker::content;
use sectionstore_checker::content::{CHUNK_KIB, FIRST_FULL};
use sectionstore_checker::record::{
    Acknowledgment, Answer, Event, Proof, Read, Span, Written, now,
};
use sectionstore_client::{ChunkSource, Client, Error};
use sectionstore_protocol::Grant;
use sectionstore_protocol::chunk::Chunk;
use tokio::sync::Semaphore;
use tokio::time::{interval, sleep};

use crate::gateway::GatewayProcess;
use crate::lock;
use crate::observer::Observer;
use crate::recorder::Recorder;

/// The first half are busy, and the others are sleepers.
pub const CLIENTS: usize = 6;
/// Operations that are due beyond this many are not started.
const UNDER_WAY: u32 = 2048;
/// One sleeper and one new client wake this often, for [`BURST`] operations.
const NAP: Duration = Duration::from_secs(10);
const BURST: usize = 16;
/// Tries at what must succeed once the faults have stopped.
pub const TRIES: usize = 3;
/// Writes that show that all of a dozen sections take them again.
const PROBES: usize = 64;

pub struct RecordedLoad {
    clients: Vec<Client>,
    gateway: Mutex<Arc<GatewayProcess>>,
    grant: Grant,
    recorder: Recorder,
    chunks: Mutex<Chunks>,
    running: AtomicBool,
    under_way: Semaphore,
    /// The seed for which an order of the steward is under way. No read of it is due meanwhile.
    pub undecided: Mutex<Option<u64>>,
}

struct Chunks {
    rng: fastrand::Rng,
    tried: Vec<u64>,
    saved: Vec<u64>,
    /// How many of the saved have been read back after a storm.
    swept: usize,
}

impl RecordedLoad {
    pub fn new(
        clients: Vec<Client>,
        gateway: GatewayProcess,
        grant: Grant,
        recorder: Recorder,
        seed: u64,
    ) -> Arc<Self> {
        let rng = fastrand::Rng::with_seed(seed);
        let chunks = Mutex::new(Chunks { rng, tried: Vec::new(), saved: Vec::new(), swept: 0 });
        let (running, under_way) = (AtomicBool::new(false), Semaphore::new(UNDER_WAY as usize));
        let (gateway, undecided) = (Mutex::new(gateway.into()), Mutex::default());
        Arc::new(Self { clients, gateway, grant, recorder, chunks, running, under_way, undecided })
    }

    /// A busy client.
    pub fn client(&self) -> &Client {
        &self.clients[0]
    }

    pub fn gateway(&self) -> Arc<GatewayProcess> {
        lock(&self.gateway).clone()
    }

    /// The old one ends when its last request does.
    pub fn replace_gateway(&self, gateway: GatewayProcess) {
        *lock(&self.gateway) = gateway.into();
    }

    /// A seed whose chunk is not too long for the network.
    pub fn new_seed(&self, rng: &mut fastrand::Rng) -> u64 {
        let longest = self.clients[0].chunk_bytes();
        let mut seeds = std::iter::repeat_with(|| rng.u64(..));
        seeds.find(|seed| content::bytes(*seed).len() <= longest).expect("most are short")
    }

    /// Starts `rate` operations a second, until [`Self::stop`].
    pub fn start(self: &Arc<Self>, rate: u32, observer: Observer) {
        self.running.store(true, Ordering::Relaxed);
        let load = self.clone();
        tokio::spawn(async move {
            let mut ticks = interval(Duration::from_secs(1) / rate);
            let nap = rate as usize * NAP.as_secs() as usize;
            for tick in (0..).take_while(|_| load.running.load(Ordering::Relaxed)) {
                let (load, observer) = (load.clone(), observer.clone());
                tokio::spawn(async move {
                    let Ok(_permit) = load.under_way.try_acquire() else { return };
                    if tick % nap == 0 {
                        load.wake(tick / nap, &observer).await;
                    } else {
                        load.operate(load.clients[..CLIENTS / 2].get(tick % (CLIENTS / 2 + 1)))
                            .await;
                    }
                });
                ticks.tick().await;
            }
        });
    }

    pub fn stop(&self) {
        self.running.store(false, Ordering::Relaxed);
    }

    /// Waits for the operations under way, each of which ends by itself.
    pub async fn drain(&self) {
        while self.under_way.available_permits() < UNDER_WAY as usize {
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Reads back the chunks saved since the last sweep, or `all`.
    pub async fn sweep(&self, all: bool) {
        let seeds = {
            let chunks = &mut *lock(&self.chunks);
            let swept = std::mem::replace(&mut chunks.swept, chunks.saved.len());
            chunks.saved[if all { 0 } else { swept }..].to_vec()
        };
        let read = async |seed| {
            for tries in 1..=TRIES {
                if self.read(Some(&self.clients[0]), seed, None, tries == TRIES).await {
                    break;
                }
            }
        };
        stream::iter(seeds).for_each_concurrent(PROBES, read).await;
    }

    /// Saves new chunks all over the address space.
    pub async fn probe(&self) {
        join_all((0..PROBES).map(async |_| {
            let seed = self.new_seed(&mut lock(&self.chunks).rng);
            for tries in 1..=TRIES {
                if self.write(Some(&self.clients[0]), seed, false, tries == TRIES).await {
                    break;
                }
            }
        }))
        .await;
    }

    async fn wake(&self, turn: usize, observer: &Observer) {
        let new = match Client::connect(&observer.ticket(), None).await {
            Ok(new) => new,
            Err(error) => {
                let (who, how) = ("a new client".into(), error.to_string());
                return self.recorder.add(Event::Crashed { who, at: now(), how });
            }
        };
        let woken = [&self.clients[CLIENTS / 2 + turn % (CLIENTS / 2)], &new];
        join_all((0..2 * BURST).map(|i| self.operate(Some(woken[i % 2])))).await;
        new.close().await;
    }

    /// One operation, through the gateway if there is no client.
    async fn operate(&self, client: Option<&Client>) {
        let (mut rng, recent, tried) = {
            let Chunks { rng, tried, saved, .. } = &mut *lock(&self.chunks);
            let recent = rng.choice(&saved[saved.len().saturating_sub(20)..]).copied();
            (rng.fork(), recent, rng.choice(tried.iter()).copied())
        };
        let new = self.new_seed(&mut rng);
        let (seed, is_write) = match rng.u8(..20) {
            0..5 => (new, true),
            5 => (tried.unwrap_or(new), true),
            6..8 => (new, false),
            8..12 => (recent.unwrap_or(new), false),
            _ => (tried.unwrap_or(new), false),
        };
        if is_write {
            self.write(client, seed, seed != new, false).await;
            return;
        }
        let range = some_range(&mut rng, content::bytes(seed).len());
        self.read(client, seed, range, false).await;
    }

    /// Saves a full chunk through a busy client, or reads the one of the seed `saved`.
    pub async fn operate_on_full(&self, rng: &mut fastrand::Rng, saved: Option<u64>) {
        let client = rng.choice(&self.clients[..CLIENTS / 2]);
        match saved {
            Some(seed) => self.read(client, seed, some_range(rng, CHUNK_KIB << 10), false).await,
            None => self.write(client, rng.u64(FIRST_FULL..), false, false).await,
        };
    }

    /// Says whether the chunk was saved.
    pub async fn write(
        &self,
        client: Option<&Client>,
        seed: u64,
        ask_first: bool,
        due: bool,
    ) -> bool {
        lock(&self.chunks).tried.push(seed);
        let start = now();
        let outcome = match client {
            Some(client) => prove(client, &self.grant, seed, ask_first).await,
            None => self.gateway().write(content::bytes(seed)).await.map(|()| Acknowledgment::Link),
        };
        let (span, saved) = (Span::since(start), outcome.is_ok());
        let outcome = outcome.map_err(|error| format!("{error:#}"));
        self.recorder.add(Event::Write(Written { seed, span, due, outcome }));
        lock(&self.chunks).saved.extend(saved.then_some(seed));
        saved
    }

    /// Says whether there was an answer.
    pub async fn read(
        &self,
        client: Option<&Client>,
        seed: u64,
        range: Option<Range<u32>>,
        due: bool,
    ) -> bool {
        let due = due && *lock(&self.undecided) != Some(seed);
        let (bytes, start) = (content::bytes(seed), now());
        let len = range.as_ref().map_or(bytes.len(), Range::len) as u32;
        let answer = match client {
            Some(client) => match client.read(content::hash(&bytes), range.clone(), len).await {
                Ok(got) => {
                    Answer::Bytes { hash: content::hash(&got), length: got.len(), cut: false }
                }
                Err(Error::Unavailable(_)) => Answer::Error("unavailable".into()),
                Err(error) => Answer::Error(error.to_string()),
            },
            None => (self.gateway().read(&bytes, range.clone()).await)
                .unwrap_or_else(|error| Answer::Error(format!("{error:#}"))),
        };
        let (span, by_gateway) = (Span::since(start), client.is_none());
        let answered = !matches!(answer, Answer::Error(_));
        self.recorder.add(Event::Read(Read {
            seed,
            rest: Vec::new(),
            range,
            by_gateway,
            span,
            due,
            answer,
        }));
        answered
    }
}

/// A part of `length` bytes, one time in four.
pub fn some_range(rng: &mut fastrand::Rng, length: usize) -> Option<Range<u32>> {
    let start = rng.u32(..length as u32);
    (rng.u8(..4) == 0).then(|| start..rng.u32(start + 1..=length as u32))
}

/// Saves the chunk of `seed` through the library.
pub async fn prove(
    client: &Client,
    grant: &Grant,
    seed: u64,
    ask_first: bool,
) -> Result<Acknowledgment> {
    let (bytes, address) = (content::bytes(seed), content::address(seed));
    let chunk = Chunk { stamp: grant.stamp(client.network(), address), bytes };
    let proof = client.write(address, chunk, ask_first).await?;
    Ok(Acknowledgment::Proof(Box::new(Proof {
        receipt: proof.receipt,
        holders: proof.holders,
        head: (proof.confirmed.section.head(), proof.confirmed.section.prefix()),
        covers: proof.confirmed.covers.clone(),
        elders: proof.confirmed.signatures.clone(),
    })))
}

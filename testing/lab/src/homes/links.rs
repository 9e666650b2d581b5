//! The model of home links, and the threads that move packets through it.
//!
//! A home's packets queue for its uplink and for its downlink, and are dropped if a queue is full.
//! Every packet is delayed, and some are lost. Each thread is a *lane*: it reads, holds and writes
//! its own share of the packets, and shares only the homes' queues with the other lanes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle, available_parallelism};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use anyhow::Result;
use serde::Serialize;

use crate::load::percentile;
use crate::lock;

/// What a home router buffers.
const QUEUE: Duration = Duration::from_millis(100);
/// How often a watcher samples the queues, and is asked whether to go on.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A packet that we may have held up for longer than this spoils a measurement.
const LATE: Duration = Duration::from_millis(10);
/// Packets are moved this often, as waking for each would take most of a core. All lanes wake
/// together, so that how often a receiver is woken does not depend on their number.
const TICK: Duration = Duration::from_micros(200);
/// A lane reads no more packets than this before it delivers those that are due.
const BATCH: usize = 1024;
/// The uplinks of each ten mixed homes, in Mbit/s.
const MIXED_UP: [f64; 10] = [2.0, 5.0, 5.0, 10.0, 10.0, 20.0, 20.0, 20.0, 50.0, 100.0];

/// What lies between a node and the internet.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct HomeLink {
    /// A node's uplink, in Mbit/s
    #[arg(long, default_value_t = 20.0)]
    up: f64,
    /// The uplink of every fifth node [default: the same]
    #[arg(long)]
    fifth_up: Option<f64>,
    /// Mixed homes, in place of --up and --down: uplinks from 2 to 100 Mbit/s. A tenth are 50 ms
    /// further, a tenth 140 ms, and a tenth have 30 ms of jitter and 2% more loss
    #[arg(long, conflicts_with_all = ["up", "down", "fifth_up"])]
    mixed: bool,
    /// A node's downlink, in Mbit/s
    #[arg(long, default_value_t = 100.0)]
    down: f64,
    /// Between any two parties, in ms
    #[arg(long, default_value_t = 60)]
    round_trip: u64,
    /// The share of packets that are lost, each way
    #[arg(long, default_value_t = 0.005)]
    loss: f64,
}

impl HomeLink {
    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip)
    }
}

/// What the links have carried. Bytes are whole IP packets, and include those that were then lost.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Carried {
    pub(crate) bytes_to_clients: u64,
    pub(crate) bytes_between_nodes: u64,
    pub(crate) packets: u64,
    pub(crate) packets_dropped_by_full_queues: u64,
    /// With those that the emulator itself has lost. Unless these are few, the machine was too busy.
    pub(crate) packets_delivered_late: u64,
    /// What a household's own packets would have waited in its router, both ways together: the median
    /// and the 95th percentile, by the uplink's Mbit/s.
    pub(crate) queue_ms: BTreeMap<u32, [u128; 2]>,
}

impl Carried {
    /// Adds the counts of `more`, and takes its queues.
    pub(crate) fn add(&mut self, more: Self) {
        self.bytes_to_clients += more.bytes_to_clients;
        self.bytes_between_nodes += more.bytes_between_nodes;
        self.packets += more.packets;
        self.packets_dropped_by_full_queues += more.packets_dropped_by_full_queues;
        self.packets_delivered_late += more.packets_delivered_late;
        self.queue_ms = more.queue_ms;
    }
}

/// One direction of one node's link.
struct Wire {
    mbit: f64,
    /// What it adds to the delay, and the most that it adds at random.
    extra: (Duration, Duration),
    free: Instant,
    /// When the last packet was through. None overtakes another.
    last: Instant,
}

impl Wire {
    /// When a packet that comes at `now` is through, unless the queue is full.
    fn carry(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        (self.free <= now + QUEUE).then(|| {
            self.free =
                self.free.max(now) + Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbit);
            self.last =
                self.last.max(self.free + self.extra.0 + self.extra.1.mul_f64(fastrand::f64()));
            self.last
        })
    }
}

struct Home {
    up: Mutex<Wire>,
    down: Mutex<Wire>,
    extra_loss: f64,
}

/// The number of a packet's sender, and that of its receiver.
type Ends = fn(&[u8]) -> Option<[u16; 2]>;

/// The links of all parties.
pub(crate) struct Links {
    link: HomeLink,
    ends: Ends,
    /// The round trip between two parties that are both without a home link, and lose nothing.
    /// With none, they are as far apart as all others.
    between_servers: Option<Duration>,
    /// By each party's number.
    homes: Vec<OnceLock<Box<Home>>>,
    carried: Mutex<Carried>,
    /// Ticks count from here.
    epoch: Instant,
    is_over: AtomicBool,
}

impl Links {
    fn new(link: HomeLink, ends: Ends, between_servers: Option<Duration>) -> Self {
        let homes = (0..=u16::MAX).map(|_| OnceLock::new()).collect();
        let (carried, is_over) = Default::default();
        Self { link, ends, between_servers, homes, carried, epoch: Instant::now(), is_over }
    }

    /// Gives the party with this `number` the link of home `index`, unless it has one.
    pub fn add_home(&self, number: u16, index: usize) {
        let HomeLink { up, fifth_up, down, mixed, .. } = self.link;
        let up = fifth_up.filter(|_| index.is_multiple_of(5)).unwrap_or(up);
        let (mbits, (delay, jitter, extra_loss)) =
            if mixed { mixed_home(index) } else { ([up, down], Default::default()) };
        let wire = |mbit| Wire { mbit, extra: (delay, jitter), free: self.epoch, last: self.epoch };
        let [up, down] = mbits.map(wire).map(Mutex::new);
        self.homes[usize::from(number)].get_or_init(|| Box::new(Home { up, down, extra_loss }));
    }

    fn home(&self, number: u16) -> Option<&Home> {
        self.homes[usize::from(number)].get().map(Box::as_ref)
    }

    /// The parties that have a home link.
    pub fn numbers(&self) -> impl Iterator<Item = u16> {
        (0..=u16::MAX).filter(|number| self.home(*number).is_some())
    }

    /// What `work` gives, and what is carried meanwhile. `look` is called now and then, to add new homes.
    pub fn during<T: Send>(
        &self,
        mut look: impl FnMut(&Self) -> Result<()>,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<(T, Carried)> {
        thread::scope(|scope| {
            let work = scope.spawn(work);
            let carried = self.watch(|links| look(links).map(|()| !work.is_finished()));
            Ok((work.join().expect("the work does not panic")?, carried?))
        })
    }

    /// What is carried for as long as `goes_on` says so.
    pub fn watch(&self, mut goes_on: impl FnMut(&Self) -> Result<bool>) -> Result<Carried> {
        let (overflowed_before, mut queues) = (overflowed("self")?, BTreeMap::<u32, Vec<_>>::new());
        *lock(&self.carried) = Carried::default();
        while goes_on(self)? {
            for home in self.numbers().filter_map(|number| self.home(number)) {
                let (now, mbit) = (Instant::now(), lock(&home.up).mbit as u32);
                let waits = [&home.up, &home.down].map(|wire| lock(wire).free.duration_since(now));
                queues.entry(mbit).or_default().push(waits[0] + waits[1]);
            }
            thread::sleep(LOOK_EVERY);
        }
        let mut carried = self.take_carried(overflowed("self")? - overflowed_before);
        carried.queue_ms = queues.into_iter().map(|(mbit, waits)| (mbit, summary(waits))).collect();
        Ok(carried)
    }

    /// What has been carried since the last time, in which devices have dropped `overflowed` packets.
    pub(super) fn take_carried(&self, overflowed: u64) -> Carried {
        let mut carried = mem::take(&mut *lock(&self.carried));
        carried.packets += overflowed;
        carried.packets_delivered_late += overflowed;
        carried
    }
}

/// Links and their lanes, which run until this is dropped.
pub(crate) struct Emulator {
    pub links: Arc<Links>,
    lanes: Vec<JoinHandle<()>>,
}

impl Emulator {
    /// It has no lane yet.
    pub fn new(link: HomeLink, ends: Ends, between_servers: Option<Duration>) -> Self {
        Self { links: Arc::new(Links::new(link, ends, between_servers)), lanes: Vec::new() }
    }

    /// How many lanes suit this machine. A packet costs its two ends far more than it costs a lane.
    pub fn lanes_wanted() -> usize {
        available_parallelism().map_or(1, usize::from).div_ceil(4)
    }

    /// Adds a lane. `receive` must not block, and must give all packets from one party to another or none.
    pub fn add_lane(
        &mut self,
        mut receive: impl FnMut() -> Option<Vec<u8>> + Send + 'static,
        mut send: impl FnMut(&[u8]) -> io::Result<()> + Send + 'static,
    ) {
        self.add_turns(move |lane| {
            let is_drained = lane.take(Instant::now, &mut receive);
            lane.deliver(Instant::now, &mut send);
            is_drained
        });
    }

    /// Adds a lane that takes a `turn` in each tick, and more until one says that no packet waits.
    pub(super) fn add_turns(&mut self, mut turn: impl FnMut(&mut Lane) -> bool + Send + 'static) {
        let links = self.links.clone();
        self.lanes.push(thread::spawn(move || {
            go_first();
            let mut lane = Lane::new(&links);
            while !links.is_over.load(Relaxed) {
                let is_drained = turn(&mut lane);
                // A lane never waits for a watcher, who may have lost its core.
                if let Ok(mut carried) = links.carried.try_lock() {
                    carried.add(mem::take(&mut lane.carried));
                }
                if is_drained {
                    let into_tick = links.epoch.elapsed().as_nanos() % TICK.as_nanos();
                    thread::sleep(TICK - Duration::from_nanos(into_tick as u64));
                }
            }
        }));
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.links.is_over.store(true, Relaxed);
        self.lanes.drain(..).for_each(|lane| lane.join().expect("a lane does not panic"));
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Packet {
    pub due: Instant,
    /// Keeps those that are due together in order.
    pub number: u64,
    /// The home whose downlink it has yet to pass.
    pub downlink: Option<u16>,
    /// The longest that it can have waited for its lane to read it.
    pub waited: Duration,
    pub bytes: Vec<u8>,
}

pub(super) struct Lane<'a> {
    links: &'a Links,
    pub under_way: BinaryHeap<Reverse<Packet>>,
    numbered: u64,
    /// When it last found no packet waiting.
    drained: Instant,
    pub carried: Carried,
}

impl<'a> Lane<'a> {
    pub fn new(links: &'a Links) -> Self {
        let (under_way, numbered, carried) = Default::default();
        Self { links, under_way, numbered, drained: links.epoch, carried }
    }

    /// Takes the packets that wait, and says whether those were all.
    pub fn take(
        &mut self,
        clock: impl Fn() -> Instant,
        mut receive: impl FnMut() -> Option<Vec<u8>>,
    ) -> bool {
        for _ in 0..BATCH {
            let now = clock();
            let Some(bytes) = receive() else {
                self.drained = now;
                return true;
            };
            if let Some(ends @ [_, to]) = (self.links.ends)(&bytes)
                && let Some(due) = self.cross(now, ends, bytes.len())
            {
                self.hold(due, to, now - self.drained, bytes);
            }
        }
        false
    }

    /// Keeps a packet that is `due` at the downlink of the party `to`.
    pub fn hold(&mut self, due: Instant, to: u16, waited: Duration, bytes: Vec<u8>) {
        self.numbered += 1;
        let packet = Packet { due, number: self.numbered, downlink: Some(to), waited, bytes };
        self.under_way.push(Reverse(packet));
    }

    /// When a packet gets to its receiver's downlink, unless it is dropped or lost.
    fn cross(&mut self, mut at: Instant, ends: [u16; 2], bytes: usize) -> Option<Instant> {
        let (Links { link, between_servers, .. }, carried) = (self.links, &mut self.carried);
        let [from, to] = ends.map(|number| self.links.home(number));
        carried.packets += 1;
        if let (None, None, Some(trip)) = (from, to, between_servers) {
            return Some(at + *trip / 2);
        }
        if let Some(from) = from {
            let through = lock(&from.up).carry(at, bytes);
            carried.packets_dropped_by_full_queues += u64::from(through.is_none());
            at = through?;
            match to {
                Some(_) => carried.bytes_between_nodes += bytes as u64,
                None => carried.bytes_to_clients += bytes as u64,
            }
        }
        let extra_loss: f64 = [from, to].iter().flatten().map(|home| home.extra_loss).sum();
        (fastrand::f64() >= link.loss + extra_loss).then(|| at + link.round_trip() / 2)
    }

    /// Moves on the packets that are due.
    pub fn deliver(
        &mut self,
        clock: impl Fn() -> Instant,
        mut send: impl FnMut(&[u8]) -> io::Result<()>,
    ) {
        let now = clock();
        while self.under_way.peek().is_some_and(|first| first.0.due <= now)
            && let Some(Reverse(mut packet)) = self.under_way.pop()
        {
            if let Some(home) = packet.downlink.take().and_then(|to| self.links.home(to)) {
                match lock(&home.down).carry(packet.due, packet.bytes.len()) {
                    Some(due) => self.under_way.push(Reverse(Packet { due, ..packet })),
                    None => self.carried.packets_dropped_by_full_queues += 1,
                }
            } else {
                let is_lost = send(&packet.bytes).is_err();
                let is_late = packet.waited + (clock() - packet.due) > LATE;
                self.carried.packets_delivered_late += u64::from(is_lost || is_late);
            }
        }
    }
}

/// The packets that the devices of a `process`'s namespace have dropped, as no lane read them in time.
pub(super) fn overflowed(process: &str) -> Result<u64> {
    let devices = fs::read_to_string(format!("/proc/{process}/net/dev"))?;
    let dropped =
        |line: &str| line.split_once(':')?.1.split_whitespace().nth(11)?.parse::<u64>().ok();
    Ok(devices.lines().filter_map(dropped).sum())
}

/// The median and the 95th percentile, in ms.
fn summary(mut waits: Vec<Duration>) -> [u128; 2] {
    waits.sort_unstable();
    [500, 950].map(|rank| percentile(&waits, waits.len(), rank).unwrap_or_default().as_millis())
}

/// The uplink and downlink of the mixed home with this number, and what it adds each way.
fn mixed_home(index: usize) -> ([f64; 2], (Duration, Duration, f64)) {
    let (up, millis) = (MIXED_UP[index % 10], Duration::from_millis);
    // Each ten homes give these to other uplinks.
    let extra = match (index + index / 10 * 3) % 10 {
        1 => (millis(25), millis(0), 0.0),
        4 => (millis(70), millis(0), 0.0),
        7 => (millis(0), millis(15), 0.02),
        _ => Default::default(),
    };
    ([up, (5.0 * up).clamp(20.0, 200.0)], extra)
}

/// Gives the calling thread a core before all others, so that packets are not late. Only root may.
/// Anyone else gets the same by running the nodes under `nice`.
pub(crate) fn go_first() {
    rustix::process::setpriority_process(None, -20).ok();
}

/// The processes that `start` starts get a core after all others.
pub(crate) fn go_last<T: Send>(start: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let lowered = || {
        rustix::process::setpriority_process(None, 19)?;
        start()
    };
    thread::scope(|scope| scope.spawn(lowered).join().expect("starting does not panic"))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Party 1 is a home that sends one packet of 1,250 bytes in a millisecond. Party 0 is a client.
    pub fn links() -> Links {
        let link = HomeLink {
            up: 10.0,
            fifth_up: None,
            mixed: false,
            down: 100.0,
            round_trip: 60,
            loss: 0.0,
        };
        let links = Links::new(link, |_| Some([1, 0]), None);
        links.add_home(1, 0);
        links
    }

    fn at(links: &Links, micros: u64) -> impl Fn() -> Instant + use<> {
        let time = links.epoch + Duration::from_micros(micros);
        move || time
    }

    fn take(lane: &mut Lane, micros: u64, count: usize) {
        let mut packets = vec![vec![0; 1250]; count];
        assert!(lane.take(at(lane.links, micros), || packets.pop()));
    }

    fn delivered(lane: &mut Lane, micros: u64) -> usize {
        let before = lane.under_way.len();
        lane.deliver(at(lane.links, micros), |_| Ok(()));
        before - lane.under_way.len()
    }

    #[test]
    fn two_lanes_share_a_homes_uplink_and_its_queue() {
        let links = links();
        let [mut first, mut second] = [Lane::new(&links), Lane::new(&links)];
        take(&mut first, 0, 60);
        take(&mut second, 500, 60);
        assert_eq!(second.carried.packets_dropped_by_full_queues, 19);
        assert_eq!([delivered(&mut first, 35_500), delivered(&mut second, 35_500)], [5, 0]);
        assert_eq!([delivered(&mut first, 95_500), delivered(&mut second, 95_500)], [55, 5]);
    }

    #[test]
    fn a_packet_is_late_by_its_waits_to_be_read_and_to_be_written_together() {
        for (read, written, late) in [(6, 0, 0), (0, 6, 0), (6, 6, 1), (11, 0, 1), (0, 11, 1)] {
            let links = links();
            let mut lane = Lane::new(&links);
            take(&mut lane, read * 1000, 1);
            assert_eq!(delivered(&mut lane, (read + 31 + written) * 1000 + 1), 1);
            assert_eq!(lane.carried.packets_delivered_late, late, "{read} and {written} ms");
        }
    }
}

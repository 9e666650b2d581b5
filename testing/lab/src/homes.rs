//! Puts each node of a local network behind a home link, on a kernel that has no `netem`.
//!
//! While a command runs, all UDP on loopback takes a detour through this process. A node's packets
//! queue for its uplink and for its downlink, and are dropped if a queue is full. Every packet is
//! delayed, and some are lost. Gateways and other clients have no limit, and HTTP is not touched.
//!
//! It changes the routes, so it runs only in a network namespace that has nothing but loopback.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::Network;
use crate::load::percentile;

/// What a home router buffers.
const QUEUE: Duration = Duration::from_millis(100);
/// How often to look for new nodes, and for the end of the command.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A packet that we deliver later than this spoils a measurement.
const LATE: Duration = Duration::from_millis(10);
/// Packets are moved this often. Waking for each would take most of a core.
const TICK: Duration = Duration::from_micros(100);
/// Threads that deliver packets. The kernel does the receiver's part of the work on them, and one alone
/// falls behind at 50 MB/s.
const WRITERS: usize = 4;
/// Packets that wait for this process. Beyond them the kernel holds some, and then drops.
const BACKLOG: usize = 65_536;
pub(crate) const MTU: u16 = 1500;
/// The uplinks of each ten mixed homes, in Mbit/s.
const MIXED_UP: [f64; 10] = [2.0, 5.0, 5.0, 10.0, 10.0, 20.0, 20.0, 20.0, 50.0, 100.0];
/// Sends local UDP to the device, for as long as that exists.
const DETOUR: &str = "set -e
    ip link set homes txqueuelen 10000 up
    ip address add 127.0.0.2/32 dev homes
    for s in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/homes/$s; done
    ip route add 127.0.0.1 dev homes table 9
    if ! ip rule | grep -q 'lookup 9'; then
        ip rule add pref 1 iif lo ipproto udp lookup 9
        ip rule add pref 2 lookup local
        ip rule del pref 0
    fi";

/// The links, and the command to run behind them.
#[derive(Clone, Debug, clap::Args)]
pub struct Homes {
    /// The folder in which `sectionstore dev` runs
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    link: HomeLink,
    /// What to run meanwhile
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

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

/// What the links have carried. Bytes are whole IP packets, and include those that were then lost.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Carried {
    bytes_to_clients: u64,
    bytes_between_nodes: u64,
    pub(crate) packets: u64,
    packets_dropped_by_full_queues: u64,
    /// Unless these are few, the machine was too busy.
    pub(crate) packets_delivered_late: u64,
    /// What a household's own packets would have waited in its router, both ways together: the median
    /// and the 95th percentile, by the uplink's Mbit/s.
    queue_ms: BTreeMap<u32, [u128; 2]>,
}

/// One direction of one node's link.
struct Wire {
    mbit: f64,
    /// What it adds to the delay, the most that it adds at random, and what it adds to the loss.
    extra: (Duration, Duration, f64),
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

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Next {
    Downlink,
    Delivery,
}

/// A packet, with when it is next due and a number that keeps those due together in order.
type UnderWay = (Instant, u64, Next, Vec<u8>);

/// The number of a packet's sender, and that of its receiver.
type Ends = fn(&[u8]) -> Option<[u16; 2]>;
/// A packet, and when it was sent.
pub(crate) type Sent = (Instant, Vec<u8>);

/// The links of all parties, and the packets on them.
pub(crate) struct Links {
    link: HomeLink,
    ends: Ends,
    /// The round trip between two parties that are both without a home link, and lose nothing.
    /// With none, they are as far apart as all others.
    pub between_servers: Option<Duration>,
    /// Each node's uplink and downlink, by its number.
    wires: HashMap<u16, [Wire; 2]>,
    under_way: BinaryHeap<Reverse<UnderWay>>,
    pub carried: Carried,
}

impl Homes {
    /// Runs the command to its end.
    pub fn run(&self, binary: &Path) -> Result<Carried> {
        let (detour, network) =
            (Detour::new(self.link)?, Network::attach(binary, self.dir.clone()));
        let mut child = Command::new(&self.command[0]).args(&self.command[1..]).spawn()?;
        // Not sooner, or the command would inherit it.
        go_first();
        detour.carry(|links| match child.try_wait()? {
            Some(status) if !status.success() => bail!("the command has failed"),
            Some(_) => Ok(false),
            None => links.find_nodes(&network).map(|()| true),
        })
    }
}

impl HomeLink {
    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip)
    }
}

/// The device through which all local UDP goes. Packets get through only while it carries them.
pub(crate) struct Detour {
    link: HomeLink,
    device: Arc<SyncDevice>,
    packets: Mutex<mpsc::Receiver<Sent>>,
}

impl Detour {
    pub fn new(link: HomeLink) -> Result<Self> {
        let devices = fs::read_to_string("/proc/net/dev")?.matches(':').count();
        ensure!(devices == 1, "run this under `unshare --net --map-root-user`, with the network");
        let device = Arc::new(DeviceBuilder::new().name("homes").mtu(MTU).build_sync()?);
        ensure!(Command::new("sh").args(["-c", DETOUR]).status()?.success(), "cannot set routes");
        let (sender, packets) = backlog();
        listen(device.clone(), sender);
        Ok(Self { link, device, packets: packets.into() })
    }

    /// Carries packets for as long as `goes_on` says so. That also tells the links of new homes.
    pub fn carry(&self, mut goes_on: impl FnMut(&mut Links) -> Result<bool>) -> Result<Carried> {
        let (mut links, packets) = (Links::new(self.link, ports), crate::lock(&self.packets));
        let (late, mut queues) = (Arc::new(AtomicU64::new(0)), BTreeMap::<u32, Vec<_>>::new());
        let writers = [(); WRITERS].map(|()| write(self.device.clone(), late.clone()));
        while goes_on(&mut links)? {
            for wires in links.wires.values() {
                let waits = wires.iter().map(|wire| wire.free.duration_since(Instant::now()));
                queues.entry(wires[0].mbit as u32).or_default().push(waits.sum());
            }
            let end = Instant::now() + LOOK_EVERY;
            while Instant::now() < end {
                packets.try_iter().take(BACKLOG).for_each(|(at, packet)| links.send(at, packet));
                let mut batches = [const { Vec::new() }; WRITERS];
                links.deliver(|due, packet| {
                    let to = ports(&packet).map_or(0, |[_, to]| usize::from(to));
                    batches[to % WRITERS].push((due, packet));
                    Ok(())
                })?;
                for (writer, batch) in writers.iter().zip(batches).filter(|it| !it.1.is_empty()) {
                    writer.send(batch).ok().context("cannot write to the device")?;
                }
                thread::sleep(TICK);
            }
        }
        let queue_ms = queues.into_iter().map(|(mbit, waits)| (mbit, summary(waits))).collect();
        Ok(Carried { queue_ms, packets_delivered_late: late.load(Relaxed), ..links.carried })
    }
}

impl Links {
    pub fn new(link: HomeLink, ends: Ends) -> Self {
        let (wires, under_way, carried) = Default::default();
        Self { link, ends, between_servers: None, wires, under_way, carried }
    }

    /// Gives the party with this `number` the link of home `index`, unless it has one.
    pub fn add_home(&mut self, number: u16, index: usize) {
        let HomeLink { up, fifth_up, down, mixed, .. } = self.link;
        let up = fifth_up.filter(|_| index.is_multiple_of(5)).unwrap_or(up);
        let (mbits, extra) =
            if mixed { mixed_home(index) } else { ([up, down], Default::default()) };
        let now = Instant::now();
        let wires = mbits.map(|mbit| Wire { mbit, extra, free: now, last: now });
        self.wires.entry(number).or_insert(wires);
    }

    fn find_nodes(&mut self, network: &Network) -> Result<()> {
        #[derive(Deserialize)]
        struct Status {
            sockets: Vec<SocketAddr>,
        }
        for node in network.dev()?.nodes {
            // A node that is only starting has no status yet.
            let Ok(status) = fs::read(node.dir.join("status.json")) else { continue };
            for socket in serde_json::from_slice::<Status>(&status)?.sockets {
                self.add_home(socket.port(), node.index);
            }
        }
        Ok(())
    }

    pub fn send(&mut self, mut at: Instant, packet: Vec<u8>) {
        let Some([from, to]) = (self.ends)(&packet) else { return };
        self.carried.packets += 1;
        let is_home = |number| self.wires.contains_key(&number);
        if let Some(trip) = self.between_servers.filter(|_| !is_home(from) && !is_home(to)) {
            let under_way = (at + trip / 2, self.carried.packets, Next::Delivery, packet);
            return self.under_way.push(Reverse(under_way));
        }
        if let Some([up, _]) = self.wires.get_mut(&from) {
            let Some(through) = up.carry(at, packet.len()) else {
                return self.carried.packets_dropped_by_full_queues += 1;
            };
            at = through;
            *if self.wires.contains_key(&to) {
                &mut self.carried.bytes_between_nodes
            } else {
                &mut self.carried.bytes_to_clients
            } += packet.len() as u64;
        }
        let extra_loss = |port| self.wires.get(&port).map_or(0.0, |[up, _]| up.extra.2);
        if fastrand::f64() >= self.link.loss + extra_loss(from) + extra_loss(to) {
            let at = at + Duration::from_millis(self.link.round_trip) / 2;
            self.under_way.push(Reverse((at, self.carried.packets, Next::Downlink, packet)));
        }
    }

    /// Moves on the packets that are due, and says when the next one is.
    pub fn deliver(
        &mut self,
        mut hand_over: impl FnMut(Instant, Vec<u8>) -> io::Result<()>,
    ) -> Result<Option<Instant>> {
        let now = Instant::now();
        while self.under_way.peek().is_some_and(|first| first.0.0 <= now)
            && let Some(Reverse((at, number, next, packet))) = self.under_way.pop()
        {
            let wires = (self.ends)(&packet).and_then(|[_, to]| self.wires.get_mut(&to));
            if let (Next::Downlink, Some([_, down])) = (next, wires) {
                match down.carry(at, packet.len()) {
                    Some(at) => self.under_way.push(Reverse((at, number, Next::Delivery, packet))),
                    None => self.carried.packets_dropped_by_full_queues += 1,
                }
            } else {
                self.carried.packets_delivered_late += u64::from(now - at > LATE);
                hand_over(at, packet)?;
            }
        }
        Ok(self.under_way.peek().map(|first| first.0.0))
    }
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

/// A queue for [`listen`].
pub(crate) fn backlog() -> (mpsc::SyncSender<Sent>, mpsc::Receiver<Sent>) {
    mpsc::sync_channel(BACKLOG)
}

/// Passes on the packets that are routed to `device`, in the background.
pub(crate) fn listen(device: Arc<SyncDevice>, sender: mpsc::SyncSender<Sent>) {
    thread::spawn(move || {
        go_first();
        let mut buffer = [0; MTU as usize];
        while let Ok(len) = device.recv(&mut buffer)
            && sender.send((Instant::now(), buffer[..len].to_vec())).is_ok()
        {}
    });
}

/// Writes packets to `device` in the background. Each comes with when it was due, and may count as `late`.
fn write(device: Arc<SyncDevice>, late: Arc<AtomicU64>) -> mpsc::SyncSender<Vec<Sent>> {
    let (sender, batches) = mpsc::sync_channel::<Vec<Sent>>(BACKLOG);
    thread::spawn(move || {
        go_first();
        batches.into_iter().flatten().try_for_each(|(due, packet)| {
            late.fetch_add(u64::from(due.elapsed() > LATE), Relaxed);
            device.send(&packet).map(drop)
        })
    });
    sender
}

/// The source and destination of an IPv4 packet without options.
fn ports(packet: &[u8]) -> Option<[u16; 2]> {
    let &[a, b, c, d] = packet.get(20..24).filter(|_| packet[0] == 0x45)? else { return None };
    Some([u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d])])
}

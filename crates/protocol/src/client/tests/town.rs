//! A client among many mixed homes, with what the simulator leaves out: handshakes, reports of progress,
//! replies that are sent one after the other, and cancellations that take time. Times are simulated, in ms.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::world::World;
use crate::chunk::{Slice, tree};
use crate::client::{OpId, OpOutcome};
use crate::contact::Contact;
use crate::io::{CallError, CallId, NetOp, Progress};
use crate::wire::{Request, Response};
use crate::{Address, Params, PublicKey, Time};

pub const MIB: u32 = 1 << 20;
const HOMES: u32 = 100;
const CHUNKS: usize = 100;
/// The uplinks of each ten homes, in Mbit/s, as in `lab homes --mixed`.
const UPLINKS: [u32; 10] = [2, 5, 5, 10, 10, 20, 20, 20, 50, 100];
/// When a lost packet of a handshake is sent again.
const REDIAL: u32 = 300;
const LINGER: u32 = 300_000;

#[derive(Default)]
pub struct Home {
    /// In bytes a ms.
    pub rate: u32,
    pub trip: u32,
    is_lossy: bool,
    pub is_dark: bool,
    /// It answers pings, but sends only so many hundredths of a read's reply, and then a byte in so many ms.
    pub withholds: Option<(u32, u32)>,
    pub reads: u32,
    pub pings: u32,
    /// From when until when there is a connection.
    connected: std::ops::Range<u32>,
    /// The last ms in which it sent, and how much more it could have.
    left: (u32, u32),
}

struct Call {
    to: PublicKey,
    response: Response,
    len: u32,
    asked: u32,
    left: Option<u32>,
    times_out: u32,
    cancelled: Option<u32>,
    sent: u32,
    /// When bytes will arrive, and how many.
    on_the_way: VecDeque<(u32, u32)>,
    arrived: u32,
    /// When the first bytes came, and the latest.
    times: Option<(u32, u32)>,
    next_report: u32,
}

pub struct Town {
    pub world: World,
    pub homes: BTreeMap<PublicKey, Home>,
    chunks: BTreeMap<Address, (Vec<u8>, Vec<u8>)>,
    calls: BTreeMap<CallId, Call>,
    pub rng: fastrand::Rng,
    now: u32,
    stalled_until: u32,
    /// The bytes that the client's own link or processor takes in a ms, if it has a limit.
    pub capacity: Option<u32>,
    queued_bytes: u32,
    /// The most that the client has taken its own delay to be.
    pub worst_delay: Duration,
    /// All that the homes have sent.
    pub sent_bytes: u64,
}

impl Town {
    pub fn new(seed: u64) -> Self {
        let (mut world, mut rng) =
            (World::with(Params::default(), 20), fastrand::Rng::with_seed(seed));
        for first in (20..HOMES).step_by(20) {
            world.section = world.cast.grow(&world.section, first..first + 20).1;
        }
        let mut keys = world.section.keys().into_iter().collect::<Vec<_>>();
        rng.shuffle(&mut keys);
        let home = |(index, key): (usize, PublicKey)| {
            let kind = (index + index / 10 * 3) % 10;
            let trip = [(1, 110), (4, 200), (7, 80)].iter().find(|it| it.0 == kind);
            // Headers and parity take a tenth of the link.
            let (rate, trip) = (UPLINKS[index % 10] * 112, trip.map_or(62, |it| it.1));
            (key, Home { rate, trip, is_lossy: kind == 7, ..Home::default() })
        };
        let homes = BTreeMap::from_iter(keys.into_iter().enumerate().map(home));
        let chunk = |_| {
            let bytes = rng.u64(..).to_le_bytes().repeat(MIB as usize / 8);
            (Address::of_chunk(&bytes), (tree(&bytes), bytes))
        };
        let (chunks, calls) = ((0..CHUNKS).map(chunk).collect(), BTreeMap::new());
        for key in homes.keys() {
            let network = &world.cast.network;
            let contact = Contact::new(network, world.cast.secret(key), Default::default(), 1);
            world.client.shared.resolver.book_mut().learn(network, contact);
        }
        world.client.locate(world.now, Address([0; 32]));
        let (now, stalled_until, capacity, queued_bytes, worst_delay, sent_bytes) =
            Default::default();
        let mut town = Self {
            world,
            homes,
            chunks,
            calls,
            rng,
            now,
            stalled_until,
            capacity,
            queued_bytes,
            worst_delay,
            sent_bytes,
        };
        town.wait(1000);
        town
    }

    /// The chunks whose live keepers can send at least so many Mbit/s together.
    pub fn chunks_with(&self, mbit: u32) -> Vec<Address> {
        let rate = |chunk: &Address| {
            let keepers = self.keepers(chunk).into_iter().map(|key| &self.homes[&key]);
            keepers.filter(|home| !home.is_dark).map(|home| home.rate).sum::<u32>()
        };
        self.chunks.keys().copied().filter(|chunk| rate(chunk) >= mbit * 112).collect()
    }

    pub fn keepers(&self, chunk: &Address) -> Vec<PublicKey> {
        let keepers = self.world.section.closest(chunk, self.world.cast.network.params().copies());
        keepers.into_iter().map(|(_, key)| key).collect()
    }

    /// The client's transport takes nothing in for so long, while its timers run and the homes send on.
    pub fn stall(&mut self, time: u32) {
        self.stalled_until = self.now + time;
    }

    pub fn wait(&mut self, time: u32) {
        (0..time).for_each(|_| _ = self.step());
    }

    /// Reads so many `records`, each two of `chunks`, with this mean `gap`. Gives their times.
    pub fn read(&mut self, chunks: &[Address], records: usize, gap: u32) -> Vec<u32> {
        let (mut times, mut reads) = (Vec::new(), BTreeMap::new());
        while times.len() < records || !reads.is_empty() {
            if times.len() < records && self.rng.u32(..gap) == 0 {
                for chunk in self.rng.choose_multiple(chunks.iter().copied(), 2) {
                    let op = self.world.client.read(self.world.now, chunk, None, MIB);
                    reads.insert(op, (times.len(), self.now, chunk));
                }
                times.push(0);
            }
            for (op, outcome) in self.step() {
                let (record, began, chunk) = reads.remove(&op).unwrap();
                let is_right =
                    matches!(outcome, OpOutcome::Read(Ok(it)) if it == self.chunks[&chunk].1);
                assert!(is_right, "a read has failed after {} ms", self.now - began);
                times[record] = self.now - began;
            }
        }
        times
    }

    fn step(&mut self) -> Vec<(OpId, OpOutcome)> {
        while let Some(op) = self.world.client.poll_net() {
            match op {
                NetOp::Call { id, to, call, timeout } => {
                    self.place(id, to.key, call.request, timeout)
                }
                NetOp::Cancel(id) => {
                    self.calls.entry(id).and_modify(|call| call.cancelled = Some(self.now));
                }
                NetOp::Reply { .. } | NetOp::Notify { .. } => unreachable!("it is no node"),
            }
        }
        self.now += 1;
        self.queued_bytes = self.queued_bytes.saturating_sub(self.capacity.unwrap_or(u32::MAX));
        self.world.now = Time(millis(self.now));
        let mut calls = std::mem::take(&mut self.calls);
        calls.retain(|id, call| self.advance(*id, call));
        self.calls = calls;
        self.worst_delay = self.worst_delay.max(self.world.client.delay());
        if self.world.now.reached(self.world.client.poll_timeout()) {
            self.world.client.handle_timeout(self.world.now);
        }
        std::iter::from_fn(|| self.world.client.poll_done()).collect()
    }

    fn place(&mut self, id: CallId, to: PublicKey, request: Request, timeout: Duration) {
        let home = self.homes.get_mut(&to).unwrap();
        home.reads += u32::from(matches!(request, Request::Read { .. }));
        home.pings += u32::from(request == Request::Ping);
        let response = match request {
            Request::Read { address, range }
                if self.chunks.contains_key(&address) && self.keepers(&address).contains(&to) =>
            {
                let (tree, bytes) = &self.chunks[&address];
                let cut = |range| Slice::cut(address, &bytes[..], MIB, tree, &range).unwrap();
                range
                    .map(cut)
                    .map_or_else(|| Response::Whole(bytes.clone().into()), Response::Slice)
            }
            Request::Read { .. } => Response::Absent,
            Request::Ping => Response::Pong { contacts: 0, filling: false },
            other => self.world.honest(to, other).unwrap().response,
        };
        let len = match &response {
            Response::Slice(Slice { encoded: bytes, .. }) | Response::Whole(bytes) => bytes.len(),
            _ => 50,
        };
        let call = Call {
            to,
            response,
            len: len as u32,
            asked: self.now,
            left: None,
            times_out: self.now + timeout.as_millis() as u32,
            cancelled: None,
            sent: 0,
            on_the_way: VecDeque::new(),
            arrived: 0,
            times: None,
            next_report: 0,
        };
        self.calls.insert(id, call);
    }

    /// Moves a call on by a ms, and says whether it goes on.
    fn advance(&mut self, id: CallId, call: &mut Call) -> bool {
        let Self { homes, world, rng, now, .. } = self;
        let (home, now) = (homes.get_mut(&call.to).unwrap(), *now);
        let one_way = home.trip / 2;
        if call.cancelled.is_some_and(|at| call.left.is_none() || now >= at + one_way) {
            return false;
        } else if now >= call.times_out {
            world.client.handle_reply(world.now, id, Err(CallError::TimedOut));
            return false;
        }
        if now >= home.connected.end && !home.is_dark {
            let is_lost = rng.u32(..100) < if home.is_lossy { 8 } else { 2 };
            home.connected = now + home.trip + u32::from(is_lost) * REDIAL..now + LINGER;
        }
        let leaves = call.left.is_none() && home.connected.contains(&now);
        if leaves {
            (call.left, home.connected.end) = (Some(now - 1), now + LINGER);
            call.next_report = now + home.trip + 20;
        }
        let Some(left) = call.left else { return true };
        if now > left + one_way && call.sent < call.len && !home.is_dark {
            let room = if home.left.0 == now { home.left.1 } else { home.rate };
            let is_read = matches!(call.response, Response::Slice(_) | Response::Whole(_));
            let most = home.withholds.filter(|_| is_read).map_or(call.len, |(part, gap)| {
                (call.len * part / 100).max(call.sent + u32::from(now % gap == 0)).min(call.len - 1)
            });
            let bytes = room.min(most - call.sent);
            (home.left, call.sent) = ((now, room - bytes), call.sent + bytes);
            self.sent_bytes += u64::from(bytes);
            // Parity makes up for most losses. The others cost a round trip.
            let is_lost =
                call.sent == call.len && rng.u32(..1000) < if home.is_lossy { 50 } else { 2 };
            self.queued_bytes += bytes;
            let queued = self.capacity.map_or(0, |rate| self.queued_bytes / rate);
            let at = now + one_way + queued + u32::from(is_lost) * home.trip;
            call.on_the_way.extend((bytes > 0).then_some((at, bytes)));
        }
        if now < self.stalled_until {
            return true;
        }
        while let Some((_, bytes)) = call.on_the_way.pop_front_if(|(at, _)| *at <= now) {
            call.arrived += bytes;
            call.times = Some((call.times.map_or(now - 1, |(first, _)| first), now));
        }
        let has_come = call.arrived == call.len;
        if call.cancelled.is_some() {
            return true;
        } else if has_come || now >= call.next_report || leaves && left > call.asked {
            call.next_report = call.next_report.max(now + ((now - call.asked) / 8).max(20));
            let (first, latest) = call.times.unwrap_or((now, now));
            let [dialling, age, spread, idle] =
                [left - call.asked, now - left, latest - first, now - latest].map(millis);
            let progress = Progress { dialling, age, bytes: call.arrived, spread, idle };
            world.client.handle_progress(world.now, id, progress);
        }
        if has_come {
            let reply = world.reply(call.response.clone()).unwrap();
            world.client.handle_reply(world.now, id, Ok(reply));
        }
        !has_come
    }
}

fn millis(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

//! Home links for a fleet, whose machines each have hundreds of nodes.
//!
//! Each machine runs its command in a network namespace whose only way out is this process. The
//! sender's machine plays a packet's uplink, loss and delay at once, and sends the packet ahead with
//! the time at which it is due. The receiver's machine holds it until then, and plays the downlink.
//! So the real network's jitter is hidden, and packets can cross it in bundles, which is far cheaper.

use std::cmp::Reverse;
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{mem, thread};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut};
use rustix::net::sockopt;
use serde_json::json;

use super::links::{Emulator, HomeLink, Lane, Packet, overflowed};
use super::{DETOUR, MTU, ports, queues};
use crate::namespace::Namespace;

/// A machine's homes have the ports from here on. All other parties are clients.
const FIRST_PORT: u16 = 10_000;
const HOMES_EACH: u16 = 384;
const CLIENT: u16 = u16::MAX;
const MOST_MACHINES: u8 = (CLIENT / HOMES_EACH) as u8;
/// Tickets name only the founder, who has the first port. This is a mixed home with the best link.
const FOUNDERS_HOME: usize = 9;
/// A bundle leaves when it is this long, or when its first packet has used a third of its delay.
const BUNDLE_BYTES: usize = 48 << 10;
/// Two machines' clocks run apart by less than one part in so many.
const DRIFT: i64 = 5000;
const SOCKET_BYTES: usize = 64 << 20;
const REPORT_EVERY: Duration = Duration::from_secs(10);

/// The machines, their links, and this one's command.
#[derive(Clone, Debug, clap::Args)]
pub struct Overlay {
    /// Each machine's real IP:PORT, with a free UDP port for each lane from there on
    #[arg(long, required = true, value_delimiter = ',')]
    machines: Vec<SocketAddr>,
    /// Which of them this is, from 0. The command has the address 10.200.NUMBER.1
    #[arg(long)]
    number: u8,
    /// Threads that move packets. It must be the same on all machines
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    lanes: u16,
    /// Until this Unix time, or up to ten seconds later, there is only the common delay and loss
    #[arg(long, default_value_t = 0)]
    homes_from: u64,
    #[command(flatten)]
    link: HomeLink,
    /// What to run meanwhile
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

impl Overlay {
    /// Runs the command to its end, and prints what was carried in every ten seconds.
    pub fn run(&self) -> Result<()> {
        let Self { number, ref machines, .. } = *self;
        ensure!(machines.len() <= MOST_MACHINES.into(), "there can be {MOST_MACHINES} machines");
        let own = *machines.get(usize::from(number)).context("no machine has that number")?;
        let (inside, device) = (Namespace::new()?, format!("homes{number}"));
        let mut emulator = Emulator::new(self.link, ends, None);
        for (queue, lane) in queues(&device, self.lanes.into())?.into_iter().zip(0..) {
            let of_lane = |first: &SocketAddr| SocketAddr::new(first.ip(), first.port() + lane);
            let socket = UdpSocket::bind(of_lane(&own))?;
            socket.set_nonblocking(true)?;
            sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BYTES)?;
            sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BYTES)?;
            let peers = machines.iter().map(|first| (of_lane(first), Peer::default())).collect();
            let (epoch, linger) = (Instant::now(), self.link.round_trip() / 6);
            let mut carrier = Carrier { number, socket, peers, epoch, linger };
            let mut buffer = vec![0; BUNDLE_BYTES + 2 * usize::from(MTU)];
            emulator.add_turns(move |lane| {
                let held = mem::take(&mut lane.under_way);
                let receive = || queue.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec());
                let is_drained = lane.take(Instant::now, receive);
                carrier.send(mem::replace(&mut lane.under_way, held).into_sorted_vec());
                carrier.receive(&mut buffer, lane);
                lane.deliver(Instant::now, |packet| queue.send(packet).map(drop));
                is_drained
            });
        }
        let id = inside.id().to_string();
        let moved = Command::new("ip").args(["link", "set", &device, "netns", &id]).status()?;
        ensure!(moved.success(), "cannot move a device");
        inside.set(&format!(
            "ip link set {device} name homes\n{DETOUR}
             ip address add 10.200.{number}.1/16 dev homes
             ip route add 10.200.0.0/16 dev homes src 10.200.{number}.1 table 9"
        ))?;
        let mut command = Command::new("nsenter");
        let mut child = command.args(["--net", "--target", &id]).args(&self.command).spawn()?;
        let mut dropped = 0;
        while child.try_wait()?.is_none() {
            if UNIX_EPOCH.elapsed()?.as_secs() >= self.homes_from {
                for home in 0..machines.len() as u16 * HOMES_EACH {
                    emulator.links.add_home(home, usize::from(home) + FOUNDERS_HOME);
                }
            }
            thread::sleep(REPORT_EVERY);
            let before = mem::replace(&mut dropped, overflowed(&id)?);
            let mut line = json!(emulator.links.take_carried(dropped - before));
            line["time"] = UNIX_EPOCH.elapsed()?.as_secs().into();
            println!("{line}");
        }
        ensure!(child.wait()?.success(), "the command has failed");
        Ok(())
    }
}

/// The numbers of a UDP packet's sender and receiver.
fn ends(packet: &[u8]) -> Option<[u16; 2]> {
    let [from, to] = ports(packet)?;
    let party = |ip: &[u8], port: u16| {
        let &[10, 200, machine @ ..MOST_MACHINES, 1] = ip else { return None };
        let home = port.checked_sub(FIRST_PORT).filter(|home| *home < HOMES_EACH);
        Some(home.map_or(CLIENT, |home| u16::from(machine) * HOMES_EACH + home))
    };
    // A home that is off does not answer that its port is closed.
    (packet[9] == 17).then_some([party(&packet[12..16], from)?, party(&packet[16..20], to)?])
}

/// One lane's way to the same lane of every machine.
struct Carrier {
    number: u8,
    socket: UdpSocket,
    peers: Vec<(SocketAddr, Peer)>,
    epoch: Instant,
    linger: Duration,
}

impl Carrier {
    /// Bundles `packets`, of which the last is due first, and sends the bundles that are ready.
    fn send(&mut self, packets: Vec<Reverse<Packet>>) {
        let Self { number, ref socket, epoch, linger, .. } = *self;
        // The receiver counts what does not arrive.
        let flush = |to, peer: &mut Peer| drop(socket.send_to(&peer.seal(number, epoch), to));
        for Reverse(packet) in packets.into_iter().rev() {
            let Some((to, peer)) = self.peers.get_mut(usize::from(packet.bytes[18])) else {
                continue;
            };
            peer.pack(&packet, epoch);
            if peer.bundle.len() >= BUNDLE_BYTES {
                flush(*to, peer);
            }
        }
        let now = Instant::now();
        for (to, peer) in &mut self.peers {
            if peer.since.is_some_and(|since| since + linger <= now) {
                flush(*to, peer);
            }
        }
    }

    fn receive(&mut self, buffer: &mut [u8], lane: &mut Lane) {
        while let Ok(len) = self.socket.recv(buffer) {
            if let Some((from, bundle)) = buffer[..len].split_first()
                && let Some((_, peer)) = self.peers.get_mut(usize::from(*from))
            {
                peer.unpack(bundle, self.epoch, Instant::now(), lane);
            }
        }
    }
}

/// What a lane knows of one machine. Times in a bundle are nanoseconds on its sender's clock.
#[derive(Default)]
struct Peer {
    bundle: Vec<u8>,
    /// When the bundle got its first packet.
    since: Option<Instant>,
    sent: u64,
    /// The packets that have come from there, or have been counted as lost.
    accounted: u64,
    /// What to add to its times, as its quickest recent bundle shows, and when the last one came.
    clock: Option<(i64, i64)>,
}

impl Peer {
    fn pack(&mut self, packet: &Packet, epoch: Instant) {
        self.since.get_or_insert_with(Instant::now);
        self.sent += 1;
        self.bundle.put_i64((packet.due - epoch).as_nanos() as i64);
        self.bundle.put_u64(packet.waited.as_nanos() as u64);
        self.bundle.put_u16(packet.bytes.len() as u16);
        self.bundle.put_slice(&packet.bytes);
    }

    fn seal(&mut self, from: u8, epoch: Instant) -> Vec<u8> {
        let mut sealed = vec![from];
        sealed.put_i64(epoch.elapsed().as_nanos() as i64);
        sealed.put_u64(self.sent);
        sealed.append(&mut self.bundle);
        self.since = None;
        sealed
    }

    fn unpack(
        &mut self,
        mut bundle: &[u8],
        epoch: Instant,
        now: Instant,
        lane: &mut Lane,
    ) -> Option<()> {
        let (sealed, sent) = (bundle.try_get_i64().ok()?, bundle.try_get_u64().ok()?);
        let now = (now - epoch).as_nanos() as i64;
        let drifted = self.clock.map_or(i64::MAX, |(offset, at)| offset + (now - at) / DRIFT);
        let offset = drifted.min(now - sealed);
        self.clock = Some((offset, now));
        while let Ok(due) = bundle.try_get_i64() {
            let due = epoch + Duration::from_nanos((due + offset).max(0) as u64);
            let waited = Duration::from_nanos(bundle.try_get_u64().ok()?);
            let len = bundle.try_get_u16().ok()?.into();
            let bytes = bundle.split_off(..len)?;
            lane.hold(due, ends(bytes)?[1], waited, bytes.to_vec());
            self.accounted += 1;
        }
        let lost = sent.saturating_sub(self.accounted);
        self.accounted += lost;
        lane.carried.packets_delivered_late += lost;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::homes::links::tests::links;

    #[test]
    fn the_last_machines_last_home_is_not_taken_for_a_client() {
        let to = |machine: u8, home: u16| {
            let mut bytes = vec![0x45, 0, 0, 0, 0, 0, 0, 0, 0, 17, 0, 0];
            bytes.extend([10, 200, 0, 1, 10, 200, machine, 1, 0x27, 0x10]);
            bytes.extend((FIRST_PORT + home).to_be_bytes());
            ends(&bytes).map(|[_, to]| to)
        };
        assert_eq!(to(169, 383), Some(170 * 384 - 1));
        assert_eq!([to(169, 384), to(170, 0)], [Some(CLIENT), None]);
    }

    #[test]
    fn a_slow_bundle_keeps_its_times_and_a_lost_one_counts_as_late() {
        let (links, millis) = (links(), Duration::from_millis);
        let (mut lane, mut sender, mut receiver) =
            (Lane::new(&links), Peer::default(), Peer::default());
        let mut bytes = vec![0x45, 0, 0, 0, 0, 0, 0, 0, 0, 17, 0, 0];
        bytes.extend([10, 200, 0, 1, 10, 200, 2, 1, 0x27, 0x10, 0x27, 0x13]);
        let epoch = Instant::now();
        let [quick, _lost, slow] = [0, 10, 20].map(|sealed| {
            let (due, bytes) = (epoch + millis(sealed + 30), bytes.clone());
            sender
                .pack(&Packet { due, number: 0, downlink: None, waited: millis(0), bytes }, epoch);
            let mut bundle = sender.seal(0, epoch).split_off(1);
            bundle[..8].copy_from_slice(&(sealed * 1_000_000).to_be_bytes());
            bundle
        });
        // The receiver's clock is 7 s ahead.
        receiver.unpack(&quick, epoch, epoch + millis(7000), &mut lane).unwrap();
        receiver.unpack(&slow, epoch, epoch + millis(7035), &mut lane).unwrap();
        assert_eq!(lane.carried.packets_delivered_late, 1);
        let held = lane.under_way.into_sorted_vec().into_iter().rev();
        let held = held.map(|Reverse(it)| ((it.due - epoch).as_millis(), it.downlink, it.bytes));
        let to = Some(2 * HOMES_EACH + 3);
        assert_eq!(Vec::from_iter(held), [(7030, to, bytes.clone()), (7050, to, bytes)]);
    }
}

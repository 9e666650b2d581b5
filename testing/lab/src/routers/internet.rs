//! Namespaces whose every packet, TCP too, passes through the home [`Links`] of this process.
//!
//! Party N has the address 11.N.0.1, on a device of its own that this process reads and writes.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::homes::{self, Carried, HomeLink, Links, MTU, Sent};
use crate::lock;
use crate::namespace::Namespace;
use crate::process::output;

/// Packets and their bytes, by sender and receiver. Those that were then lost count too.
pub type Flows = HashMap<[u16; 2], [u64; 2]>;

pub struct Internet {
    state: Arc<Mutex<State>>,
    sender: mpsc::SyncSender<Sent>,
}

struct State {
    links: Links,
    is_slow: bool,
    devices: HashMap<u16, Arc<SyncDevice>>,
    flows: Flows,
}

pub fn ip(party: u8) -> Ipv4Addr {
    Ipv4Addr::new(11, party, 0, 1)
}

impl Internet {
    /// Until [`Self::slow_down`], packets are passed on at once.
    pub fn new(link: HomeLink, between_servers: Duration) -> Self {
        let mut links = Links::new(link, parties);
        links.between_servers = Some(between_servers);
        let (devices, flows) = Default::default();
        let state = Arc::new(Mutex::new(State { links, is_slow: false, devices, flows }));
        let ((sender, packets), shared) = (homes::backlog(), state.clone());
        thread::spawn(move || {
            homes::go_first();
            let mut wait = Duration::MAX;
            loop {
                let sent = match packets.recv_timeout(wait) {
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                    sent => sent.ok(),
                };
                // The devices go with their namespaces, when the run is over.
                let Ok(due) = lock(&shared).step(sent) else { return };
                wait = due.map_or(Duration::MAX, |due| due - Instant::now());
            }
        });
        Self { state, sender }
    }

    /// Gives `namespace`, or else our own, the interface `wan` with the address of `party`.
    pub fn attach(&self, party: u8, namespace: Option<&Namespace>) -> Result<()> {
        let name = format!("party{party}");
        let device =
            Arc::new(DeviceBuilder::new().name(&name).mtu(MTU).enable(false).build_sync()?);
        let (ip, id) = (ip(party), namespace.map_or(std::process::id(), Namespace::id));
        let inside = format!("nsenter --net --target {id} ip");
        let script = format!(
            "ip link set {name} netns {id} name wan txqueuelen 10000
             {inside} addr add {ip}/8 dev wan; {inside} link set wan up; {inside} link set lo up
             {inside} route add default dev wan"
        );
        output(Command::new("sh").args(["-ec", &script]))?;
        homes::listen(device.clone(), self.sender.clone());
        lock(&self.state).devices.insert(party.into(), device);
        Ok(())
    }

    /// From now on packets take their time, and the `homes` are behind home links.
    pub fn slow_down(&self, homes: impl Iterator<Item = u8>) {
        let mut state = lock(&self.state);
        homes.enumerate().for_each(|(index, party)| state.links.add_home(party.into(), index));
        state.is_slow = true;
    }

    /// What has been sent since the last call.
    pub fn take_counts(&self) -> (Flows, Carried) {
        let mut state = lock(&self.state);
        (std::mem::take(&mut state.flows), state.links.carried.clone())
    }
}

impl State {
    /// Takes a packet, moves on those that are due, and says when the next one is.
    fn step(&mut self, sent: Option<Sent>) -> Result<Option<Instant>> {
        let hand_over = |packet: &[u8]| {
            let device = parties(packet).and_then(|[_, to]| self.devices.get(&to));
            device.map_or(Ok(()), |device| device.send(packet).map(drop))
        };
        if let Some((at, packet)) = sent
            && let Some(ends) = parties(&packet)
        {
            let [packets, bytes] = self.flows.entry(ends).or_default();
            (*packets, *bytes) = (*packets + 1, *bytes + packet.len() as u64);
            if self.is_slow {
                self.links.send(at, packet);
            } else {
                hand_over(&packet)?;
            }
        }
        self.links.deliver(|_, packet| hand_over(&packet))
    }
}

/// Who has sent an IPv4 packet to whom, if both are parties. Nothing else goes anywhere.
fn parties(packet: &[u8]) -> Option<[u16; 2]> {
    let &[11, from, 0, 1, 11, to, 0, 1] = packet.get(12..20)? else { return None };
    (packet[0] >> 4 == 4).then_some([from.into(), to.into()])
}

//! Namespaces whose every packet, TCP too, passes through the home [`Links`] of this process.
//!
//! Party N has the address 11.N.0.1, on a device of its own that this process reads and writes.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;
use std::{io, mem, thread};

use anyhow::Result;
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::homes::{self, Emulator, HomeLink, Links, MTU};
use crate::lock;
use crate::namespace::Namespace;
use crate::process::output;

/// Packets and their bytes, by sender and receiver. Those that were then lost count too.
pub type Flows = HashMap<[u16; 2], [u64; 2]>;

pub struct Internet {
    emulator: Emulator,
    lanes: Vec<mpsc::Sender<Vec<u8>>>,
    parties: Arc<[Party]>,
    is_slow: Arc<AtomicBool>,
}

#[derive(Default)]
struct Party {
    device: OnceLock<SyncDevice>,
    sent: Mutex<Flows>,
}

pub fn ip(party: u8) -> Ipv4Addr {
    Ipv4Addr::new(11, party, 0, 1)
}

impl Internet {
    /// Until [`Self::slow_down`], packets are passed on at once.
    pub fn new(link: HomeLink, between_servers: Duration) -> Self {
        let mut emulator = Emulator::new(link, ends, Some(between_servers));
        let parties: Arc<[Party]> = (0..=u8::MAX).map(|_| Party::default()).collect();
        let lanes = (0..Emulator::lanes_wanted()).map(|_| {
            let ((lane, packets), parties) = (mpsc::channel(), parties.clone());
            emulator.add_lane(move || packets.try_recv().ok(), move |it| hand_over(&parties, it));
            lane
        });
        Self { lanes: lanes.collect(), emulator, parties, is_slow: Arc::default() }
    }

    pub fn links(&self) -> &Links {
        &self.emulator.links
    }

    /// Gives `namespace`, or else our own, the interface `wan` with the address of `party`.
    pub fn attach(&self, party: u8, namespace: Option<&Namespace>) -> Result<()> {
        let name = format!("party{party}");
        let device = DeviceBuilder::new().name(&name).mtu(MTU).enable(false).build_sync()?;
        let (ip, id) = (ip(party), namespace.map_or(std::process::id(), Namespace::id));
        let inside = format!("nsenter --net --target {id} ip");
        let script = format!(
            "ip link set {name} netns {id} name wan txqueuelen 10000
             {inside} addr add {ip}/8 dev wan; {inside} link set wan up; {inside} link set lo up
             {inside} route add default dev wan"
        );
        output(Command::new("sh").args(["-ec", &script]))?;
        let lane = self.lanes[usize::from(party) % self.lanes.len()].clone();
        let (parties, is_slow) = (self.parties.clone(), self.is_slow.clone());
        // It ends with the device's namespace, or with the emulator.
        thread::spawn(move || -> Result<()> {
            homes::go_first();
            let (own, mut buffer) = (&parties[usize::from(party)], [0; MTU as usize]);
            let device = own.device.get_or_init(|| device);
            loop {
                let len = device.recv(&mut buffer)?;
                let Some(ends) = ends(&buffer[..len]) else { continue };
                let add = |[packets, bytes]: &mut [u64; 2]| {
                    (*packets, *bytes) = (*packets + 1, *bytes + len as u64)
                };
                add(lock(&own.sent).entry(ends).or_default());
                if is_slow.load(Relaxed) {
                    lane.send(buffer[..len].to_vec())?;
                } else {
                    hand_over(&parties, &buffer[..len])?;
                }
            }
        });
        Ok(())
    }

    /// From now on packets take their time, and the `homes` are behind home links.
    pub fn slow_down(&self, homes: impl Iterator<Item = u8>) {
        homes.enumerate().for_each(|(index, party)| self.links().add_home(party.into(), index));
        self.is_slow.store(true, Relaxed);
    }

    /// What has been sent since the last call.
    pub fn take_flows(&self) -> Flows {
        self.parties.iter().flat_map(|party| mem::take(&mut *lock(&party.sent))).collect()
    }
}

fn hand_over(parties: &[Party], packet: &[u8]) -> io::Result<()> {
    let device = ends(packet).and_then(|[_, to]| parties[usize::from(to)].device.get());
    device.map_or(Ok(()), |device| device.send(packet).map(drop))
}

/// Who has sent an IPv4 packet to whom, if both are parties. Nothing else goes anywhere.
fn ends(packet: &[u8]) -> Option<[u16; 2]> {
    let &[11, from, 0, 1, 11, to, 0, 1] = packet.get(12..20)? else { return None };
    (packet[0] >> 4 == 4).then_some([from.into(), to.into()])
}

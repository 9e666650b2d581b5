//! Faults of the network, by UDP port. They need a network namespace of the run's own.
//!
//! nftables drops packets. To delay one, it sends it to the same port of [`DETOUR`], where we hold
//! it and send it on from the sender's port of that address, which nftables then puts right.
//! In a [`Town`], a port stands for its whole machine, and nothing can be delayed.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::fmt::{Display, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use sectionstore_client::Client;
use sectionstore_protocol::Ticket;
use tokio::net::UdpSocket;

use crate::lock;
use crate::process::output;
use crate::town::Town;

const DETOUR: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// From a home link's round trip to a congested one's.
const DELAY_MS: std::ops::Range<u64> = 60..400;
/// One delayed packet in this many comes a second time, up to five seconds later.
const REPLAYED: u32 = 20;

pub type Ports = BTreeSet<u16>;

pub enum Rule {
    /// Nothing leaves these ports for others.
    Mute(Ports),
    /// Nothing reaches these ports from others.
    Deaf(Ports),
    /// This percentage is lost each way.
    Lossy(Ports, u8),
    Late(Ports),
}

pub struct Wire {
    town: Option<Arc<Town>>,
    /// The observer's ports, which no rule touches.
    spared: Ports,
    rules: BTreeMap<u64, Vec<Rule>>,
    script: PathBuf,
    detours: Detours,
}

impl Wire {
    pub fn new(spared: Ports, script: PathBuf, town: Option<Arc<Town>>) -> Self {
        Self { town, spared, rules: BTreeMap::new(), script, detours: Detours::default() }
    }

    /// Replaces the rules of one fault.
    pub fn set(&mut self, fault: u64, rules: Vec<Rule>) -> Result<()> {
        self.rules.insert(fault, rules);
        let (mut drops, mut delays) = (String::new(), String::new());
        let (from, to, list): (_, _, fn(&Ports) -> String) = if self.town.is_some() {
            ("ip saddr", "ip daddr", |ports| set(ports.iter().copied().map(Town::address)))
        } else {
            let spared = list(&self.spared);
            writeln!(drops, "ip saddr {DETOUR} ip saddr set 127.0.0.1 accept")?;
            writeln!(drops, "udp sport {spared} accept\nudp dport {spared} accept")?;
            ("udp sport", "udp dport", list)
        };
        for rule in self.rules.values().flatten() {
            match rule {
                Rule::Mute(ports) => writeln!(drops, "{from} {0} {to} != {0} drop", list(ports))?,
                Rule::Deaf(ports) => writeln!(drops, "{to} {0} {from} != {0} drop", list(ports))?,
                Rule::Lossy(ports, percent) => {
                    let lose = format!("{} numgen random mod 100 < {percent} drop", list(ports));
                    writeln!(drops, "{from} {lose}\n{to} {lose}")?;
                }
                Rule::Late(ports) => {
                    ports.iter().try_for_each(|port| self.detours.open(*port).map(drop))?;
                    writeln!(delays, "udp dport {} ip daddr set {DETOUR}", list(ports))?;
                }
            }
        }
        let chain = format!("type filter hook prerouting priority raw\n{drops}{delays}");
        let table = "table ip faults";
        let script =
            format!("{table}\ndelete {table}\n{table} {{\nchain incoming {{\n{chain}}}\n}}\n");
        fs::write(&self.script, script)?;
        match &self.town {
            Some(town) => town.internet.set(&format!("nft -f {:?}", self.script)),
            None => output(Command::new("nft").arg("-f").arg(&self.script)).map(drop),
        }
    }
}

fn list(ports: &Ports) -> String {
    set(ports.iter())
}

fn set(items: impl Iterator<Item = impl Display>) -> String {
    // A set may not be empty, and nothing has the port or the address 0.
    items.fold("{ 0".to_owned(), |set, item| format!("{set}, {item}")) + " }"
}

#[derive(Clone, Default)]
struct Detours(Arc<Mutex<BTreeMap<u16, Arc<UdpSocket>>>>);

impl Detours {
    fn open(&self, port: u16) -> io::Result<Arc<UdpSocket>> {
        match lock(&self.0).entry(port) {
            btree_map::Entry::Occupied(open) => Ok(open.get().clone()),
            btree_map::Entry::Vacant(place) => {
                let socket = std::net::UdpSocket::bind((DETOUR, port))?;
                socket.set_nonblocking(true)?;
                let socket = Arc::new(UdpSocket::from_std(socket)?);
                tokio::spawn(self.clone().delay(socket.clone(), port));
                Ok(place.insert(socket).clone())
            }
        }
    }

    async fn delay(self, socket: Arc<UdpSocket>, port: u16) {
        let mut buffer = vec![0; 1 << 16];
        let to = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
            let Ok(sender) = self.open(from.port()) else { continue };
            let replay = (fastrand::u32(..REPLAYED) == 0).then(|| fastrand::u64(..5000));
            for millis in [fastrand::u64(DELAY_MS)].into_iter().chain(replay) {
                let (sender, packet) = (sender.clone(), buffer[..length].to_vec());
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(millis)).await;
                    // A packet that cannot be sent is one more that is lost.
                    sender.send_to(&packet, to).await
                });
            }
        }
    }
}

/// A new client, and the ports that it has bound. No other may be started meanwhile.
pub async fn connect(ticket: &Ticket) -> Result<(Client, Ports)> {
    let before = own_ports()?;
    let client = Client::connect(ticket, None).await?;
    Ok((client, &own_ports()? - &before))
}

fn own_ports() -> Result<Ports> {
    let links = fs::read_dir("/proc/self/fd")?.filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
    let links: BTreeSet<_> = links.collect();
    let mut ports = Ports::new();
    for line in fs::read_to_string("/proc/self/net/udp")?.lines().skip(1) {
        let fields: Vec<_> = line.split_whitespace().collect();
        if links.contains(&PathBuf::from(format!("socket:[{}]", fields[9]))) {
            let (_, port) = fields[1].split_once(':').context("a socket has no port")?;
            ports.insert(u16::from_str_radix(port, 16)?);
        }
    }
    Ok(ports)
}

//! Puts each node of a local network behind a home link, on a kernel that has no `netem`.
//!
//! While a command runs, all UDP on loopback takes a detour through the `links` of this process.
//! Gateways and other clients have no limit, and HTTP is not touched.
//!
//! It changes the routes, so it runs only in a network namespace that has nothing but loopback.

mod links;
mod overlay;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use tun_rs::{DeviceBuilder, SyncDevice};

pub use self::links::Carried;
pub(crate) use self::links::{Emulator, HomeLink, Links, go_first, go_last};
pub use self::overlay::Overlay;
use crate::Network;

pub(crate) const MTU: u16 = 1500;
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

impl Homes {
    /// Runs the command to its end.
    pub fn run(&self, binary: &Path) -> Result<Carried> {
        let (detour, network) = (detour(self.link)?, Network::attach(binary, self.dir.clone()));
        find_homes(&detour.links, &network)?;
        let mut child = Command::new(&self.command[0]).args(&self.command[1..]).spawn()?;
        detour.links.watch(|links| match child.try_wait()? {
            Some(status) if !status.success() => bail!("the command has failed"),
            Some(_) => Ok(false),
            None => find_homes(links, &network).map(|()| true),
        })
    }
}

/// Sends all local UDP through an emulator, in which a party's number is its port.
pub(crate) fn detour(link: HomeLink) -> Result<Emulator> {
    let devices = fs::read_to_string("/proc/net/dev")?.matches(':').count();
    ensure!(devices == 1, "run this under `unshare --net --map-root-user`, with the network");
    let mut emulator = Emulator::new(link, ports, None);
    for queue in queues("homes", Emulator::lanes_wanted())?.into_iter().map(Arc::new) {
        let (source, mut buffer) = (queue.clone(), [0; MTU as usize]);
        emulator.add_lane(
            move || source.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec()),
            move |packet| queue.send(packet).map(drop),
        );
    }
    ensure!(Command::new("sh").args(["-c", DETOUR]).status()?.success(), "cannot set routes");
    Ok(emulator)
}

/// The queues of a new device. The kernel deals packets to them by their two ports.
fn queues(name: &str, count: usize) -> Result<Vec<SyncDevice>> {
    let mut queues = vec![DeviceBuilder::new().name(name).mtu(MTU).multi_queue(true).build_sync()?];
    for _ in 1..count {
        queues.push(queues[0].try_clone()?);
    }
    queues.iter().try_for_each(|queue| queue.set_nonblocking(true))?;
    Ok(queues)
}

/// Gives each node of `network` its home link.
pub(crate) fn find_homes(links: &Links, network: &Network) -> Result<()> {
    #[derive(Deserialize)]
    struct Status {
        sockets: Vec<SocketAddr>,
    }
    let known = links.numbers().count();
    for node in network.dev()?.nodes {
        // A node that is only starting has no status yet.
        let Ok(status) = fs::read(node.dir.join("status.json")) else { continue };
        for socket in serde_json::from_slice::<Status>(&status)?.sockets {
            links.add_home(socket.port(), node.index);
        }
    }
    let ports = Vec::from_iter(links.numbers().map(|port| port.to_string()));
    if ports.len() > known {
        // Or a gateway could be dealt a dead node's port, and its link with it.
        fs::write("/proc/sys/net/ipv4/ip_local_reserved_ports", ports.join(","))?;
    }
    Ok(())
}

/// The source and destination of an IPv4 packet without options.
fn ports(packet: &[u8]) -> Option<[u16; 2]> {
    let &[a, b, c, d] = packet.get(20..24).filter(|_| packet[0] == 0x45)? else { return None };
    Some([u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d])])
}

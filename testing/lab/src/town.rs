//! A machine for each node of a run, most often behind a router, and two relays.
//!
//! Four homes in five are behind NAT, and one in seven lets no UDP through. The kernel limits their links
//! as those of mixed homes, and loses some packets. It delays none: a user-space emulator, as in
//! `lab routers`, cannot keep up with a storm on a busy machine.
//!
//! Party N has the address 11.N.0.1. The rest of the lab knows it by its port, which is 10,000 + N.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use anyhow::Result;

use crate::kit::Kit;
use crate::namespace::{Namespace, Nat};
use crate::process::{Child, output};
use crate::{lock, wait_until};

const PORTS: u16 = 10_000;
/// The nodes are the parties below these.
const RELAYS: [u8; 2] = [249, 250];
/// The lab's own namespace, with the clients and the gateways.
const LAB: u8 = 251;
/// The uplinks of each ten homes, in Mbit/s.
const UPLINKS: [u32; 10] = [2, 5, 5, 10, 10, 20, 20, 20, 50, 100];
/// Both ends of every link have this address and ask for none, as all namespaces share one small ARP table.
const NO_ARP: &str = "address 02:00:00:00:00:01 arp off";

pub struct Town {
    relays: Mutex<Vec<Child>>,
    /// From party 1 on, its router if it has one, and then its machine.
    machines: Vec<Vec<Namespace>>,
    /// Every packet between two parties passes through here.
    pub internet: Namespace,
}

impl Town {
    /// Makes all machines at once, as a storm could not wait for them.
    pub fn new() -> Result<Arc<Self>> {
        let internet = Namespace::new()?;
        internet.set(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
             nft 'table ip links { chain lose {
               type filter hook forward priority 0; numgen random mod 200 == 0 drop; }; }'",
        )?;
        internet.set(&link(LAB, std::process::id()))?;
        output(Command::new("sh").args(["-ec", &number(LAB)]))?;
        let machines = (1..LAB).map(|party| machine(&internet, party)).collect::<Result<_>>()?;
        Ok(Arc::new(Self { relays: Mutex::default(), machines, internet }))
    }

    pub fn founder() -> SocketAddr {
        (ip(1), PORTS + 1).into()
    }

    pub fn relay_ports() -> [u16; 2] {
        RELAYS.map(|party| PORTS + u16::from(party))
    }

    /// The public address of the party that has `port`.
    pub fn address(port: u16) -> Ipv4Addr {
        ip(party(port))
    }

    /// Starts the relays, and names them in the kit's ticket.
    pub fn start_relays(&self, kit: &mut Kit, logs: &Path) -> Result<()> {
        let mut line = "relays".to_owned();
        for port in Self::relay_ports() {
            let (name, mut relay) = (format!("relay{port}"), Command::new(&kit.binary));
            let socket = format!("{}:{port}", Self::address(port));
            relay.current_dir(&kit.dir).args(["relay", "--ticket", "ticket", "--dir", &name]);
            // All clients have one address.
            relay.args(["--address", &socket, "--guests-per-source", "9999"]);
            let (word, mut relay) =
                (kit.dir.join(&name).with_extension("word"), self.enter(port, &relay));
            relay
                .stdout(File::create(&word)?)
                .stderr(File::create(logs.join(&name).with_extension("log"))?);
            lock(&self.relays).push(Child::spawn(&mut relay)?);
            wait_until("a relay", || Ok(fs::metadata(&word)?.len() > 0))?;
            line += &format!(" {name}.word");
        }
        kit.ticket = kit.steward(&line)?.trim().parse()?;
        Ok(())
    }

    /// `command`, but on the machine of the party that has `port`.
    pub fn enter(&self, port: u16, command: &Command) -> Command {
        let machine = self.machines[usize::from(party(port)) - 1].last();
        machine.expect("each party has one").enter(command)
    }
}

fn party(port: u16) -> u8 {
    u8::try_from(port - PORTS).expect("a run starts no more nodes than the town has homes")
}

fn ip(party: u8) -> Ipv4Addr {
    Ipv4Addr::new(11, party, 0, 1)
}

/// The script with which the internet gives the namespace of the process `id` its interface `wan`.
fn link(party: u8, id: u32) -> String {
    format!(
        "ip link add name party{party} {NO_ARP} type veth peer name wan netns {id} {NO_ARP}
         ip link set party{party} up; ip route add {} dev party{party}",
        ip(party)
    )
}

/// The script with which a party then takes its address.
fn number(party: u8) -> String {
    format!("ip addr add {}/8 dev wan; ip link set wan up; ip route add default dev wan", ip(party))
}

fn machine(internet: &Namespace, party: u8) -> Result<Vec<Namespace>> {
    let (outer, has_no_udp) = (Namespace::new()?, party.is_multiple_of(7));
    internet.set(&link(party, outer.id()))?;
    outer.set(&number(party))?;
    if RELAYS.contains(&party) {
        return Ok(vec![outer]);
    }
    let limit = |device: &str, mbit| {
        format!("tc qdisc add dev {device} root tbf rate {mbit}mbit burst 32kb latency 100ms")
    };
    // Each ten give the uplinks to other kinds of router.
    let up = UPLINKS[usize::from(party + 4 - party / 10 % 5) % UPLINKS.len()];
    outer.set(&limit("wan", up))?;
    internet.set(&limit(&format!("party{party}"), (5 * up).clamp(20, 200)))?;
    if party % 5 == 1 && !has_no_udp {
        return Ok(vec![outer]);
    }
    // Two homes of which one draws its ports at random can meet only at a relay.
    let nat = if party.is_multiple_of(4) { Nat::Random } else { Nat::Preserving };
    let host = outer.route_for_a_home(nat)?;
    has_no_udp.then(|| outer.block_udp()).transpose()?;
    Ok(vec![outer, host])
}

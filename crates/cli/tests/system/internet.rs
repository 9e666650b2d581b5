//! A small internet of network namespaces, with homes behind real NAT. No packet can leave it.
//!
//! Public machines and the homes' routers hang on one bridge, each in a /16 of its own.

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::atomic::{AtomicU8, Ordering};

use anyhow::Result;
use sectionstore_lab::namespace::Namespace;
pub use sectionstore_lab::namespace::Nat;

use crate::shell::{Job, Shell, printed};

pub struct Internet {
    bridge: Namespace,
    issued: AtomicU8,
}

/// A machine with a user at its terminal.
pub struct Machine {
    pub shell: Shell,
    /// Where others see its packets come from.
    pub ip: Ipv4Addr,
    host: Namespace,
    router: Option<Namespace>,
}

impl Internet {
    pub fn new() -> Result<Self> {
        let bridge = Namespace::new()?;
        bridge.set("ip link add name net type bridge; ip link set net up")?;
        Ok(Self { bridge, issued: AtomicU8::new(1) })
    }

    /// One that everyone can dial.
    pub fn server(&self) -> Result<Machine> {
        let (host, ip) = self.attach()?;
        Ok(Machine { shell: Shell::new(), ip, host, router: None })
    }

    /// One behind a router that forwards no port. All homes use the same private address.
    pub fn home(&self, nat: Nat) -> Result<Machine> {
        let (router, ip) = self.attach()?;
        let host = router.route_for_a_home(nat)?;
        Ok(Machine { shell: Shell::new(), ip, host, router: Some(router) })
    }

    /// The provider gives the home another address. The machine in it is told nothing.
    pub fn renumber(&self, home: &mut Machine) -> Result<()> {
        home.ip = self.fresh_ip();
        home.edge().number("wan", &format!("{}/8", home.ip), "")
    }

    /// The same, and the machine has another private address, as in someone else's home.
    pub fn carry_away(&self, laptop: &mut Machine) -> Result<()> {
        laptop.host.number("eth", "192.168.1.3/24", "via 192.168.1.1")?;
        self.renumber(laptop)
    }

    fn attach(&self) -> Result<(Namespace, Ipv4Addr)> {
        let (namespace, ip) = (Namespace::new()?, self.fresh_ip());
        namespace.wire("wan", &self.bridge, &format!("to{ip}"))?;
        self.bridge.set(&format!("ip link set to{ip} master net up"))?;
        namespace.number("wan", &format!("{ip}/8"), "")?;
        Ok((namespace, ip))
    }

    /// The addresses that are set aside for examples count as too few zones.
    fn fresh_ip(&self) -> Ipv4Addr {
        Ipv4Addr::new(11, self.issued.fetch_add(1, Ordering::Relaxed), 0, 1)
    }
}

impl Machine {
    /// What a line of bash prints, if it succeeds.
    pub fn run(&self, line: &str) -> Result<String> {
        printed(self.command(line))
    }

    /// Runs a line of bash in the background, with all its output in the file `log`.
    pub fn spawn(&self, line: &str, log: &str) -> Job {
        self.shell.start(self.command(line), log)
    }

    pub fn command(&self, line: &str) -> Command {
        self.host.enter(&self.shell.bash(line))
    }

    /// From now on its router passes on nothing but TCP, as in many offices.
    pub fn block_udp(&self) -> Result<()> {
        self.edge().block_udp()
    }

    /// Whether its router has been asked to forward a port, by UPnP, PCP or NAT-PMP.
    pub fn has_asked_for_a_port(&self) -> Result<bool> {
        let listed = printed(self.edge().enter(&self.shell.bash("nft list counter ip home asks")))?;
        Ok(!listed.contains("packets 0 "))
    }

    /// From now on it drops every packet without a word, as when its power has failed.
    pub fn unplug(&self) -> Result<()> {
        self.edge().set("ip link set wan down")
    }

    fn edge(&self) -> &Namespace {
        self.router.as_ref().unwrap_or(&self.host)
    }
}

//! The node processes of one machine.
//!
//! Node `i` has the kit's invite `i`, except that node 0 is the founder. Under `--data`, its disk is
//! `i` and its folder `i/node`. Under `--out`, its log is `logs/i.log`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::Signal;
use sectionstore_checker::record::{Event, now};
use sectionstore_protocol::{Address, Invite, Ticket};

use crate::disks::Status;
use crate::kit::Kit;
use crate::logs::Follower;
use crate::process::{Child, output};
use crate::recorder::Recorder;
use crate::town::Town;

/// The size of a node's own disk, of which a run fills a small part.
pub const DISK_BYTES: u64 = 1 << 30;

/// Where and how a fleet's nodes run.
pub struct Site {
    pub binary: PathBuf,
    pub data: PathBuf,
    pub out: PathBuf,
    pub ip: IpAddr,
    pub first_port: u16,
    /// Whether each node gets a file system of its own, which needs root.
    pub own_disks: bool,
    /// libfaketime, for the nodes whose clocks can jump.
    pub faketime: Option<PathBuf>,
    /// Further options of `sectionstore node`, which are dealt to the nodes in turn.
    pub flags: Vec<String>,
}

pub struct Node {
    pub address: Address,
    pub port: u16,
    pub disk: PathBuf,
    /// The file that sets its clock, if that can jump.
    pub clock: Option<PathBuf>,
    /// The liars' binary and the kind of liar.
    pub liar: Option<(PathBuf, String)>,
    /// What it runs in the place of the site's binary.
    pub upgraded: Option<PathBuf>,
    pub process: Option<Child>,
    log: PathBuf,
}

impl Node {
    pub fn dir(&self) -> PathBuf {
        self.disk.join("node")
    }

    pub fn stands_as(&self, standing: &str) -> bool {
        Status::read(&self.dir()).is_some_and(|status| status.standing == standing)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        self.process.iter().try_for_each(|process| process.process().signal(signal))
    }
}

pub struct Fleet {
    pub nodes: BTreeMap<usize, Node>,
    pub kit: Arc<Kit>,
    /// What new nodes get in their invites.
    pub ticket: Ticket,
    pub site: Site,
    /// Where each node gets a machine of its own.
    pub town: Option<Arc<Town>>,
    recorder: Recorder,
    next_port: u16,
    /// After `nodes`, so that it reads their last lines.
    follower: Follower,
}

impl Fleet {
    pub fn new(site: Site, kit: Arc<Kit>, recorder: Recorder) -> Result<Self> {
        fs::create_dir_all(site.out.join("logs"))?;
        let (follower, ticket) = (Follower::start(recorder.clone()), kit.ticket.clone());
        let next_port = site.first_port;
        Ok(Self {
            nodes: BTreeMap::new(),
            kit,
            ticket,
            site,
            town: None,
            recorder,
            next_port,
            follower,
        })
    }

    pub fn node(&mut self, index: usize) -> &mut Node {
        self.nodes.get_mut(&index).expect("only nodes that were added are named")
    }

    /// Starts node `index`, on the disk that an earlier process may have left.
    pub fn add(&mut self, index: usize) -> Result<()> {
        let disk = self.site.data.join(index.to_string());
        fs::create_dir_all(&disk)?;
        if self.site.own_disks {
            let size = format!("size={DISK_BYTES}");
            output(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "disk"]).arg(&disk))?;
        }
        let log = self.site.out.join(format!("logs/{index}.log"));
        File::options().create(true).append(true).open(&log)?;
        let address = self.kit.address(index);
        self.follower.follow(address, &log)?;
        // The library slows every look at the clock, so only some nodes get it.
        let jumps = self.site.faketime.is_some() && index.is_multiple_of(3);
        let clock = jumps.then(|| disk.with_extension("clock"));
        clock.iter().try_for_each(|clock| fs::write(clock, "+0"))?;
        let port = free_port(self.site.ip, self.next_port)?;
        self.next_port = port + 1;
        let node =
            Node { address, port, disk, clock, liar: None, upgraded: None, process: None, log };
        if index == 0 && !node.dir().exists() {
            copy(&self.kit.dir.join("founder"), &node.dir())?;
            sectionstore_store::Store::vouch(&node.dir())?;
            // The steward made that folder durable, and a power cut must not undo our copy of it.
            // A sync of the whole machine can take longer than a plan's first phase.
            output(Command::new("find").arg(node.dir()).args(["-exec", "sync", "{}", "+"]))?;
            output(Command::new("sync").args([&node.disk, &self.site.data]))?;
        }
        self.nodes.insert(index, node);
        self.start(index)
    }

    /// Kills node `index` if it runs, and starts it.
    pub fn start(&mut self, index: usize) -> Result<()> {
        self.node(index).process = None;
        let node = &self.nodes[&index];
        let honest = node.upgraded.as_ref().unwrap_or(&self.site.binary);
        let mut command = Command::new(node.liar.as_ref().map_or(honest, |l| &l.0));
        let socket = SocketAddr::new(self.site.ip, node.port).to_string();
        command.args(node.liar.iter().map(|(_, kind)| kind)).arg("node");
        command.args(["--listen", &socket, "--dir"]).arg(node.dir());
        // A home does not know its public address.
        if self.town.is_none() {
            command.args(["--advertise", &socket]);
        }
        let flags = self.site.flags.iter().cycle().nth(index);
        command.args(flags.into_iter().flat_map(|flags| flags.split_whitespace()));
        if index != 0 && Status::read(&node.dir()).is_none() {
            let invite = Invite { ticket: self.ticket.clone(), ..self.kit.invites[index].clone() };
            command.arg("--invite").arg(invite.to_string());
        }
        if let (Some(library), Some(clock)) = (&self.site.faketime, &node.clock) {
            command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", clock);
            let on = ["FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM", "NO_FAKE_STAT"];
            command.envs(on.map(|name| (name, "1"))).env("FAKETIME_CACHE_DURATION", "1");
        }
        if let Some(town) = &self.town {
            command = town.enter(node.port, command.current_dir("."));
        }
        let log = File::options().append(true).open(&node.log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.node(index).process = Some(Child::spawn(&mut command)?);
        Ok(())
    }

    /// Records the nodes that have ended with an error. One that has left ends without.
    pub fn reap(&mut self) -> Result<()> {
        for (index, node) in &mut self.nodes {
            let Some(process) = &mut node.process else { continue };
            let Some(status) = process.0.try_wait()? else { continue };
            node.process = None;
            if !status.success() && node.liar.is_none() && !node.stands_as("Banned") {
                let log = fs::read_to_string(&node.log)?;
                let how = format!("{status}: {}", log.lines().last().unwrap_or_default());
                self.recorder.add(Event::Crashed { who: format!("node {index}"), at: now(), how });
            }
        }
        Ok(())
    }

    /// The nodes whose processes have not ended.
    pub fn running(&self) -> impl Iterator<Item = (usize, &Node)> {
        self.nodes.iter().filter(|(_, node)| node.process.is_some()).map(|(i, node)| (*i, node))
    }
}

/// The first UDP port from `first` on that nobody has.
pub fn free_port(ip: IpAddr, first: u16) -> Result<u16> {
    (first..=u16::MAX).find(|port| UdpSocket::bind((ip, *port)).is_ok()).context("no free port")
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    output(Command::new("cp").arg("-pR").args([from, to])).map(drop)
}

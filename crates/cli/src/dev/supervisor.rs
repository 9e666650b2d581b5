//! The process that runs a local network.
//!
//! The supervisor is the parent of every node and gateway, so it learns at once when one is killed
//! or paused, and none lingers as a zombie. It restarts nothing unasked. It alone writes
//! `dev.json`, and it carries out commands one at a time, so they may overlap.
//!
//! It ends all its children and then itself when it is told to, when `dev.json` is deleted, and
//! when the `dev` in the foreground is gone.

use std::fs;
use std::net::Ipv4Addr;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_node::{Status, Store};
use sectionstore_protocol::{Invite, Peer, Prefix, Reach, Zone};
use tokio::net::{UnixListener, UnixStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Duration, sleep, timeout};

use super::control::{self, ControlReply, ControlRequest};
use super::process;
use super::roster::{Gateway, NetworkDir, NodeProcess, Roster};
use crate::console::note;
use crate::limits::LimitFlags;
use crate::signals::Interrupts;
use crate::steward::{Steward, Terms};
use crate::{gateway, secret};

/// A copy of the ticket works until all of these are gone. Each adds 64 letters to it.
const TICKET_PEERS: usize = 16;
/// How soon the supervisor notices what sends it no signal: new members, and reasons to end.
const TICK: Duration = Duration::from_millis(250);
/// How long a command that has been paused in mid-sentence may hold up the others.
const PATIENCE: Duration = Duration::from_secs(5);
/// All visitors of a local desk have one address, and a trial may bring hundreds.
const DESK_QUOTA: usize = 1000;
const DESK_PER_ADDRESS: &str = "600";
const DESK_DAYS: u16 = 365;

struct Supervisor {
    home: NetworkDir,
    /// This program. Asking again later fails once a new build has replaced it.
    program: PathBuf,
    steward: Steward,
    roster: Roster,
    saved: Roster,
}

/// Runs the network in `home`, for no longer than the process `owner` lives, if there is one.
/// Standard input is the folder's lock, so that the lock lasts exactly as long as this process.
pub async fn run(home: NetworkDir, owner: Option<u32>) -> Result<()> {
    let mut interrupts = Interrupts::catch()?;
    rustix::process::setsid().context("cannot leave the terminal")?;
    let listener = control::listen(&home)?;
    let mut steward = Steward::open(&home.steward())?;
    let roster = Roster::load(&home)?;
    steward.ticket = roster.ticket.parse()?;
    let program = std::env::current_exe()?;
    let mut supervisor = Supervisor { home, program, steward, saved: roster.clone(), roster };
    let result = tokio::select! {
        result = supervisor.serve(listener, owner) => result,
        () = interrupts.next() => {
            note("a signal has stopped the network");
            Ok(())
        }
    };
    process::end_children(supervisor.roster.processes())?;
    if supervisor.home.roster().exists() {
        supervisor.save()?;
    }
    result
}

impl Supervisor {
    async fn serve(&mut self, listener: UnixListener, owner: Option<u32>) -> Result<()> {
        let mut children = signal(SignalKind::child())?;
        // A new network lists no node yet, and has only its founder.
        self.start_nodes(
            &Vec::from_iter(0..self.roster.nodes.len().max(1)),
            None,
            LimitFlags::default(),
        )?;
        while self.home.roster().exists()
            && owner.is_none_or(|owner| owner == std::os::unix::process::parent_id())
        {
            self.look_around()?;
            // A full disk is a fault that people try out, and must not end the network.
            if let Err(error) = self.save() {
                note(format_args!("{error:#}"));
            }
            tokio::select! {
                accepted = listener.accept() => {
                    let mut stream = accepted?.0;
                    match timeout(PATIENCE, control::receive(&mut stream)).await {
                        Ok(Ok(ControlRequest::Down)) => break,
                        Ok(Ok(request)) => self.answer(request, stream).await,
                        _ => note("a command gave up before it asked anything"),
                    }
                }
                _ = children.recv() => {}
                () = sleep(TICK) => {}
            }
        }
        Ok(())
    }

    async fn answer(&mut self, request: ControlRequest, mut stream: UnixStream) {
        let result = self.look_around().and_then(|()| self.carry_out(request));
        let answer: ControlReply = self.save().and(result).map_err(|error| format!("{error:#}"));
        if !matches!(timeout(PATIENCE, control::send(&mut stream, &answer)).await, Ok(Ok(()))) {
            note("a command gave up before it was answered");
        }
    }

    fn carry_out(&mut self, request: ControlRequest) -> Result<Vec<NodeProcess>> {
        let known = self.roster.nodes.len();
        match request {
            ControlRequest::List | ControlRequest::Down => Ok(self.roster.nodes.clone()),
            ControlRequest::Open { collection } => {
                self.start_desk()?;
                self.start_gateways(collection.as_deref()).map(|()| Vec::new())
            }
            ControlRequest::Add { count, zone, limits } => {
                self.start_nodes(&Vec::from_iter(known..known + count), zone, limits)
            }
            ControlRequest::Restart { mut indexes, wipe } => {
                indexes.sort_unstable();
                indexes.dedup();
                if let Some(index) = indexes.last().filter(|index| **index >= known) {
                    bail!("there is no node {index}: they are numbered 0 to {}", known - 1);
                }
                let chosen = self.roster.nodes.iter_mut().filter(|n| indexes.contains(&n.index));
                process::end_children(chosen.map(|node| &mut node.process))?;
                for dir in indexes.iter().map(|index| self.home.node(*index)) {
                    if wipe && dir.exists() {
                        fs::remove_dir_all(&dir).context("cannot wipe the node's folder")?;
                    }
                }
                self.look_around()?;
                self.start_nodes(&indexes, None, LimitFlags::default())
            }
        }
    }

    fn start_nodes(
        &mut self,
        indexes: &[usize],
        zone: Option<Zone>,
        limits: LimitFlags,
    ) -> Result<Vec<NodeProcess>> {
        indexes.iter().map(|index| self.start_node(*index, zone, limits)).collect()
    }

    /// Starts a node that does not run: a listed one, or the next, which gets `zone` and `limits`.
    fn start_node(
        &mut self,
        index: usize,
        zone: Option<Zone>,
        limits: LimitFlags,
    ) -> Result<NodeProcess> {
        let path = self.home.invite(index);
        let invite = if path.exists() {
            Invite { ticket: self.steward.ticket.clone(), ..fs::read_to_string(&path)?.parse()? }
        } else {
            // The key may have been replaced since the supervisor started.
            let ticket = self.steward.ticket.clone();
            let steward = Steward { ticket, ..Steward::open(&self.home.steward())? };
            let zone = zone.or(super::zone_of(index, &self.roster.settings));
            let terms = Terms {
                label: Some(format!("node-{index}")),
                zone,
                node: None,
                section: Prefix::ROOT,
            };
            steward.invites(&terms, 1)?.remove(0)
        };
        secret::replace(&path, &invite.to_string())?;

        let (dir, log) = (self.home.node(index), self.home.log(&format!("node-{index}")));
        // A sole elder waits for its owner after each start, and the owner of these folders is `dev`.
        if Store::is_set_up(&dir) && Status::read(&dir).is_ok_and(|last| last.elders == 1) {
            Store::vouch(&dir)?;
        }
        let mut command = process::command(&self.program, &log)?;
        let limits = self.roster.nodes.get(index).map_or(limits, |listed| listed.limits);
        command.args(["node", "--listen", "127.0.0.1:0"]);
        command.args(limits.or(self.roster.settings.limits).flags());
        command.arg("--dir").arg(&dir).arg("--invite").arg(path);
        // These nodes are thrown away, and should leave no notes in the user's home.
        command.env("XDG_DATA_HOME", std::path::absolute(self.home.data())?);
        let address = invite.invitation().address(&self.steward.network).to_string();
        let node = NodeProcess {
            index,
            process: process::start(&mut command, dir, log)?,
            address,
            abroad: self.roster.settings.abroad.includes(invite.zone),
            limits,
        };
        match self.roster.nodes.get_mut(index) {
            Some(listed) => *listed = node.clone(),
            None => self.roster.nodes.push(node.clone()),
        }
        Ok(node)
    }

    /// The supervisor binds each port and hands the socket over, so no other network can take it.
    fn start_gateways(&mut self, collection: Option<&str>) -> Result<()> {
        ensure!(self.roster.gateways.is_empty(), "the gateways have been started already");
        self.save()?;
        for index in 0..self.roster.settings.gateways {
            let usual = u16::try_from(usize::from(gateway::USUAL_PORT) + index).unwrap_or(0);
            let bind = |port| gateway::listen((Ipv4Addr::LOCALHOST, port).into());
            let listener = bind(usual).or_else(|_| bind(0)).context("there is no free port")?;
            let url = format!("http://{}", listener.local_addr()?);
            if index == 0 {
                let keys = self
                    .roster
                    .s3
                    .take()
                    .map_or_else(gateway::s3_keys::Pair::new, |s3| Ok(s3.keys))?;
                self.roster.s3 = Some(super::roster::S3 { url: url.clone(), keys });
                self.save()?;
            }

            let (dir, log) = (self.home.gateway(index), self.home.log(&format!("gateway-{index}")));
            let mut command = process::command(&self.program, &log)?;
            command.args(["gateway", "--listen-on-stdin"]).stdin(OwnedFd::from(listener));
            command.args(self.roster.settings.cache_mib.map(|mib| format!("--cache-mib={mib}")));
            command.args(collection.map(|name| format!("--collection={name}")));
            command.args(["--title", super::sample::TITLE]);
            command.arg("--map-dir").arg(&dir);
            for word in ["--ticket", "--grant", "--token", "--s3"] {
                command.arg(word).arg(self.home.roster());
            }
            let process = process::start(&mut command, dir, log)?;
            self.roster.gateways.push(Gateway { url, process });
        }
        Ok(())
    }

    fn start_desk(&mut self) -> Result<()> {
        ensure!(self.roster.desk.is_none(), "the desk has been started already");
        let (dir, log) = (self.home.desk(), self.home.log("desk"));
        if !dir.exists() {
            Steward::open(&self.home.steward())?.stock(&dir, DESK_QUOTA, DESK_DAYS, "desk")?;
        }
        let listener = gateway::listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let url = format!("http://{}/", listener.local_addr()?);
        let mut command = process::command(&self.program, &log)?;
        command.args(["desk", "--listen-on-stdin"]).stdin(OwnedFd::from(listener));
        command.args(["--title", super::sample::TITLE, "--per-address", DESK_PER_ADDRESS]);
        command.arg("--dir").arg(&dir).arg("--ticket").arg(self.home.roster());
        self.roster.desk_process = Some(process::start(&mut command, dir, log)?);
        self.roster.desk = Some(url);
        Ok(())
    }

    /// Notes what has become of the children, and keeps the ticket naming members that run.
    fn look_around(&mut self) -> Result<()> {
        while let Some((pid, state)) = process::next_change()? {
            let mut children = self.roster.processes().filter(|child| child.exists());
            if let Some(child) = children.find(|child| child.pid == pid) {
                child.state = state;
            }
        }
        let peers = self.members();
        if !peers.is_empty() {
            self.steward.ticket.peers = peers;
            self.roster.ticket = self.steward.ticket.to_string();
        }
        Ok(())
    }

    /// Some members that run, chosen by the last digits of their addresses: evenly over sections
    /// and ages, and mostly the same ones each time.
    fn members(&self) -> Vec<Peer> {
        let mut nodes = Vec::from_iter(&self.roster.nodes);
        nodes.sort_unstable_by_key(|node| node.address.get(48..));
        let as_member = |node: &NodeProcess| {
            let status = node.as_adult()?;
            let reach = Arc::new(Reach { sockets: status.sockets, relay: None });
            Some(Peer { key: status.key.parse().ok()?, reach })
        };
        nodes.into_iter().filter_map(as_member).take(TICKET_PEERS).collect()
    }

    fn save(&mut self) -> Result<()> {
        if self.roster != self.saved {
            self.roster.save(&self.home)?;
            self.saved = self.roster.clone();
        }
        Ok(())
    }
}

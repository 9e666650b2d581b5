//! A host's share: it starts and kills its nodes, fills its slice, and counts its disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use sectionstore_checker::record::{
    Acknowledgment, Census, Event, Kind, Millis, Span, Written, now,
};
use sectionstore_client::Client;
use sectionstore_protocol::{Address, Peer, PublicKey, Reach};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::script::{Kind as Doing, LAST_ZONE, Step};
use super::usage::{self, Look, Meter};
use super::{Phase, Share, plant, until};
use crate::Process;
use crate::disks::{self, Status};
use crate::fleet::{Fleet, Node};
use crate::holdings::Watch;
use crate::kit::ZONES;
use crate::load::recorded::{TRIES, prove};
use crate::observer::Observer;

const TICK: Duration = Duration::from_millis(100);
/// Adults of this host that a new node's ticket names.
const TICKET_PEERS: usize = 8;
/// Pages that are being saved at once.
const WRITES: usize = 64;
/// A proof is a hundred times as long as the rest of a write's record.
const PAGES_PER_PROOF: usize = 32;
/// At the end a page is saved for every so many nodes, which puts several in each section.
const NODES_PER_PROBE: usize = 3;
/// A census must be over in time, beside hundreds of busy nodes.
const CENSUS_THREADS: usize = 32;
/// A dead elder is replaced within a few of these.
const KILL_AGAIN_MS: Millis = 3000;
/// How often the disks are listed, once they have been planted.
const WATCH_MS: Millis = 1000;

struct Host<'a> {
    share: &'a Share<'a>,
    fleet: Fleet,
    rng: fastrand::Rng,
    /// What is still to do, and when.
    steps: VecDeque<(Millis, Step)>,
    /// Nodes whose time has come, and that wait for room among the `joining`.
    waiting: VecDeque<usize>,
    joining: BTreeSet<usize>,
    /// What runs beside the phases.
    work: Vec<JoinHandle<Result<()>>>,
    /// Started when they are first needed.
    scout: Option<Client>,
    observer: Option<Observer>,
    meter: Arc<Mutex<Meter>>,
    next_look: Millis,
    /// The nodes that are switched off: until when, the fault's id, and the index.
    off: Vec<(Millis, u64, usize)>,
    /// The chunk files that each node was last seen with, and when to look again.
    holdings: Watch,
    next_watch: Millis,
}

/// Plays a host's share. Its nodes run until the fleet is dropped.
pub fn play(share: &Share) -> Result<Fleet> {
    let Share { plan, number, start, .. } = *share;
    let site =
        plan.place.site(plan.paths.binary.clone(), share.out.clone(), plan.first_port(number)?);
    let ours = plan.moves().filter(|(_, host, _)| *host == number);
    let host = Host {
        share,
        fleet: Fleet::new(site, share.kit.clone(), share.recorder.clone())?,
        rng: fastrand::Rng::with_seed(plan.seed ^ number as u64),
        steps: ours.map(|(time, _, step)| (start + time, step)).collect(),
        waiting: VecDeque::new(),
        joining: BTreeSet::new(),
        work: Vec::new(),
        scout: None,
        observer: None,
        meter: Arc::default(),
        next_look: start,
        off: Vec::new(),
        holdings: Watch::default(),
        next_watch: Millis::MAX,
    };
    sleep(until(start));
    host.play()
}

impl Host<'_> {
    fn play(mut self) -> Result<Fleet> {
        let share = self.share;
        let pages = share.plan.pages(share.kit.network.params().copies());
        for ((phase, span), round) in share.phases().zip(1..) {
            match phase.kind {
                Doing::Fill => {
                    let writes = self.fill(0..pages, false)?;
                    self.work.push(writes);
                }
                Doing::Plant => self.prepare_scans(),
                Doing::Census => {
                    self.census(round);
                    self.collect_history((phase, span), None)?;
                }
                Doing::Finish => {
                    let probes = pages..pages + share.plan.nodes() / NODES_PER_PROBE;
                    let writes = self.fill(probes, true)?;
                    self.collect_history((phase, span), Some(writes))?;
                }
                _ => {}
            }
            while now() < span.end {
                self.tick(phase)?;
                self.watch()?;
                if now() >= self.next_look {
                    self.next_look += usage::EVERY_MS;
                    self.measure(phase.to_string())?;
                }
                sleep(TICK.min(until(span.end)));
            }
            if phase.kind == Doing::Plant {
                self.plant(span)?;
            }
            if phase.kind == Doing::Cut {
                // The dead too, as some may have been killed only after they were cut off.
                let zone = self.fleet.nodes.iter().filter(|(index, _)| *index % ZONES == LAST_ZONE);
                let nodes = zone.map(|(_, node)| node.address).collect();
                share.recorder.passed(Kind::Outside, nodes, span.start);
            }
        }
        self.finish_work()?;
        if share.plan.leave_running {
            self.fleet.reap()?;
            // Dropping a node kills its process.
            std::mem::forget(std::mem::take(&mut self.fleet.nodes));
        }
        Ok(self.fleet)
    }

    fn finish_work(&mut self) -> Result<()> {
        self.work.drain(..).try_for_each(|work| Handle::current().block_on(work)?)
    }

    fn prepare_scans(&mut self) {
        let Share { plan, kit, number, .. } = self.share;
        let (nodes, scans) = (plan.nodes(), plan.scans(kit.network.params().copies()));
        for (index, _) in (0..nodes).zip(plan.deal()).filter(|(_, host)| host == number) {
            let (kit, disk) = (kit.clone(), self.fleet.site.data.join(index.to_string()));
            self.work.push(Handle::current().spawn_blocking(move || {
                let start = now();
                plant::prepare(&kit, index, nodes, scans, &disk)?;
                eprintln!("the scans of node {index} are made, in {} s", (now() - start) / 1000);
                Ok(())
            }));
        }
    }

    /// All hosts do this at one time, or the first nodes would send their scans to the others.
    fn plant(&mut self, span: Span) -> Result<()> {
        self.finish_work()?;
        eprintln!("planting, {} s late", now().saturating_sub(span.end) / 1000);
        ensure!(self.waiting.is_empty(), "some nodes have yet to start: give `grow` more time");
        self.fleet.reap()?;
        let start = now();
        self.fleet.nodes.values_mut().for_each(|node| node.process = None);
        for index in Vec::from_iter(self.fleet.nodes.keys().copied()) {
            let node = self.fleet.node(index);
            plant::move_in(&node.disk, &node.dir())?;
            self.fleet.start(index)?;
        }
        let nodes = self.fleet.nodes.values().map(|node| node.address).collect();
        self.share.recorder.add(Event::Restarted(nodes, Span::since(start)));
        self.next_watch = now();
        Ok(())
    }

    fn watch(&mut self) -> Result<()> {
        if now() < self.next_watch {
            return Ok(());
        }
        self.next_watch = now() + WATCH_MS;
        self.holdings.look(&self.fleet, &self.share.recorder)
    }

    fn tick(&mut self, phase: Phase) -> Result<()> {
        let due = Vec::from_iter(self.off.extract_if(.., |(until, ..)| *until <= now()));
        for (_, fault, index) in due {
            self.fleet.start(index)?;
            self.share.recorder.undone(fault);
        }
        while let Some((_, step)) = self.steps.pop_front_if(|(time, _)| *time <= now()) {
            match step {
                Step::Join(index) => self.waiting.push_back(index),
                _ => self.hit(step)?,
            }
        }
        let nodes = &self.fleet.nodes;
        self.joining
            .retain(|index| nodes[index].process.is_some() && peer(&nodes[index]).is_none());
        while self.joining.len() < self.share.plan.joining
            && let Some(index) = self.waiting.pop_front()
        {
            self.refresh_ticket();
            self.fleet.add(index)?;
            self.joining.insert(index);
            if phase.joins > 0 {
                let joiner = [self.fleet.node(index).address].into();
                self.share.recorder.passed(Kind::Join, joiner, now());
            }
        }
        Ok(())
    }

    /// The running nodes that are not known to be joining, in a random order.
    fn shuffled(&mut self) -> Vec<usize> {
        let running = self.fleet.running().map(|(index, _)| index);
        let mut nodes = Vec::from_iter(running.filter(|index| !self.joining.contains(index)));
        self.rng.shuffle(&mut nodes);
        nodes
    }

    fn refresh_ticket(&mut self) {
        let adults = self.shuffled().into_iter().filter_map(|index| {
            let (key, port) = peer(&self.fleet.nodes[&index])?;
            let sockets = vec![SocketAddr::new(self.share.plan.place.ip, port)];
            Some(Peer { key, reach: Arc::new(Reach { sockets, relay: None }) })
        });
        let mut peers = Vec::from_iter(adults.take(TICKET_PEERS));
        if peers.len() < TICKET_PEERS {
            peers.extend(self.share.kit.ticket.peers.clone());
        }
        self.fleet.ticket.peers = peers;
    }

    fn connect(&mut self) -> Result<Client> {
        self.refresh_ticket();
        Ok(Handle::current().block_on(Client::connect(&self.fleet.ticket, None))?)
    }

    /// The client that looks at sections. Writes have their own, so that they hold up no kill.
    fn scout(&mut self) -> Result<Client> {
        let scout = self.scout.take().map_or_else(|| self.connect(), Ok)?;
        Ok(self.scout.insert(scout).clone())
    }

    /// The founder is spared, as the gateways' tickets name only it.
    fn hit(&mut self, step: Step) -> Result<()> {
        let zone = if let Step::Kill(zone) = step { zone } else { None };
        for index in self.shuffled() {
            if index == 0
                || zone.is_some_and(|zone| index % ZONES != zone)
                || matches!(step, Step::Off(_, spared) if index % ZONES < spared)
                || !self.may_die(index)?
            {
                continue;
            }
            let (start, node) = (now(), self.fleet.node(index));
            node.process = None;
            let (recorder, victim) = (&self.share.recorder, [node.address].into());
            match step {
                Step::Off(until, _) => {
                    let fault = recorder.began(Kind::Kill, victim, start);
                    self.off.push((self.share.start + until, fault, index));
                }
                Step::Wipe => {
                    let fault = recorder.began(Kind::EmptyDisk, victim, start);
                    fs::remove_dir_all(node.dir())?;
                    self.refresh_ticket();
                    self.fleet.start(index)?;
                    self.share.recorder.undone(fault);
                }
                _ => {
                    recorder.passed(Kind::Replace, victim, start);
                    let disk = node.disk.clone();
                    let remove = || Ok(fs::remove_dir_all(disk)?);
                    self.work.push(Handle::current().spawn_blocking(remove));
                }
            }
            return Ok(());
        }
        eprintln!("a kill is put off, as no node may die");
        let later = now() + KILL_AGAIN_MS;
        let place = self.steps.partition_point(|(time, _)| *time <= later);
        self.steps.insert(place, (later, step));
        Ok(())
    }

    fn may_die(&mut self, index: usize) -> Result<bool> {
        if !self.share.plan.keep_quorums {
            return Ok(true);
        }
        let (client, address) = (self.scout()?, self.fleet.nodes[&index].address);
        let Ok(section) = Handle::current().block_on(client.locate(address)) else {
            return Ok(false);
        };
        // Any adult may be about to take a seat, so each is treated like an elder.
        let dead = self.fleet.nodes.values().filter(|node| node.process.is_none());
        let dead: BTreeSet<Address> = dead.map(|node| node.address).collect();
        let seats = &section.authority.seats;
        let empty = seats.iter().filter(|seat| dead.contains(&seat.address)).count();
        Ok(empty < (seats.len() - 1) / 3)
    }

    /// Saves those of `pages` that are this host's. If they are `due`, a failure is a violation.
    fn fill(&mut self, pages: Range<usize>, due: bool) -> Result<JoinHandle<Result<()>>> {
        let (client, &Share { plan, number, .. }) = (self.connect()?, self.share);
        let (grant, recorder) = (self.share.kit.grant.clone(), self.share.recorder.clone());
        let ours = pages.filter(|page| page % plan.hosts == number);
        let pages = Vec::from_iter(ours.map(|page| plan.page(page)).enumerate());
        let save = move |nth: usize, seed: u64| {
            let (client, grant, recorder) = (client.clone(), grant.clone(), recorder.clone());
            async move {
                for tries in 1..=TRIES {
                    let start = now();
                    let outcome = match prove(&client, &grant, seed, tries > 1).await {
                        Ok(proof) if due || nth.is_multiple_of(PAGES_PER_PROOF) => Ok(proof),
                        Ok(_) => Ok(Acknowledgment::Bulk),
                        Err(error) => Err(format!("{error:#}")),
                    };
                    let (span, is_saved) = (Span::since(start), outcome.is_ok());
                    let due = due && tries == TRIES;
                    recorder.add(Event::Write(Written { seed, span, due, outcome }));
                    if is_saved {
                        break;
                    }
                }
            }
        };
        Ok(tokio::spawn(async move {
            let start = now();
            stream::iter(pages).for_each_concurrent(WRITES, |(nth, seed)| save(nth, seed())).await;
            eprintln!("the pages are saved, in {} s", (now() - start) / 1000);
            Ok(())
        }))
    }

    /// All disks make one event, so that a record which breaks off has all of them or none.
    fn census(&mut self, round: u32) {
        let dirs = Vec::from_iter(self.fleet.running().map(|(_, node)| node.dir()));
        let count = |part: &[PathBuf]| {
            let part = part.to_vec();
            Handle::current().spawn_blocking(move || disks::census(round, part))
        };
        let (start, recorder) = (now(), self.share.recorder.clone());
        let parts = Vec::from_iter(dirs.chunks(dirs.len() / CENSUS_THREADS + 1).map(count));
        self.work.push(tokio::spawn(async move {
            let mut disks = BTreeMap::new();
            for part in parts {
                disks.extend(part.await??.disks);
            }
            recorder.add(Event::Census(Census { round, span: Span::since(start), disks }));
            Ok(())
        }));
    }

    /// Fetches the history of this host's slice and the next one's.
    fn collect_history(
        &mut self,
        phase: (Phase, Span),
        writes: Option<JoinHandle<Result<()>>>,
    ) -> Result<()> {
        let Share { plan, number, .. } = *self.share;
        if plan.has_homes() {
            self.work.extend(writes);
            return Ok(());
        }
        let slices = [number, (number + 1) % plan.hosts].map(|host| plan.slice(host));
        let recorder = self.share.recorder.clone();
        let new = Observer::new(self.scout()?, self.fleet.ticket.clone(), recorder);
        let observer = self.observer.get_or_insert(new).clone();
        self.work.push(self.share.collect_history(observer, slices.into(), phase, writes));
        Ok(())
    }

    fn measure(&mut self, phase: String) -> Result<()> {
        self.fleet.reap()?;
        let meter = self.meter.clone();
        let nodes =
            self.fleet.running().flat_map(|(_, n)| Some((n.dir(), n.process.as_ref()?.process())));
        let (nodes, recorder) = (Vec::from_iter(nodes), self.share.recorder.clone());
        let (seconds, waiting) = ((now() - self.share.start) / 1000, self.waiting.len());
        self.work.push(Handle::current().spawn_blocking(move || {
            let meter = &mut *crate::lock(&meter);
            let looks = nodes.into_iter().filter_map(look).chain([Look::at_machine("Host")]);
            let line = meter.record(looks.collect(), &recorder);
            eprintln!("{seconds} s, {phase}:{line}, {waiting} waiting");
            Ok(())
        }));
        Ok(())
    }
}

/// The key and port of `node`, if it says that it is an adult.
fn peer(node: &Node) -> Option<(PublicKey, u16)> {
    let status = Status::read(&node.dir())?;
    let is_adult = status.standing == "Adult" || status.standing == "Elder";
    Some((status.key().ok().filter(|_| is_adult)?, node.port))
}

fn look((dir, process): (PathBuf, Process)) -> Option<Look> {
    let status = Status::read(&dir)?;
    let mut look = Look::at(status.standing.as_str()?, process);
    let net = |name| (name, status.net[name].as_f64().unwrap_or(0.0));
    look.levels.push(net("connections"));
    look.counters.extend(["bytes_sent", "bytes_received", "dials", "calls", "notes"].map(net));
    Some(look)
}

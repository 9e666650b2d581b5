//! Does faults to a fleet, undoes them, and records both.

mod disk;
pub mod timeline;
pub(crate) mod victims;
pub(crate) mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_checker::record::{Event, Fault, Kind, Millis, Span, now};
use sectionstore_protocol::{Address, Prefix, PublicKey};

use self::victims::{LIARS_ZONE, Victims};
use self::wire::{Ports, Rule, Wire};
use crate::disks::Status;
use crate::fleet::Fleet;
use crate::holdings::Watch;
use crate::kit::ZONES;
use crate::observer::Observer;
use crate::process::Child;
use crate::recorder::Recorder;
use crate::town::Town;
use crate::wait_until;

/// A rolled-back elder counts among the f for this long, by when its section has moved on.
const ROLLED_BACK_MS: Millis = 60_000;
/// The kinds of liar that never send a chunk's true bytes.
const WITHHOLDERS: [&str; 3] = ["corrupter", "pretender", "refuser"];
/// The other kinds that count as failed holders.
const UNRELIABLE: [&str; 3] = ["trickler", "willing", "forger"];
const SYNCS: &str = "fsync,fdatasync";

/// Whether a fault needs root, and namespaces of the run's own.
pub(crate) fn needs_isolation(kind: Kind) -> bool {
    kind >= Kind::Partition
}

/// Whether it leaves the victim's process and disk alone, so that other faults can have those.
fn mixes(kind: Kind) -> bool {
    matches!(kind, Kind::Partition | Kind::OneWay | Kind::Loss | Kind::Delay | Kind::Clock)
}

pub(crate) struct Faults {
    pub fleet: Fleet,
    /// Whether a node that has finished leaving is replaced, instead of coming back.
    pub leavers_stay_away: bool,
    wire: Wire,
    /// The ports of each client that can be caught on the wrong side.
    clients: Vec<Ports>,
    observer: Observer,
    recorder: Recorder,
    rng: fastrand::Rng,
    active: Vec<Active>,
    /// It looks before each fault that destroys copies, so that the judge sees a repair window close.
    holdings: Watch,
    /// Keys that count among the f, and until when.
    spent: BTreeMap<PublicKey, Millis>,
    /// The nodes that are off for the night, each with its fault's id and its key.
    asleep: VecDeque<(usize, u64, PublicKey)>,
}

struct Active {
    id: u64,
    kind: Kind,
    nodes: Vec<usize>,
    until: Millis,
    /// Ending these ends the fault.
    helpers: Vec<Child>,
}

impl Faults {
    pub fn new(
        fleet: Fleet,
        wire: Wire,
        clients: Vec<Ports>,
        observer: Observer,
        recorder: Recorder,
        seed: u64,
    ) -> Self {
        let (rng, active, spent) = (fastrand::Rng::with_seed(seed), Vec::new(), BTreeMap::new());
        Self {
            fleet,
            leavers_stay_away: false,
            wire,
            clients,
            observer,
            recorder,
            rng,
            active,
            holdings: Watch::default(),
            spent,
            asleep: VecDeque::new(),
        }
    }

    /// The nodes of the liars' zone: those that have a seat, and the others.
    pub fn liars_zone(&self) -> (Vec<usize>, Vec<usize>) {
        let sections = self.observer.sections();
        let seats = sections.iter().flat_map(|section| &section.authority.seats);
        let seated: BTreeSet<_> = seats.map(|seat| seat.address).collect();
        let zone = self.fleet.nodes.keys().filter(|index| *index % ZONES == LIARS_ZONE);
        zone.partition(|index| seated.contains(&self.fleet.kit.address(**index)))
    }

    /// Turns `nodes` into liars of `kinds` in turn. Unless that is `for_good`, they may prove chunks
    /// at other times.
    pub fn plant_liars(
        &mut self,
        binary: &Path,
        kinds: &[String],
        nodes: &[usize],
        for_good: bool,
    ) -> Result<()> {
        let start = now();
        for (index, kind) in nodes.iter().zip(kinds.iter().cycle()) {
            self.fleet.node(*index).liar = Some((binary.into(), kind.clone()));
            self.fleet.start(*index)?;
            let withholds = WITHHOLDERS.contains(&kind.as_str());
            if withholds && for_good {
                self.recorder.add(Event::Withholds(self.fleet.kit.address(*index)));
            } else if withholds || UNRELIABLE.contains(&kind.as_str()) {
                self.recorder.add(Event::Unreliable(self.fleet.kit.address(*index)));
            }
        }
        self.record(fastrand::u64(..), Kind::Liar, nodes, BTreeSet::new(), start);
        Ok(())
    }

    /// Does a fault that lasts `until` then, unless it finds no victim.
    pub fn inject(&mut self, kind: Kind, until: Millis) -> Result<()> {
        let nodes = self.victims(kind);
        // An elder whose disk has stalled can be caught only at its next vote, so there must be one.
        if kind == Kind::StalledDisk {
            self.inflict_and_join(kind, nodes, until)
        } else {
            self.inflict(kind, nodes, until)
        }
    }

    /// Turns one node off for the night, or on again, if that brings the sleepers nearer to `count`.
    /// Sleeping elders count among the f, as they are not back before the census.
    pub fn sleep_towards(&mut self, count: usize) -> Result<()> {
        if self.asleep.len() < count
            && let [index] = self.victims(Kind::Night)[..]
        {
            let node = self.fleet.node(index);
            let key = Status::read(&node.dir()).context("a victim has no status")?.key()?;
            node.process = None;
            let id = self.recorder.began(Kind::Night, [node.address].into(), now());
            self.spent.insert(key, Millis::MAX);
            self.asleep.push_back((index, id, key));
        } else if self.asleep.len() > count
            && let Some((index, id, key)) = self.asleep.pop_front()
        {
            self.spent.remove(&key);
            self.fleet.start(index)?;
            self.recorder.undone(id);
        }
        Ok(())
    }

    /// Kills so many of a section's elders `until` then that the rest are no quorum, and says which section.
    pub fn behead(&mut self, until: Millis) -> Result<Option<Prefix>> {
        let nodes = self.victims(Kind::Refounding);
        let address = nodes.first().map(|index| self.fleet.kit.address(*index));
        let prefixes = self.observer.sections().into_iter().map(|section| section.prefix());
        let prefix = prefixes.into_iter().find(|p| address.is_some_and(|a| p.covers(&a)));
        self.inflict(Kind::Refounding, nodes, until).map(|()| prefix)
    }

    /// Kills one node that does not run `binary` yet, and has it come back with that at `until`,
    /// unless `percent` of the nodes do already or all others are busy. Says whether they do.
    pub fn upgrade_one(&mut self, binary: &Path, percent: usize, until: Millis) -> Result<bool> {
        let busy: BTreeSet<_> = self
            .active
            .iter()
            .filter(|it| it.kind != Kind::Join)
            .flat_map(|it| &it.nodes)
            .collect();
        let nodes = self.fleet.nodes.iter();
        let nodes =
            Vec::from_iter(nodes.filter(|(i, node)| node.process.is_some() || busy.contains(i)));
        let old = Vec::from_iter(nodes.iter().filter(|(_, node)| node.upgraded.is_none()));
        let is_done = 100 * old.len() <= (100 - percent) * nodes.len();
        let free = old.into_iter().map(|(index, _)| **index).filter(|index| !busy.contains(index));
        if let Some(index) = self.rng.choice(Vec::from_iter(free)).filter(|_| !is_done) {
            self.fleet.node(index).upgraded = Some(binary.into());
            self.inflict(Kind::Kill, vec![index], until)?;
        }
        Ok(is_done)
    }

    /// Hits just so many honest elders of every section that the rest are no quorum, and gives them
    /// all a join to decide. No other fault may be in force.
    pub fn try_elders(&mut self, kind: Kind, until: Millis) -> Result<()> {
        for section in self.observer.sections() {
            let seats = &section.authority.seats;
            let elders = self.fleet.running().filter(|(_, node)| {
                node.liar.is_none() && seats.iter().any(|seat| seat.address == node.address)
            });
            let elders = elders.map(|(index, _)| index).take((seats.len() - 1) / 3 + 1).collect();
            self.inflict_and_join(kind, elders, until)?;
        }
        Ok(())
    }

    fn inflict_and_join(&mut self, kind: Kind, nodes: Vec<usize>, until: Millis) -> Result<()> {
        let joiner = nodes.first().and_then(|index| self.joiner_beside(*index));
        self.inflict(kind, nodes, until)?;
        // The judge cannot tell which of two things in one millisecond came first.
        std::thread::sleep(Duration::from_millis(2));
        self.inflict(Kind::Join, Vec::from_iter(joiner), until)
    }

    /// An unused invite for the section of node `index`.
    fn joiner_beside(&self, index: usize) -> Option<usize> {
        let (sections, address) = (self.observer.sections(), self.fleet.kit.address(index));
        let prefix = sections.iter().map(|s| s.prefix()).find(|prefix| prefix.covers(&address))?;
        victims::unused(&self.fleet).find(|unused| prefix.covers(&self.fleet.kit.address(*unused)))
    }

    fn inflict(&mut self, kind: Kind, nodes: Vec<usize>, until: Millis) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        if matches!(kind, Kind::EmptyDisk | Kind::Replace | Kind::Corruption) {
            self.holdings.look(&self.fleet, &self.recorder)?;
        }
        let start = now();
        let mut fault = Active { id: fastrand::u64(..), kind, nodes, until, helpers: Vec::new() };
        let mut chunks = BTreeSet::new();
        let rules = self.rules(&fault);
        if rules.is_empty() {
            for index in &fault.nodes {
                fault.helpers.extend(self.hit(kind, *index, until, &mut chunks)?);
            }
        } else {
            self.wire.set(fault.id, rules)?;
        }
        self.record(fault.id, kind, &fault.nodes, chunks, start);
        self.active.push(fault);
        Ok(())
    }

    /// Undoes the faults that last until `time` or less.
    pub fn undo(&mut self, time: Millis) -> Result<()> {
        self.fleet.reap()?;
        self.fleet.ticket = self.observer.ticket();
        let due: Vec<_> = self.active.extract_if(.., |fault| fault.until <= time).collect();
        for Active { id, kind, nodes, helpers, .. } in due {
            if kind == Kind::OldDisk {
                self.holdings.look(&self.fleet, &self.recorder)?;
            }
            if matches!(kind, Kind::OldDisk | Kind::EmptyDisk) {
                nodes.iter().for_each(|index| self.holdings.forget(*index));
            }
            let start = now();
            drop(helpers);
            if mixes(kind) && kind != Kind::Clock {
                self.wire.set(id, Vec::new())?;
            }
            nodes.into_iter().try_for_each(|index| self.heal(kind, index))?;
            self.recorder.add(Event::Undone(id, Span::since(start)));
        }
        Ok(())
    }

    fn victims(&mut self, kind: Kind) -> Vec<usize> {
        let exclusive = self.active.iter().filter(|fault| !mixes(fault.kind));
        let taken: BTreeSet<_> = exclusive.flat_map(|fault| &fault.nodes).collect();
        let free = self.fleet.running().filter(|(index, node)| {
            !taken.contains(index) && node.liar.is_none() && Status::read(&node.dir()).is_some()
        });
        let spent = self.spent.iter().filter(|(_, until)| now() < **until);
        let mut victims = Victims {
            rng: &mut self.rng,
            fleet: &self.fleet,
            sections: &self.observer.sections(),
            free: free.map(|(index, node)| (node.address, index)).collect(),
            spent: spent.map(|(key, _)| *key).collect(),
        };
        victims.choose(kind)
    }

    fn rules(&mut self, fault: &Active) -> Vec<Rule> {
        let nodes = fault.nodes.iter().filter_map(|index| Some(self.fleet.nodes.get(index)?.port));
        let clients = self.clients.iter().filter(|_| self.rng.u8(..4) == 0).flatten().copied();
        let ports: Ports = nodes.chain(clients).collect();
        let has_a_relay = Town::relay_ports().iter().any(|port| ports.contains(port));
        if self.fleet.town.is_some() && has_a_relay && mixes(fault.kind) {
            self.recorder.add(Event::HitRelay(fault.id));
        }
        match fault.kind {
            Kind::Partition => vec![Rule::Mute(ports.clone()), Rule::Deaf(ports)],
            Kind::OneWay if self.rng.bool() => vec![Rule::Mute(ports)],
            Kind::OneWay => vec![Rule::Deaf(ports)],
            Kind::Loss => vec![Rule::Lossy(ports, self.rng.u8(1..=30))],
            Kind::Delay => vec![Rule::Late(ports)],
            _ => Vec::new(),
        }
    }

    fn hit(
        &mut self,
        kind: Kind,
        index: usize,
        until: Millis,
        damaged: &mut BTreeSet<Address>,
    ) -> Result<Option<Child>> {
        if kind == Kind::Join {
            return self.fleet.add(index).map(|()| None);
        }
        let node = self.fleet.node(index);
        if matches!(kind, Kind::OldDisk | Kind::EmptyDisk | Kind::Replace) {
            let key = Status::read(&node.dir()).context("a victim has no status")?.key()?;
            let is_lost = kind != Kind::OldDisk;
            self.spent.insert(key, if is_lost { Millis::MAX } else { until + ROLLED_BACK_MS });
        }
        match kind {
            Kind::Pause => node.signal(Signal::STOP)?,
            Kind::Leave => {
                // The signal would end a process that is too new to catch it.
                let pid = node.process.as_ref().map(|process| process.process().0);
                wait_until("a leaver to start", || {
                    Ok(Status::read(&node.dir()).map(|it| it.pid) == pid)
                })?;
                node.signal(Signal::USR1)?;
            }
            Kind::OldDisk => disk::back_up(node)?,
            Kind::Corruption => {
                let chunks = disk::corrupt(node, &mut self.rng)?;
                self.holdings.damage(index, &chunks);
                damaged.extend(chunks);
            }
            Kind::FullDisk => disk::fill(node)?,
            Kind::SlowDisk => {
                let delay = Duration::from_millis(self.rng.u64(100..2000));
                return disk::slow(node, &format!("{SYNCS},openat"), delay).map(Some);
            }
            Kind::StalledDisk => {
                return disk::slow(node, SYNCS, Duration::from_secs(600)).map(Some);
            }
            Kind::Clock => {
                let seconds = self.rng.i64(-9..=9) * 10_i64.pow(self.rng.u32(..=8));
                node.clock.iter().try_for_each(|clock| set_clock(clock, seconds))?;
            }
            _ => {
                ensure!(!mixes(kind), "{kind:?} is no fault of one node");
                node.process = None;
            }
        }
        Ok(None)
    }

    fn heal(&mut self, kind: Kind, index: usize) -> Result<()> {
        let node = self.fleet.node(index);
        match kind {
            Kind::Pause => node.signal(Signal::CONT),
            Kind::FullDisk => disk::make_room(node),
            Kind::Clock => node.clock.iter().try_for_each(|clock| set_clock(clock, 0)),
            Kind::OldDisk => {
                node.process = None;
                disk::restore(node)?;
                self.fleet.start(index)
            }
            Kind::EmptyDisk => {
                disk::wipe(node)?;
                self.fleet.start(index)
            }
            Kind::Replace => self.replace(index),
            Kind::Leave if self.leavers_stay_away && node.process.is_none() => {
                self.recorder.add(Event::Departed(node.address));
                self.replace(index)
            }
            Kind::Kill
            | Kind::Leave
            | Kind::Zone
            | Kind::Blackout
            | Kind::LostQuorum
            | Kind::Refounding => self.fleet.start(index),
            _ => Ok(()),
        }
    }

    fn replace(&mut self, index: usize) -> Result<()> {
        disk::wipe(self.fleet.node(index))?;
        let unused = victims::unused(&self.fleet).next();
        self.fleet.add(unused.context("the invites have run out")?)
    }

    fn record(
        &self,
        id: u64,
        kind: Kind,
        nodes: &[usize],
        chunks: BTreeSet<Address>,
        start: Millis,
    ) {
        let nodes = nodes.iter().map(|index| self.fleet.kit.address(*index)).collect();
        let span = Span::since(start);
        self.recorder.add(Event::Fault(Fault { id, kind, nodes, chunks, span }));
    }
}

/// The library may read the file at any moment, so it is replaced whole.
fn set_clock(clock: &Path, seconds: i64) -> Result<()> {
    let next = clock.with_extension("next");
    fs::write(&next, format!("{seconds:+}"))?;
    Ok(fs::rename(next, clock)?)
}

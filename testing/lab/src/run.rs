//! A whole run on one machine.
//!
//! The network grows, and then goes through rounds. In a round's *storm*, faults come and go under
//! load. Then they are undone, and the disks are counted until the copies are in place or the three
//! minutes are over. Then what was saved is read back, and every section must take writes. In every
//! third round, some disks stay full and one section stays without a quorum until all that is done.
//!
//! The last rounds are *trials*, with one fault in a still network: every section is asked to admit
//! a node while one elder too many is dead, or cannot sync. None may. A storm seldom shows that, as
//! its faults overlap and then leave too few elders even for a wrong decision.

use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use sectionstore_checker::judge::{self, REPAIR_MS};
use sectionstore_checker::record::{Event, Kind, Millis, now};
use sectionstore_client::Client;
use sectionstore_protocol::Ticket;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::release::PROTOCOL;
use tokio::runtime::{Handle, Runtime};
use tokio::time::timeout;

use crate::faults::wire::{self, Ports, Wire};
use crate::faults::{Faults, needs_isolation, victims};
use crate::fleet::{Fleet, Site, free_port};
use crate::gateway::GatewayProcess;
use crate::kit::{self, Kit};
use crate::load::files::{CACHE_MIB, Files};
use crate::load::names::Names;
use crate::load::notices::Notices;
use crate::load::recorded::{CLIENTS, RecordedLoad};
use crate::observer::Observer;
use crate::recorder::Recorder;
use crate::town::Town;
use crate::{disks, process, wait_until};

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const TICK: Duration = Duration::from_millis(200);
/// Nodes that join at once while the network grows.
const WAVE: usize = 32;
/// How long a wave may take on a slow machine.
const WAVE_MS: Millis = 360_000;
/// A fault lasts from less than it takes to notice it, to well beyond a removal.
const FAULT_MS: std::ops::Range<Millis> = 1000..45_000;
const NAMES_AHEAD_MS: Millis = 8000;
const TRIALS: [Kind; 2] = [Kind::StalledDisk, Kind::LostQuorum];
/// Time for a new node to find its elders, and for them to get past f+1 dead proposers.
const TRIAL: Duration = Duration::from_secs(20);
/// Longer than `steward refound` takes, so that none is under way when the old elders return.
const REFOUND_MS: Millis = 45_000;
/// Time for an order that needs no quorum to be given, and to spread.
const LAST_ORDER: Duration = Duration::from_secs(45);
const LEEWAY_MS: Millis = 2000;
const BETWEEN_CENSUSES: Duration = Duration::from_secs(2);

/// What to run.
#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The `sectionstore` binary to check
    #[arg(long, default_value = "target/release/sectionstore")]
    pub binary: PathBuf,
    /// A new folder for the record and the logs
    #[arg(long)]
    pub out: PathBuf,
    /// Decides the load, and the kinds and times of the faults. The keys are new in every run
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Nodes to start with. Up to a quarter more join
    #[arg(long, default_value_t = 210)]
    pub nodes: usize,
    /// Flags for `steward init`
    #[arg(long, default_value = kit::PARAMETERS, allow_hyphen_values = true)]
    pub parameters: String,
    /// Begin only once a section seats so many elders, and fail if none comes to
    #[arg(long, default_value_t = 1)]
    pub seats: usize,
    /// Further options of `sectionstore node`, such as '--capacity 10GB'. Several are dealt in turn
    #[arg(long, allow_hyphen_values = true)]
    pub node_flags: Vec<String>,
    /// Storms, each followed by a calm and a census
    #[arg(long, default_value_t = 4)]
    pub rounds: u32,
    /// The seconds of each storm
    #[arg(long, default_value_t = 150)]
    pub storm: u64,
    /// The mean seconds between faults
    #[arg(long, default_value_t = 2.5)]
    pub gap: f64,
    /// Operations each second. Three in ten are writes
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Further operations each second, on files of several full chunks
    #[arg(long, default_value_t = 0)]
    pub file_rate: u32,
    /// Further commands each second, or pairs of them, that change and fetch named collections
    #[arg(long, default_value_t = 0)]
    pub name_rate: u32,
    /// The steward withdraws, gives back and purges chunks, and revokes grants, during the storms
    #[arg(long)]
    pub notices: bool,
    /// A third of the nodes go off during every other storm, and come back during the next
    #[arg(long)]
    pub nights: bool,
    /// In each storm one section loses its quorum, and is re-founded. Give the nodes --refound-after
    #[arg(long, conflicts_with = "notices")]
    pub refound: bool,
    /// Put the nodes behind NAT and the links of mixed homes, with two relays. At most 248 can ever start
    #[arg(long, requires = "isolate")]
    pub homes: bool,
    /// A node that has finished leaving takes its disk with it, and a new one joins
    #[arg(long)]
    pub leavers_stay_away: bool,
    /// The kinds of fault [default: all that can be done]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Kind>,
    /// Run in namespaces, with a disk for each node. Partitions and all later kinds of fault need
    /// this, and it needs Linux, root, nft, strace and libfaketime
    #[arg(long)]
    pub isolate: bool,
    /// Where libfaketime is
    #[arg(long, default_value_t = format!(
        "/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH))]
    pub faketime: String,
    /// The kinds of liar, which take over nodes in turn
    #[arg(long, value_delimiter = ',')]
    pub liars: Vec<String>,
    /// How many nodes lie, of at most a fifth [default: a tenth]
    #[arg(long)]
    pub liar_count: Option<usize>,
    /// The liars join at addresses that get them f seats in a section, and three of a chunk's
    /// holders. In each round they all tell the same lie, and the kinds take turns
    #[arg(long, requires = "liars")]
    pub collude: bool,
    /// The binary of this tree, if `--binary` is of the last release. Nodes are restarted with it during the storms
    #[arg(long, conflicts_with = "liars")]
    pub upgrade_to: Option<PathBuf>,
    /// The percentage of the nodes that runs it in each round, and 100 in later ones
    #[arg(long, value_delimiter = ',', default_value = "50,90", value_parser = clap::value_parser!(u8).range(..=100))]
    pub upgraded: Vec<u8>,
    /// The binary that takes `KIND node ...`
    #[arg(long, default_value = "target/release/liar")]
    pub liar_binary: PathBuf,
}

impl Options {
    fn kinds(&self) -> Result<Vec<Kind>> {
        let is_possible = |kind: &Kind| {
            (self.isolate || !needs_isolation(*kind)) && !(self.homes && *kind == Kind::Delay)
        };
        ensure!(self.faults.iter().all(is_possible), "some need --isolate, and delay no --homes");
        let is_chosen = |kind: &Kind| self.faults.is_empty() || self.faults.contains(kind);
        Ok(Kind::value_variants().iter().copied().filter(is_possible).filter(is_chosen).collect())
    }
}

struct Run<'a> {
    options: &'a Options,
    kinds: Vec<Kind>,
    /// The kinds that have yet to get their turn.
    deck: Vec<Kind>,
    rng: fastrand::Rng,
    faults: Faults,
    load: Arc<RecordedLoad>,
    files: Option<Arc<Files>>,
    names: Option<Arc<Names>>,
    notices: Option<Arc<Notices>>,
    observer: Observer,
    recorder: Recorder,
}

/// Makes the record `record` in the folder `options.out`. With `options.isolate`, the process must
/// be in new namespaces for the network and for mounts.
pub fn run(options: &Options) -> Result<()> {
    ensure!(!options.out.join("record").exists(), "{:?} has a record already", options.out);
    if options.isolate {
        process::output(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    }
    let data = tempfile::Builder::new().prefix("sectionstore-lab-").tempdir()?;
    if options.isolate {
        process::output(Command::new("mount").args(["-t", "tmpfs", "data"]).arg(data.path()))?;
    }
    let runtime = Runtime::new()?;
    let _entered = runtime.enter();
    let (port, _reserved) = reserve_ports()?;
    let result = Run::start(options, data.path().into(), port).and_then(Run::rounds);
    if options.isolate {
        process::output(Command::new("umount").arg("--lazy").arg(data.path()))?;
    }
    result
}

/// The first of 500 ports that no other run on this machine takes while the listener lives.
///
/// A node that is down holds no port, so that a port is free does not show that it is nobody's. They are
/// below those that the system hands out, and those that the tests pick for themselves.
pub fn reserve_ports() -> Result<(u16, TcpListener)> {
    let reserve = |first| Some((first, TcpListener::bind((LOOPBACK, first + 499)).ok()?));
    let reserved = (10_000..20_000).step_by(500).find_map(reserve);
    let (first, listener) = reserved.context("too many runs at once: give --isolate")?;
    Ok((free_port(LOOPBACK, first)?, listener))
}

impl<'a> Run<'a> {
    fn start(options: &'a Options, data: PathBuf, port: u16) -> Result<Self> {
        let (kinds, recorder) = (options.kinds()?, Recorder::open(&options.out)?);
        let town = options.homes.then(Town::new).transpose()?;
        let (founder, ip) = match town {
            Some(_) => (Town::founder(), Ipv4Addr::UNSPECIFIED.into()),
            None => ((LOOPBACK, port).into(), LOOPBACK),
        };
        let mut kit = Kit::found(
            &options.binary,
            &data.join("kit"),
            founder,
            &options.parameters,
            kit::INVITES,
        )?;
        town.iter().try_for_each(|town| town.start_relays(&mut kit, &options.out))?;
        let kit = Arc::new(kit);
        let reshapes = [Kind::Join, Kind::Leave].iter().all(|kind| kinds.contains(kind));
        let must_reshape = reshapes && options.nodes >= 200;
        recorder.add(Event::Network { genesis: kit.ticket.genesis.clone(), must_reshape });

        let faketime = kinds.contains(&Kind::Clock).then(|| PathBuf::from(&options.faketime));
        ensure!(faketime.iter().all(|library| library.exists()), "no {}", options.faketime);
        let script = data.join("rules");
        let (binary, out, own_disks) =
            (options.binary.clone(), options.out.clone(), options.isolate);
        let (first_port, flags) = (founder.port(), options.node_flags.clone());
        let site = Site { binary, data, out, ip, first_port, own_disks, faketime, flags };
        let mut fleet = Fleet::new(site, kit.clone(), recorder.clone())?;
        fleet.town.clone_from(&town);
        let (client, spared) = connect(options, &kit.ticket)?;
        let observer = Observer::start(client, kit.ticket.clone(), recorder.clone());
        grow(&mut fleet, &observer, &Vec::from_iter(0..options.nodes))?;
        wait_until(&format!("a section with {} elders", options.seats), || {
            Ok(observer.sections().iter().any(|it| it.authority.seats.len() >= options.seats))
        })?;

        let ticket = observer.ticket();
        let clients = (0..CLIENTS).map(|_| connect(options, &ticket));
        let (clients, mut ports) = clients.collect::<Result<(Vec<_>, Vec<_>)>>()?;
        if town.is_some() {
            // The clients share a machine, so it is the relays that get caught on the wrong side.
            ports = Town::relay_ports().map(|port| Ports::from([port])).into();
        }
        let gateway =
            GatewayProcess::start(&options.binary, &options.out, "map", &ticket, &kit.grant)?;
        let mut rng = fastrand::Rng::with_seed(options.seed);
        let load =
            RecordedLoad::new(clients, gateway, kit.grant.clone(), recorder.clone(), rng.u64(..));
        let (wire, seed) = (Wire::new(spared, script, town), rng.u64(..));
        let mut faults = Faults::new(fleet, wire, ports, observer.clone(), recorder.clone(), seed);
        faults.leavers_stay_away = options.leavers_stay_away;
        let Options { binary, out, .. } = options;
        let caching = (options.file_rate > 0).then(|| {
            let binary = options.upgrade_to.as_ref().unwrap_or(binary);
            let command = std::process::Command::new(binary);
            GatewayProcess::with_cache(command, out, "files-map", &ticket, &kit.grant, CACHE_MIB)
        });
        let files = caching.transpose()?.map(|it| Files::new(it, load.clone(), recorder.clone()));
        let names = (options.name_rate > 0)
            .then(|| Names::new(binary, &kit, load.clone(), observer.clone(), recorder.clone()));
        let names = names.transpose()?;
        let notices = options.notices.then(|| {
            let (load, observer, recorder) = (load.clone(), observer.clone(), recorder.clone());
            let (withdrawn, revoked) = Default::default();
            Arc::new(Notices { kit, load, observer, recorder, withdrawn, revoked })
        });
        Ok(Self {
            options,
            kinds,
            deck: Vec::new(),
            rng,
            faults,
            load,
            files,
            names,
            notices,
            observer,
            recorder,
        })
    }

    fn rounds(mut self) -> Result<()> {
        let (options, runtime) = (self.options, Handle::current());
        let coalition = self.choose_liars()?;
        // So that the first storm meets names that have versions.
        if let Some(names) = self.names.clone() {
            runtime.block_on(names.run(options.name_rate, now() + NAMES_AHEAD_MS, self.rng.fork()));
        }
        for round in 1..=options.rounds {
            let is_last = round == options.rounds;
            if let Some(kind) = options.liars.chunks(1).cycle().nth(round as usize - 1)
                && options.collude
            {
                self.faults.plant_liars(&options.liar_binary, kind, &coalition, false)?;
            }
            self.load.start(options.rate, self.observer.clone());
            let filing = self.files.clone().map(|files| {
                let until = now() + options.storm * 1000;
                runtime.spawn(files.run(options.file_rate, until, self.rng.fork()))
            });
            let naming = self.names.clone().map(|names| {
                let until = now() + options.storm * 1000;
                runtime.spawn(names.run(options.name_rate, until, self.rng.fork()))
            });
            let mut ordering = self.notices.clone().map(|notices| {
                runtime.spawn(notices.run(now() + options.storm * 1000, self.rng.fork()))
            });
            self.storm(round)?;
            self.load.stop();
            let lasts = round % 3 == 0 && !is_last;
            for kind in [Kind::FullDisk, Kind::LostQuorum] {
                if lasts && self.kinds.contains(&kind) {
                    self.faults.inject(kind, Millis::MAX)?;
                }
            }
            self.calm(round)?;
            runtime.block_on(self.load.drain());
            filing.map(|filing| runtime.block_on(filing)).transpose()?;
            naming.map(|naming| runtime.block_on(naming)).transpose()?;
            // A withdrawal or a purge needs the quorum of every section, so it may outlast this calm.
            let patience = if lasts { LAST_ORDER } else { Duration::MAX };
            if let Some(orders) = &mut ordering
                && let Ok(result) = runtime.block_on(timeout(patience, orders))
            {
                result??;
                ordering = None;
            }
            self.notices.iter().for_each(|notices| runtime.block_on(notices.sweep()));
            if let Some(names) = self.names.as_ref().filter(|_| is_last) {
                runtime.block_on(names.sweep(&mut self.rng));
            }
            runtime.block_on(self.load.sweep(is_last));
            self.files.iter().for_each(|files| runtime.block_on(files.sweep()));
            if !lasts {
                runtime.block_on(self.load.probe());
            }
            self.faults.undo(Millis::MAX)?;
            ordering.map(|orders| runtime.block_on(orders)?).transpose()?;
            if options.upgrade_to.is_some() {
                self.check_upgrade(round)?;
            }
        }
        self.trials()?;
        runtime.block_on(self.observer.finish());
        Ok(())
    }

    /// Plants the liars, elders first. If they collude it only says who they are, and waits for their seats.
    fn choose_liars(&mut self) -> Result<Vec<usize>> {
        let Options { liars, liar_binary, liar_count, nodes, collude, .. } = self.options;
        let count = liar_count.unwrap_or(nodes / 10);
        if *collude {
            let mut coalition = victims::coalition(&self.faults.fleet, count);
            grow(&mut self.faults.fleet, &self.observer, &coalition)?;
            let params = *self.faults.fleet.kit.network.params();
            let is_due = |section: &Section| section.due_handover(&params).is_some();
            wait_until("the liars' seats", || Ok(!self.observer.sections().iter().any(is_due)))?;
            coalition.extend(self.faults.liars_zone().0.into_iter().filter(|index| index < nodes));
            return Ok(coalition);
        } else if !liars.is_empty() {
            let (seated, others) = self.faults.liars_zone();
            let nodes = Vec::from_iter(seated.into_iter().chain(others).take(count));
            self.faults.plant_liars(liar_binary, liars, &nodes, true)?;
        }
        Ok(Vec::new())
    }

    /// Takes a section's quorum away until `end`, and has the steward re-found it in the background.
    fn refound(&mut self, end: Millis) -> Result<()> {
        let Some(prefix) = self.faults.behead(end)? else { return Ok(()) };
        let (kit, observer) = (self.faults.fleet.kit.clone(), self.observer.clone());
        let attempt =
            move || kit.steward(&format!("refound /{prefix} --yes --ticket {}", observer.ticket()));
        thread::spawn(move || {
            while now() + REFOUND_MS < end && attempt().is_err() {
                sleep(TICK);
            }
        });
        Ok(())
    }

    fn trials(&mut self) -> Result<()> {
        self.recorder.add(Event::Trials(now()));
        let kinds = Vec::from_iter(TRIALS.into_iter().filter(|kind| self.kinds.contains(kind)));
        for (kind, round) in kinds.into_iter().zip(self.options.rounds + 1..) {
            self.faults.try_elders(kind, Millis::MAX)?;
            sleep(TRIAL);
            self.faults.undo(Millis::MAX)?;
            self.calm(round)?;
        }
        Ok(())
    }

    /// Deals the kinds like cards, so that each gets its turn.
    fn storm(&mut self, round: u32) -> Result<()> {
        let end = now() + self.options.storm * 1000;
        let mut next = now();
        if self.options.refound {
            self.refound(end)?;
        }
        while now() < end {
            if self.options.nights {
                // Dusk and dawn take the first four fifths of a storm.
                let third = self.options.nodes / 3;
                let left = end.saturating_sub(now() + self.options.storm * 200) as usize;
                let waiting = third * left / (self.options.storm as usize * 800);
                self.faults.sleep_towards(if round % 2 == 1 {
                    third - waiting
                } else {
                    waiting
                })?;
            }
            if now() >= next {
                if self.deck.is_empty() {
                    self.deck.clone_from(&self.kinds);
                    self.rng.shuffle(&mut self.deck);
                }
                let until = now() + self.rng.u64(FAULT_MS);
                let has_room = self.faults.fleet.running().count() < self.options.nodes * 5 / 4;
                if let Some(kind) = self.deck.pop().filter(|kind| *kind != Kind::Join || has_room) {
                    self.faults.inject(kind, until)?;
                }
                next += (self.rng.f64() * self.options.gap * 2000.0) as Millis;
            }
            self.upgrade_one(round)?;
            self.faults.undo(now())?;
            sleep(TICK);
        }
        self.faults.undo(Millis::MAX)?;
        // Some were busy with other faults, or have only just joined.
        while !self.upgrade_one(round)? {
            sleep(TICK);
            self.faults.undo(Millis::MAX)?;
        }
        Ok(())
    }

    /// Says whether the round has all the upgraded nodes that it should have.
    fn upgrade_one(&mut self, round: u32) -> Result<bool> {
        let Some(binary) = &self.options.upgrade_to else { return Ok(true) };
        let percent = self.options.upgraded.get(round as usize - 1).copied().unwrap_or(100);
        self.faults.upgrade_one(binary, percent.into(), now())
    }

    /// The checker knows nothing of releases. So that a run cannot pass without having tried the
    /// next rules, they must be in force once all have upgraded. A section may lag for a moment.
    fn check_upgrade(&self, round: u32) -> Result<()> {
        let nodes = Vec::from_iter(self.faults.fleet.running().map(|(_, n)| n.upgraded.is_some()));
        let upgraded = nodes.iter().filter(|is_upgraded| **is_upgraded).count();
        let rules = crate::wait_for("every section to start on the next rules", || {
            let rules = Vec::from_iter(self.observer.sections().iter().map(|it| it.protocol));
            ensure!(upgraded < nodes.len() || rules.iter().all(|it| *it == PROTOCOL), "{rules:?}");
            Ok(rules)
        })?;
        let all = nodes.len();
        eprintln!("round {round}: {upgraded} of {all} nodes are upgraded; the rules are {rules:?}");
        Ok(())
    }

    /// Records the first census that the judge is content with, or else the last that is in time.
    fn calm(&mut self, round: u32) -> Result<()> {
        let since = now();
        let mut last = None;
        let census = loop {
            sleep(BETWEEN_CENSUSES);
            self.faults.fleet.reap()?;
            let dirs = Vec::from_iter(self.faults.fleet.running().map(|(_, node)| node.dir()));
            // Among hundreds of busy nodes it could otherwise take a minute. Only root may go first.
            let counting = thread::spawn(move || {
                rustix::process::setpriority_process(None, -20).ok();
                disks::census(round, dirs)
            });
            let census = counting.join().expect("a census has panicked")?;
            // The judge counts from the last fault, which was a moment before this calm.
            if census.span.end + LEEWAY_MS > since + REPAIR_MS {
                break last.unwrap_or(census);
            }
            Handle::current().block_on(self.observer.fetch());
            if self.recorder.look(|events| judge::is_settled(events, &census)) {
                break census;
            }
            last = Some(census);
        };
        let seconds = (census.span.end - since) / 1000;
        eprintln!("round {round}: the census was {seconds} s after the last fault");
        self.recorder.add(Event::Census(census));
        Ok(())
    }
}

fn connect(options: &Options, ticket: &Ticket) -> Result<(Client, Ports)> {
    Handle::current().block_on(async {
        if options.isolate {
            wire::connect(ticket).await
        } else {
            Ok((Client::connect(ticket, None).await?, Ports::new()))
        }
    })
}

fn grow(fleet: &mut Fleet, observer: &Observer, nodes: &[usize]) -> Result<()> {
    for wave in nodes.chunks(WAVE) {
        fleet.ticket = observer.ticket();
        wave.iter().try_for_each(|index| fleet.add(*index))?;
        let deadline = now() + WAVE_MS;
        while !fleet.nodes.values().all(|node| node.stands_as("Adult") || node.stands_as("Elder"))
            || observer.adults() < fleet.nodes.len()
        {
            fleet.reap()?;
            ensure!(fleet.running().count() == fleet.nodes.len(), "a node has ended: see its log");
            ensure!(
                now() < deadline,
                "the first {} nodes do not all become adults",
                fleet.nodes.len()
            );
            sleep(TICK);
        }
    }
    eprintln!("{} nodes are adults, in {} sections", fleet.nodes.len(), observer.sections().len());
    Ok(())
}

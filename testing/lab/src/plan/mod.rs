//! A run of thousands of nodes on any number of machines, which never talk to each other.
//!
//! Every machine gets the same plan, and the number of its *share* in it. A *host*'s share is
//! nodes, their faults, and a slice of the address space to fill. A *reader*'s is a gateway and
//! load. The phases follow each other by the clock, from a common start, and each share writes a
//! record of its own. Any one of those may be lost: each names the whole plan, and two hosts fetch
//! the history of each slice. If each host is a home with one node, the gateways fetch it instead.

mod host;
mod plant;
mod reader;
mod script;
mod times;
mod usage;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_checker::content::{self, PAGE_BYTES, SCAN_BYTES};
use sectionstore_checker::record::{Event, Millis, Span, now};
use sectionstore_protocol::Address;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use self::script::Kind;
pub use self::script::Phase;
use crate::kit::{Kit, ZONES};
use crate::machine::{Paths, Place};
use crate::observer::Observer;
use crate::recorder::Recorder;

/// What all machines do, and which part of it is this one's.
#[derive(Debug, clap::Parser)]
pub struct Plan {
    #[command(flatten)]
    paths: Paths,
    #[command(flatten)]
    place: Place,
    /// This machine's share: first come the hosts, then the gateways [default: all of them]
    #[arg(long, requires = "start")]
    share: Option<usize>,
    /// When the first phase starts, in seconds since 1970 [default: now]
    #[arg(long)]
    start: Option<u64>,
    /// Machines that run nodes. With a multiple of five, host H is all in zone H % 5
    #[arg(long, default_value_t = 1, value_parser = at_least_one)]
    hosts: usize,
    /// How fast each host is, in any unit. The nodes of a zone are shared out in proportion
    #[arg(long, value_delimiter = ',', value_parser = at_least_one)]
    speeds: Vec<usize>,
    /// Machines that run a gateway and its load
    #[arg(long, default_value_t = 1, value_parser = at_least_one)]
    gateways: usize,
    /// The phases, each as KIND[=NUMBER[+JOINS]]:SECONDS[@READSxGATEWAYS]
    #[arg(long, required = true, value_delimiter = ',', long_help = script::HELP)]
    phases: Vec<Phase>,
    /// Decides who joins and leaves when, and what is read
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Reads of records each second, at each gateway
    #[arg(long, default_value_t = 50.0)]
    reads: f64,
    /// The share of those that are of any record. The others favour popular ones
    #[arg(long, default_value_t = 0.2)]
    crawled: f64,
    /// Only so many records are popular [default: all]
    #[arg(long, value_parser = at_least_one)]
    popular: Option<usize>,
    /// For each read of a planted record, so many new scans of 1 MiB are uploaded, up to 1
    #[arg(long, default_value_t = 0.0)]
    uploads: f64,
    /// Other operations each second, beside each gateway. Three in ten are writes
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The gateways' cache
    #[arg(long, default_value_t = 0)]
    cache_mib: u32,
    /// A host starts no node while this many of its own have yet to become adults
    #[arg(long, default_value_t = 48, value_parser = at_least_one)]
    joining: usize,
    /// Leave every section a quorum. It counts only a host's own nodes, so it is for one host
    #[arg(long)]
    keep_quorums: bool,
    /// A host leaves its nodes running at its end, as a slower machine may still need them
    #[arg(long, requires = "share")]
    leave_running: bool,
}

fn at_least_one(text: &str) -> Result<usize> {
    Ok(text.parse::<std::num::NonZeroUsize>()?.get())
}

/// One share of a plan that is under way.
struct Share<'a> {
    plan: &'a Plan,
    kit: Arc<Kit>,
    /// Among the hosts, or among the gateways.
    number: usize,
    start: Millis,
    out: PathBuf,
    recorder: Recorder,
}

impl Plan {
    /// Plays this machine's shares to the end. Share N's record is `N/record` under `--out`.
    pub fn play(&self) -> Result<()> {
        let kit = Arc::new(Kit::open(&self.paths.kit)?);
        let plants = Vec::from_iter(self.phases.iter().map(|phase| phase.kind == Kind::Plant));
        let fits = if plants.contains(&true) { SCAN_BYTES..=SCAN_BYTES } else { PAGE_BYTES..=!0 };
        ensure!(
            fits.contains(&kit.network.params().chunk_bytes()),
            "found the network with `--chunk-kib {}` among its parameters",
            fits.start() >> 10
        );
        let has_zones = self.speeds.len() == self.hosts && self.hosts.is_multiple_of(ZONES);
        ensure!(self.speeds.is_empty() || has_zones, "give a speed for each of 5, 10, … hosts");
        let grown = self.phases.iter().take_while(|phase| phase.kind == Kind::Grow).count().max(1);
        let is_in_place = plants.iter().enumerate().all(|(nth, is)| !is || nth == grown);
        ensure!(is_in_place, "plant comes right after the growth");
        kit.scans(self.scans(kit.network.params().copies()))?;
        let joins = self.joins();
        ensure!(joins <= kit.invites.len(), "found the network with `--invites {joins}`");
        let all = 0..self.hosts + self.gateways;
        ensure!(self.share.is_none_or(|share| all.contains(&share)), "the shares are {all:?}");
        let (start, runtime) = (self.start.map_or(now(), |start| start * 1000), Runtime::new()?);
        let play = |number: usize, playing: Arc<()>| {
            let (_entered, out) = (runtime.enter(), self.paths.out.join(number.to_string()));
            ensure!(!out.join("record").exists(), "{out:?} has a record already");
            let (kit, recorder) = (kit.clone(), Recorder::open(&out)?);
            let share = Share { plan: self, kit, number, start, out, recorder };
            share.announce();
            let recorder = share.recorder.clone();
            let fleet = match number.checked_sub(self.hosts) {
                None => Some(host::play(&share)?),
                Some(number) => reader::play(&Share { number, ..share }).map(|()| None)?,
            };
            // The other shares' last reads and writes need these nodes too.
            let others = Arc::downgrade(&playing);
            drop(playing);
            while others.strong_count() > 0 {
                thread::sleep(Duration::from_millis(50));
            }
            drop(fleet);
            recorder.add(Event::Finished(number));
            Ok(())
        };
        thread::scope(|scope| {
            let ours = all.filter(|number| self.share.is_none_or(|share| share == *number));
            let playing = ours.zip(std::iter::repeat(Arc::new(())));
            let spawn = |(number, playing)| scope.spawn(move || play(number, playing));
            let threads = Vec::from_iter(playing.map(spawn));
            threads.into_iter().try_for_each(|t| t.join().map_err(|_| anyhow!("a panic"))?)
        })
    }

    /// Hosts that are played on one machine keep apart, with room for ports that are taken.
    fn first_port(&self, host: usize) -> Result<u16> {
        let apart = if self.share.is_some() { 0 } else { 2 * self.joins().div_ceil(self.hosts) };
        u16::try_from(usize::from(self.place.port) + host * apart).context("give a lower --port")
    }

    /// Whether each host has one node at most, so that dozens would fetch the same history.
    fn has_homes(&self) -> bool {
        self.hosts >= self.joins()
    }

    /// The addresses that `host` fills.
    fn slice(&self, host: usize) -> RangeInclusive<Address> {
        let edge = |host: usize| ((host as u128) << u64::BITS) / self.hosts as u128;
        let address = |start: u128, rest| {
            let mut address = Address([rest; 32]);
            address.0[..8].copy_from_slice(&(start as u64).to_be_bytes());
            address
        };
        address(edge(host), 0)..=address(edge(host + 1) - 1, u8::MAX)
    }

    /// The seed of a page. The hosts take them in turn, so each talks only to a few sections.
    fn page(&self, number: usize) -> impl FnOnce() -> u64 + use<> {
        let slice = self.slice(number % self.hosts);
        move || content::page(number as u32, |address| slice.contains(address))
    }
}

impl Share<'_> {
    /// Each phase with its time.
    fn phases(&self) -> impl Iterator<Item = (Phase, Span)> {
        self.plan.phases.iter().scan(self.start, |end, phase| {
            let start = std::mem::replace(end, *end + phase.millis);
            Some((*phase, Span { start, end: *end }))
        })
    }

    /// Starts to fetch the history of `slices`: so far in a `census`, or to its end in `finish`.
    /// It waits for `writes`, as their proofs may name the newest entries.
    fn collect_history(
        &self,
        observer: Observer,
        slices: Vec<RangeInclusive<Address>>,
        (phase, span): (Phase, Span),
        writes: Option<JoinHandle<Result<()>>>,
    ) -> JoinHandle<Result<()>> {
        let (recorder, is_last) = (self.recorder.clone(), phase.kind == Kind::Finish);
        let at = if is_last { last_fetch(span) } else { span.start };
        tokio::spawn(async move {
            tokio::time::sleep(until(at)).await;
            if let Some(writes) = writes {
                writes.await??;
            }
            let start = now();
            for slice in slices {
                observer.collect(slice).await;
            }
            eprintln!("the history is fetched, in {} s", (now() - start) / 1000);
            if is_last {
                recorder.add(Event::End(start));
            }
            Ok(())
        })
    }

    fn announce(&self) {
        let Plan { hosts, gateways, .. } = *self.plan;
        let mut nodes = vec![BTreeSet::new(); hosts + gateways];
        for (index, host) in (0..self.plan.joins()).zip(self.plan.deal()) {
            nodes[host].insert(self.kit.address(index));
        }
        self.recorder.add(Event::Shares(nodes));
        let genesis = self.kit.ticket.genesis.clone();
        self.recorder.add(Event::Network { genesis, must_reshape: false });
        for (phase, span) in self.phases() {
            self.recorder.add(Event::Phase(phase.to_string(), span));
        }
    }
}

/// When the history is fetched in a `finish`. It is late, for the entries that the last writes name.
fn last_fetch(finish: Span) -> Millis {
    finish.end - (finish.end - finish.start) / 4
}

fn until(time: Millis) -> Duration {
    Duration::from_millis(time.saturating_sub(now()))
}

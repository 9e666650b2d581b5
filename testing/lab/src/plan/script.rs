//! The phases of a plan, and the joins and kills that follow from them and the seed.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use sectionstore_checker::record::Millis;

use super::Plan;
use crate::kit::ZONES;

pub const HELP: &str = "\
The phases, each as KIND[=NUMBER[+JOINS]]:SECONDS. A killed node is gone for good.
With @READSxGATEWAYS at its end, only so many gateways read records, each at that rate.

  grow=N   nodes join until there are N, while one is killed for every 40 that join
  idle     no load
  fill=N   pages of 16 KiB are saved, until each node has about N
  plant=N  instead of that, scans of 1 MiB go straight to the disks, until each node has
           about N. Then all nodes restart, and their disks are watched from there on. It
           must come right after the growth, which then kills no node. There is no load
  calm     load, which also runs in all that follow here, and in `grow` after the first
  crawl=N  beside the reads, 64 addresses ask each gateway for N planted records a second
  churn=N  N nodes are killed, and as many join
  storm=N  N nodes are killed; with storm=N+J, J nodes join meanwhile
  off=N    N nodes are switched off at once, and come back with their disks at the end
  dark=N   the same, but none of zones 0 and 1, which you have named as abroad
  wipe=N   N nodes start again with empty disks; with wipe=N+J, J nodes join meanwhile
  loss=N   N nodes of the last zone are killed at once
  cut      the time in which you cut the last zone off, and bring it back; with cut=N,
           N nodes are killed meanwhile, and as many join
  census   the disks are counted, and the history is fetched. One must follow the last
           fault, and each must be over within 180 s of the fault before it
  rush=N   N gateways read records as fast as they can, and the others rest
  cold     a rush of all gateways, which have just started without a map
  new      the gateways start again without a map, and are read from once they are ready
  names    the last gateway's publishers change named collections for a third of the time, and
           then fetch every version
  survey   a map is made for `stale`, without load
  stale    the gateways start again with that map, or one from after the first phase;
           stale=N adds churn in the same way
  finish   all that the load saved is read back, and each section takes writes. It must
           come last";

/// At 25,000 nodes in ten minutes, that is a kill each second.
const JOINS_PER_KILL: usize = 40;
/// With fewer, the death of an elder could leave the first section without a quorum.
const NODES_BEFORE_KILLS: usize = 100;
/// The zone that is lost or cut off. The founder, whom the tickets name, is in another.
pub const LAST_ZONE: usize = ZONES - 1;
/// So many of the first zones stay on in a blackout.
const ZONES_ABROAD: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Grow,
    Idle,
    Fill,
    Plant,
    Calm,
    Crawl,
    Churn,
    Storm,
    Off,
    Dark,
    Wipe,
    Loss,
    Cut,
    Census,
    Rush,
    Cold,
    New,
    Names,
    Survey,
    Stale,
    Finish,
}

/// A stretch of a plan.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub(super) kind: Kind,
    pub(super) number: usize,
    /// Nodes that join beside a storm or a wipe.
    pub(super) joins: usize,
    pub(super) millis: Millis,
    /// In place of the plan's own: the reads each second at a gateway, and how many gateways have any.
    pub(super) reads: Option<(u32, usize)>,
}

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        use Kind::{Churn, Crawl, Cut, Dark, Fill, Grow, Loss, Off, Plant, Rush};
        use Kind::{Stale, Storm, Wipe};
        let (text, reads) = text.split_once('@').map_or((text, None), |(a, b)| (a, Some(b)));
        let reads = reads.map(|reads| {
            let (rate, gateways) = reads.split_once('x').context("write @READSxGATEWAYS")?;
            anyhow::Ok((rate.parse()?, gateways.parse()?))
        });
        let (what, seconds) =
            text.split_once(':').context("write KIND[=NUMBER[+JOINS]]:SECONDS")?;
        let (kind, number) = what.split_once('=').unwrap_or((what, "0"));
        let (number, joins) = number.split_once('+').unwrap_or((number, "0"));
        let joins = joins.parse()?;
        let (kind, number) =
            (Kind::from_str(kind, false).map_err(anyhow::Error::msg)?, number.parse()?);
        let is_counted = matches!(
            kind,
            Grow | Fill | Plant | Churn | Storm | Off | Dark | Wipe | Loss | Rush | Crawl
        );
        let is_fit = is_counted == (number > 0) || matches!(kind, Cut | Stale);
        ensure!(is_fit, "see --help for the phases that take a number");
        ensure!(joins == 0 || matches!(kind, Storm | Wipe), "only storm and wipe take joins");
        let millis = u64::from(seconds.parse::<u32>()?) * 1000;
        Ok(Self { kind, number, joins, millis, reads: reads.transpose()? })
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{:?}", self.kind).to_lowercase())?;
        match (self.number, self.joins) {
            (0, _) => Ok(()),
            (number, 0) => write!(f, "={number}"),
            (number, joins) => write!(f, "={number}+{joins}"),
        }?;
        self.reads.map_or(Ok(()), |(rate, gateways)| write!(f, "@{rate}x{gateways}"))
    }
}

/// What a host does to its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Starts the node with this index.
    Join(usize),
    /// Kills any one, or one of this zone.
    Kill(Option<usize>),
    /// Switches one off until this time after the start, but none of so many first zones.
    Off(Millis, usize),
    /// Starts any one again with an empty disk.
    Wipe,
}

impl Plan {
    /// The steps of all hosts in order: the time since the start, the host, and what it does.
    pub(super) fn moves(&self) -> impl Iterator<Item = (Millis, usize, Step)> {
        let (mut rng, mut moves) = (fastrand::Rng::with_seed(self.seed), Vec::new());
        let (mut start, mut joined, mut killed) = (0, 0, 0);
        // The nodes on each host that a fault can count on, as a host may have only one. Those
        // that join beside a storm or a wipe may be fetching their shares for long.
        let mut able = vec![0_usize; self.hosts];
        let mut deal = self.deal();
        let plants = self.most(Kind::Plant) > 0;
        for &Phase { kind, number, joins, millis, .. } in &self.phases {
            let (joins, hits) = match kind {
                Kind::Grow => {
                    let nodes = joined - killed;
                    let growth = number.saturating_sub(nodes);
                    let kills = if plants || nodes < NODES_BEFORE_KILLS {
                        0
                    } else {
                        growth / JOINS_PER_KILL
                    };
                    (growth + kills, kills)
                }
                Kind::Churn | Kind::Cut | Kind::Stale => (number, number),
                Kind::Storm | Kind::Loss | Kind::Off | Kind::Dark | Kind::Wipe => (joins, number),
                _ => (0, 0),
            };
            let time = |nth: usize, of: usize| start + millis * nth as u64 / of as u64;
            let joiners = Vec::from_iter((joined..joined + joins).zip(&mut deal));
            for (nth, &(index, host)) in joiners.iter().enumerate() {
                moves.push((time(nth, joins), host, Step::Join(index)));
            }
            let mut left = able.clone();
            for nth in 0..hits {
                // The host of a node that was drawn from all, or from all of the zone.
                let is_any = kind == Kind::Loss || left.iter().all(|nodes| *nodes == 0);
                let index = loop {
                    let index = rng.usize(..self.hosts * ZONES);
                    if is_any || left[index % self.hosts] > 0 {
                        break index;
                    }
                };
                let (at, host) = (time(nth, hits), index % self.hosts);
                let (at, host, step) = match kind {
                    Kind::Loss => {
                        let host = (index - index % ZONES + LAST_ZONE) % self.hosts;
                        (start, host, Step::Kill(Some(LAST_ZONE)))
                    }
                    Kind::Off => (start, host, Step::Off(start + millis, 0)),
                    // In turn, as a draw could ask a host for more nodes than it has at home.
                    Kind::Dark => {
                        (start, nth % self.hosts, Step::Off(start + millis, ZONES_ABROAD))
                    }
                    Kind::Wipe => (at, host, Step::Wipe),
                    _ => (at, host, Step::Kill(None)),
                };
                left[host] = left[host].saturating_sub(1);
                moves.push((at, host, step));
            }
            if !matches!(kind, Kind::Off | Kind::Dark) {
                able = left;
            }
            if !matches!(kind, Kind::Storm | Kind::Wipe) {
                // The founder is spared.
                joiners.iter().filter(|(index, _)| *index > 0).for_each(|(_, h)| able[*h] += 1);
            }
            (start, joined) = (start + millis, joined + joins);
            let kills = if matches!(kind, Kind::Off | Kind::Dark | Kind::Wipe) { 0 } else { hits };
            killed = joined.min(killed + kills);
        }
        moves.sort_by_key(|(time, ..)| *time);
        moves.into_iter()
    }

    /// The host of node 0, of node 1, and so on for ever.
    pub(super) fn deal(&self) -> impl Iterator<Item = usize> {
        let mut nodes = vec![0; self.hosts];
        (0..).map(move |index| {
            let zone = (index % ZONES..self.speeds.len()).step_by(ZONES);
            let load = |host: &usize| (nodes[*host] << 16) / self.speeds[*host];
            let host = zone.min_by_key(load).unwrap_or(index % self.hosts);
            nodes[host] += 1;
            host
        })
    }

    /// How many nodes ever join.
    pub(super) fn joins(&self) -> usize {
        self.moves().filter(|(_, _, step)| matches!(step, Step::Join(_))).count()
    }

    /// How many nodes the network grows to.
    pub(super) fn nodes(&self) -> usize {
        self.most(Kind::Grow)
    }

    /// How many pages fill the nodes, with so many `copies` of each.
    pub(super) fn pages(&self, copies: usize) -> usize {
        self.most(Kind::Fill) * self.nodes() / copies
    }

    /// How many scans are planted, with so many `copies` of each.
    pub(super) fn scans(&self, copies: usize) -> usize {
        self.most(Kind::Plant) * self.nodes() / copies
    }

    fn most(&self, kind: Kind) -> usize {
        let phases = self.phases.iter().filter(|phase| phase.kind == kind);
        phases.map(|phase| phase.number).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::Parser;

    use super::*;

    #[test]
    fn with_one_node_on_each_host_every_fault_finds_another_node_and_spares_the_founder() {
        for seed in 0..100 {
            let line = format!(
                "fleet --kit k --out o --data d --hosts 29 --seed {seed} \
                 --phases grow=20:9,storm=9+6:60,off=6:100,wipe=1+3:3"
            );
            let plan = Plan::parse_from(line.split(' '));
            let hosts = |is: fn(&Step) -> bool| {
                BTreeSet::from_iter(plan.moves().filter(|(.., s)| is(s)).map(|(_, host, _)| host))
            };
            let lasting = hosts(|step| matches!(step, Step::Kill(_) | Step::Wipe));
            let away = hosts(|step| matches!(step, Step::Kill(_) | Step::Off(..)));
            assert_eq!((lasting.len(), away.len(), plan.joins()), (10, 15, 29));
            assert!(lasting.union(&away).all(|host| (1..20).contains(host)));
        }
    }

    #[test]
    fn a_blackout_hits_all_hosts_alike_and_growth_before_planting_kills_nobody() {
        let line = "fleet --kit k --out o --data d --hosts 3 \
                    --phases grow=100:1,grow=300:1,plant=5:1,dark=165:9@62x1";
        let (plan, mut dark) = (Plan::parse_from(line.split(' ')), [0; 3]);
        for (time, host, step) in plan.moves().filter(|(.., s)| !matches!(s, Step::Join(_))) {
            assert_eq!((time, step), (3000, Step::Off(12_000, ZONES_ABROAD)));
            dark[host] += 1;
        }
        assert_eq!((dark, plan.phases[3].to_string()), ([55; 3], "dark=165@62x1".into()));
    }

    #[test]
    fn a_crawl_needs_a_rate_and_touches_no_node() {
        let line = "fleet --kit k --out o --data d --phases grow=9:1,crawl=300:9@62x1";
        let plan = Plan::parse_from(line.split(' '));
        assert_eq!((plan.moves().count(), plan.phases[1].number), (9, 300));
        assert!("crawl:9".parse::<Phase>().is_err());
    }

    #[test]
    fn a_host_that_is_three_times_as_fast_gets_three_times_the_nodes_of_its_zone() {
        let line = "fleet --kit k --out o --data d --hosts 10 --speeds 1,3,2,2,2,3,1,2,2,2 \
                    --phases grow=100:9,cut=60:60,stale=40:40";
        let (plan, mut nodes) = (Plan::parse_from(line.split(' ')), [0; 10]);
        for (_, host, step) in plan.moves() {
            if let Step::Join(index) = step {
                assert_eq!(host % ZONES, index % ZONES);
                assert!(index > 0 || host == 0, "the founder is on the first host");
                nodes[host] += 1;
            }
        }
        assert_eq!(nodes, [10, 30, 20, 20, 20, 30, 10, 20, 20, 20]);
    }
}

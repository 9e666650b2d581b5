//! The whole story at full size: growth from one node, and then churn under reads and writes, with
//! a zone lost on the way and a storm at the end.
//!
//! Each second a node goes. Half of those ask to, and half are killed, whether or not their section
//! can spare another elder. The figures of one seed are meant to be read alone, and not summed.

mod bursts;
mod drops;
mod figures;
mod run;

use std::time::Duration;

pub use bursts::burst;
use run::Run;
use sectionstore_protocol::network::Seating;
use sectionstore_protocol::{Notices, Params, Ticket};

use crate::{Conditions, Detail, Setup, Tally, World, millis};

/// Losing one of them is losing 5% of the nodes.
const ZONES: u16 = 20;
/// Long enough for hundreds of machines to have work in each, and short beside a round trip.
const BEAT: Duration = millis(5);
/// The seconds of the phases that do not depend on the length of the run.
const SHORT_PHASE: u64 = 60;

/// The size and pace of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scale {
    /// Grow to this many nodes first.
    #[arg(long, default_value_t = 25_000)]
    pub nodes: usize,
    /// Simulated minutes of churn. With none, only growth and idle nodes are measured.
    #[arg(long, default_value_t = 30)]
    pub minutes: u64,
    /// Nodes that join each second, while one leaves.
    #[arg(long, default_value_t = 1)]
    pub joins: usize,
    /// Nodes that are killed besides, in the last minute.
    #[arg(long, default_value_t = 30)]
    pub storm: usize,
    /// Reads begun each second. There is a write for every twenty.
    #[arg(long, default_value_t = 200)]
    pub reads: usize,
    /// Times that a tenth of the nodes are killed at once, a minute apart, after the churn.
    #[arg(long, default_value_t = 0)]
    pub drops: u64,
    /// Each drop is drawn so many times, and each section gets the draw that costs it the most elders.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub worst_of: u32,
    /// The most elders in a section.
    #[arg(long, default_value_t = Seating::default().elders)]
    pub elders: u8,
    /// The adults that each half needs for a split.
    #[arg(long, default_value_t = Seating::default().split_at)]
    pub split_at: u16,
    /// A section with fewer adults merges.
    #[arg(long, default_value_t = Params::default().merge_at)]
    pub merge_at: u16,
    /// Kill no elder whose section has already lost as many as the promises allow.
    #[arg(long)]
    pub within_f: bool,
}

impl Scale {
    /// Runs the seed. Panics if a promise is broken.
    pub fn run(&self, seed: u32, detail: Detail) -> Tally {
        self.run_after(seed, detail, |_| ())
    }

    /// The same, with something done to the calm network as the churn begins.
    pub fn run_after(&self, seed: u32, detail: Detail, prepare: fn(&mut World)) -> Tally {
        // From inside the pool, the world's own thread takes its part of each beat.
        rayon::scope(|_| self.run_here(seed, detail, prepare))
    }

    fn run_here(&self, seed: u32, detail: Detail, prepare: fn(&mut World)) -> Tally {
        // A message waits half a beat on average, which is taken off its way.
        let conditions =
            Conditions { delay: Conditions::HOME.delay - BEAT / 2, ..Conditions::HOME };
        let setup =
            Setup { seed, detail, conditions, zones: ZONES, beat: Some(BEAT), ..Setup::new(seed) };
        let world = World::new(setup.sections(self.elders, self.split_at, self.merge_at));
        let mut run = Run::new(*self, world);
        run.grow();
        run.stock();
        run.idle();
        if self.minutes > 0 {
            self.churn(&mut run, prepare);
        }
        if self.drops > 0 {
            run.bursts();
            drops::play(&mut run, self.drops, self.worst_of);
        }
        run.end()
    }

    fn churn(&self, run: &mut Run, prepare: fn(&mut World)) {
        // Only one gateway is shown it, in its ticket, so that another must start from the genesis.
        let (mut notices, cast) = (Notices::default(), run.world.cast());
        let signed = cast.sign_checkpoint(&mut notices, cast.service(), run.world.checkpoint());
        signed.expect("it is the service's key");
        let gateways = run.warm_gateways();
        let old_map = run.world.client(gateways[0]).saved();
        run.phase("calm", SHORT_PHASE, &gateways, |_, _| {});

        let (start, whole) = (run.world.now(), self.minutes * 60);
        prepare(&mut run.world);
        let short = SHORT_PHASE.min(whole / 10);
        let turn_over = |run: &mut Run, _| run.turn_over();
        run.phase("churn", whole - 7 * short, &gateways, turn_over);
        let newcomers = [
            ("new gateway, from the genesis", Notices::default(), None),
            ("new gateway, from an old checkpoint", notices, None),
            ("new gateway, with an old map", Notices::default(), Some(old_map)),
        ];
        for (name, notices, map) in newcomers {
            let ticket = Ticket { notices, ..run.world.ticket() };
            let gateway = run.world.add_client_with(&ticket, map);
            run.phase(name, short, &[gateway], turn_over);
        }
        let mut zone = run.world.nodes();
        zone.retain(|node| run.world.zone(*node) == Some(0));
        zone.into_iter().for_each(|node| run.kill(node));
        run.phase("zone lost", 3 * short, &gateways, turn_over);
        run.phase("storm", short, &gateways, |run, second| {
            run.turn_over();
            let due = |second| self.storm as u64 * second / short;
            for _ in due(second)..due(second + 1) {
                let node = run.any_node();
                run.kill(node);
            }
        });
        run.settle(start);
    }
}

/// As options on the command line.
impl std::fmt::Display for Scale {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            nodes,
            minutes,
            joins,
            storm,
            reads,
            drops,
            worst_of,
            elders,
            split_at,
            merge_at,
            within_f,
        } = self;
        write!(
            f,
            "--nodes {nodes} --minutes {minutes} --joins {joins} --storm {storm} --drops {drops} "
        )?;
        write!(f, "--worst-of {worst_of} ")?;
        write!(f, "--reads {reads} --elders {elders} --split-at {split_at} --merge-at {merge_at}")?;
        f.write_str(if *within_f { " --within-f" } else { "" })
    }
}

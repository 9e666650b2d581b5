//! Runs simulations from the command line.

use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use clap::{Parser, Subcommand};
use sectionstore_sim::{Churn, Detail, Outage, Storm, Tally, chaos, maps};

/// A large run spends a fifth of its time in the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Drives the Sectionstore protocol from seeds, and checks its promises at every step.
///
/// Build it with `--profile sim`: as fast as a release, and one failing seed does not end the rest.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    run: Run,
    /// The first seed.
    #[arg(long, global = true, default_value_t = 0)]
    seed: u32,
    /// How many seeds.
    #[arg(long, global = true, default_value_t = 1)]
    seeds: u32,
    /// How many seeds run at once. By default, one for each core.
    #[arg(long, global = true)]
    jobs: Option<usize>,
    /// Print what happens.
    #[arg(long, global = true, default_value = "nothing", num_args = 0..=1, default_missing_value = "story")]
    trace: Detail,
}

#[derive(Clone, Copy, Subcommand)]
enum Run {
    /// Small networks that split and merge, under a mix of faults and liars that the seed picks.
    Sweep,
    /// A large network that grows while a node leaves every second.
    Churn(Churn),
    /// What maps cost in such a network: in the background, when stale, and from a checkpoint.
    Maps(Churn),
    /// Loaded nodes on home links drop within a minute, under reads.
    Storm(Storm),
    /// The time back to five copies when many of 25,000 full-sized nodes drop at once.
    Outage(Outage),
}

impl Run {
    fn seed(self, seed: u32, detail: Detail) -> Tally {
        match self {
            Self::Sweep => chaos::run(seed, detail),
            Self::Churn(churn) => churn.run(seed, detail),
            Self::Maps(churn) => maps::run(&churn, seed, detail),
            Self::Storm(storm) => storm.run(seed, detail),
            Self::Outage(outage) => outage.run(seed),
        }
    }

    /// The command that runs this one seed.
    fn command(self, seed: u32) -> String {
        let run = match self {
            Self::Sweep => "sweep".into(),
            Self::Churn(churn) => format!("churn {churn}"),
            Self::Maps(churn) => format!("maps {churn}"),
            Self::Storm(storm) => format!("storm {storm}"),
            Self::Outage(outage) => format!("outage {outage}"),
        };
        format!("cargo run --profile sim --bin sim -- {run} --seed {seed}")
    }
}

fn main() -> ExitCode {
    let Arguments { run, seed, seeds, jobs, trace } = Arguments::parse();
    let jobs = jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let (tally, mut failed) = run_all(run, seed..seed.saturating_add(seeds), jobs, trace);
    failed.sort_unstable();
    println!("{tally}{} of {seeds} seeds failed: {failed:?}", failed.len());
    if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Gives the counts of the seeds that passed, and the seeds that failed.
fn run_all(run: Run, seeds: Range<u32>, jobs: usize, detail: Detail) -> (Tally, Vec<u32>) {
    let state = Mutex::new((seeds, Tally::default(), Vec::new()));
    let lock = || state.lock().expect("seeds fail in threads of their own");
    let work = || {
        for seed in std::iter::from_fn(|| lock().0.next()) {
            // The thread's name appears in the message of its panic.
            let thread = thread::Builder::new().name(run.command(seed));
            match thread.spawn(move || run.seed(seed, detail)).expect("a thread starts").join() {
                Ok(tally) => lock().1.merge(tally),
                Err(_) => lock().2.push(seed),
            }
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    let (_, tally, failed) = state.into_inner().expect("every worker has ended");
    (tally, failed)
}

//! The checker's commands. See `docs/checker.md`.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, ExitCode};
use std::{env, fs};

use anyhow::{Context, Result};
use clap::Parser;
use sectionstore_checker::kit::{self, Kit};
use sectionstore_checker::record::{self, Event};
use sectionstore_checker::{judge, machine, plan, run};

/// Set for the run that is inside the namespaces.
const ISOLATED: &str = "SECTIONSTORE_CHECKER_ISOLATED";

/// Records a Sectionstore network under faults and load, and judges it by the promises
#[derive(Parser)]
enum Command {
    /// Make a record on this machine, and judge it
    Run(run::Options),
    /// Judge the records of one run. Fails on a violation, and on a run that shows nothing
    Judge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// How far apart the clocks of the machines that made them may be
        #[arg(long, default_value_t = 0)]
        skew_ms: u64,
        /// Write the figures of each phase of a fleet's run to this file, as JSON
        #[arg(long)]
        figures: Option<PathBuf>,
        /// The shares of a fleet whose machines were lost. Give what you have of their records
        #[arg(long, value_delimiter = ',')]
        lost: Vec<usize>,
    },
    /// Play one machine's share of a plan: thousands of nodes, on any number of machines
    Fleet(plan::Plan),
    /// Print a record, an event on each line
    Show { record: PathBuf },
    /// On several machines: found the network, in a folder to copy to each of them
    Found {
        /// The `sectionstore` binary
        #[arg(long)]
        binary: PathBuf,
        /// The folder to make
        #[arg(long)]
        kit: PathBuf,
        /// The IP address and port of node 0
        #[arg(long)]
        founder: SocketAddr,
        /// Flags for `steward init`
        #[arg(long, default_value = kit::PARAMETERS, allow_hyphen_values = true)]
        parameters: String,
        /// How many nodes can ever join
        #[arg(long, default_value_t = kit::INVITES)]
        invites: usize,
    },
    /// On several machines: run this one's nodes, also again after a power cut
    Host(machine::Host),
    /// On several machines: run the load, on one that no power cut hits
    Clients(machine::Clients),
    /// On several machines: record that a partition or another fault has just ended
    Healed {
        /// The folder of the record
        #[arg(long)]
        out: PathBuf,
    },
    /// On several machines: record this one's disks, within 180 s of the last fault
    Census {
        /// The folder of the record
        #[arg(long)]
        out: PathBuf,
        /// The folder of the nodes' disks
        #[arg(long)]
        data: PathBuf,
        /// The same number on every machine
        #[arg(long, default_value_t = 1)]
        round: u32,
    },
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Run(options) => {
            if options.isolate && env::var_os(ISOLATED).is_none() {
                return isolate();
            }
            run::run(&options)?;
            return verdict(&[options.out.join("record")], &[], 0, None);
        }
        Command::Judge { records, skew_ms, figures, lost } => {
            return verdict(&records, &lost, skew_ms, figures);
        }
        Command::Fleet(plan) => plan.play()?,
        Command::Show { record } => record::read(&record)?.iter().try_for_each(show)?,
        Command::Found { binary, kit, founder, parameters, invites } => {
            Kit::found(&binary, &kit, founder, &parameters, invites)?;
        }
        Command::Host(host) => host.run()?,
        Command::Clients(clients) => clients.run()?,
        Command::Healed { out } => machine::fault_ended(&out)?,
        Command::Census { out, data, round } => machine::census(&out, &data, round)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs this command again as the first process of new namespaces, so that all ends with it.
fn isolate() -> Result<ExitCode> {
    let mut unshare = process::Command::new("unshare");
    unshare.env(ISOLATED, "1").args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]);
    let error = unshare.arg(env::current_exe()?).args(env::args_os().skip(1)).exec();
    Err(error).context("cannot run unshare")
}

fn verdict(
    records: &[PathBuf],
    lost: &[usize],
    skew_ms: u64,
    figures: Option<PathBuf>,
) -> Result<ExitCode> {
    let mut events = Vec::from_iter(lost.iter().copied().map(Event::Lost));
    for path in records {
        events.extend(record::read(path)?);
    }
    if let Some(path) = figures {
        fs::write(path, format!("{:#}", judge::measure(&events)?))?;
    }
    let verdict = judge::judge(&events, skew_ms)?;
    print!("{verdict}");
    Ok(if verdict.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn show(event: &Event) -> std::io::Result<()> {
    writeln!(stdout(), "{event:?}")
}

//! The `lab` command: load, faults and figures on real processes. See `README.md`.

use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::{env, fs, io, process};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use sectionstore_checker::judge::judge;
use sectionstore_checker::record;
use sectionstore_lab::faults::timeline::{Fault, Phase};
use sectionstore_lab::figures::Figure;
use sectionstore_lab::kit::{self, Kit};
use sectionstore_lab::load::Collection;
use sectionstore_lab::namespace::{ISOLATED, isolated};
use sectionstore_lab::plan::Plan;
use sectionstore_lab::{Gateway, Load, Network, Routes, Victims, Workload, machine, run};

#[derive(Parser)]
#[command(about)]
struct Cli {
    /// The sectionstore binary [default: the one beside this]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Loads a gateway through a timeline of faults, checks every byte, and prints percentiles
    Load(Box<LoadArgs>),
    /// Makes kept records the pages of a collection, for `load` to open by their paths
    Collection(Collection),
    /// Runs a command while the nodes of a local network are behind home links
    #[cfg(target_os = "linux")]
    Homes(sectionstore_lab::homes::Homes),
    /// On several machines: run this one's command while all their nodes are behind home links. Needs root
    #[cfg(target_os = "linux")]
    Overlay(sectionstore_lab::homes::Overlay),
    /// Prints a table of reads from many homes, for one build or several: calm, under faults, in blackouts
    #[cfg(target_os = "linux")]
    Reads(sectionstore_lab::reads::Reads),
    /// Prints a table of writes, for one build or several: their cost, their speed, and reads beside them
    #[cfg(target_os = "linux")]
    Writes(sectionstore_lab::writes::Writes),
    /// Writes small objects to any S3 store, reads them back, and prints how many a second were saved
    #[cfg(target_os = "linux")]
    Objects(sectionstore_lab::writes::ObjectsAt),
    /// Times reads from homes behind NAT and relays, with and without open connections. Needs root
    #[cfg(target_os = "linux")]
    Routers(sectionstore_lab::routers::Routers),
    /// Record a network on this machine under faults and load, and have the checker judge it
    Run(Box<run::Options>),
    /// Play one machine's share of a plan: thousands of nodes, on any number of machines
    Fleet(Box<Plan>),
    /// On several machines: found the network, in a folder to copy to each of them
    Found {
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
        /// How many chunks of 1 MiB a fleet can plant
        #[arg(long, default_value_t = 0)]
        scans: u32,
    },
    /// On several machines: print the address of a kit's founder, and then that of each invite
    Addresses {
        /// The folder with the ticket, the grant and the invites
        #[arg(long)]
        kit: PathBuf,
    },
    /// On several machines: run this one's nodes, also again after a power cut
    Host(machine::Host),
    /// On several machines: run the load, on one that no power cut hits
    Clients(machine::Clients),
    /// On several machines: record that this one was cut off until now
    Healed {
        /// The folder of the record
        #[arg(long)]
        out: PathBuf,
        /// The folder of the nodes' disks
        #[arg(long)]
        data: PathBuf,
        /// For how long
        #[arg(long)]
        seconds: u64,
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
    #[command(flatten)]
    Figure(Figure),
}

#[derive(clap::Args)]
struct LoadArgs {
    #[command(flatten)]
    target: Target,
    /// The bearer token for uploads to --gateway
    #[arg(long, env = "SECTIONSTORE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The timeline, each as FAULT[=NODES]:SECONDS, with calm, kill, freeze, restart or add
    #[arg(long, value_delimiter = ',', default_value = "calm:30")]
    phases: Vec<Phase>,
    /// List the records in this file; if it exists, read those again instead of saving new ones
    #[arg(long)]
    keep: Option<PathBuf>,
    /// Of the records that were kept, use those from this index on
    #[arg(long, default_value_t = 0, requires = "keep")]
    skip: usize,
    /// And no more than so many
    #[arg(long, requires = "keep")]
    take: Option<usize>,
    /// Append a line for each request to this file: when it was due, and how many ms it took
    #[arg(long)]
    samples: Option<PathBuf>,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Workload")]
    workload: Workload,
    #[command(flatten, next_help_heading = "Other stores")]
    routes: Routes,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Target {
    /// Start a network for this run with these options of `sectionstore dev`, such as '--nodes 16'
    #[arg(long, allow_hyphen_values = true)]
    dev: Option<String>,
    /// Use the network that `sectionstore dev` runs in this folder
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Use these URLs, with calm phases only
    #[arg(long, value_delimiter = ',')]
    gateway: Vec<String>,
}

fn main() -> Result<()> {
    let cli = Cli::parse();
    let binary = match cli.binary {
        Some(binary) => binary,
        None => env::current_exe()?.with_file_name("sectionstore"),
    };
    match cli.command {
        Command::Load(args) => load(binary, *args),
        Command::Collection(collection) => collection.save().map(|link| println!("{link}")),
        #[cfg(target_os = "linux")]
        Command::Homes(homes) => {
            homes.run(&binary).map(|carried| println!("{}", serde_json::json!(carried)))
        }
        #[cfg(target_os = "linux")]
        Command::Overlay(overlay) => overlay.run(),
        #[cfg(target_os = "linux")]
        Command::Routers(_) | Command::Figure(Figure::Events(_) | Figure::Connections(_))
            if env::var_os(ISOLATED).is_none() =>
        {
            isolate()
        }
        #[cfg(target_os = "linux")]
        Command::Reads(reads) => process::exit(i32::from(!reads.run(&binary)?)),
        #[cfg(target_os = "linux")]
        Command::Writes(writes) => process::exit(i32::from(!writes.run(&binary)?)),
        #[cfg(target_os = "linux")]
        Command::Objects(objects) => objects.run(),
        #[cfg(target_os = "linux")]
        Command::Routers(routers) => routers.run(&binary),
        Command::Run(options) => judged_run(&options),
        Command::Fleet(plan) => plan.play(),
        Command::Found { kit, founder, parameters, invites, scans } => {
            Kit::found(&binary, &kit, founder, &parameters, invites)?.list_scans(scans)
        }
        Command::Addresses { kit } => {
            Ok(Kit::open(&kit)?.addresses().try_for_each(|a| writeln!(io::stdout(), "{a}"))?)
        }
        Command::Host(host) => host.run(),
        Command::Clients(clients) => clients.run(),
        Command::Healed { out, data, seconds } => machine::fault_ended(&out, &data, seconds),
        Command::Census { out, data, round } => machine::census(&out, &data, round),
        Command::Figure(figure) => figure.measure(&binary).map(|json| println!("{json:#}")),
    }
}

fn judged_run(options: &run::Options) -> Result<()> {
    if options.isolate && env::var_os(ISOLATED).is_none() {
        return isolate();
    }
    run::run(options)?;
    let verdict = judge(&record::read(&options.out.join("record"))?, 0)?;
    print!("{verdict}");
    ensure!(verdict.violations.is_empty(), "the run has failed: see the violations");
    Ok(())
}

fn isolate() -> Result<()> {
    Err(isolated()?.exec()).context("cannot run unshare")
}

fn load(binary: PathBuf, args: LoadArgs) -> Result<()> {
    let LoadArgs { target, token, phases, keep, skip, take, samples, json, workload, routes } =
        args;
    let network = match target.dev {
        Some(options) => Some(Network::start(binary, &options)?),
        None => target.dir.map(|dir| Network::attach(binary, dir)),
    };
    let (urls, token) = match network.as_ref().map(Network::dev).transpose()? {
        Some(dev) => (dev.gateways.into_iter().map(|g| g.url).collect(), Some(dev.token)),
        None => (target.gateway, token),
    };
    let mut victims = network.as_ref().map(|network| Victims::new(network, workload.seed));
    let calm = phases.iter().all(|phase| phase.fault == Fault::Calm);
    ensure!(calm || victims.is_some(), "faults need --dev or --dir");

    let gateways = urls.iter().map(|url| Gateway::new(url, token.as_deref(), routes.clone()));
    let length = phases.iter().map(|phase| phase.length).sum();
    let mut load = match keep.as_ref().filter(|file| file.exists()) {
        Some(file) => {
            let kept: Vec<_> = serde_json::from_slice(&fs::read(file)?)?;
            let kept = Vec::from_iter(kept.into_iter().skip(skip).take(take.unwrap_or(usize::MAX)));
            let is_enough = workload.once || kept.len() >= workload.records as usize;
            ensure!(is_enough, "too few records were kept");
            Load::over(gateways.collect(), &workload, kept)
        }
        None => Load::start(gateways.collect(), &workload, length).context("saving records")?,
    };
    for phase in &phases {
        eprintln!("{} for {:?}", phase.name, phase.length);
        load.phase(&phase.name);
        match &mut victims {
            _ if workload.once && phase.fault == Fault::Calm => load.wait_until_read(phase.length),
            Some(victims) => victims.play(phase)?,
            None => std::thread::sleep(phase.length),
        }
    }
    let (report, records) = load.finish()?;
    if let Some(file) = keep.filter(|file| !file.exists()) {
        fs::write(file, serde_json::to_vec(&records)?)?;
    }
    if let Some(file) = samples {
        let mut file = fs::File::options().create(true).append(true).open(file)?;
        file.write_all(report.samples().as_bytes())?;
    }
    if let Some(skipped) = victims.map(|victims| victims.skipped).filter(|skipped| *skipped > 0) {
        eprintln!("{skipped} faults were skipped, as they would have broken a quorum");
    }
    println!("{}", if json { serde_json::to_string_pretty(&report)? } else { report.to_string() });
    ensure!(report.violations.is_empty(), "the store broke a promise");
    Ok(())
}

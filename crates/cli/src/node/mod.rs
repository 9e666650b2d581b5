//! The volunteer's commands.
//!
//! Ctrl-C and SIGTERM only stop a node, as a reboot is no reason to give up its place. Leaving is
//! asked for with `node leave`, or on Unix with SIGUSR1.

mod contact;
mod home;
mod leave;
mod metrics;
mod page;
mod paste;
mod service;
mod status;
mod update;
pub mod welcome;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use futures_util::FutureExt;
use sectionstore_node::{Config, Errands, Limit, Status, Store, StoreError};
use sectionstore_protocol::custody;
use sectionstore_protocol::release::ReleaseNumber;
use tokio::time::{Instant, sleep};

use self::update::{Launch, Relaunch, Shelf, Updater};
pub use self::update::{relaunch, sha256};
use crate::console::{Console, note, program, quoted};
use crate::desk::claim::InviteWord;
use crate::limits::LimitFlags;
use crate::signals::{self, Interrupts};
use crate::words;

/// A node looks every 2 s, and then closes its connections and finishes its writes.
const PAUSE_TAKES: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The node's folder, which holds its key, its history and its chunks
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    /// Your invite, or a file that holds it. It is needed only the first time
    #[arg(long, env = "SECTIONSTORE_INVITE", hide_env_values = true)]
    invite: Option<String>,
    /// A fresh ticket, or a file that holds it, for a node that finds nobody. It is remembered
    #[arg(long)]
    ticket: Option<String>,
    /// Tell all who ask how to reach the network, over TCP at the same IP:PORT as --listen
    #[arg(long, requires = "listen")]
    stable_contact: bool,
    /// The UDP socket to listen on [default: all interfaces, at the same port as last time]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where others can reach this node, such as a port that the router forwards
    #[arg(long, value_name = "IP:PORT")]
    advertise: Vec<SocketAddr>,
    /// Ask the router to forward the port (UPnP, PCP or NAT-PMP), for more direct connections
    #[arg(long)]
    map_port: bool,
    /// Do not start a node that has left, until `node resume`. It is for starts that nobody attends
    #[arg(long)]
    unless_left: bool,
    /// Do not serve the page that `node page` opens
    #[arg(long)]
    no_page: bool,
    /// Whether to install the releases that the archive signs, which runs its programs on this machine. It is
    /// remembered [default: off]
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    updates: Option<bool>,
    #[command(flatten)]
    metrics: crate::metrics::Args,
    #[command(flatten)]
    limits: LimitFlags,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Say whether the node is healthy, what it stores and has served, and what to do if it is not
    Status(NodeDir),
    /// Open the node's page, which shows how it is and changes its limits
    Page(NodeDir),
    /// Take the node off the network, also after a restart, until `node resume`
    Pause(NodeDir),
    /// End a pause, or let a service start a node that has left
    Resume(NodeDir),
    /// Say whether the node installs the releases that the archive signs, which runs its programs on this machine
    Updates {
        #[arg(value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        #[arg(action = clap::ArgAction::Set)]
        is_allowed: bool,
        #[command(flatten)]
        folder: NodeDir,
    },
    /// Say that this folder is the node's latest, and no backup or snapshot, so that it votes without waiting
    Vouch(NodeDir),
    /// Before the first start, print the node's key, for an invite that no other node can use
    Key(NodeDir),
    /// Have a running node hand its chunks over, give up its place, and stop
    Leave(NodeDir),
    /// Run the node in the background, and start it with the machine. Run it again after an upgrade
    Install {
        #[command(flatten)]
        folder: NodeDir,
        #[arg(from_global)]
        config: Option<PathBuf>,
    },
    /// Stop that node, and no longer start it with the machine. Its folder stays
    Uninstall,
    /// What the system runs after `node install`
    #[command(hide = true)]
    Service(NodeDir),
    /// Change how much disk a node may use. One that runs makes room at once, and loses no chunk by it
    Capacity {
        /// Such as 500GB or 2TiB
        #[arg(value_parser = |text: &str| crate::limits::argument(Limit::Capacity, text))]
        size: u64,
        #[command(flatten)]
        folder: NodeDir,
    },
    /// Change any of a node's limits. One that runs takes it up within seconds
    Limit {
        #[arg(value_parser = limit_names())]
        which: Limit,
        /// With its unit, such as 500GB, 10Mbit or unlimited
        value: String,
        #[command(flatten)]
        folder: NodeDir,
    },
}

impl Command {
    /// The folder of the node that it is about, if that must have joined already.
    fn node(&self) -> Option<&Path> {
        match self {
            Self::Status(folder)
            | Self::Page(folder)
            | Self::Pause(folder)
            | Self::Resume(folder)
            | Self::Vouch(folder)
            | Self::Leave(folder)
            | Self::Install { folder, .. }
            | Self::Updates { folder, .. }
            | Self::Capacity { folder, .. }
            | Self::Limit { folder, .. } => Some(&folder.dir),
            Self::Key(_) | Self::Uninstall | Self::Service(_) => None,
        }
    }
}

fn limit_names() -> impl TypedValueParser<Value = Limit> {
    let find = |name: String| Limit::ALL.into_iter().find(|limit| limit.name() == name);
    PossibleValuesParser::new(Limit::ALL.map(Limit::name))
        .map(move |name| find(name).expect("clap has checked it"))
}

#[derive(clap::Args)]
struct NodeDir {
    /// The node's folder
    #[arg(long, default_value_os_t = home::default_dir())]
    dir: PathBuf,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        self.command.iter().filter_map(Command::node).try_for_each(home::ensure_not_mistaken)?;
        match &self.command {
            Some(Command::Status(NodeDir { dir })) => return status::show(dir, console),
            Some(Command::Key(NodeDir { dir })) => {
                return console.word("key", Store::reserve_key(dir)?);
            }
            Some(Command::Leave(NodeDir { dir })) => return leave::leave(dir, console).await,
            Some(Command::Capacity { size, folder }) => return set_capacity(&folder.dir, *size),
            Some(Command::Limit { which, value, folder }) => {
                return set_limit(&folder.dir, *which, value);
            }
            Some(Command::Updates { is_allowed, folder }) => {
                return allow_updates(&folder.dir, *is_allowed);
            }
            Some(Command::Page(NodeDir { dir })) => return page::show(dir, console),
            Some(Command::Pause(NodeDir { dir })) => return pause(dir).await,
            Some(Command::Resume(NodeDir { dir })) => {
                set_paused(dir, false)?;
                if has_left(dir) {
                    sectionstore_node::take_back_leave(dir)?;
                    note("The node had left, and joins again at its next start.");
                } else {
                    note("The node resumes.");
                }
                return Ok(());
            }
            Some(Command::Vouch(NodeDir { dir })) => {
                ensure_not_foreign(dir)?;
                Store::vouch(dir)?;
                note("The node takes this folder for its latest. Never start another copy of it.");
                return Ok(());
            }
            Some(Command::Install { folder: NodeDir { dir }, config }) => {
                config.iter().try_for_each(|config| service::ensure_reads(config, dir))?;
                return service::install(dir);
            }
            Some(Command::Uninstall) => return service::uninstall(),
            Some(Command::Service(NodeDir { dir })) => return service::run(dir),
            None => {}
        }
        self.serve().await
    }

    async fn serve(mut self) -> Result<()> {
        let (dir, launch) = (self.dir.expect("clap requires it"), Launch::own());
        if self.unless_left && has_left(&dir) {
            note("The node has left, and is not started. To rejoin, run `node resume` first.");
            return Ok(());
        } else if launch.is_none() && Shelf::of(&dir).newest(None).is_some() {
            // Its failure to get the folder would count against the newer program.
            let is_taken = |it: Status| it.pid != std::process::id() && runs(&it, &dir);
            ensure!(!Status::read(&dir).is_ok_and(is_taken), StoreError::InUse(dir));
            let shelf = Shelf::of(&dir);
            shelf
                .reconsider()
                .with_context(|| format!("cannot write in {}", shelf.path().display()))?;
            ensure!(shelf.newest(None).is_none(), Relaunch { dir, has_run: false });
        } else if launch.is_some_and(|launch| launch.resumes) {
            let LimitFlags { capacity, upload_limit, download_limit, monthly_traffic, .. } =
                &mut self.limits;
            [*capacity, *upload_limit, *download_limit, *monthly_traffic] = [None; 4];
            (self.invite, self.ticket, self.updates) = (None, None, None);
        }
        let LimitFlags { capacity, upload_limit: upload, download_limit: download, .. } =
            self.limits;
        let invite = match self.invite {
            Some(given) => Some(words::parse::<InviteWord>("invite", &given)?.redeem(&dir).await?),
            None => None,
        };
        let config = Config {
            dir: dir.clone(),
            invite,
            notes: Some(home::home().join("disks")).filter(|notes| notes.is_absolute()),
            ticket: self.ticket.map(|given| words::parse("ticket", &given)).transpose()?,
            directions: self.listen.filter(|_| self.stable_contact).map(contact::serve),
            listen: self.listen,
            advertise: self.advertise,
            map_port: self.map_port,
            limits: custody::Limits { capacity, upload, download },
            monthly_traffic: self.limits.monthly_traffic,
            refound_after: self.limits.refound_after.map(Duration::from_secs),
            keep_entries: self.limits.keep_entries,
            updates: self.updates,
            resumes: launch.is_some_and(|launch| launch.resumes),
            errands: Errands::default(),
        };
        page::serve(&config, !self.no_page);
        let running = launch.map_or(ReleaseNumber::OWN, |launch| launch.number);
        let updater = Updater { dir: dir.clone(), errands: config.errands.clone(), running };
        self.metrics.serve("node", move || Status::read(&dir), metrics::describe).await?;
        let (leave, mut stops) = (signals::asked_to_leave()?, Interrupts::catch()?);
        let mut excuse = None;
        let stop = async {
            tokio::select! {
                () = stops.next() => {}
                () = Launch::dismissal() => {}
                given = updater.run() => excuse = Some(given),
            }
        };
        sectionstore_node::run(config, leave, stop).await?;
        let restarts = excuse.is_some() && stops.next().now_or_never().is_none();
        ensure!(!restarts, Relaunch { dir: updater.dir, has_run: true });
        Ok(())
    }
}

fn allow_updates(dir: &Path, is_allowed: bool) -> Result<()> {
    ensure!(Store::is_set_up(dir), "there is no node in {}: check --dir", dir.display());
    sectionstore_node::allow_updates(dir, is_allowed)
        .with_context(|| format!("cannot write in {}", dir.display()))?;
    note(match is_allowed {
        true => "The node installs the archive's releases. `node updates off` ends that.",
        false => "The node keeps the program that it has. `node status` tells you of new releases.",
    });
    Ok(())
}

fn set_capacity(dir: &Path, bytes: u64) -> Result<()> {
    ensure_not_foreign(dir)?;
    sectionstore_node::set_capacity(dir, bytes).with_context(|| {
        format!("cannot set the capacity in {}: check that --dir is a node's folder", dir.display())
    })?;
    let size = ByteSize(bytes).display().si();
    note(format_args!("The node may use {size}, until it is started with another --capacity."));
    Ok(())
}

fn set_limit(dir: &Path, limit: Limit, text: &str) -> Result<()> {
    let name = limit.name();
    let bytes =
        crate::limits::argument(limit, text).with_context(|| format!("`{text}` is no {name}"))?;
    ensure_not_foreign(dir)?;
    limit.set(dir, bytes).with_context(|| {
        format!("cannot set a limit in {}: check that --dir is a node's folder", dir.display())
    })?;
    note(format_args!("The node's {name} is {text}, until it is started with another --{name}."));
    Ok(())
}

fn set_paused(dir: &Path, is_paused: bool) -> Result<()> {
    Status::read(dir).and_then(|_| sectionstore_node::set_paused(dir, is_paused)).with_context(
        || format!("cannot reach a node in {}: check that --dir is its folder", dir.display()),
    )
}

/// Returns once the node has let go of its journal, so that its folder can be copied or restored.
async fn pause(dir: &Path) -> Result<()> {
    set_paused(dir, true)?;
    let is_at_work = |it: Status| it.rest.is_none() && runs(&it, dir);
    let end = Instant::now() + PAUSE_TAKES;
    while Status::read(dir).is_ok_and(is_at_work) {
        ensure!(Instant::now() < end, "the node has not paused yet, and will as soon as it can");
        sleep(Duration::from_millis(100)).await;
    }
    note("The node pauses until `node resume`.");
    Ok(())
}

/// For commands that write in a node's folder. A newer release's is fine, as the node may have updated itself.
fn ensure_not_foreign(dir: &Path) -> Result<()> {
    match Store::ensure_usable(dir) {
        Err(StoreError::Occupied(..)) => {
            bail!("there is no node in {}: check that --dir is a node's folder", dir.display())
        }
        Err(obsolete @ StoreError::Obsolete(_)) => Err(obsolete.into()),
        _ => Ok(()),
    }
}

/// Whether a node runs in `dir`, whose `last` status this is. In a container it has another process id.
fn runs(last: &Status, dir: &Path) -> bool {
    signals::runs_on(last.pid, dir) || Store::is_in_use(dir)
}

fn has_left(dir: &Path) -> bool {
    Status::read(dir).is_ok_and(|last| last.has_left_for_good())
}

fn start_command(dir: &Path) -> String {
    format!("{} node --dir {}", program(), quoted(dir))
}

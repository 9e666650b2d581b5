//! Bringing a local network up, for the first time or again.

use std::fs::File;
use std::net::{Ipv4Addr, UdpSocket};
use std::num::NonZeroUsize;
use std::os::unix::process::ExitStatusExt;
use std::process::Child;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::Signal;
use sectionstore_protocol::Hash;
use tokio::time::{Duration, sleep, timeout};

use super::abroad::{self, NodesAbroad};
use super::control::{self, ControlRequest};
use super::roster::{NetworkDir, Roster, Settings, last_words, typed};
use super::{DirFlag, POLL, advice, process, ready, sample};
use crate::console::{Console, count, note};
use crate::limits::LimitFlags;
use crate::signals::{self, Interrupts};
use crate::steward::{Founder, Steward};
use crate::{params, secret};

/// Enough for a quorum, and for every copy, after a few have been killed.
const USUAL_NODES: usize = 16;
/// Other commands hold the lock for a moment to see whether the network runs.
const LOCK_WAIT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    place: DirFlag,
    /// How many nodes [default: 16]
    #[arg(long, value_name = "N")]
    nodes: Option<NonZeroUsize>,
    /// How many gateways [default: 1]
    #[arg(long, value_name = "G")]
    gateways: Option<usize>,
    /// Deal the nodes out over this many zones
    #[arg(long, value_name = "Z", value_parser = clap::value_parser!(u16).range(1..))]
    zones: Option<u16>,
    /// Put this many of the nodes abroad, and the rest in the home region
    #[arg(long, value_name = "N")]
    abroad: Option<usize>,
    /// Each gateway's cache of chunks, in MiB; 0 turns it off
    #[arg(long, value_name = "C")]
    cache_mib: Option<usize>,
    /// Return once the network is ready, and leave it running
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    params: params::Chosen,
    #[command(flatten)]
    limits: LimitFlags,
}

impl Up {
    pub async fn run(self, console: Console) -> Result<()> {
        let mut interrupts = Interrupts::catch()?;
        // Before any folder is made.
        if secret::is_vacant(&self.place.dir) {
            self.first_settings()?;
        }
        let home = NetworkDir::create(&self.place.dir)?;
        let lock = lock(&home).await?;
        self.prepare(&home).await?;
        let mut supervisor = self.start_supervisor(&home, lock)?;

        let outcome = tokio::select! {
            outcome = self.attend(&home, console) => match outcome {
                Ok(()) => return Ok(()),
                failed => failed,
            },
            () = interrupts.next() => self.stopped_early(),
            () = ended(&mut supervisor) => self.stopped_early(),
        };
        let kept_well = stop(&home, supervisor).await?;
        ensure!(kept_well, "the network has stopped: {}", last_words(&home.log("dev")));
        if outcome.is_ok() && home.roster().exists() {
            note(format_args!("Stopped. To bring it back: {}", home.command("dev")));
        }
        outcome
    }

    /// In the foreground, being stopped is the normal end.
    fn stopped_early(&self) -> Result<()> {
        ensure!(!self.detach, "stopped before the network was ready: run the same command again");
        Ok(())
    }

    /// Leaves a `dev.json` that says what to start, and lists nothing that runs.
    async fn prepare(&self, home: &NetworkDir) -> Result<()> {
        let mut roster =
            if home.roster().exists() { self.reopen(home)? } else { self.found(home)? };
        process::end_strays(&mut roster).await?;
        roster.gateways.clear();
        (roster.desk, roster.desk_process) = (None, None);
        let before = roster.settings;
        roster.settings = Settings {
            nodes: self.nodes.map_or(before.nodes, NonZeroUsize::get),
            gateways: self.gateways.unwrap_or(before.gateways),
            zones: self.zones.or(before.zones),
            abroad: before.abroad,
            cache_mib: self.cache_mib.or(before.cache_mib),
            limits: self.limits.or(before.limits),
        };
        roster.save(home)
    }

    fn reopen(&self, home: &NetworkDir) -> Result<Roster> {
        let steward = Steward::open(&home.steward())?;
        let sizes = params::Sizes::of(&steward.network, &steward.notices);
        ensure!(
            self.params.agrees_with(&sizes),
            "the network in {} has {sizes}: delete it, or name another folder with --dir",
            typed(home.path()),
        );
        let roster = Roster::load(home)?;
        let abroad = roster.settings.abroad.count;
        ensure!(
            self.abroad.is_none_or(|asked| asked == abroad),
            "the network in {} has --abroad {abroad}: delete it, or name another folder with --dir",
            typed(home.path())
        );
        note(format_args!("Bringing back the network in {}.", typed(home.path())));
        Ok(roster)
    }

    /// Those that a new network is founded with.
    fn first_settings(&self) -> Result<Settings> {
        let nodes = self.nodes.map_or(USUAL_NODES, NonZeroUsize::get);
        let abroad =
            NodesAbroad::last(self.abroad.unwrap_or(0), nodes, &self.params.complete()?.params)?;
        let (zones, limits) = (self.zones, LimitFlags::default());
        Ok(Settings { nodes, gateways: 1, zones, abroad, cache_mib: None, limits })
    }

    fn found(&self, home: &NetworkDir) -> Result<Roster> {
        let params = self.params.complete()?;
        let free = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let settings = self.first_settings()?;
        let zone = super::zone_of(0, &settings);
        home.furnish()?;
        let founder = Founder {
            dir: &home.node(0),
            socket: free,
            zone,
            contacts: Vec::new(),
            is_trial: true,
            service_keys: crate::steward::ServiceKeys::in_folder()?,
        };
        let root_key = home.steward().join(crate::steward::ROOT_KEY_FILE);
        let (steward, invite) = Steward::found(&home.steward(), &root_key, params, founder)?;
        secret::create(&home.invite(0), &invite.to_string())?;
        note(format_args!("Starting a network in {}.", typed(home.path())));
        Ok(Roster {
            ticket: steward.ticket.to_string(),
            grant: steward.grant(Some(sample::NAME.parse()?), Some("dev".into()))?.to_string(),
            token: Hash(secret::entropy()?).to_string(),
            s3: None,
            gateways: Vec::new(),
            nodes: Vec::new(),
            settings,
            desk: None,
            desk_process: None,
        })
    }

    fn start_supervisor(&self, home: &NetworkDir, lock: File) -> Result<Child> {
        let mut command = process::command(&std::env::current_exe()?, &home.log("dev"))?;
        command.args(["dev", "keep", "--dir"]).arg(home.path()).stdin(lock);
        if !self.detach {
            command.arg(format!("--owner={}", std::process::id()));
        }
        command.spawn().context("cannot start another process")
    }

    /// Returns once the network is ready if it is to be left running, and else only on a failure.
    async fn attend(&self, home: &NetworkDir, console: Console) -> Result<()> {
        let mut nodes = control::ask(home, &ControlRequest::List).await?;
        ready::grow(home, &mut nodes, Roster::load(home)?.settings.nodes).await?;
        let sections = ready::settle(home, &nodes).await?;
        if Roster::load(home)?.settings.abroad.any() {
            abroad::name_region(home, &nodes, &sections).await?;
        }
        let writable = sections.iter().all(|section| section.takes_writes());
        if writable {
            sample::save(home).await?;
        }
        let collection = writable.then(|| sample::NAME.to_owned());
        // Only now, so that they start with a ticket that names many peers.
        control::ask(home, &ControlRequest::Open { collection: collection.clone() }).await?;
        if writable {
            ready::gateways(home).await?;
        }

        let roster = Roster::load(home)?;
        let urls: Vec<_> = roster.gateways.iter().map(|gateway| gateway.url.as_str()).collect();
        let summary = format!(
            "Ready: {} in {}, and {}{}",
            count(nodes.len(), "node"),
            count(sections.len(), "section"),
            count(urls.len(), "gateway"),
            urls.first().map_or(String::new(), |_| format!(" at {}", urls.join(" ")))
        );
        console.report(&roster, summary)?;
        note(advice::what_next(home, &roster, collection, self.detach));
        if !self.detach {
            std::future::pending::<()>().await;
        }
        Ok(())
    }
}

async fn lock(home: &NetworkDir) -> Result<File> {
    let waiting = async {
        loop {
            match home.try_lock()? {
                Some(lock) => return Ok(lock),
                None => sleep(POLL).await,
            }
        }
    };
    timeout(LOCK_WAIT, waiting).await.map_err(|_| {
        let (dir, down) = (typed(home.path()), home.command("dev down"));
        anyhow!("a network is running in {dir}: name another folder with --dir, or run `{down}`")
    })?
}

async fn ended(supervisor: &mut Child) {
    while let Ok(None) = supervisor.try_wait() {
        sleep(POLL).await;
    }
}

/// Ends every process of the network, and says whether the supervisor did that itself.
async fn stop(home: &NetworkDir, mut supervisor: Child) -> Result<bool> {
    if supervisor.try_wait()?.is_none() {
        signals::send(supervisor.id(), Signal::TERM)?;
    }
    let status = supervisor.wait()?;
    // A supervisor that the signal itself ends had not yet started anything.
    if status.success() || status.signal() == Some(Signal::TERM.as_raw()) {
        return Ok(true);
    }
    super::down(home).await.map(|()| false)
}

//! What the commands that talk to a network have in common.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::register::Notes;
use sectionstore_client::{Awaited, Client, Error, Grant, Ticket};
use sectionstore_protocol::{Network, Notices, Prefix, SecretKey};
use serde::Serialize;
use tokio::time::{Sleep, sleep};

use crate::console::{self, note};
use crate::signals::Interrupts;
use crate::{secret, words};

/// For the commands that only look, at which somebody waits. It outlasts a handover, or a few nodes that are behind.
pub const SHORT_PATIENCE: Duration = Duration::from_secs(20);
/// Enough to save the map on a sound disk.
const HURRIED_CLOSE: Duration = Duration::from_secs(1);
const INTERRUPTED: &str = "interrupted: run the same command again to finish";

/// How a command reaches a network.
#[derive(Clone, clap::Args)]
pub struct Access {
    /// The network's ticket, or a file that holds it
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: String,
    /// Where to remember the verified map [default: your cache folder]
    #[arg(long, value_name = "DIR", env = "SECTIONSTORE_MAP_DIR", hide_env_values = true)]
    map_dir: Option<PathBuf>,
    #[arg(skip)]
    forgets: bool,
    #[arg(skip)]
    key: Option<SecretKey>,
    #[arg(skip)]
    is_quiet: bool,
}

impl Access {
    /// With the map in its usual place.
    pub fn new(ticket: String) -> Self {
        let map_dir = std::env::var_os("SECTIONSTORE_MAP_DIR").map(PathBuf::from);
        Self { ticket, map_dir, forgets: false, key: None, is_quiet: false }
    }

    /// Starts from the ticket alone, and saves no map.
    pub fn forgetful(ticket: String) -> Self {
        Self { ticket, map_dir: None, forgets: true, key: None, is_quiet: false }
    }

    /// Shows nodes this key.
    pub fn with_key(self, key: SecretKey) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Finds the network with the help of `notices` too, and passes no notice on.
    pub fn quiet(&self, notices: &Notices) -> Result<Self> {
        let mut ticket = self.ticket()?;
        ticket.notices.merge(&Network::new(ticket.genesis.clone())?, &notices.brief());
        Ok(Self { ticket: ticket.to_string(), is_quiet: true, ..self.clone() })
    }

    pub fn ticket(&self) -> Result<Ticket> {
        words::parse("ticket", &self.ticket)
    }

    /// The flags with which another command reaches the same network and folder.
    pub fn flags(&self) -> String {
        let flag = |name, value: &std::path::Path| format!(" --{name} {}", console::quoted(value));
        let map_dir = self.map_dir().map(|dir| flag("map-dir", &dir));
        flag("ticket", self.ticket.as_ref()) + &map_dir.unwrap_or_default()
    }

    /// Runs `work` with a client, and saves the client's map however the work ends.
    /// Gives none if the user interrupts it.
    pub async fn run_until_interrupted<T>(
        &self,
        work: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<Option<T>> {
        self.run_until_interrupt(1, work).await
    }

    /// The same, but the work goes on until the interrupt with this `number`, counted from 1.
    pub async fn run_until_interrupt<T>(
        &self,
        number: usize,
        work: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<Option<T>> {
        let (mut interrupts, mut count) = (Interrupts::catch()?, 0);
        let mut interrupted = async || loop {
            interrupts.next().await;
            count += 1;
            if count >= number {
                break;
            }
        };
        let map_dir = if self.forgets { None } else { self.map_dir() };
        let (ticket, map_dir) = (self.ticket()?, map_dir.as_deref());
        let connect = async {
            match self.is_quiet {
                true => Client::connect_quietly(&ticket, map_dir).await,
                false => Client::connect_as(&ticket, map_dir, self.key.clone()).await,
            }
        };
        // It reads the saved map, whose disk may hang.
        let client = tokio::select! {
            client = connect => client?,
            () = interrupted() => return Ok(None),
        };
        let result = tokio::select! {
            result = async { explain(&client, work(&client).await).await } => result.map(Some),
            () = interrupted() => Ok(None),
        };
        let outdated = client.outdated(result.is_err()).await.ok().flatten();
        // Whoever has interrupted more than once waits for no disk.
        let is_hurried = number > 1 && matches!(result, Ok(None));
        tokio::select! {
            () = client.close() => {}
            () = interrupted() => {}
            () = sleep(HURRIED_CLOSE), if is_hurried => {}
        }
        let Some(why) = outdated else { return result };
        let advice = format!("this program is too old ({why})");
        result.inspect(|_| note(format_args!("warning: {advice}"))).context(advice)
    }

    /// The same for work that is meant to finish.
    pub async fn run<T>(&self, work: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let finished = self.run_until_interrupted(work).await?;
        finished.context(INTERRUPTED)
    }

    /// The same for work that prints its result, and gives the wait for gateways. An interrupt only ends that wait: a
    /// failure would have the command repeated, perhaps over another's change.
    pub async fn run_and_wait(
        &self,
        work: impl AsyncFnOnce(&Client) -> Result<Option<Sleep>>,
    ) -> Result<()> {
        let mut is_done = false;
        let both = async |client: &Client| {
            if let Some(wait) = work(client).await? {
                is_done = true;
                wait.await;
            }
            Ok(())
        };
        if self.run_until_interrupted(both).await?.is_none() {
            ensure!(is_done, INTERRUPTED);
            note("It is done. For a few seconds, a gateway may still give the earlier version.");
        }
        Ok(())
    }

    /// The same as [`Self::run`] with a client that waits up to `limit` for a section.
    pub async fn run_patiently<T>(
        &self,
        limit: Duration,
        work: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        self.run(async |client: &Client| work(&patient(client, limit)).await).await
    }

    /// The links that wait to be listed. Unlike a map they cannot be fetched again, so they are in no cache.
    pub fn notes(&self, network: &Network) -> Notes {
        let default =
            || Some(dirs::state_dir().or_else(dirs::data_local_dir)?.join("sectionstore"));
        let default = || default().filter(|dir| secret::create_dir(dir).is_ok());
        Notes::new(self.map_dir.clone().or_else(default).as_deref(), network)
    }

    /// A user without a home that can be written to does without a saved map.
    pub fn map_dir(&self) -> Option<PathBuf> {
        let default = || dirs::cache_dir().map(|cache| cache.join("sectionstore"));
        self.map_dir.clone().or_else(|| default().filter(|dir| secret::create_dir(dir).is_ok()))
    }
}

/// A clone that waits up to `limit` for a section, and says so if that is long.
pub fn patient(client: &Client, limit: Duration) -> Client {
    client.with_patience(limit, move |awaited| {
        let line = match awaited {
            Awaited::Section(_) if limit <= SHORT_PATIENCE => return,
            Awaited::Section(section) => {
                format!(
                    "section /{section} does not answer: waiting up to {}",
                    indicatif::HumanDuration(limit)
                )
            }
            Awaited::Allowances(wait) => format!("{}. Waiting", Error::Allowance { wait }),
        };
        console::above_progress(|| note(line));
    })
}

/// Nodes say no more of a withdrawn chunk than of a lost one. The notice tells them apart.
async fn explain<T>(client: &Client, result: Result<T>) -> Result<T> {
    let cause = result.as_ref().err().and_then(|error| error.root_cause().downcast_ref());
    if let Some(&Error::Unavailable(chunk)) = cause
        && client.likely_takedowns().await?.of(&chunk).is_some()
    {
        bail!(Error::TakenDown(chunk));
    }
    result
}

/// A publisher's permission to write.
#[derive(clap::Args)]
pub struct Permission {
    /// Your grant from the steward, or a file that holds it
    #[arg(long, env = "SECTIONSTORE_GRANT", hide_env_values = true)]
    grant: String,
}

impl Permission {
    pub fn grant(&self) -> Result<Grant> {
        words::parse("grant", &self.grant)
    }
}

/// The prefixes of the sections that no quorum has confirmed. A lost quorum breaks no promise, and
/// it is when reports are needed most, so they name these sections and do not fail.
#[derive(Serialize)]
pub struct Unconfirmed(Vec<String>);

impl Unconfirmed {
    pub fn new(prefixes: &BTreeSet<Prefix>) -> Self {
        Self(prefixes.iter().map(Prefix::to_string).collect())
    }

    /// Brings the client's whole map up to date, as far as quorums answer.
    pub async fn ask(client: &Client) -> Result<Self> {
        Ok(Self::new(&client.scan_and_confirm().await?.complete()?.unconfirmed))
    }

    pub fn warning(&self) -> Option<String> {
        (!self.0.is_empty()).then(|| {
            format!(
                "the map of /{} may be out of date, as too few elders answer to confirm it: try \
                 again later",
                self.0.join(", /")
            )
        })
    }

    pub fn warn(&self) {
        self.warning().inspect(|warning| note(format_args!("warning: {warning}")));
    }
}

/// Fails if the client has ever seen two certified histories.
pub async fn raise_alarm(client: &Client) -> Result<()> {
    for fork in client.map().await?.retired_forks() {
        let (prefix, conflicting) = (fork.prefix, fork.conflicting.header.hash());
        note(format_args!(
            "warning: retired elders of /{prefix} have signed {conflicting}; it is ignored"
        ));
    }
    let Some(fork) = client.forks().await?.into_iter().next() else { return Ok(()) };
    let prefix = fork.prefix;
    bail!(
        "FORK in section /{prefix}: its elders signed both {} and {}; stop writing, and tell the \
         steward",
        fork.accepted,
        fork.conflicting.header.hash()
    )
}

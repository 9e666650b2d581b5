//! Tickets, invites, grants and tokens, as users give them.
//!
//! Each is given in a flag or in the environment, as the word itself or as the path of a file.
//! The file holds the word, or is JSON with a field of that name, as `dev.json` is. They are
//! parsed here and not by clap, whose errors would repeat a secret.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::codec::WordError;
use sectionstore_protocol::{Grant, Ticket};

use crate::console::note;
use crate::secret;
use crate::signals::Interrupts;

/// Room for the `dev.json` of the largest network that one machine can run.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// The word of this `kind` that `given` is or names.
pub fn parse<T: FromStr<Err = WordError>>(kind: &str, given: &str) -> Result<T> {
    text(kind, given)?.parse().map_err(|error| match error {
        _ if Path::new(given).exists() => anyhow!("in {given}: {error}"),
        WordError::Kind(_) => anyhow!("{error}, or be the path of a file that holds one"),
        _ => anyhow!(error),
    })
}

/// `given` itself, or what the file of that name has for this `kind`.
pub fn text(kind: &str, given: &str) -> Result<String> {
    let path = Path::new(given);
    if !path.exists() {
        return Ok(given.to_owned());
    }
    let mut content = String::new();
    let read = File::open(path).and_then(|f| f.take(MAX_FILE_BYTES).read_to_string(&mut content));
    read.with_context(|| format!("cannot read the {kind} from {given}"))?;
    if !matches!(kind, "ticket" | "relay")
        && let Err(exposed) = secret::ensure_private(path)
    {
        note(format_args!("warning: {exposed}"));
    }
    if let Ok(serde_json::Value::Object(fields)) = serde_json::from_str(&content) {
        let word = fields.get(kind).and_then(|field| field.as_str());
        return word.map(str::to_owned).with_context(|| format!("{given} has no \"{kind}\""));
    }
    let lines = content.trim().lines().count();
    ensure!(lines == 1, "{given} has {lines} lines: give a file with just one {kind} in it");
    Ok(content.trim().to_owned())
}

/// How a command reaches a network.
#[derive(clap::Args)]
pub struct Access {
    /// The network's ticket, or a file that holds it
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: String,
    /// Where to remember the verified map [default: your cache folder]
    #[arg(long, value_name = "DIR", env = "SECTIONSTORE_MAP_DIR", hide_env_values = true)]
    map_dir: Option<PathBuf>,
    #[arg(skip)]
    forgets: bool,
}

impl Access {
    /// Starts from the ticket alone, and saves no map.
    pub fn forgetful(ticket: String) -> Self {
        Self { ticket, map_dir: None, forgets: true }
    }

    pub fn ticket(&self) -> Result<Ticket> {
        parse("ticket", &self.ticket)
    }

    /// Runs `work` with a client, and saves the client's map however the work ends.
    /// Gives none if the user interrupts it.
    pub async fn run_until_interrupted<T>(
        &self,
        work: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut interrupts = Interrupts::catch()?;
        let map_dir = if self.forgets { None } else { self.map_dir() };
        let client = Client::connect(&self.ticket()?, map_dir.as_deref()).await?;
        let result = tokio::select! {
            result = work(&client) => result.map(Some),
            () = interrupts.next() => Ok(None),
        };
        client.close().await;
        result
    }

    /// The same for work that is meant to finish.
    pub async fn run<T>(&self, work: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let finished = self.run_until_interrupted(work).await?;
        finished.context("interrupted: run the same command again to finish")
    }

    /// A user without a home that can be written to does without a saved map.
    pub fn map_dir(&self) -> Option<PathBuf> {
        let default = || dirs::cache_dir().map(|cache| cache.join("sectionstore"));
        self.map_dir.clone().or_else(|| default().filter(|dir| secret::create_dir(dir).is_ok()))
    }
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
        parse("grant", &self.grant)
    }
}

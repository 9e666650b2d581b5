//! The command that staff leave running, which signs a checkpoint every day. They run it on two machines,
//! each with one of the two keys.

pub mod key;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_client::checkpoint::{Countersigner, Renewed, Service};
use sectionstore_client::{Client, Error};
use sectionstore_protocol::notice::{BadNotice, SecondKey};
use sectionstore_protocol::{SecretKey, codec};
use serde_json::json;
use tokio::time::{Instant, sleep};

use self::key::{SECOND_KEY_WORD, SERVICE_KEY_WORD};
use crate::access::Access;
use crate::console::{Console, count, note};
use crate::secret;
use crate::words;

/// How often it looks whether someone else uses the key or a checkpoint waits for it, and tries again after
/// a failure.
const LOOK_EVERY: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// This server's key, from `checkpoint-key`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The time between checkpoints
    #[arg(long, value_name = "SECONDS", default_value_t = 24 * 3600)]
    every: u64,
    /// Sign one checkpoint, and exit
    #[arg(long, conflicts_with = "every")]
    once: bool,
    /// For a new key's first checkpoint: declare that the map was begun before the old key was stolen
    #[arg(long, requires = "once")]
    trust_map: bool,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let word = words::read(&self.key)
            .with_context(|| format!("cannot read the service's key in {}", self.key.display()))?;
        secret::ensure_private(&self.key)?;
        let dir = &self.access.map_dir().context("this needs a folder: name one with --map-dir")?;
        if word.trim().starts_with(SECOND_KEY_WORD) {
            return self.countersign(codec::from_word(SECOND_KEY_WORD, &word)?, dir, console).await;
        }
        let key: SecretKey = codec::from_word(SERVICE_KEY_WORD, &word)?;
        let trusts_map = self.trust_map;
        if self.once {
            let sign = async |client: &Client| {
                Ok(Service { client, key, dir, trusts_map }.renew().await?)
            };
            return report(&self.access.run(sign).await?, false, console);
        }
        let serve = async |client: &Client| {
            self.serve(&Service { client, key, dir, trusts_map }, console).await
        };
        self.access.run_until_interrupted(serve).await.map(drop)
    }

    /// Ends only if the key is of no more use, so that whoever watches the process hears of that.
    async fn serve(&self, service: &Service<'_>, console: Console) -> Result<()> {
        let (every, mut signed) = (Duration::from_secs(self.every), None::<Instant>);
        loop {
            if signed.is_none_or(|at| at.elapsed() >= every) {
                match service.renew().await {
                    Ok(renewed) => {
                        signed = Some(Instant::now());
                        report(&renewed, false, console)?;
                    }
                    Err(error @ (Error::NoCheckpoint(_) | Error::Lookup(_))) => {
                        note(format_args!("warning: {error}"));
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            sleep(every.min(LOOK_EVERY)).await;
            // Any connection brings the newest notices.
            service.client.locate(sectionstore_protocol::Prefix::ROOT.first()).await.ok();
            service.check_key().await?;
        }
    }

    async fn countersign(&self, key: SecondKey, dir: &Path, console: Console) -> Result<()> {
        let trusts_map = self.trust_map;
        if self.once {
            let sign = async |client: &Client| {
                Ok(Countersigner { client, key, dir, trusts_map }.countersign().await?)
            };
            let signed = self.access.run(sign).await?.context(
                "no checkpoint waits for the second key: run this with the service's key first",
            )?;
            return report(&signed, true, console);
        }
        let serve = async |client: &Client| -> Result<()> {
            let signer = Countersigner { client, key, dir, trusts_map };
            loop {
                match signer.countersign().await {
                    Ok(signed) => signed.iter().try_for_each(|it| report(it, true, console))?,
                    Err(
                        error @ (Error::ForeignCheckpoint
                        | Error::NoteBody(BadNotice::WrongKey(_))
                        | Error::UntrustedMap
                        | Error::Closed),
                    ) => return Err(error.into()),
                    Err(error) => note(format_args!("warning: {error}")),
                }
                sleep(Duration::from_secs(self.every).min(LOOK_EVERY)).await;
            }
        };
        self.access.run_until_interrupted(serve).await.map(drop)
    }
}

fn report(renewed: &Renewed, counts: bool, console: Console) -> Result<()> {
    let Renewed { number, sections, repeated } = renewed;
    let repeated = Vec::from_iter(repeated.iter().map(ToString::to_string));
    if !repeated.is_empty() {
        note(format_args!(
            "warning: the checkpoint repeats the last one for /{}, which has a fork alarm, may be \
             out of date, or has shown the two signers different histories: see `status`",
            repeated.join(", /")
        ));
    }
    let json = json!({ "number": number, "sections": sections, "repeated": repeated, "countersigned": counts });
    let what = format!("checkpoint {number}, of {}", count(*sections, "section"));
    let text = match counts {
        true => format!("Countersigned {what}"),
        false => format!("Signed {what}. It counts once the second key has signed it too"),
    };
    console.report(&json, text)
}

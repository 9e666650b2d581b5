//! `steward refound`: the last resort for a section whose quorum is gone for good.
//!
//! It gathers the adults' consents, signs, and delivers. Only signing needs the steward's key, and
//! only the other two need the network, so each can also be done alone, with a file between them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join, join_all};
use sectionstore_client::Client;
use sectionstore_protocol::history::{Consent, Entry, Motion, Section};
use sectionstore_protocol::wire::{Call, Reply, Request, Response, Stance};
use sectionstore_protocol::{Address, Prefix, codec};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::sleep;

use super::folder::{Folder, Steward};
use crate::access::Access;
use crate::console::{Console, count, note, program, quoted};
use crate::secret;

/// The kinds of word in the file, before and after it is signed.
const GATHERED: &str = "consents";
const SIGNED: &str = "refounding";
/// A handshake and a call on a poor link. Some adults are dead, so this is always waited out.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Enough for elders that are there to answer an adult.
const ROLL_CALL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The section, as `status` shows it: /01, or / for the root
    #[arg(value_parser = |text: &str| text.trim_start_matches('/').parse::<Prefix>())]
    section: Prefix,
    #[command(flatten)]
    folder: Folder,
    /// The network's ticket, or a file that holds it [default: the one in the steward's folder]
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: Option<String>,
    /// Sign. Without this, the command only says what would happen
    #[arg(long)]
    yes: bool,
    /// Only gather the adults' consents into this file. Needs no key
    #[arg(long, value_name = "FILE", group = "part")]
    gather: Option<PathBuf>,
    /// Only sign the consents in this file, in place. Needs no network
    #[arg(long, value_name = "FILE", group = "part")]
    sign: Option<PathBuf>,
    /// Only deliver this signed file. Needs no key
    #[arg(long, value_name = "FILE", group = "part")]
    deliver: Option<PathBuf>,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let (motion, done) = if let Some(file) = &self.gather {
            let motion =
                self.access()?.run(async |client| gather(client, self.section).await).await?;
            secret::replace(file, &codec::to_word(GATHERED, &motion))?;
            self.advise("on the steward's machine", "--yes --sign", file);
            (motion, "gathered")
        } else if let Some(file) = &self.sign {
            let motion: Motion = read(GATHERED, file)?;
            let entry = self.order(&Steward::open(&self.folder.dir)?, &motion)?;
            secret::replace(file, &codec::to_word(SIGNED, &entry))?;
            self.advise("on a machine with the network", "--ticket TICKET --deliver", file);
            (motion, "signed")
        } else {
            (self.access()?.run(async |client| self.refound(client).await).await?, "refounded")
        };
        let (parent, consents) = (motion.parent(), motion.consents.len());
        let (prefix, adults) = (parent.prefix(), parent.adults().count());
        let json = json!({
            "done": done, "prefix": prefix.to_string(), "after_generation": parent.generation,
            "consents": consents, "adults": adults,
        });
        console.report(&json, format!("/{prefix}: {done}, with {consents} of {adults} adults"))
    }

    /// It keeps no map: one that had followed the old elders further would not ask the others.
    fn access(&self) -> Result<Access> {
        let stewards = || Steward::open(&self.folder.dir).map(|steward| steward.ticket.to_string());
        let ticket = self.ticket.clone().map_or_else(stewards, Ok);
        Ok(Access::forgetful(ticket.context("give the network's ticket with --ticket")?))
    }

    fn advise(&self, place: &str, flags: &str, file: &Path) {
        let (program, prefix, file) = (program(), self.section, quoted(file));
        note(format_args!("Next, {place}:\n  {program} steward refound /{prefix} {flags} {file}"));
    }

    /// Gathers afresh even if there is a signed file, as the elders may have come back since.
    async fn refound(&self, client: &Client) -> Result<Motion> {
        let (entry, parent) = if let Some(file) = &self.deliver {
            let entry: Entry = read(SIGNED, file)?;
            (entry, gather(client, self.section).await?.parent())
        } else {
            let steward = Steward::open(&self.folder.dir)?;
            let motion = gather(client, self.section).await?;
            (self.order(&steward, &motion)?, motion.parent())
        };
        let mandate = entry.certified.mandate.as_ref();
        let mandate = mandate.filter(|_| parent.advance(client.network(), &entry).is_ok());
        let mandate =
            mandate.context("the file is not for the section as it is now: gather again")?;
        let replies = ask_adults(client, &parent, Request::Refound(entry.clone()), TIMEOUT).await;
        ensure!(
            replies.iter().any(|(_, reply)| reply.mark.generation >= entry.header().generation),
            "no adult has said that it accepts the re-founding: see `status` before you try again"
        );
        note(
            "The new elders now remove the dead, and writes resume. `audit` will always show this.",
        );
        Ok(mandate.motion.clone())
    }

    fn order(&self, steward: &Steward, motion: &Motion) -> Result<Entry> {
        let parent = motion.parent();
        let (prefix, generation) = (parent.prefix(), parent.generation);
        ensure!(prefix == self.section, "these consents are for /{prefix}: name that section");
        let entry = (motion.clone().order(&steward.network, &steward.key.secret))
            .context("the consents do not hold for this steward's network: gather again")?;
        note(format_args!(
            "{} of the {} adults of /{prefix} have long failed to reach a quorum of its elders.\n\
             A re-founding seats new elders from among them, and the generation jumps from \
             {generation} to {}.\n\
             It cannot be undone, and is outside the promises of one history and no stale \
             authority: whatever the old elders\nhave decided since is dropped, and chunks that \
             only they have are missing until they return.",
            motion.consents.len(),
            parent.adults().count(),
            entry.header().generation,
        ));
        if parent.may_have_gone_on(&motion.consents.keys().copied().collect()) {
            note(
                "The absent elders are a quorum, and may be at work elsewhere. What they have \
                 saved there is unavailable until they return.",
            );
        }
        ensure!(self.yes, "nothing was signed: if the elders will never return, add --yes");
        Ok(entry)
    }
}

fn read<T: DeserializeOwned>(kind: &'static str, file: &Path) -> Result<T> {
    let name = file.display();
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {name}"))?;
    codec::from_word(kind, &text)
        .with_context(|| format!("{name} is not ready for this (--gather, --sign, then --deliver)"))
}

/// Asks each adult for its consent, which also starts its wait.
async fn gather(client: &Client, prefix: Prefix) -> Result<Motion> {
    let section = client.locate(prefix.first()).await?;
    ensure!(section.prefix() == prefix, "there is no section /{prefix}: `status` lists them");
    ensure!(!section.sealed, "/{prefix} is sealed, and needs no quorum: re-found its sibling");
    let (mut consents, mut waits, mut content) = (BTreeMap::new(), Vec::new(), 0);
    let consent = Consent(section.slot());
    // The first question starts an adult's roll call, which the elders need a moment to answer.
    join(ask_adults(client, &section, Request::Consent, ROLL_CALL), sleep(ROLL_CALL)).await;
    for (address, Reply { mark, response }) in
        ask_adults(client, &section, Request::Consent, TIMEOUT).await
    {
        let key = &section.members[&address].key;
        match response {
            Response::Stance(Stance::Consents(said))
                if client.network().verify(key, &consent, &said) =>
            {
                consents.insert(address, said);
            }
            Response::Stance(Stance::Waits { seconds }) => waits.push(seconds),
            Response::Stance(Stance::HasQuorum) => content += 1,
            _ => content += usize::from(mark.is_ahead_of(section.mark())),
        }
    }
    let (needed, adults) = (section.consents_needed(), section.adults().count());
    let Some(lacking) = needed.checked_sub(consents.len() + 1) else {
        return Motion::new(&section, consents).context("the network has no history yet");
    };
    let tally = format!("{} of {adults} adults consent, and {needed} must", consents.len());
    waits.sort_unstable();
    match waits.get(lacking) {
        Some(seconds) => bail!(
            "{tally}: they are calling the elders, so if no quorum answers, run this again in {}",
            count(seconds.div_ceil(60), "minute")
        ),
        None if content > 0 => {
            bail!(
                "/{prefix} still has a quorum, say {content} of its adults: it needs no re-founding"
            )
        }
        None => bail!("{tally}, but too few answer: bring more of the section's nodes back"),
    }
}

/// The replies of those that answer.
async fn ask_adults(
    client: &Client,
    section: &Section,
    request: Request,
    timeout: Duration,
) -> Vec<(Address, Reply)> {
    let call = &Call { known: section.mark(), request };
    let asks = section.adults().map(|(address, member)| async move {
        Some((*address, client.call(member.key, call.clone(), timeout).await.ok()?))
    });
    join_all(asks).await.into_iter().flatten().collect()
}

//! `steward adopt`, which lists the records that an older release or the library has saved without a name.
//!
//! They go into the register of a grant that follows from the steward's key, so that every run uses the same.

use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_client::adopt::Unlisted;
use sectionstore_client::{Client, Error, Link};
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::{Grant, Hash, PublicKey};
use serde_json::json;

use super::folder::Steward;
use super::ledger::{self, Issued};
use super::session::SharedFlags;
use super::takedown::Withdrawals;
use crate::console::{self, Console, count, note};

/// The ledger's label for those grants. It finds the grants of keys that have been replaced.
pub const LABEL: &str = "adopted records";
/// So many links are listed again if the register has to rest. They fit one of its versions as a rule.
const LINKS_AT_ONCE: usize = 512;
/// The elders' pace for a busy register.
const REST: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Adopt {
    #[command(flatten)]
    common: SharedFlags,
}

impl Adopt {
    pub async fn run(self, console: Console) -> Result<()> {
        let work = async |client: &Client, steward, withdrawals: Withdrawals| {
            let found = client.unlisted(&withdrawals.lines(&[])).await;
            let found = found.context("nothing is adopted, as not all records can be found")?;
            report(&found, console)?;
            let Unlisted { records, loose, has_more, .. } = found;
            if !records.is_empty() || !loose.is_empty() {
                console::confirm(self.common.yes, "what is listed stays so").await?;
                list(client, &steward, &[records, loose].concat()).await?;
                note(
                    "They are listed. `audit` now misses them if they go, and takedowns spare them.",
                );
            }
            if has_more {
                note("There are more small files than one run takes: run this again.");
            }
            Ok(())
        };
        self.common.run(work).await
    }
}

/// The keys of the grants under which this folder has adopted records.
pub fn adopters(steward: &Steward) -> Vec<PublicKey> {
    // Without the ledger, some adopted records count as listed by their publishers, and spare more.
    let issued = ledger::grants(&steward.dir).unwrap_or_default();
    let earlier = issued.iter().filter(|entry| entry.label.as_deref() == Some(LABEL));
    earlier.map(|entry| PublicKey(entry.item())).chain([grant(steward).public()]).collect()
}

/// The same with every grant that a rebuilt ledger knows nothing of. That is for withdrawals, which can be undone.
pub fn possible_adopters(steward: &Steward) -> Vec<PublicKey> {
    let unclaimed = ledger::read(&steward.dir, Issued::is_unclaimed).unwrap_or_default();
    unclaimed.iter().map(|entry| PublicKey(entry.item())).chain(adopters(steward)).collect()
}

/// The grant with which the steward itself saves and lists.
pub fn grant(Steward { network, key, .. }: &Steward) -> Grant {
    let secret = Hash::of("adoption", &<[u8; 32]>::from(key.secret.clone()));
    Grant::issue(network, key, secret.0.into())
}

/// The same, once the ledger has it.
pub fn recorded_grant(steward: &Steward) -> Result<Grant> {
    let grant = grant(steward);
    let issued = Issued::of_grant(&grant, Some(LABEL.into()));
    if ledger::grants(&steward.dir)?.iter().all(|entry| entry.id != issued.id) {
        ledger::append(&steward.dir, &[issued])?;
    }
    Ok(grant)
}

fn report(found: &Unlisted, console: Console) -> Result<()> {
    let Unlisted { records, loose, has_more, scarce, incomplete, leftovers } = found;
    let words = |links: &[Link]| Vec::from_iter(links.iter().map(Link::to_string));
    let mut text = format!(
        "Not listed: {} (folders and large files), and {} (small files, or pieces of them).",
        count(records.len(), "record"),
        count(loose.len(), "loose chunk")
    );
    if !incomplete.is_empty() {
        text += &format!(
            "\nLeft out: {} with missing chunks, which may be half written. --json has their links.",
            count(incomplete.len(), "record")
        );
    }
    if !leftovers.is_empty() {
        text += &format!(
            "\nLeft out: {} that `mv` or `rm` may have left behind. Purges spare those, and withdrawals do not. \
             --json has their links: `put` again any that is a record.",
            count(leftovers.len(), "folder")
        );
    }
    if *scarce > 0 {
        text += &format!(
            "\nLeft out: {} that fewer than four members have. Run this again once `audit` passes.",
            count(*scarce, "loose chunk")
        );
    }
    let json = json!({
        "records": words(records), "loose": words(loose), "incomplete": words(incomplete), "has_more": has_more,
        "scarce": scarce, "leftovers": words(leftovers),
    });
    console.report(&json, text)
}

async fn list(client: &Client, steward: &Steward, links: &[Link]) -> Result<()> {
    let grant = recorded_grant(steward)?;
    for (done, some) in (0..).step_by(LINKS_AT_ONCE).zip(links.chunks(LINKS_AT_ONCE)) {
        loop {
            match client.list(&grant, some).await {
                Err(Error::NotPublished(PublishError::TooSoon)) => {
                    note(format_args!("Listed {done} of {}, at the elders' pace.", links.len()));
                    tokio::time::sleep(REST).await;
                }
                listed => break listed.with_context(|| format!("only {done} are adopted"))?,
            }
        }
    }
    Ok(())
}

//! The command that checks the promises from outside.

use anyhow::{Result, bail};
use sectionstore_client::audit::{self, Copies, Histories, Scope, Shortfall};
use sectionstore_client::{Client, Link};
use sectionstore_protocol::Address;
use serde_json::{Value, json};

use crate::console::{self, Console, count};
use crate::status::raise_alarm;
use crate::words::Access;

/// Enough to see a pattern. The JSON has them all.
const SHORTFALLS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Count the copies of this file or folder only [default: of every chunk]
    #[arg(conflicts_with = "histories_only")]
    link: Option<Link>,
    #[command(flatten)]
    access: Access,
    /// Do not count copies
    #[arg(long)]
    histories_only: bool,
    /// Take each node's word for its copies, and do not ask it to prove each one
    #[arg(long, conflicts_with = "histories_only")]
    quick: bool,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let audit = async |client: &Client| {
            let verdict = self.audit(client, console).await;
            raise_alarm(client).await.and(verdict)
        };
        self.access.run(audit).await
    }

    async fn audit(&self, client: &Client, console: Console) -> Result<()> {
        let bar =
            console::progress("{spinner} {msg} {elapsed}").with_message("replaying histories");
        let histories = audit::histories(client).await?;
        bar.set_message("counting copies");
        let copies = if self.histories_only { None } else { Some(self.count(client).await?) };
        drop(bar);

        let verdict = raise_alarm(client).await.and_then(|()| verdict(&histories, copies.as_ref()));
        let json = json!({
            "sound": verdict.is_ok(),
            "histories": histories_json(&histories),
            "copies": copies.as_ref().map(copies_json),
        });
        let text =
            histories_text(&histories) + &copies.as_ref().map(copies_text).unwrap_or_default();
        console.report(&json, text).and(verdict)
    }

    async fn count(&self, client: &Client) -> Result<Copies> {
        let chunks = match &self.link {
            Some(link) => Some(client.reader().chunks(link).await?),
            None => None,
        };
        Ok(audit::copies(client, &Scope { chunks, proved: !self.quick }).await?)
    }
}

fn verdict(histories: &Histories, copies: Option<&Copies>) -> Result<()> {
    if let Some(fault) = &histories.fault {
        bail!("{fault}");
    }
    if let Some(Copies { short, chunks, .. }) = copies.filter(|copies| !copies.short.is_empty()) {
        bail!(
            "{} of {} not on all five holders: repair may take three minutes after a node comes \
             or goes, so audit again then",
            short.len(),
            count(*chunks, "chunk")
        );
    }
    Ok(())
}

fn histories_json(histories: &Histories) -> Value {
    let Histories { sections, entries, handovers, splits, merges, fault } = histories;
    json!({
        "sections": sections, "entries": entries, "handovers": handovers, "splits": splits,
        "merges": merges, "fault": fault.as_ref().map(ToString::to_string),
    })
}

fn histories_text(histories: &Histories) -> String {
    format!(
        "Histories: {}\n  sections {}, entries {}, handovers {}, splits {}, merges {}\n",
        histories.fault.as_ref().map_or("sound, with one chain for each address", |_| "NOT SOUND"),
        histories.sections,
        histories.entries,
        histories.handovers,
        histories.splits,
        histories.merges
    )
}

fn copies_json(copies: &Copies) -> Value {
    let hex = |addresses: &[Address]| Vec::from_iter(addresses.iter().map(Address::to_string));
    let shortfall = |Shortfall { chunk, copies, lacking }: &Shortfall| json!({ "chunk": chunk.to_string(), "copies": copies, "lacking": hex(lacking) });
    json!({
        "chunks": copies.chunks,
        "chunks_by_copies": copies.chunks_by_copies,
        "short": Vec::from_iter(copies.short.iter().map(shortfall)),
        "missing_spares": copies.missing_spares,
        "surplus": copies.surplus,
        "silent": hex(&copies.silent),
    })
}

fn copies_text(copies: &Copies) -> String {
    let mut lines = vec![format!(
        "Copies: {} of {} on all five holders",
        copies.chunks - copies.short.len(),
        count(copies.chunks, "chunk")
    )];
    for (number, chunks) in &copies.chunks_by_copies {
        lines.push(format!("  copies {number}: {}", count(*chunks, "chunk")));
    }
    let Copies { missing_spares, surplus, .. } = copies;
    lines.push(format!("  spares still to be filled {missing_spares}, copies elsewhere {surplus}"));
    for Shortfall { chunk, copies, lacking } in copies.short.iter().take(SHORTFALLS_SHOWN) {
        lines.push(format!("  SHORT {chunk}: copies {copies}, none on holders {lacking:?}"));
    }
    if !copies.silent.is_empty() {
        lines.push(format!("  no answer from {:?}", copies.silent));
    }
    lines.join("\n")
}

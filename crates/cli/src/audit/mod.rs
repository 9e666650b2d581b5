//! The command that checks the promises from outside.

mod checksums;
mod fixity;
mod record;
mod subject;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use jiff::Timestamp;
use sectionstore_client::audit::{
    self, Copies, CountScope, Gap, Histories, Inventory, Records, Round, UnderReplicated,
};
use sectionstore_client::cover::KeptManifests;
use sectionstore_client::{Client, Link, PATIENCE, Reference, Root};
use sectionstore_protocol::history::Refounding;
use sectionstore_protocol::{Address, Prefix};
use serde::Serialize;
use serde_json::{Value, json};

use self::fixity::FixityReport;
use self::record::{Record, date};
use self::subject::Subject;
use crate::access::{Access, SHORT_PATIENCE, Unconfirmed, patient, raise_alarm};
use crate::console::{self, Console, count};
use crate::transfer::{FileLimit, resolve};

/// Enough to see a pattern. The JSON has more.
const SHORTFALLS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Report on each file under this link, name or URL, as `get` takes them [default: check the
    /// histories, and count every chunk]
    #[arg(value_name = "WHAT", conflicts_with = "histories_only")]
    link: Option<Reference>,
    #[command(flatten)]
    access: Access,
    /// Do not count copies
    #[arg(long)]
    histories_only: bool,
    /// Keep every entry of the histories in this folder, as nodes drop them after about a month
    #[arg(long, value_name = "DIR", conflicts_with = "link")]
    keep: Option<PathBuf>,
    /// Keep a dated record of fixity in this folder, and resume the round that is under way there
    #[arg(long, value_name = "DIR", conflicts_with_all = ["link", "histories_only", "quick"])]
    record: Option<PathBuf>,
    /// With --record, count what is short again until repair has stood still for so long
    #[arg(long, value_name = "SECONDS", default_value_t = 180, requires = "record")]
    patience: u32,
    /// Do not go on from the last audit. With --keep, replay all kept entries first
    #[arg(long, conflicts_with = "link")]
    from_start: bool,
    /// The nodes' --keep-entries
    #[arg(long, value_name = "N", hide = true)]
    nodes_keep: Option<u32>,
    /// Take each node's word for its copies, and do not ask it to check and prove each one
    #[arg(long, conflicts_with = "histories_only")]
    quick: bool,
    /// Also read every byte under the link, and write its files' checksums for `sha256sum -c`
    #[arg(long, value_name = "FILE", requires = "link")]
    sha256: Option<PathBuf>,
    #[command(flatten)]
    limit: FileLimit,
}

#[derive(Serialize)]
struct Json<'a> {
    sound: bool,
    network: String,
    /// For a round that has resumed, that of its first run.
    began: String,
    ended: String,
    /// Whether copies were counted on their nodes' word.
    quick: bool,
    unconfirmed: &'a Unconfirmed,
    collections: &'a [Subject],
    histories: Option<Value>,
    copies: Option<Value>,
    files: Option<&'a FixityReport<'a>>,
}

impl Json<'_> {
    /// The same report for people.
    fn text(&self, histories: Option<&Histories>, copies: Option<&Copies>) -> String {
        let Self { began, ended, network, .. } = self;
        let verdict = if self.sound { "PASSED" } else { "FAILED" };
        let parts = [
            self.unconfirmed.warning().map(|warning| format!("UNCONFIRMED: {warning}\n")),
            Some(format!("Audit from {began} to {ended}: {verdict}\n  network {network}\n")),
            Some(self.collections.iter().map(Subject::to_string).collect()),
            histories.map(histories_text),
            copies.map(copies_text),
            self.files.map(FixityReport::text),
        ];
        let mut text = String::from_iter(parts.into_iter().flatten());
        if self.quick {
            text += "\nQUICK: the copies were not checked, so damaged ones have been counted too";
        }
        text
    }
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let audit = async |client: &Client| {
            client.await_allowances();
            let (mut link, mut is_earlier, mut subjects) = (None, false, Vec::new());
            if let Some(what) = &self.link {
                let found = resolve(client, what).await?;
                if let Root::Name(name, Some(number)) = &what.root {
                    let section = client.locate(name.address(client.network())).await?;
                    is_earlier = section.names.get(name).is_some_and(|head| head.number > *number);
                }
                subjects.push(Subject::new(found.version.as_ref(), &what.path, &found.link));
                link = Some(found.link);
            }
            link.iter().try_for_each(|link| self.limit.check(link))?;
            let verdict = self.audit(client, (link, is_earlier), subjects, console).await;
            raise_alarm(client).await.and(verdict)
        };
        self.access.run_patiently(SHORT_PATIENCE, audit).await
    }

    /// The link comes with whether it is in an earlier version of a name.
    async fn audit(
        &self,
        client: &Client,
        (link, is_earlier): (Option<Link>, bool),
        mut subjects: Vec<Subject>,
        console: Console,
    ) -> Result<()> {
        let started = Timestamp::now();
        let bar =
            console::progress("{spinner} {msg} {elapsed}").with_message("replaying histories");
        let scan = client.scan_and_confirm().await?.complete()?;
        let heads = || Subject::heads(&scan).map(|record| record.to_string()).collect();
        let record = self.record.as_ref().map(|dir| Record::open(dir, client.network(), heads()));
        let record = record.transpose()?;
        let began = record.as_ref().map_or(started, |record| record.began);
        if link.is_none() && !self.histories_only {
            subjects = Subject::all(client, &scan, record.as_ref()).await;
        }
        let mut unconfirmed = scan.unconfirmed;
        let dir = self.keep.clone().or_else(|| self.access.map_dir());
        let Self { from_start, nodes_keep, .. } = *self;
        let records = Records { dir, keep: self.keep.is_some(), from_start, nodes_keep };
        let histories = match self.link {
            Some(_) => None,
            None => Some(audit::histories(client, &records).await?),
        };
        bar.set_message("counting copies");
        let inventory = match &link {
            Some(link) => Some(Inventory::take(&client.reader(), link).await?),
            None => None,
        };
        let scope = CountScope {
            chunks: inventory.as_ref().map(Inventory::chunks).cloned(),
            proved: !self.quick,
        };
        let mut copies = match &record {
            _ if self.histories_only => None,
            Some(record) => Some(self.go_round(client, record).await?),
            None => Some(audit::copies(client, &scope).await?),
        };
        // Only now, as records may have been withdrawn during the count.
        let inventory = match inventory {
            Some(inventory) => {
                let takedowns = client.fresh_takedowns().await?;
                // As in a whole audit: no later version can mend an earlier one.
                if let Some(copies) = copies.as_mut().filter(|_| is_earlier) {
                    give_up(copies, |chunk| takedowns.of(chunk).is_some());
                }
                Some(inventory.with_takedowns(takedowns))
            }
            None => None,
        };
        let files = inventory
            .as_ref()
            .zip(copies.as_ref())
            .map(|(all, copies)| FixityReport::new(all, copies));
        let is_audited = |prefix: &Prefix| {
            scope.chunks.as_ref().is_none_or(|chunks| chunks.range(prefix.range()).next().is_some())
        };
        // A handover or a merge may have been under way.
        if unconfirmed.iter().any(is_audited) {
            let again = client.scan_and_confirm().await?.complete()?.unconfirmed;
            unconfirmed.retain(|prefix| again.iter().any(|it| it.overlaps(*prefix)));
        }
        let stale = Unconfirmed::new(&unconfirmed.iter().copied().filter(is_audited).collect());
        let unconfirmed = Unconfirmed::new(&unconfirmed);
        drop(bar);
        if let short @ 1.. = client.nodes_short_of_traffic() {
            console::note(format_args!(
                "{} gave no answer as their monthly allowances of traffic are used up, and not as they are away",
                count(short, "member")
            ));
        }

        let mut verdict = raise_alarm(client).await;
        verdict = verdict.and_then(|()| judge(histories.as_ref(), copies.as_ref(), files.as_ref()));
        verdict = verdict.and(stale.warning().map_or(Ok(()), |why| Err(anyhow!(why))));
        if let Some((files, to)) = files.as_ref().zip(self.sha256.as_ref()) {
            let reader = patient(client, PATIENCE).reader().with_shared_window();
            verdict = verdict.and(files.write_checksums(&reader, to).await);
        }
        subjects.iter_mut().for_each(|it| it.files = files.as_ref().map(|report| report.files));
        let json = Json {
            sound: verdict.is_ok(),
            network: client.network().id().to_string(),
            began: date(began),
            ended: date(Timestamp::now()),
            quick: self.quick,
            unconfirmed: &unconfirmed,
            collections: &subjects,
            histories: histories.as_ref().map(histories_json),
            copies: copies.as_ref().map(copies_json),
            files: files.as_ref(),
        };
        let text = json.text(histories.as_ref(), copies.as_ref());
        unconfirmed.warn();
        let kept =
            record.zip(copies.as_ref()).map_or(Ok(()), |(it, copies)| it.finish(&json, copies));
        console.report(&json, text).and(verdict).and(kept)
    }

    async fn go_round(&self, client: &Client, record: &Record) -> Result<Copies> {
        let note = |prefix, copies: &Copies| record.note(prefix, copies);
        let note_short = |chunks: &[_]| record.note_short(chunks);
        let round = Round::new(&note, &note_short, Duration::from_secs(self.patience.into()));
        record.resume(&round)?;
        let takedowns = client.fresh_takedowns().await?;
        let kept = KeptManifests::open(&record.manifests(), Arc::new(client.clone()), &takedowns)?;
        Ok(audit::go_round(&client.reading_from(kept), round).await?)
    }
}

/// Leaves out the withdrawn chunks that are known to be lost.
fn give_up(copies: &mut Copies, is_withdrawn: impl Fn(&Address) -> bool) {
    let Copies { short, silent, chunks, chunks_by_copies, .. } = copies;
    let is_lost =
        |it: &UnderReplicated| it.copies == 0 && !it.lacking.iter().any(|at| silent.contains(at));
    let lost = short.extract_if(.., |it| is_lost(it) && is_withdrawn(&it.chunk)).count();
    *chunks -= lost;
    chunks_by_copies.entry(0).and_modify(|chunks| *chunks -= lost);
    chunks_by_copies.retain(|_, chunks| *chunks > 0);
}

fn judge(
    histories: Option<&Histories>,
    copies: Option<&Copies>,
    files: Option<&FixityReport>,
) -> Result<()> {
    if let Some(fault) = histories.and_then(|histories| histories.fault) {
        bail!("{fault}");
    }
    if let Some(missing @ 1..) = files.map(|files| files.missing) {
        bail!(
            "{} cannot be read: if that lasts once silent nodes are back, put the originals again",
            count(missing, "item")
        );
    }
    if let Some(copies @ Copies { chunks, full, .. }) = copies.filter(|it| !it.short.is_empty()) {
        if copies.short.iter().all(|short| is_only_unverified(short, copies)) {
            bail!(
                "{} of {} could not be verified on all five holders, as {} gave no answer: audit again when more are in reach",
                copies.all_short(),
                count(*chunks, "chunk"),
                count(copies.silent.len(), "member")
            );
        }
        let advice = match full.len() {
            0 => "repair may take three minutes after a node comes or goes, so audit again then"
                .into(),
            full => format!(
                "there is no room on {}: if that lasts over three minutes, add nodes or raise capacities",
                count(full, "holder")
            ),
        };
        bail!(
            "{} of {} not on all five holders: {advice}",
            copies.all_short(),
            count(*chunks, "chunk")
        );
    }
    if let Some(prefix) = copies.and_then(|copies| copies.unheard.first()) {
        bail!(
            "cannot tell which chunks section /{prefix} has, as too many of its members are silent: \
             audit again when more are in reach"
        );
    }
    if let Some(name) = copies.and_then(|copies| copies.unwalked.first()) {
        bail!(
            "cannot tell whether all of {name} is there, as no node has given a part of it, or it is too \
             vast: try again, audit its parts, or have the steward withdraw what is junk"
        );
    }
    Ok(())
}

/// The holders of a chunk that did not answer, and those that have shown no sound copy although they did.
fn silent_and_lacking(short: &UnderReplicated, copies: &Copies) -> (Vec<Address>, Vec<Address>) {
    short.lacking.iter().partition(|holder| copies.silent.contains(holder))
}

/// Whether all its copies may be there.
fn is_only_unverified(short: &UnderReplicated, copies: &Copies) -> bool {
    let (silent, lacking) = silent_and_lacking(short, copies);
    !silent.is_empty() && lacking.is_empty()
}

fn histories_json(histories: &Histories) -> Value {
    let Histories {
        sections,
        resumed,
        earlier_gaps,
        open_gaps,
        entries,
        handovers,
        splits,
        merges,
        refoundings,
        gaps,
        unreplayed,
        fault,
        alarm: _,
    } = histories;
    let refounding = |refounding: &Refounding| {
        let (prefix, generation) = (refounding.prefix.to_string(), refounding.generation());
        json!({ "prefix": prefix, "generation": generation })
    };
    let gap = |Gap { prefix, entry, dropped }: &Gap| json!({ "prefix": prefix.to_string(), "entry": entry.to_string(), "dropped": dropped });
    json!({
        "sections": sections, "entries": entries, "handovers": handovers, "splits": splits,
        "merges": merges, "fault": fault.as_ref().map(ToString::to_string),
        "gaps": Vec::from_iter(gaps.iter().map(gap)), "unreplayed": unreplayed,
        "resumed": resumed, "earlier_gaps": earlier_gaps, "open_gaps": open_gaps,
        "refoundings": Vec::from_iter(refoundings.iter().map(refounding)),
    })
}

fn histories_text(histories: &Histories) -> String {
    let verdict = match (&histories.fault, &histories.gaps[..]) {
        (Some(audit::HistoryFault::Newer { .. }), _) => "NOT CHECKED to the end".into(),
        (Some(_), _) => "NOT SOUND".into(),
        (None, []) => "sound, with one chain for each address".into(),
        (None, gaps) => format!(
            "no fault found, but INCOMPLETE: {}, and later entries that are certified \
             but could not be replayed: {}",
            count(gaps.len(), "gap"),
            histories.unreplayed
        ),
    };
    let refoundings = histories.refoundings.iter().map(|Refounding { number, prefix, .. }| {
        format!(
            "  RE-FOUNDED /{prefix} without a quorum, by the root key's order number {number}\n"
        )
    });
    let mut remarks = String::from_iter(refoundings);
    if let dropped @ 1.. = histories.gaps.iter().filter(|gap| gap.dropped).count() {
        remarks += &format!(
            "  GAP: nodes have dropped the older entries in {}; audit at least monthly to see all\n",
            count(dropped, "place")
        );
    }
    if let open @ 1.. = histories.open_gaps {
        remarks += &format!(
            "  silent members may yet fill {}, so the next audit will ask them again\n",
            count(open, "gap")
        );
    }
    if let earlier @ 1.. = histories.earlier_gaps {
        remarks += &format!("  earlier audits have found {}\n", count(earlier, "gap"));
    }
    format!(
        "Histories{}: {verdict}\n  sections {}, entries {}, handovers {}, splits {}, merges {}\n\
         {remarks}",
        if histories.resumed { " since the last audit" } else { "" },
        histories.sections,
        histories.entries,
        histories.handovers,
        histories.splits,
        histories.merges,
    )
}

fn copies_json(copies: &Copies) -> Value {
    let hex = |addresses: &[Address]| Vec::from_iter(addresses.iter().map(Address::to_string));
    let shortfall = |short: &UnderReplicated| {
        let (chunk, (silent, _)) = (short.chunk.to_string(), silent_and_lacking(short, copies));
        json!({ "chunk": chunk, "copies": short.copies, "lacking": hex(&short.lacking), "unverified": hex(&silent) })
    };
    json!({
        "chunks": copies.chunks,
        "chunks_by_copies": copies.chunks_by_copies,
        "short": Vec::from_iter(copies.short.iter().map(shortfall)),
        "more_short": copies.more_short,
        "missing_spares": copies.missing_spares,
        "surplus": copies.surplus,
        "short_abroad": copies.lacking_abroad.map(|it| it.short),
        "none_abroad": copies.lacking_abroad.map(|it| it.none),
        "silent": hex(&copies.silent),
        "full": hex(&copies.full),
        "unheard": Vec::from_iter(copies.unheard.iter().map(Prefix::to_string)),
        "unwalked": copies.unwalked,
    })
}

fn copies_text(copies: &Copies) -> String {
    let mut lines = vec![format!(
        "Copies: {} of {} on all five holders",
        copies.chunks - copies.all_short(),
        count(copies.chunks, "chunk")
    )];
    for (number, chunks) in &copies.chunks_by_copies {
        lines.push(format!("  copies {number}: {}", count(*chunks, "chunk")));
    }
    let Copies { missing_spares, surplus, .. } = copies;
    lines.push(format!("  spares still to be filled {missing_spares}, copies elsewhere {surplus}"));
    lines.extend(copies.lacking_abroad.map(|it| {
        format!(
            "  short of four copies abroad: {}, of which {} with none",
            count(it.short, "chunk"),
            it.none
        )
    }));
    let (unverified, short): (Vec<_>, Vec<_>) =
        copies.short.iter().partition(|it| is_only_unverified(it, copies));
    for short in short.into_iter().take(SHORTFALLS_SHOWN) {
        let (_, lacking) = silent_and_lacking(short, copies);
        lines.push(format!(
            "  SHORT {}: copies {}, none on holders {lacking:?}",
            short.chunk, short.copies
        ));
    }
    if !unverified.is_empty() {
        lines.push(format!(
            "  UNVERIFIED: {} with a holder that gave no answer",
            count(unverified.len(), "chunk")
        ));
    }
    if !copies.full.is_empty() {
        lines.push(format!("  NO ROOM on holders {:?}", copies.full));
    }
    if !copies.silent.is_empty() {
        lines.push(format!("  no answer from {:?}", copies.silent));
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_holders_copy_fails_the_audit_and_is_not_called_missing() {
        let [chunk, silent, other] = [1, 2, 3].map(|byte| Address([byte; 32]));
        for (lacking, is_missing) in [(vec![silent], false), (vec![silent, other], true)] {
            let short = vec![UnderReplicated { chunk, copies: 3, lacking }];
            let copies = Copies { chunks: 1, short, silent: vec![silent], ..Copies::default() };
            let (error, text) =
                (judge(None, Some(&copies), None).unwrap_err(), copies_text(&copies));
            assert_eq!(error.to_string().contains("could not be verified"), !is_missing);
            assert_eq!([text.contains("SHORT"), !text.contains("UNVERIFIED")], [is_missing; 2]);
            assert_eq!(copies_json(&copies)["short"][0]["unverified"], json!([silent.to_string()]));
        }
    }

    #[test]
    fn an_audit_that_could_not_list_a_sections_chunks_fails() {
        let copies = Copies { unheard: vec![Prefix::ROOT], ..Copies::default() };
        let error = judge(None, Some(&copies), None).unwrap_err().to_string();
        assert!(error.contains("too many of its members are silent"), "{error}");
    }
}

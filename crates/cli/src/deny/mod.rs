//! The commands that write a gateway's deny list.

mod import;
mod sheets;

use std::collections::BTreeMap;
use std::iter::repeat;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{Client, Error, Link, Reference, Root};
use sectionstore_gateway::{BadList, Denial, Denials, DenyList, Finding, Resolver, Sparing};
use sectionstore_protocol::Hash;
use serde_json::{Value, json};

use self::sheets::Sheets;
use crate::access::Access;
use crate::console::{Console, count, program, quoted};
use crate::other_forms::OnlyFile;
use crate::steward::Steward;

/// Of a list of paths or problems, in text. JSON has them all.
const MOST_SHOWN: usize = 5;
const READS_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Deny files or folders, as they are now
    Add(Add),
    /// Serve a denied record again
    Remove {
        /// A number from `deny list`, or a record as it was given
        #[arg(required = true, value_name = "NUMBER-OR-WHAT")]
        which: Vec<String>,
        #[command(flatten)]
        list: OfflineList,
    },
    /// Show what is denied
    List(OfflineList),
    /// Convert a list of lines, as 0.5.0 and earlier releases took
    Import(import::Import),
}

#[derive(clap::Args)]
pub struct ListFile {
    /// The file that `gateway --deny-list` reads
    #[arg(long = "deny-list", value_name = "FILE", env = "SECTIONSTORE_DENY_LIST")]
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct OfflineList {
    #[command(flatten)]
    file: ListFile,
    /// Not needed, but taken, so that a script can give all these commands the same flags
    #[arg(long, hide = true)]
    ticket: Option<String>,
}

#[derive(clap::Args)]
pub struct Add {
    /// A reported URL, or LINK, NAME or NAME@VERSION with any /path. NAME/path means every version so far
    #[arg(required = true, value_name = "WHAT")]
    records: Vec<Reference>,
    #[command(flatten)]
    file: ListFile,
    /// Why, for `deny list` to show
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    note: String,
    #[command(flatten)]
    forms: OnlyFile,
    #[command(flatten)]
    search: Search,
}

/// Where to look for the files that a denied folder shares.
#[derive(clap::Args)]
struct Search {
    #[command(flatten)]
    access: Access,
    /// Spare only what this collection shares. May be repeated [default: the newest version of every name]
    #[arg(long, value_name = "NAME-OR-LINK", env = "SECTIONSTORE_COLLECTION")]
    collection: Vec<Root>,
    /// Spare nothing: deny a folder's files wherever they lie
    #[arg(long)]
    everywhere: bool,
    /// A folder that is given by a link is a stranger's copy, so what a collection has of it is to be served
    #[arg(long, conflicts_with = "everywhere")]
    spare_collection: bool,
    /// The steward's folder, whose key can read the folders that are withdrawn
    #[arg(long, value_name = "DIR")]
    steward: Option<PathBuf>,
    /// No purge will be undone, so the denial is complete without what is purged
    #[arg(long)]
    purged_for_good: bool,
}

impl Command {
    pub async fn run(self, console: Console) -> Result<()> {
        match self {
            Self::Add(add) => add.run(console).await,
            Self::Remove { which, list } => remove(&which, &list.file.path, console),
            Self::List(OfflineList { file: ListFile { path }, .. }) => {
                let list = read_existing(&path)?;
                let lines = Vec::from_iter(list.all().iter().map(describe));
                let text =
                    if lines.is_empty() { "Nothing is denied.".into() } else { lines.join("\n") };
                let rows = Vec::from_iter(list.all().iter().map(row));
                console.report(&json!({ "denials": rows }), text)
            }
            Self::Import(import) => import.run(console).await,
        }
    }
}

impl Add {
    async fn run(self, console: Console) -> Result<()> {
        let (file, search) = (&self.file.path, &self.search);
        let list = Denials::read(file).map_err(explain)?;
        let write = |findings: &mut [Finding], denial: fn(&Finding) -> Denial| {
            if findings.iter().all(|it| it.denial.targets.is_empty()) {
                return Ok(());
            }
            Denials::change(file, |list| enter(list, findings, denial)).map_err(explain)
        };
        let work = async |client: &Client| {
            let resolver = search.resolver(client).await?;
            let mut findings = find(client, &resolver, self.records.clone()).await?;
            findings.iter_mut().for_each(|it| it.denial.note.clone_from(&self.note));
            // The search of a large archive takes long, and the record itself must not wait for it.
            write(&mut findings, Finding::interim)?;
            let sheets =
                Sheets::bring((resolver.reader(), self.forms), &mut findings, client).await;
            search.finish(client, &resolver, &mut findings, &list).await?;
            write(&mut findings, |it| it.denial.clone())?;
            Ok((findings, sheets))
        };
        let (findings, sheets) = search.access()?.run(work).await?;
        report(&findings, &sheets, console)?;
        let problems = Vec::from_iter(findings.iter().flat_map(problems));
        ensure!(problems.is_empty(), "{}", some(&problems, "; "));
        Ok(())
    }
}

/// The targets of each of `records`.
async fn find(
    client: &Client,
    resolver: &Resolver,
    records: Vec<Reference>,
) -> Result<Vec<Finding>> {
    // One head for each name, so that no record's later state spares another's files.
    let mut standings = BTreeMap::new();
    for record in &records {
        if let Root::Name(name, _) = &record.root
            && !standings.contains_key(name)
        {
            standings.insert(name.clone(), client.standing(name).await?);
        }
    }
    let find = async |record: Reference| {
        let Root::Name(name, number) = record.root.clone() else {
            return anyhow::Ok(resolver.find(record, None).await);
        };
        let status = &standings[&name];
        let mut finding = resolver.find(record, status.head).await;
        let is_seen = status.head.zip(number).is_some_and(|(head, number)| number <= head.number);
        if !status.is_confirmed && !is_seen {
            finding
                .problems
                .push(format!("no quorum confirms which version of {name} is the newest"));
        }
        Ok(finding)
    };
    stream::iter(records).map(find).buffered(READS_AT_ONCE).try_collect().await
}

impl Search {
    fn access(&self) -> Result<Access> {
        let Some(dir) = &self.steward else { return Ok(self.access.clone()) };
        let steward = Steward::open(dir)?;
        steward.ensure_own(&self.access.ticket()?)?;
        steward.ensure_current()?;
        Ok(self.access.clone().with_key(steward.key.secret.clone()))
    }

    async fn resolver(&self, client: &Client) -> Result<Resolver> {
        if let Some(dir) = &self.steward {
            Steward::open(dir)?.lend_to(client)?;
        }
        let new = if self.steward.is_some() { Resolver::for_steward } else { Resolver::new };
        let resolver = new(&client.reader(), client.likely_takedowns().await?);
        Ok(resolver.with_final_purges(self.purged_for_good))
    }

    async fn finish(
        &self,
        client: &Client,
        resolver: &Resolver,
        findings: &mut [Finding],
        list: &Denials,
    ) -> Result<()> {
        let is_needless = self.everywhere || findings.iter().all(|it| it.denial.targets.is_empty());
        let sparing = if is_needless { Sparing::default() } else { self.sparing(client).await? };
        resolver.finish(findings, list, &sparing).await;
        for finding in findings.iter_mut().filter(|it| it.is_in_doubt && !self.spare_collection) {
            finding.denial.is_complete = false;
            finding.problems.push(format!(
                "no collection has this folder now, but one has {} of it, as at {:?}; if it is an \
                 earlier state of the collection's own, give it as NAME@VERSION/path, or add \
                 --everywhere; if it is a stranger's copy, add --spare-collection",
                count(finding.spared.len(), "file"),
                finding.spared[0]
            ));
        }
        Ok(())
    }

    async fn sparing(&self, client: &Client) -> Result<Sparing> {
        let mut collections = Vec::new();
        for root in &self.collection {
            let found = client.resolve(&Reference::new(root.clone(), "")).await;
            // A slip would spare nothing, and so could take the real collection down.
            if let Err(cause @ (Error::NoSuchName(_) | Error::NoSuchVersion { .. })) = &found {
                bail!("nothing within a folder is denied yet, as --collection is wrong: {cause}");
            }
            collections.push((root.to_string(), found.map(|it| it.link)));
        }
        if self.collection.is_empty() {
            let (scan, reader) = (client.scan_and_confirm().await?, &client.reader());
            let heads = scan.sections.iter().flat_map(|section| section.collections());
            let links = stream::iter(heads).map(|(name, head)| async move {
                (name.to_string(), reader.version(head.record).await.map(|it| it.link().clone()))
            });
            collections = links.buffered(READS_AT_ONCE).collect().await;
            let unreached = scan.unreached.into_iter();
            collections.extend(unreached.map(|(at, cause)| (format!("section /{at}"), Err(cause))));
        }
        Ok(Sparing { collections, has_own_links: self.collection.is_empty() })
    }
}

/// Adds the `denial` of each of the `findings` that denies anything to `list`, and tells them their numbers.
fn enter(list: &mut Denials, findings: &mut [Finding], denial: fn(&Finding) -> Denial) {
    for finding in findings {
        let denial = denial(finding);
        if !denial.targets.is_empty() || !denial.chunks.is_empty() {
            finding.denial.number = list.add(denial).number;
        }
    }
}

fn problems(finding: &Finding) -> Option<String> {
    let Finding { record, denial, problems, .. } = finding;
    let outcome = match denial.targets.is_empty() {
        true => "is not denied",
        false => "is denied only as far as it can be told, so run this again",
    };
    (!problems.is_empty()).then(|| format!("{record} {outcome}: {}", some(problems, ", and ")))
}

fn report(findings: &[Finding], sheets: &[Sheets], console: Console) -> Result<()> {
    let (mut rows, mut lines, none) = (Vec::new(), Vec::new(), Sheets::default());
    let paths =
        |all: &[String]| some(&Vec::from_iter(all.iter().map(|it| format!("{it:?}"))), ", ");
    for (Finding { denial, spared, places, problems, .. }, sheets) in
        findings.iter().zip(sheets.iter().chain(repeat(&none)))
    {
        if denial.number == 0 {
            continue;
        }
        lines.push(describe(denial));
        lines.extend(sheets.text.iter().map(|line| format!("  {line}")));
        lines.extend(sheets.warnings.iter().map(|it| format!("  Careful: {it}")));
        let others = Vec::from_iter(places.iter().filter(|it| !sheets.has_shown(it)).cloned());
        if others.len() > 1 {
            lines.push(format!("  It is denied wherever it lies: {}.", paths(&others)));
        }
        if !spared.is_empty() {
            let files = count(spared.len(), "file");
            lines.push(format!("  It spares {files}, still served as {}.", paths(spared)));
        }
        let mut row = row(denial);
        (row["spared"], row["places"]) = (json!(spared), json!(places));
        (row["problems"], row["forms"]) = (json!(problems), json!(sheets.json));
        row["warnings"] = json!(sheets.warnings);
        rows.push(row);
    }
    let text = if lines.is_empty() { "Nothing is added.".into() } else { lines.join("\n") };
    console.report(&json!({ "denials": rows }), text)
}

fn remove(which: &[String], file: &Path, console: Console) -> Result<()> {
    let is_meant = |word: &String, denial: &Denial| match word.parse::<u64>() {
        Ok(number) => denial.number == number,
        Err(_) => word.parse().is_ok_and(|it: Reference| it.to_string() == denial.record),
    };
    read_existing(file)?;
    let change = |list: &mut Denials| {
        let unknown = which.iter().find(|word| !list.all().iter().any(|it| is_meant(word, it)));
        if let Some(word) = unknown {
            return Err(anyhow!("nothing is removed, as no denial is {word:?}: see `deny list`"));
        }
        let removed = list.remove(|denial| which.iter().any(|word| is_meant(word, denial)));
        let shares = |other: &&Denial| {
            let has = |link| other.targets.contains(link) || other.links.contains(link);
            removed.iter().flat_map(Denial::all_links).any(has)
        };
        let others = Vec::from_iter(list.all().iter().filter(shares).map(|it| it.number));
        Ok((removed, others))
    };
    let (removed, others) = Denials::change(file, change).map_err(explain)??;
    let lines =
        removed.iter().map(|it| format!("Denial {} ({:?}) is removed.", it.number, it.record));
    let lines = lines
        .chain(others.iter().map(|it| format!("Denial {it} still denies some or all of that.")));
    let numbers = Vec::from_iter(removed.iter().map(|it| it.number));
    let json = json!({ "removed": numbers, "still_denied_by": others });
    console.report(&json, Vec::from_iter(lines).join("\n"))
}

/// A mistyped path must not pass for a list that denies nothing.
fn read_existing(file: &Path) -> Result<Denials> {
    std::fs::metadata(file).map_err(|cause| BadList::Io(file.into(), cause))?;
    Denials::read(file).map_err(explain)
}

fn files(denial: &Denial) -> usize {
    denial.all_links().filter(|link| matches!(link, Link::File(_))).count()
}

fn row(denial: &Denial) -> Value {
    let Denial { number, record, note, is_complete, chunks, .. } = denial;
    json!({
        "number": number, "record": record, "note": note, "complete": is_complete,
        "files": files(denial), "chunks": chunks.len(),
    })
}

fn describe(denial: &Denial) -> String {
    let Denial { number, record, note, is_complete, chunks, .. } = denial;
    let (files, chunks) = (count(files(denial), "file"), count(chunks.len(), "chunk"));
    let state = if *is_complete {
        ""
    } else {
        " It is INCOMPLETE, so some of it may be served: add it again."
    };
    let note = if note.is_empty() { String::new() } else { format!(" Note: {note:?}") };
    format!("Denial {number} ({record:?}) covers {files} and {chunks}.{state}{note}")
}

/// The first few of `all`.
fn some(all: &[String], between: &str) -> String {
    let shown = all[..all.len().min(MOST_SHOWN)].join(between);
    match all.len().saturating_sub(MOST_SHOWN) {
        0 => shown,
        more => format!("{shown} (and {more} more)"),
    }
}

fn explain(cause: BadList) -> anyhow::Error {
    explain_with(cause, " --ticket TICKET")
}

/// Names the command that converts a list of text, with these further `flags`.
fn explain_with(cause: BadList, flags: &str) -> anyhow::Error {
    let BadList::Text(file) = &cause else { return cause.into() };
    let (program, file) = (program(), quoted(file));
    anyhow!("{cause}; convert them with: {program} deny import {file} --deny-list {file}{flags}")
}

/// The list of a gateway with this `access` and `collection`.
pub fn open(file: &Path, access: &Access, collection: Option<&Root>) -> Result<DenyList> {
    let witness = kept_for(file, access)?.map(|it| it.with_extension("listed"));
    let collection = collection.map(|root| format!(" --collection {root}")).unwrap_or_default();
    DenyList::open(file.into(), witness)
        .map_err(|it| explain_with(it, &(access.flags() + &collection)))
}

/// The path, less an extension, of what a gateway keeps about the list in `file`. Gateways with other lists may share
/// the folder.
fn kept_for(file: &Path, access: &Access) -> Result<Option<PathBuf>> {
    let id = Hash::of("deny list", std::path::absolute(file)?.as_os_str().as_encoded_bytes());
    Ok(access.map_dir().map(|dir| dir.join(id.to_string())))
}

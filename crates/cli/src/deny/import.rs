//! Converts the deny list of 0.5.0 and before, which was a text with one record on each line.
//!
//! Those gateways also denied what a faulty line might have meant, and lines that had been taken out while another was
//! faulty. They kept all of that beside their saved map, with the chunks of folders that nobody can read any more. This
//! guesses at no line, but takes over what they have kept. It writes nothing while any line is in doubt.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_client::{Client, Link, Reference, Root, text};
use sectionstore_gateway::{Contents, Denials, Finding, Resolver};
use sectionstore_os::durable;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Address, codec};

use super::{ListFile, Search, enter, explain, find, kept_for, report, some};
use crate::console::{Console, count, note};

#[derive(clap::Args)]
pub struct Import {
    /// The old list. If --deny-list is the same file, its text is kept as OLD.old
    #[arg(value_name = "OLD")]
    old: PathBuf,
    #[command(flatten)]
    file: ListFile,
    /// Write the list although some lines cannot be converted, or only in part
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    search: Search,
}

/// A line that was in force at an old gateway.
struct KeptLine {
    record: Reference,
    target: Option<Link>,
    chunks: Vec<Address>,
}

impl Import {
    pub async fn run(self, console: Console) -> Result<()> {
        let (file, search) = (&self.file.path, &self.search);
        let Contents { list, text } = Contents::read(&self.old)?;
        let is_in_place = file.canonicalize().ok() == Some(self.old.canonicalize()?);
        ensure!(
            is_in_place || list.is_none(),
            "{:?} is a new list already: copy it, or give it as --deny-list too",
            self.old
        );
        let is_old = list.is_none();
        let list = if is_in_place {
            list.unwrap_or_default()
        } else {
            Denials::read(file).map_err(explain)?
        };
        let (records, mut doubts) = parse(&text);
        let kept = match kept_for(&self.old, &search.access)?.filter(|_| is_old) {
            Some(at) => kept_lines(&at)?,
            None => Vec::new(),
        };
        let work = async |client: &Client| {
            let resolver = search.resolver(client).await?;
            let mut findings = find(client, &resolver, records).await?;
            let places = add_kept(&resolver, &mut findings, &kept).await;
            // The old gateway has told an earlier state of the collection from a stranger's copy.
            for (line, at) in kept.iter().zip(&places).filter(|_| !search.spare_collection) {
                let Finding { record, never_spared, .. } = &mut findings[*at];
                if matches!(record.root, Root::Link(_)) {
                    never_spared.extend(&line.chunks);
                }
            }
            search.finish(client, &resolver, &mut findings, &list).await?;
            for (line, at) in kept.iter().zip(places) {
                let denial = &mut findings[at].denial;
                denial.chunks.extend(line.chunks.iter().filter(|_| !denial.is_complete));
            }
            Ok(findings)
        };
        let mut findings = search.access()?.run(work).await?;
        let unfinished = findings.iter().filter(|it| !it.problems.is_empty());
        doubts.extend(unfinished.map(|it| format!("{}: {}", it.record, some(&it.problems, "; "))));
        doubts.iter().for_each(|doubt| note(format_args!("warning: {doubt}")));
        ensure!(
            doubts.is_empty() || self.anyway,
            "nothing is written, as {} above cannot be converted whole: mend that in {:?}, or add \
             --anyway, and what is not found will be served",
            count(doubts.len(), "line"),
            self.old
        );
        if is_in_place && text::lines(&text).next().is_some() {
            note(format_args!("The old lines are kept in {:?}.", keep_copy(&self.old)?));
        }
        let replaced = if is_in_place { &text } else { "" };
        Denials::change_in_place_of(replaced, file, |list| {
            enter(list, &mut findings, |it| it.denial.clone())
        })?;
        if !findings.is_empty() {
            note(
                "From now on, records are denied and not paths. New bytes at a denied path are served \
                 until you deny them. So is another file that only shares a chunk with a denied one, \
                 unless it is asked for by its link alone.",
            );
        }
        report(&findings, &[], console)
    }
}

/// The records in `text`, and what is wrong with its other lines.
fn parse(text: &str) -> (Vec<Reference>, Vec<String>) {
    let (mut records, mut doubts) = (Vec::new(), Vec::new());
    for (number, line) in text::lines(text) {
        // Zeros come from UTF-16 that was appended.
        if line.starts_with('#') && !line.contains('\0') {
            if line.contains('/') || line.contains("link1") {
                note(format_args!(
                    "warning: line {number} is a comment, and denies nothing: {line:?}"
                ));
            }
            continue;
        }
        // A URL would drop what follows its `?` or `#`, where a second line may have run into it.
        let query = line.find(['?', '#']).filter(|_| line.starts_with('/') || line.contains("://"));
        let has_more =
            query.is_some_and(|at| line[at..].contains('/') || line[at..].contains("link1"));
        match line.parse::<Reference>() {
            Ok(_) if has_more => {
                doubts.push(format!("line {number} may have two records: {line:?}"))
            }
            Ok(Reference { root: Root::Name(_, None), .. }) if !line.contains('/') => {
                doubts.push(format!(
                    "line {number} is no link, and a whole collection is NAME/: {line:?}"
                ));
            }
            Ok(record) => records.push(record),
            Err(cause) => doubts.push(format!("line {number} names no record ({cause}): {line:?}")),
        }
    }
    (records, doubts)
}

/// Adds a finding for each kept line that has none, and gives the index of each line's.
async fn add_kept(
    resolver: &Resolver,
    findings: &mut Vec<Finding>,
    kept: &[KeptLine],
) -> Vec<usize> {
    let mut places = Vec::new();
    for KeptLine { record, target, .. } in kept {
        let has = |it: &Finding| {
            it.record == *record
                || target.as_ref().is_some_and(|link| it.denial.targets.contains(link))
        };
        let at = findings.iter().position(has).unwrap_or(findings.len());
        if at == findings.len() {
            findings.push(resolver.find(record.clone(), None).await);
            findings[at].denial.note =
                "the old gateway denied this, although no line says so".into();
        }
        findings[at].denial.targets.extend(target.clone());
        places.push(at);
    }
    places
}

/// What a gateway of 0.5.0 has kept at the path `at` with two extensions.
fn kept_lines(at: &Path) -> Result<Vec<KeptLine>> {
    #[derive(serde::Deserialize)]
    enum Reach {
        Whole,
        NoVersion,
        UpTo(#[expect(dead_code)] Head),
    }
    type Line = (Link, String, Vec<Address>, Vec<Address>);
    type Kept = (Vec<Line>, HashMap<String, (Reach, Vec<Address>)>, Option<Link>);

    let file = at.with_extension("denied");
    let kept = match std::fs::read(&file) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => None,
        bytes => {
            codec::decode::<Kept>(&bytes.with_context(|| format!("cannot read {file:?}"))?).ok()
        }
    };
    let Some((lines, ..)) = kept else {
        note(format_args!(
            "warning: only the lines count, as {file:?} does not say what a gateway has denied by \
             them. If its log spoke of \"former or guessed\" lines, give its --map-dir, or add those."
        ));
        return Ok(Vec::new());
    };
    let targets = std::fs::read(at.with_extension("targets")).unwrap_or_default();
    let mut targets: HashMap<String, Link> = codec::decode(&targets).unwrap_or_default();
    let line = |(root, path, chunks, _): Line| {
        let record = Reference::new(Root::Link(root), &path);
        let target = targets.remove(&record.url()).filter(|it| it.bytes() > 0 || it.entries() > 0);
        (target.is_some() || !chunks.is_empty()).then_some(KeptLine { record, target, chunks })
    };
    Ok(lines.into_iter().filter_map(line).collect())
}

/// Copies `old` to a name that is free.
fn keep_copy(old: &Path) -> Result<PathBuf> {
    let mut copy = old.with_added_extension("old");
    while copy.exists() {
        copy.add_extension("old");
    }
    durable::create(&copy, &std::fs::read(old)?)
        .with_context(|| format!("cannot write {copy:?}"))?;
    Ok(copy)
}

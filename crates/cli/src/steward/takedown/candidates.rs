//! `steward withdraw --list NUMBER`: the versions and links that a purge of one withdrawal could name.
//!
//! It prints a file for `purge --links`, from which a person deletes the lines of what should stay. Times are only
//! shown: a publisher's clock can say anything.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures_util::StreamExt;
use jiff::Timestamp;
use sectionstore_client::{
    ChunkSource, Client, CollectionVersion, Error, Link, Root, Unread, text,
};
use sectionstore_protocol::{Address, Name, PublicKey};
use sectionstore_steward::named::{Named, Versions};
use serde::Serialize;
use serde_json::json;

use super::search::Search;
use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::{Console, note, program, quoted};
use crate::steward::folder::Steward;
use crate::steward::ledger;

/// Versions in a row by one grant.
#[derive(Serialize)]
struct Run {
    versions: String,
    publisher: String,
    /// When the first was published, and the last.
    times: [String; 2],
}

/// Each link, and what is known of it.
type Records = Vec<(Link, String)>;

pub async fn show(
    client: &Client,
    steward: &Steward,
    withdrawals: &Withdrawals,
    number: u64,
    console: Console,
) -> Result<()> {
    let withdrawal = &withdrawals.all[withdrawals.index(number)?];
    let (runs, records) = match withdrawal.written_by {
        Some(grant) => of_grant(client, grant, &withdrawal.withdrawn).await?,
        None => of_path(client, steward, withdrawals, withdrawal).await?,
    };
    let mut text = vec![format!("# Withdrawal {number}: {}", withdrawal.what)];
    text.extend(runs.iter().map(|Run { versions, publisher, times: [first, last] }| {
        format!("# --versions {versions}  published by {publisher}, from {first} to {last}")
    }));
    text.extend(
        records
            .iter()
            .map(|(link, known)| format!("{link}  # {}, {known}", ByteSize(link.bytes()))),
    );
    let links =
        records.iter().map(|(link, known)| json!({ "link": link.to_string(), "note": known }));
    console
        .report(&json!({ "versions": runs, "links": Vec::from_iter(links) }), text.join("\n"))?;
    note(format_args!(
        "Save this, and delete the lines of the records that should stay. Then name those that should go:\n  \
         {} steward purge {number} --links FILE --versions A..B",
        program()
    ));
    Ok(())
}

/// The links at the start of the lines of a file. A line that begins with `#` is a comment.
pub fn read_links(path: &Path) -> Result<Vec<Link>> {
    let all = text::read(path).with_context(|| format!("cannot read {}", quoted(path)))?;
    let mut links = Vec::new();
    for (number, line) in text::lines(&all).filter(|(_, line)| !line.starts_with('#')) {
        let link = line.split('#').next().unwrap_or(line).trim_end_matches(text::is_blank).parse();
        links.push(link.with_context(|| format!("line {number} of {} is no link", quoted(path)))?);
    }
    ensure!(!links.is_empty(), "{} has no link: leave out --links", quoted(path));
    Ok(links)
}

/// The `links` of a register's page. Its grant may be a thief's, who can name a list that is none, or does not exist.
pub fn listed(links: Result<Vec<Link>, Error>) -> Result<Vec<Link>> {
    links.or_else(|cause| match cause.unread() {
        Unread::Unknown => Err(cause).context("it is not known what that grant has listed"),
        Unread::TakenDown | Unread::Flawed | Unread::Absent | Unread::Missing(_) => Ok(Vec::new()),
    })
}

/// The names that the ledger has for the grants whose work is `chosen`.
pub fn granted(steward: &Steward, chosen: &[&Withdrawal]) -> Vec<Name> {
    let mut grants = ledger::grants(&steward.dir).unwrap_or_default();
    grants.retain(|grant| chosen.iter().any(|it| it.written_by == Some(PublicKey(grant.item()))));
    grants.into_iter().filter_map(|grant| grant.name?.parse().ok()).collect()
}

/// Those of `chunks` that lie in the `named` versions and records.
pub async fn under(
    client: &Client,
    named: &Named,
    chunks: &BTreeSet<Address>,
) -> Result<BTreeSet<Address>> {
    let mut links = named.links.clone();
    for (name, numbers) in &named.versions {
        let versions = client.readable_versions(name).await?;
        let these = versions.iter().filter(|it| numbers.contains(&it.number()));
        links.extend(these.flat_map(|it| it.attributes().into_iter().chain([it.link()])).cloned());
    }
    Ok(client.reached_from(&links, chunks).await?)
}

/// The grant's versions, the records in its register, and whatever else leads to the chunks that it has `written`.
async fn of_grant(
    client: &Client,
    grant: PublicKey,
    written: &BTreeSet<Address>,
) -> Result<(Vec<Run>, Records)> {
    let (mut runs, mut records, mut named) = (Vec::new(), Vec::new(), Named::default());
    let heads = client.sections().await?.into_iter().flat_map(|it| it.names.clone());
    for (name, head) in BTreeMap::from_iter(heads) {
        if name == Name::register(&grant) {
            let mut pages = client.reader().pages(&name, &head, None).collect::<Vec<_>>().await;
            pages.sort_by_key(|page| page.number);
            for page in pages {
                let links = listed(page.links)?.into_iter();
                records.extend(links.map(|link| (link, format!("listed at {}", time(page.time)))));
            }
        } else if !name.is_register() {
            let versions = client.readable_versions(&name).await?;
            for run in runs_of(&versions).filter(|run| run[0].publisher() == grant) {
                runs.push(describe(run));
            }
            named.versions.push((name, 1..=u64::MAX));
        }
    }
    named.links.extend(records.iter().map(|(link, _)| link.clone()));
    let rest = written - &under(client, &named, written).await?;
    // The bookmark of a listed record is among the rest too.
    let shown = HashSet::<&Link>::from_iter(&named.links);
    for link in client.reader().records_among(&rest).await? {
        let is_piece = matches!(&link, Link::File(it) if it.bytes() <= client.chunk_bytes() as u64);
        let known =
            if is_piece { "a small file or a piece of one, not listed" } else { "not listed" };
        records.extend((!shown.contains(&link)).then(|| (link, known.into())));
    }
    Ok((runs, records))
}

/// The versions of the names that have some of the `withdrawal`, and the other records that do.
async fn of_path(
    client: &Client,
    steward: &Steward,
    withdrawals: &Withdrawals,
    withdrawal: &Withdrawal,
) -> Result<(Vec<Run>, Records)> {
    let places = Named::default().places(&[withdrawal], |_| true);
    let sparing = Search::default().sparing(steward, withdrawals, &[withdrawal], places);
    let mut found = client.cover(&[withdrawal.line(true)], &sparing).await?;
    if let Some(cause) = found.refusal.or(found.cover.unread).or(found.doubt) {
        note(format_args!(
            "Careful: more records may have some of this, as not all can be read: {cause}"
        ));
    }
    let outcome = found.cover.lines.remove(0);
    let names = withdrawal
        .named()
        .into_iter()
        .chain(outcome.spared_in)
        .filter_map(|root| if let Root::Name(name, _) = root { Some(name) } else { None });
    let mut runs = Vec::new();
    for name in BTreeSet::from_iter(names) {
        runs.extend(runs_of(&client.readable_versions(&name).await?).map(describe));
    }
    let shares = |(link, chunks)| (link, format!("has {chunks} or more of its chunks"));
    let mut records = Vec::from_iter(outcome.spared_in_records.into_iter().map(shares));
    records.sort_by_cached_key(|(link, _)| link.to_string());
    Ok((runs, records))
}

fn runs_of(versions: &[CollectionVersion]) -> impl Iterator<Item = &[CollectionVersion]> {
    versions.chunk_by(|a, b| a.publisher() == b.publisher() && a.number() + 1 == b.number())
}

fn describe(run: &[CollectionVersion]) -> Run {
    let (first, last) = (&run[0], &run[run.len() - 1]);
    let versions =
        Versions { name: Some(first.name().clone()), numbers: first.number()..=last.number() };
    let times = [first, last].map(|it| time(it.time()));
    Run { versions: versions.to_string(), publisher: first.publisher().to_string(), times }
}

fn time(seconds: u64) -> String {
    let time = i64::try_from(seconds).ok().and_then(|it| Timestamp::from_second(it).ok());
    time.map_or_else(|| "an impossible time".into(), |it| it.to_string())
}

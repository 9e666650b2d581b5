//! `steward purge --forget`, which deletes a purge's copy, and so is the step that cannot be undone.
//!
//! No search can prove that nobody holds a link. But a record that the purge has missed may have turned up since, so
//! this searches once more, under the same guards.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::cover::TakedownLine;
use sectionstore_client::{Client, Reference, Root};
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::Takedown;
use sectionstore_steward::catalog::{Catalog, Entry};
use sectionstore_steward::copies;
use serde_json::json;

use super::copy::{lacking, remind};
use super::purge::Purge;
use super::search::give_up_flags;
use super::undelivered;
use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::{self, Console, count, note, quoted};
use crate::steward::folder::Steward;

const NOTHING: &str = "the copy stays";

pub async fn run(
    args: &Purge,
    client: &Client,
    steward: &Steward,
    withdrawals: Withdrawals,
    console: Console,
) -> Result<()> {
    if !args.copy.is_wanted() {
        return give_up(args, steward, &withdrawals, console).await;
    }
    let numbers = args.typed_numbers();
    let (mut copy, purges) =
        args.copy.open((&withdrawals.copies, &steward.network), &args.numbers, true)?;
    let chunks = BTreeSet::from_iter(purges.iter().flat_map(|it| &it.chunks).copied());
    undelivered::ensure_voided(client, steward, &chunks, (NOTHING, args.numbers[0])).await?;
    let takedowns = client.fresh_takedowns().await?;
    let (last, unpurged): (BTreeSet<_>, _) = chunks.iter().partition(|it| takedowns.is_purged(it));
    let unsaved = client.sift(copy.sound(unpurged).await, Duration::MAX).await.missing();
    let unsaved =
        unsaved.with_context(|| format!("{NOTHING}, as it is not known what the nodes have"))?;
    let is_returning = |it: &copies::Purge| {
        withdrawals.all.iter().any(|own| own.is_returning && own.is_same(&it.withdrawal))
    };
    ensure!(
        unsaved.is_empty() && !purges.iter().any(is_returning),
        "{NOTHING}, as an undo has not put all of it back: run `steward purge --undo {numbers}` first"
    );
    let rest = withdrawals.copies.without(&args.numbers, Some(&copy.dir));
    let purged = takedowns.all(Takedown::Purged).collect();
    let is_other = |it: &&Entry| purges.iter().all(|own| !own.withdrawal.is_same(&it.withdrawal));
    if let Some(Entry { withdrawal, .. }) = rest.broken_by(&last, &purged).find(is_other) {
        bail!(
            "{NOTHING}, as the purge of withdrawal {} ({}) could not be undone without it: forget that copy first, or \
             run `steward purge --undo {numbers}`",
            withdrawal.number,
            withdrawal.what
        );
    }
    ensure_unneeded(args, (client, steward, &withdrawals), &purges, last).await?;

    let (mut text, mut shown) = (Vec::new(), Vec::new());
    for copies::Purge { withdrawal, chunks, .. } in &purges {
        let (number, what) = (withdrawal.number, &withdrawal.what);
        let last = chunks.iter().filter(|it| takedowns.is_purged(it)).count();
        let rest = match last {
            0 => "all of which the nodes have".into(),
            _ => format!("which is the last of {}", count(last, "chunk")),
        };
        text.push(format!("This deletes the copy of withdrawal {number} ({what}), {rest}."));
        shown.push(json!({ "number": number, "what": what, "chunks": last }));
    }
    let warnings = lacking(&purges, &withdrawals, &takedowns);
    text.extend(warnings.iter().map(|warning| format!("Careful: {warning}")));
    console.report(&json!({ "forgotten": shown, "warnings": warnings }), text.join("\n"))?;
    console::confirm(args.common.yes, "this cannot be undone").await?;
    copy.forget()?;
    note("The copy is deleted. Delete its backups too.");
    let others = Vec::from_iter(rest.entries().iter().filter(|it| it.has_any(&chunks)));
    if !others.is_empty() {
        note("Careful: other copies still have some of the same.");
        remind(others);
    }
    store(steward, rest)
}

/// With `--no-copy`: the folder stops keeping track of copies that are lost, or that another steward's folder has deleted.
async fn give_up(
    args: &Purge,
    steward: &Steward,
    withdrawals: &Withdrawals,
    console: Console,
) -> Result<()> {
    let (mut text, mut shown) = (Vec::new(), Vec::new());
    for &number in &args.numbers {
        let away = Vec::from_iter(withdrawals.copies.of(number).filter(|it| it.at_hand.is_none()));
        ensure!(!away.is_empty(), "no copy of withdrawal {number} is away: leave out --no-copy");
        for Entry { withdrawal: Withdrawal { what, .. }, folder, .. } in away {
            let folder = quoted(folder.as_ref());
            text.push(format!(
                "This gives up the copy of withdrawal {number} ({what}) that was in {folder}."
            ));
            shown.push(json!({ "number": number, "what": what, "chunks": 0 }));
        }
    }
    console.report(&json!({ "forgotten": shown, "warnings": [] }), text.join("\n"))?;
    console::confirm(args.common.yes, "later purges may delete what its undo would need").await?;
    store(steward, withdrawals.copies.without(&args.numbers, None))
}

fn store(steward: &Steward, copies: Catalog) -> Result<()> {
    let mut stored = Withdrawals::load(&steward.dir)?;
    stored.copies = copies;
    stored.save(&steward.dir)
}

/// Fails if a record has one of the `purged` chunks of these `purges`, and neither they nor `--give-up` have named it.
async fn ensure_unneeded(
    args: &Purge,
    (client, steward, withdrawals): (&Client, &Steward, &Withdrawals),
    purges: &[copies::Purge],
    purged: BTreeSet<Address>,
) -> Result<()> {
    let chosen = Vec::from_iter(purges.iter().map(|it| &it.withdrawal));
    if purged.is_empty() {
        return Ok(());
    }
    let mut lines = vec![TakedownLine::of_chunks(purged.iter().copied().collect())];
    // These only keep a page that the purge has left from passing for a record.
    lines.extend(chosen.iter().filter(|it| it.place.is_some()).map(|it| it.line(true)));
    let places = purges.iter().flat_map(|it| it.forgotten_places(&args.search.give_up));
    let mut sparing = args.search.sparing(steward, withdrawals, &chosen, places.collect());
    sparing.kept.retain(|link| !args.search.give_up.contains(&Root::Link(link.clone())));
    let found = args.search.cover(client, &lines, &sparing, NOTHING).await?;
    let outcome = &found.cover.lines[0];
    if outcome.spared > 0 {
        let example = outcome.spared_in.clone().zip(outcome.spared_by.as_deref());
        let example = example.map(|(root, path)| Reference::new(root, path).to_string());
        let records = outcome.spared_in_records.keys().cloned().map(Root::Link);
        let roots = outcome.spared_in.iter().cloned().chain(records).map(|it| it.to_string());
        bail!(
            "{NOTHING}, as other records need {} of it{}. To mend them, run `steward purge --undo {}`, and purge again. \
             If they may stay broken, add{} (a name alone stands for all of its versions)",
            count(outcome.spared, "chunk"),
            String::from_iter(example.map(|it| format!(", as at {it:?}"))),
            args.typed_numbers(),
            give_up_flags(BTreeSet::from_iter(roots))
        );
    }
    args.search.ensure_no_outage(client, &found, NOTHING).await?;
    args.search.ensure_none_unlisted(client, &found, NOTHING)
}

//! `steward purge --forget`, which deletes a purge's copy, and so is the step that cannot be undone.
//!
//! No search can prove that nobody holds a link. But a record that the purge has missed may have turned up since, so
//! this searches once more, under the same guards.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sectionstore_client::cover::TakedownLine;
use sectionstore_client::{Client, Reference, Root};
use sectionstore_protocol::notice::Takedowns;
use sectionstore_steward::copies;
use serde_json::json;

use super::copy::lacking;
use super::purge::Purge;
use super::search::give_up_flags;
use super::withdrawals::Withdrawals;
use crate::console::{self, Console, count, note, quoted};
use crate::steward::folder::Steward;

const NOTHING: &str = "the copy stays";

pub async fn run(
    args: &Purge,
    client: &Client,
    steward: &Steward,
    mut withdrawals: Withdrawals,
    console: Console,
) -> Result<()> {
    let (dir, numbers) = (&steward.dir, args.typed_numbers());
    let (mut copy, purges) =
        args.copy.open((dir, &steward.network), &withdrawals, &args.numbers)?;
    let takedowns = client.fresh_takedowns().await?;
    let unpurged = purges.iter().flat_map(|it| &it.chunks).filter(|it| !takedowns.is_purged(it));
    let unsaved = client.sift(copy.sound(unpurged.copied()).await, Duration::MAX).await.unread;
    let is_returning = |it: &copies::Purge| {
        withdrawals.all.iter().any(|own| own.is_returning && own.is_same(&it.withdrawal))
    };
    ensure!(
        unsaved.is_empty() && !purges.iter().any(is_returning),
        "{NOTHING}, as an undo has not put all of it back: run `steward purge --undo {numbers}` first"
    );
    withdrawals.keep_sparing(&args.search.spare);
    ensure_unneeded(args, (client, steward, &withdrawals), &purges, &takedowns).await?;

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
    args.store_spares(client).await?;
    let others = copy.forget(&args.numbers)?;
    let mut stored = Withdrawals::load(dir)?;
    for it in stored.all.iter_mut().filter(|it| purges.iter().any(|one| one.withdrawal.is_same(it)))
    {
        (it.copy, it.relies_on) = (None, BTreeSet::new());
    }
    stored.save(dir)?;
    note("The copy is deleted. Delete its backups too.");
    for number in others {
        note(format_args!(
            "Careful: some of the same is still in {}, until `steward purge --forget {number}`.",
            quoted(&copy.dir)
        ));
    }
    Ok(())
}

/// Fails if a record has a purged chunk of these `purges`, and neither they nor `--give-up` have named it.
async fn ensure_unneeded(
    args: &Purge,
    (client, steward, withdrawals): (&Client, &Steward, &Withdrawals),
    purges: &[copies::Purge],
    takedowns: &Takedowns,
) -> Result<()> {
    let chosen = Vec::from_iter(purges.iter().map(|it| &it.withdrawal));
    let purged = purges.iter().flat_map(|it| &it.chunks).filter(|it| takedowns.is_purged(it));
    let purged = BTreeSet::from_iter(purged.copied());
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
    args.search.ensure_no_outage(client, &chosen, &found, NOTHING).await
}

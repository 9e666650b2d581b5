//! `steward purge --undo`, which puts purged chunks back from their copy, and leaves them withdrawn.
//!
//! Nodes pass on the two lists in two notices, and one that has slept through the purge still has the bytes. So:
//!
//! 1. The steward's notice withdraws the chunks, and every section adopts that.
//! 2. Only then does the root take them off its list.
//! 3. They are saved again, and their records are read back.
//!
//! Whoever hears of the second notice hears of the first, and a node that lacks its list refuses readers. A command
//! that ends anywhere in between leaves the chunks refused, and the same command finishes it.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{Client, Publisher};
use sectionstore_protocol::notice::{List, RootNotice, Takedown};
use sectionstore_protocol::{Address, Notices};
use sectionstore_steward::copies;
use serde_json::json;
use tokio::time::sleep;

use super::copy::{CopyFolder, lacking};
use super::purge::{Purge, ensure_newest, purged_so_far};
use super::records;
use super::undelivered::Unvoided;
use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::{self, Console, count, note, program, quoted};
use crate::steward::adopt;
use crate::steward::announce::spread::await_sections;
use crate::steward::announce::store_and_deliver;
use crate::steward::folder::Steward;
use crate::steward::session::follow_root;
use crate::steward::steps::{Draft, Root};

const NOTHING: &str = "nothing is put back";
/// How long a chunk may take to be saved.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);
/// Each is a whole chunk in memory.
const CHUNKS_AT_ONCE: usize = 32;

pub async fn run(
    args: &Purge,
    client: &Client,
    steward: Steward,
    mut withdrawals: Withdrawals,
    console: Console,
) -> Result<()> {
    let dir = &args.common.folder.dir;
    let root = args.root.open(dir, &steward.network)?;
    let unvoided = Unvoided::of(client, dir).await?;
    let these = withdrawals.all.iter().filter(|it| args.numbers.contains(&it.number));
    // The undo of an earlier purge voids it too.
    let has_undo = |it: &Withdrawal| {
        it.is_returning
            || !it.purged.is_empty() && withdrawals.copies.of(it.number).next().is_some()
    };
    if let Some(Unvoided { purges, .. }) = &unvoided
        && these.clone().next().is_some()
        && !these.clone().any(has_undo)
    {
        return void(args, client, (steward, root), *purges, console).await;
    }
    let (copy, purges) =
        args.copy.open((&withdrawals.copies, &steward.network), &args.numbers, false)?;
    let takedowns = client.fresh_takedowns().await?;
    ensure_newest(&steward, &withdrawals, &client.notices_of_network().await?, NOTHING)?;
    let purged = purged_so_far(&steward.notices, &withdrawals)?;

    // What readers have been given again since an earlier undo stays theirs.
    let all = purges.iter().flat_map(|it| &it.chunks).copied();
    let (mut wanted, served): (BTreeSet<_>, _) =
        all.partition(|it| purged.contains(it) || takedowns.of(it).is_some());
    let lost = client.sift(served, Duration::MAX).await.missing();
    wanted.extend(
        lost.with_context(|| format!("{NOTHING}, as it is not known what the nodes have"))?,
    );
    let back = copy.sound(wanted.iter().copied()).await;
    let warnings = lacking(&purges, &withdrawals, &takedowns);
    let (mut text, mut shown, mut returning) = (Vec::new(), Vec::new(), Vec::new());
    for purge in &purges {
        let chunks = &purge.chunks & &back;
        let mut number = purge.withdrawal.number;
        if !chunks.is_empty() {
            withdrawals.first_savers.take(&purge.savers, &chunks);
            let at = withdrawals.bring_back(&purge.withdrawal);
            let it = &mut withdrawals.all[at];
            it.purged.extend(&chunks & &purged);
            it.withdrawn.extend(&chunks - &purged);
            (it.is_returning, number) = (true, it.number);
            returning.push(at);
        }
        let (what, chunks) = (&purge.withdrawal.what, chunks.len());
        let state = if chunks > 0 { ", still withdrawn" } else { "" };
        text.push(format!(
            "Withdrawal {number} ({what}) gets {} back{state}.",
            count(chunks, "chunk")
        ));
        shown.push(json!({ "number": number, "what": what, "chunks": chunks }));
    }
    text.extend(warnings.iter().map(|warning| format!("Careful: {warning}")));
    console.report(&json!({ "undone": shown, "warnings": warnings }), text.join("\n"))?;
    if !back.is_empty() {
        console::confirm(args.common.yes || args.root.are_apart(), "nodes will hold this again")
            .await?;
        let mut withdrawn = BTreeSet::from_iter(takedowns.all(Takedown::Withdrawn));
        withdrawn.extend(withdrawals.withdrawn());
        withdrawn.retain(|chunk| !purged.contains(chunk));
        withdrawn.extend(withdrawals.returning());
        let publisher = client.record_publisher(adopt::recorded_grant(&steward)?)?;
        let steps = async {
            withdraw(args, client, steward, &mut withdrawals, &withdrawn).await?;
            unlist(args, client, root, &withdrawals, &back).await?;
            save(&publisher, &copy, &back).await
        };
        steps.await.inspect_err(|cause| {
            if !cause.is::<crate::steward::steps::Gathered>() {
                note("The undo is not finished, and readers are still refused. Run it again, and keep the copy.");
            }
        })?;
        withdrawals = withdrawals.without_unsigned_purges(&Steward::open(dir)?.notices);
        returning.iter().for_each(|at| withdrawals.all[*at].is_returning = false);
        withdrawals.save(dir)?;
    }
    ensure!(
        back == wanted,
        "{} of it cannot be read from {}: run this again with --copy and a backup of that folder",
        count(wanted.len() - back.len(), "chunk"),
        quoted(&copy.dir)
    );
    let lacks = read_back(client, dir, &copy, &purges).await.context(
        "the chunks are put back, but their records cannot be read back: run this again, and keep the copy",
    )?;
    if lacks > 0 && warnings.is_empty() {
        note(format_args!(
            "Careful: these records lack {} that this purge had left, and that are purged or lost since. \
             `rescue` writes out any that the copy has.",
            count(lacks, "chunk")
        ));
    }
    let (program, numbers) = (program(), args.typed_numbers());
    let what = if lacks == 0 && warnings.is_empty() { "it" } else { "only a part of it" };
    note(format_args!(
        "The nodes have {what} again.\nTo give it to readers: {program} steward withdraw --undo NUMBER\n\
         To delete the copy: {program} steward purge --forget {numbers}"
    ));
    Ok(())
}

/// For a purge that was dropped with this count of `purges`: the root signs the network's list again, above that.
async fn void(
    args: &Purge,
    client: &Client,
    (mut steward, mut root): (Steward, Root),
    purges: u32,
    console: Console,
) -> Result<()> {
    let text = "This voids a purge that was signed, and that the nodes which answer lack. Its chunks stay withdrawn.";
    console.report(&json!({ "undone": [], "warnings": [text] }), text)?;
    console::confirm(args.common.yes || args.root.are_apart(), "nodes will keep this").await?;
    root.trust(&steward.notices);
    let above = |it: &mut RootNotice| it.purges = it.purges.max(purges.saturating_add(1));
    root.sign(root.draft(&steward.notices, above)?, &mut steward.notices)?;
    let signed = steward.notices.root_alone().brief();
    let delivered = store_and_deliver(client, steward, Notices::root_alone, || Ok(())).await?;
    root.note(&signed, true);
    delivered.finish(client, Some(&root), args.common.patience).await?;
    await_all_sections(args, client, &signed).await
}

/// Sees that the nodes have what these `purges` had left of their records, and saves from the `copy` what they have lost.
/// Gives how many chunks are lacking then. What another purge has taken stays so.
async fn read_back(
    client: &Client,
    dir: &Path,
    copy: &CopyFolder,
    purges: &[copies::Purge],
) -> Result<usize> {
    let (takedowns, mut left) = (client.fresh_takedowns().await?, BTreeSet::new());
    for copies::Purge { withdrawal, places, .. } in purges {
        let records = records::of(client, withdrawal, places).await?;
        let links = Vec::from_iter(records.into_iter().map(|it| it.1));
        left.extend(client.all_under(&links).await?.0);
    }
    left.retain(|chunk| purges.iter().all(|it| !it.chunks.contains(chunk)));
    let purged = left.extract_if(.., |chunk| takedowns.is_purged(chunk)).count();
    let lost = client.sift(left, Duration::MAX).await.missing()?;
    let copied = copy.sound(lost.iter().copied()).await;
    if !copied.is_empty() {
        let grant = adopt::recorded_grant(&Steward::open(dir)?)?;
        save(&client.record_publisher(grant)?, copy, &copied).await?;
    }
    Ok(purged + lost.len() - copied.len())
}

/// The first step: all sections adopt a list of these `withdrawn` chunks.
async fn withdraw(
    args: &Purge,
    client: &Client,
    mut steward: Steward,
    withdrawals: &mut Withdrawals,
    withdrawn: &BTreeSet<Address>,
) -> Result<()> {
    let (list, pieces) = List::new(withdrawn.iter().map(|chunk| chunk.0));
    withdrawals.sign(&mut steward, list, None)?;
    steward.notices.add_pieces(&pieces);
    let (signed, record) = (steward.notices.brief(), || withdrawals.save(&args.common.folder.dir));
    let delivered = store_and_deliver(client, steward, Notices::clone, record).await?;
    delivered.finish(client, None, args.common.patience).await?;
    await_all_sections(args, client, &signed).await
}

/// The second: the root's list leaves out the chunks that come `back`.
async fn unlist(
    args: &Purge,
    client: &Client,
    mut root: Root,
    withdrawals: &Withdrawals,
    back: &BTreeSet<Address>,
) -> Result<()> {
    let mut steward = Steward::open(&args.common.folder.dir)?;
    ensure_newest(&steward, withdrawals, &client.notices().await?, NOTHING)?;
    follow_root(client, &mut steward).await?;
    let purged = purged_so_far(&steward.notices, &Withdrawals::default())?;
    // An earlier run may have ended before its seals.
    if purged.is_disjoint(back) && root.key().is_none() {
        return Ok(());
    }
    root.trust(&steward.notices);
    let (list, pieces) = List::new(purged.difference(back).map(|chunk| chunk.0));
    let draft = root.draft(&steward.notices, |notice| notice.purged = list)?;
    root.sign(Draft { pieces, ..draft }, &mut steward.notices)?;
    steward.undoes_purge = true;
    let signed = steward.notices.brief();
    let delivered = store_and_deliver(client, steward, Notices::clone, || Ok(())).await?;
    root.note(&signed, true);
    delivered.finish(client, Some(&root), args.common.patience).await?;
    await_all_sections(args, client, &signed).await
}

/// The third. A holder refuses a chunk until the root's new list has reached it.
async fn save(publisher: &Publisher, copy: &CopyFolder, chunks: &BTreeSet<Address>) -> Result<()> {
    let bar = console::progress("saving {bytes}");
    let save = async |chunk: &Address| {
        let bytes = copy.read(*chunk).await.context("the copy can no longer be read")?;
        let began = Instant::now();
        while let Err(cause) = publisher.put_chunks([bytes.clone()]).await {
            ensure!(began.elapsed() < PATIENCE, cause);
            sleep(PAUSE).await;
        }
        bar.inc(bytes.len() as u64);
        Ok(())
    };
    stream::iter(chunks).map(save).buffer_unordered(CHUNKS_AT_ONCE).try_collect().await
}

async fn await_all_sections(args: &Purge, client: &Client, signed: &Notices) -> Result<()> {
    let late =
        await_sections(client, &|theirs| !signed.amends(theirs), args.common.patience).await?;
    ensure!(
        late.is_empty(),
        "these sections have not adopted the notice: {}. Run this again once each has a quorum",
        late.join(", ")
    );
    Ok(())
}

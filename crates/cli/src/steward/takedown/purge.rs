//! `steward purge`, which has nodes delete what has been withdrawn.
//!
//! It deletes only chunks that the chosen withdrawals were shown to have, and that nothing needs but what a person
//! has [named](sectionstore_steward::named). It refuses unless it can be sure of that, and shows what is left. After
//! the steward's word it saves a [copy](super::copy), and only then does the root sign.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::slice::from_ref;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::cover::{LineOutcome, Place, TakedownLine};
use sectionstore_client::{Client, Link, NetworkCover, Reference, Root, Sparing};
use sectionstore_protocol::notice::{List, Takedowns};
use sectionstore_protocol::{Address, Name, Notices};
use sectionstore_steward::copies;
use sectionstore_steward::named::{Named, Versions};
use sectionstore_steward::withdrawal::leave_what_others_need;
use serde_json::json;

use super::copy::{CopyFlags, CopyFolder, find_copies, remind};
use super::savers::Savers;
use super::search::{Search, give_up_flags, small_files_at_risk};
use super::withdraw::kept_by_records;
use super::withdrawals::{UNRECORDED, Withdrawal, Withdrawals};
use super::{candidates, forget, records, spares, unpurge};
use crate::console::{self, Console, count, note, program, quoted};
use crate::secret;
use crate::steward::adopt;
use crate::steward::announce::store_and_deliver;
use crate::steward::folder::Steward;
use crate::steward::session::SharedFlags;
use crate::steward::steps::{Draft, RootSteps};

const NOTHING: &str = "nothing is purged";
/// How long a purge watches a withdrawal hold. By then publishers have heard of it, and gateways that leave no
/// bookmarks have listed what they had acknowledged before.
const NOTES_ARRIVE_WITHIN: Duration = Duration::from_secs(35);
/// How often a purge looks for further versions after the steward's word, before it gives up.
const LAST_LOOKS: usize = 8;
/// A look that takes no longer leaves no more time for a version than the notice takes to spread.
const QUICK_LOOK: Duration = Duration::from_secs(3);
/// No search can rule this out, as such a record leaves no trace.
const INSIDE: &str = "If 0.3.0 or the library has also saved a part of this as a record of its own, that goes too, \
                      unless you give its link with --spare.";
/// Each withdrawal is shown with a version's number, however it was given.
const UNCHANGED: &str = "What was withdrawn as NAME/path also goes from each other version that has the very same there.";
const FOR_GOOD: &str =
    "without a copy this cannot be undone, and the same bytes can never be saved again";
const COPIED: &str = "nodes will delete this, and only the copy can bring it back";

#[derive(clap::Args)]
pub struct Purge {
    /// The withdrawals, as `steward withdraw --list` shows them
    #[arg(value_name = "NUMBER", required = true)]
    pub(super) numbers: Vec<u64>,
    /// Take it from these versions too, such as 7..9 or letters@7..9. All others stay whole, but for the withdrawal's own
    #[arg(long, value_name = "A..B", conflicts_with = "back")]
    versions: Vec<Versions>,
    /// Take it from these records too: a file with a link at the start of each line, as `steward withdraw --list NUMBER` prints it
    #[arg(long, value_name = "FILE", conflicts_with = "back")]
    links: Option<PathBuf>,
    #[command(flatten)]
    pub(super) copy: CopyFlags,
    /// Put the purged chunks back from the copy. They stay withdrawn
    #[arg(long, group = "back", conflicts_with_all = ["no_copy", "spare", "give_up"])]
    undo: bool,
    /// Delete the copy for good, unless a record has turned up that needs it. With --no-copy, note that it is gone already
    #[arg(long, group = "back", conflicts_with_all = ["gather", "deliver"])]
    forget: bool,
    /// Delete even the chunks that another grant had saved first. A record without a name may lose them
    #[arg(long, conflicts_with = "back")]
    whoever_saved: bool,
    #[command(flatten)]
    pub(super) search: Search,
    #[command(flatten)]
    pub(super) root: RootSteps,
    #[command(flatten)]
    pub(super) common: SharedFlags,
}

/// One purge, as far as it has been worked out.
struct Plan {
    /// The indices of its withdrawals.
    chosen: BTreeSet<usize>,
    /// One for each of those.
    lines: Vec<TakedownLine>,
    sparing: Sparing,
    found: NetworkCover,
    /// The chunks that are to be on the root's list.
    goes: BTreeSet<Address>,
    warnings: Vec<String>,
}

impl Purge {
    pub async fn run(mut self, console: Console) -> Result<()> {
        self.numbers = BTreeSet::from_iter(self.numbers).into_iter().collect();
        let links = self.links.as_deref().map(candidates::read_links).transpose()?;
        let work = async |client: &Client, steward: Steward, _| {
            self.store_spares(client).await?;
            let withdrawals = self.copy.look(&steward)?.without_unsigned_purges(&steward.notices);
            match (self.undo, self.forget) {
                (true, _) => unpurge::run(&self, client, steward, withdrawals, console).await,
                (_, true) => forget::run(&self, client, &steward, withdrawals, console).await,
                _ => {
                    let (links, dir) = (links.unwrap_or_default(), steward.dir.clone());
                    let ended = self.purge(client, (steward, withdrawals), links, console).await;
                    // One that fails or only gathers may have left a copy too.
                    ended.and(Steward::open(&dir).and_then(|it| self.copy.look(&it).map(drop)))
                }
            }
        };
        self.common.run(work).await
    }

    /// It deletes only what the steward's own record has. The notice's list may be a thief's.
    async fn purge(
        &self,
        client: &Client,
        (mut steward, mut withdrawals): (Steward, Withdrawals),
        links: Vec<Link>,
        console: Console,
    ) -> Result<()> {
        let dir = &self.common.folder.dir;
        let mut root = self.root.open(dir, &steward.network)?;
        root.trust(&steward.notices);
        let copy = self.copy.path(dir, &withdrawals.copies, &self.numbers)?;
        copy.as_deref().map(CopyFolder::ensure_fits).transpose()?;
        let before = purged_so_far(&steward.notices, &withdrawals)?;
        let mut plan = self.search(client, &steward, &mut withdrawals, (links, &before)).await?;
        let savers = self.narrow(client, &mut plan, &mut withdrawals, &before).await?;
        let new = &plan.goes - &before;
        let mut copied = Vec::new();
        if copy.is_none() && !new.is_empty() {
            self.search.ensure_none_unlisted(client, &plan.found, NOTHING)?;
        } else if !new.is_empty() {
            copied = self.to_copy(client, (&plan, &savers), &withdrawals, &before).await?;
        }
        let copy = copy.filter(|_| !copied.is_empty());
        report(client, &mut plan, &mut withdrawals, (&new, copy.as_deref(), &copied), console)?;
        let warning = if self.copy.is_wanted() { COPIED } else { FOR_GOOD };
        console::confirm(self.common.yes || self.root.are_apart(), warning).await?;

        let began = Instant::now();
        let mut folder =
            copy.as_deref().map(|it| CopyFolder::make(it, client.network())).transpose()?;
        let numbers = typed(copied.iter().map(|it| &it.withdrawal.number));
        if let Some(folder) = &mut folder {
            folder.save(client, &adopt::grant(&steward), copied).await?;
            find_copies(&steward, &mut withdrawals, from_ref(&folder.dir))?;
        }
        // The search for records without a name reads all over again, which is of use only after a pause.
        let has_asked = !self.common.yes && !self.root.are_apart();
        plan.sparing.nameless.take_if(|_| !has_asked && began.elapsed() < QUICK_LOOK);
        plan.sparing.looked_at = plan.found.heads;
        self.look_again(client, &plan.lines, plan.sparing, &plan.goes).await?;

        let (list, pieces) = List::new(before.union(&new).map(|chunk| chunk.0));
        let draft = root.draft(&steward.notices, |notice| notice.purged = list)?;
        root.sign(Draft { pieces, ..draft }, &mut steward.notices)?;
        let signed = steward.notices.brief();
        // First, so that the same command can finish what a failure has left.
        let record = || withdrawals.save(dir);
        let delivered = store_and_deliver(client, steward, Notices::root_alone, record).await?;
        root.note(&signed, true);
        delivered.finish(client, Some(&root), self.common.patience).await?;
        note(
            "Nodes delete their copies within seconds, and those that are off when they next start.",
        );
        if let Some(copy) = copy {
            let program = program();
            note(format_args!(
                "The only copy is now in {}. Keep it as safe as the root key.\n\
                 To put it back: {program} steward purge --undo {numbers}\n\
                 To delete it for good: {program} steward purge --forget {numbers}",
                quoted(&copy)
            ));
        } else {
            // An earlier purge may have copied what staff may not hold.
            remind(withdrawals.copies.entries().iter().filter(|it| it.has_any(&plan.goes)));
        }
        Ok(())
    }

    pub(super) fn typed_numbers(&self) -> String {
        typed(&self.numbers)
    }

    /// Keeps the links of `--spare` before anything can fail, as the advice then may be to run other commands.
    async fn store_spares(&self, client: &Client) -> Result<()> {
        let dir = &self.common.folder.dir;
        let mut stored = Withdrawals::load(dir)?;
        if !self.search.spare.is_empty() {
            stored.keep_sparing(&self.search.spare);
            stored.save(dir)?;
        }
        spares::bookmark(client, dir, &mut stored).await
    }

    /// Finds the chunks of the chosen withdrawals that only the named versions and records have.
    async fn search(
        &self,
        client: &Client,
        steward: &Steward,
        withdrawals: &mut Withdrawals,
        (links, before): (Vec<Link>, &BTreeSet<Address>),
    ) -> Result<Plan> {
        let chosen = self.chosen(withdrawals)?;
        let these = Vec::from_iter(chosen.iter().map(|at| &withdrawals.all[*at]));
        let named =
            Named::new(&these, &candidates::granted(steward, &these), &self.versions, links)?;
        let theirs = client.notices_of_network().await?;
        ensure_newest(steward, withdrawals, &theirs, NOTHING)?;
        ensure!(
            theirs.versions().steward == steward.notices.versions().steward,
            "{NOTHING}, as this folder has signed a notice that the network lacks: run `steward withdraw --again` first"
        );
        // Publishers keep away only from what is withdrawn, and may publish after the last look.
        let takedowns = client.takedowns().await?;
        if await_notes(withdrawals, &chosen, &takedowns).await {
            withdrawals.save(&steward.dir)?;
        }
        withdrawals.end_old_spares(&chosen);
        let these = Vec::from_iter(chosen.iter().map(|at| &withdrawals.all[*at]));
        let mut lines = Vec::from_iter(these.iter().map(|it| it.line(true)));
        for (line, work) in lines.iter_mut().zip(&these).filter(|it| it.1.written_by.is_some()) {
            // A stamp does not show whose record a chunk is.
            line.known = Vec::from_iter(candidates::under(client, &named, &work.withdrawn).await?);
        }
        let places = named.places(&these, |it| it.line(true).outlasts_edits(&takedowns));
        let sparing = self.search.sparing(steward, withdrawals, &these, places);
        let found = self.search.cover(client, &lines, &sparing, NOTHING).await?;

        records::ensure_none_missed(
            (client, steward, &takedowns),
            withdrawals,
            &chosen,
            &self.search,
        )
        .await?;

        withdrawals
            .unnoted
            .ensure_none(sparing.named.as_deref().unwrap_or_default(), &self.search)?;

        let covered = found.cover.lines.iter().flat_map(|line| &line.covered);
        let mut goes = BTreeSet::from_iter(covered.copied());
        let copied = withdrawals.copies.entries().iter().map(|entry| &entry.withdrawal);
        let others = withdrawals.all.iter().chain(copied);
        let others = others.filter(|it| !these.iter().any(|one| one.is_same(it)));
        let shared = kept_by_withdrawals(&leave_what_others_need(others, &mut goes, before));
        ensure!(
            goes.iter().all(|chunk| takedowns.of(chunk).is_some()),
            "{NOTHING}, as nodes still serve some of this: run `steward withdraw --again` first"
        );
        let outcomes = these.iter().zip(&lines).zip(&found.cover.lines);
        let warnings = outcomes.filter_map(|((it, line), outcome)| {
            kept_by_versions(it, outcome, line.named.is_none() || line.outlasts_edits(&takedowns))
        });
        let warnings =
            warnings.chain(shared).chain(withdrawals.forms_left_by(&self.numbers)).collect();
        Ok(Plan { chosen, lines, sparing, found, goes, warnings })
    }

    /// Leaves out of the `plan` what cannot be read, and what may be of a record that no search finds.
    async fn narrow(
        &self,
        client: &Client,
        Plan { chosen, sparing, found, goes, warnings, .. }: &mut Plan,
        withdrawals: &mut Withdrawals,
        before: &BTreeSet<Address>,
    ) -> Result<Savers> {
        // An earlier purge may have taken some, and their stamps with them.
        let gone = Vec::from_iter(goes.extract_if(.., |chunk| before.contains(chunk)));
        let sifted = client.sift(goes.clone(), Duration::MAX).await;
        goes.retain(|chunk| !sifted.needed.contains(chunk) && !sifted.unread.contains(chunk));
        let missing =
            sifted.missing().context("nothing is purged, as not all of it can be read")?;
        let stewards = sparing.nameless.iter().flat_map(|it| it.adopters.clone()).collect();
        let savers = Savers::ask(client, withdrawals, goes, stewards).await?;
        if !self.whoever_saved {
            let chosen = chosen.iter().copied().zip(&found.cover.lines);
            warnings
                .extend(savers.leave_what_others_saved(client, withdrawals, chosen, goes).await?);
        }
        if !goes.is_empty() {
            self.search.ensure_no_outage(client, found, NOTHING).await?;
        }
        let has_any = chosen.iter().any(|at| !withdrawals.all[*at].purged.is_empty());
        savers.note_tops(client, withdrawals, goes).await?;
        goes.extend(gone);
        if !missing.is_empty() {
            let unread = format!(
                "no node gives {} now, and what cannot be read is not purged: try again later",
                count(missing.len(), "chunk")
            );
            ensure!(has_any || !goes.is_empty(), "{unread}");
            warnings.push(unread);
        }
        Ok(savers)
    }

    /// What the copy is to have for each withdrawal of the `plan` that loses a chunk. The root's list has those `before`.
    async fn to_copy(
        &self,
        client: &Client,
        (plan, savers): (&Plan, &Savers),
        withdrawals: &Withdrawals,
        before: &BTreeSet<Address>,
    ) -> Result<Vec<copies::Purge>> {
        let (places, mut copied) = (plan.sparing.named.clone().unwrap_or_default(), Vec::new());
        let new = &plan.goes - before;
        for at in &plan.chosen {
            let mut it = withdrawals.all[*at].clone();
            let gone = it.note_purge(&plan.goes);
            let records = records::of(client, &it, &places).await?;
            it.relies_on =
                &(&records::chunks(client, records, &self.search).await? - &gone) - before;
            // An earlier purge has deleted the pages that lead to these.
            let earlier = withdrawals.copies.entries().iter().map(|entry| &entry.withdrawal);
            let earlier = Vec::from_iter(earlier.filter(|earlier| earlier.is_same(&it)));
            it.relies_on.extend(earlier.iter().flat_map(|earlier| &earlier.relies_on));
            let chunks = &(&gone | &it.relies_on) & &new;
            if !chunks.is_empty() {
                let id = u64::from_le_bytes(secret::entropy()?.as_chunks().0[0]);
                let (places, savers) = (places.clone(), savers.to_keep(&chunks));
                copied.push(copies::Purge {
                    id,
                    places,
                    savers,
                    ..copies::Purge::new(it, chunks, before)
                });
            }
        }
        Ok(copied)
    }

    /// The indices of the withdrawals to purge.
    fn chosen(&self, withdrawals: &Withdrawals) -> Result<BTreeSet<usize>> {
        let chosen = self.numbers.iter().map(|number| withdrawals.index(*number));
        let chosen = chosen.collect::<Result<BTreeSet<_>>>()?;
        ensure!(
            chosen.iter().all(|at| withdrawals.all[*at].what != UNRECORDED),
            "that withdrawal was not made in this folder, and may be a thief's: withdraw the records \
             that you mean by name, undo it, and purge those"
        );
        ensure!(
            chosen.iter().all(|at| !withdrawals.all[*at].is_lost()),
            "those chunks were withdrawn as lost, so a purge could delete only what has come back: \
             undo that withdrawal if they have, and withdraw what should go by its link or path"
        );
        Ok(chosen)
    }

    /// Fails if a version or a record that has come since the first look needs any of what `goes`.
    async fn look_again(
        &self,
        client: &Client,
        lines: &[TakedownLine],
        mut sparing: Sparing,
        goes: &BTreeSet<Address>,
    ) -> Result<()> {
        let mut moved = BTreeSet::new();
        for _ in 0..LAST_LOOKS {
            if sparing.nameless.is_none() {
                sparing.links.clear();
                sparing.kept.clear();
            }
            let began = Instant::now();
            let NetworkCover { cover, heads, .. } =
                self.search.cover(client, lines, &sparing, NOTHING).await?;
            let covered = BTreeSet::from_iter(cover.lines.iter().flat_map(|line| &line.covered));
            ensure!(
                goes.iter().all(|chunk| covered.contains(chunk)),
                "nothing is purged, as a version or record that has been published meanwhile uses some of this: \
                 run it again, to see what is left"
            );
            let is_given_up =
                |name: &&_| self.search.give_up.contains(&Root::Name(Name::clone(name), None));
            let names = heads.keys().filter(|name| sparing.looked_at.get(name) != heads.get(name));
            moved = names.filter(|name| !is_given_up(name)).map(Name::to_string).collect();
            sparing.nameless = None;
            if moved.is_empty() || began.elapsed() < QUICK_LOOK {
                return Ok(());
            }
            sparing.looked_at = heads;
        }
        bail!(
            "nothing is purged, as versions of {} come faster than they can be read: have their \
             publishers wait, or add --give-up NAME",
            Vec::from_iter(moved).join(", ")
        )
    }
}

fn typed<'a>(numbers: impl IntoIterator<Item = &'a u64>) -> String {
    Vec::from_iter(numbers.into_iter().map(u64::to_string)).join(" ")
}

/// Moves what goes to each withdrawal's purged chunks, and shows that. Some are `new`, and are `copied` into `copy`.
fn report(
    client: &Client,
    Plan { chosen, sparing, lines, found, goes, warnings, .. }: &mut Plan,
    withdrawals: &mut Withdrawals,
    (new, copy, copied): (&BTreeSet<Address>, Option<&Path>, &[copies::Purge]),
    console: Console,
) -> Result<()> {
    let (mut text, mut shown) = (Vec::new(), Vec::new());
    for ((at, line), outcome) in chosen.iter().zip(&*lines).zip(&found.cover.lines) {
        let withdrawal = &mut withdrawals.all[*at];
        let gone = withdrawal.note_purge(goes);
        text.push(deletion(withdrawal, gone.len(), outcome));
        shown.push(withdrawal.describe(outcome.spared));
        warnings.extend(kept_unnamed(withdrawal, line));
        warnings.extend(kept_by_records(
            &withdrawal.what,
            outcome,
            "give --links a file with these",
        ));
    }
    let is_wide =
        |it: &Place| matches!(it, Place::Unchanged(_, all, ..) if all.start() != all.end());
    if !new.is_empty() && sparing.named.iter().flatten().any(is_wide) {
        text.push(UNCHANGED.into());
    }
    warnings.extend(kept_by_guesses(&found.guessed));
    if found.pieces > 0 && !goes.is_empty() {
        warnings.push(small_files_at_risk(client, found.pieces));
    } else if goes.len() > 1 {
        text.push(INSIDE.into());
    }
    text.extend(copy.iter().map(|copy| format!("It first saves a copy in {}.", quoted(copy))));
    text.extend(copied.iter().filter(|it| it.shared.is_empty()).filter_map(left_out));
    text.extend(warnings.iter().map(|warning| format!("Careful: {warning}")));
    let copy = copy.map(Path::to_string_lossy);
    let json = json!({ "withdrawals": shown, "copy": copy, "warnings": warnings });
    console.report(&json, text.join("\n"))
}

/// The root's list of purged chunks. One that has not come whole is never taken for a shorter one.
pub(super) fn purged_so_far(
    notices: &Notices,
    withdrawals: &Withdrawals,
) -> Result<BTreeSet<Address>> {
    let (last, mut purged) = (notices.root().purged.clone(), withdrawals.purged());
    purged.extend(notices.items(&last).map(|item| Address(*item)));
    ensure!(
        notices.missing().all(|piece| !last.pieces().contains(&piece))
            || List::new(purged.iter().map(|chunk| chunk.0)).0 == last,
        "the list of earlier purges has not come from the network: try again"
    );
    Ok(purged)
}

/// Only the newest folder knows which other withdrawals share a chunk. An error begins with `nothing`.
pub(super) fn ensure_newest(
    steward: &Steward,
    withdrawals: &Withdrawals,
    theirs: &Notices,
    nothing: &str,
) -> Result<()> {
    ensure!(
        theirs.versions().steward <= steward.notices.versions().steward,
        "{nothing}, as the network has a steward's notice that was not signed in this folder: use the \
         newest copy. If that is lost, run `steward withdraw --again --overrule`"
    );
    ensure!(
        !withdrawals.is_behind(theirs),
        "{nothing}, as this folder's withdrawals.json lacks a later withdrawal or undo: use the \
         newest copy. If that is lost, run `steward withdraw --again`"
    );
    Ok(())
}

/// Waits unless an earlier purge has done so for all that are `chosen`, and says whether it has. The date cannot
/// tell how old a withdrawal is, as it may have been put forwards since.
async fn await_notes(
    withdrawals: &mut Withdrawals,
    chosen: &BTreeSet<usize>,
    takedowns: &Takedowns,
) -> bool {
    let is_new = |it: &Withdrawal| it.signed_at.is_some();
    if !chosen.iter().any(|at| is_new(&withdrawals.all[*at])) {
        return false;
    }
    note(format_args!(
        "Waiting {} s for gateways to list their latest uploads.",
        NOTES_ARRIVE_WITHIN.as_secs()
    ));
    tokio::time::sleep(NOTES_ARRIVE_WITHIN).await;
    for Withdrawal { withdrawn, signed_at, .. } in &mut withdrawals.all {
        signed_at.take_if(|_| withdrawn.iter().all(|chunk| takedowns.of(chunk).is_some()));
    }
    true
}

/// The advice for chunks that the withdrawals with these `numbers` need.
fn kept_by_withdrawals(numbers: &BTreeSet<u64>) -> Option<String> {
    let numbers = Vec::from_iter(numbers.iter().map(u64::to_string)).join(", ");
    (!numbers.is_empty()).then(|| {
        format!(
            "this does not delete what other withdrawals ({numbers}) have too. Purge them together, or first undo \
             those, and --forget any copy of them."
        )
    })
}

/// Says what a copy lacks of its records, if it has none of the chunks that they share.
fn left_out(copies::Purge { withdrawal, chunks, .. }: &copies::Purge) -> Option<String> {
    let (number, left) = (withdrawal.number, withdrawal.relies_on.difference(chunks).count());
    (left > 0).then(|| {
        format!(
            "The copy of withdrawal {number} lacks {} of its records, which later purges leave until it is forgotten.",
            count(left, "other chunk")
        )
    })
}

/// The advice for what a grant has written beside the chunks of its `line`.
fn kept_unnamed(withdrawal: &Withdrawal, line: &TakedownLine) -> Option<String> {
    let Withdrawal { number, withdrawn, .. } = withdrawal;
    let left = withdrawn.difference(&line.known.iter().copied().collect()).count();
    (left > 0).then(|| {
        format!(
            "withdrawal {number} keeps {} that none of the named versions and links has. \
             `steward withdraw --list {number}` shows what else could be named.",
            count(left, "chunk")
        )
    })
}

/// The advice for folders that spare although they are probably no records.
fn kept_by_guesses(links: &[Link]) -> Option<String> {
    let flags = give_up_flags(links);
    (!links.is_empty()).then(|| {
        format!(
            "{} among those may only be what an edit has left behind. If nobody was given such a link, run this again with{flags}",
            count(links.len(), "folder")
        )
    })
}

/// What a purge does to `withdrawal`, from which it has taken the chunks that are `gone`.
fn deletion(withdrawal: &Withdrawal, gone: usize, outcome: &LineOutcome) -> String {
    let Withdrawal { number, what, withdrawn, .. } = withdrawal;
    let example = outcome.spared_in.clone().zip(outcome.spared_by.as_deref());
    let example = example.map(|(root, path)| Reference::new(root, path).to_string());
    // Any publisher could end a withdrawal by listing its files, so only the steward gives them back.
    let example = example.map(|example| {
        format!(
            ", as another record has some too, as at {example:?}. Readers get those only after `steward withdraw --undo {number}`"
        )
    });
    format!(
        "Purging withdrawal {number} ({what}) deletes {}. {} stay withdrawn{}.",
        count(gone, "chunk"),
        withdrawn.len(),
        example.unwrap_or_default()
    )
}

/// The advice for a withdrawal of which versions spare a part. Unless it `is_fixed`, even its own does.
fn kept_by_versions(
    Withdrawal { number, what, .. }: &Withdrawal,
    outcome: &LineOutcome,
    is_fixed: bool,
) -> Option<String> {
    let Some(Root::Name(name, _)) = &outcome.spared_in else { return None };
    Some(match is_fixed {
        true => format!(
            "withdrawal {number} ({what}) purges nothing that another version of {name} has. To take it from those \
             too, and break their citations, add --versions {name}@A..B. `steward withdraw --list {number}` shows who has published each."
        ),
        false => format!(
            "withdrawal {number} ({what}) purges nothing that a version has at that path, as it was given by a folder \
             or version that is not withdrawn itself, which a publisher may edit or restore at any moment. \
             Withdraw those records by NAME/path too, and purge both."
        ),
    })
}

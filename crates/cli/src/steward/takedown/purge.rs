//! `steward purge`, which has nodes delete what has been withdrawn, and cannot be undone.
//!
//! It deletes only chunks that the chosen withdrawals were shown to have, and that no other record needs. It
//! refuses unless it can be sure of that, shows what is left, and signs only after the steward's word.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use sectionstore_client::adopt::Seeking;
use sectionstore_client::cover::{LineOutcome, TakedownLine};
use sectionstore_client::{Client, Link, NetworkCover, Reference, Root, Sparing};
use sectionstore_protocol::notice::{List, Takedowns};
use sectionstore_protocol::{Address, Name, Notices};
use serde_json::json;

use super::savers::{leave_what_others_saved, note_savers};
use super::withdraw::kept_by_records;
use super::withdrawals::{UNRECORDED, Withdrawal, Withdrawals};
use super::{earlier, outage, remains};
use crate::console::{self, Console, count, note};
use crate::steward::adopt;
use crate::steward::announce::store_and_deliver;
use crate::steward::folder::Steward;
use crate::steward::session::SharedFlags;
use crate::steward::steps::{Draft, RootSteps};

/// How long a purge watches a withdrawal hold. By then publishers have heard of it, and gateways that leave no
/// bookmarks have listed what they had acknowledged before.
const NOTES_ARRIVE_WITHIN: Duration = Duration::from_secs(35);
/// How often a purge looks for further versions after the steward's word, before it gives up.
const LAST_LOOKS: usize = 8;
/// A look that takes no longer leaves no more time for a version than the notice takes to spread.
const QUICK_LOOK: Duration = Duration::from_secs(3);
/// So many unread versions are named in an error.
const MOST_NAMED: usize = 8;
/// No search can rule this out, as such a record leaves no trace.
const INSIDE: &str = "If 0.3.0 or the library has also saved a part of this as a record of its own, that goes too, \
                      unless you give its link with --spare.";
const FOR_GOOD: &str = "this cannot be undone, and the same bytes can never be saved again";

#[derive(clap::Args)]
pub struct Purge {
    /// The withdrawals, as `steward withdraw --list` shows them
    #[arg(value_name = "NUMBER", required = true)]
    numbers: Vec<u64>,
    /// Spare this record too, from now on and until it is withdrawn by this link
    #[arg(long, value_name = "LINK")]
    spare: Vec<Link>,
    /// Go on although a part of NAME@VERSION, of any version of NAME, or of a LINK cannot be read, or although a LINK may be an edit's leftover. What that shares with these is lost
    #[arg(long, value_name = "VERSION")]
    give_up: Vec<Root>,
    /// Go on although a section has been re-founded. Check first that `log` shows every name's versions
    #[arg(long)]
    after_refounding: bool,
    /// Go on although four nodes of a section have gone silent and are not back. An unlisted record that only they show loses what it shares with these
    #[arg(long)]
    without_absent_nodes: bool,
    /// Delete even the chunks that another grant had saved first. A record without a name may lose them
    #[arg(long)]
    whoever_saved: bool,
    /// With a withdrawal by --written-by, delete the records that the grant has listed since this date or time (UTC). With --with-earlier-states, leave the versions before then whole. With `always`, delete honest work too
    #[arg(long, value_name = "WHEN", value_parser = seconds_since_1970)]
    stolen_since: Option<u64>,
    /// Delete even the files that earlier versions of the name have at the same paths, as in a folder that has filled over time. If a thief has added to it, give --stolen-since
    #[arg(long)]
    with_earlier_states: bool,
    #[command(flatten)]
    root: RootSteps,
    #[command(flatten)]
    common: SharedFlags,
}

fn seconds_since_1970(text: &str) -> Result<u64> {
    if text == "always" {
        return Ok(0);
    }
    let in_utc = |_| TimeZone::UTC.to_timestamp(text.parse()?);
    let time = text.parse::<Timestamp>().or_else(in_utc).ok();
    // That would pass over a zone's name.
    let time = time.filter(|_| !text.contains('['));
    let seconds = time.and_then(|time| u64::try_from(time.as_second()).ok());
    Ok(seconds
        .context("give a date such as 2026-03-31, a time such as 2026-03-31T14:00, or `always`")?
        .max(1))
}

impl Purge {
    pub async fn run(self, console: Console) -> Result<()> {
        let work = async |client: &Client, steward, withdrawals| {
            self.purge(client, steward, withdrawals, console).await
        };
        self.common.run(work).await
    }

    /// It deletes only what the steward's own record has. The notice's list may be a thief's.
    async fn purge(
        &self,
        client: &Client,
        mut steward: Steward,
        mut withdrawals: Withdrawals,
        console: Console,
    ) -> Result<()> {
        let dir = &self.common.folder.dir;
        let mut root = self.root.open(dir, &steward.network)?;
        root.trust(&steward.notices);
        let chosen = self.chosen(&withdrawals)?;
        ensure_in_step(&steward, &withdrawals, &client.notices_of_network().await?)?;
        // Publishers keep away only from what is withdrawn, and may publish after the last look.
        let takedowns = client.takedowns().await?;
        if await_notes(&mut withdrawals, &chosen, &takedowns).await {
            withdrawals.save(dir)?;
        }
        withdrawals.keep_sparing(&self.spare);
        withdrawals.end_old_spares(&chosen);
        remains::note_parts(client, &mut withdrawals, &chosen).await?;
        let lines = self.lines(client, &steward, (&withdrawals, &chosen), &takedowns).await?;
        let mut sparing = self.sparing(&steward, &withdrawals, &chosen);
        let found = self.cover(client, &lines, &sparing).await?;
        let notices = &mut steward.notices;
        let mut purged = purged_so_far(notices, &withdrawals)?;

        let others = withdrawals.all.iter().enumerate().filter(|(at, _)| !chosen.contains(at));
        let shared = BTreeSet::from_iter(others.flat_map(|(_, other)| other.withdrawn.clone()));
        let covered = found.cover.lines.iter().flat_map(|line| &line.covered);
        let mut goes = BTreeSet::from_iter(covered.filter(|c| !shared.contains(c)).copied());
        ensure!(
            goes.iter().all(|chunk| takedowns.of(chunk).is_some()),
            "nothing is purged, as nodes still serve some of this: run `steward withdraw --again` first"
        );
        let sifted = client.sift(goes.difference(&purged).copied().collect(), Duration::MAX).await;
        goes.retain(|chunk| !sifted.needed.contains(chunk) && !sifted.unread.contains(chunk));
        let (mut text, mut shown, mut warnings) = (Vec::new(), Vec::new(), Vec::new());
        // An earlier purge may have taken some, and their stamps with them.
        let gone = Vec::from_iter(goes.extract_if(.., |chunk| purged.contains(chunk)));
        if !self.whoever_saved {
            let chosen = chosen.iter().copied().zip(&found.cover.lines);
            warnings.extend(
                leave_what_others_saved(client, &mut withdrawals, chosen, &mut goes).await?,
            );
        }
        // A file of one chunk goes wherever it lies, so no record could spare it.
        let may_be_spared = chosen.iter().any(|at| !withdrawals.all[*at].is_one_chunk());
        if may_be_spared && !goes.is_empty() && !self.without_absent_nodes {
            outage::ensure_none(client, found.witnesses).await?;
        }
        note_savers(client, &mut withdrawals, &goes).await?;
        goes.extend(gone);
        for ((at, line), outcome) in chosen.iter().zip(&lines).zip(&found.cover.lines) {
            let withdrawal = &mut withdrawals.all[*at];
            let before = withdrawal.withdrawn.len();
            withdrawal.purged.extend(withdrawal.withdrawn.extract_if(.., |c| goes.contains(c)));
            text.push(deletion(withdrawal, before - withdrawal.withdrawn.len(), outcome));
            shown.push(withdrawal.describe(outcome.spared));
            if !line.holds_in_versions && outcome.spared > 0 {
                warnings.push(editable(withdrawal));
            } else if !self.with_earlier_states {
                warnings.extend(kept_by_earlier_states(withdrawal, line, outcome));
            }
            warnings.extend(kept_as_honest(withdrawal, self.stolen_since));
            warnings.extend(kept_by_records(&withdrawal.what, outcome));
        }
        remains::note_rest(&mut withdrawals, &chosen, self.stolen_since, &found.needed);
        warnings.extend(kept_by_withdrawals(&withdrawals, &chosen, &found.cover.lines));
        warnings.extend(kept_by_guesses(&found.guessed));
        if found.pieces > 0 && !goes.is_empty() {
            warnings.push(small_files_at_risk(client, found.pieces));
        } else if goes.len() > 1 {
            text.push(INSIDE.into());
        }
        let unread = format!(
            "no node gives {} now, and what cannot be read is not purged: try again later",
            count(sifted.unread.len(), "chunk")
        );
        let has_any = chosen.iter().any(|at| !withdrawals.all[*at].purged.is_empty());
        ensure!(has_any || sifted.unread.is_empty(), "{unread}");
        warnings.extend((!sifted.unread.is_empty()).then_some(unread));
        text.extend(warnings.iter().map(|warning| format!("Careful: {warning}")));
        console.report(&json!({ "withdrawals": shown, "warnings": warnings }), text.join("\n"))?;
        console::confirm(self.common.yes || self.root.are_apart(), FOR_GOOD).await?;
        sparing.looked_at = found.heads;
        self.look_again(client, &lines, sparing, &goes).await?;

        Withdrawals::store_spares(dir, &self.spare)?;
        purged.extend(withdrawals.purged());
        let (list, pieces) = List::new(purged.iter().map(|chunk| chunk.0));
        let draft = root.draft(notices, |notice| notice.purged = list)?;
        root.sign(Draft { pieces, ..draft }, notices)?;
        let mut given: fn(&Notices) -> Notices = Notices::root_alone;
        if !self.spare.is_empty() || withdrawals.has_unsigned_spares {
            // From now on, a copy of the folder that lacks these links is known to be old.
            let withdrawn = notices.withdrawn().clone();
            withdrawals.sign(&mut steward, withdrawn)?;
            given = Notices::clone;
        }
        let signed = steward.notices.brief();
        // First, so that the same command can finish what a failure has left.
        let check = store_and_deliver(client, steward, given, || withdrawals.save(dir)).await?;
        root.note(&signed, true);
        check.run(client, self.common.patience).await?;
        note(
            "Nodes delete their copies within seconds, and those that are off when they next start.",
        );
        Ok(())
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
        ensure!(
            self.stolen_since.is_none()
                || self.with_earlier_states
                || chosen.iter().any(|at| withdrawals.all[*at].written_by.is_some()),
            "--stolen-since limits only a withdrawal by --written-by, or --with-earlier-states: check the number with `steward withdraw --list`"
        );
        Ok(chosen)
    }

    /// The paths that the `chosen` withdrawals cover.
    async fn lines(
        &self,
        client: &Client,
        steward: &Steward,
        (withdrawals, chosen): (&Withdrawals, &BTreeSet<usize>),
        takedowns: &Takedowns,
    ) -> Result<Vec<TakedownLine>> {
        let mut lines = Vec::from_iter(chosen.iter().map(|at| withdrawals.all[*at].line(true)));
        lines.iter_mut().for_each(|line| line.holds_in_versions = line.outlasts_edits(takedowns));
        if self.with_earlier_states {
            earlier::limit(client, steward, &mut lines, self.stolen_since).await?;
        }
        Ok(lines)
    }

    /// Only the `chosen` withdrawals cover paths. Any other may be undone, and so spares what it has.
    fn sparing(
        &self,
        steward: &Steward,
        withdrawals: &Withdrawals,
        chosen: &BTreeSet<usize>,
    ) -> Sparing {
        let disowned =
            Vec::from_iter(chosen.iter().filter_map(|at| withdrawals.all[*at].written_by));
        let noted = chosen.iter().map(|at| &withdrawals.all[*at].stolen);
        let noted = noted.filter(|(then, _)| self.stolen_since.is_some_and(|since| since <= *then));
        let seeking = Seeking {
            stolen: noted.flat_map(|(_, chunks)| chunks).copied().collect(),
            adopters: adopt::adopters(steward),
            honest_before: if disowned.is_empty() {
                0
            } else {
                self.stolen_since.unwrap_or(u64::MAX)
            },
            disowned,
            is_thorough: true,
            patience: None,
        };
        let mut sparing = Sparing {
            kept: withdrawals.spare.clone(),
            lost: withdrawals.lost(),
            nameless: Some(seeking),
            earlier_versions: true,
            but_for_earlier_states: self.with_earlier_states,
            given_up: self.give_up.iter().cloned().collect(),
            ..Sparing::default()
        };
        for (_, other) in withdrawals.all.iter().enumerate().filter(|(at, _)| !chosen.contains(at))
        {
            // One that was given by a link may be in no version or register.
            if let (None, Some((.., link))) = (other.named(), &other.place)
                && !sparing.links.contains(link)
            {
                sparing.links.push(link.clone());
            }
        }
        sparing
    }

    /// Fails unless all that could spare a chunk is known.
    async fn cover(
        &self,
        client: &Client,
        lines: &[TakedownLine],
        sparing: &Sparing,
    ) -> Result<NetworkCover> {
        let found = client.cover(lines, sparing).await?;
        ensure!(
            !found.is_refounded || self.after_refounding,
            "nothing is purged, as a re-founding may have lost names or set them back: check that `ls` \
             and `log` show them all, give --spare for any link that is missing, and add --after-refounding"
        );
        let Some(cause) = found.cover.unread.as_ref().or(found.doubt.as_ref()) else {
            return Ok(found);
        };
        let roots = BTreeSet::from_iter(found.cover.unread_in.iter().map(Root::to_string));
        let flags = roots.iter().take(MOST_NAMED).map(|root| format!(" --give-up {root}"));
        let advice = match String::from_iter(flags) {
            flags if flags.is_empty() => flags,
            flags => format!(
                ". If that stays so, and what cannot be read may lose what it shares with this, add{flags} \
                 (a name alone stands for all of its versions)"
            ),
        };
        bail!("nothing is purged, as it is not known what the other records use: {cause}{advice}")
    }

    /// Fails if a version or a record that has come since the first look needs any of what `goes`.
    async fn look_again(
        &self,
        client: &Client,
        lines: &[TakedownLine],
        mut sparing: Sparing,
        goes: &BTreeSet<Address>,
    ) -> Result<()> {
        // The search for records without a name reads all over again, which is of use only after a pause.
        sparing.nameless.take_if(|_| self.common.yes || self.root.are_apart());
        let mut moved = BTreeSet::new();
        for _ in 0..LAST_LOOKS {
            if sparing.nameless.is_none() {
                sparing.links.clear();
                sparing.kept.clear();
            }
            let began = Instant::now();
            let NetworkCover { cover, heads, .. } = self.cover(client, lines, &sparing).await?;
            let covered = BTreeSet::from_iter(cover.lines.iter().flat_map(|line| &line.covered));
            ensure!(
                goes.iter().all(|chunk| covered.contains(chunk)),
                "nothing is purged, as a version or record that has been published meanwhile uses some of this: \
                 run it again, to see what is left"
            );
            let is_given_up =
                |name: &&_| self.give_up.contains(&Root::Name(Name::clone(name), None));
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

fn purged_so_far(notices: &Notices, withdrawals: &Withdrawals) -> Result<BTreeSet<Address>> {
    let (last, mut purged) = (notices.root().purged.clone(), withdrawals.purged());
    purged.extend(notices.items(&last).map(|item| Address(*item)));
    ensure!(
        notices.missing().all(|piece| !last.pieces().contains(&piece))
            || List::new(purged.iter().map(|chunk| chunk.0)).0 == last,
        "the list of earlier purges has not come from the network: try again"
    );
    Ok(purged)
}

/// Only the newest folder knows what is to be spared, and which other withdrawals share a chunk.
fn ensure_in_step(steward: &Steward, withdrawals: &Withdrawals, theirs: &Notices) -> Result<()> {
    ensure!(
        theirs.versions().steward <= steward.notices.versions().steward,
        "nothing is purged, as the network has a steward's notice that was not signed in this folder: use the \
             newest copy. If that is lost, run `steward withdraw --again --overrule`, and give each --spare again"
    );
    ensure!(
        !withdrawals.may_be_behind(theirs) && !withdrawals.may_lack_spares,
        "nothing is purged, as this folder's withdrawals.json lacks a later withdrawal, undo or --spare: use the \
             newest copy. If that is lost, run `steward withdraw --again` with each --spare that it may lack"
    );
    ensure!(
        withdrawals.offline_since.is_none(),
        "nothing is purged, as this folder has signed offline, and cannot tell whether a newer copy's notice was \
         lifted for that: run `steward withdraw --again`, with each --spare that another copy may have been given"
    );
    ensure!(
        theirs.versions().steward == steward.notices.versions().steward,
        "nothing is purged, as this folder has signed a notice that the network lacks: run `steward withdraw --again` first"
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
    let is_new = |it: &Withdrawal| it.signed_at.is_some() && !it.is_one_chunk();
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

/// Names the withdrawals that are not `chosen`, and have chunks that would otherwise go.
fn kept_by_withdrawals(
    withdrawals: &Withdrawals,
    chosen: &BTreeSet<usize>,
    outcomes: &[LineOutcome],
) -> Option<String> {
    let shares = |it: &Withdrawal| {
        outcomes.iter().flat_map(|line| &line.covered).any(|chunk| it.withdrawn.contains(chunk))
    };
    let others =
        withdrawals.all.iter().enumerate().filter(|(at, it)| !chosen.contains(at) && shares(it));
    let numbers = Vec::from_iter(others.map(|(_, it)| it.number.to_string())).join(", ");
    (!numbers.is_empty()).then(|| {
        format!("this does not delete what other withdrawals ({numbers}) have too. Purge them together, or undo those first.")
    })
}

/// The advice for what a grant has written, of which only the part that was `stolen_since` some time goes.
fn kept_as_honest(withdrawal: &Withdrawal, stolen_since: Option<u64>) -> Option<String> {
    let Withdrawal { number, written_by, withdrawn, .. } = withdrawal;
    (written_by.is_some() && !withdrawn.is_empty() && stolen_since != Some(0)).then(|| {
        format!(
            "withdrawal {number} keeps what the grant may have saved before it was stolen, as nothing shows that to be later. \
             --stolen-since DATE deletes the records that it has listed since, and --stolen-since always deletes all."
        )
    })
}

/// The advice for folders that spare although they are probably no records.
fn kept_by_guesses(links: &[Link]) -> Option<String> {
    let flags =
        String::from_iter(links.iter().take(MOST_NAMED).map(|it| format!(" --give-up {it}")));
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
            ", as at {example:?}. Readers get those only after `steward withdraw --undo {number}`"
        )
    });
    format!(
        "Purging withdrawal {number} ({what}) deletes {}. {} stay withdrawn, as another record or withdrawal has them too{}.",
        count(gone, "chunk"),
        withdrawn.len(),
        example.unwrap_or_default()
    )
}

/// What no search can rule out while the network has so many `pieces`.
fn small_files_at_risk(client: &Client, pieces: usize) -> String {
    format!(
        "the network has {} of files of up to {} that no publisher has listed, such as those that 0.3.0 has saved \
         without a name. Only its link says which chunks such a file has. One that is also in what is purged, \
         or shares a chunk with it, is lost for good, unless you give its link with --spare.",
        count(pieces, "chunk"),
        ByteSize(4 * client.network().params().chunk_bytes() as u64)
    )
}

/// The advice for a `withdrawal` of which other versions spare a part, perhaps by its own path.
fn kept_by_earlier_states(
    Withdrawal { number, what, .. }: &Withdrawal,
    line: &TakedownLine,
    outcome: &LineOutcome,
) -> Option<String> {
    let Some(Root::Name(name, Some(2..))) = &line.named else { return None };
    (outcome.spared > 0 && (outcome.has_namesake || line.path.is_empty())).then(|| {
        format!(
            "withdrawal {number} ({what}) purges nothing that an earlier version of {name} has in another state of \
             that path. If all of its files should go, from those versions too, run this again with \
             --with-earlier-states. If a thief has added to an honest folder, give --stolen-since DATE as well."
        )
    })
}

/// Why versions spare what `withdrawal` has, even by the paths that it names.
fn editable(Withdrawal { number, what, .. }: &Withdrawal) -> String {
    format!(
        "withdrawal {number} ({what}) purges nothing that a version has at that path, as it was given by a folder \
         or version that is not withdrawn itself, which a publisher may edit or restore at any moment. \
         Withdraw those records by NAME/path or by their own links too, and purge both."
    )
}

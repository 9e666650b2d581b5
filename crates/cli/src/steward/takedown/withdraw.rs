//! `steward withdraw`, which has a record refused to readers, and can be undone.
//!
//! It works out what it covers, shows that, and signs only after the steward's word. A withdrawal grows only
//! when it is asked for again.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures_util::StreamExt;
use sectionstore_client::adopt::Seeking;
use sectionstore_client::cover::{Cover, KeptManifests, LineOutcome, TakedownLine};
use sectionstore_client::{Client, Error, Link, NetworkCover, Reference, Root, Sparing, audit};
use sectionstore_protocol::notice::{List, Takedown, Takedowns};
use sectionstore_protocol::{Address, Name, Notices, PublicKey};
use serde_json::json;

use super::list::list;
use super::refusal::ensure_refused;
use super::related::Related;
use super::sheets::Sheets;
use super::withdrawals::{LOST, Withdrawal, Withdrawals};
use super::{candidates, spares, times, undelivered};
use crate::console::{self, Console, count, note, program};
use crate::other_forms::OnlyFile;
use crate::steward::announce::{Delivered, store_and_deliver};
use crate::steward::folder::Steward;
use crate::steward::session::SharedFlags;
use crate::steward::undos::TakeDown;
use crate::steward::{adopt, ledger};

/// How long a withdrawal, which may be urgent, looks into its chunks for those that must stay readable.
/// With `--force`, each step of its search for unlisted records gets as long.
const SIFTING: Duration = Duration::from_secs(10);
/// Thousands of bags may each have another small file in common with a withdrawal.
const MOST_RECORDS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Withdraw {
    #[command(flatten)]
    action: Action,
    /// Spare this record too, from now on and until it is withdrawn by this link
    #[arg(long, value_name = "LINK", conflicts_with = "list")]
    spare: Vec<Link>,
    #[command(flatten)]
    forms: OnlyFile,
    #[command(flatten)]
    take_down: TakeDown,
    /// Sign even if the network has a later notice than this folder. What that revokes or withdraws stays so
    #[arg(long)]
    overrule: bool,
    /// Go on although a record cannot be read, or takes long to find. The files that it shares with these are then hidden too
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    common: SharedFlags,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Action {
    /// A link, NAME or NAME@VERSION, each with a /path if need be, or a gateway's URL
    what: Vec<Reference>,
    /// All that this grant has written and no collection uses. Give the grant, its file, its label, or its key as `log` shows it
    #[arg(long, value_name = "GRANT")]
    written_by: Option<String>,
    /// Chunks by their addresses, as `audit` shows them. It is for those that no link leads to, and takes only those that no node gives
    #[arg(long, value_name = "ADDRESS", num_args = 1..)]
    chunks: Vec<Address>,
    /// Show the withdrawals with their numbers. With a number, show the versions and links that its purge could name
    #[arg(long, value_name = "NUMBER")]
    list: Option<Option<u64>>,
    /// Let readers have this withdrawal's records again
    #[arg(long, value_name = "NUMBER")]
    undo: Option<u64>,
    /// Sign all withdrawals again, as is needed if `--list` finds some that nodes still serve
    #[arg(long)]
    again: bool,
}

impl Withdraw {
    pub async fn run(self, console: Console) -> Result<()> {
        let work = async |client: &Client, steward: Steward, withdrawals| match self.action.list {
            Some(None) => list(client, &steward.dir, &withdrawals, console).await,
            Some(Some(number)) => {
                candidates::show(client, &steward, &withdrawals, number, console).await
            }
            None => self.change(client, steward, withdrawals, console).await,
        };
        self.common.run(work).await
    }

    async fn change(
        &self,
        client: &Client,
        mut steward: Steward,
        mut withdrawals: Withdrawals,
        console: Console,
    ) -> Result<()> {
        let theirs = client.notices().await?;
        let is_behind = theirs.versions().steward > steward.notices.versions().steward
            || withdrawals.is_behind(&theirs);
        let takedowns = in_force(client, theirs.clone(), &steward.notices).await?;
        let own = steward.notices.clone();
        steward.catch_up(&theirs, self.overrule)?;
        let mut of_others = Vec::from_iter(self.meet_undos(&mut withdrawals, &own, &theirs)?);
        let (recorded, kept) = (withdrawals.withdrawn(), self.kept_manifests(client, &takedowns));
        let client = &kept.clone().map_or_else(|| client.clone(), |it| client.reading_from(it));
        let undone = self.action.undo.map(|number| withdrawals.index(number)).transpose()?;
        let (undone, staying) =
            undone.map(|it| withdrawals.remove_with_forms(it)).unwrap_or_default();
        let new = self.asked_for(client, &withdrawals).await?;
        let mut new = Vec::from_iter(new.into_iter().map(|new| withdrawals.add(new)));
        let (named, room) = (new.len(), room_for_forms(client, &withdrawals, &new));
        let sheets = Sheets::bring((client, self.forms), &mut withdrawals, &mut new, room).await;
        of_others.extend(staying.into_iter().chain(sheets.warnings()));
        withdrawals.ask_for(&new);
        let mut sparing = withdrawals.sparing(self.seeking(&steward, &withdrawals));
        withdrawals.keep_sparing(&self.spare);
        sparing.links.clone_from(&withdrawals.spare);
        let mut found = match undone.is_empty() {
            true => self.cover(client, &withdrawals.lines(&new), &sparing).await?,
            false => self.cover_after(client, (&withdrawals, &undone), &sparing).await?,
        };
        let covered = new.iter().flat_map(|at| &found.cover.lines[*at].covered);
        found.needed.extend(client.sift(covered.copied().collect(), SIFTING).await.needed);
        for line in &mut found.cover.lines {
            line.covered.retain(|chunk| !found.needed.contains(chunk));
        }
        for at in &new {
            withdrawals.all[*at].note_walk(&found.cover.lines[*at], &recorded, &takedowns);
        }
        withdrawals.take(&found);
        of_others.extend(hidden_pieces(&found, &new));
        let NetworkCover { cover, doubt, refusal, .. } = found;
        for undone in &undone {
            let under =
                BTreeSet::from_iter(client.chunks_under(&lines_of(client, undone).await?).await?);
            of_others.extend(withdrawals.release(undone, &under, &cover));
        }

        // A folder that has come from an old backup must not bring records back. The later copy may also have
        // withdrawn a part of what this one has, or have spared it from purges.
        let unknown =
            takedowns.all(Takedown::Withdrawn).filter(|c| is_behind || !recorded.contains(c));
        withdrawals.add_unrecorded(unknown.filter(|c| !takedowns.is_purged(c)).collect());
        let mut after = withdrawals.withdrawn();
        after.retain(|chunk| !takedowns.is_purged(chunk));
        after.extend(withdrawals.returning());
        if !undone.is_empty() {
            let (freed, nothing) = (&recorded - &after, "nothing is undone");
            undelivered::ensure_voided(client, &steward, &freed, (nothing, undone[0].number))
                .await?;
        }

        of_others.extend(self.spared_but_hidden(client, &withdrawals, &takedowns).await?);

        // The forms are shown by their sheets. Only what is spared of one needs more words.
        let told = new[..named]
            .iter()
            .chain(new[named..].iter().filter(|at| cover.lines[**at].spared > 0));
        let mut text =
            Vec::from_iter(told.map(|at| effect(&withdrawals.all[*at], &cover.lines[*at])));
        text.extend(sheets.text());
        text.extend(effect_of_undo(&undone, (&recorded, &after), &takedowns));
        text.push(format!("In all, {} will be withdrawn.", count(after.len(), "chunk")));
        let shown = new.iter().map(|at| withdrawals.all[*at].describe(cover.lines[*at].spared));
        let warnings = new.iter().flat_map(|at| warnings(&withdrawals.all[*at], &cover.lines[*at]));
        let warnings =
            Vec::from_iter(warnings.chain(doubts(&cover, refusal.or(doubt))).chain(of_others));
        text.extend(warnings.iter().map(|warning| format!("Careful: {warning}")));
        let related = Related::find(client, (&self.action.what, &sheets), &takedowns, &after).await;
        text.extend(related.text(&self.common.folder.dir));
        let json = json!({
            "withdrawals": Vec::from_iter(shown), "withdrawn_chunks": after.len(), "warnings": warnings,
            "related": related.json(), "forms": sheets.json(),
        });
        console.report(&json, text.join("\n"))?;
        console::confirm(self.common.yes, "readers will notice this at once").await?;

        let (list, pieces) = List::new(after.iter().map(|chunk| chunk.0));
        withdrawals.revision = withdrawals.revision.max(theirs.steward().revision);
        let (folder, chunks) = ((&steward, &mut withdrawals), (&takedowns, &after));
        let hidden = times::note_hidden(client, folder, chunks, &new, self.action.again).await;
        withdrawals.sign(&mut steward, list, Some(hidden))?;
        steward.notices.add_pieces(&pieces);
        for at in (0..withdrawals.all.len()).filter(|at| self.action.again || new.contains(at)) {
            withdrawals.all[at].signed_at = Some(SystemTime::now());
        }
        let delivered = self.deliver(client, steward, &withdrawals, is_behind).await?;
        kept.inspect(|kept| kept.forget(after.iter().copied()));
        delivered.finish(client, None, self.common.patience).await?;
        spares::bookmark(client, &self.common.folder.dir, &mut withdrawals).await?;
        let versions = Vec::from_iter(new.iter().filter_map(|at| withdrawals.all[*at].named()));
        after.extend(takedowns.all(Takedown::Purged));
        ensure_refused(client, &self.action.what, &versions, after).await?;
        if new.iter().any(|at| !withdrawals.all[*at].withdrawn.is_empty()) {
            say_what_is_next();
        }
        Ok(())
    }

    /// How records without a name are sought, if they are.
    fn seeking(&self, steward: &Steward, withdrawals: &Withdrawals) -> Option<Seeking> {
        // What is signed again stays as it is, and a chunk that no node gives is of no use to any record.
        let seeks = !self.action.again && self.action.chunks.is_empty();
        let patience = self.force.then_some(SIFTING);
        seeks.then(|| Seeking { patience, ..seeking(steward, withdrawals) })
    }

    /// Only `--again` signs what has been undone in the network, whose notices are `theirs`. Gives the warning.
    fn meet_undos(
        &self,
        withdrawals: &mut Withdrawals,
        own: &Notices,
        theirs: &Notices,
    ) -> Result<Option<String>> {
        if self.action.again {
            return self.take_down.settle(withdrawals, own, theirs).map(|_| None);
        }
        let followed = withdrawals.follow_undos(theirs);
        self.action.undo.inspect(|number| withdrawals.take_back(Some(*number)));
        Ok(followed)
    }

    /// However this ends, the folder has a record of all that may be withdrawn, and the same command finishes it.
    async fn deliver(
        &self,
        client: &Client,
        steward: Steward,
        withdrawals: &Withdrawals,
        was_behind: bool,
    ) -> Result<Delivered> {
        let dir = &self.common.folder.dir;
        let record = || match self.action.undo {
            None => withdrawals.save(dir),
            Some(_) if was_behind => Ok(()),
            Some(_) => {
                let mut not_yet_undone = Withdrawals::load(dir)?;
                not_yet_undone.revision = withdrawals.revision;
                not_yet_undone.keep_sparing(&self.spare);
                not_yet_undone.save(dir)
            }
        };
        let delivered = store_and_deliver(client, steward, Notices::clone, record).await?;
        if self.action.undo.is_some() {
            withdrawals.save(dir)?;
        }
        Ok(delivered)
    }

    /// The warnings for links that are to be spared, and are withdrawn already.
    async fn spared_but_hidden(
        &self,
        client: &Client,
        withdrawals: &Withdrawals,
        takedowns: &Takedowns,
    ) -> Result<Vec<String>> {
        let mut warnings = Vec::new();
        for link in &self.spare {
            let mut under =
                client.chunks_under(&[TakedownLine::new(link.clone(), String::new())]).await?;
            under.retain(|chunk| takedowns.of(chunk).is_some());
            let holders =
                withdrawals.all.iter().filter(|it| under.iter().any(|c| it.withdrawn.contains(c)));
            warnings.extend(holders.map(|Withdrawal { number, .. }| {
                format!(
                    "purges will spare {link}, but withdrawal {number} still hides it from readers. To give it \
                     back, run `steward withdraw --undo {number}`, and then ask for that withdrawal again."
                )
            }));
        }
        Ok(warnings)
    }

    /// They lie beside the map, and not in the steward's folder, which is backed up.
    fn kept_manifests(&self, client: &Client, takedowns: &Takedowns) -> Option<Arc<KeptManifests>> {
        let name = format!("{}.manifests", client.network().id());
        let path = self.common.access.map_dir()?.join(name);
        let kept = KeptManifests::open(&path, Arc::new(client.clone()), takedowns);
        kept.inspect_err(|cause| note(format_args!("warning: fetching every manifest: {cause}")))
            .ok()
    }

    async fn cover(
        &self,
        client: &Client,
        lines: &[TakedownLine],
        sparing: &Sparing,
    ) -> Result<NetworkCover> {
        let found = client.cover(lines, sparing).await?;
        // Any publisher can make a collection that cannot be read, and must not stop a takedown so.
        // A version that a section without a quorum may hide is no worse than one published tomorrow.
        let stops = |cause: &&Error| !self.force && !matches!(cause, Error::UnconfirmedSection(_));
        if let Some(cause) = found.cover.unread.as_ref().filter(stops) {
            bail!(
                "nothing is signed, as it is not known what the collections share with this ({cause}): \
                 try again, or add --force to hide that too"
            );
        }
        Ok(found)
    }

    /// What the withdrawals cover once the `undone` have ended. They gain only what those have had.
    async fn cover_after(
        &self,
        client: &Client,
        (withdrawals, undone): (&Withdrawals, &[Withdrawal]),
        sparing: &Sparing,
    ) -> Result<NetworkCover> {
        let mut found = self.cover(client, &withdrawals.lines_after(undone), sparing).await?;
        if let Some(cause) =
            found.refusal.as_ref().filter(|_| withdrawals.all.iter().any(Withdrawal::is_open))
        {
            bail!(
                "nothing is undone, as it is not known what the other withdrawals cover of it: {cause}"
            );
        }
        for (it, outcome) in withdrawals.all.iter().zip(&mut found.cover.lines) {
            let had = undone.iter().chain([it]);
            outcome.covered.retain(|chunk| had.clone().any(|it| it.withdrawn.contains(chunk)));
        }
        Ok(found)
    }

    async fn asked_for(
        &self,
        client: &Client,
        withdrawals: &Withdrawals,
    ) -> Result<Vec<Withdrawal>> {
        let (mut all, blank) = (Vec::new(), Withdrawal::default());
        for what in &self.action.what {
            let found = client.resolve(&Reference::new(what.root.clone(), "")).await?;
            let (root, link) = match (&what.root, found.version) {
                (_, Some(version)) => (version.root(), version.link().clone()),
                (Root::Link(link), None) => (what.root.clone(), link.clone()),
                (Root::Name(..), None) => unreachable!("a name resolves to a version"),
            };
            let twins = client.reader().resolve_twins(&link, &what.path).await;
            ensure!(!twins.is_empty(), Error::NoSuchPath(what.path.clone()));
            let is_of_newest = matches!(what.root, Root::Name(_, None));
            for (path, target) in twins {
                let what = Reference::new(root.clone(), &path).to_string();
                let place = Some((link.clone(), path, target?));
                let is_of_one_version = !is_of_newest;
                all.push(Withdrawal {
                    what,
                    place,
                    is_of_newest,
                    is_of_one_version,
                    ..blank.clone()
                });
            }
        }
        let sparing = Sparing { links: self.spare.clone(), ..Sparing::default() };
        if let Some(first) = self.action.chunks.first() {
            let named = [TakedownLine::of_chunks(self.action.chunks.clone())];
            let NetworkCover { cover, needed, .. } = self.cover(client, &named, &sparing).await?;
            // A version's record can be lost too, and no path leads to that.
            let records = self.action.chunks.iter().filter(|chunk| needed.contains(chunk));
            let covered =
                BTreeSet::from_iter(cover.lines[0].covered.iter().chain(records).copied());
            ensure!(!covered.is_empty(), "collections have all of these: give their paths");
            // An address does not show what it stands for, and a liar may have put it in the audit.
            let withdrawn = client.sift(covered, Duration::MAX).await.missing();
            let withdrawn =
                withdrawn.context("nothing is signed, as it is not known which are lost")?;
            ensure!(
                !withdrawn.is_empty(),
                "none of these is lost, or collections have those that are"
            );
            let left = BTreeSet::from_iter(&self.action.chunks).len() - withdrawn.len();
            if left > 0 {
                note(format_args!(
                    "This leaves out {} that can still be read, or that collections have.",
                    count(left, "chunk")
                ));
            }
            let what = format!("{LOST}, from {first} on");
            all.push(Withdrawal { what, withdrawn, ..blank.clone() });
        }
        let Some(given) = &self.action.written_by else { return Ok(all) };
        let mut grants = ledger::look_up(
            &self.common.folder.dir,
            client.network(),
            std::slice::from_ref(given),
        )?;
        grants.retain(|entry| entry.kind != "invite");
        ensure!(!grants.is_empty(), "that is an invite, which writes nothing: give a grant");
        // A stamp says who has written a chunk, and not who needs it. So the list is of addresses.
        let (stored, unheard) = audit::stored(client).await?;
        for prefix in unheard {
            note(format_args!(
                "Careful: this may leave out chunks of section /{prefix}, as too many of its members are silent. \
                 Run it again once all nodes are back."
            ));
        }
        let stored = [TakedownLine::of_chunks(stored)];
        let Cover { lines, .. } = self.cover(client, &stored, &sparing).await?.cover;
        for grant in grants {
            let publisher = PublicKey(grant.item());
            warn_of_what_stays(client, &grant).await?;
            let (saved_again, rest): (Vec<_>, _) = (lines[0].covered.iter().copied())
                .partition(|chunk| withdrawals.first_savers.was_only_by(chunk, publisher));
            let mut stamped = client.stamped_by(publisher, rest).await?;
            stamped.chunks.extend(saved_again);
            if stamped.undecided > 0 {
                note(format_args!(
                    "Careful: this leaves out {} that the grant may have written, as too few holders answer \
                     or some show another stamp. Run it again once all nodes are back.",
                    count(stamped.undecided, "chunk")
                ));
            }
            let register = Name::register(&publisher);
            let section = client.locate(register.address(client.network())).await?;
            let head = section.names.get(&register);
            all.push(Withdrawal {
                register: head.filter(|_| grant.revoked.is_some()).map(|head| head.record),
                listed_until: head.map_or(0, |head| head.number),
                what: format!("what grant {publisher} has written and no collection uses"),
                withdrawn: stamped.chunks,
                written_by: Some(publisher),
                ..blank.clone()
            });
        }
        Ok(all)
    }
}

/// How a withdrawal seeks the records without a name.
pub fn seeking(steward: &Steward, withdrawals: &Withdrawals) -> Seeking {
    Seeking {
        adopters: adopt::possible_adopters(steward),
        disowned: withdrawals.all.iter().filter_map(Withdrawal::disowned).collect(),
        ..Seeking::default()
    }
}

/// All that has spared nothing because of `withdrawal`. For a grant, that includes the records in its register.
async fn lines_of(client: &Client, withdrawal: &Withdrawal) -> Result<Vec<TakedownLine>> {
    let mut lines = vec![withdrawal.line(false)];
    let Some(register) = withdrawal.written_by.as_ref().map(Name::register) else {
        return Ok(lines);
    };
    let section = client.locate(register.address(client.network())).await?;
    if let Some(head) = section.names.get(&register) {
        let mut pages = client.reader().pages(&register, head, None);
        while let Some(page) = pages.next().await {
            let links = candidates::listed(page.links)?.into_iter();
            lines.extend(links.map(|link| TakedownLine::new(link, String::new())));
        }
    }
    Ok(lines)
}

fn say_what_is_next() {
    note(format_args!(
        "Nodes and gateways refuse it within seconds. Clear the cache of any proxy in front of them.\n\
         To undo it: {program} steward withdraw --undo NUMBER\n\
         To delete it from the nodes: {program} steward purge NUMBER",
        program = program()
    ));
}

/// What nodes refuse, whose notices are `theirs`. A list that has not come is never taken for an empty one.
async fn in_force(client: &Client, mut theirs: Notices, own: &Notices) -> Result<Takedowns> {
    // A command that was killed here may have delivered its notice without them.
    theirs
        .add_pieces(&Vec::from_iter(theirs.missing().filter_map(|hash| own.piece(&hash).cloned())));
    let mut takedowns = Takedowns::default();
    takedowns.follow(&theirs);
    if theirs.missing().all(|hash| !theirs.withdrawn().pieces().contains(&hash)) {
        return Ok(takedowns);
    }
    let adopted = client.fresh_takedowns().await;
    adopted.context("nothing is signed, as that might lift earlier withdrawals")
}

/// Says which of the two steps that should come first has been left out.
async fn warn_of_what_stays(client: &Client, grant: &ledger::Issued) -> Result<()> {
    let (publisher, program) = (PublicKey(grant.item()), program());
    if grant.revoked.is_none() {
        note(format_args!(
            "Careful: this folder has not revoked that grant. To stop it: {program} steward revoke {publisher}"
        ));
    }
    for (name, head) in client.sections().await?.iter().flat_map(|section| section.collections()) {
        let newest = client.reader().version(head.record).await;
        if newest.is_ok_and(|newest| newest.publisher() == publisher) {
            note(format_args!(
                "Careful: that grant has published the newest version of {name}, which spares all that is in it. \
                 If a thief has made it, see `{program} log {name}` and restore an earlier one first."
            ));
        }
    }
    Ok(())
}

/// The bytes of other forms that surely fit in the list beside the `new` withdrawals. Half is left for manifests.
fn room_for_forms(client: &Client, withdrawals: &Withdrawals, new: &[usize]) -> u64 {
    let chunks = List::MAX_ITEMS.saturating_sub(withdrawals.withdrawn().len()) / 2;
    let named = new.iter().filter_map(|at| withdrawals.all[*at].place.as_ref());
    let room = chunks as u64 * client.network().params().chunk_bytes() as u64;
    named.fold(room, |room, (.., link)| room.saturating_sub(link.bytes()))
}

/// Of a withdrawal and the forms that end with it. The chunks that are `recorded` as withdrawn become those `after`.
fn effect_of_undo(
    undone: &[Withdrawal],
    (recorded, after): (&BTreeSet<Address>, &BTreeSet<Address>),
    takedowns: &Takedowns,
) -> Option<String> {
    let (Withdrawal { number, what, .. }, forms) = undone.split_first()?;
    let stay =
        BTreeSet::from_iter(undone.iter().flat_map(|it| it.withdrawn.intersection(after))).len();
    let forms = forms.iter().map(|it| {
        format!("\n  That ends withdrawal {} ({:?}), its other form.", it.number, it.what)
    });
    Some(format!(
        "Undoing withdrawal {number} ({what}) gives back {}. Other withdrawals cover {stay}, and {} are purged.{}",
        count(recorded.difference(after).filter(|c| !takedowns.is_purged(c)).count(), "chunk"),
        undone.iter().map(|it| it.under(takedowns).purged.len()).sum::<usize>(),
        String::from_iter(forms)
    ))
}

fn effect(withdrawal: &Withdrawal, outcome: &LineOutcome) -> String {
    let Withdrawal { number, what, place, withdrawn, .. } = withdrawal;
    let size = place.iter().map(|(.., link)| format!(", {}", ByteSize(link.bytes())));
    let mut text = format!(
        "Withdrawal {number} ({what}{}) covers {}",
        String::from_iter(size),
        count(withdrawn.len(), "chunk")
    );
    if outcome.spared > 0 {
        let (which, root) = match &outcome.spared_in {
            Some(Root::Link(link)) => ("other records have too", link.to_string()),
            _ => ("collections reach by other paths", String::new()),
        };
        text += &format!(", and spares {} that {which}", outcome.spared);
        let example =
            outcome.spared_by.iter().map(|path| match path.is_empty() && !root.is_empty() {
                true => root.clone(),
                false => format!("{root}/{path}"),
            });
        text.extend(example.map(|at| format!(", as at {at:?}")));
    }
    text + "."
}

/// Names the adopted chunks that the `new` lines cover, as pieces of larger files.
fn hidden_pieces(found: &NetworkCover, new: &[usize]) -> Option<String> {
    let covered = BTreeSet::from_iter(new.iter().flat_map(|at| &found.cover.lines[*at].covered));
    let mut hidden = found.adopted_pieces.clone();
    hidden.retain(|link| link.top().iter().any(|chunk| covered.contains(chunk)));
    let shown = hidden.iter().take(MOST_RECORDS_SHOWN).map(|link| format!("\n  {link}"));
    (!hidden.is_empty()).then(|| {
        format!(
            "this also hides {} that `steward adopt` has listed as small files, and that are pieces of a larger file \
             here. If one is a record of its own, undo this, and ask again with --spare. `withdraw --list NUMBER` \
             shows them all:{}",
            count(hidden.len(), "chunk"),
            String::from_iter(shown)
        )
    })
}

fn doubts(cover: &Cover, doubt: Option<Error>) -> Vec<String> {
    let unread = cover.unread.iter().map(|cause| {
        format!("less may be spared than should be, as a collection is not all known: {cause}")
    });
    let doubt = doubt.iter().map(|cause| {
        format!("this may hide a part of a record without a name, as not all were found: {cause}")
    });
    unread.chain(doubt).collect()
}

fn warnings(withdrawal: &Withdrawal, outcome: &LineOutcome) -> Vec<String> {
    let what = &withdrawal.what;
    let readable = if withdrawal.withdrawn.is_empty() && outcome.spared > 0 {
        let own = String::from_iter(withdrawal.place.iter().map(|(.., link)| format!(": {link}")));
        Some(format!(
            "all of {what} stays readable. Name those paths too, or the record's own link{own}"
        ))
    } else {
        let other =
            format!("a collection has something else at the path of {what}, which stays readable.");
        outcome.has_namesake.then_some(other)
    };
    let unread = outcome.unread.iter().map(|cause| format!("{what} may have more chunks: {cause}"));
    let records = kept_by_records(what, outcome, "withdraw it again together with the links");
    readable.into_iter().chain(records).chain(unread).collect()
}

/// Names the records without a name that spare most of `what`. No other command shows an unlisted one.
pub fn kept_by_records(what: &str, outcome: &LineOutcome, advice: &str) -> Option<String> {
    let records = outcome.spared_in_records.iter();
    let mut records =
        Vec::from_iter(records.map(|(link, chunks)| (Reverse(*chunks), link.to_string())));
    records.sort();
    let shown = records.iter().take(MOST_RECORDS_SHOWN);
    let shown = shown.map(|(Reverse(chunks), link)| {
        format!("\n  {link} ({})", count(*chunks as usize, "chunk"))
    });
    (!records.is_empty()).then(|| {
        format!(
            "parts of {what} are spared for {} without a name. If those parts should go, {advice}:{}",
            count(records.len(), "record"),
            String::from_iter(shown)
        )
    })
}

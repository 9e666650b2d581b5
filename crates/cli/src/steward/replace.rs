//! `steward replace-key`: the root names a new key for the steward, or new ones for the service.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_client::{Client, text};
use sectionstore_protocol::notice::{
    Epoch, Item, List, Piece, RoleKey, StewardKey, StewardNotice, Versions,
};
use sectionstore_protocol::{Address, Network, Notices, SecretKey, codec};
use sectionstore_steward::seals::Change;

use super::announce::Announcement;
use super::census::{self, Census};
use super::folder::{
    KEY_FILE, KEY_WORD, NEXT_KEY_FILE, ROOT_KEY_FILE, Steward, lock, stop_issuing,
};
use super::kept::Kept;
use super::ledger::{self, Issued};
use super::rebuild;
use super::revoke::sign_revocations;
use super::rivals::is_roots_head;
use super::service_keys::{CheckpointKeys, ServiceKeys};
use super::steps::{self, Draft, Gathered, Root, RootSteps};
use super::takedown::{Withdrawals, undelivered};
use super::undone::Undone;
use super::undos::TakeDown;
use crate::console::{Console, count, note, quoted};
use crate::secret::{self, fresh_key};

/// The kind of word in the folder's [`NEXT_KEY_FILE`].
const EPOCH_WORD: &str = "nextepoch";
/// The same in 0.5.0, where the file had keys too.
pub const NEXT_WORD: &str = "nextkeys";
pub type NextKeys = (Epoch, [SecretKey; 2]);
/// The kind of word in which `steward sign` leaves the key that it has made.
pub const NEW_KEY_WORD: &str = "newkey";
/// In the steward's folder: the lines that the ledger gets if the last replacement that was gathered is delivered.
const NEXT_LINES_FILE: &str = "next-ledger";
const UNVOUCHED: &str = "the root has not signed for the new key: gather again";

#[derive(clap::Args)]
pub struct ReplaceKey {
    /// Whose key is lost or stolen
    whose: KeyRole,
    /// Do it, and do not only say what would happen
    #[arg(long)]
    yes: bool,
    /// Also keep the members that the ledger lacks, as when it is from an old backup
    #[arg(long, requires = "ticket")]
    keep_members: bool,
    /// Also keep this grant, which the ledger lacks: the grant, its file, or the digits that this command lists,
    /// with =NAME or only = if it lists no name. It may be repeated
    #[arg(long, value_name = "GRANT")]
    keep_grant: Vec<String>,
    #[command(flatten)]
    take_down: TakeDown,
    /// Go on although some section has no quorum, or does not say which invites and grants are in use there
    #[arg(long)]
    partial: bool,
    /// With --deliver: the steward's new key, which `steward sign` has made
    #[arg(long, value_name = "FILE", requires = "deliver")]
    new_key: Option<PathBuf>,
    #[command(flatten)]
    checkpoint_keys: CheckpointKeys,
    #[command(flatten)]
    root: RootSteps,
    #[command(flatten)]
    announcement: Announcement,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum KeyRole {
    Steward,
    Service,
}

impl ReplaceKey {
    pub async fn run(self, console: Console) -> Result<()> {
        let (dir, is_stewards) = (&self.announcement.dir, self.whose == KeyRole::Steward);
        let service_keys = self.checkpoint_keys.given()?;
        ensure!(
            !is_stewards || matches!(service_keys, ServiceKeys::None),
            "--checkpoint-keys is for `steward replace-key service`"
        );
        if is_stewards && secret::is_vacant(dir) {
            rebuild::folder(&self.announcement, &self.root, self.rebuilding()).await?;
        }
        let _locks = (lock(dir)?, is_stewards.then(|| stop_issuing(dir)).transpose()?);
        // The old key is not needed, and may be lost.
        let mut steward = Steward::open_without_key(dir, fresh_key()?)?;
        if is_stewards && self.announcement.ticket.is_none() {
            undelivered::ensure_none_in_doubt(&steward)?;
        }
        let mut root = self.root.open(dir, &steward.network)?;
        let secret = match root.gathered().filter(|_| is_stewards) {
            Some(draft) => self.carried_key(draft)?,
            // One that is only gathered stands in for the signer's, and is dropped.
            None => fresh_key()?,
        };
        let needs_census = is_stewards
            && root.gathered().is_none()
            && (self.keep_members || ledger::is_long(dir)?);
        let look = async |client: &Client, theirs: &Notices| {
            let may_lag = !is_roots_head(client, theirs).await;
            let sections = client.scan_network().await?.sections;
            let members = sections.iter().flat_map(|section| section.members.keys());
            let found = if needs_census {
                census::take(client, self.partial, self.announcement.lift).await?
            } else if is_stewards && !self.announcement.lift {
                // The new key ends all that is not taken over, so nodes that are behind must not be believed.
                (Census::default(), census::adopted(client, self.partial).await?)
            } else {
                Default::default()
            };
            Ok((Vec::from_iter(members.map(|address| address.0)), found, may_lag))
        };
        let (mut theirs, (members, (census, adopted), may_lag)) =
            self.announcement.look(&mut steward, look).await?;
        theirs.merge(&steward.network, &adopted);
        root.trust(&theirs);
        (root.overrules, root.may_lag) = (steward.overrules, may_lag);
        steward.ensure_follows(&theirs.root_alone(), steward.overrules)?;
        if is_stewards {
            // Those may be a thief's, so they are only named.
            let stewards =
                theirs.since(Versions { root: theirs.versions().root, ..<_>::default() });
            steward.ensure_follows(&stewards, true)?;
        }
        // The folder may be an old copy, or have named a key offline in a notice that a purge has outranked.
        let role = if is_stewards { Notices::steward_key } else { Notices::service_key };
        let above = [&steward.notices, &theirs].map(|it| role(it, &steward.network).epoch + 1);
        let epoch = above.into_iter().fold(0, Epoch::max);
        if is_stewards {
            let (epoch, kept, lines) = match root.gathered() {
                Some(draft) => {
                    let lines = gathered_lines(dir, draft)?;
                    rebuild::ensure_claimed(dir, &lines, &steward.network, &self.keep_grant)?;
                    let named = draft.next.steward.map_or(epoch, |it| it.epoch.max(epoch));
                    (named, (draft.next.kept.clone(), draft.pieces.clone()), lines)
                }
                None => {
                    let lines = self.new_lines(&steward.network, &census)?;
                    let revoked = self.revoked(&steward.notices, &theirs);
                    let kept = self.choose_kept(&lines, &members, &census, &revoked)?;
                    (epoch.max(epoch_after_gathered(dir)), kept, lines)
                }
            };
            let replaced = self.replace_stewards(
                &mut steward,
                &root,
                &theirs,
                (epoch, secret),
                (kept, &lines),
            );
            if replaced.as_ref().is_err_and(|end| end.is::<Gathered>()) {
                secret::replace(&dir.join(NEXT_LINES_FILE), &serde_json::to_string(&lines)?)?;
                secret::replace(&dir.join(NEXT_KEY_FILE), &codec::to_word(EPOCH_WORD, &epoch))?;
            }
            replaced?;
            for waiting in [NEXT_KEY_FILE, NEXT_LINES_FILE]
                .map(|it| dir.join(it))
                .iter()
                .filter(|it| it.exists())
            {
                steward.save(&Notices::default())?;
                fs::remove_file(waiting)
                    .with_context(|| format!("cannot delete {}", quoted(waiting)))?;
            }
        } else {
            self.replace_services(&mut steward, &root, &theirs, epoch, service_keys)?;
        }
        let (what, given): (_, fn(&Notices) -> Notices) = match self.whose {
            KeyRole::Steward => ("replaced the steward's key", Notices::clone),
            KeyRole::Service => ("replaced the service's key", Notices::root_and_service),
        };
        let signed = self.announcement.finish(steward, &theirs, given, Some(&root)).await?;
        // `announce` may yet refuse it, and have the key replaced again in another copy.
        root.note(&signed.steward.notices, signed.nodes > 0);
        if is_stewards && !self.partial {
            self.announcement.await_revocations(&signed).await?;
        }
        signed.report(console, what)
    }

    /// The key that the signer of `draft` has made.
    fn carried_key(&self, draft: &Draft) -> Result<SecretKey> {
        let file = self.new_key.as_ref().context(
            "give the key that `steward sign` has made with --new-key, on a machine that you trust",
        )?;
        let key: SecretKey = steps::read(NEW_KEY_WORD, file)?;
        let is_named = draft.next.steward.is_some_and(|it| it.key == key.public());
        ensure!(is_named, "the signed file names another key than that in {}", quoted(file));
        Ok(key)
    }

    fn rebuilding(&self) -> rebuild::Told<'_> {
        rebuild::Told {
            grants: &self.keep_grant,
            may_be_partial: self.partial,
            agrees: self.agrees(),
        }
    }

    fn agrees(&self) -> bool {
        self.yes || self.root.are_apart()
    }

    /// What stays revoked, whatever the ledger says. That may be older than the folder's `own` notice.
    fn revoked(&self, own: &Notices, theirs: &Notices) -> BTreeSet<Item> {
        let all = [own].into_iter().chain(self.announcement.overrule.then_some(theirs));
        all.flat_map(|it| it.items(&it.steward().revoked)).copied().collect()
    }

    /// What `--keep-members` and `--keep-grant` add to the ledger.
    fn new_lines(&self, network: &Network, census: &Census) -> Result<Vec<Issued>> {
        if !self.keep_members && self.keep_grant.is_empty() {
            return Ok(Vec::new());
        }
        let found = if self.keep_members { census } else { &Census::default() };
        rebuild::lacking(&self.announcement.dir, network, found, self.rebuilding())
    }

    /// The root's list of what stays good, if the ledger gets `more` lines. It says what that means for the `members`.
    fn choose_kept(
        &self,
        more: &[Issued],
        members: &[Item],
        census: &Census,
        revoked: &BTreeSet<Item>,
    ) -> Result<(List, Vec<Piece>)> {
        let Kept { items, entries, has_unknown, left_out } =
            Kept::choose((&self.announcement.dir, more), census, revoked, List::MAX_ITEMS)?;
        let earlier =
            if has_unknown { ", and all else that an earlier replacement has kept" } else { "" };
        note(format_args!(
            "All that the old key has signed becomes void, but for the {entries} invites and grants in the ledger{earlier}."
        ));
        if left_out > 0 {
            let which = match census.found.is_empty() {
                true => {
                    "They are the oldest, in use or not: with --ticket, those in use come first"
                }
                false => "They are the oldest of those that have not been used lately",
            };
            note(format_args!(
                "The root's list has no room for {} more. {which}.",
                count(left_out, "invite")
            ));
        }
        if !members.is_empty() {
            let unknown = members.iter().filter(|member| !items.contains(*member)).count();
            let advice =
                if unknown > 0 { " If the ledger is only old, add --keep-members." } else { "" };
            note(format_args!(
                "Of {} members, {unknown} are not among those, and will be removed.{advice}",
                members.len()
            ));
        }
        Ok(List::new(items))
    }

    fn replace_stewards(
        &self,
        steward: &mut Steward,
        root: &Root,
        theirs: &Notices,
        next: (Epoch, SecretKey),
        (kept, lines): ((List, Vec<Piece>), &[Issued]),
    ) -> Result<()> {
        // Only the steward can tell whether what this folder lacks is a thief's, or the folder is old.
        let own = steward.notices.clone();
        steward.take_roots(theirs);
        // A damaged record must not hold up the cure for a theft.
        let record = Withdrawals::load(&steward.dir).ok();
        let mut record = record.map(|it| it.without_unsigned_purges(&steward.notices));
        let mut withdrawn =
            self.take_down.settle(record.as_mut().unwrap_or(&mut <_>::default()), &own, theirs)?;
        // What this folder has purged, and another has put back, is this folder's withdrawal too.
        let is_kept = |chunk: &&_| {
            self.announcement.overrule || own.contains(&own.root().purged, chunk) == Some(true)
        };
        withdrawn.extend(theirs.items(theirs.withdrawn()).filter(is_kept));
        name_next_steward(steward, root, next, &own, kept, List::new(withdrawn))?;
        let revision = Withdrawals::revision_over(&own, theirs);
        if self.announcement.overrule && revision > own.steward().revision {
            steward.amend(Change::Takedown, |notice| notice.revision = revision)?;
        }
        sign_revocations(steward, Vec::from_iter(self.revoked(&own, theirs)))?;
        let [of_theirs, mut of_own] =
            [theirs, &own].map(|old| Undone::by(&steward.notices, old, &steward.network));
        // Only the root's later notice can have undone a purge of this folder's.
        of_own.purge = false;
        // The steward has just said which of the folder's own withdrawals end.
        let undone = [of_theirs, of_own.but_for_chunks()];
        if let Some(lifted) = undone.iter().find_map(Undone::lifted) {
            let is_lifted =
                |entry: &Issued| undone.iter().any(|it| it.revoked.contains(&entry.item()));
            for entry in ledger::read(&steward.dir, is_lifted)? {
                note(format_args!("Revoked, but not in this ledger: {entry}"));
            }
            note(format_args!(
                "This folder lacks {lifted}: --overrule keeps those, and --lift ends them."
            ));
        }
        ensure!(
            self.agrees(),
            "nothing is replaced yet: check that this is the newest ledger, and add --yes"
        );
        undone.iter().try_for_each(|undone| undone.refuse(self.announcement.lift))?;
        record.filter(|_| self.take_down.is_given()).map_or(Ok(()), |it| it.save(&steward.dir))?;
        if !lines.is_empty() {
            ledger::append(&steward.dir, lines)?;
        }
        // The key first: a notice that names a key which was never stored would need another replacement.
        secret::replace(&steward.dir.join(KEY_FILE), &codec::to_word(KEY_WORD, &steward.key))
    }

    fn replace_services(
        &self,
        steward: &mut Steward,
        root: &Root,
        theirs: &Notices,
        epoch: Epoch,
        keys: ServiceKeys,
    ) -> Result<()> {
        let before = steward.notices.steward_key(&steward.network);
        steward.take_roots(theirs);
        steward.ensure_same_key(before)?;
        let Steward { dir, notices, network, .. } = steward;
        let keys = match keys {
            ServiceKeys::None if dir.join(ROOT_KEY_FILE).exists() && !self.root.are_apart() => {
                ServiceKeys::in_folder()?
            }
            keys => keys,
        };
        let (key, second) = keys.public(network.genesis().root);
        note(
            "The old keys' checkpoints become void, and new readers and nodes may not get in until both new keys \
             have signed one. So next, run `checkpoint --once --trust-map` with each, and a map from before the theft.",
        );
        if second.is_none() {
            note(
                "warning: this names NO new keys: run `checkpoint-key` on both servers, and then this with \
                 --checkpoint-keys",
            );
        }
        ensure!(self.agrees(), "nothing is replaced yet: add --yes");
        let draft = root.draft(notices, |notice| notice.service = Some(RoleKey { epoch, key }))?;
        let signed = root.sign(Draft { second, ..draft }, notices)?;
        ensure!(signed.second.is_some() == second.is_some(), UNVOUCHED);
        Undone::by(&notices.root_alone(), theirs, network).refuse(self.announcement.lift)?;
        if theirs.versions().steward > notices.versions().steward {
            note(
                "warning: the network has a steward's notice that was not signed in this \
                 folder: if that key is stolen too, run `steward replace-key steward`",
            );
        }
        signed.second.map_or(Ok(()), |vouched| keys.store(dir, vouched))
    }
}

/// The least epoch for the next key in `dir`. A file that was gathered there may have been signed, and its key must
/// not count beside the next.
pub(super) fn epoch_after_gathered(dir: &Path) -> Epoch {
    let file = dir.join(NEXT_KEY_FILE);
    let of_earlier_release = |_| steps::read::<NextKeys>(NEXT_WORD, &file).map(|it| it.0);
    steps::read::<Epoch>(EPOCH_WORD, &file).or_else(of_earlier_release).map_or(0, |it| it + 1)
}

/// The lines that the ledger in `dir` gets with the `draft`. Fails if that keeps an invite or a grant which is in
/// neither. The signer cannot know.
fn gathered_lines(dir: &Path, draft: &Draft) -> Result<Vec<Issued>> {
    let pieces = draft.pieces.iter().filter(|it| draft.next.kept.pieces().contains(&it.hash()));
    let mut strange = BTreeSet::from_iter(pieces.flat_map(Piece::items).copied());
    let path = dir.join(NEXT_LINES_FILE);
    let read = || anyhow::Ok(serde_json::from_str::<Vec<Issued>>(&text::read(&path)?)?);
    let lines = path.exists().then(read).transpose();
    let mut lines = lines
        .with_context(|| format!("cannot read {}: gather again", quoted(&path)))?
        .unwrap_or_default();
    // They may be those of a later file, which keeps more.
    let is_kept = |id: &Address| strange.contains(&id.0);
    lines.retain(|it| it.id.parse().is_ok_and(|id| is_kept(&id) || it.is_unclaimed()));
    let mut take = |entry: Issued| {
        entry.kept_by().map(|items| items.iter().for_each(|item| _ = strange.remove(item)))
    };
    ledger::scan(dir, &mut take)?;
    lines.iter().cloned().try_for_each(take)?;
    ensure!(
        strange.is_empty(),
        "that file keeps invites or grants that this folder's ledger lacks: gather again in this folder, on a \
         machine that you trust"
    );
    Ok(lines)
}

/// Has the root name `secret` as the steward's key, and has that sign the folder's `own` notice again. Nothing
/// is stored.
fn name_next_steward(
    Steward { notices, network, key, .. }: &mut Steward,
    root: &Root,
    (epoch, secret): (Epoch, SecretKey),
    own: &Notices,
    (kept, kept_pieces): (List, Vec<Piece>),
    (withdrawn, withdrawn_pieces): (List, Vec<Piece>),
) -> Result<()> {
    let named = Some(RoleKey { epoch, key: secret.public() });
    // A thief who goes on withdrawing must not make each signed file useless.
    let meanwhile = root.gathered().map_or(&withdrawn, |draft| &draft.next.withdrawn).clone();
    let draft = root.draft(notices, |notice| {
        (notice.steward, notice.kept, notice.withdrawn) = (named, kept, meanwhile)
    })?;
    let pieces = [kept_pieces, withdrawn_pieces].concat();
    let issuer = root.sign(Draft { pieces: pieces.clone(), ..draft }, notices)?.issuer;
    let issuer = issuer.filter(|it| it.key == secret.public() && it.verify(network));
    *key = StewardKey { issuer: issuer.context(UNVOUCHED)?, secret };
    let again = StewardNotice { withdrawn, ..own.steward().clone() };
    notices.amend_steward(network, &key.secret, |notice| *notice = again)?;
    notices.merge(network, own);
    notices.add_pieces(&pieces);
    Ok(())
}

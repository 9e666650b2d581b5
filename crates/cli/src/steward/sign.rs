//! `steward sign`: the [step](super::steps) that needs the root key, and no network.
//!
//! The machine that has gathered the file is online, and may be a thief's. So what is shown here is worked
//! out from the notice itself. It is all of the notice, as the file may follow one that is long past, and
//! then brings back whatever it seems to leave alone.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_protocol::network::Seating;
use sectionstore_protocol::notice::{Item, List, Piece, RootNotice};
use sectionstore_protocol::release::Published;
use sectionstore_protocol::{Network, Notices, SecretKey, codec};
use serde_json::json;

use super::folder::{RootKey, StewardDir};
use super::release;
use super::replace::NEW_KEY_WORD;
use super::service_keys::CheckpointKeys;
use super::signer::Signer;
use super::steps::{self, Draft, GATHERED, SIGNED};
use super::takedown::CopyFlags;
use crate::console::{self, Console, count, note, quoted};
use crate::secret;

/// Gathering again skips a key's number. But a key with the highest could never be replaced.
const MOST_KEYS_AHEAD: u64 = 32;

#[derive(clap::Args)]
pub struct Sign {
    /// What a command has written with --gather. It is signed in place
    pub file: PathBuf,
    #[command(flatten)]
    pub root: RootKey,
    #[command(flatten)]
    pub folder: StewardDir,
    #[command(flatten)]
    copy: CopyFlags,
    /// For a new release: the folder with its programs
    #[arg(long, value_name = "FOLDER")]
    programs: Option<PathBuf>,
    /// To replace the steward's key: make the new one, in this file. Take it only to a machine that you trust
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    #[command(flatten)]
    checkpoint_keys: CheckpointKeys,
    /// Sign although the file skips the last one that this key has signed, as that was never delivered
    #[arg(long)]
    overrule: bool,
    /// Do not ask before it signs
    #[arg(long)]
    pub yes: bool,
}

impl Sign {
    pub async fn run(self, console: Console) -> Result<()> {
        if super::refound::has_gathered(&self.file) {
            return super::refound::Args::from(self).run(console).await;
        }
        let mut draft: Draft = steps::read(GATHERED, &self.file)?;
        let fingerprint = draft.fingerprint();
        let network = Network::new(draft.genesis.clone())?;
        let signer = Signer::open(&self.root, &self.folder.dir, &network)?;
        signer.ensure_newest(&draft)?;
        if !self.overrule {
            signer.ensure_knows_last_file(&draft)?;
        }
        // Only a halt needs no programs. Old ones under a new number are a new release.
        let (old, new) = (&draft.last.root().release, &draft.next.release);
        let halted = old.clone().map(|it| Published { is_halted: true, ..it });
        if let Some(Published { programs, .. }) = new
            && (self.programs.is_some() || new != old && *new != halted)
        {
            let folder = self
                .programs
                .as_ref()
                .context("that file names a release: give its folder with --programs")?;
            ensure!(
                codec::encode(&release::link_of(folder, &network).await?) == *programs,
                "that file names other programs than those in {}: gather again, on a machine that you trust",
                folder.display()
            );
            release::show_checksums(folder)?;
        }
        let new_key = self.name_keys(&mut draft)?;
        signer.void_last_file(&mut draft, self.overrule)?;
        let [changes, rest] = describe(&draft, &network)?;
        self.copy.ensure_holds(&self.folder.dir, &draft)?;
        note(format_args!(
            "The file has the fingerprint {fingerprint}, and follows the root's notice {}. It takes this over \
             from there, which must still be so:\n  {}\nIt CHANGES this:\n  {}",
            draft.last.versions().root.number,
            rest.join("\n  "),
            changes.join("\n  ")
        ));
        signer.warn_of_last_file(&draft);
        console::confirm(self.yes, "whoever has the signed file can put this in force").await?;
        if let Some((file, key)) = new_key {
            secret::create(file, &codec::to_word(NEW_KEY_WORD, &key))?;
            note(format_args!(
                "The steward's new key is in {0}. Deliver with --new-key {0}, and then delete that file.",
                quoted(file)
            ));
        }
        let signatures = signer.sign(&draft, true)?;
        secret::replace(&self.file, &codec::to_word(SIGNED, &(draft, signatures)))?;
        let json = json!({
            "done": "signed", "fingerprint": fingerprint, "changes": changes, "unchanged": rest,
        });
        console.report(&json, "signed")?;
        note(format_args!(
            "Next, run the command that has gathered it again, with --deliver {} in the place of --gather.",
            quoted(&self.file)
        ));
        Ok(())
    }

    /// Nobody can tell a thief's key by reading it, so no new key is taken from the file. Gives the steward's new
    /// one, which is now in `draft`, and the file for it.
    fn name_keys(&self, draft: &mut Draft) -> Result<Option<(&PathBuf, SecretKey)>> {
        let (last, next) = (draft.last.root(), &mut draft.next);
        let (first, second) = self.checkpoint_keys.given()?.public(draft.genesis.root);
        let is_as_typed = match next.service.filter(|_| next.service != last.service) {
            Some(named) => (named.key, draft.second) == (first, second),
            None => second.is_none() && draft.second.is_none(),
        };
        ensure!(
            is_as_typed,
            "that file has other keys for checkpoints than --checkpoint-keys: give both as their servers have \
             printed them, and if they still differ, gather again on a machine that you trust"
        );
        match (next.steward != last.steward, &self.new_key, &mut next.steward) {
            (true, Some(file), Some(named)) => {
                ensure!(!file.exists(), "{} exists already: name a new file", quoted(file));
                let key = secret::fresh_key()?;
                named.key = key.public();
                Ok(Some((file, key)))
            }
            (true, ..) => bail!(
                "that file replaces the steward's key: if you mean that, name a file for the new one with --new-key"
            ),
            (false, Some(_), _) => {
                bail!("that file does not replace the steward's key: gather again")
            }
            (false, None, _) => Ok(None),
        }
    }
}

/// All that the root would sign, in words: what `draft` changes, and the rest.
fn describe(draft: &Draft, network: &Network) -> Result<[Vec<String>; 2]> {
    let last = Notices::newest(network, [&draft.last]);
    ensure!(last.versions() == draft.last.versions(), "that file is forged: gather again");
    let old = last.root();
    let RootNotice {
        steward,
        service,
        contacts,
        kept,
        purged,
        cleared,
        least_protocol,
        withdrawn,
        purges,
        founding,
        seating,
        release,
    } = &draft.next;
    let mut lines = [Vec::new(), Vec::new()];
    let mut say = |is_same: bool, line| lines[usize::from(is_same)].push(line);
    for (whose, old, new, first) in [
        ("steward's", old.steward, *steward, draft.genesis.steward),
        ("service's", old.service, *service, draft.genesis.service),
    ] {
        let [before, number] = [old, new].map(|it| u64::from(it.map_or(0, |it| it.epoch)) + 1);
        ensure!(
            old == new || (before + 1..=before + MOST_KEYS_AHEAD).contains(&number),
            "that file goes from the {whose} key number {before} to {number}: gather again, on a machine that you trust"
        );
        let (verb, key) =
            (if old == new { "stays" } else { "BECOMES" }, new.map_or(first, |it| it.key));
        let key = if key == draft.genesis.root { "and is none".into() } else { key.to_string() };
        say(old == new, format!("The {whose} key {verb} number {number}, {key}."));
    }
    if let Some(second) = draft.second {
        say(false, format!("The second key BECOMES {second}."));
    }
    let items = |list| items(list, &last, &draft.pieces);
    say(
        true,
        format!("Earlier purges have deleted {}.", count(last.items(&old.purged).count(), "chunk")),
    );
    if *purged != old.purged {
        let (old, new) = (items(&old.purged)?, items(purged)?);
        let [goes, returns] = [&new - &old, &old - &new].map(|chunks| chunks.len());
        ensure!(goes == 0 || returns == 0, "that file would undo a purge: gather again");
        say(
            false,
            match returns {
                0 => format!("Nodes DELETE {}.", count(goes, "chunk")),
                _ => format!("It UNDOES the purge of {}.", count(returns, "chunk")),
            },
        );
    }
    // A new key voids all that the old one has signed, so these lists matter most if they have stayed empty.
    if (steward, kept, withdrawn) != (&old.steward, &old.kept, &old.withdrawn) {
        let (kept, withdrawn) =
            (count(items(kept)?.len(), "item"), count(items(withdrawn)?.len(), "chunk"));
        say(
            false,
            format!("The list of what stays good has {kept}, about two for each invite or grant."),
        );
        say(false, format!("It withdraws {withdrawn}, and LIFTS every other withdrawal."));
    }
    ensure!(
        release.is_some() || old.release.is_none(),
        "that file would forget a release: gather again"
    );
    let runs = match release {
        None => "Nodes take no release.".into(),
        Some(it) if it.is_halted => format!("No further node takes release {}.", it.number),
        Some(it) => format!("Nodes RUN release {}, within {} s.", it.number, it.spread_seconds),
    };
    say(*release == old.release, runs);
    let verb = if *contacts == old.contacts { "are" } else { "become" };
    say(*contacts == old.contacts, format!("The stable contacts {verb} {contacts:?}."));
    say(*cleared == old.cleared, format!("These entries are declared true: {cleared:?}."));
    say(*least_protocol == old.least_protocol, format!("It requires protocol {least_protocol}."));
    let rank = draft.next.purges_after(old);
    say(*purges <= old.purges, format!("Its rank, which purges and seals raise, is {rank}."));
    let retired = match founding.blocks_writes() {
        true => "Nothing can be saved until the founder's key retires.".into(),
        false => {
            format!("The founder's key is retired for {}.", count(founding.retired.len(), "term"))
        }
    };
    say(*founding == old.founding, retired);
    let Seating { elders, split_at, .. } = draft.next.seating(network.params());
    say(
        *seating == old.seating,
        format!("Sections seat {elders} elders, and split at {split_at}."),
    );
    Ok(lines)
}

/// The items of `list`, whose pieces must all be in `notices` or among the `new` ones.
fn items(list: &List, notices: &Notices, new: &[Piece]) -> Result<BTreeSet<Item>> {
    let piece = |hash| notices.piece(hash).or_else(|| new.iter().find(|it| it.hash() == *hash));
    let items = list.pieces().iter().filter_map(piece).flat_map(Piece::items);
    let items = BTreeSet::from_iter(items.copied());
    ensure!(
        List::new(items.iter().copied()).0 == *list,
        "that file lacks part of a list: gather again"
    );
    Ok(items)
}

#[test]
fn mutants_of_a_draft_are_refused_or_have_another_fingerprint() {
    let cast = sectionstore_protocol::testing::Cast::new(Default::default());
    let words = std::fs::read_to_string(sectionstore_fixtures::path("root-words.txt")).unwrap();
    let sample: Draft = words.lines().find_map(|it| codec::from_word(GATHERED, it).ok()).unwrap();
    sectionstore_fixtures::mutate(&[codec::encode(&sample)], 2000, |bytes| {
        let Ok(draft) = codec::decode::<Draft>(bytes) else { return false };
        assert!(draft.next == sample.next || draft.fingerprint() != sample.fingerprint());
        let Ok(network) = Network::new(draft.genesis.clone()) else { return false };
        describe(&draft, &network).is_ok() && draft.sign(&network, cast.root()).is_ok()
    });
    let signed = codec::encode(&(&sample, sample.sign(&cast.network, cast.root()).unwrap()));
    sectionstore_fixtures::mutate(&[signed], 2000, |bytes| {
        codec::decode::<(Draft, steps::Signatures)>(bytes).is_ok()
    });
}

//! `steward sign`: the [step](super::steps) that needs the root key, and no network.
//!
//! The machine that has gathered the file is online, and may be a thief's. So what is shown here is worked
//! out from the notice itself.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::notice::{Item, List, Piece, RootNotice};
use sectionstore_protocol::{Network, Notices, codec};
use serde_json::json;

use super::folder::{RootKey, StewardDir};
use super::release;
use super::steps::{self, Draft, GATHERED, SIGNED};
use crate::console::{self, Console, count, note, quoted};
use crate::secret;

#[derive(clap::Args)]
pub struct Sign {
    /// What a command has written with --gather. It is signed in place
    pub file: PathBuf,
    #[command(flatten)]
    pub root: RootKey,
    #[command(flatten)]
    pub folder: StewardDir,
    /// For a new release: the folder with its programs
    #[arg(long, value_name = "FOLDER")]
    programs: Option<PathBuf>,
    /// Do not ask before it signs
    #[arg(long)]
    pub yes: bool,
}

impl Sign {
    pub async fn run(self, console: Console) -> Result<()> {
        if super::refound::has_gathered(&self.file) {
            return super::refound::Args::from(self).run(console).await;
        }
        let draft: Draft = steps::read(GATHERED, &self.file)?;
        let network = Network::new(draft.genesis.clone())?;
        let key = self.root.read(&self.folder.dir, &network)?;
        let [old, new] =
            [draft.last.root(), &draft.next].map(|it| it.release.as_ref().map(|it| &it.programs));
        if let Some(programs) = new.filter(|_| new != old) {
            let folder = self
                .programs
                .context("that file names a release: give its folder with --programs")?;
            ensure!(
                codec::encode(&release::link_of(&folder, &network).await?) == *programs,
                "that file names other programs than those in {}: gather again, on a machine that you trust",
                folder.display()
            );
            release::show_checksums(&folder)?;
        }
        let (changes, fingerprint) = (changes(&draft, &network)?, draft.fingerprint());
        note(format_args!(
            "The file has the fingerprint {fingerprint}.\n  {}",
            changes.join("\n  ")
        ));
        console::confirm(self.yes, "whoever has the signed file can put this in force").await?;
        let signatures = draft.sign(&network, &key)?;
        secret::replace(&self.file, &codec::to_word(SIGNED, &(draft, signatures)))?;
        let json = json!({ "done": "signed", "fingerprint": fingerprint, "changes": changes });
        console.report(&json, "signed")?;
        note(format_args!(
            "Next, run the command that has gathered it again, with --deliver {} in the place of --gather.",
            quoted(&self.file)
        ));
        Ok(())
    }
}

/// All that `draft` changes, in words. The keys are always named, as it may follow a notice that is long past.
fn changes(draft: &Draft, network: &Network) -> Result<Vec<String>> {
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
    let mut lines = vec![format!("It follows the root's notice {}.", last.versions().root.number)];
    for (whose, old, new, first) in [
        ("steward's", old.steward, *steward, draft.genesis.steward),
        ("service's", old.service, *service, draft.genesis.service),
    ] {
        let (verb, key) =
            (if old == new { "stays" } else { "BECOMES" }, new.map_or(first, |it| it.key));
        let number = u64::from(new.map_or(0, |it| it.epoch)) + 1;
        lines.push(format!("The {whose} key {verb} number {number}, {key}."));
    }
    let items = |list| items(list, &last, &draft.pieces);
    if *purged != old.purged {
        let (old, new) = (items(&old.purged)?, items(purged)?);
        ensure!(new.is_superset(&old), "that file would undo a purge: gather again");
        lines.push(format!("Nodes DELETE {} for good.", count(new.len() - old.len(), "chunk")));
    }
    if *kept != old.kept {
        let size = count(items(kept)?.len(), "item");
        lines.push(format!(
            "The list of what stays good has {size}, about two for each invite or grant."
        ));
    }
    if *withdrawn != old.withdrawn {
        lines.push(format!("It withdraws {}.", count(items(withdrawn)?.len(), "chunk")));
    }
    if *release != old.release {
        let new = release.as_ref().context("that file would forget a release: gather again")?;
        lines.push(match new.is_halted {
            true => format!("No further node takes release {}.", new.number),
            false => format!("Nodes RUN release {}, within {} s.", new.number, new.spread_seconds),
        });
    }
    let sizes = draft.next.seating(network.params());
    let others = [
        (*contacts != old.contacts, format!("The stable contacts become {contacts:?}.")),
        (*cleared != old.cleared, format!("These entries are declared true: {cleared:?}.")),
        (*least_protocol != old.least_protocol, format!("It requires protocol {least_protocol}.")),
        (
            *purges != old.purges,
            format!("It outranks notices with under {}.", count(purges, "purge")),
        ),
        (
            *founding != old.founding,
            format!("The founder's key is retired for {}.", count(founding.retired.len(), "term")),
        ),
        (
            *seating != old.seating,
            format!("Sections seat {} elders, and split at {}.", sizes.elders, sizes.split_at),
        ),
    ];
    lines.extend(others.into_iter().filter_map(|(differs, line)| differs.then_some(line)));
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

//! The steward's ledger: every invite and grant that was issued or revoked, as lines of JSON.
//!
//! It has no secrets, so it is of no use to a thief. It is what tells the steward's own invites from a
//! thief's when the key is replaced, and so each is written here before it is printed.
//!
//! People edit it, to merge two or to mend a label. So it is read as any run of JSON objects, and it is replaced
//! whole and in UTF-8, as what was appended would have to match the editor's encoding.
//!
//! A year may bring millions of lines. So a long `ledger` is set aside as `ledger.1`, `ledger.2` and so on,
//! which are read in that order before it, one at a time.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::spelling;
use sectionstore_client::text::{self, NOT_UTF8, UNDECODED};
use sectionstore_protocol::admission::Invitation;
use sectionstore_protocol::notice::{Credential, Item};
use sectionstore_protocol::{Address, Grant, Invite, Network, Zone};
use serde::{Deserialize, Serialize};

use super::steps::read_count;
use crate::console::note;
use crate::desk::claim::InviteWord;
use crate::{secret, words};

pub const FILE: &str = "ledger";
/// Held while the ledger is replaced.
const LOCK_FILE: &str = "ledger.lock";
/// How many files have been set aside, so that the loss of the last one shows.
const COUNT_FILE: &str = "ledger-files";
/// A file with so many lines is set aside. That is 9 MB, which an editor still opens.
const FILE_LINES: usize = 50_000;
/// A higher number is taken for the date of somebody's copy, as in `ledger.2026`.
const MOST_FILES: u16 = 2000;
/// The fewest hex digits that name an entry. The network's page shows this many.
const ID_DIGITS: usize = 8;

/// An invite or a grant. A later line with the same `id` replaces an earlier one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// `invite` or `grant`, or `unknown` for one that was revoked but not issued here.
    pub kind: String,
    /// The invite's address or the grant's public key, as 64 hex digits.
    pub id: String,
    /// Whom it is for.
    pub label: Option<String>,
    pub zone: Option<String>,
    /// The node key that an invite names.
    pub node: Option<String>,
    /// The collection that a grant may publish.
    pub name: Option<String>,
    /// The days, by the steward's clock.
    pub issued: Option<String>,
    pub revoked: Option<String>,
    /// The key of a member that was found in the network. Its invite may name that key, or none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub used_by: Option<String>,
}

impl Issued {
    pub fn of_invite(network: &Network, invite: &Invite, label: Option<String>) -> Self {
        Self::of_invitation(network, &invite.invitation(), label)
    }

    pub fn of_invitation(network: &Network, invite: &Invitation, label: Option<String>) -> Self {
        Self {
            kind: "invite".into(),
            id: invite.address(network).to_string(),
            label,
            zone: invite.zone.map(|zone| zone.to_string()),
            node: invite.node.map(|node| node.to_string()),
            issued: Some(today()),
            ..Self::default()
        }
    }

    pub fn of_grant(grant: &Grant, label: Option<String>) -> Self {
        Self {
            kind: "grant".into(),
            id: Address(grant.credential().item).to_string(),
            label,
            name: grant.name().map(ToString::to_string),
            issued: Some(today()),
            ..Self::default()
        }
    }

    /// What a notice lists it by.
    pub fn item(&self) -> Item {
        self.id.parse::<Address>().expect("ids are checked as they are read").0
    }

    /// Whether it is a grant that only the network has shown.
    pub fn is_unclaimed(&self) -> bool {
        self.kind == "grant" && self.label.as_deref() == Some(super::rebuild::UNCLAIMED)
    }

    /// Whether `id` is its own, or the key of its node.
    fn is_known_as(&self, id: &str) -> bool {
        self.id == id || [&self.node, &self.used_by].iter().any(|key| key.as_deref() == Some(id))
    }

    /// All that the root's list must have to keep it.
    pub fn kept_by(&self) -> Result<Vec<Item>> {
        let mut items = vec![self.item(), self.terms()?];
        if self.used_by.is_some() {
            items.push(Self { node: self.used_by.clone(), ..self.clone() }.terms()?);
        }
        items.dedup();
        Ok(items)
    }

    /// The hash of the terms that it was issued with.
    fn terms(&self) -> Result<Item> {
        let (any, damaged) =
            (Credential::new(0, self.item()), || format!("the ledger's {self} is damaged"));
        if let Some(name) = &self.name {
            return Ok(any.publishing(&name.parse().with_context(damaged)?).terms);
        } else if self.kind != "invite" {
            return Ok(any.terms);
        }
        let zone = self.zone.as_deref().map(Zone::labelled).transpose().with_context(damaged)?;
        let node = self.node.as_deref().map(str::parse).transpose().with_context(damaged)?;
        Ok(any.admitting(zone, node).terms)
    }
}

impl std::fmt::Display for Issued {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:7} {:.16}  {}", self.kind, self.id, self.label.as_deref().unwrap_or("-"))?;
        let Self { zone, name, issued, revoked, .. } = self;
        let facts = [("zone", zone), ("name", name), ("issued", issued), ("REVOKED", revoked)];
        facts
            .iter()
            .try_for_each(|(what, fact)| fact.iter().try_for_each(|v| write!(f, ", {what} {v}")))
    }
}

pub fn today() -> String {
    format!("{:.10}", jiff::Timestamp::now().to_string())
}

/// Makes the ledger of a new network.
pub fn create(dir: &Path, founder: &Issued) -> Result<()> {
    secret::create(&dir.join(FILE), &serde_json::to_string(founder)?)
}

/// Adds `entries`, durably.
pub fn append(dir: &Path, entries: &[Issued]) -> Result<()> {
    let (path, lock) = (dir.join(FILE), File::create(dir.join(LOCK_FILE)));
    let lock = lock.and_then(|file| file.lock().map(|()| file));
    let _lock = lock.with_context(|| format!("cannot write {}", path.display()))?;
    let (mut text, mut lines) = load(&path).map(|(text, entries)| (text, entries.len()))?;
    for entry in entries {
        if lines >= FILE_LINES {
            // After a crash just here these lines are in both files, which does no harm.
            let aside = dir.join(format!("{FILE}.{}", set_aside(dir)?.len() + 1));
            secret::create(&aside, std::mem::take(&mut text).trim_start())?;
            lines = 0;
        }
        text = text + "\n" + &serde_json::to_string(entry)?;
        lines += 1;
    }
    let (files, count) = (present(dir), dir.join(COUNT_FILE));
    if files > read_count(&count)? {
        secret::replace(&count, &files.to_string())?;
    }
    secret::replace(&path, text.trim_start())
}

/// How many of the files that were set aside are there, up to the first that is not.
fn present(dir: &Path) -> u32 {
    let is_last = |number: &u32| !dir.join(format!("{FILE}.{}", number + 1)).exists();
    (0..u32::MAX).find(is_last).expect("no folder has so many files")
}

/// The files that should be there before `ledger` itself, the oldest first.
fn set_aside(dir: &Path) -> Result<Vec<PathBuf>> {
    let path = |number: u32| dir.join(format!("{FILE}.{number}"));
    let number = |name: &str| name.strip_prefix(FILE)?.strip_prefix('.')?.parse::<u16>().ok();
    let names = std::fs::read_dir(dir)?.flatten().map(|file| file.file_name());
    let last = names.filter_map(|name| number(name.to_str()?)).filter(|it| *it < MOST_FILES).max();
    let last = read_count(&dir.join(COUNT_FILE))?.max(last.unwrap_or(0).into());
    let next = present(dir) + 1;
    ensure!(
        last < next,
        "{} is missing: restore it from a backup. If there is none, put an empty file there, and add \
         --keep-members when you replace the key",
        path(next).display()
    );
    Ok((1..next).map(path).collect())
}

/// Whether it has outgrown one file.
pub fn is_long(dir: &Path) -> Result<bool> {
    /// No line is shorter, as each has an id.
    const LINE_BYTES: u64 = 64;
    let bytes = std::fs::metadata(dir.join(FILE)).map_or(0, |file| file.len());
    Ok(bytes > FILE_LINES as u64 * LINE_BYTES || !set_aside(dir)?.is_empty())
}

/// Shows `visit` every line, the oldest first.
pub fn scan(dir: &Path, mut visit: impl FnMut(Issued) -> Result<()>) -> Result<()> {
    // First, as another command may set it aside meanwhile.
    let newest = load(&dir.join(FILE))?.1;
    for path in set_aside(dir)? {
        load(&path)?.1.into_iter().try_for_each(&mut visit)?;
    }
    newest.into_iter().try_for_each(visit)
}

/// The entries that are `wanted` as they stand, in the order in which they were issued.
pub fn read(dir: &Path, wanted: impl Fn(&Issued) -> bool) -> Result<Vec<Issued>> {
    let (mut entries, mut places) = (Vec::new(), HashMap::new());
    scan(dir, |entry| {
        if let Some(place) = places.get(&entry.id) {
            entries[*place] = entry;
        } else if wanted(&entry) {
            places.insert(entry.id.clone(), entries.len());
            entries.push(entry);
        }
        Ok(())
    })?;
    entries.retain(wanted);
    Ok(entries)
}

pub fn grants(dir: &Path) -> Result<Vec<Issued>> {
    read(dir, |entry| entry.kind == "grant")
}

/// All that is named by any of `given`: see [`find`].
pub fn look_up(dir: &Path, network: &Network, given: &[String]) -> Result<Vec<Issued>> {
    let whole = Vec::from_iter(given.iter().flat_map(|it| find(&[], network, it)).flatten());
    let near = read(dir, |entry| {
        let has_label = |given| entry.label.as_ref().is_some_and(|it| spelling::same(it, given));
        whole.iter().any(|it| entry.is_known_as(&it.id))
            || given.iter().any(|it| entry.id.starts_with(it) || has_label(it))
    })?;
    let found = given.iter().map(|given| find(&near, network, given));
    Ok(found.collect::<Result<Vec<_>>>()?.concat())
}

/// The text of all whole entries, and those entries.
fn load(path: &Path) -> Result<(String, Vec<Issued>)> {
    let name = path.display();
    let (text, has_errors) = text::decode(path)
        .with_context(|| format!("cannot read {name}: restore it from a backup"))?;
    // A loss of power can leave zeros, and joining two files a byte order mark.
    let mut text = text.trim_end_matches('\0').replace('\u{feff}', "");
    let (mut stream, mut entries, mut end) =
        (serde_json::Deserializer::from_str(&text).into_iter::<Issued>(), Vec::new(), 0);
    while let Some(entry) = stream.next() {
        let rest = text[end..].trim_start();
        let line = || format!("line {} of {name}", text::line_at(&text, text.len() - rest.len()));
        let damaged = || format!("{} is damaged: mend it, or restore it from a backup", line());
        // Earlier releases appended, and printed nothing before the line was whole.
        if entry.as_ref().is_err_and(|error| error.is_eof()) && !rest.contains('\n') {
            note(format_args!(
                "warning: {} is cut short, and does not count. Unless a crash did that, mend this and put \
                 it back: {rest}",
                line()
            ));
            break;
        }
        let mut entry = entry.with_context(damaged)?;
        let id = entry.id.parse::<Address>().ok();
        entry.id = id.context("its id is not 64 hex digits").with_context(damaged)?.to_string();
        let kind = ["invite", "grant", "unknown"].into_iter().find(|kind| *kind == entry.kind);
        kind.context("its kind is not \"invite\" or \"grant\"").with_context(damaged)?;
        let is_garbled = has_errors && text[end..stream.byte_offset()].contains(UNDECODED);
        ensure!(!is_garbled, "{} {NOT_UTF8}", line());
        entries.push(entry);
        end = stream.byte_offset();
    }
    if entries.is_empty() {
        note(format_args!(
            "warning: {name} is empty, which it never was: restore it from a backup"
        ));
    }
    text.truncate(end);
    Ok((text, entries))
}

/// What `given` names: a label, the start of an id, a node's key, or an invite or a grant, itself or in a file.
/// A whole id or word need not be in the ledger, as a thief's are not.
fn find(ledger: &[Issued], network: &Network, given: &str) -> Result<Vec<Issued>> {
    let those = |wanted: &dyn Fn(&Issued) -> bool| {
        Vec::from_iter(ledger.iter().filter(|e| wanted(e)).cloned())
    };
    let labelled = those(&|entry| entry.label.as_ref().is_some_and(|it| spelling::same(it, given)));
    let numbered = those(&|entry| given.len() >= ID_DIGITS && entry.id.starts_with(given));
    if !labelled.is_empty() {
        return Ok(labelled);
    } else if !numbered.is_empty() {
        ensure!(numbered.len() == 1, "several ids start with {given}: give more digits");
        return Ok(numbered);
    }
    let foreign = "is another network's, or forged: name this network's folder with --dir";
    let entry = if let Ok(id) = given.parse::<Address>() {
        Issued { kind: "unknown".into(), id: id.to_string(), ..Issued::default() }
    } else if let Ok(grant) = words::parse::<Grant>("grant", given) {
        let has_both = words::parse::<InviteWord>("invite", given).is_ok();
        ensure!(!has_both, "that has both a grant and an invite: give one at a time");
        ensure!(grant.is_genuine(network), "that grant {foreign}");
        Issued::of_grant(&grant, None)
    } else if let Ok(invite) = words::parse::<InviteWord>("invite", given) {
        ensure!(invite.invitation().verify(network), "that invite {foreign}");
        Issued::of_invitation(network, &invite.invitation(), None)
    } else if Path::new(given).exists() {
        bail!("{given} must have just one invite or grant in it, and all of that one");
    } else {
        // It may be a secret that was cut short.
        bail!(
            "{given:.20} is no whole invite or grant, and no label or address in the ledger: see `steward ledger`"
        );
    };
    let known = those(&|known| known.is_known_as(&entry.id));
    // A node chooses its own key, so an id comes first.
    Ok(match known.iter().find(|it| it.id == entry.id) {
        Some(own) if own.kind != "unknown" => vec![own.clone()],
        _ if known.is_empty() => vec![Issued { issued: None, ..entry }],
        _ => known,
    })
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::{Cast, key};

    use super::*;

    #[test]
    fn a_ledger_that_has_lost_several_of_its_files_is_not_read_without_them() {
        let dir = tempfile::tempdir().unwrap();
        create(dir.path(), &super::super::census::line("invite", [1; 32])).unwrap();
        let copy = |name| std::fs::copy(dir.path().join(FILE), dir.path().join(name)).unwrap();
        copy("ledger.2026");
        assert_eq!(read(dir.path(), |_| true).unwrap().len(), 1);
        copy("ledger.3");
        let error = read(dir.path(), |_| true).unwrap_err().to_string();
        assert!(error.contains("ledger.1 is missing"), "{error}");
    }

    #[test]
    fn a_ledger_that_has_lost_the_newest_file_that_was_set_aside_is_not_read_without_it() {
        let (dir, line) =
            (tempfile::tempdir().unwrap(), || super::super::census::line("invite", [1; 32]));
        create(dir.path(), &line()).unwrap();
        for lines in [FILE_LINES, 1] {
            append(dir.path(), &Vec::from_iter((0..lines).map(|_| line()))).unwrap();
        }
        std::fs::remove_file(set_aside(dir.path()).unwrap().last().unwrap()).unwrap();
        assert!(read(dir.path(), |_| true).is_err(), "the loss goes unseen");
    }

    #[test]
    fn the_ledger_has_the_terms_that_elders_look_for() {
        let cast = Cast::new(Params::default());
        let (network, named) = (&cast.network, Some(key("node", 1).public()));
        for (zone, node) in [(None, None), (Zone::labelled("north").ok(), None), (None, named)] {
            let own = key("invite", 1);
            let invite = Invite::issue_for(network, cast.steward(), cast.ticket(), own, zone, node);
            let terms = Issued::of_invite(network, &invite, None).terms().unwrap();
            assert_eq!(terms, invite.invitation().credential(network).terms);
        }
        let terms = Issued::of_grant(&cast.grant_for("maps"), None).terms().unwrap();
        assert_eq!(terms, cast.version("maps", None, "link").credential().terms);
    }

    #[test]
    fn mutants_of_a_ledger_are_read_or_refused() {
        let cast = sectionstore_protocol::testing::Cast::new(Default::default());
        let invite = Issued::of_invite(&cast.network, &cast.invite(1, None), Some("Müller".into()));
        let lines = [invite, Issued::of_grant(&cast.grant_for("maps"), None)]
            .map(|it| serde_json::to_string(&Issued { issued: None, ..it }).unwrap() + "\n");
        let file = tempfile::NamedTempFile::new().unwrap();
        sectionstore_fixtures::mutate(&[lines.concat()], 2000, |text| {
            std::fs::write(&file, text).unwrap();
            load(file.path())
                .is_ok_and(|(_, entries)| entries.iter().all(|it| it.kept_by().is_ok()))
        });
    }
}

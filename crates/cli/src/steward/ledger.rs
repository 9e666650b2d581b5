//! The steward's ledger: every invite and grant that was issued or revoked, as lines of JSON.
//!
//! It has no secrets, so it is of no use to a thief. It is what tells the steward's own invites from a
//! thief's when the key is replaced, and so each is written here before it is printed.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_protocol::notice::{Credential, Item};
use sectionstore_protocol::{Address, Grant, Invite, Network, Zone};
use serde::{Deserialize, Serialize};

use crate::{secret, words};

pub const FILE: &str = "ledger";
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
}

impl Issued {
    pub fn of_invite(network: &Network, invite: &Invite, label: Option<String>) -> Self {
        Self {
            kind: "invite".into(),
            id: invite.invitation().address(network).to_string(),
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

    /// What the root's list keeps it by, on the terms that it was issued with.
    pub fn terms(&self) -> Result<Item> {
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
    let (mut file, whole_lines) = open(dir)?;
    let mut lines = String::new();
    for entry in entries {
        lines += &(serde_json::to_string(entry)? + "\n");
    }
    // A line that a loss of power has cut short was never acted on.
    file.set_len(whole_lines.len() as u64)?;
    let written = file.write_all(lines.as_bytes()).and_then(|()| file.sync_all());
    written.with_context(|| format!("cannot write {}", dir.join(FILE).display()))
}

/// All entries as they stand, in the order in which they were issued.
pub fn read(dir: &Path) -> Result<Vec<Issued>> {
    let (mut entries, mut places) = (Vec::new(), HashMap::new());
    for (number, line) in (1..).zip(String::from_utf8_lossy(&open(dir)?.1).lines()) {
        let entry =
            serde_json::from_str(line).ok().filter(|e: &Issued| e.id.parse::<Address>().is_ok());
        let entry = entry.with_context(|| {
            format!(
                "line {number} of {} is damaged: mend it, or restore it from a backup",
                dir.join(FILE).display()
            )
        })?;
        match *places.entry(entry.id.clone()).or_insert(entries.len()) {
            place if place < entries.len() => entries[place] = entry,
            _ => entries.push(entry),
        }
    }
    Ok(entries)
}

/// The locked file, and its whole lines.
fn open(dir: &Path) -> Result<(File, Vec<u8>)> {
    let (path, mut bytes) = (dir.join(FILE), Vec::new());
    let mut open = || {
        let mut file = File::options().read(true).append(true).open(&path)?;
        file.lock()?;
        file.read_to_end(&mut bytes).map(|_| file)
    };
    let file = open()
        .with_context(|| format!("cannot read {}: restore it from a backup", path.display()))?;
    bytes.truncate(bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1));
    Ok((file, bytes))
}

/// What `given` names: a label, the start of an id, or an invite or a grant, itself or in a file.
/// A whole id or word need not be in the ledger, as a thief's are not.
pub fn find(ledger: &[Issued], network: &Network, given: &str) -> Result<Vec<Issued>> {
    let those = |wanted: &dyn Fn(&Issued) -> bool| {
        Vec::from_iter(ledger.iter().filter(|e| wanted(e)).cloned())
    };
    let labelled = those(&|entry| entry.label.as_deref() == Some(given));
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
        ensure!(grant.verify(network), "that grant {foreign}");
        Issued::of_grant(&grant, None)
    } else if let Ok(invite) = words::parse::<Invite>("invite", given) {
        ensure!(invite.invitation().verify(network), "that invite {foreign}");
        Issued::of_invite(network, &invite, None)
    } else {
        // It may be a secret that was cut short.
        bail!(
            "{given:.20} is no whole invite or grant, and no label or address in the ledger: see `steward ledger`"
        );
    };
    Ok(vec![those(&|known| known.id == entry.id).pop().unwrap_or(Issued { issued: None, ..entry })])
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::{Cast, key};

    use super::*;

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
}

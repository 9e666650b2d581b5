//! The steward's own record of each withdrawal.
//!
//! The notice has only a set of addresses, so that it tells nobody which records were meant. Which paths
//! they stand for, and which of them two withdrawals share, is kept here.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use sectionstore_client::cover::{TakedownLine, Target};
use sectionstore_client::{Link, NetworkCover, Root};
use sectionstore_protocol::{Address, Notices, PublicKey};
use serde::{Deserialize, Serialize};

use crate::secret;

const FILE: &str = "withdrawals.json";
/// What stands for chunks in the notice of which the steward's folder has no record.
pub const UNRECORDED: &str = "chunks that were withdrawn with another copy of this folder";
/// How a withdrawal of lost chunks begins to describe itself. No name has a space.
pub const LOST: &str = "chunks by address";

#[derive(Default, Serialize, Deserialize)]
pub struct Withdrawals {
    /// Numbers are never used twice.
    last_number: u64,
    pub all: Vec<Withdrawal>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Withdrawal {
    pub number: u64,
    /// What the steward has asked for.
    pub what: String,
    /// The link, the path in it and what that leads to. None if it is only a set of chunks.
    pub place: Option<(Link, String, Link)>,
    /// Collections without a name, which spare chunks as the named ones do.
    pub spare: Vec<Link>,
    pub withdrawn: BTreeSet<Address>,
    pub purged: BTreeSet<Address>,
    /// The grant, if this is all that one has written.
    #[serde(default)]
    pub written_by: Option<PublicKey>,
    /// The newest version of that grant's register, if the grant is revoked. With that withdrawn, nothing that
    /// the register lists is due. It is in no [line](Self::line), as no other takedown can cover a version.
    #[serde(default)]
    pub register: Option<Address>,
    /// The grants that have saved it, as a purge has found them. A later one could no longer tell.
    #[serde(default)]
    pub savers: BTreeSet<PublicKey>,
    /// When it was last asked for, by the steward's clock.
    #[serde(default)]
    pub signed_at: Option<SystemTime>,
}

impl Withdrawal {
    /// How `--json` shows it.
    pub fn describe(&self, spared: impl Serialize) -> serde_json::Value {
        let hex = |all: &BTreeSet<Address>| Vec::from_iter(all.iter().map(Address::to_string));
        serde_json::json!({
            "number": self.number, "what": self.what, "spared": spared,
            "withdrawn": hex(&self.withdrawn), "purged": hex(&self.purged),
        })
    }

    /// Whether it is a file of one chunk, by its own link. Any small file with that chunk is the same record.
    pub fn is_one_chunk(&self) -> bool {
        let is_file = matches!(&self.place, Some((Link::File(_), ..)));
        is_file && self.withdrawn.len() <= 1 && self.place.iter().all(|it| it.0.top().len() == 1)
    }

    /// Its paths, and the chunks that it has withdrawn. No others are looked for if it `is_closed`.
    pub fn line(&self, is_closed: bool) -> TakedownLine {
        let known = Vec::from_iter(self.withdrawn.iter().copied());
        let Some((root, path, link)) = self.place.clone() else {
            return TakedownLine::of_chunks(known);
        };
        let named = self.named();
        TakedownLine {
            named,
            target: Target::Found(link),
            known,
            is_closed,
            ..TakedownLine::new(root, path)
        }
    }

    /// The version by which its [place](Self::place) was given, if not by a link.
    pub fn named(&self) -> Option<Root> {
        self.what.split('/').next()?.parse().ok().filter(|start| matches!(start, Root::Name(..)))
    }
}

impl Withdrawals {
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let cannot = || format!("cannot read {}: put it back from a backup", path.display());
        match sectionstore_client::text::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            read => serde_json::from_str(&read.with_context(cannot)?).with_context(cannot),
        }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        secret::replace(&dir.join(FILE), &serde_json::to_string(self)?)
    }

    /// A purge is noted here before it is signed, and may have ended in between. What the root's list in
    /// `notices` lacks is then only withdrawn, or the next purge would delete it without a look.
    pub fn without_unsigned_purges(mut self, notices: &Notices) -> Self {
        let is_unsigned =
            |c: &Address| notices.contains(&notices.root().purged, &c.0) == Some(false);
        for Withdrawal { withdrawn, purged, .. } in &mut self.all {
            withdrawn.extend(purged.extract_if(.., is_unsigned));
        }
        self
    }

    /// Gives its index. One that is there already is the same withdrawal, asked for again.
    pub fn add(&mut self, new: Withdrawal) -> usize {
        let is_same = |old: &Withdrawal| old.place == new.place && old.what == new.what;
        let Some(index) = self.all.iter().position(is_same) else {
            self.last_number += 1;
            self.all.push(Withdrawal { number: self.last_number, ..new });
            return self.all.len() - 1;
        };
        self.all[index].withdrawn.extend(new.withdrawn);
        self.all[index].spare.extend(new.spare);
        self.all[index].written_by = new.written_by;
        self.all[index].register = new.register;
        index
    }

    pub fn index(&self, number: u64) -> Result<usize> {
        self.all.iter().position(|withdrawal| withdrawal.number == number).with_context(|| {
            format!("there is no withdrawal {number}: `steward withdraw --list` shows them")
        })
    }

    /// Only the `new` ones can grow, as the steward is shown no others.
    pub fn lines(&self, new: &[usize]) -> Vec<TakedownLine> {
        self.all.iter().enumerate().map(|(at, it)| it.line(!new.contains(&at))).collect()
    }

    pub fn spare(&self) -> Vec<Link> {
        self.all.iter().flat_map(|withdrawal| withdrawal.spare.clone()).collect()
    }

    pub fn withdrawn(&self) -> BTreeSet<Address> {
        self.all.iter().flat_map(|it| it.withdrawn.iter().chain(&it.register)).copied().collect()
    }

    pub fn purged(&self) -> BTreeSet<Address> {
        self.all.iter().flat_map(|withdrawal| &withdrawal.purged).copied().collect()
    }

    /// Takes what the [lines](Self::lines) cover now. A chunk that is spared now stays withdrawn unless it is
    /// `lifted`, or any publisher could end a withdrawal by listing the file under another name.
    pub fn take(&mut self, found: &NetworkCover, lifted: &BTreeSet<Address>) {
        for (withdrawal, outcome) in self.all.iter_mut().zip(&found.cover.lines) {
            let stays = |chunk: &Address| !lifted.contains(chunk) && !found.needed.contains(chunk);
            withdrawal.withdrawn.retain(stays);
            withdrawal.withdrawn.extend(&outcome.covered);
        }
    }
}

//! Those who wait for the staff's approval. Each is a file, which moves from one folder to another, so the
//! staff's commands work beside a running desk.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::Hash;
use sectionstore_protocol::io::Source;
use serde::{Deserialize, Serialize};

use super::counter::{Refusal, load, store};
use super::stock;
use crate::secret;

/// More than staff would read, and 20 MB of disk.
const MOST_WAITING: usize = 5000;
pub const MOST_CHARS: usize = 200;

#[derive(Serialize, Deserialize)]
pub struct Applicant {
    pub id: String,
    applied: String,
    from: String,
    /// Its own words.
    who: String,
}

pub struct Applicants {
    waiting: PathBuf,
    approved: PathBuf,
}

impl Applicants {
    /// Those of the desk in `dir`.
    pub fn new(dir: &Path) -> Self {
        Self { waiting: dir.join("waiting"), approved: dir.join("approved") }
    }

    /// Gives the secret with which the applicant comes back.
    pub fn add(&self, who: &str, from: Source) -> Result<Hash> {
        // Staff's own scripts take these words from JSON to a terminal.
        let who = who.replace(char::is_control, " ");
        ensure!((1..=MOST_CHARS).contains(&who.trim().chars().count()), Refusal::Nameless);
        [&self.waiting, &self.approved].into_iter().try_for_each(|it| secret::create_dir(it))?;
        ensure!(fs::read_dir(&self.waiting)?.count() < MOST_WAITING, Refusal::Crowded);
        let (secret, applied) =
            (Hash(secret::entropy()?), format!("{:.0}", jiff::Timestamp::now()));
        let new =
            Applicant { id: id(secret), applied, from: from.to_string(), who: who.trim().into() };
        store(&self.waiting.join(&new.id), &new).map(|()| secret)
    }

    /// The earliest first.
    pub fn waiting(&self) -> Result<Vec<Applicant>> {
        let paths = if self.waiting.exists() { stock::list(&self.waiting)? } else { Vec::new() };
        let all = paths.iter().filter_map(|path| load(path).transpose());
        let mut all = all.collect::<Result<Vec<Applicant>>>()?;
        all.sort_by(|one, other| one.applied.cmp(&other.applied));
        Ok(all)
    }

    /// Approves or forgets those with these `ids`, or else all, and gives their number.
    pub fn decide(&self, ids: Option<&[String]>, approves: bool) -> Result<usize> {
        let waiting = BTreeSet::from_iter(self.waiting()?.into_iter().map(|it| it.id));
        let chosen = ids.map_or(waiting.clone(), |ids| ids.iter().cloned().collect());
        for id in &chosen {
            ensure!(
                waiting.contains(id),
                "nothing is done, as no applicant {id} waits: see `desk status`"
            );
        }
        for id in &chosen {
            let (from, to) = (self.waiting.join(id), self.approved.join(id));
            let done =
                if approves { sectionstore_os::rename(&from, &to) } else { fs::remove_file(&from) };
            done.with_context(|| format!("cannot move {}", from.display()))?;
        }
        Ok(chosen.len())
    }

    /// What `give` makes for the applicant with this `secret`, once. None while it waits.
    pub fn if_approved<T>(
        &self,
        secret: Hash,
        give: impl FnOnce() -> Result<T>,
    ) -> Result<Option<T>> {
        if self.waiting.join(id(secret)).exists() {
            return Ok(None);
        }
        let path = self.approved.join(id(secret));
        ensure!(path.exists(), Refusal::NoApplication);
        let given = give()?;
        fs::remove_file(&path).and_then(|()| sectionstore_os::sync_parent(&path))?;
        Ok(Some(given))
    }
}

/// What the staff know an applicant by. It does not fetch the invite.
pub fn id(secret: Hash) -> String {
    format!("{:.24}", Hash::of("applicant", &secret).to_string())
}

/// A stranger's words are escaped, as they go to a terminal.
impl std::fmt::Display for Applicant {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}  {}  {}  {:?}", self.id, self.applied, self.from, self.who)
    }
}

//! The desk's rules: who gets an invite, and who gets the other half of its key.
//!
//! All that it decides is on the disk before it answers. A crash may waste an invite, and never gives one twice.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use sectionstore_protocol::io::Source;
use sectionstore_protocol::{Address, Hash, Network};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::applicants::Applicants;
use super::claim::{Claim, Half, Locked};
use super::news::{News, Standing};
use super::repeats::Repeats;
use super::stock::{self, Seat};
use super::{DAY, Time};
use crate::console::{note, quoted};
use crate::secret;

/// Has a file for each invite that was handed out, named after its address.
const ISSUED: &str = "issued";
const VISITS: &str = "visits";
/// The time that a volunteer has to start its node, unless the stock expires first.
const CLAIM_WITHIN: Time = 7 * DAY;
/// The desk cannot revoke the old invite, so each reissue may be one more seat for the same person.
const BETWEEN_REISSUES: Time = 30 * DAY;

#[derive(Clone, Copy)]
pub struct Rules {
    /// The most invites or applications in a day for one source.
    pub per_address: u32,
    pub needs_approval: bool,
}

/// Why a visitor gets nothing, in words for that visitor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("There are no invites left for now. Please come back in a few days.")]
    Closed,
    #[error("Your address has had its share for today. Please come back tomorrow.")]
    TooMany,
    #[error("Too many applicants wait already. Please come back in a few days.")]
    Crowded,
    #[error("Please say who you are and how to reach you, in 200 characters at most.")]
    Nameless,
    #[error("This application was turned down, or its invite has been fetched.")]
    NoApplication,
    #[error("That is no whole invite from this desk. Copy all of it, or ask for a new one.")]
    Unknown,
    #[error(
        "The desk does not know this invite. If your sectionstore is older than 0.6.0, upgrade it. If not, ask for a new invite."
    )]
    Unclaimable,
    #[error(
        "This invite has been used already. If its disk is unplugged, plug it in. If that is lost, the desk's page gives you a new invite."
    )]
    Used,
    #[error("This invite was not used in time. Ask for a new one.")]
    Expired,
    #[error("That invite has not been used yet, and still works.")]
    Unused,
    #[error(
        "That invite's node is still a member. If it has just stopped, try again in a few minutes."
    )]
    Running,
    #[error(
        "That invite has been replaced already, or is a replacement from the last 30 days. Ask for a new one."
    )]
    Reissued,
    #[error("The archive has revoked that invite. Ask its staff.")]
    Revoked,
    #[error(
        "The network does not say just now whether that invite is in use. Try again in a few minutes."
    )]
    Unchecked,
    #[error("Please open the desk's own page, and use the button there.")]
    Misdirected,
}

/// One request.
pub struct Visit<'a> {
    pub source: Source,
    pub now: Time,
    /// The desk's, as the visitor has reached it.
    pub url: &'a str,
    pub news: &'a News,
    /// Of the invite that it wants replaced.
    pub standing: Standing,
}

/// What an applicant gets.
#[derive(Clone)]
pub enum Outcome {
    /// With the time by which it must be used.
    Invite(Box<Claim>, Time),
    /// The secret with which to ask again.
    Waits(Hash),
}

/// An invite that has been handed out.
#[derive(Serialize, Deserialize)]
struct Issued {
    proof: Hash,
    /// Until its node has stored the key.
    half: Option<Half>,
    expires: Time,
    /// The key of the first node that has asked for the half.
    machine: Option<Hash>,
    /// From when it can be replaced, unless it has been.
    reissue_from: Option<Time>,
}

/// What each source has had on one day. No other record of visitors' addresses outlasts an application.
#[derive(Default, Serialize, Deserialize)]
struct Visits {
    day: Time,
    counts: BTreeMap<String, u32>,
}

pub struct Counter {
    dir: PathBuf,
    network: Network,
    rules: Rules,
    visits: Visits,
    lock: File,
    pub repeats: Repeats,
}

/// Closing the file is not enough, as a child that another thread is starting shares it for a moment.
impl Drop for Counter {
    fn drop(&mut self) {
        self.lock.unlock().ok();
    }
}

impl Counter {
    pub fn open(dir: &Path, network: Network, rules: Rules) -> Result<Self> {
        secret::create_dir(&dir.join(ISSUED))?;
        let lock = File::create(dir.join("lock")).context("cannot lock the desk's folder")?;
        lock.try_lock().map_err(|_| anyhow!("another desk is using {}: stop it", dir.display()))?;
        set_aside_if_copied(dir)?;
        stock::mark(dir)?;
        let visits = load(&dir.join(VISITS))?.unwrap_or_default();
        Ok(Self { dir: dir.into(), network, rules, visits, lock, repeats: Repeats::default() })
    }

    /// A new volunteer, who says `who` it is.
    pub fn enrol(&mut self, visit: &Visit, who: &str) -> Result<Outcome> {
        self.within_share(visit, |desk| match desk.rules.needs_approval {
            true => Applicants::new(&desk.dir).add(who, visit.source).map(Outcome::Waits),
            false => desk.issue(visit, visit.now),
        })
    }

    /// An applicant who has come back with its `secret`.
    pub fn fetch(&mut self, visit: &Visit, secret: Hash) -> Result<Outcome> {
        let issue = || self.issue(visit, visit.now);
        Ok(Applicants::new(&self.dir).if_approved(secret, issue)?.unwrap_or(Outcome::Waits(secret)))
    }

    /// A volunteer whose disk has died, or whose address another node has taken, with its `old` invite. It needs no
    /// second approval.
    pub fn reissue(&mut self, visit: &Visit, old: &Claim) -> Result<Outcome> {
        let address = old.invite.invitation().address(&self.network);
        let issued = self.issued(address, old.proof())?.ok_or(Refusal::Unknown)?;
        // With other terms, a void invite could pass for a live one.
        ensure!(old.invite.invitation().verify(&self.network), Refusal::Unknown);
        ensure!(!matches!(visit.standing, Standing::Revoked), Refusal::Revoked);
        if issued.machine.is_none() && visit.now < issued.expires {
            // Only the network knows whether it still works.
            ensure!(!matches!(visit.standing, Standing::Unknown), Refusal::Unchecked);
            bail!(Refusal::Unused);
        }
        ensure!(issued.reissue_from.is_some_and(|from| from <= visit.now), Refusal::Reissued);
        let own = old.invite.invitation().node.map(|key| Hash(key.0)).or(issued.machine);
        match visit.standing {
            Standing::Member(key) if own == Some(Hash(key.0)) => bail!(Refusal::Running),
            Standing::Unknown => bail!(Refusal::Unchecked),
            Standing::Member(_) | Standing::Absent | Standing::Revoked => {}
        }
        self.within_share(visit, |desk| {
            let new = desk.issue(visit, visit.now + BETWEEN_REISSUES)?;
            store(&desk.path(address), &Issued { reissue_from: None, half: None, ..issued })?;
            Ok(new)
        })
    }

    /// The desk's half of a key, for the first `machine` that asks. It is erased once that `is_done`.
    pub fn claim(
        &mut self,
        (address, proof): (Address, Hash),
        machine: Hash,
        is_done: bool,
        now: Time,
    ) -> Result<Half> {
        set_aside_if_copied(&self.dir)?;
        let mut issued = self.issued(address, proof)?.ok_or(Refusal::Unclaimable)?;
        ensure!(issued.machine.is_some() || now < issued.expires, Refusal::Expired);
        ensure!(*issued.machine.get_or_insert(machine) == machine, Refusal::Used);
        let half = issued.half.ok_or(Refusal::Used)?;
        stock::mark(&self.dir)?;
        issued.half.take_if(|_| is_done);
        store(&self.path(address), &issued).map(|()| half)
    }

    fn issue(&self, Visit { now, url, news, .. }: &Visit, reissue_from: Time) -> Result<Outcome> {
        set_aside_if_copied(&self.dir)?;
        let address = |invite: &Locked| invite.invitation().address(&self.network);
        // A file of stock may have been copied here twice, or restored. Two nodes must not share an address.
        let is_good = |Seat { invite, .. }: &Seat| {
            ensure!(
                invite.ticket.genesis == *self.network.genesis(),
                "the invites are another network's: remove them"
            );
            let is_taken =
                self.path(address(invite)).exists() || news.members.contains(&address(invite));
            Ok(!is_taken
                && !news.notices.has_revoked(invite.invitation().credential(&self.network)))
        };
        let Seat { mut invite, halves: [theirs, ours], expires } =
            stock::take(&self.dir, *now, is_good)?.ok_or(Refusal::Closed)?;
        stock::mark(&self.dir)?;
        invite.ticket = news.ticket.clone();
        let claim = Claim { invite, desk: (*url).into(), half: theirs };
        let issued = Issued {
            proof: claim.proof(),
            half: Some(ours),
            expires: expires.min(now + CLAIM_WITHIN),
            machine: None,
            reissue_from: Some(reissue_from),
        };
        store(&self.path(address(&claim.invite)), &issued)?;
        Ok(Outcome::Invite(claim.into(), issued.expires))
    }

    fn within_share(
        &mut self,
        visit: &Visit,
        give: impl FnOnce(&Self) -> Result<Outcome>,
    ) -> Result<Outcome> {
        let (day, source) = (visit.now / DAY, visit.source.to_string());
        if self.visits.day != day {
            self.visits = Visits { day, ..Visits::default() };
        }
        let had = self.visits.counts.get(&source).copied().unwrap_or(0);
        ensure!(had < self.rules.per_address, Refusal::TooMany);
        let given = give(self)?;
        self.visits.counts.insert(source, had + 1);
        store(&self.dir.join(VISITS), &self.visits).map(|()| given)
    }

    fn issued(&self, address: Address, proof: Hash) -> Result<Option<Issued>> {
        let is_proved =
            |it: &Issued| subtle::ConstantTimeEq::ct_eq(&it.proof.0[..], &proof.0).into();
        Ok(load(&self.path(address))?.filter(is_proved))
    }

    fn path(&self, address: Address) -> PathBuf {
        self.dir.join(ISSUED).join(address.to_string())
    }
}

/// Puts all keys out of reach if `dir` is a copy. The original may have given them out since, and two nodes with one
/// invite keep each other out. An invite whose key is set aside counts as used, and so can be replaced.
fn set_aside_if_copied(dir: &Path) -> Result<()> {
    if !stock::is_copy(dir)? {
        return Ok(());
    }
    let [seats, halves] = ["doubtful-stock", "doubtful-issued"].map(|it| dir.join(it));
    stock::set_aside(dir, &seats)?;
    secret::create_dir(&halves)?;
    for file in stock::list(&dir.join(ISSUED))? {
        if let Ok(Some(issued @ Issued { half: Some(_), .. })) = load(&file) {
            store(&halves.join(file.file_name().unwrap_or_default()), &issued)?;
            store(&file, &Issued { half: None, machine: Some(Hash([0; 32])), ..issued })?;
        }
    }
    note(format_args!(
        "warning: this folder is a copy, so its keys may have been handed out, and are now in {} and {}. \
         Restock the desk. Only if the original has not run since it was copied, move those files back",
        quoted(&seats),
        quoted(&halves)
    ));
    stock::mark(dir)
}

/// The JSON in the file at `path`, if there is such a file.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match std::fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => bail!("cannot read {}: {error}", path.display()),
        Ok(value) => Ok(Some(value)),
    }
}

pub fn store(path: &Path, value: &impl Serialize) -> Result<()> {
    secret::replace(path, &serde_json::to_string(value)?)
}

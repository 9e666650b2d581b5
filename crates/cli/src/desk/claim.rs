//! How a desk's invite is bound to the first machine that uses it.
//!
//! The invite's key is the hash of two halves. The volunteer's word has one, which the desk then forgets. The
//! desk gives the other to the first node that asks, and forgets that too. So a used word is worth nothing. The
//! node makes its own key, so nobody else can vote as that node.
//!
//! The node keeps the whole invite in its folder, where the word then stands for it. A node that has lost
//! both that and its journal asks the desk for a replacement, and keeps the new word in the same way.
//!
//! In a stock of 0.4.0 or 0.5.0, the halves make the node's key, and the invite is whole and names that node.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use sectionstore_node::{Store, StoreError};
use sectionstore_protocol::admission::Invitation;
use sectionstore_protocol::codec::{self, WordError};
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::{Address, Hash, Invite, Network, SecretKey, Ticket};
use serde::{Deserialize, Serialize};

use super::repeats;
use crate::console::{note, quoted};
use crate::{secret, words};

const WORD: &str = "invite";
/// For a replacement the desk asks the network, for up to half of this.
const TIMEOUT: Duration = Duration::from_secs(60);
/// An invite with the largest notices fits.
const MOST_BYTES: usize = 64 << 10;

/// Half of an invite's key.
pub type Half = Hash;

/// An invite as a volunteer has it.
#[derive(Clone)]
pub enum InviteWord {
    Whole(Invite),
    OfDesk(Claim),
}

/// An invite that is of no use without two halves. It is encoded as an [`Invite`] is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Locked {
    pub ticket: Ticket,
    /// If this names a node, its `key` is the secret one.
    terms: Invitation,
}

/// What a desk gives a volunteer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub invite: Locked,
    /// The desk's URL.
    pub desk: String,
    pub half: Half,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Answer {
    Half(String),
    Invite(String),
    Error(String),
}

pub fn invite_key(halves: &[Half; 2]) -> SecretKey {
    Hash::of("invite key", halves).0.into()
}

impl Locked {
    /// Leaves out the key of `invite`, which names no node.
    pub fn new(invite: Invite) -> Self {
        Self { terms: invite.invitation(), ticket: invite.ticket }
    }

    pub fn invitation(&self) -> Invitation {
        self.of_named_node().map_or(self.terms, |whole| whole.invitation())
    }

    /// The whole invite, and the node's key if the invite names one. None if the `halves` are wrong.
    pub fn unlock(&self, halves: &[Half; 2]) -> Option<(Invite, Option<SecretKey>)> {
        if let Some(invite) = self.of_named_node() {
            let node = SecretKey::from(Hash::of("node key", halves).0);
            return (invite.node == Some(node.public())).then_some((invite, Some(node)));
        }
        let key = invite_key(halves);
        (key.public() == self.terms.key).then(|| (self.with(key), None))
    }

    fn of_named_node(&self) -> Option<Invite> {
        self.terms.node.map(|_| self.with(self.terms.key.0.into()))
    }

    fn with(&self, key: SecretKey) -> Invite {
        let Invitation { zone, node, issuer, signature, .. } = self.terms;
        Invite { ticket: self.ticket.clone(), key, zone, node, issuer, signature }
    }
}

impl Claim {
    /// Shows the desk that one has the word, and shows nothing of the key.
    pub fn proof(&self) -> Hash {
        Hash::of("claim", &self.half)
    }

    async fn ask(&self, form: String) -> Result<Answer> {
        self.post(form).await.with_context(|| {
            format!(
                "cannot reach the desk at {:?}, which this invite needs once: try again later",
                self.desk
            )
        })
    }

    async fn post(&self, form: String) -> Result<Answer> {
        // It fails only if there is one already.
        Arc::unwrap_or_clone(iroh::tls::default_provider()).install_default().ok();
        let http =
            reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        // A machine without any certificates can still reach a desk that needs none.
        let http = if self.desk.starts_with("https:") { http } else { http.tls_certs_only([]) };
        let request =
            http.timeout(TIMEOUT).build()?.post(&self.desk).header(ACCEPT, "application/json");
        let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(form);
        let (mut response, mut body) = (request.send().await?, Vec::new());
        while body.len() < MOST_BYTES
            && let Some(part) = response.chunk().await?
        {
            body.extend_from_slice(&part);
        }
        serde_json::from_slice(&body)
            .ok()
            .with_context(|| format!("it answers {}", response.status()))
    }

    /// Fetches the other half, or else a replacement, and gives the word that now stands in `dir` for this one.
    async fn exchange(&self, dir: &Path) -> Result<InviteWord> {
        if Store::is_set_up(dir) {
            let whole = self.invite.of_named_node();
            return Ok(InviteWord::Whole(whole.ok_or(StoreError::OtherInvite(dir.into()))?));
        }
        // The node will have this key. With it, the folder can ask again after a lost answer.
        let machine = Store::reserve_key(dir)?;
        let form = format!("claim={}&proof={}&machine={machine}", self.address()?, self.proof());
        let mut answer = self.ask(form.clone()).await?;
        if matches!(answer, Answer::Error(_)) && Store::has_lost_journal(dir) {
            answer = self.ask(format!("old={self}&{}={machine}", repeats::FIELD)).await?;
        }
        let half = match answer {
            Answer::Half(half) => half.parse()?,
            Answer::Invite(new) => return self.replace(&new, dir).map(InviteWord::OfDesk),
            Answer::Error(why) => bail!("the desk says: {}", why.replace(char::is_control, " ")),
        };
        let (invite, node_key) = (self.invite.unlock(&[self.half, half]))
            .context("the desk has given a wrong key: get a new invite there")?;
        match node_key {
            // A node's key must not outlive its votes, so only the journal has it.
            Some(key) => drop(Store::create(dir, &Identity { key, invite: invite.clone() })?),
            None => secret::replace(&self.successor_in(dir)?, &invite.to_string())?,
        }
        // If this is lost, the desk keeps a half that it gives to no other machine.
        self.post(form + "&done=1").await.ok();
        Ok(InviteWord::Whole(invite))
    }

    /// Keeps the `new` word in `dir`, in the place of this one.
    fn replace(&self, new: &str, dir: &Path) -> Result<Self> {
        let network = Network::new(self.invite.ticket.genesis.clone())?;
        let is_good = |new: &Self| {
            new.invite.ticket.genesis == *network.genesis()
                && new.invite.invitation().verify(&network)
                && new.invite.invitation().key != self.invite.invitation().key
                && new.successor_in(dir).is_ok_and(|file| !file.exists())
        };
        let new = new.parse().ok().filter(is_good).context("the desk has given a wrong invite")?;
        let file = self.successor_in(dir)?;
        secret::replace(&file, &new.to_string())?;
        note(format_args!(
            "The desk has replaced your invite. Keep a copy of {}, in case this disk dies.",
            quoted(&file)
        ));
        Ok(new)
    }

    /// The file with the word that stands for this one.
    fn successor_in(&self, dir: &Path) -> Result<PathBuf> {
        Ok(dir.join(format!("{}{:.16}", Store::INVITE_AFTER, self.address()?.to_string())))
    }

    fn address(&self) -> Result<Address> {
        Ok(self.invite.invitation().address(&Network::new(self.invite.ticket.genesis.clone())?))
    }
}

impl InviteWord {
    pub fn invitation(&self) -> Invitation {
        match self {
            Self::Whole(invite) => invite.invitation(),
            Self::OfDesk(claim) => claim.invite.invitation(),
        }
    }

    /// The invite to open `dir` with. A desk's word needs that desk the first time.
    pub async fn redeem(mut self, dir: &Path) -> Result<Invite> {
        let mut followed = BTreeSet::new();
        loop {
            let claim = match self {
                Self::Whole(invite) => return Ok(invite),
                Self::OfDesk(claim) => claim,
            };
            let file = claim.successor_in(dir)?;
            self = if file.exists() {
                let word =
                    words::read(&file).with_context(|| format!("cannot read {}", quoted(&file)))?;
                (word.parse().ok().filter(|_| followed.insert(word)))
                    .with_context(|| format!("{} is damaged: delete it", quoted(&file)))?
            } else {
                claim.exchange(dir).await?
            };
        }
    }
}

impl FromStr for InviteWord {
    type Err = WordError;

    fn from_str(word: &str) -> Result<Self, WordError> {
        word.parse().map(Self::Whole).or_else(|_| word.parse().map(Self::OfDesk))
    }
}

impl FromStr for Claim {
    type Err = WordError;

    fn from_str(word: &str) -> Result<Self, WordError> {
        codec::from_word(WORD, word)
    }
}

impl std::fmt::Display for Claim {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&codec::to_word(WORD, self))
    }
}

//! How a desk's invite is bound to the first machine that uses it.
//!
//! Such an invite names its node's key, so sections admit no other. The key is the hash of two halves. The
//! volunteer's word has one, which the desk then forgets. The desk gives the other to the first node that
//! asks, and forgets that too. So a used word is worth nothing, and the key is only in the node's folder.
//!
//! A node that has lost its journal has lost that key, and must not have it back, or it could vote twice. So it
//! asks the desk for a replacement, and keeps that in its folder, where the old word then stands for it.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use sectionstore_node::Store;
use sectionstore_protocol::codec::{self, WordError};
use sectionstore_protocol::{Address, Hash, Invite, Network, SecretKey};
use serde::{Deserialize, Serialize};

use super::repeats;
use crate::console::{note, quoted};
use crate::{secret, words};

const WORD: &str = "invite";
/// For a replacement the desk asks the network, for up to half of this.
const TIMEOUT: Duration = Duration::from_secs(60);
/// An invite with the largest notices fits.
const MOST_BYTES: usize = 64 << 10;

/// Half of a node's key.
pub type Half = Hash;

/// An invite as a volunteer has it, from the steward or from a desk.
#[derive(Clone)]
pub struct InviteWord {
    pub invite: Invite,
    pub claim: Option<Claim>,
}

/// What a desk adds to an invite.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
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

pub fn node_key(halves: &[Half; 2]) -> SecretKey {
    Hash::of("node key", halves).0.into()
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
}

impl InviteWord {
    /// The invite to open `dir` with. If it is a desk's and there is no node yet, this sets the node up.
    pub async fn redeem(mut self, dir: &Path) -> Result<Invite> {
        while let Some(file) = Some(self.replacement_in(dir)?).filter(|file| file.exists()) {
            let new = words::read(&file).ok().and_then(|word| word.parse::<Self>().ok());
            self = (new.filter(|new| new.invite.key != self.invite.key))
                .with_context(|| format!("{} is damaged: delete it", quoted(&file)))?;
        }
        let Some(claim) = self.claim.as_ref().filter(|_| !Store::is_set_up(dir)) else {
            return Ok(self.invite);
        };
        // The folder keeps this until it has a journal. So it can ask again after a lost answer, but
        // never gets back a key whose votes it has lost.
        let machine = Store::reserve_key(dir)?;
        let form = format!("claim={}&proof={}&machine={machine}", self.address()?, claim.proof());
        let mut answer = claim.ask(form.clone()).await?;
        if matches!(answer, Answer::Error(_)) && Store::has_lost_journal(dir) {
            answer = claim.ask(format!("old={self}&{}={machine}", repeats::FIELD)).await?;
        }
        let key = match answer {
            Answer::Half(half) => node_key(&[claim.half, half.parse()?]),
            Answer::Invite(new) => return Box::pin(self.replace(&new, dir)?.redeem(dir)).await,
            Answer::Error(why) => bail!("the desk says: {}", why.replace(char::is_control, " ")),
        };
        ensure!(
            self.invite.node == Some(key.public()),
            "the desk has given a wrong key: get a new invite there"
        );
        let invite = self.invite.clone();
        Store::create(dir, &sectionstore_protocol::disk::Identity { key, invite })?;
        // If this is lost, the desk keeps a half that it gives to no other machine.
        claim.post(form + "&done=1").await.ok();
        Ok(self.invite)
    }

    /// Keeps the `new` word in `dir`, in the place of this one.
    fn replace(&self, new: &str, dir: &Path) -> Result<Self> {
        let network = Network::new(self.invite.ticket.genesis.clone())?;
        let is_good = |new: &Self| {
            new.invite.ticket.genesis == *network.genesis()
                && new.invite.invitation().verify(&network)
                && new.invite.key != self.invite.key
                && new.replacement_in(dir).is_ok_and(|file| !file.exists())
        };
        let new = new.parse().ok().filter(is_good).context("the desk has given a wrong invite")?;
        let file = self.replacement_in(dir)?;
        secret::replace(&file, &new.to_string())?;
        note(format_args!(
            "The desk has replaced your invite. Keep a copy of {}, in case this disk dies.",
            quoted(&file)
        ));
        Ok(new)
    }

    fn replacement_in(&self, dir: &Path) -> Result<PathBuf> {
        Ok(dir.join(format!("invite-after-{:.16}", self.address()?.to_string())))
    }

    fn address(&self) -> Result<Address> {
        Ok(self.invite.invitation().address(&Network::new(self.invite.ticket.genesis.clone())?))
    }
}

impl FromStr for InviteWord {
    type Err = WordError;

    fn from_str(word: &str) -> Result<Self, WordError> {
        let of_desk = |_| codec::from_word(WORD, word).map(|(invite, claim)| (invite, Some(claim)));
        let (invite, claim) = word.parse().map(|invite| (invite, None)).or_else(of_desk)?;
        Ok(Self { invite, claim })
    }
}

impl std::fmt::Display for InviteWord {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match &self.claim {
            Some(claim) => f.write_str(&codec::to_word(WORD, &(&self.invite, claim))),
            None => self.invite.fmt(f),
        }
    }
}

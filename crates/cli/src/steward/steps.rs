//! The three steps of an action of the root: gather, sign and deliver.
//!
//! A command says how the root's notice is to change, and [`Root`] does the rest. With the key at hand it
//! signs. With `--gather` it writes a [`Draft`], and ends the command before anything is stored. `steward sign`
//! needs only that file and the key. With `--deliver` the command runs again, with all of its checks, and
//! goes on only if it asks for the very notice that was signed.
//!
//! A signed file may never be delivered, and nodes would take it from anyone. So the folder notes how far its
//! drafts have come, and its next notice outranks them all.

use std::num::ParseIntError;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_protocol::notice::{Issuer, Piece, RootNotice, SecondKey};
use sectionstore_protocol::{
    Genesis, Hash, Network, Notices, PublicKey, SecretKey, Signature, codec,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::descent;
use super::folder::{RootKey, Steward};
use super::signer::Signer;
use crate::console::{Console, note, program, quoted};
use crate::{secret, words};

/// The kinds of word in the file, before and after it is signed.
pub const GATHERED: &str = "draft";
pub const SIGNED: &str = "signed";
/// In the steward's folder: the highest count of purges that a draft would have, once signed.
const PURGES_FILE: &str = "drafted-purges";
/// The same for the number of one that was gathered.
const NUMBER_FILE: &str = "drafted-number";

/// For every command that changes the root's notice.
#[derive(clap::Args)]
pub struct RootSteps {
    #[command(flatten)]
    key: RootKey,
    /// Only write what is to be signed into this file, for `steward sign`. Needs no root key
    #[arg(long, value_name = "FILE")]
    gather: Option<PathBuf>,
    /// Finish the command that has gathered this file, now that it is signed. Needs no root key
    #[arg(long, value_name = "FILE", conflicts_with = "gather")]
    deliver: Option<PathBuf>,
}

/// A notice that waits for the root's signature. It has no secrets.
#[derive(Serialize, Deserialize)]
pub struct Draft {
    pub genesis: Genesis,
    /// The root's notice that it follows.
    pub last: Notices,
    pub next: RootNotice,
    /// Those of the lists that are new.
    pub pieces: Vec<Piece>,
    /// The second key that goes with a new key for the service.
    pub second: Option<PublicKey>,
}

/// What the root key has made of a [`Draft`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Signatures {
    pub notices: Notices,
    /// For a new steward's key.
    pub issuer: Option<Issuer>,
    /// For a new second key.
    pub second: Option<Signature>,
}

/// Stands for the root key in one command.
pub struct Root {
    network: Network,
    dir: PathBuf,
    step: Step,
    /// Whether the steward has said that what the key has last signed, for another folder, was never delivered.
    pub overrules: bool,
    /// See [`Steward::may_lag`].
    pub may_lag: bool,
}

enum Step {
    All(Box<Signer>),
    Gather(PathBuf),
    Deliver(Box<(Draft, Signatures)>),
}

/// How a command ends that was only to gather. It unwinds like an error, so that nothing is stored.
#[derive(Debug)]
pub struct Gathered {
    file: PathBuf,
    fingerprint: String,
}

impl RootSteps {
    /// For `network`, whose steward's folder is `dir`.
    pub fn open(&self, dir: &Path, network: &Network) -> Result<Root> {
        let step = match (&self.gather, &self.deliver) {
            (Some(file), _) => {
                ensure_replaceable(file, [GATHERED, SIGNED])?;
                Step::Gather(file.clone())
            }
            (_, Some(file)) => Step::Deliver(read(SIGNED, file)?),
            _ => Step::All(Signer::open(&self.key, dir, network)?.into()),
        };
        Ok(Root {
            network: network.clone(),
            dir: dir.into(),
            step,
            overrules: false,
            may_lag: false,
        })
    }

    /// Gives the `steward` the root's next notice: the last one, with `change`. The caller stores it.
    pub fn amend(&self, steward: &mut Steward, change: impl FnOnce(&mut RootNotice)) -> Result<()> {
        let mut root = self.open(&steward.dir, &steward.network)?;
        (root.overrules, root.may_lag) = (steward.overrules, steward.may_lag);
        if steward.has_looked() {
            root.trust(&steward.notices);
        }
        root.sign(root.draft(&steward.notices, change)?, &mut steward.notices)?;
        steward.signed_by = Some(root);
        Ok(())
    }

    /// Whether the signing is a step of its own, which then is the one that asks for consent.
    pub fn are_apart(&self) -> bool {
        self.gather.is_some() || self.deliver.is_some()
    }
}

impl Root {
    /// See [`Signer::note`]. It follows [`Self::sign`], once the command can no longer refuse.
    pub fn note(&self, notices: &Notices, is_final: bool) {
        if let Step::All(signer) = &self.step {
            signer.note(notices, is_final);
        }
    }

    /// The key, if it is at hand.
    pub fn key(&self) -> Option<SecretKey> {
        let Step::All(signer) = &self.step else { return None };
        Some(signer.key.clone())
    }

    /// See [`Signer::trust`].
    pub fn trust(&mut self, theirs: &Notices) {
        if let Step::All(signer) = &mut self.step {
            signer.trust(theirs);
        }
    }

    /// The first half of [`RootSteps::amend`], for a caller that adds lists or keys, or may yet refuse.
    pub fn draft(&self, notices: &Notices, change: impl FnOnce(&mut RootNotice)) -> Result<Draft> {
        let (last, mut next) = (notices.root_alone(), notices.root().clone());
        change(&mut next);
        let purges = read_count(&self.dir.join(PURGES_FILE))?;
        let number: u64 = read_number(&self.dir.join(NUMBER_FILE))?;
        if let Some(gathered) = self.gathered() {
            next.purges = gathered.next.purges;
        } else if purges > next.purges || number > last.versions().root.number {
            next.purges = next.purges.max(purges).saturating_add(1);
        }
        let genesis = self.network.genesis().clone();
        Ok(Draft { genesis, last, next, pieces: Vec::new(), second: None })
    }

    /// The second half.
    pub fn sign(&self, mut draft: Draft, notices: &mut Notices) -> Result<Signatures> {
        if let Step::All(signer) = &self.step {
            signer.ensure_newest(&draft)?;
            signer.void_last_file(&mut draft, self.overrules)?;
            if self.may_lag && !self.overrules {
                signer.ensure_follows_last(&draft)?;
            }
        }
        let (path, purges) =
            (self.dir.join(PURGES_FILE), draft.next.purges_after(draft.last.root()));
        if purges > read_count(&path)? {
            secret::replace(&path, &purges.to_string())?;
        }
        let signatures = match &self.step {
            Step::All(signer) => signer.sign(&draft, false)?,
            Step::Gather(file) => {
                let number = draft.last.versions().root.number.saturating_add(1);
                secret::replace(&self.dir.join(NUMBER_FILE), &number.to_string())?;
                secret::replace(file, &codec::to_word(GATHERED, &draft))?;
                bail!(Gathered { file: file.clone(), fingerprint: draft.fingerprint() })
            }
            Step::Deliver(signed) => {
                let (gathered, signatures) = &**signed;
                let last = draft.last.versions().root;
                ensure!(gathered.genesis == draft.genesis, "that file is another network's");
                ensure!(
                    last != signatures.notices.versions().root,
                    "that file has been used already: if the network lacks its notice, run `steward announce`"
                );
                ensure!(
                    last == gathered.last.versions().root,
                    "the root has signed another notice since that file was gathered: gather again"
                );
                ensure!(
                    (&gathered.next, gathered.second) == (&draft.next, draft.second),
                    "that file has something else than this command would sign now: give the command \
                     that has gathered it, or gather again"
                );
                signatures.clone()
            }
        };
        notices.merge(&self.network, &signatures.notices);
        ensure!(
            *notices.root() == RootNotice { purges, ..draft.next },
            "the root key has not signed what that file says: gather again"
        );
        notices.add_pieces(&draft.pieces);
        Ok(signatures)
    }

    /// What was gathered, if it is being delivered. For a part that no second run would find the same.
    pub fn gathered(&self) -> Option<&Draft> {
        let Step::Deliver(signed) = &self.step else { return None };
        Some(&signed.0)
    }
}

impl Draft {
    pub fn sign(&self, network: &Network, key: &SecretKey) -> Result<Signatures> {
        let (mut notices, last) = (self.last.brief(), self.last.root());
        notices.amend_root_by(network, key, descent::stride(last, &self.next), |notice| {
            *notice = self.next.clone()
        })?;
        let steward = self.next.steward.filter(|named| last.steward != Some(*named));
        let service = self.next.service.filter(|named| last.service != Some(*named));
        let vouch = |(named, second)| SecondKey::vouch(network, key, named, second);
        Ok(Signatures {
            notices,
            issuer: steward.map(|named| Issuer::new(network, key, named)),
            second: service.zip(self.second).map(vouch),
        })
    }

    /// Both machines show it, so that a file which was swapped on the way stands out.
    pub fn fingerprint(&self) -> String {
        format!("{:.24}", Hash::of("draft", self).to_string())
    }
}

impl Gathered {
    pub fn report(&self, console: Console) -> Result<()> {
        console.report(&json!({ "done": "gathered", "fingerprint": self.fingerprint }), self)?;
        note(format_args!(
            "Next, where the root key is, with no need of a network or of this folder:\n  \
             {} steward sign {} --root-key FILE",
            program(),
            quoted(&self.file)
        ));
        Ok(())
    }
}

impl std::fmt::Display for Gathered {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "gathered, with the fingerprint {}", self.fingerprint)
    }
}

impl std::error::Error for Gathered {}

/// What a step has left in `file`, as a word of this `kind`.
pub fn read<T: DeserializeOwned>(kind: &'static str, file: &Path) -> Result<T> {
    let name = file.display();
    let text = words::read(file).with_context(|| format!("cannot read {name}"))?;
    codec::from_word(kind, &text)
        .with_context(|| format!("{name} is not ready for this (gather, sign, then deliver)"))
}

/// Fails if `file` has anything but a word of these `kinds`. It lies beside the root key as a rule, where
/// a slip must overwrite nothing.
pub fn ensure_replaceable(file: &Path, kinds: [&str; 2]) -> Result<()> {
    let is_ours =
        |text: String| text.is_empty() || kinds.iter().any(|it| words::is_start(it, &text));
    ensure!(
        !file.exists() || words::read(file).is_ok_and(is_ours),
        "{} exists already: name a new file with --gather",
        file.display()
    );
    Ok(())
}

/// The number in the file at `path`, or zero if there is no such file.
pub fn read_count(path: &Path) -> Result<u32> {
    read_number(path)
}

fn read_number<T: FromStr<Err = ParseIntError>>(path: &Path) -> Result<T> {
    let text = if path.exists() { words::read(path)? } else { "0".into() };
    text.parse().with_context(|| format!("{} is damaged", quoted(path)))
}

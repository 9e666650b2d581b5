//! `checkpoint-key`: makes a key for checkpoints on the server that will use it.
//!
//! Only its public half travels to the root. For the second key, the root's word travels back.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::notice::SecondKey;
use sectionstore_protocol::{PublicKey, SecretKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::console::{Console, note, quoted};
use crate::secret::{self, fresh_key};
use crate::words;

/// The kinds of word in the key files. A second key has the first kind until the root has vouched for it.
pub const SERVICE_KEY_WORD: &str = "servicekey";
pub const SECOND_KEY_WORD: &str = "secondkey";
pub const VOUCHED_WORD: &str = "vouched";

/// The root's word for a second key. It is not secret.
#[derive(Serialize, Deserialize)]
pub struct Vouched(pub PublicKey, pub Signature);

#[derive(clap::Args)]
pub struct Args {
    /// The file for the new key
    file: PathBuf,
    /// On the second server, once the root has named the key in FILE: add the file `vouched` of the steward's folder
    #[arg(long, value_name = "FILE")]
    vouched: Option<PathBuf>,
}

impl Args {
    pub fn run(self, console: Console) -> Result<()> {
        let Some(vouched) = &self.vouched else {
            ensure!(!self.file.exists(), "{} exists already: name a new file", quoted(&self.file));
            let key = fresh_key()?;
            store_first(&self.file, &key)?;
            console.word("key", key.public())?;
            note(
                "That is its public half. Give both servers' to `steward replace-key service --checkpoint-keys`.",
            );
            return Ok(());
        };
        let Vouched(public, signature) = codec::from_word(VOUCHED_WORD, &read(vouched)?)?;
        let word = read(&self.file)?;
        // The root may have named the same key twice.
        let again = codec::from_word(SECOND_KEY_WORD, &word).map(|(key, _): (_, Signature)| key);
        let key: SecretKey = again.or_else(|_| codec::from_word(SERVICE_KEY_WORD, &word))?;
        ensure!(
            key.public() == public,
            "the root has vouched for another key, {public}: run this on the server whose key was named second"
        );
        store_second(&self.file, key, signature)?;
        console.word("key", public)
    }
}

pub fn store_first(file: &Path, key: &SecretKey) -> Result<()> {
    secret::replace(file, &codec::to_word(SERVICE_KEY_WORD, key))
}

pub fn store_second(file: &Path, key: SecretKey, vouched: Signature) -> Result<()> {
    secret::replace(file, &codec::to_word(SECOND_KEY_WORD, &SecondKey::with(vouched, key)))
}

fn read(file: &Path) -> Result<String> {
    words::read(file).with_context(|| format!("cannot read {}", quoted(file)))
}

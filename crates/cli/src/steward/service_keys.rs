//! Naming the two keys for checkpoints.
//!
//! Each is [made on its own server](crate::checkpoint::key), so the steward's machine never has either. Without
//! any, the root names its own key as the service's, and vouches for no second one: no checkpoint then counts.

use std::path::Path;

use anyhow::{Result, ensure};
use sectionstore_protocol::{PublicKey, SecretKey, Signature, codec};

use crate::checkpoint::key::{self, VOUCHED_WORD, Vouched};
use crate::console::{note, program, quoted};
use crate::secret::{self, fresh_key};

/// In the steward's folder: the root's word for the second key.
const VOUCHED_FILE: &str = "vouched";

#[derive(clap::Args)]
pub struct CheckpointKeys {
    /// The two keys for checkpoints, as `checkpoint-key` has printed them on their servers
    #[arg(long, value_names = ["FIRST", "SECOND"], num_args = 2, action = clap::ArgAction::Set)]
    checkpoint_keys: Vec<PublicKey>,
}

/// The keys that the root is to name.
pub enum ServiceKeys {
    None,
    OnServers([PublicKey; 2]),
    /// Only for a folder that has the root key too, as that of `dev`.
    InFolder(Box<[SecretKey; 2]>),
}

impl CheckpointKeys {
    pub fn given(&self) -> Result<ServiceKeys> {
        let [first, second] = self.checkpoint_keys[..] else { return Ok(ServiceKeys::None) };
        ensure!(first != second, "give two keys, from two servers");
        Ok(ServiceKeys::OnServers([first, second]))
    }
}

impl ServiceKeys {
    pub fn in_folder() -> Result<Self> {
        Ok(Self::InFolder([fresh_key()?, fresh_key()?].into()))
    }

    /// The service's key and the second one, in a network with this `root` key.
    pub fn public(&self, root: PublicKey) -> (PublicKey, Option<PublicKey>) {
        match self {
            Self::None => (root, None),
            Self::OnServers([first, second]) => (*first, Some(*second)),
            Self::InFolder(keys) => (keys[0].public(), Some(keys[1].public())),
        }
    }

    /// Stores what belongs in the steward's folder `dir`, once the root has `vouched` for the second key.
    pub fn store(self, dir: &Path, vouched: Signature) -> Result<()> {
        match self {
            Self::None => Ok(()),
            Self::OnServers([_, second]) => {
                let file = dir.join(VOUCHED_FILE);
                secret::replace(&file, &codec::to_word(VOUCHED_WORD, &Vouched(second, vouched)))?;
                note(format_args!(
                    "Copy {} to the second server for checkpoints, and run there:\n  {} checkpoint-key FILE --vouched {VOUCHED_FILE}",
                    quoted(&file),
                    program()
                ));
                Ok(())
            }
            Self::InFolder(keys) => {
                let [first, second] = *keys;
                key::store_second(&dir.join("second-key"), second, vouched)?;
                key::store_first(&dir.join("service-key"), &first)
            }
        }
    }
}

//! How a command ends once a node has its notices: it checks them, and [seals](sectionstore_steward::seals) them.

use anyhow::{Context, Result};
use sectionstore_client::Client;
use sectionstore_protocol::Notices;
use sectionstore_steward::seals::SEALS;

use super::delivery::send;
use crate::steward::folder::{NOTICE_FILE, Steward};
use crate::steward::rivals::{Check, LastLook, Patience, how_to_finish};
use crate::steward::steps::Root;

/// Notices that are stored and delivered. The caller has the folder's lock.
#[must_use]
pub struct Delivered {
    pub steward: Steward,
    /// Picks the part of the folder's notices that is delivered.
    pub given: fn(&Notices) -> Notices,
    pub check: Check,
    /// Whether they are meant to replace any notice of the steward's key.
    pub lift: bool,
}

impl Delivered {
    /// Fails unless a quorum adopts the notices and each of their seals, and none replaces another copy's unseen.
    /// `root` is the one that has signed, unless the steward knows it.
    pub async fn finish(
        self,
        client: &Client,
        root: Option<&Root>,
        patience: Patience,
    ) -> Result<Steward> {
        let Self { mut steward, given, check, lift } = self;
        let (network, file) = (client.network(), steward.dir.join(NOTICE_FILE));
        let keys = steward.keys(root).due(network, &given(&steward.notices), check.before);
        let mut section = check.run(client, patience).await?;
        for seal in SEALS.into_iter().filter(|_| !keys.is_empty()) {
            let adopted = given(&steward.notices);
            keys.seal(network, &mut steward.notices, seal)?;
            let (own, stored) = (given(&steward.notices), adopted.versions());
            let look = LastLook { theirs: adopted, witness: Some(section) };
            let check = look.commit(network, (&file, &own), stored, lift)?;
            steward.save(&Notices::default())?;
            root.inspect(|root| root.note(&steward.notices, true));
            send(client, &own).await.with_context(|| {
                let advice = how_to_finish(&file);
                format!("the notice is delivered, but not sealed against other copies ({advice})")
            })?;
            steward.save(&own)?;
            section = check.run(client, patience).await?;
        }
        Ok(steward)
    }
}

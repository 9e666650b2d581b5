//! The one way by which a notice of the root's or the steward's reaches the network: [`Delivery::run`].

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{Serial, Versions};
use sectionstore_protocol::{Network, Notices};

use crate::steward::descent;
use crate::steward::folder::{NOTICE_FILE, Steward};
use crate::steward::kept::ensure_spares_members;
use crate::steward::rivals::{Check, LastLook, ensure_newest, is_roots_alone};
use crate::steward::takedown::undelivered;
use crate::steward::undone::{Undone, ensure_not_late};

/// Notices that no node has yet, and what their command knows. The defaults are the strictest.
#[derive(Default)]
pub struct Delivery {
    pub own: Notices,
    /// The file that has them, or is about to.
    pub file: PathBuf,
    /// Whether they may lift revocations and withdrawals.
    pub lift: bool,
    /// Whether the command has worked its takedowns out from the network's. It may then end a withdrawal, or purge.
    pub knows_takedowns: bool,
    /// Whether they are those of `steward purge --undo`.
    pub undoes_purge: bool,
    /// The network's notices, if the command has found that these undo nothing of those.
    pub compared: Versions,
    /// What the command has built on. Any later notice is then another copy's, and ends it.
    pub built_on: Option<Basis>,
    /// What the folder had when it was opened.
    pub stored: Versions,
    /// As the command's first look has found it.
    pub witness: Option<Section>,
}

/// The notices that a command has in its folder, and the versions that it has seen in the network.
pub struct Basis {
    pub notices: Notices,
    pub seen: Versions,
}

impl Delivery {
    /// For `own`, which a command has signed in the `steward`'s folder.
    pub fn from_folder(steward: &Steward, own: Notices) -> Self {
        let (file, witness) = (steward.dir.join(NOTICE_FILE), steward.witness.clone());
        Self { own, file, stored: steward.stored, witness, ..Self::default() }
    }

    /// Compares the notices with the network's, calls `store` if nothing is in the way, and delivers them. Gives how
    /// many nodes have taken them, and the check that is yet to run. The `looker` must not pass them on.
    pub async fn run(
        self,
        [looker, sender]: [&Client; 2],
        store: impl FnOnce() -> Result<()>,
    ) -> Result<(usize, Check)> {
        let mut look = LastLook::take(looker).await?;
        self.compare(looker, &look.theirs).await?;
        let Self { own, file, lift, stored, witness, .. } = self;
        // A new key for the service voids the checkpoint by which the first look has got its map.
        look.witness = look.witness.or(witness);
        let check = look.commit(looker.network(), (&file, &own), stored, lift)?;
        store()?;
        let nodes = send(sender, &own).await;
        Ok((nodes.context("the notice is signed, but has not taken effect")?, check))
    }

    /// Fails if the notices would undo anything in `theirs`, or have a purge that nobody has asked for now.
    async fn compare(&self, client: &Client, theirs: &Notices) -> Result<()> {
        let (Self { own, lift, compared, .. }, network) = (self, client.network());
        if !self.knows_takedowns {
            undelivered::ensure_none(own, theirs)?;
        }
        ensure!(
            !self.has_unseen(network, theirs),
            "nothing is {}, as another copy of the steward's folder has signed meanwhile: use that one",
            if self.knows_takedowns { "signed" } else { "delivered" }
        );
        let Versions { root, steward, .. } = theirs.versions();
        if (root, steward) != (compared.root, compared.steward) {
            let mut undone = Undone::by(own, theirs, network);
            undone.purge &= !self.undoes_purge;
            if self.knows_takedowns { undone.but_for_withdrawals() } else { undone }
                .refuse(*lift)?;
            ensure_not_late(own, theirs, *lift)?;
            if !lift {
                ensure_spares_members(client, own, theirs).await?;
            }
        }
        // A first look may have failed, and a purge has no flag by which it could overrule.
        if self.built_on.is_none() || own.root().purged != theirs.root().purged {
            descent::ensure_follows(&self.file, own, theirs, *lift)?;
        }
        // That would void the network's steward's notice, and bring none in its place.
        ensure!(
            !is_roots_alone(own)
                || own.versions().root <= root
                || own.steward_key(network) == theirs.steward_key(network),
            "nothing is delivered, as this folder has another key for the steward than the network: if you have \
             replaced it here, run `steward announce` on this folder's notice first"
        );
        Ok(())
    }

    /// Whether `theirs` have a notice that has come from elsewhere since the command has looked.
    fn has_unseen(&self, network: &Network, theirs: &Notices) -> bool {
        let Some(Basis { notices, seen }) = &self.built_on else { return false };
        let is_new = |series: fn(Versions) -> Serial| {
            let it = series(theirs.versions());
            it > series(*seen) && ![self.stored, notices.versions()].map(series).contains(&it)
        };
        // A thief must not be able to hold up the cure by signing again and again.
        let ends_theirs = self.lift || notices.steward_key(network) != theirs.steward_key(network);
        is_new(|it| it.root) || !ends_theirs && !is_roots_alone(notices) && is_new(|it| it.steward)
    }
}

/// Hands `own` to the network, and gives how many nodes have taken them. Fails if those have later ones.
pub async fn send(client: &Client, own: &Notices) -> Result<usize> {
    let nodes = client.announce(own.clone()).await;
    ensure_newest(own, &client.notices().await?)?;
    Ok(nodes?)
}

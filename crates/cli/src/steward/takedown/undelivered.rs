//! A purge, or the undo of one, that was signed and stored, and that the nodes which answer lack.
//!
//! Only `steward purge` may deliver a purge, as only that looks at what other records need just then. Any other command
//! drops it. But a node that is off may have it, and would spread it on its return. So the folder notes it as
//! [`Unvoided`], and its chunks stay withdrawn and copied until a quorum has adopted a later notice of the root's.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use sectionstore_client::{Client, text};
use sectionstore_protocol::notice::{Serial, Versions};
use sectionstore_protocol::{Address, Notices};
use serde::{Deserialize, Serialize};

use super::Withdrawals;
use crate::console::{note, quoted};
use crate::secret;
use crate::steward::descent;
use crate::steward::folder::Steward;
use crate::steward::rivals::has_adopted_root;

const FILE: &str = "unvoided.json";

/// The purges that were dropped, and may yet take effect.
#[derive(Default, Serialize, Deserialize)]
pub struct Unvoided {
    /// The highest of their notices.
    serial: Serial,
    /// Its count of purges. A notice with a higher one voids it.
    pub purges: u32,
    pub chunks: BTreeSet<Address>,
}

impl Unvoided {
    fn read(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        let read = || anyhow::Ok(serde_json::from_str(&text::read(&path)?)?);
        let read = path.exists().then(read).transpose();
        read.with_context(|| format!("cannot read {}: put it back from a backup", quoted(&path)))
    }

    /// Notes that `own` would have a network delete more, whose notices are `theirs`.
    fn add(dir: &Path, own: &Notices, theirs: &Notices) -> Result<()> {
        let mut all = Self::read(dir)?.unwrap_or_default();
        all.serial = all.serial.max(own.versions().root);
        all.purges = all.purges.max(own.root().purges);
        let is_new = |chunk: &&_| theirs.contains(&theirs.root().purged, chunk) != Some(true);
        all.chunks.extend(own.items(&own.root().purged).filter(is_new).map(|it| Address(*it)));
        secret::replace(&dir.join(FILE), &serde_json::to_string(&all)?)
    }

    /// Those of the steward's folder `dir`, unless a quorum has adopted that notice or a later one by now.
    pub async fn of(client: &Client, dir: &Path) -> Result<Option<Self>> {
        let Some(all) = Self::read(dir)? else { return Ok(None) };
        // The caller goes by the notices that the client has.
        if client.notices().await?.versions().root < all.serial
            || !has_adopted_root(client, all.serial).await
        {
            return Ok(Some(all));
        }
        std::fs::remove_file(dir.join(FILE)).with_context(|| format!("cannot delete {FILE}"))?;
        Ok(None)
    }
}

/// Fails if a dropped purge may yet delete any of these `chunks`. The error begins with `nothing`, and is for the
/// withdrawal with this `number`.
pub async fn ensure_voided(
    client: &Client,
    steward: &Steward,
    chunks: &BTreeSet<Address>,
    (nothing, number): (&str, u64),
) -> Result<()> {
    ensure!(
        Unvoided::of(client, &steward.dir).await?.is_none_or(|it| it.chunks.is_disjoint(chunks)),
        "{nothing}, as a purge of this was signed, and may have reached a node that is off now: have the root key \
         void it with `steward purge --undo {number}`, or run that purge again"
    );
    Ok(())
}

/// Whether `own` would have a network delete more, whose notices are `theirs`.
fn purges_more(own: &Notices, theirs: &Notices) -> bool {
    let is_new = |chunk| theirs.contains(&theirs.root().purged, chunk) == Some(false);
    own.versions().root > theirs.versions().root && own.items(&own.root().purged).any(is_new)
}

/// Fails if `own` have a purge that `theirs` lack.
pub fn ensure_none(own: &Notices, theirs: &Notices) -> Result<()> {
    ensure!(
        !purges_more(own, theirs),
        "this notice has a purge that was never delivered, and only `steward purge` delivers one: run your \
         command again with --ticket, in a copy of the steward's folder whose key has not been replaced since"
    );
    Ok(())
}

/// Fails if the `steward`'s folder has a purge that it has not seen delivered. A new steward's key that was signed
/// on top of that could be neither delivered nor [forgotten](forget).
pub fn ensure_none_in_doubt(steward: &Steward) -> Result<()> {
    ensure!(
        steward.notices.root().purged == steward.ticket.notices.root().purged,
        "nothing is replaced, as this folder's last purge may have reached no node: run this with --ticket"
    );
    Ok(())
}

/// Takes such a purge out of the `steward`'s notices, with the settings that the root has signed on top of it. No
/// command has delivered those either. Fails if the steward's key has changed, as all its notices would be void.
pub fn forget(steward: &mut Steward, theirs: &Notices) -> Result<()> {
    let (own, network) = (&steward.notices, theirs.root());
    let settings = descent::root_settings(own.root(), network).into_iter();
    let changes = settings.chain([("the service's keys", own.root().service != network.service)]);
    let changes = Vec::from_iter(changes.filter(|it| it.1).map(|it| it.0)).join(", ");
    // Otherwise the nodes that have answered are behind what this folder has delivered.
    let is_new = steward.ticket.notices.versions().root <= theirs.versions().root;
    let is_undo = own.versions().root > theirs.versions().root
        && own.root().purged != network.purged
        && Withdrawals::load(&steward.dir).is_ok_and(|it| !it.returning().is_empty());
    if (is_undo || purges_more(own, theirs))
        && own.root().steward == network.steward
        && (changes.is_empty() || is_new)
    {
        if purges_more(own, theirs) {
            Unvoided::add(&steward.dir, own, theirs)?;
        }
        let rest = own.since(Versions { root: own.versions().root, ..Versions::default() });
        let mut kept = Notices::newest(&steward.network, [&theirs.root_alone(), &rest]);
        let pieces = Vec::from_iter(kept.missing().filter_map(|hash| own.piece(&hash).cloned()));
        kept.add_pieces(&pieces);
        steward.notices = kept;
        note(
            "warning: a purge or its undo was signed, and the nodes that answer lack it: run it again if it is still meant",
        );
        if !changes.is_empty() {
            note(format_args!(
                "warning: the network's settings replace this folder's ({changes}): repeat any command that has \
                 changed those here since that purge"
            ));
        }
    }
    ensure_none(&steward.notices, theirs)
}

//! What the commands share that read the network with the steward's key: `withdraw`, `purge` and `adopt`.

use anyhow::Result;
use sectionstore_client::Client;
use sectionstore_protocol::Notices;

use super::folder::{Steward, StewardDir, lock};
use super::rivals::Patience;
use super::takedown::{Withdrawals, look_for_copies, undelivered};
use super::undone::{Undone, ensure_not_late};
use crate::access::Access;

#[derive(clap::Args)]
pub struct SharedFlags {
    #[command(flatten)]
    pub folder: StewardDir,
    #[command(flatten)]
    pub access: Access,
    #[command(flatten)]
    pub patience: Patience,
    /// Do not ask before it acts
    #[arg(long)]
    pub yes: bool,
}

impl SharedFlags {
    /// Runs `work` with a client that may read withdrawn chunks, and has the network's notices.
    pub async fn run(
        &self,
        work: impl AsyncFnOnce(&Client, Steward, Withdrawals) -> Result<()>,
    ) -> Result<()> {
        let (dir, _lock) = (&self.folder.dir, lock(&self.folder.dir)?);
        let mut steward = Steward::open(dir)?;
        steward.ensure_own(&self.access.ticket()?)?;
        // The folder's own ticket has its notices, which the client would pass on before it could compare.
        let carried = self.access.ticket()?.notices;
        if carried == steward.notices.brief() {
            let ask = async |client: &Client| Ok(client.notices_of_network().await?);
            let theirs = self.access.quiet(&carried)?.run(ask).await?;
            Undone::by(&steward.notices, &theirs, &steward.network).refuse(false)?;
        }
        let access = self.access.clone().with_key(steward.key.secret.clone());
        let work = async |client: &Client| {
            steward.lend_to(client)?;
            follow_root(client, &mut steward).await?;
            let withdrawals =
                look_for_copies(&steward, &[])?.without_unsigned_purges(&steward.notices);
            work(client, steward, withdrawals).await
        };
        access.run(work).await
    }
}

/// Has the `steward` build on the network's notice of the root, unless its own follows that and may be delivered.
/// Gives the network's notices.
pub async fn follow_root(client: &Client, steward: &mut Steward) -> Result<Notices> {
    client.fetch_notices().await?;
    let mut theirs = client.notices().await?;
    if steward.notices.versions().root > theirs.versions().root {
        // The few that have been asked may only be behind.
        theirs.merge(client.network(), &client.notices_of_network().await?.root_alone());
        undelivered::forget(steward, &theirs)?;
    }
    ensure_not_late(&steward.notices, &theirs, false)?;
    steward.take_roots(&theirs);
    Ok(theirs)
}

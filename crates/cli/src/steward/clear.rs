//! Clearing a fork alarm, which only the root can do.

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::Notices;
use serde_json::json;

use super::announce::store_and_deliver;
use super::folder::{RootKey, Steward, StewardDir, lock};
use crate::access::Access;
use crate::console::{Console, count, note};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: StewardDir,
    #[command(flatten)]
    root: RootKey,
    #[command(flatten)]
    access: Access,
    /// Declare that this map is on the true branch. Without it, only show what would be signed
    #[arg(long)]
    yes: bool,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let _lock = lock(&self.folder.dir)?;
        let mut steward = Steward::open(&self.folder.dir)?;
        let root = self.root.read(&self.folder.dir, &steward.network)?;
        let clear = async |client: &Client| {
            client.scan_network().await?;
            let (map, mut entries) = (client.map().await?, Vec::new());
            for fork in map.forks() {
                let (prefix, conflicting) = (fork.prefix, fork.conflicting.header.hash());
                let entry = map.ended_by(&fork.conflicting.header).with_context(|| {
                    format!(
                        "the elders who signed {conflicting} still sit in /{prefix}: revoke their \
                         invites, or re-found the section"
                    )
                })?;
                note(format_args!(
                    "/{prefix}: {entry} has ended the term that also signed {conflicting}"
                ));
                entries.push(entry);
            }
            ensure!(
                !entries.is_empty(),
                "this map has no alarm: name one that has, with --map-dir"
            );
            ensure!(self.yes, "nothing is signed: if this map is on the true branch, add --yes");

            steward.take_roots(&client.notices().await?);
            let Steward { network, notices, .. } = &mut steward;
            notices.amend_root(network, &root, |notice| notice.cleared.extend(&entries))?;
            store_and_deliver(client, steward, Notices::root_alone).await?;
            Ok(entries.len())
        };
        let cleared = self.access.run(clear).await?;
        console
            .report(&json!({ "cleared": cleared }), format!("Cleared {}", count(cleared, "alarm")))
    }
}

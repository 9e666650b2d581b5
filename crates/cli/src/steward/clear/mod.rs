//! Clearing a fork alarm, and retiring the founder's key. Only the root can do either.

mod founding;

use anyhow::{Context, Result, ensure};
use sectionstore_client::{Client, NetworkScan};
use sectionstore_protocol::Notices;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::RootNotice;
use serde_json::json;

use super::announce::store_and_deliver;
use super::folder::{Steward, StewardDir, lock};
use super::rivals::Patience;
use super::session::follow_root;
use super::steps::RootSteps;
use crate::access::Access;
use crate::console::{Console, count, note};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: StewardDir,
    #[command(flatten)]
    root: RootSteps,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    patience: Patience,
    /// Declare that this map is on the true branch. Without it, only show what would be signed
    #[arg(long)]
    yes: bool,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let _lock = lock(&self.folder.dir)?;
        let mut steward = Steward::open(&self.folder.dir)?;
        steward.ensure_own(&self.access.ticket()?)?;
        let mut root = self.root.open(&self.folder.dir, &steward.network)?;
        let clear = async |client: &Client| {
            let NetworkScan { sections, unreached, unconfirmed } =
                client.scan_and_confirm().await?;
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
            // With one elder to a section, every term would have to be named.
            let has_peers = client.network().params().elders > 1;
            for entry in map.uncleared_lone_terms().filter(|_| has_peers) {
                if !entries.contains(&entry) {
                    note(format_args!("{entry} has ended a term in which one key decided alone"));
                    entries.push(entry);
                }
            }
            let before = steward.notices.steward_key(&steward.network);
            let theirs = follow_root(client, &mut steward).await?;
            steward.ensure_same_key(before)?;
            steward.ensure_follows(&theirs.root_alone(), false)?;
            root.trust(&theirs);
            let RootNotice { founding: said, cleared, .. } = steward.notices.root();
            // With a wrong ticket, 0.4.0 has retired another network's terms.
            let first = Section::genesis(client.network()).authority.id();
            let is_retired = said.retired.contains(&first);
            let terms = map.founding(client.network()).filter(|_| !is_retired);
            // The founder's key can copy true volunteers' joins into a false past, but they confirm none.
            ensure!(
                terms.is_none() || unreached.is_empty() && unconfirmed.is_empty(),
                "nothing is signed: the elders have not confirmed this map. If `status` says so too \
                 while they run, the founder's key may have misled it: use another ticket and --map-dir"
            );
            let (terms, ends): (Vec<_>, Vec<_>) = terms.into_iter().flatten().unzip();
            if said.blocks_writes() || said.is_required && !terms.is_empty() {
                let last = ends.last().context(
                    "one key still decides alone: wait for four adults, and run this again",
                )?;
                founding::check(client, &sections, *last).await.context("nothing is signed")?;
            }
            for end in ends {
                if !entries.contains(&end) && !cleared.contains(&end) {
                    entries.push(end);
                }
            }
            ensure!(
                !entries.is_empty() || !terms.is_empty(),
                "this map has no alarm, and no founder's term that has ended and is yet to be cleared: \
                 wait for four adults, or name another map with --map-dir"
            );
            let members = count(
                sections.iter().map(|section| section.members.len()).sum::<usize>(),
                "member",
            );
            note(format_args!(
                "This map's branch has {members} in {}.",
                count(sections.len(), "section")
            ));
            ensure!(
                self.yes || self.root.are_apart(),
                "nothing is signed: if this map is on the true branch, add --yes"
            );

            let draft = root.draft(&steward.notices, |notice| {
                notice.cleared.extend(&entries);
                if !terms.is_empty() {
                    notice.founding.retired.clone_from(&terms);
                }
            })?;
            root.sign(draft, &mut steward.notices)?;
            let signed = steward.notices.brief();
            let delivered =
                store_and_deliver(client, steward, Notices::root_alone, || Ok(())).await?;
            root.note(&signed, true);
            delivered.finish(client, Some(&root), self.patience).await?;
            Ok((entries.len(), !terms.is_empty()))
        };
        let (cleared, retired) = self.access.run(clear).await?;
        let text = match retired {
            true => "The founder's key is retired. Publish a fresh ticket: `status --fresh-ticket`"
                .into(),
            false => format!("Cleared {}", count(cleared, "alarm")),
        };
        console.report(&json!({ "cleared": cleared, "retired_founder": retired }), text)
    }
}

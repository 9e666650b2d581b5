//! The search for all that needs a chunk, which comes before a purge, and again before its copy is deleted.

use std::collections::BTreeSet;
use std::fmt::Display;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use sectionstore_client::adopt::Seeking;
use sectionstore_client::cover::{Place, TakedownLine};
use sectionstore_client::{Client, Link, NetworkCover, Root, Sparing};

use super::outage;
use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::count;
use crate::steward::adopt;
use crate::steward::folder::Steward;

/// So many records are named in one piece of advice.
const MOST_NAMED: usize = 8;

#[derive(Default, clap::Args)]
pub struct Search {
    /// Spare this record too, from now on and until it is withdrawn by this link
    #[arg(long, value_name = "LINK")]
    pub spare: Vec<Link>,
    /// Go on although NAME@VERSION, any version of NAME or a LINK cannot be read, may be an edit's leftover, or needs what --forget deletes. It loses what it shares with these
    #[arg(long, value_name = "VERSION")]
    pub give_up: Vec<Root>,
    /// Go on although a section has been re-founded. Check first that `log` shows every name's versions
    #[arg(long)]
    after_refounding: bool,
    /// Go on although four nodes of a section have gone silent and are not back. An unlisted record that only they show loses what it shares with these
    #[arg(long)]
    without_absent_nodes: bool,
    /// With --forget or --no-copy: go on although the archive has small files that nobody has listed. One that shares a chunk with these loses it for good
    #[arg(long)]
    despite_unlisted: bool,
}

impl Search {
    /// All but the `places` spares from the `chosen` withdrawals. So does any other, as that may be undone.
    pub fn sparing(
        &self,
        steward: &Steward,
        withdrawals: &Withdrawals,
        chosen: &[&Withdrawal],
        places: Vec<Place>,
    ) -> Sparing {
        let left = withdrawals.copies.entries().iter().flat_map(|it| &it.withdrawal.relies_on);
        let seeking = Seeking {
            adopters: adopt::adopters(steward),
            left_by_purges: left.copied().collect(),
            is_thorough: true,
            ..Seeking::default()
        };
        let mut sparing = Sparing {
            kept: withdrawals.spare.clone(),
            lost: withdrawals.lost(),
            nameless: Some(seeking),
            earlier_versions: true,
            named: Some(places),
            given_up: self.give_up.iter().cloned().collect(),
            ..Sparing::default()
        };
        for other in withdrawals.all.iter().filter(|it| !chosen.iter().any(|one| one.is_same(it))) {
            // One that was given by a link may be in no version or register.
            if let (None, Some((.., link))) = (other.named(), &other.place)
                && !sparing.links.contains(link)
            {
                sparing.links.push(link.clone());
            }
        }
        sparing
    }

    /// Whether `--give-up` names this version or link.
    pub fn gives_up(&self, root: &Root) -> bool {
        self.give_up.iter().any(|it| match (it, root) {
            (Root::Name(all, None), Root::Name(name, _)) => all == name,
            _ => it == root,
        })
    }

    /// Fails if nodes that are away may have all that shows a record.
    pub async fn ensure_no_outage(
        &self,
        client: &Client,
        found: &NetworkCover,
        nothing: &str,
    ) -> Result<()> {
        if self.without_absent_nodes {
            return Ok(());
        }
        outage::ensure_none(client, found.witnesses, nothing).await
    }

    /// For a step that cannot be undone. Fails if a file that no search can see whole may need what it deletes.
    pub fn ensure_none_unlisted(
        &self,
        client: &Client,
        found: &NetworkCover,
        nothing: &str,
    ) -> Result<()> {
        ensure!(
            found.pieces == 0 || self.despite_unlisted,
            "{nothing}, as {} Once you have given all that you know, add --despite-unlisted",
            small_files_at_risk(client, found.pieces)
        );
        Ok(())
    }

    /// Fails unless all that could spare a chunk is known. An error begins with `nothing`.
    pub async fn cover(
        &self,
        client: &Client,
        lines: &[TakedownLine],
        sparing: &Sparing,
        nothing: &str,
    ) -> Result<NetworkCover> {
        let found = client.cover(lines, sparing).await?;
        ensure!(
            !found.is_refounded || self.after_refounding,
            "{nothing}, as a re-founding may have lost names or set them back: check that `ls` \
             and `log` show them all, give --spare for any link that is missing, and add --after-refounding"
        );
        let refusal = found.refusal.as_ref();
        let Some(cause) = refusal.or(found.cover.unread.as_ref()).or(found.doubt.as_ref()) else {
            return Ok(found);
        };
        let roots = found.cover.unread_in.iter().filter(|_| refusal.is_none());
        let roots = BTreeSet::from_iter(roots.map(Root::to_string));
        let advice = match give_up_flags(roots) {
            flags if flags.is_empty() => flags,
            flags => format!(
                ". If that stays so, and what cannot be read may lose what it shares with this, add{flags} \
                 (a name alone stands for all of its versions)"
            ),
        };
        bail!("{nothing}, as it is not known what the other records use: {cause}{advice}")
    }
}

/// The first few of the flags that give up these `roots`, each after a space.
pub fn give_up_flags(roots: impl IntoIterator<Item = impl Display>) -> String {
    roots.into_iter().take(MOST_NAMED).map(|root| format!(" --give-up {root}")).collect()
}

/// What no search can rule out while the network has so many `pieces`.
pub fn small_files_at_risk(client: &Client, pieces: usize) -> String {
    format!(
        "the network has {} of files of up to {} that no publisher has listed, such as those that 0.3.0 has saved \
         without a name. Only its link says which chunks such a file has. One that is also in what is purged, \
         or shares a chunk with it, loses that, unless you give its link with --spare.",
        count(pieces, "chunk"),
        ByteSize(4 * client.network().params().chunk_bytes() as u64)
    )
}

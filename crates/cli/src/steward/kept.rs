//! Which invites and grants outlast a steward's key.
//!
//! Every node holds the root's list, so it has room for about 262,000, and a year's ledger may have millions.
//! Nearly all of those have left for good. So the list takes every grant, then the invites that are in use,
//! and then the newest of the others.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::Notices;
use sectionstore_protocol::notice::{Item, List};

use super::adopt;
use super::census::Census;
use super::ledger::{self, Issued};
use crate::console::count;

/// The root's list, as it is made from a ledger.
pub struct Kept {
    pub items: BTreeSet<Item>,
    /// How many invites and grants are on it.
    pub entries: usize,
    /// Whether it also has items that a rebuilt ledger has taken from an earlier list, which do not say what they are.
    pub has_unknown: bool,
    /// How many have found no room.
    pub left_out: usize,
}

/// Whether it is a grant, whether it is in use, and its line in the ledger.
type Rank = Reverse<(bool, bool, usize)>;

impl Kept {
    /// Chooses at most `room` items from the ledger in `dir` and `more` lines, which may not know all that is
    /// `revoked`. Its memory does not grow with the ledger.
    pub fn choose(
        (dir, more): (&Path, &[Issued]),
        in_use: &Census,
        revoked: &BTreeSet<Item>,
        room: usize,
    ) -> Result<Self> {
        let (mut all, mut line, mut left_out) = (HashMap::new(), 0, 0);
        let mut take = |entry: Issued| {
            let item = entry.item();
            line += 1;
            // Whoever has the old key can work out this grant's secret. The new key adopts under its own.
            let is_adopters = entry.kind == "grant" && entry.label.as_deref() == Some(adopt::LABEL);
            let is_revoked = entry.revoked.is_some() || revoked.contains(&item);
            if is_adopters || entry.is_unclaimed() || is_revoked {
                all.remove(&item);
            } else {
                let rank = Reverse((entry.kind == "grant", in_use.found.contains_key(&item), line));
                all.insert(item, (rank, entry.kept_by()?, entry.kind != "unknown"));
            }
            if all.len() > room + room / 2 {
                // With some to spare, as later lines may revoke what is ahead now.
                left_out += trim(&mut all, 2 * room);
            }
            Ok(())
        };
        ledger::scan(dir, &mut take)?;
        more.iter().cloned().try_for_each(take)?;
        left_out += trim(&mut all, room);
        let entries = all.values().filter(|it| it.2).count();
        let has_unknown = entries < all.len();
        Ok(Self {
            items: all.into_values().flat_map(|it| it.1).collect(),
            entries,
            has_unknown,
            left_out,
        })
    }
}

/// Leaves the first of `all` whose items fit the `room`, and gives how many have gone.
fn trim(all: &mut HashMap<Item, (Rank, Vec<Item>, bool)>, room: usize) -> usize {
    let mut sizes = Vec::from_iter(all.values().map(|(rank, items, _)| (*rank, items.len())));
    sizes.sort_unstable();
    let mut taken = 0;
    let first_out = sizes.iter().find(|(_, size)| {
        taken += size;
        taken > room
    });
    all.retain(|_, (rank, ..)| first_out.is_none_or(|out| *rank < out.0));
    sizes.len() - all.len()
}

/// Fails if `own` bring a full list that leaves members out, as one may that was chosen without the network.
pub async fn ensure_spares_members(client: &Client, own: &Notices, theirs: &Notices) -> Result<()> {
    let kept = &own.root().kept;
    if kept.pieces().len() < List::MAX_PIECES
        || *kept == theirs.root().kept
        || own.versions().root < theirs.versions().root
    {
        return Ok(());
    }
    let sections = client.scan_network().await?.sections;
    let invites =
        sections.iter().flat_map(|it| it.members.keys().filter_map(|at| it.invite_of(at)));
    let lost = invites
        .filter(|it| own.contains(kept, &it.item) == Some(false) && !theirs.has_revoked(*it));
    let lost = lost.count();
    ensure!(
        lost == 0,
        "this would remove {}, perhaps only for want of room on the root's list: replace the key again \
         with --ticket, which puts members first, or add --lift",
        count(lost, "member")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::census::line;
    use super::*;

    #[test]
    fn a_full_list_has_the_grants_then_the_invites_in_use_and_then_the_newest() {
        let dir = tempfile::tempdir().unwrap();
        ledger::create(dir.path(), &line("grant", [1; 32])).unwrap();
        let mut lines = Vec::from_iter((2..=100).map(|number| line("invite", [number; 32])));
        lines.push(Issued { revoked: Some(ledger::today()), ..line("invite", [100; 32]) });
        ledger::append(dir.path(), &lines).unwrap();
        let found = [3, 200].map(|it| ([it; 32], line("invite", [it; 32]))).into();
        let in_use = Census { found, ..Census::default() };

        let kept = Kept::choose((dir.path(), &[]), &in_use, &BTreeSet::new(), 9).unwrap();
        let numbers = Vec::from_iter((1..=200).filter(|it| kept.items.contains(&[*it; 32])));
        assert_eq!(numbers, [1, 3, 97, 98, 99]);
        assert_eq!((kept.items.len(), kept.entries, kept.left_out), (9, 5, 94));

        let more = [line("unknown", [201; 32]), line("invite", [202; 32])];
        let kept = Kept::choose((dir.path(), &more), &in_use, &BTreeSet::new(), 999).unwrap();
        assert_eq!((kept.entries, kept.has_unknown), (100, true));
    }
}

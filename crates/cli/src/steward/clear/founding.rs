//! Checking a network's founding before the root vouches for it.
//!
//! A map checks only who has signed, and the founder's key can make up any members, also at the addresses
//! of true ones. It cannot make up their invites. So the founding is replayed with all of its evidence.

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::history::{Draft, Entry, Section};
use sectionstore_protocol::{Hash, Network};

use crate::steward::census::{entries_until, weighed};

/// A founding has a few dozen entries, and a thief could give them for ever.
const MOST_ENTRIES: usize = 4096;

/// Fails unless the entries from the genesis to `last` are valid. The members of `sections` are asked for them.
pub async fn check(client: &Client, sections: &[Section], last: Hash) -> Result<()> {
    let (network, entries) =
        (client.network(), entries_until(client, sections, last, MOST_ENTRIES).await);
    let is_whole = entries.last().map_or(last, |first| first.header().parent) == network.id();
    ensure!(
        is_whole || weighed(&entries) < MOST_ENTRIES,
        "the founding has over {MOST_ENTRIES} entries"
    );
    ensure!(is_whole, "no member gives the founding's entries: try again");
    replay(network, entries.iter().rev())
}

fn replay<'a>(network: &Network, entries: impl Iterator<Item = &'a Entry>) -> Result<()> {
    let mut section = Section::genesis(network);
    for entry in entries {
        let draft = Draft { header: entry.header().clone(), change: entry.change.clone() };
        // A re-founding's evidence is the root's own signature.
        let is_order = entry.certified.approval.is_some();
        let checked = if is_order { Ok(()) } else { section.check(network, &draft) };
        let mut next = checked.and_then(|()| section.advance(network, entry)).with_context(|| {
            format!(
                "entry {} is invalid, so the founder's key may be stolen: found the network again",
                draft.header.generation
            )
        })?;
        section = next.swap_remove(0);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::{Batch, Change, Header};
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn four_hours_of_a_version_a_second_do_not_make_a_founding_too_long() {
        let cast = Cast::new(Params::default());
        let batch = Batch { versions: vec![cast.version("maps", None, "")], ..Batch::default() };
        let [versions, others] = [Change::Batch(batch), Change::empty()].map(|change| {
            weighed(&vec![cast.decide(&Section::genesis(&cast.network), change).0; 14_400])
        });
        assert!((1..MOST_ENTRIES).contains(&versions) && others == 14_400, "{versions}");
    }

    #[test]
    fn a_founding_is_refused_if_the_founder_has_admitted_a_node_without_an_invite() {
        let mut cast = Cast::new(Params::default());
        let genesis = Section::genesis(&cast.network);
        let (entries, _) = cast.grow(&genesis, 1..5);
        replay(&cast.network, entries.iter()).unwrap();

        let Change::Batch(mut batch) = Change::clone(&entries[0].change) else {
            panic!("no joins")
        };
        batch.joins[0].invitation.signature = batch.joins[1].invitation.signature;
        // Only the evidence differs, so the entry has the same outcome.
        let change = Change::Batch(batch);
        let header = Header { change: change.hash(), ..entries[0].header().clone() };
        let forged = cast.certify(Draft { header, change: change.into() });
        genesis.advance(&cast.network, &forged).unwrap();
        let error = replay(&cast.network, [forged].iter()).unwrap_err();
        assert!(error.to_string().starts_with("entry 1 is invalid"), "{error}");
    }
}

//! Checking a network's founding before the root vouches for it.
//!
//! A map checks only who has signed, and the founder's key can make up any members, also at the addresses
//! of true ones. It cannot make up their invites. So the founding is replayed with all of its evidence.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::history::{Draft, Entry, Section, Tip};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Hash, Network, PublicKey};

const PAGE_BYTES: u32 = 256 << 10;
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A founding has a few dozen entries, and a thief could give them for ever.
const MOST_ENTRIES: usize = 4096;

/// Fails unless the entries from the genesis to `last` are valid. The members of `sections` are asked for them.
pub async fn check(client: &Client, sections: &[Section], last: Hash) -> Result<()> {
    let mut members = Vec::from_iter(sections.iter().flat_map(|it| it.members.values()));
    members.sort_by_key(|member| member.since);
    let (network, mut entries, mut wanted) = (client.network(), Vec::new(), last);
    let mut members = members.into_iter().peekable();
    while wanted != network.id() {
        ensure!(entries.len() < MOST_ENTRIES, "the founding has over {MOST_ENTRIES} entries");
        let member = members.peek().context("no member gives the founding's entries: try again")?;
        let before = entries.len();
        for entry in page(client, member.key, wanted).await {
            if entry.header().hash() == wanted && entry.verify(network).is_ok() {
                wanted = entry.header().parent;
                entries.push(entry);
            }
        }
        members.next_if(|_| entries.len() == before);
    }
    replay(network, entries.iter().rev())
}

async fn page(client: &Client, from: PublicKey, last: Hash) -> Vec<Entry> {
    let request = Request::Entries { last, max_bytes: PAGE_BYTES };
    match client.call(from, Call { known: Tip::default(), request }, PAGE_TIMEOUT).await {
        Ok(Reply { response: Response::Entries(entries), .. }) => entries,
        _ => Vec::new(),
    }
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
    use sectionstore_protocol::history::{Change, Header};
    use sectionstore_protocol::testing::Cast;

    use super::*;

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

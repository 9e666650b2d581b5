//! `steward suspects`, which shows the members that bring chunks under a revoked grant.
//!
//! Each node says whom it has got such chunks from. Honest nodes pass them on by repair, so each chunk's trail
//! is followed back to the members that got it from nobody, or only from each other. Any node can name any
//! other. So a member is called a source only if more have named it than may all be lying.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use sectionstore_client::Client;
use sectionstore_client::audit::Nodes;
use sectionstore_protocol::Address;
use sectionstore_protocol::network::RECEIPTS;
use sectionstore_protocol::wire::{Response, custody};
use serde_json::json;

use super::folder::{Steward, StewardDir};
use super::ledger;
use crate::access::Access;
use crate::console::{Console, count, note, program};

/// Most of the time goes on waiting for those that are gone.
const NODES_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Suspects {
    #[command(flatten)]
    folder: StewardDir,
    #[command(flatten)]
    access: Access,
}

/// For each chunk, the members that have taken it, each with the one that it names.
type Trails = BTreeMap<Address, BTreeMap<Address, Address>>;

/// A member at which trails end.
#[derive(Debug, Default, PartialEq, Eq)]
struct Suspect {
    chunks: usize,
    /// Those who say that they have got such a chunk from the member itself.
    witnesses: BTreeSet<Address>,
}

impl Suspect {
    fn is_borne_out(&self) -> bool {
        self.witnesses.len() >= RECEIPTS
    }
}

impl Suspects {
    pub async fn run(self, console: Console) -> Result<()> {
        Steward::open(&self.folder.dir)?.ensure_own(&self.access.ticket()?)?;
        let (trails, silent) = self.access.run(ask_all).await?;
        let mut suspects = Vec::from_iter(follow(&trails));
        suspects.sort_by_key(|(_, it)| std::cmp::Reverse((it.witnesses.len(), it.chunks)));
        let is_suspect = |entry: &ledger::Issued| suspects.iter().any(|it| it.0.0 == entry.item());
        let issued = ledger::read(&self.folder.dir, is_suspect)?;

        let (mut lines, mut shown) = (Vec::new(), Vec::new());
        for (member, suspect @ Suspect { chunks, witnesses }) in &suspects {
            let entry = issued.iter().find(|entry| entry.item() == member.0);
            let label = entry.and_then(|entry| entry.label.as_deref());
            let is_revoked = entry.is_some_and(|entry| entry.revoked.is_some());
            let witnesses = Vec::from_iter(witnesses.iter().map(Address::to_string));
            let word = match witnesses.len() {
                RECEIPTS.. => format!("by the word of {}", count(witnesses.len(), "member")),
                0 => "UNPROVEN: their trails go round in a circle".to_owned(),
                _ => {
                    let short = Vec::from_iter(witnesses.iter().map(|it| &it[..8])).join(", ");
                    format!("UNPROVEN: only by the word of {short}, who may be the source instead")
                }
            };
            let (revoked, some) =
                (if is_revoked { ", REVOKED" } else { "" }, count(*chunks, "chunk"));
            lines.push(format!("{member}  {}{revoked}: {some}, {word}", label.unwrap_or("-")));
            shown.push(json!({
                "member": member.to_string(), "label": label, "revoked": is_revoked, "chunks": chunks,
                "witnesses": witnesses, "borne_out": suspect.is_borne_out(),
            }));
        }
        if lines.is_empty() {
            lines
                .push("No node knows of a member that brings chunks under a revoked grant.".into());
        }
        console.report(&json!({ "suspects": shown, "silent": silent }), lines.join("\n"))?;
        if silent > 0 {
            note(format_args!(
                "Careful: no answer has come from {}, off or too old. A trail can end at one of those.",
                count(silent, "member")
            ));
        }
        if suspects.iter().any(|(_, suspect)| suspect.is_borne_out()) {
            note(format_args!(
                "An honest member is named too if it had the last copies after a loss, or has restarted since it \
                 passed chunks on. If a member's count goes on growing, revoke its invite:\n  {} steward revoke ADDRESS",
                program()
            ));
        }
        Ok(())
    }
}

/// With them comes the number of members that have not answered.
async fn ask_all(client: &Client) -> Result<(Trails, usize)> {
    let sections = client.sections().await?;
    let members = sections.iter().flat_map(|it| it.members.iter().map(move |member| (it, member)));
    let mut answers = stream::iter(members)
        .map(async |(section, (address, member))| {
            (*address, client.ask(section, member.key, custody::Request::Bringers.into()).await)
        })
        .buffer_unordered(NODES_AT_ONCE);
    let (mut trails, mut silent) = (Trails::new(), 0);
    while let Some((member, answer)) = answers.next().await {
        let Some(Response::Custody(custody::Response::Brought(brought))) = answer else {
            silent += 1;
            continue;
        };
        for (chunk, from) in brought {
            trails.entry(chunk).or_default().entry(member).or_insert(from);
        }
    }
    Ok((trails, silent))
}

fn follow(trails: &Trails) -> BTreeMap<Address, Suspect> {
    let mut suspects = BTreeMap::<_, Suspect>::new();
    for trail in trails.values() {
        // A source can name one of those that it has given the chunk to. The trail then goes round.
        let is_end = |member: &Address| {
            let back = std::iter::successors(trail.get(member), |at| trail.get(at));
            !trail.contains_key(member) || back.take(trail.len()).any(|at| at == member)
        };
        for end in BTreeSet::from_iter(trail.values()).into_iter().filter(|it| is_end(it)) {
            let suspect = suspects.entry(*end).or_default();
            suspect.chunks += 1;
            // Honest members pass a chunk on in such a round too. But of two that name each other, one lies.
            let counts = |by| trail.get(end).is_none_or(|named| named == by);
            let named = trail.iter().filter(|(by, from)| *from == end && counts(*by));
            suspect.witnesses.extend(named.map(|(by, _)| *by));
        }
    }
    suspects
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each chunk has pairs of a member and the one that it names. Gives each suspect's chunks and witnesses.
    fn suspects(chunks: &[&[(u8, u8)]]) -> Vec<(u8, usize, usize, bool)> {
        let at = |number: u8| Address([number; 32]);
        let trail =
            |pairs: &&[(u8, u8)]| pairs.iter().map(|(by, from)| (at(*by), at(*from))).collect();
        let trails = (0..).map(at).zip(chunks.iter().map(trail)).collect();
        let row = |(member, it): (Address, Suspect)| {
            (member.0[0], it.chunks, it.witnesses.len(), it.is_borne_out())
        };
        follow(&trails).into_iter().map(row).collect()
    }

    #[test]
    fn the_source_is_named_and_not_those_who_pass_its_chunks_on() {
        let spread: &[_] = &[(1, 9), (2, 1), (3, 1), (4, 1), (5, 1), (6, 2)];
        assert_eq!(suspects(&[spread]), [(9, 1, 1, false)]);
        assert_eq!(suspects(&[spread, &[(2, 9)], &[(3, 9)], &[(4, 9)]]), [(9, 4, 4, true)]);
    }

    #[test]
    fn three_liars_bear_nothing_out_however_many_chunks_they_name() {
        let framed: &[_] = &[(7, 1), (8, 1), (9, 1)];
        assert_eq!(suspects(&[framed; 100]), [(1, 100, 3, false)]);
    }

    #[test]
    fn a_source_that_names_the_member_it_gave_a_chunk_to_gets_no_witnesses_against_that_member() {
        let round: &[_] = &[(9, 1), (1, 9), (2, 1), (3, 1), (4, 1), (5, 1)];
        assert_eq!(suspects(&[round]), [(1, 1, 1, false), (9, 1, 1, false)]);
        let wider: &[_] = &[(9, 2), (1, 9), (2, 1), (3, 1), (4, 1), (5, 1)];
        assert_eq!(suspects(&[wider]), [(1, 1, 0, false), (2, 1, 0, false), (9, 1, 0, false)]);
    }
}

//! Promises 1, 2 and 4 for each write and each read.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use sectionstore_protocol::client::{self, Confirmed};
use sectionstore_protocol::wire::Confirmation;
use sectionstore_protocol::{Address, history};

use super::chains::Chains;
use super::copies::{copies, is_excused, is_with_sleepers, lacks_room};
use super::facts::Facts;
use super::notices::is_rightly_unavailable;
use super::section::Section;
use super::{Check, HOLDERS, RECEIPTS, Verdict};
use crate::content;
use crate::record::{Acknowledgment, Answer, Event, Kind, Millis, Proof, Read, Span, Written};

pub fn check(facts: &Facts, chains: &Chains, verdict: &mut Verdict) {
    let writes = facts.events.iter().filter_map(|event| match event {
        Event::Write(write) => Some(write),
        _ => None,
    });
    let mut first_tried = BTreeMap::new();
    for write in writes.clone() {
        let first: &mut Millis = first_tried.entry(write.seed).or_insert(Millis::MAX);
        *first = write.span.start.min(*first);
    }
    let mut nonces = BTreeSet::new();
    for write in writes {
        let name = format!("the write of {}", name(facts, write.seed, write.span));
        let mut violate = |check, what| verdict.violate(check, format!("{name}: {what}"));
        match &write.outcome {
            Ok(Acknowledgment::Proof(proof)) => match chains.sections.get(&proof.head) {
                Some(section) => {
                    let stored = Span { start: first_tried[&write.seed], ..write.span };
                    check_receipts(facts, section, write, proof, stored, &mut violate);
                    check_confirmation(facts, section, proof, &mut violate);
                    let superseded = chains.life(section).end;
                    if superseded.saturating_add(facts.skew) < write.span.start {
                        let when = facts.clock(superseded);
                        violate(Check::Currency, format!("its generation had ended at {when}"));
                    }
                    if !nonces.insert(proof.receipt.nonce) {
                        violate(Check::Currency, "its nonce is not fresh".into());
                    }
                    let signers = proof.holders.keys();
                    if signers.filter(|holder| facts.liars.contains(holder)).count() >= RECEIPTS - 1
                    {
                        verdict.count("writes: with three receipts or more from liars", 1);
                    }
                }
                None => violate(Check::Currency, "its generation is in no chain".into()),
            },
            Err(error)
                if write.due && error.contains("full") && lacks_room(facts, chains, write) =>
            {
                verdict.count("writes: rightly refused after the faults, for lack of room", 1);
            }
            Err(error) if write.due => violate(Check::Recovery, error.clone()),
            Ok(Acknowledgment::Link | Acknowledgment::Bulk | Acknowledgment::Planted) | Err(_) => {}
        }
    }
    let copies = facts.censuses.values().next_back().map(|last| copies(facts, last));
    let is_lost = |(write, chunk): &(&Written, Address)| {
        copies.as_ref().is_some_and(|copies| !copies.contains_key(chunk))
            && is_excused(facts, chains, write)
    };
    // Making a record again takes a millisecond, and a fleet reads each many times.
    let mut right = HashSet::new();
    for event in facts.events {
        if let Event::Read(read) = event {
            if let Answer::Bytes { hash, length, cut } = read.answer {
                let answer = (read.seed, &read.rest, &read.range, hash, length, cut);
                if right.contains(&answer) || is_right(read, hash, length, cut) {
                    right.insert(answer);
                    continue;
                }
            }
            check_read(facts, chains, read, is_lost, verdict);
        }
    }
}

fn name(facts: &Facts, seed: u64, span: Span) -> String {
    let chunk = facts.saved.get(&seed).map_or_else(|| content::address(seed), |(_, chunk)| *chunk);
    format!("{chunk} from {} to {}", facts.clock(span.start), facts.clock(span.end))
}

/// Whoever has the chunk got it during `stored`.
fn check_receipts(
    facts: &Facts,
    section: &Section,
    write: &Written,
    proof: &Proof,
    stored: Span,
    violate: &mut impl FnMut(Check, String),
) {
    let chunk = content::address(write.seed);
    let holders = section.order(&chunk);
    let signed = holders.iter().take(HOLDERS).filter(|holder| {
        let (key, signature) = (section.members[holder].key, proof.holders.get(holder));
        signature.is_some_and(|signature| facts.network.verify(&key, &proof.receipt, signature))
    });
    let signed: Vec<_> = signed.collect();
    if proof.receipt.address != chunk || !section.prefix.covers(&chunk) {
        violate(Check::Receipts, "its proof is for another chunk or section".into());
    } else if signed.len() < RECEIPTS || holders.len() < HOLDERS {
        violate(Check::Receipts, format!("only {} holders signed", signed.len()));
    }
    for fault in facts.throughout(stored).filter(|fault| fault.kind == Kind::StalledDisk) {
        if let Some(holder) = signed.iter().find(|holder| fault.nodes.contains(holder)) {
            violate(Check::Durability, format!("{holder} signed while no sync returned"));
        }
    }
}

fn check_confirmation(
    facts: &Facts,
    section: &Section,
    proof: &Proof,
    violate: &mut impl FnMut(Check, String),
) {
    // Only to learn which nonce these covers hash to.
    let any = history::Section::genesis(&facts.network);
    let round =
        Confirmed { section: any, covers: proof.covers.clone(), signatures: BTreeMap::new() };
    let statement = Confirmation { slot: section.slot, nonce: round.statement().nonce };
    let signers = section.signers(&facts.network, &statement, &proof.elders).len();
    if signers < section.quorum() {
        violate(Check::Currency, format!("{signers} of {} elders confirmed", section.seats.len()));
    }
    if !proof.covers.contains(&client::WriteProof::digest(&proof.receipt, &proof.holders)) {
        violate(Check::Currency, "its confirmation may be older than its receipts".into());
    }
    if section.is_sealed {
        violate(Check::Currency, "its section had sealed".into());
    }
}

fn is_right(read: &Read, hash: Address, length: usize, cut: bool) -> bool {
    let mut bytes = content::file(read.seeds());
    if let Some(range) = &read.range {
        bytes = bytes.slice(range.start as usize..range.end as usize);
    }
    if cut {
        bytes.truncate(length);
    }
    content::hash(&bytes) == hash
}

/// Judges a read that has not given the right bytes. `is_lost` says whether a chunk is gone in a way that promise 1 allows.
fn check_read(
    facts: &Facts,
    chains: &Chains,
    read: &Read,
    is_lost: impl Fn(&(&Written, Address)) -> bool,
    verdict: &mut Verdict,
) {
    let saved =
        |seed| facts.saved.get(&seed).filter(|(w, _)| w.span.end + facts.skew < read.span.start);
    let saved: Option<Vec<_>> = read.seeds().map(saved).collect();
    let (check, what) = match &read.answer {
        Answer::Bytes { length, .. } => (Check::Bytes, format!("{length} wrong bytes")),
        Answer::NotFound if saved.is_some() => (Check::Denial, "not found, but saved".into()),
        Answer::Error(error) if read.due && !is_rightly_unavailable(facts, read) => {
            (Check::Survival, error.clone())
        }
        Answer::NotFound | Answer::Error(_) | Answer::TakenDown => return,
    };
    let mut saved = saved.into_iter().flatten();
    if check != Check::Bytes && saved.clone().any(is_lost) {
        return verdict.count("OUTSIDE THE ASSUMPTIONS: reads of chunks that were lost", 1);
    }
    if check == Check::Survival && saved.any(|(w, _)| is_with_sleepers(facts, chains, w, read.span))
    {
        return verdict.count("reads of chunks that were only on nodes that were off", 1);
    }
    let name = name(facts, read.seed, read.span);
    verdict.violate(check, format!("the read of {name}: {what}"));
}

//! Corrections, entries and proofs of saving, checked at any point of a true history.
//!
//! With f lying elders nothing outside that history may be accepted. With every signature valid,
//! nothing may panic, and a map's anchors must still tile the address space.

use std::sync::LazyLock;

use sectionstore_protocol::client::WriteProof;
use sectionstore_protocol::history::{Change, Draft, Entry, Section};
use sectionstore_protocol::map::{Correction, Map, tiles};
use sectionstore_protocol::wire::Response;
use sectionstore_protocol::{Network, Prefix, codec};
use serde::{Deserialize, Serialize};

use crate::stage::{STAGE, mend};
use crate::{pick, script};

/// After a byte for the point in history and one for the liars, an input is a row of these.
#[derive(Serialize, Deserialize)]
enum Claim {
    Correction(Correction),
    /// With the hash of its state made to fit.
    Section(Section),
    Entry(Entry),
    Change(Change),
    Saved(WriteProof),
}

/// The map before each entry.
static MAPS: LazyLock<Vec<Map>> = LazyLock::new(|| {
    let mut map = Map::new(&STAGE.captured);
    let before = |(section, entry): &(Section, Entry)| {
        let (before, after) = (map.clone(), section.advance(&STAGE.captured, entry).unwrap());
        after.iter().for_each(|section| map.adopt(section).unwrap());
        map.take_steps();
        before
    };
    STAGE.history.iter().map(before).collect()
});

pub fn run(input: &[u8]) {
    let [point, liars, claims @ ..] = input else { return };
    let (mut map, (section, _)) = (pick(&MAPS, *point).clone(), pick(&STAGE.history, *point));
    let captured = *liars >= 128;
    let network = if captured { &STAGE.captured } else { &pick(&STAGE.nodes, *liars).network };
    for claim in script(claims) {
        let true_so_far = check(network, &mut map, section, claim)
            && map.anchors().values().all(|anchor| STAGE.heads.contains(&anchor.head))
            && map.forks().next().is_none();
        assert!(captured || true_so_far, "a lie was accepted");
        assert!(tiles(Prefix::ROOT, map.anchors().keys().copied()));
    }
}

/// False if something that is not true was accepted, apart from the map.
fn check(network: &Network, map: &mut Map, section: &Section, claim: Claim) -> bool {
    match claim {
        Claim::Correction(correction) => _ = map.correct(network, &correction),
        Claim::Section(mut other) => {
            mend(&mut other);
            let correction = Correction { steps: vec![], section: Some(other), contacts: vec![] };
            if let (Ok(()), Some(other)) = (map.correct(network, &correction), correction.section) {
                // What an elder does with a section across a merge.
                section.merge_observation(&other);
            }
        }
        Claim::Entry(Entry { certified, change }) => {
            let draft = Draft { header: certified.header.clone(), change: change.clone() };
            _ = section.check(network, &draft);
            let next = section.advance(network, &Entry { certified, change }).unwrap_or_default();
            return next.iter().all(|section| STAGE.heads.contains(&section.head()));
        }
        Claim::Change(change) => {
            if let Ok(draft) = section.draft(network, change.into()) {
                section.check(network, &draft).expect("what can be drafted is valid");
            }
        }
        Claim::Saved(proof) => {
            let claimed = STAGE.heads.contains(&proof.confirmed.section.head());
            let known = STAGE.proofs.iter().any(|known| known.receipt == proof.receipt);
            return proof.verify(network).is_err() || !claimed || known;
        }
    }
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut claims = Vec::new();
    for (point, (section, entry)) in (0u8..).zip(&STAGE.history) {
        let after = section.advance(&STAGE.captured, entry).unwrap();
        claims.extend(after.into_iter().map(|after| (point, Claim::Section(after))));
        claims.push((point, Claim::Entry(entry.clone())));
        claims.push((point, Claim::Change(Change::clone(&entry.change))));
    }
    for heard in STAGE.clients.iter().flat_map(|scene| &scene.tape) {
        if let Some(Response::Map(correction)) = heard.message.response() {
            claims.push((0, Claim::Correction(correction.clone())));
        }
    }
    claims.extend(STAGE.proofs.iter().map(|proof| (0, Claim::Saved(proof.clone()))));
    let both = |(point, claim)| [0, u8::MAX].map(|liars| codec::encode(&(point, liars, &claim)));
    claims.into_iter().flat_map(both).collect()
}

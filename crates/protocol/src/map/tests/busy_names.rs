//! A name that ends a term every 32 s pushes little else out of maps and proofs.

use super::*;
use crate::Hash;
use crate::history::{Authority, Batch, Draft};

const ROOT: Prefix = Prefix::ROOT;

impl Past {
    fn publish(&mut self, count: usize) {
        let mut newest = None;
        for _ in 0..count {
            let versions = vec![self.cast.version("maps", newest.as_ref(), "")];
            newest = Some(versions[0].version.clone());
            self.decide(ROOT, |_, _| Change::Batch(Batch { versions, ..Batch::default() }));
        }
    }
}

#[test]
fn versions_do_not_make_a_fork_one_of_long_ago() {
    let (mut past, mut fork) = (Past::new(), Past::new());
    fork.idle(ROOT);
    let [_, rival] = [&mut past, &mut fork].map(|past| past.hand_over(ROOT).certified);
    past.publish(100);
    for (later, is_retired) in [(4095, false), (4096, true)] {
        let mut map = past.map();
        map.anchors.values_mut().for_each(|anchor| anchor.generation += later);
        assert_eq!(map.is_retired(&rival.header), is_retired);
    }
}

#[test]
fn a_proof_keeps_more_steps_of_full_terms() {
    let mut past = Past::new();
    past.publish(10 * Authority::LONGEST_TERM);
    for (full_terms_per_step, left) in [(1, 2), (4, 8)] {
        let mut proof_chain = ProofChain::default();
        past.steps.iter().for_each(|step| _ = proof_chain.insert(step));
        proof_chain.trim(&from_notices(past.map(), &past.notices(0)), 2, full_terms_per_step);
        assert_eq!(proof_chain.steps().len(), left);
    }
}

#[test]
fn a_map_forgets_a_busy_sections_terms_before_the_others() {
    let (mut past, busy) = (Past::new(), prefix("0"));
    past.split(ROOT);
    let calm = past.hand_over(prefix("1"));
    let (mut map, section) = (past.map(), &past.sections[&busy]);
    let Draft { header, .. } = section.draft(past.network(), Change::empty().into()).unwrap();
    let mut step = Certified { header, certificate: Default::default(), approval: None };
    step.header.earlier = vec![Hash([0; 32]); Authority::LONGEST_TERM - 1];
    for _ in 0..33_000 {
        let since = step.header.generation;
        let next = Authority { prefix: busy, since, origin: Hash([0; 32]), seats: Vec::new() };
        step.header.outcomes[0].authority = next.id();
        map.adopt_step(&step.clone().into()).unwrap();
        step.header.authority = next.into();
        step.header.generation += 1;
        step.header.parent = map.anchor(&busy.first()).1.head;
    }
    assert_eq!(map.ended_by(calm.header()), Some(calm.header().hash()));
    assert!(crate::codec::encoded_len(&map) < 10_000_000);
}

//! What an approval must be, and what the new state has. What maps make of one is tested with them.

use std::sync::Arc;

use super::*;
use crate::testing::assert_tamper_proof;

fn approve(cast: &Cast, proposal: &RefoundingProposal) -> Result<Section, Invalid> {
    let entry = proposal.approve(&cast.network, cast.root(), proposal.least_number())?;
    Ok(Section::genesis(&cast.network).advance(&cast.network, &entry)?.remove(0))
}

/// Nodes that have never been members, and whose addresses are under `prefix`.
fn fresh(cast: &Cast, prefix: Prefix, count: usize) -> Vec<u32> {
    (1000..).filter(|number| prefix.covers(&cast.address(*number))).take(count).collect()
}

#[test]
fn it_takes_a_full_set_of_candidates_however_few_of_them_were_members() {
    let (mut cast, section) = grown(SMALL, 20);
    for members in 0..=4 {
        for (newcomers, expected) in
            [(4 - members, Ok(4)), (3 - members, Err(Invalid::TooFewAdults))]
        {
            let Ok(newcomers) = usize::try_from(newcomers) else { continue };
            let numbers = (0..members as u32).chain(fresh(&cast, Prefix::ROOT, newcomers));
            let proposal = cast.proposal(&section, numbers);
            let next = approve(&cast, &proposal);
            assert_eq!(next.clone().map(|next| next.authority.seats.len()), expected);
            // They are adults, and the preferred ones, so no handover unseats them.
            assert!(next.iter().all(|s| s.adults().count() == 4 && s.members.len() == 4));
            assert!(next.iter().all(|s| s.due_handover(&SMALL).is_none()));
        }
    }
}

#[test]
fn a_proposal_is_refused_if_one_candidate_is_not_sound() {
    let (mut cast, section) = grown(SMALL, 24);
    let [zero, _] = split(&cast, &section);
    let numbers = fresh(&cast, zero.prefix(), 5);
    let sound = cast.proposal(&zero, numbers[..4].to_vec());
    let (first, other) = (&sound.candidates[0], cast.candidate(&zero, numbers[4]));
    let (invite, node) = (cast.invite(numbers[4], None), key("node", numbers[0]));
    let same_key = Join::new(&cast.network, &invite, &node, Zone::Unknown, 0);
    let (invite, thief) = (cast.invite(numbers[0], None), key("node", numbers[4]));
    let same_address = Join::new(&cast.network, &invite, &thief, Zone::Unknown, 0);
    let abroad = fresh(&cast, zero.prefix().sibling().unwrap(), 1)[0];
    let cases = [
        (other.clone(), Ok(())),
        (Candidate { consent: first.consent, ..other.clone() }, Err(Invalid::Forged)),
        (Candidate { join: same_key, ..first.clone() }, Err(Invalid::KeyInUse)),
        (Candidate { join: same_address, ..other.clone() }, Err(Invalid::AddressInUse)),
        (cast.candidate(&zero, abroad), Err(Invalid::WrongSection)),
    ];
    for (fifth, expected) in cases {
        let mut proposal = sound.clone();
        proposal.candidates.push(fifth);
        assert_eq!(approve(&cast, &proposal).map(drop), expected);
    }
    assert_tamper_proof(&other, |candidate| candidate.verify(&cast.network));
}

#[test]
fn a_section_of_which_nothing_is_left_takes_its_splits_from_a_neighbour_and_can_merge() {
    let (mut cast, section) = grown(SMALL, 24);
    let [zero, one] = split(&cast, &section);
    let known = cast.proposal(&one, fresh(&cast, one.prefix(), 4));
    let unknown = RefoundingProposal { stopped: vec![], ..known.clone() };
    assert_eq!(approve(&cast, &unknown).err(), Some(Invalid::WrongSection));
    let misplaced = RefoundingProposal { neighbour: Some(one), ..unknown.clone() };
    assert_eq!(approve(&cast, &misplaced).err(), Some(Invalid::WrongSection));
    let misplaced = RefoundingProposal { stopped: vec![zero.clone()], ..known };
    assert_eq!(approve(&cast, &misplaced).err(), Some(Invalid::WrongSection));

    let one =
        approve(&cast, &RefoundingProposal { neighbour: Some(zero.clone()), ..unknown }).unwrap();
    let (zero, sealed) = (prepare_merge(&cast, &zero), seal(&cast, &one));
    let whole = next(&cast, &zero, absorb(&cast, &zero, &sealed));
    assert_eq!(whole.refoundings, one.refoundings);
    assert_eq!((whole.refounding_number(), whole.refoundings.len()), (1, 1));
}

#[test]
fn two_stopped_sections_become_one_even_if_one_is_sealed_and_keep_their_bans() {
    let (mut cast, section) = grown(SMALL, 24);
    let [mut zero, one] = split(&cast, &section);
    let mut sealed = seal(&cast, &one);
    for side in [&mut zero, &mut sealed] {
        let banned = side.prefix().last();
        Arc::make_mut(&mut side.state).banned.insert(banned);
    }
    let proposal =
        RefoundingProposal { stopped: vec![sealed, zero], ..cast.proposal(&section, 0..4) };
    let whole = approve(&cast, &proposal).unwrap();
    assert_eq!((whole.prefix(), whole.banned.len()), (Prefix::ROOT, 2));
    assert!(!whole.sealed && whole.prepared_merge.is_none() && whole.splits.is_empty());
}

#[test]
fn numbers_only_rise_and_a_state_keeps_them_all() {
    let (mut cast, mut section) = grown(SMALL, 5);
    for number in 1..=20 {
        let proposal = cast.proposal(&section, 0..4);
        let stale = proposal.approve(&cast.network, cast.root(), number - 1);
        assert_eq!(stale.err(), Some(Invalid::Stale));
        let entry = proposal.approve(&cast.network, cast.root(), number).unwrap();
        section = section.advance(&cast.network, &entry).unwrap().remove(0);
        assert_eq!(section.generation, u64::from(number) * JUMP);
        assert_eq!(section.advance(&cast.network, &entry), Err(Invalid::Stale));
    }
    assert!(section.refoundings.iter().map(|kept| kept.number).eq(1..=20));
}

/// The two halves of a re-founded section. The 1-half is captured, and has made up many re-foundings.
fn beside_a_captured_half() -> (Cast, [Section; 2]) {
    let (mut cast, section) = grown(SMALL, 24);
    let proposal = cast.proposal(&section, 0..24);
    let [zero, mut one] = split(&cast, &approve(&cast, &proposal).unwrap());
    let genuine = *one.refoundings.last().unwrap();
    let invented = (0..1000).filter(|n| *n != 1).map(|number| Refounding { number, ..genuine });
    Arc::make_mut(&mut one.state).refoundings.extend(invented);
    (cast, [zero, one])
}

/// They would push the true ones out, and pass for orders that the root has yet to give.
#[test]
fn a_merge_takes_over_no_re_founding_that_the_root_has_not_signed() {
    let (cast, [zero, one]) = beside_a_captured_half();
    let zero = prepare_merge(&cast, &zero);
    let whole = next(&cast, &zero, absorb(&cast, &zero, &seal(&cast, &one)));
    assert!(!whole.has_obeyed(2, Prefix::ROOT), "it has obeyed an order that was never given");
    assert_eq!(whole.refoundings, zero.refoundings);
}

#[test]
fn an_order_takes_over_no_re_founding_that_the_root_has_not_signed() {
    let (mut cast, [zero, one]) = beside_a_captured_half();
    let of_captured = cast.proposal(&one, fresh(&cast, one.prefix(), 4));
    let beside = cast.proposal(&zero, fresh(&cast, zero.prefix(), 4));
    for proposal in [of_captured, RefoundingProposal { neighbour: Some(one), ..beside }] {
        let section = approve(&cast, &proposal).unwrap();
        assert_eq!(Vec::from_iter(section.refoundings.iter().map(|kept| kept.number)), [1, 2]);
    }
}

/// The commit takes its permit from the list. Elders who had decided one that nobody accepts could not go on.
#[test]
fn elders_vote_for_no_merge_whose_permit_a_captured_half_has_spoiled() {
    let (mut cast, section) = grown(SMALL, 24);
    let proposal = cast.proposal(&section, 0..24);
    let [zero, one] = split(&cast, &approve(&cast, &proposal).unwrap());
    let proposal = cast.proposal(&one, fresh(&cast, one.prefix(), 4));
    let one = approve(&cast, &proposal).unwrap();
    let later = proposal.approve(&cast.network, cast.root(), 3).unwrap().refounded().unwrap();
    let zero = prepare_merge(&cast, &zero);
    for list in [&one.refoundings | &later.refoundings, Default::default()] {
        let mut captured = one.clone();
        Arc::make_mut(&mut captured.state).refoundings = list;
        let commit = absorb(&cast, &zero, &seal(&cast, &captured));
        if let Ok(draft) = zero.draft(&cast.network, commit.into()) {
            assert_eq!(zero.advance(&cast.network, &cast.certify(draft)).err(), None);
        }
    }
}

/// Open: journal/bugs/refound-after-a-merge.md. An order has the list twice, in its state and in its approval.
#[test]
#[should_panic(expected = "the order after 4000 others does not fit a message")]
fn an_order_fits_a_message_however_many_came_before_it() {
    let (mut cast, mut section) = grown(SMALL, 5);
    let first = cast.proposal(&section, 0..4);
    for earlier in [3700, 4000] {
        for number in section.refoundings.len() as u32 + 1..=earlier {
            let order = first.approve(&cast.network, cast.root(), number).unwrap();
            Arc::make_mut(&mut section.state)
                .refoundings
                .extend(&order.refounded().unwrap().refoundings);
        }
        Arc::make_mut(&mut section.state).generation = Generation::from(earlier) * JUMP;
        let proposal = RefoundingProposal { stopped: vec![section.clone()], ..first.clone() };
        let order = proposal.approve(&cast.network, cast.root(), earlier + 1).unwrap();
        let fits = crate::codec::encoded_len(&order) <= crate::wire::MAX_CONTROL_BYTES;
        assert!(fits, "the order after {earlier} others does not fit a message");
    }
}

#[test]
fn an_approval_is_refused_with_another_root_signature_other_consents_or_any_votes() {
    let (mut cast, section) = grown(SMALL, 8);
    let [entry, other] = [0..4, 4..8].map(|numbers| {
        cast.proposal(&section, numbers).approve(&cast.network, cast.root(), 1).unwrap()
    });
    let other = other.certified.approval.as_ref().unwrap();
    assert_eq!(entry.verify(&cast.network), Ok(()));

    type Lie<'a> = &'a dyn Fn(&mut Certificate, &mut RefoundingApproval);
    let lies: [Lie; 6] = [
        &|_, approval| approval.refoundings.clear(),
        &|_, approval| approval.by_root = other.by_root,
        &|_, approval| approval.consents[3] = other.consents[3],
        &|_, approval| _ = approval.consents.pop(),
        &|certificate, _| certificate.round = 1,
        &|certificate, approval| _ = certificate.precommits.insert(0, approval.by_root),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut forged = Certified::clone(&entry.certified);
        lie(&mut forged.certificate, Arc::make_mut(forged.approval.as_mut().unwrap()));
        assert_eq!(forged.verify(&cast.network), Err(BadCertificate::NotApproved), "{number}");
    }
    let mut borrowed = Certified::clone(&cast.decide(&section, Change::empty()).0.certified);
    (borrowed.certificate, borrowed.approval) = (Certificate::default(), Some(other.clone()));
    assert_eq!(borrowed.verify(&cast.network), Err(BadCertificate::NotApproved));
}

#[test]
fn the_old_elders_may_have_gone_on_unless_more_than_f_of_them_consent() {
    let (_, section) = grown(SMALL, 8);
    for (consenting, may) in [(0, true), (1, true), (2, false)] {
        let elders = section.authority.seats[..consenting].iter().map(|seat| seat.address);
        assert_eq!(section.may_have_gone_on(&elders.collect()), may);
    }
}

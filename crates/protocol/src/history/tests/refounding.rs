//! What a mandate must be. What maps make of one is tested with them.

use std::sync::Arc;

use super::*;
use crate::Signature;

fn consent(cast: &Cast, section: &Section, number: u32) -> (Address, Signature) {
    (cast.address(number), cast.network.sign(&key("node", number), &Consent(section.slot())))
}

fn motion(cast: &Cast, section: &Section, numbers: impl IntoIterator<Item = u32>) -> Motion {
    Motion::new(section, numbers.into_iter().map(|n| consent(cast, section, n)).collect()).unwrap()
}

#[test]
fn half_of_the_adults_or_fewer_than_three_cannot_re_found() {
    let (cast, mut section) = grown(SMALL, 9);
    for (adults, needed) in [(9, 5), (8, 5), (7, 4), (6, 4), (5, 3), (4, 3), (3, 3), (2, 3)] {
        for count in 0..=adults {
            let expected = if count < needed { Err(Invalid::TooFewAdults) } else { Ok(()) };
            let verdict = motion(&cast, &section, 0..count).draft(&cast.network).map(drop);
            assert_eq!(verdict, expected, "{count} of {adults}");
        }
        let gone = Finding::Unreachable(cast.address(adults - 1));
        section = next(&cast, &section, cast.find(&section, &[gone]));
    }
}

#[test]
fn a_motion_is_refused_if_one_consent_is_not_an_adults_own_for_this_slot() {
    let (mut cast, earlier) = grown(SMALL, 5);
    let join = cast.join(&earlier, 8, None);
    let section = next(&cast, &earlier, admit(&join));
    let ready = cast.network.sign(&key("node", 2), &Ready(section.slot()));
    let cases = [
        (consent(&cast, &section, 2), Ok(())),
        ((cast.address(2), consent(&cast, &section, 1).1), Err(Invalid::Forged)),
        ((cast.address(2), ready), Err(Invalid::Forged)),
        (consent(&cast, &earlier, 2), Err(Invalid::Forged)),
        (consent(&cast, &section, 9), Err(Invalid::Forged)),
        (consent(&cast, &section, 8), Err(Invalid::NoSuchMember)),
    ];
    for (third, expected) in cases {
        let mut motion = motion(&cast, &section, 0..2);
        motion.consents.extend([third]);
        assert_eq!(motion.draft(&cast.network).map(drop), expected, "{third:?}");
    }
}

#[test]
fn a_motion_is_refused_if_its_parent_is_not_the_certified_one() {
    let (cast, section) = grown(SMALL, 8);
    let section = next(&cast, &section, Change::empty());
    let judge = |parent: &Section| motion(&cast, parent, 0..5).draft(&cast.network).map(drop);
    assert_eq!(judge(&section), Ok(()));

    let mut shrunk = section.clone();
    Arc::make_mut(&mut shrunk.state).members.remove(&cast.address(7));
    assert_eq!(judge(&shrunk), Err(Invalid::WrongHeader));
    Arc::make_mut(shrunk.certified.as_mut().unwrap()).header.outcomes = vec![shrunk.outcome()];
    assert_eq!(judge(&shrunk), Err(Invalid::Uncertified));
}

#[test]
fn a_mandate_is_refused_with_another_order_another_motion_or_any_votes() {
    let (cast, section) = grown(SMALL, 8);
    let order = |numbers| motion(&cast, &section, numbers).order(&cast.network, &key("steward", 0));
    let (entry, other) = (order(0..5).unwrap(), order(3..8).unwrap());
    let other = other.certified.mandate.as_ref().unwrap();
    let refounded = section.advance(&cast.network, &entry).unwrap().remove(0);
    assert_eq!(refounded.generation, section.generation + JUMP);
    assert!(refounded.was_refounded() && !section.was_refounded());
    let consents = &entry.certified.mandate.as_ref().unwrap().motion.consents;
    assert!(refounded.authority.seats.iter().all(|seat| consents.contains_key(&seat.address)));

    type Lie<'a> = &'a dyn Fn(&mut Certificate, &mut Mandate);
    let lies: [Lie; 4] = [
        &|_, mandate| mandate.order = other.order,
        &|_, mandate| mandate.motion = other.motion.clone(),
        &|certificate, _| certificate.round = 1,
        &|certificate, mandate| _ = certificate.precommits.insert(0, mandate.order),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut forged = Certified::clone(&entry.certified);
        lie(&mut forged.certificate, Arc::make_mut(forged.mandate.as_mut().unwrap()));
        assert_eq!(forged.verify(&cast.network), Err(BadCertificate::NoMandate), "{number}");
    }
    let mut borrowed = Certified::clone(&cast.decide(&section, Change::empty()).0.certified);
    (borrowed.certificate, borrowed.mandate) = (Certificate::default(), Some(other.clone()));
    assert_eq!(borrowed.verify(&cast.network), Err(BadCertificate::NoMandate));
}

#[test]
fn the_old_elders_may_have_gone_on_unless_more_than_f_of_them_consent() {
    let (_, section) = grown(SMALL, 8);
    for (consenting, may) in [(0, true), (1, true), (2, false)] {
        let elders = section.authority.seats[..consenting].iter().map(|seat| seat.address);
        assert_eq!(section.may_have_gone_on(&elders.collect()), may);
    }
}

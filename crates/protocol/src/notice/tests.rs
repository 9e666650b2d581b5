use super::*;
use crate::testing::{Cast, assert_tamper_proof, key};
use crate::{Params, PublicKey, codec};

fn relays(ports: impl IntoIterator<Item = u16>) -> Vec<Relay> {
    let socket = |port| std::net::SocketAddrV4::new([8, 8, 8, 8].into(), port);
    ports.into_iter().map(|port| Relay { socket: socket(port), key: PublicKey([1; 32]) }).collect()
}

fn item(number: u32) -> Item {
    Hash::of("item", &number).0
}

/// One notice in each series.
fn all_three(cast: &Cast) -> Notices {
    let (network, mut notices) = (&cast.network, Notices::default());
    notices.amend_root(network, cast.root(), |n| n.contacts = vec!["a:1".into()]).unwrap();
    notices
        .amend_steward_slightly(network, &cast.steward().secret, |n| n.relays = relays([1]))
        .unwrap();
    notices.amend_service(network, cast.service(), |_| {}).unwrap();
    notices
}

fn fault(cast: &Cast, known: &Notices, shown: &Notices) -> Option<BadNotice> {
    let mut after = known.clone();
    let (taken, fault) = after.merge_checked(&cast.network, shown);
    assert!(!taken && after == *known);
    fault
}

#[test]
fn a_notice_is_refused_if_altered_or_from_another_network_or_series() {
    let cast = Cast::new(Params::default());
    let notices = all_three(&cast);
    assert_tamper_proof(&notices, |shown| {
        let taken = Notices::newest(&cast.network, [shown]);
        taken == *shown
            && taken.versions().service.number > 0
            && taken.brief() != Notices::default()
            && [taken.versions().root, taken.versions().steward].iter().all(|v| v.number > 0)
    });
    assert_eq!(Notices::newest(&cast.other_network(), [&notices]), Notices::default());
    for signer in [cast.root(), cast.service(), &key("node", 0)] {
        let forged = forge_steward(&cast.network, signer, (0, 2), notices.steward());
        assert_eq!(fault(&cast, &notices, &forged), Some(BadNotice::Forged("steward")));
        let refused = notices.clone().amend_steward(&cast.network, signer, |_| {});
        assert_eq!(refused, Err(BadNotice::WrongKey("steward")));
    }
    assert_tamper_proof(&cast.steward().issuer, |issuer| issuer.verify(&cast.network));
}

#[test]
fn an_earlier_notice_changes_nothing_and_of_two_with_one_number_all_choose_the_same() {
    let cast = Cast::new(Params::default());
    let first = all_three(&cast);
    let [one, other] = [2, 3].map(|port| {
        let (mut next, key) = (first.clone(), &cast.steward().secret);
        next.amend_steward(&cast.network, key, |n| n.name_relays(relays([port]))).unwrap();
        next
    });
    assert_eq!(one.steward().former_relays, relays([1]));
    assert_eq!([&first, &one].map(|shown| fault(&cast, &one, shown)), [None; 2]);
    let newest = |all| Notices::newest(&cast.network, all);
    assert_eq!(newest([&one, &other]), newest([&other, &one]));
}

#[test]
fn the_root_undoes_a_thiefs_notice_whatever_its_number_or_epoch() {
    let cast = Cast::new(Params::default());
    let (network, stolen, honest) = (&cast.network, &cast.steward().secret, all_three(&cast));
    let lie = StewardNotice { relays: relays([666]), ..StewardNotice::default() };
    let later_epoch = forge_steward(network, stolen, (1, 1), &lie);
    assert_eq!(fault(&cast, &honest, &later_epoch), Some(BadNotice::Forged("steward")));
    let theft = forge_steward(network, stolen, (0, u64::MAX), &lie);
    let mut victim = Notices::newest(network, [&honest, &theft]);
    assert_eq!(victim.steward(), &lie);
    assert_eq!(victim.amend_steward(network, stolen, |_| {}), Err(BadNotice::Exhausted("steward")));

    let (mut cure, new) = (honest.clone(), key("steward", 1));
    let steward = Some(RoleKey { epoch: 1, key: new.public() });
    cure.amend_root(network, cast.root(), |n| n.steward = steward).unwrap();
    // The root's word counts alone, even beside a notice that is refused.
    let beside = Notices { steward: later_epoch.steward, ..cure.clone() };
    assert!(victim.merge(network, &beside));
    assert_eq!(victim, cure);
    assert_eq!(victim.versions().service, honest.versions().service);
    assert_eq!(fault(&cast, &victim, &theft), Some(BadNotice::Replaced("steward")));
    cure.amend_steward(network, &new, |n| n.relays = relays([1])).unwrap();
    assert!(victim.merge(network, &cure) && victim.steward() == honest.steward());

    let service = Some(RoleKey { epoch: 1, key: key("service", 1).public() });
    cure.amend_root(network, cast.root(), |n| n.service = service).unwrap();
    assert_eq!((cure.versions().service.number, cure.steward()), (0, honest.steward()));
}

#[test]
fn a_notice_that_would_cost_too_much_is_refused() {
    let cast = Cast::new(Params::default());
    let steward = |content: StewardNotice| {
        let shown = forge_steward(&cast.network, &cast.steward().secret, (0, 1), &content);
        Notices::default().merge_checked(&cast.network, &shown).1
    };
    let named =
        |relays, former_relays| StewardNotice { relays, former_relays, ..Default::default() };
    assert_eq!(steward(named(relays(0..5), relays(0..5))), None);
    for (now, before) in [(relays(0..6), vec![]), (vec![], relays(0..6)), (relays([1, 1]), vec![])]
    {
        assert_eq!(steward(named(now, before)), Some(BadNotice::Relays));
    }
    for (pieces, fault) in [(128, None), (129, Some(BadNotice::TooLarge))] {
        let revoked = codec::decode(&codec::encode(&vec![Hash([1; 32]); pieces])).unwrap();
        assert_eq!(steward(StewardNotice { revoked, ..Default::default() }), fault);
    }
    let root = |contacts| {
        Notices::default().amend_root(&cast.network, cast.root(), |n| n.contacts = contacts)
    };
    assert_eq!(root(vec![String::new(); 6]), Err(BadNotice::Contacts));
    assert_eq!(root(vec!["a".repeat(16 * 1024)]), Err(BadNotice::TooLarge));
}

#[test]
fn fields_of_a_later_release_are_passed_on_and_missing_ones_read_as_their_default() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Later(StewardNotice, Vec<u64>);
    impl Series for Later {
        const SIGNER: &'static str = "steward";
    }
    fn reread<A: Series, B: Series>(signed: &Signed<A>) -> Signed<B> {
        codec::decode(&codec::encode(signed)).unwrap()
    }
    let cast = Cast::new(Params::default());
    let known = all_three(&cast);
    let later = Later(known.steward().clone(), vec![7]);
    let steward = reread(&Signed::new(&cast.network, &cast.steward().secret, 0, 2, &later));
    let taken = Notices::newest(&cast.network, [&Notices { steward, ..Notices::default() }]);
    assert_eq!(taken.steward(), known.steward());
    assert_eq!(reread::<_, Later>(&taken.steward).content.1, [7]);
    assert!(reread::<_, Later>(&known.steward).content.1.is_empty());
    let defaults = <(RootNotice, StewardNotice, ServiceNotice)>::default();
    assert!(codec::encode(&defaults).iter().all(|byte| *byte == 0));
}

#[test]
fn a_list_spreads_in_pieces_and_proves_what_it_has_and_lacks() {
    let cast = Cast::new(Params::default());
    for (count, pieces_expected) in [(0, 0), (1, 1), (6, 1), (4095, 1), (4096, 2), (9000, 3)] {
        let (list, pieces) = List::new((0..count).map(item));
        assert_eq!(pieces.len(), pieces_expected);
        let (mut giver, mut taker) = (Notices::default(), Notices::default());
        giver.amend_root(&cast.network, cast.root(), |n| n.kept = list.clone()).unwrap();
        assert_eq!(giver.contains(&list, &item(0)), (count == 0).then_some(false));
        assert!(!giver.add_pieces(&List::new([item(10_000)]).1));
        giver.add_pieces(&pieces);
        for _ in 0..=pieces.len() {
            let sent = codec::encode(&giver.swap(Some(&taker.swap(None))));
            assert!(taker.merge(&cast.network, &codec::decode::<Swap>(&sent).unwrap().gives));
        }
        assert!(taker == giver && taker.items(&list).count() == count as usize);
        for number in count.saturating_sub(10)..count + 10 {
            let proofs = Vec::from_iter(taker.prove(&list, &item(number)));
            assert!(proofs.iter().all(ListProof::is_bounded));
            assert_eq!(list.contains(&item(number), &proofs), Some(number < count));
            assert_eq!(taker.contains(&list, &item(number)), Some(number < count));
        }
    }
}

#[test]
fn a_proof_shows_nothing_if_altered_or_for_another_item_or_list() {
    let (list, pieces) = List::new((0..20).map(item));
    let proof = pieces[0].prove(&item(3)).unwrap();
    let shows = |list: &List, number, proof: &ListProof| {
        list.contains(&item(number), std::slice::from_ref(proof))
    };
    assert_tamper_proof(&proof, |proof| shows(&list, 3, proof).is_some());
    assert!((0..20).all(|number| shows(&list, number, &proof) == (number == 3).then_some(true)));
    assert_eq!(shows(&List::new((0..21).map(item)).0, 3, &proof), None);
}

#[test]
fn no_number_of_the_roots_brings_a_replaced_key_back() {
    let cast = Cast::new(Params::default());
    let (network, new) = (&cast.network, Some(RoleKey { epoch: 1, key: key("new", 0).public() }));
    let mut backup = Notices::default();
    for _ in 0..3 {
        backup.amend_root(network, cast.root(), |_| {}).unwrap();
    }
    for keys in [(new, None), (None, new)] {
        let mut newest = Notices::default();
        newest.amend_root(network, cast.root(), |n| (n.steward, n.service) = keys).unwrap();
        assert_eq!(Notices::newest(network, [&newest, &backup]), newest);
        assert_eq!(Notices::newest(network, [&backup, &newest]), newest);
    }
}

#[test]
fn nothing_that_a_backup_signs_offline_undoes_a_purge() {
    let cast = Cast::new(Params::default());
    let (network, root, mut newest) = (&cast.network, cast.root(), Notices::default());
    for purges in 1..=2 {
        let mut backup = newest.clone();
        let (list, _) = List::new((1..=purges).map(|number| [number; 32]));
        newest.amend_root(network, root, |n| n.purged = list).unwrap();
        for epoch in 1..=3 {
            let new = Some(RoleKey { epoch, key: key("new", epoch).public() });
            backup.amend_root(network, root, |n| (n.steward, n.service) = (new, new)).unwrap();
            assert!(Notices::newest(network, [&newest, &backup]) == newest, "a purge is undone");
            assert_eq!(Notices::newest(network, [&backup, &newest]), newest);
        }
    }
}

/// Two copies of the steward's folder have each replaced the key, and so both name epoch 1.
#[test]
fn a_notice_goes_with_its_key_although_the_epoch_stays() {
    let cast = Cast::new(Params::default());
    let network = &cast.network;
    let [loser, winner] = [1, 2].map(|copy| {
        let (mut notices, new) = (Notices::default(), key("new", copy));
        let named = Some(RoleKey { epoch: 1, key: new.public() });
        let name = |n: &mut RootNotice| (n.steward, n.service) = (named, named);
        (0..copy).for_each(|_| notices.amend_root(network, cast.root(), name).unwrap());
        for _ in copy..3 {
            notices.amend_steward(network, &new, |_| {}).unwrap();
            notices.amend_service(network, &new, |_| {}).unwrap();
        }
        notices
    });
    assert_eq!(Notices::newest(network, [&winner, &loser]), winner);
    assert!(Notices::newest(network, [&loser, &winner]) == winner, "a void notice is kept");
}

#[test]
fn no_run_of_slight_amendments_changes_which_of_two_copies_wins() {
    let cast = Cast::new(Params::default());
    let (network, key) = (&cast.network, &cast.steward().secret);
    let revoking = |revoked| {
        let mut notices = Notices::default();
        notices.amend_steward(network, key, |n| n.revoked = List::new([item(revoked)]).0).unwrap();
        notices
    };
    let mut copies = [Notices::default(), revoking(1), revoking(2)];
    copies.sort_by_key(|copy| copy.versions().steward);
    for at in 0..2 {
        let mut old = copies[at].clone();
        (0..100).for_each(|_| old.amend_steward_slightly(network, key, |_| {}).unwrap());
        assert!(old.differs_slightly(&copies[at]) && !old.differs_slightly(&copies[at + 1]));
        assert!(old.versions().is_ahead_of(copies[at].versions()));
        assert!(!copies[at + 1].clone().merge(network, &old));
    }
}

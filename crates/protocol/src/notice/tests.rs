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
        .amend_steward_by(network, &cast.steward().secret, Step::Minor, |n| n.relays = relays([1]))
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
    let bytes = |more| {
        let later = Later(known.steward().clone(), more);
        codec::encode(&Signed::new(&cast.network, &cast.steward().secret, 0, 2, &later))
    };
    let earlier = Signed::new(&cast.network, &cast.steward().secret, 0, 2, known.steward());
    assert_eq!(bytes(vec![]), codec::encode(&earlier));
    assert_ne!(bytes(vec![0]), codec::encode(&earlier));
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

/// Whether a node of 0.4.0 has the lists after one message from a steward that withdraws and purges so many chunks.
fn has_lists_after_one_push(count: u32) -> bool {
    let (cast, mut giver) = (Cast::new(Params::default()), Notices::default());
    let [withdrawn, purged] = [0, 1].map(|first| List::new((first..count).map(item)));
    giver
        .amend_steward(&cast.network, &cast.steward().secret, |n| n.withdrawn = withdrawn.0)
        .unwrap();
    giver.amend_root(&cast.network, cast.root(), |n| n.purged = purged.0).unwrap();
    giver.add_pieces(&[withdrawn.1, purged.1].concat());
    let sent = giver.first_offer(Versions::default()).unwrap();
    assert!(codec::encoded_len(&sent) < crate::wire::MAX_CONTROL_BYTES);
    let taker = Notices::newest(&cast.network, [&sent.gives]);
    assert_eq!(taker.versions(), giver.versions());
    taker.has_takedown_lists()
}

#[test]
fn a_steward_that_is_killed_leaves_no_notice_without_its_list() {
    assert!(has_lists_after_one_push(2) && has_lists_after_one_push(4095));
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
        (0..100).for_each(|_| old.amend_steward_by(network, key, Step::Minor, |_| {}).unwrap());
        assert!(old.differs_slightly(&copies[at]) && !old.differs_slightly(&copies[at + 1]));
        assert!(old.versions().is_ahead_of(copies[at].versions()));
        assert!(!copies[at + 1].clone().merge(network, &old));
    }
}

fn checkpoint(generation: u64) -> Checkpoint {
    let point = Point { authority: Hash([1; 32]), generation, head: Hash([2; 32]) };
    Checkpoint::new([(crate::Prefix::ROOT, point)].into()).unwrap()
}

#[test]
fn a_checkpoint_counts_only_with_both_signatures() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (network, second) = (&cast.network, cast.second_key(&notices));
    let proposal = notices.propose(network, cast.service(), checkpoint(1)).unwrap();
    assert_eq!(notices.service().checkpoint(), None);

    let (service, forged) = (notices.service_key(network), Err(BadNotice::Forged("service")));
    let homemade = SecondKey::new(network, cast.service(), service, cast.service().clone());
    let later = RoleKey { epoch: 1, ..service };
    let anothers = SecondKey::new(network, cast.root(), later, second.secret.clone());
    for key in [homemade, anothers] {
        assert!(!key.verify(network, service));
        assert_eq!(notices.countersign(network, &key, proposal.clone()), forged);
    }
    for unproposed in [
        Proposal { checkpoint: checkpoint(2), ..proposal.clone() },
        Proposal { number: 2, ..proposal.clone() },
    ] {
        assert_eq!(notices.countersign(network, &second, unproposed), forged);
    }

    notices.countersign(network, &second, proposal).unwrap();
    assert_tamper_proof(&notices, |shown| {
        Notices::newest(network, [shown]) == *shown && shown.service().checkpoint().is_some()
    });
    notices.propose(network, cast.service(), checkpoint(2)).unwrap();
    assert_eq!(notices.service().checkpoint(), Some(&checkpoint(1)));
}

#[test]
fn neither_key_alone_alters_a_checkpoint_takes_it_away_or_brings_an_earlier_one_back() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (network, mut contents) = (&cast.network, vec![ServiceNotice::default()]);
    for generation in [1, 2] {
        cast.sign_checkpoint(&mut notices, cast.service(), checkpoint(generation)).unwrap();
        contents.push(notices.service().clone());
    }
    // A proposal that a thief of either key has made, beside the signatures of the true checkpoint.
    let own = notices.clone().propose(network, cast.service(), checkpoint(3)).unwrap();
    for number in [2, 3] {
        let mut altered = notices.service().clone();
        altered.countersigned.as_mut().unwrap().proposal = Proposal { number, ..own.clone() };
        contents.push(altered);
    }
    let numbers = [0, 1, 2, 3, u32::MAX.into()];
    let numbers = numbers.map(|high: u64| numbers.map(|low| high << 32 | low)).concat();
    for key in [cast.service(), &cast.second_key(&notices).secret] {
        for (content, number) in contents.iter().flat_map(|c| numbers.iter().map(move |n| (c, n))) {
            let service = Signed::new(network, key, 0, *number, content);
            let theft = Notices { service, ..Notices::default() };
            for order in [[&notices, &theft], [&theft, &notices]] {
                let taken = Notices::newest(network, order);
                assert_eq!(taken.service().checkpoint(), Some(&checkpoint(2)), "{number:x}");
                // Nor can the second key use up the service's numbers.
                assert!(key == cast.service() || taken == notices, "{number:x}");
            }
        }
    }
}

#[test]
fn a_proposal_can_be_countersigned_after_later_ones_and_a_new_key_voids_it() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (network, second) = (&cast.network, cast.second_key(&notices));
    let [first, _] =
        [1, 2].map(|at| notices.propose(network, cast.service(), checkpoint(at)).unwrap());
    notices.countersign(network, &second, first.clone()).unwrap();
    assert_eq!(notices.service().checkpoint(), Some(&checkpoint(1)));

    let new = key("service", 1);
    let named = Some(RoleKey { epoch: 1, key: new.public() });
    notices.amend_root(network, cast.root(), |n| n.service = named).unwrap();
    assert_eq!(notices.service().checkpoint(), None);
    assert!(notices.countersign(network, &cast.second_key(&notices), first).is_err());
    let proposal = notices.propose(network, &new, checkpoint(3)).unwrap();
    assert!(notices.countersign(network, &second, proposal).is_err());
}

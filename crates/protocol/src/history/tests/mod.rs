mod busy_names;
mod certificates;
mod evidence;
mod names;
mod refounding;
mod registers;
mod revocation;
mod rules;
mod seats;
mod sizes;
mod state;

use std::collections::BTreeMap;

use super::*;
use crate::testing::{Cast, key};
use crate::{Address, Hash, Params, Prefix, Zone};

const SMALL: Params = Params { elders: 4, split_at: 6, merge_at: 5, spares: 0, chunk_kib: 1 };
const PROMOTE: Intent = Intent::Serve(crate::Radius::UNLIMITED);
const LEAVE: Intent = Intent::Leave;

/// The root with nodes 0 to `count` - 1 as adults, and its preferred elders seated.
fn grown(params: Params, count: u32) -> (Cast, Section) {
    let mut cast = Cast::new(params);
    let (_, section) = cast.grow(&Section::genesis(&cast.network), 1..count);
    let ready = cast.ready(&section, &section.due_handover(&params).unwrap());
    let section = next(&cast, &section, Change::Handover { ready });
    (cast, section)
}

fn next(cast: &Cast, section: &Section, change: Change) -> Section {
    cast.decide(section, change).1.remove(0)
}

fn judge(cast: &Cast, section: &Section, change: Change) -> Result<(), Invalid> {
    section.draft(&cast.network, change.into()).map(drop)
}

fn admit(join: &Join) -> Change {
    Change::Batch(Batch { joins: vec![join.clone()], ..Batch::default() })
}

fn grant(member_request: MemberRequest) -> Change {
    Change::Batch(Batch { member_requests: vec![member_request], ..Batch::default() })
}

fn split(cast: &Cast, section: &Section) -> [Section; 2] {
    cast.decide(section, cast.succession(section).unwrap()).1.try_into().unwrap()
}

fn prepare_merge(cast: &Cast, section: &Section) -> Section {
    let reports = cast.reports(section, &[Observation::MergeAsked(0)]);
    next(cast, section, Change::PrepareMerge { depth: 0, reports })
}

fn seal(cast: &Cast, section: &Section) -> Section {
    let section = prepare_merge(cast, section);
    next(
        cast,
        &section,
        Change::Seal { reports: cast.reports(&section, &[Observation::SiblingWaits]) },
    )
}

fn absorb(cast: &Cast, section: &Section, sealed: &Section) -> Change {
    let reports = cast.reports(section, &[Observation::SiblingSealed(sealed.head())]);
    Change::CommitMerge { sealed: sealed.clone(), reports }
}

#[test]
fn a_young_network_has_1_4_7_and_so_on_up_to_19_elders() {
    let mut cast = Cast::new(Params::default());
    let mut section = Section::genesis(&cast.network);
    for adults in 2..=22 {
        section = cast.grow(&section, [adults - 1]).1;
        let expected = [19, 16, 13, 10, 7, 4, 1].into_iter().find(|n| *n <= adults).unwrap();
        assert_eq!(section.preferred(&Params::default(), Prefix::ROOT).len(), expected as usize);
    }
}

#[test]
fn a_join_admits_once() {
    let (mut cast, section) = grown(SMALL, 5);
    let join = cast.join(&section, 9, None);
    let joined = next(&cast, &section, admit(&join));
    assert_eq!(judge(&cast, &joined, admit(&join)), Err(Invalid::AddressInUse));

    let leave = cast.member_request(&joined, cast.address(9), Intent::Leave);
    let mut section = next(&cast, &joined, grant(leave));
    for _ in 0..2 * State::JOIN_WINDOW {
        assert_eq!(judge(&cast, &section, admit(&join)), Err(Invalid::Stale));
        section = next(&cast, &section, Change::empty());
    }
    assert!(section.departures.is_empty(), "the state does not grow with old departures");
    let again = cast.join(&section, 9, None);
    let section = next(&cast, &section, admit(&again));
    assert_eq!(judge(&cast, &section, grant(leave)), Err(Invalid::Stale));
}

#[test]
fn a_join_needs_this_steward_and_both_keys() {
    let (mut cast, section) = grown(SMALL, 5);
    let join = cast.join(&section, 9, None);
    let foreign = Cast::with_scheme(SMALL, 1, &crate::crypto::Ed25519).invite(9, None);
    let forged = [
        Join::new(&cast.network, &foreign, &key("node", 9), Zone::Unknown, section.generation),
        Join { key: key("node", 10).public(), ..join.clone() },
        Join { zone: Zone::V4([8, 8]), ..join },
    ];
    for join in forged {
        assert_eq!(judge(&cast, &section, admit(&join)), Err(Invalid::Forged));
    }
    let invite = cast.invite(9, None);
    let twin =
        Join::new(&cast.network, &invite, &key("node", 1), Zone::Unknown, section.generation);
    assert_eq!(judge(&cast, &section, admit(&twin)), Err(Invalid::KeyInUse));
}

#[test]
fn a_removal_needs_a_quorum_of_this_slot() {
    let (cast, section) = grown(SMALL, 8);
    let removal = cast.find(&section, &[Observation::Unreachable(cast.address(3))]);
    assert!(!next(&cast, &section, removal.clone()).members.contains_key(&cast.address(3)));

    let later = next(&cast, &section, Change::empty());
    assert_eq!(judge(&cast, &later, removal.clone()), Err(Invalid::NoEvidence));
    let Change::Batch(mut batch) = removal else { unreachable!() };
    let (_, last) = batch.reports.pop_last().unwrap();
    assert_eq!(judge(&cast, &section, Change::Batch(batch.clone())), Err(Invalid::NoEvidence));
    batch.reports.insert(3, last);
    assert_eq!(judge(&cast, &section, Change::Batch(batch)), Err(Invalid::NoEvidence));
}

#[test]
fn a_seat_outlasts_its_member_until_its_successors_are_ready() {
    let (cast, section) = grown(SMALL, 8);
    let elder = section.authority.seats[0];
    let removed =
        next(&cast, &section, cast.find(&section, &[Observation::Unreachable(elder.address)]));
    assert_eq!(removed.authority, section.authority);

    let Some(Change::Handover { mut ready }) = cast.succession(&removed) else { unreachable!() };
    let handed = next(&cast, &removed, Change::Handover { ready: ready.clone() });
    assert!(!handed.knows(&elder.key));
    ready.pop_first();
    assert_eq!(judge(&cast, &removed, Change::Handover { ready }), Err(Invalid::NotReady));
}

#[test]
fn a_handover_needs_a_quorum_of_the_new_elders() {
    let (cast, section) = grown(SMALL, 5);
    let gone = Observation::Unreachable(section.authority.seats[0].address);
    let section = next(&cast, &section, cast.find(&section, &[gone]));
    let seats = section.due_handover(&SMALL).unwrap();
    let (kept, new): (Vec<Seat>, Vec<Seat>) =
        seats.iter().partition(|seat| section.authority.seats.contains(seat));
    let without = |section: &Section, silent: &[Seat]| {
        let mut ready = cast.ready(section, &seats);
        ready.extend(silent.iter().map(|seat| (seat.address, None)));
        judge(&cast, section, Change::Handover { ready })
    };
    assert_eq!(without(&section, &new), Ok(()));
    assert_eq!(without(&section, &kept[..1]), Ok(()));
    assert_eq!(without(&section, &kept[..2]), Err(Invalid::NotReady), "more than f");

    let inactive =
        next(&cast, &section, cast.find(&section, &[Observation::Inactive(new[0].address)]));
    assert_eq!(without(&inactive, &[new[0], kept[0]]), Err(Invalid::NotReady), "more than f");
}

#[test]
fn a_split_needs_a_quorum_of_each_childs_elders() {
    let (cast, section) = grown(SMALL, 30);
    let [(_, zero), (_, one)] = section.due_split(&SMALL).unwrap();
    let without = |silent: &[Seat]| {
        let mut split = cast.succession(&section).unwrap();
        let Change::Split { ready, .. } = &mut split else { unreachable!() };
        ready.extend(silent.iter().map(|seat| (seat.address, None)));
        judge(&cast, &section, split)
    };
    assert_eq!(without(&[zero[0], one[0]]), Ok(()));
    assert_eq!(without(&zero[..2]), Err(Invalid::NotReady));
    assert_eq!(without(&one[..2]), Err(Invalid::NotReady));
}

#[test]
fn a_ban_follows_the_key_out_of_the_section_and_is_for_good() {
    let (mut cast, section) = grown(SMALL, 8);
    let (liar, slot) = (cast.address(3), section.slot());
    let vote = |round, value| {
        let vote = Vote { slot, round, kind: VoteKind::Prevote, value };
        SignedVote::new(&cast.network, &key("node", 3), vote)
    };
    let ban = |evidence| Change::Batch(Batch { bans: vec![evidence], ..Batch::default() });
    let value = Some(Hash([1; 32]));
    let left = next(&cast, &section, grant(cast.member_request(&section, liar, Intent::Leave)));
    for innocent in
        [Equivocation(vote(0, None), vote(0, None)), Equivocation(vote(0, None), vote(1, value))]
    {
        assert_eq!(judge(&cast, &left, ban(innocent)), Err(Invalid::Forged));
    }
    let banned = next(&cast, &left, ban(Equivocation(vote(0, None), vote(0, value))));
    let join = cast.join(&banned, 3, None);
    assert_eq!(judge(&cast, &banned, admit(&join)), Err(Invalid::Banned));
}

#[test]
fn demotions_stop_at_the_floor() {
    let (cast, section) = grown(SMALL, 6);
    let refusals: Vec<_> = (1..3).map(|n| Observation::Refuses(cast.address(n))).collect();
    assert_eq!(judge(&cast, &section, cast.find(&section, &refusals[..1])), Ok(()));
    assert_eq!(judge(&cast, &section, cast.find(&section, &refusals)), Err(Invalid::TooFewAdults));
}

#[test]
fn no_zone_has_more_than_f_seats_while_others_can_serve() {
    let params = Params { elders: 7, split_at: 99, merge_at: 7, ..SMALL };
    let mut cast = Cast::new(params);
    let mut section = Section::genesis(&cast.network);
    let zone =
        |n: u32| Zone::labelled(if n < 7 { ["a", "b", "c"][n as usize % 3] } else { "big" }).ok();
    let joins = (1..40).map(|n| cast.join(&section, n, zone(n))).collect();
    section = next(&cast, &section, Change::Batch(Batch { joins, ..Batch::default() }));
    let member_requests = (1..40)
        .map(|n| {
            cast.member_request(&section, cast.address(n), Intent::Serve(crate::Radius::UNLIMITED))
        })
        .collect();
    section = next(&cast, &section, Change::Batch(Batch { member_requests, ..Batch::default() }));

    let mut seats = BTreeMap::<Zone, Vec<Address>>::new();
    for seat in section.preferred(&params, Prefix::ROOT) {
        seats.entry(section.members[&seat.address].zone).or_default().push(seat.address);
    }
    assert!(seats.values().all(|seats| seats.len() <= 2), "{seats:?}");

    let rare: Vec<_> = (1..7).map(|n| Observation::Inactive(cast.address(n))).collect();
    section = next(&cast, &section, cast.find(&section, &rare));
    let preferred = section.preferred(&params, Prefix::ROOT);
    assert!(preferred.iter().all(|seat| !section.ranked_last.contains_key(&seat.address)));
}

#[test]
fn a_merge_takes_the_later_generation_and_everyone() {
    let (cast, root) = grown(SMALL, 24);
    let [zero, one] = split(&cast, &root);
    assert_eq!([zero.generation, one.generation], [root.generation + 1; 2]);
    assert_ne!(zero.slot(), one.slot());

    let sealed = seal(&cast, &next(&cast, &one, Change::empty()));
    assert_eq!(judge(&cast, &sealed, Change::empty()), Err(Invalid::Sealed));
    assert_eq!(judge(&cast, &zero, absorb(&cast, &zero, &sealed)), Err(Invalid::NotDue));
    let zero = prepare_merge(&cast, &zero);
    assert_eq!(zero.merge_observation(&sealed), Some(Observation::SiblingSealed(sealed.head())));
    let merged = next(&cast, &zero, absorb(&cast, &zero, &sealed));
    assert_eq!((merged.generation, merged.prepared_merge), (sealed.generation + 1, None));
    assert_eq!((&merged.members, &merged.authority.seats), (&root.members, &zero.authority.seats));
}

#[test]
fn a_seal_from_an_earlier_life_is_refused_even_if_a_quorum_reports_it() {
    let (cast, root) = grown(SMALL, 24);
    let [zero, one] = split(&cast, &root);
    let (zero, sealed) = (prepare_merge(&cast, &zero), seal(&cast, &one));
    let [zero, _] = split(&cast, &next(&cast, &zero, absorb(&cast, &zero, &sealed)));
    assert_eq!(zero.merge_observation(&sealed), None);
    let zero = prepare_merge(&cast, &zero);
    assert_eq!(judge(&cast, &zero, absorb(&cast, &zero, &sealed)), Err(Invalid::Stale));
}

#[test]
fn a_merge_prepare_forbids_a_split() {
    let (cast, root) = grown(SMALL, 60);
    let [zero, _] = split(&cast, &root);
    assert!(zero.due_split(&SMALL).is_some());
    assert!(prepare_merge(&cast, &zero).due_split(&SMALL).is_none());
}

#[test]
fn only_a_quorum_of_the_sitting_elders_certifies() {
    let (cast, section) = grown(SMALL, 8);
    let (entry, after) = cast.decide(&section, Change::empty());
    let mut short = Certified::clone(&entry.certified);
    short.certificate.precommits.pop_first();
    let mut moved = Certified::clone(&entry.certified);
    moved.certificate.round += 1;
    for certified in [short, moved] {
        let entry = Entry { certified: certified.into(), ..entry.clone() };
        assert_eq!(section.advance(&cast.network, &entry), Err(Invalid::Uncertified));
    }
    assert_eq!(after[0].advance(&cast.network, &entry), Err(Invalid::WrongHeader));
}

//! A section whose quorum is gone for good is re-founded.

use sectionstore_protocol::client::ReadError;
use sectionstore_protocol::history::{
    Candidate, Entry, JUMP, RefoundingProposal, Section, Summons,
};
use sectionstore_protocol::node::REFOUND_AFTER;
use sectionstore_protocol::wire::{ConsentStatus, Note, NoteBody, Reply, Request, Response};
use sectionstore_protocol::{Address, Contact, Hash, Prefix};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Direction, HostId, Message, Setup, World, secs};

use crate::words::*;

/// A re-founding with its members' contacts.
pub type Approved = (Entry, Vec<Contact>);

fn consent_statuses(world: &mut World, nodes: &[HostId]) -> Vec<ConsentStatus> {
    let consent_status = |node: &HostId| match world.ask(*node, Request::Consent).unwrap().response
    {
        Response::ConsentStatus(consent_status) => consent_status,
        other => panic!("{node:?} answers {other:?}"),
    };
    nodes.iter().map(consent_status).collect()
}

/// Asks the `nodes` for their consent, and waits as long as they want.
fn wait(world: &mut World, nodes: &[HostId]) {
    consent_statuses(world, nodes);
    world.run_for(REFOUND_AFTER + secs(1));
}

/// Adds the consents of the `nodes` to the proposal, and signs it.
fn sign(
    world: &mut World,
    mut proposal: RefoundingProposal,
    nodes: &[HostId],
    number: u32,
) -> Approved {
    let mut contacts = Vec::new();
    for (node, consent_status) in nodes.iter().zip(consent_statuses(world, nodes)) {
        let ConsentStatus::Consents(said) = consent_status else {
            panic!("{node:?} says {consent_status:?}")
        };
        let summons = summons(world, &said.0);
        proposal.candidates.push(summon(world, *node, summons).expect("it has just offered to"));
        contacts.push(said.1);
    }
    (proposal.approve(world.network(), world.cast().root(), number).unwrap(), contacts)
}

fn summons(world: &World, Candidate { join, consent }: &Candidate) -> Summons {
    Summons::new(world.network(), world.cast().root(), join.key, consent.slot)
}

/// The `node` as a candidate, if it answers `summons` with its consent.
pub fn summon(world: &mut World, node: HostId, summons: Summons) -> Option<Candidate> {
    match world.ask(node, Request::ConsentTo(summons)).unwrap().response {
        Response::ConsentStatus(ConsentStatus::Consents(said)) => {
            Some(said.0).filter(|it| it.consent.verify(world.network(), &it.join.key))
        }
        _ => None,
    }
}

fn proposal(section: &Section) -> RefoundingProposal {
    let (prefix, stopped) = (section.prefix(), vec![section.clone()]);
    RefoundingProposal { prefix, stopped, neighbour: None, candidates: Vec::new() }
}

/// The first re-founding of a network, by the `survivors` of `section`.
pub fn approve(world: &mut World, section: &Section, survivors: &[HostId]) -> Approved {
    approve_as(world, section, survivors, 1)
}

/// The same with any `number`.
pub fn approve_as(
    world: &mut World,
    section: &Section,
    survivors: &[HostId],
    number: u32,
) -> Approved {
    wait(world, survivors);
    sign(world, proposal(section), survivors, number)
}

/// One member is told, and the others must hear it from that one.
pub fn deliver(world: &mut World, (entry, contacts): Approved, member: HostId) {
    world.expect_refounding(&entry);
    assert!(
        world.ask(member, Request::Refound { entry, contacts }).unwrap().tip.generation >= JUMP
    );
}

/// Starts nodes that ask to join `section`, which admits nobody.
fn invite(world: &mut World, section: &Section, count: usize) -> Vec<HostId> {
    let fresh = (0..count).map(|_| world.add_node_under(section.prefix())).collect();
    world.run_for(secs(60));
    fresh
}

/// Four sections of ten, with four elders each.
pub fn quarters(seed: u32) -> World {
    let mut world = World::new(Setup::new(seed).sections(4, 8, 7));
    ["00", "01", "10", "11"].into_iter().for_each(|bits| fill(&mut world, prefix(bits), 10));
    world.calm_down();
    assert_eq!(world.sections().len(), 4);
    world
}

/// The chunks that a running node still has.
fn surviving(world: &World, chunks: &[Address]) -> Vec<Address> {
    chunks.iter().filter(|chunk| !world.keepers(chunk).is_empty()).copied().collect()
}

/// Kills `count` elders of `section`, and gives those and the other members.
pub fn behead(world: &mut World, section: &Section, count: usize) -> (Vec<HostId>, Vec<HostId>) {
    let dead = world.elders(section)[..count].to_vec();
    dead.iter().for_each(|elder| world.kill(*elder));
    let survivors = world.members(section).into_iter().filter(|node| !dead.contains(node));
    let survivors = survivors.collect();
    (dead, survivors)
}

#[test]
fn nobody_consents_while_there_is_a_quorum_or_after_a_short_loss_of_it() {
    let mut world = one_section(1, 4, 8);
    let section = root(&world);
    let (dead, survivors) = behead(&mut world, &section, 2);
    let waits = |world: &mut World, at_least| {
        let is_waiting = |s: &ConsentStatus| matches!(s, ConsentStatus::Waits { seconds } if *seconds >= at_least);
        consent_statuses(world, &survivors).iter().all(is_waiting)
    };
    assert!(waits(&mut world, REFOUND_AFTER.as_secs()));
    world.run_for(REFOUND_AFTER - secs(60));
    assert!(waits(&mut world, 1));

    dead.iter().for_each(|elder| world.restart(*elder));
    world.run_for(secs(120));
    assert!(waits(&mut world, REFOUND_AFTER.as_secs()), "the wait starts again");
    world.run_for(secs(2));
    assert!(
        consent_statuses(&mut world, &survivors)
            .iter()
            .all(|consent_status| *consent_status == ConsentStatus::HasQuorum)
    );
}

#[test]
fn every_chunk_survives_and_old_elders_who_return_yield() {
    let mut world = one_section(2, 7, 12);
    let (section, client) = (root(&world), world.add_client());
    let mut chunks = world.save(client, 40);
    let (dead, survivors) = behead(&mut world, &section, 3);
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &dead);
    world.settle();
    chunks.extend(world.save(client, 10));
    let unknown = world.new_chunk(9).0;
    assert_eq!(world.read(client, unknown), Err(ReadError::Unavailable));

    dead.iter().for_each(|elder| world.restart(*elder));
    assert_works(&mut world);
    let newcomer = world.add_client();
    read_all(&mut world, newcomer, &chunks);
}

#[test]
fn old_elders_who_went_on_by_themselves_yield_and_bring_their_chunks() {
    let mut world = one_section(3, 4, 13);
    let (section, client) = (root(&world), world.add_client());
    let mut chunks = world.save(client, 20);
    let survivors = adults(&world).split_off(2);
    let rebels: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    let side = [&rebels[..], &[client]].concat();
    world.partition(&side, Direction::Both);
    await_removal(&mut world, &survivors);
    let start = world.now();
    let seated = elders(&world)[0];
    remove(&mut world, &[seated]);
    assert!(!entries(&world, start, is_handover).is_empty());
    let apart = world.save(client, 20);

    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &rebels);
    let reader = world.add_client();
    // The side that went on has its own history, and either answer is right until it yields.
    _ = world.read(reader, apart[0]);

    world.heal();
    world.restart(seated);
    world.calm_down();
    // Their journals hold the steps of both branches.
    for rebel in rebels {
        world.kill(rebel);
        world.restart(rebel);
    }
    assert_works(&mut world);
    chunks.extend(apart);
    chunks.extend(world.save(client, 5));
    read_all(&mut world, client, &chunks);
    read_all(&mut world, reader, &chunks);
}

#[test]
fn a_sibling_that_waits_to_merge_does_so_after_the_re_founding() {
    let mut world = World::grown(Setup::new(4).sections(4, 8, 7), 1);
    let [zero, one] = Prefix::ROOT.children().unwrap();
    fill(&mut world, zero, 9);
    fill(&mut world, one, 8);
    world.calm_down();
    let client = world.add_client();
    let chunks = world.save(client, 20);
    let [merge_target, small] = &world.sections()[..] else { panic!("there is no split") };
    let (_, survivors) = behead(&mut world, merge_target, 2);
    let leavers = world.plain_adults(small)[..2].to_vec();
    leavers.iter().for_each(|node| world.kill(*node));

    let entry = approve(&mut world, merge_target, &survivors);
    assert!(world.sections()[1].prepared_merge.is_some());
    deliver(&mut world, entry, survivors[0]);
    assert_works(&mut world);
    assert!(root(&world).was_refounded());
    read_all(&mut world, client, &chunks);
}

#[test]
#[should_panic(expected = "does not continue the one chain")]
fn the_checkers_reject_a_re_founding_that_the_scenario_has_not_ordered() {
    let mut world = one_section(5, 4, 6);
    let section = root(&world);
    let (_, survivors) = behead(&mut world, &section, 2);
    let (entry, contacts) = approve(&mut world, &section, &survivors);
    world.ask(survivors[0], Request::Refound { entry, contacts }).unwrap();
}

#[test]
fn old_elders_who_have_split_the_section_meanwhile_yield_too() {
    let mut world = World::grown(Setup::new(6).sections(4, 7, 7), 1);
    let [zero, one] = Prefix::ROOT.children().unwrap();
    fill(&mut world, zero, 9);
    fill(&mut world, one, 3);
    world.calm_down();
    let (section, client) = (root(&world), world.add_client());
    let mut chunks = world.save(client, 20);
    let survivors = adults(&world).split_off(1);
    world.partition(&survivors, Direction::Both);
    await_removal(&mut world, &survivors);
    for half in [zero, one] {
        (0..7).for_each(|_| _ = world.add_node_under(half));
    }
    world.run_until("a split", secs(600), |world| world.sections().len() > 1);
    world.run_for(secs(60));
    chunks.extend(world.save(client, 20));

    // The same cut, but with the steward on the survivors' side.
    let mut side = world.nodes();
    side.retain(|node| !survivors.contains(node));
    side.push(client);
    world.heal();
    world.partition(&side, Direction::Both);
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    world.run_for(secs(60));
    world.heal();
    world.calm_down();
    assert_works(&mut world);
    assert!(world.sections().iter().all(|section| section.was_refounded()));
    read_all(&mut world, client, &chunks);
}

#[test]
fn s47_a_fifth_of_the_adults_and_fresh_invites_restart_a_section_and_repair_every_chunk_left() {
    let mut world = one_section(7, 13, 40);
    let (section, client) = (root(&world), world.add_client());
    let chunks = world.save(client, 200);
    let mut dead = world.members(&section);
    let survivors = Vec::from_iter((0..8).map(|index| dead.remove(4 * index)));
    dead.iter().for_each(|node| world.kill(*node));
    let left = surviving(&world, &chunks);
    assert!(left.iter().any(|chunk| world.keepers(chunk).len() == 1));

    let seated = [survivors, invite(&mut world, &section, 5)].concat();
    let refounding = approve(&mut world, &section, &seated);
    deliver(&mut world, refounding, seated[0]);
    assert_eq!(root(&world).authority.seats.len(), 13);
    world.await_repair();
    assert!(left.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    assert_works(&mut world);
    let newcomer = world.add_client();
    read_all(&mut world, client, &left);
    read_all(&mut world, newcomer, &left);
}

/// Eight fresh nodes are seated for `lost`, of which they and the root know nothing.
pub fn replace(world: &mut World, lost: &Section) -> Vec<HostId> {
    // Their ticket names one node, as far from their section as can be.
    let (cast, far) = (world.cast().clone(), lost.prefix().first().flip(0));
    let peers = vec![world.peer(world.holders(&far)[0])];
    let numbers = (5000..).filter(|number| lost.prefix().covers(&cast.address(*number)));
    let fresh = Vec::from_iter(numbers.take(8).map(|number| {
        let mut invite = cast.invite(number, None);
        invite.ticket.peers.clone_from(&peers);
        world.add_node_with(invite)
    }));
    wait(world, &fresh);
    let neighbour = world.history().section(&lost.prefix().sibling().unwrap().first()).clone();
    let proposal =
        RefoundingProposal { stopped: vec![], neighbour: Some(neighbour), ..proposal(lost) };
    let refounding = sign(world, proposal, &fresh, 1);
    deliver(world, refounding, fresh[0]);
    fresh
}

#[test]
fn a_section_of_which_no_node_is_left_is_re_founded_and_found_by_everyone() {
    let mut world = quarters(8);
    let (lost, client) = (world.sections()[0].clone(), world.add_client());
    let chunks = world.save(client, 40);
    world.members(&lost).into_iter().for_each(|node| world.kill(node));
    let fresh = replace(&mut world, &lost);
    world.run_for(secs(300));
    assert!(fresh.iter().all(|node| world.is_up_to_date(*node)));
    let newcomer = world.add_client();
    for client in [client, newcomer] {
        let chunk = chunk_under(&mut world, lost.prefix());
        world.write(client, chunk).unwrap();
    }
    let left = surviving(&world, &chunks);
    read_all(&mut world, newcomer, &left);

    // It has the splits that made it, and so can merge.
    see_off(&mut world, &fresh[..2]);
    world.run_until("a merge", secs(600), |world| world.sections().len() == 3);
    assert_works(&mut world);
}

#[test]
fn a_whole_section_that_returns_after_it_was_replaced_yields_and_brings_its_chunks() {
    return_after_being_replaced();
}

/// Open: journal/bugs/deposed-elders-go-on.md.
#[test]
#[should_panic(expected = "they yield late")]
fn a_whole_section_that_returns_after_it_was_replaced_yields_within_three_minutes() {
    let took = return_after_being_replaced();
    assert!(took <= World::REPAIR_TIME, "they yield late: {took:?}");
}

/// Open: the same.
#[test]
#[should_panic(expected = "the old elders yield")]
fn old_elders_who_went_on_by_themselves_yield_although_the_new_ones_have_restarted() {
    let mut world = one_section(3, 4, 13);
    let (section, survivors) = (root(&world), adults(&world).split_off(2));
    let rebels = Vec::from_iter(world.nodes().into_iter().filter(|n| !survivors.contains(n)));
    world.partition(&rebels, Direction::Both);
    await_removal(&mut world, &survivors);
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &rebels);
    // While the re-founding is their last entry, a start finds the old elders in it.
    let (gone, survivors) = survivors.split_last().unwrap();
    remove(&mut world, &[*gone]);
    survivors.iter().for_each(|node| world.restart(*node));
    // After a restart, a node asks its ticket's nodes ever more seldom.
    world.run_for(secs(1200));
    world.heal();
    let are_back = |world: &World| rebels.iter().all(|node| world.is_member(*node));
    world.run_until("the old elders yield", World::REPAIR_TIME, are_back);
}

/// Gives the time from the end of the cut until all are members again.
fn return_after_being_replaced() -> std::time::Duration {
    let mut world = quarters(9);
    let (lost, client) = (world.sections()[3].clone(), world.add_client());
    let chunks = world.save(client, 40);
    let away = world.members(&lost);
    world.partition(&away, Direction::Both);
    replace(&mut world, &lost);
    world.run_for(secs(300));
    world.heal();
    let are_back = |world: &World| away.iter().all(|node| world.is_member(*node));
    let took = world.run_until("they join again", secs(900), are_back);
    assert_works(&mut world);
    read_all(&mut world, client, &chunks);
    took
}

#[test]
fn many_sections_are_re_founded_at_once() {
    let mut world = quarters(10);
    let client = world.add_client();
    let chunks = world.save(client, 60);
    let mut stopped = Vec::new();
    for (section, kept) in world.sections().into_iter().zip([8, 4, 2, 1]) {
        let (_, mut survivors) = behead(&mut world, &section, 2);
        survivors.split_off(kept).into_iter().for_each(|node| world.kill(node));
        stopped.push((section, survivors));
    }
    let left = surviving(&world, &chunks);
    for (section, nodes) in &mut stopped {
        nodes.extend(invite(&mut world, section, 4_usize.saturating_sub(nodes.len())));
    }
    wait(&mut world, &Vec::from_iter(stopped.iter().flat_map(|(_, nodes)| nodes.clone())));
    let refoundings =
        (1..).zip(&stopped).map(|(n, (s, nodes))| sign(&mut world, proposal(s), nodes, n));
    for (refounding, (_, nodes)) in Vec::from_iter(refoundings).into_iter().zip(&stopped) {
        deliver(&mut world, refounding, nodes[0]);
    }
    assert_works(&mut world);
    assert!(world.sections().len() < 4, "the small ones merge");
    read_all(&mut world, client, &left);
}

#[test]
fn nodes_whose_owner_says_so_replace_elders_that_still_answer() {
    let mut world = quarters(11);
    let (captured, client) = (world.sections()[1].clone(), world.add_client());
    let chunks = world.save(client, 40);
    let fresh = invite(&mut world, &captured, 4);
    consent_statuses(&mut world, &fresh);
    world.run_for(secs(2));
    assert!(
        consent_statuses(&mut world, &fresh)
            .iter()
            .all(|consent_status| *consent_status == ConsentStatus::HasQuorum)
    );
    fresh.iter().for_each(|node| world.refound_after(*node, secs(0)));
    let refounding = sign(&mut world, proposal(&captured), &fresh, 1);
    deliver(&mut world, refounding, fresh[0]);
    assert_works(&mut world);
    assert!(world.history().section(&captured.prefix().first()).was_refounded());
    read_all(&mut world, client, &chunks);
}

/// However the order came to be signed: by a wrong `--unmerged`, past a liar, or before the merge.
#[test]
fn a_merged_section_stops_once_any_member_is_shown_the_re_founding_of_a_side() {
    let mut world = sides(Setup::new(12).sections(4, 8, 7), [9, 8]);
    let (side, client) = (world.sections()[1].clone(), world.add_client());
    let chunks = world.save(client, 10);
    let mut cast = world.cast().clone();
    let numbers = (5000..).filter(|number| side.prefix().covers(&cast.address(*number)));
    let numbers = Vec::from_iter(numbers.take(4));
    let order = cast.proposal(&side, numbers).approve(world.network(), cast.root(), 1).unwrap();
    let leavers = world.plain_adults(&side)[..2].to_vec();
    see_off(&mut world, &leavers);
    world.run_until("a merge", secs(600), |world| world.sections().len() == 1);
    world.calm_down();

    world.expect_refounding(&order);
    let (merged, members) = (root(&world), adults(&world));
    let note = Note { tip: side.tip(), body: NoteBody::Refounded(order.certified) };
    world.inject(members[0], members[1], Message::Note(note));
    world.run_for(secs(5));
    for _ in 0..2 {
        let chunk = chunk_under(&mut world, side.prefix());
        assert!(world.write(client, chunk).is_err(), "two sections own these addresses");
        let all = world.members(&merged);
        all.iter().for_each(|node| world.kill(*node));
        all.iter().for_each(|node| world.restart(*node));
        world.run_for(secs(30));
    }
    read_all(&mut world, client, &chunks);

    let all = world.members(&merged);
    wait(&mut world, &all);
    let whole = sign(&mut world, proposal(&merged), &all, 2);
    deliver(&mut world, whole, all[0]);
    assert_works(&mut world);
    read_all(&mut world, client, &chunks);
}

/// Says that its section is the root, as one would that had merged unseen.
#[derive(Debug)]
struct Merged;

impl Liar for Merged {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if matches!(request, Request::Map { .. } | Request::FindNode(_)) {
            reply.tip.prefix = Prefix::ROOT;
        }
        Some(reply)
    }
}

/// Re-founds the section of `side` with its own members, and gives the order.
fn refound_at_once(world: &mut World, side: Prefix, number: u32) -> Hash {
    let section = world.history().section(&side.first()).clone();
    assert_eq!(section.prefix(), side);
    let members = world.members(&section);
    members.iter().for_each(|node| world.refound_after(*node, secs(0)));
    let order = sign(world, proposal(&section), &members, number);
    let hash = order.0.header().hash();
    deliver(world, order, members[0]);
    hash
}

/// The 0-half is past the order and cannot yield, so no lookup there brings it to the 1-half.
#[test]
fn a_stopped_half_stops_the_sibling_whose_old_seal_the_new_elders_can_absorb() {
    let (zero, one) = (prefix("0"), prefix("1"));
    let mut world = sides(Setup::new(12).sections(4, 8, 7), [9, 8]);
    let (side, client, mut cast) =
        (world.sections()[0].clone(), world.add_client(), world.cast().clone());
    let numbers = Vec::from_iter((5000..).filter(|it| zero.covers(&cast.address(*it))).take(4));
    let order = cast.proposal(&side, numbers).approve(world.network(), cast.root(), 1).unwrap();
    refound_at_once(&mut world, one, 2);
    world.calm_down();
    let leavers = world.plain_adults(&world.sections()[1].clone())[..2].to_vec();
    see_off(&mut world, &leavers);
    world.run_until("a merge", secs(600), |world| world.sections().len() == 1);
    fill(&mut world, one, 9);
    world.run_until("a split", secs(3600), |world| world.sections().len() == 2);
    world.calm_down();

    world.expect_refounding(&order);
    let members = nodes_under(&world, zero);
    let note = Note { tip: side.tip(), body: NoteBody::Refounded(order.certified) };
    world.inject(members[0], members[1], Message::Note(note));
    world.run_for(secs(15));
    let chunk = chunk_under(&mut world, one);
    assert!(world.write(client, chunk).is_err(), "two sections own these addresses");
}

/// The second is for a prefix that a section which had merged without the first has never had.
#[test]
fn a_node_shows_a_wider_section_every_re_founding_that_it_comes_from() {
    let mut world = sides(Setup::new(13).sections(4, 8, 7), [9, 9]);
    let first = refound_at_once(&mut world, prefix("1"), 1);
    ["10", "11"].into_iter().for_each(|bits| fill(&mut world, prefix(bits), 10));
    world.calm_down();
    let second = refound_at_once(&mut world, prefix("10"), 2);
    world.run_for(secs(2));

    let (half, others) = (nodes_under(&world, prefix("10")), nodes_under(&world, prefix("0")));
    others.iter().for_each(|node| world.corrupt(*node, Merged));
    let notes = world.record(move |e| half.contains(&e.from) && others.contains(&e.to));
    world.run_for(secs(60));
    let shown = Vec::from_iter(notes.take().iter().filter_map(|e| match body(e)? {
        NoteBody::Refounded(order) => Some(order.header.hash()),
        _ => None,
    }));
    assert!(shown.contains(&second));
    assert!(shown.contains(&first), "the first order is not shown");
}

#[test]
fn a_signed_order_that_was_never_delivered_gets_no_consent_once_its_section_has_gone_on() {
    let mut world = one_section(5, 4, 8);
    let section = root(&world);
    let (dead, survivors) = behead(&mut world, &section, 2);
    wait(&mut world, &survivors);
    let mut dropped = proposal(&section);
    for status in consent_statuses(&mut world, &survivors) {
        let ConsentStatus::Consents(said) = status else { panic!("{status:?}") };
        dropped.candidates.push(said.0);
    }
    let order = dropped.approve(world.network(), world.cast().root(), 1).unwrap();
    assert!(order.verify(world.network()).is_err(), "it holds with offers alone");
    let all = Vec::from_iter(dropped.candidates.iter().map(|it| summons(&world, it)));
    assert!(summon(&mut world, survivors[0], all[1]).is_none(), "it takes another's summons");
    assert!(summon(&mut world, survivors[0], all[0]).is_some());

    dead.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(60));
    world.add_node_under(section.prefix());
    world.calm_down();
    let later = root(&world);
    assert!(later.generation > section.generation);
    // Not even in the next outage, for which nobody has signed.
    let (_, left) = behead(&mut world, &later, 2);
    wait(&mut world, &left);
    let old =
        Vec::from_iter(survivors.into_iter().zip(all).filter(|(node, _)| left.contains(node)));
    assert!(!old.is_empty());
    for (node, summons) in old {
        assert!(matches!(consent_statuses(&mut world, &[node])[0], ConsentStatus::Consents(_)));
        assert!(summon(&mut world, node, summons).is_none(), "the dropped order is completed");
    }
}

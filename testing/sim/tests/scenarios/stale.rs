//! Nodes that have lost touch with their section, and sections that have lost touch with each other.

use sectionstore_protocol::history::{Change, VoteKind};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{NoteBody, Request, Response};
use sectionstore_protocol::{Address, Invite, Prefix, Ticket};
use sectionstore_sim::{Direction, HostId, Kind, Setup, World, millis, secs};

use crate::words::*;

/// Two sections of nine, with four elders each, which merge under five.
fn two_sections(seed: u32) -> World {
    let mut setup = Setup::new(seed).sections(4, 9, 5);
    setup.params.spares = 0;
    let world = sides(setup, [9, 9]);
    assert_eq!(world.sections().len(), 2);
    world
}

/// Has new nodes under `side` take over from `old`, which leave one by one.
fn replace(world: &mut World, side: Prefix, old: &[HostId]) {
    for node in old {
        let new = world.add_node_under(side);
        world.run_until("it is an adult", secs(120), |w| w.is_adult(new));
        see_off(world, &[*node]);
    }
}

#[test]
fn stale_nodes_that_were_most_of_their_section_catch_up() {
    let mut world = World::grown(Setup::new(1).sections(4, 30, 7), 60);
    fill(&mut world, prefix("0"), 30);
    fill(&mut world, prefix("1"), 30);
    world.calm_down();
    let section = world.sections().remove(1);
    let (elders, plain) = (world.elders(&section), world.plain_adults(&section));
    // Each elder is then followed on the ring by enough of the stale to make it a minority.
    plain.iter().for_each(|node| world.kill(*node));
    (0..7).for_each(|_| _ = world.add_node_under(section.prefix()));
    await_removal(&mut world, &plain);
    replace(&mut world, section.prefix(), &elders);
    world.calm_down();
    // The ticket's peers are long gone, so only routes into the other section can help.
    plain.iter().for_each(|node| world.restart(*node));
    world.run_until("they are back", secs(120), |w| plain.iter().all(|node| w.is_member(*node)));
}

#[test]
fn the_last_member_of_a_side_notices_that_the_side_has_merged_without_it() {
    let mut world = two_sections(2);
    let side = world.sections().remove(1);
    let last = world.plain_adults(&side)[0];
    // Its elders have left the section by the last entry that it sees, but still sit.
    let stuck = world.drop_messages(move |e| {
        matches!(body(e), Some(NoteBody::Ready(_) | NoteBody::Merge)) || e.kind == Kind::FindNode
    });
    let mut others = world.members(&side);
    others.retain(|node| *node != last);
    // No section lets its last five adults go, so the rest must fail.
    let elders = world.elders(&side);
    elders.iter().for_each(|node| world.leave(*node));
    world.run_until("they are let go", secs(60), |w| !elders.iter().any(|n| w.is_member(*n)));
    others.iter().filter(|node| !elders.contains(node)).for_each(|node| world.kill(*node));
    let is_alone = |w: &World| w.node(last).unwrap().section().unwrap().members.len() == 1;
    world.step_until("it is the only member", secs(120), is_alone);
    world.kill(last);
    world.unfilter(stuck);
    await_removal(&mut world, &[last]);
    others.iter().for_each(|node| world.kill(*node));
    world.calm_down();
    world.restart(last);
    world.run_until("it is back", secs(60), |w| w.is_member(last));
}

#[test]
fn a_laptop_that_slept_for_hundreds_of_generations_rejoins_by_itself() {
    for restarts in [false, true] {
        let mut world = two_sections(3);
        let side = prefix("1");
        let laptop = world.plain_adults(&world.sections()[1])[0];
        let (mut old, before) = (world.nodes(), world.section_of(laptop).generation);
        world.pause(laptop);
        await_removal(&mut world, &[laptop]);
        old.retain(|node| *node != laptop);
        // Of all that it knew, one is where it was, and that is in the other section.
        let stays = world.plain_adults(&world.sections()[0])[0];
        for (index, node) in old.into_iter().filter(|node| *node != stays).enumerate() {
            let side = Prefix::of(&world.address(node), 1);
            if index % 3 == 0 { world.move_home(node) } else { replace(&mut world, side, &[node]) }
        }
        while world.section_of(laptop).generation < before + 200 {
            let mut awake = nodes_under(&world, side);
            awake.retain(|node| *node != laptop);
            replace(&mut world, side, &awake[..1]);
        }
        ["10", "11"].into_iter().for_each(|half| fill(&mut world, prefix(half), 11));
        world.run_until("it splits", secs(120), |w| w.section_of(laptop).prefix() != side);
        world.jump_clock(laptop, secs(24 * 3600));
        world.move_home(laptop);
        if restarts {
            world.restart(laptop)
        } else {
            world.resume(laptop)
        }
        world.run_until("it is an adult again", secs(180), |w| w.is_adult(laptop));
    }
}

#[test]
fn two_sides_that_have_each_lost_all_of_their_leads_still_merge() {
    let mut world = two_sections(4);
    let other = nodes_under(&world, prefix("1"));
    let apart = world.drop_messages({
        let other = other.clone();
        move |e| other.contains(&e.from) != other.contains(&e.to)
    });
    while let [elder, _, ..] = nodes_under(&world, prefix("0"))[..] {
        let victim = world.plain_adults(&world.sections()[0]).pop().unwrap_or(elder);
        remove(&mut world, &[victim]);
    }
    let last = nodes_under(&world, prefix("0"))[0];
    // Its routes' routes, which are the first that it has stored, move, and so does the node itself.
    let routes = world.disk(last).journal.routes.iter().take(3).map(|info| info.peer.key);
    let ticket = world.disk(last).identity.invite.ticket.peers.iter().map(|peer| peer.key);
    let known: Vec<_> = routes.chain(ticket).map(|key| world.host_with(&key)).collect();
    for node in other.into_iter().filter(|node| known.contains(node)).chain([last]) {
        world.move_home(node);
    }
    world.restart(last);
    world.unfilter(apart);
    world.run_until("the sides merge", secs(180), |w| w.sections().len() == 1);
}

#[test]
fn a_node_keeps_the_steps_of_the_side_that_its_section_has_absorbed() {
    let mut world = two_sections(5);
    let (merge_targets, side) = (nodes_under(&world, prefix("0")), world.sections().remove(1));
    let elders = world.elders(&side);
    replace(&mut world, side.prefix(), &elders);
    let leavers = nodes_under(&world, side.prefix()).split_off(4);
    see_off(&mut world, &leavers);
    world.calm_down();
    assert_eq!(world.sections().len(), 1);
    let headers = world.history().decisions().iter().map(|decision| decision.entry.header());
    let theirs =
        headers.filter(|header| header.is_step() && header.authority.prefix == side.prefix());
    let theirs = Vec::from_iter(theirs);
    assert!(theirs.len() > 1 && theirs[theirs.len() - 1].is_seal());
    for node in merge_targets {
        let steps = &world.disk(node).journal.steps;
        let kept = steps.iter().map(|step| &step.header);
        assert!(kept.filter(|h| h.authority.prefix == side.prefix()).eq(theirs.iter().copied()));
    }
    world.nodes().into_iter().for_each(|node| world.restart(node));
    assert_works(&mut world);
}

#[test]
fn a_seal_outlives_elders_that_had_left_before_they_decided_it() {
    let mut world = two_sections(6);
    let side = world.sections().remove(1);
    let elders = world.elders(&side);
    // The seats do not change, and the members hear of each entry only through its state.
    world.drop_messages(|e| matches!(body(e), Some(NoteBody::Ready(_))));
    world.drop_messages(|e| match body(e) {
        Some(NoteBody::Decided { entry, .. }) => matches!(*entry.change, Change::Seal { .. }),
        _ => false,
    });
    let unmerged = world.drop_messages(|e| matches!(body(e), Some(NoteBody::Merge)));
    let (mut leavers, fifth) = (elders, world.plain_adults(&side)[0]);
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_until("they are let go", secs(60), |w| !leavers.iter().any(|n| w.is_member(*n)));
    // The section would not let this one go, and need not merge while it stays.
    remove(&mut world, &[fifth]);
    let slow = world.drop_messages(|e| e.kind == Kind::Entries);
    world.unfilter(unmerged);
    world.step_until("the sides merge", secs(60), |w| w.sections().len() == 1);
    world.unfilter(slow);
    while !leavers.is_empty() {
        let has_left = |w: &World, node| w.standing(node) == Some(Standing::Left);
        world.step_until("one has left", secs(60), |w| leavers.iter().any(|n| has_left(w, *n)));
        let left: Vec<_> = leavers.extract_if(.., |node| has_left(&world, *node)).collect();
        left.into_iter().for_each(|node| world.kill(node));
    }
    world.run_until("every node has the whole history", secs(300), |w| {
        let mut entries = w.history().decisions().iter().map(|d| d.entry.header().hash());
        entries.all(|hash| w.nodes().iter().all(|node| w.disk(*node).has_entry(&hash)))
    });
}

/// Sweep seed 1007100123.
#[test]
fn a_member_that_has_moved_while_all_its_contacts_did_comes_back_with_a_fresh_ticket() {
    let mut world = one_section(0, 4, 8);
    let lost = adults(&world)[0];
    world.kill(lost);
    world.nodes().into_iter().chain([lost]).for_each(|node| world.move_home(node));
    world.run_for(secs(2));
    world.nodes().into_iter().chain([lost]).for_each(|node| world.restart(node));
    assert!(world.is_member(lost));
    world.nodes().into_iter().for_each(|node| world.rescue_if_lost(node));
    world.run_for(secs(60));
    assert!(world.is_adult(lost) && world.is_up_to_date(lost));
}

/// The random runs help a node in this way, which must not hide a bug in how nodes find each other.
#[test]
#[should_panic(expected = "the network does not calm down")]
fn a_node_that_has_a_live_contact_and_does_not_use_it_gets_no_fresh_ticket() {
    let mut world = one_section(0, 4, 8);
    let sleeper = adults(&world)[0];
    let known = world.nodes();
    remove(&mut world, &[sleeper]);
    let ticket = world.disk(sleeper).identity.invite.ticket.clone();
    world.grow(8);
    // The planted bug: it never asks those whom it knows. Any newer node would let it in.
    world.drop_messages(move |e| e.from == sleeper && known.contains(&e.to));
    world.restart(sleeper);
    world.nodes().into_iter().for_each(|node| world.rescue_if_lost(node));
    assert!(world.disk(sleeper).identity.invite.ticket.peers == ticket.peers, "it was helped");
    world.calm_down();
}

/// Sweep seed 1007100123. Neither half has a quorum, or an address of the other that still holds.
#[test]
fn two_halves_that_have_all_moved_while_apart_are_reunited_by_a_client_that_meets_both() {
    let mut world = one_section(0, 4, 5);
    let half = elders(&world)[..2].to_vec();
    world.partition(&half, Direction::Both);
    for node in world.nodes() {
        world.move_home(node);
        world.run_for(secs(2));
    }
    // Or their connections would follow them.
    world.nodes().into_iter().for_each(|node| world.restart(node));
    world.heal();
    let in_half = move |host| half.contains(&host);
    let crosses = in_half.clone();
    let crossing = world.record(move |e| crosses(e.from) != crosses(e.to));
    world.run_for(secs(30));
    assert!(crossing.take().iter().all(|envelope| envelope.message.response().is_none()));

    let client = world.add_client();
    for side in [true, false] {
        let in_half = in_half.clone();
        let hidden = world.drop_messages(move |e| e.from == client && in_half(e.to) == side);
        world.locate(client, Prefix::ROOT.first()).unwrap();
        world.unfilter(hidden);
    }
    world.run_for(secs(30));
    let writer = world.add_client();
    world.save(writer, 1);
}

/// Sweep seeds 1011200024 and 1011200714.
#[test]
fn a_handover_outlives_its_only_decider_through_those_who_voted_for_it() {
    for restart in [false, true] {
        let mut world = one_section(0, 4, 10);
        let (leaver, voters) = (elders(&world)[0], elders(&world).split_off(1));
        world.leave(leaver);
        let is_let_go =
            |w: &World| !w.is_member(leaver) && voters.iter().all(|n| w.is_up_to_date(*n));
        world.step_until("it is let go", secs(30), is_let_go);
        // The others get the header from the leaver's proof, and nothing else.
        world.drop_messages(move |e| {
            let precommits = votes(e).iter().any(|v| v.vote.kind == VoteKind::Precommit);
            let entries = matches!(e.message.response(), Some(Response::Entries(_)));
            (precommits || entries || e.kind == Kind::Decided) && e.to != leaver
        });
        world.step_until("it has decided", secs(60), |w| !w.is_elder(leaver));
        if restart {
            voters.iter().for_each(|voter| world.restart(*voter));
        }
        world.run_for(secs(10));
        let handover = root(&world).head();
        assert!(voters.iter().any(|voter| world.disk(*voter).has_entry(&handover)), "{restart}");
    }
}

/// Sweep seed 1009300338.
#[test]
fn a_handover_outlives_the_leaver_that_alone_had_it() {
    let mut world = one_section(0, 4, 10);
    let leaver = elders(&world)[0];
    world.leave(leaver);
    let is_let_go =
        |w: &World| !w.is_member(leaver) && w.nodes().iter().all(|node| w.is_up_to_date(*node));
    world.step_until("it is let go", secs(30), is_let_go);
    // Only the leaver hears the precommits. The others get the handover's header from its proof.
    let unheard = world.drop_messages(move |e| {
        let precommits = votes(e).iter().any(|v| v.vote.kind == VoteKind::Precommit);
        (precommits || e.kind == Kind::Decided) && e.to != leaver
    });
    world.step_until("it has left", secs(60), |w| w.standing(leaver) == Some(Standing::Left));
    world.kill(leaver);
    world.unfilter(unheard);
    world.run_for(secs(30));
    for decision in world.history().decisions() {
        let hash = decision.entry.header().hash();
        assert!(world.nodes().iter().any(|node| world.disk(*node).has_entry(&hash)));
    }
}

#[test]
fn elders_that_catch_up_by_a_proof_keep_the_entry_that_they_voted_for() {
    let mut world = one_section(1, 7, 12);
    let (decider, leaver) = (elders(&world)[0], adults(&world)[0]);
    let lost = world.drop_messages(move |e| {
        let precommits = votes(e).iter().any(|v| v.vote.kind == VoteKind::Precommit);
        precommits && e.to != decider || matches!(e.kind, Kind::Decided | Kind::Entries)
    });
    world.leave(leaver);
    world.run_until("it is decided", secs(10), |w| !w.is_member(leaver));
    let entry = root(&world).head();
    world.run_until("all have the state", secs(30), |w| {
        w.members(&root(w)).into_iter().all(|node| w.is_up_to_date(node))
    });
    world.kill(decider);
    world.unfilter(lost);
    world.run_for(secs(600));
    let have = world.nodes().into_iter().filter(|node| world.disk(*node).has_entry(&entry));
    assert!(have.count() > 0, "no running node has the entry, so `audit` cannot replay it");
}

/// After a power cut, all come back at other sockets but the founder, whom every ticket names.
fn return_at_new_addresses(setup: Setup, nodes: u32) -> (World, Vec<Address>) {
    let mut world = World::new(setup);
    let ticket = world.ticket();
    let mut add = |number| {
        let invite = Invite { ticket: ticket.clone(), ..world.cast().invite(1000 + number, None) };
        world.add_node_with(invite)
    };
    let movers = Vec::from_iter((1..nodes).map(&mut add));
    world.calm_down();
    let client = world.add_client();
    let (chunks, sections) = (world.save(client, 20), world.sections());
    assert!(sections.len() > 1);
    movers.iter().for_each(|node| world.kill(*node));
    world.run_for(secs(5));
    movers.iter().for_each(|node| world.move_home(*node));
    movers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(90));
    let is_cut_off = |node: &HostId| world.node(*node).unwrap().health().is_cut_off;
    assert_eq!(world.nodes().into_iter().filter(is_cut_off).count(), 0, "nodes are cut off");
    for section in sections {
        let peers = vec![world.peer(world.elders(&section)[0])];
        let client = world.add_client_with(&Ticket { peers, ..ticket.clone() }, None);
        let chunk = chunk_under(&mut world, section.prefix());
        world.write(client, chunk).unwrap();
    }
    (world, chunks)
}

#[test]
fn small_sections_whose_members_all_return_at_new_addresses_resume() {
    return_at_new_addresses(Setup::new(0).sections(4, 7, 7), 60);
}

#[test]
fn sections_that_return_at_new_addresses_soon_find_each_other() {
    for seed in 0..6 {
        let (mut world, chunks) = return_at_new_addresses(Setup::new(seed).sections(4, 7, 7), 60);
        let ticket = Ticket { peers: vec![world.peer(world.nodes()[0])], ..world.ticket() };
        let client = world.add_client_with(&ticket, None);
        for chunk in chunks {
            assert!(world.read(client, chunk).is_ok(), "no route leads to {chunk}");
        }
    }
}

/// Each member probes only a few of the others.
#[test]
fn large_sections_whose_members_all_return_at_new_addresses_resume() {
    return_at_new_addresses(Setup::new(0).sections(7, 40, 20), 110);
}

/// A joiner that knows only the founder asks no other elder, so at first only that one has its contact.
#[test]
fn a_joiner_stays_although_three_lookups_through_its_only_contact_are_lost() {
    let nearly_split = |seed| {
        let mut world = World::new(Setup::new(seed).sections(4, 7, 7));
        let founder = world.nodes()[0];
        let home = Prefix::of(&world.address(founder), 1);
        let other = home.sibling().unwrap();
        let joiner = world.add_node_under(other);
        let early = world.drop_messages(move |e| e.from == joiner && e.kind == Kind::Join);
        world.run_for(millis(150));
        let lost = world.drop_messages(move |e| e.to == joiner && e.kind == Kind::Map);
        fill(&mut world, home, 8);
        fill(&mut world, other, 7);
        world.step_until("all others are adults", secs(20), |w| root(w).adults().count() == 14);
        world.run_for(secs(1));
        world.unfilter(early);
        world.is_elder(founder).then_some((world, joiner, other, lost))
    };
    let (mut world, joiner, other, lost) =
        (0..40).find_map(nearly_split).expect("a founder keeps its seat");
    let key = world.key(joiner);
    // The split comes before the contact has gone round.
    let unspread = world.drop_messages(move |e| {
        let contacts = match (body(e), e.message.request(), e.message.response()) {
            (Some(NoteBody::Decided { contacts, .. }), ..)
            | (_, Some(Request::Contacts(contacts)), _)
            | (.., Some(Response::Contacts(contacts))) => contacts,
            (.., Some(Response::Map(correction))) if e.to != joiner => &correction.contacts,
            _ => return false,
        };
        contacts.iter().any(|contact| contact.peer.key == key)
    });
    world.step_until("it is admitted", secs(10), |w| w.is_member(joiner));
    let last = world.add_node_under(other);
    // Its ticket may name the joiner.
    world.drop_messages(move |e| (e.from, e.to) == (last, joiner));
    world.step_until("the section splits", secs(15), |w| {
        let sides = w.sections();
        sides.len() == 2 && w.nodes().iter().all(|it| *it == joiner || w.is_up_to_date(*it))
    });
    world.unfilter(unspread);
    // Each lookup waits 20 s.
    world.run_for(secs(55));
    world.unfilter(lost);
    world.run_until("it is an adult", secs(120), |w| w.is_adult(joiner));
}

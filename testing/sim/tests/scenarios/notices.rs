//! Stable contacts: getting in when everyone that was ever known has gone.

use sectionstore_protocol::Invite;
use sectionstore_protocol::consensus::Message;
use sectionstore_protocol::history::{Change, VoteKind};
use sectionstore_protocol::wire::{NoteBody, Request};
use sectionstore_sim::{Direction, Fate, HostId, World, secs};

use crate::refounding::{approve, deliver};
use crate::words::*;

/// Replaces every running node, a few at a time.
fn replace_everyone(world: &mut World) {
    for old in world.nodes().chunks(3) {
        world.grow(old.len());
        see_off(world, old);
    }
    world.calm_down();
}

fn sleep(world: &mut World, nodes: &[HostId]) {
    remove(world, nodes);
    world.calm_down();
}

#[test]
fn s45_a_ticket_an_invite_and_a_sleeper_get_in_when_all_that_they_knew_has_gone() {
    for has_contact in [false, true] {
        let mut world = one_section(45, 4, 12);
        if has_contact {
            world.name_contact();
        }
        let writer = world.add_client();
        let chunk = world.save(writer, 1)[0];
        let (ticket, sleeper) = (world.ticket(), adults(&world)[0]);
        let invite = Invite { ticket: ticket.clone(), ..world.cast().invite(1_000_000, None) };
        world.run_for(secs(10));
        sleep(&mut world, &[sleeper]);
        replace_everyone(&mut world);

        let (reader, joiner) = (world.add_client_with(&ticket, None), world.add_node_with(invite));
        world.restart(sleeper);
        assert_eq!(world.read(reader, chunk).is_ok(), has_contact);
        world.run_for(secs(60));
        assert_eq!([joiner, sleeper].map(|node| world.is_adult(node)), [has_contact; 2]);
    }
}

/// Open: journal/bugs/stalls-and-stranded-nodes.md.
#[test]
#[should_panic(expected = "the sleeper is stranded")]
fn a_sleeper_gets_in_without_a_stable_contact_when_all_that_it_knew_has_gone() {
    let mut world = one_section(45, 4, 12);
    let sleeper = adults(&world)[0];
    world.run_for(secs(10));
    sleep(&mut world, &[sleeper]);
    replace_everyone(&mut world);
    world.restart(sleeper);
    world.run_for(secs(600));
    assert!(world.is_adult(sleeper), "the sleeper is stranded");
}

/// Open: journal/bugs/stalls-and-stranded-nodes.md.
#[test]
#[should_panic(expected = "the reader is stranded")]
fn a_reader_gets_in_without_a_stable_contact_when_all_that_it_knew_has_gone() {
    let mut world = one_section(45, 4, 12);
    let reader = world.add_client();
    let chunk = world.save(reader, 1)[0];
    world.read(reader, chunk).unwrap();
    replace_everyone(&mut world);
    assert_readable(&mut world, chunk);
    assert!((0..10).any(|_| world.read(reader, chunk).is_ok()), "the reader is stranded");
}

/// They are most of the section as they knew it, and they answer each other.
#[test]
fn nodes_that_come_back_together_do_not_keep_each_other_in_the_past() {
    for has_contact in [false, true] {
        let mut world = one_section(118, 4, 14);
        if has_contact {
            world.name_contact();
        }
        world.run_for(secs(10));
        let sleepers = adults(&world)[..8].to_vec();
        sleep(&mut world, &sleepers);
        replace_everyone(&mut world);
        sleepers.iter().for_each(|node| world.restart(*node));
        world.run_for(secs(120));
        assert!(sleepers.iter().all(|node| world.is_adult(*node) == has_contact));
    }
}

/// Exodus seed 276010. They tell it that it has been removed, and know nothing later.
#[test]
fn a_fresh_ticket_gets_a_sleeper_in_although_others_that_have_slept_answer_it() {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let sleepers = adults(&world);
    sleep(&mut world, &sleepers[..1]);
    world.grow(8);
    let sleepers = [&sleepers[..1], &adults(&world)[..]].concat();
    sleepers.iter().for_each(|node| world.kill(*node));
    world.grow(8);
    world.calm_down();
    replace_everyone(&mut world);
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    world.rescue_if_lost(sleepers[0]);
    world.run_until("it is an adult", secs(60), |w| w.is_adult(sleepers[0]));
}

/// One of the elders that it asks has slept with it, takes its request, and can never decide it.
#[test]
fn a_fresh_ticket_gets_a_sleeper_in_although_an_elder_that_has_slept_answers_it() {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let sleeper = adults(&world)[0];
    sleep(&mut world, &[sleeper]);
    let sleepers = [&[sleeper], &elders(&world)[..1], &adults(&world)[..]].concat();
    sleepers.iter().for_each(|node| world.kill(*node));
    world.grow(8);
    world.calm_down();
    replace_everyone(&mut world);
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    world.rescue_if_lost(sleeper);
    world.run_until("it is an adult", secs(60), |w| w.is_adult(sleeper));
}

/// By all that they know they are still members, and most of those whom they watch answer.
#[test]
fn a_fresh_ticket_gets_a_sleeper_in_that_has_not_heard_of_its_removal() {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let sleepers = adults(&world);
    sleepers.iter().for_each(|node| world.kill(*node));
    world.grow(8);
    world.calm_down();
    replace_everyone(&mut world);
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    world.rescue_if_lost(sleepers[0]);
    world.run_until("it is an adult", secs(60), |w| w.is_adult(sleepers[0]));
}

/// Its first question to the ticket is lost. The entry that then comes is as old as the rest.
#[test]
fn a_sleeper_goes_on_asking_its_ticket_although_a_later_sleeper_brings_an_entry() {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let all = adults(&world);
    let (&late, sleepers) = all.split_last().unwrap();
    sleepers.iter().for_each(|node| world.kill(*node));
    let before = world.section_of(late).generation;
    world.add_node();
    world.run_until("an entry", secs(5), |w| w.section_of(late).generation > before);
    world.run_for(secs(1));
    world.kill(late);
    world.grow(8);
    world.calm_down();
    replace_everyone(&mut world);
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    world.rescue_if_lost(sleepers[0]);
    world.partition(&all, Direction::Both);
    world.run_for(secs(45));
    world.restart(late);
    let has_entry = |w: &World| w.section_of(sleepers[0]).generation > before;
    world.run_until("the old entry", secs(30), has_entry);
    world.heal();
    world.run_until("it is an adult", secs(300), |w| w.is_adult(sleepers[0]));
}

/// Its pause between questions used to double meanwhile.
#[test]
fn a_sleeper_that_was_long_cut_off_asks_its_ticket_within_three_minutes() {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let sleepers = adults(&world);
    sleepers.iter().for_each(|node| world.kill(*node));
    world.grow(8);
    world.calm_down();
    replace_everyone(&mut world);
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    world.rescue_if_lost(sleepers[0]);
    world.partition(&sleepers, Direction::Both);
    world.run_for(secs(1000));
    world.heal();
    let took = world.run_until("it is an adult", secs(1200), |w| w.is_adult(sleepers[0]));
    assert!(took <= World::REPAIR_TIME, "the sleeper has got in late, after {took:?}");
}

/// The `sleepers` start again, and the first gets a fresh ticket. They are then cut off for 1,000 s.
/// The votes among them are lost for the first two minutes of that.
fn wake_behind_a_long_cut(world: &mut World, sleepers: &[HostId]) {
    let asleep = sleepers.to_vec();
    let votes = world.drop_messages(move |e| {
        asleep.contains(&e.from)
            && e.message.note().is_some_and(|note| matches!(note.body, NoteBody::Consensus(_)))
    });
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    world.rescue_if_lost(sleepers[0]);
    world.partition(sleepers, Direction::Both);
    world.run_for(secs(120));
    world.unfilter(votes);
    world.run_for(secs(880));
    world.heal();
    let took = world.run_until("it is an adult", secs(1200), |w| w.is_adult(sleepers[0]));
    assert!(took <= World::REPAIR_TIME, "the sleeper has got in late, after {took:?}");
}

/// Three of four elders have voted for a handover, and have stopped before they heard that it was decided.
#[test]
fn a_sleeper_asks_its_ticket_soon_although_a_quorum_of_its_old_elders_has_slept_with_it() {
    // One that watches a node which has gone looks for news anyway.
    (0..12).for_each(sleeps_through_a_handover);
}

fn sleeps_through_a_handover(first: usize) {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let (before, mut sleepers) = (root(&world), adults(&world));
    let elders = world.elders(&before);
    let (witness, mut is_proposed) = (elders[0], false);
    let old = elders[1..].to_vec();
    let filter = world.filter(move |e| {
        let passes = match e.message.note().map(|note| &note.body) {
            Some(NoteBody::Consensus(Message::Proposal(proposal))) => {
                is_proposed |= matches!(*proposal.draft.change, Change::Handover { .. });
                true
            }
            Some(NoteBody::Consensus(Message::Votes(votes))) => {
                votes.iter().all(|signed| signed.vote.kind == VoteKind::Prevote)
            }
            _ => false,
        };
        if is_proposed && !passes && e.to != witness { Fate::Drop } else { Fate::Deliver }
    });
    // No successor gets ready before both have asked to leave, so that one handover replaces both.
    let unready = world.drop_messages(|e| {
        e.message.note().is_some_and(|note| matches!(note.body, NoteBody::Ready { .. }))
    });
    old[1..].iter().for_each(|elder| world.leave(*elder));
    world.run_for(secs(1));
    world.unfilter(unready);
    world.step_until("the handover", secs(60), |w| {
        w.section_of(witness).authority != before.authority
    });
    let seated = world.section_of(witness).authority.clone();
    let successors = sleepers.extract_if(.., |node| seated.has(&world.key(*node))).count();
    assert_eq!(successors, 2, "the handover is to replace both leavers");
    sleepers.swap(0, first);
    sleepers.extend(old);
    sleepers.iter().for_each(|node| world.kill(*node));
    world.unfilter(filter);
    world.grow(8);
    world.calm_down();
    replace_everyone(&mut world);
    wake_behind_a_long_cut(&mut world, &sleepers);
}

/// Its elders have slept with it, and the root has re-founded their section meanwhile.
#[test]
fn a_sleeper_asks_its_ticket_soon_although_its_section_was_re_founded_while_it_slept() {
    (0..12).for_each(sleeps_through_a_re_founding);
}

fn sleeps_through_a_re_founding(first: usize) {
    let mut world = one_section(118, 4, 30);
    world.run_for(secs(10));
    let (section, mut sleepers) = (root(&world), adults(&world));
    let survivors = sleepers.split_off(19);
    sleepers.swap(0, first);
    sleepers.extend(world.elders(&section));
    sleepers.iter().for_each(|node| world.kill(*node));
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    world.calm_down();
    replace_everyone(&mut world);
    wake_behind_a_long_cut(&mut world, &sleepers);
}

/// It cannot tell this from having been left behind, so it goes on asking, but no more as time goes by.
#[test]
fn a_node_that_restarts_without_a_quorum_asks_at_most_once_a_minute_until_that_is_back() {
    let mut world = one_section(118, 7, 30);
    let node = adults(&world)[0];
    let peers = world.disk(node).identity.invite.ticket.peers.clone();
    let mut named = world.nodes();
    named.retain(|other| peers.iter().any(|peer| peer.key == world.key(*other)));
    see_off(&mut world, &named);
    world.calm_down();
    let mut dead = world.elders(&root(&world));
    dead.retain(|elder| *elder != node);
    dead.truncate(3);
    dead.iter().for_each(|elder| world.kill(*elder));
    let own = world.address(node);
    let asks = world.record(move |e| {
        e.from == node
            && matches!(e.message.request(), Some(Request::Map { address, .. }) if *address == own)
    });
    let next_hour = |world: &mut World| {
        world.run_for(secs(3600));
        asks.take().len()
    };
    // Any node that finds its section stuck looks for news every minute.
    let anyway = next_hour(&mut world);
    assert!((60..=60 * 6).contains(&anyway), "it has asked {anyway} nodes before its restart");
    world.restart(node);
    let without = [next_hour(&mut world), next_hour(&mut world)];
    dead.iter().for_each(|elder| world.restart(*elder));
    let with = [next_hour(&mut world), next_hour(&mut world)];
    // Six nodes for each lookup.
    assert!(
        without.iter().all(|count| *count <= anyway + 60 * 6),
        "it has asked {without:?} nodes"
    );
    assert!(with[1] <= 2 * 6, "it has asked {with:?} nodes with a quorum");
}

/// Its ticket names nobody who is left, so no question to that is ever answered.
#[test]
fn a_node_that_restarts_in_a_live_section_soon_asks_its_old_ticket_seldom() {
    let mut world = one_section(118, 7, 30);
    let node = adults(&world)[0];
    let peers = world.disk(node).identity.invite.ticket.peers.clone();
    let mut named = world.nodes();
    named.retain(|other| peers.iter().any(|peer| peer.key == world.key(*other)));
    see_off(&mut world, &named);
    world.calm_down();
    world.restart(node);
    let own = world.address(node);
    let asks = world.record(move |e| {
        e.from == node
            && matches!(e.message.request(), Some(Request::Map { address, .. }) if *address == own)
    });
    world.run_for(secs(3600));
    assert!(!asks.take().is_empty(), "it has never asked");
    world.run_for(secs(3600));
    // Two lookups at most, and not sixty.
    let count = asks.take().len();
    assert!(count <= 12, "it has asked {count} nodes in its second hour");
}

#[test]
fn a_node_that_is_cut_off_asks_the_contacts_again_and_a_calm_one_daily() {
    let mut world = one_section(7, 4, 8);
    world.name_contact();
    world.run_for(secs(60));
    let (client, node) = (world.add_client(), adults(&world)[0]);
    world.run_for(secs(1));
    // Its messages are lost, as they would be at a false relay. The contact is reached directly.
    world.drop_messages(move |e| e.from == node || e.to == node);
    let mut later = world.notices().clone();
    later.amend_root(world.network(), world.cast().root(), |_| {}).unwrap();
    world.announce_quietly(&later);
    let has_heard = |w: &World, host| w.notices_of(host) == Some(w.notices());
    world.run_until("the node has heard", secs(60), |w| has_heard(w, node));
    assert!(!has_heard(&world, client));
    world.jump_clock(client, secs(24 * 3600));
    world.run_until("the client has heard", secs(5), |w| has_heard(w, client));
}

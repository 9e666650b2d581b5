//! What the sweep has found, built by hand: a seed repeats a failure only on the code that had it.

use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{NoteBody, Reply, Request, Response, custody};
use sectionstore_protocol::{Prefix, PublicKey};
use sectionstore_sim::liar::{Corrupter, Liar, Lies, Refuser};
use sectionstore_sim::{Direction, Envelope, Fate, HostId, Kind, Message, Setup, World, secs};

use crate::words::*;

#[test]
fn a_run_of_lost_fetches_does_not_use_up_the_time_to_repair() {
    let mut world = one_section(1, 4, 10);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let unlucky = world.holders(&chunk.0)[0];
    let mut losses = 0..7;
    world.filter(move |e| {
        // An inquiry would end in the holder's being given the chunk, or being demoted.
        let complains = matches!(e.message.custody(), Some(custody::Request::Complain { .. }));
        let misses_write = e.to == unlucky && e.kind == Kind::Write;
        let lost = complains
            || misses_write
            || e.from == unlucky && e.is_fetch() && losses.next().is_some();
        if lost { Fate::Drop } else { Fate::Deliver }
    });
    let write = world.begin_write(client, chunk);
    world.finish(write);
    assert!(world.succeeded(write));
    assert!(world.await_repair().as_secs() > 30);
}

#[test]
fn a_backup_of_a_full_disk_does_not_fill_it_again() {
    let mut world = one_section(1, 4, 5);
    let (client, node) = (world.add_client(), adults(&world)[0]);
    world.fill_disk(node, Some(0));
    let backup = world.disk(node).clone();
    world.fill_disk(node, None);
    world.restart_from(node, backup);
    let chunk = world.save(client, 1)[0];
    world.settle();
    assert!(world.disk(node).has(&chunk));
}

#[test]
fn a_holder_that_finds_rot_asks_its_neighbours_at_once() {
    let mut world = one_section(1, 4, 20);
    let client = world.add_client();
    world.drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Offer { .. })));
    for _ in 0..5 {
        let address = world.save(client, 1)[0];
        world.run_for(secs(1));
        let holder = world.holders(&address)[0];
        world.damage(holder, address);
        world.inject_call(client, holder, Request::Read { address, range: None });
        world.run_until("the copy is sound", secs(3), |w| w.disk(holder).has(&address));
    }
}

#[test]
fn a_holder_that_was_deaf_for_a_moment_is_offered_its_chunks_again() {
    let mut world = one_section(1, 4, 30);
    let (client, deaf) = (world.add_client(), adults(&world)[0]);
    world.save(client, 1);
    world.drop_messages(move |e| e.to == deaf && e.kind == Kind::Write);
    // Its anti-entropy rounds might happen to find the chunks.
    let reconciliations =
        |r: &Request| matches!(r, Request::Custody(custody::Request::Compare { .. }));
    world
        .drop_messages(move |e| e.from == deaf && e.message.request().is_some_and(reconciliations));
    world.partition(&[deaf], Direction::Inbound);
    let chunks: Vec<_> = (0..30).map(|_| world.new_chunk(64)).collect();
    chunks.iter().for_each(|chunk| _ = world.begin_write(client, chunk.clone()));
    world.run_for(secs(2));
    world.heal();
    assert!(world.missing_copy().is_some_and(|(_, lacking)| lacking == deaf));
    assert!(world.await_repair() < secs(30));
}

#[test]
fn two_refusers_do_not_block_writes_in_a_section_that_is_as_small_as_it_may_be() {
    for sections in [1, 2] {
        let mut world = sides(Setup::new(1).sections(4, 8, 7), [6 + sections, 8 * (sections - 1)]);
        let surplus = world.plain_adults(&world.sections()[0]).split_off(3);
        see_off(&mut world, &surplus);
        assert_eq!(world.sections().len(), sections);
        let refusers = world.plain_adults(&world.sections()[0]).split_off(1);
        refusers.iter().for_each(|node| world.corrupt(*node, Refuser));
        let chunk = loop {
            let chunk = world.new_chunk(64);
            if refusers.iter().all(|node| world.holders(&chunk.0).contains(node)) {
                break chunk;
            }
        };
        let client = world.add_client();
        assert!((0..3).any(|_| world.write(client, chunk.clone()).is_ok()));
    }
}

#[test]
fn elders_that_were_let_go_before_their_handover_still_wait_for_their_successors() {
    for entries_between in 0..3 {
        let mut world = one_section(1, 4, 14);
        let (mut old, mut others) = (elders(&world), adults(&world));
        let unready = world.drop_messages(|e| matches!(body(e), Some(NoteBody::Ready(_))));
        // Without it, no leaver hears from a quorum, and each elder's exit lasts until the next entry.
        world.kill(old.remove(0));
        old.iter().for_each(|node| world.leave(*node));
        world.step_until("they are let go", secs(60), |w| !old.iter().any(|n| w.is_member(*n)));
        others.drain(..entries_between).for_each(|node| see_off(&mut world, &[node]));
        world.unfilter(unready);
        world.step_until("they hand over", secs(60), |w| !old.iter().any(|n| w.is_elder(*n)));
        world.partition(&old, Direction::Both);
        world.run_for(secs(5));
        assert!(old.iter().all(|node| world.standing(*node) != Some(Standing::Left)));
    }
}

/// Exodus seed 77200047. Each lookup began in their own half, and ended at three of themselves.
#[test]
fn nodes_that_return_together_find_the_one_member_that_they_knew_in_the_other_half() {
    let mut world = sides(Setup::new(1).one_section(4), [14, 14]);
    let old = world.nodes();
    let mut plain = adults(&world);
    plain.sort_by_key(|node| world.address(*node));
    let (sleepers, survivor) = (plain[3..9].to_vec(), plain[17]);
    remove(&mut world, &sleepers);
    world.grow(10);
    for node in old.into_iter().filter(|node| !sleepers.contains(node) && *node != survivor) {
        see_off(&mut world, &[node]);
    }
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_until("they are back", secs(180), |w| sleepers.iter().all(|n| w.is_adult(*n)));
}

fn without_spares(seed: u32, nodes: usize) -> World {
    let mut setup = Setup::new(seed).one_section(4);
    setup.params.spares = 0;
    World::grown(setup, nodes)
}

/// Sends wrong bytes to all, but to one member only in every twelfth read.
#[derive(Debug)]
struct MostlyHonestTo {
    member: PublicKey,
    reads: u32,
    is_asking: bool,
}

impl Liar for MostlyHonestTo {
    fn hear(&mut self, _: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        if let Some(Request::Read { .. }) = message.request() {
            self.is_asking = from == self.member;
        }
        None
    }

    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        if self.is_asking && matches!(request, Request::Read { .. }) {
            self.reads += 1;
            if !self.reads.is_multiple_of(12) {
                return Some(reply);
            }
        }
        Corrupter.reply(cx, request, reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Seed 1700426074. The forger passed each of the sixth adult's seven challenges.
#[test]
fn a_holder_that_lies_only_now_and_then_is_replaced_in_time() {
    let mut world = without_spares(1, 12);
    let chunk = world.stock(1, 1024)[0];
    let near = nearest(&world, &chunk, 6);
    let (stand_in, member) = (near[5], world.key(near[5]));
    // So that the liar can tell its reads from the others'.
    world.filter(move |e| if e.from == stand_in { Fate::Delay(secs(1)) } else { Fate::Deliver });
    world.corrupt(near[4], MostlyHonestTo { member, reads: 0, is_asking: false });
    world.await_repair();
}

fn asks_who_has(envelope: &Envelope) -> bool {
    matches!(envelope.message.custody(), Some(custody::Request::Has { .. }))
}

fn await_leave(world: &mut World, leaver: HostId, seconds: u64) {
    world.run_until("it is let go", secs(seconds), |w| !w.is_member(leaver));
}

/// Seed 1700170102. Two of the five were always being passed over, and four must answer.
#[test]
fn a_leaver_asks_those_who_have_missed_a_call_if_there_are_no_others() {
    let mut world = without_spares(1, 12);
    let chunk = world.stock(1, 1024)[0];
    let leaver = world.holders(&chunk)[4];
    world.add_node_under(Prefix::of(&chunk, 10));
    world.settle();
    world.run_for(secs(60));
    let mut losses = 0..2;
    world.filter(move |e| {
        if asks_who_has(e) && losses.next().is_some() { Fate::Drop } else { Fate::Deliver }
    });
    world.leave(leaver);
    await_leave(&mut world, leaver, 25);
}

/// Seed 1700030096. The leaver shares chunks with more adults than it can keep in view.
#[test]
fn a_leaver_takes_proofs_from_next_holders_that_are_out_of_its_view() {
    let mut world = World::new(Setup::new(1).one_section(4));
    let leaver = world.nodes()[0];
    let other_half = Prefix::of(&world.address(leaver), 1).sibling().unwrap();
    fill(&mut world, other_half, 125);
    world.calm_down();
    world.stock(100, 16);
    world.leave(leaver);
    await_leave(&mut world, leaver, 60);
}

/// Two sections that have just merged, while no message of the kind `lost` arrives.
fn merged_without(lost: Kind) -> World {
    let mut world = sides(Setup::new(1).sections(4, 8, 7), [12, 8]);
    // The other side has never heard of this one.
    let late = world.add_node_under(prefix("1"));
    world.calm_down();
    world.drop_messages(move |e| e.kind == lost);
    let mut dead = world.plain_adults(&world.sections()[1]);
    dead.retain(|node| *node != late);
    dead.truncate(3);
    dead.iter().for_each(|node| world.kill(*node));
    world.run_until("they merge", secs(60), |w| w.sections().len() == 1);
    world
}

/// Seed 1700332074. A reader asks only those whose contacts have come with its map.
#[test]
fn any_member_can_lead_a_reader_to_the_side_that_has_just_been_absorbed() {
    let mut world = merged_without(Kind::Contacts);
    world.run_for(secs(1));
    let keys = root(&world).keys();
    for node in world.nodes() {
        let contacts = &world.disk(node).journal.contacts;
        assert!(keys.iter().all(|key| contacts.iter().any(|c| c.peer.key == *key)), "{node:?}");
    }
}

/// Seed 700364142. Each request that went to a departed node cost 20 s, and any success began the count anew.
#[test]
fn elders_that_are_slow_to_fetch_old_entries_do_not_keep_a_leaver_for_minutes() {
    let mut world = merged_without(Kind::Entries);
    world.run_for(secs(5));
    let leaver = adults(&world)[0];
    world.leave(leaver);
    await_leave(&mut world, leaver, 60);
}

/// Seed 1700470183, in which the network split 52 times.
#[test]
fn leavers_that_wait_for_their_elders_do_not_make_up_the_numbers_for_a_split() {
    let mut world = sides(Setup::new(1).sections(4, 8, 7), [9, 9]);
    world.stock(20, 16);
    world.drop_messages(|e| e.kind == Kind::Entries);
    let slow = world.drop_messages(|e| e.kind == Kind::Custody);
    let leavers = world.plain_adults(&world.sections()[1]).split_off(2);
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_until("they merge", secs(60), |w| w.sections().len() == 1);
    let merged = world.now();
    world.unfilter(slow);
    see_off(&mut world, &leavers);
    assert!(entries(&world, merged, is_split).is_empty());
}

#[derive(Debug)]
struct SaysFull;

impl Liar for SaysFull {
    fn reply(&mut self, _: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        match &mut reply.response {
            Response::Custody(custody::Response::Digests { full, .. }) => *full = true,
            Response::Custody(custody::Response::List { chunks, .. }) => chunks.clear(),
            _ => {}
        }
        Some(reply)
    }
}

/// Suspicions about a member that is full take no turn, so only its own answers limit their rate.
#[test]
fn a_full_member_that_keeps_naming_itself_does_not_pile_up_samples() {
    let mut world = one_section(1, 4, 7);
    let (client, [liar, victim]) = (world.add_client(), [0, 1].map(|at| adults(&world)[at]));
    let is_compare =
        |e: &Envelope| matches!(e.message.custody(), Some(custody::Request::Compare { .. }));
    let compares = world.record(move |e| e.from == liar && is_compare(e));
    world.corrupt(liar, SaysFull);
    let chunk = world.save(client, 1)[0];
    world.run_for(secs(300));
    let mut compare = compares.take()[0].message.custody().unwrap().clone();
    let custody::Request::Compare { suspicions, .. } = &mut compare else { unreachable!() };
    *suspicions = vec![custody::Suspicion { member: world.address(liar), chunk: Some(chunk) }];

    let is_sample = move |e: &Envelope| {
        (e.from, e.to) == (victim, liar)
            && matches!(e.message.request(), Some(Request::Read { .. }))
    };
    let samples = world.record(is_sample);
    world.drop_messages(is_sample);
    // All within the time for which a sample is awaited.
    for _ in 0..90 {
        world.inject_call(liar, victim, compare.clone().into());
        world.run_for(secs(1) / 10);
    }
    assert!((1..=5).contains(&samples.count()), "{} samples are open", samples.count());
}

/// Sweep seed 1710160790 by hand. The joiner has waited so long that it asks only every 10 s. The one
/// elder that has its contact passes that on to nobody: in the seed, a split took it elsewhere.
/// The world itself forbids the removal.
#[test]
fn a_member_whose_contact_only_one_elder_has_is_not_removed() {
    let mut world = one_section(1, 7, 24);
    let (start, holder) = (world.now(), elders(&world)[0]);
    let stall = world.drop_messages(|e| e.kind == Kind::Consensus);
    let unheard =
        world.drop_messages(move |e| e.kind == Kind::Join && ![e.from, e.to].contains(&holder));
    let joiner = add_ranked(&mut world, Prefix::ROOT, false);
    let asks = world.record(move |e| e.from == joiner && e.kind == Kind::Join);
    world.run_for(secs(90));
    let asked = asks.count();
    world.step_until("it asks again", secs(20), |_| asks.count() > asked);
    world.drop_messages(move |e| {
        let is_for_joiner = e.to == joiner && e.message.response().is_none();
        e.from == holder && (is_for_joiner || matches!(e.kind, Kind::Decided | Kind::Contacts))
    });
    world.unfilter(stall);
    world.run_until("it is admitted", secs(30), |w| w.is_member(joiner));
    // Its next request goes to elders that have gone, and the one after that arrives.
    let lost = world.drop_messages(|e| e.kind == Kind::Join);
    world.run_for(secs(12));
    [unheard, lost].into_iter().for_each(|filter| world.unfilter(filter));
    world.run_for(secs(60));
    assert!(entries(&world, start, is_removal).is_empty());
}

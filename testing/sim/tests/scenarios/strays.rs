//! Splits of a section in which chunks were saved across the middle.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::wire::{Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Prefix, PublicKey};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Envelope, FilterId, HostId, Kind, Message, World, secs};

use crate::names::{name_under, publish};
use crate::revocation::revoke;
use crate::takedowns::withdrawing;
use crate::words::*;

/// Saves a chunk of the empty half just before seven newcomers are promoted there, which makes a
/// split due. They get no chunks from the old adults until the filter is removed.
fn strand(world: &mut World, away: Prefix) -> (Address, FilterId) {
    let (old, client) = (world.nodes(), world.add_client());
    let chunk = chunk_under(world, away);
    let member_requests = world.drop_messages(Envelope::is_member_request);
    fill(world, away, 7);
    world.run_for(secs(4));
    let cut = world.drop_messages(move |e| {
        e.kind == Kind::Custody && old.contains(&e.from) != old.contains(&e.to)
    });
    let (address, wave) = (chunk.0, nodes_under(world, away));
    world.write(client, chunk).unwrap();
    world.unfilter(member_requests);
    world.run_until("they are promoted", secs(30), |w| wave.iter().all(|n| w.is_adult(*n)));
    world.run_for(secs(10));
    assert!(wave.iter().all(|node| !world.disk(*node).has(&address)));
    (address, cut)
}

/// Lets `chunk` through after a while. The split has not waited for it, so its only copies are in
/// the other half by then (scenario 44).
fn assert_crosses(world: &mut World, (chunk, cut): (Address, FilterId)) {
    world.run_for(secs(20));
    assert_eq!(world.sections().len(), 2);
    let section = world.history().section(&chunk).prefix();
    assert!(world.keepers(&chunk).iter().all(|node| !section.covers(&world.address(*node))));
    world.unfilter(cut);
    assert_returns(world, chunk);
    world.settle();
}

#[test]
fn s44_a_chunk_crosses_to_holders_that_restart_around_a_split() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    nodes_under(&world, away).into_iter().for_each(|node| world.restart(node));
    assert_crosses(&mut world, stranded);
}

#[test]
fn s44_a_chunk_crosses_to_holders_that_come_once_a_split_is_due() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    for _ in 0..7 {
        world.add_node_under(Prefix::of(&stranded.0, 8));
    }
    assert_crosses(&mut world, stranded);
}

#[test]
fn s44_the_other_half_never_gives_up_on_a_chunk_that_only_it_has() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    world.run_for(secs(600));
    nodes_under(&world, away).into_iter().for_each(|node| world.restart(node));
    assert_crosses(&mut world, stranded);
}

#[test]
fn a_chunk_crosses_although_its_grant_has_been_revoked_and_its_old_keepers_can_leave() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    let (grant, leaver) = (world.cast().grant(), world.keepers(&stranded.0)[0]);
    revoke(&mut world, [grant.credential().item]);
    assert_crosses(&mut world, stranded);
    world.leave(leaver);
    world.run_until("it has left", secs(180), |world| !world.is_member(leaver));
}

#[test]
fn a_split_does_not_wait_for_chunks_and_blames_nobody() {
    let (mut world, away) = lopsided(1);
    let stranded = strand(&mut world, away);
    assert!(world.sections().iter().all(|section| section.ranked_last.is_empty()));
    assert_crosses(&mut world, stranded);
}

#[test]
fn a_split_does_not_wait_for_proofs() {
    let (mut world, away) = lopsided(2);
    world.stock(3 * custody::PAGE, 16);
    // The old adults get no proofs, so they keep the other half's chunks.
    world.drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Prove { .. })));
    fill(&mut world, away, 7);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    world.await_repair();
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s44_more_than_a_page_of_chunks_crosses_from_the_other_half() {
    let (mut world, away) = lopsided(2);
    let old = world.nodes();
    let member_requests = world.drop_messages(Envelope::is_member_request);
    fill(&mut world, away, 7);
    world.run_for(secs(4));
    let cut = world.drop_messages(move |e| {
        e.kind == Kind::Custody && old.contains(&e.from) != old.contains(&e.to)
    });
    let client = world.add_client();
    let chunks = Vec::from_iter((0..custody::PAGE * 5 / 4).map(|_| chunk_under(&mut world, away)));
    for batch in chunks.chunks(32) {
        let writes = Vec::from_iter(batch.iter().map(|c| world.begin_write(client, c.clone())));
        for write in writes {
            world.finish(write);
            assert!(world.succeeded(write));
        }
    }
    world.unfilter(member_requests);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    let holders = nodes_under(&world, away);
    assert!(holders.iter().all(|node| world.disk(*node).files().next().is_none()));
    world.unfilter(cut);
    assert_returns(&mut world, chunks[0].0);
}

/// Always lists a chunk that does not exist.
#[derive(Debug)]
struct Hoarder;

impl Liar for Hoarder {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if let Request::Custody(custody::Request::ListShare { prefix, .. }) = request {
            let chunks = vec![(prefix.last(), 1)];
            reply.response = Response::Custody(custody::Response::List { chunks, more: true });
        }
        Some(reply)
    }
}

#[test]
fn an_adult_that_lists_chunks_that_do_not_exist_does_not_stop_a_split() {
    let (mut world, away) = lopsided(3);
    world.corrupt(adults(&world)[0], Hoarder);
    fill(&mut world, away, 7);
    world.run_until("the split", secs(180), |w| w.sections().len() == 2);
    assert_works(&mut world);
    assert_eq!(world.sections().len(), 2);
}

#[test]
fn a_dead_adult_does_not_stop_a_split() {
    let (mut world, away) = lopsided(4);
    world.kill(adults(&world)[0]);
    fill(&mut world, away, 7);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
}

#[test]
fn any_number_of_adults_that_list_chunks_that_do_not_exist_do_not_stop_a_split() {
    let (mut world, away) = lopsided(3);
    adults(&world).into_iter().for_each(|node| world.corrupt(node, Hoarder));
    fill(&mut world, away, 7);
    world.run_until("the split", secs(180), |w| w.sections().len() == 2);
    assert_works(&mut world);
}

/// A node that has a copy of a chunk of the other half, whose holders have it too. It keeps its
/// copy, as `silent` of those holders and spares never answer it.
fn with_a_stray_copy(silent: Range<usize>) -> (World, Address, HostId) {
    let (mut world, away) = lopsided(26);
    let (chunk, cut) = strand(&mut world, away);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    let leaver = world.keepers(&chunk)[0];
    let keepers = world.history().section(&chunk).closest(&chunk, 7);
    let silent = Vec::from_iter(keepers[silent].iter().map(|(adult, _)| world.node_at(adult)));
    // Five others may be left, on whose proofs it would rightly delete the copy.
    if silent.len() < 3 {
        world.drop_messages(move |e| is_proof(e) && e.to == leaver);
    }
    world.drop_messages(move |e| {
        e.kind == Kind::Custody && e.to == leaver && silent.contains(&e.from)
    });
    world.unfilter(cut);
    assert_returns(&mut world, chunk);
    assert!(world.disk(leaver).has(&chunk));
    (world, chunk, leaver)
}

#[test]
fn three_silent_holders_in_another_section_do_not_keep_a_leaver_for_good() {
    let (mut world, _, leaver) = with_a_stray_copy(0..3);
    world.leave(leaver);
    world.run_until("it has left", secs(600), |world| !world.is_member(leaver));
}

#[test]
fn a_leaver_does_not_count_on_leavers_in_another_section() {
    let (mut world, away) = lopsided(26);
    let (chunk, cut) = strand(&mut world, away);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    let leaver = world.keepers(&chunk)[0];
    let unproved = world
        .drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Prove { .. })));
    world.unfilter(cut);
    assert_returns(&mut world, chunk);
    world.run_for(secs(30));
    // All of its section ask to leave, but do not get far.
    let others = world.members(world.history().section(&chunk));
    world.drop_messages(|e| e.is_copy() || e.is_member_request() || e.kind == Kind::Consensus);
    others.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(5));
    world.unfilter(unproved);
    world.leave(leaver);
    world.run_for(secs(90));
    let is_waiting = world.node(leaver).unwrap().owed().is_some() && world.disk(leaver).has(&chunk);
    assert!(is_waiting, "it has given its copy up on the proofs of nodes that do not stay");
}

#[test]
fn a_leaver_does_not_wait_for_proofs_of_a_withdrawn_chunk_that_no_stranger_gets() {
    let (mut world, chunk, leaver) = with_a_stray_copy(4..7);
    let notices = withdrawing(&world, world.notices().clone(), &[chunk]);
    world.announce(&notices);
    world.run_for(secs(20));
    world.leave(leaver);
    world.run_until("it has left", secs(180), |world| !world.is_member(leaver));
}

/// Whether a node gets away whose stray copy is withdrawn and has rotted.
fn leaves_with_a_rotten_withdrawn_copy(silent: Range<usize>) -> bool {
    let (mut world, chunk, leaver) = with_a_stray_copy(silent);
    let notices = withdrawing(&world, world.notices().clone(), &[chunk]);
    world.announce(&notices);
    world.damage(leaver, chunk);
    let is_set_aside = |world: &World| world.disk(leaver).set_aside().any(|it| it.0 == chunk);
    world.run_until("it finds the rot", secs(300), is_set_aside);
    world.leave(leaver);
    world.run_for(secs(180));
    !world.is_member(leaver)
}

#[test]
fn four_holders_word_lets_a_leaver_go_with_a_rotten_copy_of_a_withdrawn_chunk() {
    assert!(leaves_with_a_rotten_withdrawn_copy(4..7), "it waits for proofs that nobody may give");
    assert!(!leaves_with_a_rotten_withdrawn_copy(3..7), "it has left on the word of three");
}

#[test]
fn two_silent_holders_do_not_keep_a_leaver_with_a_rotten_copy_of_a_withdrawn_chunk() {
    assert!(leaves_with_a_rotten_withdrawn_copy(0..2));
}

/// The holders' files are all there, and of the right length.
#[test]
fn a_leaver_hands_the_last_sound_copy_of_a_withdrawn_chunk_to_another_section() {
    let (mut world, chunk, leaver) = with_a_stray_copy(4..7);
    let notices = withdrawing(&world, world.notices().clone(), &[chunk]);
    world.announce(&notices);
    world.run_for(secs(20));
    for node in world.keepers(&chunk).into_iter().filter(|node| *node != leaver) {
        world.damage(node, chunk);
    }
    world.leave(leaver);
    world.run_until("it has left", secs(600), |world| !world.is_member(leaver));
    let copies = world.keepers(&chunk).into_iter().filter(|node| *node != leaver).count();
    assert!(copies >= 4, "it has left {copies} sound copies behind");
}

/// Says that it has every chunk, and gives this answer to whoever asks for a stamp.
#[derive(Debug)]
struct Boaster(Option<Response>);

impl Liar for Boaster {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let response = match message.custody()? {
            custody::Request::Has { chunks } => {
                custody::Response::Held(vec![true; chunks.len()]).into()
            }
            custody::Request::Stamp { .. } => self.0.clone()?,
            _ => return None,
        };
        Some(Reply { tip: cx.tip(), response })
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

#[test]
fn a_chunk_crosses_although_three_of_its_holders_say_that_they_have_it() {
    let (mut world, away) = lopsided(25);
    let (chunk, cut) = strand(&mut world, away);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    let holders = world.holders(&chunk);
    holders[..3].iter().for_each(|holder| world.corrupt(*holder, Boaster(None)));
    world.unfilter(cut);
    world.run_for(secs(600));
    assert!(!world.keepers(&chunk).is_empty());
    assert!(
        holders[3..].iter().all(|node| world.disk(*node).has(&chunk)),
        "the chunk has not crossed"
    );
}

/// Says that it has no chunk, and counts how often each node sends it one.
#[derive(Debug)]
struct Denier(Arc<Mutex<BTreeMap<PublicKey, u32>>>);

impl Liar for Denier {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        match message.custody()? {
            custody::Request::Has { chunks } => {
                let response = custody::Response::Held(vec![false; chunks.len()]).into();
                return Some(Reply { tip: cx.tip(), response });
            }
            custody::Request::Store { .. } => *self.0.lock().unwrap().entry(from).or_default() += 1,
            _ => {}
        }
        None
    }
}

#[test]
fn two_holders_that_deny_a_chunk_are_sent_it_ever_more_rarely() {
    let (mut world, away) = lopsided(25);
    let (chunk, cut) = strand(&mut world, away);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    world.drop_messages(is_proof);
    let sent = Arc::default();
    for holder in &world.holders(&chunk)[..2] {
        world.corrupt(*holder, Denier(Arc::clone(&sent)));
    }
    world.unfilter(cut);
    assert_returns(&mut world, chunk);
    world.run_for(secs(120));
    sent.lock().unwrap().clear();
    world.run_for(secs(3600));
    let most = sent.lock().unwrap().values().copied().max();
    assert!(matches!(most, Some(1..=4)), "one node has sent it {most:?} times");
}

/// A node has the last sound copy of a withdrawn chunk of another section. Two holders and both spares
/// say that theirs are sound.
fn with_four_false_stamps() -> (World, HostId, Address) {
    let (mut world, away) = lopsided(26);
    let (chunk, cut) = strand(&mut world, away);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    let leaver = world.keepers(&chunk)[0];
    world.drop_messages(move |e| is_proof(e) && e.to == leaver);
    world.unfilter(cut);
    assert_returns(&mut world, chunk);
    world.run_for(secs(60));
    let stamp =
        world.ask(leaver, custody::Request::Stamp { address: chunk }.into()).unwrap().response;
    for (liar, _) in &world.history().section(&chunk).closest(&chunk, 7)[3..] {
        world.corrupt(world.node_at(liar), Boaster(Some(stamp.clone())));
    }
    world.announce(&withdrawing(&world, world.notices().clone(), &[chunk]));
    world.run_for(secs(20));
    for node in world.nodes().into_iter().filter(|node| *node != leaver) {
        world.damage(node, chunk);
    }
    (world, leaver, chunk)
}

/// After `prepare` that node leaves. Gives the number of true copies that are left.
fn copies_after_four_false_stamps(prepare: fn(&mut World, HostId, Address)) -> usize {
    let (mut world, leaver, chunk) = with_four_false_stamps();
    prepare(&mut world, leaver, chunk);
    world.leave(leaver);
    copies_left_behind(&mut world, leaver, chunk)
}

fn copies_left_behind(world: &mut World, leaver: HostId, chunk: Address) -> usize {
    world.run_until("it has left", secs(1800), |world| !world.is_member(leaver));
    world.kill(leaver);
    world.keepers(&chunk).into_iter().filter(|node| !world.is_liar(*node)).count()
}

#[test]
fn lying_spares_do_not_let_a_leaver_go_with_the_last_copy_of_a_withdrawn_chunk() {
    assert_eq!(copies_after_four_false_stamps(|_, _, _| {}), 3);
}

#[test]
fn lying_spares_do_not_let_a_leaver_go_with_a_last_copy_that_it_cannot_read_for_a_while() {
    let copies = copies_after_four_false_stamps(|world, leaver, chunk| {
        world.fail_reads(leaver, chunk, 8);
        let is_set_aside = |world: &World| world.disk(leaver).set_aside().any(|it| it.0 == chunk);
        world.ask(leaver, custody::Request::Stamp { address: chunk }.into()).unwrap();
        world.run_until("it sets the copy aside", secs(300), is_set_aside);
    });
    assert!(copies > 0, "it has taken the last sound copy with it");
}

/// The fault may be in a cable, or only in the end of the file.
#[test]
fn lying_spares_do_not_let_a_leaver_go_with_a_last_copy_that_reads_wrong() {
    let (mut world, leaver, chunk) = with_four_false_stamps();
    world.damage(leaver, chunk);
    world.leave(leaver);
    world.run_for(secs(900));
    assert!(world.is_member(leaver), "it has left on the word of spares");
}

/// The honest holders get no chunk for a while, or the leaver cannot reach them at all.
#[test]
fn lying_spares_do_not_let_a_leaver_go_while_its_transfers_to_the_honest_holders_fail() {
    for is_lost in [Envelope::is_copy, |_: &Envelope| true] {
        let (mut world, leaver, chunk) = with_four_false_stamps();
        let honest = world.holders(&chunk)[..3].to_vec();
        let cut = world.drop_messages(move |e| {
            e.from == leaver && honest.contains(&e.to) && is_lost(e)
                || e.is_fetch() && honest.contains(&e.from)
        });
        world.leave(leaver);
        world.run_for(secs(900));
        assert!(world.is_member(leaver), "it has left before an honest holder had the chunk");
        world.unfilter(cut);
        assert!(copies_left_behind(&mut world, leaver, chunk) >= 2);
    }
}

/// The two lying holders first have spares take their places, and then give stamps themselves.
#[test]
fn a_holder_and_the_spare_that_has_taken_its_place_do_not_both_count() {
    for excuse in [Response::Refused(Refusal::NotResponsible), custody::Response::Missing.into()] {
        let (mut world, leaver, chunk) = with_four_false_stamps();
        let ask = custody::Request::Stamp { address: chunk };
        let stamp = world.ask(leaver, ask.into()).unwrap().response;
        let mut honest = world.holders(&chunk);
        let liars = honest.split_off(3);
        let cut = world.drop_messages(move |e| {
            e.is_copy() && (honest.contains(&e.from) || honest.contains(&e.to))
        });
        world.leave(leaver);
        for answer in [excuse, stamp] {
            liars.iter().for_each(|liar| world.corrupt(*liar, Boaster(Some(answer.clone()))));
            world.run_for(secs(200));
        }
        assert!(world.is_member(leaver), "it has left before an honest holder had the chunk");
        world.unfilter(cut);
        assert!(copies_left_behind(&mut world, leaver, chunk) >= 2);
    }
}

/// Open: journal/bugs/liars-keep-a-leaver.md. For all it knows these two are the only honest keepers.
#[test]
#[should_panic(expected = "in vain until it has left")]
fn two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_withdrawn_chunk() {
    let (mut world, chunk, leaver) = with_a_stray_copy(0..0);
    let silent = world.holders(&chunk)[..2].to_vec();
    world.announce(&withdrawing(&world, world.notices().clone(), &[chunk]));
    world.run_for(secs(20));
    world.drop_messages(move |e| e.to == leaver && silent.contains(&e.from));
    world.leave(leaver);
    world.run_until("it has left", secs(1200), |world| !world.is_member(leaver));
}

/// Open: journal/bugs/liars-keep-a-leaver.md. The two of H24's test still answer a request for a receipt.
#[test]
#[should_panic(expected = "in vain until it has left")]
fn two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_rotten_withdrawn_copy() {
    let (mut world, chunks, leaver, keepers) = with_withdrawn_strays(1);
    world.damage(leaver, chunks[0]);
    world.ask(leaver, custody::Request::Stamp { address: chunks[0] }.into()).unwrap();
    assert!(world.disk(leaver).set_aside().any(|it| it.0 == chunks[0]));
    world.drop_messages(move |e| e.to == leaver && keepers[..2].contains(&e.from));
    world.leave(leaver);
    world.run_until("it has left", secs(1200), |world| !world.is_member(leaver));
}

#[test]
fn three_silent_holders_do_not_keep_a_leaver_with_a_sound_copy_of_a_withdrawn_chunk() {
    let (mut world, chunk, leaver) = with_a_stray_copy(0..3);
    world.announce(&withdrawing(&world, world.notices().clone(), &[chunk]));
    world.run_for(secs(20));
    world.leave(leaver);
    world.run_until("it has left", secs(360), |world| !world.is_member(leaver));
}

/// A node has copies of `count` withdrawn chunks of the other half, which have the same holders.
/// Gives it with their keepers, the closest first.
fn with_withdrawn_strays(count: usize) -> (World, Vec<Address>, HostId, Vec<HostId>) {
    let (mut world, away) = lopsided(26);
    fill(&mut world, away, 7);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
    world.calm_down();
    let (client, first) = (world.add_client(), chunk_under(&mut world, away).0);
    let leaver = world.plain_adults(world.history().section(&away.sibling().unwrap().first()))[0];
    let (mut disk, mut chunks) = (world.disk(leaver).clone(), Vec::new());
    while chunks.len() < count {
        let (address, chunk) = chunk_under(&mut world, away);
        if world.holders(&address) == world.holders(&first) {
            world.write(client, (address, chunk.clone())).unwrap();
            disk.execute(DiskOp::Put { address, chunk }).unwrap();
            chunks.push(address);
        }
    }
    world.announce(&withdrawing(&world, world.notices().clone(), &chunks));
    world.run_for(secs(20));
    world.restart_from(leaver, disk);
    world.run_for(secs(60));
    assert!(chunks.iter().all(|chunk| world.disk(leaver).has(chunk)));
    let keepers = world.history().section(&first).closest(&first, 7);
    let keepers = keepers.iter().map(|(adult, _)| world.node_at(adult)).collect();
    (world, chunks, leaver, keepers)
}

/// Each entry makes it owe the chunks that have been written since, and those get their proofs.
#[test]
fn new_writes_do_not_keep_a_leaver_that_waits_for_silent_holders_of_a_withdrawn_chunk() {
    let (mut world, _, leaver, keepers) = with_withdrawn_strays(1);
    world.drop_messages(move |e| {
        e.kind == Kind::Custody && e.to == leaver && keepers[..2].contains(&e.from)
    });
    let name = name_under(&world, world.section_of(leaver).prefix());
    let (client, mut chain) = (world.add_client(), Vec::new());
    world.leave(leaver);
    for _ in 0..6 {
        world.save(client, 10);
        publish(&mut world, client, &name, &mut chain);
        world.run_for(secs(60));
    }
    assert!(!world.is_member(leaver), "it is still waiting");
}

/// The transfers to the silent holder take up the turns, so a minute is not enough for all chunks.
#[test]
fn lying_spares_do_not_let_a_leaver_go_before_it_has_sent_each_of_many_withdrawn_chunks() {
    let (mut world, chunks, leaver, keepers) = with_withdrawn_strays(100);
    let ask = custody::Request::Stamp { address: chunks[0] };
    let stamp = world.ask(leaver, ask.into()).unwrap().response;
    keepers[3..].iter().for_each(|liar| world.corrupt(*liar, Boaster(Some(stamp.clone()))));
    for node in world.nodes().into_iter().filter(|node| *node != leaver) {
        chunks.iter().for_each(|chunk| world.damage(node, *chunk));
    }
    world.drop_messages(move |e| e.kind == Kind::Custody && e.from == leaver && e.to == keepers[0]);
    world.leave(leaver);
    world.run_until("it has left", secs(1800), |world| !world.is_member(leaver));
    world.kill(leaver);
    let is_lost = |chunk: &&Address| world.keepers(chunk).iter().all(|node| world.is_liar(*node));
    assert_eq!(chunks.iter().filter(is_lost).count(), 0, "it has taken last copies with it");
}

/// Nobody lies. Two holders of a withdrawn chunk meet `fault`, and then a node of the other half leaves.
fn assert_leaves_beside(fault: fn(&mut World, HostId, Address)) {
    assert_leaves_beside_two(fault, false);
}

/// Open: journal/bugs/liars-keep-a-leaver.md.
#[test]
#[should_panic(expected = "it has left")]
fn paused_holders_of_a_withdrawn_chunk_that_take_their_quorum_along_do_not_keep_a_leaver() {
    assert_leaves_beside_two(|world, holder, _| world.pause(holder), true);
}

/// Two of the four elders stop their section, and can then never be removed.
fn assert_leaves_beside_two(fault: fn(&mut World, HostId, Address), may_stop_section: bool) {
    for is_rotten in [false, true] {
        let (mut world, chunks, leaver, keepers) = with_withdrawn_strays(1);
        let chunk = chunks[0];
        if is_rotten {
            world.damage(leaver, chunk);
            world.ask(leaver, custody::Request::Stamp { address: chunk }.into()).unwrap();
            assert!(world.disk(leaver).set_aside().any(|it| it.0 == chunk));
        }
        let leaves_a_quorum = |other: &&HostId| {
            may_stop_section || !(world.is_elder(keepers[0]) && world.is_elder(**other))
        };
        let second = *keepers[1..5].iter().find(leaves_a_quorum).unwrap();
        [keepers[0], second].into_iter().for_each(|holder| fault(&mut world, holder, chunk));
        world.leave(leaver);
        world.run_until("it has left", secs(600), |world| !world.is_member(leaver));
        world.kill(leaver);
        assert!(world.keepers(&chunk).len() >= 4);
    }
}

#[test]
fn full_holders_that_lack_a_withdrawn_chunk_do_not_keep_a_leaver() {
    assert_leaves_beside(|world, holder, chunk| {
        world.kill(holder);
        world.delete_file(holder, chunk);
        world.fill_disk(holder, Some(0));
        world.restart(holder);
    });
}

#[test]
fn leaving_holders_that_lack_a_withdrawn_chunk_do_not_keep_a_leaver() {
    assert_leaves_beside(|world, holder, chunk| {
        world.delete_file(holder, chunk);
        world.leave(holder);
    });
}

#[test]
fn restarted_holders_that_lack_a_withdrawn_chunk_do_not_keep_a_leaver() {
    assert_leaves_beside(|world, holder, chunk| {
        world.damage(holder, chunk);
        world.restart(holder);
    });
}

#[test]
fn paused_holders_of_a_withdrawn_chunk_do_not_keep_a_leaver() {
    assert_leaves_beside(|world, holder, _| world.pause(holder));
}

#[test]
fn holders_with_slow_disks_do_not_keep_a_leaver_with_a_withdrawn_chunk() {
    assert_leaves_beside(|world, holder, _| world.slow_disk(holder, Some(secs(15))));
}

#[test]
fn holders_that_cannot_read_a_withdrawn_chunk_do_not_keep_a_leaver() {
    assert_leaves_beside(|world, holder, chunk| world.fail_reads(holder, chunk, u32::MAX));
}

#[test]
fn holders_without_capacity_do_not_keep_a_leaver_with_a_withdrawn_chunk() {
    assert_leaves_beside(|world, holder, chunk| {
        world.kill(holder);
        world.delete_file(holder, chunk);
        world.set_capacity(holder, 1);
        world.restart(holder);
    });
}

#[test]
fn holders_without_allowance_do_not_keep_a_leaver_with_a_withdrawn_chunk() {
    assert_leaves_beside(|world, holder, chunk| {
        world.delete_file(holder, chunk);
        world.set_allowance(holder, 1 << 30, 1 << 30);
    });
}

#[test]
fn a_leaver_hands_over_the_last_copy_of_a_withdrawn_chunk_under_a_revoked_grant() {
    let (mut world, chunks, leaver, _) = with_withdrawn_strays(1);
    let grant = world.cast().grant();
    revoke(&mut world, [grant.credential().item]);
    world.run_for(secs(20));
    for node in world.keepers(&chunks[0]).into_iter().filter(|node| *node != leaver) {
        world.damage(node, chunks[0]);
    }
    world.leave(leaver);
    assert!(copies_left_behind(&mut world, leaver, chunks[0]) >= 4);
}

#[test]
fn a_purge_lets_a_leaver_go_that_waits_with_a_rotten_copy_of_a_withdrawn_chunk() {
    let (mut world, leaver, chunk) = with_four_false_stamps();
    world.damage(leaver, chunk);
    world.leave(leaver);
    world.run_for(secs(300));
    assert!(world.is_member(leaver));
    let ((list, pieces), mut notices) = (List::new([chunk.0]), world.notices().clone());
    notices.amend_root(world.network(), world.cast().root(), |root| root.purged = list).unwrap();
    notices.add_pieces(&pieces);
    world.expect_purge(&[chunk]);
    world.announce(&notices);
    world.run_until("it has left", secs(120), |world| !world.is_member(leaver));
}

/// Only three holders say that they have these chunks, for good.
#[test]
fn two_full_holders_are_not_flooded_with_extra_copies() {
    let (mut world, chunks, stray, keepers) = with_withdrawn_strays(100);
    world.drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Complain { .. })));
    for &holder in &keepers[..2] {
        world.kill(holder);
        chunks.iter().for_each(|chunk| world.delete_file(holder, *chunk));
        world.fill_disk(holder, Some(0));
        world.restart(holder);
    }
    world.restart(stray);
    let stores =
        world.record(|e| matches!(e.message.custody(), Some(custody::Request::Store { .. })));
    world.run_for(secs(3 * 3600));
    assert!(world.is_adult(keepers[0]) && world.is_adult(keepers[1]));
    assert!(stores.count() <= chunks.len(), "{} were sent", stores.count());
}

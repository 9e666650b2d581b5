//! The checkers can fail: each of these breaks an assumption, and is caught.

use sectionstore_protocol::consensus::Message as Consensus;
use sectionstore_protocol::history::{SignedVote, Vote, VoteKind};
use sectionstore_protocol::wire::{Note, NoteBody, Receipt, Reply, Request, Response};
use sectionstore_protocol::{Address, PublicKey};
use sectionstore_sim::liar::{Equivocator, Liar, Lies, Pretender, Willing};
use sectionstore_sim::{Direction, HostId, Kind, Message, World, secs};

use crate::words::*;

#[test]
#[should_panic(expected = "broken promise: fork")]
fn one_equivocator_more_than_f_forks_the_history() {
    let mut world = one_section(1, 4, 12);
    let sitting = elders(&world);
    // The liars are the next two proposers, and the honest two cannot compare notes.
    let seat = |turn| sitting[(root(&world).generation as usize + turn) % 4];
    let [first, second, misled, other] = [0, 1, 2, 3].map(seat);
    for liar in [first, second] {
        world.corrupt(liar, Equivocator { misled: [world.key(misled)].into() });
    }
    world.drop_messages(move |e| [e.from, e.to].iter().all(|end| [misled, other].contains(end)));
    world.leave(adults(&world)[0]);
    world.run_for(secs(3));
}

#[test]
#[should_panic(expected = "before it was on disk")]
fn a_vote_that_is_not_on_disk_is_caught() {
    let mut world = one_section(2, 4, 8);
    let (voter, section) = (elders(&world)[0], root(&world));
    let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value: None };
    let vote = SignedVote::new(world.network(), world.secret_key(voter), vote);
    let body = NoteBody::Consensus(Consensus::Votes(vec![vote]));
    world.inject(voter, elders(&world)[1], Message::Note(Note { tip: section.tip(), body }));
}

/// Passes for a sound holder, but signs its receipts before its disk has seen the chunk.
#[derive(Debug)]
struct Hasty;

impl Liar for Hasty {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let &Request::Write { address, nonce, .. } = message.request()? else { return None };
        let receipt = cx.network.sign(cx.key, &Receipt { address, nonce });
        Some(Reply { tip: cx.tip(), response: Response::Receipt(receipt) })
    }
}

#[test]
#[should_panic(expected = "without a sound copy on disk")]
fn a_receipt_for_a_chunk_that_is_not_on_disk_is_caught() {
    let mut world = one_section(7, 4, 8);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    world.corrupt(world.holders(&chunk.0)[0], Hasty);
    world.write(client, chunk).unwrap();
}

/// Cuts a client off with all the nodes of an ended generation, who willingly answer for it.
/// Gives the client, and chunks that were saved after that generation.
fn trapped_in_the_past(world: &mut World) -> (HostId, Vec<Address>) {
    let (trapped, free) = (world.add_client(), world.add_client());
    world.save(trapped, 1);
    let (past, old) = (root(world), world.nodes());
    world.grow(16);
    let chunks = world.save(free, 16);
    old.iter().for_each(|node| world.corrupt(*node, Willing::at(past.clone())));
    world.partition(&[&old[..], &[trapped]].concat(), Direction::Both);
    (trapped, chunks)
}

#[test]
#[should_panic(expected = "acknowledged without receipts from 4 current holders")]
fn a_quorum_of_stale_elders_gets_a_write_acknowledged() {
    let mut world = one_section(3, 4, 8);
    let (client, _) = trapped_in_the_past(&mut world);
    world.save(client, 1);
}

#[test]
#[should_panic(expected = "180 s after the last fault")]
fn repair_that_cannot_run_is_caught() {
    let mut world = one_section(5, 7, 20);
    let client = world.add_client();
    world.drop_messages(|e| e.kind == Kind::Custody);
    let chunk = world.save(client, 1)[0];
    world.kill(world.holders(&chunk)[0]);
    world.settle();
}

#[test]
#[should_panic(expected = "broken promise: healthy")]
fn the_removal_of_a_healthy_node_is_caught() {
    let mut world = one_section(6, 7, 12);
    world.run_for(secs(60));
    let victim = adults(&world)[0];
    world.drop_messages(move |e| e.to == victim && e.kind == Kind::Ping);
    world.run_for(secs(60));
}

/// The removal is right when it is proposed, and the elders who have locked on it must finish it.
#[test]
fn a_removal_is_judged_as_of_its_first_proposal_even_if_a_liar_made_that() {
    let mut world = one_section(8, 13, 20);
    // The next proposers lie about chunks. Were they a quorum, no member would count as healthy.
    let (sitting, turn) = (elders(&world), root(&world).generation as usize);
    (turn..turn + 8).for_each(|seat| world.corrupt(sitting[seat % 13], Pretender));
    let victim = adults(&world)[0];
    let undecided =
        world.drop_messages(|e| votes(e).iter().any(|it| it.vote.kind == VoteKind::Precommit));
    let proposals = world.record(|e| proposed(e).is_some());
    world.kill(victim);
    world.run_until("its removal is proposed", secs(60), |_| proposals.count() > 0);
    world.run_for(secs(1));
    world.restart(victim);
    world.run_for(secs(40));
    let since = world.now();
    world.unfilter(undecided);
    world.run_until("it is removed", secs(60), |w| !entries(w, since, is_removal).is_empty());
}

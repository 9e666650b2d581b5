//! Forgeries that take running nodes to refuse. `crates/protocol/tests/forgery.rs` has the others.

use sectionstore_protocol::consensus::{self, Input, Logged};
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::history::{Invalid, SignedVote, Vote, VoteKind};
use sectionstore_protocol::wire::{
    Confirmation, Note, NoteBody, Receipt, Refusal, Reply, Request, Response, custody,
};
use sectionstore_protocol::{Address, Hash};
use sectionstore_sim::liar::{Liar, Lies, Silent};
use sectionstore_sim::{HostId, Kind, Message, Setup, World, secs};

use crate::words::*;

/// Changes its node's responses, and nothing else.
#[derive(Debug)]
struct Rewrites(fn(&mut Lies, &Request, &mut Response));

impl Liar for Rewrites {
    fn reply(&mut self, cx: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        self.0(cx, request, &mut reply.response);
        Some(reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

const OLD_NONCE: Hash = Hash([1; 32]);

fn stale_receipts(cx: &mut Lies, request: &Request, response: &mut Response) {
    if let (&Request::Write { address, .. }, Response::Receipt(signature)) = (request, response) {
        *signature = cx.network.sign(cx.key, &Receipt { address, nonce: OLD_NONCE });
    }
}

#[test]
fn votes_in_other_elders_names_are_refused_beside_a_genuine_one() {
    let mut world = one_section(1, 4, 8);
    let [liar, victim, others @ ..] = &elders(&world)[..] else { panic!() };
    let section = root(&world);
    world.corrupt(*liar, Silent);
    let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value: None };
    let genuine = SignedVote::new(world.network(), world.secret_key(*liar), vote);
    let mut votes = vec![genuine];
    votes.extend(others.iter().map(|other| SignedVote { voter: world.key(*other), ..genuine }));
    for _ in 0..votes.len() {
        let body = NoteBody::Consensus(consensus::Message::Votes(votes.clone()));
        world.inject(*liar, *victim, Message::Note(Note { tip: section.tip(), body }));
        votes.rotate_left(1);
    }
    world.run_for(secs(5));
    let log = &world.disk(*victim).journal.votes;
    assert!(!log.iter().any(|logged| matches!(logged, Logged::Input(Input::Vote(_)))));
    assert_eq!(root(&world), section);
}

#[test]
fn a_join_whose_contact_is_forged_is_refused() {
    let mut world = one_section(7, 4, 8);
    let (joins, lost) =
        (world.record(|e| e.kind == Kind::Join), world.drop_messages(|e| e.kind == Kind::Join));
    let applicant = world.add_node();
    world.run_until("it asks to join", secs(30), |_| joins.count() > 0);
    world.kill(applicant);
    world.unfilter(lost);

    let Some(Request::Join(mut join)) = joins.take()[0].message.request().cloned() else {
        panic!()
    };
    join.1.version += 1;
    world.inject_call(applicant, elders(&world)[0], Request::Join(join));
    world.run_for(secs(1));
    let refusal = Response::Refused(Refusal::Invalid(Invalid::Forged));
    assert!(joins.take().iter().any(|envelope| envelope.message.response() == Some(&refusal)));
}

#[test]
fn a_gap_in_the_history_is_not_filled_with_other_entries_however_genuine() {
    let mut world = one_section(8, 4, 8);
    // It comes first, as its ticket would name no liar.
    let (old, newcomer) = (world.nodes(), world.add_node());
    for &node in &old {
        let skips_one = Rewrites(|_, _, response| match response {
            Response::Entries(page) if !page.is_empty() => drop(page.remove(0)),
            _ => {}
        });
        world.corrupt(node, skips_one);
    }
    let pages = world.record(|e| e.kind == Kind::Entries);
    world.run_for(secs(30));
    assert!(pages.count() > 0);

    old.iter().for_each(|node| world.reform(*node));
    world.run_until("it has every entry", secs(300), |world| {
        let mut hashes = world.history().decisions().iter().map(|d| d.entry.header().hash());
        hashes.all(|hash| world.disk(newcomer).has_entry(&hash))
    });
}

#[test]
fn a_writer_refuses_receipts_for_another_nonce() {
    // With only five adults, nobody can be demoted and replaced.
    let mut world = one_section(2, 4, 5);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let holders = world.holders(&chunk.0);
    world.corrupt(holders[0], Rewrites(stale_receipts));
    world.save(client, 1);
    world.corrupt(holders[1], Rewrites(stale_receipts));
    assert!(world.write(client, chunk).is_err());
}

#[test]
fn a_writer_refuses_confirmations_for_another_nonce() {
    let mut world = one_section(3, 4, 8);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    for elder in &elders(&world)[..2] {
        let stale = Rewrites(|cx, _, response| {
            if let Response::Confirmed(signature) = response {
                let slot = cx.section.unwrap().slot();
                *signature = cx.network.sign(cx.key, &Confirmation { slot, nonce: OLD_NONCE });
            }
        });
        world.corrupt(*elder, stale);
    }
    assert!(world.write(client, chunk).is_err());
}

#[test]
fn a_holder_whose_receipts_are_forged_is_demoted() {
    let mut world = one_section(4, 4, 12);
    let (client, liar) = (world.add_client(), adults(&world)[0]);
    world.corrupt(liar, Rewrites(stale_receipts));
    for _ in 0..90 {
        world.save(client, 1);
        world.run_for(secs(2));
        if !world.is_adult(liar) {
            return;
        }
    }
    panic!("the holder is still an adult");
}

#[test]
fn repair_refuses_a_chunk_whose_stamp_is_forged() {
    let mut world = one_section(5, 4, 12);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.run_for(secs(30));
    for keeper in world.keepers(&chunk) {
        let forges = Rewrites(|_, _, response| {
            if let Response::Custody(custody::Response::Chunk(chunk)) = response {
                chunk.stamp.signature = chunk.stamp.grant;
            }
        });
        world.corrupt(keeper, forges);
    }
    let fetches = world.record(|envelope| envelope.is_fetch());
    let near = |address: &Address| address.0[0] == chunk.0[0];
    let newcomer = world.add_node_where(near);
    world.run_for(secs(60));
    assert!(fetches.take().iter().any(|fetch| fetch.from == newcomer));
    assert!(!world.disk(newcomer).has(&chunk));
}

#[test]
fn no_copy_is_deleted_on_proofs_that_are_noise() {
    let mut setup = Setup::new(6).one_section(4);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 5);
    let (old, chunks) = (world.nodes(), world.stock(60, 1024));
    // So that they have every reason to delete what they can.
    for &node in &old {
        world.set_limits(node, Limits { capacity: Some(64 * 1024), ..Limits::default() });
        world.restart(node);
    }
    let new: Vec<_> = (0..15).map(|_| world.add_node()).collect();
    for &node in &new {
        let noise = Rewrites(|_, _, response| {
            if let Response::Custody(custody::Response::Proof(slice)) = response {
                slice.encoded = vec![0; slice.encoded.len()].into();
            }
        });
        world.corrupt(node, noise);
    }
    let copies = |world: &World| {
        let of = |node: &HostId| chunks.iter().filter(|c| world.disk(*node).has(c)).count();
        old.iter().map(of).sum::<usize>()
    };
    world.run_for(secs(600));
    assert_eq!(copies(&world), 5 * 60);

    new.iter().for_each(|node| world.reform(*node));
    world.run_until("true proofs let copies go", secs(3600), |world| copies(world) < 5 * 60);
}

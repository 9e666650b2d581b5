//! Old, forged and two-faced messages.

use std::collections::BTreeSet;

use sectionstore_protocol::chunk::{BadChunk, Chunk};
use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::history::{Change, Equivocation, Invalid, SignedVote, Vote, VoteKind};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::testing::impostor;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Note, NoteBody, Refusal, Reply, Request, Response};
use sectionstore_protocol::{Grant, Hash, Invite, Prefix, PublicKey, Ticket, Zone};
use sectionstore_sim::liar::{Equivocator, Liar, Lies};
use sectionstore_sim::{Envelope, HostId, Kind, Message, Recording, Setup, World, millis, secs};

use crate::words::*;

fn is_no_reply(envelope: &Envelope) -> bool {
    envelope.message.response().is_none()
}

#[test]
fn s07_replays_neither_apply_twice_nor_block() {
    let mut world = one_section(7, 7, 14);
    let (witness, victim, leaver) = (elders(&world)[0], elders(&world)[1], adults(&world)[0]);
    let heard = world.record(move |e| e.to == witness && e.kind != Kind::Ping && is_no_reply(e));
    world.kill(victim);
    world.leave(leaver);
    await_removal(&mut world, &[victim, leaver]);
    world.restart(victim);
    world.restart(leaver);
    world.calm_down();
    let heard = heard.take();
    let kinds: BTreeSet<_> = heard.iter().map(|envelope| envelope.kind).collect();
    let expected = [Kind::Consensus, Kind::Decided, Kind::Report, Kind::MemberRequest, Kind::Join];
    assert!(kinds.is_superset(&expected.into()), "{kinds:?}");

    let (before, everyone) = (root(&world), world.nodes());
    replay(&mut world, &heard, &everyone);
    world.run_for(secs(20));
    assert_eq!(root(&world), before);

    let joiner = world.add_node();
    for _ in 0..20 {
        replay(&mut world, &heard, &everyone[..7]);
        world.run_for(millis(250));
    }
    assert!([joiner, victim, leaver].iter().all(|node| world.is_adult(*node)));
}

#[test]
fn s09_equivocators_are_banned_while_another_elder_loses_power() {
    let mut world = one_section(9, 7, 14);
    let sitting = elders(&world);
    let (liars, unlucky) = (&sitting[..2], sitting[2]);
    let misled: BTreeSet<_> = sitting[2..4].iter().map(|elder| world.key(*elder)).collect();
    liars.iter().for_each(|liar| world.corrupt(*liar, Equivocator { misled: misled.clone() }));
    let voted = world.record(move |e| e.from == unlucky && !votes(e).is_empty());

    world.add_node();
    world.step_until("it has voted", secs(10), |_| voted.count() > 0);
    world.cut_power(unlucky);
    assert!(!world.disk(unlucky).journal.votes.is_empty());
    world.run_for(millis(500));
    world.restart(unlucky);
    await_removal(&mut world, liars);
    assert!(liars.iter().all(|liar| root(&world).banned.contains(&world.address(*liar))));

    world.restart(liars[0]);
    world.restart_empty(liars[1]);
    world.run_for(secs(30));
    assert!(liars.iter().all(|liar| world.standing(*liar) == Some(Standing::Banned)));
    assert!(world.is_adult(unlucky));
    assert_works(&mut world);
}

#[test]
fn s09_an_equivocator_is_banned_after_it_has_left_and_rejoined() {
    let mut world = one_section(9, 7, 14);
    let (liar, witness) = (elders(&world)[0], adults(&world)[0]);
    world.corrupt(liar, Equivocator { misled: BTreeSet::new() });
    world.reform(liar);
    let vote = Vote { slot: root(&world).slot(), round: 0, kind: VoteKind::Prevote, value: None };
    let [first, second] = [None, Some(Hash([9; 32]))].map(|value| {
        SignedVote::new(world.network(), world.secret_key(liar), Vote { value, ..vote })
    });
    see_off(&mut world, &[liar]);
    world.restart_empty(liar);
    world.calm_down();
    assert!(world.is_adult(liar) && world.key(liar) != first.voter);

    let body = NoteBody::Equivocation(Box::new(Equivocation(first, second)));
    let to = elders(&world).into_iter().find(|elder| ![liar, witness].contains(elder)).unwrap();
    world.inject(witness, to, Message::Note(Note { tip: root(&world).tip(), body }));
    await_removal(&mut world, &[liar]);
    assert!(root(&world).banned.contains(&world.address(liar)));
}

#[test]
fn s17_a_flapping_member_starves_nobody_and_its_old_joins_admit_nobody() {
    let mut world = one_section(17, 7, 14);
    let (flapper, client) = (add_ranked(&mut world, Prefix::ROOT, false), world.add_client());
    let joins = world.record(move |e| e.from == flapper && e.kind == Kind::Join && is_no_reply(e));
    let (start, mut writes, mut joiners) = (world.now(), Vec::new(), Vec::new());
    for tick in 0..600 {
        match world.standing(flapper).unwrap() {
            Standing::Left => world.restart(flapper),
            Standing::Newcomer | Standing::Adult | Standing::Elder => world.leave(flapper),
            _ => {}
        }
        if tick % 5 == 0 {
            let chunk = world.new_chunk(1024);
            writes.push(world.begin_write(client, chunk));
        }
        joiners.extend((tick % 100 == 0).then(|| world.add_node()));
        world.run_for(millis(100));
    }
    let admits = |change: &Change| matches!(change, Change::Batch(b) if !b.joins.is_empty());
    let readmits = entries(&world, start, admits).into_iter().filter(|d| {
        let address = world.address(flapper);
        d.after[0].members.contains_key(&address) && !d.before.members.contains_key(&address)
    });
    assert!((4..=12).contains(&readmits.count()));
    world.run_for(secs(1));
    assert!(writes.iter().all(|op| world.succeeded(*op) && world.latency(*op) < Some(secs(3))));
    assert!(joiners.iter().all(|node| world.is_adult(*node)));

    // Its last request is granted, so that every one recorded is from before its last departure.
    world.run_until("it is in again", secs(600), |w| w.is_member(flapper));
    see_off(&mut world, &[flapper]);
    world.run_for(secs(600));
    let (mut old, sitting) = (joins.take(), elders(&world));
    replay(&mut world, &old, &sitting);
    old.iter_mut().for_each(|envelope| envelope.from = joiners[0]);
    replay(&mut world, &old, &sitting);
    world.run_for(secs(5));
    assert!(!root(&world).members.contains_key(&world.address(flapper)));
}

#[test]
fn a_member_that_repeats_its_join_is_not_told_that_its_invite_is_in_use() {
    let mut world = one_section(17, 4, 6);
    let joins = world.record(|e| e.kind == Kind::Join && is_no_reply(e));
    let joiner = world.add_node();
    world.run_until("it is in", secs(60), |w| w.is_adult(joiner));
    let (join, elder) = (joins.take().remove(0), elders(&world)[0]);
    let response = world.ask(elder, join.message.request().unwrap().clone()).unwrap().response;
    assert_eq!(response, Response::Refused(Refusal::Invalid(Invalid::Stale)));
}

/// Starts a node with `invite`, and gives what the elders refuse it with.
fn refusals_of(world: &mut World, replies: &Recording, invite: Invite) -> Vec<Refusal> {
    let ticket = Ticket { peers: world.ticket().peers, ..invite.ticket.clone() };
    let impostor: HostId = world.add_node_with(Invite { ticket, ..invite });
    world.run_for(secs(30));
    world.kill(impostor);
    assert!(!world.is_member(impostor));
    let replies = replies.take().into_iter().filter(|envelope| envelope.to == impostor);
    let refusal = |envelope: Envelope| match envelope.message.response() {
        Some(Response::Refused(refusal)) => Some(*refusal),
        _ => None,
    };
    replies.filter_map(refusal).collect()
}

#[test]
fn s24_strangers_forgeries_and_second_uses_are_refused() {
    let mut world = one_section(24, 7, 10);
    let (before, replies) = (root(&world), world.record(|e| e.kind == Kind::Join));
    let forged = Refusal::Invalid(Invalid::Forged);

    let elsewhere = Cast::with_scheme(world.setup.params, !world.setup.seed, World::SCHEME);
    let foreign = Invite { ticket: world.cast().ticket(), ..elsewhere.invite(1000, None) };
    assert!(refusals_of(&mut world, &replies, foreign).contains(&forged));
    let (steward, ticket) = (impostor(world.network(), &key("forger", 0)), world.cast().ticket());
    let homemade = Invite::issue(world.network(), &steward, ticket, key("forger", 1), None);
    assert!(refusals_of(&mut world, &replies, homemade).contains(&forged));
    let live = world.disk(adults(&world)[0]).identity.invite.clone();
    let in_use = Refusal::Invalid(Invalid::AddressInUse);
    assert!(refusals_of(&mut world, &replies, live).contains(&in_use));
    assert_eq!(root(&world), before);

    let (address, chunk) = world.new_chunk(1024);
    let grant = Grant::issue(world.network(), &steward, key("forger", 2));
    let chunk = Chunk { stamp: grant.stamp(world.network(), address), ..chunk };
    let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk.clone()) };
    let response = world.ask(world.holders(&address)[0], write).unwrap().response;
    assert_eq!(response, Response::Refused(Refusal::Chunk(BadChunk::Unstamped)));
    let client = world.add_client();
    assert_eq!(world.write(client, (address, chunk)), Err(WriteError::Chunk(BadChunk::Unstamped)));
    assert_eq!(world.keepers(&address), []);
}

/// Tells each applicant, after all other elders have answered, that it is in another zone.
#[derive(Debug)]
struct Misleader;

impl Liar for Misleader {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        matches!(message.request()?, Request::Join(_)).then(|| {
            cx.delay = millis(700);
            Reply { tip: cx.tip(), response: Response::Refused(Refusal::Zone(Zone::V4([1, 2]))) }
        })
    }
}

#[test]
fn elders_that_lie_about_an_applicants_zone_do_not_keep_it_out() {
    let mut world = World::grown(Setup { zones: 4, ..Setup::new(24).one_section(7) }, 12);
    elders(&world)[..2].iter().for_each(|elder| world.corrupt(*elder, Misleader));
    // In turn they have a label and none.
    for _ in 0..2 {
        let applicant = world.add_node();
        world.run_until("it is admitted", secs(60), |w| w.is_member(applicant));
        world.calm_down();
    }
}

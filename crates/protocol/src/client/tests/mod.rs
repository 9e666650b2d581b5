//! What a write refuses to call saved. Times here are simulated.

mod confirmations;
mod detours;
mod greetings;
mod progress;
mod silence;
mod tails;
mod town;
mod world;

use std::collections::BTreeMap;
use std::sync::Arc;

use world::{Answer, World};

use super::{BadProof, Confirmed, WriteError, WriteProof};
use crate::chunk::{BadChunk, Chunk};
use crate::history::{
    BadCertificate, Batch, Change, Intent, Join, Observation, Section, Slot, Tip,
};
use crate::testing::{assert_tamper_proof, key};
use crate::wire::{Confirmation, Receipt, Refusal, Reply, Request, Response};
use crate::{Address, Hash, PublicKey, Zone};

const OTHER: Hash = Hash([9; 32]);

/// Answers honestly, but has `event` happen just before the first elder is asked to confirm.
fn before_confirming(
    event: impl FnOnce(&mut World),
) -> impl FnMut(&mut World, PublicKey, Request) -> Answer {
    let mut event = Some(event);
    move |world, node, request| {
        if let Some(event) = event.take_if(|_| matches!(request, Request::Confirm { .. })) {
            event(world);
        }
        world.honest(node, request)
    }
}

#[test]
fn a_write_is_not_saved_if_two_of_its_receipts_are_missing_or_forged() {
    type Lie = fn(&World, PublicKey, Receipt) -> Answer;
    fn sign(world: &World, signer: PublicKey, receipt: Receipt) -> Answer {
        world
            .reply(Response::Receipt(world.cast.network.sign(world.cast.secret(&signer), &receipt)))
    }
    let lies: [(&str, Lie); 5] = [
        ("none", |_, _, _| None),
        ("another holder's", |world, _, receipt| sign(world, world.holders()[4].1, receipt)),
        ("another nonce", |world, node, r| sign(world, node, Receipt { nonce: OTHER, ..r })),
        ("another chunk", |w, node, r| sign(w, node, Receipt { address: Address(OTHER.0), ..r })),
        ("another network", |world, node, receipt| {
            let signature = world.cast.other_network().sign(world.cast.secret(&node), &receipt);
            world.reply(Response::Receipt(signature))
        }),
    ];
    for ((what, lie), liars) in lies.into_iter().flat_map(|lie| [(lie, 1), (lie, 2)]) {
        let mut world = World::new(8);
        let holders = world.holders();
        let result = world.write(|world, node, request| match request {
            Request::Write { address, nonce, chunk: Some(_) }
                if holders[..liars].iter().any(|(_, liar)| *liar == node) =>
            {
                lie(world, node, Receipt { address, nonce })
            }
            request => world.honest(node, request),
        });
        let expected = if liars == 1 { Ok(4) } else { Err(WriteError::TooFewReceipts(3)) };
        assert_eq!(result.map(|proof| proof.holders.len()), expected, "{what} from {liars}");
    }
}

#[test]
fn a_write_is_not_saved_if_more_than_f_confirmations_are_missing_or_forged() {
    type Lie = fn(&World, PublicKey, Confirmation) -> Answer;
    fn sign(world: &World, signer: PublicKey, said: Confirmation) -> Answer {
        world.reply(Response::Confirmed(world.cast.network.sign(world.cast.secret(&signer), &said)))
    }
    let lies: [(&str, Lie); 5] = [
        ("none", |_, _, _| None),
        ("another elder's", |w, _, said| sign(w, w.section.authority.seats[6].key, said)),
        ("another nonce", |world, node, c| sign(world, node, Confirmation { nonce: OTHER, ..c })),
        ("another slot", |world, node, said| {
            sign(world, node, Confirmation { slot: Slot { parent: OTHER, ..said.slot }, ..said })
        }),
        ("a generation that is not proved", |world, node, said| {
            let tip = Tip { generation: world.section.generation + 1, ..world.section.tip() };
            sign(world, node, said).map(|reply| Reply { tip, ..reply })
        }),
    ];
    for ((what, lie), liars) in lies.into_iter().flat_map(|lie| [(lie, 2), (lie, 3)]) {
        let mut world = World::new(8);
        let result = world.write(|world, node, request| match request {
            Request::Confirm { nonce } if world.section.authority.index_of(&node) < Some(liars) => {
                lie(world, node, Confirmation { slot: world.section.slot(), nonce })
            }
            request => world.honest(node, request),
        });
        let expected = if liars == 2 { Ok(()) } else { Err(WriteError::NoQuorum) };
        assert_eq!(result.map(drop), expected, "{what} from {liars}");
    }
}

#[test]
fn receipts_and_confirmations_of_an_earlier_write_of_the_same_chunk_are_refused() {
    for replays_receipts in [true, false] {
        let (mut world, mut said) = (World::new(8), BTreeMap::new());
        let mut replaying = |world: &mut World, node, request| {
            let answer = world.honest(node, request);
            match answer.as_ref()?.response {
                Response::Receipt(_) if replays_receipts => {
                    said.entry(node).or_insert(answer).clone()
                }
                Response::Confirmed(_) if !replays_receipts => {
                    said.entry(node).or_insert(answer).clone()
                }
                _ => answer,
            }
        };
        assert!(world.write(&mut replaying).is_ok());
        assert!(world.write(&mut replaying).is_err(), "receipts: {replays_receipts}");
    }
}

#[test]
fn confirmations_of_two_generations_do_not_add_up_to_a_quorum() {
    let mut world = World::new(8);
    world.write(World::honest).unwrap();
    let old = world.section.clone();
    world.decide(Change::empty());
    let result = world.write(|world, node, request| match request {
        Request::Confirm { nonce } if old.authority.index_of(&node) < Some(4) => {
            let said = Confirmation { slot: old.slot(), nonce };
            let signature = world.cast.network.sign(world.cast.secret(&node), &said);
            Some(Reply { tip: old.tip(), response: Response::Confirmed(signature) })
        }
        request => world.honest(node, request),
    });
    assert_eq!(result, Err(WriteError::NoQuorum));
}

#[test]
fn a_write_is_confirmed_although_the_section_moves_on_with_every_round_trip() {
    let (mut world, mut last_entry) = (World::new(8), None);
    let result = world.write(|world, node, request| {
        if last_entry.replace(world.now) != Some(world.now) {
            world.decide(Change::empty());
        }
        world.honest(node, request)
    });
    assert!(result.is_ok());
    assert!(world.now.0.as_secs() < 1, "it takes round trips, and no deadline");
}

#[test]
fn an_elder_that_has_lost_its_seat_confirms_nothing() {
    let mut world = World::new(10);
    let retired = world.section.authority.seats[0];
    let mut hands_over = before_confirming(|world| {
        world.decide(world.cast.find(&world.section, &[Observation::Inactive(retired.address)]));
        world.decide(world.cast.succession(&world.section).unwrap());
    });
    let result = world.write(|world, node, request| {
        let confirms = matches!(request, Request::Confirm { .. });
        let answer = hands_over(world, node, request);
        let is_silent = world.section.authority.index_of(&node).is_some_and(|seat| seat < 3);
        answer.filter(|_| !(confirms && is_silent))
    });
    assert_eq!(result, Err(WriteError::NoQuorum));
}

#[test]
fn a_write_does_not_share_a_round_that_began_before_its_receipts() {
    let mut world = World::new(8);
    let mut second_begins = before_confirming(|world| world.begin(1));
    let start = world.now;
    // The elders are busy for long enough that the second write finds the first one's round.
    let mut answer = |world: &mut World, node, request| {
        let is_busy =
            matches!(request, Request::Confirm { .. }) && (world.now - start).as_millis() < 200;
        let answer = second_begins(world, node, request);
        if is_busy { world.reply(Response::Refused(Refusal::Busy)) } else { answer }
    };
    let (first, second) = (world.write(&mut answer).unwrap(), world.run(&mut answer).unwrap());
    assert_ne!(first.confirmed.covers, second.confirmed.covers);
}

#[test]
fn receipts_do_not_count_if_their_signers_hold_no_more_in_the_confirmed_generation() {
    type Event = fn(&mut World);
    let events: [(&str, Event); 2] = [
        ("removed", |world| world.remove(&world.holders()[..2])),
        ("back at the same addresses with new keys", |world| {
            let gone = world.holders()[..2].to_vec();
            world.remove(&gone);
            let numbers =
                (0..10).filter(|n| gone.iter().any(|(at, _)| *at == world.cast.address(*n)));
            for number in Vec::from_iter(numbers) {
                // This makes the new key known to the cast.
                world.cast.join(&world.section, 100 + number, None);
                let (invite, node) = (world.cast.invite(number, None), key("node", 100 + number));
                let seen = world.section.generation;
                let joins =
                    vec![Join::new(&world.cast.network, &invite, &node, Zone::Unknown, seen)];
                world.decide(Change::Batch(Batch { joins, ..Batch::default() }));
                let address = world.cast.address(number);
                let member_requests = vec![world.cast.member_request(
                    &world.section,
                    address,
                    Intent::Serve(crate::Radius::UNLIMITED),
                )];
                world.decide(Change::Batch(Batch { member_requests, ..Batch::default() }));
            }
        }),
    ];
    for ((what, event), successors_store) in
        events.into_iter().flat_map(|e| [(e, true), (e, false)])
    {
        let mut world = World::new(10);
        let (first, mut changing) = (world.holders(), before_confirming(event));
        let result = world.write(|world, node, request| {
            let is_successor = first.iter().all(|(_, key)| *key != node);
            let refuses =
                is_successor && !successors_store && matches!(request, Request::Write { .. });
            if refuses { None } else { changing(world, node, request) }
        });
        let expected =
            if successors_store { Ok(world.section) } else { Err(WriteError::TooFewReceipts(3)) };
        assert_eq!(result.map(|proof| proof.confirmed.section.clone()), expected, "{what}");
    }
}

#[test]
fn three_receipts_that_are_left_in_the_confirmed_generation_are_not_enough() {
    let mut world = World::new(8);
    let first = world.holders();
    let mut answer = before_confirming(|world| world.remove(&first[..1]));
    let result = world.write(|world, node, request| {
        let stores = first[..4].iter().any(|(_, key)| *key == node);
        let is_write = matches!(request, Request::Write { .. });
        answer(world, node, request).filter(|_| stores || !is_write)
    });
    assert_eq!(result, Err(WriteError::TooFewReceipts(3)));
}

#[test]
fn holders_that_are_busy_at_first_are_asked_again() {
    let result = World::new(8).write(|world, node, request| match request {
        Request::Write { .. } if world.now.0.as_secs() < 2 => {
            world.reply(Response::Refused(Refusal::Busy))
        }
        request => world.honest(node, request),
    });
    assert!(result.is_ok());
}

#[test]
fn a_write_is_not_saved_in_a_generation_that_is_sealed_or_has_four_adults() {
    let mut world = World::new(8);
    let result = world.write(before_confirming(|world| {
        let by_distance = world.section.closest(&world.chunk(0).0, 8);
        world.remove(&by_distance[4..]);
    }));
    assert_eq!(result, Err(WriteError::TooFewInOutage));

    let mut world = World::new(30);
    world.decide(world.cast.succession(&world.section).unwrap());
    assert_eq!(world.write(before_confirming(seal)), Err(WriteError::Sealed));
}

fn seal(world: &mut World) {
    let reports = world.cast.reports(&world.section, &[Observation::MergeAsked(0)]);
    world.decide(Change::PrepareMerge { depth: 0, reports });
    let reports = world.cast.reports(&world.section, &[Observation::SiblingWaits]);
    world.decide(Change::Seal { reports });
}

#[test]
fn a_write_is_not_saved_once_two_histories_have_been_seen() {
    let mut world = World::new(8);
    let parent = world.section.clone();
    world.decide(Change::empty());
    let result = world.write(before_confirming(|world| {
        world.section = parent;
        world.decide(
            world.cast.find(&world.section, &[Observation::Inactive(world.cast.address(1))]),
        );
        world.decide(Change::empty());
    }));
    assert_eq!(result, Err(WriteError::Fork));
}

#[test]
fn one_holders_refusal_does_not_end_a_write_but_two_full_disks_do() {
    let cases = [
        (Refusal::Chunk(BadChunk::Unstamped), 1, Ok(())),
        (Refusal::Full, 1, Ok(())),
        (Refusal::Full, 2, Err(WriteError::Full)),
    ];
    for (refusal, count, expected) in cases {
        let mut world = World::new(8);
        let holders = world.holders();
        let result = world.write(|world, node, request| match request {
            Request::Write { .. } if holders[..count].iter().any(|(_, key)| *key == node) => {
                world.reply(Response::Refused(refusal))
            }
            request => world.honest(node, request),
        });
        assert_eq!(result.map(drop), expected, "{refusal:?} from {count}");
    }
}

#[test]
fn a_bad_chunk_is_an_error_at_once() {
    for (len, error) in [(1024, BadChunk::WrongBytes), (1025, BadChunk::TooLarge)] {
        let mut world = World::new(8);
        let (address, chunk) = world.chunk(0);
        world.client.write(
            world.now,
            address,
            Chunk { bytes: vec![0; len].into(), ..chunk },
            Default::default(),
        );
        let result = world.run(|world, node, request| match request {
            Request::Write { chunk: Some(chunk), .. } => {
                assert!(chunk.bytes.len() <= 1024, "it would not fit a message");
                world.reply(Response::Refused(Refusal::Chunk(error)))
            }
            request => world.honest(node, request),
        });
        assert_eq!(result, Err(WriteError::Chunk(error)));
    }
}

/// A proof of chunk 0 with the receipts of `signers`, which a quorum of `section` has confirmed.
fn proof(world: &World, section: &Section, signers: &[(Address, PublicKey)]) -> WriteProof {
    let (cast, receipt) = (&world.cast, Receipt { address: world.chunk(0).0, nonce: OTHER });
    let sign =
        |(at, key): &(Address, PublicKey)| (*at, cast.network.sign(cast.secret(key), &receipt));
    let holders = signers.iter().map(sign).collect();
    let covers = vec![OTHER, WriteProof::digest(&receipt, &holders)];
    let mut confirmed = Confirmed { section: section.clone(), covers, signatures: BTreeMap::new() };
    for (index, seat) in section.authority.indexed().take(section.authority.quorum()) {
        let signature = cast.network.sign(cast.secret(&seat.key), &confirmed.statement());
        confirmed.signatures.insert(index, signature);
    }
    WriteProof { receipt, holders, confirmed: confirmed.into() }
}

#[test]
fn a_proof_is_refused_unless_four_holders_signed_and_a_quorum_then_confirmed() {
    let world = World::new(8);
    let (network, order) = (&world.cast.network, world.section.closest(&world.chunk(0).0, 8));
    let by = |signers: &[_]| proof(&world, &world.section, signers);
    let sound = by(&order[1..5]);
    let Confirmed { section, covers, signatures } = Confirmed::clone(&sound.confirmed);
    let parts = (sound.receipt, sound.holders.clone(), covers, signatures);
    assert_tamper_proof(&parts, |parts| {
        let (receipt, holders, covers, signatures) = parts.clone();
        let confirmed = Confirmed { section: section.clone(), covers, signatures }.into();
        WriteProof { receipt, holders, confirmed }.verify(network).is_ok()
    });

    let edit = |lie: fn(&mut Confirmed)| {
        let mut proof = sound.clone();
        lie(Arc::make_mut(&mut proof.confirmed));
        proof
    };
    let cases = [
        (by(&order[..3]), BadProof::Receipts),
        (by(&order[2..]), BadProof::Receipts),
        (by(&[order[0], order[1], order[2], (order[3].0, order[2].1)]), BadProof::Receipts),
        (WriteProof { confirmed: by(&order[..4]).confirmed, ..sound.clone() }, BadProof::Unbound),
        (edit(|c| _ = c.signatures.pop_last()), BadProof::Confirmation(BadCertificate::NoQuorum)),
        (edit(|c| Arc::make_mut(&mut c.section.state).prepared_merge = Some(0)), BadProof::Section),
    ];
    for (number, (proof, error)) in cases.into_iter().enumerate() {
        assert_eq!(proof.verify(network), Err(error), "case {number}");
    }
}

#[test]
fn a_proof_is_refused_from_a_section_that_is_sealed_or_does_not_cover_the_chunk() {
    let mut world = World::new(30);
    let split = world.cast.succession(&world.section).unwrap();
    let zero = world.cast.decide(&world.section, split.clone()).1.remove(0);
    world.decide(split);
    let one = world.section.clone();
    seal(&mut world);
    let cases =
        [(&one, Ok(())), (&zero, Err(BadProof::Section)), (&world.section, Err(BadProof::Section))];
    for (section, expected) in cases {
        let proof = proof(&world, section, &section.holders(&world.chunk(0).0));
        assert_eq!(proof.verify(&world.cast.network), expected);
    }
}

#[test]
fn a_section_that_has_never_had_five_members_waits_for_nobody() {
    let mut cast = crate::testing::Cast::new(crate::Params::default());
    let section = cast.grow(&Section::genesis(&cast.network), 1..4).1;
    let removal = cast.find(&section, &[Observation::Unreachable(cast.address(1))]);
    let section = cast.decide(&section, removal).1.remove(0);
    assert_eq!(super::write::too_few(&cast.grow(&section, [1]).1), WriteError::TooFewAdults);
}

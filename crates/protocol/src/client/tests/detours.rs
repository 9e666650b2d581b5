//! Writes that are slow, or that go through a forwarder.

use super::*;

/// Answers honestly, but the elders are too busy to confirm for five seconds, in which `event` happens.
fn slowly(event: impl FnOnce(&mut World)) -> impl FnMut(&mut World, PublicKey, Request) -> Answer {
    let mut answer = before_confirming(event);
    move |world, node, request| {
        let is_busy = matches!(request, Request::Confirm { .. }) && world.now.0.as_secs() < 5;
        let answer = answer(world, node, request);
        if is_busy { world.reply(Response::Refused(Refusal::Busy)) } else { answer }
    }
}

#[test]
fn a_slow_write_is_not_saved_on_receipts_for_copies_that_have_been_destroyed_since() {
    let cases = [
        (5, "take it again", true),
        (1, "are silent", true),
        (2, "are silent", false),
        (2, "repeat their receipts", false),
    ];
    for (lost, then, saved) in cases {
        let (mut world, mut said) = (World::new(8), BTreeMap::new());
        let losers = Vec::from_iter(world.holders()[..lost].iter().map(|(_, key)| *key));
        let mut answer = slowly(|world| world.copies.retain(|(key, _)| !losers.contains(key)));
        let result = world.write(|world, node, request| {
            let is_write = matches!(request, Request::Write { .. });
            match (then, said.get(&node).filter(|_| is_write && losers.contains(&node))) {
                ("are silent", Some(_)) => None,
                ("repeat their receipts", Some(receipt)) => {
                    world.reply(Response::Receipt(*receipt))
                }
                _ => answer(world, node, request).inspect(|reply| {
                    if let Response::Receipt(receipt) = reply.response {
                        said.insert(node, receipt);
                    }
                }),
            }
        });
        assert_eq!((result.is_ok(), world.copies.len() >= 4), (saved, saved), "{lost} {then}");
    }
}

#[test]
fn a_slow_write_is_confirmed_again_if_its_holders_change_while_they_are_asked_once_more() {
    let (mut world, mut answer) = (World::new(10), slowly(|_| {}));
    let first = world.holders();
    let proof = world.write(|world, node, request| {
        let asks_again = matches!(request, Request::Write { .. }) && world.now.0.as_secs() >= 5;
        if asks_again && world.holders() == first {
            world.remove(&first[..2]);
        }
        if world.section.member_with(&node).is_none() && asks_again {
            return None;
        }
        answer(world, node, request)
    });
    assert_eq!(proof.unwrap().confirmed.section, world.section);
}

#[test]
fn a_forwarders_own_signature_counts_for_no_holder_and_no_elder() {
    for (confirms, forges) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new(8);
        let out_of_reach = match confirms {
            true => Vec::from_iter(world.section.authority.seats[..3].iter().map(|seat| seat.key)),
            false => Vec::from_iter(world.holders()[..2].iter().map(|(_, key)| *key)),
        };
        let result = world.write(|world, node, request| match request {
            Request::Forward { to, request } => {
                world.honest(if forges { node } else { to }, request.into())
            }
            Request::Confirm { .. } if confirms && out_of_reach.contains(&node) => None,
            Request::Write { .. } if !confirms && out_of_reach.contains(&node) => None,
            request => world.honest(node, request),
        });
        assert_eq!(result.is_ok(), !forges, "confirmations: {confirms}");
    }
}

#[test]
fn no_bytes_go_out_until_four_holders_have_room() {
    for (full, expected, copies) in [(0, Ok(()), 5), (1, Ok(()), 4), (2, Err(WriteError::Full), 0)]
    {
        let mut world = World::new(8);
        let holders = world.holders();
        let result = world.write(|world, node, request| {
            let mut reply = world.honest(node, request)?;
            if let Response::Lacks { room, .. } = &mut reply.response
                && holders[..full].iter().any(|(_, key)| *key == node)
            {
                *room = 0;
            }
            Some(reply)
        });
        assert_eq!((result.map(drop), world.copies.len()), (expected, copies), "{full} are full");
    }
}

#[test]
fn a_forwarders_word_does_not_make_a_holder_full() {
    let mut world = World::new(8);
    let out_of_reach = Vec::from_iter(world.holders()[..2].iter().map(|(_, key)| *key));
    let result = world.write(|world, node, request| match request {
        // No honest forwarder is drawn at first.
        Request::Forward { .. } if world.now.0.as_secs() < 20 => {
            world.reply(Response::Refused(Refusal::Full))
        }
        Request::Forward { to, request } => world.honest(to, request.into()),
        Request::Write { .. } if out_of_reach.contains(&node) => None,
        request => world.honest(node, request),
    });
    assert_eq!(result.map(drop), Ok(()));
}

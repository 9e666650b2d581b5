//! Nothing that is valid may be too large to send again.

use std::net::{SocketAddr, SocketAddrV4};

use super::*;
use crate::lookup::ProofChain;
use crate::wire::MAX_CONTROL_BYTES;
use crate::{Contact, PublicKey, Reach, codec};

/// Volunteers come faster than newcomers fetch their shares, so the section cannot split yet.
#[test]
fn the_answer_to_a_lookup_fits_a_message_however_many_have_joined() {
    let mut cast = Cast::new(Params::default());
    let mut section = cast.grow(&Section::genesis(&cast.network), 1..30).1;
    let sockets = ["192.168.1.20:41000", "203.0.113.7:41000", "[2001:db8::7]:41000"];
    let sockets = Vec::from_iter(sockets.map(|socket| socket.parse::<SocketAddr>().unwrap()));
    let reach = Reach { sockets, relay: Some(SocketAddrV4::new([198, 51, 100, 1].into(), 443)) };
    for first in (30..3000).step_by(Batch::MAX_CHANGES) {
        let numbers = first..first + Batch::MAX_CHANGES as u32;
        let joins = numbers.map(|number| cast.join(&section, number, None)).collect();
        let change = Change::Batch(Batch { joins, ..Batch::default() });
        let Ok(draft) = section.draft(&cast.network, change.into()) else { break };
        section = section.advance(&cast.network, &cast.certify(draft)).unwrap().remove(0);

        let contact =
            |key: PublicKey| Contact::new(&cast.network, cast.secret(&key), reach.clone(), 0);
        let contacts = || section.keys().into_iter().map(contact).collect();
        let answer = ProofChain::default().correction(&section, section.generation, contacts);
        let (bytes, members) = (codec::encoded_len(&answer), section.members.len());
        assert!(bytes <= MAX_CONTROL_BYTES, "with {members} members it takes {bytes} bytes");
    }
}

#[test]
fn the_largest_state_fits_a_message_with_the_contacts_of_its_elders_and_adults() {
    let elders = Params::MAX_ELDERS;
    let (mut cast, mut section) = grown(Params { elders, split_at: 40, merge_at: 40, ..SMALL }, 40);
    let (needed, since) = (section.keys(), Generation::from(u32::MAX));
    let head = cast.version("a", None, "").version.head();
    let mut secrets = Vec::from_iter(needed.iter().map(|key| cast.secret(key).clone()));
    let join = cast.join(&section, 40, None);
    let state = std::sync::Arc::make_mut(&mut section.state);
    let address = |n: usize| Address(Hash::of("address", &n).0);
    for n in needed.len()..State::CROWDED_AT - 1 + Batch::MAX_CHANGES {
        let secret = key("crowd", n as u32);
        let member = Member::new(secret.public(), Role::Newcomer, since, Zone::Unknown);
        state.members.insert(address(n), member);
        secrets.push(secret);
    }
    assert_eq!(state.joiner(&cast.network, &join), Err(Invalid::Crowded));
    // In a section that is full again, at most every second change was a departure.
    let departures = (State::JOIN_WINDOW as usize + 1) * Batch::MAX_CHANGES / 2;
    let departure = |n| Departure { generation: since, address: address(n), key: join.key };
    state.departures.extend((0..departures).map(departure));
    let names = (0..crate::names::MAX_NAMES).map(|n| format!("{n:040}").parse().unwrap());
    state.names.extend(names.map(|name| (name, head)));

    let socket = SocketAddrV4::new([8, 8, 8, 8].into(), 80);
    let reach = Reach { sockets: vec![socket.into(); 41], relay: Some(socket) };
    let contact = |secret| Contact::new(&cast.network, secret, reach.clone(), 0);
    let contacts = || secrets.iter().rev().map(contact).collect();
    let answer = ProofChain::default().correction(&section, section.generation, contacts);
    assert!(codec::encoded_len(&answer) + 64 <= MAX_CONTROL_BYTES);
    assert!(needed.iter().all(|key| answer.contacts.iter().any(|c| c.peer.key == *key)));
    // With its two notices, it can also be sealed and absorbed.
    assert!(codec::encoded_len(&section) + 32 * 1024 < Change::MAX_BYTES);
}

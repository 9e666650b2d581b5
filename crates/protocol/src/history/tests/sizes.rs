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
    assert!(codec::encoded_len(&section) <= State::MAX_BYTES, "admissions alone make it shed");
}

/// Each side is as large as admissions let it become. It takes thousands of invites.
#[test]
fn two_crowded_sections_merge_into_a_state_that_fits_a_message() {
    let (cast, root) = grown(SMALL, 30);
    let [zero, one] = split(&cast, &root).map(|mut side| {
        let (prefix, since) = (side.prefix(), side.generation);
        let state = std::sync::Arc::make_mut(&mut side.state);
        let addresses = (0u32..).map(|n| Address(Hash::of("address", &n).0));
        let mut addresses = addresses.filter(|address| prefix.covers(address));
        let key = |address: Address| PublicKey(address.0);
        for address in addresses.by_ref().take(State::CROWDED_AT - state.members.len()) {
            let member = Member::new(key(address), Role::Newcomer, since, Zone::Unknown);
            state.members.insert(address, member);
        }
        let departed = addresses.take(State::JOIN_WINDOW as usize * Batch::MAX_CHANGES / 2);
        let departure = |address| Departure { generation: since, address, key: key(address) };
        state.departures.extend(departed.map(departure));
        let head = cast.version("a", None, "").version.head();
        let names = (0..).map(|n| format!("{n:040}").parse::<crate::Name>().unwrap());
        let names = names.filter(|name| prefix.covers(&name.address(&cast.network)));
        state.names.extend(names.take(crate::names::MAX_NAMES / 2).map(|name| (name, head)));
        side
    });
    let zero = prepare_merge(&cast, &zero);
    let merged = next(&cast, &zero, absorb(&cast, &zero, &seal(&cast, &one)));
    let bytes = codec::encoded_len(&merged);
    assert!(bytes <= MAX_CONTROL_BYTES, "the merged state does not fit a message: {bytes} bytes");
}

/// Several merges in a row, or years of bans, can make any part of a state too large.
#[test]
fn a_state_sheds_the_least_harmful_first_and_can_always_be_absorbed() {
    let (mut cast, section) = grown(SMALL, 6);
    let address = |kind: &str, n: usize| Address(Hash::of(kind, &n).0);
    let replayed = cast.join(&section, 99, None);
    let shed = |[newcomers, bans, adults]: [usize; 3]| {
        let mut large = section.clone();
        let state = std::sync::Arc::make_mut(&mut large.state);
        for (kind, role, count) in
            [("new", Role::Newcomer, newcomers), ("old", Role::Adult, adults)]
        {
            let member = |at: Address| (at, Member::new(PublicKey(at.0), role, 1, Zone::Unknown));
            state.members.extend((0..count).map(|n| member(address(kind, n))));
        }
        state.banned.extend((0..bans).map(|n| address("ban", n)));
        state.ranked_last.extend((0..12_000).map(|n| (address("gone", n), state.generation)));
        let after = next(&cast, &large, Change::empty());
        assert!(codec::encoded_len(&*after.state) <= State::MAX_BYTES);
        assert!(after.authority.seats.iter().all(|seat| after.is_present(seat)));
        assert_eq!(after.joiner(&cast.network, &replayed), Err(Invalid::Stale));
        let left = after.adults().count();
        let kept = [after.members.len() - left, after.banned.len(), left - section.members.len()];
        [0, 1, 2].map(|part| kept[part] == [newcomers, bans, adults][part])
    };
    assert_eq!(shed([1000, 1000, 1000]), [true, true, true]);
    assert_eq!(shed([8000, 1000, 1000]), [false, true, true]);
    assert_eq!(shed([1000, 20_000, 2000]), [false, false, true]);
    assert_eq!(shed([1000, 1000, 8000]), [false, false, false]);

    // A quorum's longest reports, and a header and certificate of the most elders.
    let quorum = usize::from(Params::MAX_ELDERS) * 2 / 3 + 1;
    let reports = quorum * (Report::MAX_OBSERVATIONS * 33 + 70);
    assert!(State::MAX_BYTES + reports + 8 * 1024 <= Change::MAX_BYTES);
    for seats in (34..=usize::from(crate::network::Seating::MAX_ELDERS)).step_by(3) {
        let reports = (seats * 2 / 3 + 1) * (Report::most_observations(seats) * 33 + 70);
        assert!(State::MAX_BYTES + reports + seats * 129 + 4096 <= Change::MAX_BYTES);
    }
}

/// Otherwise any elder could make an entry of 115 KB out of nothing.
#[test]
fn an_entry_has_no_more_proofs_than_its_invites_and_grants_can_need() {
    let (cast, section) = grown(SMALL, 5);
    let junk: crate::notice::ListProof = codec::decode(&[0; 65]).unwrap();
    let verdicts = [2, 3, Batch::MAX_PROOFS].map(|count| {
        let (versions, proofs) = (vec![cast.version("a", None, "")], vec![junk.clone(); count]);
        judge(&cast, &section, Change::Batch(Batch { versions, proofs, ..Batch::default() }))
    });
    assert_eq!(verdicts, [Ok(()), Err(Invalid::BadBatch), Err(Invalid::BadBatch)]);
}

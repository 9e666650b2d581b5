//! Nothing that is valid may be too large to send again.

use sectionstore_protocol::consensus::{Message as Consensus, Proposal};
use sectionstore_protocol::disk::{DiskOp, Record};
use sectionstore_protocol::history::{
    Batch, Certified, Change, Draft, Entry, Section, SignedVote, Vote, VoteKind,
};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::wire::{MAX_CONTROL_BYTES, Note, NoteBody, Request, Response};
use sectionstore_protocol::{Notices, Signature, codec};
use sectionstore_sim::{Bandwidth, Kind, Message, Setup, World, secs};

use crate::words::*;

#[test]
fn the_simulator_carries_no_message_that_the_transport_would_refuse() {
    let setup = Setup { bandwidth: Bandwidth::UNLIMITED, ..Setup::new(1).one_section(4) };
    let mut world = World::grown(setup, 6);
    let (nodes, tip) = (world.nodes(), root(&world).tip());
    let carried = world.record(|e| e.kind == Kind::Suspect);
    for (count, total) in [(MAX_CONTROL_BYTES / 32, 0), (MAX_CONTROL_BYTES / 32 - 2, 1)] {
        let body = NoteBody::Suspect(vec![world.address(nodes[1]); count]);
        world.inject(nodes[0], nodes[1], Message::Note(Note { tip, body }));
        world.run_for(secs(1));
        assert_eq!(carried.count(), total);
    }
}

#[test]
fn the_simulator_gives_a_note_up_when_the_transport_would() {
    for (up, total) in [(2000, 0), (4000, 1)] {
        let mut world = World::grown(Setup::new(1).one_section(4), 6);
        let (from, to, tip) = (world.add_client(), world.nodes()[0], root(&world).tip());
        world.set_bandwidth(from, Bandwidth { up, ..Bandwidth::HOME });
        let carried = world.record(move |e| e.kind == Kind::Suspect && e.from == from);
        // 32 KB may take 11.4 s.
        let body = NoteBody::Suspect(vec![world.address(to); 1000]);
        world.inject(from, to, Message::Note(Note { tip, body }));
        world.run_for(secs(30));
        assert_eq!(carried.count(), total);
    }
}

/// A section that has adopted a notice of the root, and has not adopted the steward's latest, as
/// no member has heard of that.
fn section_with_notices(elders: u8) -> World {
    let setup = Setup { bandwidth: Bandwidth::UNLIMITED, ..Setup::new(1).one_section(elders) };
    let mut world = World::grown(setup, usize::from(elders) + 6);
    world.name_contact();
    let (network, steward) = (world.network().clone(), world.cast().steward().secret.clone());
    let (mut notices, (revoked, pieces)) = (world.notices().clone(), List::new([[7; 32]]));
    notices.amend_steward(&network, &steward, |notice| notice.revoked = revoked).unwrap();
    notices.add_pieces(&pieces);
    world.announce(&notices);
    world.run_until("they are adopted", secs(60), |w| root(w).notices == notices.brief());
    notices.amend_steward(&network, &steward, |_| {}).unwrap();
    world.announce_quietly(&notices);
    world.run_for(secs(10));
    assert_ne!(root(&world).notices, notices.brief(), "no entry could adopt them, padded or not");
    world
}

/// Adopts the steward's latest notice. In the place of the root's it has `padding` bytes that
/// nobody has signed, with a number below the one that the section has.
fn padded(world: &World, section: &Section, padding: usize) -> Option<Draft> {
    type Signed = Option<(u32, u64, Vec<u8>, Signature)>;
    let genuine = codec::encode(&world.notices().brief());
    let (_, steward, service, rest): (Signed, Signed, Signed, [u8; 5]) =
        codec::decode(&genuine).unwrap();
    let junk: Signed = Some((0, 0, vec![0; padding], steward.as_ref().unwrap().3));
    let notices: Notices = codec::decode(&codec::encode(&(junk, steward, service, rest))).unwrap();
    let batch = Batch { notices: Some(notices.into()), ..Batch::default() };
    section.draft(world.network(), Change::Batch(batch).into()).ok()
}

#[test]
fn an_entry_with_bytes_that_nobody_has_signed_is_invalid() {
    let world = section_with_notices(4);
    let draft = padded(&world, &root(&world), 2 * MAX_CONTROL_BYTES);
    assert_eq!(draft.map(|draft| codec::encoded_len(&draft)), None, "so many bytes are valid");
}

/// The elders lock on the entry. To propose it again takes one byte more, for the valid round.
#[test]
fn one_elder_cannot_stop_its_section_with_an_entry_that_only_just_fits_a_message() {
    let mut world = section_with_notices(19);
    let (section, mut honest) = (root(&world), elders(&world));
    let liar = honest.remove(section.generation as usize % honest.len());
    // This counts it among the f. It sends two messages by hand, and is never heard of again.
    world.restart_from(liar, world.disk(liar).clone());
    world.kill(liar);

    let (network, key) = (world.network().clone(), world.secret_key(liar).clone());
    let note = |message| Note { tip: section.tip(), body: NoteBody::Consensus(message) };
    let propose = |draft| note(Consensus::Proposal(Proposal::new(&network, &key, 0, draft)));
    let Some(trial) = padded(&world, &section, 100_000) else { return };
    let padding = 100_000 + MAX_CONTROL_BYTES - codec::encoded_len(&propose(trial));
    let Some(draft) = padded(&world, &section, padding) else { return };
    let (slot, value) = (section.slot(), Some(draft.header.hash()));
    let prevote = Vote { slot, round: 0, kind: VoteKind::Prevote, value };
    let prevote = note(Consensus::Votes(vec![SignedVote::new(&network, &key, prevote)]));
    let proposal = propose(draft);
    assert_eq!(codec::encoded_len(&proposal), MAX_CONTROL_BYTES);
    for &elder in &honest[..section.authority.quorum() - 1] {
        world.inject(liar, elder, Message::Note(proposal.clone()));
        world.inject(liar, elder, Message::Note(prevote.clone()));
    }

    let joiner = world.add_node();
    world.run_for(secs(3600));
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let write = world.write(client, chunk).map(drop);
    let decided = root(&world).generation - section.generation;
    assert!(
        write.is_ok() && world.is_member(joiner),
        "18 of 19 elders are honest and up, but an hour later: {decided} entries, write {write:?}"
    );
}

/// A page of entries ends with the one that passes its limit. Here that one is nearly a message.
#[test]
fn a_page_of_large_entries_fits_a_message() {
    let setup = Setup { bandwidth: Bandwidth::UNLIMITED, ..Setup::new(1).one_section(4) };
    let mut world = World::grown(setup, 6);
    let (node, mut certified) =
        (world.nodes()[0], Certified::clone(&root(&world).certified.unwrap()));
    // They are put on the disk by hand, so only their sizes and their order matter.
    let mut records = Vec::new();
    for bytes in [Change::MAX_BYTES - 1024, MAX_CONTROL_BYTES / 5] {
        let mut stamped = world.cast().version("maps", None, "link");
        stamped.version.link = vec![0; bytes].into();
        let change = Change::Batch(Batch { versions: vec![stamped], ..Batch::default() }).into();
        certified.header.parent = certified.header.hash();
        records.push(Record::Entry(1 << 41, Entry { certified: certified.clone().into(), change }));
    }
    let mut disk = world.disk(node).clone();
    disk.execute(DiskOp::Append(records)).unwrap();
    world.restart_from(node, disk);
    let request = Request::Entries { last: certified.header.hash(), max_bytes: u32::MAX };
    let response = world.ask(node, request).unwrap().response;
    assert!(matches!(response, Response::Entries(page) if page.len() == 1));
}

/// The liar has the elders lock on a large and valid entry. Each in turn must then send it to all others,
/// which takes its uplink several seconds.
#[test]
fn one_elder_cannot_stop_a_section_on_slow_links_with_a_large_entry() {
    // 4 Mbit/s up.
    lock_on_a_large_entry(500_000);
}

/// At 2 Mbit/s that takes longer than a short note may.
#[test]
fn a_large_entry_stops_no_section_whose_links_take_over_five_seconds_to_carry_it() {
    lock_on_a_large_entry(250_000);
}

fn lock_on_a_large_entry(up: u64) {
    let mut world = one_section(1, 19, 25);
    world.run_for(secs(10));
    let (section, mut honest) = (root(&world), elders(&world));
    let liar = honest.remove(section.generation as usize % honest.len());
    let slow = Bandwidth { up, ..Bandwidth::HOME };
    world.nodes().into_iter().for_each(|node| world.set_bandwidth(node, slow));
    world.set_bandwidth(liar, Bandwidth::UNLIMITED);
    world.restart_from(liar, world.disk(liar).clone());
    world.kill(liar);

    let (network, key) = (world.network().clone(), world.secret_key(liar).clone());
    let version = |number| world.cast().version(&format!("name-{number}"), None, &"x".repeat(500));
    let batch =
        Batch { versions: (0..Batch::MAX_CHANGES).map(version).collect(), ..Batch::default() };
    let draft = section.draft(&network, Change::Batch(batch).into()).unwrap();
    let (slot, value) = (section.slot(), Some(draft.header.hash()));
    let prevote = Vote { slot, round: 0, kind: VoteKind::Prevote, value };
    let prevote = Consensus::Votes(vec![SignedVote::new(&network, &key, prevote)]);
    for message in [Consensus::Proposal(Proposal::new(&network, &key, 0, draft)), prevote] {
        let note = Note { tip: section.tip(), body: NoteBody::Consensus(message) };
        for &elder in &honest[..section.authority.quorum() - 1] {
            world.inject(liar, elder, Message::Note(note.clone()));
        }
    }
    let joiner = world.add_node();
    world.run_until("18 honest elders admit a node", secs(300), |world| world.is_member(joiner));
}

//! What one elder, sitting or retired, must not get away with.

use std::time::Duration;

use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::consensus::Message as Consensus;
use sectionstore_protocol::history::{
    Batch, Change, Intent, MemberRequest, Section, SignedVote, Vote, VoteKind,
};
use sectionstore_protocol::map::Correction;
use sectionstore_protocol::notice::RootNotice;
use sectionstore_protocol::wire::{Note, NoteBody, Reply, Request, Response};
use sectionstore_protocol::{Prefix, Radius};
use sectionstore_sim::liar::{Liar, Lies, Refuser};
use sectionstore_sim::{HostId, Kind, Message, Setup, World, secs};

use crate::busy_names::BusyName;
use crate::words::*;

/// A section, and a holder that it has just demoted.
fn demoted() -> (World, HostId) {
    let mut world = one_section(1, 7, 16);
    let (client, refuser) = (world.add_client(), adults(&world)[0]);
    world.corrupt(refuser, Refuser);
    // It is the closest holder of each of these.
    for _ in 0..16 {
        let near = Prefix::of(&world.address(refuser), 8);
        let chunk = chunk_under(&mut world, near);
        world.write(client, chunk).unwrap();
    }
    world.run_until("it is demoted", secs(180), |w| !w.is_adult(refuser));
    (world, refuser)
}

/// One elder proposes to promote `refuser`, on its own request.
fn assert_no_elder_promotes(world: &mut World, refuser: HostId) {
    let (section, address, network) = (root(world), world.address(refuser), world.network());
    let (since, intent) = (section.members[&address].since, Intent::Serve(Radius::UNLIMITED));
    let request = MemberRequest::new(network, world.secret_key(refuser), address, since, intent);
    let batch = Batch { member_requests: vec![request], ..Batch::default() };
    let Ok(draft) = section.draft(network, Change::Batch(batch).into()) else { return };
    let note = Note { tip: section.tip(), body: NoteBody::Consensus(Consensus::Work(draft)) };
    let sitting = elders(world);
    sitting[1..].iter().for_each(|to| world.inject(sitting[0], *to, Message::Note(note.clone())));
    world.run_for(secs(5));
    assert!(!world.is_adult(refuser), "it is an adult again within 5 s, and should wait for 60");
}

#[test]
fn one_elder_cannot_undo_a_demotion() {
    let (mut world, refuser) = demoted();
    assert_no_elder_promotes(&mut world, refuser);
}

#[test]
fn one_elder_cannot_undo_a_demotion_once_the_node_has_gone_and_joined_again() {
    let (mut world, refuser) = demoted();
    remove(&mut world, &[refuser]);
    world.reform(refuser);
    world.restart(refuser);
    world.run_until("it is admitted", secs(20), |w| w.is_member(refuser));
    world.run_for(secs(1));
    assert!(!world.is_adult(refuser));
    assert_no_elder_promotes(&mut world, refuser);
    // Two elders cannot keep it waiting either.
    let silent = elders(&world)[..2].to_vec();
    world.drop_messages(move |e| e.kind == Kind::Report && silent.contains(&e.from));
    world.run_until("its wait is over", secs(90), |w| w.is_adult(refuser));
}

/// Answers every lookup with this proof.
#[derive(Debug)]
struct Impostor(Correction);

impl Liar for Impostor {
    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        let response = Response::Map(self.0.clone());
        Some(if matches!(request, Request::Map { .. }) {
            Reply { response, ..reply }
        } else {
            reply
        })
    }
}

#[test]
fn the_founders_key_alone_stops_no_writes_once_the_root_has_retired_it() {
    show_the_founders_other_past(true);
}

/// Open for a trial, and for a network of 0.3.0 whose staff do nothing: journal/bugs/retired-founder.md.
#[test]
#[should_panic(expected = "the alarm stops writes")]
fn the_founders_key_alone_stops_no_writes_in_a_network_that_need_not_retire_it() {
    show_the_founders_other_past(false);
}

/// The publisher has the alarm before the root speaks, and has nothing to lose by it.
#[test]
fn the_founders_key_alone_stops_no_writes_once_a_network_takes_any() {
    let mut world = sides(Setup::new(46).sections(4, 8, 7), [10, 10]);
    amend_root(&mut world, |notice| notice.founding.is_required = true);
    let (staff, publisher) = (world.add_client(), world.add_client());
    assert_eq!(write_to_both_sides(&mut world, staff), [Err(WriteError::FounderNotRetired); 2]);
    world.locate(publisher, world.address(world.nodes()[0])).unwrap();
    show_other_past(&mut world, publisher);
    assert_eq!(write_to_both_sides(&mut world, publisher), [Err(WriteError::Fork); 2]);

    let founding = world.client(staff).map().founding(world.network()).unwrap();
    amend_root(&mut world, |it| (it.founding.retired, it.cleared) = founding.into_iter().unzip());
    assert_eq!(write_to_both_sides(&mut world, publisher), [Ok(()), Ok(())]);
    show_other_past(&mut world, publisher);
    assert_eq!(write_to_both_sides(&mut world, publisher), [Ok(()), Ok(())]);
}

fn amend_root(world: &mut World, change: impl FnOnce(&mut RootNotice)) {
    let mut notices = world.notices().clone();
    notices.amend_root(world.network(), world.cast().root(), change).unwrap();
    world.announce(&notices);
}

fn show_the_founders_other_past(is_retired: bool) {
    let mut world = sides(Setup::new(46).sections(4, 8, 7), [10, 10]);
    let publisher = world.add_client();
    world.save(publisher, 8);
    if is_retired {
        // As `steward clear-alarm` does.
        let ends = Vec::from_iter(world.client(publisher).map().uncleared_lone_terms());
        amend_root(&mut world, |notice| notice.cleared = ends);
    }
    show_other_past(&mut world, publisher);
    let writes = write_to_both_sides(&mut world, publisher);
    assert_ne!(writes, [Err(WriteError::Fork); 2], "the alarm stops writes");
    assert_eq!(writes, [Ok(()), Ok(())], "writes to /0 and /1");
}

/// Another first handover, which only the founder's key has signed.
fn show_other_past(world: &mut World, publisher: HostId) {
    let (founder, mut cast) = (world.nodes()[0], world.cast().clone());
    let (_, grown) = cast.grow(&Section::genesis(world.network()), 9000..9010);
    let (handover, next) = cast.decide(&grown, cast.succession(&grown).unwrap());
    let (steps, section) =
        (vec![handover.certified], cast.decide(&next[0], Change::empty()).1.pop());
    world.corrupt(founder, Impostor(Correction { steps, section, contacts: vec![] }));
    // Each lookup asks some member of the section, and so in the end the founder.
    for _ in 0..1000 {
        _ = world.locate(publisher, world.address(founder));
    }
    world.reform(founder);
}

fn write_to_both_sides(world: &mut World, publisher: HostId) -> [Result<(), WriteError>; 2] {
    ["0", "1"].map(|side| {
        let chunk = chunk_under(world, prefix(side));
        world.write(publisher, chunk).map(drop)
    })
}

/// Its lie is told by hand.
#[derive(Debug)]
struct TwoFaced;

impl Liar for TwoFaced {}

/// The witness gets one prevote, and the others another. Then it is apart for so many entries,
/// and for `longer` after them.
fn is_banned_after(entries: usize, longer: Duration) -> bool {
    is_banned(entries, longer, Reunion::HeardFirst)
}

/// How the witness and the others meet again.
#[derive(Clone, Copy, PartialEq)]
enum Reunion {
    HeardFirst,
    /// It finds that it has missed the decision before it has sent its votes again.
    CaughtUpFirst,
    AfterTheirRestart,
    /// A name has had a version each second meanwhile.
    AfterManyVersions,
}

fn is_banned(entries: usize, longer: Duration, reunion: Reunion) -> bool {
    let mut world = one_section(52, 7, 12);
    world.run_for(secs(10));
    let (section, sitting, client) = (root(&world), elders(&world), world.add_client());
    let (liar, witness) = (sitting[0], sitting[1]);
    world.corrupt(liar, TwoFaced);
    let versions = vec![world.cast().version("other", None, "link")];
    let change = Change::Batch(Batch { versions, ..Batch::default() });
    let draft = section.draft(world.network(), change.into()).unwrap();
    let value = Some(draft.header.hash());
    let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value };
    let vote = SignedVote::new(world.network(), world.secret_key(liar), vote);
    let apart = world.drop_messages(move |e| e.from == witness && e.kind != Kind::Ping);
    for message in [Consensus::Work(draft), Consensus::Votes(vec![vote])] {
        let note = Note { tip: section.tip(), body: NoteBody::Consensus(message) };
        world.inject(liar, witness, Message::Note(note));
    }
    world.run_for(secs(1));
    let deaf = world.drop_messages(move |e| e.to == witness && e.kind != Kind::Ping);
    for number in 0..entries {
        let version = world.cast().version(&format!("name-{number}"), None, "link");
        let generation = root(&world).generation;
        world.begin_publish(client, version);
        world.run_until("an entry", secs(10), |w| root(w).generation > generation);
    }
    assert!(world.is_elder(witness));
    match reunion {
        Reunion::AfterManyVersions => {
            BusyName::new(&mut world, "maps", secs(1)).run_for(&mut world, longer);
        }
        _ => world.run_for(longer),
    }
    if reunion == Reunion::AfterTheirRestart {
        sitting.iter().filter(|elder| **elder != witness).for_each(|elder| world.restart(*elder));
    }
    let stale = (reunion == Reunion::CaughtUpFirst).then(|| {
        world.drop_messages(move |e| {
            e.from == witness && matches!(&e.message, Message::Note(n) if n.tip == section.tip())
        })
    });
    world.unfilter(apart);
    world.run_for(secs(if stale.is_some() { 0 } else { 3 }));
    world.unfilter(deaf);
    world.run_for(secs(120));
    root(&world).banned.contains(&world.address(liar))
}

#[test]
fn an_elder_that_votes_twice_is_banned_however_late_the_witness_is_heard() {
    assert_eq!(
        [4, 17].map(|entries| is_banned_after(entries, Duration::ZERO)),
        [true; 2],
        "banned after 4 and after 17 entries"
    );
}

/// It has lost its seat by then.
#[test]
fn an_elder_that_votes_twice_is_banned_if_the_witness_is_heard_after_an_hour() {
    assert!(is_banned_after(17, secs(3600)), "the liar is not banned");
}

#[test]
fn an_elder_that_votes_twice_is_banned_if_the_witness_catches_up_before_it_is_heard() {
    let banned = [0, 3600].map(|longer| is_banned(4, secs(longer), Reunion::CaughtUpFirst));
    assert_eq!(banned, [true; 2], "with its seat, and without");
}

#[test]
fn an_elder_that_votes_twice_is_banned_although_a_busy_name_has_filled_1200_slots() {
    assert!(is_banned(4, secs(1200), Reunion::AfterManyVersions), "the liar is not banned");
}

/// Nobody remembers the other vote.
#[test]
#[should_panic(expected = "the liar is not banned")]
fn an_elder_that_votes_twice_is_banned_if_the_others_have_restarted_meanwhile() {
    assert!(is_banned(4, Duration::ZERO, Reunion::AfterTheirRestart), "the liar is not banned");
}

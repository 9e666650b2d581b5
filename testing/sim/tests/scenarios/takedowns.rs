//! Chunks that the steward withdraws, and that the root purges.

mod returns;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::consensus::Message as Consensus;
use sectionstore_protocol::history::{self, Change, Observation};
use sectionstore_protocol::notice::{List, RoleKey, StewardNotice};
use sectionstore_protocol::testing::key;
use sectionstore_protocol::wire::custody::{self, Need};
use sectionstore_protocol::wire::{Note, NoteBody, Refusal, Request, Response};
use sectionstore_protocol::{Address, Grant, Hash, Notices};
use sectionstore_sim::{Batch, Detail, HostId, Message, Setup, World, chaos, secs};

use crate::words::*;

pub fn withdrawing(world: &World, mut notices: Notices, chunks: &[Address]) -> Notices {
    let (list, pieces) = List::new(chunks.iter().map(|chunk| chunk.0));
    let key = &world.cast().steward().secret;
    notices.amend_steward(world.network(), key, |notice| notice.withdrawn = list).unwrap();
    notices.add_pieces(&pieces);
    notices
}

fn tell(world: &mut World, nodes: &[HostId], notices: &Notices) {
    nodes.iter().for_each(|node| world.hand_notices(*node, notices));
}

/// In how many of the ways to ask for a chunk's bytes a stranger gets some from `node`.
fn ways_to_read(world: &mut World, node: HostId, address: Address) -> usize {
    let requests = [
        Request::Read { address, range: None },
        Request::Read { address, range: Some(0..1) },
        custody::Request::Prove { address, range: 0..1 }.into(),
        custody::Request::Fetch { address, need: Need::Spare }.into(),
    ];
    // A node that has just started refuses everything for a moment, which shows nothing.
    let answers = requests.map(|request| {
        let mut answers = (0..100).map(|_| world.ask(node, request.clone()).unwrap().response);
        answers.find(|answer| *answer != Response::Refused(Refusal::Starting)).expect("it starts")
    });
    let is_refusal = |answer: &&Response| {
        matches!(answer, Response::Absent | Response::Custody(custody::Response::Missing))
    };
    answers.len() - answers.iter().filter(is_refusal).count()
}

/// What `node` answers a reader who is on its side of every partition.
fn read_beside(world: &mut World, node: HostId, address: Address) -> Response {
    world.ask(node, Request::Read { address, range: None }).unwrap().response
}

/// Drops all that passes between `side` and the other nodes. Readers still reach both.
fn cut_off(world: &mut World, side: Vec<HostId>) {
    let nodes = world.nodes();
    world.drop_messages(move |it| {
        let are_nodes = nodes.contains(&it.from) && nodes.contains(&it.to);
        are_nodes && side.contains(&it.from) != side.contains(&it.to)
    });
}

fn has_blamed_a_holder(world: &World) -> bool {
    world.history().decisions().iter().any(|decision| match decision.change() {
        Change::Batch(batch) => {
            batch.observations.iter().any(|f| matches!(f, Observation::Refuses(_)))
        }
        _ => false,
    })
}

#[test]
fn s48_what_a_thief_withdraws_is_repaired_through_churn_and_a_split_and_the_root_brings_it_back() {
    let mut world = World::grown(Setup::new(48), 16);
    let client = world.add_client();
    let chunks = world.save(client, 40);
    let (old, mut notices) = (world.nodes(), withdrawing(&world, Notices::default(), &chunks));
    let holder = world.holders(&chunks[0])[0];
    assert_eq!(ways_to_read(&mut world, holder, chunks[0]), 4);
    tell(&mut world, &old, &notices);
    world.run_for(secs(1));
    world.kill(holder);
    world.restart(holder);
    assert_eq!(ways_to_read(&mut world, holder, chunks[0]), 0, "from its first moment");
    assert!(world.read(client, chunks[0]).is_err());

    // Every copy that is there at the end has been fetched while it was withdrawn.
    while world.sections().len() < 2 {
        let new: Vec<_> = (0..8).map(|_| world.add_node()).collect();
        tell(&mut world, &new, &notices);
        world.settle();
    }
    for node in old {
        let new = world.add_node();
        world.hand_notices(new, &notices);
        world.kill(node);
        world.settle();
    }
    assert!(!has_blamed_a_holder(&world));
    let holder = world.holders(&chunks[0])[0];
    assert_eq!(ways_to_read(&mut world, holder, chunks[0]), 0);

    let steward = Some(RoleKey { epoch: 1, key: key("steward", 7).public() });
    notices
        .amend_root(world.network(), world.cast().root(), |root| root.steward = steward)
        .unwrap();
    let (nodes, client) = (world.nodes(), world.add_client());
    tell(&mut world, &nodes, &notices);
    assert!(chunks.iter().all(|chunk| world.read(client, *chunk).is_ok()));
}

/// A notice comes some seconds before its list, and so does a new key's first.
#[test]
fn a_node_serves_nothing_withdrawn_while_it_waits_for_a_list_even_if_it_restarts() {
    for replaces_key in [false, true] {
        let mut world = World::grown(Setup::new(52).one_section(4), 8);
        let client = world.add_client();
        let (chunks, network) = (world.save(client, 2), world.network().clone());
        world.settle();
        let has_both = |node: &HostId| world.holders(&chunks[1]).contains(node);
        let node = world.holders(&chunks[0]).into_iter().find(has_both).unwrap();
        let mut notices = withdrawing(&world, Notices::default(), &chunks);
        world.hand_notices(node, &notices);

        let (mut signer, (list, pieces)) =
            (world.cast().steward().secret.clone(), List::new([chunks[0].0]));
        if replaces_key {
            signer = key("steward", 7);
            let steward = Some(RoleKey { epoch: 1, key: signer.public() });
            notices.amend_root(&network, world.cast().root(), |n| n.steward = steward).unwrap();
        }
        notices.amend_steward(&network, &signer, |notice| notice.withdrawn = list).unwrap();
        world.hand_notices(node, &notices.brief());
        assert_eq!(ways_to_read(&mut world, node, chunks[0]), 0);
        world.run_for(secs(1));
        world.kill(node);
        world.restart(node);
        assert_eq!(ways_to_read(&mut world, node, chunks[0]), 0);

        notices.add_pieces(&pieces);
        world.hand_notices(node, &notices);
        assert_eq!([0, 1].map(|at| ways_to_read(&mut world, node, chunks[at])), [0, 4]);
    }
}

#[test]
fn purged_chunks_go_and_hold_nobody_up_although_some_nodes_hear_of_it_late() {
    let mut world = World::grown(Setup::new(49).one_section(7), 12);
    let client = world.add_client();
    let (again, kept) = (world.new_chunk(1024), world.save(client, 20));
    world.write(client, again.clone()).unwrap();
    let purged = [world.save(client, 20), vec![again.0]].concat();
    world.settle();

    let ((list, pieces), mut notices) = (List::new(purged.iter().map(|c| c.0)), Notices::default());
    notices.amend_root(world.network(), world.cast().root(), |root| root.purged = list).unwrap();
    notices.add_pieces(&pieces);
    world.expect_purge(&purged);
    let has_none = |world: &World, node: &HostId| !purged.iter().any(|c| world.disk(*node).has(c));
    let (mut heard, late) = (world.nodes(), world.holders(&again.0)[..2].to_vec());
    heard.retain(|node| !late.contains(node));
    tell(&mut world, &heard, &notices);
    // The late ones go on listing the chunks, and a publisher has members complain of the others.
    for _ in 0..4 {
        assert!(world.write(client, again.clone()).is_err());
        world.run_for(secs(30));
    }
    let (newcomer, leaver) = (world.add_node(), heard[0]);
    world.hand_notices(newcomer, &notices);
    heard.push(newcomer);
    world.leave(leaver);
    world.run_until("one joins and one leaves", secs(180), |world| {
        world.is_adult(newcomer) && !world.is_member(leaver)
    });
    assert!(heard.iter().all(|node| has_none(&world, node)) && !has_none(&world, &late[0]));
    assert!(!has_blamed_a_holder(&world));

    world.kill(leaver);
    tell(&mut world, &late, &notices);
    world.settle();
    world.run_for(secs(60));
    for node in world.nodes() {
        assert!(has_none(&world, &node) && world.node(node).unwrap().custody().wanted == 0);
    }
    assert!(kept.iter().all(|chunk| world.read(client, *chunk).is_ok()));
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn takedowns_under_random_faults_and_liars_delete_what_is_purged_and_nothing_else() {
    let batch = Batch { arguments: "takedowns".into(), jobs: None, patience: secs(1800) };
    let tally = batch.run(0..8, |seed| chaos::run_with_takedowns(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    for path in ["takedown: purged", "takedown: refused to a reader", "entry: split"] {
        assert!(tally.get(path) > 0, "no run reached {path}");
    }
}

/// All that bears a stolen grant's stamp may be purged. So its thief must not be able to put that on
/// what others have saved. A copy that is damaged takes any good stamp.
#[test]
fn a_second_publisher_cannot_put_its_stamp_on_a_saved_chunk() {
    let mut world = World::grown(Setup::new(50).one_section(4), 8);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    world.write(client, (address, chunk.clone())).unwrap();
    world.settle();
    let thief = Grant::issue(world.network(), world.cast().steward(), key("grant", 1));
    let stolen = Chunk { stamp: thief.stamp(world.network(), address), ..chunk.clone() };
    let holders = world.holders(&address);
    world.damage(holders[0], address);
    for holder in holders.iter().rev() {
        let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(stolen.clone()) };
        assert!(matches!(world.ask(*holder, write).unwrap().response, Response::Receipt(_)));
    }
    assert!(!world.disk(holders[0]).has_damaged(&address));
    for holder in &holders[1..] {
        let shown = world.ask(*holder, custody::Request::Stamp { address }.into()).unwrap();
        assert_eq!(shown.response, custody::Response::Stamp(chunk.stamp.into()).into());
    }
}

/// A publisher can sign a version, have its record purged as a file among his junk, and publish it then.
/// Nobody could follow the name back from there, or make its next version.
#[test]
fn a_version_whose_record_is_purged_is_not_taken() {
    let mut world = World::grown(Setup::new(51).one_section(4), 8);
    let (client, stamped) = (world.add_client(), world.cast().version("maps", None, "link"));
    let ((list, pieces), mut notices) = (List::new([stamped.chunk().0.0]), Notices::default());
    notices.amend_root(world.network(), world.cast().root(), |root| root.purged = list).unwrap();
    notices.add_pieces(&pieces);
    world.expect_purge(&[stamped.chunk().0]);
    world.announce(&notices);
    let publish = world.begin_publish(client, stamped);
    world.finish(publish);
    assert!(world.sections()[0].names.is_empty());
}

/// The same with a withdrawal, which would close the name to readers until the steward has mended it.
#[test]
fn a_version_whose_record_is_withdrawn_is_not_taken() {
    let mut world = World::grown(Setup::new(51).one_section(4), 8);
    let (client, stamped) = (world.add_client(), world.cast().version("maps", None, "link"));
    world.announce(&withdrawing(&world, Notices::default(), &[stamped.chunk().0]));
    let publish = world.begin_publish(client, stamped);
    world.finish(publish);
    assert!(world.sections()[0].names.is_empty());
}

/// Honest elders refuse a request for that version, but vote for it when another elder proposes it.
/// The steward's command cannot know the record for what it is, if it has not been saved. So nodes serve it.
#[test]
fn one_elder_cannot_have_a_version_decided_whose_record_is_withdrawn() {
    let mut world = one_section(51, 7, 12);
    let (client, stamped) = (world.add_client(), world.cast().version("maps", None, "link"));
    let (record, chunk) = stamped.chunk();
    world.chunk_of(chunk.bytes);
    world.announce(&withdrawing(&world, Notices::default(), &[record]));
    world.run_for(secs(60));

    let (section, sitting) = (root(&world), elders(&world));
    let batch = history::Batch { versions: vec![stamped], ..Default::default() };
    let Ok(draft) = section.draft(world.network(), Change::Batch(batch).into()) else { return };
    let note = Note { tip: section.tip(), body: NoteBody::Consensus(Consensus::Work(draft)) };
    sitting[1..].iter().for_each(|to| world.inject(sitting[0], *to, Message::Note(note.clone())));
    world.run_for(secs(180));
    let is_closed = !root(&world).names.is_empty() && world.read(client, record).is_err();
    assert!(!is_closed, "no reader gets past the name's head");
}

/// The node has missed a withdrawal, and the list of the next one is nowhere.
#[test]
fn a_node_that_lacks_the_adopted_list_serves_no_reader_until_it_has_that() {
    let mut world = one_section(53, 4, 8);
    let client = world.add_client();
    let mut chunks = world.save(client, 40);
    world.settle();
    let (sitting, mut others) = (elders(&world), world.nodes());
    let plain = others.iter().copied().filter(|node| !sitting.contains(node));
    let late = plain.max_by_key(|node| world.disk(*node).files().count()).unwrap();
    chunks.retain(|chunk| world.disk(late).has(chunk));
    others.retain(|node| *node != late);
    let first = withdrawing(&world, Notices::default(), &chunks[..1]);
    tell(&mut world, &others, &first);
    world.run_for(secs(10));
    let nowhere = withdrawing(&world, first.clone(), &[chunks[0], chunks[2]]).brief();
    let nodes = world.nodes();
    tell(&mut world, &nodes, &nowhere);
    world.run_for(secs(10));
    for chunk in &chunks[..2] {
        assert_eq!(read_beside(&mut world, late, *chunk), Response::Refused(Refusal::Busy));
    }
    assert!(world.read(client, chunks[1]).is_ok(), "the others go on serving");

    // Its transport gets the piece from any member.
    world.hand_notices(late, &first);
    assert_eq!([0, 1].map(|at| ways_to_read(&mut world, late, chunks[at])), [0, 4]);
}

/// Cuts so many keepers of a chunk off, has it withdrawn, and gives their answers 21 s later.
fn answers_of_cut_off_keepers(count: usize) -> Vec<Response> {
    let mut world = one_section(54, 7, 12);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.settle();
    let (side, mut rest) = (world.holders(&chunk)[..count].to_vec(), world.nodes());
    rest.retain(|node| !side.contains(node));
    cut_off(&mut world, side.clone());
    let notices = withdrawing(&world, Notices::default(), &[chunk]);
    tell(&mut world, &rest, &notices);
    world.run_for(secs(21));
    Vec::from_iter(side.iter().map(|node| read_beside(&mut world, *node, chunk)))
}

#[test]
fn a_keeper_that_has_heard_from_no_node_for_20_s_serves_no_reader() {
    assert_eq!(answers_of_cut_off_keepers(1), [Response::Refused(Refusal::Busy)]);
}

/// Readers' saved maps still list it.
#[test]
fn a_node_that_has_heard_of_its_removal_and_then_nothing_serves_no_reader() {
    let mut world = one_section(54, 4, 12);
    let (client, node) = (world.add_client(), adults(&world)[0]);
    let chunks = world.save(client, 10);
    world.settle();
    let chunk = chunks.into_iter().find(|chunk| world.disk(node).has(chunk)).unwrap();
    remove(&mut world, &[node]);
    world.drop_messages(move |e| {
        e.from == node && matches!(e.message.request(), Some(Request::Join(_)))
    });
    world.restart(node);
    world.run_for(secs(40));
    assert_eq!(world.standing(node), Some(sectionstore_protocol::node::Standing::Joining));
    cut_off(&mut world, vec![node]);
    world.run_for(secs(21));
    assert_eq!(read_beside(&mut world, node, chunk), Response::Refused(Refusal::Busy));
}

/// They cannot tell that from a section whose other members have died, which must go on serving.
#[test]
#[should_panic(expected = "a withdrawn chunk is served")]
fn keepers_that_are_cut_off_together_serve_nothing_withdrawn() {
    let is_served = |answer: &Response| matches!(answer, Response::Whole(_));
    assert!(!answers_of_cut_off_keepers(5).iter().any(is_served), "a withdrawn chunk is served");
}

/// Neither is among those that the other probes, so they must look for each other.
#[test]
fn the_last_two_nodes_of_a_section_get_in_touch_and_go_on_serving() {
    let mut world = one_section(55, 4, 30);
    world.stock(100, 1024);
    let ring = Vec::from_iter(root(&world).members.keys().map(|address| world.node_at(address)));
    let pair = [ring[0], ring[15]];
    ring.iter().filter(|node| !pair.contains(node)).for_each(|node| world.kill(*node));
    world.run_for(secs(200));
    for node in pair.repeat(10) {
        let (address, _) = world.disk(node).files().next().unwrap();
        assert!(matches!(read_beside(&mut world, node, address), Response::Whole(_)));
        world.run_for(secs(3));
    }
}

/// Waits until the section has adopted `notices`, and then reads `chunk` from each of its holders.
fn is_served_under(world: &mut World, notices: &Notices, chunk: Address) -> bool {
    world.run_for(secs(30));
    assert_eq!(root(world).notices.versions(), notices.versions());
    let mut holders = world.holders(&chunk).into_iter();
    holders.all(|node| matches!(read_beside(world, node, chunk), Response::Whole(_)))
}

/// The notice of a killed `steward withdraw` has spread, and its list has not.
#[test]
fn one_elder_stops_no_read_by_having_a_list_adopted_that_is_nowhere() {
    let mut world = one_section(56, 7, 12);
    let client = world.add_client();
    let chunks = world.save(client, 3);
    world.settle();
    let first = withdrawing(&world, Notices::default(), &chunks[..1]);
    world.announce(&first);
    let (nowhere, nodes) = (withdrawing(&world, first, &chunks[..2]).brief(), world.nodes());
    tell(&mut world, &nodes, &nowhere);
    world.run_for(secs(30));

    let (section, sitting) = (root(&world), elders(&world));
    let batch = history::Batch { notices: Some(nowhere.clone().into()), ..Default::default() };
    let draft = section.draft(world.network(), Change::Batch(batch).into()).unwrap();
    let note = Note { tip: section.tip(), body: NoteBody::Consensus(Consensus::Work(draft)) };
    sitting[1..].iter().for_each(|to| world.inject(sitting[0], *to, Message::Note(note.clone())));
    assert!(is_served_under(&mut world, &nowhere, chunks[2]));
    assert!(world.read(client, chunks[0]).is_err(), "the last whole list still counts");
}

/// The revocation is adopted, and with it the name of a list that the thief keeps back.
#[test]
fn a_thief_of_the_stewards_key_stops_no_read_with_a_list_that_is_nowhere() {
    let mut world = one_section(57, 7, 12);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.settle();
    let ((revoked, pieces), mut notices) = (List::new([[7; 32]]), Notices::default());
    let change =
        |it: &mut StewardNotice| (it.revoked, it.withdrawn) = (revoked, List::new([[8; 32]]).0);
    notices.amend_steward(world.network(), &world.cast().steward().secret, change).unwrap();
    notices.add_pieces(&pieces);
    let nodes = world.nodes();
    tell(&mut world, &nodes, &notices);
    assert!(is_served_under(&mut world, &notices, chunk));

    let holder = world.holders(&chunk)[0];
    world.kill(holder);
    world.restart(holder);
    assert!(is_served_under(&mut world, &notices, chunk));
}

/// A node that wakes has much to fetch, and that would share a slow link with the list.
#[test]
fn repair_makes_way_for_a_purges_list_but_not_for_long() {
    for is_nowhere in [false, true] {
        let mut world = one_section(59, 4, 8);
        let (client, seated) = (world.add_client(), elders(&world));
        let sleeper = world.nodes().into_iter().find(|node| !seated.contains(node)).unwrap();
        world.kill(sleeper);
        let chunks = world.save(client, 10);
        let ((list, pieces), mut notices) = (List::new([[1; 32]]), Notices::default());
        notices.amend_root(world.network(), world.cast().root(), |it| it.purged = list).unwrap();
        world.announce(&notices);
        world.run_for(secs(30));
        world.restart(sleeper);
        let has_some = |world: &World| chunks.iter().any(|chunk| world.disk(sleeper).has(chunk));
        world.run_for(secs(12));
        assert!(!has_some(&world), "it fetches chunks before the list");
        if is_nowhere {
            world.run_for(secs(8));
        } else {
            notices.add_pieces(&pieces);
            world.announce(&notices);
        }
        world.run_for(secs(6));
        assert!(has_some(&world), "it still fetches nothing");
    }
}

/// The node has the purge's notice, but its link is too full for the list. Only that says what to delete.
#[test]
#[should_panic(expected = "a purged copy is still there")]
fn a_purged_copy_goes_within_20_s_although_the_list_does_not_get_through() {
    let mut world = one_section(58, 4, 8);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.settle();
    let (flooded, mut rest) = (world.holders(&chunk)[0], world.nodes());
    rest.retain(|node| *node != flooded);
    let ((list, pieces), mut notices) = (List::new([chunk.0]), Notices::default());
    notices.amend_root(world.network(), world.cast().root(), |root| root.purged = list).unwrap();
    notices.add_pieces(&pieces);
    world.expect_purge(&[chunk]);
    tell(&mut world, &rest, &notices);
    world.hand_notices(flooded, &notices.brief());
    world.run_for(secs(21));
    assert_eq!(read_beside(&mut world, flooded, chunk), Response::Refused(Refusal::Busy));
    assert!(!world.disk(flooded).has(&chunk), "a purged copy is still there");
}

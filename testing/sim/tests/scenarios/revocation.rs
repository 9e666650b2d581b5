//! Revoked invites and grants, and what the thief of the steward's key can and cannot do.

use sectionstore_protocol::chunk::{BadChunk, Chunk, footprint};
use sectionstore_protocol::client::{OpOutcome, PublishError, WriteError};
use sectionstore_protocol::consensus;
use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::history::{Invalid, Join};
use sectionstore_protocol::notice::{Item, List, RoleKey, StewardKey, StewardNotice};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::testing::{key, steward_notice};
use sectionstore_protocol::voucher::{MAX_VOUCHED, Voucher};
use sectionstore_protocol::wire::{NoteBody, Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{
    Address, Grant, Hash, Invite, Network, Notices, Prefix, SecretKey, Zone,
};
use sectionstore_sim::liar::{Liar, Lies, Silent};
use sectionstore_sim::{HostId, World, secs};

use crate::refounding::{approve, deliver};
use crate::words::*;

const REVOKED: WriteError = WriteError::Chunk(BadChunk::Revoked);

fn await_adoption(world: &mut World) {
    let adopted = |w: &World| w.sections().iter().all(|s| s.notices == w.notices().brief());
    world.run_until("every section has adopted the notices", secs(120), adopted);
    world.run_for(secs(2));
}

pub fn revoke(world: &mut World, items: impl IntoIterator<Item = Item>) {
    announce_revocation(world, items);
    await_adoption(world);
}

fn announce_revocation(world: &mut World, items: impl IntoIterator<Item = Item>) {
    let (mut notices, (list, pieces)) = (world.notices().clone(), List::new(items));
    let steward = &world.cast().steward().secret;
    notices.amend_steward(world.network(), steward, |notice| notice.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    world.announce(&notices);
}

/// The root replaces the steward's key, and keeps the invites of `nodes` and the world's grant.
fn replace_key(world: &mut World, nodes: &[HostId]) -> StewardKey {
    let (network, root) = (world.network(), world.cast().root());
    let new = StewardKey::new(network, root, 1, key("new steward", 0));
    let invites = nodes.iter().map(|node| world.disk(*node).identity.invite.invitation());
    let invites = invites.map(|it| it.credential(network)).flat_map(|it| [it.item, it.terms]);
    let (kept, pieces) = List::new(invites.chain([world.cast().grant().credential().item]));
    let (mut notices, steward) =
        (world.notices().clone(), RoleKey { epoch: 1, key: new.issuer.key });
    notices.amend_root(network, root, |n| (n.steward, n.kept) = (Some(steward), kept)).unwrap();
    notices.amend_steward(network, &new.secret, |_| {}).unwrap();
    notices.add_pieces(&pieces);
    world.announce(&notices);
    new
}

fn chunk_under_grant(world: &mut World, grant: &Grant) -> (Address, Chunk) {
    let (address, chunk) = world.new_chunk(1024);
    (address, Chunk { stamp: grant.stamp(world.network(), address), ..chunk })
}

fn members(world: &World, nodes: &[HostId]) -> usize {
    nodes.iter().filter(|node| world.is_member(**node)).count()
}

#[test]
fn a_revoked_grant_writes_nothing_more_and_what_it_saved_is_still_repaired() {
    let mut world = one_section(1, 4, 14);
    let (client, grant) = (world.add_client(), world.cast().grant());
    let chunks = world.save(client, 30);
    // Among thousands of others, so that the list has several pieces.
    let others = (0..9000u32).map(|number| Hash::of("item", &number).0);
    revoke(&mut world, others.chain([grant.credential().item]));
    let (address, chunk) = world.new_chunk(1024);
    assert_eq!(world.write(client, (address, chunk.clone())), Err(REVOKED));
    let store = Request::from(custody::Request::Store { address, chunk: chunk.into(), join: None });
    let answer = world.ask(world.holders(&address)[0], store).unwrap().response;
    assert_eq!(answer, Response::Refused(Refusal::Chunk(BadChunk::Revoked)));
    assert_eq!(world.keepers(&address), []);

    for old in world.nodes().chunks(2) {
        world.grow(old.len());
        fail_in_turn(&mut world, old, 0);
        world.settle();
    }
    let reader = world.add_client();
    read_all(&mut world, reader, &chunks);
    let other = Grant::issue(world.network(), world.cast().steward(), key("grant", 1));
    let chunk = chunk_under_grant(&mut world, &other);
    assert!(world.write(reader, chunk).is_ok());
}

/// Open: journal/bugs/cut-off-section-takes-a-revoked-grants-writes.md.
#[test]
#[should_panic(expected = "the revoked grant writes")]
fn a_section_that_is_cut_off_whole_takes_no_write_of_a_grant_that_is_revoked_meanwhile() {
    let mut world = sides(sectionstore_sim::Setup::new(2).sections(4, 8, 7), [9, 9]);
    let (client, sections) = (world.add_client(), world.sections());
    let mut own_chunk = || {
        let mut chunks = std::iter::repeat_with(|| world.new_chunk(1024));
        chunks.find(|(address, _)| sections[0].prefix().covers(address)).unwrap()
    };
    let (before, after) = (own_chunk(), own_chunk());
    world.write(client, before).unwrap();
    let side = [world.members(&sections[0]), vec![client]].concat();
    world.partition(&side, sectionstore_sim::Direction::Both);

    let (mut notices, cast) = (world.notices().clone(), world.cast());
    let (list, pieces) = List::new([cast.grant().credential().item]);
    notices.amend_steward(world.network(), &cast.steward().secret, |it| it.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    world.members(&sections[1]).into_iter().for_each(|node| world.hand_notices(node, &notices));
    let has_adopted = |world: &World| world.sections()[1].notices == notices.brief();
    world.run_until("the other section has adopted it", secs(60), has_adopted);
    world.run_for(secs(25));
    assert!(world.write(client, after).is_err(), "the revoked grant writes");
}

/// Kills two of four elders, and then revokes the world's grant. Gives the elders, the dead first.
fn revoke_without_a_quorum(world: &mut World) -> Vec<HostId> {
    let (elders, grant) = (elders(world), world.cast().grant());
    elders[..2].iter().for_each(|elder| world.kill(*elder));
    announce_revocation(world, [grant.credential().item]);
    world.run_for(secs(30));
    elders
}

#[test]
fn a_grant_that_was_revoked_while_there_was_no_quorum_stores_no_chunk() {
    let mut world = one_section(6, 4, 8);
    let dead = revoke_without_a_quorum(&mut world)[..2].to_vec();
    for _ in 0..30 {
        let (address, chunk) = world.new_chunk(1024);
        let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
        for holder in world.holders(&address).into_iter().filter(|it| !dead.contains(it)) {
            let answer = world.ask(holder, write.clone()).unwrap().response;
            assert_eq!(answer, Response::Refused(Refusal::Chunk(BadChunk::Revoked)));
        }
    }
}

/// The entry that adopts the revocation is judged by its parent, so the version could ride along in it.
#[test]
fn a_grant_that_was_revoked_while_there_was_no_quorum_publishes_no_version() {
    let mut world = one_section(6, 4, 8);
    let elders = revoke_without_a_quorum(&mut world);
    let stamped = world.cast().version("maps", None, "the thief's link");
    let client = world.add_client();
    let _known = world.begin_publish(client, stamped.clone());
    for elder in &elders[2..] {
        world.ask(*elder, Request::Publish(stamped.clone().into())).unwrap();
    }
    elders[..2].iter().for_each(|elder| world.restart(*elder));
    let has_adopted = |w: &World| w.sections()[0].notices == w.notices().brief();
    world.run_until("the revocation is adopted", secs(300), has_adopted);
    assert!(world.sections()[0].names.is_empty(), "the revoked grant has published a version");
}

/// The elders have prevoted for it when the revocation comes, and decide it once those votes get through.
/// None has precommitted, so they still confirm the generation at which they are asked.
#[test]
fn a_version_that_is_being_decided_as_its_grant_is_revoked_is_not_called_refused() {
    let mut world = one_section(6, 4, 8);
    let (client, stamped) = (world.add_client(), world.cast().version("maps", None, "link"));
    let votes = world.drop_messages(|envelope| {
        let body = envelope.message.note().map(|note| &note.body);
        matches!(body, Some(NoteBody::Consensus(consensus::Message::Votes(_))))
    });
    let op = world.begin_publish(client, stamped.clone());
    world.run_for(secs(2));
    announce_revocation(&mut world, [stamped.credential().item]);
    world.run_for(secs(15));
    assert!(root(&world).names.is_empty());
    world.unfilter(votes);
    await_adoption(&mut world);
    let head = stamped.version.head();
    assert_eq!(root(&world).names.get(&stamped.version.name), Some(&head));
    let told = world.finish(op);
    assert!(matches!(told, OpOutcome::Published(Ok(it)) if it == head), "{told:?}");

    let next = world.cast().version("maps", Some(&stamped.version), "another");
    let op = world.begin_publish(client, next);
    let (told, refused) = (world.finish(op), PublishError::Refused(Invalid::Revoked));
    assert!(matches!(told, OpOutcome::Published(Err(it)) if it == refused), "{told:?}");
}

#[test]
fn a_holder_is_not_demoted_for_refusing_a_chunk_under_a_revoked_grant() {
    let mut world = one_section(2, 4, 14);
    let (client, grant) = (world.add_client(), world.cast().grant());
    let chunk = world.save(client, 1)[0];
    world.settle();
    revoke(&mut world, [grant.credential().item]);
    let [accuser, accused, ..] = world.holders(&chunk)[..] else { panic!() };
    world.drop_messages(move |e| e.is_fetch() && e.from == accused);
    world.damage(accused, chunk);
    let writes = world.record(move |e| e.to == accused && e.kind == sectionstore_sim::Kind::Write);
    let complaint = custody::Request::Complain { holder: world.address(accused), chunk };
    for elder in elders(&world) {
        world.inject_call(accuser, elder, complaint.clone().into());
    }
    let start = world.now();
    world.run_for(secs(120));
    assert!(writes.count() > 0 && world.history().since(start).is_empty());
}

#[test]
fn revoked_adults_go_one_at_a_time_and_never_below_the_floor_and_come_back_if_forgiven() {
    let mut world = one_section(3, 4, 8);
    let client = world.add_client();
    let (chunks, all) = (world.save(client, 20), world.nodes());
    let unused = Invite { ticket: world.ticket(), ..world.cast().invite(1_000_000, None) };
    let addresses = all.iter().map(|node| world.address(*node));
    let items = Vec::from_iter(addresses.chain([world.cast().address(1_000_000)]).map(|a| a.0));
    revoke(&mut world, items);
    let late = world.add_node_with(unused);
    for expected in [7, 6, 5, 5] {
        world.run_for(secs(300));
        assert_eq!(members(&world, &all), expected);
        read_all(&mut world, client, &chunks);
        world.run_for(secs(300));
    }
    assert!(!world.is_member(late));
    revoke(&mut world, []);
    world.settle();
    assert_eq!(root(&world).adults().count(), 9);
}

/// A volunteer sleeps until it is removed, and a thief comes with its invite. Gives the two.
fn steal_a_used_invite() -> (World, HostId, HostId) {
    let mut world = one_section(8, 4, 8);
    let invite = Invite { ticket: world.ticket(), ..world.cast().invite(1_000_000, None) };
    let volunteer = world.add_node_with(invite.clone());
    world.calm_down();
    remove(&mut world, &[volunteer]);
    let thief = world.add_node_with(invite);
    world.run_for(secs(120));
    world.restart(volunteer);
    world.run_for(secs(120));
    (world, volunteer, thief)
}

#[test]
#[should_panic(expected = "the thief has the volunteer's place")]
fn a_used_invite_lets_no_thief_take_a_sleepers_place() {
    let (world, volunteer, thief) = steal_a_used_invite();
    assert!(!world.is_member(thief), "the thief has the volunteer's place");
    assert!(world.is_member(volunteer));
}

#[test]
fn revoking_a_used_invite_removes_whoever_has_its_place() {
    let (mut world, volunteer, thief) = steal_a_used_invite();
    assert_eq!(members(&world, &[thief, volunteer]), 1);
    let address = world.address(thief);
    revoke(&mut world, [address.0]);
    world.run_for(secs(120));
    assert_eq!(members(&world, &[thief, volunteer]), 0);
}

#[test]
fn an_invite_that_names_its_node_is_of_no_use_to_a_thief() {
    let mut world = one_section(4, 4, 8);
    let (network, steward) = (world.network().clone(), world.cast().steward().clone());
    let (ticket, node) = (world.ticket(), Some(key("volunteer", 0).public()));
    let invite = Invite::issue_for(&network, &steward, ticket, key("named", 0), None, node);
    let thieves = [invite.clone(), Invite { node: None, ..invite }].map(|i| world.add_node_with(i));
    world.run_for(secs(60));
    assert_eq!(members(&world, &thieves), 0);
}

#[test]
fn s48_the_root_undoes_what_the_thief_of_the_stewards_key_has_said_and_nothing_is_lost() {
    let mut world = lopsided(48).0;
    world.name_contact();
    let (client, honest) = (world.add_client(), world.nodes());
    let (chunks, stolen) = (world.save(client, 40), world.cast().steward().clone());
    let intruders = world.grow(2);
    let theirs = Grant::issue(world.network(), &stolen, key("thief", 0));

    // False relays and a revocation of everyone else, with the highest number.
    let invites = honest.iter().map(|node| world.address(*node).0);
    let (revoked, pieces) = List::new(invites.chain([world.cast().grant().credential().item]));
    let relays = vec![Relay { socket: "192.0.2.66:1".parse().unwrap(), key: stolen.issuer.key }];
    let lie = StewardNotice { relays, revoked, ..StewardNotice::default() };
    let signed = steward_notice(world.network(), &stolen.secret, (0, u64::MAX), &lie);
    let mut theft = Notices::newest(world.network(), [world.notices(), &signed]);
    theft.add_pieces(&pieces);
    world.announce(&theft);
    await_adoption(&mut world);
    world.run_for(secs(700));
    assert!(members(&world, &honest) < honest.len());
    let chunk = world.new_chunk(1024);
    assert_eq!(world.write(client, chunk.clone()), Err(REVOKED));
    read_all(&mut world, client, &chunks);

    let new = replace_key(&mut world, &honest);
    await_adoption(&mut world);
    world.hand_notices(honest[0], &theft);
    world.run_until("the honest are in, and the intruders out", secs(1500), |w| {
        honest.iter().all(|node| w.is_adult(*node)) && members(w, &intruders) == 0
    });
    assert!(world.nodes().iter().all(|node| world.notices_of(*node) == Some(world.notices())));
    assert!(world.notices().steward().relays.is_empty());
    intruders.iter().for_each(|node| world.kill(*node));
    assert!(world.write(client, chunk).is_ok());
    let chunk = chunk_under_grant(&mut world, &theirs);
    assert_eq!(world.write(client, chunk), Err(REVOKED));
    let [welcome, unwelcome] = [(&new, 0), (&stolen, 1)].map(|(steward, number)| {
        let ticket = world.ticket();
        let invite = Invite::issue(world.network(), steward, ticket, key("late", number), None);
        world.add_node_with(invite)
    });
    world.run_for(secs(60));
    assert!(world.is_adult(welcome) && !world.is_member(unwelcome));
    world.kill(unwelcome);
    world.settle();
    read_all(&mut world, client, &chunks);
}

/// The thief draws invites until as many nodes as keep copies are closer to the record than any
/// honest one. Gives the world, the record, the honest nodes and the thief's.
fn surround(capacity: Option<u64>) -> (World, Address, Vec<HostId>, Vec<HostId>) {
    let mut world = one_section(19, 7, 14);
    let (client, honest) = (world.add_client(), world.nodes());
    let record = world.save(client, 1)[0];
    world.settle();
    honest.iter().for_each(|node| world.set_capacity(*node, capacity));
    let (around, copies) = (Prefix::of(&record, 10), world.setup.params.copies());
    let thieves = Vec::from_iter((0..copies).map(|_| world.add_node_under(around)));
    world.settle();
    world.run_for(secs(3600));
    assert!(world.holders(&record).iter().all(|holder| thieves.contains(holder)));
    (world, record, honest, thieves)
}

/// This took 19 seconds when nodes deleted every copy that they no longer needed.
#[test]
fn surrounding_a_record_deletes_nothing_while_honest_disks_have_room() {
    let (mut world, record, honest, thieves) = surround(None);
    assert!(world.keepers(&record).iter().filter(|node| honest.contains(node)).count() >= 5);
    thieves.iter().for_each(|node| world.damage(*node, record));
    fail_in_turn(&mut world, &thieves, 30);
    world.settle();
    assert_readable(&mut world, record);
}

/// No rule of custody can prevent this, and SECURITY.md says so.
#[test]
#[should_panic(expected = "no honest copy is left")]
fn a_record_outlasts_a_thief_who_surrounds_it_and_fills_the_honest_disks() {
    let (mut world, record, honest, _) = surround(Some(60 * footprint(1024)));
    let client = world.add_client();
    let honest_copies = |w: &World| w.keepers(&record).into_iter().filter(|n| honest.contains(n));
    for node in Vec::from_iter(honest_copies(&world)) {
        // A full node deletes what is farthest from it, so the junk is made to lie nearer. It takes about
        // as many as the disk holds, and more if the node shrinks its radius and passes some on.
        for _ in 0..240 {
            if world.disk(node).has(&record) {
                let near = Prefix::of(&world.address(node), 8);
                let junk = chunk_under(&mut world, near);
                _ = world.write(client, junk);
                world.run_for(secs(2));
            }
        }
    }
    assert!(honest_copies(&world).count() > 0, "no honest copy is left");
}

/// The thief has a quorum of the seats, and the root then replaces its key. Gives the world, a client,
/// what that has saved, the honest nodes and the thief's.
fn capture() -> (World, HostId, Vec<Address>, Vec<HostId>, Vec<HostId>) {
    let mut world = one_section(5, 4, 8);
    let (client, honest) = (world.add_client(), world.nodes());
    let (chunks, mut thieves) = (world.save(client, 20), Vec::new());
    while elders(&world).iter().filter(|elder| thieves.contains(*elder)).count() < 3 {
        thieves.push(add_ranked(&mut world, Prefix::ROOT, true));
        world.settle();
    }
    thieves.iter().for_each(|node| world.corrupt(*node, Silent));
    replace_key(&mut world, &honest);
    world.run_for(secs(1800));
    (world, client, chunks, honest, thieves)
}

/// Revocation is an entry, and the thief's elders will decide none.
#[test]
#[should_panic(expected = "the thief's nodes are still members")]
fn replacing_the_key_wins_back_a_captured_section() {
    let (world, .., thieves) = capture();
    assert!(members(&world, &thieves) < thieves.len(), "the thief's nodes are still members");
}

#[test]
fn a_section_that_the_thief_has_captured_is_won_back_by_a_re_founding() {
    let (mut world, client, chunks, honest, thieves) = capture();
    let section = root(&world);
    let refounding = approve(&mut world, &section, &honest);
    deliver(&mut world, refounding, honest[0]);
    await_adoption(&mut world);
    world.run_for(secs(300));
    assert_eq!(members(&world, &thieves), 0);
    thieves.iter().for_each(|node| world.kill(*node));
    world.settle();
    read_all(&mut world, client, &chunks);
    world.save(client, 1);
}

/// A holder cannot tell a member's new chunk from one that was saved before the revocation.
#[test]
#[should_panic(expected = "a new chunk is kept under the revoked grant")]
fn one_member_cannot_have_new_chunks_kept_under_a_revoked_grant() {
    let mut world = one_section(6, 4, 14);
    let grant = world.cast().grant();
    revoke(&mut world, [grant.credential().item]);
    let (address, chunk) = world.new_chunk(1024);
    let [holder, member, ..] = world.holders(&address)[..] else { panic!() };
    let store = custody::Request::Store { address, chunk: chunk.into(), join: None };
    world.inject_call(member, holder, store.into());
    world.run_for(secs(120));
    assert!(world.keepers(&address).is_empty(), "a new chunk is kept under the revoked grant");
}

/// So no rule may demand the word of four who have had a chunk.
#[test]
fn a_revoked_grants_chunk_is_repaired_although_two_holders_have_died_before_they_could_vouch() {
    let mut world = one_section(6, 7, 14);
    let (client, slow) = (world.add_client(), world.drop_messages(|e| e.is_fetch()));
    let chunk = world.save(client, 1)[0];
    world.holders(&chunk)[..2].iter().for_each(|holder| world.kill(*holder));
    let grant = world.cast().grant().credential().item;
    announce_revocation(&mut world, [grant]);
    world.unfilter(slow);
    world.run_for(secs(180));
    assert!(world.holders(&chunk).iter().all(|holder| world.disk(*holder).has(&chunk)));
}

#[test]
fn nodes_say_who_has_brought_a_new_chunk_under_a_revoked_grant_and_nothing_of_ordinary_repair() {
    let mut world = one_section(6, 4, 14);
    let (client, grant) = (world.add_client(), world.cast().grant());
    let saved = world.save(client, 30);
    world.run_for(secs(60));
    revoke(&mut world, [grant.credential().item]);
    let newcomers = [(); 4].map(|()| world.add_node());
    world.run_until("promotions", secs(180), |w| newcomers.iter().all(|node| w.is_adult(*node)));
    assert!(saved.iter().any(|it| world.keepers(it).iter().any(|node| newcomers.contains(node))));

    let (address, chunk) = world.new_chunk(1024);
    let [holder, member, ..] = world.holders(&address)[..] else { panic!() };
    let store = custody::Request::Store { address, chunk: chunk.into(), join: None };
    world.inject_call(member, holder, store.into());
    world.run_for(secs(120));
    let (mut passed_on, first) = (0, (address, world.address(member)));
    for node in world.nodes() {
        let reply = world.ask(node, custody::Request::Bringers.into()).unwrap().response;
        let Response::Custody(custody::Response::Brought(brought)) = reply else { panic!() };
        assert!(brought.iter().all(|(chunk, _)| *chunk == address), "repair is noted");
        assert!(node != holder || brought == [first], "{brought:?}");
        passed_on += brought.iter().filter(|(_, from)| *from == world.address(holder)).count();
    }
    assert!(passed_on > 0, "no fetched copy is noted");
}

#[test]
fn a_list_that_nobody_has_is_never_adopted_and_does_not_hold_up_the_root() {
    let mut world = one_section(7, 4, 8);
    let (client, honest) = (world.add_client(), world.nodes());
    let chunks = world.save(client, 5);
    revoke(&mut world, [[1; 32]]);
    let adopted = root(&world).notices.clone();
    let lie = StewardNotice { revoked: List::new([[2; 32]]).0, ..StewardNotice::default() };
    let lie = steward_notice(world.network(), &world.cast().steward().secret, (0, u64::MAX), &lie);
    world.announce(&lie);
    let chunk = world.new_chunk(1024);
    assert!(world.write(client, chunk).is_ok());
    assert_eq!(root(&world).notices, adopted);
    read_all(&mut world, client, &chunks);

    replace_key(&mut world, &honest);
    await_adoption(&mut world);
    let chunk = world.new_chunk(1024);
    assert!(world.write(client, chunk).is_ok());
}

#[test]
fn holders_that_have_neither_list_take_no_write_until_the_root_replaces_the_key() {
    let mut world = one_section(7, 4, 8);
    let (client, steward) = (world.add_client(), world.cast().steward().clone());
    let (grant, stolen) =
        (world.cast().grant(), Grant::issue(world.network(), &steward, key("grant", 1)));
    revoke(&mut world, [stolen.credential().item]);
    let lie = StewardNotice { revoked: List::new([[2; 32]]).0, ..StewardNotice::default() };
    let lie = steward_notice(world.network(), &steward.secret, (0, u64::MAX), &lie);
    world.announce(&lie);
    let newcomers = [(); 20].map(|()| world.add_node());
    world.run_until("promotions", secs(180), |w| newcomers.iter().all(|node| w.is_adult(*node)));
    world.calm_down();

    let mut held_by_newcomers = |grant: &Grant| loop {
        let chunk = chunk_under_grant(&mut world, grant);
        if world.holders(&chunk.0).iter().all(|node| newcomers.contains(node)) {
            return chunk;
        }
    };
    let (thiefs, honest) = (held_by_newcomers(&stolen), held_by_newcomers(&grant));
    for chunk in [&thiefs, &honest] {
        assert!(world.write(client, chunk.clone()).is_err());
        assert!(world.keepers(&chunk.0).iter().all(|node| !newcomers.contains(node)));
    }

    let nodes = world.nodes();
    replace_key(&mut world, &nodes);
    await_adoption(&mut world);
    assert!(world.write(client, honest).is_ok());
    assert!(world.write(client, thiefs).is_err());
}

/// A ticket has the steward's newest notice without its lists. So one that is handed out before the notice
/// has been announced brings the whole network a list that nobody has. So does a `revoke` that is killed.
#[test]
fn a_notice_that_comes_without_its_list_stops_no_write_and_no_admission() {
    let mut world = one_section(8, 4, 8);
    let (client, steward) = (world.add_client(), world.cast().steward().clone());
    let stolen = Grant::issue(world.network(), &steward, key("grant", 1));
    revoke(&mut world, [stolen.credential().item]);
    let (mut notices, list) = (world.notices().brief(), List::new([[2; 32]]).0);
    notices.amend_steward(world.network(), &steward.secret, |n| n.revoked = list).unwrap();
    for node in world.nodes() {
        world.hand_notices(node, &notices);
        world.run_for(secs(1));
        world.kill(node);
        world.restart(node);
        world.calm_down();
    }
    world.save(client, 5);
    let chunk = chunk_under_grant(&mut world, &stolen);
    assert_eq!(world.write(client, chunk), Err(REVOKED));
    let newcomer = world.add_node();
    world.run_until("an admission", secs(60), |world| world.is_adult(newcomer));
}

/// The only sound copy of a chunk is on a node that is off. Its invite and the chunk's grant are
/// revoked meanwhile. Gives the chunk and that node.
fn last_copy_on_a_revoked_node(
    mut world: World,
    lose: fn(&mut World, HostId, Address),
) -> (World, Address, HostId) {
    let chunk = world.stock(1, 1024)[0];
    let node = *world.holders(&chunk).iter().find(|node| !world.is_elder(**node)).unwrap();
    remove(&mut world, &[node]);
    world.run_for(secs(30));
    world.keepers(&chunk).into_iter().for_each(|keeper| lose(&mut world, keeper, chunk));
    let client = world.add_client();
    assert!(world.read(client, chunk).is_err());
    let items = [world.cast().grant().credential().item, world.address(node).0];
    revoke(&mut world, items);
    (world, chunk, node)
}

fn assert_hands_over(world: &mut World, node: HostId, chunk: Address) {
    world.restart(node);
    let is_back = |w: &World| w.holders(&chunk).iter().all(|it| w.keepers(&chunk).contains(it));
    world.run_until("the last copy is handed over", secs(180), is_back);
    assert!(!world.is_member(node));
}

#[test]
fn a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_its_holders_miss() {
    let (mut world, chunk, node) =
        last_copy_on_a_revoked_node(one_section(8, 4, 14), World::damage);
    // The files that they have set aside are all that they know of it then.
    world.holders(&chunk).into_iter().for_each(|holder| world.restart(holder));
    assert_hands_over(&mut world, node, chunk);
}

/// To these holders the chunk is like a new one that a thief has stamped. Its former keepers know better.
#[test]
fn a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_no_holder_knows_of() {
    let (mut world, chunk, node) =
        last_copy_on_a_revoked_node(one_section(9, 4, 14), World::damage);
    let around = Prefix::of(&chunk, 12);
    (0..7).for_each(|_| _ = add_ranked(&mut world, around, false));
    world.calm_down();
    assert_hands_over(&mut world, node, chunk);
}

/// The same, but they have no file of it at all.
#[test]
fn a_revoked_node_hands_over_a_last_copy_whose_former_keepers_have_lost_their_files() {
    let (mut world, chunk, node) =
        last_copy_on_a_revoked_node(one_section(9, 4, 14), World::delete_file);
    let around = Prefix::of(&chunk, 12);
    (0..7).for_each(|_| _ = add_ranked(&mut world, around, false));
    world.calm_down();
    assert_hands_over(&mut world, node, chunk);
}

/// The same, but all who have had the chunk have gone for good. Gives the chunk and the node.
fn last_copy_that_no_member_knows_of() -> (World, Address, HostId) {
    let mut world = one_section(10, 4, 14);
    // Without one, the node could not find a section of which it knows no member.
    world.name_contact();
    let (mut world, chunk, node) = last_copy_on_a_revoked_node(world, World::damage);
    let old = world.nodes().into_iter().filter(|other| *other != node).collect::<Vec<_>>();
    world.grow(8);
    world.calm_down();
    old.iter().for_each(|gone| remove(&mut world, &[*gone]));
    for new in world.members(&root(&world)) {
        world.restart(new);
        world.calm_down();
    }
    (world, chunk, node)
}

/// Only its voucher tells this chunk from one that a thief has just stamped.
#[test]
fn a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_no_member_knows_of() {
    let (mut world, chunk, node) = last_copy_that_no_member_knows_of();
    assert_hands_over(&mut world, node, chunk);
}

/// So the revoked grant is all that makes the test above fail.
#[test]
fn a_revoked_node_hands_over_a_last_copy_under_a_live_grant_although_no_member_knows_of_it() {
    let (mut world, chunk, node) = last_copy_that_no_member_knows_of();
    let invite = world.address(node).0;
    revoke(&mut world, [invite]);
    assert_hands_over(&mut world, node, chunk);
}

#[test]
fn no_adult_takes_a_strangers_new_chunk_under_a_revoked_grant() {
    let mut world = one_section(11, 4, 14);
    let grant = world.cast().grant();
    revoke(&mut world, [grant.credential().item]);
    let (address, chunk) = world.new_chunk(1024);
    let store = custody::Request::Store { address, chunk: chunk.into(), join: None };
    for adult in world.members(&root(&world)) {
        let answer = world.ask(adult, store.clone().into()).unwrap().response;
        assert!(matches!(answer, Response::Refused(_)), "{answer:?}");
    }
}

/// The vouchers for `chunk` in the journal of `node`.
fn vouchers(world: &World, node: HostId, chunk: &Address) -> Vec<Voucher> {
    let all = world.disk(node).journal.vouchers.values();
    all.filter(|voucher| voucher.chunks.contains(chunk)).map(|it| Voucher::clone(it)).collect()
}

fn signers(world: &World, node: HostId, chunk: &Address) -> Vec<Item> {
    vouchers(world, node, chunk).iter().map(|it| it.credential(world.network()).item).collect()
}

/// A chunk that a publisher has saved so many seconds ago, and a keeper that is no elder.
fn saved_on_a_keeper(seed: u32, seconds: u64) -> (World, Address, HostId) {
    let mut world = one_section(seed, 4, 14);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.run_for(secs(seconds));
    let node = world.keepers(&chunk).into_iter().find(|node| !world.is_elder(*node)).unwrap();
    (world, chunk, node)
}

/// The nodes restart without the chunk or any trace of it.
fn forget(world: &mut World, nodes: &[HostId], chunk: Address) {
    nodes.iter().for_each(|node| world.kill(*node));
    for &node in nodes {
        world.damage(node, chunk);
        let mut disk = world.disk(node).clone();
        disk.execute(DiskOp::Delete(chunk)).unwrap();
        world.restart_from(node, disk);
    }
}

/// The node goes off, and all others lose the chunk and every trace of it. The grant, the node's invite
/// and `also` are revoked.
fn forget_and_revoke(world: &mut World, node: HostId, chunk: Address, also: &[Item]) {
    remove(world, &[node]);
    let others = Vec::from_iter(world.members(&root(world)));
    forget(world, &others, chunk);
    world.calm_down();
    let items = [world.cast().grant().credential().item, world.address(node).0];
    revoke(world, items.iter().chain(also).copied());
    world.run_for(secs(1300));
}

#[test]
fn a_revoked_node_hands_over_a_last_copy_although_one_who_vouched_for_it_is_revoked_too() {
    for revoked in 0..2 {
        let (mut world, chunk, node) = saved_on_a_keeper(12, 10);
        let signer = signers(&world, node, &chunk)[revoked];
        forget_and_revoke(&mut world, node, chunk, &[signer]);
        assert_hands_over(&mut world, node, chunk);
    }
}

#[test]
fn a_node_replaces_the_vouchers_of_those_who_are_revoked_while_it_runs() {
    let (mut world, chunk, node) = saved_on_a_keeper(12, 10);
    let first = signers(&world, node, &chunk);
    revoke(&mut world, first.clone());
    world.run_for(secs(10));
    // The network is not calm while a revoked node goes on asking to join.
    let revoked = world.nodes().into_iter().filter(|it| first.contains(&world.address(*it).0));
    Vec::from_iter(revoked).into_iter().for_each(|signer| remove(&mut world, &[signer]));
    forget_and_revoke(&mut world, node, chunk, &first);
    assert_hands_over(&mut world, node, chunk);
}

/// An open bug: a thief who has had three invites would send just the same for a new chunk.
#[test]
#[should_panic(expected = "in vain until the last copy is handed over")]
fn a_revoked_node_hands_over_a_last_copy_although_all_who_vouched_for_it_are_revoked_too() {
    let (mut world, chunk, node) = saved_on_a_keeper(12, 10);
    let signers = signers(&world, node, &chunk);
    assert_eq!(signers.len(), 2);
    forget_and_revoke(&mut world, node, chunk, &signers);
    assert_hands_over(&mut world, node, chunk);
}

/// An open bug: a node asks for its vouchers some seconds after the write has been acknowledged.
#[test]
#[should_panic(expected = "in vain until the last copy is handed over")]
fn a_revoked_node_hands_over_a_last_copy_that_it_stored_just_before_it_went_off() {
    let (mut world, chunk, node) = saved_on_a_keeper(12, 0);
    forget_and_revoke(&mut world, node, chunk, &[]);
    assert_hands_over(&mut world, node, chunk);
}

#[test]
fn a_node_gets_a_voucher_although_three_holders_do_not_answer() {
    let mut world = one_section(13, 4, 14);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    let mute = world.holders(&address)[..3].to_vec();
    world.drop_messages(move |it| {
        mute.contains(&it.to)
            && matches!(it.message.custody(), Some(custody::Request::Vouch { .. }))
    });
    world.write(client, (address, chunk)).unwrap();
    world.run_for(secs(60));
    for keeper in world.keepers(&address) {
        let others = world.holders(&address)[3..].iter().filter(|it| **it != keeper).count();
        assert_eq!(vouchers(&world, keeper, &address).len(), others);
    }
}

#[test]
fn a_node_asks_once_for_each_voucher_and_drops_it_with_its_last_chunk() {
    let (mut world, chunk, node) = saved_on_a_keeper(14, 60);
    let asks =
        world.record(|it| matches!(it.message.custody(), Some(custody::Request::Vouch { .. })));
    world.restart(node);
    world.run_for(secs(60));
    assert_eq!((asks.count(), vouchers(&world, node, &chunk).len()), (0, 2));

    // It is pushed out of the chunk's keepers, and has no room for an extra copy.
    let around = Prefix::of(&chunk, 12);
    (0..world.setup.params.copies()).for_each(|_| _ = add_ranked(&mut world, around, false));
    world.settle();
    world.set_capacity(node, footprint(1024));
    world.run_until("a deletion", secs(300), |world| !world.disk(node).has(&chunk));
    world.run_for(secs(5));
    assert!(world.disk(node).journal.vouchers.is_empty());
}

fn store_vouched(address: Address, chunk: Chunk, voucher: Voucher) -> Request {
    custody::Request::StoreVouched { address, chunk: chunk.into(), voucher: voucher.into() }.into()
}

/// While they are members, its four nodes sign what they like, and ask all others to.
#[test]
fn a_thief_whose_grant_and_invites_are_all_revoked_stores_nothing_with_vouchers() {
    let (mut world, saved, keeper) = saved_on_a_keeper(15, 10);
    let thieves =
        Vec::from_iter(adults(&world).into_iter().filter(|n| !world.is_elder(*n)).take(4));
    let chunks = Vec::from_iter((0..20).map(|_| world.new_chunk(1024)));
    let addresses = Vec::from_iter(chunks.iter().map(|(address, _)| *address));
    let given = world.record(|it| {
        matches!(it.message.response(), Some(Response::Custody(custody::Response::Voucher(_))))
    });
    for adult in adults(&world).into_iter().filter(|adult| *adult != thieves[0]) {
        let claims = addresses.iter().map(|address| (*address, 1024)).collect();
        world.inject_call(thieves[0], adult, custody::Request::Offer { chunks: claims }.into());
        world.run_for(secs(1));
        let vouch = custody::Request::Vouch { chunks: addresses.clone() };
        world.inject_call(thieves[0], adult, vouch.into());
    }
    world.run_for(secs(5));
    assert_eq!(given.count(), 0);

    let network = world.network().clone();
    let mut shown = vouchers(&world, keeper, &saved);
    shown.push(Voucher { chunks: addresses.clone(), ..shown[0].clone() });
    // Both of those signers may be thieves, and this one is not.
    let honest = elders(&world)[0];
    let invite = &world.disk(honest).identity.invite;
    let zone = invite.zone.unwrap_or(Zone::Unknown);
    let join = Join::new(&network, invite, world.secret_key(honest), zone, 0);
    shown.push(Voucher::new(&network, world.secret_key(thieves[0]), join, addresses.clone()));
    for &thief in &thieves {
        let (invite, key) = (&world.disk(thief).identity.invite, world.secret_key(thief));
        let join = Join::new(&network, invite, key, invite.zone.unwrap_or(Zone::Unknown), 0);
        shown.push(Voucher::new(&network, key, join, addresses.clone()));
        assert!(shown.last().unwrap().verify(&network));
    }
    let invites = Vec::from_iter(thieves.iter().map(|thief| world.address(*thief).0));
    thieves.iter().for_each(|thief| remove(&mut world, &[*thief]));
    // They forget what the thief has claimed.
    for member in world.members(&root(&world)) {
        world.restart(member);
        world.calm_down();
    }
    let grant = world.cast().grant().credential().item;
    revoke(&mut world, invites.into_iter().chain([grant]));
    for (address, chunk) in chunks {
        for voucher in &shown {
            let store = store_vouched(address, chunk.clone(), voucher.clone());
            let answer = world.ask(world.holders(&address)[0], store).unwrap().response;
            assert_eq!(answer, Response::Refused(Refusal::Chunk(BadChunk::Revoked)));
        }
    }
}

/// The new keeper lacks the chunk, and at first has not even heard of it.
#[test]
fn a_voucher_does_not_let_a_thief_put_its_stamp_on_a_chunk_that_neighbours_have() {
    let mut world = one_section(16, 4, 14);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    world.write(client, (address, chunk.clone())).unwrap();
    world.run_for(secs(10));
    let stolen = Grant::issue(world.network(), world.cast().steward(), key("grant", 1));
    revoke(&mut world, [stolen.credential().item]);
    let voucher = vouchers(&world, world.holders(&address)[0], &address).remove(0);
    let chunk = Chunk { stamp: stolen.stamp(world.network(), address), ..chunk };
    let store = store_vouched(address, chunk, voucher);

    world.drop_messages(|it| it.is_fetch());
    let unheard = world
        .drop_messages(|it| matches!(it.message.custody(), Some(custody::Request::Compare { .. })));
    let newcomer = world.add_node_under(Prefix::of(&address, 12));
    world.run_until("an admission", secs(60), |world| world.is_member(newcomer));
    world.run_for(secs(5));
    let refusal = Response::Refused(Refusal::Chunk(BadChunk::Revoked));
    assert_eq!(world.ask(newcomer, store.clone()).unwrap().response, refusal);
    world.unfilter(unheard);
    world.run_for(secs(40));
    assert_eq!(world.ask(newcomer, store).unwrap().response, refusal);
}

/// An open bug: a keeper takes a chunk from anyone if a neighbour has claimed it and none has it now.
#[test]
#[should_panic(expected = "a new chunk is kept under the revoked grant")]
fn a_revoked_node_cannot_have_the_chunks_kept_that_it_only_claimed_as_a_member() {
    let mut world = one_section(17, 4, 14);
    let (address, chunk) = world.new_chunk(1024);
    let holders = world.holders(&address);
    let thief = *holders.iter().find(|node| !world.is_elder(**node)).unwrap();
    let holder = *holders.iter().find(|node| **node != thief).unwrap();
    let offer = custody::Request::Offer { chunks: vec![(address, 1024)] };
    world.inject_call(thief, holder, offer.into());
    world.run_for(secs(1));
    remove(&mut world, &[thief]);
    let items = [world.cast().grant().credential().item, world.address(thief).0];
    revoke(&mut world, items);
    let store = custody::Request::Store { address, chunk: chunk.into(), join: None };
    world.ask(holder, store.into()).unwrap();
    assert!(world.keepers(&address).is_empty(), "a new chunk is kept under the revoked grant");
}

#[test]
fn a_voucher_brings_back_no_purged_chunk() {
    let mut world = one_section(18, 4, 14);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    world.write(client, (address, chunk.clone())).unwrap();
    world.run_for(secs(10));
    let voucher = vouchers(&world, world.holders(&address)[0], &address).remove(0);
    let ((list, pieces), mut notices) = (List::new([address.0]), world.notices().clone());
    notices.amend_root(world.network(), world.cast().root(), |root| root.purged = list).unwrap();
    notices.add_pieces(&pieces);
    world.expect_purge(&[address]);
    world.announce(&notices);
    let grant = world.cast().grant().credential().item;
    revoke(&mut world, [grant]);
    world.run_for(secs(20));
    for node in world.nodes() {
        assert!(world.disk(node).journal.vouchers.is_empty());
        let answer = world.ask(node, store_vouched(address, chunk.clone(), voucher.clone()));
        assert_eq!(answer.unwrap().response, Response::Refused(Refusal::Purged));
    }
}

#[test]
fn a_voucher_puts_back_no_copy_that_was_deleted_to_make_room() {
    let mut world = one_section(19, 4, 14);
    let client = world.add_client();
    let chunks = Vec::from_iter((0..200).map(|_| world.new_chunk(1024)));
    chunks.iter().for_each(|chunk| _ = world.write(client, chunk.clone()).unwrap());
    let old = world.nodes();
    world.grow(6);
    world.run_for(secs(60));
    let grant = world.cast().grant().credential().item;
    revoke(&mut world, [grant]);
    for node in old.into_iter().take(3) {
        let had = Vec::from_iter(chunks.iter().filter(|it| world.disk(node).has(&it.0)));
        world.set_capacity(node, world.disk(node).used_bytes() / 2);
        world.run_for(secs(120));
        let gone = Vec::from_iter(had.into_iter().filter(|it| !world.disk(node).has(&it.0)));
        assert!(gone.len() > 20);
        for restarts in [false, true] {
            if restarts {
                world.restart(node);
            }
            for (address, chunk) in gone.iter().copied() {
                let voucher = vouchers(&world, world.holders(address)[0], address).remove(0);
                let answer = world.ask(node, store_vouched(*address, chunk.clone(), voucher));
                let answer = answer.unwrap().response;
                assert!(matches!(answer, Response::Refused(_)), "{restarts}: {answer:?}");
            }
        }
    }
}

/// It has no neighbour in reach, so none is left that it has not heard.
#[test]
fn a_voucher_does_not_let_a_thief_put_its_stamp_on_a_keeper_that_is_cut_off() {
    let mut world = one_section(16, 4, 14);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    world.write(client, (address, chunk.clone())).unwrap();
    world.run_for(secs(10));
    let stolen = Grant::issue(world.network(), world.cast().steward(), key("grant", 1));
    revoke(&mut world, [stolen.credential().item]);
    let voucher = vouchers(&world, world.holders(&address)[0], &address).remove(0);
    let chunk = Chunk { stamp: stolen.stamp(world.network(), address), ..chunk };
    let store = store_vouched(address, chunk, voucher);

    world.drop_messages(|it| it.is_fetch());
    world
        .drop_messages(|it| matches!(it.message.custody(), Some(custody::Request::Compare { .. })));
    let newcomer = world.add_node_under(Prefix::of(&address, 12));
    world.run_until("an admission", secs(60), |world| world.is_member(newcomer));
    world.run_for(secs(5));
    let nodes = world.nodes();
    world.drop_messages(move |it| it.to == newcomer && nodes.contains(&it.from));
    for _ in 0..30 {
        world.run_for(secs(2));
        let answer = world.ask(newcomer, store.clone()).unwrap().response;
        assert_eq!(answer, Response::Refused(Refusal::Chunk(BadChunk::Revoked)));
    }
}

/// They have lost their copies too, and go on asking to join.
#[test]
fn a_node_replaces_the_vouchers_of_revoked_nodes_that_keep_running() {
    let (mut world, chunk, node) = saved_on_a_keeper(12, 10);
    let first = signers(&world, node, &chunk);
    revoke(&mut world, first.clone());
    world.run_for(secs(10));
    remove(&mut world, &[node]);
    let others = Vec::from_iter(world.nodes().into_iter().filter(|other| *other != node));
    forget(&mut world, &others, chunk);
    world.run_for(secs(60));
    let items = [world.cast().grant().credential().item, world.address(node).0];
    revoke(&mut world, items.into_iter().chain(first));
    world.run_for(secs(1300));
    assert_hands_over(&mut world, node, chunk);
}

/// An upload that is refused counts as rubbish, and one of this size shuts its sender out for the hour.
#[test]
fn a_revoked_node_hands_over_a_large_last_copy_to_holders_with_small_allowances() {
    let mut world = one_section(12, 4, 14);
    let len = world.setup.params.chunk_bytes();
    let chunk = world.stock(1, len)[0];
    world.run_for(secs(10));
    let node = world.keepers(&chunk).into_iter().find(|node| !world.is_elder(*node)).unwrap();
    forget_and_revoke(&mut world, node, chunk, &[]);
    for member in world.members(&root(&world)) {
        world.set_allowance(member, 5_000_000_000, 0);
    }
    assert_hands_over(&mut world, node, chunk);
}

/// Names each chunk as often as a voucher has room for.
#[derive(Debug)]
struct Padder(Network, SecretKey);

impl Liar for Padder {
    fn reply(&mut self, _: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        if let Response::Custody(custody::Response::Voucher(voucher)) = &mut reply.response {
            let chunks = voucher.chunks.iter().copied().cycle().take(MAX_VOUCHED).collect();
            **voucher = Voucher::new(&self.0, &self.1, voucher.join.clone(), chunks);
        }
        Some(reply)
    }
}

/// Open: journal/bugs/revoked-node-with-a-last-copy.md.
#[test]
#[should_panic(expected = "its vouchers are not counted")]
fn a_nodes_capacity_counts_the_vouchers_of_a_copy_that_came_alone() {
    let (world, chunk, keeper) = saved_on_a_keeper(21, 60);
    let attested = sectionstore_protocol::codec::encoded_len(&vouchers(&world, keeper, &chunk));
    assert!(attested > 400, "nobody has attested it");
    let (counted, copy) = (world.node(keeper).unwrap().custody().bytes, footprint(1024));
    assert!(counted >= copy, "the copy is not counted");
    assert!(counted >= copy + attested as u64, "its vouchers are not counted");
}

#[test]
fn a_node_keeps_no_voucher_that_a_liar_has_padded() {
    let mut world = one_section(21, 4, 14);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    let holders = world.holders(&address);
    for &liar in &holders[..3] {
        world.corrupt(liar, Padder(world.network().clone(), world.secret_key(liar).clone()));
    }
    world.write(client, (address, chunk)).unwrap();
    world.run_for(secs(60));
    for &honest in &holders[3..] {
        let kept = vouchers(&world, honest, &address);
        assert_eq!(Vec::from_iter(kept.iter().map(|it| it.chunks.len())), [1]);
    }
}

//! The dead are removed, and the living are not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sectionstore_protocol::consensus::Message as Consensus;
use sectionstore_protocol::history::{
    Batch, Change, Intent, MemberRequest, Observation, Report, Section, State,
};
use sectionstore_protocol::wire::{Note, NoteBody, Reply, Request, custody};
use sectionstore_protocol::{Prefix, Zone};
use sectionstore_sim::liar::{Liar, Lies, Slanderer};
use sectionstore_sim::{
    Direction, Envelope, Fate, HostId, Kind, Message, Setup, World, millis, secs,
};

use crate::words::*;

/// Lets two minutes pass with one elder in `trouble`. Asserts that it suspects healthy members,
/// and that none of them is removed.
fn survives_a_suspicious_elder(trouble: impl Fn(&mut World, HostId)) {
    let mut world = one_section(35, 7, 20);
    let (start, elder) = (world.now(), elders(&world)[0]);
    let suspicions = world.record(move |e| e.from == elder && e.kind == Kind::Suspect);
    trouble(&mut world, elder);
    world.run_for(secs(120));

    let mut suspected = BTreeSet::new();
    for envelope in suspicions.take() {
        let Some(NoteBody::Suspect(addresses)) = body(&envelope) else { unreachable!() };
        suspected.extend(addresses.iter().copied());
    }
    assert!(suspected.len() >= 3, "{suspected:?}");
    for removal in entries(&world, start, is_removal) {
        let mut removed = world.members(&removal.before);
        removed.retain(|node| !removal.after[0].members.contains_key(&world.address(*node)));
        assert_eq!(removed, [elder]);
    }
}

#[test]
fn s35_an_overloaded_elder_gets_nobody_removed() {
    // It stalls, and what it is sent waits in its sockets for longer than a probe stays open.
    survives_a_suspicious_elder(|world, elder| {
        world.overload(elder, secs(2));
        let backlog =
            move |e: &sectionstore_sim::Envelope| e.to == elder && e.message.response().is_some();
        world.filter(move |e| if backlog(e) { Fate::Delay(secs(10)) } else { Fate::Deliver });
    });
}

#[test]
fn s35_an_elder_behind_a_one_way_partition_gets_nobody_removed() {
    survives_a_suspicious_elder(|world, elder| world.partition(&[elder], Direction::Inbound));
}

#[test]
fn s35_elders_that_accuse_everyone_get_nobody_removed() {
    survives_a_suspicious_elder(|world, _| {
        elders(world)[..2].iter().for_each(|elder| world.corrupt(*elder, Slanderer));
    });
}

/// They are former members, and more than a quorum. Each signs with its own key.
#[test]
fn nothing_that_strangers_say_gets_a_node_removed() {
    let mut world = one_section(35, 7, 24);
    let strangers = adults(&world)[..7].to_vec();
    remove(&mut world, &strangers);
    let (start, network) = (world.now(), world.network().clone());
    for _ in 0..60 {
        let (section, victim) = (root(&world), adults(&world)[0]);
        let (address, tip) = (world.address(victim), section.tip());
        let since = section.members[&address].since;
        for (stranger, elder) in strangers
            .iter()
            .flat_map(|s| elders(&world).into_iter().map(|e| (*s, e)))
            .collect::<Vec<_>>()
        {
            let key = world.secret_key(stranger);
            let report = Report::new(
                &network,
                key,
                section.slot(),
                [Observation::Unreachable(address)].into(),
            );
            let leave = MemberRequest::new(&network, key, address, since, Intent::Leave);
            for body in [
                NoteBody::Suspect(vec![address]),
                NoteBody::Report(report),
                NoteBody::MemberRequest(leave),
            ] {
                world.inject(stranger, elder, Message::Note(Note { tip, body }));
            }
            let complaint = custody::Request::Complain { holder: address, chunk: address };
            world.inject_call(stranger, elder, complaint.into());
        }
        world.run_for(secs(2));
        assert_eq!(root(&world).members, section.members);
    }
    assert_eq!(entries(&world, start, is_removal).len(), 0);
}

#[test]
fn s36_a_third_of_the_adults_are_removed_in_a_few_entries() {
    let mut world = one_section(36, 13, 60);
    let (start, mut plain) = (world.now(), adults(&world));
    world.dice.shuffle(&mut plain);
    let dead = [&elders(&world)[..4], &plain[..16]].concat();
    remove(&mut world, &dead);
    assert!(entries(&world, start, is_removal).len() <= 4);
    assert_eq!(root(&world).adults().count(), 40);
    assert_works(&mut world);
}

#[test]
fn s38_no_section_loses_its_quorum_with_a_zone() {
    let mut world = World::grown(Setup { zones: 5, ..Setup::new(38).sections(13, 24, 16) }, 260);
    let params = world.setup.params;
    // The zone to drop is one that would cost some section its quorum, if seats went by rank alone.
    let too_many_by_rank = |zone: u16, section: &Section| {
        let mut state = State::clone(section);
        state.members.values_mut().for_each(|member| member.zone = Zone::Unknown);
        let seats = state.preferred(&params, state.prefix()).into_iter();
        seats.filter(|seat| world.zone(world.node_at(&seat.address)) == Some(zone)).count() > 4
    };
    let zone = (0..5).find(|zone| world.sections().iter().any(|s| too_many_by_rank(*zone, s)));
    let mut dead = world.nodes();
    dead.retain(|node| world.zone(*node) == Some(zone.unwrap()));
    assert!(dead.len() >= 51 && world.sections().len() >= 4);

    dead.iter().for_each(|node| world.cut_power(*node));
    for section in world.sections() {
        let living = world.elders(&section).into_iter().filter(|e| world.node(*e).is_some());
        assert!(living.count() >= section.authority.quorum());
    }
    await_removal(&mut world, &dead);
    assert_works(&mut world);
}

/// Each further peer is a handshake, and on a starved machine handshakes are what starves it.
#[test]
fn a_node_that_hears_nobody_does_not_probe_its_whole_section() {
    let mut world = one_section(35, 7, 60);
    let deaf = adults(&world)[0];
    let pings = world.record(move |e| e.from == deaf && e.kind == Kind::Ping);
    world.filter(move |e| if e.to == deaf { Fate::Delay(secs(60)) } else { Fate::Deliver });
    world.run_for(secs(30));
    let probed = BTreeSet::from_iter(pings.take().into_iter().map(|envelope| envelope.to));
    assert!((3..30).contains(&probed.len()), "{}", probed.len());
}

#[test]
fn an_elder_that_hears_nobody_asks_fewer_than_ten_questions_a_second() {
    let mut world = one_section(35, 19, 30);
    let deaf = elders(&world)[0];
    world.partition(&[deaf], Direction::Both);
    world.restart(deaf);
    world.run_for(secs(60));
    let asked = |world: &World| {
        let kinds = [Kind::Ping, Kind::Suspect, Kind::OwnVotes];
        kinds.map(|kind| world.sent_by(deaf).of(kind).messages).iter().sum::<u64>()
    };
    let before = asked(&world);
    world.run_for(secs(100));
    let sent = asked(&world) - before;
    assert!(sent < 1000, "it has sent {sent} probes and questions in 100 s");
}

/// One elder gets through to the members one after another, as after an outage.
#[test]
fn verdicts_that_are_taken_back_one_by_one_do_not_cost_an_entry_each() {
    let mut world = one_section(1, 7, 40);
    let (sitting, plain) = (elders(&world), adults(&world));
    let (elder, apart) = (sitting[0], Vec::from_iter(plain.into_iter().step_by(2)));
    let cut = |member: &HostId| {
        let ends = (*member, elder);
        world.drop_messages(move |e| (e.from, e.to) == ends)
    };
    let cuts = Vec::from_iter(apart.iter().map(cut));
    let body = NoteBody::Suspect(apart.iter().map(|member| world.address(*member)).collect());
    world.inject(sitting[1], elder, Message::Note(Note { tip: root(&world).tip(), body }));
    world.run_for(secs(20));
    let start = world.now();
    for cut in cuts {
        world.unfilter(cut);
        world.run_for(secs(2));
    }
    world.run_for(secs(30));
    let count = world.history().since(start).len();
    assert!((1..=4).contains(&count), "{count} entries");
}

/// The only one that watches the second has heard nobody, until it has turned to the next.
#[test]
fn the_second_of_two_dead_neighbours_is_reported_as_soon_as_its_watcher_hears_another() {
    let mut world = one_section(37, 7, 30);
    world.run_for(secs(30));
    let (ring, plain) = (world.members(&root(&world)), adults(&world));
    let is_plain = |nodes: &&[HostId]| nodes.iter().all(|node| plain.contains(node));
    let &[watcher, first, second] = ring.windows(3).find(is_plain).unwrap() else { unreachable!() };
    let probes = world.record(move |e| (e.from, e.to, e.kind) == (watcher, second, Kind::Ping));
    let told = world.record(move |e| (e.from, e.kind) == (watcher, Kind::Suspect));
    world.drop_messages(move |e| [first, second].contains(&e.from));
    world.step_until("it is probed", secs(5), |_| probes.count() > 0);
    world.step_until("the elders are told", millis(3500), |_| told.count() > 0);
}

#[test]
fn a_dead_adult_is_removed_although_those_who_watch_it_say_nothing() {
    let mut world = one_section(37, 7, 30);
    let (ring, plain) = (world.members(&root(&world)), adults(&world));
    let is_plain = |nodes: &&[HostId]| nodes.iter().all(|node| plain.contains(node));
    let &[first, second, dead] = ring.windows(3).find(is_plain).unwrap() else { unreachable!() };
    assert!([first, second, dead].map(|node| world.address(node)).is_sorted());
    world.drop_messages(move |e| e.kind == Kind::Suspect && [first, second].contains(&e.from));
    world.kill(dead);
    world.run_until("it is removed", secs(180), |w| !w.is_member(dead));
}

/// Has the elders probe it all the time, and answers late, so that the network seems slow.
#[derive(Debug)]
struct Dawdler;

impl Liar for Dawdler {
    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        if *request == Request::Ping {
            let own = *cx.section?.member_with(&cx.key.public())?.0;
            cx.notify_elders(&NoteBody::Suspect(vec![own]));
            cx.delay = secs(3);
        }
        Some(reply)
    }
}

#[test]
fn adults_that_answer_late_do_not_keep_a_dead_elder_in_its_seat() {
    let mut world = one_section(0, 13, 30);
    adults(&world)[..4].iter().for_each(|adult| world.corrupt(*adult, Dawdler));
    world.run_for(secs(30));
    let dead = elders(&world)[0];
    world.kill(dead);
    assert!(await_removal(&mut world, &[dead]) < secs(12));
}

/// As on a machine that is full, where a node that has been slow is next silent for a while.
#[test]
fn a_member_whose_answers_come_late_is_given_more_time_but_not_for_ever() {
    let mut world = one_section(0, 13, 30);
    let (start, slow) = (world.now(), adults(&world)[0]);
    world.filter(move |e| if e.from == slow { Fate::Delay(secs(3)) } else { Fate::Deliver });
    for _ in 0..4 {
        world.run_for(secs(41));
        world.pause(slow);
        world.run_for(secs(15));
        world.resume(slow);
    }
    world.run_for(secs(20));
    assert!(entries(&world, start, is_removal).is_empty());
    world.kill(slow);
    assert!(await_removal(&mut world, &[slow]) < secs(45));
}

/// The member answers 18 of the 19 elders at every moment, and all of them in the last minute.
/// `afterwards` befalls each elder as its turn ends.
fn silences_do_not_add_up(afterwards: fn(&mut World, HostId)) {
    let mut world = one_section(1, 19, 24);
    world.run_for(secs(30));
    let (sitting, member) = (elders(&world), adults(&world)[0]);
    let (liar, address, quorum) =
        (sitting[0], world.address(member), root(&world).authority.quorum());
    let unreachable = Observation::Unreachable(address);
    // It gets every report, as if it were each slot's collector.
    let heard = world.record(|e| e.kind == Kind::Report);
    let mut reports = BTreeMap::new();
    for &elder in &sitting[1..quorum] {
        let silence = world.drop_messages(move |e| (e.from, e.to) == (member, elder));
        let body = NoteBody::Suspect(vec![address]);
        world.inject(liar, elder, Message::Note(Note { tip: root(&world).tip(), body }));
        world.run_for(secs(12));
        world.unfilter(silence);
        afterwards(&mut world, elder);
        world.run_for(secs(8));
        // The liar keeps the report that accuses the member, and not the later one that clears it.
        let report = heard.take().iter().find_map(|e| match report_of(e, elder) {
            Some(report) if report.observations.contains(&unreachable) => Some(report.clone()),
            _ => None,
        });
        let seat = root(&world).authority.index_of(&world.key(elder)).unwrap();
        reports.insert(seat, report.expect("the elder has missed the member"));
    }
    world.run_for(secs(60));
    assert!(world.is_adult(member));

    let (section, network) = (root(&world), world.network());
    let own = Report::new(network, world.secret_key(liar), section.slot(), [unreachable].into());
    reports.insert(section.authority.index_of(&world.key(liar)).unwrap(), own);
    let batch = Batch { observations: [unreachable].into(), reports, ..Batch::default() };
    let Ok(draft) = section.draft(network, Change::Batch(batch).into()) else { return };
    let note = Note { tip: section.tip(), body: NoteBody::Consensus(Consensus::Work(draft)) };
    sitting[1..].iter().for_each(|to| world.inject(liar, *to, Message::Note(note.clone())));
    world.run_for(secs(10));
    assert!(entries(&world, Default::default(), is_removal).is_empty());
}

fn report_of(envelope: &Envelope, from: HostId) -> Option<&Report> {
    match body(envelope)? {
        NoteBody::Report(report) if envelope.from == from => Some(report),
        _ => None,
    }
}

#[test]
fn brief_silences_towards_one_elder_after_another_do_not_add_up() {
    silences_do_not_add_up(|_, _| {});
}

#[test]
fn the_reports_of_elders_that_restart_and_so_take_nothing_back_do_not_add_up() {
    silences_do_not_add_up(World::restart);
}

/// Four neighbours die so long after the last write, and the two that watch them say nothing.
fn four_neighbours_are_removed(after: Duration) {
    let mut world = one_section(37, 7, 16);
    let corner = Prefix::of(&world.address(adults(&world)[0]).flip(9), 10);
    let mut run = [(); 6].map(|()| add_ranked(&mut world, corner, false));
    world.calm_down();
    let client = world.add_client();
    world.save(client, 64);
    world.run_for(after);
    run.sort_by_key(|node| world.address(*node));
    let (quiet, dead) = ([run[0], run[1]], &run[2..]);
    world.drop_messages(move |e| e.kind == Kind::Suspect && quiet.contains(&e.from));
    dead.iter().for_each(|node| world.kill(*node));
    // While fewer than four are overdue, a neighbour tells one elder, who may lie. Those notes are lost.
    let lost = world.drop_messages(|e| e.kind == Kind::Suspect);
    world.run_for(secs(300));
    world.unfilter(lost);
    world.run_for(secs(3600));
    let members = dead.iter().filter(|node| world.is_member(**node)).count();
    let adults = dead.iter().filter(|node| world.is_adult(**node)).count();
    assert_eq!(members, 0, "an hour later they are members, and {adults} of them adults");
}

#[test]
fn four_dead_neighbours_are_removed_although_two_adults_say_nothing() {
    four_neighbours_are_removed(secs(120));
}

/// The writes get them demoted, and a newcomer is nobody's neighbour.
#[test]
fn dead_newcomers_are_removed_although_two_adults_say_nothing() {
    four_neighbours_are_removed(secs(0));
}

/// How long a dead elder sits at most, by docs/known-issues.md.
const DEAD_ELDER_SITS: Duration = secs(12);

/// Two elders have just restarted, and a quorum's verdict on a third needs the word of one of them.
#[test]
fn elders_that_have_just_restarted_do_not_keep_a_dead_one_in_its_seat() {
    let mut world = one_section(303, 7, 17);
    let sitting = elders(&world);
    sitting[..2].iter().for_each(|elder| world.restart(*elder));
    world.run_for(secs(3));
    world.kill(sitting[2]);
    let sat = await_removal(&mut world, &sitting[2..3]);
    assert!(sat <= DEAD_ELDER_SITS, "it sat for {sat:?}");
}

#[test]
fn a_dead_elder_is_soon_unseated_once_a_lost_quorum_is_back() {
    for cut_for in [12, 120] {
        let mut world = one_section(303, 7, 17);
        let sitting = elders(&world);
        sitting[..2].iter().for_each(|elder| world.partition(&[*elder], Direction::Both));
        world.kill(sitting[2]);
        world.run_for(secs(cut_for));
        world.heal();
        // Elders that have heard nobody probe five seconds apart, and so notice the change late.
        let sat = await_removal(&mut world, &sitting[2..3]);
        assert!(sat <= DEAD_ELDER_SITS + secs(5), "it sat for {sat:?} after {cut_for} s");
    }
}

/// The faults of the outside check's `clocks` at seed 303, at their times.
#[test]
fn a_section_outlives_three_elders_that_die_in_half_a_minute_among_restarts_and_cuts() {
    let mut world = one_section(303, 7, 17);
    let (start, plain) = (world.now(), adults(&world));
    let [first, second, third, restarted, fifth, sixth, seventh] = elders(&world)[..] else {
        unreachable!()
    };
    let at = |world: &mut World, ms| world.run_for(start + millis(ms) - world.now());
    [second, restarted].into_iter().for_each(|elder| world.restart(elder));
    at(&mut world, 3500);
    world.kill(first);
    at(&mut world, 10_600);
    world.kill(second);
    at(&mut world, 17_000);
    world.partition(&[restarted, third], Direction::Both);
    at(&mut world, 18_500);
    world.partition(&[fifth, sixth, seventh], Direction::Both);
    at(&mut world, 29_200);
    world.heal();
    at(&mut world, 35_500);
    world.kill(third);
    await_removal(&mut world, &[first, second, third]);
    assert!(plain.iter().any(|node| world.is_elder(*node)));
    assert_works(&mut world);
}

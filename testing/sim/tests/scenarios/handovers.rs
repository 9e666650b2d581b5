//! Seats change hands while members come and go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sectionstore_protocol::consensus::{Message, Proposal};
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::history::{
    Batch, Change, Draft, Generation, Intent, Join, MemberRequest, Observation, Report, Section,
};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{Note, NoteBody, Reply, Request};
use sectionstore_protocol::{Network, Prefix, PublicKey, Time, Zone};
use sectionstore_sim::liar::{Liar, Lies, NeverReady, Silent};
use sectionstore_sim::{Direction, Fate, HostId, Kind, World, millis, secs};

use crate::words::*;

#[test]
fn s01_of_two_successor_sets_only_one_is_certified() {
    let mut world = one_section(1, 7, 16);
    let (start, term, sitting) = (world.now(), root(&world).authority.clone(), elders(&world));
    let offers = world.record(|e| proposed(e).is_some_and(|change| is_handover(change)));

    // Only one elder hears that the first set is ready, and its offer of that set is held up.
    let informed = sitting[0];
    let muddle = world.filter(move |e| match proposed(e) {
        Some(change) if is_handover(change) => Fate::Delay(secs(3)),
        _ if e.kind == Kind::Ready && e.to != informed => Fate::Drop,
        _ => Fate::Deliver,
    });
    let candidate = add_ranked(&mut world, Prefix::ROOT, true);
    world.run_until("the first set is offered", secs(10), |_| offers.count() > 0);
    world.leave(candidate);
    world.leave(sitting[1]);
    world.run_until("the candidate has left", secs(10), |w| !w.is_member(candidate));
    world.unfilter(muddle);
    world.run_for(secs(10));

    let seats = |change: &Change| match change {
        Change::Handover { ready } => ready.keys().copied().collect::<Vec<_>>(),
        _ => unreachable!(),
    };
    let offered: BTreeSet<_> = offers.take().iter().map(|e| seats(proposed(e).unwrap())).collect();
    assert!(offered.len() >= 2);
    let handovers = entries(&world, start, is_handover);
    assert_eq!(handovers.iter().filter(|d| d.before.authority == term).count(), 1);
    assert!(!world.is_elder(candidate) && !world.is_elder(sitting[1]));
    assert_works(&mut world);
}

#[test]
fn s02_a_join_and_a_leave_survive_a_handover() {
    let mut world = one_section(2, 7, 16);
    let (start, retiring, plain) = (world.now(), elders(&world)[0], adults(&world));
    let params = world.setup.params;

    // One pair is decided before the handover, and one is asked for while it is being decided.
    let offers = world.record(|e| proposed(e).is_some_and(|change| is_handover(change)));
    let early = add_ranked(&mut world, Prefix::ROOT, false);
    world.leave(plain[0]);
    world.run_until("the first pair is in", secs(10), |w| {
        w.is_member(early) && !w.is_member(plain[0])
    });
    world.leave(retiring);
    world.step_until("a handover is proposed", secs(10), |_| offers.count() > 0);
    let held = world.drop_messages(|e| !votes(e).is_empty());
    let requests = world.record(|e| matches!(e.kind, Kind::Join | Kind::MemberRequest));
    let successors = root(&world).due_handover(&params).unwrap();
    let is_plain = |node: &&_| successors.iter().all(|seat| seat.key != world.key(**node));
    let leaver = *plain[1..].iter().find(is_plain).unwrap();
    let late = add_ranked(&mut world, Prefix::ROOT, false);
    world.leave(leaver);
    world.run_for(secs(1));
    let asked: BTreeSet<_> = requests.take().iter().map(|e| e.from).collect();
    assert!(asked.contains(&late) && asked.contains(&leaver));
    world.unfilter(held);
    world.calm_down();

    let after_handover = &entries(&world, start, is_handover)[0].after[0];
    let was_member = |node| after_handover.members.contains_key(&world.address(node));
    assert_eq!([early, plain[0], late, leaver].map(was_member), [true, false, false, true]);
    assert_eq!(
        [early, plain[0], late, leaver].map(|n| world.is_adult(n)),
        [true, false, true, false]
    );
}

#[test]
fn s05_an_elder_to_be_that_dies_before_ready_is_passed_over() {
    let mut world = one_section(5, 7, 16);
    let (retiring, candidate) = (elders(&world)[0], add_ranked(&mut world, Prefix::ROOT, true));
    world.step_until("it is promoted", secs(10), |w| w.is_adult(candidate));
    world.kill(candidate);
    assert!(root(&world).due_handover(&world.setup.params).is_some());
    assert_eq!(world.sent_by(candidate).of(Kind::Ready).messages, 0);

    let joiner = world.add_node();
    world.run_until("the section carries on", secs(10), |w| w.is_member(joiner));
    see_off(&mut world, &[retiring]);
    assert!(!world.is_member(candidate) && elders(&world).len() == 7);
    assert_works(&mut world);
}

#[test]
fn s05_an_elder_to_be_that_stays_silent_is_passed_over() {
    let mut world = one_section(5, 7, 16);
    let (retiring, candidate) = (elders(&world)[0], add_ranked(&mut world, Prefix::ROOT, true));
    world.corrupt(candidate, NeverReady);
    world.run_until("it is promoted", secs(10), |w| w.is_adult(candidate));
    assert!(root(&world).due_handover(&world.setup.params).is_some());

    see_off(&mut world, &[retiring]);
    assert!(root(&world).ranked_last.contains_key(&world.address(candidate)));
    assert!(world.is_adult(candidate) && !world.is_elder(candidate) && elders(&world).len() == 7);
    assert_works(&mut world);
}

/// Never says "ready", and answers probes as if it had no entry yet.
#[derive(Debug)]
struct Laggard;

impl Liar for Laggard {
    fn note(&mut self, cx: &mut Lies, to: PublicKey, note: Note) -> Option<Note> {
        NeverReady.note(cx, to, note)
    }

    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if *request == Request::Ping {
            reply.tip.generation = 0;
        }
        Some(reply)
    }
}

/// It answers for one second in four, which is too often to be removed, and tries each such rhythm.
#[test]
fn s05_a_successor_that_claims_to_be_behind_has_no_veto_whenever_it_answers() {
    for rhythm in 0..8 {
        let mut world = one_section(5, 7, 16);
        let (leaver, liar) = (elders(&world)[0], add_ranked(&mut world, Prefix::ROOT, true));
        world.corrupt(liar, Laggard);
        world.step_until("it is promoted", secs(10), |w| w.is_adult(liar));
        let start = world.now();
        world.leave(leaver);
        let mut half_second = rhythm;
        while world.is_elder(leaver) {
            assert!(world.now() - start < secs(50), "rhythm {rhythm} holds the handover up");
            let mute = world.drop_messages(move |e| e.from == liar && half_second % 8 >= 2);
            world.run_for(millis(500));
            world.unfilter(mute);
            half_second += 1;
        }
        assert!(world.is_adult(liar), "it was removed, so its claim was not tried");
    }
}

/// Half of the elders then find it unreachable and the others unready, and neither are a quorum.
#[test]
fn s05_an_elder_to_be_that_answers_only_half_of_the_elders_is_passed_over() {
    let mut world = one_section(5, 13, 24);
    let (sitting, candidate) = (elders(&world), add_ranked(&mut world, Prefix::ROOT, true));
    world.corrupt(candidate, NeverReady);
    world.run_until("it is promoted", secs(10), |w| w.is_adult(candidate));
    let snubbed = sitting[..7].to_vec();
    world.drop_messages(move |e| e.from == candidate && snubbed.contains(&e.to));

    world.kill(sitting[0]);
    await_removal(&mut world, &sitting[..1]);
    assert!(!world.is_elder(candidate) && elders(&world).len() == 13);
}

/// No elder then hears both, and no quorum misses either.
#[test]
fn s05_two_elders_that_say_ready_to_different_halves_do_not_stop_handovers() {
    let mut world = one_section(5, 13, 24);
    let sitting = elders(&world);
    let (liars, half) = ([sitting[1], sitting[12]], sitting[..7].to_vec());
    world.drop_messages(move |e| {
        e.kind == Kind::Ready && e.from == liars[usize::from(half.contains(&e.to))]
    });
    world.kill(sitting[0]);
    await_removal(&mut world, &sitting[..1]);
}

/// The same with two who do not sit yet, and so are waited for.
#[test]
fn s05_two_successors_that_say_ready_to_different_halves_do_not_stop_handovers() {
    let mut world = one_section(5, 13, 24);
    let sitting = elders(&world);
    let liars = [(); 2].map(|()| add_ranked(&mut world, Prefix::ROOT, true));
    let half = sitting[..7].to_vec();
    let held = world.drop_messages(|e| e.kind == Kind::Ready);
    world.drop_messages(move |e| {
        e.kind == Kind::Ready && e.from == liars[usize::from(half.contains(&e.to))]
    });
    world.run_until("both are promoted", secs(10), |w| liars.iter().all(|n| w.is_adult(*n)));
    world.unfilter(held);
    world.kill(sitting[0]);
    assert!(await_removal(&mut world, &sitting[..1]) <= secs(15));
    assert_works(&mut world);
}

#[test]
fn s05_a_successor_that_has_just_died_is_never_seated_and_keeps_its_rank() {
    let mut world = one_section(5, 13, 24);
    let dead = elders(&world)[0];
    world.kill(dead);
    world.step_until("its removal", secs(15), |w| !w.is_member(dead));
    let (section, start) = (root(&world), world.now());
    let seats = section.due_handover(&world.setup.params).unwrap();
    let new = seats.iter().find(|seat| !section.authority.has(&seat.key)).unwrap();
    let successor = world.node_at(&new.address);
    world.kill(successor);

    world.step_until("the seat is filled", secs(15), |w| !w.is_elder(dead));
    println!("the handover waited for {:?}", world.now() - start);
    assert!(!world.is_elder(successor) && root(&world).ranked_last.is_empty());
    assert_works(&mut world);
}

/// A quorum's "ready" makes the handover valid. The liar hands it to the others, and proposes it in its turn.
#[test]
fn a_lying_elder_cannot_have_a_successor_seated_that_has_just_died() {
    for turn in 0..2 {
        let mut world = one_section(5, 13, 24);
        let dead = elders(&world)[0];
        world.kill(dead);
        world.step_until("its removal", secs(15), |w| !w.is_member(dead));
        let section = root(&world);
        let seats = section.due_handover(&world.setup.params).unwrap();
        let new = seats.iter().find(|seat| !section.authority.has(&seat.key)).unwrap();
        let successor = world.node_at(&new.address);
        world.kill(successor);
        let said = world.record(|e| e.kind == Kind::Ready);
        world.run_for(secs(1));

        let mut ready = BTreeMap::from([(new.address, None)]);
        for envelope in said.take() {
            let Some(NoteBody::Ready((at, signature))) = body(&envelope) else { continue };
            ready.insert(*at, Some(*signature));
        }
        let draft = section.draft(world.network(), Change::Handover { ready }.into()).unwrap();
        let sitting = Vec::from_iter(elders(&world).into_iter().filter(|it| *it != dead));
        let liar = sitting[(section.generation as usize + turn) % sitting.len()];
        let proposal =
            Proposal::new(world.network(), world.secret_key(liar), turn as u32, draft.clone());
        for message in [Message::Work(draft), Message::Proposal(proposal)] {
            let note = Note { tip: section.tip(), body: NoteBody::Consensus(message) };
            for to in sitting.iter().filter(|it| **it != liar) {
                world.inject(liar, *to, sectionstore_sim::Message::Note(note.clone()));
            }
        }
        world.step_until("the seat is filled", secs(15), |w| !w.is_elder(dead));
        assert!(!world.is_elder(successor), "a dead node is seated");
        assert_works(&mut world);
    }
}

#[test]
fn s06_a_new_elder_that_missed_its_promotion_catches_up() {
    let mut world = one_section(6, 7, 20);
    let elder = add_ranked(&mut world, Prefix::ROOT, true);
    world.step_until("it is ready", secs(10), |w| w.sent_by(elder).of(Kind::Ready).messages > 0);
    world.partition(&[elder], Direction::Both);
    let known = root(&world).generation;
    world.run_until("it is seated", secs(10), |w| w.is_elder(elder));
    for leaver in adults(&world).into_iter().take(3) {
        world.leave(leaver);
        world.step_until("another entry is decided", secs(10), |w| !w.is_member(leaver));
    }
    assert!(root(&world).generation >= known + 4 && world.is_elder(elder));
    assert_eq!(world.standing(elder), Some(Standing::Adult));

    world.heal();
    world.run_until("it has caught up", secs(10), |w| w.is_up_to_date(elder));
    // With f others dead, nothing is decided without its vote.
    let dead: Vec<_> = elders(&world).into_iter().filter(|other| *other != elder).take(2).collect();
    remove(&mut world, &dead);
    assert_eq!(world.standing(elder), Some(Standing::Elder));
}

#[test]
fn s10_elders_that_die_one_by_one_are_each_replaced() {
    let mut world = one_section(10, 13, 30);
    for elder in elders(&world) {
        assert!(world.is_elder(elder));
        world.kill(elder);
        assert!(await_removal(&mut world, &[elder]) <= secs(15));
        assert_eq!(elders(&world).len(), 13);
    }
    assert_works(&mut world);
}

/// Asserts that the section has a full set of honest elders, and works.
fn assert_sound_elders(world: &mut World) {
    let sound = |w: &World| elders(w).iter().all(|e| w.is_member(*e) && !w.is_liar(*e));
    world.run_until("every seat is an honest member's", secs(900), sound);
    assert_eq!(elders(world).len(), usize::from(world.setup.params.elders));
    assert_works(world);
}

#[test]
fn s16_elders_that_never_vote_are_replaced_in_an_idle_section() {
    let mut world = one_section(16, 7, 14);
    let silent = &elders(&world)[..2];
    silent.iter().for_each(|elder| world.corrupt(*elder, Silent));
    assert_sound_elders(&mut world);
    // They answered probes throughout, so they are ranked last and not removed.
    let is_inactive = |node| root(&world).ranked_last.contains_key(&world.address(node));
    assert!(silent.iter().all(|node| world.is_adult(*node) && is_inactive(*node)));
}

#[test]
fn s16_the_best_candidates_never_say_ready() {
    let mut world = one_section(16, 7, 20);
    let dead = elders(&world)[0];
    let candidates = [(); 3].map(|()| add_ranked(&mut world, Prefix::ROOT, true));
    candidates.iter().for_each(|candidate| world.corrupt(*candidate, NeverReady));
    remove(&mut world, &[dead]);
    assert_sound_elders(&mut world);
    assert!(
        candidates.iter().any(|node| root(&world).ranked_last.contains_key(&world.address(*node)))
    );
}

/// An elder that is never ready, and has valid work for each slot as soon as that begins: its
/// accomplice joins and leaves in turn.
#[derive(Debug)]
struct Busybody {
    accomplice: Identity,
    offered_after: Generation,
}

impl Busybody {
    fn work(&self, network: &Network, section: &Section) -> Draft {
        let (Identity { key, invite }, mut batch) = (&self.accomplice, Batch::default());
        if let Some((address, member)) = section.member_with(&key.public()) {
            let intent = Intent::Leave;
            let since = member.since;
            batch.member_requests.push(MemberRequest::new(network, key, *address, since, intent));
        } else {
            let zone = invite.zone.unwrap_or(Zone::Unknown);
            batch.joins.push(Join::new(network, invite, key, zone, section.generation));
        }
        section.draft(network, Change::Batch(batch).into()).unwrap()
    }
}

impl Liar for Busybody {
    fn note(&mut self, cx: &mut Lies, _: PublicKey, mut note: Note) -> Option<Note> {
        let section = cx.section?;
        let work = self.work(cx.network, section);
        if std::mem::replace(&mut self.offered_after, section.generation) < section.generation {
            cx.notify_elders(&NoteBody::Consensus(Message::Work(work.clone())));
        }
        match &mut note.body {
            NoteBody::Ready(_) | NoteBody::Consensus(Message::Work(_)) => return None,
            NoteBody::Consensus(Message::Proposal(own)) => {
                *own = Proposal::new(cx.network, cx.key, own.round, work);
            }
            _ => {}
        }
        Some(note)
    }
}

#[test]
fn s16_an_elder_who_fills_every_slot_starves_neither_removals_nor_handovers() {
    let mut world = one_section(16, 7, 16);
    let (accomplice, sitting, start) = (adults(&world)[0], elders(&world), world.now());
    world.kill(accomplice);
    let accomplice = world.disk(accomplice).identity.clone();
    world.corrupt(sitting[0], Busybody { accomplice, offered_after: 0 });
    world.run_until("it fills slot after slot", secs(60), |w| w.history().since(start).len() > 8);

    // To pass this one over takes four ticks, and a quorum of reports in one slot.
    let shirker = add_ranked(&mut world, Prefix::ROOT, true);
    world.corrupt(shirker, NeverReady);
    let address = world.address(shirker);
    world.run_until("it is passed over", secs(60), |w| root(w).ranked_last.contains_key(&address));
    remove(&mut world, &[sitting[1]]);
    assert!(!world.is_elder(shirker));
    assert_works(&mut world);
}

/// An elder that accuses somebody in each slot and takes it back, so that the others end the slot.
#[derive(Debug)]
struct Fickle(Generation);

impl Liar for Fickle {
    fn note(&mut self, cx: &mut Lies, _: PublicKey, note: Note) -> Option<Note> {
        let section = cx.section?;
        if std::mem::replace(&mut self.0, section.generation) < section.generation {
            let accusation = Observation::Inactive(section.authority.seats[0].address);
            for observations in [[accusation].into(), BTreeSet::new()].iter().cycle().take(8) {
                let report = Report::new(cx.network, cx.key, section.slot(), observations.clone());
                cx.notify_elders(&NoteBody::Report(report));
            }
        }
        (!matches!(note.body, NoteBody::Ready(_) | NoteBody::Report(_))).then_some(note)
    }
}

#[test]
fn an_elder_that_keeps_taking_accusations_back_starves_neither_removals_nor_handovers() {
    let mut world = one_section(16, 7, 16);
    let (sitting, start) = (elders(&world), world.now());
    world.corrupt(sitting[0], Fickle(0));
    add_ranked(&mut world, Prefix::ROOT, false);
    world.run_until("slot after slot ends", secs(60), |w| w.history().since(start).len() > 12);

    let shirker = add_ranked(&mut world, Prefix::ROOT, true);
    world.corrupt(shirker, NeverReady);
    let address = world.address(shirker);
    world.run_until("it is passed over", secs(60), |w| root(w).ranked_last.contains_key(&address));
    remove(&mut world, &[sitting[1]]);
    assert!(!world.is_elder(shirker));
    assert_works(&mut world);
}

/// Stops each at the first moment at which it says that it may be.
fn leave_and_stop_at_once(world: &mut World, leavers: &[HostId]) {
    leavers.iter().for_each(|elder| world.leave(*elder));
    for _ in leavers {
        let has_left =
            |w: &World| leavers.iter().find(|e| w.standing(**e) == Some(Standing::Left)).copied();
        world.step_until("one has left", secs(30), |w| has_left(w).is_some());
        world.kill(has_left(world).unwrap());
    }
}

#[test]
fn s16_five_elders_ask_to_leave_at_once() {
    let mut world = one_section(16, 7, 16);
    let leavers = &elders(&world)[..5];
    leave_and_stop_at_once(&mut world, leavers);
    world.run_for(millis(100));
    assert_sound_elders(&mut world);
}

#[test]
fn s16_elders_that_leave_stay_until_their_successors_know() {
    let mut world = one_section(16, 4, 12);
    let leavers = elders(&world);
    let announces = |e: &sectionstore_sim::Envelope| matches!(body(e), Some(NoteBody::Decided { entry, .. }) if is_handover(&entry.change));
    let unheard = world.record(announces);
    world.drop_messages(announces);
    leave_and_stop_at_once(&mut world, &leavers);
    assert!(unheard.count() > 0);
    assert_sound_elders(&mut world);
}

#[test]
fn s16_a_dead_elder_is_replaced_even_if_only_one_who_is_never_ready_can_fill_the_seat() {
    let mut world = one_section(5, 7, 8);
    let (shirker, dead) = (adults(&world)[0], elders(&world)[0]);
    world.corrupt(shirker, NeverReady);
    remove(&mut world, &[dead]);
    assert_eq!(elders(&world).len(), 7);
    assert_works(&mut world);
}

#[test]
fn s16_two_who_are_never_ready_cannot_take_turns_to_keep_a_seat_empty() {
    let mut world = one_section(5, 7, 9);
    let dead = elders(&world)[0];
    adults(&world).into_iter().for_each(|shirker| world.corrupt(shirker, NeverReady));
    remove(&mut world, &[dead]);
    assert_eq!(elders(&world).len(), 7);
    assert_works(&mut world);
}

/// Kills a sitting elder after each of the `gaps`, and gives for how long each kept its seat. One
/// that sits a minute after the last death is left out.
fn seat_times(world: &mut World, gaps: impl IntoIterator<Item = Duration>) -> Vec<Duration> {
    let (mut dead, mut times) = (Vec::<(HostId, Time)>::new(), Vec::new());
    let mut watch = |world: &mut World, dead: &mut Vec<(HostId, Time)>, span: Duration| {
        for _ in 0..span.as_millis() / 100 {
            world.run_for(millis(100));
            let unseated = dead.extract_if(.., |(elder, _)| !world.is_elder(*elder));
            times.extend(unseated.map(|(_, died)| world.now() - died));
        }
    };
    for gap in gaps {
        watch(world, &mut dead, gap);
        let mut living = elders(world);
        living.retain(|elder| world.node(*elder).is_some());
        let Some(victim) = world.dice.choice(living) else { break };
        world.kill(victim);
        dead.push((victim, world.now()));
    }
    watch(world, &mut dead, secs(60));
    times
}

#[test]
fn s10_a_dead_elder_does_not_hold_up_the_replacement_of_another() {
    for gap in [secs(4), secs(6)] {
        let mut world = one_section(10, 13, 40);
        let times = seat_times(&mut world, [gap; 16]);
        println!("one death in {gap:?}: {times:?}");
        assert!(times.len() == 16 && times.iter().all(|time| *time <= secs(15)));
        assert_works(&mut world);
    }
}

#[test]
fn elders_leave_only_once_their_successors_have_the_handover_on_disk() {
    let mut world = one_section(16, 4, 12);
    let (leavers, others) = (elders(&world), adults(&world));
    // As spinning disks do that are busy with repair.
    others.iter().for_each(|node| world.slow_disk(*node, Some(secs(4))));
    leavers.iter().for_each(|elder| world.leave(*elder));
    let have_left = |w: &World| leavers.iter().all(|e| w.standing(*e) == Some(Standing::Left));
    world.step_until("they may be stopped", secs(120), have_left);
    leavers.iter().for_each(|elder| world.kill(*elder));

    others.iter().for_each(|node| world.cut_power(*node));
    for &node in &others {
        world.slow_disk(node, None);
        world.restart(node);
    }
    world.run_for(secs(3600));
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let behind = others.iter().filter(|node| !world.is_up_to_date(**node)).count();
    assert!(elders(&world).iter().all(|elder| others.contains(elder)));
    assert_eq!(
        world.write(client, chunk).map(drop),
        Ok(()),
        "all sitting elders are up, but {behind} of {} members are before the handover",
        others.len()
    );
}

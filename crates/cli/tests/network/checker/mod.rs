//! Short runs of the checker on real processes. The first one's record is doctored in one way for each
//! check, to show that each can fail. And three short plans for a fleet.

mod made_up;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use clap::Parser;
use sectionstore_checker::content;
use sectionstore_checker::judge::{Check, REPAIR_MS, judge, measure};
use sectionstore_checker::record::{
    self, Acknowledgment, Answer, Census, Disk, Event, Fault, Given, Kind, Notice, Order, Proof,
    Read, Span, Written,
};
use sectionstore_lab::kit::Kit;
use sectionstore_lab::plan::Plan;
use sectionstore_lab::run::{Options, reserve_ports, run};
use sectionstore_protocol::history::{Authority, Certified, Change, Entry, Header, Observation};
use sectionstore_protocol::{Address, Hash, Signature};

type Doctor = fn(&mut Vec<Event>);

const ALL: usize = usize::MAX;

/// The check that must object, what it must say, and what is done to the record.
const DOCTORED: &[(Check, &str, Doctor)] = &[
    (Check::Receipts, "only 3 holders", |events| {
        proof(events).holders.pop_last();
    }),
    (Check::Receipts, "only 0 holders", |events| proof(events).receipt.nonce = Hash([0; 32])),
    (Check::Durability, "signed while no sync", |events| {
        let holders = proof(events).holders.keys().copied().collect();
        always(events, Kind::StalledDisk, holders);
    }),
    (Check::Durability, "voted for it while no sync", |events| {
        let signer = a_signer(events);
        always(events, Kind::StalledDisk, signer);
    }),
    (Check::Durability, "voted for it while no sync", |events| late(events, Kind::StalledDisk, 1)),
    (Check::Quorum, "both sides of a partition", |events| late(events, Kind::Partition, 1)),
    (Check::Survival, "on no running node", |events| {
        census(events).disks.values_mut().for_each(|disk| disk.sound.clear());
    }),
    (Check::Survival, "round 98", |events| sleepers(events, Kind::Replace, ALL, false)),
    (Check::Survival, "round 98", |events| sleepers(events, Kind::Replace, 1, true)),
    (Check::Survival, "round 98", |events| sleepers(events, Kind::Night, ALL, true)),
    (Check::Survival, "while they sleep", |events| sleepers(events, Kind::Replace, ALL, false)),
    (Check::Survival, "once they are back", |events| {
        sleepers(events, Kind::Replace, ALL, true);
        let Some(Event::Read(read)) = events.last_mut() else { unreachable!() };
        read.span.end += 1000;
        read.answer = Answer::Error("once they are back".into());
    }),
    (Check::Survival, "no map", |events| {
        let read = order(events, Order::Withdraw);
        (read.by_gateway, read.due, read.answer) = (false, true, Answer::Error("no map".into()));
    }),
    (Check::Survival, "unavailable", |events| {
        let read = last_read(events);
        (read.due, read.answer) = (true, Answer::Error("unavailable".into()));
    }),
    (Check::Bytes, "wrong bytes", |events| {
        last_read(events).answer = Answer::Bytes { hash: Address([0; 32]), length: 9, cut: true };
    }),
    (Check::Denial, "not found, but saved", |events| last_read(events).answer = Answer::NotFound),
    (Check::Chain, "FORK, with", |events| {
        let mut accepted = events.iter().filter_map(|event| match event {
            Event::Accepted(accepted) => Some(accepted.clone()),
            _ => None,
        });
        let fork = record::Accepted { hash: Hash([0; 32]), ..accepted.next_back().unwrap() };
        events.push(Event::Accepted(fork));
    }),
    (Check::Chain, "is followed by all of", |events| {
        let mut fork = entry(events).clone();
        certified(&mut fork).header.change = Hash([0; 32]);
        events.push(Event::Entry(fork));
    }),
    (Check::Chain, "no chain has", |events| {
        events.retain(|event| !matches!(event, Event::Entry(e) if e.header().generation == 2));
    }),
    (Check::Quorum, "2 of 4 elders signed", |events| {
        let precommits = &mut certified(entry(events)).certificate.precommits;
        *precommits = precommits.clone().into_iter().take(2).collect();
    }),
    (Check::Quorum, "both sides of a partition", |events| {
        let signer = a_signer(events);
        always(events, Kind::Partition, signer);
    }),
    (Check::Currency, "0 of 4 elders confirmed", |events| proof(events).elders.clear()),
    (Check::Currency, "older than its receipts", |events| proof(events).covers.clear()),
    (Check::Currency, "its generation had ended", |events| {
        // The write's own generation may last to the end of the run. The founder's first never does.
        let founder = founders_entry(events).header();
        proof(events).head = (founder.hash(), founder.outcomes[0].prefix);
        let end = census(events).span.end;
        last_write(events).span = Span { start: end, end };
    }),
    (Check::Authority, "not by the elders that were sitting", |events| {
        let seats = founders_entry(events).header().authority.seats.clone();
        let header = &mut certified(entry(events)).header;
        header.authority = Authority { seats, ..Authority::clone(&header.authority) }.into();
    }),
    (Check::Authority, "no good evidence for the admission", |events| {
        for entry in entries(events) {
            if let Change::Batch(batch) = Arc::make_mut(&mut entry.change) {
                batch.joins.iter_mut().for_each(|join| join.seen += 1);
            }
        }
    }),
    (Check::Authority, "no good evidence for the readiness", |events| {
        let (ready, successor) = readiness(events);
        let own = ready[&successor];
        let another = ready.values().find(|signature| signature.is_some() && **signature != own);
        ready.insert(successor, *another.unwrap());
    }),
    (Check::Authority, "no good evidence for the readiness", |events| {
        // One more than may be silent in a set of four. In a split, the first two are of one half.
        readiness(events).0.values_mut().take(2).for_each(|said| *said = None);
    }),
    (Check::Placement, "copies, none on", |events| {
        // The fullest disk may be a newcomer's, which need hold nothing. A signer is an adult.
        let holder = *proof(events).holders.keys().next().unwrap();
        for disk in censuses(events).filter_map(|census| census.disks.get_mut(&holder)) {
            disk.damaged = std::mem::take(&mut disk.sound);
        }
    }),
    (Check::Placement, "has 1 copies, none on", |events| {
        // Only two signers run, so there is no quorum. One lacks the chunk, and is at its capacity.
        let (write, chunk, signers) = calm_write(events);
        let mut later = last_census(events, 98, write.span.end + 1);
        later.disks.retain(|node, _| signers[..2].contains(node));
        let full = later.disks.get_mut(&signers[0]).unwrap();
        (full.sound, full.used, full.capacity) = ([signers[0]].into(), 1000, Some(1000));
        later.disks.get_mut(&signers[1]).unwrap().sound = [chunk].into();
        let start = later.span.start - 1;
        during(events, Kind::LostQuorum, &[], Span { start, end: start + 2 });
        events.push(Event::Census(later));
    }),
    (Check::Deletion, "could have no proofs", |events| {
        let disks = &mut census(events).disks;
        disks.values_mut().for_each(|disk| disk.sound.clear());
        let nodes: Vec<_> = disks.keys().copied().collect();
        events.extend(nodes.into_iter().map(Event::Withholds));
    }),
    (Check::Deletion, "had room for it", |events| {
        // A node that is no adult has five ahead of it, and one beside the chunk is in its section.
        let write = last_write(events).clone();
        let mut stranger = proof(events).receipt.address;
        stranger.0[31] ^= 1;
        let mut later = census(events).clone();
        let disk = later.disks.values().next().unwrap().clone();
        let has =
            |sound| BTreeMap::from([(stranger, Disk { sound, capacity: None, ..disk.clone() })]);
        later.span = Span { start: write.span.end + 1, end: write.span.end + 1 };
        let sound = [proof(events).receipt.address].into();
        events.push(Event::Census(Census { round: 98, disks: has(sound), ..later }));
        events.push(Event::Census(Census { round: 99, disks: has(BTreeSet::new()), ..later }));
    }),
    (Check::Recovery, "is no member", |events| {
        census(events).disks.values_mut().next().unwrap().key.0 = [0; 32];
    }),
    (Check::Recovery, "no quorum", |events| {
        let write = last_write(events);
        (write.due, write.outcome) = (true, Err("no quorum".into()));
    }),
    (Check::Recovery, "is no member", |events| {
        always(events, Kind::Night, BTreeSet::new());
        census(events).disks.values_mut().next().unwrap().key.0 = [0; 32];
    }),
    (Check::Recovery, "disks are full", |events| {
        let write = last_write(events);
        (write.due, write.outcome) = (true, Err("the holders' disks are full".into()));
    }),
    (Check::Capacity, "of 1", |events| {
        census(events).disks.values_mut().for_each(|disk| disk.capacity = Some(1));
    }),
    (Check::Notices, "never withdrawn", |events| last_read(events).answer = Answer::TakenDown),
    (Check::Notices, "but given back", |events| {
        order(events, Order::Withdraw);
        let read = order(events, Order::Undo);
        (read.due, read.answer) = (true, Answer::TakenDown);
    }),
    (Check::Notices, "served, but withdrawn", |events| order(events, Order::Withdraw).due = true),
    (Check::Notices, "served, but withdrawn", |events| {
        let read = order(events, Order::Withdraw);
        (read.by_gateway, read.due) = (true, false);
        let span = Span { start: 0, end: 0 };
        let refused = Read { answer: Answer::TakenDown, span, ..read.clone() };
        events.push(Event::Read(refused));
    }),
    (Check::Survival, "503", |events| {
        let read = order(events, Order::Withdraw);
        (read.by_gateway, read.due, read.answer) = (true, true, Answer::Error("503".into()));
    }),
    (Check::Survival, "unavailable", |events| {
        order(events, Order::Withdraw);
        let read = order(events, Order::Undo);
        (read.due, read.answer) = (true, Answer::Error("unavailable".into()));
    }),
    (Check::Notices, "still has the purged", |events| _ = order(events, Order::Purge)),
    (Check::Notices, "a revoked grant", |events| _ = order(events, Order::Revoke)),
    (Check::Conduct, "aborted", |events| {
        events.push(Event::Crashed { who: "node 1".into(), at: 0, how: "aborted".into() });
    }),
    (Check::Vacuity, "too late", |events| census(events).span.end += REPAIR_MS),
    (Check::Vacuity, "no \"faults", |events| {
        events.retain(|event| !matches!(event, Event::Fault(_)))
    }),
    (Check::Vacuity, "writes", |events| events.retain(|event| !matches!(event, Event::Write(_)))),
    (Check::Vacuity, "entries under faults", |events| events.push(Event::Trials(0))),
    (Check::Vacuity, "did not end", |events| events.retain(|e| !matches!(e, Event::End(_)))),
];

/// What a check must not say, of a story that differs from one above only in what makes it innocent.
const INNOCENT: &[(Check, &str, Doctor)] = &[
    (Check::Survival, "", |events| sleepers(events, Kind::Replace, ALL, true)),
    (Check::Durability, "voted for it", |events| late(events, Kind::StalledDisk, 3)),
    (Check::Quorum, "both sides", |events| late(events, Kind::Partition, 3)),
];

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_run_under_faults_keeps_the_promises_and_no_doctored_record_does() {
    let mut out = tempfile::tempdir().unwrap();
    out.disable_cleanup(true);
    let mut words = vec!["run", "--binary", env!("CARGO_BIN_EXE_sectionstore")];
    words.extend(["--out", out.path().to_str().unwrap()]);
    words.extend(["--parameters", "--elders 4 --split-at 8 --merge-at 7"]);
    // One storm can leave every section without a quorum throughout, and then decides nothing.
    // In two, every kind of fault gets its turn, and a join always makes an entry.
    words.extend("--nodes 24 --rounds 2 --storm 30 --rate 30".split(' '));
    eprintln!("if this fails, the record and the logs are in {:?}", out.path());
    run(&Options::parse_from(words)).unwrap();
    let events = record::read(&out.path().join("record")).unwrap();
    let verdict = judge(&events, 0).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");

    for (check, words, doctor) in DOCTORED {
        let mut events = events.clone();
        doctor(&mut events);
        let verdict = judge(&events, 0).unwrap();
        let mut said = verdict.violations.get(check).into_iter().flatten();
        assert!(said.any(|what| what.contains(words)), "{check:?} misses {words:?}:\n{verdict}");
    }
    for (check, words, doctor) in INNOCENT {
        let mut events = events.clone();
        doctor(&mut events);
        let verdict = judge(&events, 0).unwrap();
        let mut said = verdict.violations.get(check).into_iter().flatten();
        assert!(!said.any(|what| what.contains(words)), "{check:?} objects:\n{verdict}");
    }
    out.disable_cleanup(false);
}

/// Only here do nodes shrink their radii and delete copies, so that the judge's order is not XOR's.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_run_on_unequal_disks_keeps_the_promises() {
    let mut out = tempfile::tempdir().unwrap();
    out.disable_cleanup(true);
    let mut words = vec!["run", "--binary", env!("CARGO_BIN_EXE_sectionstore")];
    words.extend(["--out", out.path().to_str().unwrap()]);
    words.extend(["--parameters", "--elders 4 --chunk-kib 16"]);
    words.extend("--nodes 18 --rounds 2 --storm 20 --rate 60 --faults kill,pause".split(' '));
    words.extend(
        ["--capacity=1GB", "--capacity=1GB", "--capacity=600kB"]
            .map(|flag| ["--node-flags", flag])
            .concat(),
    );
    eprintln!("if this fails, the record and the logs are in {:?}", out.path());
    run(&Options::parse_from(words)).unwrap();
    let verdict = judge(&record::read(&out.path().join("record")).unwrap(), 0).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
    for figure in ["members: changed their radius", "copies: deletions checked"] {
        assert!(verdict.figures.get(figure) > Some(&0), "no {figure}:\n{verdict}");
    }
    println!("{verdict}");
    out.disable_cleanup(false);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_small_fleet_keeps_the_promises_and_is_measured() {
    let mut out = play(
        "--gateways 2 --reads 10 --keep-quorums \
         --phases grow=20:2,idle:20,fill=20:5,churn=2:2,stale:40,census:2,finish:8",
    );
    let read = |share| record::read(&out.path().join(format!("{share}/record"))).unwrap();
    let mut events = [0, 1, 2].map(read).concat();
    let verdict = judge(&events, 0).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
    let figures = measure(&events).unwrap();
    let stale = &figures["phases"][4];
    assert_eq!(stale["adults"], 20, "{stale}");
    let reads = |figure| stale["read_ms"][figure].as_u64().unwrap();
    let unanswered = reads("misses") + stale["reads_of_unsaved"].as_u64().unwrap();
    assert!(reads("count") - reads("misses") >= unanswered.max(1), "{stale}");

    let record = events.iter_mut().find_map(|event| match event {
        Event::Read(Read {
            answer: Answer::Bytes { cut: false, .. }, range: None, rest, ..
        }) => rest.last_mut(),
        _ => None,
    });
    *record.unwrap() += 1;
    assert!(judge(&events, 0).unwrap().violations.contains_key(&Check::Bytes));
    out.disable_cleanup(false);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_fleet_is_judged_without_a_lost_host_and_no_less_strictly() {
    let mut out = play(
        "--hosts 2 --reads 5 \
         --phases grow=24:2,idle:20,fill=20:5,storm=1:1,calm:40,census:2,finish:8",
    );
    let path = |share| out.path().join(format!("{share}/record"));
    let read = |share| record::read(&path(share)).unwrap();
    let verdict = judge(&[0, 1, 2].map(read).concat(), 0).unwrap();
    assert!(verdict.violations.is_empty() && verdict.unchecked.is_empty(), "{verdict}");

    // The record of the one kill must stay.
    let lost = usize::from(read(0).iter().any(|event| matches!(event, Event::Fault(_))));
    let mut events = [1 - lost, 2].map(read).concat();
    let objects =
        |events: &[Event], check| judge(events, 0).unwrap().violations.contains_key(&check);
    assert!(objects(&events, Check::Vacuity));
    events.push(Event::Lost(lost));
    let whole = std::fs::read(path(lost)).unwrap();
    std::fs::write(path(lost), &whole[..whole.len() / 2]).unwrap();
    for left in [Vec::new(), read(lost)] {
        let verdict = judge(&[events.clone(), left].concat(), 0).unwrap();
        assert!(verdict.violations.is_empty() && verdict.unchecked.len() == 1, "{verdict}");
    }

    let mut emptied = events.clone();
    census(&mut emptied).disks.values_mut().for_each(|disk| disk.sound.clear());
    assert!(objects(&emptied, Check::Survival));
    // So long after their last sign of life, its nodes must have been replaced.
    census(&mut events).span.end += 2 * REPAIR_MS;
    assert!(objects(&events, Check::Placement));
    out.disable_cleanup(false);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_planted_fleet_of_homes_keeps_the_promises_and_its_repair_is_timed() {
    let mut out = play(
        "--hosts 18 --reads 2 --rate 4 --phases grow=16:2,plant=8:25,idle:15,\
         storm=1+1:1,calm:25,off=1:20,wipe=1+1:2,calm:70,census:2,finish:8",
    );
    let read = |share| record::read(&out.path().join(format!("{share}/record"))).unwrap();
    let mut events = Vec::from_iter((0..19).flat_map(read));
    let verdict = judge(&events, 0).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
    let repair = measure(&events).unwrap()["repair"].take();
    let number = |path| repair.pointer(path).and_then(|number| number.as_u64());
    assert!(number("/last_fault_to_five_holders_s").is_some(), "{repair}");
    assert!(number("/moved_until_end/stored_bytes") > Some(1 << 20), "{repair}");
    assert!(number("/read_ms/count") > Some(100), "{repair}");
    assert_eq!(number("/read_ms/misses"), Some(0), "{repair}");

    // If nodes had fetched nothing after the first fault, the repair would never have ended.
    let first = events.iter().filter_map(|event| match event {
        Event::Fault(fault) => Some(fault.span.start),
        _ => None,
    });
    let first = first.min().unwrap();
    events.retain(|event| !matches!(event, Event::Holdings(look) if look.at > first));
    assert!(measure(&events).unwrap()["repair"]["last_fault_to_five_holders_s"].is_null());
    out.disable_cleanup(false);
}

/// Plays all shares of `plan`, in a folder that stays unless the test passes.
fn play(plan: &str) -> tempfile::TempDir {
    let mut out = tempfile::tempdir().unwrap();
    out.disable_cleanup(true);
    eprintln!("if this fails, the records and the logs are in {:?}", out.path());
    let (binary, dir) = (env!("CARGO_BIN_EXE_sectionstore"), out.path().to_str().unwrap());
    let (port, _reserved) = reserve_ports().unwrap();
    let founder = (Ipv4Addr::LOCALHOST, port).into();
    let chunk_kib = if plan.contains("plant") { 1024 } else { 16 };
    let parameters = format!("--elders 4 --split-at 8 --merge-at 7 --chunk-kib {chunk_kib}");
    let kit = Kit::found(binary.as_ref(), &out.path().join("kit"), founder, &parameters, 30);
    kit.unwrap().list_scans(32).unwrap();
    let line = format!("fleet --kit {dir}/kit --out {dir} --data {dir}/data --port {port} {plan}");
    Plan::parse_from(line.split(' ').chain(["--binary", binary])).play().unwrap();
    out
}

/// The last write with just four receipts, so that each of them counts. It comes after the calm,
/// when its section has four elders: the first writes may be confirmed by the founder alone.
fn last_write(events: &mut [Event]) -> &mut Written {
    let write = events.iter_mut().rev().find_map(|event| {
        let Event::Write(write) = event else { return None };
        matches!(&write.outcome, Ok(Acknowledgment::Proof(p)) if p.holders.len() == 4)
            .then_some(write)
    });
    write.unwrap()
}

fn proof(events: &mut [Event]) -> &mut Proof {
    let Ok(Acknowledgment::Proof(proof)) = &mut last_write(events).outcome else { unreachable!() };
    proof
}

/// It is one of those that read the saved chunks back.
fn last_read(events: &mut [Event]) -> &mut Read {
    let read = events.iter_mut().rev().find_map(|event| match event {
        Event::Read(read @ Read { answer: Answer::Bytes { .. }, .. }) => Some(read),
        _ => None,
    });
    read.unwrap()
}

fn censuses(events: &mut [Event]) -> impl Iterator<Item = &mut Census> {
    events.iter_mut().filter_map(|event| match event {
        Event::Census(census) => Some(census),
        _ => None,
    })
}

fn census(events: &mut [Event]) -> &mut Census {
    censuses(events).next().unwrap()
}

fn entries(events: &mut [Event]) -> impl Iterator<Item = &mut Entry> {
    events.iter_mut().filter_map(|event| match event {
        Event::Entry(entry) => Some(entry),
        _ => None,
    })
}

fn founders_entry(events: &mut [Event]) -> &Entry {
    entries(events).find(|entry| entry.header().generation == 1).unwrap()
}

/// The first entry that four elders decided.
fn entry(events: &mut [Event]) -> &mut Entry {
    let entries = entries(events).filter(|entry| entry.header().authority.seats.len() == 4);
    entries.min_by_key(|entry| entry.header().generation).unwrap()
}

/// The statements in the first handover to four elders, or in the first split if the run had none,
/// and an elder-to-be who may not be silent: it had no seat before, and was never ranked last.
fn readiness(events: &mut [Event]) -> (&mut BTreeMap<Address, Option<Signature>>, Address) {
    let observations = Vec::from_iter(entries(events).flat_map(|entry| match &*entry.change {
        Change::Batch(batch) => Vec::from_iter(batch.observations.iter().cloned()),
        _ => Vec::new(),
    }));
    let is_fit = |a| {
        !observations.contains(&Observation::Inactive(a))
            && !observations.contains(&Observation::Refuses(a))
    };
    let changes = entries(events).filter_map(|Entry { certified, change, .. }| {
        let (is_split, ready) = match Arc::make_mut(change) {
            Change::Handover { ready } => (false, ready),
            Change::Split { ready, .. } => (true, ready),
            _ => return None,
        };
        let Header { authority, generation, .. } = &certified.header;
        let sits = |address| authority.seats.iter().any(|seat| seat.address == address);
        let successor =
            ready.keys().copied().find(|address| !sits(*address) && is_fit(*address))?;
        (ready.len() >= 4).then_some(((is_split, *generation), (ready, successor)))
    });
    changes.min_by_key(|(order, _)| *order).unwrap().1
}

fn certified(entry: &mut Entry) -> &mut Certified {
    Arc::make_mut(&mut entry.certified)
}

fn a_signer(events: &mut [Event]) -> BTreeSet<Address> {
    let Certified { header, certificate, .. } = &*entry(events).certified;
    let seats = certificate.precommits.keys().take(1);
    seats.map(|seat| header.authority.seats[usize::from(*seat)].address).collect()
}

/// Adds an order from before the run for the chunk of the last read, and gives that read.
fn order(events: &mut Vec<Event>, order: Order) -> &mut Read {
    let (seed, span) = (last_read(events).seed, Span { start: 0, end: 0 });
    events.push(Event::Notice(Notice { seed, order, span }));
    last_read(events)
}

/// The last write with a proof, its chunk and its signers. It is after the calm, so they are its holders.
fn calm_write(events: &[Event]) -> (Written, Address, Vec<Address>) {
    let last = events.iter().rev().find_map(|event| match event {
        Event::Write(write @ Written { outcome: Ok(Acknowledgment::Proof(proof)), .. }) => {
            Some((write.clone(), proof.receipt.address, proof.holders.keys().copied().collect()))
        }
        _ => None,
    });
    last.unwrap()
}

/// A copy of the last census, as that of `round` at `time`.
fn last_census(events: &mut [Event], round: u32, time: u64) -> Census {
    let last = censuses(events).max_by_key(|census| census.round).unwrap().clone();
    Census { round, span: Span { start: time, end: time }, ..last }
}

fn end(events: &[Event]) -> u64 {
    let end = events.iter().find_map(|event| match event {
        Event::End(time) => Some(*time),
        _ => None,
    });
    end.unwrap()
}

/// Just after a write, two of its signers meet `first`, and `asleep` others go off for a night. No
/// running node then has its chunk, and a read fails. The census after the night has it if it `is_back`.
fn sleepers(events: &mut Vec<Event>, first: Kind, asleep: usize, is_back: bool) {
    let ((write, chunk, signers), end) = (calm_write(events), end(events));
    let mut night = last_census(events, 98, end + 1000);
    let mut morning = last_census(events, 99, end + 2000);
    for (census, has) in [(&mut night, false), (&mut morning, is_back)] {
        // A chunk that was saved after the last true census is on none of its disks.
        let mut saved = BTreeSet::from_iter(events.iter().filter_map(|event| match event {
            Event::Write(Written { seed, outcome: Ok(_), .. }) => Some(content::address(*seed)),
            _ => None,
        }));
        saved.retain(|other| has || *other != chunk);
        census.disks.values_mut().for_each(|disk| _ = disk.sound.remove(&chunk));
        census.disks.values_mut().next().unwrap().sound = saved;
    }
    let (span, seed) = (night.span, write.seed);
    let off = Span { start: write.span.end, end: span.end + 500 };
    let others = signers[2..].iter().chain(night.disks.keys().filter(|n| !signers.contains(n)));
    during(events, first, &signers[..2], off);
    during(events, Kind::Night, &Vec::from_iter(others.copied().take(asleep)), off);
    let answer = Answer::Error("while they sleep".into());
    let read =
        Read { seed, rest: Vec::new(), span, due: true, answer, ..last_read(events).clone() };
    events.extend([Event::Census(night), Event::Census(morning), Event::Read(read)]);
}

/// A fault on a signer ends two seconds after the run. A new node accepts each entry `seconds` after
/// the run, and gives it to the observer a minute later.
fn late(events: &mut Vec<Event>, kind: Kind, seconds: u64) {
    let (signer, end, node) = (Vec::from_iter(a_signer(events)), end(events), Address([7; 32]));
    during(events, kind, &signer, Span { start: 0, end: end + 2000 });
    let span = Span { start: end + seconds * 1000, end: end + seconds * 1000 };
    let again = BTreeMap::from_iter(events.iter().filter_map(|event| match event {
        Event::Accepted(first) => {
            Some((first.hash, record::Accepted { node, span, ..first.clone() }))
        }
        _ => None,
    }));
    for (entry, accepted) in again {
        let given = Given { entry, by: node, at: end + 60_000 };
        events.extend([Event::Accepted(accepted), Event::Given(given)]);
    }
}

/// Adds a fault that is in force for `span`.
fn during(events: &mut Vec<Event>, kind: Kind, nodes: &[Address], Span { start, end }: Span) {
    let (id, nodes) = (events.len() as u64, nodes.iter().copied().collect());
    let span = Span { start, end: start };
    events.push(Event::Fault(Fault { id, kind, nodes, chunks: BTreeSet::new(), span }));
    events.push(Event::Undone(id, Span { start: end, end }));
}

/// Adds a fault that is in force from first to last.
fn always(events: &mut Vec<Event>, kind: Kind, nodes: BTreeSet<Address>) {
    let span = Span { start: 0, end: 0 };
    events.push(Event::Fault(Fault { id: 0, kind, nodes, chunks: BTreeSet::new(), span }));
}

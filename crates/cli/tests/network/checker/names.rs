//! A short run of the checker with named collections in its load. Its record is then doctored in one way
//! for each check on names, to show that each can fail.

use std::sync::Arc;

use clap::Parser;
use sectionstore_checker::judge::{Check, judge};
use sectionstore_checker::record::names::{Change, Changed, End, Fetched, Found};
use sectionstore_checker::record::{self, Event, Span};
use sectionstore_lab::run::{Options, run};
use sectionstore_protocol::names::{StampedVersion, Version};
use sectionstore_protocol::{Address, Name, PublicKey, history};

type Doctor = fn(&mut Vec<Event>);

/// The check that must object, what it must say, and what is done to the record.
const DOCTORED: &[(Check, &str, Doctor)] = &[
    (Check::Versions, "does not follow", |events| second_version(events).earlier[0].0[0] ^= 1),
    (Check::Authority, "is forged", |events| second_version(events).time += 1),
    (Check::Versions, "does not follow", |events| listing(events).version.number += 1),
    (Check::Authority, "is forged", |events| listing(events).version.time += 1),
    (Check::Authority, "is forged", |events| listing(events).stamp.grant.0[0] ^= 1),
    (Check::Authority, "is forged", |events| {
        listing(events).version.name = Name::register(&PublicKey([0; 32]));
    }),
    (Check::Versions, "is LOST", |events| {
        let End::Printed { link, .. } = &mut last_change(events).end else { unreachable!() };
        link.push('0');
    }),
    (Check::Versions, "is LOST", |events| {
        let twin = last_change(events).clone();
        events.push(Event::Changed(twin));
    }),
    (Check::Versions, "holds something else", |events| {
        last_change(events).change = Change::Remove { path: "elsewhere".into() };
    }),
    (Check::Versions, "nobody has asked", |events| {
        last_change(events).end = End::Refused("another publisher was first".into());
    }),
    (Check::Currency, "a stale one", |events| {
        let changed = last_change(events);
        changed.span = Span { start: changed.span.end + 60_000, end: changed.span.end };
    }),
    (Check::Recovery, "no quorum", |events| {
        let changed = last_change(events);
        (changed.due, changed.end) = (true, End::Unknown("no quorum".into()));
    }),
    // As if a version had been announced before all of it was saved.
    (Check::Survival, "never read whole", |events| {
        events.retain(|event| {
            !matches!(event, Event::Fetched(Fetched { found: Found::Files { number: 2, .. }, .. }))
        });
    }),
    (Check::Currency, "gave version 1 after", |events| again(events, |get| get.number = None)),
    (Check::Currency, "gave version 1 after", |events| {
        again(events, |get| (get.number, get.path) = (None, Some(one_file(get))));
    }),
    (Check::Currency, "gave version 1 after", |events| {
        again(events, |get| {
            (get.number, get.path) = (None, Some(one_file(get)));
            get.found = Found::Redirect { number: 1 };
        });
    }),
    (Check::Versions, "not the one", |events| again(events, |get| get.number = Some(2))),
    (Check::Bytes, "wrong bytes for version 1", |events| {
        again(events, |get| {
            let Found::Files { files, .. } = &mut get.found else { unreachable!() };
            *files.values_mut().next().unwrap() = Address([0; 32]);
        });
    }),
    (Check::Denial, "not found", |events| again(events, |get| get.found = Found::NotFound)),
    (Check::Denial, "not found", |events| {
        again(events, |get| (get.path, get.found) = (Some(one_file(get)), Found::NotFound));
    }),
    (Check::Vacuity, "races lost", |events| {
        for event in events {
            if let Event::Changed(changed) = event {
                changed.races_lost = 0;
            }
        }
    }),
];

#[test]
fn publishers_race_under_faults_and_lose_no_version_and_no_doctored_record_passes() {
    let mut out = tempfile::tempdir().unwrap();
    out.disable_cleanup(true);
    let mut words = vec!["run", "--binary", env!("CARGO_BIN_EXE_sectionstore")];
    words.extend(["--out", out.path().to_str().unwrap()]);
    words.extend(["--parameters", "--elders 4 --split-at 8 --merge-at 7"]);
    words.extend("--nodes 16 --rounds 1 --storm 40 --gap 5 --rate 10 --name-rate 3".split(' '));
    words.extend(["--faults", "kill,pause,join,replace"]);
    eprintln!("if this fails, the record and the logs are in {:?}", out.path());
    run(&Options::parse_from(words)).unwrap();
    let events = record::read(&out.path().join("record")).unwrap();
    let verdict = judge(&events, 0).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
    println!("{verdict}");

    for (check, words, doctor) in DOCTORED {
        let mut events = events.clone();
        doctor(&mut events);
        let verdict = judge(&events, 0).unwrap();
        let mut said = verdict.violations.get(check).into_iter().flatten();
        assert!(said.any(|what| what.contains(words)), "{check:?} misses {words:?}:\n{verdict}");
    }
    out.disable_cleanup(false);
}

fn second_version(events: &mut [Event]) -> &mut Version {
    &mut decided(events, |it| it.number == 2 && !it.name.is_register()).version
}

/// The gateway has listed its uploads in it.
fn listing(events: &mut [Event]) -> &mut StampedVersion {
    decided(events, |it| it.name.is_register())
}

fn decided(events: &mut [Event], is_it: fn(&Version) -> bool) -> &mut StampedVersion {
    let version = events.iter_mut().find_map(|event| {
        let Event::Entry(entry) = event else { return None };
        let history::Change::Batch(batch) = Arc::make_mut(&mut entry.change) else { return None };
        batch.versions.iter_mut().find(|stamped| is_it(&stamped.version))
    });
    version.unwrap()
}

/// It is a `put` after the calm.
fn last_change(events: &mut [Event]) -> &mut Changed {
    let changed = events.iter_mut().rev().find_map(|event| match event {
        Event::Changed(changed @ Changed { end: End::Printed { .. }, .. }) => Some(changed),
        _ => None,
    });
    changed.unwrap()
}

/// Adds an altered copy of a `get` of version 1, a minute after the last. Its name is one of which the
/// gateway has given a later version.
fn again(events: &mut Vec<Event>, alter: fn(&mut Fetched)) {
    let fetches = events.iter().rev().filter_map(|event| match event {
        Event::Fetched(fetch @ Fetched { found: Found::Files { number, .. }, .. }) => {
            Some((fetch, *number))
        }
        _ => None,
    });
    let later =
        fetches.clone().find(|(fetch, number)| fetch.path.is_some() && *number > 1).unwrap().0;
    let mut gets = fetches.filter(|(fetch, _)| fetch.name == later.name && fetch.number == Some(1));
    let mut get = gets.find(|(fetch, _)| fetch.path.is_none()).unwrap().0.clone();
    get.span = Span { start: get.span.end + 60_000, end: get.span.end + 60_000 };
    alter(&mut get);
    events.push(Event::Fetched(get));
}

/// Leaves one file of those that were fetched, and gives its path.
fn one_file(get: &mut Fetched) -> String {
    let Found::Files { files, .. } = &mut get.found else { unreachable!() };
    let (path, hash) = files.pop_first().unwrap();
    *files = [(path.clone(), hash)].into();
    path
}

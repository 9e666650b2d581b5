//! A gateway's lookups under a driver that takes time for each reply. Times are simulated.
//!
//! The driver is a model of the client's: results wait in one queue, also those of calls that have been cancelled
//! since. Timers are handled only when none waits.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::lookups::{peer, proof};
use super::{Past, SMALL};
use crate::contact::Book;
use crate::history::Tip;
use crate::io::{NetOp, Outbox, earliest};
use crate::lookup::Resolver;
use crate::wire::{Reply, Request, Response};
use crate::{Prefix, Time};

const ROUND_TRIP: Duration = Duration::from_millis(60);
/// A gateway fetches every section, so many at once, and then pauses for so long.
const SCAN: (usize, Duration) = (64, Duration::from_secs(15));
/// About as many as a section and its four neighbours have members.
const STARTING_POINTS: u32 = 490;
/// For the first 30 s the driver is starved, and a reply takes it 100 ms.
const STARVED: (Time, Duration) = (Time(Duration::from_secs(30)), Duration::from_millis(100));

/// A network of 256 sections.
fn large_past() -> Past {
    let mut past = Past::new();
    let numbers = past.invited..20_000;
    let mut unused = BTreeMap::from_iter(numbers.map(|it| (past.cast.address(it), it)));
    while let Some(at) = past.sections.keys().copied().find(|it| it.depth() < 8) {
        while past.sections[&at].due_split(&SMALL).is_none() {
            let draw =
                |half: Prefix| unused.extract_if(half.range(), |_, _| true).next().unwrap().1;
            let (_, grown) = past.cast.grow(&past.sections[&at], at.children().unwrap().map(draw));
            past.sections.insert(at, grown);
        }
        past.split(at);
    }
    past
}

/// What has happened in one minute.
#[derive(Clone, Copy, Debug, Default)]
struct Minute {
    calls: usize,
    found: usize,
    failed: usize,
    most_waiting: usize,
}

/// Scans for ten minutes. Every node answers at once. After its starvation the driver takes `each` for a reply.
fn scan(past: &Past, each: Duration) -> [Minute; 10] {
    let (peers, rng) = ((0..STARTING_POINTS).map(peer).collect(), fastrand::Rng::with_seed(1));
    let mut resolver =
        Resolver::new(past.network().clone(), past.map(), Book::default(), peers, rng);
    let (mut out, mut minutes) = (Outbox::default(), [Minute::default(); 10]);
    let (mut now, mut next_scan) = (Time::default(), Some(Time::default()));
    let (mut results, mut left, mut open) = (VecDeque::new(), Vec::<Prefix>::new(), 0);
    while let Some(minute) = minutes.get_mut(now.0.as_secs() as usize / 60) {
        if next_scan.take_if(|at| *at <= now).is_some() {
            left.extend(past.sections.keys());
        }
        while let Some((_, result)) = resolver.poll_done() {
            *if result.is_ok() { &mut minute.found } else { &mut minute.failed } += 1;
            open -= 1;
        }
        while open < SCAN.0
            && let Some(prefix) = left.pop()
        {
            resolver.refresh(now, &mut out, prefix.first(), 0, Vec::new());
            open += 1;
        }
        if open == 0 {
            next_scan.get_or_insert(now + SCAN.1);
        }
        while let Some(op) = out.poll_net() {
            if let NetOp::Call { id, call, .. } = op {
                results.push_back((now + ROUND_TRIP, id, call.request));
                minute.calls += 1;
            }
        }
        minute.most_waiting = minute.most_waiting.max(results.len());
        let arrival = results.front().map(|(at, ..)| *at);
        now = now.max(earliest([arrival, resolver.poll_timeout(), next_scan]).unwrap());
        if let Some((_, id, request)) = results.pop_front_if(|(at, ..)| *at <= now) {
            now = now + if now < STARVED.0 { STARVED.1 } else { each };
            if resolver.awaits(id) {
                let response = match request {
                    Request::Map { address, since } => proof(past, &address, since).unwrap(),
                    _ => Response::Pong { contacts: 0, filling: false },
                };
                resolver.handle_reply(
                    now,
                    &mut out,
                    id,
                    Ok(Reply { tip: Tip::default(), response }),
                );
            }
        }
        if results.front().is_none_or(|(at, ..)| *at > now) {
            resolver.handle_timeout(now, &mut out, Duration::ZERO);
        }
    }
    minutes
}

/// See journal/bugs/a-gateway-stops-for-minutes.md. The scans need 17 replies a second, and it can take 1,000.
#[test]
fn a_client_finds_sections_again_once_its_driver_is_no_longer_starved() {
    let minutes = scan(&large_past(), Duration::from_millis(1));
    assert!(minutes[9].found > 0, "it finds no section: {minutes:?}");
    assert!(minutes[1..].iter().all(|it| it.failed == 0), "lookups fail: {minutes:?}");
}

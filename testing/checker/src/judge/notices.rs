//! Withdrawals, purges and revoked grants.
//!
//! A withdrawal binds every read that begins 20 s after it, whatever the faults. It binds sooner those
//! that are due, and a gateway that has shown that it knows. A withdrawn chunk is still a saved one,
//! so the other checks show that it is kept and repaired.

use std::collections::BTreeMap;

use super::facts::Facts;
use super::{Check, Verdict};
use crate::content;
use crate::record::{Answer, Census, Event, Millis, Order, Read};

/// What the documents' "within seconds" is taken to mean.
const SPREAD_MS: Millis = 20_000;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let reads = facts.events.iter().filter_map(|event| match event {
        Event::Read(read) => Some(read),
        _ => None,
    });
    let mut first_refused = BTreeMap::new();
    for read in reads.clone().filter(|r| r.by_gateway && matches!(r.answer, Answer::TakenDown)) {
        let first: &mut Millis = first_refused.entry(read.seed).or_insert(Millis::MAX);
        *first = read.span.end.min(*first);
    }
    for read in reads {
        let knows = read.by_gateway
            && first_refused.get(&read.seed).is_some_and(|first| *first < read.span.start);
        if let Some(what) = wrong_answer(facts, read, knows) {
            let (chunk, when) = (content::address(read.seed), facts.clock(read.span.start));
            verdict.violate(Check::Notices, format!("the read of {chunk} at {when}: {what}"));
        }
    }
    for notice in &facts.notices {
        verdict.count(format!("notices: {:?}", notice.order), 1);
        if notice.order == Order::Revoke && facts.saved.contains_key(&notice.seed) {
            let chunk = content::address(notice.seed);
            verdict.violate(Check::Notices, format!("a revoked grant has saved {chunk}"));
        }
    }
}

/// The library's reads of single chunks know no notices, so they show what the nodes do: when all
/// refuse, the chunk is unavailable. A gateway must say why.
pub fn is_rightly_unavailable(facts: &Facts, read: &Read) -> bool {
    let is_unavailable = matches!(&read.answer, Answer::Error(error) if error == "unavailable");
    is_unavailable && !read.by_gateway && orders(facts, read) == [true, false]
}

/// Whether the steward had begun to withdraw the chunk when `read` ended, and to give it back.
fn orders(facts: &Facts, read: &Read) -> [bool; 2] {
    [Order::Withdraw, Order::Undo].map(|order| {
        let mut notices = facts.notices.iter();
        notices.any(|n| n.seed == read.seed && n.order == order && n.span.start <= read.span.end)
    })
}

/// With `knows`, the reader has refused this chunk before. No chunk is withdrawn twice.
fn wrong_answer(facts: &Facts, read: &Read, knows: bool) -> Option<&'static str> {
    let [is_withdrawn, is_undone] = orders(facts, read);
    let has_spread = facts.notices.iter().any(|notice| {
        let is_old = notice.span.end + SPREAD_MS + facts.skew < read.span.start;
        notice.seed == read.seed && notice.order == Order::Withdraw && is_old
    });
    let is_bound = read.due || knows || has_spread;
    match read.answer {
        Answer::TakenDown if !is_withdrawn => Some("refused, but never withdrawn"),
        Answer::TakenDown if is_undone && read.due => Some("refused, but given back"),
        Answer::Bytes { length: 1.., .. } if is_withdrawn && !is_undone && is_bound => {
            Some("served, but withdrawn")
        }
        _ => None,
    }
}

pub fn check_purges(facts: &Facts, census: &Census, verdict: &mut Verdict) {
    let purges = facts.notices.iter().filter(|notice| notice.order == Order::Purge);
    for purge in purges.filter(|purge| purge.span.end < census.span.start) {
        let chunk = content::address(purge.seed);
        for (node, disk) in census.disks.iter().filter(|(node, _)| !facts.liars.contains(node)) {
            if disk.sound.contains(&chunk) || disk.damaged.contains(&chunk) {
                let what = format!("round {}: {node} still has the purged {chunk}", census.round);
                verdict.violate(Check::Notices, what);
            }
        }
    }
}

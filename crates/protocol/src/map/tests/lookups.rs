use std::collections::VecDeque;
use std::time::Duration;

use super::*;
use crate::contact::{Book, NodeInfo};
use crate::history::Tip;
use crate::io::{NetOp, Outbox};
use crate::lookup::{Resolver, end_after_founding, walk};
use crate::testing::key;
use crate::wire::{Reply, Request, Response};
use crate::{Peer, PublicKey, Time};

const ROOT: Prefix = Prefix::ROOT;
const ROUND_TRIP: Duration = Duration::from_millis(60);

pub(super) fn peer(number: u32) -> Peer {
    Peer { key: PublicKey(crate::Hash::of("peer", &number).0), reach: Arc::default() }
}

pub(super) fn is(who: &Peer, number: u32) -> bool {
    *who == peer(number)
}

/// A resolver whose calls a closure answers.
pub(super) struct Bench {
    pub(super) resolver: Resolver,
    out: Outbox,
    pub(super) now: Time,
    pub(super) asks: usize,
}

impl Bench {
    /// It falls back on peers 0 to `peers` - 1.
    pub(super) fn new(past: &Past, map: Map, peers: u32) -> Self {
        let (network, peers) = (past.network().clone(), (0..peers).map(peer).collect());
        let rng = fastrand::Rng::with_seed(1);
        let resolver = Resolver::new(network, map, Book::default(), peers, rng);
        Self { resolver, out: Outbox::default(), now: Time::default(), asks: 0 }
    }

    pub(super) fn want(
        &mut self,
        address: Address,
        at_least: Generation,
        first: Vec<Peer>,
    ) -> &mut Self {
        self.resolver.refresh(self.now, &mut self.out, address, at_least, first);
        self
    }

    /// Runs until all lookups have ended. A peer that gives no answer hangs.
    pub(super) fn run(
        &mut self,
        mut answer: impl FnMut(&Peer, &Address, Generation) -> Option<Response>,
    ) -> Vec<Result<(), LookupError>> {
        let mut replies = VecDeque::new();
        while let Some(due) = self.resolver.poll_timeout() {
            while let Some(op) = self.out.poll_net() {
                let NetOp::Call { id, to, call, .. } = op else { continue };
                // Only those that hang are late, and so pinged.
                if call.request == Request::Ping {
                    continue;
                }
                let Request::Map { address, since } = call.request else { panic!("{call:?}") };
                self.asks += 1;
                replies
                    .extend(answer(&to, &address, since).map(|r| (self.now + ROUND_TRIP, id, r)));
            }
            if let Some((at, id, response)) = replies.pop_front_if(|(at, ..)| *at <= due) {
                self.now = at;
                let reply = Reply { tip: Tip::default(), response };
                self.resolver.handle_reply(at, &mut self.out, id, Ok(reply));
            } else {
                self.now = due;
                self.resolver.handle_timeout(due, &mut self.out, Duration::ZERO);
            }
        }
        std::iter::from_fn(|| self.resolver.poll_done()).map(|(_, result)| result).collect()
    }

    pub(super) fn run_with(&mut self, past: &Past) -> Vec<Result<(), LookupError>> {
        self.run(|_, address, since| proof(past, address, since))
    }
}

pub(super) fn proof(past: &Past, address: &Address, since: Generation) -> Option<Response> {
    Some(Response::Map(past.correction(address, since)))
}

/// Names ever new nodes, which all claim to be right at `address`.
fn decoys(address: &Address, next: &mut u32) -> Option<Response> {
    let numbers = *next..*next + 7;
    *next = numbers.end;
    Some(Response::Nodes(numbers.map(|n| NodeInfo { address: *address, peer: peer(n) }).collect()))
}

#[test]
fn a_thousand_addresses_cost_one_correction_for_each_section() {
    let mut past = Past::new();
    let mut bench = Bench::new(&past, past.map(), 1);
    for at in ["", "0", "1", "11"] {
        past.split(prefix(at));
    }
    for number in 0..1000u32 {
        bench.want(Address::of_chunk(&number.to_le_bytes()), 0, Vec::new());
    }
    assert_eq!(bench.run_with(&past), vec![Ok(()); 1000]);
    assert_eq!(bench.asks, past.sections.len());
    assert_eq!(bench.resolver.map().anchors(), past.map().anchors());
}

#[test]
fn a_long_proof_comes_in_pages_and_only_once() {
    let mut past = Past::new();
    (0..200).for_each(|_| drop(past.hand_over(ROOT)));
    let mut bench = Bench::new(&past, Map::new(past.network()), 3);
    assert_eq!(bench.want(ROOT.first(), 0, Vec::new()).run_with(&past), [Ok(())]);
    assert_eq!(bench.asks, 3);
}

/// Whatever a map or checkpoint knew, and in whatever order it asks, it reaches the truth without
/// a false alarm, also when stale nodes answer in between.
#[test]
fn any_old_map_catches_up_through_merges_and_new_splits() {
    for seed in 0..4 {
        let (mut rng, mut pasts) = (fastrand::Rng::with_seed(seed), vec![Past::new()]);
        for _ in 0..24 {
            let mut past = pasts[pasts.len() - 1].clone();
            let at = *rng.choice(past.sections.keys()).unwrap();
            let sibling = at.sibling().filter(|sibling| past.sections.contains_key(sibling));
            match rng.u8(..4) {
                0 if at.depth() < 3 => past.split(at),
                1 if sibling.is_some() => past.merge(at.parent().unwrap()),
                2 => (0..rng.u8(1..8)).for_each(|_| past.idle(at)),
                _ => drop(past.hand_over(at)),
            }
            pasts.push(past);
        }
        let truth = &pasts[pasts.len() - 1];
        for map in pasts.iter().flat_map(|past| [past.map(), past.checkpointed()]) {
            let mut bench = Bench::new(truth, map, 1);
            for _ in 0..3 {
                let address = Address([rng.u8(..); 32]);
                bench.want(address, 0, Vec::new()).run_with(rng.choice(&pasts).unwrap());
            }
            let mut sections: Vec<_> = truth.sections.values().collect();
            rng.shuffle(&mut sections);
            for section in sections {
                let address = section.prefix().last();
                assert_eq!(bench.want(address, 0, Vec::new()).run_with(truth), [Ok(())], "{seed}");
                assert_eq!(bench.resolver.map().section(&address), Some(section));
            }
            assert_eq!(bench.resolver.map().forks().count(), 0);
        }
    }
}

#[test]
fn liars_with_endless_leads_waste_only_their_own_trails() {
    let (past, mut next) = (Past::new(), 100);
    let mut bench = Bench::new(&past, Map::new(past.network()), 1);
    bench.want(ROOT.first(), 0, vec![peer(1), peer(2), peer(3)]);
    let results = bench.run(|who, address, since| match is(who, 0) {
        true => proof(&past, address, since),
        false => decoys(address, &mut next),
    });
    assert_eq!(results, [Ok(())]);
}

#[test]
fn leads_to_stale_nodes_do_not_end_a_lookup() {
    let (old, mut next) = (Past::new(), 100);
    let mut past = old.clone();
    past.idle(ROOT);
    let mut bench = Bench::new(&past, past.map(), 1);
    let results = bench.want(ROOT.first(), 0, vec![peer(1)]).run(|who, address, since| match () {
        () if is(who, 0) => proof(&past, address, since),
        () if is(who, 1) => decoys(address, &mut next),
        () => proof(&old, address, since),
    });
    assert_eq!(results, [Ok(())]);
}

#[test]
fn hung_nodes_are_hedged_and_not_waited_for() {
    let past = Past::new();
    let mut bench = Bench::new(&past, Map::new(past.network()), 1);
    bench.want(ROOT.first(), 0, (1..5).map(peer).collect());
    let results = bench.run(|who, at, since| proof(&past, at, since).filter(|_| is(who, 0)));
    assert_eq!(results, [Ok(())]);
    assert!(bench.now.0 < walk::CALL_TIMEOUT);
}

#[test]
fn every_lookup_ends() {
    let (past, mut next) = (Past::new(), 100);
    let mut bench = Bench::new(&past, past.map(), 3);
    let mut end = |answer: &mut dyn FnMut(&Address) -> Option<Response>| {
        bench.asks = 0;
        let results = bench.want(ROOT.first(), 0, Vec::new()).run(|_, at, _| answer(at));
        assert!(bench.asks <= 64);
        results[0].unwrap_err()
    };
    assert_eq!(end(&mut |_| None), LookupError::NoAnswer);
    assert_eq!(end(&mut |address| decoys(address, &mut next)), LookupError::NoRoute);
    let empty = Correction { steps: past.steps.clone(), section: None, contacts: Vec::new() };
    assert_eq!(end(&mut |_| Some(Response::Map(empty.clone()))), LookupError::Unproved);
}

#[test]
fn an_inflated_tip_costs_three_questions_and_holds_up_nobody() {
    let past = Past::new();
    let mut bench = Bench::new(&past, past.map(), 20);
    bench.want(ROOT.first(), Generation::MAX, Vec::new()).want(ROOT.last(), 0, Vec::new());
    assert_eq!(bench.run_with(&past), [Ok(()), Err(LookupError::Behind)]);
    assert_eq!(bench.asks, 3);
}

/// The other branch's nodes send only what is later than the map, which shows no contradiction.
#[test]
fn s23_a_lookup_that_meets_the_other_past_finds_where_they_part() {
    let (past, fork) = proofs::forked();
    for (first, second) in [(&past, &fork), (&fork, &past)] {
        let mut bench = Bench::new(&past, first.map(), 1);
        let results = bench.want(ROOT.first(), 0, Vec::new()).run_with(second);
        assert_eq!(results, [Err(LookupError::Fork)]);
        assert!(bench.resolver.map().is_forked(&ROOT.first()));
    }
}

/// What a lookup of `address` makes of a node of `shown`, and the map that it leaves.
pub(super) fn look_up(map: Map, shown: &Past, address: Address) -> (Result<(), LookupError>, Map) {
    let mut bench = Bench::new(shown, map, 1);
    (bench.want(address, 0, Vec::new()).run_with(shown)[0], bench.resolver.map().clone())
}

#[test]
fn only_genuine_contacts_of_members_are_kept() {
    let past = Past::new();
    let contact = |number| Contact::new(past.network(), &key("node", number), <_>::default(), 1);
    let contacts = vec![contact(1), Contact { version: 2, ..contact(2) }, contact(99)];
    let correction = Correction { contacts, ..past.correction(&ROOT.first(), 0) };
    let mut bench = Bench::new(&past, Map::new(past.network()), 1);
    bench.want(ROOT.first(), 0, Vec::new()).run(|_, _, _| Some(Response::Map(correction.clone())));
    assert!(bench.resolver.book().iter().eq([&contact(1)]));
}

/// Who is asked until the first proof comes, of a ticket's `peers` and seven others that it has named.
fn asked_with_deputies(peers: u32, answers: impl Fn(&Peer) -> bool) -> Vec<Peer> {
    let mut past = Past::new();
    past.split(ROOT);
    let (mut bench, mut asked) = (Bench::new(&past, Map::new(past.network()), peers), Vec::new());
    let named = (100..107).map(|number| NodeInfo { address: ROOT.first(), peer: peer(number) });
    bench.resolver.set_deputies(named.collect());
    let found = bench.want(ROOT.last(), 0, Vec::new()).run(|who, address, since| {
        asked.push(who.clone());
        proof(&past, address, since).filter(|_| answers(who))
    });
    assert_eq!(found, [Ok(())]);
    asked
}

#[test]
fn a_tickets_only_node_is_asked_once_the_four_that_it_has_named_are_silent_and_not_before() {
    assert!(!asked_with_deputies(1, |_| true).contains(&peer(0)));
    let asked = asked_with_deputies(1, |who| is(who, 0));
    assert_eq!(asked[4..], [peer(0)]);
}

#[test]
fn one_of_a_tickets_several_nodes_gets_no_more_paths_by_naming_others() {
    let asked = asked_with_deputies(2, |who| is(who, 1));
    assert!(asked.iter().all(|who| is(who, 0) || is(who, 1)));
}

#[test]
fn a_tickets_only_node_gets_one_path_once_the_map_has_members_of_any_section() {
    let mut past = Past::new();
    let stale = past.correction(&ROOT.last(), 0);
    past.split(ROOT);
    let mut bench = Bench::new(&past, Map::new(past.network()), 1);
    let named = (100..104).map(|number| NodeInfo { address: ROOT.first(), peer: peer(number) });
    bench.resolver.set_deputies(named.collect());
    assert_eq!(bench.want(ROOT.first(), 0, Vec::new()).run_with(&past), [Ok(())]);
    for number in 0..=past.invited {
        let contact = Contact::new(past.network(), &key("node", number), <_>::default(), 1);
        bench.resolver.book_mut().learn(past.network(), contact);
    }
    // The ticket's node and those that it has named are behind, and the first two members are dead.
    let mut members_asked = 0;
    let found = bench.want(ROOT.last(), 0, Vec::new()).run(|who, address, since| {
        if (100..104).chain([0]).any(|number| is(who, number)) {
            return Some(Response::Map(stale.clone()));
        }
        members_asked += 1;
        proof(&past, address, since).filter(|_| members_asked > 2)
    });
    assert_eq!(found, [Ok(())]);
}

#[test]
fn a_page_that_ends_after_the_founding_shows_a_new_map_as_much_and_leads_on() {
    let mut plain = Past::new();
    let (mut refounded, fork) = (plain.clone(), Past::invented(1));
    refounded.refound(ROOT, 1);
    refounded.grow(ROOT);
    for past in [&mut plain, &mut refounded] {
        (0..5).for_each(|_| drop(past.hand_over(ROOT)));
        past.split(ROOT);
        let whole = past.correction(&ROOT.first(), 0);
        let mut short = whole.clone();
        end_after_founding(&mut short);
        assert!(short.steps.len() + 5 <= whole.steps.len() && short.section.is_none());
        for rival in [None, Some(fork.correction(&ROOT.first(), 0))] {
            let [whole, short] = [&whole, &short].map(|page| {
                let mut map = Map::new(past.network());
                map.begin_with(past.network(), rival.iter().chain([page]).cloned().collect());
                (map.anchors().clone(), map.forks().count())
            });
            assert_eq!(whole, short);
        }
        let mut bench = Bench::new(past, Map::new(past.network()), 1);
        let found = bench.want(ROOT.first(), 0, Vec::new()).run(|_, address, since| match since {
            0 => Some(Response::Map(short.clone())),
            _ => proof(past, address, since),
        });
        assert_eq!((found, bench.asks), (vec![Ok(())], 2));
    }
}

/// How many calls a client's lookup makes with this `lag`, if none of 490 nodes answers in time.
fn calls_in_silence(lag: Duration, bootstrap: &[Peer]) -> usize {
    let past = Past::new();
    let mut bench = Bench::new(&past, past.map(), 490);
    bench.resolver.set_own_lag(lag);
    bench.want(ROOT.first(), 0, Vec::new());
    bench.resolver.take_bootstrap(bench.now, &mut bench.out, bootstrap);
    assert_eq!(bench.run(|_, _, _| None), [Err(LookupError::NoAnswer)]);
    bench.asks
}

#[test]
fn a_client_that_is_behind_does_not_take_its_own_queue_for_a_lost_network() {
    let asks = [0, 250, 2000].map(|lag| calls_in_silence(Duration::from_millis(lag), &[]));
    assert!(asks[0] > 200 && asks[1] <= 12 && (5..=7).contains(&asks[2]), "{asks:?}");
}

#[test]
fn a_lookup_still_widens_after_a_stable_contact_has_named_nodes() {
    assert!(calls_in_silence(Duration::ZERO, &[peer(1000)]) > 200);
}

#[test]
fn a_lookup_whose_calls_fail_at_once_asks_all_the_nodes_that_it_knows() {
    let past = Past::new();
    let mut bench = Bench::new(&past, past.map(), 200);
    bench.want(ROOT.first(), 0, Vec::new());
    let Bench { resolver, out, now, asks } = &mut bench;
    while let Some(op) = out.poll_net() {
        if let NetOp::Call { id, .. } = op {
            *asks += 1;
            resolver.handle_reply(*now, out, id, Err(crate::io::CallError::TimedOut));
        }
    }
    assert_eq!((*asks, resolver.poll_done().unwrap().1), (200, Err(LookupError::NoAnswer)));
}

//! Two processes that share a file, of which either may save last.

use super::*;

const ROOT: Prefix = Prefix::ROOT;

fn both_ways(one: &Map, other: &Map) -> [Map; 2] {
    [(one, other), (other, one)].map(|(own, other)| {
        let mut map = own.clone();
        map.merge(other);
        map
    })
}

#[test]
fn each_address_keeps_the_later_anchor_through_splits_and_merges() {
    let mut past = Past::new();
    let mut maps = vec![past.map()];
    past.split(ROOT);
    let halves = past.map();
    // Each of these two is ahead in one half.
    for half in ["0", "1"].map(prefix) {
        past.hand_over(half);
        let mut map = halves.clone();
        map.correct(past.network(), &past.correction(&half.first(), 0)).unwrap();
        maps.push(map);
    }
    for merged in both_ways(&maps[1], &maps[2]) {
        assert_eq!(merged.anchors(), past.map().anchors());
        assert!(merged.ended.keys().eq(past.map().ended.keys()));
    }
    for step in [Past::merge, Past::split] {
        step(&mut past, ROOT);
        for merged in maps.iter().flat_map(|map| both_ways(map, &past.map())) {
            assert_eq!(merged.anchors(), past.map().anchors());
        }
        maps.push(past.map());
    }
}

#[test]
fn an_alarm_stays_until_either_has_seen_a_re_founding_or_the_roots_word() {
    let (mut past, fork) = proofs::forked();
    let mut alarmed = past.map();
    let shown = fork.correction(&ROOT.first(), 0);
    assert_eq!(alarmed.correct(past.network(), &shown), Err(Rejected::Fork));
    let are_forked =
        |one: &Map, other: &Map| both_ways(one, other).map(|it| it.forks().count() > 0);
    past.hand_over(ROOT);
    assert_eq!(are_forked(&alarmed, &past.map()), [true; 2]);

    let (mut notices, conflicting) = (Notices::default(), &alarmed.forks[&ROOT].conflicting);
    let ended_by = alarmed.ended_by(&conflicting.header).unwrap();
    let clear = |root: &mut RootNotice| root.cleared = vec![ended_by];
    notices.amend_root(past.network(), past.cast.root(), clear).unwrap();
    assert_eq!(are_forked(&alarmed, &from_notices(past.map(), &notices)), [false; 2]);

    past.refound(ROOT, 1);
    assert_eq!(are_forked(&alarmed, &past.map()), [false; 2]);
}

/// Each process has followed some of the sections for some of the time, from the genesis or from a checkpoint.
#[test]
fn no_two_maps_of_one_history_raise_an_alarm() {
    let steps: [fn(&mut Past); 14] = [
        |past| past.split(ROOT),
        |past| past.idle(prefix("1")),
        |past| drop(past.hand_over(prefix("0"))),
        |past| past.split(prefix("1")),
        |past| past.idle(prefix("11")),
        |past| past.merge(prefix("1")),
        |past| past.merge(ROOT),
        |past| past.split(ROOT),
        |past| drop(past.refound(prefix("1"), 1)),
        |past| past.idle(prefix("1")),
        |past| past.merge(ROOT),
        |past| past.split(ROOT),
        |past| drop(past.refound(ROOT, 2)),
        |past| past.idle(ROOT),
    ];
    let mut past = Past::new();
    let mut maps = vec![(past.map(), Notices::default())];
    for step in steps {
        let before = past.map();
        step(&mut past);
        let notices = past.notices(0);
        for (at, section) in &past.sections {
            let mut partly = before.clone();
            partly.correct(past.network(), &past.correction(&at.first(), 0)).unwrap();
            let mut skipping = from_notices(before.clone(), &notices);
            skipping.skip(&at.first());
            skipping.adopt(section).ok();
            maps.extend([(partly, Notices::default()), (skipping, notices.clone())]);
        }
        maps.push((past.checkpointed(), notices));
    }
    for (at, (earlier, older)) in maps.iter().enumerate() {
        for (later, newer) in &maps[at..] {
            let notices = if *newer == Notices::default() { older } else { newer };
            let [mut one, other] = [earlier, later].map(|map| from_notices(map.clone(), notices));
            one.compare_with(past.network(), &other);
            assert_eq!(one.forks().next(), None);
        }
    }
}

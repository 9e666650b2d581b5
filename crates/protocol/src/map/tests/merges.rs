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

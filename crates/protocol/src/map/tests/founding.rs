//! What the root's word on the founding does to a map.

use super::lookups::look_up;
use super::*;

const ROOT: Prefix = Prefix::ROOT;

/// The true past, whose founder has three terms, and two false ones for each term: one in which the
/// founder sits on, and one in which it has handed over.
fn pasts() -> (Past, Vec<Past>) {
    let mut past = Past::new();
    past.sections = [(ROOT, Section::genesis(past.network()))].into();
    past.steps.clear();
    let mut forks = Vec::new();
    for _ in 0..3 {
        let mut fork = Past { invited: 1000, ..past.clone() };
        fork.grow(ROOT);
        forks.push(fork.clone());
        fork.hand_over(ROOT);
        forks.push(fork);
        (0..33).for_each(|_| past.idle(ROOT));
    }
    past.grow(ROOT);
    past.hand_over(ROOT);
    (past, forks)
}

/// The network's first notice, and the one that retires the founder.
fn notices(past: &Past) -> [Notices; 2] {
    let (network, root, mut first) = (past.network(), past.cast.root(), Notices::default());
    first.amend_root(network, root, |it| it.founding.is_required = true).unwrap();
    let (mut word, named) = (first.clone(), past.map().founding(network).unwrap());
    word.amend_root(network, root, |it| {
        (it.founding.retired, it.cleared) = named.into_iter().unzip()
    })
    .unwrap();
    [first, word]
}

#[test]
fn a_new_map_with_the_roots_word_takes_no_other_past_though_it_is_shown_that_first() {
    let (past, forks) = pasts();
    let ([_, word], address) = (notices(&past), ROOT.first());
    assert_eq!(word.root().founding.retired.len(), 4);
    for fork in forks {
        let (found, map) = look_up(from_notices(Map::new(past.network()), &word), &fork, address);
        assert_eq!(found, Err(LookupError::Unproved));
        assert!(!map.is_past_founding(&address));
        let (found, map) = look_up(map, &past, address);
        assert_eq!((found, map.forks().count()), (Ok(()), 0));
        assert!(map.is_past_founding(&address) && !map.has_strayed());
    }
}

#[test]
fn a_client_that_gets_the_word_late_starts_again_unless_it_has_followed_the_true_past() {
    let (past, forks) = pasts();
    let ([first, word], network, address) = (notices(&past), past.network(), ROOT.first());
    for fork in forks {
        let mut map = from_notices(fork.map(), &first);
        assert!(!map.is_past_founding(&address));
        let has_handed_over = fork.section(&address).authority.tolerated() > 0;
        assert_eq!(map.founding(network).is_some(), has_handed_over);
        assert_eq!(from_notices(map.clone(), &word).has_strayed(), has_handed_over);
        map.follow(network, &first, &word);
        assert!(map.is_blank() && !map.is_past_founding(&address));
    }
    let mut map = past.map();
    map.follow(network, &first, &word);
    assert_eq!(map.section(&address), Some(past.section(&address)));
}

#[test]
fn a_past_so_long_that_the_map_forgets_its_founding_does_not_pass_for_the_true_one() {
    let (past, forks) = pasts();
    let [first, word] = notices(&past);
    let mut map = forks[1].map();
    map.ended.clear();
    map.follow(past.network(), &first, &word);
    assert!(map.is_blank());
}

/// The guide has the staff back the folder up before the founder is retired.
#[test]
fn no_notice_from_an_older_copy_of_the_stewards_folder_takes_the_word_back() {
    let (past, _) = pasts();
    let [mut backup, mut word] = notices(&past);
    let replace = |it: &mut RootNotice| {
        it.steward = Some(RoleKey { epoch: 1, key: past.cast.service().public() });
    };
    (0..3).for_each(|_| backup.amend_root(past.network(), past.cast.root(), replace).unwrap());
    word.merge(past.network(), &backup);
    assert_eq!(word.root().founding.retired.len(), 4);
}

/// The true past and a false one, which part in a lone term long after the founding. The root's word is from before that.
fn pasts_after_shrinking() -> (Notices, Past, Past) {
    let mut past = Past::new();
    let [_, word] = notices(&past);
    while let Some(gone) = past.sections[&ROOT].members.keys().nth(1).copied() {
        past.decide(ROOT, |cast, section| cast.find(section, &[Observation::Unreachable(gone)]));
    }
    past.hand_over(ROOT);
    assert_eq!(past.sections[&ROOT].authority.seats.len(), 1);
    let mut fork = Past { invited: 1000, ..past.clone() };
    for history in [&mut past, &mut fork] {
        history.grow(ROOT);
        history.hand_over(ROOT);
    }
    (word, past, fork)
}

/// Open: journal/bugs/retired-founder.md. This is all that `steward clear-alarm` signs for such a term.
#[test]
#[should_panic(expected = "one key has misled a new map")]
fn a_later_lone_elder_misleads_no_new_map_once_the_root_has_cleared_its_term() {
    let (mut word, past, fork) = pasts_after_shrinking();
    let ends = Vec::from_iter(from_notices(past.map(), &word).uncleared_lone_terms());
    word.amend_root(past.network(), past.cast.root(), |it| it.cleared.extend(ends)).unwrap();
    let (found, _) = look_up(from_notices(Map::new(past.network()), &word), &fork, ROOT.first());
    assert!(found.is_err(), "one key has misled a new map");
}

#[test]
fn a_later_lone_elder_misleads_no_map_from_a_later_checkpoint() {
    let (_, past, fork) = pasts_after_shrinking();
    assert!(look_up(past.checkpointed(), &fork, ROOT.first()).0.is_err());
}

//! What the second key signs.

use sectionstore_protocol::Hash;
use sectionstore_protocol::lookup::ProofChain;
use sectionstore_protocol::notice::{Checkpoint, Point};

use super::*;
use crate::audit::checkpoint::{first_unfounded, founded};

fn checkpoint(sections: &[Section]) -> Checkpoint {
    Checkpoint::new(sections.iter().map(|it| (it.prefix(), it.into())).collect()).unwrap()
}

/// A history with a split, a merge and a split again, and its sections at each moment.
fn moments() -> (Story, Vec<Vec<Section>>) {
    let (mut story, root) = Story::begin();
    let halves = story.split(&root);
    let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
    let sealed = story.seal(&one);
    let merged = story.absorb(&zero, sealed.clone());
    let again = story.split(&merged);
    let last = Vec::from_iter(again.iter().flat_map(|half| story.decide(half, Change::empty())));
    let merging = [vec![zero.clone(), one], vec![zero, sealed], vec![merged]];
    (story, [&[vec![root], halves][..], &merging, &[again, last]].concat())
}

impl Story {
    async fn bears_out(&self, now: &[Section], last: Option<&Checkpoint>, it: &Checkpoint) -> bool {
        let honest = |section: &Section, _, request: Request| self.answer(section, &request);
        first_unfounded(&honest, &self.cast.network, now, last, it).await.is_none()
    }
}

#[tokio::test(start_paused = true)]
async fn each_true_moment_is_countersigned_unless_it_lies_before_the_last_checkpoint() {
    let (story, moments) = moments();
    for now in 0..moments.len() {
        for proposed in 0..=now {
            let it = checkpoint(&moments[proposed]);
            assert!(story.bears_out(&moments[now], None, &it).await, "{proposed} at {now}");
            for last in 0..=now {
                let previous = checkpoint(&moments[last]);
                let is_signed = story.bears_out(&moments[now], Some(&previous), &it).await;
                assert_eq!(is_signed, last <= proposed, "{proposed} after {last} at {now}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_point_is_countersigned_that_is_false_in_any_part() {
    let (story, moments) = moments();
    let now = moments.last().unwrap();
    let changes: [fn(&mut Point); 4] = [
        |point| point.authority = Hash([1; 32]),
        |point| point.head = Hash([1; 32]),
        |point| point.generation += 1,
        |point| point.generation -= 1,
    ];
    for moment in &moments {
        for (section, change) in moment.iter().flat_map(|it| changes.map(|change| (it, change))) {
            let mut points = checkpoint(moment).points().clone();
            change(points.get_mut(&section.prefix()).unwrap());
            assert!(!story.bears_out(now, None, &Checkpoint::new(points).unwrap()).await);
        }
        // One half's elders, for all addresses.
        let whole = Checkpoint::new([(Prefix::ROOT, (&moment[0]).into())].into()).unwrap();
        assert_eq!(story.bears_out(now, None, &whole).await, moment.len() == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_section_can_only_keep_its_last_point() {
    let (story, moments) = moments();
    let [.., before, now] = &moments[..] else { unreachable!() };
    let (last, kept) = (checkpoint(before), checkpoint(&[now[0].clone(), before[1].clone()]));
    assert!(story.bears_out(&now[..1], Some(&last), &kept).await);
    assert!(!story.bears_out(&now[..1], None, &kept).await);
    assert!(!story.bears_out(&now[..1], Some(&last), &checkpoint(now)).await);
}

#[tokio::test(start_paused = true)]
async fn a_true_point_from_long_ago_is_not_countersigned() {
    let (mut story, old) = Story::begin();
    let (proposed, mut now) = (checkpoint(std::slice::from_ref(&old)), vec![old]);
    for _ in 0..513 {
        now = story.decide(&now[0], Change::empty());
    }
    assert!(!story.bears_out(&now, None, &proposed).await);
}

#[tokio::test(start_paused = true)]
async fn ten_minutes_of_a_busy_name_do_not_make_a_point_too_old() {
    let (mut story, old) = Story::begin();
    let (proposed, mut now, mut newest) = (checkpoint(std::slice::from_ref(&old)), vec![old], None);
    for _ in 0..600 {
        let versions = vec![story.cast.version("maps", newest.as_ref(), "")];
        newest = Some(versions[0].version.clone());
        let batch = sectionstore_protocol::history::Batch { versions, ..Default::default() };
        now = story.decide(&now[0], Change::Batch(batch));
    }
    assert!(story.bears_out(&now, None, &proposed).await);
}

/// Whether a party that has nothing but `checkpoint` accepts the proofs of the sections of `now`.
fn lets_in(story: &Story, checkpoint: &Checkpoint, now: &[Section]) -> bool {
    let (cast, mut notices, mut steps) = (&story.cast, Notices::default(), ProofChain::default());
    cast.sign_checkpoint(&mut notices, cast.service(), checkpoint.clone()).unwrap();
    let mut map = Map::new(&cast.network);
    map.handle_notices(&notices);
    let entries = story.entries.iter().filter(|entry| entry.header().is_step());
    entries.for_each(|entry| _ = steps.insert(&entry.certified));
    now.iter().all(|it| map.correct(&cast.network, &steps.correction(it, 0, Vec::new)).is_ok())
}

/// One half is from before a merge, and the other from after the next split. Each point is true.
#[tokio::test(start_paused = true)]
async fn no_mix_of_true_points_is_countersigned_that_keeps_new_parties_out() {
    let (story, moments) = moments();
    let (now, halved) = (moments.last().unwrap(), || moments.iter().filter(|it| it.len() == 2));
    for last in [None, Some(checkpoint(&moments[1]))] {
        for (zero, one) in halved().flat_map(|zero| halved().map(move |one| (&zero[0], &one[1]))) {
            let mixed = checkpoint(&[zero.clone(), one.clone()]);
            let is_signed = story.bears_out(now, last.as_ref(), &mixed).await;
            let at = (zero.generation, one.generation);
            assert_eq!(is_signed, lets_in(&story, &mixed, now), "{at:?}");
        }
    }
}

/// A map does not follow each entry, so captured elders can give theirs any parent.
#[tokio::test(start_paused = true)]
async fn a_captured_section_bears_out_no_point_for_the_addresses_of_another() {
    let (mut story, root) = Story::begin();
    let [mut zero, one] = <[Section; 2]>::try_from(story.split(&root)).unwrap();
    let invented = story.decide(&root, Change::empty());
    zero.certified.clone_from(&invented[0].certified);
    let now = [story.decide(&zero, Change::empty()).remove(0), one];
    for confirmed in [&now[..], &now[..1]] {
        assert!(!story.bears_out(confirmed, None, &checkpoint(&invented)).await);
    }
}

/// The half that keeps its last point has no quorum just then.
#[tokio::test(start_paused = true)]
async fn no_mix_of_true_points_is_countersigned_while_one_section_is_unconfirmed() {
    let (story, moments) = moments();
    let (last, now) = (&moments[1], moments.last().unwrap());
    let mixed = checkpoint(&[last[0].clone(), now[1].clone()]);
    let is_signed = story.bears_out(&now[1..], Some(&checkpoint(last)), &mixed).await;
    assert!(!is_signed || lets_in(&story, &mixed, now), "it keeps new parties out");
}

/// What an honest service proposes after `last`, if a quorum confirms only these sections.
fn renewed(last: &Checkpoint, confirmed: &[Section]) -> Checkpoint {
    Checkpoint::after(Some(last), confirmed).unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_honest_proposal_is_countersigned_whichever_section_is_unconfirmed_and_lets_new_parties_in()
 {
    let (story, moments) = moments();
    for (at, now) in moments.iter().enumerate() {
        for last in moments[..=at].iter().map(|it| checkpoint(it)) {
            for confirmed in [&now[..], &now[..1], &now[1..]] {
                let it = renewed(&last, confirmed);
                let is_signed = story.bears_out(confirmed, Some(&last), &it).await;
                assert!(is_signed && lets_in(&story, &it, now), "{it:?} after {last:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_honest_proposal_is_countersigned_after_a_re_founding() {
    let (mut story, root) = Story::begin();
    let halves = story.split(&root);
    let proposed = [story.refound(&halves[0]), halves[1].clone()];
    let later = Vec::from_iter(proposed.iter().flat_map(|it| story.decide(it, Change::empty())));
    for last in [checkpoint(&[root]), checkpoint(&halves)] {
        for now in [&proposed[..], &later] {
            assert!(story.bears_out(now, Some(&last), &renewed(&last, &proposed)).await);
        }
    }
}

impl Story {
    /// The checkpoint that a new party has after both signers have run, each `shown` other sections.
    async fn signed(&self, last: &Checkpoint, shown: [&[Section]; 2]) -> Option<Checkpoint> {
        let (cast, network, mut notices) = (&self.cast, &self.cast.network, Notices::default());
        cast.sign_checkpoint(&mut notices, cast.service(), last.clone()).unwrap();
        let (proposed, doubtful) = (renewed(last, shown[0]), last.doubtful(shown[0]));
        let proposal =
            notices.propose_after(network, cast.service(), 0, proposed, &doubtful).unwrap();
        let honest = |section: &Section, _, request: Request| self.answer(section, &request);
        let said = notices.service().clone();
        let chosen =
            founded(&honest, network, shown[1], Some(last), (&said, &proposal)).await.ok()?;
        assert!(said.accounts_for(&chosen), "the service takes its key for stolen");
        notices.countersign(network, &cast.second_key(&notices), chosen).unwrap();
        Notices::newest(network, [&notices]).service().checkpoint().cloned()
    }
}

/// It confirms one entry to the service, and its rival to the second signer. It may also claim to have
/// split from the other only now.
#[tokio::test(start_paused = true)]
async fn a_captured_section_blocks_no_checkpoint_of_the_others() {
    let (mut story, root) = Story::begin();
    let halves = story.split(&root);
    let (last, sound) = (checkpoint(&halves), story.decide(&halves[1], Change::empty()).remove(0));
    let shown = [story.decide(&halves[0], Change::empty()).remove(0), sound.clone()];
    assert_eq!(story.signed(&last, [&shown, &shown]).await, Some(checkpoint(&shown)));
    let mut views = [shown, [story.prepare_merge(&halves[0]), sound.clone()]];
    for later in [0, 1000] {
        for [captured, _] in &mut views {
            std::sync::Arc::make_mut(&mut captured.state).splits[0].1 += later;
        }
        let signed = story.signed(&last, [&views[0], &views[1]]).await;
        let expected = Some(checkpoint(&[halves[0].clone(), sound.clone()]));
        assert_eq!(signed, expected, "the sound section gets no checkpoint");
    }
}

/// Of two notices with one number, a hash decides. So this takes several tries.
#[test]
fn a_thief_of_the_second_key_cannot_take_a_section_back_with_a_fallback() {
    let (mut story, root) = Story::begin();
    let (mut now, mut notices) = (story.split(&root), Notices::default());
    story.cast.sign_checkpoint(&mut notices, story.cast.service(), checkpoint(&now)).unwrap();
    for _ in 0..16 {
        let last = checkpoint(&now);
        now = Vec::from_iter(now.iter().flat_map(|half| story.decide(half, Change::empty())));
        let (cast, network) = (&story.cast, &story.cast.network);
        let (second, doubtful) = (cast.second_key(&notices), last.doubtful(&now));
        let proposal =
            notices.propose_after(network, cast.service(), 0, checkpoint(&now), &doubtful).unwrap();
        let fallback = notices.service().fallback(now[0].prefix()).unwrap();
        let mut forged = fallback.clone();
        forged.checkpoint = last;
        assert!(!notices.service().accounts_for(&forged), "the service misses a theft");
        notices.countersign(network, &second, proposal).unwrap();
        notices.countersign(network, &second, fallback).unwrap();
        assert!(notices.service().checkpoint() == Some(&checkpoint(&now)), "it has gone back");
    }
}

/// Open: journal/checkpoint-fallbacks.md. A fallback leaves out one section.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no checkpoint is countersigned")]
async fn two_captured_sections_block_no_checkpoint_of_the_others() {
    let (mut story, root) = Story::begin();
    let mut before = story.split(&root);
    let (entries, grown) = story.cast.grow(&before.remove(1), 1000..1080);
    story.entries.extend(entries);
    before.extend(story.split(&grown));
    let shown = Vec::from_iter(before.iter().flat_map(|it| story.decide(it, Change::empty())));
    let rivals =
        [story.prepare_merge(&before[0]), story.prepare_merge(&before[1]), shown[2].clone()];
    let signed = story.signed(&checkpoint(&before), [&shown, &rivals]).await;
    assert!(signed.is_some(), "no checkpoint is countersigned");
}

/// Open: journal/checkpoint-fallbacks.md. Once a checkpoint has its halves, they are two captured sections.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no checkpoint is countersigned")]
async fn a_captured_section_that_splits_blocks_no_checkpoint_of_the_others() {
    let (mut story, root) = Story::begin();
    let mut now = story.split(&root);
    let first = checkpoint(&now);
    let (entries, captured) = story.cast.grow(&now.remove(1), 1000..1080);
    story.entries.extend(entries);
    now.extend(story.split(&captured));
    let last = story.signed(&first, [&now, &now]).await.unwrap();
    let shown = Vec::from_iter(now.iter().flat_map(|it| story.decide(it, Change::empty())));
    let rivals = [shown[0].clone(), story.prepare_merge(&now[1]), story.prepare_merge(&now[2])];
    let signed = story.signed(&last, [&shown, &rivals]).await;
    assert!(signed.is_some(), "no checkpoint is countersigned");
}

/// The service repeats the point from before the split, which the half that lives soon no longer bears out.
#[tokio::test(start_paused = true)]
async fn a_half_that_is_lost_after_a_split_blocks_no_checkpoint() {
    let (mut story, root) = Story::begin();
    let (last, mut alive) = (checkpoint(std::slice::from_ref(&root)), story.split(&root));
    alive.truncate(1);
    assert!(story.bears_out(&alive, Some(&last), &renewed(&last, &alive)).await);
    for _ in 0..513 {
        alive = story.decide(&alive[0], Change::empty());
    }
    let is_signed = story.bears_out(&alive, Some(&last), &renewed(&last, &alive)).await;
    assert!(is_signed, "no checkpoint is countersigned");
}

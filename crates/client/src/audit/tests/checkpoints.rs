//! What the second key signs.

use sectionstore_protocol::Hash;

use super::*;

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

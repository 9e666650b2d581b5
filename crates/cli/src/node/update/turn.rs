//! When a section can spare a node for a restart.
//!
//! The node first excuses itself, and only then asks every other adult whether it can be counted on. So of
//! any nodes that go at once, the last to excuse itself has counted none of the others, whatever their clocks
//! say. One that has restarted counts again only once it votes, and so after its roll call.
//!
//! Under a third of the elders may be away for a quorum, and under a third of the adults for a roll call. The node
//! goes if no more than half as many of each are then away, rounded up. The other half is for accidents.
//!
//! One that hangs in a bad release is soon removed, and must not make way for the next. So the adults are
//! counted against the most that there have [lately](Peak) been.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sectionstore_node::{Errands, Excuse, Surroundings, updates_allowed};
use sectionstore_protocol::Notices;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::notice::Versions;
use sectionstore_protocol::wire::{Request, Response};
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, LOOK_EVERY, blocking};

const PEAK: &str = "update-peak";
/// By then a node has gone back from a release that hangs or freezes, and is an adult again.
const PEAK_LASTS: Duration = Duration::from_secs(15 * 60);
/// Of so many adults, most must know of no later notice. So one liar can neither hide a halt nor feign one.
const WITNESSES: usize = 3;

/// The most adults that the node's section has lately had.
pub struct Peak(AtomicUsize);

impl Peak {
    /// As of the node's last run. It cannot know when those who are missing have gone.
    pub fn saved_in(dir: &Path) -> Self {
        let saved = fs::read_to_string(dir.join(PEAK)).ok().and_then(|it| it.parse().ok());
        Self(AtomicUsize::new(saved.unwrap_or(0)))
    }

    /// Keeps it up to date, and saved in `dir` if the node updates itself.
    pub async fn follow(&self, errands: &Errands, dir: &Path) -> ! {
        let (mut seen_at, mut saved) = (Instant::now(), self.0.load(SeqCst));
        loop {
            if let Some(adults) = errands.look().await.map(|node| node.others.len() + 1)
                && (adults >= self.0.load(SeqCst) || seen_at.elapsed() >= PEAK_LASTS)
            {
                self.0.store(adults, SeqCst);
                seen_at = Instant::now();
            }
            let (peak, dir) = (self.0.load(SeqCst), dir.to_owned());
            let save = move || {
                updates_allowed(&dir) == Some(true)
                    && fs::write(dir.join(PEAK), peak.to_string()).is_ok()
            };
            if peak != saved && blocking(save).await {
                saved = peak;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Whether others bear out that the node has the newest notices. It may have been off when the release was halted.
pub async fn has_newest_notices(errands: &Errands) -> bool {
    let Some(node) = errands.look().await else { return false };
    let answers = FuturesUnordered::from_iter(node.others.into_iter().map(async |(peer, _)| {
        let question = Request::Notices(Notices::default().swap(None).into());
        match errands.call(peer, question, CALL_TIMEOUT).await? {
            Response::Notices(theirs) => Some(theirs.has),
            _ => None,
        }
    }));
    let theirs: Vec<_> = answers.filter_map(std::future::ready).take(WITNESSES).collect().await;
    errands.look().await.is_some_and(|own| is_borne_out(own.notices, &theirs))
}

fn is_borne_out(own: Versions, theirs: &[Versions]) -> bool {
    2 * theirs.iter().filter(|it| !it.is_ahead_of(own)).count() > theirs.len()
}

/// Gives an excuse if the node may stop now.
pub async fn take(errands: &Errands, peak: &Peak) -> Option<Excuse> {
    let excuse = errands.excuse();
    let asked = errands.look().await?;
    let mut answers = FuturesUnordered::from_iter(asked.others.iter().map(async |(peer, _)| {
        errands.can_count_on(peer.clone(), CALL_TIMEOUT).await.then_some(peer.key)
    }));
    let mut present = Vec::new();
    loop {
        // The seats may change while answers come.
        let now = errands.look().await?;
        let counted = now.others.iter().filter(|(peer, _)| present.contains(&peer.key));
        let elders = counted.clone().filter(|(_, is_seated)| *is_seated).count();
        if can_spare(&now, peak.0.load(SeqCst), counted.count(), elders) {
            return Some(excuse);
        }
        present.extend(answers.next().await?);
    }
}

/// With so many of the other `adults` at work, of whom so many are `elders`.
fn can_spare(node: &Surroundings, peak: usize, adults: usize, elders: usize) -> bool {
    let are_enough = |present, all: usize| present + (all.saturating_sub(1) / 3).div_ceil(2) >= all;
    let all = peak.max(node.others.len() + 1);
    match node.standing {
        // A restart would take the leaving back.
        _ if node.is_leaving => false,
        Standing::Joining | Standing::Newcomer => true,
        Standing::Adult => node.is_at_work && are_enough(adults, all),
        Standing::Elder => are_enough(adults, all) && are_enough(elders, node.seats),
        Standing::Starting | Standing::Left | Standing::Banned => false,
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Params, Peer, SecretKey};

    use super::*;

    fn node(standing: Standing, adults: usize, seats: usize) -> Surroundings {
        let peer = Peer { key: SecretKey::from([1; 32]).public(), reach: Default::default() };
        let others = vec![(peer, false); adults - 1];
        let (is_at_work, is_leaving) = (true, false);
        Surroundings {
            standing,
            is_at_work,
            is_leaving,
            others,
            seats,
            notices: Default::default(),
            chunk_bytes: 0,
        }
    }

    #[test]
    fn a_node_goes_ahead_only_if_most_who_answer_know_of_no_later_notice() {
        let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
        let own = notices.versions();
        notices.amend_root(&cast.network, cast.root(), |_| {}).unwrap();
        let later = notices.versions();
        assert!(is_borne_out(own, &[own]) && is_borne_out(own, &[own, later, own]));
        assert!(!is_borne_out(own, &[]) && !is_borne_out(own, &[own, later]));
    }

    #[test]
    fn adults_that_have_lately_been_removed_still_count_as_away() {
        let goes = |left| can_spare(&node(Standing::Adult, left, 7), 12, left - 1, 7);
        assert_eq!([12, 11, 10].map(goes), [true, true, false]);
    }

    #[test]
    #[should_panic(expected = "it goes")]
    fn a_node_that_has_joined_again_waits_for_them_too() {
        assert!(!can_spare(&node(Standing::Newcomer, 10, 7), 12, 9, 7), "it goes");
    }

    #[test]
    fn a_restart_takes_at_most_half_of_what_a_quorum_or_a_roll_call_can_do_without() {
        let fewest_elders = |seats| {
            (0..seats).find(|elders| can_spare(&node(Standing::Elder, 100, seats), 0, 99, *elders))
        };
        assert_eq!([1, 4, 7, 43].map(fewest_elders), [None, Some(3), Some(6), Some(36)]);
        let fewest_adults =
            |all| (0..all).find(|adults| can_spare(&node(Standing::Adult, all, 1), 0, *adults, 0));
        assert_eq!([3, 4, 9, 100].map(fewest_adults), [None, Some(3), Some(8), Some(83)]);
        assert!(!can_spare(&node(Standing::Elder, 100, 43), 0, 82, 42));
        assert!(!can_spare(
            &Surroundings { is_leaving: true, ..node(Standing::Adult, 9, 4) },
            0,
            8,
            4
        ));
    }
}

//! When a section can spare a node for a restart.
//!
//! The node first excuses itself, and only then asks every other adult whether it can be counted on. So of
//! any nodes that go at once, the last to excuse itself has counted none of the others, whatever their clocks
//! say. One that has restarted counts again only once it votes, and so after its roll call.
//!
//! Under a third of the elders may be away for a quorum, and under a third of the adults for a roll call. The node
//! goes if no more than half as many of each are then away, rounded up. The other half is for accidents.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sectionstore_node::{Errands, Excuse, Surroundings};
use sectionstore_protocol::node::Standing;

use super::CALL_TIMEOUT;

/// Gives an excuse if the node may stop now.
pub async fn take(errands: &Errands) -> Option<Excuse> {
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
        if can_spare(&now, counted.count(), elders) {
            return Some(excuse);
        }
        present.extend(answers.next().await?);
    }
}

/// With so many of the other `adults` at work, of whom so many are `elders`.
fn can_spare(node: &Surroundings, adults: usize, elders: usize) -> bool {
    let are_enough = |present, all: usize| present + (all.saturating_sub(1) / 3).div_ceil(2) >= all;
    match node.standing {
        // A restart would take the leaving back.
        _ if node.is_leaving => false,
        Standing::Joining | Standing::Newcomer => true,
        Standing::Adult => node.is_at_work && are_enough(adults, node.others.len() + 1),
        Standing::Elder => {
            are_enough(adults, node.others.len() + 1) && are_enough(elders, node.seats)
        }
        Standing::Starting | Standing::Left | Standing::Banned => false,
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::{Peer, SecretKey};

    use super::*;

    fn node(standing: Standing, adults: usize, seats: usize) -> Surroundings {
        let peer = Peer { key: SecretKey::from([1; 32]).public(), reach: Default::default() };
        let others = vec![(peer, false); adults - 1];
        let (is_at_work, is_leaving) = (true, false);
        Surroundings { standing, is_at_work, is_leaving, others, seats, chunk_bytes: 0 }
    }

    #[test]
    fn a_restart_takes_at_most_half_of_what_a_quorum_or_a_roll_call_can_do_without() {
        let fewest_elders = |seats| {
            (0..seats).find(|elders| can_spare(&node(Standing::Elder, 100, seats), 99, *elders))
        };
        assert_eq!([1, 4, 7, 43].map(fewest_elders), [None, Some(3), Some(6), Some(36)]);
        let fewest_adults =
            |all| (0..all).find(|adults| can_spare(&node(Standing::Adult, all, 1), *adults, 0));
        assert_eq!([3, 4, 9, 100].map(fewest_adults), [None, Some(3), Some(8), Some(83)]);
        assert!(!can_spare(&node(Standing::Elder, 100, 43), 82, 42));
        assert!(!can_spare(
            &Surroundings { is_leaving: true, ..node(Standing::Adult, 9, 4) },
            8,
            4
        ));
    }
}

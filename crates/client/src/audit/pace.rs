//! Keeps a member that answers each call just in time from holding a count up for days.
//!
//! The auditor's own link may be what is slow. So the limit for the last third of a section's
//! members follows from what the others have taken.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use sectionstore_protocol::Address;
use tokio::time::{Instant, timeout_at};

/// In each step, the last third of the members are waited for this long, and [`SLOWER`] times what the others have taken.
const GRACE: Duration = Duration::from_secs(180);
const SLOWER: u32 = 8;
/// And this long for each copy that others bear out. An uplink of 1 Mbit/s takes a third of it.
const TIME_FOR_A_COPY: Duration = Duration::from_secs(1);
/// Ends a step even if most members are slow. It is over [`TIME_FOR_A_COPY`] for each copy in a slice.
const LONGEST_STEP: Duration = Duration::from_secs(3 * 3600);
/// A member that has failed to answer so often, or has once run out of time, is left alone for [`REST`].
const CHANCES: u32 = 2;
/// Each slice would otherwise wait for the dead. But one that has only restarted should count again.
const REST: Duration = Duration::from_secs(600);

/// The pace of one section's members.
#[derive(Default)]
pub(super) struct Pace {
    members: usize,
    /// What the steps of this slice have taken, without the waits for their last members.
    spent: Duration,
    /// How often each member has failed of late, and when it last did.
    failures: BTreeMap<Address, (u32, Instant)>,
}

impl Pace {
    /// Begins a look at a slice, which so many `members` may have copies of.
    pub fn begin(&mut self, members: usize) {
        (self.members, self.spent) = (members, Duration::ZERO);
        self.failures.retain(|_, (_, last)| last.elapsed() < REST);
    }

    /// Runs one step, and gives the answers. Each member comes with the number of copies that it has
    /// good reason to spend time on.
    pub async fn step<T>(
        &mut self,
        work: impl IntoIterator<Item = (Address, usize, impl Future<Output = Option<T>>)>,
    ) -> BTreeMap<Address, T> {
        let (mut left, mut running) = (BTreeMap::new(), FuturesUnordered::new());
        for (member, copies, work) in work {
            if self.failures.get(&member).is_none_or(|(failures, _)| *failures < CHANCES) {
                left.insert(member, copies as u32);
                running.push(async move { (member, work.await) });
            }
        }
        let mut last = Some((self.members / 3).max(1).min(self.members / 2));
        let (began, mut answers) = (Instant::now(), BTreeMap::new());
        let mut deadline = began + LONGEST_STEP;
        loop {
            if last.take_if(|last| left.len() <= *last).is_some() {
                self.spent += began.elapsed();
                let copies = left.values().max().copied().unwrap_or_default();
                let wait = GRACE + SLOWER * self.spent + copies * TIME_FOR_A_COPY;
                deadline = deadline.min(Instant::now() + wait);
            }
            let Ok(Some((member, answer))) = timeout_at(deadline, running.next()).await else {
                left.into_keys().for_each(|member| self.fail(member, CHANCES));
                return answers;
            };
            left.remove(&member);
            match answer {
                Some(answer) => drop(answers.insert(member, answer)),
                None => self.fail(member, 1),
            }
        }
    }

    fn fail(&mut self, member: Address, times: u32) {
        let before = self.failures.get(&member).map_or(0, |(failures, _)| *failures);
        self.failures.insert(member, (before + times, Instant::now()));
    }
}

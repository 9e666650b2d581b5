//! The members that want to leave and are still handing their chunks over.
//!
//! They go only once adults that stay have their chunks. So a section must merge as soon as too
//! few *stay*, and must not then split again because those who are leaving make up its numbers.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::Observation;
use crate::io::Context;
use crate::{Prefix, PublicKey, Time};

/// How long a member counts as leaving after it has said so. It repeats that at least every 5 s. If
/// it stops, it has been restarted, which cancels its leaving.
const WORD_LASTS: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct Leavers {
    until: BTreeMap<PublicKey, Time>,
}

impl Leavers {
    /// `member` has said that it is leaving.
    pub fn hear(&mut self, now: Time, member: PublicKey) {
        self.until.retain(|_, until| *until > now);
        self.until.insert(member, now + WORD_LASTS);
    }

    /// The reason to prepare a merge, if too few stay.
    pub fn observation(&self, cx: &Context) -> Option<Observation> {
        let prefix = cx.section.prefix();
        let is_due =
            cx.section.prepared_merge.is_none() && !self.until.is_empty() && self.drain(cx, prefix);
        Some(Observation::MergeAsked(prefix.parent()?.depth())).filter(|_| is_due)
    }

    /// Whether enough stay in both halves. After a merge, that is not known until those who are leaving
    /// have all said so again.
    pub fn allow_split(&self, cx: &Context, merged_at: Option<Time>) -> bool {
        let mut halves = cx.section.prefix().children().into_iter().flatten();
        merged_at.is_none_or(|at| at + WORD_LASTS <= cx.now)
            && !halves.any(|half| self.drain(cx, half))
    }

    /// Whether so many adults under `prefix` are leaving that the rest are too few for a section.
    fn drain(&self, cx: &Context, prefix: Prefix) -> bool {
        let stays = |key| self.until.get(key).is_none_or(|until| *until <= cx.now);
        let staying = cx.section.adults().filter(|(a, m)| prefix.covers(a) && stays(&m.key));
        staying.count() < cx.network.params().merge_at.into()
    }
}

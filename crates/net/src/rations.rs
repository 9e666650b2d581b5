//! What each member may move past one direction's limit without waiting.
//!
//! Votes, probes and tiny messages within the section never wait for the [pacer](crate::pacer), so that
//! a full link gets no node removed. But a member could send or draw any number of them. So each has a
//! ration, far above what an honest one needs, and beyond that takes turns as a stranger does.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::wire::{MAX_CONTROL_BYTES, Priority};
use tokio::time::Instant;

use crate::frame::FrameHeader;
use crate::pacer::is_prompt;
use crate::sync::lock;

/// What a member may be answered at once. Its probes take under a hundred bytes a second.
pub const ANSWER_BYTES: usize = 16 * 1024;
/// What it may send at once: a few of the largest drafts.
pub const MESSAGE_BYTES: usize = 4 * MAX_CONTROL_BYTES;
/// A ration grows back at this part of the limit.
const PART: u64 = 16;

/// What a member has a ration of its own for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Votes and the answers to probes. Only the member itself can use this one up.
    Voting,
    /// Other calls of agreement. Any stranger can have a member pass confirmations on.
    Asking,
    /// Repair's many short questions, and other tiny messages.
    Other,
}

impl Purpose {
    /// That of a call or an answer with this `priority`, unless it is known to be a probe's.
    pub fn of_call(priority: Priority) -> Self {
        if priority == Priority::Agreement { Self::Asking } else { Self::Other }
    }
}

pub struct Rations {
    limit: Option<u64>,
    bytes: usize,
    /// When each will be whole again. It is kept by key, or a new connection would bring a new one.
    whole_at: Mutex<BTreeMap<(PublicKey, Purpose), Instant>>,
}

impl Rations {
    /// Of so many `bytes`, under a `limit` in bytes a second.
    pub fn new(limit: Option<u64>, bytes: usize) -> Self {
        Self { limit, bytes, whole_at: Mutex::default() }
    }

    /// Whether a frame goes as a `member`'s. If it then does not wait, it is counted.
    pub fn allows(&self, member: PublicKey, purpose: Purpose, frame: FrameHeader) -> bool {
        let Some(limit) = self.limit.filter(|_| is_prompt(frame.priority, frame.len())) else {
            return true;
        };
        let time = |bytes| Duration::from_secs(bytes as u64 * PART).div_f64(limit.max(1) as f64);
        let (now, mut whole_at) = (Instant::now(), lock(&self.whole_at));
        let ration = (member, purpose);
        if !whole_at.contains_key(&ration) {
            whole_at.retain(|_, at| *at > now);
        }
        let at = whole_at.entry(ration).or_insert(now);
        let is_left = *at < now + time(self.bytes);
        if is_left {
            *at = now.max(*at) + time(FrameHeader::BYTES + frame.len());
        }
        is_left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ration_is_one_members_own_grows_back_and_is_not_used_up_by_repair() {
        let rations = Rations::new(Some(1600), 1000);
        let passed = |member, priority| {
            let frame = FrameHeader { priority, message_len: 91, payload_len: 0 };
            (0..100)
                .filter(|_| {
                    rations.allows(PublicKey([member; 32]), Purpose::of_call(priority), frame)
                })
                .count()
        };
        assert_eq!([passed(1, Priority::Urgent), passed(1, Priority::Agreement)], [10, 10]);
        assert_eq!([passed(2, Priority::Agreement), passed(1, Priority::Agreement)], [10, 0]);
        tokio::time::advance(Duration::from_secs(3)).await;
        assert_eq!(passed(1, Priority::Agreement), 3);
    }
}

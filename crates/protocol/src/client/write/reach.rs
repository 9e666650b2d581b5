//! Telling a node that is out of reach from a call that is slow.
//!
//! A transfer may take most of a write's minute on a slow link, and a forwarder waits for its holder. So the
//! silence of such a call shows nothing until it is too late to go another way. A write therefore pings the node
//! beside the call. A ping overtakes chunks and needs no disk, so a node that misses it is out of reach. An answer
//! counts for nothing, as a liar would give it too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{SLOW, Write};
use crate::client::cx::{Cx, Sent};
use crate::client::holder::{HolderStage, Way};
use crate::io::CallId;
use crate::wire::Request;
use crate::{PublicKey, Time};

/// For a new connection and a lost packet. A node that is wrongly given up costs a forwarder's handshake.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Pings {
    pub open: BTreeSet<CallId>,
    /// When each node may get its next. The pauses double.
    due: BTreeMap<PublicKey, Time>,
}

impl Write {
    /// Pings the nodes that have long calls open, and have answered no write lately.
    pub(super) fn ping_the_quiet(&mut self, cx: &mut Cx) {
        let now = cx.shared.now;
        for (id, call) in &self.attempts {
            let (holder, Sent { to, at, .. }) = (&self.holders[&call.holder], cx.op.calls[id]);
            let is_long = match call.way {
                Way::Direct => holder.direct == HolderStage::Sending,
                Way::Via(_) => holder.forwarded == HolderStage::Asked,
                Way::Appeal(_) => false,
            };
            if is_long
                && holder.signature.is_none()
                && now - at >= SLOW
                && !cx.shared.credits.was_heard(now, SLOW, &to)
                && self.pings.due.get(&to).is_none_or(|due| *due <= now)
            {
                self.pings.due.insert(to, now + TIMEOUT.max(now - at));
                self.pings.open.insert(cx.call(to, Request::Ping, TIMEOUT));
            }
        }
    }

    /// A node that has missed its ping is out of reach for all writes, and is this one's forwarder no more. A
    /// transfer to it goes on, in case the ping was only lost.
    pub(super) fn end_ping(&mut self, cx: &mut Cx, id: CallId, is_answered: bool) {
        let (Sent { to, at, .. }, now) = (cx.cancel(id), cx.shared.now);
        if is_answered || cx.shared.credits.was_heard(now, now - at, &to) {
            return;
        }
        cx.shared.credits.missed(at, &to);
        cx.shared.speeds.failed(now, to);
        for (id, call) in self.attempts.clone() {
            let holder = self.holders.entry(call.holder).or_default();
            if call.way == Way::Via(to) && holder.forwarded == HolderStage::Asked {
                cx.cancel(id);
                self.attempts.remove(&id);
                (holder.was_forwarder_silent, holder.has_forwarder_served) = (true, false);
                holder.failed(now, call.way, None, 0.0);
            }
        }
    }
}

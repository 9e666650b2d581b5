//! Being the meter of a node that has a monthly allowance, and its driver as far as that goes.

use std::time::Duration;

use sectionstore_protocol::allowance::{
    Allowance, Level, Reader, is_read, is_stored, limit_room, read_bytes, upload_bytes,
};
use sectionstore_protocol::codec;
use sectionstore_protocol::io::Source;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{Reply, Request, Response};

use super::{Event, World};
use crate::host::{Asked, HostId, Input};
use crate::{Envelope, secs};

/// As often as the real driver does.
const LOOK_EVERY: Duration = secs(2);
/// The world begins with a month of so many hours.
const MONTH_HOURS: u32 = 720;

impl World {
    /// Whether the node runs, and finds over a third of its section silent.
    pub fn is_in_outage(&self, node: HostId) -> bool {
        let process = self.host(node).process.as_ref().zip(self.node(node));
        process.is_some_and(|(it, node)| node.is_in_outage(self.now + it.clock_offset))
    }

    /// Gives the node a monthly allowance, of which so much is `used`. If the node rests, it is for
    /// the scenario to restart it.
    pub fn set_allowance(&mut self, node: HostId, limit: u64, used: u64) {
        self.tell(format_args!("{node:?} has used {used} of {limit} bytes"));
        let allowance = Allowance::new(Some(limit), used, self.hours_left());
        if self.host_mut(node).volunteer_mut().allowance.replace(allowance).is_none() {
            self.queue.push(self.now, Event::Meter(node));
        }
    }

    /// The node's allowance, if it has been given one.
    pub fn allowance(&self, node: HostId) -> Option<&Allowance> {
        self.host(node).volunteer.as_ref()?.allowance.as_ref()
    }

    fn hours_left(&self) -> u32 {
        MONTH_HOURS.saturating_sub((self.now.0.as_secs() / 3600) as u32)
    }

    pub(super) fn follow_allowance(&mut self, node: HostId) {
        self.queue.push(self.now + LOOK_EVERY, Event::Meter(node));
        let (hours_left, standing) = (self.hours_left(), self.standing(node));
        let (is_in_outage, age) = (self.is_in_outage(node), self.now.0);
        let Some(allowance) = &mut self.host_mut(node).volunteer_mut().allowance else { return };
        allowance.set_hours_left(hours_left);
        (allowance.is_in_outage, allowance.month_age) = (is_in_outage, age);
        match (allowance.level(), standing) {
            (Level::Ample | Level::Low, _) | (_, None) => {}
            (Level::Spent, _) | (_, Some(Standing::Left)) => self.kill(node),
            (Level::SteppingAside, _) => self.input(node, Input::Leave),
        }
    }

    /// The allowance of `host`, and the source of `peer` if that is a stranger to it.
    fn meter(&mut self, host: HostId, peer: HostId) -> Option<(&mut Allowance, Option<Source>)> {
        self.allowance(host)?;
        let (section, peer) = (self.node(host)?.section(), self.host(peer));
        let is_member = section.is_some_and(|section| section.knows(&peer.key));
        let stranger = (!is_member).then(|| Source::of(Some(peer.socket().ip())));
        Some((self.host_mut(host).volunteer_mut().allowance.as_mut()?, stranger))
    }

    /// Counts a message at both ends. Says false if either will not talk to the other.
    ///
    /// There are no connections here, so whoever began an exchange is taken to have dialled.
    pub(super) fn count_traffic(&mut self, envelope: &Envelope, bytes: u64) -> bool {
        let Envelope { from, to, ref message, .. } = *envelope;
        let (dialler, dialled) = if message.response().is_some() { (to, from) } else { (from, to) };
        let is_for_custody = matches!(message.request(), Some(Request::Custody(_)))
            || matches!(message.response(), Some(Response::Custody(_)));
        let mut charges = Vec::new();
        for (host, peer) in [(dialler, dialled), (dialled, dialler)] {
            let Some((allowance, stranger)) = self.meter(host, peer) else { continue };
            let stranger = stranger.filter(|_| {
                !(host == dialler && (is_for_custody || allowance.excuse_dialled(bytes)))
            });
            if stranger.is_some_and(|source| allowance.shuts_out(source)) {
                return false;
            }
            charges.push((host, stranger));
        }
        for (host, stranger) in charges {
            let allowance = self.host_mut(host).volunteer_mut().allowance.as_mut();
            allowance.expect("it was just asked").count(stranger, bytes);
        }
        true
    }

    /// From now on the nodes take the classed reads of `gateway` to show a live grant, or none. A pass is the transport's.
    pub fn set_shows_grant(&mut self, gateway: HostId, shows: bool) {
        self.host_mut(gateway).shows_grant = shows;
    }

    /// Puts a refusal in the place of a chunk that the allowance of `node` does not give the asker. Other
    /// answers, and chunks that are stored, count towards the asker's share as far as that goes.
    pub(super) fn ration(&mut self, node: HostId, asked: &Asked, reply: &mut Reply) {
        let (weight, has_grant) = (self.setup.chunk_weight, self.host(asked.by).shows_grant);
        let chunk_bytes = self.network().params().chunk_bytes();
        let Some((allowance, Some(source))) = self.meter(node, asked.by) else { return };
        if is_read(&asked.request) {
            let reader = Reader { source, class: asked.request.class(), has_grant };
            let bytes = read_bytes(&reply.response).map(|bytes| bytes * weight);
            reply.response = allowance.ration(reader, reply.response.clone(), bytes);
            return;
        }
        limit_room(&mut reply.response, chunk_bytes, || {
            allowance.offer(source, chunk_bytes as u64) / weight
        });
        if let Some(bytes) = upload_bytes(&asked.request).filter(|_| is_stored(&reply.response)) {
            allowance.accept(source, bytes * weight);
        }
        allowance.give(source, codec::encoded_len(reply) as u64);
    }
}

//! Where one write stands with one holder.
//!
//! There are two ways to a holder: directly, and through another member, the *forwarder*. On each
//! the write asks without the bytes, is invited to send them, and sends them. The two run side by
//! side, so a direct call that is merely slow is never given up for the other. An overdue write also
//! *appeals*: it takes the second way through every elder at once.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chunk::BadChunk::Revoked;
use crate::io::back_off;
use crate::wire::{Refusal, Response};
use crate::{PublicKey, Signature, Time};

/// The first and the longest pause after a transfer that came to nothing. A node that has no memory
/// for a chunk turns it away only once it has begun to arrive, so quick retries feed an overload.
const PAUSES: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(16));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Direct,
    /// Through this forwarder.
    Via(PublicKey),
    /// Through this elder, as through all the others.
    Appeal(PublicKey),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum HolderStage {
    #[default]
    Idle,
    /// It has been asked for a receipt, without the bytes.
    Asked,
    /// It lacks the chunk and has room for it.
    Invited,
    Sending,
    /// Until the pause is over. It may have stored the chunk all the same.
    Failed,
}

#[derive(Debug, Default)]
pub(super) struct Holder {
    pub direct: HolderStage,
    pub forwarded: HolderStage,
    /// Whom `forwarded` goes through.
    pub forwarder: Option<PublicKey>,
    /// By the elder that each goes through.
    pub appeals: BTreeMap<PublicKey, HolderStage>,
    /// Whether a forwarder has said that it got nowhere with it.
    pub has_refused_forwarder: bool,
    /// Whether the last forwarder that failed did so by silence.
    pub was_forwarder_silent: bool,
    /// Whether its last try through a forwarder has brought a receipt.
    pub has_forwarder_served: bool,
    /// How often one has said so of the bytes.
    pub refused_transfers: usize,
    /// Its verified receipt.
    pub signature: Option<Signature>,
    /// Whether waiting is unlikely to get a receipt from it directly.
    pub needs_forwarder: bool,
    /// Whether it has said itself that it lacks room, and has given no receipt since.
    pub was_full: bool,
    /// Whether it has last said that this may be only because others are away.
    pub in_outage: bool,
    /// Whether it has said itself that the grant is revoked.
    pub says_revoked: bool,
    /// Whether its last direct failure was only that it was busy.
    pub was_busy: bool,
    /// Whether it had the chunk, or was being sent it, when the write started over.
    pub was_served: bool,
    /// Whether it has itself refused the bytes for lack of room.
    had_no_room_for_bytes: bool,
    /// For the direct way and then the other: the transfers that came to nothing, and until when
    /// the next must wait.
    wasted: [(u32, Time); 2],
}

impl Holder {
    pub fn stage(&mut self, way: Way) -> &mut HolderStage {
        match way {
            Way::Direct => &mut self.direct,
            Way::Via(_) => &mut self.forwarded,
            Way::Appeal(elder) => self.appeals.entry(elder).or_default(),
        }
    }

    /// Whether it has the chunk, or has room for it.
    pub fn is_willing(&self) -> bool {
        let willing = |stage| matches!(stage, HolderStage::Invited | HolderStage::Sending);
        let mut stages = [&self.direct, &self.forwarded].into_iter().chain(self.appeals.values());
        self.signature.is_some() || stages.any(|stage| willing(*stage))
    }

    pub fn is_sending(&self) -> bool {
        self.direct == HolderStage::Sending || self.forwarded == HolderStage::Sending
    }

    pub fn signed(&mut self, way: Way, signature: Signature) {
        (self.signature, self.was_full) = (Some(signature), false);
        self.needs_forwarder = way != Way::Direct;
        self.has_forwarder_served |= matches!(way, Way::Via(_));
        *self.stage(way) = HolderStage::Idle;
    }

    /// It has given an answer that is of no use, or none. `spread` is random, from 0 to 1.
    pub fn failed(&mut self, now: Time, way: Way, response: Option<&Response>, spread: f32) {
        use Refusal::{Busy, Full, NotResponsible, Starting};
        let was_sending = *self.stage(way) == HolderStage::Sending;
        if way != Way::Direct && response.is_some() {
            self.has_refused_forwarder = true;
            self.refused_transfers += usize::from(was_sending);
        }
        if let Way::Appeal(_) = way {
            // The invitation stands, or a liar could renew it so seldom that the elder would forget.
            *self.stage(way) = if was_sending { HolderStage::Invited } else { HolderStage::Failed };
            return;
        }
        if was_sending {
            let (count, until) = &mut self.wasted[usize::from(way != Way::Direct)];
            *until = now + back_off(PAUSES, *count).mul_f32(0.5 + spread);
            *count += 1;
        }
        *self.stage(way) = HolderStage::Failed;
        if way == Way::Direct {
            self.was_busy = matches!(response, Some(Response::Refused(Busy)));
            self.says_revoked |= response == Some(&Response::Refused(Refusal::Chunk(Revoked)));
            if let Some(Response::Lacks { in_outage, .. }) = response {
                self.in_outage = *in_outage;
            }
        }
        let is_full = matches!(
            response,
            Some(Response::Refused(Full) | Response::Lacks { makes_room: false, .. })
        );
        // A forwarder could say it of every holder, and so end a write that others would pass on.
        // And a holder that refuses the bytes may go by old news of the others' room, which that refusal
        // makes it renew. If it is full itself, it says so when it is asked again.
        if is_full && way == Way::Direct {
            self.was_full |= !was_sending || self.had_no_room_for_bytes;
            self.had_no_room_for_bytes |= was_sending;
        }
        match response {
            _ if is_full => self.needs_forwarder = true,
            // These pass by themselves, and going round them would only add to an overload.
            Some(Response::Refused(Busy | Starting | NotResponsible) | Response::Lacks { .. })
            | None => {}
            Some(_) => self.needs_forwarder = true,
        }
    }

    /// Drops its receipt, and any invitation that may be older than that.
    pub fn start_over(&mut self) {
        self.was_served |= self.signature.take().is_some() || self.is_sending();
        let ways = [&mut self.direct, &mut self.forwarded];
        for stage in ways.into_iter().chain(self.appeals.values_mut()) {
            if matches!(stage, HolderStage::Invited | HolderStage::Failed) {
                *stage = HolderStage::Idle;
            }
        }
    }

    /// The pause after a failure is over.
    pub fn allow_retry(&mut self, now: Time) {
        for (stage, (_, until)) in
            [&mut self.direct, &mut self.forwarded].into_iter().zip(self.wasted)
        {
            if *stage == HolderStage::Failed && until <= now {
                *stage = HolderStage::Idle;
            }
        }
    }
}

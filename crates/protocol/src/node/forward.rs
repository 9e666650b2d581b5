//! Passes a publisher's writes, confirmations and versions on to members that it cannot reach, or that refuse it.
//!
//! Receipts and confirmations are signed, so the publisher need not trust this node. The holder
//! sees an ordinary write from a member. If it refuses that too, this node complains to the elders.
//!
//! Anyone may ask, so what a stranger can make the node do is bounded:
//!
//! - A request goes only to a holder of the chunk or to an elder. A chunk must bear a stamp, and is sent
//!   only once the holder has told this node that it lacks it. A version must be signed, and be its name's next.
//! - Each source has a quota of requests, apart from those that get chunks stored. The holder takes
//!   them for a member's, so they could otherwise use up its [allowance](crate::allowance).
//! - What waits here is limited, and one source gets a quarter of it.
//! - A holder is sent one write at a time. It keeps room for that and for one request of this
//!   node's own, so strangers cannot make it look to this node as if it refused.
//! - The elders hear of one holder at most once in [`COMPLAIN_EVERY`].

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chunk::footprint;
use crate::custody::ForwardedWrite;
use crate::history::Invalid;
use crate::io::{CallId, CallResult, Context, Origin, Part, RequestId, Source};
use crate::network::Seating;
use crate::wire::{Confirmation, Forwarded, Receipt, Refusal, Reply, Response};
use crate::{Address, PublicKey, Time};

/// Requests that wait here or for an answer.
const MAX_OPEN: usize = 128;
/// No further write is taken once their chunks come to this.
const MAX_BYTES: usize = 16 << 20;
/// It takes this many sources to use all of that.
const SHARES: usize = 4;
/// An inquiry makes about one attempt in this time, so more complaints would add nothing.
const COMPLAIN_EVERY: Duration = Duration::from_secs(8);
/// A source may have so many requests passed on at once, and then one in this time. Through all members
/// of a section together that takes about 20 MB an hour from one holder.
const QUOTA: (u32, Duration) = (1024, Duration::from_secs(8));
/// What a chunk that gets stored earns back: a confirmation by each elder, and its own requests.
const EARNED_BY_A_CHUNK: u32 = Seating::MAX_ELDERS as u32 + 13;
/// Further sources share one quota.
const MAX_SOURCES: usize = 1024;

const NO_ANSWER: Response = Response::Refused(Refusal::NoAnswer);

#[derive(Debug)]
struct OpenRequest {
    id: RequestId,
    from: Origin,
    to: PublicKey,
    request: Forwarded,
    /// None while a write waits for its turn.
    call: Option<CallId>,
    /// Whether the holder has said that it lacks the chunk, and has room for it.
    is_invited: bool,
}

impl OpenRequest {
    fn is_write_to(&self, holder: &PublicKey) -> bool {
        self.to == *holder && matches!(self.request, Forwarded::Write { .. })
    }

    /// How it has ended, if it is a write to one who is still a holder.
    fn ended(&self, cx: &Context, response: Option<Response>) -> Option<ForwardedWrite> {
        let Forwarded::Write { address, chunk, .. } = &self.request else { return None };
        Some(ForwardedWrite {
            publisher: self.from,
            holder: holder(cx, &self.to, address)?,
            chunk: *address,
            has_bytes: chunk.is_some(),
            was_sent: self.is_invited,
            response,
        })
    }

    fn send(&mut self, cx: &mut Context) {
        let mut request = self.request.clone();
        if let Forwarded::Write { chunk, .. } = &mut request {
            chunk.take_if(|_| !self.is_invited);
        }
        let timeout = request.timeout();
        self.call = Some(cx.call(Part::Forwarder, self.to, request.into(), timeout));
    }
}

#[derive(Debug, Default)]
pub(super) struct Forwarder {
    /// Oldest first.
    open: Vec<OpenRequest>,
    complained: BTreeMap<PublicKey, Time>,
    quotas: Quotas,
}

/// When each source's quota will be whole again: the generic cell rate algorithm.
#[derive(Debug, Default)]
struct Quotas(BTreeMap<Source, Time>);

impl Quotas {
    fn take(&mut self, now: Time, source: Source) -> Result<(), Refusal> {
        let whole_at = self.of(now, source);
        if *whole_at - now >= QUOTA.1 * QUOTA.0 {
            return Err(Refusal::Busy);
        }
        *whole_at = now.max(*whole_at) + QUOTA.1;
        Ok(())
    }

    fn earn(&mut self, now: Time, source: Source) {
        let whole_at = self.of(now, source);
        whole_at.0 = whole_at.0.saturating_sub(QUOTA.1 * EARNED_BY_A_CHUNK);
    }

    fn of(&mut self, now: Time, source: Source) -> &mut Time {
        if self.0.len() >= MAX_SOURCES {
            self.0.retain(|_, whole_at| *whole_at > now);
        }
        let has_own = self.0.len() < MAX_SOURCES || self.0.contains_key(&source);
        self.0.entry(if has_own { source } else { Source::of(None) }).or_default()
    }
}

impl Forwarder {
    /// Answers now or later.
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: Origin,
        to: PublicKey,
        request: Forwarded,
    ) {
        let mut new = OpenRequest { id, from, to, request, call: None, is_invited: false };
        let admitted = self.admit(cx, &new);
        if let Err(refusal) = admitted.and_then(|()| self.quotas.take(cx.now, from.source())) {
            return cx.out.reply(id, Response::Refused(refusal));
        }
        if !(new.is_write_to(&to) && self.open.iter().any(|open| open.is_write_to(&to))) {
            new.send(cx);
        }
        self.open.push(new);
    }

    fn admit(&self, cx: &Context, new: &OpenRequest) -> Result<(), Refusal> {
        let is_responsible = match &new.request {
            Forwarded::Confirm { .. } | Forwarded::Publish(_) => cx.section.authority.has(&new.to),
            Forwarded::Write { address, .. } => holder(cx, &new.to, address).is_some(),
        };
        if !is_responsible || cx.member().is_none() || new.to == cx.key.public() {
            return Err(Refusal::NotResponsible);
        }
        // Also for a write without its chunk, so that the publisher does not send that in vain.
        let is_full = |open: &mut dyn Iterator<Item = &OpenRequest>, shares| {
            let (count, bytes) =
                open.fold((0, 0), |(n, b), o| (n + 1, b + o.request.chunk_bytes()));
            count >= MAX_OPEN / shares || new.is_write_to(&new.to) && bytes >= MAX_BYTES / shares
        };
        let mut theirs = self.open.iter().filter(|open| open.from.source() == new.from.source());
        if is_full(&mut self.open.iter(), 1) || is_full(&mut theirs, SHARES) {
            return Err(Refusal::Busy);
        }
        match &new.request {
            Forwarded::Write { address, chunk: Some(chunk), .. } => {
                chunk.verify(cx.network, *address).map_err(Refusal::Chunk)?;
                cx.check_grant(&chunk.stamp)
            }
            Forwarded::Publish(stamped) => {
                cx.section.check_version(cx.network, &stamped.version).map_err(Refusal::Invalid)?;
                if !stamped.verify(cx.network) {
                    return Err(Refusal::Invalid(Invalid::Forged));
                }
                cx.check_grant(&stamped.stamp)
            }
            _ => Ok(()),
        }
    }

    /// Passes the reply back. Gives the writes that have ended, each with whether the elders should
    /// look into its holder.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        id: CallId,
        result: CallResult,
    ) -> Vec<(ForwardedWrite, bool)> {
        let Some(at) = self.open.iter().position(|open| open.call == Some(id)) else {
            return Vec::new();
        };
        let (open, answered) = (&mut self.open[at], result.is_ok());
        let mut reply = result.unwrap_or(Reply { tip: cx.out.tip, response: NO_ANSWER });
        let said = reply.response.clone();
        if let (Forwarded::Write { chunk: Some(chunk), .. }, false) =
            (&open.request, open.is_invited)
            && let Response::Lacks { room, makes_room, .. } = reply.response
        {
            if room >= footprint(chunk.bytes.len() as u32) {
                open.is_invited = true;
                open.send(cx);
                return Vec::new();
            }
            reply.response =
                Response::Refused(if makes_room { Refusal::Busy } else { Refusal::Full });
        }
        let open = self.open.remove(at);
        let to = open.to;
        if !is_answer(cx, &to, &open.request, &reply.response) {
            reply.response = NO_ANSWER;
        } else if open.is_invited && matches!(reply.response, Response::Receipt(_)) {
            self.quotas.earn(cx.now, open.from.source());
        }
        let is_willing = match reply.response {
            Response::Lacks { room, .. } => {
                room >= footprint(cx.network.params().chunk_bytes() as u32)
            }
            ref other => matches!(other, Response::Receipt(_)),
        };
        let write = open.ended(cx, (reply.response != NO_ANSWER).then_some(said));
        cx.out.pass_back(open.id, reply);
        if !open.is_write_to(&to) {
            return Vec::new();
        }
        self.complained.retain(|_, at| cx.now - *at < COMPLAIN_EVERY);
        let complains = !is_willing && !self.complained.contains_key(&to);
        if complains {
            self.complained.insert(to, cx.now);
        }
        let mut ended = Vec::from_iter(write.map(|write| (write, complains)));
        if !answered {
            // Each of those would take as long to fail, and their publishers have other ways to try.
            for open in self.open.extract_if(.., |open| open.is_write_to(&to)) {
                cx.out.reply(open.id, NO_ANSWER);
                ended.extend(open.ended(cx, None).map(|write| (write, false)));
            }
        } else if let Some(next) = self.open.iter_mut().find(|open| open.is_write_to(&to)) {
            next.send(cx);
        }
        ended
    }
}

/// Whether `from` could honestly have answered `request` so. Nothing else is passed back. That goes
/// for a confirmation of another generation than this node's too, which it cannot check.
fn is_answer(cx: &Context, from: &PublicKey, request: &Forwarded, response: &Response) -> bool {
    match (request, response) {
        (&Forwarded::Write { address, nonce, .. }, Response::Receipt(signature)) => {
            cx.network.verify(from, &Receipt { address, nonce }, signature)
        }
        (&Forwarded::Confirm { nonce }, Response::Confirmed(signature)) => {
            cx.network.verify(from, &Confirmation { slot: cx.section.slot(), nonce }, signature)
        }
        (Forwarded::Write { chunk: None, .. }, Response::Lacks { .. })
        | (Forwarded::Publish(_), Response::Noted)
        | (_, Response::Refused(_)) => true,
        _ => false,
    }
}

/// The address of the adult with this key, if it is a holder of `chunk` in the node's section.
fn holder(cx: &Context, key: &PublicKey, chunk: &Address) -> Option<Address> {
    let mut holders = cx.section.holders(chunk).into_iter();
    let (address, _) = holders.find(|(_, holder)| holder == key)?;
    cx.section.prefix().covers(chunk).then_some(address)
}

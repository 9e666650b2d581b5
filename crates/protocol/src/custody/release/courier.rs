//! Sends chunks to adults that lack them.
//!
//! A node whose invite is revoked must show that a chunk under a revoked grant is no new one. So it
//! sends a [voucher](crate::custody::vouchers) along, once it knows that.

use std::collections::BTreeSet;
use std::time::Duration;

use super::peers::{Callee, Peers};
use crate::chunk::{BadChunk, Chunk};
use crate::custody::storage::{Purpose, Storage, Work};
use crate::custody::vouchers::Vouchers;
use crate::disk::{DiskOp, DiskResult, Done};
use crate::history::Join;
use crate::io::{CallId, CallResult, Context, DiskId};
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Refusal};
use crate::{Address, PublicKey};

/// For any call, and besides for a full page of addresses or a whole chunk, on a slow and busy link.
pub const TIMEOUTS: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));
/// Chunks that are on their way at once. Each goes to another adult, so three that stall leave a turn.
const AT_ONCE: usize = 4;
/// The most that wait for one adult: some seconds of a home link.
const QUEUE: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Stage {
    Waits,
    Loads,
    Loaded(Box<Chunk>),
    LoadsVoucher(Box<Chunk>, DiskId),
    Sent(CallId),
}

#[derive(Clone, Debug)]
struct Parcel {
    address: Address,
    to: Callee,
    needs_voucher: bool,
    stage: Stage,
}

impl Parcel {
    fn chunk_for(&self, read: DiskId) -> Option<Box<Chunk>> {
        let Stage::LoadsVoucher(chunk, id) = &self.stage else { return None };
        (*id == read).then(|| chunk.clone())
    }

    fn post(&mut self, cx: &mut Context, peers: &Peers, len: usize, store: Request) {
        let timeout = TIMEOUTS.1.mul_f64(len as f64 / cx.network.params().chunk_bytes() as f64);
        self.stage = Stage::Sent(peers.call(cx, self.to, store, TIMEOUTS.0 + timeout));
    }
}

#[derive(Clone, Debug, Default)]
pub struct Courier {
    /// Shows the holders that this is a node, and no publisher whose grant has been revoked.
    pub join: Option<Box<Join>>,
    parcels: Vec<Parcel>,
    /// The chunks that have been refused as revoked, until `handoff` has asked who misses them.
    pub refused: BTreeSet<Address>,
}

impl Courier {
    pub fn is_busy(&self) -> bool {
        self.parcels.len() >= AT_ONCE
    }

    /// Says whether the chunk will be sent.
    pub fn send(&mut self, address: Address, to: Callee) -> bool {
        let mut queue = self.parcels.iter().filter(|it| it.to.0 == to.0);
        let takes = queue.clone().count() < QUEUE && queue.all(|it| it.address != address);
        let parcel = Parcel { address, to, needs_voucher: false, stage: Stage::Waits };
        self.parcels.extend(takes.then_some(parcel));
        takes
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.parcels.iter().any(|parcel| parcel.stage == Stage::Sent(id))
    }

    /// The disk has read, or failed to read, a chunk that is to be sent.
    pub fn loaded(&mut self, address: Address, chunk: Option<Chunk>) {
        let is_for = |it: &mut Parcel| it.address == address && it.stage == Stage::Loads;
        let parcel = self.parcels.extract_if(.., is_for).next();
        let stage = chunk.map(|chunk| Stage::Loaded(chunk.into()));
        self.parcels.extend(parcel.zip(stage).map(|(parcel, stage)| Parcel { stage, ..parcel }));
    }

    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        peers: &mut Peers,
        vouchers: &Vouchers,
    ) {
        let under_way = self.parcels.iter().filter(|parcel| parcel.stage != Stage::Waits);
        let mut busy = Vec::from_iter(under_way.map(|parcel| parcel.to.0));
        for parcel in &mut self.parcels {
            let Parcel { address, to, needs_voucher, stage } = parcel;
            let address = *address;
            if *stage == Stage::Waits && busy.len() < AT_ONCE && !busy.contains(&to.0) {
                busy.push(to.0);
                *stage = Stage::Loads;
                storage.submit(cx, address, Work::Check, Purpose::HandOver);
            } else if let Stage::Loaded(chunk) = stage {
                // A holder with a small allowance shuts a stranger out for one large upload that it refuses.
                let invite = self.join.as_ref().map(|join| join.invitation.credential(cx.network));
                *needs_voucher |= invite.is_some_and(|invite| cx.notices.has_revoked(invite))
                    && cx.notices.has_revoked(chunk.stamp.credential());
                // Any of them, as this node may not have heard that a signer is revoked.
                let live = Vec::from_iter(vouchers.live(&address).filter(|_| *needs_voucher));
                let (chunk, join) = (chunk.clone(), self.join.clone());
                if let Some((id, _)) = peers.nonces.rng().choice(live) {
                    *stage = Stage::LoadsVoucher(chunk, cx.out.disk(DiskOp::ReadVoucher(id)));
                } else {
                    parcel.post(
                        cx,
                        peers,
                        chunk.bytes.len(),
                        Request::Store { address, chunk, join },
                    );
                }
            }
        }
    }

    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.parcels.iter().any(|parcel| parcel.chunk_for(id).is_some())
    }

    /// The disk has read, or failed to read, a voucher.
    pub fn handle_disk(&mut self, cx: &mut Context, peers: &Peers, id: DiskId, result: DiskResult) {
        let found = self.parcels.iter_mut().find_map(|it| Some((it.chunk_for(id)?, it)));
        let Some((chunk, parcel)) = found else { return };
        let (address, len) = (parcel.address, chunk.bytes.len());
        let store = match result {
            Ok(Done::Voucher(voucher)) => Request::StoreVouched { address, chunk, voucher },
            _ => Request::Store { address, chunk, join: self.join.clone() },
        };
        parcel.post(cx, peers, len, store);
    }

    /// Gives the chunk and the adult, if that says that it has stored it.
    pub fn handle_reply(
        &mut self,
        cx: &Context,
        (peers, vouchers): (&mut Peers, &Vouchers),
        id: CallId,
        result: &CallResult,
    ) -> Option<(Address, PublicKey)> {
        let parcel = self.parcels.extract_if(.., |it| it.stage == Stage::Sent(id)).next()?;
        let Parcel { address, to, .. } = parcel;
        match result.as_ref().map(|reply| &reply.response) {
            Ok(wire::Response::Custody(Response::Noted { .. })) => return Some((address, to.0)),
            // That is about one chunk. If the adult were passed over for the others, they would go to
            // more adults that are not their keepers, and so on for ever.
            Ok(wire::Response::Refused(Refusal::NotResponsible)) => return None,
            Ok(wire::Response::Refused(Refusal::Chunk(BadChunk::Revoked))) => {
                self.refused.insert(address);
                if !parcel.needs_voucher && vouchers.live(&address).next().is_some() {
                    self.parcels.push(Parcel {
                        needs_voucher: true,
                        stage: Stage::Waits,
                        ..parcel
                    });
                }
            }
            // The others would fare no better, and each might take a turn for a whole timeout.
            _ => self.parcels.retain(|it| it.to.0 != to.0),
        }
        peers.note(cx, to, result);
        None
    }
}

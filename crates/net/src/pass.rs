//! How a publisher tells a node that it is one, before its first upload.
//!
//! An upload holds its room from its first byte, so a few strangers who send slowly could hold all of it,
//! and they look like publishers on slow links. The chunk's stamp does not tell them apart, as anyone can
//! copy one. A *pass* does: it is a stamp on the key of the connection. It travels once on each, as the
//! payload of a ping, and neither machine knows of it. Those who have shown one have some room of their
//! own, and their own part of an allowance's trust. It permits nothing: each chunk is judged as ever.
//!
//! A gateway shows a pass too, so that its people may borrow from the allowance. That one travels inside its first
//! reads, which must not wait for a ping, and may be from a grant that writes nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use sectionstore_protocol::notice::Credential;
use sectionstore_protocol::wire::{Call, Request};
use sectionstore_protocol::{Address, Grant, Hash, Network, PublicKey, Stamp, codec};

use crate::fault::Fault;
use crate::frame::{self, Frame};
use crate::sync::lock;

/// The grant that a party uploads under, if any. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Publishing(Arc<Mutex<Option<Grant>>>);

impl Publishing {
    /// It counts for the connections that have not shown another.
    pub fn set(&self, grant: Grant) {
        *lock(&self.0) = Some(grant);
    }

    /// For the party with this `key`.
    pub(crate) fn pass(&self, network: &Network, key: PublicKey) -> Option<Stamp> {
        lock(&self.0).as_ref().map(|grant| grant.stamp(network, subject(key)))
    }
}

/// The grant that a party's classed reads show, if any. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Reading(Arc<Mutex<Option<Passes>>>);

#[derive(Debug)]
struct Passes {
    grant: Grant,
    /// One for each of the party's few keys.
    signed: BTreeMap<PublicKey, Stamp>,
}

impl Reading {
    /// It counts for the connections that have not shown another.
    pub fn set(&self, grant: Grant) {
        *lock(&self.0) = Some(Passes { grant, signed: BTreeMap::new() });
    }

    /// Whether there is one.
    pub fn is_set(&self) -> bool {
        lock(&self.0).is_some()
    }

    /// Puts the pass for our `key` in `call` if that is a classed read, and says whether it has.
    pub(crate) fn attach(&self, network: &Network, key: PublicKey, call: &mut Call) -> bool {
        let Request::ReadAs(read) = &mut call.request else { return false };
        let Some(Passes { grant, signed }) = &mut *lock(&self.0) else { return false };
        let pass = signed.entry(key).or_insert_with(|| grant.stamp(network, subject(key)));
        read.pass = Some(Box::new(*pass));
        true
    }
}

/// No chunk has this address, so no chunk's stamp is a pass.
fn subject(key: PublicKey) -> Address {
    Address(Hash::of("pass", &key).0)
}

/// The grant behind `pass`, if that is genuine and for `key`.
pub fn check(network: &Network, pass: &Stamp, key: PublicKey) -> Option<Credential> {
    pass.verify(network, subject(key)).then(|| pass.credential())
}

/// The same for a reader's.
pub fn check_readers(network: &Network, pass: &Stamp, key: PublicKey) -> Option<Credential> {
    pass.verify_for_reading(network, subject(key)).then(|| pass.credential())
}

pub fn frame(protocol: u32, pass: &Stamp) -> Frame {
    let ping = Call { known: Default::default(), request: Request::Ping };
    Frame::with_payload(protocol, &ping, codec::encode(pass).into())
}

/// The ping and the pass in a frame's two parts.
pub fn assemble(protocol: u32, message: &[u8], payload: Bytes) -> Result<(Call, Stamp), Fault> {
    let call: Call = frame::assemble(protocol, message, Bytes::new())?;
    let pass = codec::decode(&payload).ok().filter(|_| call.request == Request::Ping);
    Ok((call, pass.ok_or(Fault::Malformed)?))
}

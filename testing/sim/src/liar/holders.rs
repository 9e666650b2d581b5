//! Liars about chunks.

use std::time::Duration;

use bytes::Bytes;
use sectionstore_protocol::PublicKey;
use sectionstore_protocol::wire::{Receipt, Refusal, Reply, Request, Response, custody};

use super::{Liar, Lies};
use crate::Message;

/// Sends wrong bytes whenever it sends any of a chunk.
#[derive(Debug)]
pub struct Corrupter;

impl Liar for Corrupter {
    fn reply(&mut self, cx: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        if let Some(content) = content(&mut reply.response).filter(|bytes| !bytes.is_empty()) {
            let mut wrong = content.to_vec();
            wrong[cx.rng.usize(..content.len())] ^= 1;
            *content = wrong.into();
        }
        if let Response::Custody(custody::Response::Chunks { more, .. }) = &mut reply.response {
            more.iter_mut()
                .for_each(|(_, chunk)| chunk.bytes = [&chunk.bytes, &[0][..]].concat().into());
        }
        Some(reply)
    }

    fn sends_bundles(&self) -> bool {
        true
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Takes this long over sending any of a chunk.
#[derive(Debug)]
pub struct Trickler(pub Duration);

impl Liar for Trickler {
    fn reply(&mut self, cx: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        if content(&mut reply.response).is_some() {
            cx.delay = self.0;
        }
        Some(reply)
    }

    fn sends_bundles(&self) -> bool {
        true
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Gives receipts for chunks and lists them, but never produces one.
#[derive(Debug)]
pub struct Pretender;

impl Liar for Pretender {
    fn reply(&mut self, cx: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        match *request {
            Request::Write { address, nonce, .. } => {
                let receipt = cx.network.sign(cx.key, &Receipt { address, nonce });
                reply.response = Response::Receipt(receipt);
            }
            Request::Read { .. } => reply.response = Response::Absent,
            _ if content(&mut reply.response).is_some() => {
                reply.response = Response::Custody(custody::Response::Missing);
            }
            _ => {}
        }
        Some(reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Answers probes, but stores nothing that it is sent, and fetches nothing.
#[derive(Debug)]
pub struct Refuser;

impl Liar for Refuser {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let refusal = Reply { tip: cx.tip(), response: Response::Refused(Refusal::DiskFailed) };
        let about_chunks = matches!(
            message.request()?,
            Request::Write { .. } | Request::Read { .. } | Request::Custody(_)
        );
        about_chunks.then_some(refusal)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// The bytes of a chunk that `response` carries.
fn content(response: &mut Response) -> Option<&mut Bytes> {
    match response {
        Response::Whole(bytes) => Some(bytes),
        Response::Custody(
            custody::Response::Chunk(chunk) | custody::Response::Chunks { first: chunk, .. },
        ) => Some(&mut chunk.bytes),
        Response::Slice(slice) | Response::Custody(custody::Response::Proof(slice)) => {
            Some(&mut slice.encoded)
        }
        _ => None,
    }
}

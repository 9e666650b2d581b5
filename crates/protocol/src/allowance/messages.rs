//! What a message is to an allowance.

use crate::chunk::footprint;
use crate::wire::{Forwarded, Metered, ReadAnswer, Request, Response, custody};

/// Whether `request` asks for a chunk's bytes.
pub fn is_read(request: &Request) -> bool {
    request.read().is_some() || matches!(request, Request::Custody(it) if it.fetch().is_some())
}

/// The bytes of a chunk that `response` brings a reader, if it is such a one. Proofs of a copy are
/// not, as an audit must be able to count the copies of a node that is low.
pub fn read_bytes(response: &Response) -> Option<u64> {
    match response {
        Response::Whole(bytes)
        | Response::Metered(Metered { answer: ReadAnswer::Whole(bytes), .. }) => {
            Some(bytes.len() as u64)
        }
        Response::Slice(slice)
        | Response::Metered(Metered { answer: ReadAnswer::Slice(slice), .. }) => {
            Some(slice.encoded.len() as u64)
        }
        Response::Custody(custody::Response::Chunk(chunk)) => Some(chunk.bytes.len() as u64),
        Response::Custody(custody::Response::Chunks { first, more }) => {
            let all = more.iter().map(|(_, chunk)| chunk).chain([&**first]);
            Some(all.map(|chunk| chunk.bytes.len() as u64).sum())
        }
        _ => None,
    }
}

/// Whether `request` is one of those of which an audit, or a node of another section, sends thousands.
pub fn is_check(request: &Request) -> bool {
    use custody::Request::{List, Lost, LostStamp, Prove, Stamp};
    matches!(
        request,
        Request::Custody(
            Prove { .. } | Stamp { .. } | LostStamp { .. } | List { .. } | Lost { .. }
        )
    )
}

/// The bytes of the chunk that `request` brings the node, if it is such a one.
pub fn upload_bytes(request: &Request) -> Option<u64> {
    match request {
        Request::Write { chunk, .. }
        | Request::Forward { request: Forwarded::Write { chunk, .. }, .. } => {
            chunk.as_ref().map(|chunk| chunk.bytes.len() as u64)
        }
        Request::Custody(
            custody::Request::Store { chunk, .. } | custody::Request::StoreVouched { chunk, .. },
        ) => Some(chunk.bytes.len() as u64),
        _ => None,
    }
}

/// Whether `response` to such a request says that the chunk is stored.
pub fn is_stored(response: &Response) -> bool {
    matches!(response, Response::Receipt(_) | Response::Custody(custody::Response::Noted { .. }))
}

/// Has a `response` that names its room name no more than the allowance [offers](super::Allowance::offer).
pub fn limit_room(response: &mut Response, chunk_bytes: usize, offer: impl FnOnce() -> u64) {
    let Response::Lacks { room, makes_room, .. } = response else { return };
    match offer() {
        offered if offered >= *room => {}
        room if room < footprint(chunk_bytes as u32) => *response = Response::Rationed { room },
        // The next hour makes room, so the publisher must not take the disk for full.
        offered => (*room, *makes_room) = (offered, true),
    }
}

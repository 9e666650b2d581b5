//! Reading a chunk in pieces from a node that has no room to hold all of it.
//!
//! A reply holds its room until the reader has it, and there is room for 28 whole chunks. So that many
//! sources that read slowly would have all others refused. A node therefore tells a source that holds
//! nothing that it is [crowded](Fault::Crowded), and the reader asks again for one piece after the other.
//! Each piece is a call of its own: the same request, with the piece's offset as its payload. The node keeps
//! nothing between them, and neither machine knows of any of this.
//!
//! No number of slow readers keeps a piece out, as there is room for one for each connection that strangers
//! may have, and the [quota](crate::peers::quota) takes it from whoever has more.

use std::time::Duration;

use bytes::Bytes;
use sectionstore_protocol::wire::{Call, Reply, Request, Versioned};
use tokio::time::sleep;

use crate::fault::Fault;
use crate::frame::{self, FrameMessage};

/// Of a reply's payload. A shorter piece is the last.
pub const PIECE_BYTES: usize = 48 * 1024;
/// A source's other reads may hold its place. This is about the time that one of their pieces takes.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Whether the reply to `request` can be had in pieces. It must be the same each time.
pub fn can_be_cut(request: &Request) -> bool {
    request.read().is_some()
}

/// The call in a frame's two parts, and the offset of the piece that it asks for, if it does.
pub fn assemble(
    protocol: u32,
    message: &[u8],
    payload: Bytes,
) -> Result<(Call, Option<u32>), Fault> {
    if let Ok(offset) = payload[..].try_into()
        && let Ok(call) = Call::decode_in(protocol, message)
        && can_be_cut(&call.request)
    {
        return Ok((call, Some(u32::from_le_bytes(offset))));
    }
    Ok((frame::assemble(protocol, message, payload)?, None))
}

/// Leaves only the piece at `offset` in `reply`. It is copied, or it would keep the whole in memory.
pub fn cut(reply: &mut Reply, offset: u32) {
    if let Some(whole) = reply.payload() {
        let rest = whole.get(offset as usize..).unwrap_or_default();
        *whole = Bytes::copy_from_slice(&rest[..rest.len().min(PIECE_BYTES)]);
    }
}

/// Puts together a reply of at most `max_bytes`, whose pieces `ask` gives. The caller must limit the time.
pub async fn gather<F: Future<Output = Result<Reply, Fault>>>(
    max_bytes: usize,
    ask: impl Fn(u32) -> F,
) -> Result<Reply, Fault> {
    let mut whole = Vec::new();
    while whole.len() <= max_bytes {
        let mut reply = match ask(whole.len() as u32).await {
            Err(Fault::Crowded) => {
                sleep(ASK_AGAIN_AFTER).await;
                continue;
            }
            reply => reply?,
        };
        // The node may have lost the chunk meanwhile, or have become busy.
        let Some(piece) = reply.payload() else { return Ok(reply) };
        whole.extend_from_slice(piece);
        if piece.len() < PIECE_BYTES {
            *piece = whole.into();
            return Ok(reply);
        }
    }
    Err(Fault::Malformed)
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::wire::Response;

    use super::*;

    fn reply(len: usize) -> Reply {
        let bytes = (0..len).map(|at| (at % 251) as u8).collect();
        Reply { tip: Default::default(), response: Response::Whole(bytes) }
    }

    #[tokio::test]
    async fn pieces_make_up_the_whole_and_a_liars_do_not_go_on_for_ever() {
        for len in [0, 1, PIECE_BYTES - 1, PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES] {
            let piece = |offset| async move {
                let mut piece = reply(len);
                cut(&mut piece, offset);
                Ok(piece)
            };
            assert!(gather(3 * PIECE_BYTES, piece).await == Ok(reply(len)), "{len}");
        }
        let endless = gather(3 * PIECE_BYTES, |_| async { Ok(reply(PIECE_BYTES)) });
        assert_eq!(endless.await, Err(Fault::Malformed));
    }
}

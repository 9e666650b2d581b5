//! How messages lie on their streams, against the bytes in `testing/fixtures`.

use sectionstore_fixtures::{Fixtures, variants};
use sectionstore_protocol::chunk::{BadChunk, Chunk};
use sectionstore_protocol::release::FIRST_PROTOCOL;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Call, Priority, Reply, Request, Response};
use sectionstore_protocol::{Address, Hash, Params, Stamp, codec};

use crate::frame::{self, Frame, FrameHeader};
use crate::parity::{Decoder, Encoder};
use crate::pass::{self, Publishing};
use crate::pieces::{self, PIECE_BYTES};

const MAX_BYTES: usize = 1 << 20;

fn reply(len: usize) -> Reply {
    let bytes = (0..len).map(|at| (at % 251) as u8).collect();
    Reply { tip: Default::default(), response: Response::Whole(bytes) }
}

#[test]
fn frames_of_every_priority_have_their_committed_bytes() {
    use Priority::*;
    let write =
        |priority: &Priority| Frame::new(FIRST_PROTOCOL, *priority, reply(3)).parts.concat();
    let read = |bytes: &[u8]| {
        let (header, rest) = bytes.split_at(FrameHeader::BYTES);
        let header = FrameHeader::decode(header, MAX_BYTES).ok()?;
        let (message, payload) = rest.split_at(header.message_len);
        let read = frame::assemble(FIRST_PROTOCOL, message, payload.to_vec().into());
        (read == Ok(reply(3))).then_some(header.priority)
    };
    let mut fixtures = Fixtures::default();
    fixtures.check("frames", &[Agreement, Reader, Urgent, Spare, Scrub], write, read);
    fixtures.assert_complete(&[variants::<Priority>()]);
}

#[test]
fn a_call_for_a_piece_has_its_committed_bytes() {
    let request = Request::Read { address: Address([7; 32]), range: None };
    let call = Call { known: Default::default(), request };
    let write = |offset: &u32| Frame::for_piece(FIRST_PROTOCOL, &call, *offset).parts.concat();
    let read = |bytes: &[u8]| {
        let (header, rest) = bytes.split_at(FrameHeader::BYTES);
        let (message, payload) =
            rest.split_at(FrameHeader::decode(header, MAX_BYTES).ok()?.message_len);
        let (read, offset) =
            pieces::assemble(FIRST_PROTOCOL, message, payload.to_vec().into()).ok()?;
        offset.filter(|_| read == call)
    };
    Fixtures::default().check("pieces", &[PIECE_BYTES as u32], write, read);
}

#[test]
fn a_pass_has_its_committed_bytes_and_is_only_for_its_own_key() {
    // The signatures depend on these, and the defaults may change.
    let params = Params { elders: 4, split_at: 8, merge_at: 7, spares: 2, chunk_kib: 64 };
    let (cast, publishing) = (Cast::new(params), Publishing::default());
    let [own, other] = [0, 1].map(|number| key("client", number).public());
    publishing.set(cast.grant());
    let pass = publishing.pass(&cast.network, own).unwrap();
    let write = |pass: &Stamp| pass::frame(FIRST_PROTOCOL, pass).parts.concat();
    let read = |bytes: &[u8]| {
        let (header, rest) = bytes.split_at(FrameHeader::BYTES);
        let (message, payload) =
            rest.split_at(FrameHeader::decode(header, MAX_BYTES).ok()?.message_len);
        Some(pass::assemble(FIRST_PROTOCOL, message, payload.to_vec().into()).ok()?.1)
    };
    Fixtures::default().check("pass", &[pass], write, read);
    let checked = [own, other].map(|key| pass::check(&cast.network, &pass, key));
    assert_eq!(checked, [Some(cast.grant().credential()), None]);
}

/// Every node that a publisher uploads to gets a pass, and anyone can have a file stamped by a gateway.
#[test]
fn a_pass_is_no_chunks_stamp_even_if_the_chunk_is_what_was_hashed_for_it() {
    let (cast, publishing) = (Cast::new(Params::default()), Publishing::default());
    let key = key("client", 0).public();
    publishing.set(cast.grant());
    let stamp = publishing.pass(&cast.network, key).unwrap();
    let chunk = Chunk { stamp, bytes: codec::encode(&("pass", key)).into() };
    let (subject, address) = (Address(Hash::of("pass", &key).0), Address::of_chunk(&chunk.bytes));
    assert_eq!(chunk.verify(&cast.network, subject), Err(BadChunk::WrongBytes));
    assert_eq!(chunk.verify(&cast.network, address), Err(BadChunk::Unstamped));
    let stamp = cast.grant().stamp(&cast.network, address);
    assert_eq!(pass::check(&cast.network, &stamp, key), None);
}

#[test]
fn a_long_reply_has_its_committed_parity() {
    let write = |reply: &Reply| {
        let frame = Frame::new(FIRST_PROTOCOL, Priority::Reader, reply.clone());
        let encoder = Encoder::new(&frame, 0.5);
        [encoder.data.concat(), encoder.parity().into()].concat()
    };
    // Its start is lost, so the second header and the parity are needed.
    let read = |stream: &[u8]| {
        let mut decoder = Decoder::new(MAX_BYTES);
        decoder.insert(1000, &stream[1000..]).ok()?;
        decoder.finish(FIRST_PROTOCOL).ok()
    };
    Fixtures::default().check("parity", &[reply(7500)], write, read);
}

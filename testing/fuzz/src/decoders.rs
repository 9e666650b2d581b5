//! Everything that is decoded from a peer, a user or a disk. The first byte picks the decoder.

use std::fmt::Debug;
use std::str::FromStr;
use std::sync::LazyLock;

use bytes::Bytes;
use sectionstore_protocol::Notices;
use sectionstore_protocol::chunk::{self, Chunk, Slice};
use sectionstore_protocol::client::{Client, Saved};
use sectionstore_protocol::map::Map;
use sectionstore_protocol::notice::{Checkpoint, Point};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::wire::{self, Call, Note, Priority, Reply};
use sectionstore_protocol::{
    Address, Grant, Invite, Network, Prefix, PublicKey, Ticket, Time, Zone, codec,
};
use sectionstore_sim::Message;

use crate::memory::bounded;
use crate::private::file::Shape;
use crate::private::folder::{self, Page, Run};
use crate::private::frame::{self, Frame, FrameHeader};
use crate::private::reference::Reference;
use crate::private::{chunk_file, range};
use crate::stage::{STAGE, Task};
use crate::{FileLink, FolderEntry, Link, manifest::Manifest, pick};

/// Gives none for input that it refuses.
type Decoder = fn(&[u8]) -> Option<()>;

const DECODERS: [Decoder; 13] = [
    framed::<Call>,
    reply,
    framed::<Note>,
    words,
    invite,
    manifest,
    checkpoint,
    saved_map,
    chunk_file,
    slice,
    http_range,
    relay_list,
    deny_list,
];

/// A chunk of three leaves, with its address.
static DATA: LazyLock<(Address, Vec<u8>)> = LazyLock::new(|| {
    let bytes: Vec<u8> = (0..40_000).map(|at| (at % 251) as u8).collect();
    (Address::of_chunk(&bytes), bytes)
});

/// A network, and the one notice that its steward has signed.
static RELAYS: LazyLock<(Network, Notices)> = LazyLock::new(|| {
    let cast = Cast::new(Default::default());
    let steward = cast.secret(&cast.network.genesis().steward);
    let list = vec![Relay { socket: "192.0.2.1:4920".parse().unwrap(), key: steward.public() }];
    let mut notices = Notices::default();
    notices.amend_steward(&cast.network, steward, |notice| notice.relays = list).unwrap();
    (cast.network.clone(), notices)
});

pub fn run(input: &[u8]) {
    if let [decoder, input @ ..] = input {
        pick(&DECODERS, *decoder)(input);
    }
}

fn framed<M: frame::FrameMessage + Clone + Debug + PartialEq>(input: &[u8]) -> Option<()> {
    let (header, rest) = input.split_at_checked(FrameHeader::BYTES)?;
    let most = wire::max_message_bytes(STAGE.captured.params());
    let header = FrameHeader::decode(header, most).ok()?;
    assert!(header.len() <= most);
    // Both parts are cut from the end, so that a mutation need not get the message's length right.
    let (message, payload) = rest.split_at(rest.len().saturating_sub(header.payload_len));
    let payload = Bytes::copy_from_slice(payload);
    let message: M = bounded(message, |bytes| frame::assemble(PROTOCOL, bytes, payload)).ok()?;
    let [head, payload] = Frame::new(PROTOCOL, header.priority, message.clone()).parts;
    let again = frame::assemble::<M>(PROTOCOL, &head[FrameHeader::BYTES..], payload);
    assert_eq!(again.unwrap(), message);
    Some(())
}

fn reply(input: &[u8]) -> Option<()> {
    let reply = input.get(FrameHeader::BYTES..).and_then(|bytes| postcard::from_bytes(bytes).ok());
    assert!(!matches!(reply, Some(Reply { response: wire::Response::Verified(_), .. })));
    framed::<Reply>(input)
}

fn words(input: &[u8]) -> Option<()> {
    fn reads<T: FromStr + ToString>(word: &str) -> bool {
        let again = |value: T| assert!(value.to_string().parse::<T>().is_ok());
        word.parse().map(again).is_ok()
    }
    let word = str::from_utf8(input).ok()?;
    let kinds = [
        reads::<Ticket>,
        reads::<Invite>,
        reads::<Grant>,
        reads::<Link>,
        reads::<Address>,
        reads::<Relay>,
        reads::<PublicKey>,
        reads::<Prefix>,
    ];
    _ = Zone::labelled(word);
    kinds.iter().any(|reads| reads(word)).then_some(())
}

/// What is behind a word's checksum. An invite holds a ticket.
fn invite(input: &[u8]) -> Option<()> {
    let invite: Invite = bounded(input, codec::decode).ok()?;
    let network = Network::new(invite.ticket.genesis.clone()).ok()?;
    invite.invitation().address(&network);
    Client::new(Time::default(), network, &invite.ticket, None, [0; 32])
        .locate(Time::default(), DATA.0);
    Some(())
}

/// A link, and the manifest that it is said to name.
fn manifest(input: &[u8]) -> Option<()> {
    let (link, chunk): (Link, _) = postcard::take_from_bytes(input).ok()?;
    let (shape, manifest) = (Shape { chunk_bytes: 1024 }, Manifest::decode(chunk).ok()?);
    match link {
        Link::File(file) => {
            let span = shape.top(&file).ok()?.pop().filter(|span| !span.is_data())?;
            let children = shape.children(&span, manifest).ok()?;
            assert_eq!(children.iter().map(|child| child.bytes).sum::<u64>(), span.bytes);
        }
        Link::Folder(folder) => {
            if let Page::Entries(entries) = Run::whole(folder).open(manifest).ok()? {
                let inside = |name: &String| {
                    std::path::Path::new(name).file_name().is_some_and(|last| last == &**name)
                };
                assert!(entries.iter().all(|entry| inside(&entry.name)));
            }
        }
    }
    Some(())
}

fn checkpoint(input: &[u8]) -> Option<()> {
    let checkpoint: Checkpoint = bounded(input, codec::decode).ok()?;
    assert!(sectionstore_protocol::map::tiles(Prefix::ROOT, checkpoint.points().keys().copied()));
    checkpoint.point(&Prefix::ROOT.last());
    static CAST: LazyLock<Cast> = LazyLock::new(|| Cast::new(Default::default()));
    let (mut notices, mut map) = (Notices::default(), Map::new(&CAST.network));
    CAST.sign_checkpoint(&mut notices, CAST.service(), checkpoint).ok()?;
    map.handle_notices(&notices);
    assert!(sectionstore_protocol::map::tiles(Prefix::ROOT, map.anchors().keys().copied()));
    Some(())
}

fn saved_map(input: &[u8]) -> Option<()> {
    let (saved, now): (Saved, _) = (codec::decode(input).ok()?, Time::default());
    let ticket = &STAGE.clients[0].ticket;
    Client::new(now, STAGE.captured.clone(), ticket, Some(saved), [0; 32])
        .read(now, DATA.0, None, 0);
    Some(())
}

fn chunk_file(input: &[u8]) -> Option<()> {
    let ((file_len, range), tail) = postcard::take_from_bytes(input).ok()?;
    let len = chunk_file::chunk_len(file_len)?;
    assert!(u64::from(len) < file_len);
    let tree = chunk_file::parse_tail(DATA.0, tail).map_or(tail, |(tree, _)| tree);
    Slice::cut(DATA.0, &DATA.1[..], len, tree, &range).ok().map(drop)
}

fn slice(input: &[u8]) -> Option<()> {
    let ((chunk_len, start, end), encoded): ((u32, u32, u32), _) =
        postcard::take_from_bytes(input).ok().filter(|((_, start, end), _)| start < end)?;
    let slice = Slice { chunk_len, encoded: Bytes::copy_from_slice(encoded) };
    let within = |at: u32| DATA.1.len().min(at as usize);
    assert_eq!(slice.verify(DATA.0, &(start..end)).ok()?, DATA.1[within(start)..within(end)]);
    Some(())
}

fn http_range(input: &[u8]) -> Option<()> {
    let (bytes, header) = postcard::take_from_bytes(input).ok()?;
    let range = range::select(str::from_utf8(header).ok()?, bytes).ok()??;
    assert!(range.start < range.end && range.end <= bytes);
    Some(())
}

/// What is in a ticket, and in a swap. Only the one that was signed is taken.
fn relay_list(input: &[u8]) -> Option<()> {
    let (relays, (network, signed)): (Notices, _) = (bounded(input, codec::decode).ok()?, &*RELAYS);
    let taken = Notices::newest(network, [&relays]);
    assert!(taken == *signed || taken == Notices::default() && relays != *signed);
    Some(())
}

/// `/copies`, `deny add` and `deny import` read such lines. Each means the same as the URL under which it is served.
fn deny_list(input: &[u8]) -> Option<()> {
    // A mutation would never keep a word's checksum, so `@` stands for a link.
    let link = Link::File(FileLink { bytes: 1, top: vec![DATA.0] }).to_string();
    let text = str::from_utf8(input).ok()?.replace('@', &link);
    let check = |line: Reference| {
        let served: Reference = line.url().parse().unwrap();
        assert!(served == line);
    };
    text.lines().filter_map(|line| line.parse().ok()).map(check).reduce(|(), ()| ())
}

/// Each sample, for every decoder that takes it. Every decoder must take one.
pub fn seeds() -> Vec<Vec<u8>> {
    let samples = [frames(), files(), outsiders(), relays()].concat();
    let seeds = |(number, decode): (u8, Decoder)| {
        let taken = samples.iter().filter(|sample| decode(sample).is_some());
        let seeds: Vec<_> = taken.map(|sample| [&[number], &sample[..]].concat()).collect();
        assert!(!seeds.is_empty(), "decoder {number} takes no sample");
        seeds
    };
    (0..).zip(DECODERS).flat_map(seeds).collect()
}

fn frames() -> Vec<Vec<u8>> {
    let nodes = STAGE.nodes.iter().flat_map(|scene| &scene.tape);
    let heard = nodes.chain(STAGE.clients.iter().flat_map(|scene| &scene.tape));
    let frames = heard.map(|heard| match heard.message.clone() {
        Message::Call(call) => Frame::new(PROTOCOL, Priority::Reader, call),
        Message::Reply(reply) => Frame::new(PROTOCOL, Priority::Reader, reply),
        Message::Note(note) => Frame::new(PROTOCOL, Priority::Agreement, note),
    });
    frames.map(|frame| frame.parts.concat()).collect()
}

fn files() -> Vec<Vec<u8>> {
    let ((address, data), len) = (&*DATA, DATA.1.len() as u32);
    let Task::Write(Chunk { stamp, .. }) = STAGE.clients[1].task.clone() else { panic!() };
    let tail = chunk_file::tail(*address, &Chunk { stamp, bytes: data.clone().into() });
    let file = Link::File(FileLink { bytes: 5000, top: vec![*address] });
    let children = Manifest::File { bytes: 5000, children: vec![*address; 5] };
    let mut samples = vec![
        file.to_string().into_bytes(),
        [codec::encode(&file), children.encode().into()].concat(),
        [codec::encode(&((data.len() + tail.len()) as u64, 0..10u32)), tail].concat(),
        b"\x64bytes=10-19".to_vec(),
        b"# A remark\n@/a b\nhttps://archive.example/a/@/a%20b/?x\n".to_vec(),
    ];
    for range in [0..10, 16_000..17_000, 39_990..50_000] {
        let slice = Slice::cut(*address, &data[..], len, &chunk::tree(data), &range).unwrap();
        samples.push([codec::encode(&(len, range)), slice.encoded.into()].concat());
    }
    for count in [2, 40] {
        let entries =
            (0..count).map(|at| FolderEntry { name: format!("{at:02}"), link: file.clone() });
        let mut top = Bytes::new();
        let link = folder::build(&Vec::from_iter(entries), 1024, &mut |page| {
            top = page;
            Ok(*address)
        });
        samples.push([codec::encode(&Link::Folder(link.unwrap())), top.into()].concat());
    }
    samples
}

fn outsiders() -> Vec<Vec<u8>> {
    let (network, invite) = (&STAGE.captured, &STAGE.nodes[0].disk.identity.invite);
    let client = Client::new(Time::default(), network.clone(), &invite.ticket, None, [0; 32]);
    let mut samples = vec![codec::encode(invite), codec::encode(&client.saved())];
    samples.extend([invite.to_string(), invite.ticket.to_string()].map(String::into_bytes));
    let mut map = Map::new(network);
    for (section, _) in &STAGE.history {
        // A section may be shown again after the other side of a split has moved on.
        map.adopt(section).ok();
        let points = map.anchors().iter().map(|(prefix, anchor)| {
            let (authority, generation, head) = (anchor.authority, anchor.generation, anchor.head);
            (*prefix, Point { authority, generation, head })
        });
        samples.push(codec::encode(&Checkpoint::new(points.collect()).unwrap()));
    }
    samples
}

/// The simulated network has none.
fn relays() -> Vec<Vec<u8>> {
    let (relays, tip) = (&RELAYS.1, Default::default());
    let swap = || Box::new(relays.swap(Some(&Default::default())));
    let call = Call { known: tip, request: wire::Request::Notices(swap()) };
    let reply = Reply { tip, response: wire::Response::Notices(swap()) };
    let frames = [
        Frame::new(PROTOCOL, Priority::Agreement, call),
        Frame::new(PROTOCOL, Priority::Agreement, reply),
    ];
    let words = [relays.steward().relays[0].to_string()].map(String::into_bytes);
    [&frames.map(|frame| frame.parts.concat())[..], &words, &[codec::encode(relays)]].concat()
}

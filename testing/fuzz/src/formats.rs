//! The formats of the fixtures, which have the variants that the simulated traffic lacks. The first byte picks one.

use futures_util::FutureExt;
use sectionstore_protocol::consensus::Logged;
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::history::{Entry, Section};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::map::Map;
use sectionstore_protocol::names::Version;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::{Call, Note, Reply, Versioned};
use sectionstore_protocol::{Address, Notices, Prefix, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::memory::bounded;
use crate::private::via::{self, Answer, Head};
use crate::stage::STAGE;
use crate::{Link, pick};

/// Gives none for input that it refuses.
type Decoder = fn(&[u8]) -> Option<()>;

const FORMATS: [(&[&str], Decoder); 12] = [
    (&["calls", "abroad-calls"], message::<Call>),
    (&["replies", "replies-5"], message::<Reply>),
    (&["notes", "notes-5"], message::<Note>),
    (&["notices", "notices-5", "abroad-notices"], notices),
    (&["directions"], |input| value::<Directions>(input).map(drop)),
    (&["entries"], |input| value::<Entry>(input).map(drop)),
    (&["sections"], |input| value::<Section>(input).map(drop)),
    (&["identities"], |input| value::<Identity>(input).map(drop)),
    (&["logged-votes"], |input| value::<Logged>(input).map(drop)),
    (&["versions"], |input| value::<Version>(input).map(|version| _ = version.address())),
    (&["via-heads"], |input| via_frame::<Head>(input).map(|head| _ = head.verify(&STAGE.captured))),
    (&["via-answers"], |input| via_frame::<Answer>(input).map(drop)),
];

pub fn run(input: &[u8]) {
    if let [format, input @ ..] = input {
        pick(&FORMATS, *format).1(input);
    }
}

fn value<T: Serialize + DeserializeOwned>(input: &[u8]) -> Option<T> {
    let value: T = bounded(input, codec::decode).ok()?;
    let bytes = codec::encode(&value);
    assert_eq!(codec::encode(&codec::decode::<T>(&bytes).unwrap()), bytes);
    Some(value)
}

/// A party of the previous protocol must be able to read it too.
fn message<T: Versioned>(input: &[u8]) -> Option<()> {
    let message: T = value(input)?;
    assert!(T::decode_in(PROTOCOL - 1, &message.encode_in(PROTOCOL - 1)).is_ok());
    Some(())
}

/// Every signature verifies, so these are followed as a client would follow them.
fn notices(input: &[u8]) -> Option<()> {
    let (network, chunk) = (&STAGE.captured, Address([7; 32]));
    let notices = Notices::newest(network, [&value(input)?]);
    let (mut takedowns, mut map) = (Takedowns::default(), Map::new(network));
    takedowns.follow(&notices);
    takedowns.of(&chunk);
    notices.lets_readers_have(&chunk, &notices);
    notices.floor(&notices.steward().abroad, &chunk.0);
    notices.root().seating(network.params());
    notices.root().release.iter().for_each(|release| _ = value::<Link>(&release.programs));
    map.handle_notices(&notices);
    assert!(sectionstore_protocol::map::tiles(Prefix::ROOT, map.anchors().keys().copied()));
    Some(())
}

fn via_frame<T: Serialize + DeserializeOwned + PartialEq>(input: &[u8]) -> Option<T> {
    let read = |mut bytes: &[u8]| via::read_frame::<T>(&mut bytes, 1 << 16).now_or_never()?.ok();
    // A mutation seldom gets the frame's length right.
    let frame = read(input).or_else(|| value(input.get(4..)?))?;
    assert!(read(&via::frame(&frame)).as_ref() == Some(&frame));
    Some(frame)
}

/// The samples of a fixture. Between them, they have every variant of every enum.
pub fn samples(name: &str) -> Vec<Vec<u8>> {
    let path = format!("{}/../fixtures/data/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    let byte = |hex| u8::from_str_radix(str::from_utf8(hex).unwrap(), 16).unwrap();
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines.map(|line| line.as_bytes().chunks(2).map(byte).collect()).collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (number, (names, decode)) in (0..).zip(FORMATS) {
        for sample in names.iter().flat_map(|name| samples(name)) {
            assert!(decode(&sample).is_some(), "a sample of {names:?} is refused");
            seeds.push([&[number], &sample[..]].concat());
        }
    }
    seeds
}

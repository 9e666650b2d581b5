//! What a gateway reads in a saved file: its type, its words and an image's size.

#[path = "../../../crates/gateway/src/content/dimensions.rs"]
mod dimensions;
#[allow(dead_code)]
#[path = "../../../crates/gateway/src/content/media.rs"]
pub(crate) mod media;
#[allow(dead_code)]
#[path = "../../../crates/gateway/src/search/text/mod.rs"]
mod text;
#[allow(dead_code)]
#[path = "../../../crates/gateway/src/search/unsearched.rs"]
mod unsearched;

use std::fs;
use std::ops::Range;

use bytes::Bytes;
use futures_util::{FutureExt, Stream, stream};

use self::text::Format;
use self::unsearched::Unsearched;
use crate::{Error, FileLink};

/// Stands in for the client's. Every link leads to these bytes.
pub(crate) struct Reader(Bytes);

impl Reader {
    fn read(&self, _: &FileLink, at: Range<u64>) -> impl Stream<Item = Result<Bytes, Error>> {
        stream::iter([Ok(self.0.slice(at.start as usize..at.end as usize))])
    }
}

pub fn run(file: &[u8]) {
    let link = FileLink { bytes: file.len() as u64, top: Vec::new() };
    let label = media::labelled(media::kind(None, file), file, true);
    assert!(label.bytes().all(|byte| matches!(byte, b' '..=b'~')), "{label:?} fits no header");
    if label.starts_with("image/") {
        let (sizes, reader) = (dimensions::Sizes::new(), Reader(Bytes::copy_from_slice(file)));
        let size = sizes.of(&reader, &link, None).now_or_never().unwrap().unwrap();
        assert!(size.is_none_or(|(_, width, height)| width > 0 && height > 0));
        return;
    }
    for format in [Format::Html, Format::Xml, Format::Json] {
        let words = format.words(file).shown.text;
        assert!(words.len() <= 4 * file.len() && !words.contains(['\n', '\t']));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/records")).unwrap();
    files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}

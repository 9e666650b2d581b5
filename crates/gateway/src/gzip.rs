//! Compressing pages and listings. Records are always sent as they are.
//!
//! Each piece is deflated by itself, as `pigz` does it. A compressor takes over 200 KiB, and this way
//! a reader who stalls holds none.

use std::io::Write;

use axum::http::{HeaderMap, HeaderName, header};
use bytes::Bytes;
use flate2::write::DeflateEncoder;
use flate2::{Compression, Crc};

pub(crate) const ENCODING: [(HeaderName, &str); 1] = [(header::CONTENT_ENCODING, "gzip")];
/// What a page or a listing depends on, beside its URL.
pub(crate) const VARY: [(HeaderName, &str); 1] = [(header::VARY, "Accept, Accept-Encoding")];
/// RFC 1952, with no name, time or system.
const HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 255];

/// One response's stream.
pub(crate) struct Gzip {
    has_begun: bool,
    crc: Crc,
}

impl Gzip {
    /// None unless the request asks for it.
    pub fn accepted(headers: &HeaderMap) -> Option<Self> {
        let is_accepted = crate::html::accepts(headers, header::ACCEPT_ENCODING, "gzip");
        is_accepted.then(|| Self { has_begun: false, crc: Crc::new() })
    }

    pub fn piece(&mut self, text: &str, is_last: bool) -> Bytes {
        let has_begun = std::mem::replace(&mut self.has_begun, true);
        let start = if has_begun { Vec::new() } else { HEADER.to_vec() };
        self.crc.update(text.as_bytes());
        let mut encoder = DeflateEncoder::new(start, Compression::new(3));
        let written = encoder.write_all(text.as_bytes());
        let ended =
            written.and_then(|()| if is_last { encoder.try_finish() } else { encoder.flush() });
        ended.expect("writing to memory cannot fail");
        let mut piece = std::mem::take(encoder.get_mut());
        if is_last {
            piece.extend([self.crc.sum(), self.crc.amount()].map(u32::to_le_bytes).concat());
        }
        piece.into()
    }
}

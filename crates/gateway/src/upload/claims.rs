//! Makes sure that an upload's body is the whole file that its sender means.
//!
//! The gateway saves a body as it comes, and decodes nothing. So it refuses a request which says that
//! its body is a part of a file, or wraps one. What a request says of the file's length or checksum is
//! checked at the body's end, before the file's last chunk is saved.

use std::io;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, Version, header};
use bytes::Bytes;
use data_encoding::{BASE64_NOPAD, HEXLOWER_PERMISSIVE};
use futures_util::{Stream, stream};
use http_body_util::BodyExt;
use sha2::digest::DynDigest;

use crate::problem::Problem;

/// How the headers of uploads in several requests begin: tus, the IETF's draft, Google's, nginx's and S3's.
const IN_PARTS: [&str; 8] = [
    "range",
    "tus-",
    "upload-",
    "x-goog-upload-",
    "x-upload-",
    "x-content-range",
    "x-chunk",
    "x-amz-decoded-",
];
/// Headers with a list of `ALGORITHM=CHECKSUM`: those of RFC 3230 and RFC 9530, and Google's.
const CHECKSUM_LISTS: [&str; 4] = ["digest", "content-digest", "repr-digest", "x-goog-hash"];
/// Headers with one checksum, whose algorithm is the rest of their name.
const CHECKSUM_PREFIXES: [&str; 4] =
    ["content-", "x-checksum-", "x-amz-checksum-", "x-amz-content-"];

/// What a request says of its file.
pub(crate) struct Claims {
    bytes: Option<u64>,
    checksums: Vec<Checksum>,
}

struct Checksum {
    header: HeaderName,
    claimed: Vec<u8>,
    hasher: Box<dyn DynDigest + Send>,
}

impl Claims {
    pub fn of(request: &Parts) -> Result<Self, Problem> {
        let headers = &request.headers;
        // Its sender may mean the body to end with the connection, but the server takes it to have none.
        if request.version < Version::HTTP_11 && !headers.contains_key(header::CONTENT_LENGTH) {
            return Err(Problem::NoLength);
        }
        for (name, plain) in
            [(header::CONTENT_ENCODING, "identity"), (header::TRANSFER_ENCODING, "chunked")]
        {
            if items(headers, &name).any(|coding| !coding.eq_ignore_ascii_case(plain)) {
                return Err(Problem::Wrapped(name));
            }
        }
        let is_multipart = |kind: String| kind.to_ascii_lowercase().starts_with("multipart/");
        if items(headers, &header::CONTENT_TYPE).any(is_multipart) {
            return Err(Problem::Wrapped(header::CONTENT_TYPE));
        }
        // Uploaders in browsers number their pieces there, each in words of its own.
        if request.uri.query().is_some_and(|query| !query.is_empty()) {
            return Err(Problem::Part("a query".to_owned()));
        }
        let mut claims = Self { bytes: None, checksums: Vec::new() };
        for name in headers.keys() {
            let part = || Problem::Part(format!("the header {name}"));
            if IN_PARTS.iter().any(|start| name.as_str().starts_with(start)) {
                return Err(part());
            } else if name == header::CONTENT_RANGE {
                let range = Vec::from_iter(items(headers, name)).join(",");
                claims.bytes = Some(whole_length(&range).ok_or_else(part)?);
            }
            claims.checksums.extend(checksums(headers, name)?);
        }
        Ok(claims)
    }

    /// The body's bytes. They end with an error unless the claims hold.
    pub fn check(self, body: Body) -> impl Stream<Item = io::Result<Bytes>> {
        stream::try_unfold((self, body, 0), async |(mut claims, mut body, bytes)| {
            let Some(frame) = body.frame().await else { return claims.end(bytes).map(|()| None) };
            let piece = frame.map_err(io::Error::other)?.into_data().map_err(|_| {
                io::Error::other("a trailer cannot be checked: send the checksum as a header")
            })?;
            claims.checksums.iter_mut().for_each(|checksum| checksum.hasher.update(&piece));
            let bytes = bytes + piece.len() as u64;
            Ok(Some((piece, (claims, body, bytes))))
        })
    }

    fn end(self, bytes: u64) -> io::Result<()> {
        let differs = |header| {
            io::Error::other(format!("the body does not match its {header}: send the file again"))
        };
        if self.bytes.is_some_and(|claimed| claimed != bytes) {
            return Err(differs(header::CONTENT_RANGE));
        }
        self.checksums.into_iter().try_for_each(|Checksum { header, claimed, hasher }| {
            if *hasher.finalize() == *claimed { Ok(()) } else { Err(differs(header)) }
        })
    }
}

/// The members of a header's lists.
fn items(headers: &HeaderMap, name: &HeaderName) -> impl Iterator<Item = String> {
    let lists = headers.get_all(name).iter().flat_map(|list| list.as_bytes().split(|b| *b == b','));
    lists.map(|item| String::from_utf8_lossy(item).trim().to_owned()).filter(|it| !it.is_empty())
}

/// The length of the file, if `range` is all of it.
fn whole_length(range: &str) -> Option<u64> {
    let (last, length) = range.strip_prefix("bytes 0-")?.split_once('/')?;
    length.parse().ok().filter(|length| last.parse().ok() == u64::checked_sub(*length, 1))
}

/// The checksums in one header. A list may have unknown algorithms beside a known one.
fn checksums(headers: &HeaderMap, name: &HeaderName) -> Result<Vec<Checksum>, Problem> {
    let is_list = CHECKSUM_LISTS.contains(&name.as_str());
    let named = CHECKSUM_PREFIXES.iter().find_map(|start| name.as_str().strip_prefix(start));
    let named =
        named.filter(|rest| ["md", "sha", "crc", "xxh"].iter().any(|it| rest.starts_with(it)));
    if !is_list && named.is_none() {
        return Ok(Vec::new());
    }
    let (unusable, mut found) = (|| Problem::Checksum(name.clone()), Vec::<Checksum>::new());
    for item in items(headers, name) {
        let (algorithm, text) =
            named.map(|it| (it, &*item)).or(item.split_once('=')).ok_or_else(unusable)?;
        let Some(hasher) = hasher(algorithm) else { continue };
        let text = text.trim_matches([':', '=']).as_bytes();
        let is_hex = text.len() == 2 * hasher.output_size();
        let claimed = if is_hex { HEXLOWER_PERMISSIVE } else { BASE64_NOPAD }.decode(text).ok();
        let claimed = claimed.filter(|it| it.len() == hasher.output_size()).ok_or_else(unusable)?;
        // One for each algorithm, or a long header would have the body hashed a thousand times.
        match found.iter().find(|other| other.claimed.len() == claimed.len()) {
            Some(other) if other.claimed != claimed => return Err(unusable()),
            Some(_) => {}
            None => found.push(Checksum { header: name.clone(), claimed, hasher }),
        }
    }
    if found.is_empty() { Err(unusable()) } else { Ok(found) }
}

fn hasher(algorithm: &str) -> Option<Box<dyn DynDigest + Send>> {
    Some(match &*algorithm.to_ascii_lowercase().replace('-', "") {
        "md5" => Box::<md5::Md5>::default(),
        "sha" | "sha1" => Box::<sha1::Sha1>::default(),
        "sha256" => Box::<sha2::Sha256>::default(),
        "sha512" => Box::<sha2::Sha512>::default(),
        _ => return None,
    })
}

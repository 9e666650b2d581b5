//! Keys as paths, and what is kept of an object beside its bytes.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use axum::http::{HeaderMap, HeaderName, header};
use s3s::dto::{ETag, ETagCondition, Timestamp};
use sectionstore_client::{Attributes, Error, Link, MAX_NESTING, Reader};
use sectionstore_protocol::{Hash, codec};
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::refusal::{Answer, refuse};
use crate::conditions::{Date, Validators};

/// The headers that are kept with an object, beside its metadata.
const KEPT: [HeaderName; 6] = [
    header::CONTENT_TYPE,
    header::CONTENT_ENCODING,
    header::CONTENT_DISPOSITION,
    header::CONTENT_LANGUAGE,
    header::CACHE_CONTROL,
    header::EXPIRES,
];
/// S3's limit on a request's headers.
const MOST_KEPT_BYTES: usize = 8 * 1024;

/// A key that can be a path. One that ends in a slash stands for a folder.
#[derive(Clone)]
pub(super) struct Key {
    pub path: String,
    pub is_folder: bool,
}

/// What a path leads to.
pub(super) enum Place {
    Taken(Link),
    Free,
    /// Why nothing can be there.
    Blocked(String),
}

impl Key {
    pub fn new(key: &str) -> Answer<Self> {
        let path = key.strip_suffix('/').unwrap_or(key);
        let flaw = if path.split('/').any(|name| matches!(name, "" | "." | "..")) {
            "it starts with a slash, has two in a row, or has `.` or `..` between slashes"
        } else if path.split('/').any(|name| name.len() > 255) {
            "it has over 255 bytes between two slashes"
        } else if path.split('/').count() >= MAX_NESTING as usize {
            "it has too many slashes"
        } else if path.contains('\0') {
            "it has a NUL"
        } else {
            return Ok(Self { path: path.to_owned(), is_folder: path != key });
        };
        Err(refuse!(InvalidArgument, "the key {key:?} cannot be a file's path, as {flaw}"))
    }

    /// The path of the folder that it is in.
    pub fn parent(&self) -> &str {
        self.path.rsplit_once('/').map_or("", |(parent, _)| parent)
    }

    /// Unlike other lookups, this takes no other spelling for the key's: S3's programs compare keys by bytes.
    pub async fn place(&self, reader: &Reader, root: &Link) -> Result<Place, Error> {
        let (mut link, mut above) = (root.clone(), "");
        for name in self.path.split('/') {
            let Link::Folder(folder) = link else {
                return Ok(Place::Blocked(format!("{above:?} is a file, and no folder")));
            };
            match reader.find(folder, name).await? {
                None => return Ok(Place::Free),
                Some(entry) if entry.name == name => (link, above) = (entry.link, name),
                Some(_) => {
                    let why = format!("{name:?} is there with its accents stored in another way");
                    return Ok(Place::Blocked(why));
                }
            }
        }
        Ok(match (&link, self.is_folder) {
            (Link::File(_), true) => Place::Blocked(format!("{above:?} is a file, and no folder")),
            (Link::Folder(_), false) => Place::Blocked(format!("{above:?} is a folder")),
            _ => Place::Taken(link),
        })
    }
}

/// An object's row among its version's [`Attributes`]. This is a stored format: see `docs/rescue.md`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    /// Without quotes.
    pub etag: String,
    /// When its write began, so that a sync sends a file again that has been corrected on its way. In
    /// milliseconds since 1970. By whole seconds, a sync would take a file that it has just sent for a newer one.
    pub time: u64,
    pub headers: Headers,
    pub checksum: Option<Checksum>,
    /// The multipart upload that has made it, whose completion may be asked for again.
    pub upload: Option<String>,
    /// Of all the bytes of such an upload, as its ETag is not that.
    pub md5: Option<[u8; 16]>,
    /// Whether the key has had other bytes in the second of `time`, so that this date tells nothing. Not stored.
    #[serde(skip)]
    pub shares_its_second: bool,
}

pub(super) type Headers = BTreeMap<String, Vec<u8>>;

impl Record {
    pub fn new(etag: String, headers: Headers, checksum: Option<Checksum>) -> Self {
        Self {
            etag,
            time: now(),
            headers,
            checksum,
            upload: None,
            md5: None,
            shares_its_second: false,
        }
    }

    /// For what did not come through S3. Nobody has its MD5, and the dash tells programs that the ETag is none.
    /// A folder with anything in it is no key.
    pub fn plain(link: &Link) -> Option<Self> {
        let etag = format!("{:.32}-1", Hash::of("s3 etag", link));
        (link.entries() == 0).then(|| Self::new(etag, Headers::new(), None))
    }

    pub async fn read(
        attributes: &Attributes,
        path: &str,
        link: &Link,
    ) -> Result<Option<Self>, Error> {
        Ok(attributes.get(path, link).await?.and_then(|row| codec::decode(&row).ok()))
    }

    /// Whether a write's condition names it. Only `If-None-Match` takes a weak tag for that.
    pub fn matches(&self, condition: &ETagCondition, takes_weak: bool) -> bool {
        let is_own =
            |tag: &ETag| tag.value() == self.etag && (takes_weak || tag.as_strong().is_some());
        condition.as_etag().is_none_or(is_own)
    }

    pub fn validators(&self) -> Validators<'_> {
        let date = Date { second: self.time / 1000, is_shared: self.shares_its_second };
        Validators { tag: Some(&self.etag), date: Some(date) }
    }

    pub fn e_tag(&self) -> Option<ETag> {
        Some(ETag::Strong(self.etag.clone()))
    }
}

/// An object's length. A folder's key has no bytes of its own.
pub(super) fn length(link: &Link) -> u64 {
    if let Link::File(file) = link { file.bytes() } else { 0 }
}

/// Milliseconds since 1970.
pub(super) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(super) fn timestamp(ms: u64) -> Option<Timestamp> {
    // Publishers choose times, and one after the year 9999 cannot be written.
    Some((SystemTime::UNIX_EPOCH + Duration::from_millis(ms.min(253_402_300_799_000))).into())
}

pub(super) fn is_kept(name: &HeaderName) -> bool {
    KEPT.contains(name) || name.as_str().starts_with("x-amz-meta-")
}

/// Those of a request's headers that its object is served with.
pub(super) fn kept(request: &HeaderMap) -> Answer<Headers> {
    let mut kept = Headers::new();
    for name in request.keys().filter(|name| is_kept(name)) {
        let mut values = Vec::from_iter(request.get_all(name).iter().map(|it| it.as_bytes()));
        if name == header::CONTENT_ENCODING {
            let codings = values.iter().flat_map(|list| list.split(|byte| *byte == b','));
            values = codings.filter(|it| it.trim_ascii() != b"aws-chunked").collect();
        }
        if !values.is_empty() {
            kept.insert(name.to_string(), values.join(&b',').trim_ascii().to_vec());
        }
    }
    if kept.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MOST_KEPT_BYTES {
        return Err(refuse!(
            MetadataTooLarge,
            "an object has up to {MOST_KEPT_BYTES} bytes of metadata"
        ));
    }
    Ok(kept)
}

#[cfg(test)]
mod formats {
    use data_encoding::HEXLOWER;

    use super::super::checksum::Algorithm;
    use super::*;

    #[test]
    fn an_objects_row_is_as_committed() {
        let plain = Record { time: 1_800_000_000, ..Record::new("e".into(), Headers::new(), None) };
        let full = Algorithm::ALL.map(|algorithm| Record {
            headers: [("content-type".into(), b"a/b".into())].into(),
            checksum: Some(Checksum { algorithm, value: algorithm.name().into() }),
            upload: Some("id".into()),
            md5: Some([5; 16]),
            ..plain.clone()
        });
        let rows = [&plain].into_iter().chain(&full).map(|it| HEXLOWER.encode(&codec::encode(it)));
        let committed = include_str!("../../../../testing/fixtures/data/attributes-s3.txt");
        assert_eq!(Vec::from_iter(rows), Vec::from_iter(committed.lines().skip(1)));
    }
}

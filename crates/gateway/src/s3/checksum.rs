//! S3's `x-amz-checksum-` headers.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use crc_fast::CrcAlgorithm;
use data_encoding::BASE64;
use s3s::checksum::ChecksumHasher;
use serde::{Deserialize, Serialize};

use super::refusal::{Answer, refuse};

const HEADER: &str = "x-amz-checksum-";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Algorithm {
    Crc32,
    Crc32c,
    Crc64nvme,
    Sha1,
    Sha256,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Checksum {
    pub algorithm: Algorithm,
    /// In base64. That of parts' checksums ends in a dash and their number.
    pub value: String,
}

/// The five fields that many of `s3s`'s types have, in the order of [`Algorithm`].
macro_rules! fields {
    ($of:expr) => {
        [
            &mut $of.checksum_crc32,
            &mut $of.checksum_crc32c,
            &mut $of.checksum_crc64nvme,
            &mut $of.checksum_sha1,
            &mut $of.checksum_sha256,
        ]
    };
}
pub(super) use fields;

impl Algorithm {
    pub const ALL: [Self; 5] =
        [Self::Crc32, Self::Crc32c, Self::Crc64nvme, Self::Sha1, Self::Sha256];

    pub fn named(name: &str) -> Answer<Self> {
        let found = Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name));
        found.ok_or_else(|| refuse!(NotImplemented, "a checksum by {name:?} cannot be checked"))
    }

    pub fn name(self) -> &'static str {
        ["crc32", "crc32c", "crc64nvme", "sha1", "sha256"][self as usize]
    }

    /// The one that a request announces for its trailer.
    pub fn of_trailer(headers: &HeaderMap) -> Answer<Option<Self>> {
        let name = headers.get("x-amz-trailer").map(|name| text(name).to_ascii_lowercase());
        name.map(|name| Self::named(name.trim_start_matches(HEADER))).transpose()
    }

    /// The one that a request asks the gateway to use.
    pub fn asked(headers: &HeaderMap) -> Answer<Option<Self>> {
        let name = headers.get("x-amz-checksum-algorithm").filter(|name| !name.is_empty());
        name.map(|name| Self::named(&text(name))).transpose()
    }

    pub fn hasher(self) -> ChecksumHasher {
        ChecksumHasher {
            crc32: (self == Self::Crc32).then(Default::default),
            crc32c: (self == Self::Crc32c).then(Default::default),
            crc64nvme: (self == Self::Crc64nvme).then(Default::default),
            sha1: (self == Self::Sha1).then(Default::default),
            sha256: (self == Self::Sha256).then(Default::default),
        }
    }

    pub fn crc(self) -> Option<CrcAlgorithm> {
        let all = [CrcAlgorithm::Crc32IsoHdlc, CrcAlgorithm::Crc32Iscsi, CrcAlgorithm::Crc64Nvme];
        all.get(self as usize).copied()
    }
}

impl Checksum {
    /// The one among `headers`.
    pub fn claimed(headers: &HeaderMap) -> Answer<Option<Self>> {
        let named =
            headers.iter().filter_map(|(name, it)| Some((name.as_str().strip_prefix(HEADER)?, it)));
        let named = named.filter(|(name, _)| !["algorithm", "type", "mode"].contains(name));
        match Vec::from_iter(named)[..] {
            [] => Ok(None),
            [(name, value)] => {
                Ok(Some(Self { algorithm: Algorithm::named(name)?, value: text(value) }))
            }
            _ => Err(refuse!(InvalidRequest, "a request has at most one {HEADER} header")),
        }
    }

    /// Whether a header is the checksum of no bytes.
    pub fn is_of_nothing(name: &str, value: &str) -> bool {
        let algorithm = name.strip_prefix(HEADER).and_then(|name| Algorithm::named(name).ok());
        algorithm.and_then(|it| Self::of(it.hasher())).is_some_and(|it| it.value == value)
    }

    /// Those that are in some [`fields`].
    pub fn take(fields: [&mut Option<String>; 5]) -> impl Iterator<Item = Self> {
        let all = Algorithm::ALL.into_iter().zip(fields);
        all.filter_map(|(algorithm, field)| Some(Self { algorithm, value: field.take()? }))
    }

    /// Puts a checksum among some [`fields`].
    pub fn put(checksum: Option<&Self>, fields: [&mut Option<String>; 5]) {
        if let Some(Self { algorithm, value }) = checksum {
            *fields[*algorithm as usize] = Some(value.clone());
        }
    }

    pub fn of(hasher: ChecksumHasher) -> Option<Self> {
        let mut all = hasher.finalize();
        Self::take(fields!(all)).next()
    }

    /// That of an object whose `parts` have these checksums and lengths: the CRC of the `whole`, or else the
    /// checksum of the checksums. None unless all have the same algorithm.
    pub fn joined(parts: &[(Option<Self>, u64)], whole: bool) -> Option<Self> {
        let algorithm = parts.first()?.0.as_ref()?.algorithm;
        let decode = |(checksum, bytes): &(Option<Self>, u64)| {
            let checksum = checksum.as_ref().filter(|it| it.algorithm == algorithm)?;
            Some((BASE64.decode(checksum.value.as_bytes()).ok()?, *bytes))
        };
        let parts = parts.iter().map(decode).collect::<Option<Vec<_>>>()?;
        if whole || algorithm == Algorithm::Crc64nvme {
            let (crc, width) = (algorithm.crc()?, parts[0].0.len());
            let number =
                |bytes: &[u8]| bytes.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
            let sum = parts[1..]
                .iter()
                .filter(|part| part.1 > 0)
                .fold(number(&parts[0].0), |sum, (next, bytes)| {
                    crc_fast::checksum_combine(crc, sum, number(next), *bytes)
                });
            return Some(Self { algorithm, value: BASE64.encode(&sum.to_be_bytes()[8 - width..]) });
        }
        let mut hasher = algorithm.hasher();
        parts.iter().for_each(|(checksum, _)| hasher.update(checksum));
        Some(Self { algorithm, value: format!("{}-{}", Self::of(hasher)?.value, parts.len()) })
    }

    /// A completion may leave out the number of parts.
    pub fn bears_out(&self, claimed: &Self) -> bool {
        self == claimed
            || self.algorithm == claimed.algorithm
                && self.value.split('-').next() == Some(&claimed.value)
    }

    pub fn kind(&self) -> &'static str {
        if self.value.contains('-') { "COMPOSITE" } else { "FULL_OBJECT" }
    }

    /// For a response.
    pub fn headers(checksum: Option<&Self>) -> HeaderMap {
        let Some(own @ Self { algorithm, value }) = checksum else { return HeaderMap::new() };
        let header = |(name, value): (&str, &str)| {
            Some((HeaderName::try_from(format!("{HEADER}{name}")).ok()?, value.parse().ok()?))
        };
        [(algorithm.name(), &**value), ("type", own.kind())]
            .into_iter()
            .filter_map(header)
            .collect()
    }
}

fn text(value: &HeaderValue) -> String {
    String::from_utf8_lossy(value.as_bytes()).trim().to_owned()
}

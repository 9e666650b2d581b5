//! The one binary encoding, and the pasteable words made from it.

use std::marker::PhantomData;

use data_encoding::BASE32_DNSSEC;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// Encodes a value. Hashes and signatures are taken over this encoding.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Measuring first is several times faster than growing a vector byte by byte.
    let mut bytes = vec![0; encoded_len(value)];
    postcard::to_slice(value, &mut bytes).expect("our types always encode");
    bytes
}

/// The length of [`encode`]'s result, without building it.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types always encode")
}

/// Bytes that are not the encoding of the expected type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data")]
pub struct Malformed;

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

/// Reads a list, and refuses it as soon as it has more than `MOST` items.
///
/// Quotas count a message's bytes. So a list needs this if an item can be far shorter on the wire than
/// in memory. `testing/fuzz/tests/memory.rs` looks for such lists.
pub(crate) fn at_most<'de, const MOST: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct Bounded<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            write!(f, "at most {} items", self.0)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
            let mut items = Vec::with_capacity(list.size_hint().unwrap_or(0).min(self.0));
            while let Some(item) = list.next_element()? {
                if items.len() == self.0 {
                    return Err(A::Error::invalid_length(self.0 + 1, &self));
                }
                items.push(item);
            }
            Ok(items)
        }
    }

    deserializer.deserialize_seq(Bounded(MOST, PhantomData))
}

const WORD_VERSION: char = '1';
/// Lets one typing mistake in four thousand million through.
const CHECKSUM_LEN: usize = 4;

/// Why a pasted word cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WordError {
    /// It is some other kind of word.
    #[error("this is no {0}: it should start with \"{0}{WORD_VERSION}\"")]
    Kind(&'static str),
    /// It comes from a later release.
    #[error("this {0} has a newer format: upgrade sectionstore")]
    Version(&'static str),
    /// Its checksum or content is wrong.
    #[error("this {0} is mistyped or cut short: copy it again, whole")]
    Damaged(&'static str),
}

/// Writes `value` as one word: its kind, a version, and base 32 with a checksum.
pub fn to_word<T: Serialize>(kind: &'static str, value: &T) -> String {
    let mut bytes = encode(value);
    bytes.extend_from_slice(&checksum(&bytes));
    format!("{kind}{WORD_VERSION}{}", BASE32_DNSSEC.encode(&bytes))
}

/// Reads a word written by [`to_word`].
pub fn from_word<T: DeserializeOwned>(kind: &'static str, word: &str) -> Result<T, WordError> {
    let versioned = word
        .trim_start_matches('\u{feff}')
        .trim()
        .strip_prefix(kind)
        .ok_or(WordError::Kind(kind))?;
    let damaged = WordError::Damaged(kind);
    let Some(digits) = versioned.strip_prefix(WORD_VERSION) else {
        let newer = versioned.starts_with(|c| ('2'..='9').contains(&c));
        return Err(if newer { WordError::Version(kind) } else { damaged });
    };
    let bytes = BASE32_DNSSEC.decode(digits.as_bytes()).map_err(|_| damaged)?;
    match bytes.split_last_chunk() {
        Some((body, sum)) if *sum == checksum(body) => decode(body).map_err(|_| damaged),
        _ => Err(damaged),
    }
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_LEN] {
    blake3::hash(bytes).as_bytes().as_chunks().0[0]
}

/// Implements `Display` and `FromStr` as a pasteable word.
macro_rules! word {
    ($type:ty, $kind:literal) => {
        impl std::fmt::Display for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&$crate::codec::to_word($kind, self))
            }
        }

        impl std::str::FromStr for $type {
            type Err = $crate::codec::WordError;

            fn from_str(word: &str) -> Result<Self, Self::Err> {
                $crate::codec::from_word($kind, word)
            }
        }
    };
}
pub(crate) use word;

/// Implements `Display` and `FromStr` as 64 hex digits, `Debug` as the first 8, and their order.
macro_rules! hex_newtype {
    ($type:ty) => {
        /// The order of the bytes. The first eight nearly always decide, without a call to `memcmp`.
        impl Ord for $type {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let leading = |bytes: &[u8; 32]| u64::from_be_bytes(bytes.as_chunks().0[0]);
                leading(&self.0).cmp(&leading(&other.0)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $type {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&blake3::Hash::from(self.0).to_hex())
            }
        }

        impl std::fmt::Debug for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl std::str::FromStr for $type {
            type Err = $crate::codec::Malformed;

            fn from_str(hex: &str) -> Result<Self, Self::Err> {
                let bytes = blake3::Hash::from_hex(hex).map_err(|_| $crate::codec::Malformed)?;
                Ok(Self(bytes.into()))
            }
        }
    };
}
pub(crate) use hex_newtype;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_typing_mistake_in_a_word_is_caught() {
        let word = to_word("ticket", &[7u8; 20]);
        assert_eq!(from_word("ticket", &format!(" {word}\n")), Ok([7u8; 20]));
        assert_eq!(from_word::<[u8; 20]>("invite", &word), Err(WordError::Kind("invite")));
        for at in 0..word.len() {
            let mut typo = word.clone();
            typo.replace_range(at..=at, if &word[at..=at] == "a" { "b" } else { "a" });
            assert!(from_word::<[u8; 20]>("ticket", &typo).is_err());
            assert!(from_word::<[u8; 20]>("ticket", &word[..at]).is_err());
        }
    }
}

//! Checking a reply's bytes before the machine sees them.
//!
//! The machine is one task, and hashing is most of its work. So a driver may pass each reply through
//! [`verify_ahead`] on another thread. That changes no outcome: the machine takes what comes out only
//! for the very bytes that it asked for, and checks everything else itself.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use super::read::verify;
use crate::Address;
use crate::wire::{Request, Response};

/// Bytes that this process has proved against their address. Only [`verify_ahead`] makes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verified {
    address: Address,
    range: Option<Range<u32>>,
    bytes: Bytes,
}

impl Verified {
    /// The bytes, if they are those of this read.
    pub(super) fn of(self, address: Address, range: Option<&Range<u32>>) -> Option<Bytes> {
        (self.address == address && self.range.as_ref() == range).then_some(self.bytes)
    }
}

/// A peer that sends one has sent a malformed message.
impl<'de> Deserialize<'de> for Verified {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(serde::de::Error::custom("only the receiver can verify bytes"))
    }
}

/// What to do with the response to `request`: right bytes become [`Response::Verified`].
pub fn verify_ahead(request: &Request) -> impl FnOnce(Response) -> Response + Send + use<> {
    let read = match request {
        Request::Read { address, range } => Some((*address, range.clone())),
        _ => None,
    };
    move |response| {
        let verified = read.and_then(|(address, range)| {
            let bytes = verify(address, range.as_ref(), response.clone())?;
            Some(Verified { address, range, bytes })
        });
        verified.map_or(response, |verified| Response::Verified(verified.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn only_right_bytes_are_verified_only_for_their_read_and_never_by_a_peer() {
        let (address, bytes) = (Address::of_chunk(b"record"), Bytes::from("record"));
        let ahead = |bytes| verify_ahead(&Request::Read { address, range: None })(bytes);
        let wrong = ahead(Response::Whole("forgery".into()));
        assert_eq!(verify(address, None, wrong), None);

        let right = ahead(Response::Whole(bytes.clone()));
        assert!(matches!(right, Response::Verified(_)));
        assert_eq!(verify(address, None, right.clone()), Some(bytes));
        assert_eq!(verify(address, Some(&(0..3)), right.clone()), None);
        assert_eq!(verify(Address::of_chunk(b"other"), None, right.clone()), None);
        assert_eq!(codec::decode::<Response>(&codec::encode(&right)), Err(codec::Malformed));
    }
}

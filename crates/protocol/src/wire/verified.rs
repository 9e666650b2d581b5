//! Checking the bytes in a reply against their address.
//!
//! A client's machine is one task, and hashing is most of its work. So a driver may pass each reply
//! through [`verify_ahead`] on another thread. That changes no outcome: the machine takes what comes
//! out only for the very bytes that it asked for, and checks everything else itself.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Left, Request, Response};
use crate::Address;

/// Bytes that this process has proved against their address. Only [`verify_ahead`] makes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verified {
    address: Address,
    range: Option<Range<u32>>,
    bytes: Bytes,
    /// What came with them.
    pub(super) left: Option<Left>,
}

impl Response {
    /// Its bytes, if they are the right ones for this read.
    pub(crate) fn verified(self, address: Address, range: Option<&Range<u32>>) -> Option<Bytes> {
        match (self, range) {
            (Self::Whole(bytes), None) => Some(bytes).filter(|b| Address::of_chunk(b) == address),
            (Self::Slice(slice), Some(range)) => slice.verify(address, range).ok(),
            (Self::Verified(ahead), _) => {
                (ahead.address == address && ahead.range.as_ref() == range).then_some(ahead.bytes)
            }
            _ => None,
        }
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
    let read = request.read();
    move |response| {
        let verified = read.and_then(|(address, range)| {
            let (answer, left) = response.clone().split_left();
            let bytes = answer.verified(address, range.as_ref())?;
            Some(Verified { address, range, bytes, left })
        });
        verified.map_or(response, |verified| Response::Verified(verified.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chunk::{Slice, tree};
    use crate::codec;

    #[test]
    fn a_reply_gives_no_bytes_for_another_chunk_another_range_or_another_kind_of_read() {
        let (data, range) = (Bytes::from_iter((0..5000).map(|i| (i % 251) as u8)), 100..200);
        let (address, other) = (Address::of_chunk(&data), Address::of_chunk(b"other"));
        let slice = Slice::cut(address, &data[..], 5000, &tree(&data), &range).unwrap();
        let (whole, slice) = (Response::Whole(data.clone()), Response::Slice(slice));
        let cases = [
            (&whole, address, None, Some(data.clone())),
            (&whole, other, None, None),
            (&whole, address, Some(range.clone()), None),
            (&slice, address, Some(range.clone()), Some(data.slice(100..200))),
            (&slice, other, Some(range.clone()), None),
            (&slice, address, Some(3000..3100), None),
            (&slice, address, None, None),
        ];
        for (reply, address, range, expected) in cases {
            let ahead = verify_ahead(&Request::Read { address, range: range.clone() });
            for reply in [reply.clone(), ahead(reply.clone())] {
                assert_eq!(reply.verified(address, range.as_ref()), expected, "{range:?}");
            }
        }
        let ahead = verify_ahead(&Request::Read { address, range: Some(range) })(slice);
        for other_range in [None, Some(100..199), Some(101..200)] {
            assert_eq!(ahead.clone().verified(address, other_range.as_ref()), None);
        }
    }

    #[test]
    fn only_right_bytes_are_verified_only_for_their_read_and_never_by_a_peer() {
        let (address, bytes) = (Address::of_chunk(b"record"), Bytes::from("record"));
        let ahead = |bytes| verify_ahead(&Request::Read { address, range: None })(bytes);
        let wrong = ahead(Response::Whole("forgery".into()));
        assert_eq!(wrong.verified(address, None), None);

        let right = ahead(Response::Whole(bytes.clone()));
        assert!(matches!(right, Response::Verified(_)));
        assert_eq!(right.clone().verified(address, None), Some(bytes));
        assert_eq!(right.clone().verified(address, Some(&(0..3))), None);
        assert_eq!(right.clone().verified(Address::of_chunk(b"other"), None), None);
        assert_eq!(codec::decode::<Response>(&codec::encode(&right)), Err(codec::Malformed));
    }
}

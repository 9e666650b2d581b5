//! How a message is written for a party of the previous protocol, and read from one.
//!
//! The state machines see only this release's messages. A release that changes one translates it
//! here, and the release after that deletes the translation.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Call, Note, Refusal, Reply, Request, Response, custody};
use crate::codec::{self, Malformed};

/// A message whose bytes may depend on the protocol that its connection has agreed on.
pub trait Versioned: Serialize + DeserializeOwned {
    /// Its bytes in `protocol`.
    fn encode_in(&self, _protocol: u32) -> Vec<u8> {
        codec::encode(self)
    }

    /// The message that fills `bytes` in `protocol`.
    fn decode_in(_protocol: u32, bytes: &[u8]) -> Result<Self, Malformed> {
        codec::decode(bytes)
    }
}

/// The first protocol whose reads have classes, and whose nodes name their allowance when they refuse.
const CLASSES: u32 = 6;
/// The first in which a spare fetches several chunks at once.
const BUNDLES: u32 = 6;

impl Versioned for Call {
    fn encode_in(&self, protocol: u32) -> Vec<u8> {
        let request = match self.request {
            Request::ReadAs(_) if protocol < CLASSES => self.request.clone().without_class(),
            Request::Custody(custody::Request::FetchSpares { address, .. })
                if protocol < BUNDLES =>
            {
                custody::Request::Fetch { address, need: custody::Need::Spare }.into()
            }
            _ => return codec::encode(self),
        };
        codec::encode(&Self { known: self.known, request })
    }
}

impl Versioned for Reply {
    fn encode_in(&self, protocol: u32) -> Vec<u8> {
        let response = match &self.response {
            _ if protocol >= CLASSES => return codec::encode(self),
            Response::Metered(metered) => metered.answer.clone().into(),
            &Response::Rationed { room } => {
                Response::Lacks { room, makes_room: true, in_outage: false }
            }
            Response::Refused(Refusal::Allowance { .. }) => Response::Refused(Refusal::Busy),
            _ => return codec::encode(self),
        };
        Self { tip: self.tip, response }.encode_in(protocol)
    }
}

impl Versioned for Note {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;
    use crate::wire::{Class, Left};

    #[test]
    fn protocol_5_is_asked_only_for_the_first_chunk_of_a_bundle() {
        let call = |it: custody::Request| Call { known: Default::default(), request: it.into() };
        let (address, more) = (Address([1; 32]), vec![Address([2; 32])]);
        let new = call(custody::Request::FetchSpares { address, more });
        let old = call(custody::Request::Fetch { address, need: custody::Need::Spare });
        assert_eq!([5, 6].map(|it| new.encode_in(it)), [&old, &new].map(codec::encode));
    }

    #[test]
    fn protocol_5_gets_plain_reads_and_hears_busy_of_an_allowance() {
        let call = |class| Call {
            known: Default::default(),
            request: Request::read_as(class, Address([1; 32]), Some(1..2)),
        };
        let classed = call(Some(Class::Person));
        assert_eq!(
            [5, 6].map(|it| classed.encode_in(it)),
            [&call(None), &classed].map(codec::encode)
        );

        let reply = |response| Reply { tip: Default::default(), response };
        let left =
            Left { bulk_bytes: 1, renews_in_seconds: 2, month_percent: 3, reserve_percent: None };
        let (short, busy) = (Refusal::Allowance { seconds: 9 }, Refusal::Busy);
        for (new, old) in [
            (Response::Refused(short), Response::Refused(busy)),
            (
                Response::Rationed { room: 7 },
                Response::Lacks { room: 7, makes_room: true, in_outage: false },
            ),
            (Response::Refused(short).with_left(left), Response::Refused(busy)),
            (Response::Whole("page".into()).with_left(left), Response::Whole("page".into())),
        ] {
            let (new, old) = (reply(new), reply(old));
            assert_eq!([5, 6].map(|it| new.encode_in(it)), [&old, &new].map(codec::encode));
        }
    }
}

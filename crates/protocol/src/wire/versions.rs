//! How a message is written for a party of the previous protocol, and read from one.
//!
//! The state machines see only this release's messages. A release that changes one translates it
//! here, and the release after that deletes the translation.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Call, Note, Reply, Request, Response, custody};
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

impl Versioned for Call {
    fn encode_in(&self, protocol: u32) -> Vec<u8> {
        use custody::Request::{Compare, Fetch, ListShare};
        if protocol >= 5 {
            return codec::encode(self);
        }
        let mut call = self.clone();
        match &mut call.request {
            Request::Custody(Compare { share, .. } | ListShare { share, .. }) => {
                share.leave_out_abroad();
            }
            Request::Custody(Fetch { need, .. }) => *need = custody::Need::Spare.min(*need),
            _ => {}
        }
        codec::encode(&call)
    }
}

impl Versioned for Reply {
    fn encode_in(&self, protocol: u32) -> Vec<u8> {
        match &self.response {
            Response::Forked { correction, .. } if protocol < 5 => {
                codec::encode(&Self { tip: self.tip, response: Response::Map(correction.clone()) })
            }
            _ => codec::encode(self),
        }
    }
}

impl Versioned for Note {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;
    use crate::wire::custody::Need;

    #[test]
    fn a_peer_of_protocol_4_is_asked_for_a_passing_spare_as_for_any_other() {
        let fetch = |need| {
            let request = custody::Request::Fetch { address: Address([1; 32]), need }.into();
            Call { known: Default::default(), request }
        };
        let urgent = Need::Urgent { copies: u8::MAX };
        for (need, old) in
            [(Need::Passing, Need::Spare), (Need::Spare, Need::Spare), (urgent, urgent)]
        {
            assert_eq!(fetch(need).encode_in(4), codec::encode(&fetch(old)));
            assert_eq!(Call::decode_in(5, &fetch(need).encode_in(5)), Ok(fetch(need)));
        }
    }
}

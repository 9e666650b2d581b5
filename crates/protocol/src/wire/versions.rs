//! How a message is written for a party of the previous protocol, and read from one.
//!
//! The state machines see only this release's messages. A release that changes one translates it
//! here, and the release after that deletes the translation.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Call, Note, Reply};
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

impl Versioned for Call {}

impl Versioned for Reply {}

impl Versioned for Note {}

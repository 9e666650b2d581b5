//! Which program a party runs, and the protocols that it speaks. See `docs/upgrades.md`.
//!
//! A protocol's number covers the messages and the rules for entries. Two parties use the newest
//! messages that both know. A section has its own number, [`State::protocol`], which says by which
//! rules its next entry is judged.
//!
//! The number is part of nothing that must last: no link, ticket, invite, grant, address or
//! network's id depends on it, and no signature becomes invalid when it rises.
//!
//! [`State::protocol`]: crate::history::State::protocol

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Notices;

/// The protocol of 0.3.0. Every history starts under its rules, whichever release founds it.
pub const FIRST_PROTOCOL: u32 = 4;
/// The newest protocol of this release.
pub const PROTOCOL: u32 = 6;

/// A program, as its node describes it. Nothing proves that it is what the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// The newest protocol that it speaks.
    pub protocol: u32,
    /// Its major, minor and patch numbers, which are only for people to look at.
    pub version: [u16; 3],
}

impl Release {
    /// This program.
    pub const OWN: Self = Self {
        protocol: PROTOCOL,
        version: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
    };

    /// Whether it can talk to a party whose newest protocol in common with it is `protocol`. A
    /// release keeps the messages of the protocol before its own, and no older ones.
    pub fn speaks(self, protocol: u32) -> bool {
        (self.protocol.saturating_sub(1).max(FIRST_PROTOCOL)..=self.protocol).contains(&protocol)
    }

    /// Whether it can judge an entry by the rules of `protocol`. Old rules are kept for ever, as an
    /// audit replays old entries.
    pub fn knows_rules(self, protocol: u32) -> bool {
        protocol <= self.protocol
    }
}

impl Default for Release {
    fn default() -> Self {
        Self::OWN
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (protocol {})", ReleaseNumber(self.version), self.protocol)
    }
}

/// A release's major, minor and patch numbers, as in `0.4.1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleaseNumber(pub [u16; 3]);

impl ReleaseNumber {
    /// This program's.
    pub const OWN: Self = Self(Release::OWN.version);
}

impl fmt::Display for ReleaseNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

impl std::str::FromStr for ReleaseNumber {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Option<Vec<u16>> = text.split('.').map(|part| part.parse().ok()).collect();
        let parts = parts.and_then(|parts| parts.try_into().ok());
        parts.map(Self).ok_or("give three numbers, as in 0.4.1")
    }
}

/// A release that the root has signed, for the nodes whose owners allow updates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// A node takes it only if this is above its own.
    pub number: ReleaseNumber,
    /// The encoded link of a folder with a program for each system.
    pub programs: Vec<u8>,
    /// Each node waits for a random part of this, from when it has heard of the release.
    pub spread_seconds: u32,
    /// No further node takes it.
    pub is_halted: bool,
}

/// Why a program must be upgraded. It goes on doing what it still can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Outdated {
    /// Nodes have closed their connections, and say that they no longer speak its protocol.
    #[error("nodes say that they no longer speak protocol {PROTOCOL}; upgrade sectionstore")]
    Refused,
    /// The root's notice asks for this protocol.
    #[error("the steward asks for protocol {0}, and this is {PROTOCOL}; upgrade sectionstore")]
    Required(u32),
    /// A section's verified state is under the rules of this protocol.
    #[error(
        "the network is moving on to protocol {0}, and its next release will drop protocol \
         {PROTOCOL}; upgrade sectionstore"
    )]
    Rules(u32),
}

impl Outdated {
    /// For a party that has these `notices`, and has seen sections under these `rules`. Anyone can
    /// refuse it, so that counts only while it `is_shut_out`: refused, and getting nowhere.
    pub fn find(
        notices: &Notices,
        rules: impl IntoIterator<Item = u32>,
        is_shut_out: bool,
    ) -> Option<Self> {
        let is_newer = |protocol: &u32| *protocol > PROTOCOL;
        let required = Some(notices.root().least_protocol).filter(is_newer).map(Self::Required);
        let unknown = rules.into_iter().max().filter(is_newer).map(Self::Rules);
        is_shut_out.then_some(Self::Refused).or(required).or(unknown)
    }
}

const fn number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of the package's version is a small number"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_speaks_two_protocols_and_knows_all_earlier_rules() {
        let release = |protocol| Release { protocol, ..Release::OWN };
        let spoken = |own| Vec::from_iter((0..20).filter(|other| release(own).speaks(*other)));
        assert_eq!(spoken(FIRST_PROTOCOL), [FIRST_PROTOCOL]);
        assert_eq!(spoken(9), [8, 9]);
        assert_eq!([4, 9, 10].map(|rules| release(9).knows_rules(rules)), [true, true, false]);
    }
}

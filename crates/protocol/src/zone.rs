//! Zones, across which a section spreads its elders.
//!
//! A large provider has hundreds of /16s, which all go out together. So the steward's notice can name
//! a table from addresses to providers. Only the elder that takes a join looks at it. The zone then
//! travels in the join, so whether an entry is valid never depends on who has which table.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::notice::{Item, Notices};

/// A group of nodes that are likely to fail together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Zone {
    /// No label and no public address. All such nodes count as one zone.
    Unknown,
    /// The steward's label, padded with zeros.
    Label([u8; Zone::LABEL_BYTES]),
    /// An IPv4 /16.
    V4([u8; 2]),
    /// An IPv6 /32.
    V6([u8; 4]),
    /// A provider in the steward's table, by the number of its autonomous system.
    Provider(u32),
}

/// A row of the steward's table. Rows do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Block {
    pub first: IpAddr,
    pub last: IpAddr,
    pub provider: u32,
}

/// An address's family, and as much of it as is ever routed: all of IPv4, and the /64 in IPv6.
type RoutedAddress = [u8; 9];

fn place(ip: IpAddr) -> RoutedAddress {
    let (family, bits) = match ip {
        IpAddr::V4(ip) => (4, ip.to_bits().into()),
        IpAddr::V6(ip) => (6, (ip.to_bits() >> 64) as u64),
    };
    let mut place = [family; 9];
    place[1..].copy_from_slice(&bits.to_be_bytes());
    place
}

impl Block {
    /// Its form in a [`List`](crate::notice::List), which sorts by the first address.
    pub fn item(&self) -> Item {
        let mut item = [0; 32];
        item[..9].copy_from_slice(&place(self.first));
        item[9..18].copy_from_slice(&place(self.last));
        item[28..].copy_from_slice(&self.provider.to_be_bytes());
        item
    }

    /// The block that has this `item`.
    pub fn of_item(item: &Item) -> Self {
        let ip = |&[family, bits @ ..]: &RoutedAddress, host: u64| {
            let bits = u64::from_be_bytes(bits);
            match family {
                4 => IpAddr::V4((bits as u32).into()),
                _ => IpAddr::V6((u128::from(bits) << 64 | u128::from(host)).into()),
            }
        };
        let (places, provider) = (item.as_chunks().0, Self::provider_in(item));
        Self { first: ip(&places[0], 0), last: ip(&places[1], u64::MAX), provider }
    }

    /// The provider of the block that has this `item`.
    pub fn provider_in(item: &Item) -> u32 {
        u32::from_be_bytes(item.as_chunks().0[7])
    }
}

/// A zone label that is empty, too long or not plain text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a zone label is 1 to {} letters, digits or punctuation marks", Zone::LABEL_BYTES)]
pub struct BadLabel;

impl Zone {
    /// The longest label.
    pub const LABEL_BYTES: usize = 12;

    /// The zone that the steward calls `label`.
    pub fn labelled(label: &str) -> Result<Self, BadLabel> {
        if label.is_empty() || !label.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(BadLabel);
        }
        let mut padded = [0; Self::LABEL_BYTES];
        padded.get_mut(..label.len()).ok_or(BadLabel)?.copy_from_slice(label.as_bytes());
        Ok(Self::Label(padded))
    }

    /// The zone of a node whose packets come from `ip`. While a piece of the table is missing it is
    /// the one without a table: to wait would let a table that never comes stop every admission.
    pub fn observed(ip: Option<IpAddr>, notices: &Notices) -> Self {
        let listed = |ip: IpAddr| {
            let (place, mut sought) = (place(ip.to_canonical()), [0xff; 32]);
            sought[..9].copy_from_slice(&place);
            let row = notices.floor(&notices.steward().zones, &sought)?;
            (place[..] <= row[9..18]).then_some(Self::Provider(Block::provider_in(&row)))
        };
        ip.and_then(listed).unwrap_or(Self::of_ip(ip))
    }

    /// The same without a table.
    pub fn of_ip(ip: Option<IpAddr>) -> Self {
        match ip.map(|ip| ip.to_canonical()) {
            Some(IpAddr::V4(ip))
                if !(ip.is_private() || ip.is_loopback() || ip.is_link_local()) =>
            {
                Self::V4(ip.octets().as_chunks().0[0])
            }
            // Global unicast is 2000::/3.
            Some(IpAddr::V6(ip)) if ip.octets()[0] >> 5 == 1 => {
                Self::V6(ip.octets().as_chunks().0[0])
            }
            _ => Self::Unknown,
        }
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => f.write_str("unknown"),
            Self::Label(label) => {
                f.write_str(String::from_utf8_lossy(label).trim_end_matches('\0'))
            }
            Self::Provider(number) => write!(f, "AS{number}"),
            Self::V4([a, b]) => write!(f, "{a}.{b}.0.0/16"),
            Self::V6([a, b, c, d]) => write!(f, "{a:02x}{b:02x}:{c:02x}{d:02x}::/32"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::notice::List;
    use crate::testing::Cast;

    #[test]
    fn an_address_is_in_its_providers_zone_if_the_table_is_at_hand_and_has_it() {
        let rows = [("8.1.0.0", "8.3.0.9", 7), ("9.0.0.0", "9.0.0.0", 8), ("2a00::", "2a01::", 7)];
        let blocks = rows.map(|(first, last, provider)| {
            Block { first: first.parse().unwrap(), last: last.parse().unwrap(), provider }.item()
        });
        let (cast, mut notices, (list, pieces)) =
            (Cast::new(Params::default()), Notices::default(), List::new(blocks));
        notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.zones = list).unwrap();
        let zone =
            |ip: &str, notices: &Notices| Zone::observed(ip.parse().ok(), notices).to_string();
        assert_eq!(zone("8.1.0.0", &notices), "8.1.0.0/16");
        assert!(notices.missing().next().is_some() && notices.client_lacks().is_empty());
        notices.add_pieces(&pieces);
        let cases = [
            ("8.0.255.255", "8.0.0.0/16"),
            ("8.1.0.0", "AS7"),
            ("::ffff:8.3.0.9", "AS7"),
            ("8.3.0.10", "8.3.0.0/16"),
            ("9.0.0.0", "AS8"),
            ("10.0.0.1", "unknown"),
            ("2001:db8::1", "2001:0db8::/32"),
            ("2a00:5::1", "AS7"),
            ("2a01:0:0:1::", "2a01:0000::/32"),
            ("none", "unknown"),
        ];
        cases.into_iter().for_each(|(ip, expected)| assert_eq!(zone(ip, &notices), expected));
    }
}

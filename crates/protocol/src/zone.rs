//! Zones, across which a section spreads its elders.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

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
}

/// A zone label that is empty, too long or not plain text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a zone label is 1 to {} letters, digits or punctuation marks", Zone::LABEL_BYTES)]
pub struct BadLabel;

impl Zone {
    const LABEL_BYTES: usize = 12;

    /// The zone that the steward calls `label`.
    pub fn labelled(label: &str) -> Result<Self, BadLabel> {
        if label.is_empty() || !label.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(BadLabel);
        }
        let mut padded = [0; Self::LABEL_BYTES];
        padded.get_mut(..label.len()).ok_or(BadLabel)?.copy_from_slice(label.as_bytes());
        Ok(Self::Label(padded))
    }

    /// The zone of a node whose packets come from `ip`.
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
            Self::V4([a, b]) => write!(f, "{a}.{b}.0.0/16"),
            Self::V6([a, b, c, d]) => write!(f, "{a:02x}{b:02x}:{c:02x}{d:02x}::/32"),
        }
    }
}

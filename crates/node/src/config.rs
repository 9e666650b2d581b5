//! What a node's owner decides.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use sectionstore_protocol::{Invite, custody};

/// How to run a node.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// Its folder.
    pub dir: PathBuf,
    /// Needed only the first time.
    pub invite: Option<Invite>,
    /// Where it listens; `[::]` means IPv4 as well. Port 0 means the port that it had last time,
    /// or any other if that is taken. None means port 0 on every interface, or on loopback if that
    /// is where all of its ticket's peers are.
    pub listen: Option<SocketAddr>,
    /// Where others are told to dial it, with port 0 for the one that it listens on. If there are
    /// none, they are told the addresses of its interfaces.
    pub advertise: Vec<SocketAddr>,
    /// Whether it asks the home's router to forward its port.
    pub map_port: bool,
    /// What it may use. A capacity is remembered, and none means the last one, or else the default.
    pub limits: custody::Limits,
    /// For how long it must fail to reach a quorum before it consents to a re-founding, if not an hour.
    pub refound_after: Option<Duration>,
    /// How many entries of its section's history it keeps, if not about a month's.
    pub keep_entries: Option<u32>,
}

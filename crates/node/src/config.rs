//! What a node's owner decides.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use sectionstore_protocol::{Invite, Ticket, custody};
use tokio::sync::watch;

use crate::{Errands, Limit};

/// How to run a node.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// Its folder.
    pub dir: PathBuf,
    /// Needed only the first time.
    pub invite: Option<Invite>,
    /// A folder outside its own, for notes that show when its disk is away, or has gone back.
    pub notes: Option<PathBuf>,
    /// Names other nodes to ask, for one whose own have all gone. It is remembered.
    pub ticket: Option<Ticket>,
    /// For a stable contact: is kept at what it should answer. That is nothing while the node is off the network.
    pub directions: Option<watch::Sender<Option<Signpost>>>,
    /// Where it listens; `[::]` means IPv4 as well. Port 0 means the port that it had last time,
    /// or any other if that is taken. None means port 0 on every interface, or on loopback if that
    /// is where all of its ticket's peers are.
    pub listen: Option<SocketAddr>,
    /// Where others are told to dial it, with port 0 for the one that it listens on. If there are
    /// none, they are told the addresses of its interfaces.
    pub advertise: Vec<SocketAddr>,
    /// Whether it asks the home's router to forward its port.
    pub map_port: bool,
    /// What it may use. Each [`Limit`] is remembered, and none means the last one, or else the default.
    pub limits: custody::Limits,
    /// The same for the bytes that it may send and receive in a month.
    pub monthly_traffic: Option<u64>,
    /// For how long it must fail to reach a quorum before it consents to a re-founding, if not an hour.
    pub refound_after: Option<Duration>,
    /// How many entries of its section's history it keeps, if not about a month's.
    pub keep_entries: Option<u32>,
    /// Whether it may update itself. That is remembered, and none means the last answer, or else no.
    pub updates: Option<bool>,
    /// Whether this start is an update's and not the owner's, and so takes no wish to leave back.
    pub resumes: bool,
    /// For its updater.
    pub errands: Errands,
}

impl Config {
    /// The limits that it names.
    pub fn given_limits(&self) -> impl Iterator<Item = (Limit, u64)> + use<> {
        let all = [
            (Limit::Capacity, self.limits.capacity),
            (Limit::MonthlyTraffic, self.monthly_traffic),
            (Limit::Upload, self.limits.upload),
            (Limit::Download, self.limits.download),
        ];
        all.into_iter().filter_map(|(limit, given)| Some((limit, given?)))
    }
}

/// What a stable contact answers over TCP.
#[derive(Clone, Debug)]
pub struct Signpost {
    /// Where it is asked for.
    pub path: String,
    /// The directions, encoded.
    pub answer: Vec<u8>,
    /// Each visit counts against the node's allowance.
    pub meter: sectionstore_net::Meter,
}

//! What all of a transport's tasks share. Each part has its own state, and none knows of the others.

use std::sync::{Arc, Mutex};

use iroh::endpoint::{ConnectionError, TransportErrorCode};
use sectionstore_protocol::io::Source;
use sectionstore_protocol::wire::Repeats;
use sectionstore_protocol::{PublicKey, Time, wire};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use crate::config::Config;
use crate::fault::SHUT_OUT;
use crate::frame::FrameHeader;
use crate::meter::RELAY_BYTES;
use crate::pacer::Pacer;
use crate::peers::conn::Conn;
use crate::peers::dialler::Dialler;
use crate::peers::{Peers, Queues};
use crate::quic::endpoint::{BindError, stream_window};
use crate::quic::estimator::UplinkEstimator;
use crate::quic::socket::Socket;
use crate::rations::{ANSWER_BYTES, MESSAGE_BYTES, Purpose, Rations};
use crate::relays::KnownRelays;
use crate::relays::monitor::RelayMonitor;
use crate::relays::sources::Sources;
use crate::stats::Stats;
use crate::sync::{Scope, lock};
use crate::thread::Batching;
use crate::turns::Initiator;

pub struct Shared {
    pub config: Config,
    pub key: PublicKey,
    pub max_message_bytes: usize,
    pub socket: Socket,
    pub peers: Peers,
    pub dialler: Dialler,
    pub estimator: Arc<UplinkEstimator>,
    pub upload: Pacer,
    /// The same, for replies that leave the house.
    pub uplink: Pacer,
    pub download: Pacer,
    /// For what we answer members, and for what they send.
    pub answers: Rations,
    pub messages: Rations,
    pub relays: KnownRelays,
    /// Turns to fetch a later notice. Many peers show the same one at once.
    pub pulls: Semaphore,
    pub relay_monitor: RelayMonitor,
    pub sources: Sources,
    pub batching: Batching,
    pub scope: Scope,
    /// Our notes that are on their way.
    pub notes: TaskTracker,
    pub repeats: Mutex<Repeats>,
    /// The bytes are only those of closed connections.
    pub counted: Mutex<Stats>,
    /// When a node has last said that it shuts our address out.
    pub shut_out_at: Mutex<Option<Instant>>,
    meter_read_at: Mutex<Instant>,
    bound_at: Instant,
}

impl Shared {
    pub async fn bind(
        config: Config,
        relays: KnownRelays,
        batching: Batching,
    ) -> Result<(Arc<Self>, Queues), BindError> {
        let estimator = Arc::<UplinkEstimator>::default();
        let socket = Socket::bind(config.clone(), relays.clone(), estimator.clone()).await?;
        let max_message_bytes = wire::max_message_bytes(config.network.params());
        let (peers, queues) = Peers::new(max_message_bytes);
        let (upload, download) = Pacer::both(config.upload, config.download);
        let upload = upload.metered(&config.meter);
        let shared = Self {
            key: config.key.public(),
            max_message_bytes,
            socket,
            peers,
            dialler: Dialler::new(config.role),
            uplink: upload.clone().yielding(estimator.clone()),
            estimator,
            upload,
            download: download.receiving(stream_window(&config)).metered(&config.meter),
            answers: Rations::new(config.upload, ANSWER_BYTES),
            messages: Rations::new(config.download, MESSAGE_BYTES),
            relay_monitor: RelayMonitor::new(relays.clone()),
            sources: Sources::new(relays.clone()),
            relays,
            pulls: Semaphore::new(2),
            batching,
            scope: Scope::default(),
            notes: TaskTracker::new(),
            repeats: Mutex::default(),
            counted: Mutex::default(),
            shut_out_at: Mutex::default(),
            meter_read_at: Mutex::new(Instant::now()),
            bound_at: Instant::now(),
            config,
        };
        Ok((shared.into(), queues))
    }

    /// The transport's own clock.
    pub fn now(&self) -> Time {
        Time(self.bound_at.elapsed())
    }

    /// On whose account a `frame` passes a limit, in an exchange that the peer of `conn` has begun.
    pub fn initiator(
        &self,
        conn: &Conn,
        rations: &Rations,
        purpose: Purpose,
        frame: FrameHeader,
    ) -> Initiator {
        let key = conn.origin.key;
        let is_member = self.peers.is_member(&key) && rations.allows(key, purpose, frame);
        if is_member && frame.priority == wire::Priority::Urgent && frame.payload_len == 0 {
            let is_newcomer = self.peers.is_newcomer(&key);
            return if is_newcomer { Initiator::Newcomer(key) } else { Initiator::Lister(key) };
        }
        Initiator::new(conn.origin, is_member)
    }

    /// Counts the bytes of packets, sent and received, against the allowance and the limits.
    pub fn count_packets(&self, stranger: Option<Source>, [sent, received]: [u64; 2]) {
        self.config.meter.count(stranger, sent + received);
        if sent + received > 0 {
            self.upload.count_packets(sent);
            self.download.count_packets(received);
        }
    }

    /// Brings the meter and the limits up to date.
    pub fn read_meter(&self) {
        self.peers.conns().iter().for_each(|conn| self.meter_conn(conn));
        let since = std::mem::replace(&mut *lock(&self.meter_read_at), Instant::now()).elapsed();
        let rate = RELAY_BYTES * self.relays.list().len() as u64;
        self.count_packets(None, [(rate as f64 * since.as_secs_f64()) as u64 / 2; 2]);
        self.config.meter.end_reading();
    }

    /// Counts what `conn` has moved since the last time, and closes it if its source has had too much.
    pub fn meter_conn(&self, conn: &Conn) {
        let (meter, bytes) = (&self.config.meter, conn.take_wire_bytes());
        let is_own_business = self.peers.is_member(&conn.origin.key)
            || conn.is_for_custody()
            || conn.connection.side().is_client() && meter.excuse_dialled(bytes[0] + bytes[1]);
        let stranger = (!is_own_business).then(|| conn.origin.source());
        self.count_packets(stranger, bytes);
        if stranger.is_some_and(|source| meter.shuts_out(source)) {
            conn.connection.close(SHUT_OUT, b"your address has had its share of this hour");
        }
    }

    /// Notes whether the `end` of a connection or a dial says that we are shut out.
    pub fn hear_end(&self, end: &ConnectionError) {
        let is_shut_out = match end {
            ConnectionError::ApplicationClosed(close) => close.error_code == SHUT_OUT,
            ConnectionError::ConnectionClosed(close) => {
                close.error_code == TransportErrorCode::CONNECTION_REFUSED
            }
            _ => false,
        };
        if is_shut_out {
            *lock(&self.shut_out_at) = Some(Instant::now());
        }
    }

    pub fn stats(&self) -> Stats {
        let (messages_sent, messages_received) = (self.upload.tally(), self.download.tally());
        let mut stats = Stats { messages_sent, messages_received, ..*lock(&self.counted) };
        for conn in self.peers.conns() {
            stats.add_traffic(&conn.connection);
            stats.connections += 1;
            stats.relayed += u64::from(conn.is_relayed());
        }
        stats
    }
}

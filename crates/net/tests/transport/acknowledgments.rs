//! A stranger whose packets arrive with gaps, on so many paths that their acknowledgments do not fit a packet.
//!
//! iroh's endpoint chooses its own paths and packets, so this drives the QUIC library by hand.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::congestion::CubicConfig;
use noq_proto::crypto::rustls::QuicClientConfig;
use noq_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Endpoint, FourTuple, PathId,
    PathStatus, TransportConfig,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, WantsClientCert};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{ConfigBuilder, DigitallySignedStruct, Error, SignatureScheme};
use sectionstore_protocol::Peer;
use sectionstore_protocol::allowance::{Allowance, LEAST_BYTES};
use sectionstore_protocol::io::Source;
use sectionstore_protocol::release::PROTOCOL;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::hostile::alpn;
use crate::party::*;

/// As many as iroh allows.
const PATHS: usize = 8;
/// As many runs of packets as an acknowledgment lists.
const RANGES: usize = 64;
/// A gap of so many packets takes two bytes to write.
const GAP: usize = 70;

#[derive(Debug)]
struct Credulous;

impl ServerCertVerifier for Credulous {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("QUIC has no TLS 1.2")
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

pub fn raw_key() -> Arc<CertifiedKey> {
    /// What stands before an Ed25519 seed in PKCS #8.
    const PKCS8: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let secret = PrivateKeyDer::Pkcs8([PKCS8, &[7; 32]].concat().into());
    let key = iroh::tls::default_provider().key_provider.load_private_key(secret).unwrap();
    CertifiedKey::new(vec![key.public_key().unwrap().to_vec().into()], key).into()
}

/// A client that takes any raw key for its server's.
pub fn credulous() -> ConfigBuilder<rustls::ClientConfig, WantsClientCert> {
    rustls::ClientConfig::builder_with_provider(iroh::tls::default_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Credulous))
}

fn client_config() -> ClientConfig {
    let key = AlwaysResolvesClientRawPublicKeys::new(raw_key());
    let mut tls = credulous().with_client_cert_resolver(Arc::new(key));
    tls.alpn_protocols = vec![alpn(PROTOCOL)];
    let (mut transport, mut congestion) = (TransportConfig::default(), CubicConfig::default());
    congestion.initial_window(1 << 30);
    transport.congestion_controller_factory(Arc::new(congestion));
    transport.max_concurrent_multipath_paths(PATHS as u32);
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    config.transport_config(transport.into());
    config
}

struct Stranger {
    socket: UdpSocket,
    to: FourTuple,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    connection: Connection,
}

impl Stranger {
    async fn dial(node: &Peer) -> Self {
        let (socket, node) = (UdpSocket::bind("127.0.0.2:0").await.unwrap(), node.reach.sockets[0]);
        socket.connect(node).await.unwrap();
        let mut endpoint = Endpoint::new(Arc::default(), None, false);
        let (handle, connection) =
            endpoint.connect(Instant::now(), client_config(), node, "node.invalid").unwrap();
        Self { socket, to: FourTuple::from_remote(node), endpoint, handle, connection }
    }

    fn packet(&mut self) -> Option<Vec<u8>> {
        let mut packet = Vec::new();
        let sent = self.connection.poll_transmit(Instant::now(), NonZeroUsize::MIN, &mut packet);
        sent.map(|_| packet)
    }

    /// Behaves well until `is_done`.
    async fn converse(&mut self, mut is_done: impl FnMut(&mut Connection) -> bool) {
        let (deadline, mut bytes) = (Instant::now() + PATIENCE, [0; 2000]);
        loop {
            self.connection.handle_timeout(Instant::now());
            while let Some(event) = self.connection.poll_endpoint_events() {
                let answer = self.endpoint.handle_event(self.handle, event);
                answer.into_iter().for_each(|answer| self.connection.handle_event(answer));
            }
            while let Some(packet) = self.packet() {
                self.socket.send(&packet).await.unwrap();
            }
            if is_done(&mut self.connection) {
                return;
            }
            assert!(Instant::now() < deadline, "the node has fallen silent");
            if let Ok(len) = timeout(Duration::from_millis(20), self.socket.recv(&mut bytes)).await
                && let packet = bytes[..len.unwrap()].into()
                && let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    self.endpoint.handle(Instant::now(), self.to, None, packet, &mut Vec::new())
            {
                self.connection.handle_event(event);
            }
        }
    }

    /// The packet on `path` that follows a gap.
    fn after_a_gap(&mut self, path: PathId) -> Vec<u8> {
        let mut ping = || {
            self.connection.ping_path(path).unwrap();
            self.packet().unwrap()
        };
        (0..GAP).for_each(|_| drop(ping()));
        ping()
    }
}

/// Gives `node` more to acknowledge than fits a packet.
async fn leave_gaps(node: &Peer) -> Stranger {
    let mut stranger = Stranger::dial(node).await;
    let (to, mut paths) = (stranger.to, vec![PathId::ZERO]);
    stranger.converse(|connection| !connection.is_handshaking()).await;
    let open = |connection: &mut Connection| {
        paths.extend(connection.open_path(to, PathStatus::Available, Instant::now()));
        paths.len() == PATHS
    };
    stranger.converse(open).await;
    let answers = |connection: &mut Connection| connection.stats().frame_rx.path_response;
    stranger.converse(|connection| answers(connection) >= PATHS as u64 - 1).await;

    for _ in 0..RANGES + 1 {
        for path in &paths {
            let packet = stranger.after_a_gap(*path);
            stranger.socket.try_send(&packet).unwrap();
        }
        // The node runs on this thread, so it finds a packet of each path waiting.
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    stranger
}

/// The library's panic ends only a task here. A shipped node would abort.
#[tokio::test]
async fn gaps_on_many_paths_do_not_make_the_quic_library_panic() {
    let mut node = Party::node(0).await;
    let _stranger = leave_gaps(&node.peer).await;
    // The panic would have poisoned the connection's lock.
    assert_eq!(node.transport.stats().connections, 1);
    let peer = node.peer.clone();
    node.serve_during(Party::node(1).await.ping(&peer)).await;
}

/// A close carries the acknowledgments of all paths, also those that have been sent before.
#[tokio::test]
async fn gaps_on_many_paths_do_not_crowd_out_the_close_of_their_connection() {
    let config = config(0);
    let (meter, node) = (config.meter.clone(), Party::new(config).await);
    let mut stranger = leave_gaps(&node.peer).await;
    let mut allowance = Allowance::new(Some(LEAST_BYTES), 0, 720);
    allowance.count(Some(Source::of(Some([127, 0, 0, 2].into()))), LEAST_BYTES / 100);
    meter.update(|books| books.allowance = allowance);
    node.transport.read_meter();
    // It only listens, as its own acknowledgments would empty the node's lists.
    let mut bytes = [0; 2000];
    while !stranger.connection.is_closed() {
        let len = timeout(PATIENCE, stranger.socket.recv(&mut bytes)).await;
        let packet = bytes[..len.expect("the stranger is not told").unwrap()].into();
        let event =
            stranger.endpoint.handle(Instant::now(), stranger.to, None, packet, &mut Vec::new());
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            stranger.connection.handle_event(event);
        }
    }
    let mut events = std::iter::from_fn(|| stranger.connection.poll());
    assert!(events.any(|event| format!("{event:?}").contains("its share")), "it is not told why");
}

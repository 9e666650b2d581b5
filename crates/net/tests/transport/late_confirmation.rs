//! A handshake whose confirmation is lost until its first path has gone. Both ends are the QUIC library, in memory.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use noq_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Endpoint, FourTuple, PathId,
    PathStatus, ServerConfig, TransportConfig,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;

use crate::acknowledgments::{credulous, raw_key};

fn transport() -> Arc<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport.max_concurrent_multipath_paths(8);
    transport.into()
}

pub fn server_config() -> ServerConfig {
    let tls = rustls::ServerConfig::builder_with_provider(iroh::tls::default_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(raw_key())));
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    config.transport_config(transport());
    config
}

pub struct End {
    endpoint: Endpoint,
    pub connection: Option<(ConnectionHandle, Connection)>,
    pub peer: FourTuple,
}

impl End {
    /// A caller that dials at `start`, and its node, with these settings.
    pub fn pair(start: Instant, [of_caller, of_node]: [Arc<TransportConfig>; 2]) -> [Self; 2] {
        let [near, far] = [1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], 4000)));
        let tls = credulous().with_no_client_auth();
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        config.transport_config(of_caller);
        let mut endpoint = Endpoint::new(Arc::default(), None, false);
        let connection = endpoint.connect(start, config, far, "node.invalid").ok();
        let caller = Self { endpoint, connection, peer: FourTuple::from_remote(far) };
        let mut config = server_config();
        config.transport_config(of_node);
        let endpoint = Endpoint::new(Arc::default(), Some(config.into()), false);
        [caller, Self { endpoint, connection: None, peer: FourTuple::from_remote(near) }]
    }

    /// Its next packet, and whether that confirms the handshake.
    pub fn send(&mut self, now: Instant) -> Option<(Vec<u8>, bool)> {
        let (handle, connection) = self.connection.as_mut()?;
        connection.handle_timeout(now);
        let (before, mut packet) = (connection.stats().frame_tx.handshake_done, Vec::new());
        let sent = connection.poll_transmit(now, NonZeroUsize::MIN, &mut packet);
        // A real endpoint is another task, so its new ids come after the confirmation too.
        while let Some(event) = connection.poll_endpoint_events() {
            let answer = self.endpoint.handle_event(*handle, event);
            answer.into_iter().for_each(|answer| connection.handle_event(answer));
        }
        sent.map(|_| (packet, connection.stats().frame_tx.handshake_done > before))
    }

    pub fn receive(&mut self, now: Instant, packet: &[u8]) {
        let reply = &mut Vec::new();
        match (
            self.endpoint.handle(now, self.peer, None, packet.into(), reply),
            &mut self.connection,
        ) {
            (Some(DatagramEvent::ConnectionEvent(_, event)), Some((_, it))) => {
                it.handle_event(event)
            }
            (Some(DatagramEvent::NewConnection(incoming)), _) => {
                self.connection = self.endpoint.accept(incoming, now, reply, None).ok();
            }
            _ => {}
        }
    }
}

#[test]
fn a_confirmation_that_comes_after_the_first_path_has_gone_aborts_nothing() {
    let start = Instant::now();
    let [mut caller, mut node] = End::pair(start, [transport(), transport()]);
    let (mut has_second_path, mut has_gone) = (false, false);
    for now in (0..2000).map(|step| start + step * Duration::from_millis(10)) {
        while let Some((packet, _)) = caller.send(now) {
            node.receive(now, &packet);
        }
        while let Some((packet, confirms)) = node.send(now) {
            if has_gone || !confirms {
                caller.receive(now, &packet);
            }
        }
        let (_, connection) = caller.connection.as_mut().unwrap();
        has_second_path = has_second_path
            || connection.open_path(caller.peer, PathStatus::Available, now).is_ok();
        connection.close_path(now, PathId::ZERO, 0_u32.into()).ok();
        has_gone = !connection.paths().contains(&PathId::ZERO);
    }
    let confirmations = caller.connection.unwrap().1.stats().frame_rx.handshake_done;
    assert!(has_gone && confirmations > 0, "{confirmations} have come");
}

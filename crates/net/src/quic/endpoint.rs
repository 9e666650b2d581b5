//! Sets iroh up so that it binds one address, dials what it is told to, and does nothing else.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use iroh::dns::DnsResolver;
use iroh::endpoint::{
    BindOpts, MtuDiscoveryConfig, NetReportConfig, PortmapperConfig, QuicTransportConfig,
    QuicTransportConfigBuilder, presets,
};
use iroh::{Endpoint, RelayMap, RelayMode};

use super::copies::DATAGRAM_BUFFER_BYTES;
use super::estimator::UplinkEstimator;
use super::{alpn, congestion};
use crate::config::{Config, PartyRole};
use crate::relays::{KnownRelays, pin};
use crate::tls;

/// Calls that one peer may have open. Enough for a gateway to keep a node's disk busy.
pub const CALL_STREAMS: u32 = 128;
/// Notes that one peer may have open. A height of consensus takes a handful.
pub const NOTE_STREAMS: u32 = 64;

/// Unread bytes that a node holds for one stream: 35 Mbit/s at 60 ms, above a home uplink.
pub const NODE_STREAM_WINDOW: u32 = 256 * 1024;
/// Unread bytes that a node holds for one connection.
pub const NODE_WINDOW: u32 = 8 * NODE_STREAM_WINDOW;
/// The same for a stranger's, until it has a large frame to send. Bytes that come out of order
/// cannot be read, so any connection can fill its window.
pub const NARROW_WINDOW: u32 = 64 * 1024;
/// A client only receives what it asked for, so no sender need ever wait for it. By a window
/// this wide, our copy of noq also knows to acknowledge only every tenth far packet: see vendor/README.md.
const CLIENT_STREAM_WINDOW: u32 = 8 * 1024 * 1024;
const CLIENT_WINDOW: u32 = 8 * CLIENT_STREAM_WINDOW;
/// A few packets, so that a stream moves under the lowest download limit.
const MIN_STREAM_WINDOW: u64 = 4096;

/// The round trip that a dial assumes when somebody waits for it. A first packet that gets no answer
/// is sent again after three times this, and then ever later.
pub const EAGER_RTT: Duration = Duration::from_millis(100);
/// The one that the callee assumes. iroh punches holes on every connection, also on a direct one, and
/// repeats its probe after a tenth of this. Each repeat that is too early costs four packets, one of
/// them full. The callee loses little by waiting, as the caller repeats what a handshake has lost.
const CALLEE_RTT: Duration = Duration::from_secs(1);
/// A connection on which nothing has arrived for this long is dead. If both ends offer more than the 30 s
/// of protocol 5, our copy of noq also keeps it *quiet*: with no stream open, the caller alone sends a
/// keep-alive, every 25 s, and only on the path in use. See vendor/README.md.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(35);
/// Otherwise the callee sends a keep-alive after 5 s of silence. The caller's is early
/// enough to arrive before that, or the two would cross and both be acknowledged.
pub const CALLER_KEEP_ALIVE: Duration = Duration::from_millis(4600);
/// Between searches for a larger packet. Where none fits, a search costs as much as a quarter of an hour's keep-alives.
pub const MTU_SEARCH_EVERY: Duration = Duration::from_secs(6 * 3600);

/// Just over half the way from QUIC's least packet to Ethernet's. So a connection tries 1,452 bytes
/// at once, and then 1,325. The usual search in four steps was half of a short one's bytes.
const MTU_STEP: u16 = 127;

/// The socket could not be bound.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {listen} ({reason}): choose another address or port")]
pub struct BindError {
    listen: SocketAddr,
    reason: String,
}

impl BindError {
    pub(crate) fn new(listen: SocketAddr, mut error: &dyn std::error::Error) -> Self {
        while let Some(source) = error.source() {
            error = source;
        }
        Self { listen, reason: error.to_string() }
    }
}

/// Binds the socket.
pub async fn bind(
    config: &Config,
    relays: &KnownRelays,
    estimator: &Arc<UplinkEstimator>,
) -> Result<Endpoint, BindError> {
    let listen = config.listen;
    // Where UDP is blocked, only these probes find a relay.
    let mut probes = NetReportConfig::minimal();
    probes.https_probes = true;
    let mapping = if config.map_port { Default::default() } else { PortmapperConfig::Disabled };
    let mut builder = Endpoint::builder(presets::Minimal)
        .crypto_provider(tls::crypto())
        .secret_key(iroh::SecretKey::from_bytes(&config.key.clone().into()))
        .relay_mode(RelayMode::Custom(RelayMap::empty()))
        .ca_tls_config(pin::to(relays))
        .net_report_config(probes)
        .portmapper_config(mapping)
        .dns_resolver(DnsResolver::builder().disable_fallback().build())
        .transport_config(quic(config, estimator).initial_rtt(CALLEE_RTT).build())
        .clear_ip_transports();
    if config.role == PartyRole::Node {
        builder = builder.alpns(alpn::names(config));
    }
    // Many homes have no IPv6, so "everywhere" must not depend on it.
    let sockets = if listen.ip() == Ipv6Addr::UNSPECIFIED {
        vec![((Ipv4Addr::UNSPECIFIED, listen.port()).into(), true), (listen, false)]
    } else {
        vec![(listen, true)]
    };
    for (socket, required) in sockets {
        builder = builder
            .bind_addr_with_opts(socket, BindOpts::default().set_is_required(required))
            .map_err(|error| BindError::new(listen, &error))?;
    }
    builder.bind().await.map_err(|error| BindError::new(listen, &error))
}

/// The settings of a connection that we dial, and that assumes `rtt` until it has measured one.
pub fn for_dial(
    config: &Config,
    estimator: &Arc<UplinkEstimator>,
    rtt: Duration,
) -> QuicTransportConfig {
    quic(config, estimator).initial_rtt(rtt).keep_alive_interval(CALLER_KEEP_ALIVE).build()
}

/// How many bytes of a stream may arrive before they are read.
pub fn stream_window(config: &Config) -> u32 {
    let window = match config.role {
        PartyRole::Node => NODE_STREAM_WINDOW,
        PartyRole::Client => CLIENT_STREAM_WINDOW,
    };
    // A download limit is kept by reading slowly, and each sender runs one window ahead of that.
    let limited = config.download.map(|rate| (rate / 8).max(MIN_STREAM_WINDOW));
    limited.and_then(|bytes| u32::try_from(bytes).ok()).map_or(window, |bytes| bytes.min(window))
}

#[expect(deprecated, reason = "iroh says that `send_fairness` does nothing, but noq 1.6 obeys it")]
fn quic(config: &Config, estimator: &Arc<UplinkEstimator>) -> QuicTransportConfigBuilder {
    let (window, calls, notes) = match config.role {
        PartyRole::Node => (NARROW_WINDOW, CALL_STREAMS, NOTE_STREAMS),
        PartyRole::Client => (CLIENT_WINDOW, 0, 0),
    };
    let mut probes = MtuDiscoveryConfig::default();
    probes.minimum_change(MTU_STEP).interval(MTU_SEARCH_EVERY);
    QuicTransportConfig::builder()
        .congestion_controller_factory(Arc::new(congestion::Factory(estimator.clone())))
        .mtu_discovery_config(Some(probes))
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .max_concurrent_bidi_streams(calls.into())
        .max_concurrent_uni_streams(notes.into())
        .stream_receive_window(stream_window(config).into())
        .receive_window(window.into())
        // What we send is bounded before QUIC sees it. A full window would hold up votes.
        .send_window(u32::MAX.into())
        // One chunk after the other, so that the first is done early.
        .send_fairness(false)
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
}

//! A node that gives its caller a token too long for a packet. The caller is the QUIC library, in memory.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::crypto::rustls::QuicClientConfig;
use noq_proto::{
    ClientConfig, ConnectionId, DatagramEvent, Endpoint, FourTuple, TokenMemoryCache, TokenStore,
};

use crate::acknowledgments::credulous;
use crate::late_confirmation::server_config;

const NAME: &str = "node.invalid";
const BYTE: u8 = 0xab;
/// Each with whether a caller uses it.
const LENGTHS: [(usize, bool); 5] =
    [(80, true), (512, true), (513, false), (1180, false), (1400, false)];

/// All that a caller sends at once, if it has a `stored` token, or after a Retry with that `token`.
fn sent(stored: Option<Vec<u8>>, token: Option<Vec<u8>>) -> Vec<Vec<u8>> {
    let (now, node) = (Instant::now(), SocketAddr::from(([127, 0, 0, 2], 4000)));
    let (tls, store) = (credulous().with_no_client_auth(), TokenMemoryCache::default());
    stored.into_iter().for_each(|token| store.insert(NAME, token.into()));
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    config.token_store(Arc::new(store));
    let mut endpoint = Endpoint::new(Arc::default(), None, false);
    let (_, mut caller) = endpoint.connect(now, config, node, NAME).unwrap();
    let drain = |caller: &mut noq_proto::Connection, now| {
        let next = || {
            let mut packet = Vec::new();
            caller.poll_transmit(now, NonZeroUsize::MIN, &mut packet).map(|_| packet)
        };
        Vec::from_iter(std::iter::from_fn(next).take(100))
    };
    let first = drain(&mut caller, now);
    let Some(token) = token else { return first };

    // After a long header's flags and version come two ids, each after its length.
    let (theirs, rest) = first[0][6..].split_at(first[0][5].into());
    let ours = &rest[..=rest[0].into()];
    let mut retry = [&[0xf0, 0, 0, 0, 1], ours, &[8; 9], &token].concat();
    retry.extend(server_config().crypto.retry_tag(1, ConnectionId::new(theirs), &retry));
    let (from, reply) = (FourTuple::from_remote(node), &mut Vec::new());
    match endpoint.handle(now, from, None, retry[..].into(), reply) {
        Some(DatagramEvent::ConnectionEvent(_, event)) => caller.handle_event(event),
        _ => panic!("the Retry has not reached the caller"),
    }
    // By then the pacer lets it send again.
    drain(&mut caller, now + Duration::from_millis(500))
}

fn has_token(packets: &[Vec<u8>], len: usize) -> bool {
    assert!(packets.iter().all(|packet| packet.len() <= 1200));
    packets.iter().any(|packet| packet.windows(len).any(|it| it.iter().all(|byte| *byte == BYTE)))
}

#[test]
fn a_retry_whose_token_would_fill_a_packet_is_dropped() {
    for (len, is_used) in LENGTHS {
        assert_eq!(has_token(&sent(None, Some(vec![BYTE; len])), len), is_used, "{len} bytes");
    }
}

#[test]
fn a_token_from_an_earlier_connection_that_would_fill_a_packet_is_not_used() {
    for (len, is_used) in LENGTHS {
        assert_eq!(has_token(&sent(Some(vec![BYTE; len]), None), len), is_used, "{len} bytes");
    }
}

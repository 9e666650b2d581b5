//! A node with many connections has its callers prove their addresses. Both ends are the QUIC library, in memory.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::crypto::rustls::QuicClientConfig;
use noq_proto::{ClientConfig, DatagramEvent, Endpoint, FourTuple};

use crate::acknowledgments::credulous;
use crate::late_confirmation::server_config;

/// Ids in use, and callers. If a Retry's id had only 24 random bits, six callers would get one that is in use.
const MANY: usize = 10_000;

#[test]
fn no_caller_that_has_proved_its_address_is_taken_for_another_connection() {
    let (now, other) = (Instant::now(), SocketAddr::from(([127, 0, 0, 2], 4000)));
    let tls = QuicClientConfig::try_from(credulous().with_no_client_auth()).unwrap();
    let (config, from) = (ClientConfig::new(Arc::new(tls)), FourTuple::from_remote(other));
    let dial = |endpoint: &mut Endpoint| {
        endpoint.connect(now, config.clone(), other, "node.invalid").unwrap().1
    };
    let mut node = Endpoint::new(Arc::default(), Some(server_config().into()), false);
    (0..MANY).for_each(|_| drop(dial(&mut node)));

    for nth in 0..MANY {
        let mut endpoint = Endpoint::new(Arc::default(), None, false);
        let mut caller = dial(&mut endpoint);
        let knock = |caller: &mut noq_proto::Connection, node: &mut Endpoint, now| {
            let mut packet = Vec::new();
            _ = caller.poll_transmit(now, NonZeroUsize::MIN, &mut packet).unwrap();
            match node.handle(now, from, None, packet[..].into(), &mut Vec::new()) {
                Some(DatagramEvent::NewConnection(incoming)) => incoming,
                _ => panic!("the packet of caller {nth} has begun no handshake"),
            }
        };
        let (first, mut retry) = (knock(&mut caller, &mut node, now), Vec::new());
        _ = node.retry(first, &mut retry).unwrap();
        match endpoint.handle(now, from, None, retry[..].into(), &mut Vec::new()) {
            Some(DatagramEvent::ConnectionEvent(_, event)) => caller.handle_event(event),
            _ => panic!("the Retry has not reached the caller"),
        }
        // By then the pacer lets it send again.
        let second = knock(&mut caller, &mut node, now + Duration::from_millis(500));
        assert!(second.remote_address_validated());
        node.ignore(second);
    }
}

//! A small packet that follows the last one of a reader's call or reply.
//!
//! QUIC learns of a loss from the acknowledgment of a later packet, and sends the bytes again one
//! round trip late. The last packet of a burst has none after it. noq then waits for a timeout, asks
//! what has arrived, and sends the bytes two and a half round trips late. An empty datagram is the later
//! packet, for a frame that neither parity nor a copy follows.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use iroh::endpoint::Connection;
use tokio::sync::Notify;
use tokio::time::sleep;
use tracing::debug;

/// Longer than the gaps that a home link's pace leaves within a burst.
const QUIET: Duration = Duration::from_millis(8);

/// Watches for the end of one connection's bursts.
#[derive(Debug, Default)]
pub struct Tail(Notify);

impl Tail {
    /// A frame has been handed to QUIC.
    pub fn expect(&self) {
        self.0.notify_one();
    }

    /// Sends a datagram whenever such frames have left.
    pub async fn follow(&self, connection: &Connection) -> Infallible {
        let sent = || connection.stats().frame_tx.stream;
        loop {
            self.0.notified().await;
            let mut before = None;
            while before.replace(sent()) != before {
                sleep(QUIET).await;
            }
            if let Err(error) = connection.send_datagram(Bytes::new()) {
                debug!("nothing follows a burst: {error}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::Arc;

    use iroh::EndpointAddr;
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::{Cast, key};
    use tokio::time::timeout;

    use super::*;
    use crate::config::Config;
    use crate::quic::{alpn, endpoint};
    use crate::relays::KnownRelays;

    #[tokio::test]
    async fn a_far_readers_burst_is_followed_by_a_datagram_that_the_peer_accepts() {
        let network = Cast::new(Params::default()).network;
        let listen = (Ipv4Addr::LOCALHOST, 0).into();
        let config = |number| Config::node(network.clone(), key("node", number), listen);
        let bind = async |number| {
            let config = config(number);
            endpoint::bind(&config, &KnownRelays::new(&config), &Arc::default()).await.unwrap()
        };
        let (us, peer, alpn) = (bind(0).await, bind(1).await, alpn::names(&config(0)).remove(0));
        let address = EndpointAddr::new(peer.id()).with_ip_addr(peer.bound_sockets()[0]);
        let accepted = async { peer.accept().await.unwrap().await.unwrap() };
        let (ours, theirs) = tokio::join!(us.connect(address, &alpn), accepted);
        let (ours, tail) = (ours.unwrap(), Tail::default());

        tail.expect();
        tokio::select! {
            never = tail.follow(&ours) => match never {},
            datagram = timeout(Duration::from_secs(30), theirs.read_datagram()) => {
                assert!(datagram.unwrap().unwrap().is_empty());
            }
        }
    }
}

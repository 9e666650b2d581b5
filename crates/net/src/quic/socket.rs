//! The endpoint in use, and its replacement by a new one on the same port.
//!
//! iroh keeps about 100 bytes for each key that has finished a handshake, until the endpoint is
//! dropped. It does so before we learn the key, and keys are free. So an endpoint serves a limited
//! number of handshakes, and is then replaced. Its connections are closed, and what was under way
//! on them is sent again, as after a restart. The same is done when a relay has died, and when the
//! endpoint has lost its socket.
//!
//! The port is free only once nothing holds the old endpoint or one of its connections. So whoever
//! holds one must let go when it is [`Bound::retired`].

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use iroh::Endpoint;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tracing::warn;

use super::endpoint::{self, BindError};
use super::estimator::UplinkEstimator;
use crate::config::Config;
use crate::relays::KnownRelays;

/// Time for goodbyes to leave, and between tries to bind. Nothing waits for a peer's answer.
const PAUSE: Duration = Duration::from_millis(100);
/// IPv6 is optional, so its port being still taken is no error. It is waited for this many times.
const PATIENT_TRIES: u32 = 4;
/// How often to see whether the endpoint still has its socket. Each look is three system calls.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// One endpoint.
#[derive(Clone)]
pub struct Bound {
    pub endpoint: Endpoint,
    pub retired: CancellationToken,
}

impl From<Endpoint> for Bound {
    fn from(endpoint: Endpoint) -> Self {
        Self { endpoint, retired: CancellationToken::new() }
    }
}

/// The endpoints, one after the other.
pub struct Socket {
    /// Asks for a replacement.
    pub spoiled: Notify,
    bound: watch::Sender<Option<Bound>>,
    /// With the port that the first endpoint was given.
    config: Config,
    relays: KnownRelays,
    estimator: Arc<UplinkEstimator>,
}

impl Socket {
    pub async fn bind(
        mut config: Config,
        relays: KnownRelays,
        estimator: Arc<UplinkEstimator>,
    ) -> Result<Self, BindError> {
        let endpoint = endpoint::bind(&config, &relays, &estimator).await?;
        let port = endpoint.bound_sockets().first().map_or(0, SocketAddr::port);
        config.listen = SocketAddr::new(config.listen.ip(), port);
        let bound = watch::Sender::new(Some(endpoint.into()));
        Ok(Self { spoiled: Notify::new(), bound, config, relays, estimator })
    }

    /// The port that it is bound to.
    pub fn port(&self) -> u16 {
        self.config.listen.port()
    }

    /// None during a replacement.
    pub fn endpoint(&self) -> Option<Endpoint> {
        self.bound.borrow().as_ref().map(|bound| bound.endpoint.clone())
    }

    /// Waits out a replacement.
    pub async fn bound(&self) -> Bound {
        let mut changes = self.bound.subscribe();
        let bound = changes.wait_for(Option::is_some).await.ok().and_then(|bound| bound.clone());
        bound.expect("we hold the sender")
    }

    /// Asks for a replacement whenever the endpoint has lost its socket, until the transport ends.
    ///
    /// iroh closes and binds the socket at each change of the interfaces. If that bind fails, as it does
    /// while an IPv6 address is tentative, it tells nobody and waits for the next change. The only sign
    /// is that the port is free. A look that gets in the way of iroh's own bind is mended by the next.
    pub async fn watch(&self) {
        let mut required = self.config.listen;
        if required.ip() == Ipv6Addr::UNSPECIFIED {
            required.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        loop {
            sleep(LOOK_EVERY).await;
            if self.endpoint().is_some() && UdpSocket::bind(required).is_ok() {
                warn!("the socket at {required} is gone");
                self.spoiled.notify_one();
            }
        }
    }

    /// Says goodbye on every connection, and lets go of the endpoint. Gives the sockets that it had.
    pub async fn retire(&self) -> Option<Vec<SocketAddr>> {
        let old = self.bound.send_replace(None)?;
        old.retired.cancel();
        sleep(PAUSE).await;
        // Closing it would wait for its peers, and a stranger could draw that out.
        Some(old.endpoint.bound_sockets())
    }

    /// Ends only when there is a new endpoint: a node without one is of no use.
    pub async fn replace(&self) {
        warn!("starting the QUIC endpoint afresh");
        let Some(sockets) = self.retire().await.map(|sockets| sockets.len()) else { return };
        for tries in 0.. {
            sleep(PAUSE * PATIENT_TRIES.min(tries + 1)).await;
            match endpoint::bind(&self.config, &self.relays, &self.estimator).await {
                Ok(new) if new.bound_sockets().len() < sockets && tries < PATIENT_TRIES => {
                    new.close().await;
                }
                Ok(new) => return drop(self.bound.send_replace(Some(new.into()))),
                Err(error) => warn!("{error}"),
            }
        }
    }
}

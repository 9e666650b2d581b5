//! Where a relayed peer really is. The relay sees that, so the node asks it.
//!
//! Otherwise all relayed peers would be one source, which any one of them could use up, and all
//! who join through a relay would be in one zone.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddrV4};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use iroh_relay::http::RELAY_PROBE_RELATIVE_PATH;
use sectionstore_protocol::PublicKey;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout};
use tracing::debug;

use super::{KnownRelays, pin};
use crate::sync::lock;
use crate::tls;

/// Covers a new TLS connection on a poor link, and leaves a handshake time to finish.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// Questions come in bursts, as when a section's worth of nodes dials a new elder.
const KEEP_CONNECTION: Duration = Duration::from_secs(5);
/// Answers are forgotten this often, as peers move.
const PERIOD: Duration = Duration::from_secs(10);
/// Keys asked about in one period. The relay lets one source bring an eighth of these.
const MAX_KEYS: usize = 2048;
/// Each question under way is a connection, and a relay shuts out an address that makes hundreds.
/// It would then seem dead to us, at the will of any stranger with as many keys.
const QUESTIONS_AT_ONCE: usize = 16;

type SourceLookup = Arc<OnceCell<Option<IpAddr>>>;

pub struct Sources {
    relays: KnownRelays,
    http: OnceLock<reqwest::Client>,
    turns: Semaphore,
    answers: Mutex<(Instant, HashMap<PublicKey, SourceLookup>)>,
}

impl Sources {
    pub fn new(relays: KnownRelays) -> Self {
        let answers = Mutex::new((Instant::now(), HashMap::new()));
        Self { relays, http: OnceLock::new(), turns: Semaphore::new(QUESTIONS_AT_ONCE), answers }
    }

    /// What a relay has lately said of `key`.
    pub fn known(&self, key: &PublicKey) -> Option<IpAddr> {
        *lock(&self.answers).1.get(key)?.get()?
    }

    /// Whether a question about `key` is under way, or has lately been answered.
    pub fn was_asked(&self, key: &PublicKey) -> bool {
        let (since, answers) = &*lock(&self.answers);
        since.elapsed() < PERIOD && answers.contains_key(key)
    }

    /// The address from which `key` is connected to `relay`.
    pub async fn ask(&self, relay: SocketAddrV4, key: PublicKey) -> Option<IpAddr> {
        let fetch = async || {
            let _turn = timeout(ASK_TIMEOUT, self.turns.acquire()).await.ok()?;
            let fetched = self.fetch(relay, key).await;
            fetched.inspect_err(|error| debug!(%relay, "a source stays unknown: {error}")).ok()?
        };
        *self.answer(key)?.get_or_init(fetch).await
    }

    /// Whether `relay` is there.
    pub async fn answers(&self, relay: SocketAddrV4, patience: Duration) -> bool {
        self.head(format!("https://{relay}/{RELAY_PROBE_RELATIVE_PATH}"), patience).await.is_ok()
    }

    /// The first try may meet a kept connection that has ended, as when our own address has changed.
    async fn head(&self, url: String, patience: Duration) -> reqwest::Result<reqwest::Response> {
        let began = Instant::now();
        let send =
            || self.http().head(&url).timeout(patience.saturating_sub(began.elapsed())).send();
        match send().await {
            Err(error) if !error.is_timeout() => send().await,
            sent => sent,
        }
    }

    fn answer(&self, key: PublicKey) -> Option<SourceLookup> {
        let (since, answers) = &mut *lock(&self.answers);
        if since.elapsed() >= PERIOD {
            (*since, *answers) = (Instant::now(), HashMap::new());
        }
        let has_room = answers.len() < MAX_KEYS || answers.contains_key(&key);
        has_room.then(|| answers.entry(key).or_default().clone())
    }

    async fn fetch(&self, relay: SocketAddrV4, key: PublicKey) -> reqwest::Result<Option<IpAddr>> {
        let response = self.head(format!("https://{relay}/source/{key}"), ASK_TIMEOUT).await?;
        Ok(response.headers().get("source").and_then(|ip| ip.to_str().ok()?.parse().ok()))
    }

    fn http(&self) -> &reqwest::Client {
        self.http.get_or_init(|| {
            let tls = pin::to(&self.relays).client_config(tls::crypto());
            reqwest::Client::builder()
                .tls_backend_preconfigured(tls.expect("pinning cannot fail"))
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .pool_idle_timeout(KEEP_CONNECTION)
                .pool_max_idle_per_host(QUESTIONS_AT_ONCE)
                .build()
                .expect("these settings are sound")
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use sectionstore_protocol::Params;
    use sectionstore_protocol::relays::Relay;
    use sectionstore_protocol::testing::{Cast, key};

    use super::*;
    use crate::config::Config;

    #[tokio::test]
    async fn strangers_cannot_make_us_ask_until_the_relay_shuts_us_out() {
        let (cast, listen) = (Cast::new(Params::default()), "127.0.0.1:0".parse().unwrap());
        let (network, limits) = (cast.network.id(), Default::default());
        let config = sectionstore_relay::Config { network, key: key("relay", 0), listen, limits };
        // The port that TCP draws may be another test's for UDP.
        let relay = loop {
            if let Ok(relay) = sectionstore_relay::RelayServer::bind(config.clone()).await {
                break relay;
            }
        };
        let socket = SocketAddrV4::new(*listen.ip(), relay.port().unwrap());
        let list = vec![Relay { socket, key: config.key.public() }];
        let (steward, mut notices) = (&cast.steward().secret, cast.ticket().notices);
        notices.amend_steward(&cast.network, steward, |notice| notice.relays = list).unwrap();
        let known =
            KnownRelays::new(&Config::node(cast.network.clone(), key("node", 0), listen.into()));
        known.learn(&notices);
        let sources = Sources::new(known);
        let flood = async {
            // As many keys as one source may bring to the relay in a period.
            join_all((0..256).map(|number| sources.ask(socket, key("k", number).public()))).await;
            for _ in 0..2 {
                let checks = [(); 2].map(|()| sources.answers(socket, Duration::from_secs(10)));
                assert_eq!(join_all(checks).await, [true; 2]);
            }
            assert_eq!(relay.stats().refused, 0);
        };
        relay.run(flood).await;
    }
}

//! Asking a stable contact. **This exchange never changes.**
//!
//! It is one plain HTTP request, so it needs no key, membership, relay or version of the protocol. Any
//! machine that takes over the contact's name can answer. The notices in the answer are signed, and the
//! nodes that it names must prove whatever they say.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::wire::MAX_CONTROL_BYTES;
use sectionstore_protocol::{Contact, Network, codec};
use tracing::info;

use crate::tls;

/// A lookup that has found nobody waits this long for the contacts.
const TIMEOUT: Duration = Duration::from_secs(8);

type Error = Box<dyn std::error::Error + Send + Sync>;

/// What `contact` answers, or the default. If `local`, it is asked only if it is on loopback.
/// A node leaves its `own` contact there.
pub async fn ask(
    network: Network,
    contact: String,
    local: bool,
    own: Option<Contact>,
) -> Directions {
    fetch(&network, &contact, local, own).await.unwrap_or_else(|error| {
        info!(contact, "a stable contact gives no answer: {error}");
        Directions::default()
    })
}

async fn fetch(
    network: &Network,
    contact: &str,
    local: bool,
    own: Option<Contact>,
) -> Result<Directions, Error> {
    if local && contact.parse::<SocketAddr>().is_ok_and(|socket| !socket.ip().is_loopback()) {
        return Err("from loopback, only loopback is dialled".into());
    }
    let http = reqwest::Client::builder()
        .tls_backend_preconfigured(tls::trusting_nobody())
        .dns_resolver(Arc::new(DnsResolver { local }))
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .timeout(TIMEOUT)
        .build()?;
    let url = format!("http://{contact}{}", Directions::path(network));
    let mut request = http.get(url);
    if let Some(own) = own {
        request = request
            .header(Directions::CALLER_HEADER, codec::to_word(Directions::CALLER_WORD, &own));
    }
    let sent = request.send().await.and_then(reqwest::Response::error_for_status);
    // A script takes the first URL that a gateway prints for the gateway's own.
    let (mut response, mut body) = (sent.map_err(reqwest::Error::without_url)?, Vec::new());
    while let Some(part) = response.chunk().await? {
        body.extend_from_slice(&part);
        if body.len() > MAX_CONTROL_BYTES {
            return Err("its answer is too long".into());
        }
    }
    Ok(codec::decode(&body)?)
}

struct DnsResolver {
    local: bool,
}

impl Resolve for DnsResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let local = self.local;
        Box::pin(async move {
            // Not even a question to DNS leaves a party on loopback.
            if local && name.as_str() != "localhost" {
                return Err("from loopback, only loopback is dialled".into());
            }
            let found = tokio::net::lookup_host((name.as_str().to_owned(), 0)).await?;
            Ok(Box::new(found) as Addrs)
        })
    }
}

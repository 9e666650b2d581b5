//! Where a gateway is, and the HTTP client that reaches it.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::time::Duration;

use reqwest::Url;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;

/// It goes into a notice, and so into every ticket.
const MAX_BYTES: usize = 200;
/// Less than gateways and proxies keep an unused connection, so that none is closed under a new request.
const IDLE: Duration = Duration::from_secs(30);

/// The URL of a gateway's front page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayUrl(Url);

/// Text that is no [`GatewayUrl`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "give the URL of the gateway's front page, such as https://archive.example, with no password or query, in at most {MAX_BYTES} bytes"
)]
pub struct BadUrl;

impl FromStr for GatewayUrl {
    type Err = BadUrl;

    fn from_str(text: &str) -> Result<Self, BadUrl> {
        let url = Url::parse(text).map_err(|_| BadUrl)?;
        let is_plain = matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().or(url.query()).or(url.fragment()).is_none()
            && url.as_str().len() <= MAX_BYTES;
        is_plain.then_some(Self(url)).ok_or(BadUrl)
    }
}

impl fmt::Display for GatewayUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.as_str().trim_end_matches('/'))
    }
}

impl GatewayUrl {
    /// It goes by the system's certificates and proxy, as `curl` does.
    pub(super) fn http_client(&self) -> Result<reqwest::Client, Box<dyn std::error::Error>> {
        #[allow(
            deprecated,
            reason = "the transport uses it too, and another would be linked for this alone"
        )]
        let crypto = rustls::crypto::ring::default_provider().into();
        let tls =
            ClientConfig::builder_with_provider(crypto).with_safe_default_protocol_versions()?;
        let tls = match self.0.scheme() {
            "https" => tls.with_platform_verifier()?,
            // A machine without certificates can still speak plain HTTP.
            _ => tls.with_root_certificates(RootCertStore::empty()),
        };
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls.with_no_client_auth())
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(IDLE);
        let host = self.0.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        Ok(if is_local { http.no_proxy() } else { http }.build()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_web_address_is_a_gateways() {
        let shown = |text: &str| text.parse::<GatewayUrl>().map(|url| url.to_string());
        assert_eq!(shown(" HTTPS://Archive.example/\n").unwrap(), "https://archive.example");
        assert_eq!(shown("http://[::1]:8080/store/").unwrap(), "http://[::1]:8080/store");
        let long = format!("https://a.example/{}", "a".repeat(MAX_BYTES));
        for text in [
            "",
            "a.example:80",
            "ftp://a.example",
            "http://me:pw@a.example",
            "http://a.example?b",
            &long,
        ] {
            assert_eq!(shown(text), Err(BadUrl), "{text}");
        }
    }
}

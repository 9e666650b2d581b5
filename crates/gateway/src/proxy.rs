//! Whose request it is when it comes through a reverse proxy, and in which folder the proxy serves us.
//!
//! Each proxy appends the address that it heard from to `X-Forwarded-For`. A reader can write
//! anything before that, so the list is read from its end, and only while it names trusted proxies.

use std::net::{AddrParseError, IpAddr, SocketAddr};
use std::str::FromStr;

use axum::http::HeaderMap;
use ipnet::IpNet;

use crate::problem::Problem;

/// Of the headers that go into each link of an answer. The longest name of a host fits, with its port.
const MOST_SITE_BYTES: usize = 260;

/// The address of a reverse proxy whose word on its readers is taken, or a network of them.
#[derive(Clone, Copy, Debug)]
pub struct TrustedProxy(IpNet);

impl FromStr for TrustedProxy {
    type Err = AddrParseError;

    /// `127.0.0.1` or `10.0.0.0/8`.
    fn from_str(text: &str) -> Result<Self, AddrParseError> {
        let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map(Self)
    }
}

pub(crate) fn is_trusted(proxies: &[TrustedProxy], address: IpAddr) -> bool {
    // A listener on `[::]` sees IPv4 peers as mapped IPv6 addresses.
    proxies.iter().any(|proxy| proxy.0.contains(&address.to_canonical()))
}

/// The address that a request from `peer` began at. It is the last proxy's own if that names nobody.
pub fn reader(proxies: &[TrustedProxy], peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").iter();
    // Split as bytes: or a reader could hide the proxy's entry by sending one that is not text.
    let mut hops = lines.flat_map(|line| line.as_bytes().split(|byte| *byte == b',')).map(parse);
    let mut reader = peer;
    while is_trusted(proxies, reader)
        && let Some(Some(hop)) = hops.next_back()
    {
        reader = hop;
    }
    reader
}

tokio::task_local! {
    /// The [`folder`] of the request that is being answered.
    pub(crate) static FOLDER: String;
}

/// What a proxy puts before our paths. Any reader may send this header, so it cannot lead to another site.
pub(crate) fn folder(headers: &HeaderMap) -> Result<String, Problem> {
    let is_long = |name: &&str| headers.get(*name).is_some_and(|it| it.len() > MOST_SITE_BYTES);
    if let Some(name) = ["host", "x-forwarded-prefix"].into_iter().find(is_long) {
        return Err(Problem::Limit(format!(
            "the header {name} can have {MOST_SITE_BYTES} bytes at most"
        )));
    }
    let Some(prefix) = headers.get("x-forwarded-prefix") else { return Ok(String::new()) };
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._~%".contains(c);
    let names = prefix.to_str().unwrap_or_default().split('/');
    Ok(names
        .filter(|name| !name.is_empty() && name.chars().all(is_plain))
        .flat_map(|name| ["/", name])
        .collect())
}

/// Where the reader who is being answered finds `path`, which starts with a slash.
pub(crate) fn url(path: &str) -> String {
    FOLDER.try_get().unwrap_or_default() + path
}

/// Some proxies add the port.
fn parse(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.parse().map(|socket: SocketAddr| socket.ip())).ok()
}

#[cfg(test)]
mod tests {
    use axum::http::HeaderValue;

    use super::*;

    #[test]
    fn only_what_trusted_proxies_have_appended_is_believed() {
        let proxies = ["127.0.0.1", "10.0.0.0/8"].map(|text| text.parse().unwrap());
        let cases: [(&str, &[&[u8]], &str); 9] = [
            ("192.0.2.1", &[b"192.0.2.2"], "192.0.2.1"),
            ("127.0.0.1", &[], "127.0.0.1"),
            ("127.0.0.1", &[b"192.0.2.9, 192.0.2.2"], "192.0.2.2"),
            ("127.0.0.1", &[b"192.0.2.9", b"192.0.2.2:4711"], "192.0.2.2"),
            ("127.0.0.1", &[b"192.0.2.9,192.0.2.2, 10.1.2.3"], "192.0.2.2"),
            ("127.0.0.1", &[b"10.1.2.3, 192.0.2.2"], "192.0.2.2"),
            ("127.0.0.1", &[b"\xff, 192.0.2.2"], "192.0.2.2"),
            ("127.0.0.1", &[b"192.0.2.9, unknown"], "127.0.0.1"),
            ("::ffff:127.0.0.1", &[b"2001:db8::1"], "2001:db8::1"),
        ];
        for (peer, lines, expected) in cases {
            let mut headers = HeaderMap::new();
            for line in lines {
                headers.append("x-forwarded-for", HeaderValue::from_bytes(line).unwrap());
            }
            let found = reader(&proxies, peer.parse().unwrap(), &headers);
            assert_eq!(found.to_string(), expected, "{headers:?} from {peer}");
        }
    }
}

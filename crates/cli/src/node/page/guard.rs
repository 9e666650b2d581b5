//! Keeps everybody but the node's owner from its page.
//!
//! | who | is stopped by |
//! |---|---|
//! | another machine | the socket, which is on loopback |
//! | another user of this machine | the secret in the path, which is kept in a private file |
//! | a site whose name has been rebound to 127.0.0.1 | `Host`, which must be our own |
//! | a site's script or form | `Origin` and `Sec-Fetch-Site`, which no script can set |
//! | a site that frames the page, to steal a click | the content security policy |
//!
//! A site would need the secret as well. There is no cookie, as browsers send those to every port.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::CONTENT_SECURITY_POLICY;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

use super::Url;
use crate::metrics::PAGE_HEADERS;

/// The one path that may be opened from elsewhere, as a file on the disk counts as another site. It needs
/// the secret too, shows nothing, and leads to the front page.
pub const ENTRANCE: &str = "open";
/// That of our other pages, and leave for the script that keeps this one current.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; \
                      frame-ancestors 'none'; script-src 'self'; connect-src 'self'";
const REFUSAL: &str = "To open this node's page, run: sectionstore node page --dir FOLDER\n";

pub async fn guard(State(url): State<Arc<Url>>, request: Request, next: Next) -> Response {
    let mut response = match is_owners(&url, &request) {
        true => next.run(request).await,
        false => (StatusCode::FORBIDDEN, REFUSAL).into_response(),
    };
    for (name, value) in PAGE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    response
}

fn is_owners(url: &Url, request: &Request) -> bool {
    let header = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or("?"));
    let is_ours = |host: &&str| {
        let name = host.strip_suffix(&format!(":{}", url.port));
        matches!(name, Some("127.0.0.1" | "localhost"))
    };
    let Some(host) = header("host").filter(is_ours) else { return false };
    let secret = request.uri().path().split('/').nth(1).unwrap_or_default();
    let is_entrance = request.uri().path() == format!("/{secret}/{ENTRANCE}");
    // Every browser names the origin of a form. `none` is an address that was typed or bookmarked.
    header("origin").map_or(request.method() == Method::GET, |it| it == format!("http://{host}"))
        && (is_entrance || matches!(header("sec-fetch-site"), None | Some("none" | "same-origin")))
        && bool::from(secret.as_bytes().ct_eq(url.secret.as_bytes()))
}

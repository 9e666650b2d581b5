//! One connection, until it ends or iroh takes it over.

use std::future::ready;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use hyper::body::Incoming;
use hyper::header::HeaderValue;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use iroh_relay::http::{RELAY_PATH, RELAY_PROBE_PATH};
use iroh_relay::server::RelayService;
use iroh_relay::server::http_server::{BytesBody, RelayServiceWithNotify};
use iroh_relay::server::streams::MaybeTlsStream;
use tokio::net::TcpStream;
use tokio_rustls::Accept;

use crate::guests::{Guests, SOURCE};

/// The least that hyper allows, and many times what a request needs.
const MAX_HEAD_BYTES: usize = 8192;

pub async fn serve(
    handshake: Accept<TcpStream>,
    ip: IpAddr,
    service: RelayService,
    guests: Arc<Guests>,
) -> io::Result<()> {
    let stream = TokioIo::new(MaybeTlsStream::Tls(handshake.await?));
    let relay = RelayServiceWithNotify::new(service, Arc::default());
    let route = service_fn(|mut request: Request<Incoming>| {
        if request.uri().path() == RELAY_PATH {
            // Replaces whatever the guest has claimed.
            request.headers_mut().insert(SOURCE, header(ip));
            ready(relay.call(request).into_inner().map_err(io::Error::other))
        } else {
            ready(Ok(answer(request.uri().path(), &guests)))
        }
    });
    let connection =
        http1::Builder::new().max_buf_size(MAX_HEAD_BYTES).serve_connection(stream, route);
    connection.with_upgrades().await.map_err(io::Error::other)
}

fn answer(path: &str, guests: &Guests) -> Response<BytesBody> {
    let mut response = Response::<BytesBody>::new(Box::new(http_body_util::Empty::new()));
    let key = path.strip_prefix("/source/").and_then(|key| key.parse().ok());
    if let Some(ip) = key.and_then(|key| guests.source_of(&key)) {
        response.headers_mut().insert(SOURCE, header(ip));
    } else if path != RELAY_PROBE_PATH {
        *response.status_mut() = StatusCode::NOT_FOUND;
    }
    response
}

fn header(ip: IpAddr) -> HeaderValue {
    ip.to_string().parse().expect("an address is plain text")
}

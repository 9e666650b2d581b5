//! A library panics on a request.

use axum::routing::get;

use super::*;
use crate::panics::tests::panic_in_a_library;

#[tokio::test]
async fn a_librarys_panic_costs_one_request_and_is_counted() {
    let mut site = Site::new(0, 1).await;
    let piece = async || std::io::Result::Ok([panic_in_a_library()].map(|()| 0).to_vec());
    let late = move || async move { Body::from_stream(futures_util::stream::once(piece())) };
    site.router = site.router.route("/early", get(async || panic_in_a_library()));
    site.router = site.router.route("/late", get(late));

    let mut socket = site.send(b"GET /late HTTP/1.1\r\nHost: x\r\n\r\n").await;
    let (gateway, mut cut) = (socket.peer_addr().unwrap(), Vec::new());
    socket.read_to_end(&mut cut).await.ok();
    assert!(!cut.ends_with(b"0\r\n\r\n"), "the answer looks whole");

    let mut socket = TcpStream::connect(gateway).await.unwrap();
    let two = b"GET /early HTTP/1.1\r\nHost: x\r\n\r\nGET /metrics HTTP/1.0\r\n\r\n";
    socket.write_all(two).await.unwrap();
    let answers = String::from_utf8(rest(socket).await).unwrap();
    assert!(answers.starts_with("HTTP/1.1 500"), "{answers}");
    assert!(answers.contains("\nsectionstore_panics_total 2\n"), "{answers}");
}

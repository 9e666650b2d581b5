//! A gateway that is told to stop.

use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::*;
use crate::connections::STOP_WITHIN;

/// A gateway, what stops it, and a reader who has begun to download `bytes` from it.
async fn download(bytes: &[u8]) -> (JoinHandle<()>, CancellationToken, TcpStream) {
    let (site, stop) = (Site::new(0, 64).await, CancellationToken::new());
    let request = format!("GET {} HTTP/1.1\r\nHost: x\r\n\r\n", site.save(bytes).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let stopped = stop.clone().cancelled_owned();
    let server = connections::accept(listener, site.router, site.budget, Arc::new([]), stopped);
    let server = tokio::spawn(server);
    reader.write_all(request.as_bytes()).await.unwrap();
    reader.read_u8().await.unwrap();
    (server, stop, reader)
}

#[tokio::test]
async fn a_stop_frees_the_port_closes_idle_connections_and_finishes_downloads() {
    let bytes = random(16 * MIB);
    let (server, stop, reader) = download(&bytes).await;
    let address = reader.peer_addr().unwrap();
    let idle = TcpStream::connect(address).await.unwrap();
    // Connections are accepted in order, so this answer shows that the idle one has been.
    let mut later = TcpStream::connect(address).await.unwrap();
    later.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await.unwrap();
    rest(later).await;

    stop.cancel();
    assert_eq!(tokio::time::timeout(socket::STALL / 2, rest(idle)).await.unwrap(), b"");
    assert!(TcpStream::connect(address).await.is_err() && !server.is_finished());
    assert!(rest(reader).await.ends_with(&bytes));
    server.await.unwrap();
}

#[tokio::test]
async fn a_reader_who_trickles_holds_up_a_stop_only_for_a_time() {
    let (server, stop, mut reader) = download(&vec![7; 256 * MIB]).await;
    tokio::time::pause();
    // While this runs, the clock does not jump during waits for the socket.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    stop.cancel();
    let (began, mut piece) = (Instant::now(), vec![0; MIB]);
    while !server.is_finished() && reader.read_exact(&mut piece).await.is_ok() {
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    let took = began.elapsed();
    assert!(took >= STOP_WITHIN && took < STOP_WITHIN + Duration::from_secs(10), "{took:?}");
    server.await.unwrap();
}

#[test]
fn the_unit_for_systemd_outwaits_a_stop() {
    let unit = include_str!("../../../../dist/sectionstore@.service");
    let limit = unit.lines().find_map(|line| line.strip_prefix("TimeoutStopSec="));
    assert!(limit.unwrap().parse::<u64>().unwrap() >= STOP_WITHIN.as_secs() + 15);
}

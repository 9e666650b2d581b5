//! A gateway that is told to stop.

use super::*;

#[tokio::test]
async fn a_stop_frees_the_port_closes_idle_connections_and_finishes_downloads() {
    let (site, bytes) = (Site::new(0, 64).await, random(16 * MIB));
    let request = format!("GET {} HTTP/1.1\r\nHost: x\r\n\r\n", site.save(&bytes).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, stop) =
        (listener.local_addr().unwrap(), tokio_util::sync::CancellationToken::new());
    let stopped = stop.clone().cancelled_owned();
    let server = tokio::spawn(connections::accept(
        listener,
        site.router,
        site.budget,
        Arc::new([]),
        stopped,
    ));
    let idle = TcpStream::connect(address).await.unwrap();
    let mut reader = TcpStream::connect(address).await.unwrap();
    reader.write_all(request.as_bytes()).await.unwrap();
    reader.read_u8().await.unwrap();

    stop.cancel();
    assert_eq!(tokio::time::timeout(socket::STALL / 2, rest(idle)).await.unwrap(), b"");
    assert!(TcpStream::connect(address).await.is_err() && !server.is_finished());
    assert!(rest(reader).await.ends_with(&bytes));
    server.await.unwrap();
}

//! Lanes: TCP connections that carry chunk bytes between a caller and a node that is near it.
//!
//! QUIC handles every packet in our process, which costs more than all the rest of a read. A home
//! link never notices, but on one machine or one local network that is the limit. So there a call
//! borrows a lane for the payloads of its two frames. All else stays on its QUIC stream: who is
//! calling, room, refusals, cancelling, and every word that must be authentic.
//!
//! A node listens on the number of its UDP port, and gives each lane a random name, by which a
//! call then asks for it. Lanes are not encrypted. Chunks are public, and whoever receives one
//! checks it against its address; and only private addresses have lanes.
//!
//! Lanes are only ever a gain: a call that finds none free goes without, and so does one whose
//! lane has failed. One more is dialled when a large transfer ends and none is free. A party with
//! a limit has none, as the kernel's buffers know no priorities.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::BufMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use crate::fault::Fault;
use crate::sync::{Scope, lock};

/// A longer round trip is no local network, even between private addresses.
const NEAR: Duration = Duration::from_millis(20);
/// Fewer bytes cost less than the rest of their call.
const WORTHWHILE_BYTES: usize = 64 * 1024;
/// A caller's lanes to one node: about as many chunks as the node has room to send it.
const MAX_DIALLED: usize = 24;
/// A node's lanes, enough for a few busy gateways and its neighbours.
const MAX_OFFERED: usize = 128;
/// The kernel's buffer in each direction, which then takes a chunk in one write. Linux doubles it.
const BUFFER_BYTES: u32 = 1 << 20;
/// A node then forgets a lane, in case its caller has vanished. A caller stops at half of it.
const LIFETIME: Duration = Duration::from_secs(600);
/// A lane that moves nothing for this long has failed. It outlasts three lost packets in a row.
const STALL: Duration = Duration::from_secs(2);
/// No lane is dialled for this long after a failure, as each try may cost a call a stall.
const PAUSE: Duration = Duration::from_secs(30);

/// One lane. An honest caller gives it to one call at a time, and drops it unless that ends well.
#[derive(Clone, Debug)]
pub struct Lane {
    pub name: u64,
    stream: Arc<TcpStream>,
    /// Taken for as long as the socket is open, which a call may keep it after its caller has gone.
    _place: Arc<OwnedSemaphorePermit>,
}

impl Lane {
    pub async fn send(&self, mut bytes: &[u8]) -> Result<(), Fault> {
        while !bytes.is_empty() {
            bytes =
                &bytes[self.step(Interest::WRITABLE, || self.stream.try_write(bytes)).await?..];
        }
        Ok(())
    }

    /// Appends what has arrived, up to `max` bytes, and says how many.
    pub async fn receive(&self, buffer: &mut Vec<u8>, max: usize) -> Result<usize, Fault> {
        let mut space = buffer.limit(max);
        self.step(Interest::READABLE, || self.stream.try_read_buf(&mut space)).await
    }

    async fn step(
        &self,
        interest: Interest,
        mut attempt: impl FnMut() -> io::Result<usize>,
    ) -> Result<usize, Fault> {
        loop {
            match attempt() {
                Ok(moved @ 1..) => return Ok(moved),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                _ => return Err(Fault::Lost),
            }
            let ready = timeout(STALL, self.stream.ready(interest)).await;
            ready.ok().and_then(Result::ok).ok_or(Fault::Lost)?;
        }
    }
}

/// A caller's lanes beside one connection.
#[derive(Debug)]
pub struct Pool {
    free: Mutex<Vec<Dialled>>,
    places: Arc<Semaphore>,
    dial_from: Mutex<Instant>,
}

/// One of them.
#[derive(Debug)]
pub struct Dialled {
    pub lane: Lane,
    at: Instant,
}

impl Pool {
    pub fn new() -> Arc<Self> {
        let places = Arc::new(Semaphore::new(MAX_DIALLED));
        Arc::new(Self { free: Mutex::default(), places, dial_from: Mutex::new(Instant::now()) })
    }

    pub fn take(&self) -> Option<Dialled> {
        let mut free = lock(&self.free);
        free.retain(|dialled| dialled.at.elapsed() < LIFETIME / 2);
        free.pop()
    }

    /// A call has moved `bytes`. If they were many, the next such call should find a lane free.
    pub fn keep_one_spare(self: &Arc<Self>, scope: &Scope, node: SocketAddr, bytes: usize) {
        if bytes >= WORTHWHILE_BYTES
            && lock(&self.free).is_empty()
            && *lock(&self.dial_from) <= Instant::now()
            && let Ok(place) = self.places.clone().try_acquire_owned()
        {
            scope.spawn(self.clone().dial(node, place));
        }
    }

    pub fn give_back(&self, dialled: Dialled) {
        lock(&self.free).push(dialled);
    }

    /// What has broken one lane has probably broken them all, and would break the next.
    pub fn fail(&self) {
        lock(&self.free).clear();
        self.pause();
    }

    fn pause(&self) {
        *lock(&self.dial_from) = Instant::now() + PAUSE;
    }

    async fn dial(self: Arc<Self>, node: SocketAddr, place: OwnedSemaphorePermit) {
        let named = async {
            let mut stream = socket(node)?.connect(node).await?;
            let name = stream.read_u64().await?;
            io::Result::Ok(Lane { name, stream: stream.into(), _place: place.into() })
        };
        match timeout(STALL, named).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(lane) => self.give_back(Dialled { lane, at: Instant::now() }),
            Err(error) => {
                debug!(%node, "there is no lane: {error}");
                self.pause();
            }
        }
    }
}

/// A node's lanes, by name. Clones share them.
#[derive(Clone, Default)]
pub struct Offered(Arc<Mutex<BTreeMap<u64, Lane>>>);

impl Offered {
    pub fn get(&self, name: u64) -> Result<Lane, Fault> {
        lock(&self.0).get(&name).cloned().ok_or(Fault::Lost)
    }

    /// Takes the TCP port, if it is free, and offers lanes there.
    pub fn offer(&self, scope: &Scope, at: SocketAddr) {
        let listen = || {
            let socket = socket(at)?;
            socket.set_reuseaddr(true)?;
            socket.bind(at)?;
            socket.listen(MAX_OFFERED as u32)
        };
        match listen() {
            Ok(listener) => scope.spawn(self.clone().accept(scope.clone(), listener)),
            Err(error) => debug!(%at, "offering no lanes: {error}"),
        }
    }

    async fn accept(self, scope: Scope, listener: TcpListener) {
        let places = Arc::new(Semaphore::new(MAX_OFFERED));
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    if is_private(from.ip())
                        && let Ok(place) = places.clone().try_acquire_owned()
                    {
                        scope.spawn(self.clone().keep(stream, place));
                    }
                }
                Err(error) => {
                    debug!("cannot accept a lane: {error}");
                    sleep(STALL).await;
                }
            }
        }
    }

    /// Names a lane, and knows it by that name until the caller drops it.
    async fn keep(self, mut stream: TcpStream, place: OwnedSemaphorePermit) {
        let name = getrandom::u64().expect("the system has entropy");
        if stream.write_u64(name).await.is_ok() {
            let stream = Arc::new(stream);
            lock(&self.0).insert(name, Lane { name, stream: stream.clone(), _place: place.into() });
            let ended = timeout(LIFETIME, stream.ready(Interest::ERROR)).await;
            debug!(name, "a lane has ended: {ended:?}");
            lock(&self.0).remove(&name);
        }
    }
}

/// Accepted connections inherit these settings.
fn socket(at: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if at.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    // Dropping it then stops the transfer at once, and the other end sees that without reading.
    socket.set_zero_linger()?;
    Ok(socket)
}

/// Whether to use lanes to `node`.
pub fn is_near(node: SocketAddr, rtt: Duration) -> bool {
    rtt <= NEAR && is_private(node.ip())
}

fn is_private(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.is_loopback() || ip.is_private(),
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unique_local(),
    }
}

//! A socket that gives up on a reader who takes no more bytes.
//!
//! A stalled reader ties up little, and a paused download may well go on. The default budget has
//! that much for every connection. With a smaller one, stalled readers lose their connections sooner
//! if another request needs the room.
//!
//! A listing or a ZIP has no length. In HTTP/1.0 only the end of the connection ends it, and wget takes that for its
//! end in HTTP/1.1 too. Such a socket is reset, also if the process dies, unless [`ReaderSocket::finish`] says that all went well.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::budget::{Budget, GRACE};

/// How long a peer may stay idle, take over a request's head, or move no byte of a body.
pub(crate) const STALL: Duration = Duration::from_secs(60);
/// What the kernel takes beyond the bytes in flight. Left alone, it takes 4 MiB for each reader.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 16 * 1024;

pub(crate) struct ReaderSocket {
    stream: TcpStream,
    budget: Arc<Budget>,
    /// While writing is blocked: ends when it is time to give up.
    patience: Option<BoxFuture<'static, ()>>,
    /// Set before a response in HTTP/1.0, or without a length, is written.
    pub is_unframed: Arc<AtomicBool>,
}

impl ReaderSocket {
    pub fn new(stream: TcpStream, budget: Arc<Budget>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        Ok(Self { stream, budget, patience: None, is_unframed: Arc::default() })
    }

    /// Ends the writing, in such a way that no reader takes a response that was cut for a whole one.
    pub async fn finish(&mut self, is_whole: bool) -> io::Result<()> {
        if self.is_unframed.load(Relaxed) {
            if !is_whole {
                return Err(ErrorKind::ConnectionAborted.into());
            }
            rustix::net::sockopt::set_socket_linger(&self.stream, None)?;
        }
        self.stream.shutdown().await
    }
}

async fn patience(budget: Arc<Budget>) {
    sleep(GRACE).await;
    tokio::select! {
        () = budget.wanted_back() => {}
        () = sleep(STALL - GRACE) => {}
    }
}

impl AsyncWrite for ReaderSocket {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.is_unframed.load(Relaxed) {
            this.stream.set_zero_linger()?;
        }
        let mut written = Pin::new(&mut this.stream).poll_write_vectored(cx, buffers);
        if written.is_pending() {
            let wait = this.patience.get_or_insert_with(|| patience(this.budget.clone()).boxed());
            ready!(wait.poll_unpin(cx));
            written = Poll::Ready(Err(ErrorKind::TimedOut.into()));
        }
        this.patience = None;
        written
    }

    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buffer)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    /// That is left to [`Self::finish`].
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for ReaderSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

//! A socket that gives up on a reader who takes no more bytes.
//!
//! A stalled reader ties up its response's buffers. That is harmless while there is room, and a
//! paused download may well go on. But a few hundred of them must not shut everyone else out, so
//! they lose their connections sooner if another request needs the room.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::budget::Budget;

/// How long a peer may stay idle, take over a request's head, or move no byte of a body.
pub(crate) const STALL: Duration = Duration::from_secs(60);
/// No reader is cut off for a shorter stall, which outlasts a few lost packets.
const GRACE: Duration = Duration::from_secs(2);

pub(crate) struct Socket {
    stream: TcpStream,
    budget: Arc<Budget>,
    /// While writing is blocked: ends when it is time to give up.
    patience: Option<BoxFuture<'static, ()>>,
}

impl Socket {
    pub fn new(stream: TcpStream, budget: Arc<Budget>) -> Self {
        Self { stream, budget, patience: None }
    }
}

async fn patience(budget: Arc<Budget>) {
    sleep(GRACE).await;
    tokio::select! {
        () = budget.wanted_back() => {}
        () = sleep(STALL - GRACE) => {}
    }
}

impl AsyncWrite for Socket {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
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

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

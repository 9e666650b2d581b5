//! Handing a response to its socket, one small piece at a time.
//!
//! The next piece is made only once the server has dropped the last, which it does when the kernel
//! has taken it. So a reader who stalls holds one piece there, and we learn how slow it is.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt, stream};
use sectionstore_client::Error;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::admission::Visit;
use crate::budget::Lease;

/// Smaller ones would cost fast readers more calls to the kernel. It must be less than the server
/// buffers for a connection, or that would stop polling the body of a stalled reader.
pub(crate) const PIECE_BYTES: usize = 32 * 1024;
/// How often a stall is noted while it lasts.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The content of a response.
pub(crate) trait Pieces: Send + 'static {
    /// About [`PIECE_BYTES`], or none at the end.
    fn next(&mut self) -> impl Future<Output = Result<Option<Bytes>, Error>> + Send;

    /// The last piece has waited so much longer for the reader.
    fn note_wait(&mut self, _wait: Duration) {}
}

/// Pieces, each with how long the reader kept the one before it waiting.
pub(crate) trait Paced:
    Stream<Item = Result<(Bytes, Duration), Error>> + Send + 'static
{
}

impl<S: Stream<Item = Result<(Bytes, Duration), Error>> + Send + 'static> Paced for S {}

/// Gives `first`, and then the `rest`. The `lease` lasts until the last of them is dropped.
pub(crate) fn paced(first: Bytes, rest: impl Pieces, lease: Lease) -> impl Paced {
    let visit = Visit::current();
    stream::try_unfold(
        (Last::None(first), rest, lease),
        move |(last, mut rest, lease)| async move {
            let (bytes, waited) = match last {
                Last::None(first) => (Some(first), Duration::ZERO),
                Last::Given(since, dropped) => {
                    let waited = wait_for_reader(since, dropped, &mut rest).await;
                    (visit.scope(rest.next()).await?, waited)
                }
            };
            Ok(bytes.map(|bytes| {
                let (sender, dropped) = oneshot::channel();
                let piece = Bytes::from_owner(BodyPiece {
                    bytes,
                    _lease: lease.clone(),
                    _dropped: Some(sender),
                });
                ((piece, waited), (Last::Given(Instant::now(), dropped), rest, lease))
            }))
        },
    )
}

/// Gives one piece, for as long as which the `lease` lasts.
pub(crate) fn only(bytes: Bytes, lease: Lease) -> impl Paced {
    let piece = Bytes::from_owner(BodyPiece { bytes, _lease: lease, _dropped: None });
    stream::iter([Ok((piece, Duration::ZERO))])
}

/// Tells `sender` once `pieces` have given so many `bytes`. The server does not ask for their end.
pub(crate) fn tell_at_the_end(
    pieces: impl Paced,
    mut bytes: u64,
    mut sender: Option<oneshot::Sender<()>>,
) -> impl Paced {
    pieces.inspect_ok(move |(piece, _)| {
        bytes -= piece.len() as u64;
        // Whoever was to hear it may have lost interest.
        sender.take_if(|_| bytes == 0).map(|sender| sender.send(()));
    })
}

async fn wait_for_reader(
    since: Instant,
    mut dropped: oneshot::Receiver<()>,
    pieces: &mut impl Pieces,
) -> Duration {
    let mut noted = Duration::ZERO;
    loop {
        let is_dropped = timeout(LOOK_EVERY, &mut dropped).await.is_ok();
        let waited = since.elapsed();
        pieces.note_wait(waited - std::mem::replace(&mut noted, waited));
        if is_dropped {
            return waited;
        }
    }
}

/// The piece that was given last.
enum Last {
    /// None yet, and this is the first.
    None(Bytes),
    /// When, and what ends once it has been dropped.
    Given(Instant, oneshot::Receiver<()>),
}

struct BodyPiece {
    bytes: Bytes,
    _lease: Lease,
    _dropped: Option<oneshot::Sender<()>>,
}

impl AsRef<[u8]> for BodyPiece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

//! Listing uploads in the grant's [register](sectionstore_client::register).

use std::convert::Infallible;
use std::time::Duration;

use sectionstore_client::register::Notes;
use sectionstore_client::{Client, Error, Link};
use sectionstore_protocol::client::PublishError;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};
use tracing::warn;

use crate::config::Uploads;

/// The pace at which elders take a register's versions for good. A purge waits a little longer than this.
const SEND_EVERY: Duration = Duration::from_secs(30);

/// A disk that takes longer to keep a note counts as failing.
const NOTE_WITHIN: Duration = Duration::from_secs(10);
/// Each takes a thread for as long as the disk hangs, and readers need the other threads.
static WRITES: Semaphore = Semaphore::const_new(64);

/// Notes an upload that is about to be acknowledged. It is saved, so a disk that fails is no reason to refuse it.
pub(crate) async fn add(notes: &Notes, link: &Link) {
    let (notes, own) = (notes.clone(), link.clone());
    let write = tokio::spawn(async move {
        let _turn = WRITES.acquire().await;
        notes.add(&own).await
    });
    let cause = match timeout(NOTE_WITHIN, write).await {
        Ok(Ok(Ok(()))) => return,
        Ok(Ok(Err(cause))) => cause.to_string(),
        _ => "the disk does not answer".into(),
    };
    warn!("cannot note {link} on disk, so a crash now would leave it unlisted: {cause}");
}

/// Begins with the notes that the last run has left.
pub(crate) async fn keep_sending(client: &Client, uploads: Option<&Uploads>) -> Infallible {
    let Some(Uploads { grant, notes, .. }) = uploads else { return std::future::pending().await };
    let mut rng = fastrand::Rng::new();
    loop {
        let began = Instant::now();
        let sent = notes.send(client, grant, SEND_EVERY).await;
        if let Err(cause) = &sent {
            warn!("some uploads are saved, but not listed yet: {cause}");
        }
        let is_throttled = matches!(sent, Err(Error::NotPublished(PublishError::TooSoon)));
        sleep_until(began + period(is_throttled, &mut rng)).await;
    }
}

/// A throttled register has one place in 30 s. Of gateways that share a grant and keep exactly that pace, the
/// same one would come first for ever.
fn period(is_throttled: bool, rng: &mut fastrand::Rng) -> Duration {
    let spread = if is_throttled { SEND_EVERY } else { Duration::from_secs(1) };
    SEND_EVERY + spread.mul_f32(rng.f32())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A named pipe that nobody reads hangs as such a disk does.
    #[tokio::test]
    #[cfg(unix)]
    async fn an_upload_does_not_wait_for_a_disk_that_hangs() {
        use sectionstore_protocol::{Params, testing::Cast};
        let (dir, ticket) = (tempfile::tempdir().unwrap(), Cast::new(Params::default()).ticket());
        let client = Client::connect(&ticket, None).await.unwrap();
        let link = sectionstore_client::testing::Memory::new(1024).save_folder([]);
        let folder = dir.path().join(format!("{}.notes", client.network().id()));
        std::fs::create_dir(&folder).unwrap();
        let pipe = folder.join(link.to_string());
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let (notes, began) = (Notes::new(Some(dir.path()), client.network()), Instant::now());
        let answered = timeout(6 * NOTE_WITHIN, add(&notes, &link)).await;
        assert!(began.elapsed() >= NOTE_WITHIN, "nothing has hung");
        std::fs::read(pipe).unwrap();
        answered.expect("the upload gets its answer");
    }

    /// The first comes just after each place opens, which is the worst for the second.
    #[test]
    fn neither_of_two_gateways_with_one_throttled_grant_waits_for_an_hour() {
        let (mut rng, mut opens) = (fastrand::Rng::with_seed(1), Duration::ZERO);
        let (mut next, mut listed) = ([Duration::ZERO, SEND_EVERY / 2], [Duration::ZERO; 2]);
        for _ in 0..10_000 {
            let gateway = usize::from(next[1] < next[0]);
            let (now, is_throttled) = (next[gateway], next[gateway] < opens);
            if !is_throttled {
                (listed[gateway], opens) = (now, opens + SEND_EVERY);
            }
            assert!(now - listed[gateway] < Duration::from_secs(3600), "{gateway} starves");
            next[gateway] += period(is_throttled, &mut rng);
        }
    }
}

//! Checking an uploader's token, so that guesses are slow and seen.
//!
//! After a wrong token, its source waits a second for the next check. A right token waits too, or a
//! guesser would only have to see whether the answer came at once. Nobody is locked out, and other
//! sources do not wait at all.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, header};
use quick_cache::sync::Cache;
use sectionstore_protocol::io::Source;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use tracing::warn;

use crate::problem::Problem;

const PAUSE: Duration = Duration::from_secs(1);
/// More than there can be connections. Whoever has more sources than this gains little by being forgotten.
const SOURCES: usize = 16_384;

pub(crate) struct Token {
    /// These compare in constant time, and hide the token's length.
    hash: blake3::Hash,
    guesses: Cache<Source, Arc<Mutex<Guesses>>>,
}

#[derive(Default)]
struct Guesses {
    wrong: u64,
    last_wrong: Option<Instant>,
}

impl Token {
    pub fn new(token: &str) -> Self {
        Self { hash: blake3::hash(token.as_bytes()), guesses: Cache::new(SOURCES) }
    }

    /// Fails unless the `headers` of a request from `source` show the token.
    pub async fn check(&self, source: Source, headers: &HeaderMap) -> Result<(), Problem> {
        let shown = bearer(headers).ok_or(Problem::Token)?;
        let Ok(guesses) =
            self.guesses.get_or_insert_with(&source, || Ok::<_, Infallible>(Arc::default()));
        let mut guesses = guesses.lock().await;
        if let Some(last) = guesses.last_wrong {
            sleep_until(last + PAUSE).await;
        }
        if blake3::hash(shown.as_bytes()) == self.hash {
            return Ok(());
        }
        *guesses = Guesses { wrong: guesses.wrong + 1, last_wrong: Some(Instant::now()) };
        // So that a guesser cannot fill the log.
        if guesses.wrong.is_power_of_two() {
            warn!("an upload from {source} has shown a wrong token ({} so far)", guesses.wrong);
        }
        Err(Problem::Token)
    }
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    Some(token.trim()).filter(|token| scheme.eq_ignore_ascii_case("bearer") && !token.is_empty())
}

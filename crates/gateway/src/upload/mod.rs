//! `POST /upload`: the body is cut into chunks and saved as it arrives, unless it is a publisher's [`chunks`].

mod challenge;
mod chunks;
mod claims;

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use futures_util::{StreamExt, stream};
use sectionstore_client::register::Notes;
use sectionstore_client::via::wire::MEDIA_TYPE;
use sectionstore_client::{Link, Publisher, Reader};
use sectionstore_protocol::io::Source;
use serde_json::json;
use tokio::io::AsyncRead;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_io_timeout::TimeoutReader;
use tokio_util::io::StreamReader;

use self::chunks::Delegate;
use self::claims::Claims;
use crate::budget::Budget;
use crate::deny::unless_withdrawn;
use crate::problem::Problem;
use crate::shared::Shared;
use crate::socket::STALL;
use crate::token::Token;

/// From an upload's last byte, for its last chunks, its manifests and its bookmark together.
const ANSWER_WITHIN: Duration = Duration::from_secs(60);
/// What one upload has unacknowledged.
const WINDOW_BYTES: usize = 8 << 20;
/// The window, and the chunks that are being cut or wait for it.
const MOST_HELD_BYTES: u64 = 12 << 20;
/// What it may borrow beyond that, chunk by chunk. Writes to homes take one to two seconds, so the window alone
/// would carry 6 MB/s.
const MOST_BORROWED_BYTES: usize = 96 << 20;

pub(crate) struct Uploader {
    publisher: Publisher,
    token: Token,
    /// Its own, so that uploads cannot shut readers out.
    budget: Arc<Budget>,
    delegate: Delegate,
    notes: Notes,
}

/// Without an `uploader`, it refuses everyone.
pub(crate) fn route(uploader: Option<Uploader>, shared: Shared) -> MethodRouter {
    let uploader = uploader.map(Arc::new);
    post(async move |request: Parts, body: Body| {
        uploader.ok_or(Problem::ReadOnly)?.post(&request, body, &shared).await
    })
}

impl Uploader {
    pub fn new(publisher: Publisher, token: &str, buffer_mib: usize) -> Self {
        let budget = Arc::new(Budget::new(buffer_mib.div_ceil(4)));
        let lender = budget.clone();
        let lend = move |bytes| lender.lend(bytes, true);
        Self {
            publisher: publisher.with_window(WINDOW_BYTES).borrowing(MOST_BORROWED_BYTES, lend),
            token: Token::new(token),
            delegate: Delegate::new(budget.clone()),
            budget,
            notes: Notes::default(),
        }
    }

    pub fn noting(self, notes: Notes) -> Self {
        Self { notes, ..self }
    }

    async fn post(
        &self,
        request: &Parts,
        body: Body,
        shared: &Shared,
    ) -> Result<Response, Problem> {
        if request.headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind == MEDIA_TYPE) {
            return Ok(self.delegate.post(body, shared).await);
        }
        let source = request.extensions.get().copied().unwrap_or(Source::of(None));
        self.token.check(source, &request.headers).await?;
        let claims = Claims::of(request)?;
        let length = body.size_hint().upper().unwrap_or(u64::MAX);
        let _lease = self.budget.lease(length.min(MOST_HELD_BYTES)).await?;
        let (ended, end) = oneshot::channel();
        let mut ended = Some(ended);
        let end_of_body = stream::poll_fn(move |_| {
            ended.take().map(|it| it.send(()));
            Poll::Ready(None)
        });
        let mut input =
            TimeoutReader::new(StreamReader::new(claims.check(body).chain(end_of_body)));
        input.set_timeout(Some(STALL));
        let mut deadline = pin!(async {
            end.await.ok();
            sleep(ANSWER_WITHIN).await;
        });
        let link = tokio::select! {
            biased;
            saved = self.save(input, shared) => saved?,
            () = &mut deadline => return Err(Problem::Late),
        };
        // It is saved, and the note is written whether or not the answer waits for that.
        tokio::select! {
            biased;
            () = crate::notes::add(&self.notes, &link) => {}
            () = deadline => {}
        }
        shared.metrics.uploaded_bytes.inc_by(link.bytes());
        let location = [(header::LOCATION, format!("a/{link}"))];
        let answer = Json(json!({ "address": link.to_string() }));
        Ok((StatusCode::CREATED, location, answer).into_response())
    }

    /// Saves the file and its bookmark.
    async fn save(
        &self,
        input: impl AsyncRead + Send,
        Shared { cache, deny, .. }: &Shared,
    ) -> Result<Link, Problem> {
        let refused = deny.takedowns();
        let publisher = self.publisher.clone().refusing(refused.clone());
        let link = publisher.put_stream(pin!(input)).await?;
        // This gateway may be off, or its register throttled, for longer than a purge waits for the listing.
        publisher.bookmark(&link).await?;
        // The lists may have been old, or missing just after a start, and an upload may last for hours.
        if deny.current_takedowns().await? != refused {
            let reader = unless_withdrawn(&Reader::new(cache.clone()), deny.takedowns());
            reader.chunks(&link).await?.into_iter().try_for_each(|it| deny.check_withdrawn(it))?;
        }
        Ok(link)
    }
}

//! `POST /upload`: the body is cut into chunks and saved as it arrives, unless it is a publisher's [`chunks`].

mod challenge;
mod chunks;
mod claims;

use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use sectionstore_client::register::Notes;
use sectionstore_client::via::wire::MEDIA_TYPE;
use sectionstore_client::{Error, Publisher, Reader};
use sectionstore_protocol::io::Source;
use serde_json::json;
use tokio_io_timeout::TimeoutReader;
use tokio_util::io::StreamReader;

use self::chunks::Delegate;
use self::claims::Claims;
use crate::budget::Budget;
use crate::problem::Problem;
use crate::shared::Shared;
use crate::socket::STALL;
use crate::token::Token;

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
        let Shared { cache, deny, metrics, .. } = shared;
        let source = request.extensions.get().copied().unwrap_or(Source::of(None));
        self.token.check(source, &request.headers).await?;
        let claims = Claims::of(request)?;
        let length = body.size_hint().upper().unwrap_or(u64::MAX);
        let _lease = self.budget.lease(length.min(MOST_HELD_BYTES)).await?;
        let mut input = TimeoutReader::new(StreamReader::new(claims.check(body)));
        input.set_timeout(Some(STALL));
        let refused = deny.takedowns();
        let publisher = self.publisher.clone().refusing(refused.clone());
        let link = publisher.put_stream(pin!(input)).await?;
        // This gateway may be off, or its register throttled, for longer than a purge waits for the listing.
        publisher.bookmark(&link).await?;
        // The lists may have been old, or missing just after a start, and an upload may last for hours.
        let now = deny.current_takedowns().await?;
        if now != refused {
            let check =
                move |chunk| now.of(&chunk).map_or(Ok(()), |_| Err(Error::TakenDown(chunk)));
            let chunks =
                Reader::new(cache.clone()).with_filter(check.clone()).chunks(&link).await?;
            chunks.into_iter().try_for_each(check)?;
        }
        crate::notes::add(&self.notes, &link).await;
        metrics.uploaded_bytes.inc_by(link.bytes());
        let location = [(header::LOCATION, format!("a/{link}"))];
        let answer = Json(json!({ "address": link.to_string() }));
        Ok((StatusCode::CREATED, location, answer).into_response())
    }
}

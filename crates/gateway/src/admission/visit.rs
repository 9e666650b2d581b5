//! Whom a read is for. That travels with the task, as the layers between a route and the cache know nothing of readers.
//!
//! A refusal does not travel back as an error, which one of those layers might take for a missing chunk and keep. The
//! read just never ends, and [`Visit::answer`] drops the whole request.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use axum::http::request::Parts;
use sectionstore_protocol::io::Source;

use super::Refusal;

/// With the value `bulk`, a proxy marks a robot's request. A reader gains nothing by sending it, so anyone is believed.
const CLASS_HEADER: &str = "sectionstore-class";

tokio::task_local! {
    static VISIT: Cell<Visit>;
}

/// A request, or some work of the gateway's own.
#[derive(Clone, Copy)]
pub(crate) struct Visit {
    /// None for the gateway itself.
    pub(super) source: Option<Source>,
    /// Whether it is bulk, however little its address has drawn.
    pub(super) is_marked: bool,
    /// Whether many ask for the same just now.
    pub(super) is_popular: bool,
    pub(super) stage: Stage,
    /// See [`Self::opening`].
    pub(super) stands_for_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It has not needed the network yet.
    New,
    Admitted,
    Refused(Refusal),
    /// Its headers are sent, so it can only be made to wait.
    Body,
}

impl Visit {
    /// Reading ahead, indexing, and other work that nobody opens a record for.
    pub const BACKGROUND: Self = Self { is_marked: true, ..Self::OWN };
    /// What the gateway reads for all its readers, such as a name's versions and the deny list's records.
    const OWN: Self = Self {
        source: None,
        is_marked: false,
        is_popular: false,
        stage: Stage::Body,
        stands_for_bytes: 0,
    };

    pub fn of(request: &Parts) -> Self {
        let class = request.headers.get(CLASS_HEADER);
        let is_marked = class.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"bulk"));
        let source = request.extensions.get().copied().unwrap_or(Source::of(None));
        Self { source: Some(source), is_marked, stage: Stage::New, ..Self::OWN }
    }

    /// If it `is_popular`, no queue gets it refused. Heavy readers get only a few such favours.
    #[must_use]
    pub fn popular(self, is_popular: bool) -> Self {
        Self { is_popular, ..self }
    }

    pub fn current() -> Self {
        VISIT.try_with(Cell::get).unwrap_or(Self::OWN)
    }

    /// Gives a request's `answer`, unless one of its reads is refused.
    pub async fn answer<T>(mut self, answer: impl Future<Output = T>) -> Result<T, Refusal> {
        let mut answer = pin!(answer);
        poll_fn(|cx| {
            let polled;
            (polled, self) =
                VISIT.sync_scope(Cell::new(self), || (answer.as_mut().poll(cx), Self::current()));
            match self.stage {
                Stage::Refused(refusal) => Poll::Ready(Err(refusal)),
                _ => polled.map(Ok),
            }
        })
        .await
    }

    /// Does further `work` for it, which is never refused.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        VISIT.scope(Cell::new(Self { stage: Stage::Body, ..self }), work)
    }

    /// Has a read that `begin` asks for count as so many `bytes`. Otherwise a crawler would seem light as soon as there is
    /// no memory to fetch its records whole.
    pub fn opening<T>(bytes: usize, begin: impl FnOnce() -> T) -> T {
        Self::change(|visit| visit.stands_for_bytes = bytes);
        let begun = begin();
        Self::change(|visit| visit.stands_for_bytes = 0);
        begun
    }

    pub(super) fn change(change: impl FnOnce(&mut Self)) {
        let mut visit = Self::current();
        change(&mut visit);
        // The gateway's own work has nothing to remember.
        VISIT.try_with(|current| current.set(visit)).ok();
    }

    /// Never ends for a request that is refused. Where other requests share the work, one of those takes it on.
    pub(super) async fn unless_refused() {
        poll_fn(|cx| match Self::current().stage {
            Stage::Refused(_) => {
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            _ => Poll::Ready(()),
        })
        .await;
    }
}

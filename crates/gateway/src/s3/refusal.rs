//! S3's errors, and what the gateway's own come to among them.

use std::io;

use axum::http::StatusCode;
use s3s::{S3Error, S3ErrorCode};
use sectionstore_client::Error;
use sectionstore_protocol::client::PublishError;

use crate::problem::Problem;

pub(super) type Answer<T> = Result<T, Refusal>;

/// Unlike an [`S3Error`], one can be given to every request that has waited for the same thing.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub(super) struct Refusal {
    pub code: S3ErrorCode,
    /// Unless it is the code's own.
    pub status: Option<StatusCode>,
    pub message: String,
}

macro_rules! refuse {
    ($code:ident, $($message:tt)+) => {
        $crate::s3::refusal::Refusal {
            code: s3s::S3ErrorCode::$code,
            status: None,
            message: format!($($message)+),
        }
    };
}
pub(super) use refuse;

impl Refusal {
    /// A body's errors are refusals already. Any other is the spool's.
    fn of_io(cause: &io::Error) -> Self {
        match (cause.get_ref().and_then(|cause| cause.downcast_ref::<Self>()), cause.kind()) {
            (Some(own), _) => own.clone(),
            (_, io::ErrorKind::InvalidData) => {
                tracing::warn!("a multipart upload is damaged on disk: {cause}");
                refuse!(InvalidPart, "{cause} is damaged on the gateway's disk: send it again")
            }
            (_, io::ErrorKind::NotFound) => {
                refuse!(NoSuchUpload, "this gateway has no such upload: it may have ended")
            }
            (_, kind) => {
                tracing::warn!("cannot keep a multipart upload on disk: {cause}");
                refuse!(InternalError, "the gateway cannot keep the upload on its disk: {kind}")
            }
        }
    }

    pub fn is_takedown(&self) -> bool {
        self.status == Some(StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS)
    }

    /// Whether the same request may succeed a little later.
    pub fn may_pass(&self) -> bool {
        self.status.or(self.code.status_code()) == Some(StatusCode::SERVICE_UNAVAILABLE)
    }
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        let code = match (&problem, problem.status().as_u16()) {
            (Problem::Client(Error::Input(cause)), _) => return Self::of_io(cause),
            (Problem::Client(Error::BadPath { .. }), _) => {
                return refuse!(InvalidArgument, "{problem}");
            }
            (Problem::Client(Error::NotPublished(PublishError::Refused(_))), _) => {
                return refuse!(AccessDenied, "{problem}");
            }
            (Problem::Client(Error::NoSuchName(_)), _) => S3ErrorCode::NoSuchBucket,
            // S3's programs know this code by the status 503.
            (Problem::Busy | Problem::Refused(_) | Problem::Client(Error::Allowance { .. }), _) => {
                let status = Some(StatusCode::SERVICE_UNAVAILABLE);
                return Self { code: S3ErrorCode::SlowDown, status, message: problem.to_string() };
            }
            (_, 404) => S3ErrorCode::NoSuchKey,
            (_, 403 | 451) => S3ErrorCode::AccessDenied,
            (_, 503) => S3ErrorCode::ServiceUnavailable,
            _ => S3ErrorCode::InvalidRequest,
        };
        Self { code, status: Some(problem.status()), message: problem.to_string() }
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Problem::Client(error).into()
    }
}

impl From<io::Error> for Refusal {
    fn from(cause: io::Error) -> Self {
        Self::of_io(&cause)
    }
}

impl From<Refusal> for S3Error {
    fn from(Refusal { code, status, message }: Refusal) -> Self {
        let mut error = Self::with_message(code, message);
        status.into_iter().for_each(|status| error.set_status_code(status));
        error
    }
}

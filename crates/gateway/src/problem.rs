//! The answers that are not what was asked for: a status, and one line of text.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use sectionstore_client::Error;
use sectionstore_protocol::codec::WordError;

/// Seconds. Overload and handovers both pass in about this time.
const RETRY_AFTER: HeaderValue = HeaderValue::from_static("2");

#[derive(Debug, thiserror::Error)]
pub(crate) enum Problem {
    #[error(transparent)]
    Link(#[from] WordError),
    #[error(transparent)]
    Client(#[from] Error),
    #[error("the range starts beyond the end of the file, which has {0} bytes")]
    Range(u64),
    #[error("uploads need this gateway's token, in the header \"Authorization: Bearer TOKEN\"")]
    Token,
    #[error("a section's prefix is made of 0 and 1")]
    Prefix,
    #[error("this gateway's operator has taken this record down")]
    Denied,
    #[error("this gateway takes no uploads")]
    ReadOnly,
    #[error("the gateway is at its capacity: try again shortly")]
    Busy,
    #[error("unavailable: the network did not answer in time; try again later")]
    Late,
}

impl Problem {
    pub fn status(&self) -> StatusCode {
        match self {
            Self::Link(_) | Self::Prefix | Self::Client(Error::Flawed(..) | Error::Input(_)) => {
                StatusCode::BAD_REQUEST
            }
            Self::Client(Error::NoSuchPath(_) | Error::Foreign) => StatusCode::NOT_FOUND,
            Self::Range(_) => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::Denied | Self::Client(Error::TakenDown(_)) => {
                StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS
            }
            Self::Token => StatusCode::UNAUTHORIZED,
            Self::ReadOnly => StatusCode::FORBIDDEN,
            Self::Client(_) | Self::Busy | Self::Late => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.status();
        let detail = match self {
            Self::Range(bytes) => Some([(header::CONTENT_RANGE, format!("bytes */{bytes}"))]),
            Self::Token => Some([(header::WWW_AUTHENTICATE, "Bearer".to_owned())]),
            _ => None,
        };
        let retry = (status == StatusCode::SERVICE_UNAVAILABLE)
            .then_some([(header::RETRY_AFTER, RETRY_AFTER)]);
        // What is not found now may be saved a moment later.
        let uncached = [(header::CACHE_CONTROL, "no-store")];
        (status, uncached, detail, retry, format!("{self}\n")).into_response()
    }
}

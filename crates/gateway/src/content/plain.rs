//! A file's bytes as a body, for a route that writes its own headers.

use std::ops::Range;

use axum::body::Body;
use sectionstore_client::FileLink;

use super::body::{Pieces, paced};
use super::download::Download;
use crate::deny::Admitted;
use crate::problem::Problem;
use crate::shared::Shared;

/// It fetches the first bytes of `range`, so that most failures come before the headers.
pub(crate) async fn stream(
    shared: &Shared,
    admitted: &Admitted,
    file: &FileLink,
    range: Range<u64>,
) -> Result<Body, Problem> {
    let lease = shared.budget.lease(0).await?;
    let mut download = Download::new(admitted.clone(), shared.budget.clone(), file.clone(), range)
        .with_patience(super::HEADERS_WITHIN);
    let first = download.next().await?.unwrap_or_default();
    Ok(super::counted(&shared.metrics, paced(first, download, lease)))
}

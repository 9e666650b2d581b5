//! Keeping a file that comes back by `put`, `cp` or `mv` from getting the S3 metadata that it once had.
//!
//! A row is found by its path and its bytes, and `rm` leaves it, as a folder that is to go may be unreadable.

use anyhow::{Context, Result};
use sectionstore_client::{Attributes, Client, CollectionVersion, Error, Reader};

use super::CollectionChange;
use super::change::{Applied, unless_taken_down};
use crate::console::note;

/// Enough for the way to a shard of rows.
const DECODED_PAGES: usize = 64;

pub(super) struct LeftOverRows {
    /// If one try at a version has found none, the next does not look: it would lose every race.
    may_exist: bool,
}

impl LeftOverRows {
    pub fn of(change: &CollectionChange) -> Self {
        use CollectionChange::{Move, Put};
        Self { may_exist: matches!(change, Put { .. } | Move { .. }) }
    }

    /// Takes them out of the version that is to follow `newest`.
    pub async fn drop_from(
        &mut self,
        (client, reader): (&Client, &Reader),
        newest: Option<&CollectionVersion>,
        Applied { edit, old, .. }: &mut Applied,
    ) -> Result<()> {
        self.may_exist &= newest.is_some_and(|it| it.attributes().is_some());
        if !self.may_exist || old == edit.link() {
            return Ok(());
        }
        let look = async {
            let reader = unless_taken_down(client, reader).await?.with_decoded_pages(DECODED_PAGES);
            let mut rows = Attributes::of(&reader, newest);
            Ok::<_, Error>(rows.drop_left_over(old, edit).await?.then_some(rows))
        };
        // Lost metadata must not keep files from being saved.
        let rows = look.await.unwrap_or_else(|cause| {
            note(format_args!(
                "warning: a file that was here before may get its old S3 metadata back: {cause}"
            ));
            None
        });
        self.may_exist = rows.is_some();
        let Some(rows) = rows else { return Ok(()) };
        rows.attach_to(edit).await.context("not published, as old S3 metadata cannot be removed")
    }
}

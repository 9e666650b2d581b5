//! Saving again a folder that only an earlier version has.

use std::future::ready;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use super::Edit;
use crate::history::History;
use crate::sync::lock;
use crate::{CollectionVersion, Error, Link, Publisher};

/// Each reads the few pages on the way to one path.
const VERSIONS_AT_ONCE: usize = 64;
/// Enough for thousands of versions. A name may have millions, and most such commands have nothing to mend.
const SEARCH: Duration = Duration::from_secs(30);

impl Edit {
    /// Saves the pages of a folder that it has [taken in](Self::take_in), if any version up to `newest` has that
    /// `link` at `path`. A batch is such a folder only until the next is added to it.
    pub async fn mend(
        &self,
        newest: &CollectionVersion,
        (path, link): (&str, &Link),
        publisher: &Publisher,
    ) -> Result<(), Error> {
        let (Some(acknowledged), Link::Folder(folder)) = (&self.taken_in, link) else {
            return Ok(());
        };
        if lock(acknowledged).contains(&folder.page) {
            return Ok(());
        }
        let reader = self.reader();
        let search = async {
            let History { links, .. } = History::read(&reader, &newest.head(), None).await?;
            let states =
                stream::iter(links.values().flatten()).map(|top| reader.resolve(top, path));
            let states = states.buffer_unordered(VERSIONS_AT_ONCE);
            Ok::<_, Error>(states.any(|state| ready(state.is_ok_and(|it| it == *link))).await)
        };
        if timeout(SEARCH, search).await.unwrap_or(Ok(false))? {
            self.beside(Some(link)).save_pages(publisher).await?;
        }
        Ok(())
    }
}

//! Saving again the folders that only earlier versions have.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::TryStreamExt;
use tokio::time::timeout;

use super::Edit;
use crate::history::History;
use crate::reader::walk;
use crate::sync::lock;
use crate::{CollectionVersion, Error, Link, Publisher};

impl Edit {
    /// Saves the pages of each folder under `link`, which it has [taken in](Self::take_in) for `path`, that a version up
    /// to `newest` has in its place. A batch is such a folder only until the next is added to it.
    ///
    /// A name may have millions of versions, so it searches only `within` that time.
    pub async fn mend(
        &self,
        newest: &CollectionVersion,
        (path, link): (&str, &Link),
        publisher: &Publisher,
        within: Duration,
    ) -> Result<(), Error> {
        let Some(super::SavedPages(acknowledged)) =
            self.saved.as_ref().filter(|_| self.has_taken_in)
        else {
            return Ok(());
        };
        let is_unsaved = |link: &Link| matches!(link, Link::Folder(it) if !lock(acknowledged).contains(&it.page));
        if !is_unsaved(link) {
            return Ok(());
        }
        let (reader, met, found) =
            (self.reader(), Mutex::new(HashSet::new()), Mutex::new(Vec::new()));
        // Looks for `own` at a path under a version's folder.
        let look = async |(folder, path, own): (Link, String, Link)| {
            let there = reader.resolve(&folder, &path).await;
            let (Ok(there @ Link::Folder(_)), Link::Folder(listed)) = (there, &own) else {
                return Ok(Vec::new());
            };
            let mut below = Vec::new();
            if there == own {
                lock(&found).push(own);
            } else if lock(&met).insert((there.clone(), listed.page)) {
                let mut entries = self.own.list(listed);
                while let Some(it) = entries.try_next().await? {
                    below.extend(is_unsaved(&it.link).then(|| (there.clone(), it.name, it.link)));
                }
            }
            Ok(below)
        };
        let search = async {
            let History { links, .. } = History::read(&reader, &newest.head(), None).await?;
            let tops =
                links.into_values().flatten().map(|top| (top, path.to_owned(), link.clone()));
            walk(tops.collect(), &look).await
        };
        timeout(within, search).await.unwrap_or(Ok(()))?;
        let found = HashSet::<Link>::from_iter(lock(&found).drain(..));
        for folder in found {
            match self.beside(Some(&folder)).save_pages(publisher).await {
                Err(Error::TakenDown(_)) => {}
                saved => saved?,
            }
        }
        Ok(())
    }
}

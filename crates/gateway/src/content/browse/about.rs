//! A folder's title, date and rights, which its `About.txt` states.
//!
//! They are kept by the folder's link, which never changes its content. What is denied does change, so each request
//! judges the file that they came from.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use maud::{Markup, html};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use sectionstore_client::sheets::{ABOUT, About, MOST_ABOUT_BYTES};
use sectionstore_client::{Error, FolderEntry, FolderLink, Link, Reader};
use tokio::time::sleep;

use super::{PageRequest, ROWS, optional};
use crate::admission::Visit;
use crate::content::media;
use crate::deny::Admitted;
use crate::problem::Problem;

/// To find it in any case, the whole folder would have to be listed.
pub(super) const NAMES: [&str; 4] = [ABOUT, "ABOUT.txt", "ABOUT.TXT", "about.txt"];
/// A listing waits so long for its folders' titles, and shows the names of the rest.
const TITLES_WITHIN: Duration = Duration::from_millis(1500);
/// What reading a title takes at most: a page of its folder, and then the file.
const READING_BYTES: u64 = 32 << 10;
/// The titles that are read at once while there is no memory to spare.
const FEW_AT_ONCE: usize = 4;
/// Enough for 30,000 volumes.
const KEPT_BYTES: u64 = 16 << 20;
/// What a folder takes beside the words.
const FOLDER_BYTES: usize = 400;

/// With the file that states it. None for a folder that states nothing.
type Stated = Option<Arc<(FolderEntry, About)>>;

pub(in crate::content) struct Abouts(Cache<FolderLink, Stated, ByBytes>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<FolderLink, Stated> for ByBytes {
    fn weight(&self, _: &FolderLink, stated: &Stated) -> u64 {
        (FOLDER_BYTES + stated.as_ref().map_or(0, |it| it.1.write().len())) as u64
    }
}

impl Abouts {
    /// Unless it `may_keep` any, it reads each anew.
    pub fn new(may_keep: bool) -> Self {
        Self(Cache::with_weighter(1 << 14, if may_keep { KEPT_BYTES } else { 0 }, ByBytes))
    }

    /// What `folder` states, which is or lies in what has been `admitted`, and is served.
    pub async fn of(&self, admitted: &Admitted, folder: FolderLink) -> Result<About, Problem> {
        let stated = self.0.get_or_insert_async(&folder, read(&admitted.reader, folder)).await;
        match stated {
            Ok(Some(stated)) if admitted.serves(&stated.0).await? => Ok(stated.1.clone()),
            Ok(_) | Err(Error::TakenDown(_)) => Ok(About::default()),
            Err(cause) => Err(cause.into()),
        }
    }
}

async fn read(reader: &Reader, folder: FolderLink) -> Result<Stated, Error> {
    // The names mostly lie on one page.
    let pages = reader.clone().with_decoded_pages(NAMES.len());
    for name in NAMES {
        if let Some(entry) = pages.find(folder, name).await?
            && let Link::File(file) = &entry.link
            && file.bytes() <= MOST_ABOUT_BYTES
        {
            let bytes = reader.read(file, 0..file.bytes()).map_ok(Vec::from).try_concat().await?;
            let about = About::parse(&media::decode(&bytes, true)).0;
            return Ok(Some(Arc::new((entry, about))));
        }
    }
    Ok(None)
}

impl PageRequest<'_> {
    /// What the folder that has been `admitted` states, if that can be read soon.
    pub(super) async fn about(&self, admitted: &Admitted) -> About {
        let Link::Folder(folder) = admitted.link else { return About::default() };
        optional(self.content.abouts.of(admitted, folder)).await.unwrap_or_default()
    }

    /// What the folders among a listing's served `entries` state, by their names.
    pub(super) async fn abouts<'a>(&self, entries: &[&'a FolderEntry]) -> HashMap<&'a str, About> {
        let mut reads = Vec::new();
        for entry in entries {
            if let Link::Folder(folder) = entry.link {
                let about = self.content.abouts.of(self.admitted, folder);
                reads.push(async move { (&*entry.name, about.await.unwrap_or_default()) });
            }
        }
        let loan = self.content.shared.budget.lend(reads.len() as u64 * READING_BYTES, true);
        let width = if loan.is_some() { ROWS } else { FEW_AT_ONCE };
        let all = stream::iter(reads).buffer_unordered(width).take_until(sleep(TITLES_WITHIN));
        // A listing that the cache has must not be refused for the sake of its titles.
        Visit::current().scope(all.collect()).await
    }
}

/// The date and the rights, after any `others`.
pub(super) fn facts(about: &About, others: Markup) -> Markup {
    if others.0.is_empty() && about.date.is_none() && about.rights.is_none() {
        return others;
    }
    html! {
        dl .facts {
            (others)
            @if let Some(date) = &about.date { div { dt { "Date" } dd dir="auto" { (date) } } }
            @if let Some(rights) = &about.rights {
                div { dt { "Rights" } dd dir="auto" {
                    @if is_url(rights) { a href=(rights) rel="license nofollow noreferrer" { (rights) } } @else { (rights) }
                } }
            }
        }
    }
}

pub(super) fn is_url(text: &str) -> bool {
    (text.starts_with("https://") || text.starts_with("http://"))
        && !text.contains(char::is_whitespace)
}

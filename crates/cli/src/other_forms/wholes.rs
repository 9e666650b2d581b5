//! The files of a volume that may hold every sheet, such as its PDF and its METS. No takedown takes them unasked.

use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::forms::Kinship;
use sectionstore_client::sheets::Belonging;
use sectionstore_client::{Error, FolderEntry, Link, Reader};

/// Twice the files of the largest volume with five forms of each sheet.
const MOST_ENTRIES: usize = 200_000;

/// Those that no row names, in the volume's folder and in those for its forms or PDFs. The paths are from `top`.
pub async fn wholes(
    reader: &Reader,
    top: &Link,
    stated: &Belonging,
) -> Result<Vec<(String, Link)>, Error> {
    let mut found = reader.forms(top, (&stated.folder, &[]), MOST_ENTRIES, true).await?;
    if let Link::Folder(own) = reader.resolve(top, &stated.folder).await? {
        let mut entries = reader.list(&own).take(MOST_ENTRIES);
        while let Some(FolderEntry { name, link }) = entries.try_next().await? {
            if matches!(link, Link::Folder(_)) && name.to_ascii_lowercase().contains("pdf") {
                let inner =
                    reader.forms(top, (&stated.path(&name), &[]), MOST_ENTRIES, true).await?;
                found
                    .wholes
                    .extend(inner.wholes.into_iter().filter(|it| it.1.1 <= Kinship::Likely));
            }
            // Pages that are at hand never make us wait, and the caller's time must be able to run out.
            tokio::task::consume_budget().await;
        }
    }
    found.wholes.retain(|path, (link, kinship)| {
        *kinship <= Kinship::Likely && link.bytes() > 0 && stated.count_at(path) == 0
    });
    Ok(found.wholes.into_iter().map(|(path, (link, _))| (path, link)).collect())
}

//! A volume's own PDF, which exports put beside the scans. No row names it, and it has every sheet.

use futures_util::TryStreamExt;
use sectionstore_client::sheets::{Belonging, TABLE};
use sectionstore_client::{Error, FolderEntry, Link, Reader};

/// More PDFs than this are records of their own, and not one volume in parts or sizes.
const MOST_PDFS: usize = 4;

/// The PDFs that no row names, in the volume's folder and in those of its folders that have `pdf` in their names.
/// Each comes with its path from the volume's folder.
pub async fn of(
    reader: &Reader,
    top: &Link,
    stated: &Belonging,
) -> Result<Vec<(String, Link)>, Error> {
    let (Ok(volume), Link::Folder(own)) =
        (&stated.volume, reader.resolve(top, &stated.folder).await?)
    else {
        return Ok(Vec::new());
    };
    let (mut folders, mut found) = (vec![(String::new(), own)], Vec::new());
    while let Some((start, folder)) = folders.pop() {
        if !start.is_empty() && reader.find(folder, TABLE).await?.is_some() {
            continue;
        }
        let mut entries = reader.list(&folder);
        while let Some(FolderEntry { name, link }) = entries.try_next().await? {
            let (path, name) = (format!("{start}{name}"), name.to_ascii_lowercase());
            match link {
                Link::Folder(inner) if start.is_empty() && name.contains("pdf") => {
                    folders.push((path + "/", inner));
                }
                Link::File(_) if name.ends_with(".pdf") && volume.sheets_of(&path).is_empty() => {
                    found.extend((link.bytes() > 0).then_some((path, link)));
                }
                _ => {}
            }
            if found.len() > MOST_PDFS {
                return Ok(Vec::new());
            }
            // Pages that are at hand never make us wait, and the time for tables must be able to run out.
            tokio::task::consume_budget().await;
        }
    }
    Ok(found)
}

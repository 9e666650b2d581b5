//! Which scan a text belongs to, for hits and citations.
//!
//! Files of one folder whose names have the same [stem](split) are forms of one record. A text that has no image
//! beside it, and lies in a folder such as `ocr`, belongs to the image with its stem in the folder above. Or else it
//! belongs to the one in a folder beside its own, unless several have one and their names do not tell which is meant.

use futures_util::future::{ready, try_join_all};
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{FolderEntry, Link, spelling};
use unicode_normalization::UnicodeNormalization;

use crate::content::inside::Inside;
use crate::content::media::image_rank;
use crate::deny::Admitted;
use crate::natural::split;
use crate::place::join;
use crate::problem::Problem;

/// A folder with one of these names has the texts of scans that lie elsewhere.
const TEXT_FOLDERS: &str = "alto fulltext hocr ocr text transcripts txt xml";
/// One with these has whole pages, and no covers, plates or thumbnails.
const SCAN_FOLDERS: &str =
    "access image images img jp2 jpeg jpg master masters page pages png scan scans tif tiff";
/// The entries that are looked at for the folders beside a text's, and the most of those folders.
const NEAR: (usize, usize) = (4096, 32);

fn is_among(names: &str, name: &str) -> bool {
    names.split(' ').any(|it| it.eq_ignore_ascii_case(name))
}

fn parent(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// The image whose text is at `path`: `7.jpg` for `7.txt`, `7.alto.xml` or `alto/7.xml`.
pub(super) async fn scan_of(top: &Inside, path: &str) -> Result<Option<String>, Problem> {
    let (folder, name) = parent(path);
    if image_rank(name).is_some() {
        return Ok(None);
    }
    let best_in = async |folder: String| {
        let forms = forms_in(top, &folder, name).await?.into_iter();
        Ok::<_, Problem>(forms.filter_map(|(path, _)| Some((image_rank(&path)?, path))).min())
    };
    let (mut best, (above, own)) = (best_in(folder.into()).await?, parent(folder));
    if best.is_none() && is_among(TEXT_FOLDERS, own) {
        best = best_in(above.into()).await?;
        if best.is_none() {
            let beside = folders_in(top, above, SCAN_FOLDERS).await?.into_iter().map(&best_in);
            let mut found = Vec::from_iter(try_join_all(beside).await?.into_iter().flatten());
            if found.len() > 1 {
                found.retain(|(_, path)| is_among(SCAN_FOLDERS, parent(parent(path).0).1));
            }
            best = found.into_iter().min();
        }
    }
    let Some((_, scan)) = best else { return Ok(None) };
    Ok(top.admit(&scan).await?.map(|_| scan))
}

/// The texts in other folders that belong to the record at `path`.
pub(super) async fn texts_of(top: &Inside, path: &str) -> Result<Vec<(String, Link)>, Problem> {
    let ((folder, name), mut texts) = (parent(path), Vec::new());
    let mut near = folders_in(top, folder, TEXT_FOLDERS).await?;
    if !folder.is_empty() {
        near.extend(folders_in(top, parent(folder).0, TEXT_FOLDERS).await?);
    }
    for other in near.iter().filter(|it| *it != folder && is_among(TEXT_FOLDERS, parent(it).1)) {
        for text in forms_in(top, other, name).await? {
            let scan = scan_of(top, &text.0).await?;
            if scan.is_some_and(|it| has_the_same_pages(parent(&it).0, folder))
                && top.admit(&text.0).await?.is_some()
            {
                texts.push(text);
            }
        }
    }
    Ok(texts)
}

/// Folders such as `tif` and `jpg` beside each other have.
fn has_the_same_pages(one: &str, other: &str) -> bool {
    let [(above, a), (beside, b)] = [one, other].map(parent);
    one == other || above == beside && is_among(SCAN_FOLDERS, a) && is_among(SCAN_FOLDERS, b)
}

/// The files in `folder` that have the stem of `name`. Denied ones count, or another image would stand in for one.
async fn forms_in(top: &Inside, folder: &str, name: &str) -> Result<Vec<(String, Link)>, Problem> {
    let (stem, mut forms) = (split(name).0, Vec::new());
    let Some(admitted @ Admitted { link: Link::Folder(link), .. }) = top.admit(folder).await?
    else {
        return Ok(forms);
    };
    let mut spellings = vec![stem.to_owned(), stem.nfc().collect(), stem.nfd().collect()];
    spellings.sort();
    spellings.dedup();
    for start in spellings.into_iter().map(|it| it + ".") {
        let entries = admitted.reader.list_after(&link, &start).take(NEAR.0);
        let mut entries = entries.try_take_while(|it| ready(Ok(it.name.starts_with(&start))));
        while let Some(entry) = entries.try_next().await? {
            let is_form = spelling::same(split(&entry.name).0, stem);
            if is_form && matches!(entry.link, Link::File(_)) {
                forms.push((join(folder, &entry.name), entry.link));
            }
        }
    }
    Ok(forms)
}

/// The first few folders in `folder`. Those with one of these `names` come first.
async fn folders_in(top: &Inside, folder: &str, names: &str) -> Result<Vec<String>, Problem> {
    let Some(Admitted { link: Link::Folder(link), reader, .. }) = top.admit(folder).await? else {
        return Ok(Vec::new());
    };
    let mut folders: Vec<_> = reader.list(&link).take(NEAR.0).try_collect().await?;
    // Among the entries that were not looked at, those names are looked up as people write them.
    if let Some(FolderEntry { name: last, .. }) = folders.get(NEAR.0 - 1).cloned() {
        let names = names.split(' ');
        let names = names
            .flat_map(|it| [it.to_owned(), it.to_uppercase(), it[..1].to_uppercase() + &it[1..]]);
        for name in names.filter(|name| *name > last) {
            folders.extend(reader.find(link, &name).await?);
        }
    }
    folders.retain(|it| matches!(it.link, Link::Folder(_)));
    folders.sort_by_key(|it| !is_among(names, &it.name));
    Ok(folders.iter().take(NEAR.1).map(|it| join(folder, &it.name)).collect())
}

//! A folder's `?iiif`: its images as a manifest of IIIF Presentation 3, for viewers such as Mirador.
//!
//! Each record is one canvas, in natural order. The form that browsers show best paints it, and the
//! others are offered for download.

use std::collections::BTreeMap;

use axum::response::Response;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::forms::split;
use sectionstore_client::{FolderEntry, FolderLink, Link, Reference, escape};
use serde_json::{Value, json};

use super::PageRequest;
use crate::content::inside::Inside;
use crate::content::media;
use crate::html::number;
use crate::natural::SortKey;
use crate::problem::Problem;
use crate::proxy::url;

const CONTEXT: &str = "http://iiif.io/api/presentation/3/context.json";
/// The size of each image must be read from its file, which takes a round trip or two.
const MOST_FILES: usize = 10_000;
const IMAGES_AT_ONCE: usize = 128;
/// What a file takes while the manifest is made, and so many times its URL. A canvas has that six times.
const FILE_BYTES: (usize, usize) = (2048, 16);

pub(super) async fn answer(
    visit: &PageRequest<'_>,
    folder: FolderLink,
) -> Result<Response, Problem> {
    let (mut files, mut entries) = (BTreeMap::new(), 0);
    let mut scan = visit.scan(&visit.admitted.reader, folder).await?;
    while let Some(page) = scan.next().await? {
        entries += page.len();
        if entries > MOST_FILES {
            return Err(Problem::Limit(format!(
                "a manifest is for a folder of {} items at most",
                number(MOST_FILES)
            )));
        }
        let page = page.into_iter().filter(|entry| matches!(entry.link, Link::File(_)));
        files.extend(page.map(|entry| (SortKey::of(&entry), entry)));
    }
    drop(scan);
    let files = Vec::from_iter(files);
    let address = |root| visit.site() + &url(&Reference::new(root, &visit.place.path).url()) + "/";
    let (inside, lasting) = (visit.inside(), address(visit.lasting_root()));
    let url_bytes = |entry: &FolderEntry| lasting.len() + escape(&entry.name).len();
    let bytes = files.iter().map(|(_, it)| (FILE_BYTES.0 + FILE_BYTES.1 * url_bytes(it)) as u64);
    let _loan = visit.content.shared.budget.lend(bytes.sum(), true).ok_or(Problem::Busy)?;
    let records = files.chunk_by(|(a, _), (b, _)| a.stem == b.stem);
    let canvases = Vec::from_iter(records.map(|forms| canvas(visit, &inside, &lasting, forms)));
    let canvases: Vec<_> = stream::iter(canvases).buffered(IMAGES_AT_ONCE).try_collect().await?;
    let (canvases, unread): (Vec<_>, Vec<_>) = canvases.into_iter().unzip();
    let canvases = Vec::from_iter(canvases.into_iter().flatten()).join(",");
    let unread = Vec::from_iter(unread.into_iter().flatten()).join(", ");
    if canvases.is_empty() {
        return Err(Problem::NoImages);
    }
    let here = address(visit.root.clone());
    let mut manifest = json!({
        "@context": CONTEXT,
        "id": format!("{here}?iiif"),
        "type": "Manifest",
        "label": label(visit.name()),
        "homepage": [{ "id": here, "type": "Text", "label": label(visit.name()), "format": "text/html" }],
    });
    if !unread.is_empty() {
        manifest["summary"] = label(&format!("Left out, as their sizes cannot be read: {unread}"));
    }
    // As values, the canvases would take ten times the memory.
    let start = manifest.to_string();
    let manifest = [&start[..start.len() - 1], ",\"items\":[", &canvases, "]}\n"].concat();
    drop(canvases);
    visit.json(&format!("application/ld+json;profile=\"{CONTEXT}\""), manifest).await
}

/// A record's canvas as JSON, if a form of it is an image that is served. Or else a form that is only named as one.
async fn canvas<'a>(
    visit: &PageRequest<'_>,
    inside: &Inside,
    folder: &str,
    forms: &'a [(SortKey, FolderEntry)],
) -> Result<(Option<String>, Option<&'a str>), Problem> {
    let mut names = Vec::from_iter(forms.iter().map(|(_, entry)| &entry.name));
    names.sort_by_key(|name| media::image_rank(name).unwrap_or(usize::MAX));
    let (mut painting, mut others, mut unread) = (None, Vec::new(), None);
    for name in names {
        let Some(admitted) = inside.admit(name).await? else { continue };
        let id = format!("{folder}{}", escape(name));
        if painting.is_none()
            && let Link::File(file) = &admitted.link
            && let Some(size) =
                Box::pin(visit.content.sizes.of(&admitted.reader, file, media::by_name(name)))
                    .await?
        {
            painting = Some((id, name, size));
        } else {
            let kind = if media::image_rank(name).is_some() { "Image" } else { "Text" };
            unread = unread.or(media::image_rank(name).map(|_| &**name));
            let format = media::by_name(name).unwrap_or("application/octet-stream");
            others.push(json!({ "id": id, "type": kind, "label": label(name), "format": format }));
        }
    }
    let unread = unread.filter(|_| painting.is_none());
    let canvas = painting.map(|(image, name, (format, width, height))| {
        let id = format!("{image}?view");
        let body = json!({ "id": image, "type": "Image", "format": format, "width": width, "height": height });
        let annotation = json!({
            "id": format!("{image}?painting"), "type": "Annotation", "motivation": "painting", "target": id, "body": body,
        });
        let mut canvas = json!({
            "id": id, "type": "Canvas", "label": label(split(name).0), "width": width, "height": height,
            "items": [{ "id": format!("{image}?annotations"), "type": "AnnotationPage", "items": [annotation] }],
        });
        if !others.is_empty() {
            canvas["rendering"] = others.into();
        }
        canvas.to_string()
    });
    Ok((canvas, unread))
}

fn label(text: &str) -> Value {
    json!({ "none": [text] })
}

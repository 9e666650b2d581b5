//! A folder's `?iiif`: its images as a manifest of IIIF Presentation 3, for viewers such as Mirador.
//!
//! Each of a volume's sheets is one canvas. Without a table each record is, in natural order. The form that browsers
//! show best paints it, and the others are offered for download.

use std::collections::BTreeMap;

use axum::response::Response;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::forms::split;
use sectionstore_client::sheets::{About, TABLE};
use sectionstore_client::{FolderLink, Link, Reference, escape};
use serde_json::{Value, json};

use super::sheets::{Sheet, Sheets, escape_path};
use super::{PageRequest, about};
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

/// What may become a canvas. Its paths start from the folder.
struct Record<'a> {
    /// None without a table.
    stated: Option<&'a Sheet<'a>>,
    /// Those that may paint it, the best first, and then the others.
    forms: Vec<&'a str>,
    painters: usize,
}

pub(super) async fn answer(
    visit: &PageRequest<'_>,
    folder: FolderLink,
) -> Result<Response, Problem> {
    let about = visit.content.abouts.of(visit.admitted, folder);
    let (stated, about) = tokio::try_join!(visit.volume(folder), about)?;
    let mut remarks = Vec::new();
    match stated {
        Some(Ok(volume)) => {
            let sheets = Sheets { inside: visit.inside(), volume };
            refuse_beyond_the_limit(sheets.count())?;
            let served = sheets.judge(0..sheets.count()).await?;
            let records = Vec::from_iter(served.iter().flatten().map(of_sheet));
            return manifest(visit, &about, &records, remarks).await;
        }
        Some(Err(why)) => remarks.push(format!("Its {TABLE} cannot be used, as {why}.")),
        None => {}
    }
    let (mut files, mut entries) = (BTreeMap::new(), 0);
    let mut scan = visit.scan(&visit.admitted.reader, folder).await?;
    while let Some(page) = scan.next().await? {
        entries += page.len();
        refuse_beyond_the_limit(entries)?;
        let page = page.into_iter().filter(|entry| matches!(entry.link, Link::File(_)));
        files.extend(page.map(|entry| (SortKey::of(&entry), entry.name)));
    }
    drop(scan);
    let files = Vec::from_iter(files);
    let records = Vec::from_iter(files.chunk_by(|(a, _), (b, _)| a.stem == b.stem).map(|forms| {
        let mut forms = Vec::from_iter(forms.iter().map(|(_, name)| &**name));
        forms.sort_by_key(|name| media::image_rank(name).unwrap_or(usize::MAX));
        Record { stated: None, painters: forms.len(), forms }
    }));
    manifest(visit, &about, &records, remarks).await
}

fn refuse_beyond_the_limit(items: usize) -> Result<(), Problem> {
    if items <= MOST_FILES {
        return Ok(());
    }
    Err(Problem::Limit(format!(
        "a manifest is for a folder of {} items at most",
        number(MOST_FILES)
    )))
}

/// Only its scan may paint it. The first page of a many-paged master would be another sheet.
fn of_sheet<'a>(sheet: &'a Sheet<'a>) -> Record<'a> {
    let scan = sheet.scan().map(|it| it.path);
    let others = sheet.downloads().map(|it| it.path).filter(|it| Some(*it) != scan);
    let forms = scan.into_iter().chain(others).collect();
    Record { stated: Some(sheet), forms, painters: usize::from(scan.is_some()) }
}

async fn manifest(
    visit: &PageRequest<'_>,
    about: &About,
    records: &[Record<'_>],
    mut remarks: Vec<String>,
) -> Result<Response, Problem> {
    let address = |root| visit.site() + &url(&Reference::new(root, &visit.place.path).url()) + "/";
    let (inside, lasting) = (visit.inside(), address(visit.lasting_root()));
    let bytes = |path: &&str| FILE_BYTES.0 + FILE_BYTES.1 * (lasting.len() + escape(path).len());
    // A sheet's other forms have their URLs only once.
    let counted = records.iter().flat_map(|it| &it.forms[..it.painters.max(1)]);
    let others = records.iter().flat_map(|it| &it.forms[it.painters.max(1)..]);
    let bytes = counted.map(bytes).chain(others.map(|it| bytes(it) / 4)).sum::<usize>();
    let _loan = visit.content.shared.budget.lend(bytes as u64, true).ok_or(Problem::Busy)?;
    let canvases = Vec::from_iter(records.iter().map(|it| canvas(visit, &inside, &lasting, it)));
    let canvases: Vec<_> = stream::iter(canvases).buffered(IMAGES_AT_ONCE).try_collect().await?;
    let (canvases, unread): (Vec<_>, Vec<_>) = canvases.into_iter().unzip();
    let canvases = Vec::from_iter(canvases.into_iter().flatten()).join(",");
    let unread = Vec::from_iter(unread.into_iter().flatten()).join(", ");
    if canvases.is_empty() {
        return Err(Problem::NoImages);
    }
    let (here, title) =
        (address(visit.root.clone()), about.title.as_deref().unwrap_or(visit.name()));
    let mut manifest = json!({
        "@context": CONTEXT,
        "id": format!("{here}?iiif"),
        "type": "Manifest",
        "label": label(title),
        "homepage": [{ "id": here, "type": "Text", "label": label(title), "format": "text/html" }],
    });
    let pair =
        |name: &str, value: &str| json!({ "label": { "en": [name] }, "value": plain(value) });
    if let Some(date) = &about.date {
        manifest["metadata"] = json!([pair("Date", date)]);
    }
    if let Some(rights) = &about.rights {
        manifest["requiredStatement"] = pair("Rights", rights);
        if let Some(licence) = licence(rights) {
            manifest["rights"] = licence.into();
        }
    }
    if let Some(first) = records.iter().find_map(|it| thumbnail(it.stated?, &lasting)) {
        manifest["thumbnail"] = first;
    }
    if !unread.is_empty() {
        remarks.push(format!("Left out, as their sizes cannot be read: {unread}"));
    }
    if !remarks.is_empty() {
        manifest["summary"] = plain(&remarks.join(" "));
    }
    // As values, the canvases would take ten times the memory.
    let start = manifest.to_string();
    let manifest = [&start[..start.len() - 1], ",\"items\":[", &canvases, "]}\n"].concat();
    drop(canvases);
    visit.json(&format!("application/ld+json;profile=\"{CONTEXT}\""), manifest).await
}

/// IIIF's `rights` takes only the identifiers of these two sites, which begin with `http`.
fn licence(rights: &str) -> Option<String> {
    let rest = rights.split_once("://").filter(|_| about::is_url(rights))?.1;
    let sites = [
        "creativecommons.org/licenses/",
        "creativecommons.org/publicdomain/",
        "rightsstatements.org/vocab/",
    ];
    sites.iter().any(|it| rest.starts_with(it)).then(|| format!("http://{rest}"))
}

fn thumbnail(sheet: &Sheet, folder: &str) -> Option<Value> {
    let (href, format) = sheet.thumbnail()?;
    Some(json!([{ "id": format!("{folder}{href}"), "type": "Image", "format": format }]))
}

/// A record's canvas as JSON, if a form of it is an image that is served. Or else what is left out for lack of one.
async fn canvas(
    visit: &PageRequest<'_>,
    inside: &Inside,
    folder: &str,
    Record { stated, forms, painters }: &Record<'_>,
) -> Result<(Option<String>, Option<String>), Problem> {
    let (mut painting, mut others, mut unread) = (None, Vec::new(), None);
    for (at, path) in forms.iter().enumerate() {
        // A sheet's forms have been judged.
        let admitted = if at < *painters { Some(inside.admit(path).await?) } else { None };
        let id = format!("{folder}{}", escape_path(path));
        match admitted {
            Some(None) => continue,
            Some(Some(admitted))
                if painting.is_none()
                    && let Link::File(file) = &admitted.link
                    && let sizes = &visit.content.sizes
                    && let Some(size) =
                        Box::pin(sizes.of(&admitted.reader, file, media::by_name(path)))
                            .await? =>
            {
                painting = Some((id, path, size));
            }
            _ => {
                let kind = if media::image_rank(path).is_some() { "Image" } else { "Text" };
                unread = unread.or(media::image_rank(path).map(|_| (*path).to_owned()));
                let format = media::by_name(path).unwrap_or("application/octet-stream");
                others.push(
                    json!({ "id": id, "type": kind, "label": label(path), "format": format }),
                );
            }
        }
    }
    let Some((image, name, (format, width, height))) = painting else {
        return Ok((None, stated.map(Sheet::heading).or(unread)));
    };
    let (id, name) = match stated {
        Some(sheet) => (format!("{folder}{}", sheet.href()), sheet.label()),
        None => (format!("{image}?view"), split(name).0.to_owned()),
    };
    let part = |what| id.replacen("?view", what, 1);
    let body =
        json!({ "id": image, "type": "Image", "format": format, "width": width, "height": height });
    let annotation = json!({
        "id": part("?painting"), "type": "Annotation", "motivation": "painting", "target": id, "body": body,
    });
    let mut canvas = json!({
        "id": id, "type": "Canvas", "label": label(&name), "width": width, "height": height,
        "items": [{ "id": part("?annotations"), "type": "AnnotationPage", "items": [annotation] }],
    });
    if let Some(thumbnail) = stated.and_then(|it| thumbnail(it, folder)) {
        canvas["thumbnail"] = thumbnail;
    }
    if !others.is_empty() {
        canvas["rendering"] = others.into();
    }
    Ok((Some(canvas.to_string()), None))
}

/// For the properties in which viewers take markup as such.
fn plain(text: &str) -> Value {
    match text.contains(['<', '&']) {
        true => label(&maud::html! { span { (text) } }.0),
        false => label(text),
    }
}

fn label(text: &str) -> Value {
    json!({ "none": [text] })
}

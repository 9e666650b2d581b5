//! What a volume's page has in place of a listing: its sheets' thumbnails, in order.

use maud::{Markup, html};
use sectionstore_client::sheets::{TABLE, Volume};

use super::sheets::{Sheet, Sheets};
use super::{PageRequest, ROWS, turn};
use crate::content::media;
use crate::html::number;
use crate::problem::Problem;

/// So many thumbnails are in view at first. The others are fetched as they come near it.
const AT_ONCE: usize = 6;

/// The query with which a volume's page shows the sheet with this `number`.
pub(super) fn query(number: usize) -> String {
    match (number - 1) / ROWS {
        0 => String::new(),
        page => format!("?sheet={}", page * ROWS + 1),
    }
}

/// The page of thumbnails that has the sheet which is asked for. It has as many as a listing has rows, which
/// keeps a reader light even if the browser fetches them all at once.
pub(super) async fn thumbnails(
    visit: &PageRequest<'_>,
    sheets: &Sheets,
) -> Result<Markup, Problem> {
    let total = sheets.count();
    let start = (visit.asked.sheet().unwrap_or(1).clamp(1, total) - 1) / ROWS * ROWS;
    let end = total.min(start + ROWS);
    let shown = sheets.judge(start..end).await?;
    let (here, lasting) = (sheets.url(visit.root), sheets.url(&visit.lasting_root()));
    let to = |at: usize| here.clone() + &query(at + 1);
    Ok(html! {
        div .bar {
            p #count {
                @if total > ROWS { (number(start + 1)) " to " (number(end)) " of " }
                (number(total)) @if total == 1 { " sheet" } @else { " sheets" }
            }
            @if total > ROWS {
                form .parts action=(here) {
                    select name="sheet" aria-label="Sheets to show" { @for at in (0..total).step_by(ROWS) {
                        option value=(at + 1) selected[at == start] {
                            (number(at + 1)) " to " (number(total.min(at + ROWS)))
                        }
                    } }
                    button { "Show" }
                }
            }
            a href={ (here) "?files" } { "Show the files" }
        }
        ol .sheets aria-label="Sheets" start=(start + 1) { @for (at, sheet) in shown.iter().enumerate() {
            li id={ "sheet-" (start + at + 1) } {
                @if let Some(sheet) = sheet {
                    a href={ (here) (sheet.href()) } {
                        (picture(sheet, &lasting, at >= AT_ONCE)) bdi { (sheet.label()) }
                    }
                } @else if sheets.is_missing(start + at) {
                    span .picture { "Missing" }
                } @else {
                    span .picture { "Taken down" }
                }
            }
        } }
        @if total > ROWS {
            nav .bar aria-label="Pages of thumbnails" {
                (turn("prev", (start > 0).then(|| to(start - ROWS))))
                (turn("next", (end < total).then(|| to(end))))
            }
        }
    })
}

/// Tells of the files that the table names, and that are not there.
pub(super) fn missing(volume: &Volume) -> Markup {
    let mut named = volume.sheets.iter().flat_map(|it| it.forms()).map(|(_, path)| path);
    html! { @if let Some(first) = named.find(|it| volume.lacks(it)) {
        p .note { "Not all files that " (TABLE) " names are here. The first that is missing is " bdi { (first) } "." }
    } }
}

fn picture(sheet: &Sheet, folder: &str, is_lazy: bool) -> Markup {
    let mime = sheet.scan().and_then(|it| media::by_name(it.path)).unwrap_or_default();
    html! {
        span .picture {
            @if let Some((href, _)) = sheet.thumbnail() {
                img loading=[is_lazy.then_some("lazy")] src={ (folder) (href) } alt="";
            } @else if mime.starts_with("video/") { "Film " }
            @else if mime.starts_with("audio/") { "Recording " }
            @else { span aria-hidden="true" { "No thumbnail" } }
        }
    }
}

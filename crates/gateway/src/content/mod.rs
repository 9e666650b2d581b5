//! `GET` and `HEAD /a/LINK/path` and `/c/NAME/path`.
//!
//! The first bytes are fetched before the headers go, so that most failures get a proper status.
//! A later failure ends the body with an error, and that cuts the connection short.

mod body;
mod browse;
mod dimensions;
mod download;
mod inside;
mod labels;
mod listing;
pub(crate) mod media;
pub(crate) mod mirrors;
mod misses;
mod plain;
mod popularity;
mod ready;
mod replaced;
mod replaced_paths;
mod zip;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use sectionstore_client::{
    CollectionVersion, Error, FileLink, FolderLink, Link, Reader, Reference, Root,
};
use sectionstore_protocol::{Hash, io};
use tokio::time::{Instant, timeout};
use tracing::warn;

use self::body::{Paced, Pieces};
pub(crate) use self::browse::SortedFolders;
use self::browse::{Abouts, PageQuery};
use self::dimensions::Sizes;
use self::download::{Download, WINDOW_BYTES};
use self::labels::Labels;
use self::listing::{Listing, ListingFormat};
use self::media::SNIFF_BYTES;
use self::misses::Misses;
pub(crate) use self::plain::stream;
use self::popularity::Popularity;
use self::ready::{Basis, ReadyAnswers};
pub(crate) use self::replaced::Replacements;
use crate::admission::Visit;
use crate::conditions::{Validators, Verdict, unbound_range};
use crate::deny::{Admitted, unless_withdrawn};
use crate::gzip::{self, Gzip};
use crate::html;
use crate::metrics::Metrics;
use crate::names::Start;
use crate::place::Location;
use crate::problem::{Nearest, Problem};
use crate::proxy::url;
use crate::read_ahead::FileRead;
use crate::shared::Shared;

/// A reader should hear "unavailable" before its own client gives up, commonly at 30 s.
const HEADERS_WITHIN: Duration = Duration::from_secs(20);
/// A range from the middle of a file does not wait longer than this for the file's type.
const SNIFF_WITHIN: Duration = Duration::from_secs(1);
/// A text that begins in ASCII is searched for its encoding until its request is this old.
const LABEL_WITHIN: Duration = Duration::from_secs(5);
/// Only a later part of a file waits for longer to hear whether the file has been replaced.
const HISTORY_WITHIN: Duration = Duration::from_secs(1);
/// A read of a file that is too small for ranges to matter waits only so much longer than for its own first bytes.
const QUICK_HISTORY_WITHIN: Duration = Duration::from_millis(5);
const QUICK_BYTES: u64 = 8 << 20;
/// Players begin with these, and go on at the URL that they are sent to.
const OPENING_RANGES: [&str; 2] = ["bytes=0-", "bytes=0-1"];
/// Decoding a page of a folder costs several times as much as sending a small file.
pub(crate) const DECODED_PAGES: usize = 256;
/// A volume of 20,000 sheets in five forms fits, and so do about a hundred of 300 sheets.
const KEPT_VOLUMES_BYTES: u64 = 48 << 20;
/// The query of a thumbnail's URL. The browser knows which it will need next, so nothing is read ahead.
const THUMBNAIL: &str = "thumbnail";
/// Of a file. A table that grows to hold them is built three times.
const MOST_HEADERS: usize = 12;
const IMMUTABLE: &str = "public, max-age=31536000, immutable";
/// For the newest version of a name, which a cache may keep, but must ask about each time.
const REVALIDATE: &str = "public, no-cache";
/// A listing's URL gives JSON, HTML or a page, and a shared cache that ignores `Vary` would mix them up.
const IMMUTABLE_LISTING: &str = "private, max-age=31536000, immutable";

struct Content {
    shared: Shared,
    reader: Reader,
    labels: Labels,
    sizes: Sizes,
    abouts: Abouts,
    misses: Arc<Misses>,
    popularity: Popularity,
    ready: ReadyAnswers,
}

pub(crate) fn router(shared: &Shared, collection: Option<Root>) -> Router {
    let mut reader = Reader::new(shared.cache.clone());
    // Without a cache, nothing of a chunk may be kept.
    if shared.read_ahead.is_some() {
        reader = reader.with_decoded_pages(DECODED_PAGES).with_kept_volumes(KEPT_VOLUMES_BYTES);
    }
    let again_or_anew = get(async |content: State<Arc<Content>>, mut request: Parts| {
        if let Some(answer) = content.answer_again(&request) {
            return answer;
        }
        match Path::from_request_parts(&mut request, &()).await {
            // On the heap, or each ready answer would copy that state around.
            Ok(path) => Box::pin(respond(content, path, request)).await.into_response(),
            Err(malformed) => malformed.into_response(),
        }
    });
    let mut router =
        Router::new().route("/a/{*path}", again_or_anew.clone()).route("/c/{*path}", again_or_anew);
    if let Some(top) = collection.as_ref().map(Root::to_string) {
        router = router.route("/", get(|content, request| respond(content, Path(top), request)));
    }
    router.with_state(Arc::new(Content {
        shared: shared.clone(),
        reader,
        labels: Labels::new(),
        sizes: Sizes::new(),
        abouts: Abouts::new(shared.read_ahead.is_some()),
        misses: Arc::new(Misses::new()),
        popularity: Popularity::new(),
        ready: ReadyAnswers::new(),
    }))
}

async fn respond(
    State(content): State<Arc<Content>>,
    Path(path): Path<String>,
    request: Parts,
) -> Result<Response, Problem> {
    let asked = identity(&request);
    let is_popular = content.popularity.note_asked(asked);
    let visit = Visit::of(&request).popular(is_popular);
    let answer = timeout(HEADERS_WITHIN, visit.answer(content.answer(&path, &request))).await;
    let answer = answer.map_or(Err(Problem::Late), |answer| answer?);
    // A 304 can be had for a link that is made up.
    if answer.as_ref().is_ok_and(|response| response.status().is_success()) {
        content.popularity.note_served(asked);
    }
    if answer.as_ref().is_err_and(|problem| problem.status().is_server_error()) {
        content.shared.metrics.observe_read(None);
    }
    answer
}

impl Content {
    /// Whether a redirect to the version in `asked` would mislead. It fails if that cannot be told.
    ///
    /// A later version may have a path that this one lacks. wget would leave a redirected folder's files out, as they
    /// lie elsewhere.
    async fn would_mislead(&self, asked: &Reference, request: &Parts) -> Result<bool, Problem> {
        let Shared { budget, deny, names, .. } = &self.shared;
        let is_mirror = request.uri.query().is_none() && mirrors::is_wget(&request.headers);
        if asked.path.is_empty() && !is_mirror {
            return Ok(false);
        }
        let Start::At { place, version } = names.start(asked).await? else {
            return Ok(false);
        };
        let lease = budget.lease(0).await?;
        let link = match deny.admit(version.as_ref(), &place, &self.reader).await {
            Err(Problem::Client(Error::NoSuchPath(_))) => return Ok(true),
            admitted => admitted?.link,
        };
        drop(lease);
        Ok(is_mirror && matches!(link, Link::Folder(_)))
    }

    async fn is_replaced(
        &self,
        newest: &CollectionVersion,
        file: (&str, &Link),
    ) -> Result<bool, Error> {
        let reader = unless_withdrawn(&self.reader, self.shared.deny.takedowns());
        Box::pin(self.shared.replacements.has_any(&reader, newest, file)).await
    }

    async fn answer(&self, whole_path: &str, request: &Parts) -> Result<Response, Problem> {
        let (began, Shared { budget, deny, names, .. }) = (Instant::now(), &self.shared);
        let asked = match request.uri.path().get(..3) {
            Some("/a/") => Reference::by_link(whole_path)?,
            Some("/c/") => Reference::by_name(whole_path)?,
            _ => whole_path.parse()?,
        };
        // Programs put `./` before a name with a colon in it. No entry has that name.
        let path = Vec::from_iter(asked.path.split('/').filter(|name| *name != ".")).join("/");
        let asked = Reference { path, ..asked };
        // A later part may be meant to continue a correction that only another gateway has heard of.
        let start = match is_later_part(request) {
            true => Box::pin(names.start_without_lag(&asked)).await?,
            false => names.start(&asked).await?,
        };
        let (place, version) = match start {
            Start::At { place, version } => (place, version),
            Start::Unconfirmed(last_seen) => {
                if let Root::Name(name, seen) = &last_seen.root
                    && Box::pin(self.would_mislead(&last_seen, request)).await?
                {
                    return Err(Error::Unconfirmed { name: name.clone(), seen: *seen }.into());
                }
                let why = format!(
                    "the newest version cannot be confirmed now: {} is the last that was seen",
                    last_seen.root
                );
                return Ok(redirect(&last_seen, request, &why));
            }
        };
        let newest = version.as_ref().filter(|_| matches!(asked.root, Root::Name(_, None)));
        let lease = if place.path.is_empty() { None } else { Some(budget.lease(0).await?) };
        let edition = deny.edition();
        let admitted = match deny.admit(version.as_ref(), &place, &self.reader).await {
            Err(missing @ Problem::Client(Error::NoSuchPath(_)))
                if html::is_wanted(&request.headers) =>
            {
                let path = Box::pin(self.nearest_folder(&place)).await;
                return Ok(
                    (Extension(Nearest(Reference { path, ..asked })), missing).into_response()
                );
            }
            admitted => admitted?,
        };
        drop(lease);
        let link = admitted.link.clone();
        mirrors::refuse_rclone(request, &link)?;
        if let Some(query) = PageQuery::of(request, &link) {
            // On the heap, or each request for a file would carry a page's state around.
            let root = (&asked.root, version.as_ref());
            return Box::pin(self.page(request, root, &place, &admitted, &query)).await;
        }
        let numbered = newest.map(|version| Reference::new(version.root(), &asked.path));
        let record = self.record(request, admitted, &place, (whole_path, numbered.clone()), began);
        let Link::File(file) = link else { return record.await };
        let response = match newest.zip(numbered) {
            Some(newest) => {
                Box::pin(self.of_newest(request, newest, (&place.path, &file), record)).await?
            }
            None => record.await?,
        };
        let version = version.as_ref().map(CollectionVersion::address);
        self.keep_ready(request, Basis { edition, asked, version, place, file }, &response);
        Ok(response)
    }

    /// Gives `record`, but no part of it that could be joined to a part of another version.
    async fn of_newest(
        &self,
        request: &Parts,
        (newest, numbered): (&CollectionVersion, Reference),
        (path, found): (&str, &FileLink),
        record: impl Future<Output = Result<Response, Problem>>,
    ) -> Result<Response, Problem> {
        let file = (path, &Link::File(found.clone()));
        if is_later_part(request) {
            return match self.is_replaced(newest, file).await? {
                true => Err(Problem::Replaced(url(&numbered.url()))),
                false => record.await,
            };
        }
        let gives_parts = timeout(HISTORY_WITHIN, self.is_replaced(newest, file));
        let gives_parts = gives_parts.map(|it| matches!(it, Ok(Ok(false)))).shared();
        if unbound_part(request).is_some() && !gives_parts.clone().await {
            return Ok(redirect(&numbered, request, "a file's parts must come from one version"));
        }
        let mut record = pin!(record);
        let mut response = tokio::select! {
            response = &mut record => response?,
            _ = gives_parts.clone() => record.await?,
        };
        let is_quick = request.method == Method::GET && found.bytes() <= QUICK_BYTES;
        let patience = if is_quick { QUICK_HISTORY_WITHIN } else { HISTORY_WITHIN };
        if timeout(patience, gives_parts).await != Ok(true) {
            response.headers_mut().remove(header::ACCEPT_RANGES);
        }
        Ok(response)
    }

    /// A file's bytes or a folder's listing. If the request's name has no number, `numbered` has it.
    async fn record(
        &self,
        request: &Parts,
        admitted: Admitted,
        place: &Location,
        (whole_path, numbered): (&str, Option<Reference>),
        began: Instant,
    ) -> Result<Response, Problem> {
        let (headers, link, deny) = (&request.headers, admitted.link.clone(), &self.shared.deny);
        let format = matches!(link, Link::Folder(_))
            .then(|| (ListingFormat::accepted(headers).mime(), Gzip::accepted(headers).is_some()));
        let etag = format!("\"{:.32}\"", Hash::of("etag", &(&link, format)));
        let is_tagged = matches!(link, Link::File(_)) || deny.is_empty();
        let validators = Validators { tag: is_tagged.then_some(&etag), date: None };
        let verdict = validators.judge(headers, "");
        if verdict == Verdict::Failed {
            return Err(Problem::Changed);
        }
        let mut response = match &link {
            // What a listing leaves out changes with the deny list, so it has no lasting tag.
            Link::Folder(folder) if !is_tagged => {
                let listing =
                    self.folder(folder, admitted, (whole_path, numbered.as_ref()), request).await?;
                return Ok(([(header::CACHE_CONTROL, "no-store")], listing).into_response());
            }
            _ if verdict == Verdict::Has => StatusCode::NOT_MODIFIED.into_response(),
            Link::File(file) => {
                self.file(file, &admitted, place, validators, request, began).await?
            }
            Link::Folder(folder) => {
                self.folder(folder, admitted, (whole_path, numbered.as_ref()), request).await?
            }
        };
        // Only a fetch shows that there is a record for this to match.
        if verdict == Verdict::WantsNone {
            response = StatusCode::NOT_MODIFIED.into_response();
        }
        let lifetime = match (&numbered, &link) {
            (Some(_), _) => REVALIDATE,
            (None, Link::File(_)) => IMMUTABLE,
            (None, Link::Folder(_)) => IMMUTABLE_LISTING,
        };
        let caching = [(header::ETAG, &*etag), (header::CACHE_CONTROL, lifetime)];
        let numbered = numbered.map(|it| [(header::CONTENT_LOCATION, url(&it.url()))]);
        Ok((caching, numbered, format.map(|_| gzip::VARY), response).into_response())
    }

    /// The longest start of the path that leads to a folder which is served.
    async fn nearest_folder(&self, Location { root, path }: &Location) -> String {
        let mut nearest = "";
        for above in path.match_indices('/').map(|(at, _)| &path[..at]) {
            let place = Location { root: root.clone(), path: above.to_owned() };
            match self.shared.deny.admit(None, &place, &self.reader).await {
                Ok(Admitted { link: Link::Folder(_), .. }) => nearest = above,
                _ => break,
            }
        }
        nearest.to_owned()
    }

    async fn file(
        &self,
        file: &FileLink,
        admitted: &Admitted,
        place: &Location,
        validators: Validators<'_>,
        request: &Parts,
        began: Instant,
    ) -> Result<Response, Problem> {
        let path = &place.path;
        let head = request.method == Method::HEAD;
        let is_whole = head || validators.judge(&request.headers, "") == Verdict::WantsNone;
        let part = if is_whole { None } else { validators.part(&request.headers, file.bytes())? };
        let Range { start, end } = part.clone().unwrap_or(0..file.bytes());
        // A HEAD fetches just enough to get the status and type that a GET would.
        let fetched = start..if head { end.min(start.saturating_add(SNIFF_BYTES)) } else { end };
        let lease = self.shared.budget.lease(0).await?;
        admitted.check_around(file, start).await?;
        // What a folder lists has been saved by a publisher, but a bare link may be made up.
        let (misses, bare_from) = (self.misses.clone(), path.is_empty().then(|| source(request)));
        if let Some(from) = bare_from.filter(|from| misses.has_recent(*from)) {
            let probed = admitted.reader.probe(file, fetched.clone()).await;
            probed.inspect_err(|error| misses.note(from, error))?;
        }
        let note = move |error: &Error| bare_from.iter().for_each(|from| misses.note(*from, error));
        let opened = self.open(admitted, began, file, path, fetched).await;
        let (mime, first, rest) = opened.inspect_err(&note)?;
        let pieces = body::paced(first, rest, lease).inspect_err(note);
        let body = self.deliver(pieces, (place, file), start..end, request, began);

        let status = if part.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        let content_range = |_| format!("bytes {start}-{}/{}", end - 1, file.bytes());
        let headers = (
            [(header::CONTENT_LENGTH, end - start)],
            [(header::ACCEPT_RANGES, "bytes")],
            part.map(content_range).map(|range| [(header::CONTENT_RANGE, range)]),
            mime.clone().map(|mime| [(header::CONTENT_TYPE, mime)]),
            media::sandbox(mime.as_deref()).map(|it| [(header::CONTENT_SECURITY_POLICY, it)]),
            mirrors::name_for_wget(path, &request.headers),
        );
        let mut response = Response::new(body);
        response.headers_mut().reserve(MOST_HEADERS);
        Ok((status, headers, response).into_response())
    }

    /// The `pieces` of a file's `range`, which are timed, and after which the next file may be read ahead.
    fn deliver(
        &self,
        pieces: impl Paced,
        (place, file): (&Location, &FileLink),
        range: Range<u64>,
        request: &Parts,
        began: Instant,
    ) -> Body {
        let (bytes, is_head) = (range.end - range.start, request.method == Method::HEAD);
        let may_go_on = !is_head && request.uri.query() != Some(THUMBNAIL);
        let delivered =
            self.shared.read_ahead.as_ref().filter(|_| may_go_on).and_then(|read_ahead| {
                let (place, file, source) = (place.clone(), file.clone(), source(request));
                let read = FileRead { place, file, range, source, asked: began };
                read_ahead
                    .follow(read, text(&request.headers, header::USER_AGENT).unwrap_or_default())
            });
        self.body(body::tell_at_the_end(self.timed(pieces, bytes, began), bytes, delivered))
    }

    /// Starts on `range`, and finds the file's type at the same time. Gives the first piece too.
    async fn open(
        &self,
        admitted: &Admitted,
        began: Instant,
        file: &FileLink,
        path: &str,
        range: Range<u64>,
    ) -> Result<(Option<String>, Bytes, Download), Error> {
        let download = |range| {
            Download::new(admitted.clone(), self.shared.budget.clone(), file.clone(), range)
                .with_patience(HEADERS_WITHIN)
        };
        let begin = async |range| {
            let mut download = download(range);
            Ok::<_, Error>((download.next().await?.unwrap_or_default(), download))
        };
        let named = media::by_name(path);
        let reading_on = (|end| download(0..end), began + LABEL_WITHIN);
        let has_start = range.start == 0 && range.end >= SNIFF_BYTES.min(file.bytes());
        if named.is_some() || has_start {
            let (first, rest) = begin(range).await?;
            let mime = match named {
                Some(named) if !has_start => named.to_owned(),
                _ => self.labels.of((file, named), &first, reading_on).await,
            };
            return Ok((Some(mime), first, rest));
        }
        let start = Box::pin(timeout(SNIFF_WITHIN, begin(0..SNIFF_BYTES.min(file.bytes()))));
        let ((first, rest), start) = tokio::try_join!(begin(range), start.map(Ok))?;
        // The range is right without a type, and a missing one contradicts no other response.
        let mime = match start {
            Ok(Ok((start, _))) => Some(self.labels.of((file, None), &start, reading_on).await),
            _ => None,
        };
        Ok((mime, first, rest))
    }

    async fn folder(
        &self,
        folder: &FolderLink,
        admitted: Admitted,
        at: (&str, Option<&Reference>),
        request: &Parts,
    ) -> Result<Response, Problem> {
        let request = &request.headers;
        // It would follow only the links of the second part.
        if mirrors::is_wget(request) {
            refuse_resuming(request)?;
        }
        let budget = &self.shared.budget;
        let lease = budget.lease(0).await?;
        let (format, gzip) = (ListingFormat::accepted(request), Gzip::accepted(request));
        let encoding = gzip.is_some().then_some(gzip::ENCODING);
        let mut listing = Listing::new(admitted, *folder, format, gzip, at, budget.clone());
        let first = listing.next().await?.unwrap_or_default();
        let headers = [
            (header::CONTENT_TYPE, format.mime()),
            (header::CONTENT_SECURITY_POLICY, &html::POLICY),
        ];
        Ok((headers, encoding, self.body(body::paced(first, listing, lease))).into_response())
    }

    /// Counts the wait for the last of `bytes` that fit the window, less that for the reader.
    fn timed<P: Paced>(&self, pieces: P, bytes: u64, mut began: Instant) -> impl Paced + use<P> {
        let (metrics, mut left) = (self.shared.metrics.clone(), bytes.min(WINDOW_BYTES));
        pieces.inspect(move |piece| {
            if left > 0 {
                left = piece.as_ref().map_or(0, |(bytes, waited)| {
                    began += *waited;
                    left.saturating_sub(bytes.len() as u64)
                });
                if left == 0 {
                    metrics.observe_read(piece.is_ok().then(|| began.elapsed()));
                }
            }
        })
    }

    fn body(&self, pieces: impl Paced) -> Body {
        counted(&self.shared.metrics, pieces)
    }
}

fn counted(metrics: &Metrics, pieces: impl Paced) -> Body {
    let (served, cut) = (metrics.served_bytes.clone(), metrics.cut_short.clone());
    let pieces = pieces.map_ok(move |(bytes, _)| {
        served.inc_by(bytes.len() as u64);
        bytes
    });
    Body::from_stream(pieces.inspect_err(move |error| {
        warn!("cutting a response short: {error}");
        cut.inc();
    }))
}

/// Sends a reader who has asked for the newest version to one by its number, for now.
fn redirect(to: &Reference, request: &Parts, why: &str) -> Response {
    let slash = if request.uri.path().ends_with('/') { "/" } else { "" };
    let query = request.uri.query().map(|query| format!("?{query}")).unwrap_or_default();
    let headers = [
        (header::LOCATION, format!("{}{slash}{query}", url(&to.url()))),
        (header::CACHE_CONTROL, "no-store".to_owned()),
    ];
    (StatusCode::TEMPORARY_REDIRECT, headers, format!("{why}\n")).into_response()
}

/// For an answer without ranges. wget would skip the start of a whole one, and takes 416 for success.
fn refuse_resuming(request: &HeaderMap) -> Result<(), Problem> {
    match text(request, header::RANGE).is_some_and(|range| !range.starts_with("bytes=0-")) {
        true => Err(Problem::Limit("this cannot be resumed: download all of it again".into())),
        false => Ok(()),
    }
}

fn source(request: &Parts) -> io::Source {
    request.extensions.get().copied().unwrap_or(io::Source::of(None))
}

/// What makes two requests the same for [`Popularity`].
fn identity(request: &Parts) -> impl std::hash::Hash + Copy {
    (request.uri.path(), request.uri.query(), request.headers.get(header::RANGE), &request.method)
}

fn unbound_part(request: &Parts) -> Option<&str> {
    unbound_range(&request.headers).filter(|_| request.method == Method::GET)
}

fn is_later_part(request: &Parts) -> bool {
    request.method == Method::GET && may_resume(&request.headers)
}

/// Whether a `GET` with these `headers` may go on with a download that has begun in another version.
pub(crate) fn may_resume(headers: &HeaderMap) -> bool {
    unbound_range(headers).is_some_and(|it| !OPENING_RANGES.contains(&it))
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

//! Keeping rclone, curl and wget from joining two versions of a file at `/c/NAME/path`.
//!
//! They resume with no validator, at the URL that they began with. So a later part is refused if it may continue
//! another file: if it begins where the same program at the same address has stopped in one, or its last `HEAD` was of one.
//! A gateway may have seen
//! nothing of that. So rclone and wget also get no later part of a file that has lately been [replaced](super::replaced),
//! unless their last `HEAD` was of the new one. curl's range may as well be a seek, which is promised.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{Method, header};
use axum::response::Response;
use futures_util::TryStreamExt;
use quick_cache::sync::Cache;
use sectionstore_client::{CollectionVersion, Link, Reader};
use sectionstore_protocol::Hash;
use sectionstore_protocol::io::Source;

use super::replaced::Replacements;
use super::{mirrors, range, source, text};
use crate::problem::Problem;

/// Most take 400 bytes, and none over 2 KiB.
const DOWNLOADS: usize = 25_000;
const PARTS: usize = 16;

pub(super) struct Resuming {
    /// By address, and by program and URL.
    downloads: Cache<(Source, Hash), Arc<Mutex<Download>>>,
    replacements: Replacements,
}

#[derive(Default)]
struct Download {
    /// The file of its last `HEAD`.
    told: Option<Hash>,
    /// The last ones.
    parts: VecDeque<Part>,
    /// If so, its next `HEAD` says that it begins again. Any other may only be for a listing.
    was_refused: bool,
}

struct Part {
    file: Hash,
    range: Range<u64>,
    sent_up_to: Arc<AtomicU64>,
}

impl Download {
    /// Whether it may have stopped at `offset` in `file`, and has not gone on from there.
    fn has_stopped(&self, file: Hash, offset: u64) -> bool {
        let parts = || self.parts.iter().filter(|part| part.file == file);
        let stops = parts().filter(|part| match part.sent_up_to.load(Relaxed) {
            end if end == part.range.end => offset == end,
            // Any of it may have been lost with the connection.
            cut => part.range.start < offset && offset <= cut,
        });
        stops.count() > parts().filter(|part| part.range.start == offset).count()
    }
}

impl Resuming {
    pub fn new() -> Self {
        let downloads = Cache::with_weighter(1024, DOWNLOADS as u64, quick_cache::UnitWeighter);
        Self { downloads, replacements: Replacements::new() }
    }

    /// Whether `request` is from one of those programs, is for a file, and has no validator.
    pub fn concerns(Parts { headers, .. }: &Parts, link: &Link) -> bool {
        matches!(link, Link::File(_))
            && (mirrors::is_rclone(headers)
                || mirrors::is_wget(headers)
                || mirrors::is_curl(headers))
            && ![header::IF_RANGE, header::IF_MATCH].iter().any(|it| headers.contains_key(it))
    }

    /// Fails if `request` may be meant to continue another file than the `link` that `newest` has at `path`.
    pub async fn check(
        &self,
        request: &Parts,
        (reader, newest): (&Reader, &CollectionVersion),
        (path, link): (&str, &Link),
    ) -> Result<(), Problem> {
        self.note_head(request, link);
        self.replacements.note(newest, (path, link));
        let asked = text(&request.headers, header::RANGE).filter(|_| request.method == Method::GET);
        let Some(asked) = asked else { return Ok(()) };
        let offset = range::parse(asked, link.bytes()).map_or(0, |part| part.start);
        let (file, is_curl) = (Hash::of("file", link), mirrors::is_curl(&request.headers));
        if offset == 0 || offset == link.bytes() || is_curl && !asked.ends_with('-') {
            return Ok(());
        }
        let is_same = self.with(request, |it| {
            let continues = it.has_stopped(file, offset);
            // After a refusal, rclone tries again from the last byte that it has passed on.
            let may_continue = |part: &Part| {
                it.has_stopped(part.file, offset) || it.was_refused && part.range.contains(&offset)
            };
            if !is_curl && it.told.is_some_and(|told| told != file)
                || !continues && it.parts.iter().filter(|part| part.file != file).any(may_continue)
            {
                it.was_refused = true;
                return Err(Problem::Replaced);
            }
            Ok(it.told == Some(file))
        })?;
        if is_same || is_curl || !self.replacements.has_any(reader, newest, (path, link)).await? {
            return Ok(());
        }
        Err(Problem::Replaced)
    }

    /// Remembers the file `link` if `request` is a `HEAD`.
    fn note_head(&self, request: &Parts, link: &Link) {
        let file = Hash::of("file", link);
        if request.method == Method::HEAD {
            self.with(request, |it| {
                it.told = Some(file);
                if std::mem::take(&mut it.was_refused) {
                    it.parts.retain(|part| part.file == file);
                }
            });
        }
    }

    /// Remembers how much of the file `link` is sent in `response`.
    pub fn note_sent(&self, request: &Parts, link: &Link, response: Response) -> Response {
        let file = Hash::of("file", link);
        let asked = text(&request.headers, header::RANGE);
        let range = asked.and_then(|it| range::parse(it, link.bytes())).unwrap_or(0..link.bytes());
        let sent = Arc::new(AtomicU64::new(range.start));
        self.with(request, |it| {
            // Unlike rclone, it has no other readers.
            if range.start == 0 && mirrors::is_curl(&request.headers) {
                it.parts.clear();
                it.was_refused = false;
            }
            it.told.take_if(|told| *told != file);
            it.parts.truncate(PARTS - 1);
            it.parts.push_front(Part { file, range, sent_up_to: sent.clone() });
        });
        response.map(|body| {
            let pieces = body.into_data_stream();
            Body::from_stream(
                pieces.inspect_ok(move |it| _ = sent.fetch_add(it.len() as u64, Relaxed)),
            )
        })
    }

    fn with<T>(&self, request: &Parts, act: impl FnOnce(&mut Download) -> T) -> T {
        let what = (text(&request.headers, header::USER_AGENT), request.uri.path());
        let key = (source(request), Hash::of("download", &what));
        let Ok(it) =
            self.downloads.get_or_insert_with(&key, || Ok::<_, Infallible>(Arc::default()));
        act(&mut it.lock().expect("nothing panics under this lock"))
    }
}

//! A read's conditions and its range, as in RFC 9110, sections 13 and 14, for S3 and the public routes.
//!
//! Unlike the RFC, this takes a tag without its quotes, as S3's programs send some.

mod range;

use std::ops::Range;
use std::time::UNIX_EPOCH;

use axum::http::{HeaderMap, header};

use crate::problem::Problem;

/// What tells one state of a record from another.
#[derive(Clone, Copy)]
pub(crate) struct Validators<'a> {
    /// A strong one, with or without its quotes.
    pub tag: Option<&'a str>,
    pub date: Option<Date>,
}

/// When a record last changed.
#[derive(Clone, Copy)]
pub(crate) struct Date {
    /// Since 1970.
    pub second: u64,
    /// Whether it has had other bytes in that second too.
    pub is_shared: bool,
}

/// What a request's conditions come to.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Send,
    /// 304: the asker has it.
    Has,
    /// 304, if there is such a record at all.
    WantsNone,
    /// 412.
    Failed,
}

impl Validators<'_> {
    /// Judges the four conditions whose headers' names begin with `prefix`.
    pub fn judge(&self, request: &HeaderMap, prefix: &str) -> Verdict {
        let values = |name: &str| {
            let is_it = |own: &str| own.strip_prefix(prefix) == Some(name);
            let found = request.iter().filter(|(own, _)| is_it(own.as_str()));
            Vec::from_iter(found.map(|(_, value)| value.to_str().unwrap_or_default()))
        };
        let is_unchanged = |name| {
            let ([text], Some(own)) = (&values(name)[..], self.date) else { return None };
            Some(own.second + u64::from(own.is_shared) <= seconds(text)?)
        };
        let (demanded, had) = (values("if-match"), values("if-none-match"));
        let is_as_demanded = match demanded.is_empty() {
            true => is_unchanged("if-unmodified-since") != Some(false),
            false => tags(&demanded).any(|tag| tag == "*" || self.is_own(tag)),
        };
        if !is_as_demanded {
            Verdict::Failed
        } else if tags(&had).any(|tag| tag == "*") {
            Verdict::WantsNone
        } else if tags(&had).any(|tag| self.is_own(tag.trim_start_matches("W/")))
            || had.is_empty() && is_unchanged("if-modified-since") == Some(true)
        {
            Verdict::Has
        } else {
            Verdict::Send
        }
    }

    /// The part of these `bytes` that `request` asks for. None if all should be sent.
    pub fn part(&self, request: &HeaderMap, bytes: u64) -> Result<Option<Range<u64>>, Problem> {
        let is_own = |text: &str| {
            self.is_own(text)
                || self.date.is_some_and(|own| !own.is_shared && seconds(text) == Some(own.second))
        };
        let has_the_rest =
            request.get_all(header::IF_RANGE).iter().all(|it| it.to_str().is_ok_and(is_own));
        only_range(request).filter(|_| has_the_rest).map_or(Ok(None), |it| range::select(it, bytes))
    }

    /// A weak tag never is.
    fn is_own(&self, tag: &str) -> bool {
        self.tag.is_some_and(|own| own.trim_matches('"') == tag.trim_matches('"'))
    }
}

/// The `Range` of a request for a part, if nothing in the request says of which file.
pub(crate) fn unbound_range(request: &HeaderMap) -> Option<&str> {
    let is_bound = request.contains_key(header::IF_RANGE)
        || request.get(header::IF_MATCH).is_some_and(|it| !it.as_bytes().contains(&b'*'));
    only_range(request).filter(|it| !is_bound && !matches!(range::select(it, 1), Ok(None)))
}

fn only_range(request: &HeaderMap) -> Option<&str> {
    let mut ranges = request.get_all(header::RANGE).iter();
    ranges.next().filter(|_| ranges.next().is_none())?.to_str().ok()
}

fn tags<'a>(lists: &'a [&str]) -> impl Iterator<Item = &'a str> {
    lists.iter().flat_map(|list| list.split(',')).map(str::trim)
}

fn seconds(date: &str) -> Option<u64> {
    Some(httpdate::parse_http_date(date).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    const BEFORE: &str = "Thu, 01 Jan 1970 00:00:04 GMT";
    const THEN: &str = "Thursday, 01-Jan-70 00:00:05 GMT";
    const OWN: Validators =
        Validators { tag: Some("a"), date: Some(Date { second: 5, is_shared: false }) };

    fn request(headers: &[(&'static str, &str)]) -> HeaderMap {
        headers
            .iter()
            .map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()))
            .collect()
    }

    #[test]
    fn conditions_are_judged_in_the_order_and_with_the_strength_of_rfc_9110() {
        for (headers, verdict) in [
            (&[("if-match", "\"b\", \"a\"")][..], Send),
            (&[("if-match", "\"b\""), ("if-match", "a")], Send),
            (&[("if-match", "W/\"a\"")], Failed),
            (&[("if-match", "*"), ("if-unmodified-since", BEFORE)], Send),
            (&[("if-unmodified-since", BEFORE), ("if-none-match", "a")], Failed),
            (&[("if-unmodified-since", "0"), ("if-modified-since", "0")], Send),
            (&[("if-none-match", "\"b\", W/\"a\"")], Has),
            (&[("if-none-match", "*")], WantsNone),
            (&[("if-none-match", "b"), ("if-modified-since", THEN)], Send),
            (&[("if-modified-since", THEN)], Has),
            (&[("if-modified-since", BEFORE)], Send),
        ] {
            assert_eq!(OWN.judge(&request(headers), ""), verdict, "{headers:?}");
        }
    }

    #[test]
    fn only_a_strong_validator_continues_a_download() {
        let shared = Validators { date: Some(Date { second: 5, is_shared: true }), ..OWN };
        for (own, validator, is_part) in [
            (OWN, "\"a\"", true),
            (OWN, THEN, true),
            (OWN, "W/\"a\"", false),
            (OWN, BEFORE, false),
            (shared, THEN, false),
        ] {
            let request = request(&[("range", "bytes=2-"), ("if-range", validator)]);
            assert_eq!(own.part(&request, 4).unwrap(), is_part.then_some(2..4), "{validator}");
        }
    }
}

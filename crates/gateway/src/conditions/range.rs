//! The `Range` header, as in RFC 9110, section 14.

use std::ops::Range;

use crate::problem::Problem;

/// The part of a file of `bytes` that `header` asks for. There is none if the whole file should be
/// sent: for a header that is malformed, or has another unit or several ranges.
pub(crate) fn select(header: &str, bytes: u64) -> Result<Option<Range<u64>>, Problem> {
    match parse(header, bytes) {
        Some(range) if range.is_empty() => Err(Problem::Range(bytes)),
        range => Ok(range),
    }
}

/// The same, but a part beyond the end is an empty one.
fn parse(header: &str, bytes: u64) -> Option<Range<u64>> {
    let (_, spec) =
        header.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
    match spec.trim().split_once('-')? {
        // The end of an empty file is all of it, which no `Content-Range` can say.
        ("", suffix) if bytes == 0 && number(suffix)? > 0 => None,
        ("", suffix) => Some(bytes.saturating_sub(number(suffix)?)..bytes),
        (first, "") => Some(number(first)?..bytes),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then(|| first..bytes.min(last.saturating_add(1)))
        }
    }
}

/// A number too large to hold lies beyond the end of any file.
fn number(digits: &str) -> Option<u64> {
    let sound = !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_digit());
    sound.then(|| digits.parse().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_clamped_ignored_or_refused() {
        for (header, range) in [
            ("bytes=0-0", 0..1),
            ("Bytes=10-19", 10..20),
            ("bytes=90-", 90..100),
            ("bytes=90-99999999999999999999999", 90..100),
            ("bytes=-1", 99..100),
            ("bytes=-500", 0..100),
        ] {
            assert_eq!(select(header, 100).unwrap(), Some(range), "{header}");
        }
        for header in ["", "bytes=", "bytes=-", "bytes=5-4", "bytes=+1-2", "a=1-2", "bytes=0-1,5-6"]
        {
            assert_eq!(select(header, 100).unwrap(), None, "{header}");
        }
        assert_eq!(select("bytes=-5", 0).unwrap(), None);
        for (header, bytes) in [("bytes=100-", 100), ("bytes=-0", 100), ("bytes=0-0", 0)] {
            assert!(matches!(select(header, bytes), Err(Problem::Range(_))), "{header}");
        }
    }
}

//! S3's rules, over chunks in memory. The system tests have its calls, as those need a quorum.

use std::time::{Duration, SystemTime};

use axum::http::HeaderMap;
use s3s::dto::Timestamp;

use super::object::{Headers, Record, timestamp};
use super::read::Conditions;
use super::*;

fn record() -> Record {
    Record::new("etag".into(), Headers::new(), None)
}

#[test]
fn an_object_is_newer_than_the_file_that_was_sent_and_no_newer_than_its_correction() {
    for _ in 0..3 {
        let made = SystemTime::now();
        std::thread::sleep(Duration::from_millis(2));
        let (listed, corrected) = (timestamp(record().time).unwrap(), SystemTime::now());
        assert!(Timestamp::from(made) <= listed, "a sync sends the file again");
        assert!(listed <= Timestamp::from(corrected), "a sync misses the correction");
    }
}

#[test]
fn an_object_is_unchanged_since_the_whole_second_in_its_header() {
    let record = Record { time: 5_700, ..record() };
    for (second, is_news) in [(4, true), (5, false)] {
        let date = httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + Duration::from_secs(second));
        let headers = &HeaderMap::from_iter([(header::IF_MODIFIED_SINCE, date.parse().unwrap())]);
        assert_eq!(Conditions { headers, prefix: "" }.is_news(&record).unwrap(), is_news);
    }
}

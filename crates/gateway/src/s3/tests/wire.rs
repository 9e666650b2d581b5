//! Requests before `s3s` has them, and answers after.

use std::io;

use axum::body::{Body, to_bytes};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use s3s::S3ErrorCode;
use tokio::time::sleep;

use super::*;

/// What `s3s` gets of an aws-chunked body whose `frames` come at this `pace`.
async fn chunked(frames: &[&str], pace: u64) -> Result<Vec<Bytes>, S3ErrorCode> {
    let frames = stream::iter(Vec::from_iter(frames.iter().map(|it| it.to_string())));
    let frames = frames.then(move |frame| async move {
        sleep(Duration::from_secs(pace)).await;
        io::Result::Ok(frame)
    });
    let request =
        Request::put("/a/b").header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER");
    let wire = Wire::new(&request.body(()).unwrap().into_parts().0, Body::from_stream(frames));
    wire.body().try_collect().await.map_err(|_| wire.refusal.get().unwrap().code.clone())
}

#[tokio::test(start_paused = true)]
async fn an_unsigned_piece_is_passed_on_whole_as_far_as_it_has_come_and_only_a_stall_ends_it() {
    let frames = ["6\r", "\nab", "cd", "ef\r", "\n0\r\nx:y", "\r\n\r\n"];
    let passed = ["", "2\r\nab\r\n", "2\r\ncd\r\n", "2\r\nef\r\n", "0\r\nx:y", "\r\n\r\n"];
    assert_eq!(chunked(&frames, 59).await.unwrap(), passed);
    assert_eq!(chunked(&frames, 61).await, Err(S3ErrorCode::RequestTimeout));
    assert_eq!(chunked(&["1\r\nab\r\n"], 0).await, Err(S3ErrorCode::InvalidRequest));
}

#[tokio::test(start_paused = true)]
async fn a_signed_piece_is_left_as_it_is_unless_it_is_too_large_to_hold() {
    let frames = ["4;s=1\r\n1\r", "\nb\r\n0;s=2\r\n\r\n"];
    assert_eq!(chunked(&frames, 0).await.unwrap(), frames);
    assert_eq!(
        chunked(&["1;s=1\r\na\r\n800001;s=2\r\n"], 0).await,
        Err(S3ErrorCode::EntityTooLarge)
    );
}

#[tokio::test(start_paused = true)]
async fn a_late_failure_is_the_same_xml_as_an_early_one() {
    let mut answers = Vec::new();
    for seconds in [54, 70] {
        let work = async move {
            sleep(Duration::from_secs(seconds)).await;
            refuse!(ServiceUnavailable, "late").into_response()
        };
        let (head, body) = answer::keeping_alive(Box::pin(work)).await.into_parts();
        let xml = String::from_utf8(to_bytes(body, 999).await.unwrap().into()).unwrap();
        answers.push((head.status.as_u16(), xml.replace(' ', "")));
    }
    assert_eq!((answers[0].0, answers[1].0, &answers[0].1), (503, 200, &answers[1].1));
}

#[test]
fn a_request_by_sig_v2_is_taken_for_15_minutes() {
    let date =
        |age: u64| httpdate::fmt_http_date(SystemTime::now() - Duration::from_secs(60 * age));
    for (name, zone) in [("date", "GMT"), ("date", "UTC"), ("x-amz-date", "+0000")] {
        for (age, expected) in [(14, Ok(())), (16, Err(S3ErrorCode::RequestTimeTooSkewed))] {
            let request =
                Request::put("/a/b").header("authorization", "AWS a:b").header("date", date(0));
            let mut request = request.body(()).unwrap().into_parts().0;
            request.headers.insert(name, date(age).replace("GMT", zone).parse().unwrap());
            assert_eq!(screen::screen(&mut request).map_err(|it| it.code), expected);
        }
    }
}

#[test]
fn a_date_with_hyphens_is_refused_before_the_library_can_panic_on_it() {
    for (day, time, is_taken) in [
        ("20270131", "20270131T235900Z", true),
        ("27-01-31", "20270131T235900Z", false),
        ("20270131", "2027-01-31T23:59", false),
    ] {
        let scope = format!("Credential=a/{day}/any/s3/aws4_request");
        let signed = format!("AWS4-HMAC-SHA256 {scope}, SignedHeaders=x-amz-date, Signature=0");
        for request in [
            Request::get("/a/b").header("authorization", signed).header("x-amz-date", time),
            Request::get(format!("/a/b?X-Amz-{scope}&X-Amz-Date={time}")),
        ] {
            let mut request = request.body(()).unwrap().into_parts().0;
            assert_eq!(screen::screen(&mut request).is_ok(), is_taken, "{request:?}");
        }
    }
}

#[tokio::test]
async fn a_long_body_is_not_gathered_unless_its_call_is_allowed_one() {
    for (allowed, expected) in [(None, None), (Some(100_000), Some(100_000))] {
        let request = Request::post("/a?delete").body(()).unwrap().into_parts().0;
        let wire = Wire::new(&request, vec![b' '; 100_000].into());
        allowed.inspect(|bytes| wire.allow(*bytes, None));
        let read = wire.body().try_collect::<Vec<_>>().await.ok();
        assert_eq!(read.map(|pieces| pieces.concat().len()), expected);
    }
}

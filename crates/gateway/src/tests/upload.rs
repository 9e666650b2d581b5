//! An upload is acknowledged only if its body is the whole file that was meant.

use super::*;

/// The checksums of "abc".
const MD5: &str = "kAFQmDzST7DWlj99KOF/cg==";
const SHA1: &str = "qZk+NkcGgWq6PiVxeFDCbJzQ2J0=";
const SHA256: &str = "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";

async fn post(site: &Site, (name, value): (&str, &str), file: &[u8]) -> Response {
    site.ask("POST /upload", &[("authorization", "Bearer secret"), (name, value)], file).await
}

#[tokio::test]
async fn a_part_of_a_file_or_its_wrapping_is_refused_and_nothing_is_saved() {
    let site = Site::new(0, 64).await;
    for (name, value, status) in [
        ("content-range", "bytes 7-9/10", 400),
        ("content-range", "bytes 0-2/10", 400),
        ("content-range", "bytes 0-2/*", 400),
        ("content-range", "bytes 0-9/10", 400),
        ("tus-resumable", "1.0.0", 400),
        ("upload-offset", "7", 400),
        ("upload-complete", "?0", 400),
        ("x-goog-upload-command", "start", 400),
        ("content-type", "Multipart/form-data; boundary=x", 415),
        ("content-encoding", "identity, gzip", 415),
        ("transfer-encoding", "gzip, chunked", 415),
        ("content-md5", "abc", 400),
        ("x-amz-checksum-xxhash64", "AAAAAAAAAAA=", 400),
        ("content-digest", "crc32c=:Nks/tw==:", 400),
    ] {
        let refusal = post(&site, (name, value), b"abc").await;
        assert_eq!(refusal.status(), status, "{name}: {value}");
        assert!(text(refusal).await.contains(name), "{name} is not named");
    }
    let piece = "POST /upload?resumableChunkNumber=2";
    assert_eq!(site.ask(piece, &[("authorization", "Bearer secret")], b"abc").await.status(), 400);
    assert!(site.memory.state().chunks.is_empty());
}

#[tokio::test]
async fn a_file_is_saved_only_if_it_is_as_its_headers_say() {
    for (name, value) in [
        ("content-md5", MD5),
        ("content-md5", "900150983CD24FB0D6963F7D28E17F72"),
        ("digest", &format!("UNIXsum=30637, SHA={SHA1}")),
        ("content-digest", &format!("sha-256=:{SHA256}:, md5=:{MD5}:")),
        ("repr-digest", &format!("sha-256=:{SHA256}:")),
        ("x-amz-checksum-sha256", SHA256),
        ("content-range", "bytes 0-2/3"),
    ] {
        let site = Site::new(0, 64).await;
        for wrong in [&b"ab"[..], b"", b"abcd"] {
            assert_eq!(post(&site, (name, value), wrong).await.status(), 400, "{name}");
        }
        assert!(site.memory.state().chunks.is_empty());
        let saved = post(&site, (name, value), b"abc").await;
        assert_eq!(saved.status(), 201, "{name}");
        let path = format!("/{}", header(&saved, "location"));
        assert_eq!(text(site.get(&path, &[]).await).await, "abc");
    }
    let site = Site::new(0, 64).await;
    // What `curl --data-binary` calls any file.
    let form = ("content-type", "application/x-www-form-urlencoded");
    assert_eq!(post(&site, form, b"abc").await.status(), 201);
    let half_right = format!("sha-256=:{SHA256}:, md5=:1B2M2Y8AsgTpgAmY7PhCfg==:");
    assert_eq!(post(&site, ("repr-digest", &half_right), b"abc").await.status(), 400);
}

#[tokio::test]
async fn a_body_that_is_cut_or_has_a_trailer_is_not_acknowledged() {
    let site = Site::new(0, 64).await;
    for end in [
        "Content-Length: 4\r\n\r\nabc",
        "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n",
        "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\nContent-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==\r\n\r\n",
    ] {
        let start =
            "POST /upload HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer secret\r\n";
        let mut socket = site.send(format!("{start}{end}").as_bytes()).await;
        if !end.contains("MD5") {
            socket.shutdown().await.unwrap();
        }
        assert!(rest(socket).await.starts_with(b"HTTP/1.1 400"), "{end}");
    }
    assert!(site.memory.state().chunks.is_empty());
}

/// The file and its bookmark are written one after the other.
#[tokio::test(start_paused = true)]
async fn a_small_upload_is_answered_within_a_minute_although_each_write_takes_35_s() {
    let (site, began) = (Site::new(0, 64).await, tokio::time::Instant::now());
    site.memory.state().delay = Duration::from_secs(35);
    let status = post(&site, ("content-type", "text/plain"), b"a scan").await.status();
    let took = began.elapsed();
    assert!(took <= Duration::from_secs(60), "the answer is late: {status} after {took:?}");
    assert_eq!(status, 503);
}

#[tokio::test(start_paused = true)]
async fn an_uploads_minute_begins_with_its_last_byte() {
    let site = Site::new(0, 64).await;
    site.memory.state().delay = Duration::from_secs(25);
    let pieces = futures_util::stream::iter(0..5).then(async |_| {
        sleep(Duration::from_secs(50)).await;
        Ok::<_, Infallible>("a scan")
    });
    let request = Request::post("/upload").header("authorization", "Bearer secret");
    let answer = site.router.clone().oneshot(request.body(Body::from_stream(pieces)).unwrap());
    assert_eq!(answer.await.unwrap().status(), 201);
}

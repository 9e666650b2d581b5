//! Whole folders: as ZIPs, and as IIIF manifests.

use std::io::{Cursor, Read};

use serde_json::{Value, json};

use super::*;

pub fn unzip(bytes: Vec<u8>) -> Vec<(String, Vec<u8>)> {
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).unwrap();
    let mut files = Vec::from_iter((0..archive.len()).map(|nth| {
        let (mut file, mut bytes) = (archive.by_index(nth).unwrap(), Vec::new());
        file.read_to_end(&mut bytes).unwrap();
        (String::from_utf8(file.name_raw().into()).unwrap(), bytes)
    }));
    files.retain(|(name, _)| !name.ends_with('/'));
    files.sort();
    files
}

pub fn png(width: u32, height: u32) -> Vec<u8> {
    [PNG, b"\0\0\0\rIHDR", &width.to_be_bytes(), &height.to_be_bytes(), &[0; 9]].concat()
}

#[tokio::test(start_paused = true)]
async fn a_zip_has_every_file_and_opens_many_in_each_round_trip() {
    let site = Site::new(8, 64).await;
    let mut files = Vec::from_iter((0..200).map(|n| (format!("Mühle/{n:03}"), random(n))));
    files.push(("large".to_owned(), random(5 * MIB)));
    let link = site
        .folder(&Vec::from_iter(
            files.iter().map(|(path, bytes)| (format!("a\"\r\nü/{path}"), bytes)),
        ))
        .await;
    site.memory.state().delay = Duration::from_millis(100);
    let (began, zip) =
        (Instant::now(), site.get(&format!("/a/{link}/a%22%0D%0A%C3%BC?zip"), &[]).await);
    assert_eq!(
        header(&zip, "content-disposition"),
        "attachment; filename=\"a____.zip\"; filename*=UTF-8''a%22%0D%0A%C3%BC.zip"
    );
    assert!(unzip(body(zip).await) == files);
    assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
    assert_eq!(site.budget.leased_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_zip_is_cut_before_its_directory_if_a_file_is_on_no_node_and_a_vast_one_is_refused() {
    let site = Site::new(0, 64).await;
    let link = site.folder(&[("a", "first"), ("b", "second")]).await;
    site.memory.state().unavailable.insert(Address::of_chunk(b"second"));
    assert!(try_body(site.get(&format!("/a/{link}?zip"), &[]).await).await.is_err());
    site.memory.state().unavailable.insert(Address::of_chunk(b"first"));
    assert_eq!(site.get(&format!("/a/{link}?zip"), &[]).await.status(), 503);
    let vast = site.memory.save_repetitive(&[100; 3]);
    assert_eq!(site.get(&format!("/a/{vast}?zip"), &[]).await.status(), 400);
}

#[tokio::test(start_paused = true)]
async fn a_zip_is_served_while_waiting_reads_have_borrowed_all_that_they_may() {
    let site = Site::new(8, 64).await;
    let link = site.folder(&[("a", "first")]).await;
    let _loans = Vec::from_iter(std::iter::from_fn(|| site.budget.lend(MIB as u64, false)));
    let zip = site.get(&format!("/a/{link}?zip"), &[]).await;
    assert_eq!(zip.status(), 200);
    assert_eq!(unzip(body(zip).await), [("a".into(), b"first".into())]);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_unread_zips_leaves_memory_for_a_fast_reader() {
    let site = Site::new(8, 64).await;
    let (link, mut unread) = (site.folder(&[("a", "first")]).await, Vec::new());
    for _ in 0..200 {
        unread.push(site.get(&format!("/a/{link}?zip"), &[]).await);
    }
    assert!(unread.iter().all(|zip| zip.status() == 200), "slow readers shut nobody out");
    assert!(site.budget.lend(3 * MIB as u64, true).is_some());
}

#[tokio::test]
async fn what_is_withdrawn_or_denied_is_in_no_zip_manifest_or_hit() {
    let memory = Memory::new(CHUNK);
    let collection = Some("rolls".parse().unwrap());
    let site = Site::with(Config { collection, ..Config::default() }, memory).await;
    let files = [
        ("box/page 4.png", png(4, 4)),
        ("page 1.png", png(1, 1)),
        ("page 2.png", png(2, 2)),
        ("page 3.png", png(3, 3)),
    ];
    let top = site.rolls(&site.folder(&files).await);
    site.deny(&["rolls/page 2.png", "rolls/box"]).await;
    site.withdraw([Address::of_chunk(&png(3, 3))]);
    let note =
        "These have been taken down, and are not in this ZIP:\n\nbox/\npage 2.png\npage 3.png\n";
    let zip = unzip(body(site.get(&format!("{top}?zip"), &[]).await).await);
    assert_eq!(
        zip,
        [("LEFT OUT.txt".to_owned(), note.into()), ("page 1.png".to_owned(), png(1, 1))]
    );
    for query in ["iiif", "search=page&json"] {
        let json = text(site.get(&format!("{top}?{query}"), &[]).await).await;
        assert_eq!(
            [1, 2, 3, 4].map(|n| json.contains(&format!("page {n}"))),
            [true, false, false, false],
            "{json}"
        );
    }
}

#[tokio::test]
async fn a_manifest_has_each_record_once_in_order_with_its_true_size_and_the_gateways_own_address()
{
    let site = Site::new(8, 64).await;
    let profile = [&b"\xff\xe2\xff\xff"[..], &[0; 65533]].concat();
    let jpeg =
        [&b"\xff\xd8"[..], &profile.repeat(3), b"\xff\xc0\0\x11\x08\x01\x2c\0\xc8", &random(MIB)]
            .concat();
    let tags = b"\x02\0\0\x01\x03\0\x01\0\0\0\x07\0\0\0\x01\x01\x03\0\x01\0\0\0\x08\0\0\0\0\0\0\0";
    let tiff = [&b"II*\0\x08\0\x10\0"[..], &[0; MIB], tags].concat();
    let jp2 = b"\0\0\0\x0cjP  \r\n\x87\n\0\0\0\x16ihdr\0\0\0\x06\0\0\0\x05".to_vec();
    let link = site
        .folder(&[
            ("b/10.png", png(30, 40)),
            ("b/2.jpg", jpeg),
            ("b/2.tif", tiff.clone()),
            ("b/3.tif", tiff),
            ("b/4.svg", b"<?xml version='1.0'?><svg width='100%' viewBox='0 0 12 13.5'/>".to_vec()),
            ("b/5.jp2", jp2),
            ("b/6.jpg", png(1, 2)),
            ("b/About.txt", b"words".to_vec()),
        ])
        .await;
    let proxy = [
        ("host", "town.example"),
        ("x-forwarded-proto", "https"),
        ("x-forwarded-prefix", "/records"),
    ];
    let answer = site.get(&format!("/a/{link}/b/?iiif"), &proxy).await;
    let manifest: Value = serde_json::from_slice(&body(answer).await).unwrap();
    let base = format!("https://town.example/records/a/{link}/b/");
    assert_eq!(manifest["id"], format!("{base}?iiif"));
    let painted = manifest["items"].as_array().unwrap().iter().map(|canvas| {
        let image = &canvas["items"][0]["items"][0]["body"];
        json!([
            image["id"].as_str().unwrap().strip_prefix(&base),
            image["format"],
            canvas["width"],
            canvas["height"]
        ])
    });
    let expected = json!([
        ["2.jpg", "image/jpeg", 200, 300],
        ["3.tif", "image/tiff", 7, 8],
        ["4.svg", "image/svg+xml", 12, 14],
        ["5.jp2", "image/jp2", 5, 6],
        ["6.jpg", "image/png", 1, 2],
        ["10.png", "image/png", 30, 40],
    ]);
    assert_eq!(Value::from_iter(painted), expected);
    assert_eq!(manifest["items"][0]["rendering"][0]["id"], format!("{base}2.tif"));
    assert!(site.memory.state().read_bytes < MIB / 4);
    assert_eq!(site.get(&format!("/a/{link}/?iiif"), &[]).await.status(), 404);
    assert_eq!(
        header(&site.get(&format!("/a/{link}/b/6.jpg"), &[]).await, "content-type"),
        "image/png"
    );
}

#[tokio::test]
async fn a_canvas_has_the_size_at_which_browsers_show_its_image() {
    let site = Site::new(8, 64).await;
    let photo = |turn: u8| {
        // The maker's name lies beyond the first block.
        let exif = b"\xff\xd8\xff\xe1\x80\x00Exif\0\0II*\0\x08\0\0\0\x02\0\
            \x0f\x01\x02\0\x09\0\0\0\0\x70\0\0\x12\x01\x03\0\x01\0\0\0";
        let mut start = [&exif[..], &[turn]].concat();
        start.resize(0x8004, 0);
        [&start[..], b"\xff\xc0\0\x11\x08\0\x14\0\x1e"].concat()
    };
    let svg = |before: &str| format!("{before}<svg width='1' height='2'/>").into_bytes();
    let link = site
        .folder(&[
            ("1.jpg", photo(3)),
            ("2.jpg", photo(6)),
            ("3.svg", svg("<!DOCTYPE svg [<!ENTITY a 'b'><!ENTITY c 'd'>]>")),
            ("4.svg", svg(&format!("<!--{}-->", "licence ".repeat(200)))),
            ("5.bmp", [&b"BM"[..], &[0; 16], &3i32.to_le_bytes(), &(-4i32).to_le_bytes()].concat()),
        ])
        .await;
    let answer = site.get(&format!("/a/{link}/?iiif"), &[]).await;
    let manifest: Value = serde_json::from_slice(&body(answer).await).unwrap();
    let sizes =
        manifest["items"].as_array().unwrap().iter().map(|it| json!([it["width"], it["height"]]));
    assert_eq!(Value::from_iter(sizes), json!([[30, 20], [20, 30], [1, 2], [1, 2], [3, 4]]));
}

/// 30 wide and 20 high.
const FRAME: &[u8] = b"\xff\xc0\0\x11\x08\0\x14\0\x1e";

/// The size of the canvas for such a file, or nulls.
async fn canvas(name: &str, bytes: Vec<u8>) -> Value {
    let site = Site::new(8, 64).await;
    let link = site.folder(&[(name, bytes), ("z.png", png(1, 1))]).await;
    let answer = site.get(&format!("/a/{link}/?iiif"), &[]).await;
    let manifest: Value = serde_json::from_slice(&body(answer).await).unwrap();
    let items = manifest["items"].as_array().unwrap();
    let own = items.first().filter(|_| items.len() == 2).unwrap_or(&Value::Null);
    json!([own["width"], own["height"]])
}

#[tokio::test]
async fn a_canvas_has_the_right_size_with_late_exif_fields_and_the_oldest_bmp_header() {
    let mut photo = b"\xff\xd8\xff\xe1\x80\x00Exif\0\0II*\0\0\x50\0\0".to_vec();
    photo.resize(12 + 0x5000, 0);
    photo.extend(b"\x01\0\x12\x01\x03\0\x01\0\0\0\x06");
    photo.resize(0x8004, 0);
    assert_eq!(canvas("a.jpg", [&photo, FRAME].concat()).await, json!([20, 30]));
    let old = [&b"BM"[..], &[0; 12], &[12, 0, 0, 0, 30, 0, 20, 0, 1, 0, 24, 0]].concat();
    assert_eq!(canvas("a.bmp", old).await, json!([30, 20]));
}

#[tokio::test]
async fn a_jpeg_with_fill_bytes_has_a_canvas() {
    let frame = [FRAME, b"\x03\x01\x11\0\x02\x11\0\x03\x11\0"].concat();
    let upright =
        b"\xff\xe1\0\x22Exif\0\0II*\0\x08\0\0\0\x01\0\x12\x01\x03\0\x01\0\0\0\x06\0\0\0\0\0\0\0";
    for (exif, size) in [(&b""[..], [30, 20]), (upright, [20, 30])] {
        for scan in [Vec::new(), vec![7; 200_000]] {
            let photo = [b"\xff\xd8\xff\xff", exif, b"\xff", &frame, &scan].concat();
            assert_eq!(canvas("a.jpg", photo).await, json!(size));
        }
    }
}

#[tokio::test]
async fn under_a_proxys_folder_every_link_stays_in_it_and_a_wrong_page_offers_the_nearest_folder() {
    let site = Site::new(8, 64).await;
    let link = site.folder(&[("box/1.png", png(1, 1)), ("box/2.png", png(2, 2))]).await;
    let top = site.rolls(&link);
    site.rolls(&link);
    let pages =
        ["box/", "box/1.png?view", "?search=png", "box/9/x"].map(|path| format!("{top}{path}"));
    for (path, accept) in
        pages.iter().map(|path| (&**path, "text/html")).chain([("/network", "*/*"), (&*top, "*/*")])
    {
        let page = text(
            site.get(path, &[("accept", accept), ("x-forwarded-prefix", "//in/\\x/\"/")]).await,
        )
        .await;
        let links =
            Vec::from_iter(page.split("=\"/").skip(1).map(|rest| rest.split('"').next().unwrap()));
        assert!(
            !links.is_empty() && links.iter().all(|link| link.starts_with("in/")),
            "{path}: {links:?}"
        );
        assert_eq!(
            page.contains(&format!("href=\"/in{top}box/\">Go to “<bdi>box")),
            path.ends_with('x')
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_zip_neither_opens_as_the_zip_within_it_nor_can_be_resumed() {
    let site = Site::new(0, 64).await;
    let inner = body(site.get(&format!("/a/{}?zip", site.folder(&[("a", "a")]).await), &[]).await);
    let url =
        format!("/a/{}?zip", site.folder(&[("1.zip", inner.await), ("2", "lost".into())]).await);
    site.memory.state().unavailable.insert(Address::of_chunk(b"lost"));
    let (mut pieces, mut cut) =
        (site.get(&url, &[]).await.into_body().into_data_stream(), Vec::new());
    while let Ok(piece) = pieces.next().await.expect("it fails") {
        cut.extend_from_slice(&piece);
    }
    let end = cut.windows(4).rposition(|it| it == b"PK\x05\x06").unwrap();
    assert!(cut.len() - end > 100_000, "tools look for a directory in the last 64 KiB");
    assert_eq!(site.get(&url, &[("range", "bytes=9-")]).await.status(), 400);
    assert_eq!(site.get(&url, &[("range", "bytes=0-")]).await.status(), 200);
}

#[tokio::test]
async fn a_zip_changes_only_the_names_that_would_leave_its_folder_on_windows() {
    let site = Site::new(0, 64).await;
    let link = site.folder(&[".. /a", "..\\a", "C:a", "Re: what?"].map(|name| (name, ""))).await;
    let zip = unzip(body(site.get(&format!("/a/{link}?zip"), &[]).await).await);
    let names = Vec::from_iter(zip.into_iter().map(|(name, _)| name));
    assert_eq!(names, ["..\u{f020}/a", "..\u{f05c}a", "C\u{f03a}a", "Re: what?"]);
}

#[tokio::test]
async fn a_zip_that_has_begun_ends_whole_although_no_memory_is_left_to_borrow() {
    let site = Site::new(8, 64).await;
    let zip = site.get(&format!("/a/{}?zip", site.memory.save_repetitive(&[100, 100])), &[]).await;
    let _loans = Vec::from_iter(std::iter::from_fn(|| site.budget.lend(CHUNK as u64, true)));
    let zip = zip::ZipArchive::new(Cursor::new(body(zip).await)).unwrap();
    assert_eq!(zip.len(), 10_100);
}

#[tokio::test]
async fn a_manifest_has_every_sound_image_as_it_is_shown_and_names_the_others() {
    let site = Site::new(8, 64).await;
    let tags = b"\x02\0\0\x01\x03\0\x01\0\0\0\x07\0\0\0\x01\x01\x03\0\x01\0\0\0\x08\0\0\0\0\0\0\0";
    let tiff =
        |pixels: &[u8]| [b"II*\0", &(8 + pixels.len() as u32).to_le_bytes(), pixels, tags].concat();
    let big_tag = |tag: u8, value: u64| {
        [&[tag, 1, 3, 0][..], &1_u64.to_le_bytes(), &value.to_le_bytes()].concat()
    };
    let big = [
        &b"II+\0\x08\0\0\0\x10\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0"[..],
        &big_tag(0, 7),
        &big_tag(1, 8),
    ];
    let turn = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
    let photo = [
        &b"\xff\xd8\xff\xe1\x50\x02"[..],
        &[b' '; 0x5000],
        b"\xff\xe1\0\x22Exif\0\0",
        turn,
        b"\xff\xc0\0\x11\x08\0\x07\0\x08",
    ];
    let files = [
        ("1.tif", tiff(b"CC")),
        ("2.tif", tiff(&[9; 16_364])),
        ("3.tif", big.concat()),
        ("4.doc", png(7, 8)),
        ("5.png", [&png(8, 7)[..], b"\0\0\0\x1aeXIf", turn].concat()),
        ("6.jpg", photo.concat()),
        ("7.svg", b"<svg width='1.8mm' height='0.2cm'/>".into()),
        ("8.jpg", b"torn".into()),
    ];
    let url = format!("/a/{}/?iiif", site.folder(&files).await);
    let manifest: Value = serde_json::from_slice(&body(site.get(&url, &[]).await).await).unwrap();
    let sizes =
        manifest["items"].as_array().unwrap().iter().map(|it| json!([it["width"], it["height"]]));
    assert_eq!(Vec::from_iter(sizes), vec![json!([7, 8]); 7]);
    assert_eq!(manifest["summary"]["none"][0], "Left out, as their sizes cannot be read: 8.jpg");
    for name in ["host", "x-forwarded-prefix"] {
        assert_eq!(site.get(&url, &[(name, &"a".repeat(8000))]).await.status(), 400);
    }
}

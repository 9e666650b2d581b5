//! One rule pairs a scan with its texts: for hits, paging and citations.

use super::*;

#[tokio::test]
async fn a_hit_leads_to_its_own_scan_or_else_to_the_text() {
    let details = Vec::from_iter((0..20).map(|n| format!("1-{n}.jpg")));
    let details = Vec::from_iter(details.iter().map(|it| &**it));
    for (text, page, others) in [
        ("Text/7.txt", "Text/7.tif", &["Photos/7.jpg"][..]),
        ("1.txt", "1.jpg", &details),
        ("7.tif.txt", "7.tif.jpg", &["7.tif"]),
        ("7.pdf.txt", "7.jpg", &[]),
        ("1.alto.xml", "1.jpg", &["1.a.jpg"]),
        ("ocr/1.txt", "ocr/1.txt", &["covers/1.jpg", "scans/1.png"]),
        ("ocr/0001.txt", "access/0001_access.jpg", &["thumbs/0001.jpg"]),
        ("text/2.txt", "text/2.txt", &["photos/2.jpg"]),
        ("ocr/1.txt", "ocr/1.txt", &["1.jpg", "images/1.jpg"]),
        ("ocr/1.txt", "jpg/1.jpg", &["images/1.tif"]),
        ("ocr/1.txt", "ocr/1.txt", &["Bilder/1.jpg"]),
        ("ocr/1.txt", "ocr/1.txt", &["covers/1.jpg", "plates/1.jpg"]),
        ("K\u{f6}ln 1.txt", "Ko\u{308}ln 1.jpg", &[]),
    ] {
        let site = Site::new(8, 64).await;
        let scans = others.iter().chain([&page]).map(|it| (*it, ""));
        let top = site.rolls(&site.folder(&Vec::from_iter(scans.chain([(text, "quay")]))).await);
        assert_eq!(site.paths(&top, "quay").await, [text]);
        let page = Vec::from_iter(page.split('/').map(sectionstore_client::escape)).join("/");
        assert_eq!(site.search(&top, "quay").await["hits"][0]["page"], format!("{top}{page}?view"));
    }
}

#[tokio::test]
async fn paging_goes_from_scan_to_scan_past_their_texts() {
    let site = Site::new(8, 64).await;
    let files = ["1.jpg", "1.alto.xml", "2.jpg", "2.xml", "mets.xml"].map(|name| (name, name));
    let top = site.rolls(&site.folder(&files).await);
    for (from, rel) in [("1.jpg", "next"), ("mets.xml", "prev")] {
        let page = text(site.get(&format!("{top}{from}?view"), &[]).await).await;
        assert!(page.contains(&format!("rel=\"{rel}\" href=\"{top}2.jpg?view")), "{page}");
    }
}

#[tokio::test]
async fn a_citation_tells_of_a_corrected_text_or_master_wherever_that_lies() {
    for path in
        ["scans/2.alto.xml", "scans/ocr/2.txt", "ocr/2.txt", "tif/0002.tif", "Vorlagen/2.tif"]
    {
        let site = Site::new(8, 64).await;
        let cited = site.rolls(&site.folder(&[("scans/2.jpg", "scan"), (path, "qnay")]).await);
        site.rolls(&site.folder(&[("scans/2.jpg", "scan"), (path, "quay")]).await);
        let page = text(site.get(&format!("{cited}scans/2.jpg?view"), &[]).await).await;
        assert!(page.contains("has been replaced."), "{path}");
    }
}

#[tokio::test]
async fn a_citation_tells_of_a_corrected_text_in_a_large_volume_and_for_each_folder_of_scans() {
    let large = Vec::from_iter((0..4200).map(|it| format!("{it:04}.tif")));
    for (scans, path) in
        [(large, "OCR/0000.txt"), (vec!["tif/2.tif".into(), "jpg/2.jpg".into()], "ocr/2.txt")]
    {
        let site = Site::new(8, 64).await;
        let with = |text| Vec::from_iter(scans.iter().map(|it| (&**it, "")).chain([(path, text)]));
        let cited = site.rolls(&site.folder(&with("qnay")).await);
        site.rolls(&site.folder(&with("quay")).await);
        let page = text(site.get(&format!("{cited}{}?view", scans[0]), &[]).await).await;
        assert!(page.contains("has been replaced."), "{path}");
    }
}

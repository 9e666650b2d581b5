use std::collections::BTreeSet;
use std::fs;

use super::*;
use crate::testing::Memory;

/// A folder with the files that `paths` has between spaces. `{1..3}` in a path stands for those three numbers.
async fn save(paths: &str) -> (Reader, Link) {
    let (memory, dir) = (Memory::new(1 << 16), tempfile::tempdir().unwrap());
    for path in paths.split_whitespace() {
        let parts = Vec::from_iter(path.split(['{', '}']));
        let all = match parts.get(1).and_then(|it| it.split_once("..")) {
            Some((first, last)) => (first.parse::<u32>().unwrap()..=last.parse().unwrap())
                .map(|it| format!("{}{it:0width$}{}", parts[0], parts[2], width = first.len()))
                .collect(),
            None => vec![path.to_owned()],
        };
        for path in all {
            let file = dir.path().join(&path);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, path).unwrap();
        }
    }
    (memory.reader(), memory.publisher().put(dir.path(), |_| {}).await.unwrap())
}

fn paths<'a>(forms: impl IntoIterator<Item = &'a Form>) -> String {
    Vec::from_iter(forms.into_iter().map(|it| &*it.path)).join(" ")
}

#[tokio::test]
async fn a_text_has_a_scan_only_where_no_other_pairing_is_possible() {
    for (text, others, scans) in [
        ("1.alto.xml", "1.jpg 1.tif 1-{1..20}.jpg 1.a.jpg 11.jpg", "1.jpg 1.tif"),
        ("Text/7.txt", "Text/7.tif Photos/{1..9}.jpg", "Text/7.tif"),
        ("ocr/0001.txt", "thumbs/0001.jpg access/0001_access.jpg", "access/0001_access.jpg"),
        ("ocr/1.txt", "jpg/0001.jpg tif/page-1.tif", "jpg/0001.jpg tif/page-1.tif"),
        ("v/ocr/2.txt", "v/ocr/1.txt v/{1..3}.tif w/{1..3}.tif", "v/2.tif"),
        ("ocr/v1/2.txt", "master/v1/2.tif master/v2/2.tif", "master/v1/2.tif"),
        ("v_alto/v_2.xml", "v_jp2/v_2.jp2", "v_jp2/v_2.jp2"),
        ("K\u{f6}ln/ocr/K\u{f6}ln.txt", "K\u{f6}ln/Ko\u{308}ln.jpg", "K\u{f6}ln/Ko\u{308}ln.jpg"),
        (
            "ocr/v_alto/2.xml",
            "images/v_media/2.jpg thumbs/v_media_800/2.jpg",
            "images/v_media/2.jpg",
        ),
        ("FULLTEXT/F_2_FULLTEXT.xml", "MAX/F_2_MAX.jpg THUMBS/F_2_THUMBS.jpg", "MAX/F_2_MAX.jpg"),
        ("ocr/1.txt", "ocr/{2..9}.txt jpg/{0..9}.jpg", "jpg/1.jpg"),
        ("ocr/3.txt", "ocr/{4..7}.txt jpg/{1..9}.jpg", "jpg/3.jpg"),
        ("3.txt", "4.txt {0..9}.jpg", "3.jpg"),
        ("ocr/ada-1.txt", "ocr/bob-1.txt jpg/ada-1.jpg jpg/bob-1.jpg", "jpg/ada-1.jpg"),
        ("ocr/ada-1.txt", "jpg/ada-1.jpg jpg/ada-1v.jpg", ""),
        // Tools that count from 0 and from 1.
        ("text/1.txt", "text/{2..12}.txt images/{000..011}.png", ""),
        ("text/1.txt", "text/{2..10}.txt images/{000..011}.png", ""),
        ("text/11.txt", "text/{0..10}.txt images/{1..12}.png", ""),
        ("p-01.txt", "p-{02..12}.txt p-{00..11}.png", ""),
        // A thumbnail, a folder that may have anything, and a cover.
        ("ocr/1.txt", "thumbs/1.jpg", ""),
        ("text/2.txt", "photos/2.jpg", ""),
        ("ocr/1.txt", "1.jpg images/1.jpg", ""),
        ("ocr/1.txt", "ocr/{2..9}.txt 1.jpg", ""),
        ("1.txt", "{2..9}.txt 1.jpg images/{1..9}.jpg", ""),
        // Illustrations, and pages that are named in another way.
        ("ocr/1.txt", "ocr/{2..9}.txt images/{1..3}.jpg", ""),
        ("ocr/1.txt", "images/{1..3}.jpg pages/{1..9}.jpg", ""),
        ("ocr/1.txt", "images/1.jpg Seiten/blatt-1.jpg", ""),
        ("ocr/1.txt", "scans/1r.jpg scans/1v.jpg", ""),
        ("ocr/1.txt", "scans/1.jpg scans/01.jpg", ""),
        ("letters/1.txt", "scans/1.jpg", ""),
        ("1.png", "1.jpg", ""),
    ] {
        let (reader, root) = save(&format!("{text} {others}")).await;
        let (folder, name) = parent(text);
        let found = reader.scans(&root, (folder, &[name]), 1000).await.unwrap();
        assert_eq!(paths(&found[0]), scans, "{text} among {others}");
    }
}

#[tokio::test]
async fn all_that_may_be_a_record_is_found_and_no_other_volume_is_called_likely() {
    let (reader, root) = save(
        "1881/jpg/{1..12}.jpg 1881/jpg/3.txt 1881/jpg/3_thumb.jpg 1881/jpg/3a.jpg 1881/tif/{0001..0012}.tif \
         1881/Vorschau/3.jpg 1881/pdf/{1..12}.pdf 1881/mets.xml 1881/all.pdf 1881/About.txt 1891/jpg/3.jpg",
    )
    .await;
    let found = reader.forms(&root, ("1881/jpg", &["3.jpg", "4.jpg"]), 1000, true).await.unwrap();
    let of = |kinship| paths(found.of_each[0].iter().filter(|it| it.kinship == kinship));
    assert_eq!(of(Kinship::Beside), "1881/jpg/3.jpg 1881/jpg/3.txt");
    assert_eq!(of(Kinship::Likely), "1881/jpg/3_thumb.jpg 1881/pdf/3.pdf 1881/tif/0003.tif");
    assert_eq!(of(Kinship::Possible), "1881/Vorschau/3.jpg 1881/jpg/3a.jpg");
    assert_eq!(paths(&found.of_each[1]), "1881/jpg/4.jpg 1881/pdf/4.pdf 1881/tif/0004.tif");
    assert!(found.wholes.keys().eq(["1881/all.pdf", "1881/mets.xml"]), "{:?}", found.wholes);
    assert!(found.folders.keys().eq(["1881", "1881/pdf", "1881/tif"]) && found.gap.is_none());
}

#[tokio::test]
async fn a_volumes_pdf_is_found_beside_its_folder_and_letters_hold_no_other_letters() {
    for (file, others, wholes) in [
        ("1881/3.jpg", "1881/4.txt 1881.pdf 1891.pdf", "1881.pdf"),
        ("1881/3.jpg", "pdf/1881.pdf pdf/1891.pdf", "pdf/1881.pdf"),
        ("Ada.pdf", "Bob.pdf", ""),
        ("letter-1.pdf", "letter-2.pdf", ""),
    ] {
        let (reader, root) = save(&format!("{file} {others}")).await;
        let (folder, name) = parent(file);
        let found = reader.forms(&root, (folder, &[name]), 1000, true).await.unwrap();
        assert_eq!(Vec::from_iter(found.wholes.into_keys()).join(" "), wholes, "{others}");
    }
}

#[tokio::test]
async fn no_form_is_missed_in_the_layouts_of_common_exports() {
    for (file, forms, others) in [
        (
            "images/v_media/3.jpg",
            "images/master_v_media/3.tif meta.xml ocr/v_alto/3.xml thumbs/v_media_800/3.jpg",
            "ocr/v_alto/4.xml",
        ),
        ("PPN1_media/3.jpg", "PPN1.xml PPN1_alto/3.xml", "PPN2.xml"),
        ("jpgs/default/3.jpg", "images/scans_tif/3.tif meta.xml ocr/alto/3.xml", "ocr/alto/4.xml"),
        ("Bilder/3.jpg", "Band.pdf THUMBS/3.jpg mets.xml ocr/3.txt", "ocr/4.txt"),
        ("DEFAULT/3.jpg", "DOWNLOAD/all.pdf FULLTEXT/3.xml mets.xml", "FULLTEXT/4.xml"),
        ("seq-3.jp2", "seq-3", "seq-4.jp2 seq-4/ocr.txt seq-3/ocr.txt"),
        ("seq-3/ocr.txt", "seq-3.jp2 seq-3/ocr.xml", "seq-4.jp2 seq-4.pdf"),
        ("0003/image.jpg", "0003/master.tif 0003/thumb.jpg", "0003/cover.jpg"),
        ("b_jp2/b_3.jp2", "b.docx b_djvu.txt b_hocr.html b_orig_jp2.tar", "b_jp2/b_4.jp2"),
    ] {
        let files = forms.split(' ').filter(|it| it.contains('.'));
        let (reader, root) =
            save(&format!("{file} {others} {}", Vec::from_iter(files).join(" "))).await;
        let (folder, name) = parent(file);
        let found = reader.forms(&root, (folder, &[name]), 1000, true).await.unwrap();
        let all =
            found.of_each[0].iter().map(|it| &*it.path).chain(found.wholes.keys().map(|it| &**it));
        let all = BTreeSet::from_iter(all.filter(|it| *it != file));
        assert_eq!(Vec::from_iter(all).join(" "), forms, "{file}");
    }
}

#[tokio::test]
async fn in_a_folder_that_is_too_large_only_a_scan_beside_its_text_is_sure() {
    let (reader, root) = save("ocr/{1..2000}.txt ocr/1999.jpg scans/{1..2000}.jpg").await;
    let files = ("ocr", &["1998.txt", "1999.txt"][..]);
    let found = reader.scans(&root, files, 100).await.unwrap();
    assert_eq!([paths(&found[0]), paths(&found[1])], ["", "ocr/1999.jpg"]);
    assert!(matches!(
        reader.forms(&root, files, 100, false).await.unwrap().gap,
        Some(Error::TooVast)
    ));
}

//! Hits in volumes, whose tables state their sheets.

use serde_json::{Value, json};

use super::*;

const ABOUT: &str = "Title: Rate <book>\nDate: 1881\n";

/// A volume of so many sheets, each with two texts that have the word Aldous, and its table.
fn volume(sheets: usize) -> (Vec<(String, String)>, String) {
    let mut table = "label,image,thumbnail,master,text,other\n".to_owned();
    let mut files = vec![("v/About.txt".into(), ABOUT.into()), ("v/all.tif".into(), "tif".into())];
    for n in 1..=sheets {
        table += &format!("<{n}r>,jpg/{n}.jpg,small/{n}.jpg,all.tif,a/{n}.txt,b/{n}.xml\n");
        files.extend([
            (format!("v/jpg/{n}.jpg"), format!("image {n}")),
            (format!("v/small/{n}.jpg"), format!("thumbnail {n}")),
            (format!("v/a/{n}.txt"), format!("Aldous page{n}")),
            (
                format!("v/b/{n}.xml"),
                format!("<alto><String CONTENT='Mr Aldous paid page{n}'/></alto>"),
            ),
        ]);
    }
    files.push(("v/sheets.files/.note".into(), r#"{"made":["thumbnail"]}"#.into()));
    files.push(("v/sheets.files/images/loose.jpg".into(), "made".into()));
    files.push(("v/sheets.csv".into(), table.clone()));
    (files, table)
}

#[tokio::test]
async fn a_sheet_is_one_hit_on_one_page_however_many_of_its_forms_match() {
    let site = Site::new(8, 64).await;
    let link = site.folder(&volume(70).0).await;
    for top in [site.rolls(&link), format!("/a/{link}/")] {
        assert_eq!(site.paths(&top, "page7").await, ["v/a/7.txt"]);
        let expected = json!([{
            "path": "v/a/7.txt", "snippet": "Aldous page7", "page": format!("{top}v/jpg/7.jpg?view&q=page7"),
            "volume": format!("{top}v/"), "title": "Rate <book>", "sheet": 7, "label": "<7r>",
            "thumbnail": format!("{top}v/small/7.jpg?thumbnail"),
        }]);
        assert_eq!(site.search(&top, "page7").await["hits"], expected);
        let within = format!("{top}v/b/");
        assert_eq!(site.paths(&within, "page7").await, ["7.xml"]);
        assert_eq!(site.search(&within, "page7").await["hits"][0]["page"], expected[0]["page"]);

        let mut sheets = Vec::new();
        for (page, has_more) in [(1, true), (2, false)] {
            let found = site.search(&top, &format!("aldo*&page={page}")).await;
            assert_eq!(found["more"], has_more);
            sheets.extend(found["hits"].as_array().unwrap().iter().map(|it| it["sheet"].as_u64()));
        }
        sheets.sort_unstable();
        assert_eq!(sheets, Vec::from_iter((1..=70).map(Some)));

        let page = text(site.get(&format!("{top}?search=page7"), &[]).await).await;
        assert!(page.contains("<bdi>Rate &lt;book&gt;</bdi> · <bdi>&lt;7r&gt;</bdi>"), "{page}");
        assert!(page.contains("1 record with") && page.contains("v/small/7.jpg"), "{page}");
        for in_every_volume in ["thumbnail", "she*", "files", "images", "note", "csv"] {
            assert_eq!(site.paths(&top, in_every_volume).await, [""; 0], "{in_every_volume}");
        }
        assert_eq!(site.paths(&top, "loose").await, ["v/sheets.files/images/loose.jpg"]);
    }
}

#[tokio::test]
async fn a_hit_shows_no_title_label_or_thumbnail_that_is_withdrawn_or_denied() {
    let (files, table) = volume(2);
    for is_denied in [false, true] {
        let site = Site::new(8, 64).await;
        let link = site.folder(&files).await;
        let top = site.rolls(&link);
        for (path, content, unseen, seen) in [
            ("v/About.txt", ABOUT, "Rate", "small/1.jpg"),
            ("v/small/1.jpg", "thumbnail 1", "small/1.jpg", "Rate"),
            ("v/all.tif", "tif", "all.tif", "small/1.jpg"),
            ("v/b/1.xml", &files[5].1, "paid", "1r"),
            ("v/sheets.csv", &table, "1r", "Aldous"),
        ] {
            match is_denied {
                true => site.deny(&[format!("{link}/{path}")]).await,
                false => site.withdraw([Address::of_chunk(content.as_bytes())]),
            }
            assert!(!site.paths(&top, "page1").await.is_empty());
            let page = text(site.get(&format!("{top}?search=page1"), &[]).await).await;
            let json = Value::to_string(&site.search(&top, "page1").await);
            for answer in [page.split("class=\"hits\"").nth(1).unwrap(), &json] {
                let answer = answer.replace(&link.to_string(), "");
                assert!(!answer.contains(unseen) && answer.contains(seen), "{path}: {answer}");
            }
        }
        // The words of its texts are those of the scan.
        match is_denied {
            true => site.deny(&[format!("{link}/v/jpg/1.jpg")]).await,
            false => site.withdraw([Address::of_chunk(b"image 1")]),
        }
        assert_eq!(site.paths(&top, "aldous").await, ["v/a/2.txt"]);
    }
}

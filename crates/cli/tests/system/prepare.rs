//! `prepare` with the real libvips and poppler, as `docs/volumes.md` says.

use std::fs;

use anyhow::Result;
use rustix::process::Signal;
use sectionstore_lab::{Network, wait_for};

use crate::BINARY;
use crate::guide::Guide;
use crate::shell::Shell;

/// `grey PATH LEVEL` makes a scan in the format of its extension.
pub const GREY: &str = r#"grey() { vips black b.v 600 400 --bands 3; vips linear b.v l.v 1 "$2" --uchar
    vips copy l.v "$1" --interpretation srgb; }"#;

fn export(name: &str) -> Result<()> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/prepare_exports.py");
    Shell::new().script(&format!("python3 {script:?} {name}")).map(drop)
}

#[test]
fn a_goobi_export_is_prepared() -> Result<()> {
    export("goobi")
}

#[test]
fn a_dfg_viewer_export_is_prepared() -> Result<()> {
    export("dfg")
}

#[test]
fn a_transkribus_export_is_prepared() -> Result<()> {
    export("transkribus")
}

#[test]
fn a_chronicling_america_batch_is_prepared() -> Result<()> {
    export("chronicling_america")
}

#[test]
fn tesseracts_output_is_prepared() -> Result<()> {
    export("tesseract")
}

#[test]
fn each_page_of_a_pdf_gets_an_image_and_a_text() -> Result<()> {
    export("pdf_alone")
}

#[test]
fn a_prepared_bag_stays_valid() -> Result<()> {
    export("bag")
}

#[test]
fn pictures_and_texts_agree_with_their_sources_or_those_are_named() -> Result<()> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/prepare_kinds.py");
    Shell::new().script(&format!("python3 {script:?}")).map(drop)
}

/// The width, height and mean level of a file in `v/sheets.files`.
fn look(shell: &Shell, path: &str) -> Result<(u32, u32, f64)> {
    fs::copy(shell.path(&format!("v/sheets.files/{path}")), shell.path("look.jpg"))?;
    let said = shell
        .script("vipsheader -f width look.jpg; vipsheader -f height look.jpg; vips avg look.jpg")?;
    let numbers = said.lines().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    Ok((numbers[0] as u32, numbers[1] as u32, numbers[2]))
}

#[test]
fn every_kind_of_scan_gets_a_true_picture_without_its_metadata() -> Result<()> {
    let shell = Shell::new();
    // It turns the picture by a quarter, and names an artist.
    let exif: [&[u8]; 4] = [
        b"\xff\xe1\0\x3bExif\0\0MM\0*\0\0\0\x08\0\x02",
        b"\x01\x12\0\x03\0\0\0\x01\0\x06\0\0",
        b"\x01\x3b\0\x02\0\0\0\x0d\0\0\0\x26",
        b"\0\0\0\0Featherstone\0",
    ];
    shell.write("exif", exif.concat());
    shell.script(&format!(
        "{GREY}; mkdir v; grey g.v 100; grey v/wavelet.jp2 100; grey v/pyramid.tif[tile,pyramid] 100
         vips colourspace g.v v/deep.tif rgb16; vips colourspace g.v v/cmyk.tif cmyk
         grey green.v '0 200 100'; vips icc_transform green.v p.v p3 --input-profile srgb; vips copy p.v v/profile.tif
         grey w.v 255; vips extract_band w.v v/fax.tif[bitdepth=1,compression=ccittfax4] 0
         vips bandjoin_const g.v v/clear.png 0; vips bandjoin_const g.v v/clear2.tif 0
         grey h.v 200; vips join g.v h.v v/many.tif[page-height=400,bigtiff] vertical
         vips copy g.v g.jpg[strip]; (head -c 2 g.jpg; cat exif; tail -c +3 g.jpg) > v/turned.jpg
         grey g.tif 100; cp g.tif 'v/--size [page=3] %s.tif'
         sectionstore prepare v; ! grep -rlE 'Featherstone|Exif|ICC_PROFILE' v/sheets.files"
    ))?;
    let greys = [
        "wavelet.jp2",
        "pyramid.tif",
        "deep.tif",
        "cmyk.tif",
        "profile.tif",
        "--size [page=3] %s.tif",
        "many.tif.0001",
    ];
    let others = [("many.tif.0002", 200.0), ("fax.tif", 255.0), ("clear2.tif", 255.0)];
    for (name, level) in greys.map(|it| (it, 100.0)).into_iter().chain(others) {
        for (folder, size) in [("images", (600, 400)), ("thumbnails", (320, 213))] {
            let (width, height, mean) = look(&shell, &format!("{folder}/{name}.jpg"))?;
            assert!(
                (width, height) == size && (mean - level).abs() < 6.0,
                "{name}: {width}x{height}, {mean}"
            );
        }
    }
    assert_eq!(look(&shell, "thumbnails/clear.png.jpg")?, (320, 213, 255.0));
    assert_eq!(look(&shell, "thumbnails/turned.jpg.jpg")?.0, 213);
    assert_eq!(shell.json("prepare v")?["sheets"], 12);
    Ok(())
}

#[test]
fn unreadable_scans_are_named_and_the_rest_are_prepared() -> Result<()> {
    let shell = Shell::new();
    let said = shell.script(&format!(
        "{GREY}; mkdir v; grey v/good.tif 100; echo '<svg/>' > v/drawing.tif; ln -s ../b.v v/link.tif; : > v/good.pdf
         vips gaussnoise n.v 900 900
         for name in a.jpg b.png c.jp2 d.tif; do vips cast n.v $name uchar; head -c 30000 $name > v/$name; done
         ! sectionstore prepare v 2>&1"
    ))?;
    for name in ["a.jpg", "b.png", "c.jp2", "d.tif", "drawing.tif", "link.tif", "good.pdf"] {
        assert!(said.contains(&format!("\"v/{name}\"")), "{name} is not in {said}");
    }
    assert_eq!(shell.script("find v/sheets.files -name '*.jpg' | grep -vc good || true")?, "0");
    assert_eq!(look(&shell, "images/good.tif.jpg")?.2, 100.0);
    Ok(())
}

#[test]
fn only_a_program_that_is_needed_and_missing_is_asked_for() -> Result<()> {
    let shell = Shell::new();
    shell.script(&format!("{GREY}; mkdir v; grey v/1.tif 100"))?;
    let bare = format!("PATH=/none {BINARY} prepare v 2>&1");
    let said = shell.script(&format!("! {bare}"))?;
    assert!(said.contains("apt install libvips-tools") && !said.contains("poppler"), "{said}");
    shell.script(&format!("sectionstore prepare v; {bare}; echo %PDF > v/1.pdf"))?;
    assert!(shell.script(&format!("! {bare}"))?.contains("apt install poppler-utils"));
    Ok(())
}

#[test]
fn put_saves_nothing_from_before_a_redaction_nor_from_a_killed_run() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let (shell, mut guide) = (Shell::of(&network), Guide::open("docs/volumes.md"));
    guide.fill("archive/registers --ticket ticket --grant grant", "sample/volume");
    guide.fill("registers", "v");
    let [prepare, put] = ["prepare", "put"].map(|it| guide.take(it));
    shell.script(&format!(
        "{GREY}; mkdir v; grey v/1.tif 100; grey v/2.tif 100; grey black.tif 0"
    ))?;
    assert!(shell.script("sectionstore put v 2>&1")?.contains("Browsers cannot show 2 scans here"));
    // The second run has the hashes in its cache.
    shell.script(&format!(
        "{prepare}; {prepare}; touch -r v/1.tif black.tif; cp -p black.tif v/1.tif"
    ))?;
    shell.refuses("put v", "\"1.tif\" has changed or gone since");

    // This `vips` waits until its caller has gone.
    shell.script("mkdir slow")?;
    shell.write(
        "slow/vips",
        "#!/bin/sh\ntouch $HOME/begun; while kill -0 $PPID; do sleep 0.1; done",
    );
    shell.script("chmod +x slow/vips")?;
    let slow = shell.start(shell.bash(&format!("PATH=$PWD/slow:$PATH exec {prepare}")), "log");
    wait_for("a conversion", || shell.script("test -e begun"))?;
    assert!(shell.script(&format!("! {prepare} 2>&1"))?.contains("another prepare is at work"));
    slow.end(Signal::KILL)?;
    assert_eq!(
        shell.script("ls v/sheets.files/{images,thumbnails} | grep jpg")?,
        "2.tif.jpg\n2.tif.jpg"
    );
    shell.refuses("put v", "`prepare` has not ended there");

    let said = shell.script(&format!("{prepare}; {put} 2>&1"))?;
    assert!(!said.contains("prepare"), "{said}");
    // The note comes with the volume.
    shell.script("rm -r v; sectionstore get sample/volume -o v; rm v/2.tif")?;
    shell.refuses("put v", "\"2.tif\" has changed or gone since");
    assert_eq!(shell.json("prepare v")?["removed"], 2);
    assert_eq!(look(&shell, "thumbnails/1.tif.jpg")?.2, 0.0);
    guide.finish();
    Ok(())
}

#[test]
fn a_published_volume_changes_as_a_whole_and_its_mirror_goes_back_as_it_is() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let shell = Shell::of(&network);
    shell.script(&format!(
        "{GREY}; mkdir v more; grey v/1.tif 100; grey v/2.tif 150; grey more/3.tif 200; grey black.tif 0
         sectionstore prepare v; sectionstore prepare more; sectionstore put v --into sample/v --no-wait"
    ))?;
    for edit in [
        "put black.tif --into sample/v/1.tif",
        "rm sample/v/1.tif --yes",
        "mv sample/v/1.tif sample/v/01.tif",
        "cp sample/v/2.tif sample/v/1.tif",
        "put more --into sample/v --add",
        "put v --into sample/v --exclude 1.tif",
    ] {
        let said = shell.script(&format!("! sectionstore {edit} 2>&1"))?;
        assert!(said.contains("not published, as a volume changes as a whole"), "{said}");
    }
    // As the refusal says.
    let said = shell.script(
        "sectionstore get sample/v -o copy; sectionstore prepare copy; cp black.tif copy/1.tif
         sectionstore prepare copy; sectionstore put copy --into sample/v --no-wait
         sectionstore restore sample@2/v/1.tif --no-wait 2>&1",
    )?;
    assert!(said.contains("warning: in the volume sample/v"), "{said}");
    let link = shell.json("get sample --mirror mirror")?["link"].clone();
    for path in ["mirror/sample/v", "mirror", "."] {
        shell.refuses(&format!("prepare {path}"), "is a mirror");
    }
    shell.script("sectionstore put copy --into sample/v --no-wait")?;
    assert_eq!(shell.json("put mirror/sample --into sample --no-wait")?["link"], link);
    shell.script("cd mirror; sha256sum --quiet -c SHA256SUMS; rm ../copy/sheets.files/.note")?;
    shell.refuses("put copy", "has lost its hidden .note");
    Ok(())
}

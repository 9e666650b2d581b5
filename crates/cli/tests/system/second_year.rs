//! The staff keep their collection up as the last part of `docs/staff.md` says, with the real `bagit.py`.

use anyhow::Result;
use sectionstore_lab::wait_for;

use crate::guide::Guide;
use crate::internet::Machine;

/// The collection is the folder `scans`, as version 1 of `archive`, and is so again at the end.
pub fn follow(guide: &mut Guide, office: &Machine) -> Result<()> {
    let export = guide.take("export SECTIONSTORE_TICKET");
    let run = |line: &str| office.run(&format!("{export}; {line}"));
    office.run("mv scans unplugged; mkdir batch; for n in $(seq 120); do echo $n > batch/page-$n.tiff; done")?;
    office.run("echo better > better.tiff")?;
    run(&guide.take("put batch"))?;
    assert_eq!(run(&guide.take("ls archive/1912"))?.lines().count(), 120);
    for part in ["put better.tiff", "sectionstore mv", "sectionstore rm"] {
        run(&guide.take(part))?;
    }
    assert_eq!(run(&guide.take("sectionstore log"))?.lines().count(), 5);
    assert!(run(&guide.take("diff archive@3"))?.starts_with("~ 1912/page-7.tiff"));
    assert!(run(&guide.take("diff archive@1"))?.starts_with("+ census-1912/  (119 items"));

    office.run("mkdir unmounted")?;
    let refusal =
        run("sectionstore put unmounted --into archive/census-1912").unwrap_err().to_string();
    assert!(refusal.contains(guide.fenced("text").trim().lines().last().unwrap()), "{refusal}");
    run(&guide.take("restore archive@4/"))?;
    assert_eq!(run("sectionstore get archive/census-1912/page-9.tiff -o -")?, "9");
    run(&guide.take("restore archive@5"))?;
    assert_eq!(run("sectionstore diff archive@5 archive")?, "");

    round_trip_a_bag(guide, &run)?;
    run(&guide.take("get https://"))?;
    assert_eq!(office.run("cat cited.tiff")?, "7");
    let audit = guide.take("audit https://");
    wait_for("every copy", || run(&audit))?;
    run(&guide.take("ls --json"))?;
    office.run("grep -q '\"name\":\"archive\"' names.json")?;
    run(&guide.take("sectionstore cp"))?;
    run("sectionstore get archive/first-year -o first-year && diff -r unplugged first-year")?;
    run("sectionstore restore archive@1 --yes")?;
    office.run("mv unplugged scans").map(drop)
}

fn round_trip_a_bag(guide: &mut Guide, run: &dyn Fn(&str) -> Result<String>) -> Result<()> {
    run(
        "mkdir -p 'letters/Öl & 50%' letters/empty; touch letters/blank; head -c 2500000 /dev/urandom > letters/1.tiff",
    )?;
    run("date > 'letters/Öl & 50%/note 1.txt'")?;
    for part in ["bagit.py --sha256 letters", "put letters", "get archive/letters"] {
        run(&guide.take(part))?;
    }
    run("diff -r letters bag")?;

    // The tool can fail: one file is replaced behind its back.
    run("sectionstore put better.tiff --into archive/letters/data/1.tiff")?;
    run("sectionstore get archive/letters -o altered")?;
    assert!(run("bagit.py --validate altered").is_err());

    run(&guide.take("mv bag/data"))?;
    run(&guide.take("put rebagged"))?;
    run("sectionstore mv archive/letters archive/bags/")?;
    for (what, copy) in [("archive/bags/letters", "corrected"), ("archive@8/letters", "original")] {
        run(&format!("sectionstore get {what} -o {copy} && bagit.py --validate {copy}"))?;
    }
    run("cmp corrected/data/1.tiff better.tiff && diff -r letters original").map(drop)
}

//! A withdrawal succeeds only if readers are then refused its path.

use anyhow::Result;

use super::Archive;

#[test]
fn a_file_that_came_with_put_add_is_withdrawn_and_purged_by_its_path() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for file in ["box/first", "batch/in/second", "batch/private"] {
        archive.scan(file, 3000)?;
    }
    archive.edit("put box --into letters/box")?;
    archive.edit("put batch --into letters/box --add")?;
    archive.steward("withdraw letters/box/private")?;
    assert_eq!(archive.purge(1, "")?, [archive.address("batch/private")?].into());
    archive.has("letters/box/in/second", "batch/in/second")
}

#[test]
fn a_put_that_changes_nothing_still_saves_a_lost_page_again() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("box/in/scan", 3000)?;
    archive.edit("put box --into letters/year/box")?;
    let got = archive.shell.json("get letters/year/box/in -o got")?;
    let page =
        serde_json::from_value::<String>(got["link"].clone())?.parse::<super::Link>()?.top()[0];
    crate::transfer::destroy(&archive.network, &[page.to_string().parse()?].into())?;
    archive.edit("put box --into letters/year/box")?;
    archive.has("letters@1/year/box/in/scan", "box/in/scan")
}

#[test]
fn a_withdrawal_fails_if_its_folder_has_changed_while_it_ran() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let shell = &archive.shell;
    archive.scan("box/private", 3000)?;
    archive.edit("put box --into letters/box")?;
    shell.script("mkfifo answer; echo more > more")?;
    let line = "script -qec 'sectionstore steward withdraw letters/box' /dev/null <>answer";
    let job = shell.start(shell.bash(&format!("{line} || echo failed; echo ended")), "log");
    job.says("Type yes")?;
    archive.edit("put more --into letters/box")?;
    shell.script("echo yes > answer")?;
    job.says("ended")?;
    assert_eq!([job.count("a new version meanwhile"), job.count("failed")], [1, 1]);
    archive.steward("withdraw letters/box").map(drop)
}

#[test]
fn adding_a_batch_again_mends_the_earlier_version_that_had_it_alone() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for batch in ["one", "two"] {
        archive.scan(&format!("{batch}/{batch}"), 3000)?;
        archive.edit(&format!("put {batch} --into letters/box --add"))?;
    }
    let got = archive.shell.json("get letters@1/box -o got")?;
    let page =
        serde_json::from_value::<String>(got["link"].clone())?.parse::<super::Link>()?.top()[0];
    crate::transfer::destroy(&archive.network, &[page.to_string().parse()?].into())?;
    archive.edit("put one --into letters/box --add")?;
    archive.has("letters@1/box/one", "one/one")
}

#[test]
fn adding_a_batch_again_with_news_mends_a_version_that_had_only_a_folder_of_it() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("one/sub/index", 100)?;
    for (batch, file) in [("zero", "zero"), ("one", "sub/one"), ("two", "sub/two")] {
        archive.scan(&format!("{batch}/{file}"), 3000)?;
        archive.edit(&format!("put {batch} --into letters/box --add"))?;
    }
    archive.edit("rm letters/box/sub/index")?;
    let got = archive.shell.json("get letters@2/box/sub -o got")?;
    let page =
        serde_json::from_value::<String>(got["link"].clone())?.parse::<super::Link>()?.top()[0];
    crate::transfer::destroy(&archive.network, &[page.to_string().parse()?].into())?;
    archive.edit("put one --into letters/box --add")?;
    archive.has("letters@2/box/sub/one", "one/sub/one")
}

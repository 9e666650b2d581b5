//! A purge takes only the versions and links that the steward has named.

use anyhow::Result;

use super::Archive;

impl Archive {
    /// Whether any of the withdrawals up to `last` has had each of the `files` purged.
    fn are_purged<const N: usize>(&self, last: u64, files: [&str; N]) -> [bool; N] {
        let purged = Vec::from_iter((1..=last).flat_map(|it| self.chunks(it, "purged").unwrap()));
        files.map(|it| purged.contains(&self.address(it).unwrap()))
    }
}

#[test]
fn of_a_stolen_grants_records_only_the_named_are_purged_whenever_they_were_listed() -> Result<()> {
    let archive = Archive::new(&["stolen"])?;
    let files = ["honest/scan", "late/scan", "junk/scan", "bookmarked", "hidden/scan"];
    files.iter().try_for_each(|file| archive.scan(file, 3000))?;
    let put = |line: &str| archive.shell.run(&format!("put {line} --grant stolen.grant"));
    let honest = put("honest --listing-patience 360")?;
    // The thief's `put` lists this one.
    let late = put("late --listing-patience 0")?;
    archive.shell.script("cp honest/scan junk/copy")?;
    let junk = put("junk --listing-patience 360")?;
    put("bookmarked --listing-patience 0")?;
    let hidden = archive.save_unlisted_as(&archive.shell.script("cat stolen.grant")?, "hidden")?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    archive.steward("revoke stolen.grant")?;
    archive.steward("withdraw --written-by stolen.grant")?;
    archive
        .shell
        .refuses("steward purge 1 --yes", "name what should go with --versions or --links");
    for (text, error) in
        [("# none", "has no link"), ("\nletters/box", "line 2 of links is no link")]
    {
        archive.shell.write("links", text);
        archive.shell.refuses("steward purge 1 --links links --yes", error);
    }

    let shown = archive.shell.run("steward withdraw --list 1")?;
    let line = |link: &str| shown.lines().find(|line| line.starts_with(link)).unwrap();
    assert!(
        line(&late).contains("listed at 20") && line(&hidden).ends_with("not listed"),
        "{shown}"
    );
    // As Notepad saves it.
    archive.shell.write("links", format!("\u{feff}{}\r\n", line(&junk)));
    assert!(
        archive.steward("purge 1 --links links")?.contains("none of the named versions and links")
    );
    assert_eq!(archive.are_purged(1, files), [false, false, true, false, false]);
    let rest = shown.lines().filter(|line| !line.starts_with(&honest) && !line.starts_with(&late));
    archive.shell.write("links", Vec::from_iter(rest).join("\n"));
    archive.steward("purge 1 --links links")?;
    assert_eq!(archive.are_purged(1, files), [false, false, true, true, true]);
    archive.steward("purge --forget 1")?;
    archive.steward("withdraw --undo 1")?;
    archive.has(&format!("{honest}/scan"), "honest/scan")?;
    archive.has(&format!("{late}/scan"), "late/scan")
}

#[test]
fn a_folder_to_which_a_thief_has_added_keeps_the_files_of_each_version_that_is_not_named()
-> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let files = ["box/deed", "box/junk", "box/more"];
    for file in files {
        archive.scan(file, 3000)?;
        archive.edit("put box --into letters/box")?;
    }
    archive.steward("withdraw letters/box")?;
    assert!(archive.shell.run("steward withdraw --list 1")?.contains("# --versions letters@1..3 "));
    archive
        .shell
        .refuses("steward purge 1 --versions maps@1 --yes", "none of these withdrawals is of maps");
    for (flag, expected) in [
        ("", [false, false, true]),
        ("--versions 2..3", [false, true, true]),
        ("--versions letters@1..", [true; 3]),
    ] {
        archive.steward(&format!("purge 1 {flag}"))?;
        assert_eq!(archive.are_purged(1, files), expected, "{flag}");
    }
    archive.steward("purge --forget 1").map(drop)
}

#[test]
fn an_earlier_version_keeps_what_is_unchanged_if_a_range_or_a_number_leaves_it_out() -> Result<()> {
    for (at, flag) in [("", "--versions 2"), ("@2", "")] {
        let archive = Archive::new(&["letters"])?;
        let files = ["all/box/deed", "all/other/deed", "all/file", "all/box/junk"];
        files[..3].iter().try_for_each(|file| archive.scan(file, 3000))?;
        archive.edit("put all --into letters")?;
        archive.scan(files[3], 3000)?;
        archive.edit("put all --into letters")?;
        archive.steward(&format!("withdraw letters{at}/box letters{at}/other letters{at}/file"))?;
        archive.steward(&format!("purge 1 2 3 {flag}"))?;
        assert_eq!(archive.are_purged(3, files), [false, false, false, true]);
    }
    Ok(())
}

/// A thief can list any link as his own.
#[test]
fn a_link_is_purged_from_no_version_and_no_other_record_until_those_are_named() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("box/deed", 3000)?;
    archive.shell.script("mkdir other; cp box/deed other/copy")?;
    archive.add("letters", "box")?;
    let other = archive.shell.run("put other")?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put box/deed")?))?;
    archive.shell.write("links", &other);
    for (flags, advice) in
        [("--links links", "--versions letters@A..B"), ("--versions letters@1", &other)]
    {
        let said = archive.steward(&format!("purge 1 {flags}"))?;
        assert!(said.contains("deletes 0 chunks") && said.contains(advice), "{said}");
    }
    archive.shell.refuses("steward purge 1 --versions 1 --yes", "--versions NAME@1");
    assert_eq!(archive.purge(1, "--links links --versions letters@1")?.len(), 1);
    Ok(())
}

/// 0.5.0 has not noted whether a path was given with its version's number.
#[test]
fn a_withdrawal_of_an_earlier_release_names_only_its_own_version() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for folder in ["box", "other"] {
        archive.scan(&format!("{folder}/deed"), 3000)?;
        archive.add("letters", folder)?;
    }
    archive.steward("withdraw letters@1/box letters/other")?;
    let said = archive.steward("purge 2")?;
    assert!(said.contains("each other version that has the very same"), "{said}");
    archive.shell.script("sed -i s/is_of_one_version/unknown/g steward/withdrawals.json")?;
    assert!(archive.steward("purge 1")?.contains("--versions letters@A..B"));
    assert_eq!(archive.are_purged(1, ["box/deed"]), [false]);
    archive.steward("purge 1 --versions 1..")?;
    assert_eq!(archive.are_purged(1, ["box/deed"]), [true]);
    Ok(())
}

#[test]
fn what_a_grant_lists_after_its_work_was_withdrawn_spares_from_later_withdrawals() -> Result<()> {
    let archive = Archive::new(&["ada"])?;
    ["mistake", "box/letter", "box/secret"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    let put =
        |file| archive.shell.run(&format!("put {file} --grant ada.grant --listing-patience 360"));
    put("mistake")?;
    archive.steward("withdraw --written-by ada.grant")?;
    let letter = put("box/letter")?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put box")?))?;
    assert!(!archive.chunks(2, "withdrawn")?.contains(&archive.address("box/letter")?));
    archive.has(&letter, "box/letter")
}

//! The steward's folder knows each copy by what it holds, and later purges leave what its undo needs.

use anyhow::Result;
use sectionstore_lab::wait_for;

use super::Archive;

impl Archive {
    fn has_folder(&self, what: &str, folder: &str) -> Result<()> {
        let get = format!("rm -rf got; sectionstore get {what} -o got; diff -r got {folder}");
        wait_for(what, || self.shell.script(&get)).map(drop)
    }

    fn is_copied(&self, file: &str, folder: &str) -> Result<bool> {
        Ok(self.shell.path(folder).join("chunks").join(self.address(file)?).exists())
    }
}

/// The usual folder is in a safe while the restored steward's folder gives its number again.
#[test]
fn a_number_that_was_given_twice_never_leads_to_the_other_records_copy() -> Result<()> {
    let archive = Archive::new(&[])?;
    let shell = &archive.shell;
    ["diary", "letter"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    let (diary, letter) = (shell.run("put diary")?, shell.run("put letter")?);
    shell.script("cp steward/withdrawals.json old")?;
    archive.steward(&format!("withdraw {diary}"))?;
    archive.steward("purge 1")?;
    shell.script("cp old steward/withdrawals.json; mv steward.purged safe")?;
    archive.steward(&format!("withdraw {letter} --overrule"))?;
    archive.steward("purge 1 --copy disk")?;

    shell.script("mv safe steward.purged; mv disk unplugged")?;
    for step in ["--forget", "--undo"] {
        shell.refuses(&format!("steward purge {step} 1 --yes"), "bring it back");
        let named = format!("steward purge {step} 1 --yes --copy steward.purged");
        shell.refuses(&named, "has the number 2");
    }
    shell.script("mv unplugged disk")?;
    archive.steward("purge --forget 1")?;
    shell.refuses("steward purge --forget 1 --yes", "has no copy of withdrawal 1");
    assert!(archive.is_copied("diary", "steward.purged")? && !archive.is_copied("letter", "disk")?);
    archive.steward("purge --undo 2")?;
    archive.steward("withdraw --undo 2")?;
    archive.has(&diary, "diary")
}

/// With `letters@2/one` and the record that this gives, which share a letter. A grant of its own has added the first.
fn with_two_boxes() -> Result<(Archive, String)> {
    let archive = Archive::new(&["letters"])?;
    let shell = &archive.shell;
    ["one/letter", "one/1", "two/2", "maps/1"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    shell.script("cp one/letter two; sectionstore steward grant --name letters > second")?;
    shell.script("chmod 600 second")?;
    archive.add("letters", "maps")?;
    let two = shell.run("put two --grant letters.grant")?;
    shell.run("put one --into letters/one --grant second")?;
    archive.edit("restore letters@1")?;
    archive.network.await_repair("every copy", || shell.run("audit"))?;
    Ok((archive, two))
}

#[test]
fn a_later_purge_leaves_what_a_copy_relies_on_however_that_was_made() -> Result<()> {
    let purge = "purge 1 --copy disk";
    let again = ["purge --undo 1", "withdraw --undo 1", "withdraw letters@2/one"];
    let ways = [
        (1, vec!["withdraw --written-by second", "purge 1 --versions letters@2 --copy disk"]),
        (1, vec!["withdraw letters@2/one", purge, "withdraw --undo 1"]),
        (
            2,
            [
                &["withdraw letters@2/one", purge],
                &again[..],
                &["purge 2 --copy disk", "purge --forget 1"],
            ]
            .concat(),
        ),
    ];
    for (number, lines) in ways {
        let (archive, two) = with_two_boxes()?;
        lines.iter().try_for_each(|line| archive.steward(line).map(drop))?;
        archive.shell.script("mv disk safe")?;
        archive.steward(&format!("withdraw {two}"))?;
        let said = archive.steward(&format!("purge {} --no-copy", number + 1))?;
        assert!(said.contains(&format!("other withdrawals ({number}) have too")), "{said}");
        assert!(archive.says("withdraw --list", 0)?.contains("is away, and had a copy"));
        archive.steward(&format!("purge --undo {number} --copy safe"))?;
        for number in [number + 1, number] {
            archive.steward(&format!("withdraw --undo {number}"))?;
        }
        archive.has_folder("letters@2/one", "one")?;
    }
    Ok(())
}

#[test]
fn a_copy_opens_whole_by_itself_and_one_that_is_lost_can_be_given_up() -> Result<()> {
    let (archive, two) = with_two_boxes()?;
    archive.steward("withdraw letters@2/one")?;
    archive.steward("purge 1 --copy disk")?;
    archive
        .shell
        .script("sectionstore rescue disk -o out --links disk/links; diff -r out/link1* one")?;
    archive.shell.refuses("steward purge --forget 1 --no-copy --yes", "leave out --no-copy");
    archive.shell.script("mv disk safe")?;
    archive.steward("purge --forget 1 --no-copy")?;
    archive.steward(&format!("withdraw {two}"))?;
    archive.steward("purge 2")?;
    assert!(archive.chunks(2, "purged")?.contains(&archive.address("one/letter")?));

    // It turns up again, and needs what the second copy alone has for an undo.
    let said = archive.says("purge --undo 1 --copy safe --gather file", 0)?;
    assert!(said.contains("this copy lacks 1 chunk"), "{said}");
    archive.shell.refuses("steward purge --forget 2 --yes", "could not be undone without it");
    assert!(archive.says("purge --undo 1", 0)?.contains("only a part"));
    Ok(())
}

#[test]
fn a_link_that_has_stopped_forgetting_is_spared_by_the_steps_that_this_advises() -> Result<()> {
    let archive = Archive::new(&[])?;
    ["box/letter", "box/secret"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    let letter = archive.save_unlisted("box/letter")?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put box")?))?;
    archive.steward("purge 1")?;
    let said = archive.says(&format!("purge --forget 1 --spare {letter}"), 1)?;
    assert!(said.contains("run `steward purge --undo 1`, and purge again"), "{said}");
    for line in ["purge --undo 1", "purge 1", "purge --forget 1", "withdraw --undo 1"] {
        archive.steward(line)?;
    }
    archive.has(&letter, "box/letter")
}

#[test]
fn who_has_saved_a_chunk_first_outlasts_an_undone_purge() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    ["box/letter", "box/secret"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    let letter = archive.save_unlisted("box/letter")?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    archive
        .steward(&format!("withdraw {}", archive.shell.run("put box --grant letters.grant")?))?;
    archive.steward("purge 1 --whoever-saved")?;
    archive.await_deletion(1)?;
    for line in ["purge --undo 1", "purge --forget 1"] {
        archive.steward(line)?;
    }
    let said = archive.steward("purge 1")?;
    assert!(said.contains("deletes 2 chunks") && said.contains("--whoever-saved"), "{said}");
    archive.await_deletion(1)?;
    for line in ["purge --undo 1", "withdraw --undo 1", "withdraw --written-by letters.grant"] {
        archive.steward(line)?;
    }
    assert!(archive.chunks(2, "withdrawn")?.contains(&archive.address("box/secret")?));
    archive.has(&letter, "box/letter")
}

#[test]
fn the_printed_undo_works_for_a_purge_that_had_nothing_to_delete_of_one_withdrawal() -> Result<()> {
    let archive = Archive::new(&[])?;
    ["a", "box/b"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    archive.shell.run("put box")?;
    for file in ["a", "box/b"] {
        archive.steward(&format!("withdraw {}", archive.shell.run(&format!("put {file}"))?))?;
    }
    // A name in Latin-1.
    let copy = r"--copy $'M\xe4rz'";
    let said = archive.says(&format!("purge 1 2 {copy} --json"), 0)?;
    for start in ["To put it back: ", "To delete it for good: "] {
        let printed = said.lines().find_map(|it| it.strip_prefix(start)).unwrap();
        archive.says(&format!("{} {copy}", printed.split_once(" steward ").unwrap().1), 0)?;
    }
    Ok(())
}

/// Only its link says that the unlisted file begins with the same chunk. Its last one is all that shows of it.
#[test]
fn nothing_is_deleted_for_good_unasked_while_an_unlisted_small_file_may_need_it() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("start", 4096)?;
    archive.shell.script("(cat start; echo kept) > kept; (cat start; echo doomed) > doomed")?;
    let kept = archive.save_unlisted("kept")?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put doomed")?))?;
    archive.shell.refuses("steward purge 1 --no-copy --yes", "add --despite-unlisted");
    archive.steward("purge 1")?;
    archive.await_deletion(1)?;
    archive.shell.refuses("steward purge --forget 1 --yes", "add --despite-unlisted");
    let asked =
        archive.shell.script("! sectionstore steward purge --forget 1 --despite-unlisted 2>&1")?;
    assert!(asked.contains("add --yes"), "{asked}");
    for line in [
        "purge --undo 1",
        &format!("purge 1 --spare {kept}"),
        "purge --forget 1",
        "withdraw --undo 1",
    ] {
        archive.steward(line)?;
    }
    archive.has(&kept, "kept")
}

#[test]
fn a_file_that_two_purged_boxes_have_left_passes_for_no_unlisted_one() -> Result<()> {
    let (archive, two) = with_two_boxes()?;
    let second = format!("withdraw {two}");
    for line in ["withdraw letters@2/one", "purge 1", &second, "purge 2", "withdraw --undo 2"] {
        archive.steward(line)?;
    }
    archive.steward("purge --forget 1 2").map(drop)
}

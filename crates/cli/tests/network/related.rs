//! What a withdrawal says of all that may be the same record, and what a redacted copy is told.

use anyhow::{Context, Result};
use sectionstore_lab::wait_until;
use serde_json::json;

use crate::shell::Shell;
use crate::start;

/// Saves files of random bytes at these paths of `sample`, as one version.
fn publish(shell: &Shell, paths: &str) -> Result<String> {
    shell.script(&format!(
        "for it in {paths}; do mkdir -p \"all/$(dirname \"$it\")\"; head -c 900 /dev/urandom > \"all/$it\"; done
        sectionstore put all --into sample/town"
    ))
}

#[test]
fn a_withdrawal_names_other_forms_earlier_contents_and_whole_volumes_with_a_command_that_covers_them()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let withdraw = |what: &str| format!("steward withdraw --dir {} --yes {what}", dir.display());
    publish(
        &shell,
        "1881/{jpg/{3,4}.jpg,tif/000{3,4}.tif,ocr/3.xml,Bilder/3.png,mets.xml,\"Ada's all.pdf\"} 1891/jpg/{3,4}.jpg",
    )?;
    let first = shell.json("put all --into sample/town")?["version"].clone();
    publish(&shell, "1881/jpg/3.jpg 1891/jpg/4.jpg")?;
    shell.script("rm all/1881/ocr/3.xml; sectionstore rm sample/town/1881/ocr/3.xml --yes")?;

    let related = |what: &str| -> Result<_> {
        let said = shell.json(&withdraw(what))?;
        assert_eq!(said["related"]["doubts"], json!([]));
        let all = said["related"]["found"].as_array().context("no list")?.iter();
        let line =
            |it: &serde_json::Value| format!("{} {}", it["relation"], it["what"]).replace('"', "");
        Ok(Vec::from_iter(all.map(line)))
    };
    let (page, second) = ("sample/town/1881/jpg/3.jpg", first.as_u64().context("no version")? + 1);
    let expected = [
        "form sample/town/1881/tif/0003.tif".to_owned(),
        "whole sample/town/1881/Ada's all.pdf".into(),
        "whole sample/town/1881/mets.xml".into(),
        format!("earlier sample@{second}/town/1881/ocr/3.xml"),
        format!("earlier sample@{first}/town/1881/jpg/3.jpg"),
        "possible sample/town/1881/Bilder/3.png".into(),
    ];
    assert_eq!(related(page)?, expected);

    let said = shell.run(&withdraw(page))?;
    let command = said.lines().find_map(|it| it.strip_prefix("To cover all of these: "));
    shell.script(&format!("{} --yes", command.context(said.clone())?))?;
    assert_eq!(related(page)?, expected[5..]);
    for kept in ["1881/tif/0004.tif", "1891/jpg/3.jpg"] {
        shell.script(&format!("sectionstore get sample/town/{kept} -o - | cmp - all/{kept}"))?;
    }
    assert_eq!(
        related("sample/town/1891")?,
        [format!("earlier sample@{first}/town/1891/jpg/4.jpg")]
    );
    Ok(())
}

#[test]
fn a_withdrawal_names_later_contents_folders_beside_an_unknown_one_and_a_shifted_count()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    publish(&shell, "a/{Bilder/1.jpg,ocr/1.txt} b/{jpg/{0,1}.jpg,ocr/{1,2}.txt} c/1.{jpg,tif}")?;
    let cited =
        shell.json("put all --into sample/town")?["version"].as_u64().context("no version")?;
    publish(&shell, "c/1.tif")?;
    let withdraw =
        |what: &str| shell.run(&format!("steward withdraw --dir {} --yes {what}", dir.display()));
    for (what, line) in [
        (
            "sample/town/a/Bilder".to_owned(),
            "\"sample/town/a/ocr\" (a similar name or place)".to_owned(),
        ),
        (
            "sample/town/b/jpg/1.jpg".into(),
            "\"town/b/ocr/1.txt\" is counted from another number".into(),
        ),
        (
            format!("sample@{cited}/town/c/1.jpg"),
            format!("\"sample@{}/town/c/1.tif\" (in a later version)", cited + 1),
        ),
    ] {
        let said = withdraw(&what)?;
        assert!(said.contains(&line), "{said}");
    }
    Ok(())
}

#[test]
fn a_redacted_copy_is_told_that_it_shares_chunks_and_is_saved_in_the_way_that_it_is_told()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 4");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    shell.script("head -c 12000 /dev/urandom | base64 > 5.tif; (head -c 9000 5.tif; echo black) > redacted.tif")?;
    shell.run("put 5.tif --into sample/5.tif")?;
    shell.run(&format!("steward withdraw --dir {} --yes sample/5.tif", dir.display()))?;
    for put in ["put redacted.tif", "put - < redacted.tif"] {
        let said = shell.script(&format!("! sectionstore {put} 2>&1"))?;
        assert!(said.contains("shares a chunk with") && said.contains("compress"), "{said}");
    }
    shell.script("gzip redacted.tif; sectionstore put redacted.tif.gz").map(drop)
}

#[test]
fn a_withdrawal_or_denial_takes_all_stated_forms_of_a_sheet_and_a_purge_only_the_named_one()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let steward = |what: &str| format!("steward {what} --dir {} --yes", dir.display());
    shell.script(
        "mkdir -p all/v; cd all/v; echo blank | tee 1.png > 2.png; echo Ada > x.txt; echo Bo > y.txt
        printf '%s\\n' label,image,thumbnail,master,text 1r,1.jpg,1.png,all.tif,x.txt \\
            1v,2.jpg,2.png,all.tif,y.txt > sheets.csv",
    )?;
    publish(&shell, "v/{1.jpg,2.jpg,all.tif}")?;
    let options = "--listen 127.0.0.1:0 --cache-mib 0 --map-dir map --deny-list denied";
    shell.write("denied", "");
    let gateway = shell.spawn(&format!("gateway {options}"), "log");
    let url = format!("{}/c/sample/town/v", gateway.says("http://")?);
    let refuses = |files: &str| {
        let script = format!(
            "for it in $(ls all/v); do [ $(curl -s -o /dev/null -w '%{{http_code}}' {url}/$it) = 200 ] || echo $it; done | xargs"
        );
        wait_until(&format!("refusals of {files:?}"), || Ok(shell.script(&script)? == files))
    };
    refuses("")?;

    let said = shell.run(&format!("deny add {url}/x.txt?view --deny-list denied"))?;
    assert!(said.contains("all.tif\" (master) goes too. It also holds 1 other sheet"), "{said}");
    refuses("1.jpg all.tif x.txt")?;
    shell.run("deny remove 1 --deny-list denied")?;
    shell.run(&format!("deny add {url}/x.txt --only-file --deny-list denied"))?;
    refuses("x.txt")?;
    shell.run("deny remove 2 --deny-list denied")?;

    let said = shell.run(&steward(&format!("withdraw {url}/1.jpg?view&q=ada")))?;
    for line in [
        "is sheet 1 (\"1r\")",
        "x.txt\" (text) goes too, as withdrawal 3",
        "1.png\" (thumbnail) is LEFT",
    ] {
        assert!(said.contains(line), "{said}");
    }
    refuses("1.jpg all.tif x.txt")?;
    shell.run(&steward("withdraw sample/town/v/y.txt"))?;
    refuses("1.jpg 2.jpg all.tif x.txt y.txt")?;
    let said = shell.run(&steward("withdraw --undo 1"))?;
    assert!(said.contains("it is also a form of withdrawal 4"), "{said}");
    refuses("2.jpg all.tif y.txt")?;

    let said = shell.json(&steward("purge 4"))?;
    assert!(
        said["warnings"].to_string().contains("other forms of this stay on the nodes"),
        "{said}"
    );
    shell.run(&steward("withdraw --undo 4"))?;
    refuses("y.txt")?;
    shell.run(&steward("withdraw sample/town/v/1.jpg --only-file"))?;
    refuses("1.jpg y.txt")
}

#[test]
fn a_takedown_follows_a_table_with_faults_and_lists_what_only_an_earlier_table_or_none_states()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    // As Excel saves it, and with a file that has been removed.
    let table = |text: &str| {
        shell.script(&format!(
            "mkdir -p all/v; printf 'label;image;thumbnail;master;text\\r\\nK\\xf6ln;jpg/1.jpg;gone.png;m.tif;{text}' > all/v/sheets.csv"
        ))
    };
    table("drafts/x.md")?;
    publish(&shell, "v/{jpg/1.jpg,m.tif,drafts/x.md,aid.pdf}")?;
    shell.script("rm -r all/v/drafts")?;
    table("y.md")?;
    publish(&shell, "v/y.md")?;

    let said = shell.run("deny add sample/town/v/jpg/1.jpg --deny-list denied")?;
    for line in
        ["covers 4 files", "unknown encoding", "label stays", "`deny add`: sample/town/v/aid.pdf"]
    {
        assert!(said.contains(line), "{line}: {said}");
    }
    let said = shell
        .json(&format!("steward withdraw sample/town/v/jpg/1.jpg --dir {} --yes", dir.display()))?;
    let names = |all: &serde_json::Value| {
        let all = all.as_array().unwrap().iter();
        Vec::from_iter(
            all.map(|it| it["what"].as_str().unwrap().split_once("/v/").unwrap().1.to_owned()),
        )
    };
    assert_eq!(names(&said["withdrawals"]), ["jpg/1.jpg", "m.tif", "y.md"]);
    assert_eq!(names(&said["related"]["found"]), ["aid.pdf", "drafts/x.md"]);
    Ok(())
}

#[test]
fn a_sheets_folder_or_a_many_paged_master_takes_what_is_made_of_it_and_suggests_no_other_sheet()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    shell.script(
        "mkdir -p all/{v,w}; printf '%s\\n' label,image,thumbnail,master,text 1,made/a.jpg,,seq-1/m.jp2 \\
            2,made/b.jpg,,seq-10/m.jp2 3,made/c.jpg,,all.tif,c.txt 4,made/d.jpg,,all.tif,d.txt > all/v/sheets.csv
        echo label,image > all/w/sheets.csv",
    )?;
    publish(&shell, "v/{made/{a,b,c,d}.jpg,seq-{1,10}/m.jp2,all.tif,{c,d}.txt,v_pdf/bound.pdf}")?;
    let names = |all: &serde_json::Value| {
        let all = all.as_array().unwrap().iter().map(|it| it["what"].as_str().unwrap());
        Vec::from_iter(all.map(|it| it.split_once("/town/").unwrap().1)).join(" ")
    };
    for (path, forms) in [
        ("seq-1", "v/made/a.jpg"),
        ("all.tif", "v/made/c.jpg v/c.txt v/made/d.jpg v/d.txt"),
        ("sheets.csv", ""),
    ] {
        let said = shell.json(&format!("deny add sample/town/v/{path} --deny-list denied"))?;
        assert_eq!(names(&said["denials"][0]["forms"]), forms);
        let said = shell.json(&format!(
            "steward withdraw sample/town/v/{path} --dir {} --yes",
            dir.display()
        ))?;
        assert_eq!(names(&said["forms"]), forms);
        let listed = names(&said["related"]["found"]);
        assert!(!listed.contains(".txt") && !listed.contains(".csv"), "{listed}");
        assert!(path == "sheets.csv" || listed.contains("bound.pdf"), "{listed}");
    }
    Ok(())
}

/// Publishes a volume with these pages, in one master if it `is_bound`. A page's text has only its first letter.
fn publish_pages(shell: &Shell, pages: &str, is_bound: bool) -> Result<u64> {
    publish_edited(shell, pages, is_bound, "true")
}

/// The same, once this `edit` has run in the volume's folder.
fn publish_edited(shell: &Shell, pages: &str, is_bound: bool, edit: &str) -> Result<u64> {
    let master = if is_bound { "book.pdf" } else { "$n.tif" };
    shell.script(&format!(
        "rm -rf v; mkdir v; cd v; echo label,image,thumbnail,master,text > sheets.csv; n=0
        for it in {pages}; do n=$((n + 1)); echo picture $it > $n.jpg; echo ${{it:0:1}} > $n.txt
            echo scan $it >> {master}; echo $it,$n.jpg,,{master},$n.txt >> sheets.csv; done
        {edit}; cd ..; sectionstore rm sample/v --yes --no-wait || true"
    ))?;
    Ok(shell.json("put v --into sample/v --no-wait")?["version"].as_u64().unwrap())
}

/// Withdraws `what`, runs the command that this gives for the same record, and gives all that was said.
fn withdraw_as_advised(shell: &Shell, dir: &std::path::Path, what: &str) -> Result<String> {
    let said = shell.run(&format!("steward withdraw {what} --dir {} --yes", dir.display()))?;
    let advice = said.lines().find_map(|it| it.strip_prefix("To cover all of these: "));
    let more = advice.map(|it| shell.script(&format!("{it} --yes"))).transpose()?;
    Ok(said + &more.unwrap_or_default())
}

/// The contents of the pictures that readers get of the volume in these versions.
fn pictures(shell: &Shell, versions: [u64; 2]) -> Result<[String; 2]> {
    let [old, new] = versions.map(|version| {
        shell.script(&format!(
            "for n in 1 2 3 4 5; do sectionstore get sample@{version}/v/$n.jpg -o - || true; done | cut -c9- | xargs"
        ))
    });
    Ok([old?, new?])
}

#[test]
fn withdrawing_an_earlier_master_leaves_the_sheets_that_the_newest_version_has_under_another()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let versions =
        [publish_pages(&shell, "a b c d", true)?, publish_pages(&shell, "a b c d2", true)?];
    let said =
        shell.json(&format!("deny add sample@{}/v/book.pdf --deny-list denied", versions[0]))?;
    let forms = said["denials"][0]["forms"].to_string();
    assert!(forms.contains("4.jpg") && !forms.contains("1.jpg"), "{forms}");
    let said = withdraw_as_advised(&shell, &dir, "sample/v/2.jpg")?;
    assert!(said.contains("3 sheets that the newest version has unchanged"), "{said}");
    assert_eq!(pictures(&shell, versions)?, ["a c", "a c d2"]);
    let said = withdraw_as_advised(&shell, &dir, &format!("sample@{}/v/1.jpg", versions[0]))?;
    assert!(said.contains("loses 1 sheet unless those are spared: 1 (\"a\")"), "{said}");
    Ok(())
}

#[test]
fn a_withdrawal_finds_a_renumbered_sheets_earlier_scan_and_names_no_other_sheet() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let versions =
        [publish_pages(&shell, "a b c d", false)?, publish_pages(&shell, "new a2 x c d", false)?];
    withdraw_as_advised(&shell, &dir, "sample/v/2.jpg")?;
    assert_eq!(pictures(&shell, versions)?, ["b c d", "new x c d"]);
    // No byte says that this was `b`.
    let said = withdraw_as_advised(&shell, &dir, "sample/v/3.jpg")?;
    let earlier = |name| format!("sample@{}/v/{name}", versions[0]);
    assert!(said.contains("have other names") && said.contains(&earlier("2.jpg")), "{said}");
    assert!(!said.contains(&earlier("3.")), "{said}");
    assert_eq!(pictures(&shell, versions)?, ["b c d", "new c d"]);
    Ok(())
}

#[test]
fn a_master_that_was_replaced_alone_takes_the_pictures_that_were_made_of_it() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let versions = [
        publish_pages(&shell, "a b c", true)?,
        publish_edited(&shell, "a b c", true, "echo redacted > book.pdf")?,
    ];
    let said = withdraw_as_advised(&shell, &dir, &format!("sample@{}/v/book.pdf", versions[0]))?;
    assert!(said.contains("loses 3 sheets"), "{said}");
    assert_eq!(pictures(&shell, versions)?, ["", ""]);
    Ok(())
}

#[test]
fn a_transcript_that_is_put_right_does_not_move_its_rescanned_sheet() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let versions = [
        publish_edited(&shell, "a b c", false, "echo c > 2.txt; echo b > 3.txt")?,
        publish_pages(&shell, "a b2 c", false)?,
    ];
    withdraw_as_advised(&shell, &dir, "sample/v/3.jpg")?;
    assert_eq!(pictures(&shell, versions)?, ["a b", "a b2"]);
    withdraw_as_advised(&shell, &dir, "sample/v/2.jpg")?;
    assert_eq!(pictures(&shell, versions)?, ["a", "a"]);
    Ok(())
}

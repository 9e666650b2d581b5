//! Volunteers who enrol themselves at a desk.

use anyhow::{Context, Result};
use sectionstore_lab::{Network, wait_for, wait_until};
use serde_json::{Value, json};

use crate::by_hand::{await_adults, join};
use crate::shell::{Job, Shell};
use crate::start;

/// The status and the JSON with which the desk at `url` answers a `POST` by curl with these `options`.
fn post(shell: &Shell, url: &str, options: &str) -> Result<(u16, Value)> {
    let curl = "curl -s --noproxy '*' -X POST -H 'Accept: application/json' -w '\n%{http_code}'";
    let answer = shell.script(&format!("{curl} {options} {url}"))?;
    let (body, status) = answer.rsplit_once('\n').context("there is no status")?;
    Ok((status.parse()?, serde_json::from_str(body)?))
}

fn invite(shell: &Shell, url: &str, options: &str) -> Result<String> {
    let (_, answer) = post(shell, url, options)?;
    answer["invite"].as_str().map(str::to_owned).context(answer)
}

#[test]
fn volunteers_join_with_no_staff_and_a_used_invite_takes_no_sleepers_place() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, ticket, dev) =
        (Shell::of(&network), network.dev()?.ticket, network.dir().display());
    let roster: Value = serde_json::from_str(
        &shell.script(&format!("mv {dev}/steward away; cat {dev}/dev.json"))?,
    )?;
    let url = roster["desk"].as_str().unwrap();
    let enrol = |name: &str| join(&shell, name, &invite(&shell, url, "").unwrap());
    let _others = ["ben", "cyd"].map(enrol);
    await_adults(&shell, &ticket, 7)?;
    let ada = enrol("ada");
    await_adults(&shell, &ticket, 8)?;

    drop(ada);
    await_adults(&shell, &ticket, 7)?;
    shell.refuses("node --dir thief --invite ada.invite", "has been used already");
    let ada = shell.spawn("node --dir ada --invite ada.invite", "again.log");
    await_adults(&shell, &ticket, 8)?;

    drop(ada);
    await_adults(&shell, &ticket, 7)?;
    let new = wait_for("a new invite", || invite(&shell, url, "--data-urlencode old@ada.invite"))?;
    let _ada = join(&shell, "new-disk", &new);
    await_adults(&shell, &ticket, 8)?;

    let unused = invite(&shell, url, "")?;
    assert_eq!(shell.run("steward revoke desk --unused --dir away --yes")?, "revoked 996 keys");
    assert!(!shell.run("steward ledger ada.invite --dir away")?.contains("REVOKED"));
    wait_until("the desk to close", || Ok(post(&shell, url, "")?.0 == 503))?;
    join(&shell, "late", &unused).says("has been revoked").map(drop)
}

#[test]
fn a_desk_keeps_to_its_quota_its_limits_and_the_staffs_approval() -> Result<()> {
    let network = start("--nodes 1 --gateways 0");
    let shell = Shell::of(&network);
    let stock = format!("steward desk --dir {}/steward", network.dir().display());
    shell.refuses("desk", "run `steward desk`");
    assert_eq!(
        [shell.json(&stock)?["invites"].take(), shell.json(&stock)?["invites"].take()],
        [1, 0]
    );
    let desk = shell.spawn("desk --listen 127.0.0.1:0 --approval --trusted-proxy 127.0.0.1", "log");
    let url = &desk.says("http://")?;
    shell.refuses("desk --listen 127.0.0.1:0", "another desk is using");

    let apply = |from: &str| {
        post(&shell, url, &format!("-d who=Ada -H 'X-Forwarded-For: {from}'")).unwrap()
    };
    let answers =
        ["192.0.2.1", "192.0.2.1", "192.0.2.1", "192.0.2.9, 192.0.2.1", "192.0.2.2"].map(apply);
    assert_eq!(answers.each_ref().map(|it| it.0), [202, 202, 202, 429, 202]);
    assert_eq!(post(&shell, url, "-d who=Eve -H 'Sec-Fetch-Site: cross-site'")?.0, 403);
    let fetch = |at: usize| {
        post(&shell, url, &format!("-d application={}", answers[at].1["application"])).unwrap().0
    };
    assert_eq!(fetch(0), 202);
    assert_eq!(shell.json("desk status")?["applicants"][0]["who"], "Ada");
    assert_eq!(shell.run("desk approve --all")?, "approved 4 applicants");
    assert_eq!([0, 0, 1].map(fetch), [200, 404, 503]);
    shell.run(&format!("{stock} --quota 2"))?;
    assert_eq!(fetch(1), 200);
    assert_eq!(shell.json("desk status")?, json!({ "left": 1, "applicants": [] }));
    Ok(())
}

/// A desk with these `options` and a stock of ten, and its URL. The steward's folder is `steward`.
fn open_desk(shell: &Shell, network: &Network, options: &str) -> Result<(Job, String)> {
    shell.script(&format!("ln -s {}/steward .", network.dir().display()))?;
    shell.run("steward desk --quota 10")?;
    let desk = shell.spawn(&format!("desk --listen 127.0.0.1:0 {options}"), "desk.log");
    desk.says("http://").map(|url| (desk, url))
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_lost_journal_is_mended_with_the_same_invite_but_a_revoked_or_running_nodes_is_not_replaced()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, ticket) = (Shell::of(&network), network.dev()?.ticket);
    let (desk, url) = open_desk(&shell, &network, "--per-address 9")?;
    let [ada, _ben, _eve] =
        ["ada", "ben", "eve"].map(|name| join(&shell, name, &invite(&shell, &url, "").unwrap()));
    await_adults(&shell, &ticket, 8)?;
    shell.run("steward revoke eve.invite --yes")?;
    await_adults(&shell, &ticket, 7)?;
    let (status, answer) = post(&shell, &url, "--data-urlencode old@eve.invite")?;
    assert!(status == 409 && answer.to_string().contains("revoked"), "{answer:.80}");

    drop(ada);
    await_adults(&shell, &ticket, 6)?;
    shell.script("rm ada/journal.redb")?;
    let ada = shell.spawn("node --dir ada --invite ada.invite", "mended.log");
    await_adults(&shell, &ticket, 7)?;
    drop(ada);
    await_adults(&shell, &ticket, 6)?;
    shell.script("rm ada/journal.redb ada/invite-after-*")?;
    let ada = shell.spawn("node --dir ada --invite ada.invite", "replaced.log");
    await_adults(&shell, &ticket, 7)?;
    drop(ada);
    await_adults(&shell, &ticket, 6)?;
    let _ada = shell.spawn("node --dir ada --invite ada.invite", "again.log");
    await_adults(&shell, &ticket, 7)?;

    drop(desk);
    network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
    let desk = shell.spawn("desk --listen 127.0.0.1:0 --per-address 9", "restarted.log");
    assert_eq!(post(&shell, &desk.says("http://")?, "--data-urlencode old@ben.invite")?.0, 409);
    Ok(())
}

#[test]
fn a_form_that_a_double_click_sends_twice_shows_one_invite_both_times() -> Result<()> {
    let network = start("--nodes 1 --gateways 0");
    let shell = Shell::of(&network);
    let (_desk, url) = open_desk(&shell, &network, "--approval")?;
    // The hidden fields of the page's first form, as a browser would send them.
    let hidden = |query: &str| {
        let page = shell.script(&format!("curl -s --noproxy '*' {url}?{query}")).unwrap();
        let input = page.split("type=\"hidden\"").nth(1).map(|it| Vec::from_iter(it.split('"')));
        input.map(|parts| format!("-d {}={}", parts[1], parts[3])).unwrap_or_default()
    };
    let twice = |form: &str| {
        let [first, second] = [0, 1].map(|_| post(&shell, &url, form).unwrap());
        assert_eq!(first, second);
        second
    };
    let application = twice(&format!("{} -d who=Ada", hidden(""))).1["application"].take();
    let query = format!("application={application}");
    let fetch = format!("{} -d {query}", hidden(&query));
    assert_eq!(twice(&fetch).0, 202);
    assert_eq!(shell.run("desk approve --all")?, "approved 1 applicant");
    let _node = join(&shell, "ada", twice(&fetch).1["invite"].as_str().unwrap());
    assert_eq!(shell.json("desk status")?["left"], 9);
    await_adults(&shell, &network.dev()?.ticket, 2)?;
    assert_eq!(post(&shell, &url, &fetch)?.0, 404);
    Ok(())
}

#[test]
fn a_desk_that_is_restored_from_a_backup_gives_no_invite_twice() -> Result<()> {
    let network = start("--nodes 1 --gateways 0");
    let shell = Shell::of(&network);
    let (_desk, url) = open_desk(&shell, &network, "")?;
    shell.script("cp -a desk backup")?;
    invite(&shell, &url, "")?;
    shell.script("rm desk/issued/*; cp -a backup/. desk")?;
    assert_eq!(post(&shell, &url, "")?.0, 503);
    let restored = shell.spawn("desk --dir backup --listen 127.0.0.1:0", "restored.log");
    let url = restored.says("http://")?;
    assert_eq!(post(&shell, &url, "")?.0, 503);
    shell.run("steward desk backup --quota 1")?;
    invite(&shell, &url, "").map(drop)
}

#[test]
fn a_copy_from_before_the_desks_first_start_skips_the_seat_of_a_node_that_is_off() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, ticket) = (Shell::of(&network), network.dev()?.ticket);
    shell.run(&format!("steward desk desk --quota 1 --dir {}/steward", network.dir().display()))?;
    shell.script("cp -a desk backup")?;
    let desk = shell.spawn("desk --dir desk --listen 127.0.0.1:0", "desk.log");
    let ada = join(&shell, "ada", &invite(&shell, &desk.says("http://")?, "")?);
    await_adults(&shell, &ticket, 6)?;
    drop((ada, desk));
    await_adults(&shell, &ticket, 5)?;
    let restored = shell.spawn("desk --dir backup --listen 127.0.0.1:0", "restored.log");
    assert_eq!(post(&shell, &restored.says("http://")?, "")?.0, 503);
    Ok(())
}

/// A thief's copy of the stock serves as well as an image of the desk's disk.
#[test]
fn a_copy_of_the_stock_has_no_volunteers_key_and_a_displaced_volunteer_gets_a_new_invite()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, ticket) = (Shell::of(&network), network.dev()?.ticket);
    let stock = format!("steward desk desk --quota 1 --dir {}/steward", network.dir().display());
    shell.run(&stock)?;
    shell.script("cp -a desk copy")?;
    let desks = ["desk", "copy"].map(|dir| {
        shell.spawn(&format!("desk --dir {dir} --listen 127.0.0.1:0"), &format!("{dir}.log"))
    });
    let urls = [desks[0].says("http://")?, desks[1].says("http://")?];
    let words = [invite(&shell, &urls[0], "")?, invite(&shell, &urls[1], "")?];
    let keys = [shell.run("node key --dir ada")?, shell.run("node key --dir eve")?];
    assert_ne!(keys[0], keys[1]);

    let ada = join(&shell, "ada", &words[0]);
    await_adults(&shell, &ticket, 6)?;
    shell.run(&stock)?;
    let replace = "--data-urlencode old@ada.invite";
    wait_until("the desk to see the node", || {
        Ok(post(&shell, &urls[0], replace)?.1.to_string().contains("still a member"))
    })?;
    let eve = join(&shell, "eve", &words[1]);
    eve.says("in use by another node")?;
    drop(ada);
    wait_until("the other node to take the address", || {
        let status = shell.json("node status --dir eve")?;
        Ok(status["standing"] == "Adult" || status["standing"] == "Elder")
    })?;
    let new = wait_for("a new invite", || invite(&shell, &urls[0], replace))?;
    shell.refuses(&format!("node --dir ada --invite {new}"), "choose another folder");
    let _ada = join(&shell, "anew", &new);
    await_adults(&shell, &ticket, 7)?;
    Ok(())
}

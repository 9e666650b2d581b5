//! Volunteers who enrol themselves at a desk.

use anyhow::{Context, Result};
use sectionstore_lab::{wait_for, wait_until};
use serde_json::{Value, json};

use crate::by_hand::{await_adults, join};
use crate::shell::Shell;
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

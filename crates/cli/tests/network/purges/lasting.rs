//! A withdrawal outlasts old copies of the steward's folder, missing lists and later withdrawals.

use anyhow::{Context, Result};
use sectionstore_client::{Client, Name};
use sectionstore_lab::wait_for;
use sectionstore_protocol::notice::{List, StewardKey};
use sectionstore_protocol::{Notices, codec};

use super::Archive;

fn with_client<T>(archive: &Archive, work: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
    let ticket = archive.network.dev()?.ticket.parse()?;
    let run = async { work(&Client::connect(&ticket, None).await?).await };
    tokio::runtime::Runtime::new()?.block_on(run)
}

fn notices_in(archive: &Archive, dir: &str) -> Result<Notices> {
    Ok(codec::from_word("notice", &archive.shell.script(&format!("cat {dir}/notice"))?)?)
}

#[test]
fn a_lost_versions_record_stays_given_up() -> Result<()> {
    give_up_version(1)
}

#[test]
fn the_newest_versions_lost_record_stays_given_up() -> Result<()> {
    give_up_version(2)
}

fn give_up_version(number: u64) -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let Archive { network, shell } = &archive;
    for file in ["box/scan", "later/scan", "other"] {
        archive.scan(file, 3000)?;
    }
    archive.add("letters", "box")?;
    let newest = archive.add("letters", "later")?;
    let record = with_client(&archive, async |client: &Client| {
        let version = client.version(&"letters".parse::<Name>()?, Some(number)).await?;
        Ok(version.address().to_string())
    })?;
    let (other, nodes) = (shell.run("put other")?, network.nodes()?);
    nodes.iter().try_for_each(|node| network.kill(node))?;
    shell.script(&format!("find {}/ -name {record} -delete", network.dir().display()))?;
    network.restart(&nodes)?;
    archive.has(&format!("{newest}/later/scan"), "later/scan")?;

    archive.steward(&format!("withdraw --chunks {record} --force"))?;
    archive.steward(&format!("withdraw {other}"))?;
    assert_eq!(archive.chunks(1, "withdrawn")?, [record].into());
    network.await_repair("an audit that passes", || shell.run("audit")).map(drop)
}

#[test]
fn a_new_service_key_delivers_nothing_that_its_folder_has_revoked_offline() -> Result<()> {
    let archive = Archive::new(&["one", "two"])?;
    let shell = &archive.shell;
    archive.scan("letter", 3000)?;
    shell.script("cp -aL steward old")?;
    archive.steward(&format!("withdraw {}", shell.run("put letter")?))?;
    shell.outnumber("old")?;
    for name in ["one", "two"] {
        let revoke = format!("sectionstore steward revoke {name}.grant --yes --dir old");
        shell.script(&format!("unset SECTIONSTORE_TICKET; {revoke}"))?;
    }
    let newest = notices_in(&archive, "steward")?.versions();
    assert!(notices_in(&archive, "old")?.versions().steward > newest.steward);

    shell.delivers("steward replace-key service --yes --dir old")?;
    let ask = async |client: &Client| Ok(client.notices_of_network().await?.versions());
    let theirs = with_client(&archive, ask)?;
    assert!(theirs.root > newest.root);
    assert_eq!(theirs.steward, newest.steward);
    Ok(())
}

#[test]
fn a_list_that_has_not_come_is_not_taken_for_an_empty_one() -> Result<()> {
    let archive = Archive::new(&[])?;
    let shell = &archive.shell;
    archive.scan("letter", 3000)?;
    shell.script("cp -aL steward backup")?;
    archive.steward(&format!("withdraw {}", shell.run("put letter")?))?;
    let mut notices = notices_in(&archive, "steward")?;
    let list = notices.withdrawn().clone();
    wait_for("the section to adopt the list", || {
        with_client(&archive, async |client: &Client| {
            let has_it = client.sections().await?.iter().all(|it| *it.notices.withdrawn() == list);
            has_it.then_some(()).context("not yet")
        })
    })?;

    // A later withdrawal delivers its notice, and never its list.
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    with_client(&archive, async |client: &Client| {
        let (missing, _) = List::new([[1; 32]]);
        notices.amend_steward(client.network(), &key.secret, |it| it.withdrawn = missing)?;
        Ok(client.announce(notices.clone()).await?)
    })?;
    archive.steward("withdraw --again --overrule --dir backup --map-dir new-machine")?;
    assert_eq!(*notices_in(&archive, "backup")?.withdrawn(), list);
    Ok(())
}

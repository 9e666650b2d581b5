//! A purge of all that a grant has written deletes only what the steward has called the thief's.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_client::{ChunkSource, Client, Grant, Link};
use sectionstore_lab::Network;
use sectionstore_protocol::codec;

use super::Archive;

#[test]
fn a_stolen_grants_records_are_purged_only_from_the_time_that_the_steward_gives() -> Result<()> {
    let archive = Archive::new(&["stolen"])?;
    let files = ["honest/scan", "unlisted", "junk/scan"];
    files.iter().try_for_each(|file| archive.scan(file, 3000))?;
    let put = |line: &str| archive.shell.run(&format!("put {line} --grant stolen.grant"));
    put("honest --listing-patience 360")?;
    // The next `put` lists this one.
    archive.scan("late/scan", 3000)?;
    put("late --listing-patience 0")?;
    // A listing's time is in whole seconds.
    sleep(Duration::from_secs(1));
    let theft = jiff::Timestamp::now();
    put("junk --listing-patience 360")?;
    put("unlisted --listing-patience 0")?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    archive.steward("revoke stolen.grant")?;
    archive.steward("withdraw --written-by stolen.grant")?;
    for (flags, expected) in [
        (String::new(), [false; 3]),
        ("--stolen-since 2999-01-01".into(), [false; 3]),
        (format!("--stolen-since {theft}"), [false, false, true]),
        ("--stolen-since always".into(), [true; 3]),
    ] {
        let said = archive.steward(&format!("purge 1 {flags}"))?;
        assert_eq!(said.contains("before it was stolen"), expected != [true; 3], "{said}");
        let purged = archive.chunks(1, "purged")?;
        assert_eq!(purged.contains(&archive.address("late/scan")?), expected[0], "{flags}");
        assert_eq!(
            files.map(|it| purged.contains(&archive.address(it).unwrap())),
            expected,
            "{flags}"
        );
    }
    Ok(())
}

#[test]
fn a_purge_with_earlier_states_spares_the_honest_files_of_a_folder_to_which_a_thief_has_added()
-> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let files = ["box/deed", "box/junk", "box/more"];
    let add =
        |file| archive.scan(file, 3000).and_then(|()| archive.edit("put box --into letters/box"));
    add(files[0])?;
    // A version's time counts in whole seconds.
    sleep(Duration::from_secs(1));
    let theft = jiff::Timestamp::now();
    files[1..].iter().try_for_each(|file| add(file).map(drop))?;
    archive.steward("revoke letters.grant")?;
    archive.steward("withdraw letters/box")?;
    let purged = || {
        let purged = archive.chunks(1, "purged").unwrap();
        files.map(|it| purged.contains(&archive.address(it).unwrap()))
    };
    let undated = archive.steward("purge 1 --with-earlier-states");
    assert_eq!(purged(), [false; 3], "the honest version loses its file");
    assert!(undated.unwrap_err().to_string().contains("letters@3 is revoked"));
    archive.steward(&format!("purge 1 --with-earlier-states --stolen-since {theft}"))?;
    assert_eq!(purged(), [false, true, true]);
    archive.steward("purge 1 --with-earlier-states --stolen-since always")?;
    assert_eq!(purged(), [true; 3]);
    Ok(())
}

#[test]
fn a_dated_purge_leaves_an_earlier_version_what_the_thief_has_not_changed() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let files = ["all/box/deed", "all/other/deed", "all/file", "all/box/junk"];
    files[..3].iter().try_for_each(|file| archive.scan(file, 3000))?;
    archive.edit("put all --into letters")?;
    // A version's time counts in whole seconds.
    sleep(Duration::from_secs(1));
    let theft = jiff::Timestamp::now();
    archive.scan(files[3], 3000)?;
    archive.edit("put all --into letters")?;
    archive.steward("withdraw letters/box letters/other letters/file")?;
    archive.steward(&format!("purge 1 2 3 --with-earlier-states --stolen-since {theft}"))?;
    let purged = Vec::from_iter((1..=3).flat_map(|it| archive.chunks(it, "purged").unwrap()));
    let is_purged = files.map(|it| purged.contains(&archive.address(it).unwrap()));
    assert_eq!(is_purged, [false, false, false, true]);
    Ok(())
}

/// Makes `link` the next version of the `grant`'s name, by a clock that is slow.
fn publish_in_1970(network: &Network, grant: &str, link: &Link) -> Result<()> {
    let (ticket, grant): (_, Grant) = (network.dev()?.ticket.parse()?, grant.parse()?);
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&ticket, None).await?;
        let newest = client.newest(grant.name().context("no name")?).await?;
        let record = client.read(newest.context("no version")?.address(), None, 0).await?;
        let (previous, link) = (codec::decode(&record)?, codec::encode(link).into());
        let next = grant.version(client.network(), Some(&previous), link, 0).context("no name")?;
        client.publisher(grant)?.draft().put_stream(&next.version.encode()[..]).await?;
        client.decide(next).await?;
        Ok(())
    })
}

#[test]
fn a_dated_purge_reaches_past_a_later_version_with_a_slow_clock_and_leaves_that_whole() -> Result<()>
{
    let archive = Archive::new(&["letters"])?;
    let files = ["all/box/deed", "all/box/junk", "all/box/more", "all/kept/scan"];
    let add = |file| archive.scan(file, 3000).and_then(|()| archive.edit("put all --into letters"));
    let backdate = |link: &str| {
        let grant = archive.shell.script("cat letters.grant")?;
        publish_in_1970(&archive.network, &grant, &link.parse()?)
    };
    let honest = add(files[0])?;
    // A version's time counts in whole seconds.
    sleep(Duration::from_secs(1));
    let theft = jiff::Timestamp::now();
    files[1..].iter().try_for_each(|file| add(file).map(drop))?;
    archive.shell.script("cp -r all later; rm later/box/{junk,more}")?;
    backdate(&honest)?;
    let later = archive.edit("put later --into letters")?;
    backdate(&later)?;
    archive.edit("restore letters@1")?;
    archive.steward("withdraw letters@4/box letters@4/kept")?;
    let said =
        archive.steward(&format!("purge 1 2 --with-earlier-states --stolen-since {theft}"))?;
    let purged = Vec::from_iter((1..=2).flat_map(|it| archive.chunks(it, "purged").unwrap()));
    let is_purged = files.map(|it| purged.contains(&archive.address(it).unwrap()));
    assert_eq!(is_purged, [false, true, true, false], "{said}");
    Ok(())
}

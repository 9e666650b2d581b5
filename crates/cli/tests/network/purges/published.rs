//! What the library publishes after a purge.

use anyhow::{Context, Result};
use sectionstore_client::{Edit, Error, Grant, Link};
use sectionstore_lab::Network;

use super::Archive;
use crate::registers::with_client;

/// A network that has purged a file of `sample`, with that file's link and a grant for the name `own`.
fn with_a_purged_file() -> Result<(Network, Link, Grant)> {
    let archive = Archive::new(&[])?;
    let shell = &archive.shell;
    let link = shell.script("echo libel > libel; sectionstore put libel")?;
    shell.run("put libel --into sample/libel --no-wait")?;
    archive.steward(&format!("withdraw {link}"))?;
    archive.steward("purge 1 --versions sample@1..")?;
    let grant = shell.run("steward grant --name own")?.parse()?;
    Ok((archive.network, link.parse()?, grant))
}

#[test]
fn no_version_names_a_purged_chunk() -> Result<()> {
    let (network, link, grant) = with_a_purged_file()?;
    let samples: Grant = network.dev()?.grant.parse()?;
    with_client(&network, async |client| {
        let sample = client.newest(&"sample".parse()?).await?.context("no sample")?;
        let start_from = |link| Edit::new(&client.reader(), link);
        let (mut file, mut folder) = (start_from(None), start_from(None));
        file.set("libel", Some(link.clone())).await?;
        folder.set_all([("box".into(), sample.link().clone())]).await?;
        let publisher = client.record_publisher(grant.clone())?;
        for edit in [file, folder, start_from(Some(sample.link()))] {
            let published = client.publish((&grant, &publisher), None, &edit).await;
            assert!(matches!(published, Err(Error::TakenDown(_))), "it is published");
            let saved = client.save_version((&grant, &publisher), None, &edit).await;
            assert!(matches!(saved, Err(Error::TakenDown(_))), "its version is saved");
        }

        // The collection that had the file can still change.
        let (mut edit, publisher) =
            (start_from(Some(sample.link())), client.record_publisher(samples.clone())?.draft());
        edit.set("note", Some(publisher.put_stream(&b"note"[..]).await?)).await?;
        client.publish((&samples, &publisher), Some(&sample), &edit).await?;
        Ok(())
    })
}

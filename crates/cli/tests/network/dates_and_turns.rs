//! What elders demand of a version beside its signatures: a right date, and its turn.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use sectionstore_client::{ChunkSource, Client, Edit, Error, Grant, Name};
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::codec;
use tokio::time::sleep;

use crate::start;

#[test]
fn elders_take_no_version_that_is_over_a_minute_ahead_or_an_hour_behind() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let dev = network.dev()?;
    let (ticket, grant): (_, Grant) = (dev.ticket.parse()?, dev.grant.parse()?);
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&ticket, None).await?;
        let publisher = client.record_publisher(grant.clone())?;
        let link = client.record_publisher(grant.clone())?.put_stream(&b"1884"[..]).await?;
        let (name, mut last) = ("sample".parse::<Name>()?, None);
        if let Some(newest) = client.newest(&name).await? {
            let record = client.read_manifest(newest.address()).await?;
            last = Some(codec::decode(&record)?);
        }
        let errors =
            [(30 * 86_400, false), (600, false), (-7200, false), (-3000, true), (50, true)];
        for (seconds, is_taken) in errors {
            let time =
                UNIX_EPOCH.elapsed()?.as_secs().saturating_add_signed(seconds) * 1_000_000_000;
            let field = codec::encode(&link).into();
            let stamped = grant.version(client.network(), last.as_ref(), field, time).unwrap();
            publisher.put_chunks([stamped.version.encode()]).await?;
            match client.decide(stamped.clone()).await {
                Ok(_) if is_taken => last = Some(stamped.version),
                Err(cause @ Error::NotPublished(PublishError::Misdated { .. })) if !is_taken => {
                    ensure!(cause.to_string().contains("this machine's clock"), "{cause}");
                }
                other => bail!("a clock that is {seconds} s ahead has got {other:?}"),
            }
        }
        let newest = client.newest(&name).await?.map(|it| it.head());
        ensure!(newest == last.map(|it| it.head()));
        Ok(())
    })
}

#[test]
fn a_slow_publisher_gets_a_turn_beside_one_that_never_pauses() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let dev = network.dev()?;
    let (ticket, grant): (_, Grant) = (dev.ticket.parse()?, dev.grant.parse()?);
    // Takes so long over a version, and gives that if it has lost.
    let race = async |client: &Client, path: &str, delay| {
        let (newest, publisher) =
            (client.newest(&"sample".parse()?).await?, client.record_publisher(grant.clone())?);
        let mut edit = Edit::new(&client.reader(), newest.as_ref().map(|it| it.link()));
        edit.set(path, Some(sectionstore_client::Link::Folder(edit.empty_folder()))).await?;
        let saved = client.save_version((&grant, &publisher), newest.as_ref(), &edit).await?;
        sleep(delay).await;
        match client.decide(saved.clone()).await {
            Err(Error::Overtaken { .. }) => anyhow::Ok(Some(saved)),
            decided => Ok(decided.map(|_| None)?),
        }
    };
    tokio::runtime::Runtime::new()?.block_on(async {
        let (near, far) =
            (Client::connect(&ticket, None).await?, Client::connect(&ticket, None).await?);
        let quick = async {
            loop {
                race(&near, "quick", Duration::from_millis(100)).await?;
            }
        };
        let slow = async {
            let mut turn = None;
            for _ in 0..20 {
                let Some(lost) = race(&far, "slow", Duration::from_secs(2)).await? else {
                    return Ok(());
                };
                turn.replace(far.ask_for_turn(lost));
            }
            bail!("it has lost every race")
        };
        tokio::select! { ended = quick => ended, ended = slow => ended }
    })
}

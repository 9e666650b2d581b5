//! What a publisher can do with a program of his own, which makes none of the command's checks.

use anyhow::Result;
use sectionstore_client::{Client, Edit, Grant, Link, Name};
use sectionstore_lab::Network;

/// Makes `link` the next version of `name`, whatever has become of the chunks under it.
pub fn publish(network: &Network, grant: &str, name: &str, link: &Link) -> Result<()> {
    let (ticket, grant): (_, Grant) = (network.dev()?.ticket.parse()?, grant.parse()?);
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&ticket, None).await?;
        let previous = client.newest(&name.parse::<Name>()?).await?;
        let (publisher, edit) =
            (client.record_publisher(grant.clone())?, Edit::new(&client.reader(), Some(link)));
        let saved =
            client.save_version_unchecked((&grant, &publisher), previous.as_ref(), &edit).await?;
        client.decide(saved).await?;
        Ok(())
    })
}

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
            (client.publisher(grant.clone())?, Edit::new(&client.reader(), Some(link)));
        client.publish((&grant, &publisher), previous.as_ref(), &edit).await?;
        Ok(())
    })
}

#[test]
fn a_link_is_searched_only_once_for_the_same_withdrawals() -> Result<()> {
    let network = crate::start("--nodes 5 --elders 4 --gateways 0");
    let shell = crate::shell::Shell::of(&network);
    shell.script("mkdir box other; echo 1 >box/a; echo 2 >other/b; echo 3 >unrelated")?;
    let [link, other]: [Link; 2] =
        [shell.run("put box")?.parse()?, shell.run("put other")?.parse()?];
    let (unrelated, dir) = (shell.run("put unrelated")?, network.dir().display());
    shell.run(&format!("steward withdraw {unrelated} --yes --dir {dir}/steward"))?;
    let ticket = network.dev()?.ticket.parse()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&ticket, None).await?;
        client.fetch_notices().await?;
        let now = client.takedowns().await?;
        client.ensure_not_withdrawn(&link, &now).await?;
        let blind = client.reading_from(sectionstore_client::testing::Memory::new(1 << 20));
        blind.ensure_not_withdrawn(&link, &now).await?;
        assert!(blind.ensure_not_withdrawn(&other, &now).await.is_err());
        Ok(())
    })
}

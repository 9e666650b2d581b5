//! A network without relays whose nodes all come back at other sockets.

use anyhow::Result;

use sectionstore_lab::{Content, wait_for, wait_until};

use crate::shell::{Shell, free_port};
use crate::start;

#[test]
fn nodes_that_have_all_moved_find_each_other_through_a_gateway_that_is_their_stable_contact()
-> Result<()> {
    let network = start("--nodes 7 --elders 4 --cache-mib 0");
    let (shell, gateway, nodes) = (Shell::of(&network), network.gateway()?, network.nodes()?);
    let (url, dir) = (&network.dev()?.gateways[0].url, network.dir().display());
    let contact = url.trim_start_matches("http://").trim_end_matches('/');
    shell.run(&format!("steward contacts {contact} --dir {dir}/steward"))?;
    let saved = gateway.save_all(&Content::series(1, 3, 1000))?;
    wait_until("each node to store the notice", || {
        let journals =
            nodes.iter().map(|it| sectionstore_store::Remains::open(&it.dir)?.recollect());
        let journals = journals.collect::<Result<Vec<_>, _>>();
        Ok(journals.is_ok_and(|all| all.iter().all(|it| it.notices.root().contacts == [contact])))
    })?;

    nodes.iter().try_for_each(|node| network.kill(node))?;
    let _moved = Vec::from_iter(nodes.iter().map(|node| {
        let listen = format!("--listen 127.0.0.1:{} --no-page", free_port());
        shell.spawn(
            &format!("node --dir {} {listen}", node.dir.display()),
            &format!("{}.log", node.index),
        )
    }));
    wait_for("a write", || Ok(gateway.save_all(&Content::series(2, 1, 1000))?))?;
    assert_eq!(gateway.check(&saved), []);
    Ok(())
}

//! What a node does and says about being found.

use std::net::TcpStream;

use anyhow::Result;
use sectionstore_lab::wait_until;
use sectionstore_node::Status;

use crate::shell::{Shell, free_port};

#[test]
fn a_stable_contact_counts_its_visits_and_has_no_port_while_it_is_paused() -> Result<()> {
    const VISITS: u64 = 200;
    let (shell, address) = (Shell::new(), format!("127.0.0.1:{}", free_port()));
    shell.run(&format!("steward init --address {address}"))?;
    let _node =
        shell.spawn(&format!("node --dir founder --listen {address} --stable-contact"), "log");
    let is_open = || TcpStream::connect(&address).is_ok();
    wait_until("its port", || Ok(is_open()))?;
    shell.script(&format!("curl -s 'http://{address}/[1-{VISITS}]'"))?;

    shell.run("node pause --dir founder")?;
    wait_until("its silence", || Ok(!is_open()))?;
    // It has no other traffic, as it is alone.
    wait_until("its count", || {
        Ok(Status::read(&shell.path("founder"))?.traffic.month.used >= VISITS * 1000)
    })?;
    shell.run("node resume --dir founder")?;
    wait_until("its port again", || Ok(is_open()))
}

#[test]
fn a_node_that_nobody_needs_to_dial_hears_from_a_knock_that_it_is_reachable() -> Result<()> {
    let (shell, address) = (Shell::new(), format!("127.0.0.1:{}", free_port()));
    shell.run(&format!("steward init --address {address}"))?;
    let _founder = shell.spawn("node --dir founder", "founder.log");
    shell.write("invite", shell.run("steward invite")?);
    let _member = shell.spawn("node --dir member --invite invite", "member.log");
    wait_until("the knock", || Ok(Status::read(&shell.path("member"))?.has_answered_knock))?;
    wait_until("its word", || {
        Ok(shell.run("node status --dir member")?.contains("Reachable:  yes"))
    })
}

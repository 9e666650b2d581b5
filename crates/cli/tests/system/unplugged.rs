//! A node whose network cable is out for a while.

use anyhow::Result;
use sectionstore_lab::wait_for;

use crate::shell::{Shell, printed};

/// An IPv6 address that has just come back is tentative for a second, and cannot be bound.
#[test]
fn socket_lost_for_good() -> Result<()> {
    let shell = Shell::new();
    let machine = shell.bash("exec unshare --net sh -c 'echo pid $$; exec sleep infinity'");
    let machine = shell.start(machine, "machine");
    let enter = format!("exec nsenter --net --target {}", &machine.says("pid ")?[4..]);
    let inside = |line: &str| shell.bash(&format!("{enter} {line}"));
    let ip = |lines: &[&str]| {
        lines.iter().try_for_each(|it| printed(inside(&format!("ip {it}"))).map(drop))
    };
    let plug_in = [
        "addr add fd00::1/64 dev v0",
        "addr add 10.9.0.1/24 dev v0",
        "route add default via 10.9.0.254",
    ];
    ip(&[
        "link set lo up",
        "link add v0 type veth peer name v1",
        "link set v0 up",
        "link set v1 up",
    ])?;
    ip(&plug_in)?;
    sectionstore_lab::wait_until("the address", || {
        Ok(printed(inside("ip addr show dev v0 tentative"))?.is_empty())
    })?;

    let ticket = shell.run("steward init --address [fd00::1]:4000")?;
    let node = inside("sectionstore node --dir founder --listen [fd00::1]:4000 --no-page");
    let _node = shell.start(node, "log");
    let answer = || printed(inside(&format!("sectionstore status --ticket {ticket}")));
    wait_for("the node", answer)?;
    ip(&["addr del fd00::1/64 dev v0", "addr del 10.9.0.1/24 dev v0"])?;
    std::thread::sleep(std::time::Duration::from_secs(4));
    ip(&plug_in)?;
    wait_for("the node again", answer).map(drop)
}

//! A gateway's connections, under the system's limits.

use std::net::{SocketAddr, TcpStream};

use anyhow::Result;
use sectionstore_lab::wait_until;

use crate::shell::Shell;
use crate::start;

#[test]
fn idle_connections_of_one_address_shut_no_reader_out_when_open_files_are_few() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.write("scan", "1884");
    let link = shell.run("put scan")?;
    let gateway = shell
        .start(shell.bash("ulimit -n 256; exec sectionstore gateway --listen 127.0.0.1:0"), "log");
    let url = gateway.says("http://")?;
    let read = || shell.script(&format!("curl -sf -m 30 --interface 127.0.0.2 {url}/a/{link}"));
    wait_until("the record", || Ok(read().is_ok()))?;
    gateway.says("256 open files allows only 64 connections")?;
    let socket: SocketAddr = url.trim_start_matches("http://").parse()?;
    let idle = Result::<Vec<_>, _>::from_iter((0..400).map(|_| TcpStream::connect(socket)))?;
    assert_eq!(read()?, "1884");
    drop(idle);
    Ok(())
}

//! Publishing under a name that has lost a chunk.

use anyhow::{Context, Result};
use sectionstore_client::Link;
use sectionstore_lab::Network;

use crate::shell::Shell;
use crate::start;

const SMALL: &str = "--nodes 5 --elders 1 --gateways 0";

/// No node runs meanwhile, so none repairs it.
pub fn lose(network: &Network, shell: &Shell, chunk: &str) -> Result<()> {
    let nodes = network.nodes()?;
    nodes.iter().try_for_each(|node| network.kill(node))?;
    shell.script(&format!("find {}/ -name {chunk} -delete", network.dir().display()))?;
    network.restart(&nodes)?;
    network.settle().map(drop)
}

fn steward(network: &Network, shell: &Shell, words: &str) -> Result<String> {
    shell.run(&format!("steward {words} --dir {}", network.dir().join("steward").display()))
}

#[test]
fn an_edit_brings_back_the_newest_versions_record_even_if_that_has_been_given_up() -> Result<()> {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    shell.write("page", "1884");
    for (number, is_given_up) in [(2, false), (4, true)] {
        let put = shell.json("put page --into sample/page --no-wait")?;
        let record = put["record"].as_str().context("no record")?;
        lose(&network, &shell, record)?;
        if is_given_up {
            steward(&network, &shell, &format!("withdraw --chunks {record} --force --yes"))?;
        }
        shell.run("rm sample/page --no-wait")?;
        assert_eq!(shell.run(&format!("get sample@{number}/page -o -"))?, "1884");
    }
    network.await_repair("an audit that passes", || shell.run("audit")).map(drop)
}

#[test]
#[should_panic(expected = "the page stays lost")]
fn adding_all_batches_again_mends_a_page_that_lists_two_of_them() {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    shell.script("for n in 1 2 3; do mkdir $n; echo $n > $n/$n; done").unwrap();
    let add = |batch| shell.run(&format!("put {batch} --into sample/box --add --no-wait")).unwrap();
    (1..=3).map(add).for_each(drop);
    let got = shell.json("get sample@3/box -o before").unwrap();
    let page = got["link"].as_str().unwrap().parse::<Link>().unwrap().top()[0];
    lose(&network, &shell, &page.to_string()).unwrap();
    (1..=3).map(add).for_each(drop);
    shell.run("ls sample@3/box").expect("the page stays lost");
}

/// Open: journal/bugs/lost-record-closes-its-name.md.
#[test]
#[should_panic(expected = "the name stays closed")]
fn a_name_whose_newest_record_is_lost_goes_on_although_its_entry_is_dropped() {
    let network = start(&format!("{SMALL} --keep-entries 16"));
    let shell = Shell::of(&network);
    shell.write("page", "1884");
    let put = shell.json("put page --into sample/page --no-wait").unwrap();
    let grant = steward(&network, &shell, "grant --name busy").unwrap();
    for number in 0..48 {
        shell.run(&format!("put page --into busy/{number} --grant {grant} --no-wait")).unwrap();
    }
    lose(&network, &shell, put["record"].as_str().unwrap()).unwrap();
    shell.run("rm sample/page --no-wait").expect("the name stays closed");
}

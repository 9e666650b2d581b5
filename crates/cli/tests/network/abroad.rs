//! Copies abroad, and a blackout of the home region.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use sectionstore_lab::{Network, Node, wait_for};
use sectionstore_protocol::Ticket;
use serde_json::{Value, json};

use crate::shell::Shell;
use crate::start;
use crate::transfer::random;

const WRITES_RESUME_WITHIN: Duration = Duration::from_secs(120);

/// The nodes abroad, and those at home, as `dev.json` has them.
fn regions(network: &Network) -> Result<(Vec<Node>, Vec<Node>)> {
    let roster: Value = serde_json::from_slice(&std::fs::read(network.dir().join("dev.json"))?)?;
    let is_abroad = |node: &Node| roster["nodes"][node.index]["abroad"].as_bool().unwrap();
    Ok(network.nodes()?.into_iter().partition(is_abroad))
}

/// Waits until `audit` and the network's page both say that so many chunks lack their copies abroad.
fn await_short(network: &Network, shell: &Shell, short: impl Fn() -> Result<usize>) -> Result<()> {
    let url = &network.dev()?.gateways[0].url;
    wait_for("the count of chunks that lack their copies abroad", || {
        let (copies, short) = (&shell.json("audit")?["copies"], short()?);
        ensure!(copies["short_abroad"] == short && copies["none_abroad"] == 0, "{copies}");
        let page =
            shell.script(&format!("curl -sf {url}/network | sed 's/<[^>]*>/ /g' | tr -s ' '"))?;
        ensure!(page.contains(&format!("Short abroad {short} chunks lack")), "{page}");
        Ok(())
    })
}

fn blackout(returning_together: usize) -> Result<()> {
    let network = start("--nodes 25 --abroad 5 --elders 7 --chunk-kib 16 --cache-mib 0");
    let (shell, (abroad, home)) = (Shell::of(&network), regions(&network)?);
    assert_eq!((abroad.len(), home.len()), (5, 20));
    shell.write("scan", random(300_000));
    shell.run("put scan --into sample/scan")?;
    network.await_listing()?;
    await_short(&network, &shell, || Ok(0))?;
    let (census, abroad) =
        (network.census()?, BTreeSet::from_iter(abroad.iter().map(|it| it.address)));
    for chunk in census.chunks() {
        assert!(census.copies(&chunk).intersection(&abroad).count() >= 4);
    }

    let read = |url: &str| shell.script(&format!("curl -sSfL {url}/c/sample/scan | cmp - scan"));
    let (ticket, old) =
        (shell.run("status --fresh-ticket")?, network.dev()?.gateways.remove(0).url);
    let named = ticket.parse::<Ticket>()?.peers;
    let is_named =
        |node: &&Node| named.iter().any(|it| node.status().unwrap()["key"] == it.key.to_string());
    assert_eq!((named.len(), home.iter().filter(is_named).count()), (8, 4));
    home.iter().try_for_each(|node| network.kill(node))?;
    read(&old)?;
    let late = shell
        .spawn(&format!("gateway --listen 127.0.0.1:0 --cache-mib 0 --ticket {ticket}"), "log");
    let new = late.says("http://")?;
    let read_for = |seconds| {
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(seconds) {
            read(&new).and(read(&old))?;
            std::thread::sleep(Duration::from_millis(200));
        }
        anyhow::Ok(())
    };
    read_for(30)?;
    shell.script("sectionstore get sample@2/scan -o fetched && cmp fetched scan")?;

    let mut back = Instant::now();
    for nodes in home.chunks(returning_together) {
        network.restart(nodes)?;
        back = Instant::now();
        read_for(6)?;
    }
    shell.write("later", random(100_000));
    wait_for("a write", || shell.run("put later --into sample/later"))?;
    assert!(back.elapsed() < WRITES_RESUME_WITHIN, "writes took {:?}", back.elapsed());
    network.await_repair("five holders", || shell.run("audit"))?;
    read_for(1)
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn names_are_read_throughout_a_blackout_and_writes_resume_when_all_return_at_once() -> Result<()> {
    blackout(20)
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn names_are_read_throughout_a_blackout_and_writes_resume_when_they_return_bit_by_bit() -> Result<()>
{
    blackout(2)
}

#[test]
fn the_steward_names_a_home_region_for_a_running_network_and_takes_it_back() -> Result<()> {
    let network = start("--nodes 12 --elders 4 --zones 4");
    let shell = Shell::of(&network);
    let home = format!("steward home --dir {}", network.dir().join("steward").display());
    let short =
        || Ok(wait_for("an audit", || shell.json("audit"))?["copies"]["short_abroad"].clone());
    assert_eq!(short()?, json!(null));
    shell.write("table", "1.0.0.0\t1.0.0.255\t7\tES\tA\n2.0.0.0\t2.9.0.0\t8\tFR\tB\n");
    shell.refuses(&format!("{home} SP --table table"), "no row of the table has SP");
    shell.refuses(&format!("{home} ES FR --table table"), "the whole world's rows");

    let said = shell.run(&format!("{home} es --table table --abroad zone-1"))?;
    assert!(said.contains("1 label, and 2 ranges"), "{said}");
    await_short(&network, &shell, || Ok(network.census()?.chunks().len()))?;
    shell.run(&format!("{home} --abroad zone-1 --abroad zone-2"))?;
    await_short(&network, &shell, || Ok(0))?;
    shell.run(&format!("{home} --none"))?;
    sectionstore_lab::wait_until("no region", || short().map(|it| it.is_null()))
}

#[test]
fn dev_refuses_nodes_abroad_that_it_cannot_have() {
    let shell = Shell::new();
    shell.refuses("dev --nodes 5 --abroad 6", "more than all 5 nodes");
    shell.refuses("dev --abroad 4 --spares 0", "raise --spares");
    assert!(!shell.path("sectionstore-dev").exists());
}

#[test]
fn a_versions_record_and_top_page_are_abroad_once_it_is_published() -> Result<()> {
    let network = start("--nodes 12 --abroad 1 --elders 4 --gateways 0");
    let (shell, (abroad, _)) = (Shell::of(&network), regions(&network)?);
    for number in 0..10 {
        shell.write("note", number.to_string());
        let put = shell.json("put note --into sample/note --no-wait")?;
        let link: sectionstore_client::Link = put["link"].as_str().unwrap().parse()?;
        for chunk in [put["record"].as_str().unwrap(), &link.top()[0].to_string()] {
            assert!(abroad[0].dir.join("chunks").join(chunk).exists(), "{chunk} is only at home");
        }
    }
    Ok(())
}

#[test]
fn every_page_of_a_wide_edit_goes_abroad_and_a_dead_keeper_costs_only_a_warning() -> Result<()> {
    let network = start("--nodes 12 --abroad 1 --elders 4 --gateways 0");
    let (shell, (abroad, _)) = (Shell::of(&network), regions(&network)?);
    shell.script("for n in $(seq 100); do mkdir -p old/$n new/$n; echo $n > old/$n/a; echo $n > new/$n/b; done")?;
    shell.run("put old --into sample/boxes --no-wait")?;
    let put = shell.json("put new --into sample/boxes --add --no-wait")?;
    let held = std::fs::read_dir(abroad[0].dir.join("chunks"))?.map(|it| Ok(it?.file_name()));
    let held = Result::<Vec<_>>::from_iter(held)?;
    let boxes = shell.json(&format!("ls {}/boxes", put["link"].as_str().unwrap()))?;
    assert_eq!(boxes["entries"].as_array().unwrap().len(), 100);
    for entry in boxes["entries"].as_array().unwrap() {
        let link: sectionstore_client::Link = entry["link"].as_str().unwrap().parse()?;
        assert!(held.contains(&link.top()[0].to_string().into()), "{entry} is only at home");
    }
    network.kill(&abroad[0])?;
    let said = shell.script("sectionstore put old/1/a --into sample/note --no-wait 2>&1")?;
    assert!(said.contains("no keeper abroad has taken"), "{said}");
    Ok(())
}

/// A limit: journal/bugs/blackout-after-a-version-hides-the-whole-name.md. Every path of the name needs that record.
#[test]
#[should_panic(expected = "a blackout would hide the whole name")]
fn no_version_is_published_whose_record_no_keeper_abroad_has_taken() {
    let network = start("--nodes 12 --abroad 1 --elders 4 --gateways 0");
    let (shell, (abroad, _)) = (Shell::of(&network), regions(&network).unwrap());
    network.kill(&abroad[0]).unwrap();
    shell.write("note", "1884");
    let put = shell.json("put note --into sample/note --no-wait").unwrap();
    let record = abroad[0].dir.join("chunks").join(put["record"].as_str().unwrap());
    assert!(record.exists(), "a blackout would hide the whole name");
}

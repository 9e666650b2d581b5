//! What is saved without a name gets listed.

use std::collections::{BTreeSet, HashSet};
use std::thread;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt};
use rustix::process::Signal;
use sectionstore_client::{Client, Grant, Link, Name};
use sectionstore_lab::{Address, Network, wait_for};
use sectionstore_protocol::codec;
use serde_json::Value;

use crate::shell::{Job, Shell};
use crate::start;
use crate::transfer::destroy;

const SMALL: &str = "--nodes 5 --elders 4 --split-at 7 --gateways 0";

pub fn with_client<T>(
    network: &Network,
    work: impl AsyncFnOnce(&Client) -> Result<T>,
) -> Result<T> {
    let ticket = network.dev()?.ticket.parse()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&ticket, None).await?;
        let result = work(&client).await;
        client.close().await;
        result
    })
}

fn listed(network: &Network) -> Result<HashSet<String>> {
    with_client(network, async |client| {
        Ok(client.listed().map_ok(|link| link.to_string()).try_collect().await?)
    })
}

/// The chunks on the nodes' disks, but for the registers' own.
pub fn chunks_of_records(network: &Network) -> Result<BTreeSet<Address>> {
    let mut chunks = network.census()?.chunks();
    with_client(network, async |client| {
        for (register, head) in client.registers().await? {
            for page in client.reader().pages(&register, &head, None).collect::<Vec<_>>().await {
                for own in page.list.into_iter().chain([page.record]) {
                    chunks.remove(&Address::try_from(own.to_string())?);
                }
            }
        }
        Ok(chunks)
    })
}

/// Waits until the register has `links` and no others, while each try does `nudge` first.
fn await_listed(network: &Network, links: &[String], nudge: impl Fn() -> Result<()>) -> Result<()> {
    wait_for("the links to be listed", || {
        nudge()?;
        let listed = listed(network)?;
        ensure!(listed == HashSet::from_iter(links.iter().cloned()), "{listed:?}");
        Ok(())
    })
}

/// A gateway of the shell's own, and a function that uploads a text to it.
pub fn gateway<'a>(
    shell: &'a Shell,
    log: &str,
) -> Result<(Job, impl Fn(&str) -> Result<String> + use<'a>)> {
    let token = "t0ken".repeat(8);
    let job = shell.spawn(&format!("gateway --listen 127.0.0.1:0 --token {token}"), log);
    let url = job.says("http://")?;
    let upload = move |text: &str| {
        let curl = format!(
            "curl -qsSf --noproxy '*' -H 'Authorization: Bearer {token}' \
             -H 'Content-Type: text/plain' --data-binary {text} {url}/upload"
        );
        let answer: Value = serde_json::from_str(&wait_for("an upload", || shell.script(&curl))?)?;
        Ok(answer["address"].as_str().context("no address")?.to_owned())
    };
    Ok((job, upload))
}

#[test]
fn every_put_is_listed_and_no_register_is_shown_as_a_collection() -> Result<()> {
    let network = start(SMALL);
    let shells = [Shell::of(&network), Shell::of(&network), Shell::of(&network)];
    let put = |n: usize| shells[n % 3].script(&format!("echo {n} | sectionstore put -"));
    let puts = thread::scope(|scope| {
        let puts = Vec::from_iter((0..9).map(|n| scope.spawn(move || put(n))));
        puts.into_iter().map(|put| put.join().unwrap()).collect::<Result<Vec<_>>>()
    })?;
    // On a busy machine a put may leave its note to the next.
    await_listed(&network, &puts, || (0..3).try_for_each(|n| put(n).map(drop)))?;
    assert!(!shells[0].run("ls")?.contains("register"));
    let register = Name::register(&network.dev()?.grant.parse::<Grant>()?.public());
    shells[0].refuses(&format!("get {register} -o it"), "a name is");
    Ok(())
}

#[test]
fn a_put_that_cannot_keep_a_note_still_lists_its_link() -> Result<()> {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    shell.write(".local", "no folder");
    let link = shell.script("echo one | sectionstore put -")?;
    await_listed(&network, &[link], || shell.script("echo one | sectionstore put -").map(drop))
}

#[test]
fn a_gateway_lists_its_uploads_as_it_runs_as_it_stops_and_after_a_crash() -> Result<()> {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    let (job, upload) = gateway(&shell, "first")?;
    let mut links = vec![upload("running")?];
    await_listed(&network, &links, || Ok(()))?;
    links.push(upload("stopping")?);
    assert!(job.end(Signal::TERM)?.success());
    await_listed(&network, &links, || Ok(()))?;

    let (job, upload) = gateway(&shell, "second")?;
    links.push(upload("crashing")?);
    job.end(Signal::KILL)?;
    std::fs::remove_dir_all(shell.path(".cache"))?;
    let _third = gateway(&shell, "third")?;
    await_listed(&network, &links, || Ok(()))
}

#[test]
fn more_links_than_fit_a_chunk_are_all_listed() -> Result<()> {
    let network = start(&format!("{SMALL} --chunk-kib 1"));
    let grant: Grant = network.dev()?.grant.parse()?;
    let links = with_client(&network, async |client| {
        let (publisher, mut links) = (client.record_publisher(grant.clone())?.draft(), Vec::new());
        for number in 0..70u8 {
            links.push(publisher.put_stream(&[number][..]).await?);
        }
        Ok(links)
    })?;
    let list = || with_client(&network, async |client| Ok(client.list(&grant, &links).await?));
    await_listed(&network, &Vec::from_iter(links.iter().map(Link::to_string)), list)
}

#[test]
fn a_register_of_junk_holds_up_no_audit_or_purge_once_its_grants_work_is_withdrawn() -> Result<()> {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
    let thief: Grant = shell.run("steward grant --label thief")?.parse()?;
    let made_up = |seed, bytes: u64| {
        let top = vec![sectionstore_protocol::Address::of_chunk(&[seed])];
        Link::File(codec::decode(&codec::encode(&(bytes, top))).unwrap())
    };
    with_client(&network, async |client| {
        let no_list = codec::encode(&made_up(3, 100)).into();
        let first = thief.listing(client.network(), None, no_list, 0);
        client
            .record_publisher(thief.clone())?
            .draft()
            .put_stream(&first.version.encode()[..])
            .await?;
        client.decide(first).await?;
        Ok(client.list(&thief, &[made_up(1, 100), made_up(2, 100 << 20)]).await?)
    })?;
    let private = shell.script("echo private | sectionstore put -")?;
    shell.run(&format!("steward withdraw {private} --yes --force"))?;
    shell.run("audit").unwrap_err();

    shell.run("steward revoke thief --yes")?;
    shell.run("steward withdraw --written-by thief --yes")?;
    shell.run("steward purge 1 --yes")?;
    wait_for("an audit that passes", || shell.run("audit"))?;
    shell.run("steward withdraw --undo 2 --yes --force")?;
    shell.run("audit").unwrap_err();
    Ok(())
}

#[test]
fn a_link_that_a_broken_register_cannot_take_goes_with_the_next_grant() -> Result<()> {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    let put = |text: &str| shell.script(&format!("echo {text} | sectionstore put - 2>&1"));
    let link = shell.script("echo one | sectionstore put -")?;
    await_listed(&network, &[link], || put("one").map(drop))?;
    let heads = with_client(&network, async |client| Ok(client.registers().await?))?;
    let newest = heads.values().map(|head| Address::try_from(head.record.to_string()));
    let newest: BTreeSet<_> = newest.collect::<Result<_, _>>()?;
    destroy(&network, &newest)?;
    shell.run("audit").unwrap_err();
    let (steward, record) = (network.dir().join("steward"), newest.first().context("no register")?);
    shell.run(&format!(
        "steward withdraw --chunks {record} --force --yes --dir {}",
        steward.display()
    ))?;
    let link = shell.script("echo two | sectionstore put -")?;
    let said = put("two")?;
    assert!(said.contains("ask the steward for a new grant"), "{said}");
    // Those that wait for the first one's turn must not take its failure for their success.
    let together =
        shell.script("for n in $(seq 8); do echo $n | sectionstore put - --json & done; wait")?;
    assert_eq!(together.replace(' ', "").matches("\"listed\":false").count(), 8, "{together}");

    let grant = shell.run(&format!("steward grant --dir {}", steward.display()))?;
    wait_for("the link to be listed", || {
        shell.script(&format!("echo three | SECTIONSTORE_GRANT={grant} sectionstore put -"))?;
        let all = with_client(&network, async |it| Ok(it.listed().collect::<Vec<_>>().await))?;
        ensure!(all.iter().flatten().any(|listed| listed.to_string() == link));
        Ok(())
    })
}

#[test]
fn a_register_whose_newest_record_is_lost_goes_on() -> Result<()> {
    let network = start(SMALL);
    let shell = Shell::of(&network);
    let put = |text: &str| shell.script(&format!("echo {text} | sectionstore put -"));
    let first = put("one")?;
    await_listed(&network, std::slice::from_ref(&first), || put("one").map(drop))?;
    for head in with_client(&network, async |client| Ok(client.registers().await?))?.values() {
        crate::lost::lose(&network, &shell, &head.record.to_string())?;
    }
    await_listed(&network, &[first, put("two")?], || put("two").map(drop))
}

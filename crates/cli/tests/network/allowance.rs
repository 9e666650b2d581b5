//! A node's monthly allowance of traffic, on real processes.

use std::fs;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use sectionstore_client::{ChunkSource, Class, Client, Error};
use sectionstore_lab::{Failure, Network, Node, wait_for, wait_until};
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_node::{Month, Rest, Status, all_months, this_month};
use sectionstore_protocol::allowance::{Allowance, LEAST_BYTES, Level};
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::custody::{self, Need};
use sectionstore_protocol::wire::{Call, Refusal, Request, Response};
use sectionstore_protocol::{Address, Hash, Peer, Reach, Ticket};

use crate::{start, start_split};

const MIB: u64 = 1 << 20;

pub fn await_status(node: &Node, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
    wait_for(what, || {
        let status = Status::read(&node.dir)?;
        ensure!(status.pid == node.pid as u32 && holds(&status), "{status:?}");
        Ok(status)
    })
}

pub fn is_adult(status: &Status) -> bool {
    status.rest.is_none() && matches!(status.standing, Standing::Adult | Standing::Elder)
}

fn limit(network: &Network, node: &Node, bytes: u64) -> Result<Status> {
    let (value, dir) = (bytes.to_string(), node.dir.to_str().unwrap());
    network.run(&["node", "limit", "monthly-traffic", &value, "--dir", dir])?;
    await_status(node, "the limit", |status| status.traffic.limit == Some(bytes))
}

/// The least limit at which a node that has `used` so much is above `level`.
fn just_above(level: Level, used: u64) -> u64 {
    let is_above = |limit: &u64| Allowance::new(Some(*limit), used, 1).level() < level;
    (1..).map(|mib| mib * MIB).find(is_above).unwrap()
}

/// The month's hours, counting this one. These tests wait out the last minutes of an hour.
fn hours_left() -> u64 {
    let now = || TimeZone::UTC.to_datetime(Timestamp::now());
    while now().minute() == 59 {
        std::thread::sleep(Duration::from_secs(1));
    }
    let now = now();
    (now.days_in_month() - now.day() + 1) as u64 * 24 - now.hour() as u64
}

/// Kills the node, and starts it again after `meanwhile`.
fn crash(network: &Network, node: &Node, meanwhile: impl FnOnce() -> Result<()>) -> Result<Node> {
    network.kill(node)?;
    meanwhile()?;
    network.restart(std::slice::from_ref(node))?;
    network.node(&node.address)
}

fn bytes_on_disk(node: &Node) -> Result<u64> {
    Ok(fs::read_dir(node.dir.join("chunks"))?.count() as u64 * MIB)
}

#[test]
fn an_allowance_is_never_passed_though_the_node_crashes_and_its_share_is_larger() -> Result<()> {
    const LIMIT: u64 = 100_000_000;
    let network = start("--nodes 5 --elders 4");
    let (_, chunks) = network.fill(110, MIB, 5)?;
    hours_left();
    // With --detach this would wait for an adult, which it never becomes.
    let dir = tempfile::tempdir()?;
    let steward = network.dir().join("steward");
    let invite = network.run(&["steward", "invite", "--dir", steward.to_str().unwrap()])?;
    let shell = crate::shell::Shell::new();
    shell.write("invite", invite);
    let line = format!("node --dir {} --invite invite", dir.path().display());
    let first = shell.spawn(&format!("{line} --monthly-traffic {LIMIT}"), "log");
    // The sample collection's chunks are small.
    let fetched = || -> Result<u64> {
        let files = fs::read_dir(dir.path().join("chunks"))?;
        Ok(files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len() / MIB * MIB)).sum())
    };
    wait_until("some chunks", || Ok(fetched()? >= 8 * MIB))?;
    drop(first);
    let written = || Ok::<_, anyhow::Error>(all_months(dir.path())?[&this_month()].used);
    assert!(written()? >= fetched()?, "a crash has made it forget");

    // The limit is remembered too.
    let rests = || Ok(Status::read(dir.path())?.rest == Some(Rest::NoTraffic));
    let second = shell.spawn(&line, "log");
    wait_until("its rest", rests)?;
    let (used, had) = (Status::read(dir.path())?.traffic.month.used, fetched()?);
    assert!(had <= used && used <= LIMIT && had < chunks.len() as u64 * MIB, "{had} {used}");
    assert!(second.end(rustix::process::Signal::TERM)?.success());
    assert_eq!(written()?, used);

    let third = shell.spawn(&line, "log");
    third.says("this month's traffic is used up")?;
    assert_eq!((Status::read(dir.path())?.traffic.month.used, fetched()?), (used, had));
    shell.run(&format!("node limit monthly-traffic unlimited --dir {}", dir.path().display()))?;
    wait_until("its promotion", || Ok(is_adult(&Status::read(dir.path())?)))
}

/// A small allowance leaves a stranger next to nothing early in a month. This one leaves it as little
/// on any date, as the readers' part has been used.
#[test]
fn joiner_shuts_out_its_section() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let steward = network.dir().join("steward");
    let invite = network.run(&["steward", "invite", "--dir", steward.to_str().unwrap()])?;
    let shell = crate::shell::Shell::new();
    shell.write("invite", invite);
    hours_left();
    let used = Allowance::new(Some(LEAST_BYTES), 0, 1).usable() / 100 * 75;
    fs::create_dir(shell.path("node"))?;
    let months = serde_json::json!({ this_month(): Month { used, ..Month::default() } });
    shell.write("node/traffic.json", months.to_string());
    let line = format!("node --dir node --invite invite --monthly-traffic {LEAST_BYTES}");
    let _node = shell.spawn(&line, "log");
    wait_until("its admission", || {
        let standing = Status::read(&shell.path("node"))?.standing;
        Ok(matches!(standing, Standing::Newcomer | Standing::Adult | Standing::Elder))
    })
}

#[test]
fn a_node_that_runs_low_refuses_readers_then_steps_aside_and_comes_back() -> Result<()> {
    const USED: u64 = 1_000_000_000;
    let network = start("--nodes 7 --elders 4");
    let (_, chunks) = network.fill(2, 1 << 20, 7)?;
    let chunk = chunks.first().context("no chunk")?.to_string().parse()?;
    let node = network.nodes()?.remove(3);
    hours_left();
    let node = crash(&network, &node, || {
        let months = serde_json::json!({ this_month(): Month { used: USED, ..Month::default() } });
        Ok(fs::write(node.dir.join("traffic.json"), months.to_string())?)
    })?;
    await_status(&node, "its return", is_adult)?;
    let stranger = |number| Stranger::new(&network, &node, number);
    assert!(matches!(stranger(2)?.read(chunk), Some(Response::Whole(_))));

    let status = limit(&network, &node, just_above(Level::SteppingAside, USED + 50 * MIB))?;
    assert_eq!(status.traffic.level, Level::Low);
    assert!(is_short(stranger(3)?.read(chunk)));
    // It still does its part.
    let (_, later) = network.fill(3, 500_000, 7)?;
    network.await_listing()?;
    network.follow_copies(&network.census()?.chunks(), 7)?;
    let had = bytes_on_disk(&node)?;

    limit(&network, &node, just_above(Level::Spent, USED + 50 * MIB))?;
    let status = await_status(&node, "its rest", |status| status.rest == Some(Rest::NoTraffic))?;
    assert_eq!((status.standing, status.traffic.level), (Standing::Left, Level::SteppingAside));
    assert_eq!(bytes_on_disk(&node)?, had);
    network.await_copies(&later, 6)?;

    // It has stepped aside once, and need not join to do so again.
    let node = crash(&network, &node, || Ok(()))?;
    let again = await_status(&node, "its rest", |status| status.rest.is_some())?;
    assert_eq!(again.generation, status.generation);
    limit(&network, &node, 1000 * USED)?;
    await_status(&node, "its return", is_adult)?;
    assert!(matches!(stranger(4)?.read(chunk), Some(Response::Whole(_))));
    Ok(())
}

#[test]
fn one_source_gets_half_of_the_hour_and_is_shut_out_if_it_goes_on() -> Result<()> {
    const HOUR: u64 = 100 * MIB;
    let network = start("--nodes 5 --elders 4");
    let (_, chunks) = network.fill(1, 1 << 20, 5)?;
    let chunk = chunks.first().context("no chunk")?.to_string().parse()?;
    let node = network.nodes()?.remove(0);
    let status = limit(&network, &node, just_above(Level::Low, HOUR * hours_left()))?;
    // The gateway has read the sample.
    let before = status.traffic.month.served;

    // A new key is no new source.
    let mut read = 0;
    for _ in 0..3 {
        let mut greedy = Stranger::new(&network, &node, 2)?;
        while !is_short(greedy.read(chunk)) {
            read += MIB;
            assert!(read <= HOUR / 2 + MIB);
        }
    }
    assert!(read > HOUR / 3, "{read}");
    await_status(&node, "its count", |status| status.traffic.month.served == before + read)?;

    let mut greedy = Stranger::new(&network, &node, 2)?;
    let Some(Response::Custody(copy)) = Stranger::new(&network, &node, 3)?.fetch(chunk) else {
        panic!("another source is refused");
    };
    let custody::Response::Chunk(copy) = copy else { panic!() };
    let upload = Request::Write { address: chunk, nonce: Hash([0; 32]), chunk: Some(*copy) };
    let uploads = (0..HOUR / MIB).take_while(|_| greedy.ask(upload.clone()).is_some()).count();
    assert!(read + uploads as u64 * MIB < HOUR * 4 / 5, "{read} and {uploads}");
    assert!(matches!(Stranger::new(&network, &node, 4)?.read(chunk), Some(Response::Whole(_))));
    Ok(())
}

#[test]
fn a_new_client_that_its_tickets_node_shuts_out_is_told_so() {
    let network = start("--nodes 5 --elders 4");
    let node = network.nodes().unwrap().remove(0);
    let mut ticket: Ticket = network.dev().unwrap().ticket.parse().unwrap();
    ticket.peers = vec![Stranger::new(&network, &node, 2).unwrap().node];
    // Nothing is left for strangers, so all that they move is rubbish.
    let used = Status::read(&node.dir).unwrap().traffic.month.used;
    let usable = |limit: &u64| Allowance::new(Some(*limit), 0, 1).usable() > 2 * used + 50 * MIB;
    limit(&network, &node, (1..).map(|mib| mib * MIB).find(usable).unwrap()).unwrap();
    hours_left();
    let (address, runtime) = (Address([7; 32]), tokio::runtime::Runtime::new().unwrap());
    let causes = runtime.block_on(async {
        for _ in 0..1000 {
            let client = Client::connect(&ticket, None).await.unwrap();
            if let Err(cause) = client.locate(address).await {
                return [cause, client.read(address, None, 0).await.unwrap_err()];
            }
            client.close().await;
        }
        panic!("the address is never shut out");
    });
    for cause in causes {
        assert!(cause.to_string().contains("until the full hour"), "it is told: {cause}");
    }
    // The network is alive, so this is no reason to re-found it.
    let line = format!("steward refound --all --gather consents --ticket {ticket}");
    crate::shell::Shell::new().refuses(&line, "until the full hour");
}

/// What each of so many new clients draws from `node`, if it looks up sixteen addresses. Nodes of other sections are
/// strangers too, so their calls meanwhile are in the figure.
fn drawn_by_a_new_client(node: &Node, ticket: &Ticket, clients: u64) -> Result<u64> {
    let strangers = || {
        std::thread::sleep(Duration::from_secs(3));
        Status::read(&node.dir).map(|it| it.traffic.month.used - it.traffic.month.upkeep)
    };
    let before = strangers()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        for number in 0..clients {
            let client = Client::connect(ticket, None).await?;
            let addresses = (0..16).map(|it| Address::of_chunk(&(number * 16 + it).to_be_bytes()));
            futures_util::future::try_join_all(addresses.map(|it| client.locate(it))).await?;
            client.close().await;
        }
        anyhow::Ok(())
    })?;
    Ok((strangers()? - before) / clients)
}

#[test]
fn a_new_client_draws_little_more_than_a_handshake_from_its_tickets_only_node() -> Result<()> {
    let network = start_split("");
    network.come_to_rest()?;
    let node = network.nodes()?.remove(0);
    let mut ticket: Ticket = network.dev()?.ticket.parse()?;
    ticket.peers = vec![Stranger::new(&network, &node, 2)?.node];
    let drawn = drawn_by_a_new_client(&node, &ticket, 60)?;
    println!("{drawn} bytes each");
    ensure!(drawn < 14_000, "each has drawn {drawn} bytes");
    Ok(())
}

/// Gives each node a limit that leaves its readers about so many bytes an `hour`, whatever the date.
fn limit_hours(network: &Network, hour: u64) -> Result<()> {
    let hours = hours_left();
    network.nodes()?.iter().try_for_each(|node| {
        let used = Status::read(&node.dir)?.traffic.month.used;
        limit(network, node, just_above(Level::Low, used + hour * hours)).map(drop)
    })
}

#[test]
fn people_borrow_by_a_grant_that_writes_nothing_until_it_is_revoked_and_get_waits() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let (records, chunks) = network.fill(1, MIB, 5)?;
    let chunk = chunks.first().context("no chunk")?.to_string().parse()?;
    let (steward, ticket) = (network.dir().join("steward"), network.dev()?.ticket);
    let steward = steward.to_str().unwrap();
    let grant = network.run(&["steward", "grant", "--read-only", "--dir", steward])?;
    let (grant, shell) = (grant.trim(), crate::shell::Shell::new());
    shell.write("page", "a page");
    shell.refuses(
        &format!("put page --ticket {ticket} --grant {grant}"),
        "only for a gateway's reads",
    );
    limit_hours(&network, 100 * MIB)?;

    let runtime = tokio::runtime::Runtime::new()?;
    let connect = || anyhow::Ok(runtime.block_on(Client::connect(&ticket.parse()?, None))?);
    let (stranger, gateway) = (connect()?, connect()?);
    gateway.show_grant(grant.parse()?)?;
    let read =
        |client: &Client, class| runtime.block_on(client.read_as(class, chunk, None, 1 << 20));
    let exhaust = |client, class| (0..2000).find_map(|_| read(client, class).err());
    assert!(matches!(exhaust(&stranger, Class::Person), Some(Error::Allowance { .. })));
    assert!(matches!(exhaust(&gateway, Class::Bulk), Some(Error::Allowance { .. })));
    for _ in 0..10 {
        assert_eq!(read(&gateway, Class::Person)?.len() as u64, MIB);
    }
    // As for a version, a register or a takedown.
    let unclassed = |client: &Client| runtime.block_on(client.read(chunk, None, 1 << 20));
    assert_eq!(unclassed(&gateway)?.len() as u64, MIB);
    wait_until("the gateway's figures", || {
        exhaust(&gateway, Class::Bulk);
        let left = gateway.traffic_left();
        Ok(left.bulk_wait.is_some()
            && left.month_percent.is_some()
            && left.reserve_percent.is_some())
    })?;

    network.run(&["steward", "revoke", grant, "--dir", steward, "--ticket", &ticket, "--yes"])?;
    wait_until("the end of its reserve", || {
        let is_refused = matches!(exhaust(&gateway, Class::Person), Some(Error::Allowance { .. }));
        Ok(is_refused && gateway.traffic_left().reserve_percent.is_none())
    })?;

    // A new hour must not begin before it has been refused.
    hours_left();
    exhaust(&stranger, Class::Person);
    let get = shell.spawn(&format!("get {} -o copy --ticket {ticket}", records[0].link), "get.log");
    get.says("allowances of traffic are used up").map(drop)
}

/// The cache is off, so that a few records stand for many uncached ones.
#[test]
fn a_person_reads_while_and_after_a_crawler_takes_the_hour() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --cache-mib 0");
    let (records, _) = network.fill(8, MIB, 7)?;
    let (crawled, opened) = records.split_at(4);
    limit_hours(&network, 100 * MIB)?;
    let from = |host| anyhow::Ok(network.gateway()?.called_from([127, 0, 0, host].into()));
    let (crawler, person) = (from(2)?, from(3)?);
    let mut opened = opened.chunks(1).cycle();
    let mut open = || assert_eq!(person.check(opened.next().unwrap()), []);
    // The gateway has 350 MiB of an hour. A new one may begin meanwhile.
    let (mut refusals, mut turns) = (0, 0..1000);
    while refusals < 100 {
        let turn = turns.next().context("the crawler is never refused")?;
        for failure in crawler.check(crawled) {
            let Failure::Miss(why) = failure else { panic!("{failure}") };
            refusals += usize::from(why.starts_with("429") && why.contains("allowance"));
        }
        if turn % 20 == 0 {
            open();
        }
    }
    (0..8).for_each(|_| open());
    Ok(())
}

fn is_short(answer: Option<Response>) -> bool {
    matches!(answer, Some(Response::Refused(Refusal::Allowance { .. })))
}

/// One who calls a node from an address of its own, with a new key.
struct Stranger {
    transport: Transport,
    runtime: tokio::runtime::Runtime,
    node: Peer,
}

impl Stranger {
    fn new(network: &Network, node: &Node, number: u8) -> Result<Self> {
        let Status { key, sockets, .. } = Status::read(&node.dir)?;
        let node = Peer { key: key.parse()?, reach: Reach { sockets, relay: None }.into() };
        let genesis = network.dev()?.ticket.parse::<Ticket>()?.genesis;
        let mut key = [0; 32];
        getrandom::fill(&mut key).unwrap();
        let config = Config::client(sectionstore_protocol::Network::new(genesis)?, key.into(), &[]);
        let config = Config { listen: (Ipv4Addr::new(127, 0, 0, number), 0).into(), ..config };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { transport: runtime.block_on(Transport::bind(config))?, runtime, node })
    }

    /// None if the node does not answer.
    fn ask(&mut self, request: Request) -> Option<Response> {
        let (to, call) = (self.node.clone(), Call { known: Default::default(), request });
        self.runtime.block_on(async {
            let timeout = Duration::from_secs(10);
            self.transport.execute(NetOp::Call { id: CallId(0), to, call, timeout });
            loop {
                if let Incoming::Result(_, result) = self.transport.next().await {
                    return result.ok().map(|reply| reply.response);
                }
            }
        })
    }

    fn read(&mut self, address: Address) -> Option<Response> {
        self.ask(Request::Read { address, range: None })
    }

    fn fetch(&mut self, address: Address) -> Option<Response> {
        self.ask(custody::Request::Fetch { address, need: Need::Spare }.into())
    }
}

//! Tickets that last, revocation, and replacing a stolen key.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{Address, Map, Node, wait_for, wait_until};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::notice::{List, StewardKey, StewardNotice, Swap};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::testing::steward_notice;
use sectionstore_protocol::wire::{Call, Request};
use sectionstore_protocol::{Grant, Network, Notices, Prefix, Ticket, codec};
use serde_json::Value;

use crate::by_hand::{await_adults, join};
use crate::shell::{Job, Shell, free_port, is_private};
use crate::transfer::destroy;
use crate::{start, start_split};

/// All that a command which must fail prints on standard error.
fn failure(shell: &Shell, line: &str) -> String {
    shell.run(line).expect_err(line).to_string()
}

fn http_status(url: &str) -> Result<String> {
    let flags = ["-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", url];
    Ok(String::from_utf8(Command::new("curl").args(flags).output()?.stdout)?)
}

fn status_of(dir: &std::path::Path) -> Result<Value> {
    Ok(serde_json::from_slice(&fs::read(dir.join("status.json"))?)?)
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s45_a_ticket_an_invite_and_a_sleeper_get_in_when_all_that_they_knew_has_gone() -> Result<()> {
    let (shell, address) = (Shell::new(), format!("127.0.0.1:{}", free_port()));
    let ticket = shell.run(&format!("steward init --address {address} --elders 4 --spares 0"))?;
    let contact = format!("--listen {address} --stable-contact");
    let invite = || shell.run("steward invite");
    let grow = |names: &[&str]| -> Result<Vec<Job>> {
        names.iter().map(|name| Ok(join(&shell, name, &invite()?))).collect()
    };
    let founder = shell.spawn(&format!("node --dir founder {contact}"), "founder.log");
    let (old, sleepers) = (["old1", "old2", "old3", "old4"], ["sleeper", "helped"]);
    let (_old, asleep, unused) = (grow(&old)?, grow(&sleepers)?, invite()?);
    await_adults(&shell, &ticket, 7)?;
    shell.write("grant", shell.run("steward grant")?);
    shell.write("scan", "a page of the census");
    let link = shell.run(&format!("put scan --ticket {ticket} --grant grant"))?;
    for (job, left) in asleep.into_iter().zip([6, 5]) {
        job.end(Signal::TERM)?;
        await_adults(&shell, &ticket, left)?;
    }

    let _new = grow(&["new1", "new2", "new3", "new4", "new5"])?;
    await_adults(&shell, &ticket, 10)?;
    for name in old.into_iter().chain(["founder"]) {
        shell.run(&format!("node leave --dir {name}"))?;
    }
    founder.says("stopped")?;
    drop(founder);
    let stayed = await_adults(&shell, &ticket, 5)?.adults();
    let fresh = shell.run(&format!("status --fresh-ticket --ticket {ticket}"))?;

    // While no contact answers, only a fresh ticket helps.
    let reader = Shell::new();
    let gateway = reader.spawn(&format!("gateway --listen 127.0.0.1:0 --ticket {ticket}"), "log");
    let readyz = format!("{}/readyz", gateway.says("http://")?);
    let _sleeper = shell.spawn("node --dir sleeper", "sleeper.log");
    let _helped = shell.spawn(&format!("node --dir helped --ticket {fresh}"), "helped.log");
    // No count of adults lasts: the sleeper may hear the way from its old neighbour a moment later.
    let mut status = wait_for("its status", || status_of(&shell.path("helped")))?;
    let helped: Address = serde_json::from_value(status["address"].take())?;
    wait_for("the helped node", || {
        let map: Map = serde_json::from_value(shell.json(&format!("status --ticket {fresh}"))?)?;
        let adults = map.adults();
        ensure!(adults.contains(&helped) && adults.is_superset(&stayed), "{map:?}");
        ensure!(map.elders().is_subset(&adults), "{map:?}");
        Ok(())
    })?;
    assert_eq!(http_status(&readyz)?, "503");

    // Another machine, with another key, takes over the contact's address.
    shell.write("heir.invite", invite()?);
    let heir = format!("node --dir heir --invite heir.invite --ticket {fresh} {contact}");
    let (_heir, _late) = (shell.spawn(&heir, "heir.log"), join(&shell, "late", &unused));
    await_adults(&shell, &fresh, 9)?;
    let read = Shell::new().run(&format!("get {link} -o - --ticket {ticket}"))?;
    assert_eq!(read, "a page of the census");
    wait_until("the gateway is ready", || Ok(http_status(&readyz)? == "200"))
}

#[test]
fn s48_the_root_undoes_false_relays_and_withdrawals_and_voids_what_the_thief_has_issued()
-> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let (shell, dev) = (Shell::of(&network), network.dir());
    let roster: Value = serde_json::from_slice(&fs::read(dev.join("dev.json"))?)?;
    let (steward, ticket) = (dev.join("steward"), roster["ticket"].as_str().unwrap());
    let steward = format!("--dir {}", steward.display());
    shell.script(&format!("mv {}/steward/root-key safe", dev.display()))?;
    shell.write("scan", "a page of the census");
    let link = shell.run("put scan")?;
    shell.write("private", "a letter that must not be read");
    let private = shell.run("put private")?;
    shell.run(&format!("steward withdraw {private} {steward} --yes"))?;
    let is_refused = |link: &str| {
        let said = shell.run(&format!("get {link} -o -")).err().map(|error| error.to_string());
        Ok(said.is_some_and(|said| said.contains("taken down")))
    };

    shell.script(&format!("cp -a {}/steward loot", dev.display()))?;
    shell.run(&format!("steward withdraw {link} --dir loot --yes"))?;
    shell.write("theirs", shell.run("steward grant --dir loot")?);
    let intruder = join(
        &shell,
        "intruder",
        &shell.run(&format!("steward invite --dir loot --ticket {ticket}"))?,
    );
    await_adults(&shell, ticket, 8)?;
    let key: StewardKey =
        codec::from_word("stewardkey", &fs::read_to_string(shell.path("loot/key"))?)?;
    let relays = vec![Relay { socket: "127.0.0.1:9".parse()?, key: key.issuer.key }];
    let so_far = fs::read_to_string(shell.path("loot/ticket"))?.trim().parse::<Ticket>()?.notices;
    let lie = StewardNotice { relays, ..so_far.steward().clone() };
    let id = Network::new(ticket.parse::<Ticket>()?.genesis)?;
    let lie = steward_notice(&id, &key.secret, (0, u64::MAX), &lie);
    shell.write("lie", codec::to_word("notice", &Notices::newest(&id, [&so_far, &lie])));
    shell.run("steward announce lie")?;
    let all_have = |relays: usize| {
        wait_for("every node has heard", || {
            for node in roster["nodes"].as_array().unwrap() {
                let status = status_of(node["dir"].as_str().unwrap().as_ref())?;
                ensure!(status["relays"].as_array().unwrap().len() == relays, "{status}");
            }
            Ok(())
        })
    };
    all_have(1)?;
    wait_until("the record is hidden", || is_refused(&link))?;

    // Neither command builds on the thief's notice, which the new key would then sign again.
    let again = format!("steward withdraw --again {steward} --yes");
    assert!(failure(&shell, &again).contains("if the key is stolen"));
    let none = format!("steward relays --none {steward}");
    assert!(failure(&shell, &none).contains("if the key is stolen"));
    assert!(failure(&shell, &format!("{none} --overrule")).contains("the highest number"));
    let replace = format!("steward replace-key steward {steward}");
    shell.refuses(&format!("{replace} --yes"), "needs the root key");
    assert!(
        failure(&shell, &format!("{replace} --root-key safe")).contains("Of 8 members, 1 are not")
    );
    assert!(failure(&shell, &format!("{replace} --root-key safe --yes")).contains("add --lift"));
    shell.run(&format!("{replace} --root-key safe --yes --lift"))?;
    all_have(0)?;
    intruder.says("has been revoked")?;
    await_adults(&shell, ticket, 7)?;

    assert!(failure(&shell, "steward announce lie").contains("later notice"));
    assert!(failure(&shell, "steward relays --none --dir loot").contains("the root has replaced"));
    shell.write("more", "another page");
    assert!(failure(&shell, "put more --grant theirs").contains("has been revoked"));
    shell.run("put more")?;
    assert_eq!(shell.run(&format!("get {link} -o -"))?, "a page of the census");
    wait_until("the steward's own withdrawal holds", || is_refused(&private))?;
    shell.run(&format!("dev add 1 --dir {}", dev.display()))?;
    await_adults(&shell, ticket, 8)?;
    all_have(0)?;
    wait_for("a clean audit", || shell.run("audit")).map(drop)
}

/// In 0.2.0 the honest nodes had deleted their copies 19 s after the thief began.
#[test]
fn a_thief_who_surrounds_a_record_and_then_vanishes_destroys_nothing() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --spares 0");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    let (ticket, honest) = (network.dev()?.ticket, network.nodes()?);
    // An honest node that is as near to the record as the thieves would stay among its holders.
    let near =
        |text: &str| Prefix::of(&sectionstore_protocol::Address::of_chunk(text.as_ref()), 12);
    let is_free =
        |text: &String| !honest.iter().any(|it| it.address.starts_with(&near(text).to_string()));
    let text = (1..).map(|page| format!("page {page} of the census")).find(is_free).unwrap();
    shell.write("scan", &text);
    let (link, record, around) = (shell.run("put scan")?, Address::of(text.as_ref()), near(&text));
    network.await_copies(&[record].into(), 5)?;

    let invites = format!("steward invite --count 5 --section /{around} --ticket {ticket}");
    let invites = shell.run(&format!("{invites} --dir {}", steward.display()))?;
    let names = ["thief1", "thief2", "thief3", "thief4", "thief5"];
    let thieves = names.iter().zip(invites.lines()).map(|(name, i)| join(&shell, name, i));
    let thieves = Vec::from_iter(thieves);
    let holders = await_adults(&shell, &ticket, 12)?.holders(&record);
    assert!(honest.iter().all(|node| !holders.contains(&node.address)));
    let copies = format!("find thief?/chunks -name {record}");
    assert_eq!(shell.script(&copies)?.lines().count(), 5);
    // What is shown is that nothing happens, so there is no condition to wait for.
    std::thread::sleep(Duration::from_secs(20));
    assert!(network.census()?.copies(&record).len() >= 5);

    drop(thieves);
    let read = wait_for("the record", || shell.run(&format!("get {link} -o -")))?;
    assert_eq!(read, text);
    Ok(())
}

#[test]
fn grants_and_invites_are_revoked_and_an_invite_is_issued_again() -> Result<()> {
    let network = start("--nodes 6 --elders 4");
    let (shell, dev) = (Shell::of(&network), network.dir());
    let roster: Value = serde_json::from_slice(&fs::read(dev.join("dev.json"))?)?;
    let ticket = roster["ticket"].as_str().unwrap();
    shell.script(&format!("ln -s {}/steward steward", dev.display()))?;
    let gateway = roster["gateways"][0]["url"].as_str().unwrap();
    shell.run(&format!("steward contacts {}", gateway.trim_start_matches("http://")))?;

    // The invite's own ticket names only a node that has gone, so the gateway lets it in.
    let mut stale: Ticket = ticket.parse()?;
    stale.peers.truncate(1);
    stale.peers[0].key.0 = stale.genesis.root.0;
    let key = shell.run("node key --dir ada")?;
    assert!(is_private(&shell.path("ada/node-key")));
    let invite =
        format!("steward invite --label Ada --zone north --node-key {key} --ticket {stale}");
    let invite = shell.run(&invite)?;
    shell.refuses(&format!("node --dir thief --invite {invite}"), "another node key");
    let ada = join(&shell, "ada", &invite);
    await_adults(&shell, ticket, 7)?;
    assert!(!shell.path("ada/node-key").exists());
    let address = status_of(&shell.path("ada"))?["address"].as_str().unwrap().to_owned();
    assert!(shell.run(&format!("steward ledger {address:.8}"))?.contains("Ada, zone north"));

    shell.write("grant", shell.run("steward grant --label Ben --name maps")?);
    shell.write("scan", "a page of the census");
    let link = shell.run("put scan --grant grant")?;
    assert!(failure(&shell, "steward revoke grant").contains("add --yes"));
    shell.refuses("steward revoke Cyd --yes", "no label or address in the ledger");
    shell.run("steward revoke grant --yes")?;
    let refused = |number: &mut u32| {
        *number += 1;
        shell.write("more", format!("page {number}"));
        shell.run("put more --grant grant").is_err_and(|e| e.to_string().contains("been revoked"))
    };
    let mut number = 0;
    wait_until("the grant is refused", || Ok(refused(&mut number)))?;
    assert!(failure(&shell, "put scan --into maps --grant grant").contains("been revoked"));
    assert_eq!(shell.run(&format!("get {link} -o -"))?, "a page of the census");

    let again = shell.run("steward reissue Ada --yes")?;
    ada.says("has been revoked")?;
    let _again = join(&shell, "new-disk", &again);
    wait_until(
        "the new disk is in",
        || Ok(status_of(&shell.path("new-disk"))?["zone"] == "north"),
    )?;
    let entries = shell.json("steward ledger Ada")?["entries"].clone();
    assert!(entries[0]["revoked"].is_string() && entries[1]["revoked"].is_null(), "{entries}");
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_by_its_voucher() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    let grant: Grant = shell.run("steward grant")?.parse()?;
    shell.write("grant", grant.to_string());
    shell.write("scan", "a page of the census");
    shell.run("put scan --grant grant")?;
    network.await_copies(&[Address::of(b"a page of the census")].into(), 7)?;
    let elders = network.settle_seats()?.elders();
    let mut others = network.nodes()?;
    let last = others.remove(others.iter().position(|it| !elders.contains(&it.address)).unwrap());
    let address = sectionstore_protocol::Address::of_chunk(b"a page of the census");
    let is_in_journal = |wanted: [u8; 32]| {
        Ok(fs::read(last.dir.join("journal.redb"))?.windows(32).any(|bytes| bytes == wanted))
    };
    wait_until("it has a voucher", || is_in_journal(address.0))?;
    shell.run("steward revoke grant --yes")?;
    // A later write shows that the voucher's has ended.
    wait_until("it has the revocation", || is_in_journal(grant.public().0))?;
    network.kill(&last)?;
    network.settle()?;
    shell.run(&format!("steward revoke {} --yes", last.address))?;

    others.iter().try_for_each(|node| network.kill(node))?;
    for node in &others {
        fs::remove_file(node.dir.join("chunks").join(address.to_string()))?;
        fs::remove_file(node.dir.join("index"))?;
    }
    network.restart(&others)?;
    network.settle()?;
    network.restart(std::slice::from_ref(&last))?;
    let has = |node: &&Node| node.dir.join("chunks").join(address.to_string()).exists();
    wait_until("the last copy is handed over", || Ok(others.iter().filter(has).count() >= 5))?;
    assert!(!network.map()?.adults().contains(&last.address));
    Ok(())
}

/// An honest client refuses by itself, so the thief's does not ask for the list.
#[test]
fn revoked_grant_without_quorum() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(&format!("ln -s {}/steward steward; date > old", network.dir().display()))?;
    let grant: Grant = shell.run("steward grant")?.parse()?;
    shell.write("thief", grant.to_string());
    shell.run("put old --grant thief")?;
    let elders = network.settle()?.elders().into_iter().take(2);
    let dead = elders.map(|elder| network.node(&elder)).collect::<Result<Vec<_>>>()?;
    let ticket: Ticket = network.dev()?.ticket.parse()?;
    dead.iter().try_for_each(|node| network.kill(node))?;
    shell.delivers("steward revoke thief --yes")?;
    // A revocation holds "within seconds".
    std::thread::sleep(Duration::from_secs(5));

    let junk = Vec::from_iter((0..30).map(|number| format!("junk {number}")));
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = sectionstore_client::Client::connect(&ticket, None).await?;
        let writes = junk.iter().map(|bytes| {
            let address = sectionstore_protocol::Address::of_chunk(bytes.as_bytes());
            let chunk = Chunk {
                stamp: grant.stamp(client.network(), address),
                bytes: bytes.clone().into(),
            };
            tokio::time::timeout(Duration::from_secs(10), client.write(address, chunk, false))
        });
        futures_util::future::join_all(writes).await;
        anyhow::Ok(())
    })?;
    let census = network.census()?;
    let stored = junk.iter().filter(|it| !census.copies(&Address::of(it.as_bytes())).is_empty());
    assert_eq!(stored.count(), 0);

    network.restart(&dead)?;
    wait_for("a quorum", || shell.run("put old"))?;
    assert!(failure(&shell, "put old --grant thief").contains("been revoked"));
    Ok(())
}

/// The second revocation is only signed. Its notice gets in by the new nodes' invites, without its list.
#[test]
fn nodes_that_join_while_a_list_is_nowhere_take_writes_and_refuse_what_was_revoked() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, ticket) = (Shell::of(&network), network.dev()?.ticket);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    for grant in ["first", "second"] {
        shell.write(grant, shell.run("steward grant")?);
    }
    shell.run("steward revoke first --yes")?;
    let is_revoked = || {
        let said = shell.script("date +%s%N > new; ! sectionstore put new --grant first 2>&1");
        Ok(said.is_ok_and(|said| said.contains("been revoked")))
    };
    wait_until("the revocation", is_revoked)?;
    shell.script("env -u SECTIONSTORE_TICKET sectionstore steward revoke second --yes")?;
    // One old holder would do, as the others would then get the chunk by repair.
    let record = Address::of(b"a page of the census");
    let around = Prefix::of(&record.to_string().parse()?, 12);
    let invites = shell.run(&format!("steward invite --count 5 --section /{around}"))?;
    let new = ["a", "b", "c", "d", "e"].iter().zip(invites.lines());
    let _new = Vec::from_iter(new.map(|(name, invite)| join(&shell, name, invite)));
    await_adults(&shell, &ticket, 10)?;
    shell.write("scan", "a page of the census");
    shell.run("put scan")?;
    wait_until("the same refusal", is_revoked)
}

/// The section adopts a thief's notice for its revocation, and he keeps its list of withdrawals back.
#[test]
fn reads_go_on_while_an_adopted_list_of_withdrawals_is_nowhere() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, mut ticket) = (Shell::of(&network), network.dev()?.ticket.parse::<Ticket>()?);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    shell.write("scan", "scan");
    let scan = shell.run("put scan")?;
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    let ((revoked, pieces), nowhere) = (List::new([[7; 32]]), List::new([[8; 32]]).0);
    let change = |it: &mut StewardNotice| (it.revoked, it.withdrawn) = (revoked, nowhere);
    let mut notices = std::mem::take(&mut ticket.notices);
    notices.amend_steward(&Network::new(ticket.genesis.clone())?, &key.secret, change)?;
    notices.add_pieces(&pieces);
    let runtime = tokio::runtime::Runtime::new()?;
    let client = runtime.block_on(sectionstore_client::Client::connect(&ticket, None))?;
    runtime.block_on(client.announce(notices.clone()))?;
    wait_until("the adoption", || {
        Ok(runtime.block_on(client.sections())?[0].notices.versions().steward
            == notices.versions().steward)
    })?;
    network.settle()?;
    wait_until("a read", || Ok(Shell::of(&network).run(&format!("get {scan} -o -"))? == "scan"))
}

/// The steward's command hands its lists to eight nodes, however many sections there are.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_withdrawal_that_one_node_is_given_reaches_every_section() -> Result<()> {
    let network = start_split("--gateways 0");
    let (shell, ticket) = (Shell::of(&network), network.dev()?.ticket.parse::<Ticket>()?);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    let ((list, pieces), mut notices) = (List::new([[7; 32]]), ticket.notices.clone());
    let id = Network::new(ticket.genesis.clone())?;
    notices.amend_steward(&id, &key.secret, |notice| notice.withdrawn = list)?;
    notices.add_pieces(&pieces);
    let runtime = tokio::runtime::Runtime::new()?;
    let client = runtime.block_on(sectionstore_client::Client::connect(&ticket, None))?;
    ensure!(runtime.block_on(client.sections())?.len() > 1, "there is only one section");
    let gift = Swap { gives: notices.clone(), ..Swap::default() };
    let call = Call { known: Default::default(), request: Request::Notices(gift.into()) };
    runtime.block_on(client.call_peer(ticket.peers[0].clone(), call, Duration::from_secs(30)))?;
    // A section adopts a list only once an elder has it.
    wait_until("the adoption by every section", || {
        let sections = runtime.block_on(client.sections())?;
        Ok(sections.iter().all(|it| it.notices.versions().steward == notices.versions().steward))
    })
}

/// The second withdrawal is signed but not handed over, as when the command is killed. Its notice gets
/// in by a ticket, without its list.
#[test]
fn withdrawn_served_by_new_nodes() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, ticket) = (Shell::of(&network), network.dev()?.ticket);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    let [first, other] = ["first", "other"].map(|file| {
        shell.write(file, file);
        shell.run(&format!("put {file}")).unwrap()
    });
    shell.run(&format!("steward withdraw {first} --yes"))?;
    let mut later: Ticket = shell.script("cat steward/ticket")?.parse()?;
    let id = Network::new(later.genesis.clone())?;
    let nowhere = List::new([sectionstore_protocol::Address::of_chunk(b"first").0, [7; 32]]).0;
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    // A node that joins now goes through an entry, so the section has adopted all that came before.
    let _before = join(&shell, "before", &shell.run("steward invite")?);
    await_adults(&shell, &ticket, 6)?;
    later.notices.amend_steward(&id, &key.secret, |notice| notice.withdrawn = nowhere)?;
    wait_until("the later notice", || {
        shell.run(&format!("status --ticket {later}"))?;
        let fresh: Ticket = Shell::of(&network).run("status --fresh-ticket")?.parse()?;
        Ok(fresh.notices.versions() == later.notices.versions())
    })?;

    // These become all of the first record's holders.
    let around = Prefix::of(&Address::of(b"first").to_string().parse()?, 12);
    let invites = shell.run(&format!("steward invite --count 5 --section /{around}"))?;
    let new = ["a", "b", "c", "d", "e"].iter().zip(invites.lines());
    let _new = Vec::from_iter(new.map(|(name, invite)| join(&shell, name, invite)));
    await_adults(&shell, &ticket, 11)?;
    let copies = format!("find ?/chunks -name {}", Address::of(b"first"));
    wait_until("their copies", || Ok(shell.script(&copies)?.lines().count() == 5))?;
    assert!(Shell::of(&network).run(&format!("get {first} -o -")).is_err(), "it is served");
    assert_eq!(shell.run(&format!("get {other} -o -"))?, "other");
    Ok(())
}

#[test]
fn the_services_key_is_replaced_while_a_thief_has_the_stewards() -> Result<()> {
    let network = start("--nodes 1 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(&format!(
        "ln -s {}/steward steward; cp -rL steward loot",
        network.dir().display()
    ))?;
    shell.write("theirs", shell.run("steward grant --dir loot")?);
    // The thief's list is nowhere, as its notice comes in by a ticket.
    shell
        .script("env -u SECTIONSTORE_TICKET sectionstore steward revoke theirs --dir loot --yes")?;
    let signed: Notices = codec::from_word("notice", &shell.script("cat loot/notice")?)?;
    let carrier = Ticket { notices: signed.brief(), ..shell.script("cat loot/ticket")?.parse()? };
    wait_until("the thief's notice", || {
        shell.run(&format!("status --ticket {carrier}"))?;
        let ticket: Ticket = shell.run("status --fresh-ticket --map-dir other")?.parse()?;
        Ok(ticket.notices.versions().steward.number > 0)
    })?;
    let said = shell.delivers("steward replace-key service --yes")?;
    assert!(said.contains("is with 1 node") && said.contains("stolen too"), "{said}");
    Ok(())
}

#[test]
fn a_withdrawal_is_refused_while_a_collection_cannot_be_read_unless_it_is_forced() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().display());
    shell.script(&format!("ln -s {dir}/steward steward; mkdir a b"))?;
    shell.script("echo shared | tee a/bagit.txt > b/bagit.txt; echo private > a/scan")?;
    let (bad, good) = (shell.run("put a")?, shell.run("put b")?);
    let manifest = good.parse::<sectionstore_client::Link>()?.top()[0];
    // `put` ends with four copies, and repair would spread a fifth that came late.
    let manifest = [manifest.into()].into();
    network.await_copies(&manifest, 5)?;
    destroy(&network, &manifest)?;
    let withdraw = format!("steward withdraw {bad} --spare {good} --yes");
    shell.refuses(&withdraw, "add --force");
    assert_eq!(shell.run("steward withdraw --list")?, "Nothing is withdrawn.");
    let done = shell.json(&format!("{withdraw} --force"))?;
    assert!(
        done["warnings"][0].as_str().is_some_and(|w| w.contains("less may be spared")),
        "{done}"
    );
    Ok(())
}

#[test]
fn a_wrong_key_or_notice_is_refused_and_changes_nothing() -> Result<()> {
    let (shell, other) = (Shell::new(), Shell::new());
    let init = format!("steward init --address 127.0.0.1:{}", free_port());
    let (ticket, foreign) = (shell.run(&init)?, other.run(&init)?);
    let grant = other.run("steward grant")?;
    let files = || shell.script("cat steward/{key,ledger,notice,ticket}");
    let (before, theirs) = (files()?, other.path("steward").display().to_string());
    let replace = "steward replace-key steward --yes";
    shell.refuses(&format!("{replace} --root-key {theirs}.root-key"), "another network's");
    shell.refuses(&format!("{replace} --root-key steward/key"), "no rootkey");
    shell.refuses(&format!("{replace} --ticket {foreign}"), "another network's");
    shell.refuses(&format!("steward revoke {grant} --yes"), "another network's");
    shell.refuses(&format!("steward announce {theirs}/notice --ticket {ticket}"), "not signed by");
    shell.refuses(&format!("steward announce steward/ticket --ticket {ticket}"), "no notice");
    shell.refuses("steward contacts http://archive.example", "a host and a port");
    shell.refuses("steward contacts a:1 b:1 c:1 d:1 e:1 f:1", "at most 5");
    shell.refuses(&format!("node --dir founder --ticket {foreign}"), "another network");
    assert_eq!(files()?, before);

    // A line that a loss of power has cut short, and a key that is lost.
    shell.script("printf '{\"kind\":\"inv' >> steward/ledger; rm steward/key")?;
    shell.refuses("steward grant", "replace-key");
    shell.run(replace)?;
    shell.run("steward replace-key service --yes")?;
    shell.run("steward grant --label Ben")?;
    assert_eq!(shell.run("steward ledger")?.lines().count(), 2);
    let notices: Notices = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    let keys = [notices.root().steward, notices.root().service];
    assert!(keys.iter().all(|key| key.is_some_and(|key| key.epoch == 1)));
    Ok(())
}

/// Each try begins with the few adults nearest to a random address.
#[test]
fn notices_are_fetched_although_the_first_adults_that_are_asked_are_dead() -> Result<()> {
    let network = start("--nodes 12 --elders 4 --gateways 0");
    let (runtime, ticket) = (tokio::runtime::Runtime::new()?, network.dev()?.ticket.parse()?);
    let client = runtime.block_on(sectionstore_client::Client::connect(&ticket, None))?;
    runtime.block_on(client.fetch_notices())?;
    network.nodes()?[1..].iter().try_for_each(|node| network.kill(node))?;
    let tries = futures_util::future::try_join_all((0..24).map(|_| client.fetch_notices()));
    Ok(runtime.block_on(tries).map(drop)?)
}

/// Saves and withdraws `letter`. Gives its link, and a publisher who has that file and has heard nothing.
fn withdraw_letter(network: &sectionstore_lab::Network) -> Result<(String, Shell)> {
    let (steward, publisher) = (Shell::of(network), Shell::of(network));
    publisher.script("echo letter > letter; echo scan > scan")?;
    let (link, dir) = (publisher.run("put letter")?, network.dir().display());
    steward.run(&format!("steward withdraw {link} --yes --dir {dir}/steward"))?;
    Ok((link, publisher))
}

#[test]
fn put_does_not_go_by_old_takedowns_because_the_nodes_were_silent_for_a_while() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let ((_, publisher), nodes) = (withdraw_letter(&network)?, network.nodes()?);
    nodes.iter().try_for_each(|node| network.pause(node))?;
    let said = std::thread::scope(|scope| {
        let put = scope.spawn(|| publisher.run("put letter"));
        std::thread::sleep(Duration::from_secs(7));
        nodes.iter().try_for_each(|node| network.resume(node)).map(|()| put.join().unwrap())
    })?;
    let said = said.expect_err("it says that a withdrawn record is saved").to_string();
    assert!(said.contains("taken down") || said.contains("no node of the network"), "{said}");
    Ok(())
}

/// The notice of a killed `steward withdraw` has spread, and its list has not.
#[test]
fn put_and_audit_know_of_earlier_takedowns_while_the_newest_list_is_nowhere() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (link, publisher) = withdraw_letter(&network)?;
    let read = |file| fs::read_to_string(network.dir().join("steward").join(file));
    let mut ticket: Ticket = read("ticket")?.trim().parse()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let client = runtime.block_on(sectionstore_client::Client::connect(&ticket, None))?;
    wait_until("the adoption", || {
        Ok(!runtime.block_on(client.sections())?[0].notices.withdrawn().pieces().is_empty())
    })?;
    runtime.block_on(client.close());
    let key: StewardKey = codec::from_word("stewardkey", &read("key")?)?;
    let change = |it: &mut StewardNotice| it.withdrawn = List::new([[8; 32]]).0;
    ticket.notices.amend_steward(&Network::new(ticket.genesis.clone())?, &key.secret, change)?;
    publisher.write("later", ticket.to_string());
    publisher.refuses("put letter --ticket later", "taken down");
    publisher.run("put scan --ticket later")?;
    let report = wait_for("an audit", || publisher.run(&format!("audit {link} --ticket later")))?;
    assert!(report.contains("TAKEN DOWN"), "{report}");
    Ok(())
}

#[test]
fn put_does_not_say_saved_of_what_was_taken_down_while_it_ran() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, steward, dir) = (Shell::of(&network), Shell::of(&network), network.dir().display());
    let first = crate::transfer::random(1 << 20);
    shell.write("first", &first);
    steward.write("first", &first);
    let feed = "(cat first; until [ -e go ]; do sleep 0.1; done; echo rest) | sectionstore put -";
    let put = shell.start(shell.bash(&format!("{feed} || true; echo ended")), "put.log");
    network.await_copies(&[Address::of(&first)].into(), 5)?;
    let link = steward.run("put first")?;
    steward.run(&format!("steward withdraw {link} --yes --dir {dir}/steward"))?;
    network.settle()?;
    shell.write("go", "");
    put.says("ended")?;
    assert_eq!((put.count("Saved"), put.count("taken down")), (0, 1));
    Ok(())
}

#[test]
fn get_names_every_path_that_it_leaves_out() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; echo scan > box/scan; echo letter | tee box/first > box/second")?;
    let link = shell.run("put box")?;
    withdraw_letter(&network)?;
    let said = wait_for("the withdrawal", || {
        shell.script(&format!("rm -rf out; ! sectionstore get {link} -o out 2>&1"))
    })?;
    assert!(said.contains("out/first") && said.contains("out/second"), "{said}");
    Ok(())
}

#[test]
fn a_link_is_searched_only_once_for_the_same_withdrawals() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box other; echo 1 >box/a; echo 2 >other/b; echo 3 >unrelated")?;
    let [link, other]: [sectionstore_client::Link; 2] =
        [shell.run("put box")?.parse()?, shell.run("put other")?.parse()?];
    let (unrelated, dir) = (shell.run("put unrelated")?, network.dir().display());
    shell.run(&format!("steward withdraw {unrelated} --yes --dir {dir}/steward"))?;
    let ticket = network.dev()?.ticket.parse()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = sectionstore_client::Client::connect(&ticket, None).await?;
        client.fetch_notices().await?;
        let now = client.takedowns().await?;
        client.ensure_not_withdrawn(&link, &now).await?;
        let blind = client.reading_from(sectionstore_client::testing::Memory::new(1 << 20));
        blind.ensure_not_withdrawn(&link, &now).await?;
        assert!(blind.ensure_not_withdrawn(&other, &now).await.is_err());
        Ok(())
    })
}

#[test]
fn revoke_names_a_section_that_has_not_adopted_it_and_succeeds_only_once_that_has() -> Result<()> {
    let network = start_split("--gateways 0");
    let map = network.settle()?;
    let shell = Shell::of(&network);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    shell.run("steward grant --label thief")?;
    let last = map.sections.iter().max_by_key(|it| it.prefix.to_string()).unwrap();
    let elders = last.elders.iter().take(2).map(|elder| network.node(elder));
    let elders = elders.collect::<Result<Vec<_>>>()?;
    elders.iter().try_for_each(|node| network.kill(node))?;

    // On a busy machine the first section may miss so short a wait too.
    let named = format!("may still take what is revoked: /{}.", last.prefix);
    wait_until("the section to be named", || {
        Ok(failure(&shell, "steward revoke thief --yes --patience 3").contains(&named))
    })?;
    shell.run("steward invite --label Ada")?;
    wait_until("`reissue` to say that it has made no invite", || {
        Ok(failure(&shell, "steward reissue Ada --yes --patience 3").contains("no new invite"))
    })?;
    wait_until("`announce` to name it too", || {
        Ok(failure(&shell, "steward announce steward/notice --patience 3").contains(&named))
    })?;
    network.restart(&elders)?;
    shell.run("steward announce steward/notice --patience 360").map(drop)
}

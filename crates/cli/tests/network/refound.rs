//! `steward refound`, on sections that lose their quorum for good.

mod missed;

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use sectionstore_lab::{
    Census, Content, Network, Node, Record, wait_for, wait_for_repair, wait_until,
};
use sectionstore_protocol::history::JUMP;
use sectionstore_protocol::names::STRIDE;
use sectionstore_protocol::{PublicKey, Ticket};
use serde_json::Value;

use crate::shell::Shell;
use crate::start;

/// Kills two of the four elders.
fn behead(network: &Network) -> Result<Vec<Node>> {
    let elders = network.settle_seats()?.elders().into_iter().take(2);
    let dead = elders.map(|elder| network.node(&elder)).collect::<Result<Vec<_>>>()?;
    dead.iter().try_for_each(|node| network.kill(node))?;
    Ok(dead)
}

/// Grows a small network into the sections /0 and /1, with `each` adults in both. Random addresses can
/// fall so unevenly that one half splits again as soon as the root has.
fn grow_halves(network: &Network, each: usize) -> Result<()> {
    let (shell, steward) = (Shell::of(network), network.dir().join("steward"));
    let (present, mut invites) = (network.addresses()?, String::new());
    for half in ["0", "1"] {
        let count = each - present.iter().filter(|address| address.starts_with(half)).count();
        let line =
            format!("steward invite --section /{half} -n {count} --dir {}", steward.display());
        invites += &format!("{}\n", shell.run(&line)?.trim());
    }
    // `dev` gives each node the invite that it finds under its index.
    for (index, invite) in (present.len()..).zip(invites.lines()) {
        std::fs::write(network.dir().join(format!("invites/{index}")), invite)?;
    }
    network.add(2 * each - present.len())?;
    wait_until("the split", || Ok(network.settle_seats()?.sections.len() == 2))
}

/// While no node runs, `dev`'s ticket goes on naming those that died last, so their number says nothing.
fn await_ticket_of(network: &Network, few: &[Node]) -> Result<()> {
    let keys =
        few.iter().map(|node| Ok(node.status()?["key"].as_str().context("no key")?.parse()?));
    let keys = keys.collect::<Result<BTreeSet<PublicKey>>>()?;
    wait_until("the ticket to name the few", || {
        let peers = network.dev()?.ticket.parse::<Ticket>()?.peers;
        Ok(BTreeSet::from_iter(peers.iter().map(|peer| peer.key)) == keys)
    })
}

/// Every run must be refused. The reason can lag by a quorum check.
fn await_refusal(shell: &Shell, line: &str, reason: &str) -> Result<()> {
    wait_until(reason, || Ok(shell.refuses(line, "").contains(reason)))
}

fn with_key(network: &Network, flags: &str) -> String {
    format!("steward refound / --dir {} {flags}", network.dir().join("steward").display())
}

#[test]
fn refound_refuses_a_section_that_has_a_quorum_or_has_only_just_lost_it() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let (shell, line) = (Shell::of(&network), with_key(&network, "--yes"));
    await_refusal(&shell, &line, "still has a quorum")?;
    shell.refuses("steward refound /01 --gather file", "no section /01");
    behead(&network)?;
    await_refusal(&shell, &line, "0 of 7 adults consent, and 4 must: they are calling the elders")
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn refound_keeps_every_chunk_and_old_elders_who_return_yield() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --refound-after 10");
    let (shell, gateway) = (Shell::of(&network), network.gateway()?);
    let mut saved = gateway.save_all(&Content::series(1, 20, 1000))?;
    let dead = behead(&network)?;

    // Across an air gap, up to the delivery.
    wait_until("consent", || Ok(shell.run("steward refound / --gather file").is_ok()))?;
    shell.refuses("steward refound / --deliver file", "is not ready");
    assert!(shell.run(&with_key(&network, "--sign file")).is_err(), "it signs without --yes");
    shell.run(&with_key(&network, "--sign file --yes"))?;
    assert_eq!(shell.json("steward refound / --deliver file")?["done"], "refounded");
    network.settle()?;
    saved.extend(gateway.save_all(&Content::series(2, 5, 1000))?);

    network.restart(&dead)?;
    assert_eq!(network.settle()?.sections[0].adults.len(), 8);
    await_refusal(&shell, "steward refound / --deliver file", "still has a quorum")?;

    // And once more, in one command.
    behead(&network)?;
    wait_for("a second one", || shell.run(&with_key(&network, "--yes")))?;
    network.settle()?;
    saved.extend(gateway.save_all(&Content::series(3, 5, 1000))?);
    network.await_copies(&saved.iter().map(|r| r.content.address()).collect(), 5)?;
    assert_eq!(gateway.check(&saved), []);
    assert_eq!(network.audit(&[])?.matches("RE-FOUNDED / ").count(), 2);
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_signed_re_founding_is_refused_in_a_later_outage_for_which_nobody_has_signed() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --gateways 0 --refound-after 5");
    let (shell, dead) = (Shell::of(&network), behead(&network)?);
    wait_for("consent", || shell.run("steward refound / --gather dropped"))?;
    shell.run(&with_key(&network, "--sign dropped --yes"))?;
    network.restart(&dead)?;
    network.add(1)?;
    behead(&network)?;
    wait_for("consent", || shell.run("steward refound / --gather file"))?;
    shell.refuses("steward refound / --deliver dropped", "no longer consent");
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_new_elder_that_is_silent_at_delivery_is_named_and_the_file_holds_once_it_is_back() -> Result<()>
{
    let network = start("--nodes 6 --elders 4 --gateways 0 --refound-after 5");
    // The order must seat all four that are left.
    let silent = network.settle_seats()?.elders().pop_last().context("no elder")?;
    let (shell, node) = (Shell::of(&network), network.node(&silent)?);
    behead(&network)?;
    wait_for("consent", || shell.run("steward refound / --gather file"))?;
    shell.run(&with_key(&network, "--sign file --yes"))?;
    network.pause(&node)?;
    await_refusal(&shell, "steward refound / --deliver file", &silent.to_string()[..16])?;
    network.resume(&node)?;
    wait_for("the delivery", || shell.run("steward refound / --deliver file")).map(drop)
}

/// Half of the elders are left. But one of them may lie, and the others may return as the order is delivered.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn every_re_founding_skips_numbers() -> Result<()> {
    let network = start("--nodes 9 --elders 4 --gateways 0 --refound-after 5");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    let grant = shell.run(&format!("steward grant --name maps --dir {}", steward.display()))?;
    shell.write("grant", grant);
    let put = |text: &str| {
        shell.write("page", text);
        anyhow::Ok(
            shell.json("put page --into maps/page --grant grant --no-wait")?["version"].take(),
        )
    };
    assert_eq!(put("one")?, 1);
    behead(&network)?;
    wait_for("consent", || shell.run(&with_key(&network, "--yes")))?;
    network.settle()?;
    assert_eq!(put("two")?, STRIDE + 1);

    behead(&network)?;
    wait_for("consent", || shell.run("steward refound / --gather file"))?;
    shell.run(&with_key(&network, "--sign file --yes"))?;
    shell.run("steward refound / --deliver file")?;
    network.settle()?;
    assert_eq!(put("three")?, 2 * STRIDE + 1);

    // Every command that reads earlier versions crosses the skip.
    assert_eq!(shell.json("diff maps@1 maps")?["differences"][0]["change"], "replaced");
    shell.refuses("restore maps@3 --grant grant --yes --no-wait", "has skipped version 3");
    let restored = shell.json("restore maps@1 --grant grant --yes --no-wait")?;
    assert_eq!(restored["version"], 2 * STRIDE + 2);
    shell.run("get maps/page -o got")?;
    assert_eq!(std::fs::read_to_string(shell.path("got"))?, "one");
    wait_for("a sound audit", || network.audit(&[])).map(drop)
}

/// The members that are left know only of `maps@1` and `notes@1`, and not of the name `plans`.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_cited_version_never_leads_to_other_bytes_after_a_re_founding() -> Result<()> {
    let network = start("--nodes 11 --elders 4 --gateways 0 --refound-after 5");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    let grant = |name: &str| {
        let grant =
            shell.run(&format!("steward grant --name {name} --dir {}", steward.display()))?;
        shell.write(&format!("{name}.grant"), grant);
        anyhow::Ok(())
    };
    let put = |name: &str, text: &str| {
        shell.write("page", text);
        shell.json(&format!("put page --into {name}/page --grant {name}.grant --no-wait"))
    };
    ["maps", "plans", "notes"].into_iter().try_for_each(grant)?;
    put("maps", "one")?;
    put("notes", "one")?;
    // Until spares have fetched it, a chunk may lie wholly among the six that go first, or the five that go next.
    network.await_copies(&network.census()?.chunks(), 7)?;
    let side = network.settle_seats()?.sections.remove(0);
    let plain = side.adults.iter().filter(|adult| !side.elders.contains(adult));
    let few = plain.take(6).map(|adult| network.node(adult)).collect::<Result<Vec<_>>>()?;
    few.iter().try_for_each(|node| network.kill(node))?;
    wait_until("their removal", || Ok(network.map()?.adults().len() == 5))?;
    let [_, _, undone] = [put("maps", "cited")?, put("plans", "cited")?, put("notes", "cited")?];
    let rest = network.nodes()?;
    rest.iter().try_for_each(|node| network.kill(node))?;
    network.restart(&few)?;
    await_ticket_of(&network, &few)?;
    let ticket = network.dev()?.ticket;
    wait_for("consent", || shell.run(&with_key(&network, &format!("--yes --ticket {ticket}"))))?;
    network.settle()?;

    for (name, cited) in [("maps", 2), ("plans", 1)] {
        assert_eq!(put(name, "other")?["version"], STRIDE + 1);
        shell.refuses(&format!("get {name}@{cited}/page -o got"), "has skipped version");
    }
    let log = shell.json("log maps")?;
    let numbers = log["versions"].as_array().context("no log")?.iter().map(|it| &it["version"]);
    assert_eq!(Vec::from_iter(numbers), [STRIDE + 1, 1]);
    assert_eq!(shell.json("diff maps")?["differences"][0]["change"], "replaced");
    grant("later")?;
    assert_eq!(put("later", "one")?["version"], STRIDE + 1);

    // Its record and its file are on the old nodes, which may also be first to bring it back.
    network.restart(&rest)?;
    let record = undone["record"].as_str().context("no record")?;
    assert_eq!(
        wait_for("notes@2", || shell.run(&format!("bring-back {record}")))?.trim(),
        "notes@2"
    );
    assert_eq!(put("notes", "three")?["version"], STRIDE + 1);
    for (what, text) in [("maps@1", "one"), ("notes@2", "cited"), ("notes", "three")] {
        shell.run(&format!("get {what}/page -o {what}"))?;
        assert_eq!(std::fs::read_to_string(shell.path(what))?, text);
    }
    network.settle()?;
    wait_for("a sound audit", || network.audit(&[])).map(drop)
}

/// All nodes that had the withdrawal are gone. The revocation has been signed, and given to none.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_re_founding_lifts_nothing_that_its_nodes_have_missed() -> Result<()> {
    let network = start("--nodes 11 --elders 4 --gateways 0 --refound-after 2");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    shell.script(&format!("ln -s {} steward; date > letter; echo > junk", steward.display()))?;
    shell.write("stolen", shell.run("steward grant")?);
    let link = shell.run("put letter")?;
    // The withdrawal reads it and the sample. Until spares have fetched a chunk, it may lie wholly among the five that go.
    network.await_copies(&network.census()?.chunks(), 7)?;
    let side = network.settle_seats()?.sections.remove(0);
    let plain = side.adults.iter().filter(|adult| !side.elders.contains(adult));
    let few = plain.take(5).map(|adult| network.node(adult)).collect::<Result<Vec<_>>>()?;
    few.iter().try_for_each(|node| network.kill(node))?;
    wait_until("their removal", || Ok(network.map()?.adults().len() == 6))?;
    let old = network.dev()?.ticket.parse::<Ticket>()?;
    shell.run(&format!("steward withdraw {link} --yes"))?;
    network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
    network.restart(&few)?;
    await_ticket_of(&network, &few)?;
    let ticket = Ticket { notices: old.notices, ..network.dev()?.ticket.parse()? };

    shell.script("unset SECTIONSTORE_TICKET; sectionstore steward revoke stolen --yes")?;
    let online = format!("steward refound / --dir none --ticket {ticket}");
    wait_for("consent", || shell.run(&format!("{online} --gather file")))?;
    shell.run("steward refound --yes --sign file")?;
    shell.run(&format!("{online} --deliver file"))?;
    shell.refuses(&format!("put junk --grant stolen --ticket {ticket} --map-dir new"), "revoked");
    shell.refuses(&format!("get {link} -o got --ticket {ticket} --map-dir new"), "taken down");
    Ok(())
}

/// The report on the histories, if the audit objects to nothing but chunks of which no copy was `left`.
/// It rightly misses those if a name that has survived still leads to them.
fn audit_what_is_left(network: &Network, left: &Census, saved: &[Record]) -> Result<String> {
    if let Err(error) = network.audit(&["--json"]) {
        let said = error.to_string();
        ensure!(said.contains("not on all five holders"), "{said}");
        let json = &said[said.find('{').context("no report")?..];
        let mut reports = serde_json::Deserializer::from_str(json).into_iter::<Value>();
        let report = reports.next().context("no report")??;
        for short in report["copies"]["short"].as_array().context("no copies")? {
            let chunk = short["chunk"].as_str().context("no chunk")?.parse()?;
            ensure!(short["copies"] == 0 && left.copies(&chunk).is_empty(), "{short} is short");
            ensure!(
                saved.iter().all(|it| it.content.address() != chunk),
                "{short} was saved since"
            );
        }
        eprintln!("the audit misses only what the deaths have destroyed");
    }
    network.audit(&["--histories-only"])
}

/// One section keeps a fifth of its adults, and another none.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn s47_one_command_restarts_two_sections_and_every_chunk_that_is_left_is_repaired() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --split-at 10 --merge-at 7 --refound-after 10");
    grow_halves(&network, 12)?;
    let (shell, gateway) = (Shell::of(&network), network.gateway()?);
    let mut saved = gateway.save_all(&Content::series(1, 60, 1000))?;
    let (map, founder) = (network.settle()?, network.nodes()?[0].address);
    let thinned = map.section(&founder).unwrap();
    let lost = map.sections.iter().find(|section| *section != thinned).unwrap();
    let plain = thinned.adults.iter().filter(|a| !thinned.elders.contains(a) && **a != founder);
    let kept = Vec::from_iter([&founder].into_iter().chain(plain).take(thinned.adults.len() / 5));
    for dead in thinned.adults.iter().chain(&lost.adults).filter(|adult| !kept.contains(adult)) {
        network.kill(&network.node(dead)?)?;
    }
    // Until `dev` has seen the deaths, its ticket names 16 nodes, and perhaps no survivor.
    let named = || Ok(network.dev()?.ticket.parse::<Ticket>()?.peers.len() == kept.len());
    wait_until("the ticket to name the survivors", named)?;
    let census = network.census()?;
    saved.retain(|record| !census.copies(&record.content.address()).is_empty());
    assert!(!saved.is_empty());

    let steward = format!("--dir {}", network.dir().join("steward").display());
    let advice = format!("steward invite --section /{} --count 4", lost.prefix);
    let refused = shell.run(&format!("steward refound --all --yes {steward}")).unwrap_err();
    assert!(refused.to_string().contains(&advice), "{refused}");

    let (mut fresh, mut names) = (Vec::new(), String::new());
    for prefix in [&thinned.prefix, &lost.prefix] {
        let invites = shell.run(&format!("steward invite --section /{prefix} -n 4 {steward}"))?;
        for invite in invites.lines() {
            let name = format!("fresh{}", fresh.len());
            let line = format!("node --dir {name} --invite {invite} --refound-after 10");
            fresh.push(shell.spawn(&line, &format!("{name}.log")));
            names += &format!(" {name}");
        }
    }
    // Both siblings have stopped, so only the staff can know that they have not merged.
    let line = format!("steward refound --all --unmerged --yes {steward} --fresh{names}");
    wait_for("consent", || shell.run(&line))?;

    let (refounded, more) = (Instant::now(), Content::series(2, 20, 1000));
    saved.extend(wait_for("writes to resume", || Ok(gateway.save_all(&more)?))?);
    let report =
        wait_for_repair("every copy", refounded, || audit_what_is_left(&network, &census, &saved))?;
    for prefix in [&thinned.prefix, &lost.prefix] {
        assert!(report.contains(&format!("RE-FOUNDED /{prefix} ")), "{report}");
    }
    assert_eq!(gateway.check(&saved), []);
    let running = network.nodes()?.len() + fresh.len();
    wait_until("every node to be an adult", || Ok(network.map()?.adults().len() == running))
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn refound_seats_revoked_nodes() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --gateways 0 --refound-after 10");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    shell.script(&format!("ln -s {} steward; date > private", steward.display()))?;
    // Any network that has been in use has another list too.
    shell.run(&format!("steward withdraw {} --yes", shell.run("put private")?))?;
    let elders = Vec::from_iter(network.settle()?.elders());
    elders[..2].iter().try_for_each(|elder| network.kill(&network.node(elder)?))?;
    shell.delivers(&format!("steward revoke {} --yes", elders[2]))?;
    wait_for("consent", || shell.run("steward refound / --gather file"))?;
    let plan = shell.run("steward refound / --sign file").unwrap_err().to_string();
    assert!(!plan.contains("with 6 of its 8"), "{plan}");

    // The other one is revoked only after the consents were gathered.
    wait_until("all consents", || {
        shell.run("steward refound / --gather file")?;
        Ok(shell
            .run("steward refound / --sign file")
            .is_err_and(|e| e.to_string().contains("with 5 of")))
    })?;
    shell.delivers(&format!("steward revoke {} --yes", elders[3]))?;
    assert!(shell.run("steward refound / --sign file --yes").is_err());
    wait_for("the re-founding", || shell.run("steward refound / --yes"))?;
    let adults = wait_for("the new section", || network.map())?.adults();
    assert!(adults.len() == 4 && !elders.iter().any(|elder| adults.contains(elder)), "{adults:?}");
    Ok(())
}

/// Some members are off while their section merges, and all others are off when they come back.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn refound_after_a_merge() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --split-at 9 --merge-at 7 --refound-after 5");
    grow_halves(&network, 10)?;
    let (shell, map) = (Shell::of(&network), network.settle()?);
    let side = map.sections.iter().max_by_key(|section| section.prefix.to_string()).unwrap();
    let parent = side.prefix.to_string();
    let parent = &parent[..parent.len() - 1];
    let plain = side.adults.iter().filter(|adult| !side.elders.contains(adult));
    let few = plain.take(5).map(|adult| network.node(adult));
    let few = few.collect::<Result<Vec<_>>>()?;
    few.iter().try_for_each(|node| network.kill(node))?;
    wait_until("the merge", || Ok(network.map()?.sections.len() < map.sections.len()))?;
    network.settle()?;
    let rest = network.nodes()?;
    rest.iter().try_for_each(|node| network.kill(node))?;
    network.restart(&few)?;
    await_ticket_of(&network, &few)?;

    let (steward, ticket) = (network.dir().join("steward"), network.dev()?.ticket);
    let line = |prefix: &str| {
        format!("steward refound /{prefix} --yes --dir {} --ticket {ticket}", steward.display())
    };
    let advice = format!("name /{parent} instead");
    wait_until(&advice, || {
        let refused = shell.run(&line(&side.prefix.to_string())).expect_err("it is re-founded");
        Ok(refused.to_string().contains(&advice))
    })?;
    wait_for("consent", || shell.run(&line("")))?;

    // The others yield, and every address has one owner.
    network.restart(&rest)?;
    let (addresses, all) = (network.addresses()?, network.nodes()?);
    assert_eq!(addresses.len(), few.len() + rest.len());
    wait_until("every node to follow the re-founding", || {
        let generations = all.iter().map(|node| Ok(node.status()?["generation"].as_u64()));
        Ok(generations.collect::<Result<Vec<_>>>()?.iter().all(|at| *at >= Some(JUMP)))
    })?;
    network.settle().map(drop)
}

/// The same, but the staff say that they know better.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_merged_section_stops_after_a_side_is_wrongly_re_founded() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --split-at 9 --merge-at 7 --refound-after 5");
    grow_halves(&network, 10)?;
    let (shell, side) = (Shell::of(&network), network.settle()?.sections[1].clone());
    let plain = side.adults.iter().filter(|adult| !side.elders.contains(adult));
    let few = plain.take(5).map(|adult| network.node(adult)).collect::<Result<Vec<_>>>()?;
    few.iter().try_for_each(|node| network.kill(node))?;
    wait_until("the merge", || Ok(network.map()?.sections.len() == 1))?;
    let merged = network.settle_seats()?;
    let (rest, their_ticket) = (network.nodes()?, network.dev()?.ticket);
    rest.iter().try_for_each(|node| network.kill(node))?;
    network.restart(&few)?;
    await_ticket_of(&network, &few)?;

    let (steward, ticket) = (network.dir().join("steward"), network.dev()?.ticket);
    let line = |ticket: &str, flags: &str| {
        format!("steward refound {flags} --dir {} --ticket {ticket}", steward.display())
    };
    let one = format!("/{}", side.prefix);
    wait_for("consent", || shell.run(&line(&ticket, &format!("{one} --unmerged --gather file"))))?;
    shell.run(&line(&ticket, "--sign file --yes"))?;
    shell.refuses(&line(&ticket, "--deliver file"), "name / instead");
    shell.run(&line(&ticket, "--unmerged --deliver file"))?;

    network.restart(&rest)?;
    wait_until("the merged section's elders to stop", || {
        let elders = merged.elders().into_iter().map(|elder| network.node(&elder)?.status());
        Ok(elders.collect::<Result<Vec<_>>>()?.iter().all(|status| status["rivals"].is_string()))
    })?;
    // Its members consent only if no quorum confirms it any more.
    wait_for("consent", || shell.run(&line(&their_ticket, "/ --yes")))?;
    let all = network.nodes()?;
    wait_until("every node to follow the second re-founding", || {
        let generations = all.iter().map(|node| Ok(node.status()?["generation"].as_u64()));
        Ok(generations.collect::<Result<Vec<_>>>()?.iter().all(|at| *at >= Some(2 * JUMP)))
    })
}

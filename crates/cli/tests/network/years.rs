//! Networks whose history is longer than what their nodes keep.

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{Network, wait_for};
use sectionstore_node::Status;
use sectionstore_protocol::{Invite, Notices, Ticket, codec};
use serde_json::{Value, json};

use crate::by_hand::{await_adults, join, with_checkpoint_keys};
use crate::shell::{Job, Shell, free_port};
use crate::start;

/// Adds nodes until the one section has made so many more entries.
fn age(network: &Network, entries: u64) -> Result<()> {
    let generation = || network.map().map(|map| map.sections[0].generation);
    let aim = generation()? + entries;
    while generation()? < aim {
        network.add(1)?;
    }
    network.settle().map(drop)
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn an_audit_resumes_reports_a_gap_and_keeps_what_nodes_drop() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --keep-entries 16");
    let shell = Shell::of(&network);
    let audit = |options: &str| -> Result<_> {
        let line = format!("audit --histories-only --nodes-keep 16 {options}");
        Ok(shell.json(&line)?["histories"].take())
    };
    audit("")?;
    let mut entries = audit("--keep kept")?["entries"].as_u64().unwrap();
    let resume = || -> Result<_> {
        let found = audit("--keep kept")?;
        assert_eq!((&found["resumed"], &found["gaps"]), (&json!(true), &json!([])), "{found}");
        Ok(found["entries"].as_u64().unwrap())
    };
    for _ in 0..3 {
        age(&network, 7)?;
        entries += resume()?;
    }
    // A handover may still follow the last promotion, so count between two equal generations.
    let generation = || network.map().map(|map| map.sections[0].generation);
    let last = wait_for("the section to stand still", || {
        let before = generation()?;
        entries += resume().unwrap();
        ensure!(generation()? == before, "it has made an entry");
        Ok(before)
    })?;
    assert_eq!(entries, last);

    let away = audit("")?;
    assert_eq!((&away["gaps"][0]["dropped"], &away["entries"]), (&json!(true), &json!(0)));
    assert_eq!((&audit("")?["gaps"], &audit("")?["earlier_gaps"]), (&json!([]), &json!(1)));
    let again = audit("--keep kept --from-start")?;
    assert_eq!((&again["gaps"], &again["earlier_gaps"]), (&json!([]), &json!(0)));

    shell.write("scan", "a scan");
    let line = format!("audit {}", shell.run("put scan")?);
    let report = network.await_repair("five copies", || shell.json(&line))?;
    assert!(report["histories"].is_null() && report["files"][0]["state"] == "sound", "{report}");
    Ok(())
}

#[test]
fn a_running_service_lets_readers_and_nodes_in_after_the_first_proofs_have_been_dropped()
-> Result<()> {
    let network = start("--nodes 6 --elders 4 --keep-entries 16");
    let (staff, away) = (Shell::of(&network), Shell::of(&network));
    staff.write("scan", "a scan");
    let link = staff.run("put scan")?;
    away.run("status")?;
    let key = network.dir().join("steward/service-key");
    let service = staff.spawn(&format!("checkpoint --every 1 --key {}", key.display()), "log");
    service.says("Signed checkpoint 1,")?;
    let (other, second_key) = (Shell::of(&network), key.with_file_name("second-key"));
    let countersign = format!("checkpoint --key {}", second_key.display());
    let second = other.spawn(&format!("{countersign} --every 1"), "log");
    second.says("Countersigned checkpoint")?;
    // The first node stays, as the ticket names it.
    let mut terms = std::collections::BTreeSet::new();
    while terms.len() < 7 {
        network.add(1)?;
        let elders = network.settle()?.elders();
        let mut nodes = network.nodes()?.into_iter();
        let elder = nodes.find(|node| node.index > 0 && elders.contains(&node.address)).unwrap();
        network.command().args(["node", "leave", "--dir"]).arg(&elder.dir).output()?;
        terms.insert(elders);
    }
    wait_for("the old proofs to be dropped", || {
        let stale = Shell::of(&network);
        let output = stale
            .bash(&format!("cp -r {:?} . && sectionstore status --json", away.path(".cache")))
            .output()?;
        ensure!(output.status.success(), "{output:?}");
        let status: Value = serde_json::from_slice(&output.stdout)?;
        ensure!(status["sections"][0]["from_checkpoint"] == true, "{status}");
        Ok(())
    })?;
    for reader in [&away, &Shell::of(&network)] {
        assert_eq!(reader.run(&format!("get {link} -o -"))?, "a scan");
        // A read needs no current map, so only this shows that it can have one.
        assert_eq!(reader.json("status")?["sections"][0]["from_checkpoint"], true);
    }

    wait_for("a trimmed journal to be proved for a rescue", || {
        let journal = sectionstore_store::Remains::open(&network.nodes()?[0].dir)?.recollect()?;
        ensure!(journal.proved.is_some(), "it is not");
        Ok(())
    })?;
    assert_eq!(service.count("stolen") + second.count("the key is stolen"), 0);

    // Someone else signs with the same key.
    wait_for("the service to notice", || {
        Shell::of(&network).run(&format!("checkpoint --once --key {}", key.display()))?;
        ensure!(service.count("the key is stolen") > 0, "it goes on");
        Ok(())
    })?;
    // The root's word must get through, although no new client can now make a map.
    let steward = network.dir().join("steward");
    staff.delivers(&format!("steward replace-key service --yes --dir {}", steward.display()))?;
    let sign = format!("checkpoint --once --key {}", key.display());
    wait_for("the old checkpoint to be void", || {
        let error = Shell::of(&network).run(&sign).err().context("it has signed")?.to_string();
        ensure!(error.contains("a copy of a gateway's map"), "{error}");
        Ok(())
    })?;
    second.says("the root has replaced it")?;
    away.run(&format!("{sign} --trust-map"))?;
    wait_for("the second key", || other.run(&format!("{countersign} --once --trust-map")))?;
    let read = wait_for("a new reader", || Shell::of(&network).run(&format!("get {link} -o -")))?;
    assert_eq!(read, "a scan");
    Ok(())
}

#[test]
fn new_readers_start_from_a_checkpoint_again_once_both_new_keys_have_signed() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (staff, steward) = (Shell::of(&network), network.dir().join("steward"));
    let checkpoint = format!("checkpoint --once --key {}/service-key", steward.display());
    Shell::of(&network).run(&checkpoint)?;
    let countersign = checkpoint.replace("service-key", "second-key");
    wait_for("the second key", || Shell::of(&network).run(&countersign))?;
    let starts_from_it = |shell: &Shell| {
        ensure!(shell.json("status")?["sections"][0]["from_checkpoint"] == true, "it has none");
        Ok(())
    };
    wait_for("the old checkpoint", || starts_from_it(&Shell::of(&network)))?;
    staff.run("status")?;
    with_checkpoint_keys(&staff, &steward.display().to_string(), "replace-key service --yes")?;
    let ticket: Ticket = std::fs::read_to_string(steward.join("ticket"))?.trim().parse()?;
    assert!(ticket.notices.root().service.is_some());
    // This ticket voids the old checkpoint.
    for line in [checkpoint, countersign] {
        wait_for("a new key", || staff.run(&format!("{line} --trust-map --ticket {ticket}")))?;
    }
    wait_for("the new checkpoint", || {
        let status = Shell::of(&network).json(&format!("status --ticket {ticket}"))?;
        ensure!(status["sections"][0]["from_checkpoint"] == true, "it has none");
        Ok(())
    })
}

/// The thief keeps the proposals that nobody has countersigned, and signs them out of order.
#[test]
fn the_second_keys_thief_brings_no_earlier_proposal_back() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (service, steward) = (Shell::of(&network), network.dir().join("steward"));
    let stolen =
        codec::from_word("secondkey", &std::fs::read_to_string(steward.join("second-key"))?)?;
    let mut ticket: Ticket = service.run("status --fresh-ticket")?.parse()?;
    let genesis = sectionstore_protocol::Network::new(ticket.genesis.clone())?;
    let propose = |ticket: &Ticket| -> Result<_> {
        let key = steward.join("service-key");
        let sign = format!("checkpoint --once --key {} --ticket {ticket}", key.display());
        wait_for("a proposal", || service.run(&sign))?;
        let stored = service.path(&service.script("find . -name '*.checkpoint'")?);
        let notices: Notices = codec::decode(&std::fs::read(stored)?)?;
        notices.service().proposal.clone().context("it has proposed nothing")
    };
    let (first, _, third) = (propose(&ticket)?, propose(&ticket)?, propose(&ticket)?);
    ticket.notices.countersign(&genesis, &stolen, first)?;
    let latest = propose(&ticket)?;
    for proposal in [latest.clone(), third] {
        ticket.notices.countersign(&genesis, &stolen, proposal)?;
    }
    assert_eq!(ticket.notices.service().countersigned(), Some(&latest));
    Ok(())
}

/// The least numbers of a service's notice whose checkpoint has one signature, and both.
const PROPOSED: u64 = 1;
const COUNTERSIGNED: u64 = 1 << 32;

/// Founds a network on loopback as any other address would.
const FOR_GOOD: &str = "--trial=false";

/// Two networks with one genesis: the true one, and one that a copy of the founder's key has grown.
struct Twins {
    shell: Shell,
    /// Those of the true one, and of the other.
    tickets: [String; 2],
    nodes: Vec<Job>,
}

impl Twins {
    /// Both have handed over from the founder, and the false one has made more entries.
    fn grow() -> Result<Self> {
        Self::found("")
    }

    /// The same with these `options` for `steward init`.
    fn found(options: &str) -> Result<Self> {
        let (shell, port) = (Shell::new(), free_port());
        let init = format!("init --address 127.0.0.1:{port} --elders 4 {options}");
        let first = with_checkpoint_keys(&shell, "steward", &init)?;
        shell.script("cp -a founder twin && sectionstore node vouch --dir twin && cp -a steward thief && sectionstore steward grant > grant && chmod 600 grant")?;
        let mut twins = Self { shell, tickets: Default::default(), nodes: Vec::new() };
        for (side, (founder, steward, nodes)) in
            [("twin", "thief", 8), ("founder", "steward", 5)].into_iter().enumerate()
        {
            let (founder_job, witness) = (
                twins.shell.spawn(&format!("node --dir {founder}"), &format!("{founder}.log")),
                Shell::new(),
            );
            for number in 1..=nodes {
                twins.nodes.push(twins.join(steward, &format!("{founder}{number}"), "")?);
                await_adults(&witness, &first, number + 1)?;
            }
            twins.shell.run(&format!("node leave --dir {founder}"))?;
            founder_job.says("stopped")?;
            await_adults(&witness, &first, nodes)?;
            twins.tickets[1 - side] =
                witness.run(&format!("status --fresh-ticket --ticket {first}"))?;
        }
        Ok(twins)
    }

    /// Gives a fresh ticket, once every true node has the root's word.
    fn retire_founder(&self) -> Result<Ticket> {
        let ticket = &self.tickets[0];
        self.shell.run(&format!("steward clear-alarm --ticket {ticket} --yes"))?;
        let fresh: Ticket =
            self.shell.run(&format!("status --fresh-ticket --ticket {ticket}"))?.parse()?;
        let has_word = |number| {
            let status = Status::read(&self.shell.path(&format!("founder{number}")))?;
            ensure!(status.notices.root == fresh.notices.versions().root, "{number} lacks it");
            Ok(())
        };
        wait_for("the root's word", || (1..=5).try_for_each(has_word)).map(|()| fresh)
    }

    fn join(&self, steward: &str, name: &str, options: &str) -> Result<Job> {
        Ok(join(
            &self.shell,
            name,
            &self.shell.run(&format!("steward invite --dir {steward} {options}"))?,
        ))
    }

    /// Has `reader` meet the false network's nodes, which it asks only if its own do not answer.
    fn show_fork(&self, reader: &Shell) -> Result<String> {
        let own = &self.nodes[8..];
        own.iter().try_for_each(|node| node.signal(Signal::STOP))?;
        let output = reader.command(&format!("status --ticket {}", self.tickets[1])).output()?;
        own.iter().try_for_each(|node| node.signal(Signal::CONT))?;
        Ok(String::from_utf8(output.stderr)?)
    }

    /// Waits until every true node has a notice by the service's key of this `epoch`, with at least this number.
    fn await_checkpoint(&self, epoch: u32, least: u64) -> Result<()> {
        let has_one = |number| {
            let status = std::fs::read(self.shell.path(&format!("founder{number}/status.json")))?;
            let service = &serde_json::from_slice::<Value>(&status)?["notices"]["service"];
            ensure!(
                service["epoch"] == epoch && service["number"].as_u64() >= Some(least),
                "{service}"
            );
            Ok(())
        };
        wait_for("a checkpoint", || (1..=5).try_for_each(has_one))
    }

    /// The command that signs a checkpoint with the service's key in `folder`.
    fn checkpoint(&self, folder: &str, ticket: &str) -> String {
        let key = self.shell.path(folder).join("service-key");
        format!("checkpoint --once --key {} --ticket {ticket}", key.display())
    }

    /// The same with the second key.
    fn countersign(&self, folder: &str, ticket: &str) -> String {
        self.checkpoint(folder, ticket).replace("service-key", "second-key")
    }

    /// The `thief` signs for its own network, with the service's key. Its client brings that to the true one.
    fn plant_false_checkpoint(&self, thief: &Shell) -> Result<()> {
        wait_for("the false checkpoint", || {
            thief.run(&self.checkpoint("thief", &self.tickets[1]))
        })?;
        self.visit(thief, PROPOSED)
    }

    /// The same for a `thief` with both keys.
    fn plant_countersigned_false_checkpoint(&self, thief: &Shell) -> Result<()> {
        let false_ticket = &self.tickets[1];
        wait_for("the false checkpoint", || thief.run(&self.checkpoint("thief", false_ticket)))?;
        wait_for("its second signature", || thief.run(&self.countersign("thief", false_ticket)))?;
        self.visit(thief, COUNTERSIGNED)
    }

    /// The staff sign a checkpoint on their two machines, and the thief of the service's key the next.
    fn plant_false_checkpoint_after_a_true_one(&self, staff: &[Shell; 2]) -> Result<()> {
        let ([ticket, false_ticket], [service, second]) = (&self.tickets, staff);
        let thief = Shell::new();
        await_adults(&thief, false_ticket, 8)?;
        wait_for("a checkpoint", || service.run(&self.checkpoint("steward", ticket)))?;
        wait_for("its second signature", || second.run(&self.countersign("steward", ticket)))?;
        let stored = second.path(&second.script("find . -name '*.countersigned'")?);
        let notices: Notices = codec::decode(&std::fs::read(stored)?)?;
        let next = notices.versions().service.number + 1;
        let informed = Ticket { notices, ..false_ticket.parse()? }.to_string();
        wait_for("the false checkpoint", || {
            let signed = thief.json(&self.checkpoint("thief", &informed))?;
            ensure!(signed["repeated"] == json!([]), "it has repeated the true one");
            Ok(())
        })?;
        self.visit(&thief, next)
    }

    /// The `thief` visits the true network, until that has a service's notice with at least this number.
    fn visit(&self, thief: &Shell, least: u64) -> Result<()> {
        let ticket = &self.tickets[0];
        self.nodes[..8].iter().try_for_each(|node| node.signal(Signal::STOP))?;
        let visit = thief.spawn(&format!("gateway --listen 127.0.0.1:0 --ticket {ticket}"), "log");
        self.await_checkpoint(0, least)?;
        drop(visit);
        self.nodes[..8].iter().try_for_each(|node| node.signal(Signal::CONT))
    }

    fn put(&self, publisher: &Shell, text: &str) -> Result<String> {
        publisher.write("scan", text);
        let grant = self.shell.path("grant");
        publisher.run(&format!(
            "put scan --patience 5 --ticket {} --grant {}",
            self.tickets[0],
            grant.display()
        ))
    }
}

#[test]
fn s46_the_founders_forked_past_stops_nothing_after_a_checkpoint_and_only_the_root_clears_an_alarm()
-> Result<()> {
    let twins = Twins::grow()?;
    let (staff, early, late, ticket) =
        (&twins.shell, Shell::new(), Shell::new(), &twins.tickets[0]);
    let checkpoint = format!("checkpoint --once --key steward/service-key --ticket {ticket}");
    for shell in [staff, &early, &late] {
        await_adults(shell, ticket, 5)?;
    }
    for shell in [staff, &early] {
        let warnings = twins.show_fork(shell)?;
        assert!(warnings.contains("FORK"), "{warnings}");
    }
    staff.refuses(&checkpoint, "has a fork alarm");
    assert!(twins.put(&early, "refused").is_err());

    let clear = format!("steward clear-alarm --ticket {ticket}");
    assert!(staff.run(&clear).is_err());
    wait_for("the true nodes", || staff.delivers(&format!("{clear} --yes")))?;
    wait_for("the alarm to be cleared", || early.run(&format!("status --ticket {ticket}")))?;
    twins.put(&early, "saved")?;
    wait_for("a checkpoint", || staff.run(&checkpoint))?;
    wait_for("its second signature", || staff.run(&twins.countersign("steward", ticket)))?;

    late.run(&format!("status --ticket {ticket}"))?;
    let warnings = twins.show_fork(&late)?;
    assert!(warnings.contains("it is ignored") && !warnings.contains("FORK"), "{warnings}");
    wait_for("a write", || twins.put(&late, "saved too")).map(drop)
}

#[test]
fn the_root_retires_the_founders_key_before_it_has_raised_any_alarm() -> Result<()> {
    let twins = Twins::grow()?;
    let (staff, publisher, ticket) = (&twins.shell, Shell::new(), &twins.tickets[0]);
    await_adults(staff, ticket, 5)?;
    let clear = format!("steward clear-alarm --ticket {ticket} --yes");
    staff.run(&clear)?;
    staff.refuses(&clear, "no founder's term");

    await_adults(&publisher, ticket, 5)?;
    wait_for("a write", || twins.put(&publisher, "saved"))?;
    let warnings = twins.show_fork(&publisher)?;
    assert!(warnings.contains("it is ignored") && !warnings.contains("FORK"), "{warnings}");
    wait_for("a write", || twins.put(&publisher, "saved too")).map(drop)
}

/// The thief has the service's key, and not the second.
#[test]
fn a_false_checkpoint_misleads_no_new_party() {
    let twins = Twins::grow().unwrap();
    twins.plant_false_checkpoint(&Shell::new()).unwrap();
    let status = Shell::new().run(&format!("status --ticket {}", twins.tickets[0]));
    let is_misled =
        status.as_ref().is_err_and(|it| format!("{it:#}").contains("give no valid proof"));
    assert!(!is_misled, "a new party does not find the true network");
    status.unwrap();
}

#[test]
fn a_false_checkpoint_loses_no_write_of_a_publisher_who_reaches_honest_nodes() {
    let twins = Twins::grow().unwrap();
    twins.plant_false_checkpoint(&Shell::new()).unwrap();
    assert_a_new_publisher_loses_no_write(&twins);
}

#[test]
fn a_false_checkpoint_after_a_true_one_loses_no_write() {
    let twins = Twins::grow().unwrap();
    twins.plant_false_checkpoint_after_a_true_one(&[Shell::new(), Shell::new()]).unwrap();
    assert_a_new_publisher_loses_no_write(&twins);
}

/// Open: journal/bugs/stolen-keys-and-many-sources.md.
#[test]
#[should_panic(expected = "an acknowledged write is not in the true network")]
fn a_checkpoint_by_both_stolen_keys_loses_no_write_of_a_publisher_who_reaches_honest_nodes() {
    let twins = Twins::grow().unwrap();
    twins.plant_countersigned_false_checkpoint(&Shell::new()).unwrap();
    assert_a_new_publisher_loses_no_write(&twins);
}

/// Its ticket names nodes of both networks.
fn assert_a_new_publisher_loses_no_write(twins: &Twins) {
    let publisher = Shell::new();
    let [mut ticket, false_ticket] = twins.tickets.clone().map(|it| it.parse::<Ticket>().unwrap());
    ticket.peers.truncate(3);
    ticket.peers.extend(false_ticket.peers.into_iter().take(3));
    let holders = || {
        let holds = |number: &u32| {
            let chunks = std::fs::read_dir(twins.shell.path(&format!("founder{number}/chunks")));
            chunks.unwrap().next().is_some()
        };
        (1..=5).filter(holds).count()
    };
    publisher.write("scan", "a scan");
    let grant = twins.shell.path("grant");
    let put = publisher.run(&format!("put scan --ticket {ticket} --grant {}", grant.display()));
    assert!(put.is_err() || holders() > 0, "an acknowledged write is not in the true network");
}

#[test]
fn the_second_key_refuses_a_thiefs_checkpoint_and_the_service_notices_it() -> Result<()> {
    let (twins, staff) = (Twins::grow()?, [Shell::new(), Shell::new()]);
    let ([service, second], ticket) = (&staff, &twins.tickets[0]);
    let countersign = twins.countersign("steward", ticket);
    second.refuses(&countersign, "no checkpoint waits");
    twins.plant_false_checkpoint_after_a_true_one(&staff)?;
    second.refuses(&countersign, "does not bear it out");
    service.refuses(&twins.checkpoint("steward", ticket), "the key is stolen");
    let status = Shell::new().json(&format!("status --ticket {ticket}"))?;
    assert_eq!(status["sections"][0]["from_checkpoint"], true);
    Ok(())
}

/// Open: journal/bugs/stolen-keys-and-many-sources.md.
#[test]
#[should_panic(expected = "a new party does not find the true network")]
fn a_checkpoint_by_both_stolen_keys_misleads_no_new_party() {
    let twins = Twins::grow().unwrap();
    twins.plant_countersigned_false_checkpoint(&Shell::new()).unwrap();
    let status = Shell::new().run(&format!("status --ticket {}", twins.tickets[0]));
    assert!(status.is_ok(), "a new party does not find the true network");
}

/// A publisher used to follow the network that it happened to ask first.
#[test]
fn the_founders_key_loses_no_write_of_a_new_publisher_before_the_first_checkpoint() {
    let twins = Twins::grow().unwrap();
    let [mut ticket, false_ticket] = twins.tickets.clone().map(|it| it.parse::<Ticket>().unwrap());
    ticket.peers.truncate(3);
    ticket.peers.extend(false_ticket.peers.into_iter().take(3));
    let chunks = || twins.shell.script("find founder?/chunks -type f -printf '%f\\n' | sort -u");
    let put = format!("put scan --ticket {ticket} --grant {}", twins.shell.path("grant").display());
    for number in 0..40 {
        let (publisher, before) = (Shell::new(), chunks().unwrap());
        publisher.write("scan", format!("scan {number}"));
        let is_refused = publisher.run(&put).is_err();
        assert!(
            is_refused || chunks().unwrap() != before,
            "an acknowledged write is not in the true network"
        );
    }
}

/// Its ticket names only the thief's nodes, with any of the root's notices or none.
#[test]
fn the_founders_key_loses_no_write_of_a_new_publisher_that_no_honest_node_answers() -> Result<()> {
    let twins = Twins::found(FOR_GOOD)?;
    let (ticket, false_ticket) = (&twins.tickets[0], twins.tickets[1].parse::<Ticket>()?);
    let put = |publisher: &Shell, notices: &Notices, advice: &str| {
        let ticket = Ticket { notices: notices.clone(), ..false_ticket.clone() };
        let grant = twins.shell.path("grant");
        publisher.write("scan", "a scan");
        let line = format!("put scan --patience 1 --ticket {ticket} --grant {}", grant.display());
        publisher.refuses(&line, advice);
    };
    let misled = Shell::new();
    put(&misled, &false_ticket.notices, "steward clear-alarm");
    put(&Shell::new(), &Notices::default(), "steward clear-alarm");
    assert!(twins.put(&Shell::new(), "too early").unwrap_err().to_string().contains("clear-alarm"));
    twins.shell.refuses(&twins.checkpoint("steward", ticket), "steward clear-alarm");
    let status = Shell::new().command(&format!("status --ticket {ticket}")).output()?;
    assert!(
        String::from_utf8(status.stderr)?.contains("takes no writes until `steward clear-alarm`")
    );

    let word = twins.retire_founder()?.notices;
    twins.nodes[..8].iter().try_for_each(|node| node.signal(Signal::STOP))?;
    twins.put(&misled, "saved")?;
    twins.nodes[..8].iter().try_for_each(|node| node.signal(Signal::CONT))?;
    put(&Shell::new(), &word, "not saved");
    assert_eq!(twins.shell.script("find twin?/chunks -type f")?, "");
    assert_ne!(twins.shell.script("find founder?/chunks -type f")?, "");
    Ok(())
}

/// The founder's key alone can seat true volunteers in a false past, where they answer for nothing.
#[test]
fn the_root_names_no_founding_that_its_elders_do_not_confirm() -> Result<()> {
    let twins = Twins::found(FOR_GOOD)?;
    twins.nodes[1..].iter().try_for_each(|node| node.signal(Signal::STOP))?;
    let clear = format!("steward clear-alarm --ticket {} --yes", twins.tickets[1]);
    let error = twins.shell.run(&clear).unwrap_err().to_string();
    assert!(error.contains("the elders have not confirmed this map"), "{error}");
    Ok(())
}

#[test]
fn a_founder_on_loopback_makes_no_trial_of_a_network_with_a_public_contact() -> Result<()> {
    for (contact, is_trial) in [("archive.example:80", false), ("127.2.0.1:80", true)] {
        let init = format!("steward init --address 127.0.0.1:9 --contact {contact}");
        let ticket: Ticket = Shell::new().run(&init)?.parse()?;
        assert_eq!(ticket.notices.root().founding.blocks_writes(), !is_trial, "{contact}");
    }
    Ok(())
}

/// Open for a trial, and for a network of 0.3.0 whose staff do nothing: journal/bugs/retired-founder.md.
#[test]
#[should_panic(expected = "an acknowledged write is not in the true network")]
fn the_founders_key_loses_no_write_in_a_network_that_need_not_retire_it() {
    let (twins, publisher) = (Twins::grow().unwrap(), Shell::new());
    let chunks = || twins.shell.script("find founder?/chunks -type f").unwrap();
    publisher.write("scan", "a scan");
    let (ticket, grant) = (&twins.tickets[1], twins.shell.path("grant"));
    let put = publisher.run(&format!("put scan --ticket {ticket} --grant {}", grant.display()));
    assert!(
        put.is_err() || !chunks().is_empty(),
        "an acknowledged write is not in the true network"
    );
}

#[test]
fn a_node_that_the_founders_key_has_misled_joins_the_true_network_once_it_hears_the_root()
-> Result<()> {
    let twins = Twins::found(FOR_GOOD)?;
    let (word, misled) = (twins.retire_founder()?, &twins.nodes[0]);
    let address = Status::read(&twins.shell.path("twin1"))?.address;
    let carrier = Ticket { notices: word.notices.clone(), ..twins.tickets[1].parse()? };
    let _carrier =
        Shell::new().spawn(&format!("gateway --listen 127.0.0.1:0 --ticket {carrier}"), "log");
    misled.says("had followed a false checkpoint or founding")?;

    // Its invite names the founder's address, which is the stable contact too.
    let _founder = twins.shell.spawn("node --dir founder", "again.log");
    let _again = twins.shell.spawn("node --dir twin1", "twin1-again.log");
    wait_for("its admission", || {
        let status = Shell::new().json(&format!("status --ticket {word}"))?;
        ensure!(status.to_string().contains(&address), "it is not in the true network");
        Ok(())
    })
}

/// Each invite is from before the root's word. It names three of the thief's nodes, and then a true one.
#[test]
fn the_founders_key_misleads_no_new_node_that_also_reaches_an_honest_one() {
    let twins = Twins::found(FOR_GOOD).unwrap();
    let invites = twins.shell.run("steward invite --count 20").unwrap();
    twins.retire_founder().unwrap();
    let [ticket, false_ticket] = twins.tickets.clone().map(|it| it.parse::<Ticket>().unwrap());
    let mut nodes = Vec::new();
    for (number, invite) in invites.lines().enumerate() {
        let (name, mut invite) = (format!("new{number}"), invite.parse::<Invite>().unwrap());
        invite.ticket.peers = [&false_ticket.peers[..3], &ticket.peers[..1]].concat();
        nodes.push(join(&twins.shell, &name, &invite.to_string()));
    }
    // The thief's nodes stop once a new one brings them the word, so all start at once. One that has
    // joined those is never admitted here, as nobody starts it again.
    let adults = await_adults(&Shell::new(), &twins.tickets[0], 25);
    adults.expect("a new node has joined the false network");
}

/// Open: journal/bugs/retired-founder.md. Each invite names three of the thief's nodes, and then a true one.
#[test]
#[should_panic(expected = "a new node has joined the false network")]
fn the_founders_key_misleads_no_new_node_in_a_network_that_need_not_retire_it() {
    let twins = Twins::grow().unwrap();
    let [ticket, false_ticket] = twins.tickets.clone().map(|it| it.parse::<Ticket>().unwrap());
    let mut nodes = Vec::new();
    for name in (0..20).map(|number| format!("new{number}")) {
        let mut invite: Invite = twins.shell.run("steward invite").unwrap().parse().unwrap();
        invite.ticket.peers = [&false_ticket.peers[..3], &ticket.peers[..1]].concat();
        nodes.push(join(&twins.shell, &name, &invite.to_string()));
        let has_joined_the_false_one = wait_for("its admission", || {
            let address = Status::read(&twins.shell.path(&name))?.address;
            let has_it = |ticket| {
                let status = Shell::new().json(&format!("status --ticket {ticket}"));
                status.map(|status| status.to_string().contains(&address))
            };
            let is_misled = has_it(&twins.tickets[1])?;
            ensure!(is_misled || has_it(&twins.tickets[0])?, "it is in neither network");
            Ok(is_misled)
        });
        assert!(!has_joined_the_false_one.unwrap(), "a new node has joined the false network");
    }
}

#[test]
fn once_the_root_has_retired_the_founder_a_new_publisher_finds_the_one_true_node_of_its_ticket()
-> Result<()> {
    let twins = Twins::grow()?;
    let (staff, ticket) = (&twins.shell, &twins.tickets[0]);
    await_adults(staff, ticket, 5)?;
    staff.run(&format!("steward clear-alarm --ticket {ticket} --yes"))?;
    let mut mixed: Ticket =
        staff.run(&format!("status --fresh-ticket --ticket {ticket}"))?.parse()?;
    mixed.peers.truncate(1);
    mixed.peers.splice(..0, twins.tickets[1].parse::<Ticket>()?.peers);
    let chunks = || staff.script("find founder?/chunks -type f -printf '%f\\n' | sort -u");
    for number in 0..5 {
        let (publisher, before) = (Shell::new(), chunks()?);
        publisher.write("scan", format!("scan {number}"));
        publisher
            .run(&format!("put scan --ticket {mixed} --grant {}", staff.path("grant").display()))?;
        assert_ne!(chunks()?, before, "an acknowledged write is not in the true network");
    }
    Ok(())
}

#[test]
fn s48_a_false_checkpoint_misleads_only_those_without_a_map_and_the_root_brings_them_back()
-> Result<()> {
    let mut twins = Twins::grow()?;
    let (thief, publisher, reader) = (Shell::new(), Shell::new(), Shell::new());
    let [ticket, false_ticket] = &twins.tickets.clone();
    let true_checkpoint = twins.checkpoint("steward", ticket);
    let adults = await_adults(&publisher, ticket, 5)?.adults();
    let link = twins.put(&publisher, "saved")?;

    twins.plant_countersigned_false_checkpoint(&thief)?;

    twins.nodes.pop();
    twins.nodes.push(twins.shell.spawn("node --dir founder5", "founder5.log"));
    wait_for("a write", || twins.put(&publisher, "saved under a false checkpoint"))?;
    assert_eq!(await_adults(&publisher, ticket, 5)?.adults(), adults);
    // What follows undoes the bug of `a_checkpoint_by_both_stolen_keys_misleads_no_new_party`, and so needs it.
    assert!(await_adults(&reader, false_ticket, 8)?.adults().is_disjoint(&adults));
    let misled = twins.join("steward", "misled", &format!("--ticket {false_ticket}"))?;
    await_adults(&reader, false_ticket, 9)?;

    let replace = format!("replace-key service --yes --ticket {ticket}");
    with_checkpoint_keys(&twins.shell, "steward", &replace)?;
    let announce = format!("steward announce {}", twins.shell.path("steward/notice").display());
    reader.delivers(&format!("{announce} --ticket {false_ticket}"))?;
    reader.refuses(&true_checkpoint, "--trust-map");
    wait_for("a true checkpoint", || publisher.run(&true_checkpoint))?;
    wait_for("its second signature", || publisher.run(&twins.countersign("steward", ticket)))?;
    twins.await_checkpoint(1, COUNTERSIGNED)?;

    // A thief would not pass that on, so the misled hear of it from a stable contact.
    let contact = format!("127.0.0.1:{}", free_port());
    let _gateway = publisher.spawn(&format!("gateway --listen {contact} --ticket {ticket}"), "log");
    twins.shell.delivers(&format!("steward contacts {contact} --ticket {ticket}"))?;
    wait_for("the false nodes", || thief.delivers(&format!("{announce} --ticket {false_ticket}")))?;
    misled.says("had followed a false checkpoint")?;
    drop(misled);
    let _back = twins.shell.spawn("node --dir misled", "back.log");
    assert!(await_adults(&publisher, ticket, 6)?.adults().is_superset(&adults));
    let ticket = publisher.run(&format!("status --fresh-ticket --ticket {ticket}"))?;
    assert!(await_adults(&reader, &ticket, 6)?.adults().is_superset(&adults));
    assert_eq!(reader.run(&format!("get {link} -o - --ticket {ticket}"))?, "saved");
    Ok(())
}

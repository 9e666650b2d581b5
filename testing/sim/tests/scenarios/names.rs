//! Names move from version to version, through races, splits, merges and re-foundings.

use sectionstore_protocol::client::{OpOutcome, PublishError};
use sectionstore_protocol::history::{Change, Invalid, State};
use sectionstore_protocol::names::{Head, STRIDE, StampedVersion, Version};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::testing::key;
use sectionstore_protocol::wire::{Forwarded, Refusal, Reply, Request, Response};
use sectionstore_protocol::{Address, Grant, Hash, Name, Prefix, PublicKey, Time};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{
    Batch, Conditions, Detail, Direction, Fate, HostId, Kind, Message, Op, Setup, World, chaos,
    millis, secs,
};

use crate::refounding::{approve, approve_as, behead, deliver, quarters, replace};
use crate::revocation::revoke;
use crate::words::*;

fn end(world: &mut World, op: Op) -> Result<Head, PublishError> {
    let OpOutcome::Published(result) = world.finish(op) else { unreachable!("it is a version") };
    result
}

/// Saves the next version's record, and has it decided.
pub fn publish(world: &mut World, client: HostId, name: &str, chain: &mut Vec<StampedVersion>) {
    let stamped = sign(world, name, chain.last().map(|last| &last.version), "link");
    world.write(client, stamped.chunk()).unwrap();
    let op = world.begin_publish(client, stamped.clone());
    assert_eq!(end(world, op), Ok(stamped.version.head()));
    chain.push(stamped);
}

/// The version after `previous`, with the number that the name's section gives it.
fn sign(world: &World, name: &str, previous: Option<&Version>, link: &str) -> StampedVersion {
    let (network, grant) = (world.network(), world.cast().grant_for(name));
    let name = name.parse::<Name>().unwrap();
    let closed = world.history().section(&name.address(network)).closed_numbers(network, &name);
    grant.version_above(network, closed, previous, link.to_owned().into(), 0).unwrap()
}

/// The versions of `name` in the true history, the oldest first.
fn decided(world: &World, name: &str) -> Vec<Version> {
    let batches = world.history().since(Time::default()).iter().flat_map(|d| match d.change() {
        Change::Batch(batch) => &batch.versions[..],
        _ => &[],
    });
    let versions = batches.map(|stamped| stamped.version.clone());
    versions.filter(|version| version.name.to_string() == name).collect()
}

/// The head of `name`, as a new client finds it.
pub fn head(world: &mut World, name: &str) -> Option<Head> {
    let (client, name) = (world.add_client(), name.parse::<Name>().unwrap());
    let address = name.address(world.network());
    world.locate(client, address).unwrap().names.get(&name).copied()
}

pub fn name_under(world: &World, prefix: Prefix) -> String {
    let covers =
        |name: &String| prefix.covers(&name.parse::<Name>().unwrap().address(world.network()));
    (0..).map(|number| format!("maps-{number}")).find(covers).unwrap()
}

#[test]
fn a_publisher_that_cannot_reach_the_elders_publishes_through_other_members() {
    let mut world = one_section(15, 7, 30);
    let (client, stamped) = (world.add_client(), world.cast().version("maps", None, "link"));
    world.locate(client, stamped.version.address()).unwrap();
    let elders = elders(&world);
    world.drop_messages(move |e| e.from == client && elders.contains(&e.to));
    world.write(client, stamped.chunk()).unwrap();
    let op = world.begin_publish(client, stamped);
    assert!(end(&mut world, op).is_ok(), "the version has not gone round the elders");
}

/// Says this to every version, whether it is to take it or to pass it on, and does neither.
#[derive(Debug)]
struct Swallower(Response);

impl Liar for Swallower {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let is_version = matches!(
            message.request()?,
            Request::Publish(_) | Request::Forward { request: Forwarded::Publish(_), .. }
        );
        is_version.then(|| Reply { tip: cx.tip(), response: self.0.clone() })
    }
}

/// The f elders that it reaches lie, and so does a third of the plain adults.
#[test]
fn liars_neither_swallow_nor_refuse_a_version_that_goes_round_the_elders() {
    for (seed, lie) in
        [(15, Response::Noted), (16, Response::Refused(Refusal::Invalid(Invalid::Forged)))]
    {
        let mut world = one_section(seed, 7, 30);
        let (client, mut hidden, mut chain) = (world.add_client(), elders(&world), Vec::new());
        for liar in hidden.split_off(5).into_iter().chain(adults(&world).split_off(15)) {
            world.corrupt(liar, Swallower(lie.clone()));
        }
        world.locate(client, Address([0; 32])).unwrap();
        world.drop_messages(move |e| e.from == client && hidden.contains(&e.to));
        (0..5).for_each(|_| publish(&mut world, client, "maps", &mut chain));
    }
}

#[test]
fn a_member_passes_on_only_a_names_next_version_and_only_to_an_elder() {
    let mut world = one_section(15, 4, 8);
    let (elder, plain) = (elders(&world)[0], adults(&world));
    let first = world.cast().version("maps", None, "link");
    let second = world.cast().version("maps", Some(&first.version), "link");
    let forged = StampedVersion { stamp: second.stamp, ..first.clone() };
    let passed = world.record(|e| matches!(e.message.request(), Some(Request::Publish(_))));
    for (to, stamped, answer) in [
        (plain[1], first.clone(), Response::Refused(Refusal::NotResponsible)),
        (elder, second, Response::Refused(Refusal::Invalid(Invalid::NotNext))),
        (elder, forged, Response::Refused(Refusal::Invalid(Invalid::Forged))),
        (elder, first, Response::Noted),
    ] {
        let request =
            Request::Forward { to: world.key(to), request: Forwarded::Publish(stamped.into()) };
        assert_eq!(world.ask(plain[0], request).unwrap().response, answer);
        assert_eq!(passed.count(), usize::from(answer == Response::Noted));
    }
}

/// Both start from the same version, round after round, from before the split is due until after it.
#[test]
fn s49_two_publishers_move_one_name_while_its_section_splits() {
    let (mut crossed, mut wins) = (0, [0; 2]);
    for seed in 0..8 {
        let mut world = World::new(Setup::new(seed).sections(7, 12, 9));
        fill(&mut world, prefix("0"), 11);
        fill(&mut world, prefix("1"), 14);
        world.calm_down();
        let name = name_under(&world, prefix(if seed % 2 == 0 { "0" } else { "1" }));
        let (publishers, start) = ([world.add_client(), world.add_client()], world.now());
        let mut chain = Vec::<Version>::new();
        add_ranked(&mut world, prefix("0"), seed % 4 < 2);
        let mut rounds_after = 0;
        while rounds_after < 3 {
            assert!(world.now() - start < secs(300), "the race keeps the section from splitting");
            let was_split = world.sections().len() > 1;
            let competitors =
                ["left", "right"].map(|link| world.cast().version(&name, chain.last(), link));
            let first = world.dice.usize(..2);
            let mut ops = [first, 1 - first].map(|at| {
                let pause = millis(world.dice.u64(..20));
                world.run_for(pause);
                (at, world.begin_publish(publishers[at], competitors[at].clone()))
            });
            ops.sort();
            let [left, right] = ops.map(|(_, op)| end(&mut world, op).unwrap());
            assert_eq!(left, right, "both are told the same");
            let winner = competitors
                .iter()
                .position(|competitor| competitor.version.head() == left)
                .unwrap();
            chain.push(competitors[winner].version.clone());
            wins[winner] += 1;
            crossed += usize::from(!was_split && world.sections().len() > 1);
            rounds_after += usize::from(was_split);
        }
        assert_eq!(decided(&world, &name), chain);
        assert_works(&mut world);
        assert_eq!(head(&mut world, &name), chain.last().map(Version::head));
        let reader = world.add_client();
        read_all(&mut world, reader, &Vec::from_iter(chain.iter().map(Version::address)));
    }
    assert!(crossed == 8 && wins.iter().all(|wins| *wins > 8), "{crossed} crossed, wins {wins:?}");
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn races_under_random_faults_and_liars_lose_no_version() {
    let batch = Batch { arguments: "names".into(), jobs: None, patience: secs(1800) };
    let tally = batch.run(0..12, |seed| chaos::run_with_names(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    for path in ["race: won", "race: lost", "entry: split", "entry: absorb"] {
        assert!(tally.get(path) > 0, "no run reached {path}");
    }
}

#[test]
fn names_on_both_sides_move_on_through_a_merge() {
    let mut world = sides(Setup::new(1).sections(7, 12, 9), [12, 12]);
    let names = ["0", "1"].map(|bits| name_under(&world, prefix(bits)));
    let (client, start, mut chains) = (world.add_client(), world.now(), [vec![], vec![]]);
    nodes_under(&world, prefix("1")).split_off(8).into_iter().for_each(|node| world.leave(node));
    let mut rounds_after = 0;
    while rounds_after < 2 {
        assert!(world.now() - start < secs(300), "there is no merge");
        rounds_after += usize::from(world.sections().len() == 1);
        for (name, chain) in names.iter().zip(&mut chains) {
            publish(&mut world, client, name, chain);
        }
    }
    for (name, chain) in names.iter().zip(chains) {
        assert!(chain.len() > 2);
        assert_eq!(head(&mut world, name), chain.last().map(|last| last.version.head()));
    }
}

#[test]
fn without_a_quorum_no_version_is_announced_and_a_re_founding_keeps_the_name() {
    let mut world = one_section(2, 7, 12);
    let (client, mut chain) = (world.add_client(), Vec::new());
    publish(&mut world, client, "maps", &mut chain);
    let section = root(&world);
    let (dead, survivors) = behead(&mut world, &section, 3);
    let other = world.cast().version("other", None, "link");
    let op = world.begin_publish(client, other);
    assert!(matches!(end(&mut world, op), Err(PublishError::Undecided(_))));

    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &dead);
    world.settle();
    assert_eq!(head(&mut world, "maps"), Some(chain[0].version.head()));
    publish(&mut world, client, "maps", &mut chain);
}

#[test]
fn versions_that_a_re_founding_has_undone_are_brought_back_one_by_one() {
    // The nodes that have decided them are gone for good, or they would do this themselves.
    let (mut world, chain, away) = refounded_behind_its_versions();
    away.iter().for_each(|node| world.kill(*node));
    world.heal();
    world.calm_down();
    assert_eq!(head(&mut world, "maps"), Some(chain[0].version.head()));

    let anyone = world.add_client();
    let op = world.begin_bring_back(anyone, chain[2].clone());
    assert_eq!(end(&mut world, op), Err(PublishError::Refused(Invalid::NotNext)));
    for stamped in &chain[1..] {
        let op = world.begin_bring_back(anyone, stamped.clone());
        assert_eq!(end(&mut world, op), Ok(stamped.version.head()));
    }
}

#[test]
fn a_record_that_its_publisher_has_not_saved_gets_to_its_holders_in_another_section() {
    let mut world = sides(Setup::new(4).sections(4, 8, 7), [9, 9]);
    let (client, name) = (world.add_client(), name_under(&world, prefix("0")));
    let mut versions = (0..).map(|n| world.cast().version(&name, None, &n.to_string()));
    let stamped = versions.find(|v| prefix("1").covers(&v.version.address())).unwrap();
    let op = world.begin_publish(client, stamped.clone());
    let record = end(&mut world, op).unwrap().record;
    let is_held = |w: &World| w.holders(&record).iter().all(|h| w.keepers(&record).contains(h));
    world.run_until("its holders have it", secs(180), is_held);
    assert_eq!(world.read(client, record), Ok(stamped.version.encode()));
}

/// The elders used to wait four seconds, in which the newest version could not be read.
#[test]
fn a_record_that_its_publisher_has_not_saved_is_handed_over_at_once() {
    let mut world = sides(Setup::new(7).sections(4, 8, 7), [9, 9]);
    let (client, name) = (world.add_client(), name_under(&world, prefix("0")));
    let mut previous = None;
    // The first makes the elders look the other section up, which hurries them anyway.
    for _ in 0..3 {
        world.run_for(secs(10));
        let mut versions =
            (0..).map(|n| world.cast().version(&name, previous.as_ref(), &n.to_string()));
        let stamped = versions.find(|v| prefix("1").covers(&v.version.address())).unwrap();
        let op = world.begin_publish(client, stamped.clone());
        let record = end(&mut world, op).unwrap().record;
        world.run_for(secs(1));
        assert_eq!(world.read(client, record), Ok(stamped.version.encode()));
        previous = Some(stamped.version);
    }
}

#[test]
fn a_publisher_whose_answers_are_lost_finds_its_own_version() {
    let mut world = one_section(5, 4, 8);
    let client = world.add_client();
    world.drop_messages(move |e| e.to == client && e.kind == Kind::MemberRequest);
    publish(&mut world, client, "maps", &mut Vec::new());
}

/// All elders but one have missed the entry with version 1, and refuse version 2 as not the next.
#[test]
fn a_refusal_by_elders_that_are_behind_does_not_count() {
    for seed in 0..4 {
        let mut world = one_section(seed, 7, 9);
        let (first, second) = (world.add_client(), world.add_client());
        world.locate(second, Address([0; 32])).unwrap();
        let (nodes, early) = (world.nodes(), elders(&world)[0]);
        world.filter(move |e| {
            let is_late = nodes.contains(&e.from) && nodes.contains(&e.to) && e.to != early;
            let is_late = is_late || (e.from, e.to) == (early, second);
            if is_late { Fate::Delay(millis(400)) } else { Fate::Deliver }
        });
        let one = world.cast().version("maps", None, "one");
        let two = world.cast().version("maps", Some(&one.version), "two");
        world.begin_publish(first, one);
        world.run_until("version 1", secs(60), |world| !decided(world, "maps").is_empty());
        let op = world.begin_publish(second, two.clone());
        assert_eq!(end(&mut world, op), Ok(two.version.head()));
    }
}

#[test]
fn a_publisher_in_a_loop_is_slowed_down_and_not_stopped() {
    let conditions = Conditions { delay: millis(1), jitter: millis(1), ..Conditions::HOME };
    let mut world = World::grown(Setup { conditions, ..Setup::new(6).one_section(4) }, 5);
    let (client, mut chain) = (world.add_client(), Vec::new());
    let is_refusal = |response: &Response| *response == Response::Refused(Refusal::TooSoon);
    let refusals = world.record(move |e| e.message.response().is_some_and(is_refusal));
    let began = world.now();
    while chain.len() < 900 {
        publish(&mut world, client, "maps", &mut chain);
        assert!(chain.len() > 500 || refusals.count() == 0);
    }
    let took = world.now() - began;
    assert!((secs(399)..secs(403)).contains(&took), "500 at once, and then one a second: {took:?}");
    assert!(refusals.count() > 0);
    publish(&mut world, client, "other", &mut Vec::new());
}

/// With no state of its own left, a section is re-founded from its sibling's, and must not copy that one's names.
#[test]
fn a_name_does_not_go_back_when_its_section_absorbs_a_re_founded_sibling() {
    let mut world = quarters(9);
    let (client, name, mut chain) = (world.add_client(), name_under(&world, prefix("00")), vec![]);
    publish(&mut world, client, &name, &mut chain);
    let lost = world.sections()[1].clone();
    world.members(&lost).into_iter().for_each(|node| world.kill(node));
    let fresh = replace(&mut world, &lost);
    world.run_for(secs(300));
    publish(&mut world, client, &name, &mut chain);
    see_off(&mut world, &fresh[..2]);
    world.run_until("a merge", secs(600), |world| world.sections().len() == 3);
    assert_eq!(head(&mut world, &name), Some(chain[1].version.head()));
}

/// A section is re-founded from a state in which `maps` is at version 1. Its old elders were only cut
/// off, and have decided versions 2 and 3, and a first of `plans`. Gives the versions of `maps`, and the
/// nodes that are still cut off.
fn refounded_behind_its_versions() -> (World, Vec<StampedVersion>, Vec<HostId>) {
    let mut world = one_section(3, 4, 13);
    let (client, mut chain) = (world.add_client(), Vec::new());
    publish(&mut world, client, "maps", &mut chain);
    world.run_for(secs(2));
    let (section, survivors) = (root(&world), adults(&world).split_off(2));
    let away: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    world.partition(&[&away[..], &[client]].concat(), Direction::Both);
    await_removal(&mut world, &survivors);
    (0..2).for_each(|_| publish(&mut world, client, "maps", &mut chain));
    publish(&mut world, client, "plans", &mut Vec::new());
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &away);
    assert_eq!(head(&mut world, "maps"), Some(chain[0].version.head()));
    (world, chain, away)
}

fn assert_back(world: &mut World, chain: &[StampedVersion]) {
    world.calm_down();
    world.run_for(secs(600));
    assert_eq!(head(world, "maps"), Some(chain[2].version.head()), "every node is back");
    assert_eq!(head(world, "plans").map(|head| head.number), Some(1));
}

#[test]
fn versions_come_back_with_the_nodes_that_have_decided_them() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    world.heal();
    assert_back(&mut world, &chain);
}

#[test]
fn versions_come_back_although_those_nodes_restart_after_they_have_yielded() {
    let (mut world, chain, away) = refounded_behind_its_versions();
    let unheard = world.drop_messages(|e| {
        matches!(e.message.request(), Some(Request::Publish(_) | Request::BringBack(_)))
    });
    world.heal();
    world.calm_down();
    away.iter().for_each(|node| world.restart(*node));
    world.unfilter(unheard);
    assert_back(&mut world, &chain);
}

/// The old elders have acknowledged `maps@2` and `plans@1`, and the new ones know of neither.
#[test]
fn a_re_founding_gives_no_number_a_second_time() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    let client = world.add_client();
    for (name, previous) in [("maps", Some(&chain[0].version)), ("plans", None)] {
        // As an older program signs it, or a publisher who began before the re-founding.
        let op = world.begin_publish(client, world.cast().version(name, previous, "other"));
        assert_eq!(end(&mut world, op), Err(PublishError::Refused(Invalid::NotNext)), "{name}");

        let next = sign(&world, name, previous, "other");
        let op = world.begin_publish(client, next);
        assert_eq!(end(&mut world, op).map(|head| head.number), Ok(STRIDE + 1));
    }
    let mut later = Vec::new();
    publish(&mut world, client, "granted-later", &mut later);
    assert_eq!(later[0].version.number, STRIDE + 1, "the old elders may give it a version 1");

    let undone = await_return(&mut world, &chain);
    assert!(world.missed_versions.contains(&undone));
    assert_eq!(head(&mut world, "maps").map(|head| head.number), Some(STRIDE + 1));
}

/// One of the old elders is among those who are left, and a publisher has reached only that one.
#[test]
fn a_version_that_waits_at_an_elder_does_not_take_a_number_that_the_order_closes() {
    let mut world = one_section(3, 4, 13);
    let (client, mut chain) = (world.add_client(), Vec::new());
    publish(&mut world, client, "maps", &mut chain);
    world.run_for(secs(2));
    let section = root(&world);
    let elder = world.elders(&section)[0];
    let survivors = [&[elder], &adults(&world)[..3]].concat();
    let away: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    world.partition(&[&away[..], &[client]].concat(), Direction::Both);
    let rival = sign(&world, "maps", Some(&chain[0].version), "rival");
    assert_eq!(world.ask(elder, Request::Publish(rival.into())).unwrap().response, Response::Noted);
    await_removal(&mut world, &survivors);
    publish(&mut world, client, "maps", &mut chain);

    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, elder);
    world.run_for(secs(300));
    assert_eq!(head(&mut world, "maps"), Some(chain[0].version.head()), "maps@2 has two meanings");
}

/// Open: journal/bugs/refounding-drops-versions.md. The rival has lost a race for number 2 behind the cut.
#[test]
#[should_panic(expected = "maps@2 has a second meaning")]
fn a_record_that_was_never_decided_is_not_brought_back() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    let (client, rival) =
        (world.add_client(), world.cast().version("maps", Some(&chain[0].version), "rival"));
    let op = world.begin_bring_back(client, rival);
    assert!(end(&mut world, op).is_err(), "maps@2 has a second meaning");
}

/// The second re-founding undoes a version that has skipped numbers, and maybe has another brought back first.
#[test]
fn a_version_that_has_skipped_numbers_comes_back_after_a_second_re_founding() {
    for is_overtaken in [false, true] {
        let (mut world, chain, first_away) = refounded_behind_its_versions();
        first_away.iter().for_each(|node| world.kill(*node));
        world.heal();
        world.grow(7);
        world.calm_down();
        let (client, section, mut survivors) = (world.add_client(), root(&world), adults(&world));
        survivors.truncate(4);
        let away =
            Vec::from_iter(world.members(&section).into_iter().filter(|n| !survivors.contains(n)));
        world.partition(&[&away[..], &[client]].concat(), Direction::Both);
        await_removal(&mut world, &survivors);
        let skipping = sign(&world, "maps", Some(&chain[0].version), "skipping");
        let op = world.begin_publish(client, skipping.clone());
        assert_eq!(end(&mut world, op).map(|head| head.number), Ok(STRIDE + 1));
        let entry = approve_as(&mut world, &section, &survivors, 2);
        deliver(&mut world, entry, survivors[0]);
        await_removal(&mut world, &away);
        if is_overtaken {
            let anyone = world.add_client();
            let op = world.begin_bring_back(anyone, chain[1].clone());
            assert_eq!(end(&mut world, op), Ok(chain[1].version.head()));
        }
        await_return(&mut world, &chain);
        let newest = if is_overtaken { &chain[1] } else { &skipping };
        assert_eq!(head(&mut world, "maps"), Some(newest.version.head()));
        assert_eq!(world.missed_versions.contains(&skipping.version.address()), is_overtaken);
    }
}

/// Open: journal/bugs/refounding-drops-versions.md. Its number then leads to no version.
#[test]
#[should_panic(expected = "the acknowledged version 2 is not in its name's history")]
fn versions_come_back_although_their_name_has_moved_on() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    let client = world.add_client();
    let other = sign(&world, "maps", Some(&chain[0].version), "other");
    let op = world.begin_publish(client, other.clone());
    assert_eq!(end(&mut world, op), Ok(other.version.head()));
    world.heal();
    world.calm_down();
    world.run_for(secs(600));
    let newest = head(&mut world, "maps").unwrap().record;
    let decided = decided(&world, "maps");
    let find = |record: &Address| decided.iter().find(|version| version.address() == *record);
    let mut history = std::iter::successors(find(&newest), |later| find(later.earlier.first()?));
    assert!(
        history.any(|version| version.link == chain[1].version.link && version.number > 1),
        "the acknowledged version 2 is not in its name's history"
    );
}

/// The elders cannot tell them from versions that a thief has had the cut-off elders decide since.
#[test]
#[should_panic(expected = "the acknowledged versions are not back")]
fn versions_come_back_although_their_grant_has_since_been_revoked() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    let grant = world.cast().grant();
    revoke(&mut world, [grant.credential().item]);
    world.heal();
    world.calm_down();
    world.run_for(secs(600));
    let newest = Some(chain[2].version.head());
    assert_eq!(head(&mut world, "maps"), newest, "the acknowledged versions are not back");
}

/// Gives the newest version of `maps` that the cut-off elders have decided, after all is back.
fn await_return(world: &mut World, chain: &[StampedVersion]) -> Address {
    world.heal();
    world.calm_down();
    world.run_for(secs(600));
    chain[2].version.address()
}

#[test]
fn owners_hear_of_versions_that_stay_out_as_their_grant_is_revoked() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    let grant = world.cast().grant();
    revoke(&mut world, [grant.credential().item]);
    let undone = await_return(&mut world, &chain);
    assert!(world.missed_versions.contains(&undone));
}

/// Versions that come back are no news.
#[test]
fn owners_hear_nothing_of_versions_that_come_back() {
    let (mut world, chain, _) = refounded_behind_its_versions();
    await_return(&mut world, &chain);
    assert_back(&mut world, &chain);
    assert_eq!(world.missed_versions, [].into());
}

/// Each of its 40 names has moved on while it slept, before a re-founding that has undone nothing.
#[test]
fn an_owner_whose_node_has_only_slept_through_a_re_founding_hears_of_no_version() {
    let mut world = one_section(3, 4, 13);
    let (client, mut chains) = (world.add_client(), vec![Vec::new(); 40]);
    let mut publish_all = |world: &mut World| {
        for (i, chain) in chains.iter_mut().enumerate() {
            publish(world, client, &format!("maps{i}"), chain);
        }
    };
    publish_all(&mut world);
    let sleeper = adults(&world)[0];
    remove(&mut world, &[sleeper]);
    (0..3).for_each(|_| publish_all(&mut world));
    world.calm_down();
    let section = root(&world);
    let (_, survivors) = behead(&mut world, &section, 2);
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    world.restart(sleeper);
    world.run_for(secs(900));
    assert!(world.is_member(sleeper));
    assert_eq!(world.missed_versions, [].into());
    assert_eq!(world.disk(sleeper).journal.abandoned, Default::default());
}

/// The first re-founding has left the old nodes with a new name that stays out, and with their warning spent.
#[test]
fn owners_hear_of_versions_that_stay_out_after_a_second_re_founding_too() {
    let mut world = one_section(3, 4, 13);
    let (client, mut chain) = (world.add_client(), Vec::new());
    let (section, survivors) = (root(&world), adults(&world).split_off(2));
    let away: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    world.partition(&[&away[..], &[client]].concat(), Direction::Both);
    await_removal(&mut world, &survivors);
    (0..3).for_each(|_| publish(&mut world, client, "maps", &mut chain));
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &away);
    let grant = world.cast().grant();
    revoke(&mut world, [grant.credential().item]);
    let undone = await_return(&mut world, &chain);
    assert_eq!(std::mem::take(&mut world.missed_versions), [undone].into());
    world.run_for(secs(3600));
    assert_eq!(world.missed_versions, [].into(), "the warning comes again and again");

    // The same befalls another name, and only those nodes come back.
    let (network, steward) = (world.network(), world.cast().steward());
    let live = Grant::issue(network, steward, key("grant", 1));
    let live = live.for_name(network, steward, "plans".parse().unwrap());
    let plans = live.version_above(network, STRIDE, None, "link".into(), 0).unwrap();
    let (section, survivors) = (root(&world), adults(&world));
    let mut survivors = Vec::from_iter(survivors.into_iter().filter(|node| !away.contains(node)));
    survivors.truncate(4);
    let behind: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    let client = world.add_client();
    world.partition(&[&behind[..], &[client]].concat(), Direction::Both);
    await_removal(&mut world, &survivors);
    let op = world.begin_publish(client, plans.clone());
    assert_eq!(end(&mut world, op), Ok(plans.version.head()));
    let entry = approve_as(&mut world, &section, &survivors, 2);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &behind);
    behind.iter().filter(|node| !away.contains(node)).for_each(|node| world.kill(*node));
    revoke(&mut world, [grant.credential().item, live.credential().item]);
    await_return(&mut world, &chain);
    assert!(world.missed_versions.contains(&plans.version.address()), "nobody is told");
}

/// The name's head alone does not show whether the old versions have been brought back meanwhile.
#[test]
fn owners_hear_of_a_lost_version_whose_name_is_past_its_number_and_of_no_other() {
    for is_brought_back in [false, true] {
        let (mut world, chain, _) = refounded_behind_its_versions();
        let (client, mut last) = (world.add_client(), chain[0].version.clone());
        for undone in chain[1..].iter().filter(|_| is_brought_back) {
            let op = world.begin_bring_back(client, undone.clone());
            assert_eq!(end(&mut world, op), Ok(undone.version.head()));
            last = undone.version.clone();
        }
        for _ in 0..12 {
            let next = sign(&world, "maps", Some(&last), "other");
            let op = world.begin_publish(client, next.clone());
            assert_eq!(end(&mut world, op), Ok(next.version.head()));
            last = next.version;
        }
        let undone = await_return(&mut world, &chain);
        let lost = Vec::from_iter((!is_brought_back).then_some(undone));
        assert_eq!(Vec::from_iter(world.missed_versions.clone()), lost);
    }
}

/// A section is re-founded while its old elders are cut off. Those decide a version 2, and the new ones adopt
/// the revocation of its grant, in either order. Gives the last entry's hash and the state, of the old and of the new.
fn revoked_and_decided_apart(is_revoked_first: bool) -> (World, [(Hash, State); 2]) {
    let mut world = one_section(3, 4, 13);
    let (client, mut chain) = (world.add_client(), Vec::new());
    publish(&mut world, client, "maps", &mut chain);
    world.run_for(secs(2));
    let (section, survivors) = (root(&world), adults(&world).split_off(2));
    let away: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    world.partition(&[&away[..], &[client]].concat(), Direction::Both);
    await_removal(&mut world, &survivors);
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    world.run_for(secs(30));

    let (mut notices, grant) = (world.notices().clone(), world.cast().grant());
    let (list, pieces) = List::new([grant.credential().item]);
    let steward = &world.cast().steward().secret;
    notices.amend_steward(world.network(), steward, |notice| notice.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    for is_revoking in [is_revoked_first, !is_revoked_first] {
        if is_revoking {
            survivors.iter().for_each(|node| world.hand_notices(*node, &notices));
            world.run_until("the revocation", secs(30), |w| root(w).notices == notices.brief());
        } else {
            // The elders store its record. A write to deposed holders is outside the promises.
            let second = world.cast().version("maps", Some(&chain[0].version), "link");
            let op = world.begin_publish(client, second.clone());
            assert_eq!(end(&mut world, op), Ok(second.version.head()));
        }
        world.run_for(secs(5));
    }
    let sides = [world.elders(&section)[0], survivors[0]].map(|node| {
        let own = world.disk(node).journal.head.as_ref().unwrap();
        (own.head(), State::clone(own))
    });
    world.announce(&notices);
    (world, sides)
}

/// In one run the publisher's version is acknowledged before its grant is revoked, and in the other a thief's
/// after that. Both sides end with the same entries and states, so no certificate and no notice's number tells
/// the two apart, and whatever brought the first back would publish the second.
#[test]
fn a_thiefs_version_that_cut_off_elders_have_decided_looks_like_an_honest_one_and_stays_out() {
    let (_, honest) = revoked_and_decided_apart(false);
    let (mut world, stolen) = revoked_and_decided_apart(true);
    assert_eq!(stolen[0].1.names.values().next().map(|head| head.number), Some(2));
    assert_eq!(stolen, honest);
    world.heal();
    world.calm_down();
    world.run_for(secs(600));
    assert_eq!(
        head(&mut world, "maps").map(|head| head.number),
        Some(1),
        "the thief has published"
    );
}

/// A version says no more of the one before it than its address. Had the elders taken it without seeing that one,
/// as they would have to if its record were on no node, `maps@1` would be the thief's.
#[test]
fn a_live_version_does_not_bring_a_revoked_grants_into_a_re_founded_history() {
    let mut world = one_section(3, 4, 13);
    let section = root(&world);
    let (_, survivors) = behead(&mut world, &section, 2);
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    let (network, steward) = (world.network(), world.cast().steward());
    let stolen = Grant::issue(network, steward, key("grant", 1));
    let stolen = stolen.for_name(network, steward, "maps".parse().unwrap());
    let first = stolen.version(network, None, "the thief's".into(), 0).unwrap();
    revoke(&mut world, [stolen.credential().item]);

    let (client, second) =
        (world.add_client(), world.cast().version("maps", Some(&first.version), "link"));
    let op = world.begin_publish(client, second);
    assert_eq!(end(&mut world, op), Err(PublishError::Refused(Invalid::NotNext)));
}

/// A section decides two versions of a name, and `later` entries that concern another.
/// It is then cut off, is replaced by fresh nodes that know nothing of it, and comes back.
/// Every copy of the records of the `rotten` first versions rots before that.
/// Gives each of the two names with the head that it had.
fn return_without_names(later: usize, rotten: usize) -> (World, [(String, Option<Head>); 2]) {
    let mut world = World::new(Setup { keep_entries: 16, ..Setup::new(9).sections(4, 8, 7) });
    ["0", "1"].into_iter().for_each(|bits| fill(&mut world, prefix(bits), 10));
    world.calm_down();
    let (client, name, mut chain) = (world.add_client(), name_under(&world, prefix("1")), vec![]);
    (0..2).for_each(|_| publish(&mut world, client, &name, &mut chain));
    let covers =
        |it: &String| prefix("1").covers(&it.parse::<Name>().unwrap().address(world.network()));
    let (other, mut others) = ((0..).map(|n| format!("plans-{n}")).find(covers).unwrap(), vec![]);
    (0..later).for_each(|_| publish(&mut world, client, &other, &mut others));
    for record in chain[..rotten].iter().map(|stamped| stamped.version.address()) {
        world.keepers(&record).into_iter().for_each(|node| world.damage(node, record));
    }

    let lost = world.history().section(&prefix("1").first()).clone();
    let away = world.members(&lost);
    world.partition(&away, Direction::Both);
    replace(&mut world, &lost);
    world.run_for(secs(300));
    world.heal();
    world.run_until("they join again", secs(900), |w| away.iter().all(|node| w.is_member(*node)));
    world.run_for(secs(600));
    let newest = others.last().map(|last| last.version.head());
    (world, [(name, Some(chain[1].version.head())), (other, newest)])
}

fn returns_to_a_section_without_names(later: usize, rotten: usize) {
    let (mut world, [(name, second), (other, newest)]) = return_without_names(later, rotten);
    assert_eq!(head(&mut world, &name), second, "the name is not back");
    assert_eq!(head(&mut world, &other), newest, "the other name is not back");
}

#[test]
fn a_name_comes_back_with_a_whole_section_that_was_replaced() {
    returns_to_a_section_without_names(2, 0);
}

/// The nodes have the name's head in their old state, and its records are on the network.
#[test]
fn a_name_comes_back_although_its_versions_are_older_than_the_entries_that_are_kept() {
    returns_to_a_section_without_names(24, 0);
}

/// The second version's record is sound, but a chain cannot skip the first.
#[test]
#[should_panic(expected = "the name is not back")]
fn a_version_comes_back_although_the_record_before_it_is_on_no_node() {
    returns_to_a_section_without_names(24, 1);
}

#[test]
fn owners_hear_of_a_version_that_stays_out_behind_a_record_that_is_on_no_node() {
    let (world, [(_, second), _]) = return_without_names(24, 1);
    assert_eq!(world.missed_versions, [second.unwrap().record].into());
}

/// A section is re-founded behind the versions of a name in each half, and splits before it takes them.
/// The old nodes under `lost` never come back.
fn returns_after_a_split(lost: Option<Prefix>) {
    let mut world = sides(Setup::new(3).sections(4, 9, 7), [8, 8]);
    let (client, section) = (world.add_client(), root(&world));
    let mut survivors = adults(&world);
    survivors.truncate(4);
    let away: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    world.partition(&[&away[..], &[client]].concat(), Direction::Both);
    await_removal(&mut world, &survivors);
    let names = ["0", "1"].map(|side| {
        let (name, mut chain) = (name_under(&world, prefix(side)), Vec::new());
        (0..2).for_each(|_| publish(&mut world, client, &name, &mut chain));
        (name, chain[1].version.head())
    });
    let entry = approve(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    let dead = lost.map_or(Vec::new(), |side| nodes_under(&world, side));
    dead.into_iter().filter(|node| away.contains(node)).for_each(|node| world.kill(node));
    let unheard = world.drop_messages(|e| matches!(e.message.request(), Some(Request::Publish(_))));
    world.heal();
    world.calm_down();
    ["0", "1"].into_iter().for_each(|bits| fill(&mut world, prefix(bits), 10));
    world.run_until("a split", secs(600), |world| world.sections().len() == 2);
    world.unfilter(unheard);
    world.run_for(secs(1800));
    for (name, newest) in names {
        assert_eq!(head(&mut world, &name), Some(newest));
    }
}

#[test]
fn versions_come_back_to_both_halves_of_a_section_that_has_split_meanwhile() {
    returns_after_a_split(None);
}

#[test]
fn versions_come_back_to_a_half_that_has_none_of_the_old_nodes() {
    ["0", "1"].into_iter().for_each(|side| returns_after_a_split(Some(prefix(side))));
}

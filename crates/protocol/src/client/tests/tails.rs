//! The slowest reads of 2 MiB in a [`Town`]. Times are simulated. `--nocapture` shows the figures.

use super::town::{MIB, Town};

/// The mean ms between two records. Among 100 homes, each then has the load of 12 records a second among 600.
const GAP: u32 = 500;

#[derive(Debug)]
struct Figures {
    p50: u32,
    p99: u32,
    p999: u32,
    /// The bytes that homes have sent for each hundred that were read.
    sent: u64,
    /// The hedges for each hundred records.
    hedges: u64,
}

/// Measures `run` in several towns, each after `prepare`.
fn measure(prepare: impl Fn(&mut Town), run: impl Fn(&mut Town) -> Vec<u32>) -> Figures {
    let (mut times, mut sent, mut hedges) = (Vec::new(), 0, 0);
    for mut town in (0..10).map(Town::new) {
        prepare(&mut town);
        town.sent_bytes = 0;
        let before = town.world.client.stats().hedges;
        times.extend(run(&mut town));
        hedges += town.world.client.stats().hedges - before;
        sent += town.sent_bytes;
    }
    times.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| times[times.len() * rank / 1000]);
    let [sent, hedges] =
        [50 * sent / u64::from(MIB), 100 * hedges].map(|it| it / times.len() as u64);
    let figures = Figures { p50, p99, p999, sent, hedges };
    println!("{}: {figures:?}", std::thread::current().name().unwrap_or_default());
    figures
}

fn read(town: &mut Town, records: usize) -> Vec<u32> {
    town.read(&town.chunks_with(1), records, GAP)
}

fn greet(town: &mut Town) {
    town.world.client.greet(town.world.now, &Default::default());
    town.wait(3000);
    assert!(!town.world.client.is_greeting());
}

fn warm(town: &mut Town) {
    greet(town);
    read(town, 17);
}

fn darken(town: &mut Town, count: usize) {
    let homes = town.rng.choose_multiple(town.homes.values_mut(), count);
    homes.into_iter().for_each(|home| home.is_dark = true);
}

fn light(town: &mut Town) {
    town.homes.values_mut().for_each(|home| home.is_dark = false);
}

fn read_under_faults(town: &mut Town, gap: u32) -> Vec<u32> {
    let round = |_| {
        light(town);
        darken(town, 1);
        town.read(&town.chunks_with(1), 75, gap)
    };
    (0..2).flat_map(round).collect()
}

#[test]
fn under_faults_the_slowest_reads_are_near_the_links_limit() {
    for gap in [GAP, GAP / 4] {
        let it = measure(warm, |town| read_under_faults(town, gap));
        assert!(it.p50 <= 145 && it.p99 <= 265 && it.p999 <= 450 && it.sent <= 105, "{it:?}");
    }
}

#[test]
fn a_new_client_soon_reads_fast_and_sooner_if_it_has_greeted_the_homes() {
    let [new, greeted] = [|_: &mut Town| {}, greet].map(|it| measure(it, |town| read(town, 20)));
    assert!(new.p99 <= 400 && new.sent <= 115, "{new:?}");
    assert!(greeted.hedges <= 130, "{greeted:?}");
    assert!(greeted.p50 + 15 <= new.p50 && greeted.p99 <= 350, "{greeted:?}");
}

#[test]
fn a_client_whose_connections_have_closed_still_knows_the_homes() {
    let after_a_pause = |town: &mut Town| {
        town.wait(400_000);
        read(town, 4)
    };
    let run = |town: &mut Town| (0..5).flat_map(|_| after_a_pause(town)).collect();
    let it = measure(|town| _ = read(town, 60), run);
    assert!(it.p50 <= 220 && it.p99 <= 400, "{it:?}");
}

#[test]
fn saved_speeds_spare_the_next_run_its_hedges() {
    let mut earlier = Town::new(1);
    read(&mut earlier, 60);
    let [with, without] = [earlier.world.client.saved_speeds(), Default::default()].map(|saved| {
        let mut town = Town::new(1);
        town.world.client.restore_speeds(saved);
        (read(&mut town, 10).iter().sum::<u32>(), town.world.client.stats().hedges)
    });
    assert!(with.0 + 200 < without.0 && 2 * with.1 < without.1, "{with:?}, {without:?}");
}

/// Nothing is repaired here, so it reads only the chunks whose live keepers could send them in 300 ms.
#[test]
fn reads_go_on_from_the_first_moment_of_a_blackout() {
    for (dark, p99) in [(55, 800), (80, 1500)] {
        let prepare = |town: &mut Town| {
            read(town, 60);
            darken(town, dark);
        };
        let it = measure(prepare, |town| town.read(&town.chunks_with(30), 100, GAP));
        assert!(it.p99 <= p99 && it.sent <= 110, "{dark}% dark: {it:?}");
    }
}

#[test]
fn a_silent_home_gets_only_rare_probes_until_it_answers_one() {
    let mut town = Town::new(2);
    let chunks = &town.chunks_with(1)[..2];
    town.read(chunks, 10, GAP);
    let keepers = town.keepers(&chunks[0]).into_iter();
    let busiest = keepers.max_by_key(|key| town.homes[key].reads).unwrap();
    let mut asked = |is_dark, records| {
        let home = town.homes.get_mut(&busiest).unwrap();
        (home.is_dark, home.reads, home.pings) = (is_dark, 0, 0);
        town.read(chunks, records, GAP);
        (town.homes[&busiest].reads, town.homes[&busiest].pings)
    };
    asked(true, 4);
    let (reads, pings) = asked(true, 240);
    assert!(
        reads == 0 && (5..15).contains(&pings),
        "{reads} reads and {pings} pings in two minutes"
    );
    asked(false, 50);
    assert!(asked(false, 10).0 >= 10);
}

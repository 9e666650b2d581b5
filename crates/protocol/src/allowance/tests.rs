use super::*;

const GB: u64 = 1_000_000_000;
const CHUNK: u64 = 1 << 20;
const HOURS: u32 = 720;

fn source(number: u32) -> Source {
    Source::of(Some(number.to_be_bytes().into()))
}

/// What eight gateways get in this hour, if they ask without end.
fn read_all(allowance: &mut Allowance) -> u64 {
    let mut turns = (0..8).map(source).cycle();
    let before = allowance.used();
    while let Some(from) = turns.next().filter(|from| allowance.give(*from, CHUNK)) {
        allowance.count(Some(from), CHUNK);
    }
    allowance.used() - before
}

#[test]
fn a_day_of_an_outage_gives_readers_a_weeks_part_although_repair_has_taken_the_budget() {
    for (is_in_outage, expected) in [(false, 0..=0), (true, 40..=50)] {
        let mut allowance = Allowance::new(Some(300 * GB), 150 * GB, 360);
        allowance.is_in_outage = is_in_outage;
        let hours = (0..24).map(|hour| {
            allowance.set_hours_left(360 - hour);
            allowance.count(None, 2 * GB);
            read_all(&mut allowance)
        });
        let read = hours.sum::<u64>() / GB;
        assert!(expected.contains(&read), "{read} GB");
    }
}

#[test]
fn the_readers_of_a_month_of_outages_make_no_node_step_aside() {
    let mut allowance = Allowance::new(Some(10 * GB), 0, HOURS);
    allowance.is_in_outage = true;
    for left in (1..=HOURS).rev() {
        allowance.set_hours_left(left);
        read_all(&mut allowance);
    }
    assert!(allowance.used() > 8 * GB && allowance.level() == Level::Low);
}

#[test]
fn uploads_that_are_not_stored_use_the_hours_trust_up_and_are_then_rubbish() {
    let mut allowance = Allowance::new(Some(10 * GB), 0, HOURS);
    let trusted = (0..100).filter(|number| {
        let (from, is_trusted) =
            (source(*number), allowance.trust_upload(source(*number), CHUNK, false));
        if is_trusted {
            allowance.count(Some(from), CHUNK);
            assert!(!allowance.shuts_out(from));
            allowance.end_upload(from, CHUNK, false, false);
            assert!(allowance.shuts_out(from));
        }
        is_trusted
    });
    assert_eq!(trusted.count(), 4);
}

#[test]
fn a_month_of_uploads_that_abuse_all_trust_is_counted_and_makes_no_node_step_aside() {
    for limit in [2 * GB, 10 * GB, 500 * GB] {
        let (mut allowance, mut moved) = (Allowance::new(Some(limit), 0, HOURS), 0);
        for left in (1..=HOURS).rev() {
            allowance.set_hours_left(left);
            for (number, has_grant) in (0..100).zip([false, true].into_iter().cycle()) {
                let from = source(number);
                if !allowance.shuts_out(from) && allowance.trust_upload(from, CHUNK, has_grant) {
                    allowance.count(Some(from), CHUNK);
                    moved += CHUNK;
                    if number % 3 == 0 {
                        allowance.end_upload(from, CHUNK, has_grant, true);
                        allowance.accept(from, CHUNK);
                    }
                }
            }
        }
        assert!(moved > 0 && allowance.used() == moved && allowance.level() <= Level::Low);
    }
}

/// Reads chunks until it is refused, and says how many bytes that was.
fn drain(allowance: &mut Allowance, from: Source) -> u64 {
    let mut read = 0;
    while allowance.give(from, CHUNK) {
        allowance.count(Some(from), CHUNK);
        read += CHUNK;
    }
    read
}

/// A month of 500 GB, in which a crowd takes what it can at the start of each hour, and the
/// section then needs its part of `upkeep`. Gives what the crowd had on each day.
fn month(upkeep: u64) -> (Allowance, Vec<u64>) {
    let (mut allowance, mut days) = (Allowance::new(Some(500 * GB), 0, HOURS), vec![0; 30]);
    for hour in 0..HOURS {
        allowance.set_hours_left(HOURS - hour);
        days[hour as usize / 24] += (0..12).map(|n| drain(&mut allowance, source(n))).sum::<u64>();
        allowance.count(None, upkeep / u64::from(HOURS));
    }
    (allowance, days)
}

#[test]
fn readers_share_is_spread_over_the_month() {
    let (_, days) = month(0);
    assert!(days.iter().all(|day| (12 * GB..13 * GB).contains(day)), "{days:?}");
}

#[test]
fn readers_get_what_the_section_leaves_and_never_make_the_node_step_aside() {
    let mut before = u64::MAX;
    for upkeep in [0, 50, 150, 250].map(|gb| gb * GB) {
        let (allowance, days) = month(upkeep);
        let read = days.iter().sum();
        assert!(allowance.level() <= Level::Low, "{} beside {upkeep}", allowance.used());
        assert!(read < before && read + upkeep > 365 * GB, "{read} beside {upkeep}");
        before = read;
    }
}

#[test]
fn what_the_section_has_taken_of_an_hour_is_not_given_to_readers() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    allowance.count(None, GB);
    assert!(!allowance.give(source(1), 1));
    allowance.set_hours_left(HOURS - 1);
    assert!(allowance.give(source(1), CHUNK));
}

#[test]
fn a_source_gets_half_even_if_it_asks_for_all_at_once() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    let budget = allowance.budget();
    let given = (0..1000).filter(|_| allowance.give(source(1), CHUNK)).count() as u64 * CHUNK;
    assert!((budget / 2 - CHUNK..=budget / 2).contains(&given), "{given} of {budget}");
    allowance.count(Some(source(1)), given + given / 10);
    assert!(!allowance.shuts_out(source(1)));
    assert!(drain(&mut allowance, source(2)) > budget / 5);
}

#[test]
fn a_source_that_sends_rubbish_all_month_leaves_some_for_readers_in_every_hour() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    for left in (1..=HOURS).rev() {
        allowance.set_hours_left(left);
        while !allowance.shuts_out(source(1)) {
            allowance.count(Some(source(1)), CHUNK);
        }
        assert!(drain(&mut allowance, source(2)) > 50 * CHUNK, "with {left} hours left");
    }
}

/// Each source sends rubbish until the node will no longer talk to it.
fn flood(allowance: &mut Allowance, sources: u32) {
    for source in (0..sources).map(source) {
        while !allowance.shuts_out(source) {
            allowance.count(Some(source), CHUNK / 16);
        }
    }
}

#[test]
fn a_few_sources_of_rubbish_leave_readers_some_and_do_not_use_up_the_month() {
    let fresh = || Allowance::new(Some(500 * GB), 0, HOURS);
    for (sources, chunks) in [(1, 122), (2, 61), (7, 1)] {
        let mut allowance = fresh();
        flood(&mut allowance, sources);
        assert!(drain(&mut allowance, source(99)) >= chunks * CHUNK, "{sources} sources");
    }
    let mut allowance = fresh();
    for left in (1..=HOURS).rev() {
        allowance.set_hours_left(left);
        flood(&mut allowance, 2);
    }
    assert!(allowance.level() <= Level::Low);
}

#[test]
fn a_few_dozen_sources_of_rubbish_leave_a_reader_a_chunk() {
    for sources in [8, 32] {
        let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
        flood(&mut allowance, sources);
        let is_given = allowance.give(source(9999), CHUNK);
        assert!(is_given, "{sources} sources hide the node's records");
    }
}

/// `docs/volunteers.md` promises this of a node with little repair.
#[test]
fn strangers_alone_never_make_a_node_step_aside() {
    for sources in [8, 100] {
        let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
        for left in (1..=HOURS).rev() {
            allowance.set_hours_left(left);
            flood(&mut allowance, sources);
            assert!(allowance.level() <= Level::Low, "{sources} sources make it step aside");
        }
    }
}

#[test]
fn a_hundred_sources_of_rubbish_leave_a_reader_its_way_in_and_its_chunks_all_month() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    for left in (1..=HOURS).rev() {
        allowance.set_hours_left(left);
        flood(&mut allowance, 100);
        allowance.count(Some(source(9999)), 20_000);
        let read = drain(&mut allowance, source(9999));
        allowance.count(Some(source(9999)), read / 8);
        assert!(read > 50 * CHUNK && !allowance.shuts_out(source(9999)), "{left} hours left");
    }
}

/// They also read all that they can, and knock until they are ignored.
#[test]
fn a_thousand_sources_neither_make_a_node_step_aside_nor_keep_a_member_out() {
    for limit in [300 * GB, 500 * GB] {
        let mut allowance = Allowance::new(Some(limit), 0, HOURS);
        for left in (1..=HOURS).rev() {
            allowance.set_hours_left(left);
            for source in (0..1000).map(source) {
                let read = drain(&mut allowance, source);
                allowance.count(Some(source), read / OVERHEAD);
                while !allowance.ignores(source) {
                    let is_shut_out = allowance.shuts_out(source);
                    allowance.count(Some(source), if is_shut_out { 10_000 } else { 50_000 });
                }
            }
            assert!(allowance.level() <= Level::Low, "{left} hours before the end");
            assert!(!allowance.ignores(source(9999)));
        }
    }
}

#[test]
fn a_few_bursts_of_any_size_shut_no_other_source_out() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    (0..7).for_each(|number| allowance.count(Some(source(number)), GB));
    allowance.count(Some(source(9999)), 20_000);
    assert!(!allowance.shuts_out(source(9999)) && allowance.give(source(9999), CHUNK));
}

#[test]
fn uploads_that_are_stored_are_no_rubbish_up_to_the_sources_share() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    let (budget, mut sent) = (allowance.budget(), 0);
    while !allowance.shuts_out(source(1)) {
        allowance.count(Some(source(1)), CHUNK + CHUNK / 10);
        allowance.accept(source(1), CHUNK);
        sent += CHUNK + CHUNK / 10;
    }
    assert!((budget / 2..budget / 4 * 3).contains(&sent), "{sent} of {budget}");
    assert_eq!(allowance.used(), sent);
}

#[test]
fn a_node_that_is_low_still_talks_to_readers_and_gives_them_nothing() {
    let mut allowance = Allowance::new(Some(500 * GB), 400 * GB, HOURS);
    allowance.count(Some(source(1)), 40_000_000);
    assert!(!allowance.shuts_out(source(1)) && !allowance.give(source(2), 1));
    allowance.count(Some(source(1)), 2_000_000);
    assert!(allowance.shuts_out(source(1)) && !allowance.shuts_out(source(2)));
}

#[test]
fn the_levels_come_in_order_and_the_last_before_the_limit() {
    let level = |limit, used| Allowance::new(limit, used * GB, 1).level();
    let levels = [371, 372, 455, 456, 494, 495].map(|used| level(Some(500 * GB), used));
    use Level::{Ample, Low, Spent, SteppingAside};
    assert_eq!(levels, [Ample, Low, Low, SteppingAside, SteppingAside, Spent]);
    assert_eq!([level(Some(0), 0), level(None, 1_000_000)], [Spent, Ample]);
}

/// How many chunks an audit can check before it is told "busy".
fn audit(allowance: &mut Allowance, from: Source) -> usize {
    let check = |_: &u32| {
        let has_room = allowance.room_for_work(from) > 0;
        for answer in [300, 1800].into_iter().filter(|_| has_room) {
            allowance.answer(from, answer);
            allowance.count(Some(from), answer + 350);
        }
        has_room
    };
    (0..1_000_000).take_while(check).count()
}

#[test]
fn an_audit_gets_its_proofs_although_repair_has_taken_the_hour_and_is_never_shut_out() {
    for (used, chunks) in [(GB, 15_000..25_000), (80 * GB, 1000..2000)] {
        let mut allowance = Allowance::new(Some(100 * GB), used, HOURS);
        allowance.count(None, GB);
        let checked = audit(&mut allowance, source(1));
        assert!(chunks.contains(&checked), "{checked}");
        assert!(!allowance.shuts_out(source(1)) && allowance.room_for_work(source(2)) > 0);
    }
}

#[test]
fn a_month_of_work_beside_repair_makes_no_node_step_aside() {
    let mut allowance = Allowance::new(Some(100 * GB), 0, HOURS);
    for left in (1..=HOURS).rev() {
        allowance.set_hours_left(left);
        allowance.count(None, 36 * GB / u64::from(HOURS));
        for from in (0..12).map(source) {
            while allowance.room_for_work(from) > 0 {
                allowance.answer(from, CHUNK / 8);
                allowance.count(Some(from), CHUNK / 7);
            }
        }
    }
    assert!(allowance.level() <= Level::Low, "{}", allowance.used());
}

#[test]
fn a_publisher_who_sends_what_it_is_offered_sends_no_rubbish() {
    for bytes in [CHUNK, CHUNK / 8] {
        let mut allowance = Allowance::new(Some(100 * GB), 0, HOURS);
        let (budget, mut sent) = (allowance.budget(), 0);
        allowance.count(None, GB);
        while let invited @ 1.. =
            (0..8).filter(|_| allowance.offer(source(1), CHUNK) >= bytes).count()
        {
            for _ in 0..invited {
                assert!(allowance.room_for_work(source(1)) >= bytes, "an invited chunk is refused");
                allowance.count(Some(source(1)), bytes + bytes / 10);
                allowance.accept(source(1), bytes);
                sent += bytes;
            }
        }
        assert!((budget / 4..budget / 2).contains(&sent), "{sent} of {budget}");
        assert_eq!(allowance.hour.rubbish, 0);
    }
}

#[test]
fn one_reader_leaves_a_publisher_room() {
    let mut allowance = Allowance::new(Some(40 * GB), 0, HOURS);
    while allowance.give(source(1), CHUNK) {
        allowance.count(Some(source(1)), CHUNK);
    }
    let mut sent = 0;
    while allowance.offer(source(2), CHUNK) >= CHUNK {
        allowance.count(Some(source(2)), CHUNK);
        allowance.accept(source(2), CHUNK);
        sent += CHUNK;
    }
    assert!(sent > allowance.budget() / 6, "{sent}");
}

#[test]
fn the_accounts_are_bounded() {
    let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
    (0..10_000).for_each(|number| allowance.count(Some(source(number)), 1));
    assert_eq!(allowance.hour.accounts.len(), MAX_SOURCES + 1);
}

/// Whether a node with 300 GB shuts any of so many `addresses` out, if each starts so many `clients` in an hour of which
/// eight gateways have had their shares. The gateways have the first addresses.
fn shuts_new_clients_out(addresses: std::ops::Range<u32>, clients: u32) -> bool {
    shuts_out_clients_that_draw(40_000, addresses, clients)
}

fn shuts_out_clients_that_draw(bytes: u64, addresses: std::ops::Range<u32>, clients: u32) -> bool {
    let mut allowance = Allowance::new(Some(300 * GB), 0, HOURS);
    read_all(&mut allowance);
    for from in (0..clients).flat_map(|_| addresses.clone().map(source)) {
        allowance.answer(from, bytes);
        allowance.count(Some(from), bytes);
    }
    addresses.map(source).any(|from| allowance.shuts_out(from))
}

#[test]
fn new_clients_every_ten_seconds_or_at_hundreds_of_addresses_are_not_shut_out() {
    assert!(!shuts_new_clients_out(0..1, 360));
    assert!(!shuts_new_clients_out(100..900, 1));
}

/// Open: journal/bugs/tickets-node-shuts-new-clients-out.md.
#[test]
#[should_panic(expected = "they are shut out")]
fn new_clients_at_the_addresses_of_six_busy_gateways_are_not_shut_out() {
    assert!(!shuts_new_clients_out(0..6, 360), "they are shut out");
}

/// The first of 120 turns, ten seconds apart, in which a node with 300 GB shuts any of thirty addresses out. In each turn
/// it has so much `upkeep`, their gateways ask for so many `chunks` in all, and each starts a client that draws so much.
fn first_turn_shut_out(upkeep: u64, chunks: usize, drawn: u64) -> Option<u32> {
    let mut allowance = Allowance::new(Some(300 * GB), 0, HOURS);
    let mut gateways = (0..30).map(source).cycle();
    (0..120).find(|_| {
        allowance.count(None, upkeep);
        for from in gateways.by_ref().take(chunks) {
            let is_given = allowance.give(from, CHUNK);
            allowance.count(Some(from), if is_given { CHUNK + CHUNK / 16 } else { 0 });
        }
        for from in (0..30).map(source) {
            allowance.answer(from, drawn);
            allowance.count(Some(from), drawn);
        }
        (0..30).any(|from| allowance.shuts_out(source(from)))
    })
}

/// A new client draws about 9,400 bytes from its ticket's only node. One chunk a turn is an average home's load.
#[test]
fn twenty_minutes_of_new_clients_at_thirty_busy_gateways_get_in_if_each_draws_12_kb_and_not_40() {
    for upkeep in [0, 400_000] {
        for chunks in [1, 4, 16, 1000] {
            assert_eq!(first_turn_shut_out(upkeep, chunks, 12_000), None, "{upkeep}, {chunks}");
        }
        assert!(first_turn_shut_out(upkeep, 4, 40_000).is_some());
    }
}

/// This hour is that of the six gateways above.
#[test]
fn an_hour_of_new_clients_at_six_busy_gateways_gets_in_if_each_draws_9_400_bytes() {
    assert!(!shuts_out_clients_that_draw(9_400, 0..6, 360));
}

//! The odds that liars capture a section in a year, and that an outage stops one, by the real rule for seats.
//!
//!     cargo run --profile sim -p sectionstore-sim --example capture
//!
//! 512 sections have 49 adults each, who stay for 50 hours on average. Liars come and go like the rest, with a
//! new address each time. A capture is too rare to wait for. So for each number of liars in a section, this
//! draws sections, tries one more liar and one less honest adult, and weighs the result by that number's chance.

use rayon::prelude::*;
use sectionstore_protocol::history::{Member, Role, Section, State};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Params, Prefix, PublicKey, Zone};

const SECTIONS: f64 = 512.0;
const ADULTS: usize = 49;
const STAYS_A_YEAR: f64 = 8760.0 / 50.0;
const DRAWS: usize = 40_000;
const MOST_LIARS: usize = 16;
const LIAR: PublicKey = PublicKey([1; 32]);

/// The shares of honest homes that the large providers have. All others are alone in their zones.
const MARKETS: [(&str, &[f64]); 3] =
    [("no table", &[]), ("20%, 15%, 10%", &[0.2, 0.15, 0.1]), ("40%, 40%", &[0.4, 0.4])];

struct Draw {
    state: State,
    params: Params,
    rng: fastrand::Rng,
}

impl Draw {
    fn new(elders: u8, seed: usize) -> Self {
        let state = State::clone(&Section::genesis(&Cast::new(Params::default()).network));
        let params = Params { elders, ..Params::default() };
        Self { state, params, rng: fastrand::Rng::with_seed(seed as u64) }
    }

    /// Adds an adult, in the zone of one of the `providers` or else in its own.
    fn add(&mut self, key: PublicKey, providers: &[f64]) -> Address {
        let mut place = self.rng.f64();
        let provider = providers.iter().position(|share| {
            place -= share;
            place < 0.0
        });
        let zone =
            provider.map_or(Zone::V6(self.rng.u32(..).to_le_bytes()), |p| Zone::V4([0, p as u8]));
        let mut address = Address([0; 32]);
        self.rng.fill(&mut address.0);
        self.state.members.insert(address, Member::new(key, Role::Adult, 0, zone));
        address
    }

    /// Whether more than f of the preferred elders are `bad`.
    fn is_lost(&self, bad: impl Fn(&Member) -> bool) -> bool {
        let seats = self.state.preferred(&self.params, Prefix::ROOT);
        seats.iter().filter(|seat| bad(&self.state.members[&seat.address])).count()
            > seats.len() / 3
    }
}

/// With so many `liars` in a section: the chance that one more takes it past f, and that one honest
/// adult less does. Liars take care to be alone in their zones.
fn crossings(elders: u8, providers: &[f64], liars: usize) -> [f64; 2] {
    let (mut draw, mut crossed) = (Draw::new(elders, liars), [0.0; 2]);
    let is_captured = |draw: &Draw| draw.is_lost(|member| member.key == LIAR);
    for _ in 0..if liars < usize::from(elders / 3) { 0 } else { DRAWS } {
        draw.state.members.clear();
        (0..liars).for_each(|_| _ = draw.add(LIAR, &[]));
        let honest =
            Vec::from_iter((liars..ADULTS).map(|_| draw.add(PublicKey([0; 32]), providers)));
        if !is_captured(&draw) {
            let newcomer = draw.add(LIAR, &[]);
            crossed[0] += f64::from(is_captured(&draw));
            draw.state.members.remove(&newcomer);
            draw.state.members.remove(&honest[0]);
            crossed[1] += f64::from(is_captured(&draw));
        }
    }
    crossed.map(|count| count / DRAWS as f64)
}

fn binomial(count: usize, share: f64) -> f64 {
    let ways: f64 = (0..count).map(|i| (ADULTS - i) as f64 / (i + 1) as f64).product();
    ways * share.powi(count as i32) * (1.0 - share).powi((ADULTS - count) as i32)
}

fn main() {
    println!(
        "Times a year that some section seats more than f liars, if so many of all nodes lie:"
    );
    println!("| large providers | elders | 0.5% | 1% | 2% | 5% |");
    for ((market, providers), elders) in MARKETS.iter().flat_map(|m| [(m, 13), (m, 19)]) {
        let by_liars: Vec<_> =
            (0..=MOST_LIARS).into_par_iter().map(|k| crossings(elders, providers, k)).collect();
        print!("| {market} | {elders} |");
        for share in [0.005, 0.01, 0.02, 0.05] {
            let a_stay = by_liars.iter().enumerate().map(|(liars, [arrival, departure])| {
                let events = ADULTS as f64 * share * arrival + (ADULTS - liars) as f64 * departure;
                binomial(liars, share) * events
            });
            print!(" {:.2e} |", SECTIONS * STAYS_A_YEAR * a_stay.sum::<f64>());
        }
        println!();
    }

    println!(
        "\nSections that lose their quorum when one provider with so many of all homes goes out:"
    );
    println!("| zones | elders | 5% | 10% | 20% | 35% |");
    for (zones, elders) in [("/16", 13), ("/16", 19), ("provider", 13), ("provider", 19)] {
        print!("| {zones} | {elders} |");
        for share in [0.05, 0.1, 0.2, 0.35] {
            let mut draw = Draw::new(elders, 0);
            let stopped = (0..5 * DRAWS).filter(|_| {
                draw.state.members.clear();
                for _ in 0..ADULTS {
                    let is_out = draw.rng.f64() < share;
                    let providers: &[f64] =
                        if is_out && zones == "provider" { &[1.0] } else { &[] };
                    draw.add(PublicKey([is_out.into(); 32]), providers);
                }
                draw.is_lost(|member| member.key == LIAR)
            });
            print!(" {:.2} |", SECTIONS * stopped.count() as f64 / (5 * DRAWS) as f64);
        }
        println!();
    }
}

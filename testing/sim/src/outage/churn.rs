//! Who comes and goes in one section, and when. It does not depend on what custody does, so
//! competing settings meet the same events on the same seed.

use std::collections::BTreeSet;
use std::f64::consts::TAU;
use std::time::Duration;

use fastrand::Rng;
use sectionstore_protocol::Time;

use super::archive::Archive;
use super::bench::Bench;
use crate::secs;

/// The hour of the day at which a run begins.
pub const START_HOUR: u64 = 12;
/// A machine that returns does so until it has been on for this many hours, on average. At 2% an
/// hour, that makes 3% of all departures final.
const LIFE: f64 = 50.0 / 0.03;
/// The mean hours of an absence. Their logarithm is normal, with a deviation of 1.
const ABSENCE: f64 = 10.0;
/// When a nightly machine is switched off and on, with a deviation of an hour.
const NIGHT: (f64, f64) = (23.0, 8.0);

/// How volunteers behave. In each, new machines make up for those that are gone for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Condition {
    /// 2% of the nodes leave for good each hour.
    Gone,
    /// As many leave, but are back with their disks after 10 hours on average; 3% never are.
    Return,
    /// A third are off from 23:00 to 08:00. Of the rest, 0.5% leave each hour, and most return.
    Night,
}

/// How one kind of machine behaves.
#[derive(Clone, Copy)]
struct Habit {
    /// How many of them are on by day, on average.
    count: f64,
    /// The mean hours for which one stays on.
    session: f64,
    /// The same, summed over its life.
    life: f64,
    is_nightly: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Arrive,
    Off(usize),
    On(usize),
}

pub struct Churn {
    dice: Rng,
    habits: Vec<Habit>,
    archive: Archive,
    /// Each with the number of its habit.
    steps: BTreeSet<(Time, Step, usize)>,
}

impl Churn {
    /// Founds a section with as many machines on and off as the condition has in the long run.
    pub fn found(dice: Rng, bench: &mut Bench, condition: Condition, archive: Archive) -> Self {
        bench.name_home_region();
        let nodes = archive.nodes();
        let usual = Habit { count: nodes, session: 50.0, life: LIFE, is_nightly: false };
        let habits = match condition {
            Condition::Gone => vec![Habit { life: usual.session, ..usual }],
            Condition::Return => vec![usual],
            Condition::Night => vec![
                Habit { count: nodes * 2.0 / 3.0, session: 200.0, ..usual },
                Habit { count: nodes / 3.0, session: NIGHT.0 - NIGHT.1, is_nightly: true, ..usual },
            ],
        };
        let mut churn = Self { dice, habits: habits.clone(), archive, steps: BTreeSet::new() };
        let mut adults = Vec::new();
        for (kind, habit) in habits.into_iter().enumerate() {
            for _ in 0..churn.poisson(habit.count) {
                let node = bench.add_volunteer(&archive);
                adults.push(node);
                churn.plan(bench, Step::Off(node), kind);
            }
            let away = habit.count * ABSENCE * (1.0 / habit.session - 1.0 / habit.life);
            for _ in 0..churn.poisson(if habit.is_nightly { 0.0 } else { away }) {
                let node = bench.add_volunteer(&archive);
                churn.plan(bench, Step::On(node), kind);
            }
            churn.plan(bench, Step::Arrive, kind);
        }
        bench.found(&adults, archive.chunks(bench.settings));
        churn
    }

    pub fn run_for(&mut self, bench: &mut Bench, duration: Duration) {
        let until = bench.now() + duration;
        while let Some(&(at, step, kind)) = self.steps.first().filter(|step| step.0 <= until) {
            self.steps.pop_first();
            bench.run_for(at - bench.now());
            match step {
                Step::Arrive => {
                    let node = bench.add_volunteer(&self.archive);
                    self.steps.insert((at, Step::On(node), kind));
                    self.plan(bench, Step::Arrive, kind);
                }
                Step::On(node) => {
                    bench.start(node);
                    self.plan(bench, Step::Off(node), kind);
                }
                Step::Off(node) => {
                    bench.kill(node);
                    let Habit { session, life, .. } = self.habits[kind];
                    if self.dice.f64() < session / life {
                        bench.scrap(node);
                    } else {
                        self.plan(bench, Step::On(node), kind);
                    }
                }
            }
        }
        bench.run_for(until - bench.now());
    }

    /// Draws the time of a step.
    fn plan(&mut self, bench: &Bench, step: Step, kind: usize) {
        let Habit { count, session, life, is_nightly } = self.habits[kind];
        let hour = START_HOUR as f64 + bench.now().0.as_secs_f64() / 3600.0;
        let until = |next: f64| (next - hour).rem_euclid(24.0);
        let hours = match (step, is_nightly) {
            (Step::Arrive, false) => self.exponential() * life / count,
            (Step::Arrive, true) => self.exponential() * life / count * 24.0 / session,
            (Step::Off(_), false) => self.exponential() * session,
            (Step::On(_), false) => ABSENCE * (self.normal() - 0.5).exp(),
            (Step::Off(_), true) => until(NIGHT.0) + self.normal(),
            (Step::On(_), true) => until(NIGHT.1) + self.normal(),
        };
        let least = if matches!(step, Step::On(_)) { bench.settings.detection + 1 } else { 0 };
        let wait = secs(3600).mul_f64(hours.max(0.0)).max(secs(least));
        self.steps.insert((bench.now() + wait, step, kind));
    }

    fn exponential(&mut self) -> f64 {
        -(1.0 - self.dice.f64()).ln()
    }

    fn normal(&mut self) -> f64 {
        (2.0 * self.exponential()).sqrt() * (TAU * self.dice.f64()).cos()
    }

    fn poisson(&mut self, mean: f64) -> usize {
        let arrivals = std::iter::successors(Some(0.0), |sum| Some(sum + self.exponential()));
        arrivals.skip(1).take_while(|sum| *sum < mean).count()
    }
}

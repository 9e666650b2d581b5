//! The scenarios of testing/sim/README.md, under their numbers, and the simulator's own tests.
//!
//! The world checks the promises at every step, so a scenario asserts only what is particular to
//! it: its outcome, and that the situation which it is about really arose.
#![allow(clippy::unwrap_used)]

mod abroad;
mod allowances;
mod blackouts;
mod bundles;
mod bursts;
mod busy_names;
mod capacity;
mod checkers;
mod client;
mod collectors;
mod dark;
mod defaults;
mod deleting;
mod detection;
mod disks;
mod displaced;
mod drafts;
mod failed_stores;
mod floods;
mod forgeries;
mod found;
mod full;
mod handovers;
mod knocks;
mod leaving;
mod lone_liars;
mod maps;
mod names;
mod newcomers;
mod nights;
mod notices;
mod old_disks;
mod outages;
mod refounding;
mod refusals;
mod registers;
mod releasing;
mod repair;
mod replacements;
mod replays;
mod revocation;
mod seating;
mod seats;
mod signature_checks;
mod sizes;
mod slow_links;
mod slow_repair;
mod splits;
mod stale;
mod starved;
mod strays;
mod stripes;
mod successors;
mod sweeps;
mod takedowns;
mod upgrades;
mod verdicts_and_liars;
mod words;
mod writes;
mod years;
mod zones;

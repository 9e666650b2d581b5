//! The binary, used as people use it, on networks of real processes.
//!
//! All of these are one test binary so that they run side by side, as most of them mostly wait.

#![allow(clippy::unwrap_used)]

mod abroad;
// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
mod allowance;
mod audit;
mod backups;
mod bad_input;
mod by_hand;
mod checker;
// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
mod connections;
mod contacts;
mod crafted;
mod dates_and_turns;
mod deny;
mod desk;
mod dev;
// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
mod disks;
mod edited;
mod flood;
mod formats;
mod gateway;
mod history;
mod keeping;
mod late_rival;
mod lost;
mod mirror;
mod moves;
mod names;
mod notices;
mod old_disk;
#[cfg(target_os = "linux")]
mod page;
mod purges;
mod readiness;
mod refound;
mod registers;
mod related;
mod repair;
mod repetitive;
mod rescue;
mod root_key;
mod rounds;
mod settings;
#[allow(dead_code, reason = "each suite uses a part of it")]
mod shell;
mod slow_readers;
mod transfer;
#[cfg(target_os = "linux")]
mod updates;
mod via;
mod writes;
mod years;

use sectionstore_lab::Network;

const BINARY: &str = env!("CARGO_BIN_EXE_sectionstore");

/// A network from `dev --detach` with `options`, once it is this test's turn. Unless they say
/// otherwise it has two spares, for which these tests' sizes and faults were chosen.
fn start(options: &str) -> Network {
    let spares = if options.contains("--spares") { "" } else { " --spares 2" };
    Network::start(BINARY, &format!("{options}{spares}")).unwrap()
}

/// The same with 32 nodes, in sections that split at seven. One draw of their addresses in 1,900 leaves a
/// half too small for that, and is made again.
fn start_split(options: &str) -> Network {
    loop {
        let network = start(&format!("--nodes 32 --elders 4 --split-at 7 {options}"));
        let ones = network.addresses().unwrap().iter().filter(|it| it.starts_with("1")).count();
        if ones.min(32 - ones) >= 7 {
            return network;
        }
    }
}

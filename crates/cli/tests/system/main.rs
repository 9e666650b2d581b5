//! The tests that need root, a browser or other programs. `.ci/run` installs those, and then runs
//!
//!     cargo test -p sectionstore --features system-tests --test system

#![allow(clippy::unwrap_used)]

mod alerts;
mod browser;
mod closed_records;
#[path = "../network/crafted.rs"]
mod crafted;
mod desk;
mod finding;
mod guide;
mod internet;
mod joining;
mod mirrors;
mod mishaps;
mod nat;
mod own_page;
mod prepare;
mod reading;
mod readme;
mod s3;
mod second_copy;
mod second_year;
mod shelf;
#[allow(dead_code, reason = "each suite uses a part of it")]
#[path = "../network/shell.rs"]
mod shell;
mod staff;
mod takedowns;
mod undone_purge;
mod unplugged;
mod upgrade;
mod usb_disk;
mod village;
mod volumes;
mod volunteers;
mod zones;

const BINARY: &str = env!("CARGO_BIN_EXE_sectionstore");

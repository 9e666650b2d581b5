//! Open bugs that are shown by a script in `testing/known-bugs`. Each test is expected to fail.

use std::process::{Command, Stdio};

use crate::BINARY;

/// Runs the script `name`. Panics with its last line if it finds its bug, and returns if not.
///
/// A script that cannot set up has shown nothing. Its output must not reach the panic's message,
/// where it might happen to contain what is expected.
#[allow(dead_code, reason = "the list of open bugs may be empty")]
fn script(name: &str) {
    let path = format!("{}/../../testing/known-bugs/{name}.py", env!("CARGO_MANIFEST_DIR"));
    let mut python = Command::new("python3");
    python.args(["-B", &path]).env("SECTIONSTORE", BINARY).stdin(Stdio::null());
    let output = python.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    println!("{said}{}", String::from_utf8_lossy(&output.stderr));
    match (output.status.code(), said.lines().last()) {
        (Some(0), _) => {}
        (Some(1), Some(verdict)) if verdict.starts_with("BUG: ") => panic!("{verdict}"),
        _ => panic!("the script could not set up"),
    }
}

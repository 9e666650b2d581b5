//! Faults of one node's disk.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_protocol::Address;

use crate::disks;
use crate::fleet::{DISK_BYTES, Node, copy};
use crate::process::{Child, output};

fn backup(node: &Node) -> PathBuf {
    node.disk.with_extension("backup")
}

/// Copies the folder as a snapshot would: as it is at one moment.
pub fn back_up(node: &Node) -> Result<()> {
    node.signal(Signal::STOP)?;
    // A thread stops only once its system call has returned.
    std::thread::sleep(Duration::from_millis(100));
    copy(&node.dir(), &backup(node))?;
    node.signal(Signal::CONT)
}

pub fn restore(node: &Node) -> Result<()> {
    wipe(node)?;
    copy(&backup(node), &node.dir())?;
    Ok(fs::remove_dir_all(backup(node))?)
}

pub fn wipe(node: &Node) -> Result<()> {
    Ok(fs::remove_dir_all(node.dir())?)
}

/// Damages a tenth of the chunk files, and says which.
pub fn corrupt(node: &Node, rng: &mut fastrand::Rng) -> Result<BTreeSet<Address>> {
    let mut damaged = BTreeSet::new();
    for (chunk, path) in disks::files(&node.dir())? {
        if rng.u8(..10) > 0 {
            continue;
        }
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => file?,
        };
        let length = file.metadata()?.len();
        let Some(at) = rng.choice(0..length as usize).map(|at| at as u64) else { continue };
        if rng.u8(..4) == 0 {
            file.set_len(at)?;
        } else {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ rng.u8(1..)], at)?;
        }
        damaged.insert(chunk);
    }
    Ok(damaged)
}

/// Shrinks the disk to what is on it.
pub fn fill(node: &Node) -> Result<()> {
    node.signal(Signal::STOP)?;
    std::thread::sleep(Duration::from_millis(100));
    let disk = rustix::fs::statvfs(&node.disk)?;
    resize(node, (disk.f_blocks - disk.f_bfree).max(1) * disk.f_frsize)?;
    node.signal(Signal::CONT)
}

pub fn make_room(node: &Node) -> Result<()> {
    resize(node, DISK_BYTES)
}

fn resize(node: &Node, bytes: u64) -> Result<()> {
    let option = format!("remount,size={bytes}");
    output(Command::new("mount").args(["-o", &option]).arg(&node.disk)).map(drop)
}

/// Holds up each of the node's system `calls` by `delay`, until the result is dropped.
pub fn slow(node: &Node, calls: &str, delay: Duration) -> Result<Child> {
    let pid = node.process.as_ref().context("the node has ended")?.process().0;
    let inject = format!("inject={calls}:delay_enter={}", delay.as_micros());
    let mut command = Command::new("strace");
    command.args(["-f", "-o", "/dev/null", "-p", &pid.to_string(), "-e", calls, "-e", &inject]);
    let mut strace = Child::spawn(command.stderr(Stdio::piped()))?;
    let mut said = String::new();
    BufReader::new(strace.0.stderr.as_mut().context("no pipe")?).read_line(&mut said)?;
    ensure!(said.contains("attached"), "cannot slow a disk: {said}");
    Ok(strace)
}

//! The cores that this process may use, and who gets them first.

use std::fs;

use anyhow::{Context, Result};

use crate::Process;

/// Their numbers.
pub fn allowed() -> Result<Vec<usize>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let mut cores = Vec::new();
    for range in list.context("no list of cores")?.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>()?..=last.parse()?);
    }
    Ok(cores)
}

/// The ticks in which they were not idle, and all their ticks.
pub fn ticks() -> Result<[f64; 2]> {
    let (stat, [mut busy, mut all]) = (fs::read_to_string("/proc/stat")?, [0.0; 2]);
    for core in allowed()? {
        let line = stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")));
        // The fields after the eighth repeat earlier ones.
        for (index, field) in
            line.unwrap_or_default().split(' ').take_while(|it| !it.is_empty()).take(8).enumerate()
        {
            let (ticks, is_idle) = (field.parse::<f64>()?, matches!(index, 3 | 4));
            all += ticks;
            busy += if is_idle { 0.0 } else { ticks };
        }
    }
    Ok([busy, all])
}

/// A kernel that shares cores among sessions first heeds a process's priority only within its session,
/// and `dev` starts one of its own. This puts the whole session of `member` last.
pub fn session_goes_last(member: Process) -> Result<()> {
    let path = format!("/proc/{}/autogroup", member.0);
    if fs::exists(&path)? {
        fs::write(path, "19").context("cannot lower the nodes' priority")?;
    }
    Ok(())
}

//! Folders of a few chunks that stand for a great many files.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use sectionstore_client::testing::Memory;
use sectionstore_lab::wait_for;

use crate::shell::Shell;
use crate::start;

/// Saves the chunks of [`Memory::save_repetitive`], each as a file, and gives the folder's link.
fn save(shell: &Shell, widths: &[usize]) -> Result<String> {
    let memory = Memory::new(1 << 20);
    let link = memory.save_repetitive(widths);
    for chunk in memory.state().chunks.values() {
        shell.write("chunk", chunk);
        let saved = shell.run("put chunk")?;
        wait_for("every copy", || shell.run(&format!("audit {saved}")))?;
    }
    Ok(link.to_string())
}

/// Runs a command with its output in the file `out`, and gives the most memory that it was seen to have had.
fn peak_mib(shell: &Shell, line: &str) -> Result<u64> {
    let mut child = shell.command(line).stdout(fs::File::create(shell.path("out"))?).spawn()?;
    let mut peak_kib = 0;
    while child.try_wait()?.is_none() {
        let status = fs::read_to_string(format!("/proc/{}/status", child.id()))?;
        let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        peak_kib = field.map_or(Ok(peak_kib), |kib| kib.trim().parse())?;
        std::thread::sleep(Duration::from_millis(10));
    }
    ensure!(child.wait()?.success() && peak_kib > 0, "`{line}` has failed");
    Ok(peak_kib / 1024)
}

#[test]
fn the_memory_of_an_audit_does_not_grow_with_the_paths_under_a_link() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    let [one, many] = [save(&shell, &[1])?, save(&shell, &[10, 10, 10, 10, 20])?];
    // This audit is so short that it can grow and end between two looks, so the median of five counts.
    let bases = (0..5).map(|_| peak_mib(&shell, &format!("audit {one}")));
    let mut bases = bases.collect::<Result<Vec<_>>>()?;
    let base = *bases.select_nth_unstable(2).1;
    for (flags, says) in
        [("", "200000 of 200000 files sound"), ("--json", "0009/0009/0009/0009/0019")]
    {
        let peak = peak_mib(&shell, &format!("audit {many} {flags}"))?;
        assert!(fs::read_to_string(shell.path("out"))?.contains(says));
        assert!(peak < base + 10, "{peak} MiB, against {base} MiB for one file");
    }
    Ok(())
}

#[test]
fn a_link_of_very_many_files_is_refused_until_the_user_asks_for_that_many() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    let vast = save(&shell, &[70, 70, 70])?;
    for command in [format!("audit {vast}"), format!("get {vast} -o copy")] {
        shell.refuses(&command, "--max-files 347970");
    }
    assert!(!shell.path("copy").exists());

    let small = save(&shell, &[2, 2])?;
    shell.refuses(&format!("get {small} -o copy --max-files 5"), "6 files and folders");
    shell.run(&format!("get {small} -o copy --max-files 6"))?;
    assert!(shell.path("copy/0001/0001").is_file());
    Ok(())
}

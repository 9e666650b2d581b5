//! Files as editors, Windows and e-mail save them, and names as a Mac stores them.

use std::fs;

use anyhow::{Context, Result};

use crate::shell::{Shell, free_port};
use crate::start;

fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

/// The ways in which a file can be saved without a change of meaning.
fn savings(text: &str) -> [Vec<u8>; 5] {
    let windows = text.replace('\n', "\r\n");
    [
        text.trim_end().into(),
        format!("\u{feff}{windows}").into(),
        utf16(&windows),
        text.replace('\n', "\r").into(),
        format!("\n{}", text.replace('\n', " \n\n")).into(),
    ]
}

fn wrapped(word: &str, start: &str) -> String {
    let lines = word.as_bytes().chunks(60).map(String::from_utf8_lossy);
    lines.map(|line| format!("{start}{line}\n")).collect()
}

fn steward() -> Result<Shell> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    Ok(shell)
}

#[test]
fn the_ledger_keeps_every_entry_however_it_is_saved() -> Result<()> {
    let shell = steward()?;
    shell.run("steward grant --label Müller")?;
    let (text, before) =
        (fs::read_to_string(shell.path("steward/ledger"))?, shell.run("steward ledger")?);
    let joined = [text.replace('\n', "").into(), format!("{text}\u{feff}{text}").into()];
    for bytes in savings(&text).into_iter().chain(joined) {
        shell.write("steward/ledger", bytes);
        assert_eq!(shell.run("steward ledger")?, before);
        shell.run("steward invite --label Next")?;
        let after = shell.run("steward ledger")?;
        assert!(after.starts_with(&before) && after.lines().count() == 3, "{after}");
    }
    for (bytes, advice) in [
        (text.replace("\"grant\"", "\"Grant\"").into(), "line 2 of steward/ledger is damaged"),
        (text.replacen('}', "", 1).into(), "line 1 of steward/ledger is damaged"),
        (Vec::from_iter(text.chars().map(|c| c as u8)), "line 2 of steward/ledger has letters"),
    ] {
        shell.write("steward/ledger", &bytes);
        shell.refuses("steward invite", advice);
        assert_eq!(fs::read(shell.path("steward/ledger"))?, bytes);
    }
    shell.write("steward/ledger", &text[..text.len() - 2]);
    let said = shell.script("sectionstore steward ledger 2>&1")?;
    assert!(said.contains("line 2 of steward/ledger is cut short"), "{said}");
    shell.write("steward/ledger", "");
    assert!(shell.script("sectionstore steward ledger 2>&1")?.contains("steward/ledger is empty"));
    Ok(())
}

#[test]
fn commands_that_issue_at_once_lose_no_entry() -> Result<()> {
    let shell = steward()?;
    shell.script("for _ in $(seq 20); do sectionstore steward grant & done; wait")?;
    assert_eq!(shell.run("steward ledger")?.lines().count(), 21);
    Ok(())
}

#[test]
fn a_word_is_read_as_windows_and_e_mail_save_it() -> Result<()> {
    let shell = steward()?;
    for (kind, label) in [("grant", "Grace"), ("invite", "Ivo")] {
        let word = shell.run(&format!("steward {kind} --label {label}"))?;
        let mail = format!("Dear {label}, your {kind} is:\n{}\nYours, Sam\n", wrapped(&word, "> "));
        for bytes in [wrapped(&word, ""), mail].iter().flat_map(|text| savings(text)) {
            shell.write("word", bytes);
            assert!(shell.run("steward ledger word")?.contains(label));
        }
    }
    shell.script("umask 077; sectionstore steward grant > both; cat word >> both")?;
    shell.refuses("steward revoke both --yes", "both a grant and an invite");
    shell.write("word", "");
    shell.refuses("steward ledger word", "word must have just one invite or grant");
    let ticket = fs::read_to_string(shell.path("steward/ticket"))?;
    for name in ["key", "ticket", "notice"].map(|name| format!("steward/{name}")) {
        let word = fs::read_to_string(shell.path(&name))?;
        shell.write(&name, utf16(&wrapped(word.trim(), "")));
    }
    shell.write("dev.json", utf16(&format!("{{\"ticket\": \"{}\"}}", ticket.trim())));
    shell.run("steward invite --ticket dev.json")?;
    shell.write("cut", utf16(&wrapped(&ticket[..100], "")));
    shell.refuses("status --ticket cut", "in cut: this ticket is mistyped or cut short");
    Ok(())
}

#[test]
fn settings_are_read_however_they_are_saved() {
    let shell = Shell::new();
    let text = "# Müller's\n[gateway]\nticket = 'ticket2x'\n";
    for bytes in savings(text).into_iter().chain([text.chars().map(|c| c as u8).collect()]) {
        shell.write("s.toml", bytes);
        shell.refuses(
            "gateway --listen 127.0.0.1:0 --config s.toml",
            "this ticket has a newer format",
        );
    }
    for (bytes, advice) in [
        (&b"[node]\ndir = 'M\xfcller'"[..], "in s.toml, under [node]: `dir` has letters"),
        (b"[node]\ndir = \"D:\\temp\"", "single quotes"),
        (b"[gateway]\ndeny-list = ['a', 'b']", "`deny-list` takes one value"),
    ] {
        shell.write("s.toml", bytes);
        shell.refuses("node --config s.toml", advice);
    }
}

#[test]
fn a_correction_finds_a_macs_folder_and_a_withdrawal_covers_both_twins() -> Result<()> {
    let (mac, typed) = ("Mu\u{308}ller", "M\u{fc}ller");
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(&format!("mkdir -p box/{mac}; echo old > box/{mac}/letter; echo new > new"))?;
    shell.run("put box --into sample --no-wait --yes")?;
    let corrected = shell.run(&format!("put new --into sample/{typed}/letter --no-wait --yes"))?;
    shell.script(&format!("cp new box/{mac}/letter"))?;
    assert_eq!(shell.run("put box")?, corrected);
    shell.refuses(&format!("mv sample/{mac} sample/{typed}/inner"), "into itself");

    shell.script(&format!(
        "mkdir box/{typed}; echo twin > box/{typed}/letter; echo map > box/map"
    ))?;
    shell.write(&format!("box/{mac}/letter"), "private");
    let said = shell.script("sectionstore put box --into sample --no-wait --yes 2>&1")?;
    assert!(said.contains("has two entries called"), "{said}");
    let root = said.lines().find(|line| line.starts_with("link1")).context("no link")?;
    shell.run(&format!("rm sample/{mac} sample/{mac}/letter --no-wait --yes"))?;
    let restore = |what: &str| format!("restore sample@4{what} --no-wait --yes");
    shell.refuses(&restore(&format!("/{mac}")), "would replace the one with the other");
    shell.run(&format!("get sample/{typed}/letter -o twin"))?;
    assert_eq!(fs::read_to_string(shell.path("twin"))?, "twin\n");
    shell.refuses(&format!("mv sample/{typed}/letter sample/{mac}/letter"), "is there already");
    assert_eq!(shell.run(&restore(""))?, root);
    let dir = network.dir().join("steward");
    shell.run(&format!("steward withdraw sample/{typed}/letter --yes --dir {}", dir.display()))?;
    for name in [mac, typed] {
        shell.refuses(&format!("get {root}/{name}/letter -o copy"), "taken down");
    }
    shell.run("get sample/map -o copy").map(drop)
}

//! All that reaches the terminal. A reader that has gone away, as `head` does, is no failure.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::error::ErrorKind;
use indicatif::{
    HumanDuration, MultiProgress, ProgressBar, ProgressFinish, ProgressState, ProgressStyle,
};
use serde::Serialize;
use tracing_subscriber::EnvFilter;

/// Often enough that a bar never looks stuck.
const REDRAW: Duration = Duration::from_millis(100);

/// What [`note`] logs under, which is shown whatever the filter.
const NOTES: &str = "note";

/// Then nothing else may go to standard error, or a line of it would not parse.
static LOGS_JSON: AtomicBool = AtomicBool::new(false);

/// Draws every progress bar.
static BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

/// Prints results in the form that the user asked for.
#[derive(Clone, Copy)]
pub struct Console {
    pub json: bool,
}

impl Console {
    /// Prints a result, as `json` for scripts or as `text` for people.
    pub fn report(self, json: &impl Serialize, text: impl Display) -> Result<()> {
        let mut out = io::BufWriter::new(io::stdout());
        // An audit's JSON may be larger than memory.
        let written = match self.json {
            true => serde_json::to_writer(&mut out, json).map_err(io::Error::from),
            false => out.write_all(harmless(text).trim_end().as_bytes()),
        };
        match written.and_then(|()| writeln!(out)).and_then(|()| out.flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context("cannot write the result"),
        }
    }

    /// Prints a result that is one word, which scripts find under `name`.
    pub fn word(self, name: &str, word: impl Display) -> Result<()> {
        self.report(&serde_json::json!({ name: word.to_string() }), word)
    }
}

/// Prints progress or advice.
pub fn note(text: impl Display) {
    if LOGS_JSON.load(Relaxed) {
        return tracing::info!(target: NOTES, "{text}");
    }
    // If standard error is gone, there is nowhere left to say so.
    writeln!(io::stderr(), "{}", harmless(text)).ok();
}

/// Anyone may have chosen a name within `text`, so it must not be able to steer the terminal.
fn harmless(text: impl Display) -> String {
    let mut shown = String::new();
    for letter in text.to_string().chars() {
        match letter.is_control() && !"\n\t".contains(letter) {
            true => shown.extend(letter.escape_default()),
            false => shown.push(letter),
        }
    }
    shown
}

/// Prints why a command failed.
pub fn failure(error: &anyhow::Error) -> ExitCode {
    let mut line = error.to_string();
    // Some errors repeat their cause in their own text.
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !line.contains(&cause) {
            line = format!("{line}: {cause}");
        }
    }
    if LOGS_JSON.load(Relaxed) {
        tracing::error!(target: NOTES, "{line}");
    } else {
        note(format_args!("error: {}", one_line(&line)));
    }
    error.downcast_ref().map_or(ExitCode::FAILURE, |Exit { code, .. }| ExitCode::from(*code))
}

/// A failure that has an exit code of its own.
#[derive(Debug)]
pub struct Exit {
    pub code: u8,
    pub message: String,
}

impl Display for Exit {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Exit {}

/// Prints help that was asked for, or what is wrong with the command line.
pub fn misuse(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    let is_boilerplate = |part: &&str| part.starts_with("Usage") || part.starts_with("For more");
    let parts: Vec<_> = text.split("\n\n").filter(|p| !is_boilerplate(p)).map(one_line).collect();
    note(format_args!("{}; see --help", parts.join("; ")));
    ExitCode::from(2)
}

fn one_line(text: &str) -> String {
    text.lines().map(str::trim).collect::<Vec<_>>().join(" ")
}

/// Sends logs to standard error, as `RUST_LOG` says or else as `filter` does.
pub fn start_logging(filter: &str, format: LogFormat) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| filter.into());
    // It calls each refusal an error, and would log requests with their signatures.
    let filter = filter.add_directive("s3s=off".parse().expect("this is a directive"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter.add_directive(NOTES.parse().expect("a target is a directive")))
        .with_ansi(io::stderr().is_terminal())
        .with_writer(io::stderr)
        .log_internal_errors(false);
    LOGS_JSON.store(format == LogFormat::Json, Relaxed);
    match format {
        LogFormat::Text => logs.init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}

/// A progress bar in indicatif's `template`. It shows only on a terminal, until it is dropped.
pub fn progress(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("our templates are well formed");
    let style = style.with_key("eta", |state: &ProgressState, out: &mut dyn std::fmt::Write| {
        out.write_str(&time_left(state.eta())).ok();
    });
    let bar = BARS.add(ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear));
    bar.enable_steady_tick(REDRAW);
    bar
}

/// While nothing moves, the estimate grows without bound.
pub fn time_left(estimate: Duration) -> String {
    const YEAR: Duration = Duration::from_hours(365 * 24);
    if estimate < YEAR { format!("{:#}", HumanDuration(estimate)) } else { "unknown time".into() }
}

/// Lets `print` write lines while a progress bar may be showing.
pub fn above_progress(print: impl FnOnce()) {
    BARS.suspend(print);
}

/// "1 node", "2 nodes".
pub fn count(number: impl Display, noun: &str) -> String {
    format!("{number} {noun}{}", if number.to_string() == "1" { "" } else { "s" })
}

/// `path` as it must be typed in a shell.
pub fn quoted(path: &Path) -> String {
    let path = path.to_string_lossy();
    if cfg!(windows) {
        return if path.contains(' ') { format!("\"{path}\"") } else { path.into() };
    }
    shlex::try_quote(&path).map_or_else(|_| path.to_string(), Into::into)
}

/// How to type this program's name. After `cargo run`, it is not on the `PATH`.
pub fn program() -> String {
    std::env::args_os().next().map_or_else(|| "sectionstore".into(), |path| quoted(path.as_ref()))
}

/// Fails unless the user has said `yes` already, or now types it after the `warning`.
pub async fn confirm(yes: bool, warning: &str) -> Result<()> {
    use std::io::IsTerminal;

    if !yes {
        let is_asked = std::io::stdin().is_terminal();
        anyhow::ensure!(is_asked, "nothing is done yet, as {warning}: if that is meant, add --yes");
        note(format_args!("Careful: {warning}. Type yes to go on."));
        let answer = tokio::task::spawn_blocking(|| std::io::stdin().lines().next());
        let answer = answer.await?.transpose()?.unwrap_or_default();
        anyhow::ensure!(answer.trim() == "yes", "nothing is done, as you have not typed yes");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_steer_the_terminal() {
        assert_eq!(harmless("1 (maps/\u{1b}[2J\rä)\n\tnext"), "1 (maps/\\u{1b}[2J\\rä)\n\tnext");
    }

    #[test]
    fn a_stalled_transfer_has_no_estimate() {
        assert_eq!([Duration::from_secs(7), Duration::MAX].map(time_left), ["7s", "unknown time"]);
    }
}

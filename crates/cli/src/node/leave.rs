//! `node leave`: asks the node to leave, and shows how far it has got.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sectionstore_node::{Rest, Status, is_paused};
use sectionstore_protocol::custody::HeldUp;
use serde_json::json;
use tokio::time::{Duration, Instant, sleep};

use super::start_command;
use super::status::NodeProblem;
use crate::console::{Console, Exit, count, note, quoted};

/// The last step takes a second or two, unless the section has no quorum.
const LAST_STEP: Duration = Duration::from_secs(60);
/// How long a node may take to start again for an update.
const RESTART: Duration = Duration::from_secs(15);
/// Where a node's folder has the copies that are set aside.
const DAMAGED: &str = "damaged";
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The exit code if every sound chunk is handed over, and unreadable copies keep the node.
const KEPT_BY_UNREADABLE: u8 = 3;

pub async fn leave(dir: &Path, console: Console) -> Result<()> {
    let start = start_command(dir);
    // The status outlives its process, whose id may by now be another's.
    let runs = |status: &Status| super::runs(status, dir);
    let status = Status::read(dir).ok().filter(runs).with_context(|| {
        format!("no node runs in {}: check --dir, or start it with `{start}`", dir.display())
    })?;
    sectionstore_node::ask_to_leave(dir).context("cannot write in the node's folder")?;
    note(format_args!("Leaving: the node has {}", count(status.custody.chunks, "chunk")));

    let (mut shown, mut since) = (String::new(), Instant::now());
    let (mut last_ran, mut was_down) = (Instant::now(), false);
    loop {
        let is_running = runs(&status);
        let latest = Status::read(dir)?;
        if is_running {
            last_ran = Instant::now();
        } else if latest.has_left_for_good() {
            break;
        }
        was_down |= !is_running;
        // Its owner's next start takes the request back, and an update's does not.
        ensure!(
            !was_down || sectionstore_node::is_asked_to_leave(dir) && last_ran.elapsed() < RESTART,
            "the node stopped before it had left: its section will find it missing"
        );
        if let Some(NodeProblem { what, advice }) = unreadable(dir, &latest) {
            let files = Vec::from_iter(latest.unreadable.iter().map(|it| file_of(dir, it)));
            let files = Vec::from_iter(files.iter().map(|file| file.display().to_string()));
            console.report(&json!({ "left": false, "unreadable": files }), files.join("\n"))?;
            return Err(
                Exit { code: KEPT_BY_UNREADABLE, message: format!("{what} {advice}") }.into()
            );
        }
        if latest.leaving && latest.rest.is_none() && step(&latest) != shown {
            (shown, since) = (step(&latest), Instant::now());
            note(format_args!("Leaving: {shown}"));
        }
        // The node may not yet have seen that this command has ended its pause.
        let rest =
            latest.rest.filter(|rest| latest.leaving && (*rest != Rest::Paused || is_paused(dir)));
        if let Some(NodeProblem { what, advice }) = rest.map(resting) {
            bail!("{what} {advice}");
        }
        ensure!(
            latest.owed.is_some() || since.elapsed() < LAST_STEP,
            "the section does not answer: the node keeps asking, and stops once it has left"
        );
        sleep(LOOK_EVERY).await;
    }
    note(format_args!("The node has left. Its folder is as it was. To rejoin:\n  {start}"));
    if console.json {
        console.report(&json!({ "left": true, "unreadable": [] }), "")?;
    }
    Ok(())
}

/// Why a node that is to leave does nothing about it.
pub fn resting(rest: Rest) -> NodeProblem {
    let (why, cure) = match rest {
        Rest::Paused => ("it is paused", "after `node resume`"),
        Rest::NoTraffic => (
            "it has no traffic left to hand its chunks over with",
            "next month, or after `node limit monthly-traffic SIZE`",
        ),
    };
    let advice =
        format!("Keep its folder. It leaves {cure}. If it is restarted first, ask it again.");
    NodeProblem { what: format!("The node has not left, as {why}."), advice }
}

/// What the owner must know, if only copies that the node cannot read keep it from leaving.
pub fn unreadable(dir: &Path, status: &Status) -> Option<NodeProblem> {
    let files = status.owed.filter(|_| status.leaving && !status.unreadable.is_empty())?;
    let what = format!(
        "Every sound chunk is handed over, but the node has not left: it cannot read {} that too \
         few others have.",
        count(files, "file")
    );
    let advice = format!(
        "Keep all of {}, even if you stop the node, and tell the steward, as such a file may be the \
         last copy of a record. If you have moved files out of `chunks`, put them back and restart the node.",
        quoted(dir)
    );
    Some(NodeProblem { what, advice })
}

/// The file of an unreadable copy. A failing disk may have refused to move it, or it may have vanished.
fn file_of(dir: &Path, chunk: &str) -> PathBuf {
    let unmoved = dir.join("chunks").join(chunk);
    let aside = dir.join(DAMAGED).join(chunk).with_extension("bad");
    if unmoved.try_exists().unwrap_or(true) || !aside.try_exists().unwrap_or(true) {
        unmoved
    } else {
        aside
    }
}

/// What a leaving node waits for.
pub fn step(status: &Status) -> String {
    let Some(owed) = status.owed else {
        return "the chunks are handed over, and the elders are asked to let the node go".into();
    };
    if !status.unreadable.is_empty() {
        return format!("all is handed over but {}", count(owed, "unreadable file"));
    }
    let reason = status.held_up.map(|reason| match reason {
        HeldUp::Admission => "the node must first be admitted to its section",
        HeldUp::Adults => {
            "too few nodes would stay in its section, so it waits for more to join, or for a merge"
        }
        HeldUp::Room => "it waits for room on the nodes that are next in line",
        HeldUp::Unreadable => {
            "it cannot read some copies, and waits until it can or four others have proved theirs"
        }
        HeldUp::OtherSection => "it waits for the proofs of holders in another section",
    });
    let progress = format!("handing over, {} to go", count(owed, "chunk"));
    match (owed, reason) {
        (0, None) => "asking the neighbours what they have".into(),
        (0, Some(reason)) => reason.into(),
        (_, None) => progress,
        (_, Some(reason)) => format!("{progress}: {reason}"),
    }
}

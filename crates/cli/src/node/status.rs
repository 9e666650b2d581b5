//! `node status`: how a node is, in words that its volunteer can act on.

use std::fmt::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use indicatif::HumanDuration;
use sectionstore_node::{Limit, Rest, Status, Traffic};
use sectionstore_protocol::allowance::Level;
use sectionstore_protocol::node::{Stall, Standing};
use serde::Serialize;

use super::start_command;
use crate::console::{Console, count};

/// A running node writes its status every ten seconds.
const STALE: Duration = Duration::from_secs(60);
/// By then a node has found a relay, and an adult has been dialled by someone, if that can be done.
const SETTLED_SECONDS: u64 = 30;
/// With less free than this, the largest chunks and the history no longer fit.
const FULL_BYTES: u64 = 16 << 20;
/// The least upload and download that we support, in Mbit/s. Below the first, votes and lists crowd repair
/// out. Below the second, a publisher can fill the link until the node is demoted.
const LEAST_LINK: [(&str, u64); 2] = [("upload-limit", 2), ("download-limit", 4)];
const MORE_TRAFFIC: &str = "It keeps what it has, and comes back by itself next month. To have it back \
                            sooner, allow it more on its page, or with `node limit monthly-traffic`.";

/// What is known of a node from outside its process.
#[derive(Serialize)]
pub struct StatusReport {
    healthy: bool,
    running: bool,
    reachable: bool,
    pub problems: Vec<NodeProblem>,
    pub updates: String,
    #[serde(flatten)]
    pub status: Status,
}

#[derive(Serialize)]
pub struct NodeProblem {
    pub what: String,
    pub advice: String,
}

fn problem(what: impl Into<String>, advice: impl Into<String>) -> NodeProblem {
    NodeProblem { what: what.into(), advice: advice.into() }
}

pub fn show(dir: &Path, console: Console) -> Result<()> {
    let status = Status::read(dir).with_context(|| {
        format!(
            "no node has run in {}: check --dir, plug its disk in, or start one with an invite",
            dir.display()
        )
    })?;
    let running = super::runs(&status, dir);
    let report = StatusReport::new(dir, status, running)?;
    console.report(&report, report.text()?)?;
    ensure!(report.healthy, "the node needs attention");
    Ok(())
}

fn problems(dir: &Path, status: &Status, running: bool) -> Result<Vec<NodeProblem>> {
    Ok(if !running {
        vec![stopped(status, dir)]
    } else if status.is_before_1970 {
        let what = "The node keeps off the network, as this machine's date is before 1970.";
        vec![problem(what, "Set the clock, and it carries on by itself.")]
    } else if status.is_superseded && status.trouble.is_none() {
        vec![problem("The node is starting, so these figures are old.", "Ask again in a moment.")]
    } else if let Some(rest) = status.rest {
        let rest = if status.leaving { super::leave::resting(rest) } else { resting(rest) };
        [of_trouble(status), Some(rest), of_release(status), of_limits(dir)]
            .into_iter()
            .flatten()
            .collect()
    } else if Status::age(dir).is_ok_and(|age| age > STALE) {
        let what = "The node has not reported for a minute, so these figures are old.";
        let stale = problem(what, "Check that its disk works and has room, and restart it.");
        of_trouble(status).into_iter().chain([stale]).collect()
    } else {
        let free = sectionstore_os::space(dir).context("cannot look at the disk")?.free;
        let seat = of_seat(status);
        [
            of_history(status),
            of_trouble(status),
            of_limits(dir),
            super::leave::unreadable(dir, status),
            of_release(status),
            of_place(status),
            seat,
            of_traffic(status),
            of_reach(status),
            of_disk(status, free),
        ]
        .into_iter()
        .flatten()
        .collect()
    })
}

fn resting(rest: Rest) -> NodeProblem {
    match rest {
        Rest::Paused => {
            problem("The node is paused.", "Press Resume on its page, or run `node resume`.")
        }
        Rest::NoTraffic => {
            problem("The node has used this month's traffic, and rests.", MORE_TRAFFIC)
        }
    }
}

fn of_trouble(status: &Status) -> Option<NodeProblem> {
    let advice = "It keeps trying, and its log has the errors. Check that the disk works, and has room for more files.";
    Some(problem(status.trouble.clone()?, advice))
}

fn of_limits(dir: &Path) -> Option<NodeProblem> {
    let (limit, error) =
        Limit::ALL.into_iter().find_map(|it| Some((it.name(), it.get(dir).err()?)))?;
    let what = format!("The node keeps its last limit, as it cannot read {error}.");
    Some(problem(what, format!("Set it again, with `node limit {limit}`.")))
}

fn of_traffic(status: &Status) -> Option<NodeProblem> {
    let what = "This month's traffic is nearly used up, so the node hands its chunks over.";
    (status.traffic.level >= Level::SteppingAside).then(|| problem(what, MORE_TRAFFIC))
}

fn stopped(status: &Status, dir: &Path) -> NodeProblem {
    let start = start_command(dir);
    match status.standing {
        Standing::Left if status.leaving => {
            problem("The node has left the network.", format!("To rejoin: {start}"))
        }
        Standing::Banned => problem(
            "The node is banned for voting both ways. That happens when a folder runs twice.",
            "Ask the steward for a new invite, and use it with a new folder.",
        ),
        _ => problem("The node is not running.", format!("Start it with: {start}")),
    }
}

fn of_history(status: &Status) -> Option<NodeProblem> {
    let what = format!("The node has seen two histories: {}.", status.rivals.as_ref()?);
    Some(problem(what, "Tell the steward at once, and keep this folder as it is."))
}

fn of_release(status: &Status) -> Option<NodeProblem> {
    let what = format!("The node is too old: {}.", status.outdated?);
    Some(problem(what, "Install the newest release, and start it on this folder. Nothing is lost."))
}

fn of_place(status: &Status) -> Option<NodeProblem> {
    if let Some(refusal) = &status.refusal {
        let advice = "It keeps trying. If this lasts, show this to the steward.";
        Some(problem(format!("The node is not admitted: {refusal}."), advice))
    } else if status.health.is_cut_off && status.net.connections == 0 {
        let advice = "Check this machine's internet connection. The node rejoins by itself.";
        Some(problem("Nobody answers the node.", advice))
    } else if status.health.lacks_quorum {
        let what = "Too many of the section's elders are silent, so it takes no writes.";
        Some(problem(what, "Keep the node running. If this lasts an hour, tell the steward."))
    } else if status.health.is_cut_off {
        let advice = "Keep the node running. If this lasts, check the internet connection.";
        Some(problem("Many of the node's neighbours do not answer.", advice))
    } else {
        None
    }
}

fn of_seat(status: &Status) -> Option<NodeProblem> {
    if let Some(error) = &status.voting_error {
        let what = format!("An error has kept the node from voting: {error}.");
        return Some(problem(what, "Report this with the node's log, and then restart it."));
    }
    let stall = status.stall?;
    let advice = match stall {
        // Every start passes through these. If they last, the node's silent peers are reported.
        Stall::CatchingUp | Stall::RecoveringVotes => return None,
        Stall::Abstaining => "This passes. It happens when a folder is restored from a backup.",
        Stall::Copied => {
            "This passes by itself, unless too many elders are away. If the folder was only moved, \
             run `node vouch`. Never do that for a backup."
        }
        Stall::AwaitsAdults => {
            "This passes by itself when they are back or removed. If they are gone for good, run \
             `node vouch`. Never do that for a backup or a snapshot."
        }
        Stall::AwaitsOwner => {
            "Run `node vouch` now, while the node runs. Never do that for a backup or a snapshot."
        }
        Stall::Disk => "Check that its disk works and has room.",
        Stall::NoQuorum => "Keep the node running. If this lasts an hour, tell the steward.",
    };
    Some(problem(format!("The node is an elder, but {stall}."), advice))
}

fn is_reachable(status: &Status) -> bool {
    let has_been_reached = status.net.accepted > 0 || status.has_answered_knock;
    status.relay.is_some() || has_been_reached && !status.is_port_closed
}

fn of_reach(status: &Status) -> Option<NodeProblem> {
    let relays = Vec::from_iter(status.relays.iter().map(ToString::to_string)).join(", ");
    if status.seconds_up < SETTLED_SECONDS || status.relay.is_some() {
        None
    } else if !relays.is_empty() {
        let advice =
            format!("Let it connect to {relays}. If nothing blocks that, tell the steward.");
        Some(problem("No relay answers, so readers may not reach the node.", advice))
    } else if status.is_port_closed || !is_reachable(status) && status.net.dials > 0 {
        let port = status.sockets.first().map_or(0, |socket| socket.port());
        let advice = format!(
            "If it is behind a router, forward UDP port {port} and name it with --advertise, \
             or ask the steward for a relay."
        );
        let what = match status.net.accepted {
            0 => "Nobody has dialled the node yet, so new callers may not reach it.",
            _ => "New callers no longer seem to reach the node.",
        };
        Some(problem(what, advice))
    } else {
        None
    }
}

fn of_disk(status: &Status, free: u64) -> Option<NodeProblem> {
    let left = status.custody.capacity.map(|most| most.saturating_sub(status.custody.bytes));
    if free < FULL_BYTES {
        Some(problem("The disk is full.", "Free some space. The node is making room too."))
    } else if status.standing == Standing::Newcomer
        && status.custody.wanted > 0
        && left.is_some_and(|left| left < FULL_BYTES)
    {
        Some(problem("The node's share does not fit.", "Allow it more, with `node capacity`."))
    } else if status.custody.damaged > 0 {
        let what = format!("{} went bad on disk.", count(status.custody.damaged, "chunk"));
        Some(problem(what, "They are fetched again. If the number grows, replace the disk."))
    } else {
        None
    }
}

/// What to tell an owner whose limits are too low. The node still works, so that is no problem of its health.
pub fn slow_link(rates: [Option<u64>; 2]) -> impl Iterator<Item = String> {
    let low = LEAST_LINK.into_iter().zip(rates);
    let low = low.filter(|((_, least), rate)| rate.is_some_and(|rate| rate < least * 125_000));
    low.map(|((limit, least), _)| {
        format!(
            "The {limit} is under {least} Mbit/s, so repair through this node may be late. \
                 If you can, run `node limit {limit} {least}Mbit`."
        )
    })
}

impl StatusReport {
    pub fn new(dir: &Path, status: Status, running: bool) -> Result<Self> {
        let problems = problems(dir, &status, running)?;
        let is_cut_off = !running || status.rest.is_some() || status.health.is_cut_off;
        let reachable = !is_cut_off && is_reachable(&status);
        let updates = super::update::summary(dir);
        Ok(Self { healthy: problems.is_empty(), running, reachable, problems, updates, status })
    }

    fn text(&self) -> Result<String> {
        let Status { custody, net, .. } = &self.status;
        let size = |bytes| ByteSize(bytes).display().si();
        let mut text = String::from(if self.healthy { "The node is healthy.\n" } else { "" });
        for NodeProblem { what, advice } in &self.problems {
            writeln!(text, "{what}\n  {advice}")?;
        }
        writeln!(text)?;
        if self.running {
            writeln!(text, "Role:       {}", self.role())?;
            writeln!(text, "Reachable:  {}", self.reach())?;
            writeln!(text, "Runs:       sectionstore {}", custody.release)?;
            writeln!(text, "Updates:    {}", self.updates)?;
        }
        let (chunks, stored) = (count(custody.chunks, "chunk"), size(custody.bytes));
        let most = size(self.status.capacity);
        let less = self.lesser_room().map(|room| format!("; the disk can spare {}", size(room)));
        let less = less.unwrap_or_default();
        writeln!(text, "Stores:     {chunks}, {stored} of the {most} allowed{less}")?;
        let (served, up) = (size(net.messages_sent.reader), self.status.seconds_up);
        let up = HumanDuration(Duration::from_secs(up));
        writeln!(text, "Served:     {served} to readers, in the {up} since it started")?;
        let (sent, received) = (size(net.bytes_sent), size(net.bytes_received));
        writeln!(text, "Traffic:    {sent} sent and {received} received in all")?;
        let Traffic { limit, month, .. } = self.status.traffic;
        let most = limit.map_or("no limit".into(), |most| format!("{} allowed", size(most)));
        writeln!(text, "This month: {} of traffic, with {most}", size(month.used))?;
        slow_link(self.status.rates).try_for_each(|note| writeln!(text, "Slow link:  {note}"))?;
        Ok(text)
    }

    /// What the node can use of its disk, if that is less than it is allowed.
    pub fn lesser_room(&self) -> Option<u64> {
        let Status { custody, capacity, rest, .. } = &self.status;
        custody.capacity.filter(|room| room < capacity && rest.is_none())
    }

    pub fn role(&self) -> String {
        let Status { standing, custody, leaving, stall, .. } = &self.status;
        match standing {
            _ if let Some(rest) = self.status.rest => format!("resting, as {rest}"),
            _ if *leaving => format!("leaving: {}", super::leave::step(&self.status)),
            Standing::Starting => "starting, and catching up with its section".into(),
            Standing::Joining => "asking to be admitted".into(),
            Standing::Newcomer => {
                format!("a newcomer, with {} still to fetch", count(custody.wanted, "chunk"))
            }
            Standing::Adult => "an adult: it stores chunks and serves them".into(),
            Standing::Elder if let Some(stall) = stall => format!("an elder, but {stall}"),
            Standing::Elder => "an elder: it stores chunks, serves them and votes".into(),
            Standing::Left | Standing::Banned => "stopping".into(),
        }
    }

    pub fn reach(&self) -> String {
        let Status { relay, net, .. } = &self.status;
        let how = match relay {
            _ if !self.reachable && self.healthy => {
                return "not known yet, as nobody has dialled it".into();
            }
            _ if !self.reachable => return "not at the moment".into(),
            Some(relay) => format!("with the help of the relay at {relay}"),
            None => "directly".into(),
        };
        let direct = net.connections - net.relayed;
        format!("yes, {how}; connections: {direct} direct, {} relayed", net.relayed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_not_healthy_while_its_disk_fails_or_it_starts_or_cannot_read_a_limit() {
        let dir = tempfile::tempdir().unwrap();
        let is_healthy = |status| StatusReport::new(dir.path(), status, true).unwrap().healthy;
        assert!(is_healthy(Status::default()));
        assert!(!is_healthy(Status { trouble: Some("It fails.".into()), ..Status::default() }));
        assert!(!is_healthy(Status { is_superseded: true, ..Status::default() }));
        std::fs::write(dir.path().join("capacity"), "a lot").unwrap();
        assert!(!is_healthy(Status::default()));
    }

    #[test]
    fn a_node_runs_while_its_folder_is_locked_whatever_its_process_id() {
        let (dir, status) = (tempfile::tempdir().unwrap(), Status { pid: 1, ..Status::default() });
        let lock = std::fs::File::create(dir.path().join("lock")).unwrap();
        assert!(!crate::node::runs(&status, dir.path()));
        lock.lock().unwrap();
        assert!(crate::node::runs(&status, dir.path()));
    }

    #[test]
    fn only_a_limit_below_the_least_link_is_remarked_on() {
        let notes = |rates| Vec::from_iter(super::slow_link(rates));
        assert!(notes([None, None]).is_empty() && notes([Some(250_000), Some(500_000)]).is_empty());
        let [note] = &notes([Some(250_000), Some(250_000)])[..] else { panic!("not one note") };
        assert!(note.ends_with("`node limit download-limit 4Mbit`."), "{note}");
    }
}

//! Finds out whether a neighbour answers.
//!
//! A *probe* follows a failed call or a suspicion. It is a ping, which waits for no transfer, so a busy
//! neighbour is not taken for a dead one. Unlike `liveness`, it decides only where copies go.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::custody::neighbours::Neighbours;
use crate::io::{CallId, Context};
use crate::{Address, Time, wire};

/// Time to open a connection over a poor link.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A node that misses many neighbours at once may itself be the slow one, and each that it gives up
/// on makes it dial more. So it waits that long again for each three, up to so many times.
const MOST_PATIENCE: u32 = 6;
/// Missed probes that make a neighbour unreachable.
const MISSES: u32 = 2;
/// The wait after the nth missed probe is n times this, up to `LONGEST_PAUSES`.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSES: u32 = 20;

#[derive(Clone, Debug)]
enum Probe {
    Sent(CallId),
    Due(Time),
}

#[derive(Clone, Debug, Default)]
pub struct Probes {
    /// The neighbours that are being probed, each with its misses so far.
    open: BTreeMap<Address, (Probe, u32)>,
    /// How often of late one that was given up on has answered. That shows this node, or the whole
    /// network, to be slow, where a timer or a count of misses cannot tell slow from dead.
    pub false_alarms: u32,
}

impl Probes {
    pub fn request(&mut self, now: Time, neighbour: Address) {
        self.open.entry(neighbour).or_insert((Probe::Due(now), 0));
    }

    /// The neighbour has been heard from.
    pub fn answered(&mut self, neighbours: &mut Neighbours, neighbour: Address) {
        if let Some((_, misses)) = self.open.remove(&neighbour) {
            self.false_alarms = MOST_PATIENCE.min(self.false_alarms + u32::from(misses >= MISSES));
            neighbours.note(&neighbour, |neighbour| neighbour.silent_since = None);
        }
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        let waits = |probe: &Probe| matches!(probe, Probe::Sent(call) if *call == id);
        self.open.iter().find(|(_, (probe, _))| waits(probe)).map(|(address, _)| *address)
    }

    pub fn missed(&mut self, now: Time, neighbours: &mut Neighbours, neighbour: Address) {
        let Some((probe, misses)) = self.open.get_mut(&neighbour) else { return };
        *misses = LONGEST_PAUSES.min(*misses + 1);
        *probe = Probe::Due(now + PAUSE * *misses);
        if *misses == MISSES {
            neighbours.note(&neighbour, |neighbour| neighbour.silent_since = Some(now));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.open
            .values()
            .filter_map(|(p, _)| if let Probe::Due(at) = p { Some(*at) } else { None })
            .min()
    }

    pub fn send_due(&mut self, cx: &mut Context, neighbours: &Neighbours) {
        // Without a quorum the dead stay neighbours. If they counted, each death would take longer
        // to find than the one before.
        let undecided = self.open.values().filter(|(_, misses)| *misses < MISSES).count() as u32;
        let timeout = PROBE_TIMEOUT * MOST_PATIENCE.min(1 + self.false_alarms + undecided / 3);
        self.open.retain(|address, (probe, _)| {
            let Some(neighbour) = neighbours.get(address) else { return false };
            if matches!(*probe, Probe::Due(at) if at <= cx.now) {
                *probe = Probe::Sent(neighbour.call(cx, wire::Request::Ping, timeout));
            }
            true
        });
    }
}

//! Keeps a member that comes and goes, or a publisher in a loop, from filling the history.
//!
//! This is each elder's own policy, not a rule of validity, so it may read the clock.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::{Intent, MemberRequest, Role, Section};
use crate::io::back_off;
use crate::network::HOLDERS;
use crate::{Address, Name, Time};

/// How many times one address is admitted without a wait, and then the first and the longest wait.
const ADMISSIONS: (u32, Backoffs) = (2, (Duration::from_secs(5), Duration::from_secs(30 * 60)));
/// The same for promotions after a demotion.
const PROMOTIONS: (u32, Backoffs) = (0, (Duration::from_secs(60), Duration::from_secs(30 * 60)));

/// Steps by which a radius grows without a wait, and the pace after them. A radius shrinks only by the
/// steps that it has grown, so each is worth two entries at most. A night takes some tens of them.
const GROWTH: (u32, Duration) = (320, Duration::from_secs(6 * 60));
/// Versions of one collection that come without a wait, and the pace after them. Each is an entry that
/// every member of the section fetches, checks and keeps.
const VERSIONS: (u32, Duration) = (500, Duration::from_secs(1));
/// The same for a register, for which nobody waits. Also for a collection under the rules of protocol 4,
/// whose windows count every entry.
const SLOW_VERSIONS: (u32, Duration) = (500, Duration::from_secs(30));

/// Each wait is twice the last, and an address that was calm for twice the longest is forgiven.
type Backoffs = (Duration, Duration);

#[derive(Debug)]
pub struct Throttles {
    admissions: Throttle,
    promotions: Throttle,
    /// A leaky bucket for each name: the time by which its versions so far would have been
    /// published, at its [steady rate](version_rate).
    versions: BTreeMap<Name, Time>,
    /// The same for the steps by which each adult has grown, at the rate in [`GROWTH`].
    growth: BTreeMap<Address, Time>,
}

impl Throttles {
    /// Starts from the recent departures and demotions in the state. A single elder can propose an
    /// admission, and a promotion needs only a quorum, so a new elder must know who has to wait.
    pub fn new(now: Time, section: &Section) -> Self {
        let (mut admissions, mut promotions) =
            (Throttle::new(ADMISSIONS), Throttle::new(PROMOTIONS));
        section.departures.iter().for_each(|gone| admissions.record(now, gone.address));
        section.demoted().for_each(|address| promotions.record(now, *address));
        Self { admissions, promotions, versions: BTreeMap::new(), growth: BTreeMap::new() }
    }

    /// Whether to admit `address` now. A section that lacks holders takes no writes, and cannot be choosy.
    pub fn allow_join(&self, now: Time, section: &Section, address: &Address) -> bool {
        let shortest = |(_, last): &(u32, Time)| now - *last >= self.admissions.waits.0;
        self.admissions.allows(now, address)
            || section.adults().count() < HOLDERS
                && self.admissions.seen.get(address).is_some_and(shortest)
    }

    /// Whether to take up a version of `name` now.
    pub fn allow_version(&self, now: Time, section: &Section, name: &Name) -> bool {
        let (burst, pace) = version_rate(section, name);
        self.versions.get(name).is_none_or(|due| *due < now + burst * pace)
    }

    /// Whether to take up a request now.
    pub fn allow(&self, now: Time, section: &Section, member_request: &MemberRequest) -> bool {
        let address = &member_request.address;
        match (member_request.intent, section.members.get(address)) {
            (Intent::Serve(_), Some(member)) if member.role == Role::Newcomer => {
                self.promotions.allows(now, address)
            }
            (Intent::Serve(radius), Some(member)) if radius > member.radius => {
                self.growth.get(address).is_none_or(|due| *due < now + GROWTH.0 * GROWTH.1)
            }
            _ => true,
        }
    }

    /// Records who has been admitted or demoted since `before`, or has grown, and which names have moved.
    pub fn handle_section(&mut self, now: Time, section: &Section, before: &Section) {
        let keeps_rate = |name: &Name| version_rate(section, name) == version_rate(before, name);
        self.versions.retain(|name, due| *due > now && keeps_rate(name));
        for (name, head) in &section.names {
            if before.names.get(name) != Some(head) {
                let due = self.versions.entry(name.clone()).or_insert(now);
                *due = *due + version_rate(section, name).1;
            }
        }
        self.growth.retain(|_, due| *due > now);
        for (&address, member) in &section.members {
            match (before.members.get(&address), member.role) {
                (None, Role::Newcomer) => self.admissions.record(now, address),
                (Some(was), Role::Newcomer) if was.role == Role::Adult => {
                    self.promotions.record(now, address);
                }
                (Some(was), Role::Adult) if was.radius < member.radius => {
                    let due = self.growth.entry(address).or_insert(now);
                    *due = *due + GROWTH.1 * member.radius.steps_above(was.radius).into();
                }
                _ => {}
            }
        }
    }
}

fn version_rate(section: &Section, name: &Name) -> (u32, Duration) {
    if section.takes_fast_names() && !name.is_register() { VERSIONS } else { SLOW_VERSIONS }
}

/// Makes an address wait longer each time that something happens to it.
#[derive(Debug)]
struct Throttle {
    free: u32,
    waits: Backoffs,
    /// How often, and when last.
    seen: BTreeMap<Address, (u32, Time)>,
}

impl Throttle {
    /// There is no wait after the first `free` times.
    fn new((free, waits): (u32, Backoffs)) -> Self {
        Self { free, waits, seen: BTreeMap::new() }
    }

    fn record(&mut self, now: Time, address: Address) {
        self.seen.retain(|_, (_, last)| now - *last < 2 * self.waits.1);
        let times = self.seen.get(&address).map_or(0, |(times, _)| *times);
        self.seen.insert(address, (times.saturating_add(1), now));
    }

    fn allows(&self, now: Time, address: &Address) -> bool {
        let Some((times, last)) = self.seen.get(address) else { return true };
        times
            .checked_sub(self.free + 1)
            .is_none_or(|doublings| now - *last >= back_off(self.waits, doublings))
    }
}

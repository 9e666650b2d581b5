//! How an elder finds out for itself that a vacancy has been mended.
//!
//! It asks each adult that can share a chunk with the vacancy when it last lacked nothing as a
//! holder. Once all have said so of a generation since it opened, the repair window is over. A
//! liar can keep a vacancy open, which at worst turns "not found" into "unavailable" around it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::{Generation, State, Vacancy};
use crate::io::{CallId, CallResult, Context, said};
use crate::network::HOLDERS;
use crate::share::companions;
use crate::wire::custody::{Request, Response};
use crate::{Address, PublicKey, Time, wire};

/// The wait before the first pass over those who have yet to say so. It doubles up to the second.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(32));
/// Time to open a connection over a poor link.
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Vacancies {
    /// Each vacancy that can be mended, with its generation and those who have yet to say so.
    awaited: BTreeMap<Address, (Generation, BTreeSet<PublicKey>)>,
    /// What each adult has last said.
    words: BTreeMap<PublicKey, Generation>,
    /// The rest of this pass. They are asked one at a time, as each may cost a handshake.
    todo: BTreeSet<PublicKey>,
    call: Option<(CallId, PublicKey)>,
    pause: Duration,
    next_pass: Option<Time>,
}

impl Vacancies {
    pub fn handle_section(&mut self, cx: &Context) {
        let section = cx.section;
        let mut before = std::mem::take(&mut self.awaited);
        self.todo.retain(|key| section.knows(key));
        self.words.retain(|key, _| section.knows(key));
        // Fewer than five adults cannot make five copies.
        let can_mend = cx.is_seated() && section.adults().nth(HOLDERS - 1).is_some();
        for (address, vacancy) in section.losses.vacancies.iter().filter(|_| can_mend) {
            let known = before.remove(address).filter(|(since, _)| *since == vacancy.since);
            if known.is_none() {
                (self.pause, self.next_pass) = (PAUSE.0, None);
            }
            let awaited = known.filter(|(_, awaited)| awaited.is_empty()).unwrap_or_else(|| {
                let keys =
                    around(section, address, vacancy).map(|adult| section.members[&adult].key);
                let is_awaited = |key: &_| self.words.get(key) < Some(&vacancy.since);
                (vacancy.since, keys.filter(is_awaited).collect())
            });
            self.awaited.insert(*address, awaited);
        }
    }

    /// The vacancies that are mended.
    pub fn mended(&self) -> impl Iterator<Item = Address> {
        self.awaited.iter().filter(|(_, (_, keys))| keys.is_empty()).map(|(address, _)| *address)
    }

    /// The generation of the latest vacancy that has heirs and is not mended.
    pub fn last_open_bequest(&self, section: &State) -> Option<Generation> {
        let is_open = |address| self.awaited.get(address).is_none_or(|(_, keys)| !keys.is_empty());
        let open = section.losses.vacancies.iter().filter(|(a, v)| v.heirs > 0 && is_open(*a));
        open.map(|(_, vacancy)| vacancy.since).max()
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.call.is_some_and(|(call, _)| call == id)
    }

    pub fn handle_reply(&mut self, result: CallResult) {
        if let Some((_, adult)) = self.call.take()
            && let Ok(wire::Response::Custody(Response::Complete(generation))) = said(result)
        {
            self.words.insert(adult, generation);
            self.hear(adult, generation);
        }
    }

    /// `adult` lacked nothing in `generation`.
    fn hear(&mut self, adult: PublicKey, generation: Generation) {
        for (_, awaited) in self.awaited.values_mut().filter(|(since, _)| *since <= generation) {
            awaited.remove(&adult);
        }
    }

    /// Does what is due, and says when to come back. This node was last `complete` then.
    pub fn drive(&mut self, cx: &mut Context, complete: Generation) -> Option<Time> {
        let own = cx.key.public();
        self.hear(own, complete);
        let mut awaited = self.awaited.values().flat_map(|(_, keys)| keys).filter(|k| **k != own);
        if self.next_pass.take_if(|at| *at <= cx.now).is_some() {
            self.todo.extend(&mut awaited);
        }
        if self.call.is_none() {
            let ask = |adult| (cx.call(adult, Request::Complete.into(), TIMEOUT), adult);
            self.call = self.todo.pop_first().map(ask);
        }
        if self.call.is_none() && self.next_pass.is_none() && awaited.next().is_some() {
            self.next_pass = Some(cx.now + self.pause);
            self.pause = PAUSE.1.min(self.pause * 2);
        }
        self.next_pass
    }
}

/// The adults that can share a chunk with the vacancy at `address`, and the novices that may have
/// displaced it as a holder before they had heard it.
fn around(section: &State, address: &Address, vacancy: &Vacancy) -> impl Iterator<Item = Address> {
    let adults: Vec<_> = section.adults().map(|(adult, _)| (*adult, 0)).collect();
    let by_age = section.adults().map(|(adult, member)| (*adult, member.since));
    let by_age: Vec<_> = by_age.chain([(*address, vacancy.promoted)]).collect();
    let novices = section.losses.novices.iter().copied();
    let displaces = move |novice: &Address| companions(novice, &by_age, HOLDERS).contains(address);
    companions(address, &adults, HOLDERS).into_iter().chain(novices.filter(displaces))
}

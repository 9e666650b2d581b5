//! Keeps a note from being repeated faster than it can be answered.
//!
//! A note has no reply, so its sender says it again every second or so for as long as it matters. When processors or
//! links are short, those copies queue behind the first, and make everything later still. Only the transport knows
//! what has become of a note, so every transport, real or simulated, asks [`Repeats`] before it sends one:
//!
//! - A copy of a note that is **on its way** is dropped.
//! - A copy of one that has **arrived** waits. It is news only if the receiver could not use the first.
//! - A copy of one that is **lost** goes at once. So does any to a peer that has reconnected, as it may have restarted.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Note, NoteBody, note_timeout};
use crate::consensus::Message;
use crate::io::back_off;
use crate::{Hash, Peer, PublicKey, Time, codec};

/// From the sending of a note that arrives to its next copy. It doubles with each. A leaver's word lasts
/// for 20 s, and it offers a copy at least every 5.
const WAITS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(8));
/// A report that is not heard for 4.5 s is outdated. Whether it is offered every 1, 2, 3 or 4 s, this lets a copy
/// through within 4.
const REPORT_WAIT: Duration = Duration::from_secs(2);

/// What a note speaks of. The receiver keeps only the last word on a subject, so a note that has been
/// contradicted since is no repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Observations,
    OwnWish,
    Itself(Hash),
}

/// A note that has been let through. Give it back to [`Repeats::arrived`] or [`Repeats::lost`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sending {
    to: PublicKey,
    subject: Subject,
    note: Hash,
    began: Time,
    wait: Duration,
}

#[derive(Debug)]
struct Last {
    sending: Sending,
    /// How many of its copies have arrived.
    arrivals: u32,
    /// While it is on its way: until when no copy follows it.
    deadline: Option<Time>,
    holds_until: Time,
}

/// The notes that one party has lately sent.
#[derive(Debug, Default)]
pub struct Repeats {
    sent: BTreeMap<PublicKey, BTreeMap<Subject, Last>>,
    next_sweep: Time,
}

impl Repeats {
    /// Lets `note` through, unless it would tell `to` nothing.
    pub fn admit(&mut self, now: Time, to: &Peer, note: &Note) -> Option<Sending> {
        self.sweep(now);
        // With the peer's addresses, as a copy that is on its way to an old one will not arrive.
        let hash = Hash::of("repeat", &(to, note));
        let subject = match note.body {
            NoteBody::Report(_) => Subject::Observations,
            NoteBody::MemberRequest(_) | NoteBody::Leaving => Subject::OwnWish,
            _ => Subject::Itself(hash),
        };
        let sent = self.sent.entry(to.key).or_default();
        let last = sent.get(&subject).filter(|last| last.sending.note == hash);
        if last.is_some_and(|last| last.holds(now)) {
            return None;
        }
        let arrivals = last.map_or(0, |last| last.arrivals);
        let wait = wait(&note.body, arrivals);
        let sending = Sending { to: to.key, subject, note: hash, began: now, wait };
        let deadline = Some(now + patience(note));
        sent.insert(subject, Last { sending, arrivals, deadline, holds_until: now });
        Some(sending)
    }

    /// The peer has the note.
    pub fn arrived(&mut self, sending: Sending) {
        if let Some(last) = self.end(sending) {
            (last.arrivals, last.holds_until) = (last.arrivals + 1, sending.began + sending.wait);
        }
    }

    /// The note has been given up.
    pub fn lost(&mut self, sending: Sending) {
        self.end(sending);
    }

    /// `peer` has a new connection, and may have forgotten all that it was told.
    pub fn reconnected(&mut self, peer: &PublicKey) {
        if let Some(sent) = self.sent.get_mut(peer) {
            sent.retain(|_, last| last.deadline.is_some());
        }
    }

    fn end(&mut self, sending: Sending) -> Option<&mut Last> {
        let last = self.sent.get_mut(&sending.to)?.get_mut(&sending.subject)?;
        last.deadline.take_if(|_| last.sending == sending).map(|_| last)
    }

    /// Forgets the notes that are no longer being repeated.
    fn sweep(&mut self, now: Time) {
        if self.next_sweep <= now {
            self.next_sweep = now + WAITS.1;
            self.sent.retain(|_, sent| {
                sent.retain(|_, last| last.holds(now) || now - last.holds_until < WAITS.1);
                !sent.is_empty()
            });
        }
    }
}

impl Last {
    fn holds(&self, now: Time) -> bool {
        now < self.deadline.unwrap_or(self.holds_until)
    }
}

/// How long no copy follows `note` while that is on its way: until the transport gives it up.
fn patience(note: &Note) -> Duration {
    match note.body {
        // Its sender paces those by its uplink, and sends a few just as the first are about to be given up.
        NoteBody::Consensus(Message::Proposal(_)) => Duration::ZERO,
        _ => note_timeout(codec::encoded_len(note)),
    }
}

/// How long copies of `body` wait, once one more than so many have arrived.
fn wait(body: &NoteBody, arrivals: u32) -> Duration {
    match body {
        // These are questions, whose answers depend on when they are heard.
        NoteBody::Consensus(Message::Restored(_)) | NoteBody::Suspect(_) => Duration::ZERO,
        NoteBody::Report(_) => REPORT_WAIT,
        _ => back_off(WAITS, arrivals),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Observation, Report, Section, Tip};
    use crate::testing::{Cast, key};
    use crate::{Params, Reach};

    fn peer(number: u32) -> Peer {
        Peer { key: key("node", number).public(), reach: Reach::default().into() }
    }

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    fn note(body: NoteBody) -> Note {
        Note { tip: Tip::default(), body }
    }

    fn report(observations: &[Observation]) -> Note {
        let network = &Cast::new(Params::default()).network;
        let (slot, found) = (Section::genesis(network).slot(), observations.iter().copied());
        note(NoteBody::Report(Report::new(network, &key("node", 0), slot, found.collect())))
    }

    /// Offers `note` at each of these times, and gives those at which it went. Each arrives at once.
    fn sent(note: &Note, offers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let (mut repeats, to) = (Repeats::default(), peer(1));
        let goes =
            |now: &u64| repeats.admit(at(*now), &to, note).map(|it| repeats.arrived(it)).is_some();
        offers.into_iter().filter(goes).collect()
    }

    #[test]
    fn copies_of_a_note_that_has_arrived_come_ever_further_apart() {
        let sent = sent(&note(NoteBody::Leaving), (0..=35).map(|second| second * 1000));
        assert_eq!(sent, [0, 2000, 6000, 14_000, 22_000, 30_000]);
    }

    #[test]
    fn a_report_is_repeated_within_4_seconds_at_each_pace_of_its_elder() {
        let report = report(&[Observation::SiblingWaits]);
        for pace in [1000, 2000, 3000, 4000] {
            // The first is made between two ticks.
            for first in (0..1000).step_by(50) {
                let sent = sent(&report, [first].into_iter().chain((1..30).map(|n| n * pace)));
                assert!(
                    sent.len() > 8 && sent.windows(2).all(|it| it[1] - it[0] <= 4000),
                    "{sent:?}"
                );
            }
        }
    }

    #[test]
    fn a_note_is_not_repeated_while_it_is_on_its_way_but_at_once_when_it_is_lost() {
        let (mut repeats, note) = (Repeats::default(), note(NoteBody::Ahead));
        let first = repeats.admit(at(0), &peer(1), &note).unwrap();
        assert_eq!(repeats.admit(at(4000), &peer(1), &note), None);
        assert!(repeats.admit(at(4000), &peer(2), &note).is_some());
        repeats.lost(first);
        assert!(repeats.admit(at(4000), &peer(1), &note).is_some());
    }

    #[test]
    fn a_peer_that_reconnects_is_told_again() {
        let (mut repeats, note) = (Repeats::default(), note(NoteBody::Ahead));
        for to in [peer(1), peer(2)] {
            let sending = repeats.admit(at(0), &to, &note).unwrap();
            repeats.arrived(sending);
        }
        repeats.reconnected(&peer(1).key);
        let goes = [peer(1), peer(2)].map(|to| repeats.admit(at(1), &to, &note).is_some());
        assert_eq!(goes, [true, false]);
    }

    #[test]
    fn a_report_that_was_taken_back_can_be_made_again_at_once() {
        let (made, withdrawn) = (report(&[Observation::SiblingWaits]), report(&[]));
        let mut repeats = Repeats::default();
        for (now, note) in [(0, &made), (1, &withdrawn), (2, &made), (3, &withdrawn)] {
            let sending = repeats.admit(at(now), &peer(1), note).unwrap();
            repeats.arrived(sending);
        }
    }

    #[test]
    fn a_restored_elder_may_ask_again_as_soon_as_it_has_been_heard() {
        let slot = Section::genesis(&Cast::new(Params::default()).network).slot();
        let restored = note(NoteBody::Consensus(Message::Restored(slot)));
        assert_eq!(sent(&restored, [0, 1, 2]), [0, 1, 2]);
    }

    #[test]
    fn notes_that_are_no_longer_repeated_are_forgotten() {
        let (mut repeats, note) = (Repeats::default(), note(NoteBody::Ahead));
        (1..100).for_each(|number| _ = repeats.admit(at(0), &peer(number), &note));
        repeats.admit(at(20_000), &peer(0), &note);
        assert_eq!(repeats.sent.len(), 1);
    }
}

//! A double click or a reload sends a form twice, and the browser shows only the second answer.
//!
//! So each form on a page has a random field, and the same form gets the same answer again. An answer has the
//! volunteer's half of a key, so it is only in memory, and only until the other half is claimed.

use std::collections::VecDeque;

use sectionstore_protocol::Hash;

use super::Time;
use super::counter::Outcome;

/// The name of the random field.
pub const FIELD: &str = "once";
const REMEMBERED_FOR: Time = 3600;
/// Two hours of the largest campaign.
const MOST: usize = 1000;

/// The newest first.
#[derive(Default)]
pub struct Repeats(VecDeque<(Hash, Time, Outcome)>);

impl Repeats {
    /// The earlier answer to the `form` with this hash.
    pub fn recall(&mut self, form: Hash, now: Time) -> Option<Outcome> {
        self.0.retain(|(_, at, _)| now < at + REMEMBERED_FOR);
        self.0.iter().find(|it| it.0 == form).map(|(.., outcome)| outcome.clone())
    }

    pub fn remember(&mut self, form: Hash, now: Time, outcome: &Outcome) {
        if self.recall(form, now).is_none() {
            self.0.push_front((form, now, outcome.clone()));
            self.0.truncate(MOST);
        }
    }

    /// Forgets the invite whose claim has this `proof`.
    pub fn forget(&mut self, proof: Hash) {
        self.0.retain(|(.., outcome)| match outcome {
            Outcome::Invite(word, _) => word.proof() != proof,
            Outcome::Waits(_) => true,
        });
    }
}

//! Publishers that are answered once their version's number is taken.
//!
//! The answer promises nothing. Its tip tells the publisher when to look the section up, so it need not poll.

use std::collections::VecDeque;
use std::time::Duration;

use crate::io::{Context, RequestId};
use crate::wire::Response;
use crate::{Name, Time};

/// Any more are answered at once, and poll.
const MAX_HELD: usize = 32;
/// After a second, a publisher takes a silent elder to be out of reach.
const MAX_HOLD: Duration = Duration::from_millis(750);

/// The requests, oldest first, each with its version's name and number, and its deadline.
#[derive(Default)]
pub struct Publishers(VecDeque<(RequestId, Name, u64, Time)>);

impl Publishers {
    pub fn hold(&mut self, cx: &mut Context, id: RequestId, (name, number): (Name, u64)) {
        match self.0.len() < MAX_HELD {
            true => self.0.push_back((id, name, number, cx.now + MAX_HOLD)),
            false => cx.out.reply(id, Response::Noted),
        }
    }

    /// Answers those whose number is taken, and those that have waited too long.
    pub fn answer_due(&mut self, cx: &mut Context) {
        self.0.retain(|(id, name, number, deadline)| {
            let is_taken = cx.section.names.get(name).is_some_and(|head| head.number >= *number);
            let is_due = is_taken || *deadline <= cx.now;
            if is_due {
                cx.out.reply(*id, Response::Noted);
            }
            !is_due
        });
    }

    pub fn answer_all(self, cx: &mut Context) {
        self.0.into_iter().for_each(|(id, ..)| cx.out.reply(id, Response::Noted));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.0.front().map(|(.., deadline)| *deadline)
    }
}

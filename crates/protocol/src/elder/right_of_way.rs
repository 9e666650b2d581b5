//! Holds versions back while the section has work that needs a quiet slot.
//!
//! Reports and "ready" signatures are good for one slot. On slow links, busy names would end every slot before
//! a quorum's are in. But some such work stays due for days, so the hold is short, and does not come back at once.
//! Versions still go with any other change, as that ends the slot anyway.

use std::time::Duration;

use crate::Time;

/// A future elder that is not ready by then is passed over.
const HOLD: Duration = Duration::from_secs(8);
/// After a hold that has run out, versions go on for this long.
const REST: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct RightOfWay {
    due_since: Option<Time>,
}

impl RightOfWay {
    pub fn set_due(&mut self, now: Time, is_due: bool) {
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
    }

    pub fn holds_versions(&self, now: Time) -> bool {
        self.due_since
            .is_some_and(|since| (now - since).as_secs() % (HOLD + REST).as_secs() < HOLD.as_secs())
    }
}

//! Running many machines at once, on several threads.
//!
//! In a world with a [`beat`](crate::Setup::beat), inputs wait for the next one. Then every machine
//! that has any handles them, all side by side, as they share nothing. The world takes their output
//! afterwards, in a fixed order and on one thread. So the network, the disks and the checkers work
//! as they always do, and the trace does not depend on the number of threads.

use std::time::Duration;

use rayon::prelude::*;
use sectionstore_protocol::Time;

use super::{Event, World};
use crate::host::{HostId, Pace};

/// Fewer machines are not worth waking another thread for.
const LEAST_TURNS: usize = 16;

impl World {
    /// Gives the host a turn in the next beat.
    pub(super) fn enlist(&mut self, host: HostId, beat: Duration) {
        if self.enlisted.is_empty() {
            let beats = self.now.0.as_nanos() / beat.as_nanos() + 1;
            self.queue.push(Time(Duration::from_nanos_u128(beats * beat.as_nanos())), Event::Beat);
        }
        self.enlisted.push(host);
    }

    pub(super) fn beat(&mut self) {
        let (now, hosts) = (self.now, &mut self.hosts);
        // One that is listed twice has been taken already, and one that is held up runs in a burst.
        let take = |id: HostId| {
            Some((id, hosts[id.index()].process.take_if(|process| process.pace == Pace::Normal)?))
        };
        let mut turns: Vec<_> = self.enlisted.drain(..).filter_map(take).collect();
        let outputs: Vec<_> = turns
            .par_iter_mut()
            .with_min_len(LEAST_TURNS)
            .map(|(_, process)| process.run(now))
            .collect();
        let put_back = |(id, process): (HostId, _)| {
            hosts[id.index()].process = Some(process);
            id
        };
        let ids: Vec<_> = turns.into_iter().map(put_back).collect();
        ids.into_iter().zip(outputs).for_each(|(host, output)| self.carry_out(host, output));
    }
}

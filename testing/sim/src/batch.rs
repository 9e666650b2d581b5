//! Many seeds side by side. One that fails or never ends is counted, and stops no other.

use std::panic;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use crate::Tally;

/// How to run seeds.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The arguments with which `sim` replays one of them, apart from the seed.
    pub arguments: String,
    /// How many run at once. By default, one for each core.
    pub jobs: Option<usize>,
    /// The real time after which a seed is taken never to end. Its thread lasts as long as the
    /// process does.
    pub patience: Duration,
}

impl Batch {
    /// The name in a tally of the number of seeds that failed.
    pub const FAILED: &str = "seeds: failed";

    /// Gives the counts of the seeds that pass, and a line for each that does not.
    pub fn run(
        &self,
        seeds: impl Iterator<Item = u32> + Send,
        run: impl Fn(u32) -> Tally + Copy + Send + Sync + 'static,
    ) -> Tally {
        let state = Mutex::new((seeds, Tally::default()));
        let lock = || state.lock().expect("seeds fail in threads of their own");
        let work = || {
            for seed in std::iter::from_fn(|| lock().0.next()) {
                let tally = self.run_one(seed, run);
                lock().1.merge(tally);
            }
        };
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let jobs = self.jobs.unwrap_or_else(cores);
        thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
        std::mem::take(&mut lock().1)
    }

    fn run_one(&self, seed: u32, run: impl Fn(u32) -> Tally + Send + 'static) -> Tally {
        let (sender, receiver) = mpsc::channel();
        let run = panic::AssertUnwindSafe(move || run(seed));
        // The thread's name appears in the message of its panic.
        let name = format!("cargo run --profile sim --bin sim -- {} --seed {seed}", self.arguments);
        let thread = thread::Builder::new().name(name);
        thread.spawn(move || sender.send(panic::catch_unwind(run))).expect("a thread starts");
        let (mut tally, failure) = match receiver.recv_timeout(self.patience) {
            Ok(Ok(tally)) => (tally, None),
            Ok(Err(panic)) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref().copied()).unwrap_or("it panicked");
                (Tally::default(), Some(text.replace('\n', " ")))
            }
            Err(_) => (Tally::default(), Some(format!("it still runs after {:?}", self.patience))),
        };
        tally.add("seeds: run", 1);
        tally.add(Self::FAILED, failure.is_some().into());
        failure
            .into_iter()
            .for_each(|why| tally.add(format!("seeds: why {seed} failed: {why}"), 1));
        tally
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seeds_that_panic_or_never_end_are_named_and_their_counts_add_up() {
        let batch = Batch { arguments: "sweep".into(), jobs: Some(1), patience: crate::secs(2) };
        let tally = batch.run(0..3, |seed| match seed {
            0 => panic!("two\nlines"),
            1 => loop {
                thread::park();
            },
            _ => "7  events".parse().expect("it is a tally"),
        });
        let twice: Tally = format!("{tally}{tally}").parse().expect("it was printed");
        assert_eq!(twice.get("seeds: why 0 failed: two lines"), 2);
        assert_eq!(twice.get("seeds: why 1 failed: it still runs after 2s"), 2);
        assert_eq!(["seeds: run", Batch::FAILED, "events"].map(|name| twice.get(name)), [6, 4, 14]);
    }
}

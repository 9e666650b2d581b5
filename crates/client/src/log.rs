//! Reading a name's versions in order, many at a time.
//!
//! A version leads to the one before it, and one read after another would take a quarter of an hour for four hours
//! of a busy name. But it also points to the last multiple of each power of two, so runs can be read side by side.

use futures_util::{Stream, StreamExt, stream};

use crate::{CollectionVersion, Error, Reader};

/// The versions in a run, and the runs that are read at once.
const RUN: usize = 32;

impl Reader {
    /// `newest` and the versions before it, the latest first, and `count` at most. Stop at the first error, as
    /// versions are missing after it.
    pub fn log(
        &self,
        newest: CollectionVersion,
        count: usize,
    ) -> impl Stream<Item = Result<CollectionVersion, Error>> {
        let later_runs = stream::try_unfold(newest.clone(), move |later| async move {
            let first = self.version_up_to(&later, next_run(&later)).await?;
            Ok(first.map(|first| (first.clone(), first)))
        });
        let runs = stream::iter([Ok(newest)]).chain(later_runs).take(count.div_ceil(RUN) + 1);
        runs.map(move |first| self.run_from(first, count))
            .buffered(RUN)
            .flat_map(stream::iter)
            .take(count)
    }

    async fn run_from(
        &self,
        first: Result<CollectionVersion, Error>,
        most: usize,
    ) -> Vec<Result<CollectionVersion, Error>> {
        let mut run = vec![first];
        while let Some(Ok(later)) = run.last()
            && later.number() - 1 > next_run(later)
            && run.len() < most
        {
            run.push(self.version_before(later, later.number() - 1).await);
        }
        run
    }
}

/// The number at which the run after that of `version` begins.
fn next_run(version: &CollectionVersion) -> u64 {
    (version.number() - 1) / RUN as u64 * RUN as u64
}

#[cfg(test)]
mod tests {
    use futures_util::TryStreamExt;
    use sectionstore_protocol::names::STRIDE;

    use crate::testing::Memory;

    #[tokio::test(start_paused = true)]
    async fn a_log_has_every_version_in_order_also_across_a_skip_and_takes_few_round_trips() {
        let (memory, mut versions) = (Memory::new(1024), Vec::new());
        let link = memory.save_repetitive(&[1]);
        for closed in [[0; 300], [STRIDE; 300]].concat() {
            versions.push(memory.save_version_above("maps", closed, versions.last(), &link));
        }
        versions.reverse();
        let (reader, delay) = (memory.reader(), std::time::Duration::from_millis(60));
        memory.state().delay = delay;
        for count in [0, 1, 33, 64, usize::MAX] {
            let began = tokio::time::Instant::now();
            let log: Vec<_> = reader.log(versions[0].clone(), count).try_collect().await.unwrap();
            assert!(log == versions[..count.min(600)] && began.elapsed() <= 64 * delay, "{count}");
        }
    }
}

//! Reading a register of any length, in bounded memory.
//!
//! A version's pointers cut the versions before it into runs, each of which ends at the one pointed to.
//! So the versions form a tree, and going down it reads each once without remembering any.

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use sectionstore_protocol::names::{Head, earlier_numbers};
use sectionstore_protocol::{Address, Name};

use super::decode_list;
use crate::{CollectionVersion, Error, FileLink, Flaw, Link, Reader};

/// Each has one read under way, which is seldom over a kilobyte.
const PAGES_AT_ONCE: usize = 32;

/// One version of a register.
#[derive(Clone, Debug)]
pub struct Page {
    /// The register.
    pub register: Name,
    /// Counted from 1.
    pub number: u64,
    /// The version's own chunk.
    pub record: Address,
    /// Seconds since 1970 by its publisher's clock, or zero if the record cannot be read.
    pub time: u64,
    /// The chunk of its list, unless the record cannot be read or names none.
    pub list: Option<Address>,
    /// Nodes never look into a list, so a grant's holder can write one that is [`Error::Flawed`], or name
    /// one that does not exist.
    pub links: Result<Vec<Link>, Error>,
}

/// The versions from number `after + 1` to `last`, whose chunk is `record`.
struct Run {
    after: u64,
    last: u64,
    record: Address,
}

impl Reader {
    /// The pages of `register` up to `head`, in any order. Those up to `known` are left out, if `head`
    /// descends from it. A record that cannot be read gives a page with that error, and may hide earlier ones.
    pub fn pages(
        &self,
        register: &Name,
        head: &Head,
        known: Option<&Head>,
    ) -> impl Stream<Item = Page> + Send + use<> {
        let (reader, register, head, known) =
            (self.clone(), register.clone(), *head, known.copied());
        let start = async move {
            let after = match known {
                Some(known) if reader.descends(&head, &known).await => known.number,
                _ => 0,
            };
            let all = Run { after, last: head.number, record: head.record };
            let runs = Vec::from_iter((after < head.number).then_some(all));
            stream::unfold((runs, FuturesUnordered::new()), move |(mut runs, mut reads)| {
                while reads.len() < PAGES_AT_ONCE
                    && let Some(run) = runs.pop()
                {
                    reads.push(reader.clone().last_of(register.clone(), run));
                }
                async move {
                    let (page, earlier) = reads.next().await?;
                    runs.extend(earlier);
                    Some((page, (runs, reads)))
                }
            })
        };
        start.flatten_stream().boxed()
    }

    async fn descends(&self, head: &Head, known: &Head) -> bool {
        let at_known =
            async { self.version_before(&self.version(head.record).await?, known.number).await };
        head == known || at_known.await.is_ok_and(|version| version.address() == known.record)
    }

    /// The last page of `run`, and the rest of it as shorter runs, the shortest last.
    async fn last_of(self, register: Name, run: Run) -> (Page, Vec<Run>) {
        let Run { after, last: number, record } = run;
        let version = self.version(record).await;
        let time = version.as_ref().map_or(0, CollectionVersion::time);
        let page = |list, links| Page { register, number, record, time, list, links };
        let version = match version {
            Ok(version) => version,
            Err(cause) => return (page(None, Err(cause)), Vec::new()),
        };
        let ends = earlier_numbers(number).zip(version.record.earlier.iter().copied());
        let starts = earlier_numbers(number).skip(1).chain([0]).map(|start| start.max(after));
        let runs = ends.zip(starts).map(|((last, record), after)| Run { after, last, record });
        let mut runs = Vec::from_iter(runs.filter(|run| run.after < run.last));
        runs.reverse();
        let Some((list, bytes)) = list_of(&version) else {
            return (page(None, Err(Error::Flawed(record, Flaw::Malformed))), runs);
        };
        let links = self.source.read(list, None, bytes.min(self.source.chunk_bytes() as u32)).await;
        let links =
            links.and_then(|chunk| decode_list(&chunk).ok_or(Error::Flawed(list, Flaw::Malformed)));
        (page(Some(list), links), runs)
    }
}

/// The chunk of its list, and the length that it claims for that.
fn list_of(version: &CollectionVersion) -> Option<(Address, u32)> {
    match version.link() {
        Link::File(FileLink { top, bytes }) if top.len() == 1 => {
            Some((top[0], (*bytes).try_into().ok()?))
        }
        _ => None,
    }
}

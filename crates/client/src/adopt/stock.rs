//! Which chunks the network stores, by its members' word, and which of them a walk has reached.
//!
//! Memory has eight bytes for each chunk. The addresses wait in a temporary file, 48 bytes each.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::network::RECEIPTS;
use sectionstore_protocol::wire::custody;
use sectionstore_protocol::{Address, PublicKey};
use tokio::time::{Instant, timeout_at};

use crate::audit::{Nodes, read_list};
use crate::spill::temporary;
use crate::sync::lock;
use crate::{Client, Error};

/// A saved chunk has had four holders. So the search bears with this many members that are silent or lie.
const FAULTY: usize = RECEIPTS - 1;
/// Each has a call to every member under way.
const SECTIONS_AT_ONCE: usize = 4;
/// The last members of a section are waited for this long, and as long again as the others have taken.
const GRACE: Duration = Duration::from_secs(2);

/// How a walk has come to a chunk. Both can hold: a small file's bytes may be a manifest.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// As a manifest, which fits what its parent says. All that it names has been marked too.
    Opened = 1,
    /// As bytes that name nothing.
    Data = 2,
}

const MARK_BITS: u32 = 2;

/// A chunk that some member lists.
#[derive(Clone, Copy)]
pub(crate) struct Stored {
    pub address: Address,
    /// The least length that any member gives.
    pub len: u32,
    /// The members that list it, by numbers from 1. All are zero once they are too many to be liars.
    listers: [u32; FAULTY],
}

type Row = [u8; size_of::<Stored>()];

impl Stored {
    /// One that enough members list.
    pub fn backed(address: Address, len: usize) -> Self {
        Self { address, len: len as u32, listers: [0; FAULTY] }
    }

    /// The members on whose word it rests, if they may all have made it up.
    pub fn doubtful_listers(&self) -> Option<Vec<u32>> {
        (self.listers[0] != 0).then(|| self.listers.into_iter().filter(|it| *it != 0).collect())
    }

    fn add_lister(&mut self, lister: u32, len: u32) {
        self.len = self.len.min(len);
        if self.listers[0] != 0 && !self.listers.contains(&lister) {
            match self.listers.iter_mut().find(|it| **it == 0) {
                Some(free) => *free = lister,
                None => self.listers = [0; FAULTY],
            }
        }
    }

    fn write(&self, to: &mut impl Write) -> io::Result<()> {
        to.write_all(&self.address.0)?;
        [self.len].iter().chain(&self.listers).try_for_each(|it| to.write_all(&it.to_le_bytes()))
    }

    fn read(from: &mut impl Read) -> io::Result<Self> {
        let mut row: Row = [0; _];
        from.read_exact(&mut row)?;
        let (address, numbers) = row.split_first_chunk().expect("a row has an address");
        let number = |at: usize| u32::from_le_bytes(numbers.as_chunks().0[at]);
        let listers = std::array::from_fn(|at| number(at + 1));
        Ok(Self { address: Address(*address), len: number(0), listers })
    }
}

pub(crate) struct Stock {
    /// Keyed, so that no publisher can make a chunk pass for another.
    hasher: RandomState,
    /// In order: 62 bits of each chunk's hash, and then its marks.
    table: Vec<AtomicU64>,
    rows: File,
    known: AtomicUsize,
}

impl Stock {
    pub fn new() -> Result<Self, Error> {
        let rows = tempfile::tempfile().map_err(temporary)?;
        Ok(Self { hasher: RandomState::new(), table: Vec::new(), rows, known: 0.into() })
    }

    /// Asks all members of all sections. With it comes the reason why it may lack a saved chunk, if any.
    pub async fn take(client: &Client) -> Result<(Self, Option<Error>), Error> {
        let _scan = client.scanning.begin();
        let (mut stock, mut scanned) = (Self::new()?, client.scan_network().await?);
        let mut doubt = scanned.unreached.pop_first().map(|(_, cause)| cause);
        let mut members = 0;
        let numbered = scanned.sections.iter().map(|section| {
            members += section.members.len() as u32;
            list_section(client, section, members)
        });
        let mut lists = stream::iter(numbered).buffer_unordered(SECTIONS_AT_ONCE);
        while let Some((chunks, unheard)) = lists.next().await {
            stock.add(chunks.into_values())?;
            doubt = doubt.or(unheard);
        }
        Ok((stock.sorted(), doubt))
    }

    pub fn add(&mut self, chunks: impl IntoIterator<Item = Stored>) -> Result<(), Error> {
        let mut rows = BufWriter::new(&self.rows);
        for chunk in chunks {
            self.table.push((self.hasher.hash_one(chunk.address) << MARK_BITS).into());
            chunk.write(&mut rows).map_err(temporary)?;
        }
        rows.flush().map_err(temporary)
    }

    /// Comes after the last [`Self::add`].
    pub fn sorted(mut self) -> Self {
        self.table.sort_unstable_by_key(|slot| slot.load(Relaxed));
        self.table.shrink_to_fit();
        self
    }

    /// All its chunks. One such pass runs at a time.
    pub fn chunks(&self) -> Result<impl Iterator<Item = Result<Stored, Error>>, Error> {
        let mut rows = BufReader::new(&self.rows);
        rows.rewind().map_err(temporary)?;
        Ok(self.table.iter().map(move |_| Stored::read(&mut rows).map_err(temporary)))
    }

    pub fn has(&self, chunk: &Address) -> bool {
        self.slot(chunk).is_some()
    }

    pub(crate) fn mark(&self, chunk: &Address, mark: Mark) {
        self.slot(chunk).map(|slot| slot.fetch_or(mark as u64, Relaxed));
    }

    pub(crate) fn is(&self, chunk: &Address, mark: Mark) -> bool {
        self.slot(chunk).is_some_and(|slot| slot.load(Relaxed) & mark as u64 != 0)
    }

    /// Notes that the chunks which have a mark by now are the [known](Self::known) ones.
    pub(crate) fn count_known(&self) {
        let marked = self.table.iter().filter(|slot| slot.load(Relaxed) % (1 << MARK_BITS) != 0);
        self.known.store(marked.count(), Relaxed);
    }

    /// How many chunks a search has reached from versions and listed records.
    pub(crate) fn known(&self) -> usize {
        self.known.load(Relaxed)
    }

    fn slot(&self, chunk: &Address) -> Option<&AtomicU64> {
        let key = self.hasher.hash_one(chunk) << MARK_BITS >> MARK_BITS;
        let at = self.table.binary_search_by_key(&key, |slot| slot.load(Relaxed) >> MARK_BITS);
        Some(&self.table[at.ok()?])
    }
}

type Chunks = BTreeMap<Address, Stored>;

/// The chunks of `section`, whose members get the numbers up to `last`, and why some may be missing.
async fn list_section(nodes: &impl Nodes, section: &Section, last: u32) -> (Chunks, Option<Error>) {
    let (chunks, began) = (Mutex::default(), Instant::now());
    let adults = Vec::from_iter(section.adults().map(|(_, adult)| adult.key));
    let lists = section.members.values().zip((1..=last).rev()).map(async |(member, number)| {
        list_member(nodes, section, (member.key, number), &chunks).await.map(|()| member.key)
    });
    let (mut lists, mut silent) = (FuturesUnordered::from_iter(lists), adults.len());
    let (is_heard, mut deadline) = (|silent| silent <= FAULTY && silent < adults.len(), None);
    while let Some(answered) = match deadline {
        Some(deadline) => timeout_at(deadline, lists.next()).await.unwrap_or_default(),
        None => lists.next().await,
    } {
        silent -= usize::from(answered.is_some_and(|key| adults.contains(&key)));
        if is_heard(silent) {
            deadline.get_or_insert(Instant::now() + GRACE + began.elapsed());
        }
    }
    drop(lists);
    let unheard = (!is_heard(silent)).then(|| Error::UnheardSection(section.prefix()));
    (chunks.into_inner().expect("nothing panics under this lock"), unheard)
}

/// None unless the member answers to the end.
async fn list_member(
    nodes: &impl Nodes,
    section: &Section,
    (key, number): (PublicKey, u32),
    all: &Mutex<Chunks>,
) -> Option<()> {
    let prefix = section.prefix();
    let take = |page: &[(Address, u32)]| {
        let mut all = lock(all);
        for &(address, len) in page {
            let first = Stored { address, len, listers: [number, 0, 0] };
            all.entry(address).or_insert(first).add_lister(number, len);
        }
        true
    };
    read_list(
        nodes,
        (section, key),
        (prefix, |after| custody::Request::List { prefix, after }),
        take,
    )
    .await
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::wire::{Request, Response};

    use super::*;

    const REAL: Address = Address([1; 32]);
    const MADE_UP: Address = Address([2; 32]);

    /// The first of these members lies, the next is very slow, and so many after those are off.
    struct Members(Vec<PublicKey>, usize);

    impl Nodes for Members {
        async fn call(&self, _: &Section, node: PublicKey, _: Request) -> Option<Response> {
            let chunks = match self.0.iter().position(|key| *key == node)? {
                0 => vec![(REAL, 1 << 20), (MADE_UP, 9)],
                1 => std::future::pending().await,
                at if at < 2 + self.1 => return None,
                _ => vec![(REAL, 9)],
            };
            Some(custody::Response::List { chunks, more: false }.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn three_members_may_be_silent_and_no_liar_makes_a_chunk_long_or_certain() {
        let section = {
            let mut cast = Cast::new(Params::default());
            cast.grow(&Section::genesis(&cast.network), 1..10).1
        };
        let keys = Vec::from_iter(section.members.values().map(|member| member.key));
        let (chunks, doubt) = list_section(&Members(keys.clone(), 2), &section, 10).await;
        assert!(doubt.is_none());
        assert_eq!((chunks[&REAL].len, chunks[&REAL].doubtful_listers()), (9, None));
        assert_eq!(chunks[&MADE_UP].doubtful_listers(), Some(vec![10]));

        // The slow one is off too.
        let mut keys = keys;
        keys[1] = keys[0];
        let doubt = list_section(&Members(keys, 3), &section, 10).await.1;
        assert!(matches!(doubt, Some(Error::UnheardSection(_))));
    }
}

//! Takedowns. This file works out what a steward's withdrawal or purge covers in a whole network.
//!
//! | module | what it does |
//! |---|---|
//! | `lists` | learns what has been taken down |
//! | `cover` | finds the chunks under some paths that no other path reaches |
//! | `among` | finds the records that some chunks belong to |
//! | `stamps` | finds who has saved a chunk first |
//! | `watch` | notices a read that was refused or not answered |

mod among;
pub mod cover;
mod lists;
mod stamps;
mod watch;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::names::{Head, Version};
use sectionstore_protocol::notice::{Takedown, Takedowns};
use sectionstore_protocol::{Address, Name, codec};
use tokio::time::sleep;

use self::cover::{Collection, Cover, GivenUp, Paths, Place, TakedownLine};
pub use self::stamps::Stamped;
pub(crate) use self::watch::Watch;
use crate::adopt::{Nameless, Seeking, Stock};
use crate::history::History;
use crate::manifest::Manifest;
use crate::{Client, CollectionVersion, Edit, Error, Flaw, Link, Publisher, Reader, Root, Unread};

/// Each reads a kilobyte.
const SIFTED_AT_ONCE: usize = 128;

/// What spares chunks from a steward's takedown, beside the newest version of every name.
#[derive(Clone, Default)]
pub struct Sparing {
    /// Collections without a name.
    pub links: Vec<Link>,
    /// The same, but these spare even what a line takes down wherever it lies. Only a line that was given as a
    /// path in one of them holds there.
    pub kept: Vec<Link>,
    /// Whether all other records without a name spare too, and how those are found.
    pub nameless: Option<Seeking>,
    /// Whether the earlier versions spare too. A purge needs that, as citations lead there.
    pub earlier_versions: bool,
    /// For a purge, the only paths that spare nothing. They take the place of the lines' own.
    pub named: Option<Vec<Place>>,
    /// Versions, whole names or links that spare as far as they can be read, and are never unread.
    pub given_up: HashSet<Root>,
    /// The chunks that have been given up as lost. A purge waits for any other part of a listed record.
    pub lost: BTreeSet<Address>,
    /// Where the names stood at an earlier look. The versions up to there are left out.
    pub looked_at: BTreeMap<Name, Head>,
}

impl Sparing {
    /// Whether `cause` is only that a chunk is gone which has been given up as lost. That is enough for a withdrawal.
    /// But the files of a version outlast its record, so a purge needs the steward's word for it.
    fn is_lost(&self, cause: &Error) -> bool {
        matches!(cause, Error::Unavailable(chunk) if !self.earlier_versions && self.lost.contains(chunk))
    }

    pub(crate) fn gives_up(&self, root: &Root) -> GivenUp {
        match root {
            _ if self.given_up.contains(root) => GivenUp::Itself,
            Root::Name(name, _) if self.given_up.contains(&Root::Name(name.clone(), None)) => {
                GivenUp::WithItsName
            }
            _ => GivenUp::No,
        }
    }
}

/// What [`Client::cover`] has found.
pub struct NetworkCover {
    /// None of its lines covers what is `needed`.
    pub cover: Cover,
    /// The chunks that are never taken down: the versions' records, and those that all archives share.
    pub needed: BTreeSet<Address>,
    /// Why some records without a name may not have been found, and so spare nothing.
    pub doubt: Option<Error>,
    /// Why any read was refused or not answered. No root that is given up excuses that.
    pub refusal: Option<Error>,
    /// The stored chunks that are known only as files by themselves, or not at all. Each may be a piece of
    /// a small file, whose other chunks only its link names.
    pub pieces: usize,
    /// The stored chunks that versions and listed records have. An outage shows by those that it takes away.
    pub witnesses: usize,
    /// The folders that spare, although they look like what an edit or a lost race has left behind.
    pub guessed: Vec<Link>,
    /// The adopted chunks that spare nothing, as they are pieces of a larger file under a line. Each may also
    /// have been saved as a file by itself.
    pub adopted_pieces: Vec<Link>,
    /// Where the names stood.
    pub heads: BTreeMap<Name, Head>,
    /// Whether a section has been re-founded, which may have lost names or set them back.
    pub is_refounded: bool,
}

/// What [`Client::sift`] has found. The rest may be taken down for good.
#[derive(Default)]
pub struct Sifted {
    /// Those that could be a version's record, or that are one byte over and over.
    pub needed: BTreeSet<Address>,
    /// Those that could not be read, and may be either.
    pub unread: BTreeSet<Address>,
    /// Why the nodes may have some of those all the same.
    pub doubt: Option<Error>,
}

impl Sifted {
    /// The chunks that no node gives. Fails if a read was refused or not answered.
    pub fn missing(self) -> Result<BTreeSet<Address>, Error> {
        self.doubt.map_or(Ok(self.unread), Err)
    }
}

/// The last link that has none of some chunks. An edit that walked it again at each try would lose every race.
pub(crate) type Cleared = std::sync::Arc<std::sync::Mutex<Option<(Link, BTreeSet<Address>)>>>;

impl Client {
    /// What `lines` cover, given every name and what else is `sparing`. It needs a client with the
    /// [steward's key](Self::connect_as), to read what has been withdrawn before.
    ///
    /// A name that cannot be reached, read or confirmed counts as a part that could not be read. The
    /// cause is [`Error::UnconfirmedSection`] only if all else could be.
    pub async fn cover(
        &self,
        lines: &[TakedownLine],
        sparing: &Sparing,
    ) -> Result<NetworkCover, Error> {
        cover_in(|| self.take_view(sparing), lines, sparing).await
    }

    async fn take_view(&self, sparing: &Sparing) -> Result<View, Error> {
        let stock = OptionFuture::from(sparing.nameless.as_ref().map(|it| self.stock(it))).await;
        let (reader, scanned) = (self.unpurged_reader().await?, self.scan_and_confirm().await?);
        let names = scanned.sections.iter().flat_map(|section| section.names.clone());
        let unconfirmed = scanned.unconfirmed.first().copied().map(Error::UnconfirmedSection);
        Ok(View {
            reader,
            takedowns: self.takedowns().await?,
            stock: stock.transpose()?,
            heads: names.collect(),
            is_refounded: scanned.sections.iter().any(|section| !section.refoundings.is_empty()),
            unheard: scanned.complete().err().or(unconfirmed),
        })
    }

    /// Fails if a chunk under `link` is taken down `now`, and was not when `publisher` was made, which has
    /// refused only what it knew of. A purge cannot spare what no version has yet, so this comes just before
    /// one is announced. It reads nothing unless the lists have grown.
    pub async fn ensure_still_saved(
        &self,
        link: &Link,
        publisher: &Publisher,
        now: &Takedowns,
    ) -> Result<(), Error> {
        ensure_none_under(
            self.reader(),
            from_ref(link),
            publisher.unaware_of(now).collect(),
            now.clone(),
        )
        .await
    }

    /// Fails if a chunk under `link` is withdrawn, and not yet purged. This comes just before a version gives
    /// `link` a new path: a purge may have had its last look, and would delete what that path should spare.
    pub async fn ensure_not_withdrawn(&self, link: &Link, now: &Takedowns) -> Result<(), Error> {
        let withdrawn = now.all(Takedown::Withdrawn).filter(|chunk| !now.is_purged(chunk));
        let question = (link.clone(), BTreeSet::from_iter(withdrawn));
        if crate::sync::lock(&self.cleared).as_ref() != Some(&question) {
            ensure_none_under(self.reader(), from_ref(link), question.1.clone(), now.clone())
                .await?;
            *crate::sync::lock(&self.cleared) = Some(question);
        }
        Ok(())
    }

    /// Fails if a chunk is purged under a link that `edit` has been given. What it keeps of `previous` may have such
    /// chunks, or no collection could change after a purge.
    pub(crate) async fn ensure_adds_nothing_purged(
        &self,
        publisher: &Publisher,
        previous: Option<&CollectionVersion>,
        edit: &Edit,
    ) -> Result<(), Error> {
        let now = self.await_takedowns(publisher).await?;
        let purged = BTreeSet::from_iter(now.all(Takedown::Purged));
        if purged.is_empty() {
            return Ok(());
        }
        let added = edit.added_to(previous.map(CollectionVersion::link)).await?;
        ensure_none_under(edit.reader(), &added, purged, now).await
    }

    /// The chunks under the `lines` that are known or can be found, whoever else has them.
    pub async fn chunks_under(&self, lines: &[TakedownLine]) -> Result<Vec<Address>, Error> {
        let (watch, reader) = Watch::over(&self.unpurged_reader().await?);
        let found = cover::compute(&reader, lines, &[]).await?;
        watch.ensure_all_known()?;
        Ok(found.lines.into_iter().flat_map(|line| line.covered).collect())
    }

    /// Reads the start of each of `chunks`, for as long as `patience` lasts.
    ///
    /// A publisher can sign a version, list its record as a file among his junk, and publish it once that
    /// is purged. No reader would then get to the name's earlier versions. Elders refuse it, but vote for
    /// it if one of them proposes it. The length that his manifest claims is no guide to what it may be.
    pub async fn sift(&self, chunks: BTreeSet<Address>, patience: Duration) -> Sifted {
        self.reader().sift(chunks, patience).await
    }

    /// A reader that says of a purged chunk that it is taken down, and not that it is unavailable.
    pub(crate) async fn unpurged_reader(&self) -> Result<Reader, Error> {
        let takedowns = self.takedowns().await?;
        Ok(self.reader().with_filter(move |chunk| match takedowns.is_purged(&chunk) {
            true => Err(Error::TakenDown(chunk)),
            false => Ok(()),
        }))
    }
}

impl Reader {
    /// See [`Client::sift`].
    pub(crate) async fn sift(&self, chunks: BTreeSet<Address>, patience: Duration) -> Sifted {
        let source = &self.source;
        let is_needed = async |chunk| {
            let start = source.read(chunk, Some(0..Version::MAX_BYTES as u32 + 1), 0).await?;
            let is_blank = |bytes: &[u8]| bytes.iter().all(|byte| *byte == bytes[0]);
            Ok::<_, Error>(match start.len() {
                ..=Version::MAX_BYTES => {
                    is_blank(&start) || codec::decode::<Version>(&start).is_ok()
                }
                _ => is_blank(&start) && is_blank(&source.read(chunk, None, 0).await?),
            })
        };
        let reads = stream::iter(chunks.clone()).map(async |chunk| (chunk, is_needed(chunk).await));
        let reads = reads.buffer_unordered(SIFTED_AT_ONCE).take_until(sleep(patience));
        let all_unread = Sifted { unread: chunks, ..Sifted::default() };
        let sort = async |mut sifted: Sifted, (chunk, is_needed): (_, Result<_, Error>)| {
            match is_needed {
                Ok(is_needed) => {
                    sifted.unread.remove(&chunk);
                    sifted.needed.extend(bool::then_some(is_needed, chunk));
                }
                Err(cause) => match cause.unread() {
                    Unread::Unknown => sifted.doubt = Some(cause),
                    Unread::TakenDown | Unread::Flawed | Unread::Absent | Unread::Missing(_) => {}
                },
            }
            sifted
        };
        reads.fold(all_unread, sort).await
    }
}

async fn ensure_none_under(
    reader: Reader,
    links: &[Link],
    chunks: BTreeSet<Address>,
    now: Takedowns,
) -> Result<(), Error> {
    if chunks.is_empty() {
        return Ok(());
    }
    let reader = reader.with_filter(move |chunk| match now.of(&chunk) {
        Some(_) => Err(Error::TakenDown(chunk)),
        None => Ok(()),
    });
    let line = TakedownLine::of_chunks(chunks.iter().copied().collect());
    let found = cover::compute(&reader, &[line], links).await?;
    let unreached = BTreeSet::from_iter(found.lines[0].covered.iter().copied());
    let reached = chunks.difference(&unreached).next().copied();
    reached.map(Error::TakenDown).or(found.unread).map_or(Ok(()), Err)
}

/// The empty folder's page, and a black and a white chunk. They say nothing of any record, and are never taken down:
/// nobody could make a folder or save a blank page afterwards.
pub(crate) fn blank_chunks(chunk_bytes: usize) -> BTreeMap<Address, Bytes> {
    let [black, white] = [0, 0xFF].map(|byte| vec![byte; chunk_bytes].into());
    let all = [Manifest::Entries(Vec::new()).encode(), black, white];
    all.map(|chunk| (Address::of_chunk(&chunk), chunk)).into()
}

/// What one look at a network has shown.
pub(crate) struct View {
    pub reader: Reader,
    pub takedowns: Takedowns,
    /// If records without a name are sought. With it comes why it may not be whole.
    pub stock: Option<(Stock, Option<Error>)>,
    pub heads: BTreeMap<Name, Head>,
    pub is_refounded: bool,
    /// Why there may be other names or later versions.
    pub unheard: Option<Error>,
}

/// [`Client::cover`] for the network that `look` shows.
pub(crate) async fn cover_in<F: Future<Output = Result<View, Error>>>(
    look: impl Fn() -> F,
    lines: &[TakedownLine],
    sparing: &Sparing,
) -> Result<NetworkCover, Error> {
    let (found, strays) = cover_once(look().await?, lines, sparing, None).await?;
    let mut records = found.cover.lines.iter().flat_map(|line| line.spared_in_records.keys());
    // A search that has missed a record may have taken its parts for records, and must not overrule a second one.
    let is_final = sparing.earlier_versions || found.doubt.is_some() || found.refusal.is_some();
    if is_final || !records.any(|record| strays.contains(record)) {
        return Ok(found);
    }
    // Members list their chunks at different moments, so a page of a version that was being saved can be seen
    // without its record. That was saved first, and a second search finds it.
    Ok(cover_once(look().await?, lines, sparing, Some(&strays)).await?.0)
}

/// Also gives the unlisted records. If some were `seen` before, no others count.
async fn cover_once(
    View { reader, takedowns, stock, mut heads, is_refounded, unheard }: View,
    lines: &[TakedownLine],
    sparing: &Sparing,
    seen: Option<&HashSet<Link>>,
) -> Result<(NetworkCover, HashSet<Link>), Error> {
    let ((watch, reader), mut nameless) = (Watch::over(&reader), None);
    if let Some(stock) = stock {
        let network = (reader.clone(), takedowns, stock);
        let mut found = Nameless::find(network, &heads, lines, sparing).await?;
        found.strays.retain(|stray| seen.is_none_or(|seen| seen.contains(&stray.link)));
        nameless = Some(found);
    }
    heads.retain(|name, _| !name.is_register());

    let (mut cover, needed) =
        cover_names(&reader, lines, sparing, (&heads, nameless.as_ref())).await?;
    cover.unread = cover.unread.or(unheard);
    let witnesses = nameless.as_ref().map_or(0, Nameless::witnesses);
    let (doubt, pieces, strays, adopted_pieces) =
        nameless.map(|it| (it.doubt, it.pieces, it.strays, it.adopted_pieces)).unwrap_or_default();
    let spares = |link| cover.lines.iter().any(|line| line.spared_in_records.contains_key(link));
    let guessed = strays.iter().filter(|stray| stray.is_guessed() && spares(&stray.link));
    let guessed = guessed.map(|stray| stray.link.clone()).collect();
    let found = NetworkCover {
        cover,
        needed,
        doubt,
        refusal: watch.ensure_all_known().err(),
        pieces,
        witnesses,
        guessed,
        adopted_pieces,
        heads,
        is_refounded,
    };
    Ok((found, strays.into_iter().map(|stray| stray.link).collect()))
}

/// What `lines` cover among the names with these `heads` and the `nameless` records, and the chunks that are never taken down.
pub(crate) async fn cover_names(
    reader: &Reader,
    lines: &[TakedownLine],
    sparing: &Sparing,
    (heads, nameless): (&BTreeMap<Name, Head>, Option<&Nameless>),
) -> Result<(Cover, BTreeSet<Address>), Error> {
    let mut needed = BTreeSet::from_iter(blank_chunks(reader.source.chunk_bytes()).into_keys());
    needed.extend(nameless.iter().flat_map(|nameless| &nameless.needed));
    let within_spared = Arc::new(Paths::within_spared(lines));
    let kept = sparing.kept.iter().map(|link| (link, Some(within_spared.clone())));
    let given = sparing.links.iter().map(|link| (link, None)).chain(kept);
    let mut walks = Vec::from_iter(given.map(|(link, paths)| {
        let given = Collection::nameless(link);
        vec![Collection { given_up: sparing.gives_up(&given.root), paths, ..given }]
    }));
    let mut unread = nameless.and_then(|nameless| nameless.unread_register.clone());
    let mut unread_in = nameless.map(|nameless| nameless.unread_in.clone()).unwrap_or_default();
    for (name, head) in heads {
        let looked_at = sparing.looked_at.get(name);
        let history = History::read(reader, head, looked_at).await?;
        let History { records, links, attributes, .. } = &history;
        // Anyone can list a version's record as a file. Without it, no earlier version could be found.
        needed.extend(records.values());
        let is_continued = |old: &&Head| records.get(&old.number) == Some(&old.record);
        let first = looked_at.filter(is_continued).map_or(1, |old| old.number + 1);
        let (mut versions, mut cause) = (Vec::new(), Error::Unavailable(head.record));
        for number in history.numbers(head).take_while(|number| *number >= first) {
            let root = Root::Name(name.clone(), Some(number));
            let given_up = sparing.gives_up(&root);
            let spares = sparing.earlier_versions || number == head.number;
            match links.get(&number) {
                Some(Ok(link)) => {
                    // A version that is spared by its link may be restored, and then brings its attributes.
                    let tree =
                        attributes.get(&number).filter(|_| spares || sparing.links.contains(link));
                    let spare = |link| Collection {
                        root: root.clone(),
                        given_up,
                        ..Collection::nameless(link)
                    };
                    versions.extend(spares.then_some(link).into_iter().chain(tree).map(spare));
                }
                Some(Err(Error::Flawed(_, Flaw::Version))) if !spares => {}
                // If it is not there at all, only a later record that is unread leads to it.
                failed => {
                    cause = failed.and_then(|failed| failed.clone().err()).unwrap_or(cause);
                    if given_up == GivenUp::No && !sparing.is_lost(&cause) {
                        unread.get_or_insert_with(|| cause.clone());
                        unread_in.insert(root);
                    }
                }
            }
        }
        // What one walk has met it does not open again. So a version that is given up shares none with
        // one that is not, and no publisher can use up the budget of another's name.
        versions.sort_by_key(|version| version.given_up);
        walks.extend(versions.chunk_by(|a, b| a.given_up == b.given_up).map(<[_]>::to_vec));
    }
    let paths = sparing.named.as_deref().map_or_else(|| Paths::exact(lines), Paths::of_places);
    let walks =
        walks.into_iter().chain(nameless.into_iter().flat_map(|it| it.collections(sparing)));
    // Nodes that have taken a known chunk away with them may also have all that shows an unlisted record.
    let is_away = |chunk| sparing.earlier_versions && nameless.is_some_and(|it| it.is_away(&chunk));
    let mut cover = cover::search(reader, lines, paths, walks, &is_away).await?;
    cover.lines.iter_mut().for_each(|line| line.covered.retain(|chunk| !needed.contains(chunk)));
    cover.unread = cover.unread.or(unread);
    cover.unread_in.extend(unread_in);
    Ok((cover, needed))
}

//! The records without a name, which a takedown must spare, and *adopting* those that no register lists.
//!
//! The *listed* records are in the [registers](crate::register). The *unlisted* ones were saved by an older
//! release or by the library, or their notes are still on their way. They are found by their manifests, among
//! the chunks that nothing known reaches (`strays`).
//!
//! Chunks say nothing of who was given a link to them. So two kinds of unlisted record can be seen only by a
//! [bookmark](crate::Publisher::bookmark):
//!
//! - one that lies wholly inside another record, as it is then the same chunks as that part;
//! - a file of up to four chunks, as its link is all that ties them together. Those of its chunks that no
//!   other record has are *loose*, and each is adopted as a file by itself.

mod leftovers;
mod pieces;
pub(crate) mod stock;
pub(crate) mod strays;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::{Takedown, Takedowns};
use sectionstore_protocol::{Address, Name, PublicKey};
use tokio::time::timeout;

pub(crate) use self::stock::Stock;
use self::stock::{Mark, Stored};
use self::strays::{Search, Stray, stored_only};
use crate::cover::{Collection, GivenUp, TakedownLine, Target};
use crate::takedown::{Watch, blank_chunks};
use crate::{Client, Error, FileLink, Link, Reader, Root, Sparing, Unread};

/// So many records share a walk, and with it the manifests that they have in common.
const RECORDS_IN_A_WALK: usize = 16_384;
/// The loose chunks that one adoption takes: 100 MiB of links, and half a day of a register's versions.
const MOST_LOOSE: usize = 1 << 20;
/// Each has many small reads under way, and one with a lost page must not hold up the others.
const REGISTERS_AT_ONCE: usize = 16;
/// Each reads a byte, or the manifests of one record.
const CHECKS_AT_ONCE: usize = 64;

/// How the records without a name are looked for.
#[derive(Clone, Debug, Default)]
pub struct Seeking {
    /// The grants under which records have been adopted.
    pub adopters: Vec<PublicKey>,
    /// The grants whose registers spare nothing up to these versions, as all that they had written is taken down.
    pub disowned: Vec<(PublicKey, u64)>,
    /// The chunks that purged records have left. Nothing may name them now, but they count as no pieces of small files.
    pub left_by_purges: BTreeSet<Address>,
    /// Whether every small file is read, as its bytes may also be the manifest of an unlisted record.
    pub is_thorough: bool,
    /// How long the members' lists may take, and then the search among them.
    pub patience: Option<Duration>,
}

/// What [`Client::unlisted`] has found.
#[derive(Debug, Default)]
pub struct Unlisted {
    /// Folders and large files, of which every chunk is stored.
    pub records: Vec<Link>,
    /// A link for each chunk that nothing names: a small file, or a piece of one.
    pub loose: Vec<Link>,
    /// Whether there are more loose chunks than those.
    pub has_more: bool,
    /// How many loose chunks are left out, as fewer than four members have them just now.
    pub scarce: usize,
    /// Records that lack chunks. They are being saved, or were never finished, or have had a loss.
    pub incomplete: Vec<Link>,
    /// Folders that are a version less some of what the next has removed, as an edit of 0.3.0 left them.
    pub leftovers: Vec<Link>,
}

/// The records without a name.
pub(crate) struct Nameless {
    reader: Reader,
    takedowns: Takedowns,
    stock: Arc<Stock>,
    /// Whether enough members have said what they store.
    is_stock_whole: bool,
    listed: BTreeMap<Name, Vec<Link>>,
    /// The registers whose newest version is withdrawn. What they list may be made up, and spares if it is stored.
    given_up: BTreeSet<Name>,
    /// The adopted chunks that have been taken out of `listed`, as pieces of a larger file.
    pub adopted_pieces: Vec<Link>,
    pub strays: Vec<Stray>,
    /// How many chunks are loose, or have been adopted as files by themselves. Only a thorough search counts them.
    pub pieces: usize,
    /// The registers' own chunks.
    pub needed: BTreeSet<Address>,
    /// Why some records may not have been found.
    pub doubt: Option<Error>,
    /// Why a register's page was refused or not answered. Like a version, it may list anything.
    pub unread_register: Option<Error>,
    /// The chunks that could not be read, each as a link by which it can be given up.
    pub unread_in: HashSet<Root>,
}

impl Client {
    /// The records that no register, version or one of the `lines` reaches. Fails unless it can be sure of
    /// them. It needs a client with the [steward's key](Self::connect_as), to read what is withdrawn.
    pub async fn unlisted(&self, lines: &[TakedownLine]) -> Result<Unlisted, Error> {
        let stock = self.stock(&Seeking::default()).await?;
        let scanned = self.scan_and_confirm().await?.complete()?;
        if let Some(prefix) = scanned.unconfirmed.first() {
            return Err(Error::UnconfirmedSection(*prefix));
        }
        let heads = scanned.sections.iter().flat_map(|section| section.names.clone()).collect();
        let network = (self.unpurged_reader().await?, self.takedowns().await?, stock);
        unlisted_in(network, &heads, lines).await
    }

    /// This comes before the names are looked up. A version that came after would pass for a record.
    pub(crate) async fn stock(&self, seeking: &Seeking) -> Result<(Stock, Option<Error>), Error> {
        let taken = timeout(seeking.patience.unwrap_or(Duration::MAX), Stock::take(self)).await;
        taken.unwrap_or_else(|_| Ok((Stock::new()?, Some(Error::TooVast))))
    }
}

/// [`Client::unlisted`] in a network whose names have these `heads`.
async fn unlisted_in(
    (reader, takedowns, stock): (Reader, Takedowns, (Stock, Option<Error>)),
    heads: &BTreeMap<Name, Head>,
    lines: &[TakedownLine],
) -> Result<Unlisted, Error> {
    let seeking = Seeking { is_thorough: true, ..Seeking::default() };
    let sparing = Sparing { nameless: Some(seeking), ..Sparing::default() };
    let (watch, reader) = Watch::over(&reader);
    let found = Nameless::find((reader, takedowns, stock), heads, lines, &sparing).await?;
    let found = found.unlisted().await?;
    watch.ensure_all_known().map(|()| found)
}

impl Nameless {
    /// `heads` are those of all names, the registers too. The `lines` are no records that spare.
    pub async fn find(
        (reader, takedowns, (stock, doubt)): (Reader, Takedowns, (Stock, Option<Error>)),
        heads: &BTreeMap<Name, Head>,
        lines: &[TakedownLine],
        sparing: &Sparing,
    ) -> Result<Self, Error> {
        let seeking = sparing.nameless.clone().unwrap_or_default();
        let (listed, strays, pieces, needed, unread_in) = Default::default();
        let (stock, is_stock_whole) = (Arc::new(stock), doubt.is_none());
        let (registers, names): (BTreeMap<_, _>, _) =
            heads.clone().into_iter().partition(|it| it.0.is_register());
        let given_up = registers.iter().filter(|(_, head)| takedowns.of(&head.record).is_some());
        let disowned =
            seeking.disowned.iter().map(|(grant, last)| (Name::register(grant), *last)).collect();
        let given_up = BTreeSet::from_iter(given_up.map(|(register, _)| register.clone()));
        let mut found = Self {
            reader,
            takedowns,
            stock,
            is_stock_whole,
            listed,
            given_up,
            adopted_pieces: Vec::new(),
            strays,
            pieces,
            needed,
            doubt,
            unread_register: None,
            unread_in,
        };
        let mut unread = found.read_registers(&registers, &disowned).await?;

        let Self { reader, stock, listed, .. } = &found;
        let known = lines.iter().filter_map(target).chain(&sparing.links);
        let known = stream::iter(known.chain(listed.values().flatten()));
        let search = Search { reader, stock, is_thorough: seeking.is_thorough };
        match timeout(seeking.patience.unwrap_or(Duration::MAX), search.run(&names, known)).await {
            Ok(searched) => {
                let (strays, more) = searched?;
                found.strays = strays;
                unread.extend(more);
            }
            Err(_) => drop(found.doubt.get_or_insert(Error::TooVast)),
        }
        for chunk in unread {
            let handle = Root::Link(piece(chunk, 1));
            if sparing.gives_up(&handle) == GivenUp::No && found.takedowns.of(&chunk).is_none() {
                found.doubt.get_or_insert(Error::Unavailable(chunk));
                found.unread_in.insert(handle);
            }
        }
        found.leave_out_parts(lines, &seeking, sparing.earlier_versions).await;
        if seeking.is_thorough {
            found.pieces = found.count_pieces(&seeking)?;
        }
        Ok(found)
    }

    fn count_pieces(
        &self,
        Seeking { adopters, left_by_purges, .. }: &Seeking,
    ) -> Result<usize, Error> {
        let registers = BTreeSet::from_iter(adopters.iter().map(Name::register));
        let adopted = registers.iter().filter_map(|register| self.listed.get(register)).flatten();
        let chunk_bytes = self.reader.shape().chunk_bytes as u64;
        let is_piece = |it: &&Link| matches!(it, Link::File(file) if file.bytes <= chunk_bytes);
        // A purged scan leaves its blank chunks behind.
        let blank = blank_chunks(chunk_bytes as usize).into_keys();
        let tops = HashSet::<Address>::from_iter(
            self.strays.iter().map(|stray| stray.manifest).chain(blank),
        );
        self.stock.chunks()?.try_fold(adopted.filter(is_piece).count(), |count, chunk| {
            let chunk = chunk?.address;
            let is_known = tops.contains(&chunk) || left_by_purges.contains(&chunk);
            Ok(count + usize::from(self.is_loose(&chunk) && !is_known))
        })
    }

    /// Whether no member has `chunk`, and nobody has given it up.
    pub fn is_away(&self, chunk: &Address) -> bool {
        self.is_stock_whole && !self.stock.has(chunk) && self.takedowns.of(chunk).is_none()
    }

    /// At least so many stored chunks would be missed if they [were away](Self::is_away).
    pub fn witnesses(&self) -> usize {
        self.stock.known().saturating_sub(self.takedowns.all(Takedown::Withdrawn).count())
    }

    /// Whether nothing names `chunk`, and it is not taken down.
    fn is_loose(&self, chunk: &Address) -> bool {
        [Mark::Opened, Mark::Data].iter().all(|mark| !self.stock.is(chunk, *mark))
            && self.takedowns.of(chunk).is_none()
    }

    /// Gives the chunks that could not be read.
    async fn read_registers(
        &mut self,
        heads: &BTreeMap<Name, Head>,
        disowned: &BTreeMap<Name, u64>,
    ) -> Result<Vec<Address>, Error> {
        let mut unread = Vec::new();
        let pages =
            heads.iter().map(|(register, head)| self.reader.pages(register, head, None).boxed());
        let mut pages = stream::iter(pages).flatten_unordered(REGISTERS_AT_ONCE);
        while let Some(page) = pages.next().await {
            // A thief's register must not keep what is no list from being taken down.
            self.needed.extend(page.list.filter(|_| page.links.is_ok()));
            self.needed.insert(page.record);
            match page.links {
                Err(Error::Closed) => return Err(Error::Closed),
                _ if disowned.get(&page.register).is_some_and(|last| page.number <= *last) => {}
                Ok(links) => self.listed.entry(page.register).or_default().extend(links),
                Err(_) if self.given_up.contains(&page.register) => {}
                Err(cause) => match cause.unread() {
                    Unread::Missing(chunk) => unread.push(chunk),
                    Unread::Unknown => self.unread_register = Some(cause),
                    // No reader gets a link from it either.
                    Unread::TakenDown | Unread::Flawed | Unread::Absent => {}
                },
            }
        }
        self.needed.iter().for_each(|chunk| self.stock.mark(chunk, Mark::Opened));
        Ok(unread)
    }

    /// Leaves out what passes for a record only because nothing ties it to the rest of one of the `lines`.
    async fn leave_out_parts(&mut self, lines: &[TakedownLine], seeking: &Seeking, is_purge: bool) {
        // Its parent has been purged, or its line is only a set of chunks.
        let known = |has_target: bool| {
            let lines = lines.iter().filter(|line| target(line).is_some() == has_target);
            HashSet::<Address>::from_iter(lines.flat_map(|line| &line.known).copied())
        };
        let (named, written, stock) = (known(true), known(false), &self.stock);
        self.strays.retain(|Stray { manifest, .. }| {
            let is_meant = named.contains(manifest) || written.contains(manifest);
            !is_meant || stock.is(manifest, Mark::Data)
        });

        // A bookmark says again what a register or a manifest may have said.
        let mut met = HashSet::<Link>::from_iter(self.strays.iter().map(|it| it.link.clone()));
        self.listed.values().flatten().for_each(|listed| _ = met.remove(listed));
        self.strays.sort_by_key(Stray::is_guessed);
        self.strays.retain(|stray| met.remove(&stray.link));

        // An adopted chunk may be a piece of a larger file, or a file by itself. That guess may hide it, but a purge
        // takes it only by the link of a file that nobody has listed: a publisher can make a file of others' files.
        let adopters = Vec::from_iter(seeking.adopters.iter().map(Name::register));
        if !adopters.iter().any(|register| self.listed.contains_key(register)) {
            return;
        }
        let meant = lines.iter().filter(|line| !is_purge || line.is_own_link());
        let mut meant = HashSet::<&Link>::from_iter(meant.filter_map(target));
        if is_purge {
            meant.retain(|link| matches!(link, Link::File(_)) && link.top().len() > 1);
            self.listed.values().flatten().for_each(|listed| _ = meant.remove(listed));
        }
        let pieces = pieces::under(&self.reader, meant.into_iter()).await;
        let is_piece = |link: &mut Link| matches!(link.top(), [only] if pieces.contains(only));
        for register in &adopters {
            let Some(adopted) = self.listed.get_mut(register) else { continue };
            adopted.retain(|link| !link.top().iter().any(|top| written.contains(top)));
            self.adopted_pieces.extend(adopted.extract_if(.., is_piece));
        }
    }

    /// Those that spare, in groups that share a walk. No publisher can use up the budget of another's.
    pub fn collections<'a>(
        &'a self,
        sparing: &'a Sparing,
    ) -> impl Iterator<Item = Vec<Collection>> + Send + 'a {
        // A listed record has been saved whole, so what it lacks may come back, unless that is given up as lost.
        // A withdrawal can be undone, and does not wait for that: any publisher can list a link that leads nowhere.
        let can_wait = sparing.earlier_versions || !self.is_stock_whole;
        let (stock, lost) = (self.stock.clone(), sparing.lost.clone());
        let unless_lost = self.reader.clone().with_filter(move |chunk| {
            let is_lost = !stock.has(&chunk) && (!can_wait || lost.contains(&chunk));
            if is_lost { Err(Error::TakenDown(chunk)) } else { Ok(()) }
        });
        let collection = |root: Root, link: &Link, reader: &Reader| Collection {
            given_up: sparing.gives_up(&root),
            root,
            link: link.clone(),
            reader: Some(reader.clone()),
            paths: None,
        };
        let stored = stored_only(&self.reader, &self.stock);
        let readers = [unless_lost, stored.clone()];
        let listed = self.listed.iter().flat_map(move |(register, links)| {
            let reader = readers[usize::from(self.given_up.contains(register))].clone();
            let listed = move |link: &Link| collection(Root::Link(link.clone()), link, &reader);
            links
                .chunks(RECORDS_IN_A_WALK)
                .map(move |links| Vec::from_iter(links.iter().map(&listed)))
        });
        let strays = self.strays.chunks(RECORDS_IN_A_WALK).map(move |strays| {
            let is_given_up = |it: &Stray| sparing.given_up.contains(&Root::Link(it.link.clone()));
            let spares =
                |it: &&Stray| !it.is_guessed() || sparing.earlier_versions && !is_given_up(it);
            Vec::from_iter(strays.iter().filter(spares).map(|Stray { link, draft_of, .. }| {
                collection(draft_of.clone().unwrap_or(Root::Link(link.clone())), link, &stored)
            }))
        });
        // What one walk has met it does not open again, and what is given up would not be reported.
        listed.chain(strays).flat_map(|mut all| {
            let apart = |it: &mut Collection| it.given_up != GivenUp::No || it.name().is_some();
            let apart = Vec::from_iter(all.extract_if(.., apart).map(|it| vec![it]));
            apart.into_iter().chain([all])
        })
    }

    async fn unlisted(self) -> Result<Unlisted, Error> {
        let Self { reader, takedowns, stock, strays, doubt, .. } = &self;
        doubt.clone().map_or(Ok(()), Err)?;
        let (reader, mut found) = (&stored_only(reader, stock), Unlisted::default());
        strays.iter().for_each(|stray| stock.mark(&stray.manifest, Mark::Opened));
        found.leftovers.extend(strays.iter().filter(|it| it.is_leftover).map(|it| it.link.clone()));
        let is_served = |it: &Stray| it.link.top().iter().all(|top| takedowns.of(top).is_none());
        let records = strays.iter().filter(|stray| !stray.is_guessed() && is_served(stray));
        let mut records = stream::iter(records.filter(|it| takedowns.of(&it.manifest).is_none()))
            .map(async |Stray { link, .. }| (link.clone(), reader.chunks(link).await))
            .buffered(CHECKS_AT_ONCE);
        while let Some((link, chunks)) = records.next().await {
            match chunks {
                Ok(chunks) if chunks.iter().all(|it| stock.has(it)) => found.records.push(link),
                Ok(_) | Err(Error::TooVast) => found.incomplete.push(link),
                Err(cause) if cause.unread().may_pass() => return Err(cause),
                Err(_) => found.incomplete.push(link),
            }
        }

        // A chunk that so few have is made up, was never acknowledged, or is being repaired.
        let mut is_wanted = |chunk: &Stored| {
            let (is_loose, is_scarce) =
                (self.is_loose(&chunk.address), chunk.doubtful_listers().is_some());
            found.scarce += usize::from(is_loose && is_scarce);
            is_loose && !is_scarce
        };
        let mut loose = stock.chunks()?.filter(|chunk| chunk.as_ref().map_or(true, &mut is_wanted));
        let links = stream::iter(loose.by_ref().take(MOST_LOOSE)).map_ok(|it| measure(reader, it));
        found.loose = links.try_buffered(CHECKS_AT_ONCE).try_collect().await?;
        found.has_more = loose.next().is_some();
        Ok(found)
    }
}

fn target(line: &TakedownLine) -> Option<&Link> {
    if let Target::Found(link) = &line.target { Some(link) } else { None }
}

/// The link of a file that is this chunk.
pub(crate) fn piece(chunk: Address, bytes: usize) -> Link {
    Link::File(FileLink { bytes: bytes as u64, top: vec![chunk] })
}

/// The same with the chunk's true length, of which the stock has only a member's word.
async fn measure(reader: &Reader, Stored { address, len, .. }: Stored) -> Result<Link, Error> {
    let end =
        reader.source.read(address, Some(len.saturating_sub(1)..len.saturating_add(1)), 1).await?;
    if len > 0 && end.len() == 1 {
        return Ok(piece(address, len as usize));
    }
    Ok(piece(address, reader.source.read(address, None, 0).await?.len()))
}

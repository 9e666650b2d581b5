//! Where the pages of folders come from: the network, or else the mirror's own rows.
//!
//! A folder's pages follow from its entries, and each is known by its hash. So the mirror can make again the pages of
//! every folder that it has whole, and none that it makes can be wrong.

use std::collections::HashMap;
use std::sync::Mutex;

use bytes::Bytes;
use sectionstore_os::names::from_disk;
use sectionstore_protocol::Address;
use tokio::sync::{OnceCell, Semaphore};

use super::plan::Item;
use super::{Run, is_outage};
use crate::folder::{self, Page};
use crate::manifest::Manifest;
use crate::reader::WALK_WIDTH;
use crate::sync::lock;
use crate::{Error, FolderEntry, Link};

pub(super) struct Pages<'a> {
    run: &'a Run<'a>,
    /// They are made when the network first fails to give one.
    own: OnceCell<Result<HashMap<Address, Bytes>, Error>>,
    /// Why the network is not asked any more.
    outage: Mutex<Option<Error>>,
    /// Many tops, and many folders of each, are read at once.
    turns: Semaphore,
}

impl<'a> Pages<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        let turns = Semaphore::new(2 * WALK_WIDTH);
        Self { run, own: OnceCell::new(), outage: Mutex::default(), turns }
    }

    pub fn outage(&self) -> Option<Error> {
        lock(&self.outage).clone()
    }

    /// From now on only the mirror's own pages are given.
    pub fn give_up(&self, cause: Error) {
        lock(&self.outage).get_or_insert(cause);
    }

    pub async fn read(&self, run: &folder::Run) -> Result<Page, Error> {
        let address = run.link.page;
        if self.run.taken_down.contains(&address) {
            return Err(Error::TakenDown(address));
        }
        let _turn = self.turns.acquire().await;
        let read = match self.outage() {
            Some(cause) => Err(cause),
            None => self.run.reader.page(run).await,
        };
        let cause = match read {
            Err(cause) if cause.unread().may_pass() => cause,
            read => return read,
        };
        if is_outage(&cause) {
            self.give_up(cause.clone());
        }
        let own = self.own.get_or_init(|| self.rebuild()).await.as_ref();
        let own = own.map_err(Error::clone).inspect_err(|cause| self.give_up(cause.clone()))?;
        let page = Manifest::decode(own.get(&address).ok_or(cause)?).and_then(|it| run.open(it));
        page.map_err(|flaw| Error::Flawed(address, flaw))
    }

    /// A folder of which the mirror has only a part gets pages that nobody will ask for.
    async fn rebuild(&self) -> Result<HashMap<Address, Bytes>, Error> {
        let chunk_bytes = self.run.reader.shape().chunk_bytes;
        let rebuild = move |rows: Vec<(String, Item)>| {
            let (mut pages, mut folders) = (HashMap::new(), HashMap::<_, Vec<FolderEntry>>::new());
            let mut emit = |page: Bytes| {
                Ok(Address::of_chunk(&page)).inspect(|address| _ = pages.insert(*address, page))
            };
            // What is in a folder sorts after it.
            for (key, item) in rows.into_iter().rev() {
                let link = match item {
                    Item::File(file) => Link::File(file),
                    Item::Folder | Item::ClosedFolder => {
                        let mut entries = folders.remove(&key).unwrap_or_default();
                        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
                        // If it makes no page, the folder is like one that the mirror has only a part of.
                        let Ok(link) = folder::build(&entries, chunk_bytes, &mut emit) else {
                            continue;
                        };
                        Link::Folder(link)
                    }
                };
                if let Some((parent, name)) = key.rsplit_once('/') {
                    let entry = FolderEntry { name: from_disk(name.to_owned()), link };
                    folders.entry(parent.to_owned()).or_default().push(entry);
                }
            }
            pages
        };
        self.run.on_disk(move |folder| folder.index.look(|it| it.items()).map(rebuild)).await
    }
}

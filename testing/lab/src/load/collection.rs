//! A collection for readers who open pages by their paths, as `LINK/box-3/book-17/page-9.tiff`.
//!
//! It has as many folders as a real one, but its pages are a few hundred records over and over. So
//! that a cache cannot profit from that, the paths that it hands out name each record once at most.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use fastrand::Rng;
use sectionstore_client::testing::Memory;
use sectionstore_client::{FolderEntry, Link};
use sectionstore_protocol::Params;

use crate::{Gateway, Record, Routes};

const BOOKS_IN_A_BOX: usize = 100;

/// What `lab collection` saves.
#[derive(clap::Args)]
pub struct Collection {
    /// The URL of a gateway that takes uploads
    #[arg(long)]
    gateway: String,
    /// Its bearer token
    #[arg(long, env = "SECTIONSTORE_TOKEN", hide_env_values = true)]
    token: String,
    /// The records, as `load --keep` has listed them
    #[arg(long)]
    keep: PathBuf,
    /// Where to list the paths, for `load --keep`
    #[arg(long)]
    paths: PathBuf,
    /// How many folders of pages there are
    #[arg(long, default_value_t = 2000)]
    books: usize,
    /// The pages in each
    #[arg(long, default_value_t = 100)]
    pages: usize,
    /// List the paths in runs of so many pages, each run from another book
    #[arg(long, default_value_t = 1)]
    run: usize,
    /// Draw each run's length from a geometric distribution with that mean
    #[arg(long)]
    uneven_runs: bool,
    /// List the same pages by their own links instead, for comparison
    #[arg(long)]
    by_link: bool,
    /// Decides where the runs are
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Collection {
    /// Saves the folders, lists the paths, and gives the collection's link.
    pub fn save(&self) -> Result<Link> {
        let records: Vec<Record> = serde_json::from_slice(&fs::read(&self.keep)?)?;
        ensure!(self.books >= 2 * records.len(), "there must be two books for each record");
        ensure!((1..self.pages).contains(&self.run), "a run must be shorter than a book");
        let links = records.iter().map(|record| record.link.parse());
        let links = links.collect::<Result<Vec<Link>, _>>()?;
        let memory = Memory::new(Params::default().chunk_bytes());
        let book = |book: usize| {
            let page = |page: usize| FolderEntry {
                name: page_name(book, page),
                link: links[(book + page) % links.len()].clone(),
            };
            let link = memory.save_folder((0..self.pages).map(page));
            FolderEntry { name: format!("book-{book}"), link }
        };
        let boxes = (0..self.books).step_by(BOOKS_IN_A_BOX).map(|first| FolderEntry {
            name: format!("box-{}", first / BOOKS_IN_A_BOX),
            link: memory.save_folder((first..self.books.min(first + BOOKS_IN_A_BOX)).map(book)),
        });
        let root = memory.save_folder(boxes);
        // A file that fits a chunk is that chunk, so uploads can save the chunks of folders.
        let chunks = memory.state().chunks.values().cloned().collect();
        Gateway::new(&self.gateway, Some(&self.token), Routes::default()).save_bytes(chunks)?;
        fs::write(&self.paths, serde_json::to_vec(&self.runs(&root, &records))?)?;
        Ok(root)
    }

    /// The record after each run is left out, as a gateway may have read it ahead.
    fn runs(&self, root: &Link, records: &[Record]) -> Vec<Record> {
        let (mut rng, mut paths, mut first) = (Rng::with_seed(self.seed), Vec::new(), 0);
        let mut last_book = None;
        loop {
            let geometric = (1..self.pages).find(|_| rng.usize(..self.run) == 0);
            let len = if self.uneven_runs { geometric.unwrap_or(self.pages - 1) } else { self.run };
            let Some(run) = records.get(first..first + len) else { return paths };
            let start = rng.usize(..self.pages - len);
            let books = (0..self.books).filter(|book| (book + start) % records.len() == first);
            let books = Vec::from_iter(books.filter(|book| last_book != Some(*book)));
            let book = rng.choice(books).expect("two books have each record at each page");
            last_book = Some(book);
            let folder = format!("{root}/box-{}/book-{book}", book / BOOKS_IN_A_BOX);
            paths.extend(run.iter().zip(start..).map(|(record, page)| Record {
                link: match self.by_link {
                    true => record.link.clone(),
                    false => format!("{folder}/{}", page_name(book, page)),
                },
                content: record.content,
            }));
            first += len + 1;
        }
    }
}

/// The numbers have no leading zeros, so the pages' order is not that of their names' bytes.
fn page_name(book: usize, page: usize) -> String {
    format!("{book}-page-{}.tiff", page + 1)
}

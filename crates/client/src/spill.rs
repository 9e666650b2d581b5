//! Rows in partitions, which overflow into one temporary file. A few never touch the disk.

use std::fs::File;
use std::io::{self, Write};

use sectionstore_os::FileExt;

use crate::Error;

/// The error for a temporary file, which has no name to show.
pub(crate) fn temporary(cause: io::Error) -> Error {
    Error::at(&std::env::temp_dir())(cause)
}

pub(crate) struct Spill<const ROW: usize> {
    /// What a partition holds in memory.
    block_rows: usize,
    partitions: Vec<Partition<ROW>>,
    file: Option<File>,
    file_bytes: u64,
}

#[derive(Clone, Default)]
struct Partition<const ROW: usize> {
    rows: Vec<[u8; ROW]>,
    /// Where its full blocks start in the file.
    blocks: Vec<u64>,
}

impl<const ROW: usize> Spill<ROW> {
    pub fn new(partitions: usize, block_rows: usize) -> Self {
        let partitions = vec![Partition::default(); partitions];
        Self { block_rows, partitions, file: None, file_bytes: 0 }
    }

    pub fn push(&mut self, partition: usize, row: [u8; ROW]) -> io::Result<()> {
        let Partition { rows, blocks } = &mut self.partitions[partition];
        rows.push(row);
        if rows.len() == self.block_rows {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(tempfile::tempfile()?),
            };
            file.write_all(rows.as_flattened())?;
            blocks.push(self.file_bytes);
            self.file_bytes += rows.as_flattened().len() as u64;
            rows.clear();
        }
        Ok(())
    }

    /// The rows of one partition, a block at a time. No row may be pushed after this.
    pub fn blocks(&self, partition: usize) -> impl Iterator<Item = io::Result<Vec<[u8; ROW]>>> {
        let Partition { rows, blocks } = &self.partitions[partition];
        let read = |offset: &u64| {
            let mut block = vec![[0; ROW]; self.block_rows];
            let file = self.file.as_ref().expect("a block has been written");
            file.read_exact_at(block.as_flattened_mut(), *offset).map(|()| block)
        };
        blocks.iter().map(read).chain([Ok(rows.clone())])
    }
}

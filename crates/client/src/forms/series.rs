//! The numbered files of one type in one folder. Two series show whether equal numbers mean the same sheet.

use super::names::{Title, split};

/// What is kept of the names while a folder is listed.
#[derive(Default)]
pub(super) struct Tally {
    count: usize,
    first: String,
    last: String,
}

impl Tally {
    pub fn add(&mut self, name: &str) {
        if self.count == 0 || (name.len(), name) < (self.first.len(), &self.first) {
            name.clone_into(&mut self.first);
        }
        if (name.len(), name) > (self.last.len(), &self.last) {
            name.clone_into(&mut self.last);
        }
        self.count += 1;
    }

    pub fn series(&self) -> Series {
        let number = |name| Title::of(split(name).0).numbers().next()?.parse().ok();
        Series { count: self.count, first: number(&self.first), last: number(&self.last) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Series {
    pub count: usize,
    first: Option<u64>,
    last: Option<u64>,
}

impl Series {
    /// Whether they are as long, but one begins and ends before the other, as 0 to 11 and 1 to 12 do.
    pub fn is_shifted(self, other: Self) -> bool {
        let order = self.first.cmp(&other.first);
        self.count == other.count && order.is_ne() && order == self.last.cmp(&other.last)
    }

    /// Whether only one counts from 0, and no common end shows that its first sheet is just one more.
    pub fn may_be_shifted(self, other: Self) -> bool {
        (self.first == Some(0)) != (other.first == Some(0)) && self.last != other.last
    }
}

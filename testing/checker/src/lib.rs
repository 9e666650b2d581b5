//! Judges the record of a network of real processes by the promises.
//!
//! The lab makes a [`record`], of chunks whose [`content`] follows from their seeds, and the
//! [`judge`] reads it afterwards. The judge was written from the documents, without reading the
//! node's code. It takes types, hashes and single signatures from the protocol, and no rule.

pub mod content;
pub mod judge;
pub mod record;

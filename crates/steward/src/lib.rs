//! The steward's decisions, as functions of what a command was told and what the network has shown.
//!
//! Nothing here touches a file, a key or the network, so every rule is tested in memory. The
//! binary's `steward` commands gather the facts, ask here, and then sign, deliver and print.

pub mod catalog;
pub mod copies;
pub mod files;
pub mod grants;
pub mod named;
pub mod revocation;
pub mod savers;
pub mod seals;
pub mod tickets;
pub mod undos;
pub mod withdrawal;

//! What an elder does: deciding the next entry, and gathering what should be in it.

mod voter;

pub use voter::{Logged, Message};

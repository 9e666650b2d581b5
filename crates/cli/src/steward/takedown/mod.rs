//! The steward's commands that take records down, and the folder's record of what they have done.

mod earlier;
mod list;
mod outage;
mod purge;
mod refusal;
mod related;
mod remains;
mod savers;
pub mod undelivered;
mod withdraw;
mod withdrawals;

pub use purge::Purge;
pub use withdraw::Withdraw;
pub use withdrawals::Withdrawals;

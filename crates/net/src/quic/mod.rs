//! iroh, as we set it up and work around it.
//!
//! [`endpoint`] has the settings, and [`socket`] replaces an endpoint that is worn out.
//! [`congestion`] paces each path, and reports to the [`estimator`], which finds the speed of the
//! uplink. [`speed`] finds how fast a short burst may go.
//! [`buffer`] finds how much a socket holds.
//! [`copies`] hides the loss of a request.
//! [`tail`] makes the loss of a burst's last packet show sooner.
//! [`punch`] opens a home's router in time for the handshake.

pub mod alpn;
mod brake;
pub mod buffer;
mod congestion;
pub mod copies;
pub mod endpoint;
pub mod estimator;
pub mod punch;
pub mod socket;
mod speed;
pub mod tail;

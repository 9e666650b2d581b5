//! All that runs. Only these modules use the [`Hub`].
//!
//! | for | ours | others' |
//! |---|---|---|
//! | a handshake | [`dial`] | [`listen`] |
//! | a call or a note | [`outbound`] | [`inbound`] |
//!
//! Either kind of handshake ends in [`serve`], which looks after the connection. [`home`] keeps us
//! at a live relay, and [`gossip`] spreads the notices. A call may take a dial, and a dial is followed
//! by a call that compares notices, so those three need each other.

mod dial;
pub mod gossip;
mod home;
mod inbound;
mod listen;
pub mod outbound;
mod serve;

use std::sync::Arc;

use crate::hub::Hub;

/// Starts those that run for as long as the transport does.
pub fn start(hub: &Arc<Hub>) {
    hub.scope.spawn(listen::listen(hub.clone()));
    hub.scope.spawn(home::keep(hub.clone()));
    hub.scope.spawn(gossip::spread(hub.clone()));
    hub.scope.spawn(read_meter(hub.clone()));
    if hub.config.fetches_lists {
        hub.scope.spawn(gossip::fetch_lists(hub.clone()));
    }
}

async fn read_meter(hub: Arc<Hub>) {
    loop {
        hub.config.meter.reading_due().await;
        hub.read_meter();
    }
}

//! All that runs. Only these modules use the [`Shared`].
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
use std::time::Duration;

use tokio::time::sleep;

use crate::shared::Shared;

/// How often packets are counted under a limit on speed. A fast download is acknowledged by some 30 KB meanwhile.
const COUNT_EVERY: Duration = Duration::from_millis(100);

/// Starts those that run for as long as the transport does.
pub fn start(shared: &Arc<Shared>) {
    shared.scope.spawn(listen::listen(shared.clone()));
    shared.scope.spawn(watch_socket(shared.clone()));
    shared.scope.spawn(home::keep(shared.clone()));
    shared.scope.spawn(gossip::spread(shared.clone()));
    shared.scope.spawn(read_meter(shared.clone()));
    if shared.config.fetches_lists {
        shared.scope.spawn(gossip::fetch_lists(shared.clone()));
    }
}

async fn watch_socket(shared: Arc<Shared>) {
    shared.socket.watch().await;
}

async fn read_meter(shared: Arc<Shared>) {
    let has_limit = shared.config.upload.or(shared.config.download).is_some();
    loop {
        tokio::select! {
            () = shared.config.meter.reading_due() => {}
            () = sleep(COUNT_EVERY), if has_limit => {}
        }
        shared.read_meter();
    }
}

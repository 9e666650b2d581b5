//! How much the system lets a UDP socket hold until it is read.
//!
//! iroh asks for 7 MiB, and says nothing if it gets less. Linux grants at most `net.core.rmem_max`, which is 208 KiB
//! on many machines. Packets that do not fit are lost.

use std::io;
use std::sync::LazyLock;

use socket2::{Domain, Socket, Type};

/// What iroh asks for.
const ASKED_BYTES: usize = 7 << 20;
/// A gateway's socket needs this much at 100 reads a second. Linux reports twice what it was asked for.
const ENOUGH_BYTES: usize = 4 << 20;

/// What a socket gets. iroh does not show its own, so another is asked, which is never bound.
pub fn granted_bytes() -> usize {
    static GRANTED: LazyLock<io::Result<usize>> = LazyLock::new(|| {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        // Some systems refuse where Linux grants less, and the socket then keeps what it had.
        socket.set_recv_buffer_size(ASKED_BYTES).ok();
        socket.recv_buffer_size()
    });
    *GRANTED.as_ref().unwrap_or(&ASKED_BYTES)
}

/// What to tell whoever reads much on this machine, if its buffers are too small for that.
pub fn small_buffer_warning() -> Option<String> {
    warning(granted_bytes())
}

fn warning(bytes: usize) -> Option<String> {
    let setting =
        if cfg!(target_os = "linux") { "net.core.rmem_max" } else { "kern.ipc.maxsockbuf" };
    (bytes < ENOUGH_BYTES).then(|| {
        format!(
            "the system grants a UDP buffer of only {} KiB, so reads under load will lose packets and \
             be slower: run `sysctl -w {setting}=8388608` on the host, and start again",
            bytes >> 10
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_limit_of_linux_is_too_small_and_four_megabytes_are_not() {
        assert!(warning(2 * 212_992).unwrap().contains("only 416 KiB"));
        assert_eq!(warning(8 << 20), None);
    }
}

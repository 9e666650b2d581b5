//! The cryptography of every TLS handshake, with peers and with relays.

use std::sync::Arc;

/// Its number among TLS's groups for exchanging keys.
const X25519: u16 = 29;

/// Whatever their order, the library picks P-384 if it may, which costs far more.
pub fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    let mut crypto = Arc::unwrap_or_clone(iroh::tls::default_provider());
    crypto.kx_groups.retain(|group| u16::from(group.name()) == X25519);
    crypto.into()
}

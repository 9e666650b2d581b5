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

/// For an HTTP client that makes no TLS connections, and so must not look for the system's certificates.
pub fn trusting_nobody() -> rustls::ClientConfig {
    rustls::ClientConfig::builder_with_provider(crypto())
        .with_safe_default_protocol_versions()
        .expect("the provider has them")
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth()
}

/// Whether the machine's date is one at which no handshake may begin. The clock of those with
/// relays would panic, and iroh lets us name no other.
pub fn is_before_1970() -> bool {
    std::time::UNIX_EPOCH.elapsed().is_err()
}

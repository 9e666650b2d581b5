//! Trusts a relay for the key that the network names, and for nothing else in its certificate.
//!
//! So a relay needs no domain name, nothing expires, and a volunteer's clock may be wrong.

use std::net::IpAddr;
use std::sync::Arc;

use iroh::tls::CaTlsConfig;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime, alg_id};
use rustls::server::ParsedCertificate;
use rustls::sign::public_key_to_spki;
use rustls::{CertificateError, DigitallySignedStruct, Error, PeerIncompatible, SignatureScheme};

use super::KnownRelays;

/// Trusts those that `known` has at the time of each handshake.
pub fn to(known: &KnownRelays) -> CaTlsConfig {
    let known = known.clone();
    CaTlsConfig::custom_server_cert_verifier(Arc::new(move |provider| {
        let algorithms = provider.signature_verification_algorithms;
        Ok(Arc::new(Pinned { known: known.clone(), algorithms }))
    }))
}

#[derive(Debug)]
struct Pinned {
    known: KnownRelays,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let shown = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
        let is_named = self.known.list().iter().any(|relay| {
            *name == ServerName::from(IpAddr::V4(*relay.socket.ip()))
                && shown == public_key_to_spki(&alg_id::ED25519, relay.key.0)
        });
        is_named.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        // A relay then refuses before rustls reads the date. iroh pauses after a refusal, and not after a panic.
        let is_hopeless = crate::is_before_1970();
        vec![if is_hopeless { SignatureScheme::ED448 } else { SignatureScheme::ED25519 }]
    }
}

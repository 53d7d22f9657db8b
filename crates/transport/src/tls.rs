//! A player's reason to believe a gate's certificate.

use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, io};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring as provider, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

/// A player names the first few certificates that they have pinned among their application protocols, each as this
/// and its hash. A gate that has one shows it, however old it is. A browser cannot ask, and gets the present one.
const PIN_PROTOCOL: &str = "quayside-pin/";
const MOST_PINS_NAMED: usize = 4;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadCertificate(pub(crate) String);

/// The SHA-256 of a certificate, as a browser takes it in `serverCertificateHashes`. Written in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertificateHash(pub [u8; 32]);

/// Which certificates a player accepts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trust {
    /// Any that this computer's authorities have signed for the gate's name.
    Authorities,
    /// Only these, whatever their names and dates.
    Pinned(Vec<CertificateHash>),
    /// For an operator's own tools, which know the gates' present certificate and must outlast its renewal.
    PinnedOrAuthorities(Vec<CertificateHash>),
}

impl Trust {
    pub(crate) fn client_config(&self, protocol: &[u8]) -> io::Result<ClientConfig> {
        self.client_config_with(crypto(), protocol)
    }

    pub(crate) fn client_config_with(
        &self,
        provider: Arc<CryptoProvider>,
        protocol: &[u8],
    ) -> io::Result<ClientConfig> {
        let builder = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3");
        let pinning = |hashes: &[_], others| {
            let pins = Arc::new(Pins(hashes.to_vec(), crypto(), others));
            builder.clone().dangerous().with_custom_certificate_verifier(pins)
        };
        let (builder, pins) = match self {
            Trust::Authorities => (builder.with_root_certificates(authorities()?), &[][..]),
            Trust::Pinned(hashes) => (pinning(hashes, None), &hashes[..]),
            Trust::PinnedOrAuthorities(hashes) => {
                let verifier = |roots| WebPkiServerVerifier::builder_with_provider(Arc::new(roots), crypto());
                (
                    pinning(hashes, authorities().ok().and_then(|roots| verifier(roots).build().ok())),
                    &hashes[..],
                )
            }
        };
        let mut config = builder.with_no_client_auth();
        let named = pins.iter().take(MOST_PINS_NAMED).map(|hash| format!("{PIN_PROTOCOL}{hash}").into());
        config.alpn_protocols = [protocol.to_vec()].into_iter().chain(named).collect();
        Ok(config)
    }
}

fn authorities() -> io::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    if roots.is_empty() {
        return Err(io::Error::other("this computer lists no certificate authorities; pin the gate's hash"));
    }
    Ok(roots)
}

/// AES-128 first: it is what QUIC starts with and browsers prefer, and the cheapest for each byte.
pub(crate) fn crypto() -> Arc<CryptoProvider> {
    use provider::cipher_suite::*;
    let cipher_suites =
        vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256, TLS13_AES_256_GCM_SHA384];
    // The library would start with P-384, which costs each end a millisecond. Browsers offer X25519.
    let kx_groups = vec![provider::kx_group::X25519, provider::kx_group::SECP256R1];
    #[allow(deprecated, reason = "no post-quantum key exchange, but it builds without CMake")]
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..provider::default_provider() })
}

impl CertificateHash {
    pub fn of(certificate: &CertificateDer<'_>) -> CertificateHash {
        let digest = ring::digest::digest(&ring::digest::SHA256, certificate);
        CertificateHash(digest.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    /// None unless the certificate is self-signed, so that nothing else can vouch for it.
    pub fn to_pin(certificate: &CertificateDer<'_>) -> Option<CertificateHash> {
        let (_, read) = x509_parser::parse_x509_certificate(certificate).ok()?;
        read.verify_signature(None).is_ok().then(|| CertificateHash::of(certificate))
    }

    pub(crate) fn asked_for<'a>(protocols: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = Self> {
        let named = protocols.filter_map(|protocol| protocol.strip_prefix(PIN_PROTOCOL.as_bytes()));
        named.take(MOST_PINS_NAMED).flat_map(hex::FromHex::from_hex).map(CertificateHash)
    }
}

impl fmt::Display for CertificateHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for CertificateHash {
    type Err = BadCertificate;

    /// Also as `openssl x509 -fingerprint -sha256` or a browser shows it.
    fn from_str(text: &str) -> Result<CertificateHash, BadCertificate> {
        let digits = text.split_once("Fingerprint=").map_or(text, |(_, digits)| digits);
        let hash = hex::FromHex::from_hex(digits.replace(|it: char| it == ':' || it.is_whitespace(), ""));
        let flaw =
            |_| BadCertificate(format!("a certificate's hash is its SHA-256 in 64 hex digits, not {text:?}"));
        hash.map(CertificateHash).map_err(flaw)
    }
}

#[derive(Debug)]
struct Pins(Vec<CertificateHash>, Arc<CryptoProvider>, Option<Arc<WebPkiServerVerifier>>);

impl ServerCertVerifier for Pins {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.0.contains(&CertificateHash::of(certificate)) {
            Ok(ServerCertVerified::assertion())
        } else if let Some(authorities) = &self.2 {
            authorities.verify_server_cert(certificate, intermediates, name, ocsp, now)
        } else {
            Err(rustls::Error::General("the gate's certificate is not the pinned one".into()))
        }
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.1.signature_verification_algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_is_read_as_tools_print_it() {
        let pairs = ["AB"; 32];
        let openssl = format!("sha256 Fingerprint={}\n", pairs.join(":"));
        for text in ["ab".repeat(32), pairs.concat(), pairs.join(":"), pairs.join(" "), openssl] {
            assert_eq!(text.parse::<CertificateHash>().unwrap(), CertificateHash([0xab; 32]));
        }
        let sha1 = pairs[..20].join(":");
        assert!(sha1.parse::<CertificateHash>().unwrap_err().0.contains(&sha1));
    }
}

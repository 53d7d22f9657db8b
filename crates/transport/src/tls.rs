//! A gate's certificate, and a player's reason to believe it.

use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, io};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring as provider, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};

/// A certificate chain and its private key.
#[derive(Clone, Debug)]
pub struct Identity(Arc<CertifiedKey>);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadCertificate(String);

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
}

impl Identity {
    /// Browsers accept a certificate by its hash only if it is valid for less than two weeks.
    pub const SELF_SIGNED_LASTS: Duration = Duration::from_secs(12 * DAY_S);

    /// Makes a certificate for this computer that browsers accept by its hash, and its key, both as PEM.
    pub fn self_signed_pem() -> (String, String) {
        let names = ["localhost", "127.0.0.1", "::1"].map(String::from);
        let mut params = rcgen::CertificateParams::new(names).expect("these names are valid");
        // A day early, for players whose clocks are behind.
        params.not_before = (SystemTime::now() - Duration::from_secs(DAY_S)).into();
        params.not_after = (SystemTime::now() + Self::SELF_SIGNED_LASTS).into();
        params.distinguished_name.push(rcgen::DnType::CommonName, "Quayside gate");
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).expect("there is randomness");
        (params.self_signed(&key).expect("a fresh key can sign").pem(), key.serialize_pem())
    }

    pub fn self_signed() -> Identity {
        let (certificate, key) = Identity::self_signed_pem();
        Identity::from_pem(&certificate, &key).expect("a fresh certificate matches its key")
    }

    /// `chain` starts with the gate's own certificate.
    pub fn from_pem(chain: &str, key: &str) -> Result<Identity, BadCertificate> {
        let bad = |what: &str, error: &dyn fmt::Display| BadCertificate(format!("{what} ({error})"));
        let chain: Vec<_> = CertificateDer::pem_slice_iter(chain.as_bytes())
            .collect::<Result<_, _>>()
            .map_err(|error| bad("the certificate is not in PEM form", &error))?;
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
            .map_err(|error| bad("the private key is not in PEM form", &error))?;
        let pair = CertifiedKey::from_der(chain, key, &crypto())
            .map_err(|error| bad("the certificate and the private key do not belong together", &error))?;
        Ok(Identity(Arc::new(pair)))
    }

    pub fn hash(&self) -> CertificateHash {
        CertificateHash::of(&self.0.cert[0])
    }

    pub(crate) fn server_config(&self, protocol: &[u8]) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(crypto())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.0.clone())));
        config.alpn_protocols = vec![protocol.to_vec()];
        // A player who comes back goes to another gate, which could not resume this one's session.
        config.send_tls13_tickets = 0;
        config
    }
}

const DAY_S: u64 = 24 * 60 * 60;

impl Trust {
    pub(crate) fn client_config(&self, protocol: &[u8]) -> io::Result<ClientConfig> {
        let builder = ClientConfig::builder_with_provider(crypto())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3");
        let builder = match self {
            Trust::Authorities => builder.with_root_certificates(authorities()?),
            Trust::Pinned(hashes) => {
                builder.dangerous().with_custom_certificate_verifier(Arc::new(Pins(hashes.clone(), crypto())))
            }
        };
        let mut config = builder.with_no_client_auth();
        config.alpn_protocols = vec![protocol.to_vec()];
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
fn crypto() -> Arc<CryptoProvider> {
    use provider::cipher_suite::*;
    let cipher_suites =
        vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256, TLS13_AES_256_GCM_SHA384];
    // The library would start with P-384, which costs each end a millisecond. Browsers offer X25519.
    let kx_groups = vec![provider::kx_group::X25519, provider::kx_group::SECP256R1];
    #[allow(deprecated, reason = "no post-quantum key exchange, but it builds without CMake")]
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..provider::default_provider() })
}

impl CertificateHash {
    fn of(certificate: &CertificateDer<'_>) -> CertificateHash {
        let digest = ring::digest::digest(&ring::digest::SHA256, certificate);
        CertificateHash(digest.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    /// Of the first certificate in a PEM file.
    pub fn of_pem(chain: &str) -> Result<CertificateHash, BadCertificate> {
        let certificate = CertificateDer::from_pem_slice(chain.as_bytes())
            .map_err(|error| BadCertificate(format!("the certificate is not in PEM form ({error})")))?;
        Ok(CertificateHash::of(&certificate))
    }
}

impl fmt::Display for CertificateHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for CertificateHash {
    type Err = BadCertificate;

    fn from_str(digits: &str) -> Result<CertificateHash, BadCertificate> {
        let hash = hex::FromHex::from_hex(digits);
        hash.map(CertificateHash).map_err(|_| BadCertificate("a certificate's hash is 64 hex digits".into()))
    }
}

#[derive(Debug)]
struct Pins(Vec<CertificateHash>, Arc<CryptoProvider>);

impl ServerCertVerifier for Pins {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.0.contains(&CertificateHash::of(certificate)) {
            Ok(ServerCertVerified::assertion())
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

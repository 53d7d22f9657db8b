//! Self-signed certificates without end, which all follow from the first one and its key.
//!
//! A browser accepts a certificate by its hash only if it lasts under two weeks, so gates must keep changing theirs.
//! Signatures here are deterministic (RFC 6979). So every gate, and whoever writes admissions, works out the same
//! certificate for any date, with nothing to store or agree on.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::DecodePrivateKey;
use rcgen::{CertificateParams, DnType, KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData, SignatureAlgorithm};
use rustls::sign::CertifiedKey;
use x509_parser::time::ASN1Time;

use crate::{BadCertificate, CertificateHash};

/// Times in this file are seconds since 1970.
pub const DAY: i64 = 24 * 60 * 60;
const SHOWN_FOR: i64 = 10 * DAY;
/// A certificate is valid from a day before it is shown until two days after, for players whose clocks are wrong.
const VALID_AHEAD: i64 = DAY;
const VALID_FOR: i64 = 13 * DAY;
/// Ten years' worth. Each costs a signature when a gate starts.
const MOST_RECALLED: i64 = 365;
/// A date in the year 9999, after which a certificate can name none.
const LAST_START: i64 = 253_400_000_000;

#[derive(Debug)]
pub struct Series {
    key: RepeatableKey,
    first_valid_from: i64,
    /// By their place in the series. The first, 0, is always there.
    made: Mutex<BTreeMap<i64, Certificate>>,
}

pub type Certificate = (CertificateHash, Arc<CertifiedKey>);

impl Series {
    /// The first certificate of a new series, and its key, both as PEM.
    pub fn begin(now: i64) -> (String, String) {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("there is randomness");
        // As if it had been shown for a day, so that a gate whose clock is behind shows it too.
        (sign(&key, now - VALID_AHEAD - DAY).pem(), key.serialize_pem())
    }

    pub fn new(first: Certificate, first_valid_from: i64, pkcs8: &[u8]) -> Result<Series, BadCertificate> {
        let secret = SigningKey::from_pkcs8_der(pkcs8)
            .map_err(|_| BadCertificate("its key is not a P-256 key in PKCS #8 form".into()))?;
        let key = RepeatableKey { public: secret.verifying_key().to_encoded_point(false), secret };
        Ok(Series { key, first_valid_from, made: Mutex::new([(0, first)].into()) })
    }

    /// The place of the certificate that is shown at this time.
    pub fn place_at(&self, time: i64) -> i64 {
        (time.min(LAST_START) - self.first_valid_from - VALID_AHEAD).div_euclid(SHOWN_FOR)
    }

    pub fn nth(&self, place: i64) -> Certificate {
        let mut made = self.made();
        let key = made[&0].1.key.clone();
        let make = || {
            let certificate = sign(&self.key, self.first_valid_from + place * SHOWN_FOR).der().clone();
            (CertificateHash::of(&certificate), Arc::new(CertifiedKey::new(vec![certificate], key)))
        };
        made.entry(place).or_insert_with(make).clone()
    }

    /// Makes those that were shown before `now`, so that [`Series::find`] knows them.
    pub fn recall(&self, now: i64) {
        let present = self.place_at(now);
        (0.max(present - MOST_RECALLED)..present).for_each(|place| drop(self.nth(place)));
    }

    /// Among those that have been made.
    pub fn find(&self, hash: CertificateHash) -> Option<Certificate> {
        self.made().values().find(|(its, _)| *its == hash).cloned()
    }

    fn made(&self) -> MutexGuard<'_, BTreeMap<i64, Certificate>> {
        self.made.lock().expect("no holder panics")
    }
}

/// Admissions hold the hashes of certificates that are still to come, so no later release may change a byte of these.
fn sign(key: &impl rcgen::SigningKey, valid_from: i64) -> rcgen::Certificate {
    let names = ["localhost", "127.0.0.1", "::1"].map(String::from);
    let mut params = CertificateParams::new(names).expect("these names are valid");
    let date = |time| ASN1Time::from_timestamp(time).expect("it is before the year 10000").to_datetime();
    (params.not_before, params.not_after) = (date(valid_from), date(valid_from + VALID_FOR));
    params.distinguished_name.push(DnType::CommonName, "Quayside gate");
    // Firefox refuses a certificate whose issuer and number it has seen on another.
    params.serial_number = Some([&key.der_bytes()[..9], &valid_from.to_be_bytes()].concat().into());
    params.self_signed(key).expect("a sound key can sign")
}

/// ring signs with a random nonce, which would give each gate's certificate another hash.
#[derive(Debug)]
struct RepeatableKey {
    secret: SigningKey,
    public: p256::EncodedPoint,
}

impl PublicKeyData for RepeatableKey {
    fn der_bytes(&self) -> &[u8] {
        self.public.as_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for RepeatableKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.secret.sign(message);
        Ok(signature.as_bytes().into())
    }
}

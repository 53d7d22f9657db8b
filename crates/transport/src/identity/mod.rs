//! The certificate that a gate shows.

mod series;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::ServerConfig;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use self::series::{Certificate, DAY, Series};
use crate::tls::crypto;
use crate::{BadCertificate, CertificateHash, pem};

/// A certificate chain and its private key, or a self-signed certificate that renews itself. Clones share a clock.
#[derive(Clone, Debug)]
pub struct Identity {
    shown: Shown,
    /// How many seconds the true time is ahead of this computer's clock.
    clock_offset: Arc<AtomicI64>,
}

#[derive(Clone, Debug)]
enum Shown {
    /// With the self-signed ones that it has replaced, if players may still have pinned those.
    Chain(Chain, Option<Arc<Series>>),
    Series(Arc<Series>),
}

#[derive(Clone, Debug)]
struct Chain {
    certificate: Certificate,
    valid_from: i64,
    pin: Option<CertificateHash>,
}

impl Identity {
    /// How far ahead a gate knows, and tells, the hashes of its self-signed certificates.
    pub const FORESIGHT: Duration = Duration::from_secs(366 * DAY as u64);

    /// Makes a certificate for this computer that browsers accept by its hash, and its key, both as PEM.
    pub fn self_signed_pem() -> (String, String) {
        Series::begin(seconds(SystemTime::now()))
    }

    pub fn self_signed() -> Identity {
        let (certificate, key) = Identity::self_signed_pem();
        Identity::renewing(&(certificate + &key)).expect("a fresh certificate matches its key")
    }

    /// `chain` starts with the gate's own certificate.
    pub fn from_pem(chain: &str, key: &str) -> Result<Identity, BadCertificate> {
        Ok(Identity { shown: Shown::Chain(Chain::read(chain, key)?, None), clock_offset: Arc::default() })
    }

    /// From both halves of [`Identity::self_signed_pem`], however old. All who have those show the same certificate on any date.
    pub fn renewing(both: &str) -> Result<Identity, BadCertificate> {
        let first = Chain::read(both, both)?;
        let series = Series::new(first.certificate, first.valid_from, pem::private_key(both)?.secret_der())?;
        Ok(Identity { shown: Shown::Series(series.into()), clock_offset: Arc::default() })
    }

    /// Players who ask for one of `earlier`'s self-signed certificates are still shown that.
    pub fn replacing(mut self, earlier: &Identity) -> Identity {
        if let Shown::Chain(_, replaced) = &mut self.shown {
            *replaced = earlier.series().cloned();
        }
        self
    }

    /// For an owner who knows the time better than this computer's clock does.
    pub fn set_time(&self, now: SystemTime) {
        self.clock_offset.store(seconds(now) - seconds(SystemTime::now()), Relaxed);
    }

    /// Of the certificate that is shown now.
    pub fn hash(&self) -> CertificateHash {
        self.present().0
    }

    /// What a player must pin in order to connect at any time from now to `until`, the present certificate first.
    /// Nothing if an authority has signed it.
    pub fn pins_until(&self, until: SystemTime) -> Vec<CertificateHash> {
        match &self.shown {
            Shown::Chain(chain, _) => Vec::from_iter(chain.pin),
            Shown::Series(series) => {
                let now = self.now();
                // The gates' clock may be behind ours, or ahead.
                let [earliest, present, last] =
                    [now - DAY, now, seconds(until).max(now) + DAY].map(|time| series.place_at(time));
                (present..=last).chain(earliest..present).map(|place| series.nth(place).0).collect()
            }
        }
    }

    /// [`Identity::pins_until`] the end of its [foresight](Identity::FORESIGHT).
    pub fn coming_pins(&self) -> Vec<CertificateHash> {
        self.pins_until(time(self.now()) + Identity::FORESIGHT)
    }

    /// Makes every certificate that a player may ask for, so that no handshake has to wait for that.
    pub(crate) fn prepare(&self) {
        self.series().inspect(|series| series.recall(self.now() + Identity::FORESIGHT.as_secs() as i64));
    }

    /// TLS 1.3, for one application protocol.
    pub fn server_config(&self, protocol: &[u8]) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(crypto())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self.clone()));
        config.alpn_protocols = vec![protocol.to_vec()];
        // A player who comes back goes to another gate, which could not resume this one's session.
        config.send_tls13_tickets = 0;
        config
    }

    fn now(&self) -> i64 {
        seconds(SystemTime::now()) + self.clock_offset.load(Relaxed)
    }

    fn present(&self) -> Certificate {
        match &self.shown {
            Shown::Chain(chain, _) => chain.certificate.clone(),
            Shown::Series(series) => series.nth(series.place_at(self.now())),
        }
    }

    fn series(&self) -> Option<&Arc<Series>> {
        match &self.shown {
            Shown::Chain(_, replaced) => replaced.as_ref(),
            Shown::Series(series) => Some(series),
        }
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let pinned = || {
            let series = self.series()?;
            CertificateHash::asked_for(hello.alpn()?).find_map(|hash| series.find(hash))
        };
        Some(pinned().unwrap_or_else(|| self.present()).1)
    }
}

impl Chain {
    fn read(chain: &str, key: &str) -> Result<Chain, BadCertificate> {
        let pair = CertifiedKey::from_der(pem::certificates(chain)?, pem::private_key(key)?, &crypto());
        let pair = Arc::new(pair.map_err(|error| {
            BadCertificate(match error {
                rustls::Error::InconsistentKeys(_) => {
                    "the private key is not that of the first certificate, which must be the gate's own"
                        .into()
                }
                _ => format!("{error}; it takes RSA of 2,048 to 4,096 bits, P-256, P-384 or Ed25519"),
            })
        })?);
        let (_, own) = x509_parser::parse_x509_certificate(&pair.cert[0])
            .map_err(|error| BadCertificate(format!("the certificate is damaged ({error})")))?;
        Ok(Chain {
            certificate: (CertificateHash::of(&pair.cert[0]), pair.clone()),
            valid_from: own.validity().not_before.timestamp(),
            pin: CertificateHash::to_pin(&pair.cert[0]),
        })
    }
}

fn seconds(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64
}

fn time(seconds: i64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(seconds.max(0) as u64)
}

//! The certificate that gates show to players: the operator's own if there is one, or else a self-signed one.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use quayside_transport::{CertificateHash, Identity, Page, Pages, Trust, pem};
use quayside_wire::Time;
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use x509_parser::certificate::Validity;
use x509_parser::time::ASN1Time;

use crate::keys::{read_text, write_secret};
use crate::{Config, misuse};

/// The operator's chain and key, as a certificate authority's client writes them.
const CHAIN: &str = "public.pem";
const KEY: &str = "public.key";
/// The first self-signed certificate and its key, in one file. Gates work out all later ones from it.
const SELF_SIGNED: &str = "self-signed.pem";
const WARN_BEFORE: Duration = Duration::from_secs(2 * 24 * 60 * 60);

/// Makes the first self-signed certificate, unless it is there.
pub fn make_missing(folder: &Path) -> anyhow::Result<()> {
    if !folder.join(SELF_SIGNED).exists() {
        let (certificate, key) = Identity::self_signed_pem();
        write_secret(&folder.join(SELF_SIGNED), (certificate + &key).as_bytes())?;
    }
    Ok(())
}

/// Fails if the operator's own has expired, as it cannot be renewed here.
pub fn check_certificate(config: &Config) -> anyhow::Result<()> {
    let folder = &config.keys_folder();
    let path = folder.join(CHAIN);
    if !path.exists() {
        return Ok(());
    }
    let end = expiry(&read(folder, CHAIN)?).with_context(|| misuse!("cannot use {}", path.display()))?;
    if end < ASN1Time::now() {
        anyhow::bail!(misuse!("{} expired on {end}, and players will refuse it; renew it", path.display()));
    } else if end.timestamp() < ASN1Time::now().timestamp() + WARN_BEFORE.as_secs() as i64 {
        tracing::warn!("{} expires on {end}; renew it", path.display());
    }
    Ok(())
}

fn expiry(chain: &str) -> anyhow::Result<ASN1Time> {
    Ok(validity(chain)?.not_after)
}

fn validity(chain: &str) -> anyhow::Result<Validity> {
    Ok(x509_parser::parse_x509_certificate(&pem::certificates(chain)?[0])?.1.validity().clone())
}

/// When the certificate that a gate would show expires. A self-signed one never does.
pub fn ends(config: &Config) -> Option<Time> {
    let end = expiry(&read(&config.keys_folder(), CHAIN).ok()?).ok()?;
    Some(Time(1_000_000 * u64::try_from(end.timestamp()).ok()?))
}

pub fn identity(config: &Config) -> anyhow::Result<Identity> {
    let folder = config.keys_folder();
    if !folder.join(CHAIN).exists() {
        return self_signed(&folder);
    }
    let own = Identity::from_pem(&read(&folder, CHAIN)?, &read(&folder, KEY)?)
        .with_context(|| misuse!("cannot use {CHAIN} and {KEY} in {}", folder.display()))?;
    Ok(self_signed(&folder).iter().fold(own, Identity::replacing))
}

fn self_signed(folder: &Path) -> anyhow::Result<Identity> {
    Identity::renewing(&read(folder, SELF_SIGNED)?).with_context(|| {
        misuse!("cannot use {SELF_SIGNED} in {}; move it away, and run `quayside keys`", folder.display())
    })
}

/// The same certificate, for a web site.
pub fn web_tls(config: &Config) -> anyhow::Result<Arc<ServerConfig>> {
    Ok(identity(config)?.server_config(b"http/1.1").into())
}

/// What an admission must pin if it is to work until then. Nothing if an authority has signed the gates' certificate:
/// browsers refuse such a pin, and it would not outlast a renewal.
pub fn pins(config: &Config, until: Time) -> anyhow::Result<Vec<CertificateHash>> {
    let folder = config.keys_folder();
    Ok(match operators_own(&folder)? {
        Some(own) => Vec::from_iter(CertificateHash::to_pin(&own)),
        None => self_signed(&folder)?.pins_until(system_time(until)),
    })
}

/// For a client that has this cluster's keys. It holds for as long as the cluster runs.
pub fn trust(config: &Config) -> anyhow::Result<Trust> {
    let folder = config.keys_folder();
    Ok(match operators_own(&folder)? {
        Some(own) => Trust::PinnedOrAuthorities(vec![CertificateHash::of(&own)]),
        None => Trust::Pinned(vec![self_signed(&folder)?.hash()]),
    })
}

/// As admissions have players trust the gates. Unlike [`trust`], it refuses an authority's certificate that is for another
/// name, has expired or lacks a part of its chain.
pub fn players_trust(config: &Config) -> anyhow::Result<Trust> {
    match operators_own(&config.keys_folder())? {
        Some(own) => {
            Ok(CertificateHash::to_pin(&own).map_or(Trust::Authorities, |pin| Trust::Pinned(vec![pin])))
        }
        None => trust(config),
    }
}

/// Its key need not be here.
fn operators_own(folder: &Path) -> anyhow::Result<Option<CertificateDer<'static>>> {
    if !folder.join(CHAIN).exists() {
        return Ok(None);
    }
    let chain = pem::certificates(&read(folder, CHAIN)?);
    Ok(chain.with_context(|| misuse!("cannot use {CHAIN} in {}", folder.display()))?.into_iter().next())
}

/// `/certificate` is the hash of the one that is shown now, and `/certificates` what to pin for the coming year.
pub fn pages(identity: Identity) -> Pages {
    Box::new(move |path| {
        let (content_type, body) = match path {
            "/certificate" => ("text/plain", identity.hash().to_string()),
            "/certificates" => {
                let pins = identity.coming_pins().into_iter().map(|hash| hash.to_string());
                ("application/json", serde_json::Value::from_iter(pins).to_string())
            }
            _ => return None,
        };
        Some(Page { content_type, body: body.into_bytes().into() })
    })
}

pub fn system_time(time: Time) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(time.0)
}

/// Those that a gate's machine is given.
pub fn files(folder: &Path) -> &'static [&'static str] {
    if folder.join(CHAIN).exists() { &[CHAIN, KEY, SELF_SIGNED] } else { &[SELF_SIGNED] }
}

/// Which of a machine's `own` files hold against those that the operator has `offered`. Its gates' certificate may be renewed
/// there, so it keeps what they show. With no gate, what it has may be left from before a replacement, so the later one holds.
pub fn files_to_keep(own: &Path, offered: &Path, has_a_gate: bool) -> Vec<&'static str> {
    let issued = |folder| Some(validity(&read(folder, CHAIN).ok()?).ok()?.not_before);
    let holds = |name: &str| match name {
        SELF_SIGNED => !offered.join(SELF_SIGNED).exists(),
        _ => issued(own) > issued(offered),
    };
    [CHAIN, KEY, SELF_SIGNED]
        .into_iter()
        .filter(|name| own.join(name).exists() && (has_a_gate || holds(name)))
        .collect()
}

pub fn is_one_of_its_files(name: &str) -> bool {
    [CHAIN, KEY, SELF_SIGNED].contains(&name)
}

fn read(folder: &Path, name: &str) -> anyhow::Result<String> {
    let path = folder.join(name);
    read_text(&path).with_context(|| {
        misuse!(
            "cannot read {}; put a certificate chain in {CHAIN} and its key in {KEY}, or make a self-signed \
             one with `quayside keys --config FILE`",
            path.display()
        )
    })
}

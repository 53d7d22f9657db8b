//! The certificate that gates show to players: the operator's own if there is one, or else a self-signed one.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quayside_transport::{CertificateHash, Identity, Trust};
use quayside_wire::Time;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::pem::Pem;
use x509_parser::time::ASN1Time;

use crate::keys::{provider, write_secret};
use crate::{Config, misuse};

/// The operator's chain and key, as a certificate authority's client writes them.
const CHAIN: &str = "public.pem";
const KEY: &str = "public.key";
/// A certificate and its key in one file. Players accept it by its hash.
const SELF_SIGNED: &str = "self-signed.pem";
/// How long a show that starts now can rely on a self-signed certificate.
const RENEW_BEFORE: Duration = Duration::from_secs(2 * 24 * 60 * 60);

/// Makes a self-signed certificate, unless there is one with time left. The old one is kept under another name.
/// The operator's own cannot be renewed here, so it is an error if that has expired.
pub(crate) fn renew(folder: &Path) -> anyhow::Result<()> {
    renew_self_signed(folder)?;
    if !folder.join(CHAIN).exists() {
        return Ok(());
    }
    let (path, end) = (folder.join(CHAIN), expiry(folder, CHAIN)?);
    if end < ASN1Time::now() {
        anyhow::bail!(misuse!("{} expired on {end}, and players will refuse it; renew it", path.display()));
    } else if ends_soon(end) {
        tracing::warn!("{} expires on {end}; renew it", path.display());
    }
    Ok(())
}

fn renew_self_signed(folder: &Path) -> anyhow::Result<()> {
    let path = folder.join(SELF_SIGNED);
    if path.exists() {
        let end = expiry(folder, SELF_SIGNED)?;
        if !ends_soon(end) {
            return Ok(());
        }
        let mut names = (1..).map(|number| folder.join(format!("self-signed.old-{number}.pem")));
        fs::rename(&path, names.find(|name| !name.exists()).expect("there is no end of numbers"))?;
        tracing::warn!("renewing {}, which ends on {end}; give every gate the new one", path.display());
    }
    let (certificate, key) = Identity::self_signed_pem();
    write_secret(&path, (certificate + &key).as_bytes())
}

/// Of the first certificate in a file.
fn expiry(folder: &Path, name: &str) -> anyhow::Result<ASN1Time> {
    let text = read(folder, name)?;
    let first = Pem::iter_from_buffer(text.as_bytes()).flatten().find(|pem| pem.label == "CERTIFICATE");
    let end = first.and_then(|pem| Some(pem.parse_x509().ok()?.validity().not_after));
    end.with_context(|| misuse!("{name} in {} holds no certificate; move it away", folder.display()))
}

fn ends_soon(end: ASN1Time) -> bool {
    end.timestamp() < ASN1Time::now().timestamp() + RENEW_BEFORE.as_secs() as i64
}

/// Of the certificate that a gate would show if it started now.
pub(crate) fn ends(config: &Config) -> anyhow::Result<Time> {
    let folder = config.keys_folder();
    Ok(Time(1_000_000 * u64::try_from(expiry(&folder, files(&folder).0)?.timestamp())?))
}

pub(crate) fn identity(config: &Config) -> anyhow::Result<Identity> {
    let folder = config.keys_folder();
    let (chain, key) = files(&folder);
    Identity::from_pem(&read(&folder, chain)?, &read(&folder, key)?)
        .with_context(|| misuse!("cannot use {chain} and {key} in {}; replace them", folder.display()))
}

/// The same certificate, for a web site.
pub fn web_tls(config: &Config) -> anyhow::Result<Arc<ServerConfig>> {
    let folder = config.keys_folder();
    let (chain, key) = files(&folder);
    let chain = CertificateDer::pem_slice_iter(read(&folder, chain)?.as_bytes()).collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(read(&folder, key)?.as_bytes())?;
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_no_client_auth().with_single_cert(chain, key)?.into())
}

/// What a player who has this cluster's keys can pin.
pub fn trust(config: &Config) -> anyhow::Result<Trust> {
    let folder = config.keys_folder();
    let (chain, _) = files(&folder);
    Ok(Trust::Pinned(vec![CertificateHash::of_pem(&read(&folder, chain)?)?]))
}

pub(crate) fn files(folder: &Path) -> (&'static str, &'static str) {
    if folder.join(CHAIN).exists() { (CHAIN, KEY) } else { (SELF_SIGNED, SELF_SIGNED) }
}

pub(crate) fn is_one_of_its_files(name: &str) -> bool {
    [CHAIN, KEY, SELF_SIGNED].contains(&name)
}

fn read(folder: &Path, name: &str) -> anyhow::Result<String> {
    let path = folder.join(name);
    fs::read_to_string(&path).with_context(|| {
        misuse!(
            "cannot read {}; put a certificate chain in {CHAIN} and its key in {KEY}, or make a self-signed \
             one with `quayside keys --config FILE`",
            path.display()
        )
    })
}

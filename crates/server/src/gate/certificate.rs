//! The certificate that gates show to players: the operator's own if there is one, or else a self-signed one.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use quayside_transport::{CertificateHash, Identity, Trust};

use crate::keys::write_secret;
use crate::{Config, misuse};

/// The operator's chain and key, as a certificate authority's client writes them.
const CHAIN: &str = "public.pem";
const KEY: &str = "public.key";
/// A certificate and its key in one file. Players accept it by its hash.
const SELF_SIGNED: &str = "self-signed.pem";
/// How long a show that starts now can rely on a self-signed certificate.
const RENEW_BEFORE: Duration = Duration::from_secs(2 * 24 * 60 * 60);

/// Makes a self-signed certificate, unless there is one with time left.
pub(crate) fn renew(folder: &Path) -> anyhow::Result<()> {
    let path = folder.join(SELF_SIGNED);
    let age =
        fs::metadata(&path).and_then(|file| file.modified()).map(|made| made.elapsed().unwrap_or_default());
    if age.is_ok_and(|age| age + RENEW_BEFORE < Identity::SELF_SIGNED_LASTS) {
        return Ok(());
    }
    let (certificate, key) = Identity::self_signed_pem();
    write_secret(&path, (certificate + &key).as_bytes())
}

pub(crate) fn identity(config: &Config) -> anyhow::Result<Identity> {
    let folder = config.keys_folder();
    let (chain, key) = files(&folder);
    Identity::from_pem(&read(&folder, chain)?, &read(&folder, key)?)
        .with_context(|| misuse!("cannot use {chain} and {key} in {}; replace them", folder.display()))
}

/// What a player who has this cluster's keys can pin.
pub fn trust(config: &Config) -> anyhow::Result<Trust> {
    let folder = config.keys_folder();
    let (chain, _) = files(&folder);
    Ok(Trust::Pinned(vec![CertificateHash::of_pem(&read(&folder, chain)?)?]))
}

fn files(folder: &Path) -> (&'static str, &'static str) {
    if folder.join(CHAIN).exists() { (CHAIN, KEY) } else { (SELF_SIGNED, SELF_SIGNED) }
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

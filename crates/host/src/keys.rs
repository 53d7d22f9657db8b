//! The certificates by which parts know each other. Each cluster has an authority of its own, and each
//! part a certificate that names it, so that one part cannot speak as another.

pub mod access;
mod authority;
pub mod certificate;
mod editions;

use std::fmt::Display;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_transport::pem;
use quayside_wire::{BadKey, TicketChecker, TicketIssuer};
use rcgen::KeyPair;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ServerConfig, version};

use self::authority::{Authority, roots};
pub use self::editions::Editions;
use self::editions::edition_of;
use crate::files::Files;
use crate::keys::access::{Verifier, viewer_token};
use crate::{Config, misuse};

pub const AUTHORITY: &str = "authority.pem";
/// Only needed to add parts. It can be kept away from the cluster's machines.
pub const AUTHORITY_KEY: &str = "authority.key";
/// Only needed to issue tickets. A gate has just the public half.
const TICKET_ISSUER: &str = "tickets.key";
pub const TICKET_CHECKER: &str = "tickets.pub";
const OPERATOR_TOKEN: &str = "operator.token";
/// These two follow from the operator's token. Parts have only the first.
const OPERATOR_VERIFIER: &str = "operator.pub";
const VIEWER_TOKEN: &str = "viewer.token";
/// What every machine has. None is a secret.
pub(crate) const PUBLIC_FILES: [&str; 3] = [AUTHORITY, TICKET_CHECKER, OPERATOR_VERIFIER];
/// In every part's certificate, for Prometheus, which checks one name for all of a job's targets.
const ANY_MONITOR: &str = "monitor.quayside.internal";
const NEW_TOKEN: &str = "remove operator.pub and viewer.token to change to a new one";
const MAKE_KEYS: &str =
    "run `quayside keys --config FILE` where `init` was run, and copy each machine its bundle";

/// Makes whichever keys the cluster lacks, and leaves the others as they are. It then fails if the gates' certificate has expired.
pub fn make_missing(config: &Config) -> anyhow::Result<()> {
    replace(config, &[])?;
    crate::keys::certificate::check_certificate(config)
}

/// Makes whichever keys the cluster lacks. These parts get new ones, and all their earlier ones are shut out. One that is no longer in the file gets none.
pub fn replace(config: &Config, parts: &[Address]) -> anyhow::Result<()> {
    let folder = make_folder(config)?;
    make_certificates(config, &folder, parts)?;
    make_operator_token(&folder)?;
    derive_from_operator_token(config)?;
    make_ticket_keys(&folder)?;
    crate::keys::certificate::make_missing(&folder)
}

/// Makes the authority, and the certificates of parts and supervisors, where `folder` lacks them. `parts` get new ones.
pub fn make_certificates(config: &Config, folder: &Path, parts: &[Address]) -> anyhow::Result<()> {
    let authority = Authority::open(folder)?;
    for name in config.supervisors.keys().copied().map(supervisor_name) {
        let path = folder.join(format!("{name}.pem"));
        if !path.exists() {
            write_secret(&path, authority.issue(vec![host_name(name)], 1)?.as_bytes())?;
        }
    }
    let edition_held = |part| edition_held(folder, part);
    if let Some(part) =
        parts.iter().find(|&&it| !config.parts.contains_key(&it) && edition_held(it).is_none())
    {
        anyhow::bail!(misuse!("{part} is not in the cluster's file, and has no key in {}", folder.display()));
    }
    // The certificates remember the editions if the authority's file has been made again.
    let mut editions = Editions::read(folder)?;
    for &part in config.parts.keys().chain(parts) {
        editions.raise(part, edition_held(part).unwrap_or(1));
    }
    parts.iter().for_each(|&part| editions.raise(part, editions.of(part).saturating_add(1)));
    editions.write(folder)?;
    for (&part, post) in &config.parts {
        let path = folder.join(format!("{part}.pem"));
        if edition_held(part).is_some_and(|held| held < editions.of(part)) {
            fs::remove_file(&path).with_context(|| misuse!("cannot replace {}", path.display()))?;
        }
        if !path.exists() {
            let host =
                post.monitor.as_deref().and_then(|it| Some(it.rsplit_once(':')?.0.trim_matches(['[', ']'])));
            let names = [host_name(part), ANY_MONITOR.into()].into_iter().chain(host.map(String::from));
            write_secret(&path, authority.issue(names.collect(), editions.of(part))?.as_bytes())?;
        }
    }
    Ok(())
}

/// Of the part's key in this folder.
pub fn edition_held(folder: &Path, part: Address) -> Option<u32> {
    let text = read_text(&folder.join(format!("{part}.pem"))).ok()?;
    pem::certificates(&text).ok()?.first().map(edition_of)
}

/// One that is there is not touched, as it may be mounted only for reading.
fn make_folder(config: &Config) -> anyhow::Result<PathBuf> {
    let folder = config.keys_folder();
    if !folder.is_dir() {
        let made = Files::real().create_dir_all(&folder);
        made.with_context(|| misuse!("cannot make the folder {}", folder.display()))?;
    }
    Ok(folder)
}

fn make_operator_token(folder: &Path) -> anyhow::Result<()> {
    if folder.join(OPERATOR_TOKEN).exists() {
        return Ok(());
    }
    if folder.join(OPERATOR_VERIFIER).exists() {
        anyhow::bail!(misuse!(
            "{OPERATOR_TOKEN} is not in {}; put it back, or {NEW_TOKEN}",
            folder.display()
        ));
    }
    write_secret(&folder.join(OPERATOR_TOKEN), (new_token()? + "\n").as_bytes())
}

pub fn new_token() -> anyhow::Result<String> {
    Ok(hex::encode(&new_secret()?[..16]))
}

fn derive_from_operator_token(config: &Config) -> anyhow::Result<()> {
    let token = operator_token(config)?;
    for (name, text) in
        [(OPERATOR_VERIFIER, Verifier::of(&token).to_string()), (VIEWER_TOKEN, viewer_token(&token))]
    {
        let path = config.keys_folder().join(name);
        if !path.exists() {
            write_secret(&path, text.as_bytes())?;
        } else if read_key(config, name)?.trim() != text.trim() {
            anyhow::bail!(misuse!(
                "{} is of another {OPERATOR_TOKEN}; put that back, or {NEW_TOKEN}",
                path.display()
            ));
        }
    }
    Ok(())
}

/// Keys that were made before there was such a file have only the token.
pub fn operator_verifier(config: &Config) -> anyhow::Result<Verifier> {
    match read_key(config, OPERATOR_VERIFIER) {
        Ok(text) => text.parse().with_context(|| misuse!("cannot use {OPERATOR_VERIFIER}; {MAKE_KEYS}")),
        Err(error) => operator_token(config).map(|token| Verifier::of(&token)).map_err(|_| error),
    }
}

pub fn operator_token(config: &Config) -> anyhow::Result<String> {
    match read_key(config, OPERATOR_TOKEN)?.trim() {
        // A request with no token would match it.
        "" => anyhow::bail!(misuse!(
            "{} is empty; put the token back, or for a new one remove this file, {OPERATOR_VERIFIER} and \
             {VIEWER_TOKEN}, and run `quayside keys`",
            config.keys_folder().join(OPERATOR_TOKEN).display()
        )),
        token => Ok(token.to_owned()),
    }
}

/// An operator whose login service has a key of its own puts the public half there first.
fn make_ticket_keys(folder: &Path) -> anyhow::Result<()> {
    if folder.join(TICKET_CHECKER).exists() {
        return Ok(());
    }
    let secret = folder.join(TICKET_ISSUER);
    if !secret.exists() {
        write_secret(&secret, new_ticket_issuer()?.to_pem().as_bytes())?;
    }
    let read = || anyhow::Ok(TicketIssuer::from_pem(&read_text(&secret)?)?);
    let issuer = read().with_context(|| misuse!("cannot make {TICKET_CHECKER} from {}", secret.display()))?;
    write_secret(&folder.join(TICKET_CHECKER), issuer.checker().to_pem().as_bytes())
}

pub fn new_ticket_issuer() -> anyhow::Result<TicketIssuer> {
    Ok(TicketIssuer::from_secret(new_secret()?))
}

/// For a folder that has no keys yet, before [`make_missing`].
pub fn keep_ticket_issuer(config: &Config, issuer: &TicketIssuer) -> anyhow::Result<()> {
    let folder = make_folder(config)?;
    write_secret(&folder.join(TICKET_ISSUER), issuer.to_pem().as_bytes())
}

fn new_secret() -> anyhow::Result<[u8; 32]> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)?;
    Ok(secret)
}

/// Written as a ticket key is. rcgen's own Ed25519 keys are PKCS#8 v2, which OpenSSL 3.0 cannot load.
fn new_key() -> anyhow::Result<KeyPair> {
    Ok(KeyPair::from_pem(&TicketIssuer::from_secret(new_secret()?).to_pem())?)
}

pub fn ticket_issuer(config: &Config) -> anyhow::Result<TicketIssuer> {
    Ok(parse_key(config, TICKET_ISSUER, TicketIssuer::from_pem)?.for_audience(config.audience.clone()))
}

/// As PEM.
pub fn public_ticket_key(config: &Config) -> anyhow::Result<String> {
    Ok(ticket_checker(config)?.to_pem())
}

pub fn ticket_checker(config: &Config) -> anyhow::Result<TicketChecker> {
    Ok(parse_key(config, TICKET_CHECKER, TicketChecker::from_pem)?.for_audience(config.audience.clone()))
}

fn parse_key<T>(config: &Config, name: &str, parse: fn(&str) -> Result<T, BadKey>) -> anyhow::Result<T> {
    parse(&read_key(config, name)?)
        .with_context(|| misuse!("cannot use {}", config.keys_folder().join(name).display()))
}

fn read_key(config: &Config, name: &str) -> anyhow::Result<String> {
    let path = config.keys_folder().join(name);
    let advice = match name {
        OPERATOR_TOKEN | TICKET_ISSUER => {
            "no machine's bundle has it, so use the cluster.toml that `init` wrote beside keys/"
        }
        _ => MAKE_KEYS,
    };
    read_text(&path).with_context(|| misuse!("cannot read {}; {advice}", path.display()))
}

/// A file that a person may have saved, with a byte order mark or as UTF-16.
pub fn read_text(path: &Path) -> std::io::Result<String> {
    Ok(encoding_rs::UTF_8.decode(&fs::read(path)?).0.into_owned())
}

/// Writes a file that only its owner can read, and that is either whole or absent after a power cut, and there once
/// this has returned. It never replaces one.
pub fn write_secret(path: &Path, secret: &[u8]) -> anyhow::Result<()> {
    let draft = path.with_extension("draft");
    let write = || {
        // One that a crash has left may be a second name of a key.
        let _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(secret)?;
        file.sync_data()?;
        let linked = fs::hard_link(&draft, path);
        fs::remove_file(&draft).and(linked)?;
        Files::real().sync_name(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn supervisor_name(machine: MachineId) -> String {
    format!("machine-{}", machine.0)
}

fn host_name(part: impl Display) -> String {
    format!("{part}.quayside.internal")
}

pub fn server_name(part: impl Display) -> ServerName<'static> {
    host_name(part).try_into().expect("a part's name is a host name")
}

/// One part's side of mutual TLS.
pub struct Credentials {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// Its callers have tokens, and no certificates.
    pub monitor: Arc<ServerConfig>,
    pub editions: Arc<Editions>,
}

impl Credentials {
    pub fn load(folder: &Path, part: impl Display + Copy) -> anyhow::Result<Credentials> {
        Credentials::read(folder, part)
            .with_context(|| misuse!("cannot use the keys of {part} in {}; {MAKE_KEYS}", folder.display()))
    }

    fn read(folder: &Path, part: impl Display) -> anyhow::Result<Credentials> {
        let (roots, provider) = (roots(folder)?, provider());
        let text = read_text(&folder.join(format!("{part}.pem")))?;
        let (chain, key) = (pem::certificates(&text)?, pem::private_key(&text)?);

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(Calendar))
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = Resumption::disabled();

        let mut monitor = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        monitor.send_tls13_tickets = 0;

        let members = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(Calendar))
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(members)
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        let editions = Editions::read(folder)?.into();
        Ok(Credentials { editions, client: client.into(), server: server.into(), monitor: monitor.into() })
    }
}

/// For whoever asks the parts' monitors.
pub fn monitor_client(config: &Config) -> anyhow::Result<Arc<ClientConfig>> {
    client_trusting(&[config.keys_folder()])
}

/// It trusts the authorities in all of these folders.
pub fn client_trusting(folders: &[PathBuf]) -> anyhow::Result<Arc<ClientConfig>> {
    let mut roots = rustls::RootCertStore::empty();
    for folder in folders {
        let cannot = || misuse!("cannot use {AUTHORITY} in {}; copy the cluster's there", folder.display());
        roots.extend(self::roots(folder).with_context(cannot)?.roots.iter().cloned());
    }
    let builder = ClientConfig::builder_with_details(provider(), Arc::new(Calendar))
        .with_protocol_versions(&[&version::TLS13])?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth().into())
}

/// Inner certificates are valid from 1975 on, and a machine whose clock has lost its battery wakes in 1970.
#[derive(Debug)]
struct Calendar;

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        const YEAR_1976: Duration = Duration::from_secs(189_302_400);
        Some(UnixTime::since_unix_epoch(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().max(YEAR_1976)))
    }
}

fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The library's first choice is several times dearer, and a part that restarts is dialled by hundreds.
    let kx_groups = vec![ring::kx_group::X25519];
    #[allow(deprecated, reason = "no post-quantum key exchange, but it builds without CMake")]
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

#[cfg(test)]
mod tests;

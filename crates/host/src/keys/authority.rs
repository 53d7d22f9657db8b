//! The cluster's own certificate authority. What it issues has every extension that RFC 5280 asks for, as strict
//! clients refuse anything less.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use quayside_transport::pem;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;

use super::editions::WORD;
use super::{AUTHORITY, AUTHORITY_KEY, new_key, read_text, write_secret};
use crate::misuse;

pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// Makes one if the folder has none.
    pub fn open(folder: &Path) -> anyhow::Result<Authority> {
        let (path, key_path) = (folder.join(AUTHORITY), folder.join(AUTHORITY_KEY));
        if !path.exists() && !key_path.exists() {
            write_secret(&key_path, new_key()?.serialize_pem().as_bytes())?;
        }
        let read = || anyhow::Ok(KeyPair::try_from(&pem::private_key(&read_text(&key_path)?)?)?);
        let key = read()
            .with_context(|| misuse!("new keys are signed with {}; put it back", key_path.display()))?;
        if !path.exists() {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, "Quayside cluster");
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
            write_secret(&path, params.self_signed(&key)?.pem().as_bytes())?;
        }
        let is_of_the_key = |certificate: &CertificateDer| {
            x509_parser::parse_x509_certificate(certificate)
                .is_ok_and(|(_, it)| it.public_key().subject_public_key.data == key.der_bytes())
        };
        let own = trusted(folder)?.into_iter().find(is_of_the_key).with_context(|| {
            misuse!(
                "{} is the key of no certificate in {AUTHORITY}; put back the right one",
                key_path.display()
            )
        })?;
        Ok(Authority(Issuer::from_ca_cert_der(&own, key)?))
    }

    /// A certificate for these names, of which the first is its subject, and its new key, as PEM.
    pub fn issue(&self, names: Vec<String>, edition: u32) -> anyhow::Result<String> {
        let (key, mut params) = (new_key()?, CertificateParams::new(names.clone())?);
        params.distinguished_name.push(DnType::CommonName, names[0].as_str());
        params.distinguished_name.push(DnType::OrganizationalUnitName, format!("{WORD}{edition}"));
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(params.signed_by(&key, &self.0)?.pem() + &key.serialize_pem())
    }
}

/// Every authority in the file. There are two while a cluster moves from one to the next.
pub fn roots(folder: &Path) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for (nth, certificate) in (1..).zip(trusted(folder)?) {
        roots.add(certificate).with_context(|| misuse!("certificate {nth} of {AUTHORITY} is damaged"))?;
    }
    Ok(roots.into())
}

fn trusted(folder: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let path = folder.join(AUTHORITY);
    let read = || anyhow::Ok(pem::certificates(&read_text(&path)?)?);
    read().with_context(|| misuse!("cannot read {}", path.display()))
}

use std::collections::BTreeMap;
use std::path::PathBuf;

use quayside_transport::CertificateHash;
use rcgen::CertificateParams;
use tempfile::TempDir;

use super::*;
use crate::clock::wall_time;
use crate::config::{Ports, Size};
use crate::keys::certificate;

fn cluster() -> (TempDir, Config) {
    let folder = tempfile::tempdir().unwrap();
    let size = Size::for_this_computer(1, 0);
    let mut config = Config::new(folder.path().join("cluster.toml"), size.layout());
    config.place(size, Ports::on_hosts(&vec!["host".into(); size.machines.into()], 7000)).unwrap();
    make_missing(&config).unwrap();
    (folder, config)
}

fn contents(config: &Config) -> BTreeMap<PathBuf, String> {
    let paths = fs::read_dir(config.keys_folder()).unwrap().map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

/// A certificate and its key.
fn expired() -> (String, String) {
    let (key, mut params) =
        (KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(), CertificateParams::default());
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    (params.self_signed(&key).unwrap().pem(), key.serialize_pem())
}

#[test]
fn no_key_is_overwritten_whichever_file_is_missing() {
    for missing in [AUTHORITY, AUTHORITY_KEY, TICKET_ISSUER, TICKET_CHECKER, OPERATOR_TOKEN, "control-0.pem"]
    {
        let (_folder, config) = cluster();
        fs::remove_file(config.keys_folder().join(missing)).unwrap();
        let before = contents(&config);

        let is_irreplaceable = [AUTHORITY_KEY, OPERATOR_TOKEN].contains(&missing);
        assert_eq!(make_missing(&config).is_err(), is_irreplaceable, "without {missing}");
        let after = contents(&config);
        assert!(before.iter().all(|(path, key)| after[path] == *key), "without {missing}");
    }
}

#[test]
fn the_public_half_of_the_ticket_key_is_made_again_from_the_secret_one() {
    let (_folder, config) = cluster();
    let before = contents(&config);
    fs::remove_file(config.keys_folder().join(TICKET_CHECKER)).unwrap();
    make_missing(&config).unwrap();
    assert!(contents(&config) == before);
}

#[test]
fn a_self_signed_certificate_that_expired_long_ago_is_kept_and_gates_show_a_later_one() {
    let (_folder, config) = cluster();
    let (path, (certificate, key)) = (config.keys_folder().join("self-signed.pem"), expired());
    let old = certificate + &key;
    fs::write(&path, &old).unwrap();

    make_missing(&config).unwrap();
    assert_eq!(contents(&config)[&path], old);
    let shown = certificate::identity(&config).unwrap().hash();
    assert_ne!(shown, CertificateHash::of(&pem::certificates(&old).unwrap()[0]));
    assert!(certificate::pins(&config, wall_time()).unwrap().contains(&shown));
    assert_eq!(certificate::ends(&config), None);
}

/// Whether the first part of one cluster can shake hands with that of the other.
fn can_meet(caller: &Config, called: &Config) -> bool {
    let part = *caller.parts.keys().next().unwrap();
    let [caller, called] = [caller, called].map(|it| Credentials::load(&it.keys_folder(), part).unwrap());
    let mut ends: [rustls::Connection; 2] = [
        rustls::ClientConnection::new(caller.client, server_name(part)).unwrap().into(),
        rustls::ServerConnection::new(called.server).unwrap().into(),
    ];
    while ends.iter().any(|end| end.is_handshaking()) {
        let mut bytes = Vec::new();
        ends[0].write_tls(&mut bytes).unwrap();
        ends[1].read_tls(&mut &bytes[..]).unwrap();
        if ends[1].process_new_packets().is_err() {
            return false;
        }
        ends.reverse();
    }
    true
}

#[test]
fn every_authority_in_the_file_is_trusted_and_the_one_whose_key_is_there_signs() {
    let ((_one, old), (_other, new)) = (cluster(), cluster());
    assert!(!can_meet(&old, &new));
    let files = [&old, &new].map(|it| it.keys_folder().join(AUTHORITY));
    let both = files.clone().map(|file| fs::read_to_string(file).unwrap()).concat();

    fs::copy(&files[0], &files[1]).unwrap();
    assert!(make_missing(&new).unwrap_err().to_string().contains("the key of no certificate"));

    files.iter().for_each(|file| fs::write(file, &both).unwrap());
    new.parts.keys().for_each(|part| fs::remove_file(new.keys_folder().join(format!("{part}.pem"))).unwrap());
    make_missing(&new).unwrap();
    assert!(can_meet(&old, &new) && can_meet(&new, &old));
}

#[test]
fn certificates_have_the_extensions_that_strict_clients_demand() {
    use x509_parser::extensions::ParsedExtension::{AuthorityKeyIdentifier, SubjectKeyIdentifier};

    let (_folder, config) = cluster();
    let files =
        [AUTHORITY, "director-0.pem"].map(|it| pem::certificates(&read_key(&config, it).unwrap()).unwrap());
    let [authority, part] = files.each_ref().map(|it| x509_parser::parse_x509_certificate(&it[0]).unwrap().1);
    assert!(authority.key_usage().unwrap().unwrap().value.key_cert_sign());
    let id = authority.iter_extensions().find_map(|it| match it.parsed_extension() {
        SubjectKeyIdentifier(id) => Some(id.clone()),
        _ => None,
    });
    let mut extensions = part.iter_extensions().map(|it| it.parsed_extension());
    assert!(
        id.is_some()
            && extensions.any(|it| matches!(it, AuthorityKeyIdentifier(it) if it.key_identifier == id))
    );
}

#[test]
fn keys_that_an_editor_has_saved_are_the_same_keys() {
    let utf16 = |text: String| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for encode in [String::into_bytes, utf16] {
        let (_folder, config) = cluster();
        let read = || {
            let tickets = (ticket_issuer(&config).unwrap().to_pem(), public_ticket_key(&config).unwrap());
            let operator = (operator_token(&config).unwrap(), operator_verifier(&config).unwrap());
            (tickets, operator, certificate::identity(&config).unwrap().hash())
        };
        let clean = read();
        for (path, text) in contents(&config) {
            fs::write(path, encode(format!("\u{feff}{}\r\n", text.replace('\n', " \r\n")))).unwrap();
        }
        make_missing(&config).unwrap();
        assert!(read() == clean && can_meet(&config, &config));
    }
}

#[test]
fn a_key_that_cannot_be_used_is_named() {
    let (_folder, config) = cluster();
    fs::write(config.keys_folder().join(TICKET_CHECKER), "ssh-ed25519 AAAA").unwrap();
    assert!(ticket_checker(&config).unwrap_err().to_string().contains(TICKET_CHECKER));
}

#[test]
fn an_operators_certificate_that_has_expired_is_an_error() {
    let (_folder, config) = cluster();
    fs::write(config.keys_folder().join("public.pem"), expired().0).unwrap();
    let error = make_missing(&config).unwrap_err().to_string();
    assert!(error.contains("public.pem expired") && error.contains("2020"), "{error}");
}

use std::collections::BTreeMap;
use std::path::PathBuf;

use tempfile::TempDir;

use super::*;
use crate::config::{Ports, Size};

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
    let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::default());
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
fn an_expired_self_signed_certificate_is_renewed_however_new_its_file_and_the_old_one_is_kept() {
    let (_folder, config) = cluster();
    let (path, (certificate, key)) = (config.keys_folder().join("self-signed.pem"), expired());
    let old = certificate + &key;
    fs::write(&path, &old).unwrap();

    make_missing(&config).unwrap();
    let after = contents(&config);
    assert!(after[&path] != old && after.values().any(|file| *file == old));
}

#[test]
fn an_operators_certificate_that_has_expired_is_an_error() {
    let (_folder, config) = cluster();
    fs::write(config.keys_folder().join("public.pem"), expired().0).unwrap();
    let error = make_missing(&config).unwrap_err().to_string();
    assert!(error.contains("public.pem expired") && error.contains("2020"), "{error}");
}

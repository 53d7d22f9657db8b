//! A folder for each machine, with the cluster's file and only the keys of that machine's parts.
//!
//! The keys that let one add parts, issue tickets or operate the venue are in no bundle. See SECURITY.md.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;

use crate::files::{Files, adopt, behind_links, unused};
use crate::keys::{PUBLIC_FILES, TICKET_CHECKER, certificate, supervisor_name};
use crate::{Config, misuse};

/// Fails if the cluster's own keys are in a bundle, where they would be taken for copies, and replaced.
pub fn check_holds_only_copies(config: &Config) -> anyhow::Result<()> {
    let Ok(own) = config.keys_folder().canonicalize() else { return Ok(()) };
    for machine in config.machines_and_spares() {
        let copies = config.bundles_folder().join(format!("{}/keys", machine.0));
        if copies.canonicalize().is_ok_and(|copies| own.starts_with(copies)) {
            anyhow::bail!(misuse!(
                "the cluster's keys are said to be in {}, which is for one machine's copies; name the folder that \
                 has them all, by `keys` in the cluster's file or by QUAYSIDE_KEYS",
                copies.display()
            ));
        }
    }
    Ok(())
}

/// Brings every bundle up to date with the cluster's file and keys.
pub fn write_all(config: &Config) -> anyhow::Result<()> {
    check_holds_only_copies(config)?;
    config.machines_and_idle_ones().into_iter().try_for_each(|machine| {
        let bundle = config.bundles_folder().join(machine.0.to_string());
        write(config, machine, &bundle).with_context(|| misuse!("cannot write {}", bundle.display()))
    })
}

/// Which of the cluster's keys, which are in `folder`, a machine is given.
pub fn key_names(config: &Config, machine: MachineId, folder: &Path) -> BTreeSet<String> {
    let mut names = BTreeSet::from(PUBLIC_FILES.map(String::from));
    if config.supervisors.contains_key(&machine) {
        names.insert(format!("{}.pem", supervisor_name(machine)));
    }
    for part in config.parts_that_may_run_on(machine) {
        names.insert(format!("{part}.pem"));
        if matches!(part, Address::Gate(_)) {
            names.extend(certificate::files(folder).iter().map(ToString::to_string));
        }
    }
    names
}

fn write(config: &Config, machine: MachineId, bundle: &Path) -> anyhow::Result<()> {
    let copy = Config { path: bundle.join("cluster.toml"), keys: "keys".into(), ..config.clone() };
    let (from, to) = (config.keys_folder(), copy.beside(&copy.keys));
    let names = key_names(config, machine, &from);
    // All are read first: a key that the cluster's folder lacks may have its last copy here.
    names.iter().try_for_each(|name| fs::read(from.join(name)).map(drop))?;
    Files::real().create_dir_all(&to)?;
    // A part that has moved leaves no key behind. Whatever else an operator has put here may be the only copy.
    for entry in fs::read_dir(&to)? {
        let name = entry?.file_name();
        let is_a_parts =
            |name: &str| name.strip_suffix(".pem").is_some_and(|it| it.parse::<Address>().is_ok());
        if name.to_str().is_some_and(|it| names.contains(it)) {
            // A machine may be running from this folder, so its keys are never absent.
            continue;
        } else if name.to_str().is_some_and(is_a_parts) || from.join(&name).is_file() {
            fs::remove_file(to.join(name))?;
        } else if let Some(name) = name.to_str().filter(|it| certificate::is_one_of_its_files(it)) {
            // Under its own name, a gate would go on showing it.
            let aside = (1..).map(|nth| to.join(format!("{name}.old-{nth}"))).find(|it| !it.exists());
            fs::rename(to.join(name), aside.expect("some name is free"))?;
        }
    }
    names.iter().try_for_each(|name| adopt(&from.join(name), &to.join(name)))?;
    // On another disk it stays a copy, until the bundles are written again.
    _ = make_one_file(&from.join(TICKET_CHECKER), &to.join(TICKET_CHECKER));
    copy.save()
}

/// For the key that an operator writes their own over. No bundle that is copied after that has the old one.
fn make_one_file(original: &Path, copy: &Path) -> std::io::Result<()> {
    let (files, link) = (Files::real(), unused(copy.with_extension("link")));
    files.system().link(&behind_links(original), &link)?;
    let renamed = files.rename(&link, copy);
    // To rename a file to another of its names does nothing.
    _ = files.remove(&link);
    renamed
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use rustix::fs::inotify;

    use super::*;
    use crate::config::{Ports, Size};
    use crate::keys::access::viewer_token;
    use crate::keys::{self, Credentials};

    #[test]
    fn a_key_that_an_operator_has_put_in_a_bundle_is_not_deleted() {
        let (home, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let mut config = Config::new(home.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::local()).unwrap();
        keys::make_missing(&config).unwrap();
        write_all(&config).unwrap();
        let file = |name| config.bundles_folder().join("0/keys").join(name);
        for name in ["store.key", "public.key"] {
            fs::write(file(name), "the only copy").unwrap();
        }
        write_all(&config).unwrap();
        assert_eq!(
            ["store.key", "public.key", "public.key.old-1"].map(|it| file(it).exists()),
            [true, false, true]
        );
    }

    #[test]
    fn a_ticket_key_that_is_written_over_the_clusters_is_in_every_bundle_at_once() {
        let (home, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let mut config = Config::new(home.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::local()).unwrap();
        keys::make_missing(&config).unwrap();
        write_all(&config).and_then(|()| write_all(&config)).unwrap();
        let own = keys::new_ticket_issuer().unwrap().checker().to_pem();
        fs::write(config.keys_folder().join(TICKET_CHECKER), &own).unwrap();
        for machine in config.machines() {
            let bundle =
                Config::load(&config.bundles_folder().join(format!("{}/cluster.toml", machine.0))).unwrap();
            assert_eq!(keys::public_ticket_key(&bundle).unwrap(), own);
            assert!(!bundle.keys_folder().join("tickets.link").exists());
        }
    }

    #[test]
    fn a_bundle_lacks_no_key_while_it_is_brought_up_to_date() {
        let (home, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let mut config = Config::new(home.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::local()).unwrap();
        keys::make_missing(&config).unwrap();
        write_all(&config).unwrap();
        let copies = config.bundles_folder().join("0/keys");
        let keys =
            Vec::from_iter(Files::real().list(&copies).unwrap().iter().map(|it| fs::File::open(it).unwrap()));
        // The ticket key has other names, so its count of links would not show that this one had gone.
        let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
        let removals = inotify::WatchFlags::DELETE | inotify::WatchFlags::MOVED_FROM;
        inotify::add_watch(&watcher, &copies, removals).unwrap();
        write_all(&config).unwrap();
        assert!(
            keys.len() > 3 && keys.iter().all(|it| it.metadata().unwrap().nlink() > 0),
            "a key was removed"
        );
        let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
        let mut removed = inotify::Reader::new(&watcher, &mut buffer);
        while let Ok(event) = removed.next() {
            assert_eq!(event.file_name(), Some(c"tickets.link"), "a key was removed");
        }
    }

    #[test]
    fn a_bundle_runs_its_own_parts_and_holds_no_other_secret() {
        let (home, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let mut config = Config::new(home.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::local()).unwrap();
        keys::make_missing(&config).unwrap();
        write_all(&config).unwrap();
        config.parts.get_mut(&"sim-0".parse().unwrap()).unwrap().machine = MachineId(9);
        write_all(&config).unwrap();

        let token = keys::operator_token(&config).unwrap();
        let secret = |name| fs::read_to_string(config.keys_folder().join(name)).unwrap();
        let secrets = [viewer_token(&token), token, secret("authority.key"), secret("tickets.key")];
        for machine in config.machines() {
            let bundle =
                Config::load(&config.bundles_folder().join(format!("{}/cluster.toml", machine.0))).unwrap();
            for (&part, post) in &config.parts {
                assert_eq!(
                    Credentials::load(&bundle.keys_folder(), part).is_ok(),
                    post.machine == machine,
                    "{part}"
                );
            }
            let has_gate = config.parts_on(machine).any(|part| matches!(part, Address::Gate(_)));
            assert_eq!(certificate::identity(&bundle).is_ok(), has_gate);
            assert!(keys::ticket_checker(&bundle).is_ok() && keys::operator_verifier(&bundle).is_ok());
            for file in fs::read_dir(bundle.keys_folder()).unwrap() {
                let text = fs::read_to_string(file.unwrap().path()).unwrap();
                assert!(secrets.iter().all(|secret| !text.contains(secret.trim())));
            }
        }
    }
}

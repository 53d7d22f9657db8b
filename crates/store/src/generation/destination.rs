//! Where a new generation's folders are to run. Their stamps say so, so that a copy which is tried out elsewhere takes a
//! name of its own, and a branch of the store. Where no place is known the real cluster does too, until its `claim`.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::home::Home;
use quayside_host::listen::is_meant_for_loopback;
use quayside_host::membership::Stamp;

pub(super) enum Destination<'a> {
    /// They will be renamed into this folder.
    Here(&'a Home),
    /// An operator will carry each from this folder to its host. If the old folders have been gathered here, it goes in its old
    /// one's place.
    TheirHosts(&'a Home),
}

impl Destination<'_> {
    /// In the stamps of the folders that have been prepared in `parts`.
    pub fn note(&self, config: &Config, parts: &Path) -> io::Result<()> {
        config.parts.iter().filter(|(part, _)| part.has_disk()).try_for_each(|(&part, post)| {
            let folder = parts.join(part.to_string());
            match self {
                Destination::Here(home) => Stamp::settle(&folder, &home.disk(part), post.host()),
                Destination::TheirHosts(old) => {
                    Stamp::bind(&folder, post.host(), &paths_for(part, config, old))
                }
            }
        })
    }

    /// What the operator must do, if nothing will tell the real cluster from a trial.
    pub fn claim_step(&self, config: &Config) -> anyhow::Result<Option<String>> {
        let is_known = match self {
            Destination::Here(_) => true,
            Destination::TheirHosts(old) => {
                config.parts.keys().any(|&part| !Stamp::paths_in(&old.disk(part)).is_empty())
            }
        };
        let has_its_own =
            Sharing::of(config, &StorePlace::of(config)?) == Sharing::Private && is_on_one_host(config);
        let step = "Once these folders have been carried elsewhere, nothing tells them from a trial's copies. So when the real \
            cluster has started there, run `quayside claim --config FILE` once. Until then its history is stored in a branch of \
            its own, and `status` exits 1.";
        Ok((!is_known && !has_its_own).then(|| step.into()))
    }
}

/// Where the old folder ran, if it says. One that is empty goes by the others, as a single folder that passed for an
/// original anywhere would vouch for all the copies that it met.
fn paths_for(part: Address, config: &Config, gathered: &Home) -> Vec<PathBuf> {
    let mut paths = Stamp::paths_in(&gathered.disk(part));
    if paths.is_empty() {
        let others = config.parts.keys().flat_map(|&other| Stamp::paths_in(&gathered.disk(other)));
        paths.extend(BTreeSet::from_iter(others.map(|path| path.with_file_name(part.to_string()))));
    }
    // The folder of a cluster on one computer may be here for good.
    let is_local = paths.is_empty() && is_on_loopback(config);
    if (is_on_one_host(config) || is_local) && !paths.contains(&gathered.disk(part)) {
        paths.push(gathered.disk(part));
    }
    paths
}

pub(super) fn is_on_loopback(config: &Config) -> bool {
    config.parts.values().all(|post| is_meant_for_loopback(post.host()))
}

pub(super) fn is_on_one_host(config: &Config) -> bool {
    BTreeSet::from_iter(config.parts.values().map(|post| post.host())).len() == 1
}

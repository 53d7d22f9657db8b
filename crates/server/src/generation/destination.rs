//! Where a new generation's folders are to run. Their stamps say so, so that a copy which is tried out elsewhere takes a
//! name of its own, and is refused the store.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::Address;

use crate::Config;
use crate::launcher::Home;
use crate::membership::Stamp;

pub(super) enum Destination<'a> {
    /// They will be renamed into this folder.
    Here(&'a Home),
    /// An operator will carry each to its host. If the old folders have been gathered in this one, it goes in its old one's place.
    TheirHosts(Option<&'a Home>),
}

impl Destination<'_> {
    /// In the stamps of the folders that have been prepared in `parts`.
    pub fn note(&self, config: &Config, parts: &Path) -> io::Result<()> {
        config.parts.iter().filter(|(part, _)| part.has_disk()).try_for_each(|(&part, post)| {
            let folder = parts.join(part.to_string());
            match self {
                Destination::Here(home) => Stamp::settle(&folder, &home.disk(part), post.host()),
                Destination::TheirHosts(None) => Stamp::bind(&folder, post.host(), &[]),
                Destination::TheirHosts(Some(old)) => {
                    Stamp::bind(&folder, post.host(), &paths_for(part, config, old))
                }
            }
        })
    }
}

/// None if no old folder says where it ran. One that is empty goes by the others, as a single folder that passed for an
/// original anywhere would vouch for all the copies that it met.
fn paths_for(part: Address, config: &Config, gathered: &Home) -> Vec<PathBuf> {
    let mut paths = Stamp::paths_in(&gathered.disk(part));
    if paths.is_empty() {
        let others = config.parts.keys().flat_map(|&other| Stamp::paths_in(&gathered.disk(other)));
        paths.extend(BTreeSet::from_iter(others.map(|path| path.with_file_name(part.to_string()))));
    }
    // The folder of a cluster on one host may have been moved here for good.
    if !paths.is_empty() && is_on_one_host(config) && !paths.contains(&gathered.disk(part)) {
        paths.push(gathered.disk(part));
    }
    paths
}

pub(super) fn is_on_one_host(config: &Config) -> bool {
    BTreeSet::from_iter(config.parts.values().map(|post| post.host())).len() == 1
}

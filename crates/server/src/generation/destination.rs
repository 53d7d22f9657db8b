//! Where a new generation's folders are to run. Their stamps say so, so that a copy which is tried out elsewhere takes a
//! name of its own, and is refused the store.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use crate::Config;
use crate::launcher::Home;
use crate::membership::Stamp;

pub(super) enum Destination<'a> {
    /// They will be renamed into this folder.
    Here(&'a Home),
    /// An operator will carry each to its host.
    TheirHosts,
}

impl Destination<'_> {
    /// In the stamps of the folders that have been prepared in `parts`.
    pub fn note(&self, config: &Config, parts: &Path) -> io::Result<()> {
        config.parts.iter().filter(|(part, _)| part.has_disk()).try_for_each(|(&part, post)| {
            let folder = parts.join(part.to_string());
            match self {
                Destination::Here(home) => Stamp::settle(&folder, &home.disk(part), post.host()),
                Destination::TheirHosts => Stamp::bind(&folder, post.host()),
            }
        })
    }
}

pub(super) fn is_on_one_host(config: &Config) -> bool {
    BTreeSet::from_iter(config.parts.values().map(|post| post.host())).len() == 1
}

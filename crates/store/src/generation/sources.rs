//! What a restore reads: the copies of one history, and whichever of the lost cluster's disks are left.

use std::path::PathBuf;

use quayside_host::Config;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::home::Home;

use super::Request;
use super::destination::is_on_loopback;
use crate::archive::{BranchId, Census, History, HistoryError, Whereabouts};

pub(super) struct Sources {
    /// All the copies as one, with their doubles, and with the notes of any archives in `old_parts`.
    pub history: History,
    pub census: Census,
    /// Those of the copies that were not named.
    pub found: Vec<StorePlace>,
    pub old_parts: Vec<PathBuf>,
}

impl Sources {
    /// The copies that are not named are read too, if every one of them is on this computer, in the folder that has been noted.
    pub fn open(request: &Request) -> Result<Sources, HistoryError> {
        let named = Sources::with(request, Vec::new())?;
        let folders: Option<Vec<_>> =
            named.census.unread.iter().map(|it| it.folder().map(StorePlace::Folder)).collect();
        // On another machine such a folder is missing, or is another archive's or another world's.
        let folders = folders.filter(|it| !it.is_empty() && are_of_no_later_cluster(it, &request.stores));
        let all = folders.and_then(|it| Sources::with(request, it).ok());
        Ok(all.filter(|it| it.census.unread.is_empty()).unwrap_or(named))
    }

    fn with(request: &Request, found: Vec<StorePlace>) -> Result<Sources, HistoryError> {
        let stores = [&request.stores[..], &found].concat();
        let owners = Vec::from_iter(stores.iter().filter_map(cluster_beside));
        let beside = owners.iter().map(|it| Home(it.beside("")).disks());
        let old_parts = Vec::from_iter(request.old_parts.iter().cloned().chain(beside));
        // A file that is not beside the store may be for new machines, so it counts only if none is.
        let file = owners.first().or(request.old_config.as_ref());
        let is_scattered = |it: &&Config| {
            StorePlace::of(it).is_ok_and(|store| Sharing::of(it, &store) == Sharing::Scattered)
        };
        let kept = file.filter(is_scattered).map_or(1, |it| it.layout.archives().count());
        let history = read_as_one(&stores, request.branch)?;
        let history = old_parts
            .iter()
            .fold(history, |history, parts| history.witnessed_by(parts))
            .with_doubles()?
            .minding_prunes()?;
        let mut census = history.census(kept)?;
        if let ([_], [owner]) = (&stores[..], &owners[..])
            && is_on_loopback(owner)
            && Whereabouts::is_with_every_archive(owner)
        {
            census.note_that_nothing_was_carried();
        }
        Ok(Sources { census, history, found, old_parts })
    }
}

/// A trial may have been run in the same folders since. Its copies go on from the named ones, and only their claims tell.
fn are_of_no_later_cluster(found: &[StorePlace], named: &[StorePlace]) -> bool {
    let holder = |place| {
        let claim = History::open(place).ok()?.claim().ok()??;
        Some((claim.generation, claim.cluster))
    };
    let named = Vec::from_iter(named.iter().filter_map(holder));
    found
        .iter()
        .map(holder)
        .all(|it| it.is_some_and(|it| named.iter().any(|ours| it == *ours || it.0 < ours.0)))
}

fn read_as_one(stores: &[StorePlace], branch: Option<BranchId>) -> Result<History, HistoryError> {
    let open = |place| History::open(place).map(History::passing_over_withheld_files);
    let mut copies = stores.iter().map(open).collect::<Result<Vec<_>, _>>()?;
    let forked = copies.iter().map(History::has_branches).collect::<Result<Vec<_>, _>>()?;
    for (copy, &has_branches) in copies.iter().zip(&forked) {
        match branch.filter(|_| has_branches || !forked.contains(&true)) {
            None => copy.check_is_settled()?,
            named => copy.choose(named)?,
        }
    }
    copies.remove(0).with_copies(copies)
}

/// The cluster whose file lies beside this store, and names it.
fn cluster_beside(store: &StorePlace) -> Option<Config> {
    let StorePlace::Folder(folder) = store else { return None };
    let config = Config::load(&Home(folder.parent()?.into()).config()).ok()?;
    StorePlace::of(&config).ok()?.within(folder)?.as_os_str().is_empty().then_some(config)
}

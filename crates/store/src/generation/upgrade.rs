//! Replaces a stopped cluster's folder by that of the next generation, in one step.
//!
//! The new folder is a [`Draft`] until the two are exchanged. A store outside them is written only after that, and a
//! second run delivers whatever the first did not.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_history::Branch;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::membership::{Found, Stamp, outdated};
use quayside_host::{Config, bundles, keys, misuse};
use quayside_world::{Rules, Tick};

use super::destination::{Destination, is_on_loopback, is_on_one_host};
use super::draft::Draft;
use super::stopped::Stopped;
use super::{Generation, readiness};
use crate::archive::{History, HistoryError, Hole, Kind, Outbox, StoredFile, Whereabouts, unless_lost};

/// How long a store that has failed is asked again, if nothing can be taken back from it.
const STORE_RETURNS_WITHIN: Duration = Duration::from_secs(5);

pub struct Upgrade<'a> {
    pub folder: &'a Path,
    pub shards: Option<u8>,
    pub replicas: Option<u8>,
    /// Even if nothing calls for a new generation.
    pub anew: bool,
    /// The folders are the live cluster's, though they have been copied here, so its store goes with them.
    pub take_over: bool,
    pub build: &'a str,
}

pub struct Upgraded {
    pub lineage: Lineage,
    pub opens_after: Tick,
    pub bodies: usize,
    pub account: String,
    /// The build that replays the history before, if this one cannot.
    pub earlier_build: Option<String>,
    /// Where the old disks are kept.
    pub old_parts: PathBuf,
    /// What the operator must do before the new cluster's history is the live one.
    pub claim_step: Option<String>,
    /// The history is on machines that are off, so nothing here shows whether the cluster has run since its folders were gathered.
    pub is_unchecked: bool,
}

/// Fails if any part's folder needs an upgrade.
pub fn check_is_current(home: &Home) -> anyhow::Result<()> {
    let disks = home.disks();
    let folders = match Files::real().list(&disks) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Vec::new()
        }
        listed => listed.with_context(|| misuse!("cannot read {}", disks.display()))?,
    };
    for folder in folders.iter().filter(|it| it.metadata().map_or(true, |it| it.is_dir())) {
        if let Found::Outdated(why) = Stamp::read(folder)? {
            return Err(outdated(folder, &why).into());
        }
    }
    Ok(())
}

impl Upgrade<'_> {
    /// None if there is nothing to do. `check` may refuse the cluster, once its folder is locked and before anything is written.
    pub fn run(&self, check: impl FnOnce(&Config) -> anyhow::Result<()>) -> anyhow::Result<Option<Upgraded>> {
        let config = Config::load(&Home(self.folder.into()).config())?;
        let old = Home(self.folder.canonicalize()?);
        let _locks = old.take_whole()?;
        anyhow::ensure!(
            !old.halt_marker().exists(),
            misuse!(
                "{} was stopped in the middle of a `change`; start it once, to settle that",
                old.0.display()
            )
        );
        check(&config)?;
        let mut draft = Draft::beside(&old)?;
        readiness::check_keys(&config)?;
        if check_is_current(&old).is_ok() && self.keeps_the_layout(&config) && !self.anew {
            // Archives that have lost their folders fail the check, and can be mended only from what is delivered.
            let delivered = self.finish_delivery(&old, &config);
            return readiness::check_disks(&old, &config).and(delivered).map(|()| None);
        }
        check_has_no_linked_disk(&old, &config)?;
        let store = StorePlace::of(&config)?;
        let _store = store.within(&old.0).map(|_| lock_store(&store, File::try_lock)).transpose()?;
        let built = self.build_in(&mut draft, &old, &config);
        let upgraded = built.and_then(|it| put_in_place(&draft, &old, &config, &it.lineage).map(|()| it));
        draft.discard();
        upgraded.map(Some)
    }

    /// For an earlier upgrade that was killed, or whose store failed, after its folder was in place.
    fn finish_delivery(&self, home: &Home, config: &Config) -> anyhow::Result<()> {
        let place = StorePlace::of(config)?;
        let ours = Stopped::open(home.disks(), config.layout)?.and_then(|stopped| stopped.lineage);
        let Some(ours) = ours.filter(|_| Sharing::of(config, &place) == Sharing::Shared) else {
            return Ok(());
        };
        let has_files = |outbox: &Outbox| outbox.files().is_ok_and(|it| !it.is_empty());
        let mut waiting = Vec::from_iter(outboxes(config, home).filter(has_files));
        if waiting.is_empty()
            && let Some(spare) =
                Files::real().list(&home.0)?.iter().map(|it| spare_outbox(it, &ours)).find(has_files)
            && let Some(store) = unless_lost(History::open(&place))?
            && spare.goes_beyond(&store)?
        {
            waiting.push(spare);
        } else if waiting.is_empty() {
            return Ok(());
        } else if ours.may_be_a_trial() {
            tracing::warn!(
                "the end of the last generation's history waits in the archives' folders; start them"
            );
            return Ok(());
        }
        let cannot = || {
            misuse!("{place} lacks the end of the history before the last upgrade; mend it, and try again")
        };
        let store = History::open(&place).with_context(cannot)?;
        // It may only stand in for a mount that is lost.
        anyhow::ensure!(store.claim()?.is_some() || !store.is_empty()?, cannot());
        self.check_claim(&store, Some(ours), home, config)?;
        waiting.iter().try_for_each(|it| it.check_follows(&store)).with_context(cannot)?;
        waiting.iter().try_for_each(|it| it.copy_to(&store)).with_context(cannot)?;
        hand_over(&store, config, home, &ours).with_context(cannot)
    }

    fn keeps_the_layout(&self, Config { layout, .. }: &Config) -> bool {
        self.shards.is_none_or(|it| it == layout.shards)
            && self.replicas.is_none_or(|it| it == layout.replicas)
    }

    fn build_in(&self, draft: &mut Draft, old: &Home, config: &Config) -> anyhow::Result<Upgraded> {
        let stopped = Stopped::open(old.disks(), config.layout)?.ok_or_else(|| {
            misuse!("no world has opened in {}; move that away, and start afresh", old.disks().display())
        })?;
        let mut kept = format!("parts.generation-{}", stopped.lineage.map_or(1, |it| it.generation));
        while old.0.join(&kept).symlink_metadata().is_ok() {
            kept.push('+');
        }
        let store_has_stayed = Whereabouts::store_has_stayed(config);
        let new = &draft.fill()?;
        fs::rename(new.disks(), new.0.join(&kept))
            .with_context(|| misuse!("{} holds no world that can be upgraded", old.0.display()))?;

        let mut config = Config { path: new.config(), ..config.clone() };
        // Any other name in the folder may be the operator's.
        let (place, scratch) = (StorePlace::of(&config)?, new.disks().join("scratch"));
        let store = History::create(&place)?;
        let is_shared = Sharing::of(&config, &place) == Sharing::Shared;
        if is_shared {
            self.check_claim(&store, stopped.lineage, old, &config)?;
            self.check_may_prune(&store, &config)?;
        } else if self.take_over && !(is_on_one_host(&config) && is_on_loopback(&config)) {
            check_are_no_leftovers(old, &config)?;
        }
        if let Some(ours) = stopped.lineage {
            self.check_is_live(&store, &ours).with_context(|| misuse!("cannot go on in {}", config.store))?;
        }
        let may_be_a_trial = !self.take_over
            && (may_be_copies(stopped.lineage, old, &config)
                || stopped.lineage.is_some_and(|ours| may_have_run_as_a_trial(&ours, old, &config)));
        let (ending, mut files, head) = stopped.read(&store, &scratch)?;
        fs::remove_dir_all(scratch)?;
        let account = ending.account.clone();
        let earlier_build = Rules::of(ending.header.rules).is_none().then(|| ending.header.build.clone());
        let generation = Generation::after(ending, None, may_be_a_trial, self.build)?;
        files.extend(generation.files.iter().cloned());
        // An earlier upgrade's may not have been delivered yet.
        for archive in config.layout.archives() {
            files.extend(Outbox::of(&old.disk(archive)).files_for(&store)?);
        }
        files.sort_by(|a, b| a.name.cmp(&b.name));
        files.dedup();
        let cannot = || misuse!("cannot go on in {}", config.store);
        store.check_takes(head, &files).with_context(cannot)?;
        if is_shared {
            check_reaches(&store, head.stored(), &files).with_context(cannot)?;
        } else if let Some(ours) = stopped.lineage.filter(|_| store_has_stayed && !self.take_over) {
            check_is_no_stand_in(&ours, &store, old, &config)?;
        }

        config.open_epoch();
        if self.keeps_the_layout(&config) {
            config.save_epoch()?;
        } else {
            anyhow::ensure!(
                !config.path.is_symlink(),
                misuse!(
                    "{} is a symbolic link, whose target cannot change in one step with the disks. Put a copy of the \
                     file in its place, upgrade, and link it again",
                    old.config().display()
                )
            );
            config.lay_out_anew(self.shards, self.replicas)?;
            config.save()?;
            keys::replace(&config, &[])?;
            link_new_keys(&config, old, new)?;
            if config.bundles_folder().exists() {
                bundles::write_all(&config)?;
            }
        }
        generation.prepare_disks(&config, &new.disks())?;
        config.enclose_moves(&new.disks())?;
        let stays = is_in_place(old, &config);
        let destination = if stays { Destination::Here(old) } else { Destination::TheirHosts(old) };
        destination.note(&config, &new.disks())?;
        let claim_step = destination.claim_step(&config)?;
        let (lineage, bodies) = (generation.genesis.lineage, generation.genesis.residents.players.len());
        outboxes(&config, new).try_for_each(|outbox| outbox.fill(&files))?;
        if is_shared {
            spare_outbox(&new.0.join(&kept), &lineage).fill(&files)?;
        } else if Sharing::of(&config, &place) == Sharing::Private {
            deliver_beside(&store, head.stored(), &files, &config, new, &lineage)?;
        }
        Whereabouts::note_for_all(&config, new, old)?;
        if let Err(error) = draft.keep_owners(&kept) {
            tracing::warn!(
                "the new folders cannot be given to the owners of the old, so they are yours: {error}"
            );
        }
        draft.sync()?;

        let (opens_after, old_parts) = (generation.tick(), self.folder.join(kept));
        let is_unchecked = !stays && Sharing::of(&config, &place) == Sharing::Scattered;
        Ok(Upgraded {
            lineage,
            opens_after,
            bodies,
            account,
            earlier_build,
            old_parts,
            claim_step,
            is_unchecked,
        })
    }

    /// It goes on from the live line. With `--take-over`, a branch that these folders have opened becomes that.
    fn check_is_live(&self, store: &History, ours: &Lineage) -> anyhow::Result<()> {
        let tree = store.tree()?;
        let is_own = |it: &&Branch| it.cluster == ours.cluster && !tree.live().has(it.line.tip());
        if tree.pointer.as_ref().is_some_and(|it| it.is_of(ours)) {
            return Ok(store.check_has_no_rival()?);
        } else if let Some(own) = tree.branches.iter().find(is_own) {
            anyhow::ensure!(
                self.take_over,
                "these folders are copies, whose history is in branch {}. If they are the live cluster's, add --take-over",
                own.line.tip()
            );
            store.hand_copy_to(ours, false)?;
        }
        Ok(())
    }

    /// The store takes the first `[history]` that it is offered. Snapshots of the machines pass for the original, and a
    /// trial's file may keep less than the original's. Only the operator knows which this is.
    fn check_may_prune(&self, store: &History, config: &Config) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.take_over || config.history.keeps_all() || !store.awaits_a_retention()?,
            misuse!(
                "`[history]` prunes the store {}, and the program that wrote that did not record whether it should. If this \
                 is the live cluster, add --take-over. For a trial, give it a `store` of its own",
                config.store
            )
        );
        Ok(())
    }

    /// A trial on a backup must not shut production out of its store.
    fn check_claim(
        &self,
        store: &History,
        ours: Option<Lineage>,
        old: &Home,
        config: &Config,
    ) -> anyhow::Result<()> {
        let (named, claim) = (ours.unwrap_or_default(), store.claim()?);
        if let Some(claim) = claim.as_ref().filter(|claim| {
            !claim.is_of(&named) && claim.generation >= named.generation || claim.world != named.world
        }) {
            return Err(misuse!("{}", claim.refuse(&named)).into());
        }
        if !self.take_over && may_be_copies(ours, old, config) {
            return Err(misuse!(
                "these folders may be copies, and the store {} is outside them. If they are the live cluster's, \
                 add --take-over. For a trial, give them a `store` of their own",
                config.store
            )
            .into());
        }
        Ok(())
    }
}

/// `upgrade` and `restore` leave their folders here after those have been carried to their machines. The archives' own copies of
/// the history would show that the cluster has gone on from them, but those are out of reach.
fn check_are_no_leftovers(old: &Home, config: &Config) -> anyhow::Result<()> {
    let folders = config.layout.replicas_of(Group::Control).map(|part| old.disk(part));
    let stamped = Vec::from_iter(folders.filter(|it| Stamp::lineage_in(it).is_some()));
    anyhow::ensure!(
        stamped.is_empty() || !stamped.iter().all(|it| Stamp::is_on_its_way(it)),
        misuse!(
            "the folders in {} are as the last `upgrade` or `restore` made them, and have never run, so they lack all that \
             the cluster has done since. Move them away, and gather every machine's parts there. If the cluster has not \
             run since, start it once",
            old.disks().display()
        )
    );
    Ok(())
}

/// Nothing tells a folder of the first format from its copies.
fn may_be_copies(ours: Option<Lineage>, old: &Home, config: &Config) -> bool {
    let is_copy = |part| Stamp::is_copy(&old.disk(part), config.parts[&part].host());
    ours.is_none() || config.layout.replicas_of(Group::Control).any(is_copy)
}

/// A store beside the cluster's file that has not been copied is the original's, though a copy is in the place of `parts/`.
fn check_is_no_stand_in(ours: &Lineage, store: &History, old: &Home, config: &Config) -> anyhow::Result<()> {
    let is_copy = |part: &Address| Stamp::is_copy(&old.disk(*part), config.parts[part].host());
    let copies = config.layout.replicas_of(Group::Control).filter(is_copy).count();
    let has_run_as_a_copy = match store.claim()? {
        Some(claim) if claim.generation == ours.generation => !claim.is_of(ours),
        _ => ours.has_been_copied(),
    };
    anyhow::ensure!(
        2 * copies < config.layout.replicas.into() && !has_run_as_a_copy,
        misuse!(
            "the folders in {} are copies, and the store beside them is still the original's. If they are the live \
             cluster's, add --take-over. For a trial, give them a `store` of their own",
            old.disks().display()
        )
    );
    Ok(())
}

/// Whether the cluster's folders are all on this computer, and where they belong. Others have been gathered, and will move again.
fn is_in_place(home: &Home, config: &Config) -> bool {
    let has_files = |part| home.disk(part).read_dir().is_ok_and(|mut files| files.next().is_some());
    let mut folders = config.parts.iter().filter(|(part, _)| part.has_disk() && has_files(**part));
    folders.all(|(&part, post)| Stamp::lineage_in_place(&home.disk(part), post.host()).is_some())
}

/// A copy that has run, or has been upgraded, no longer looks like one.
fn may_have_run_as_a_trial(ours: &Lineage, old: &Home, config: &Config) -> bool {
    let mut first_names = config.parts.keys().filter_map(|&part| Stamp::first_name_in(&old.disk(part)));
    ours.may_be_a_trial() || ours.has_been_copied() || first_names.any(|name| name != ours.cluster)
}

/// Keys that are named by a way which leads into the old folder have been made there, and would go with it.
fn link_new_keys(config: &Config, old: &Home, new: &Home) -> io::Result<()> {
    let keys = config.keys_folder().canonicalize()?;
    let Ok(way) = keys.strip_prefix(&old.0) else { return Ok(()) };
    let kept = new.0.join(way);
    fs::create_dir_all(&kept)?;
    for entry in fs::read_dir(&keys)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && !kept.join(entry.file_name()).try_exists()? {
            fs::hard_link(entry.path(), kept.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// The end of the old history is written once. It must not go to a folder that stands in for a lost mount.
fn check_reaches(store: &History, archived: Tick, on_their_way: &[StoredFile]) -> anyhow::Result<()> {
    let stored = [store.segments()?, store.ticks(Kind::Opening)?].concat();
    let excused = store.claim()?.map(|claim| claim.excused_through);
    let last = stored.iter().map(|&(tick, _)| tick).chain(excused).max().unwrap_or_default();
    anyhow::ensure!(
        last >= archived || on_their_way.iter().any(|file| file.name == Kind::Opening.name(archived)),
        "its history ends at tick {last}, and had reached {archived}. Put it back; if it is gone for good, start the \
         cluster and run `quayside claim` first"
    );
    Ok(())
}

/// Exchanges the folders, and then gives a store outside them the end of the old history. Until it has that, the only
/// copies are in the archives' folders, which an operator may replace. So if a folder does not take it, both steps are
/// undone. A write to a bucket that has failed may yet land, so a bucket is tried out first, and then nothing is undone.
fn put_in_place(draft: &Draft, home: &Home, config: &Config, ours: &Lineage) -> anyhow::Result<()> {
    // A cluster that started in the new folder would lose what it had acknowledged, if this were undone.
    let _locks = draft.home().take_whole()?;
    let place = StorePlace::of(config)?;
    if Sharing::of(config, &place) != Sharing::Shared {
        return draft.commit();
    }
    commit_and_store(draft, home, config, ours, &History::create(&place)?)
}

fn commit_and_store(
    draft: &Draft,
    home: &Home,
    config: &Config,
    ours: &Lineage,
    store: &History,
) -> anyhow::Result<()> {
    let (place, archive) = (&config.store, config.layout.archives().next().expect("there is one"));
    let files = Outbox::of(&draft.home().disk(archive)).files()?;
    let added = store.not_yet_stored(&files)?;
    let refusal =
        |error| misuse!("{place} does not take the end of the history ({error}); mend it, and try again");
    if !store.is_folder() {
        try_out(store, added.iter().map(|file| file.bytes.len()).sum()).map_err(refusal)?;
    }
    draft.commit()?;
    let put = || files.chunks(1).try_for_each(|file| store.put(file));
    let (mut stored, gives_up) = (put(), Instant::now() + STORE_RETURNS_WITHIN);
    while stored.is_err() && !store.is_folder() && Instant::now() < gives_up {
        std::thread::sleep(STORE_RETURNS_WITHIN / 10);
        stored = put();
    }
    let delivered = match stored {
        Err(error) if store.is_folder() && store.take_back(&added).is_ok() && draft.undo().is_ok() => {
            return Err(refusal(error).into());
        }
        stored => stored.and_then(|()| hand_over(store, config, home, ours)),
    };
    if let Err(error) = delivered {
        tracing::warn!(
            "the store has failed, and may lack the end of the old history. Run `quayside upgrade` again, or start the \
             archives, to deliver it. Keep their folders until the store has {}: {error}",
            files.last().map_or("the opening", |file| &file.name)
        );
    }
    Ok(())
}

/// With a file of this size that no reader looks at, and so may land at any time.
fn try_out(store: &History, bytes: usize) -> Result<(), HistoryError> {
    let name = format!("trial-{:016x}", fastrand::u64(..));
    let written = store.put(&[StoredFile { name: name.clone(), bytes: vec![0; bytes] }]);
    // Only `prune` needs the right to delete.
    let _ = store.delete(vec![name]);
    written
}

/// Gives the store the outboxes, and then to the new generation, which accepts no hole but those that are told of here.
/// The outboxes go last, as they are what shows a second run that there is more to do.
fn hand_over(store: &History, config: &Config, home: &Home, ours: &Lineage) -> Result<(), HistoryError> {
    let is_shared = StorePlace::of(config).is_ok_and(|it| Sharing::of(config, &it) == Sharing::Shared);
    outboxes(config, home).try_for_each(|outbox| outbox.copy_to(store))?;
    for Hole { after, through } in store.pass_on_to(ours)? {
        tracing::warn!("the earlier history lacks ticks {} to {through}", after.next());
    }
    // Before anyone can edit the file.
    if is_shared && store.awaits_a_retention()? {
        store.offer_retention(config.history)?;
    }
    outboxes(config, home).try_for_each(|outbox| outbox.deliver(store))
}

fn outboxes(config: &Config, home: &Home) -> impl Iterator<Item = Outbox> {
    config.layout.archives().map(|archive| Outbox::of(&home.disk(archive)))
}

/// One more, which stays with the old disks in case every archive's folder is replaced before the store has had theirs.
fn spare_outbox(old_parts: &Path, heir: &Lineage) -> Outbox {
    Outbox::of(&old_parts.join(format!("for-{}", heir.cluster)))
}

/// The store beside this copy of the cluster's file is the archives' own only if it has their history, and the cluster has no
/// other machine from which the folders may have been gathered. Otherwise the outboxes stay, for the archives to deliver.
fn deliver_beside(
    store: &History,
    archived: Tick,
    files: &[StoredFile],
    config: &Config,
    home: &Home,
    ours: &Lineage,
) -> Result<(), HistoryError> {
    if is_on_one_host(config) && check_reaches(store, archived, files).is_ok() {
        return hand_over(store, config, home, ours);
    }
    tracing::warn!(
        "the end of the old history is in the archives' new folders. They take it to the store beside their own \
         cluster.toml when they start, so keep them until then"
    );
    Ok(())
}

/// For `prune`. An upgrade that went through the store meanwhile could miss both the cut's opening and what it replaces.
pub fn hold_off_upgrades(store: &StorePlace) -> anyhow::Result<Option<File>> {
    lock_store(store, |folder| match folder.try_lock_shared() {
        // No upgrade goes through a store that it cannot lock.
        Err(TryLockError::Error(error)) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
        locked => locked,
    })
}

fn lock_store(
    store: &StorePlace,
    lock: fn(&File) -> Result<(), TryLockError>,
) -> anyhow::Result<Option<File>> {
    let StorePlace::Folder(folder) = store else { return Ok(None) };
    let locked = File::open(folder).map_err(TryLockError::Error).and_then(|file| lock(&file).map(|()| file));
    match locked {
        Ok(file) => Ok(Some(file)),
        Err(TryLockError::Error(error)) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(TryLockError::WouldBlock) => {
            Err(misuse!("`prune` and `upgrade` cannot work on {store} at once; wait for the other to end")
                .into())
        }
        Err(TryLockError::Error(error)) => {
            Err(misuse!("cannot lock {store}, which keeps `prune` and `upgrade` apart: {error}").into())
        }
    }
}

/// Only what is in the folder can be exchanged in one step, so the new disks would not be where the links lead.
fn check_has_no_linked_disk(home: &Home, config: &Config) -> anyhow::Result<()> {
    let disks = config.parts.keys().flat_map(|&part| [home.disk(part), home.disk(part).join("log")]);
    let Some(link) = [home.disks()].into_iter().chain(disks).find(|it| it.is_symlink()) else {
        return Ok(());
    };
    Err(misuse!(
        "{} is a symbolic link, and the new disks would not be where it leads. Move its folder here in its place, \
         upgrade, and move the new one back",
        link.display()
    )
    .into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quayside_host::config::{Ports, Size};

    use super::*;
    use crate::archive::FolderStore;

    #[test]
    fn a_store_whose_lock_fails_is_not_taken_for_locked() {
        let folder = tempfile::tempdir().unwrap();
        let fails = |_: &File| Err(TryLockError::Error(rustix::io::Errno::NOLCK.into()));
        assert!(lock_store(&StorePlace::Folder(folder.path().into()), fails).is_err());
    }

    /// The bucket is a folder in which nothing can be written through a link that leads nowhere.
    #[test]
    fn nothing_is_taken_back_from_a_bucket_as_the_write_that_failed_may_yet_land() {
        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let (home, bucket) = (Home(top.path().join("show")), top.path().join("bucket"));
        let mut config = Config::new(home.config(), size.layout());
        config.place(size, Ports::on_hosts(&["a"; 4].map(String::from), 7000)).unwrap();
        let store = History::over(Arc::new(FolderStore::open(Files::real(), &bucket).unwrap())).unwrap();
        std::os::unix::fs::symlink("nowhere", bucket.join(Kind::Opening.folder())).unwrap();
        fs::create_dir(&home.0).unwrap();
        let (mut draft, archive) = (Draft::beside(&home).unwrap(), config.layout.archives().next().unwrap());
        let files =
            [Kind::Segment, Kind::Opening].map(|it| StoredFile { name: it.name(Tick(300)), bytes: vec![1] });
        Outbox::of(&draft.fill().unwrap().disk(archive)).fill(&files).unwrap();

        commit_and_store(&draft, &home, &config, &Lineage::default(), &store).unwrap();
        assert!(bucket.join(&files[0].name).exists());
        assert!(Outbox::of(&home.disk(archive)).files().unwrap() == files);
    }
}

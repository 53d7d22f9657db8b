//! The folder or bucket that a broadcast goes to.

use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use object_store::{Attribute, Attributes, PutMode, PutOptions};
use quayside_archive::broadcast::{REEL_TICKS, Take};
use quayside_cluster::protocol::lineage::WorldId;
use quayside_host::config::StorePlace;
use quayside_host::misuse;
use quayside_wire::broadcast::{Clip, VenuePlan};
use quayside_world::Tick;

use super::Index;
use crate::archive::s3_guard::SentOnce;
use crate::archive::{History, HistoryError};

const INDEX: &str = "index.json";
/// More clips than are written between the emptying of a place and the next look at its index.
const LATEST_CLIPS: usize = 8;
const INDEX_TRIES: u32 = 12;
const INDEX_REST: Duration = Duration::from_millis(100);
const FOR_EVER: &str = "max-age=31536000, immutable";
const FOR_A_MOMENT: &str = "max-age=0, s-maxage=1";

pub struct Outlet {
    store: History,
    /// The last venue that is known to be there.
    venue: Option<u64>,
}

impl Outlet {
    /// How many takes to give [`Outlet::put`] at most. Their requests are out at once.
    pub(super) const BATCH: usize = 30;

    pub fn open(place: &StorePlace) -> anyhow::Result<Outlet> {
        match History::create(place) {
            // Its words would call this place the history.
            Err(HistoryError::Open(_, error)) => Err(error.into()),
            store => Ok(Outlet { store: store?, venue: None }),
        }
    }

    pub fn index(&self) -> anyhow::Result<Option<Index>> {
        let index = self.store.wait(self.store.get(INDEX))?.map(|bytes| serde_json::from_slice(&bytes));
        if index.is_none() {
            self.store.wait(self.store.confirm_absence(INDEX))?;
        }
        index
            .transpose()
            .with_context(|| misuse!("its {INDEX} is not a broadcast's; give the broadcast an empty place"))
    }

    /// None also if the place was emptied while that index was on its way. It then lacks its first clip, and one of the latest.
    /// One lost file is no sign of that, and nor is the expiry of old ones.
    pub(super) fn index_unless_emptied(&self) -> anyhow::Result<Option<Index>> {
        let Some(index) = self.index()? else { return Ok(None) };
        Ok((!self.was_emptied(&index)?).then_some(index))
    }

    pub(super) fn was_emptied(&self, index: &Index) -> anyhow::Result<bool> {
        let mut clips = index.shows.iter().flat_map(|show| {
            (1..=show.through.since(show.after) / Clip::TICKS).map(|nth| show.after + nth * Clip::TICKS)
        });
        let is_there = async |last| match self.store.exists(&index.clip_name(last)).await? {
            true => Ok(true),
            false => self.store.confirm_absence(&index.clip_name(last)).await.map(|()| false),
        };
        let (first, latest) = (clips.next(), Vec::from_iter(clips.rev().take(LATEST_CLIPS)));
        let lacks_any = |clips: &[_]| {
            anyhow::Ok(
                self.store.wait(try_join_all(clips.iter().map(|&last| is_there(last))))?.contains(&false),
            )
        };
        Ok(lacks_any(first.as_slice())? && lacks_any(&latest)?)
    }

    /// Whether `ours` may take the place of `there`, which ends earlier. That is so if a slow twin has put an older index back,
    /// and not if ours is of another folder, such as the one under a share's mount point.
    pub(super) fn bears_out(&self, ours: &Index, there: &Index) -> anyhow::Result<bool> {
        for show in ours.shows.iter().filter(|show| show.through > there.through) {
            let first = show.after.max(there.through) + Clip::TICKS;
            for last in first.through(show.through).step_by(Clip::TICKS as usize) {
                if !self.store.wait(self.store.exists(&ours.clip_name(last)))? {
                    return Ok(false);
                }
            }
        }
        Ok(ours.after == there.after)
    }

    /// For a place that says that it has no index. A bucket that says so falsely still refuses this.
    pub(super) fn create_index(&self, index: &Index) -> anyhow::Result<()> {
        let options = options(PutMode::Create, "application/json", FOR_A_MOMENT);
        Ok(self.store.wait(self.store.put_with(INDEX, &serde_json::to_vec(index)?, options))?)
    }

    /// A bucket may take only one write a second for each name. Another archive may get further while this one waits its
    /// turn, so the index is sent again only if it has not been overtaken.
    pub(super) fn put_index(&self, index: &Index) -> anyhow::Result<()> {
        let (bytes, mut tries) = (serde_json::to_vec(index)?, 1..INDEX_TRIES);
        let mut options = options(PutMode::Overwrite, "application/json", FOR_A_MOMENT);
        options.extensions.insert(SentOnce);
        while let Err(error) = self.store.wait(self.store.put_with(INDEX, &bytes, options.clone())) {
            tries.next().ok_or(error)?;
            thread::sleep(INDEX_REST);
            if self.index()?.is_some_and(|now| now == *index || now.through > index.through) {
                break;
            }
        }
        Ok(())
    }

    /// Deletes the clips up to `cut`, where `world`'s history now begins. Gives how many there were.
    pub fn prune(&self, world: WorldId, cut: Tick) -> anyhow::Result<usize> {
        let (cut, mut tries) = (cut - cut.0 % REEL_TICKS, 0..INDEX_TRIES);
        let index = loop {
            let index = self.index()?.with_context(|| misuse!("it holds no broadcast"))?;
            index.check_against(&Index::new(world, index.topics.clone(), cut))?;
            if index.pruned >= Some(cut) {
                break index;
            }
            tries
                .next()
                .context("its archives keep putting the old index back; are they of an earlier release?")?;
            self.put_index(&index.pruned_through(Some(cut)))?;
            // An archive may have read the index just before that, and be about to write its own.
            thread::sleep(INDEX_REST * INDEX_TRIES);
        };
        let (named, mut deleted) = (index.folders.iter().map(|it| format!("clips/{}", it.name)), 0);
        for folder in named.chain(["clips".into()]) {
            let clips = self.store.wait(self.store.list(&folder, ".bin"))?.into_iter();
            let names = Vec::from_iter(clips.filter(|it| it.0 <= cut.0).map(|it| it.1.location.to_string()));
            deleted += names.len();
            self.store.delete(names)?;
        }
        Ok(deleted)
    }

    /// For the page's files, which may change.
    pub fn replace(&self, name: &str, content_type: &'static str, bytes: &[u8]) -> anyhow::Result<()> {
        let options = options(PutMode::Overwrite, content_type, FOR_A_MOMENT);
        Ok(self.store.wait(self.store.put_with(name, bytes, options))?)
    }

    pub(super) fn put(&mut self, index: &Index, takes: &[Take]) -> anyhow::Result<()> {
        let (mut files, mut known) = (Vec::new(), self.venue);
        for (take, (clip, venue)) in takes.iter().filter_map(|take| Some((take, take.files.as_ref()?))) {
            if known.replace(venue.hash) != Some(venue.hash) {
                files.push((VenuePlan::file_name(venue.hash), &venue.bytes));
            }
            files.push((index.name_for(take), clip));
        }
        self.store.wait(try_join_all(files.iter().map(|(name, bytes)| self.create(name, bytes))))?;
        self.venue = known;
        Ok(())
    }

    async fn create(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let options = options(PutMode::Create, "application/octet-stream", FOR_EVER);
        if let Err(error) = self.store.put_with(name, bytes, options).await {
            // Another writer was quicker, or an answer was lost.
            let there = self.store.get(name).await?.ok_or(error)?;
            ensure!(there == bytes, "{name} is there already, and differs from ours");
        }
        Ok(())
    }
}

fn options(mode: PutMode, content_type: &'static str, caching: &'static str) -> PutOptions {
    let attributes =
        Attributes::from_iter([(Attribute::ContentType, content_type), (Attribute::CacheControl, caching)]);
    PutOptions { mode, attributes, ..PutOptions::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_that_cannot_be_opened_is_not_called_the_history() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let said =
            format!("{:#}", Outlet::open(&StorePlace::Folder(file.path().join("live"))).err().unwrap());
        assert!(said.contains("os error") && !said.contains("history"), "{said}");
    }

    #[test]
    fn an_index_that_a_bucket_has_put_off_is_sent_again_unless_it_has_been_overtaken() {
        let index = |through| Index {
            through: Tick(through),
            ..Index::new(Default::default(), Default::default(), Default::default())
        };
        for (there, stays) in [(30, 60), (90, 90)] {
            let bucket = crate::archive::tests::buckets::Bucket::default();
            let outlet = Outlet { store: bucket.open("live"), venue: None };
            outlet.put_index(&index(there)).unwrap();
            *bucket.puts_off.lock().unwrap() = 1;
            outlet.put_index(&index(60)).unwrap();
            assert_eq!(outlet.index().unwrap(), Some(index(stays)));
        }
    }

    #[test]
    fn an_index_that_a_bucket_denies_having_in_its_listing_too_is_not_replaced() {
        let bucket = crate::archive::tests::buckets::Bucket::default();
        let outlet = Outlet { store: bucket.open("live"), venue: None };
        let blank = Index::new(Default::default(), Default::default(), Default::default());
        let index = Index { through: Tick(900), ..blank.clone() };
        outlet.create_index(&index).unwrap();
        (*bucket.denies.lock().unwrap(), *bucket.hides.lock().unwrap()) = (Some("live"), true);
        assert!(outlet.index().unwrap().is_none() && outlet.create_index(&blank).is_err());
        *bucket.denies.lock().unwrap() = None;
        assert_eq!(outlet.index().unwrap(), Some(index));
    }

    #[test]
    fn a_bucket_that_denies_having_files_which_it_lists_is_not_taken_for_emptied() {
        let bucket = crate::archive::tests::buckets::Bucket::default();
        let mut outlet = Outlet { store: bucket.open("live"), venue: None };
        assert_eq!(outlet.index_unless_emptied().unwrap(), None);
        let files = Some((b"clip".into(), VenuePlan::of(&quayside_world::Venue::plaza()).into()));
        let mut index = Index::new(Default::default(), Default::default(), Default::default());
        let schedule = quayside_wire::Schedule { tick: index.after, starts: Default::default() };
        let take = Take { last: index.after + Clip::TICKS, schedule, is_in_a_break: false, files };
        index.add(&take);
        outlet.put(&index, &[take]).and_then(|()| outlet.put_index(&index)).unwrap();
        for denied in ["live/index.json", "live/clips", "live"] {
            *bucket.denies.lock().unwrap() = Some(denied);
            let said = outlet.index_unless_emptied().unwrap_err().to_string();
            assert!(said.contains("lists"), "{said}");
        }
    }
}

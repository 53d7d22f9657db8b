//! The folder or bucket that a broadcast goes to.

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use object_store::{Attribute, Attributes, PutMode, PutOptions};
use quayside_archive::broadcast::Take;
use quayside_wire::broadcast::{Clip, VenuePlan};

use super::Index;
use crate::archive::{History, HistoryError, StorePlace};
use crate::misuse;

const INDEX: &str = "index.json";
/// More clips than are written between the emptying of a place and the next look at its index.
const LATEST_CLIPS: usize = 8;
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
        let mut clips = index.shows.iter().flat_map(|show| {
            (1..=show.through.since(show.after) / Clip::TICKS).map(|nth| show.after + nth * Clip::TICKS)
        });
        let is_there = async |last| match self.store.exists(&Clip::file_name(last)).await? {
            true => Ok(true),
            false => self.store.confirm_absence(&Clip::file_name(last)).await.map(|()| false),
        };
        let (first, latest) = (clips.next(), Vec::from_iter(clips.rev().take(LATEST_CLIPS)));
        let lacks_any = |clips: &[_]| {
            anyhow::Ok(
                self.store.wait(try_join_all(clips.iter().map(|&last| is_there(last))))?.contains(&false),
            )
        };
        let is_emptied = lacks_any(first.as_slice())? && lacks_any(&latest)?;
        Ok((!is_emptied).then_some(index))
    }

    /// Whether `ours` may take the place of `there`, which ends earlier. That is so if a slow twin has put an older index back,
    /// and not if ours is of another folder, such as the one under a share's mount point.
    pub(super) fn bears_out(&self, ours: &Index, there: &Index) -> anyhow::Result<bool> {
        for show in ours.shows.iter().filter(|show| show.through > there.through) {
            let first = show.after.max(there.through) + Clip::TICKS;
            for last in first.through(show.through).step_by(Clip::TICKS as usize) {
                if !self.store.wait(self.store.exists(&Clip::file_name(last)))? {
                    return Ok(false);
                }
            }
        }
        Ok(ours.after == there.after)
    }

    pub(super) fn put_index(&self, index: &Index) -> anyhow::Result<()> {
        self.replace(INDEX, "application/json", &serde_json::to_vec(index)?)
    }

    /// For files that may change: the index, and the page.
    pub fn replace(&self, name: &str, content_type: &'static str, bytes: &[u8]) -> anyhow::Result<()> {
        let options = options(PutMode::Overwrite, content_type, FOR_A_MOMENT);
        Ok(self.store.wait(self.store.put_with(name, bytes, options))?)
    }

    pub(super) fn put(&mut self, takes: &[Take]) -> anyhow::Result<()> {
        let (mut files, mut known) = (Vec::new(), self.venue);
        for (last, (clip, venue)) in takes.iter().filter_map(|take| Some((take.last, take.files.as_ref()?))) {
            if known.replace(venue.hash) != Some(venue.hash) {
                files.push((VenuePlan::file_name(venue.hash), &venue.bytes));
            }
            files.push((Clip::file_name(last), clip));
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
    fn a_bucket_that_denies_having_files_which_it_lists_is_not_taken_for_emptied() {
        let bucket = crate::archive::tests::buckets::Bucket::default();
        let mut outlet = Outlet { store: bucket.open("live"), venue: None };
        assert_eq!(outlet.index_unless_emptied().unwrap(), None);
        let files = Some((b"clip".into(), VenuePlan::of(&quayside_world::Venue::plaza()).into()));
        let mut index = Index::new(Default::default(), Default::default(), Default::default());
        let take =
            Take { last: index.after + Clip::TICKS, time: Default::default(), is_in_a_break: false, files };
        index.add(&take);
        outlet.put(&[take]).and_then(|()| outlet.put_index(&index)).unwrap();
        for denied in ["live/index.json", "live/clips", "live"] {
            *bucket.denies.lock().unwrap() = Some(denied);
            let said = outlet.index_unless_emptied().unwrap_err().to_string();
            assert!(said.contains("lists"), "{said}");
        }
    }
}

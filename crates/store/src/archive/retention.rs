//! The `[history]` setting that a shared store's own cluster has given it. A trial from snapshots of the machines cannot be told
//! from the real cluster, and its file may ask for less to be kept. So an archive's file can make the store keep more, and only
//! an operator's command can make it keep less. See `journal/bugs/bug-a-trial-prunes-the-real-store.md`.

use std::time::Duration;

use object_store::PutMode;
use quayside_host::config::{Age, Retention};
use serde::{Deserialize, Serialize};

use super::history::date_of;
use super::{History, HistoryError, Kind, sealed, unless_lost};

const NAME: &str = "retention.json";

#[derive(Serialize, Deserialize)]
struct Record {
    history: Retention,
}

impl History {
    /// Until there is a sound record, all is kept.
    pub(super) fn agreed_retention(&self) -> Result<Retention, HistoryError> {
        Ok(self.recorded_retention()?.unwrap_or_default())
    }

    /// Whether it has history, and no word of how much of that is to be kept. An earlier release recorded none.
    pub(crate) fn awaits_a_retention(&self) -> Result<bool, HistoryError> {
        Ok(self.recorded_retention()?.is_none() && !self.is_empty()?)
    }

    /// On an operator's word. They may be giving it because the store is full, and its reserve is for just that.
    pub fn agree_to(&self, retention: Retention) -> Result<(), HistoryError> {
        let bytes = sealed::write(&Record { history: retention });
        let put = || self.wait(self.put_with(NAME, &bytes, PutMode::Overwrite.into()));
        put().or_else(|_| self.give_up_reserve().and_then(|()| put()))
    }

    /// For an archive of the live cluster, with what its file says. A store that has no record is new, or has just been taken
    /// over from an earlier release, perhaps by a trial. It takes no `keep_for` that that release cannot have been going by.
    pub(crate) fn offer_retention(&self, own: Retention) -> Result<(), HistoryError> {
        let recorded = self.recorded_retention()?;
        let agreed = match (recorded, own.keep_for) {
            (Some(recorded), _) => recorded.or_more(own),
            // Pruning lags by far less than the age itself.
            (None, Some(Age(age))) if self.kept_before_the_last_opening()? / 2 > age => {
                Retention { keep_for: None, ..own }
            }
            (None, _) => own,
        };
        if recorded == Some(agreed) { Ok(()) } else { self.agree_to(agreed) }
    }

    /// How old the oldest segment was while the generation before still ran. Its last segments may have been written long
    /// after that, by the upgrade, so this goes by its last checkpoint.
    fn kept_before_the_last_opening(&self) -> Result<Duration, HistoryError> {
        let opened = self.ticks(Kind::Opening)?.last().map_or(0, |it| it.0.0);
        let checkpoints = self.wait(self.list(Kind::Checkpoint.folder(), ".bin"))?;
        let ran_at = checkpoints.iter().rfind(|it| it.0 < opened).map(|it| date_of(&it.1));
        let oldest = self.segment_dates()?.first().map(|it| it.1);
        Ok(ran_at.zip(oldest).map_or(Duration::ZERO, |(ran_at, oldest)| ran_at.since(oldest)))
    }

    fn recorded_retention(&self) -> Result<Option<Retention>, HistoryError> {
        match self.wait(self.checked(NAME, sealed::read)) {
            Err(HistoryError::Hole(_)) => Ok(None),
            read => Ok(Some(unless_lost(read)?.map(|it: Record| it.history).unwrap_or_default())),
        }
    }
}

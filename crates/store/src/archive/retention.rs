//! The `[history]` setting that a shared store's own cluster has given it. A trial from snapshots of the machines cannot be told
//! from the real cluster, and its file may ask for less to be kept. So an archive's file can make the store keep more, and only
//! an operator's command can make it keep less. See `journal/bugs/bug-a-trial-prunes-the-real-store.md`.

use object_store::PutMode;
use quayside_host::config::Retention;
use serde::{Deserialize, Serialize};

use super::{History, HistoryError, sealed, unless_lost};

const NAME: &str = "retention.json";

#[derive(Serialize, Deserialize)]
struct Record {
    history: Retention,
}

impl History {
    /// If the record is lost or damaged, all is kept.
    pub(super) fn agreed_retention(&self) -> Result<Retention, HistoryError> {
        Ok(self.recorded_retention()?.unwrap_or_default())
    }

    /// On an operator's word.
    pub fn agree_to(&self, retention: Retention) -> Result<(), HistoryError> {
        self.wait(self.put_with(
            NAME,
            &sealed::write(&Record { history: retention }),
            PutMode::Overwrite.into(),
        ))
    }

    /// For an archive of the live cluster, with what its file says. That is taken as it is if the cluster has just begun
    /// this history, or if an earlier release, which kept no record, has pruned it.
    pub(super) fn offer_retention(&self, own: Retention, has_begun: bool) -> Result<(), HistoryError> {
        let recorded = self.recorded_retention()?;
        let agreed = match recorded {
            Some(recorded) => recorded.or_more(own),
            None if has_begun || self.cut()?.is_some() => own,
            None => Retention::default(),
        };
        if recorded == Some(agreed) { Ok(()) } else { self.agree_to(agreed) }
    }

    fn recorded_retention(&self) -> Result<Option<Retention>, HistoryError> {
        match self.wait(self.checked(NAME, sealed::read)) {
            Err(HistoryError::Hole(_)) => Ok(None),
            read => Ok(Some(unless_lost(read)?.map(|it: Record| it.history).unwrap_or_default())),
        }
    }
}

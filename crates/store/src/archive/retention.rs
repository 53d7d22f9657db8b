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
    /// Until there is a sound record, all is kept.
    pub(super) fn agreed_retention(&self) -> Result<Retention, HistoryError> {
        Ok(self.recorded_retention()?.unwrap_or_default())
    }

    /// On an operator's word. They may be giving it because the store is full, and its reserve is for just that.
    pub fn agree_to(&self, retention: Retention) -> Result<(), HistoryError> {
        let bytes = sealed::write(&Record { history: retention });
        let put = || self.wait(self.put_with(NAME, &bytes, PutMode::Overwrite.into()));
        put().or_else(|_| self.give_up_reserve().and_then(|()| put()))
    }

    /// For an archive of the live cluster, with what its file says. A store that has no record is new, or has just been taken
    /// over from an earlier release by an operator's command. It is given that setting as it is.
    pub(super) fn offer_retention(&self, own: Retention) -> Result<(), HistoryError> {
        let recorded = self.recorded_retention()?;
        let agreed = recorded.map_or(own, |it| it.or_more(own));
        if recorded == Some(agreed) { Ok(()) } else { self.agree_to(agreed) }
    }

    fn recorded_retention(&self) -> Result<Option<Retention>, HistoryError> {
        match self.wait(self.checked(NAME, sealed::read)) {
            Err(HistoryError::Hole(_)) => Ok(None),
            read => Ok(Some(unless_lost(read)?.map(|it: Record| it.history).unwrap_or_default())),
        }
    }
}

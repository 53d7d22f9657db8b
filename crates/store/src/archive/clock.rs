//! A bucket or a share dates its files by a clock of its own, so their age can be told only by that clock.

use std::time::Duration;

use quayside_wire::Time;

use super::history::date_of;
use super::{History, HistoryError};

const FOLDER: &str = "clock";

impl History {
    /// The time by which history must have been made to be so old. `now` is this machine's, which may be ahead of the store's.
    pub fn cutoff(&self, now: Time, age: Duration) -> Result<Time, HistoryError> {
        let reached = match self.date_of_a_new_file()? {
            Some(date) => date,
            // The uptimes that are noted there still have to bear an age out.
            None if self.is_folder() => now,
            None => self.segment_dates()?.last().map_or_else(Time::default, |&(_, date)| date),
        };
        Ok(now.min(reached) - age)
    }

    /// None if the store takes no file, as when it is full.
    fn date_of_a_new_file(&self) -> Result<Option<Time>, HistoryError> {
        let name = format!("{FOLDER}/{}.now", fastrand::u64(..));
        if let Err(error) = self.wait(self.put_with(&name, &[], Default::default())) {
            tracing::warn!("cannot read the store's clock: {error}");
        }
        // With any that an earlier command has left.
        let probes = self.wait(self.list(FOLDER, ".now"))?;
        probes.iter().try_for_each(|(_, file)| self.delete_if_there(file.location.as_ref()))?;
        Ok(probes.iter().find(|(_, file)| file.location.as_ref() == name).map(|(_, file)| date_of(file)))
    }
}

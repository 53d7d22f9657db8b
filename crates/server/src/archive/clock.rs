//! A bucket dates its files by a clock of its own, so their age can be told only by that clock.

use std::time::Duration;

use quayside_wire::Time;

use super::history::date_of;
use super::{History, HistoryError, StoredFile};

const FOLDER: &str = "clock";

impl History {
    /// The time by which history must have been made to be so old. `now` is this machine's, which may be ahead of a bucket's.
    pub fn cutoff(&self, now: Time, age: Duration) -> Result<Time, HistoryError> {
        Ok(if self.is_folder() { now } else { now.min(self.time_in_the_bucket()?) } - age)
    }

    /// A time that the bucket's clock has reached: the date that it gives a new, empty file. If it takes none, as when it is
    /// full, that of its newest segment.
    fn time_in_the_bucket(&self) -> Result<Time, HistoryError> {
        let probe = StoredFile { name: format!("{FOLDER}/{}.now", fastrand::u64(..)), bytes: Vec::new() };
        if let Err(error) = self.wait(self.put_with(&probe.name, &probe.bytes, Default::default())) {
            tracing::warn!(
                "the bucket's clock cannot be read, so ages count back from its newest segment: {error}"
            );
        }
        // With any that an earlier command has left.
        let probes = Vec::from_iter(self.wait(self.list(FOLDER, ".now"))?.into_iter().map(|(_, file)| file));
        self.delete(probes.iter().map(|file| file.location.to_string()).collect())?;
        let last_segment = self.segment_dates()?.last().map(|&(_, date)| date);
        Ok(probes.iter().map(date_of).chain(last_segment).max().unwrap_or_default())
    }
}

//! How far an idle crowd has got. Its segments are left out, though bodies may be moving and a show's rules running. So the latest
//! is kept in one file, which is overwritten, just as it would have been stored. Only `restore` reads it, and makes it history's last.

use object_store::PutMode;
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_world::Tick;

use super::stored::damaged;
use super::{History, HistoryError, StoredFile, Unpacked, unless_lost};

const NAME: &str = "doubles/idle";

impl History {
    /// History is whole without it, so a failure holds nothing up.
    pub(super) fn note_idle_end(&self, segment: &StoredFile) {
        if let Err(error) = self.wait(self.put_with(NAME, &segment.bytes, PutMode::Overwrite.into())) {
            tracing::debug!(%error, "cannot note how far idle ticks have got");
        }
    }

    /// From now on the latest that any copy has is read as a segment, if it goes on from history's last file. Nothing is written.
    pub fn with_idle_end(mut self) -> Result<History, HistoryError> {
        let end = self.end()?;
        // A checkpoint beyond the end tells of an upload that was cut short, or of a loss. That is judged by the segments alone.
        if self.checkpoints()?.last().is_some_and(|it| it.0 > end) {
            return Ok(self);
        }
        let (link, mut latest) = (self.link_through(end)?, None);
        let check = |bytes: &[u8]| {
            let (previous, idle, segment) = Unpacked::of(bytes)?.segment()?;
            let last: Tick =
                segment.entries.last().ok_or_else(|| damaged("it has no ticks"))?.tick_events.tick;
            let follows = (idle.map_or(last - SEGMENT_TICKS, |it| it.after), Some(previous));
            Ok((follows == (end, link)).then(|| (last, bytes.to_vec())))
        };
        for copy in self.copies() {
            latest = latest.max(unless_lost(copy.wait(copy.checked(NAME, check)))?.flatten());
        }
        self.doubles.extend(latest);
        Ok(self)
    }

    /// Fails if the cluster has since stored a segment, which leaves that one out.
    pub(crate) fn check_idle_end_is_last(&self) -> Result<(), HistoryError> {
        let Some(&last) = self.doubles.keys().next_back() else { return Ok(()) };
        let next = self.segments()?.into_iter().find(|it| it.0 > last);
        match next.map(|it| self.predecessor_of(it.0)).transpose()?.flatten() {
            Some((follows, _)) if follows < last => {
                Err(HistoryError::Fork("it has gone on meanwhile".into()))
            }
            _ => Ok(()),
        }
    }
}

//! The tick and the time from which restores count the ticks that they skip. It is the start of the world, or its last
//! restore, and no stop, upgrade, switch or prune moves it. So of two restores from one store, the later starts further on.

use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_wire::Schedule;

use crate::archive::{History, HistoryError, Kind, Opening, Stretch, Unpacked, unless_lost};

/// Of a history that ends with these stretches. If the file that has it is lost, a later start stands in.
pub(super) fn origin(history: &History, stretches: &[Stretch]) -> Result<Option<Schedule>, HistoryError> {
    // An upgrade goes on at the next checkpoint's tick.
    let is_a_restores = |opening: &Opening| opening.tick.since(opening.after.0) > HISTORY_CHECKPOINT_EVERY;
    let first = stretches.iter().rposition(|it| it.opening.as_ref().is_some_and(is_a_restores)).unwrap_or(0);
    stretches[first..].iter().find_map(|stretch| start_of(history, stretch).transpose()).transpose()
}

fn start_of(history: &History, stretch: &Stretch) -> Result<Option<Schedule>, HistoryError> {
    match &stretch.opening {
        Some(Opening { tick, pruned: Some(cut), .. }) => {
            Ok(unless_lost(history.read(Kind::Opening, *tick, Unpacked::origin))?.or(Some(cut.schedule)))
        }
        Some(opening) => {
            unless_lost(history.read(Kind::Checkpoint, opening.tick, |file| Ok(file.register()?.1)))
        }
        None => {
            let first = unless_lost(history.segment(stretch.start.0.next()))?;
            Ok(first.and_then(|it| it.entries.iter().find_map(|entry| entry.tick_events.schedule)))
        }
    }
}

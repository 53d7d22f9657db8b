//! Whether a store's history went further than its segments do. No file names the one after it, but doubles, checkpoints
//! and the archives' notes of the end may outlast the last segments. `restore` and `replay` both go by this.

use std::fmt;

use quayside_world::Tick;

use super::last_stored::EndNote;
use super::{Header, History, HistoryError, Kind, Stretch, unless_lost};
use crate::generation::FINDINGS;

/// What lies beyond the last segment.
#[derive(Clone, Debug, PartialEq)]
pub struct Shortfall {
    /// The last tick that any file shows history to have had.
    pub reached: Tick,
    /// A double or a note shows it, and those are written after their segment.
    pub was_stored: bool,
    /// The notes show that no segment is lost, so the checkpoint is of an upload that was cut short.
    pub is_unfinished: bool,
    /// The newest two, oldest first.
    pub checkpoints: Vec<Tick>,
}

impl Shortfall {
    /// A checkpoint is uploaded with a segment that reaches it, idle or not, so one alone may be of an unfinished upload.
    pub fn is_a_loss(&self) -> bool {
        self.was_stored || self.checkpoints.len() > 1
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let reached = self.reached;
        match self.is_a_loss() {
            true => {
                write!(f, "the store has lost its end, as history is known to have reached tick {reached}")
            }
            false => write!(
                f,
                "no segment reaches the checkpoint of tick {reached}, so the last upload is not finished, or the last \
                 segments are lost"
            ),
        }
    }
}

/// To be gathered before the segments are listed, as the store may grow meanwhile.
pub(crate) struct Traces {
    doubles: Vec<(Tick, Header)>,
    notes: Vec<EndNote>,
    checkpoints: Vec<(Tick, u64)>,
}

impl Traces {
    pub fn of(history: &History) -> Result<Traces, HistoryError> {
        Ok(Traces {
            doubles: history.doubled()?,
            notes: history.end_notes_of_its_line()?,
            checkpoints: history.checkpoints()?,
        })
    }

    pub fn beyond(&self, live: &Stretch, history: &History) -> Result<Option<Shortfall>, HistoryError> {
        let is_ours = |it: &Header| it.world == live.header.world && it.generation >= live.header.generation;
        let double = self.doubles.iter().filter(|it| it.0 > live.last && is_ours(&it.1)).map(|it| it.0).max();
        let notes = self
            .notes
            .iter()
            .filter(|it| it.world == live.header.world && it.generation >= live.header.generation);
        let noted = notes.map(|it| it.segment).max();
        let stored = double.max(noted.filter(|&it| it > live.last));
        let (mut checkpoints, mut may_be_a_first) = (Vec::new(), false);
        for &(tick, _) in self.checkpoints.iter().rev().take_while(|it| it.0 > live.last) {
            let read = history.read(Kind::Checkpoint, tick, |file| {
                Ok((file.header.clone(), matches!(file.after_register(FINDINGS), Ok(Some(_)))))
            });
            let read = unless_lost(read)?;
            if read.as_ref().is_none_or(|(header, is_a_restores)| is_ours(header) && !is_a_restores) {
                may_be_a_first = read.is_some_and(|(header, _)| header.generation > live.header.generation);
                checkpoints.insert(0, tick);
            }
            if checkpoints.len() == 2 {
                break;
            }
        }
        // An upgrade, like a restore, stores a generation's first checkpoint before its opening, and may be killed in between.
        if may_be_a_first && checkpoints.len() == 1 {
            checkpoints.clear();
        }
        let (reached, was_stored) = (stored.max(checkpoints.last().copied()), stored.is_some());
        let is_unfinished = !was_stored && checkpoints.len() == 1 && noted == Some(live.last);
        Ok(reached.map(|reached| Shortfall { reached, was_stored, is_unfinished, checkpoints }))
    }
}

impl History {
    /// None if nothing in the store lies beyond its latest generation's segments.
    pub fn shortfall(&self) -> Result<Option<Shortfall>, HistoryError> {
        Traces::of(self)?.beyond(&self.last_stretch()?, self)
    }
}

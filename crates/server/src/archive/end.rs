//! Whether a store's history went further than its segments do. No file names the one after it, but doubles and checkpoints
//! may outlast the last segments. `restore` and `replay` both go by this.

use std::fmt;

use quayside_world::Tick;

use super::{Header, History, HistoryError, Kind, Stretch, unless_lost};
use crate::generation::FINDINGS;

/// What lies beyond the last segment.
#[derive(Clone, Debug, PartialEq)]
pub struct Shortfall {
    /// The last tick that any file shows history to have had.
    pub reached: Tick,
    pub has_a_double: bool,
    /// The newest two, oldest first.
    pub checkpoints: Vec<Tick>,
}

impl Shortfall {
    /// A double is written after its segment. A checkpoint is uploaded with a segment that reaches it, idle or not, so one
    /// alone may be of an upload that is not finished.
    pub fn is_a_loss(&self) -> bool {
        self.has_a_double || self.checkpoints.len() > 1
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let reached = self.reached;
        match self.is_a_loss() {
            true => {
                write!(f, "the store has lost its end, as its doubles or checkpoints go on to tick {reached}")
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
    checkpoints: Vec<(Tick, u64)>,
}

impl Traces {
    pub fn of(history: &History) -> Result<Traces, HistoryError> {
        Ok(Traces { doubles: history.doubled()?, checkpoints: history.checkpoints()? })
    }

    pub fn beyond(&self, live: &Stretch, history: &History) -> Result<Option<Shortfall>, HistoryError> {
        let is_ours = |it: &Header| it.world == live.header.world && it.generation >= live.header.generation;
        let double = self.doubles.iter().filter(|it| it.0 > live.last && is_ours(&it.1)).map(|it| it.0).max();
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
        let reached = double.max(checkpoints.last().copied());
        Ok(reached.map(|reached| Shortfall { reached, has_a_double: double.is_some(), checkpoints }))
    }
}

impl History {
    /// None if nothing in the store lies beyond its latest generation's segments.
    pub fn shortfall(&self) -> Result<Option<Shortfall>, HistoryError> {
        Traces::of(self)?.beyond(&self.last_stretch()?, self)
    }
}

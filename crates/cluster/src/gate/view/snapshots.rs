//! The latest views of the crowd, as whoever writes frames holds them. They are shared, and never change.

use std::collections::VecDeque;
use std::sync::Arc;

use quayside_world::{BodyId, Place, Tick};

use super::coarse::CoarseGrid;
use super::finals::{FinalView, KEPT_FINALS};
use super::provisional::ProvisionalView;
use crate::cues::CueSheet;

#[derive(Clone, Debug)]
pub enum Snapshot {
    Provisional(Arc<ProvisionalView>),
    Final(Arc<FinalView>),
    Grid(Arc<CoarseGrid>),
    Cues(Arc<CueSheet>),
}

#[derive(Debug, Default)]
pub struct Snapshots {
    provisional: Arc<ProvisionalView>,
    /// The last one for an earlier round.
    earlier: Arc<ProvisionalView>,
    /// By tick.
    finals: VecDeque<Arc<FinalView>>,
    pub grid: Arc<CoarseGrid>,
    pub cues: Arc<CueSheet>,
}

impl Snapshots {
    pub fn add(&mut self, snapshot: Snapshot) {
        match snapshot {
            Snapshot::Provisional(view) => {
                let last = std::mem::replace(&mut self.provisional, view);
                if last.round != self.provisional.round {
                    self.earlier = last;
                }
            }
            Snapshot::Final(view) => {
                while self.finals.pop_front_if(|old| old.tick < view.tick - KEPT_FINALS).is_some() {}
                self.finals.push_back(view);
            }
            Snapshot::Grid(grid) => self.grid = grid,
            Snapshot::Cues(cues) => self.cues = cues,
        }
    }

    /// The last tick whose frames can be written.
    pub fn round(&self) -> Tick {
        self.provisional.round
    }

    /// The next tick's view may come while a round is still under way. Its last players must not skip a tick.
    pub fn provisional(&self, round: Tick) -> &ProvisionalView {
        if self.provisional.round > round { &self.earlier } else { &self.provisional }
    }

    /// Where a body is, as best known.
    pub fn place_of(&self, body: BodyId) -> Option<Place> {
        let everyone = &self.provisional.everyone;
        Some(everyone.index.records()[everyone.find(body, None)? as usize].view().place())
    }

    /// Those from `tick` on, or just the newest.
    pub fn finals_from(&self, tick: Option<Tick>) -> impl Iterator<Item = &FinalView> {
        let first = match tick {
            Some(tick) => {
                self.finals.iter().rposition(|view| view.tick < tick).map_or(0, |before| before + 1)
            }
            None => self.finals.len().saturating_sub(1),
        };
        self.finals.range(first..).map(|view| &**view)
    }
}

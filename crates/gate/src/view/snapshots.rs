//! The latest views of the crowd, as whoever writes frames holds them. They are shared, and never change.

use std::collections::VecDeque;
use std::sync::Arc;

use quayside_cluster::protocol::cue_sheet::CueSheet;
use quayside_wire::{CodedTick, Missed};
use quayside_world::{BodyId, Place, Tick};

use super::coarse::CoarseGrid;
use super::finals::{FinalView, MOST_FINALS_BEHIND};
use super::pieces::PieceRing;
use super::provisional::ProvisionalView;

#[derive(Clone, Debug)]
pub enum Snapshot {
    Provisional(Arc<ProvisionalView>),
    Final(Arc<FinalView>),
    Grid(Arc<CoarseGrid>),
    Cues(Arc<CueSheet>),
    Pieces(Arc<CodedTick>),
}

#[derive(Debug, Default)]
pub struct Snapshots {
    /// The last one for each of the latest rounds, newest first.
    provisional: [Arc<ProvisionalView>; 3],
    /// By tick.
    finals: VecDeque<Arc<FinalView>>,
    pub grid: Arc<CoarseGrid>,
    pub cues: Arc<CueSheet>,
    pub pieces: PieceRing,
}

impl Snapshots {
    pub fn add(&mut self, snapshot: Snapshot) {
        match snapshot {
            Snapshot::Provisional(view) => {
                if view.round != self.round() {
                    self.provisional.rotate_right(1);
                }
                self.provisional[0] = view;
            }
            Snapshot::Final(view) => {
                while self.finals.pop_front_if(|old| old.tick < view.tick - Missed::REACH).is_some() {}
                self.finals.insert(self.finals.partition_point(|old| old.tick < view.tick), view);
            }
            Snapshot::Grid(grid) => self.grid = grid,
            Snapshot::Cues(cues) => self.cues = cues,
            Snapshot::Pieces(pieces) => self.pieces.add(pieces),
        }
    }

    /// The last tick whose frames can be written.
    pub fn round(&self) -> Tick {
        self.provisional[0].round
    }

    /// The next tick's view may come while a round is still under way. Its last players must not skip a tick.
    pub fn provisional(&self, round: Tick) -> &ProvisionalView {
        self.provisional.iter().find(|view| view.round <= round).unwrap_or(&self.provisional[2])
    }

    /// Whether some lot's final scenes have overtaken its provisional ones, which only its owner sends.
    pub fn is_blind(&self) -> bool {
        let (newest, shown) = (self.finals_from(None).next(), &self.provisional[0].lots);
        newest.is_some_and(|view| view.lots.iter().any(|lot| shown.get(lot) < Some(&view.tick)))
    }

    /// Where a body is, as best known, and the height of its feet.
    pub fn place_of(&self, body: BodyId) -> Option<(Place, i32)> {
        let everyone = &self.provisional[0].everyone;
        let view = everyone.index.records()[everyone.find(body, None)? as usize].view();
        Some((view.place(), view.least_elevation()))
    }

    /// If it is kept.
    pub fn final_of(&self, tick: Tick) -> Option<&FinalView> {
        let at = self.finals.binary_search_by_key(&tick, |view| view.tick).ok()?;
        Some(&self.finals[at])
    }

    /// Those from `tick` on that are not too far behind, or just the newest.
    pub fn finals_from(&self, tick: Option<Tick>) -> impl Iterator<Item = &FinalView> {
        let first = match tick {
            Some(tick) => {
                let tick =
                    self.finals.back().map_or(tick, |newest| tick.max(newest.tick - MOST_FINALS_BEHIND));
                self.finals.iter().rposition(|view| view.tick < tick).map_or(0, |before| before + 1)
            }
            None => self.finals.len().saturating_sub(1),
        };
        self.finals.range(first..).map(|view| &**view)
    }
}

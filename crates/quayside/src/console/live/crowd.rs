//! Follows the crowd: by the leading director's surveys, and an archive's checkpoints.

use std::time::Duration;

use quayside_cluster::protocol::message::CheckpointPart;
use quayside_server::Operator;
use quayside_world::Venue;

use super::Pace;
use super::elevations::Elevations;
use crate::console::overview::Overview;

const CHECKPOINT_PARTS_EVERY: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct Crowd {
    pub surveyed: Pace,
    pub overview: Overview,
    pressed: Pace,
    checkpoint_parts: Vec<CheckpointPart>,
    /// Those that were of use last time. A dead one costs a time-out, and only once.
    director: usize,
    archive: usize,
}

impl Crowd {
    /// If the leader cannot be had, the last picture stays.
    pub fn survey(&mut self, operator: &Operator) {
        let directors = Vec::from_iter(operator.config.layout.directors());
        let asked = directors[self.director % directors.len()];
        self.director = operator
            .cluster_state_at(asked)
            .map_or(self.director + 1, |cluster_state| cluster_state.director.index());
        if directors.get(self.director) == Some(&asked)
            && let Ok(surveys) = operator.surveys(asked)
        {
            self.overview = Overview::of_surveys(surveys);
        }
    }

    pub fn press(&mut self, operator: &Operator) {
        if self.pressed.is_due(CHECKPOINT_PARTS_EVERY) {
            self.fetch_checkpoint(operator);
        }
        self.overview.press(&self.checkpoint_parts);
    }

    pub fn elevations(&mut self, operator: &Operator, venue: &Venue, fell_from: Option<i32>) -> Elevations {
        self.fetch_checkpoint(operator);
        Elevations::of(&self.checkpoint_parts, venue, fell_from)
    }

    fn fetch_checkpoint(&mut self, operator: &Operator) {
        let archive = operator.config.layout.archives().cycle().nth(self.archive);
        self.checkpoint_parts =
            archive.and_then(|archive| operator.checkpoint_parts(archive).ok()).unwrap_or_default();
        self.archive += usize::from(self.checkpoint_parts.is_empty());
    }
}

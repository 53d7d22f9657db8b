//! How busy a part is, from what it tells the directors.

use quayside_cluster::Message;
use quayside_cluster::protocol::message::Computer;
use serde::{Deserialize, Serialize};

/// Each reading counts for this much. There are five a second.
const WEIGHT: f32 = 0.1;

/// Over the last few seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The cores that it may run on.
    pub computer: Option<Computer>,
    /// Cores used by the thread that runs the part, and by all of its threads.
    pub loop_cores: f32,
    pub cores: f32,
    /// For a gate: its frontends, and the share of its time that the busiest needs.
    pub frontends: u8,
    pub frontend_busy: f32,
}

impl Usage {
    pub(super) fn cares_for(message: &Message) -> bool {
        matches!(message, Message::Effort(_) | Message::Subscribe(_))
    }

    pub(super) fn note(&mut self, message: &Message) {
        let follow = |mean: &mut f32, percent: u16| *mean += WEIGHT * (f32::from(percent) / 100.0 - *mean);
        match message {
            Message::Effort(effort) => {
                follow(&mut self.loop_cores, effort.turns_percent);
                follow(&mut self.cores, effort.all_percent);
            }
            Message::Subscribe(subscribe) => {
                self.frontends = subscribe.load.threads;
                follow(&mut self.frontend_busy, subscribe.load.busy_percent.into());
            }
            _ => {}
        }
    }

    /// A part that is nearly idle tells of no effort.
    pub(super) fn when_silent(self) -> Usage {
        Usage { loop_cores: 0.0, cores: 0.0, ..self }
    }
}

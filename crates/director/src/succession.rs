//! Decides when a standby director asks to lead. The control group has the last word, and takes plans from
//! one director only, so two who both think that they should lead do no harm.

use std::time::Duration;

use quayside_cluster::protocol::address::DirectorId;
use quayside_wire::Time;

/// Each standby waits this much longer than the one before, so that they do not all ask at once.
const STAGGER: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct Succession {
    /// The leader that ought to give way, and since when.
    wanting: Option<(DirectorId, Time)>,
}

impl Succession {
    /// `turn` counts from 0 for the standby that is to ask first.
    pub fn is_due(&mut self, now: Time, wanting: Option<DirectorId>, turn: u8) -> bool {
        self.wanting =
            wanting.map(|leader| self.wanting.filter(|it| it.0 == leader).unwrap_or((leader, now)));
        self.wanting.is_some_and(|(_, since)| now.since(since) >= STAGGER * turn.into())
    }
}

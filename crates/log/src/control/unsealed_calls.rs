//! Archives learn of calls from sealed ticks. While the venue waits none is sealed, and calls are confirmed all the same.

use std::time::Duration;

use quayside_cluster::protocol::calls::UnsealedCalls;
use quayside_cluster::{Layout, Outbox};
use quayside_wire::Time;
use quayside_world::Tick;

use super::ControlState;
use crate::Job;

/// For an archive that has missed them, or has restarted.
const AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct CallTeller {
    /// The seal, and how many calls had come after it.
    told: (Tick, usize),
    again: Time,
}

impl CallTeller {
    pub fn tell(&mut self, now: Time, state: &ControlState, layout: Layout, out: &mut Outbox<Job>) {
        let latest = (state.sealed, state.pending.calls.len());
        if std::mem::replace(&mut self.told, latest) == latest && now < self.again {
            return;
        }
        self.again = now + AGAIN_AFTER;
        let calls = Vec::from_iter(state.pending.calls.iter().filter(|it| it.is_about_access()).cloned());
        for archive in layout.archives().filter(|_| !calls.is_empty()) {
            out.send(archive, UnsealedCalls { tick: state.sealed.next(), calls: calls.clone() });
        }
    }
}

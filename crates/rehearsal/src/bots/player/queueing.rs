//! Waiting in the queue, and keeping the record of it.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

use super::Player;
use super::dialling::is_on;
use crate::bots::group::GroupState;
use crate::bots::switchboard::{ConnectionSeat, Switchboard};
use crate::bots::watch::Watch;
use crate::record::Wait;

/// Two handshakes and three exchanges, from 300 ms away.
const READY_AGAIN_WITHIN: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub struct Queueing {
    priority: u8,
    /// With the connection that it last spoke on.
    wait: Option<(Wait, ConnectionSeat)>,
    /// A `reconnect` cue keeps it away until then.
    pub cut_until: Time,
}

impl Queueing {
    pub fn new(priority: u8) -> Queueing {
        Queueing { priority, wait: None, cut_until: Time::default() }
    }
}

impl Player {
    /// A player who has no body has put a packet onto the socket.
    pub(super) fn note_knock(&mut self, now: Time, on: ConnectionSeat) {
        let Some(queueing) = self.queueing.as_mut().filter(|_| is_on(self.call, on)) else { return };
        let (wait, last) = queueing.wait.get_or_insert_with(|| {
            let (player, priority, absences) = (self.attendance.player, queueing.priority, Vec::new());
            (
                Wait {
                    player,
                    priority,
                    came: now,
                    reached: now,
                    told: None,
                    absences,
                    ended: now,
                    body: None,
                },
                on,
            )
        });
        if std::mem::replace(last, on) != on && wait.told.is_none() {
            wait.reached = now;
        }
    }

    /// Its turn in each tick. It stops waiting when it is to leave, or the script is over.
    pub(super) fn keep_waiting(&mut self, now: Time, board: &mut Switchboard, group_state: &GroupState) {
        let Some(Queueing { wait: Some((wait, _)), cut_until, .. }) = self.queueing.as_deref_mut() else {
            return;
        };
        wait.told = wait.told.or(self.session.queue_place().map(|_| now));
        let attendance = &self.attendance;
        let has_no_line = now < *cut_until || self.held.is_some() || self.behaviour.directions().has_lag();
        if has_no_line || attendance.outside || !attendance.is_honest() {
            let from = wait.absences.pop_if(|last| now <= last.end).map_or(now, |last| last.start);
            wait.absences.push(from..now + READY_AGAIN_WITHIN);
        }
        if wait.told.is_some()
            && !attendance.outside
            && (attendance.leaving.is_some() || now >= group_state.end)
        {
            self.abandon_join(now, &group_state.watch);
            self.go_outside(if now < group_state.end { now } else { Time::NEVER }, board);
        }
    }

    pub(super) fn end_wait(&mut self, now: Time, body: Option<BodyId>, watch: &Watch) {
        if let Some((wait, _)) = self.queueing.as_mut().and_then(|it| it.wait.take()) {
            watch.record().waits.push(Wait { ended: now, body, ..wait });
        }
    }
}

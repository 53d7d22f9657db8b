//! Finding a gate, losing it, and finding another.

use std::io;
use std::time::Duration;

use quayside_wire::{TICK, Time};

use super::attendance::Attendance;
use super::{Due, Player, uptime};
use crate::bots::switchboard::{Hookup, Switchboard};
use crate::bots::troupe::Backstage;
use crate::bots::watch::{Watch, Witness};
use crate::record::Outage;
use crate::scenario::Abuse;

/// Between two dials, so that a venue that is down is not hammered.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A dead gate's players go to the gates of this many districts on either side.
const NEARBY_GATES: usize = 4;

impl Player {
    /// Dials, if it is time to.
    pub(super) fn attend(
        &mut self,
        now: Time,
        board: &mut Switchboard,
        backstage: &mut Backstage,
    ) -> io::Result<()> {
        // A stalled or deaf player would hear no better from another gate.
        let is_deaf = self.attendance.deaf && self.mind.directions().abuses.contains(&Abuse::Deaf);
        if now < self.attendance.away_until || (self.hookup.is_some() && (self.held.is_some() || is_deaf)) {
            return Ok(());
        }
        let gates = backstage.performance.gates.len();
        if std::mem::take(&mut self.attendance.outside) {
            self.session.join(uptime(now));
            backstage.watch.behind_script(now.since(self.attendance.away_until + TICK));
            self.attendance.asked_to_join = now;
            self.dial(now, self.attendance.home_gate, board)
        } else if self.session.needs_gate(uptime(now)) || self.dials_in_vain(now, board) {
            let scripted = self.attendance.outage.is_some_and(|outage| outage.scripted);
            // Half come back through another gate, which has to give the same answers.
            let stays = scripted && self.attendance.tries == 0 && self.rng.bool();
            let gate = if stays { self.attendance.gate } else { self.other_gate(gates) };
            self.begin_outage(self.attendance.last_frame.max(self.attendance.stall_ended), false);
            self.hang_up(board);
            self.dial(now, gate, board)
        } else {
            Ok(())
        }
    }

    fn dials_in_vain(&self, now: Time, board: &Switchboard) -> bool {
        uptime(now) >= self.session.must_reach_gate_by()
            && self.hookup.is_some_and(|it| !board.has_reached(it))
    }

    /// A near one at first, and then any.
    pub(super) fn other_gate(&mut self, gates: usize) -> usize {
        let others = gates.saturating_sub(1).max(1);
        let apart =
            self.rng.usize(1..=if self.attendance.tries < 2 { NEARBY_GATES.min(others) } else { others });
        (self.attendance.gate + if self.rng.bool() { apart } else { gates - apart }) % gates
    }

    pub(super) fn dial(&mut self, now: Time, gate: usize, board: &mut Switchboard) -> io::Result<()> {
        let attendance = &mut self.attendance;
        (attendance.gate, attendance.away_until, attendance.deaf) = (gate, now + REDIAL_AFTER, false);
        attendance.tries += 1;
        self.hookup = Some(board.connect(now, self.index, gate, attendance.sits_alone)?);
        self.session.connected(uptime(now));
        Ok(())
    }

    pub(super) fn bye(&self, hookup: Hookup) -> Vec<u8> {
        let mut bye = Vec::new();
        self.session.bye().encode(hookup.seat, &mut bye);
        bye
    }

    /// Whatever is on its link is lost.
    pub(super) fn hang_up(&mut self, board: &mut Switchboard) {
        for hookup in [self.hookup.take(), self.old_hookup.take()].into_iter().flatten() {
            board.hang_up(hookup, &self.bye(hookup));
        }
        self.session.disconnected();
        self.witness.iter_mut().for_each(Witness::look_away);
    }

    pub(super) fn notice_loss(&mut self, hookup: Hookup) {
        self.old_hookup.take_if(|old| *old == hookup);
        if self.hookup.take_if(|current| *current == hookup).is_some() {
            self.session.disconnected();
        }
    }

    /// For a `reconnect` cue.
    pub(super) fn drop_out(&mut self, until: Time, board: &mut Switchboard) {
        if !self.attendance.outside {
            self.attendance.outage = None;
            self.begin_outage(until, true);
            self.witness.iter_mut().for_each(|witness| witness.ledger.lose_answers());
            self.hang_up(board);
            self.attendance.away_until = until;
        }
    }

    fn begin_outage(&mut self, from: Time, scripted: bool) {
        let Attendance { player, outage, .. } = &mut self.attendance;
        if self.witness.as_ref().is_some_and(|witness| witness.ledger.honest) {
            outage.get_or_insert(Outage { player: *player, scripted, from, playing_again: None });
        }
    }

    pub(super) fn note_frame(&mut self, now: Time, hookup: Hookup, watch: &Watch) {
        self.attendance.last_frame = now;
        if self.attendance.outage.is_some() && self.hookup == Some(hookup) && self.session.is_seated() {
            let outage =
                self.attendance.outage.take().map(|outage| Outage { playing_again: Some(now), ..outage });
            watch.record().outages.extend(outage);
        }
    }

    pub(super) fn settle_in(&mut self, now: Time, backstage: &mut Backstage) {
        self.attendance.tries = 0;
        if let Some(old) = self.old_hookup.take() {
            // The old gate is given up only after all that is on its way there.
            let bye = std::mem::take(&mut self.attendance.old_bye);
            backstage.schedule(now + self.link.longest(), self.index, Due::HangUp(old), &bye);
        }
    }

    pub(super) fn go_deaf(&mut self, board: &mut Switchboard) {
        self.attendance.deaf = true;
        self.hookup.inspect(|&hookup| board.deafen(hookup));
    }
}

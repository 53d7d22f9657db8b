//! Finding a gate, losing it, and finding another.

use std::io;
use std::time::Duration;

use quayside_client::Errand;
use quayside_wire::{TICK, Time, Up};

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

/// One of a player's connections.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub hookup: Hookup,
    gate: u16,
    /// That of its hello, or 0 before that.
    attempt: u32,
    /// Its handshake is over, with all that the player's link would have added to it.
    pub is_open: bool,
}

impl Call {
    /// What frees its seat, if others go on using the connection.
    fn bye(self) -> Vec<u8> {
        let mut bye = Vec::new();
        Up::Bye { attempt: self.attempt }.encode(self.hookup.seat, &mut bye);
        bye
    }
}

pub fn is_on(call: Option<Call>, hookup: Hookup) -> bool {
    call.is_some_and(|call| call.hookup == hookup)
}

fn hang_up(call: &mut Option<Call>, board: &mut Switchboard) {
    call.take().inspect(|call| board.hang_up(call.hookup, &call.bye()));
}

impl Player {
    /// Dials, or changes gate, if it is time to.
    pub(super) fn attend(
        &mut self,
        now: Time,
        board: &mut Switchboard,
        backstage: &mut Backstage,
    ) -> io::Result<()> {
        // A stalled or deaf player would hear no better from another gate.
        let is_deaf = self.attendance.deaf && self.mind.directions().abuses.contains(&Abuse::Deaf);
        if now < self.attendance.away_until || (self.call.is_some() && (self.held.is_some() || is_deaf)) {
            return Ok(());
        }
        if std::mem::take(&mut self.attendance.outside) {
            self.session.join(uptime(now));
            self.session.connected(uptime(now));
            backstage.watch.behind_script(now.since(self.attendance.away_until + TICK));
            self.attendance.asked_to_join = now;
            let call = self.dial(now, self.attendance.home_gate, board, backstage)?;
            self.greet_on(now, Some(call));
        }
        while let Some(errand) = self.session.errand(uptime(now)) {
            self.run_errand(now, errand, board, backstage)?;
        }
        Ok(())
    }

    fn run_errand(
        &mut self,
        now: Time,
        errand: Errand,
        board: &mut Switchboard,
        backstage: &mut Backstage,
    ) -> io::Result<()> {
        let gates = backstage.performance.gates.len();
        let next = match errand {
            Errand::DialStandby => {
                let gate = self.attendance.named.take().unwrap_or_else(|| self.other_gate(gates));
                self.standby = Some(self.dial(now, gate, board, backstage)?);
                return Ok(());
            }
            Errand::DropStandby => {
                self.standby.inspect(|call| self.attendance.shunned = Some(call.gate.into()));
                hang_up(&mut self.standby, board);
                return Ok(());
            }
            Errand::Dial => {
                let scripted = self.attendance.outage.is_some_and(|outage| outage.scripted);
                // Half come back through another gate, which has to give the same answers.
                let stays = scripted && self.attendance.tries == 0 && self.rng.bool();
                let gate = if stays { self.attendance.gate } else { self.other_gate(gates) };
                Some(self.dial(now, gate, board, backstage)?)
            }
            Errand::Switch | Errand::Move => self.standby.take(),
        };
        hang_up(&mut self.old_call, board);
        if errand == Errand::Move {
            self.old_call = self.call.take();
        } else {
            self.begin_outage(self.attendance.last_frame.max(self.attendance.stall_ended), false);
            hang_up(&mut self.call, board);
            self.witness.iter_mut().for_each(Witness::look_away);
        }
        self.attendance.shunned = Some(self.attendance.gate);
        self.greet_on(now, next);
        Ok(())
    }

    pub(super) fn head_for(&mut self, gate: usize, board: &mut Switchboard) {
        if self.standby.is_none_or(|call| usize::from(call.gate) != gate) {
            hang_up(&mut self.standby, board);
            self.session.standby_disconnected();
            self.attendance.named = Some(gate);
        }
    }

    /// A near one at first, and then any. If it can be helped, none that is in use or has just failed.
    fn other_gate(&mut self, gates: usize) -> usize {
        let Attendance { gate: present, shunned, tries, .. } = self.attendance;
        let reach = if tries < 2 { NEARBY_GATES.min(gates - 1) } else { gates - 1 };
        let mut others =
            Vec::from_iter((1..=reach).flat_map(|by| [by, gates - by]).map(|by| (present + by) % gates));
        self.rng.shuffle(&mut others);
        let standby = self.standby.map(|call| usize::from(call.gate));
        others
            .into_iter()
            .min_by_key(|&gate| (Some(gate) == standby, Some(gate) == shunned))
            .unwrap_or(present)
    }

    fn dial(
        &mut self,
        now: Time,
        gate: usize,
        board: &mut Switchboard,
        backstage: &mut Backstage,
    ) -> io::Result<Call> {
        let (hookup, is_up) = board.connect(now, self.index, gate, self.attendance.sits_alone)?;
        if is_up {
            self.shake_hands(now, hookup, backstage);
        }
        Ok(Call { hookup, gate: gate as u16, attempt: 0, is_open: false })
    }

    fn greet_on(&mut self, now: Time, call: Option<Call>) {
        let call = call.expect("the session knows whether there is a standby");
        let attendance = &mut self.attendance;
        (attendance.gate, attendance.away_until, attendance.deaf) =
            (call.gate.into(), now + REDIAL_AFTER, false);
        attendance.tries += 1;
        self.call = Some(Call { attempt: self.session.attempt(), ..call });
    }

    /// The connection has opened at the socket. The link is above that, so the player now pays its share.
    pub fn shake_hands(&mut self, now: Time, hookup: Hookup, backstage: &mut Backstage) {
        let takes = self.link.handshake(backstage.performance.handshake_round_trips());
        backstage.schedule(now + takes, self.index, Due::Opened(hookup), &[]);
    }

    pub(super) fn notice_opening(&mut self, now: Time, hookup: Hookup) {
        let calls = [&mut self.call, &mut self.standby].into_iter().flatten();
        calls.filter(|call| call.hookup == hookup).for_each(|call| call.is_open = true);
        if is_on(self.standby, hookup) {
            self.session.standby_opened(uptime(now));
        } else if is_on(self.call, hookup) {
            self.session.opened(uptime(now));
        }
    }

    /// Whatever is on its link is lost.
    pub(super) fn hang_up(&mut self, board: &mut Switchboard) {
        [&mut self.call, &mut self.standby, &mut self.old_call]
            .into_iter()
            .for_each(|call| hang_up(call, board));
        self.session.disconnected();
        self.session.standby_disconnected();
        self.witness.iter_mut().for_each(Witness::look_away);
    }

    pub(super) fn notice_loss(&mut self, hookup: Hookup) {
        self.old_call.take_if(|call| call.hookup == hookup);
        if let Some(call) = self.standby.take_if(|call| call.hookup == hookup) {
            self.attendance.shunned = Some(call.gate.into());
            self.session.standby_disconnected();
        }
        if self.call.take_if(|call| call.hookup == hookup).is_some() {
            self.session.disconnected();
        }
    }

    /// For a `reconnect` cue. The player's own line has gone, and so its standby too.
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
        if self.attendance.outage.is_some() && is_on(self.call, hookup) && self.session.is_seated() {
            let outage =
                self.attendance.outage.take().map(|outage| Outage { playing_again: Some(now), ..outage });
            watch.record().outages.extend(outage);
        }
    }

    pub(super) fn settle_in(&mut self, now: Time, backstage: &mut Backstage) {
        self.attendance.tries = 0;
        if let Some(old) = self.old_call.take() {
            // The old gate is given up only after all that is on its way there.
            backstage.schedule(now + self.link.longest(), self.index, Due::HangUp(old.hookup), &old.bye());
        }
    }

    pub(super) fn go_deaf(&mut self, board: &mut Switchboard) {
        self.attendance.deaf = true;
        self.call.inspect(|call| board.deafen(call.hookup));
    }
}

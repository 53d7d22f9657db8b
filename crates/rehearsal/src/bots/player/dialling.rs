//! Finding a gate, losing it, and finding another.

use std::io;
use std::time::Duration;

use quayside_client::ConnectionAction;
use quayside_wire::{TICK, Time, Up};
use serde::{Deserialize, Serialize};

use super::attendance::Attendance;
use super::{Due, Player, uptime};
use crate::bots::group::GroupState;
use crate::bots::switchboard::{ConnectionSeat, LineId, Switchboard};
use crate::bots::watch::{Watch, Witness};
use crate::record::Outage;
use crate::scenario::Abuse;

/// Between two dials, so that a venue that is down is not hammered.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A gate whose last frame reached the socket this lately was serving the player.
pub const SERVED_WITHIN: Duration = Duration::from_millis(100);
/// For this long after a stall, a player may still give up on its gate because of it.
const STALL_MISLEADS_FOR: Duration = Duration::from_secs(2);
/// A thread that has heard all but the last so long is not behind.
const HEARD_WITHIN: Duration = Duration::from_millis(10);
/// Of the script's end. A bot must have arrived before the others count who is still waiting.
const NO_MOVES_WITHIN: Duration = Duration::from_secs(1);
const LONG_OUTAGE: Duration = Duration::from_secs(10);
/// The longest delay, one way, that the promises reckon with.
const FARTHEST: Duration = Duration::from_millis(300);

/// One of a player's connections.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    pub connection_seat: ConnectionSeat,
    /// That of its hello, or 0 before that.
    attempt: u32,
    /// Its handshake is over, with all that the player's link would have added to it.
    pub is_open: bool,
}

impl Call {
    /// What frees its seat, if others go on using the connection.
    fn bye(self) -> Vec<u8> {
        let mut bye = Vec::new();
        Up::Bye { attempt: self.attempt }.encode(self.connection_seat.seat, &mut bye);
        bye
    }
}

pub fn is_on(call: Option<Call>, connection_seat: ConnectionSeat) -> bool {
    call.is_some_and(|call| call.connection_seat == connection_seat)
}

fn hang_up(call: &mut Option<Call>, board: &mut Switchboard) {
    call.take().inspect(|call| board.hang_up(call.connection_seat, &call.bye()));
}

impl Player {
    /// Dials, or changes gate, if it is time to. A thread that is behind has not heard its gates, and would take them for
    /// dead. So it does only what was due by the time that it has `heard_until`.
    pub(super) fn attend(
        &mut self,
        (now, heard_until): (Time, Time),
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) -> io::Result<()> {
        // A stalled or deaf player would hear no better from another gate.
        let is_deaf = self.attendance.deaf && self.behaviour.directions().abuses.contains(&Abuse::Deaf);
        if now < self.attendance.away_until || (self.call.is_some() && (self.held.is_some() || is_deaf)) {
            return Ok(());
        }
        if std::mem::take(&mut self.attendance.outside) {
            self.session.join(uptime(now));
            self.session.connected(uptime(now));
            group_state.watch.behind_script(now.since(self.attendance.away_until + TICK));
            self.attendance.asked_to_join = now;
            let call = self.dial(now, self.attendance.first_gate, board, group_state)?;
            self.greet_on(now, Some(call));
        }
        let has_heard_all = now.since(heard_until) < HEARD_WITHIN;
        while (has_heard_all || self.session.next_connection_action() <= uptime(heard_until))
            && let Some(connection_action) = self.session.connection_action(uptime(now))
        {
            self.run_connection_action(now, connection_action, board, group_state)?;
        }
        Ok(())
    }

    /// The part that it is to move to, as its gate is there and has answered. One that decodes the whole crowd has too much
    /// to take along.
    #[inline]
    pub fn destination(&self, now: Time, group_state: &GroupState) -> Option<u16> {
        let Call { connection_seat: on, is_open, .. } = self.call?;
        let is_elsewhere = is_open && !self.has_moved && on.is_relayed(group_state.performance.part as u16);
        (is_elsewhere && self.crowd_drawer.is_none() && now + NO_MOVES_WITHIN < group_state.end)
            .then_some(on.gate)
    }

    fn run_connection_action(
        &mut self,
        now: Time,
        connection_action: ConnectionAction,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) -> io::Result<()> {
        let gates = group_state.performance.gates.len();
        let next = match connection_action {
            ConnectionAction::DialStandby => {
                let gate = match self.session.partner_address() {
                    Some(address) => group_state.performance.gate_at(address),
                    // A second connection to a feeder would only be work.
                    None => (!group_state.performance.is_fed()).then(|| self.other_gate(gates)),
                };
                hang_up(&mut self.standby, board);
                let Some(gate) = gate else {
                    self.session.standby_disconnected();
                    return Ok(());
                };
                self.standby = Some(self.dial(now, gate, board, group_state)?);
                return Ok(());
            }
            ConnectionAction::DropStandby => {
                hang_up(&mut self.standby, board);
                return Ok(());
            }
            ConnectionAction::HangUp => {
                self.hang_up(board);
                return Ok(());
            }
            ConnectionAction::RetireStandby | ConnectionAction::DropOld => {
                let retired = self.standby.take_if(|_| connection_action == ConnectionAction::RetireStandby);
                self.replace_old_call(now, retired, group_state);
                return Ok(());
            }
            ConnectionAction::Dial => {
                let scripted = self.attendance.outage.is_some_and(|outage| outage.scripted);
                // Half come back through another gate, which has to give the same answers.
                let stays = scripted && self.attendance.tries == 0 && self.rng.bool();
                let gate = if stays { self.attendance.gate } else { self.other_gate(gates) };
                Some(self.dial(now, gate, board, group_state)?)
            }
            ConnectionAction::Switch | ConnectionAction::Move => self.standby.take(),
        };
        if connection_action == ConnectionAction::Move {
            hang_up(&mut self.old_call, board);
            self.old_call = self.call.take();
        } else {
            self.attendance.lost_own_line |= self.is_misled_by_own_line(now);
            self.begin_outage(self.attendance.last_frame.max(self.attendance.stall_ended), false);
            hang_up(&mut self.call, board);
            self.witness.iter_mut().for_each(Witness::look_away);
        }
        self.greet_on(now, next);
        Ok(())
    }

    /// As the client libraries do: the next of the list that is not in use.
    fn other_gate(&mut self, gates: usize) -> usize {
        let Attendance { gate: present, last_picked, .. } = self.attendance;
        let standby = self.standby.map(|call| usize::from(call.connection_seat.gate));
        let mut in_turn = (1..=gates).map(|turn| (last_picked + turn) % gates);
        self.attendance.last_picked = in_turn
            .find(|&gate| gate != present && Some(gate) != standby)
            .unwrap_or((last_picked + 1) % gates);
        self.attendance.last_picked
    }

    /// Whether its gate is serving it, and only a cue on its link keeps it from hearing that.
    fn is_misled_by_own_line(&self, now: Time) -> bool {
        let (directions, attendance) = (self.behaviour.directions(), &self.attendance);
        let is_cued = directions.has_lag() || now.since(attendance.stall_ended) < STALL_MISLEADS_FOR;
        is_cued && now.since(attendance.last_frame) < SERVED_WITHIN
    }

    fn dial(
        &mut self,
        now: Time,
        gate: usize,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) -> io::Result<Call> {
        self.attendance.dials += 1;
        let id = LineId { player: self.number(), nth: self.attendance.dials };
        let (connection_seat, is_up) =
            board.connect(now, (self.index, id), gate, self.attendance.sits_alone)?;
        if is_up {
            self.shake_hands(now, connection_seat, group_state);
        }
        Ok(Call { connection_seat, attempt: 0, is_open: false })
    }

    fn greet_on(&mut self, now: Time, call: Option<Call>) {
        let call = call.expect("the session knows whether there is a standby");
        let attendance = &mut self.attendance;
        (attendance.gate, attendance.away_until, attendance.deaf) =
            (call.connection_seat.gate.into(), now + REDIAL_AFTER, false);
        attendance.tries += 1;
        self.call = Some(Call { attempt: self.session.attempt(), ..call });
    }

    /// The connection has opened at the socket. The link is above that, so the player now pays its share.
    pub(super) fn shake_hands(
        &mut self,
        now: Time,
        connection_seat: ConnectionSeat,
        group_state: &mut GroupState,
    ) {
        let takes =
            self.link.handshake(group_state.performance.handshake_round_trips(connection_seat.gate.into()));
        group_state.schedule(now + takes, self.index, Due::Opened(connection_seat), &[]);
    }

    pub(super) fn notice_opening(&mut self, now: Time, connection_seat: ConnectionSeat) {
        let calls = [&mut self.call, &mut self.standby].into_iter().flatten();
        calls.filter(|call| call.connection_seat == connection_seat).for_each(|call| call.is_open = true);
        if is_on(self.standby, connection_seat) {
            self.session.standby_opened(uptime(now));
        } else if is_on(self.call, connection_seat) {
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

    pub(super) fn notice_loss(&mut self, connection_seat: ConnectionSeat) {
        self.old_call.take_if(|call| call.connection_seat == connection_seat);
        if self.standby.take_if(|call| call.connection_seat == connection_seat).is_some() {
            self.session.standby_disconnected();
        }
        if self.call.take_if(|call| call.connection_seat == connection_seat).is_some() {
            self.session.disconnected();
        }
    }

    /// For a `reconnect` cue. The player's own line has gone, and so its standby too.
    pub(super) fn drop_out(&mut self, now: Time, after: Duration, board: &mut Switchboard) {
        let until = now + after;
        if !self.attendance.outside {
            (self.attendance.outage, self.attendance.lost_own_line) = (None, true);
            self.begin_outage(until, true);
            self.attendance.outage.iter_mut().for_each(|outage| outage.was_long = after > LONG_OUTAGE);
            self.witness.iter_mut().for_each(|witness| witness.input_tracker.lose_answers());
            self.hang_up(board);
            self.attendance.away_until = until;
            self.queueing.iter_mut().for_each(|queueing| queueing.cut_until = until + TICK);
        }
    }

    fn begin_outage(&mut self, from: Time, scripted: bool) {
        let Attendance { player, outage, lost_before_outage, .. } = &mut self.attendance;
        if outage.is_none() && self.witness.as_ref().is_some_and(|witness| witness.input_tracker.honest) {
            let (player, playing_again) = (*player, None);
            *outage =
                Some(Outage { player, scripted, from, playing_again, was_long: false, on_a_bad_line: false });
            *lost_before_outage = self.link.lost();
        }
    }

    pub(super) fn note_frame(&mut self, now: Time, connection_seat: ConnectionSeat, watch: &Watch) {
        self.attendance.last_frame = now;
        let is_away = self.attendance.outage.is_some() || self.attendance.lost_own_line;
        if is_away && is_on(self.call, connection_seat) && self.session.is_seated() {
            let on_a_bad_line = self.link.lost() != self.attendance.lost_before_outage
                || self.link.up.delay().max(self.link.down.delay()) > FARTHEST;
            let outage = self.attendance.outage.take();
            let outage = outage.map(|outage| Outage { playing_again: Some(now), on_a_bad_line, ..outage });
            watch.record().outages.extend(outage);
            self.attendance.lost_own_line = false;
        }
    }

    fn replace_old_call(&mut self, now: Time, next: Option<Call>, group_state: &mut GroupState) {
        if let Some(old) = std::mem::replace(&mut self.old_call, next) {
            // The old gate is given up only after all that is on its way there.
            group_state.schedule(
                now + self.link.up.longest(),
                self.index,
                Due::HangUp(old.connection_seat),
                &old.bye(),
            );
        }
    }

    pub(super) fn go_deaf(&mut self, board: &mut Switchboard) {
        self.attendance.deaf = true;
        self.call.inspect(|call| board.deafen(call.connection_seat));
    }
}

//! Coming and going: joining, leaving, losing a gate and finding another.

use std::io;
use std::time::Duration;

use quayside_client::Event;
use quayside_wire::{PlayerId, Reason, TICK, Time, Welcome};
use quayside_world::BodyId;

use super::{Due, Player, uptime};
use crate::bots::Performance;
use crate::bots::role::Role;
use crate::bots::switchboard::{Hookup, Switchboard};
use crate::bots::troupe::Backstage;
use crate::bots::watch::{Watch, Witness};
use crate::record::{BreachKind, Outage, RefusedJoin};
use crate::scenario::Abuse;

/// Between two dials, so that a venue that is down is not hammered.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A player who is thrown out comes back after this long.
const SULK: Duration = Duration::from_secs(1);
/// A venue may show out a body whose player has been gone for longer than this.
const BODY_KEPT_FOR: Duration = Duration::from_secs(60);
/// A dead gate's players go to the gates of this many districts on either side.
const NEARBY_GATES: usize = 4;

#[derive(Debug)]
pub struct Attendance {
    player: PlayerId,
    retry: Option<Duration>,
    /// It may turn hostile, and must not then take others' connection down with its own.
    sits_alone: bool,
    abuses: Vec<Abuse>,
    home_gate: usize,
    gate: usize,
    /// Gates tried since it was last seated.
    tries: u32,
    /// It is not trying to be in. It starts to at `away_until`.
    outside: bool,
    /// It dials no gate, and gives up on none, before this.
    away_until: Time,
    asked_to_join: Time,
    /// When it asked to leave, and when it wants to be back.
    leaving: Option<(Time, Time)>,
    last_body: Option<BodyId>,
    last_frame: Time,
    stall_ended: Time,
    outage: Option<Outage>,
    deaf: bool,
    /// What frees its seat at the gate that it is moving from.
    old_bye: Vec<u8>,
}

impl Attendance {
    pub fn new(performance: &Performance, role: &Role, home_gate: usize) -> Attendance {
        Attendance {
            player: role.player,
            retry: performance.scenario.crowds[role.crowd].retry,
            sits_alone: role.may_abuse(&performance.scenario),
            abuses: Vec::new(),
            home_gate,
            gate: home_gate,
            tries: 0,
            outside: true,
            away_until: performance.start + role.joins,
            asked_to_join: Time::NEVER,
            leaving: None,
            last_body: None,
            last_frame: Time::default(),
            stall_ended: Time::default(),
            outage: None,
            deaf: false,
            old_bye: Vec::new(),
        }
    }

    pub fn is_honest(&self) -> bool {
        self.abuses.is_empty()
    }

    /// The gate gets a round trip in which to show that it is there. No venue could have done anything for
    /// the player until now.
    pub fn end_stall(&mut self, now: Time, round_trip: Duration) {
        self.stall_ended = now;
        self.outage.iter_mut().for_each(|outage| outage.from = outage.from.max(now));
        if !self.outside {
            self.away_until = self.away_until.max(now + round_trip);
        }
    }
}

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
        } else if self.session.needs_gate(uptime(now)) {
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

    /// A near one at first, and then any.
    fn other_gate(&mut self, gates: usize) -> usize {
        let others = gates.saturating_sub(1).max(1);
        let apart =
            self.rng.usize(1..=if self.attendance.tries < 2 { NEARBY_GATES.min(others) } else { others });
        (self.attendance.gate + if self.rng.bool() { apart } else { gates - apart }) % gates
    }

    fn dial(&mut self, now: Time, gate: usize, board: &mut Switchboard) -> io::Result<()> {
        let attendance = &mut self.attendance;
        (attendance.gate, attendance.away_until, attendance.deaf) = (gate, now + REDIAL_AFTER, false);
        attendance.tries += 1;
        self.hookup = Some(board.connect(now, self.index, gate, attendance.sits_alone)?);
        self.session.connected(uptime(now));
        Ok(())
    }

    fn bye(&self, hookup: Hookup) -> Vec<u8> {
        let mut bye = Vec::new();
        self.session.bye().encode(hookup.seat, &mut bye);
        bye
    }

    /// Whatever is on its link is lost.
    fn hang_up(&mut self, board: &mut Switchboard) {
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

    pub(super) fn leave(&mut self, now: Time, rejoin_after: Option<Duration>) {
        let back = rejoin_after.map_or(Time::NEVER, |after| now + after);
        if self.attendance.outside {
            self.attendance.away_until = self.attendance.away_until.max(back);
        } else {
            self.session.leave(uptime(now));
            self.attendance.leaving = Some((self.attendance.leaving.map_or(now, |(asked, _)| asked), back));
        }
    }

    /// At the script's end: whoever is out stays out, and whoever was cut off comes back for their answers.
    pub(super) fn stop_coming_and_going(&mut self, now: Time) {
        let attendance = &mut self.attendance;
        attendance.away_until = if attendance.outside { Time::NEVER } else { now };
        attendance.retry = None;
        attendance.leaving.iter_mut().for_each(|(_, back)| *back = Time::NEVER);
        attendance.outage.iter_mut().for_each(|outage| outage.from = outage.from.min(now));
    }

    /// Whether it waits to hear that it has joined, left, or is back.
    pub(super) fn is_at_the_door(&self) -> bool {
        let Attendance { outside, leaving, outage, .. } = &self.attendance;
        !outside && (self.witness.is_none() || leaving.is_some() || outage.is_some())
    }

    pub(super) fn turn_hostile(&mut self, abuse: Abuse) {
        self.attendance.abuses.push(abuse);
        self.attendance.outage = None;
        if let Some(witness) = &mut self.witness {
            witness.ledger.honest = false;
            witness.life.abuses.push(abuse);
        }
    }

    pub(super) fn go_deaf(&mut self, board: &mut Switchboard) {
        self.attendance.deaf = true;
        self.hookup.inspect(|&hookup| board.deafen(hookup));
    }

    /// A body is a fact from the moment that its welcome is sent, whether or not the link lets that through.
    pub(super) fn note_welcome(&mut self, now: Time, welcome: &Welcome, watch: &mut Watch) {
        watch.hear_terms(welcome.terms);
        if self.attendance.last_body.replace(welcome.body) == Some(welcome.body) {
            return;
        }
        self.mourn(now, BreachKind::BodyLost, &format!("was given body {}", welcome.body), watch);
        self.close_life(None, watch);
        let Attendance { asked_to_join, abuses, .. } = &self.attendance;
        self.witness = Some(Witness::new(welcome, *asked_to_join, now, abuses, watch));
        (self.attendance.last_frame, self.writes_own_inputs) = (now, false);
        self.mind.enter_new_body();
    }

    /// Notes a breach, if the player had a body and every right to keep it.
    fn mourn(&self, now: Time, kind: BreachKind, what: &str, watch: &Watch) {
        let Attendance { player, leaving, last_frame, .. } = &self.attendance;
        if let Some(witness) = self.witness.as_ref().filter(|witness| witness.ledger.honest)
            && leaving.is_none()
            && now.since(*last_frame) < BODY_KEPT_FOR
        {
            watch.breach(kind, now, || format!("player {} of body {} {what}", player.0, witness.body()));
        }
    }

    pub(super) fn on_news(
        &mut self,
        now: Time,
        event: Event,
        board: &mut Switchboard,
        backstage: &mut Backstage,
    ) -> io::Result<()> {
        let watch = &mut backstage.watch;
        match event {
            Event::Joined(_) | Event::Resumed => self.settle_in(now, backstage),
            Event::Move { address } if self.old_hookup.is_none() => {
                let gates = &backstage.performance.gates;
                let named = gates.iter().position(|gate| gate.address.to_string() == address);
                let gate = named.unwrap_or_else(|| self.other_gate(gates.len()));
                self.old_hookup = self.hookup;
                self.attendance.old_bye = self.hookup.map(|hookup| self.bye(hookup)).unwrap_or_default();
                self.dial(now, gate, board)?;
            }
            Event::TurnedAway { reason: why, .. } => {
                self.mourn(now, BreachKind::ThrownOut, &format!("was turned away: {why:?}"), watch);
                watch.record().refused_joins.push(RefusedJoin {
                    player: self.attendance.player,
                    at: now,
                    why,
                });
                self.close_life(None, watch);
                self.go_outside(self.attendance.retry.map_or(Time::NEVER, |retry| now + retry), board);
            }
            Event::Left(_) => {
                self.close_life(Some(now), watch);
                self.go_outside(now, board);
            }
            Event::Ended { reason, why } => {
                tracing::debug!("player {} was thrown out: {why}", self.attendance.player.0);
                self.mourn(now, BreachKind::ThrownOut, &format!("was thrown out: {why}"), watch);
                if reason == Reason::ShownOut {
                    self.close_life(self.attendance.leaving.map(|_| now), watch);
                }
                self.go_outside(if now < backstage.end { now + SULK } else { Time::NEVER }, board);
            }
            _ => {}
        }
        Ok(())
    }

    fn settle_in(&mut self, now: Time, backstage: &mut Backstage) {
        self.attendance.tries = 0;
        if let Some(old) = self.old_hookup.take() {
            // The old gate is given up only after all that is on its way there.
            let bye = std::mem::take(&mut self.attendance.old_bye);
            backstage.schedule(now + self.link.longest(), self.index, Due::HangUp(old), &bye);
        }
    }

    fn go_outside(&mut self, until: Time, board: &mut Switchboard) {
        self.hang_up(board);
        let back = self.attendance.leaving.take().map_or(until, |(_, back)| back.max(until));
        (self.attendance.outside, self.attendance.away_until, self.attendance.tries) = (true, back, 0);
    }

    pub(super) fn close_life(&mut self, left: Option<Time>, watch: &mut Watch) {
        self.close_question(None, watch);
        let Some(mut witness) = self.witness.take() else { return };
        witness.life.asked_to_leave = self.attendance.leaving.map(|(asked, _)| asked);
        witness.life.left = left;
        witness.close(watch);
        // One who came back only to leave was never going to play again.
        let outage = self.attendance.outage.take().filter(|_| self.attendance.leaving.is_none());
        watch.record().outages.extend(outage);
    }
}

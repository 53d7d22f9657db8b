//! Coming and going: joining, being turned away, and leaving.

use std::time::Duration;

use quayside_client::Event;
use quayside_wire::{Area, NO_BODY, PlayerId, Reason, Ticket, Time, Welcome};
use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

use super::dialling::SERVED_WITHIN;
use super::{Player, uptime};
use crate::bots::Performance;
use crate::bots::group::GroupState;
use crate::bots::id_of_bot;
use crate::bots::role::Role;
use crate::bots::switchboard::Switchboard;
use crate::bots::watch::{Watch, Witness};
use crate::record::{BreachKind, Outage, RefusedJoin, Silence};
use crate::scenario::Abuse;

/// A player who is thrown out comes back after this long.
const REJOIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
pub struct Attendance {
    pub player: PlayerId,
    retry: Option<Duration>,
    budget_kbit: u16,
    /// It may turn hostile, and must not then take others' connection down with its own.
    pub sits_alone: bool,
    abuses: Vec<Abuse>,
    /// When the scenario has the operator ban it, and whether that time has come.
    pub ban_due: Time,
    is_banned: bool,
    pub first_gate: usize,
    pub gate: usize,
    /// Where it has got to in the list of gates.
    pub last_picked: usize,
    /// Gates tried since it was last seated.
    pub tries: u32,
    /// In all.
    pub dials: u32,
    /// It is not trying to be in. It starts to at `away_until`.
    pub outside: bool,
    /// It dials no gate, and gives up on none, before this.
    pub away_until: Time,
    pub asked_to_join: Time,
    /// When it asked to leave, and when it wants to be back.
    pub leaving: Option<(Time, Time)>,
    pub last_body: Option<BodyId>,
    pub last_frame: Time,
    pub stall_ended: Time,
    pub outage: Option<Outage>,
    /// It is between gates because of its own line, and not because of anything that the venue did.
    pub lost_own_line: bool,
    /// How many packets its link had lost when the outage began.
    pub lost_before_outage: u32,
    /// Both ways were equally long, as they must be for anyone to set a clock over them.
    pub joined_on_an_even_line: bool,
    pub has_vanished: bool,
    pub deaf: bool,
}

impl Attendance {
    pub fn new(performance: &Performance, role: &Role) -> Attendance {
        let first_gate = role.first_gate(performance.gates.len());
        Attendance {
            player: role.player,
            retry: performance.scenario.crowds[role.crowd].retry,
            budget_kbit: performance.scenario.crowds[role.crowd].budget_kbit,
            sits_alone: role.may_abuse(&performance.scenario),
            abuses: Vec::new(),
            ban_due: role.banned.map_or(Time::NEVER, |at| performance.start + at),
            is_banned: false,
            first_gate,
            gate: first_gate,
            last_picked: first_gate,
            tries: 0,
            dials: 0,
            outside: true,
            away_until: performance.start + role.joins,
            asked_to_join: Time::NEVER,
            leaving: None,
            last_body: None,
            last_frame: Time::default(),
            stall_ended: Time::default(),
            outage: None,
            lost_own_line: false,
            lost_before_outage: 0,
            joined_on_an_even_line: true,
            has_vanished: false,
            deaf: false,
        }
    }

    pub fn is_honest(&self) -> bool {
        self.abuses.is_empty() && !self.is_banned
    }

    /// The gate gets a round trip in which to show that it is there. No venue could have done anything for
    /// the player until now.
    pub fn end_stall(&mut self, now: Time, round_trip: Duration) {
        self.stall_ended = now;
        self.lost_own_line |= now.since(self.last_frame) > SERVED_WITHIN;
        self.outage.iter_mut().for_each(|outage| outage.from = outage.from.max(now));
        if !self.outside {
            self.away_until = self.away_until.max(now + round_trip);
        }
    }
}

impl Player {
    pub(super) fn leave(&mut self, now: Time, rejoin_after: Option<Duration>) {
        let back = rejoin_after.map_or(Time::NEVER, |after| now + after);
        if self.attendance.outside {
            self.attendance.away_until = self.attendance.away_until.max(back);
        } else {
            // The session of a fed player knows nothing of the answers that it has to wait for.
            if !self.awaits_answers_fed() {
                self.session.leave(uptime(now));
            }
            self.attendance.leaving = Some((self.attendance.leaving.map_or(now, |(asked, _)| asked), back));
        }
    }

    /// For a `vanish` cue. All that is on its link is lost.
    pub(super) fn vanish(&mut self, now: Time, board: &mut Switchboard, watch: &mut Watch) {
        let calls = [self.call.take(), self.standby.take(), self.old_call.take()];
        calls.into_iter().flatten().for_each(|call| board.abandon(call.connection_seat));
        self.witness.iter_mut().for_each(Witness::vanish);
        self.abandon_join(now, watch);
        self.end_wait(now, None, watch);
        watch.record().never_came.extend(self.witness.is_none().then_some(self.attendance.player));
        self.attendance.outage = None;
        self.close_life(now, false, watch);
        let attendance = &mut self.attendance;
        (attendance.has_vanished, attendance.outside, attendance.away_until) = (true, true, Time::NEVER);
    }

    /// If it is still waiting to be let in, the venue may yet give it a body of which it never hears.
    pub(super) fn abandon_join(&self, now: Time, watch: &Watch) {
        if !self.attendance.outside && self.witness.is_none() {
            watch.record().abandoned_joins.push(self.attendance.asked_to_join..now);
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

    /// Whether it is honest and connected in the sense of P4, which includes a player whose gate has failed.
    pub(super) fn is_owed_ticks(&self) -> bool {
        let Attendance { leaving, lost_own_line, .. } = &self.attendance;
        self.attendance.is_honest() && leaving.is_none() && !lost_own_line && self.held.is_none()
    }

    pub(super) fn turn_hostile(&mut self, abuse: Abuse) {
        self.attendance.abuses.push(abuse);
        self.attendance.outage = None;
        if let Some(witness) = &mut self.witness {
            witness.input_tracker.honest = false;
            witness.life.abuses.push(abuse);
        }
    }

    /// From the moment that its ban is due, nothing is owed to it. It goes on playing, and comes back with new tickets.
    pub(super) fn heed_ban(&mut self, now: Time, watch: &Watch) {
        if now < self.attendance.ban_due {
            return;
        }
        if !std::mem::replace(&mut self.attendance.is_banned, true) {
            watch.record().never_came.extend(self.witness.is_none().then_some(self.attendance.player));
        }
        self.attendance.outage = None;
        self.witness.iter_mut().for_each(|witness| witness.input_tracker.honest = false);
    }

    /// A frame or a welcome has reached its socket.
    pub(super) fn note_served(&self, arrived: Time, watch: &Watch) {
        if arrived >= self.attendance.ban_due {
            watch.record().show.served_after_ban.insert(self.attendance.player, arrived);
        }
    }

    /// A body is a fact from the moment that its welcome is sent, whether or not the link lets that through.
    pub(super) fn note_welcome(&mut self, now: Time, welcome: &Welcome, watch: &mut Watch) {
        watch.hear_terms(welcome.terms);
        self.note_served(now, watch);
        if self.attendance.last_body.replace(welcome.body) == Some(welcome.body) {
            return;
        }
        // The record goes by the scenario's numbers. A welcome has the player's public number.
        let welcome = &Welcome { player: self.attendance.player, ..*welcome };
        if let Some(old) =
            self.witness.as_ref().filter(|it| it.input_tracker.honest && self.attendance.leaving.is_some())
        {
            let detail = || {
                format!(
                    "{:?} was leaving body {}, and was given {}",
                    welcome.player,
                    old.body(),
                    welcome.body
                )
            };
            watch.breach(BreachKind::BodyUnasked, now, detail);
        }
        self.attendance.joined_on_an_even_line = self.link.up.delay() == self.link.down.delay();
        self.note_body_lost(now, BreachKind::BodyLost, &format!("was given body {}", welcome.body), watch);
        self.close_life(now, false, watch);
        self.end_wait(now, Some(welcome.body), watch);
        let Attendance { asked_to_join, abuses, .. } = &self.attendance;
        let witness = self.witness.insert(Witness::new(welcome, *asked_to_join, now, abuses, watch));
        if self.fed.is_some() {
            witness.owe_no_ticks(now, watch);
        }
        witness.budget_kbit = self.attendance.budget_kbit;
        (self.attendance.last_frame, self.writes_own_inputs) = (now, false);
        self.behaviour.enter_new_body();
    }

    /// Notes a breach, if the player had a body and every right to keep it.
    fn note_body_lost(&self, now: Time, kind: BreachKind, what: &str, watch: &Watch) {
        let Attendance { player, leaving, last_frame, .. } = &self.attendance;
        if let Some(witness) = self.witness.as_ref().filter(|witness| witness.input_tracker.honest)
            && leaving.is_none()
            && now.since(*last_frame) < Silence::BODY_KEPT_FOR
        {
            watch.breach(kind, now, || format!("player {} of body {} {what}", player.0, witness.body()));
        }
    }

    pub(super) fn on_news(
        &mut self,
        now: Time,
        event: Event,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) {
        let watch = &mut group_state.watch;
        self.heed_ban(now, watch);
        match event {
            Event::Joined(_) | Event::Resumed => self.attendance.tries = 0,
            Event::TurnedAway { reason: why, .. } => {
                self.note_body_lost(now, BreachKind::ThrownOut, &format!("was turned away: {why:?}"), watch);
                self.end_wait(now, None, watch);
                watch.record().refused_joins.push(RefusedJoin {
                    player: self.attendance.player,
                    asked: self.attendance.asked_to_join,
                    at: now,
                    why,
                });
                self.close_life(now, false, watch);
                self.go_outside(self.attendance.retry.map_or(Time::NEVER, |retry| now + retry), board);
            }
            Event::Left(_) => {
                self.abandon_join(now, watch);
                self.close_life(now, true, watch);
                self.go_outside(now, board);
            }
            Event::Ended { reason, why } => {
                tracing::debug!("player {} was thrown out: {why}", self.attendance.player.0);
                self.note_body_lost(now, BreachKind::ThrownOut, &format!("was thrown out: {why}"), watch);
                self.abandon_join(now, watch);
                if reason.ends_the_session() {
                    self.close_life(now, self.attendance.leaving.is_some(), watch);
                }
                if reason == Reason::Banned {
                    let ticket = Ticket::new(
                        id_of_bot(self.attendance.player),
                        Area::Anywhere,
                        now + Duration::from_secs(3600),
                    );
                    self.session.renew_ticket(&group_state.performance.issuer.issue(&ticket));
                }
                self.go_outside(if now < group_state.end { now + REJOIN_AFTER } else { Time::NEVER }, board);
            }
            _ => {}
        }
    }

    pub(super) fn go_outside(&mut self, until: Time, board: &mut Switchboard) {
        self.hang_up(board);
        let back = self.attendance.leaving.take().map_or(until, |(_, back)| back.max(until));
        (self.attendance.outside, self.attendance.away_until, self.attendance.tries) = (true, back, 0);
    }

    pub(super) fn close_life(&mut self, now: Time, has_left: bool, watch: &mut Watch) {
        self.close_question(None, watch);
        let Some(mut witness) = self.witness.take() else { return };
        self.attendance.last_body.take_if(|body| *body == NO_BODY);
        witness.life.asked_to_leave = self.attendance.leaving.map(|(asked, _)| asked);
        witness.life.left = has_left.then_some(now);
        witness.close(now, watch);
        self.attendance.lost_own_line = false;
        // One who came back only to leave was never going to play again.
        let outage = self.attendance.outage.take().filter(|_| self.attendance.leaving.is_none());
        watch.record().outages.extend(outage);
    }
}

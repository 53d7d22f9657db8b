//! A player who is fed. Its session sees it in and out, and its script is any bot's. In between it stamps and numbers its own
//! inputs, and is told only its answers and its own place. That costs a fraction of what a session and its frames do.

use std::time::Duration;

use quayside_wire::{Down, INPUT_WINDOW, MAX_LEAD_TICKS, Stamped, TICK, Time, Up, View, envelopes};
use quayside_world::{BodyId, Intent, Tick};
use serde::{Deserialize, Serialize};

use super::{Company, Due, Player, uptime};
use crate::bots::group::GroupState;
use crate::bots::prefetch::{prefetch, prefetch_line};
use crate::bots::switchboard::ConnectionSeat;
use crate::bots::watch::{Lead, Witness};
use crate::record::{Band, BreachKind};

/// How often it asks for overdue answers, says that it is still there, and lets its session ping.
const CHORES_EVERY: Duration = Duration::from_millis(500);
/// As in the client library.
const TIME_TO_SPARE: Duration = Duration::from_millis(8);
const MOST_UNANSWERED: usize = 1024;
const MOST_IN_A_PACKET: usize = 48;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FedPlay {
    /// The one by which its group finds it.
    body: Option<BodyId>,
    /// Its first tick.
    since: Tick,
    last: Option<(Stamped, Time)>,
    chores_due: Time,
    /// As of the last chores.
    is_backlogged: bool,
}

impl Player {
    /// Whether it is fed, and its session has nothing to do but the chores.
    pub(super) fn is_playing_fed(&self) -> bool {
        self.fed.is_some() && self.session.is_seated()
    }

    pub(super) fn act_fed(&mut self, now: Time, intent: Intent, group_state: &mut GroupState) {
        let may_act = self.session.is_seated() && self.attendance.leaving.is_none();
        let (Some(fed), Some(witness), Some(schedule)) =
            (&mut self.fed, &mut self.witness, group_state.watch.schedule())
        else {
            return;
        };
        let believed = Time(now.0.saturating_add_signed(self.clock_error_micros));
        let (present, band) = (schedule.tick_at(believed), Band::of(self.link.up.delay()));
        if !may_act || fed.is_backlogged || fed.body != Some(witness.body()) || present < fed.since {
            return;
        }
        // A far player stamps the first tick whose window it can reach.
        let in_reach = (!band.is_near()).then(|| {
            schedule.tick_at(believed + self.link.up.longest() + TIME_TO_SPARE - INPUT_WINDOW).next()
        });
        // A newer intent must not apply before an older one, nor two words in one tick, unless the schedule has restarted.
        let last = fed.last.map(|(it, _)| it.tick + u64::from(it.intent.word() != 0 && intent.word() != 0));
        let earliest = in_reach.max(last.filter(|&last| last <= present + MAX_LEAD_TICKS));
        let tick = earliest.map_or(present, |earliest| earliest.max(present));
        let input = Stamped { number: witness.input_tracker.next_number(), tick, intent };
        let lead = if tick > present { Lead::Ahead } else { Lead::None };
        witness.input_tracker.made(now, input, band, lead, &mut group_state.watch);
        fed.last = Some((input, now));
        self.send_fed(now, [input].into_iter(), group_state);
    }

    /// A client makes up for a lost packet with its next, so one that the link loses is tried again a tick later.
    fn send_fed(&mut self, now: Time, inputs: impl Iterator<Item = Stamped>, group_state: &mut GroupState) {
        let (Some(call), Some(witness)) = (self.call, &self.witness) else { return };
        let (to, up) = (call.connection_seat, &mut self.link.up);
        let mut tries = (0..CHORES_EVERY.div_duration_f32(TICK) as u32).map(|nth| now + TICK * nth);
        let Some((leaves, delay)) = tries.find_map(|at| Some((at, up.carry().next()?))) else { return };
        group_state.packet.clear();
        Up::encode_inputs(to.seat, witness.body(), inputs, &mut group_state.packet);
        let arrives = to.timetable.departure(leaves, delay, &(up.delay()..=up.longest()));
        group_state.carry(arrives, self.index, Due::Up(to, Company::Line));
    }

    /// Once a tick, in place of tending its connections.
    pub(super) fn play_fed(&mut self, now: Time, group_state: &mut GroupState) {
        let (Some(fed), Some(witness)) = (&mut self.fed, &mut self.witness) else { return };
        if fed.body != Some(witness.body()) {
            fed.body.replace(witness.body()).inspect(|old| _ = group_state.fed_bodies.remove(old));
            group_state.fed_bodies.insert(witness.body(), self.index);
            (fed.since, fed.last, fed.is_backlogged) = (witness.life.since, None, false);
        }
        if self.attendance.leaving.is_some() && witness.input_tracker.unanswered().next().is_none() {
            self.session.leave(uptime(now));
        } else if now >= fed.chores_due {
            fed.chores_due = now + CHORES_EVERY;
            witness.tick_fed(now, &mut group_state.watch);
            fed.is_backlogged = witness.input_tracker.unanswered().nth(MOST_UNANSWERED).is_some();
            let sent_by = now - self.link.longest_round_trip() - CHORES_EVERY;
            let overdue = witness.input_tracker.unanswered().take_while(|&(_, at)| at < sent_by);
            let mut again = Vec::from_iter(overdue.take(MOST_IN_A_PACKET).map(|(input, _)| input));
            // Any packet keeps an intent from lapsing, and a repeat changes nothing else.
            let is_quiet = |&(_, at): &(Stamped, Time)| again.is_empty() && now.since(at) >= CHORES_EVERY;
            again.extend(fed.last.filter(is_quiet).map(|(input, _)| input));
            if !again.is_empty() {
                self.send_fed(now, again.into_iter(), group_state);
            }
        } else {
            return;
        }
        self.call.into_iter().for_each(|call| self.note_frame(now, call.connection_seat, &group_state.watch));
        self.transmit(now, group_state);
    }

    pub(super) fn awaits_answers_fed(&self) -> bool {
        self.fed.is_some() && self.witness.as_ref().is_some_and(|it| it.input_tracker.awaits_answers())
    }

    /// Answers go to its witness alone, and all else the usual way.
    pub fn receive_fed(
        &mut self,
        (now, arrived): (Time, Time),
        from: ConnectionSeat,
        packet: &[u8],
        group_state: &mut GroupState,
    ) {
        for envelope in envelopes(packet).flatten() {
            let Some((body, answers)) = Down::answers(envelope) else {
                self.receive_from_socket((now, arrived), from, envelope.bytes, group_state);
                continue;
            };
            if let Err(error) = self.witness_answers(now, body, answers, &mut group_state.watch) {
                group_state.watch.breach(BreachKind::Unreadable, now, || error.to_string());
            }
        }
    }

    /// As from a frame, it may steer by this once its link would have brought it.
    pub fn see_own_place(&mut self, now: Time, tick: Tick, own: View) {
        let delay = self.link.down.carry().min().filter(|_| self.held.is_none());
        if let Some(witness) = self.witness.as_mut().filter(|witness| witness.body() == own.body) {
            witness.see_fed(tick, own, delay.map_or(Time::NEVER, |delay| now + delay));
        }
    }

    /// What a player costs is mostly cache misses, so each of these asks only for what is about to be read.
    pub fn prefetch_for_fed_tick(&self) {
        prefetch(&self.behaviour);
        prefetch(&self.fed);
        prefetch(&self.attendance);
        prefetch(&self.call);
        self.prefetch_for_fed_news();
    }

    pub fn prefetch_for_fed_news(&self) {
        prefetch(&self.witness);
        prefetch(&self.link);
        prefetch_line(&self.held);
    }

    pub fn prefetch_for_own_place(&self) {
        self.witness.iter().for_each(Witness::prefetch_for_own_place);
    }

    pub fn prefetch_for_answers(&self) {
        self.witness.iter().for_each(|witness| witness.input_tracker.prefetch_for_answers());
    }

    pub fn prefetch_for_acting(&self) {
        self.witness.iter().for_each(Witness::prefetch_for_acting);
    }
}

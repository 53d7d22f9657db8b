//! What a player does in its moment of each tick.

use std::time::Duration;

use quayside_wire::{Seat, Stamped, Time, Up};
use quayside_world::{BodyId, Bounds, Intent, Place, TICKS_PER_SECOND, Tick};

use super::{Due, Player, uptime};
use crate::bots::group::GroupState;
use crate::bots::link::EmulatedLink;
use crate::bots::switchboard::Switchboard;
use crate::bots::watch::{Lead, Witness};
use crate::bots::{Performance, abuse, dance};
use crate::record::{Band, Exact, Outcome};
use crate::scenario::{Abuse, Deed, Line};

/// On a line that is quicker than this, a frame's age shows that the player is near.
const PLAINLY_NEAR: Duration = Duration::from_millis(150);
/// Beyond its way down: for the next frame, and one or two that are lost.
const FRAME_TELLS_WITHIN: Duration = Duration::from_millis(200);
/// Beyond their round trip. Close to the limit, it takes a few to see through the jitter.
const PINGS_TELL_WITHIN: Duration = Duration::from_millis(1000);
/// About this many view samples and exact queries in a run, over the whole crowd.
const SAMPLES: f64 = 3000.0;
const CUTS_EVERY_TICKS: u64 = 4 * TICKS_PER_SECOND;
const MOST_SAMPLES_PER_S: f64 = 20.0;

impl Player {
    /// `moment` is when this was due.
    pub(super) fn follow_script(
        &mut self,
        now: Time,
        moment: Time,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) {
        let start = group_state.performance.start;
        if self.behaviour.is_cued(moment.since(start)) {
            self.take_cues(now, moment, board, group_state);
        }
        if self.session.is_spectator() {
            return self.look_about(group_state);
        }
        // A player whose gate has failed does not know that yet, or goes on playing all the same.
        let is_playing = self.has_a_gate() || self.is_owed_ticks();
        let body = self.session.body().filter(|_| is_playing);
        let Some(witness) = self.witness.as_mut().filter(|witness| Some(witness.body()) == body) else {
            return;
        };

        // It hears the beat by its own clock.
        let believed = Time(moment.0.saturating_add_signed(self.clock_error_micros));
        let intent =
            self.behaviour.decide(believed.since(start), || Some((witness.place(now)?, witness.elevation())));
        if self.writes_own_inputs || !self.behaviour.directions().abuses.is_empty() {
            self.misbehave(now, intent, board, group_state);
        } else if let Some(intent) = intent {
            if let Some(word) = self.behaviour.take_word() {
                self.act(now, Intent::saying(word), group_state);
            }
            self.act(now, intent, group_state);
        }
        self.stream(now, moment.since(start), group_state);
        self.sample(now, group_state);
    }

    fn stream(&mut self, now: Time, since_start: Duration, group_state: &mut GroupState) {
        let Some(stream) = self.behaviour.directions().stream.filter(|_| self.fed.is_none()) else { return };
        // A whole count of ticks, so that the gaps are even.
        let ticks = (since_start.as_secs_f64() * TICKS_PER_SECOND as f64).round();
        let made_by = |ticks: f64| (ticks * stream.hz / TICKS_PER_SECOND as f64).floor();
        if made_by(ticks) > made_by(ticks - 1.0) {
            let look = &group_state.performance.scenario.crowds[self.crowd].look;
            let bytes = dance::sample(stream, look, since_start, now + self.link.up.delay());
            if let (Ok(()), Some(tick)) =
                (self.session.stream(uptime(now), &bytes), self.session.tick(uptime(now)))
            {
                self.attention.iter_mut().for_each(|it| it.note_streamed(tick, &mut group_state.watch));
            }
        }
    }

    /// Every few seconds a spectator's camera cuts to another place in their crowd's area.
    fn look_about(&mut self, group_state: &GroupState) {
        if self.rng.u64(..CUTS_EVERY_TICKS) == 0 {
            let Bounds { min, max } = group_state.performance.scenario.crowds[self.crowd].spawn;
            self.session
                .set_camera(Some(Place { x: self.rng.i32(min.x..=max.x), y: self.rng.i32(min.y..=max.y) }));
        }
    }

    fn take_cues(&mut self, now: Time, moment: Time, board: &mut Switchboard, group_state: &mut GroupState) {
        let performance = group_state.performance;
        let place = self.witness.as_mut().and_then(|witness| witness.place(now));
        for deed in self.behaviour.take_cues(&performance.scenario, moment.since(performance.start), place) {
            match deed {
                Deed::Line(Line::Reconnect { after }) => self.drop_out(now, after, board),
                Deed::Line(Line::Vanish) => return self.vanish(now, board, &mut group_state.watch),
                Deed::Line(Line::Leave { rejoin_after }) => self.leave(now, rejoin_after),
                Deed::Line(Line::Abuse(abuse)) => self.turn_hostile(abuse),
                _ => {}
            }
        }
        self.follow_directions(now, board, group_state);
    }

    /// Makes the link what the cues that hold say it is.
    pub(super) fn follow_directions(
        &mut self,
        now: Time,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) {
        let delay = self.link.up.delay();
        self.link.direct(self.behaviour.directions());
        if self.link.up.delay() < delay && !Band::of(delay).is_near() {
            self.lag_ended = now;
        }
        if self.behaviour.directions().stalled {
            self.held.get_or_insert_default();
        } else if let Some(held) = self.held.take() {
            self.attendance.end_stall(now, self.link.longest_round_trip());
            for (due, bytes) in held.iter() {
                let due = match due {
                    Due::DownAtMoment(connection_seat, _) => Due::DownAtMoment(connection_seat, now),
                    other => other,
                };
                self.handle((now, now), due, bytes, board, group_state);
                board.flush_own_lines();
            }
        }
    }

    fn has_a_gate(&self) -> bool {
        self.session.is_seated() || self.old_call.is_some()
    }

    fn act(&mut self, now: Time, intent: Intent, group_state: &mut GroupState) {
        if self.fed.is_some() {
            return self.act_fed(now, intent, group_state);
        }
        let (has_a_gate, watch) = (self.has_a_gate(), &mut group_state.watch);
        let (Ok(acted), Some(witness)) = (self.session.act(uptime(now), intent), &mut self.witness) else {
            return;
        };
        let (band, was_far) =
            (Band::of(self.link.up.delay()), now < self.lag_ended + new_path_known_after(&self.link));
        let lead = match acted.lead {
            0 => Lead::None,
            _ if was_far => Lead::AheadAfterLag,
            _ => Lead::Ahead,
        };
        witness.input_tracker.made(now, acted.input, band, lead, watch);
        if !has_a_gate {
            witness.input_tracker.held_up(
                now + self.link.up.longest(),
                [acted.input.number].into_iter(),
                watch,
            );
        }
        if witness.input_tracker.honest && self.attendance.joined_on_an_even_line {
            let error = group_state.performance.scenario.crowds[self.crowd].clock_error;
            watch.stamp(now, acted.input.tick, self.crowd, error, was_far || !band.is_near());
        }
    }

    /// Now and then, notes who it is shown, and asks for the exact state of its own body or of any.
    fn sample(&mut self, now: Time, group_state: &GroupState) {
        if self.rng.f32() >= group_state.sampling {
            return;
        }
        let Some(witness) = self.witness.as_mut().filter(|witness| witness.input_tracker.honest) else {
            return;
        };
        witness.start_view_sample(now, &group_state.watch);

        let Some(last_final) = witness.last_final().filter(|_| self.question.is_none()) else { return };
        let tick = last_final - (self.rng.u64(..quayside_wire::KEPT_TICKS * 3 / 4) >> self.rng.u32(..7));
        let anyone = BodyId(self.rng.u32(1..=group_state.performance.scenario.players()));
        let body = if self.rng.bool() { witness.body() } else { anyone };
        let question = Exact { asked: now, tick, body, outcome: Outcome::NotAwaited, state: None };
        self.question = self.session.ask_exact(tick, body).then(|| Box::new(question));
    }

    fn misbehave(
        &mut self,
        now: Time,
        intent: Option<Intent>,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) {
        let abuses = self.behaviour.directions().abuses.clone();
        self.writes_own_inputs |= abuse::writes_own_inputs(&abuses);
        let Some(present) = self.session.tick(uptime(now)) else { return };
        if self.writes_own_inputs {
            let count = if abuses.contains(&Abuse::Flood) {
                abuse::flood_in(present)
            } else {
                intent.is_some().into()
            };
            for nth in 0..count {
                let stamp = abuse::stamp(&abuses, present, &mut self.rng);
                let at = Time(now.0 + nth * 1_000_000 / TICKS_PER_SECOND / count);
                self.send_own_input(at, stamp, intent.unwrap_or(self.behaviour.held_intent()), group_state);
            }
        } else if let Some(intent) = intent {
            self.act(now, intent, group_state);
        }
        for abuse in abuses {
            let Some(input_tracker) = self.witness.as_ref().map(|witness| &witness.input_tracker) else {
                return;
            };
            let (rng, packet) = (&mut self.rng, &mut group_state.packet);
            packet.clear();
            match abuse {
                Abuse::Garbage => abuse::garbage(rng, packet),
                Abuse::Forge => {
                    abuse::forge(input_tracker.body(), input_tracker.next_number(), present, rng, packet)
                }
                Abuse::Replay => {
                    let old = input_tracker.answered().nth(rng.usize(..32));
                    old.inspect(|&number| abuse::replay(input_tracker.body(), number, present, rng, packet));
                }
                Abuse::Deaf => self.go_deaf(board),
                Abuse::Pry => abuse::pry(present, rng, packet),
                Abuse::Rehello => self.burst_and_say_hello(now, input_tracker.body(), present, group_state),
                Abuse::Flood | Abuse::Future | Abuse::Stale => {}
                // These abuses are made by the `raid` thread.
                Abuse::Pester | Abuse::Hoard | Abuse::Knock | Abuse::Idle => {}
            }
            self.send_packet(now, self.call, group_state);
        }
    }

    fn burst_and_say_hello(&mut self, now: Time, body: BodyId, present: Tick, group_state: &mut GroupState) {
        for nth in 0..abuse::PACKETS_IN_A_BURST {
            abuse::scatter(body, present, nth, &mut self.rng, &mut group_state.packet);
            self.send_packet(now, self.call, group_state);
            group_state.packet.clear();
        }
        self.session.connected(uptime(now));
        self.session.opened(uptime(now));
    }

    fn send_own_input(&mut self, at: Time, tick: Tick, intent: Intent, group_state: &mut GroupState) {
        let Some(Witness { input_tracker, .. }) = &mut self.witness else { return };
        let input = Stamped { number: input_tracker.next_number(), tick, intent };
        input_tracker.made(at, input, Band::of(self.link.up.delay()), Lead::None, &mut group_state.watch);
        group_state.packet.clear();
        Up::encode_inputs(Seat(0), input_tracker.body(), [input].into_iter(), &mut group_state.packet);
        self.send_packet(at, self.call, group_state);
    }
}

fn new_path_known_after(link: &EmulatedLink) -> Duration {
    match link.up.longest() {
        one_way if one_way < PLAINLY_NEAR => one_way + FRAME_TELLS_WITHIN,
        _ => link.longest_round_trip() + PINGS_TELL_WITHIN,
    }
}

/// The chance that a player samples in a tick.
pub fn sampling(performance: &Performance) -> f32 {
    if performance.is_fed() {
        return 0.0;
    }
    let per_s = (SAMPLES / performance.scenario.duration.as_secs_f64()).min(MOST_SAMPLES_PER_S);
    ((per_s / f64::from(performance.connected_players())).min(0.5) / TICKS_PER_SECOND as f64) as f32
}

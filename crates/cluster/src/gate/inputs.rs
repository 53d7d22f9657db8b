//! An input's way from a player to the log, and its answer's way back.

use std::time::Duration;

use quayside_wire::{Answer, MAX_LEAD_TICKS, Refusal, Schedule, Seat, Stamped, TICK, Time};
use quayside_world::{BodyId, Input, InputNumber, Tick};

use super::Frontend;
use super::line::ConnectionId;
use super::player::Player;
use super::players::Slot;
use crate::address::{ReplicaId, ShardId};
use crate::message::Submitted;

/// A packet costs far more than its bytes, so an answer waits for the player's next frame if that is due
/// within this long of the input's arrival. The guard is 50 ms.
const ANSWER_WITHIN: Duration = Duration::from_millis(37);
/// On a shared connection the packet's cost is shared too, and there is less to gain by waiting.
const ANSWER_SHARED_WITHIN: Duration = Duration::from_millis(27);
/// Those that no frame will take in time go together, on this beat, as each write to a connection costs.
const SHARED_BEAT_MICROS: u64 = 8_000;
/// The first answer to a repeated input is most likely on its way, so a second one can wait for any frame.
const REPEAT_WITHIN: Duration = Duration::from_millis(120);
/// Of a player's allowance: a second's worth, which only inputs that are in their window may use.
const KEPT_FOR_NEW_INPUTS: usize = 30;

impl Frontend {
    pub(super) fn take_inputs(
        &mut self,
        now: Time,
        arrived: Time,
        slot: Slot,
        inputs: impl Iterator<Item = Stamped>,
    ) {
        let (Some(player), Some(posted)) = (self.players.at(slot), &self.posted) else { return };
        let (body, epoch) = (player.body, player.epoch);
        let relay = &mut self.relays[self.layout.shard_of(body).index()];
        for Stamped { number, tick, intent } in inputs {
            // After an outage a client has a backlog of inputs that can only be refused. New ones go first.
            let objection = || objection(posted.terms.schedule, tick, arrived);
            let has_tokens = |player: &Player| {
                objection().is_none() || player.meter.new_inputs.left(now) > KEPT_FOR_NEW_INPUTS
            };
            if player.answers.knows(number) {
                // What is repeated by a player who is over their traffic is answered once they are not.
                if !player.over_pace {
                    player.answers.owe_again(number);
                    player.owed_by = player.owed_by.min(now + REPEAT_WITHIN);
                }
            } else if relay.awaits(body, number) {
                continue;
            } else if relay.is_full_for(body) || !has_tokens(player) || !player.meter.new_inputs.take(now) {
                player.slow_down(now, &mut self.outgoing);
            } else if number <= player.answers.after {
                // Whatever the log has under this number is an earlier session's.
                player.answers.owe(number, Answer::TooOldToTell);
                player.owed_by = player.owed_by.min(now + REPEAT_WITHIN);
            } else {
                // A shard does not know when a body joined, and would accept an input that nobody applies.
                let absent = (tick < player.answers.since).then_some(Refusal::Absent);
                let objection = objection().or(absent);
                let submitted = Submitted { tick, input: Input { body, number, intent }, epoch, objection };
                relay.submit(arrived, posted.terms.schedule.window_closes(tick), submitted);
            }
        }
        let owed_by = player.owed_by;
        self.note_owed_by(slot, owed_by);
    }

    /// A session that has ended gets the answer that each input had, and has the rest refused.
    pub(super) fn take_retired_inputs(
        &mut self,
        now: Time,
        connection: ConnectionId,
        seat: Seat,
        body: BodyId,
        inputs: Vec<Stamped>,
    ) {
        let Some(sitting) = self.lines.get_mut(&connection).and_then(|it| it.seats.get_mut(&seat)) else {
            return;
        };
        let Some(session @ (_, epoch)) = sitting.retired.filter(|&(had, _)| had == body) else { return };
        let relay = &mut self.relays[self.layout.shard_of(body).index()];
        for Stamped { number, tick, intent } in inputs {
            if !relay.awaits(body, number) && !relay.is_full_for(body) && self.retired.may_ask(now, session) {
                sitting.age = 0;
                let (input, objection) = (Input { body, number, intent }, Some(Refusal::Absent));
                relay.submit(now, Time::NEVER, Submitted { tick, input, epoch, objection });
            }
        }
    }

    pub(super) fn hear_answers(
        &mut self,
        now: Time,
        (shard, leader): (ShardId, ReplicaId),
        answers: Vec<(BodyId, InputNumber, Answer)>,
    ) {
        let Some(relay) = self.relays.get_mut(shard.index()) else { return };
        relay.follow(leader);
        // The rest are other frontends'.
        let settle = |(body, number, answer)| {
            Some((body, number, answer, relay.settle(now, body, number)?, self.players.slot_of(body)))
        };
        let ours: Vec<_> = answers.into_iter().filter_map(settle).collect();
        let slots = ours.iter().filter_map(|&(.., slot)| slot);
        slots.for_each(|slot| self.players.warm(slot, Player::BYTES_FOR_AN_ANSWER));
        for (body, number, answer, (arrived, epoch), slot) in ours {
            let seated = slot.and_then(|slot| Some((slot, self.players.at(slot)?)));
            let Some((slot, player)) = seated.filter(|(_, player)| player.epoch == epoch) else {
                self.verdicts.count(answer);
                self.retired.owe((body, epoch), number, answer);
                continue;
            };
            player.answers.owe(number, answer);
            if player.is_covered_only() {
                player.answers.drop_strays();
                continue;
            }
            self.verdicts.count(answer);
            player.owed_by = player.owed_by.min(answer_by(now, arrived, player));
            let owed_by = player.owed_by;
            self.note_owed_by(slot, owed_by);
        }
        self.retired.send_answers(&mut self.outgoing);
    }

    fn note_owed_by(&mut self, slot: Slot, owed_by: Time) {
        self.players.note_owed_by(slot, owed_by);
        self.answers_due = self.answers_due.min(owed_by);
    }

    /// Sends the answers that no frame has taken in time.
    pub(super) fn send_due_answers(&mut self, now: Time) {
        let most = self.egress.most_lone_answers();
        if now < self.answers_due || most == 0 {
            return;
        }
        self.answers_due = self.players.take_overdue(now, most, |player| {
            // A partner's go only with the frames that it covers: the player's own gate answers too.
            if player.is_covered_only() {
                return player.answers.drop_strays();
            }
            // Otherwise they go with the next frame that there is room for.
            if player.traffic.room(now) >= player.most_owed_bytes() + player.outlet.carrier.overhead() {
                let bytes = player.send_answers(&mut self.outgoing);
                player.traffic.spend(now, bytes + player.outlet.carrier.overhead());
            }
        });
    }

    /// Most deadlines are void by the time they come, so they are met to the millisecond and no closer.
    pub(super) fn next_answer_due(&self) -> Time {
        self.answers_due + Duration::from_millis(1)
    }
}

/// When an answer that has just come stops waiting for a frame.
fn answer_by(now: Time, arrived: Time, player: &Player) -> Time {
    let latest = arrived + if player.shares { ANSWER_SHARED_WITHIN } else { ANSWER_WITHIN };
    if (now - TICK..=latest).contains(&player.next_frame) {
        latest
    } else if player.shares {
        Time(now.0.next_multiple_of(SHARED_BEAT_MICROS)).min(latest)
    } else {
        now
    }
}

/// What is wrong with a stamp, judged by when it first arrived (P3). A tick from before the schedule
/// restarted began by the old one, before the outage, however recent the new one would make it seem.
fn objection(schedule: Schedule, tick: Tick, arrived: Time) -> Option<Refusal> {
    if tick < schedule.tick || arrived > schedule.window_closes(tick) {
        Some(Refusal::Late)
    } else {
        (tick > schedule.tick_at(arrived) + MAX_LEAD_TICKS).then_some(Refusal::Early)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_of_the_schedule_opens_no_window_again() {
        let restarted = Schedule { tick: Tick(100), starts: Time(1 << 50) };
        let objections = [99, 100].map(|tick| objection(restarted, Tick(tick), restarted.starts));
        assert_eq!(objections, [Some(Refusal::Late), None]);
    }
}

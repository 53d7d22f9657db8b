//! An input's way from a player to the log, and its answer's way back.

use std::cmp::Reverse;
use std::time::Duration;

use quayside_wire::{Answer, MAX_LEAD_TICKS, Refusal, Schedule, Stamped, TICK, Time};
use quayside_world::{BodyId, Input, InputNumber, Tick};

use super::Gate;
use crate::address::{ReplicaId, ShardId};
use crate::message::Submitted;

/// A packet costs far more than its bytes, so an answer waits for the player's next frame if that is due
/// within this long of the input's arrival. The guard is 50 ms.
const ANSWER_WITHIN: Duration = Duration::from_millis(35);
/// On a shared connection the packet's cost is shared too, and there is less to gain by waiting.
const ANSWER_SHARED_WITHIN: Duration = Duration::from_millis(25);
/// The first answer to a repeated input is most likely on its way, so a second one can wait for any frame.
const REPEAT_WITHIN: Duration = Duration::from_millis(120);

impl Gate {
    pub(super) fn take_inputs(&mut self, now: Time, arrived: Time, body: BodyId, inputs: &[Stamped]) {
        let (Some(player), Some(posted)) = (self.players.get(body), &self.posted) else { return };
        let relay = &mut self.relays[self.layout.shard_of(body).index()];
        // What is repeated by a player who is over their traffic is answered once they are not.
        let may_repeat = player.traffic.spare(now) > 0;
        for &Stamped { number, tick, intent } in inputs {
            if let Some(answer) = player.recall(number) {
                if may_repeat && player.owe(number, answer, now + REPEAT_WITHIN) {
                    self.repeats_due.push_back((player.owed_by, body));
                }
            } else if relay.awaits(body, number) {
                continue;
            } else if !relay.is_full() && player.new_inputs.take(now) {
                // A shard does not know when a body joined, and would accept an input that nobody applies.
                let absent = (tick < player.since).then_some(Refusal::Absent);
                let objection = objection(posted.terms.schedule, tick, arrived).or(absent);
                let submitted = Submitted { tick, input: Input { body, number, intent }, objection };
                relay.submit(now, posted.terms.schedule.window_closes(tick), submitted);
            } else {
                player.slow_down(now, &mut self.outgoing);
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
        self.players.warm(answers.iter().map(|&(body, ..)| body));
        for (body, number, answer) in answers {
            let Some(arrived) = relay.settle(now, body, number) else { continue };
            self.verdicts.count(answer);
            let Some(player) = self.players.get(body) else { continue };
            player.remember(number, answer);
            let latest = arrived + if player.shares { ANSWER_SHARED_WITHIN } else { ANSWER_WITHIN };
            let frame_in_time = (now - TICK..=latest).contains(&player.sight.next_frame);
            if player.owe(number, answer, if frame_in_time { latest } else { now }) {
                self.answers_due.push(Reverse((player.owed_by, body)));
            }
        }
    }

    /// Sends the answers that no frame has taken in time.
    pub(super) fn send_due_answers(&mut self, now: Time) {
        while let Some(&Reverse((due, body))) = self.answers_due.peek()
            && due <= now
        {
            self.answers_due.pop();
            self.answer_alone(now, body);
        }
        while let Some((_, body)) = self.repeats_due.pop_front_if(|(due, _)| *due <= now) {
            self.answer_alone(now, body);
        }
    }

    /// Most deadlines are void by the time they come, so they are met to the millisecond and no closer.
    pub(super) fn next_answer_due(&self) -> Time {
        let first = self.answers_due.peek().map(|&Reverse((due, _))| due);
        let due = first.into_iter().chain(self.repeats_due.front().map(|&(due, _)| due)).min();
        due.map_or(Time::NEVER, |due| due + Duration::from_millis(1))
    }

    fn answer_alone(&mut self, now: Time, body: BodyId) {
        let Some(player) = self.players.get(body).filter(|player| player.owed_by <= now) else { return };
        // Otherwise they go with the next frame that there is room for.
        if player.traffic.room(now) >= player.most_owed_bytes() + player.outlet.carrier.overhead() {
            let bytes = player.send_answers(&mut self.outgoing);
            player.traffic.spend(now, bytes + player.outlet.carrier.overhead());
        }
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

//! Carries inputs to one shard, and goes on until each has its answer.
//!
//! The backend sends each batch to every replica, so a new leader needs nothing sent again. And a leader that is silent is
//! far more often stalled than without what it was sent. So an input is sent again only on a sign that it is lost.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{Submit, Submitted};
use quayside_cluster::timeouts::{BACKLOGGED_RESEND_AFTER, INTAKE_KEEPS_FOR};
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{INPUT_WINDOW, MAX_LEAD_TICKS, Refusal, TICK, Time};
use quayside_world::{BodyId, Input, InputNumber};
use rustc_hash::FxHashMap;

use super::backpressure::Backpressure;
use crate::Out;
use crate::prefetch::prefetch;

const CHECK_EVERY: Duration = Duration::from_millis(10);
/// There is then far more to look through, and no hurry.
const BACKLOGGED_CHECK_EVERY: Duration = Duration::from_millis(50);
/// And then after as long again as it has waited: a log that is only slow must not be sent everything twice.
const RESEND_AFTER: Duration = Duration::from_millis(50);
/// Or after twice what an answer has lately taken, if that is more. One answer counts for this long at most.
const SLOWEST_USUAL_ANSWER: Duration = Duration::from_millis(80);
const ANSWERS_AVERAGED: u64 = 32;
const MOST_RESENT: usize = 4096;
/// With no such sign, so many are sent again all the same. Their answers show whether the rest were lost.
const MOST_IN_A_PROBE: usize = 8;
/// Each may be a packet off the beat. A lost batch needs one, and a slow leader would draw one with every check.
type Resends = TokenBucket<20, 8>;
/// The log leaves some inputs of a hostile player unanswered, and those must not fill the room that others
/// need. An honest player is still repeating theirs, and this far past its window nothing is lost with it.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// By then the window of any stamp has closed. Its tick is still open only in an outage, after which the schedule may
/// start again and put it in the future. So an input that has been at its gate for longer is late.
pub const STALE_AFTER: Duration = TICK.saturating_mul(MAX_LEAD_TICKS as u32).saturating_add(INPUT_WINDOW);
/// Beyond this many unanswered, players are told to slow down. They keep their inputs and repeat them.
const MOST_UNANSWERED: usize = 32_768;
/// One body may hold this fraction of the places that are still free, so that the greedy always leave some.
const SHARE_OF_THE_FREE: usize = 64;
/// With fewer unanswered, a body that held them all would be within its share.
const SHARES_COUNT_FROM: usize = MOST_UNANSWERED / (SHARE_OF_THE_FREE + 1);
/// For so many inputs, however few are unanswered.
const ROOM_KEPT: usize = 256;
/// A batch's memory is asked for so many inputs before it is written.
const WRITTEN_AHEAD: usize = 4;

#[derive(Debug)]
struct Unanswered {
    submitted: Submitted,
    arrived: Time,
    sent: Time,
    is_retry: bool,
}

#[derive(Debug)]
pub struct Relay {
    group: Group,
    /// The replica that last answered, and when it first and last did.
    leader: ReplicaId,
    led_since: Time,
    last_answer: Time,
    unanswered: FxHashMap<(BodyId, InputNumber), Unanswered>,
    /// How many of those are each body's. It is empty until they are so many that a share could be too large.
    shares: FxHashMap<BodyId, usize>,
    batch: Vec<Submitted>,
    /// Inputs are answered in order, but for those that are sent again. So those that came before this have been.
    answered_through: Time,
    /// When the oldest arrived of those that were answered since the last check. Some are answered out of turn, so only this
    /// shows how far the leader has got.
    oldest_answered: Option<Time>,
    /// What was last sent before this, and has no answer, has been lost.
    lost_before: Time,
    usual_answer_us: u64,
    next_check: Time,
    resends: Resends,
    pub backpressure: Backpressure,
}

impl Relay {
    pub fn new(shard: ShardId) -> Relay {
        Relay {
            group: Group::Shard(shard),
            leader: ReplicaId(0),
            led_since: Time::default(),
            last_answer: Time::default(),
            unanswered: FxHashMap::default(),
            shares: FxHashMap::default(),
            batch: Vec::new(),
            answered_through: Time::default(),
            oldest_answered: None,
            lost_before: Time::default(),
            usual_answer_us: 0,
            next_check: Time::default(),
            resends: Resends::default(),
            backpressure: Backpressure::default(),
        }
    }

    pub fn awaits(&self, body: BodyId, number: InputNumber) -> bool {
        self.unanswered.contains_key(&(body, number))
    }

    /// That of the session whose input it awaits under this number.
    pub fn epoch_of(&self, body: BodyId, number: InputNumber) -> Option<Epoch> {
        self.unanswered.get(&(body, number)).map(|input| input.submitted.epoch)
    }

    pub fn is_full_for(&self, body: BodyId) -> bool {
        let free = MOST_UNANSWERED.saturating_sub(self.unanswered.len());
        self.shares.get(&body).is_some_and(|&share| share * SHARE_OF_THE_FREE >= free)
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// About when the next input to be answered arrived.
    pub fn awaited_since(&self) -> Option<Time> {
        (!self.is_idle()).then_some(self.answered_through)
    }

    pub fn submit(&mut self, arrived: Time, submitted: Submitted) {
        // A run is one retry.
        let is_absorbed = self.batch.last_mut().is_some_and(|last| last.absorb(&submitted));
        let is_retry = submitted.objection.is_some() && !is_absorbed;
        self.backpressure.spend(is_retry.into());
        if self.is_idle() {
            (self.answered_through, self.next_check) = (arrived, arrived + RESEND_AFTER);
        }
        let key = (submitted.input.body, submitted.input.number);
        if self.unanswered.insert(key, Unanswered { submitted, arrived, sent: arrived, is_retry }).is_none() {
            self.count_share(key.0);
        }
        self.batch.extend((!is_absorbed).then_some(submitted));
        // The backend's core had this memory last.
        self.batch.spare_capacity_mut().get(WRITTEN_AHEAD).into_iter().for_each(prefetch);
    }

    /// One more of this body's is unanswered.
    fn count_share(&mut self, body: BodyId) {
        if !self.shares.is_empty() {
            *self.shares.entry(body).or_default() += 1;
        } else if self.unanswered.len() >= SHARES_COUNT_FROM {
            self.unanswered.keys().for_each(|&(body, _)| *self.shares.entry(body).or_default() += 1);
        }
    }

    /// Whether this input, if it is as late or early, follows on from the last that was submitted, and so costs no retry of its own.
    pub fn is_next_in_run(&self, body: BodyId, number: InputNumber) -> bool {
        let next = |last: &Submitted| Submitted {
            input: Input { body, number, ..last.input },
            and_next: 0,
            ..*last
        };
        self.batch.last().is_some_and(|last| last.is_followed_by(&next(last)))
    }

    /// Returns when the input first arrived and what was submitted, unless it had been answered already.
    pub fn settle(&mut self, now: Time, body: BodyId, number: InputNumber) -> Option<(Time, Submitted)> {
        let input = self.unanswered.remove(&(body, number))?;
        release(&mut self.shares, body);
        self.backpressure.earn(input.is_retry);
        self.answered_through = self.answered_through.max(input.arrived);
        self.oldest_answered = Some(self.oldest_answered.map_or(input.arrived, |it| it.min(input.arrived)));
        let took = now.since(input.arrived).min(SLOWEST_USUAL_ANSWER).as_micros() as u64;
        self.usual_answer_us = (self.usual_answer_us * (ANSWERS_AVERAGED - 1) + took) / ANSWERS_AVERAGED;
        Some((input.arrived, input.submitted))
    }

    pub fn hear_leader(&mut self, when: Time, leader: ReplicaId) {
        self.last_answer = when;
        if std::mem::replace(&mut self.leader, leader) != leader {
            (self.led_since, self.resends) = (when, Resends::default());
        }
    }

    pub fn wake(&mut self, now: Time, out: &mut Out) {
        if now >= self.next_check {
            for stale in self.unanswered.values_mut().filter(|it| now > it.arrived + STALE_AFTER) {
                stale.submitted.objection.get_or_insert(Refusal::Late);
            }
        }
        if !self.batch.is_empty() {
            let next = Vec::with_capacity(self.batch.len() * 5 / 4);
            let inputs = std::mem::replace(&mut self.batch, next);
            out.send(Address::Log(self.group, self.leader), Submit { inputs });
        }
        if now >= self.next_check && !self.is_idle() {
            let (check_every, resend_after) = match self.backpressure.limits(now) {
                true => (BACKLOGGED_CHECK_EVERY, BACKLOGGED_RESEND_AFTER),
                false => (CHECK_EVERY, RESEND_AFTER.max(Duration::from_micros(2 * self.usual_answer_us))),
            };
            self.next_check = now + check_every;
            let given_up = self.unanswered.extract_if(|_, input| now >= input.arrived + GIVE_UP_AFTER);
            given_up.for_each(|((body, _), _)| release(&mut self.shares, body));
            // A table that a stall has grown would keep missing the cache.
            if self.unanswered.capacity() > 8 * self.unanswered.len() + ROOM_KEPT {
                self.unanswered.shrink_to(self.unanswered.capacity() / 2);
            }
            if self.unanswered.len() < SHARES_COUNT_FROM / 2 {
                self.shares = FxHashMap::default();
            }
            self.lost_before = self.lost_before.max(self.oldest_answered.take().unwrap_or_default());
            let Relay { led_since, last_answer, lost_before, .. } = *self;
            let is_lost = |it: &Unanswered| it.sent < lost_before || now >= it.sent + INTAKE_KEEPS_FOR;
            let is_due =
                |it: &Unanswered| now >= it.sent + resend_after.max(it.sent.since(it.arrived.max(led_since)));
            // A quiet gate has no other way to find out that a shard answers again.
            let may_probe =
                |it: &Unanswered| is_due(it) || (last_answer < it.sent && now >= it.sent + resend_after);
            if self.resends.left(now) > 0 {
                let most = self.backpressure.retries_left(now).min(MOST_RESENT);
                let lost = self.resend(now, most, |it| is_due(it) && is_lost(it), out);
                self.resend(now, most.min(MOST_IN_A_PROBE).saturating_sub(lost), may_probe, out);
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        let batch = if self.batch.is_empty() { Time::NEVER } else { Time::default() };
        batch.min(if self.is_idle() { Time::NEVER } else { self.next_check })
    }

    /// A run is one retry. If there are too many, the latest ticks go first: only they can still be accepted. Returns how
    /// many it has sent.
    fn resend(
        &mut self,
        now: Time,
        most: usize,
        is_due: impl Fn(&Unanswered) -> bool,
        out: &mut Out,
    ) -> usize {
        if most == 0 {
            return 0;
        }
        let due = self.unanswered.values().filter(|input| is_due(input));
        let mut inputs: Vec<_> = due.map(|input| input.submitted).collect();
        inputs.sort_unstable_by_key(|submitted| submitted.input);
        inputs.dedup_by(|next, last| last.absorb(next));
        if inputs.len() > most {
            inputs.select_nth_unstable_by_key(most, |submitted| std::cmp::Reverse(submitted.tick));
            inputs.truncate(most);
        }
        for run in inputs.iter().map(Submitted::run) {
            for number in run.numbers() {
                let input = self.unanswered.get_mut(&(run.body, number)).expect("the run was made of these");
                (input.sent, input.is_retry) = (now, number == run.first);
            }
        }
        let sent = inputs.len();
        self.backpressure.spend(sent);
        if sent > 0 {
            self.resends.spend(now, 1);
            out.send(Address::Log(self.group, self.leader), Submit { inputs });
        }
        sent
    }
}

fn release(shares: &mut FxHashMap<BodyId, usize>, body: BodyId) {
    if let Some(share) = shares.get_mut(&body) {
        *share -= 1;
        if *share == 0 {
            shares.remove(&body);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quayside_cluster::Message;
    use quayside_world::Tick;

    use super::*;

    const START: Time = Time(1 << 40);

    fn at(ms: u64) -> Time {
        START + Duration::from_millis(ms)
    }

    /// Body N's input has arrived, and has been sent, N tenths of a millisecond from the start.
    fn relay_of(bodies: u32) -> Relay {
        let mut relay = Relay::new(ShardId(0));
        for body in 0..bodies {
            let submitted = Submitted {
                tick: Tick(9),
                input: Input { body: BodyId(body), number: InputNumber(1), intent: Default::default() },
                epoch: Epoch(0),
                objection: None,
                and_next: 0,
                schedule: Default::default(),
            };
            relay.submit(START + Duration::from_micros(100) * body, submitted);
        }
        relay.wake(START, &mut Out::default());
        relay
    }

    fn sent_in(relay: &mut Relay, ms: std::ops::Range<u64>) -> Vec<u32> {
        let mut out = Out::default();
        ms.for_each(|ms| relay.wake(at(ms), &mut out));
        let inputs = |(_, message)| if let Message::Submit(it) = message { it.inputs } else { Vec::new() };
        out.messages.into_iter().flat_map(inputs).map(|it| it.input.body.0).collect()
    }

    fn answer(relay: &mut Relay, ms: u64, leader: u8, bodies: std::ops::Range<u32>) {
        relay.hear_leader(at(ms), ReplicaId(leader));
        bodies.for_each(|body| _ = relay.settle(at(ms), BodyId(body), InputNumber(1)));
    }

    #[test]
    fn neither_a_stalled_leader_nor_its_successor_is_sent_more_than_a_few_inputs_again() {
        let mut relay = relay_of(300);
        assert!((1..=7 * MOST_IN_A_PROBE).contains(&sent_in(&mut relay, 1..120).len()));
        answer(&mut relay, 120, 1, 0..100);
        assert!(sent_in(&mut relay, 120..190).len() <= 7 * MOST_IN_A_PROBE);
    }

    #[test]
    fn inputs_are_sent_again_once_later_ones_are_answered_or_no_replica_keeps_them() {
        let mut relay = relay_of(300);
        answer(&mut relay, 35, 0, 100..300);
        assert_eq!(BTreeSet::from_iter(sent_in(&mut relay, 35..80)), BTreeSet::from_iter(0..100));

        let sent = sent_in(&mut relay_of(300), 1..400);
        assert!((0..300).all(|body| sent.contains(&body)));
    }
}

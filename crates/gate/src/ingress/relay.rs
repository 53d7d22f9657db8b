//! Carries inputs to one shard's leader, and goes on until each has its answer.

use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{Submit, Submitted};
use quayside_cluster::timeouts::BACKLOGGED_RESEND_AFTER;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_cluster::{Address, Layout};
use quayside_wire::{INPUT_WINDOW, MAX_LEAD_TICKS, Refusal, TICK, Time};
use quayside_world::{BodyId, Input, InputNumber};
use rustc_hash::FxHashMap;

use super::backpressure::Backpressure;
use crate::Out;
use crate::prefetch::prefetch;

/// A leader that has answered nothing for this long may be gone, so the other replicas are asked.
const SUSPECT_AFTER: Duration = Duration::from_millis(20);
/// They are also given the inputs whose windows close within this long. A new leader seals what is overdue
/// as it becomes leader, before a gate could know to send it anything.
const URGENT_WITHIN: Duration = Duration::from_millis(25);
const CHECK_EVERY: Duration = Duration::from_millis(10);
/// There is then far more to look through, and no hurry.
const BACKLOGGED_CHECK_EVERY: Duration = Duration::from_millis(50);
/// And then after as long again as it has waited: a log that is only slow must not be sent everything twice.
const RESEND_AFTER: Duration = Duration::from_millis(50);
/// Or after twice what an answer has lately taken, if that is more. One answer counts for this long at most.
const SLOWEST_USUAL_ANSWER: Duration = Duration::from_millis(80);
const ANSWERS_AVERAGED: u64 = 32;
const MOST_RESENT: usize = 4096;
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
    /// When it is to be given to the followers, if the leader is suspect by then.
    urgent: Time,
    is_retry: bool,
}

#[derive(Debug)]
pub struct Relay {
    layout: Layout,
    group: Group,
    leader: ReplicaId,
    /// The leader has changed, so the old one has dropped whatever it was sent.
    redirected: bool,
    unanswered: FxHashMap<(BodyId, InputNumber), Unanswered>,
    /// How many of those are each body's. It is empty until they are so many that a share could be too large.
    shares: FxHashMap<BodyId, usize>,
    batch: Vec<Submitted>,
    /// Since when there has been something to answer, and no answer.
    waiting_since: Time,
    last_answer: Time,
    /// Inputs are answered in order, but for those that are sent again. So those that came before this have been.
    answered_through: Time,
    usual_answer_us: u64,
    next_check: Time,
    resends: Resends,
    pub backpressure: Backpressure,
}

impl Relay {
    pub fn new(layout: Layout, shard: ShardId) -> Relay {
        Relay {
            layout,
            group: Group::Shard(shard),
            leader: ReplicaId(0),
            redirected: false,
            unanswered: FxHashMap::default(),
            shares: FxHashMap::default(),
            batch: Vec::new(),
            waiting_since: Time::default(),
            last_answer: Time::default(),
            answered_through: Time::default(),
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

    pub fn submit(&mut self, arrived: Time, window_closes: Time, submitted: Submitted) {
        // A run is one retry.
        let is_absorbed = self.batch.last_mut().is_some_and(|last| last.absorb(&submitted));
        let is_retry = submitted.objection.is_some() && !is_absorbed;
        let urgent = if submitted.objection.is_some() { Time::NEVER } else { window_closes - URGENT_WITHIN };
        self.backpressure.spend(is_retry.into());
        if self.is_idle() {
            (self.waiting_since, self.next_check) = (arrived, arrived + SUSPECT_AFTER);
            self.answered_through = arrived;
        }
        let key = (submitted.input.body, submitted.input.number);
        if self
            .unanswered
            .insert(key, Unanswered { submitted, arrived, sent: arrived, urgent, is_retry })
            .is_none()
        {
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
        let took = now.since(input.arrived).min(SLOWEST_USUAL_ANSWER).as_micros() as u64;
        self.usual_answer_us = (self.usual_answer_us * (ANSWERS_AVERAGED - 1) + took) / ANSWERS_AVERAGED;
        Some((input.arrived, input.submitted))
    }

    pub fn hear_leader(&mut self, when: Time, leader: ReplicaId) {
        (self.waiting_since, self.last_answer) = (self.waiting_since.max(when), when);
        self.follow(leader);
    }

    pub fn follow(&mut self, leader: ReplicaId) {
        self.redirected |= leader != self.leader;
        self.leader = leader;
    }

    pub fn wake(&mut self, now: Time, out: &mut Out) {
        if self.redirected || now >= self.next_check {
            for stale in self.unanswered.values_mut().filter(|it| now > it.arrived + STALE_AFTER) {
                stale.submitted.objection.get_or_insert(Refusal::Late);
            }
        }
        if self.redirected || !self.batch.is_empty() {
            if std::mem::take(&mut self.redirected) {
                self.batch.clear();
                self.resends = Resends::default();
                self.backpressure.note_redirect(now);
                // A backlogged one has dropped far more than its successor could take.
                let (is_limited, is_recent) =
                    (self.backpressure.limits(now), |it: &Unanswered| now < it.arrived + INPUT_WINDOW);
                self.resend(now, MOST_RESENT, |input| !is_limited || is_recent(input), out);
            } else {
                let next = Vec::with_capacity(self.batch.len() * 5 / 4);
                let inputs = std::mem::replace(&mut self.batch, next);
                out.send(Address::Log(self.group, self.leader), Submit { inputs });
            }
            // A quiet gate has had no way to notice that the leader is gone.
            if now >= self.last_answer + SUSPECT_AFTER {
                let urgent = self.take_urgent(now);
                self.tell_followers(urgent, out);
            }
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
            let is_due = |it: &Unanswered| now >= it.sent + resend_after.max(it.sent.since(it.arrived));
            if self.resends.left(now) > 0 {
                self.resend(now, self.backpressure.retries_left(now).min(MOST_RESENT), is_due, out);
            }
            if now >= self.waiting_since + SUSPECT_AFTER && !self.is_idle() {
                self.probe(now, out);
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        let batch = if self.redirected || !self.batch.is_empty() { Time::default() } else { Time::NEVER };
        batch.min(if self.is_idle() { Time::NEVER } else { self.next_check })
    }

    /// A run is one retry. If there are too many, the latest ticks go first: only they can still be accepted.
    fn resend(&mut self, now: Time, most: usize, is_due: impl Fn(&Unanswered) -> bool, out: &mut Out) {
        if most == 0 {
            return;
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
        self.backpressure.spend(inputs.len());
        if !inputs.is_empty() {
            self.resends.spend(now, 1);
            out.send(Address::Log(self.group, self.leader), Submit { inputs });
        }
    }

    /// A new leader answers, and a follower says who leads. One input is enough for that.
    fn probe(&mut self, now: Time, out: &mut Out) {
        let mut inputs = self.take_urgent(now);
        if inputs.is_empty() {
            inputs.extend(self.unanswered.values().take(1).map(|input| input.submitted));
        }
        self.tell_followers(inputs, out);
    }

    fn take_urgent(&mut self, now: Time) -> Vec<Submitted> {
        let urgent = self.unanswered.values_mut().filter(|input| input.urgent <= now).take(MOST_RESENT);
        let give = |input: &mut Unanswered| {
            input.urgent = Time::NEVER;
            input.submitted
        };
        urgent.map(give).collect()
    }

    fn tell_followers(&self, inputs: Vec<Submitted>, out: &mut Out) {
        if inputs.is_empty() {
            return;
        }
        let leader = Address::Log(self.group, self.leader);
        for replica in self.layout.replicas_of(self.group).filter(|&replica| replica != leader) {
            out.send(replica, Submit { inputs: inputs.clone() });
        }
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

//! A gate with no players' side: the real backend, relays and indexer, fed with made-up inputs and with hollow scenes.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::ids::ScheduleId;
use quayside_cluster::protocol::message::{Heard, Submitted};
use quayside_cluster::timeouts::REPORT_HEARD_EVERY;
use quayside_cluster::{Address, Layout, Message, Part};
use quayside_gate::{Backend, Identity, Indexed, Indexer, Out, Relay, Snapshot, Status, Update, next_look};
use quayside_wire::{Answer, PlayerId, Schedule, Time};
use quayside_world::{Input, InputNumber, Tick};

use super::Plan;
use super::crowd::Fan;
use super::parts::Turn;
use super::showing::Showing;
use crate::SimRng;
use crate::event_queue::true_time;
use crate::network::up_to;
use crate::weather::Stolen;

const THREADS: usize = 3;
/// A player who is farther than this gives their partner a copy of each input.
const COPIES_FROM: Duration = Duration::from_millis(115);
/// A gate names each standby to every shard, in one of so many reports.
const STANDBYS_TURNS: usize = 4;
/// The time of one answer in so many is kept.
const TIMED_ANSWERS: u64 = 97;
/// A player's inputs arrive at one of so many moments in each period.
const PHASES: u64 = 1024;

#[derive(Clone, Copy)]
pub struct Seat {
    fan: Fan,
    delay: Duration,
    phase: u64,
    /// They only keep a second connection here.
    stands_by: bool,
}

/// Each gate's players, and those whose partner it is. Most are near, and some are up to 260 ms away.
pub fn seats(fans: &[Fan], plan: &Plan) -> Vec<Vec<Seat>> {
    let homes = Vec::from_iter((0..plan.gates).map(|id| plan.home_shards(GateId(id))));
    let (mut seats, partners) = (vec![Vec::new(); homes.len()], partners(plan));
    for &fan in fans {
        let [gate, partner, distance, phase, strays] =
            [1, 2, 3, 4, 5].map(|question| fan.draw(question << 32));
        let is_stray = strays % 1000 < plan.strays_per_mille.into();
        let gates = Vec::from_iter((0..homes.len()).filter(|&gate| is_stray || homes[gate].has(fan.body)));
        let delay = Duration::from_secs_f64(0.015 + 0.245 * ((distance % 1000) as f64 / 1000.0).powf(2.6));
        let (gate, seat) = (
            gates[gate as usize % gates.len()],
            Seat { fan, delay, phase: phase % PHASES, stands_by: false },
        );
        seats[gate].push(seat);
        seats[partners[gate][partner as usize % 4]].push(Seat { stands_by: delay <= COPIES_FROM, ..seat });
    }
    seats
}

/// Each gate's neighbours, round the ring of those with its home shards.
pub fn partners(plan: &Plan) -> Vec<[usize; 4]> {
    let homes = Vec::from_iter((0..plan.gates).map(|id| plan.home_shards(GateId(id))));
    let of = |gate: usize| {
        let ring = Vec::from_iter((gate..homes.len()).chain(0..gate).filter(|&it| homes[it] == homes[gate]));
        [1, 2, -1, -2].map(|by: isize| ring[by.rem_euclid(ring.len() as isize) as usize])
    };
    (0..homes.len()).map(of).collect()
}

pub struct StandIn {
    pub seen: Seen,
    pub schedule: Option<Schedule>,
    layout: Layout,
    backend: Backend,
    indexer: Indexer,
    threads: Vec<Thread>,
    /// Between one player's inputs, once they play.
    period: Option<Duration>,
}

#[derive(Default)]
pub struct Seen {
    /// When frontends were first given each tick's provisional view, and its final one.
    pub predicted: BTreeMap<Tick, Time>,
    pub whole: BTreeMap<Tick, Time>,
    pub answers: Answered,
    pub showing: Showing,
}

#[derive(Default)]
pub struct Answered {
    pub all: u64,
    pub accepted: u64,
    pub waits: Vec<Duration>,
}

/// What a frontend does for the log.
struct Thread {
    /// By phase.
    seats: Vec<Seat>,
    standbys: Vec<PlayerId>,
    relays: Vec<Relay>,
    next_report: Time,
    looked: Time,
    stolen: Stolen,
}

impl StandIn {
    pub fn new(
        me: Identity,
        layout: Layout,
        seats: &[Seat],
        stalls: impl Fn(&mut SimRng) -> Stolen,
        rng: &mut SimRng,
    ) -> StandIn {
        let now = true_time(Duration::ZERO);
        let next_report = now + up_to(REPORT_HEARD_EVERY, rng);
        let thread = |nth| {
            let mut seats = Vec::from_iter(seats.iter().copied().skip(nth).step_by(THREADS));
            let standbys =
                seats.extract_if(.., |it| it.stands_by).map(|it| PlayerId(it.fan.draw(0))).collect();
            seats.sort_by_key(|seat| seat.phase);
            let relays = layout.shards().map(Relay::new).collect();
            // As in a real gate, all threads report at the same moment.
            Thread { seats, standbys, relays, next_report, looked: now, stolen: stalls(rng) }
        };
        StandIn {
            seen: Seen::default(),
            schedule: None,
            layout,
            backend: Backend::new(layout, me, THREADS),
            indexer: Indexer::default(),
            threads: (0..THREADS).map(thread).collect(),
            period: None,
        }
    }

    pub fn play(&mut self, inputs_a_second: u32) {
        self.period = Some(Duration::from_secs(1) / inputs_a_second);
    }

    /// Only the backend's work takes time.
    pub fn turn(&mut self, turn: &mut Turn) -> Time {
        let (now, mut out) = (true_time(turn.at), Out::default());
        let ((), hearing) = turn.costs.time(|| {
            turn.inbox.drain(..).for_each(|(from, message)| self.backend.handle(now, from, message, &mut out))
        });
        self.index(now, &mut out);
        let frontends = self.run_frontends(now);
        let ((), waking) = turn.costs.time(|| {
            for (nth, (status, mut said)) in frontends.into_iter().enumerate() {
                self.backend.hear_frontend(now, nth, status, &mut said, &mut out);
            }
            self.backend.wake(now, &mut out);
        });
        (turn.out.messages, turn.out.events, turn.spent[0]) = (out.messages, out.events, hearing + waking);
        let look = self.schedule.map_or(Time::NEVER, |schedule| {
            self.threads.iter().map(|it| it.next_look(schedule)).fold(Time::NEVER, Time::min)
        });
        look.min(self.backend.next_wake()).min(self.indexer.next_wake())
    }

    fn index(&mut self, now: Time, out: &mut Out) {
        self.backend.feed().for_each(|feed| self.indexer.hear(now, feed));
        self.indexer.wake(now, |indexed| match indexed {
            Indexed::ToFrontends(Snapshot::Final(view)) => _ = self.seen.whole.insert(view.tick, now),
            Indexed::ToFrontends(Snapshot::Provisional(view)) => {
                self.seen.predicted.entry(view.round).or_insert(now);
                self.seen.showing.note_view(now, &view.lots);
            }
            Indexed::ToBackend(report) => self.backend.hear_indexer(now, report, out),
            _ => {}
        });
    }

    /// They are busy, so they look for inputs only before each batch.
    fn run_frontends(&mut self, now: Time) -> Vec<(Status, Out)> {
        let sent = self.seen.whole.last_key_value().map_or(Tick::OPENING, |(&tick, _)| tick);
        let run = |(nth, thread): (usize, &mut Thread)| {
            for update in self.backend.updates(nth) {
                match update {
                    Update::ClusterState(cluster_state) => self.schedule = Some(cluster_state.schedule),
                    other => thread.hear(now, other, &mut self.seen.answers),
                }
            }
            let mut said = Out::default();
            let looks = self.schedule.filter(|&schedule| now >= thread.next_look(schedule));
            let since = thread.looked;
            thread.looked = if looks.is_some() { now } else { since };
            if let Some((schedule, period)) = looks.zip(self.period) {
                thread.read([since, now], period, self.layout, schedule, &mut self.seen.showing);
                thread.relays.iter_mut().for_each(|relay| relay.wake(now, &mut said));
            }
            thread.report(now, self.layout, &mut said);
            let players = thread.seats.len() as u32;
            (Status { players, sent, offered: sent, busy_percent: 40, ..Status::default() }, said)
        };
        self.threads.iter_mut().enumerate().map(run).collect()
    }
}

impl Thread {
    fn runs_from(&self, time: Time) -> Time {
        time.max(true_time(self.stolen.next_free(time.since(true_time(Duration::ZERO)))))
    }

    fn next_look(&self, schedule: Schedule) -> Time {
        self.runs_from(next_look(self.looked, schedule))
    }

    fn hear(&mut self, now: Time, update: Update, answered: &mut Answered) {
        match update {
            Update::Answers { from: (shard, leader), came, answers } => {
                let (read, relay) = (self.runs_from(now), &mut self.relays[shard.index()]);
                relay.hear_leader(came, leader);
                for (body, number, answer) in answers.each() {
                    let Some((arrived, _)) = relay.settle(now, body, number) else { continue };
                    answered.all += 1;
                    answered.accepted += u64::from(matches!(answer, Answer::Accepted(_)));
                    answered
                        .waits
                        .extend(answered.all.is_multiple_of(TIMED_ANSWERS).then(|| read.since(arrived)));
                }
            }
            Update::Message(Address::Log(Group::Shard(shard), _), message) => {
                if let Message::Backlogged(_) = *message {
                    self.relays[shard.index()].backpressure.warn(now);
                }
            }
            _ => {}
        }
    }

    /// Submits what has arrived between two looks. Both of a player's gates make the same inputs.
    fn read(
        &mut self,
        looks: [Time; 2],
        period: Duration,
        layout: Layout,
        schedule: Schedule,
        showing: &mut Showing,
    ) {
        let opened = true_time(Duration::ZERO);
        let [first, last] = looks.map(|look| look.since(opened).div_duration_f64(period) as u32);
        for round in first..=last {
            let arrival = |seat: &Seat| opened + period * round + period * seat.phase as u32 / PHASES as u32;
            let [from, to] = looks.map(|look| self.seats.partition_point(|seat| arrival(seat) <= look));
            for seat in &self.seats[from..to] {
                let (arrived, body) = (arrival(seat), seat.fan.body);
                let tick = schedule.tick_at(arrived - seat.delay);
                let submitted = Submitted {
                    tick,
                    input: Input { body, number: InputNumber(1000 + round), intent: seat.fan.intent(tick) },
                    epoch: Default::default(),
                    objection: None,
                    and_next: 0,
                    schedule: ScheduleId::of(schedule),
                };
                showing.note_input(arrived, submitted.input);
                self.relays[layout.shard_of(body).index()].submit(arrived, submitted);
            }
        }
    }

    fn report(&mut self, now: Time, layout: Layout, said: &mut Out) {
        if now < self.next_report {
            return;
        }
        self.next_report = now + REPORT_HEARD_EVERY;
        let turn = self.standbys.len() / STANDBYS_TURNS;
        self.standbys.rotate_left(turn);
        let callers = self.standbys[..turn].iter().map(|&player| (player, 20)).collect();
        let mut reports = vec![Heard { callers, made: now, ..Heard::default() }; layout.shards.into()];
        for Seat { fan, .. } in &self.seats {
            reports[layout.shard_of(fan.body).index()].bodies.push((fan.body, PlayerId(fan.draw(0)), 20));
        }
        for (shard, report) in layout.shards().zip(reports) {
            layout.replicas_of(Group::Shard(shard)).for_each(|replica| said.send(replica, report.clone()));
        }
    }
}

//! A search for wrong answers in a shard's machine alone, with no Raft, network or clock. That makes it quick enough
//! to cross forgetting and compaction hundreds of times a second. `LOG_SEEDS=0..100000` runs more.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::message::{Inputs, LogEnd, PullInputs, Submitted, Whose};
use quayside_wire::{Answer, Refusal};
use quayside_world::{BodyId, Input, InputNumber, Intent, Venue};

use super::*;
use crate::tests::{for_each_seed, idle_consensus};

const LAYOUT: Layout = Layout { shards: 2, replicas: 3, directors: 1, archives: 1 };
const STEPS: usize = 6000;

struct Search {
    rng: Rng,
    /// Only to be handed to the machines, which ask it who leads.
    consensus: Consensus,
    /// Each with the snapshot on its disk.
    replicas: Vec<(Shard, Option<LogSnapshot>)>,
    leader: usize,
    /// Committed, from index 1.
    log: Vec<Entry>,
    in_flight: VecDeque<Entry>,
    /// No earlier tick is asked for.
    needed: Tick,
    /// Each with the mean number of steps between its inputs, and its last number.
    bodies: Vec<(BodyId, u32, u32)>,
    /// As it was logged, with the shard's age before that.
    answers: BTreeMap<(BodyId, InputNumber), (Answer, u64)>,
    accepted: BTreeMap<Tick, Vec<(Input, u64)>>,
    /// The last tick with an input, as the control group was told.
    reaches: BTreeMap<BodyId, Tick>,
    /// The latest that the control group has been told of.
    fences: BTreeMap<BodyId, (Epoch, InputNumber)>,
    sent_by: BTreeMap<(BodyId, InputNumber), Vec<Epoch>>,
    /// In ticks, sealed or waited for.
    age: u64,
    sends_runs: bool,
}

/// Any body may have joined.
fn start() -> Shard {
    Shard { last_body: BodyId(u32::MAX), ..Shard::new(LAYOUT, ShardId(0), ReplicaId(0)) }
}

impl Search {
    fn new(seed: u64) -> Search {
        let mut search = Search {
            rng: Rng::with_seed(seed),
            consensus: idle_consensus(),
            replicas: (0..3).map(|_| (start(), None)).collect(),
            leader: 0,
            log: Vec::new(),
            in_flight: VecDeque::new(),
            needed: Tick(1),
            bodies: Vec::new(),
            answers: BTreeMap::new(),
            accepted: BTreeMap::new(),
            reaches: BTreeMap::new(),
            fences: BTreeMap::new(),
            sent_by: BTreeMap::new(),
            age: 0,
            sends_runs: false,
        };
        search.elect();
        search
    }

    fn run(&mut self) {
        let (stride, depth) = (self.rng.choice([8, 20, 45]).unwrap(), self.rng.usize(1..8));
        let unrest = self.rng.choice([30, 200]).unwrap();
        for step in 0..STEPS {
            if self.bodies.is_empty() || self.one_in(200) {
                let pause = self.rng.choice([3, 50, 200, 600]).unwrap();
                self.bodies.push((BodyId(2 + 2 * self.bodies.len() as u32), pause, 0));
            }
            (0..self.bodies.len()).for_each(|nth| self.play(nth));
            let ticks = if self.rng.bool() { self.rng.u64(..=stride) } else { 0 };
            // The venue waits for a sixth of the time.
            let (ticks, waited) = if step % 3000 < 2500 { (ticks, 0) } else { (0, ticks as u8) };
            self.propose(ticks, waited);
            while self.in_flight.len() > self.rng.usize(..depth) {
                self.commit();
            }
            match self.rng.u32(..unrest) {
                0 => self.elect(),
                1 | 2 => self.restart(),
                _ => {}
            }
            self.compact();
            if self.one_in(10) {
                self.pull();
            }
        }
    }

    fn one_in(&mut self, many: u32) -> bool {
        self.rng.u32(..many) == 0
    }

    fn sealed(&self) -> Tick {
        self.replicas[self.leader].0.state.sealed
    }

    fn play(&mut self, nth: usize) {
        let (body, pause, last) = self.bodies[nth];
        if self.one_in(1500) {
            self.tell(Inquiry { close: vec![body], ..Inquiry::default() }.into());
        }
        let (epoch, first) = self.fences.get(&body).copied().unwrap_or_default();
        if self.one_in(500) {
            let epoch = Epoch((epoch.0 + 2).saturating_sub(self.rng.u32(..4)).max(1));
            self.tell(Inquiry { fence: vec![(body, epoch)], ..Inquiry::default() }.into());
        }
        if self.one_in(100) {
            let Shard { uncommitted, state, .. } = &mut self.replicas[self.leader].0;
            let account = state.account(body).filter(|account| account.active && !account.closed);
            account.into_iter().for_each(|_| uncommitted.as_mut().unwrap().lapse(body, Tick(0), state));
        }
        if !self.one_in(pause) {
            return;
        }
        let number = match self.rng.u8(..20) {
            0 if self.one_in(300) => u32::MAX - self.rng.u32(..70_000),
            0 => self.rng.u32(..=last),
            1..5 => last.saturating_sub(self.rng.u32(..4)),
            5 => last.saturating_add(self.rng.u32(..200)),
            _ => last.max(first.0).saturating_add(1),
        };
        self.bodies[nth].2 = last.max(number);
        let intent = Intent { heading: self.rng.u8(..), pace: self.rng.u8(..3), ..Intent::default() };
        let input = Input { body, number: InputNumber(number), intent };
        let (tick, objection) =
            (self.sealed() + self.rng.u64(..200), self.one_in(9).then_some(Refusal::Late));
        let epoch = if self.one_in(10) { Epoch(self.rng.u32(..=epoch.0)) } else { epoch };
        // A run's tick is mostly sealed, and its numbers overlap others.
        let and_next =
            if self.sends_runs && objection.is_some() && self.one_in(2) { self.rng.u8(..40) } else { 0 };
        let tick = if and_next > 0 { tick - 190 } else { tick };
        let objection = if self.sends_runs && and_next % 3 == 1 { Some(Refusal::Early) } else { objection };
        self.tell(
            Submit {
                inputs: vec![Submitted {
                    tick,
                    input,
                    epoch,
                    objection,
                    and_next,
                    schedule: Default::default(),
                }],
            }
            .into(),
        );
        self.sent_by.entry((body, input.number)).or_default().push(epoch);
    }

    fn tell(&mut self, message: Message) {
        let (gate, mut out) = (Address::Gate(GateId(self.rng.u16(..2))), Outbox::default());
        self.replicas[self.leader].0.handle(Time(0), gate, message, &self.consensus, &mut out);
        self.replicas[self.leader].0.answer_intake(Time(0), &mut out);
        self.hear(out);
    }

    fn propose(&mut self, ticks: u64, waited: u8) {
        let index = (self.log.len() + self.in_flight.len() + 1) as u64;
        let uncommitted = self.replicas[self.leader].0.uncommitted.as_mut().unwrap();
        uncommitted.propose(Time(0), uncommitted.sealed + ticks, waited, |batch| {
            self.in_flight.push_back(Entry { index, term: 1, data: encode(batch).into() });
            index
        });
        let mut out = Outbox::default();
        self.replicas[self.leader].0.lead(Time(0));
        self.replicas[self.leader].0.repeats.send(0, &mut out);
        self.hear(out);
    }

    fn commit(&mut self) {
        let (entry, mut out) = (self.in_flight.pop_front().unwrap(), Outbox::default());
        let (batch, age) = (Batch::of(&entry), self.age);
        self.age += batch.sealed.since(self.sealed()) + u64::from(batch.waited);
        let mut log = |body, number, answer| {
            assert!(self.answers.insert((body, number), (answer, age)).is_none(), "an input has two answers");
        };
        batch.refusals().for_each(|(body, number, why)| log(body, number, Answer::Refused(why)));
        for (tick, input) in
            batch.accepted.iter().flat_map(|(tick, all)| all.iter().map(move |one| (*tick, *one)))
        {
            if !input.is_lapse() {
                log(input.body, input.number, Answer::Accepted(tick));
                let (epoch, first) = self.fences.get(&input.body).copied().unwrap_or_default();
                let is_newest =
                    input.number > first && self.sent_by[&(input.body, input.number)].contains(&epoch);
                assert!(is_newest, "an input of a session that had been replaced was accepted");
            }
            assert!(
                self.reaches.get(&input.body).is_none_or(|&reach| tick <= reach),
                "accepted after leaving"
            );
            self.accepted.entry(tick).or_default().push((input, entry.index));
        }
        self.replicas.iter_mut().for_each(|(shard, _)| shard.apply(&entry, &mut out));
        self.log.push(entry);
        self.hear(out);
    }

    fn hear(&mut self, out: Outbox<Job>) {
        let sealed = self.sealed();
        for (_, message) in out.messages {
            match message {
                Message::Answers(answers) => {
                    for (body, number, answer) in answers.each() {
                        if answer == Answer::TooOldToTell {
                            let first = self.answers.get(&(body, number));
                            let is_old =
                                first.is_none_or(|&(_, when)| self.age - when > 60 * TICKS_PER_SECOND);
                            assert!(is_old, "an answer was forgotten within a minute");
                        } else {
                            assert_eq!(self.answers[&(body, number)].0, answer, "it is not what was logged");
                        }
                    }
                }
                Message::Findings(findings) => {
                    for (body, epoch, first) in findings.fenced {
                        let known = self.fences.entry(body).or_default();
                        assert!(if epoch == known.0 {
                            first == known.1
                        } else {
                            epoch > known.0 && first >= known.1
                        });
                        *known = (epoch, first);
                    }
                    for (body, reach) in findings.closed {
                        let mut later =
                            self.accepted.range(reach.max(sealed).next()..).flat_map(|(_, all)| all);
                        assert!(later.all(|(input, _)| input.body != body), "a body goes before its input");
                        self.reaches.entry(body).or_insert(reach);
                    }
                }
                _ => {}
            }
        }
    }

    /// Some of what the last leader proposed is committed, and it never hears of that.
    fn elect(&mut self) {
        self.replicas[self.leader].0.set_leading(false, &mut Outbox::default());
        self.in_flight.truncate(self.rng.usize(..=self.in_flight.len()));
        let index = (self.log.len() + self.in_flight.len() + 1) as u64;
        self.in_flight.push_back(Entry { index, term: 1, data: Default::default() });
        while !self.in_flight.is_empty() {
            self.commit();
        }
        self.leader = self.rng.usize(..3);
        self.replicas[self.leader].0.set_leading(true, &mut Outbox::default());
    }

    /// From its own snapshot or, as after a wipe, from another's.
    fn restart(&mut self) {
        let at = (self.leader + self.rng.usize(1..3)) % 3;
        let snapshot = self.replicas[if self.rng.bool() { at } else { self.leader }].1.clone();
        let mut shard = start();
        snapshot.iter().for_each(|snapshot| shard.restore(snapshot));
        let kept = &self.log[snapshot.as_ref().map_or(0, |snapshot| snapshot.index as usize)..];
        kept.iter().for_each(|entry| shard.apply(entry, &mut Outbox::default()));
        assert!(
            essence(&shard.state) == essence(&self.replicas[self.leader].0.state),
            "a restart changed it"
        );
        self.replicas[at] = (shard, snapshot);
    }

    /// The archive is away for a third of the time.
    fn compact(&mut self) {
        if self.log.len() % 1500 < 1000 {
            self.needed = self.needed.max(self.sealed() - self.rng.u64(..300));
        }
        let at = self.rng.usize(..12);
        let Some((shard, snapshot)) = self.replicas.get_mut(at) else { return };
        let venue = Venue::hall(Default::default(), Vec::new());
        let cluster_state = ClusterState {
            version: 1,
            rules: RULES_VERSION,
            schedule: Schedule { tick: Tick(1), starts: Time(0) },
            kept: Checkpoint { tick: self.needed - 1, ..Checkpoint::opening(venue.clone()) }.into(),
            kept_hashes: Default::default(),
            unsynced: None,
            venue: venue.into(),
            assignment: Default::default(),
            director: DirectorId(0),
            archived: self.needed - 1,
            overloaded: false,
            lineage: Default::default(),
            head: Default::default(),
            closed: false,
            airing: Default::default(),
            admission: Default::default(),
        };
        shard.state.release_before(self.needed - TICKS_PER_SECOND);
        *snapshot = shard.state.bookmarks.take_snapshot(&cluster_state).or(snapshot.take());
    }

    /// Any replica gives all the inputs of any tick that is needed, from memory or from what is left of its log.
    fn pull(&mut self) {
        let (sealed, is_near) = (self.sealed(), self.rng.bool());
        if sealed < self.needed {
            return;
        }
        let earliest = if is_near { self.needed.max(sealed - 20) } else { self.needed };
        let from = Tick(self.rng.u64(earliest.0..=sealed.0));
        let since = LogEnd { term: 1, index: self.log.len().saturating_sub(self.rng.usize(..40)) as u64 };
        let (known, fresh): (Vec<_>, Vec<_>) =
            self.bodies.iter().map(|it| it.0).partition(|_| self.rng.bool());
        let is_whole = self.rng.bool();
        let bodies = match is_whole {
            true => Whose::These { known: known.clone().into(), since, fresh: fresh.into() },
            false => Whose::Sealed { through: from + self.rng.u64(..60), only: None },
        };
        let (pull, (shard, snapshot)) =
            (PullInputs { tag: 0, from, bodies }, &self.replicas[self.rng.usize(..3)]);
        let in_memory = shard.state.has_in_memory(from);
        let answer: Inputs = if in_memory {
            shard.state.answer(&pull)
        } else {
            let mut cursor = shard.state.bookmarks.open_at(from).expect("a tick that is needed was cut");
            assert!(
                snapshot.as_ref().is_none_or(|snapshot| snapshot.index < cursor.next()),
                "an entry that is needed was cut"
            );
            let mut old_inputs = OldInputs::new(&pull);
            while let Some(entry) =
                self.log.get(cursor.next() as usize - 1).filter(|_| old_inputs.wants_more())
            {
                old_inputs.take(&Batch::of(entry));
                cursor.move_past(cursor.next());
            }
            old_inputs.answer().expect("it is sealed")
        };
        let is_news = is_whole && in_memory;
        let ticks = self.accepted.range(from..=if is_news { Tick(u64::MAX) } else { answer.sealed });
        let all = ticks.flat_map(|(&tick, all)| all.iter().map(move |&(input, index)| (tick, input, index)));
        let owed =
            all.filter(|(_, input, index)| !is_news || *index > since.index || !known.contains(&input.body));
        let mut owed: Vec<_> = owed.map(|(tick, input, _)| (tick, input)).collect();
        let mut given: Vec<_> = answer
            .inputs
            .iter()
            .flat_map(|(tick, all)| all.iter().map(move |&input| (*tick, input)))
            .collect();
        owed.sort_unstable();
        given.sort_unstable();
        assert!(given == owed, "a pull was given other inputs than were accepted");
    }
}

/// All that a leader decides by, apart from the answers, which the search checks one by one.
fn essence(state: &ShardState) -> impl PartialEq + use<> {
    let accounts = state.accounts.iter().map(|(body, account)| {
        let numbers = (account.answer_window.highest, account.answer_window.floor, state.fence(body));
        (
            body,
            (
                numbers,
                account.reach,
                account.closed,
                account.active,
                account.touched,
                account.accepted,
                account.refused_for,
            ),
        )
    });
    (state.sealed, BTreeMap::from_iter(accounts))
}

#[test]
fn no_traffic_gets_a_wrong_answer_from_a_shard_or_stops_it_and_a_restart_changes_no_replica() {
    for_each_seed(64, |seed| Search::new(seed).run());
}

#[test]
fn runs_of_late_inputs_among_other_traffic_get_no_wrong_answer_from_a_shard() {
    for_each_seed(32, |seed| Search { sends_runs: true, ..Search::new(seed) }.run());
}

/// In one of these stories the refusal is decided while the entry that forgets the account is on its way.
#[test]
fn a_refusal_that_crosses_the_forgetting_of_its_body_does_not_open_it_to_inputs_again() {
    const BODY: BodyId = BodyId(2);
    let send = |search: &mut Search, number| {
        let input = Input { body: BODY, number: InputNumber(number), intent: Intent::default() };
        let tick = search.replicas[search.leader].0.uncommitted.as_ref().unwrap().sealed.next();
        search.sent_by.entry((BODY, input.number)).or_default().push(Epoch(0));
        search.tell(
            Submit {
                inputs: vec![Submitted {
                    tick,
                    input,
                    epoch: Epoch(0),
                    objection: None,
                    and_next: 0,
                    schedule: Default::default(),
                }],
            }
            .into(),
        );
    };
    for second in 60..85 {
        let mut search = Search::new(0);
        send(&mut search, 1);
        search.tell(Inquiry { close: vec![BODY], ..Inquiry::default() }.into());
        search.propose(0, 0);
        for step in 0..second + 5 {
            if step == second {
                send(&mut search, 2);
            } else if step == second + 3 {
                send(&mut search, 1);
            }
            search.propose(TICKS_PER_SECOND, 0);
            search.commit();
        }
        assert_eq!(search.accepted.values().flatten().count(), 1);
    }
}

/// A gate lets a player send 300 inputs at once and 60 a second. One that is broken into does not (P11).
#[test]
fn a_stolen_gate_gets_no_more_into_the_log_for_a_body_than_a_player_could() {
    const BODIES: u32 = 50;
    const SECONDS: u64 = 5;
    let logged = |each_tick: u32| {
        let (mut shard, consensus, mut bytes, mut inputs) = (start(), idle_consensus(), 0, 0);
        shard.set_leading(true, &mut Outbox::default());
        for tick in 1..=SECONDS * TICKS_PER_SECOND {
            let (now, out) = (Time(1 << 50) + TICK * tick as u32, &mut Outbox::default());
            for body in (1..=BODIES).map(|nth| BodyId(2 * nth)) {
                let submit = |nth| {
                    let number = InputNumber((tick as u32 - 1) * each_tick + nth);
                    let input = Input { body, number, intent: Intent::default() };
                    Submitted {
                        tick: Tick(tick),
                        input,
                        epoch: Epoch(0),
                        objection: None,
                        and_next: 0,
                        schedule: Default::default(),
                    }
                };
                let message = Submit { inputs: (1..=each_tick).map(submit).collect() }.into();
                shard.handle(now, Address::Gate(GateId(0)), message, &consensus, out);
                shard.answer_intake(now, out);
            }
            let mut entry = None;
            shard.uncommitted.as_mut().unwrap().propose(now, Tick(tick), 0, |batch| {
                inputs +=
                    batch.refusals().count() + batch.accepted.iter().map(|(_, it)| it.len()).sum::<usize>();
                entry.insert(Entry { index: tick, term: 1, data: encode(batch).into() }).index
            });
            bytes += entry.as_ref().unwrap().data.len();
            shard.apply(&entry.unwrap(), out);
        }
        (inputs / BODIES as usize, bytes)
    };
    // A player may sit at a gate and its partner.
    let allowed = 2 * (300 + 60 * SECONDS as usize);
    let (honest, stolen) = (logged(1), logged(60));
    assert_eq!(honest.0, 150, "the control: 30 a second");
    assert!(
        stolen.0 <= allowed,
        "inputs for each body, and bytes: {stolen:?}, and at the honest peak {honest:?}"
    );
}

/// P3. Commits take 200 ms, so the gate sends each input again after 50 ms and after 100.
#[test]
fn inputs_that_a_gate_sends_again_cost_its_player_no_later_ones() {
    const TICKS: u32 = 600;
    let (mut shard, consensus, mut accepted) = (start(), idle_consensus(), 0);
    let mut in_flight = std::collections::VecDeque::new();
    shard.set_leading(true, &mut Outbox::default());
    for tick in 1..=TICKS {
        let (now, out) = (Time(1 << 50) + TICK * tick, &mut Outbox::default());
        let two_of = |tick: u32| {
            [2 * tick - 1, 2 * tick].map(|number| {
                let input = Input { body: BodyId(2), number: InputNumber(number), intent: Intent::default() };
                Submitted {
                    tick: Tick(tick.into()),
                    input,
                    epoch: Epoch(0),
                    objection: None,
                    and_next: 0,
                    schedule: Default::default(),
                }
            })
        };
        for age in [3, 2, 0].into_iter().filter(|&age| age < tick) {
            let submit = Submit { inputs: two_of(tick - age).into() };
            shard.handle(now, Address::Gate(GateId(0)), submit.into(), &consensus, out);
            shard.answer_intake(now, out);
        }
        shard.uncommitted.as_mut().unwrap().propose(now, Tick(tick.into()), 0, |batch| {
            accepted += batch.accepted.iter().map(|(_, it)| it.len() as u32).sum::<u32>();
            in_flight.push_back(Entry { index: tick.into(), term: 1, data: encode(batch).into() });
            tick.into()
        });
        if in_flight.len() > 6 {
            shard.apply(&in_flight.pop_front().unwrap(), out);
        }
    }
    assert_eq!(accepted, 2 * TICKS);
}

/// P2, P3. In one of these stories the input is decided while the entry that raises its body's floor is on its way.
#[test]
fn an_input_that_crosses_the_raising_of_its_floor_has_one_answer() {
    const BODY: BodyId = BodyId(2);
    let send = |search: &mut Search, gate, number| {
        let input = Input { body: BODY, number: InputNumber(number), intent: Intent::default() };
        let (shard, mut out) = (&mut search.replicas[search.leader].0, Outbox::default());
        let tick = shard.uncommitted.as_ref().unwrap().sealed + 100;
        let submit = Submit {
            inputs: vec![Submitted {
                tick,
                input,
                epoch: Epoch(0),
                objection: None,
                and_next: 0,
                schedule: Default::default(),
            }],
        };
        shard.handle(Time(0), Address::Gate(GateId(gate)), submit.into(), &search.consensus, &mut out);
        shard.answer_intake(Time(0), &mut out);
        search.sent_by.entry((BODY, input.number)).or_default().push(Epoch(0));
        let answers = |(_, message)| if let Message::Answers(it) = message { it.singles } else { Vec::new() };
        Vec::from_iter(out.messages.into_iter().flat_map(answers).map(|(.., answer)| answer))
    };
    for second in 60..85 {
        let mut search = Search::new(0);
        send(&mut search, 0, 2);
        for _ in 0..second {
            search.propose(TICKS_PER_SECOND, 0);
            search.commit();
        }
        search.propose(TICKS_PER_SECOND, 0);
        send(&mut search, 0, 1);
        search.propose(0, 0);
        search.commit();
        let told = send(&mut search, 1, 1);
        search.commit();
        let logged = search.answers.get(&(BODY, InputNumber(1))).map(|&(answer, _)| answer);
        assert!(
            told.iter().all(|&answer| logged.is_none_or(|logged| answer == logged)),
            "after {second} s one gate is told {told:?}, and the other {logged:?}"
        );
    }
}

impl Shard {
    /// Repeats do not wait for a commit.
    fn answer_intake(&mut self, now: Time, out: &mut Outbox<crate::Job>) {
        self.serve_intake(now);
        self.repeats.send(0, out);
    }
}

/// A session that a restore has lost may have had any number, and must not wait for ever.
#[test]
fn a_first_session_is_told_which_of_its_numbers_are_a_later_ones() {
    let (mut search, body) = (Search::new(0), BodyId(2));
    search.tell(Inquiry { fence: vec![(body, Epoch(1))], ..Inquiry::default() }.into());
    search.propose(1, 0);
    search.commit();
    let number = InputNumber(search.fences[&body].1.0 + 1);
    let (shard, mut out) = (&mut search.replicas[search.leader].0, Outbox::default());
    let input = Input { body, number, intent: Intent::default() };
    let inputs = vec![Submitted {
        tick: Tick(1),
        input,
        epoch: Epoch(0),
        objection: None,
        and_next: 0,
        schedule: Default::default(),
    }];
    shard.handle(Time(0), Address::Gate(GateId(0)), Submit { inputs }.into(), &search.consensus, &mut out);
    shard.answer_intake(Time(0), &mut out);
    shard.repeats.send(0, &mut out);
    let told = Message::Answers(Answers { disowned: vec![(body, number)], ..Answers::default() });
    assert!(out.messages.iter().any(|(_, message)| *message == told));
}

impl Search {
    fn send(&mut self, body: u32, number: u32, tick: u64, intent: Intent) {
        let input = Input { body: BodyId(body), number: InputNumber(number), intent };
        self.sent_by.entry((input.body, input.number)).or_default().push(Epoch(0));
        let submitted = Submitted {
            tick: Tick(tick),
            input,
            epoch: Epoch(0),
            objection: None,
            and_next: 0,
            schedule: Default::default(),
        };
        self.tell(Submit { inputs: vec![submitted] }.into());
    }

    /// Commits what has been decided, and gives the numbers of all inputs that were ever refused.
    fn refused(&mut self) -> Vec<u32> {
        self.propose(0, 0);
        self.commit();
        assert_eq!(self.answers.len(), self.sent_by.len(), "an input has no answer");
        let refused = self.answers.iter().filter(|(_, (answer, _))| matches!(answer, Answer::Refused(_)));
        refused.map(|((_, number), _)| number.0).collect()
    }
}

/// A session that has taken a body over cannot know in which ticks the last one has words.
#[test]
fn a_second_word_for_one_tick_is_refused_also_by_the_next_leader() {
    let (mut search, word) = (Search::new(0), Intent::saying(7));
    search.send(2, 1, 20, word);
    search.send(2, 2, 20, word);
    search.send(2, 3, 20, Intent::default());
    search.send(4, 1, 20, word);
    assert_eq!(search.refused(), [2]);
    search.send(2, 4, 20, word);
    assert_eq!(search.refused(), [2, 4]);

    search.elect();
    search.send(2, 5, 20, word);
    search.send(2, 6, 21, word);
    search.send(2, 1, 20, word);
    assert_eq!(search.refused(), [2, 4, 5]);
}

/// Neither a switch nor the start of an outage makes the shard any older.
#[test]
fn a_player_who_acts_in_every_frame_has_every_answer_after_a_switch_and_then_an_outage() {
    const BODY: BodyId = BodyId(2);
    let (mut shard, consensus, mut last) = (start(), idle_consensus(), 4_200);
    let mut before = answer_window::AnswerWindow::default();
    (1..=last).for_each(|it| before.refuse(InputNumber(it), Refusal::Late, Default::default()));
    let opening = Batch { inherited: vec![(BODY, before.handed_on())], ..Batch::default() };
    shard.apply(&Entry { index: 1, term: 1, data: encode(&opening).into() }, &mut Outbox::default());
    shard.set_leading(true, &mut Outbox::default());
    for frame in 2..90 * TICKS_PER_SECOND {
        let (now, out) = (Time(1 << 50) + TICK * frame as u32, &mut Outbox::default());
        let tick = shard.state.sealed + u64::from(!(10..18).contains(&(frame / TICKS_PER_SECOND)));
        let inputs = [last + 1, last + 2].map(|number| {
            let input = Input { body: BODY, number: InputNumber(number), intent: Intent::default() };
            Submitted {
                tick,
                input,
                epoch: Epoch(0),
                objection: None,
                and_next: 0,
                schedule: Default::default(),
            }
        });
        last += 2;
        shard.handle(now, Address::Gate(GateId(0)), Submit { inputs: inputs.into() }.into(), &consensus, out);
        shard.answer_intake(now, out);
        let mut entry = None;
        shard.uncommitted.as_mut().unwrap().propose(now, tick, 0, |batch| {
            entry.insert(Entry { index: frame, term: 1, data: encode(batch).into() }).index
        });
        shard.apply(&entry.unwrap(), out);

        let answer = |number| shard.state.account(BODY).unwrap().answer_window.answer(InputNumber(number));
        assert!(answer(last).is_some(), "no answer after {} s", frame / TICKS_PER_SECOND);
        assert_ne!(answer(last - 60 * 60), Some(Answer::TooOldToTell));
    }
}

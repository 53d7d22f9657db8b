//! Plays every other part against the log, and checks all that it is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use quayside_cluster::protocol::address::{ArchiveId, DirectorId, GateId, Group, NodeId, ReplicaId, ShardId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::calls::{Call, CallReply};
use quayside_cluster::protocol::control::{ClusterState, Plan, Proposal};
use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::ids::{AssignmentId, Epoch, LotId, ScheduleId, SessionKey};
use quayside_cluster::protocol::message::{
    Admitted, ControlUpdate, JoinRequest, PullControl, PullInputs, Receipt, SessionEnd, SessionReply,
    SessionRequest, Submit, Submitted, Whose,
};
use quayside_cluster::protocol::tick_events::Handoff;
use quayside_cluster::{Address, Layout, Message};
use quayside_wire::{Answer, Area, PlayerId, SessionId, Ticket, TicketIssuer, Time, Turnaway};
use quayside_world::{BodyId, Digest, Headcount, Input, InputNumber, Intent, Tick};

use super::history::History;
use super::lane::Lane;

pub const LOTS: u16 = 3;
const GATE: Address = Address::Gate(GateId(0));
const DIRECTOR: Address = Address::Director(DirectorId(0));
const ARCHIVE: Address = Address::Archive(ArchiveId(0));
/// In turns of 5 ms.
const ASK_EVERY: u64 = 6;
const RARELY: u64 = 60;

pub fn issuer() -> TicketIssuer {
    TicketIssuer::from_secret([7; 32])
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Player {
    Joining,
    In(Admitted),
    /// Has a body, and no connection.
    Away(BodyId),
    Leaving(BodyId),
    Gone,
    TurnedAway(Turnaway),
}

#[derive(Clone, Copy, Debug)]
pub struct Sending {
    pub first: Submitted,
    /// The first, and when it came.
    pub answer: Option<(Time, Answer)>,
    pub last_answer: Option<Answer>,
}

pub struct Witness {
    pub players: BTreeMap<PlayerId, Player>,
    pub area: Area,
    /// Of every input, but for its heading.
    pub intent: Intent,
    /// The chance, in each turn, that a player sends an input, and that one leaves or reconnects.
    pub chatter: f64,
    pub churn: f64,
    pub archiving: bool,
    /// It proposes checkpoints, and without that no history either.
    pub keeping: bool,
    /// Its plans say where the crowd is. Nobody moves from where they land.
    pub surveying: bool,
    /// No later checkpoint is kept, as no later tick is final.
    pub last_final: Tick,
    pub gate_is_up: bool,
    /// It says nothing, and checks nothing.
    pub is_away: bool,
    /// The last that came.
    pub receipt: Option<Receipt>,
    pub sendings: BTreeMap<(BodyId, InputNumber), Sending>,
    pub unanswered: BTreeMap<(BodyId, InputNumber), Submitted>,
    pub history: History,
    pub lanes: Vec<Lane>,
    /// How many answers to pulls for ticks that were known already have been checked.
    pub rereads: u64,
    /// Each player's present session, with its ticket. One that has ended is removed.
    pub sessions: BTreeMap<PlayerId, (SessionKey, Arc<str>)>,
    /// All that the control group has said of sessions that ended.
    pub ends: BTreeMap<SessionKey, SessionEnd>,
    /// Under which inputs are sent.
    pub epochs: BTreeMap<BodyId, Epoch>,
    /// How many seats any gate has been told to give, and to take away.
    pub seats_given: usize,
    pub seats_taken: usize,
    pub calls_confirmed: usize,
    /// All that has come since a test set this.
    pub overheard: Option<Vec<Message>>,
    layout: Layout,
    rng: Rng,
    turn: u64,
    pub cluster_state: Option<Arc<ClusterState>>,
    /// From, to, and what.
    outbox: Vec<(Address, Address, Message)>,
}

impl Witness {
    pub fn new(layout: Layout, seed: u64) -> Witness {
        Witness {
            players: BTreeMap::new(),
            area: Area::Zone("pit".into()),
            intent: Intent::default(),
            chatter: 0.05,
            churn: 0.0,
            archiving: true,
            keeping: true,
            surveying: true,
            last_final: Tick(u64::MAX),
            gate_is_up: true,
            is_away: false,
            receipt: None,
            sendings: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            history: History::default(),
            lanes: layout.shards().map(Lane::new).collect(),
            rereads: 0,
            sessions: BTreeMap::new(),
            ends: BTreeMap::new(),
            epochs: BTreeMap::new(),
            seats_given: 0,
            seats_taken: 0,
            calls_confirmed: 0,
            overheard: None,
            layout,
            rng: Rng::with_seed(!seed),
            turn: 0,
            cluster_state: None,
            outbox: Vec::new(),
        }
    }

    pub fn cluster_state(&self) -> &ClusterState {
        self.cluster_state.as_ref().expect("the world has opened")
    }

    pub fn admitted(&self, player: u64) -> Admitted {
        match self.players[&PlayerId(player)] {
            Player::In(admitted) => admitted,
            other => panic!("player {player} is {other:?}"),
        }
    }

    /// An input whose answers will be checked, for the caller to send.
    pub fn make(&mut self, body: BodyId, number: InputNumber, tick: Tick) -> Submitted {
        let intent = Intent { heading: self.rng.u8(..), ..self.intent };
        let epoch = self.epochs.get(&body).copied().unwrap_or_default();
        let schedule = self.cluster_state.as_ref().map(|it| ScheduleId::of(it.schedule)).unwrap_or_default();
        let first = Submitted {
            tick,
            input: Input { body, number, intent },
            epoch,
            objection: None,
            and_next: 0,
            schedule,
        };
        self.sendings.entry((body, number)).or_insert(Sending { first, answer: None, last_answer: None });
        first
    }

    pub fn submit(&mut self, body: BodyId, number: InputNumber, tick: Tick) {
        let first = self.make(body, number, tick);
        self.unanswered.insert((body, number), first);
        let group = Group::Shard(self.layout.shard_of(body));
        self.tell_all(GATE, group, Submit { inputs: vec![first] }.into());
    }

    pub fn propose(&mut self, from: Address, proposal: Proposal) {
        self.tell_all(from, Group::Control, proposal.into());
    }

    pub fn call(&mut self, call: Call) {
        self.tell_all(Address::Director(DirectorId(0)), Group::Control, call.into());
    }

    pub fn session_request(&mut self, session_request: SessionRequest) {
        self.tell_all(GATE, Group::Control, session_request.into());
    }

    pub fn act(&mut self, now: Time) -> Vec<(Address, Address, Message)> {
        if self.is_away {
            return Vec::new();
        }
        self.turn += 1;
        if let Some(tick) =
            self.cluster_state.as_ref().map(|cluster_state| cluster_state.schedule.tick_at(now))
        {
            self.play(tick);
        }
        if self.turn.is_multiple_of(ASK_EVERY) {
            self.ask_again(now);
            self.pull();
        }
        if self.turn.is_multiple_of(RARELY) && self.cluster_state.is_some() {
            self.direct();
            if self.keeping {
                self.archive();
            }
        }
        std::mem::take(&mut self.outbox)
    }

    fn play(&mut self, tick: Tick) {
        for (id, player) in self.players.clone() {
            let (chatty, restless) = (self.rng.f64() < self.chatter, self.rng.f64() < self.churn);
            match player {
                Player::In(Admitted { body, .. }) if restless => {
                    self.players
                        .insert(id, if self.rng.bool() { Player::Leaving(body) } else { Player::Joining });
                }
                Player::Gone if self.churn > 0.0 => _ = self.players.insert(id, Player::Joining),
                Player::In(admitted) if chatty => {
                    let number = InputNumber(self.highest_sent(admitted.body).0 + 1);
                    let stamp = tick - 10 + self.rng.u64(..20);
                    self.submit(admitted.body, number, stamp.max(admitted.since));
                }
                // Racing their own leave.
                Player::Leaving(body) if chatty => {
                    self.submit(body, InputNumber(self.highest_sent(body).0 + 1), tick)
                }
                _ => {}
            }
        }
        // An old number, with new contents.
        let from =
            (BodyId(self.rng.u32(..=self.history.joined.len() as u32)), InputNumber(self.rng.u32(..200)));
        if let Some((&(body, number), Sending { answer: Some(_), .. })) = self.sendings.range(from..).next()
            && self.rng.f64() < self.chatter
        {
            self.submit(body, number, tick);
        }
    }

    fn highest_sent(&self, body: BodyId) -> InputNumber {
        let mut sent = self.sendings.range((body, InputNumber(0))..=(body, InputNumber(u32::MAX)));
        sent.next_back().map_or(InputNumber(0), |(&(_, number), _)| number)
    }

    fn ask_again(&mut self, now: Time) {
        for shard in self.layout.shards() {
            let inputs = self.unanswered.values().filter(|one| self.layout.shard_of(one.input.body) == shard);
            self.tell_all(GATE, Group::Shard(shard), Submit { inputs: inputs.copied().collect() }.into());
        }
        let mut session_request = SessionRequest::default();
        for (&player, state) in &self.players {
            match *state {
                Player::Joining => {
                    let begin = || {
                        let ticket = Ticket::new(player, self.area.clone(), Time::NEVER);
                        (SessionKey { player, id: SessionId(self.turn) }, issuer().issue(&ticket).into())
                    };
                    let (session, ticket) = self.sessions.entry(player).or_insert_with(begin).clone();
                    session_request.joins.push(JoinRequest {
                        session,
                        ticket,
                        asked: now,
                        beside: None,
                        wait: None,
                    });
                }
                Player::In(admitted) => session_request.present.push(admitted.session),
                Player::Leaving(_) => session_request.leaves.push(self.sessions[&player].0),
                Player::Away(_) | Player::Gone | Player::TurnedAway(_) => {}
            }
        }
        if self.gate_is_up {
            self.session_request(session_request);
        }
    }

    /// Mostly the next ticks, and now and then any that the log must still have.
    fn pull(&mut self) {
        let kept = self.cluster_state.as_ref().map_or(Tick(1), |cluster_state| {
            cluster_state.kept.tick.min(cluster_state.archived).max(Tick(1))
        });
        let choose = |rng: &mut Rng, last: Tick| match rng.u8(..8) {
            0 if kept <= last => Tick(rng.u64(kept.0..=last.0)),
            _ => last.next(),
        };
        let from = Some(choose(&mut self.rng, self.history.ordered()));
        let cluster_state = self.cluster_state.as_ref().map_or(0, |cluster_state| cluster_state.version);
        self.tell_any(
            Group::Control,
            PullControl { cluster_state, from, cues: None, receipt: None, modules: 0 }.into(),
        );
        for shard in self.layout.shards() {
            let from = choose(&mut self.rng, self.history.sealed(shard));
            let bodies = Whose::Sealed { through: from + self.rng.u64(..40), only: None };
            self.tell_any(
                Group::Shard(shard),
                PullInputs { tag: from.0 << 8 | u64::from(shard.0), from, bodies }.into(),
            );
            let pull = self.lanes[shard.index()].pull(&self.history, self.layout, &mut self.rng);
            self.tell_any(Group::Shard(shard), pull.into());
        }
    }

    fn direct(&mut self) {
        let assigned = LotAssignment { owner: NodeId(0), understudies: Vec::new() };
        let assignment = Assignment { id: AssignmentId(1), by_lot: vec![assigned; LOTS.into()] };
        let (giver, taker) = (LotId(self.rng.u16(..LOTS)), LotId(self.rng.u16(..=LOTS)));
        let bodies = self.history.joined.keys().copied().filter(|_| self.rng.bool()).collect();
        let (joins, left) = (self.history.tick_events.iter().flat_map(|it| &it.joins), &self.history.left);
        let places = joins.filter(|join| !left.contains_key(&join.body)).map(|join| join.place);
        let plan = Plan {
            headcount: self.surveying.then(|| Headcount::of(self.history.ordered().next(), places)),
            assignment: Some(assignment),
            handoffs: vec![Handoff { giver, taker, bodies }],
            ..Plan::default()
        };
        self.propose(DIRECTOR, Proposal::Plan(plan));
    }

    fn archive(&mut self) {
        let read = self
            .lanes
            .iter()
            .map(Lane::sealed)
            .chain(self.layout.shards().map(|shard| self.history.sealed(shard)));
        let tick = read.fold(self.history.ordered(), Tick::min).min(self.last_final);
        let checkpoint =
            Checkpoint { tick, ..Checkpoint::opening((*self.cluster_state().venue).clone()) }.into();
        let digests =
            self.cluster_state().kept.tick.next().through(tick).map(|tick| Digest(tick.0)).collect();
        self.propose(ARCHIVE, Proposal::Kept { checkpoint, digests, hashes: Default::default() });
        if self.archiving {
            self.propose(ARCHIVE, Proposal::Archived(tick, Default::default()));
        }
    }

    pub fn tell_all(&mut self, from: Address, group: Group, message: Message) {
        self.outbox.extend(self.layout.replicas_of(group).map(|to| (from, to, message.clone())));
    }

    fn tell_any(&mut self, group: Group, message: Message) {
        let to = Address::Log(group, ReplicaId(self.rng.u8(..self.layout.replicas)));
        self.outbox.push((ARCHIVE, to, message));
    }

    pub fn hear(&mut self, now: Time, message: Message) {
        self.overheard.iter_mut().for_each(|all| all.push(message.clone()));
        match message {
            _ if self.is_away => {}
            Message::Answers(answers) => answers.each().for_each(|answer| self.hear_answer(now, answer)),
            Message::SessionReply(session_reply) => self.hear_session_reply(session_reply),
            Message::CallReply(CallReply { result: Ok(_), .. }) => self.calls_confirmed += 1,
            Message::Endings(endings) => self.ends.extend(endings.ended),
            Message::ControlUpdate(control_update) => self.hear_control_update(control_update),
            Message::Inputs(inputs) => {
                let shard = ShardId(inputs.tag as u8);
                if inputs.tag & Lane::TAG != 0 {
                    return self.lanes[shard.index()].hear(inputs);
                }
                self.rereads += u64::from(inputs.sealed < self.history.sealed(shard));
                self.history.hear_inputs(shard, Tick(inputs.tag >> 8), &inputs);
            }
            _ => {}
        }
    }

    fn hear_answer(&mut self, now: Time, (body, number, answer): (BodyId, InputNumber, Answer)) {
        self.unanswered.remove(&(body, number));
        let sending = self.sendings.get_mut(&(body, number)).expect("only what was sent is answered");
        sending.last_answer = Some(answer);
        let (when, first) = *sending.answer.get_or_insert((now, answer));
        let may_be_forgotten = answer == Answer::TooOldToTell && now.since(when) > Duration::from_secs(60);
        assert!(answer == first || may_be_forgotten, "{body} #{} was {first:?}, and is {answer:?}", number.0);
    }

    fn hear_session_reply(&mut self, session_reply: SessionReply) {
        self.seats_given += session_reply.admitted.len();
        self.seats_taken += session_reply.surplus.len();
        let is_present = |sessions: &BTreeMap<_, (_, _)>, session: SessionKey| {
            sessions.get(&session.player).is_some_and(|(present, _)| *present == session)
        };
        for admitted in session_reply.admitted.into_iter().filter(|it| is_present(&self.sessions, it.session))
        {
            if let Some(player @ Player::Joining) = self.players.get_mut(&admitted.session.player) {
                *player = Player::In(admitted);
                self.epochs.insert(admitted.body, admitted.epoch);
            }
        }
        for (session, end) in session_reply.ended {
            self.ends.insert(session, end);
            if is_present(&self.sessions, session) {
                self.sessions.remove(&session.player);
                let player = self.players.get_mut(&session.player).expect("it has a session");
                *player = match (end, *player) {
                    (SessionEnd::TurnedAway(why), _) => Player::TurnedAway(why),
                    (SessionEnd::Left(..), Player::Joining) => Player::Joining,
                    (SessionEnd::Left(body, _), Player::Leaving(own)) if body == own => Player::Gone,
                    other => panic!("{session:?} ended unasked: {other:?}"),
                };
            }
        }
    }

    fn hear_control_update(&mut self, control_update: ControlUpdate) {
        self.receipt = control_update.receipt;
        match (&self.cluster_state, control_update.cluster_state_for(self.cluster_state.as_deref())) {
            (Some(known), Some(told)) if told.version == known.version => assert_eq!(*known, told),
            (Some(known), Some(told)) if told.version < known.version => {}
            (_, told) => self.cluster_state = told.or(self.cluster_state.take()),
        }
        control_update
            .tick_events
            .into_iter()
            .for_each(|tick_events| self.history.hear_tick_events(tick_events));
    }

    /// Call it once everything has been answered, and every stamped tick has been read.
    pub fn assert_history_is_what_was_answered(&self) {
        assert!(self.unanswered.is_empty(), "{} inputs have no answer", self.unanswered.len());
        let mut accepted = BTreeSet::new();
        for Sending { first, answer, .. } in self.sendings.values() {
            let Some((_, Answer::Accepted(tick))) = *answer else { continue };
            let body = first.input.body;
            assert_eq!(tick, first.tick, "an input was moved");
            assert!(
                self.history.left.get(&body).is_none_or(|&left| tick < left),
                "{body} left before its input"
            );
            accepted.insert((tick, first.input));
        }
        let mut logged = Vec::new();
        for ticks in self.history.inputs.values() {
            logged.extend(
                (1..).zip(ticks).flat_map(|(tick, inputs)| inputs.iter().map(move |&one| (Tick(tick), one))),
            );
        }
        logged.sort_unstable();
        assert!(
            logged.iter().eq(&accepted),
            "{} inputs were accepted, and {} logged",
            accepted.len(),
            logged.len()
        );
        self.lanes.iter().for_each(|lane| lane.assert_agrees_with(&self.history));

        let announced = self.history.tick_events.iter().flat_map(|tick_events| &tick_events.announced);
        assert!(announced.zip(1..).all(|(&announced, tick)| announced == (Tick(tick), Digest(tick))));
    }
}

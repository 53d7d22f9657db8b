//! One real gate and real publishers, between a scripted cluster and scripted players, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId, Group, MachineId, NodeId, ReplicaId, ShardId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::calls::{LogPosition, PullSanctions, Sanction};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::finality::{Announcement, Checkpoint, FootprintMap};
use quayside_cluster::protocol::ids::{AssignmentId, Epoch, LotId, SessionKey};
use quayside_cluster::protocol::message::{
    Admitted, Answers, ControlUpdate, Endings, Lane, LiveGates, NotLeader, People, SessionEnd, SessionReply,
    SessionRequest, Streamed, Submit, Submitted,
};
use quayside_cluster::{Address, Event, Layout, Message, Outbox, Part};
use quayside_gate::{Carrier, ConnectionId, Gate, Identity, Transmit};
use quayside_sim::Publisher;
use quayside_wire::{
    Answer, Area, NO_BODY, PlayerId, Purpose, Reason, Schedule, Seat, SessionId, Ticket, TicketIssuer, Time,
    Turnaway, Up, VERSION,
};
use quayside_world::{Body, BodyId, Digest, InputNumber, PlayerRole, RULES_VERSION, StateSum, Tick};

use super::crowd::Crowd;

pub const SCHEDULE: Schedule = Schedule { tick: Tick(1000), starts: Time(1_800_000_000_000_000) };
const LAYOUT: Layout = Layout { shards: 2, replicas: 3, directors: 1, archives: 1 };
/// The one player whom the log takes for a spectator.
pub const SPECTATOR: u32 = 90_000;
const COMMIT: Duration = ms(5);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn digest(tick: Tick) -> Digest {
    Digest(tick.0 * 77)
}

pub fn ticket(player: u32) -> String {
    ticket_as(player, PlayerRole::Fan)
}

pub fn ticket_as(player: u32, role: PlayerRole) -> String {
    let profile = quayside_wire::Profile { role, ..Default::default() };
    let ticket = Ticket { profile, ..Ticket::new(PlayerId(player.into()), Area::Anywhere, Time::NEVER) };
    TicketIssuer::from_secret([7; 32]).issue(&ticket)
}

/// Its session is the first of its player's.
pub fn roles(attempt: u32, serial: u32, partner: quayside_wire::PartnerState) -> Up<'static> {
    Up::Roles(quayside_wire::Roles { attempt, serial, partner, ..Default::default() })
}

pub fn moved_on(attempt: u32, covers_for: Option<u16>) -> Up<'static> {
    Up::Roles(quayside_wire::Roles { attempt, covers_for, ..Default::default() })
}

pub fn hello(version: u16, attempt: u32, ticket: &str) -> Up<'_> {
    Up::Hello { version, attempt, session: SessionId(0), purpose: Purpose::Join, ticket }
}

fn had(session: SessionKey) -> (BodyId, Epoch) {
    match session.player.0 as u32 {
        SPECTATOR => (NO_BODY, Epoch(0)),
        player => (BodyId(player), Epoch(session.id.0 as u32)),
    }
}

fn new_gate(id: GateId, threads: usize) -> Gate {
    let me = Identity {
        id,
        machine: MachineId(id.0),
        zone: Default::default(),
        home_shards: Default::default(),
        address: "here:1".into(),
    };
    Gate::new(LAYOUT, me, &TicketIssuer::from_secret([7; 32]).checker(), threads)
}

pub type Loss = Box<dyn FnMut(Address, &Message) -> bool>;

/// Lot `n` is owned by node `n`, and player `n` has body `n`.
pub struct Rig {
    pub id: GateId,
    pub gate: Gate,
    pub now: Time,
    pub crowd: Crowd,
    pub cluster_state: ClusterState,
    pub leader: ReplicaId,
    /// When every body is said to have joined.
    pub since: Tick,
    /// Each session is its body's first since a restore.
    pub is_restored: bool,
    /// Says which of the messages to the gate are lost.
    pub lose: Loss,
    /// How long the gate's shell takes over each packet.
    pub packet_cost: Duration,
    /// The gate is not woken until then.
    pub paused_until: Time,
    /// The same for the thread that serves its players alone.
    pub starved_until: Time,
    /// After each tick's start.
    pub announce_after: fn(Tick) -> Duration,
    pub predict_after: fn(Tick) -> Duration,
    /// Performers at another gate, who each stream 128 bytes in every second tick.
    pub dancers: std::ops::Range<u32>,

    pub packets: Vec<(Time, ConnectionId, Vec<u8>)>,
    pub keep_packets: bool,
    /// To players, and in scenes to the gate.
    pub bytes: [usize; 2],
    pub closes: Vec<(ConnectionId, Reason)>,
    pub events: Vec<Event>,
    /// What it has said to other gates.
    pub to_gates: Vec<Message>,
    /// And to the log, once a test has asked for that.
    pub to_log: Option<Vec<(Address, Message)>>,
    pub answered: BTreeMap<(BodyId, InputNumber), Answer>,
    pub submitted: usize,
    /// Whom the gate has told a replica that it heard, and when it says that was.
    pub heard_reports: Vec<(BodyId, Time)>,
    /// The same, of those who had no seat.
    pub caller_reports: Vec<PlayerId>,
    /// For each join that the log has been asked for, whether it came with a friend's place.
    pub joins_beside: Vec<bool>,
    /// Reads CPU time. Only benchmarks have one.
    pub cpu_clock: Option<fn() -> Duration>,
    pub spent: Spent,

    /// With the tick in which each began.
    spectators: BTreeMap<SessionKey, Tick>,
    /// The last that the gate has been told of each player.
    sanctions: BTreeMap<PlayerId, Sanction>,
    last_sessions: BTreeMap<PlayerId, SessionId>,
    /// Those that the log has on record.
    pub ends: BTreeMap<SessionKey, SessionEnd>,
    publishers: Vec<Publisher>,
    committing: VecDeque<(Time, Address, Message)>,
    next_provisional: Tick,
    next_stepped: Tick,
    next_announced: Tick,
}

/// CPU time, by stage.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    /// Reading players' packets.
    pub inputs: Duration,
    /// A frontend's turns, which are mostly the making of frames.
    pub frames: Duration,
    /// Decoding, indexing and coding the crowd, and handing on the log's answers.
    pub backend: Duration,
    /// The sim nodes' publishers.
    pub owners: Duration,
}

impl Rig {
    pub fn new(crowd: Crowd, lots: u16) -> Rig {
        Rig::of_gate(GateId(0), crowd, lots)
    }

    pub fn of_gate(id: GateId, crowd: Crowd, lots: u16) -> Rig {
        let by_lot =
            (0..lots).map(|lot| LotAssignment { owner: NodeId(lot), understudies: Vec::new() }).collect();
        let cluster_state = ClusterState {
            lineage: Default::default(),
            head: Default::default(),
            version: 1,
            rules: RULES_VERSION,
            schedule: SCHEDULE,
            venue: Arc::new(crowd.venue.clone()),
            assignment: Assignment { id: AssignmentId(1), by_lot },
            director: DirectorId(0),
            kept: Arc::new(Checkpoint::opening(crowd.venue.clone())),
            kept_hashes: Default::default(),
            unsynced: None,
            archived: Tick(0),
            overloaded: false,
            closed: false,
            airing: Default::default(),
            admission: Default::default(),
        };
        let mut rig = Rig {
            id,
            gate: new_gate(id, 1),
            now: SCHEDULE.starts,
            crowd,
            cluster_state,
            leader: ReplicaId(0),
            since: Tick(4),
            is_restored: false,
            lose: Box::new(|_, _| false),
            packet_cost: Duration::ZERO,
            paused_until: Time::default(),
            starved_until: Time::default(),
            announce_after: |_| ms(320),
            predict_after: |_| ms(20),
            dancers: 0..0,
            packets: Vec::new(),
            keep_packets: true,
            bytes: [0; 2],
            closes: Vec::new(),
            events: Vec::new(),
            to_gates: Vec::new(),
            to_log: None,
            answered: BTreeMap::new(),
            submitted: 0,
            heard_reports: Vec::new(),
            caller_reports: Vec::new(),
            joins_beside: Vec::new(),
            cpu_clock: None,
            spent: Spent::default(),
            spectators: BTreeMap::new(),
            sanctions: BTreeMap::new(),
            last_sessions: BTreeMap::new(),
            ends: BTreeMap::new(),
            publishers: (0..lots).map(|_| Publisher::default()).collect(),
            committing: VecDeque::new(),
            next_provisional: SCHEDULE.tick,
            next_stepped: SCHEDULE.tick - 9,
            next_announced: SCHEDULE.tick - 9,
        };
        rig.run(ms(200));
        rig
    }

    /// With so many threads. Unless a test says otherwise, players come to the first.
    pub fn restart_gate(&mut self, threads: usize) {
        self.gate = new_gate(self.id, threads);
        self.run(ms(1000));
    }

    /// Each player gets a connection of their own, with their own number.
    pub fn admit(&mut self, players: impl IntoIterator<Item = u32>) {
        for player in players {
            self.gate.frontends[0].opened(self.now, ConnectionId(player.into()), Carrier::Datagrams);
            self.hello(player, Seat(0), 1, player);
        }
        self.run(ms(1000));
    }

    pub fn hello(&mut self, connection: u32, seat: Seat, attempt: u32, player: u32) {
        let ticket = ticket_as(player, self.crowd.role_of(BodyId(player)));
        self.say(connection, seat, hello(VERSION, attempt, &ticket));
    }

    pub fn say(&mut self, connection: u32, seat: Seat, message: Up) {
        let mut packet = Vec::new();
        message.encode(seat, &mut packet);
        self.say_bytes(connection, &packet);
    }

    pub fn say_bytes(&mut self, connection: u32, packet: &[u8]) {
        self.say_together([(connection, packet)]);
    }

    /// As one turn of the shell reads them.
    pub fn say_together<'a>(&mut self, packets: impl IntoIterator<Item = (u32, &'a [u8])>) {
        let (started, frontend) = (self.cpu_time(), &mut self.gate.frontends[0]);
        for (connection, packet) in packets {
            frontend.queue(self.now, self.now, ConnectionId(connection.into()), packet);
        }
        frontend.read_queued();
        self.spent.inputs += self.cpu_time() - started;
    }

    pub fn tick(&self) -> Tick {
        SCHEDULE.tick_at(self.now)
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.play_cluster();
            if (self.paused_until..self.starved_until).contains(&self.now) {
                let mut out = Outbox::default();
                self.gate.wake_behind(self.now, &mut out);
                out.messages.into_iter().for_each(|(to, message)| self.serve(to, message));
            }
            if self.now < self.paused_until.max(self.starved_until) {
                self.now = self.now + ms(1);
                continue;
            }
            self.wake_gate();
            self.now = self.gate.next_wake().clamp(self.now + Duration::from_micros(1), self.now + ms(1));
        }
    }

    pub fn tell(&mut self, from: Address, message: Message) {
        if let Message::Scene(scene) = &message {
            self.bytes[1] += scene.delta.len();
        }
        if let Message::Sanctions(news) = &message {
            self.sanctions.extend(news.sanctions.iter().copied());
        }
        if !(self.lose)(from, &message) {
            let (mut out, started) = (Outbox::default(), self.cpu_time());
            self.gate.handle(self.now, from, message, &mut out);
            self.spent.backend += self.cpu_time() - started;
            self.events.append(&mut out.events);
            out.messages.into_iter().for_each(|(to, message)| self.serve(to, message));
        }
    }

    fn cpu_time(&self) -> Duration {
        self.cpu_clock.map_or(Duration::ZERO, |read| read())
    }

    fn wake_gate(&mut self) {
        let (mut out, started) = (Outbox::default(), self.cpu_time());
        if self.cpu_clock.is_some() {
            self.gate.wake_behind(self.now, &mut out);
            self.spent.backend += self.cpu_time() - started;
        }
        let started = self.cpu_time();
        self.gate.wake(self.now, &mut out);
        while let Some(transmit) = self.gate.poll_transmit() {
            match transmit {
                Transmit::Packet(to, packet) => {
                    self.now = self.now + self.packet_cost;
                    self.bytes[0] += packet.len();
                    self.packets.extend(self.keep_packets.then(|| (self.now, to, packet.to_vec())));
                }
                Transmit::Close(connection, reason, _) => self.closes.push((connection, reason)),
            }
        }
        self.gate.frontends[0].transmitted(self.now);
        self.events.append(&mut out.events);
        self.spent.frames += self.cpu_time() - started;
        out.messages.into_iter().for_each(|(to, message)| self.serve(to, message));
    }

    fn play_cluster(&mut self) {
        while let Some((_, from, message)) = self.committing.pop_front_if(|(due, ..)| *due <= self.now) {
            self.tell(from, message);
        }
        while self.now
            >= SCHEDULE.start_of(self.next_provisional) + (self.predict_after)(self.next_provisional)
        {
            let tick = self.next_provisional;
            for body in self.dancers.clone().filter(|_| tick.0.is_multiple_of(2)).map(BodyId) {
                let sample = quayside_wire::Sample { body, tick, bytes: [0; 128].into() };
                self.tell(Address::Gate(GateId(9)), Streamed(sample, self.now).into());
            }
            self.show(self.next_provisional, Lane::Provisional);
            self.next_provisional = self.next_provisional.next();
        }
        while self.now >= SCHEDULE.start_of(self.next_stepped) + ms(315) {
            self.show(self.next_stepped, Lane::Final);
            self.next_stepped = self.next_stepped.next();
        }
        while self.now >= SCHEDULE.start_of(self.next_announced) + (self.announce_after)(self.next_announced)
        {
            self.announce(self.next_announced);
            self.next_announced = self.next_announced.next();
        }
    }

    fn announce(&mut self, tick: Tick) {
        let lots =
            (0..).map(LotId).zip(self.lots_at(tick).iter().map(|bodies| StateSum::of(bodies))).collect();
        let announcement = Announcement {
            tick,
            digest: digest(tick),
            lots,
            footprint_map: FootprintMap::default(),
            show: None,
            has_ceilings: false,
            reporters: Default::default(),
            at: self.cluster_state.schedule.start_of(tick) + (self.announce_after)(tick),
        };
        self.tell(Address::Director(DirectorId(0)), announcement.into());
    }

    fn lots_at(&self, tick: Tick) -> Vec<Vec<Body>> {
        let mut lots = vec![Vec::new(); self.publishers.len()];
        for (index, body) in self.crowd.at(tick).into_iter().enumerate() {
            lots[self.crowd.lot_of(index, self.publishers.len())].push(body);
        }
        lots
    }

    fn show(&mut self, tick: Tick, lane: Lane) {
        for (lot, bodies) in (0..).zip(self.lots_at(tick)) {
            let (mut out, started) = (Outbox::<()>::default(), self.cpu_time());
            self.publishers[usize::from(lot)].show(
                LotId(lot),
                AssignmentId(1),
                tick,
                lane,
                &bodies,
                &mut out,
            );
            self.spent.owners += self.cpu_time() - started;
            out.messages.into_iter().for_each(|(_, message)| self.tell(Address::Sim(NodeId(lot)), message));
        }
    }

    fn serve(&mut self, to: Address, message: Message) {
        if let (Some(said), Address::Log(..)) = (&mut self.to_log, to) {
            said.push((to, message.clone()));
        }
        match (to, message) {
            (_, Message::PullControl(pull)) if pull.cluster_state < self.cluster_state.version => {
                let cluster_state = Some(Arc::new(self.cluster_state.clone()));
                self.tell(
                    to,
                    ControlUpdate {
                        version: self.cluster_state.version,
                        cluster_state,
                        terrain: Some(Default::default()),
                        ..ControlUpdate::default()
                    }
                    .into(),
                );
            }
            (Address::Log(_, replica), Message::Submit(_)) if replica != self.leader => {}
            (Address::Log(_, replica), Message::SessionRequest(_)) if replica != self.leader => {
                self.tell(to, NotLeader { leader: Some(self.leader) }.into());
            }
            (Address::Log(Group::Shard(shard), _), Message::Submit(submit)) => self.decide(to, shard, submit),
            (_, Message::Heard(heard)) if self.keep_packets => {
                let when = |(body, _, millis): (_, _, u32)| (body, self.now - ms(millis.into()));
                self.heard_reports.extend(heard.bodies.into_iter().map(when));
                self.caller_reports.extend(heard.callers.into_iter().map(|(player, _)| player));
            }
            (_, Message::AskPeople(ask)) => {
                let (last, _) = *self.crowd.homes.last().unwrap();
                let bodies = ask.players.iter().map(|&it| (it, Some(BodyId(it.0 as u32)))).collect();
                let people = People {
                    people: ask.bodies.iter().filter(|&&it| it <= last).map(|&it| (it, None)).collect(),
                    bodies,
                };
                self.committing.push_back((self.now + COMMIT, to, people.into()));
            }
            (Address::Log(_, replica), Message::PullSanctions(PullSanctions { asked, .. })) => {
                let sanctions = self.cluster_state.admission.sanctions;
                let position = LogPosition {
                    replica,
                    gate: self.id,
                    asked,
                    last: sanctions,
                    applied: sanctions,
                    sanctions,
                    version: self.cluster_state.version,
                    ticket_keys: self.cluster_state.admission.ticket_keys.clone(),
                };
                self.committing.push_back((self.now + COMMIT, to, position.into()));
            }
            (Address::Gate(_), message) => self.to_gates.push(message),
            (_, Message::SessionRequest(session_request)) => {
                self.joins_beside.extend(session_request.joins.iter().map(|join| join.beside.is_some()));
                self.session_request(to, session_request)
            }
            (_, Message::AskEndings(ask)) => {
                let ended = ask.sessions.into_iter().map(|session| (session, self.end_of(session))).collect();
                self.tell(to, Endings { ended, ban_messages: Vec::new() }.into());
            }
            (_, Message::Subscribe(subscribe)) => {
                self.publishers.iter_mut().for_each(|it| it.hear(LiveGates(vec![self.id]), 1));
                let first = subscribe.next.unwrap_or(self.next_announced);
                first.through(self.next_announced - 1).for_each(|tick| self.announce(tick));
            }
            (_, Message::ResendScene(resend)) => {
                let (lot, mut out) = (resend.lot.index(), Outbox::<()>::default());
                let ticks = Vec::from_iter((0..3).map(|back| self.lots_at(resend.tick - back)));
                let history = |_, tick| Some(&ticks[resend.tick.since(tick) as usize][lot][..]);
                self.publishers[lot].resend(self.id, resend, history, &mut out);
                out.messages.into_iter().for_each(|(_, message)| self.tell(to, message));
            }
            (_, Message::ExactQuery(query)) => {
                let history: BTreeMap<_, _> =
                    query.wanted.iter().map(|&(tick, _)| (tick, self.lots_at(tick))).collect();
                let mut out = Outbox::<()>::default();
                Publisher::answer(self.id, query, |lot, tick| Some(&history[&tick][lot.index()]), &mut out);
                out.messages.into_iter().for_each(|(_, message)| self.tell(to, message));
            }
            _ => {}
        }
    }

    /// Of a session that the gate takes to be over.
    fn end_of(&self, session: SessionKey) -> SessionEnd {
        let (body, epoch) = had(session);
        let is_replaced = self.last_sessions.get(&session.player).is_some_and(|&last| last > session.id);
        self.ends.get(&session).copied().unwrap_or(match self.sanctions.get(&session.player) {
            Some(Sanction::Banned(_)) => SessionEnd::Banned(Some((body, epoch))),
            Some(Sanction::Removed(_)) => SessionEnd::Removed(body, epoch),
            _ if is_replaced => SessionEnd::Replaced(body, epoch),
            _ => SessionEnd::ShownOut(body, epoch),
        })
    }

    fn decide(&mut self, leader: Address, shard: ShardId, submit: Submit) {
        let answers = submit.inputs.into_iter().flat_map(Submitted::each).map(|submitted| {
            self.submitted += 1;
            let (body, number) = (submitted.input.body, submitted.input.number);
            assert_eq!(LAYOUT.shard_of(body), shard);
            let answer = submitted.objection.map_or(Answer::Accepted(submitted.tick), Answer::Refused);
            (body, number, *self.answered.entry((body, number)).or_insert(answer))
        });
        let answers = Answers { singles: answers.collect(), ..Answers::default() };
        self.committing.push_back((self.now + COMMIT, leader, answers.into()));
    }

    /// Whoever has no body in the crowd finds the venue full. A session's id is its epoch, and the thousands
    /// of its input numbers.
    fn session_request(&mut self, leader: Address, session_request: SessionRequest) {
        let left = |session| (session, SessionEnd::Left(had(session).0, had(session).1));
        let mut session_reply = SessionReply {
            ended: session_request.leaves.into_iter().map(left).collect(),
            grants: session_request.want_grants,
            ..SessionReply::default()
        };
        for join in session_request
            .joins
            .iter()
            .filter(|_| !self.cluster_state.closed && !self.cluster_state.overloaded)
        {
            self.spectators.entry(join.session).or_insert(SCHEDULE.tick_at(self.now));
        }
        for session in session_request.joins.iter().map(|join| join.session).chain(session_request.resumes) {
            let (body, epoch) = had(session);
            let last = self.last_sessions.entry(session.player).or_insert(session.id);
            *last = session.id.max(*last);
            if let Some(Sanction::Banned(_)) = self.sanctions.get(&session.player) {
                self.ends.entry(session).or_insert(SessionEnd::Banned(None));
            }
            if let Some(&end) = self.ends.get(&session) {
                session_reply.ended.push((session, end));
                continue;
            }
            if session.player == PlayerId(SPECTATOR.into()) {
                let (last_input, role) = (InputNumber(0), PlayerRole::Spectator);
                match self.spectators.get(&session) {
                    Some(&since) => session_reply.admitted.push(Admitted {
                        session,
                        body,
                        epoch,
                        since,
                        last_input,
                        role,
                        passes: Default::default(),
                        follows_a_restore: false,
                    }),
                    None => session_reply.ended.push((session, SessionEnd::TurnedAway(Turnaway::Closed))),
                }
                continue;
            }
            let why = if session_request.crowded { Turnaway::Overloaded } else { Turnaway::Full };
            match self.crowd.homes.binary_search_by_key(&body, |&(id, _)| id) {
                Ok(_) => {
                    let last_input = InputNumber(1000 * epoch.0);
                    session_reply.admitted.push(Admitted {
                        session,
                        body,
                        epoch,
                        since: self.since,
                        last_input,
                        role: self.crowd.role_of(body),
                        passes: Default::default(),
                        follows_a_restore: self.is_restored,
                    });
                }
                Err(_) => session_reply.ended.push((session, SessionEnd::TurnedAway(why))),
            }
        }
        self.committing.push_back((self.now + COMMIT, leader, session_reply.into()));
    }
}

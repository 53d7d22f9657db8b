//! One session, a lossy link and a stand-in for the gates, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use quayside_wire::{
    Answer, Area, Close, Down, Finding, FrameWriter, Missed, Partner, PartnerState, PlayerId, Pong, Purpose,
    Reason, Refusal, Roles, Schedule, Seat, SessionId, Terms, Ticket, TicketIssuer, Tier, Time, Up, Welcome,
    envelopes,
};
use quayside_world::{BodyId, InputNumber, Intent, PlayerRole, Tick};

use super::recorder::Recorder;
use crate::{Acted, ConnectionAction, Event, Session};

pub const BODY: BodyId = BodyId(7);
const GRACE: Duration = Duration::from_millis(8);
const CHROMIUMS_DATAGRAM: usize = 1_024;
const EPOCH: Time = Time(1_800_000_000_000_000);

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy, Default)]
pub struct Link {
    pub delay_ms: u64,
    pub jitter_ms: u64,
    pub loss: f64,
    pub duplicate: f64,
}

/// What is wrong with a gate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    Dead,
    /// It returns pings, and that is all.
    CutOff,
    /// It also sends frames.
    CannotReachTheLog,
    /// It answers, and sends no frames.
    Blind,
    /// It serves, and asks its player to move.
    Draining,
}

/// A connection, each to a gate of its own.
#[derive(Clone, Copy, Default)]
struct Call {
    /// What is sent before this waits for the handshake.
    opens: Duration,
    ailment: Option<Ailment>,
    seated: bool,
    hushed: bool,
    /// It has been greeted as a partner, and so sends frames only while the player's own gate fails to.
    covers: bool,
    /// It covers for a gate that the player has left.
    awaits_ticket: bool,
    /// That of the hello, and the serial of the partner that was last named.
    attempt: u32,
    named: u32,
    missed: Missed,
    /// The last that it was told.
    budget_kbit: Option<u16>,
}

#[derive(Clone, Copy)]
enum Way {
    Up,
    /// After this long at the gate.
    Down(Duration),
}

pub struct Stage {
    pub session: Recorder,
    pub now: Duration,
    pub link: Link,
    /// Nothing is delivered before this, as when a process at either end is not run.
    pub held_until: Duration,
    /// Queues on one way only, as when somebody in the house is uploading or downloading.
    pub up_queue: Duration,
    pub down_queue: Duration,
    /// Until then all that is sent is lost, and no handshake begins.
    pub line_down_until: Duration,
    pub names_partners: bool,
    /// A gate holds a join until the newcomer has reached their partner.
    pub pairs_newcomers: bool,
    /// Gates close a seat whose plain hello shows the first ticket.
    pub refuses_first_ticket: bool,
    /// So many gates send the newcomer on to that partner instead.
    pub referrals: u32,
    /// What the player asks for whenever they act.
    pub intent: Intent,
    /// Every gate is dead.
    pub outage: bool,
    /// So are this many of those that are dialled next.
    pub dead_ahead: u32,
    /// Round trips before a first message: 1 for this client, 2 in a browser, 3 for a WebSocket.
    pub handshake: u32,
    /// A gate leaves packets unread for up to this long. What then misses the seal is refused.
    pub sloth_ms: u64,
    /// It reads none before this.
    pub gate_stalled_until: Duration,
    /// It goes on with its turn for this long after it has written a reply.
    pub turn_ms: RangeInclusive<u64>,
    /// The player's own computer is behind by this much, in driving the session and in sending.
    pub behind_ms: RangeInclusive<u64>,
    /// Frames are this old when they leave.
    pub frame_age: Duration,
    /// How long a handshake waits at its gate.
    pub queue: Duration,
    pub epoch: Time,
    pub terms: Terms,
    /// Those that were said hello to.
    pub gates_used: u32,
    pub packets_up: u32,
    pub packets_to_standby: u32,
    /// When each frame was heard.
    pub frames: Vec<Duration>,
    pub finals: BTreeSet<Tick>,
    pub acted: Vec<Acted>,
    /// The log's answers, and those that the player was told, with when.
    pub logged: BTreeMap<InputNumber, Answer>,
    pub told: Vec<(Duration, InputNumber, Answer)>,
    pub left: bool,
    pub ended: Option<Reason>,
    /// Of every hello that a gate has read.
    pub hellos: Vec<(SessionId, Purpose)>,
    /// The calls that have shown a ticket while they had a seat, once for each time.
    pub shown_on_seats: Vec<usize>,
    /// It takes this many queries to get an exact state.
    pub puzzles: u32,
    pub findings: Vec<Finding>,
    random: fastrand::Rng,
    flying: BTreeMap<(Duration, u64), (Way, usize, Vec<u8>)>,
    calls: Vec<Call>,
    /// Of the calls: the present one, the standby, and the old one.
    roles: [Option<usize>; 3],
}

impl Stage {
    pub fn arriving(seed: u64, link: Link) -> Stage {
        Stage {
            session: Recorder::new(Session::new("ticket", SessionId(seed))),
            now: ms(seed % 1_000),
            link,
            held_until: Duration::ZERO,
            up_queue: Duration::ZERO,
            down_queue: Duration::ZERO,
            line_down_until: Duration::ZERO,
            names_partners: false,
            pairs_newcomers: false,
            refuses_first_ticket: false,
            referrals: 0,
            intent: Intent::default(),
            outage: false,
            dead_ahead: 0,
            handshake: 0,
            sloth_ms: 0,
            gate_stalled_until: Duration::ZERO,
            turn_ms: 0..=0,
            behind_ms: 0..=0,
            frame_age: ms(15),
            queue: Duration::ZERO,
            epoch: EPOCH,
            terms: Terms { version: 1, schedule: Schedule { tick: Tick(100), starts: EPOCH }, venue: 0 },
            gates_used: 0,
            packets_up: 0,
            packets_to_standby: 0,
            frames: Vec::new(),
            finals: BTreeSet::new(),
            acted: Vec::new(),
            logged: BTreeMap::new(),
            told: Vec::new(),
            left: false,
            ended: None,
            hellos: Vec::new(),
            shown_on_seats: Vec::new(),
            puzzles: 0,
            findings: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
            flying: BTreeMap::new(),
            calls: Vec::new(),
            roles: [None; 3],
        }
    }

    pub fn joined(seed: u64, link: Link) -> Stage {
        let mut stage = Stage::arriving(seed, link);
        while stage.session.body().is_none() {
            stage.play(ms(1), 0);
        }
        stage
    }

    /// Has been playing for long enough to have one.
    pub fn with_partner(seed: u64, link: Link, handshake: u32) -> Stage {
        let mut stage = Stage { handshake, names_partners: true, ..Stage::arriving(seed, link) };
        stage.play(ms(8_000), 10);
        stage.play(ms(1_000), 0);
        assert!(stage.roles[1].is_some_and(|call| stage.calls[call].covers));
        stage
    }

    pub fn venue_time(&self) -> Time {
        self.epoch + self.now
    }

    /// The player acts at random moments, `per_second` times on average.
    pub fn play(&mut self, span: Duration, per_second: u32) {
        for _ in 0..span.as_millis() {
            self.now += ms(1);
            while let Some(packet) =
                self.flying.first_entry().filter(|packet| packet.key().0.max(self.held_until) <= self.now)
            {
                match packet.remove() {
                    // A player who moves hangs up behind what is still on its way.
                    (Way::Up, call, packet) if self.calls[call].hushed => self.serve(call, &packet),
                    (_, call, _) if !self.roles.contains(&Some(call)) => {}
                    (Way::Up, call, packet) => self.serve(call, &packet),
                    (Way::Down(_), call, packet) => self.hear(call, &packet),
                }
            }
            self.roles.into_iter().flatten().for_each(|call| self.send_frame(call));
            if self.random.u32(..1_000) < per_second {
                self.act();
            }
            self.acted.extend(self.session.act_again(self.now));
            self.ended = self.session.expire(self.now).or(self.ended);
            self.drive_session();
        }
    }

    /// Of the gate that the player is at.
    pub fn afflict(&mut self, ailment: Ailment) {
        self.roles[0].into_iter().for_each(|call| self.calls[call].ailment = Some(ailment));
    }

    /// Of every gate that has been dialled.
    pub fn afflict_all(&mut self, ailment: Option<Ailment>) {
        self.calls.iter_mut().for_each(|call| call.ailment = ailment);
    }

    pub fn kill_standby(&mut self) {
        self.roles[1].into_iter().for_each(|call| self.calls[call].ailment = Some(Ailment::Dead));
    }

    /// The player's gate closes their seat. Returns whether that ends their session there and then.
    pub fn close(&mut self, reason: Reason) -> bool {
        let mut packet = Vec::new();
        Down::Close(Close { attempt: self.session.attempt(), reason, why: "" }).encode(Seat(0), &mut packet);
        self.session.receive_on(self.now, 0, &packet).iter().any(|it| matches!(it, Event::Ended { .. }))
    }

    /// The gate names another partner, or says that it has none to offer.
    pub fn rename_partner(&mut self, address: &str) {
        let Some(Call { attempt, named, .. }) = self.roles[0].map(|call| &mut self.calls[call]) else {
            return;
        };
        *named += 1;
        let mut packet = Vec::new();
        Down::Partner(Partner { attempt: *attempt, serial: *named, gate: 1, address })
            .encode(Seat(0), &mut packet);
        self.session.receive_on(self.now, 0, &packet);
    }

    /// The gate says that the log is behind.
    pub fn tell_of_backlog(&mut self, for_ms: u16) {
        let mut packet = Vec::new();
        Down::Backlogged { for_ms }.encode(Seat(0), &mut packet);
        self.session.receive_on(self.now, 0, &packet);
    }

    pub fn drop_line(&mut self) {
        self.roles = [None; 3];
        self.session.call(self.now, "disconnected", |it, _| it.disconnected());
        self.session.call(self.now, "standbyDisconnected", |it, _| it.standby_disconnected());
    }

    pub fn renew_as(&mut self, role: PlayerRole) {
        let mut ticket = Ticket::new(PlayerId(1), Area::Anywhere, self.venue_time() + ms(3_600_000));
        ticket.profile.role = role;
        self.session.renew_ticket(self.now, &TicketIssuer::from_secret([7; 32]).issue(&ticket));
    }

    pub fn dials(&self) -> usize {
        self.calls.len()
    }

    /// Of the player's gate and their partner.
    pub fn budgets(&self) -> [Option<u16>; 2] {
        [0, 1].map(|role| self.calls[self.roles[role]?].budget_kbit)
    }

    pub fn has_standby(&self) -> bool {
        self.roles[1].is_some()
    }

    pub fn act(&mut self) {
        self.acted.extend(self.session.act(self.now, self.intent));
    }

    /// Of the inputs from the `first` on.
    pub fn late_share(&self, first: usize) -> f64 {
        let answers = self.acted[first..].iter().filter_map(|acted| self.logged.get(&acted.input.number));
        answers.clone().filter(|answer| !matches!(answer, Answer::Accepted(_))).count() as f64
            / answers.count() as f64
    }

    #[track_caller]
    pub fn assert_each_input_was_answered_once_as_logged(&self) {
        let mut told: Vec<_> = self.told.iter().map(|&(_, number, answer)| (number, answer)).collect();
        told.sort_by_key(|&(number, _)| number);
        assert_eq!(told, Vec::from_iter(self.logged.clone()));
        assert_eq!(told.len(), self.acted.len());
    }

    fn drive_session(&mut self) {
        let opens = |call: usize| self.calls[call].opens == self.now && self.ailment(call).is_none();
        let [present_opens, standby_opens, _] = self.roles.map(|call| call.is_some_and(opens));
        if present_opens {
            self.session.call(self.now, "opened", Session::opened);
        }
        if standby_opens {
            self.session.call(self.now, "standbyOpened", Session::standby_opened);
        }
        if self.now - ms(*self.behind_ms.start()).min(self.now) < self.session.next_wake() {
            return;
        }
        while let Some(connection_action) = self.session.connection_action(self.now) {
            let [present, standby, old] = self.roles;
            self.roles = match connection_action {
                ConnectionAction::Dial => [Some(self.dial()), standby, old],
                ConnectionAction::DialStandby => [present, Some(self.dial()), old],
                ConnectionAction::DropStandby => [present, None, old],
                ConnectionAction::Switch => [standby, None, old],
                ConnectionAction::Move => [standby, None, present],
                ConnectionAction::RetireStandby => [present, None, standby],
                ConnectionAction::DropOld => [present, standby, None],
                ConnectionAction::HangUp => [None; 3],
            };
            self.gates_used += u32::from(self.roles[0] != present);
        }
        for (role, call) in self.roles.into_iter().enumerate() {
            while let Some(packet) = self.session.transmit(self.now, role) {
                assert!((1..=CHROMIUMS_DATAGRAM).contains(&packet.len()));
                self.packets_up += 1;
                self.packets_to_standby += u32::from(call == self.roles[1]);
                call.into_iter().for_each(|call| self.launch(Way::Up, call, packet.clone()));
            }
        }
        self.session.note_wake(self.now);
        assert!(self.session.next_wake() > self.now);
    }

    fn dial(&mut self) -> usize {
        let round_trip = ms(2 * self.link.delay_ms + self.link.jitter_ms) + self.up_queue + self.down_queue;
        // A first packet is sent again after twice as long each time: TCP's from a second, and QUIC's from 300 ms.
        let again_ms = if self.handshake == 3 { 1_000 } else { 300 };
        let mut tries = (0..).map(|nth| self.now + ms((again_ms << nth) - again_ms));
        let begins = tries.find(|&at| at >= self.line_down_until).unwrap();
        let opens = begins + self.handshake * round_trip + self.queue;
        let ailment = Some(Ailment::Dead).filter(|_| self.dead_ahead > 0);
        self.dead_ahead = self.dead_ahead.saturating_sub(1);
        self.calls.push(Call { opens, ailment, ..Call::default() });
        self.calls.len() - 1
    }

    fn hear(&mut self, call: usize, packet: &[u8]) {
        let role = self.roles.iter().position(|&it| it == Some(call)).unwrap();
        for event in self.session.receive_on(self.now, role, packet) {
            match event {
                Event::Answered { input, answer } => self.told.push((self.now, input.number, answer)),
                Event::Frame(frame) => {
                    self.frames.push(self.now);
                    self.finals.extend(frame.scenes().filter(|it| it.is_final()).map(|it| it.tick));
                }
                Event::Exact { finding, .. } => self.findings.push(finding),
                Event::Left(_) => self.left = true,
                Event::Ended { reason, .. } => self.ended = Some(reason),
                _ => {}
            }
        }
    }

    /// As far as it shows in replies.
    fn ailment(&self, call: usize) -> Option<Ailment> {
        let own = self.calls[call].ailment.filter(|&ailment| ailment != Ailment::Draining);
        if self.outage { Some(Ailment::Dead) } else { own }
    }

    fn serve(&mut self, call: usize, packet: &[u8]) {
        let (time, terms) = (self.venue_time(), self.terms);
        let wait = self.draw(0..=self.sloth_ms) + self.gate_stalled_until.saturating_sub(self.now);
        let read = time + wait;
        let ailment = self.ailment(call).filter(|&ailment| ailment != Ailment::Blind);
        for envelope in envelopes(packet) {
            let reply = match (Up::decode(envelope.unwrap()).unwrap(), ailment) {
                (_, Some(Ailment::Dead)) => continue,
                (Up::Roles(roles), _) if self.is_own(call) && roles.attempt > self.calls[call].attempt => {
                    self.calls[call].hushed = true;
                    continue;
                }
                (Up::StandBy { .. }, _) if self.calls[call].seated => {
                    self.shown_on_seats.push(call);
                    continue;
                }
                (Up::Watch(watch), _) => {
                    self.calls[call].budget_kbit = Some(watch.budget_kbit);
                    continue;
                }
                (Up::Ping { echo }, _) => Down::Pong(Pong { echo, received: time, sent: read, terms }),
                // The first ticket's key has been dropped.
                (Up::Hello { attempt, purpose: Purpose::Promote { .. }, ticket: "ticket", .. }, None) => {
                    self.calls[call].awaits_ticket = true;
                    Down::Renew { attempt }
                }
                (Up::Hello { attempt, ticket: "ticket", .. }, None) if self.refuses_first_ticket => {
                    self.calls[call].seated = false;
                    Down::Close(Close { attempt, reason: Reason::BadTicket, why: "" })
                }
                (Up::Hello { purpose: Purpose::Partner { .. }, .. }, None) if self.pairs_newcomers => {
                    Down::Ready
                }
                (Up::Hello { attempt, .. }, None) if self.pairs_newcomers => {
                    self.calls[call].attempt = attempt;
                    if self.referrals < self.gates_used {
                        continue;
                    }
                    Down::Move { address: "partner:1" }
                }
                (
                    Up::Roles(Roles { serial: 1.., partner: PartnerState::Ready, has_former: false, .. }),
                    None,
                ) if self.pairs_newcomers => {
                    self.pairs_newcomers = self.referrals >= self.gates_used;
                    continue;
                }
                (Up::Roles(_), None) if self.roles[1] == Some(call) => continue,
                (Up::Hello { attempt, session, purpose, .. }, None) => {
                    self.hellos.push((session, purpose));
                    let covers = matches!(purpose, Purpose::Partner { .. }) && !self.is_own(call);
                    self.calls[call] = Call { seated: true, covers, attempt, ..self.calls[call] };
                    let last_input = self.logged.keys().last().copied().unwrap_or_default();
                    Down::Welcome(Welcome {
                        attempt,
                        player: PlayerId(1),
                        body: BODY,
                        since: Tick(1),
                        last_input,
                        terms,
                        cluster: 1,
                        world: 1,
                    })
                }
                (Up::Inputs { body, inputs }, None) if self.calls[call].seated => {
                    let answer = |tick| match time.max(read - GRACE) <= terms.schedule.window_closes(tick) {
                        true => Answer::Accepted(tick),
                        false => Answer::Refused(Refusal::Late),
                    };
                    let log = |input: &quayside_wire::Stamped| {
                        (
                            input.number,
                            *self.logged.entry(input.number).or_insert(answer(input.judged_tick())),
                        )
                    };
                    Down::Answers(body, inputs.iter().map(log).collect())
                }
                (Up::Roles(Roles { serial, partner: state, has_former, .. }), None)
                    if self.names_partners =>
                {
                    let serial = if has_former { 0 } else { serial };
                    let Call { attempt, named, .. } = &mut self.calls[call];
                    *named +=
                        u32::from(*named == 0 || (serial, state) == (*named, PartnerState::Unreachable));
                    if serial == *named {
                        continue;
                    }
                    Down::Partner(Partner {
                        attempt: *attempt,
                        serial: *named,
                        gate: 1,
                        address: "partner:1",
                    })
                }
                (Up::Leave { body }, None) => Down::Left { body },
                (Up::AskExact { tick, body }, None) => {
                    self.puzzles = self.puzzles.saturating_sub(1);
                    let finding = if self.puzzles > 0 { Finding::TryAgain } else { Finding::Absent };
                    Down::Exact { tick, body, finding }
                }
                (Up::StandBy { .. }, None) => Down::Ready,
                (Up::Missed(missed), None) => {
                    self.calls[call].missed = missed;
                    continue;
                }
                _ => continue,
            };
            let mut packet = Vec::new();
            reply.encode(Seat(0), &mut packet);
            self.launch(Way::Down(wait), call, packet);
        }
    }

    fn is_own(&self, call: usize) -> bool {
        self.calls[call].seated && !self.calls[call].covers
    }

    fn send_frame(&mut self, call: usize) {
        let Call { seated, hushed, covers, ailment, .. } = self.calls[call];
        let is_sound = |call| matches!(self.ailment(call), None | Some(Ailment::CannotReachTheLog));
        let is_stalled = self.now < self.gate_stalled_until;
        let is_wanted = if covers {
            is_stalled || self.calls[call].awaits_ticket || !self.roles[0].is_some_and(is_sound)
        } else {
            !is_stalled
        };
        if seated && !hushed && is_sound(call) && is_wanted && self.now.as_millis().is_multiple_of(33) {
            let mut packet = Vec::new();
            let tick = self.terms.schedule.tick_at(self.venue_time() - self.frame_age);
            let own = (!covers).then_some((tick, Tier::Own { last_input: InputNumber(0) }));
            let missed = std::iter::from_fn(|| self.calls[call].missed.take_oldest()).take(2);
            let finals = [tick - 10].into_iter().chain(missed);
            let finals = finals.map(|tick| (tick, Tier::Final { digest: Default::default() }));
            FrameWriter::write_blank(Seat(0), own.into_iter().chain(finals), &mut packet);
            if ailment == Some(Ailment::Draining) {
                Down::Move { address: "" }.encode(Seat(0), &mut packet);
            }
            self.launch(Way::Down(Duration::ZERO), call, packet);
        }
    }

    /// No dice are thrown for what is certain, so that a new kind of trouble changes no other test's seeds.
    fn draw(&mut self, millis: RangeInclusive<u64>) -> Duration {
        ms(if millis.start() == millis.end() { *millis.start() } else { self.random.u64(millis) })
    }

    fn launch(&mut self, way: Way, call: usize, packet: Vec<u8>) {
        let Link { delay_ms, jitter_ms, loss, duplicate } = self.link;
        if self.now < self.line_down_until {
            return;
        }
        let copies = usize::from(self.random.f64() >= loss) + usize::from(self.random.f64() < duplicate);
        for _ in 0..copies {
            let leaves = match way {
                Way::Up => self.now + self.up_queue + self.draw(self.behind_ms.clone()),
                Way::Down(wait) => self.now + wait + self.down_queue + self.draw(self.turn_ms.clone()),
            };
            let arrives = leaves.max(self.calls[call].opens) + ms(delay_ms + self.random.u64(..=jitter_ms));
            self.flying.insert((arrives, self.random.u64(..)), (way, call, packet.clone()));
        }
    }
}

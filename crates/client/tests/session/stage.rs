//! One session, a lossy link and a stand-in for the gates, in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_client::{Acted, Event, Session};
use quayside_wire::{
    Answer, Down, FrameWriter, MAX_DATAGRAM, PlayerId, Pong, Record, Refusal, Schedule, Seat, Terms, Tier,
    Time, Up, Welcome, envelopes,
};
use quayside_world::{BodyId, InputNumber, Intent, Tick};

pub const BODY: BodyId = BodyId(7);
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

/// What is wrong with the gate that the player is at. The next one is sound.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    Dead,
    /// It returns pings, and that is all.
    CutOff,
    /// It also sends frames.
    CannotReachTheLog,
}

#[derive(Clone, Copy)]
enum Way {
    Up,
    Down,
}

pub struct Stage {
    pub session: Session,
    pub now: Duration,
    pub link: Link,
    /// Nothing is delivered before this, as when a process at either end is not run.
    pub held_until: Duration,
    pub ailment: Option<Ailment>,
    /// Every gate is as the ailment says.
    pub outage: bool,
    pub epoch: Time,
    pub terms: Terms,
    pub gates_used: u32,
    pub packets_up: u32,
    pub acted: Vec<Acted>,
    /// The log's answers, and those that the player was told, with when.
    pub logged: BTreeMap<InputNumber, Answer>,
    pub told: Vec<(Duration, InputNumber, Answer)>,
    pub left: bool,
    random: fastrand::Rng,
    flying: BTreeMap<(Duration, u64), (Way, u32, Vec<u8>)>,
    seated: bool,
}

impl Stage {
    pub fn arriving(seed: u64, link: Link) -> Stage {
        Stage {
            session: Session::new("ticket"),
            now: ms(seed % 1_000),
            link,
            held_until: Duration::ZERO,
            ailment: None,
            outage: false,
            epoch: EPOCH,
            terms: Terms { version: 1, schedule: Schedule { tick: Tick(100), starts: EPOCH }, venue: 0 },
            gates_used: 0,
            packets_up: 0,
            acted: Vec::new(),
            logged: BTreeMap::new(),
            told: Vec::new(),
            left: false,
            random: fastrand::Rng::with_seed(seed),
            flying: BTreeMap::new(),
            seated: false,
        }
    }

    pub fn joined(seed: u64, link: Link) -> Stage {
        let mut stage = Stage::arriving(seed, link);
        while stage.session.body().is_none() {
            stage.play(ms(1), 0);
        }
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
                    (_, gate, _) if gate != self.gates_used => {}
                    (Way::Up, _, packet) => self.serve(&packet),
                    (Way::Down, _, packet) => self.hear(&packet),
                }
            }
            self.send_frame();
            if self.random.u32(..1_000) < per_second {
                self.act();
            }
            self.drive_session();
        }
    }

    pub fn act(&mut self) {
        self.acted.extend(self.session.act(self.now, Intent::default()));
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
        if self.now < self.session.next_wake() {
            return;
        }
        if self.session.needs_gate(self.now) {
            self.ailment = self.ailment.filter(|_| self.outage);
            (self.gates_used, self.seated) = (self.gates_used + 1, false);
            self.session.connected(self.now);
        }
        let mut packet = Vec::new();
        while self.session.transmit(self.now, Seat(0), &mut packet) {
            assert!((1..=MAX_DATAGRAM).contains(&packet.len()));
            self.packets_up += 1;
            self.launch(Way::Up, std::mem::take(&mut packet));
        }
        assert!(self.session.next_wake() > self.now);
    }

    fn hear(&mut self, packet: &[u8]) {
        let note = |event| match event {
            Event::Answered { input, answer } => self.told.push((self.now, input.number, answer)),
            Event::Left(_) => self.left = true,
            _ => {}
        };
        self.session.receive(self.now, packet, note).unwrap();
    }

    fn serve(&mut self, packet: &[u8]) {
        let (time, terms) = (self.venue_time(), self.terms);
        for envelope in envelopes(packet) {
            let reply = match (Up::decode(envelope.unwrap()).unwrap(), self.ailment) {
                (_, Some(Ailment::Dead)) => continue,
                (Up::Ping { echo }, _) => Down::Pong(Pong { echo, received: time, sent: time, terms }),
                (Up::Hello { attempt, .. }, None) => {
                    self.seated = true;
                    let last_input = self.logged.keys().last().copied().unwrap_or_default();
                    Down::Welcome(Welcome {
                        attempt,
                        player: PlayerId(1),
                        body: BODY,
                        since: Tick(1),
                        last_input,
                        terms,
                    })
                }
                (Up::Inputs { body, inputs }, None) if self.seated => {
                    let answer = |tick| match time <= terms.schedule.window_closes(tick) {
                        true => Answer::Accepted(tick),
                        false => Answer::Refused(Refusal::Late),
                    };
                    let log = |input: &quayside_wire::Stamped| {
                        (input.number, *self.logged.entry(input.number).or_insert(answer(input.tick)))
                    };
                    Down::Answers(body, inputs.iter().map(log).collect())
                }
                (Up::Leave { body }, None) => Down::Left { body },
                _ => continue,
            };
            let mut packet = Vec::new();
            reply.encode(Seat(0), &mut packet);
            self.launch(Way::Down, packet);
        }
    }

    fn send_frame(&mut self) {
        let sends = matches!(self.ailment, None | Some(Ailment::CannotReachTheLog));
        if self.seated && sends && self.now.as_millis().is_multiple_of(33) {
            let mut packet = Vec::new();
            let tick = self.terms.schedule.tick_at(self.venue_time() - ms(15));
            FrameWriter::new(Seat(0), [0, 0], &mut packet).scene(tick, Tier::Others, Record::NARROW, &[]);
            self.launch(Way::Down, packet);
        }
    }

    fn launch(&mut self, way: Way, packet: Vec<u8>) {
        let Link { delay_ms, jitter_ms, loss, duplicate } = self.link;
        let copies = usize::from(self.random.f64() >= loss) + usize::from(self.random.f64() < duplicate);
        for _ in 0..copies {
            let arrives = self.now + ms(delay_ms + self.random.u64(..=jitter_ms));
            self.flying.insert((arrives, self.random.u64(..)), (way, self.gates_used, packet.clone()));
        }
    }
}

//! Real sessions at the far ends of simulated lines from the rig's gate, and what they draw of the whole crowd.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use quayside_client::{CrowdWish, Event, Session};
use quayside_gate::{Carrier, ConnectionId};
use quayside_wire::{Down, FarView, PieceKind, Seat, Section, SessionId, TICK, Tier, Time, View, envelopes};
use quayside_world::{InputNumber, Intent, Tick};

use super::rig::{Rig, SCHEDULE, ms, ticket};

pub const OVERHEAD: usize = 72;
/// What a home router queues before it drops.
const BUFFER: Duration = ms(400);

#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
    /// The chance that the packet after a lost one is lost too.
    pub burstiness: f64,
    /// On the way down.
    pub kbit: Option<usize>,
    /// The share of packets that have a byte of the whole crowd changed.
    pub damage: f64,
    /// The way down stands still until then.
    pub held_until: Time,
}

/// Since it was last taken.
#[derive(Debug, Default)]
pub struct Seen {
    /// For each drawn frame: the share of the bodies owed that are drawn from state at most 3 s old, and the p99 of the errors.
    pub frames: Vec<(f64, f32)>,
    pub errors_cm: Vec<f32>,
    pub errors_within_20_m_cm: Vec<f32>,
    pub ages_ms: Vec<f32>,
    pub provisional: BTreeMap<Tick, Duration>,
    pub finals: BTreeMap<Tick, Duration>,
    /// As the gate sent them, with overheads.
    pub packets: Vec<(Time, usize)>,
    /// The same as they arrived.
    pub arrivals: Vec<(Time, usize)>,
    /// In frames, keys, deltas, and bends with the fine layer.
    pub bytes: [usize; 4],
    /// In whole messages, by their kind.
    pub bytes_by_kind: BTreeMap<u8, usize>,
    pub grid_runs: usize,
    /// Each with when it came.
    pub samples: Vec<(quayside_wire::Sample, Time)>,
    /// How many blocks each venue had.
    pub venues: Vec<usize>,
    /// When each input was given, and how long its answer took.
    pub inputs: BTreeMap<InputNumber, (Time, Option<Duration>)>,
}

pub struct Viewer {
    pub player: u32,
    pub connection: u32,
    pub session: Session,
    pub line: Line,
    pub seen: Seen,
    /// Whether it sends an input in every tick, and not about ten a second.
    pub is_busy: bool,
    /// How many bodies it should be shown at most, the nearest.
    pub owed: usize,
    /// By when they arrive, and whether at the gate.
    in_flight: Vec<(Time, bool, Vec<u8>)>,
    lost_last: [bool; 2],
    line_free: Time,
    next_input: Time,
    random: Rng,
}

pub fn quantile(values: &[f32], share: f64) -> f32 {
    let (mut values, nth) = (values.to_vec(), (values.len().saturating_sub(1) as f64 * share) as usize);
    if values.is_empty() { f32::NAN } else { *values.select_nth_unstable_by(nth, f32::total_cmp).1 }
}

/// The most that any `span` holds of these packets, which are in the order of their times.
pub fn most_kbit(packets: &[(Time, usize)], span: Duration) -> usize {
    let from =
        |first: usize| packets[first..].iter().take_while(move |it| it.0.since(packets[first].0) < span);
    let bits = (0..packets.len()).map(|first| from(first).map(|it| 8 * it.1).sum::<usize>());
    bits.max().unwrap_or(0).div_ceil(1000)
}

impl Seen {
    pub fn most_kbit(&self) -> usize {
        most_kbit(&self.packets, ms(1000))
    }

    pub fn shown_share(&self) -> f64 {
        self.frames.iter().map(|frame| frame.0).sum::<f64>() / self.frames.len() as f64
    }
}

impl Viewer {
    pub fn new(rig: &mut Rig, player: u32, line: Line) -> Viewer {
        Viewer::with_ticket(rig, player, &ticket(player), line)
    }

    pub fn with_ticket(rig: &mut Rig, player: u32, ticket: &str, line: Line) -> Viewer {
        let mut session = Session::new(ticket, SessionId(0));
        session.watch_crowd(CrowdWish::Decode);
        session.ask_for_the_past();
        let (seen, in_flight, lost_last, line_free) = Default::default();
        let (random, next_input) = (Rng::with_seed(player.into()), rig.now);
        let mut viewer = Viewer {
            player,
            connection: 0,
            session,
            line,
            seen,
            is_busy: false,
            owed: 40_000,
            in_flight,
            lost_last,
            line_free,
            next_input,
            random,
        };
        viewer.dial(rig, player);
        viewer
    }

    /// What was on its way is lost.
    pub fn dial(&mut self, rig: &mut Rig, connection: u32) {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
        self.session.connected(uptime(rig.now));
        (self.connection, self.in_flight) = (connection, Vec::new());
    }

    fn carry(&mut self, mut now: Time, is_up: bool, mut packet: Vec<u8>) {
        let Line { delay, jitter, loss, burstiness, kbit, damage, held_until } = self.line;
        now = if is_up { now } else { now.max(held_until) };
        if let Some(kbit) = kbit.filter(|_| !is_up) {
            if self.line_free > now + BUFFER {
                return;
            }
            self.line_free = self.line_free.max(now)
                + Duration::from_micros((8_000 * (packet.len() + OVERHEAD) / kbit) as u64);
            now = self.line_free;
        }
        let lost = &mut self.lost_last[usize::from(is_up)];
        *lost = self.random.f64() < if *lost { burstiness.max(loss) } else { loss * (1.0 - burstiness) };
        let crowd = envelopes(&packet)
            .flatten()
            .last()
            .filter(|it| matches!(Down::decode(*it), Ok(Some(Down::Crowd(_)))));
        if let Some(bytes) = crowd.map(|it| it.payload().len()).filter(|_| self.random.f64() < damage) {
            let at = packet.len() - 1 - self.random.usize(..bytes);
            packet[at] ^= self.random.u8(1..);
        }
        if !*lost {
            self.in_flight.push((now + delay + jitter.mul_f64(self.random.f64()), is_up, packet));
        }
    }

    pub fn note_sent(&mut self, at: Time, packet: &[u8]) {
        self.seen.packets.push((at, packet.len() + OVERHEAD));
        for envelope in envelopes(packet).flatten() {
            *self.seen.bytes_by_kind.entry(envelope.kind).or_default() += envelope.bytes.len();
            match Down::decode(envelope) {
                Ok(Some(Down::Frame(_))) => self.seen.bytes[0] += envelope.bytes.len(),
                Ok(Some(Down::Crowd(packet))) => packet.fragments().for_each(|it| {
                    self.seen.bytes[1 + it.kind.min(PieceKind::Fine) as usize] += it.bytes.len();
                }),
                _ => {}
            }
        }
    }

    fn turn(&mut self, rig: &mut Rig) {
        let now = rig.now;
        for (_, is_up, packet) in Vec::from_iter(self.in_flight.extract_if(.., |it| it.0 <= now)) {
            if is_up {
                rig.say_bytes(self.connection, &packet);
                continue;
            }
            self.seen.arrivals.push((now, packet.len() + OVERHEAD));
            let _ = self.session.receive(uptime(now), &packet, |event| {
                if let Event::Venue(venue) = &event {
                    self.seen.venues.push(venue.blocks.len());
                }
                if let Event::Sample(sample) = &event {
                    self.seen.samples.push((sample.owned(), now));
                }
                if let Event::Answered { input, .. } = &event {
                    self.seen.inputs.entry(input.number).and_modify(|it| it.1 = Some(now.since(it.0)));
                }
                let Event::Frame(frame) = event else { return };
                self.seen.grid_runs += frame.sections().filter(|it| matches!(it, Section::Grid(_))).count();
                for scene in frame.scenes().filter(|scene| scene.tier.is_nearest()) {
                    let ages = if matches!(scene.tier, Tier::Own { .. }) {
                        &mut self.seen.provisional
                    } else {
                        &mut self.seen.finals
                    };
                    ages.entry(scene.tick).or_insert(now.since(SCHEDULE.start_of(scene.tick)));
                }
            });
        }
        if now >= self.next_input {
            self.next_input = now + if self.is_busy { TICK } else { ms(self.random.u64(34..166)) };
            if let Ok(acted) = self.session.act(uptime(now), Intent::default()) {
                self.seen.inputs.insert(acted.input.number, (now, None));
            }
        }
        let mut packet = Vec::new();
        while self.session.transmit(uptime(now), Seat(0), &mut packet) {
            self.carry(now, true, std::mem::take(&mut packet));
        }
    }

    /// Draws the crowd, and holds it against the truth.
    pub fn look(&mut self, rig: &Rig) {
        let tick = self.session.crowd_tick(uptime(rig.now)).map(|tick| Tick(tick as u64));
        let Some((tick, crowd)) = tick.zip(self.session.crowd()) else { return };
        let (truth, seen) = (rig.crowd.at(tick), &mut self.seen);
        let place = |body| {
            truth.binary_search_by_key(&body, |it| it.id.0).ok().map(|at| View::of(&truth[at]).metres())
        };
        let apart = |one: [f32; 3], other: [f32; 3]| (one[0] - other[0]).hypot(one[1] - other[1]);
        let (own, first, mut fresh) = (place(self.player).unwrap_or_default(), seen.errors_cm.len(), 0);
        let distances = Vec::from_iter(truth.iter().map(|body| apart(own, View::of(body).metres())));
        let owed = self.owed.min(truth.len());
        let reach = quantile(&distances, owed as f64 / truth.len() as f64);
        for (figure, truth) in
            crowd.at(tick.0 as f64).filter_map(|figure| Some((figure, place(figure.body.0)?)))
        {
            let (age, error) =
                (rig.now.since(SCHEDULE.start_of(figure.shown)), 100.0 * apart(figure.metres, truth));
            fresh += usize::from(
                age <= ms(3000) + self.line.delay.saturating_sub(ms(300)) && apart(own, truth) <= reach,
            );
            seen.errors_cm.push(error);
            seen.errors_within_20_m_cm.extend((apart(own, truth) < 20.0).then_some(error));
            seen.ages_ms.extend(figure.body.0.is_multiple_of(7).then_some(age.as_millis() as f32));
        }
        seen.frames.push((fresh as f64 / owed as f64, quantile(&seen.errors_cm[first..], 0.99)));
    }

    /// Holds all that it has last decoded against the truth, to the bit.
    pub fn assert_holds_the_truth(&self, rig: &Rig) {
        for (slice, _) in self.session.crowd().unwrap().latest() {
            let [first, second, last] = [20, 10, 0].map(|ago| rig.crowd.at(slice.tick - ago));
            let own = (0..last.len())
                .filter(|&at| FarView::slice_of_body(last[at].id) == FarView::slice_of_tick(slice.tick));
            let truth = own.map(|at| {
                FarView::of(slice.level, View::of(&last[at]), [first[at].pose(), second[at].pose()])
            });
            assert!(slice.members.iter().map(|member| member.view).eq(truth), "tick {}", slice.tick);
        }
    }
}

fn uptime(now: Time) -> Duration {
    now.since(SCHEDULE.starts)
}

/// Runs the rig and its viewers, who draw a frame in every `look_every`th tick.
pub fn watch(rig: &mut Rig, viewers: &mut [Viewer], span: Duration, look_every: u32) {
    let (end, mut next_look) = (rig.now + span, rig.now + TICK * look_every);
    while rig.now < end {
        rig.run(ms(1));
        for (at, to, packet) in std::mem::take(&mut rig.packets) {
            if let Some(viewer) = viewers.iter_mut().find(|viewer| u64::from(viewer.connection) == to.0) {
                viewer.note_sent(at, &packet);
                viewer.carry(at, false, packet);
            }
        }
        viewers.iter_mut().for_each(|viewer| viewer.turn(rig));
        if rig.now >= next_look {
            next_look = next_look + TICK * look_every;
            viewers.iter_mut().for_each(|viewer| viewer.look(rig));
        }
    }
}

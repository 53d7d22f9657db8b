//! What the scenes of a frame take at a full house, in bytes and in time: `cargo bench -p quayside-wire --bench near_frames -- peak`.
//!
//! Provisional state is a real rollback: the last final tick, stepped on with the inputs that would have arrived. Each line loses
//! 2% of packets each way, in bursts, and a receipt rides with each of ten inputs a second.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Instant;

use fastrand::Rng;
use quayside_wire::{
    Down, FAR_EVERY, FARTHER, FrameReader, FrameWriter, History, NEAREST, Record, Seat, Tier, envelopes,
};
use quayside_world::scenes::{Movement, Role, Scene};
use quayside_world::{Body, Bounds, Digest, Input, InputNumber, Place, Solver, Tick, Venue, act_all};

const TICKS: usize = 130;
/// Ticks before this are not counted.
const FROM: usize = 60;
/// A frame's final tick is so many before its provisional one.
const FINAL_LAG: usize = 10;
const PLAYERS: usize = 200;
/// So many are served in turn for the timing, so that their histories leave the cache.
const TIMED_PLAYERS: usize = 1_600;
const FIRST_TICK: Tick = Tick(100_000);

/// The nearest, the nearest as they were in the end, and the farther.
type Seen = [Vec<Record>; 3];

fn main() {
    let name = std::env::args().nth(1).filter(|it| it != "--bench").unwrap_or("show".into());
    let (seen, delays) = watch(full_house(&name));
    println!("{name:<22} own  final farther    all  kbit/s");
    for (place, players) in [("pit", 0..PLAYERS / 2), ("plaza", PLAYERS / 2..PLAYERS)] {
        let each = [
            ("no receipts", 1e9),
            ("30 ms", 30.0),
            ("150 ms", 150.0),
            ("300 ms", 300.0),
            ("all delays", 0.0),
        ];
        for (line, ms) in each {
            let delay = |nth: usize| if ms > 0.0 { ms } else { delays[nth] };
            let mut viewers = Vec::from_iter(players.clone().map(|nth| Viewer::new(nth, delay(nth))));
            play(&mut viewers, &seen);
            let frames = (viewers.len() * (TICKS - FROM)) as f64;
            let [own, fin, far] =
                [0, 1, 2].map(|nth| viewers.iter().map(|it| it.bytes[nth]).sum::<usize>() as f64 / frames);
            let all = own + fin + far;
            println!("{place:<6}{line:<13}{own:7.1}{fin:7.1}{far:8.1}{all:7.1}{:8.1}", all * 0.24);
        }
    }
    for players in [PLAYERS, TIMED_PLAYERS] {
        let mut viewers = Vec::from_iter((0..players).map(|nth| Viewer::new(nth, delays[nth % PLAYERS])));
        let [write, read] = play(&mut viewers, &seen);
        println!("{players} players: {write} ns to write a frame, and {read} to read it");
    }
}

struct Viewer {
    nth: usize,
    /// In ticks, with the wait for a round.
    way: f32,
    random: Rng,
    are_lost: [bool; 2],
    history: History,
    reader: FrameReader,
    packet: Vec<u8>,
    /// With when each reaches the gate.
    receipts: VecDeque<(f32, quayside_wire::FrameReceipt)>,
    bytes: [usize; 3],
}

impl Viewer {
    fn new(nth: usize, delay_ms: f32) -> Viewer {
        let (are_lost, history, reader, packet, receipts, bytes) = Default::default();
        let (way, random) = ((delay_ms + 8.0) * 0.03, Rng::with_seed(nth as u64));
        Viewer { nth, way, random, are_lost, history, reader, packet, receipts, bytes }
    }
}

/// Returns the nanoseconds that a frame took to write and to read, in the quickest round.
fn play(viewers: &mut [Viewer], seen: &[Vec<Seen>]) -> [u128; 2] {
    let (mut writer, mut quickest, mut packets) = (FrameWriter::default(), [u128::MAX; 2], Vec::new());
    for tick in FINAL_LAG..TICKS {
        let (now, then) = (FIRST_TICK + tick as u64, FIRST_TICK + (tick - FINAL_LAG) as u64);
        let headings = [
            (now, Tier::Own { last_input: InputNumber(3_000) }),
            (then, Tier::Final { digest: Digest(0) }),
            (now, Tier::Farther),
        ];
        for viewer in &mut *viewers {
            while let Some((_, receipt)) = viewer.receipts.pop_front_if(|(at, _)| *at <= tick as f32) {
                viewer.history.confirm(receipt);
            }
        }
        packets.clear();
        let began = Instant::now();
        for at in 0..viewers.len() {
            // As in a gate, where the search has just read the records.
            if let Some(next) = viewers.get(at + 1) {
                let seen = &seen[next.nth % PLAYERS];
                let lists = [&seen[tick][0], &seen[tick - FINAL_LAG][1], &seen[tick][2]];
                lists.into_iter().for_each(|records| prefetch(bytemuck::cast_slice(records)));
                next.history.prefetch(Default::default(), now);
            }
            let Viewer { nth, history, bytes, .. } = &mut viewers[at];
            let seen = &seen[*nth % PLAYERS];
            writer.begin(1, now, history);
            for (kind, heading) in headings.into_iter().enumerate() {
                let (before, of) =
                    (if kind == 0 { 0 } else { writer.bytes() }, tick - FINAL_LAG * (kind % 2));
                writer.records_within(usize::MAX, heading, &seen[of][kind], kind != 1, history);
                bytes[kind] += usize::from(tick >= FROM) * (writer.bytes() - before);
            }
            writer.finish(Seat(0), &mut packets);
        }
        let written = began.elapsed();
        for (viewer, envelope) in viewers.iter_mut().zip(envelopes(&packets).flatten()) {
            viewer.are_lost = viewer.are_lost.map(|was| viewer.random.f32() < if was { 0.5 } else { 0.01 });
            viewer.packet = if viewer.are_lost[0] { Vec::new() } else { envelope.bytes.to_vec() };
        }
        let began = Instant::now();
        for Viewer { reader, packet, .. } in &mut *viewers {
            for frame in envelopes(packet).flatten().filter_map(Down::frame) {
                black_box(reader.read(frame).expect("any frame that arrives can be read"));
            }
        }
        if tick >= FROM {
            quickest = [quickest[0].min(written.as_nanos()), quickest[1].min(began.elapsed().as_nanos())];
        }
        for viewer in viewers.iter_mut().filter(|it| (tick + it.nth).is_multiple_of(3) && !it.are_lost[1]) {
            let arrives = tick as f32 + 2.0 * viewer.way + 0.5;
            viewer.receipts.extend(viewer.reader.receipt(1).map(|receipt| (arrives, receipt)));
        }
    }
    quickest.map(|nanos| nanos / viewers.len() as u128)
}

fn prefetch(bytes: &[u8]) {
    bytes.chunks(64).for_each(|line| branches::prefetch_read_data::<u8, 0>(line.as_ptr()));
}

/// What each player sees in each tick, and their delays in ms, which are spread as the scenarios' are.
fn watch(mut scene: Scene) -> (Vec<Vec<Seen>>, Vec<f32>) {
    let mut random = Rng::with_seed(1);
    let delays = Vec::from_iter(scene.bodies.iter().map(|_| {
        let normal = (0..12).map(|_| random.f32()).sum::<f32>() - 6.0;
        (60.0 * (0.75 * normal).exp()).clamp(15.0, 300.0)
    }));
    let (mut past, mut solver) = (VecDeque::<(Vec<Body>, Vec<(f32, Input)>)>::new(), Solver::default());
    let (mut seen, every) = (vec![Vec::new(); PLAYERS], scene.bodies.len() / PLAYERS);
    for tick in 0..TICKS + FINAL_LAG {
        let before = scene.bodies.clone();
        scene.step();
        let timed = |input: &Input| (random.f32() + 0.03 * delays[input.body.0 as usize - 1], *input);
        past.push_back((before, scene.inputs().iter().map(timed).collect()));
        if tick < FINAL_LAG {
            continue;
        }
        past.pop_front();
        let mut guess = past[0].0.clone();
        for (nth, (_, inputs)) in past.iter().enumerate() {
            let arrived = inputs.iter().filter(|(takes, _)| *takes <= (FINAL_LAG - 1 - nth) as f32);
            let everyone = guess.len();
            solver.advance(&scene.ground, &mut guess, everyone);
            act_all(&mut guess, &Vec::from_iter(arrived.map(|it| it.1)));
        }
        let [provisional, fin] = [&guess, &scene.bodies].map(|it| Vec::from_iter(it.iter().map(Record::of)));
        for (nth, seen) in seen.iter_mut().enumerate() {
            let near = nearest(&provisional, nth * every, NEAREST + FARTHER + 10);
            let is_in_turn = |it: &&Record| it.body().0 as usize % FAR_EVERY == tick % FAR_EVERY;
            let farther = near[NEAREST + 1..].iter().filter(is_in_turn).take(63).copied().collect();
            seen.push([near[..=NEAREST].to_vec(), nearest(&fin, nth * every, NEAREST), farther]);
        }
    }
    (seen, delays.into_iter().step_by(every).collect())
}

/// With the body itself first.
fn nearest(all: &[Record], body: usize, count: usize) -> Vec<Record> {
    let own = all[body];
    let along = |it: &Record, axis: usize| u64::from(it.at()[axis].abs_diff(own.at()[axis])).pow(2);
    let square = |it: &Record| along(it, 0) + along(it, 1);
    let within = |reach: u64| Vec::from_iter(all.iter().filter(|it| square(it) < reach * reach).copied());
    let mut near = [1_500, 4_000, 1 << 23]
        .into_iter()
        .map(within)
        .find(|it| it.len() > count)
        .expect("there are enough");
    near.sort_by_cached_key(|it| (it.body() != own.body(), square(it)));
    near.truncate(count + 1);
    near
}

fn full_house(name: &str) -> Scene {
    let [pit, plaza, mosh, ring, field] = [
        [70.0, 10.0, 130.0, 70.0],
        [1.0, 75.0, 199.0, 159.0],
        [80.0, 40.0, 96.0, 56.0],
        [105.0, 30.0, 125.0, 50.0],
        [1.0, 11.0, 199.0, 159.0],
    ]
    .map(Bounds::from_metres);
    let mut scene = Scene::new(Venue::plaza(), 2);
    match name {
        "show" | "peak" => {
            let stage = Place::from_metres(100.0, 10.0);
            scene.fill(pit, 20_000, Movement::Press { to: stage }.into());
            scene.cue(0.7, 1, |role| role.jumps_a_minute = 128);
            scene.cue(0.1, 2, |role| role.shoves_a_minute = 30);
            scene.cue(0.005, 3, |role| role.movement = Movement::Surf { to: stage });
            for (role, body) in scene.roles.iter_mut().zip(&scene.bodies) {
                if mosh.contains(body.place()) {
                    role.movement = Movement::Mosh { area: mosh };
                } else if name == "peak" && ring.contains(body.place()) {
                    role.movement = Movement::Circle { centre: Place::from_metres(115.0, 40.0), radius: 8.0 };
                }
            }
            scene.fill(plaza, 20_000, Movement::Wander { area: plaza }.into());
            for role in scene.roles[20_000..].iter_mut().step_by(2).filter(|_| name == "peak") {
                *role = Role { jumps_a_minute: 128, ..*role };
            }
        }
        "moshing" => scene.fill(field, 40_000, Movement::Mosh { area: field }.into()),
        _ => panic!("the crowds are show, peak and moshing"),
    }
    scene.run(20.0);
    scene
}

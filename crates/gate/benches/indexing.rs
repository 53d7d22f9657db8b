//! What it costs a gate to follow the crowd, whatever its players: `cargo bench --bench indexing [BODIES]`.
//!
//! Half of the crowd riots in pits, and half wanders. The cache is emptied before each stage, as frontends would.

#[path = "../src/tests/crowd.rs"]
mod crowd;
#[path = "../src/tests/rig.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod rig;

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::delta::{Bodies, Codec, Notes};
use quayside_cluster::protocol::finality::Announcement;
use quayside_cluster::protocol::ids::{AssignmentId, LotId};
use quayside_cluster::protocol::message::{Lane, Scene};
use quayside_gate::{Coder, Feed, Indexed, Indexer, Update};
use quayside_wire::{Record, STEPS_PER_METRE, View};
use quayside_world::scenes::{riot, wandering};
use quayside_world::{Body, BodyId};
use rustix::time::{ClockId, clock_gettime};

use crate::crowd::Crowd;
use crate::rig::{Rig, SCHEDULE, ms};

const LOT: usize = 2_850;
/// A gate's memory has stopped growing by the first of these.
const TIMED: std::ops::Range<u64> = 280..400;

fn main() {
    println!(" bodies  decode   final  provisional    code  ms a tick  scenes, kB a tick  memory, MB");
    let only = std::env::args().nth(1).and_then(|bodies| bodies.parse().ok());
    only.map_or(vec![10_000, 40_000, 100_000, 250_000], |only| vec![only]).into_iter().for_each(measure);
}

/// Each tick's. Every lot is a copy of one of two crowds, in a place of its own, and ids are dealt at random.
fn scenes(lots: usize) -> Vec<Vec<Scene>> {
    let mut crowds = [riot(LOT, 1), wandering(LOT)];
    let mut ids = Vec::from_iter((1..=lots * LOT).map(|id| BodyId(id as u32)));
    fastrand::Rng::with_seed(1).shuffle(&mut ids);
    ids.chunks_mut(LOT).for_each(<[_]>::sort);
    let (mut codec, mut bases) = (Codec::default(), vec![[Bodies::default(), Bodies::default()]; lots]);
    let scenes = |nth| {
        let (mut scenes, tick) = (Vec::new(), SCHEDULE.tick + nth);
        crowds.iter_mut().for_each(|crowd| crowd.step());
        for ((lot, ids), bases) in (0u16..).zip(ids.chunks(LOT)).zip(&mut bases) {
            let [east, north] = [lot % 7, lot / 7].map(|nth| u32::from(nth) * 55 * STEPS_PER_METRE);
            for (lane, base) in [Lane::Final, Lane::Provisional].into_iter().zip(bases) {
                let moved = |(body, &id): (&Body, &BodyId)| {
                    let mut record =
                        if lane == Lane::Final { Record::of(body) } else { Record::provisional(body) };
                    let view = record.view();
                    let moved = Record::new(View { body: id, x: view.x + east, y: view.y + north, ..view });
                    record.0[..12].copy_from_slice(&moved.0[..12]);
                    record
                };
                let bodies =
                    base.then(crowds[usize::from(lot % 2)].bodies.iter().zip(ids).map(moved).collect());
                let (assignment, sum, delta) =
                    (AssignmentId(1), Default::default(), codec.encode(base, &bodies));
                scenes.push(Scene { lot: LotId(lot), assignment, tick, lane, sum, delta });
                *base = bodies;
            }
        }
        scenes
    };
    (0..TIMED.end).map(scenes).collect()
}

fn measure(bodies: usize) {
    let lots = (bodies + LOT / 2) / LOT;
    let (ticks, mut rig) =
        (scenes(lots), Rig::new(Crowd::scattered(1, 1, &[(1, [2.0, 2.0, 400.0, 800.0])]), lots as u16));
    let bytes = ticks.iter().flatten().map(|scene| scene.delta.len()).sum::<usize>() / ticks.len();
    let (mut indexer, mut coder) = (Indexer::default(), Coder::default());
    let (mut spent, mut litter) = ([Duration::ZERO; 4], vec![1u8; 4 << 20]);
    let memory = resident_bytes();
    indexer.hear(rig.now, Feed::ClusterState(Arc::new(rig.cluster_state.clone())));
    for (nth, scenes) in (0..).zip(&ticks) {
        let (tick, mut uncoded) = (SCHEDULE.tick + nth, Vec::new());
        let now = SCHEDULE.start_of(tick) + ms(20);
        let mut timed = |stage: usize, work: &mut dyn FnMut()| {
            std::hint::black_box(&mut litter).iter_mut().for_each(|byte| *byte ^= 1);
            let began = cpu_time();
            work();
            spent[stage] += (cpu_time() - began) * u32::from(TIMED.contains(&nth));
        };
        for (stage, lane) in [(1, Lane::Final), (2, Lane::Provisional)] {
            let scenes = scenes.iter().filter(|scene| scene.lane == lane);
            timed(0, &mut || {
                scenes.clone().for_each(|it| indexer.hear(now, Feed::Scene(NodeId(it.lot.0), it.clone())))
            });
            let lots = scenes.map(|scene| (scene.lot, scene.sum)).collect();
            let (digest, footprint_map) = Default::default();
            indexer.hear(
                now,
                Feed::Announcement(Arc::new(Announcement {
                    show: None,
                    has_ceilings: false,
                    reporters: Default::default(),
                    at: now,
                    tick,
                    digest,
                    lots,
                    footprint_map,
                })),
            );
            timed(stage, &mut || {
                indexer.wake(now, |indexed| match indexed {
                    Indexed::ToFrontends(view) => rig.gate.frontends[0].hear(now, Update::Snapshot(view)),
                    Indexed::ToCoder(tick) => uncoded.push(tick),
                    Indexed::ToBackend(_) => {}
                })
            });
        }
        assert_eq!(uncoded.len(), 1);
        timed(3, &mut || uncoded.drain(..).for_each(|tick| coder.code(tick, drop)));
    }
    let [decode, last, provisional, code] = spent.map(|it| it.as_secs_f64() * 1e3 / TIMED.count() as f64);
    println!(
        "{:>7} {decode:>7.2} {last:>7.2} {provisional:>12.2} {code:>7.2} {:>10.2} {:>18} {:>11}",
        lots * LOT,
        decode + last + provisional + code,
        bytes / 1000,
        resident_bytes().saturating_sub(memory) / 1_000_000,
    );
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn resident_bytes() -> usize {
    let pages = std::fs::read_to_string("/proc/self/statm").expect("this is Linux");
    4096 * pages.split(' ').nth(1).and_then(|it| it.parse::<usize>().ok()).expect("it has seven numbers")
}

//! Everyone who is sent a far body's tick gets the same view of it, however lively the crowd is (P5).

use std::collections::BTreeMap;

use quayside_wire::{Code, CodedTick, CrowdEncoder, CrowdLimits, Level, Record, Slice, View};
use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Bounds, Tick, Venue};

fn step(scene: &mut Scene) -> Vec<Record> {
    scene.step();
    scene.bodies.iter().map(|body| Record::new(View::of(body))).collect()
}

fn showing(coded: &CodedTick, district: u8) -> Slice {
    Slice::decode(coded.tick(), coded.district(district).bytes(Code::Key), None).unwrap()
}

/// The crowd is a tenth of a full house, and the limit on a delta is cut with it.
#[test]
fn two_gates_show_a_lively_crowd_alike_though_one_started_later_and_misses_ticks() {
    let (mut scene, area) = (Scene::new(Venue::plaza(), 1), Bounds::from_metres([1.0, 75.0, 199.0, 159.0]));
    scene.fill(area, 4_000, Movement::Mosh { area }.into());
    let limits = CrowdLimits { delta_bytes: 90, ..CrowdLimits::default() };
    let ([mut steady, mut late], mut coarser) = ([(); 2].map(|()| CrowdEncoder::within(limits)), 0);
    for tick in (1..=900).map(Tick) {
        let everyone = step(&mut scene);
        let one = steady.encode(tick, everyone.iter());
        let other = (tick.0 >= 300 && tick.0 % 97 != 0).then(|| late.encode(tick, everyone.iter())).flatten();
        if let Some(other) = other.map(|coded| showing(&coded, 0)) {
            assert!(showing(&one.unwrap(), 0) == other, "{tick:?}");
            coarser += usize::from(other.level > Level::USUAL);
        }
    }
    assert!(coarser > 100, "{coarser}");
}

#[test]
fn a_lively_district_and_a_calm_one_show_a_body_alike() {
    let (mut scene, west) = (Scene::new(Venue::plaza(), 1), Bounds::from_metres([1.0, 75.0, 60.0, 159.0]));
    scene.fill(west, 1_500, Movement::Mosh { area: west }.into());
    scene.fill(Bounds::from_metres([62.0, 75.0, 199.0, 159.0]), 4_500, Movement::Idle.into());
    let (mut gate, mut coarser) = (CrowdEncoder::within(CrowdLimits { delta_bytes: 25, members: 100 }), 0);
    for tick in (1..=300).map(Tick) {
        let Some(coded) = gate.encode(tick, step(&mut scene).iter()) else { continue };
        let mut seen = BTreeMap::new();
        for slice in (0..12).map(|district| showing(&coded, district)) {
            coarser += usize::from(slice.level > Level::USUAL);
            let mut views = slice.members.iter().map(|member| member.view);
            assert!(views.all(|view| *seen.entry(view.body).or_insert(view) == view), "{tick:?}");
        }
    }
    assert!(coarser > 100, "{coarser}");
}

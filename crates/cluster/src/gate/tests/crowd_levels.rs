//! Everyone who is sent a far body's tick gets the same view of it, however lively the crowd is (P5).

use std::collections::BTreeMap;

use quayside_wire::{Code, CodedTick, CrowdEncoder, CrowdLimits, Knows, Level, Record, Slice, View};
use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Body, BodyId, Bounds, Place, Tick, Venue};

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

/// Each body stays for some seconds, and for the first of them is a speck.
fn comers_and_goers(tick: Tick) -> Vec<Record> {
    let record = |id: u32| {
        let age = tick.0.checked_sub(id.into()).filter(|&age| age < u64::from(100 + id % 77))?;
        let place = Place::from_metres(f64::from(id * 7 % 90) + age as f64 / 30.0, f64::from(id * 13 % 90));
        Some(Record::of(&if age < 25 && !id.is_multiple_of(4) { Body::arrive } else { Body::grown }(
            BodyId(id),
            place,
        )))
    };
    (1..900).filter_map(record).collect()
}

#[test]
fn a_gate_that_starts_late_and_misses_ticks_notes_the_same_sizes_and_all_who_came_and_went_or_none() {
    for members in [CrowdLimits::default().members, 3] {
        let limits = CrowdLimits { members, ..CrowdLimits::default() };
        let ([mut steady, mut late], mut leavers) = ([(); 2].map(|()| CrowdEncoder::within(limits)), 0);
        for tick in (1..=900).map(Tick) {
            let everyone = comers_and_goers(tick);
            let one = steady.encode(tick, everyone.iter());
            let is_heard = |tick: u64| tick >= 300 && !tick.is_multiple_of(47);
            let Some(other) = is_heard(tick.0).then(|| late.encode(tick, everyone.iter())).flatten() else {
                continue;
            };
            for district in 0..12 {
                let [one, other] = [one.as_ref().unwrap(), &other].map(|coded| {
                    let key = coded.district(district).bytes_for(Code::Key, Knows::ALL);
                    Slice::decode(tick, key, None).unwrap()
                });
                let lists_none = other.notes.newcomers.is_empty() && other.notes.leavers.is_empty();
                assert!(
                    if is_heard(tick.0 - 30) { one.notes == other.notes } else { lists_none },
                    "{tick:?}"
                );
                assert!((0..one.members.len()).all(|nth| one.notes.size_of(nth) == other.notes.size_of(nth)));
                leavers += other.notes.leavers.len();
            }
        }
        assert!(leavers > 1_000, "{leavers}");
    }
}

/// What is left of bug 85 (W15). Who came and went follows from the tick a second before, which this gate never had.
#[test]
#[should_panic(expected = "two gates wrote different notes")]
fn a_gate_that_has_just_started_writes_the_same_notes_as_the_others() {
    let [mut steady, mut late] = [(); 2].map(|()| CrowdEncoder::within(CrowdLimits::default()));
    for tick in (1..=400).map(Tick) {
        let everyone = comers_and_goers(tick);
        let one = steady.encode(tick, everyone.iter());
        let other = (tick.0 >= 300).then(|| late.encode(tick, everyone.iter())).flatten();
        let Some((one, other)) = one.zip(other) else { continue };
        let [one, other] = [one, other].map(|coded| {
            Slice::decode(tick, coded.district(0).bytes_for(Code::Key, Knows::ALL), None).unwrap().notes
        });
        assert!(one == other, "two gates wrote different notes");
    }
}

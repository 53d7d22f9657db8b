//! Everyone who is sent a far body's tick gets the same view of it, however lively the crowd is (P5).

use std::collections::{BTreeMap, BTreeSet};

use quayside_wire::{
    Code, CodedTick, CrowdEncoder, CrowdLimits, District, Held, Holdings, Level, Record, Slice, View,
};
use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Body, BodyId, Bounds, Place, Tick, Venue};

use super::crowd::Crowd;

fn step(scene: &mut Scene) -> Vec<Record> {
    scene.step();
    scene.bodies.iter().map(|body| Record::new(View::of(body))).collect()
}

/// As a newcomer is sent it, who stands at one of twelve places.
fn key_at(coded: &CodedTick, place: u32) -> Vec<u8> {
    let district = coded.district_for(Some([place % 4 * 7_000, place / 4 * 8_000]), District::WHOLE);
    coded.bytes(coded.code_from(None, district).0).to_vec()
}

fn showing(coded: &CodedTick, place: u32) -> Slice {
    Slice::decode(coded.tick(), &key_at(coded, place), None).unwrap()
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
    let (mut gate, mut coarser) =
        (CrowdEncoder::within(CrowdLimits { delta_bytes: 25, members: 100, ..CrowdLimits::default() }), 0);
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

#[test]
fn only_a_large_crowd_has_thrifty_cells() {
    let levels = [30_000, 30_030].map(|bodies| {
        let place = |id: u32| Place::from_metres(f64::from(id % 190), f64::from(id / 190));
        let everyone = Vec::from_iter((1..=bodies).map(|id| Record::of(&Body::grown(BodyId(id), place(id)))));
        let mut encoder = CrowdEncoder::default();
        let last = (1..=90).filter_map(|tick| encoder.encode(Tick(tick), everyone.iter())).last();
        showing(&last.unwrap(), 0).level
    });
    assert_eq!(levels, [Level::USUAL, Level::THRIFTY]);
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
fn a_gate_that_starts_late_and_misses_ticks_writes_the_same_notes() {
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
                let [one, other] = [one.as_ref().unwrap(), &other].map(|coded| showing(coded, district));
                assert!(one.notes == other.notes, "{tick:?}");
                leavers += other.notes.leavers.len();
            }
        }
        assert!(leavers > 1_000, "{leavers}");
    }
}

/// W15. Who came and went follows from the tick a second before, which this gate never had.
#[test]
fn a_gate_that_has_just_started_writes_the_same_notes_as_the_others() {
    let [mut steady, mut late] = [(); 2].map(|()| CrowdEncoder::within(CrowdLimits::default()));
    for tick in (1..=400).map(Tick) {
        let everyone = comers_and_goers(tick);
        let one = steady.encode(tick, everyone.iter());
        let other = (tick.0 >= 300).then(|| late.encode(tick, everyone.iter())).flatten();
        let Some((one, other)) = one.zip(other) else { continue };
        let [one, other] =
            [one, other].map(|coded| Slice::decode(tick, &coded.bytes(Code::Key), None).unwrap().notes);
        assert!(one == other, "two gates wrote different notes");
    }
}

fn key_of(coded: CodedTick) -> Vec<u8> {
    coded.bytes(Code::Key).to_vec()
}

/// Sixty stay. Each of the others is there for three ticks, around a turn of their slice that the second gate misses.
#[test]
fn a_gate_that_lacks_a_slices_last_turn_shows_it_all_the_same_if_only_specks_came_and_went() {
    let ([mut steady, mut other], mut shown) = ([(); 2].map(|()| CrowdEncoder::default()), 0);
    for tick in 1..=600u32 {
        let place = |id: u32| Place::from_metres(f64::from(id % 90), 5.0);
        let stayers = (1..=60).map(|id| Body::grown(BodyId(id), place(id)));
        let specks = (tick - 1..=tick + 1).filter(|&id| id > 60 && id % 97 == 0);
        let bodies = stayers.chain(specks.map(|id| Body::arrive(BodyId(id), place(id))));
        let everyone = Vec::from_iter(bodies.map(|body| Record::of(&body)));
        let one = steady.encode(Tick(tick.into()), everyone.iter()).map(key_of);
        let other = (tick % 97 != 0).then(|| other.encode(Tick(tick.into()), everyone.iter())).flatten();
        if tick > 97 && tick % 97 == 30 {
            assert!(one.is_some() && one == other.map(key_of), "{tick}");
            shown += 1;
        }
    }
    assert_eq!(shown, 5);
}

#[test]
fn a_tick_that_comes_late_costs_no_showing_but_its_own() {
    let [mut steady, mut other] = [(); 2].map(|()| CrowdEncoder::default());
    for tick in (1..=600).map(Tick) {
        let one = steady.encode(tick, comers_and_goers(tick).iter()).map(key_of);
        if tick.0 % 47 == 5 && tick.0 > 47 {
            other.mend(tick - 5, comers_and_goers(tick - 5).iter());
        }
        if tick.0 % 47 != 0 {
            assert!(one == other.encode(tick, comers_and_goers(tick).iter()).map(key_of), "{tick:?}");
        }
    }
}

/// One slice of 3,330 stands for a crowd of 100,000: half of them in a pit, and half walking about a plaza. Players stand up to its corners.
#[test]
fn wherever_a_player_stands_or_walks_their_district_holds_their_nearest_40_000_and_any_gate_goes_on_from_it()
{
    let mut crowd =
        Crowd::scattered(1, 1, &[(1_665, [112.0, 10.0, 208.0, 105.0]), (1_665, [1.0, 110.0, 319.0, 259.0])]);
    crowd.homes.iter_mut().for_each(|(id, _)| *id = BodyId(30 * id.0));
    let (mut gates, mut districts) = ([(); 2].map(|()| CrowdEncoder::default()), BTreeSet::new());
    let mut players = vec![(None::<Held>, None::<Slice>); 120];
    for tick in (1..=24).map(|nth| Tick(10 * nth)) {
        let views = Vec::from_iter(crowd.at(tick).iter().map(View::of));
        let everyone = Vec::from_iter(views.iter().copied().map(Record::new));
        let coded =
            gates.each_mut().map(|gate| gate.encode(tick, everyone.iter()).filter(|_| tick.0 % 30 == 0));
        let Some(coded) = &coded[tick.0 as usize / 30 % 2] else { continue };
        for (nth, (held, slice)) in (0..).zip(&mut players) {
            let at = [nth % 12 * 3_700 + 10 * tick.0 as u32, nth / 12 * 3_600];
            let told = held.map(|held| Holdings::of(tick, [held].into_iter()).held(held.tick));
            let (code, next) = coded.code_from(
                told,
                coded.district_for(Some(at), told.map_or(District::WHOLE, |it| it.district)),
            );
            assert_eq!(code.is_key(), held.is_none());
            let shown = Slice::decode(tick, &coded.bytes(code), slice.as_ref()).unwrap();
            assert_eq!(Held::after(*held, &shown, &coded.bytes(code)), next);

            let mut owed = views.clone();
            owed.sort_by_key(|it| {
                u64::from(it.x.abs_diff(at[0])).pow(2) + u64::from(it.y.abs_diff(at[1])).pow(2)
            });
            let has = |it: &&View| shown.members.binary_search_by_key(&it.body, |it| it.view.body).is_ok();
            let count = owed[..1_334].iter().filter(has).count();
            assert!(100 * count >= 99 * 1_334, "at {at:?} a player has {count} of their nearest 1,334");
            districts.insert(shown.district);
            (*held, *slice) = (Some(next), Some(shown));
        }
    }
    assert!(districts.len() > 30 && players.iter().all(|(held, _)| held.is_some()));
}

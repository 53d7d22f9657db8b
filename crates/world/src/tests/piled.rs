//! A world may open with any number of steps or slabs in one place, and with zones of any number of corners. A move among
//! them must look at few, and give the bits that looking at all of them gives.

use crate::digest::mix;
use crate::ground::LOOKS;
use crate::scenes::{Movement, Role, Scene};
use crate::{
    Block, Bounds, Digest, Footing, Ground, Heights, Place, Rules, Slab, StateSum, Terrain, Venue, Zone,
    units,
};

const HALL: Place = Place::from_metres(99.0, 99.0);
/// On the edge of each of the things below, and where the crowd makes for.
const BRINK: Place = Place::from_metres(50.0, 50.0);

/// Steps of a millimetre, that rise to the east by so much in all, with a sheer south side.
fn stairs(count: i32, rise: f64) -> Venue {
    let step = |nth| Block {
        rect: Bounds::from_metres([50.0 + f64::from(nth) / 1e3, 49.0, 90.0, 90.0]),
        height: units(rise * f64::from(nth) / f64::from(count)),
        underside: 0,
    };
    Venue::hall(HALL, (0..count).map(|nth| step(1 + nth * 7 % count)).collect())
}

/// Blocks of any shape and height, thrown on a few square metres.
fn rubble(count: u64) -> Venue {
    let block = |nth: u64| {
        let [x, y, width, depth, height] = [0, 1, 2, 3, 4].map(|of| (mix(5 * nth + of) % 1000) as f64 / 1e3);
        let [x, y] = [48.0 + 3.0 * x, 48.0 + 3.0 * y];
        let rect = Bounds::from_metres([x, y, x + 0.1 + width, y + 0.1 + depth]);
        Block { rect, height: units(0.01 + height * (x - 47.9) / 2.0), underside: 0 }
    };
    Venue::hall(HALL, (0..count).map(block).collect())
}

/// Uneven ground of triangles, as a scan gives, with so many to a metre each way. Some are posts.
fn scan(a_metre: u64) -> Venue {
    let (side, across) = (1.0 / a_metre as f64, 10 * a_metre);
    let triangle = |nth: u64| {
        let [x, y] = [nth / 2 % across, nth / 2 / across].map(|nth| 45.0 + nth as f64 * side);
        let corners = [[[0.0, 0.0], [1.0, 0.0], [1.0, 1.0]], [[0.0, 0.0], [1.0, 1.0], [0.0, 1.0]]];
        let corners =
            corners[nth as usize % 2].map(|[dx, dy]| Place::from_metres(x + dx * side, y + dy * side));
        let [height, east, north] = [0, 1, 2].map(|of| (mix(3 * nth + of) % 6000) as i32);
        let footing =
            if mix(nth).is_multiple_of(8 * a_metre * a_metre) { Footing::Wall } else { Footing::Floor };
        Slab { underside: 0, corners: corners.into(), height, slope: [east, north], footing }
    };
    let slabs = Vec::from_iter((0..2 * across * across).map(triangle));
    Venue::hall(HALL, Vec::new()).on(&Terrain::new(&slabs, 0).unwrap())
}

/// Its corners are not spaced evenly, and use no sine, whose bits may differ from one computer to another.
fn oval(corners: u32) -> Zone {
    let quarter = |nth: u32| {
        let t = f64::from(nth) / f64::from(corners / 4);
        [1.0 - t * t, 2.0 * t].map(|part| part / (1.0 + t * t))
    };
    let turned = |turns| (0..corners / 4).map(move |nth| (0..turns).fold(quarter(nth), |[x, y], _| [-y, x]));
    let outline = (0..4).flat_map(turned).map(|[x, y]| Place::from_metres(70.0 + 20.0 * x, 50.0 + 15.0 * y));
    Zone { outline: outline.collect(), ..Zone::stage(Bounds::from_metres([50.0, 35.0, 90.0, 65.0])) }
}

fn round_stage(corners: u32) -> Venue {
    let mut venue = Venue::hall(HALL, Vec::new());
    venue.zones.insert("round".into(), oval(corners));
    venue
}

fn crowd(venue: Venue, rules: Rules) -> Scene {
    assert!(venue.is_valid());
    let mut scene = Scene::new(venue, 1);
    scene.ground = scene.ground.under(rules);
    let movement = Movement::Press { to: Place { x: BRINK.x + units(0.2), ..BRINK } };
    let role = Role { movement, jumps_a_minute: 10, shoves_a_minute: 10 };
    scene.fill(Bounds::at(BRINK).grown(units(4.0)), 150, role);
    scene.set_down();
    scene
}

/// For each body in the worst tick.
fn most_looks(venue: Venue) -> u64 {
    let mut scene = crowd(venue, Rules::LATEST);
    let looks = |_| {
        LOOKS.set(0);
        scene.step();
        LOOKS.get() / scene.bodies.len() as u64
    };
    (0..150).map(looks).max().unwrap()
}

/// Ten times as many may cost twice as much, where it used to be ten times.
#[test]
fn a_move_beside_steps_of_a_millimetre_looks_at_few_of_them() {
    for rise in [0.005, 0.2, 3.0] {
        let [few, many] = [40, 400].map(|count| most_looks(stairs(count, rise)));
        assert!(many < 2 * few && many < 100, "{many} looks, against {few}");
    }
}

#[test]
fn a_move_beside_a_zone_of_500_corners_looks_at_few_edges() {
    let [few, many] = [48, 500].map(|corners| most_looks(round_stage(corners)));
    assert!(many < 2 * few && many < 250, "{many} looks, against {few}");
}

#[test]
fn the_index_of_a_pile_does_not_take_its_square_to_make() {
    let same = |count| {
        let block =
            |height| Block { rect: Bounds::from_metres([1.0, 1.0, 90.0, 90.0]), height, underside: 0 };
        Venue::hall(HALL, (1..=count).map(block).collect())
    };
    for venue in [same(4000), stairs(4000, 3.0), rubble(4000)] {
        LOOKS.set(0);
        Ground::new(&venue);
        assert!(LOOKS.get() < 4000 * 200, "{} looks for each block", LOOKS.get() / 4000);
    }
}

/// The digests are those of code that looked at every block and edge. Halfway, all is built anew on the crowd.
#[test]
fn crowds_on_piles_and_at_round_zones_step_to_the_pinned_digests() {
    let digests = [Rules::Fourth, Rules::Fifth].map(|rules| {
        let mut digest = Digest::default();
        let mut both = rubble(100);
        both.zones = round_stage(100).zones;
        let venues = [stairs(200, 0.2), rubble(300), stairs(200, 3.0), round_stage(300), both];
        for (venue, next) in venues.iter().zip(venues.iter().cycle().skip(1)) {
            let mut scene = crowd(venue.clone(), rules);
            for tick in 0..240 {
                if tick == 120 {
                    scene.rebuild(|venue| *venue = next.clone());
                }
                scene.step();
                digest = digest.then(scene.tick, StateSum::of(&scene.bodies));
            }
        }
        digest.to_string()
    });
    assert_eq!(digests, ["5bcc40d458e42363", "7f015e29992642f6"]);
}

#[test]
fn a_crowd_on_fine_terrain_steps_to_the_pinned_digests() {
    let digests = [Rules::Fourth, Rules::Fifth].map(|rules| {
        let (mut scene, mut digest) = (crowd(scan(6), rules), Digest::default());
        for tick in 0..180 {
            if tick == 90 {
                scene.rebuild(|venue| venue.zones = round_stage(8).zones);
            }
            scene.step();
            digest = digest.then(scene.tick, StateSum::of(&scene.bodies));
        }
        digest.to_string()
    });
    assert_eq!(digests, ["2d6ac43137fcbde1", "9b71aaeeb9788149"]);
}

/// A square of the index lists sixteen times as many.
#[test]
fn a_move_on_fine_terrain_looks_at_few_slabs_but_those_under_it() {
    let [coarse, fine] = [3, 12].map(|a_metre| most_looks(scan(a_metre)));
    assert!(fine < 6 * coarse, "{fine} looks, against {coarse}");
}

fn assert_under_twice_the_looks(venues: [Venue; 2]) {
    let [few, many] = venues.map(most_looks);
    assert!(many < 2 * few, "ten times as many take {} times the looks", many / few);
}

/// A closed zone in the place of each of its blocks.
fn zones_for(venue: Venue, heights: Heights) -> Venue {
    let zone = |(nth, block): (usize, &Block)| (nth.to_string(), Zone { heights, ..Zone::stage(block.rect) });
    Venue { zones: venue.blocks.iter().enumerate().map(zone).collect(), ..stairs(0, 0.0) }
}

#[test]
fn a_move_looks_at_few_of_hundreds_of_zones() {
    assert_under_twice_the_looks([30, 300].map(|count| zones_for(stairs(count, 1.0), Heights::ALL)));
    assert_under_twice_the_looks([30, 300].map(|count| zones_for(rubble(count), Heights::ALL)));
}

/// The digests are those of code that looked at every zone. Halfway, others are closed on the crowd.
#[test]
fn crowds_among_hundreds_of_zones_step_to_the_pinned_digests() {
    let digests = [Rules::Fourth, Rules::Fifth, Rules::LATEST].map(|rules| {
        let mut digest = Digest::default();
        let [steps, heap] = [stairs(200, 1.0), rubble(200)].map(|it| zones_for(it, Heights::ALL));
        let venues = [steps, heap.clone(), Venue { zones: heap.zones, ..stairs(100, 0.2) }];
        for (venue, next) in venues.iter().zip(venues.iter().cycle().skip(1)) {
            let mut scene = crowd(venue.clone(), rules);
            for tick in 0..240 {
                if tick == 120 {
                    scene.rebuild(|venue| *venue = next.clone());
                }
                scene.step();
                digest = digest.then(scene.tick, StateSum::of(&scene.bodies));
            }
        }
        digest.to_string()
    });
    assert_eq!(digests, ["6132a9ed69b93959", "9d27b33781b95bfa", "e612b40a76b575fd"]);
}

#[test]
fn a_move_looks_at_few_of_hundreds_of_zones_on_one_floor() {
    let heights = Heights { top: units(2.0), ..Heights::ALL };
    assert_under_twice_the_looks([30, 300].map(|count| zones_for(stairs(count, 1.0), heights)));
}

/// Bug 16, as far as it is open: each zone that is near a body is looked at, if it has an outline.
#[test]
#[should_panic(expected = "times the looks")]
fn a_move_looks_at_few_of_hundreds_of_round_zones() {
    let zones = |count: u32| (0..count).map(|nth| (nth.to_string(), oval(8))).collect();
    assert_under_twice_the_looks([30, 300].map(|count| Venue { zones: zones(count), ..stairs(0, 0.0) }));
}

/// Bug 16 too: so is each slab that is under it.
#[test]
#[should_panic(expected = "times the looks")]
fn a_move_looks_at_few_of_the_slabs_under_it() {
    assert_under_twice_the_looks([scan(5), scan(16)]);
}

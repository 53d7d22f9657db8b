//! Two floors over one spot.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::digest::mix;
use crate::scenes::{Faults, Movement, Role, Scene};
use crate::{
    Block, Body, BodyId, Bounds, Ground, Headcount, Landing, Landings, Lattice, Piece, Place, PlayerRole,
    Rules, Solver, Straggler, Tick, Venue, metres, units,
};

const DECK: &str = "{ rect = [10, 0, 30, 10], height = 3, underside = 2.7 }";

fn hall(blocks: &str, zones: &str) -> Venue {
    let venue =
        Venue::from_toml("", &format!("size = [30, 10]\nblocks = [{blocks}]\n[zones]\n{zones}")).unwrap();
    assert!(venue.is_valid());
    assert_eq!(Venue::from_toml("", &venue.to_toml()).as_ref(), Ok(&venue));
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&venue).unwrap()).as_ref(), Ok(&venue));
    venue
}

/// Where someone ends up who walks east from `x` at a height, and the highest that their feet have been.
fn walk_east(venue: &Venue, x: f64, z: f64) -> [f64; 3] {
    let (mut scene, mut faults, mut highest) = (Scene::new(venue.clone(), 1), Faults::default(), 0);
    scene.add(Place::from_metres(x, 5.0), Movement::Walk { to: Place::from_metres(28.0, 5.0) }.into());
    scene.bodies[0].z = units(z);
    for _ in 0..900 {
        scene.step_checked(&mut faults);
        highest = scene.bodies[0].z.max(highest);
    }
    assert_eq!(faults, Faults::default());
    let [x, z, highest] = [scene.bodies[0].x, scene.bodies[0].z, highest].map(metres);
    [x.round(), (z * 10.0).round() / 10.0, (highest * 10.0).round() / 10.0]
}

#[test]
fn one_walks_under_a_deck_and_over_it_but_not_under_a_beam_or_onto_a_step_with_no_headroom() {
    assert_eq!(walk_east(&hall(DECK, ""), 2.0, 0.0), [28.0, 0.0, 0.0]);
    assert_eq!(walk_east(&hall(DECK, ""), 12.0, 3.0), [28.0, 3.0, 3.0]);
    let beam = "{ rect = [10, 0, 11, 10], height = 3, underside = 1.8 }";
    assert_eq!(walk_east(&hall(beam, ""), 2.0, 0.0), [10.0, 0.0, 0.0]);
    let steps =
        String::from_iter((1..8).map(|nth| {
            format!("{{ rect = [{}, 0, 30, 10], height = {} }},", 12 + nth, 0.2 * f64::from(nth))
        }));
    assert_eq!(walk_east(&hall(&(steps + DECK), ""), 2.0, 0.0), [17.0, 0.8, 0.8]);
}

#[test]
fn a_body_that_is_thrown_up_stops_with_its_head_at_the_ceiling() {
    let mut scene = Scene::new(hall(DECK, ""), 1);
    [5.0, 20.0].into_iter().for_each(|x| scene.add(Place::from_metres(x, 5.0), Role::default()));
    scene.bodies.iter_mut().for_each(|body| body.velocity[2] = crate::MAX_MOVE as i16);
    let mut highest = [0; 2];
    for _ in 0..60 {
        scene.step();
        highest = [0, 1].map(|nth| scene.bodies[nth].z.max(highest[nth]));
    }
    assert!(highest[0] > units(1.5) && (units(0.75)..units(0.77)).contains(&highest[1]), "{highest:?}");
    assert_eq!(scene.bodies[1].z, 0);
}

#[test]
fn the_checks_see_a_head_in_a_ceiling_and_a_body_that_has_gone_through_a_floor() {
    let ground = Ground::new(&hall(DECK, ""));
    let at = |z| Body::grown(BodyId(1), Place::from_metres(20.0, 5.0)).at_elevation(units(z));
    assert_eq!(
        [0.0, 1.0, 2.8, 3.0].map(|z| ground.depth_in_solid(&at(z)) > units(0.1)),
        [false, true, true, false]
    );
    assert!(ground.crossed(&at(3.0), &at(0.0)) && ground.crossed(&at(0.0), &at(3.0)));
    assert!(!ground.crossed(&at(0.0), &at(0.2)));
}

#[test]
fn a_zone_with_heights_holds_on_its_own_floor_only() {
    let closed = |heights| {
        hall(
            DECK,
            &format!("vip = {{ rect = [20, 0, 25, 10], admits = [], calm = true, heights = {heights} }}"),
        )
    };
    for (heights, ends) in [("[3]", [28.0, 20.0]), ("[0, 3]", [20.0, 28.0]), ("[0]", [20.0, 20.0])] {
        let (venue, place) = (closed(heights), Place::from_metres(22.0, 5.0));
        assert_eq!([0.0, 3.0].map(|z| walk_east(&venue, 12.0, z)[0]), ends);
        for (z, is_in) in [0, units(3.0)].into_iter().zip(ends.map(|end| end == 20.0)) {
            let ground = Ground::new(&venue);
            assert_eq!(
                [ground.is_calm(place, z), ground.is_closed_at(place, z, PlayerRole::Fan)],
                [is_in; 2]
            );
            assert_eq!(ground.floors_at(place, PlayerRole::Fan).any(|floor| floor == z), !is_in);
        }
    }
}

#[test]
fn joiners_land_on_their_zones_floor_and_overflow_along_it() {
    let zones = "below = [19, 4, 21, 6]\nabove = { rect = [19, 4, 21, 6], heights = [3] }";
    let venue = Arc::new(hall(DECK, zones));
    for (zone, floor) in [("below", 0), ("above", units(3.0))] {
        let (mut landings, mut cursor) = (Landings::default(), 0);
        landings.begin(Tick(1), &venue);
        let lattice = landings.lattice(venue.zones[zone].plot(), PlayerRole::Fan);
        for _ in 0..150 {
            let landing = landings.land(&lattice, &mut cursor);
            assert!(matches!(landing, Landing::At(_, z) if z == floor), "{landing:?}");
        }
    }
}

#[test]
fn an_empty_deck_has_room_though_the_floor_under_it_is_packed() {
    let zones = "below = [18, 2, 22, 6]\nabove = { rect = [18, 2, 22, 6], heights = [3] }";
    let venue = Arc::new(hall(DECK, zones));
    let (mut landings, mut cursor) = (Landings::default(), 0);
    landings.begin(Tick(1), &venue);
    let [below, above] =
        ["below", "above"].map(|zone| landings.lattice(venue.zones[zone].plot(), PlayerRole::Fan));
    assert!((0..200).all(|_| matches!(landings.land(&below, &mut cursor), Landing::At(_, 0))));
    let landing = landings.land(&above, &mut 0);
    let is_there = matches!(landing, Landing::At(place, _) if venue.zones["above"].rect.contains(place));
    assert!(is_there, "the deck's first joiner was sent elsewhere: {landing:?}");
}

#[test]
fn a_crowd_that_jumps_under_a_thin_deck_is_not_felt_on_it() {
    let surfers_path = |rules, below| {
        let mut scene = Scene::new(hall("{ rect = [10, 0, 30, 10], height = 2.05, underside = 2 }", ""), 1);
        scene.ground = scene.ground.under(rules);
        let to = Place::from_metres(20.0, 5.0);
        scene.add(to, Movement::Surf { to }.into());
        let jumper = Role { jumps_a_minute: 120, shoves_a_minute: 60, ..Role::default() };
        for nth in 0..below {
            let [east, north] = [nth % 5, nth / 5].map(|step| 0.4 * f64::from(step - 2));
            scene.add(Place::from_metres(20.0 + east, 5.0 + north), jumper);
        }
        scene.bodies[0].z = units(2.05);
        Vec::from_iter((0..90).map(|_| {
            scene.step();
            scene.bodies[0]
        }))
    };
    let is_felt = |rules| surfers_path(rules, 25) != surfers_path(rules, 0);
    assert!(!is_felt(Rules::LATEST), "the crowd was felt through the floor");
    assert!(is_felt(Rules::Fifth), "released rules have changed");
}

/// Nobody goes through a floor, so it takes a move in the log, which follows from being named a straggler.
#[test]
fn whoever_is_built_on_from_wall_to_wall_and_up_to_the_ceiling_gets_out() {
    for (height, is_trapped) in [(2.7, true), (2.0, true), (0.9, true), (0.8, false)] {
        let mut venue = hall("{ rect = [0, 0, 30, 10], height = 3, underside = 2.7 }", "");
        let mut scene = Scene::new(venue.clone(), 1);
        scene.add(Place::from_metres(20.0, 5.0), Role::default());
        let block = Block { rect: venue.bounds(), height: units(height), underside: 0 };
        venue.blocks.push(block);
        scene.rebuild(|venue| venue.blocks.push(block));
        scene.run(30.0);
        let (stragglers, mut landings) =
            (Straggler::among(&scene.bodies, &scene.ground), Landings::default());
        landings.begin(scene.tick, &venue.into());
        for &straggler in &stragglers {
            assert!(landings.is_trap_at(straggler.place, straggler.elevation, PlayerRole::Fan));
            if let Landing::At(place, z) = landings.land_straggler(straggler, PlayerRole::Fan) {
                scene.bodies[0] = Body::grown(straggler.body, place).at_elevation(z);
            }
        }
        assert!(
            scene.ground.depth_in_solid(&scene.bodies[0]) <= 0,
            "the body is still in a block of {height} m"
        );
        assert_eq!(stragglers.len(), usize::from(is_trapped));
    }
}

#[test]
fn a_headcount_fills_only_the_floor_that_its_bodies_are_on() {
    let zones = "below = [18, 2, 22, 6]\nabove = { rect = [18, 2, 22, 6], heights = [3] }";
    let venue = Arc::new(hall(DECK, zones));
    let area = venue.zones["below"].rect;
    for (feet, with_room) in
        [(0.0, [false, true]), (0.7, [false, true]), (3.0, [true, false]), (3.5, [true, false])]
    {
        let (mut landings, crowd) = (Landings::default(), Lattice::new(&venue, area.grown(units(2.0))));
        landings
            .recount(&Headcount::on_floors(Tick(1), crowd.places().take(600).map(|at| (at, units(feet)))));
        landings.begin(Tick(1), &venue);
        let has_room = ["below", "above"].map(|zone| {
            let lattice = landings.lattice(venue.zones[zone].plot(), PlayerRole::Fan);
            matches!(landings.land(&lattice, &mut 0), Landing::At(place, _) if area.contains(place))
        });
        assert_eq!(has_room, with_room, "with a crowd at {feet} m");
    }
}

#[test]
fn a_joiner_lands_on_their_friends_floor_if_their_area_holds_it() {
    let venue = Arc::new(hall(DECK, "stalls = { rect = [0, 0, 30, 10], heights = [0, 2.7] }"));
    let (mut landings, friend) = (Landings::default(), Place::from_metres(20.0, 5.0));
    landings.begin(Tick(1), &venue);
    let [anywhere, stalls] = [venue.bounds().into(), venue.zones["stalls"].plot()];
    for (area, feet, floor) in [
        (anywhere.clone(), 0.5, 0.0),
        (anywhere.clone(), 2.99, 3.0),
        (anywhere, 4.9, 3.0),
        (stalls, 3.0, 0.0),
    ] {
        let (place, z) = landings.land_beside((friend, units(feet)), area, PlayerRole::Fan).unwrap();
        assert!(
            z == units(floor) && Bounds::at(friend).grown(units(1.5)).contains(place),
            "beside one at {feet} m"
        );
    }
}

/// The heights, in decimetres, at which so many joiners land beside one friend.
fn floors_beside(venue: Venue, [x, y, feet]: [f64; 3], joiners: u64) -> Vec<i32> {
    let (venue, mut landings) = (Arc::new(venue), Landings::default());
    let floors = BTreeSet::from_iter((1..=joiners).map(|tick| {
        landings.begin(Tick(tick), &venue);
        let friend = (Place::from_metres(x, y), units(feet));
        let (_, z) = landings.land_beside(friend, venue.bounds(), PlayerRole::Fan).unwrap();
        (metres(z) * 10.0).round() as i32
    }));
    floors.into_iter().collect()
}

#[test]
fn a_joiner_lands_on_their_friends_floor_though_there_is_nearer_room_under_it() {
    assert_eq!(floors_beside(hall(DECK, ""), [20.0, 5.0, 3.0], 200), [30]);
}

#[test]
fn a_joiner_lands_on_their_friends_floor_though_the_friend_is_in_a_zone_that_is_closed_to_them_or_over_one() {
    for heights in ["[3]", "[0, 2.7]", "[0]"] {
        let zone = format!("vip = {{ rect = [19, 4, 21, 6], admits = [\"pass1\"], heights = {heights} }}");
        assert_eq!(floors_beside(hall(DECK, &zone), [20.0, 5.0, 3.0], 20), [30], "with {heights}");
    }
}

#[test]
fn a_joiner_lands_on_their_friends_floor_on_a_solid_terrace_or_at_its_foot() {
    let venue = hall(&format!("{DECK}, {{ rect = [5, 0, 10, 10], height = 3 }}"), "");
    for (x, feet, floor) in [(9.5, 3.0, 30), (5.5, 3.0, 30), (4.5, 0.0, 0)] {
        assert_eq!(floors_beside(venue.clone(), [x, 5.0, feet], 20), [floor], "at {x} m");
    }
}

#[test]
fn a_joiner_lands_on_their_friends_floor_next_to_a_railing() {
    let venue = hall(&format!("{DECK}, {{ rect = [10, 0, 10.5, 10], height = 4.1, underside = 3 }}"), "");
    assert_eq!(floors_beside(venue, [11.0, 5.0, 3.0], 20), [30]);
}

#[test]
fn a_joiner_lands_on_another_floor_once_their_friends_is_full() {
    let venue = hall("{ rect = [19, 4, 21, 6], height = 3, underside = 2.7 }", "");
    assert_eq!(floors_beside(venue, [20.0, 5.0, 3.0], 100), [0, 30]);
}

#[test]
fn undersides_and_heights_that_cannot_be_are_refused_by_name() {
    for underside in ["-1", "3", "nan"] {
        let text = format!("blocks = [{{ rect = [1, 1, 2, 2], height = 3, underside = {underside} }}]");
        assert_eq!(Venue::from_toml("", &text).unwrap_err().key, "blocks[0].underside");
    }
    for heights in ["[]", "[-1]", "[3, 3.5]", "[4, 1]", "[1, 3, 5]", "[nan]"] {
        let text = format!("zones.vip = {{ rect = [1, 1, 2, 2], heights = {heights} }}");
        assert!(Venue::from_toml("", &text).unwrap_err().problem.contains("`heights`"));
    }
}

#[test]
fn a_venue_with_one_floor_is_stored_in_the_bytes_that_it_always_had() {
    let venue = Venue::plaza();
    let (block, zone) = (venue.blocks[0], &venue.zones["stage"]);
    let plain = (block.rect, block.height, zone.rect, &zone.outline, &zone.admits, zone.calm);
    assert_eq!(postcard::to_stdvec(&(block, zone)), postcard::to_stdvec(&plain));
}

/// Decks, beams and steps at random heights, over and under each other.
fn scaffold(seed: u64) -> Venue {
    let block = |nth: u64| {
        let draw = |of: u64, most: f64| (mix(mix(seed) ^ (8 * nth + of)) % 1000) as f64 / 1000.0 * most;
        let (x, y) = (draw(0, 10.0), draw(1, 10.0));
        let underside = if nth.is_multiple_of(2) { 0.0 } else { 1.5 + draw(2, 3.5) };
        let rect = Bounds::from_metres([x, y, x + 0.1 + draw(3, 5.8), y + 0.1 + draw(4, 5.8)]);
        Block { rect, height: units(underside + 0.01 + draw(5, 0.6)), underside: units(underside) }
    };
    Venue::hall(Place::from_metres(16.0, 16.0), (0..6 + seed % 8 * 6).map(block).collect())
}

#[test]
fn on_any_scaffold_nobody_goes_through_anything_and_pieces_equal_the_whole() {
    let (mut solver, mut stacked) = (Solver::default(), 0);
    for seed in 0..16 {
        let (mut scene, mut faults) = (Scene::new(scaffold(seed), seed), Faults::default());
        let ground = scene.ground.clone();
        for nth in 0..15 * 15 {
            let place = Place::from_metres(1.0 + f64::from(nth % 15), 1.0 + f64::from(nth / 15));
            let to = Place::from_metres(8.0, 8.0);
            let movement = if nth % 9 == 0 { Movement::Surf { to } } else { Movement::Press { to } };
            for (storey, bottom) in ground.floors_at(place, PlayerRole::Fan).enumerate() {
                let heights = crate::Heights { bottom, ..crate::Heights::ALL };
                if let Some((z, _)) = ground.landing_within(heights, place, PlayerRole::Fan) {
                    scene.join(place, movement.into());
                    scene.bodies.last_mut().unwrap().z = z;
                    stacked += storey.min(1);
                }
            }
        }
        for tick in 0..300 {
            for body in scene
                .bodies
                .iter_mut()
                .filter(|it| it.aloft == 0 && it.is_grown() && (it.id.0 + tick) % 97 == 0)
            {
                body.velocity[2] = units(0.1) as i16;
            }
            if tick % 10 == 0 {
                let mut whole = scene.bodies.clone();
                solver.advance(&ground, &mut whole, scene.bodies.len());
                for mut piece in Piece::cut(&scene.bodies, 2 + tick as usize / 10) {
                    piece.advance(&ground, &mut solver);
                    assert!(piece.own().all(|(index, body)| whole[index] == body), "with seed {seed}");
                }
            }
            scene.step_checked(&mut faults);
        }
        assert_eq!(faults, Faults::default(), "with seed {seed}");
    }
    assert!(stacked > 500, "{stacked}");
}

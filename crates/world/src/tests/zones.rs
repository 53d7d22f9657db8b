//! Zones' rules hold, and the amphitheatre's floors and walls hold, whatever a crowd does.

use crate::scenes::{Faults, Movement, Role, Scene, quantile};
use crate::{
    Block, Body, BodyId, Bounds, Events, Ground, Lattice, Place, PlayerRole, Venue, World, Zone, metres,
    units,
};

fn amphitheatre() -> Venue {
    Venue::from_toml("", include_str!("../../../../venues/amphitheatre.venue")).unwrap()
}

fn run_checked(scene: &mut Scene, ticks: u32, mut each: impl FnMut(&Scene)) {
    let mut faults = Faults::default();
    for _ in 0..ticks {
        scene.step_checked(&mut faults);
        each(scene);
    }
    assert_eq!(faults, Faults::default());
}

/// How many fans get onto the Plaza's stage, when 1,500 rush it and some of them surf.
fn stage_invaders(venue: Venue) -> usize {
    let (stage, to) = (venue.blocks[0].rect, Place::from_metres(100.0, 5.0));
    let mut scene = Scene::new(venue, 1);
    let rush = Role { movement: Movement::Press { to }, jumps_a_minute: 0, shoves_a_minute: 30 };
    scene.fill(Bounds::from_metres([90.0, 10.2, 110.0, 24.0]), 1500, rush);
    scene.run(3.0);
    scene.cue(0.04, 1, |role| *role = Movement::Surf { to }.into());
    let mut most = 0;
    run_checked(&mut scene, 450, |scene| {
        most = most.max(scene.bodies.iter().filter(|body| stage.contains(body.place())).count());
    });
    most
}

#[test]
fn no_fan_is_pushed_or_carried_onto_the_stage() {
    assert_eq!(stage_invaders(Venue::plaza()), 0);
    let unguarded = Venue { zones: Default::default(), ..Venue::plaza() };
    assert!(stage_invaders(unguarded) > 0, "without the rule, surfers get there");
}

#[test]
fn a_performer_lands_on_the_stage_and_a_fan_finds_no_ground_there() {
    let venue = Venue::plaza();
    let lattice = |role| Lattice::on(Ground::new(&venue).into(), venue.zones["stage"].rect, role);
    assert_eq!(lattice(PlayerRole::Fan).deal(&mut 0), None);
    let stage = lattice(PlayerRole::Performer);
    assert!(stage.places().take(500).all(|place| stage.elevation(place) == Some(units(2.0))));
}

#[test]
fn those_on_whom_a_zone_is_closed_are_eased_out_and_performers_stay() {
    let rect = Bounds::from_metres([8.0, 8.0, 14.0, 14.0]);
    let mut scene = Scene::new(Venue::hall(Place::from_metres(20.0, 20.0), Vec::new()), 1);
    scene.fill(rect, 60, Role::default());
    scene.bodies[0] = Body::grown(BodyId(1), rect.centre()).in_role(PlayerRole::Performer);
    scene.rebuild(|venue| _ = venue.zones.insert("vip".into(), Zone::stage(rect)));
    scene.run(8.0);
    let inside = scene.bodies.iter().filter(|body| rect.contains(body.place()));
    assert_eq!(Vec::from_iter(inside.map(Body::role)), [PlayerRole::Performer]);
    assert!(scene.bodies.iter().all(|body| body.elevation() == 0));
}

/// Where a fan at (5, 5) gets to, who walks toward `to` once these zones have been closed.
fn walk_among(zones: &[([f64; 4], &[PlayerRole])], to: [f64; 2]) -> [f64; 2] {
    let mut scene = Scene::new(Venue::hall(Place::from_metres(20.0, 10.0), Vec::new()), 1);
    scene.add(Place::from_metres(5.0, 5.0), Movement::Walk { to: Place::from_metres(to[0], to[1]) }.into());
    for (nth, &(rect, admits)) in zones.iter().enumerate() {
        let zone = Zone { admits: admits.iter().copied().collect(), ..Zone::open(Bounds::from_metres(rect)) };
        scene.rebuild(|venue| _ = venue.zones.insert(nth.to_string(), zone));
    }
    scene.run(12.0);
    [scene.bodies[0].place().x, scene.bodies[0].place().y].map(metres)
}

#[test]
fn a_fan_who_has_to_walk_out_of_a_zone_can_and_gets_into_no_other() {
    const BAND: &[PlayerRole] = &[PlayerRole::Performer];
    // The stage is across the only straight way out.
    let (wing, stage) = ([0.0, 0.0, 10.0, 10.0], [10.0, 4.0, 20.0, 10.0]);
    for admits in [BAND, &[]] {
        let zones = [(wing, admits), (stage, BAND)];
        assert!(walk_among(&zones, [15.0, 8.0])[0] < 10.0, "they are on the stage");
        assert!(walk_among(&zones, [11.0, 0.5])[0] > 10.0, "they are stuck");
    }
}

#[test]
fn a_fan_who_is_caught_between_two_zones_can_walk_out_along_them() {
    let zones = [([0.0, 0.0, 8.0, 4.9], &[][..]), ([0.0, 5.1, 8.0, 10.0], &[])];
    assert!(walk_among(&zones, [15.0, 5.5])[0] > 9.0);
}

#[test]
fn in_a_calm_zone_nobody_shoves_or_surfs() {
    let deeds = |calm| {
        let mut venue = Venue::hall(Place::from_metres(8.0, 8.0), Vec::new());
        venue.zones.insert("all".into(), Zone { calm, ..Zone::open(venue.bounds()) });
        let mut scene = Scene::new(venue, 1);
        scene.fill(scene.venue.bounds(), 350, Role { shoves_a_minute: 20, ..Role::default() });
        scene.cue(0.03, 1, |role| role.movement = Movement::Surf { to: Place::from_metres(4.0, 4.0) });
        let mut poses = 0;
        run_checked(&mut scene, 150, |scene| {
            poses = scene.bodies.iter().fold(poses, |all, it| all | it.pose())
        });
        poses & (Body::SHOVING | Body::SURFING)
    };
    assert_eq!([deeds(false), deeds(true)], [Body::SHOVING | Body::SURFING, 0]);
}

#[test]
fn a_riot_on_the_tiers_goes_through_no_wall_or_floor() {
    let mut scene = Scene::new(amphitheatre(), 1);
    let (area, to) = (Bounds::from_metres([75.0, 17.0, 122.0, 60.0]), Place::from_metres(62.0, 8.0));
    scene.fill(
        area,
        3000,
        Role { movement: Movement::Mosh { area }, jumps_a_minute: 60, shoves_a_minute: 30 },
    );
    scene.set_down();
    scene.cue(0.5, 1, |role| role.movement = Movement::Press { to });
    scene.cue(0.03, 2, |role| role.movement = Movement::Surf { to });
    let mut overlap = 0.0f64;
    run_checked(&mut scene, 450, |scene| overlap = overlap.max(quantile(scene.overlaps(), 0.99)));
    assert!(overlap < 0.08, "{overlap}");
    assert!(scene.bodies.iter().any(|body| body.elevation() > units(13.0)));
}

#[test]
fn one_walks_up_and_down_the_aisle_with_both_feet_on_the_stairs() {
    let along = |radius: f64| Place::from_metres(62.2 + 0.887 * radius, 16.0 + 0.462 * radius);
    for (from, to, height) in [(15.0, 60.0, 13.5), (60.0, 15.0, 0.0)] {
        let mut scene = Scene::new(amphitheatre(), 1);
        scene.add(along(from), Movement::Walk { to: along(to) }.into());
        scene.set_down();
        run_checked(&mut scene, 1200, |scene| {
            let body = scene.bodies[0];
            let floor = scene.ground.floor_at(body.place(), PlayerRole::Fan).unwrap();
            assert!(body.pose() == 0 && (0..units(0.1)).contains(&(body.elevation() - floor)), "{body:?}");
        });
        assert!((metres(scene.bodies[0].elevation()) - height).abs() < 0.002);
    }
}

#[test]
fn pieces_step_to_the_same_bits_on_the_tiers_and_a_change_keeps_the_terrain() {
    let venue = amphitheatre();
    let lattice = Lattice::new(&venue, venue.zones["lower"].rect);
    let newcomer =
        |(id, place)| Body::arrive(BodyId(id), place).at_elevation(lattice.elevation(place).unwrap());
    let joins = Vec::from_iter((1..).zip(lattice.places().take(2500)).map(newcomer));
    let mut change = venue.without_terrain();
    change.blocks.push(Block {
        rect: Bounds::from_metres([55.0, 40.0, 70.0, 41.0]),
        height: units(4.0),
        underside: 0,
    });
    let [mut whole, mut cut] = [0, 1].map(|_| World::new(venue.clone()));
    for tick in 0..90 {
        let joins = if tick == 0 { &joins[..] } else { &[] };
        let events = Events { joins, venue: (tick == 45).then_some(&change), ..Events::default() };
        assert_eq!(whole.step(events), cut.step_in_pieces(7, events));
    }
    assert_eq!(whole.venue(), &change.on(&venue.terrain));
    assert!(whole.bodies().iter().filter(|body| body.elevation() > units(1.0)).count() > 2000);
}

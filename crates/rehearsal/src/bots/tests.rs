//! Minds in a real world, with no connection between: each sees its place as old as a far player would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::time::Duration;

use glam::Vec2;
use quayside_world::{Body, BodyId, Bounds, Events, Input, InputNumber, Islands, Lattice, Place, World};

use super::behaviour::Behaviour;
use super::role::deal;
use super::steering::point;
use crate::scenario::Scenario;

/// With one crowd, of these keys.
pub fn scenario(crowd: &str) -> Scenario {
    Scenario::parse(Path::new("test.toml"), &format!("duration_s = 60\n[[crowd]]\n{crowd}")).unwrap()
}

struct Stage {
    scenario: Scenario,
    world: World,
    minds: Vec<Behaviour>,
    seen: VecDeque<Vec<Place>>,
    islands: Islands,
    inputs: Vec<(u64, Input)>,
}

impl Stage {
    const TICKS_BEHIND: usize = 8;

    fn new(count: u32, spawn: &str, cues: &str) -> Stage {
        Stage::of(scenario(&format!("count = {count}\nspawn = {spawn}\ncues = [{cues}]")))
    }

    fn of(scenario: Scenario) -> Stage {
        let count = scenario.crowds[0].count;
        let lattice = Lattice::new(&scenario.venue, scenario.crowds[0].spawn);
        let joins: Vec<_> = (0..count)
            .map(BodyId)
            .zip(lattice.places())
            .map(|(id, place)| Body::arrive(id, place).at_elevation(lattice.elevation(place).unwrap()))
            .collect();
        let mut world = World::new(scenario.venue.clone());
        world.step(Events { joins: &joins, ..Events::default() });
        let routes = super::Routes::plan(&scenario).into();
        let minds = deal(&scenario).iter().map(|role| Behaviour::new(&scenario, &routes, role)).collect();
        Stage {
            scenario,
            world,
            minds,
            seen: VecDeque::new(),
            islands: Islands::default(),
            inputs: Vec::new(),
        }
    }

    fn run_to(&mut self, seconds: f64) {
        while (self.world.tick().0 as f64) < seconds * 30.0 {
            self.seen.push_front(self.world.bodies().iter().map(Body::place).collect());
            self.seen.truncate(Stage::TICKS_BEHIND);
            let tick = self.world.tick().next();
            let now = Duration::from_secs(tick.0) / 30;
            let mut inputs = Vec::new();
            for ((body, behaviour), &place) in
                (0..).map(BodyId).zip(&mut self.minds).zip(self.seen.back().unwrap())
            {
                if behaviour.is_cued(now) {
                    behaviour.take_cues(&self.scenario, now, Some(place));
                }
                let z = self.world.bodies()[body.0 as usize].elevation();
                let number = InputNumber(tick.0 as u32);
                inputs.extend(behaviour.decide(now, || Some((place, z))).map(|intent| Input {
                    body,
                    number,
                    intent,
                }));
            }
            let moved = self.world.advance();
            self.islands.observe(tick, moved.bodies(), moved.touches());
            moved.act(Events { inputs: &inputs, ..Events::default() });
            self.inputs.extend(inputs.into_iter().map(|input| (tick.0, input)));
        }
    }

    fn share(&self, test: impl Fn(&Body) -> bool) -> f64 {
        self.world.bodies().iter().filter(|body| test(body)).count() as f64 / self.minds.len() as f64
    }

    fn share_in_islands_of(&self, sizes: std::ops::RangeInclusive<u32>) -> f64 {
        self.share(|body| sizes.contains(&self.islands.of(body.id).map_or(1, |island| island.size)))
    }

    fn island_mates(&self) -> BTreeSet<(usize, usize)> {
        let members: Vec<_> = self.islands.members().collect();
        let pairs = members.iter().flat_map(|a| members.iter().map(move |b| (a, b)));
        pairs.filter(|(a, b)| a.1 == b.1 && a.0 < b.0).map(|(a, b)| (a.0, b.0)).collect()
    }
}

fn velocity(body: &Body) -> Vec2 {
    Vec2::from_slice(&body.velocity())
}

#[track_caller]
fn at_least(least: f64, share: f64) {
    assert!(share >= least, "only {share}");
}

#[test]
fn walkers_find_the_stairs_to_the_top_of_the_amphitheatre() {
    let text = "duration_s = 90\nvenue.file = 'venues/amphitheatre.venue'\n[[crowd]]\ncount = 40\nspawn = 'pit'\n\
                cues = [{ at_s = 0, do = 'walk', to = [72, 75] }]";
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../show.toml");
    let mut stage = Stage::of(Scenario::parse(file.as_ref(), text).unwrap());
    stage.run_to(90.0);
    let goal = Bounds::from_metres([66.0, 70.0, 78.0, 78.0]);
    let astray =
        Vec::from_iter(stage.world.bodies().iter().map(Body::place).filter(|&it| !goal.contains(it)));
    assert_eq!(astray, []);
}

#[test]
fn walkers_find_the_stairs_to_the_floor_over_their_heads_and_back() {
    let text = "duration_s = 120\nvenue.file = 'venues/balcony.venue'\n[[crowd]]\ncount = 40\nspawn = 'arcade'\n\
                cues = [{ at_s = 0, do = 'walk', to = [12, 25], floor = 3.6 }, { at_s = 60, do = 'walk', to = [12, 25] }]";
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../show.toml");
    let mut stage = Stage::of(Scenario::parse(file.as_ref(), text).unwrap());
    // The last to come stand in a queue.
    let goal = Bounds::from_metres([5.0, 18.0, 19.0, 30.0]);
    for (seconds, is_upstairs) in [(59.0, true), (120.0, false)] {
        stage.run_to(seconds);
        let is_astray = |body: &&Body| !goal.contains(body.place()) || (body.elevation() > 0) != is_upstairs;
        let at = |body: &Body| [body.place().x, body.place().y, body.elevation()].map(quayside_world::metres);
        let astray = Vec::from_iter(stage.world.bodies().iter().filter(is_astray).map(at));
        assert!(astray.is_empty(), "at {seconds} s: {astray:?}");
    }
}

#[test]
fn huddlers_pack_into_separate_islands_scatter_and_pack_with_others() {
    let cue = r#"{ at_s = 0, do = "huddle", size = 12, period_s = 6 }"#;
    let mut stage = Stage::new(675, "[60, 80, 90, 110]", cue);
    stage.run_to(9.8);
    at_least(0.75, stage.share_in_islands_of(8..=18));
    let before = stage.island_mates();

    stage.run_to(11.9);
    at_least(0.9, stage.share_in_islands_of(1..=4));

    stage.run_to(15.8);
    at_least(0.75, stage.share_in_islands_of(8..=18));
    assert!(stage.island_mates().intersection(&before).count() < before.len() * 2 / 3);
}

#[test]
fn a_press_forms_one_island() {
    let mut stage = Stage::new(600, "[92, 10, 108, 22]", r#"{ at_s = 0, do = "press", to = [100, 10] }"#);
    stage.run_to(12.0);
    at_least(0.95, stage.islands.largest() as f64 / 600.0);
}

#[test]
fn moshers_run_and_stay_in_their_area() {
    let mut stage =
        Stage::new(100, "[90, 30, 110, 50]", r#"{ at_s = 0, do = "mosh", area = [95, 35, 105, 45] }"#);
    stage.run_to(15.0);
    at_least(0.9, stage.share(|body| Bounds::from_metres([94.0, 34.0, 106.0, 46.0]).contains(body.place())));
    at_least(0.5, stage.share(|body| velocity(body).length() > 1.0));
}

#[test]
fn a_circle_pit_turns_around_an_empty_middle() {
    let cue = r#"{ at_s = 0, do = "circle", centre = [100, 40], radius = 6 }"#;
    let mut stage = Stage::new(100, "[90, 30, 110, 50]", cue);
    stage.run_to(15.0);
    let out = |body: &Body| point(body.place()) - Vec2::new(100.0, 40.0);
    at_least(0.9, stage.share(|body| (4.0..8.0).contains(&out(body).length())));
    at_least(0.9, stage.share(|body| out(body).normalize().perp_dot(velocity(body)) > 1.5));
}

#[test]
fn a_walker_gets_there_and_stops_and_then_wanders_off() {
    let cues = r#"{ at_s = 0, do = "walk", to = [110, 40] }, { at_s = 20, do = "wander", area = "plaza" }"#;
    let mut stage = Stage::new(1, "[99, 39, 101, 41]", cues);
    stage.run_to(19.0);
    let body = stage.world.bodies()[0];
    assert!(point(body.place()).distance(Vec2::new(110.0, 40.0)) < 0.5 && velocity(&body).length() < 0.05);

    stage.run_to(200.0);
    assert!(stage.scenario.venue.zones["plaza"].rect.contains(stage.world.bodies()[0].place()));
}

#[test]
fn everyone_jumps_on_the_beat_and_the_mean_rate_is_kept() {
    let cues = r#"{ at_s = 0, do = "jump", bpm = 120 }, { at_s = 0, do = "shove", per_s = 1 },
        { at_s = 10, do = "rate", inputs_per_s = 30 }"#;
    let mut stage = Stage::new(200, r#""plaza""#, cues);
    stage.run_to(10.0);
    let mut jumps = BTreeMap::new();
    for (tick, _) in stage.inputs.iter().filter(|(_, input)| input.intent.jumps()) {
        *jumps.entry(*tick).or_insert(0) += 1;
    }
    assert_eq!(jumps, (1..=20).map(|beat| (beat * 15, 200)).collect());
    assert!((19_700..20_300).contains(&stage.inputs.len()));
    assert!((1800..2200).contains(&stage.inputs.iter().filter(|(_, input)| input.intent.shoves()).count()));

    stage.run_to(15.0);
    at_least(0.995, stage.inputs.iter().filter(|(tick, _)| *tick > 300).count() as f64 / 30_000.0);
}

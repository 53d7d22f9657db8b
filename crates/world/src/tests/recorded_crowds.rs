//! The cases of `crowd-data/README.md`, each held to its band. Run with `--nocapture` for the figures.

use crate::scenes::{self, GATE_LINE, Movement, Row, Scene, quantile};
use crate::{Body, Bounds, Place, Stance, metres};

fn rows(csv: &str) -> Vec<Vec<f64>> {
    csv.lines().skip(1).map(|line| line.split(',').map(|cell| cell.parse().unwrap()).collect()).collect()
}

#[track_caller]
fn assert_within(what: &str, value: f64, [low, high]: [f64; 2]) {
    println!("{what}: {value:.3}");
    assert!((low..=high).contains(&value), "{what} is {value}, outside {low} to {high}");
}

fn distance(a: &Body, b: &Body) -> f64 {
    metres(a.place().x - b.place().x).hypot(metres(a.place().y - b.place().y))
}

/// When forward speed, by central differences, first reaches 0.2 m/s.
fn onset(path: &[f64]) -> f64 {
    let speeds: Vec<f64> = path.windows(3).map(|three| (three[2] - three[0]) * 15.0).collect();
    let after = speeds.iter().position(|&speed| speed >= 0.2).expect("the shove arrives");
    (after as f64 + 1.0 - (speeds[after] - 0.2) / (speeds[after] - speeds[after - 1])) / 30.0
}

fn assert_shove_travels(mut row: Row) {
    let states = row.paths(2.5);
    let path = |person: usize| states.iter().map(|row| metres(row[person].place().x)).collect::<Vec<_>>();
    let wave = (path(4)[0] - path(1)[0]) / (onset(&path(4)) - onset(&path(1)));
    assert_within("the shove's speed", wave, [1.5, 4.0]);
    for person in 1..5 {
        assert_within("travel", quantile(path(person), 1.0) - path(person)[0], [0.3, 0.9]);
    }
    assert!(row.scene.bodies.iter().all(|body| body.velocity()[0] < 0.05), "everyone has stopped");
}

#[test]
fn a_shove_travels_through_the_row_of_five_as_through_people() {
    let recorded = rows(include_str!("../../../../crowd-data/push-row-open.csv"));
    let starts: Vec<f64> = recorded.iter().filter(|row| row[1] == 0.0).map(|row| row[2]).collect();
    assert_shove_travels(Row::pushed(&starts, None, 0.48));
}

#[test]
fn a_shove_travels_through_rows_that_were_not_recorded() {
    assert_shove_travels(Row::pushed(&[0.0, 0.45, 0.9, 1.35, 1.8], None, 0.6));
    assert_shove_travels(Row::pushed(&[0.0, 0.33, 0.66, 0.99, 1.32], None, 0.55));
}

struct Passage {
    /// When each was through, in seconds.
    times: Vec<f64>,
    densities: Vec<f64>,
    speeds: Vec<f64>,
}

impl Passage {
    /// Measured as the recording was: in the box, from 10 to 30 s, with speeds over 0.4 s.
    fn of(mut scene: Scene) -> Passage {
        let [x, y] = GATE_LINE;
        let packed = Bounds::from_metres([x - 1.0, y + 0.5, x + 1.0, y + 1.5]);
        let (mut passage, mut states) =
            (Passage { times: vec![], densities: vec![], speeds: vec![] }, vec![]);
        while passage.times.len() < scene.bodies.len() {
            scene.step();
            states.push(scene.bodies.clone());
            let seconds = states.len() as f64 / 30.0;
            assert!(seconds < passage.times.last().unwrap_or(&0.0) + 30.0, "the gate is jammed");
            let through = scene.bodies.iter().filter(|body| metres(body.place().y) < y - 0.6).count();
            passage.times.resize(through.max(passage.times.len()), seconds);
            if let (10.0..30.0, [.., before, _, _, _, _, _, middle, _, _, _, _, _, after]) =
                (seconds, &states[..])
            {
                passage.densities.push(scene.density(packed));
                let inside = (0..middle.len()).filter(|&i| packed.contains(middle[i].place()));
                passage.speeds.extend(inside.map(|i| distance(&before[i], &after[i]) / 0.4));
            }
        }
        passage
    }

    fn flow(&self) -> f64 {
        (self.times.len() - 1) as f64 / (self.times[self.times.len() - 1] - self.times[0])
    }

    fn density(&self) -> f64 {
        self.densities.iter().sum::<f64>() / self.densities.len() as f64
    }

    fn assert_believable(self) {
        let wait = quantile(self.times.windows(2).map(|two| two[1] - two[0]), 1.0);
        println!("flow: {:.2} a second, longest wait: {wait:.1} s", self.flow());
        assert_within("density", self.density(), [6.0, 8.5]);
        assert_within("speed, 99th percentile", quantile(self.speeds, 0.99), [0.0, 0.6]);
    }
}

fn recorded_starts() -> Vec<[f64; 2]> {
    let recorded = rows(include_str!("../../../../crowd-data/entrance-gate.csv"));
    recorded.iter().filter(|row| row[1] == 0.0).map(|row| [row[2], row[3]]).collect()
}

#[test]
fn the_crowd_before_the_gate_is_as_dense_and_as_calm_as_the_recorded_one() {
    let mut starts = recorded_starts();
    for seed in 0..5 {
        // Other builds in the same places.
        starts.rotate_left(7);
        Passage::of(scenes::entrance_gate(&starts, 0.5, seed)).assert_believable();
    }
}

#[test]
fn a_wider_gate_lets_more_through() {
    let starts: Vec<_> =
        (0..165).map(|i| [f64::from(i % 11) * 0.5 - 2.5, f64::from(i / 11) * 0.5 + 0.5]).collect();
    let flows =
        [0.5, 0.7, 0.9, 1.2].map(|width| Passage::of(scenes::entrance_gate(&starts, width, 1)).flow());
    println!("flows: {flows:.2?}");
    assert!(flows.is_sorted());
}

#[test]
fn a_gate_does_not_jam_for_good_when_everyone_presses() {
    let mut scene = scenes::entrance_gate(&recorded_starts(), 0.5, 1);
    let to = Place::from_metres(GATE_LINE[0], GATE_LINE[1] - 0.15);
    scene.roles.fill(Movement::Enter { to, stance: Stance::Press }.into());
    let passage = Passage::of(scene);
    assert_within("keen flow", passage.flow(), [1.0, 1.3]);
    assert_within("keen density", passage.density(), [7.0, 8.5]);
}

#[test]
fn a_pit_that_presses_on_the_stage_is_a_crush_but_not_a_disaster() {
    let mut scene = scenes::pressing_on_stage(8000);
    scene.pack();
    let middle = metres(scene.venue.size.x) / 2.0;
    for _ in 0..3 {
        scene.run(5.0);
        let patch = |y: u8| {
            Bounds::from_metres([middle - 3.0, 10.0 + f64::from(y), middle + 3.0, 13.0 + f64::from(y)])
        };
        assert_within("density", quantile((0..25).map(|y| scene.density(patch(y))), 1.0), [9.0, 11.0]);
        let front = Bounds::from_metres([middle - 5.0, 10.5, middle + 5.0, 11.0]);
        assert_within("newtons a metre", scene.load_across(front), [1000.0, 5000.0]);
        assert_within("overlap, 99th percentile", quantile(scene.overlaps(), 0.99), [0.0, 0.06]);
    }
}

#[test]
fn a_chest_gives_under_300_newtons_and_stiffens() {
    let give = |newtons| {
        let mut row = Row::new(&[0.0, 0.3], Some(0.0), newtons);
        row.paths(0.6);
        quantile(row.scene.overlaps(), 1.0)
    };
    assert_within("give", give(300.0), [0.02, 0.06]);
    assert!(give(900.0) < 2.0 * give(300.0));
}

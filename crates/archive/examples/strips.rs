//! How long a replay's tick takes on so many threads, as the feed and the broadcast step it:
//! `cargo run --release -p quayside-archive --example strips -- BODIES THREADS...`. Two fifths of the crowd press on a stage.

use std::time::{Duration, Instant};

use quayside_archive::{Replayer, Task, Threads};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Bounds, Place, Tick, Venue};

const TICKS: u32 = 60;

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number")));
    let (&bodies, threads) = numbers.split_first().expect("a number of bodies");
    let side = (bodies as f64).sqrt();
    let [pit, plaza] = [[0.25, 0.01, 0.75, 0.2], [0.01, 0.25, 0.99, 0.85]]
        .map(|it| Bounds::from_metres(it.map(|at| at * side)));
    let mut scene = Scene::new(Venue::hall(Place::from_metres(side, side), Default::default()), 7);
    scene.fill(pit, bodies * 2 / 5, Movement::Press { to: Place::from_metres(side / 2.0, 0.0) }.into());
    scene.fill(plaza, bodies * 3 / 5, Movement::Wander { area: plaza }.into());
    scene.run(3.0);

    let checkpoint = Checkpoint::opening(scene.venue.clone()).into();
    let start = FullCheckpoint { checkpoint, lots: vec![(LotId(0), scene.bodies.clone().into())] };
    let inputs = Vec::from_iter((0..TICKS).map(|_| {
        scene.step();
        scene.inputs().to_vec()
    }));
    for &most in threads {
        let (mut replayer, mut times) =
            (Replayer::new(&start).on(Threads { most, bodies_each: 1, run }), Vec::new());
        for (tick, inputs) in (1..).map(Tick).zip(&inputs) {
            let began = Instant::now();
            replayer.step(&TickEvents { tick, ..TickEvents::default() }, inputs).expect("it has no rules");
            times.push(began.elapsed());
        }
        let mean = times.iter().sum::<Duration>() / TICKS;
        println!("{bodies} bodies on {most} threads: {mean:.1?} a tick, to {:?}", replayer.world().digest());
    }
}

fn run(tasks: Vec<Task>) {
    std::thread::scope(|scope| tasks.into_iter().for_each(|task| _ = scope.spawn(task)));
}

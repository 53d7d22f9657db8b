//! What a broadcast costs its writer, how large it is, and how truly it is drawn:
//! `cargo run --release -p quayside-archive --example broadcast -- [BODIES] [FOLDER]`.
//!
//! Half of the crowd presses, jumps, shoves and moshes in the pit, and half walks about. With a folder it also writes the
//! files there, for `web/test/broadcast.timed.ts`.

#[path = "../src/broadcast/tests/screen.rs"]
mod screen;

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use quayside_archive::Replayer;
use quayside_archive::broadcast::{Bill, Camera, Take};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::Numbering;
use quayside_wire::broadcast::{Aliases, Clip, VenuePlan};
use quayside_world::scenes::{Movement, Scene, quantile};
use quayside_world::{Bounds, Place, PlayerRole, Tick, Venue};

const SECONDS: usize = 40;
const LAST: Tick = Tick(30 * SECONDS as u64);

fn main() -> std::io::Result<()> {
    let bodies = std::env::args().nth(1).map_or(40_000, |it| it.parse().expect("a number of bodies"));
    let (mut scene, numbering) = (show(bodies), Numbering::new(b"secret", []));
    let checkpoint = Checkpoint::opening(scene.venue.clone()).into();
    let start = FullCheckpoint { checkpoint, lots: vec![(LotId(0), scene.bodies.clone().into())] };
    let bill = Bill::new(Default::default(), &[], Some(numbering));
    let (mut bare, mut camera) =
        (Replayer::new(&start), Camera::new(Replayer::new(&start), bill, [].into(), Tick(0)));
    let (mut stepping, mut filming, mut truth) = (Duration::ZERO, Duration::ZERO, Vec::new());
    for tick in Tick(1).through(LAST) {
        scene.step();
        let (events, began) = (TickEvents { tick, ..TickEvents::default() }, Instant::now());
        bare.step(&events, scene.inputs()).expect("it has no rules");
        let stepped = Instant::now();
        camera.step(&events, scene.inputs()).expect("nothing has been announced");
        (stepping, filming) = (stepping + (stepped - began), filming + stepped.elapsed());
        truth.extend(
            (tick > Tick(60) && tick.0.is_multiple_of(7)).then(|| (tick, bare.world().bodies().to_vec())),
        );
    }
    camera.confirm(LAST, bare.world().digest()).expect("both have stepped alike");
    let takes = Vec::from_iter(std::iter::from_fn(|| camera.poll_take()));

    let (mut screen, aliases) = (screen::Screen::default(), Aliases::new(&numbering));
    let files = Vec::from_iter(takes.iter().flat_map(|take| &take.files).map(|(file, _)| file));
    files.iter().for_each(|file| _ = screen.play(file));
    let errors =
        Vec::from_iter(truth.iter().flat_map(|(tick, bodies)| screen.errors(*tick, bodies, &aliases)));
    let [median, p99] =
        [0.5, 0.99].map(|share| 100.0 * quantile(errors.iter().copied().map(f64::from), share));
    let [stepping, filming] = [stepping, filming].map(|all| all.as_secs_f64() * 1000.0 / LAST.0 as f64);
    let reel = Vec::from_iter(files[SECONDS - 10..].iter().map(|file| file.len() / 1000));
    println!("{bodies} bodies: {filming:.2} ms a tick, of which {stepping:.2} is the step");
    println!("the clips of a reel, in kB: {reel:?}");
    println!("drawn within {median:.0} cm at the median, and {p99:.0} cm at p99");
    std::env::args_os().nth(2).map_or(Ok(()), |folder| write(Path::new(&folder), &takes))
}

fn show(bodies: usize) -> Scene {
    let [pit, plaza, mosh] = [[70.0, 10.0, 130.0, 70.0], [1.0, 75.0, 199.0, 159.0], [80.0, 40.0, 96.0, 56.0]]
        .map(Bounds::from_metres);
    let (mut scene, stage) = (Scene::new(Venue::plaza(), 7), Place::from_metres(100.0, 10.0));
    scene.fill(pit, bodies / 2, Movement::Press { to: stage }.into());
    scene.cue(0.7, 1, |role| role.jumps_a_minute = 128);
    scene.cue(0.1, 2, |role| role.shoves_a_minute = 30);
    scene.cue(0.005, 3, |role| role.movement = Movement::Surf { to: stage });
    let moshers = scene.roles.iter_mut().zip(&scene.bodies).filter(|(_, body)| mosh.contains(body.place()));
    moshers.for_each(|(role, _)| role.movement = Movement::Mosh { area: mosh });
    scene.fill(plaza, bodies / 2, Movement::Wander { area: plaza }.into());
    scene.bodies.iter_mut().take(5).for_each(|body| *body = body.in_role(PlayerRole::Performer));
    scene.run(20.0);
    scene
}

fn write(folder: &Path, takes: &[Take]) -> std::io::Result<()> {
    ["clips", "venues"].iter().try_for_each(|inner| fs::create_dir_all(folder.join(inner)))?;
    for (last, (clip, venue)) in takes.iter().filter_map(|take| Some((take.last, take.files.as_ref()?))) {
        fs::write(folder.join(Clip::file_name(None, last)), clip)?;
        fs::write(folder.join(VenuePlan::file_name(venue.hash)), &venue.bytes)?;
    }
    let shows = format!(r#"[{{"after": 0, "through": {}, "time_ms": 0}}]"#, LAST.0);
    fs::write(folder.join("index.json"), format!(r#"{{"format": 1, "shows": {shows}}}"#))
}

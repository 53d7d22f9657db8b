//! What the view costs, with 1,000 bodies and with 40,000 that all walk: `cargo bench -p quayside-client --bench view`.
//!
//! It prints the median of each in milliseconds. A frame includes the copy that `Client::view` makes for its caller.
//! With `QUAYSIDE_CROWDS=FOLDER` it also records each crowd there, for `tools/time-client.mjs`.

use std::time::{Duration, Instant};

use quayside_client::{ClipDecoder, DrawnBody, LiveView, Moment};
use quayside_wire::broadcast::{Clip, Showing};
use quayside_wire::{Code, CrowdEncoder, NEAREST, Record, Size, Tier, View};
use quayside_world::scenes;

const FARTHER_IN_A_TICK: usize = 34;

fn main() {
    for count in [1_000, 40_000] {
        let (mut crowd, mut view) = (scenes::wandering(count), LiveView::default());
        let (mut encoder, mut decoder) = (CrowdEncoder::default(), ClipDecoder::default());
        let (mut ticks, mut frames, mut bodies) = (Vec::new(), Vec::new(), Vec::<DrawnBody>::new());
        let mut recording = Vec::<u8>::new();
        view.set_venue(&crowd.venue);
        view.set_body(crowd.bodies[0].id);
        for nth in 0..900 {
            crowd.step();
            let (tick, now) = (crowd.tick, crowd.tick.0 as f64 + 5.0);
            let coded = encoder.encode(tick, Vec::from_iter(crowd.bodies.iter().map(Record::of)).iter());
            let piece =
                coded.map(|it| Showing { tick, piece: it.bytes(Code::Key).to_vec(), fine: Vec::new() });
            if let Some(Showing { piece, .. }) = &piece {
                recording.extend([tick.0 as u32, piece.len() as u32].map(u32::to_le_bytes).as_flattened());
                recording.extend(piece);
            }
            let clip = Clip { showings: piece.into_iter().collect(), ..Clip::default() };
            let showings = decoder.showings(&clip).expect("it has just been encoded");
            let shown = |skipped, count| {
                crowd.bodies.iter().skip(skipped).take(count).map(|it| (View::of(it), Size::of(it)))
            };

            let began = Instant::now();
            view.see(
                now,
                tick,
                Tier::Own { last_input: crowd.bodies[0].last_input() },
                shown(0, 1 + NEAREST),
            );
            view.see(
                now,
                tick,
                Tier::Farther,
                shown(1 + NEAREST + nth % 6 * FARTHER_IN_A_TICK, FARTHER_IN_A_TICK),
            );
            showings.into_iter().for_each(|showing| view.add(showing));
            ticks.push(began.elapsed());
            for now in [now, now + 0.5] {
                let began = Instant::now();
                bodies.clear();
                bodies.extend(view.draw(Moment::of_a_player(now, Duration::from_millis(300))));
                frames.push(began.elapsed());
            }
        }
        if let Ok(folder) = std::env::var("QUAYSIDE_CROWDS") {
            std::fs::write(format!("{folder}/{count}.bin"), recording).expect("the folder can be written");
        }
        let [tick, frame] = [ticks, frames].map(|mut all| {
            let mut later = all.split_off(all.len() / 2);
            later.sort();
            later[later.len() / 2].as_secs_f64() * 1e3
        });
        println!("{} bodies: {tick:.3} to take a tick, {frame:.3} to draw a frame", bodies.len());
    }
}

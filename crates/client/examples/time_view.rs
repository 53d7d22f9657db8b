//! Times the view against a real venue, for `web/test/view.timed.ts`, which says what it prints:
//! `time_view GATE CERTIFICATE_HASH TICKET`.

use std::collections::HashMap;
use std::error::Error;
use std::time::{Duration, Instant};

use quayside_client::transport::Trust;
use quayside_client::world::{Intent, Stance};
use quayside_client::{Client, DrawnBody};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, gate, hash, ticket] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: time_view GATE CERTIFICATE_HASH TICKET".into());
    };
    let client = Client::join(&[gate], &Trust::Pinned(vec![hash.parse()?]), ticket).await?;
    client.watch_crowd(true);
    let (start, mut bodies, mut last) = (Instant::now(), Vec::<DrawnBody>::new(), HashMap::new());
    for frame in 0..2_400 {
        std::thread::sleep(Duration::from_millis(16));
        let began = Instant::now();
        client.view(began, &mut bodies);
        let cost = began.elapsed();
        let mut longest = 0f32;
        for &DrawnBody { id, metres: [x, y, z], .. } in &bodies {
            if let Some(([x0, y0, z0], _)) =
                last.insert(id, ([x, y, z], frame)).filter(|it| it.1 + 1 == frame)
            {
                longest = longest.max((x - x0).hypot(y - y0).hypot(z - z0));
            }
        }
        let ([x, _, z], count) = (bodies.first().map_or([0.0; 3], |it| it.metres), bodies.len());
        println!("{} {} {x} {z} {count} {longest}", (began - start).as_secs_f64(), cost.as_secs_f64());
        if frame % 200 == 100 || frame % 200 == 110 {
            drop(client.act(if frame % 200 == 100 {
                Intent::new(Stance::Walk, 0, 70).and_jump()
            } else {
                Intent::default()
            }));
        }
    }
    Ok(client.leave().await?)
}

use std::time::{Duration, Instant};

use quayside_transport::{ConnectionId, Event, Hub, Identity, MAX_WEBSOCKET_BYTES};

use crate::{FRAME_BYTES, Options, Rota, WARM_UP, cpu_time, histogram, resident_kb, spread_ms, wall_micros};

pub fn run(options: &Options) -> std::io::Result<()> {
    let identity = Identity::self_signed();
    let (mut hub, address) = Hub::listening(([127, 0, 0, 1], 0).into(), &identity, Box::new(|_| None))?;
    hub.use_own_data_path(!options.quinn);
    let idle_kb = resident_kb();
    let players = options.start_players(address, identity.hash())?;

    let mut places: Vec<Option<ConnectionId>> = vec![None; options.players / options.per_connection];
    let (started, mut rota, mut turns, mut warm) = (Instant::now(), Rota::default(), histogram(), None);
    while started.elapsed() < WARM_UP + options.measured() {
        // As a busy gate does.
        std::thread::sleep(hub.patience().min(Duration::from_millis(1)));
        let turn_began = cpu_time();
        hub.wait(Duration::ZERO)?;
        seat(&mut hub, &mut places, options);
        send_frames(&mut hub, &places, rota.due(started.elapsed(), options.players, 30), options);
        if started.elapsed() > WARM_UP {
            warm.get_or_insert(turn_began);
            turns += (cpu_time() - turn_began).as_micros() as u64;
        }
    }
    let cores = (cpu_time() - warm.unwrap_or_default()).div_duration_f64(options.measured());
    let (players_a_core, kb) = (options.players as f64 / cores, (resident_kb() - idle_kb) / places.len());
    println!(
        "gate: {players_a_core:.0} players a core, {kb} KB a connection, a turn's CPU {}",
        spread_ms(&turns)
    );
    players.into_iter().try_for_each(|mut process| process.wait().map(drop))
}

fn seat(hub: &mut Hub, places: &mut [Option<ConnectionId>], options: &Options) {
    let mut changes = Vec::new();
    hub.receive(|id, event| match event {
        Event::Opened => changes.push((None, Some(id))),
        Event::Closed(_) => changes.push((Some(id), None)),
        Event::Message(..) => {}
    });
    for (from, to) in changes {
        to.inspect(|&id| hub.admit(id, options.per_connection as u32));
        places.iter_mut().find(|place| **place == from).into_iter().for_each(|place| *place = to);
    }
}

/// The frames of those who share a connection go together.
fn send_frames(
    hub: &mut Hub,
    places: &[Option<ConnectionId>],
    due: impl Iterator<Item = usize>,
    options: &Options,
) {
    let most = if options.websocket { MAX_WEBSOCKET_BYTES / FRAME_BYTES } else { 1 };
    let mut frame = [0; FRAME_BYTES];
    frame[..8].copy_from_slice(&wall_micros().to_le_bytes());
    let due: Vec<_> = due.filter_map(|player| *places.get(player / options.per_connection)?).collect();
    for together in due.chunk_by(|a, b| a == b).flat_map(|same| same.chunks(most)) {
        hub.send(together[0], &frame.repeat(together.len()));
    }
    hub.flush();
}

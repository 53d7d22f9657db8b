use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quayside_transport::{CertificateHash, ConnectionId, Event, Hub, MAX_DATAGRAM_BYTES, Trust};

use crate::{FRAME_BYTES, INPUT_BYTES, Options, Rota, WARM_UP, cpu_time, histogram, spread_ms, wall_micros};

pub fn run(options: &Options, gate: SocketAddr, hash: CertificateHash) -> std::io::Result<()> {
    let players = options.players / options.processes;
    let mut hub = Hub::dialling(&Trust::Pinned(vec![hash]))?;
    hub.use_own_data_path(options.lean_players);
    if options.browsers_acks {
        hub.acknowledge_as_browsers_do();
    }
    let dial = |hub: &mut Hub| -> std::io::Result<ConnectionId> {
        let id = hub.dial(&gate.into(), options.transport())?;
        hub.admit(id, options.per_connection as u32);
        Ok(id)
    };
    let started = Instant::now();
    let mut ids =
        (0..players / options.per_connection).map(|_| dial(&mut hub)).collect::<Result<Vec<_>, _>>()?;

    let (mut rota, mut ages, mut warm, mut last_opened) =
        (Rota::default(), histogram(), None, Duration::ZERO);
    // It ends a little before the gate does.
    let (midway, measured) =
        (WARM_UP + options.measured() / 2, options.measured() - Duration::from_millis(500));
    let mut stampede = (0..if options.stampede { ids.len() } else { 0 }).step_by(2);
    while started.elapsed() < WARM_UP + measured {
        std::thread::sleep(hub.patience().min(Duration::from_millis(1)));
        hub.wait(Duration::ZERO)?;
        hub.receive(|_, event| match event {
            Event::Opened => last_opened = started.elapsed(),
            Event::Message(frames, _) if warm.is_some() => {
                let sent = u64::from_le_bytes(*frames.first_chunk().expect("a frame starts with the time"));
                let age = wall_micros().saturating_sub(sent);
                (0..frames.len() / FRAME_BYTES).for_each(|_| ages += age);
            }
            Event::Message(..) => {}
            Event::Closed(ending) => eprintln!("a connection ended: {ending}"),
        });
        let due = rota.due(started.elapsed(), players, options.inputs_per_s);
        let due: Vec<_> = due.filter_map(|player| ids.get(player / options.per_connection)).collect();
        for together in
            due.chunk_by(|a, b| a == b).flat_map(|same| same.chunks(MAX_DATAGRAM_BYTES / INPUT_BYTES))
        {
            hub.send(*together[0], &[0; MAX_DATAGRAM_BYTES][..together.len() * INPUT_BYTES]);
        }
        // A few in each turn, or this process would be the one to keep frames waiting.
        for place in stampede.by_ref().take(if started.elapsed() > midway { 10 } else { 0 }) {
            hub.close(ids[place], "coming back");
            ids[place] = dial(&mut hub)?;
        }
        hub.flush();
        warm = warm.or((started.elapsed() > WARM_UP).then(cpu_time));
    }

    let players_a_core = players as f64 / (cpu_time() - warm.unwrap_or_default()).div_duration_f64(measured);
    let arrived = 100.0 * ages.len() as f64 / (players as f64 * 30.0 * measured.as_secs_f64());
    println!("players: {players_a_core:.0} a core, {arrived:.1}% of frames, their age {}", spread_ms(&ages));
    if options.stampede {
        println!("players: all were back after {:.2} s", last_opened.saturating_sub(midway).as_secs_f64());
    }
    Ok(())
}

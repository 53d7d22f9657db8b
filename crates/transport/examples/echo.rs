//! A stand-in for a gate, against which a browser's QUIC can be tried. web/test/quic.test.ts does that.
//!
//! It prints its port and its certificate's hash, admits everyone, and sends each 30 frames a second. A frame starts with
//! its number, and how many connections are on our own data path, in four bytes each. Every message is sent back, but
//! `close` closes the connection. It prints why peers have left, and ends when its standard input does.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use quayside_transport::{Event, Hub, Identity, MAX_DATAGRAM_BYTES};

fn main() -> io::Result<()> {
    let identity = Identity::self_signed();
    let (mut hub, address) = Hub::listening(([127, 0, 0, 1], 0).into(), &identity, Box::new(|_| None))?;
    println!("{} {}", address.port(), identity.hash());
    let input = std::thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));

    let (mut players, mut frames, mut next_frame) = (BTreeSet::new(), 0u32, Instant::now());
    while !input.is_finished() {
        hub.wait(next_frame.saturating_duration_since(Instant::now()))?;
        let mut messages = Vec::new();
        hub.receive(|id, event| match event {
            Event::Opened => {}
            Event::Message(message, _) => {
                players.insert(id);
                messages.push((id, message.to_vec()));
            }
            Event::Closed(ending) => {
                players.remove(&id);
                println!("left: {ending}");
            }
        });
        for (id, message) in messages {
            hub.admit(id, 1);
            if message == b"close" { hub.close(id, "as you wish") } else { hub.send(id, &message) }
        }
        if Instant::now() >= next_frame {
            (frames, next_frame) = (frames + 1, Instant::now() + Duration::from_millis(33));
            let mut frame =
                [frames, hub.connections_on_own_data_path() as u32].map(u32::to_be_bytes).concat();
            frame.resize(MAX_DATAGRAM_BYTES, 0);
            players.iter().for_each(|&id| hub.send(id, &frame));
        }
        hub.flush();
    }
    Ok(())
}

//! What those who have shown no ticket can take from the players.

use std::time::Duration;

use super::pair::Pair;
use crate::{Event, Transport};

const BOTH: [Transport; 2] = [Transport::WebTransport, Transport::WebSocket];

/// Each stranger's message is made to cost a millisecond. A busy computer only fits fewer of them into a turn.
#[test]
fn strangers_are_served_after_the_players_and_for_two_milliseconds_of_a_turn_in_all() {
    let mut pair = Pair::new();
    // As a gate's thread does.
    pair.gate.hub.keep_slices_within(Duration::from_millis(4));
    let (player, _) = pair.admit(Transport::WebSocket);
    let strangers = Vec::from_iter(BOTH.repeat(6).into_iter().map(|transport| pair.connect(transport).0));
    let mut heard = 0;
    pair.run_until(|pair| {
        strangers.iter().for_each(|&stranger| pair.players.hub.send(stranger, b"stranger"));
        pair.players.hub.send(player, b"player");
        pair.players.hub.flush();
        std::thread::sleep(Duration::from_millis(5));
        pair.gate.hub.wait(Duration::ZERO).unwrap();
        let mut served = Vec::new();
        pair.gate.hub.receive(|id, event| match event {
            Event::Message(b"stranger", _) if served.last() != Some(&id) => {
                served.push(id);
                std::thread::sleep(Duration::from_millis(1));
            }
            Event::Message(b"player", _) => assert_eq!(served, [], "a player has waited behind strangers"),
            _ => {}
        });
        assert!(served.len() <= 2, "{} strangers in one turn", served.len());
        heard += served.len();
        // A slow computer may take so long that they are sent away.
        heard >= 12 || !pair.players.closed.is_empty()
    });
}

/// The limit is the whole process's, so the test runs itself in another.
#[cfg(target_os = "linux")]
#[test]
fn a_gate_takes_websockets_again_once_it_has_files_and_strangers_cannot_use_them_up() {
    use std::net::TcpStream;

    use rustix::process::{Resource, Rlimit, setrlimit};

    if std::env::var_os("QUAYSIDE_TEST_ALONE").is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        let output = alone.arg("again_once_it_has_files").env("QUAYSIDE_TEST_ALONE", "1").output().unwrap();
        return assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
    let mut pair = Pair::new();
    setrlimit(Resource::Nofile, Rlimit { current: Some(256), maximum: Some(256) }).unwrap();
    let _caller = TcpStream::connect(pair.address).unwrap();
    let files = Vec::from_iter(std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()));
    (0..10).for_each(|_| pair.gate.turn());
    assert_eq!(pair.gate.hub.connections(), 0, "it has no file for the caller");
    drop(files);
    pair.run_until(|pair| pair.gate.hub.connections() == 1);

    // The callers' own ends take 120 files, and the gate may take at most 102 for one network.
    let flood = (0..120).map(|_| (TcpStream::connect(pair.address).unwrap(), pair.gate.turn()));
    let _flood = Vec::from_iter(flood);
    assert!(pair.gate.hub.connections() <= 104, "{}", pair.gate.hub.connections());
}

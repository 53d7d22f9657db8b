//! What a stranger sends to a gate's port, over real sockets: as TCP, and as a UDP packet.

#![no_main]

use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use quayside_transport::{Hub, Identity};

const UPGRADE: &[u8] = b"GET /play HTTP/1.1\r\nSec-WebSocket-Key: a\r\n\r\n";

static GATE: LazyLock<Mutex<(Hub, SocketAddr, UdpSocket)>> = LazyLock::new(|| {
    let here = ([127, 0, 0, 1], 0).into();
    let (hub, address) = Hub::listening(here, &Identity::self_signed(), Box::new(|_| None)).unwrap();
    Mutex::new((hub, address, UdpSocket::bind(here).unwrap()))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&how, bytes)) = input.split_first() else { return };
    let (hub, address, udp) = &mut *GATE.lock().unwrap();
    let mut turn = || {
        hub.wait(Duration::ZERO).unwrap();
        hub.receive(|_, _| {});
        hub.flush();
    };
    if how % 3 == 0 {
        // QUIC ignores a first packet that is shorter than this.
        let _ = udp.send_to(&[bytes, &[0; 1_200]].concat(), *address);
    } else {
        let mut tcp = TcpStream::connect(*address).unwrap();
        // Closing then resets it, so that millions of runs do not use up the ports.
        socket2::SockRef::from(&tcp).set_linger(Some(Duration::ZERO)).unwrap();
        tcp.set_nodelay(true).unwrap();
        turn();
        let (first, second) = bytes.split_at(usize::from(how).min(bytes.len()));
        for piece in [&[if how % 3 == 1 { UPGRADE } else { b"" }, first].concat(), second] {
            let _ = tcp.write_all(piece);
            turn();
        }
    }
    turn();
});

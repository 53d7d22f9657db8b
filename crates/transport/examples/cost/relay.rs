//! A bad path for UDP, under QUIC, so that congestion control feels it.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

#[derive(Clone, Copy, clap::Args)]
pub struct Path {
    /// Puts a relay between each process of players and the gate.
    #[arg(long)]
    round_trip_ms: Option<u64>,
    /// The share of packets that the relay loses, each way.
    #[arg(long, default_value_t = 0.0, requires = "round_trip_ms")]
    loss: f64,
    /// What the relay can carry each way. The rest waits in a queue without end.
    #[arg(long, requires = "round_trip_ms")]
    kbit_per_s: Option<u64>,
}

impl Path {
    pub fn one_way(self) -> Duration {
        Duration::from_millis(self.round_trip_ms.unwrap_or(0)) / 2
    }

    /// Returns the address to dial in place of the gate's.
    pub fn relay_to(self, gate: SocketAddr) -> io::Result<SocketAddr> {
        if self.round_trip_ms.is_none() {
            return Ok(gate);
        }
        let delay = self.one_way();
        let (near, far) = (UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?);
        let address = near.local_addr()?;
        let (player, gate) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::from(gate)));
        self.carry(delay, (near.try_clone()?, player.clone()), (far.try_clone()?, gate.clone()));
        self.carry(delay, (far, gate), (near, player));
        Ok(address)
    }

    fn carry(self, delay: Duration, (inlet, source): Side, (outlet, destination): Side) {
        let (enter, queue) = mpsc::channel();
        thread::spawn(move || {
            let (mut buffer, mut free_at) = ([0; 1_500], Instant::now());
            while let Ok((length, from)) = inlet.recv_from(&mut buffer) {
                source.get_or_init(|| from);
                let micros = self.kbit_per_s.map_or(0, |rate| 8_000 * length as u64 / rate);
                free_at = free_at.max(Instant::now()) + Duration::from_micros(micros);
                if fastrand::f64() >= self.loss {
                    let _ = enter.send((free_at + delay, buffer[..length].to_vec()));
                }
            }
        });
        thread::spawn(move || {
            for (due, packet) in queue {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let _ = outlet.send_to(&packet, destination.wait());
            }
        });
    }
}

/// A socket, and who is at the other end of it.
type Side = (UdpSocket, Arc<OnceLock<SocketAddr>>);

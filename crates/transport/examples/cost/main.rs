//! What a player's connection costs each end, and how fresh its frames are, without the rest of the venue.
//!
//! A stand-in for a gate sends every player 30 frames a second, spread over the tick. The players run in
//! other processes. Cores are CPU time, so the figures hold up fairly well on a busy computer.

mod gate;
mod players;
mod relay;

use std::net::SocketAddr;
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use clap::Parser;
use hdrhistogram::Histogram;
use quayside_transport::{CertificateHash, Transport};
use rustix::time::{ClockId, clock_gettime};

const FRAME_BYTES: usize = 1_100;
const INPUT_BYTES: usize = 40;
const WARM_UP: Duration = Duration::from_secs(4);

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 2_000)]
    players: usize,
    #[arg(long, default_value_t = 1)]
    per_connection: usize,
    // Gains about 40,000 players for a core with 500 to a connection, against 7,240 with 100 over
    // WebTransport. Off, because real players use WebTransport first. Turn it on to cost the fallback, or
    // shared connections. See journal/the-cost-of-a-packet.md.
    #[arg(long, conflicts_with = "round_trip_ms")]
    websocket: bool,
    // Gains the figure to compare with: a gate costs about half as much again. Off, because gates use their own data
    // path. Turn it on to cost players with other ciphers. See journal/own-data-path.md.
    /// The gate leaves its connections with quinn.
    #[arg(long)]
    quinn: bool,
    // These two make the players a load generator's: cheaper, and with a browser's number of packets. Off, because the
    // Rust client is neither. Turn them on to cost bots, or a gate that serves browsers. See journal/own-data-path.md.
    /// The players use our own data path too.
    #[arg(long)]
    lean_players: bool,
    /// The players acknowledge as often as browsers do.
    #[arg(long)]
    browsers_acks: bool,
    #[arg(long, default_value_t = 20)]
    inputs_per_s: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Over how many processes the players are spread.
    #[arg(long, default_value_t = 2)]
    processes: usize,
    // Gains a figure for reconnecting: 1,000 were back in 1.6 to 2.4 s. Off, because it spoils the steady
    // cost. Turn it on after a change to handshakes. See journal/the-cost-of-a-packet.md.
    /// Half of the connections are dropped and dialled again at once, in the middle of the run.
    #[arg(long)]
    stampede: bool,
    #[command(flatten)]
    path: relay::Path,
    /// Given to the players' processes.
    #[arg(long, hide = true)]
    gate: Option<SocketAddr>,
    #[arg(long, hide = true)]
    hash: Option<CertificateHash>,
}

impl Options {
    fn transport(&self) -> Transport {
        if self.websocket { Transport::WebSocket } else { Transport::WebTransport }
    }

    fn measured(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }

    fn start_players(&self, gate: SocketAddr, hash: CertificateHash) -> std::io::Result<Vec<Child>> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).args([
            "--gate",
            &gate.to_string(),
            "--hash",
            &hash.to_string(),
        ]);
        (0..self.processes).map(|_| command.spawn()).collect()
    }
}

fn main() -> std::io::Result<()> {
    let options = Options::parse();
    match options.gate.zip(options.hash) {
        Some((gate, hash)) => players::run(&options, options.path.relay_to(gate)?, hash),
        None => gate::run(&options),
    }
}

/// Hands out turns so that each of `count` gets `per_second`, evenly.
#[derive(Default)]
struct Rota {
    given: u64,
}

impl Rota {
    fn due(
        &mut self,
        elapsed: Duration,
        count: usize,
        per_second: u32,
    ) -> impl Iterator<Item = usize> + use<> {
        let until = (elapsed.as_secs_f64() * f64::from(per_second) * count as f64) as u64;
        (std::mem::replace(&mut self.given, until)..until).map(move |turn| turn as usize % count)
    }
}

fn wall_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_micros() as u64
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn resident_kb() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    field.and_then(|kb| kb.parse().ok()).unwrap_or(0)
}

fn histogram() -> Histogram<u64> {
    Histogram::new(3).expect("three digits are allowed")
}

fn spread_ms(micros: &Histogram<u64>) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| micros.value_at_quantile(share) as f64 / 1e3);
    format!("{p50:.1} / {p99:.1} / {max:.1} ms")
}

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use quayside_client::transport::{Route, Transport};
use quayside_host::clock::wall_time;
use quayside_host::keys::certificate;
use quayside_host::{Config, keys, misuse};
use quayside_rehearsal::bots::{Fed, Performance, Witnesses};
use quayside_rehearsal::feeding::Feeding;
use quayside_rehearsal::scenario::Scenario;
use quayside_wire::Time;

use crate::progress::Progress;

/// Plays a scenario's crowd, or a part of it, against a running cluster, and writes down what it saw.
///
/// It causes no faults. To split a crowd over machines, give each the same scenario, configuration and
/// --start, and a --part of its own. With as many parts as gates, each part plays through the gate that
/// comes at that place in the configuration.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayside bots scenarios/club.toml --config show/cluster.toml --out run/bots"
)]
pub struct Options {
    /// The scenario file
    #[arg(value_name = "FILE")]
    scenario: PathBuf,
    /// The cluster's configuration file. Its keys' folder must hold the key that signs tickets
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The folder for the record
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When the script begins, in microseconds since 1970, as `date +%s%6N` prints [default: in 2 s]
    #[arg(long, value_name = "MICROS")]
    start: Option<u64>,
    /// Instead of the scenario's
    #[arg(long)]
    seed: Option<u64>,
    /// Which part of the crowd to play, from 0
    #[arg(long, value_name = "I", default_value_t = 0, requires = "start")]
    part: u32,
    /// How many parts there are
    #[arg(long, value_name = "N", default_value = "1", requires = "start")]
    of: NonZero<u32>,
    /// Lets this many players share a connection
    #[arg(long, value_name = "K", default_value = "1")]
    players_per_connection: NonZero<u16>,
    /// The gates on this machine, by their places in the configuration, from 0
    #[arg(long, value_name = "I,...", value_delimiter = ',')]
    near_gates: Vec<usize>,
    /// With a part for each gate: where each of those listens. Each then makes all connections to its gate, and plays everyone who moves there
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    handover: Vec<String>,
    /// In place of --players-per-connection, for connections to any other gate
    #[arg(long, value_name = "K")]
    players_per_far_connection: Option<NonZero<u16>>,
    /// Takes this many players, from all gates, out of the other parts and gives them to the last --witness-parts
    #[arg(long, value_name = "N", default_value_t = 0, requires = "witness_parts")]
    witnesses: u32,
    /// How many of the parts play only witnesses
    #[arg(long, value_name = "N")]
    witness_parts: Option<NonZero<u32>>,
    /// Only this many players go through gates. The last --fed-parts play the others, through the configuration's feeders
    #[arg(long, value_name = "N", requires = "fed_parts")]
    connected: Option<u32>,
    /// How many of the parts play only those who are not connected
    #[arg(long, value_name = "N", requires = "connected")]
    fed_parts: Option<NonZero<u32>>,
    /// [default: webtransport, or websocket for shared connections, whose packets it can send together]
    #[arg(long, value_parser = ["webtransport", "websocket"])]
    transport: Option<String>,
    /// [default: by the number of players]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        quayside_host::process::start_again_with_huge_pages();
        let performance = self.performance()?;
        let cannot_write =
            || misuse!("cannot make the folder {}; name another with --out", self.out.display());
        std::fs::create_dir_all(&self.out).with_context(cannot_write)?;

        let mut progress = Progress::new();
        let record = performance.play(|elapsed, record| progress.show(|| record.headline(elapsed)))?;
        drop(progress);
        let path = record.save(&self.out)?;
        println!("{}\nThe record is {}", record.summary(performance.scenario.warmup), path.display());
        // Whatever the record shows, the verdict is the checker's to give.
        Ok(ExitCode::SUCCESS)
    }

    fn performance(&self) -> anyhow::Result<Performance> {
        if self.part >= self.of.get() {
            return Err(
                misuse!("--part counts from 0, so make it less than --of, which is {}", self.of).into()
            );
        }
        let witnesses =
            Witnesses { players: self.witnesses, parts: self.witness_parts.map_or(0, NonZero::get) };
        let fed_parts = self.fed_parts.map_or(0, NonZero::get);
        if witnesses.parts.saturating_add(fed_parts) >= self.of.get() {
            let parts =
                if fed_parts > 0 { "--fed-parts and --witness-parts together" } else { "--witness-parts" };
            return Err(misuse!("make {parts} less than --of, which counts them too").into());
        }
        let scenario = Scenario::load(&self.scenario).map_err(|error| misuse!("{error}"))?;
        let config = Config::load(&self.config)?;
        let fed = Feeding::new(&scenario, self.connected)?.map(|feeding| Fed { feeding, parts: fed_parts });
        if fed.is_none() && fed_parts > 0 {
            return Err(
                misuse!("--connected leaves nobody for --fed-parts; lower it, or leave both out").into()
            );
        }
        let is_fed = fed.is_some_and(|fed| fed.has_part(self.part, self.of));
        let posts = Vec::from_iter(config.gates_that_feed(is_fed));
        let gates = posts.iter().map(|(_, address)| route(address)).collect::<anyhow::Result<Vec<_>>>()?;
        if gates.is_empty() {
            let gate = if is_fed { "gate with `is_feeder = true`" } else { "gate" };
            return Err(misuse!("{} has no {gate}; add one under [parts]", self.config.display()).into());
        }
        if ![0, gates.len()].contains(&self.handover.len()) {
            return Err(misuse!("give --handover one address for each of the {} gates", gates.len()).into());
        }
        let transport =
            |name| if name == "websocket" { Transport::WebSocket } else { Transport::WebTransport };
        Ok(Performance {
            routes: quayside_rehearsal::bots::Routes::plan(&scenario).into(),
            scenario: Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario },
            gates,
            gate_threads: posts.iter().map(|(gate, _)| config.parts[gate].threads).collect(),
            trust: certificate::trust(&config)?,
            issuer: keys::ticket_issuer(&config)?,
            start: self.start.map_or(wall_time() + Duration::from_secs(2), Time),
            part: self.part,
            of: self.of,
            players_per_connection: self.players_per_connection,
            far_sharing: self.players_per_far_connection.map(|players| (self.near_gates.clone(), players)),
            handover: self.handover.iter().map(|it| Ok(route(it)?.address)).collect::<anyhow::Result<_>>()?,
            transport: self.transport.as_deref().map(transport),
            witnesses,
            fed,
            threads: self.threads,
        })
    }
}

fn route(address: &str) -> anyhow::Result<Route> {
    Route::resolve(address)
        .with_context(|| misuse!("cannot find the gate {address}; check its name in the configuration"))
}

mod board;
mod visit;

use std::io::{Write, stdout};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_host::clock::wall_time;
use quayside_host::keys::certificate;
use quayside_host::{Config, http, keys, misuse};
use quayside_wire::{Area, PlayerId, Profile, Ticket};
use quayside_world::PlayerRole;

use self::board::{Board, Outcomes};
use self::visit::Outcome;

/// The name of the visit that has a body. The others are named for their gates.
const PLAYER: &str = "player";
const TICKETS_LAST: Duration = Duration::from_secs(120);

/// Visits the venue as its audience does: as a spectator through each gate, and as a player, whose input must become final.
///
/// Exits 1 if any visit fails. A venue that is full, or closed on purpose, is well. Run it outside the cluster's
/// network, so that it meets the same names, firewalls and certificates as players.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside probe --config show/cluster.toml
  quayside probe --config show/cluster.toml --listen 127.0.0.1:7402")]
pub struct Options {
    /// The cluster's configuration file. It is read again for each round
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Go on visiting, and serve the outcomes to Prometheus at http://ADDRESS/metrics
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// How long to rest between two rounds of the gates
    #[arg(long, value_name = "SECONDS", default_value_t = 10, requires = "listen", value_parser = clap::value_parser!(u32).range(1..))]
    every_s: u32,
    /// How often to come as a player, while that succeeds. Others see the body, and the history keeps it
    #[arg(long, value_name = "SECONDS", default_value_t = 600, requires = "listen")]
    play_every_s: u32,
    /// The venue's zone in which that body appears [default: anywhere]
    #[arg(long, value_name = "NAME", conflicts_with = "tickets")]
    zone: Option<String>,
    /// Sign no tickets with keys/tickets.key, but read them from this folder in each round: a fan's from the file
    /// `player`, and different spectators' from `gate-0` and so on
    #[arg(long, value_name = "DIR")]
    tickets: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let board = Arc::<Board>::default();
        if let Some(address) = self.listen {
            let listener =
                TcpListener::bind(address).with_context(|| misuse!("cannot listen at {address}"))?;
            http::serve(listener, None, None, board.clone())?;
        }
        let outcomes = self.round(true)?;
        outcomes.iter().try_for_each(|(visit, it)| writeln!(stdout(), "{visit:<10} {}", it.describe()))?;
        if self.listen.is_some() {
            self.go_on(&board, outcomes);
        }
        Ok(if outcomes.values().all(Outcome::is_well) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn go_on(&self, board: &Board, mut last: Outcomes) -> ! {
        let mut played = Instant::now();
        loop {
            board.show(&last);
            thread::sleep(Duration::from_secs(self.every_s.into()));
            let plays = !last[PLAYER].is_well() || played.elapsed().as_secs() >= self.play_every_s.into();
            if plays {
                played = Instant::now();
            }
            let failed = |error| Outcomes::from([(PLAYER.into(), Outcome::Failed(format!("{error:#}")))]);
            let mut outcomes = self.round(plays).unwrap_or_else(failed);
            outcomes.entry(PLAYER.into()).or_insert_with(|| last[PLAYER].clone());
            for (visit, outcome) in &outcomes {
                if last.get(visit).is_none_or(Outcome::is_well) != outcome.is_well() {
                    tracing::warn!(visit, "{}", outcome.describe());
                }
            }
            last = outcomes;
        }
    }

    /// Makes all the visits at once.
    fn round(&self, plays: bool) -> anyhow::Result<Outcomes> {
        let config = Config::load(&self.config)?;
        let (trust, gates) = (
            &certificate::players_trust(&config)?,
            &Vec::from_iter(config.gates().map(|(_, address)| address)),
        );
        thread::scope(|scope| {
            let mut visits = Vec::new();
            for (gate, address) in config.gates() {
                let ticket = self.ticket(&config, &gate.to_string(), PlayerRole::Spectator)?;
                visits.push((gate.to_string(), scope.spawn(move || visit::watch(address, trust, &ticket))));
            }
            if plays {
                let ticket = self.ticket(&config, PLAYER, PlayerRole::Fan)?;
                visits.push((PLAYER.into(), scope.spawn(move || visit::play(gates, trust, &ticket))));
            }
            Ok(visits
                .into_iter()
                .map(|(name, visit)| (name, visit.join().expect("no visit panics")))
                .collect())
        })
    }

    fn ticket(&self, config: &Config, visit: &str, role: PlayerRole) -> anyhow::Result<String> {
        if let Some(path) = self.tickets.as_ref().map(|folder| folder.join(visit)) {
            let text = keys::read_text(&path)
                .with_context(|| misuse!("cannot read a ticket from {}", path.display()))?;
            return Ok(text.trim().into());
        }
        let mut profile = Profile::new(role, "probe", "")?;
        profile.login = Some(format!("quayside-probe:{visit}").parse()?);
        let area = self.zone.clone().filter(|_| visit == PLAYER).map_or(Area::Anywhere, Area::Zone);
        let ticket = Ticket { profile, ..Ticket::new(PlayerId(0), area, wall_time() + TICKETS_LAST) };
        Ok(keys::ticket_issuer(config)?.issue(&ticket))
    }
}

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_server::recorder::wall_time;
use quayside_server::{Config, keys};
use quayside_wire::{Area, PlayerId, Ticket};

/// Prints a ticket, or several, one a line.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside ticket --config show/cluster.toml --player 7 --zone pit")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The player's number. The same number comes back to the same body
    #[arg(long, value_name = "NUMBER", default_value_t = 1)]
    player: u64,
    /// Also for the players that follow, this many in all
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: usize,
    /// The zone in which the player comes in [default: anywhere]
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// How long it can be used to come in
    #[arg(long, value_name = "SECONDS", default_value_t = 24 * 3600)]
    valid_s: u32,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let issuer = keys::ticket_issuer(&Config::load(&self.config)?)?;
        let area = self.zone.map_or(Area::Anywhere, Area::Zone);
        let expires = wall_time() + Duration::from_secs(self.valid_s.into());
        for player in (self.player..=u64::MAX).take(self.count).map(PlayerId) {
            writeln!(stdout(), "{}", issuer.issue(&Ticket { player, area: area.clone(), expires }))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

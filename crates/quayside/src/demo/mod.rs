mod crowd;
mod set;

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use quayside_server::config::{Ports, Size};
use quayside_server::launcher::{Home, Interrupt, Launcher, Supervisor};
use quayside_server::{Config, Operator, keys, misuse};

use self::crowd::Crowd;
use self::set::Set;
use crate::console::Live;
use crate::progress::Progress;
use crate::site::{BoxOffice, LOOPBACK, Pages, Site};
use crate::status::Survey;

/// Cluster and bots together leave about half of the computer to the browser.
const PLAYERS_PER_CORE: u32 = 250;
const MOST_PLAYERS_UNASKED: u32 = 4_000;
/// Long enough to see the show go on without it.
const KILLED_FOR: Duration = Duration::from_secs(10);

/// Starts a local cluster and a crowd of bots sized to this computer, and prints the address to open.
///
/// Ctrl-C stops all of it. The world is kept in a temporary folder, which is then removed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside demo --players 2000")]
pub struct Options {
    /// How many bots to bring [default: by the number of cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(0..=40_000))]
    players: Option<u32>,
    /// How many sim nodes to run [default: by the number of bots]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=400))]
    nodes: Option<u16>,
    /// The pages' port, or 0 for any [default: 8080 if it is free]
    #[arg(long)]
    port: Option<u16>,
    /// Serve the pages from this folder, not those built into the program
    #[arg(long, value_name = "DIR")]
    pages: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let pages = Pages { front: "/venue/", folder: self.pages.clone() };
        if !pages.are_built() {
            return Err(misuse!("{}", Pages::NOT_BUILT).into());
        }
        let site = Site::bind(LOOPBACK, self.port)?;
        let interrupt = Interrupt::catch()?;
        let folder = tempfile::Builder::new().prefix("quayside-demo-").tempdir()?;
        let home = Home(folder.path().into());
        let _lock = home.occupy()?;
        let set = Set { players: self.players.unwrap_or_else(players_for_this_computer) };
        let config = self.plan(&home, set.players)?;
        let operator = Operator::new(config.clone())?;
        let (kills, victims) = mpsc::sync_channel(16);
        let site = site.with(Live::new(operator.clone(), Some(kills)));
        let address = site.with(BoxOffice::new(&config, set.landing())?).with(pages).open()?;

        println!(
            "Starting {} processes and {} bots, in {}.",
            config.parts.len(),
            set.players,
            home.0.display()
        );
        println!("\n    Open {address}\n");
        println!("The console is at {address}/console/#{}\nCtrl-C stops everything.", operator.token);
        let parts = Vec::from_iter(config.parts.keys().copied());
        let launcher = Launcher::new(&std::env::current_exe()?, config, home.clone());
        let (mut supervisor, mut crowd) = (Supervisor::new(launcher, parts), Crowd::new(set, home));
        let mut progress = Progress::new();
        while !interrupt.has_come() {
            victims.try_iter().for_each(|part| supervisor.knock_out(part, KILLED_FOR));
            supervisor.tend()?.iter().for_each(|news| progress.say(news));
            crowd.tend()?;
            progress.show(|| Survey::take(&operator).summary());
            thread::sleep(Duration::from_millis(100));
        }
        progress.say("Stopping.");
        drop(crowd);
        supervisor.launcher.stop();
        Ok(ExitCode::SUCCESS)
    }

    fn plan(&self, home: &Home, players: u32) -> anyhow::Result<Config> {
        let nodes = self.nodes.unwrap_or(4 + (players / 1_000) as u16);
        let size = Size::for_this_computer(nodes, players);
        let mut config = Config::new(home.config(), size.layout());
        config.place(size, Ports::local())?;
        config.save()?;
        keys::make_missing(&config)?;
        Ok(config)
    }
}

fn players_for_this_computer() -> u32 {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    (cores as u32 * PLAYERS_PER_CORE).min(MOST_PLAYERS_UNASKED)
}

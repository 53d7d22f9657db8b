mod crowd;
mod encore;
mod script;
mod set_list;
mod stage;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use quayside_host::config::{Broadcast, Ports, Size, StorePlace};
use quayside_host::home::Home;
use quayside_host::keys::certificate;
use quayside_host::process::THIS_PROGRAM;
use quayside_host::{Config, keys, misuse};
use quayside_operations::launcher::{Interrupt, Launcher, Supervisor};
use quayside_server::Operator;
use quayside_store::archive::broadcast::Outlet;
use quayside_world::{Venue, VenueFile};

use self::crowd::{Crowd, VENUE_FILE};
use self::script::Script;
use self::stage::Stage;
use crate::console::Live;
use crate::progress::Progress;
use crate::site::{BoxOffice, BroadcastFolder, LOOPBACK, Pages, Scenery, Site};
use crate::status::Survey;
use crate::watch_page;

/// The broadcast's folder, in the world's.
const BROADCAST: &str = "broadcast";
/// Cluster and bots together leave about half of the computer to the browser.
const PLAYERS_PER_CORE: u32 = 400;
const MOST_PLAYERS_UNASKED: u32 = 5_000;
/// For that many players. A smaller computer's crowd gets smaller lots, so that its pit is cut among nodes too.
const BODIES_PER_NODE: u32 = 1_500;
/// Long enough to see the show go on without it.
const KILLED_FOR: Duration = Duration::from_secs(10);

/// Starts a local cluster with a band and a crowd of bots sized to this computer, and prints the address to open.
///
/// Ctrl-C stops all of it. The world is kept in a temporary folder, which is then removed.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayside demo --players 2000\n  quayside demo --venue venues/amphitheatre.venue --listen 192.168.1.20"
)]
pub struct Options {
    /// How many bots to bring, the band included; with 0 there is no show [default: by the number of cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(0..=40_000))]
    players: Option<u32>,
    /// How many sim nodes to run [default: by the number of bots]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=400))]
    nodes: Option<u16>,
    /// The venue: from `venue import`, or written like a scenario's [venue] table [default: Quayside Plaza]
    #[arg(long, value_name = "FILE")]
    venue: Option<PathBuf>,
    /// Let others in at this address of this computer, such as a phone on the same network. Anyone who can reach
    /// it can join, as a performer too. The console stays on loopback
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// The pages' port, or 0 for any [default: 8080 if it is free]
    #[arg(long)]
    port: Option<u16>,
    /// Serve the pages from this folder, not those built into the program
    #[arg(long, value_name = "DIR")]
    pages: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let pages = || Pages { front: "/venue/", folder: self.pages.clone() };
        if !pages().are_built() {
            return Err(misuse!("{}", Pages::NOT_BUILT).into());
        }
        let (site, outer_site) = (Site::bind(LOOPBACK, self.port)?, self.bind_outer_site()?);
        let interrupt = Interrupt::catch()?;
        let folder = tempfile::Builder::new().prefix("quayside-demo-").tempdir()?;
        let home = Home(folder.path().into());
        let _lock = home.occupy()?;
        let (venue, stage) = self.build_venue(&home)?;
        let script = Script { players: self.players.unwrap_or_else(players_for_this_computer), stage };
        let middle = script.middle(&venue);
        let config = self.plan(&home, venue, script.players)?;
        let operator = Operator::new(config.clone())?;
        let broadcast = home.0.join(BROADCAST);
        watch_page::copy(&pages(), &home.0, &Outlet::open(&StorePlace::Folder(broadcast.clone()))?)?;
        let open = |site: Site| {
            let box_office = BoxOffice::new(&config)?.with_entrances(script.landing(), script.microphone());
            let site = site.with(BroadcastFolder(broadcast.clone()));
            site.with(box_office.with_broadcast(BroadcastFolder::PAGE))
                .with(Scenery::in_world(&home.0))
                .with(pages())
                .open()
        };
        let (kills, victims) = mpsc::sync_channel(16);
        let address = open(site.with(Live::new(operator.clone(), Some(kills))))?;

        let (processes, bots) = (config.parts.len(), script.players);
        println!("Starting {processes} processes and {bots} bots, in {}.", home.0.display());
        println!("\n    Open {address}\n");
        if let Some(site) = outer_site {
            // A browser offers WebTransport only to a page that came over TLS, or from its own computer.
            let address = open(site.secured(certificate::web_tls(&config)?))?;
            println!("On a phone, open {address} and accept its self-signed certificate.");
        }
        println!("The console is at {address}/console/#{}", operator.token);
        println!("The broadcast is at {address}{}\nCtrl-C stops everything.", BroadcastFolder::PAGE);
        let parts = Vec::from_iter(config.parts.keys().copied());
        let launcher = Launcher::new(THIS_PROGRAM.as_ref(), config, home.clone());
        let mut supervisor = Supervisor::new(launcher, parts);
        let mut crowd = Crowd::new(script, middle, home, operator.clone());
        let mut progress = Progress::new();
        while !interrupt.has_come() {
            victims.try_iter().for_each(|part| supervisor.knock_out(part, KILLED_FOR));
            supervisor.tend()?.iter().for_each(|news| progress.say(news));
            crowd.tend()?;
            progress.show(|| Survey::take(&operator).summary());
            thread::sleep(Duration::from_millis(200));
        }
        progress.say("Stopping.");
        drop(crowd);
        supervisor.launcher.stop();
        Ok(ExitCode::SUCCESS)
    }

    fn bind_outer_site(&self) -> anyhow::Result<Option<Site>> {
        match self.listen {
            Some(ip) if ip.to_canonical().is_unspecified() => {
                Err(misuse!("players are sent to --listen, so give one address of this computer, not {ip}")
                    .into())
            }
            Some(ip) if ip != LOOPBACK => Site::bind(ip, self.port).map(Some),
            _ => Ok(None),
        }
    }

    /// Leaves it where the bots and the page will look for it.
    fn build_venue(&self, home: &Home) -> anyhow::Result<(Venue, Stage)> {
        let plaza = || Ok(VenueFile { venue: Venue::plaza(), scenery: None });
        let mut file = self.venue.as_deref().map_or_else(plaza, crate::venue::read)?;
        let stage = Stage::set_up(&mut file.venue);
        file.scenery.iter().try_for_each(|glb| Scenery::in_world(&home.0).keep(glb))?;
        fs::write(home.0.join(VENUE_FILE), file.to_toml())?;
        Ok((file.venue, stage))
    }

    fn plan(&self, home: &Home, venue: Venue, players: u32) -> anyhow::Result<Config> {
        let nodes = self.nodes.unwrap_or(4 + (players / 1_000) as u16);
        let size = Size::for_this_computer(nodes, players);
        let mut config = Config { venue, ..Config::new(home.config(), size.layout()) };
        let topics = Broadcast::usual_topics().into_iter().chain(["announcement".into()]).collect();
        config.broadcast = Some(Broadcast { to: BROADCAST.into(), topics });
        if self.players.is_none() {
            config.bodies_per_node = NonZero::new((players * BODIES_PER_NODE / MOST_PLAYERS_UNASKED) as u16);
        }
        config.place(size, Ports::local())?;
        for public in config.parts.values_mut().filter_map(|post| post.public.as_mut()) {
            let port = public.parse::<SocketAddr>()?.port();
            *public = SocketAddr::new(self.listen.unwrap_or(LOOPBACK), port).to_string();
        }
        config.save()?;
        keys::make_missing(&config)?;
        Ok(config)
    }
}

fn players_for_this_computer() -> u32 {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    (cores as u32 * PLAYERS_PER_CORE).min(MOST_PLAYERS_UNASKED)
}

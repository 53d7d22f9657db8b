use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_client::transport::Trust;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::{Ports, Size, StorePlace};
use quayside_host::home::Home;
use quayside_host::keys::certificate;
use quayside_host::process::THIS_PROGRAM;
use quayside_host::{Config, keys, misuse};
use quayside_operations::change::{Agent, SWITCHED, start_again};
use quayside_operations::launcher::{Interrupt, Launcher, Signal, Supervisor};
use quayside_server::Operator;
use quayside_store::archive::History;
use quayside_store::generation;
use quayside_world::Venue;

use crate::console::{self, Live};
use crate::progress::Progress;
use crate::site::{BoxOffice, LOOPBACK, Pages, Scenery, Site};
use crate::sizing::Sizing;
use crate::status::Survey;

const ROUND: Duration = Duration::from_millis(100);
const ROUNDS_PER_SURVEY: u32 = 10;

/// Starts a cluster on this computer, each part its own process, and stays in front.
///
/// Ctrl-C stops all of it. The same DIR continues the same world, with any number of nodes.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside up --nodes 4 --data show")]
pub struct Options {
    #[command(flatten)]
    sizing: Sizing,
    /// The folder that holds the world, its configuration, keys and logs
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How many players to size the gates and a new world's log for
    #[arg(long, value_name = "N", default_value_t = 800)]
    players: u32,
    /// Refuse joins past this many bodies
    #[arg(long, value_name = "N")]
    capacity: Option<u32>,
    /// A new world's venue: from `venue import`, or written like a scenario's [venue] table [default: Quayside Plaza]
    #[arg(long, value_name = "FILE")]
    venue: Option<PathBuf>,
    /// The address at which gates wait for players. Inner ports stay on loopback
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    listen: IpAddr,
    /// The first gate's port; the other gates take the next ones [default: as last time, or any free]
    #[arg(long)]
    port: Option<u16>,
    /// The port of the console and of the venue's page, on loopback [default: any free]
    #[arg(long, value_name = "PORT", default_value_t = 0, hide_default_value = true)]
    console_port: u16,
    // Gains a fault that lasts. Off, because a show should mend itself. Turn it on to watch the venue go on
    // without a part, or to start parts by hand. No gain was measured, and the journal has no page on it.
    /// Leave a part that dies dead
    #[arg(long)]
    no_restart: bool,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        anyhow::ensure!(
            !self.listen.to_canonical().is_unspecified(),
            misuse!(
                "players are sent to --listen, so give one address of this computer, not {}",
                self.listen
            )
        );
        crate::logging::never_block()?;
        let home = Home(self.data.clone());
        let lock = home.changes().exists().then(|| home.occupy()).transpose()?;
        if let Some(program) = Agent::recover(&home, &home.config())? {
            return Err(start_again(&program, &[]));
        }
        generation::check_is_current(&home)?;
        let _lock = lock.map_or_else(|| home.occupy(), Ok)?;
        home.check_no_part_runs()?;
        // After a switch the file is the change's, and the console stays where it was.
        let kept_port = std::env::var(SWITCHED).ok().and_then(|port| port.parse().ok());
        let config = if kept_port.is_some() { Config::load(&home.config())? } else { self.prepare(&home)? };
        let operator = Operator::new(config.clone())?;
        // Its port was free for a moment. If another program has taken it, the show must still go on.
        let kept =
            kept_port.map(|port| Site::bind(LOOPBACK, Some(port)).or_else(|_| Site::bind(LOOPBACK, Some(0))));
        let mut site = kept
            .unwrap_or_else(|| Site::bind(LOOPBACK, Some(self.console_port)))?
            .with(Live::new(operator.clone(), None));
        // An operator with a login service of their own may have left no key here to issue tickets with.
        let issues_tickets = keys::ticket_issuer(&config).is_ok();
        if issues_tickets {
            site = site.with(BoxOffice::new(&config)?.only_for_the_operator(&operator.token));
        }
        let address = site.with(Scenery::in_world(&home.0)).with(console::pages(None)).open()?;
        let has_pages = console::pages(None).are_built();
        if !has_pages {
            eprintln!("{}", Pages::NOT_BUILT);
        }
        let console = console::link(&address, Some(&operator.token));
        let page = (issues_tickets && has_pages).then(|| console.replace("/console/", "/venue/"));
        let mut progress = Progress::new();
        progress.print(&introduction(&config, &home, page, &console)?);

        let interrupt = Interrupt::catch()?;
        let parts = Vec::from_iter(config.parts.keys().copied());
        let mut supervisor = Supervisor::new(Launcher::new(THIS_PROGRAM.as_ref(), config, home), parts);
        let mut agent = Agent::start(&mut supervisor.launcher, None, crate::BUILD, false)?;
        supervisor.restarts_the_dead = !self.no_restart;
        for round in (0..ROUNDS_PER_SURVEY).cycle().take_while(|_| !interrupt.has_come()) {
            supervisor.tend()?.iter().for_each(|news| progress.say(news));
            if let Some(program) = agent.attend(&mut supervisor, ROUND)? {
                drop(progress);
                let port = address.rsplit(':').next().unwrap_or_default();
                return Err(start_again(&program, &agent.environment(port)));
            }
            if round == 0 && !agent.is_changing() {
                progress.show(|| Survey::take(&operator).summary());
            }
        }
        progress.say("Stopping.");
        supervisor.launcher.store_the_last_ticks(Signal::INT).iter().for_each(|news| progress.say(news));
        supervisor.launcher.stop();
        Ok(ExitCode::SUCCESS)
    }

    fn prepare(&self, home: &Home) -> anyhow::Result<Config> {
        let config = self.plan(home)?;
        check_has_disks(&config, home)?;
        config.save()?;
        keys::make_missing(&config).map(|()| config)
    }

    fn plan(&self, home: &Home) -> anyhow::Result<Config> {
        let size = self.sizing.or(Size::for_this_computer(self.sizing.nodes(), self.players));
        let venue = self.read_venue(home)?;
        let mut config = match home.config().exists() {
            true => Config::load(&home.config())?,
            false => Config {
                venue: venue.clone().unwrap_or_else(Venue::plaza),
                ..Config::new(home.config(), size.layout())
            },
        };
        if venue.is_some_and(|venue| venue != config.venue) {
            return Err(misuse!(
                "{} holds a world that opened in another venue; leave out --venue, or give a new --data",
                home.0.display()
            )
            .into());
        }
        if config.parts.values().any(|post| post.host() != "127.0.0.1") {
            let (file, data) = (config.path.display(), home.0.display());
            return Err(misuse!(
                "{file} has its parts on hosts of their own, and `up` would write this computer's addresses over \
                 them. Start each machine with `quayside run --machine`, or give another --data. To have the \
                 world in {data} on this computer from now on, write 127.0.0.1 for every host in that file"
            )
            .into());
        }
        config.capacity = self.capacity.or(config.capacity);
        config.supervisors =
            [(MachineId(0), config.supervisors.values().next().cloned().unwrap_or_default())].into();
        config.place(
            Size { machines: size.machines.max(config.layout.replicas.into()), ..size },
            Ports::local(),
        )?;
        for (part, post) in &mut config.parts {
            if let (Address::Gate(gate), Some(public)) = (part, &mut post.public) {
                let free = public.parse::<SocketAddr>()?.port();
                let port = self.port.map_or(free, |first| first.saturating_add(gate.0));
                *public = SocketAddr::new(self.listen, port).to_string();
            }
        }
        Ok(config)
    }

    /// Keeps its scenery in the world's folder.
    fn read_venue(&self, home: &Home) -> anyhow::Result<Option<Venue>> {
        let Some(path) = &self.venue else { return Ok(None) };
        let file = crate::venue::read(path)?;
        file.scenery.iter().try_for_each(|glb| Scenery::in_world(&home.0).keep(glb))?;
        Ok(Some(file.venue))
    }
}

/// With no disks a new world would open, and then be refused by the store. One that is away is not waited for.
fn check_has_disks(config: &Config, home: &Home) -> anyhow::Result<()> {
    let (place, has_files) =
        (StorePlace::of(config)?, |part| home.disk(part).read_dir().is_ok_and(|it| it.count() > 0));
    if config.parts.keys().copied().any(has_files) {
        return Ok(());
    }
    let Ok(Some(claim)) = History::open(&place).and_then(|history| history.claim()) else { return Ok(()) };
    let data = home.0.display();
    Err(misuse!(
        "{place} holds the history of {claim}, and {data} has no disks of it, so this would be a new world. To go on \
         with that one, run `quayside restore --store {place} --data {data} --take-over`. A new one needs a `store` \
         of its own"
    )
    .into())
}

fn introduction(config: &Config, home: &Home, page: Option<String>, console: &str) -> anyhow::Result<String> {
    let (parts, machines) = (config.parts.len(), config.machines().len());
    let mut lines = vec![format!("Starting {parts} parts on {machines} labelled machines.")];
    for (gate, public) in config.gates() {
        lines.push(format!("  {gate}  {public}"));
        if quayside_host::listen::public(public, &None)?.0.iter().any(IpAddr::is_unspecified) {
            lines.push(
                "          This computer does not have that address, so it must be forwarded here, as by NAT.".into(),
            );
        }
    }
    if let Trust::Pinned(hashes) = certificate::trust(config)? {
        lines.extend(hashes.iter().map(|hash| format!("  SHA-256 {hash} of the gates' certificate")));
    }
    lines.push(format!("  tickets quayside ticket --config {} --player 1", config.path.display()));
    lines.extend(page.map(|page| format!("  play    {page}")));
    lines.push(format!("  console {console}"));
    lines.push(format!("  status  quayside status --config {}", config.path.display()));
    lines.push(format!("  logs    {}", home.logs().display()));
    lines.push("Ctrl-C stops everything.".into());
    Ok(lines.join("\n"))
}

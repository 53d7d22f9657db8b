use std::path::PathBuf;
use std::process::ExitCode;

use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::Size;
use quayside_host::misuse;
use quayside_rehearsal::feeding::Feeding;
use quayside_rehearsal::fleet::{Machines, Plan, Share};
use quayside_rehearsal::manifest::RunFolder;
use quayside_rehearsal::scenario::Scenario;
use quayside_wire::Time;

use crate::progress::Progress;
use crate::sizing::{Sizing, hosts_of, zone_of_each};

/// Plays a scenario, with its faults, on many machines, and checks every promise.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayside fleet plan scenarios/club.toml --hosts a,b,c,d,e,f,g --nodes 8 --out plan\n  \
                        quayside fleet play plan --machine 0 --start 1800000000 --out run    # on each, with its number"
)]
pub struct Options {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    #[command(
        after_help = "Example:\n  quayside fleet plan scenarios/club.toml --hosts a,b,c,d,e,f,g --nodes 8 --out plan"
    )]
    Plan(PlanOptions),
    #[command(after_help = "Example:\n  quayside fleet play plan --machine 0 --start 1800000000 --out run")]
    Play(PlayOptions),
}

/// Writes the folder that every machine is given. It holds all of the cluster's keys, so use it for nothing else.
#[derive(clap::Args)]
struct PlanOptions {
    /// The scenario
    file: PathBuf,
    /// The machines, in this order: the log's, the sim nodes', the gates', the witnesses', the feeders'. One may be named more than once
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = quayside_host::config::address::read_host, required = true)]
    hosts: Vec<String>,
    /// The failure zone of each host, in the same order. Give each kind of machine some in every zone
    #[arg(long, value_name = "ZONE,...", value_delimiter = ',')]
    zones: Vec<String>,
    /// The new folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    sizing: Sizing,
    // Gains runs that need not wait for the check of the one before. Off, because it takes a machine from the
    // show. Turn it on for several long runs in a row. No gain was measured, and the journal has no page on
    // it.
    /// Give the first machine no part, so that it can check one run while the others play the next
    #[arg(long)]
    first_only_checks: bool,
    // Gains what `real_time` in cluster.toml does, and is off for the same reasons. See journal/who-goes-first.md.
    /// Let gates' threads go before all others on their machines. It needs root or CAP_SYS_NICE
    #[arg(long)]
    real_time: bool,
    // Gains a rehearsal of the very cluster that `init` would write for those machines. Off, because a rehearsal's bots share the
    // gates' machines, and a large crowd's need more of those. Turn it on before a show. See journal/sizing-a-cluster.md.
    /// Lay the cluster out as `init` does, on all hosts but the first that only checks, the witnesses' and the feeders'
    #[arg(long, conflicts_with_all = ["log_machines", "gate_machines"])]
    like_init: bool,
    /// With --like-init: how many cores each machine has for the cluster's parts [default: 8]
    #[arg(long, value_name = "N", requires = "like_init", value_parser = crate::sizing::cores())]
    cores: Option<u16>,
    /// With --like-init: the role of each of those hosts, as `init` takes them
    #[arg(long, value_name = "ROLE,...", value_delimiter = ',', requires = "like_init")]
    roles: Vec<String>,
    /// How many machines run the log, the directors and the archives
    #[arg(long, value_name = "N", default_value_t = 3)]
    log_machines: u16,
    /// How many replicas each group of the log has. With five, a tick waits for the quickest three [default: 3, or as `init` has it]
    #[arg(long, value_name = "3|5", value_parser = crate::sizing::replicas())]
    replicas: Option<u8>,
    /// How many run gates, and the bots that first dial those gates. There is one gate on each, unless --gates says more
    #[arg(long, value_name = "N", default_value_t = 2)]
    gate_machines: u16,
    /// How many run only witnesses: bots of every gate, each with a connection of its own
    #[arg(long, value_name = "N", default_value_t = 1)]
    witness_machines: u16,
    /// How many of the scenario's players are witnesses
    #[arg(long, value_name = "N", default_value_t = 300)]
    witnesses: u32,
    /// Connect only N players to gates, drawn evenly from every crowd, and feed the others' inputs to the log
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    connected: Option<u32>,
    /// With --connected: how many run only a feeder, and its bots
    #[arg(long, value_name = "N", default_value_t = 1, requires = "connected", value_parser = clap::value_parser!(u16).range(1..))]
    feeder_machines: u16,
    /// Let K players share a connection to a gate on their own machine
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    players_per_connection: u16,
    /// With --players-per-connection: the same, to a gate on another machine
    #[arg(long, value_name = "K", default_value_t = 250, value_parser = clap::value_parser!(u16).range(1..))]
    players_per_far_connection: u16,
    /// [default: webtransport, or websocket for shared connections]
    #[arg(long, value_parser = ["webtransport", "websocket"])]
    transport: Option<String>,
    /// Each host's ports are taken from this one up
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    first_port: u16,
    /// Where the archives put history, such as s3://bucket/prefix [default: each in its own machine's --out]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
}

/// Plays one machine's share. Start it on every machine at about the same time; their clocks must agree.
///
/// Machine 0 shows how the whole rehearsal goes, is sent every record, and writes DIR/report.json and DIR/report.html.
#[derive(clap::Args)]
struct PlayOptions {
    /// The folder that `fleet plan` wrote
    plan: PathBuf,
    /// This machine's place among the hosts, from 0
    #[arg(long, value_name = "N")]
    machine: u16,
    /// When the script begins, in seconds since 1970, as `date +%s` prints. Leave half a minute for the cluster to open
    #[arg(long, value_name = "SECONDS")]
    start: u32,
    /// The folder for this machine's disks and record. An earlier rehearsal in it is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// In place of the scenario's seed
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self.step {
            Step::Plan(options) => options.run(),
            Step::Play(options) => options.run(),
        }
    }
}

impl PlanOptions {
    fn run(self) -> anyhow::Result<ExitCode> {
        let scenario = Scenario::load(&self.file).map_err(|error| misuse!("{error}"))?;
        let feeding = Feeding::new(&scenario, self.connected)?;
        let size = Size::for_machines(self.hosts.len() as u16, self.sizing.nodes(), scenario.players(), None);
        let size = self.sizing.or(Size { gates: self.gate_machines, ..size });
        let plan = Plan {
            witness_machines: self.witness_machines,
            witnesses: self.witnesses,
            connected: feeding.map(|feeding| feeding.connected),
            feeder_machines: feeding.map_or(0, |_| self.feeder_machines),
            players_per_connection: self.players_per_connection,
            players_per_far_connection: self.players_per_far_connection,
            transport: self.transport,
            ..Plan::default()
        };
        let zones = zone_of_each(&self.hosts, &self.zones)?;
        let (demand, mut deal) = (self.sizing.demand(scenario.players(), self.cores, self.replicas), None);
        if self.like_init {
            let apart = usize::from(plan.witness_machines) + usize::from(plan.feeder_machines);
            let servers = usize::from(self.first_only_checks)..self.hosts.len().saturating_sub(apart);
            deal = Some(demand.deal(&hosts_of(servers, &zones, &self.roles)?)?);
        }
        let size = deal.as_ref().map_or(size, |deal| deal.size);
        let machines = Machines {
            zones,
            hosts: self.hosts,
            first_only_checks: self.first_only_checks,
            real_time: self.real_time,
            log: self.log_machines,
            replicas: deal.as_ref().map_or(self.replicas.unwrap_or(3), |deal| deal.layout.replicas),
            dealt: deal.map(|deal| deal.parts),
            gates: self.gate_machines,
            first_port: self.first_port,
        };
        let config = plan.write(&self.out, &self.file, size, &machines, self.store)?;
        if self.like_init {
            println!("{}", crate::init::report::of(&config, demand));
        }
        let (folder, parts, hosts) = (self.out.display(), config.parts.len(), machines.hosts.len());
        println!("Wrote {folder}, with {parts} parts for {hosts} machines. Copy it to each, and there:");
        println!("  quayside fleet play {folder} --machine NUMBER --start SECONDS --out DIR");
        Ok(ExitCode::SUCCESS)
    }
}

impl PlayOptions {
    fn run(self) -> anyhow::Result<ExitCode> {
        let share = Share {
            program: &std::env::current_exe()?,
            plan: &self.plan,
            folder: RunFolder::new(&self.out),
            machine: MachineId(self.machine),
            start: Time(u64::from(self.start) * 1_000_000),
            seed: self.seed,
        };
        share.play(&mut Progress::new())?;
        if self.machine == 0 { crate::check::check(&self.out) } else { Ok(ExitCode::SUCCESS) }
    }
}

//! Forecasts how a cluster of any size would do on shared machines. See `docs/scale-model.md`.

use std::time::Duration;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, value_parser};
use quayside_cluster::protocol::address::ZoneId;
use quayside_simulator::scale_model::{LONGEST_RUN, Model, Plan};

/// Forecasts how a cluster would do on shared machines, without them.
#[derive(Parser)]
struct Options {
    #[command(flatten)]
    plan: Plan,
    /// How long to measure, in the model's own time.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..=LONGEST_RUN.as_secs()))]
    seconds: u64,
    /// How long to run before that, so that leaders and lanes have left the slow machines.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(0..LONGEST_RUN.as_secs()))]
    settle: u64,
    /// Every machine of this zone stops as that begins. Machine N is in zone N modulo 3.
    #[arg(long, value_parser = value_parser!(u32).range(0..3))]
    lose_zone: Option<u32>,
}

fn main() {
    let Options { plan, seconds, settle, lose_zone } = Options::parse();
    if let Some(machine) = plan.slow_machines.iter().find(|&&it| it >= plan.machines()) {
        let problem = format!("--slow-machines names {machine}, and the last is {}", plan.machines() - 1);
        Options::command().error(ErrorKind::InvalidValue, problem).exit();
    }
    if settle + seconds > LONGEST_RUN.as_secs() {
        let problem = format!("--settle and --seconds may come to {} at most", LONGEST_RUN.as_secs());
        Options::command().error(ErrorKind::InvalidValue, problem).exit();
    }
    let mut model = Model::open(&plan);
    model.run_for(Duration::from_secs(settle));
    for machine in (0..plan.machines()).filter(|&it| lose_zone.map(ZoneId) == Some(Plan::zone_of(it))) {
        model.pause(machine, LONGEST_RUN);
    }
    print!("{}", model.run_for(Duration::from_secs(seconds)));
}

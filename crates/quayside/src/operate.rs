use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_host::keys::access::api_pass;
use quayside_host::{Config, misuse};
use quayside_server::Operator;
use quayside_server::api::ApiClient;
use quayside_server::api::queue::{Queue, Rate};
use quayside_server::api::replies::Doors;
use quayside_server::operator::Rebuild;
use quayside_store::feed::record::Record;
use quayside_world::metres;

use crate::stewarding;

/// Makes an operator's call on a running cluster, as the console does. It needs keys/operator.token, or a
/// steward's token.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside operate --config show/cluster.toml drain sim-3
  quayside operate --config show/cluster.toml --token ada.token ban 7
  quayside operate --config show/cluster.toml close-doors
  quayside operate --config show/cluster.toml add-barrier 80 30 120 30.5")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Call as the steward whose token is in this file. Of the keys, that needs only authority.pem
    #[arg(long, value_name = "FILE")]
    token: Option<PathBuf>,
    #[command(subcommand)]
    call: Call,
}

#[derive(clap::Subcommand)]
enum Call {
    /// Have a part hand its work over and stay idle, until it is restarted
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml drain sim-3")]
    Drain { part: Address },
    /// Have a part hand its work over and end, for its supervisor to start it again
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml restart sim-3")]
    Restart { part: Address },
    #[command(flatten)]
    Cueing(crate::cueing::Call),
    /// Load or unload the show's own rules. Each takes effect in two seconds
    #[command(
        subcommand,
        after_help = "Example:\n  quayside operate --config show/cluster.toml rules load games.wasm"
    )]
    Rules(crate::rules::Call),
    /// Refuse new joins. Those who are inside stay, and can reconnect
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml close-doors")]
    CloseDoors,
    /// Undo `close-doors`, and say whether anything else keeps newcomers out
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml open-doors")]
    OpenDoors,
    /// Say whether a newcomer would get in now, and if not, why
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml doors")]
    Doors,
    /// Say how long the queue is, and how fast it moves
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml queue --rate 200")]
    Queue {
        /// First hold newcomers to so many a second. To let none in, use `close-doors`
        #[arg(long, value_name = "N")]
        rate: Option<NonZeroU32>,
        /// First undo `--rate`
        #[arg(long, conflicts_with = "rate")]
        any_rate: bool,
    },
    /// List the venue's blocks, with their numbers
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml barriers")]
    Barriers,
    /// Put up a new block
    #[command(
        after_help = "Example:\n  quayside operate --config show/cluster.toml add-barrier 80 30 120 30.5"
    )]
    AddBarrier {
        #[command(flatten)]
        rect: Rect,
        /// In metres [default: 1.2]
        #[arg(long)]
        height: Option<f64>,
    },
    /// Give a block another rectangle
    #[command(
        after_help = "Example:\n  quayside operate --config show/cluster.toml move-barrier 1 80 35 120 35.5"
    )]
    MoveBarrier {
        /// Its number, from `barriers`
        block: usize,
        #[command(flatten)]
        rect: Rect,
    },
    /// Take a block away. Those after it move up a number
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml remove-barrier 1")]
    RemoveBarrier { block: usize },
    /// Print a token for the HTTP API with all the operator's rights there. It cannot drain or stop a part
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml pass")]
    Pass,
    /// After a theft: dismiss every steward, and accept only the tickets of keys/tickets.pub
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml revoke")]
    Revoke,
    #[command(flatten)]
    Stewarding(stewarding::Call),
}

#[derive(clap::Args)]
struct Rect {
    /// The south-west and north-east corners, in metres
    #[arg(required = true, num_args = 4, value_names = ["X0", "Y0", "X1", "Y1"])]
    corners: Vec<f64>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        if let Some(path) = &self.token {
            let Call::Stewarding(call) = self.call else {
                return Err(misuse!("only the operator may do that; leave out --token").into());
            };
            let token = quayside_host::keys::read_text(path)
                .with_context(|| misuse!("cannot read {}", path.display()))?;
            println!("{}", call.make(&ApiClient::with_token(&config, token.trim())?)?);
            return Ok(ExitCode::SUCCESS);
        }
        let operator = Operator::new(config)?;
        let rebuild = |change| operator.rebuild(&change).and_then(|()| list_blocks(&operator));
        let report = match self.call {
            Call::Drain { part } => operator.drain(part).map(|()| format!("{part} takes no more work.")),
            Call::Restart { part } => operator.restart(part).map(|()| format!("{part} is leaving.")),
            Call::Cueing(call) => call.make(&operator.api),
            Call::Rules(call) => call.make(&operator.api),
            Call::CloseDoors => operator.set_doors(true),
            Call::OpenDoors => operator.set_doors(false),
            Call::Doors => operator.api.call("GET", "doors", "").map(|doors: Doors| doors.words),
            Call::Queue { rate, any_rate } => queue(&operator.api, rate, any_rate),
            Call::Pass => Ok(api_pass(&operator.token)),
            Call::Revoke => operator.revoke().map(|stewards| {
                let lines = stewards.iter().map(|name| format!("\nThe steward {name} is dismissed."));
                format!("Only tickets of keys/tickets.pub are accepted.{}", String::from_iter(lines))
            }),
            Call::Stewarding(call) => call.make(&operator.api),
            Call::Barriers => list_blocks(&operator),
            Call::AddBarrier { rect, height } => rebuild(Rebuild::Add { rect: rect.corners, height }),
            Call::MoveBarrier { block, rect } => {
                rebuild(Rebuild::Move { block, was: None, rect: rect.corners })
            }
            Call::RemoveBarrier { block } => rebuild(Rebuild::Remove { block, was: None }),
        };
        println!("{}", report?);
        Ok(ExitCode::SUCCESS)
    }
}

fn queue(api: &ApiClient, rate_per_s: Option<NonZeroU32>, any_rate: bool) -> anyhow::Result<String> {
    if rate_per_s.is_some() || any_rate {
        let _: Record = api.call("PUT", "queue", &serde_json::to_string(&Rate { rate_per_s })?)?;
    }
    api.call("GET", "queue", "").map(|queue: Queue| queue.words)
}

fn list_blocks(operator: &Operator) -> anyhow::Result<String> {
    let mut table = "block        x0        y0        x1        y1    height".to_owned();
    for (number, block) in operator.venue()?.0.blocks.iter().enumerate() {
        let (min, max) = (block.rect.min, block.rect.max);
        let cells = [min.x, min.y, max.x, max.y, block.height].map(|at| format!("{:10.2}", metres(at)));
        table += &format!("\n{number:5}{}", cells.concat());
    }
    Ok(table)
}

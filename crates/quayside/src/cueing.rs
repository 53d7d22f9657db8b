//! The calls of `operate` that are about cues and the set list.

use std::path::{Path, PathBuf};

use anyhow::Context;
use quayside_host::misuse;
use quayside_server::api::ApiClient;
use quayside_server::api::cues::{NewCue, Programme};
use quayside_server::ask::Refused;
use quayside_store::feed::record::Record;
use quayside_world::TICKS_PER_SECOND;

/// A cue that holds for longer than this is said to hold until it is replaced.
const A_YEAR_S: f64 = 365.0 * 86_400.0;

#[derive(clap::Subcommand)]
pub enum Call {
    /// Send every player a small message for a given tick
    #[command(
        after_help = "Example:\n  quayside operate --config show/cluster.toml cue lights '{\"colour\": \"red\"}'"
    )]
    Cue {
        /// A cue ends when the next on its topic starts
        topic: String,
        /// At most 400 bytes of text. By custom it is JSON
        data: Option<String>,
        /// When it takes effect [default: in two seconds]
        #[arg(long)]
        tick: Option<u64>,
        /// How long it holds; 0 is a moment [default: until the next on its topic]
        #[arg(long, value_name = "SECONDS")]
        for_s: Option<f64>,
    },
    /// List the cues that hold or are still to come, and say how far the set list has got
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml cues")]
    Cues,
    /// Run, pause, resume, skip or stop a set list. Each takes effect in two seconds
    #[command(
        after_help = "Example:\n  quayside operate --config show/cluster.toml set-list run tonight.toml"
    )]
    SetList {
        what: SetCall,
        /// For `run`. docs/cues.md describes it
        #[arg(required_if_eq("what", "run"))]
        file: Option<PathBuf>,
        /// For `run`: end the set list that is running, and its cues, in place of being refused
        #[arg(long, requires = "file")]
        replace: bool,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum SetCall {
    /// From its first item. Only one set list can run at a time
    Run,
    /// End its cues that hold, and wait
    Pause,
    /// Go on from where it was paused
    Resume,
    /// Go to the start of the next item
    Skip,
    /// End it, and its cues that hold
    Stop,
}

impl Call {
    pub fn make(self, api: &ApiClient) -> anyhow::Result<String> {
        let (method, path) = match self {
            Call::Cue { topic, data, tick, for_s } => {
                let cue = serde_json::to_string(&NewCue {
                    topic,
                    data: data.unwrap_or_default().into(),
                    tick,
                    for_s,
                })?;
                let cue = api.call::<Record>("POST", "cues", &cue)?.cue.context("the log gave no cue")?;
                return Ok(format!("Cue {} is in the log, for tick {}.", cue.number, cue.tick));
            }
            Call::Cues => return api.call("GET", "cues", "").map(describe),
            Call::SetList { what: SetCall::Run, file, replace } => {
                let file = file.unwrap_or_default();
                let list = quayside_host::typed::text(&file)
                    .map_err(|why| misuse!("cannot read {}: {why}", file.display()))?;
                let started = api.call::<Record>(if replace { "PUT" } else { "POST" }, "set-list", &list);
                started.map_err(|error| blame(&file, error))?;
                return Call::Cues.make(api);
            }
            Call::SetList { what: SetCall::Pause, .. } => ("POST", "set-list/pause"),
            Call::SetList { what: SetCall::Resume, .. } => ("POST", "set-list/resume"),
            Call::SetList { what: SetCall::Skip, .. } => ("POST", "set-list/skip"),
            Call::SetList { what: SetCall::Stop, .. } => ("DELETE", "set-list"),
        };
        api.call::<Record>(method, path, "")?;
        api.call("GET", "cues", "").map(describe)
    }
}

/// A file that the cluster finds wrong or too large is bad input, as one that cannot be read is.
fn blame(file: &Path, error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Refused { status: 400 | 413, words }) => {
            misuse!("cannot run {}: {words}", file.display()).into()
        }
        _ => error,
    }
}

fn describe(Programme { tick, cues, set_list }: Programme) -> String {
    let mut lines = vec![format!("It is tick {tick}.")];
    lines.push(set_list.map_or("No set list is running.".into(), |set| {
        let (item, state) = (&set.items[set.item], if set.paused { "is paused at" } else { "is at" });
        let (nth, of) = (set.item + 1, set.items.len());
        format!(
            "The set list {state} {:.1} s of {:.1} in item {nth} of {of}, {:?}.",
            set.position_s, item.length_s, item.title
        )
    }));
    for cue in cues {
        let [from, to] = [cue.tick, cue.ends].map(|at| (at as f64 - tick as f64) / TICKS_PER_SECOND as f64);
        let to = if to > A_YEAR_S { "on".into() } else { format!("to {to:+.1} s") };
        // Performers write these too, so nothing in them may reach the terminal as it is.
        let printable = |text: &str| text.replace(quayside_wire::can_rewrite_a_screen, " ");
        lines.push(format!(
            "{:6}  from {from:+.1} s {to}  {}  {}",
            cue.number,
            printable(&cue.topic),
            printable(&cue.data)
        ));
    }
    lines.join("\n")
}

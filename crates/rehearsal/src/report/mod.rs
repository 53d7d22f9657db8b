//! What a check found. `report.json` is this, field for field; `docs/checking.md` explains it.

mod chart;
mod cost;
mod facts;
mod html;
mod machines;
mod plots;
mod spread;
mod terminal;
mod violations;
mod worst;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use quayside_world::{Tick, Venue};
use serde::Serialize;

use crate::manifest::{Holdings, Host, Network, Pinned, Probes};
use crate::replay::Outcome;
pub use cost::{Bill, Costs, MessageRates};
pub use machines::{Finishes, Phase, Straggler, TimeSpent};
pub use spread::Spread;
pub use violations::{Exercised, Violations};
pub use worst::{Excess, FrameTrace, InputTrace, WorstCases};

/// A figure that was not measured is `None`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub verdict: Verdict,
    pub violations: Violations,
    pub players: Players,
    pub witnesses: Option<Witnesses>,
    /// Null if every player was connected.
    pub fed: Option<Fed>,
    /// Null unless players had WebTransport connections of their own.
    pub census: Option<Census>,
    pub doors: Doors,
    pub queue: Queue,
    pub cluster: Cluster,
    pub bill: Option<Bill>,
    pub inputs: Inputs,
    pub ticks: Ticks,
    /// Until every gate that was the first to send a tick to some player had heard of it. The warm-up's ticks count too.
    pub finality_ms: Spread,
    /// Until the last gate that was not under a fault had.
    pub last_gate_ms: Spread,
    /// Over ticks: until the last honest, connected player was sent it. Its `max` is the exact worst age of final state.
    pub last_player_ms: Spread,
    pub ack_extra_ms: Spread,
    pub provisional_age_ms: Spread,
    pub final_age_ms: Spread,
    pub kbit_per_player: Spread,
    pub correction_cm: Spread,
    pub overlap_cm: Spread,
    pub input_shows_ms: Spread,
    /// From each lost connection, whatever else was down.
    pub playing_again_ms: Spread,
    /// From when the kernel received a packet to when the bots read it. It is part of every age above.
    pub bots_read_delay_ms: Spread,
    pub bots_behind_script_ms: Spread,
    /// On a fleet: how late relays passed packets on, to a gate on another machine or from it. It counts against the venue.
    pub bots_relay_delay_ms: Spread,
    pub rollback: Rollback,
    pub islands: Islands,
    pub faults: Vec<Fault>,
    pub exercised: Exercised,
    pub guards: Vec<Guard>,
    /// The seconds after warm-up in which no guard was waived.
    pub guards_judged_s: f64,
    /// Null if no bot was in for long enough to be owed it.
    pub whole_crowd: Option<WholeCrowd>,
    pub show: Show,
    /// Of the show's own rules, in the replay: each call counts once, however many lanes made it.
    pub rules: quayside_cluster::protocol::show::Usage,

    /// Why the verdict is not "pass".
    pub reasons: Vec<String>,
    /// What else a reader should know.
    pub notes: Vec<String>,
    pub run: Run,
    /// When each stage of a tick was over, counted from the tick's start.
    pub stages_ms: BTreeMap<Stage, Spread>,
    pub frames_ms: FrameStages,
    pub phases: BTreeMap<Phase, Finishes>,
    pub worst_ticks: Vec<SlowTick>,
    pub late_ticks: Vec<LateTick>,
    pub worst_cases: WorstCases,
    pub schedule_restarts: Vec<Restart>,
    /// Those that the operator asked for.
    pub stops: Vec<Stop>,
    /// From and until when the venue called itself overloaded.
    pub overloaded_s: Vec<[f64; 2]>,
    pub replay: Outcome,
    pub archive_bytes_per_input: Option<f64>,
    #[serde(skip)]
    pub series: Series,
}

/// When each stage of a provisional frame was over, counted from its tick's start.
#[derive(Clone, Debug, Serialize)]
pub struct FrameStages {
    /// A lot's pass, and the last lot's.
    pub predicted: Spread,
    pub all_predicted: Spread,
    /// A gate's thread had the view of all lots, or stopped waiting for it.
    pub ready: Spread,
    /// Its round of frames.
    pub began: Spread,
    pub ended: Spread,
    /// Not from the tick's start: of a thread's inputs between two rounds, the longest wait for the log's answer.
    pub slowest_answer: Spread,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Pass,
    Fail,
    Void,
}

#[derive(Clone, Debug, Serialize)]
pub struct Queue {
    /// How often a player was given a place, and how often that ended with a body.
    pub waited: usize,
    pub admitted: usize,
    /// Those who got in before a present player of their priority who had come over a second earlier, and was waiting.
    pub out_of_turn: usize,
    /// Of those who were admitted.
    pub wait_s: Spread,
}

/// Faults and all.
#[derive(Clone, Debug, Serialize)]
pub struct Show {
    /// The share of players who were sent a performer, for the performer and the second in which it was least.
    pub performers_shown_share: Option<f64>,
    /// Over all players and cues.
    pub cues_missed: Option<u64>,
    pub ban_ms: Spread,
    /// From a performer's making a sample to a player's getting it, beyond both lines' delays.
    pub stream_age_ms: Spread,
    /// Over all samples and players.
    pub stream_shown_share: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Run {
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub transport: String,
    /// The most, if the bots of some machines shared connections and others did not.
    pub players_per_connection: u32,
    /// The scenario's conditions. Zero where it has none.
    pub between_machines_ms: f64,
    pub sync_ms: [f64; 2],
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Players {
    pub wanted: u32,
    pub joined: usize,
    /// Turned away at least once. They may have joined later.
    pub refused: usize,
    /// Of those wanted. They went through no gate, and no tick is timed to them.
    pub fed: u64,
    pub connections: u32,
    /// How often a gate that was hard pressed asked a player to move to another.
    pub sent_on: u64,
    /// On a fleet, how often a newcomer changed gate, and was then played from that gate's machine.
    pub handed_over: u32,
}

/// The players who had machines of their own, and a connection each, after warm-up. They are in every other figure too.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Witnesses {
    pub players: u32,
    /// If there had been no other players. The warm-up's count too.
    pub late_ticks: usize,
    pub in_window_accepted_share: Option<f64>,
    pub ack_extra_ms: Spread,
    pub input_missing_ms: Spread,
    pub provisional_age_ms: Spread,
    pub final_age_ms: Spread,
    pub kbit_per_player: Spread,
}

/// The players who went through a feeder, after warm-up. Their answers are checked with everyone's, and their delays are in
/// no other figure.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Fed {
    /// They are among `cluster.bot_cores`, and not `server_cores`.
    pub feeder_cores: Option<f64>,
    /// Over the whole run.
    pub inputs_sent: u64,
    pub in_window_accepted_share: Option<f64>,
    pub ack_extra_ms: Spread,
    /// Of what they steered by.
    pub provisional_age_ms: Spread,
    /// Over the whole run, and not on cue.
    pub connections_lost: usize,
    /// If gates had cost as much for each fed player as they did for each connected one. It is too good by what more
    /// gates would cost the other parts.
    pub estimated_players_per_server_core: Option<f64>,
}

/// Whose play a guard is measured on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Covers {
    Everyone,
    Connected,
    Fed,
}

/// The two kinds of bot, side by side. If they differ, the run is void.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Census {
    pub lean: BotMeans,
    pub control: BotMeans,
}

/// For one player, after warm-up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BotMeans {
    pub players: u64,
    pub packets_sent_per_s: Option<f64>,
    pub packets_received_per_s: Option<f64>,
    pub ack_extra_ms: Option<f64>,
    pub provisional_age_ms: Option<f64>,
    pub final_age_ms: Option<f64>,
}

/// As a sample of bots decoded and drew it after warm-up, against the replay.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct WholeCrowd {
    /// Of the other bodies, those that are drawn by their own number from state at most 3 s old.
    pub shown_share: f64,
    /// Of the newest state that a body is drawn from.
    pub age_ms: Spread,
    /// Along the ground, at the tick that is drawn.
    pub error_cm: Spread,
    pub moving_error_cm: Spread,
    pub within_20_m_error_cm: Spread,
    pub frames: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Doors {
    /// Let in or turned away. A player who tries again counts again.
    pub joins_answered: usize,
    pub most_answered_in_a_second: usize,
    /// From dialling to the answer, with the player's own trips. It leaves out the fed.
    pub answer_ms: Spread,
    pub returns: Vec<Wave>,
}

/// Players who lost their connections at about the same time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Wave {
    pub at_s: f64,
    /// By a `reconnect` cue, and not by anything that the venue did.
    pub scripted: bool,
    pub players: usize,
    pub playing_again_ms: Spread,
}

#[derive(Clone, Debug, Serialize)]
pub struct Cluster {
    pub sim_nodes: usize,
    /// The most at one time.
    pub sim_nodes_owning_bodies: usize,
    pub machines: usize,
    pub server_cores: Option<f64>,
    pub bot_cores: Option<f64>,
    /// Null if servers and bots shared their cores.
    pub pinned: Option<Pinned>,
    /// The others used sockets alone.
    pub gates_with_xdp: usize,
    /// By kind of part.
    pub costs: BTreeMap<&'static str, Costs>,
    pub network_per_s: Option<Network>,
    pub probes: Option<Probes>,
    pub hosts: Vec<Host>,
    /// The same, by what the machines run.
    pub time_by_kind: BTreeMap<&'static str, TimeSpent>,
    /// By kind of message.
    pub messages_per_s: BTreeMap<String, MessageRates>,
    pub growth: Vec<Holdings>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Inputs {
    pub sent: u64,
    pub acknowledged: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub in_window_accepted_share: Option<f64>,
    /// The same, with the real network's transit and the error of the bots' clock allowed for. No guard uses it.
    pub delivered_in_window_accepted_share: Option<f64>,
    /// On a fleet: refusals that are in neither share, as their copies were due in the window and left just after it.
    pub relayed_past_window: u64,
    pub too_old_to_tell: u64,
    pub by_delay: Vec<DelayBand>,
    /// Of those that were in their window and refused as late. A millisecond or less points to clocks or the network.
    pub refused_with_ms_to_spare: Spread,
    /// Copies that a gate found in time, and that reached the log after the seal. They point to a busy gate.
    pub missed_seal: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DelayBand {
    pub from_ms: u32,
    pub below_ms: Option<u32>,
    pub sent: u64,
    pub in_window: u64,
    pub in_window_accepted_share: Option<f64>,
    pub delivered_in_window_accepted_share: Option<f64>,
    pub stamped_ahead: u64,
    /// Just after a `lag` cue, before the player could know. The guard allows these.
    pub stamped_ahead_after_lag: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Ticks {
    pub total: usize,
    pub late: usize,
    pub late_outside_faults: usize,
    /// The rest of the late ones, which fell inside a recovery.
    pub late_excused: usize,
    /// As `late`, if a tick reached a player when the kernel received it, and not when the bot read it. Nothing is
    /// judged by this.
    pub late_by_receive_stamp: usize,
    /// Of the late ones, those that some player was sent after 500 ms, or never.
    pub late_at_a_player: usize,
    /// By `last_gate_ms` alone.
    pub late_at_last_gate: usize,
    /// Still late 2 s after a lost majority was back, which P7 only aims to avoid.
    pub late_past_aim: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Rollback {
    pub late_inputs_per_tick: Spread,
    pub depth_ticks: Spread,
    pub passes_per_frame_max: Option<usize>,
    pub six_ticks_late_per_tick: Spread,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Islands {
    pub largest: Option<usize>,
    pub most_pieces: Option<usize>,
    pub merges_per_s: Option<f64>,
    pub splits_per_s: Option<f64>,
    /// Bodies that changed lot.
    pub handoffs_per_s: Option<f64>,
    pub whole_share: Option<f64>,
    /// How many bodies that is a share of, in the mean tick. It can be few, where one giant island has most.
    pub whole_share_of: Option<f64>,
    /// If newcomers to an island got no second in which to be handed off. It is reported, and not judged.
    pub whole_share_by_heir: Option<f64>,
    /// The largest island that fitted a node, in the tick in which that was least.
    pub least_fit: Option<usize>,
    /// Of all bodies, those in islands that did not fit, which the guard leaves out.
    pub too_large_share: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    /// When it struck or, if it never did, when it was due.
    pub at_s: f64,
    #[serde(rename = "do")]
    pub harm: &'static str,
    pub target: &'static str,
    /// If so, it excuses nothing.
    pub weather: bool,
    /// None if it never struck, or if it took a majority that never came back.
    pub recovery_ms: Option<f64>,
    pub undone_s: Option<f64>,
    pub victims: Vec<String>,
    /// If so, the recovery is counted from its return.
    pub majority_lost: bool,
    /// For one that was aimed at a handoff: how long before it struck a plan for one of its victims was proposed.
    pub after_plan_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Guard {
    pub name: String,
    pub covers: Covers,
    /// Over all the time after warm-up, with nothing excused.
    pub figure: Option<f64>,
    /// The same, without what `docs/checking.md` excuses. This is what is judged.
    pub judged: Option<f64>,
    pub limit: Limit,
    pub unit: &'static str,
    /// "pass" or "fail", or none if there was nothing to measure.
    pub verdict: Option<Verdict>,
    /// The figure misses the limit, and only an excuse keeps the guard from failing.
    pub excused: bool,
    /// If it was missed: the seconds of the script in which it was furthest off, with the figure of each.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub worst_seconds: Vec<(u64, f64)>,
    /// If it was missed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub short_of_time: Option<ShortOfTime>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LateTick {
    pub tick: Tick,
    pub at_s: f64,
    pub excused: bool,
    pub lag_ms: f64,
    pub sent_ms: Option<f64>,
    /// The last to hear of it if its lag is too long, and otherwise the one that sent it last.
    pub gate: Option<String>,
    /// Null if no witness was owed it.
    pub witnesses: Option<WitnessedTick>,
    pub short_of_time: ShortOfTime,
}

/// A late tick, as it was for the witnesses alone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct WitnessedTick {
    pub late: bool,
    pub lag_ms: f64,
    pub sent_ms: Option<f64>,
    /// The gate that it was late at was the first to send it to some witness.
    pub from_that_gate: bool,
}

/// Who had work to do meanwhile, and was not run.
#[derive(Clone, Debug, Serialize)]
pub struct ShortOfTime {
    pub who: Side,
    /// The thread that lost the most.
    pub server: Option<KeptWaiting>,
    /// The longest that a packet or a turn waited for the bots.
    pub bots_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    Servers,
    Bots,
    Both,
    Neither,
}

#[derive(Clone, Debug, Serialize)]
pub struct KeptWaiting {
    pub process: String,
    pub machine: Option<u16>,
    pub thread: String,
    pub longest_ms: f64,
    /// Of the time in question.
    pub share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    AtMost(f64),
    AtLeast(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    Sealed,
    Stepped,
    Announced,
    Heard,
}

#[derive(Clone, Debug, Serialize)]
pub struct SlowTick {
    pub tick: Tick,
    pub at_s: f64,
    pub lag_ms: f64,
    /// The stage that overran its usual length by the most, and who ended it.
    pub stage: Stage,
    pub process: Option<String>,
    /// By stage. The last is missing if the tick never became final, and `lag_ms` then runs to the end.
    pub stages_ms: [Option<f64>; 4],
    /// If it waited for a seal: what held up that group's replicas meanwhile, those that were.
    pub hindered: Vec<Hindered>,
    /// When the last player was sent it, by which gate, and how many never were.
    pub sent_ms: Option<f64>,
    pub sent_by: Option<String>,
    pub skipped: u32,
    /// When it reached the last player's machine. `sent_ms` runs on until the bot had read it.
    pub arrived_ms: Option<f64>,
}

/// The longest of each kind of wait. A round trip that is longer than the stall is the network's doing.
#[derive(Clone, Debug, Serialize)]
pub struct Hindered {
    pub process: String,
    pub stall_ms: f64,
    pub sync_ms: f64,
    pub round_trip_ms: f64,
    pub took_the_lead: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Restart {
    pub tick: Tick,
    pub at_s: f64,
    pub skipped_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Stop {
    pub at_s: f64,
    pub what: String,
    /// Why, if the cluster went back.
    pub given_up: Option<String>,
    pub stood_still_ms: f64,
    /// From its start, over the players who had to reconnect.
    pub playing_again_ms: Spread,
}

/// What is only drawn.
#[derive(Clone, Debug, Default)]
pub struct Series {
    /// Each tick's start in seconds, and its stages in milliseconds.
    pub finality: Vec<(f64, [Option<f64>; 4])>,
    pub crowd: Vec<CrowdSecond>,
    /// Each second's p99 of the acknowledgement, the provisional age and the final age.
    pub players: Vec<(f64, [Option<f64>; 3])>,
    pub picture: Option<Picture>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CrowdSecond {
    pub at_s: f64,
    pub bodies: f64,
    pub largest_island: f64,
    pub merges: f64,
    pub splits: f64,
    pub handoffs: f64,
}

/// The crowd from above, when its largest island was largest.
#[derive(Clone, Debug)]
pub struct Picture {
    pub at_s: f64,
    pub venue: Venue,
    /// By lot, in metres.
    pub lots: BTreeMap<u16, Vec<[f64; 2]>>,
}

impl Report {
    /// Writes `report.json` and `report.html`.
    pub fn save(&self, folder: &Path) -> std::io::Result<()> {
        fs::write(folder.join("report.json"), serde_json::to_string_pretty(self)? + "\n")?;
        fs::write(folder.join("report.html"), html::page(self))
    }
}

impl Limit {
    pub fn allows(self, figure: f64) -> bool {
        match self {
            Limit::AtMost(most) => figure <= most,
            Limit::AtLeast(least) => figure >= least,
        }
    }
}

impl Stage {
    pub const ALL: [Stage; 4] = [Stage::Sealed, Stage::Stepped, Stage::Announced, Stage::Heard];

    pub fn name(self) -> &'static str {
        ["sealed", "stepped", "announced", "heard"][self as usize]
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["pass", "fail", "void"][*self as usize])
    }
}

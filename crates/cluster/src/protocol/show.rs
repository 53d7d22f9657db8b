//! A show's own rules, as they are logged, stored and sent. `quayside-rules` runs them, and `docs/rules.md` describes them.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use quayside_wire::{Board, Cue, CueNumber, MAX_BOARD_BYTES};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::protocol::memos::{Belongings, InTransit};

/// Without its names and other custom sections. Every checkpoint holds it.
pub const MAX_MODULE_BYTES: usize = 32 << 10;

/// A module takes over this long after the tick that logs it. Every part has compiled it by then.
pub const LEAD_TICKS: u64 = 2 * TICKS_PER_SECOND;

/// The rules are given the cues whose topics start with this.
pub const RULES_TOPICS: &str = "rules.";

/// WebAssembly, as a studio's compiler made it. One with no code stands for having no rules.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Module {
    pub id: ModuleId,
    pub code: Bytes,
}

/// The start of the SHA-256 of a module's code, or 0 for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModuleId(pub u64);

impl Module {
    pub fn new(code: Bytes) -> Module {
        let start = *Sha256::digest(&code).first_chunk().expect("SHA-256 has 32 bytes");
        Module { id: ModuleId(u64::from_be_bytes(start).max(1)), code }
    }

    pub fn is_none(&self) -> bool {
        self.id == ModuleId::default()
    }
}

impl fmt::Display for ModuleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Module {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "module {} of {} bytes", self.id, self.code.len())
    }
}

/// The state of a show's rules when a tick is over, but for what is in bodies. It is a pure function of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShowState {
    /// Of the last [`HORIZON`](super::finality::HORIZON) ticks, oldest first. Bodies go by the oldest in the next.
    pub stages: Vec<Stage>,
    /// Those that have been logged, each with the tick in which it takes over.
    pub coming: Vec<(Tick, ModuleId)>,
    /// All that are named above.
    pub modules: Vec<Module>,
    /// Those for the rules that they have yet to be given, by tick.
    pub cues: Vec<Cue>,
    /// The last that was added to those. A new generation logs some again, under the same numbers.
    #[serde(default)]
    pub last_cue: CueNumber,
    #[serde(default)]
    pub in_transit: Arc<InTransit>,
    /// The cues on which `show` has trapped. They wait for the next module.
    #[serde(default)]
    pub set_aside: Vec<Cue>,
}

/// None in a venue that has no rules, and nothing that waits for some.
pub type Show = Option<Arc<ShowState>>;

/// What one tick leaves for the bodies of a later one to go by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub module: ModuleId,
    /// When that took over.
    pub since: Tick,
    /// Its `show` has run.
    pub has_begun: bool,
    /// It has used more fuel than a full house can afford, and is no longer called.
    pub is_halted: bool,
    /// Without the zeros at its end.
    pub board: Bytes,
}

/// What the rules came to for some bodies in one tick. Each field is a sum or a sorted list, so it is the same under any cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takings {
    pub usage: Usage,
    /// Of the bodies' inputs and events.
    pub hash: u64,
    /// The module's own, without the zeros at their end.
    pub sums: Vec<i64>,
    /// What those who have left in this tick took with them.
    pub parted: Vec<(BodyId, Belongings)>,
    /// Those who have taken a reward that they were offered.
    pub rewarded: Vec<BodyId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub calls: u64,
    pub traps: u64,
    pub events: u64,
    pub fuel: u64,
}

/// The part of an announcement that is about the rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShowNews {
    /// Of the whole venue. From them each sim node works out the board for itself.
    pub takings: Takings,
    /// For players.
    pub board: Board,
}

/// What a director tells of the rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShowHealth {
    /// Its id, as people read it.
    pub module: String,
    pub is_halted: bool,
    /// See [`ShowState::cues_held`].
    #[serde(default)]
    pub cues_held: u32,
    /// Since the module took over, or the director started.
    pub usage: Usage,
}

impl ShowState {
    pub fn latest(&self) -> &Stage {
        self.stages.last().expect("a show has stages")
    }

    /// How many cues wait for another module to be loaded, when `tick` is over.
    pub fn cues_held(&self, tick: Tick) -> usize {
        let runs = self.latest().module != ModuleId::default() && !self.latest().is_halted;
        self.set_aside.len() + if runs { 0 } else { self.cues.partition_point(|cue| cue.says.tick <= tick) }
    }

    /// Whether the last change that has been logged was a load, and not an unload.
    pub fn is_loaded(&self) -> bool {
        self.coming.last().map_or(self.latest().module, |&(_, module)| module) != ModuleId::default()
    }
}

impl Stage {
    pub fn public_board(&self, tick: Tick) -> Board {
        let public = &self.board[..self.board.len().min(MAX_BOARD_BYTES)];
        let length = public.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        Board { tick, module: self.module.0, bytes: public[..length].into() }
    }
}

impl Takings {
    pub fn add(&mut self, more: &Takings) {
        self.usage.add(more.usage);
        self.hash = self.hash.wrapping_add(more.hash);
        self.sums.resize(self.sums.len().max(more.sums.len()), 0);
        self.sums.iter_mut().zip(&more.sums).for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
        self.trim();
        self.add_parted(&more.parted);
        self.rewarded.extend(&more.rewarded);
        self.rewarded.sort();
    }

    pub fn add_parted(&mut self, parted: &[(BodyId, Belongings)]) {
        self.parted.extend(parted);
        self.parted.sort_by_key(|&(body, _)| body);
    }

    pub fn trim(&mut self) {
        while self.sums.pop_if(|sum| *sum == 0).is_some() {}
    }
}

impl Usage {
    pub fn add(&mut self, more: Usage) {
        self.calls = self.calls.wrapping_add(more.calls);
        self.traps = self.traps.wrapping_add(more.traps);
        self.events = self.events.wrapping_add(more.events);
        self.fuel = self.fuel.wrapping_add(more.fuel);
    }
}

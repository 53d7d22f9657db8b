//! One entry of a shard's log.

use std::collections::BTreeMap;

use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{Inputs, LogEnd, PullInputs, Run, Whose};
use quayside_cluster::protocol::packed::Packed;
use quayside_wire::Refusal;
use quayside_world::{BodyId, Input, InputNumber, Tick};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::answer_window::{Amendment, AnswerWindow};
use crate::decode;

/// An answer stops at the first tick that takes it past this many inputs.
pub const MOST_INPUTS_IN_AN_ANSWER: usize = 1 << 16;
/// And it covers no more ticks than this, however few their inputs.
pub const MOST_TICKS_IN_AN_ANSWER: u64 = 30;

/// What the leader has decided. No input in it has been answered before.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// Among them the lapses, which the leader makes itself.
    pub accepted: Vec<(Tick, Packed<Input>)>,
    pub refused: Vec<(BodyId, InputNumber, Refusal)>,
    /// No later entry accepts an input of these.
    pub closed: Vec<BodyId>,
    /// Nor one from an earlier epoch of these.
    pub fenced: Vec<(BodyId, Epoch)>,
    /// No later entry accepts an input for this tick or an earlier one.
    pub sealed: Tick,
    /// By how many ticks the shard's age advances without a seal, as it does while the venue waits.
    pub waited: u8,
    /// In a generation's first entries: the answers of the one before.
    #[serde(default)]
    pub inherited: Vec<(BodyId, AnswerWindow)>,
    /// These are refused too.
    #[serde(default)]
    pub runs: Vec<Run>,
    /// After answers that were inherited while the generation before still ran: what has become of them since. None if
    /// their account has been forgotten.
    #[serde(default)]
    pub amended: Vec<(BodyId, Option<Amendment>)>,
}

impl Batch {
    pub fn of(entry: &Entry) -> Batch {
        if entry.data.is_empty() { Batch::default() } else { decode(&entry.data) }
    }

    #[cfg(test)]
    pub fn refusals(&self) -> impl Iterator<Item = (BodyId, InputNumber, Refusal)> {
        let each = |&run: &Run| run.numbers().map(move |number| (run.body, number, run.refusal()));
        self.refused.iter().copied().chain(self.runs.iter().flat_map(each))
    }
}

/// Gathers the inputs of some bodies for some sealed ticks.
#[derive(Debug)]
pub struct Gathering {
    from: Tick,
    through: Tick,
    only: Option<FxHashSet<BodyId>>,
    inputs: BTreeMap<Tick, Vec<Input>>,
}

impl Gathering {
    pub fn new(pull: &PullInputs) -> Gathering {
        let (through, only) = match &pull.bodies {
            Whose::Sealed { through, only } => {
                (*through, only.as_ref().map(|only| only.iter().copied().collect()))
            }
            Whose::These { known, fresh, .. } => {
                (Tick(u64::MAX), Some(known.iter().chain(&**fresh).copied().collect()))
            }
        };
        let through = through.clamp(pull.from, pull.from + (MOST_TICKS_IN_AN_ANSWER - 1));
        Gathering { from: pull.from, through, only, inputs: BTreeMap::new() }
    }

    pub fn through(&self) -> Tick {
        self.through
    }

    pub fn offer(&mut self, tick: Tick, input: Input) {
        if (self.from..=self.through).contains(&tick)
            && self.only.as_ref().is_none_or(|only| only.contains(&input.body))
        {
            self.inputs.entry(tick).or_default().push(input);
        }
    }

    /// The answer names no position in the log, since it leaves out the ticks after `sealed`.
    pub fn answer(self, tag: u64, sealed: Tick) -> Inputs {
        let sealed = sealed.min(self.through);
        let inputs = self.inputs.into_iter().filter(|&(tick, _)| tick <= sealed);
        Inputs {
            tag,
            index: LogEnd::default(),
            sealed,
            inputs: inputs.map(|(tick, all)| (tick, all.into())).collect(),
            leader: None,
        }
    }
}

/// Answers a pull from entries that begin no later than the first to hold an input for its ticks.
#[derive(Debug)]
pub struct OldInputs {
    tag: u64,
    gathering: Gathering,
    sealed: Tick,
}

impl OldInputs {
    pub fn new(pull: &PullInputs) -> OldInputs {
        OldInputs { tag: pull.tag, gathering: Gathering::new(pull), sealed: Tick::OPENING }
    }

    pub fn take(&mut self, batch: &Batch) {
        if !self.wants_more() {
            return;
        }
        for (tick, inputs) in &batch.accepted {
            inputs.iter().for_each(|&input| self.gathering.offer(*tick, input));
        }
        self.sealed = self.sealed.max(batch.sealed);
    }

    pub fn wants_more(&self) -> bool {
        // Most of a tick's inputs are logged several seals before its own.
        let answered: usize = self.gathering.inputs.range(..=self.sealed).map(|(_, it)| it.len()).sum();
        self.sealed < self.gathering.through && answered <= MOST_INPUTS_IN_AN_ANSWER
    }

    pub fn answer(self) -> Option<Inputs> {
        (self.sealed >= self.gathering.from).then(|| self.gathering.answer(self.tag, self.sealed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As in a show, each tick's inputs come nine seals before its own.
    #[test]
    fn an_answer_from_the_disk_stops_at_the_first_tick_that_makes_it_too_long() {
        let input = |body| Input { body: BodyId(body), number: InputNumber(1), intent: Default::default() };
        let last_tick = |only| {
            let bodies = Whose::Sealed { through: Tick(100), only };
            let mut old_inputs = OldInputs::new(&PullInputs { tag: 0, from: Tick(11), bodies });
            for sealed in (1..60).map(Tick) {
                let accepted = vec![(sealed + 9, (0..10_000).map(input).collect())];
                old_inputs.take(&Batch { accepted, sealed, ..Batch::default() });
            }
            old_inputs.answer().expect("its first tick is sealed").sealed
        };
        assert_eq!([last_tick(None), last_tick(Some((0..1000).map(BodyId).collect()))], [Tick(17), Tick(40)]);
    }
}

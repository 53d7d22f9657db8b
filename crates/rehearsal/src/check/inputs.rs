//! P1 and P2: the log holds exactly the inputs that players were told it accepted, each at its tick.

use std::collections::BTreeMap;

use quayside_world::{BodyId, Input, InputNumber, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use super::walk::Frame;
use crate::record::{Life, Record, SentInput, Tally};
use crate::report::Violations;

pub struct InputAudit<'a> {
    record: &'a Record,
    /// What the log holds of each body's inputs that got a plain answer.
    lives: FxHashMap<BodyId, (&'a Life, Tally)>,
    listed: FxHashMap<(BodyId, InputNumber), &'a SentInput>,
    unsettled_in_log: FxHashSet<(BodyId, InputNumber)>,
    /// Where the log and the answers differ: how many more inputs the log has.
    surplus: BTreeMap<Tick, i64>,
    violations: Violations,
    pub logged: u64,
}

impl<'a> InputAudit<'a> {
    pub fn new(record: &'a Record) -> InputAudit<'a> {
        let unanswered = record
            .inputs
            .iter()
            .filter(|sent| !matches!(sent.answer, Some(quayside_wire::Answer::Accepted(_))));
        InputAudit {
            record,
            lives: record.lives.iter().map(|life| (life.body, (life, Tally::default()))).collect(),
            listed: unanswered.map(|sent| ((sent.input.body, sent.input.number), sent)).collect(),
            unsettled_in_log: FxHashSet::default(),
            surplus: BTreeMap::new(),
            violations: Violations::default(),
            logged: 0,
        }
    }

    pub fn observe(&mut self, frame: &Frame) {
        let (tick, mut logged) = (frame.tick(), Tally::default());
        let mut present = frame.after.bodies.iter().map(|body| body.id).peekable();
        for input in &frame.entry.inputs {
            while present.next_if(|&id| id < input.body).is_some() {}
            if present.peek() != Some(&input.body) {
                self.violations
                    .note(2, 1, || format!("{} is logged, but the body is not there", name(tick, input)));
            }
            match self.lives.get_mut(&input.body) {
                None => self
                    .violations
                    .note(11, 1, || format!("{} is logged, but no player had that body", name(tick, input))),
                // The log's own, for a player who fell silent.
                Some(_) if input.is_lapse() => {}
                Some((life, _)) if life.unsettled.contains(input.number.0) => self.settle(tick, input),
                Some((_, tally)) => {
                    let one = Tally::of(tick, input);
                    *tally += one;
                    logged += one;
                }
            }
        }
        let accepted = self.record.accepted.get(&tick).copied().unwrap_or_default();
        if logged != accepted {
            self.surplus.insert(tick, logged.count as i64 - accepted.count as i64);
        }
        self.logged += frame.entry.inputs.iter().filter(|input| !input.is_lapse()).count() as u64;
    }

    /// Its sender never learnt its fate, so the log may hold it: once, and as it was sent.
    fn settle(&mut self, tick: Tick, input: &Input) {
        let key = (input.body, input.number);
        if !self.unsettled_in_log.insert(key) {
            self.violations.note(2, 1, || format!("{} is logged for the second time", name(tick, input)));
        } else if self.listed.get(&key).is_some_and(|sent| (sent.stamp, sent.input) != (tick, *input)) {
            self.violations.note(2, 1, || format!("{} is not what was sent", name(tick, input)));
        }
    }

    /// `last` is the last tick of the archived log.
    pub fn verdict(&self, last: Tick) -> Violations {
        let mut violations = self.violations.clone();
        let beyond: u64 = self.record.accepted.range(last.next()..).map(|(_, tally)| tally.count).sum();
        violations.note(1, beyond, || {
            format!("{beyond} inputs were acknowledged for ticks after {last}, where the archived log ends")
        });
        let ticks =
            Vec::from_iter(self.surplus.iter().take(4).map(|(tick, more)| format!("{tick} ({more:+})")));
        let ticks = format!("the log and the answers differ first in ticks {}", ticks.join(", "));
        let mut explained = false;
        // Tallies by body cover the whole run, so they mean nothing against part of the log.
        for life in self.record.lives.iter().filter(|_| beyond == 0) {
            let (body, told, logged) = (life.body, life.accepted, self.lives[&life.body].1);
            let (lost, extra) =
                (told.count.saturating_sub(logged.count), logged.count.saturating_sub(told.count));
            let altered = u64::from(told != logged && lost + extra == 0);
            violations.note(1, lost, || {
                format!("{lost} acknowledged inputs of body {body} are not in the log; {ticks}")
            });
            violations
                .note(2, lost, || format!("{lost} acknowledged inputs of body {body} were never applied"));
            violations.note(2, extra, || {
                format!("{extra} inputs of body {body} were applied twice, or though refused; {ticks}")
            });
            violations.note(2, altered, || format!("an input of body {body} was moved or altered; {ticks}"));
            explained |= told != logged;
        }
        violations.note(2, if explained { 0 } else { self.surplus.len() as u64 }, || ticks);
        violations
    }
}

fn name(tick: Tick, input: &Input) -> String {
    format!("input {} of body {} in tick {tick}", input.number.0, input.body)
}

//! What the bots on machines of their own saw. No stall of a gate's machine stalls them, so they tell a late venue from a late
//! rehearsal. They excuse nothing.

use super::finality::{self, Passage};
use super::walk::Walk;
use super::{Evidence, overlap, share};
use crate::record::Record;
use crate::report::{WitnessedTick, Witnesses};

pub struct Witnessed<'a> {
    evidence: &'a Evidence,
    record: &'a Record,
    /// As if there were no other players. Ticks that no witness was owed are left out.
    passages: Vec<Passage>,
}

impl<'a> Witnessed<'a> {
    pub fn new(evidence: &'a Evidence, walk: &Walk) -> Option<Witnessed<'a>> {
        let record = evidence.witnesses.as_ref()?;
        let mut passages = finality::passages(evidence, record, walk);
        passages.retain(|passage| passage.sent.is_some() || passage.skipped > 0);
        Some(Witnessed { evidence, record, passages })
    }

    pub fn figures(&self) -> Witnesses {
        let bots = self.record.total(|from, to| overlap(&(from..to), &self.evidence.after_warmup()));
        Witnesses {
            players: self.record.players_wanted,
            late_ticks: self.passages.iter().filter(|passage| passage.is_late()).count(),
            in_window_accepted_share: share(
                bots.all_inputs().in_window_accepted,
                bots.all_inputs().in_window,
            ),
            ack_extra_ms: (&bots.ack_extra_ms).into(),
            input_missing_ms: (&bots.input_missing_ms).into(),
            provisional_age_ms: (&bots.provisional_age_ms).into(),
            final_age_ms: (&bots.final_age_ms).into(),
            kbit_per_player: (&bots.kbit).into(),
        }
    }

    /// `passage` is that of all players.
    pub fn tick(&self, passage: &Passage) -> Option<WitnessedTick> {
        let theirs = &self.passages[self.passages.binary_search_by_key(&passage.tick, |it| it.tick).ok()?];
        let mut senders = self.record.deliveries[&passage.tick].gates.keys();
        Some(WitnessedTick {
            late: theirs.is_late(),
            lag_ms: theirs.lag_ms(),
            sent_ms: theirs.sent_ms(),
            from_that_gate: senders.any(|&gate| self.evidence.gate(gate) == passage.late_gate()),
        })
    }
}

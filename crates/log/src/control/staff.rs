//! Who may make calls, and the latest that they have made. Older calls are in history.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::calls::{
    Action, CALLS_REMEMBERED, CHANGE_THE_VENUE, CallError, CallId, CallRecord, Caller, OLDEST_CALL, OPERATOR,
    TokenHash,
};
use quayside_wire::Time;
use quayside_world::TICKS_PER_SECOND;
use serde::{Deserialize, Serialize};

const MOST_STEWARDS: usize = 1000;
/// Each call is remembered for this long, so that a retry gets its first answer. It is counted in seals, as ticks jump
/// when a generation opens, and has room for a burst of them.
pub const REMEMBERED_FOR_SEALS: u64 = 45 * TICKS_PER_SECOND;
/// With so many that are too young to be forgotten, further calls wait. The last tenth is the operator's.
const MOST_REMEMBERED: usize = 100_000;
/// Far longer than a director waits with a call, after it has come as old as it may.
const TIMES_KEPT_FOR: Duration = OLDEST_CALL.saturating_add(Duration::from_secs(10));

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Staff {
    pub stewards: BTreeMap<String, TokenHash>,
    /// Oldest first.
    calls: VecDeque<CallRecord>,
    #[serde(default)]
    index: Index,
}

/// Of the newest calls: all but those that came from a log of the second format.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Index {
    calls: u64,
    seals: u64,
    /// How many calls and seals there had been before each.
    before: BTreeMap<CallId, (u64, u64)>,
    /// When the latest were made. Their ticks do not show that while the venue waits, or once its schedule has begun again.
    made: VecDeque<(CallId, Time)>,
}

impl Staff {
    pub fn name_of(&self, caller: Caller) -> Result<&str, CallError> {
        let Caller::Steward(token) = caller else { return Ok(OPERATOR) };
        let steward = self.stewards.iter().find(|&(_, &theirs)| theirs == token);
        steward.map(|(name, _)| name.as_str()).ok_or(CallError::UnknownCaller)
    }

    pub fn appoint(&mut self, name: &str, token: TokenHash) -> Result<(), CallError> {
        if self.name_of(Caller::Steward(token)).is_ok_and(|holder| holder != name) {
            return Err(CallError::TokenTaken);
        } else if self.stewards.len() >= MOST_STEWARDS && !self.stewards.contains_key(name) {
            return Err(CallError::ListFull);
        }
        self.stewards.insert(name.into(), token);
        Ok(())
    }

    pub fn has_room_for(&self, caller: Caller) -> bool {
        self.calls.len() < if caller == Caller::Operator { MOST_REMEMBERED } else { MOST_REMEMBERED / 10 * 9 }
    }

    pub fn record(&mut self, call: CallRecord) {
        self.index.before.insert(call.id, (self.index.calls, self.index.seals));
        self.index.calls += 1;
        self.calls.push_back(call);
    }

    pub fn note_made(&mut self, id: CallId, made: Time) {
        // The clock may have been set back.
        let is_recent = |other| (made - TIMES_KEPT_FOR..=made + TIMES_KEPT_FOR).contains(&other);
        while self.index.made.pop_front_if(|&mut (_, other)| !is_recent(other)).is_some() {}
        self.index.made.push_back((id, made));
    }

    /// Of the last few seconds' calls.
    pub fn made_in(&self, span: Range<Time>) -> impl Iterator<Item = &CallRecord> {
        // Nearly always it is empty, and there may be thousands.
        let looked_at = if span.is_empty() { 0 } else { usize::MAX };
        let made = self.index.made.iter().take(looked_at).filter(move |(_, made)| span.contains(made));
        made.filter_map(|&(id, _)| self.record_of(id))
    }

    pub fn note_seal(&mut self) {
        self.index.seals += 1;
        while self.calls.len() > CALLS_REMEMBERED {
            let oldest = self.calls[0].id;
            let sealed_before = self.index.before.get(&oldest).map_or(0, |&(_, seals)| seals);
            if self.index.seals - sealed_before < REMEMBERED_FOR_SEALS {
                break;
            }
            self.index.before.remove(&oldest);
            self.calls.pop_front();
        }
    }

    pub fn record_of(&self, id: CallId) -> Option<&CallRecord> {
        match self.index.before.get(&id) {
            Some(&(before, _)) => self.latest().nth((self.index.calls - before - 1) as usize),
            None => self.calls.range(..self.calls.len() - self.index.before.len()).find(|call| call.id == id),
        }
    }

    /// Whether a call has changed the venue, or one that has been forgotten may have.
    pub fn may_have_rebuilt(&self) -> bool {
        let has_rebuilt = |call: &CallRecord| match &call.action {
            Action::Abridged { text, .. } | Action::Note(text) => {
                call.refused.is_none() && text == CHANGE_THE_VENUE
            }
            _ => false,
        };
        self.calls.len() >= CALLS_REMEMBERED || self.calls.iter().any(has_rebuilt)
    }

    pub fn latest(&self) -> impl Iterator<Item = &CallRecord> {
        self.calls.iter().rev()
    }
}

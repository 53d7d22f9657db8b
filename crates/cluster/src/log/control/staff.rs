//! Who may make calls, and the latest that they have made. Older calls are in history.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::protocol::calls::{CallError, CallId, CallRecord, Caller, OPERATOR, TokenHash};

const MOST_STEWARDS: usize = 1000;
/// Over a minute of the most calls that stewards may make, which is longer than anyone repeats one.
pub const MOST_REMEMBERED: usize = 5120;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Staff {
    pub stewards: BTreeMap<String, TokenHash>,
    /// Oldest first.
    calls: VecDeque<CallRecord>,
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

    pub fn record(&mut self, call: CallRecord) {
        if self.calls.len() == MOST_REMEMBERED {
            self.calls.pop_front();
        }
        self.calls.push_back(call);
    }

    pub fn record_of(&self, id: CallId) -> Option<&CallRecord> {
        self.latest().find(|call| call.id == id)
    }

    pub fn latest(&self) -> impl Iterator<Item = &CallRecord> {
        self.calls.iter().rev()
    }
}

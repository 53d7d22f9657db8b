//! The ticket keys that a world has had, so that `restore` can tell whether `tickets.pub` is older or newer than history.

use quayside_cluster::protocol::calls::{Action, CallId, CallRecord, OPERATOR};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::TicketKey;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

const MOST_KNOWN: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownKeys {
    /// First the key that was last seen in `tickets.pub`, and then the others, oldest first. None until a call has set any.
    keys: Vec<TicketKey>,
    /// Whether this record began with the first such call. One that began at an upgrade lacks the keys put away before.
    is_complete: bool,
    /// Those in force that `tickets.pub` has been seen with since they came into force.
    seen_in_file: Vec<TicketKey>,
}

impl KnownKeys {
    /// Has a tick in which a call sets the keys also record which key the file had. So does the first tick of a generation
    /// that opens with keys which have no such record, and the first after the file has been given another key in force.
    pub(super) fn record_in(&self, tick_events: &mut TickEvents, in_force: &[TicketKey], in_file: TicketKey) {
        let is_news = in_force.contains(&in_file) && !self.seen_in_file.contains(&in_file);
        if is_news
            || set_in(tick_events).next().is_some()
            || in_force.iter().any(|key| !self.keys.contains(key))
        {
            let (tick, by, action) = (tick_events.tick, OPERATOR.into(), Action::KeyInFile(in_file));
            let record = plain_record(CallId(0), tick, by, action);
            tick_events.calls.push(record);
        }
    }

    /// `in_force` are the keys after this tick.
    pub(super) fn follow(&mut self, tick_events: &TickEvents, in_force: &[TicketKey]) {
        let Some(&CallRecord { action: Action::KeyInFile(in_file), refused: None, .. }) =
            tick_events.calls.last()
        else {
            return;
        };
        self.is_complete |= self.keys.is_empty() && set_in(tick_events).next().is_some();
        self.seen_in_file.retain(|&key| key != in_file);
        self.seen_in_file.push(in_file);
        self.seen_in_file.retain(|key| in_force.contains(key));
        self.keys.retain(|&key| key != in_file);
        self.keys.insert(0, in_file);
        for key in set_in(tick_events).chain(in_force) {
            if !self.keys.contains(key) {
                self.keys.push(*key);
            }
        }
        self.keys.drain(1..1 + self.keys.len().saturating_sub(MOST_KNOWN));
    }

    /// Whether all is as a lost last call of a rotation leaves it, and also as it is while both keys are meant to hold.
    pub fn is_in_doubt(&self, in_force: &[TicketKey], in_file: TicketKey) -> bool {
        in_force.contains(&in_file) && self.are_behind(in_force, in_file) == Some(true)
    }

    /// Whether the file has been given a key since history ended, or the newer of the two `in_force`. That is the last step of a
    /// rotation, so the call that put the other keys away has been lost. None if history cannot tell.
    pub fn are_behind(&self, in_force: &[TicketKey], in_file: TicketKey) -> Option<bool> {
        let rank = |key| self.keys.iter().position(|&known| known == key);
        match rank(in_file) {
            _ if in_force.is_empty() || self.seen_in_file.contains(&in_file) => Some(false),
            _ if in_force.contains(&in_file) => Some(in_force.iter().any(|&key| rank(key) < rank(in_file))),
            Some(_) => Some(false),
            None => self.is_complete.then_some(true),
        }
    }
}

fn set_in(tick_events: &TickEvents) -> impl Iterator<Item = &TicketKey> {
    tick_events.calls.iter().flat_map(|call| match (&call.action, call.refused) {
        (Action::TicketKeys(keys), None) => &keys[..],
        _ => &[],
    })
}

fn plain_record(id: CallId, tick: Tick, by: String, action: Action) -> CallRecord {
    CallRecord {
        id,
        tick,
        by,
        action,
        body: None,
        name: String::new(),
        cue: None,
        login: None,
        refused: None,
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::TicketIssuer;

    use super::*;

    fn key(number: u8) -> TicketKey {
        TicketIssuer::from_secret([number; 32]).checker().key_in_file()
    }

    /// History has these calls, which were made while the file had key 0.
    fn are_behind(calls: &[&[u8]], in_file: u8) -> Option<bool> {
        let (mut known, mut in_force) = (KnownKeys::default(), Vec::new());
        for keys in calls {
            in_force = keys.iter().copied().map(key).collect();
            let (tick, by, action) =
                (Default::default(), OPERATOR.into(), Action::TicketKeys(in_force.clone()));
            let call = plain_record(CallId(1), tick, by, action);
            let mut tick_events = TickEvents { calls: vec![call], ..TickEvents::default() };
            known.record_in(&mut tick_events, &in_force, key(0));
            known.follow(&tick_events, &in_force);
        }
        known.are_behind(&in_force, key(in_file))
    }

    #[test]
    fn wherever_history_ends_in_a_rotation_the_later_of_it_and_the_file_counts() {
        let rotations: [&[u8]; 4] = [&[0, 1], &[1], &[1, 2], &[2]];
        let by_file =
            |calls: usize| [0, 1, 2].map(|in_file| are_behind(&rotations[..calls], in_file).unwrap());
        assert_eq!(by_file(0), [false, false, false]);
        assert_eq!(by_file(1), [false, true, true]);
        assert_eq!(by_file(2), [false, false, true]);
        assert_eq!(by_file(3), [false, false, true]);
        assert_eq!(by_file(4), [false, false, false]);
    }

    #[test]
    fn two_keys_that_have_held_with_either_in_the_file_both_hold_until_the_next_rotation() {
        let mut known = KnownKeys::default();
        let mut tick = |in_force: [u8; 2], is_set: bool, in_file| {
            let (in_force, tick, by) = (in_force.map(key), Default::default(), OPERATOR.into());
            let action = Action::TicketKeys(in_force.into());
            let call = plain_record(CallId(1), tick, by, action);
            let mut tick_events =
                TickEvents { calls: Vec::from_iter(is_set.then_some(call)), ..TickEvents::default() };
            known.record_in(&mut tick_events, &in_force, key(in_file));
            known.follow(&tick_events, &in_force);
            (tick_events.calls.len(), in_force.map(|in_file| known.are_behind(&in_force, in_file).unwrap()))
        };
        assert_eq!(tick([0, 1], true, 0), (2, [false, true]));
        assert_eq!(tick([0, 1], false, 1), (1, [false, false]));
        assert_eq!([0, 1].map(|in_file| tick([0, 1], false, in_file)), [(0, [false, false]); 2]);
        assert_eq!(tick([1, 2], true, 1), (2, [false, true]));
    }

    #[test]
    fn a_key_that_may_have_been_put_away_before_an_upgrade_is_not_taken_for_a_newer_one() {
        let (mut known, in_force, mut first) = (KnownKeys::default(), [key(1)], TickEvents::default());
        known.record_in(&mut first, &in_force, key(1));
        known.follow(&first, &in_force);
        assert_eq!([0, 1].map(|in_file| known.are_behind(&in_force, key(in_file))), [None, Some(false)]);
    }

    #[test]
    fn a_history_without_the_record_cannot_tell_unless_it_has_the_files_key() {
        let told = [1, 2].map(|in_file| KnownKeys::default().are_behind(&[key(1)], key(in_file)));
        assert_eq!(told, [Some(false), None]);
    }
}

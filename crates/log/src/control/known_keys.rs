//! The ticket keys that a world has had, so that `restore` can tell whether `tickets.pub` is older or newer than history.

use quayside_cluster::protocol::calls::{Action, CallId, CallRecord, OPERATOR};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::TicketKey;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

const MOST_KNOWN: usize = 1024;
/// A new world records the file's key in this tick. The one before only opens it.
const FIRST_RECORD: Tick = Tick(2);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownKeys {
    /// In the order in which they were first seen, in `tickets.pub` or in a call.
    keys: Vec<TicketKey>,
    /// Whether this record began with the world. One that began later, at an upgrade, lacks the keys put away before.
    is_complete: bool,
    /// Those in force that `tickets.pub` has been seen with since they came into force. While no call's are, that is the
    /// one that it was last seen with.
    seen_in_file: Vec<TicketKey>,
}

impl KnownKeys {
    /// Has a tick in which a call sets the keys also record which key the file had. So does the first tick of a generation
    /// that opens with keys which have no such record, and the first after the file has been given another key in force.
    /// While no call's keys are, that is the file's, and its record is by nobody, so that no list of calls shows it.
    pub(super) fn record_in(&self, tick_events: &mut TickEvents, in_force: &[TicketKey], in_file: TicketKey) {
        let is_news = in_force.contains(&in_file) && !self.seen_in_file.contains(&in_file);
        if in_force.is_empty() && set_in(tick_events).next().is_none() {
            let record =
                || plain_record(CallId(0), tick_events.tick, String::new(), Action::KeyInFile(in_file));
            tick_events.calls.extend((self.seen_in_file != [in_file]).then(record));
        } else if is_news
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
        self.is_complete |= tick_events.tick == FIRST_RECORD;
        self.seen_in_file.retain(|key| *key != in_file && in_force.contains(key));
        self.seen_in_file.extend((in_force.is_empty() || in_force.contains(&in_file)).then_some(in_file));
        for key in [&in_file].into_iter().chain(set_in(tick_events)).chain(in_force) {
            if !self.keys.contains(key) {
                self.keys.push(*key);
            }
        }
        self.is_complete &= self.keys.len() <= MOST_KNOWN;
        self.keys.drain(..self.keys.len().saturating_sub(MOST_KNOWN));
    }

    /// For a tick that comes after lost ones. Any key may have been set in those, and be put away by this one.
    pub(super) fn follow_after_a_loss(&mut self, tick_events: &TickEvents, in_force: &[TicketKey]) {
        self.follow(tick_events, in_force);
        self.is_complete &= !tick_events.calls.iter().any(|it| matches!(it.action, Action::KeyInFile(_)));
    }

    /// A restore has put all others away for this one, which it has made.
    pub fn give_way_to(&mut self, made: TicketKey) {
        self.seen_in_file.push(made);
    }

    /// Whether some `tickets.pub` of this world may have a key that must not hold again.
    pub fn may_have_put_any_away(&self) -> bool {
        self.keys.len() > 1 || !self.is_complete
    }

    /// For a history that ends with no call's keys in force, so that the file's would hold.
    pub fn may_have_put_away(&self, in_file: TicketKey) -> bool {
        !self.seen_in_file.contains(&in_file) && (self.keys.contains(&in_file) || !self.is_complete)
    }

    /// Whether all is as a lost last call of a rotation leaves it, and also as it is while both keys are meant to hold, or
    /// after the rotation has been called off.
    pub fn is_in_doubt(&self, in_force: &[TicketKey], in_file: TicketKey) -> bool {
        self.keys.contains(&in_file) && self.are_behind(in_force, in_file) == Some(true)
    }

    /// Whether the file has a newer key than one of those `in_force`, and has not been seen with it in force. That is the last
    /// step of a rotation, so the call that put the other keys away has been lost. None if history cannot tell.
    pub fn are_behind(&self, in_force: &[TicketKey], in_file: TicketKey) -> Option<bool> {
        let rank = |key| self.keys.iter().position(|&known| known == key);
        match rank(in_file) {
            _ if in_force.is_empty() || self.seen_in_file.contains(&in_file) => Some(false),
            Some(own) => Some(in_force.iter().any(|&key| rank(key).is_some_and(|it| it < own))),
            None if in_force.contains(&in_file) => Some(false),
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

    /// The file had key 0 in this tick, which is the first with a record.
    fn recorded_from(tick: Tick) -> KnownKeys {
        let (mut known, mut first) = (KnownKeys::default(), TickEvents { tick, ..TickEvents::default() });
        known.record_in(&mut first, &[], key(0));
        known.follow(&first, &[]);
        known
    }

    fn are_behind(calls: &[&[u8]], in_file: u8) -> Option<bool> {
        are_behind_after(recorded_from(FIRST_RECORD), calls, in_file)
    }

    /// History has these calls, which were made while the file had key 0.
    fn are_behind_after(mut known: KnownKeys, calls: &[&[u8]], in_file: u8) -> Option<bool> {
        let mut in_force = Vec::new();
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
    fn a_key_of_a_rotation_that_was_called_off_is_still_the_newer() {
        assert_eq!([0, 1].map(|in_file| are_behind(&[&[0, 1], &[0]], in_file).unwrap()), [false, true]);
    }

    #[test]
    fn a_key_that_was_replaced_in_the_file_alone_is_known_to_have_been_put_away() {
        let mut known = KnownKeys::default();
        let records = [(2, 0), (3, 0), (4, 1), (5, 1)].map(|(tick, in_file)| {
            let mut tick_events = TickEvents { tick: Tick(tick), ..TickEvents::default() };
            known.record_in(&mut tick_events, &[], key(in_file));
            known.follow(&tick_events, &[]);
            tick_events.calls.len()
        });
        assert_eq!(records, [1, 0, 1, 0]);
        assert_eq!([0, 1, 2].map(|it| known.may_have_put_away(key(it))), [true, false, false]);
        assert_eq!(known.are_behind(&[key(1)], key(0)), Some(false));
    }

    /// Build d39c311a recorded the file's key only with a call. Key 9 was in the file until key 0 took its place.
    #[test]
    fn one_that_may_have_been_replaced_before_history_recorded_the_file_is_not_taken_for_the_newest() {
        for known in [KnownKeys::default(), recorded_from(Tick(301))] {
            assert_eq!(are_behind_after(known, &[&[0, 1], &[1]], 9), None);
        }
        assert_eq!([0, 9].map(|it| recorded_from(Tick(301)).may_have_put_away(key(it))), [false, true]);
    }

    /// As that build leaves a history in which no call has set the keys.
    #[test]
    fn no_key_is_taken_for_the_newest_in_a_history_that_has_recorded_none() {
        assert!(KnownKeys::default().may_have_put_away(key(9)), "any key in the file is trusted");
    }

    /// Key 1 came and went in ticks that are lost, by a call or in the file alone.
    #[test]
    fn a_key_that_was_set_only_in_a_damaged_segment_is_not_taken_for_the_newest() {
        let salvaged = |actions: &[Action]| {
            let record = |it: &Action| plain_record(CallId(0), Tick(500), OPERATOR.into(), it.clone());
            let mut residents =
                crate::Residents { known_keys: recorded_from(FIRST_RECORD), ..Default::default() };
            residents.salvage(&TickEvents {
                calls: actions.iter().map(record).collect(),
                ..TickEvents::default()
            });
            residents.known_keys
        };
        let by_a_call = salvaged(&[Action::TicketKeys(vec![key(2)]), Action::KeyInFile(key(2))]);
        assert_eq!([1, 2].map(|it| by_a_call.are_behind(&[key(2)], key(it))), [None, Some(false)]);
        let in_the_file = salvaged(&[Action::KeyInFile(key(2))]);
        assert_eq!([1, 2].map(|it| in_the_file.may_have_put_away(key(it))), [true, false]);
        assert!(!salvaged(&[]).may_have_put_away(key(1)));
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

//! Whether the queue was first come, first served.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{BodyId, PlayerRole, Tick};

use super::Evidence;
use crate::record::Wait;
use crate::report::Queue;

/// Of two who come closer together than this, either may go first.
const SIMULTANEOUS_WITHIN: Duration = Duration::from_secs(1);

/// One who was given a body.
#[derive(Clone, Copy, Debug)]
struct Entry {
    tick: Tick,
    welcomed: Time,
    came: Time,
    priority: u8,
}

pub fn figures(Evidence { record, scenario, .. }: &Evidence) -> Queue {
    // Performers have the stage door.
    let entries = record
        .lives
        .iter()
        .filter(|it| scenario.crowd_of(it.player).is_none_or(|crowd| crowd.role != PlayerRole::Performer))
        .map(|it| (it.body, Entry { tick: it.since, welcomed: it.admitted, came: it.asked, priority: 0 }));
    let waited = || record.waits.iter().filter(|wait| wait.told.is_some());
    Queue {
        waited: waited().count(),
        admitted: waited().filter(|wait| wait.body.is_some()).count(),
        out_of_turn: out_of_turn(entries.collect(), &record.waits),
        wait_s: waited()
            .filter(|it| it.body.is_some())
            .map(|it| it.ended.since(it.came).as_secs_f64())
            .collect(),
    }
}

/// Counts those who got in while somebody was left waiting who was present, had their priority, and had come over a second earlier.
fn out_of_turn(mut entries: BTreeMap<BodyId, Entry>, waits: &[Wait]) -> usize {
    for wait in waits {
        if let Some(entry) = wait.body.and_then(|body| entries.get_mut(&body)) {
            (entry.came, entry.priority) = (wait.came, wait.priority);
        }
    }
    let mut in_order = Vec::from_iter(entries.values());
    in_order.sort_by_key(|entry| (entry.tick, entry.welcomed));
    let told = waits.iter().enumerate().filter(|(_, wait)| wait.told.is_some());
    let mut outside = BTreeSet::from_iter(told.map(|(nth, wait)| (wait.priority, wait.reached, nth)));
    let mut overtakes = |entry: &Entry| {
        let earlier = (entry.priority, Time(0), 0)..(entry.priority, entry.came - SIMULTANEOUS_WITHIN, 0);
        let is_over = |wait: &Wait| match wait.body.and_then(|body| entries.get(&body)) {
            Some(theirs) => theirs.tick <= entry.tick,
            None => wait.ended < entry.welcomed,
        };
        outside.extract_if(earlier.clone(), |&(.., nth)| is_over(&waits[nth])).for_each(drop);
        outside.range(earlier).map(|&(.., nth)| &waits[nth]).any(|wait| {
            wait.told < Some(entry.welcomed) && !wait.absences.iter().any(|it| it.contains(&entry.welcomed))
        })
    };
    in_order.into_iter().filter(|entry| overtakes(entry)).count()
}

#[cfg(test)]
mod tests {
    use quayside_wire::PlayerId;

    use super::*;

    fn ms(ms: u64) -> Time {
        Time(ms * 1000)
    }

    /// One has waited since 5 s, and gets in at tick 301. Another gets in at tick 300, which is 20 s.
    fn count(other_came_ms: u64, change: impl Fn(&mut Wait)) -> usize {
        let mut wait = Wait {
            player: PlayerId(1),
            priority: 0,
            came: ms(5_000),
            reached: ms(5_000),
            told: Some(ms(5_100)),
            absences: Vec::new(),
            ended: ms(20_033),
            body: Some(BodyId(2)),
        };
        change(&mut wait);
        let other = Entry { tick: Tick(300), welcomed: ms(20_000), came: ms(other_came_ms), priority: 0 };
        let theirs = wait.body.map(|body| (body, Entry { tick: Tick(301), welcomed: wait.ended, ..other }));
        out_of_turn(theirs.into_iter().chain([(BodyId(1), other)]).collect(), &[wait])
    }

    #[test]
    fn to_pass_somebody_who_came_over_a_second_earlier_is_out_of_turn_by_however_little() {
        assert_eq!([4_000, 5_900, 6_100].map(|came| count(came, |_| {})), [0, 0, 1]);
        assert_eq!(count(6_100, |wait| wait.body = None), 1);
    }

    #[test]
    fn one_who_is_away_has_gone_or_has_another_priority_may_be_passed() {
        assert_eq!(count(9_000, |wait| wait.absences.push(ms(19_000)..ms(21_000))), 0);
        assert_eq!(count(9_000, |wait| wait.absences.push(ms(9_000)..ms(19_000))), 1);
        assert_eq!(count(9_000, |wait| (wait.body, wait.ended) = (None, ms(19_000))), 0);
        assert_eq!(count(9_000, |wait| wait.priority = 1), 0);
    }
}

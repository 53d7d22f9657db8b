//! When a log replica is moved to a spare machine (`docs/repair.md`). A spare's supervisor runs this, and so does the simulator.
//!
//! A replica that has long been dead, stuck or slow is moved, if the rest of its group can finish the move. The spare first asks
//! them to [excuse](crate::protocol::message::Excuse) it, which they do only if their disks can note a move, and which lapses by
//! itself. Nothing that cannot be undone happens until most of them have *released* it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::address::ReplicaId;
pub use crate::protocol::verdicts::Verdicts;

/// Each spare waits so much longer than the one before it, which is time to hear that it has acted.
const TURN: Duration = Duration::from_secs(5);
/// A replica that runs is borne with for as much longer as one that is silent takes to count as dead.
const GRACE: Duration = Duration::from_secs(10);
/// A replica that runs is excused for no longer than this, in case the move cannot be made after all.
const ATTEMPT: Duration = Duration::from_secs(10);
/// From one such attempt to the next. And the longest that one move waits for another replica to catch up.
const PAUSE: Duration = Duration::from_secs(60);

/// A replica's answer to a spare.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub is_trusted: bool,
    /// Its disk is full or hung.
    pub is_stuck: bool,
    pub verdicts: Verdicts,
}

/// Worse is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Well,
    Slow,
    Stuck,
    Dead,
}

/// One group's, by replica. None of one that did not answer.
#[derive(Clone, Debug)]
pub struct Reports(pub Vec<Option<Report>>);

impl Reports {
    /// One that is catching up is well: to move it would only begin that again.
    pub fn health(&self, replica: ReplicaId) -> Health {
        let lags = self.trusted().any(|(_, it)| it.verdicts.lagging.contains(&replica));
        match &self.0[replica.index()] {
            _ if self.most_name(replica, |it| &it.dead) => Health::Dead,
            Some(own) if own.is_stuck => Health::Stuck,
            Some(own) if !own.is_trusted => Health::Well,
            _ if lags => Health::Slow,
            _ => Health::Well,
        }
    }

    /// Whether an empty replica may take this one's place (`docs/recovery.md`, rule 11). Only trusted replicas release one, so
    /// one more empty disk is no more than the group survives.
    pub fn is_vacant(&self, replica: ReplicaId) -> bool {
        self.most_name(replica, |it| &it.released)
    }

    /// Whether a majority is left without it that is no worse than it is. Nothing is gained by a move if all are as bad.
    fn can_spare(&self, replica: ReplicaId, health: Health) -> bool {
        let others = || self.trusted().filter(|it| it.0 != replica).map(|it| self.health(it.0));
        2 * others().filter(|&it| it <= health).count() > self.0.len() && others().any(|it| it < health)
    }

    /// How much longer its move waits, so that the group has one at a time, and the worst first.
    fn delay(&self, replica: ReplicaId, health: Health) -> Duration {
        let others = || self.replicas().filter(|&it| it != replica);
        let ahead = others().filter(|&it| (self.health(it), replica) > (health, it)).count();
        let is_catching_up =
            |it: ReplicaId| self.0[it.index()].as_ref().is_some_and(|it| !it.is_trusted && !it.is_stuck);
        TURN * ahead as u32 + PAUSE * u32::from(others().any(is_catching_up))
    }

    fn most_name(&self, replica: ReplicaId, list: impl Fn(&Verdicts) -> &Vec<ReplicaId>) -> bool {
        2 * self.trusted().filter(|(_, it)| list(&it.verdicts).contains(&replica)).count() > self.0.len()
    }

    fn trusted(&self) -> impl Iterator<Item = (ReplicaId, &Report)> {
        self.replicas().filter_map(|it| Some((it, self.0[it.index()].as_ref().filter(|it| it.is_trusted)?)))
    }

    fn replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        (0..self.0.len() as u8).map(ReplicaId)
    }
}

/// How long one spare waits before it takes a part that is dead. `place` is 0 for the first in line.
pub fn turn_of(place: u32, repair_after: Duration) -> Duration {
    repair_after + TURN * place
}

/// What a spare does next about one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    /// Ask the others to excuse it.
    Excuse,
    /// Take its post.
    Take,
}

/// What a spare remembers of the holder of one post. Times are by any clock that does not jump.
#[derive(Clone, Debug, Default)]
pub struct Watch {
    /// The time for which it has been bad, less that for which it has been well since. So neither an election nor one good
    /// second starts the count again.
    bad_for: Duration,
    /// The last look, and whether it was bad then.
    looked: Option<(Duration, bool)>,
    /// When the last attempt to move it began, and how it was then.
    attempt: Option<(Duration, Health)>,
}

impl Watch {
    /// Returns whether it is bad, and has been for `patience`.
    pub fn is_due(&mut self, now: Duration, is_bad: bool, patience: Duration) -> bool {
        let (then, was_bad) = self.looked.replace((now, is_bad)).unwrap_or((now, false));
        let passed = now.saturating_sub(then);
        let bad_for = if is_bad && was_bad {
            self.bad_for + passed
        } else {
            self.bad_for.saturating_sub(passed * u32::from(!is_bad))
        };
        self.bad_for = bad_for.min(patience);
        is_bad && self.bad_for == patience
    }

    /// `turn` is this spare's [`turn_of`].
    pub fn look(&mut self, now: Duration, reports: &Reports, replica: ReplicaId, turn: Duration) -> Step {
        let health = reports.health(replica);
        let patience = turn + reports.delay(replica, health) + GRACE * u32::from(health != Health::Dead);
        let is_due = self.is_due(now, health != Health::Well, patience);
        self.pursue(now, reports, replica, is_due.then_some(health))
    }

    /// For a move that has been decided, by an operator or before a restart, and of which the group does not know yet.
    pub fn look_as_ordered(&mut self, now: Duration, reports: &Reports, replica: ReplicaId) -> Step {
        self.pursue(now, reports, replica, Some(reports.health(replica).max(Health::Slow)))
    }

    fn pursue(&mut self, now: Duration, reports: &Reports, replica: ReplicaId, due: Option<Health>) -> Step {
        let may_begin = |&health: &Health| {
            let has_paused =
                self.attempt.is_none_or(|(began, was)| was == Health::Dead || now >= began + PAUSE);
            (has_paused || health == Health::Dead) && reports.can_spare(replica, health)
        };
        if let Some(health) = due.filter(may_begin) {
            self.attempt = Some((now, health));
        }
        // One that is excused may look well, as it is not trusted any more. But one that was dead, and is back, is left alone.
        let goes_on = |&(began, was): &(Duration, Health)| {
            now < began + ATTEMPT && (was != Health::Dead || due.is_some()) && reports.can_spare(replica, was)
        };
        match self.attempt.filter(goes_on) {
            None => Step::Wait,
            Some(_) if reports.is_vacant(replica) => Step::Take,
            Some(_) => Step::Excuse,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPAIR_AFTER: Duration = Duration::from_secs(60);

    /// A letter for each replica: well, slow, full, catching up or dead. Nobody is released.
    fn group(letters: &str) -> Reports {
        let named = |wanted: &str| {
            Vec::from_iter(
                letters.chars().zip(0..).filter(|it| wanted.contains(it.0)).map(|it| ReplicaId(it.1)),
            )
        };
        let verdicts = Verdicts { dead: named("d"), lagging: named("sfcd"), released: Vec::new() };
        let report = |letter| Report {
            is_trusted: letter != 'c',
            is_stuck: letter == 'f',
            verdicts: verdicts.clone(),
        };
        Reports(letters.chars().map(|letter| (letter != 'd').then(|| report(letter))).collect())
    }

    /// The seconds in which a spare asks that the last replica be excused.
    fn excuses(letters_at: impl Fn(u64) -> &'static str) -> Vec<u64> {
        let mut watch = Watch::default();
        let asks = |&second: &u64| {
            let reports = group(letters_at(second));
            let last = ReplicaId(reports.0.len() as u8 - 1);
            watch.look(Duration::from_secs(second), &reports, last, REPAIR_AFTER) == Step::Excuse
        };
        (0..200).filter(asks).collect()
    }

    fn first(letters: &'static str) -> Option<u64> {
        excuses(|_| letters).first().copied()
    }

    #[test]
    fn a_replica_that_is_dead_full_or_slow_for_long_is_moved_and_one_that_is_catching_up_is_not() {
        assert_eq!(
            ["wwd", "wwf", "wws", "wwc", "www"].map(first),
            [Some(60), Some(70), Some(70), None, None]
        );
    }

    #[test]
    fn no_replica_is_moved_unless_a_majority_is_left_that_is_no_worse() {
        assert_eq!(["wds", "wdf", "wfs", "wcd", "fff", "wwdds"].map(first), [None; 6]);
        assert_eq!(["wfd", "wsf", "wss"].map(first), [Some(60), Some(70), Some(75)]);
    }

    #[test]
    fn five_have_one_move_at_a_time_but_wait_only_a_minute_for_a_replica_that_never_catches_up() {
        assert_eq!(["wwwdd", "wwwds", "wwwcd"].map(first), [Some(65), Some(75), Some(120)]);
        assert_eq!(excuses(|second| if second < 80 { "wwwcd" } else { "wwwwd" })[0], 80);
    }

    #[test]
    fn a_replica_is_moved_if_it_is_slow_in_most_seconds_and_not_if_in_few() {
        assert!(!excuses(|second| if second % 10 < 8 { "wws" } else { "www" }).is_empty());
        assert!(excuses(|second| if second % 10 < 4 { "wws" } else { "www" }).is_empty());
    }

    #[test]
    fn a_move_that_does_not_come_about_keeps_a_running_replica_out_for_ten_seconds_a_minute() {
        assert_eq!(excuses(|_| "wws"), Vec::from_iter((70..80).chain(130..140).chain(190..200)));
        assert_eq!(excuses(|second| if second < 65 { "wfd" } else { "wfw" }), Vec::from_iter(60..65));
        assert_eq!(excuses(|second| if second < 72 { "wws" } else { "wdc" }), [70, 71]);
    }
}

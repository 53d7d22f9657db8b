//! What is kept of the updates that a slow caller has not taken. Nothing that a gate sends makes it grow without bound.

use std::collections::{HashMap, VecDeque};
use std::mem::discriminant;
use std::sync::Arc;

use quayside_wire::CueDraft;
use quayside_world::Tick;

use super::Update;

/// Of each kind but cues. It is about two seconds' worth of scenes, and far more of the rest than a show brings.
const KEPT: usize = 256;
/// Several minutes of the busiest show. A venue has 64 at once that hold or are to come.
const MOST_CUES: usize = 4_096;
/// A venue has fewer than this still to come, though each may be here twice after a restore.
const MOST_TO_COME: usize = 512;

/// A caller who falls behind misses the oldest of the kinds that keep coming. Those never push out a rarer one.
/// Of cues they miss only those that are over, and only once thousands are waiting, and they are told how many.
#[derive(Default)]
pub struct Backlog {
    updates: VecDeque<Update>,
    /// That of the latest scene, or one that the cues show to have passed.
    present: Tick,
    /// The cues that have been taken and may still hold: until when, by topic.
    held: HashMap<Arc<str>, Tick>,
    /// How many cues have been dropped since that was last told.
    missed: u64,
}

impl Backlog {
    pub fn push(&mut self, update: Update) {
        match update {
            Update::Scene { tick, .. } => self.present = tick,
            Update::CuesMissed(count) => return self.missed += count,
            _ => {}
        }
        let is_alike = |other: &Update| discriminant(other) == discriminant(&update);
        if draft_of(&update).is_some() {
            if self.updates.len() >= MOST_CUES && self.cues().count() >= MOST_CUES {
                self.thin_cues();
            }
        } else if self.updates.iter().filter(|other| is_alike(other)).count() == KEPT {
            self.updates.remove(self.updates.iter().position(is_alike).expect("there are many"));
        }
        self.updates.push_back(update);
    }

    pub fn pop(&mut self) -> Option<Update> {
        if self.missed > 0 {
            return Some(Update::CuesMissed(std::mem::take(&mut self.missed)));
        }
        let update = self.updates.pop_front()?;
        if let Some(cue) = draft_of(&update).filter(|cue| cue.lasts > 0) {
            self.held.retain(|_, until| *until > self.present);
            if self.held.len() < MOST_CUES {
                let until = self.held.entry(cue.topic.clone()).or_default();
                *until = cue.until().max(*until);
            }
        }
        Some(update)
    }

    /// For one who keeps scenes out of it.
    pub fn set_present(&mut self, tick: Tick) {
        self.present = tick;
    }

    fn cues(&self) -> impl Iterator<Item = (usize, &CueDraft)> {
        self.updates.iter().enumerate().filter_map(|(at, update)| Some((at, draft_of(update)?)))
    }

    /// Drops half of them: the oldest that make no difference to what holds. If a gate has sent too few of those, the oldest.
    fn thin_cues(&mut self) {
        // A spectator may be sent no scenes, and then only the cues tell that time has passed.
        let mut ticks = Vec::from_iter(self.cues().map(|(_, cue)| cue.tick));
        self.present = self.present.max(*ticks.select_nth_unstable(MOST_CUES - MOST_TO_COME).1);
        let mut latest = HashMap::new();
        for (at, cue) in self.cues().filter(|(_, cue)| cue.tick <= self.present) {
            let latest = latest.entry(&cue.topic).or_insert((cue.tick, at));
            *latest = (cue.tick, at).max(*latest);
        }
        // One that is over still matters if it has ended another, which the caller has or will be given.
        let ends_another =
            |cue: &CueDraft| self.held.get(&cue.topic).is_some_and(|&until| until > self.present);
        let rank = |(at, cue): (usize, &CueDraft)| match latest.get(&cue.topic) {
            _ if cue.tick > self.present => (2, at),
            Some(&(_, last)) if last != at => (0, at),
            _ if cue.until() <= self.present && !ends_another(cue) => (1, at),
            _ => (2, at),
        };
        let mut ranks = Vec::from_iter(self.cues().map(rank));
        ranks.sort_unstable();
        let mut is_kept = vec![true; self.updates.len()];
        ranks[..MOST_CUES / 2].iter().for_each(|&(_, at)| is_kept[at] = false);
        self.missed += (MOST_CUES / 2) as u64;
        let mut is_kept = is_kept.into_iter();
        self.updates.retain(|_| is_kept.next() == Some(true));
    }
}

fn draft_of(update: &Update) -> Option<&CueDraft> {
    match update {
        Update::Cue(cue) | Update::CueMoved(cue) => Some(&cue.says),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::{Cue, CueNumber};

    use super::*;

    fn cue(topic: &str, tick: u64, lasts: u32) -> Update {
        let says = CueDraft { tick: Tick(tick), lasts, topic: topic.into(), ..CueDraft::default() };
        Update::Cue(Cue { number: CueNumber(tick), by: None, says })
    }

    #[test]
    fn hours_of_unread_cues_take_no_more_room_and_cost_none_that_bears_on_what_holds() {
        let mut backlog = Backlog::default();
        backlog.push(cue("song", 1, u32::MAX));
        backlog.pop();
        let needed = [cue("song", 2, 0), cue("lights", 3, u32::MAX), cue("jump", 100_000, 0)];
        needed.iter().for_each(|update| backlog.push(update.clone()));
        let [replaced, ending] = [cue("news", 4, u32::MAX), cue("news", 5, 0)];
        [&replaced, &ending].into_iter().for_each(|update| backlog.push(update.clone()));
        for tick in 10..20_000 {
            backlog.set_present(Tick(tick));
            backlog.push(cue(&format!("moment {tick}"), tick + 60, 0));
        }
        let Some(Update::CuesMissed(missed)) = backlog.pop() else {
            panic!("nothing says that cues were dropped")
        };
        let left = Vec::from_iter(std::iter::from_fn(|| backlog.pop()));
        assert_eq!(missed + left.len() as u64, 5 + 19_990);
        assert!(left.len() <= MOST_CUES, "{}", left.len());
        assert_eq!(left[..3], needed);
        assert!(!left.contains(&replaced) || left.contains(&ending));
    }

    #[test]
    fn unread_cues_cost_a_spectator_who_is_sent_no_scenes_none_that_holds() {
        let (mut backlog, song) = (Backlog::default(), cue("song", 1, u32::MAX));
        backlog.push(song.clone());
        (10..20_000).for_each(|tick| backlog.push(cue("lights", tick, u32::MAX)));
        assert!(matches!(backlog.pop(), Some(Update::CuesMissed(_))));
        assert_eq!(backlog.pop(), Some(song));
    }

    #[test]
    fn a_gate_that_sends_only_cues_which_hold_for_ever_fills_no_memory() {
        let mut backlog = Backlog::default();
        (0..20_000).for_each(|nth| backlog.push(cue(&nth.to_string(), 0, u32::MAX)));
        assert!(backlog.updates.len() <= MOST_CUES, "{}", backlog.updates.len());
    }
}

//! Handshakes that wait their turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use crate::strangers::{Prefix, is_fair_to_add};

/// No client of ours gives a handshake up sooner than this.
const SURELY_WANTED_FOR: Duration = Duration::from_millis(1_700);
const STALE_AFTER: Duration = Duration::from_secs(3);

/// Each network has a queue of its own, and they take turns. So a flood waits only behind itself.
pub struct Lobby<Caller> {
    queues: BTreeMap<Prefix, Queue<Caller>>,
    served_last: Prefix,
    count: usize,
    pub places: usize,
}

impl<Caller> Lobby<Caller> {
    pub fn new(places: usize) -> Self {
        Lobby { queues: BTreeMap::new(), served_last: Prefix(0), count: 0, places }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Gives the caller back if their network has its share of the places already.
    pub fn enter(&mut self, arrived: Instant, prefix: Prefix, caller: Caller) -> Option<Caller> {
        if !is_fair_to_add(self.queues.get(&prefix).map_or(0, Queue::count), self.count, self.places) {
            return Some(caller);
        }
        self.queues.entry(prefix).or_insert_with(Queue::new).enter(arrived, caller);
        self.count += 1;
        None
    }

    pub fn has_next(&self, may_come_in: impl Fn(Prefix) -> bool) -> bool {
        self.queues.keys().copied().any(may_come_in)
    }

    pub fn next(&mut self, now: Instant, may_come_in: impl Fn(Prefix) -> bool) -> Option<(Prefix, Caller)> {
        let (later, earlier) = (
            self.queues.range((Excluded(self.served_last), Unbounded)),
            self.queues.range(..=self.served_last),
        );
        let prefix = later.chain(earlier).map(|(&prefix, _)| prefix).find(|&prefix| may_come_in(prefix))?;
        let queue = self.queues.get_mut(&prefix)?;
        let caller = queue.next(now).expect("no queue is empty");
        if queue.count() == 0 {
            self.queues.remove(&prefix);
        }
        (self.served_last, self.count) = (prefix, self.count - 1);
        Some((prefix, caller))
    }

    /// Takes some of one network's callers out, in the order in which they came.
    pub fn extract(&mut self, prefix: Prefix, is_chosen: impl Fn(&Caller) -> bool) -> Vec<Caller> {
        let Some(queue) = self.queues.get_mut(&prefix) else { return Vec::new() };
        let mut chosen = Vec::new();
        for line in [&mut queue.doubtful, &mut queue.fresh] {
            let mut all = Vec::from(std::mem::take(line));
            chosen.extend(all.extract_if(.., |(_, caller)| is_chosen(caller)).map(|(_, caller)| caller));
            *line = all.into();
        }
        if queue.count() == 0 {
            self.queues.remove(&prefix);
        }
        self.count -= chosen.len();
        chosen
    }

    /// Hands over those who have waited too long, for as long as `refuse` says that it has time for more.
    pub fn refuse_stale(&mut self, now: Instant, mut refuse: impl FnMut(Caller) -> bool) {
        let mut has_time = true;
        self.queues.retain(|_, queue| {
            while has_time && let Some(stale) = queue.next_stale(now) {
                self.count -= 1;
                has_time = refuse(stale);
            }
            queue.count() > 0
        });
    }
}

/// First come, first served, until the wait is so long that callers may have gone. Those then come last.
/// Otherwise a gate that has once fallen behind spends all its time on callers who have just given up, and
/// each of them is by then at the back of the queue again.
struct Queue<Caller> {
    fresh: VecDeque<(Instant, Caller)>,
    doubtful: VecDeque<(Instant, Caller)>,
}

impl<Caller> Queue<Caller> {
    fn new() -> Self {
        Queue { fresh: VecDeque::new(), doubtful: VecDeque::new() }
    }

    fn count(&self) -> usize {
        self.fresh.len() + self.doubtful.len()
    }

    /// Not always at the back: one whose time of arrival is unknown has been given the present.
    fn enter(&mut self, arrived: Instant, caller: Caller) {
        self.fresh.insert(self.fresh.partition_point(|&(since, _)| since <= arrived), (arrived, caller));
    }

    fn next(&mut self, now: Instant) -> Option<Caller> {
        self.doubt(now);
        self.fresh.pop_front().or_else(|| self.doubtful.pop_back()).map(|(_, caller)| caller)
    }

    /// One who has waited so long that they are to be told no (P9), which costs far less than a handshake.
    fn next_stale(&mut self, now: Instant) -> Option<Caller> {
        self.doubt(now);
        self.doubtful.pop_front_if(|(since, _)| now > *since + STALE_AFTER).map(|(_, caller)| caller)
    }

    fn doubt(&mut self, now: Instant) {
        while let Some(old) = self.fresh.pop_front_if(|(since, _)| now > *since + SURELY_WANTED_FOR) {
            self.doubtful.push_back(old);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_does_not_wait_behind_another_networks_flood() {
        let (now, mut lobby) = (Instant::now(), Lobby::new(1_000));
        assert_eq!((0..5_000).filter(|_| lobby.enter(now, Prefix(1), "flood").is_none()).count(), 800);
        assert_eq!(lobby.enter(now, Prefix(2), "honest"), None);
        let first_two = [lobby.next(now, |_| true), lobby.next(now, |_| true)];
        assert!(first_two.contains(&Some((Prefix(2), "honest"))));
    }

    #[test]
    fn a_crowd_that_gives_up_and_calls_again_is_let_in_at_the_gates_full_rate() {
        const PATIENCE_MS: u64 = 1_800;
        let (start, mut queue, mut outside) = (Instant::now(), Queue::new(), vec![true; 1_500]);
        // A handshake every 4 ms. Each caller calls again whenever its patience is over.
        for ms in 0..6_600 {
            let now = start + Duration::from_millis(ms);
            let calling = (0..outside.len()).filter(|&nth| outside[nth] && nth as u64 == ms % PATIENCE_MS);
            calling.for_each(|nth| queue.enter(now, (nth, ms)));
            while queue.next_stale(now).is_some() {}
            if ms % 4 == 0
                && let Some((nth, called)) = queue.next(now)
            {
                outside[nth] &= ms >= called + PATIENCE_MS;
            }
        }
        assert!(outside.iter().filter(|&&outside| outside).count() < 20);
    }

    #[test]
    fn a_gate_that_is_seldom_run_answers_every_caller_one_way_or_the_other() {
        const TURN: Duration = Duration::from_millis(300);
        let (start, mut queue) = (Instant::now(), Queue::new());
        let (mut greeted, mut refused) = (Vec::new(), Vec::new());
        // Three callers for each handshake that it has time for.
        for turn in 0..60 {
            let now = start + TURN * turn;
            (0..if turn < 40 { 12 } else { 0 }).for_each(|_| queue.enter(now, now));
            refused.extend(std::iter::from_fn(|| queue.next_stale(now)).map(|called| now - called));
            greeted.extend(std::iter::from_fn(|| queue.next(now)).take(4).map(|called| now - called));
        }
        assert_eq!(greeted.len() + refused.len(), 40 * 12);
        assert!(greeted.len() >= 40 * 4 && !refused.is_empty());
        assert!(greeted.iter().chain(&refused).all(|&waited| waited <= STALE_AFTER + TURN));
    }
}

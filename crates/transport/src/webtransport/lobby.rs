//! Handshakes that wait their turn.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// No client of ours gives a handshake up sooner than this.
const SURELY_WANTED_FOR: Duration = Duration::from_millis(1_700);
const STALE_AFTER: Duration = Duration::from_secs(3);

/// First come, first served, until the wait is so long that callers may have gone. Those then come last.
/// Otherwise a gate that has once fallen behind spends all its time on callers who have just given up, and
/// each of them is by then at the back of the queue again.
pub struct Lobby<Caller> {
    fresh: VecDeque<(Instant, Caller)>,
    doubtful: VecDeque<(Instant, Caller)>,
}

impl<Caller> Lobby<Caller> {
    pub fn new() -> Self {
        Lobby { fresh: VecDeque::new(), doubtful: VecDeque::new() }
    }

    pub fn count(&self) -> usize {
        self.fresh.len() + self.doubtful.len()
    }

    /// Not always at the back: one whose time of arrival is unknown has been given the present.
    pub fn enter(&mut self, arrived: Instant, caller: Caller) {
        self.fresh.insert(self.fresh.partition_point(|&(since, _)| since <= arrived), (arrived, caller));
    }

    pub fn next(&mut self, now: Instant) -> Option<Caller> {
        self.doubt(now);
        self.fresh.pop_front().or_else(|| self.doubtful.pop_back()).map(|(_, caller)| caller)
    }

    /// One who has waited so long that they are to be told no (P9), which costs far less than a handshake.
    pub fn next_stale(&mut self, now: Instant) -> Option<Caller> {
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
    fn a_crowd_that_gives_up_and_calls_again_is_let_in_at_the_gates_full_rate() {
        const PATIENCE_MS: u64 = 1_800;
        let (start, mut lobby, mut outside) = (Instant::now(), Lobby::new(), vec![true; 1_500]);
        // A handshake every 4 ms. Each caller calls again whenever its patience is over.
        for ms in 0..6_600 {
            let now = start + Duration::from_millis(ms);
            let calling = (0..outside.len()).filter(|&nth| outside[nth] && nth as u64 == ms % PATIENCE_MS);
            calling.for_each(|nth| lobby.enter(now, (nth, ms)));
            while lobby.next_stale(now).is_some() {}
            if ms % 4 == 0
                && let Some((nth, called)) = lobby.next(now)
            {
                outside[nth] &= ms >= called + PATIENCE_MS;
            }
        }
        assert!(outside.iter().filter(|&&outside| outside).count() < 20);
    }

    #[test]
    fn a_gate_that_is_seldom_run_answers_every_caller_one_way_or_the_other() {
        const TURN: Duration = Duration::from_millis(300);
        let (start, mut lobby) = (Instant::now(), Lobby::new());
        let (mut greeted, mut refused) = (Vec::new(), Vec::new());
        // Three callers for each handshake that it has time for.
        for turn in 0..60 {
            let now = start + TURN * turn;
            (0..if turn < 40 { 12 } else { 0 }).for_each(|_| lobby.enter(now, now));
            refused.extend(std::iter::from_fn(|| lobby.next_stale(now)).map(|called| now - called));
            greeted.extend(std::iter::from_fn(|| lobby.next(now)).take(4).map(|called| now - called));
        }
        assert_eq!(greeted.len() + refused.len(), 40 * 12);
        assert!(greeted.len() >= 40 * 4 && !refused.is_empty());
        assert!(greeted.iter().chain(&refused).all(|&waited| waited <= STALE_AFTER + TURN));
    }
}

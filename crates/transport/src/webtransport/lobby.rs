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

    pub fn enter(&mut self, now: Instant, caller: Caller) {
        self.fresh.push_back((now, caller));
    }

    /// Those who have surely gone are given to `dismiss`.
    pub fn next(&mut self, now: Instant, mut dismiss: impl FnMut(Caller)) -> Option<Caller> {
        while let Some(old) = self.fresh.pop_front_if(|(since, _)| now > *since + SURELY_WANTED_FOR) {
            self.doubtful.push_back(old);
        }
        while let Some((_, stale)) = self.doubtful.pop_front_if(|(since, _)| now > *since + STALE_AFTER) {
            dismiss(stale);
        }
        self.fresh.pop_front().or_else(|| self.doubtful.pop_back()).map(|(_, caller)| caller)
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
            if ms % 4 == 0
                && let Some((nth, called)) = lobby.next(now, drop)
            {
                outside[nth] &= ms >= called + PATIENCE_MS;
            }
        }
        assert!(outside.iter().filter(|&&outside| outside).count() < 20);
    }
}

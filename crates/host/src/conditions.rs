//! Slow disks and distant machines, emulated for a rehearsal. They are part of a part's [`crate::sabotage::Sabotage`].

use std::collections::VecDeque;
use std::sync::RwLock;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// Added to every message from a part on another machine.
    pub between_machines: Duration,
    /// The least and the most that a sync takes.
    pub sync: [Duration; 2],
}

static SYNC: RwLock<[Duration; 2]> = RwLock::new([Duration::ZERO; 2]);

pub fn slow_syncs(sync: [Duration; 2]) {
    *SYNC.write().expect("nothing panics with the lock") = sync;
}

/// Does a sync. If it was quicker than a time drawn evenly from the conditions' range, waits for the rest.
pub(crate) fn slowed<T>(sync: impl FnOnce() -> T) -> T {
    let [least, most] = *SYNC.read().expect("nothing panics with the lock");
    if most.is_zero() {
        return sync();
    }
    let ends = Instant::now() + least + most.saturating_sub(least).mul_f64(fastrand::f64());
    let done = sync();
    std::thread::sleep(ends.saturating_duration_since(Instant::now()));
    done
}

/// Messages that are still on their way. The receiver holds them, so that they arrive even if the sender is then killed or paused.
pub struct DelayLine<T>(VecDeque<(Instant, T)>);

impl<T> Default for DelayLine<T> {
    fn default() -> DelayLine<T> {
        DelayLine(VecDeque::new())
    }
}

impl<T> DelayLine<T> {
    /// Takes the distant ones out of `received`, and adds those that have waited for `delay`.
    pub fn pass(
        &mut self,
        now: Instant,
        delay: Duration,
        received: &mut Vec<T>,
        is_distant: impl Fn(&T) -> bool,
    ) {
        if !delay.is_zero() {
            self.0.extend(received.extract_if(.., |it| is_distant(it)).map(|it| (now + delay, it)));
        }
        let due = self.0.iter().take_while(|(due, _)| *due <= now).count();
        received.extend(self.0.drain(..due).map(|(_, it)| it));
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.0.front().map(|&(due, _)| due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distant_messages_wait_and_they_keep_their_order() {
        let (mut line, start, ms) = (DelayLine::default(), Instant::now(), Duration::from_millis);
        let mut pass = |at_ms, mut received: Vec<u8>| {
            line.pass(start + ms(at_ms), ms(2), &mut received, |&it| it >= 10);
            (received, line.next_wake().map(|at| at - start))
        };
        assert_eq!(pass(0, vec![10, 1, 11]), (vec![1], Some(ms(2))));
        assert_eq!(pass(1, vec![12]), (vec![], Some(ms(2))));
        assert_eq!(pass(2, vec![2]), (vec![2, 10, 11], Some(ms(3))));
        assert_eq!(pass(9, vec![]), (vec![12], None));
    }
}

//! Whether a director's own line holds up what it is sent, as one that loses packets does: TCP then silences each link
//! by itself, for 200 ms or more. Such a director would take sound parts for dead, so it is not fit to lead.
//!
//! A link was held up if a silence on it ends in heartbeats that come together. A sender that was paused or away sends
//! no such bunch. One link may be held up at either end, but two have only this end in common.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::DirectorId;
use crate::timeouts::{DIRECTOR_HEARTBEAT_EVERY, HELD_UP_AFTER};

/// Heartbeats that come within this of each other were not sent so.
const TOGETHER: Duration = Duration::from_millis(20);
/// Two links that were held up further apart than this may each have had a fault at its other end.
const ONE_FAULT_WITHIN: Duration = Duration::from_secs(2);
/// A line counts as poor for this long after it last showed so.
const REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Hearing {
    /// When each other director was last heard, and whether that ended a silence.
    heard: BTreeMap<DirectorId, (Time, bool)>,
    held_up: BTreeMap<DirectorId, Time>,
    poor_until: Time,
    ran: Time,
}

impl Hearing {
    /// What has waited for this process to run was not held up by its line.
    pub fn run(&mut self, now: Time) {
        if now.since(std::mem::replace(&mut self.ran, now)) > DIRECTOR_HEARTBEAT_EVERY {
            self.heard.clear();
        }
    }

    pub fn hear(&mut self, now: Time, from: DirectorId) {
        self.run(now);
        let (before, ended_silence) = self.heard.get(&from).copied().unwrap_or((now, false));
        if ended_silence && now.since(before) < TOGETHER {
            self.held_up.insert(from, now);
            if self.held_up.iter().any(|(&other, &at)| other != from && now.since(at) < ONE_FAULT_WITHIN) {
                self.poor_until = now + REMEMBERED;
            }
        }
        self.heard.insert(from, (now, now.since(before) > HELD_UP_AFTER));
    }

    pub fn is_poor(&self, now: Time) -> bool {
        now < self.poor_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time((1 << 40) + 1000 * ms)
    }

    /// A second of heartbeats from two directors. `arrival` is given the sender, and when one was sent.
    fn after(arrival: impl Fn(u8, u64) -> Option<u64>, runs: impl Fn(u64) -> bool) -> Hearing {
        let mut hearing = Hearing::default();
        for ms in (0..1000).step_by(10).filter(|&ms| runs(ms)) {
            let sent = (0..1000).step_by(50).flat_map(|sent| [(0, sent), (1, sent)]);
            for (from, _) in sent.filter(|&(from, sent)| arrival(from, sent) == Some(ms)) {
                hearing.hear(at(ms), DirectorId(from));
            }
            hearing.run(at(ms));
        }
        hearing
    }

    fn is_in_spell(ms: u64) -> bool {
        (300..600).contains(&ms)
    }

    fn held(sent: u64) -> Option<u64> {
        Some(if is_in_spell(sent) { 600 } else { sent })
    }

    #[test]
    fn two_links_that_were_held_up_count_against_a_director_for_a_while() {
        let hearing = after(|_, sent| held(sent), |_| true);
        assert!(hearing.is_poor(at(1000)) && !hearing.is_poor(at(1000) + REMEMBERED));
    }

    #[test]
    fn one_link_its_own_pause_and_the_others_absence_do_not() {
        let one_link = after(|from, sent| if from == 0 { held(sent) } else { Some(sent) }, |_| true);
        let paused = after(|_, sent| held(sent), |ms| !is_in_spell(ms));
        let absent = after(|_, sent| (!is_in_spell(sent)).then_some(sent), |_| true);
        assert_eq!([one_link, paused, absent].map(|hearing| hearing.is_poor(at(1000))), [false; 3]);
    }
}

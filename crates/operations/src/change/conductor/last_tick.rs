//! Has the old generation make its last tick final, and send it to players, before its log is halted.
//! See `journal/the-last-tick-of-a-generation.md`.

use std::time::{Duration, Instant};

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::finality::CHECKPOINT_EVERY;
use quayside_cluster::timeouts::CLOSED_FOR;
use quayside_host::Config;
use quayside_host::process::at_once;
use quayside_server::ask::Monitors;
use quayside_wire::TICK;
use quayside_world::Tick;

use super::watching::Directors;

/// A checkpoint has been kept by the time that so many more ticks are final. Only those are stepped again in the stop.
const AFTER_A_CHECKPOINT: u64 = 12;
/// When the log closes, the last tick is this far beyond the final one.
const CLOSES_AHEAD: u64 = 13;
/// For the word to reach the control replicas.
const NOTICE_TICKS: u64 = 6;
/// The log must be halted before it opens again.
const FINAL_WITHIN: Duration = CLOSED_FOR.saturating_sub(TICK.saturating_mul(6));
/// From when a tick is final until every gate has sent it, as P4 has it. No gate is ended before.
const SENT_WITHIN: Duration = Duration::from_millis(200);

pub struct LastTick<'a> {
    pub tick: Tick,
    directors: &'a Directors,
}

impl<'a> LastTick<'a> {
    /// Returns as the log closes. None if no control replica takes the word, as none of an earlier release does.
    pub fn name(old: &Config, token: &str, directors: &'a Directors) -> Option<LastTick<'a>> {
        let (monitors, tick) = (Monitors::new(old).ok()?, after(directors.tell("tick")?));
        let path = format!("/last-tick/{}", tick.0);
        let told = at_once(old.layout.replicas_of(Group::Control), |it| monitors.call(it, token, &path));
        told.iter().any(Result::is_ok).then(|| {
            directors.see_pass("tick", Some(tick - CLOSES_AHEAD - 1), TICK * 2 * CHECKPOINT_EVERY as u32);
            LastTick { tick, directors }
        })
    }

    /// Gives when the players will have been sent it. None if the show is too far behind to wait for.
    pub fn await_final(&self) -> Option<Instant> {
        self.directors
            .see_pass("tick", Some(self.tick - 1), FINAL_WITHIN)
            .then(|| Instant::now() + SENT_WITHIN)
    }
}

/// The first that can be named while this one is final.
fn after(last_final: Tick) -> Tick {
    let soonest = last_final.0 + CLOSES_AHEAD + NOTICE_TICKS;
    Tick((soonest - AFTER_A_CHECKPOINT).next_multiple_of(CHECKPOINT_EVERY) + AFTER_A_CHECKPOINT)
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::finality::HORIZON;
    use quayside_cluster::protocol::history::SEGMENT_TICKS;

    use super::*;

    #[test]
    fn the_last_tick_is_named_in_time_and_no_segment_ends_in_its_horizon() {
        for last_final in (0..200).map(Tick) {
            let last = after(last_final);
            assert!((0..CHECKPOINT_EVERY).contains(&(last.since(last_final) - CLOSES_AHEAD - NOTICE_TICKS)));
            assert_eq!(last.0 / SEGMENT_TICKS, (last + HORIZON).0 / SEGMENT_TICKS);
        }
    }
}

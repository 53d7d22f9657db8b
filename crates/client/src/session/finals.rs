//! Which final ticks have come, from any gate, and asking for those that have not. It does not matter why one is
//! lacking: a packet was lost, a queue was full, or it fell between two gates.

use std::time::Duration;

use quayside_wire::{Finding, Frame, Missed, Seat, TICK, Up};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{AT_ONCE, NEVER};

/// One that has only been overtaken comes within this.
const ASK_AFTER: Duration = Duration::from_millis(70);
/// The question waits this much longer for a packet to ride in.
const RIDES_FOR: Duration = Duration::from_millis(100);
const PATCHY_FROM: u32 = 5;
const FRAME_EVERY: Duration = Duration::from_millis(33);

#[derive(Debug, Serialize, Deserialize)]
pub struct Finals {
    missed: Missed,
    /// When the player first asked to join, until a final tick has come.
    knocked: Option<Duration>,
    ask_from: Duration,
    /// When what was last asked for should have come.
    awaited_until: Duration,
}

impl Finals {
    /// The player is to have every tick after this one, but for those that were final before they `knocked`. A body that
    /// is taken over is far older than its session.
    pub fn after(newest: Tick, knocked: Option<Duration>) -> Finals {
        Finals { missed: Missed::of(newest, 0), knocked, ask_from: NEVER, awaited_until: Duration::ZERO }
    }

    /// Only a frame leads to a question, so a venue that has stopped is not asked over and over.
    pub fn on_frame(&mut self, now: Duration, frame: &Frame) {
        if let Some(knocked) = self.knocked
            && let Some(first) = frame.scenes().find(|scene| scene.is_final())
        {
            let since_then = now.saturating_sub(knocked).div_duration_f64(TICK).ceil() as u64;
            self.missed.newest = self.missed.newest.max(first.tick - since_then - 1);
            self.knocked = None;
        }
        let newest = self.missed.newest;
        frame.scenes().filter(|scene| scene.is_final()).for_each(|scene| self.missed.receive(scene.tick));
        if self.missed.count() == 0 {
            (self.ask_from, self.awaited_until) = (NEVER, Duration::ZERO);
        } else if self.missed.newest > newest {
            // A new gap waits for no reply, which a queue may hold up for seconds. The gate knows which ticks are still on their way.
            let passed = (self.missed.newest.since(newest) - 1).min(u64::BITS.into());
            let has_new_gap = u64::from(self.missed.lacks[0].trailing_zeros()) < passed;
            let awaited_until = if has_new_gap { Duration::ZERO } else { self.awaited_until };
            self.ask_from = self.ask_from.min(awaited_until.max(now + ASK_AFTER));
        }
    }

    /// A denial can be overtaken by the tick itself.
    pub fn vet(&self, tick: Tick, finding: Finding) -> Finding {
        let is_outdated = finding == Finding::NotFinalYet && tick <= self.missed.newest;
        if is_outdated { Finding::TryAgain } else { finding }
    }

    pub fn are_lacking(&self) -> bool {
        self.missed.count() != 0
    }

    /// Whether so many of the last second's have not come that the line must be losing packets.
    pub fn are_patchy(&self) -> bool {
        (self.missed.lacks[0] as u32).count_ones() >= PATCHY_FROM
    }

    /// It knows nothing of what an earlier one was asked for.
    pub fn on_new_gate(&mut self) {
        if self.are_lacking() {
            self.ask_from = AT_ONCE;
        }
    }

    pub fn due(&self) -> Duration {
        if self.ask_from == AT_ONCE { AT_ONCE } else { self.ask_from.saturating_add(RIDES_FOR) }
    }

    /// A reply is due by `replied_by`, and then two ticks come in each frame.
    pub fn write(&mut self, now: Duration, replied_by: Duration, seat: Seat, out: &mut Vec<u8>) {
        if now >= self.ask_from {
            self.ask_from = NEVER;
            self.awaited_until = replied_by + FRAME_EVERY * (self.missed.count() / 2);
            Up::Missed(self.missed).encode(seat, out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_gap_is_asked_about_while_the_reply_about_an_old_one_is_awaited() {
        let (mut finals, ms) = (Finals::after(Tick(3), None), Duration::from_millis);
        let mut due_after = |at_ms, tick| {
            let mut packet = Vec::new();
            let scene = (Tick(tick), quayside_wire::Tier::Final { digest: Default::default() });
            quayside_wire::FrameWriter::write_blank(Seat(0), [scene], &mut packet);
            let frame = quayside_wire::envelopes(&packet).flatten().find_map(quayside_wire::Down::frame);
            finals.on_frame(ms(at_ms), &quayside_wire::FrameReader::default().read(frame.unwrap()).unwrap());
            let due = finals.due();
            finals.write(ms(at_ms + 170), ms(4_000), Seat(0), &mut Vec::new());
            due.as_millis()
        };
        assert_eq!([due_after(0, 5), due_after(200, 6), due_after(400, 8)], [170, 4_100, 570]);
    }

    #[test]
    fn a_denial_of_a_tick_that_has_come_as_final_is_not_believed() {
        let mut finals = Finals::after(Tick(3), None);
        finals.missed.receive(Tick(7));
        let vetted = [7, 8].map(|tick| finals.vet(Tick(tick), Finding::NotFinalYet));
        assert_eq!(vetted, [Finding::TryAgain, Finding::NotFinalYet]);
    }
}

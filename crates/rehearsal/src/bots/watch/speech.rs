//! When a player's packets left, and the silences between them (P6).
//!
//! A packet leaves some time after the bot has read the clock for it: at once as a rule, but seconds later if the thread stalls
//! or the connection's window is full. So each has a span, and each silence a least and a greatest extent.

use std::ops::Range;

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

use crate::record::Silence;

/// The spans of a player's last two packets.
#[derive(Debug, Serialize, Deserialize)]
pub struct Speech {
    before: Range<Time>,
    last: Range<Time>,
    /// Whether a cue took the player's line after each.
    lost_line: [bool; 2],
}

impl Speech {
    pub fn new(now: Time) -> Speech {
        Speech { before: now..now, last: now..now, lost_line: [false; 2] }
    }

    pub fn note_line(&mut self, is_lost: bool) {
        self.lost_line[1] |= is_lost;
    }

    /// A packet is given to the transport. Returns the silence before the last one, whose extent is now known.
    #[inline]
    pub fn hand_over(&mut self, now: Time) -> Option<Silence> {
        // One that is given to a relay is noted ahead of its time, and others may leave before it.
        if now <= self.last.start {
            self.last.start = now.max(self.before.end).min(self.last.start);
            return None;
        }
        let silence = self.silence();
        self.before = std::mem::replace(&mut self.last, now..now);
        self.lost_line = [self.lost_line[1], false];
        silence
    }

    /// Those that were handed over after this time may never leave.
    pub fn doubt_after(&mut self, time: Time) {
        self.last.start = self.last.start.min(time);
    }

    /// Something that was handed over may have left as late as this.
    pub fn note_left_by(&mut self, time: Time) {
        let span = if time < self.last.start { &mut self.before } else { &mut self.last };
        span.end = span.end.max(time);
    }

    /// Between the last two packets.
    #[inline]
    pub fn silence(&self) -> Option<Silence> {
        let (from, until) = (self.before.start, self.last.end);
        (until.since(from) >= Silence::LEAST).then(|| {
            let doubt = [&self.before, &self.last].map(|span| span.end.since(span.start));
            Silence { from, until, doubt, by_own_line: self.lost_line[0] }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each packet is when it was handed over and when it had left, in ms. Gives each silence at its longest and at its shortest.
    fn silences(packets: &[(u64, u64)]) -> Vec<[Range<u64>; 2]> {
        let (mut speech, mut silences) = (Speech::new(Time(0)), Vec::new());
        for &(handed_over, left) in packets {
            silences.extend(speech.hand_over(Time(handed_over * 1000)));
            speech.note_left_by(Time(left * 1000));
        }
        let extents =
            |it: Silence| [it.from..it.until, it.surely()].map(|it| it.start.0 / 1000..it.end.0 / 1000);
        silences.into_iter().chain(speech.silence()).map(extents).collect()
    }

    #[test]
    fn a_silence_between_packets_that_left_at_once_is_known_exactly() {
        assert_eq!(silences(&[(900, 900), (4000, 4000), (4100, 4100)]), [[900..4000, 900..4000]]);
    }

    #[test]
    fn a_player_is_surely_silent_only_once_their_last_packet_has_left() {
        assert_eq!(silences(&[(100, 100), (100, 1300), (4000, 4000)]), [[100..4000, 1300..4000]]);
    }

    #[test]
    fn a_player_may_have_been_silent_while_their_packet_waited_to_leave() {
        assert_eq!(silences(&[(1000, 2200), (2300, 2300)]), [[0..2200, 0..1000]]);
    }
}

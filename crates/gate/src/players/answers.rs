//! The latest answers to one player's inputs, and which of them the player is still to be sent.

use quayside_cluster::protocol::ids::ScheduleId;
use quayside_wire::{Answer, MAX_ANSWERS, Refusal, Schedule};
use quayside_world::{InputNumber, Tick};

/// A far player repeats an input for as long as its answer is on the way. This many answers cover a round
/// trip of a second, so those repeats do not reach the log.
const REMEMBERED: u32 = u32::BITS;
/// A number that is refused, and this far ahead of the others, is a stray and does not push them out.
const MOST_SKIPPED: u32 = 1024;
/// By their codes. A higher code is an accepted input's tick, counted on from the body's first.
const UNACCEPTED: [Answer; 4] = [
    Answer::Refused(Refusal::Late),
    Answer::Refused(Refusal::Early),
    Answer::Refused(Refusal::Absent),
    Answer::TooOldToTell,
];

/// One player's latest answers. Most inputs that reach a gate are repeats, so to answer one again only sets a bit.
#[derive(Debug)]
#[repr(C)]
pub struct RecentAnswers {
    /// The body's first tick.
    pub since: Tick,
    /// The numbers up to this one belong to the body's earlier sessions.
    pub after: InputNumber,
    last_input: InputNumber,
    /// Bit `n` of each set stands for the number that is `n` before this.
    newest: u32,
    known: u32,
    owed: u32,
    /// The highest number that has been shown here, answered or not.
    made: InputNumber,
    /// The schedule when the last packet of inputs came, and what had been made before the first that came in it.
    made_before: (ScheduleId, InputNumber),
    /// By number, wrapping round.
    codes: [u32; REMEMBERED as usize],
    /// Owed, and not remembered.
    strays: Vec<(InputNumber, Answer)>,
}

impl RecentAnswers {
    pub fn new(since: Tick, after: InputNumber) -> RecentAnswers {
        let codes = [0; REMEMBERED as usize];
        RecentAnswers {
            since,
            after,
            last_input: after,
            newest: after.0,
            known: 0,
            owed: 0,
            made: after,
            made_before: (ScheduleId::default(), after),
            codes,
            strays: Vec::new(),
        }
    }

    /// The session has come from another gate, and says how far it has got.
    pub fn resume_at(&mut self, last_input: InputNumber) {
        self.last_input = self.last_input.max(last_input);
        self.move_on(self.last_input.0.saturating_sub(self.newest));
    }

    pub fn note_made(&mut self, number: InputNumber) {
        self.made = self.made.max(number);
    }

    /// The inputs up to this one were made before this gate could tell their player of the schedule.
    pub fn made_before(&mut self, schedule: Schedule) -> InputNumber {
        if self.made_before.0 != ScheduleId::of(schedule) {
            self.made_before = (ScheduleId::of(schedule), self.made);
        }
        self.made_before.1
    }

    /// The highest number that is known to have been used.
    pub fn last_input(&self) -> InputNumber {
        self.last_input
    }

    pub fn knows(&self, number: InputNumber) -> bool {
        self.known & self.bit(number) != 0
    }

    pub fn owe_again(&mut self, number: InputNumber) {
        self.owed |= self.known & self.bit(number);
    }

    /// Owes an answer that has come from the log, and remembers it unless newer ones fill the memory.
    pub fn owe(&mut self, number: InputNumber, answer: Answer) {
        self.last_input = self.last_input.max(number);
        let ahead = number.0.saturating_sub(self.newest);
        if ahead <= MOST_SKIPPED || matches!(answer, Answer::Accepted(_)) {
            self.move_on(ahead);
        }
        match (self.bit(number), self.code(answer)) {
            (bit @ 1.., Some(code)) => {
                self.codes[(number.0 % REMEMBERED) as usize] = code;
                (self.known, self.owed) = (self.known | bit, self.owed | bit);
            }
            _ if self.strays.iter().take(MAX_ANSWERS).any(|&(owed, _)| owed == number) => {}
            _ => self.strays.push((number, answer)),
        }
    }

    /// Owes no more than it remembers.
    pub fn drop_strays(&mut self) {
        self.strays.clear();
    }

    pub fn count_owed(&self) -> usize {
        self.strays.len() + self.owed.count_ones() as usize
    }

    /// Hands over a message's worth of the answers that are still to be sent, if there are any.
    pub fn pay(&mut self, send: impl FnOnce(&[(InputNumber, Answer)])) {
        if !self.strays.is_empty() {
            self.set_aside(u32::MAX);
            let rest = self.strays.split_off(self.strays.len().min(MAX_ANSWERS));
            return send(&std::mem::replace(&mut self.strays, rest));
        }
        let (mut answers, mut count) = ([(InputNumber(0), Answer::TooOldToTell); REMEMBERED as usize], 0);
        while let Some(oldest) = self.take_oldest(u32::MAX) {
            answers[count] = oldest;
            count += 1;
        }
        if count > 0 {
            send(&answers[..count]);
        }
    }

    fn move_on(&mut self, by: u32) {
        self.set_aside(!u32::MAX.unbounded_shr(by));
        (self.known, self.owed) = (self.known.unbounded_shl(by), self.owed.unbounded_shl(by));
        self.newest += by;
    }

    fn set_aside(&mut self, among: u32) {
        while let Some(oldest) = self.take_oldest(among) {
            self.strays.push(oldest);
        }
    }

    #[inline]
    fn take_oldest(&mut self, among: u32) -> Option<(InputNumber, Answer)> {
        let before = (self.owed & among).checked_ilog2()?;
        self.owed ^= 1 << before;
        let number = self.newest - before;
        let code = self.codes[(number % REMEMBERED) as usize] as usize;
        let accepted = || Answer::Accepted(self.since + (code - UNACCEPTED.len()) as u64);
        Some((InputNumber(number), UNACCEPTED.get(code).copied().unwrap_or_else(accepted)))
    }

    fn bit(&self, number: InputNumber) -> u32 {
        self.newest.checked_sub(number.0).map_or(0, |before| 1u32.unbounded_shl(before))
    }

    fn code(&self, answer: Answer) -> Option<u32> {
        let code = match answer {
            Answer::Accepted(tick) => {
                tick.0.checked_sub(self.since.0)?.checked_add(UNACCEPTED.len() as u64)?
            }
            _ => UNACCEPTED.iter().position(|&other| other == answer)? as u64,
        };
        code.try_into().ok()
    }
}

const _: () = assert!(REMEMBERED as usize <= MAX_ANSWERS);

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn all_that_is_owed_is_paid_with_the_answer_that_the_log_gave(
            steps in prop::collection::vec((0..8u8, prop_oneof![9 => 0..90u32, 1 => any::<u32>()]), 0..300),
        ) {
            let truth = |number: u32| match number % 7 {
                code @ 0..4 => UNACCEPTED[code as usize],
                _ => Answer::Accepted(Tick(u64::from(number) * 3)),
            };
            let (mut answers, mut owed) = (RecentAnswers::new(Tick(20), InputNumber(5)), BTreeSet::new());
            for (what, number) in steps.into_iter().chain([(0, 0)]) {
                match what {
                    0 => {
                        let mut paid = Vec::new();
                        while answers.count_owed() > 0 {
                            answers.pay(|some| paid.extend_from_slice(some));
                        }
                        prop_assert!(paid.iter().all(|&(number, answer)| answer == truth(number.0)));
                        prop_assert_eq!(BTreeSet::from_iter(paid.iter().map(|it| it.0.0)), std::mem::take(&mut owed));
                        continue;
                    }
                    _ if answers.knows(InputNumber(number)) => answers.owe_again(InputNumber(number)),
                    _ => answers.owe(InputNumber(number), truth(number)),
                }
                owed.insert(number);
            }
        }
    }
}

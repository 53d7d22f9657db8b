//! The answers that one body's inputs have had (P2).

use std::collections::VecDeque;

use quayside_cluster::prefetch::prefetch;
use quayside_cluster::timeouts::ANSWERS_KEPT_TICKS;
use quayside_wire::{Answer, Refusal};
use quayside_world::{InputNumber, Tick};
use serde::{Deserialize, Serialize};

use super::{MOST_TICKS_AHEAD, SUMMARY_EVERY};

/// Honest players count up, so answers are kept by the page: about two and a half bytes for each.
const PAGE_NUMBERS: u32 = 32;
/// Four times what 30 inputs a second fill. A player who scatters their numbers gets here sooner, and
/// then waits for an answer until a page is forgotten.
pub const MOST_PAGES: usize = 256;

/// No gate lets a player make more inputs than this in the minute for which answers are promised.
const MOST_IN_A_MINUTE: usize = 60 * 60 + 300;
/// With as many again that can only be refused. An answer that so many have followed is forgotten whatever the shard's age,
/// which stands still in a switch or an outage. So a player who counts up never fills their window.
const MOST_ANSWERS: usize = 2 * MOST_IN_A_MINUTE;
const _: () = assert!(MOST_ANSWERS / (PAGE_NUMBERS as usize) + 8 < MOST_PAGES);

const UNANSWERED: u16 = 0;
const REFUSALS: [Refusal; 3] = [Refusal::Late, Refusal::Early, Refusal::Absent];
const FIRST_TICK_CODE: u16 = 1 + REFUSALS.len() as u16;
/// An accepted input's tick is kept modulo this. Answers so old that it would be ambiguous are long under
/// the floor, and are wiped from their page first.
const TICK_CODES: u64 = (1 << 16) - FIRST_TICK_CODE as u64;
const _: () = assert!(4 * (ANSWERS_KEPT_TICKS + SUMMARY_EVERY + MOST_TICKS_AHEAD) < TICK_CODES);

/// The clock by which a shard forgets, in ticks: those that it has sealed, and those that it has waited for. It
/// is a fact of the log, so every replica forgets alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Page {
    /// Its numbers, divided by [`PAGE_NUMBERS`].
    key: u32,
    /// The last seal, and the shard's age, when it got its latest answer.
    written: Tick,
    touched: Age,
    codes: [u16; PAGE_NUMBERS as usize],
}

impl Page {
    /// The latest tick that has this code and could have been accepted by now.
    fn tick(&self, code: u16) -> Tick {
        let latest = self.written + MOST_TICKS_AHEAD;
        latest - (latest.0 + TICK_CODES - u64::from(code - FIRST_TICK_CODE)) % TICK_CODES
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnswerWindow {
    /// By key.
    pages: VecDeque<Page>,
    pub highest: InputNumber,
    /// A number up to this one that has no answer here may have had one. None is below 1.
    pub floor: InputNumber,
}

/// How a window differs from an earlier state of itself: so many pages are dropped, so many kept, and the rest is new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    dropped: u32,
    kept: u32,
    rest: AnswerWindow,
}

impl AnswerWindow {
    pub fn answer(&self, number: InputNumber) -> Option<Answer> {
        if number > self.highest {
            return None;
        }
        let page = self.find(number).ok().map(|at| &self.pages[at]);
        match page.map(|page| (page, page.codes[(number.0 % PAGE_NUMBERS) as usize])) {
            None | Some((_, UNANSWERED)) => (number <= self.floor).then_some(Answer::TooOldToTell),
            Some((page, code @ FIRST_TICK_CODE..)) => Some(Answer::Accepted(page.tick(code))),
            Some((_, code)) => Some(Answer::Refused(REFUSALS[usize::from(code) - 1])),
        }
    }

    /// For the next generation, which keeps every answer for a minute more. So this leaves out those that more than a
    /// minute's worth have followed. Otherwise switches in a row would fill the window, and its player would get no answer.
    pub fn handed_on(&self) -> AnswerWindow {
        let mut window = self.clone();
        window.keep_latest(MOST_IN_A_MINUTE);
        window
    }

    /// Forgets the pages that at least so many answers have followed. The new floor depends only on the pages above it, so
    /// a replica that has started from a snapshot gets the same.
    fn keep_latest(&mut self, answers: usize) {
        if self.pages.len() * PAGE_NUMBERS as usize <= answers {
            return;
        }
        let mut later = 0;
        let last_stale = self.pages.iter().rposition(|page| {
            let is_stale = later >= answers;
            later += page.codes.iter().filter(|&&code| code != UNANSWERED).count();
            is_stale
        });
        if let Some(at) = last_stale {
            self.floor = self.floor.max(InputNumber((self.pages[at].key + 1) * PAGE_NUMBERS - 1));
            self.pages.drain(..=at);
        }
    }

    /// The same answers, as if a shard had given them all as it opened.
    pub fn made_new(&self) -> AnswerWindow {
        let pages = self.pages.iter().map(|page| Page { touched: Age(0), ..*page }).collect();
        AnswerWindow { pages, ..*self }
    }

    /// What turns `earlier` into this, once both are [made new](AnswerWindow::made_new).
    pub fn since(&self, earlier: &AnswerWindow) -> Amendment {
        let first = self.pages.front().map_or(u32::MAX, |page| page.key);
        let dropped = earlier.pages.partition_point(|page| page.key < first);
        let kept = self.pages.iter().zip(earlier.pages.range(dropped..)).take_while(|(a, b)| a == b).count();
        let pages = self.pages.range(kept..).map(|page| Page { touched: Age(0), ..*page }).collect();
        Amendment { dropped: dropped as u32, kept: kept as u32, rest: AnswerWindow { pages, ..*self } }
    }

    pub fn amend(&mut self, Amendment { dropped, kept, rest }: &Amendment) {
        self.pages.drain(..*dropped as usize);
        self.pages.truncate(*kept as usize);
        self.pages.extend(rest.pages.iter().cloned());
        (self.highest, self.floor) = (rest.highest, rest.floor);
    }

    /// Prefetches the page where the next answer will most likely go.
    pub fn prefetch(&self) {
        self.pages.back().inspect(|page| prefetch(*page));
    }

    pub fn pages_left(&self) -> usize {
        MOST_PAGES.saturating_sub(self.pages.len())
    }

    /// True for the next few numbers without a look at the pages, which are seldom in the cache.
    pub fn has_room_for(&self, number: InputNumber) -> bool {
        let is_next = (1..=PAGE_NUMBERS).contains(&number.0.saturating_sub(self.highest.0));
        (is_next && self.pages_left() > 2) || self.find(number).is_ok()
    }

    pub fn accept(&mut self, number: InputNumber, tick: Tick, now: (Tick, Age)) {
        self.write(number, FIRST_TICK_CODE + (tick.0 % TICK_CODES) as u16, now);
    }

    pub fn refuse(&mut self, number: InputNumber, refusal: Refusal, now: (Tick, Age)) {
        let code = match refusal {
            Refusal::Late => 1,
            Refusal::Early => 2,
            Refusal::Absent => 3,
        };
        self.write(number, code, now);
    }

    /// Forgets the pages that have had no answer since the shard was of this `age`. `floor` is the highest number
    /// that had been answered by then.
    pub fn forget(&mut self, age: Age, floor: InputNumber) {
        self.floor = self.floor.max(floor);
        // An honest player's numbers rise, so their oldest pages are at the front. To scan every page of every body
        // would take a tick.
        while self.pages.pop_front_if(|page| page.touched < age).is_some() {}
        if self.pages.len() > MOST_PAGES / 2 {
            self.pages.retain(|page| page.touched >= age);
        }
        if self.pages.capacity() > 4 * self.pages.len() {
            self.pages.shrink_to(2 * self.pages.len());
        }
    }

    fn write(&mut self, number: InputNumber, code: u16, (sealed, age): (Tick, Age)) {
        let at = self.find(number).unwrap_or_else(|at| {
            if self.pages.len() == self.pages.capacity() {
                self.pages.reserve_exact(1 + self.pages.len() / 4);
            }
            let codes = [UNANSWERED; PAGE_NUMBERS as usize];
            self.pages
                .insert(at, Page { key: number.0 / PAGE_NUMBERS, written: sealed, touched: age, codes });
            at
        });
        let page = &mut self.pages[at];
        // A player who sends seldom can keep one page in use for half an hour, in which the tick codes wrap around.
        if page.written.0 / (TICK_CODES / 4) != sealed.0 / (TICK_CODES / 4) {
            let stale = |code| code >= FIRST_TICK_CODE && sealed.since(page.tick(code)) > TICK_CODES / 4;
            page.codes = page.codes.map(|code| if stale(code) { UNANSWERED } else { code });
        }
        (page.written, page.touched) = (sealed, age);
        let slot = &mut page.codes[(number.0 % PAGE_NUMBERS) as usize];
        assert_eq!(*slot, UNANSWERED, "one input was answered twice");
        *slot = code;
        if number.0 / PAGE_NUMBERS > self.highest.0 / PAGE_NUMBERS {
            self.keep_latest(MOST_ANSWERS);
        }
        self.highest = self.highest.max(number);
    }

    fn find(&self, number: InputNumber) -> Result<usize, usize> {
        let key = number.0 / PAGE_NUMBERS;
        match self.pages.back() {
            Some(last) if last.key == key => Ok(self.pages.len() - 1),
            Some(last) if last.key < key => Err(self.pages.len()),
            _ => self.pages.binary_search_by_key(&key, |page| page.key),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amended_window_is_the_later_one_whatever_was_answered_or_forgotten_meanwhile() {
        for seed in 0..300 {
            let (mut rng, mut window) = (fastrand::Rng::with_seed(seed), AnswerWindow::default());
            let [earlier, later] = [0, 100].map(|from| {
                for age in (from..from + rng.u64(..100)).map(Age) {
                    let number =
                        InputNumber((window.highest.0 + rng.u32(1..150)).saturating_sub(rng.u32(..100)));
                    if window.answer(number).is_none() {
                        window.accept(number, Tick(age.0 + 5), (Tick(age.0), age));
                    } else if rng.u8(..8) == 0 {
                        window.forget(Age(rng.u64(..=age.0)), InputNumber(number.0 / 2));
                    }
                }
                window.clone()
            });
            let mut amended = earlier.made_new();
            amended.amend(&later.since(&earlier));
            assert_eq!(format!("{amended:?}"), format!("{:?}", later.made_new()), "seed {seed}");
        }
    }

    /// Or one leader would accept an input that the last had called too old.
    #[test]
    fn a_full_window_has_the_same_floor_on_a_replica_that_has_started_from_a_snapshot() {
        for seed in 0..10 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut windows, restart) = ([(); 2].map(|()| AnswerWindow::default()), rng.u32(..12_000));
            for step in 0..24_000 {
                if step == restart {
                    let highest = windows[0].highest;
                    windows[0].forget(Age(0), highest);
                    windows[1] = AnswerWindow { highest, floor: highest, ..AnswerWindow::default() };
                }
                let number = InputNumber((windows[0].highest.0 + 3).saturating_sub(rng.u32(..5)));
                if windows[0].answer(number).is_none() {
                    windows.iter_mut().for_each(|it| it.refuse(number, Refusal::Late, Default::default()));
                }
                assert_eq!(windows[0].floor, windows[1].floor, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_player_who_sends_once_a_minute_for_hours_is_never_told_a_wrong_tick() {
        let mut answer_window = AnswerWindow::default();
        let tick_of = |number: u32| Tick(u64::from(number) * (ANSWERS_KEPT_TICKS + SUMMARY_EVERY));
        for number in 1..200 {
            let sealed = |number| tick_of(number) - 5;
            answer_window.forget(Age(sealed(number - 1).0), InputNumber(number.saturating_sub(2)));
            answer_window.accept(
                InputNumber(number),
                tick_of(number),
                (sealed(number), Age(sealed(number).0)),
            );
            for earlier in 1..=number {
                let answer = answer_window.answer(InputNumber(earlier)).unwrap();
                let forgotten = answer == Answer::TooOldToTell && earlier + 1 < number;
                assert!(forgotten || answer == Answer::Accepted(tick_of(earlier)), "{earlier}: {answer:?}");
            }
        }
    }
}

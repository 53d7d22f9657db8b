//! Taking each cue once, and giving a performer's own.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quayside_wire::{Cue, CueDown, CueDraft, CueNumber, CueRefusal, CueUp, ListPlace, Seat, Up, Welcome};
use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

use super::cloakroom::{Record, lock};
use super::{Cloakroom, CuesHad, Event, NEVER};

/// The reply to cues waits this long to share a packet. A gate repeats them after 200 ms.
const REPLY_WITHIN: Duration = Duration::from_millis(40);
/// A gate tells the verdict only when it is asked, so a performer does not wait a round trip to ask again.
const GIVE_AGAIN_AFTER: Duration = Duration::from_millis(150);
/// Cues are given one at a time, so that they reach the log in order.
const MOST_UNJUDGED: usize = 16;
/// The numbers jump by more than this when a world is restored or upgraded, which moves its cues to later ticks.
const NUMBERS_JUMP: u64 = 10_000;
/// More than hold or are to come at once, with those that end while they are sent.
const MOST_LATELY: usize = 256;
/// More than the cues that a gate has at once could leave.
const MOST_GAPS: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Cues {
    /// The player has had all that matter, up to this one.
    heard: CueNumber,
    /// The same, but it stays when `heard` starts again.
    told: CueNumber,
    /// The highest number that any gate has named.
    highest: CueNumber,
    /// The last to be told. A latecomer may meet a jump between two pages, and is then sent the first again as it was.
    lately: Vec<(CueNumber, Tick)>,
    /// The numbers that were passed over, as their cues had ended before the player came. A gate may not know that later.
    gaps: VecDeque<Range<u64>>,
    /// Also those of earlier sessions, if the player has brought them.
    record: Arc<Mutex<Record>>,
    pub are_recalled: bool,
    /// The game may have forgotten what holds, so a recalled cue that lasts is told as new.
    sets_the_scene: bool,
    #[serde(with = "super::unsaved")]
    pub cloakroom: Option<&'static Cloakroom>,
    reply_due: Option<Duration>,
    /// What a partner was last told of `heard`.
    told_partner: CueNumber,
    /// Each with its key.
    unjudged: VecDeque<(u64, CueDraft)>,
    last_key: u64,
    give_due: Duration,
}

impl Cues {
    /// Returns the cue's key, which counts them.
    pub fn give(&mut self, draft: CueDraft) -> Result<u64, CueRefusal> {
        draft.check_size()?;
        if self.unjudged.len() == MOST_UNJUDGED {
            return Err(CueRefusal::TooOften);
        }
        self.last_key += 1;
        self.unjudged.push_back((self.last_key, draft));
        Ok(self.last_key)
    }

    pub fn hear<'a>(&mut self, now: Duration, message: CueDown, tell: &mut impl FnMut(Event<'a>)) {
        match message {
            CueDown::Cues { after, through, cues, places } => {
                self.reply_due.get_or_insert(now + REPLY_WITHIN);
                if through.0.saturating_sub(self.highest.0) > NUMBERS_JUMP {
                    self.heard = CueNumber(0);
                }
                self.highest = self.highest.max(through);
                if after <= self.heard {
                    let places = places.into_iter().chain(std::iter::repeat(ListPlace::NONE));
                    let heard = self.heard;
                    for (cue, place) in cues.into_iter().zip(places).filter(|(cue, _)| cue.number > heard) {
                        self.take(cue, place).into_iter().for_each(&mut *tell);
                    }
                    self.lately.drain(..self.lately.len().saturating_sub(MOST_LATELY));
                    self.pass_over(through);
                    self.heard = self.heard.max(through);
                }
            }
            CueDown::Verdict { key, verdict } => {
                if self.unjudged.pop_front_if(|(first, _)| *first == key).is_some() {
                    self.give_due = now;
                    tell(Event::CueJudged { key, verdict: Some(verdict) });
                }
            }
        }
    }

    fn pass_over(&mut self, through: CueNumber) {
        if through > self.told {
            self.gaps.drain(..self.gaps.len().saturating_sub(MOST_GAPS - 1));
            self.gaps.push_back(self.told.0 + 1..through.0.saturating_add(1));
            self.told = through;
        }
    }

    fn take(&mut self, cue: Cue, place: ListPlace) -> Option<Event<'static>> {
        if self.gaps.iter().any(|gap| gap.contains(&cue.number.0)) {
            return None;
        }
        let first = lock(&self.record).had.recall_or_note(&cue, place);
        let is_forgotten =
            |first| self.sets_the_scene && cue.says.lasts > 0 && !self.lately.iter().any(|it| it.0 == first);
        let is_new = first.is_none_or(is_forgotten) && cue.number > self.told;
        self.pass_over(CueNumber(cue.number.0 - 1));
        self.told = self.told.max(cue.number);
        let cue = Cue { number: first.unwrap_or(cue.number), ..cue };
        let timed = (cue.number, cue.says.tick);
        (is_new || !self.lately.contains(&timed)).then(|| {
            self.lately.push(timed);
            if is_new { Event::Cue(cue) } else { Event::CueMoved(cue) }
        })
    }

    pub fn on_seated(&mut self, welcome: &Welcome) {
        let last = self.cloakroom.and_then(|it| it.exchange(welcome, &self.record));
        lock(&self.record).was_shown_out = false;
        if let Some(last) = last.filter(|last| !last.had.is_empty() && lock(&self.record).had.is_empty()) {
            self.recall(last.had);
            self.sets_the_scene = !last.was_shown_out;
        }
    }

    pub fn recall(&mut self, had: CuesHad) {
        (lock(&self.record).had, self.are_recalled) = (had, true);
    }

    pub fn had(&self) -> CuesHad {
        lock(&self.record).had.clone()
    }

    pub fn on_shown_out(&self) {
        lock(&self.record).was_shown_out = true;
    }

    pub fn are_all_judged(&self) -> bool {
        self.unjudged.is_empty()
    }

    /// The body has gone, and its verdicts with it.
    pub fn abandon<'a>(&mut self, tell: &mut impl FnMut(Event<'a>)) {
        self.unjudged.drain(..).for_each(|(key, _)| tell(Event::CueJudged { key, verdict: None }));
    }

    pub fn due(&self) -> Duration {
        self.reply_due.unwrap_or(NEVER).min(if self.unjudged.is_empty() { NEVER } else { self.give_due })
    }

    /// A few bytes, which go with any packet.
    pub fn write_reply(&mut self, seat: Seat, out: &mut Vec<u8>) {
        if self.reply_due.take().is_some() {
            self.write_heard(seat, out);
        }
    }

    pub fn write_heard(&self, seat: Seat, out: &mut Vec<u8>) {
        let (heard, had) = (self.heard, self.told);
        Up::Cue(if heard < had { CueUp::HeardAgain { heard, had } } else { CueUp::Heard(heard) })
            .encode(seat, out);
    }

    pub fn has_news_for_partner(&self) -> bool {
        self.told_partner != self.heard
    }

    /// Under a lower budget a partner has no room for cues that the player has. It is told at each change, and `again` with each ping.
    pub fn write_for_partner(&mut self, again: bool, seat: Seat, out: &mut Vec<u8>) {
        if self.has_news_for_partner() || (again && self.heard > CueNumber(0)) {
            self.told_partner = self.heard;
            self.write_heard(seat, out);
        }
    }

    /// Up to half a packet.
    pub fn write_own(&mut self, now: Duration, body: BodyId, seat: Seat, out: &mut Vec<u8>) {
        if let Some((key, draft)) = self.unjudged.front().filter(|_| self.give_due <= now) {
            self.give_due = now + GIVE_AGAIN_AFTER;
            Up::Cue(CueUp::Give { body, key: *key, draft: draft.clone() }).encode(seat, out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cue(number: u64, tick: u64) -> Cue {
        let says = CueDraft { tick: Tick(tick), ..CueDraft::default() };
        Cue { number: CueNumber(number), by: None, says }
    }

    #[test]
    fn a_latecomer_whose_pages_lie_on_both_sides_of_a_jump_in_the_numbers_is_told_of_no_move() {
        let (mut cues, mut told) = (Cues::default(), Vec::new());
        for _ in 0..2 {
            for (after, through, cue) in [(0, 1, cue(1, 400)), (1, 300_000, cue(2, 420))] {
                let (after, through) = (CueNumber(after), CueNumber(through));
                let page = CueDown::Cues { after, through, cues: vec![cue], places: Vec::new() };
                cues.hear(Duration::ZERO, page, &mut |event| told.push(event));
            }
        }
        assert_eq!(told, [Event::Cue(cue(1, 400)), Event::Cue(cue(2, 420))]);
    }

    #[test]
    fn a_cue_that_a_new_generation_has_moved_is_asked_for_again_and_not_told_as_a_new_one() {
        let (mut cues, mut told) = (Cues::default(), Vec::new());
        let mut hear = |after, through, page: &[Cue]| {
            let page = CueDown::Cues {
                after: CueNumber(after),
                through: CueNumber(through),
                cues: page.into(),
                places: Vec::new(),
            };
            cues.hear(Duration::ZERO, page, &mut |event| told.push(event));
            cues.heard.0
        };
        assert_eq!(hear(0, 1, &[cue(1, 100)]), 1);
        assert_eq!(hear(1, 300_000, &[cue(2, 420)]), 0);
        for _ in 0..2 {
            assert_eq!(hear(0, 300_000, &[cue(1, 400), cue(2, 420)]), 300_000);
        }
        assert_eq!(told, [Event::Cue(cue(1, 100)), Event::CueMoved(cue(1, 400)), Event::Cue(cue(2, 420))]);
    }

    #[test]
    fn a_player_who_asks_for_the_new_ticks_says_which_cues_they_have_had() {
        let (mut cues, mut said, mut right) = (Cues::default(), Vec::new(), Vec::new());
        for (after, through) in [(0, 7), (7, 300_000), (0, 300_000)] {
            let (after, through) = (CueNumber(after), CueNumber(through));
            cues.hear(
                Duration::ZERO,
                CueDown::Cues { after, through, cues: Vec::new(), places: Vec::new() },
                &mut drop,
            );
            cues.write_reply(Seat(0), &mut said);
        }
        let again = CueUp::HeardAgain { heard: CueNumber(0), had: CueNumber(7) };
        for reply in [CueUp::Heard(CueNumber(7)), again, CueUp::Heard(CueNumber(300_000))] {
            Up::Cue(reply).encode(Seat(0), &mut right);
        }
        assert_eq!(said, right);
    }

    #[test]
    fn a_cue_that_ended_before_a_takeover_is_not_told_after_an_upgrade() {
        let (mut cues, mut told) = (Cues::default(), Vec::new());
        let before = vec![cue(2, 100)];
        let after = vec![cue(1, 350), cue(2, 400), cue(3, 410), cue(4, 420)];
        for (through, page) in [(3, before), (300_000, after)] {
            let (after, through) = (CueNumber(0), CueNumber(through));
            let page = CueDown::Cues { after, through, cues: page, places: Vec::new() };
            cues.hear(Duration::ZERO, page, &mut |event| told.push(event));
        }
        assert_eq!(told, [Event::Cue(cue(2, 100)), Event::CueMoved(cue(2, 400)), Event::Cue(cue(4, 420))]);
    }

    #[test]
    fn a_set_lists_cue_that_a_restored_world_gives_again_is_the_old_one_with_a_later_tick() {
        let (mut cues, mut told) = (Cues::default(), Vec::new());
        let mut hear = |after, through, page: &[(Cue, u64)]| {
            let (after, through) = (CueNumber(after), CueNumber(through));
            let (page, places) = page.iter().map(|(cue, place)| (cue.clone(), ListPlace(*place))).unzip();
            let page = CueDown::Cues { after, through, cues: page, places };
            cues.hear(Duration::ZERO, page, &mut |event| told.push(event));
        };
        hear(0, 2, &[(cue(1, 100), 0), (cue(2, 110), 7)]);
        hear(0, 300_003, &[(cue(300_001, 400), 0), (cue(300_002, 410), 7), (cue(300_003, 440), 8)]);
        hear(0, 600_000, &[(cue(300_002, 710), 7)]);
        let [new, moved] = [Event::Cue, Event::CueMoved];
        let lost = [new(cue(1, 100)), new(cue(2, 110))];
        let restored = [new(cue(300_001, 400)), moved(cue(2, 410)), new(cue(300_003, 440))];
        assert_eq!(told, [&lost[..], &restored, &[moved(cue(2, 710))]].concat());
    }

    #[test]
    fn a_session_that_is_given_the_last_ones_cues_tells_none_of_them_as_new() {
        let session = |had, through, page: &[(Cue, u64)]| {
            let (mut cues, mut told) = (Cues::default(), Vec::new());
            cues.recall(had);
            let (page, places) = page.iter().map(|(cue, place)| (cue.clone(), ListPlace(*place))).unzip();
            let page = CueDown::Cues { after: CueNumber(0), through: CueNumber(through), cues: page, places };
            cues.hear(Duration::ZERO, page, &mut |event| told.push(event));
            (cues.had(), told)
        };
        let [new, moved] = [Event::Cue, Event::CueMoved];
        let (had, _) = session(CuesHad::default(), 2, &[(cue(1, 100), 0), (cue(2, 110), 7)]);
        let restored = [(cue(1, 400), 0), (cue(300_001, 410), 7), (cue(300_002, 440), 8)];
        let (had, told) = session(had, 300_002, &restored);
        assert_eq!(told, [moved(cue(1, 400)), moved(cue(2, 410)), new(cue(300_002, 440))]);
        let (_, told) = session(had, 300_002, &restored);
        assert_eq!(told, [moved(cue(1, 400)), moved(cue(2, 410)), moved(cue(300_002, 440))]);
    }
}

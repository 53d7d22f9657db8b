//! One body's inputs, from their making to their answers.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{Answer, INPUT_WINDOW, Stamped, Time};
use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};
use roaring::RoaringBitmap;

use super::{Watch, millis_between};
use crate::record::{Band, BreachKind, InputCounts, Second, SentInput, Tally};

/// An answered input is kept, to compare later answers with, until the player is this many past resending it.
const KEPT_BEHIND: u32 = 32;
/// Beyond this many, the oldest goes whether or not it has its answer. Only a flood gets there.
const MOST_KEPT: usize = 8192;
/// For how long a resend must get the original answer (P2).
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
struct Entry {
    stamp: Tick,
    /// When it first went onto the socket or, until then, when it was made.
    at: Time,
    answer: Option<Answer>,
    intent: Intent,
    /// How long it took to show, while it is not known to be accepted.
    shown_ms: Option<f32>,
    band: Band,
    arrived: bool,
    ahead: bool,
}

#[derive(Debug)]
pub struct Ledger {
    body: BodyId,
    pub honest: bool,
    /// The number of the first entry. The others follow without a gap.
    first: u32,
    entries: VecDeque<Entry>,
    /// The highest number that provisional state has shown.
    shown: u32,
    pub accepted: Tally,
    pub unsettled: RoaringBitmap,
}

impl Ledger {
    pub fn new(body: BodyId, last_input: InputNumber, honest: bool) -> Ledger {
        Ledger {
            body,
            honest,
            first: last_input.0 + 1,
            entries: VecDeque::new(),
            shown: last_input.0,
            accepted: Tally::default(),
            unsettled: RoaringBitmap::new(),
        }
    }

    pub fn body(&self) -> BodyId {
        self.body
    }

    pub fn next_number(&self) -> InputNumber {
        InputNumber(self.first + self.entries.len() as u32)
    }

    /// The latest inputs that have been answered.
    pub fn answered(&self) -> impl Iterator<Item = InputNumber> {
        let numbered = (self.first..self.next_number().0).zip(&self.entries).rev();
        numbered.filter(|(_, entry)| entry.answer.is_some()).map(|(number, _)| InputNumber(number))
    }

    fn entry(&mut self, number: InputNumber) -> Option<&mut Entry> {
        self.entries.get_mut(number.0.checked_sub(self.first)? as usize)
    }

    pub fn made(&mut self, now: Time, input: Stamped, band: Band, ahead: bool, watch: &mut Watch) {
        assert_eq!(input.number, self.next_number(), "a body's inputs are numbered without a gap");
        let Stamped { tick: stamp, intent, .. } = input;
        let entry =
            Entry { stamp, at: now, answer: None, intent, shown_ms: None, band, arrived: false, ahead };
        self.entries.push_back(entry);
        if self.entries.len() > MOST_KEPT {
            self.retire_first(watch);
        }
    }

    /// These go onto the socket in one message.
    pub fn sent(&mut self, now: Time, numbers: impl Iterator<Item = InputNumber>, watch: &mut Watch) {
        let mut lowest = u32::MAX;
        for number in numbers {
            lowest = lowest.min(number.0);
            if let Some(entry) = self.entry(number).filter(|entry| !entry.arrived) {
                (entry.at, entry.arrived) = (now, true);
            }
        }
        while self.first + KEPT_BEHIND < lowest && self.entries.front().is_some_and(|e| e.answer.is_some()) {
            self.retire_first(watch);
        }
    }

    pub fn answer(&mut self, now: Time, number: InputNumber, answer: Answer, watch: &mut Watch) {
        let (body, honest, made) = (self.body, self.honest, number < self.next_number());
        let breach = |watch: &Watch, kind, entry: Option<&Entry>| {
            watch
                .breach(kind, now, || format!("input {} of body {body} got {answer:?}: {entry:?}", number.0));
        };
        let Some(entry) = self.entry(number).filter(|entry| entry.arrived) else {
            if matches!(answer, Answer::Accepted(_)) && (!made || number.0 >= self.first) {
                breach(watch, BreachKind::AcceptedUnsent, None);
            }
            return;
        };
        if entry.answer == Some(answer) {
            return;
        }
        match (entry.answer, answer) {
            (_, Answer::TooOldToTell) if honest && now.since(entry.at) < REMEMBERED_FOR => {
                breach(watch, BreachKind::ForgottenTooSoon, Some(entry));
            }
            (_, Answer::TooOldToTell) => {}
            (Some(_), _) => breach(watch, BreachKind::AnswerChanged, Some(entry)),
            (None, Answer::Accepted(tick)) if tick != entry.stamp => {
                breach(watch, BreachKind::AcceptedAtOtherTick, Some(entry));
            }
            (None, _) => {}
        }
        if entry.answer.is_none() {
            entry.answer = Some(answer);
            let entry = *entry;
            self.settle(now, number, entry, watch);
        }
    }

    fn settle(&mut self, now: Time, number: InputNumber, entry: Entry, watch: &mut Watch) {
        if let Some(Answer::Accepted(_)) = entry.answer {
            let tally = Tally::of(entry.stamp, &Input { body: self.body, number, intent: entry.intent });
            self.accepted += tally;
            *watch.accepted.entry(entry.stamp).or_default() += tally;
            if let Some(shown_ms) = entry.shown_ms {
                watch.samplers.input_shows_ms.record(shown_ms.into());
            }
        }
        if self.honest {
            watch.samplers.ack_extra_ms.record(millis_between(entry.at, now));
        }
        self.count(entry, watch);
    }

    /// Provisional state for `tick` has come, in which the body has had its inputs up to `last`.
    pub fn show(&mut self, now: Time, tick: Tick, last: InputNumber, watch: &mut Watch) {
        while self.shown < last.0.min(self.next_number().0 - 1) {
            let honest = self.honest;
            if let Some(entry) = self.entry(InputNumber(self.shown + 1)).filter(|e| e.arrived && honest) {
                if entry.stamp > tick {
                    return;
                }
                let shown_ms = millis_between(entry.at.max(watch.start_of(entry.stamp)), now);
                match entry.answer {
                    Some(Answer::Accepted(_)) => watch.samplers.input_shows_ms.record(shown_ms),
                    _ => entry.shown_ms = Some(shown_ms as f32),
                }
            }
            self.shown += 1;
        }
    }

    /// A player without a connection cannot see when its inputs show.
    pub fn look_away(&mut self) {
        self.shown = self.next_number().0 - 1;
    }

    pub fn close(&mut self, watch: &mut Watch) {
        while !self.entries.is_empty() {
            self.retire_first(watch);
        }
        self.unsettled.optimize();
    }

    fn retire_first(&mut self, watch: &mut Watch) {
        let entry = self.entries.pop_front().expect("there is an entry to retire");
        let number = InputNumber(self.first);
        self.first += 1;
        let unsettled = matches!(entry.answer, None | Some(Answer::TooOldToTell));
        if unsettled {
            self.unsettled.insert(number.0);
        }
        if entry.answer.is_none() {
            self.count(entry, watch);
        }
        if self.honest && (unsettled || watch.lists_every_input) {
            watch.inputs.push(SentInput {
                stamp: entry.stamp,
                input: Input { body: self.body, number, intent: entry.intent },
                band: entry.band,
                arrived: entry.arrived.then_some(entry.at),
                answer: entry.answer,
            });
        }
    }

    /// Once for each input: at its first answer, or when it is given up.
    fn count(&self, entry: Entry, watch: &mut Watch) {
        let closes = watch.start_of(entry.stamp) + INPUT_WINDOW;
        let accepted = matches!(entry.answer, Some(Answer::Accepted(_)));
        let in_window = entry.arrived && entry.at <= closes;
        let (bands, accepted_late) = watch.inputs_at(entry.at);
        *accepted_late +=
            u64::from(accepted && entry.at > closes + Duration::from_millis(Second::CLOCK_SLACK_MS));
        if self.honest {
            bands[usize::from(entry.band.0)] += InputCounts {
                sent: 1,
                accepted: accepted.into(),
                refused: matches!(entry.answer, Some(Answer::Refused(_))).into(),
                too_old_to_tell: (entry.answer == Some(Answer::TooOldToTell)).into(),
                unanswered: entry.answer.is_none().into(),
                in_window: in_window.into(),
                in_window_accepted: (in_window && accepted).into(),
                stamped_ahead: entry.ahead.into(),
            };
        }
    }
}

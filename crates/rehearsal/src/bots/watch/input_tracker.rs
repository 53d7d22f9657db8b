//! One body's inputs, from their making to their answers.

use std::collections::VecDeque;
use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use quayside_wire::{Answer, INPUT_WINDOW, MAX_LEAD_TICKS, Refusal, Stamped, TICK, Time};
use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::answer_times::{AnswerTimes, Exchange};
use super::{Watch, millis_between};
use crate::bots::prefetch::{prefetch_after, prefetch_line};
use crate::record::{Band, BreachKind, InputCounts, Second, SentInput, Tally, WaitingInput};

/// An answered input is kept, to compare later answers with, until the player is this many past resending it.
const KEPT_BEHIND: u32 = 32;
/// Enough for 30 inputs a second. If input trackers grew, a whole crowd's would do so in the second that it gets busy.
const USUALLY_KEPT: usize = 128;
/// Beyond this many, the oldest goes whether or not it has its answer. Only a flood gets there.
const MOST_KEPT: usize = 8192;
/// So far only a partner has been sent it.
const NOT_YET: u8 = u8::MAX;
/// In place of a count of packets: too many to count, and none after all.
const MANY: u8 = u8::MAX - 1;
const ALL_LEFT_LATE: u8 = u8::MAX;
/// For how long a resend must get the original answer (P2).
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// How an input's stamp stands to the tick in which its player acted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lead {
    None,
    Ahead,
    AheadAfterLag,
}

/// An answer without its tick, which has to be the stamp.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Outcome {
    Accepted,
    Refused(Refusal),
    TooOldToTell,
}

/// How long an input took to show, and for how long ticks lacked it, in tenths of a millisecond.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Showing(NonZero<u16>, u16);

impl Showing {
    fn new(millis: [f64; 2]) -> Showing {
        let [shown, missing] = millis.map(|ms| (ms * 10.0).ceil() as u16);
        Showing(NonZero::new(shown).unwrap_or(NonZero::<u16>::MIN), missing)
    }

    fn record(self, whose: (BodyId, u16), input: (InputNumber, &Entry), watch: &mut Watch) {
        // Half a step less, as the samplers round up again.
        let [shown, missing] = [self.0.get(), self.1].map(|tenths| (f64::from(tenths) - 0.5) / 10.0);
        watch.samplers.input_shows_ms.record(shown);
        watch.input_was_missing(missing, whose, input);
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    stamp: Tick,
    /// When it first went onto the socket or, until then, when it was made.
    at: Time,
    intent: Intent,
    /// If it has shown, and was not yet known to be accepted.
    showing: Option<Showing>,
    outcome: Option<Outcome>,
    band: Band,
    arrived: bool,
    /// How many packets with it were to go in its window, less those that a relay has said did not.
    timely_packets: u8,
    /// If a partner had its copy first: how many milliseconds later it went to the player's own gate.
    own_gate_after: u8,
    /// Its link would have delivered it in its window, but the venue had left the player without a gate.
    was_held_up: bool,
    lead: Lead,
    /// Unless a cue took away the connection on which its answer was to come.
    timed: bool,
}

// What the bots cost is mostly cache misses.
const _: () = assert!(size_of::<Entry>() == 32);

impl Entry {
    fn answer(&self) -> Option<Answer> {
        self.outcome.map(|outcome| match outcome {
            Outcome::Accepted => Answer::Accepted(self.stamp),
            Outcome::Refused(refusal) => Answer::Refused(refusal),
            Outcome::TooOldToTell => Answer::TooOldToTell,
        })
    }

    /// As it arrives: it has waited long, and is still so far ahead that a gate may refuse it. By the schedule that
    /// its player knew, no honest stamp was.
    fn is_from_an_older_schedule(&self, now: Time, watch: &Watch) -> bool {
        let may_be_early = watch.start_of(self.stamp) > now + TICK * (MAX_LEAD_TICKS as u32 - 1);
        now > self.at + INPUT_WINDOW && may_be_early
    }

    /// Such a one is counted only as it is retired, since a relay's word that it left late may come after its answer.
    fn is_refused_as_late(&self) -> bool {
        self.outcome == Some(Outcome::Refused(Refusal::Late))
    }

    /// After a partner has had its copy.
    fn reach_own_gate(&mut self, now: Time) {
        self.own_gate_after = now.since(self.at).as_millis().min((NOT_YET - 1).into()) as u8;
    }

    /// A packet that is given to a relay is noted ahead of its time, so the first that was noted need not be the first to go.
    fn overtake(&mut self, now: Time, to_partner: bool) {
        let noted = std::mem::replace(&mut self.at, now);
        if !to_partner {
            self.own_gate_after = 0;
        } else if self.own_gate_after != NOT_YET && !self.was_held_up {
            self.reach_own_gate(noted + Duration::from_millis(self.own_gate_after.into()));
        }
    }

    /// What is wrong with getting this answer now, if anything.
    fn fault_in(&self, answer: Answer, now: Time, honest: bool) -> Option<BreachKind> {
        match (self.answer(), answer) {
            (_, Answer::Accepted(tick)) if tick != self.stamp => Some(BreachKind::AcceptedAtOtherTick),
            (Some(first), _) if first == answer => None,
            (_, Answer::TooOldToTell) => {
                (honest && now.since(self.at) < REMEMBERED_FOR).then_some(BreachKind::ForgottenTooSoon)
            }
            (Some(_), _) => Some(BreachKind::AnswerChanged),
            (None, _) => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct InputTracker {
    body: BodyId,
    pub honest: bool,
    pub is_owed_answers: bool,
    /// The player's own, when it was last sent an input.
    pub gate: u16,
    /// The number of the first entry. The others follow without a gap.
    first: u32,
    entries: VecDeque<Entry>,
    /// Every number up to this one has gone onto the socket.
    arrived: u32,
    /// And every one up to this has its answer, or has been given up. It may lag.
    answered: u32,
    /// The highest number that provisional state has shown.
    shown: u32,
    /// The latest tick whose provisional state has come, and the latest time at which any was read.
    last_seen: Tick,
    last_seen_at: Time,
    /// The lowest numbers that were sent since the last tidying, and before it.
    lowest_sent: [Option<u32>; 2],
    pub answer_times: AnswerTimes,
    pub accepted: Tally,
    pub unsettled: RoaringBitmap,
}

impl InputTracker {
    pub fn new(body: BodyId, last_input: InputNumber, honest: bool) -> InputTracker {
        InputTracker {
            body,
            honest,
            is_owed_answers: true,
            gate: 0,
            first: last_input.0 + 1,
            entries: VecDeque::with_capacity(USUALLY_KEPT),
            arrived: last_input.0,
            answered: last_input.0,
            shown: last_input.0,
            last_seen: Tick::OPENING,
            last_seen_at: Time::default(),
            lowest_sent: [None; 2],
            answer_times: AnswerTimes::default(),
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

    /// The inputs that have been answered and are still kept, latest first.
    pub fn answered(&self) -> impl Iterator<Item = InputNumber> {
        let numbered = (self.first..self.next_number().0).zip(&self.entries).rev();
        numbered.filter(|(_, entry)| entry.outcome.is_some()).map(|(number, _)| InputNumber(number))
    }

    /// Those that have no answer, oldest first, and when each went onto the socket or else was made.
    pub fn unanswered(&mut self) -> impl Iterator<Item = (Stamped, Time)> {
        let oldest = self.open().next().map_or(self.next_number(), |(input, _)| input.number);
        self.answered = oldest.0 - 1;
        self.open()
    }

    pub fn awaits_answers(&self) -> bool {
        self.open().next().is_some()
    }

    fn open(&self) -> impl Iterator<Item = (Stamped, Time)> {
        let from = self.first.max(self.answered + 1);
        let numbered = (from..).map(InputNumber).zip(self.entries.range((from - self.first) as usize..));
        let open = numbered.filter(|(_, entry)| entry.outcome.is_none());
        open.map(|(number, it)| (Stamped { number, tick: it.stamp, intent: it.intent }, it.at))
    }

    #[inline]
    fn entry(&mut self, number: InputNumber) -> Option<&mut Entry> {
        self.entries.get_mut(number.0.checked_sub(self.first)? as usize)
    }

    /// The entries that are about to be shown or answered, whatever the player's delay.
    #[inline]
    pub fn prefetch_for_answers(&self) {
        [0, 2, 4, 6].into_iter().for_each(|back| self.prefetch_entry(self.arrived.wrapping_sub(back)));
    }

    #[inline]
    pub fn prefetch_for_sending(&self) {
        [1, 2].into_iter().for_each(|on| self.prefetch_entry(self.arrived.wrapping_add(on)));
    }

    #[inline]
    fn prefetch_entry(&self, number: u32) {
        self.entries.get(number.wrapping_sub(self.first) as usize).into_iter().for_each(prefetch_line);
    }

    pub fn prefetch_for_making(&self) {
        self.entries.back().into_iter().for_each(prefetch_after);
    }

    pub fn made(&mut self, now: Time, input: Stamped, band: Band, lead: Lead, watch: &mut Watch) {
        assert_eq!(input.number, self.next_number(), "a body's inputs are numbered without a gap");
        self.entries.push_back(Entry {
            stamp: input.tick,
            at: now,
            intent: input.intent,
            showing: None,
            outcome: None,
            band,
            arrived: false,
            timely_packets: 0,
            own_gate_after: 0,
            was_held_up: false,
            lead,
            timed: true,
        });
        if self.entries.len() > MOST_KEPT {
            self.retire_first(watch);
        }
    }

    /// These go onto the socket, as copies if they go `to_partner`.
    pub fn sent(
        &mut self,
        now: Time,
        to_partner: bool,
        numbers: impl Iterator<Item = InputNumber>,
        watch: &Watch,
    ) {
        for number in numbers {
            self.lowest_sent[0] = Some(self.lowest_sent[0].map_or(number.0, |lowest| lowest.min(number.0)));
            let is_new = number.0 > self.arrived;
            let mut entry = self.entry(number);
            if let Some(entry) = entry.as_mut().filter(|it| now <= watch.start_of(it.stamp) + INPUT_WINDOW) {
                entry.timely_packets = match entry.timely_packets {
                    ALL_LEFT_LATE => 1,
                    count => MANY.min(count + 1),
                };
            }
            match entry {
                // It was made in an outage, and the schedule has restarted since. It is counted where it was made.
                Some(entry) if is_new && !entry.arrived && entry.is_from_an_older_schedule(now, watch) => {
                    (entry.arrived, entry.timed) = (true, false);
                }
                Some(entry) if is_new && !entry.arrived => {
                    (entry.at, entry.arrived) = (now, true);
                    entry.own_gate_after = if to_partner && !entry.was_held_up { NOT_YET } else { 0 };
                }
                Some(entry) if entry.arrived && entry.outcome.is_none() && now < entry.at => {
                    entry.overtake(now, to_partner);
                }
                Some(entry) if entry.own_gate_after == NOT_YET && !to_partner => entry.reach_own_gate(now),
                _ => {}
            }
        }
        while self.entry(InputNumber(self.arrived + 1)).is_some_and(|entry| entry.arrived) {
            self.arrived += 1;
        }
    }

    /// A packet with these was noted for the start of this span, and left at its end.
    pub fn left_later(
        &mut self,
        span: Range<Time>,
        numbers: impl Iterator<Item = InputNumber>,
        watch: &Watch,
    ) {
        for number in numbers {
            let closes_meanwhile =
                |it: &&mut Entry| span.contains(&(watch.start_of(it.stamp) + INPUT_WINDOW));
            let Some(entry) = self.entry(number).filter(closes_meanwhile) else { continue };
            entry.timely_packets = match entry.timely_packets {
                1 => ALL_LEFT_LATE,
                count @ 2..MANY => count - 1,
                other => other,
            };
        }
    }

    /// These would have gone onto the socket `at` this time, if the player had had a gate.
    pub fn held_up(&mut self, at: Time, numbers: impl Iterator<Item = InputNumber>, watch: &Watch) {
        for number in numbers {
            let Some(entry) = self.entry(number) else { continue };
            let is_timely = at <= watch.start_of(entry.stamp) + INPUT_WINDOW;
            if is_timely {
                // A copy may have been noted ahead of its time. Whatever becomes of that, this was in the window.
                entry.timely_packets = MANY;
                entry.was_held_up |= entry.arrived && at < entry.at;
            }
            if !entry.arrived && !entry.was_held_up {
                entry.was_held_up = is_timely;
            } else if entry.own_gate_after == NOT_YET {
                // From here on the wait is not the link's.
                entry.reach_own_gate(at);
            }
        }
    }

    #[inline]
    pub fn answer(&mut self, now: Time, number: InputNumber, answer: Answer, watch: &mut Watch) {
        if self.entry(number).is_none_or(|entry| entry.answer() != Some(answer)) {
            self.new_answer(now, number, answer, watch);
        } else {
            self.answer_times.note_another(now, number, watch);
        }
    }

    fn new_answer(&mut self, now: Time, number: InputNumber, answer: Answer, watch: &mut Watch) {
        let (body, honest, retired) = (self.body, self.honest, number.0 < self.first);
        let entry = self.entry(number).filter(|entry| entry.arrived);
        let fault = match &entry {
            Some(entry) => entry.fault_in(answer, now, honest),
            None => (matches!(answer, Answer::Accepted(_)) && !retired).then_some(BreachKind::AcceptedUnsent),
        };
        if let Some(kind) = fault {
            watch
                .breach(kind, now, || format!("input {} of body {body} got {answer:?}: {entry:?}", number.0));
        }
        if let Some(entry) = entry.filter(|entry| entry.outcome.is_none()) {
            entry.outcome = Some(match answer {
                Answer::Accepted(_) => Outcome::Accepted,
                Answer::Refused(refusal) => Outcome::Refused(refusal),
                Answer::TooOldToTell => Outcome::TooOldToTell,
            });
            let entry = *entry;
            self.settle(now, number, entry, watch);
        }
    }

    fn settle(&mut self, now: Time, number: InputNumber, entry: Entry, watch: &mut Watch) {
        if entry.outcome == Some(Outcome::Accepted) {
            let tally = Tally::of(entry.stamp, &Input { body: self.body, number, intent: entry.intent });
            self.accepted += tally;
            *watch.accepted.entry(entry.stamp).or_default() += tally;
            if let Some(showing) = entry.showing {
                showing.record((self.body, self.gate), (number, &entry), watch);
            }
        }
        if self.honest && entry.timed {
            let link_ms = if entry.own_gate_after == NOT_YET { 0 } else { entry.own_gate_after };
            let exchange = Exchange {
                number,
                stamp: entry.stamp,
                sent: entry.at,
                own_gate_after: Duration::from_millis(link_ms.into()),
                gate: self.gate,
                arrived: watch.packet_arrived,
                read: now,
            };
            self.answer_times.note_first(exchange, watch);
        }
        if !entry.is_refused_as_late() {
            watch.count(&entry, self.honest, self.gate);
        }
    }

    /// Provisional state for `tick` has come, in which the body has had its inputs up to `last`.
    pub fn show(&mut self, now: Time, tick: Tick, last: InputNumber, watch: &mut Watch) {
        let last_without = self.last_seen;
        if tick < self.last_seen && now < self.last_seen_at {
            self.show_overtaken(tick, last, watch);
        }
        (self.last_seen, self.last_seen_at) = (last_without.max(tick), self.last_seen_at.max(now));
        while self.shown < last.0.min(self.next_number().0 - 1) {
            let (honest, whose, number) = (self.honest, (self.body, self.gate), InputNumber(self.shown + 1));
            // One that is for a later tick has been overtaken by a newer input, and will never be the last to show.
            let is_due = |entry: &&mut Entry| entry.arrived && honest && entry.stamp <= tick;
            if let Some(entry) = self.entry(number).filter(is_due) {
                let since = entry.at.max(watch.start_of(entry.stamp));
                let showing = Showing::new(
                    [now, watch.start_of(last_without.next())].map(|to| millis_between(since, to)),
                );
                match entry.outcome {
                    Some(Outcome::Accepted) => showing.record(whose, (number, entry), watch),
                    _ => entry.showing = Some(showing),
                }
            }
            self.shown += 1;
        }
    }

    /// A relay has brought a tick that was read before a later one, which got here first. What that showed was missing from this.
    fn show_overtaken(&mut self, tick: Tick, last: InputNumber, watch: &mut Watch) {
        let (honest, whose) = (self.honest, (self.body, self.gate));
        for number in (last.0.saturating_add(1).max(self.first)..=self.shown).map(InputNumber) {
            let Some(entry) = self.entry(number).filter(|it| it.arrived && honest && it.stamp <= tick) else {
                continue;
            };
            let ms = millis_between(entry.at.max(watch.start_of(entry.stamp)), watch.start_of(tick.next()));
            match (entry.outcome, &mut entry.showing) {
                (Some(Outcome::Accepted), _) => watch.input_was_missing(ms, whose, (number, entry)),
                (_, Some(showing)) => showing.1 = showing.1.max(Showing::new([ms; 2]).1),
                _ => {}
            }
        }
    }

    /// A player without a connection cannot see when its inputs show.
    pub fn look_away(&mut self) {
        self.shown = self.next_number().0 - 1;
    }

    /// The player's own line has dropped, so answers that were on their way are messages that it lost.
    pub fn lose_answers(&mut self) {
        self.entries.iter_mut().filter(|entry| entry.arrived).for_each(|entry| entry.timed = false);
    }

    /// Once a second, forgets the inputs to which no more answers can be on their way.
    pub fn tidy(&mut self, now: Time, watch: &mut Watch) {
        self.answer_times.release(now, self.body, watch);
        let [latest, before] = self.lowest_sent;
        let Some(lowest) = latest.map(|latest| latest.min(before.unwrap_or(0))) else { return };
        self.lowest_sent = [None, latest];
        while self.first + KEPT_BEHIND < lowest && self.entries.front().is_some_and(|it| it.outcome.is_some())
        {
            self.retire_first(watch);
        }
    }

    pub fn close(&mut self, watch: &mut Watch) {
        self.answer_times.release(Time::NEVER, self.body, watch);
        while !self.entries.is_empty() {
            self.retire_first(watch);
        }
        self.unsettled.optimize();
    }

    fn retire_first(&mut self, watch: &mut Watch) {
        let entry = self.entries.pop_front().expect("there is an entry to retire");
        let number = InputNumber(self.first);
        self.first += 1;
        let unsettled = matches!(entry.outcome, None | Some(Outcome::TooOldToTell));
        if unsettled {
            self.unsettled.insert(number.0);
        }
        if entry.is_refused_as_late() || entry.outcome.is_none() && self.is_owed_answers {
            watch.count(&entry, self.honest, self.gate);
        }
        if self.honest && (unsettled || watch.lists_every_input) {
            watch.inputs.push(SentInput {
                stamp: entry.stamp,
                input: Input { body: self.body, number, intent: entry.intent },
                band: entry.band,
                arrived: entry.arrived.then_some(entry.at),
                answer: entry.answer(),
            });
        }
    }
}

impl Watch {
    fn input_was_missing(
        &mut self,
        ms: f64,
        (body, gate): (BodyId, u16),
        (number, entry): (InputNumber, &Entry),
    ) {
        self.samplers.input_missing_ms.record(ms);
        if ms > self.counts.worst.longest_missing.map_or(0.0, |worst| worst.ms) {
            let (stamp, since) = (entry.stamp, entry.at.max(self.start_of(entry.stamp)));
            self.counts.worst.longest_missing =
                Some(WaitingInput { ms, since, body, number, stamp, gate, unread_ms: None });
        }
    }

    /// Once for each input: at its first answer, or when it is retired.
    fn count(&mut self, entry: &Entry, honest: bool, gate: u16) {
        let closes = self.start_of(entry.stamp) + INPUT_WINDOW;
        let accepted = entry.outcome == Some(Outcome::Accepted);
        let left_late = entry.is_refused_as_late() && entry.timely_packets == ALL_LEFT_LATE;
        let in_window = entry.was_held_up || entry.arrived && entry.at <= closes && !left_late;
        let delivered = self.transits.delivered(entry.at, gate);
        let is_past_window = self.transits.on_the_slowest_clock(entry.at) > closes;
        let delivered_in_window = entry.was_held_up || entry.arrived && delivered <= closes && !left_late;
        if honest && entry.at <= closes && entry.is_refused_as_late() && !left_late {
            self.samplers.refused_with_ms_to_spare.record(millis_between(entry.at, closes));
        }
        let (bands, accepted_late) =
            self.inputs_at(if entry.was_held_up { entry.at.min(closes) } else { entry.at });
        *accepted_late +=
            u64::from(accepted && delivered > closes + Duration::from_millis(Second::CLOCK_SLACK_MS));
        if honest {
            bands[usize::from(entry.band.0)] += InputCounts {
                sent: 1,
                accepted: accepted.into(),
                refused: matches!(entry.outcome, Some(Outcome::Refused(_))).into(),
                too_old_to_tell: (entry.outcome == Some(Outcome::TooOldToTell)).into(),
                unanswered: entry.outcome.is_none().into(),
                accepted_past_window: (accepted && is_past_window).into(),
                in_window: in_window.into(),
                relayed_past_window: (left_late && !in_window).into(),
                in_window_accepted: (in_window && accepted).into(),
                delivered_in_window: delivered_in_window.into(),
                delivered_in_window_accepted: (delivered_in_window && accepted).into(),
                stamped_ahead: (entry.lead == Lead::Ahead).into(),
                stamped_ahead_after_lag: (entry.lead == Lead::AheadAfterLag).into(),
            };
        }
    }
}

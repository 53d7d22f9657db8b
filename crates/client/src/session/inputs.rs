//! One body's inputs, from their stamping to their answers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quayside_wire::{
    Answer, INPUT_WINDOW, MAX_INPUTS, MAX_LEAD_TICKS, Schedule, Seat, Stamped, Time, Up, Welcome,
};
use quayside_world::{BodyId, InputNumber, Intent, Tick};
use serde::{Deserialize, Serialize};

use super::NEVER;
use super::Platform;
use super::clock::Estimate;
use super::holding::Holding;

/// The least time between an input and its repeat. Sooner, and both would often be lost together.
const REPEAT_GAP: Duration = Duration::from_millis(5);
/// The delay that is allowed for the client's own loop, between a packet being due and its leaving.
const LOOP_DELAY: Duration = Duration::from_millis(3);
/// Each of a player's two gates is sent an input twice within this long, so that it shows in time though one gate stalls and a packet
/// to the other is lost. It is over a tick, so a player who acts in every tick needs no packet for that. See `journal/a-twin-for-every-input.md`.
const TWICE_WITHIN: Duration = Duration::from_millis(40);
/// For this long after the log was behind, the partner is sent an input only at its last chance. A shard that has no time for
/// two copies of everything would otherwise fall behind again as soon as it had caught up.
const FEW_COPIES_FOR: Duration = Duration::from_secs(10);
/// An answer that takes this much longer than the round trip has probably been lost, or its input has.
const OVERDUE_AFTER: Duration = Duration::from_millis(60);
/// After a stall, the round trip is believed to be as long as the stall was.
const ASK_AT_LEAST_EVERY: Duration = Duration::from_secs(1);
/// A far player who asked only once an answer was overdue would [leave their gate](super::watch) before the reply came, unless a later
/// input's answer came first. So when they have made no input for a window, they ask at once, and twice more at this interval.
const ASK_EARLY_EVERY: Duration = Duration::from_millis(150);
const ASKS_EARLY_ABOVE: Duration = Duration::from_millis(250);
/// A player whose line turns longer than 250 ms, from any length, first waits for an answer for at least about this long.
const SLOW_AFTER: Duration = Duration::from_millis(350);
/// In ticks. Only a longer line makes a player stamp further ahead, as a partner has a copy of what a stalled gate leaves unread.
const MOST_LEAD_FOR_A_GATE: u64 = 3;
const MOST_UNANSWERED: usize = 1_024;
/// Chromium sends datagrams of at most 1,024 bytes. These take 777, and leave room for all else that may be due.
const MOST_IN_A_PACKET: usize = 48;
const _: () = assert!(MOST_IN_A_PACKET <= MAX_INPUTS);
/// While the log is behind, only so many of the oldest are asked for again. A gate would take no more.
const MOST_ASKED_OF_A_SLOW_LOG: usize = 32;
/// A restart of the schedule takes the clock back over a few seconds of ticks, for which inputs may have been accepted.
const WORDS_REMEMBERED: usize = 512;
/// The least time between an input and its being made again, in case that is refused too.
const REMAKE_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acted {
    pub input: Stamped,
    /// By how many ticks it was stamped ahead of the one in which the player acted.
    pub lead: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CannotAct {
    #[error("a spectator has no body")]
    Spectator,
    #[error("the player has no body in the venue, or is leaving")]
    Outside,
    #[error("the body's first tick has not started yet")]
    NotYet,
    #[error("too many inputs have no answer; wait until a gate has been reached")]
    Backlogged,
    #[error("the ticket has been refused, and is being renewed; act again once the player is back")]
    Renewing,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Unanswered {
    input: Stamped,
    acted: Duration,
    /// When it may next be sent. Zero until the present gate has been sent it.
    again: Duration,
    /// The last moment at which it could leave and still be in time.
    last_chance: Duration,
    /// When the partner is first to be sent it.
    copy_from: Duration,
    /// How often the player's own gate has been sent it, and how often the partner.
    sendings: u8,
    copies: u8,
    /// Its tick has been put off by a new schedule.
    is_outdated: bool,
}

impl Unanswered {
    /// When it is sent again in a packet of its own, if no other has taken it along.
    fn second_due(&self) -> Duration {
        self.last_chance.clamp(self.acted + REPEAT_GAP, self.acted + TWICE_WITHIN)
    }

    /// An outdated one gets the answer that an earlier copy had. Otherwise it is late, whatever its stamp now seems.
    fn to_send(self) -> Stamped {
        if self.is_outdated { self.input.outdated() } else { self.input }
    }
}

/// The player's latest intent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Wanted {
    /// They have given none, and so are owed none.
    Nothing,
    /// No input could be made of it then.
    Unsent(Intent),
    /// That of the last input.
    Sent,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Inputs {
    pub body: BodyId,
    pub since: Tick,
    /// A leave has been sent. The body may go at any moment, and the answer to a new input would go with it.
    pub given_up: bool,
    /// The tick in which the player last acted, and what was sent for it.
    present: Tick,
    last: Stamped,
    last_acted: Duration,
    /// Those of the latest words that were answered, and not refused.
    word_ticks: BTreeSet<Tick>,
    wanted: Wanted,
    holding: Holding,
    highest_answered: InputNumber,
    /// By number.
    unanswered: VecDeque<Unanswered>,
    /// No answer puts the repeat of those that have been sent only once off beyond this. It may be long past.
    repeat_at: Duration,
    /// When the partner was last sent any.
    copied: Duration,
    /// When the latest answers are to be asked for, overdue or not.
    ask_early_at: Duration,
    /// The gate has said that the log is behind.
    backlogged_until: Duration,
    /// The gate has said that it stalls. Until then the partner answers each input.
    hedged_until: Duration,
    /// How long an answer may take before it is overdue.
    patience: Duration,
    due: Duration,
}

impl Inputs {
    pub fn new(welcome: &Welcome) -> Inputs {
        Inputs {
            body: welcome.body,
            since: welcome.since,
            given_up: false,
            present: Tick(0),
            last: Stamped { number: welcome.last_input, tick: Tick(0), intent: Intent::default() },
            last_acted: Duration::ZERO,
            word_ticks: BTreeSet::new(),
            wanted: Wanted::Nothing,
            holding: Holding::new(welcome.last_input),
            highest_answered: welcome.last_input,
            unanswered: VecDeque::new(),
            repeat_at: NEVER,
            copied: Duration::ZERO,
            ask_early_at: NEVER,
            backlogged_until: Duration::ZERO,
            hedged_until: Duration::ZERO,
            patience: NEVER,
            due: NEVER,
        }
    }

    /// A new gate has none of what was sent before.
    pub fn resume(&mut self, now: Duration) {
        self.unanswered.iter_mut().for_each(|it| it.again = Duration::ZERO);
        (self.due, self.hedged_until) = (now, Duration::ZERO);
    }

    /// The schedule has started again with this tick.
    pub fn outdate_from(&mut self, tick: Tick) {
        self.unanswered.iter_mut().for_each(|it| it.is_outdated |= it.input.tick >= tick);
        // The old one's stamps hold no input back. One that still applies later undoes none with a higher number.
        (self.present, self.last.tick) = (Tick(0), Tick(0));
    }

    /// Whether the latest input asks the body to move.
    pub fn is_active(&self) -> bool {
        self.last.intent.is_active()
    }

    pub fn last_number(&self) -> InputNumber {
        self.last.number
    }

    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = &Stamped> {
        self.unanswered.iter().map(|it| &it.input)
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.unanswered.front().map(|it| it.acted)
    }

    pub fn due(&self) -> Duration {
        if self.unanswered.is_empty() { NEVER } else { self.due.min(self.ask_early_at) }
    }

    /// It is made as soon as it can be, unless an input is made before then.
    pub fn want(&mut self, intent: Intent) {
        self.wanted = Wanted::Unsent(intent);
    }

    /// The part of the player's latest intent that holds.
    pub fn held(&self) -> Intent {
        if let Wanted::Unsent(intent) = self.wanted { intent.held() } else { self.last.intent.held() }
    }

    /// The rules hear one word of a body in a tick, and a shard refuses a second. If the first tick that is free is too far
    /// ahead, the word is refused too.
    fn first_wordless(&self, from: Tick) -> Tick {
        let open = self.unanswered().filter(|it| it.intent.word() != 0).map(|it| it.tick);
        let taken = BTreeSet::from_iter(open.chain(self.word_ticks.range(from..).copied()));
        (from.0..u64::MAX).map(Tick).find(|tick| !taken.contains(tick)).unwrap_or(from)
    }

    /// `time` is `now` on the venue's clock.
    pub fn act(
        &mut self,
        (now, time): (Duration, Time),
        schedule: Schedule,
        path: &Estimate,
        platform: Platform,
        intent: Intent,
    ) -> Result<Acted, CannotAct> {
        if self.given_up {
            return Err(CannotAct::Outside);
        }
        // A new reading may set the clock back a little, and the player's ticks then stand still.
        let present = not_before(self.present, schedule.tick_at(time));
        if present < self.since && !platform.acts_ahead {
            return Err(CannotAct::NotYet);
        }
        let number = self.last.number.0.checked_add(1).filter(|_| self.unanswered.len() < MOST_UNANSWERED);
        let number = InputNumber(number.ok_or(CannotAct::Backlogged)?);

        let (present, leaves) = (present.max(self.since), time + platform.turn_every);
        self.present = present;
        // A newer intent must not apply before an older one.
        let tick = not_before(self.last.tick, present.max(first_tick_in_reach(leaves, schedule, path)));
        let tick = if intent.word() != 0 { self.first_wordless(tick) } else { tick };
        (self.last, self.last_acted, self.wanted) = (Stamped { number, tick, intent }, now, Wanted::Sent);
        let spare = schedule.window_closes(tick).since(leaves + path.longest_way_up + LOOP_DELAY);
        let (input, last_chance) = (self.last, now + spare);
        let spares_the_log = !self.backlogged_until.is_zero()
            && (self.hedged_until.max(self.backlogged_until)..self.backlogged_until + FEW_COPIES_FOR)
                .contains(&now);
        self.unanswered.push_back(Unanswered {
            input,
            copy_from: if spares_the_log { last_chance } else { now },
            acted: now,
            again: Duration::ZERO,
            last_chance,
            sendings: 0,
            copies: 0,
            is_outdated: false,
        });
        self.patience = path.round_trip + OVERDUE_AFTER;
        self.ask_early_at = if path.round_trip > ASKS_EARLY_ABOVE { now + INPUT_WINDOW } else { NEVER };
        self.due = now;
        Ok(Acted { input: self.last, lead: tick.0 - present.0 })
    }

    /// The player's latest intent, if it has not been sent, or has its answer and the venue may not hold it.
    pub fn unheld(&self, now: Duration) -> Option<Intent> {
        match self.wanted {
            Wanted::Nothing => None,
            Wanted::Unsent(intent) => Some(intent.held()),
            Wanted::Sent => {
                let is_answered = self.unanswered.back().is_none_or(|it| it.input.number != self.last.number);
                let is_due = is_answered && now >= self.last_acted + REMAKE_GAP;
                (is_due && !self.holding.holds(self.last.intent, now - self.last_acted))
                    .then_some(self.last.intent.held())
            }
        }
    }

    /// Gives the input and when the player acted, unless it has been answered before.
    #[inline]
    pub fn answer(&mut self, number: InputNumber, answer: Answer) -> Option<(Stamped, Duration)> {
        let (input, acted) = self.cross_off(number)?;
        self.highest_answered = self.highest_answered.max(number);
        self.holding.on_answer(&input, answer);
        if input.intent.word() != 0 && !matches!(answer, Answer::Refused(_)) {
            self.word_ticks.insert(input.tick);
            if self.word_ticks.len() > WORDS_REMEMBERED {
                self.word_ticks.pop_first();
            }
        }
        Some((input, acted))
    }

    #[inline]
    fn cross_off(&mut self, number: InputNumber) -> Option<(Stamped, Duration)> {
        // Answers mostly come in order, and most are repeats.
        if number <= self.unanswered.front()?.input.number {
            let answered = self.unanswered.pop_front_if(|it| it.input.number == number)?;
            // The repeat that was waiting for this answer now waits for the next.
            if self.unanswered.back().is_some_and(|it| !it.again.is_zero()) {
                self.due = self.due.max(self.overdue().min(self.repeat_at));
            }
            return Some((answered.input, answered.acted));
        }
        let at = self.unanswered.iter().position(|it| it.input.number >= number)?;
        let at = Some(at).filter(|&at| self.unanswered[at].input.number == number)?;
        self.unanswered.remove(at).map(|it| (it.input, it.acted))
    }

    /// Makes no copies before `until`, and few repeats.
    pub fn spare_the_log(&mut self, until: Duration) {
        (self.backlogged_until, self.hedged_until) = (until, Duration::ZERO);
    }

    /// Has the partner answer each input, unless the log is behind.
    pub fn hedge(&mut self, now: Duration, until: Duration) {
        if now >= self.backlogged_until {
            self.hedged_until = until;
        }
    }

    /// Repeats nothing of its own accord before `until`.
    pub fn hold_repeats(&mut self, until: Duration) {
        if self.unanswered.back().is_none_or(|it| !it.again.is_zero()) {
            self.due = self.due.max(until);
        }
        self.ask_early_at = NEVER;
    }

    /// Appends the unanswered inputs that are worth sending, or the oldest of them if they are too many.
    ///
    /// While a copy could still be in time, an input rides in the next packet, and then whenever its age has
    /// doubled: the first copies are for a lost packet, and the later for a run of them. After that only its
    /// answer is at stake, and it is asked for once in a round trip. A gate remembers only the latest answers, so each
    /// repeat of an older one counts against the player's rate: after a stall, repeating the backlog in
    /// every packet would crowd out the new inputs, and so keep the backlog for ever.
    pub fn write(
        &mut self,
        now: Duration,
        round_trip: Duration,
        has_partner: bool,
        seat: Seat,
        out: &mut Vec<u8>,
    ) {
        let Some(oldest) = self.waiting_since() else { return };
        let backoff = (now.saturating_sub(oldest) / 8).clamp(OVERDUE_AFTER, 8 * OVERDUE_AFTER);
        let most_asked = if now < self.backlogged_until { MOST_ASKED_OF_A_SLOW_LOG } else { usize::MAX };
        let asks_early = now >= self.ask_early_at && now >= self.backlogged_until;
        if now >= self.ask_early_at {
            let is_last = now >= self.last_acted + 2 * INPUT_WINDOW;
            self.ask_early_at = if is_last { NEVER } else { now + ASK_EARLY_EVERY };
        }
        let is_due = |it: &Unanswered| it.again <= now || (asks_early && now < it.acted + ASK_AT_LEAST_EVERY);
        let send = |(nth, it): (usize, &mut Unanswered)| {
            let age = now.saturating_sub(it.acted);
            let asks_again = || (round_trip + backoff).min(ASK_AT_LEAST_EVERY);
            it.again = now + if age < INPUT_WINDOW { age.max(REPEAT_GAP) } else { asks_again() };
            it.sendings = it.sendings.saturating_add(1);
            (age < INPUT_WINDOW || nth < most_asked).then_some(it.to_send())
        };
        let due = self.unanswered.iter_mut().enumerate().filter(|(_, it)| is_due(it));
        let mut wanted = due.filter_map(send).peekable();
        if wanted.peek().is_some() {
            Up::encode_inputs(seat, self.body, wanted.take(MOST_IN_A_PACKET), out);
            if has_partner && now < self.hedged_until {
                Up::Hedged.encode(seat, out);
            }
        }

        // The next input usually comes first and carries these along, so most repeats cost no packet.
        let soonest = self.unanswered.iter().map(|it| it.again).min().unwrap_or(NEVER);
        if soonest <= now {
            self.due = now;
        } else {
            let overdue = (oldest + round_trip + OVERDUE_AFTER).max(now + backoff);
            let is_twinned = has_partner && now >= self.backlogged_until;
            let once = self.unanswered.iter().rev().take_while(|it| it.sendings < 2);
            let repeats = once.map(|it| match has_partner {
                true if is_twinned => it.second_due(),
                true => NEVER,
                false => it.last_chance,
            });
            self.repeat_at = repeats.min().unwrap_or(NEVER);
            self.due = overdue.min(self.repeat_at).max(soonest);
        }
    }

    /// When the partner is next to be sent inputs. None goes while the log is behind.
    pub fn copies_due(&self) -> Duration {
        let owed = self.unanswered.iter().rev().take_while(|it| it.copies < 2);
        let due = |it: &Unanswered| match it.copies {
            0 => it.copy_from,
            _ => it.second_due().max(self.copied + REPEAT_GAP),
        };
        owed.map(due).min().unwrap_or(NEVER).max(self.backlogged_until)
    }

    pub fn write_copies(&mut self, now: Duration, seat: Seat, out: &mut Vec<u8>) {
        if now < self.copies_due() {
            return;
        }
        self.copied = now;
        let mut copies = Vec::new();
        let owed = self.unanswered.iter_mut().rev().take_while(|it| it.copies < 2);
        for it in owed.filter(|it| now >= it.copy_from) {
            it.copies += 1;
            // Beyond that only its answer is at stake, and the player's own gate is asked for that.
            copies.extend(
                (now < it.acted + INPUT_WINDOW && copies.len() < MAX_INPUTS / 2).then_some(it.to_send()),
            );
        }
        if !copies.is_empty() {
            Up::encode_inputs(seat, self.body, copies.into_iter().rev(), out);
            if now < self.hedged_until {
                Up::Hedged.encode(seat, out);
            }
        }
    }

    pub fn are_answers_slow(&self, now: Duration) -> bool {
        now >= self.unanswered_since().saturating_add(self.patience.max(SLOW_AFTER))
    }

    /// When the first input after the highest to be answered was made. A gate that has answered a later one is at work, so a
    /// backlog that is draining does not count.
    fn unanswered_since(&self) -> Duration {
        let first = self.unanswered.partition_point(|it| it.input.number < self.highest_answered);
        self.unanswered.get(first).map_or(NEVER, |it| it.acted)
    }

    fn overdue(&self) -> Duration {
        self.waiting_since().map_or(NEVER, |oldest| oldest.saturating_add(self.patience))
    }
}

/// `tick`, or `earlier` if that is later. If it is much later it came of a wrong clock, and is forgotten.
fn not_before(earlier: Tick, tick: Tick) -> Tick {
    if earlier.0 <= tick.0.saturating_add(MAX_LEAD_TICKS) { tick.max(earlier) } else { tick }
}

/// The first tick whose window a far player can reach, with one repeat in case the input is lost.
fn first_tick_in_reach(time: Time, schedule: Schedule, path: &Estimate) -> Tick {
    if !path.is_far {
        return Tick(0);
    }
    let arrives = time + REPEAT_GAP + LOOP_DELAY + path.longest_way_up;
    let in_reach = |arrives: Time| Tick(schedule.tick_at(arrives - INPUT_WINDOW).0.saturating_add(1));
    let most_for_a_gate = Tick(schedule.tick_at(time).0.saturating_add(MOST_LEAD_FOR_A_GATE));
    in_reach(arrives).min(most_for_a_gate).max(in_reach(arrives - path.at_a_busy_gate))
}

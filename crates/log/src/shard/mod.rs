//! A shard: answers the inputs of some of the bodies, seals their ticks, and hands them to whoever asks.

mod accounts;
mod answer_window;
mod batch;
mod closed;
mod detours;
mod held;
mod intake;
mod liveness;
mod open_ticks;
mod pace;
mod previews;
mod pull_queue;
mod quotas;
mod recent;
mod repeats;
mod reporters;
mod seals;
mod standby;
mod state;
mod succession;
#[cfg(test)]
mod tests;
mod uncommitted;
mod unscheduled;
mod vetting;
mod waits;

use std::time::Duration;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::prefetch::prefetch;
use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{
    Answers, Backlogged, Detour, Findings, Inquiry, LogEnd, Progress, Run, Submit, Submitted,
};
use quayside_cluster::{Address, Event, Layout, Message, Outbox};
use quayside_consensus::Consensus;
use quayside_wire::{Answer, FINAL_WITHIN, INPUT_WINDOW, Refusal, Schedule, TICK, Time};
use quayside_world::{BodyId, InputNumber, RULES_VERSION, TICKS_PER_SECOND, Tick};

use super::control::NEVER_AHEAD_BY;
use super::{AT_ONCE, INPUTS_DECIDED_IN_A_WAKE, Job, Machine, encode};
pub use batch::{Batch, OldInputs};
use detours::Detours;
use intake::Intake;
use liveness::{Liveness, OpenTicks};
use pace::Pace;
use previews::{Previews, Unlogged};
use pull_queue::PullQueue;
use quayside_cluster::timeouts::{BACKLOGGED_AFTER, GRACE};
use quotas::Quotas;
use repeats::Repeats;
pub use seals::Seals;
use standby::Standby;
use state::ShardState;
pub use state::Summary;
pub use succession::{Answered, ShardRemains};
use uncommitted::Uncommitted;
use unscheduled::Timetable;
use vetting::Vetting;
use waits::Waits;

/// Inputs are proposed this often in a tick, the last time with the seal. So a seal finds the disks idle
/// and carries little, and each disk syncs 120 times a second however many play.
const BATCHES_PER_TICK: u32 = 4;
/// With more entries than this uncommitted the disks are behind, and fewer and larger ones suit them.
const MOST_IN_FLIGHT: usize = 8;
/// An input may be for a tick this far beyond the last seal: the window, the longest lead, and a stall.
pub const MOST_TICKS_AHEAD: u64 = 4 * TICKS_PER_SECOND;
/// One that moves its body may be this far beyond the control group's last seal. After a wait the schedule begins again at
/// that seal, and a later one would move a silent player for over 2 s (P6). The rest of those is for its lapse.
const MOST_MOVING_AHEAD: u64 = 2 * TICKS_PER_SECOND - 4;
/// From when it is due, if its tick is to be stepped and final in time.
const SEALED_WITHIN: Duration =
    FINAL_WITHIN.saturating_sub(INPUT_WINDOW).saturating_sub(GRACE).saturating_sub(TICK);
const SUMMARY_EVERY: u64 = 5 * TICKS_PER_SECOND;
/// How many wakes' worth of inputs may wait for their commit: enough to ride out a disk's stall, and less in overload, when
/// they would only be a queue that every seal has to wait in.
const WAKES_UNCOMMITTED: usize = 64;
const OVERLOADED_WAKES_UNCOMMITTED: usize = 16;
/// Disks or followers that take this long over an entry are a backlog too.
const SLOW_COMMIT: Duration = Duration::from_millis(250);
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

pub struct Shard {
    layout: Layout,
    id: ShardId,
    state: ShardState,
    seals: Seals,
    uncommitted: Option<Uncommitted>,
    intake: Intake,
    standby: Standby,
    detours: Detours,
    /// What a new leader has taken over for ticks whose windows are still open. Its overdue seals do not wait for these.
    after_overdue_seals: Vec<(Address, Vec<Submitted>)>,
    inputs_in_a_wake: usize,
    pace: Pace,
    /// As of this wake. A leader may not while it hands over.
    may_propose: bool,
    /// Since the last wake, some gate's inputs have been left [unread](crate::Unread).
    has_unread: bool,
    has_free_answers: bool,
    is_pressed: bool,
    /// The last seal that had been applied when the last wake ended. Word of a later one has yet to leave.
    told_sealed: Tick,
    quotas: Quotas,
    repeats: Repeats,
    pull_queue: PullQueue,
    previews: Previews,
    liveness: Liveness,
    waits: Waits,
    vetting: Vetting,
    control: ControlClient,
    control_sealed: Tick,
    /// The latest body that is known to have joined. No account is opened for a later one that a gate names, since
    /// accounts are kept for long.
    last_body: BodyId,
    last_batch: Time,
    next_progress: Time,
    next_warning: Time,
}

impl Shard {
    pub fn new(layout: Layout, id: ShardId, replica: ReplicaId) -> Shard {
        Shard {
            layout,
            id,
            state: ShardState::new(layout.shards),
            seals: Seals::default(),
            uncommitted: None,
            intake: Intake::default(),
            standby: Standby::default(),
            detours: Detours::new(layout, id, replica),
            after_overdue_seals: Vec::new(),
            inputs_in_a_wake: INPUTS_DECIDED_IN_A_WAKE,
            pace: Pace::default(),
            may_propose: false,
            has_unread: false,
            has_free_answers: false,
            is_pressed: false,
            told_sealed: Tick::OPENING,
            quotas: Quotas::default(),
            repeats: Repeats::default(),
            pull_queue: PullQueue::default(),
            previews: Previews::default(),
            liveness: Liveness::default(),
            waits: Waits::default(),
            vetting: Vetting::default(),
            control: ControlClient::new(layout, id.index() + replica.index()),
            control_sealed: Tick::OPENING,
            last_body: BodyId(0),
            last_batch: Time::default(),
            next_progress: Time::default(),
            next_warning: Time::default(),
        }
    }

    pub fn deciding(self, inputs_in_a_wake: usize) -> Shard {
        Shard { inputs_in_a_wake, ..self }
    }

    fn submit(&mut self, now: Time, gate: Address, submit: Submit) {
        match &self.uncommitted {
            Some(_) => self.intake.add(now, gate, submit.inputs),
            None => self.standby.add(now, gate, submit.inputs),
        }
    }

    fn take_detour(&mut self, now: Time, replica: Address, detour: Detour, out: &mut Outbox<Job>) {
        match detour {
            Detour::Callers(callers) => self.detours.hear_callers(now, replica, callers),
            Detour::Wanted(gate, lacked) => {
                self.detours.hear_wanted(now, replica, (gate, lacked), &self.standby, out)
            }
            Detour::Inputs(gate, submit) => {
                self.detours.hear_of(now, gate);
                self.submit(now, Address::Gate(gate), submit);
            }
            Detour::Heard(gate, heard) => {
                self.detours.hear_of(now, gate);
                self.liveness.hear(now, Address::Gate(gate), &heard);
            }
            Detour::Answers(gate, answers) => out.send(Address::Gate(gate), answers),
            Detour::Backlogged(gate, warning) => out.send(Address::Gate(gate), warning),
        }
    }

    /// A new leader decides what it was sent as a follower, and first that of its overdue ticks. One that is elected, and not yet in office,
    /// keeps all that it has.
    fn take_over_or_stand_by(&mut self, now: Time, log: &Consensus) {
        if self.uncommitted.is_some() {
            let schedule = self.schedule();
            let is_open =
                |it: &mut Submitted| schedule.is_some_and(|schedule| now < schedule.window_closes(it.tick));
            for (gate, mut inputs) in self.standby.take(&self.state) {
                self.after_overdue_seals.push((gate, inputs.extract_if(.., is_open).collect()));
                self.submit(now, gate, Submit { inputs });
            }
        } else if log.term_led().is_none() {
            self.standby.tidy(now);
        }
    }

    /// When the first seal is due of which this replica has not told, unless that waits for the control group.
    fn seal_due(&self) -> Time {
        let schedule = self.schedule().filter(|_| self.told_sealed < self.control_sealed);
        schedule.map_or(Time::NEVER, |it| it.window_closes(self.told_sealed.next()) + GRACE)
    }

    /// A slow replica neither decides nor answers while it hands over or follows, as its successor would wait.
    fn stands_aside(&self, now: Time) -> bool {
        !self.may_propose && self.pace.is_slow(now)
    }

    fn may_decide(&self, now: Time, has_answers: bool) -> bool {
        !self.stands_aside(now) && self.pace.may_decide(now, self.seal_due(), has_answers)
    }

    /// How many more inputs a leader may decide in this wake.
    fn room(&self, now: Time) -> usize {
        if !self.may_decide(now, self.has_free_answers) {
            return 0;
        }
        let wakes =
            if self.intake.is_overloaded(now) { OVERLOADED_WAKES_UNCOMMITTED } else { WAKES_UNCOMMITTED };
        let left =
            |uncommitted: &Uncommitted| (wakes * self.inputs_in_a_wake).saturating_sub(uncommitted.owed());
        self.uncommitted.as_ref().map_or(0, left).min(self.inputs_in_a_wake)
    }

    fn has_inputs_to_decide(&self, now: Time) -> bool {
        !self.intake.is_empty() && self.room(now) > 0
    }

    fn serve_intake(&mut self, now: Time) {
        let mut room = if self.intake.is_empty() { 0 } else { self.room(now) };
        let is_a_share = room == self.inputs_in_a_wake;
        let sealed = self.uncommitted.as_ref().map_or(self.state.sealed, |it| it.sealed);
        while let Some((gate, inputs)) = self.intake.take(now, sealed, room) {
            self.pace.note_work();
            room = room.saturating_sub(inputs.iter().map(|it| it.run().weight()).sum());
            self.decide(now, gate, inputs);
        }
        if is_a_share && !self.intake.is_empty() {
            self.pace.note_full_wake(now);
        }
    }

    fn warn_of_backlog(&mut self, now: Time, out: &mut Outbox<Job>) {
        let Some(uncommitted) = self.uncommitted.as_ref().filter(|_| now >= self.next_warning) else {
            return;
        };
        let is_slow = uncommitted.oldest_proposal().is_some_and(|proposed| now >= proposed + SLOW_COMMIT);
        let mut told = if is_slow { uncommitted.gates() } else { Default::default() };
        told.extend(self.intake.backlogged(now));
        if !told.is_empty() {
            self.next_warning = now + BACKLOGGED_AFTER;
            told.extend(self.layout.directors().filter(|_| self.intake.is_overloaded(now)));
            let gates = self.intake.backlogged(now).count() as u16;
            told.into_iter().for_each(|part| out.send(part, Backlogged { gates }));
        }
    }

    fn decide(&mut self, now: Time, gate: Address, mut inputs: Vec<Submitted>) {
        let timetable = self.timetable();
        let (Some(uncommitted), accounts) = (&mut self.uncommitted, &self.state.accounts) else { return };
        inputs.retain(|one| self.layout.shard_of(one.input.body) == self.id);
        let account_slots: Vec<_> = inputs.iter().map(|one| accounts.find(one.input.body)).collect();
        account_slots.iter().flatten().for_each(|&account_slot| prefetch(&accounts[account_slot]));
        self.quotas.prefetch(gate, inputs.iter().map(|one| one.input.body));
        // A third of a busy shard's inputs are copies, whose answers are in their accounts' latest pages.
        for (one, account_slot) in inputs.iter().zip(&account_slots) {
            let window = account_slot.map(|account_slot| &accounts[account_slot].answer_window);
            window.filter(|it| one.input.number <= it.highest).inspect(|it| it.prefetch());
        }
        let mut answers = Answers::default();
        let mut decided = Answers { singles: Vec::with_capacity(inputs.len()), ..Answers::default() };
        for (submitted, account_slot) in inputs.into_iter().zip(account_slots) {
            let (run, body) = (submitted.run(), submitted.input.body);
            let (account, fence) =
                (account_slot.map(|account_slot| &accounts[account_slot]), self.state.fence(body));
            let is_replaced = submitted.epoch < fence.epoch;
            // It is another session's number. Any answer could be taken for that session's.
            let is_anothers = |number| is_replaced != (number <= fence.last_input) && fence.epoch > Epoch(0);
            let logged = |number| match account {
                Some(known) => known.answer_window.answer(number),
                None => self.state.answer_to_stranger(body, number),
            };
            let decided_in_run = uncommitted.decided_in(run);
            let fate = |number: InputNumber| (logged(number), decided_in_run >> (number.0 - run.first.0) & 1);
            for (part, (logged, _)) in parts_of(run, fate) {
                let submitted = submitted.narrowed_to(part);
                let is_plain = part.and_next > 0 && !is_replaced && !is_anothers(part.first);
                if let Some(account) = account.filter(|_| is_plain) {
                    let has_quota = || self.quotas.take(now, gate, body, part.numbers().count());
                    if let Some(Answer::Refused(refusal @ (Refusal::Late | Refusal::Early))) = logged {
                        answers.runs.push(Run { is_early: refusal == Refusal::Early, ..part });
                        continue;
                    } else if logged.is_none() && uncommitted.decide_run(gate, submitted, account, has_quota)
                    {
                        continue;
                    }
                }
                for mut submitted in submitted.each() {
                    let number = submitted.input.number;
                    if is_anothers(number) || (account.is_none() && body > self.last_body) {
                        answers
                            .disowned
                            .extend((is_replaced && submitted.epoch == Epoch(0)).then_some((body, number)));
                        continue;
                    } else if is_replaced {
                        submitted.objection = Some(Refusal::Absent);
                    } else if submitted.objection.is_none() {
                        let is_far_ahead = submitted.tick > timetable.sealed + MOST_MOVING_AHEAD;
                        let is_early = match timetable.is_in_doubt(now, &submitted) {
                            true if is_far_ahead || timetable.has_just_restarted() => true,
                            true if logged.is_none() && !uncommitted.has_decided(body, number) => {
                                uncommitted.unscheduled.hold(now, gate, submitted);
                                continue;
                            }
                            _ => {
                                !timetable.has_judged(&submitted)
                                    || (is_far_ahead && submitted.input.intent.is_active())
                            }
                        };
                        submitted.objection = is_early.then_some(Refusal::Early);
                    }
                    // The floor may have risen past a number whose answer is on its way into the log.
                    match logged
                        .filter(|&it| it != Answer::TooOldToTell || !uncommitted.has_decided(body, number))
                    {
                        Some(answer) => answers.singles.push((body, number, answer)),
                        // While commits are slow a gate sends each input several times, and only the first is logged.
                        None if !uncommitted.has_decided(body, number)
                            && !self.quotas.take(now, gate, body, 1) => {}
                        None => decided.singles.extend(
                            uncommitted.decide(gate, submitted, account).map(|it| (body, number, it)),
                        ),
                    }
                }
            }
        }
        uncommitted.owe(gate, decided);
        self.repeats.add(now, gate, answers);
    }

    fn inquire(
        &mut self,
        now: Time,
        asker: Address,
        inquiry: Inquiry,
        log: &Consensus,
        out: &mut Outbox<Job>,
    ) {
        let is_passed_on = matches!(asker, Address::Log(Group::Shard(_), _));
        let Some(uncommitted) = &mut self.uncommitted else {
            let passes_on = inquiry.cut_off.is_some() && !is_passed_on && log.term_led().is_none();
            if let Some(leader) = log.leader().filter(|_| passes_on) {
                out.send(Address::Log(Group::Shard(self.id), leader), inquiry);
            }
            return;
        };
        let inquiry @ Inquiry { cut_off, .. } =
            Inquiry { cut_off: inquiry.cut_off.filter(|_| is_passed_on), ..inquiry };
        if !inquiry.missed.is_empty() {
            let missed = inquiry.missed.iter().map(|&body| (body, self.liveness.has_missed(now, body)));
            out.send(asker, Findings { missed: missed.collect(), cut_off, ..Findings::default() });
        }
        if !inquiry.close.is_empty() || !inquiry.fence.is_empty() {
            uncommitted.inquire(asker, inquiry, &self.state);
        }
    }

    fn timetable(&self) -> Timetable {
        let sealed = self.uncommitted.as_ref().map_or(self.state.sealed, |uncommitted| uncommitted.sealed);
        Timetable { schedule: self.schedule(), sealed: self.control_sealed.max(sealed) }
    }

    /// It comes before any seal, as the ticks that those inputs are for may be overdue.
    fn take_up_the_unscheduled(&mut self, now: Time) {
        let timetable = self.timetable();
        let Some(uncommitted) = &mut self.uncommitted else { return };
        for (gate, inputs) in uncommitted.unscheduled.release(now, timetable) {
            self.intake.add(now, gate, inputs);
        }
    }

    fn open_ticks(&self) -> Option<OpenTicks> {
        Some(OpenTicks { sealed: self.uncommitted.as_ref()?.sealed, control_sealed: self.control_sealed })
    }

    /// Decides the lapses that are due. Returns whether there were any.
    fn lapse_the_silent(&mut self, now: Time) -> bool {
        let (Some(open), Some(uncommitted)) = (self.open_ticks(), &mut self.uncommitted) else {
            return false;
        };
        let silent = self.liveness.scan(now, &self.state, open);
        for &(body, tick) in &silent {
            uncommitted.lapse(body, tick, &self.state);
        }
        !silent.is_empty()
    }

    /// Decides the late copies that need be held no longer, and the lapses. Returns whether there were any.
    fn lead(&mut self, now: Time) -> bool {
        let (schedule, has_lapses) = (self.schedule(), self.lapse_the_silent(now));
        let Some(uncommitted) = &mut self.uncommitted else { return false };
        let late = uncommitted.held.release(now, schedule, uncommitted.sealed);
        let any = has_lapses || !late.is_empty();
        late.into_iter().for_each(|(gate, inputs)| self.intake.add(now, gate, inputs));
        if any {
            self.serve_intake(now);
        }
        any
    }

    fn is_an_owner(&self, asker: Address) -> bool {
        let mut by_lot = self
            .control
            .cluster_state()
            .into_iter()
            .flat_map(|cluster_state| &cluster_state.assignment.by_lot);
        by_lot.any(|assigned| asker == Address::Sim(assigned.owner))
    }

    /// None while the world has not opened, or if it has other rules than this program.
    fn schedule(&self) -> Option<Schedule> {
        self.control
            .cluster_state()
            .filter(|cluster_state| cluster_state.rules == RULES_VERSION)
            .map(|cluster_state| cluster_state.schedule)
    }

    /// Proposes what is due, and returns when more will be.
    fn propose(&mut self, now: Time, log: &mut Consensus) -> Time {
        let (schedule, has_work) =
            (self.schedule(), self.has_inputs_to_decide(now) && !self.pace.is_slow(now));
        let last =
            self.control_sealed.min(log.has_room_through(now, self.control.cluster_state().map(|it| &**it)));
        let last = if self.liveness.holds_seals(now) { Tick::OPENING } else { last };
        let Some(uncommitted) = self.uncommitted.as_mut().filter(|_| log.may_propose()) else {
            return Time::NEVER;
        };
        // Never before the control group, so that no one clock can seal the future.
        let seal_at = |tick: Tick| match schedule {
            Some(schedule) if tick <= last => schedule.window_closes(tick) + GRACE,
            _ => Time::NEVER,
        };
        let mut due = uncommitted.sealed;
        while seal_at(due.next()) <= now {
            due = due.next();
        }
        // One that an election has already held up has less time to wait, or none.
        let has_time = due > uncommitted.sealed && now < seal_at(uncommitted.sealed.next()) + SEALED_WITHIN;
        let is_delayed = due > uncommitted.sealed && self.intake.delays_seal(now, has_work && has_time);
        if is_delayed {
            due = uncommitted.sealed;
        }
        let sync = log.disk_held_for(now);
        let batch_at = |last: Time| next_batch(last, seal_at(due.next()), sync);
        let may_batch = |uncommitted: &Uncommitted| {
            uncommitted.has_draft() && uncommitted.entries_in_flight() < MOST_IN_FLIGHT
        };
        // An entry is applied in one turn, so it must not grow beyond a turn's work.
        let is_full = uncommitted.work_in_draft() >= self.inputs_in_a_wake;
        if due > uncommitted.sealed
            || is_full
            || (!is_delayed && may_batch(uncommitted) && batch_at(self.last_batch) <= now)
        {
            if due > uncommitted.sealed {
                log.seals(now);
            }
            let waited = self.waits.take(now, due.since(uncommitted.sealed) as u32);
            uncommitted.propose(now, due, waited, |batch| {
                let index = log.applied_and_last().1 + 1;
                self.vetting.admit(index, batch, &self.state).expect("an entry was not proposed");
                log.propose(encode(batch))
            });
            self.last_batch = now;
        }
        if is_delayed {
            return now + AT_ONCE;
        }
        seal_at(due.next()).min(if may_batch(uncommitted) { batch_at(self.last_batch) } else { Time::NEVER })
    }

    /// Sends those for which no commit has come in time, or that would make its turn too long. Returns when more are due.
    fn send_repeats(&mut self, now: Time, out: &mut Outbox<Job>) -> Time {
        let patience = TICK / BATCHES_PER_TICK;
        if now >= self.repeats.due(patience) || self.repeats.weight() >= self.inputs_in_a_wake {
            self.repeats.send(out.messages.len(), out);
        }
        self.repeats.due(patience)
    }

    fn tell_progress(&mut self, now: Time, out: &mut Outbox<Job>) {
        self.next_progress = now + PROGRESS_EVERY;
        for replica in self.layout.replicas_of(Group::Control) {
            out.send(replica, Progress { sealed: self.state.sealed, now });
        }
    }
}

/// Cuts a run wherever the answer changes.
fn parts_of<T: PartialEq + Copy>(
    run: Run,
    answer: impl Fn(InputNumber) -> T,
) -> impl Iterator<Item = (Run, T)> {
    let mut numbers = run.numbers().map(move |number| (number, answer(number))).peekable();
    std::iter::from_fn(move || {
        let (first, answer) = numbers.next()?;
        let and_next = std::iter::from_fn(|| numbers.next_if(|next| next.1 == answer)).count() as u8;
        Some((Run { first, and_next, ..run }, answer))
    })
}

/// The first moment, a fair while after the `last` batch, that is a whole number of batches before `seal`.
fn next_batch(last: Time, seal: Time, sync: Duration) -> Time {
    // A disk on which syncs queue gets only as many as leave it idle for a quarter of the time, or every seal would wait.
    let affordable = (TICK * 3 / 4).as_micros() / sync.as_micros().max(1);
    let gap = TICK / (affordable as u32).clamp(1, BATCHES_PER_TICK);
    let earliest = last + gap / 2;
    if seal == Time::NEVER {
        return last + gap;
    }
    earliest + Duration::from_micros((seal.since(earliest).as_micros() % gap.as_micros()) as u64)
}

impl Machine for Shard {
    fn restore(&mut self, snapshot: &LogSnapshot) {
        self.state = ShardState::restore(snapshot);
        self.seals = Seals::default();
        self.seals.note(self.state.applied, self.state.sealed);
        self.pull_queue.stir();
    }

    fn apply(&mut self, entry: &Entry, out: &mut Outbox<Job>) {
        let before = self.state.sealed;
        self.state.apply(entry);
        if self.state.sealed > before {
            self.seals.note(self.state.applied, self.state.sealed);
            self.pull_queue.stir();
        }
        if let Some(uncommitted) = &mut self.uncommitted {
            before.next().through(self.state.sealed).for_each(|tick| out.note(Event::Sealed { tick }));
            let first = out.messages.len();
            uncommitted.committed(&self.state, out);
            self.repeats.send(first, out);
        } else if let Some(event) = Event::followed(before, self.state.sealed) {
            out.note(event);
        }
    }

    fn share_of_next_entry(&self) -> f32 {
        self.uncommitted.as_ref().map_or(0, Uncommitted::owed_for_oldest) as f32
            / self.inputs_in_a_wake as f32
    }

    fn share_of_answers(&self, now: Time) -> usize {
        let has_time = !self.stands_aside(now) && self.pace.may_answer(now, self.seal_due());
        if has_time { self.inputs_in_a_wake } else { 0 }
    }

    fn note_free_answers(&mut self, has_some: bool) {
        self.has_free_answers = has_some;
    }

    fn is_pressed(&self) -> bool {
        self.is_pressed
    }

    /// A slow leader's turn outlasts its heartbeat, so it is woken anyway.
    fn sent_share_of_answers(&mut self, now: Time, has_more: bool) -> bool {
        let goes_on = has_more && !self.pace.stays_slow(now);
        self.pace.note_work();
        if goes_on {
            self.pace.note_full_wake(now);
        }
        goes_on
    }

    fn sends(&mut self, now: Time, first: usize, out: &mut Outbox<Job>) {
        self.detours.copy_replies(now, first, out);
        (self.told_sealed, self.has_unread) = (self.state.sealed, false);
        let ends = self.pace.end_of_wake(now);
        self.is_pressed =
            ends >= self.seal_due() && (self.uncommitted.is_none() || !self.may_decide(ends, false));
    }

    fn set_leading(&mut self, leads: bool, _: &mut Outbox<Job>) {
        self.uncommitted = leads.then(|| Uncommitted::new(self.layout.shards, &self.state));
        (self.waits, self.vetting, self.next_progress) = Default::default();
    }

    fn handle(&mut self, now: Time, from: Address, message: Message, log: &Consensus, out: &mut Outbox<Job>) {
        match message {
            // The reserve is for seals. Their senders repeat them.
            Message::Submit(_) | Message::Detour(Detour::Inputs(..)) | Message::Inquiry(_)
                if log.lacks_space(now) => {}
            Message::Submit(submit) if let Address::Gate(gate) = from => {
                self.detours.hear_inputs(now, gate, &submit, out);
                self.submit(now, from, submit)
            }
            Message::MoreInputs(_) if let Address::Gate(gate) = from => {
                self.has_unread = true;
                self.detours.hear_of_more(now, gate);
            }
            Message::Unanswered(unanswered) if let Address::Gate(gate) = from => {
                self.detours.hear_unanswered(now, gate, unanswered)
            }
            Message::Detour(detour) => self.take_detour(now, from, detour, out),
            Message::PullInputs(pull) => {
                self.pull_queue.take(now, from, self.is_an_owner(from), pull, &self.state)
            }
            Message::PullPreview(pull) => self.previews.take(now, from, pull, self.schedule()),
            Message::Heard(heard) if let Address::Gate(gate) = from => {
                self.liveness.hear(now, from, &heard);
                self.detours.hear_report(now, gate, heard, out)
            }
            Message::Inquiry(inquiry) => self.inquire(now, from, inquiry, log, out),
            Message::Findings(findings @ Findings { cut_off: Some(asker), .. })
                if asker.0 < self.layout.replicas =>
            {
                out.send(Address::Log(Group::Control, asker), findings)
            }
            Message::ControlUpdate(control_update) => {
                let (version, sealed) = (control_update.version, control_update.sealed);
                self.last_body = self.last_body.max(control_update.last_body);
                self.control.hear(from, control_update);
                // By an older schedule, those ticks' windows might seem to have closed long ago.
                if self.control.cluster_state().is_some_and(|cluster_state| cluster_state.version >= version)
                {
                    self.control_sealed = self.control_sealed.max(sealed);
                }
                self.control.keep_from(Some(self.control_sealed.next()));
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, log: &mut Consensus, out: &mut Outbox<Job>) -> Time {
        self.pace.begin_wake(now);
        let follows = log.term_led().is_none();
        let would_be_overloaded = log.would_inherit_overload() || (follows && self.has_unread);
        if would_be_overloaded {
            self.pace.presume_slow(now);
            log.expect_overload();
        }
        log.set_overloaded(self.intake.is_overloaded(now) || self.pace.stays_slow(now));
        self.may_propose = log.may_propose();
        self.liveness.wake(now, self.schedule());
        if self.uncommitted.is_none() {
            self.liveness.watch_inputs(now, &self.state);
        }
        self.detours.wake(now, log.leader(), out);
        if self.open_ticks().is_some_and(|open| self.liveness.is_behind(now, open)) {
            self.lapse_the_silent(now);
        }
        self.take_over_or_stand_by(now, log);
        self.take_up_the_unscheduled(now);
        if self.pace.is_slow(now) {
            self.propose(now, log);
        }
        self.serve_intake(now);
        let has_nothing_waiting =
            self.intake.is_empty() && self.after_overdue_seals.is_empty() && !self.has_unread;
        if has_nothing_waiting && (self.uncommitted.is_some() || (follows && !would_be_overloaded)) {
            self.pace.note_caught_up();
        }
        self.intake.tidy(now, self.uncommitted.as_ref().map(|it| it.sealed));
        self.warn_of_backlog(now, out);
        self.quotas.tidy(now);
        log.may_seal(self.control_sealed);
        // Followers serve only seals. Half of the grace allows for their clocks.
        let closes = self.schedule().map(|schedule| schedule.window_closes(self.state.sealed.next()));
        log.set_commit_awaited(closes.is_none_or(|closes| now >= closes + GRACE / 2));
        let mut due = self.propose(now, log);
        if self.lead(now) {
            due = self.propose(now, log);
        }
        if !self.intake.is_delaying_a_seal() || self.uncommitted.is_none() {
            for (gate, inputs) in std::mem::take(&mut self.after_overdue_seals) {
                self.submit(now, gate, Submit { inputs });
            }
        }
        due = due.min(self.send_repeats(now, out));
        if self.has_inputs_to_decide(now) || self.pace.is_being_timed() {
            log.end_long_turn(now);
            due = due.min(now + AT_ONCE);
        } else if self.uncommitted.is_some() {
            due = due.min(self.liveness.next_scan());
        }
        if log.is_trusted() {
            due = due.min(self.pull_queue.serve(now, &self.state, log, out));
        }
        // A leader that is short of time spends it on inputs and seals.
        let is_short_of_time = self.pace.is_slow(now) || self.intake.is_overloaded(now);
        if log.is_trusted() && !(is_short_of_time && self.uncommitted.is_some()) {
            let (timetable, state) = (self.timetable(), &self.state);
            let unlogged = || match &self.uncommitted {
                Some(uncommitted) => Unlogged::Accepted(uncommitted),
                None => Unlogged::Undecided(self.standby.undecided(state), timetable),
            };
            due = due.min(self.previews.serve(now, state, unlogged, out));
        } else {
            self.previews.refuse();
        }
        // The world opens once every shard has told its progress.
        if log.is_founded() || (log.is_trusted() && self.knows_of_world()) {
            // Followers too, or one broken link between two leaders would stop the show.
            if now >= self.next_progress {
                self.tell_progress(now, out);
            }
            due = due.min(self.next_progress);
        }
        if let Some(cluster_state) = self.control.cluster_state() {
            let needed = cluster_state.kept.tick.min(cluster_state.archived).min(self.state.sealed);
            self.state.release_before(needed - TICKS_PER_SECOND);
        }
        self.control.wake(now, out);
        due.min(self.control.next_wake())
    }

    /// Final ticks and checkpoints prove nothing: those of a venue with no body of this shard do not wait for it.
    fn is_behind_the_world(&self) -> bool {
        self.control_sealed > self.state.sealed + NEVER_AHEAD_BY
            || self
                .control
                .cluster_state()
                .is_some_and(|cluster_state| cluster_state.archived > self.state.sealed)
    }

    fn milestone(&self) -> LogEnd {
        self.seals.last()
    }

    fn seals(&self) -> Option<&Seals> {
        Some(&self.seals)
    }

    fn knows_of_world(&self) -> bool {
        self.state.sealed > Tick::OPENING || self.control.cluster_state().is_some()
    }

    fn take_snapshot(&mut self) -> Option<LogSnapshot> {
        self.state.bookmarks.take_snapshot(self.control.cluster_state()?)
    }
}

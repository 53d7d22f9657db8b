//! The end of a generation, as its object store has it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quayside_cluster::protocol::calls::{Action, CallRecord};
use quayside_cluster::protocol::history::{Link, SEGMENT_TICKS};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_log::{Legacy, MOST_JOINS_IN_A_TICK, Residents};
use quayside_wire::{Schedule, Time};
use quayside_world::{BodyId, InputNumber, TICKS_PER_SECOND, Tick};

use super::answers::{ANSWERED_TICKS, last_entries, note_answers};
use super::origin::origin;
use super::register::Register;
use super::{Derivation, Ending, Findings, arithmetic};
use crate::archive::abridged::put_back;
use crate::archive::{
    Entry, Header, History, HistoryError, Hole, Kind, Shortfall, Stretch, Traces, unless_lost,
};

/// A body may have had inputs that were never stored. This is three days' worth.
const SKIPPED_INPUT_NUMBERS: u32 = 1 << 24;
/// The lost cluster may have gone on beyond what it stored. No clock is trusted to say how far, so every restore leaves it
/// thirty days' worth.
pub(crate) const SKIPPED_TICKS: u64 = 30 * DAY.as_secs() * TICKS_PER_SECOND;
/// So may a world that was restored from this store before, which leaves no mark in it. So more are skipped, faster than
/// any world can have used them.
const SKIPPED_TICKS_A_SECOND: u64 = 10 * TICKS_PER_SECOND;
/// More than the lost cluster can have given out in the four seconds that a restore usually loses. So those stay unused,
/// even for a program that knows bodies by their ids alone. Beyond that only the cluster's name tells two bodies apart.
const SKIPPED_BODY_IDS: u32 = 1 << 16;
const _: () = assert!(SKIPPED_BODY_IDS as u64 > 4 * TICKS_PER_SECOND * MOST_JOINS_IN_A_TICK as u64);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// A history's latest generation, read as far as it can be.
pub struct Archived {
    pub stretch: Stretch,
    register: Register,
    last: Tick,
    link: Link,
    /// Oldest first, each with whether it has inputs. Those are read again, as a large crowd's would take gigabytes.
    latest_ticks: VecDeque<(Tick, bool)>,
    /// What is wrong with the history just after `last`, unless it simply ends.
    flaw: Option<String>,
    /// The first thing that is wrong with it before a checkpoint, from which it was read on.
    passed_over: Option<String>,
    /// Where no checkpoint had a register to make up for what was passed over. The events of these ticks are lost.
    gaps: Vec<Hole>,
    /// The calls after `last` that the register has all the same.
    salvaged: Vec<CallRecord>,
    /// All the calls after `last` that sound files record.
    later_calls: Vec<CallRecord>,
    shortfall: Option<Shortfall>,
}

/// A sound checkpoint of history that has its register.
struct Foothold {
    tick: Tick,
    header: Header,
    residents: Residents,
    schedule: Schedule,
}

impl Archived {
    /// Last segments that may be lost are a hole like any other. An upload that is known to be unfinished is none: its ticks
    /// were never stored, and to go on from its checkpoint would leave a history that cannot be replayed.
    pub fn open(history: &History) -> Result<Archived, HistoryError> {
        let traces = Traces::of(history)?;
        let mut archived = Archived::latest(history)?;
        archived.shortfall = traces.beyond(&archived.stretch, history)?;
        if let Some(loss) = archived.shortfall.as_ref().filter(|it| !it.is_unfinished) {
            archived.stretch.last = loss.reached;
        }
        Ok(archived)
    }

    /// Finds the latest generation, by its checkpoints if its opening is lost.
    fn latest(history: &History) -> Result<Archived, HistoryError> {
        let last_of = |kind| history.ticks(kind).map(|all| all.last().map_or(Tick::OPENING, |it| it.0));
        let opened = last_of(Kind::Opening)?;
        let (last, named) = (last_of(Kind::Segment)?.max(opened), history.last_stretch());
        let mut newest = foothold(history, checkpoints(history, opened, last)?.rev(), None)?;
        if newest.is_none() && named.as_ref().is_err_and(HistoryError::is_in_the_history) {
            // Checkpoints may be all that is left.
            newest = foothold(history, checkpoints(history, last, Tick(u64::MAX))?.rev(), None)?;
        }
        let last = newest.as_ref().map_or(last, |it| it.tick.max(last));
        let (why, newest) = match (named, newest) {
            (Err(error), Some(newest)) if error.is_in_the_history() => (error, newest),
            (Ok(stretch), Some(newest)) if follows(&newest.header, &stretch.header) => {
                (no_opening(&newest.header), newest)
            }
            (stretch, _) => return Archived::at_start_of(stretch?).or_its_successor(history, last),
        };
        let stretch = history.stretch_without_opening(newest.header.clone(), last)?;
        let first = foothold(history, checkpoints(history, opened, last)?, Some(&stretch.header))?;
        let mut archived = Archived { passed_over: Some(why.to_string()), ..Archived::at_start_of(stretch) };
        archived.step_to(history, first.unwrap_or(newest))?;
        Ok(archived)
    }

    /// A young generation that has lost its opening may have only abridged checkpoints. This one has what they lack.
    fn or_its_successor(mut self, history: &History, last: Tick) -> Result<Archived, HistoryError> {
        let mut stored = checkpoints(history, self.last, last)?.rev().map(|it| history.stored_register(it));
        let newest = stored.find_map(Result::transpose).transpose()?.map(|(header, _)| header);
        let Some(header) = newest.filter(|it| follows(it, &self.stretch.header)) else { return Ok(self) };
        self.read(history)?;
        let mut next = Archived {
            passed_over: Some(no_opening(&header).to_string()),
            register: self.register,
            last: self.last,
            gaps: self.gaps,
            ..Archived::at_start_of(history.stretch_without_opening(header, last)?)
        };
        next.step_to_abridged(history)?;
        Ok(next)
    }

    fn at_start_of(stretch: Stretch) -> Archived {
        let (register, (last, link)) = (Register::at_start_of(&stretch), stretch.start);
        Archived {
            stretch,
            register,
            last,
            link,
            latest_ticks: VecDeque::new(),
            flaw: None,
            passed_over: None,
            gaps: Vec::new(),
            salvaged: Vec::new(),
            later_calls: Vec::new(),
            shortfall: None,
        }
    }

    pub fn residents(&self) -> &Residents {
        &self.register.residents
    }

    /// Follows the segments. Where one is lost or damaged it goes on from the next sound checkpoint, if there is one.
    pub fn read(&mut self, history: &History) -> Result<(), HistoryError> {
        let stretch = self.stretch.clone();
        let next_foothold =
            |from| foothold(history, checkpoints(history, from, stretch.last)?, Some(&stretch.header));
        // An opening lacks the record of calls. The checkpoint beside it has that.
        match stretch.opening.as_ref().map(|it| next_foothold(it.tick)).transpose()? {
            Some(Some(first)) => {
                // If that is a later checkpoint, the inputs before it may still be owed their answers.
                let mut up_to_it = stretch.clone();
                up_to_it.last = first.tick;
                unless_lost(self.follow(history, &up_to_it))?;
                self.step_to(history, first)?;
            }
            Some(None) => _ = unless_lost(self.inherit(history))?,
            None => {}
        }
        while let Err(error) = self.follow(history, &stretch) {
            let goes_on = match error {
                _ if !error.is_in_the_history() => return Err(error),
                // What follows a fork is not this history.
                HistoryError::Fork(_) => false,
                _ => match next_foothold(self.last.next())? {
                    Some(next) => {
                        self.step_to(history, next)?;
                        true
                    }
                    None => self.step_to_abridged(history)? || self.leave_a_gap(history)?,
                },
            };
            if !goes_on {
                self.flaw = Some(error.to_string());
                if !matches!(error, HistoryError::Fork(_)) {
                    self.salvage(history)?;
                }
                return if self.last > Tick::OPENING { Ok(()) } else { Err(error) };
            }
            self.passed_over.get_or_insert(error.to_string());
        }
        if let Some(shortfall) = self.shortfall.as_ref().filter(|it| it.reached > self.last) {
            self.flaw = Some(shortfall.to_string());
            self.salvage(history)?;
        }
        Ok(())
    }

    /// For a generation that has no sound checkpoint.
    fn inherit(&mut self, history: &History) -> Result<(), HistoryError> {
        let earlier = history.stretches()?.into_iter().rfind(|it| it.start.0 < self.stretch.start.0);
        if let Some(mut earlier) = earlier.filter(Stretch::is_replayable).map(Archived::at_start_of) {
            earlier.read(history)?;
            self.register = Register::opened_after(earlier.register.residents, &self.stretch);
        }
        Ok(())
    }

    /// The last tick before the first that is known to have been stored, and that the world will lack. None if there is no such.
    pub fn loses_after(&self) -> Option<Tick> {
        let is_unfinished =
            self.last >= self.stretch.last && self.shortfall.as_ref().is_some_and(|it| it.is_unfinished);
        let at_the_end = (self.flaw.is_some() && !is_unfinished).then_some(self.last);
        self.gaps.first().map(|it| it.after).or(at_the_end)
    }

    /// When the last tick was, by the venue's clock.
    pub fn ended_at(&self) -> Option<Time> {
        self.register.schedule.map(|it| it.start_of(self.last))
    }

    /// Bodies cannot be stepped past lost inputs. But a ban, say, holds whatever came before it.
    fn salvage(&mut self, history: &History) -> Result<(), HistoryError> {
        let later = self.register_beyond_the_end(history)?;
        let recorded = later.iter().flat_map(|it| &it.calls).filter(|call| call.tick > self.last);
        let mut recorded = VecDeque::from_iter(recorded.cloned());
        let (mut reached, stretch) = (self.last, self.stretch.clone());
        for (tick, _) in history.segments()? {
            if tick <= reached {
                continue;
            }
            for read in history.follow(&stretch, tick - SEGMENT_TICKS) {
                let entries = match read {
                    Ok((segment, _)) => segment.entries,
                    Err(HistoryError::Fork(_)) => return Ok(()),
                    Err(error) if error.is_in_the_history() => break,
                    Err(error) => return Err(error),
                };
                for Entry { tick_events, .. } in entries {
                    reached = tick_events.tick;
                    let due = recorded.drain(..recorded.partition_point(|call| call.tick <= reached));
                    self.salvage_calls(due.filter(|call| call.tick < reached));
                    self.salvage_tick(&tick_events);
                }
            }
        }
        self.salvage_calls(recorded);
        if let Some(Residents { ticket_keys, known_keys, last_body, is_off_air, .. }) = later {
            let so_far = std::mem::take(&mut self.register.residents);
            self.register.residents = Residents { ticket_keys, known_keys, last_body, is_off_air, ..so_far };
        }
        Ok(())
    }

    fn salvage_calls(&mut self, calls: impl IntoIterator<Item = CallRecord>) {
        for call in calls {
            let tick_events = TickEvents { tick: call.tick, calls: vec![call], ..TickEvents::default() };
            self.salvage_tick(&tick_events);
        }
    }

    fn salvage_tick(&mut self, tick_events: &TickEvents) {
        self.later_calls.extend_from_slice(&tick_events.calls);
        self.salvaged.extend(self.register.residents.salvage(tick_events));
    }

    /// Takes those of these calls that restrict anybody, or that take back such a one. They are known from outside the chain of
    /// segments, so later ones may be unknown, and nothing else may be opened up on their word.
    pub fn keep_restrictions(&mut self, mut calls: Vec<CallRecord>) {
        calls.retain(|call| {
            call.tick > self.last && call.refused.is_none() && !self.later_calls.contains(call)
        });
        calls.sort_by_key(|call| call.tick);
        let were_closed = self.residents().doors_closed;
        for in_one_tick in calls.chunk_by(|one, other| one.tick == other.tick) {
            let Residents { banned, stewards, .. } = self.residents();
            let is_banned_here = |player| {
                in_one_tick
                    .iter()
                    .any(|it| matches!(it.action, Action::Ban { player: theirs, .. } if theirs == player))
            };
            let is_kept = |call: &CallRecord| match call.action {
                _ if self
                    .salvaged
                    .iter()
                    .any(|it| it.tick > call.tick && call.action.would_undo(&it.action)) =>
                {
                    false
                }
                Action::Unban { player } => {
                    banned.get(&player).map_or(is_banned_here(player), |it| it.tick > self.last)
                }
                // That ends the old token.
                Action::Appoint { ref name, .. } => stewards.contains_key(name),
                Action::Doors { closed } => closed || !were_closed,
                Action::Remove { .. } | Action::Ban { .. } | Action::Dismiss { .. } => true,
                Action::TicketKeys(_) | Action::KeyInFile(_) => true,
                _ => call.action.goes_off_air(),
            };
            let mut kept = TickEvents { tick: in_one_tick[0].tick, ..TickEvents::default() };
            for call in in_one_tick.iter().filter(|call| is_kept(call)) {
                kept.calls.extend((!kept.calls.contains(call)).then(|| call.clone()));
            }
            self.salvaged.extend(self.register.residents.salvage(&kept));
        }
        self.salvaged.sort_by_key(|call| call.tick);
    }

    /// The calls after `after` that took effect and are not `kept`, by the store and by those that are known from `elsewhere`.
    pub fn undone(&self, after: Tick, kept: &[CallRecord], elsewhere: Vec<CallRecord>) -> Vec<CallRecord> {
        let mut undone = Vec::new();
        for call in self.later_calls.iter().cloned().chain(elsewhere) {
            let has_effect =
                call.refused.is_none() && !matches!(call.action, Action::KeyInFile(_) | Action::Note(_));
            if call.tick > after && has_effect && !kept.contains(&call) && !undone.contains(&call) {
                undone.push(call);
            }
        }
        undone.sort_by_key(|call| call.tick);
        undone
    }

    /// That of the newest sound checkpoint which no segment reaches. It has the record of calls.
    fn register_beyond_the_end(&self, history: &History) -> Result<Option<Residents>, HistoryError> {
        let ticks = self.shortfall.iter().flat_map(|it| &it.checkpoints).filter(|&&tick| tick > self.last);
        let newest = ticks.rev().find_map(|&tick| history.stored_register(tick).transpose()).transpose()?;
        Ok(newest.map(|(_, (residents, _))| residents))
    }

    /// No checkpoint can be completed from others. The next still has the latest bans, and what has been followed has the oldest.
    fn step_to_abridged(&mut self, history: &History) -> Result<bool, HistoryError> {
        let ours = (self.stretch.header.world, self.stretch.header.generation);
        for tick in checkpoints(history, self.last.next(), self.stretch.last)? {
            if let Some((header, (residents, schedule))) = history.stored_register(tick)?
                && (header.world, header.generation) == ours
            {
                let through = residents.left_out.map(|it| it.through).filter(|&it| it > self.last);
                self.gaps.extend(through.map(|through| Hole { after: self.last, through }));
                let residents = put_back(residents, self.residents().clone());
                self.step_to(history, Foothold { tick, header, residents, schedule })?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Build e83258b stored no registers. If a later checkpoint has the bodies, the rest is followed on from the next
    /// segment, so that only the events of the damaged ticks are lost.
    fn leave_a_gap(&mut self, history: &History) -> Result<bool, HistoryError> {
        let mut stored = history.segments()?.into_iter().map(|(tick, _)| tick);
        let Some(next) = stored.find(|&tick| tick > self.last) else { return Ok(false) };
        let through = if next - SEGMENT_TICKS > self.last { next - SEGMENT_TICKS } else { next };
        let ours = (self.stretch.header.world, self.stretch.header.generation);
        for tick in checkpoints(history, through, self.stretch.last)?.rev() {
            let header = history
                .read(Kind::Checkpoint, tick, |file| file.full_checkpoint().map(|_| file.header.clone()));
            match header {
                Ok(header) if (header.world, header.generation) == ours => {
                    let after =
                        self.gaps.pop_if(|it| it.through == self.last).map_or(self.last, |it| it.after);
                    self.gaps.push(Hole { after, through });
                    self.register.residents.programme.skip_to(through);
                    (self.last, self.link) = (through, link_of(history, through)?);
                    return Ok(true);
                }
                Err(error) if !error.is_in_the_history() => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    fn follow(&mut self, history: &History, stretch: &Stretch) -> Result<(), HistoryError> {
        for read in history.follow(stretch, self.last) {
            let (segment, link) = read?;
            for entry in segment.entries {
                self.register.follow(&entry.tick_events);
                self.last = entry.tick_events.tick;
                self.latest_ticks.push_back((self.last, !entry.inputs.is_empty()));
            }
            self.latest_ticks.drain(..self.latest_ticks.len().saturating_sub(ANSWERED_TICKS as usize));
            self.link = link;
        }
        Ok(())
    }

    fn step_to(
        &mut self,
        history: &History,
        Foothold { tick, residents, schedule, .. }: Foothold,
    ) -> Result<(), HistoryError> {
        if tick > self.last {
            self.link = link_of(history, tick)?;
        }
        (self.last, self.register.residents, self.register.schedule) = (tick, residents, Some(schedule));
        Ok(())
    }

    /// Gives `take` the ticks whose answers are owed, oldest first. If this stretch is short, it had inherited some.
    fn answered(&self, history: &History, mut take: impl FnMut(Entry)) -> Result<(), HistoryError> {
        let wanted = ANSWERED_TICKS.saturating_sub(self.last.since(self.stretch.start.0));
        let stretches =
            if wanted > 0 { unless_lost(history.stretches())?.unwrap_or_default() } else { Vec::new() };
        if let Some((_, earlier)) = stretches.split_last() {
            last_entries(history, &stretches[0], earlier, wanted, &mut take)?;
        }
        let ticks = BTreeSet::from_iter(self.latest_ticks.iter().filter(|it| it.1).map(|it| it.0));
        for last in BTreeSet::from_iter(ticks.iter().map(|tick| tick.0.next_multiple_of(SEGMENT_TICKS))) {
            let entries = history.segment(Tick(last))?.entries.into_iter();
            entries.filter(|it| ticks.contains(&it.tick_events.tick)).for_each(&mut take);
        }
        Ok(())
    }

    /// Also tells whether they are an earlier restore's.
    pub fn findings(&self, history: &History) -> Result<(Findings, bool), HistoryError> {
        let own = Findings {
            whole_through: self.last,
            flaw: self.flaw.clone(),
            last_stored: self.shortfall.as_ref().map_or(self.stretch.last, |it| it.reached),
            passed_over: self.passed_over.clone(),
            gaps: self.gaps.clone(),
            salvaged: self.salvaged.clone(),
            ..Findings::default()
        };
        match history.read(Kind::Checkpoint, self.last, |file| file.after_register(super::FINDINGS)) {
            Ok(Some(earlier)) => Ok((own.after(earlier), true)),
            Err(error) if !error.is_in_the_history() => Err(error),
            // The ticks that an opening skips never happened.
            _ => {
                let opening = self.stretch.opening.as_ref().filter(|it| it.tick == self.last);
                Ok((Findings { whole_through: opening.map_or(self.last, |it| it.after.0), ..own }, false))
            }
        }
    }

    /// It grows with `now` alone, whatever the store has been given meanwhile.
    fn horizon(&self, history: &History, now: Time) -> Result<Tick, HistoryError> {
        let (stretches, _) = unless_lost(history.readable_stretches())?.unwrap_or_default();
        let by_its_origin =
            origin(history, &stretches)?.map(|it| it.tick + skipped_ticks(Some(it.starts), now));
        Ok(self.least_horizon(now).max(by_its_origin.unwrap_or_default()))
    }

    /// The highest generation, and the last tick, that any branch of any copy can have used, or a restore from one. It is the same
    /// whichever branch is restored, so a later restore starts beyond an earlier one here too.
    fn beyond_all_branches(history: &History, now: Time) -> Result<(u32, Tick), HistoryError> {
        let (mut generation, mut horizon) = (0, Tick::OPENING);
        for copy in history.copies() {
            if !copy.has_branches()? {
                continue;
            }
            let tree = copy.tree()?;
            let named = tree
                .branches
                .iter()
                .map(|it| it.generation)
                .chain(tree.pointer.iter().map(|it| it.generation));
            generation = named.fold(generation, Ord::max);
            for view in tree.lines().iter().map(|line| copy.along(line).passing_over_withheld_files()) {
                horizon = horizon.max(view.end()? + SKIPPED_TICKS);
                match Archived::at_last_checkpoint(&view).and_then(|it| Ok((it.horizon(&view, now)?, it))) {
                    Ok((its, archived)) => {
                        (generation, horizon) =
                            (generation.max(archived.stretch.header.generation), horizon.max(its));
                    }
                    // A trial must not be able to block the restore of the real history.
                    Err(error) if error.is_in_the_history() || matches!(error, HistoryError::Newer(..)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok((generation, horizon))
    }

    /// Enough for a horizon, without a read of every segment.
    fn at_last_checkpoint(history: &History) -> Result<Archived, HistoryError> {
        let mut archived = Archived::latest(history)?;
        let ticks = checkpoints(history, archived.last, archived.stretch.last)?.rev();
        if let Some(newest) = foothold(history, ticks, Some(&archived.stretch.header))? {
            archived.step_to(history, newest)?;
        }
        Ok(archived)
    }

    /// As if this generation were the first, and had never stopped. It counts if the origin is lost, or its clock was ahead.
    fn least_horizon(&self, now: Time) -> Tick {
        let Stretch { header, start, opening, last, .. } = &self.stretch;
        let opened = match opening {
            Some(opening) => {
                opening.pruned.as_ref().and_then(|it| it.spans.last()).map_or(start.0, |it| it.1)
            }
            // Its opening is lost, and the ticks that were skipped before that must not count.
            None if header.generation > 1 => self.last,
            None => start.0,
        };
        let for_played = self.last.since(opened) * (SKIPPED_TICKS_A_SECOND / TICKS_PER_SECOND - 1);
        *last + for_played + skipped_ticks(self.ended_at(), now)
    }

    pub fn ending(&self, history: &History, now: Time) -> anyhow::Result<Ending> {
        let (derivation, last_ticks) = Derivation::in_history(history, &self.stretch, self.last)?;
        let replayer = arithmetic::checked(|| derivation.replay(&self.stretch.header, &last_ticks))?;
        let (last, mut residents) = (self.last, self.residents().clone());
        // Only an opening that a prune by build e83258b stored can still have such players.
        residents.players.retain(|_, player| !residents.banned.contains_key(player));

        let mut legacy = Legacy::default();
        let mut entries = Vec::new();
        self.answered(history, |entry| {
            entries.push(entry);
            if entries.len() as u64 == SEGMENT_TICKS {
                note_answers(&std::mem::take(&mut entries), &residents, &mut legacy);
            }
        })?;
        note_answers(&entries, &residents, &mut legacy);
        for body in replayer.world().bodies() {
            let doubted = body.last_input().0.saturating_add(SKIPPED_INPUT_NUMBERS);
            legacy.answered.doubt_through(body.id, InputNumber(doubted));
        }

        // Some may have joined in a gap.
        let last_body =
            replayer.world().bodies().iter().map(|body| body.id).fold(residents.last_body, Ord::max);
        residents.last_body = BodyId(last_body.0.saturating_add(SKIPPED_BODY_IDS));
        let (generation, horizon) = Archived::beyond_all_branches(history, now)?;
        Ok(Ending {
            derivation,
            last_ticks,
            replayer,
            residents,
            legacy,
            header: self.stretch.header.clone(),
            link: self.link,
            horizon: self.horizon(history, now)?.max(horizon),
            highest_generation: generation,
            account: format!("restored from a history that went up to tick {last}; what came after is lost."),
        })
    }
}

/// How many ticks are passed over, for a history that `ended` then by the venue's clock. That grows with `now`, so that
/// of two restores from one store the later starts beyond the earlier.
fn skipped_ticks(ended: Option<Time>, now: Time) -> u64 {
    let (ended, day) = (ended.unwrap_or(Time::NEVER), DAY.as_secs_f64());
    // It grows just as evenly if a clock is wrong, and history ends in the future.
    let seconds = day + now.since(ended).as_secs_f64() - ended.since(now).as_secs_f64() % day;
    SKIPPED_TICKS + (seconds * SKIPPED_TICKS_A_SECOND as f64) as u64
}

fn follows(header: &Header, earlier: &Header) -> bool {
    header.world == earlier.world && header.generation > earlier.generation
}

fn no_opening(header: &Header) -> HistoryError {
    HistoryError::Hole(format!("the opening of generation {}", header.generation))
}

fn link_of(history: &History, segment: Tick) -> Result<Link, HistoryError> {
    Ok(unless_lost(history.read(Kind::Segment, segment, |file| Ok(file.link())))?.unwrap_or_default())
}

fn checkpoints(
    history: &History,
    first: Tick,
    last: Tick,
) -> Result<impl DoubleEndedIterator<Item = Tick>, HistoryError> {
    let ticks = history.checkpoints()?.into_iter().map(|(tick, _)| tick);
    Ok(ticks.filter(move |tick| (first..=last).contains(tick)))
}

/// The first among these ticks, of any generation or of that with this header.
fn foothold(
    history: &History,
    ticks: impl Iterator<Item = Tick>,
    of: Option<&Header>,
) -> Result<Option<Foothold>, HistoryError> {
    for tick in ticks {
        if let Some((header, residents, schedule)) = history.register(tick)?
            && of.is_none_or(|it| (it.world, it.generation) == (header.world, header.generation))
        {
            return Ok(Some(Foothold { tick, header, residents, schedule }));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::path::{Path, PathBuf};

    use quayside_cluster::protocol::calls::{CallId, OPERATOR, TokenHash};
    use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
    use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Head};
    use quayside_host::files::{Access, File, FileSystem, Files};
    use quayside_log::stored::REGISTER;
    use quayside_world::{Digest, Input, Intent, RULES_VERSION, Venue};

    use super::*;
    use crate::archive::{FolderStore, Opening, Segment, StoredFile};
    use crate::generation::prune;

    const ENDED: Time = Time(1 << 51);

    /// Ten seconds more, with an input in each tick that is numbered as the tick is.
    fn play(history: &History, head: &mut Head) {
        play_with(history, head, true);
    }

    fn play_with(history: &History, head: &mut Head, has_inputs: bool) {
        play_as(history, head, has_inputs, |_| {});
    }

    fn play_as(history: &History, head: &mut Head, has_inputs: bool, edit: impl Fn(&mut TickEvents)) {
        let header = Header { rules: RULES_VERSION, ..Header::default() };
        let entry = |tick: Tick| {
            let schedule = Some(Schedule { tick: Tick(1), starts: Time(1) });
            let announced = vec![(tick - 1, Digest::default())];
            let input =
                Input { body: BodyId(1), number: InputNumber(tick.0 as u32), intent: Intent::default() };
            let mut tick_events = TickEvents { tick, schedule, announced, ..TickEvents::default() };
            edit(&mut tick_events);
            Entry { tick_events: tick_events.into(), inputs: Vec::from_iter(has_inputs.then_some(input)) }
        };
        for _ in 0..HISTORY_CHECKPOINT_EVERY / SEGMENT_TICKS {
            let entries = head.stored().next().through(head.stored() + SEGMENT_TICKS).map(entry).collect();
            let (file, next) = StoredFile::segment(&header, *head, &Segment { entries });
            history.put(&[file]).unwrap();
            *head = next;
        }
        let checkpoint = Checkpoint { tick: head.stored(), ..Checkpoint::opening(Venue::plaza()) }.into();
        history
            .put(&[StoredFile::checkpoint(&header, &FullCheckpoint { checkpoint, lots: Vec::new() }, &[])])
            .unwrap();
    }

    #[test]
    fn a_restore_knows_the_last_minutes_inputs_however_close_and_however_often_history_was_pruned() {
        for pruned_every in [1, 3, 12] {
            let folder = tempfile::tempdir().unwrap();
            let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
            play(&history, &mut head);
            for _ in 0..12 / pruned_every {
                (0..pruned_every).for_each(|_| play(&history, &mut head));
                let (cut, last) = (prune(&history, Time::NEVER, None).unwrap().begins_after, head.stored());
                assert_eq!(cut, last - HISTORY_CHECKPOINT_EVERY);

                let mut archived = Archived::open(&history).unwrap();
                archived.read(&history).unwrap();
                let mut entries = Vec::new();
                archived.answered(&history, |entry| entries.push(entry)).unwrap();
                let known =
                    Vec::from_iter(entries.iter().map(|it| (it.tick_events.tick, it.inputs[0].number)));
                let owed = (last - 60 * TICKS_PER_SECOND).next().through(last);
                assert!(known.ends_with(&Vec::from_iter(owed.map(|it| (it, InputNumber(it.0 as u32))))));
                assert!(known.len() as u64 <= 80 * TICKS_PER_SECOND);
            }

            (0..7).for_each(|_| play(&history, &mut head));
            prune(&history, Time::default(), None).unwrap();
            assert_eq!(history.ticks(Kind::Inputs).unwrap(), []);
        }
    }

    #[test]
    fn inputs_that_were_set_aside_go_once_they_are_old_though_every_prune_cuts_close() {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        (0..2).for_each(|_| play(&history, &mut head));
        prune(&history, Time::NEVER, None).unwrap();
        assert_ne!(history.ticks(Kind::Inputs).unwrap(), []);
        for _ in 0..9 {
            play_with(&history, &mut head, false);
            prune(&history, Time::NEVER, None).unwrap();
        }
        assert_eq!(history.ticks(Kind::Inputs).unwrap(), []);
    }

    /// It creates no file for whose path this is true.
    struct FullIf<F>(F, Files);

    impl<F: Fn(&Path) -> bool + Send + Sync> FileSystem for FullIf<F> {
        fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
            if access == Access::Create && (self.0)(path) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.1.system().open(path, access)
        }

        fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
            self.1.system().rename(from, to)
        }

        fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
            self.1.system().link(from, to)
        }

        fn remove(&self, path: &Path) -> io::Result<()> {
            self.1.system().remove(path)
        }

        fn create_dir(&self, path: &Path) -> io::Result<()> {
            self.1.system().create_dir(path)
        }

        fn sync_dir(&self, path: &Path) -> io::Result<()> {
            self.1.system().sync_dir(path)
        }
    }

    /// Until this file has been deleted, it takes none in this folder.
    fn full_with(file: PathBuf, folder: PathBuf, under: Files) -> impl FileSystem {
        FullIf(move |path: &Path| file.exists() && path.starts_with(&folder), under)
    }

    /// It takes no more than so many files in this folder.
    fn has_room_for(most: usize, folder: PathBuf, under: Files) -> impl FileSystem {
        FullIf(move |_: &Path| files_in(&folder) >= most, under)
    }

    fn files_in(folder: &Path) -> usize {
        let paths = Files::real().list(folder).unwrap();
        paths.iter().map(|path| if path.is_dir() { files_in(path) } else { 1 }).sum()
    }

    #[test]
    fn a_store_that_is_full_can_be_pruned() {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        (0..4).for_each(|_| play(&history, &mut head));
        let oldest = folder.path().join(Kind::Checkpoint.name(Tick(HISTORY_CHECKPOINT_EVERY)));
        let full = FolderStore::open(
            Files::over(full_with(oldest, folder.path().into(), Files::real())),
            folder.path(),
        )
        .unwrap();
        let pruned = prune(&History::over_folder(full).unwrap(), Time::NEVER, None).unwrap();
        assert_eq!(pruned.begins_after, head.stored() - HISTORY_CHECKPOINT_EVERY);

        let mut archived = Archived::open(&history).unwrap();
        archived.read(&history).unwrap();
        assert_eq!((archived.last, archived.passed_over), (head.stored(), None));
    }

    /// The checkpoints make room for an opening, but the last minute's inputs need that of old segments.
    #[test]
    fn a_store_that_is_full_can_be_pruned_close_to_its_end() {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        (0..10).for_each(|_| play(&history, &mut head));
        let [checkpoint, segment] =
            [Kind::Checkpoint.name(Tick(HISTORY_CHECKPOINT_EVERY)), Kind::Segment.name(Tick(SEGMENT_TICKS))]
                .map(|name| folder.path().join(name));
        let for_inputs =
            Files::over(full_with(segment, folder.path().join(Kind::Inputs.folder()), Files::real()));
        let files = Files::over(full_with(checkpoint, folder.path().into(), for_inputs));
        let full = History::over_folder(FolderStore::open(files, folder.path()).unwrap()).unwrap();
        assert_eq!(
            prune(&full, Time::NEVER, None).unwrap().begins_after,
            head.stored() - HISTORY_CHECKPOINT_EVERY
        );
    }

    /// The inputs that a restore would answer for, by their numbers.
    fn answered_inputs(history: &History) -> Vec<u32> {
        let mut archived = Archived::open(history).unwrap();
        archived.read(history).unwrap();
        let mut entries = Vec::new();
        archived.answered(history, |entry| entries.push(entry)).unwrap();
        entries.iter().flat_map(|it| &it.inputs).map(|it| it.number.0).collect()
    }

    /// 40 s of history, in which every checkpoint owes inputs. The store has room for no more files than it has.
    fn short_and_full() -> (tempfile::TempDir, History, impl Fn(Option<Tick>) -> History) {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        (0..4).for_each(|_| play(&history, &mut head));
        let (path, most) = (folder.path().to_owned(), files_in(folder.path()));
        let full = move |fails_after: Option<Tick>| {
            let last = path.join(Kind::Inputs.name(fails_after.unwrap_or_default()));
            let files = Files::over(has_room_for(
                most,
                path.clone(),
                Files::over(full_with(last, path.clone(), Files::real())),
            ));
            History::over_folder(FolderStore::open(files, &path).unwrap()).unwrap()
        };
        (folder, history, full)
    }

    /// Bug 183.
    #[test]
    fn a_store_that_is_full_can_be_pruned_if_its_history_is_short() {
        let (folder, history, full) = short_and_full();
        let failure = prune(&full(None), Time::NEVER, None).err();
        let segment = folder.path().join(Kind::Segment.name(Tick(SEGMENT_TICKS)));
        assert!(failure.is_none() && !segment.exists(), "no room was made: {failure:?}");
        assert_eq!(history.segments().unwrap()[0].0, Tick(960));
        assert_eq!(answered_inputs(&history), Vec::from_iter(1..=1200));
    }

    fn assert_room_is_made(folder: tempfile::TempDir, checkpoints: u32) {
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        (0..checkpoints).for_each(|_| play(&history, &mut head));
        let files = Files::over(has_room_for(files_in(folder.path()), folder.path().into(), Files::real()));
        let full = History::over_folder(FolderStore::open(files, folder.path()).unwrap()).unwrap();
        let failure = prune(&full, Time::NEVER, None).err();
        assert!(history.segments().unwrap()[0].0 > Tick(SEGMENT_TICKS), "no room was made: {failure:?}");
    }

    /// Bug 183. No history may be deleted before the opening is stored, so that takes the room which the archive has kept.
    #[test]
    fn a_store_that_is_full_can_be_pruned_if_it_has_no_checkpoint_before_the_cut() {
        let folder = tempfile::tempdir().unwrap();
        History::in_folder(folder.path()).unwrap().keep_reserve(0).unwrap();
        assert_room_is_made(folder, 2);
    }

    /// The cut that owes no inputs fails, and the closer one has checkpoints to delete.
    #[test]
    fn room_is_made_though_only_the_first_checkpoint_owes_no_inputs() {
        assert_room_is_made(tempfile::tempdir().unwrap(), 8);
    }

    #[test]
    fn wherever_that_is_cut_short_no_answer_is_lost_and_the_next_prune_ends_it() {
        for last in [60, 420, 840].map(Tick) {
            let (_folder, history, full) = short_and_full();
            assert!(prune(&full(Some(last)), Time::NEVER, None).is_err());
            assert_eq!(history.segments().unwrap()[0].0, last + SEGMENT_TICKS);
            assert_eq!(answered_inputs(&history), Vec::from_iter(1..=1200));

            prune(&full(None), Time::NEVER, None).unwrap();
            assert_eq!(history.segments().unwrap()[0].0, Tick(960));
            assert_eq!(answered_inputs(&history), Vec::from_iter(1..=1200));
        }
    }

    #[test]
    fn a_close_cut_that_does_not_fit_even_then_leaves_the_room_that_has_been_made() {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        (0..10).for_each(|_| play(&history, &mut head));
        let fills_it = folder.path().join(Kind::Inputs.name(Tick(2400)));
        let files = Files::over(full_with(fills_it, folder.path().into(), Files::real()));
        let full = History::over_folder(FolderStore::open(files, folder.path()).unwrap()).unwrap();
        assert!(prune(&full, Time::NEVER, None).is_err());
        assert_eq!(history.ticks(Kind::Inputs).unwrap(), []);
        assert_eq!(history.last_stretch().unwrap().start.0, Tick(900));
    }

    #[test]
    fn a_restore_skips_every_tick_that_the_lost_cluster_or_an_earlier_restore_can_have_shown() {
        let seconds = Duration::from_secs;
        // The venue's clock was right, ten minutes or a year ahead, or is not known.
        for ended in
            [0, 600, 365 * 86_400].map(|ahead| Some(ENDED + seconds(ahead))).into_iter().chain([None])
        {
            for (first, ran) in [1, 30, 500].into_iter().flat_map(|first| [2, 60].map(|ran| (first, ran))) {
                let [ticks, more_ticks] =
                    [first, first + ran].map(|it| skipped_ticks(ended, ENDED + seconds(it)));
                assert!(ticks > first * TICKS_PER_SECOND, "{ended:?}");
                assert!(more_ticks > ticks + HISTORY_CHECKPOINT_EVERY + ran * TICKS_PER_SECOND, "{ended:?}");
            }
        }
    }

    #[test]
    fn a_restore_skips_every_tick_that_can_have_been_shown_however_wrong_the_venues_clock_was() {
        let seconds = Duration::from_secs;
        for ahead in [50, 600, 86_400] {
            let skipped = |age| skipped_ticks(Some(ENDED + seconds(ahead)), ENDED + seconds(age));
            for age in [ahead - 2, ahead - 1, ahead, ahead + 1, ahead + ahead / 20] {
                assert!(skipped(age) > age * TICKS_PER_SECOND, "{ahead} s ahead, and {age} s ago");
                assert!(skipped(age + 2) > skipped(age) + HISTORY_CHECKPOINT_EVERY + 2 * TICKS_PER_SECOND);
            }
        }
    }

    fn read(history: &History) -> Archived {
        let mut archived = Archived::open(history).unwrap();
        archived.read(history).unwrap();
        archived
    }

    /// The first restore finds a history that ended over a minute ago, and runs for 20 s. Meanwhile the original stores a minute
    /// more, by a schedule that has been put back by `stopped`, and is pruned.
    fn assert_a_later_restore_starts_beyond_an_earlier(stopped: Duration) {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        let at = |seconds| Time(1) + stopped + Duration::from_secs(seconds);
        play(&history, &mut head);
        let shown = read(&history).horizon(&history, at(80)).unwrap()
            + HISTORY_CHECKPOINT_EVERY
            + 20 * TICKS_PER_SECOND;
        let schedule = Some(Schedule { tick: Tick(1), starts: at(0) });
        (0..6).for_each(|_| play_as(&history, &mut head, true, |it| it.schedule = schedule));
        let later = read(&history).horizon(&history, at(100)).unwrap();
        assert!(later > shown, "the later restore starts among or before the earlier one's ticks");
        assert!(prune(&history, Time::NEVER, None).unwrap().begins_after > Tick::OPENING);
        assert_eq!(read(&history).horizon(&history, at(100)).unwrap(), later);
    }

    #[test]
    fn a_later_restore_starts_beyond_an_earlier_though_the_store_has_grown_in_between() {
        assert_a_later_restore_starts_beyond_an_earlier(Duration::ZERO);
    }

    #[test]
    fn a_later_restore_starts_beyond_an_earlier_though_the_original_was_stopped_at_the_first_and_has_been_started_again()
     {
        assert_a_later_restore_starts_beyond_an_earlier(Duration::from_secs(19));
    }

    #[test]
    fn a_later_restore_starts_beyond_an_earlier_though_the_original_has_gone_through_a_switch() {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        let at = |seconds| Time(1) + Duration::from_secs(seconds);
        (0..6).for_each(|_| play(&history, &mut head));
        let first = read(&history).horizon(&history, at(60)).unwrap();

        let earlier = Header { rules: RULES_VERSION, ..Header::default() };
        let (tick, header) =
            (head.stored() + HISTORY_CHECKPOINT_EVERY, Header { generation: 2, ..earlier.clone() });
        let opening = Opening { tick, after: (head.stored(), head.link), earlier, ..Opening::default() };
        let checkpoint = Checkpoint { tick, ..Checkpoint::opening(Venue::plaza()) }.into();
        let register =
            REGISTER.write(&(Residents::default(), Schedule { tick: tick.next(), starts: at(61) }));
        let state =
            StoredFile::checkpoint(&header, &FullCheckpoint { checkpoint, lots: Vec::new() }, &register);
        history.put(&[state, StoredFile::opening(&header, &opening).0]).unwrap();
        let later = read(&history).horizon(&history, at(80)).unwrap();
        assert!(
            later > first + HISTORY_CHECKPOINT_EVERY + 20 * TICKS_PER_SECOND,
            "{first}, and then {later}"
        );
    }

    /// The second runs 20 s after the first, on a machine whose clock is as far behind.
    #[test]
    #[should_panic(expected = "both restores start at one tick")]
    fn a_later_restore_starts_beyond_an_earlier_though_the_clock_is_wrong() {
        let folder = tempfile::tempdir().unwrap();
        let (history, ran) = (History::in_folder(folder.path()).unwrap(), Duration::from_secs(20));
        play(&history, &mut Head::default());
        let [first, later] =
            [ENDED, ENDED + ran - ran].map(|now| read(&history).horizon(&history, now).unwrap());
        assert!(later > first, "both restores start at one tick");
    }

    /// Each segment appoints a steward who is named for its last tick.
    #[test]
    fn a_restore_keeps_the_calls_of_every_sound_segment_past_damage_after_the_last_checkpoint() {
        for (rotten, missing, kept) in
            [(360, 480, [420, 540, 600]), (420, 360, [480, 540, 600]), (600, 360, [420, 480, 540])]
        {
            let folder = tempfile::tempdir().unwrap();
            let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
            let appoint = |it: &mut TickEvents| {
                it.calls.extend(it.tick.0.is_multiple_of(SEGMENT_TICKS).then(|| CallRecord {
                    id: CallId(it.tick.0),
                    tick: it.tick,
                    by: OPERATOR.into(),
                    action: Action::Appoint { name: format!("{:03}", it.tick.0), token: TokenHash([0; 32]) },
                    body: None,
                    name: String::new(),
                    cue: None,
                    login: None,
                    refused: None,
                }));
            };
            (0..2).for_each(|_| play_as(&history, &mut head, true, appoint));
            history
                .delete(vec![Kind::Checkpoint.name(head.stored()), Kind::Segment.name(Tick(missing))])
                .unwrap();
            std::fs::write(folder.path().join(Kind::Segment.name(Tick(rotten))), "rot").unwrap();

            let archived = read(&history);
            let (findings, _) = archived.findings(&history).unwrap();
            assert_eq!(findings.whole_through, Tick(300));
            assert_eq!(Vec::from_iter(findings.salvaged.iter().map(|it| it.tick.0)), kept);
            let stewards = archived.residents().stewards.keys().map(|it| it.parse::<u64>().unwrap());
            assert_eq!(Vec::from_iter(stewards), [&[60, 120, 180, 240, 300][..], &kept].concat());
        }
    }

    /// Fifty seconds, in which each segment bans a player who is numbered as its last tick. Then the segments after
    /// `left` are lost, and so are the checkpoints after `last_checkpoint` and all doubles but those of `doubled`.
    fn after_losing_the_end(left: u64, last_checkpoint: u64, doubled: &[u64]) -> (Findings, Vec<u64>) {
        let folder = tempfile::tempdir().unwrap();
        let (history, mut head) = (History::in_folder(folder.path()).unwrap(), Head::default());
        let ban = |it: &mut TickEvents| {
            let (reason, message, body, name, cue, login, refused) = Default::default();
            let action = Action::Ban { player: quayside_wire::PlayerId(it.tick.0), reason, message };
            let (id, tick, by) = (CallId(it.tick.0), it.tick, OPERATOR.into());
            let call = CallRecord { id, tick, by, action, body, name, cue, login, refused };
            it.calls.extend(tick.0.is_multiple_of(SEGMENT_TICKS).then_some(call));
        };
        (0..5).for_each(|_| play_as(&history, &mut head, true, ban));
        let (header, mut residents) = (history.last_stretch().unwrap().header, Residents::default());
        for (tick, _) in history.segments().unwrap() {
            history.segment(tick).unwrap().entries.iter().for_each(|it| residents.follow(&it.tick_events));
            if let Ok(state) = history.checkpoint(tick) {
                let register = REGISTER.write(&(residents.clone(), Schedule { tick, starts: Time(1) }));
                let file = StoredFile::checkpoint(&header, &state, &register);
                history.delete(vec![file.name.clone()]).unwrap();
                history.put((tick.0 <= last_checkpoint).then_some(file).as_slice()).unwrap();
            }
            let StoredFile { name, bytes } = history.file(Kind::Segment, tick).unwrap();
            let double = StoredFile { name: format!("doubles/{}", tick.0 / SEGMENT_TICKS % 11), bytes };
            history.put(doubled.contains(&tick.0).then_some(double).as_slice()).unwrap();
            history.delete(Vec::from_iter((tick.0 > left).then_some(name))).unwrap();
        }
        let history = history.with_doubles().unwrap();
        let archived = read(&history);
        let banned = archived.residents().banned.keys().map(|it| it.0).collect();
        (archived.findings(&history).unwrap().0, banned)
    }

    fn segments(first: u64, last: u64) -> Vec<u64> {
        (first..=last).step_by(SEGMENT_TICKS as usize).collect()
    }

    #[test]
    fn a_restore_reaches_the_end_though_more_segments_are_lost_than_have_doubles() {
        for left in [0, 420] {
            let (findings, banned) = after_losing_the_end(left, 1200, &segments(900, 1500));
            assert_eq!(banned, segments(60, 1500));
            assert_eq!((findings.whole_through, findings.flaw), (Tick(1500), None));
            assert!(findings.passed_over.is_some());
        }
    }

    #[test]
    fn without_doubles_it_reaches_the_last_checkpoint() {
        for (left, last) in [(420, 1200), (1260, 1500)] {
            let (findings, banned) = after_losing_the_end(left, last, &[]);
            assert_eq!((findings.whole_through, banned), (Tick(last), segments(60, last)));
            assert!(findings.passed_over.is_some());
        }
    }

    #[test]
    fn what_it_cannot_reach_is_told_and_the_bans_of_every_sound_file_hold() {
        for (last_checkpoint, doubled, last) in [(1200, &[1440, 1500][..], 1500), (1200, &[1500], 1500)] {
            let (findings, banned) = after_losing_the_end(1260, last_checkpoint, doubled);
            let salvaged = doubled.to_vec();
            assert_eq!(banned, [segments(60, 1260), salvaged.clone()].concat());
            assert_eq!(Vec::from_iter(findings.salvaged.iter().map(|it| it.tick.0)), salvaged);
            assert_eq!([findings.whole_through.0, findings.last_stored.0], [1260, last]);
            assert!(findings.flaw.is_some());
        }
    }
}

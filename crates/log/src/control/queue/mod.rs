//! Who gets the room that there is: first come, first served. See `docs/queue.md` and `journal/a-fair-queue.md`.
//!
//! The log holds the order, by player. The leader tells each who waits when to ask again: the further back, the later, and
//! most hang up meanwhile. Only the first few are *called* to the door, where they find their partner and are *ready* to join.
//! Nobody is let in past one who has waited, unless that one is overdue.
//!
//! One whose area has no free ground steps aside into that area's *line*. They keep their turn, and hold up nobody but those
//! who want the same area.

mod order;
#[cfg(test)]
mod tests;
mod waitlist;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::calls::QueueFigures;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::timeouts::JOIN_BELIEVED_FOR;
use quayside_wire::{HANG_UP_FROM, PlayerId, Standing, Time};
use serde::{Deserialize, Serialize};

pub use self::waitlist::{LineId, QueueEntry, Waitlist};
use self::waitlist::{LinedUp, Turn, Whereabouts};
use super::joins::Joiner;
use super::session_manager::MOST_JOINS_IN_A_TICK;

/// For one who stays connected.
const ASK_EVERY: Duration = Duration::from_secs(3);
/// How overdue a hello may be. It is time to give up on a dead gate, and reach another, from 300 ms away.
const GRACE: Duration = Duration::from_secs(6);
/// From a call to being ready, with a gate lost on the way. Nobody is missed for as long after an outage, as clients have backed off.
const READY_WITHIN: Duration = Duration::from_secs(15);
/// One who is called says hello several times in this long.
const CALLED_HEARD_WITHIN: Duration = Duration::from_millis(700);
/// How long one who is missed keeps their turn, and the longest that anyone is told to stay away.
const KEPT_FOR: Duration = Duration::from_secs(300);
/// Half of the second within which no order is promised. A place is not logged anew for less.
const SAME_TURN_WITHIN: Duration = Duration::from_millis(500);
/// Directors tell the leader of the room several times in this long.
const ROOM_KNOWN_AFTER: Duration = Duration::from_millis(200);
/// The queue's pace is an average over about this long.
const PACE_OVER: Duration = Duration::from_secs(60);
/// Two seconds of the doors' time, which is how long a far player takes to get ready.
const MOST_CALLED: usize = 60 * MOST_JOINS_IN_A_TICK;
/// So many stand ready for any room that is freed, in the queue and in each line.
const STANDING_READY: usize = 8;
/// The head of each line is tried in every tick, and searches for ground are kept for twice as many areas.
const MOST_LINES: usize = 32;
/// In each tick, of those who are called, and of all. A lap of 500,000 then takes half a minute.
const LOOKED_AT: usize = 512;

/// The `[queue]` table of `cluster.toml`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueueLimits {
    /// Anyone beyond so many is refused.
    pub longest: u32,
    /// However slowly the queue moves, everyone is back in time for it to move by so many places a second.
    pub sudden_pace: u32,
}

impl Default for QueueLimits {
    fn default() -> QueueLimits {
        QueueLimits { longest: 600_000, sudden_pace: 500 }
    }
}

/// What the venue can take, as a tick is sealed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub inside: usize,
    /// How many more may come in now.
    pub free: usize,
    /// How many more may at any moment, as when the doors open.
    pub latent: usize,
    /// Places that are not among the free until it is known whether those who left them have freed ground for a line.
    pub withheld: usize,
}

/// What the queue says of a newcomer whose ticket is good.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    MayEnter,
    /// So many are before them.
    Behind(usize),
    /// They have a place, and the gate will ask again when they are called.
    Enrolled,
    TooLong,
    /// They will not wait, and others wait for ground in their area.
    AreaFull,
}

/// Whether one who says hello could come in.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Readiness {
    Unready,
    /// Their gate says so, but it does not check a ticket that is changed during the wait.
    Claimed,
    Checked,
}

/// Of a player who is connected.
#[derive(Clone, Copy, Debug)]
struct Contact {
    asker: Asker,
    /// When their next hello is.
    due: Time,
    /// If they are called.
    ready_by: Option<Time>,
}

type Asker = (SessionKey, Address);

/// Only a leader has one.
#[derive(Debug, Default)]
pub struct Queue {
    limits: QueueLimits,
    now: Time,
    /// Added to when a newcomer came. A cold start may set the venue's clock back, and they must still come after all who wait.
    lead: Option<Duration>,
    /// Since when it has been sealing ticks without a break.
    awake_since: Time,
    /// When it last found that the venue had stood still.
    outage_ended: Time,
    room: Room,
    /// How many the operator's rate would let in now.
    credit: f64,
    /// Those who have been let in after a wait, and the seconds that it took. Both fade.
    pace: (f64, f64),
    contacts: BTreeMap<PlayerId, Contact>,
    /// When its predecessor would have missed those whom neither has heard lately.
    inherited: BTreeMap<PlayerId, Time>,
    /// The first who has waited, and is not let in with this tick.
    barrier: Option<Turn>,
    /// The same in each line.
    line_barriers: BTreeMap<LineId, Turn>,
    /// How many have come in from each line since its area was last found full.
    flows: BTreeMap<LineId, usize>,
    /// Of those who have kept others from free room: when that will be forgotten. See [`Queue::charge_for_delay`].
    delays: BTreeMap<PlayerId, Time>,
    next_called: usize,
    next_swept: u64,
    /// For the next entry.
    changes: BTreeMap<PlayerId, Option<QueueEntry>>,
    /// Each with their latest hello. They are told their places once those are committed.
    enrolled: Vec<(Asker, Time)>,
    /// For gates.
    pub news: Vec<(Asker, Standing)>,
}

impl Queue {
    /// Answers the hello of one who has a place. Returns whether they are called, or none if they have no place.
    pub fn hear(&mut self, asker: Asker, asked: Time, readiness: Readiness, list: &Waitlist) -> Option<bool> {
        let (has_partner, is_ready) = (readiness != Readiness::Unready, readiness == Readiness::Checked);
        // No tick is sealed while the venue waits.
        let (now, player) = (self.now.max(asked), asker.0.player);
        let entry = list.get(player)?;
        self.inherited.remove(&player);
        // A new leader has yet to learn how much room there is.
        if self.now < self.awake_since + ROOM_KNOWN_AFTER {
            return Some(has_partner);
        }
        let (turn, known) = (entry.turn(player), self.contacts.get(&player).copied());
        let ahead = list.ahead_of(turn) + entry.line().map_or(0, |line| list.ahead_in(line, turn));
        let ready_by = known.and_then(|it| it.ready_by);
        // Room comes and goes, and each call costs a handshake.
        let is_called =
            self.is_near(entry, turn, if ready_by.is_some() || has_partner { 2 } else { 1 }, list);
        let again = if is_called { Duration::ZERO } else { self.rest_of(ahead) };
        let whereabouts = match entry.whereabouts {
            // Or one player could hold everyone up again and again.
            missed @ Whereabouts::MissedAt(_) if is_called && !is_ready => missed,
            _ if again >= HANG_UP_FROM => Whereabouts::DueBack(now + again),
            _ => Whereabouts::Connected,
        };
        let has_waited = entry.has_waited || ahead >= self.admissible();
        self.change(player, entry, QueueEntry { has_waited, whereabouts, ..entry });
        if again >= HANG_UP_FROM {
            self.contacts.remove(&player);
        } else {
            let ready_by = is_called.then(|| ready_by.filter(|_| !is_ready).unwrap_or(now + READY_WITHIN));
            let due = if is_called { asked } else { now + again }.max(known.map_or(Time(0), |it| it.due));
            self.contacts.insert(player, Contact { asker, due, ready_by });
        }
        let place = if has_waited { ahead as u32 + 1 } else { 0 };
        let wait_s = self.per_s().map_or(0, |per_s| (f64::from(place) / per_s).ceil() as u32);
        self.news.push((asker, Standing { place, wait_s, again_ms: again.as_millis() as u32 }));
        Some(is_called)
    }

    /// They have gone, or already know that they need another gate.
    pub fn hear_hang_up(&mut self, asker: Asker) {
        if let Some(contact) = self.contacts.get_mut(&asker.0.player).filter(|it| it.asker == asker) {
            contact.due = contact.due.min(self.now - GRACE / 2);
        }
    }

    pub fn note_tick(&mut self, now: Time, began: Time) {
        if now.since(began) > GRACE / 4 {
            self.outage_ended = now;
        }
    }

    /// Begins a tick. Returns those who have waited and may now come in, in their order.
    pub fn review(
        &mut self,
        now: Time,
        (limits, room): (QueueLimits, Room),
        list: &Waitlist,
        is_ready: impl Fn(PlayerId) -> bool,
    ) -> Vec<PlayerId> {
        let passed = now.since(std::mem::replace(&mut self.now, now));
        (self.limits, self.room) = (limits, room);
        self.lead.get_or_insert_with(|| match list.last_came() {
            Some(last) if last > now => last.since(now) + 2 * JOIN_BELIEVED_FOR,
            _ => Duration::ZERO,
        });
        // A second's worth can be saved up.
        let with_more = |rate: f64| rate.min(self.credit + rate * passed.as_secs_f64());
        self.credit = list.rate.map_or(f64::INFINITY, |rate| with_more(rate.into()));
        if passed > GRACE / 4 {
            self.awake_since = now;
        } else if list.waiting().len() == 0 && list.lines().is_empty() {
            self.pace = (0.0, 0.0);
        } else if self.per_s().is_some() || room.free > 0 {
            let fade = (-passed.div_duration_f64(PACE_OVER)).exp();
            self.pace = (self.pace.0 * fade, self.pace.1 * fade + passed.as_secs_f64());
        }
        self.call(list);
        self.sweep(list);
        let (mut invited, admissible) = (Vec::new(), self.admissible());
        self.barrier = list.waiting().iter().find(|&turn @ (.., player)| {
            let enters =
                invited.len() < MOST_JOINS_IN_A_TICK && list.ahead_of(turn) < admissible && is_ready(player);
            invited.extend(enters.then_some(player));
            !enters
        });
        if let Some((.., player)) =
            self.barrier.filter(|&it| list.ahead_of(it) < admissible && !is_ready(it.2))
        {
            self.charge_for_delay(player, passed, list);
        }
        self.flows.retain(|line, _| list.lines().contains_key(line));
        self.line_barriers.clear();
        for (&id, line) in list.lines() {
            self.flows.entry(id).or_default();
            let is_due = |turn| list.ahead_of(turn) < admissible;
            let enters = |&turn: &Turn| is_due(turn) && is_ready(turn.2);
            let (before, most) = (invited.len(), self.called_in(id).min(MOST_JOINS_IN_A_TICK));
            invited.extend(line.iter().take(most).take_while(enters).map(|(.., player)| player));
            let Some(barrier @ (.., player)) = line.iter().nth(invited.len() - before) else { continue };
            self.line_barriers.insert(id, barrier);
            if invited.len() == before && is_due(barrier) {
                self.charge_for_delay(player, passed, list);
            }
        }
        if !list.lines().is_empty() {
            invited.sort_by_cached_key(|&player| list.get(player).map(|it| it.turn(player)));
        }
        invited
    }

    /// A player may keep the doors waiting for `READY_WITHIN` in every `KEPT_FOR`, whatever they say and however many places they take.
    /// Otherwise one who was ready only while there was no room could stop them again and again.
    fn charge_for_delay(&mut self, player: PlayerId, delay: Duration, list: &Waitlist) {
        if !self.may_miss() {
            return;
        }
        if !self.delays.contains_key(&player) && self.delays.len().is_multiple_of(LOOKED_AT) {
            self.delays.retain(|_, forgotten| *forgotten > self.now);
        }
        let forgotten = self.delays.entry(player).or_default();
        if *forgotten < self.now + KEPT_FOR {
            *forgotten =
                self.now.max(*forgotten) + delay.mul_f64(1.0 + KEPT_FOR.div_duration_f64(READY_WITHIN));
        } else {
            self.miss(player, list.get(player).expect("whoever waits has an entry"));
        }
    }

    /// Gives them a place, if they are willing to wait and have none. `line` is that of their ticket's area.
    pub fn consider(&mut self, joiner: &Joiner, line: LineId, list: &Waitlist) -> Verdict {
        let player = joiner.session.player;
        let entry = list.get(player).filter(|_| joiner.waits);
        let came = joiner.came + self.lead.unwrap_or_default();
        let turn = entry.map_or((Reverse(joiner.priority), came, player), |it| it.turn(player));
        let ahead_in_line = list.ahead_in(line, turn);
        let lined_up = match entry {
            Some(entry) if entry.lined_up.is_some() && !entry.was_lined_up_without(&joiner.ticket) => {
                entry.lined_up
            }
            _ => (ahead_in_line > 0 || entry.and_then(|it| it.line()) == Some(line))
                .then(|| LinedUp::new(line, &joiner.ticket)),
        };
        if joiner.waits && entry.is_none() {
            // Those who are missed, or were overtaken, keep their turns. There is as much room again for them.
            let (longest, free) = (self.limits.longest as usize, self.room.free);
            // The lines have room of their own, and as much again for those who step aside into them.
            let (in_lines, most_in_lines) =
                (list.count_in_lines(), if lined_up.is_some() { 2 } else { 4 } * longest);
            let is_beyond = |others: usize, most: usize| others + self.enrolled.len() >= most + free;
            if is_beyond(list.ahead_of(turn) + ahead_in_line, longest)
                || is_beyond(list.entry_count() - in_lines, 2 * longest)
                || is_beyond(in_lines, most_in_lines)
            {
                return Verdict::TooLong;
            }
            let (has_waited, whereabouts) =
                (list.ahead_of(turn) >= self.admissible() || lined_up.is_some(), Whereabouts::Connected);
            let entry = QueueEntry { priority: joiner.priority, came, has_waited, whereabouts, lined_up };
            self.changes.insert(player, Some(entry));
            self.enrolled.extend(joiner.gates.iter().map(|&gate| ((joiner.session, gate), joiner.asked)));
            // The ticket of one who is about to be called need not be checked again.
            let is_near = self.is_near(entry, turn, 1, list);
            return if is_near { Verdict::Behind(list.ahead_of(turn)) } else { Verdict::Enrolled };
        }
        if let Some(entry) = entry.filter(|it| it.priority != joiner.priority && !joiner.connected_otherwise)
        {
            self.changes.insert(player, Some(QueueEntry { priority: joiner.priority, ..entry }));
            self.enrolled.extend(joiner.gates.iter().map(|&gate| ((joiner.session, gate), joiner.asked)));
            // The joiner is kept, or a repeated hello from their last gate would put the old priority back.
            return Verdict::Behind(list.ahead_of(turn));
        }
        if let Some(entry) = entry.filter(|&it| self.is_earlier(joiner.came, it)) {
            let latest = self.changes.entry(player).or_insert(Some(entry));
            latest.iter_mut().for_each(|it| it.came = came);
            return Verdict::Behind(list.ahead_of(turn));
        }
        let ahead = list.ahead_of(turn);
        if let Some(entry) = entry.filter(|it| it.lined_up != lined_up) {
            self.changes.insert(player, Some(QueueEntry { lined_up, has_waited: true, ..entry }));
            return Verdict::Behind(ahead);
        } else if !joiner.waits && lined_up.is_some() {
            return Verdict::AreaFull;
        }
        let line_barrier = lined_up.and_then(|it| self.line_barriers.get(&it.line).copied());
        let is_their_turn = self.barrier.into_iter().chain(line_barrier).all(|barrier| turn < barrier)
            && self.credit >= 1.0
            && (ahead < self.admissible() || entry.is_some_and(|it| it.has_waited && ahead < self.room.free));
        match joiner.waits {
            true if is_their_turn && joiner.is_ready(self.now) => Verdict::MayEnter,
            // With nobody before them, it is not for the queue to keep them out.
            false if is_their_turn || (ahead == 0 && self.credit >= 1.0 && self.room.withheld == 0) => {
                Verdict::MayEnter
            }
            _ => Verdict::Behind(ahead),
        }
    }

    /// It was their turn, and the area whose `line` this is has no free ground.
    pub fn line_up(&mut self, joiner: &Joiner, line: LineId, list: &Waitlist) {
        let player = joiner.session.player;
        let Some(entry) = list.get(player).filter(|_| joiner.waits) else { return };
        // The lines that begin in this tick are among the flows already.
        let has_room = self.flows.contains_key(&line) || self.flows.len() < MOST_LINES;
        let line = entry.line().unwrap_or(if has_room { line } else { LineId::SHARED });
        self.flows.insert(line, 0);
        if entry.lined_up.is_none() {
            let lined_up = Some(LinedUp::new(line, &joiner.ticket));
            self.changes.insert(player, Some(QueueEntry { lined_up, has_waited: true, ..entry }));
        }
    }

    /// Whether a hello that `came` then is earlier than the one for which they have their place. Gates tell in any order.
    pub fn is_earlier(&self, came: Time, entry: QueueEntry) -> bool {
        self.lead.is_some_and(|lead| came + lead + SAME_TURN_WITHIN < entry.came)
    }

    /// Until then it cannot tell which of two hellos is the earlier.
    pub fn has_begun(&self) -> bool {
        self.lead.is_some()
    }

    /// The log takes their place away with the join.
    pub fn note_entered(&mut self, player: PlayerId, list: &Waitlist) {
        self.credit -= 1.0;
        self.pace.0 += f64::from(list.get(player).is_some_and(|it| it.has_waited));
        if let Some(line) = list.get(player).and_then(|it| it.line()) {
            *self.flows.entry(line).or_default() += 1;
        }
        self.contacts.remove(&player);
    }

    pub fn strike_off(&mut self, player: PlayerId, list: &Waitlist) {
        self.changes.extend(list.get(player).map(|_| (player, None)));
        self.contacts.remove(&player);
    }

    /// A change may have been made while the entry that lets its player in was on its way.
    pub fn take_changes(&mut self, is_in: impl Fn(PlayerId) -> bool) -> Vec<(PlayerId, Option<QueueEntry>)> {
        std::mem::take(&mut self.changes).into_iter().filter(|&(player, _)| !is_in(player)).collect()
    }

    /// `list` has applied the entry that was on its way, with the joins of those who have `entered`.
    pub fn committed(&mut self, entered: impl Iterator<Item = PlayerId>, list: &Waitlist) {
        entered.filter(|&player| list.get(player).is_none()).for_each(|it| _ = self.contacts.remove(&it));
        for (asker, asked) in std::mem::take(&mut self.enrolled) {
            self.hear(asker, asked, Readiness::Unready, list);
        }
    }

    pub fn figures(&self, list: &Waitlist) -> QueueFigures {
        let now = self.now + self.lead.unwrap_or_default();
        let all = || list.lines().values().chain([list.waiting()]);
        QueueFigures {
            waiting: all().map(|it| it.len() as u32).sum(),
            longest: self.limits.longest,
            rate: list.rate,
            admitted_per_s: self.per_s().unwrap_or(0.0) as f32,
            first_has_waited: all()
                .filter_map(|it| it.iter().next())
                .min()
                .map(|(_, came, _)| now.since(came)),
        }
    }

    pub fn at_the_door(&self, list: &Waitlist) -> usize {
        self.called(list).min(list.waiting().len())
    }

    /// How many may come in with this tick.
    fn admissible(&self) -> usize {
        self.room.free.min(self.credit as usize)
    }

    /// Those for whom there is room, and a few who stand ready for any that is freed. Each costs about half of what a player does.
    fn called(&self, list: &Waitlist) -> usize {
        let soon = list.rate.map_or(usize::MAX, |rate| rate as usize * GRACE.as_secs() as usize);
        self.room.free.min(soon).min(MOST_CALLED) + STANDING_READY + self.room.inside / 32
    }

    /// Nothing tells how much ground has been freed, so more are called as long as those before them find some.
    fn called_in(&self, line: LineId) -> usize {
        STANDING_READY + 2 * self.flows.get(&line).unwrap_or(&0)
    }

    /// Whether they are among so many `times` as many as are called.
    fn is_near(&self, entry: QueueEntry, turn: Turn, times: usize, list: &Waitlist) -> bool {
        let ahead_in_line = entry.line().map_or(0, |line| list.ahead_in(line, turn));
        list.ahead_of(turn) + ahead_in_line < times * self.called(list)
            && entry.line().is_none_or(|line| ahead_in_line < times * self.called_in(line))
    }

    /// None if nobody has been let in for minutes. The first few say little, so they count as spread over some seconds.
    fn per_s(&self) -> Option<f64> {
        (self.pace.0 > 0.1).then(|| self.pace.0 / self.pace.1.max(GRACE.as_secs_f64()))
    }

    /// They are back before their turn, even if all latent room is filled at once and the queue then doubles its pace.
    fn rest_of(&self, ahead: usize) -> Duration {
        let per_s = f64::from(self.limits.sudden_pace.max(1)).max(2.0 * self.per_s().unwrap_or(0.0));
        let rest = Duration::from_secs_f64(ahead.saturating_sub(self.room.latent) as f64 / per_s);
        // Those who came in one rush must not all come back in one.
        let longest = KEPT_FOR.mul_f64(1.0 - (ahead % 256) as f64 / 512.0);
        if rest < HANG_UP_FROM { ASK_EVERY } else { rest.min(longest) }
    }

    fn change(&mut self, player: PlayerId, logged: QueueEntry, entry: QueueEntry) {
        if entry == logged {
            self.changes.remove(&player);
        } else {
            self.changes.insert(player, Some(entry));
        }
    }

    /// Calls those whose turn is near, without waiting for their next hello, and misses the overdue among them.
    fn call(&mut self, list: &Waitlist) {
        let called = self.at_the_door(list);
        let first = if self.next_called < called { self.next_called } else { 0 };
        self.next_called = called.min(first + LOOKED_AT);
        for (.., player) in list.waiting().iter().take(self.next_called).skip(first) {
            let entry = list.get(player).expect("whoever waits has an entry");
            if !self.miss_if_overdue(player, entry)
                && let Some(&Contact { asker, due, ready_by: None }) = self.contacts.get(&player)
            {
                self.hear(asker, due.min(self.now), Readiness::Unready, list);
            }
        }
    }

    fn sweep(&mut self, list: &Waitlist) {
        let mut entries = list.entries_from(PlayerId(self.next_swept));
        for (player, entry) in entries.by_ref().take(LOOKED_AT) {
            match entry.whereabouts {
                Whereabouts::MissedAt(at) if self.now > at.max(self.awake_since) + KEPT_FOR => {
                    self.strike_off(player, list)
                }
                // Nobody is sent away for so long, so the clock has gone back.
                Whereabouts::DueBack(due) if due > self.now + KEPT_FOR + GRACE => {
                    let whereabouts = Whereabouts::DueBack(self.now + KEPT_FOR);
                    self.changes.entry(player).or_insert(Some(QueueEntry { whereabouts, ..entry }));
                }
                _ => _ = self.miss_if_overdue(player, entry),
            }
        }
        self.next_swept = entries.next().map_or(0, |(player, _)| player.0);
    }

    /// When they are missed, unless they are heard before.
    fn deadline(&self, player: PlayerId, entry: QueueEntry) -> Time {
        let deadline = match (self.contacts.get(&player), entry.whereabouts) {
            (_, Whereabouts::MissedAt(_)) => Time::NEVER,
            (Some(contact), _) => (contact.due + GRACE).min(contact.ready_by.unwrap_or(Time::NEVER)),
            (None, Whereabouts::DueBack(due)) => due + GRACE,
            (None, Whereabouts::Connected) => Time(0),
        };
        let patience = match self.inherited.get(&player) {
            Some(&inherited) => inherited.max(self.awake_since + CALLED_HEARD_WITHIN),
            None => self.awake_since + ASK_EVERY + GRACE,
        };
        deadline.max(patience).max(self.outage_ended + READY_WITHIN)
    }

    fn miss_if_overdue(&mut self, player: PlayerId, entry: QueueEntry) -> bool {
        let is_overdue = self.now > self.deadline(player, entry) && !self.changes.contains_key(&player);
        if is_overdue {
            self.miss(player, entry);
        }
        is_overdue
    }

    /// Those who may be keeping others waiting and have not been heard when they should, each with their deadline.
    pub fn unheard(&self, list: &Waitlist) -> Vec<(PlayerId, Time)> {
        if self.lead.is_none() {
            return self.inherited.iter().map(|(&player, &deadline)| (player, deadline)).collect();
        }
        let first = list.waiting().iter().take(self.at_the_door(list).min(LOOKED_AT));
        let is_unheard = |player: &PlayerId| {
            self.contacts.get(player).is_none_or(|it| self.now > it.due + CALLED_HEARD_WITHIN)
        };
        let unheard =
            first.chain(self.line_barriers.values().copied()).map(|(.., player)| player).filter(is_unheard);
        unheard.filter_map(|player| Some((player, self.deadline(player, list.get(player)?)))).collect()
    }

    pub fn inherit(&mut self, unheard: &[(PlayerId, Time)]) {
        self.inherited.extend(unheard.iter().copied());
    }

    /// Whether everyone has had time to reach this leader.
    fn may_miss(&self) -> bool {
        self.now > (self.awake_since + ASK_EVERY + GRACE).max(self.outage_ended + READY_WITHIN)
    }

    fn miss(&mut self, player: PlayerId, entry: QueueEntry) {
        self.change(player, entry, QueueEntry { whereabouts: Whereabouts::MissedAt(self.now), ..entry });
        self.contacts.remove(&player);
    }
}

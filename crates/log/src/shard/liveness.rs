//! When each of a shard's players was last heard, by any gate. Every replica listens, so that a new leader knows.
//! None of it is logged: only the lapses that the leader draws from it are.
//!
//! A player who is changing gates may have no seat for seconds. Gates then know them only by their ticket, so the replica
//! remembers whose each body is.
//!
//! Gates may know nothing of the session that gave an intent: they have all restarted, or another session has taken the
//! body over. That session's last accepted input then stands for its last packet.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::Heard;
use quayside_cluster::timeouts::{LAPSE_AFTER, LISTEN_FOR, REPORT_HEARD_EVERY, SCAN_EVERY};
use quayside_wire::{INPUT_WINDOW, PlayerId, Schedule, TICK, Time};
use quayside_world::{BodyId, InputNumber, Tick};
use rustc_hash::FxHashMap;

use super::MOST_TICKS_AHEAD;
use super::reporters::{Reporters, Reports, Thread};
use super::state::ShardState;

const LAPSE_AFTER_TICKS: u64 = (LAPSE_AFTER.as_micros() / TICK.as_micros()) as u64;
/// With the part of a tick that may have passed since the last seal.
const WINDOW_TICKS: u64 = (INPUT_WINDOW.as_micros() / TICK.as_micros()) as u64 + 1;
const MISSED_AFTER: Duration = Duration::from_secs(60);
const FORGET_EVERY: Duration = Duration::from_secs(10);
/// Far more than one shard can serve. A gate that makes up bodies can fill no more memory than this.
const MOST_BODIES: usize = 1 << 20;
/// From the close of the oldest open tick's window. No mere change of leader takes so long, and that tick is late already.
const BEHIND_AFTER: Duration = Duration::from_millis(200);
/// From a replica's start: the longest that a gate waits to dial it again, and then to report.
const NAMED_WITHIN: Duration = REPORT_HEARD_EVERY.saturating_add(Duration::from_millis(100));
/// Two reports, as one may be lost. Even an input with the most lead is then less than [`LAPSE_AFTER`] old.
const REPORTED_WITHIN: Duration =
    REPORT_HEARD_EVERY.saturating_mul(2).saturating_add(Duration::from_millis(100));

/// The ticks that the control group has sealed, and the leader has not.
#[derive(Clone, Copy, Debug)]
pub struct OpenTicks {
    pub sealed: Tick,
    pub control_sealed: Tick,
}

#[derive(Debug, Default)]
pub struct Liveness {
    heard: FxHashMap<BodyId, (PlayerId, Reports)>,
    /// Moving bodies whose players are silent, or nearly: the latest input of each, and since when this replica has seen it.
    quiet: FxHashMap<BodyId, (InputNumber, Time)>,
    /// Moving bodies that have been taken over: the old session's last number, and the tick in which this leader learnt of that.
    taken_over: FxHashMap<BodyId, (InputNumber, Tick)>,
    callers: FxHashMap<PlayerId, Reports>,
    reporters: Reporters,
    /// The latest, and the one before it.
    schedules: [Option<Schedule>; 2],
    /// When this replica began to listen.
    since: Option<Time>,
    /// Until then this leader may lack reports that are on their way.
    listens_until: Time,
    /// Its last seal when it began to.
    listens_after: Tick,
    holds_seals: bool,
    /// The last seal after which it has held the next. It does so once, or leaders that come and go might never seal.
    held_after: Option<Tick>,
    /// The control group's last seal at the last scan.
    scanned_for: Tick,
    next_scan: Time,
    next_watch: Time,
    next_forgetting: Time,
}

impl Liveness {
    pub fn hear(&mut self, now: Time, gate: Address, heard: &Heard) {
        let thread: Thread = (gate, heard.thread);
        let told = self.reporters.date(now, thread, heard.made);
        let is_steady = self.reporters.hear(now, thread);
        for &(body, player, millis) in &heard.bodies {
            if self.heard.len() < MOST_BODIES || self.heard.contains_key(&body) {
                let known = self.heard.entry(body).or_insert_with(|| (player, Reports::default()));
                known.0 = player;
                known.1.note(told, thread, millis, is_steady);
            }
        }
        for &(player, millis) in &heard.callers {
            if self.callers.len() < MOST_BODIES || self.callers.contains_key(&player) {
                self.callers.entry(player).or_default().note(told, thread, millis, is_steady);
            }
        }
    }

    /// Every replica calls this whenever it wakes.
    pub fn wake(&mut self, now: Time, schedule: Option<Schedule>) {
        self.since.get_or_insert(now);
        self.reporters.wake(now);
        if schedule != self.schedules[0] {
            self.schedules = [schedule, self.schedules[0]];
        }
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_EVERY;
            self.callers.retain(|_, reports| reports.keep_since(now - FORGET_EVERY));
            self.heard.retain(|_, (player, reports)| {
                reports.keep_since(now - MISSED_AFTER) || self.callers.contains_key(player)
            });
        }
    }

    /// A follower's part of a scan. Just after a restart of the schedule an input's tick says little about when it came, so
    /// a new leader that had not noted when it saw each would wait for reports of packets that are long past.
    pub fn watch_inputs(&mut self, now: Time, state: &ShardState) {
        let is_new = |it: Schedule| state.sealed < it.tick + MOST_TICKS_AHEAD;
        if now < self.next_watch || !self.schedules[0].is_some_and(is_new) {
            return;
        }
        self.next_watch = now + SCAN_EVERY;
        for (body, account) in state.accounts.iter().filter(|(_, account)| account.active) {
            let highest = account.answer_window.highest;
            if self.quiet.get(&body).is_none_or(|it| it.0 != highest) {
                self.quiet.insert(body, (highest, now));
            }
        }
    }

    pub fn has_missed(&self, now: Time, body: BodyId) -> bool {
        let last = self.heard.get(&body).map(|(_, reports)| reports.last());
        last.or(self.since).is_some_and(|last| now >= last + MISSED_AFTER)
    }

    /// Whether the leader has many ticks to seal at once, as after a loss of its majority. Their lapses must be in them.
    pub fn is_behind(&self, now: Time, open: OpenTicks) -> bool {
        let is_overdue = |it: Schedule| now >= it.window_closes(open.sealed.next()) + BEHIND_AFTER;
        open.sealed < open.control_sealed && self.schedules[0].is_some_and(is_overdue)
    }

    /// Whether those ticks must wait, as it has yet to hear who was silent in them.
    pub fn holds_seals(&self, now: Time) -> bool {
        self.holds_seals && now < self.listens_until
    }

    /// If a scan is due: the bodies that are still trying to move, though their players have fallen silent, each with the
    /// tick in which its intent ends.
    pub fn scan(&mut self, now: Time, state: &ShardState, open: OpenTicks) -> Vec<(BodyId, Tick)> {
        let is_behind = self.is_behind(now, open);
        if now < self.next_scan && !(is_behind && open.control_sealed > self.scanned_for) {
            return Vec::new();
        }
        // Nobody can then be seated, and no tick is stepped. So a body whose player is not known waits.
        let control_is_away =
            self.schedules[0].is_none_or(|it| now > it.window_closes(open.control_sealed.next()));
        if now >= self.next_scan + LISTEN_FOR {
            // After a mere change of leader ticks go on being sealed, so a lapse cannot wait for long. Nor need it: no link has
            // just come back, and within one report the followers have passed on those that only they get.
            let has_just_started = self.since.is_none_or(|since| now < since + LISTEN_FOR);
            let was_away = is_behind || control_is_away || has_just_started;
            self.listens_until = now + if was_away { LISTEN_FOR } else { REPORT_HEARD_EVERY };
            (self.listens_after, self.holds_seals) = (open.sealed, false);
        }
        // It may be this group that is cut off. It can seal nothing meanwhile, so it loses nothing by listening on.
        if control_is_away && self.reporters.have_all_gone_quiet(now) {
            (self.listens_until, self.listens_after) = (now + LISTEN_FOR, open.sealed);
        }
        let listens = now < self.listens_until;
        self.next_scan = (now + SCAN_EVERY).min(if listens { self.listens_until } else { Time::NEVER });
        self.scanned_for = open.control_sealed;
        let may_be_named = listens && self.since.is_some_and(|since| now < since + NAMED_WITHIN);
        let (mut silent, mut has_doubts) = (Vec::new(), false);
        let were_quiet = std::mem::take(&mut self.quiet);
        let were_taken_over = std::mem::take(&mut self.taken_over);
        let sealing = if is_behind { open.control_sealed } else { open.sealed }.next();
        for (body, account) in state.accounts.iter().filter(|(_, account)| account.active && !account.closed)
        {
            let by_the_log = |idle_ticks| {
                let tick = state.sealed.next() + LAPSE_AFTER_TICKS.saturating_sub(idle_ticks);
                (tick <= sealing).then_some((body, tick))
            };
            let highest = account.answer_window.highest;
            if account.accepted <= state.fence(body).last_input {
                // The old session may have been heard until now, and the oldest open tick began a window ago.
                let noted = were_taken_over.get(&body).filter(|it| it.0 == account.accepted).map(|it| it.1);
                let present = noted.unwrap_or(open.sealed.next() + WINDOW_TICKS);
                self.taken_over.insert(body, (account.accepted, present));
                let lapse = by_the_log(state.idle_ticks(account) + u64::from(account.refused_for));
                silent
                    .extend(lapse.map(|(body, tick)| (body, tick.max(present))).filter(|it| it.1 <= sealing));
                continue;
            }
            let Some((player, seated)) = self.heard.get(&body) else {
                has_doubts |= may_be_named;
                silent.extend(
                    by_the_log(state.idle_ticks(account)).filter(|_| !(may_be_named || control_is_away)),
                );
                continue;
            };
            let all = || [seated].into_iter().chain(self.callers.get(player));
            let last = all().map(Reports::last).fold(Time::default(), Time::max);
            let is_silent = now >= last + LAPSE_AFTER;
            let is_sure = !listens || all().all(|it| self.reporters.are_sure(now, it, is_silent));
            has_doubts |= !is_sure;
            if now + REPORTED_WITHIN + SCAN_EVERY < last + LAPSE_AFTER {
                continue;
            }
            let seen = were_quiet.get(&body).filter(|it| it.0 == highest).map_or(now, |it| it.1);
            self.quiet.insert(body, (highest, seen));
            if is_silent && is_sure && !self.may_be_unreported(now, account.reach, seen) {
                silent.push((body, self.tick_of_lapse(last, open)));
            }
        }
        let is_first_seal = open.sealed == self.listens_after && self.held_after != Some(open.sealed);
        let may_hold = self.holds_seals || (is_behind && is_first_seal);
        self.holds_seals = has_doubts && may_hold;
        if self.holds_seals {
            self.held_after = Some(open.sealed);
        }
        silent
    }

    /// Whether gates may have yet to report the packet with an input for this tick. It overtakes their reports. It came
    /// before it was `seen` and before its window closed, which after a restart of the schedule may be seconds away.
    fn may_be_unreported(&self, now: Time, tick: Tick, seen: Time) -> bool {
        self.schedules[0]
            .is_some_and(|it| tick >= it.tick && now < it.window_closes(tick).min(seen) + REPORTED_WITHIN)
    }

    /// The one that was the oldest open tick when the lapse fell due, or the first after an outage if it did so in that.
    fn tick_of_lapse(&self, last_heard: Time, open: OpenTicks) -> Tick {
        let time = last_heard + LAPSE_AFTER - INPUT_WINDOW;
        let tick = match self.schedules {
            [Some(latest), _] if time >= latest.starts => latest.tick_at(time),
            [Some(latest), before] => before.map_or(latest.tick, |it| it.tick_at(time).min(latest.tick)),
            [None, _] => Tick::OPENING,
        };
        tick.min(open.control_sealed.next())
    }

    pub fn next_scan(&self) -> Time {
        self.next_scan
    }
}

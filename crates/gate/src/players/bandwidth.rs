//! The bytes that one gate may send one player: a token bucket, which is spent in strict order of priority.
//!
//! No second holds more than a bucket's rate and depth. A player's budget is for all gates together, so it is split:
//!
//! | Bucket | Depth | Fills, while the backup may be sending | And while it has promised not to |
//! |---|---|---|---|
//! | The *primary's*, the player's own gate | [`DEPTH`] | With what the backup's share leaves | With the whole rate |
//! | The *backup's*, any other | [`BACKUP_DEPTH`] | With its share | With a [`TRICKLE`] |
//!
//! Replies and final ticks may empty a bucket. Answers, cues and look-ups leave what the next final ticks need. What the player
//! can do without takes only what would otherwise overflow. See `journal/one-bucket.md`.

use std::time::Duration;

use quayside_cluster::timeouts::QUIET_FOR;
use quayside_wire::{TICK, Time, Watch};
use quayside_world::TICKS_PER_SECOND;

use crate::twin::Budget;

/// What the primary's bucket holds on the lowest budget, and on the highest: a full packet and a reply. Other budgets lie on
/// the line between, as each byte of depth costs one of rate.
const DEPTH: [usize; 2] = [1_000, 1_500];
/// The same for the backup's: a few final ticks, and the longest cue.
const BACKUP_DEPTH: [usize; 2] = [550, 700];
/// A packet with the longest cue, and answers.
const A_CUE: usize = 800;
/// Rates are in bytes a second. This is for a backup's welcome and pongs.
const TRICKLE: usize = 150;
/// What a backup needs for a frame of final state and performers in each tick.
const FOR_EVERY_TICK: usize = 10_500;
/// Where that would leave the primary short, it saves ticks up, and needs this for them and for cues. But it has no more than
/// this much of the rate, in hundredths.
const FOR_SAVED_TICKS: usize = 5_900;
const BACKUP_SHARE: usize = 45;
/// One that stands in with the whole crowd has so many bytes for each tick. It begins only once the primary has left more than that unused.
const STANDING_IN: usize = 1_025;
/// What a player with a partner can do without leaves room for a bunch of so many ms more than they have told of. That is
/// for all that the gate cannot know yet: a path that has stood still again, a receipt that is held up, or a backup that has stepped in. Only those who
/// are joining or catching up are sent so much. See `journal/slack-under-the-ceiling.md`.
const UNTOLD_BUNCH_MS: usize = 75;
/// Two packets, which keep what comes in during a stall of 110 ms.
const FOR_STALLS: usize = 2_400;
/// No line is taken to be thinner than this, which the nearest need.
const THINNEST: usize = 9_000;
/// Under this, frames come in every second tick. Packets' headers would leave room for little else.
const NARROW: usize = 17_000;
/// A pong, in a packet of its own.
const A_REPLY: usize = 150;
/// Tokens are millionths of a byte, so that a rate times microseconds is exact.
const BYTE: i64 = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);

pub fn bytes_a_second(budget_kbit: u16) -> usize {
    usize::from(budget_kbit.clamp(*Watch::BUDGETS_KBIT.start(), *Watch::BUDGETS_KBIT.end())) * 125
}

/// The primary's and the backup's.
fn depths(budget: usize) -> [usize; 2] {
    let (lowest, highest) = (bytes_a_second(0), bytes_a_second(u16::MAX));
    [DEPTH, BACKUP_DEPTH].map(|[least, most]| least + (most - least) * (budget - lowest) / (highest - lowest))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    Primary,
    Backup,
}

/// What the other gate may be sending, or this one if it is the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// There is no other. On a low budget the primary then borrows a backup's depth and trickle, and pays a second's back when that ends.
    Nothing,
    FinalTicks,
    /// The same, while the primary's thread often stalls. It gives [`FOR_STALLS`] of its rate for as much depth, and pays that once more when it stops.
    AmidStalls,
    /// The backup stands in.
    WholeCrowd,
    /// The player is changing gate or partner, so there may be two primaries, or two backups.
    Move,
}

#[derive(Debug)]
pub struct BandwidthBudget {
    /// What may be sent, and no more. The next never exceeds it.
    tokens: i64,
    /// The same at the rate that the line carries, less what the path has held up.
    spare: i64,
    filled: Time,
    /// It fills at the first rate until then, and at the second after.
    lease: Time,
    rates: [u16; 2],
    depth: u16,
    share: Share,
    sharing: Sharing,
    budget: u16,
    line: u16,
    /// Some seconds hold so many ms more than a second's traffic as it arrives, by the player's last receipt.
    bunched_ms: u16,
    /// The most that what the player can do without may fill the rate to: without room for an untold bunch, and with it.
    widest: [u16; 2],
    /// What has been spent since this was last taken.
    tally: u16,
    /// And since it was last filled.
    just_spent: u16,
    /// What the last frame took, which the next is taken to need.
    frame: u16,
    /// When the next final ticks must leave.
    finals_due: Time,
}

const _: () = assert!(size_of::<BandwidthBudget>() <= 64, "every frame reads it");

impl BandwidthBudget {
    pub fn new(now: Time, share: Share) -> BandwidthBudget {
        let tokens = DEPTH[1] as i64 * BYTE;
        let mut traffic = BandwidthBudget {
            tokens,
            spare: tokens,
            filled: now,
            lease: now,
            rates: [0; 2],
            depth: 0,
            share,
            sharing: Sharing::FinalTicks,
            budget: 0,
            line: 0,
            bunched_ms: 0,
            widest: [0; 2],
            tally: 0,
            just_spent: 0,
            frame: 0,
            finals_due: Time::NEVER,
        };
        traffic.set_limits(u16::MAX, None);
        traffic
    }

    /// No second passes the player's budget. What their `line` carries only limits what they can do without.
    pub fn set_limits(&mut self, budget_kbit: u16, line: Option<usize>) {
        self.budget = bytes_a_second(budget_kbit) as u16;
        self.line = line.map_or(u16::MAX, |line| line.clamp(THINNEST, u16::MAX.into()) as u16);
        self.work_out_rates();
    }

    /// A primary is alone `until` then, and a backup may send until then.
    #[inline]
    pub fn grant(&mut self, now: Time, share: Share, until: Time, sharing: Sharing) {
        // A primary that was alone has only now heard what its backup did meanwhile.
        if share == Share::Backup || self.share == Share::Backup || self.is_shared() {
            self.fill(now);
        }
        self.lease = until;
        if (share, sharing) != (self.share, self.sharing) {
            self.tokens -= self.borrowed() as i64 * BYTE;
            self.spare -= self.for_stalls() as i64 * BYTE;
            // The next partner begins with a full bucket, in a second for which the former gate may have emptied its own.
            if self.sharing == Sharing::Move && self.may_be_short() {
                self.make_up_for(now, self.depths()[1]);
            }
            (self.share, self.sharing) = (share, sharing);
            self.work_out_rates();
        }
        self.fill(now);
    }

    /// The player has come from a gate that is still the primary for a tick.
    /// A backup that is covering keeps its share of that tick, for which that gate leaves room. Its bucket is empty.
    pub fn take_over(&mut self, now: Time) {
        let is_covering = self.share == Share::Backup && now < self.lease;
        self.grant(now, Share::Primary, now, Sharing::Move);
        self.add(if is_covering { in_span(self.backup_rate(), TICK) as i64 * BYTE } else { 0 }, 0);
        self.filled = now + TICK;
    }

    /// The next gate's first frame must fit. What the player can do without also gives way to that gate's bucket and its partner's,
    /// which both begin full.
    pub fn leave_room_for_a_move(&mut self, now: Time) {
        self.make_up_for(now, self.depths().iter().sum());
        self.tokens -= self.depths()[1] as i64 * BYTE;
    }

    pub fn note_frame(&mut self, bytes: usize) {
        self.frame = bytes.min(self.depths()[1]) as u16;
    }

    pub fn expect_finals(&mut self, due: Time) {
        self.finals_due = due;
    }

    /// Whether the player has asked for no lower budget.
    pub fn is_full(&self) -> bool {
        usize::from(self.budget) == bytes_a_second(u16::MAX)
    }

    #[inline]
    pub fn is_amid_stalls(&self) -> bool {
        self.sharing == Sharing::AmidStalls
    }

    pub fn budget(&self) -> usize {
        self.budget.into()
    }

    /// Whether it is a primary's, and a backup may be sending.
    #[inline]
    pub fn is_shared(&self) -> bool {
        self.share == Share::Primary && self.filled >= self.lease
    }

    /// Whether the line, or the budget, has no room for a frame in every tick.
    #[inline]
    pub fn is_narrow(&self) -> bool {
        self.pace() < NARROW
    }

    /// Whether the budget has none.
    #[inline]
    pub fn is_short(&self) -> bool {
        self.rate() < NARROW
    }

    /// Whether the primary's would be, if a backup sent a frame in every tick too.
    pub fn may_be_short(&self) -> bool {
        self.whole_rate() < NARROW + FOR_EVERY_TICK
    }

    #[inline]
    pub fn for_cover(&self) -> Budget {
        if self.may_be_short() { Budget::Tight } else { Budget::Ample }
    }

    /// Whether no wait would make more room.
    pub fn is_brimming(&self) -> bool {
        bytes(self.tokens) >= self.depth()
    }

    fn depth(&self) -> usize {
        self.depth.into()
    }

    /// How many bytes may go on answers, greetings and final ticks, and on the nearest that go with those.
    #[inline]
    pub fn room(&mut self, now: Time) -> usize {
        self.fill(now);
        bytes(self.tokens)
    }

    /// On final ticks that would be late if they waited any longer. On a tight budget they may borrow what a backup can save up, and
    /// so pass it by that much. No such budget is near the ceiling.
    pub fn room_at_last_call(&mut self, now: Time) -> usize {
        self.fill(now);
        bytes(self.tokens + self.overdraft() as i64 * BYTE)
    }

    /// On cues and look-ups. A backup's bucket may be too small to hold a long cue beside a frame, so a full one keeps nothing back.
    pub fn room_beside_finals(&mut self, now: Time) -> usize {
        let room = self.room(now);
        if now >= self.finals_due {
            0
        } else if self.share == Share::Backup && self.is_brimming() {
            room
        } else {
            room.saturating_sub(self.lacks_at(now, self.finals_due))
        }
    }

    /// What a cue must leave for the frame that follows it. That gives way on a narrow line, or if no wait would make room for both.
    pub fn kept_from_cues(&self, now: Time) -> usize {
        if self.is_narrow() { 0 } else { self.lacks_at(now, now).min(self.depth().saturating_sub(A_CUE)) }
    }

    /// How much must be left now, for a frame to fit `then`.
    pub fn lacks_at(&self, now: Time, then: Time) -> usize {
        usize::from(self.frame).saturating_sub(in_span(self.rate(), then.since(now)))
    }

    /// On the next 200, and on final ticks that are in no hurry.
    #[inline]
    pub fn spare(&mut self, now: Time) -> usize {
        self.fill(now);
        bytes(self.spare).saturating_sub(A_REPLY)
    }

    /// On filling a packet: what would overflow before the next frame, which comes after about so long.
    #[inline]
    pub fn left_over(&mut self, now: Time, next_frame: Duration) -> usize {
        let coming = in_span(self.pace(), next_frame) * 9 / 8;
        self.spare(now).saturating_sub(self.depth().saturating_sub(coming + A_REPLY))
    }

    /// When there will be room for so many bytes, if nothing else is sent.
    pub fn affords_at(&mut self, now: Time, bytes: usize) -> Time {
        let lacking = bytes.saturating_sub(self.room(now));
        now + Duration::from_micros((lacking * BYTE as usize).div_ceil(self.rate()) as u64)
    }

    #[inline]
    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.tally = self.tally.saturating_add(bytes as u16);
        self.make_up_for(now, bytes);
        self.tokens -= bytes as i64 * BYTE;
        self.just_spent = self.just_spent.saturating_add(bytes as u16);
    }

    /// So many bytes were held up, and arrive together with what is sent now. What the player can do without makes room for them.
    #[inline]
    pub fn make_up_for(&mut self, now: Time, bytes: usize) {
        self.fill(now);
        let most_owed = self.pace() as i64 * BYTE;
        self.spare = (self.spare - bytes as i64 * BYTE).max(-most_owed);
    }

    /// The player's path has lately bunched by so many ms. They have been `sent` so many bytes in each tick, for so long since the part that
    /// was known. If the bunch has grown, what they can do without makes up for all that is beyond the rate which would have fitted.
    #[inline]
    pub fn note_bunch(&mut self, now: Time, bunched_ms: u16, sent: impl Fn() -> (usize, Duration)) {
        let known_ms = std::mem::replace(&mut self.bunched_ms, bunched_ms);
        if bunched_ms > known_ms {
            let (bytes, span) = sent();
            let rate = (bytes * TICKS_PER_SECOND as usize).min(self.widest());
            let excess = rate.saturating_sub(self.rate_that_may_bunch(self.has_headroom()));
            self.make_up_for(now, in_span(excess, span + Duration::from_millis(known_ms.into())));
        }
        self.work_out_widest();
    }

    /// What was spent at `spent` did not leave until `now`. So it made no room for what has come in meanwhile.
    pub fn postpone(&mut self, spent: Time, now: Time) {
        if (spent..now).contains(&self.filled) {
            let (just_spent, unsent) = (self.just_spent, i64::from(self.just_spent) * BYTE);
            (self.tokens, self.spare) = (self.tokens + unsent, self.spare + unsent);
            self.fill(now);
            (self.tokens, self.spare, self.just_spent) =
                (self.tokens - unsent, self.spare - unsent, just_spent);
        }
    }

    pub fn take_tally(&mut self) -> usize {
        std::mem::take(&mut self.tally).into()
    }

    fn depths(&self) -> [usize; 2] {
        depths(self.budget())
    }

    fn whole_rate(&self) -> usize {
        self.budget() - self.depths().iter().sum::<usize>() - TRICKLE
    }

    fn borrowed(&self) -> usize {
        if self.sharing == Sharing::Nothing && self.may_be_short() { self.depths()[1] + TRICKLE } else { 0 }
    }

    /// Its bucket and its trickle. On the full budget the room for an untold bunch holds those.
    fn for_a_third_gate(&self) -> usize {
        if self.sharing == Sharing::Move && !self.is_full() { self.depths()[1] + TRICKLE } else { 0 }
    }

    #[inline]
    fn for_stalls(&self) -> usize {
        if self.is_amid_stalls() { FOR_STALLS } else { 0 }
    }

    fn backup_rate(&self) -> usize {
        match self.may_be_short() {
            true if self.sharing == Sharing::Move => {
                FOR_EVERY_TICK.min(self.whole_rate() * BACKUP_SHARE / 100)
            }
            true => FOR_SAVED_TICKS.min(self.whole_rate() * BACKUP_SHARE / 100),
            false => FOR_EVERY_TICK,
        }
    }

    fn work_out_rates(&mut self) {
        let (backup, backup_depth) = match self.sharing == Sharing::WholeCrowd && self.is_full() {
            true => (STANDING_IN * TICKS_PER_SECOND as usize, STANDING_IN + A_REPLY),
            false => (self.backup_rate(), self.depths()[1]),
        };
        let (rates, depth) = match self.share {
            Share::Primary => {
                let alone = self.whole_rate() + self.borrowed() - self.for_a_third_gate();
                ([alone, self.whole_rate() - backup], self.depths()[0])
            }
            Share::Backup => ([backup, TRICKLE], backup_depth),
        };
        (self.rates, self.depth) = (rates.map(|rate| (rate - self.for_stalls()) as u16), depth as u16);
        self.work_out_widest();
        self.add(0, 0);
    }

    fn work_out_widest(&mut self) {
        let rates = [(false, self.rates[0]), (true, self.rates[0].saturating_sub(self.unbilled() as u16))];
        self.widest = rates.map(|(it, rate)| self.line.min(rate).min(self.rate_that_may_bunch(it) as u16));
    }

    /// What a backup that steps in may send beyond its bucket and what the primary leaves it: its share until its last promise of
    /// silence has run out, and its overdraft. What the player can do without leaves a reply's worth of that anyway.
    fn unbilled(&self) -> usize {
        (in_span(self.backup_rate(), QUIET_FOR) + self.overdraft()).saturating_sub(A_REPLY)
    }

    fn overdraft(&self) -> usize {
        if self.may_be_short() { self.depths()[1] } else { 0 }
    }

    /// The most that keeps each second within the budget as it arrives, with a full bucket on top.
    fn rate_that_may_bunch(&self, has_headroom: bool) -> usize {
        let ms = 1_000 + usize::from(self.bunched_ms) + if has_headroom { UNTOLD_BUNCH_MS } else { 0 };
        THINNEST.max((self.budget() - self.depths()[0] - self.for_stalls()) * 1_000 / ms)
    }

    #[inline]
    fn rate(&self) -> usize {
        self.rates[usize::from(self.filled >= self.lease)].into()
    }

    #[inline]
    fn pace(&self) -> usize {
        self.rate().min(self.widest())
    }

    #[inline]
    fn widest(&self) -> usize {
        self.widest[usize::from(self.has_headroom())].into()
    }

    #[inline]
    fn has_headroom(&self) -> bool {
        self.share == Share::Primary && self.lease != Time::NEVER
    }

    #[inline]
    fn fill(&mut self, now: Time) {
        if now > self.filled {
            let leased = self.lease.clamp(self.filled, now);
            // Ten seconds fill any bucket, and no product overflows.
            let [first, second] =
                [leased.0 - self.filled.0, now.0 - leased.0].map(|it| it.min(10_000_000) as i64);
            let gained = i64::from(self.rates[0]) * first + i64::from(self.rates[1]) * second;
            (self.filled, self.just_spent) = (now, 0);
            self.add(gained, gained.min(self.widest() as i64 * (first + second)));
        }
    }

    #[inline]
    fn add(&mut self, tokens: i64, spare: i64) {
        self.tokens = (self.tokens + tokens).min((self.depth() + self.for_stalls()) as i64 * BYTE);
        self.spare = (self.spare + spare).min(self.tokens);
    }
}

#[inline]
fn bytes(tokens: i64) -> usize {
    (tokens.max(0) / BYTE) as usize
}

#[inline]
fn in_span(rate: usize, span: Duration) -> usize {
    rate * span.min(SECOND).as_micros() as usize / BYTE as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fullest_second(sent: &[(Time, usize)]) -> usize {
        let second_from = |&(from, _): &(Time, usize)| -> usize {
            sent.iter().filter(|(at, _)| (from.0..=from.0 + 1_000_000).contains(&at.0)).map(|it| it.1).sum()
        };
        sent.iter().map(second_from).max().unwrap()
    }

    /// Both gates send all that they may, at uneven moments. Now and then the primary stands still before its packet leaves.
    #[test]
    fn no_second_passes_the_budget_whenever_the_backup_steps_in() {
        for (seed, kbit) in (0..30).zip([100, 140, 300].into_iter().cycle()) {
            let (mut random, mut sent, mut now) = (fastrand::Rng::with_seed(seed), Vec::new(), Time(0));
            let mut gates = [Share::Primary, Share::Backup].map(|share| BandwidthBudget::new(now, share));
            gates.iter_mut().for_each(|gate| gate.set_limits(kbit, None));
            let mut is_covering = false;
            for _ in 0..1_000 {
                is_covering ^= random.u8(..40) == 0;
                let leases = if is_covering { [now, Time::NEVER] } else { [Time::NEVER, now] };
                gates[0].fill(now);
                gates[0].grant(now, Share::Primary, leases[0], Sharing::FinalTicks);
                gates[1].grant(now, Share::Backup, leases[1], Sharing::FinalTicks);
                let rooms = gates.each_mut().map(|gate| gate.room(now) * usize::from(random.u8(..5) > 0));
                gates.iter_mut().zip(rooms).for_each(|(gate, bytes)| gate.spend(now, bytes));
                let left = if random.u8(..100) == 0 { now + SECOND / 3 } else { now };
                gates[0].postpone(now, left);
                sent.extend([(left, rooms[0]), (now, rooms[1])]);
                now = left + Duration::from_micros(random.u64(..20_000));
            }
            let (most, budget) = (fullest_second(&sent), bytes_a_second(kbit));
            assert!((budget * 85 / 100..=budget).contains(&most), "seed {seed}: {most} of {budget}");
        }
    }

    /// The primary has sent all that the player can do without, and still takes the backup to be silent.
    #[test]
    fn no_second_passes_a_budget_as_a_backup_steps_in_unannounced_and_overdraws() {
        for kbit in [100, 140, 200, 250, 300] {
            let (mut sent, end) = (Vec::new(), Time(1_000_000));
            let mut gates = [Share::Primary, Share::Backup].map(|share| BandwidthBudget::new(Time(0), share));
            gates.iter_mut().for_each(|gate| gate.set_limits(kbit, None));
            for now in (0..=end.0).step_by(5_000).map(Time) {
                let is_covering = now + QUIET_FOR >= end;
                gates[0].grant(now, Share::Primary, now + QUIET_FOR, Sharing::FinalTicks);
                gates[1].grant(now, Share::Backup, if is_covering { end } else { now }, Sharing::FinalTicks);
                let owed = gates[1].overdraft() * usize::from(now == end);
                let rooms = [gates[0].spare(now), gates[1].room(now) + owed];
                gates.iter_mut().zip(rooms).for_each(|(gate, bytes)| gate.spend(now, bytes));
                sent.extend(rooms.map(|bytes| (now, bytes)));
            }
            assert!(fullest_second(&sent) <= bytes_a_second(kbit), "{kbit}: {}", fullest_second(&sent));
        }
    }

    #[test]
    fn no_gate_overdraws_the_full_budget_for_a_tick_at_its_last_call() {
        for share in [Share::Primary, Share::Backup] {
            let mut gate = BandwidthBudget::new(Time(0), share);
            assert_eq!(gate.room_at_last_call(Time(0)), gate.room(Time(0)));
        }
    }

    #[test]
    fn two_gates_that_send_all_that_they_may_fill_the_budget_to_the_byte() {
        for (kbit, is_covering) in [100, 140, 300].into_iter().flat_map(|kbit| [(kbit, false), (kbit, true)])
        {
            let leases = if is_covering { [Time(0), Time::NEVER] } else { [Time::NEVER, Time(0)] };
            let mut sent = Vec::new();
            for (share, lease) in [Share::Primary, Share::Backup].into_iter().zip(leases) {
                let mut gate = BandwidthBudget::new(Time(0), share);
                gate.set_limits(kbit, None);
                for now in (0..3_000).step_by(5).map(|ms| Time(ms * 1_000)) {
                    gate.grant(now, share, lease, Sharing::FinalTicks);
                    let room = gate.room(now);
                    gate.spend(now, room);
                    sent.push((now, room));
                }
            }
            assert_eq!(fullest_second(&sent), bytes_a_second(kbit) - if is_covering { TRICKLE } else { 0 });
        }
    }

    /// The deep bucket is full as the second begins, and the path bunches by 50 ms more than the player has told of.
    #[test]
    fn a_deep_bucket_and_a_bunch_that_grows_pass_no_ceiling_together() {
        for told_ms in [0, 100, 200, 400] {
            let (mut traffic, mut arrived) = (BandwidthBudget::new(Time(0), Share::Primary), 0);
            traffic.grant(Time(0), Share::Primary, Time(u64::MAX - 1), Sharing::AmidStalls);
            traffic.note_bunch(Time(0), told_ms, || (0, Duration::ZERO));
            for now in (2_000..=3_050 + u64::from(told_ms)).step_by(10).map(|ms| Time(ms * 1_000)) {
                let bytes = traffic.spare(now);
                traffic.spend(now, bytes);
                arrived += bytes;
            }
            assert!((36_000..=bytes_a_second(300)).contains(&arrived), "{arrived} with {told_ms} ms");
        }
    }

    #[test]
    fn no_bunch_takes_the_pace_under_what_the_nearest_need() {
        let mut traffic = BandwidthBudget::new(Time(0), Share::Primary);
        traffic.set_limits(100, None);
        traffic.note_bunch(Time(0), 600, || (0, Duration::ZERO));
        assert_eq!(traffic.widest(), THINNEST);
    }

    #[test]
    fn what_a_path_delivers_in_a_bunch_counts_from_then() {
        let (mut traffic, mut arrived) = (BandwidthBudget::new(Time(0), Share::Primary), 0);
        let stall = Time(2_000_000)..Time(2_300_000);
        for now in (0..3_300).step_by(20).map(|ms| Time(ms * 1_000)) {
            traffic.grant(now, Share::Primary, Time::NEVER, Sharing::FinalTicks);
            if now == stall.end {
                traffic.note_bunch(now, 300, || (1_200, stall.end.since(stall.start)));
            }
            let bytes = traffic.spare(now);
            traffic.spend(now, bytes);
            arrived += if now >= stall.start { bytes } else { 0 };
        }
        assert!((34_000..=bytes_a_second(300)).contains(&arrived), "{arrived}");
    }
}

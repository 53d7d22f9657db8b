//! The bytes that one player is sent: an even pace, under a ceiling that no second may pass.
//!
//! The ceiling is for all gates together, and the player's own gate keeps the account. It bills each tick that their
//! partner has sent or may be sending, and reserves room for those that it has not heard of yet.
//!
//! Final ticks come first (P4). Where room is short, all else leaves what the next second's will need, from both gates.

use std::time::Duration;

use quayside_wire::{TICK, Time, VENUE_PART_BYTES, Watch};

use crate::gate::connections::Carrier;

/// Of any budget, this much is for what the player's standby is told.
const FOR_THE_STANDBY: usize = 200;
/// 300 kbit, less that.
const CEILING: usize = 300_000 / 8 - FOR_THE_STANDBY;
/// The pace is this share of the ceiling, in thousandths, and may be passed by so many bytes.
const PACE: usize = 944;
const BURST: usize = 1_900;
/// Two gates that both send the nearest in every tick need this much. Under it, each sends two ticks at a time.
const LEAST_FOR_TWO_GATES: usize = 200_000 / 8 - FOR_THE_STANDBY;
/// Even so they need this much, if both send long cues too. Under it, each sends three at a time.
const LEAST_IN_PAIRS: usize = 180_000 / 8 - FOR_THE_STANDBY;
/// The layer of finer places leaves this share of the ceiling, in hundredths. So a player who has the whole crowd stays
/// under it even if their path holds packets up for 100 ms, and delivers them together.
const KEPT_FOR_THE_PATH: usize = 10;
/// No line is taken to be thinner than this many bytes a second, which the nearest need.
const THINNEST: usize = 9_000;
/// At a pace under this, frames come in every second tick. Packets' headers would leave room for little else.
const NARROW: usize = 18_000;
/// What only fills a packet leaves this much for the next frame's nearest and farther. On a narrow line it is for two ticks
/// of the nearest, the grid, and the answers that cannot wait for them.
const KEPT_FOR_A_FRAME: [usize; 2] = [650, 1_000];
/// About what those take of each slot in a dense crowd. After a lean part of the last second, little room comes free for them.
const PAIR_A_SLOT: usize = 160;
/// What a gate that the player is moving from may still send: a long round trip's answers.
const FROM_THE_OLD_GATE: usize = 1_000;
/// The old gate also sends a few whole frames before it is hushed. Meanwhile the new one sends only what it must, and the
/// old one has left room for that.
const BOTH_GATES_SEND_FOR: Duration = Duration::from_millis(200);
const FOR_THE_NEW_GATE: usize = 2_500;
const MOVES_WITHIN: Duration = Duration::from_secs(3);
/// Ticks that the player has missed are left to the new gate for this long. Much longer, and they would no longer be kept.
const MAY_BE_MOVING_FOR: Duration = Duration::from_secs(1);
/// What can be done without leaves this much under the ceiling, for the coarse grid and for replies.
const KEPT_FREE: u16 = 150;
/// A stream delivers in bunches that a gate cannot see, so there it leaves room for a frame too.
const KEPT_FREE_ON_A_STREAM: u16 = 1_200;
/// Nothing is sent into this: the frames that a partner sends before this gate hears of it, or misses its heartbeats.
/// Those are two. Under a low budget it is one, and the partner's replies.
const RESERVED_FOR_A_PARTNER: [usize; 2] = [650, 750];
/// Under a tight budget all else leaves this much more while two gates are answering the player's hellos, or soon will be.
const KEPT_FOR_GREETINGS: usize = 2_500;
/// With the pong that shares its packet.
const A_PARTNERS_WELCOME: usize = 200;
/// Under any low budget, while two gates send, this much and a second's pongs. Replies and a player's own state go even if there is no
/// room, and a slow gate's frames are less full than is reckoned.
const KEPT_FOR_TWO_GATES: usize = 400;
const MOST_FOR_PONGS: u64 = 700;
/// This much is left for a backlog: all the ticks that a partner still has, one to a frame, and a page of cues.
const KEPT_FOR_A_BACKLOG: usize = 5_000;
/// A part of the venue, in a packet of its own.
const KEPT_FOR_THE_VENUE: usize = VENUE_PART_BYTES + 120;
const NEWCOMER_GREETS_FOR: Duration = Duration::from_millis(1_500);
/// What can be done without leaves this much more.
const KEPT_FREE_FOR_A_PARTNER: u16 = 650;
/// A starved partner sends all the ticks that it still has at once, and up to 400 ms after they were billed.
const KEPT_FREE_FOR_A_LATE_PARTNER: usize = 1_200;
const PARTNER_MAY_BE_LATE_FOR: Duration = Duration::from_millis(1_400);
/// Under the full budget, the player's own gate spends at most one part in so many of it on cues, and their partner in so many.
const CUES_ONE_IN: [usize; 2] = [4, 16];
/// Together they reach back at least 1.008 s, so packets may bunch a little on their way.
const SLOTS: u64 = 64;
const SLOT_MICROS: u64 = 16_000;
pub const MAY_BUNCH_BY: Duration = Duration::from_micros((SLOTS - 1) * SLOT_MICROS - 1_000_000);

pub fn bytes_a_second(budget_kbit: u16) -> usize {
    usize::from(budget_kbit.clamp(*Watch::BUDGETS_KBIT.start(), *Watch::BUDGETS_KBIT.end())) * 125
}

#[derive(Debug)]
pub struct BandwidthBudget {
    /// In bytes a second, and when all that has been spent will have been paid for at that rate.
    pace: usize,
    paid_at: Time,
    ceiling: usize,
    /// What has been spent since this was last taken.
    tally: usize,
    /// Packets are not filled before the first of these, and leave room for another gate before the second.
    fills_from: Time,
    moves_by: Time,
    /// Until then the player has only just been asked to move.
    moving_until: Time,
    slots: [u16; SLOTS as usize],
    latest_slot: u64,
    /// Of all the slots.
    sum: usize,
    kept_free: u16,
    has_partner: bool,
    /// Until then, what a partner has been billed for may still arrive in the same second as what is sent now.
    covered_until: Time,
    /// Until then a partner may send a run of late ticks at once.
    backlog_until: Time,
    /// And until then final ticks leave room for that too.
    rush_until: Time,
    /// Until then a part of the venue waits for room.
    venue_until: Time,
    /// When the last pong went, and what they take in a second at that rate.
    last_pong: Time,
    for_pongs: usize,
    /// Of the room that there is, this much will be needed for final ticks.
    held_back: usize,
    /// What the nearest have lately taken of each slot on a narrow line, and a quarter more.
    pair_a_slot: usize,
}

impl BandwidthBudget {
    pub fn new(now: Time, carrier: Carrier) -> BandwidthBudget {
        let kept_free = if carrier == Carrier::Stream { KEPT_FREE_ON_A_STREAM } else { KEPT_FREE };
        let mut traffic = BandwidthBudget {
            pace: CEILING * PACE / 1_000,
            paid_at: now,
            ceiling: CEILING,
            tally: 0,
            fills_from: now,
            moves_by: now,
            moving_until: now,
            kept_free,
            has_partner: false,
            covered_until: Time::default(),
            backlog_until: Time::default(),
            rush_until: Time::default(),
            venue_until: Time::default(),
            last_pong: Time::default(),
            for_pongs: 0,
            held_back: 0,
            pair_a_slot: PAIR_A_SLOT,
            slots: [0; SLOTS as usize],
            latest_slot: 0,
            sum: 0,
        };
        traffic.charge(now, BURST);
        traffic
    }

    /// The player comes from another gate, which may just have spent its burst, and may still send a little.
    pub fn take_over(&mut self, now: Time) {
        self.charge(now, self.left_of_burst(now));
        self.count(now, FROM_THE_OLD_GATE);
        if self.is_low() {
            // The nearest alone nearly fill such a budget, so the old gate's last second is taken to have been full, and
            // its last frames count too.
            self.count(now, FROM_THE_OLD_GATE);
            self.assume_full_but_for(FROM_THE_OLD_GATE);
            self.covered_until = now + PARTNER_MAY_BE_LATE_FOR;
        }
        self.fills_from = now + BOTH_GATES_SEND_FOR;
    }

    /// The gate that the player comes from is sound, and has been sending all along. The nearest and
    /// final ticks that are behind may be more than the pace, so only the ceiling holds them.
    pub fn follow_a_sound_gate(&mut self) {
        if !self.is_low() {
            self.assume_full_but_for(FOR_THE_NEW_GATE);
        }
    }

    /// The player has been asked to move. The second in which both gates send must have room for that.
    pub fn expect_a_move(&mut self, now: Time) {
        if now >= self.moves_by {
            self.moving_until = now + MAY_BE_MOVING_FOR;
        }
        self.moves_by = now + MOVES_WITHIN;
        // A second that is still half empty, as a newcomer's is, must not be filled faster than two gates could go on from.
        if self.is_tight() {
            self.slide(now);
            self.assume_full_but_for(self.reserved() + KEPT_FOR_GREETINGS);
        }
    }

    /// Their partner is welcoming them too.
    pub fn expect_a_paired_newcomer(&mut self, now: Time) {
        self.has_partner = true;
        if self.is_tight() {
            self.moves_by = now + NEWCOMER_GREETS_FOR;
        }
    }

    /// Ticks are becoming final faster than they start. A gate cannot keep up with that, so partners step in, and
    /// a former one does so untold. If they are `long_overdue`, so many may follow that they would take all the room.
    pub fn expect_a_backlog(&mut self, now: Time, long_overdue: bool) {
        if !self.is_low() {
            self.backlog_until = now + PARTNER_MAY_BE_LATE_FOR;
            self.rush_until = if long_overdue { self.backlog_until } else { self.rush_until };
        }
    }

    /// A far player pings five times as often as a near one.
    pub fn note_pong(&mut self, now: Time, bytes: usize) {
        let gap = now.0.saturating_sub(std::mem::replace(&mut self.last_pong, now).0);
        self.for_pongs = (bytes as u64 * 1_000_000 / gap.max(1)).min(MOST_FOR_PONGS) as usize;
    }

    /// Two ticks of what a player is always owed have taken so many bytes. To leave room for a dense crowd's would leave
    /// none of the lowest budget, however few are near.
    pub fn note_pair(&mut self, bytes: usize) {
        let each = bytes * SLOT_MICROS as usize / (2 * TICK).as_micros() as usize;
        self.pair_a_slot = (each + each / 4).clamp(self.pair_a_slot.saturating_sub(1), PAIR_A_SLOT);
    }

    pub fn keep_for_the_venue(&mut self, until: Time) {
        self.venue_until = until;
    }

    /// A new partner has been dialled, or reached. No heartbeat tells of its welcomes, and a tight budget has no room to spare for them.
    pub fn count_a_partners_welcome(&mut self, now: Time) {
        if self.is_tight() {
            self.count(now, A_PARTNERS_WELCOME);
        }
    }

    pub fn leave_room_for_a_partner(&mut self) {
        self.has_partner = true;
    }

    /// No second passes the player's budget. What their `line` carries, in bytes a second, only sets the pace.
    pub fn set_limits(&mut self, budget_kbit: u16, line: Option<usize>) {
        self.ceiling = bytes_a_second(budget_kbit) - FOR_THE_STANDBY;
        self.pace = (self.ceiling * PACE / 1_000).min(line.unwrap_or(usize::MAX).max(THINNEST));
    }

    pub fn expects_a_move(&self, now: Time) -> bool {
        now < self.moving_until
    }

    /// Whether the player has asked for no lower budget.
    pub fn is_full(&self) -> bool {
        self.ceiling == CEILING
    }

    pub fn is_narrow(&self) -> bool {
        self.pace < NARROW
    }

    /// Whether two gates cannot both send a frame in every tick.
    pub fn is_low(&self) -> bool {
        self.ceiling < LEAST_FOR_TWO_GATES
    }

    /// How many ticks go in a frame of nothing but final ticks, so that two gates can send them.
    pub fn finals_together(&self) -> usize {
        1 + usize::from(self.is_low()) + usize::from(self.is_tight())
    }

    /// Whether two gates' final ticks take most of it.
    pub fn is_tight(&self) -> bool {
        self.ceiling < LEAST_IN_PAIRS
    }

    /// A partner has sent so many bytes, or may have. The `earlier` ones went while this gate sent nothing, so they do
    /// not slow its pace.
    pub fn spend_for_a_partner(&mut self, now: Time, earlier: usize, bytes: usize) {
        self.charge(now, bytes);
        self.count(now, earlier + bytes);
        self.covered_until = now + PARTNER_MAY_BE_LATE_FOR;
    }

    /// Holds back enough room that so many bytes can be spent in each tick of the next second. What was spent a second before
    /// makes room as it is forgotten, but it may have been spent unevenly.
    pub fn hold_back_for_finals(&mut self, now: Time, bytes: usize) {
        self.slide(now);
        let each = bytes * SLOT_MICROS as usize / TICK.as_micros() as usize;
        let most = if bytes > 0 { self.shortfall(1, each) } else { 0 };
        self.held_back = most.saturating_sub(if self.is_low() { self.reserved() } else { 0 });
    }

    pub fn held_back(&self) -> usize {
        self.held_back
    }

    /// How many bytes a second one gate may spend on cues, if the budget is so low that there is a limit.
    pub fn for_cues(&self, is_partner: bool) -> Option<usize> {
        (self.ceiling < CEILING).then(|| self.ceiling / CUES_ONE_IN[usize::from(is_partner)])
    }

    /// How many bytes may go on the layer of finer places.
    pub fn left_for_detail(&self) -> usize {
        (self.ceiling * (100 - KEPT_FOR_THE_PATH) / 100).saturating_sub(self.sum)
    }

    /// Whether a partner has lately been billed for.
    pub fn is_shared(&self, now: Time) -> bool {
        now < self.covered_until
    }

    pub fn take_tally(&mut self) -> usize {
        std::mem::take(&mut self.tally)
    }

    /// Whether what is left over may go on the whole crowd.
    pub fn may_fill(&self, now: Time) -> bool {
        now >= self.fills_from
    }

    /// How many bytes may go on filling a packet, if the next frame comes so many ticks from now.
    pub fn left_over(&mut self, now: Time, ticks: usize) -> usize {
        let headroom = self.headroom(now);
        // The oldest slots will have gone by then, though the frame may be a little early.
        let gone = (1..2 * ticks as u64)
            .map(|nth| usize::from(self.slots[((self.latest_slot + nth) % SLOTS) as usize]));
        let mut then = headroom + gone.take(SLOTS as usize).sum::<usize>();
        // While two gates send, the next second's final ticks have been allowed for already.
        if self.is_narrow() && !self.is_shared(now) {
            then = then.saturating_sub(self.shortfall(2 * ticks as u64, self.pair_a_slot));
        }
        self.left_of_burst(now)
            .min(then)
            .saturating_sub(KEPT_FOR_A_FRAME[usize::from(self.is_narrow())])
            .min(headroom)
    }

    /// The most by which spending so much in `each` slot, from the `first` that is to come, outruns what is forgotten meanwhile.
    fn shortfall(&self, first: u64, each: usize) -> usize {
        let (mut short, mut most) = (0, 0);
        for nth in first..SLOTS {
            short += each as isize - self.slots[((self.latest_slot + nth) % SLOTS) as usize] as isize;
            most = most.max(short);
        }
        most as usize
    }

    /// How many bytes may be spent on what the player can do without.
    pub fn spare(&mut self, now: Time) -> usize {
        self.left_of_burst(now).min(self.headroom(now))
    }

    /// How many bytes may be spent on what is urgent, whatever the pace.
    pub fn headroom(&mut self, now: Time) -> usize {
        let for_a_move = if now < self.moves_by { FOR_THE_NEW_GATE } else { 0 };
        let is_covered = now < self.covered_until && !self.is_low();
        let for_a_late_partner = if is_covered { KEPT_FREE_FOR_A_LATE_PARTNER } else { 0 };
        self.room(now).saturating_sub(
            usize::from(if self.has_partner && !self.is_low() {
                KEPT_FREE_FOR_A_PARTNER
            } else {
                self.kept_free
            }) + for_a_late_partner.max(for_a_move),
        )
    }

    /// How many bytes may be sent, of anything but final ticks, cues, replies and answers.
    pub fn room(&mut self, now: Time) -> usize {
        let for_the_venue = if now < self.venue_until { KEPT_FOR_THE_VENUE } else { 0 };
        self.room_for_answers(now).saturating_sub(for_the_venue)
    }

    /// The same for answers, which do not wait for the venue.
    pub fn room_for_answers(&mut self, now: Time) -> usize {
        let for_two_gates =
            if self.is_low() && self.is_shared(now) { KEPT_FOR_TWO_GATES + self.for_pongs } else { 0 };
        let for_a_backlog = if now < self.backlog_until { KEPT_FOR_A_BACKLOG } else { 0 };
        self.room_for_cues(now).saturating_sub(for_two_gates + for_a_backlog)
    }

    /// The same for cues, to which provisional state gives way.
    pub fn room_for_cues(&mut self, now: Time) -> usize {
        self.slide(now);
        let kept = if self.is_tight() && now < self.moves_by { KEPT_FOR_GREETINGS } else { 0 };
        self.ceiling.saturating_sub(self.sum + self.reserved() + self.held_back + kept)
    }

    /// Under a low budget, a cue that would soon be late may use what is only reserved.
    pub fn room_for_pressing_cues(&mut self, now: Time) -> usize {
        self.slide(now);
        self.ceiling.saturating_sub(self.sum + self.held_back)
    }

    /// The same for final ticks, which are owed in time (P4). Under a low budget they may use what is only reserved, and
    /// while another gate is believed to be sending, what has been counted for it just in case.
    pub fn room_for_finals(&mut self, now: Time) -> usize {
        self.slide(now);
        let for_a_rush = if now < self.rush_until { KEPT_FOR_A_BACKLOG } else { 0 };
        match () {
            _ if !self.is_low() => self.ceiling.saturating_sub(self.sum + self.reserved() + for_a_rush),
            _ if now < self.covered_until => LEAST_FOR_TWO_GATES.saturating_sub(self.sum),
            _ => self.ceiling.saturating_sub(self.sum),
        }
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.tally += bytes;
        self.charge(now, bytes);
        self.count(now, bytes);
    }

    /// What was spent at `spent` did not leave until `now`.
    pub fn postpone(&mut self, spent: Time, now: Time) {
        if self.latest_slot == spent.0 / SLOT_MICROS {
            let bytes = usize::from(std::mem::take(&mut self.slots[(self.latest_slot % SLOTS) as usize]));
            self.sum -= bytes;
            self.count(now, bytes);
        }
    }

    /// All that was spent `since` then has arrived `now`. The far crowd makes room for it.
    pub fn bunch(&mut self, since: Time, now: Time) {
        self.slide(now);
        let slots = (since.0 / SLOT_MICROS..=self.latest_slot).rev().take(SLOTS as usize);
        let bytes =
            slots.map(|slot| usize::from(std::mem::take(&mut self.slots[(slot % SLOTS) as usize]))).sum();
        self.sum -= bytes;
        self.charge(now, bytes);
        self.count(now, bytes);
    }

    /// Takes the last second to have been spent evenly, all but so many bytes.
    fn assume_full_but_for(&mut self, bytes: usize) {
        let each = (self.ceiling.saturating_sub(self.sum + bytes) / SLOTS as usize) as u16;
        self.slots.iter_mut().for_each(|slot| *slot = slot.saturating_add(each));
        self.sum = self.slots.iter().copied().map(usize::from).sum();
    }

    fn reserved(&self) -> usize {
        if self.has_partner { RESERVED_FOR_A_PARTNER[usize::from(self.is_low())] } else { 0 }
    }

    fn left_of_burst(&self, now: Time) -> usize {
        BURST.saturating_sub(
            (self.paid_at.0.saturating_sub(now.0).saturating_mul(self.pace as u64) / 1_000_000) as usize,
        )
    }

    fn charge(&mut self, now: Time, bytes: usize) {
        self.paid_at = self.paid_at.max(now) + Duration::from_micros((bytes * 1_000_000 / self.pace) as u64);
    }

    fn count(&mut self, now: Time, bytes: usize) {
        self.slide(now);
        let slot = &mut self.slots[(self.latest_slot % SLOTS) as usize];
        let counted = bytes.min(usize::from(u16::MAX - *slot));
        *slot += counted as u16;
        self.sum += counted;
    }

    fn slide(&mut self, now: Time) {
        let present = self.latest_slot.max(now.0 / SLOT_MICROS);
        for slot in (self.latest_slot + 1..=present).take(SLOTS as usize) {
            self.sum -= usize::from(std::mem::take(&mut self.slots[(slot % SLOTS) as usize]));
        }
        self.latest_slot = present;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_keeps_within_the_room_never_sends_more_than_the_ceiling_in_any_second() {
        let (mut traffic, mut sent) = (BandwidthBudget::new(Time(0), Carrier::Datagrams), Vec::new());
        for step in (0..3_000u64).filter(|step| step % 700 < 450) {
            let now = Time(step * 7_001);
            let bytes = traffic.room(now).min((step * 7_919 % 1_500) as usize);
            traffic.spend(now, bytes);
            // Now and then the process stands still before the packet leaves.
            let left = if step % 700 == 449 { Time(now.0 + 1_700_000) } else { now };
            traffic.postpone(now, left);
            sent.push((left, bytes));
        }
        let second_from = |&(from, _): &(Time, usize)| -> usize {
            sent.iter().filter(|(at, _)| (from.0..=from.0 + 1_000_000).contains(&at.0)).map(|it| it.1).sum()
        };
        assert_eq!(sent.iter().map(second_from).max(), Some(CEILING));
    }

    #[test]
    fn what_a_path_delivers_in_a_bunch_counts_from_then() {
        let (mut traffic, mut arrived) = (BandwidthBudget::new(Time(0), Carrier::Datagrams), 0);
        let stall = Time(2_000_000)..Time(2_300_000);
        for now in (0..3_300).step_by(20).map(|ms| Time(ms * 1_000)) {
            if now == stall.end {
                traffic.bunch(stall.start, now);
            }
            let bytes = traffic.room(now).min(700);
            traffic.spend(now, bytes);
            arrived += if now >= stall.start { bytes } else { 0 };
        }
        assert!((CEILING - 700..=CEILING).contains(&arrived), "{arrived}");
    }
}

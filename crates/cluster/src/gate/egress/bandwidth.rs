//! The bytes that one player is sent: an even pace, under a ceiling that no second may pass.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::TICKS_PER_SECOND;

use crate::gate::connections::Carrier;

/// Of any budget, this much is for what the player's standby is told.
const FOR_THE_STANDBY: usize = 200;
/// 300 kbit, less that.
const CEILING: usize = 300_000 / 8 - FOR_THE_STANDBY;
/// The pace is this share of the ceiling, in thousandths, and may be passed by so many bytes.
const PACE: usize = 944;
const BURST: usize = 1_900;
/// Two gates that both send the nearest need this much. A lower budget yields to that, rather than lose final ticks.
const LEAST_FOR_TWO_GATES: usize = 200_000 / 8 - FOR_THE_STANDBY;
/// No line is taken to be thinner than this many bytes a second, which the nearest need.
const THINNEST: usize = 9_000;
/// At a pace under this, frames come in every second tick. Packets' headers would leave room for little else.
const NARROW: usize = 18_000;
/// What only fills a packet leaves this much for the next frame's nearest and farther. On a narrow line it is for two ticks
/// of the nearest, the grid, and the answers that cannot wait for them.
const KEPT_FOR_A_FRAME: [usize; 2] = [650, 1_000];
/// What a gate that the player is moving from may still send: a long round trip's answers.
const FROM_THE_OLD_GATE: usize = 1_000;
/// The old gate also sends a few whole frames before it is hushed. Meanwhile the new one sends only what it must, and the
/// old one has left room for that.
const BOTH_GATES_SEND_FOR: Duration = Duration::from_millis(200);
const FOR_THE_NEW_GATE: usize = 1_500;
const MOVES_WITHIN: Duration = Duration::from_secs(3);
/// What can be done without leaves this much under the ceiling, for the coarse grid and for replies.
const KEPT_FREE: u16 = 150;
/// A stream delivers in bunches that a gate cannot see, so there it leaves room for a frame too.
const KEPT_FREE_ON_A_STREAM: u16 = 1_200;
/// A partner may have sent four ticks before this gate hears that it has stepped in.
const KEPT_FREE_FOR_A_PARTNER: u16 = 1_300;
/// A budget that yields to a partner's frames must still have room for its welcomes, and its answers to copies of inputs.
const KEPT_FREE_FOR_A_QUIET_PARTNER: u16 = 800;
/// Together they reach back at least 1.008 s, so packets may bunch a little on their way.
const SLOTS: u64 = 64;
const SLOT_MICROS: u64 = 16_000;
pub const MAY_BUNCH_BY: Duration = Duration::from_micros((SLOTS - 1) * SLOT_MICROS - 1_000_000);

#[derive(Debug)]
pub struct Traffic {
    /// In bytes a second, and when all that has been spent will have been paid for at that rate.
    pace: usize,
    paid_at: Time,
    ceiling: usize,
    /// What has been spent since this was last taken.
    tally: usize,
    /// Packets are not filled before the first of these, and leave room for another gate before the second.
    fills_from: Time,
    moves_by: Time,
    slots: [u16; SLOTS as usize],
    latest_slot: u64,
    /// Of all the slots.
    sum: usize,
    kept_free: u16,
}

impl Traffic {
    pub fn new(now: Time, carrier: Carrier) -> Traffic {
        let kept_free = if carrier == Carrier::Stream { KEPT_FREE_ON_A_STREAM } else { KEPT_FREE };
        let mut traffic = Traffic {
            pace: CEILING * PACE / 1_000,
            paid_at: now,
            ceiling: CEILING,
            tally: 0,
            fills_from: now,
            moves_by: now,
            kept_free,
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
        self.fills_from = now + BOTH_GATES_SEND_FOR;
    }

    /// The player has been asked to move. The second in which both gates send must have room for that.
    pub fn expect_a_move(&mut self, now: Time) {
        self.moves_by = now + MOVES_WITHIN;
    }

    pub fn leave_room_for_a_partner(&mut self) {
        self.kept_free = KEPT_FREE_FOR_A_PARTNER;
    }

    /// In bytes a second. No second passes the player's `budget`. What their `line` carries only sets the pace.
    pub fn set_limits(&mut self, budget: usize, line: Option<usize>) {
        self.ceiling = CEILING.min(budget - FOR_THE_STANDBY);
        self.pace = (self.ceiling * PACE / 1_000).min(line.unwrap_or(usize::MAX).max(THINNEST));
    }

    pub fn expects_a_move(&self, now: Time) -> bool {
        now < self.moves_by
    }

    pub fn is_narrow(&self) -> bool {
        self.pace < NARROW
    }

    /// A partner may be sending this much in each of so many ticks.
    pub fn spend_for_a_partner(&mut self, now: Time, ticks: usize, bytes: usize) {
        let under_the_ceiling = self.lent_to_a_partner() / TICKS_PER_SECOND as usize;
        self.charge(now, ticks * bytes.saturating_sub(under_the_ceiling));
        self.count(now, ticks * bytes.saturating_sub(under_the_ceiling));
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
        let headroom =
            self.headroom(now).saturating_sub(if now < self.moves_by { FOR_THE_NEW_GATE } else { 0 });
        // The oldest slots will have gone by then, though the frame may be a little early.
        let gone = (1..2 * ticks as u64)
            .map(|nth| usize::from(self.slots[((self.latest_slot + nth) % SLOTS) as usize]));
        let then = headroom + gone.take(SLOTS as usize).sum::<usize>();
        self.left_of_burst(now)
            .min(then)
            .saturating_sub(KEPT_FOR_A_FRAME[usize::from(self.is_narrow())])
            .min(headroom)
    }

    /// How many bytes may be spent on what the player can do without.
    pub fn spare(&mut self, now: Time) -> usize {
        self.left_of_burst(now).min(self.headroom(now))
    }

    /// How many bytes may be spent on what is urgent, whatever the pace.
    pub fn headroom(&mut self, now: Time) -> usize {
        let kept_free = usize::from(self.kept_free).saturating_sub(self.lent_to_a_partner());
        self.room(now).saturating_sub(kept_free.max(self.kept_free.min(KEPT_FREE_FOR_A_QUIET_PARTNER).into()))
    }

    /// How many bytes may be sent at all.
    pub fn room(&mut self, now: Time) -> usize {
        self.slide(now);
        self.ceiling.saturating_sub(self.sum)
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

    fn lent_to_a_partner(&self) -> usize {
        LEAST_FOR_TWO_GATES.saturating_sub(self.ceiling)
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
        let (mut traffic, mut sent) = (Traffic::new(Time(0), Carrier::Datagrams), Vec::new());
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
        let (mut traffic, mut arrived) = (Traffic::new(Time(0), Carrier::Datagrams), 0);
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

//! A player who has said what they want to be sent: their budget, their camera and the whole crowd.

use quayside_wire::{Receipt, Time};
use quayside_world::Tick;

use super::congestion::Congestion;
use super::crowd::CrowdSender;
use crate::prefetch::prefetch_bytes;

/// A player asks once they have heard nothing of their own gate for so many ms, and has left it well before the end.
const ASKS_AFTER_MS: std::ops::Range<u16> = 100..1_000;
/// Three messages in a row are as long. A receipt tells of those for as long as an asking holds.
const LOST_IN_A_ROW: u64 = 0b111;
const LOSSES_TOLD_FOR: u32 = 4;

/// What every frame reads comes first, here and in its parts.
#[derive(Debug, Default)]
#[repr(C, align(64))]
pub struct Viewer {
    pub attempt: u32,
    /// Of the next `Crowd` message.
    pub serial: u16,
    pub budget_kbit: u16,
    pub camera: Option<[u32; 2]>,
    /// They are sent every slice, and are no longer new. The coarse grid would tell them nothing.
    pub has_whole_crowd: bool,
    /// When they began to watch through this gate.
    pub since: Time,
    /// At the player's own gate: until then they may be asking their partner.
    pub may_be_asking_until: Time,
    pub congestion: Congestion,
    pub stands_in_until: Option<Time>,
    /// The newest tick that the player had heard of when they began to ask.
    pub asked_from: Tick,
    pub crowd: Option<CrowdSender>,
}

impl Viewer {
    /// What every frame reads of it.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_bytes(self, std::mem::offset_of!(Viewer, congestion) + Congestion::SENDING_BYTES);
        prefetch_bytes(&self.crowd, CrowdSender::IDLE_BYTES);
    }

    #[inline]
    pub fn prefetch_for_a_watch(&self) {
        prefetch_bytes(self, std::mem::offset_of!(Viewer, crowd) + CrowdSender::IDLE_BYTES);
    }

    #[inline]
    pub fn prefetch_for_a_receipt(&self) {
        self.congestion.prefetch_oldest();
        self.crowd.iter().for_each(CrowdSender::prefetch_oldest);
    }

    #[inline]
    pub fn prefetch_queues(&self) {
        self.congestion.prefetch_queue();
        self.crowd.iter().for_each(CrowdSender::prefetch_queue);
    }

    /// Whether the player last heard of their own gate when it had got no further than this tick. A heartbeat may have been lost.
    pub fn lost_touch_by(&self, tick: Tick) -> bool {
        self.asked_from <= tick.next()
    }

    pub fn may_be_asking_their_partner(&self, now: Time) -> bool {
        now < self.may_be_asking_until
    }

    /// Whether what this gate has sent has failed to reach the player, for long enough that they would ask their partner.
    pub fn has_gone_unheard(&self, arrived: Time, receipt: Receipt) -> bool {
        (ASKS_AFTER_MS.contains(&receipt.waited_ms) && self.congestion.has_overdue(arrived))
            || (0..=LOSSES_TOLD_FOR).any(|nth| receipt.heard >> nth & LOST_IN_A_ROW == 0)
    }

    /// Whether the player has just told their partner that their own gate is silent.
    pub fn asks_to_stand_in(&self, now: Time) -> bool {
        self.stands_in_until.is_some_and(|until| now < until)
    }
}

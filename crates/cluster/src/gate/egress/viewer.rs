//! A player who has said what they want to be sent: their budget, their camera and the whole crowd.
//!
//! A partner *stands in* with the whole crowd in the frames with which it covers, but only while their own gate is silent both to it
//! and to the player, who shows that by asking again and again. So it uses room that their own gate has left unused.
//!
//! That gate may only be cut off from both, and still be sending. So the partner refuses a player who has heard it since the partner last did. And
//! if both lost it at the same moment, the player's receipts tell it so, and it bills them for what the partner may be sending.

use std::time::Duration;

use quayside_wire::{CrowdWriter, MAX_DATAGRAM, Receipt, Time, Watch};
use quayside_world::Tick;

use super::bandwidth;
use super::congestion::Congestion;
use super::crowd::CrowdSender;
use crate::gate::connections::{Outgoing, Player};
use crate::gate::view::PieceRing;

/// The places of the largest venue, in a view's steps.
const FURTHEST: u32 = (1 << 22) - 1;
/// A player asks a partner to stand in every 100 ms, so one asking may be lost.
const STANDS_IN_FOR: Duration = Duration::from_millis(250);
/// What it has sent is remembered for this much longer, in case it becomes their own gate.
const REMEMBERED_FOR: Duration = Duration::from_millis(500);
/// Its packets are no longer than this. The rest is for their own gate, which may wake with a burst.
pub const STANDING_IN_BYTES: usize = 950;
/// A player asks once they have heard nothing of their own gate for so many ms, and has left it well before the end.
const ASKS_AFTER_MS: std::ops::Range<u16> = 100..1_000;
/// Three messages in a row are as long. A receipt tells of those for as long as an asking holds.
const LOST_IN_A_ROW: u64 = 0b111;
const LOSSES_TOLD_FOR: u32 = 4;

#[derive(Debug, Default)]
pub struct Viewer {
    attempt: u32,
    /// Of the next `Crowd` message.
    serial: u16,
    budget_kbit: u16,
    pub camera: Option<[u32; 2]>,
    crowd: Option<CrowdSender>,
    congestion: Congestion,
    stands_in_until: Option<Time>,
    /// The newest tick that the player had heard of when they began to ask.
    asked_from: Tick,
    /// At the player's own gate: until then they may be asking their partner.
    may_be_asking_until: Time,
}

impl Viewer {
    /// Whether the player last heard of their own gate when it had got no further than this tick. A heartbeat may have been lost.
    pub fn lost_touch_by(&self, tick: Tick) -> bool {
        self.asked_from <= tick.next()
    }

    pub fn may_be_asking_their_partner(&self, now: Time) -> bool {
        now < self.may_be_asking_until
    }

    /// Whether what this gate has sent has failed to reach the player, for long enough that they would ask their partner.
    fn has_gone_unheard(&self, arrived: Time, receipt: Receipt) -> bool {
        (ASKS_AFTER_MS.contains(&receipt.waited_ms) && self.congestion.has_overdue(arrived))
            || (0..=LOSSES_TOLD_FOR).any(|nth| receipt.heard >> nth & LOST_IN_A_ROW == 0)
    }

    /// Whether the player has just told their partner that their own gate is silent.
    fn asks_to_stand_in(&self, now: Time) -> bool {
        self.stands_in_until.is_some_and(|until| now < until)
    }
}

pub fn hear_watch(player: &mut Player, arrived: Time, watch: Watch, pieces: &PieceRing) {
    (player.knows, player.first_watch) = (watch.knows, None);
    if watch.attempt != player.attempt {
        return;
    }
    let is_partner = player.is_covered_only();
    if let Some(viewer) = &mut player.viewer {
        if viewer.stands_in_until.take_if(|until| *until + REMEMBERED_FOR < arrived).is_some() {
            viewer.crowd = None;
        }
        if viewer.attempt != watch.attempt {
            let crowd = viewer.crowd.take().filter(|crowd| crowd.is_standing_in);
            **viewer = Viewer { attempt: watch.attempt, crowd, ..Viewer::default() };
        }
    }
    let viewer =
        player.viewer.get_or_insert_with(|| Box::new(Viewer { attempt: watch.attempt, ..Viewer::default() }));
    if ![0, watch.budget_kbit].contains(&std::mem::replace(&mut viewer.budget_kbit, watch.budget_kbit)) {
        viewer.crowd.iter_mut().for_each(CrowdSender::note_new_budget);
    }
    if !viewer.asks_to_stand_in(arrived) {
        viewer.asked_from = watch.holdings.map_or(Tick::OPENING, |holdings| holdings.newest);
    }
    viewer.stands_in_until = (is_partner && watch.wants_crowd).then(|| arrived + STANDS_IN_FOR);
    viewer.camera = watch.camera.map(|at| at.map(|steps| steps.min(FURTHEST)));
    match (&mut viewer.crowd, watch.wants_crowd) {
        (crowd, false) => *crowd = None,
        (crowd @ None, true) => *crowd = Some(CrowdSender::new(watch.holdings, pieces)),
        (Some(crowd), true) => {
            watch.holdings.into_iter().for_each(|holdings| crowd.hear_holdings(holdings, pieces));
            watch.receipt.into_iter().for_each(|receipt| crowd.hear_receipt(receipt, viewer.serial));
        }
    }
    let budget = bandwidth::bytes_a_second(watch.budget_kbit);
    watch.receipt.into_iter().for_each(|receipt| viewer.congestion.hear(arrived, receipt, budget));
    player.traffic.set_limits(watch.budget_kbit, viewer.congestion.limit());
    let may_ask = watch.holdings.is_some() && player.traffic.is_full();
    if may_ask && watch.receipt.is_some_and(|receipt| viewer.has_gone_unheard(arrived, receipt)) {
        viewer.may_be_asking_until = arrived + STANDS_IN_FOR;
    }
}

/// Fills the rest of the packet that a frame of so many `ticks` has ended, and that holds `in_packet` bytes. Even when there
/// is no room for the crowd, the message goes: its receipts measure the line.
pub fn fill_packet(
    player: &mut Player,
    now: Time,
    ticks: usize,
    in_packet: usize,
    pieces: &PieceRing,
    outgoing: &mut Outgoing,
) {
    if let Some(watch) = player.first_watch.take() {
        hear_watch(player, now, *watch, pieces);
    }
    let is_partner = player.is_covered_only();
    let Some(viewer) = &mut player.viewer else { return };
    let is_asked = viewer.asks_to_stand_in(now) && player.traffic.is_full();
    if !player.traffic.may_fill(now) || (is_partner && !is_asked) {
        return;
    }
    let longest = if is_partner { STANDING_IN_BYTES } else { MAX_DATAGRAM };
    let most = longest.saturating_sub(in_packet).min(player.traffic.room(now));
    let room = player.traffic.left_over(now, ticks).clamp(CrowdWriter::EMPTY_BYTES, MAX_DATAGRAM).min(most);
    viewer
        .crowd
        .iter_mut()
        .for_each(|crowd| crowd.note_room(room.saturating_sub(CrowdWriter::EMPTY_BYTES) / ticks));
    if room < CrowdWriter::EMPTY_BYTES {
        return;
    }
    let (serial, packet) = (viewer.serial, outgoing.room(player.outlet, room));
    let mut writer =
        CrowdWriter::new(player.seat, viewer.attempt as u8, serial, pieces.newest(), room, packet);
    if let Some(crowd) = &mut viewer.crowd {
        (crowd.knows, crowd.is_standing_in) = (player.knows, is_partner);
        let at = viewer.camera.or(player.sight.finals.at).or(player.sight.near.at);
        if crowd.fill(pieces, at, serial, &mut writer) && !is_partner {
            writer.end_within(player.traffic.left_for_detail());
            crowd.add_fine(pieces, player.knows, &mut writer);
        }
    }
    player.traffic.spend(now, writer.bytes());
    viewer.serial = serial.wrapping_add(1);
    viewer.congestion.note_sent(now, serial, player.traffic.take_tally());
}

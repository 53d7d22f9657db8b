//! A player who has said what they want to be sent: their budget, their camera and the whole crowd.

use quayside_wire::{CrowdWriter, MAX_DATAGRAM, Time, Watch};

use super::bandwidth;
use super::congestion::Congestion;
use super::crowd::CrowdSender;
use crate::gate::connections::{Outgoing, Player};
use crate::gate::view::PieceRing;

/// The places of the largest venue, in a view's steps.
const FURTHEST: u32 = (1 << 22) - 1;

#[derive(Debug, Default)]
pub struct Viewer {
    attempt: u32,
    /// Of the next `Crowd` message.
    serial: u16,
    pub camera: Option<[u32; 2]>,
    crowd: Option<CrowdSender>,
    congestion: Congestion,
}

pub fn hear_watch(player: &mut Player, arrived: Time, watch: Watch, pieces: &PieceRing) {
    player.knows = watch.knows;
    if watch.attempt != player.attempt {
        return;
    }
    player.viewer.take_if(|viewer| viewer.attempt != watch.attempt);
    let viewer =
        player.viewer.get_or_insert_with(|| Box::new(Viewer { attempt: watch.attempt, ..Viewer::default() }));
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
    let Some(viewer) = &mut player.viewer else { return };
    if !player.traffic.may_fill(now) {
        return;
    }
    let most = MAX_DATAGRAM.saturating_sub(in_packet).min(player.traffic.room(now));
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
        crowd.knows = player.knows;
        let at = viewer.camera.or(player.sight.finals.at).or(player.sight.near.at);
        if crowd.fill(pieces, at, serial, &mut writer) {
            writer.end_within(player.traffic.left_for_detail());
            crowd.add_fine(pieces, player.knows, &mut writer);
        }
    }
    player.traffic.spend(now, writer.bytes());
    viewer.serial = serial.wrapping_add(1);
    viewer.congestion.note_sent(now, serial, player.traffic.take_tally());
}

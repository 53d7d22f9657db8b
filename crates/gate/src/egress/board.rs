//! Sends players the board of a show that has rules of its own. It is always whole, so one that is lost is not sent again.

use quayside_wire::{BOARD_EVERY, Board, Down, Time};
use quayside_world::Tick;

use crate::outgoing::Outgoing;
use crate::players::Player;

/// After a frame of so many `ticks`, whose last packet holds `in_packet` bytes. The board rides in that if it can, and
/// takes its room from the whole crowd. Returns how many bytes the last packet then holds.
pub fn offer(
    board: &Board,
    player: &mut Player,
    now: Time,
    (round, ticks): (Tick, usize),
    in_packet: usize,
    outgoing: &mut Outgoing,
) -> usize {
    if round.0.wrapping_add(player.session.player.0) % BOARD_EVERY >= ticks as u64 {
        return in_packet;
    }
    let room = player.traffic.room(now);
    if player.send_within(now, room, Down::Board(board.clone()), outgoing) {
        return outgoing.room(player.outlet, 0).len().min(in_packet + board.message_bytes());
    }
    in_packet
}

//! What a rehearsal's feeder sends in place of frames: each player's answers and cues, and where their own body is.
//!
//! The places of all who share a connection go together, in frames for its first seat. That is all that a bot steers by.

use quayside_cluster::protocol::delta::Notes;
use quayside_wire::{
    FrameWriter, History, MAX_DATAGRAM, MOST_VIEWS, Record, Schedule, Seat, TICK, Tier, Time,
};
use quayside_world::Tick;

use super::SORT_PLAYERS_EVERY;
use crate::cues;
use crate::outgoing::{Outgoing, Outlet};
use crate::players::{Players, Share, Sharing};
use crate::view::Snapshots;

#[derive(Debug, Default)]
pub struct FeederRounds {
    /// Of the last provisional view that was sent.
    serial: u64,
    /// When answers stop waiting for the next view.
    due: Time,
    count: u64,
    writer: FrameWriter,
    /// For one connection.
    records: Vec<Record>,
}

impl FeederRounds {
    pub fn next_wake(&self) -> Time {
        self.due
    }

    pub fn wake(
        &mut self,
        now: Time,
        schedule: Schedule,
        snapshots: &Snapshots,
        players: &mut Players,
        outgoing: &mut Outgoing,
    ) {
        let view = snapshots.provisional(snapshots.round());
        let is_new = std::mem::replace(&mut self.serial, view.serial) != view.serial;
        if !is_new && now < self.due {
            return;
        }
        (self.due, self.count) = (now + 2 * TICK, self.count + 1);
        if self.count.is_multiple_of(SORT_PLAYERS_EVERY) {
            players.sort();
        }
        let mut outlet: Option<Outlet> = None;
        for nth in 0..players.order().len() {
            players.prefetch_in_order(nth + 4);
            let Some(player) = &mut players.at(players.order()[nth]) else { continue };
            if let Some(last) =
                outlet.replace(player.outlet).filter(|it| it.connection != player.outlet.connection)
            {
                self.send_places(view.tick, last, outgoing);
            }
            player.traffic.grant(now, Share::Primary, Time::NEVER, Sharing::Nothing);
            cues::offer(now, || schedule.tick_at(now), &snapshots.cues, player, outgoing);
            player.send_answers(MAX_DATAGRAM, outgoing);
            player.send_waiting(now, outgoing);
            if is_new && let Some(at) = view.everyone.find(player.body, player.sight.near.at) {
                let record = view.everyone.index.records()[at as usize];
                player.sight.near.at = Some(record.at());
                self.records.push(record);
            }
        }
        outlet.into_iter().for_each(|last| self.send_places(view.tick, last, outgoing));
    }

    /// Lots that are at different ticks get a scene each, as in any frame.
    fn send_places(&mut self, tick: Tick, to: Outlet, outgoing: &mut Outgoing) {
        self.records.sort_by_key(Record::age);
        for records in self.records.chunk_by(|a, b| a.age() == b.age()).flat_map(|it| it.chunks(MOST_VIEWS)) {
            self.writer.records_within(
                usize::MAX,
                (tick - records[0].age().into(), Tier::Others),
                records,
                false,
                &mut History::default(),
            );
            outgoing.write(to, |out| self.writer.finish(Seat(0), out));
        }
        self.records.clear();
    }
}

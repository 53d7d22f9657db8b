//! One player's packets and delays after the warm-up, by which the kinds of bot are compared.

use std::time::Duration;

use quayside_client::transport::PacketCounts;
use quayside_wire::Time;
use serde::{Deserialize, Serialize};

use super::Player;
use crate::bots::group::GroupState;
use crate::bots::switchboard::{LineId, Switchboard};
use crate::bots::watch::{Mean, Watch};
use crate::record::{BotKind, Means, Samples};

const COUNT_EVERY: Duration = Duration::from_secs(1);

/// It leaves out each second in which the player's connections changed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    #[serde(skip)]
    last: Option<Reading>,
    seconds: f64,
    packets: PacketCounts,
    /// To an acknowledgement, to provisional state and to final state.
    delays_ms: [Mean; 3],
}

#[derive(Clone, Copy, Debug)]
struct Reading {
    at: Time,
    connections: [Option<LineId>; 2],
    packets: PacketCounts,
}

impl Player {
    /// Once a tick, until the script ends.
    pub(super) fn take_census(&mut self, now: Time, board: &Switchboard, group_state: &GroupState) {
        if now < self.census_due {
            return;
        }
        self.census_due = now + COUNT_EVERY;
        let counts = [self.call, self.standby].map(|call| board.packets(call?.connection_seat));
        let witness = self.witness.as_mut().filter(|it| it.input_tracker.honest && counts[0].is_some());
        let Some(witness) = witness else { return self.ledger.last = None };
        let reading = Reading {
            at: now,
            connections: counts.map(|it| Some(it?.0)),
            packets: counts.into_iter().flatten().fold(PacketCounts::default(), |sum, (_, more)| sum + more),
        };
        let (ledger, delays_ms) = (&mut *self.ledger, witness.take_delays_ms());
        let warm = group_state.performance.start + group_state.performance.scenario.warmup;
        let last = ledger.last.replace(reading);
        if let Some(last) = last.filter(|last| last.at >= warm && last.connections == reading.connections) {
            ledger.seconds += now.since(last.at).as_secs_f64();
            ledger.packets = ledger.packets + reading.packets.since(last.packets);
            ledger.delays_ms.iter_mut().zip(delays_ms).for_each(|(sum, more)| sum.join(more));
        }
    }
}

/// Adds these players' means to the record.
pub fn report(players: &[Player], kind: BotKind, watch: &Watch) {
    let over_players = |mean: fn(&Ledger) -> Option<f64>| -> Samples {
        players.iter().map(|player| &*player.ledger).filter(|it| it.seconds > 0.0).filter_map(mean).collect()
    };
    let means = Means {
        packets_sent: over_players(|it| Some(it.packets.sent as f64 / it.seconds)),
        packets_received: over_players(|it| Some(it.packets.received as f64 / it.seconds)),
        ack_extra_ms: over_players(|it| it.delays_ms[0].value()),
        provisional_age_ms: over_players(|it| it.delays_ms[1].value()),
        final_age_ms: over_players(|it| it.delays_ms[2].value()),
    };
    watch.record().census.of(kind).join(&means);
}

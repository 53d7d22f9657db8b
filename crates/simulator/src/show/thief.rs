//! An attacker who has a gate's key, and sends messages that only other parts may send.

use std::time::Duration;

use quayside_cluster::protocol::address::{GateId, Group, ShardId};
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_cluster::protocol::finality::Announcement;
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{AskTime, Inquiry, Setting, Submit, Submitted};
use quayside_cluster::{Address, Message};
use quayside_world::{BodyId, Input, InputNumber, Intent, Place, Tick, Venue};

use super::Show;
use crate::SlowLog;
use crate::event_queue::{SimEvent, true_time};

/// No show has so many gates, so all that comes from this one is the thief's.
pub const THIEF: Address = Address::Gate(GateId(u16::MAX));

const FLOOD_EVERY: Duration = Duration::from_millis(20);

impl Show {
    /// No input has the number 0. So each takes a leader's time to answer, and changes nothing.
    pub(super) fn book_flood(&mut self) {
        let SlowLog { ref during, flood, .. } = self.script.slow_log;
        let input = Input { body: BodyId(1), number: InputNumber(0), intent: Intent::default() };
        let junk = Submitted {
            tick: Tick(u64::MAX),
            input,
            epoch: Epoch(0),
            objection: None,
            and_next: 0,
            schedule: Default::default(),
        };
        let inputs = vec![junk; flood * FLOOD_EVERY.as_millis() as usize / 1000];
        let times = (0..).map(|nth| during.start + FLOOD_EVERY * nth);
        for at in times.take_while(|&at| at < during.end && flood > 0) {
            for to in self.script.layout.replicas_of(Group::Shard(ShardId(0))) {
                let message = Submit { inputs: inputs.clone() }.into();
                self.queue.at(at, SimEvent::Message { from: THIEF, to, message });
            }
        }
    }

    pub(super) fn speak_as_thief(&mut self) {
        let next_year = true_time(self.queue.now) + Duration::from_secs(365 * 86_400);
        let venue = self.script.venue.clone();
        let mut lies: Vec<Message> = vec![
            AskTime { life: 1, asked: Duration::ZERO, has: Some((next_year, Setting(1))) }.into(),
            Inquiry { close: (1..1_000).map(BodyId).collect(), ..Inquiry::default() }.into(),
            Call::by_operator(1, Action::Doors { closed: true }).into(),
            Call::by_operator(2, Action::Venue(Venue { blocks: Vec::new(), ..venue.clone() })).into(),
            Call::by_operator(3, Action::Venue(Venue { size: Place { x: -1, y: -1 }, ..venue })).into(),
        ];
        // Whichever tick comes next.
        for tick in Tick(1).through(Tick(30 * (self.queue.now.as_secs() + 1))) {
            lies.push(
                Announcement {
                    tick,
                    digest: Default::default(),
                    lots: Vec::new(),
                    footprint_map: Default::default(),
                    show: None,
                    has_ceilings: false,
                    reporters: Default::default(),
                    at: Default::default(),
                }
                .into(),
            );
        }
        for to in Vec::from_iter(self.hosts.keys().copied()) {
            lies.iter().for_each(|lie| self.send(THIEF, to, lie.clone()));
        }
    }
}

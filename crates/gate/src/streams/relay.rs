//! Sends the samples of a gate's own performers to every other gate. Only a gate that has some asks which gates there are.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::message::{AskGates, LiveGates, Streamed};
use quayside_cluster::{Address, Layout};
use quayside_wire::Time;

use crate::Out;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Each director names those that it hears. A gate is dropped once they have named only others for this long.
const NAMED_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct StreamRelay {
    /// With when each was last named. They are kept while no director answers.
    gates: BTreeMap<GateId, Time>,
    next_ask: Time,
    /// The last that was sent, and when. A gate that is named only after that still gets it.
    last: Option<(Streamed, Time)>,
}

impl StreamRelay {
    pub fn send(&mut self, now: Time, layout: Layout, streamed: Streamed, out: &mut Out) {
        if now >= self.next_ask {
            self.next_ask = now + ASK_EVERY;
            layout.directors().for_each(|director| out.send(director, AskGates));
        }
        self.gates.keys().for_each(|&gate| out.send(Address::Gate(gate), streamed.clone()));
        self.last = Some((streamed, now));
    }

    pub fn hear(&mut self, now: Time, me: GateId, LiveGates(gates): LiveGates, out: &mut Out) {
        let last = self.last.as_ref().filter(|(_, sent)| now <= *sent + super::LATE_AFTER);
        for gate in gates.into_iter().filter(|&gate| gate != me) {
            if let (None, Some((streamed, _))) = (self.gates.insert(gate, now), last) {
                out.send(Address::Gate(gate), streamed.clone());
            }
        }
        self.gates.retain(|_, named| now < *named + NAMED_FOR);
    }
}

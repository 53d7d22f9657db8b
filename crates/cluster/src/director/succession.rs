//! Decides when a standby director asks to lead. The control group has the last word, and takes plans from
//! one director only, so two who both think that they should lead do no harm.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use super::assigning::LANES;
use crate::protocol::address::DirectorId;
use crate::protocol::message::DirectorHeartbeat;
use crate::timeouts::SUCCEED_AFTER;

const STAGGER: Duration = Duration::from_millis(60);
/// A director that is this many ticks behind is not hearing from the lanes.
const BEHIND_TICKS: u64 = 15;
/// A director that hears poorly takes the others for gone once none has been heard for this long. It outlasts three
/// retransmissions of one packet, which take 1.4 s.
const GONE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Succession {
    /// When each other director last seemed able to lead, and when it last seemed to be working at all.
    fit: BTreeMap<DirectorId, Time>,
    working: BTreeMap<DirectorId, Time>,
    /// On how many machines each last said that it hears sim nodes.
    machines: BTreeMap<DirectorId, usize>,
}

impl Succession {
    /// One that hears fewer `machines` than this director would take the lanes from nodes that are well.
    pub fn hear(
        &mut self,
        now: Time,
        from: DirectorId,
        heartbeat: DirectorHeartbeat,
        last_final: Tick,
        machines: usize,
    ) {
        self.machines.insert(from, heartbeat.machines.into());
        if heartbeat.last_final + BEHIND_TICKS >= last_final {
            self.working.insert(from, now);
            let is_fit = heartbeat.fit && usize::from(heartbeat.machines) >= machines;
            self.fit.extend(is_fit.then_some((from, now)));
        }
    }

    pub fn hears_few_machines(&self, director: DirectorId) -> bool {
        self.machines.get(&director).is_some_and(|&machines| machines < LANES)
    }

    /// Whether a director that hears poorly must ask to lead all the same. A standby that is fit is the better judge.
    pub fn is_left_alone(&self, now: Time, leader: DirectorId) -> bool {
        self.fit.values().chain(self.working.get(&leader)).all(|&seen| now.since(seen) > GONE_AFTER)
    }

    /// `since` is from when this director has been in a position to judge. One that is not `fit` itself
    /// replaces only a leader that does not work at all.
    pub fn should_replace(
        &self,
        now: Time,
        leader: DirectorId,
        me: DirectorId,
        fit: bool,
        since: Time,
    ) -> bool {
        let seen =
            if fit { &self.fit } else { &self.working }.get(&leader).map_or(since, |&seen| seen.max(since));
        now.since(seen) > SUCCEED_AFTER + STAGGER * me.0.into()
    }
}

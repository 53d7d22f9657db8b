//! A partner's players whose own gate has forgotten them.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use crate::peers::PeerState;

/// An orphan is covered until they have been heard in so many different seconds. Even on a bad line they have moved by then.
const ORPHANS_MOVE_WITHIN: u8 = 5;
const SECOND: Duration = Duration::from_secs(1);

/// A player is an *orphan* if their gate has started again, or is gone, since they chose this partner. What that gate says
/// it has sent then leaves them out. Only their own time counts: one whose program has stalled does not change gate.
#[derive(Debug, Default)]
pub struct Orphanhood {
    /// Which of their gate's lives knows them, once that is known.
    life: Option<Tick>,
    /// While they are one: the first tick that they may lack, in how many seconds they have been heard, and when last.
    pub since: Option<Tick>,
    heard: (u8, Time),
}

impl Orphanhood {
    pub fn under(gate: Option<&PeerState>) -> Orphanhood {
        Orphanhood { life: gate.and_then(|gate| gate.life), ..Orphanhood::default() }
    }

    pub fn holds(&self) -> bool {
        self.since.is_some()
    }

    pub fn review(&mut self, gate: Option<&PeerState>, heard: Time) {
        let life = gate.and_then(|gate| gate.life);
        if std::mem::replace(&mut self.life, life).is_some_and(|known| Some(known) != life) {
            self.since.get_or_insert(gate.map_or(Tick::OPENING, |gate| gate.sent.next()));
            self.heard = (0, heard);
        }
        if self.holds() && heard >= self.heard.1 + SECOND {
            self.heard = (self.heard.0 + 1, heard);
            self.since.take_if(|_| self.heard.0 == ORPHANS_MOVE_WITHIN);
        }
    }
}

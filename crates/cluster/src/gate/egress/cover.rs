//! Sending final ticks to another gate's players, when [`Peers`](crate::gate::peers::Peers) has decided to. It
//! does not wait for this gate's own next round.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use crate::gate::connections::Player;
use crate::gate::peers::{PeerState, PeerTable};
use crate::gate::sessions::Duty;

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
    since: Option<Tick>,
    heard: (u8, Time),
}

impl Orphanhood {
    pub fn under(gate: Option<&PeerState>) -> Orphanhood {
        Orphanhood { life: gate.and_then(|gate| gate.life), ..Orphanhood::default() }
    }

    pub fn holds(&self) -> bool {
        self.since.is_some()
    }

    fn review(&mut self, gate: Option<&PeerState>, heard: Time) {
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

/// A pass through all players, a slice at a time.
#[derive(Debug, Default)]
pub struct CoverPass {
    /// Where the one that is under way has got to.
    next_slot: Option<usize>,
    /// There has been more to send since it began.
    is_due: bool,
    /// When a player who has had to wait can be sent the rest.
    again_at: Option<Time>,
    /// It has met one since the last final tick, and they are owed every tick.
    pub has_orphans: bool,
}

impl CoverPass {
    pub fn note_table(&mut self, old: &PeerTable, new: &PeerTable) {
        self.is_due |=
            new.iter().any(|peer| peer.we_cover != old.get(peer.gate).and_then(|it| it.we_cover.clone()));
        self.is_due |= old.iter().any(|peer| peer.life != new.get(peer.gate).and_then(|it| it.life));
    }

    /// A tick may be indexed only after it was found to be overdue.
    pub fn note_final(&mut self, tick: Tick, peers: &PeerTable) {
        self.is_due |= peers.iter().any(|peer| peer.we_cover.as_ref().is_some_and(|run| run.contains(&tick)));
        self.is_due |= std::mem::take(&mut self.has_orphans);
    }

    pub fn next_wake(&self) -> Time {
        if self.is_due || self.next_slot.is_some() {
            Time::default()
        } else {
            self.again_at.unwrap_or(Time::NEVER)
        }
    }

    /// Hands over slots until `most` of them were owed something. For those, `serve` says when more can be sent.
    pub fn advance(
        &mut self,
        now: Time,
        slots: usize,
        most: usize,
        mut serve: impl FnMut(usize) -> Option<Time>,
    ) {
        self.is_due |= self.again_at.take_if(|at| *at <= now).is_some();
        let Some(first) = self.next_slot.or_else(|| std::mem::take(&mut self.is_due).then_some(0)) else {
            return;
        };
        let was_owed = |&slot: &usize| {
            let Some(again) = serve(slot) else { return false };
            self.again_at = self.again_at.into_iter().chain((again > now).then_some(again)).min();
            true
        };
        self.next_slot = (first..slots).filter(was_owed).nth(most - 1).map(|last| last + 1);
    }
}

/// What a partner adds to its frames while the player's own gate seems to be sending nothing at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extras {
    pub whole_crowd: bool,
    /// A player whose program has stalled does not change gate.
    pub grid: bool,
}

pub fn extras(player: &Player, peers: &PeerTable) -> Extras {
    let Duty::Cover(gate) = player.duty else { return Extras::default() };
    peers.get(gate).map_or(Extras::default(), |peer| Extras {
        whole_crowd: peer.stands_still
            && player.viewer.as_ref().is_some_and(|it| it.lost_touch_by(peer.heard)),
        grid: (peer.is_silent || player.orphanhood.holds()) && !player.traffic.is_low(),
    })
}

/// Points the player at the first tick that they are to be covered for, and returns the last.
pub fn aim(player: &mut Player, peers: &PeerTable, newest: Tick) -> Option<Tick> {
    let Duty::Cover(gate) = player.duty else { return None };
    player.orphanhood.review(peers.get(gate), player.heard.arrived());
    let run = match player.orphanhood.since {
        Some(since) => since..=newest,
        None => peers.get(gate)?.we_cover.clone()?,
    };
    let next = player.sight.next_final.unwrap_or_default();
    // Their own gate takes all of an earlier run to have been sent.
    if next <= player.cover_through && player.cover_through.next() < *run.start() {
        return Some(player.cover_through);
    }
    // What their own gate says that it has sent leaves out those who were waiting for a frame of several ticks.
    let start = *run.start() - (player.traffic.finals_together() as u64 - 1);
    let first = if next <= player.cover_through { next } else { next.max(start) };
    player.cover_through = if player.traffic.is_low() { *run.end() } else { Tick(0) };
    player.sight.next_final = Some(first);
    // The lowest budgets get the fresh ticks with an overdue one, as those could not wait for the next frame.
    let ahead = if player.traffic.is_tight() { 2 } else { 0 };
    (first <= *run.end()).then_some(*run.end() + ahead)
}

//! Sending final ticks to another gate's players, when [`Peers`](crate::peers::Peers) has decided to. It
//! does not wait for this gate's own next round.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use quayside_cluster::protocol::address::GateId;
use quayside_wire::{TICK, Time};
use quayside_world::Tick;

use crate::peers::PeerTable;
use crate::players::{Duty, Player};
use crate::twin::Budget;
use crate::view::Snapshots;

/// By gate and [`Budget`].
type Unfinished = BTreeMap<(GateId, usize), Tick>;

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
    /// Where each gate's run began that the next replaced before a pass had finished it, as when this thread has stalled.
    /// That gate takes it to have been sent.
    unfinished: Unfinished,
    /// As it was when no pass was last due.
    finished: PeerTable,
}

impl CoverPass {
    pub fn note_table(&mut self, old: &PeerTable, new: &PeerTable) {
        if !self.is_due && self.next_slot.is_none() {
            self.unfinished.clear();
            self.finished = old.clone();
        }
        for (peer, budget) in old.iter().flat_map(|peer| Budget::ALL.map(|budget| (peer, budget))) {
            let [run, next, finished] = [old, new, &self.finished].map(|it| run_of(it, peer.gate, budget));
            if let (Some(run), Some(next)) = (run, next)
                && run.start() < next.start()
                && Some(run) != finished
            {
                self.unfinished.entry((peer.gate, budget as usize)).or_insert(*run.start());
            }
        }
        self.is_due |= new.steps_in;
        self.is_due |= old.iter().any(|peer| peer.life != new.get(peer.gate).and_then(|it| it.life));
    }

    /// A tick may be indexed only after it was found to be overdue.
    pub fn note_final(&mut self, tick: Tick, peers: &PeerTable) {
        self.is_due |= peers
            .iter()
            .flat_map(|peer| &peer.we_cover)
            .flat_map(|it| &it.run)
            .any(|run| run.contains(&tick));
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
        mut serve: impl FnMut(usize, &Unfinished) -> Option<Time>,
    ) {
        self.is_due |= self.again_at.take_if(|at| *at <= now).is_some();
        let Some(first) = self.next_slot.or_else(|| std::mem::take(&mut self.is_due).then_some(0)) else {
            return;
        };
        let was_owed = |&slot: &usize| {
            let Some(again) = serve(slot, &self.unfinished) else { return false };
            self.again_at = self.again_at.into_iter().chain((again > now).then_some(again)).min();
            true
        };
        self.next_slot = (first..slots).filter(was_owed).nth(most - 1).map(|last| last + 1);
    }
}

fn run_of(peers: &PeerTable, gate: GateId, budget: Budget) -> Option<&RangeInclusive<Tick>> {
    peers.get(gate)?.we_cover[budget as usize].run.as_ref()
}

/// What a partner adds to its frames while the player's own gate seems to be sending nothing at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extras {
    pub whole_crowd: bool,
    /// A player whose program has stalled does not change gate.
    pub grid: bool,
}

pub fn extras(player: &Player, peers: &PeerTable) -> Extras {
    let Duty::Cover(gate) = *player.duty else { return Extras::default() };
    peers.get(gate).map_or(Extras::default(), |peer| Extras {
        whole_crowd: peer.stands_still
            && player.viewer.as_ref().is_some_and(|it| it.lost_touch_by(peer.heard)),
        grid: peer.is_silent || player.cold.orphanhood.holds(),
    })
}

/// Until when the player's own gate leaves room for this partner.
pub fn lease(player: &Player, now: Time, peers: &PeerTable) -> Time {
    match *player.duty {
        Duty::Cover(gate) if !player.cold.orphanhood.holds() => {
            peers.get(gate).map_or(now, |peer| peer.we_cover[player.traffic.for_cover() as usize].until)
        }
        _ => now + 3 * TICK,
    }
}

/// Points the player at the first tick that they are to be covered for, and returns the last.
pub fn aim(
    player: &mut Player,
    peers: &PeerTable,
    unfinished: &Unfinished,
    (snapshots, newest): (&Snapshots, Tick),
) -> Option<Tick> {
    let Duty::Cover(gate) = *player.duty else { return None };
    player.cold.orphanhood.review(peers.get(gate), player.heard.arrived());
    let run = match player.cold.orphanhood.since {
        Some(since) => since..=newest,
        None => {
            // A client leaves a gate whose partner sends the first frame, so no mere delay may bring a newcomer one.
            let budget =
                if newest < player.answers.since { Budget::Tight } else { player.traffic.for_cover() };
            let run = run_of(peers, gate, budget)?;
            *unfinished.get(&(gate, budget as usize)).unwrap_or(run.start())..=*run.end()
        }
    };
    let mut next = player.sight.next_final.unwrap_or_default();
    // Their own gate takes all of an earlier run to have been sent. But no fresh tick may wait for one that cannot be.
    if next <= player.cold.cover_through && player.cold.cover_through.next() < *run.start() {
        if snapshots.finals_from(Some(next)).next().is_none_or(|it| it.tick <= player.cold.cover_through) {
            return Some(player.cold.cover_through + player.ticks_behind());
        }
        next = player.cold.cover_through.next();
    }
    let start = *run.start() - player.ticks_behind();
    let first = if next <= player.cold.cover_through { next } else { next.max(start) };
    (player.cold.cover_through, player.sight.next_final) = (*run.end(), Some(first));
    // Where packets are few, fresh ticks go with an overdue one, as they could not wait for the next.
    (first <= *run.end()).then_some(*run.end() + player.ticks_behind())
}

//! Sending final ticks to another gate's players, when [`Peers`](crate::gate::peers::Peers) has decided to. It
//! does not wait for this gate's own next round.

use quayside_world::Tick;

use crate::gate::connections::Player;
use crate::gate::peers::PeerTable;
use crate::gate::sessions::Duty;

/// A pass through all players, a slice at a time.
#[derive(Debug, Default)]
pub struct CoverPass {
    /// Where the one that is under way has got to.
    next_slot: Option<usize>,
    /// There has been more to send since it began.
    is_due: bool,
}

impl CoverPass {
    pub fn note_table(&mut self, old: &PeerTable, new: &PeerTable) {
        self.is_due |=
            new.iter().any(|peer| peer.we_cover != old.get(peer.gate).and_then(|it| it.we_cover.clone()));
    }

    /// A tick may be indexed only after it was found to be overdue.
    pub fn note_final(&mut self, tick: Tick, peers: &PeerTable) {
        self.is_due |= peers.iter().any(|peer| peer.we_cover.as_ref().is_some_and(|run| run.contains(&tick)));
    }

    pub fn has_work(&self) -> bool {
        self.is_due || self.next_slot.is_some()
    }

    /// Hands over slots until `serve` has said `most` times that it sent something.
    pub fn advance(&mut self, slots: usize, most: usize, mut serve: impl FnMut(usize) -> bool) {
        let Some(first) = self.next_slot.or_else(|| std::mem::take(&mut self.is_due).then_some(0)) else {
            return;
        };
        self.next_slot = (first..slots).filter(|&slot| serve(slot)).nth(most - 1).map(|last| last + 1);
    }
}

/// Points the player at the first tick that they are to be covered for, and returns the last.
pub fn aim(player: &mut Player, peers: &PeerTable) -> Option<Tick> {
    let Duty::Cover(gate) = player.duty else { return None };
    let run = peers.get(gate)?.we_cover.as_ref()?;
    let first = player.sight.next_final.unwrap_or_default().max(*run.start());
    player.sight.next_final = Some(first);
    (first <= *run.end()).then_some(*run.end())
}

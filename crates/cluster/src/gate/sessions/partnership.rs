//! What a gate is to one player: their own gate, which names their partner, or that partner.

use quayside_wire::{Down, Partner, PartnerState, Time};
use quayside_world::Tick;

use crate::address::GateId;
use crate::gate::peers::{PeerState, PeerTable};

/// A name that the client has not confirmed is sent this often, this many rounds apart. A client that knows
/// nothing of partners never confirms, and one that does asks again with each ping.
const TELLINGS: u8 = 4;
const ROUNDS_BETWEEN_TELLINGS: u8 = 10;

#[derive(Debug)]
pub enum Duty {
    Serve(Partnership),
    /// The player is moving to another gate, and gets its frames from there. One who moves to their partner is
    /// sent final ticks until they hang up, so that none falls between the two gates.
    Hushed {
        sends_finals: bool,
    },
    /// It sends nothing but the final ticks that this gate fails to.
    Cover(GateId),
    /// The player has no body, and so no final ticks for a partner to cover.
    Spectate,
}

/// A player's partner, as their own gate knows it.
#[derive(Debug, Default)]
pub struct Partnership {
    gate: Option<GateId>,
    /// Counts the names that the player has been given.
    serial: u32,
    /// What the player has said of the latest.
    state: Option<PartnerState>,
    /// The first tick that the partner could have covered for them.
    ready_from: Tick,
    /// The player may still be connected to a former gate or partner, of whose doings we are not told.
    has_another: bool,
    /// Counts down the rounds in which the name is told.
    telling: u8,
}

impl Partnership {
    /// For a player who has come from another gate, which may still be sending.
    pub fn taking_over() -> Partnership {
        Partnership { has_another: true, ..Partnership::default() }
    }

    pub fn is_ready(&self) -> bool {
        self.state == Some(PartnerState::Ready)
    }

    /// Whether the partner is missing, or is one that the player or this gate has lost touch with.
    pub fn wants_another(&self, peers: &PeerTable) -> bool {
        let is_fit = self.peer(peers).is_some_and(|peer| peer.address.is_some());
        !is_fit || self.state == Some(PartnerState::Unreachable)
    }

    pub fn name(&mut self, gate: Option<GateId>) {
        if gate != self.gate || self.state == Some(PartnerState::Unreachable) {
            self.has_another |= self.is_in_use();
            (self.gate, self.serial, self.state) = (gate, self.serial + 1, None);
        }
        self.telling =
            if self.state.is_none() && self.serial > 0 { TELLINGS * ROUNDS_BETWEEN_TELLINGS } else { 0 };
    }

    /// `next_final` is the first tick that is yet to be announced.
    pub fn hear(&mut self, serial: u32, state: PartnerState, next_final: Tick) {
        if serial != self.serial {
            if self.state.is_none() {
                self.has_another |= state == PartnerState::Ready;
                self.telling = self.telling.max(ROUNDS_BETWEEN_TELLINGS);
            }
            return;
        }
        // Reports may overtake each other, and a partner's state only ever goes forward.
        if Some(state) > self.state {
            (self.state, self.ready_from) = (Some(state), next_final);
        }
        (self.has_another, self.telling) = (self.gate.is_none() && state == PartnerState::Ready, 0);
    }

    /// Called in each round: what the player is to be told now, if anything.
    #[inline]
    pub fn tell<'a>(&mut self, me: GateId, attempt: u32, peers: &'a PeerTable) -> Option<Down<'a>> {
        let is_due = self.telling > 0 && self.telling.is_multiple_of(ROUNDS_BETWEEN_TELLINGS);
        self.telling = self.telling.saturating_sub(1);
        is_due.then(|| {
            let address = self.peer(peers).and_then(|peer| peer.address.as_deref()).unwrap_or_default();
            Down::Partner(Partner { attempt, serial: self.serial, gate: me.0, address })
        })
    }

    /// Whether another gate may be sending the player final ticks, for which their traffic must have room.
    #[inline]
    pub fn may_be_covered(&self, now: Time, peers: &PeerTable) -> bool {
        self.has_another || (self.is_in_use() && self.peer(peers).is_none_or(|peer| now >= peer.quiet_until))
    }

    /// Whether the partner has sent the player this tick.
    #[inline]
    pub fn has_covered(&self, tick: Tick, peers: &PeerTable) -> bool {
        let covered = || self.peer(peers)?.it_covered.as_ref().filter(|run| run.contains(&tick));
        self.is_ready() && tick >= self.ready_from && covered().is_some()
    }

    fn is_in_use(&self) -> bool {
        self.gate.is_some() && matches!(self.state, Some(PartnerState::Dialling | PartnerState::Ready))
    }

    fn peer<'a>(&self, peers: &'a PeerTable) -> Option<&'a PeerState> {
        peers.get(self.gate?)
    }
}

/// Deals a frontend's players round its gate's partners.
#[derive(Debug)]
pub struct Matchmaker {
    pub me: GateId,
    pub peers: PeerTable,
    dealt: usize,
}

impl Matchmaker {
    pub fn new(me: GateId) -> Matchmaker {
        Matchmaker { me, peers: PeerTable::default(), dealt: 0 }
    }

    /// Gives the player a partner if they need one, and if it can be helped not the same again. Returns whether it did.
    #[inline]
    pub fn review(&mut self, partnership: &mut Partnership) -> bool {
        if !partnership.wants_another(&self.peers) {
            return false;
        }
        let fit =
            self.peers.iter().filter(|peer| peer.is_regular && peer.address.is_some()).map(|peer| peer.gate);
        let others = fit.clone().filter(|&gate| Some(gate) != partnership.gate);
        self.dealt += 1;
        let gate = others.clone().nth(self.dealt % others.count().max(1)).or(fit.clone().next());
        let is_news = gate.is_some() || partnership.gate.is_some();
        if is_news {
            partnership.name(gate);
        }
        is_news
    }
}

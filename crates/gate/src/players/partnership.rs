//! What a gate is to one player: their own gate, which names their partner, or that partner.

use std::time::Duration;

use quayside_cluster::protocol::address::GateId;
use quayside_wire::{Down, Partner, PartnerState, Roles, Time};
use quayside_world::Tick;

use crate::peers::{PeerState, PeerTable};
use crate::twin::Budget;

/// A name that the client has not confirmed is sent this often, this many rounds apart. A client that knows
/// nothing of partners never confirms, and one that does asks again with each ping.
const TELLINGS: u8 = 4;
const ROUNDS_BETWEEN_TELLINGS: u8 = 10;
/// After the new gate's welcome: the longest round trip, by when the old one has been hung up on.
pub const OLD_GATE_SENDS_FOR: Duration = Duration::from_millis(700);

#[derive(Debug)]
pub enum Duty {
    Serve(Partnership),
    /// The player is moving to another gate, and gets its frames from there. One who has a body is
    /// sent final ticks until they hang up, so that none falls between the two gates.
    Hushed {
        sends_finals: bool,
        /// Their partner, if they had reached it. That is where they are going.
        to: Option<GateId>,
    },
    /// It sends nothing but the final ticks that this gate fails to.
    Cover(GateId),
    /// The player has no body, and so no final ticks for a partner to cover.
    Spectate,
}

/// Another gate that covers for this one until the player has reached their new partner. Its heartbeats tell when it does.
#[derive(Clone, Copy, Debug)]
enum Former {
    /// They have come from it. They keep it only for as long as they do not confirm the new name.
    Gate(GateId),
    Partner(GateId),
}

/// A player's partner, as their own gate knows it.
#[derive(Debug, Default)]
pub struct Partnership {
    gate: Option<GateId>,
    /// Which of that gate's lives, once that is known.
    life: Option<Tick>,
    /// Counts the names that the player has been given.
    serial: u32,
    /// What the player has said of the latest.
    state: Option<PartnerState>,
    /// Their client has shown that it knows of partners.
    is_understood: bool,
    /// The first tick that the partner could have covered for them.
    ready_from: Tick,
    /// The player may still be connected to a former gate or partner, of whose doings we are not told.
    has_another: bool,
    /// The same, for one who may know nothing of partners and so never say that they no longer are.
    has_another_until: Time,
    former: Option<Former>,
    /// Room for a silent partner is half of a low budget, so it is replaced sooner.
    pub is_impatient: bool,
    /// Counts down the rounds in which the name is told.
    telling: u8,
}

impl Partnership {
    /// For a player who has come from another gate, which may still be sending.
    pub fn taking_over(from: GateId) -> Partnership {
        let former = Some(Former::Gate(from));
        Partnership { has_another: true, former, is_understood: true, ..Partnership::default() }
    }

    /// The same, for one whose partner this gate was not.
    pub fn resuming(now: Time) -> Partnership {
        Partnership { has_another_until: now + OLD_GATE_SENDS_FOR, ..Partnership::default() }
    }

    pub fn is_understood(&self) -> bool {
        self.is_understood
    }

    pub(super) fn gate(&self) -> Option<GateId> {
        self.gate
    }

    /// The partner may have been named before its first heartbeat.
    #[inline]
    pub(super) fn learn_life(&mut self, peers: &PeerTable) {
        self.life = self.life.or_else(|| self.peer(peers)?.life);
    }

    /// How many names the player has been given.
    pub fn names(&self) -> u32 {
        self.serial
    }

    pub fn state(&self) -> Option<PartnerState> {
        self.state
    }

    /// Whether the player has been given a name, and has said nothing of it.
    pub fn is_unconfirmed(&self) -> bool {
        self.state.is_none() && self.serial > 0
    }

    pub fn is_ready(&self) -> bool {
        self.state == Some(PartnerState::Ready)
    }

    /// Whether the partner could take all of the player's inputs, and answer them.
    pub fn has_room(&self, peers: &PeerTable) -> bool {
        self.is_ready() && self.peer(peers).is_some_and(|peer| peer.has_room && !peer.is_away)
    }

    pub(super) fn ready_partner(&self) -> Option<GateId> {
        self.gate.filter(|_| self.is_ready())
    }

    /// Whether the partner is missing, has forgotten the player, or is one that they or this gate has lost touch with.
    pub fn wants_another(&self, peers: &PeerTable) -> bool {
        !self.peer(peers).is_some_and(|peer| {
            peer.address.is_some() && self.holds_with(peer) && !(self.is_impatient && peer.is_away)
        })
    }

    pub fn name(&mut self, peer: Option<&PeerState>, peers: &PeerTable) {
        if !peer.is_some_and(|peer| self.holds_with(peer)) {
            self.has_another |= self.is_in_use();
            // The player may have reached one whose state is not known yet, and one that is not heard may still be sending.
            if self.is_ready() || (self.former.is_none() && self.state != Some(PartnerState::Unreachable)) {
                self.former = self.peer(peers).map(|it| Former::Partner(it.gate));
            } else if self.serial > 0 && self.former.take_if(|it| matches!(it, Former::Gate(_))).is_some() {
                self.has_another = true;
            }
            (self.gate, self.life) = (peer.map(|it| it.gate), peer.and_then(|it| it.life));
            (self.serial, self.state) = (self.serial + 1, None);
        }
        self.telling = if self.is_unconfirmed() { TELLINGS * ROUNDS_BETWEEN_TELLINGS } else { 0 };
    }

    /// `next_final` is the first tick that is yet to be announced.
    pub fn hear(&mut self, Roles { serial, partner: state, has_former, .. }: Roles, next_final: Tick) {
        self.is_understood = true;
        // They say so with their hello if they have hung up on every other gate.
        if serial == 0 && !has_former && self.serial <= 1 {
            (self.has_another, self.has_another_until, self.former) = Default::default();
        }
        // The name is not confirmed while they keep another.
        if serial != self.serial || has_former {
            // They say so only after the welcome, on which the gate that they come from has stopped sending every tick.
            if has_former {
                self.has_another = !matches!(self.former, Some(Former::Gate(_)));
            }
            // One who has the name gains nothing by hearing it again, and each time costs a packet.
            if self.state.is_none() && serial != self.serial {
                self.telling = self.telling.max(ROUNDS_BETWEEN_TELLINGS);
            }
            return;
        }
        // Reports may overtake each other, and a partner's state only ever goes forward.
        if Some(state) > self.state {
            (self.state, self.ready_from) = (Some(state), next_final);
        }
        let is_dialling = self.gate.is_some() && state == PartnerState::Dialling;
        self.former.take_if(|it| matches!(it, Former::Gate(_)) || !is_dialling);
        (self.has_another, self.telling) = (self.gate.is_none() && state == PartnerState::Ready, 0);
    }

    /// Called in each round: what the player is to be told now, if anything.
    #[inline]
    pub fn tell<'a>(&mut self, me: GateId, attempt: u32, peers: &'a PeerTable) -> Option<Down<'a>> {
        let is_due = self.telling > 0 && self.telling.is_multiple_of(ROUNDS_BETWEEN_TELLINGS);
        self.telling = self.telling.saturating_sub(1);
        is_due.then(|| self.message(me, attempt, peers))
    }

    pub fn message<'a>(&self, me: GateId, attempt: u32, peers: &'a PeerTable) -> Down<'a> {
        let address = self.peer(peers).and_then(|peer| peer.address.as_deref()).unwrap_or_default();
        Down::Partner(Partner { attempt, serial: self.serial, gate: me.0, address })
    }

    /// Whether a gate other than the named partner may still have the player.
    #[inline]
    pub fn is_changing(&self, now: Time) -> bool {
        self.has_another || now < self.has_another_until || self.former.is_some()
    }

    /// Whether this partner would be a third gate that sends, for which a low budget has no room.
    pub(super) fn has_no_room_for(&self, peer: &PeerState) -> bool {
        let is_covering = peer.quiet_until[Budget::Tight as usize] == Time::default();
        self.is_impatient && is_covering && (self.has_another || self.former.is_some())
    }

    /// Until when every other gate that has the player has promised to send them nothing.
    #[inline]
    pub fn alone_until(&self, now: Time, budget: Budget, peers: &PeerTable) -> Time {
        if self.has_another || now < self.has_another_until {
            return Time::default();
        }
        // The player's word that they are dialling it may have been lost.
        let named = self.gate.filter(|_| self.state != Some(PartnerState::Unreachable));
        let former = self.former.map(|(Former::Gate(gate) | Former::Partner(gate))| gate);
        let promise =
            |gate| peers.get(gate).map_or(Time::default(), |peer| peer.quiet_until[budget as usize]);
        named.map_or(Time::NEVER, promise).min(former.map_or(Time::NEVER, promise))
    }

    /// Whether the partner has sent the player this tick.
    #[inline]
    pub fn has_covered(&self, tick: Tick, peers: &PeerTable) -> bool {
        let covered = || self.peer(peers)?.it_covered.as_ref().filter(|run| run.contains(&tick));
        self.is_ready() && tick >= self.ready_from && covered().is_some()
    }

    pub(super) fn holds_with(&self, peer: &PeerState) -> bool {
        let is_same = self.gate == Some(peer.gate) && (self.life.is_none() || self.life == peer.life);
        is_same && self.state != Some(PartnerState::Unreachable)
    }

    fn is_in_use(&self) -> bool {
        self.gate.is_some() && matches!(self.state, Some(PartnerState::Dialling | PartnerState::Ready))
    }

    fn peer<'a>(&self, peers: &'a PeerTable) -> Option<&'a PeerState> {
        peers.get(self.gate?)
    }
}

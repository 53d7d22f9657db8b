//! The connection ids that each end has given the other (RFC 9000, 5.1).

use quinn_proto::{ConnectionId, TransportErrorCode as Code};
use subtle::ConstantTimeEq;

use super::frame::{NEW_CONNECTION_ID, RETIRE_CONNECTION_ID};
use super::parameters::Parameters;
use super::reliable::Reliable;
use super::wire::{Violation, encode, require};
use crate::port::{ID_BYTES, OwnId, OwnIds};

/// The one in use, and enough for a peer that tries several paths at once.
const WANTED_IDS: u64 = 4;

/// Ends a packet from a peer that has forgotten the connection (RFC 9000, 10.3).
#[derive(Clone, Copy, Debug)]
pub struct ResetToken(pub [u8; 16]);

#[derive(Clone, Copy, Debug)]
pub struct PeerId {
    pub sequence: u64,
    pub id: ConnectionId,
    pub token: Option<ResetToken>,
}

pub struct PeerIds {
    /// In order, and never empty. The first is in use, and all before it are retired.
    active: Vec<PeerId>,
    limit: u64,
}

impl PeerIds {
    pub fn new(ours: &Parameters, peer: &Parameters) -> PeerIds {
        let first = PeerId { sequence: 0, id: peer.first_id, token: peer.reset_token };
        PeerIds { active: vec![first], limit: ours.active_ids }
    }

    pub fn current(&self) -> ConnectionId {
        self.active[0].id
    }

    /// The one that [`PeerIds::advance`] would move to.
    pub fn spare(&self) -> Option<ConnectionId> {
        self.active.get(1).map(|spare| spare.id)
    }

    pub fn is_reset(&self, tail: &[u8; 16]) -> bool {
        self.active[0].token.is_some_and(|token| token.0.ct_eq(tail).into())
    }

    pub fn on_new(
        &mut self,
        new: PeerId,
        retire_below: u64,
        reliable: &mut Reliable,
    ) -> Result<(), Violation> {
        require(!self.current().is_empty(), Code::PROTOCOL_VIOLATION, "a new id from a peer that uses none")?;
        let agrees = self.active.iter().all(|old| (old.sequence == new.sequence) == (old.id == new.id));
        require(agrees, Code::PROTOCOL_VIOLATION, "a connection id has changed its number")?;
        match self.active.binary_search_by_key(&new.sequence, |it| it.sequence) {
            Ok(_) => {}
            Err(0) => reliable.push(retirement(new)),
            Err(place) => self.active.insert(place, new),
        }
        self.remove_below(retire_below).for_each(|old| reliable.push(retirement(old)));
        require(
            self.active.len() as u64 <= self.limit,
            Code::CONNECTION_ID_LIMIT_ERROR,
            "too many connection ids",
        )
    }

    /// Moves to the next id, if there is one.
    pub fn advance(&mut self, reliable: &mut Reliable) {
        self.remove_below(self.active[0].sequence + 1).for_each(|old| reliable.push(retirement(old)));
    }

    /// The last one stays, whatever its number.
    pub fn remove_below(&mut self, sequence: u64) -> std::vec::Drain<'_, PeerId> {
        let count = self.active.partition_point(|it| it.sequence < sequence);
        self.active.drain(..count.min(self.active.len() - 1))
    }
}

fn retirement(id: PeerId) -> Vec<u8> {
    encode([RETIRE_CONNECTION_ID, id.sequence], &[])
}

/// What whoever routes packets must learn.
#[derive(Clone, Copy, Debug)]
pub enum IdChange {
    Issued(OwnId),
    Retired(OwnId),
}

pub struct IssuedIds {
    active: Vec<(u64, OwnId)>,
    next_sequence: u64,
    wanted: usize,
    /// Those that the router has been told of.
    routed: Vec<OwnId>,
}

impl IssuedIds {
    pub fn new(ours: &Parameters, peer: &Parameters) -> IssuedIds {
        let wanted = peer.active_ids.min(WANTED_IDS) as usize;
        let mut ids = IssuedIds { active: Vec::new(), next_sequence: 0, wanted, routed: Vec::new() };
        ids.add(0, &ours.first_id);
        ids
    }

    pub fn add(&mut self, sequence: u64, id: &[u8]) {
        self.active.push((sequence, id.try_into().expect("all our ids are of one length")));
        self.next_sequence = self.next_sequence.max(sequence + 1);
    }

    pub fn on_retired(&mut self, sequence: u64) -> Result<(), Violation> {
        self.active.retain(|it| it.0 != sequence);
        require(
            sequence < self.next_sequence,
            Code::PROTOCOL_VIOLATION,
            "an id was retired before it was issued",
        )
    }

    /// Replaces those that the peer has retired.
    pub fn top_up(&mut self, source: &OwnIds, reliable: &mut Reliable) {
        while self.active.len() < self.wanted {
            let (sequence, id) = (self.next_sequence, source.draw());
            let rest = [&id[..], &source.reset_token(&id)].concat();
            reliable.push(encode([NEW_CONNECTION_ID, sequence, 0, ID_BYTES as u64], &rest));
            self.add(sequence, &id);
        }
    }

    pub fn has_changed(&self) -> bool {
        !self.active.iter().map(|it| &it.1).eq(&self.routed)
    }

    pub fn tell_changes(&mut self, mut tell: impl FnMut(IdChange)) {
        if self.has_changed() {
            self.routed.drain(..).for_each(|id| tell(IdChange::Retired(id)));
            self.routed.extend(self.active.iter().map(|it| it.1));
            self.routed.iter().for_each(|&id| tell(IdChange::Issued(id)));
        }
    }

    pub fn routed(&self) -> &[OwnId] {
        &self.routed
    }
}

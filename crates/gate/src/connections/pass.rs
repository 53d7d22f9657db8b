//! What a seat keeps of the last good ticket that it has shown.

use std::hash::BuildHasher;
use std::sync::Arc;

use quayside_wire::{LoginId, MayFind, Numbering, PlayerId, Ticket, TicketKey, Time};
use quayside_world::{Passes, PlayerRole};
use rustc_hash::FxBuildHasher;

#[derive(Clone, Debug)]
pub struct Pass {
    pub player: PlayerId,
    pub role: PlayerRole,
    pub expires: Time,
    /// The seat ends when the venue drops this key.
    pub signer: TicketKey,
    pub passes: Passes,
    pub reward: u32,
    /// If it has either of those. The control group takes no gate's word for them.
    pub token: Option<Arc<str>>,
    beside: Option<LoginId>,
    may_find: MayFind,
    /// Of the last ticket that was checked for this seat, which so need not be checked again.
    checked: u64,
}

impl Pass {
    pub fn new(token: &str, ticket: &Ticket, signer: TicketKey) -> Pass {
        let (passes, reward) = (ticket.profile.passes, ticket.profile.reward);
        Pass {
            passes,
            reward,
            token: (passes != Passes::default() || reward != 0).then(|| Ticket::clip(token).into()),
            player: ticket.player,
            role: ticket.profile.role,
            expires: ticket.expires,
            signer,
            beside: ticket.beside_login.clone(),
            may_find: ticket.may_find.clone(),
            checked: fingerprint(token),
        }
    }

    pub fn has_seen(&self, token: &str) -> bool {
        self.checked == fingerprint(token)
    }

    /// Remembers a ticket that is good, and does not take the place of this one.
    pub fn pass_over(&mut self, other: &Pass) {
        self.checked = other.checked;
    }

    /// Whether its holder may go on in a session of this role. A fan who is made a performer keeps the body that they have.
    pub fn allows(&self, role: PlayerRole) -> bool {
        self.role == role || (self.role, role) == (PlayerRole::Performer, PlayerRole::Fan)
    }

    /// Whether its holder may look for the player with this id. They know their own, and that of the friend whom they came to.
    pub fn may_find(&self, id: &LoginId, numbering: Numbering) -> bool {
        self.may_find.allows(id) || self.beside.as_ref() == Some(id) || numbering.number_of(id) == self.player
    }
}

/// Whoever makes two tickets collide only has the second ignored.
fn fingerprint(token: &str) -> u64 {
    FxBuildHasher.hash_one(Ticket::clip(token))
}

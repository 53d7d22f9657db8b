//! The partner that the player's gate has named, and what the gate is told of it. The standby is dialled there.

use quayside_wire::{Partner, PartnerState};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Naming {
    /// Of the latest name from the present gate, or 0.
    serial: u32,
    /// That gate's number, which the partner needs to know whom to watch.
    pub gate: u16,
    /// None if the gate has no partner to offer.
    address: Option<Box<str>>,
    state: PartnerState,
    /// The gate has not been told of the latest change.
    is_news: bool,
    /// It was last told that the player has a former gate or partner.
    has_told_of_former: bool,
}

impl Naming {
    /// Returns whether it is a new name, which ends the use of any earlier partner.
    pub fn hear(&mut self, Partner { serial, gate, address, .. }: Partner) -> bool {
        let is_new = serial > self.serial;
        if is_new {
            let address = (!address.is_empty()).then(|| address.into());
            *self = Naming { serial, gate, address, ..Naming::default() };
        }
        self.is_news = true;
        is_new
    }

    /// Where to dial, unless that has been tried and has failed.
    pub fn address(&self) -> Option<&str> {
        self.address.as_deref().filter(|_| self.state != PartnerState::Unreachable)
    }

    /// Whether a partner has been named, and neither reached nor given up.
    pub fn is_dialling(&self) -> bool {
        self.address.is_some() && self.state == PartnerState::Dialling
    }

    pub fn advance(&mut self, state: PartnerState) {
        if state > self.state {
            (self.state, self.is_news) = (state, true);
        }
    }

    /// A partner that has been replaced turns out to be sending, and the gate may not hear that from it.
    pub fn note_former(&mut self) {
        self.is_news = true;
    }

    pub fn is_news(&self, has_former: bool) -> bool {
        self.is_news && !(has_former && self.has_told_of_former)
    }

    /// The latest name's serial, and how it stands.
    pub fn standing(&self) -> (u32, PartnerState) {
        (self.serial, self.state)
    }

    /// A gate takes no name as confirmed while the player `has_former` gate or partner, so it must be told again.
    pub fn note_told(&mut self, has_former: bool) {
        (self.is_news, self.has_told_of_former) = (self.is_news && has_former, has_former);
    }
}

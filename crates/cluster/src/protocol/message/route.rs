//! The types of the table that says who may send each message, and to whom.

use crate::protocol::address::{Address, Group};

/// A kind of part, as the table names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Control,
    Shard,
    Sim,
    Gate,
    Director,
    Archive,
    Any,
}

impl Kind {
    pub fn includes(self, part: Address) -> bool {
        let its = match part {
            Address::Log(Group::Control, _) => Kind::Control,
            Address::Log(Group::Shard(_), _) => Kind::Shard,
            Address::Sim(_) => Kind::Sim,
            Address::Gate(_) => Kind::Gate,
            Address::Director(_) => Kind::Director,
            Address::Archive(_) => Kind::Archive,
        };
        self == its || self == Kind::Any
    }
}

/// One row of the table.
pub(crate) struct Route {
    pub name: &'static str,
    pub from: &'static [Kind],
    pub to: &'static [Kind],
}

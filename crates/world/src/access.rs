//! Whom a zone lets in: players of some roles, and those to whom a show's rules have given a pass.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Body, PlayerRole, Zone};

const PASS_SHIFT: u8 = 4;

/// Some roles and passes, a bit each: those that a body has, or those that a zone asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Access(pub u8);

/// One of a zone's `admits`, as it is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Entrant {
    Fan,
    Performer,
    Spectator,
    Pass1 = PASS_SHIFT as isize,
    Pass2,
    Pass3,
    Pass4,
}

impl Access {
    /// It opens every zone that anybody may be in.
    pub(crate) const ALL: Access = Access(u8::MAX);

    #[inline]
    pub fn meets(self, other: Access) -> bool {
        self.0 & other.0 != 0
    }

    pub fn roles(self) -> BTreeSet<PlayerRole> {
        PlayerRole::ALL.into_iter().filter(|&role| self.meets(role.into())).collect()
    }

    pub fn passes(self) -> u8 {
        self.0 >> PASS_SHIFT
    }

    pub fn of(entrants: &BTreeSet<Entrant>) -> Access {
        Access(entrants.iter().map(|&entrant| 1 << entrant as u8).sum())
    }

    pub(crate) fn entrants(self) -> BTreeSet<Entrant> {
        use Entrant::*;
        let all = [Fan, Performer, Spectator, Pass1, Pass2, Pass3, Pass4];
        all.into_iter().filter(|&entrant| self.meets(Access(1 << entrant as u8))).collect()
    }
}

impl From<PlayerRole> for Access {
    #[inline]
    fn from(role: PlayerRole) -> Access {
        Access(1 << role as u8)
    }
}

impl Body {
    #[inline]
    pub fn access(&self) -> Access {
        Access(Access::from(self.role()).0 | self.memo().passes << PASS_SHIFT)
    }
}

impl Zone {
    pub fn access(&self) -> Access {
        Access(self.admits.iter().fold(self.passes << PASS_SHIFT, |bits, &role| bits | Access::from(role).0))
    }
}

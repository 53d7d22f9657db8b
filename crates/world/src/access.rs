//! Whom a zone lets in: players of some roles, and those to whom their ticket or a show's rules have given a pass.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Body, BodyId, PlayerRole, Zone};

const PASS_SHIFT: u8 = 4;

/// Some roles and passes, a bit each: those that a body has, or those that a zone asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Access(pub u8);

/// Some of the four passes, as a ticket gives them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passes(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a pass is \"pass1\", \"pass2\", \"pass3\" or \"pass4\"")]
pub struct UnknownPass;

impl Passes {
    const NAMES: [&str; 4] = ["pass1", "pass2", "pass3", "pass4"];

    /// Bits 0 to 3 are `pass1` to `pass4`. Any others are dropped.
    #[inline]
    pub fn from_bits(bits: u8) -> Passes {
        Passes(bits & 15)
    }

    #[inline]
    pub fn bits(self) -> u8 {
        self.0 & 15
    }

    pub fn named(names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Passes, UnknownPass> {
        names.into_iter().try_fold(Passes(0), |passes, name| {
            let nth = Passes::NAMES.iter().position(|&it| it == name.as_ref()).ok_or(UnknownPass)?;
            Ok(Passes(passes.0 | 1 << nth))
        })
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        (0..).zip(Passes::NAMES).filter(move |(nth, _)| self.0 >> nth & 1 != 0).map(|(_, name)| name)
    }
}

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
    pub fn new(role: PlayerRole, passes: Passes) -> Access {
        Access(Access::from(role).0 | passes.bits() << PASS_SHIFT)
    }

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
        Access::new(self.role(), Passes(self.memo().passes | self.ticket_passes().0))
    }

    /// Those of its player's newest ticket. A show's rules neither see them nor take them away.
    #[inline]
    pub fn ticket_passes(&self) -> Passes {
        self.pocket.passes()
    }

    pub fn with_passes(self, passes: Passes) -> Body {
        Body { pocket: self.pocket.with_passes(passes), ..self }
    }
}

/// Gives those of `bodies`, which are by id, the passes of their renewed tickets.
pub fn renew_all(bodies: &mut [Body], passes: &[(BodyId, Passes)]) {
    for &(id, passes) in passes {
        if let Ok(index) = bodies.binary_search_by_key(&id, |body| body.id) {
            bodies[index] = bodies[index].with_passes(passes);
        }
    }
}

impl Zone {
    pub fn access(&self) -> Access {
        Access(self.admits.iter().fold(self.passes << PASS_SHIFT, |bits, &role| bits | Access::from(role).0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Input, InputNumber, Intent, Memo, Place, relocate_all};

    #[test]
    fn a_tickets_passes_outlast_a_jump_the_rules_a_move_and_a_new_generation_and_change_nothing_else() {
        let (id, passes) = (BodyId(1), Passes::from_bits(0b1001));
        let steps: [fn(&mut Body); 7] = [
            |body| {
                body.act(&[Input {
                    body: body.id,
                    number: InputNumber(1),
                    intent: Intent::default().and_jump(),
                }])
            },
            |body| {
                body.act(&[Input {
                    body: body.id,
                    number: InputNumber(2),
                    intent: Intent::default().and_jump(),
                }])
            },
            |body| (0..9).for_each(|_| body.act(&[])),
            |body| body.set_memo(Memo { passes: 0b10, ..Memo::default() }),
            |body| {
                relocate_all(
                    std::slice::from_mut(body),
                    [Body::arrive(BodyId(1), Place::from_metres(9.0, 9.0))],
                )
            },
            |body| *body = body.coasted().at_rest(),
            Body::forget_memo,
        ];
        let mut plain = Body::grown(id, Place::from_metres(5.0, 5.0));
        let mut vip = plain.with_passes(passes);
        for step in steps {
            [&mut plain, &mut vip].into_iter().for_each(step);
            assert_eq!((vip, vip.pose()), (plain.with_passes(passes), plain.pose()));
            assert_eq!(vip.access().passes(), 0b1001 | plain.memo().passes);
        }
    }
}

//! Tells sim nodes which part of the crowd this gate's players need.
//!
//! A search in a picture with holes can only overestimate how far a player's nearest are. So asking for all
//! that lies within the reach that it found brings in the true nearest, and the reach then shrinks to them.

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_wire::{STEPS_PER_METRE, Time};
use quayside_world::Place;

use super::Out;
use super::players::Players;
use super::sight::Range;
use crate::Address;
use crate::audience::{Cells, Tiling};
use crate::control::Cast;
use crate::message::Interest;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// When a player has come or been found, or the cast has changed.
const HURRIED: Duration = Duration::from_millis(40);
/// Understudies need the interest only so that they have it when they become owners.
const UNDERSTUDIES_EVERY: Duration = Duration::from_millis(600);
const MOST_CELLS: usize = 8192;
/// How far a runner gets before the next interest holds, and then some.
const MARGIN: f32 = 2.0 * STEPS_PER_METRE as f32;

#[derive(Debug)]
pub struct Lookout {
    tiling: Tiling,
    asked: Time,
    hurried: bool,
    told_understudies: Time,
}

impl Lookout {
    pub fn new(venue_size: Place) -> Lookout {
        let tiling = Tiling::of(venue_size, MOST_CELLS);
        Lookout { tiling, asked: Time::default(), hurried: false, told_understudies: Time::default() }
    }

    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn next_wake(&self) -> Time {
        self.asked + if self.hurried { HURRIED } else { ASK_EVERY }
    }

    pub fn wake(&mut self, now: Time, players: &Players, cast: &Cast, coarse: Tiling, out: &mut Out) {
        if now < self.next_wake() {
            return;
        }
        (self.asked, self.hurried) = (now, false);
        if players.count() == 0 {
            return;
        }
        let mut nodes: BTreeSet<_> = cast.roles.iter().map(|role| role.owner).collect();
        if now >= self.told_understudies + UNDERSTUDIES_EVERY {
            self.told_understudies = now;
            nodes.extend(cast.roles.iter().flat_map(|role| &role.understudies));
        }
        let interest = self.interest(now, players, coarse);
        nodes.into_iter().for_each(|node| out.send(Address::Sim(node), interest.clone()));
    }

    fn interest(&self, made: Time, players: &Players, coarse: Tiling) -> Interest {
        let square = |range: Range| Some((range.at?, (range.reach * 1.15 + MARGIN) as u32));
        let sights = players.iter().map(|player| &player.sight);
        // A player who has just joined is seen in the provisional lane first, and near there in the final one.
        let finals = sights.clone().filter_map(|sight| square(sight.finals).or(square(sight.near)));
        let mut seeking: Vec<_> =
            players.iter().filter(|player| player.sight.is_lost()).map(|player| player.body).collect();
        seeking.sort_unstable();
        Interest {
            made,
            provisional: Cells::covering(self.tiling, sights.filter_map(|sight| square(sight.far))),
            finals: Cells::covering(self.tiling, finals),
            seeking: seeking.into(),
            coarse,
        }
    }
}

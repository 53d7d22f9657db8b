//! Follows the islands of one lot.

use quayside_world::{
    Axis, Body, Bounds, Churn, Islands, Place, TICKS_PER_SECOND, Tick, Touch, UNITS_PER_METRE,
};

use super::SURVEY_EVERY;
use crate::control::LotId;
use crate::message::{Contact, Sighting, Survey};

/// At a metre a second.
const UNITS_A_TICK: f32 = UNITS_PER_METRE as f32 / TICKS_PER_SECOND as f32;

/// One for each lot's final lane.
#[derive(Debug, Default)]
pub struct Surveyor {
    /// Of the lot's bodies, and of those of other lots that they touch.
    islands: Islands,
    /// Those of the tick in hand.
    touches: Vec<Touch>,
    latest: Survey,
}

impl Surveyor {
    /// To be called after every advance, with what the solver was given and what it found.
    /// `bodies[..own]` are sorted by id. The churn is of all that the lot can see, so that at its
    /// edge is counted by its neighbours too.
    pub fn observe(
        &mut self,
        tick: Tick,
        bodies: &[Body],
        own: usize,
        touches: impl IntoIterator<Item = Touch>,
    ) -> Churn {
        self.touches.clear();
        self.touches.extend(touches);
        let churn = self.islands.observe(tick, bodies, self.touches.iter().copied());
        if tick.0.is_multiple_of(SURVEY_EVERY) {
            self.latest = self.take_survey(tick, bodies, own);
        }
        churn
    }

    /// Of the last observed tick that is a multiple of [`SURVEY_EVERY`].
    pub fn survey(&self, lot: LotId) -> Survey {
        Survey { lot, ..self.latest.clone() }
    }

    pub fn islands(&self) -> &Islands {
        &self.islands
    }

    fn take_survey(&self, tick: Tick, bodies: &[Body], own: usize) -> Survey {
        let bounds =
            Bounds::around(bodies[..own].iter().map(Body::place)).unwrap_or(Bounds::at(Place::default()));
        let step = (bounds.extent(bounds.longer_axis()) >> u16::BITS).min(u32::from(u16::MAX) - 1) + 1;
        let alone = |(index, body): (u32, &Body)| {
            let steps = |axis| (body.place().along(axis).abs_diff(bounds.min.along(axis)) / step) as u16;
            let [east, north, _] = body.velocity().map(|speed| (speed * UNITS_A_TICK) as i16);
            let (steps, velocity) = ([Axis::X, Axis::Y].map(steps), [east, north]);
            Sighting { body: body.id, steps, island: index, velocity }
        };
        let mut sightings: Vec<_> = (0..).zip(&bodies[..own]).map(alone).collect();
        let mut firsts = vec![None; self.islands.list().len()];
        for (index, island) in self.islands.members().filter(|&(index, _)| index < own) {
            sightings[index].island = *firsts[island].get_or_insert(index as u32);
        }
        let across = self.touches.iter().filter(|touch| touch.a.max(touch.b) as usize >= own);
        let contact = |touch: &Touch| Contact {
            ours: touch.a.min(touch.b),
            theirs: bodies[touch.a.max(touch.b) as usize].id,
        };
        let (sightings, contacts) = (sightings.into(), across.map(contact).collect());
        Survey { tick, lot: LotId::default(), origin: bounds.min, step: step as u16, sightings, contacts }
    }
}

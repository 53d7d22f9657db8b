//! Follows the islands of one lot.

use quayside_world::{Axis, Body, BodyId, Bounds, Churn, Islands, Place, Tick, Touch};

use super::SURVEY_EVERY;
use crate::control::LotId;
use crate::message::{Contact, Sighting, Survey};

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
        let places: Vec<Place> = bodies[..own].iter().map(Body::place).collect();
        let bounds = Bounds::around(places.iter().copied()).unwrap_or(Bounds::at(Place::default()));
        let step =
            u16::try_from(bounds.extent(bounds.longer_axis()) >> 16).unwrap_or(u16::MAX).saturating_add(1);
        let sighting = |((body, place), island): ((&Body, Place), u32)| {
            let steps = |axis| (place.along(axis).abs_diff(bounds.min.along(axis)) / u32::from(step)) as u16;
            Sighting { body: body.id, steps: [Axis::X, Axis::Y].map(steps), island }
        };
        Survey {
            tick,
            lot: LotId::default(),
            origin: bounds.min,
            step,
            sightings: bodies.iter().zip(places).zip(self.delegates(own)).map(sighting).collect(),
            contacts: self.contacts(tick, bodies, own).collect(),
        }
    }

    /// For each of the lot's bodies, the first of them that is in its island.
    fn delegates(&self, own: usize) -> Vec<u32> {
        let mut delegates: Vec<u32> = (0..own as u32).collect();
        let mut firsts = vec![None; self.islands.list().len()];
        for (index, island) in self.islands.members().filter(|&(index, _)| index < own) {
            delegates[index] = *firsts[island].get_or_insert(index as u32);
        }
        delegates
    }

    fn contacts(&self, tick: Tick, bodies: &[Body], own: usize) -> impl Iterator<Item = Contact> {
        let lasted = move |body: BodyId| self.islands.of(body).map_or(0, |island| tick.since(island.since));
        self.touches.iter().filter_map(move |touch| {
            let theirs = bodies[own..].get((touch.a.max(touch.b) as usize).checked_sub(own)?)?.id;
            Some(Contact { ours: touch.a.min(touch.b), theirs, lasted: lasted(theirs) as u32 })
        })
    }
}

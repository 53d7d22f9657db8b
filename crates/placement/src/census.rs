//! The whole crowd and its islands, put together from its lots' surveys.

use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Sighting, Survey};
use quayside_cluster::protocol::tick_events::Handoff;
use quayside_world::{BodyId, Groups, Place, Tick};

use super::survey::{prices, steadying};

/// Bodies are known by their index here: survey after survey, and by id within each.
pub struct Census<'a> {
    pub tick: Tick,
    /// Each with the index of its first body.
    surveys: Vec<(usize, &'a Survey)>,
    pub people: Vec<Person>,
    pub islands: Groups,
}

#[derive(Clone, Copy)]
pub struct Person {
    pub body: BodyId,
    pub place: Place,
    /// Units a tick.
    pub velocity: [i16; 2],
    /// Once the handoffs under way are done.
    pub lot: LotId,
    /// What it takes in a tick of the time of each of its owner's `workers`, in nanoseconds.
    pub load: u32,
    pub workers: u32,
    /// What it takes of them all, without what only differs from one owner or moment to the next. Cuts go by this.
    pub steady_price: u32,
}

impl<'a> Census<'a> {
    pub fn of(surveys: &'a [Survey]) -> Census<'a> {
        let everyone = surveys.iter().map(|survey| survey.sightings.len()).sum();
        let people = Vec::with_capacity(everyone);
        let tick = surveys.first().map_or(Tick::OPENING, |survey| survey.tick);
        let mut census = Census { tick, surveys: Vec::new(), people, islands: Groups::new(everyone) };
        surveys.iter().zip(steadying(surveys)).for_each(|(survey, times)| census.add(survey, times));
        census.join_across_lots();
        census
    }

    /// Takes note of a handoff that has been ordered since the surveys.
    pub fn hand_off(&mut self, handoff: &Handoff) {
        for body in &handoff.bodies {
            let find = |&(first, survey): &(usize, &Survey)| {
                Some(first + survey.sightings.binary_search_by_key(body, |sighting| sighting.body).ok()?)
            };
            // A body is in the giver's survey unless it has been handed off twice since.
            let givers = self.surveys.iter().filter(|(_, survey)| survey.lot == handoff.giver);
            if let Some(index) = givers.chain(&self.surveys).find_map(find) {
                self.people[index].lot = handoff.taker;
            }
        }
    }

    /// The time that all of the crowd takes.
    pub fn time(&self) -> Duration {
        Duration::from_nanos(self.people.iter().map(|person| u64::from(person.load)).sum())
    }

    fn add(&mut self, survey: &'a Survey, steadying: f32) {
        let first = self.people.len();
        self.surveys.push((first, survey));
        for ((index, sighting), (price, _)) in (first as u32..).zip(&*survey.sightings).zip(prices(survey)) {
            let Sighting { body, velocity, island, .. } = *sighting;
            let steady_price = (price as f32 * steadying) as u32;
            self.people.push(Person {
                body,
                place: survey.place(sighting),
                velocity,
                lot: survey.lot,
                load: price / survey.believed_workers(),
                workers: survey.believed_workers(),
                steady_price,
            });
            if (island as usize) < survey.sightings.len() {
                self.islands.join(first as u32 + island, index);
            }
        }
    }

    /// Joins the islands that touch across lots. Both lots report such a contact, so after sorting its two copies lie
    /// side by side.
    fn join_across_lots(&mut self) {
        let mut ends = Vec::new();
        for &(first, survey) in &self.surveys {
            ends.extend(survey.contacts.iter().filter_map(|contact| {
                let (ours, theirs) = (survey.sightings.get(contact.ours as usize)?.body, contact.theirs);
                Some(([ours.min(theirs), ours.max(theirs)], first as u32 + contact.ours))
            }));
        }
        ends.sort_unstable();
        for twins in ends.chunk_by(|a, b| a.0 == b.0) {
            if let [(_, a), (_, b)] = *twins {
                self.islands.join(a, b);
            }
        }
    }
}

//! The whole crowd, put together from its lots' surveys.

use quayside_world::{BodyId, Groups, Parcel, Place};

use crate::control::{Handoff, LotId};
use crate::message::Survey;

/// Bodies are known by their index here: survey after survey, and by id within each.
pub struct Census<'a> {
    /// Each with the index of its first body.
    surveys: Vec<(usize, &'a Survey)>,
    pub people: Vec<Person>,
    islands: Groups,
}

#[derive(Clone, Copy)]
pub struct Person {
    pub body: BodyId,
    pub place: Place,
    pub lot: LotId,
}

/// The crowd as the cutter wants it.
pub struct Parcels {
    /// Each is labelled with its index, as it is at first.
    pub list: Vec<Parcel>,
    /// The label of each person's parcel.
    pub labels: Vec<u32>,
}

impl<'a> Census<'a> {
    pub fn of(surveys: &'a [Survey]) -> Census<'a> {
        let everyone = surveys.iter().map(|survey| survey.sightings.len()).sum();
        let people = Vec::with_capacity(everyone);
        let mut census = Census { surveys: Vec::new(), people, islands: Groups::default() };
        census.islands.reset(std::iter::repeat_n(1, everyone));
        surveys.iter().for_each(|survey| census.add(survey));
        census.join_across_lots();
        census
    }

    /// Takes note of a handoff that has been ordered since the surveys.
    pub fn hand_off(&mut self, handoff: &Handoff) {
        for body in &handoff.bodies {
            let find = |&(first, survey): &(usize, &Survey)| {
                Some(first + survey.sightings.binary_search_by_key(body, |sighting| sighting.body).ok()?)
            };
            // Only a body that has been handed off twice since is not in the giver's survey.
            let givers = self.surveys.iter().filter(|(_, survey)| survey.lot == handoff.giver);
            if let Some(index) = givers.chain(&self.surveys).find_map(find) {
                self.people[index].lot = handoff.taker;
            }
        }
    }

    /// One for each island of at most `budget` bodies, and one for each body of a larger island.
    pub fn parcels(&mut self, budget: usize) -> Parcels {
        let mut label_of_root = vec![None; self.people.len()];
        let mut tallies: Vec<Tally> = Vec::with_capacity(self.people.len());
        let labels = (0..).zip(&self.people).map(|(index, person)| {
            let fits = self.islands.weight(index) as usize <= budget;
            let root = if fits { self.islands.root(index) } else { index };
            let label = *label_of_root[root as usize].get_or_insert_with(|| {
                tallies.push(Tally::default());
                tallies.len() as u32 - 1
            });
            tallies[label as usize].count(person);
            label
        });
        let labels = labels.collect();
        Parcels { list: (0..).zip(tallies).map(|(label, tally)| tally.parcel(label)).collect(), labels }
    }

    fn add(&mut self, survey: &'a Survey) {
        let first = self.people.len();
        self.surveys.push((first, survey));
        for (index, sighting) in (first as u32..).zip(&*survey.sightings) {
            self.people.push(Person { body: sighting.body, place: survey.place(sighting), lot: survey.lot });
            if (sighting.island as usize) < survey.sightings.len() {
                self.islands.join(first as u32 + sighting.island, index);
            }
        }
    }

    /// Both lots report a contact, so once they are sorted each lies beside its twin.
    fn join_across_lots(&mut self) {
        let mut ends = Vec::new();
        for &(first, survey) in &self.surveys {
            ends.extend(survey.contacts.iter().filter_map(|contact| {
                let (ours, theirs) = (survey.sightings.get(contact.ours as usize)?.body, contact.theirs);
                Some(([ours.min(theirs), ours.max(theirs)], first as u32 + contact.ours, contact.lasted))
            }));
        }
        ends.sort_unstable_by_key(|&(pair, ..)| pair);
        let lasting = 6;
        for twins in ends.chunk_by(|a, b| a.0 == b.0) {
            if let [(_, a, a_lasted), (_, b, b_lasted)] = *twins
                && a_lasted.max(b_lasted) >= lasting
            {
                self.islands.join(a, b);
            }
        }
    }
}

/// A parcel while its bodies are being counted.
#[derive(Default)]
struct Tally {
    sum: [i64; 2],
    bodies: u32,
    /// The lot that has most of them, if one has more than half (Boyer and Moore's vote), and its lead.
    lot: LotId,
    lead: u32,
}

impl Tally {
    fn count(&mut self, person: &Person) {
        self.sum = [self.sum[0] + i64::from(person.place.x), self.sum[1] + i64::from(person.place.y)];
        self.bodies += 1;
        if self.lead == 0 {
            self.lot = person.lot;
        }
        self.lead = if self.lot == person.lot { self.lead + 1 } else { self.lead - 1 };
    }

    fn parcel(self, label: u32) -> Parcel {
        let [x, y] = self.sum.map(|sum| (sum / i64::from(self.bodies)) as i32);
        Parcel { centre: Place { x, y }, weight: self.bodies, piece: self.lot.0, label }
    }
}

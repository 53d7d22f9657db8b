//! Who is to be kept together, and the time that each such group takes.

use std::time::Duration;

use quayside_world::Groups;

use super::census::Person;

/// Groups of people, by their indices in the census.
#[derive(Clone)]
pub struct Kept {
    groups: Groups,
    /// Of each group, at its root.
    nanos: Vec<u64>,
    /// The most that one node can be given.
    pub heaviest: Duration,
}

impl Kept {
    /// Everyone on their own.
    pub fn new(people: &[Person], heaviest: Duration) -> Kept {
        let nanos = people.iter().map(|person| person.load.into()).collect();
        Kept { groups: Groups::new(people.len()), nanos, heaviest }
    }

    pub fn root(&mut self, person: u32) -> u32 {
        self.groups.root(person)
    }

    pub fn size(&mut self, person: u32) -> u32 {
        self.groups.size(person)
    }

    pub fn time(&mut self, person: u32) -> Duration {
        let root = self.root(person);
        Duration::from_nanos(self.nanos[root as usize])
    }

    pub fn join(&mut self, a: u32, b: u32) {
        let (a, b) = (self.root(a), self.root(b));
        if a != b {
            self.groups.join(a, b);
            let root = self.root(a);
            self.nanos[root as usize] = self.nanos[a as usize] + self.nanos[b as usize];
        }
    }

    /// Joins two groups unless that would make one of more than `most`, or one that takes too long.
    pub fn join_up_to(&mut self, most: u32, a: u32, b: u32) {
        if self.size(a) + self.size(b) <= most && self.time(a) + self.time(b) <= self.heaviest {
            self.join(a, b);
        }
    }
}

//! Which directors and archives a control replica no longer hears. Each that runs asks it the time once a second.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Layout};

const DEAD_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Silences(BTreeMap<Address, Instant>);

impl Silences {
    pub fn new(now: Instant, me: Address, layout: Layout) -> Silences {
        let watched = layout.directors().chain(layout.archives());
        Silences(
            watched.filter(|_| matches!(me, Address::Log(Group::Control, _))).map(|it| (it, now)).collect(),
        )
    }

    pub fn hear(&mut self, now: Instant, from: Address) {
        self.0.entry(from).and_modify(|heard| *heard = now);
    }

    pub fn names(&self, now: Instant) -> Vec<String> {
        self.0
            .iter()
            .filter(|&(_, &heard)| now >= heard + DEAD_AFTER)
            .map(|(part, _)| part.to_string())
            .collect()
    }
}

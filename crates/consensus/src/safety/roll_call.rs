//! Tells a group that is new from one that has lost its logs (`docs/recovery.md`, rule 6).
//!
//! From inside the group the two look the same. But a world opens only once every replica has a log, so
//! if anybody knows of a world then this group once had a log.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::message::{AskOpened, TellOpened};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_wire::Time;

use crate::{Job, Settings};

const ASK_EVERY: Duration = Duration::from_millis(20);
/// How the complaint of a group that may have lost entries begins.
pub const STOPPED_FOR_LOSS: &str = "this group may have lost acknowledged entries, and has stopped";

#[derive(Debug)]
pub struct RollCall {
    layout: Layout,
    group: Group,
    me: Address,
    nonce: u64,
    /// Whether each part knows of a world, by its latest answer. This replica's own is among them.
    answers: BTreeMap<Address, bool>,
    next_ask: Time,
}

impl RollCall {
    pub fn new(settings: &Settings, nonce: u64) -> RollCall {
        let &Settings { layout, group, replica, .. } = settings;
        let me = Address::Log(group, replica);
        RollCall {
            layout,
            group,
            me,
            nonce,
            answers: BTreeMap::from([(me, false)]),
            next_ask: Time::default(),
        }
    }

    /// Asks again even those who have answered: an operator may have put their folders right.
    pub fn ask(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        if now >= self.next_ask {
            self.next_ask = now + ASK_EVERY;
            let others = self.replicas().chain(self.layout.archives()).filter(|&part| part != self.me);
            others.for_each(|part| out.send(part, AskOpened { nonce: self.nonce }));
        }
    }

    pub fn hear(&mut self, from: Address, TellOpened { nonce, opened }: TellOpened) {
        if nonce == self.nonce {
            self.answers.insert(from, opened);
        }
    }

    /// This replica itself holds something of a world, or has heard of one. Returns whether that is news.
    pub fn know_of_world(&mut self) -> bool {
        self.answers.insert(self.me, true) != Some(true)
    }

    pub fn answer(&self, AskOpened { nonce }: AskOpened) -> TellOpened {
        TellOpened { nonce, opened: self.answers[&self.me] }
    }

    pub fn is_first_boot(&self) -> bool {
        self.witness_of_world().is_none() && self.awaited().is_empty()
    }

    /// What an operator must know about a group in which these replicas, a majority, have no logs.
    pub fn complaint(&self, blank: &[ReplicaId]) -> String {
        let blank = names(blank.iter().map(|&replica| Address::Log(self.group, replica)));
        match self.witness_of_world() {
            Some(witness) => {
                stopped(&format!("{blank} have no logs, and {witness} knows that a world was opened here"))
            }
            None => format!(
                "{blank} have no logs, and begin one only if no other part knows of a world; start {}, \
                 and see that the archives can reach their store",
                names(self.awaited())
            ),
        }
    }

    fn witness_of_world(&self) -> Option<Address> {
        self.answers.iter().find_map(|(&part, &opened)| opened.then_some(part))
    }

    /// Every replica must answer, and a majority of the archives, as that many hold each kept checkpoint.
    fn awaited(&self) -> Vec<Address> {
        let is_silent = |part: &Address| !self.answers.contains_key(part);
        let archives = self.layout.archives().filter(is_silent);
        let too_many = archives.clone().count() * 2 >= usize::from(self.layout.archives);
        self.replicas().filter(is_silent).chain(archives.filter(|_| too_many)).collect()
    }

    fn replicas(&self) -> impl Iterator<Item = Address> + use<> {
        let layout = self.layout;
        let groups = [Group::Control].into_iter().chain(layout.shards().map(Group::Shard));
        groups.flat_map(move |group| layout.replicas_of(group))
    }
}

/// What to tell an operator of a group that may have lost entries.
pub fn stopped(why: &str) -> String {
    format!(
        "{STOPPED_FOR_LOSS}: {why}. Stop its replicas and put their \
         folders back as they last were; or else go on from the world's history, in new folders, with \
         `quayside restore --store PLACE --data DIR`. Keep every log that was set aside. A new world needs a new \
         folder for every part, and an empty store"
    )
}

fn names(parts: impl IntoIterator<Item = Address>) -> String {
    parts.into_iter().map(|part| part.to_string()).collect::<Vec<_>>().join(" and ")
}

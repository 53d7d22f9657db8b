//! Queries for a body's exact state in the last ticks of the generation before. Only the archives have those, for a while.
//! One part's word never counts alone, so two must say the same.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{EarlierReply, ExactQuery};
use quayside_cluster::{Address, Layout};
use quayside_wire::{Finding, KEPT_TICKS, Time};
use quayside_world::{BodyId, Tick};

use crate::Out;
use crate::context::Context;

const BATCH_EVERY: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_millis(400);
const MOST_OPEN: usize = 256;

type Wanted = (Tick, BodyId);
/// With those who have asked.
pub type Concluded = Vec<(Wanted, Finding, Vec<BodyId>)>;

#[derive(Debug)]
struct PendingQuery {
    askers: Vec<BodyId>,
    said: BTreeMap<Address, Finding>,
    /// If the archives do not have the tick.
    otherwise: Finding,
    gives_up: Time,
}

#[derive(Debug, Default)]
pub struct EarlierQueries {
    open: BTreeMap<Wanted, PendingQuery>,
    next_batch: Time,
}

/// A generation's schedule begins just after its opening, and ticks are skipped before that.
pub fn may_be_earlier(tick: Tick, context: &Context) -> bool {
    context.config.as_ref().is_some_and(|config| {
        let begins = config.terms.schedule.tick;
        let reach = KEPT_TICKS + HISTORY_CHECKPOINT_EVERY + 2 * HORIZON;
        config.cluster_state.lineage.generation > 1 && (begins - reach..begins).contains(&tick)
    })
}

impl EarlierQueries {
    /// False if too many are open.
    pub fn ask(&mut self, now: Time, wanted: Wanted, asker: BodyId, otherwise: Finding) -> bool {
        let has_room = self.open.len() < MOST_OPEN;
        let (askers, said, gives_up) = (Vec::new(), BTreeMap::new(), now + GIVE_UP_AFTER);
        if has_room {
            let query = self.open.entry(wanted).or_insert(PendingQuery { askers, said, otherwise, gives_up });
            query.askers.push(asker);
        }
        has_room
    }

    pub fn next_wake(&self) -> Time {
        if self.open.is_empty() { Time::NEVER } else { self.next_batch }
    }

    pub fn hear(
        &mut self,
        from: Address,
        EarlierReply { wanted, ticks }: EarlierReply,
        layout: Layout,
    ) -> Concluded {
        let conclude = |wanted @ (tick, id): Wanted| {
            let query = self.open.get_mut(&wanted)?;
            let finding = ticks.get(&tick).map_or(query.otherwise, |(digest, bodies)| {
                let body = bodies.iter().find(|it| it.id == id);
                body.map_or(Finding::Absent, |body| Finding::Found(*digest, body.in_public()))
            });
            query.said.insert(from, finding);
            let agreeing = query.said.values().filter(|&&it| it == finding).count();
            (agreeing >= layout.archives.min(2).into()).then_some(())?;
            Some((wanted, finding, self.open.remove(&wanted)?.askers))
        };
        wanted.into_iter().filter_map(conclude).collect()
    }

    pub fn wake(&mut self, now: Time, layout: Layout, out: &mut Out) -> Concluded {
        if now < self.next_wake() {
            return Vec::new();
        }
        self.next_batch = now + BATCH_EVERY;
        let stale = self.open.extract_if(.., |_, query| now >= query.gives_up);
        let stale = stale.map(|(wanted, query)| (wanted, Finding::TryAgain, query.askers)).collect();
        for archive in layout.archives() {
            let unanswered = self.open.iter().filter(|(_, query)| !query.said.contains_key(&archive));
            let wanted = Vec::from_iter(unanswered.map(|(&wanted, _)| wanted));
            if !wanted.is_empty() {
                out.send(archive, ExactQuery { lot: LotId(0), wanted });
            }
        }
        stale
    }
}

#[cfg(test)]
mod tests {
    use quayside_world::{Body, Digest, Place};

    use super::*;

    #[test]
    fn one_archives_word_on_an_earlier_tick_is_never_taken() {
        let layout = Layout { shards: 1, replicas: 3, directors: 3, archives: 3 };
        let (wanted, asker) = ((Tick(42), BodyId(7)), BodyId(1));
        let body = Body::arrive(wanted.1, Place::default());
        let mut queries = EarlierQueries::default();
        queries.ask(Time(0), wanted, asker, Finding::NoLongerKept);
        let mut hear = |archive: &str, digest| {
            let ticks = [(wanted.0, (Digest(digest), vec![body].into()))].into();
            queries.hear(archive.parse().unwrap(), EarlierReply { wanted: vec![wanted], ticks }, layout)
        };
        assert_eq!([hear("archive-0", 9), hear("archive-0", 9), hear("archive-1", 5)].concat(), []);
        assert_eq!(
            hear("archive-2", 5),
            [(wanted, Finding::Found(Digest(5), body.in_public()), vec![asker])]
        );
    }
}

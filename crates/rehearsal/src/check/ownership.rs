//! P6: every body is in exactly one lot in every tick, and that lot was stepped with just those bodies.
//!
//! The lots are worked out here from joins, handoffs and leaves alone, and only then compared with the
//! member hashes that the log states and with what the lanes say they stepped.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use quayside_cluster::Event;
use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::ids::{LotId, PlanId};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::PlayerId;
use quayside_world::{BodyId, MemberHash, PlayerRole, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Evidence;
use crate::report::Violations;

/// A body that is in the venue.
#[derive(Clone, Copy, Default)]
pub struct OwnedBody {
    pub lot: LotId,
    pub joined: Tick,
}

#[derive(Default)]
pub struct Ownership {
    owned_bodies: FxHashMap<BodyId, OwnedBody>,
    member_hashes: BTreeMap<LotId, MemberHash>,
    /// Each from its tick.
    assignments: BTreeMap<Tick, Assignment>,
    /// For each tick from 1: its plan, and the size of each lot that has anyone.
    plans: Vec<(PlanId, Vec<(LotId, u32)>)>,
    /// When each body joined, and left.
    pub stays: FxHashMap<BodyId, (Tick, Option<Tick>)>,
    pub most_bodies: usize,
    /// How many there were after each tick, and after each performer's join.
    headcounts: Vec<(Tick, usize)>,
    performers: Vec<(BodyId, usize)>,
    /// Who has had a body. They may hold a place for their next.
    players: FxHashSet<PlayerId>,
    /// The most bodies after any fan's first join, apart from the performers of that tick.
    most_after_a_new_fan: usize,
    pub most_owners: usize,
    violations: Violations,
}

impl Ownership {
    pub fn owned(&self, body: BodyId) -> Option<OwnedBody> {
        self.owned_bodies.get(&body).copied()
    }

    /// The lots that have anyone in them when a tick is over.
    pub fn peopled(&self, tick: Tick) -> impl Iterator<Item = LotId> {
        self.plan(tick).into_iter().flat_map(|(_, lots)| lots).map(|&(lot, _)| lot)
    }

    /// Whether the node was the lot's owner or understudy in any of these ticks.
    pub fn had(&self, node: NodeId, lot: LotId, ticks: RangeInclusive<Tick>) -> bool {
        let earlier = self.assignments.range(..ticks.start()).next_back();
        let mut assignments = earlier.into_iter().chain(self.assignments.range(ticks));
        assignments.any(|(_, assignment)| assignment.of(lot).is_some_and(|it| it.has(node)))
    }

    /// The most bodies in any tick, apart from performers who came in by the stage door of a full house.
    /// They do count against a fan who comes after them.
    pub fn most_under(&self, capacity: usize) -> usize {
        let extras = self.performers.iter().filter(|it| it.1 > capacity).map(|(body, _)| self.stays[body]);
        let extras_in = |tick| {
            extras.clone().filter(|&(joined, left)| joined <= tick && left.is_none_or(|it| tick < it)).count()
        };
        let counts = self.headcounts.iter().map(|&(tick, bodies)| bodies - extras_in(tick));
        counts.fold(self.most_after_a_new_fan, usize::max)
    }

    /// Takes the next tick's events, and the number of bodies that the replay has after them.
    pub fn follow(&mut self, tick_events: &TickEvents, replayed: usize) {
        let tick = tick_events.tick;
        self.shift_all(tick_events);
        self.member_hashes.retain(|_, member_hash| !member_hash.is_empty());
        let stated =
            BTreeMap::from_iter(tick_events.peopled().map(|lot| (lot, tick_events.member_hash(lot))));
        if stated != self.member_hashes {
            self.breach(format!(
                "the member hashes of tick {tick} are not what joins, handoffs and leaves add up to"
            ));
        }
        if self.owned_bodies.len() != replayed {
            self.breach(format!(
                "in tick {tick}, {} bodies have a lot, of {replayed}",
                self.owned_bodies.len()
            ));
        }
        if let Some(assignment) = &tick_events.assignment {
            self.assignments.insert(tick, assignment.clone());
        }
        let assignment = self.assignments.values().next_back();
        let owners = BTreeSet::from_iter(
            self.member_hashes.keys().map(|&lot| assignment?.of(lot).map(|assigned| assigned.owner)),
        );
        if owners.contains(&None) {
            self.breach(format!("in tick {tick}, a lot has bodies and no owner"));
        }
        self.most_owners = self.most_owners.max(owners.len());
        self.most_bodies = self.most_bodies.max(replayed);
        self.headcounts.push((tick, replayed));
        let performers = tick_events.joins.iter().filter(|join| join.role == PlayerRole::Performer);
        let joiners = tick_events.joins.iter().zip(&tick_events.players);
        if joiners
            .filter(|&(join, &player)| self.players.insert(player) && join.role == PlayerRole::Fan)
            .count()
            > 0
        {
            let bodies = replayed.saturating_sub(performers.clone().count());
            self.most_after_a_new_fan = self.most_after_a_new_fan.max(bodies);
        }
        self.performers.extend(performers.map(|join| (join.body, replayed)));
        self.plans.push((
            tick_events.plan,
            self.member_hashes.iter().map(|(&lot, member_hash)| (lot, member_hash.count)).collect(),
        ));
    }

    /// A new generation numbers the lots anew, and leaves out whoever was leaving in the `last` tick before it.
    pub fn open(&mut self, opening: &FullCheckpoint, last: Tick) {
        let lots = opening.lots.iter().flat_map(|(lot, bodies)| bodies.iter().map(|body| (body.id, *lot)));
        let lots = FxHashMap::from_iter(lots);
        for body in Vec::from_iter(self.owned_bodies.keys().copied()) {
            self.shift(last, body, lots.get(&body).copied());
        }
        self.plans.resize(opening.checkpoint.tick.0 as usize, Default::default());
    }

    fn shift_all(&mut self, tick_events: &TickEvents) {
        let joins = tick_events.joins.iter().map(|join| (join.body, None, Some(join.lot)));
        let leaves = tick_events.leaves.iter().map(|&(body, lot)| (body, Some(lot), None));
        let handoffs = tick_events.handoffs.iter();
        let handoffs =
            handoffs.flat_map(|it| it.bodies.iter().map(|&body| (body, Some(it.giver), Some(it.taker))));
        let (tick, mut named) = (tick_events.tick, FxHashSet::default());
        for (body, from, to) in handoffs.chain(joins).chain(leaves) {
            let reused = from.is_none() && self.stays.contains_key(&body);
            let now = self.owned(body).map(|owned| owned.lot);
            if !named.insert(body) || now != from || reused {
                self.breach(format!(
                    "tick {tick} moves body {body} from {from:?} to {to:?}, but it is in {now:?}"
                ));
            }
            self.shift(tick, body, to);
        }
    }

    fn shift(&mut self, tick: Tick, body: BodyId, to: Option<LotId>) {
        if let Some(member_hash) =
            self.owned_bodies.remove(&body).and_then(|it| self.member_hashes.get_mut(&it.lot))
        {
            *member_hash = *member_hash - body;
        }
        let (joined, left) = self.stays.entry(body).or_insert((tick, None));
        *left = to.is_none().then_some(tick);
        if let Some(lot) = to {
            self.owned_bodies.insert(body, OwnedBody { lot, joined: *joined });
            let member_hash = self.member_hashes.entry(lot).or_default();
            *member_hash = *member_hash + body;
        }
    }

    fn breach(&mut self, what: String) {
        self.violations.note(6, 1, || what);
    }

    fn plan(&self, tick: Tick) -> Option<&(PlanId, Vec<(LotId, u32)>)> {
        self.plans.get(tick.0.checked_sub(1)? as usize)
    }

    /// `witnessed` are the lots of final ticks whose lanes lived to write down that they stepped them.
    pub fn verdict(&self, evidence: &Evidence, witnessed: impl Iterator<Item = (Tick, LotId)>) -> Violations {
        let (mut violations, mut stepped) = (self.violations.clone(), FxHashSet::default());
        for (node, _, event) in evidence.all_events() {
            let &Event::Stepped { tick, lot, plan, bodies, .. } = event else { continue };
            let Some((logged, lots)) = self.plan(tick) else { continue };
            let due = lots.iter().find(|&&(other, _)| other == lot).map_or(0, |&(_, count)| count);
            violations.note(6, ((plan, bodies) != (*logged, due)).into(), || {
                format!("{node} stepped {bodies} bodies of {lot:?} in tick {tick} under {plan:?}; the log has {due} under {logged:?}")
            });
            stepped.insert((tick, lot));
        }
        for (tick, lot) in witnessed.filter(|step| !stepped.contains(step)) {
            violations.note(6, 1, || format!("tick {tick} became final, but nobody stepped {lot:?}"));
        }
        violations
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::tick_events::Join;
    use quayside_world::Place;

    use super::*;

    /// In each tick so many bodies are left, after a player has joined in a role.
    fn most_under_two(ticks: &[(u64, PlayerRole, usize)]) -> usize {
        let mut ownership = Ownership::default();
        for (nth, &(player, role, bodies)) in (1..).zip(ticks) {
            let join = Join { body: BodyId(nth), place: Place::default(), elevation: 0, lot: LotId(0), role };
            let (tick, players) = (Tick(nth.into()), vec![PlayerId(player)]);
            ownership
                .follow(&TickEvents { tick, joins: vec![join], players, ..TickEvents::default() }, bodies);
        }
        ownership.most_under(2)
    }

    #[test]
    fn a_performer_who_came_by_the_stage_door_takes_the_place_that_a_fan_leaves() {
        let full = [(1, PlayerRole::Fan, 1), (2, PlayerRole::Fan, 2), (3, PlayerRole::Performer, 3)];
        assert_eq!(most_under_two(&full), 2);
        assert_eq!(most_under_two(&[&full[..], &[(4, PlayerRole::Fan, 3)]].concat()), 3);
        assert_eq!(most_under_two(&[&full[..], &[(2, PlayerRole::Fan, 3)]].concat()), 2);
    }
}

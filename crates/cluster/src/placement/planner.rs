//! From surveys to handoffs.

use std::sync::Arc;

use quayside_world::{Bounds, Cutter, Headcount};

use super::Sizing;
use super::census::Census;
use super::placement_units::PlacementUnits;
use super::swallowed::LatelyWhole;
use crate::protocol::control::Plan;
use crate::protocol::ids::LotId;
use crate::protocol::message::Survey;
use crate::protocol::tick_events::{Handoff, TickEvents};

/// All the ground that any venue can have.
const EVERYWHERE: Bounds = Bounds::from_metres([0.0, 0.0, 30_000.0, 30_000.0]);

/// What a plan is made from.
#[derive(Clone, Debug, Default)]
pub struct PlanInput {
    /// Of one tick, from every lot that had anyone in it.
    pub surveys: Vec<Survey>,
    /// Those that have been sealed since that tick, in order, so that their handoffs are not made again.
    pub tick_events: Vec<Arc<TickEvents>>,
    /// How many lots to spread the crowd over. Any lot beyond them is emptied.
    pub lots: usize,
    pub sizing: Sizing,
}

/// Turns surveys into handoffs. It remembers its cuts and islands only so as to move few bodies, so a new one can take over at
/// any time.
#[derive(Debug, Default)]
pub struct Planner {
    cutter: Cutter,
    lately_whole: LatelyWhole,
}

impl Planner {
    /// Handoffs, and landings for every lot. The assignment is left to the director.
    pub fn plan(&mut self, plan_input: PlanInput) -> Plan {
        let mut census = Census::of(&plan_input.surveys);
        plan_input
            .tick_events
            .iter()
            .flat_map(|tick_events| &tick_events.handoffs)
            .for_each(|handoff| census.hand_off(handoff));
        let budget = plan_input.sizing.budget(census.people.len(), plan_input.lots);
        let mut placement_units = PlacementUnits::of(&mut census, budget, &mut self.lately_whole);
        self.cutter.cut(&mut placement_units.list, plan_input.lots);
        let landings = self.cutter.cells(EVERYWHERE).into_iter().map(|(lot, cell)| (LotId(lot), cell));
        let places = census.people.iter().map(|person| person.place);
        let headcount = plan_input.surveys.first().map(|survey| Headcount::of(survey.tick, places));
        Plan {
            assignment: None,
            handoffs: handoffs(&census, &placement_units),
            landings: landings.collect(),
            headcount,
        }
    }
}

/// By giver, then by taker.
fn handoffs(census: &Census, placement_units: &PlacementUnits) -> Vec<Handoff> {
    let mut takers = vec![LotId::default(); placement_units.list.len()];
    placement_units
        .list
        .iter()
        .for_each(|placement_unit| takers[placement_unit.label as usize] = LotId(placement_unit.piece));
    let everyone = census.people.iter().zip(&placement_units.labels);
    let moves = everyone.map(|(person, &label)| ((person.lot, takers[label as usize]), person.body));
    let mut moves: Vec<_> = moves.filter(|((giver, taker), _)| giver != taker).collect();
    moves.sort_unstable();
    let handoff = |moves: &[((LotId, LotId), _)]| {
        let (giver, taker) = moves[0].0;
        Handoff { giver, taker, bodies: moves.iter().map(|&(_, body)| body).collect() }
    };
    moves.chunk_by(|a, b| a.0 == b.0).map(handoff).collect()
}

//! From surveys to handoffs.

use std::sync::Arc;

use quayside_world::{Bounds, Cutter, Headcount};

use super::Sizing;
use super::census::Census;
use super::parcels::Parcels;
use crate::control::{Handoff, LotId, Orders, Plan};
use crate::message::Survey;

/// All the ground that any venue can have.
const EVERYWHERE: Bounds = Bounds::from_metres([0.0, 0.0, 30_000.0, 30_000.0]);

/// What a plan is made from.
#[derive(Clone, Debug, Default)]
pub struct PlanInput {
    /// Of one tick, from every lot that had anyone in it.
    pub surveys: Vec<Survey>,
    /// Those that have been sealed since that tick, in order, so that their handoffs are not made again.
    pub orders: Vec<Arc<Orders>>,
    /// How many lots to spread the crowd over. Any lot beyond them is emptied.
    pub lots: usize,
    pub sizing: Sizing,
}

/// Turns surveys into handoffs. It remembers its cuts only so as to move few bodies, so a new one can take over at
/// any time.
#[derive(Debug, Default)]
pub struct Planner {
    cutter: Cutter,
}

impl Planner {
    /// Handoffs, and landings for every lot. The cast is left to the director.
    pub fn plan(&mut self, plan_input: PlanInput) -> Plan {
        let mut census = Census::of(&plan_input.surveys);
        plan_input
            .orders
            .iter()
            .flat_map(|orders| &orders.handoffs)
            .for_each(|handoff| census.hand_off(handoff));
        let budget = plan_input.sizing.budget(census.people.len(), plan_input.lots);
        let mut parcels = Parcels::of(&mut census, budget);
        self.cutter.cut(&mut parcels.list, plan_input.lots);
        let landings = self.cutter.cells(EVERYWHERE).into_iter().map(|(lot, cell)| (LotId(lot), cell));
        let places = census.people.iter().map(|person| person.place);
        let headcount = plan_input.surveys.first().map(|survey| Headcount::of(survey.tick, places));
        Plan { cast: None, handoffs: handoffs(&census, &parcels), landings: landings.collect(), headcount }
    }
}

/// By giver, then by taker.
fn handoffs(census: &Census, parcels: &Parcels) -> Vec<Handoff> {
    let mut takers = vec![LotId::default(); parcels.list.len()];
    parcels.list.iter().for_each(|parcel| takers[parcel.label as usize] = LotId(parcel.piece));
    let everyone = census.people.iter().zip(&parcels.labels);
    let moves = everyone.map(|(person, &label)| ((person.lot, takers[label as usize]), person.body));
    let mut moves: Vec<_> = moves.filter(|((giver, taker), _)| giver != taker).collect();
    moves.sort_unstable();
    let handoff = |moves: &[((LotId, LotId), _)]| {
        let (giver, taker) = moves[0].0;
        Handoff { giver, taker, bodies: moves.iter().map(|&(_, body)| body).collect() }
    };
    moves.chunk_by(|a, b| a.0 == b.0).map(handoff).collect()
}

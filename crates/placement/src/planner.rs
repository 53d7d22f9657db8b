//! From surveys to handoffs.

use std::sync::Arc;

use quayside_cluster::protocol::control::Plan;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Survey;
use quayside_cluster::protocol::tick_events::{Handoff, TickEvents};
use quayside_world::{Bounds, Cutter, Headcount, PlacementUnit};

use super::Sizing;
use super::census::Census;
use super::courses::Courses;
use super::placement_units::{PlacementUnits, islands_that_fit};
use super::reach::{reaches, spread};
use super::throngs::Throngs;
use crate::overstay::Overstay;

/// All the ground that any venue can have.
const EVERYWHERE: Bounds = Bounds::from_metres([0.0, 0.0, 30_000.0, 30_000.0]);

/// Every part is sent each tick's handoffs. So a plan moves about so many bodies, or this share of a larger crowd, and
/// leaves the rest to later plans.
const MOST_MOVED: usize = 4_000;
const MOVED_ONE_IN: usize = 20;
/// The owner of a lot with more than so many shares of the crowd may be falling behind, which is worse than a large plan.
const OVERFULL_SHARES: usize = 4;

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
    /// The largest island that fits a node.
    pub fits: usize,
}

/// Turns surveys into handoffs. It remembers its cuts and islands only so as to move few bodies, so a new one can take over at
/// any time.
#[derive(Debug, Default)]
pub struct Planner {
    cutter: Cutter,
    throngs: Throngs,
    overstay: Overstay,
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
        let mut placement_units = self.placement_units(&mut census, &plan_input);
        let before = placement_units.list.clone();
        self.cutter.cut(&mut placement_units.list, plan_input.lots);
        let weight: u64 = before.iter().map(|it| u64::from(it.weight)).sum();
        let share = (weight / plan_input.lots.max(1) as u64) as u32;
        self.leave_the_heavy_in_place(&mut placement_units.list, &before, plan_input.lots, share);
        let most = MOST_MOVED.max(census.people.len() / MOVED_ONE_IN);
        put_off_moves(&mut placement_units, &before, plan_input.lots, most);
        // What is heavy overhangs its cell. Of the landings that hold a place, the first counts.
        let heavy = placement_units.list.iter().filter(|it| before[it.label as usize].weight > share);
        let overhangs = heavy.map(|it| (it.piece, placement_units.bounds[it.label as usize]));
        let landings = overhangs.chain(self.cutter.cells(EVERYWHERE)).map(|(lot, area)| (LotId(lot), area));
        let feet = plan_input.surveys.iter().flat_map(Survey::feet);
        let headcount = plan_input.surveys.first().map(|survey| Headcount::on_floors(survey.tick, feet));
        Plan {
            assignment: None,
            handoffs: handoffs(&census, &placement_units),
            landings: landings.collect(),
            headcount,
            stragglers: self.overstay.find(&plan_input.surveys),
        }
    }

    fn placement_units(&mut self, census: &mut Census, plan_input: &PlanInput) -> PlacementUnits {
        let &PlanInput { sizing, fits, lots, .. } = plan_input;
        let (budget, most) = (sizing.largest_island(fits) as u32, sizing.largest_group(fits) as u32);
        let mut kept = islands_that_fit(census, budget, Sizing::heaviest(census.time(), lots));
        let mut reaches = reaches(census.people.len(), &mut kept);
        let throngs = self.throngs.keep_together(census, budget, most, &mut kept);
        // Where no two nodes could take a throng, reach would only chain its islands into lumps that change with every survey.
        reaches
            .iter_mut()
            .zip(throngs)
            .filter(|&(_, size)| size > 2 * most)
            .for_each(|(reach, _)| *reach = 0.0);
        spread(&Courses::of(&census.people), &reaches, most, &mut kept);
        PlacementUnits::of(census, kept, sizing)
    }

    /// To the cutter nothing weighs more than a share, so it would as soon move a throng as those around it. Where it has, the
    /// two lots trade their ground, if that moves fewer bodies.
    fn leave_the_heavy_in_place(
        &mut self,
        after: &mut [PlacementUnit],
        before: &[PlacementUnit],
        lots: usize,
        share: u32,
    ) {
        for nth in 0..after.len() {
            let was = before[after[nth].label as usize];
            let [old, new] = [was.piece, after[nth].piece];
            if old == new || usize::from(old) >= lots || was.weight <= share {
                continue;
            }
            let traded = |piece| {
                if piece == old {
                    new
                } else if piece == new {
                    old
                } else {
                    piece
                }
            };
            let gain = |it: &PlacementUnit| {
                let was = before[it.label as usize];
                i64::from(was.weight)
                    * (i64::from(traded(it.piece) == was.piece) - i64::from(it.piece == was.piece))
            };
            if after.iter().map(gain).sum::<i64>() > 0 {
                after.iter_mut().for_each(|it| it.piece = traded(it.piece));
                self.cutter.renumber(traded);
            }
        }
    }
}

/// Leaves placement units where they were `before`, once `most` bodies have been moved. Each is still made whole there.
/// Nothing is left in a lot that is overfull, or no longer wanted.
fn put_off_moves(after: &mut PlacementUnits, before: &[PlacementUnit], lots: usize, most: usize) {
    let mut held = vec![0; lots + 1];
    before.iter().for_each(|was| held[usize::from(was.piece).min(lots)] += was.weight as usize);
    let everyone: usize = held.iter().sum();
    let can_wait = |lot: usize| lot < lots && held[lot] * lots <= OVERFULL_SHARES * everyone;
    let mut moved = 0;
    for placement_unit in &mut after.list {
        let was = before[placement_unit.label as usize];
        if was.piece != placement_unit.piece && can_wait(was.piece.into()) {
            placement_unit.piece = if moved < most { placement_unit.piece } else { was.piece };
            moved += after.bodies[was.label as usize] as usize;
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

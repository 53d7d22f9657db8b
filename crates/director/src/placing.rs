//! The leading director's work of placement: collecting surveys for the planner, and keeping every lot assigned.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Survey;
use quayside_cluster::{Event, Outbox};
use quayside_placement::{PlanInput, SURVEY_EVERY, Sizing};
use quayside_wire::Time;
use quayside_world::Tick;

use super::assigning::reassign;
use super::health::Health;

const REASSIGN_EVERY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Placing {
    pub sizing: Sizing,
    /// As in a [`PlanInput`].
    pub is_strained: bool,
    surveys: BTreeMap<Tick, BTreeMap<LotId, Survey>>,
    planning: bool,
    /// How many lots the crowd is spread over, once that has been decided.
    lots: Option<usize>,
    next_reassignment: Time,
    /// A hash of all that `reassign` was last given, if it found nothing to change. Its work is lots times nodes.
    settled: Option<u64>,
}

impl Placing {
    pub fn hear(&mut self, survey: Survey, last_final: Tick) {
        self.surveys = self.surveys.split_off(&(last_final - 2 * SURVEY_EVERY));
        self.surveys.entry(survey.tick).or_default().insert(survey.lot, survey);
    }

    pub fn wake(
        &mut self,
        now: Time,
        health: &mut Health,
        control: &ControlClient,
        out: &mut Outbox<PlanInput>,
    ) {
        let Some((cluster_state, latest)) = control.cluster_state().zip(control.latest_tick_events()) else {
            return;
        };
        if now >= self.next_reassignment {
            self.next_reassignment = now + REASSIGN_EVERY;
            let peopled = latest.peopled().last().map_or(0, |last| last.index() + 1);
            let bodies = latest.member_hashes.iter().map(|member_hash| member_hash.count as usize).sum();
            let lots =
                self.sizing.lots_wanted(bodies, health.nodes_available(now), self.lots.unwrap_or(peopled));
            self.lots = Some(lots);
            let (in_use, candidates) = (lots.max(peopled), health.candidates(now));
            let given = (cluster_state.assignment.id, in_use, &candidates);
            let given = BuildHasherDefault::<DefaultHasher>::new().hash_one(given);
            if self.settled.replace(given) != Some(given)
                && let Some(assignment) = reassign(&cluster_state.assignment, in_use, &candidates)
            {
                // The proposal may be lost.
                self.settled = None;
                propose(
                    Plan { assignment: Some(assignment), ..Plan::default() },
                    &cluster_state.assignment,
                    control,
                    out,
                );
            }
        }
        if !self.planning
            && let Some(plan_input) =
                self.plan_input(control, self.lots.unwrap_or(1).min(cluster_state.assignment.by_lot.len()))
        {
            self.planning = true;
            out.begin(plan_input);
        }
    }

    /// From the latest tick of which every lot has sent its survey.
    fn plan_input(&mut self, control: &ControlClient, lots: usize) -> Option<PlanInput> {
        let is_whole = |tick, surveys: &BTreeMap<LotId, Survey>| {
            control
                .tick_events(tick)
                .is_some_and(|tick_events| tick_events.peopled().all(|lot| surveys.contains_key(&lot)))
        };
        let (&tick, _) = self.surveys.iter().rev().find(|&(&tick, surveys)| is_whole(tick, surveys))?;
        let surveys = self.surveys.remove(&tick)?.into_values().collect();
        self.surveys = self.surveys.split_off(&tick);
        let tick_events = (1..).map_while(|later| control.tick_events(tick + later).cloned()).collect();
        Some(PlanInput { surveys, tick_events, lots, sizing: self.sizing, is_strained: self.is_strained })
    }

    pub fn planned(&mut self, plan: Plan, leads: bool, control: &ControlClient, out: &mut Outbox<PlanInput>) {
        self.planning = false;
        if let Some(cluster_state) = control.cluster_state().filter(|_| leads) {
            propose(plan, &cluster_state.assignment, control, out);
        }
    }

    /// Forgets what it had decided, which may be out of date by the time that this director leads again.
    pub fn stand_by(&mut self) {
        self.lots = None;
    }
}

fn propose(plan: Plan, assignment: &Assignment, control: &ControlClient, out: &mut Outbox<PlanInput>) {
    let owner = |assigned: Option<&LotAssignment>| assigned.map(|assigned| assigned.owner);
    let parties = plan.handoffs.iter().flat_map(|handoff| [handoff.giver, handoff.taker]);
    let mut involves: Vec<_> = parties.filter_map(|lot| owner(assignment.of(lot))).collect();
    involves.sort();
    involves.dedup();
    if !involves.is_empty() {
        out.note(Event::Proposed { involves });
    }
    control.propose(Proposal::Plan(plan), out);
}

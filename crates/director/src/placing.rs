//! The leading director's work of placement: collecting surveys for the planner, and keeping every lot assigned.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Survey;
use quayside_cluster::{Event, Outbox};
use quayside_placement::{PlanInput, SURVEY_EVERY, Sizer, Sizing};
use quayside_wire::Time;
use quayside_world::Tick;

use super::assigning::reassign;
use super::health::Health;

const REASSIGN_EVERY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Placing {
    sizer: Sizer,
    surveys: BTreeMap<Tick, BTreeMap<LotId, Survey>>,
    planning: bool,
    /// How many lots the crowd is spread over, and how many nodes there are for them.
    lots: usize,
    nodes: usize,
    /// The lots, and the largest island that fits one, as they were last told.
    told: (usize, usize),
    next_reassignment: Time,
    /// A hash of all that `reassign` was last given, if it found nothing to change. Its work is lots times nodes.
    settled: Option<u64>,
}

impl Placing {
    pub fn new(sizing: Sizing) -> Placing {
        Placing { sizer: Sizer::new(sizing), ..Placing::default() }
    }

    /// Whether an idle node could take over a part of what this one owns.
    pub fn can_lighten(&self, node: NodeId, control: &ControlClient) -> bool {
        let Some((cluster_state, latest)) = control.cluster_state().zip(control.latest_tick_events()) else {
            return false;
        };
        let mut owned = cluster_state.assignment.lots().filter(|(_, assigned)| assigned.owner == node);
        owned.any(|(lot, _)| self.sizer.sizing.is_worth_cutting(latest.member_hash(lot).count as usize))
            && latest.peopled().count() < self.nodes
    }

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
        let mut plan_input = if self.planning { None } else { self.plan_input(control) };
        if now >= self.next_reassignment || plan_input.is_some() {
            self.next_reassignment = now + REASSIGN_EVERY;
            let peopled = latest.peopled().last().map_or(0, |last| last.index() + 1);
            let bodies = latest.member_hashes.iter().map(|member_hash| member_hash.count as usize).sum();
            self.nodes = health.nodes_available(now);
            // More lots would only add halos to computers that have no time for them.
            self.nodes = if health.is_starved() { self.nodes.min(peopled.max(1)) } else { self.nodes };
            plan_input.iter_mut().for_each(|it| it.fits = self.sizer.weigh(&mut it.surveys, self.nodes));
            self.lots = self.sizer.lots(bodies, self.nodes, peopled);
            let (in_use, candidates) = (self.lots.max(peopled), health.candidates(now));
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
        if let Some(plan_input) = plan_input {
            self.planning = true;
            if std::mem::replace(&mut self.told, (self.lots, plan_input.fits)) != self.told {
                out.events.extend(sized(&plan_input, self.lots));
            }
            out.begin(PlanInput { lots: self.lots.min(cluster_state.assignment.by_lot.len()), ..plan_input });
        }
    }

    /// From the latest tick of which every lot has sent its survey.
    fn plan_input(&mut self, control: &ControlClient) -> Option<PlanInput> {
        let is_whole = |tick, surveys: &BTreeMap<LotId, Survey>| {
            control
                .tick_events(tick)
                .is_some_and(|tick_events| tick_events.peopled().all(|lot| surveys.contains_key(&lot)))
        };
        let (&tick, _) = self.surveys.iter().rev().find(|&(&tick, surveys)| is_whole(tick, surveys))?;
        let surveys = self.surveys.remove(&tick)?.into_values().collect();
        self.surveys = self.surveys.split_off(&tick);
        let tick_events = (1..).map_while(|later| control.tick_events(tick + later).cloned()).collect();
        Some(PlanInput { surveys, tick_events, sizing: self.sizer.sizing, ..PlanInput::default() })
    }

    pub fn planned(&mut self, plan: Plan, leads: bool, control: &ControlClient, out: &mut Outbox<PlanInput>) {
        self.planning = false;
        if let Some(cluster_state) = control.cluster_state().filter(|_| leads) {
            propose(plan, &cluster_state.assignment, control, out);
        }
    }

    /// Forgets what it had decided, which may be out of date by the time that this director leads again.
    pub fn stand_by(&mut self) {
        (self.sizer, self.told) = (Sizer::new(self.sizer.sizing), (0, 0));
    }
}

fn sized(plan_input: &PlanInput, lots: usize) -> Option<Event> {
    let (tick, heaviest) =
        (plan_input.surveys.first()?.tick, plan_input.surveys.iter().map(Survey::time).max()?);
    Some(Event::Sized { tick, lots: lots as u16, fits: plan_input.fits as u32, heaviest })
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

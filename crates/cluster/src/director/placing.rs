//! The leading director's work of placement: collecting surveys for the planner, and keeping every lot cast.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use super::casting::recast;
use super::health::Health;
use crate::control::{Cast, LotId, Plan, Proposal, Role};
use crate::follower::Follower;
use crate::message::Survey;
use crate::placement::{PlanInput, SURVEY_EVERY, Sizing};
use crate::{Event, Outbox};

const RECAST_EVERY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Placing {
    pub sizing: Sizing,
    surveys: BTreeMap<Tick, BTreeMap<LotId, Survey>>,
    planning: bool,
    /// How many lots the crowd is spread over, once that has been decided.
    lots: Option<usize>,
    next_recast: Time,
}

impl Placing {
    pub fn hear(&mut self, survey: Survey, last_final: Tick) {
        self.surveys = self.surveys.split_off(&(last_final - 2 * SURVEY_EVERY));
        self.surveys.entry(survey.tick).or_default().insert(survey.lot, survey);
    }

    pub fn wake(&mut self, now: Time, health: &mut Health, control: &Follower, out: &mut Outbox<PlanInput>) {
        let Some((notice, latest)) = control.notice().zip(control.latest_orders()) else { return };
        if now >= self.next_recast {
            self.next_recast = now + RECAST_EVERY;
            let peopled = latest.peopled().last().map_or(0, |last| last.index() + 1);
            let bodies = latest.rosters.iter().map(|roster| roster.count as usize).sum();
            let lots =
                self.sizing.lots_wanted(bodies, health.nodes_available(now), self.lots.unwrap_or(peopled));
            self.lots = Some(lots);
            if let Some(cast) = recast(&notice.cast, lots.max(peopled), &health.candidates(now)) {
                propose(Plan { cast: Some(cast), ..Plan::default() }, &notice.cast, control, out);
            }
        }
        if !self.planning
            && let Some(plan_input) =
                self.plan_input(control, self.lots.unwrap_or(1).min(notice.cast.roles.len()))
        {
            self.planning = true;
            out.begin(plan_input);
        }
    }

    /// From the latest tick of which every lot has sent its survey.
    fn plan_input(&mut self, control: &Follower, lots: usize) -> Option<PlanInput> {
        let is_whole = |tick, surveys: &BTreeMap<LotId, Survey>| {
            control.orders(tick).is_some_and(|orders| orders.peopled().all(|lot| surveys.contains_key(&lot)))
        };
        let (&tick, _) = self.surveys.iter().rev().find(|&(&tick, surveys)| is_whole(tick, surveys))?;
        let surveys = self.surveys.remove(&tick)?.into_values().collect();
        self.surveys = self.surveys.split_off(&tick);
        let orders = (1..).map_while(|later| control.orders(tick + later).cloned()).collect();
        Some(PlanInput { surveys, orders, lots, sizing: self.sizing })
    }

    pub fn planned(&mut self, plan: Plan, leads: bool, control: &Follower, out: &mut Outbox<PlanInput>) {
        self.planning = false;
        if let Some(notice) = control.notice().filter(|_| leads) {
            propose(plan, &notice.cast, control, out);
        }
    }

    /// Forgets what it had decided, which may be out of date by the time that this director leads again.
    pub fn stand_by(&mut self) {
        self.lots = None;
    }
}

fn propose(plan: Plan, cast: &Cast, control: &Follower, out: &mut Outbox<PlanInput>) {
    let owner = |role: Option<&Role>| role.map(|role| role.owner);
    let parties = plan.handoffs.iter().flat_map(|handoff| [handoff.giver, handoff.taker]);
    let mut involves: Vec<_> = parties.filter_map(|lot| owner(cast.role(lot))).collect();
    involves.sort();
    involves.dedup();
    if !involves.is_empty() {
        out.note(Event::Proposed { involves });
    }
    control.propose(Proposal::Plan(plan), out);
}

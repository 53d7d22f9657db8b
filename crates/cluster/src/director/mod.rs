//! A director. Every director adds up reports and announces final ticks, so that none is in a tick's path
//! alone. The one that the log names also places islands, assigns nodes, and has checkpoints kept.
//!
//! It keeps nothing on disk: it starts from the kept checkpoint and asks the lanes for their reports since.

mod assigning;
mod checkpointer;
mod contact;
mod health;
mod hearing;
mod overload;
mod placing;
mod quorum;
mod relief;
mod succession;
mod tally;
mod unfed;

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use self::checkpointer::Checkpointer;
use self::contact::LogContact;
use self::health::{Health, ShowProgress, is_deaf};
use self::hearing::Hearing;
use self::overload::Overload;
use self::placing::Placing;
use self::quorum::Quorum;
use self::relief::Gates;
use self::succession::Succession;
use self::tally::{Alarm, Tally};
use self::unfed::Unfed;
use crate::control_client::ControlClient;
use crate::hails::Hails;
use crate::placement::{PlanInput, Planner, Sizing};
use crate::protocol::address::{DirectorId, Group, NodeId};
use crate::protocol::control::{ClusterState, Plan, Proposal};
use crate::protocol::ids::AssignmentId;
use crate::protocol::message::{CallVerifiers, DirectorHeartbeat, Report, ResendReports, VerifierReport};
use crate::stall::{StallMeter, Trouble};
use crate::timeouts::{
    ANNOUNCEMENTS_SENT_FOR, DIRECTOR_HEARTBEAT_EVERY, SETTLE_AFTER_BLACKOUT, SHORTEST_FATAL_SILENCE,
};
use crate::{Address, Event, Layout, Message, Outbox, Part, Worker};

/// How often it looks at its timers, none of which is in a healthy tick's path.
const ROUND: Duration = Duration::from_millis(10);
/// A report that has not come this long after its window closed may have been lost.
const ASK_FOR_REPORTS_AFTER: Duration = Duration::from_millis(45);
const ASK_FOR_REPORTS_EVERY: Duration = Duration::from_millis(30);
/// A standby has checkpoints kept too once the last is this old, as the leader may not reach the archives.
const STANDBYS_KEEP_AFTER_TICKS: u64 = 5 * TICKS_PER_SECOND;
/// The most announcements that are sent again for one request.
const MOST_RESENT_ANNOUNCEMENTS: usize = 64;

pub struct Director {
    me: DirectorId,
    layout: Layout,
    control: ControlClient,
    hails: Hails,
    /// From the first cluster state on.
    tally: Option<Tally>,
    alarmed: bool,
    gates: Gates,
    /// The latest assignment, and everyone in it.
    assignment: (AssignmentId, BTreeSet<NodeId>),
    health: Health,
    overload: Overload,
    quorum: Quorum,
    unfed: Unfed,
    checkpointer: Checkpointer,
    placing: Placing,
    succession: Succession,
    leads: bool,
    /// What the cluster state last said.
    declared_overload: Option<bool>,
    draining: bool,
    stalls: StallMeter,
    trouble: Trouble,
    contact: LogContact,
    hearing: Hearing,
    next_ask: Time,
    next_heartbeat: Time,
    next_wake: Time,
}

impl Director {
    pub fn new(layout: Layout, me: DirectorId) -> Director {
        Director {
            me,
            layout,
            hails: Hails::default(),
            control: ControlClient::new(layout, me.index()),
            tally: None,
            alarmed: false,
            gates: Gates::default(),
            assignment: Default::default(),
            health: Health::default(),
            overload: Overload::default(),
            quorum: Quorum::default(),
            unfed: Unfed::default(),
            checkpointer: Checkpointer::default(),
            placing: Placing::default(),
            succession: Succession::default(),
            leads: false,
            declared_overload: None,
            draining: false,
            stalls: StallMeter::default(),
            trouble: Trouble::default(),
            contact: LogContact::default(),
            hearing: Hearing::default(),
            next_ask: Time::default(),
            next_heartbeat: Time::default(),
            next_wake: Time::default(),
        }
    }

    pub fn with_sizing(mut self, sizing: Sizing) -> Director {
        self.placing.sizing = sizing;
        self
    }

    fn last_final(&self) -> Tick {
        self.tally.as_ref().map_or(Tick::OPENING, Tally::last)
    }

    fn obey(&mut self, cluster_state: &ClusterState, out: &mut Outbox<PlanInput>) {
        let kept = cluster_state.kept.tick;
        self.tally.take_if(|tally| tally.last() < kept);
        self.tally.get_or_insert_with(|| Tally::start(&cluster_state.kept)).forget_before(kept);
        self.checkpointer.forget_through(kept);
        self.control.keep_from(Some(kept.next()));
        if std::mem::replace(&mut self.leads, cluster_state.director == self.me) != self.leads {
            out.note(Event::Leads(self.leads));
            self.placing.stand_by();
        }
        if self.declared_overload.replace(cluster_state.overloaded) != Some(cluster_state.overloaded) {
            out.note(Event::Overloaded(cluster_state.overloaded));
        }
        if self.assignment.0 != cluster_state.assignment.id {
            self.assignment = (
                cluster_state.assignment.id,
                cluster_state.assignment.lots().flat_map(|(_, assigned)| assigned.nodes()).collect(),
            );
            if self.leads {
                out.note(Event::Reassigned(cluster_state.assignment.clone()));
            }
        }
    }

    /// P6: a node that is no longer assigned to a lot is not heard, whatever it believes.
    fn hear_report(&mut self, node: NodeId, report: Report, out: &mut Outbox<PlanInput>) {
        let assigned =
            self.control.cluster_state().and_then(|cluster_state| cluster_state.assignment.of(report.lot));
        if let Some(tally) =
            self.tally.as_mut().filter(|_| assigned.is_some_and(|assigned| assigned.has(node)))
            && let Err(alarm) = tally.hear(node, report)
        {
            self.raise(alarm, out);
        }
    }

    /// An archive has no say while there are sim nodes enough.
    fn hear_verifier(&mut self, from: Address, verifier_report: VerifierReport, out: &mut Outbox<PlanInput>) {
        if let Some(tally) = self.tally.as_mut().filter(|_| self.quorum.wants_verifiers())
            && let Err(alarm) = tally.hear_verifier(from, verifier_report)
        {
            self.raise(alarm, out);
        }
    }

    fn call_verifiers(&mut self, now: Time, leader: DirectorId, out: &mut Outbox<PlanInput>) {
        let wanted = self.quorum.wants_verifiers();
        self.quorum.review(now);
        if self.quorum.wants_verifiers() != wanted {
            out.note(Event::FewMachines(!wanted));
        }
        // The archives may not hear the leader. But a standby that is alone in hearing few nodes sets nobody to work.
        let may_call = self.leads || self.succession.hears_few_machines(leader);
        // After an alarm they forget what they came to, which may be what is wrong.
        if may_call && !self.alarmed && self.quorum.wants_verifiers() && self.quorum.hears_any(now) {
            let call = CallVerifiers { stepping: self.quorum.stepping().collect() };
            self.layout.archives().for_each(|archive| out.send(archive, call.clone()));
        }
    }

    fn raise(&mut self, Alarm { tick, what }: Alarm, out: &mut Outbox<PlanInput>) {
        if !std::mem::replace(&mut self.alarmed, true) {
            out.note(Event::Alarm { tick, what });
        }
    }

    fn announce(&mut self, now: Time, cluster_state: &ClusterState, out: &mut Outbox<PlanInput>) {
        while let Some(tally) = self.tally.as_mut().filter(|_| !self.alarmed) {
            // With nobody in the venue there is no report to wait for, and the tick would end early.
            let next = tally.last().next();
            let is_empty = self
                .control
                .tick_events(next)
                .is_some_and(|tick_events| tick_events.peopled().next().is_none());
            if is_empty && now < cluster_state.schedule.window_closes(next) {
                return;
            }
            let (announcement, checkpoint) = match tally.close(&self.control, &self.quorum) {
                Ok(Some(closed)) => closed,
                Ok(None) => return,
                Err(alarm) => return self.raise(alarm, out),
            };
            // A gate needs only one director's word, so each begins with another share of them.
            let mut gates: Vec<_> = self.gates.ids().map(Address::Gate).collect();
            let first = gates.len() * self.me.index() / usize::from(self.layout.directors);
            gates.rotate_left(first);
            for to in gates.into_iter().chain(self.assignment.1.iter().copied().map(Address::Sim)) {
                out.send(to, announcement.clone());
            }
            out.note(Event::Announced { tick: next, digest: announcement.digest });
            let handoffs =
                self.control.tick_events(next).into_iter().flat_map(|tick_events| &tick_events.handoffs);
            if let bodies @ 1.. = handoffs.map(|handoff| handoff.bodies.len() as u32).sum() {
                out.note(Event::HandedOff { tick: next, bodies });
            }
            self.overload.announced(now.since(cluster_state.schedule.start_of(next)));
            checkpoint.into_iter().for_each(|(checkpoint, hashes)| self.checkpointer.add(checkpoint, hashes));
        }
    }

    fn resend_announcements(&self, to: Address, from: Tick, out: &mut Outbox<PlanInput>) {
        let announced = self.tally.iter().flat_map(|tally| tally.announced_from(from));
        announced.take(MOST_RESENT_ANNOUNCEMENTS).for_each(|announcement| out.send(to, announcement.clone()));
    }

    fn ask_for_reports(&mut self, now: Time, cluster_state: &ClusterState, out: &mut Outbox<PlanInput>) {
        let from = self.last_final().next();
        let Some((tally, tick_events)) = self.tally.as_ref().zip(self.control.tick_events(from)) else {
            return;
        };
        if now < self.next_ask.max(cluster_state.schedule.window_closes(from) + ASK_FOR_REPORTS_AFTER) {
            return;
        }
        self.next_ask = now + ASK_FOR_REPORTS_EVERY;
        for lot in tally.missing(tick_events, &self.quorum) {
            let nodes = cluster_state.assignment.of(lot).into_iter().flat_map(|assigned| assigned.nodes());
            let verifiers = self.layout.archives().filter(|_| self.quorum.wants_verifiers());
            let silent =
                nodes.map(Address::Sim).chain(verifiers).filter(|&it| !tally.has_heard(it, from, lot));
            silent.for_each(|part| out.send(part, ResendReports { lot, from }));
        }
    }

    fn lead_or_stand_by(&mut self, now: Time, cluster_state: &ClusterState, out: &mut Outbox<PlanInput>) {
        let hears_poorly = self.hearing.is_poor(now);
        let fit = !self.draining && !self.trouble.is_grave(now) && !hears_poorly;
        let since = self.contact.unbroken_since(now, self.control.last_tick_events());
        let is_overdue = self.last_final() > cluster_state.kept.tick + STANDBYS_KEEP_AFTER_TICKS;
        if let Some(tally) = self.tally.as_ref().filter(|_| self.leads || is_overdue) {
            self.checkpointer.wake(now, tally, &self.control, self.layout, out);
        }
        if self.leads && self.tally.is_some() {
            // Nodes that fall silent together with the log may be well, and this director deaf.
            let hears = self.contact.silence(now) < SHORTEST_FATAL_SILENCE;
            if hears && since.is_some_and(|since| now.since(since) >= SETTLE_AFTER_BLACKOUT) {
                self.placing.wake(now, &mut self.health, &self.control, out);
            }
        }
        if now < self.next_heartbeat {
            return;
        }
        self.next_heartbeat = now + DIRECTOR_HEARTBEAT_EVERY;
        self.call_verifiers(now, cluster_state.director, out);
        let machines = self.quorum.stepping().len() as u8;
        let timely = self.overload.take_timely();
        let heartbeat = DirectorHeartbeat { last_final: self.last_final(), fit, machines, timely };
        let others = self.layout.directors().filter(|&other| other != Address::Director(self.me));
        // One that does not hear the log cannot lead, and must not keep the others from taking over.
        others.filter(|_| since.is_some()).for_each(|other| out.send(other, heartbeat));
        if self.leads {
            // The control group seals only so far beyond the last final tick. It also learns from this if its
            // leader alone cannot hear this director's plans, or cannot be heard when it answers a call.
            for replica in self.layout.replicas_of(Group::Control) {
                out.send(replica, heartbeat);
                self.hails.call(now, replica);
            }
        }
        self.gates.forget_unheard_since(now - ANNOUNCEMENTS_SENT_FOR);

        self.health.review(now);
        let overloaded = self.overload.judge(now);
        for node in self.overload.take_suspects() {
            self.health.try_another(now, node, &cluster_state.assignment);
        }
        if cluster_state.overloaded {
            self.health.shorten_quarantines();
        }
        let should_lead = |since| {
            self.succession.should_replace(now, cluster_state.director, self.me, fit, since)
                && (!hears_poorly || self.succession.is_left_alone(now, cluster_state.director))
        };
        if self.leads && overloaded != cluster_state.overloaded {
            self.control.propose(Proposal::Overloaded(overloaded), out);
        } else if !self.leads && !self.draining && since.is_some_and(should_lead) {
            self.control.propose(Proposal::Lead { instead_of: cluster_state.director }, out);
        }
    }
}

fn show_progress(control: &ControlClient, last_final: Tick) -> Option<ShowProgress<'_>> {
    Some(ShowProgress {
        assignment: &control.cluster_state()?.assignment,
        last_final,
        last_tick_events: control.last_tick_events()?,
    })
}

impl Part for Director {
    type Job = PlanInput;
    type Done = Plan;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<PlanInput>) {
        let last_final = self.last_final();
        self.hails.hear(from);
        match (from, message) {
            (Address::Log(Group::Control, _), Message::ControlUpdate(control_update)) => {
                self.control.hear(from, control_update)
            }
            (Address::Log(Group::Control, _), Message::NotLeader(hint)) => self.control.redirect(hint),
            (Address::Sim(node), Message::Report(report)) => self.hear_report(node, report, out),
            (Address::Archive(_), Message::VerifierReport(verifier_report)) => {
                self.hear_verifier(from, verifier_report, out)
            }
            (Address::Sim(node), Message::NodeHeartbeat(heartbeat)) => {
                let deaf = self.control.last_tick_events().is_some_and(|last| is_deaf(&heartbeat, last));
                let is_unfed = self.unfed.hear(node, &heartbeat);
                if is_unfed {
                    self.quorum.doubt(now, heartbeat.machine);
                }
                self.quorum.hear(now, node, &heartbeat, !deaf);
                let Some(show) = show_progress(&self.control, last_final) else { return };
                self.health.hear(now, node, &heartbeat, is_unfed, show);
                self.overload.hear(node, &heartbeat);
            }
            (Address::Sim(node), Message::Busy(_)) => {
                let Some(show) = show_progress(&self.control, last_final) else { return };
                self.health.hear_busy(now, node, show);
            }
            (Address::Log(Group::Control, _), Message::Waiting(_)) => self.contact.hear(now),
            // In an empty venue a stolen key may be the only sender. It must not keep the doors shut.
            (Address::Log(..), Message::Backlogged(it)) if it.gates > 1 || self.gates.ids().count() <= 1 => {
                self.overload.hear_backlogged()
            }
            (Address::Sim(_), Message::Survey(survey)) => self.placing.hear(survey, last_final),
            (Address::Sim(_), Message::ResendAnnouncements(request)) => {
                self.resend_announcements(from, request.from, out)
            }
            (Address::Gate(gate), Message::Subscribe(subscribe)) => {
                self.gates.hear(now, gate, subscribe.load);
                out.send(from, self.gates.partners_of(gate));
                if self.leads {
                    self.gates.relieve(now, gate).into_iter().for_each(|relief| out.send(from, relief));
                }
                let recent = last_final.next() - MOST_RESENT_ANNOUNCEMENTS as u64;
                self.resend_announcements(from, subscribe.next.unwrap_or(last_final).max(recent), out);
            }
            (Address::Director(other), Message::DirectorHeartbeat(heartbeat)) => {
                self.hearing.hear(now, other);
                self.overload.hear_timely(other, heartbeat.timely);
                self.succession.hear(now, other, heartbeat, last_final, self.quorum.stepping().len())
            }
            (Address::Archive(archive), Message::CheckpointSynced(stored)) => {
                self.checkpointer.stored(archive, stored.tick, self.layout);
            }
            _ => {}
        }
    }

    fn finish(&mut self, _: Time, plan: Plan, out: &mut Outbox<PlanInput>) {
        self.placing.planned(plan, self.leads, &self.control, out);
    }

    fn wake(&mut self, now: Time, out: &mut Outbox<PlanInput>) {
        self.trouble.add(now, self.stalls.woken(now));
        self.hearing.run(now);
        if let Some(cluster_state) = self.control.cluster_state().cloned() {
            self.obey(&cluster_state, out);
            self.announce(now, &cluster_state, out);
            self.ask_for_reports(now, &cluster_state, out);
            self.lead_or_stand_by(now, &cluster_state, out);
        }
        self.control.wake(now, out);
        self.hails.wake(now, out);
        self.next_wake = self.stalls.expect(now, self.control.next_wake().min(now + ROUND));
    }

    fn next_wake(&self) -> Time {
        self.next_wake
    }

    fn drain(&mut self) {
        self.draining = true;
    }

    fn is_drained(&self) -> bool {
        !self.leads
    }
}

impl Worker<Director> for Planner {
    fn work(&mut self, plan_input: PlanInput) -> Plan {
        self.plan(plan_input)
    }
}

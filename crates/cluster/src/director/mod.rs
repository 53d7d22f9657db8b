//! A director. Every director adds up reports and announces final ticks, so that none is in a tick's path
//! alone. The one that the log names also places islands, casts nodes, and has checkpoints kept.
//!
//! It keeps nothing on disk: it starts from the kept checkpoint and asks the lanes for their reports since.

mod casting;
mod checkpointer;
mod contact;
mod crosscheck;
mod health;
mod overload;
mod placing;
mod relief;
mod succession;
mod tally;

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use self::checkpointer::Checkpointer;
use self::contact::LogContact;
use self::crosscheck::Crosscheck;
use self::health::{Health, ShowProgress};
use self::overload::Overload;
use self::placing::Placing;
use self::relief::Gates;
use self::succession::Succession;
use self::tally::{Alarm, Tally};
use crate::address::{DirectorId, Group, NodeId};
use crate::control::{CastId, Notice, Plan, Proposal};
use crate::follower::Follower;
use crate::message::{Beat, Chase, Report};
use crate::placement::{PlanInput, Planner, Sizing};
use crate::stall::{StallMeter, Trouble};
use crate::timeouts::{ANNOUNCEMENTS_SENT_FOR, DIRECTOR_BEAT_EVERY, SHORTEST_FATAL_SILENCE, TO_LOOK_AROUND};
use crate::{Address, Event, Layout, Message, Outbox, Part, Worker};

/// How often it looks at its timers, none of which is in a healthy tick's path.
const ROUND: Duration = Duration::from_millis(10);
/// A report that has not come this long after its window closed may have been lost.
const CHASE_AFTER: Duration = Duration::from_millis(45);
const CHASE_AGAIN: Duration = Duration::from_millis(30);
/// The most announcements that are sent again for one request.
const RECAP_TICKS: usize = 64;

pub struct Director {
    me: DirectorId,
    layout: Layout,
    control: Follower,
    /// From the first notice on.
    tally: Option<Tally>,
    alarmed: bool,
    gates: Gates,
    /// The latest cast, and everyone in it.
    cast: (CastId, BTreeSet<NodeId>),
    health: Health,
    overload: Overload,
    crosscheck: Crosscheck,
    checkpointer: Checkpointer,
    placing: Placing,
    succession: Succession,
    leads: bool,
    /// What the notice last said.
    declared_overload: Option<bool>,
    draining: bool,
    stalls: StallMeter,
    trouble: Trouble,
    contact: LogContact,
    next_chase: Time,
    next_beat: Time,
    next_wake: Time,
}

impl Director {
    pub fn new(layout: Layout, me: DirectorId) -> Director {
        Director {
            me,
            layout,
            control: Follower::new(layout, me.index()),
            tally: None,
            alarmed: false,
            gates: Gates::default(),
            cast: Default::default(),
            health: Health::default(),
            overload: Overload::default(),
            crosscheck: Crosscheck::default(),
            checkpointer: Checkpointer::default(),
            placing: Placing::default(),
            succession: Succession::default(),
            leads: false,
            declared_overload: None,
            draining: false,
            stalls: StallMeter::default(),
            trouble: Trouble::default(),
            contact: LogContact::default(),
            next_chase: Time::default(),
            next_beat: Time::default(),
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

    fn obey(&mut self, notice: &Notice, out: &mut Outbox<PlanInput>) {
        let kept = notice.kept.tick;
        self.tally.take_if(|tally| tally.last() < kept);
        self.tally.get_or_insert_with(|| Tally::start(&notice.kept)).forget_before(kept);
        self.crosscheck.forget_through(kept);
        self.control.keep_from(Some(kept.next()));
        if std::mem::replace(&mut self.leads, notice.director == self.me) != self.leads {
            out.note(Event::Leads(self.leads));
            self.placing.stand_by();
        }
        if self.declared_overload.replace(notice.overloaded) != Some(notice.overloaded) {
            out.note(Event::Overloaded(notice.overloaded));
        }
        if self.cast.0 != notice.cast.id {
            self.cast = (notice.cast.id, notice.cast.lots().flat_map(|(_, role)| role.nodes()).collect());
            if self.leads {
                out.note(Event::Recast(notice.cast.clone()));
            }
        }
    }

    /// P6: a node that is no longer cast for a lot is not heard, whatever it believes.
    fn hear_report(&mut self, node: NodeId, report: Report, out: &mut Outbox<PlanInput>) {
        let role = self.control.notice().and_then(|notice| notice.cast.role(report.lot));
        if let Some(tally) = self.tally.as_mut().filter(|_| role.is_some_and(|role| role.has(node)))
            && let Err(alarm) =
                self.crosscheck.hear(node, &report, tally.last()).and_then(|()| tally.hear(report))
        {
            self.raise(alarm, out);
        }
    }

    fn raise(&mut self, Alarm { tick, what }: Alarm, out: &mut Outbox<PlanInput>) {
        if !std::mem::replace(&mut self.alarmed, true) {
            out.note(Event::Alarm { tick, what });
        }
    }

    fn announce(&mut self, now: Time, notice: &Notice, out: &mut Outbox<PlanInput>) {
        while let Some(tally) = self.tally.as_mut().filter(|_| !self.alarmed) {
            // With nobody in the venue there is no report to wait for, and the tick would end early.
            let next = tally.last().next();
            let is_empty = self.control.orders(next).is_some_and(|orders| orders.peopled().next().is_none());
            if is_empty && now < notice.schedule.window_closes(next) {
                return;
            }
            let (announcement, checkpoint) = match tally.close(&self.control) {
                Ok(Some(closed)) => closed,
                Ok(None) => return,
                Err(alarm) => return self.raise(alarm, out),
            };
            // A gate needs only one director's word, so each begins with another share of them.
            let mut gates: Vec<_> = self.gates.ids().map(Address::Gate).collect();
            let first = gates.len() * self.me.index() / usize::from(self.layout.directors);
            gates.rotate_left(first);
            for to in gates.into_iter().chain(self.cast.1.iter().copied().map(Address::Sim)) {
                out.send(to, announcement.clone());
            }
            out.note(Event::Announced { tick: next, digest: announcement.digest });
            let handoffs = self.control.orders(next).into_iter().flat_map(|orders| &orders.handoffs);
            if let bodies @ 1.. = handoffs.map(|handoff| handoff.bodies.len() as u32).sum() {
                out.note(Event::HandedOff { tick: next, bodies });
            }
            self.overload.announced(now.since(notice.schedule.start_of(next)));
            checkpoint.into_iter().for_each(|checkpoint| self.crosscheck.add(checkpoint));
        }
    }

    fn recap(&self, to: Address, from: Tick, out: &mut Outbox<PlanInput>) {
        let announced = self.tally.iter().flat_map(|tally| tally.announced_from(from));
        announced.take(RECAP_TICKS).for_each(|announcement| out.send(to, announcement.clone()));
    }

    fn chase(&mut self, now: Time, notice: &Notice, out: &mut Outbox<PlanInput>) {
        let from = self.last_final().next();
        let Some((tally, orders)) = self.tally.as_ref().zip(self.control.orders(from)) else { return };
        if now < self.next_chase.max(notice.schedule.window_closes(from) + CHASE_AFTER) {
            return;
        }
        self.next_chase = now + CHASE_AGAIN;
        for lot in tally.missing(orders) {
            let nodes = notice.cast.role(lot).into_iter().flat_map(|role| role.nodes());
            nodes.for_each(|node| out.send(Address::Sim(node), Chase { lot, from }));
        }
    }

    fn lead_or_stand_by(&mut self, now: Time, notice: &Notice, out: &mut Outbox<PlanInput>) {
        let fit = !self.draining && !self.trouble.is_grave(now);
        let since = self.contact.unbroken_since(now, self.control.last_orders());
        if !self.leads || since.is_none() {
            self.crosscheck.pause();
        }
        if let Some(tally) = self.tally.as_ref().filter(|_| self.leads) {
            while !self.alarmed
                && let Some(checkpoint) = self.crosscheck.release(now, &notice.cast, out)
            {
                self.checkpointer.add(checkpoint);
            }
            self.checkpointer.wake(now, tally, &self.control, self.layout, out);
            // Nodes that fall silent together with the log may be well, and this director deaf.
            let hears = self.contact.silence(now) < SHORTEST_FATAL_SILENCE;
            if hears && since.is_some_and(|since| now.since(since) >= TO_LOOK_AROUND) {
                self.placing.wake(now, &mut self.health, &self.control, out);
            }
        }
        if now < self.next_beat {
            return;
        }
        self.next_beat = now + DIRECTOR_BEAT_EVERY;
        let beat = Beat { last_final: self.last_final(), fit };
        let others = self.layout.directors().filter(|&other| other != Address::Director(self.me));
        // One that does not hear the log cannot lead, and must not keep the others from taking over.
        others.filter(|_| since.is_some()).for_each(|other| out.send(other, beat));
        if self.leads {
            // The control group seals only so far beyond the last final tick. It also learns from this if its
            // leader alone cannot hear this director's plans.
            self.layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, beat));
        }
        self.gates.forget_unheard_since(now - ANNOUNCEMENTS_SENT_FOR);

        let overloaded = self.overload.judge(now);
        if notice.overloaded {
            self.health.shorten_quarantines();
        }
        let should_lead = |since| self.succession.should_replace(now, notice.director, self.me, fit, since);
        if self.leads && overloaded != notice.overloaded {
            self.control.propose(Proposal::Overloaded(overloaded), out);
        } else if !self.leads && !self.draining && since.is_some_and(should_lead) {
            self.control.propose(Proposal::Lead { instead_of: notice.director }, out);
        }
    }
}

fn show_progress(control: &Follower, last_final: Tick) -> Option<ShowProgress<'_>> {
    Some(ShowProgress { cast: &control.notice()?.cast, last_final, last_orders: control.last_orders()? })
}

impl Part for Director {
    type Job = PlanInput;
    type Done = Plan;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<PlanInput>) {
        let last_final = self.last_final();
        match (from, message) {
            (Address::Log(Group::Control, _), Message::Bulletin(bulletin)) => self.control.hear(bulletin),
            (Address::Log(Group::Control, _), Message::NotLeader(hint)) => self.control.redirect(hint),
            (Address::Sim(node), Message::Report(report)) => self.hear_report(node, report, out),
            (Address::Sim(node), Message::Pulse(pulse)) => {
                let Some(show) = show_progress(&self.control, last_final) else { return };
                self.health.hear(now, node, &pulse, show);
                self.overload.hear(&pulse);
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
            (Address::Sim(_), Message::Recap(recap)) => self.recap(from, recap.from, out),
            (Address::Gate(gate), Message::Subscribe(subscribe)) => {
                self.gates.hear(now, gate, subscribe.load);
                if self.leads {
                    out.send(from, self.gates.partners_of(gate));
                    self.gates.relieve(now, gate).into_iter().for_each(|relief| out.send(from, relief));
                }
                let recent = last_final.next() - RECAP_TICKS as u64;
                self.recap(from, subscribe.next.unwrap_or(last_final).max(recent), out);
            }
            (Address::Director(other), Message::Beat(beat)) => {
                self.succession.hear(now, other, beat, last_final)
            }
            (Address::Archive(archive), Message::Stored(stored)) => {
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
        if let Some(notice) = self.control.notice().cloned() {
            self.obey(&notice, out);
            self.announce(now, &notice, out);
            self.chase(now, &notice, out);
            self.lead_or_stand_by(now, &notice, out);
        }
        self.control.wake(now, out);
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

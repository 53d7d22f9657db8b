//! Ways round a cut link between a gate and its shard's leader, through a follower. See `journal/a-way-round-a-cut-link.md`.
//!
//! Gates send everything to every replica. Followers tell their leader when they last heard each gate, and it asks one of
//! them to pass on what it has missed. It sends its answers through the followers too while a gate is missed, or says that
//! it has had none. Only what comes straight from a gate is passed on, so nothing takes more than one hop.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::{GateId, Group, ReplicaId, ShardId};
use quayside_cluster::protocol::message::{Answers, Detour, Heard, Submit, Unanswered};
use quayside_cluster::timeouts::REPORT_HEARD_EVERY;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_cluster::{Address, Layout, Message, Outbox};
use quayside_wire::Time;

use super::standby::Standby;
use crate::Job;

const TELL_EVERY: Duration = Duration::from_millis(50);
/// Over sound links, the copies of one message arrive within this of each other.
const APART: Duration = Duration::from_millis(20);
/// A follower passes on for so long after its leader last asked, which it does each time that it is told.
const WANTED_FOR: Duration = TELL_EVERY.saturating_mul(2).saturating_add(APART);
/// A gate that has any players is heard more often than this.
const FORGOTTEN_AFTER: Duration = REPORT_HEARD_EVERY.saturating_mul(3);

/// The inputs that are passed on for one gate. It is twice what a whole shard is sized for. They share a link with the
/// follower's votes, and the leader reads them all at once, so a stolen key must not be able to fill it.
type Toll = TokenBucket<600_000, 32_768>;

#[derive(Debug)]
pub struct Detours {
    group: Group,
    others: Vec<Address>,
    me: ReplicaId,
    gates: BTreeMap<GateId, Caller>,
    next_telling: Time,
}

/// A gate, as this replica knows it.
#[derive(Debug, Default)]
struct Caller {
    /// When something last came straight from it, and when by any way.
    heard: Time,
    known: Time,
    /// For a follower: the last report of each of its threads, with when it came.
    reports: BTreeMap<u8, (Time, Heard)>,
    /// For a follower: by which leader, and until when.
    wanted: Option<(Address, Time)>,
    toll: Toll,
    /// For a leader.
    missed: Option<Missed>,
    silence: Option<Silence>,
}

/// A follower has heard the gate since the leader last did.
#[derive(Debug)]
struct Missed {
    since: Time,
    follower: Address,
    /// When that last heard it.
    latest: Time,
    is_to_be_asked: bool,
}

/// A time in which a gate has had no answer straight from the leader.
#[derive(Debug)]
struct Silence {
    since: Time,
    told: Time,
    /// Some turn has made answers since the gate first told of it. They had left by the time that it next did.
    is_answered: bool,
    answers_left_by: Option<Time>,
    are_answers_lost: bool,
}

impl Caller {
    fn is_missed(&self, now: Time) -> bool {
        self.missed.as_ref().is_some_and(|it| now >= it.since + APART)
    }

    fn wanted_by(&self, now: Time) -> Option<Address> {
        self.wanted.filter(|&(_, until)| now < until).map(|(leader, _)| leader)
    }

    fn pass_on(&mut self, now: Time, gate: GateId, submit: &Submit, out: &mut Outbox<Job>) {
        if let Some(leader) = self.wanted_by(now).filter(|_| self.toll.take_many(now, submit.inputs.len())) {
            out.send(leader, Detour::Inputs(gate, submit.clone()));
        }
    }
}

impl Detours {
    pub fn new(layout: Layout, shard: ShardId, me: ReplicaId) -> Detours {
        let group = Group::Shard(shard);
        let others = layout.replicas_of(group).filter(|&it| it != Address::Log(group, me)).collect();
        Detours { group, others, me, gates: BTreeMap::new(), next_telling: Time::default() }
    }

    fn hear(&mut self, now: Time, gate: GateId) -> &mut Caller {
        let caller = self.gates.entry(gate).or_default();
        (caller.heard, caller.known, caller.missed) = (now, now, None);
        caller
    }

    pub fn hear_inputs(&mut self, now: Time, gate: GateId, submit: &Submit, out: &mut Outbox<Job>) {
        self.hear(now, gate).pass_on(now, gate, submit, out);
    }

    /// Some of its inputs are here, and still unread.
    pub fn hear_of_more(&mut self, now: Time, gate: GateId) {
        self.hear(now, gate);
    }

    pub fn hear_report(&mut self, now: Time, gate: GateId, report: Heard, out: &mut Outbox<Job>) {
        let caller = self.hear(now, gate);
        if let Some(leader) = caller.wanted_by(now) {
            out.send(leader, Detour::Heard(gate, report.clone()));
        }
        caller.reports.insert(report.thread, (now, report));
    }

    /// A follower has passed on something of this gate's.
    pub fn hear_of(&mut self, now: Time, gate: GateId) {
        self.gates.entry(gate).or_default().known = now;
    }

    /// Only a silence that outlasts an answer shows that answers are lost, and not just slow.
    pub fn hear_unanswered(&mut self, now: Time, gate: GateId, Unanswered { since }: Unanswered) {
        let silence = &mut self.gates.entry(gate).or_default().silence;
        let answered = silence.as_ref().filter(|it| it.since == since && it.is_answered);
        let answers_left_by = answered.map(|it| it.answers_left_by.unwrap_or(now));
        let (is_answered, are_answers_lost) =
            (answered.is_some(), answers_left_by.is_some_and(|it| now >= it + APART));
        *silence = Some(Silence { since, told: now, is_answered, answers_left_by, are_answers_lost });
    }

    /// For a leader.
    pub fn hear_callers(&mut self, now: Time, follower: Address, callers: Vec<(GateId, Duration)>) {
        for (gate, ago) in callers {
            let (caller, latest) = (self.gates.entry(gate).or_default(), now - ago);
            let is_the_way = |it: &Missed| it.follower == follower || latest > it.latest + WANTED_FOR;
            if latest > caller.heard + APART && caller.missed.as_ref().is_none_or(is_the_way) {
                let since = caller.missed.as_ref().map_or(latest, |it| it.since);
                caller.missed = Some(Missed { since, follower, latest, is_to_be_asked: true });
            }
        }
    }

    /// For a follower. It begins with all that it has had from the gate in the time for which the leader has `lacked` it.
    pub fn hear_wanted(
        &mut self,
        now: Time,
        leader: Address,
        (gate, lacked): (GateId, Duration),
        standby: &Standby,
        out: &mut Outbox<Job>,
    ) {
        let Some(caller) = self.gates.get_mut(&gate) else { return };
        let is_new = caller.wanted_by(now) != Some(leader);
        caller.wanted = Some((leader, now + WANTED_FOR));
        if !is_new {
            return;
        }
        let from = now - lacked.min(FORGOTTEN_AFTER) - APART;
        for (came, report) in caller.reports.values().filter(|(came, _)| *came >= from) {
            out.send(leader, Detour::Heard(gate, report.clone().made_later_by(now.since(*came))));
        }
        for inputs in standby.since(from, Address::Gate(gate)) {
            caller.pass_on(now, gate, &Submit { inputs: inputs.to_vec() }, out);
        }
    }

    /// `leader` is who this replica believes leads, which may be itself.
    pub fn wake(&mut self, now: Time, leader: Option<ReplicaId>, out: &mut Outbox<Job>) {
        for (&gate, caller) in &mut self.gates {
            if caller.is_missed(now)
                && let Some(missed) = caller.missed.as_mut().filter(|it| it.is_to_be_asked)
            {
                missed.is_to_be_asked = false;
                out.send(missed.follower, Detour::Wanted(gate, now.since(caller.known)));
            }
        }
        if now < self.next_telling {
            return;
        }
        self.next_telling = now + TELL_EVERY;
        let is_recent = |time: Time| now < time + FORGOTTEN_AFTER;
        self.gates.retain(|_, caller| {
            caller.reports.retain(|_, (came, _)| is_recent(*came));
            caller.missed.take_if(|it| !is_recent(it.latest) || leader != Some(self.me));
            caller.silence.take_if(|it| !is_recent(it.told));
            is_recent(caller.known) || caller.missed.is_some() || caller.silence.is_some()
        });
        let heard = self.gates.iter().filter(|(_, it)| is_recent(it.heard));
        let callers = Vec::from_iter(heard.map(|(&gate, it)| (gate, now.since(it.heard))));
        if let Some(leader) = leader.filter(|&it| it != self.me && !callers.is_empty()) {
            out.send(Address::Log(self.group, leader), Detour::Callers(callers));
        }
    }

    /// Has every follower send on a copy of what is leaving, from the `first` message on, for a gate that may not get it.
    pub fn copy_replies(&mut self, now: Time, first: usize, out: &mut Outbox<Job>) {
        let mut copies = Vec::new();
        for (to, message) in &out.messages[first..] {
            let &Address::Gate(gate) = to else { continue };
            let Some(caller) = self.gates.get_mut(&gate) else { continue };
            let is_cut =
                caller.is_missed(now) || caller.silence.as_ref().is_some_and(|it| it.are_answers_lost);
            match message {
                Message::Answers(answers) => {
                    caller.silence.iter_mut().for_each(|it| it.is_answered = true);
                    let copy = || Answers { passed_from: Some(self.me), ..answers.clone() };
                    copies.extend(is_cut.then(|| Detour::Answers(gate, copy())));
                }
                &Message::Backlogged(warning) if is_cut => copies.push(Detour::Backlogged(gate, warning)),
                _ => {}
            }
        }
        for copy in copies {
            self.others.iter().for_each(|&follower| out.send(follower, copy.clone()));
        }
    }
}

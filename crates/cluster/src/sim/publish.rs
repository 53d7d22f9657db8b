//! A sim node's side of what players see. Every gate is sent every body, so each scene is encoded once,
//! however many gates there are, and nobody needs to know where a gate's players stand.

use std::collections::BTreeMap;

use quayside_wire::{Record, Time};
use quayside_world::{Body, StateSum, Tick};

use crate::protocol::address::GateId;
use crate::protocol::delta::{Bodies, Codec, Notes};
use crate::protocol::ids::{AssignmentId, LotId};
use crate::protocol::message::{ExactQuery, ExactReply, Lane, ResendScene, Scene};
use crate::timeouts::SCENES_SENT_FOR;
use crate::{Address, Outbox};

/// A body that has gone from a lot's provisional lane is still shown by it, as it was last seen, for this
/// many ticks: its taker may not have it yet. The gate prefers whichever copy is newer.
const LINGER_TICKS: u64 = 10;

#[derive(Debug, Default)]
pub struct Publisher {
    /// With when each was last heard.
    gates: BTreeMap<GateId, Time>,
    /// The base of each lane's next scene.
    last_shown: BTreeMap<(LotId, Lane), Shown>,
    /// When an owner dies, every gate asks its understudy for the same scene.
    last_resent: Option<Scene>,
    codec: Codec,
}

#[derive(Debug, Default)]
struct Shown {
    assignment: AssignmentId,
    tick: Tick,
    bodies: Bodies,
}

impl Publisher {
    pub fn subscribe(&mut self, now: Time, gate: GateId) {
        self.gates.insert(gate, now);
    }

    /// The owner calls this for each final tick as soon as it is stepped, and after each provisional pass.
    /// `bodies` are the lot's own, by id, and may be none.
    #[expect(clippy::too_many_arguments, reason = "they are the fields of a scene")]
    pub fn show<Job>(
        &mut self,
        now: Time,
        lot: LotId,
        assignment: AssignmentId,
        tick: Tick,
        lane: Lane,
        bodies: &[Body],
        out: &mut Outbox<Job>,
    ) {
        self.gates.retain(|_, heard| now < *heard + SCENES_SENT_FOR);
        self.last_shown.retain(|&(_, of), shown| of != lane || tick.since(shown.tick) <= LINGER_TICKS);
        if self.gates.is_empty() {
            return;
        }
        let sum = if lane == Lane::Final { StateSum::of(bodies) } else { StateSum::default() };
        let base = self.last_shown.remove(&(lot, lane)).unwrap_or_default();
        let bodies = base.bodies.then(match lane {
            Lane::Provisional => with_lingerers(bodies, &base.bodies.records, tick.since(base.tick)),
            Lane::Final => final_views(bodies),
        });
        let scene =
            Scene { lot, assignment, tick, lane, sum, delta: self.codec.encode(&base.bodies, &bodies) };
        self.gates.keys().for_each(|&gate| out.send(Address::Gate(gate), scene.clone()));
        self.last_shown.insert((lot, lane), Shown { assignment, tick, bodies });
    }

    /// Sends one gate a scene that stands alone: the latest provisional one, or a final one, whose bodies
    /// `history` gives. An understudy may do the second.
    pub fn resend<'a, Job>(
        &mut self,
        gate: GateId,
        ResendScene { lot, tick, lane }: ResendScene,
        history: impl Fn(LotId, Tick) -> Option<&'a [Body]>,
        out: &mut Outbox<Job>,
    ) {
        let mut alone = |assignment, tick, sum, bodies: &Bodies| Scene {
            lot,
            assignment,
            tick,
            lane,
            sum,
            delta: self.codec.encode(&Bodies::default(), bodies),
        };
        let scene = match (lane, &self.last_resent) {
            (Lane::Final, Some(last)) if (last.lot, last.tick, last.lane) == (lot, tick, lane) => {
                Some(last.clone())
            }
            (Lane::Final, _) => history(lot, tick).map(|bodies| {
                // With the tick before, it is the very base that the owner's next scene names.
                let before = Bodies::default().then(final_views(history(lot, tick - 1).unwrap_or_default()));
                alone(AssignmentId::default(), tick, StateSum::of(bodies), &before.then(final_views(bodies)))
            }),
            (Lane::Provisional, _) => self
                .last_shown
                .get(&(lot, lane))
                .map(|shown| alone(shown.assignment, shown.tick, StateSum::default(), &shown.bodies)),
        };
        if let Some(scene) = scene {
            out.send(Address::Gate(gate), scene.clone());
            self.last_resent = Some(scene);
        }
    }

    /// Answers a gate's query. `history` gives a lot's own bodies in a final tick, by id, if this node has
    /// them. An understudy may answer too.
    pub fn answer<'a, Job>(
        gate: GateId,
        ExactQuery { lot, wanted }: ExactQuery,
        history: impl Fn(LotId, Tick) -> Option<&'a [Body]>,
        out: &mut Outbox<Job>,
    ) {
        let mut reply = ExactReply { lot, sums: BTreeMap::new(), found: Vec::new(), absent: Vec::new() };
        for (tick, body) in wanted {
            let Some(bodies) = history(lot, tick) else { continue };
            reply.sums.entry(tick).or_insert_with(|| StateSum::of(bodies));
            match bodies.binary_search_by_key(&body, |body| body.id) {
                Ok(at) => reply.found.push((tick, vec![bodies[at]].into())),
                Err(_) => reply.absent.push((tick, body)),
            }
        }
        out.send(Address::Gate(gate), reply);
    }
}

fn final_views(bodies: &[Body]) -> Vec<Record> {
    bodies.iter().map(Record::of).collect()
}

/// Adds the bodies that were in the scene of `ticks_ago` and have since left the lot.
fn with_lingerers(bodies: &[Body], before: &[Record], ticks_ago: u64) -> Vec<Record> {
    let before = before.iter().map(|record| record.aged(ticks_ago));
    let mut before = before.filter(|record| u64::from(record.age()) <= LINGER_TICKS).peekable();
    let mut records = Vec::with_capacity(bodies.len());
    for body in bodies {
        while let Some(old) = before.next_if(|old| old.body() <= body.id) {
            records.extend((old.body() < body.id).then_some(old));
        }
        records.push(Record::provisional(body));
    }
    records.extend(before);
    records
}

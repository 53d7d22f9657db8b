//! A sim node's side of what players see. Every gate is sent every body, so each scene is encoded once,
//! however many gates there are, and nobody needs to know where a gate's players stand.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quayside_cluster::protocol::address::{GateId, NodeId};
use quayside_cluster::protocol::delta::{Bodies, Codec, Decoder, Delta, Notes};
use quayside_cluster::protocol::ids::{AssignmentId, LotId};
use quayside_cluster::protocol::message::{
    ExactQuery, ExactReply, Lane, LiveGates, ResendScene, Scene, ShowScene, Shown,
};
use quayside_cluster::{Address, Outbox};
use quayside_wire::{KEPT_TICKS, Record};
use quayside_world::{Body, StateSum, Tick};

/// A body that has gone from a lot's provisional lane is still shown by it, as it was last seen, for this
/// many ticks: its taker may not have it yet. The gate prefers whichever copy is newer.
const LINGER_TICKS: u64 = 10;
/// An owner tells its deputy of one scene in so many without a base, for a deputy that is new or has missed one.
const TOLD_WHOLE_EVERY: u64 = 30;

#[derive(Debug, Default)]
pub struct Publisher {
    /// The latest, first.
    live_gates: VecDeque<LiveGates>,
    /// The base of each lane's next scene.
    last_shown: BTreeMap<(LotId, Lane), Base>,
    /// Final scenes, by tick, lot and whether they have a base. When an owner dies or a zone comes back, many gates ask
    /// for the same ones.
    resent: BTreeMap<(Tick, LotId, bool), Scene>,
    /// The last tick of each lot that this node has shown in its owner's place.
    shown_for_the_owner: BTreeMap<LotId, Tick>,
    /// Of the provisional scenes of the other node that may show a lot.
    others: BTreeMap<LotId, Decoder<Tick>>,
    codec: Codec,
}

#[derive(Debug, Default)]
struct Base {
    assignment: AssignmentId,
    tick: Tick,
    bodies: Bodies,
    /// The other node has shown that tick, and this one could not decode it.
    is_unread: bool,
}

impl Publisher {
    /// The directors take turns to say so, and a gate may reach only one of them. So a gate is sent scenes while any of
    /// the last turns has named it.
    pub fn hear(&mut self, live_gates: LiveGates, directors: u8) {
        self.live_gates.push_front(live_gates);
        self.live_gates.truncate(directors.into());
    }

    fn gates(&self) -> BTreeSet<GateId> {
        self.live_gates.iter().flat_map(|LiveGates(gates)| gates).copied().collect()
    }

    /// The owner calls this for each final tick as soon as it is stepped, and after each provisional pass.
    /// `bodies` are the lot's own, by id, and may be none.
    pub fn show<Job>(
        &mut self,
        lot: LotId,
        assignment: AssignmentId,
        tick: Tick,
        lane: Lane,
        bodies: &[Body],
        out: &mut Outbox<Job>,
    ) {
        let sum = (lane == Lane::Final).then(|| StateSum::of(bodies));
        self.show_summed(lot, assignment, tick, sum, bodies, out);
    }

    /// The same, for a caller who has the sum of a final tick's bodies. Provisional ones have none.
    pub(super) fn show_summed<Job>(
        &mut self,
        lot: LotId,
        assignment: AssignmentId,
        tick: Tick,
        sum: Option<StateSum>,
        bodies: &[Body],
        out: &mut Outbox<Job>,
    ) -> Option<Delta> {
        let (lane, sum) = sum.map_or((Lane::Provisional, StateSum::default()), |sum| (Lane::Final, sum));
        let gates = self.gates();
        self.others.retain(|&lot, _| self.last_shown.contains_key(&(lot, Lane::Provisional)));
        self.last_shown.retain(|&(_, of), shown| of != lane || tick.since(shown.tick) <= LINGER_TICKS);
        if gates.is_empty() {
            return None;
        }
        let base = self.last_shown.remove(&(lot, lane)).unwrap_or_default();
        let bodies = base.bodies.then(match lane {
            Lane::Provisional => with_lingerers(bodies, &base.bodies.records, tick.since(base.tick)),
            Lane::Final => final_views(bodies),
        });
        let scene =
            Scene { lot, assignment, tick, lane, sum, delta: self.codec.encode(&base.bodies, &bodies) };
        gates.into_iter().for_each(|gate| out.send(Address::Gate(gate), scene.clone()));
        self.last_shown.insert((lot, lane), Base { assignment, tick, bodies, is_unread: false });
        Some(scene.delta)
    }

    /// Shows a pass's result, and then tells the `other` node that may.
    pub(super) fn show_frame<Job>(
        &mut self,
        lot: LotId,
        assignment: AssignmentId,
        tick: Tick,
        bodies: &[Body],
        other: Option<NodeId>,
        out: &mut Outbox<Job>,
    ) {
        let Some((delta, other)) = self.show_summed(lot, assignment, tick, None, bodies, out).zip(other)
        else {
            return;
        };
        let bodies = &self.last_shown[&(lot, Lane::Provisional)].bodies;
        self.others.entry(lot).or_default().keep(bodies.clone());
        let stands_alone = (tick.0 + u64::from(lot.0)).is_multiple_of(TOLD_WHOLE_EVERY);
        let delta = if stands_alone { self.codec.encode(&Bodies::default(), bodies) } else { delta };
        out.send(Address::Sim(other), Shown { lot, tick, delta });
    }

    /// The gates have that scene, so this node's next is coded against it. If it cannot be read, the next stands alone.
    pub(super) fn hear_shown(&mut self, Shown { lot, tick, delta }: Shown) {
        let decoded = self.others.entry(lot).or_default().hear(&mut self.codec, tick, delta);
        let is_unread = decoded.is_empty();
        let (tick, bodies) = decoded.into_iter().max_by_key(|it| it.0).unwrap_or((tick, Bodies::default()));
        let base = self.last_shown.entry((lot, Lane::Provisional)).or_default();
        if tick > base.tick || (tick == base.tick && base.is_unread) {
            (base.tick, base.bodies, base.is_unread) = (tick, bodies, is_unread);
        }
    }

    /// Before a final scene. If another node has shown the ticks before, it is coded against those, which `history` gives.
    pub(super) fn follow_on<'a>(
        &mut self,
        lot: LotId,
        tick: Tick,
        history: impl Fn(Tick) -> Option<&'a [Body]>,
    ) {
        let base = self.last_shown.entry((lot, Lane::Final)).or_default();
        if base.tick.next() != tick {
            let before = history(tick - 2).zip(history(tick - 1));
            (base.tick, base.bodies) = (tick - 1, before.map(final_base).unwrap_or_default());
        }
    }

    /// Once, though every director may say so.
    pub(super) fn show_for_the_owner<'a, Job>(
        &mut self,
        ShowScene { lot, tick }: ShowScene,
        history: impl Fn(LotId, Tick) -> Option<&'a [Body]>,
        out: &mut Outbox<Job>,
    ) {
        if self.shown_for_the_owner.get(&lot) < Some(&tick)
            && let Some(scene) = self.final_scene(lot, tick, true, history)
        {
            self.shown_for_the_owner.insert(lot, tick);
            self.gates().into_iter().for_each(|gate| out.send(Address::Gate(gate), scene.clone()));
        }
    }

    /// Sends one gate a scene: the latest provisional one, or a final one, whose bodies `history` gives. An understudy
    /// may do the second.
    pub fn resend<'a, Job>(
        &mut self,
        gate: GateId,
        ResendScene { lot, tick, lane, has_base }: ResendScene,
        history: impl Fn(LotId, Tick) -> Option<&'a [Body]>,
        out: &mut Outbox<Job>,
    ) {
        let scene = match lane {
            Lane::Final => self.final_scene(lot, tick, has_base, history),
            Lane::Provisional => {
                let latest = self.last_shown.get(&(lot, lane));
                latest.filter(|it| !it.is_unread).map(|&Base { assignment, tick, ref bodies, .. }| {
                    let delta = self.codec.encode(&Bodies::default(), bodies);
                    Scene { lot, assignment, tick, lane, sum: StateSum::default(), delta }
                })
            }
        };
        if let Some(scene) = scene {
            out.send(Address::Gate(gate), scene);
        }
    }

    fn final_scene<'a>(
        &mut self,
        lot: LotId,
        tick: Tick,
        has_base: bool,
        history: impl Fn(LotId, Tick) -> Option<&'a [Body]>,
    ) -> Option<Scene> {
        let (bodies, nobody) = (history(lot, tick)?, Bodies::default());
        let sum = StateSum::of(bodies);
        if let Some(scene) = self.resent.get(&(tick, lot, has_base)).filter(|it| it.sum == sum) {
            return Some(scene.clone());
        }
        let before = |back| history(lot, tick - back).unwrap_or_default();
        let before = final_base((before(2), before(1)));
        let delta =
            self.codec.encode(if has_base { &before } else { &nobody }, &before.then(final_views(bodies)));
        let scene = Scene { lot, assignment: AssignmentId::default(), tick, lane: Lane::Final, sum, delta };
        self.resent.retain(|&(old, ..), _| tick.since(old) <= KEPT_TICKS);
        self.resent.insert((tick, lot, has_base), scene.clone());
        Some(scene)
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

/// From a lot's bodies in two ticks, the very scene that was shown of the second, whoever showed it.
fn final_base((first, second): (&[Body], &[Body])) -> Bodies {
    Bodies::default().then(final_views(first)).then(final_views(second))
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

#[cfg(test)]
mod tests {
    use quayside_world::{BodyId, Place};

    use super::*;

    #[test]
    fn an_understudy_shows_every_gate_a_tick_once_as_its_owner_would_have() {
        let (lot, at) = (LotId(0), |x| [Body::arrive(BodyId(1), Place::from_metres(x, 9.0))]);
        let ticks = [at(1.0), at(1.1), at(1.3), at(1.4)];
        let [mut owner, mut understudy] = [(); 2].map(|()| Publisher::default());
        let [mut from_owner, mut from_understudy] = [(); 2].map(|()| Outbox::<()>::default());
        [&mut owner, &mut understudy]
            .into_iter()
            .for_each(|it| it.hear(LiveGates(vec![GateId(0), GateId(1)]), 3));
        for (tick, bodies) in (0..).map(Tick).zip(&ticks) {
            from_owner.messages.clear();
            owner.show(lot, AssignmentId::default(), tick, Lane::Final, bodies, &mut from_owner);
        }
        for _each_director in 0..3 {
            let history = |_, tick: Tick| Some(&ticks[tick.0 as usize][..]);
            understudy.show_for_the_owner(ShowScene { lot, tick: Tick(3) }, history, &mut from_understudy);
        }
        assert_eq!((from_understudy.messages.len(), from_understudy.messages), (2, from_owner.messages));
    }

    #[test]
    fn a_gate_is_sent_scenes_while_any_of_the_directors_names_it() {
        let mut publisher = Publisher::default();
        let mut shown_after = |named: &[u16]| {
            publisher.hear(LiveGates(named.iter().copied().map(GateId).collect()), 3);
            let mut out = Outbox::<()>::default();
            publisher.show(LotId(0), AssignmentId(1), Tick(1), Lane::Final, &[], &mut out);
            Vec::from_iter(out.messages.iter().map(|(gate, _)| gate.to_string())).join(" ")
        };
        let turns: [&[u16]; 4] = [&[0, 1], &[0], &[], &[0]];
        assert_eq!(
            turns.map(&mut shown_after),
            ["gate-0 gate-1", "gate-0 gate-1", "gate-0 gate-1", "gate-0"]
        );
    }
}

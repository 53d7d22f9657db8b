//! How well the sim nodes work that have not [failed](super::detector). It is only ever a reason to move work, so being wrong costs
//! only a little time. A node that stalls or lags is *quarantined*: for a while it counts as unfit, and others take
//! over its lanes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::protocol::address::{MachineId, NodeId, ZoneId};
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::NodeHeartbeat;
use quayside_cluster::stall::Trouble;
use quayside_cluster::timeouts::NODE_HEARTBEAT_EVERY;
use quayside_wire::Time;
use quayside_world::Tick;

use super::assigning::{Candidate, LANES};
use super::detector::{Detector, Member};
use super::slow_machines::SlowMachines;

/// A lane this many ticks behind the last final one is not keeping up.
const BEHIND_TICKS: u64 = 4;
/// A node whose events are this many ticks old is not hearing the log.
const DEAF_TICKS: u64 = 10;
/// Tick events are normally six or seven ticks ahead of finality. At this many the whole show is catching up.
const REPLAYING_TICKS: u64 = 30;
/// How long a new lane has to catch up before its node counts as lagging.
const TO_CATCH_UP: Duration = Duration::from_millis(1500);
/// A new lane that has nothing to catch up on has said so within this.
const TO_START: Duration = NODE_HEARTBEAT_EVERY.saturating_mul(2);
/// Finality is held up once no tick has become final for this long.
const HELD_UP: Duration = Duration::from_millis(100);
/// A node that has been busy with one turn for this long may be hung, so others are assigned beside it. It keeps its
/// lanes, and whoever gets through the tick first counts.
const OVERDUE: Duration = Duration::from_millis(600);
/// The same for one that is catching up. It has probably met the tick that others are busy with, and to assign more
/// and more nodes would only keep them all from their other lots.
const OVERDUE_CATCHING_UP: Duration = Duration::from_secs(10);
/// A node that is unhealthy again soon after a quarantine gets one that is twice as long.
const FIRST_QUARANTINE: Duration = Duration::from_secs(2);
const LONGEST_QUARANTINE: Duration = Duration::from_secs(60);
/// A machine on which a node has been unhealthy is given no new lanes for this long, if others have room. Its idle
/// nodes seem healthy only because they do nothing.
const AVOIDED_FOR: Duration = Duration::from_secs(120);
/// A lot whose owner is strained is tried on another node at most this often.
const TRY_ANOTHER_EVERY: Duration = Duration::from_secs(30);
/// A node that is away for less than this still counts when deciding how many lots to have.
const REMEMBERED: Duration = Duration::from_secs(10);
/// A node counts as kept from running for this long after its stalls were last grave.
const STALLING_FOR: Duration = Duration::from_secs(3);
/// While most are, one may be silent for this much longer before it is taken for dead.
const STARVED_PATIENCE: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Health {
    nodes: BTreeMap<NodeId, Node>,
    /// Kept apart from `nodes`, which forgets a node that is silent for long, as the least healthy ones are.
    avoided_until: BTreeMap<MachineId, Time>,
    slow_machines: SlowMachines,
    /// When each lot may next be taken from an owner that is strained.
    next_try: BTreeMap<LotId, Time>,
    /// The last final tick, and since when.
    progress: (Tick, Time),
    /// Most machines' nodes are kept from running, as on a computer that has no room. No other would do better, and each
    /// new lane must step its lot again from the checkpoint. So stalls and lag are then no reason to move work.
    starved: bool,
}

/// How far the show has got, as the director knows it.
#[derive(Clone, Copy)]
pub struct ShowProgress<'a> {
    pub assignment: &'a Assignment,
    pub last_final: Tick,
    pub last_tick_events: Tick,
}

#[derive(Default)]
struct Node {
    machine: MachineId,
    zone: ZoneId,
    heard: Time,
    /// Since when it has said nothing but that it is busy.
    busy_since: Option<Time>,
    /// The last tick that each of its running lanes had stepped, at its last heartbeat.
    done: BTreeMap<LotId, Tick>,
    /// So the directors have found.
    has_failed: bool,
    dormant: bool,
    draining: bool,
    trouble: Trouble,
    /// The part of that which is stalls, and until when it counts as kept from running.
    stalls: Trouble,
    stalling_until: Time,
    last_ill: Time,
    quarantined_until: Time,
    quarantine: Duration,
    /// Since when it has been assigned to each lot.
    assigned_since: BTreeMap<LotId, Time>,
    /// The lots whose lanes have caught up.
    ready: BTreeSet<LotId>,
}

impl Health {
    pub fn hear(
        &mut self,
        now: Time,
        id: NodeId,
        heartbeat: &NodeHeartbeat,
        is_unfed: bool,
        show: ShowProgress,
    ) {
        if self.progress.0 != show.last_final {
            self.progress = (show.last_final, now);
        }
        let node = self.nodes.entry(id).or_default();
        // Heartbeats that were held up on their way come together, and all seem to be behind.
        let since_the_last = now.since(node.heard);
        (node.machine, node.heard, node.draining) = (heartbeat.machine, now, heartbeat.draining);
        (node.dormant, node.busy_since) = (heartbeat.dormant, None);
        node.zone = heartbeat.zone;
        node.done = heartbeat.lanes.iter().copied().collect();
        node.follow(now, id, show.assignment);

        // If finality is held up, a lane that has only reached the slow tick has not shown that it can get through
        // it.
        let is_held_up = now.since(self.progress.1) > HELD_UP;
        let caught_up = |done: Tick| done + if is_held_up { 0 } else { BEHIND_TICKS } > show.last_final;
        node.ready.retain(|lot| node.done.contains_key(lot));
        node.ready.extend(
            node.assigned_since.keys().filter(|lot| node.done.get(lot).copied().is_some_and(caught_up)),
        );

        let deaf = is_unfed || heartbeat.tick_events.is_none() || is_deaf(heartbeat, show.last_tick_events);
        node.stalls.add(now, heartbeat.stalled);
        if node.stalls.is_grave(now) {
            node.stalling_until = now + STALLING_FOR;
        }
        let stalled = if self.starved { Duration::ZERO } else { heartbeat.stalled };
        let lag = if self.starved && !deaf { Duration::ZERO } else { node.lag(now, show, deaf) };
        let lost = stalled.max(lag.min(since_the_last));
        self.charge(now, id, lost);
    }

    pub fn hear_report(&mut self, now: Time, id: NodeId, lot: LotId, tick: Tick, last_final: Tick) {
        if let Some(node) = self.nodes.get(&id).filter(|node| node.ready.contains(&lot)) {
            self.slow_machines.hear(now, node.machine, lot, tick, last_final);
        }
    }

    /// Learns which nodes have failed, and tells the detector how patient to be.
    pub fn consult(&mut self, now: Time, detector: &mut Detector) {
        detector.leniency = if self.starved { STARVED_PATIENCE } else { Duration::ZERO };
        self.nodes
            .iter_mut()
            .for_each(|(&id, node)| node.has_failed = detector.has_failed(now, Member::Node(id)));
    }

    /// Decides which machines are slow, and whether the nodes are starved: from when over half of the machines that have
    /// lanes stall, until a third or fewer do. Idle nodes say nothing of that, as they are woken in time on any machine.
    pub fn review(&mut self, now: Time, last_final: Tick) {
        let alive = self.nodes.values().filter(|node| !node.has_failed);
        self.slow_machines.review(now, last_final, || BTreeSet::from_iter(alive.map(|it| it.machine)).len());
        let at_work = |node: &&Node| !node.assigned_since.is_empty() || now < node.stalling_until;
        let at_work = self.nodes.values().filter(at_work).filter(|node| now.since(node.heard) < STALLING_FOR);
        let stalling = at_work.clone().filter(|node| now < node.stalling_until).map(|node| node.machine);
        let [stalling, all] =
            [BTreeSet::from_iter(stalling), at_work.map(|it| it.machine).collect()].map(|it| it.len());
        let starved = stalling >= LANES && stalling * if self.starved { 3 } else { 2 } > all;
        if starved && !self.starved {
            for node in self.nodes.values_mut() {
                (node.trouble, node.quarantined_until) =
                    (Trouble::default(), node.quarantined_until.min(now));
            }
        }
        self.starved = starved;
    }

    /// A busy node is alive. It counts as unhealthy only if ticks become final without it, which shows that other
    /// nodes are quicker.
    pub fn hear_busy(&mut self, now: Time, id: NodeId, show: ShowProgress) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        node.heard = now;
        node.busy_since.get_or_insert(now);
        node.follow(now, id, show.assignment);
        let lost = node.lag(now, show, false);
        self.charge(now, id, lost);
    }

    fn charge(&mut self, now: Time, id: NodeId, lost: Duration) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        node.trouble.add(now, lost);
        if node.trouble.is_grave(now) {
            node.quarantine(now);
            self.avoided_until.insert(node.machine, now + AVOIDED_FOR);
        }
    }

    /// Has others take over from a strained owner. If the node was slow, that ends the overload. If the lot is heavy,
    /// its next owner is strained too, and keeps it. Unless each of its lots can go to a fit node that owns none, it would
    /// only strain another. An owner that is known to be slow loses its lots however lately they were tried.
    pub fn try_another(&mut self, now: Time, id: NodeId, is_slow: bool, assignment: &Assignment) {
        let owns = |node| assignment.by_lot.iter().any(|assigned| assigned.owner == node);
        let owned = || assignment.lots().filter(|(_, assigned)| assigned.owner == id).map(|(lot, _)| lot);
        let free = self.candidates(now).iter().filter(|&(&node, it)| it.fit && !owns(node)).count();
        if self.starved || !is_slow && free < owned().count() {
            return;
        }
        let untried =
            Vec::from_iter(owned().filter(|lot| self.next_try.get(lot).is_none_or(|&next| now >= next)));
        if let Some(node) = self.nodes.get_mut(&id).filter(|_| is_slow || !untried.is_empty()) {
            node.quarantine(now);
            self.avoided_until.extend(is_slow.then_some((node.machine, now + AVOIDED_FOR)));
            self.next_try.extend(untried.into_iter().map(|lot| (lot, now + TRY_ANOTHER_EVERY)));
        }
    }

    pub fn is_starved(&self) -> bool {
        self.starved
    }

    /// Whether some other machine has a fit node, and has had no trouble lately.
    pub fn is_there_a_sound_machine_but(&self, now: Time, machine: MachineId) -> bool {
        let is_sound = |it: &Candidate| it.machine != machine && it.fit && !it.avoided;
        !self.starved && self.candidates(now).values().any(is_sound)
    }

    /// Called under overload. To turn players away is worse than to try a node that has often been unhealthy and now
    /// seems well.
    pub fn shorten_quarantines(&mut self) {
        for node in self.nodes.values_mut() {
            node.quarantined_until = node.quarantined_until.min(node.last_ill + FIRST_QUARANTINE);
        }
    }

    /// The nodes that are alive.
    pub fn candidates(&self, now: Time) -> BTreeMap<NodeId, Candidate<'_>> {
        let alive = self.nodes.iter().filter(|(_, node)| !node.has_failed);
        let fit = |node: &Node| !node.draining && now >= node.quarantined_until && !node.is_overdue(now);
        let avoided = |machine| self.avoided_until.get(&machine).is_some_and(|&until| now < until);
        alive
            .map(|(&id, node)| {
                let Node { machine, dormant, ref ready, .. } = *node;
                let busy = node.busy_since.is_some();
                let due = node.assigned_since.iter().filter(|&(_, &since)| now.since(since) >= TO_START);
                let due = due.map(|(&lot, _)| lot).collect();
                (
                    id,
                    Candidate {
                        machine,
                        zone: node.zone,
                        fit: fit(node),
                        busy,
                        avoided: avoided(machine),
                        slow: !self.starved && self.slow_machines.is_slow(now, machine),
                        dormant,
                        ready,
                        due,
                    },
                )
            })
            .collect()
    }

    /// How many nodes there are to spread the crowd over. It ignores brief absences, because the middle of
    /// a recovery is a bad time to hand off a tenth of the crowd.
    pub fn nodes_available(&mut self, now: Time) -> usize {
        self.nodes.retain(|_, node| now.since(node.heard) < REMEMBERED);
        self.nodes.values().filter(|node| !node.draining).count()
    }
}

/// Whether a node has lanes, and is not hearing the log.
pub fn is_deaf(heartbeat: &NodeHeartbeat, last_tick_events: Tick) -> bool {
    heartbeat.tick_events.is_some_and(|tick_events| tick_events + DEAF_TICKS < last_tick_events)
}

impl Node {
    fn follow(&mut self, now: Time, id: NodeId, assignment: &Assignment) {
        let lots = assignment.lots().filter(|(_, assigned)| assigned.has(id)).map(|(lot, _)| lot);
        self.assigned_since =
            lots.map(|lot| (lot, self.assigned_since.get(&lot).copied().unwrap_or(now))).collect();
    }

    /// The lost time to count against this node for not keeping up, since its last message.
    fn lag(&self, now: Time, show: ShowProgress, deaf: bool) -> Duration {
        let keeps_up = |lot| self.done.get(lot).is_some_and(|&done| done + BEHIND_TICKS > show.last_final);
        // Lanes that replay together wait on each other's halos. Replacing one would send its successor back to
        // the checkpoint, and all its neighbours would wait again.
        let replaying = show.last_final + REPLAYING_TICKS < show.last_tick_events;
        let lags = self.assigned_since.iter().any(|(lot, &since)| {
            (self.ready.contains(lot) || now.since(since) > TO_CATCH_UP)
                && (deaf || !replaying && !keeps_up(lot))
        });
        if lags { NODE_HEARTBEAT_EVERY } else { Duration::ZERO }
    }

    fn is_overdue(&self, now: Time) -> bool {
        let has_caught_up = self.assigned_since.keys().all(|lot| self.ready.contains(lot));
        self.busy_since
            .is_some_and(|since| now.since(since) > if has_caught_up { OVERDUE } else { OVERDUE_CATCHING_UP })
    }

    fn quarantine(&mut self, now: Time) {
        if now >= self.quarantined_until {
            let relapse = now.since(self.quarantined_until) < LONGEST_QUARANTINE;
            self.quarantine = if relapse {
                (self.quarantine * 2).clamp(FIRST_QUARANTINE, LONGEST_QUARANTINE)
            } else {
                FIRST_QUARANTINE
            };
        }
        (self.last_ill, self.quarantined_until) = (now, now + self.quarantine);
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::assignment::LotAssignment;

    use super::*;

    #[test]
    fn an_owner_that_two_lots_strain_does_not_lose_both_unless_two_nodes_are_free() {
        let loses_both = |nodes: u16| {
            let (now, nodes) = (Time(1 << 40), (0..nodes).map(|id| (NodeId(id), Node::default())).collect());
            let by_lot = [0, 0, 1].map(|id| LotAssignment { owner: NodeId(id), understudies: Vec::new() });
            let mut health = Health { nodes, ..Health::default() };
            health.try_another(
                now,
                NodeId(0),
                false,
                &Assignment { by_lot: by_lot.into(), ..Assignment::default() },
            );
            !health.candidates(now)[&NodeId(0)].fit
        };
        assert_eq!([2, 3, 4].map(loses_both), [false, false, true]);
    }

    #[test]
    fn in_overload_a_node_that_seems_well_again_is_not_left_long_in_quarantine() {
        let (mut node, mut now) = (Node::default(), Time(1 << 40));
        for _ in 0..6 {
            now = now + node.quarantine;
            node.quarantine(now);
        }
        let mut health = Health { nodes: [(NodeId(0), node)].into(), ..Health::default() };
        let is_fit = |health: &mut Health, at: Time| {
            health.nodes.values_mut().for_each(|node| node.heard = at);
            health.candidates(at)[&NodeId(0)].fit
        };
        assert!(!is_fit(&mut health, now + FIRST_QUARANTINE * 10));
        health.shorten_quarantines();
        assert!(
            !is_fit(&mut health, now + FIRST_QUARANTINE / 2) && is_fit(&mut health, now + FIRST_QUARANTINE)
        );
    }
}

//! Reckons how many bodies the venue has *places* for (P9). The control group keeps newcomers beyond those waiting, so the
//! crowd never outgrows what has been measured, however fast it comes.
//!
//! Gates, sim nodes, shards and whole computers each have a *load*: the share of their time that the crowd would take if everyone played as hard
//! as they may. It is that of the median machine, as work is moved off a slow one. The places are the crowd that was measured,
//! divided by the highest load. That takes all work for the crowd's, so it errs low, and less so the fuller the venue is.
//! See `journal/admitting-against-room.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::MOST_BODIES;
use quayside_cluster::protocol::address::{Group, MachineId, NodeId, ShardId};
use quayside_cluster::protocol::message::{Computer, Effort, NodeHeartbeat};
use quayside_cluster::timeouts::FRAME_BUDGET;
use quayside_cluster::{Address, Event};
use quayside_wire::{TICK, Time};
use quayside_world::TICKS_PER_SECOND;

use super::gauge::{Gauge, WINDOW, median_of_the_worst, most_believed};
use super::relief::Gates;

/// The work of a crowd below this size says little of what a larger one would take.
pub const LEAST_PLACES: u32 = 500;
/// A cluster has that many for every so many of its gates.
const GATES_FOR_THE_LEAST: u32 = 4;
/// No load is taken for less, so the crowd grows at most fourfold before it has been measured again.
const LEAST_LOAD: f32 = 0.25;
/// A thread is full at this share of its time, when every player makes an input in every tick.
const FULL_PERCENT: f32 = 90.0;
/// Threads that share few cores wait for each other long before those are full. So this much of a computer is left out, or a fifth of a small one.
const SPARE_CORES: f32 = 0.6;
/// A crowd that plays so hard is this much more work than one which stands still.
const PLAYING_ADDS: f32 = 0.6;
/// Provisional lanes are full when a frame takes this long. They thin their frames a little sooner, and so have room to spare.
const FULL_FRAME: Duration = FRAME_BUDGET.saturating_add(Duration::from_millis(4));
/// Above this load the places grow too slowly to be worth waiting for.
const NEARLY_FULL: f32 = 0.9;
/// A venue that is full stays so down to this load. Those who wait cost more than those who are turned away, so it falls a
/// little when the doors close.
const STILL_FULL: f32 = 0.8;
/// A node that runs for less than this share of the time that its passes take is kept waiting.
const LEAST_RUNNING: f32 = 0.6;
/// Below this one it has room even for a wave of those who come back.
const HALF_EMPTY: f32 = 0.5;
/// Those who were turned away come back, and for this long the doors close again as soon as the places are taken. If they all waited
/// instead, and were refused together, they would come back together.
const CROWD_STAYS_FOR: Duration = Duration::from_secs(10);

pub struct Room {
    pub least_places: u32,
    places: u32,
    bodies: Gauge,
    waiting: Gauge,
    /// The shards' load, whenever it has left no place.
    full_shards: Gauge,
    /// In percent of a core.
    turns: BTreeMap<Address, Gauge>,
    wholes: BTreeMap<Address, (Computer, Gauge)>,
    nodes: BTreeMap<NodeId, Node>,
    /// In the order of [`Event::NoRoom`], and the highest of them.
    loads: [f32; 5],
    load: f32,
    next_account: Time,
    is_full: bool,
    last_high: Time,
    /// Until then the loads are, in part, those of thinned frames.
    thinned_until: Time,
    crowd_outside_until: Time,
}

/// One that has lanes.
#[derive(Default)]
struct Node {
    machine: MachineId,
    heard: Time,
    /// What a frame's provisional passes have lately taken.
    frame: Duration,
    /// The share of a processor that it has used, and when that was told. A pass also waits for its node's turns.
    running_percent: (u16, Time),
}

impl Default for Room {
    fn default() -> Room {
        let (bodies, turns, wholes, nodes) = Default::default();
        Room {
            least_places: LEAST_PLACES,
            places: 0,
            waiting: Gauge::default(),
            full_shards: Gauge::default(),
            bodies,
            turns,
            wholes,
            nodes,
            loads: [0.0; 5],
            load: 0.0,
            next_account: Time::default(),
            is_full: false,
            last_high: Time::default(),
            thinned_until: Time::default(),
            crowd_outside_until: Time::default(),
        }
    }
}

impl Room {
    pub fn hear_effort(&mut self, now: Time, from: Address, effort: Effort) {
        self.turns.entry(from).or_default().note(now, effort.turns_percent.into());
        let (computer, whole) = self.wholes.entry(from).or_insert((effort.computer, Gauge::default()));
        *computer = effort.computer;
        whole.note(now, effort.all_percent.into());
        if let Address::Sim(node) = from
            && let Some(node) = self.nodes.get_mut(&node)
        {
            node.running_percent = (effort.all_percent, now);
        }
    }

    pub fn hear_node(&mut self, now: Time, id: NodeId, heartbeat: &NodeHeartbeat) {
        if !heartbeat.lanes.is_empty() {
            let node = self.nodes.entry(id).or_default();
            (node.machine, node.heard, node.frame) = (heartbeat.machine, now, heartbeat.frame_time);
        }
    }

    /// Whether a node whose passes are slow spends most of that time off the processor. Then it is its machine that is slow, and
    /// not its lots that are heavy. A node that `thins` has a frame in every second tick.
    pub fn is_kept_waiting(&self, now: Time, node: NodeId, thins: bool) -> bool {
        self.nodes.get(&node).is_some_and(|&Node { frame, running_percent: (percent, told), .. }| {
            let passing = frame.div_duration_f32(TICK * (1 + u32::from(thins))).min(1.0);
            let running = if now.since(told) <= WINDOW { f32::from(percent) / 100.0 } else { 0.0 };
            frame > FRAME_BUDGET && running < passing * LEAST_RUNNING
        })
    }

    /// Returns the places. The `bodies` are those of the first tick that is not final, which every part has had to work for.
    pub fn review(&mut self, now: Time, bodies: u32, gates: &Gates) -> u32 {
        self.bodies.note(now, bodies);
        self.nodes.retain(|_, node| now.since(node.heard) <= WINDOW);
        // Those who have come since may not show in the loads yet.
        let bodies = self.bodies.least();
        let liveliness =
            gates.inputs_a_second() as f32 / (u64::from(bodies.max(1)) * TICKS_PER_SECOND) as f32;
        let to_come = (1.0 + PLAYING_ADDS) / (1.0 + PLAYING_ADDS * liveliness.min(1.0));
        // Those who wait at the doors are connected, and are at least half as much work for gates as those inside.
        let waiting = if self.has_lately_closed(now) { 0 } else { self.waiting.typical(now) };
        let insiders = (bodies + 1) as f32 / (bodies + 1 + waiting / 2) as f32;
        // A shard's load dips for a moment as its leader changes, which it does just when it has too much to do.
        let shards = self.shards_percent(now);
        if shards as f32 * to_come > FULL_PERCENT {
            self.full_shards.note(now, shards);
        }
        let of_insiders = |percent: u32| (percent as f32 * insiders) as u32;
        let load = |percent: u32| percent as f32 * to_come / FULL_PERCENT;
        self.loads = [
            load(of_insiders(gates.busy_percent(now))),
            load(of_insiders(self.computers_percent(now, gates))),
            load(shards.max(self.full_shards.typical(now))),
            load(self.lanes_percent(now)),
            self.frame().div_duration_f32(FULL_FRAME),
        ];
        self.load = self.loads.into_iter().fold(0.0, f32::max);
        if gates.are_mostly_overloaded() {
            self.thinned_until = now + WINDOW;
        }
        // Work that gates have left undone is no room.
        let is_thinned = now < self.thinned_until;
        if self.load > STILL_FULL || is_thinned {
            self.last_high = now;
        }
        // Those outside come back in waves, and the lull between two is no room.
        self.is_full &=
            (self.load > HALF_EMPTY || is_thinned) && now.since(self.last_high) < CROWD_STAYS_FOR / 2;
        let least = self
            .least_places
            .saturating_mul((gates.ids().count() as u32).div_ceil(GATES_FOR_THE_LEAST).max(1));
        let most = if is_thinned { self.places } else { MOST_BODIES as u32 };
        self.places = least.max(most.min((bodies as f32 / self.load.max(LEAST_LOAD)) as u32));
        self.places
    }

    /// Why newcomers wait, unless that has just been told.
    pub fn account(&mut self, now: Time) -> Option<Event> {
        (now >= self.next_account).then(|| {
            self.next_account = now + WINDOW;
            let [gates, computers, shards, final_lanes, provisional_lanes] =
                self.loads.map(|it| (it * 100.0) as u16);
            Event::NoRoom { places: self.places, gates, computers, shards, final_lanes, provisional_lanes }
        })
    }

    /// A newcomer has been kept out.
    pub fn hear_no_place(&mut self, now: Time, waiting: u32) {
        self.waiting.note(now, waiting);
        self.is_full |= self.load > NEARLY_FULL;
    }

    /// Whether newcomers have found it full, and not only filling fast.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// The doors are closed while it is full.
    pub fn note_closed(&mut self, now: Time) {
        self.crowd_outside_until = now + CROWD_STAYS_FOR;
    }

    pub fn has_lately_closed(&self, now: Time) -> bool {
        now < self.crowd_outside_until
    }

    /// Whether the final lanes of most machines have no time to spare. They are then falling behind, though no tick need be late yet.
    pub fn are_lanes_full(&self, now: Time) -> bool {
        self.lanes_percent(now) as f32 > FULL_PERCENT
    }

    /// Newcomers begin to act up to half a second after they are counted, so a shard's typical reading is of a smaller crowd.
    fn shards_percent(&self, now: Time) -> u32 {
        median_of_the_worst::<ShardId>(self.turns.iter().filter_map(|(part, turns)| match part {
            Address::Log(Group::Shard(shard), _) => Some((*shard, turns.rising(now))),
            _ => None,
        }))
    }

    fn lanes_percent(&self, now: Time) -> u32 {
        let percent = |id| self.turns.get(&Address::Sim(id)).map_or(0, |turns| turns.typical(now));
        median_of_the_worst(self.nodes.iter().map(|(&id, node)| (node.machine, percent(id))))
    }

    /// Only the cluster's own work counts. What others do on the same cores is no reason to turn anyone away.
    fn computers_percent(&self, now: Time, gates: &Gates) -> u32 {
        let is_gate = |part: &Address| matches!(part, Address::Gate(_));
        let told = self.wholes.iter().filter(|it| is_gate(it.0)).map(|(_, (_, whole))| whole.typical(now));
        // A gate that is nearly idle tells nothing.
        let untold = gates.ids().filter(|&gate| !self.wholes.contains_key(&Address::Gate(gate))).map(|_| 0);
        let most_of_a_gate = most_believed(told.chain(untold));
        let mut sums = BTreeMap::<Computer, u32>::new();
        for (part, (computer, whole)) in &self.wholes {
            let most = if is_gate(part) { most_of_a_gate } else { u32::MAX };
            *sums.entry(*computer).or_default() += whole.typical(now).min(most);
        }
        let heard = sums.into_iter().filter(|&(_, sum)| sum > 0);
        let percent = |(computer, sum): (Computer, u32)| {
            let cores = f32::from(computer.cores.max(1));
            (computer, (sum as f32 / (cores - SPARE_CORES.min(cores / 5.0))) as u32)
        };
        median_of_the_worst(heard.map(percent))
    }

    fn frame(&self) -> Duration {
        let owners = self.nodes.values().filter(|node| !node.frame.is_zero());
        let micros = median_of_the_worst(owners.map(|node| (node.machine, node.frame.as_micros() as u32)));
        Duration::from_micros(micros.into())
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::GateId;
    use quayside_cluster::protocol::message::Load;

    use super::*;

    /// Three gates on as many machines, each with a third of 3,000 players.
    fn places(busy: [u8; 3], inputs_a_second: u32) -> u32 {
        let mut gates = Gates::default();
        for (gate, busy_percent) in (0..).zip(busy) {
            let (machine, address, inputs_a_second) =
                (MachineId(gate), Some(String::new()), inputs_a_second * 1000);
            let load = Load {
                machine,
                busy_percent,
                inputs_a_second,
                players_a_thread: 1000,
                address,
                ..Load::default()
            };
            gates.hear(Time(0), GateId(gate), load);
        }
        Room::default().review(Time(0), 3000, &gates)
    }

    #[test]
    fn a_crowd_that_stands_still_is_reckoned_as_if_it_played() {
        assert_eq!([30, 10, 0].map(|inputs| places([60; 3], inputs).div_ceil(100)), [45, 34, 29]);
    }

    #[test]
    fn a_load_that_falls_because_gates_thin_their_frames_makes_no_room() {
        let (mut room, mut gates) = (Room::default(), Gates::default());
        let [full, thinned, relieved] =
            [(0, 90, false), (5, 40, true), (10, 40, false)].map(|(second, busy_percent, overloaded)| {
                let now = Time(0) + Duration::from_secs(second);
                for gate in 0..3 {
                    let (machine, address) = (MachineId(gate), Some(String::new()));
                    gates.hear(
                        now,
                        GateId(gate),
                        Load { machine, busy_percent, overloaded, address, ..Load::default() },
                    );
                }
                room.review(now, 3000, &gates)
            });
        assert!(thinned == full && relieved > full, "{full}, {thinned}, {relieved}");
    }

    #[test]
    fn one_slow_gate_takes_no_place_away() {
        assert_eq!(places([40, 250, 40], 10), places([40; 3], 10));
    }

    #[test]
    fn parts_that_each_have_time_to_spare_may_fill_their_computer() {
        let places = |cores| {
            let mut room = Room::default();
            let effort = Effort { computer: Computer { id: 1, cores }, turns_percent: 10, all_percent: 45 };
            (0..4).for_each(|gate| room.hear_effort(Time(0), Address::Gate(GateId(gate)), effort));
            room.review(Time(0), 3000, &Gates::default())
        };
        assert!(places(2) < 3000 && places(4) > 3000);
    }

    /// The thief is gate 1. It names the computer, and the machine, of the only other gate.
    #[test]
    fn a_stolen_gate_key_takes_no_place_away_whatever_load_it_claims() {
        let places = |honest: Option<u16>, claimed: u16, cores| {
            let (mut room, mut gates) = (Room::default(), Gates::default());
            for (gate, percent, cores) in [(GateId(0), honest, 4), (GateId(1), Some(claimed), cores)] {
                let busy_percent = percent.unwrap_or(0).min(255) as u8;
                let (address, overloaded) = (Some(String::new()), busy_percent > 100);
                gates.hear(Time(0), gate, Load { busy_percent, overloaded, address, ..Load::default() });
                if let Some(all_percent) = percent {
                    let effort =
                        Effort { computer: Computer { id: 1, cores }, turns_percent: 0, all_percent };
                    room.hear_effort(Time(0), Address::Gate(gate), effort);
                }
            }
            assert!(!gates.are_mostly_overloaded());
            room.review(Time(0), 3000, &gates)
        };
        for cores in [0, 1, 4] {
            assert_eq!(places(Some(30), u16::MAX, cores), places(Some(30), 30, 4), "{cores} cores");
            assert_eq!(places(None, u16::MAX, cores), places(None, 0, 4), "{cores} cores");
        }
    }

    /// Everyone's load follows the crowd, and is three fifths of their time at a full house.
    #[test]
    fn forty_thousand_who_come_in_twelve_seconds_hardly_wait() {
        let (mut gates, mut room, mut inside) = (Gates::default(), Room::default(), [0; 8]);
        for step in 1..=300 {
            let (now, came) = (Time(step * 50_000), (step as u32 * 40_000 / 240).min(40_000));
            for gate in (0..24).filter(|_| step % 4 == 1) {
                let (busy_percent, players_a_thread) = (15 + (inside[0] * 45 / 40_000) as u8, inside[0] / 96);
                let (machine, address, inputs_a_second) =
                    (MachineId(gate), Some(String::new()), inside[0] * 10 / 24);
                let load = Load {
                    machine,
                    busy_percent,
                    inputs_a_second,
                    players_a_thread,
                    address,
                    ..Load::default()
                };
                gates.hear(now, GateId(gate), load);
            }
            let places = room.review(now, inside[0], &gates);
            inside.rotate_left(1);
            inside[7] = came.min(places).max(inside[6]);
            assert!(came - inside[7] < 3333, "{} of {came} are in at {now:?}", inside[7]);
        }
        assert_eq!(inside[7], 40_000);
    }
}

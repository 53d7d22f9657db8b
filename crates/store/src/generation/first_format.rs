//! Reads the logs and checkpoints that build 0b08bf4 wrote, and writes the end of its history as it would have.
//!
//! The types in `frozen` say how those bytes are laid out. They must never change, nor name a type that can.

use std::collections::{BTreeMap, HashMap};

use anyhow::Context;
use quayside_archive::Replayer;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::{Handoff, Join, TickEvents};
use quayside_log::Remains;
use quayside_wire::PlayerId;
use quayside_world::{
    Block, Body, BodyId, Bounds, Digest, Input, InputNumber, Intent, Place, Tick, Venue, Zone, third,
};

use super::logs::Log;
use super::stopped::inputs;
use crate::archive::stored::{compress, decompress, encode};
use crate::archive::{Kind, StoredFile};

/// The version of the rules that this build had.
pub const RULES: u32 = 3;
const INPUT_BYTES: usize = 12;

type Lots = BTreeMap<BodyId, LotId>;

#[expect(dead_code, reason = "every field must be read to reach the next")]
mod frozen {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};

    pub type Place = (i32, i32);
    pub type Bounds = (Place, Place);
    /// Its size, zones and blocks.
    pub type Venue = (Place, BTreeMap<String, Bounds>, Vec<(Bounds, i32)>);
    type MemberHash = (u32, u64);
    type Schedule = (u64, u64);
    /// The giver, the taker and the bodies.
    type Handoff = (u16, u16, Vec<u32>);
    type Assignment = (u64, Vec<(u16, Vec<u16>)>);

    #[derive(Clone, Default, Serialize, Deserialize)]
    pub struct TickEvents {
        pub tick: u64,
        pub plan: u64,
        pub handoffs: Vec<Handoff>,
        pub joins: Vec<(u32, Place, u16)>,
        pub leaves: Vec<(u32, u16)>,
        pub member_hashes: Vec<MemberHash>,
        pub assignment: Option<Assignment>,
        pub venue: Option<Venue>,
        pub schedule: Option<Schedule>,
        pub rules: Option<u32>,
        pub announced: Vec<(u64, u64)>,
    }

    #[derive(Deserialize)]
    pub struct Checkpoint {
        pub tick: u64,
        pub digest: u64,
        pub venue: Venue,
        pub lots: Vec<(u16, MemberHash, u64)>,
        footprint_maps: Vec<Vec<(u16, Bounds)>>,
    }

    #[derive(Deserialize)]
    pub enum Group {
        Control,
        Shard(u8),
    }

    #[derive(Deserialize)]
    pub enum Address {
        Log(Group, u8),
        Sim(u16),
        Gate(u16),
        Director(u8),
        Archive(u8),
    }

    #[derive(Deserialize)]
    pub enum Proposal {
        Lead(u8),
        Plan(Option<Assignment>, Vec<Handoff>, Vec<(u16, Bounds)>),
        Overloaded(bool),
        Kept(Checkpoint, Vec<u64>),
        Archived(u64),
        Closed(bool),
        Venue(Venue),
    }

    #[derive(Deserialize)]
    pub struct ControlEntry {
        pub tick_events: Vec<TickEvents>,
        pub players: Vec<u64>,
        cursors: Vec<(Bounds, u64)>,
        pub leaving: Vec<u32>,
        pub proposals: Vec<(Address, Proposal)>,
    }

    #[derive(Deserialize)]
    pub struct ClusterState {
        version: u64,
        pub rules: u32,
        schedule: Schedule,
        venue: Venue,
        assignment: Assignment,
        director: u8,
        pub kept: Checkpoint,
        pub archived: u64,
        overloaded: bool,
        pub closed: bool,
    }

    /// The beginning of the control group's snapshot.
    #[derive(Deserialize)]
    pub struct State {
        pub cluster_state: Option<ClusterState>,
        sealed: u64,
        plan: u64,
        member_hashes: Vec<MemberHash>,
        /// Each body's player, first tick and lot.
        pub members: BTreeMap<u32, (u64, u64, u16)>,
        pub leaving: Vec<u32>,
        pub last_body: u32,
    }

    /// The beginning of a shard's entry.
    #[derive(Deserialize)]
    pub struct Batch {
        pub accepted: Vec<(u64, Vec<u8>)>,
        pub refused: Vec<(u32, u32, u8)>,
        closed: Vec<u32>,
        pub sealed: u64,
    }

    /// The beginning of a shard's snapshot.
    #[derive(Deserialize)]
    pub struct Summary {
        pub sealed: u64,
        reach: u64,
        pub highest: Vec<(u32, u32)>,
    }

    #[derive(Default, Serialize)]
    pub struct Segment {
        pub ticks: Vec<(TickEvents, u32)>,
        pub body_gaps: Vec<u32>,
        pub number_gaps: Vec<i32>,
        pub intents: [Vec<u8>; 4],
    }
}

/// The tick events that are still in the log, as they were written.
#[derive(Default)]
pub struct Tail(BTreeMap<Tick, frozen::TickEvents>);

impl Tail {
    pub fn read(&mut self, group: Group, log: &Log, remains: &mut Remains) -> anyhow::Result<()> {
        let snapshot = log.snapshot.as_ref().map(|snapshot| &snapshot.summary[..]);
        let entries = log.entries.iter().map(|entry| &entry.data[..]).filter(|data| !data.is_empty());
        match group {
            Group::Control => self.read_control(snapshot, entries, remains),
            Group::Shard(_) => read_shard(group, snapshot, entries, remains),
        }
    }

    fn read_control<'a>(
        &mut self,
        snapshot: Option<&[u8]>,
        entries: impl Iterator<Item = &'a [u8]>,
        Remains { rules, kept, archived: (archived, _), residents, tick_events: converted, .. }: &mut Remains,
    ) -> anyhow::Result<()> {
        if let Some(snapshot) = snapshot {
            let frozen::State { cluster_state, members, leaving, last_body, .. } =
                postcard::from_bytes(snapshot)?;
            let cluster_state = cluster_state.context("its snapshot has no cluster state")?;
            (*rules, *kept, *archived) =
                (cluster_state.rules, Tick(cluster_state.kept.tick), Tick(cluster_state.archived));
            (residents.last_body, residents.doors_closed) = (BodyId(last_body), cluster_state.closed);
            residents.players = members.iter().map(|(&body, it)| (BodyId(body), PlayerId(it.0))).collect();
            leaving.iter().for_each(|&body| _ = residents.players.remove(&BodyId(body)));
        }
        for entry in entries {
            let control_entry: frozen::ControlEntry = postcard::from_bytes(entry)?;
            for tick_events in control_entry.tick_events {
                for (&(body, ..), &player) in tick_events.joins.iter().zip(&control_entry.players) {
                    residents.players.insert(BodyId(body), PlayerId(player));
                    residents.last_body = BodyId(body);
                }
                *rules = tick_events.rules.unwrap_or(*rules);
                converted.insert(Tick(tick_events.tick), convert(&tick_events).into());
                self.0.insert(Tick(tick_events.tick), tick_events);
            }
            control_entry.leaving.iter().for_each(|&body| _ = residents.players.remove(&BodyId(body)));
            for (_, proposal) in control_entry.proposals {
                match proposal {
                    frozen::Proposal::Kept(checkpoint, _) => *kept = Tick(checkpoint.tick).max(*kept),
                    frozen::Proposal::Archived(tick) => *archived = Tick(tick).max(*archived),
                    frozen::Proposal::Closed(closed) => residents.doors_closed = closed,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// The segments of the ticks after `stored`, of which the last may be short.
    pub fn last_segments(
        &self,
        remains: &Remains,
        stored: Tick,
        last: Tick,
    ) -> anyhow::Result<Vec<StoredFile>> {
        let segment = |first: Tick| {
            let (mut segment, mut latest) = (frozen::Segment::default(), HashMap::new());
            for tick in first.through(last).take(SEGMENT_TICKS as usize) {
                let (_, sealed) =
                    self.0.range(..=tick).next_back().context("the log lacks unarchived ticks")?;
                let (plan, member_hashes) = (sealed.plan, sealed.member_hashes.clone());
                let unsealed = frozen::TickEvents { tick: tick.0, plan, member_hashes, ..Default::default() };
                let (inputs, mut body) = (inputs(remains, tick), 0);
                segment.ticks.push((
                    if sealed.tick == tick.0 { sealed.clone() } else { unsealed },
                    inputs.len() as u32,
                ));
                for &Input { body: BodyId(id), number: InputNumber(number), intent: new } in inputs {
                    let (earlier, old): (u32, Intent) = latest.insert(id, (number, new)).unwrap_or_default();
                    segment.body_gaps.push(id - std::mem::replace(&mut body, id));
                    segment.number_gaps.push(number.wrapping_sub(earlier).wrapping_sub(1) as i32);
                    let turn = new.heading.wrapping_sub(old.heading);
                    let glance = new.facing.wrapping_sub(old.facing).wrapping_sub(turn);
                    let change =
                        [turn, glance, new.pace.wrapping_sub(old.pace), new.deeds ^ (old.deeds & 0b11)];
                    segment.intents.iter_mut().zip(change).for_each(|(column, byte)| column.push(byte));
                }
            }
            let bytes = [b"QSG\x01", &compress(&encode(&segment))[..]].concat();
            Ok(StoredFile { name: Kind::Segment.name(first + (SEGMENT_TICKS - 1)), bytes })
        };
        stored.next().through(last).step_by(SEGMENT_TICKS as usize).map(segment).collect()
    }
}

/// Steps by the rules of that build. Its own bodies are in the `file` of `start`, unless that is the world's empty opening.
pub fn replay(
    start: &FullCheckpoint,
    file: Option<&[u8]>,
    entries: &[crate::archive::Entry],
) -> anyhow::Result<Replayer> {
    let Checkpoint { tick, digest, ref venue, .. } = *start.checkpoint;
    let (mut world, mut lots) = match tick {
        Tick::OPENING => {
            (third::World { tick, digest, venue: venue.clone(), bodies: Vec::new() }, Lots::new())
        }
        _ => read_checkpoint(file.context("a checkpoint can no longer be read")?)?,
    };
    for entry in entries {
        let TickEvents { handoffs, joins, leaves, venue, .. } = &*entry.tick_events;
        lots.extend(handoffs.iter().flat_map(|it| it.bodies.iter().map(|&body| (body, it.taker))));
        lots.extend(joins.iter().map(|join| (join.body, join.lot)));
        let joins = Vec::from_iter(joins.iter().map(|join| (join.body, join.place)));
        let leaves = Vec::from_iter(leaves.iter().map(|&(body, _)| body));
        world.step(&joins, &leaves, venue.as_ref(), &entry.inputs);
    }
    Ok(Replayer::new(&carried_over(&world, &lots)))
}

fn read_shard<'a>(
    group: Group,
    snapshot: Option<&[u8]>,
    entries: impl Iterator<Item = &'a [u8]>,
    remains: &mut Remains,
) -> anyhow::Result<()> {
    let summary = snapshot.map(postcard::from_bytes::<frozen::Summary>).transpose()?;
    let (mut last_seal, mut answered) = summary.map(|it| (it.sealed, it.highest)).unwrap_or_default();
    for entry in entries {
        let frozen::Batch { accepted, refused, sealed, .. } = postcard::from_bytes(entry)?;
        last_seal = last_seal.max(sealed);
        answered.extend(refused.iter().map(|&(body, number, _)| (body, number)));
        for (tick, bytes) in accepted {
            for input in bytes.chunks_exact(INPUT_BYTES) {
                let (body, number) = (word(input, 0), word(input, 4));
                answered.push((body, number));
                let input =
                    Input { body: BodyId(body), number: InputNumber(number), intent: intent(input, 8) };
                remains.inputs.entry(Tick(tick)).or_default().push(input);
            }
        }
    }
    remains.seals.insert(group, Tick(last_seal));
    for (body, number) in answered {
        remains.legacy.answered.doubt_through(BodyId(body), InputNumber(number));
    }
    Ok(())
}

/// A checkpoint, as bodies of today's rules. It has no sums and no footprint maps.
pub fn full_checkpoint(bytes: &[u8]) -> anyhow::Result<FullCheckpoint> {
    let (world, lots) = read_checkpoint(bytes)?;
    Ok(carried_over(&world, &lots))
}

fn read_checkpoint(bytes: &[u8]) -> anyhow::Result<(third::World, Lots)> {
    let plain = decompress(bytes.strip_prefix(b"QCP\x01").context("it has the wrong mark")?)?;
    let (old, packed): (frozen::Checkpoint, Vec<(u16, Vec<u8>)>) = postcard::from_bytes(&plain)?;
    let (mut bodies, mut lots) = (Vec::new(), Lots::new());
    for (lot, bytes) in packed {
        let some = third::Body::all_in(&bytes);
        lots.extend(some.iter().map(|body| (body.id, LotId(lot))));
        bodies.extend(some);
    }
    bodies.sort_by_key(|body| body.id);
    let sum = old.lots.iter().fold(0u64, |sum, &(.., of_lot)| sum.wrapping_add(of_lot));
    anyhow::ensure!(third::Body::sum(&bodies) == sum, "its bodies do not add up to its sums");
    Ok((
        third::World { tick: Tick(old.tick), digest: Digest(old.digest), venue: venue(&old.venue), bodies },
        lots,
    ))
}

fn carried_over(third::World { tick, digest, venue, bodies }: &third::World, lots: &Lots) -> FullCheckpoint {
    let mut by_lot = BTreeMap::<LotId, Vec<Body>>::new();
    bodies.iter().for_each(|body| by_lot.entry(lots[&body.id]).or_default().push(body.carried_over()));
    let checkpoint = Checkpoint { tick: *tick, digest: *digest, ..Checkpoint::opening(venue.clone()) }.into();
    FullCheckpoint {
        checkpoint,
        lots: by_lot.into_iter().map(|(lot, bodies)| (lot, bodies.into())).collect(),
    }
}

/// As much as is needed to step a tick.
fn convert(old: &frozen::TickEvents) -> TickEvents {
    let handoff = |(giver, taker, bodies): &(u16, u16, Vec<u32>)| Handoff {
        giver: LotId(*giver),
        taker: LotId(*taker),
        bodies: bodies.iter().copied().map(BodyId).collect(),
    };
    let join = |&(body, at, lot)| Join {
        body: BodyId(body),
        place: place(at),
        elevation: 0,
        lot: LotId(lot),
        role: Default::default(),
    };
    TickEvents {
        tick: Tick(old.tick),
        handoffs: old.handoffs.iter().map(handoff).collect(),
        joins: old.joins.iter().map(join).collect(),
        leaves: old.leaves.iter().map(|&(body, lot)| (BodyId(body), LotId(lot))).collect(),
        venue: old.venue.as_ref().map(venue),
        ..TickEvents::default()
    }
}

fn venue((size, zones, blocks): &frozen::Venue) -> Venue {
    let bounds = |(min, max)| Bounds { min: place(min), max: place(max) };
    let zones = zones.iter().map(|(name, &rect)| (name.clone(), Zone::open(bounds(rect)))).collect();
    let blocks =
        blocks.iter().map(|&(rect, height)| Block { rect: bounds(rect), height, underside: 0 }).collect();
    Venue { zones, ..Venue::hall(place(*size), blocks) }
}

fn place((x, y): frozen::Place) -> Place {
    Place { x, y }
}

fn intent(bytes: &[u8], at: usize) -> Intent {
    let [heading, facing, pace, deeds] = word(bytes, at).to_le_bytes();
    Intent { heading, facing, pace, deeds }
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("it lies within the value"))
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::history::Link;
    use quayside_cluster::protocol::lineage::WorldId;
    use quayside_log::Residents;
    use quayside_world::{PlayerRole, units};

    use super::*;
    use crate::archive::Header;
    use crate::generation::{Ending, Generation};

    /// A checkpoint of the Plaza at tick 60, in which body 1 stands still on the stage.
    fn checkpoint_with_a_fan_at(at: Place) -> Vec<u8> {
        let Venue { size, blocks, .. } = Venue::plaza();
        let point = |Place { x, y }| (x, y);
        let stage = ((point(blocks[0].rect.min), point(blocks[0].rect.max)), blocks[0].height);
        let venue: frozen::Venue = (point(size), BTreeMap::new(), vec![stage]);
        let mut body = [1, at.x, at.y, blocks[0].height].map(i32::to_le_bytes).concat();
        body.resize(size_of::<third::Body>(), 0);
        let sums = vec![(0u16, (1u32, 0u64), third::Body::sum(&third::Body::all_in(&body)))];
        let file = ((60u64, 0u64, venue, sums, Vec::<u8>::new()), vec![(0u16, body)]);
        [b"QCP\x01", &compress(&encode(&file))[..]].concat()
    }

    #[test]
    fn a_fan_on_the_old_stage_opens_where_they_stood_and_is_only_then_eased_off() {
        let (fan, stood) = (BodyId(1), Place::from_metres(100.0, 6.0));
        let step = |full_checkpoint: &FullCheckpoint, ticks: u64| {
            let (mut replayer, from) = (Replayer::new(full_checkpoint), full_checkpoint.checkpoint.tick);
            for tick in from.next().through(from + ticks) {
                replayer.step(&TickEvents { tick, ..TickEvents::default() }, &[]).unwrap();
            }
            replayer
        };
        let old = full_checkpoint(&checkpoint_with_a_fan_at(stood)).unwrap();
        let ending = Ending {
            derivation: crate::generation::Derivation::starting_at(old.clone(), None),
            last_ticks: Vec::new(),
            replayer: step(&old, 30),
            residents: Residents { players: [(fan, PlayerId(7))].into(), ..Residents::default() },
            legacy: Default::default(),
            header: Header { world: WorldId(1), generation: 1, rules: 3, build: "0b08bf4".into() },
            link: Link::default(),
            horizon: Tick(90),
            highest_generation: 0,
            account: String::new(),
        };
        let opening = Generation::after(ending, None, false, "new").unwrap().genesis.full_checkpoint;

        let after = |ticks| *step(&opening, ticks).world().body(fan).unwrap();
        assert_eq!((after(0).place(), after(0).elevation()), (stood, units(2.0)));
        assert_eq!(after(0).role(), PlayerRole::Fan);
        assert!(after(150).place().y > units(10.0) && after(150).elevation() == 0, "{:?}", after(150));
    }
}

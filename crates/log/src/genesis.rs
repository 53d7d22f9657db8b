//! The two ends of a generation: what the logs of a stopped one hold, and what those of the next begin with.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::{Group, NodeId, ShardId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::finality::{Checkpoint, FootprintMap, FullCheckpoint, HORIZON};
use quayside_cluster::protocol::history::{Head, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::ids::{AssignmentId, LotId};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::LogEnd;
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_consensus::{HardState, Write};
use quayside_wire::{Schedule, Time};
use quayside_world::{
    Body, Bounds, Digest, Input, MAX_MOVE, MemberHash, RULES_VERSION, StateSum, Tick, Venue,
};

use super::control::{Beginning, Residents};
use super::shard::{Answered, ShardRemains};
use super::{Unreadable, check_entry, check_snapshot, control, encode};

/// The control group waits for a shard that is half as far behind it.
const MOST_TICKS_BEHIND: u64 = 90;

/// What is known of a generation's sessions and their inputs, beyond its [`Residents`].
#[derive(Debug, Default)]
pub struct Legacy {
    /// All of the control group's last state, if its log is there.
    pub(super) control: Option<control::ControlState>,
    pub answered: Answered,
}

/// What the logs of a stopped cluster hold.
#[derive(Debug, Default)]
pub struct Remains {
    pub lineage: Lineage,
    pub rules: u32,
    pub kept: Tick,
    pub archived: (Tick, Head),
    pub residents: Residents,
    pub legacy: Legacy,
    /// Both have at least every tick after `kept` and after `archived`.
    pub tick_events: BTreeMap<Tick, Arc<TickEvents>>,
    pub inputs: BTreeMap<Tick, Vec<Input>>,
    /// Calls are answered before the tick that holds them is sealed. These are its events, if there were any such.
    pub unsealed: Option<TickEvents>,
    /// The last tick that each shard has sealed.
    pub seals: BTreeMap<Group, Tick>,
    /// To be set before any log is read, if they are of format 2. Their entries must do what they did then.
    pub precedes_format_5: bool,
}

impl Remains {
    /// Takes in the longest log of one group, as if all of it were committed. What was not could have been.
    pub fn read(
        &mut self,
        group: Group,
        snapshot: Option<&LogSnapshot>,
        entries: &[Entry],
    ) -> Result<(), Unreadable> {
        if group != Group::Control {
            let mut shard = ShardRemains::starting_at(snapshot)?;
            return shard.follow(entries).map(|()| self.add_shard(group, &shard));
        }
        snapshot.map_or(Ok(()), |snapshot| check_snapshot(group, &snapshot.summary))?;
        entries.iter().try_for_each(|entry| check_entry(group, &entry.data))?;
        self.read_control(snapshot, entries);
        Ok(())
    }

    /// The same for a shard's log that has been read already.
    pub fn add_shard(&mut self, group: Group, shard: &ShardRemains) {
        self.seals.insert(group, shard.sealed());
        shard.hand_on(&mut self.legacy.answered);
        for (&tick, inputs) in &shard.inputs {
            self.inputs.entry(tick).or_default().extend(inputs);
        }
    }

    /// For a generation that was told its last tick. If it has sealed just that tick's horizon, no later one can have been
    /// final. Those in which nothing happens are dropped. A lapse may go with them, as the next generation's shard logs it again.
    pub fn leave_out_the_horizon_after(&mut self, named: Tick) {
        let Some((&sealed, _)) = self.tick_events.last_key_value() else { return };
        let may_be_stored = named.0 / SEGMENT_TICKS < sealed.0 / SEGMENT_TICKS;
        if sealed != named + HORIZON || may_be_stored || self.unsealed.is_some() {
            return;
        }
        let is_quiet = |tick: Tick| {
            self.tick_events.get(&(tick - 1)).is_some_and(|it| *self.tick_events[&tick] == quiet(it, tick))
        };
        let with_inputs = self.inputs.iter().filter(|(_, inputs)| !inputs.iter().all(Input::is_lapse));
        let eventful = named.next().through(sealed).filter(|&tick| !is_quiet(tick));
        let last = with_inputs.map(|(&tick, _)| tick).chain(eventful).fold(named, Tick::max);
        self.inputs.split_off(&last.next());
        self.tick_events.split_off(&last.next());
        self.residents.programme.end_with(last.min(sealed));
    }

    /// Once every log has been read: gives the generation's last tick. Calls and inputs may have been accepted for ticks whose
    /// events were never sealed. If its history `skips_idle_ticks`, it ends with one that is stored, and so accounts for those.
    pub fn conclude(&mut self, skips_idle_ticks: bool) -> Tick {
        let called = self.unsealed.take().map(|tick_events| (tick_events.tick, Arc::new(tick_events)));
        self.tick_events.extend(called);
        self.inputs.values_mut().for_each(|inputs| inputs.sort_unstable());
        let (archived, head) = self.archived;
        let least =
            if skips_idle_ticks && head.stored() < archived { archived.next() } else { Tick::OPENING };
        self.inputs.keys().chain(self.tick_events.keys()).fold(least, |last, &tick| last.max(tick))
    }

    /// Nothing happens in a tick whose events were never sealed. None if the log no longer has it.
    pub fn events_of(&self, tick: Tick) -> Option<Arc<TickEvents>> {
        let (_, last) = self.tick_events.range(..=tick).next_back()?;
        Some(if last.tick == tick { last.clone() } else { quiet(last, tick).into() })
    }

    /// The kept checkpoint, if these are its bodies as the log describes them.
    pub fn kept_with(&self, lots: &[(LotId, Packed<Body>)]) -> Option<FullCheckpoint> {
        let ClusterState { kept, kept_hashes, venue, .. } =
            &**self.legacy.control.as_ref()?.cluster_state.as_ref()?;
        let is_whole = kept.lots.iter().map(|it| it.0).eq(lots.iter().map(|it| it.0));
        (is_whole && lots.iter().all(|(lot, bodies)| kept.has(kept_hashes, *lot, bodies)))
            .then(|| FullCheckpoint { checkpoint: kept.on(&venue.terrain).into(), lots: lots.to_vec() })
    }

    /// A group whose log is older than the others', as if from a backup: it has lost acknowledged entries. The
    /// kept tick does not tell, as a venue with no body of a shard does not wait for it.
    pub fn left_behind(&self) -> Option<Group> {
        let ordered = self.tick_events.keys().next_back().copied().unwrap_or_default();
        let least = self.archived.0.max(ordered - MOST_TICKS_BEHIND);
        let control = self.seals.values().any(|&sealed| sealed > ordered).then_some(Group::Control);
        control.or(self.seals.iter().find(|(_, sealed)| **sealed < least).map(|(&group, _)| group))
    }

    fn read_control(&mut self, snapshot: Option<&LogSnapshot>, entries: &[Entry]) {
        let mut state =
            snapshot.map(|snapshot| control::ControlState::restore(&snapshot.summary)).unwrap_or_default();
        state.cues.precedes_format_5 = self.precedes_format_5;
        for control_entry in entries.iter().map(control::ControlEntry::of) {
            state.apply(&control_entry);
            self.tick_events.extend(
                control_entry.tick_events.into_iter().map(|tick_events| (tick_events.tick, tick_events)),
            );
        }
        let Some(cluster_state) = &state.cluster_state else { return };
        state.leaving.iter().for_each(|&body| self.legacy.answered.open(body));
        self.lineage = cluster_state.lineage;
        (self.rules, self.kept, self.archived) =
            (cluster_state.rules, cluster_state.kept.tick, (cluster_state.archived, cluster_state.head));
        self.unsealed =
            Some(TickEvents { member_hashes: state.member_hashes.clone(), ..state.answered_calls() })
                .filter(|tick_events| !tick_events.calls.is_empty() || !tick_events.cues.is_empty());
        (self.residents, self.legacy.control) = (state.residents(), Some(state));
        let Residents { memos, last_body, .. } = &mut self.residents;
        self.unsealed.iter().for_each(|tick_events| memos.follow(tick_events, *last_body));
    }
}

/// The events of a tick in which nothing has happened since an earlier one.
fn quiet(earlier: &TickEvents, tick: Tick) -> TickEvents {
    TickEvents {
        tick,
        plan: earlier.plan,
        member_hashes: earlier.member_hashes.clone(),
        ..TickEvents::default()
    }
}

/// A generation that is about to open.
pub struct Genesis {
    pub lineage: Lineage,
    pub full_checkpoint: FullCheckpoint,
    /// Of its opening in the store.
    pub link: Link,
    /// Every body has a player, and every player a body.
    pub residents: Residents,
    pub legacy: Legacy,
}

impl Genesis {
    /// The state of its first tick, which carries on the chain of digests from `earlier`. No lot is empty.
    pub fn full_checkpoint(
        tick: Tick,
        earlier: Digest,
        venue: Venue,
        lots: Vec<Vec<Body>>,
    ) -> FullCheckpoint {
        let lots = Vec::from_iter((0..).map(LotId).zip(lots));
        let sums = |(lot, bodies): &(LotId, Vec<Body>)| {
            (*lot, MemberHash::of(bodies.iter().map(|body| body.id)), StateSum::of(bodies))
        };
        // The footprint maps are true because the tick events up to the horizon are sealed, and change nothing.
        let footprint = |(lot, bodies): &(LotId, Vec<Body>)| {
            Some((*lot, Bounds::around(bodies.iter().map(Body::place))?.grown(HORIZON as i32 * MAX_MOVE)))
        };
        let footprint_maps = vec![
            FootprintMap { footprints: lots.iter().filter_map(footprint).collect() };
            HORIZON as usize + 1
        ];
        let sums = Vec::from_iter(lots.iter().map(sums));
        let digest = earlier.then(tick, sums.iter().map(|&(.., sum)| sum).sum());
        let checkpoint = Checkpoint { tick, digest, venue, lots: sums, footprint_maps, show: None }.into();
        FullCheckpoint {
            checkpoint,
            lots: lots.into_iter().map(|(lot, bodies)| (lot, bodies.into())).collect(),
        }
    }

    /// What goes on the empty disk of every replica of a group.
    pub fn first_write(&self, layout: Layout, group: Group, now: Time) -> Write {
        self.write_after(&Answered::default(), layout, group, now)
    }

    /// Most of that for a shard, from the answers so far of a generation that still runs. No replica can start from it.
    pub fn write_ahead(ahead: &Answered, layout: Layout, shard: ShardId) -> Write {
        opening_write(Vec::new(), 0, ahead.ahead(layout, shard).iter().map(encode).collect())
    }

    /// The rest, for a disk that has been given [`Genesis::write_ahead`].
    pub fn write_after(&self, ahead: &Answered, layout: Layout, group: Group, now: Time) -> Write {
        let Group::Shard(shard) = group else {
            let (state, control_entry) = self.control(now);
            return opening_write(encode(&state), 0, vec![encode(&control_entry)]);
        };
        let Residents { players, last_body, .. } = &self.residents;
        let (tick, staying) = (self.full_checkpoint.checkpoint.tick, players.keys().copied());
        let (mut summary, batches) =
            self.legacy.answered.opening(ahead, (layout, shard), tick, staying, *last_body);
        let bodies = self.full_checkpoint.lots.iter().flat_map(|(_, bodies)| bodies.iter());
        summary.watch(bodies.filter(|it| it.intent().is_active() && layout.shard_of(it.id) == shard));
        opening_write(
            encode(&summary),
            ahead.entries_ahead(layout, shard),
            batches.iter().map(encode).collect(),
        )
    }

    fn control(&self, now: Time) -> (control::ControlState, control::ControlEntry) {
        let Genesis { lineage, ref full_checkpoint, link, ref residents, ref legacy } = *self;
        let kept = &full_checkpoint.checkpoint;
        let (tick, venue) = (kept.tick, kept.venue.clone());
        // Its first leader starts it afresh. Players who are back before that go by this one meanwhile.
        let schedule = Schedule { tick: tick.next(), starts: now };
        // The director replaces any of these nodes that does not turn up, and finds understudies.
        let by_lot = kept
            .lots
            .iter()
            .map(|(lot, ..)| LotAssignment { owner: NodeId(lot.0), understudies: Vec::new() });
        let assignment = Assignment { id: AssignmentId(1), by_lot: by_lot.collect() };
        let unchanged = TickEvents {
            member_hashes: kept.lots.iter().map(|&(_, member_hash, _)| member_hash).collect(),
            ..TickEvents::default()
        };
        let mut tick_events = Vec::from_iter(
            tick.next().through(tick + HORIZON).map(|tick| TickEvents { tick, ..unchanged.clone() }),
        );
        (tick_events[0].rules, tick_events[0].schedule) = (Some(RULES_VERSION), Some(schedule));
        (tick_events[0].assignment, tick_events[0].venue) = (Some(assignment.clone()), Some(venue));
        let beginning = Beginning { lineage, full_checkpoint, link, schedule, assignment };
        let earlier = legacy.control.as_ref().map(|state| control::ControlState::restore(&encode(state)));
        let state = control::ControlState::opening(beginning, residents.clone(), earlier);
        (
            state,
            control::ControlEntry {
                tick_events: tick_events.into_iter().map(Arc::new).collect(),
                ..Default::default()
            },
        )
    }
}

/// A log's first snapshot, and the committed entries that come after so many that it `has`.
fn opening_write(summary: Vec<u8>, has: usize, entries: Vec<Vec<u8>>) -> Write {
    let commit = (1 + has + entries.len()) as u64;
    let entries =
        (2 + has as u64..).zip(entries).map(|(index, it)| Entry { index, term: 1, data: it.into() });
    let terms = vec![LogEnd { term: 1, index: 1 }];
    Write {
        snapshot: Some(LogSnapshot { index: 1, term: 1, summary: summary.into(), terms }),
        entries: entries.collect(),
        hard_state: HardState::of_an_opening(commit),
        ..Write::default()
    }
}

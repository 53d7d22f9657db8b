//! Collects checkpoints from the lanes, syncs them, and gives them back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::assignment::LotAssignment;
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::finality::{CHECKPOINT_EVERY, Checkpoint, FullCheckpoint, LotHashes};
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{
    CheckpointPart, CheckpointSynced, ExactQuery, FetchCheckpointPart, OpeningDerived, Receipt,
    SyncCheckpoint,
};
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::{Address, Event, Layout, Outbox};
use quayside_wire::Time;
use quayside_world::{Body, Tick};

use super::{EarlierTicks, Job};

/// How many checkpoints are held in memory. One that is pushed out stays on disk.
pub(super) const MOST_SLOTS: usize = 7;
/// A checkpoint part is larger than the report that was sent with it, so it may come a little after the `SyncCheckpoint`.
const ASK_AFTER: Duration = Duration::from_millis(50);
const SAVE_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// When nobody has given the kept checkpoint after this many rounds of asking, the object store is tried too.
const ASKS_BEFORE_THE_STORE: usize = 10;
/// When nobody has given the latest after this many, it is computed again. That is longer than the next takes to be logged.
const ASKS_BEFORE_COMPUTING: usize = 25;
/// A director asks several times in this span for each checkpoint that it has not given up.
const WANTED_FOR: Duration = Duration::from_millis(300);
/// After an opening. Players have all come back by then.
const EARLIER_TICKS_KEPT_FOR: u64 = 60 * CHECKPOINT_EVERY;
const OPENING_DIFFERS: &str = "this archive computes another first state for this generation than `upgrade` or `restore` \
    did. If no tick is final, stop the cluster and run `quayside upgrade --anew` on another machine than that ran on. \
    Otherwise this archive's machine is at fault";

#[derive(Debug)]
pub(super) struct CheckpointStore {
    layout: Layout,
    id: ArchiveId,
    kept: Tick,
    /// The same, or a later one that most archives have not synced. Lanes start from it, so it is held too.
    latest: Tick,
    /// From where that may be computed again, if it is lost.
    origin: Origin,
    slots: BTreeMap<Tick, CheckpointSlot>,
    /// A counter by which the least recently used slot is found.
    uses: u64,
    /// One job at a time, so that a slow disk grows no queue.
    disk_busy: bool,
    disk_refuses: bool,
    history_checkpoint: Option<FullCheckpoint>,
    /// Those that lead to the opening at this tick, as the log has it.
    earlier: (Tick, EarlierTicks),
    next_wake: Time,
}

/// One tick's checkpoint parts. Once the checkpoint is known, it holds only those that match it.
#[derive(Debug, Default)]
struct CheckpointSlot {
    checkpoint: Option<Arc<Checkpoint>>,
    hashes: LotHashes,
    receipt: Option<Receipt>,
    lots: BTreeMap<LotId, Packed<Body>>,
    /// Whether the disk has been searched for it, in case it was stored before a restart.
    searched: bool,
    stored: bool,
    /// A director has asked for that. Each file stays until a later one is kept, which may be long.
    is_to_be_stored: bool,
    derived: Option<Derived>,
    /// When to ask again for what is missing, or to try the disk again.
    retry_at: Time,
    asked: usize,
    wanted_until: Time,
    last_use: u64,
}

#[derive(Debug)]
enum Origin {
    Unsought,
    Loading,
    /// The last on the disk, which may be far later than the kept one. Nothing vouches for it, so it is tried only once.
    Loaded(FullCheckpoint),
    Kept,
}

/// What this archive has computed a generation's first checkpoint to be.
#[derive(Debug)]
enum Derived {
    /// Nobody gets these bodies until another archive says the same, as this may be the very machine that opened it.
    AsLogged(Vec<(LotId, Packed<Body>)>),
    Otherwise,
}

impl CheckpointStore {
    pub fn new(layout: Layout, id: ArchiveId) -> CheckpointStore {
        let slots = BTreeMap::new();
        CheckpointStore {
            layout,
            id,
            kept: Tick::OPENING,
            latest: Tick::OPENING,
            origin: Origin::Unsought,
            slots,
            uses: 0,
            disk_busy: false,
            disk_refuses: false,
            history_checkpoint: None,
            earlier: Default::default(),
            next_wake: Time::NEVER,
        }
    }

    pub fn put_part(&mut self, CheckpointPart { tick, lot, bodies }: CheckpointPart) {
        if tick >= self.kept {
            self.slot(tick).put(lot, bodies);
            self.make_room();
        }
    }

    pub fn sync(
        &mut self,
        now: Time,
        from: Address,
        SyncCheckpoint { checkpoint, hashes, receipt }: SyncCheckpoint,
        out: &mut Outbox<Job>,
    ) {
        let tick = checkpoint.tick;
        if self.slots.get(&tick).is_some_and(|slot| slot.stored) {
            out.send(from, CheckpointSynced { tick });
        } else if tick >= self.kept {
            let slot = self.slot(tick);
            slot.set_checkpoint(now, checkpoint, hashes);
            (slot.wanted_until, slot.receipt, slot.is_to_be_stored) = (now + WANTED_FOR, receipt, true);
            self.make_room();
        }
    }

    pub fn fetch_part(
        &self,
        from: Address,
        FetchCheckpointPart { tick, lot }: FetchCheckpointPart,
        out: &mut Outbox<Job>,
    ) {
        if let Some(bodies) = self.slots.get(&tick).and_then(|slot| slot.bodies(lot)) {
            out.send(from, CheckpointPart { tick, lot, bodies });
        } else if let (
            Address::Archive(_),
            Some(CheckpointSlot { derived: Some(Derived::AsLogged(_)), .. }),
        ) = (from, self.slots.get(&tick))
        {
            out.send(from, OpeningDerived { tick });
        }
    }

    /// It is silent while it may yet come to have them.
    pub fn tell_of_earlier_ticks(&self, gate: Address, query: ExactQuery, out: &mut Outbox<Job>) {
        if self.earlier.0 > Tick::OPENING || !self.is_loading() {
            out.send(gate, self.earlier.1.answer(query));
        }
    }

    pub fn derived(
        &mut self,
        FullCheckpoint { checkpoint: ours, lots }: FullCheckpoint,
        earlier: EarlierTicks,
        out: &mut Outbox<Job>,
    ) {
        self.disk_busy = false;
        let Some(CheckpointSlot { checkpoint: Some(logged), hashes, derived, .. }) =
            self.slots.get_mut(&ours.tick)
        else {
            return;
        };
        if (ours.digest, &ours.lots) == (logged.digest, &logged.lots)
            && lots.iter().all(|(lot, bodies)| logged.has(hashes, *lot, bodies))
        {
            (*derived, self.earlier) = (Some(Derived::AsLogged(lots)), (ours.tick, earlier));
        } else {
            *derived = Some(Derived::Otherwise);
            out.note(Event::Alarm { tick: ours.tick, what: OPENING_DIFFERS.into() });
        }
        if self.layout.archives == 1 {
            self.confirm_opening(ours.tick);
        }
    }

    /// Another archive has computed the generation's first checkpoint as the log has it.
    pub fn confirm_opening(&mut self, tick: Tick) {
        if let Some(slot) = self.slots.get_mut(&tick)
            && let Some(Derived::AsLogged(lots)) = &mut slot.derived
        {
            std::mem::take(lots).into_iter().for_each(|(lot, bodies)| slot.put(lot, bodies));
        }
    }

    /// Whether it can neither serve the kept checkpoint yet, nor has found it to be wrong.
    pub fn is_loading(&self) -> bool {
        let kept = self.slots.get(&self.kept).filter(|it| it.checkpoint.is_some());
        kept.is_none_or(|it| it.missing().next().is_some() && !matches!(it.derived, Some(Derived::Otherwise)))
    }

    /// A logged checkpoint with its bodies, once they are all here.
    pub fn whole(&self, kept: &Arc<Checkpoint>) -> Option<FullCheckpoint> {
        let lot = |&(lot, ..): &(LotId, _, _)| Some((lot, self.slots.get(&kept.tick)?.bodies(lot)?));
        Some(FullCheckpoint {
            checkpoint: kept.clone(),
            lots: kept.lots.iter().map(lot).collect::<Option<_>>()?,
        })
    }

    /// Whether neither the lanes nor the other archives have the bodies of the latest checkpoint, which no disk need have.
    pub fn is_latest_lost(&self) -> bool {
        let latest = self.slots.get(&self.latest).filter(|_| self.latest > self.kept);
        latest.is_some_and(|slot| slot.asked > ASKS_BEFORE_COMPUTING && slot.missing().next().is_some())
    }

    /// An earlier one from which to compute it, once that has been read.
    pub fn take_origin(&mut self, kept: &Arc<Checkpoint>, out: &mut Outbox<Job>) -> Option<FullCheckpoint> {
        match std::mem::replace(&mut self.origin, Origin::Kept) {
            Origin::Unsought if !self.disk_busy => {
                (self.origin, self.disk_busy) = (Origin::Loading, true);
                out.begin(Job::LoadLast(self.latest));
            }
            waiting @ (Origin::Unsought | Origin::Loading) => self.origin = waiting,
            Origin::Loaded(last) if last.checkpoint.tick > kept.tick => return Some(last),
            Origin::Loaded(_) | Origin::Kept => return self.whole(kept),
        }
        None
    }

    pub fn loaded_last(&mut self, full_checkpoint: Option<FullCheckpoint>) {
        (self.origin, self.disk_busy) = (full_checkpoint.map_or(Origin::Kept, Origin::Loaded), false);
    }

    pub fn saved(&mut self, now: Time, tick: Tick, synced: bool, out: &mut Outbox<Job>) {
        if std::mem::replace(&mut self.disk_refuses, !synced) == synced {
            out.note(Event::DiskRefuses(!synced));
        }
        self.disk_busy = false;
        if let Some(slot) = self.slots.get_mut(&tick) {
            // The slot may have been evicted and made again during the save. It must then be filled again, or it
            // could not serve its bodies.
            slot.stored = synced && slot.checkpoint.is_some() && slot.missing().next().is_none();
            slot.retry_at = now + SAVE_AGAIN_AFTER;
        }
        if synced {
            self.layout.directors().for_each(|director| out.send(director, CheckpointSynced { tick }));
        }
    }

    /// Takes in what was read from the disk. It is checked like bodies from a lane, and is synced again before it
    /// counts.
    pub fn loaded(&mut self, tick: Tick, full_checkpoint: Option<FullCheckpoint>) {
        self.disk_busy = false;
        let Some(slot) = self.slots.get_mut(&tick) else { return };
        for (lot, bodies) in full_checkpoint.into_iter().flat_map(|full_checkpoint| full_checkpoint.lots) {
            slot.put(lot, bodies);
        }
    }

    pub fn wake(
        &mut self,
        now: Time,
        cluster_state: Option<&ClusterState>,
        receipt: Option<Receipt>,
        out: &mut Outbox<Job>,
    ) {
        if let Some(cluster_state) = cluster_state.filter(|cluster_state| cluster_state.kept.tick > self.kept)
        {
            self.move_on(now, cluster_state.kept.clone(), cluster_state.kept_hashes.clone(), out);
            let slot = self.slots.entry(self.kept).or_default();
            (slot.receipt, slot.is_to_be_stored) = (receipt, true);
        }
        if let Some(cluster_state) = cluster_state.filter(|it| it.latest().tick > self.latest) {
            let (latest, hashes) = (cluster_state.latest().clone(), cluster_state.latest_hashes().clone());
            (self.latest, self.origin) = (latest.tick, Origin::Unsought);
            self.slot(self.latest).set_checkpoint(now, latest, hashes);
            self.make_room();
        }
        self.next_wake = Time::NEVER;
        let unfinished = self.slots.iter().filter(|(_, slot)| slot.checkpoint.is_some() && !slot.stored);
        let unfinished = unfinished.filter(|&(&tick, slot)| {
            slot.is_to_be_stored || (tick == self.latest && slot.missing().next().is_some())
        });
        // The oldest that is still wanted has the disk first. Every archive thus makes the same choice.
        let is_given_up = |tick, slot: &CheckpointSlot| tick != self.kept && slot.wanted_until < now;
        let mut ticks = Vec::from_iter(unfinished.map(|(&tick, slot)| (is_given_up(tick, slot), tick)));
        ticks.retain(|&(_, tick)| tick >= self.kept);
        ticks.sort_unstable();
        for (_, tick) in ticks {
            self.advance(now, tick, cluster_state, out);
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next_wake
    }

    pub fn take_history_checkpoint(&mut self) -> Option<FullCheckpoint> {
        self.history_checkpoint.take()
    }

    fn move_on(&mut self, now: Time, kept: Arc<Checkpoint>, hashes: LotHashes, out: &mut Outbox<Job>) {
        self.kept = kept.tick;
        if self.kept > self.earlier.0 + EARLIER_TICKS_KEPT_FOR {
            self.earlier.1 = EarlierTicks::default();
        }
        // The one before stays in memory for a node whose cluster state is a moment older than ours.
        self.slots = self.slots.split_off(&(kept.tick - CHECKPOINT_EVERY));
        self.slots.entry(kept.tick).or_default().set_checkpoint(now, kept, hashes);
        self.make_room();
        out.begin(Job::DiscardBefore(self.kept));
    }

    fn slot(&mut self, tick: Tick) -> &mut CheckpointSlot {
        self.uses += 1;
        let slot = self.slots.entry(tick).or_default();
        slot.last_use = self.uses;
        slot
    }

    /// Evicts the least recently used slots, and not the earliest ticks. A cluster that replays a long stretch needs
    /// its early checkpoints kept, and not the later ones that it had reached before.
    fn make_room(&mut self) {
        while self.slots.len() > MOST_SLOTS {
            let others = self.slots.iter().filter(|&(&tick, _)| tick != self.kept && tick != self.latest);
            let least_used = others.min_by_key(|(_, slot)| slot.last_use).map(|(&tick, _)| tick);
            self.slots.remove(&least_used.expect("only two slots must stay"));
        }
    }

    /// Takes the next step toward having a checkpoint on disk.
    fn advance(
        &mut self,
        now: Time,
        tick: Tick,
        cluster_state: Option<&ClusterState>,
        out: &mut Outbox<Job>,
    ) {
        let slot = self.slots.get_mut(&tick).expect("it has a slot");
        let missing = Vec::from_iter(slot.missing());
        if missing.is_empty() {
            if now >= slot.retry_at && !self.disk_busy {
                let full_checkpoint = slot.full_checkpoint();
                if tick.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) {
                    self.history_checkpoint = Some(full_checkpoint.clone());
                }
                self.disk_busy = true;
                out.begin(Job::Save(full_checkpoint, slot.receipt));
            }
        } else if !slot.searched && !self.disk_busy {
            (slot.searched, self.disk_busy) = (true, true);
            out.begin(Job::Load(tick));
        } else if now >= slot.retry_at {
            let peers = self.layout.archives().filter(|&peer| peer != Address::Archive(self.id));
            for lot in missing {
                let nodes = cluster_state
                    .and_then(|cluster_state| cluster_state.assignment.of(lot))
                    .into_iter()
                    .flat_map(LotAssignment::nodes);
                let holders = Vec::from_iter(peers.clone().chain(nodes.map(Address::Sim)));
                if let Some(turn) = slot.asked.checked_rem(holders.len()) {
                    out.send(holders[turn], FetchCheckpointPart { tick, lot });
                }
            }
            slot.asked += 1;
            if tick == self.kept
                && slot.asked > ASKS_BEFORE_THE_STORE
                && slot.derived.is_none()
                && !self.disk_busy
            {
                self.disk_busy = true;
                out.begin(Job::Rebuild(slot.checkpoint.clone().expect("its checkpoint is known")));
            }
            slot.retry_at = now + ASK_AFTER;
        }
        if now < slot.retry_at {
            self.next_wake = self.next_wake.min(slot.retry_at);
        }
    }
}

impl CheckpointSlot {
    fn set_checkpoint(&mut self, now: Time, checkpoint: Arc<Checkpoint>, hashes: LotHashes) {
        if self.checkpoint.is_none() {
            self.lots.retain(|&lot, bodies| checkpoint.has(&hashes, lot, bodies));
            (self.checkpoint, self.hashes) = (Some(checkpoint), hashes);
            self.retry_at = if self.missing().next().is_some() { now + ASK_AFTER } else { now };
        }
    }

    fn put(&mut self, lot: LotId, bodies: Packed<Body>) {
        let wanted = |checkpoint: &Arc<Checkpoint>| checkpoint.has(&self.hashes, lot, &bodies);
        if !self.lots.contains_key(&lot) && self.checkpoint.as_ref().is_none_or(wanted) {
            self.lots.insert(lot, bodies);
            if self.missing().next().is_none() {
                self.retry_at = Time::default();
            }
        }
    }

    fn bodies(&self, lot: LotId) -> Option<Packed<Body>> {
        let is_empty = |checkpoint: &Arc<Checkpoint>| checkpoint.lots.iter().all(|&(other, ..)| other != lot);
        self.lots
            .get(&lot)
            .cloned()
            .or_else(|| self.checkpoint.as_ref().is_some_and(is_empty).then(Packed::default))
    }

    fn missing(&self) -> impl Iterator<Item = LotId> {
        let wanted = self.checkpoint.iter().flat_map(|checkpoint| &checkpoint.lots);
        wanted.map(|&(lot, ..)| lot).filter(|lot| !self.lots.contains_key(lot))
    }

    fn full_checkpoint(&self) -> FullCheckpoint {
        let checkpoint = self.checkpoint.clone().expect("only a slot with a checkpoint is complete");
        FullCheckpoint {
            checkpoint,
            lots: self.lots.iter().map(|(&lot, bodies)| (lot, bodies.clone())).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::finality::LotHash;
    use quayside_world::{BodyId, MemberHash, Place, StateSum, Venue};

    use super::*;

    /// Sums are blind to order, so this is the simplest forgery. Lanes would refuse it, and be left with nothing.
    #[test]
    fn an_archive_does_not_take_forged_bodies_from_another_before_or_after_it_knows_the_checkpoint() {
        let (lot, truth) = (LotId(0), [1, 2].map(|id| Body::arrive(BodyId(id), Place::default())));
        let lots = vec![(lot, MemberHash::of([1, 2].map(BodyId)), StateSum::of(&truth))];
        let checkpoint = Arc::new(Checkpoint { lots, ..Checkpoint::opening(Venue::plaza()) });
        let (mut slot, forged) = (CheckpointSlot::default(), Packed::from(vec![truth[1], truth[0]]));
        slot.put(lot, forged.clone());
        slot.set_checkpoint(Time(0), checkpoint, [(lot, LotHash::of(&truth))].into_iter().collect());
        slot.put(lot, forged);
        slot.put(lot, truth.to_vec().into());
        assert_eq!(slot.bodies(lot).as_deref(), Some(&truth[..]));
    }
}

//! Has a majority of the archives sync each checkpoint, and then proposes it to the log as kept. While they are away or
//! slow it has each logged all the same, so that no recovery has further to go for that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::finality::{CHECKPOINT_EVERY, Checkpoint, LotHashes};
use quayside_cluster::protocol::message::{Confirmation, Fingerprint, Subject, SyncCheckpoint};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_wire::Time;
use quayside_world::Tick;

use super::tally::Tally;

/// How often a request or a proposal is repeated.
const AGAIN: Duration = Duration::from_millis(100);
/// If the archives' disks are so slow that this many checkpoints are under way, one is given up.
const MOST_PENDING: usize = 4;
/// This many of the oldest are not given up. Archives save the oldest first, and a majority must finish the same one.
const HELD: usize = 2;
/// The oldest is given up after all once it is this old, since perhaps nobody has its bodies any more.
const HELD_FOR_TICKS: u64 = 120 * CHECKPOINT_EVERY;
/// Each time that happens the limit doubles, up to this many times, in case the disks are simply slower still.
const MOST_DOUBLINGS: u32 = 3;
/// An archive can delete no checkpoint until a later one is kept. So once it has stored this many in vain, it is asked
/// only for those that are held, or that another has stored.
const MOST_IN_VAIN: usize = 6;
/// And this often for the newest, since the others may be waiting for it in the same way.
const TRY_ALL_EVERY: Duration = Duration::from_secs(60);
/// Checkpoints are logged without waiting for the archives once the kept one is this old.
const UNSYNCED_AFTER_TICKS: u64 = 3 * CHECKPOINT_EVERY;
/// It can confirm any checkpoint that another director may still hold.
const MOST_FINGERPRINTS: usize =
    ((HELD_FOR_TICKS << MOST_DOUBLINGS) / CHECKPOINT_EVERY) as usize + MOST_PENDING;

#[derive(Default)]
pub struct Checkpointer {
    /// Of the checkpoints that it has worked out since the kept one.
    fingerprints: BTreeMap<Tick, Fingerprint>,
    pending: VecDeque<(Arc<Checkpoint>, LotHashes, BTreeSet<ArchiveId>)>,
    again: Time,
    /// How often the limit has doubled since the archives last kept up.
    doublings: u32,
    /// The first that each archive has stored beyond the kept one.
    unkept: BTreeMap<ArchiveId, BTreeSet<Tick>>,
    /// The one for which every archive is asked, and when to choose the next.
    trial: (Tick, Time),
}

impl Checkpointer {
    pub fn add(&mut self, checkpoint: Arc<Checkpoint>, hashes: LotHashes) {
        let checkpoint = Arc::new(checkpoint.on(&Default::default()));
        self.fingerprints.insert(checkpoint.tick, Fingerprint::of_checkpoint(&checkpoint, &hashes));
        if self.fingerprints.len() > MOST_FINGERPRINTS {
            self.fingerprints.pop_first();
        }
        if self.pending.len() == MOST_PENDING {
            let is_stale =
                self.pending[0].0.tick.0.abs_diff(checkpoint.tick.0) > HELD_FOR_TICKS << self.doublings;
            self.doublings = MOST_DOUBLINGS.min(self.doublings + u32::from(is_stale));
            self.pending.remove(if is_stale { 0 } else { HELD });
        }
        self.pending.push_back((checkpoint, hashes, BTreeSet::new()));
        self.again = Time::default();
    }

    /// What this director has worked out for a checkpoint that another proposes.
    pub fn confirm(&self, subject: Subject, tally: Option<&Tally>) -> Confirmation {
        let fingerprint = self.fingerprints.get(&subject.tick).zip(tally).map(|(checkpoint, tally)| {
            let announced = tally.announced_from(subject.tick.next() - subject.digests);
            let digests = announced.take_while(|said| said.tick <= subject.tick).map(|said| said.digest);
            checkpoint.with_digests(&Vec::from_iter(digests))
        });
        Confirmation { subject, fingerprint }
    }

    pub fn forget_through(&mut self, kept: Tick) {
        while let Some(oldest) = self.fingerprints.first_entry().filter(|it| *it.key() <= kept) {
            oldest.remove();
        }
        self.pending.retain(|(checkpoint, ..)| checkpoint.tick > kept);
        self.unkept.values_mut().for_each(|ticks| ticks.retain(|&tick| tick > kept));
        if self.pending.is_empty() {
            self.doublings = 0;
        }
    }

    pub fn stored(&mut self, archive: ArchiveId, tick: Tick, layout: Layout) {
        let unkept = self.unkept.entry(archive).or_default();
        unkept.extend((unkept.len() < MOST_IN_VAIN).then_some(tick));
        let Some((.., holders)) = self.pending.iter_mut().find(|(checkpoint, ..)| checkpoint.tick == tick)
        else {
            return;
        };
        if holders.insert(archive) && holders.len() == majority(layout) {
            self.again = Time::default();
        }
    }

    /// The leading director does this. The others hold their checkpoints in case it fails to.
    pub fn wake<Job>(
        &mut self,
        now: Time,
        tally: &Tally,
        control: &ControlClient,
        layout: Layout,
        out: &mut Outbox<Job>,
    ) {
        let Some(cluster_state) = control.cluster_state().filter(|_| now >= self.again) else { return };
        let (kept, latest) = (cluster_state.kept.tick, cluster_state.latest().tick);
        let digests_through = |tick| {
            let since = tally.announced_from(latest.next()).take_while(|said| said.tick <= tick);
            since.map(|said| said.digest).collect()
        };
        self.again = now + AGAIN;
        self.forget_through(kept);
        if let Some((newest, ..)) = self.pending.back().filter(|_| now >= self.trial.1) {
            // By the clock, so that all directors choose the same.
            let every = TRY_ALL_EVERY.as_micros() as u64;
            self.trial = (newest.tick, Time((now.0 + 1).next_multiple_of(every)));
        }
        if let Some((newest, hashes, _)) = self.pending.back()
            && newest.tick >= latest.next().max(kept + UNSYNCED_AFTER_TICKS)
        {
            let (checkpoint, digests) = (newest.clone(), digests_through(newest.tick));
            control.propose(Proposal::Unsynced { checkpoint, digests, hashes: hashes.clone() }, out);
        }
        for (place, (checkpoint, hashes, holders)) in self.pending.iter().enumerate().rev() {
            let checkpoint = checkpoint.clone();
            if holders.len() >= majority(layout) {
                let digests = digests_through(checkpoint.tick);
                return control.propose(Proposal::Kept { checkpoint, digests, hashes: hashes.clone() }, out);
            }
            let asks_all = place < HELD || !holders.is_empty() || checkpoint.tick == self.trial.0;
            let has_room = |archive| self.unkept.get(&archive).is_none_or(|it| it.len() < MOST_IN_VAIN);
            let lacking = (0..layout.archives).map(ArchiveId).filter(|archive| !holders.contains(archive));
            for archive in lacking.filter(|&archive| asks_all || has_room(archive)) {
                out.send(
                    Address::Archive(archive),
                    SyncCheckpoint {
                        checkpoint: checkpoint.clone(),
                        hashes: hashes.clone(),
                        receipt: control.receipt(),
                    },
                );
            }
        }
    }
}

fn majority(layout: Layout) -> usize {
    usize::from(layout.archives) / 2 + 1
}

#[cfg(test)]
mod tests {
    use quayside_archive::{Archive, Done, Job};
    use quayside_cluster::protocol::address::{DirectorId, NodeId};
    use quayside_cluster::protocol::control::ClusterState;
    use quayside_cluster::protocol::ids::LotId;
    use quayside_cluster::protocol::message::{CheckpointPart, ControlUpdate};
    use quayside_cluster::{Message, Part};
    use quayside_wire::Schedule;
    use quayside_world::{Body, BodyId, MemberHash, Place, StateSum, Venue};

    use super::*;

    const LAYOUT: Layout = Layout { shards: 1, replicas: 3, directors: 1, archives: 3 };
    const DIRECTOR: Address = Address::Director(DirectorId(0));

    /// The most seconds that the kept checkpoint is ever old in a show of `seconds`, if each archive takes so many
    /// milliseconds to sync one.
    fn worst_age_of_kept(seconds: u64, save_ms: [u64; 3]) -> u64 {
        play(seconds, save_ms, |_, _| true).worst_age
    }

    #[derive(Debug, Default)]
    struct Outcome {
        worst_age: u64,
        last_age: u64,
        /// On any one disk at once.
        most_files: usize,
    }

    /// `is_up` says whether an archive runs in a second of the show.
    fn play(seconds: u64, save_ms: [u64; 3], is_up: impl Fn(u8, u64) -> bool) -> Outcome {
        let opening = Checkpoint::opening(Venue::plaza());
        let mut cluster_state = ClusterState {
            lineage: Default::default(),
            head: Default::default(),
            version: 1,
            rules: 1,
            schedule: Schedule { tick: Tick::OPENING, starts: Time(0) },
            venue: Venue::plaza().into(),
            assignment: Default::default(),
            director: DirectorId(0),
            kept: opening.clone().into(),
            kept_hashes: Default::default(),
            unsynced: None,
            archived: Tick::OPENING,
            overloaded: false,
            closed: false,
            airing: Default::default(),
            admission: Default::default(),
        };
        let (mut checkpointer, tally, mut control) =
            (Checkpointer::default(), Tally::start(&opening), ControlClient::new(LAYOUT, 0));
        let mut archives =
            [0, 1, 2].map(|id| (Archive::new(LAYOUT, ArchiveId(id), Default::default()), None));
        let bodies = [Body::arrive(BodyId(1), Place::default())];
        let lots = vec![(LotId(0), MemberHash::of([BodyId(1)]), StateSum::of(&bodies))];
        let (mut outcome, mut disks) = (Outcome::default(), [(); 3].map(|()| BTreeSet::new()));
        for ms in (10..=1000 * seconds).step_by(10) {
            let now = Time(1000 * ms);
            let control_update = ControlUpdate {
                terrain: Some(Default::default()),
                version: cluster_state.version,
                cluster_state: Some(cluster_state.clone().into()),
                ..ControlUpdate::default()
            };
            control.hear(control.leader(), control_update.clone());
            let mut to_all: Vec<Message> = vec![control_update.into()];
            if ms % 1000 == 0 {
                let tick = Tick(ms / 1000 * CHECKPOINT_EVERY);
                to_all.push(CheckpointPart { tick, lot: LotId(0), bodies: bodies.to_vec().into() }.into());
                checkpointer.add(
                    Checkpoint { tick, lots: lots.clone(), ..opening.clone() }.into(),
                    LotHashes::default(),
                );
            }
            let mut said = Outbox::<()>::default();
            checkpointer.wake(now, &tally, &control, LAYOUT, &mut said);
            for (id, (archive, saving)) in (0..).map(ArchiveId).zip(&mut archives) {
                if !is_up(id.0, ms / 1000) {
                    continue;
                }
                let (mut out, disk) = (Outbox::default(), &mut disks[usize::from(id.0)]);
                to_all
                    .iter()
                    .for_each(|it| archive.handle(now, Address::Sim(NodeId(0)), it.clone(), &mut out));
                for (_, keep) in said.messages.iter().filter(|(to, _)| *to == Address::Archive(id)) {
                    archive.handle(now, DIRECTOR, keep.clone(), &mut out);
                }
                if let Some((_, tick)) = saving.take_if(|(ends, _)| *ends <= ms) {
                    disk.insert(tick);
                    outcome.most_files = outcome.most_files.max(disk.len());
                    archive.finish(now, Done::Saved { tick, synced: true }, &mut out);
                }
                archive.wake(now, &mut out);
                for job in out.jobs {
                    match job {
                        Job::Save(full_checkpoint, _) => {
                            *saving = Some((ms + save_ms[usize::from(id.0)], full_checkpoint.checkpoint.tick))
                        }
                        Job::Load(tick) => {
                            archive.finish(now, Done::Loaded(tick, None), &mut Outbox::default())
                        }
                        Job::Rebuild(kept) => {
                            archive.finish(now, Done::Loaded(kept.tick, None), &mut Outbox::default())
                        }
                        Job::DiscardBefore(tick) => disk.retain(|&it| it >= tick),
                        _ => {}
                    }
                }
                for (_, message) in out.messages {
                    if let Message::CheckpointSynced(stored) = message {
                        checkpointer.stored(id, stored.tick, LAYOUT);
                    }
                }
            }
            if let Some((_, Message::Proposal(Proposal::Kept { checkpoint, .. }))) = said.messages.pop() {
                (cluster_state.kept, cluster_state.version) = (checkpoint, cluster_state.version + 1);
            }
            outcome.last_age = ms / 1000 - cluster_state.kept.tick.0 / CHECKPOINT_EVERY;
            outcome.worst_age = outcome.worst_age.max(outcome.last_age);
        }
        outcome
    }

    /// Bug 184. It can delete none of them, as a director may yet count on any.
    #[test]
    fn an_archive_that_is_left_alone_does_not_fill_its_disk_and_keeps_one_as_soon_as_another_is_back() {
        for away_for in [30, 1190] {
            let outcome =
                play(away_for + 13, [50; 3], |id, at| id == 0 || at < 10 || id == 1 && at >= away_for + 10);
            assert!(outcome.most_files <= 12 + away_for as usize / 45, "{outcome:?}");
            assert!(outcome.last_age <= 1, "{outcome:?}");
        }
    }

    #[test]
    fn two_that_were_each_left_alone_keep_one_within_a_minute() {
        let outcome =
            play(400, [50; 3], |id, at| id == 0 && !(150..335).contains(&at) || id == 1 && at >= 150);
        assert!(outcome.last_age <= 1, "{outcome:?}");
    }

    #[test]
    fn checkpoints_are_kept_however_slow_and_unlike_the_disks_are() {
        const DEAD: u64 = 1_000_000;
        assert_eq!(worst_age_of_kept(300, [900; 3]), 1);
        let alike = [1100, 1500, 2000, 5000, 20_000].map(|ms| [ms; 3]);
        for save_ms in alike.into_iter().chain([[50, 3100, DEAD], [2300, 7100, DEAD], [3100, 4300, 5900]]) {
            let (age, majority_ms) = (worst_age_of_kept(300, save_ms), save_ms[1]);
            assert!(age <= 3 + 3 * majority_ms.div_ceil(1000), "{age} s old with disks of {save_ms:?} ms");
        }
    }

    #[test]
    fn disks_that_take_minutes_keep_one_before_the_venue_would_wait() {
        for save_ms in [[70_000; 3], [50, 150_000, 2_000_000]] {
            let age = worst_age_of_kept(1500, save_ms);
            assert!(age < 20 * 60, "{age} s old with disks of {save_ms:?} ms");
        }
    }
}

//! What outlasts a process. A job takes effect only when it ends, so a crash drops all that is not synced.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_archive::{Done, Job, Replayer, Shipping, StoreSearch, Upload};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::message::Receipt;
use quayside_log::MemoryDisk;
use quayside_world::{Body, Tick};

#[derive(Clone, Default)]
pub struct Disk {
    pub log: MemoryDisk,
    /// A fault has at some time made it lose what was synced.
    pub damaged: bool,
    full_checkpoints: BTreeMap<Tick, FullCheckpoint>,
    discarded_before: Tick,
    /// That of the last to be saved.
    receipt: Option<Receipt>,
    pub mark: Option<Receipt>,
}

/// The object store.
#[derive(Default)]
pub struct Store {
    pub away: bool,
    /// In the order in which they arrived.
    pub uploads: Vec<Arc<Upload>>,
    /// Of the latest generation, unless that is the first.
    pub opening: Option<FullCheckpoint>,
}

impl Store {
    /// From the generation's opening, as no show here is long.
    fn rebuild(&self, checkpoint: Arc<Checkpoint>) -> Option<FullCheckpoint> {
        let tick_logs = self.uploads.iter().filter(|_| !self.away).flat_map(|upload| &upload.tick_logs);
        let tick_logs = BTreeMap::from_iter(tick_logs.map(|tick_log| (tick_log.tick_events.tick, tick_log)));
        let first = || {
            let opening = Checkpoint::opening(tick_logs.get(&Tick(1))?.tick_events.venue.clone()?);
            Some(FullCheckpoint { checkpoint: opening.into(), lots: Vec::new() })
        };
        let opening = self.opening.clone().or_else(first).filter(|_| !self.away)?;
        let mut replayer = Replayer::new(&opening);
        for tick in opening.checkpoint.tick.next().through(checkpoint.tick) {
            let tick_log = tick_logs.get(&tick)?;
            let mut inputs = Vec::from_iter(tick_log.inputs.iter().flat_map(|inputs| inputs.iter().copied()));
            inputs.sort();
            replayer.step(&tick_log.tick_events, &inputs).expect("this machine runs rules");
        }
        Some(FullCheckpoint { checkpoint, lots: replayer.lots() })
    }
}

impl Disk {
    pub fn set_full(&mut self, full: bool) {
        self.log.full = full;
    }

    pub fn is_full(&self) -> bool {
        self.log.full
    }

    /// A log's checksums give it away, and it is set aside. Each checkpoint gets two bodies mixed up.
    pub fn corrupt(&mut self) {
        self.log = MemoryDisk::default();
        for (_, bodies) in
            self.full_checkpoints.values_mut().flat_map(|full_checkpoint| &mut full_checkpoint.lots)
        {
            let mut damaged = bodies.to_vec();
            if let [first, .., last] = &mut damaged[..] {
                *first = Body::arrive(first.id, last.place());
            }
            *bodies = damaged.into();
        }
    }

    /// How many entries of the log, and how many checkpoints.
    pub fn holds(&self) -> (usize, usize) {
        (self.log.entries().len(), self.full_checkpoints.len())
    }

    pub fn checkpoint(&self, tick: Tick) -> Option<&FullCheckpoint> {
        self.full_checkpoints.get(&tick)
    }

    pub fn stock(&mut self, opening: &FullCheckpoint) {
        self.full_checkpoints.insert(opening.checkpoint.tick, opening.clone());
    }

    /// Whether it has this checkpoint, or is done with that tick.
    pub fn covers(&self, checkpoint: Tick) -> bool {
        checkpoint < self.discarded_before || self.full_checkpoints.contains_key(&checkpoint)
    }

    /// `on_the_way` is the upload that this archive has started to send.
    pub fn archive(&mut self, job: Job, on_the_way: &mut Option<Arc<Upload>>, store: &mut Store) -> Done {
        match job {
            Job::Save(full_checkpoint, receipt) => {
                let (tick, synced) = (full_checkpoint.checkpoint.tick, !self.is_full());
                self.full_checkpoints.extend(synced.then_some((tick, full_checkpoint)));
                self.receipt = if synced { receipt } else { self.receipt };
                Done::Saved { tick, synced }
            }
            Job::Load(tick) => Done::Loaded(tick, self.full_checkpoints.get(&tick).cloned()),
            Job::LoadLast(tick) => {
                Done::LoadedLast(self.full_checkpoints.range(..=tick).next_back().map(|it| it.1.clone()))
            }
            Job::Rebuild(checkpoint) => Done::Loaded(checkpoint.tick, store.rebuild(checkpoint)),
            Job::DiscardBefore(tick) => {
                self.full_checkpoints = self.full_checkpoints.split_off(&tick);
                self.discarded_before = self.discarded_before.max(tick);
                Done::Discarded
            }
            Job::Ship(upload) => {
                *on_the_way = Some(upload);
                Done::Shipping(Shipping::UnderWay)
            }
            Job::StoreCalls(_) => Done::CallsPassedOn,
            Job::Tend(_) | Job::TrackTending => unreachable!("all archives reach one store"),
            Job::Outbox(_) => unreachable!("no archive is given an outbox"),
            Job::SeekHistory => Done::HistorySought((!store.away).then_some(!store.uploads.is_empty())),
            Job::SaveMark(mark) => {
                let synced = Some(mark).filter(|_| !self.is_full());
                self.mark = synced.or(self.mark);
                Done::MarkSaved(synced)
            }
            Job::NoteFork(_) => Done::ForkNoted(None),
            Job::SeekReceipts => {
                let found = StoreSearch::Found(store.uploads.last().and_then(|upload| upload.receipt));
                Done::ReceiptsSought {
                    on_disk: self.receipt,
                    in_store: if store.away { StoreSearch::Failed } else { found },
                }
            }
            Job::Track => Done::Shipping(match on_the_way.take().filter(|_| !store.away) {
                Some(upload) => {
                    store.uploads.push(upload);
                    Shipping::Arrived {
                        head: Default::default(),
                        segments: Vec::new(),
                        hole: None,
                        fork: None,
                    }
                }
                None => Shipping::Failed,
            }),
        }
    }
}

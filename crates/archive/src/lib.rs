//! An archive keeps two things: the latest checkpoints, on its own disk, for lanes to start from; and the
//! venue's history, in the object store, so that the live log can stay short. Where sim nodes are on few
//! machines, it also checks their results.

pub mod broadcast;
mod checkpoint_store;
mod copies;
mod earlier_ticks;
mod history_checkpoint;
mod history_writer;
mod latest_calls;
mod mark;
mod outboxes;
mod receipts;
mod replayer;
mod strips;
#[cfg(test)]
mod tests;
mod tuner;
mod verifier;

use std::sync::Arc;

use bytes::Bytes;
use checkpoint_store::CheckpointStore;
use copies::Copies;
pub use copies::{Freshness, Tend, Tended, Unbroken};
pub use earlier_ticks::EarlierTicks;
use history_writer::HistoryWriter;
pub use history_writer::MOST_SEGMENTS;
pub use latest_calls::LatestCalls;
use mark::KeptMark;
use outboxes::Outboxes;
pub use outboxes::{Completion, OutboxDone, OutboxJob};
use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::{ArchiveId, MachineId};
use quayside_cluster::protocol::airing::Channel;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::{
    ArchivedReceipts, AskOpened, OfferOutbox, Receipt, SyncCheckpoint, TellOpened,
};
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::{Address, Layout, Message, Outbox, Part};
use quayside_wire::Time;
use quayside_world::{Input, Tick};
use receipts::KeptReceipts;
pub use replayer::Replayer;
pub use strips::{Task, Threads};
use tuner::Tuner;
use verifier::Verifier;

/// All that the log holds about one tick.
#[derive(Clone, Debug, PartialEq)]
pub struct TickLog {
    pub tick_events: Arc<TickEvents>,
    /// In any order.
    pub inputs: Vec<Packed<Input>>,
}

/// What goes to the object store at one time.
#[derive(Clone, Debug, PartialEq)]
pub struct Upload {
    pub lineage: Lineage,
    /// Just before these ticks.
    pub after: Head,
    /// Consecutive ticks: one whole segment, or several if history is behind.
    pub tick_logs: Vec<TickLog>,
    /// With the bytes of its register.
    pub history_checkpoint: Option<(FullCheckpoint, Bytes)>,
    /// Of an entry no earlier than that which sealed the last of these ticks.
    pub receipt: Option<Receipt>,
}

impl Upload {
    pub fn last(&self) -> Tick {
        self.tick_logs.last().expect("an upload is never empty").tick_events.tick
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Job {
    /// Sync this to the archive's own disk, with a receipt that shows that its tick was sealed.
    Save(FullCheckpoint, Option<Receipt>),
    Load(Tick),
    /// The last that can be read, of those up to this tick.
    LoadLast(Tick),
    /// Start to work out this checkpoint's bodies from the object store, or tell if that has been done. It is
    /// answered as a `Load` is, and must not wait for the store.
    Rebuild(Arc<Checkpoint>),
    /// Delete the full checkpoints of earlier ticks than this.
    DiscardBefore(Tick),
    /// Start sending this to the object store. The job must not wait for the store, because checkpoints
    /// queue behind it. No other upload is on its way.
    Ship(Arc<Upload>),
    /// Start sending these to the object store. Nobody waits for that, and a segment follows in any case.
    StoreCalls(Box<LatestCalls>),
    /// Tell what has become of the upload.
    Track,
    /// Start to look for any history in the object store, or tell what was found. It must not wait for the store.
    SeekHistory,
    /// Likewise, for the receipt of the store's last segment. Also tell that of the latest checkpoint which the disk had
    /// at the start.
    SeekReceipts,
    /// Likewise, to note in the store that this cluster's disks end before a start that it knows of.
    NoteFork(Box<Lineage>),
    /// Start this work on the archive's own copy of the history. It must not wait either, and no other is under way.
    Tend(Box<Tend>),
    /// Tell what has become of that.
    TrackTending,
    /// Sync this to the archive's own disk, in place of the last.
    SaveMark(Receipt),
    Outbox(OutboxJob),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Done {
    Saved {
        tick: Tick,
        synced: bool,
    },
    /// Nothing, if it is missing or damaged.
    Loaded(Tick, Option<FullCheckpoint>),
    LoadedLast(Option<FullCheckpoint>),
    /// The answer to a `Load` or a `Rebuild` of a generation's first checkpoint: what this machine computes it to be.
    Derived(FullCheckpoint, EarlierTicks),
    Discarded,
    CallsPassedOn,
    /// Nothing, if the disk refused.
    MarkSaved(Option<Receipt>),
    /// The answer to both [`Job::Ship`] and [`Job::Track`].
    Shipping(Shipping),
    /// Whether the store holds any, once that is known.
    HistorySought(Option<bool>),
    ReceiptsSought {
        on_disk: Option<Receipt>,
        in_store: StoreSearch,
    },
    /// Once that has been tried: what an operator must know, if the live line is another course's.
    ForkNoted(Option<Option<String>>),
    /// The answer to both [`Job::Tend`] and [`Job::TrackTending`]. Nothing, while the work is under way.
    Tending(Option<Tended>),
    Outbox(OutboxDone),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreSearch {
    UnderWay,
    /// The store is away.
    Failed,
    Found(Option<Receipt>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shipping {
    UnderWay,
    /// It is durable in the store, and history now ends at `head`. `hole` says what older history the store has lost.
    Arrived {
        head: Head,
        /// What its segments are named for. Idle ones have no file.
        segments: Vec<Tick>,
        hole: Option<String>,
        /// What an operator must know of the store's branches.
        fork: Option<String>,
    },
    Failed,
    /// The store is not this cluster's, or does not hold its history so far. It says which.
    Refused(String),
}

/// Whether the archive's folder, or the object store when a blank group of the log first asked, held a world's history.
#[derive(Clone, Copy, Debug, PartialEq)]
enum StoreSurvey {
    Unknown,
    JobIsOut,
    HasHistory(bool),
}

pub struct Archive {
    control: ControlClient,
    checkpoint_store: CheckpointStore,
    history_writer: HistoryWriter,
    /// None if all archives write to one store.
    copies: Option<Copies>,
    outboxes: Outboxes,
    verifier: Verifier,
    store: StoreSurvey,
    receipts: KeptReceipts,
    mark: KeptMark,
    tuner: Tuner,
}

impl Archive {
    pub fn new(layout: Layout, id: ArchiveId, machine: MachineId) -> Archive {
        Archive {
            control: ControlClient::new(layout, id.index()).with_detour(),
            checkpoint_store: CheckpointStore::new(layout, id),
            history_writer: HistoryWriter::new(layout, id),
            copies: None,
            outboxes: Outboxes::new(layout, id),
            verifier: Verifier::new(layout, id, machine),
            store: StoreSurvey::Unknown,
            receipts: KeptReceipts::default(),
            mark: KeptMark::default(),
            tuner: Tuner::new(layout, id),
        }
    }

    /// For a cluster in which each archive has a store of its own.
    pub fn with_own_copy(layout: Layout, id: ArchiveId, machine: MachineId) -> Archive {
        Archive { copies: Some(Copies::new(layout, id)), ..Archive::new(layout, id, machine) }
    }

    /// It is silent until it knows. The asker asks again, and opens no world meanwhile.
    fn answer_roll_call(&mut self, asker: Address, AskOpened { nonce }: AskOpened, out: &mut Outbox<Job>) {
        match self.store {
            _ if self.control.cluster_state().is_some() => {
                out.send(asker, TellOpened { nonce, opened: true })
            }
            StoreSurvey::HasHistory(opened) => out.send(asker, TellOpened { nonce, opened }),
            StoreSurvey::JobIsOut => {}
            StoreSurvey::Unknown => {
                self.store = StoreSurvey::JobIsOut;
                out.begin(Job::SeekHistory);
            }
        }
    }

    fn show_receipts(&mut self, now: Time, asker: Address, out: &mut Outbox<Job>) {
        let (in_memory, mark) = (self.control.receipt(), self.mark.on_disk());
        let is_loading = self.checkpoint_store.is_loading();
        let rest = ArchivedReceipts { in_memory, mark, is_loading, ..Default::default() };
        self.receipts.answer(now, asker, rest, out);
    }

    /// Gives it what the last [`Job::SaveMark`] has left on its disk.
    pub fn with_mark(self, on_disk: Option<Receipt>) -> Archive {
        Archive { mark: KeptMark::new(on_disk), ..self }
    }

    /// Tells it what `upgrade`, `restore` or a switch has left in its folder for the store.
    pub fn with_outbox(mut self, outbox: OfferOutbox) -> Archive {
        self.outboxes.found_on_disk(outbox);
        self
    }

    /// For one that is started with a broadcast.
    pub fn tuned_to(mut self, channel: Channel) -> Archive {
        self.tuner.channel = Some(channel);
        self
    }

    /// Whether it keeps a copy of the history, which the other archives have yet to fill.
    pub fn copy_is_behind(&self) -> bool {
        self.copies.as_ref().is_some_and(Copies::is_behind)
    }

    /// Says whether its folder has been part of a world. If so, no new one may open with it.
    pub fn having_served(self, has_served: bool) -> Archive {
        if has_served { Archive { store: StoreSurvey::HasHistory(true), ..self } } else { self }
    }
}

impl Part for Archive {
    type Job = Job;
    type Done = Done;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<Job>) {
        self.control.overhear(now, from, &message);
        match message {
            Message::CheckpointPart(checkpoint_part) => self.checkpoint_store.put_part(checkpoint_part),
            Message::SyncCheckpoint(keep) => {
                if let Some(cluster_state) =
                    self.control.cluster_state().filter(|it| self.tuner.is_logged(&it.airing))
                {
                    let checkpoint = keep.checkpoint.on(&cluster_state.venue.terrain).into();
                    self.checkpoint_store.sync(now, from, SyncCheckpoint { checkpoint, ..keep }, out);
                }
            }
            Message::FetchCheckpointPart(fetch) => self.checkpoint_store.fetch_part(from, fetch, out),
            Message::ExactQuery(query) => self.checkpoint_store.tell_of_earlier_ticks(from, query, out),
            Message::OpeningDerived(opening) => self.checkpoint_store.confirm_opening(opening.tick),
            Message::CallVerifiers(call) => self.verifier.hear_call(now, &call),
            Message::ResendReports(request) => self.verifier.resend(from, request, out),
            Message::Inputs(inputs) if Verifier::has_asked_for(&inputs) => {
                self.verifier.hear_inputs(now, from, inputs)
            }
            Message::Inputs(inputs) => self.history_writer.hear(now, from, inputs),
            Message::AskToConfirm(ask) => {
                self.history_writer.confirm(now, ask).into_iter().for_each(|it| out.send(from, it))
            }
            Message::UnsealedCalls(calls) => self.history_writer.call_watcher.hear(calls),
            Message::Register(register) => self.history_writer.history_checkpoint.hear(register),
            Message::ControlUpdate(control_update) => {
                self.verifier.hear_log(from, &control_update);
                self.control.hear(from, control_update)
            }
            Message::AskOpened(ask) => self.answer_roll_call(from, ask, out),
            Message::AskReceipts(_) => self.show_receipts(now, from, out),
            Message::NoteFork(note) => self.receipts.note_fork(note.ours, out),
            Message::KeepMark(request) => {
                self.mark.keep(request, out);
                self.show_receipts(now, from, out)
            }
            Message::NotLeader(hint) => self.control.redirect(hint),
            Message::OfferOutbox(offer) => {
                if let Some(cluster_state) = self.control.cluster_state() {
                    self.outboxes.hear_offer(now, from, offer, cluster_state, out)
                }
            }
            Message::FetchOutboxFile(fetch) => self.outboxes.hear_fetch(from, fetch, out),
            Message::OutboxFile(file) => self.outboxes.hear_file(file, out),
            other => {
                if let Some(copies) = &mut self.copies {
                    copies.hear(now, from, other)
                }
            }
        }
    }

    fn finish(&mut self, now: Time, done: Done, out: &mut Outbox<Job>) {
        match done {
            Done::Saved { tick, synced } => self.checkpoint_store.saved(now, tick, synced, out),
            Done::Loaded(tick, full_checkpoint) => self.checkpoint_store.loaded(tick, full_checkpoint),
            Done::LoadedLast(full_checkpoint) => self.checkpoint_store.loaded_last(full_checkpoint),
            Done::Derived(opening, earlier) => self.checkpoint_store.derived(opening, earlier, out),
            Done::Discarded | Done::CallsPassedOn => {}
            Done::Outbox(done) => self.outboxes.finish(now, done, out),
            Done::MarkSaved(mark) => self.mark.saved(mark),
            Done::HistorySought(found) => {
                self.store = found.map_or(StoreSurvey::Unknown, StoreSurvey::HasHistory)
            }
            Done::ReceiptsSought { on_disk, in_store } => self.receipts.sought(on_disk, in_store),
            Done::ForkNoted(fork) => self.receipts.fork_noted(fork, out),
            Done::Shipping(shipping) => {
                if let (Shipping::Arrived { .. }, Some(copies)) = (&shipping, &mut self.copies) {
                    copies.has_grown(now);
                }
                self.history_writer.tracked(now, shipping, out)
            }
            Done::Tending(tended) => {
                self.copies.as_mut().expect("it began the job").tracked(now, tended, out)
            }
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox<Job>) {
        let cluster_state = self.control.cluster_state().cloned();
        self.checkpoint_store.wake(now, cluster_state.as_deref(), self.control.receipt(), out);
        if let Some(history_checkpoint) = self.checkpoint_store.take_history_checkpoint() {
            self.history_writer.history_checkpoint.replace(history_checkpoint);
        }
        self.outboxes.wake(now, cluster_state.as_deref(), out);
        if let Some(cluster_state) = cluster_state {
            self.verifier.wake(now, &cluster_state, &mut self.checkpoint_store, out);
            self.copies.iter_mut().for_each(|copies| copies.wake(now, &cluster_state, out));
            self.history_writer.wake(now, &cluster_state, &mut self.control, self.copies.as_ref(), out);
        }
        self.tuner.wake(now, &self.control, out);
        self.control.wake(now, out);
    }

    fn next_wake(&self) -> Time {
        let own = self.control.next_wake().min(self.verifier.next_wake()).min(self.outboxes.next_wake());
        let own = own.min(self.copies.as_ref().map_or(Time::NEVER, Copies::next_wake));
        own.min(self.checkpoint_store.next_wake()).min(self.history_writer.next_wake())
    }
}

//! The one shape that every part's logic has.

use std::time::Duration;

use quayside_wire::Time;

use crate::{Address, Event, Message};

/// How often a part that is in the middle of a long turn is spoken for. See [`Part::while_busy`].
pub const BUSY_EVERY: Duration = Duration::from_millis(50);

/// A state machine. Whoever drives it hands over everything that has arrived, then calls [`Part::wake`],
/// then empties the outbox, and sleeps until more arrives or [`Part::next_wake`].
///
/// `now` is the venue's clock as this process best knows it. It never runs backwards, and may be wrong.
/// Messages may be lost, delayed, doubled and reordered, so whoever needs something asks again.
pub trait Part {
    /// What this part does off its own thread, so that it never keeps a tick waiting.
    type Job: Send + 'static;
    type Done: Send + 'static;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<Self::Job>);

    /// Which of its workers does a job. Each has a thread of its own, and most parts have only one.
    fn worker_of(_: &Self::Job) -> usize {
        0
    }

    /// The job that came to `done` used this much of a processor. It is called on the worker's thread.
    fn note_job_time(_done: &mut Self::Done, _: Duration) {}

    /// A job has ended. One worker's jobs end in the order in which they began.
    fn finish(&mut self, now: Time, done: Self::Done, out: &mut Outbox<Self::Job>);

    /// Does whatever has become possible or due. May be called at any time.
    fn wake(&mut self, now: Time, out: &mut Outbox<Self::Job>);

    fn next_wake(&self) -> Time;

    /// Whether a tick is waiting for this part, so that a backlog of gates' inputs should stay unread in its next turn.
    fn is_pressed(&self) -> bool {
        false
    }

    /// Whom to tell, every [`BUSY_EVERY`] for as long as the coming wake lasts, that this part is
    /// [`Busy`](crate::protocol::message::Busy). Whoever drives it does so from another thread.
    fn while_busy(&self) -> &[Address] {
        &[]
    }

    /// The last wake used this much of a processor. Only a part that is spoken for while busy is told.
    fn worked(&mut self, _: Duration) {}

    /// That part's machine has answered that it does not run. Silence is no sign that it does.
    fn refused_by(&mut self, _: Address) {}

    /// Asks the part to leave in good order: to hand its work to others.
    fn drain(&mut self) {}

    /// Whether, having been asked to leave, it may now be stopped at no cost to the show.
    fn is_drained(&self) -> bool {
        true
    }
}

/// Does a part's jobs, one at a time: a disk that syncs, a planner, a provisional lane.
pub trait Worker<P: Part> {
    fn work(&mut self, job: P::Job) -> P::Done;
}

/// All that a part does to the world outside it.
#[derive(Debug)]
pub struct Outbox<Job> {
    pub messages: Vec<(Address, Message)>,
    pub jobs: Vec<Job>,
    pub events: Vec<Event>,
}

impl<Job> Default for Outbox<Job> {
    fn default() -> Self {
        Outbox { messages: Vec::new(), jobs: Vec::new(), events: Vec::new() }
    }
}

impl<Job> Outbox<Job> {
    pub fn send(&mut self, to: Address, message: impl Into<Message>) {
        self.messages.push((to, message.into()));
    }

    pub fn begin(&mut self, job: Job) {
        self.jobs.push(job);
    }

    pub fn note(&mut self, event: Event) {
        self.events.push(event);
    }
}

//! A whole gate on one thread, for the simulator and for tests. `server::gate` gives each of its parts a thread.

use std::convert::Infallible;

use quayside_cluster::{Address, Layout, Message, Part};
use quayside_wire::{TicketChecker, Time};

use super::{
    Backend, Coder, ConnectionId, Frontend, Identity, Indexed, Indexer, Out, Transmit, Uncoded, Update,
};

#[derive(Debug)]
pub struct Gate {
    pub backend: Backend,
    pub frontends: Vec<Frontend>,
    /// Until these times the indexer and the coder do not run, as when their turns are long.
    pub indexer_waits_until: Time,
    pub coder_waits_until: Time,
    /// It has missed a turn for that.
    is_indexer_held: bool,
    indexer: Indexer,
    coder: Coder,
    uncoded: Vec<Uncoded>,
    /// What a frontend has said, until the backend hears it.
    said: Out,
}

impl Gate {
    pub fn new(layout: Layout, me: Identity, tickets: &TicketChecker, frontends: usize) -> Gate {
        Gate {
            frontends: (0..frontends).map(|nth| Frontend::new(layout, me.id, nth, tickets.clone())).collect(),
            backend: Backend::new(layout, me, frontends),
            indexer_waits_until: Time::default(),
            coder_waits_until: Time::default(),
            is_indexer_held: false,
            indexer: Indexer::default(),
            coder: Coder::default(),
            uncoded: Vec::new(),
            said: Out::default(),
        }
    }

    /// The one that holds a connection.
    pub fn frontend(&mut self, connection: ConnectionId) -> &mut Frontend {
        let nth = connection.0 as usize % self.frontends.len();
        &mut self.frontends[nth]
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit<'_>> {
        self.frontends.iter_mut().find_map(Frontend::poll_transmit)
    }

    pub fn players(&self) -> usize {
        self.frontends.iter().map(|frontend| frontend.status().players as usize).sum()
    }

    /// The turns of all but the frontends.
    pub fn wake_behind(&mut self, now: Time, out: &mut Out) {
        self.update_frontends(now);
        self.is_indexer_held = now < self.indexer_waits_until;
        let Gate { backend, frontends, indexer, coder, uncoded, .. } = self;
        let mut publish = |snapshot| {
            let update = Update::Snapshot(snapshot);
            frontends.iter_mut().for_each(|frontend| frontend.hear(now, update.clone()));
        };
        if now >= self.indexer_waits_until {
            backend.feed().for_each(|feed| indexer.hear(now, feed));
            indexer.wake(now, |indexed| match indexed {
                Indexed::ToFrontends(snapshot) => publish(snapshot),
                Indexed::ToCoder(tick) => uncoded.push(tick),
                Indexed::ToBackend(report) => backend.hear_indexer(now, report, out),
            });
        }
        if now >= self.coder_waits_until {
            uncoded.drain(..).for_each(|tick| coder.code(tick, &mut publish));
        }
        self.backend.wake(now, out);
        self.update_frontends(now);
    }

    fn update_frontends(&mut self, now: Time) {
        for (nth, frontend) in self.frontends.iter_mut().enumerate() {
            self.backend.updates(nth).for_each(|update| frontend.hear(now, update));
        }
    }
}

impl Part for Gate {
    type Job = Infallible;
    type Done = Infallible;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Out) {
        self.backend.handle(now, from, message, out);
        self.update_frontends(now);
    }

    fn finish(&mut self, _: Time, done: Infallible, _: &mut Out) {
        match done {}
    }

    fn wake(&mut self, now: Time, out: &mut Out) {
        self.wake_behind(now, out);
        for (nth, frontend) in self.frontends.iter_mut().enumerate() {
            frontend.wake(now, &mut self.said);
            self.backend.hear_frontend(now, nth, frontend.status(), &mut self.said, out);
        }
        self.wake_behind(now, out);
    }

    fn next_wake(&self) -> Time {
        let indexer = if self.is_indexer_held { Time::default() } else { self.indexer.next_wake() };
        let behind = self.backend.next_wake().min(indexer.max(self.indexer_waits_until));
        self.frontends.iter().map(Frontend::next_wake).fold(behind, Time::min)
    }

    fn drain(&mut self) {
        self.backend.drain();
    }

    fn is_drained(&self) -> bool {
        self.backend.is_drained()
    }
}

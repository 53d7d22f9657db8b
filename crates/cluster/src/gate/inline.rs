//! A whole gate on one thread, for the simulator and for tests. `server::gate` gives each frontend a thread.

use std::convert::Infallible;

use quayside_wire::{TicketChecker, Time};

use super::{Backend, ConnectionId, Frontend, Identity, Out, Transmit};
use crate::{Address, Layout, Message, Part};

#[derive(Debug)]
pub struct Gate {
    pub backend: Backend,
    pub frontends: Vec<Frontend>,
    /// What a frontend has said, until the backend hears it.
    said: Out,
}

impl Gate {
    pub fn new(layout: Layout, me: Identity, tickets: &TicketChecker, frontends: usize) -> Gate {
        Gate {
            frontends: (0..frontends).map(|nth| Frontend::new(layout, me.id, nth, tickets.clone())).collect(),
            backend: Backend::new(layout, me, frontends),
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

    fn update_frontends(&mut self, now: Time) {
        for update in self.backend.updates() {
            self.frontends.iter_mut().for_each(|frontend| frontend.hear(now, update.clone()));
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
        self.backend.wake(now, out);
        self.update_frontends(now);
        for (nth, frontend) in self.frontends.iter_mut().enumerate() {
            frontend.wake(now, &mut self.said);
            self.backend.hear_frontend(now, nth, frontend.status(), &mut self.said, out);
        }
        self.backend.wake(now, out);
        self.update_frontends(now);
    }

    fn next_wake(&self) -> Time {
        self.frontends.iter().map(Frontend::next_wake).fold(self.backend.next_wake(), Time::min)
    }

    fn drain(&mut self) {
        self.backend.drain();
    }

    fn is_drained(&self) -> bool {
        self.backend.is_drained()
    }
}

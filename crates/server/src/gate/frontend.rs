//! The thread of one frontend: its players' connections, and a channel each way to the backend.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use quayside_cluster::gate::{self, Frontend, Out, Status, Transmit, Update};
use quayside_transport::{ConnectionId, Hub, Waker};
use quayside_wire::Time;

use super::inbox;
use super::pacer::Pacer;
use super::shared::Shared;
use crate::process::Priority;

/// More than a slice of frames takes, so that a thread which is behind still reads as much as it writes.
const LONGEST_SLICE: Duration = Duration::from_millis(4);

/// From a frontend to the backend.
pub struct Report {
    pub nth: usize,
    pub status: Status,
    pub said: Out,
}

/// The backend's end.
pub struct FrontendThread {
    updates: Sender<Update>,
    waker: Waker,
    thread: JoinHandle<()>,
}

impl FrontendThread {
    pub fn start(
        nth: usize,
        frontend: Frontend,
        mut hub: Hub,
        shared: Arc<Shared>,
        reports: Sender<Report>,
    ) -> io::Result<FrontendThread> {
        hub.keep_slices_within(LONGEST_SLICE);
        let ((updates, heard), waker) = (mpsc::channel(), hub.waker()?);
        let mut server = Server { nth, frontend, hub, shared, reports, reported: None, now: Time::default() };
        let thread = thread::Builder::new().name(format!("frontend-{nth}")).spawn(move || {
            Priority::Players.assume();
            if let Err(error) = server.run(&heard) {
                tracing::error!("a thread that served players has failed: {error}");
            }
        })?;
        Ok(FrontendThread { updates, waker, thread })
    }

    pub fn update(&self, updates: &[Update]) -> anyhow::Result<()> {
        let sent = updates.iter().try_for_each(|update| self.updates.send(update.clone()).ok());
        sent.context("a thread that served players has ended")?;
        if updates.iter().any(Update::starts_a_round) {
            self.thread.thread().unpark();
        }
        Ok(self.waker.wake()?)
    }

    /// Lets it finish its turn, so that what it has told its players has left.
    pub fn stop(self) -> anyhow::Result<()> {
        drop(self.updates);
        self.waker.wake()?;
        self.thread.join().map_err(|_| anyhow!("a thread that served players has panicked"))
    }
}

struct Server {
    nth: usize,
    frontend: Frontend,
    hub: Hub,
    shared: Arc<Shared>,
    reports: Sender<Report>,
    reported: Option<Status>,
    now: Time,
}

impl Server {
    fn run(&mut self, updates: &Receiver<Update>) -> io::Result<()> {
        let (mut pacer, mut said) = (Pacer::new(), Out::default());
        loop {
            let began = self.now();
            loop {
                match updates.try_recv() {
                    Ok(update) => self.frontend.hear(began, update),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
            let packets = inbox::hear(began, &self.shared, &mut self.hub, &mut self.frontend);
            pacer.count(packets).into_iter().for_each(|percent| self.frontend.note_busy(percent));
            let now = self.now();
            self.frontend.hurry(now, &mut said);
            self.report(&mut said)?;
            self.frontend.wake(now, &mut said);
            self.report(&mut said)?;
            self.tell_players();
            let now = self.now();
            let (due, look) = (self.frontend.next_wake(), self.frontend.next_look(began));
            pacer.rest(&mut self.hub, due.since(now), look.since(now))?;
        }
    }

    fn now(&mut self) -> Time {
        self.now = self.now.max(self.shared.time_at(Instant::now()));
        self.now
    }

    fn report(&mut self, said: &mut Out) -> io::Result<()> {
        let status = self.frontend.status();
        if self.reported.replace(status) == Some(status) && said.messages.is_empty() && said.events.is_empty()
        {
            return Ok(());
        }
        // A backend that has gone has also closed its end of the updates.
        let _ = self.reports.send(Report { nth: self.nth, status, said: std::mem::take(said) });
        self.shared.backend.wake()
    }

    fn tell_players(&mut self) {
        while let Some((connection, players)) = self.frontend.poll_recount() {
            self.hub.admit(ConnectionId(connection.0), players as u32);
        }
        let mute = self.shared.is_mute();
        while let Some(transmit) = self.frontend.poll_transmit() {
            match transmit {
                Transmit::Packet(..) if mute => {}
                Transmit::Packet(connection, packet) => self.hub.send(ConnectionId(connection.0), packet),
                Transmit::Close(connection, _, why) => self.hub.close(ConnectionId(connection.0), why),
            }
        }
        self.hub.flush();
        let now = self.now();
        self.frontend.transmitted(now);
        for (id, bytes) in self.hub.left_late() {
            self.frontend.left_late(now, gate::ConnectionId(id.0), bytes);
        }
    }
}

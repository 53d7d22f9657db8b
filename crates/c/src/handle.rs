//! The game's side of a client. It talks to the worker only through queues and a swap that it never waits for.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread;

use quayside_client::Admission;
use tokio::sync::Notify;
use tokio::sync::mpsc::{Sender, channel, error::TrySendError};

use crate::types::{Event, EventKind, Frame, Status};
use crate::worker::{Buffer, Clock, Command, Shared, Worker};

/// Of commands that the worker has not taken, and of requests whose answers the game has not.
const MOST_WAITING: usize = 4096;

/// One player. Any thread may use it, but only one at a time.
pub struct Handle {
    commands: Sender<Command>,
    renewals: mpsc::SyncSender<Admission>,
    events: mpsc::Receiver<Event>,
    shared: Arc<Shared>,
    freed: Arc<Notify>,
    shown: Buffer,
    open_requests: usize,
    has_ended: bool,
}

impl Handle {
    pub(crate) fn connect(admission: Admission, renews: bool) -> Handle {
        let (commands, mut commanded) = channel(MOST_WAITING);
        let ((renewals, renewed), (teller, events)) = (mpsc::sync_channel(4), mpsc::channel());
        let (shared, freed) = (Arc::<Shared>::default(), Arc::<Notify>::default());
        let work = {
            let (teller, shared, freed) = (teller.clone(), shared.clone(), freed.clone());
            move || {
                let worker = Worker::new(teller.clone(), shared);
                let run = || worker.run(admission, renews.then_some(renewed), &mut commanded, &freed);
                let last = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
                    let text = panic.downcast_ref::<String>().map(String::as_str);
                    let text = text.or(panic.downcast_ref::<&str>().copied());
                    Event::new(EventKind::Panicked).saying(text.unwrap_or("a panic"))
                });
                // Whoever has read the last event finds every later call refused.
                commanded.close();
                let _ = teller.send(last);
            }
        };
        // The release profile aborts at a panic, which would take the game with it.
        let started = match cfg!(panic = "unwind") {
            true => thread::Builder::new().name("quayside-c".into()).spawn(work).map_err(|it| it.to_string()),
            false => Err("this build cannot catch a panic; build it with `--profile plugin`".into()),
        };
        if let Err(why) = started {
            let _ = teller.send(Event::new(EventKind::Ended).saying(why));
        }
        let shown = Buffer::default();
        Handle { commands, renewals, events, shared, freed, shown, open_requests: 0, has_ended: false }
    }

    /// It may be given before the player has joined.
    pub(crate) fn command(&mut self, command: Command) -> Status {
        match self.commands.try_send(command) {
            Ok(()) => Status::Ok,
            Err(TrySendError::Full(_)) => Status::Busy,
            Err(TrySendError::Closed(_)) => Status::Ended,
        }
    }

    /// A command that gets a reply. None is kept for after the join, when it would be stale.
    pub(crate) fn request(&mut self, command: Command) -> Status {
        let status = match () {
            () if self.commands.is_closed() => Status::Ended,
            () if !self.shared.has_joined.load(Ordering::Acquire) => Status::NotYet,
            () if self.open_requests == MOST_WAITING => Status::Busy,
            () => self.command(command),
        };
        self.open_requests += usize::from(status == Status::Ok);
        status
    }

    pub(crate) fn renew(&mut self, admission: Admission) -> Status {
        match self.renewals.try_send(admission) {
            Ok(()) => Status::Ok,
            Err(mpsc::TrySendError::Full(_)) => Status::Busy,
            Err(mpsc::TrySendError::Disconnected(_)) => Status::Ended,
        }
    }

    pub(crate) fn poll(&mut self) -> Result<Event, Status> {
        use EventKind::{Ended, Left, Panicked, TurnedAway};
        if self.has_ended {
            return Err(Status::Ended);
        }
        let event = self.events.try_recv().map_err(|_| Status::NotYet)?;
        self.open_requests -= usize::from(event.is_reply());
        self.has_ended = matches!(event.kind, Left | TurnedAway | Ended | Panicked);
        Ok(event)
    }

    pub(crate) fn frame(&mut self) -> Frame {
        if let Ok(mut waiting) = self.shared.waiting.try_lock()
            && std::mem::take(&mut waiting.is_new)
        {
            std::mem::swap(&mut self.shown, &mut waiting);
            drop(waiting);
            self.shared.was_taken.notify_one();
        }
        let Buffer { picture, clock, .. } = &self.shown;
        Frame {
            tick: clock.map_or(0.0, Clock::now),
            bodies: picture.bodies.as_ptr(),
            blocks: picture.blocks.as_ptr(),
            body_count: picture.bodies.len() as u32,
            block_count: picture.blocks.len() as u32,
            size_x: picture.size[0],
            size_y: picture.size[1],
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.freed.notify_one();
    }
}

//! A gate's side of one player's wait in the queue. The control group keeps their place, so a gate only passes word each way.

use std::time::Duration;

use quayside_cluster::protocol::message::WaitRequest;
use quayside_wire::{Down, Standing, Stub, Ticket, Time};

use crate::connections::Connections;
use crate::outgoing::SeatAttempt;

/// Whoever asks again sooner is told the same again, so eagerness costs the log nothing.
const FRESH_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    came: Time,
    pub stub: Option<Stub>,
    priority: u8,
    /// Their latest ticket does.
    pub expires: Time,
    /// The control group's latest word, and when it came.
    told: Option<(Standing, Time)>,
}

impl Waiter {
    pub fn new(came: Time, stub: Option<Stub>, ticket: &Ticket) -> Waiter {
        Waiter { came, stub, priority: ticket.priority, expires: ticket.expires, told: None }
    }

    pub fn is_called(&self) -> bool {
        self.told.is_some_and(|(standing, _)| standing.is_called())
    }

    pub fn has_been_told(&self) -> bool {
        self.told.is_some()
    }

    pub fn request(&self, has_partner: bool) -> WaitRequest {
        WaitRequest {
            came: self.came,
            stub: self.stub.map(|it| it.came),
            priority: self.priority,
            is_ready: self.is_called() && has_partner,
            has_gone: false,
            gives_up: false,
        }
    }

    pub fn tell(
        &mut self,
        now: Time,
        standing: Standing,
        caller: SeatAttempt,
        connections: &mut Connections,
    ) {
        self.told = Some((standing, now));
        self.repeat(now, caller, connections);
    }

    /// Returns false if the control group has to be asked.
    pub fn repeat(&self, now: Time, caller: SeatAttempt, connections: &mut Connections) -> bool {
        let Some((mut standing, at)) = self.told.filter(|&(_, at)| now < at + FRESH_FOR) else {
            return false;
        };
        if !standing.is_called() {
            standing.again_ms = standing.again_ms.saturating_sub(now.since(at).as_millis() as u32).max(1);
        }
        let SeatAttempt { outlet, seat, attempt, .. } = caller;
        connections.outgoing.send(outlet, seat, Down::Queued { attempt, standing });
        true
    }
}

//! One seat of a connection: who waits for it, who has it, or how it ended.

use std::sync::Arc;

use quayside_cluster::protocol::ids::Epoch;
use quayside_wire::{Close, Down, PlayerId, Reason, Time, TurnedAway, Watch};
use quayside_world::BodyId;

use super::pairing::Pairing;
use super::pass::Pass;
use crate::outgoing::{Reservation, SeatAttempt};
use crate::players::Caller;

#[derive(Debug, Default)]
pub struct SeatEntry {
    pub attempt: u32,
    pub reservation: Reservation,
    pub state: SeatState,
    /// The body that this seat had last. Stray messages about it, or an older one that the seat may have had, are not forgeries.
    pub former: Option<BodyId>,
    /// Seconds since it came to this state, or last said hello.
    pub age: u8,
    /// When its latest hello arrived.
    pub greeted: Time,
    /// Whose ticket it has shown, once that is checked, if they may have a body already.
    pub caller: Option<Caller>,
    /// The same, if they are willing to wait in the queue.
    pub waiter: Option<PlayerId>,
    /// A `Leave` has come with its hello.
    pub gives_up: bool,
    /// A seat that is in, or stands by, always has one.
    pub pass: Option<Arc<Pass>>,
    /// One that came with the hello. It holds from the first frame.
    pub watch: Option<Box<Watch>>,
    /// While a newcomer finds their partner, at both gates.
    pub pairing: Option<Box<Pairing>>,
    /// Its session has ended, and may still ask for the answers that it had under this epoch.
    pub retired: Option<(BodyId, Epoch)>,
}

impl SeatEntry {
    pub fn waits_for(&self, caller: SeatAttempt) -> bool {
        self.reservation == caller.reservation && matches!(self.state, SeatState::Waiting)
    }
}

#[derive(Debug, Default)]
pub enum SeatState {
    /// Its ticket or its join is being seen to.
    #[default]
    Waiting,
    /// It has shown a ticket, and not yet said hello.
    StandingBy,
    In(BodyId),
    Ended(Ending),
}

#[derive(Clone, Debug)]
pub enum Ending {
    Bye,
    /// The log is being asked which it is.
    Untold,
    Left(BodyId),
    TurnedAway(TurnedAway),
    Closed(Reason, Box<str>),
}

impl Ending {
    pub fn message(&self, attempt: u32) -> Option<Down<'_>> {
        match *self {
            Ending::Bye | Ending::Untold => None,
            Ending::Left(body) => Some(Down::Left { body }),
            Ending::TurnedAway(refusal) => Some(Down::TurnedAway(refusal)),
            Ending::Closed(reason, ref why) => Some(Down::Close(Close { attempt, reason, why })),
        }
    }
}

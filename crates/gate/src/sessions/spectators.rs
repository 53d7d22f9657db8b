//! Spectators, who have no body and take no place. The log admits them, as it does anyone, and each gate gives one a
//! single seat.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{Admitted, SpectatorSeated};
use quayside_wire::{NO_BODY, Purpose};

use super::untold::Untold;
use crate::Out;
use crate::connections::Connections;
use crate::context::Context;
use crate::outgoing::SeatAttempt;
use crate::players::{CueCursor, Duty};

/// One thread's part in seeing that a session has one seat among all of its gate's threads (P11).
#[derive(Debug)]
pub struct SpectatorSeats {
    gate: GateId,
    thread: u8,
    /// What the other threads have yet to be told.
    untold: Vec<SpectatorSeated>,
}

impl SpectatorSeats {
    pub fn new(gate: GateId, thread: u8) -> SpectatorSeats {
        SpectatorSeats { gate, thread, untold: Vec::new() }
    }

    pub fn seat(
        &mut self,
        caller: SeatAttempt,
        purpose: Purpose,
        admitted: Admitted,
        untold: &mut Untold,
        context: &Context,
        connections: &mut Connections,
    ) {
        if context.config.is_none() {
            return;
        }
        let (session, key) =
            (admitted.session, connections.players.key_for_spectator(admitted.session.player));
        match connections.players.get(key).map(|it| (it.caller(), it.session, it.answers.since)) {
            Some((.., since)) if since > admitted.since => {
                return untold.unseat(session, caller, connections);
            }
            Some((other, seated, _)) if seated != session => untold.unseat(seated, other, connections),
            Some((other, ..)) if other.attempt > caller.attempt => {
                return connections.displace(caller.outlet, caller.seat);
            }
            Some((other, ..)) => connections.displace(other.outlet, other.seat),
            None => {}
        }
        let keyed = Admitted { body: key, ..admitted };
        let Some(player) = connections.seat(context.now, keyed, caller, Duty::Spectate) else { return };
        if purpose == Purpose::Join {
            *player.cues = CueCursor::of_newcomer(context.announcements.latest().max(admitted.since));
        }
        connections.welcome(context, key);
        self.tell(session, caller);
    }

    /// Of two seats the one with the lower attempt goes, whichever came first.
    pub fn hear(&mut self, other: SpectatorSeated, connections: &mut Connections) {
        let own = connections.players.seat_of(other.session, NO_BODY).filter(|_| other.thread != self.thread);
        match own {
            Some(own) if (own.attempt, self.thread) > (other.attempt, other.thread) => {
                self.tell(other.session, own)
            }
            Some(own) => connections.displace(own.outlet, own.seat),
            None => {}
        }
    }

    fn tell(&mut self, session: SessionKey, SeatAttempt { attempt, .. }: SeatAttempt) {
        self.untold.push(SpectatorSeated { session, attempt, thread: self.thread });
    }

    pub fn wake(&mut self, out: &mut Out) {
        self.untold.drain(..).for_each(|seated| out.send(Address::Gate(self.gate), seated));
    }
}

//! Tickets that have been checked with keys which may be out of date. Their holders are told nothing until the gate's
//! lease (`ban_lease`) shows that the keys were right. If they were not, the tickets are checked again.

use std::collections::{BTreeMap, VecDeque};

use quayside_cluster::timeouts::BAN_LEASE;
use quayside_wire::{BadTicket, PlayerId, Reason, Time};

use super::arrival::{Arrival, Shown};
use crate::connections::{Connections, MOST_CONNECTIONS_OF_A_PLAYER};
use crate::context::Context;
use crate::outgoing::SeatAttempt;

/// Strangers can show any number. Those beyond these are forgotten, and their senders repeat them.
const MOST_FORGED: usize = 1024;

#[derive(Debug, Default)]
pub struct Doubts {
    /// Good ones that came while the gate had no lease. A player may have as many as connections, the latest last.
    /// One that is forgotten is shown again, so two tabs with room for one would show their ticket far too often.
    good: BTreeMap<PlayerId, Vec<Arrival>>,
    /// Those that no known key has signed, each with when it was checked. A client gives up on a ticket that is refused,
    /// so these wait for a lease that was asked for after they came.
    forged: VecDeque<(Time, Shown)>,
}

impl Doubts {
    pub fn hold_good(&mut self, arrival: Arrival, connections: &mut Connections) {
        let held = self.good.entry(arrival.ticket.player).or_default();
        let seat_of = |it: &Arrival| (it.caller.outlet.connection, it.caller.seat);
        held.retain(|it| seat_of(it) != seat_of(&arrival) && connections.is_waiting(it.caller));
        held.push(arrival);
        if held.len() > MOST_CONNECTIONS_OF_A_PLAYER {
            connections.forget(held.remove(0).caller);
        }
    }

    pub fn hold_forged(&mut self, now: Time, shown @ (caller, ..): Shown, connections: &mut Connections) {
        if !connections.charge_fault(now, caller.outlet.connection) {
            return;
        }
        if self.forged.len() < MOST_FORGED {
            self.forged.push_back((now, shown));
        } else {
            connections.forget(caller);
        }
    }

    /// When the last of those that no known key has signed was checked.
    pub fn latest(&self) -> Time {
        self.forged.back().map(|&(checked, _)| checked).unwrap_or_default()
    }

    /// Refuses those whom the lease now shows to be forgers, and returns those who may go on.
    pub fn settle(&mut self, context: &Context, connections: &mut Connections) -> Vec<Arrival> {
        let is_sure = |(checked, _): &mut (Time, Shown)| *checked + BAN_LEASE <= context.ban_lease;
        while let Some((_, (caller @ SeatAttempt { outlet, seat, .. }, ..))) =
            self.forged.pop_front_if(is_sure)
        {
            if connections.is_waiting(caller) {
                connections.close_seat(
                    outlet.connection,
                    seat,
                    Reason::BadTicket,
                    &BadTicket::Forged.to_string(),
                );
            }
        }
        let good = self.good.extract_if(.., |_, _| context.may_serve()).flat_map(|(_, held)| held);
        good.filter(|arrival| connections.is_waiting(arrival.caller)).collect()
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Shown> + use<> {
        let Doubts { good, forged } = std::mem::take(self);
        let good = good.into_values().flatten().map(|it| (it.caller, it.hello, it.token));
        good.chain(forged.into_iter().map(|(_, shown)| shown))
    }

    /// Forgets those who have gone.
    pub fn sweep(&mut self, connections: &Connections) {
        self.good.retain(|_, held| {
            held.retain(|arrival| connections.is_waiting(arrival.caller));
            !held.is_empty()
        });
        self.forged.retain(|&(_, (caller, ..))| connections.is_waiting(caller));
    }
}

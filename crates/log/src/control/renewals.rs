//! The tickets that sessions show once they have begun. The newest decides a body's passes, and each may claim a reward.
//!
//! Only a leader has these. A gate tells of each again until it is answered, which is once its entry is committed.

use std::collections::BTreeMap;

use quayside_cluster::Address;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{JoinRequest, Renewal};
use quayside_wire::{BadTicket, TicketChecker, Time};
use quayside_world::{BodyId, Passes};

use super::rewards::RewardDesk;
use super::state::ControlState;
use super::ticket_checks::{CHECKS_IN_A_JOB, TicketChecks, Unchecked};

/// Of each gate, so that a stolen key holds up no other gate's.
const MOST_OF_A_GATE: usize = 1024;
const MOST_IN_A_TICK: usize = 512;

/// A gate, and which of its renewals.
type Told = (Address, SessionKey, Time);

#[derive(Debug, Default)]
pub struct Renewals {
    unchecked: BTreeMap<Address, BTreeMap<SessionKey, Renewal>>,
    /// The worker has tickets of these, and the keys that still hold.
    pub awaits_checks: bool,
    /// Each with its passes and reward, unless its ticket is bad.
    checked: BTreeMap<Told, Option<(Passes, u32)>>,
    in_flight: Vec<Told>,
    /// When the ticket was shown by which this leader last decided each body's passes.
    latest: BTreeMap<BodyId, Time>,
}

impl Renewals {
    pub fn hear(&mut self, now: Time, gate: Address, renewal: Renewal) {
        let unchecked = self.unchecked.entry(gate).or_default();
        // A gate whose clock is ahead must not outweigh every later ticket. It tells again.
        if unchecked.len() < MOST_OF_A_GATE && renewal.shown <= now {
            unchecked.insert(renewal.session, renewal);
        }
    }

    /// The next tickets for the worker, which must have no others.
    pub fn begin_checks(&mut self, now: Time, tickets: &TicketChecker) -> Option<TicketChecks> {
        if self.checked.len() >= MOST_IN_A_TICK {
            return None;
        }
        let mut requests = Vec::new();
        self.unchecked.retain(|_, renewals| !renewals.is_empty());
        let share = CHECKS_IN_A_JOB.div_ceil(self.unchecked.len().max(1));
        for (&gate, renewals) in &mut self.unchecked {
            for (_, Renewal { session, shown, ticket }) in
                std::iter::from_fn(|| renewals.pop_first()).take(share)
            {
                let Some(ticket) = ticket else {
                    self.checked.insert((gate, session, shown), Some(Default::default()));
                    continue;
                };
                let request = JoinRequest { session, ticket, asked: shown, beside: None, wait: None };
                requests.push(Unchecked { gate, request, crowded: false });
            }
        }
        self.awaits_checks = !requests.is_empty();
        self.awaits_checks.then(|| TicketChecks::new(tickets.clone(), now, requests))
    }

    pub fn end_checks(&mut self, checks: TicketChecks) {
        self.awaits_checks = false;
        for (Unchecked { gate, request: JoinRequest { session, asked, .. }, .. }, verdict) in
            checks.into_verdicts()
        {
            if !matches!(verdict, Err(BadTicket::NoNumbering)) {
                let profile = verdict.ok().filter(|it| it.player == session.player).map(|it| it.profile);
                self.checked.insert((gate, session, asked), profile.map(|it| (it.passes, it.reward)));
            }
        }
    }

    /// The keys have changed.
    pub fn forget_checked(&mut self) {
        self.checked.clear();
        self.awaits_checks = false;
    }

    /// Returns the passes that change in the next tick. A body that `is_replaced` gets another session in it.
    pub fn decide(
        &mut self,
        state: &ControlState,
        is_replaced: impl Fn(BodyId) -> bool,
        rewards: &mut RewardDesk,
    ) -> Vec<(BodyId, Passes)> {
        let mut changed = BTreeMap::new();
        for (told @ (_, session @ SessionKey { player, .. }, shown), verdict) in
            std::mem::take(&mut self.checked)
        {
            self.in_flight.push(told);
            let Some((passes, reward)) = verdict.filter(|_| has_been_in(session, state)) else { continue };
            rewards.show(player, reward);
            if let Some(body) = state.body_of(session).filter(|&body| !is_replaced(body))
                && self.latest.get(&body).is_none_or(|&latest| latest <= shown)
            {
                self.latest.insert(body, shown);
                changed.insert(body, passes);
            }
        }
        changed.into_iter().filter(|&(body, passes)| state.passes_of(body) != passes).collect()
    }

    pub fn forget(&mut self, body: BodyId) {
        self.latest.remove(&body);
    }

    /// The entry that was on its way is committed.
    pub fn take_answers(&mut self) -> Vec<Told> {
        std::mem::take(&mut self.in_flight)
    }
}

/// A reward counts even if its player has left while it was on its way.
fn has_been_in(session: SessionKey, state: &ControlState) -> bool {
    state.body_of(session).is_some() || state.past.end_of(session).is_some_and(|end| end.body().is_some())
}

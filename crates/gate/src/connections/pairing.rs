//! A newcomer reaches their partner before they join. From a body's first tick on, one gate's failure then costs nothing.
//!
//! Their gate names the partner, and holds the join until they say that it is ready. The partner keeps a seat for a
//! session that the log does not know yet. Meanwhile both *await* the session: they ask the control group whether it has begun.

use std::time::Duration;

use quayside_cluster::protocol::message::Relief;
use quayside_wire::{Down, PartnerState, Time};

use crate::context::Context;
use crate::outgoing::{Outgoing, SeatAttempt};
use crate::players::{Matchmaker, Partnership};
use crate::relief::Referrals;

/// Long enough for a WebSocket from 300 ms away, and a lost packet. After that it is better to play with no partner than not at all.
const HELD_FOR: Duration = Duration::from_secs(5);
const MOST_NAMES: u32 = 2;
/// By then the control group has said whether it would turn them away, in which case no partner need shake hands.
const NAMED_AFTER: Duration = Duration::from_millis(20);
/// If it has not done so after this long, it is keeping them in a queue.
const TURNED_AWAY_WITHIN: Duration = Duration::from_millis(500);
const TELL_EVERY: Duration = Duration::from_millis(100);

/// Of a seat whose client has asked for it, by sending `Roles` with its hello.
#[derive(Debug)]
pub struct Pairing {
    pub partnership: Partnership,
    held_until: Time,
    /// None before its turn has first come.
    next_telling: Option<Time>,
    /// They are to join at their partner instead.
    referral: Option<Relief>,
}

impl Pairing {
    pub fn new(now: Time) -> Pairing {
        Pairing {
            partnership: Partnership::default(),
            held_until: now + HELD_FOR,
            next_telling: None,
            referral: None,
        }
    }

    /// They have only now been called out of the queue.
    pub fn hold_anew(&mut self, now: Time) {
        self.held_until = now + HELD_FOR;
    }

    /// The control group would not let them in just now, and is to tell them so at once.
    pub fn expect_a_refusal(&mut self, now: Time) {
        if now < self.held_until {
            (self.held_until, self.next_telling) = (now, Some(now + TURNED_AWAY_WITHIN));
        }
    }

    /// Names a partner if that is due, unless the gate may not serve. Returns whether the join is still held.
    pub fn advance(
        &mut self,
        context: &Context,
        SeatAttempt { outlet, seat, attempt, .. }: SeatAttempt,
        partners: &mut Matchmaker,
        referrals: &mut Referrals,
        outgoing: &mut Outgoing,
    ) -> bool {
        let now = context.now;
        if now >= *self.next_telling.get_or_insert(now + NAMED_AFTER) && context.may_serve() {
            self.next_telling = Some(now + TELL_EVERY);
            self.choose(now, partners, referrals);
            if self.partnership.is_unconfirmed() || self.referral.is_some() {
                outgoing.send(outlet, seat, self.partnership.message(partners.me, attempt, &partners.peers));
            }
            if let Some(Relief { address, .. }) = &self.referral {
                outgoing.send(outlet, seat, Down::Move { address });
            }
        }
        let is_over = match self.partnership.state() {
            Some(PartnerState::Ready) => self.referral.is_none(),
            Some(PartnerState::Unreachable) => self.partnership.names() >= MOST_NAMES,
            _ => !partners.has_any() && self.referral.is_none(),
        };
        if is_over {
            self.held_until = now;
        }
        now < self.held_until
    }

    fn choose(&mut self, now: Time, partners: &mut Matchmaker, referrals: &mut Referrals) {
        if self.partnership.names() == 0 && now < self.held_until {
            self.referral = referrals.refer_newcomer(now, partners);
            let peer = self.referral.as_ref().and_then(|relief| partners.peers.get(relief.gate));
            peer.into_iter().for_each(|peer| self.partnership.name(Some(peer), &partners.peers));
        }
        if self.partnership.wants_another(&partners.peers) {
            self.referral = None;
        }
        if self.partnership.names() < MOST_NAMES {
            partners.review(&mut self.partnership);
        }
    }
}

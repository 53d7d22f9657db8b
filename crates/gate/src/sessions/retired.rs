//! Sessions that have ended, and may still ask for the answers to their inputs (P3).

use std::collections::BTreeMap;

use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{Answer, Down, MAX_ANSWERS, PlayerId, Seat, Time};
use quayside_world::{BodyId, InputNumber};

use crate::connections::RETIRED_KEPT;
use crate::outgoing::{Outgoing, Outlet};

#[derive(Debug, Default)]
pub struct Retired {
    sessions: BTreeMap<(BodyId, Epoch), Session>,
    /// Those that are owed answers.
    owed: BTreeMap<(BodyId, Epoch), Vec<(InputNumber, Answer)>>,
    /// By player, as one ticket can end ten sessions a second.
    allowances: BTreeMap<PlayerId, TokenBucket<60, 300>>,
}

#[derive(Debug)]
struct Session {
    outlet: Outlet,
    seat: Seat,
    player: PlayerId,
    /// In seconds since it last asked, within its allowance.
    silent: u8,
    /// To a restore. What the log does not have of it may have been accepted all the same.
    is_lost: bool,
}

impl Retired {
    /// Its answers go to this seat from now on.
    pub fn seat(
        &mut self,
        session: (BodyId, Epoch),
        player: PlayerId,
        outlet: Outlet,
        seat: Seat,
        is_lost: bool,
    ) {
        self.sessions.insert(session, Session { outlet, seat, player, silent: 0, is_lost });
    }

    /// Whether one more of its inputs may be passed on to the log.
    pub fn may_ask(&mut self, now: Time, session: (BodyId, Epoch)) -> bool {
        let Some(session) = self.sessions.get_mut(&session) else { return false };
        let is_paid = self.allowances.entry(session.player).or_default().take(now);
        if is_paid {
            session.silent = 0;
        }
        is_paid
    }

    pub fn owe(&mut self, session: (BodyId, Epoch), number: InputNumber, answer: Answer) {
        if let Some(&Session { is_lost, .. }) = self.sessions.get(&session) {
            let answer =
                if is_lost && matches!(answer, Answer::Refused(_)) { Answer::TooOldToTell } else { answer };
            self.owed.entry(session).or_default().push((number, answer));
        }
    }

    pub fn send_answers(&mut self, outgoing: &mut Outgoing) {
        while let Some((session @ (body, _), answers)) = self.owed.pop_first() {
            let Session { outlet, seat, .. } = self.sessions[&session];
            for some in answers.chunks(MAX_ANSWERS) {
                outgoing.write(outlet, |out| Down::encode_answers(seat, body, some, out));
            }
        }
    }

    /// Called once a second.
    pub fn sweep(&mut self, now: Time) {
        self.allowances.retain(|_, allowance| !allowance.is_full(now));
        self.sessions.retain(|_, session| {
            session.silent += 1;
            session.silent <= RETIRED_KEPT
        });
    }
}
